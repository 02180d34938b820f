//! Feeds [`ListedOwners`] with the nodes that this node's slot map names.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::MutexGuard;
use tercet_log::Time;
use tercet_pipeline::{ClientProfile, ListedOwners};

use crate::node::Node;
use crate::replication::read_time;

pub(crate) async fn track_listed_owners(node: &'static Node) {
    let mut topologies = node.controller.watch_topology();
    topologies.mark_changed();
    while topologies.changed().await.is_ok() {
        drop(update_listed_owners(node));
    }
}

/// Call after the reply has been encoded, so that the decision covers that map.
pub(crate) fn find_map_delay(
    node: &Node,
    profile: &ClientProfile,
    arrival: Time,
) -> Option<Duration> {
    update_listed_owners(node).find_delay(profile, arrival, read_time())
}

fn update_listed_owners(node: &Node) -> MutexGuard<'_, ListedOwners> {
    let mut listed_owners = node.continuity.listed_owners.lock();
    let (topology, mut nodes) = (node.get_routing_topology(), BTreeSet::new());
    for (range, placement) in topology.slots.ranges() {
        // Only the slots of an unclaimed range can differ.
        let slots = range.iter().take(if placement.is_claimed() { 1 } else { usize::MAX });
        let owners =
            slots.flat_map(|slot| node.ownership.served_epochs.find_owner(slot, placement));
        nodes.extend(owners.map(|owner| owner.node));
    }
    let is_up = |id| topology.compute_nodes.get(&id).is_some_and(|entry| !entry.is_down);
    listed_owners.record_owners(nodes, is_up, read_time());
    listed_owners
}
