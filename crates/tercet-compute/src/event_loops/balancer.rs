//! Decides how many event loops serve the connections. It uses no I/O and no clock.
//!
//! A loop that sleeps between requests pays for a wake-up each time, and sends small batches, so
//! one busy loop needs less CPU time than two half-idle ones. An overloaded loop spreads the
//! connections over all loops at once, and they return slowly.
//! `journal/event-loop-consolidation.md` has the measurements.

use std::time::Duration;

use tercet_log::Time;

/// A loop that is not asleep reports its load at this interval.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(1);
/// A loop is overloaded once its busy time exceeds its weighted idle time by this much.
const MAX_EXCESS_TIME: Duration = Duration::from_millis(5);
/// Idle time cancels this much busy time, so the excess grows only above 90% utilization.
const IDLE_TIME_WEIGHT: u32 = 9;
/// A longer report shows a stall, such as a preemption, which more loops would not have prevented.
const MAX_REPORTED_EXCESS: Duration = REPORT_INTERVAL.saturating_mul(2);
/// The sum of the present utilizations that one loop takes over. Its own will be lower.
const TARGET_UTILIZATION: f64 = 0.85;
/// The utilization that a node saves if it has one active loop, since no thread then wakes another.
const SINGLE_LOOP_SAVING: f64 = 0.25;
/// The limits of the time without an overload after which fewer loops are tried.
const MIN_HOLD_TIME: Duration = Duration::from_millis(250);
const MAX_HOLD_TIME: Duration = Duration::from_secs(4);
/// Fewer loops that last for less than this double the hold time.
const MIN_CONSOLIDATION_TIME: Duration = Duration::from_millis(500);

/// One loop's time since its last report.
#[derive(Clone, Copy)]
pub(super) struct LoadReport {
    pub busy_time: Duration,
    pub idle_time: Duration,
}

pub(super) struct Balancer {
    max_count: usize,
    active_count: usize,
    /// For each loop, its recent busy time less its weighted idle time.
    excess_times: Vec<Duration>,
    /// The sum for all loops since `period_start`.
    busy_time: Duration,
    period_start: Time,
    hold_time: Duration,
    consolidation_time: Time,
}

impl Balancer {
    /// Up to `max_count` of the `loop_count` loops serve connections.
    pub fn new(max_count: usize, loop_count: usize, now: Time) -> Self {
        Self {
            max_count,
            active_count: 1,
            excess_times: vec![Duration::ZERO; loop_count],
            busy_time: Duration::ZERO,
            period_start: now,
            hold_time: MIN_HOLD_TIME,
            consolidation_time: Time(0),
        }
    }

    /// Returns the number of loops that serve connections from now on.
    pub fn record_load(&mut self, loop_index: usize, report: LoadReport, now: Time) -> usize {
        let excess_time = &mut self.excess_times[loop_index];
        *excess_time = (*excess_time + report.busy_time)
            .saturating_sub(report.idle_time * IDLE_TIME_WEIGHT)
            .min(*excess_time + MAX_REPORTED_EXCESS)
            .min(MAX_EXCESS_TIME);
        self.busy_time += report.busy_time;
        let period = now.duration_since(self.period_start);
        if *excess_time == MAX_EXCESS_TIME {
            self.spread_connections(now);
        } else if period >= self.hold_time {
            let utilization = self.busy_time.div_duration_f64(period);
            let needed_count = match utilization <= TARGET_UTILIZATION + SINGLE_LOOP_SAVING {
                true => 1,
                false => (utilization / TARGET_UTILIZATION).ceil() as usize,
            };
            if needed_count < self.active_count {
                (self.active_count, self.consolidation_time) = (needed_count, now);
            }
        } else {
            return self.active_count;
        }
        (self.busy_time, self.period_start) = (Duration::ZERO, now);
        self.active_count
    }

    fn spread_connections(&mut self, now: Time) {
        if std::mem::replace(&mut self.active_count, self.max_count) < self.max_count {
            self.hold_time = match now < self.consolidation_time + MIN_CONSOLIDATION_TIME {
                true => MAX_HOLD_TIME.min(self.hold_time * 2),
                false => MIN_HOLD_TIME,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOP_COUNT: usize = 8;

    /// Loops that share a load evenly.
    struct Node {
        balancer: Balancer,
        now: Time,
    }

    impl Node {
        fn new() -> Self {
            let now = Time(0) + Duration::from_secs(100);
            Self { balancer: Balancer::new(LOOP_COUNT, LOOP_COUNT, now), now }
        }

        fn report_utilizations(&mut self, utilizations: impl IntoIterator<Item = f64>) -> usize {
            self.now = self.now + REPORT_INTERVAL;
            for (index, utilization) in utilizations.into_iter().enumerate() {
                let busy_time = REPORT_INTERVAL.mul_f64(utilization.min(1.0));
                let report = LoadReport { busy_time, idle_time: REPORT_INTERVAL - busy_time };
                self.balancer.record_load(index, report, self.now);
            }
            self.balancer.active_count
        }

        /// `load` is in loops. Returns the number of active loops after each millisecond.
        fn apply_load(&mut self, load: f64, duration_ms: usize) -> Vec<usize> {
            Vec::from_iter((0..duration_ms).map(|_| {
                let count = self.balancer.active_count;
                self.report_utilizations(vec![load / count as f64; count])
            }))
        }
    }

    #[test]
    fn load_that_fits_one_loop_stays_on_it() {
        assert!(Node::new().apply_load(0.75, 10_000).iter().all(|&count| count == 1));
    }

    #[test]
    fn overload_spreads_within_milliseconds_and_then_keeps_the_needed_loops() {
        let mut node = Node::new();
        node.apply_load(0.1, 1000);
        let counts = node.apply_load(3.0, 5000);
        assert_eq!(counts[4], LOOP_COUNT);
        assert!(counts[300..].iter().all(|&count| count == 4), "{counts:?}");
        assert_eq!(node.apply_load(0.1, 600).last(), Some(&1));
    }

    #[test]
    fn load_returns_to_one_loop_although_two_need_more_time_for_it() {
        let mut node = Node::new();
        node.apply_load(2.0, 100);
        let counts = Vec::from_iter((0..1000).map(|_| node.report_utilizations([0.6, 0.45])));
        assert_eq!(counts.last(), Some(&1));
    }

    #[test]
    fn one_saturated_loop_keeps_the_others_active() {
        let mut node = Node::new();
        let counts = Vec::from_iter((0..10_000).map(|_| node.report_utilizations([1.0, 0.01])));
        assert!(counts[4..].iter().all(|&count| count == LOOP_COUNT));
    }

    #[test]
    fn single_stall_does_not_spread() {
        let mut node = Node::new();
        node.apply_load(0.5, 100);
        let stall = LoadReport { busy_time: Duration::from_millis(50), idle_time: Duration::ZERO };
        assert_eq!(node.balancer.record_load(0, stall, node.now), 1);
        assert!(node.apply_load(0.5, 100).iter().all(|&count| count == 1));
    }

    #[test]
    fn no_steady_load_overloads_the_loops_for_a_percent_of_the_time() {
        for load in (1..120).map(|step| f64::from(step) / 20.0) {
            let counts = Node::new().apply_load(load, 30_000);
            let overloaded_ms = counts.iter().filter(|&&count| load / count as f64 > 0.9).count();
            assert!(overloaded_ms < 300, "load {load} overloads for {overloaded_ms} ms");
        }
    }

    #[test]
    fn frequent_bursts_end_consolidation() {
        let mut node = Node::new();
        let mut apply_burst = || {
            node.apply_load(0.1, 380);
            node.apply_load(4.0, 20)[0]
        };
        let counts = Vec::from_iter((0..50).map(|_| apply_burst()));
        let late_count = counts.iter().filter(|&&count| count < LOOP_COUNT).count();
        assert!(late_count <= 10, "{counts:?}");
    }
}
