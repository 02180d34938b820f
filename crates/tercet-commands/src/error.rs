//! Error replies.

use std::borrow::Cow;

use tercet_resp::ReplyWriter;

use crate::Refusal;

pub type CommandResult<T = ()> = Result<T, CommandError>;

/// The most bytes of a client's input that an unknown-command error repeats.
pub(crate) const MAX_QUOTED_BYTES: usize = 128;

/// A failed command. `Display` gives the reply, including its code.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    #[error("ERR wrong number of arguments for '{0}' command")]
    WrongArity(&'static str),
    #[error("CROSSSLOT Keys in request don't hash to the same slot")]
    CrossSlot,
    #[error("WRONGTYPE Operation against a key holding the wrong kind of value")]
    WrongType,
    /// The caller did not load what [`crate::CommandSpec::visit_requirements`] lists.
    #[error("{}", Refusal::NotResident)]
    NotResident,
    #[error(transparent)]
    Refused(Refusal),
    /// The only error after which a write may take effect.
    #[error("UNKNOWNOUTCOME {0}")]
    UnknownOutcome(Cow<'static, str>),
    #[error("OOM command not allowed when used memory > 'maxmemory'.")]
    OutOfMemory,
    /// The command has changed nothing, and needs more than [`crate::Context::spare_bytes`].
    #[error("{}", Self::OutOfMemory)]
    NeedsMemory,
    #[error("DISKFULL Storage for slot {slot} is full; only reads and deletes work")]
    DiskFull { slot: u16 },
    #[error("ERR syntax error")]
    Syntax,
    #[error("ERR value is not an integer or out of range")]
    NotInteger,
    #[error("ERR value is not a valid float")]
    NotFloat,
    #[error("ERR no such key")]
    NoSuchKey,
    /// A limit or failure that Redis does not have. It undoes the enclosing transaction or script.
    #[error("ERR {0}")]
    Internal(Cow<'static, str>),
    /// Any other error with the code `ERR`.
    #[error("ERR {0}")]
    Generic(Cow<'static, str>),
    /// An error whose message starts with its own code, which clients must not retry.
    #[error("{0}")]
    Coded(Cow<'static, str>),
}

impl CommandError {
    /// The cause of an error after which clients may send the command again by themselves.
    pub fn get_refusal(&self) -> Option<&Refusal> {
        match self {
            Self::NotResident => Some(&Refusal::NotResident),
            Self::Refused(refusal) => Some(refusal),
            _ => None,
        }
    }

    pub fn is_retryable(&self) -> bool {
        self.get_refusal().is_some()
    }

    pub fn write_to(&self, reply: &mut ReplyWriter) {
        reply.write_error(self.to_string());
    }

    #[cold]
    pub fn from_unknown_command(arguments: &[&[u8]]) -> Self {
        let mut quoted_arguments = String::new();
        for argument in &arguments[1..] {
            if quoted_arguments.len() >= MAX_QUOTED_BYTES {
                break;
            }
            let text = truncate_text(argument, MAX_QUOTED_BYTES - quoted_arguments.len());
            quoted_arguments += &format!("'{text}' ");
        }
        let name = truncate_text(arguments[0], MAX_QUOTED_BYTES);
        format!("unknown command '{name}', with args beginning with: {quoted_arguments}").into()
    }

    #[cold]
    pub fn from_unknown_subcommand(arguments: &[&[u8]]) -> Self {
        Self::from_subcommand_problem("unknown subcommand", arguments)
    }

    /// Returns the error for a known subcommand with invalid options.
    #[cold]
    pub fn from_subcommand_syntax(arguments: &[&[u8]]) -> Self {
        Self::from_subcommand_problem(
            "unknown subcommand or wrong number of arguments for",
            arguments,
        )
    }

    fn from_subcommand_problem(problem: &str, arguments: &[&[u8]]) -> Self {
        let command = String::from_utf8_lossy(arguments[0]).to_ascii_uppercase();
        let subcommand = truncate_text(arguments[1], MAX_QUOTED_BYTES);
        format!("{problem} '{subcommand}'. Try {command} HELP.").into()
    }
}

/// Decodes `bytes` up to its first NUL or `max_length`, as C's `%.*s` does.
pub(crate) fn truncate_text(bytes: &[u8], max_length: usize) -> Cow<'_, str> {
    let length = bytes.iter().take(max_length).take_while(|&&byte| byte != 0).count();
    String::from_utf8_lossy(&bytes[..length])
}

impl From<Refusal> for CommandError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NotResident => Self::NotResident,
            refusal => Self::Refused(refusal),
        }
    }
}

impl From<&'static str> for CommandError {
    fn from(message: &'static str) -> Self {
        Self::Generic(message.into())
    }
}

impl From<String> for CommandError {
    fn from(message: String) -> Self {
        Self::Generic(message.into())
    }
}

impl From<tercet_data::AccessError> for CommandError {
    fn from(error: tercet_data::AccessError) -> Self {
        match error {
            tercet_data::AccessError::WrongType => Self::WrongType,
            tercet_data::AccessError::NotResident => Self::NotResident,
        }
    }
}
