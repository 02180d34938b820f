//! Recovery time and collateral: for how long clients see late requests after a fault.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::report::Report;
use crate::statistics::Outcomes;

const WINDOW_DURATION: Duration = Duration::from_millis(50);
/// The time after a fault that its figures cover.
const FAULT_PERIOD: Duration = Duration::from_secs(60);
/// A window is late if more than this percentage of its requests are.
const MAX_LATE_PERCENT: u64 = 1;

/// How one request ended. A failed or refused request is late whatever its latency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completion {
    OnTime,
    Late,
    Failed,
}

/// The requests whose intended send time is in one window.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Window {
    request_count: u64,
    /// Includes `failure_count`.
    late_count: u64,
    failure_count: u64,
}

impl Window {
    fn is_late(&self) -> bool {
        self.late_count * 100 > self.request_count * MAX_LATE_PERCENT
    }

    fn add(&mut self, other: Self) {
        self.request_count += other.request_count;
        self.late_count += other.late_count;
        self.failure_count += other.failure_count;
    }
}

/// The windows of a set of slots, by their index from the end of the warm-up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline(BTreeMap<u32, Window>);

impl Timeline {
    pub fn record(&mut self, intended_offset: Duration, completion: Completion) {
        self.0.entry(get_window_index(intended_offset)).or_default().add(Window {
            request_count: 1,
            late_count: (completion != Completion::OnTime).into(),
            failure_count: (completion == Completion::Failed).into(),
        });
    }

    pub fn merge(&mut self, other: &Self) {
        for (&index, &window) in &other.0 {
            self.0.entry(index).or_default().add(window);
        }
    }

    /// Moves each window later by `delay`, to the nearest window.
    pub fn shift(&mut self, delay: Duration) {
        let window_count = get_window_index(delay + WINDOW_DURATION / 2);
        self.0 = self.0.iter().map(|(index, &window)| (index + window_count, window)).collect();
    }

    /// Returns the total length of the late windows in `indexes`.
    fn sum_late_seconds(&self, indexes: Range<u32>) -> f64 {
        let late_windows = self.0.range(indexes).filter(|(_, window)| window.is_late());
        (WINDOW_DURATION * late_windows.count() as u32).as_secs_f64()
    }

    fn count_failures(&self, indexes: Range<u32>) -> f64 {
        self.0.range(indexes).map(|(_, window)| window.failure_count).sum::<u64>() as f64
    }
}

fn get_window_index(offset: Duration) -> u32 {
    (offset.as_millis() / WINDOW_DURATION.as_millis()) as u32
}

fn merge_timelines(report: &Report) -> Timeline {
    let mut timeline = report.affected_timeline.clone();
    timeline.merge(&report.unaffected_timeline);
    timeline
}

/// Returns the total length of the late windows of all slots before `end_offset`.
pub fn sum_late_seconds_before(report: &Report, end_offset: Duration) -> f64 {
    merge_timelines(report).sum_late_seconds(0..get_window_index(end_offset))
}

/// Returns the late percentage of all requests whose intended send time is in `offsets`.
pub fn compute_late_percent(report: &Report, offsets: Range<Duration>) -> f64 {
    let (indexes, mut total) =
        (get_window_index(offsets.start)..get_window_index(offsets.end), Window::default());
    let windows = merge_timelines(report).0.into_iter();
    windows.filter(|(index, _)| indexes.contains(index)).for_each(|(_, window)| total.add(window));
    100.0 * total.late_count as f64 / total.request_count.max(1) as f64
}

/// Returns the end of the last late window of all slots, or zero.
pub fn find_last_late_offset(report: &Report) -> Duration {
    let last_window = merge_timelines(report).0.into_iter().rfind(|(_, window)| window.is_late());
    last_window.map_or(Duration::ZERO, |(index, _)| WINDOW_DURATION * (index + 1))
}

/// Returns the figures for a fault at `fault_offset` from the end of the warm-up.
pub fn measure_recovery(report: &Report, fault_offset: Duration) -> Vec<(&'static str, f64)> {
    let end_offset = fault_offset + FAULT_PERIOD;
    let windows = get_window_index(fault_offset)..get_window_index(end_offset);
    let outages = report.outages.iter().filter(|outage| {
        outage.get_end_seconds() > fault_offset.as_secs_f64()
            && outage.start_seconds < end_offset.as_secs_f64()
    });
    let (mut all, mut unaffected) = (Outcomes::default(), Outcomes::default());
    let mut worst_read_p99_ms = 0.0_f64;
    let series = report.series.iter().take(end_offset.as_secs() as usize);
    for second in series.skip(fault_offset.as_secs() as usize) {
        all.merge(&second.outcomes);
        unaffected.merge(&second.unaffected_outcomes);
        worst_read_p99_ms = worst_read_p99_ms.max(second.unaffected.read.p99_ms);
    }
    vec![
        ("recovery s", report.affected_timeline.sum_late_seconds(windows.clone())),
        ("collateral s", report.unaffected_timeline.sum_late_seconds(windows.clone())),
        ("first answer s", outages.map(|outage| outage.duration_seconds).fold(0.0, f64::max)),
        ("late before the fault s", sum_late_seconds_before(report, fault_offset)),
        ("late afterwards s", merge_timelines(report).sum_late_seconds(windows.end..u32::MAX)),
        ("affected failures", report.affected_timeline.count_failures(windows.clone())),
        ("unaffected failures", report.unaffected_timeline.count_failures(windows)),
        ("TRYAGAIN replies", all.retry_counts.get("TRYAGAIN").copied().unwrap_or(0) as f64),
        ("unaffected read p99 ms", unaffected.reads.get_percentiles().p99_ms),
        ("unaffected read p99 in the worst second ms", worst_read_p99_ms),
    ]
}

#[cfg(test)]
mod tests {
    use super::Completion::*;
    use super::*;

    fn build_timeline(requests: &[(u64, Completion, usize)]) -> Timeline {
        let mut timeline = Timeline::default();
        for &(offset_ms, completion, count) in requests {
            (0..count).for_each(|_| timeline.record(Duration::from_millis(offset_ms), completion));
        }
        timeline
    }

    fn get_figure(report: &Report, name: &str) -> f64 {
        BTreeMap::from_iter(measure_recovery(report, Duration::from_millis(1020)))[name]
    }

    #[test]
    fn windows_with_over_one_percent_late_count_for_60_seconds() {
        let report = Report {
            affected_timeline: build_timeline(&[
                (999, Failed, 1),
                (1000, Failed, 2),
                (1049, Late, 1),
                (2000, OnTime, 99),
                (2000, Late, 1),
                (3000, OnTime, 98),
                (3000, Late, 1),
                (60_999, Late, 1),
                (61_000, Failed, 1),
            ]),
            unaffected_timeline: build_timeline(&[(1500, Failed, 1), (1550, OnTime, 1)]),
            ..Report::default()
        };
        for (name, expected) in [
            ("recovery s", 0.15),
            ("collateral s", 0.05),
            ("late before the fault s", 0.05),
            ("late afterwards s", 0.05),
            ("affected failures", 2.0),
            ("unaffected failures", 1.0),
        ] {
            assert_eq!(get_figure(&report, name), expected, "{name}");
        }
    }

    #[test]
    fn late_share_is_taken_over_the_requests_of_all_generators() {
        let build_report =
            |requests| Report { affected_timeline: build_timeline(requests), ..Report::default() };
        let mut report = build_report(&[(2000, Late, 1), (3000, Late, 2)]);
        assert_eq!(get_figure(&report, "recovery s"), 0.1);
        report.merge(build_report(&[(2000, OnTime, 100), (3000, OnTime, 100)]));
        assert_eq!(get_figure(&report, "recovery s"), 0.05);
    }

    #[test]
    fn windows_of_a_late_generator_are_aligned_in_either_order() {
        let build_report = |start_ms, offset_ms| Report {
            start_time_utc: Some(std::time::UNIX_EPOCH + Duration::from_millis(start_ms)),
            affected_timeline: build_timeline(&[(offset_ms, Late, 1)]),
            ..Report::default()
        };
        let (early, late) = (build_report(0, 2000), build_report(1240, 760));
        for (mut report, other) in [(early.clone(), late.clone()), (late, early)] {
            report.merge(other);
            assert_eq!(report.start_time_utc, Some(std::time::UNIX_EPOCH));
            assert_eq!(get_figure(&report, "recovery s"), 0.05);
            assert_eq!(get_figure(&report, "late before the fault s"), 0.0);
        }
    }
}
