//! Detects a transaction whose WATCH has presumably stayed on its slot's former owner.
//!
//! A library that routes each command separately sends MULTI to EXEC alone after a change of owner.
//! Only the connection's history distinguishes that from an unconditional transaction. A wrong guess
//! costs one error for each connection, and its retry executes.

use tercet_commands::{CommandResult, make_abort_error};
use tercet_log::Time;

use crate::refusal::make_unretried_error;
use crate::{ClientProfile, DocumentedError};

/// Whether a connection's write transactions had a WATCH.
#[derive(Clone, Copy, Default)]
pub enum WatchHistory {
    #[default]
    Unknown,
    AllWatched {
        last_exec_time: Time,
    },
    SomeUnwatched,
}

impl WatchHistory {
    pub fn record_watched_transaction(&mut self, exec_time: Time) {
        if !matches!(self, Self::SomeUnwatched) {
            *self = Self::AllWatched { last_exec_time: exec_time };
        }
    }

    /// Call for a write transaction without WATCH, whose slot the node has served since
    /// `service_start`. Fails unless it may execute.
    pub fn admit_unwatched_transaction(
        &mut self,
        profile: &ClientProfile,
        service_start: Time,
    ) -> CommandResult {
        // A WATCH on another owner follows the client's last EXEC, and precedes this node's service.
        let may_have_lost_watch = profile.routes_watch_separately
            && matches!(*self, Self::AllWatched { last_exec_time } if service_start > last_exec_time);
        *self = if may_have_lost_watch { Self::Unknown } else { Self::SomeUnwatched };
        let reason = "the slot has changed owner, so its WATCH may have been lost. Repeat both";
        match profile.documented_error {
            _ if !may_have_lost_watch => Ok(()),
            Some(DocumentedError::LostWatch) => Err(make_abort_error(&reason.into())),
            _ => Err(make_unretried_error(reason)),
        }
    }
}
