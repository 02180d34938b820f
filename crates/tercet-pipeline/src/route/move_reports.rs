//! Which moves a connection has been told of by SMIGRATED, and so how long it needs forwarding.

use std::time::Duration;

use tercet_log::{Slot, SlotRange, Time};

/// node-redis emits an error if a report concerns a node that it is still connecting to, or removing,
/// because of another report. So a node leaves this much time between its reports.
pub const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A client that still uses a slot's former owner this long after a report has ignored the report.
const REACTION_TIMEOUT: Duration = Duration::from_secs(2);

/// The slots that a report lists, as they were at `creation_time`.
#[derive(Clone, Debug)]
pub struct ReportedSlots {
    pub ranges: Vec<SlotRange>,
    pub creation_time: Time,
}

#[derive(Clone, Copy)]
struct SentReport {
    creation_time: Time,
    /// [`REACTION_TIMEOUT`] counts from the first request after the report, because a client that was
    /// blocked sends its next request before it reads the report.
    first_use_time: Option<Time>,
}

/// The latest report of each slot on one connection. A `departure_time` is when the node last
/// stopped serving the slot. Earlier reports concern earlier moves.
#[derive(Default)]
pub struct SentReports {
    reports: Vec<(SlotRange, SentReport)>,
    last_creation_time: Time,
    next_report_time: Time,
}

impl SentReports {
    /// Returns false if the report must be discarded, because it could revert a newer one.
    pub fn try_record_report(&mut self, slots: &ReportedSlots, now: Time) -> bool {
        let creation_time = slots.creation_time;
        if creation_time < self.last_creation_time {
            return false;
        }
        (self.last_creation_time, self.next_report_time) =
            (creation_time, now + MIN_REPORT_INTERVAL);
        for &range in &slots.ranges {
            let remainders = (self.reports.iter())
                .flat_map(|&(other, report)| other.subtract(range).map(move |rest| (rest, report)));
            let report = SentReport { creation_time, first_use_time: None };
            self.reports = remainders.chain([(range, report)]).collect();
        }
        true
    }

    fn find_index(&self, slot: Slot, departure_time: Time) -> Option<usize> {
        (self.reports.iter()).position(|(range, report)| {
            range.contains(slot) && report.creation_time > departure_time
        })
    }

    /// Call when a request for `slot` is forwarded. Returns whether the connection lacks a report of
    /// that move, and may be sent one now.
    pub fn record_request(&mut self, slot: Slot, departure_time: Time, now: Time) -> bool {
        let Some(index) = self.find_index(slot, departure_time) else {
            return now >= self.next_report_time;
        };
        self.reports[index].1.first_use_time.get_or_insert(now);
        false
    }

    /// Whether only a redirect can still teach the client the new owner of `slot`.
    pub fn is_report_ignored(&self, slot: Slot, departure_time: Time, now: Time) -> bool {
        let report = self.find_index(slot, departure_time).map(|index| self.reports[index].1);
        report
            .and_then(|report| report.first_use_time)
            .is_some_and(|time| now > time + REACTION_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_time(seconds: u64) -> Time {
        Time(0) + Duration::from_secs(seconds)
    }

    fn make_report(first: Slot, last: Slot, seconds: u64) -> ReportedSlots {
        ReportedSlots {
            ranges: vec![SlotRange::new(first, last)],
            creation_time: make_time(seconds),
        }
    }

    #[test]
    fn timeout_starts_at_the_first_request_after_the_report() {
        let (mut reports, departure_time) = (SentReports::default(), make_time(1));
        assert!(reports.record_request(5, departure_time, make_time(2)));
        assert!(!reports.is_report_ignored(5, departure_time, make_time(100)));
        assert!(reports.try_record_report(&make_report(0, 9, 100), make_time(101)));
        assert!(!reports.is_report_ignored(5, departure_time, make_time(200)));
        for seconds in [200, 202] {
            assert!(!reports.record_request(5, departure_time, make_time(seconds)));
            assert!(!reports.is_report_ignored(5, departure_time, make_time(seconds)));
        }
        assert!(reports.is_report_ignored(5, departure_time, make_time(203)));
        assert!(!reports.is_report_ignored(10, departure_time, make_time(203)));
    }

    #[test]
    fn each_departure_needs_its_own_report() {
        let mut reports = SentReports::default();
        assert!(reports.try_record_report(&make_report(0, 9, 2), make_time(2)));
        assert!(!reports.record_request(5, make_time(1), make_time(2)));
        assert!(!reports.is_report_ignored(5, make_time(10), make_time(20)));
        assert!(reports.record_request(5, make_time(10), make_time(20)));

        assert!(reports.try_record_report(&make_report(5, 5, 20), make_time(20)));
        assert!(!reports.try_record_report(&make_report(0, 9, 19), make_time(20)));
        assert!(!reports.is_report_ignored(5, make_time(10), make_time(30)));
        assert!(reports.is_report_ignored(6, make_time(1), make_time(30)));
        assert!(
            !reports.record_request(10, make_time(10), make_time(20)),
            "too soon after a report"
        );
    }
}
