//! Recognizes the libraries that send no name by their first commands.

use tercet_commands::{CommandSpec, Handler, ServerCommand};

/// What a connection's commands reveal about its library.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fingerprint {
    #[default]
    Unknown,
    /// No handshake, and command names in lower case.
    LowerCaseCommands,
    /// A handshake with INFO in lower case, first or after AUTH.
    LowerCaseInfo,
    /// A handshake that starts with HELLO in lower case.
    LowerCaseHello,
    /// A handshake with PING in upper case, first or after AUTH, HELLO or CLIENT SETNAME.
    UpperCasePing,
    /// A handshake with CLIENT ID and then INFO SERVER.
    ClientIdThenServerInfo,
}

impl Fingerprint {
    /// Whether a command can change the fingerprint although it is not a connection's first.
    #[inline]
    pub fn depends_on(spec: &CommandSpec) -> bool {
        matches!(spec.handler, Handler::Server(ServerCommand::Info | ServerCommand::Ping))
    }

    /// Call for a connection's first command, and see [`Self::depends_on`]. `previous` is the command before it.
    pub fn add_command(
        self,
        previous: Option<&CommandSpec>,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> Self {
        use ServerCommand::{Auth, ClientId, ClientSetName, Hello, Info, Ping};
        match (previous.map(|spec| spec.handler), arguments) {
            (None, [b"hello", ..]) => Self::LowerCaseHello,
            (None | Some(Handler::Server(Auth)), [b"info"]) => Self::LowerCaseInfo,
            (None | Some(Handler::Server(Auth | Hello | ClientSetName)), [b"PING"])
                if self == Self::Unknown =>
            {
                Self::UpperCasePing
            }
            (Some(_), _) if matches!(spec.handler, Handler::Server(Ping)) => self,
            (None, [name, ..])
                if name.iter().all(u8::is_ascii_lowercase)
                    && !matches!(spec.handler, Handler::Server(Info)) =>
            {
                Self::LowerCaseCommands
            }
            (Some(Handler::Server(ClientId)), [_, section])
                if section.eq_ignore_ascii_case(b"server") =>
            {
                Self::ClientIdThenServerInfo
            }
            (Some(Handler::Server(_)), _) if self == Self::LowerCaseCommands => Self::Unknown,
            _ => self,
        }
    }
}
