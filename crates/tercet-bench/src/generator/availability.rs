//! Per-slot unavailability, as all threads together observe it.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use tercet_resp::{SLOT_COUNT, hash_slot};

use crate::report::{Outage, Report};

const MIN_REPORTED_OUTAGE_SECONDS: f64 = 0.05;
const NOT_FAILING: u64 = u64::MAX;

/// Returns a short string that hashes to `slot`.
pub fn get_slot_tag(slot: u16) -> &'static str {
    static TAGS: LazyLock<Vec<String>> = LazyLock::new(|| {
        let mut tags = vec![String::new(); SLOT_COUNT.into()];
        for tag in (0..200_000).rev().map(|number| number.to_string()) {
            let slot = hash_slot(tag.as_bytes());
            tags[usize::from(slot)] = tag;
        }
        tags
    });
    &TAGS[usize::from(slot)]
}

/// Times are milliseconds since the end of the warm-up.
struct SlotState {
    last_success_ms: AtomicU64,
    /// The intended send time of the failed operation for which a probe is outstanding.
    failing_since_ms: AtomicU64,
    /// The duration in the high 32 bits and the start in the low 32 bits.
    longest_outage: AtomicU64,
}

impl SlotState {
    fn record_outage(&self, requested_ms: u64, end_ms: u64) {
        let start_ms = requested_ms.max(self.last_success_ms.load(Relaxed));
        if end_ms > start_ms {
            self.longest_outage.fetch_max((end_ms - start_ms) << 32 | start_ms, Relaxed);
        }
    }
}

pub(super) struct Availability(Vec<SlotState>);

impl Availability {
    pub fn new() -> Self {
        // Builds the table now instead of during the first outage.
        get_slot_tag(0);
        let create_state = |_| SlotState {
            last_success_ms: 0.into(),
            failing_since_ms: NOT_FAILING.into(),
            longest_outage: 0.into(),
        };
        Self((0..SLOT_COUNT).map(create_state).collect())
    }

    pub fn record_success(&self, slot: u16, intended_ms: u64, now_ms: u64) {
        let state = &self.0[usize::from(slot)];
        // At most one write per millisecond, so that threads do not contend on a hot slot.
        if state.last_success_ms.load(Relaxed) < now_ms {
            state.record_outage(intended_ms.min(state.failing_since_ms.load(Relaxed)), now_ms);
            state.last_success_ms.fetch_max(now_ms, Relaxed);
        }
    }

    /// Returns whether the caller must probe `slot` until it answers, then call [`Self::end_probe`].
    /// Without probes, the outage of a rarely used slot would last until its next operation.
    pub fn record_failure(&self, slot: u16, intended_ms: u64) -> bool {
        self.0[usize::from(slot)].failing_since_ms.fetch_min(intended_ms, Relaxed) == NOT_FAILING
    }

    pub fn end_probe(&self, slot: u16) {
        self.0[usize::from(slot)].failing_since_ms.store(NOT_FAILING, Relaxed);
    }

    /// An outage that has not ended is counted up to the present.
    pub fn fill_report(&self, start_time: Instant, report: &mut Report) {
        let now_ms = start_time.elapsed().as_millis() as u64;
        for (slot, state) in (0..).zip(&self.0) {
            state.record_outage(state.failing_since_ms.load(Relaxed), now_ms);
            let packed = state.longest_outage.load(Relaxed);
            let duration_seconds = (packed >> 32) as f64 / 1e3;
            report.max_unavailability_seconds =
                report.max_unavailability_seconds.max(duration_seconds);
            if duration_seconds >= MIN_REPORTED_OUTAGE_SECONDS {
                let start_seconds = f64::from(packed as u32) / 1e3;
                report.outages.push(Outage { slot, start_seconds, duration_seconds });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn every_slot_has_a_tag() {
        for slot in 0..SLOT_COUNT {
            assert_eq!(hash_slot(format!("{{{}}}", get_slot_tag(slot)).as_bytes()), slot);
        }
    }

    #[test]
    fn outage_lasts_from_first_failure_to_next_success() {
        let availability = Availability::new();
        availability.record_success(7, 99, 100);
        assert!(availability.record_failure(7, 1000));
        assert!(!availability.record_failure(7, 1200));
        availability.record_success(7, 2499, 2500);
        availability.end_probe(7);
        // An idle slot is not unavailable.
        availability.record_success(8, 4999, 5000);
        availability.record_failure(9, 2000);

        let mut report = Report::default();
        availability.fill_report(Instant::now() - Duration::from_secs(5), &mut report);
        let [recovered, unrecovered] = report.outages[..] else { panic!("{:?}", report.outages) };
        assert_eq!(
            (recovered.slot, recovered.start_seconds, recovered.duration_seconds),
            (7, 1.0, 1.5)
        );
        assert!(unrecovered.slot == 9 && unrecovered.duration_seconds >= 3.0);
    }
}
