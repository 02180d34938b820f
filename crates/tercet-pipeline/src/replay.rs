//! Refuses the writes that a library sends again when it has reopened a connection.
//!
//! Such a library keeps a failed node's unanswered requests until that node returns, however long ago its
//! slots have moved. No [retry window](crate::retry_window) lasts that long, and a redirect would take
//! them past that of the owner.

use std::time::Duration;

use tercet_commands::ServerCommand::{Eval, EvalSha, Fcall};
use tercet_commands::{CommandError, CommandResult, CommandSpec, Handler};
use tercet_log::Time;

use crate::Host;
use crate::order::MAX_SEGMENT_GAP;

/// Covers the longest backoff of [`ReplayRule::AfterBackoff`], 2.56 s.
const MAX_BACKOFF: Duration = Duration::from_secs(3);

/// When a library sends the requests that it has kept for a failed node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplayRule {
    /// First on the reopened connection.
    OnReconnection,
    /// Among other requests, if the node has restarted by the end of one backoff. Their callers have had a
    /// timeout long before.
    AfterBackoff,
}

/// An event that has closed the node's connections while they had unanswered requests.
#[derive(Clone, Copy, Debug)]
pub enum ConnectionLoss {
    /// The previous process at this address has failed, and this one started at this time.
    Restart(Time),
    /// This process closed them at this time.
    Closure(Time),
}

impl ConnectionLoss {
    fn get_reconnection_deadline(self) -> Time {
        match self {
            // The delay between two attempts grows to 30 s.
            Self::Restart(time) => time + Duration::from_secs(35),
            Self::Closure(time) => time + Duration::from_secs(2),
        }
    }
}

/// The state of one connection.
#[derive(Default)]
pub(crate) struct Replay {
    /// The writes that arrive before this are refused. The first request with a key sets it.
    end: Option<Time>,
}

impl Replay {
    pub fn includes(&self, arrival: Time) -> bool {
        self.end.is_some_and(|end| arrival < end)
    }

    /// Call for each request with a key.
    pub fn admit_request(
        &mut self,
        host: &impl Host,
        rule: ReplayRule,
        spec: &CommandSpec,
        arrival: Time,
    ) -> CommandResult {
        self.end.get_or_insert_with(|| match (rule, host.find_connection_loss()) {
            (ReplayRule::OnReconnection, Some(loss))
                if arrival < loss.get_reconnection_deadline() =>
            {
                arrival + MAX_SEGMENT_GAP
            }
            (ReplayRule::AfterBackoff, Some(ConnectionLoss::Restart(time))) => time + MAX_BACKOFF,
            _ => Time(0),
        });
        let is_script = matches!(spec.handler, Handler::Server(Eval | EvalSha | Fcall));
        if !self.includes(arrival) || !(spec.is_write() || is_script) {
            return Ok(());
        }
        let message = "This node has recovered from a failure. This write was not executed, but the \
            client library may have sent it before";
        Err(CommandError::UnknownOutcome(message.into()))
    }
}
