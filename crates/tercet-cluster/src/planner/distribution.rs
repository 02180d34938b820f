//! Divides slots among nodes by weight, in few contiguous ranges. Used for owners and replicas.

use std::collections::{BTreeMap, BTreeSet};

use tercet_log::{NodeId, SLOT_COUNT, Slot, SlotRange};

use super::weights::SlotWeights;
use crate::push_range;

/// How many nodes share the slots of one that is replaced or removed. More would copy them faster, but
/// each adds a range, and connections to its owner.
const MAX_RECIPIENTS_PER_SOURCE: usize = 8;
/// A transfer of the whole difference between two nodes would only exchange their loads.
const MAX_TRANSFER_FRACTION: f64 = 0.75;
/// A slot is hot if it outweighs this many average slots, and this many of it exceed a mean load.
const HOT_SLOT_FACTOR: f64 = 4.0;
/// How many ranges on each side of a recipient's are searched for its next donor.
const NEARBY_RANGE_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tolerance {
    Automatic,
    Strict,
}

impl Tolerance {
    /// The accepted deviation of a node's load, as a fraction of the mean.
    fn get_fraction(self) -> f64 {
        match self {
            Self::Automatic => 0.2,
            Self::Strict => 0.02,
        }
    }
}

/// Assigns `ranges`, each tagged with the node that it leaves, to the least loaded `candidates`
/// so that those end with equal loads. Both are used in their given order. The result is empty if
/// `candidates` is.
pub fn scatter_ranges(
    ranges: &[(SlotRange, NodeId)],
    candidates: impl IntoIterator<Item = (NodeId, f64)>,
    weights: &SlotWeights,
) -> Vec<(SlotRange, NodeId)> {
    let source_count = ranges.iter().map(|(_, source)| source).collect::<BTreeSet<_>>().len();
    let mut candidates: Vec<_> = candidates.into_iter().enumerate().collect();
    candidates.sort_by(|(_, left), (_, right)| left.1.total_cmp(&right.1));
    candidates.truncate(source_count * MAX_RECIPIENTS_PER_SOURCE);

    let mut total: f64 = ranges.iter().map(|&(range, _)| weights.get_weight(range)).sum();
    total += candidates.iter().map(|(_, (_, load))| load).sum::<f64>();
    while let Some(&(_, (_, load))) = candidates.last()
        && candidates.len() > 1
        && load >= total / candidates.len() as f64
    {
        total -= load;
        candidates.pop();
    }

    candidates.sort_by_key(|&(position, _)| position);

    let mut assignments = Vec::new();
    let mut unassigned: Vec<_> = ranges.iter().rev().map(|&(range, _)| range).collect();
    // The rounding error of each recipient carries over to the next.
    let mut quota = 0.0;
    for (index, &(_, (node, load))) in candidates.iter().enumerate() {
        let is_last = index + 1 == candidates.len();
        quota += if is_last { f64::INFINITY } else { total / candidates.len() as f64 - load };
        while let Some(&range) = unassigned.last()
            && let Some((part, remainder)) = split_range(range, End::First, quota, weights)
        {
            unassigned.pop();
            unassigned.extend(remainder);
            quota -= weights.get_weight(part);
            push_range(&mut assignments, part, node);
        }
    }
    assignments
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    Last,
    First,
}

/// Splits off the part at `end` whose weight is nearest to `weight`, and returns it with the
/// remainder. Returns `None` if the empty part is nearest.
pub fn split_range(
    range: SlotRange,
    end: End,
    weight: f64,
    weights: &SlotWeights,
) -> Option<(SlotRange, Option<SlotRange>)> {
    let get_part = |end, slot_count: usize| {
        let offset = slot_count.checked_sub(1)? as Slot;
        Some(match end {
            End::First => SlotRange::new(range.first, range.first + offset),
            End::Last => SlotRange::new(range.last - offset, range.last),
        })
    };
    let get_weight =
        |slot_count| get_part(end, slot_count).map_or(0.0, |part| weights.get_weight(part));
    let (mut low, mut high) = (0, range.slot_count());
    while low < high {
        let middle = (low + high) / 2;
        if get_weight(middle).midpoint(get_weight(middle + 1)) < weight {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    let other_end = if end == End::First { End::Last } else { End::First };
    Some((get_part(end, low)?, get_part(other_end, range.slot_count() - low)))
}

/// Returns the transfers, to be applied in order, that bring each of `nodes` whose load is outside
/// `tolerance` to the mean. Ranges that other nodes hold are ignored.
pub fn balance_ranges(
    ranges: &[(SlotRange, NodeId)],
    nodes: impl IntoIterator<Item = NodeId>,
    weights: &SlotWeights,
    tolerance: Tolerance,
) -> Vec<(SlotRange, NodeId)> {
    let mut shares: BTreeMap<_, _> =
        nodes.into_iter().map(|node| (node, Share::default())).collect();
    let mut holders = BTreeMap::new();
    for &(range, node) in ranges {
        if let Some(share) = shares.get_mut(&node) {
            holders.insert(range.first, node);
            share.load += weights.get_weight(range);
            share.ranges.push(range);
        }
    }
    let mean = compute_attainable_mean(&shares, weights);
    let by_load = shares.iter().map(|(&node, share)| (share.get_sort_key(), node)).collect();
    let max_deviation = mean * tolerance.get_fraction();
    let mut balancer =
        Balancer { weights, shares, holders, by_load, mean, max_deviation, transfers: Vec::new() };
    balancer.separate_hot_slots();
    for (_, node) in balancer.by_load.clone() {
        balancer.correct_node(node);
    }
    balancer.transfers
}

/// The mean load, without the slots that exceed it and a node for each. Counting them would set a goal
/// that the other slots cannot meet, and so leave the last nodes empty.
fn compute_attainable_mean(shares: &BTreeMap<NodeId, Share>, weights: &SlotWeights) -> f64 {
    let slots = shares.values().flat_map(|share| &share.ranges).flat_map(|range| range.iter());
    let mut slot_weights =
        Vec::from_iter(slots.map(|slot| weights.get_weight(SlotRange::new(slot, slot))));
    slot_weights.sort_by(f64::total_cmp);
    let (mut total, mut node_count) =
        (shares.values().map(|share| share.load).sum::<f64>(), shares.len());
    while let Some(weight) = slot_weights.pop()
        && node_count > 1
        && weight > total / node_count as f64
    {
        (total, node_count) = (total - weight, node_count - 1);
    }
    total / node_count as f64
}

#[derive(Default)]
struct Share {
    load: f64,
    ranges: Vec<SlotRange>,
}

impl Share {
    /// The bit patterns of non-negative floats sort like their values.
    fn get_sort_key(&self) -> u64 {
        self.load.abs().to_bits()
    }
}

struct Balancer<'a> {
    weights: &'a SlotWeights,
    shares: BTreeMap<NodeId, Share>,
    /// The node of each range of `shares`, by its first slot.
    holders: BTreeMap<Slot, NodeId>,
    by_load: BTreeSet<(u64, NodeId)>,
    mean: f64,
    max_deviation: f64,
    transfers: Vec<(SlotRange, NodeId)>,
}

impl Balancer<'_> {
    fn get_deviation(&self, node: NodeId) -> f64 {
        self.shares[&node].load - self.mean
    }

    /// Leaves each overloaded node one hot slot. Such a transfer overloads its recipient until that
    /// has given away other slots, so `transfer_range` would refuse it.
    fn separate_hot_slots(&mut self) {
        let weights = self.weights;
        let mean_slot_weight = weights.get_weight(SlotRange::ALL) / SLOT_COUNT as f64;
        let threshold = (self.mean / HOT_SLOT_FACTOR).max(mean_slot_weight * HOT_SLOT_FACTOR);
        let (mut recipients, mut surplus) = (Vec::new(), Vec::new());
        for &(_, node) in &self.by_load {
            let slots = self.shares[&node].ranges.iter().flat_map(|range| range.iter());
            let mut hot_slots = slots
                .map(|slot| SlotRange::new(slot, slot))
                .filter(|&slot| weights.get_weight(slot) > threshold);
            if hot_slots.next().is_none() {
                recipients.push(node);
            } else if self.get_deviation(node) > self.max_deviation {
                surplus.extend(hot_slots.map(|slot| (slot, node)));
            }
        }
        for ((slot, donor), recipient) in surplus.into_iter().rev().zip(recipients) {
            self.record_transfer(slot, donor, recipient);
        }
    }

    fn correct_node(&mut self, node: NodeId) {
        if self.get_deviation(node).abs() <= self.max_deviation {
            return;
        }
        let sign = self.get_deviation(node).signum();
        let is_donor = sign > 0.0;
        while sign * self.get_deviation(node) > self.max_deviation / 4.0 {
            let partner = if is_donor { self.by_load.first() } else { self.by_load.last() };
            let Some(&(_, partner)) = partner else { return };
            if !is_donor && self.transfer_nearby_range(node, partner) {
                continue;
            }
            let partner_margin = -sign * self.get_deviation(partner);
            if partner_margin < -self.max_deviation / 4.0 && is_donor {
                return;
            }
            let weight =
                self.get_transfer_limit(partner_margin).min(sign * self.get_deviation(node));
            let (donor, recipient) = if is_donor { (node, partner) } else { (partner, node) };
            if self.transfer_range(donor, recipient, weight) {
                continue;
            }
            if is_donor || partner_margin <= self.max_deviation {
                return;
            }
            // The heaviest node cannot be divided, as with one hot slot. The next one may be.
            self.by_load.pop_last();
        }
    }

    /// A partner that is `margin` from the mean may cross it, within the tolerance. Otherwise a node
    /// that joins a large cluster would get a tiny range from every other node.
    fn get_transfer_limit(&self, margin: f64) -> f64 {
        let overshoot = self.max_deviation * 0.625;
        margin + if margin < overshoot { overshoot } else { 0.0 }
    }

    /// Takes a range from the nearest donor that has at least half of the surplus of `heaviest_node`.
    /// Nearby slots have the same replicas, so they need no further connections.
    fn transfer_nearby_range(&mut self, recipient: NodeId, heaviest_node: NodeId) -> bool {
        let Some(&own_range) = self.shares[&recipient].ranges.first() else { return false };
        let before = self.holders.range(..own_range.first).rev().take(NEARBY_RANGE_COUNT);
        let after = self.holders.range(own_range.last..).take(NEARBY_RANGE_COUNT);
        let min_margin = self.get_deviation(heaviest_node) / 2.0;
        let donors = (before.enumerate().chain(after.enumerate()))
            .filter(|&(_, (_, &node))| self.get_deviation(node) > min_margin.max(0.0));
        let Some((_, (_, &donor))) = donors.min() else { return false };
        let limit = self.get_transfer_limit(self.get_deviation(donor));
        self.transfer_range(donor, recipient, limit.min(-self.get_deviation(recipient)))
    }

    /// Moves one range of about `weight` or less. Returns `false` if none improves the balance.
    fn transfer_range(&mut self, donor: NodeId, recipient: NodeId, weight: f64) -> bool {
        let difference = self.shares[&donor].load - self.shares[&recipient].load;
        if difference <= self.max_deviation / 2.0 {
            return false;
        }
        let weight = weight.min(difference / 2.0);
        let mut options = Vec::new();
        for &range in &self.shares[&donor].ranges {
            // Moving slightly too much is better than leaving a small remainder.
            let is_whole = self.weights.get_weight(range) <= weight + self.max_deviation / 8.0;
            let weight = if is_whole { f64::INFINITY } else { weight };
            for end in [End::Last, End::First] {
                if let Some((part, remainder)) = split_range(range, end, weight, self.weights)
                    && self.weights.get_weight(part) <= difference * MAX_TRANSFER_FRACTION
                {
                    let distances = (self.shares[&recipient].ranges.iter())
                        .map(|other| other.first.max(part.first) - other.last.min(part.last));
                    let merge_count = distances.clone().filter(|&distance| distance == 1).count();
                    let added_range_count = isize::from(remainder.is_some()) - merge_count as isize;
                    let cost = (added_range_count, distances.min(), range.slot_count(), end);
                    options.push((cost, part));
                }
            }
        }
        let Some((_, part)) = options.into_iter().min() else { return false };
        self.record_transfer(part, donor, recipient);
        true
    }

    fn record_transfer(&mut self, part: SlotRange, donor: NodeId, recipient: NodeId) {
        let part_weight = self.weights.get_weight(part);
        self.holders.insert(part.first, recipient);
        if self.shares[&donor]
            .ranges
            .iter()
            .any(|range| range.contains(part.last) && range.last > part.last)
        {
            self.holders.insert(part.last + 1, donor);
        }
        self.update_share(donor, |share| {
            let index = share.ranges.iter().position(|range| range.contains(part.first));
            let range = share.ranges.swap_remove(index.expect("the donor has `part`"));
            let before =
                (range.first < part.first).then(|| SlotRange::new(range.first, part.first - 1));
            let after = (part.last < range.last).then(|| SlotRange::new(part.last + 1, range.last));
            share.ranges.extend(before.into_iter().chain(after));
            share.load -= part_weight;
        });
        self.update_share(recipient, |share| {
            share.ranges.push(part);
            share.load += part_weight;
        });
        self.transfers.push((part, recipient));
    }

    fn update_share(&mut self, node: NodeId, update: impl FnOnce(&mut Share)) {
        let share = self.shares.get_mut(&node).expect("every node has a share");
        self.by_load.remove(&(share.get_sort_key(), node));
        update(share);
        self.by_load.insert((share.get_sort_key(), node));
    }
}
