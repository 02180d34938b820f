//! Detects a transaction whose WATCH has presumably stayed on its slot's former owner.
//!
//! A library that routes each command separately sends MULTI to EXEC alone after a change of owner.
//! Three things distinguish that from an unconditional transaction: it uses a key that was watched on the
//! former owner, its host has watched its slot there, or its connection has only had watched ones. A wrong
//! guess costs each connection one error, and its retry executes.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use tercet_commands::{CommandResult, make_abort_error};
use tercet_log::message::RequestDigest;
use tercet_log::{Slot, Time};
use xxhash_rust::xxh3::xxh3_64;

use crate::refusal::make_unretried_error;
use crate::{ClientProfile, DocumentedError};

/// A client can leave a WATCH open for good, since its UNWATCH may go to any node.
pub(crate) const MAX_WATCH_AGE: Duration = Duration::from_secs(60);
const MAX_WATCHED_KEY_COUNT: usize = 1024;

/// Reaches the slot's next owner like [that of a write](crate::RequestHasher). Its highest bits are 01.
pub fn compute_watch_digest(slot: Slot, key: &[u8]) -> RequestDigest {
    let value = xxh3_64(&key[..key.len().min(1 << 10)]) >> 2 | 1 << 62;
    RequestDigest { slot, value: value.to_be_bytes() }
}

/// Stands for any key of `slot` that a connection from `address` watches, since a transaction need not use
/// its watched keys.
pub fn compute_host_watch_digest(slot: Slot, address: IpAddr) -> RequestDigest {
    compute_watch_digest(slot, &crate::get_address_bytes(address))
}

pub(crate) fn is_watch_digest(request: &RequestDigest) -> bool {
    request.value[0] >> 6 == 1
}

/// The keys that a connection has watched since its last EXEC.
#[derive(Default)]
pub struct WatchedKeys(VecDeque<(RequestDigest, Time)>);

impl WatchedKeys {
    pub fn record_key(&mut self, digest: RequestDigest, now: Time) {
        if self.0.len() == MAX_WATCHED_KEY_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((digest, now));
    }

    /// Call at the start of each round. Returns the digests that the replicas must get again.
    pub fn list_renewals(&mut self, now: Time) -> impl Iterator<Item = RequestDigest> {
        self.0.retain(|entry| now < entry.1 + MAX_WATCH_AGE);
        self.0.iter().map(|entry| entry.0)
    }
}

/// The watched keys for which a connection has been refused, each with its slot's start of service. The
/// owner cannot tell whose WATCH it was, so one connection's refusal must not admit another.
#[derive(Default)]
pub struct RefusedWatches(VecDeque<(RequestDigest, Time)>);

impl RefusedWatches {
    /// Returns whether a transaction that uses the key of `digest` must be refused.
    pub fn record_key(&mut self, digest: RequestDigest, service_start: Time) -> bool {
        let is_new = !self.0.contains(&(digest, service_start));
        if is_new {
            self.0.truncate(MAX_WATCHED_KEY_COUNT - 1);
            self.0.push_front((digest, service_start));
        }
        is_new
    }
}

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

    /// Whether this connection may have replaced one that has the transaction's WATCH, and is still open. A
    /// library that follows a redirect to an unknown node connects twice. The slot came here at `move_time`.
    pub fn may_replace_watcher(self, move_time: Time, connection_time: Time, now: Time) -> bool {
        matches!(self, Self::Unknown)
            && move_time < connection_time
            && now < move_time + MAX_WATCH_AGE
    }

    /// Call for a write transaction without WATCH, whose slot the node has served since
    /// `service_start`. Fails unless it may execute. `has_watched_key` says that another connection
    /// may have watched for it.
    pub fn admit_unwatched_transaction(
        &mut self,
        profile: &ClientProfile,
        service_start: Time,
        has_watched_key: bool,
    ) -> CommandResult {
        // A WATCH on another owner follows the client's last EXEC, and precedes this node's service.
        let may_have_lost_watch = profile.routes_watch_separately
            && (has_watched_key
                || matches!(*self, Self::AllWatched { last_exec_time } if service_start > last_exec_time));
        *self = if may_have_lost_watch { Self::Unknown } else { Self::SomeUnwatched };
        let reason = "the slot has changed owner, so its WATCH may have been lost. Repeat both";
        match profile.documented_error {
            _ if !may_have_lost_watch => Ok(()),
            Some(DocumentedError::LostWatch) => Err(make_abort_error(&reason.into())),
            _ => Err(make_unretried_error(reason)),
        }
    }
}
