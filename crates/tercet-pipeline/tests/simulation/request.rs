//! What clients and nodes exchange.

use tercet_commands::{CommandError, CommandSpec, Refusal, find_command};
use tercet_log::Slot;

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

impl Request {
    pub fn is_write(self) -> bool {
        matches!(self.command, Command::Write | Command::BlockingWrite)
    }

    pub fn find_key_slot(self) -> Option<Slot> {
        (self.command != Command::Publish).then_some(self.slot)
    }

    pub fn get_spec(self) -> &'static CommandSpec {
        let name = match self.command {
            Command::Read | Command::LargeRead => "get",
            Command::Write => "incr",
            Command::BlockingWrite => "blpop",
            Command::Publish => "publish",
        };
        find_command(name.as_bytes()).unwrap()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// With the caller's latest write to the slot.
    Success(Option<RequestId>),
    Error(CommandError),
    /// The connection was closed without a reply.
    Closed,
}

impl Reply {
    /// A library sees only an error's text.
    pub fn has_code(&self, codes: &[&str]) -> bool {
        let Self::Error(error) = self else { return false };
        error.to_string().split(' ').next().is_some_and(|code| codes.contains(&code))
    }

    pub fn has_unknown_outcome(&self) -> bool {
        matches!(self, Self::Error(CommandError::UnknownOutcome(message))
            if !message.starts_with("The command was not executed"))
    }

    pub fn find_redirect(&self) -> Option<(Slot, NodeIndex)> {
        let &Self::Error(CommandError::Refused(Refusal::Moved { slot, port, .. })) = self else {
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
