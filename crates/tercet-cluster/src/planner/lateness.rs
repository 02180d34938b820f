//! Finds the compute nodes whose requests are late while those of their peers are not.
//!
//! Only waits that another owner would not have count: for the node's event loops, for its process to
//! run, and on its own link (journal/starved-nodes.md).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tercet_log::{NodeId, Time};

use super::Round;
use crate::{COMPUTE_REPORT_INTERVAL, ComputeReport, LATE_DELAY, find_median};

/// A node is late in a sample from this percentage of late time on.
const MIN_LATE_PERCENT: u8 = 10;
/// It is an outlier if it also has this multiple of the median node's.
const OUTLIER_FACTOR: u8 = 4;
/// A node with fewer operations per second is neither judged nor evidence about others.
const MIN_OPERATION_RATE: u64 = 100;
/// A node is starved if it is stalled for this percentage of the time,
const MIN_STALLED_PERCENT: u8 = 5;
/// or completes less than this fraction of the median node's operations.
const MAX_STARVED_RATE_RATIO: f64 = 0.75;
/// A slot that executes for this percentage of the time explains any lateness.
const HOT_SLOT_PERCENT: u8 = 50;

/// A condition holds if it does in the last sample, and in `min_count` of the last `length`.
struct Window {
    min_count: usize,
    length: usize,
}

/// Leaves time for a second move within 10 s.
const STARVED_WINDOW: Window = Window { min_count: 7, length: 8 };
/// For a node that has been found late before.
const REPEATED_WINDOW: Window = Window { min_count: 5, length: 5 };
/// For a node that is only busy, as just after a takeover, or is late only at times.
const LONG_WINDOW: Window = Window { min_count: 20, length: 60 };
const TARGET_WINDOW: Window = Window { min_count: 3, length: 4 };

#[derive(Clone, Copy)]
struct Sample {
    is_late: bool,
    is_outlier: bool,
    /// Under a third of the nodes are outliers, in both this sample and their previous one.
    is_rare: bool,
    is_starved: bool,
    /// One slot would make any owner late.
    has_hot_slot: bool,
    /// The fraction of a healthy machine's speed that the node lacks, as far as it shows.
    speed_deficit: f64,
}

#[derive(Default)]
pub struct LatenessTracker {
    /// Newest first.
    samples: BTreeMap<NodeId, VecDeque<Sample>>,
    next_sample_time: Time,
}

impl LatenessTracker {
    /// Returns whether samples were due. `moving_nodes` get none, since their load is about to change.
    pub fn add_samples(
        &mut self,
        round: &Round,
        moving_nodes: impl Fn() -> BTreeSet<NodeId>,
    ) -> bool {
        if round.now < self.next_sample_time {
            return false;
        }
        self.next_sample_time = round.now + COMPUTE_REPORT_INTERVAL;
        let (mut samples, moving_nodes) = (collect_samples(round), moving_nodes());
        self.samples.retain(|node, _| samples.contains_key(node));
        let lasting_outliers = samples.iter().filter(|(node, sample)| {
            let previous = self.samples.get(node).and_then(VecDeque::front);
            sample.is_outlier && previous.is_none_or(|previous| previous.is_outlier)
        });
        let is_rare = 3 * lasting_outliers.count() < samples.len();
        samples.retain(|node, _| !moving_nodes.contains(node));
        for (node, sample) in samples {
            let history = self.samples.entry(node).or_default();
            history.push_front(Sample { is_rare, ..sample });
            history.truncate(LONG_WINDOW.length);
        }
        true
    }

    pub fn remove_samples(&mut self, node: NodeId) {
        self.samples.remove(&node);
    }

    fn iter_samples(&self, node: NodeId, window: &Window) -> impl Iterator<Item = &Sample> + Clone {
        self.samples.get(&node).into_iter().flatten().take(window.length)
    }

    fn has_held(&self, node: NodeId, window: &Window, condition: fn(&Sample) -> bool) -> bool {
        let samples = self.iter_samples(node, window);
        samples.clone().next().is_some_and(condition)
            && samples.filter(|sample| condition(sample)).count() >= window.min_count
    }

    /// If slots should leave `node`, the fraction of a healthy machine's speed that it lacks.
    pub fn find_speed_deficit(&self, node: NodeId, was_late_before: bool) -> Option<f64> {
        let is_alone = |sample: &Sample| sample.is_outlier && sample.is_rare;
        let is_starved = |sample: &Sample| sample.is_outlier && sample.is_rare && sample.is_starved;
        let is_late = self.has_held(node, &STARVED_WINDOW, is_starved)
            || self.has_held(node, &LONG_WINDOW, is_alone)
            || (was_late_before && self.has_held(node, &REPEATED_WINDOW, is_alone));
        let samples = self.iter_samples(node, &STARVED_WINDOW).filter(|sample| sample.is_outlier);
        let count = samples.clone().count();
        let has_hot_slot = 2 * samples.clone().filter(|sample| sample.has_hot_slot).count() > count;
        (is_late && !has_hot_slot)
            .then(|| samples.map(|sample| sample.speed_deficit).sum::<f64>() / count as f64)
    }

    pub fn can_accept_slots(&self, node: NodeId) -> bool {
        let samples = self.iter_samples(node, &TARGET_WINDOW);
        samples.filter(|sample| sample.is_outlier).count() < TARGET_WINDOW.min_count
    }

    /// Whether `node` has been late for long, whatever its peers are.
    pub fn is_overloaded(&self, node: NodeId) -> bool {
        self.has_held(node, &LONG_WINDOW, |sample| sample.is_late)
    }
}

struct Measurement<'a> {
    report: &'a ComputeReport,
    late_percent: u8,
    operation_rate: u64,
}

fn collect_samples(round: &Round) -> BTreeMap<NodeId, Sample> {
    let measurements = collect_measurements(round);
    let median_percent = find_median(measurements.values().map(|node| node.late_percent));
    let threshold =
        MIN_LATE_PERCENT.max(median_percent.unwrap_or(0).saturating_mul(OUTLIER_FACTOR));
    let peers = measurements.values().filter(|node| node.late_percent < threshold);
    let peer_rates = peers.map(|node| node.operation_rate);
    let max_rate = peer_rates.clone().max().unwrap_or(0);
    let median_rate = find_median(peer_rates).unwrap_or(MIN_OPERATION_RATE);
    let create_sample = |Measurement { report, late_percent, operation_rate }| {
        let rate_ratio = operation_rate as f64 / median_rate as f64;
        let stalled_percent = report.stalled_time_percent;
        Sample {
            is_late: late_percent >= MIN_LATE_PERCENT,
            is_outlier: late_percent >= threshold,
            is_rare: false,
            is_starved: stalled_percent >= MIN_STALLED_PERCENT
                || rate_ratio < MAX_STARVED_RATE_RATIO,
            has_hot_slot: report.busiest_slot_time_percent >= late_percent.min(HOT_SLOT_PERCENT)
                || report.slots.iter().any(|load| u64::from(load.operations_per_second) > max_rate),
            speed_deficit: (f64::from(stalled_percent) / 100.0).max(1.0 - rate_ratio),
        }
    };
    measurements.into_iter().map(|(id, measurement)| (id, create_sample(measurement))).collect()
}

fn collect_measurements<'a>(round: &Round<'a>) -> BTreeMap<NodeId, Measurement<'a>> {
    let Round { topology, liveness, .. } = *round;
    let round_trips =
        liveness.iter_compute_reports().flat_map(|(_, report)| &report.storage_round_trips);
    let fast_storage_nodes = BTreeSet::from_iter(
        round_trips.filter(|&&(_, time)| time <= LATE_DELAY / 2).map(|&(node, _)| node),
    );
    // A starved machine can also delay its packets. Those to all zones then wait alike.
    let has_slow_link = |report: &ComputeReport| {
        report.zone_round_trips.iter().map(|&(_, time)| time).min() > Some(LATE_DELAY)
            && report.storage_round_trips.iter().any(|(node, _)| fast_storage_nodes.contains(node))
    };
    let measure_node = |(id, report): (NodeId, &'a ComputeReport)| {
        let rates = report.slots.iter().map(|load| u64::from(load.operations_per_second));
        let operation_rate = rates.sum();
        let late_percent = match has_slow_link(report) {
            true => 100,
            false => report.late_time_percent.max(report.stalled_time_percent),
        };
        (topology.compute_nodes[&id].is_active() && operation_rate >= MIN_OPERATION_RATE)
            .then_some((id, Measurement { report, late_percent, operation_rate }))
    };
    liveness.iter_compute_reports().filter_map(measure_node).collect()
}
