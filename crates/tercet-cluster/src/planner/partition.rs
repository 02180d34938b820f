//! Decides whether the network is a likelier cause of silence than the silent owners are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_log::{LEASE_DURATION, NodeId, QUORUM_SIZE, SLOT_COUNT, SlotRange, Time};

use super::Round;
use super::takeover::SUSPICION_TIMEOUT;
use crate::Placement;

/// How long silence that spans zones is tolerated. It leaves half of P5's 10 s for the takeover.
const PARTITION_TIMEOUT: Duration = Duration::from_secs(5);

/// Silence spans zones if it affects more slots than this outside its worst zone. Fewer are explained
/// by independent failures, which a large cluster often has. One node of nine has more.
const MAX_INDEPENDENT_SLOT_COUNT: usize = SLOT_COUNT / 16;

/// Some slots, counted by the zones of their owners.
#[derive(Default)]
struct Extent<'a>(BTreeMap<&'a str, usize>);

impl<'a> Extent<'a> {
    fn add_range(&mut self, range: SlotRange, zone: &'a str) {
        *self.0.entry(zone).or_default() += range.slot_count();
    }

    fn count_slots(&self) -> usize {
        self.0.values().sum()
    }

    fn find_worst_zone(&self) -> Option<&'a str> {
        self.0.iter().max_by_key(|&(_, slot_count)| slot_count).map(|(&zone, _)| zone)
    }

    fn spans_zones(&self) -> bool {
        self.count_slots() - self.0.values().max().unwrap_or(&0) > MAX_INDEPENDENT_SLOT_COUNT
    }
}

/// The time after an outage. It lasts while links keep returning.
struct Heal {
    last_return_time: Time,
    /// The owners that have been silent since the outage.
    absent_owners: BTreeSet<NodeId>,
}

/// What one round's silence as a whole says about each silent owner.
#[derive(Default)]
pub struct Assessment<'a> {
    /// Silence spans zones, and has not lasted long.
    is_widespread: bool,
    /// During a heal, the owners that have not returned yet.
    absent_owners: Option<BTreeSet<NodeId>>,
    /// The zone with the most slots whose owners are missing, or are being replaced.
    worst_zone: Option<&'a str>,
}

impl Assessment<'_> {
    /// Whether the silent `owner` keeps its slots for now.
    pub fn is_owner_excused(&self, round: &Round, owner: NodeId) -> bool {
        let health = round.liveness.get_compute_health(owner);
        let is_excused = match &self.absent_owners {
            Some(owners) => owners.contains(&owner) || !health.is_unheard(),
            None => false,
        };
        (is_excused || self.is_widespread) && !health.may_have_exited()
    }

    /// Elsewhere an expired lease is weaker evidence: the work of replacing one zone's owners
    /// delays the renewals of others.
    pub fn is_in_worst_zone(&self, round: &Round, placement: &Placement) -> bool {
        let zone = &round.topology.compute_nodes[&placement.assigned_owner.node].zone;
        self.worst_zone == Some(zone)
    }
}

/// Describes the current period in which some owner is silent.
#[derive(Default)]
struct Episode {
    /// Since when owners in more than one zone have been missing at two replicas.
    spread_time: Option<Time>,
    /// Since when most slots have had silent owners, in more than one zone.
    outage_time: Option<Time>,
    /// The storage zones that have reported `has_rejoined`, by their index in a replica set.
    rejoined_zones: BTreeSet<usize>,
    link_count: usize,
    heal: Option<Heal>,
}

#[derive(Default)]
pub struct PartitionDetector {
    first_round_time: Option<Time>,
    episode: Episode,
}

impl PartitionDetector {
    /// A new leader has every report one round trip after its election. Before that, it would choose
    /// recipients among the first nodes to connect. It does not wait for the nodes of one zone, which
    /// may have failed with its predecessor.
    pub fn is_awaiting_reports(&mut self, round: &Round) -> bool {
        let Round { now, topology, liveness, .. } = *round;
        if now >= *self.first_round_time.get_or_insert(now) + LEASE_DURATION {
            return false;
        }
        let compute_zones = (topology.compute_nodes.iter())
            .filter(|&(&id, node)| !node.is_down && !liveness.get_compute_health(id).is_connected)
            .map(|(_, node)| &node.zone);
        let storage_zones = (topology.storage_nodes.iter())
            .filter(|&(&id, node)| !node.is_down && liveness.get_storage_report(id).is_none())
            .map(|(_, node)| &node.zone);
        BTreeSet::from_iter(compute_zones.chain(storage_zones)).len() > 1
    }

    /// Call it in every round.
    pub fn assess_silence<'a>(&mut self, round: &Round<'a>) -> Assessment<'a> {
        let Round { now, topology, liveness, .. } = *round;
        let episode = &mut self.episode;
        let [mut silent, mut missing, mut impaired]: [Extent; 3] = Default::default();
        let mut silent_owners = BTreeSet::new();
        for (range, placement) in topology.slots.ranges() {
            let source =
                placement.advertised_owner.map(|owner| &topology.compute_nodes[&owner.node]);
            let replaced_node = source.filter(|node| {
                (node.is_down && !placement.is_claimed())
                    || (node.is_degraded && placement.handoff.is_some())
            });
            replaced_node.inspect(|node| impaired.add_range(*range, &node.zone));
            let owner = placement.assigned_owner.node;
            if liveness.get_compute_health(owner).may_have_exited() {
                continue;
            }
            let zone = &topology.compute_nodes[&owner].zone;
            if liveness.is_owner_missing(placement) {
                missing.add_range(*range, zone);
                if replaced_node.is_none() {
                    impaired.add_range(*range, zone);
                }
            }
            if liveness.is_owner_renewing(placement) {
                continue;
            }
            silent.add_range(*range, zone);
            silent_owners.insert(owner);
            for (zone_index, &node) in placement.replicas.iter().enumerate() {
                if liveness.get_storage_report(node).is_some_and(|report| report.has_rejoined) {
                    episode.rejoined_zones.insert(zone_index);
                }
            }
        }
        if silent.count_slots() == 0 {
            *episode = Episode::default();
            return Assessment::default();
        }

        let link_count = liveness.count_links();
        let has_link_returned = std::mem::replace(&mut episode.link_count, link_count) < link_count;
        // Without `has_rejoined`, absent reports may only mean that a new leader is busy.
        let extent = if episode.rejoined_zones.is_empty() { &missing } else { &silent };
        let is_outage = extent.count_slots() > SLOT_COUNT / 2 && extent.spans_zones();
        // This round's returns may have ended the outage, and it may have begun before this term.
        let is_outage_confirmed =
            (episode.outage_time.or(is_outage.then_some(now))).is_some_and(|time| {
                now >= time + SUSPICION_TIMEOUT || !episode.rejoined_zones.is_empty()
            });
        measure_condition(&mut episode.outage_time, is_outage, now);
        if (is_outage_confirmed && has_link_returned)
            || (episode.heal.is_none() && episode.rejoined_zones.len() >= QUORUM_SIZE)
        {
            let absent_owners = silent_owners.clone();
            episode.heal = Some(Heal { last_return_time: now, absent_owners });
        }
        let spread_duration =
            measure_condition(&mut episode.spread_time, missing.spans_zones(), now);
        let mut absent_owners = None;
        if let Some(heal) = &mut episode.heal
            && now < heal.last_return_time + PARTITION_TIMEOUT
        {
            if has_link_returned {
                heal.last_return_time = now;
            }
            heal.absent_owners.retain(|owner| silent_owners.contains(owner));
            absent_owners = Some(heal.absent_owners.clone());
        }
        Assessment {
            is_widespread: spread_duration.is_some_and(|duration| duration < PARTITION_TIMEOUT),
            absent_owners,
            worst_zone: impaired.find_worst_zone(),
        }
    }
}

/// Returns for how long the condition has held without interruption.
fn measure_condition(start_time: &mut Option<Time>, holds: bool, now: Time) -> Option<Duration> {
    *start_time = holds.then(|| start_time.unwrap_or(now));
    start_time.map(|time| now.duration_since(time))
}
