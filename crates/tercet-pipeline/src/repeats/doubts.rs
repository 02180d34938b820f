//! The writes that a slot's owner refuses.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_log::message::{MAX_RETRY_DELAY, RequestDigest, StoredDoubt};
use tercet_log::{Slot, Time};

use crate::reload::{MAX_WATCH_AGE, is_watch_digest};

/// A count includes acknowledged writes. This ends the refusals of a caller that sends one request again
/// and again, and pauses after each error.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(3);

/// A library that replaces a connection sends the transaction at once. Other connections close with a
/// stale WATCH, because UNWATCH may go to any node.
const CLOSED_WATCH_LIFETIME: Duration = Duration::from_secs(3);

/// Stands for digests that are unknown, and refuses every write until the libraries' backoffs have ended.
#[derive(Clone, Copy)]
struct Wildcard {
    value: [u8; 8],
    lifetime: Duration,
}

const ANY_WRITE: Wildcard = Wildcard { value: [0; 8], lifetime: Duration::from_millis(2500) };
/// redis-py's last attempt comes after 5.3 s.
const ANY_TRANSACTION: Wildcard = Wildcard { value: [1; 8], lifetime: Duration::from_millis(5500) };
const WILDCARDS: [Wildcard; 2] = [ANY_WRITE, ANY_TRANSACTION];

pub(super) fn make_wildcards(slot: Slot) -> [RequestDigest; 2] {
    WILDCARDS.map(|wildcard| RequestDigest { slot, value: wildcard.value })
}

#[derive(Clone, Copy, Default)]
struct Doubt {
    count: u32,
    deadline: Time,
}

impl Doubt {
    fn to_stored(self, request: RequestDigest, now: Time) -> StoredDoubt {
        StoredDoubt { request, count: self.count, lifetime: self.deadline.duration_since(now) }
    }
}

/// The writes in doubt of one slot. The caller stores each returned [`StoredDoubt`] on the replicas.
#[derive(Default)]
pub struct SlotDoubts(BTreeMap<RequestDigest, Doubt>);

impl SlotDoubts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_write(&mut self, request: RequestDigest, now: Time) -> StoredDoubt {
        let wildcard = WILDCARDS.iter().find(|wildcard| wildcard.value == request.value);
        let doubt = self.0.entry(request).or_default();
        let count = if now < doubt.deadline { doubt.count.saturating_add(1) } else { 1 };
        let lifetime =
            if is_watch_digest(&request) { CLOSED_WATCH_LIFETIME } else { MAX_RETRY_DELAY };
        let deadline = now + wildcard.map_or(lifetime, |wildcard| wildcard.lifetime);
        *doubt = Doubt { count, deadline: deadline.max(doubt.deadline) };
        doubt.to_stored(request, now)
    }

    /// For a key that was watched on the slot's former owner.
    pub(super) fn add_moved_watch(&mut self, request: RequestDigest, now: Time) {
        self.0.insert(request, Doubt { count: 1, deadline: now + MAX_WATCH_AGE });
    }

    /// Adds what one replica has stored. Any replica may have missed a change.
    pub(super) fn restore_doubt(&mut self, stored: StoredDoubt, now: Time) {
        let doubt = self.0.entry(stored.request).or_default();
        doubt.count = doubt.count.max(stored.count);
        doubt.deadline = doubt.deadline.max(now + stored.lifetime.min(MAX_RETRY_DELAY));
    }

    pub fn list_doubts(&self, now: Time) -> impl Iterator<Item = StoredDoubt> {
        self.0.iter().map(move |(&request, doubt)| doubt.to_stored(request, now))
    }

    pub fn contains(&self, request: RequestDigest, arrival: Time) -> bool {
        self.0.get(&request).is_some_and(|doubt| arrival < doubt.deadline)
    }

    /// A write's arrival decides, because it can wait in the node for longer than a doubt lasts.
    pub fn refuses_write(
        &self,
        request: RequestDigest,
        is_transaction: bool,
        arrival: Time,
    ) -> bool {
        let [any_write, any_transaction] = make_wildcards(request.slot);
        let is_in_doubt = |key| self.contains(key, arrival);
        is_in_doubt(request)
            || is_in_doubt(any_write)
            || (is_transaction && is_in_doubt(any_transaction))
    }

    /// Call if a write with the digest `request` is refused, for whatever reason, with an error that ends its retries.
    pub fn record_refusal(&mut self, request: RequestDigest, now: Time) -> Option<StoredDoubt> {
        let doubt = self.0.get_mut(&request)?;
        doubt.count = doubt.count.saturating_sub(1);
        doubt.deadline = doubt.deadline.min(now + MAX_REFUSAL_DURATION);
        let stored = doubt.to_stored(request, now);
        if stored.count == 0 {
            self.0.remove(&request);
        }
        Some(stored)
    }

    pub fn remove_expired(&mut self, min_arrival: Time) {
        self.0.retain(|_, doubt| min_arrival < doubt.deadline);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RequestHasher;

    /// Adds `count` equal writes at 0 s, and returns those of `seconds` at which another one is refused.
    fn collect_refusals(count: usize, seconds: &[u64]) -> Vec<u64> {
        let (mut doubts, request) = (SlotDoubts::default(), RequestHasher::default().finish(0));
        (0..count).for_each(|_| _ = doubts.add_write(request, Time(0)));
        let is_refused = |&second: &u64| {
            let now = Time(0) + Duration::from_secs(second);
            doubts.refuses_write(request, false, now)
                && doubts.record_refusal(request, now).is_some()
        };
        seconds.iter().copied().filter(is_refused).collect()
    }

    #[test]
    fn each_write_in_doubt_refuses_one_equal_write() {
        assert_eq!(collect_refusals(1, &[900, 900]), [900]);
        assert_eq!(collect_refusals(2, &[1, 2, 2]), [1, 2]);
        assert!(collect_refusals(1, &[1000]).is_empty());
    }

    #[test]
    fn watch_of_a_closed_connection_ends_sooner_than_one_of_a_former_owner() {
        let [closed, moved] = [b"a", b"b"].map(|key| crate::compute_watch_digest(0, key));
        let mut doubts = SlotDoubts::default();
        doubts.add_moved_watch(moved, Time(0));
        [closed, moved].into_iter().for_each(|watch| _ = doubts.add_write(watch, Time(0)));
        let contains =
            |watch, seconds| doubts.contains(watch, Time(0) + Duration::from_secs(seconds));
        assert!(contains(closed, 2) && !contains(closed, 4));
        assert!(contains(moved, 59) && !contains(moved, 61));
    }

    #[test]
    fn refusals_of_one_request_end_soon_after_the_first() {
        assert_eq!(collect_refusals(100, &[5, 6, 7, 8, 9]), [5, 6, 7]);
    }
}
