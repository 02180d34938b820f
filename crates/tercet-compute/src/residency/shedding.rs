//! Refuses commands for newly claimed slots while their fetches queue.
//!
//! A command that waits for a fetch occupies its connection. The backlog that clients send when a
//! takeover ends could occupy all of them, and so delay every other slot of the node (P5).

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use tercet_log::Slot;

/// Well within the 10 s for which a slot in takeover may return errors.
const SHEDDING_PERIOD: Duration = Duration::from_secs(4);
const MIN_WAITER_COUNT: usize = 32;
const MAX_WAIT: Duration = Duration::from_millis(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WaiterId(u64);

struct Takeover {
    time: Instant,
    min_waiter_count: usize,
}

#[derive(Default)]
pub(super) struct Shedder {
    takeovers: HashMap<Slot, Takeover>,
    start_times: BTreeMap<WaiterId, Instant>,
    last_id: WaiterId,
}

impl Shedder {
    pub fn record_takeover(&mut self, slot: Slot, now: Instant) {
        // A slot's first answer ends its outage, so its first waiter has precedence.
        self.takeovers.insert(slot, Takeover { time: now, min_waiter_count: 2 * MIN_WAITER_COUNT });
    }

    /// Returns `None` if a command for `slot` must not wait for a fetch.
    pub fn add_waiter(&mut self, slot: Slot, now: Instant) -> Option<WaiterId> {
        if let Some(takeover) = self.takeovers.get_mut(&slot) {
            if now < takeover.time + SHEDDING_PERIOD
                && self.start_times.len() >= takeover.min_waiter_count
                && self.start_times.values().next().is_some_and(|&oldest| now > oldest + MAX_WAIT)
            {
                return None;
            }
            takeover.min_waiter_count = MIN_WAITER_COUNT;
        }
        self.last_id.0 += 1;
        self.start_times.insert(self.last_id, now);
        Some(self.last_id)
    }

    pub fn remove_waiter(&mut self, id: WaiterId) {
        self.start_times.remove(&id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_and_slow_queue_refuses_and_only_slots_in_takeover() {
        let (mut shedder, start) = (Shedder::default(), Instant::now());
        let later = start + MAX_WAIT * 2;
        shedder.record_takeover(1, start);
        let oldest = shedder.add_waiter(1, start).unwrap();
        assert!((1..MIN_WAITER_COUNT).all(|_| shedder.add_waiter(1, later).is_some()));

        assert_eq!(shedder.add_waiter(1, later), None);
        assert!(shedder.add_waiter(2, later).is_some());
        shedder.record_takeover(3, start);
        assert!(shedder.add_waiter(3, later).is_some());
        assert_eq!(shedder.add_waiter(3, later), None);
        assert!(shedder.add_waiter(1, start + SHEDDING_PERIOD).is_some());

        shedder.remove_waiter(oldest);
        assert!(shedder.add_waiter(1, later).is_some());
    }
}
