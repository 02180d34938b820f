//! Refuses commands for newly claimed slots while their fetches queue.
//!
//! A command that waits for a fetch occupies its connection. The backlog that clients send when a
//! takeover ends could occupy all of them, and so delay every other slot of the node (P5).

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_log::{SLOT_COUNT, Slot, Time};

/// Well within the 10 s for which a slot in takeover may return errors.
const SHEDDING_PERIOD: Duration = Duration::from_secs(4);
const MIN_WAITER_COUNT: usize = 32;
const MAX_WAIT: Duration = Duration::from_millis(3);
/// A slot that has been refused for this long gets precedence again.
const MAX_REFUSAL_DURATION: Duration = Duration::from_millis(150);

pub(crate) struct Shedder {
    /// By slot, the end of the period after its last takeover.
    end_times: Box<[AtomicU64]>,
    /// Their maximum, which spares most commands a cache miss.
    last_end_time: AtomicU64,
    waiters: Mutex<Waiters>,
}

#[derive(Default)]
struct Waiters {
    start_times: BTreeMap<u64, Time>,
    last_id: u64,
    /// From when a slot's next waiter has precedence, because its answer ends an outage.
    precedence_times: HashMap<Slot, Time>,
}

impl Shedder {
    pub(super) fn new() -> Self {
        let (last_end_time, waiters) = Default::default();
        Self { end_times: (0..SLOT_COUNT).map(|_| 0.into()).collect(), last_end_time, waiters }
    }

    pub(super) fn record_takeover(&self, slot: Slot, now: Time) {
        let Time(end_time) = now + SHEDDING_PERIOD;
        self.end_times[usize::from(slot)].store(end_time, Relaxed);
        self.last_end_time.fetch_max(end_time, Relaxed);
        self.waiters.lock().precedence_times.insert(slot, now);
    }

    /// Whether `slot` was taken over within [`SHEDDING_PERIOD`].
    #[inline]
    pub fn is_recent(&self, slot: Slot, now: Time) -> bool {
        now.0 < self.last_end_time.load(Relaxed)
            && now.0 < self.end_times[usize::from(slot)].load(Relaxed)
    }

    /// Counts a command as waiting for fetches until the result is dropped. Returns `None` if it
    /// must be refused instead.
    pub fn admit_waiter(&self, slot: Slot, now: Time) -> Option<impl Drop> {
        let mut waiters = self.waiters.lock();
        let has_precedence = waiters.precedence_times.get(&slot).is_some_and(|&time| now >= time);
        let factor = if has_precedence { 2 } else { 1 };
        if self.is_recent(slot, now)
            && waiters.start_times.len() >= factor * MIN_WAITER_COUNT
            && waiters.start_times.values().next().is_some_and(|&oldest| now > oldest + MAX_WAIT)
        {
            waiters.precedence_times.entry(slot).or_insert(now + MAX_REFUSAL_DURATION);
            return None;
        }
        waiters.precedence_times.remove(&slot);
        waiters.last_id += 1;
        let id = waiters.last_id;
        waiters.start_times.insert(id, now);
        Some(scopeguard::guard(id, |id| _ = self.waiters.lock().start_times.remove(&id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_and_slow_queue_refuses_and_only_slots_in_takeover() {
        let (shedder, start) = (Shedder::new(), Time(1));
        let later = start + MAX_WAIT * 2;
        let is_admitted =
            |slot, now| shedder.admit_waiter(slot, now).map(std::mem::forget).is_some();
        shedder.record_takeover(1, start);
        let oldest = shedder.admit_waiter(1, start).unwrap();
        assert!((1..MIN_WAITER_COUNT).all(|_| is_admitted(1, later)));

        assert!(!is_admitted(1, later));
        assert!(is_admitted(2, later));
        shedder.record_takeover(3, start);
        assert!(is_admitted(3, later));
        assert!(!is_admitted(3, later));
        assert!(!is_admitted(3, later + MAX_REFUSAL_DURATION / 2));
        assert!(is_admitted(3, later + MAX_REFUSAL_DURATION));
        assert!(!is_admitted(3, later + MAX_REFUSAL_DURATION));
        assert!(is_admitted(1, start + SHEDDING_PERIOD));

        drop(oldest);
        assert!(is_admitted(1, later));
    }
}
