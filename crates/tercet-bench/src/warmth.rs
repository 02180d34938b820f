//! The time from the last fault or restart until every successor holds its hot keys again.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tercet_cluster::ClusterStatus;
use tercet_testkit::{Node, Role};

use crate::experiment::{Experiment, System};
use crate::report::Report;
use crate::testbed::{ScheduleResult, TercetCluster, Testbed, read_metrics};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A paused node does not answer.
const METRICS_TIMEOUT: Duration = Duration::from_millis(250);
/// Keys become hot all the time. The servers use the same share.
const MAX_MISSING_SHARE: f64 = 0.01;
/// A successor without a list lacks no key, so the lists must have this share of their former length.
const MIN_LISTED_SHARE: f64 = 0.9;

/// The sums over the compute nodes that answer.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    followed_count: f64,
    excess_count: f64,
    missing_count: f64,
    /// The slots that are not served, or wait for a move. `None` if no leader answers.
    unsettled_slot_count: Option<usize>,
}

impl Sample {
    fn read(nodes: &[Node], status_command: &mut Command) -> anyhow::Result<Self> {
        let names =
            ["followed", "excess", "missing"].map(|name| format!("tercet_compute_{name}_hot_keys"));
        let mut sums = [0.0; 3];
        for values in nodes.iter().flat_map(|node| read_metrics(node, &names, METRICS_TIMEOUT)) {
            sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value.unwrap_or(0.0));
        }
        let [followed_count, excess_count, missing_count] = sums;
        let output = status_command.output().context("cannot run tercet status")?;
        let status = serde_json::from_slice::<ClusterStatus>(&output.stdout);
        let unsettled_slot_count =
            status.ok().map(|ClusterStatus { slot_counts: counts, .. }| {
                counts.claiming + counts.without_owner + counts.in_handoff + counts.displaced
            });
        Ok(Self { followed_count, excess_count, missing_count, unsettled_slot_count })
    }

    fn count_listed_keys(&self) -> f64 {
        self.followed_count + self.excess_count
    }

    fn is_warm(&self, initial: &Self) -> bool {
        self.unsettled_slot_count == Some(0)
            && self.missing_count <= self.followed_count * MAX_MISSING_SHARE
            && self.count_listed_keys() >= initial.count_listed_keys() * MIN_LISTED_SHARE
    }

    /// The keys that successors hold, as a percentage of those that were listed in `initial`.
    fn get_held_percent(&self, initial: &Self) -> f64 {
        100.0 * (self.followed_count - self.missing_count).max(0.0) / initial.count_listed_keys()
    }
}

/// Returns the time of the first three warm samples in a row. The first samples after a fault can
/// precede its effects.
fn find_warm_seconds(samples: &[(f64, Sample)], initial: &Sample) -> Option<f64> {
    let is_warm = |window: &&[(f64, Sample)]| window.iter().all(|next| next.1.is_warm(initial));
    Some(samples.windows(3).find(is_warm)?[0].0)
}

pub(crate) fn measure_round(
    experiment: &Experiment,
    testbed: &mut TercetCluster,
) -> anyhow::Result<(Report, ScheduleResult)> {
    let mut nodes = testbed.get_nodes().to_vec();
    nodes.retain(|node| node.role == Role::Compute);
    let mut command =
        testbed.cluster.build_command(&["status", "--json", "--controller-timeout", "1s"]);
    let offsets =
        experiment.faults.iter().map(|fault| fault.start + fault.duration.unwrap_or_default());
    let last_offset = offsets.max().context("--measure-warmth requires --fault")?;
    let initial = Sample::read(&nodes, &mut command)?;
    ensure!(initial.count_listed_keys() > 0.0, "no successor has a hot key before the fault");
    experiment.measure_round(System::Tercet, testbed, |start_time| {
        let mut samples = Vec::new();
        while Instant::now() < start_time + experiment.load.duration {
            std::thread::sleep(SAMPLE_INTERVAL);
            let elapsed = start_time.elapsed();
            let sample = Sample::read(&nodes, &mut command)?;
            if experiment.load.progress {
                eprintln!("{:6.1} s: {sample:?}", elapsed.as_secs_f64());
            }
            if let Some(time) = elapsed.checked_sub(last_offset) {
                samples.push((time.as_secs_f64(), sample));
            }
        }
        let &(last_seconds, last) = samples.last().context("--duration ends before the faults")?;
        Ok(vec![
            match find_warm_seconds(&samples, &initial) {
                Some(seconds) => ("warm s", seconds),
                None => ("not warm after s", last_seconds),
            },
            ("hot keys", initial.count_listed_keys()),
            ("held before the fault %", initial.get_held_percent(&initial)),
            ("held at the end %", last.get_held_percent(&initial)),
        ])
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successors_without_lists_or_keys_are_not_warm() {
        let create_sample = |(followed_count, missing_count, slot_count)| Sample {
            followed_count,
            missing_count,
            unsettled_slot_count: Some(slot_count),
            ..Sample::default()
        };
        let warm = (1000.0, 10.0, 0);
        for cold in [(800.0, 0.0, 0), (1000.0, 11.0, 0), (1000.0, 0.0, 1)] {
            let samples = [warm, cold, cold, cold, warm, warm, warm].map(create_sample);
            let samples = Vec::from_iter((0..).map(f64::from).zip(samples));
            assert_eq!(find_warm_seconds(&samples, &create_sample(warm)), Some(4.0));
        }
    }
}
