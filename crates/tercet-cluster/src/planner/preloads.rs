//! Starts handoffs: chooses what each target loads first, and how many load all keys at once.

use std::collections::{BTreeMap, BTreeSet};

use tercet_log::{NodeId, SlotRange};

use super::Round;
use crate::{ComputeReport, LeaderCommand, Preload};

/// The most nodes with which one node exchanges slots with all of their keys. These preloads share
/// the disks, so if all ran at once, no owner would lose any load until the last had ended. Two keep
/// the disks busy between handoffs, and let both groups of a node return together.
const MAX_PEER_COUNT: usize = 2;

pub struct HandoffStarter {
    /// For each node, the other side of its handoffs with [`Preload::AllKeys`].
    peers: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

impl HandoffStarter {
    pub fn new(round: &Round) -> Self {
        let mut starter = Self { peers: BTreeMap::new() };
        for (_, placement) in round.topology.slots.ranges() {
            if let (Some(handoff), Some(source)) = (placement.handoff, placement.advertised_owner)
                && handoff.get_preload() == Preload::AllKeys
            {
                starter.add_peers(source.node, handoff.target);
            }
        }
        starter
    }

    /// The target loads `max_preload`, or less if the owner holds less. A handoff of all keys is
    /// not started while it has to wait for others, or for the owner's next report.
    pub fn start_handoff(
        &mut self,
        round: &mut Round,
        range: SlotRange,
        target: NodeId,
        max_preload: Preload,
    ) {
        for (range, placement) in round.topology.slots.iter_range(range) {
            let owner = placement.assigned_owner;
            let report = round.liveness.get_compute_health(owner.node).report;
            // A report from before the owner's claim would show the range as empty.
            let is_outdated = report
                .and_then(|report| report.last_epoch)
                .is_some_and(|last_epoch| last_epoch < owner.epoch);
            let preload = match is_outdated {
                true if max_preload == Preload::AllKeys => continue,
                true => max_preload,
                false => max_preload.min(find_useful_preload(round, report, range)),
            };
            if preload == Preload::AllKeys {
                if !self.can_add_peer(owner.node, target) || !self.can_add_peer(target, owner.node)
                {
                    continue;
                }
                self.add_peers(owner.node, target);
            }
            let (epoch, preload_timeout) = (owner.epoch, preload.get_timeout());
            round.push_command(LeaderCommand::StartHandoff {
                range,
                epoch,
                target,
                preload_timeout,
            });
        }
    }

    fn can_add_peer(&self, node: NodeId, peer: NodeId) -> bool {
        self.peers
            .get(&node)
            .is_none_or(|peers| peers.len() < MAX_PEER_COUNT || peers.contains(&peer))
    }

    fn add_peers(&mut self, source: NodeId, target: NodeId) {
        self.peers.entry(source).or_default().insert(target);
        self.peers.entry(target).or_default().insert(source);
    }
}

/// A preload is worth its time only if it spares clients fetches that they do not have now.
fn find_useful_preload(
    round: &Round,
    owner_report: Option<&ComputeReport>,
    range: SlotRange,
) -> Preload {
    let Some(report) = owner_report else { return Preload::HotKeys };
    let has_data =
        report.slots.iter().any(|load| range.contains(load.slot) && load.memory_bytes > 0);
    let is_in_use = report.slots.iter().any(|load| load.operations_per_second > 0);
    if !has_data && !report.is_brief {
        Preload::Nothing
    } else if would_preload_cold_keys(round, report) {
        Preload::LargeKeys
    } else if round.topology.has_hot_key_lists()
        && is_in_use
        && report.partly_resident_slot_count == 0
    {
        Preload::AllKeys
    } else {
        Preload::HotKeys
    }
}

/// Whether a target would mostly wait for keys that the owner does not hold either. Without lists of
/// hot keys, it preloads all keys.
pub fn would_preload_cold_keys(round: &Round, owner_report: &ComputeReport) -> bool {
    match round.topology.has_hot_key_lists() {
        true => owner_report.is_cold,
        false => owner_report.partly_resident_slot_count > 0,
    }
}
