//! The violations that the known issues list by name. Any other fails the test.

use tercet_testkit::KnownLimits;

use super::history::Violation::{self, *};
use super::load::EventKind::{self, *};
use super::load::{Case, Usage};
use super::worker::Workload::*;

/// The limits for the number of writes of one case after one event.
pub fn find_limits(
    case: &Case,
    violation: Violation,
    event: EventKind,
) -> Option<KnownLimits<usize>> {
    let is_any = |prefixes: &[&str]| prefixes.iter().any(|prefix| case.library.starts_with(prefix));
    // A pause ends with redirects, and with a planned move back to the node.
    let is_move = matches!(event, PlannedMove | Pause | CrashAndRestart);
    let is_known = match (violation, case.workload) {
        // The client's map changes while an earlier write waits for a failed node.
        (Reordered, ConcurrentCommands) => {
            matches!(event, Pause | CrashAndRestart)
                || (event == Crash && is_any(&["node-redis"]))
                // The previous release reports no redirects.
                || (is_move && std::env::var_os("PREVIOUS_BINARY").is_some())
        }
        // Another thread changes the map while the pipeline is routed, and takes the retry's connection.
        (Reordered, _) if case.library == "redis-py" => is_move && case.usage == Usage::Shared,
        // A forwarded write does not show that the client has sent it to a random node.
        (Reordered, _) => {
            event == StorageOutage && case.usage == Usage::Idle && is_any(&["ioredis"])
        }
        _ => false,
    };
    // One pipeline's length. A client whose retries are all executed reorders dozens of writes.
    is_known.then_some(KnownLimits { target: 0, hard_limit: 5 })
}
