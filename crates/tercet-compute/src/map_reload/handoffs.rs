//! Reports planned moves to clients whose requests are forwarded, and which therefore get no MOVED.

use std::collections::BTreeSet;
use std::time::Duration;

use tercet_cluster::Topology;
use tercet_log::{NodeId, SlotRange};
use tokio::time::{Instant, sleep_until};

use super::{
    Moves, PROPAGATION_DELAY, STACK_EXCHANGE_CHANNEL, add_moves, encode_push, find_moves, send_push,
};
use crate::forwarding::Policy;
use crate::node::Node;

/// node-redis emits an error if a push concerns a node that it is still connecting to, or removing,
/// because of another push. So one node reports on each, and leaves this much time in between.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn announce_handoffs(node: &'static Node) {
    let (mut topologies, own_id) = (node.controller.watch_topology(), node.ownership.node_id);
    let mut previous = topologies.borrow_and_update().clone();
    // By former owner. A slot that returns before the report is still reported by its other owner.
    let mut moved_ranges = Vec::new();
    let mut report_time = Instant::now();
    loop {
        tokio::select! {
            Ok(()) = topologies.changed() => {
                let current = topologies.borrow_and_update().clone();
                let is_reporter = list_reporters(&previous).contains(&own_id);
                let moves = find_moves(&previous, &current, |owner| {
                    owner.node == own_id || (is_reporter && current.is_owner_up(owner))
                });
                if moved_ranges.is_empty() {
                    report_time = report_time.max(Instant::now() + PROPAGATION_DELAY);
                }
                // Clients may just have been told to connect to this node.
                if is_draining(&current, own_id) && !is_draining(&previous, own_id) {
                    report_time = Instant::now() + MIN_REPORT_INTERVAL;
                }
                moved_ranges.extend(moves.into_iter().map(|((source, _), ranges)| (source, ranges)));
                previous = current;
            }
            () = sleep_until(report_time), if !moved_ranges.is_empty() => {
                let moves = take_moves(&mut moved_ranges, &previous);
                report_handoffs(node, &previous, &moves);
                report_time = Instant::now() + MIN_REPORT_INTERVAL;
            }
            else => return,
        }
    }
}

/// The two first nodes that have slots. node-redis is connected to every such node.
fn list_reporters(topology: &Topology) -> Vec<NodeId> {
    let owners = topology.slots.ranges().iter().filter_map(|range| range.1.advertised_owner);
    let ids = owners.filter(|&owner| topology.is_owner_up(owner)).map(|owner| owner.node);
    BTreeSet::from_iter(ids).into_iter().take(2).collect()
}

fn is_draining(topology: &Topology, id: NodeId) -> bool {
    topology.compute_nodes.get(&id).is_some_and(|entry| entry.is_draining)
}

/// Slots on a draining node stay in `moved_ranges` until they have left it.
fn take_moves(moved_ranges: &mut Vec<(NodeId, Vec<SlotRange>)>, topology: &Topology) -> Moves {
    let mut moves = Moves::new();
    for (source, ranges) in moved_ranges.drain(..) {
        if topology.compute_nodes.contains_key(&source) {
            ranges.into_iter().for_each(|range| add_moves(&mut moves, source, range, topology));
        }
    }
    let deferred = moves.extract_if(.., |&(_, destination), _| is_draining(topology, destination));
    moved_ranges.extend(deferred.map(|((source, _), ranges)| (source, ranges)));
    moves
}

fn report_handoffs(node: &Node, topology: &Topology, moves: &Moves) {
    let (own_id, reporters) = (node.ownership.node_id, list_reporters(topology));
    let is_leaving = |id| topology.compute_nodes.get(&id).is_some_and(|entry| !entry.is_active());
    let encode_selection = |is_selected: &dyn Fn(NodeId, NodeId) -> bool| {
        let mut selection = moves.clone();
        selection.retain(|&(source, destination), _| is_selected(source, destination));
        // Each node reports other moves, and none may use the number of the takeovers.
        encode_push((own_id.0 as u16).max(1), &selection, topology, topology)
    };
    let own_push = encode_selection(&|source, _| source == own_id);
    let node_redis_push = encode_selection(&|source, destination| match is_leaving(source) {
        true => source == own_id,
        false => reporters.iter().find(|&&id| id != destination) == Some(&own_id),
    });
    if own_push.is_some() {
        node.slots.subscriptions.deliver(STACK_EXCHANGE_CHANNEL, b"*");
    }
    for client in node.clients.collect_all() {
        let details = client.details.lock();
        let push = match Policy::from_client(&details) {
            Some(Policy::Temporary(_)) => &node_redis_push,
            Some(_) => &own_push,
            // redis-py moves its shard channels only when it reloads the map.
            None if details.has_used_shard_channels
                && details.get_library() == "redis-py"
                && is_leaving(own_id) =>
            {
                &own_push
            }
            None => continue,
        };
        if let Some(push) = push.as_ref().filter(|_| details.accepts_maintenance_pushes) {
            send_push(&client, push);
        }
    }
}
