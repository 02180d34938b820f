//! The time from a fault to each step of the takeover, from the nodes' logs.

use std::time::{Duration, SystemTime};

/// A takeover is over by then (P5). Later events belong to other moves.
const MAX_TAKEOVER_DURATION: Duration = Duration::from_secs(10);

/// Each step's measurement, the message of its last event, and the time after which events are ignored.
const STEPS: [(&str, &str, Duration); 6] = [
    ("step 1 elected s", "elected leader", MAX_TAKEOVER_DURATION),
    ("step 2 assigned s", "taking slots over", MAX_TAKEOVER_DURATION),
    ("step 3 claiming s", "claiming slots", MAX_TAKEOVER_DURATION),
    ("step 4 served s", "serving slots", MAX_TAKEOVER_DURATION),
    ("drained s", "all slots are handed off", Duration::MAX),
    ("last move s", "serving slots", Duration::MAX),
];

/// Returns the messages of `logs` after `fault_time`, each with its offset from that.
pub(crate) fn list_events(logs: &[String], fault_time: SystemTime) -> Vec<(Duration, &str)> {
    let parse_event = |line| {
        let (time, message) = str::split_once(line, ' ')?;
        let offset = humantime::parse_rfc3339(time).ok()?.duration_since(fault_time).ok()?;
        Some((offset, message))
    };
    logs.iter().flat_map(|log| log.lines()).filter_map(parse_event).collect()
}

/// Returns the steps that `logs` show after `fault_time`.
pub(crate) fn measure_steps(logs: &[String], fault_time: SystemTime) -> Vec<(&'static str, f64)> {
    let events = list_events(logs, fault_time);
    let measure_step = |(name, expected, limit): (&'static str, &str, Duration)| {
        let matching =
            events.iter().filter(|(offset, message)| *offset < limit && message.contains(expected));
        Some((name, matching.map(|(offset, _)| *offset).max()?.as_secs_f64()))
    };
    STEPS.into_iter().filter_map(measure_step).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_ends_with_its_last_event_after_the_fault() {
        let logs = [
            "2027-01-31T12:00:09.000000Z  INFO leader: elected leader term=1\n\
             2027-01-31T12:00:10.250000Z  WARN leader: taking slots over owners={}",
            "a line without a time\n\
             2027-01-31T12:00:10.750000Z  INFO manager: serving slots slots=0-9\n\
             2027-01-31T12:00:30.000000Z  INFO manager: serving slots slots=20-29",
            "2027-01-31T12:00:10.500000Z  INFO manager: serving slots slots=10-19",
        ];
        let fault_time = humantime::parse_rfc3339("2027-01-31T12:00:10Z").unwrap();
        assert_eq!(
            measure_steps(&logs.map(str::to_owned), fault_time),
            [("step 2 assigned s", 0.25), ("step 4 served s", 0.75), ("last move s", 20.0)]
        );
    }
}
