//! When slots move after nodes are added or drained, from samples of `tercet status --json`.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Context;
use tercet_cluster::ClusterStatus;
use tercet_cluster::status::{NodeState, RangeStatus};
use tercet_resp::SLOT_COUNT;

use crate::report::format_table;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Rates are compared over this many samples.
const RATE_SAMPLE_COUNT: usize = 10;
/// Nodes that join or leave within this time of each other belong to one step.
const MAX_STEP_SECONDS: f64 = 3.0;

/// A change of the number of nodes, and the moves until the next one.
#[derive(Debug, Default)]
struct Step {
    start_seconds: f64,
    change_seconds: f64,
    node_counts: [usize; 2],
    /// The time of each sample with moves, and their number.
    moves: Vec<(f64, usize)>,
    /// The end of the last sample in which a move was in progress or a node was loading.
    busy_seconds: f64,
}

impl Step {
    fn count_moves(&self) -> usize {
        self.moves.iter().map(|(_, count)| count).sum()
    }

    /// The time from the step's start until `percent` of its moves had happened.
    fn find_move_seconds(&self, percent: usize) -> Option<f64> {
        let (min_count, mut count) = ((self.count_moves() * percent).div_ceil(100), 0);
        let (seconds, _) = self.moves.iter().find(|(_, added_count)| {
            count += added_count;
            count >= min_count
        })?;
        Some(seconds - self.start_seconds)
    }
}

/// The history of the owners, or that of the replicas.
#[derive(Default)]
struct RoleHistory {
    node_count: usize,
    /// The node of each slot, or of each replica of each slot.
    nodes: Vec<u32>,
    steps: Vec<Step>,
}

impl RoleHistory {
    fn add_sample(&mut self, seconds: f64, node_count: usize, nodes: Vec<u32>, is_busy: bool) {
        let old_count = std::mem::replace(&mut self.node_count, node_count);
        if old_count != node_count && !self.nodes.is_empty() {
            if self.steps.last().is_none_or(|step| seconds > step.change_seconds + MAX_STEP_SECONDS)
            {
                let node_counts = [old_count; 2];
                self.steps.push(Step { start_seconds: seconds, node_counts, ..Step::default() });
            }
            let step = self.steps.last_mut().expect("a step exists");
            (step.change_seconds, step.node_counts[1]) = (seconds, node_count);
        }
        let move_count = self.nodes.iter().zip(&nodes).filter(|(old, new)| old != new).count();
        self.nodes = nodes;
        if let Some(step) = self.steps.last_mut() {
            step.moves.extend((move_count > 0).then_some((seconds, move_count)));
            if is_busy || move_count > 0 {
                step.busy_seconds = seconds;
            }
        }
    }

    fn count_moves_per_entry(&self) -> f64 {
        self.steps.iter().map(Step::count_moves).sum::<usize>() as f64 / self.nodes.len() as f64
    }
}

#[derive(Default)]
pub struct MoveHistory {
    owners: RoleHistory,
    replicas: RoleHistory,
    /// The highest values of any sample.
    max_shape: Shape,
    /// The operations per second of the busiest compute node, in each sample.
    max_rates: Vec<u64>,
}

#[derive(Clone, Copy, Default)]
struct Shape {
    /// As in `CLUSTER SLOTS`.
    ranges_per_owner: f64,
    /// The most storage nodes to which one compute node writes.
    storage_peer_count: usize,
}

impl Shape {
    fn measure(ranges: &[RangeStatus]) -> Self {
        let mut peers = BTreeMap::<_, BTreeSet<_>>::new();
        ranges
            .iter()
            .for_each(|range| peers.entry(range.owner).or_default().extend(range.replicas));
        let range_count = ranges.chunk_by(|left, right| left.owner == right.owner).count();
        Self {
            ranges_per_owner: range_count as f64 / peers.len() as f64,
            storage_peer_count: peers.values().map(BTreeSet::len).max().unwrap_or(0),
        }
    }
}

impl MoveHistory {
    /// Runs `status_command` repeatedly for `duration` from `start_time`.
    pub fn record(
        mut status_command: Command,
        start_time: Instant,
        duration: Duration,
        prints_progress: bool,
    ) -> anyhow::Result<Self> {
        let (mut history, mut last_error) = (Self::default(), Vec::new());
        while Instant::now() < start_time + duration {
            let output = status_command.output().context("cannot run the status command")?;
            let seconds = start_time.elapsed().as_secs_f64();
            // The command fails during an election.
            match serde_json::from_slice(&output.stdout) {
                Ok(status) => {
                    let line = history.add_sample(seconds, &status);
                    if prints_progress {
                        eprintln!("{line}");
                    }
                }
                Err(_) => last_error = output.stderr,
            }
            std::thread::sleep(SAMPLE_INTERVAL);
        }
        anyhow::ensure!(
            !history.owners.nodes.is_empty(),
            "the status command printed no slot ranges as JSON: {}",
            String::from_utf8_lossy(&last_error)
        );
        Ok(history)
    }

    /// Returns a line that describes the sample.
    fn add_sample(&mut self, seconds: f64, status: &ClusterStatus) -> String {
        let ClusterStatus { compute_nodes, storage_nodes, slot_counts, ranges, .. } = status;
        let is_in_service = |state| matches!(state, NodeState::Up | NodeState::Degraded);
        let owners = Vec::from_iter(compute_nodes.iter().filter(|node| is_in_service(node.state)));
        let storage_count = storage_nodes.iter().filter(|node| is_in_service(node.state)).count();
        let slots = ranges
            .iter()
            .flat_map(|range| (range.first_slot..=range.last_slot).map(move |_| range));
        let pending_count = slot_counts.in_handoff + slot_counts.displaced;
        let awaited_count = status.awaited_hot_key_count + status.cold_large_key_count;
        let nodes = slots.clone().map(|range| range.owner.0).collect();
        self.owners.add_sample(
            seconds,
            owners.len(),
            nodes,
            pending_count > 0 || awaited_count > 0,
        );
        let nodes = slots.flat_map(|range| range.replicas.map(|node| node.0)).collect();
        self.replicas.add_sample(seconds, storage_count, nodes, slot_counts.in_replica_change > 0);

        let (shape, max) = (Shape::measure(ranges), &mut self.max_shape);
        max.ranges_per_owner = max.ranges_per_owner.max(shape.ranges_per_owner);
        max.storage_peer_count = max.storage_peer_count.max(shape.storage_peer_count);
        let rates = compute_nodes.iter().map(|node| node.operations_per_second);
        let max_rate = rates.clone().max().unwrap_or(0);
        self.max_rates.push(max_rate);
        let partial_count: u32 = owners.iter().map(|node| node.partly_resident_slot_count).sum();
        format!(
            "{seconds:6.1} s: {} of {} compute nodes have slots, {storage_count} storage nodes; \
             {pending_count} of {SLOT_COUNT} slots move, {} change replicas, {partial_count} are partly resident; \
             {awaited_count} keys awaited; busiest node {max_rate} of {} ops/s; {:.1} ranges per owner, at most {} storage peers",
            owners.iter().filter(|node| node.slot_count > 0).count(),
            owners.len(),
            slot_counts.in_replica_change,
            rates.sum::<u64>(),
            shape.ranges_per_owner,
            shape.storage_peer_count,
        )
    }

    pub fn get_measurements(&self) -> Vec<(&'static str, f64)> {
        let sums =
            self.max_rates.chunks(RATE_SAMPLE_COUNT).map(|rates| rates.iter().sum::<u64>() as f64);
        let peak_factor =
            sums.clone().fold(0.0, f64::max) / sums.clone().next().unwrap_or(0.0).max(1.0);
        vec![
            ("busiest node's peak over its initial rate", peak_factor),
            ("moves per slot", self.owners.count_moves_per_entry()),
            ("moves per replica", self.replicas.count_moves_per_entry()),
            ("most ranges per owner", self.max_shape.ranges_per_owner),
            ("most storage peers", self.max_shape.storage_peer_count as f64),
        ]
    }

    /// Returns a table with a row for each step. Its times are from that step's start.
    pub fn format_steps(&self) -> String {
        let header =
            ["role", "start s", "nodes", "moves", "half s", "90% s", "last s", "settled s"];
        let mut rows = Vec::new();
        for (role, history) in [("compute", &self.owners), ("storage", &self.replicas)] {
            for step in &history.steps {
                let [old_count, new_count] = step.node_counts;
                let mut row = vec![
                    role.to_owned(),
                    format!("{:.0}", step.start_seconds),
                    format!("{old_count} to {new_count}"),
                    step.count_moves().to_string(),
                ];
                let times = [50, 90, 100].map(|percent| step.find_move_seconds(percent));
                let settled_seconds = Some((step.busy_seconds - step.start_seconds).max(0.0));
                row.extend(times.into_iter().chain([settled_seconds]).map(|seconds| {
                    seconds.map_or("-".to_owned(), |seconds| format!("{seconds:.1}"))
                }));
                rows.push(row);
            }
        }
        format_table(&header, rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_belong_to_the_last_change_of_the_node_count() {
        let mut history = RoleHistory::default();
        for (seconds, node_count, nodes) in [
            (0.0, 1, [1, 1, 1, 1]),
            (10.0, 2, [1, 1, 1, 1]),
            (11.0, 3, [1, 1, 1, 1]),
            (15.0, 3, [1, 2, 2, 1]),
            (19.0, 3, [1, 2, 2, 3]),
            (30.0, 2, [1, 2, 2, 1]),
        ] {
            history.add_sample(seconds, node_count, nodes.into(), false);
        }
        let get_figures = |step: &Step| {
            (step.node_counts, [50, 100].map(|percent| step.find_move_seconds(percent).unwrap()))
        };
        let actual = Vec::from_iter(history.steps.iter().map(get_figures));
        assert_eq!(actual, [([1, 3], [5.0, 9.0]), ([3, 2], [0.0, 0.0])]);
        assert_eq!(history.count_moves_per_entry(), 1.0);
    }
}
