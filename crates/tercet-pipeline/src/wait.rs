//! Why a request waits, for how long, and what a disconnection means meanwhile.
//!
//! Replies are ordered, so a waiting request delays every later one on its connection. Waits for a
//! slot are therefore short, and the requests of one pipeline share one timeout.

use std::time::Duration;

use tercet_commands::Refusal;
use tercet_log::{Slot, Time};

use crate::{ClientProfile, Host, PipelineState, SlotScope};

/// Below the shortest default timeout of a client (250 ms).
pub const PARK_TIMEOUT: Duration = Duration::from_millis(150);
/// For waits whose end causes no wake-up.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// For waits that a wake-up ends, this only bounds how late a timeout is noticed.
pub const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The time within which a slot that is taken over serves all its keys.
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers several lease renewals.
const LEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// A slot that has been unserved for this long is not in a handoff, so its requests do not wait.
const LONG_INTERRUPTION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// The connection's earlier writes must commit, and its messages be published.
    EarlierRequests,
    /// No node is known to serve the slot.
    Owner,
    /// Fewer than two zones of storage are reachable.
    Quorum,
    Lease,
    /// A follower must learn how far the owner has committed.
    ReadIndex,
    /// Another command, transaction or script holds a slot.
    SlotLock,
    /// The slot has too many uncommitted writes.
    Congestion,
    /// A key must be read from storage.
    Fetch,
    /// For eviction, or for memory that other connections hold.
    Memory,
    /// The node must confirm its users, functions or scripts.
    Metadata,
    ClientPause,
    /// A blocking command waits for data.
    Data,
    /// A read waits until this time to be redirected to the same node.
    SelfRedirect(Time),
    /// An earlier request of the client may still arrive by another way.
    Retry,
}

impl WaitReason {
    /// Whether a client that has closed its output may have sent the request elsewhere, so that neither
    /// it nor a later one may execute. After a short, routine wait, it still expects its replies.
    #[inline]
    pub fn is_abandoned_on_hangup(self, waiting_time: Duration) -> bool {
        use WaitReason::*;
        matches!(self, Owner | Quorum | ClientPause | Data) || waiting_time >= PARK_TIMEOUT
    }
}

/// What keeps a slot from admitting a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotObstacle {
    /// If the request holds another slot, its wait times out, which resolves deadlocks.
    Locked {
        holds_other_slot: bool,
    },
    Congested,
    NoLease,
    NoQuorum,
    /// Commits have made no progress for their whole timeout.
    Stalled,
    /// `since` is `Time(0)` if the node has never served the slot, and `None` while it releases it.
    Unserved {
        since: Option<Time>,
    },
}

/// Why a slot has not admitted a request in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Unavailability {
    /// No node is known to serve it.
    NoOwner,
    /// The same, long after this node has served it.
    Lost,
    NoQuorum,
    Locked,
}

impl Unavailability {
    fn find_refusal(self, host: &impl Host, slot: Slot) -> Refusal {
        let needs_redirect = self == Self::Lost
            || (self == Self::NoQuorum && host.get_profile().stays_after_cluster_down);
        let redirect = needs_redirect.then(|| host.find_fallback_redirect(slot)).flatten();
        redirect.unwrap_or(match self {
            Self::NoOwner | Self::Lost => Refusal::NoOwner { slot },
            Self::NoQuorum => Refusal::NoQuorum { slot },
            Self::Locked => Refusal::Locked { slot },
        })
    }
}

/// One request's wait for a slot.
#[derive(Default)]
pub struct SlotWait {
    start_time: Option<Time>,
    /// The change may have ended since the slot last refused admission.
    was_change_planned: bool,
}

impl PipelineState {
    /// Call each time that `obstacle` keeps `slot` from admitting the current request. Returns how
    /// long to wait at most for a wake-up, or what now refuses the rest of the pipeline.
    pub fn decide_wait(
        &mut self,
        host: &impl Host,
        wait: &mut SlotWait,
        slot: Slot,
        obstacle: SlotObstacle,
        now: Time,
    ) -> Result<(WaitReason, Duration), Refusal> {
        let release_time = host.find_release_time(slot, now);
        let is_unserved = matches!(obstacle, SlotObstacle::Unserved { .. });
        let result = match is_unserved.then(|| host.find_redirect(slot)).flatten() {
            Some(redirect) => Err(redirect),
            None => {
                (self.continue_wait(wait, obstacle, release_time, now)).map_err(|unavailability| {
                    if unavailability != Unavailability::Locked {
                        self.record_outage(host, slot);
                    }
                    unavailability.find_refusal(host, slot)
                })
            }
        };
        result.inspect_err(|cause| self.refuse(host, Some(SlotScope::One(slot)), cause, now))
    }

    fn continue_wait(
        &mut self,
        wait: &mut SlotWait,
        obstacle: SlotObstacle,
        release_time: Option<Time>,
        now: Time,
    ) -> Result<(WaitReason, Duration), Unavailability> {
        use SlotObstacle::*;
        let was_change_planned =
            std::mem::replace(&mut wait.was_change_planned, release_time.is_some());
        let is_change_planned = was_change_planned || release_time.is_some();
        let release_time = release_time.unwrap_or_default();
        wait.start_time = wait.start_time.map(|time| time.max(release_time));
        let (reason, timeout, cause) = match obstacle {
            Locked { holds_other_slot: false } => {
                return Ok((WaitReason::SlotLock, TIMEOUT_CHECK_INTERVAL));
            }
            Congested => return Ok((WaitReason::Congestion, TIMEOUT_CHECK_INTERVAL)),
            Stalled => return Err(Unavailability::NoQuorum),
            Unserved { since: Some(since) }
                if now > since.max(release_time) + LONG_INTERRUPTION =>
            {
                let was_served = since != Time(0);
                let cause = if was_served { Unavailability::Lost } else { Unavailability::NoOwner };
                return Err(cause);
            }
            Locked { .. } => (WaitReason::SlotLock, PARK_TIMEOUT, Unavailability::Locked),
            NoLease => (WaitReason::Lease, LEASE_TIMEOUT, Unavailability::NoQuorum),
            NoQuorum => (WaitReason::Quorum, PARK_TIMEOUT, Unavailability::NoQuorum),
            // Most clients pass TRYAGAIN to the application, so a slow planned change delays it instead.
            Unserved { .. } if is_change_planned => {
                (WaitReason::Owner, LONG_INTERRUPTION, Unavailability::NoOwner)
            }
            Unserved { .. } => (WaitReason::Owner, PARK_TIMEOUT, Unavailability::NoOwner),
        };
        if self.refusals.has_timed_out || now >= *wait.start_time.get_or_insert(now) + timeout {
            self.refusals.has_timed_out = true;
            return Err(cause);
        }
        let interval = if obstacle == NoLease { TIMEOUT_CHECK_INTERVAL } else { RETRY_INTERVAL };
        Ok((reason, interval))
    }

    /// Whether a request that arrived at `arrival` should wait to learn which node serves `slot`.
    pub fn must_await_handoff(
        &self,
        host: &impl Host,
        slot: Slot,
        arrival: Time,
        now: Time,
    ) -> bool {
        // Read before the redirect, which then shows the end of any handoff that this misses.
        let release_time = host.find_release_time(slot, now);
        release_time.is_some_and(|time| now < arrival.max(time) + LONG_INTERRUPTION)
            && host.find_redirect(slot).is_none()
            && !self.refusals.has_timed_out
    }

    /// Whether a failed fetch is repeated, for a request that was dispatched at `start_time`. A library
    /// that mishandles TRYAGAIN waits for a slow load, except in a takeover, which must not delay other
    /// slots.
    pub fn must_repeat_fetch(
        &self,
        profile: &ClientProfile,
        start_time: Time,
        takeover_time: Option<Time>,
        now: Time,
    ) -> bool {
        self.get_owner_behaviour(profile).awaits_loads
            && !self.refusals.has_timed_out
            && now < start_time + LOAD_TIMEOUT
            && takeover_time.is_none_or(|time| now > time + LOAD_TIMEOUT)
    }

    /// Call after each repeated fetch that has failed.
    pub fn handle_failed_fetch(&mut self, start_time: Time, now: Time) {
        self.refusals.has_timed_out |= now >= start_time + LOAD_TIMEOUT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds after which a request that `obstacle` keeps waiting is refused, if within 5 s.
    fn find_timeout(
        state: &mut PipelineState,
        obstacle: SlotObstacle,
        is_planned: bool,
    ) -> Option<u64> {
        let (mut wait, release_time) = (SlotWait::default(), is_planned.then_some(Time(0)));
        (0..5000).find(|&milliseconds| {
            let now = Time(0) + Duration::from_millis(milliseconds);
            state.continue_wait(&mut wait, obstacle, release_time, now).is_err()
        })
    }

    #[test]
    fn requests_of_one_pipeline_share_the_timeout_of_each_obstacle() {
        use SlotObstacle::*;
        for (obstacle, is_planned, expected) in [
            (Unserved { since: None }, false, Some(150)),
            (Unserved { since: None }, true, Some(1000)),
            (NoLease, false, Some(1000)),
            (NoQuorum, false, Some(150)),
            (Stalled, false, Some(0)),
            (Locked { holds_other_slot: true }, false, Some(150)),
            (Locked { holds_other_slot: false }, false, None),
            (Congested, false, None),
        ] {
            let mut state = PipelineState::new(Time(0));
            assert_eq!(find_timeout(&mut state, obstacle, is_planned), expected, "{obstacle:?}");
            assert_eq!(
                find_timeout(&mut state, obstacle, is_planned),
                expected.map(|_| 0),
                "{obstacle:?}"
            );
        }
    }
}
