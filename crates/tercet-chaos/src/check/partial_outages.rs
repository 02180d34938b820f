//! Finds owners that acknowledge some writes of a slot while they keep failing other requests.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{CheckConfig, Violation, ViolationKind};
use crate::history::{History, Outcome, Timestamp};

/// Errors that are further apart belong to separate outages.
const MAX_ERROR_INTERVAL: Timestamp = 1_000_000;

#[derive(Default)]
struct ReplyTimes {
    errors: Vec<Timestamp>,
    writes: Vec<Timestamp>,
}

pub(super) fn find_partial_outages(history: &History, config: &CheckConfig) -> Vec<Violation> {
    let mut times_by_owner = BTreeMap::<_, ReplyTimes>::new();
    for operation in &history.operations {
        let time = operation.return_time;
        if config.outages.iter().any(|outage| outage.contains(&time)) {
            continue;
        }
        let times = times_by_owner.entry((operation.group.slot, operation.node_index)).or_default();
        match &operation.outcome {
            Outcome::Refused(code) if code != "MOVED" => times.errors.push(time),
            Outcome::Undetermined => times.errors.push(time),
            _ if operation.is_committed_write() => times.writes.push(time),
            _ => {}
        }
    }
    let mut violations = Vec::new();
    for ((slot, _), ReplyTimes { mut errors, writes }) in times_by_owner {
        errors.sort_unstable();
        for outage in errors.chunk_by(|earlier, later| later - earlier <= MAX_ERROR_INTERVAL) {
            let (start, end) = (outage[0], outage[outage.len() - 1]);
            let duration = Duration::from_micros((end - start) as u64);
            // A node without a write in between may be a deposed owner, whose slot is served elsewhere.
            let middle = start + MAX_ERROR_INTERVAL..end - MAX_ERROR_INTERVAL;
            if duration > *config.max_unavailability
                && writes.iter().any(|time| middle.contains(time))
            {
                let start = history.format_time(start);
                let description = format!(
                    "the owner of slot {slot} failed requests for {duration:.2?} from {start}"
                );
                violations.push(Violation { kind: ViolationKind::Unavailable, description });
            }
        }
    }
    violations
}
