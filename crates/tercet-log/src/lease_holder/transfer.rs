//! Lets a follower confirm an owner's read index while the probe is in flight (I13).
//!
//! A lease whose renewal was sent after a probe arrived lasts for a lease's duration from that probe's
//! sending, on the follower's clock. The follower checks that clock against its own local replica's, as an
//! owner does. So the owner's clock does not matter, and the owner answers at once.

use std::collections::VecDeque;

use super::LeaseHolder;
use super::clock_comparison::Comparison;
use crate::Time;

/// Leaves room in a lease for the follower's baseline, which can be one renewal interval older.
const MAX_LEASE_AGE_MS: u64 = 150;

/// The recent probes of one connection, at the owner.
#[derive(Clone, Debug, Default)]
pub struct ProbeTimes {
    /// Each arrival, with the send time in milliseconds on the follower's clock.
    probes: VecDeque<(Time, u64)>,
    last_time_ms: u64,
}

impl ProbeTimes {
    /// `now` must be read after the probe was received.
    pub fn record_probe(&mut self, now: Time, time_step_ms: u64) {
        self.last_time_ms = self.last_time_ms.saturating_add(time_step_ms);
        let min_time_ms = self.last_time_ms.saturating_sub(MAX_LEASE_AGE_MS);
        while self.probes.pop_front_if(|first| first.1 < min_time_ms).is_some() {}
        if time_step_ms > 0 {
            self.probes.push_back((now, self.last_time_ms));
        }
    }

    /// The follower's time from a probe that arrived before `renewal_time` to the last probe.
    pub fn find_lease_age_ms(&self, renewal_time: Time) -> Option<u8> {
        let count = self.probes.partition_point(|probe| probe.0 < renewal_time);
        Some((self.last_time_ms - self.probes[count.checked_sub(1)?].1) as u8)
    }
}

impl LeaseHolder {
    /// Whether a confirmation that is requested now will probably bring a sample of a local replica's clock.
    pub fn can_check_clock(&self) -> bool {
        self.leases.values().any(|lease| lease.has_clock_agreement)
    }

    /// Whether a local replica's clock shows that less than a lease has passed from `start` to `end`.
    pub fn is_within_lease(&self, start: Time, end: Time) -> bool {
        self.grantors.values().any(|grantor| {
            let samples = &grantor.clock_samples;
            let sample = samples.get_last_sample().filter(|last| end < last.send_time);
            sample.zip(samples.find_baseline(start)).is_some_and(|(sample, baseline)| {
                sample.compare_with_earlier(baseline) == Comparison::Agreement
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lease_age_counts_from_the_last_recent_probe_before_the_renewal() {
        let mut times = ProbeTimes::default();
        for (arrival, time_step_ms) in [(10, 7000), (20, 100), (25, 0), (30, 40)] {
            times.record_probe(Time(arrival), time_step_ms);
        }
        let find_ages = |times: &ProbeTimes| {
            [10, 11, 21, 30, 31].map(|renewal| times.find_lease_age_ms(Time(renewal)))
        };
        assert_eq!(find_ages(&times), [None, Some(140), Some(40), Some(40), Some(0)]);
        times.record_probe(Time(40), 11);
        assert_eq!(find_ages(&times), [None, None, Some(51), Some(51), Some(11)]);
    }
}
