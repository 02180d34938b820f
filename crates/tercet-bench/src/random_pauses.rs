//! Short pauses of random nodes, and the takeovers that they cause.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Context;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use serde::Deserialize;
use tercet_testkit::Role;

use crate::experiment::{Experiment, System};
use crate::recovery::sum_late_seconds_before;
use crate::report::Report;
use crate::testbed::{ScheduleResult, TercetCluster, Testbed, signal_process_trees, sum_metric};

/// The time between two pauses is uniform up to this.
const MAX_PAUSE_INTERVAL: Duration = Duration::from_secs(2);

/// The part of `tercet status --json` that shows a change of ownership.
#[derive(Deserialize)]
struct Status {
    ranges: Vec<SlotRange>,
}

#[derive(Deserialize)]
struct SlotRange {
    first_slot: u16,
    last_slot: u16,
    #[serde(flatten)]
    assignment: Assignment,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
struct Assignment {
    owner: u64,
    epoch: u64,
}

/// Returns the assignment of each slot, or `None` if no controller leads.
fn read_assignments(status_command: &mut Command) -> Option<Vec<Assignment>> {
    let status: Status = serde_json::from_slice(&status_command.output().ok()?.stdout).ok()?;
    let expand_range =
        |range: SlotRange| (range.first_slot..=range.last_slot).map(move |_| range.assignment);
    Some(status.ranges.into_iter().flat_map(expand_range).collect())
}

/// Counts the nodes that lost a slot, or its epoch, between `previous` and `current`. The return of
/// a slot to its `initial` owner is not a takeover.
fn count_takeovers(
    initial: &[Assignment],
    previous: &[Assignment],
    current: &[Assignment],
) -> usize {
    let slots = initial.iter().zip(previous).zip(current);
    let lost_slots = slots.filter(|((initial, previous), current)| {
        let is_return = previous.owner != initial.owner && current.owner == initial.owner;
        previous != current && !is_return
    });
    BTreeSet::from_iter(lost_slots.map(|((_, previous), _)| previous.owner)).len()
}

/// Returns the number of events of each kind since the cluster started.
fn count_events(testbed: &TercetCluster) -> anyhow::Result<[(&'static str, f64); 4]> {
    let logs = testbed.read_logs();
    let count_messages = |text| logs.iter().map(|log| log.matches(text).count() as f64).sum();
    let wait_count = sum_metric(testbed.get_nodes(), Role::Compute, "tercet_compute_lease_waits")?;
    Ok([
        ("elections", count_messages("elected leader")),
        ("evacuations", count_messages("is_degraded: true")),
        ("lease expiries at one replica", count_messages("expired=[(")),
        ("lease waits", wait_count),
    ])
}

/// Measures the experiment while one random node at a time stops for `pause_duration`.
pub(crate) fn measure_round(
    experiment: &Experiment,
    testbed: &mut TercetCluster,
    pause_duration: Duration,
) -> anyhow::Result<(Report, ScheduleResult)> {
    let pids: Vec<u32> = testbed.get_nodes().iter().map(|node| node.pid).collect();
    let mut status_command = testbed.cluster.build_command(&["status", "--json"]);
    let initial = read_assignments(&mut status_command).context("tercet status failed")?;
    let initial_counts = count_events(testbed)?;
    let mut rng = SmallRng::seed_from_u64(experiment.workload.seed);
    let (mut report, schedule) =
        experiment.measure_round(System::Tercet, testbed, |start_time| {
            std::thread::sleep(start_time.saturating_duration_since(Instant::now()));
            let (mut pause_count, mut takeover_count) = (0, 0);
            let mut previous = initial.clone();
            while start_time.elapsed() < experiment.load.duration {
                let pid = pids[rng.random_range(0..pids.len())];
                signal_process_trees([pid], Signal::STOP);
                std::thread::sleep(pause_duration);
                signal_process_trees([pid], Signal::CONT);
                pause_count += 1;
                std::thread::sleep(MAX_PAUSE_INTERVAL.mul_f64(rng.random()));
                // Epochs only grow, so the next reading also shows what a failed one misses.
                if let Some(current) = read_assignments(&mut status_command) {
                    takeover_count += count_takeovers(&initial, &previous, &current);
                    previous = current;
                }
            }
            let last = read_assignments(&mut status_command).context("tercet status failed")?;
            takeover_count += count_takeovers(&initial, &previous, &last);
            Ok(vec![("pauses", f64::from(pause_count)), ("takeovers", takeover_count as f64)])
        })?;
    let late_seconds = sum_late_seconds_before(&report, experiment.load.duration);
    report.add_measurements([("late s", late_seconds)]);
    let counts = count_events(testbed)?.into_iter().zip(initial_counts);
    report.add_measurements(counts.map(|((name, count), (_, initial))| (name, count - initial)));
    Ok((report, schedule))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_of_slots_counts_once_per_node_and_their_return_does_not() {
        let build =
            |slots: [(u64, u64); 3]| slots.map(|(owner, epoch)| Assignment { owner, epoch });
        let initial = build([(1, 1), (1, 1), (2, 1)]);
        let taken_over = build([(2, 2), (3, 2), (2, 1)]);
        let returned = build([(1, 3), (1, 3), (2, 1)]);
        assert_eq!(count_takeovers(&initial, &initial, &initial), 0);
        assert_eq!(count_takeovers(&initial, &initial, &taken_over), 1);
        assert_eq!(count_takeovers(&initial, &taken_over, &returned), 0);
        // Both moves happened between two readings.
        assert_eq!(count_takeovers(&initial, &initial, &returned), 1);
    }
}
