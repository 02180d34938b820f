//! What clients and nodes exchange.

use tercet_commands::{CommandError, CommandSpec, Refusal, find_command};
use tercet_log::Slot;
use tercet_log::message::RequestDigest;
use tercet_pipeline::{KeyedWrite, RequestHasher};

use crate::cluster::NodeIndex;

/// Increases in the order in which the callers issue their requests.
pub type RequestId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Read,
    /// A read of a key that can be evicted.
    LargeRead,
    Write,
    /// A write that is never forwarded.
    BlockingWrite,
    Script,
    /// MULTI, a write and EXEC.
    Transaction,
    /// The same after `Watch`.
    WatchedTransaction,
    /// The write of a transaction, which a library has repeated alone.
    TornWrite,
    Watch,
    Unwatch,
    /// A message about the earlier writes to its slot, to whose owner it is sent.
    Publish,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub id: RequestId,
    pub caller: usize,
    pub command: Command,
    pub slot: Slot,
}

pub fn find_spec(name: &str) -> &'static CommandSpec {
    find_command(name.as_bytes()).unwrap()
}

impl Request {
    pub fn is_write(self) -> bool {
        use Command::*;
        !matches!(self.command, Read | LargeRead | Watch | Unwatch | Publish)
    }

    pub fn is_transaction(self) -> bool {
        matches!(self.command, Command::Transaction | Command::WatchedTransaction)
    }

    pub fn compute_digest(self) -> RequestDigest {
        let mut hasher = RequestHasher::default();
        hasher.add_command(find_spec("incr"), &[b"incr", &self.id.to_le_bytes()]);
        hasher.finish(self.slot)
    }

    /// Each caller has one key in each slot.
    pub fn to_keyed_write(self) -> KeyedWrite {
        let arguments = [b"set", &self.caller.to_le_bytes()[..], &self.id.to_le_bytes()];
        KeyedWrite::new(self.slot, find_spec("set"), &arguments)
    }

    /// The slot of its first command.
    pub fn find_key_slot(self) -> Option<Slot> {
        let has_key = !matches!(self.command, Command::Publish | Command::Unwatch);
        (has_key && !self.is_transaction()).then_some(self.slot)
    }

    /// That of its last command.
    pub fn get_spec(self) -> &'static CommandSpec {
        find_spec(match self.command {
            Command::Read | Command::LargeRead => "get",
            Command::Write | Command::TornWrite => "incr",
            Command::BlockingWrite => "blpop",
            Command::Script => "eval",
            Command::Transaction | Command::WatchedTransaction => "exec",
            Command::Watch => "watch",
            Command::Unwatch => "unwatch",
            Command::Publish => "publish",
        })
    }
}

/// What a segment of a connection ends with.
#[derive(Clone, Copy, Debug)]
pub enum Input {
    Request(Request),
    /// The first bytes of the next request.
    Fragment,
}

/// What a request has seen of its slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct View {
    /// The latest one of its own caller.
    pub last_write: Option<RequestId>,
    /// 0 if it has used no key.
    pub log_length: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Success(View),
    /// The same for a write that has changed nothing, as SETNX can.
    Unchanged(View),
    Error(CommandError),
    /// The error of a queued command, and then EXECABORT.
    Aborted(CommandError),
    /// EXEC has found a watch failed.
    Null,
    /// The connection was closed without a reply.
    Closed,
}

impl Reply {
    pub fn is_success(&self) -> bool {
        matches!(self, Self::Success(_) | Self::Unchanged(_))
    }

    pub fn find_error(&self) -> Option<&CommandError> {
        let (Self::Error(error) | Self::Aborted(error)) = self else { return None };
        Some(error)
    }

    /// A library sees only an error's text.
    pub fn has_code(&self, codes: &[&str]) -> bool {
        let Some(error) = self.find_error() else { return false };
        error.to_string().split(' ').next().is_some_and(|code| codes.contains(&code))
    }

    pub fn has_unknown_outcome(&self) -> bool {
        matches!(self, Self::Error(CommandError::UnknownOutcome(message))
            if !message.starts_with("The command was not executed"))
    }

    pub fn find_redirect(&self) -> Option<(Slot, NodeIndex)> {
        let &Refusal::Moved { slot, port, .. } = self.find_error()?.get_refusal()? else {
            return None;
        };
        Some((slot, port.into()))
    }
}

#[derive(Debug)]
pub enum Output {
    Reply(Request, Reply),
    MoveReport(Slot, NodeIndex),
    Close,
}
