//! What a node does for its clients while it cannot learn who serves a slot.

use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tercet_commands::{CommandError, CommandResult, Refusal};
use tercet_log::{Slot, SlotRange, Time};
use tokio::time::sleep;

use crate::clients::Client;
use crate::config::split_address;
use crate::node::Node;
use crate::replication::{ClockReading, read_clocks, read_time};
use crate::slots::{Access, AdmissionError};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Checks are counted instead of time, so that a pause of this process is not taken for a partition.
const MAX_FAILED_CHECK_COUNT: u32 = 6;
/// With a stale map, slots that lack a lease in this many checks in a row may have another owner.
const MAX_UNLEASED_CHECK_COUNT: u32 = 2;
/// A handoff that has held its slot for this long may have completed without this node's knowledge.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(1);
/// A redirected client asks for the map within this time.
const RELOAD_DURATION: Duration = Duration::from_secs(1);

pub(crate) async fn detect_stale_map(node: &'static Node) {
    let (mut message_count, mut failed_check_count) = (0, 0_u32);
    let mut period_start = read_time();
    let mut unleased_ranges = Vec::new();
    loop {
        let check_start = read_clocks();
        sleep(CHECK_INTERVAL).await;
        let period_end = Time(read_time().0.saturating_sub(MAX_HOLD_DURATION.as_nanos() as u64));
        node.slots.notify_observers_of_held_slots(period_start..period_end).await;
        period_start = period_start.max(period_end);

        let previous_count =
            std::mem::replace(&mut message_count, node.controller.count_leader_messages());
        failed_check_count =
            if message_count == previous_count { failed_check_count.saturating_add(1) } else { 0 };
        let is_stale = failed_check_count >= MAX_FAILED_CHECK_COUNT;
        node.continuity.is_map_stale.store(is_stale, Relaxed);
        // The first fallback redirect must already know which peers have stopped.
        node.continuity
            .peer_map
            .is_needed
            .store(failed_check_count >= MAX_FAILED_CHECK_COUNT / 2, Relaxed);
        let subscriptions = &node.slots.subscriptions;
        let previous_ranges = std::mem::take(&mut unleased_ranges);
        if is_stale {
            for &(range, _) in node.controller.get_topology().slots.ranges() {
                if lacks_lease(node, range.first, check_start) {
                    let previous = previous_ranges.iter().find(|&&(other, _)| other == range);
                    let check_count = previous.map_or(0_u32, |entry| entry.1).saturating_add(1);
                    unleased_ranges.push((range, check_count));
                    if check_count == MAX_UNLEASED_CHECK_COUNT {
                        tokio::task::spawn_local(notify_observers(node, range));
                    }
                }
            }
            let slots = subscriptions.list_subscribed_slots(SlotRange::ALL).into_iter();
            for slot in slots.filter(|&slot| !node.slots.is_served(slot)) {
                subscriptions.remove_slot(slot, false);
            }
        }
    }
}

/// Whether `slot` is served here, but has had no lease since `check_start`.
pub(crate) fn lacks_lease(node: &'static Node, slot: Slot, check_start: ClockReading) -> bool {
    use AdmissionError::*;
    let result = node.slots.try_admit(slot, Access::Read, check_start, Waker::noop());
    matches!(result, Err(NoLease | NoQuorum | Stalled))
}

/// Treats `range` as lost for its watches, blocked commands, caches and sharded subscriptions.
async fn notify_observers(node: &Node, range: SlotRange) {
    let slots = &node.slots;
    for slot in range.iter() {
        let update = slots.update_observers(slot, |observers| {
            std::mem::take(observers).handle_slot_loss(&slots.tracking);
        });
        update.await;
    }
    slots.tracking.invalidate_broadcast_caches();
    for slot in slots.subscriptions.list_subscribed_slots(range) {
        slots.subscriptions.remove_slot(slot, false);
    }
}

/// Fails after a fallback redirect, for a client that asks other nodes for the map only then.
pub(crate) fn check_map_request(node: &Node, client: &Client) -> CommandResult {
    if read_time() > node.continuity.fallback_time.load() + RELOAD_DURATION
        || !client.get_profile().asks_same_node_for_map
    {
        return Ok(());
    }
    let message = "CLUSTERDOWN This node reaches no controller, so its slot map may be outdated";
    Err(CommandError::Coded(message.into()))
}

/// If this node hears from no controller, a MOVED to a node of another zone, whose map may be newer.
pub(crate) fn find_fallback_redirect(node: &Node, slot: Slot) -> Option<Refusal> {
    if !node.continuity.is_map_stale.load(Relaxed) {
        return None;
    }
    let topology = node.get_routing_topology();
    let own_zone = &topology.compute_nodes.get(&node.ownership.node_id)?.zone;
    let peers =
        topology.compute_nodes.values().filter(|peer| !node.continuity.peer_map.is_stopped(peer));
    let peer =
        peers.filter(|peer| peer.zone != *own_zone && !peer.is_down).choose(&mut rand::rng())?;
    node.continuity.fallback_time.store(read_time());
    let (host, port) = split_address(&peer.address);
    Some(Refusal::Moved { slot, host: host.into(), port })
}
