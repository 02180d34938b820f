//! Combines slot count, memory and request rate into one weight per slot.
//!
//! The unit is the capacity of one compute node. Memory and request rate are measured against
//! that capacity rather than against the cluster's totals, so a lightly used cluster is balanced
//! by slot count and its slots do not move with the traffic.

use std::collections::BTreeSet;
use std::time::Duration;

use tercet_log::{SLOT_COUNT, SlotRange, Time};

use super::liveness::Liveness;
use crate::Topology;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The weight of an even share of the slots when they are empty and idle.
const IDLE_NODE_WEIGHT: f64 = 0.25;
const OPERATIONS_PER_THREAD_SECOND: f64 = 100_000.0;
/// A node above this fraction of its memory limit is taken to evict.
const FULL_MEMORY_FRACTION: f64 = 0.8;
/// Per update, which gives a time constant of 15 s.
const RATE_SMOOTHING_FACTOR: f64 = 1.0 / 15.0;

/// The default gives every slot the same weight.
#[derive(Default)]
pub struct SlotWeights {
    /// Element `i` is the weight of the slots before slot `i`.
    prefix_sums: Vec<f64>,
}

impl SlotWeights {
    pub fn get_weight(&self, range: SlotRange) -> f64 {
        if self.prefix_sums.is_empty() {
            return range.slot_count() as f64;
        }
        self.prefix_sums[usize::from(range.last) + 1] - self.prefix_sums[usize::from(range.first)]
    }
}

#[derive(Clone, Copy, Default)]
struct SlotUsage {
    operations_per_second: f64,
    memory_bytes: f64,
}

#[derive(Default)]
pub struct LoadTracker {
    usage: Vec<SlotUsage>,
    weights: SlotWeights,
    next_update_time: Time,
}

impl LoadTracker {
    pub fn weights(&self) -> &SlotWeights {
        &self.weights
    }

    pub fn update_weights(&mut self, now: Time, topology: &Topology, liveness: &Liveness) {
        if now < self.next_update_time {
            return;
        }
        self.next_update_time = now + UPDATE_INTERVAL;
        let reports: Vec<_> = liveness.iter_compute_reports().map(|(_, report)| report).collect();
        if reports.is_empty()
            || (self.usage.is_empty() && reports.iter().all(|report| report.slots.is_empty()))
        {
            return;
        }
        self.usage.resize(SLOT_COUNT, SlotUsage::default());
        for usage in &mut self.usage {
            usage.operations_per_second *= 1.0 - RATE_SMOOTHING_FACTOR;
            usage.memory_bytes *= 1.0 - RATE_SMOOTHING_FACTOR;
        }
        for load in reports.iter().flat_map(|report| &report.slots) {
            if let Some(usage) = self.usage.get_mut(usize::from(load.slot)) {
                usage.operations_per_second +=
                    f64::from(load.operations_per_second) * RATE_SMOOTHING_FACTOR;
                // The estimate falls slowly, because a slot that is still loading reports too little.
                usage.memory_bytes = usage.memory_bytes.max(load.memory_bytes as f64);
            }
        }

        let thread_counts = reports.iter().map(|report| u64::from(report.thread_count));
        let operation_capacity = compute_capacity(thread_counts) * OPERATIONS_PER_THREAD_SECOND;
        let memory_capacity =
            compute_capacity(reports.iter().map(|report| report.max_memory_bytes));
        let node_count = topology.compute_nodes.values().filter(|node| !node.is_down).count();
        let idle_weight = IDLE_NODE_WEIGHT * node_count.max(1) as f64 / SLOT_COUNT as f64;
        let min_memory_bytes = estimate_min_slot_bytes(topology, liveness);
        let sums = self.usage.iter().scan(0.0, |sum, usage| {
            let weight = idle_weight
                + usage.operations_per_second / operation_capacity
                + usage.memory_bytes.max(min_memory_bytes) / memory_capacity;
            *sum += weight;
            Some(*sum)
        });
        self.weights.prefix_sums = [0.0].into_iter().chain(sums).collect();
    }
}

/// If the data exceeds the cluster's memory, a slot with few resident bytes is cold and not small.
/// Counting it as small would give its owner more slots, which would be cold too. So if most owners
/// are full, every slot has at least an even share of their memory.
fn estimate_min_slot_bytes(topology: &Topology, liveness: &Liveness) -> f64 {
    let placements = topology.slots.ranges().iter().map(|(_, placement)| placement);
    let owners = BTreeSet::from_iter(placements.map(|placement| placement.assigned_owner.node));
    let reports = owners.iter().filter_map(|&node| liveness.get_compute_health(node).report);
    let full_reports = reports.clone().filter(|report| {
        report.used_memory_bytes as f64 >= report.max_memory_bytes as f64 * FULL_MEMORY_FRACTION
    });
    if 2 * full_reports.count() <= owners.len() {
        return 0.0;
    }
    reports.map(|report| report.max_memory_bytes as f64).sum::<f64>() / SLOT_COUNT as f64
}

/// The mean of `limits`, in which 0 means unlimited or unknown.
fn compute_capacity(limits: impl Iterator<Item = u64>) -> f64 {
    let limits = limits.filter(|&limit| limit > 0);
    match limits.fold((0, 0.0), |(count, sum), limit| (count + 1, sum + limit as f64)) {
        (0, _) => f64::INFINITY,
        (count, sum) => sum / f64::from(count),
    }
}
