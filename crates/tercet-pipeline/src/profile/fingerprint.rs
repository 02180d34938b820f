//! Recognizes the libraries that send no name by their first commands.

use tercet_commands::{CommandSpec, Handler, ServerCommand};

use super::libraries::is_automatic_connection_name;

/// What a connection's commands reveal about its library.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fingerprint {
    #[default]
    Unknown,
    /// No handshake, and command names in lower case.
    LowerCaseCommands,
    /// A handshake in lower case without HELLO that ends with INFO, or a connection name of that library.
    LowerCaseInfo,
    /// A handshake that starts with HELLO in lower case.
    LowerCaseHello,
    /// Such a handshake that ends like [`Self::LowerCaseInfo`].
    LowerCaseHelloThenInfo,
    /// A handshake with PING in upper case, first or after AUTH, HELLO or CLIENT SETNAME.
    UpperCasePing,
    /// A handshake with CLIENT ID and then INFO SERVER.
    ClientIdThenServerInfo,
}

impl Fingerprint {
    /// Whether a command can change the fingerprint although it is not a connection's first.
    #[inline]
    pub fn depends_on(spec: &CommandSpec) -> bool {
        use ServerCommand::{ClientSetName, Info, Ping};
        matches!(spec.handler, Handler::Server(ClientSetName | Info | Ping))
    }

    /// Call for a connection's first command, and see [`Self::depends_on`]. `previous` is the command before it.
    pub fn add_command(
        self,
        previous: Option<&CommandSpec>,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> Self {
        use ServerCommand::{Auth, ClientId, ClientSetName, Hello, Info, Ping, ReadOnly};
        let with_info = match self {
            Self::LowerCaseHello | Self::LowerCaseHelloThenInfo => Self::LowerCaseHelloThenInfo,
            _ => Self::LowerCaseInfo,
        };
        match (previous.map(|spec| spec.handler), arguments) {
            (None, [b"hello", ..]) => Self::LowerCaseHello,
            (None | Some(Handler::Server(Auth | Hello | ClientSetName | ReadOnly)), [b"info"]) => {
                with_info
            }
            // Its connections for the slot map send no INFO.
            (_, [b"client", b"setname", name]) if is_automatic_connection_name(name) => with_info,
            (None | Some(Handler::Server(Auth | Hello | ClientSetName)), [b"PING"])
                if self == Self::Unknown =>
            {
                Self::UpperCasePing
            }
            (Some(_), _) if matches!(spec.handler, Handler::Server(ClientSetName | Ping)) => self,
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
