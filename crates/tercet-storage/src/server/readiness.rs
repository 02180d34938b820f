//! `/ready`: whether another zone can be restarted without loss of service.
//!
//! That depends on this node's whole zone. A replacement that holds nothing yet has no lagging slot.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::STORAGE_REPORT_INTERVAL;
use tercet_log::{Incarnation, NodeId, Time};
use tokio::time::{sleep, timeout};

use super::control::{PEER_TIMEOUT, check_lag};
use super::{Server, read_clock};

/// Exceeds the time in which the controller replaces a silent owner.
const OWNER_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// Which nodes this one has heard from. In a partition its topology is outdated, and no slot is
/// known to lag.
#[derive(Default)]
pub(super) struct Contacts {
    /// The other storage nodes of this zone that answered the last poll.
    responsive_zone_nodes: Vec<NodeId>,
    /// This node has peers in other zones, and none answered the last poll.
    pub is_isolated: bool,
    /// When each recently healthy compute process counts as silent.
    silence_deadlines: BTreeMap<(NodeId, Incarnation), Time>,
}

impl Contacts {
    pub fn record_healthy_processes(&mut self, healthy: &[(NodeId, Incarnation)], now: Time) {
        self.silence_deadlines.retain(|_, deadline| now < *deadline);
        let deadline = now + OWNER_SILENCE_TIMEOUT;
        self.silence_deadlines.extend(healthy.iter().map(|&process| (process, deadline)));
    }
}

pub(super) fn check_readiness(server: &Server) -> Result<(), String> {
    let status = server.node.get_status().replica;
    let unverified_count = status.stale_slot_count + status.unverified_slot_count;
    let own_count = unverified_count.max(status.lagging_slot_count).max(status.corrupt_slot_count);
    let missing_count = count_slots_without_replica(server);
    let unreachable_count = count_slots_with_silent_owner(server);
    if missing_count > 0 {
        Err(format!("{missing_count} slots have no working replica in this zone"))
    } else if server.node.is_disk_unconfirmed() {
        Err(format!(
            "{own_count} slots are catching up; after a reboot, a slot without a running owner \
             needs all three zones, or `tercet trust-disks`"
        ))
    } else if own_count > 0 {
        Err(format!("{own_count} slots are catching up"))
    } else if unreachable_count > 0 {
        Err(format!("the owners of {unreachable_count} slots do not reach this node"))
    } else if server.contacts.lock().is_isolated {
        Err("no storage node of another zone answers".to_owned())
    } else if server.node.is_disk_stalled(read_clock()) || server.disk.has_blocked_io() {
        Err("the disk is stalled".to_owned())
    } else if server.node.lock_replica().is_disk_full() {
        Err("the disk is full".to_owned())
    } else {
        Ok(())
    }
}

fn count_slots_with_silent_owner(server: &Server) -> usize {
    let (topology, contacts) = (server.controller.get_topology(), server.contacts.lock());
    (topology.slots.ranges().iter())
        .filter(|(_, placement)| {
            let owner = placement.assigned_owner;
            placement.replicas.contains(&server.node.id())
                && topology.is_owner_up(owner)
                && !contacts.silence_deadlines.contains_key(&(owner.node, owner.incarnation))
        })
        .map(|(range, _)| range.slot_count())
        .sum()
}

fn count_slots_without_replica(server: &Server) -> usize {
    let topology = server.controller.get_topology();
    let responsive_nodes = &server.contacts.lock().responsive_zone_nodes;
    let is_missing = |id: &NodeId| {
        let node = &topology.storage_nodes[id];
        let is_responsive = *id == server.node.id() || responsive_nodes.contains(id);
        node.zone == server.config.node.zone && (node.is_down || !is_responsive)
    };
    (topology.slots.ranges().iter())
        .filter(|(_, placement)| placement.replicas.iter().any(is_missing))
        .map(|(range, _)| range.slot_count())
        .sum()
}

/// Polls the zone's other storage nodes. The controller needs seconds to record one as down, and
/// its replacement can start sooner.
pub(super) async fn watch_zone(server: Arc<Server>) {
    let mut connections = BTreeMap::new();
    loop {
        let topology = server.controller.get_topology();
        let mut previous = std::mem::take(&mut connections);
        for (&id, node) in &topology.storage_nodes {
            if id != server.node.id()
                && node.zone == server.config.node.zone
                && !node.is_down
                && let Ok(Ok((connection, _))) =
                    timeout(PEER_TIMEOUT, check_lag(&server, id, previous.remove(&id))).await
            {
                connections.insert(id, connection);
            }
        }
        server.contacts.lock().responsive_zone_nodes = connections.keys().copied().collect();
        sleep(STORAGE_REPORT_INTERVAL).await;
    }
}
