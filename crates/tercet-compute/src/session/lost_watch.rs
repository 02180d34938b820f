//! Refuses a transaction whose WATCH has presumably stayed on its slot's former owner.
//!
//! ioredis and GLIDE route each command separately, so after a change of owner they send MULTI to
//! EXEC alone. Only the connection's history distinguishes that from an unconditional transaction.
//! A wrong guess costs one error for each connection, and its retry executes.

use tercet_commands::CommandResult;
use tercet_log::{Slot, Time};

use super::SessionState;
use crate::commands::make_abort_error;

/// Whether a connection's write transactions had a WATCH.
#[derive(Clone, Copy, Default)]
pub(super) enum WatchHistory {
    #[default]
    Unknown,
    AllWatched {
        last_exec_time: Time,
    },
    SomeUnwatched,
}

impl SessionState {
    pub fn record_watched_transaction(&mut self) {
        if !matches!(self.watch_history, WatchHistory::SomeUnwatched) {
            self.watch_history = WatchHistory::AllWatched { last_exec_time: self.start_time };
        }
    }

    /// Call with `slot` locked, for a write transaction without WATCH.
    pub fn admit_unwatched_transaction(&mut self, slot: Slot) -> CommandResult {
        // A WATCH on another owner follows the client's last EXEC, and precedes this node's service.
        if let WatchHistory::AllWatched { last_exec_time } = std::mem::take(&mut self.watch_history)
            && self.node.slots.get_service_start(slot) > last_exec_time
            && self.client.get_profile().routes_watch_separately
        {
            let reason = "the slot has changed owner, so its WATCH may have been lost. Repeat both";
            return Err(make_abort_error(&reason.into()));
        }
        self.watch_history = WatchHistory::SomeUnwatched;
        Ok(())
    }
}
