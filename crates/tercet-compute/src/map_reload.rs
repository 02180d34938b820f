//! Makes clients reload their slot map when no redirect would.
//!
//! A silent node neither redirects its clients nor closes their connections, so they keep sending to
//! it. They also talk to this node. `journal/clients-silent-nodes.md` has the measurements.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::{Owner, Topology};
use tercet_log::{NodeId, SlotRange};
use tercet_resp::{Protocol, ReplyWriter};
use tokio::time::{sleep, timeout};

use crate::clients::Client;
use crate::config::split_address;
use crate::forwarding::Policy;
use crate::node::Node;
use crate::replication::read_time;

/// Libraries that are tested to follow a MOVED that names the node itself, and then reload the map.
/// redis-rs does too, but stops all its requests if it asks the silent node for the map.
const REDIRECTED_LIBRARIES: [&str; 2] = ["ioredis", "go-redis"];
/// StackExchange.Redis subscribes to this channel, and reloads the map on any message.
const STACK_EXCHANGE_CHANNEL: &[u8] = b"__Booksleeve_MasterChanged";
/// Clients reload once, so the notification waits this long for the other slots that are moving.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(500);
/// A client may ask any node for the map, so the others need time to receive the topology.
const PROPAGATION_DELAY: Duration = Duration::from_millis(20);
/// node-redis drops a notification while it connects to the same destination for another.
const REPETITION_DELAY: Duration = Duration::from_millis(500);
/// How long a connection waits for a read that can be redirected.
const REDIRECT_TIMEOUT: Duration = Duration::from_secs(60);

/// By source and destination.
type Moves = BTreeMap<(NodeId, NodeId), Vec<SlotRange>>;

pub(crate) async fn announce_moves(node: &'static Node) {
    let mut topologies = node.controller.watch_topology();
    let mut previous = topologies.borrow_and_update().clone();
    let is_own = |owner: Owner| owner.node == node.ownership.node_id;
    while topologies.changed().await.is_ok() {
        let mut current = topologies.borrow_and_update().clone();
        let is_reported = |owner| is_own(owner) || !current.is_owner_up(owner);
        if !find_moves(&previous, &current, is_reported).is_empty() {
            _ = timeout(CLAIM_TIMEOUT, topologies.wait_for(|new| new.is_fully_claimed())).await;
            sleep(PROPAGATION_DELAY).await;
            current = topologies.borrow_and_update().clone();
            let takeovers = find_moves(&previous, &current, |owner| !current.is_owner_up(owner));
            if let Some(push) = encode_push(0, &takeovers, &previous, &current) {
                report_takeovers(node, &push);
            }
            tokio::spawn(report_handoffs(node, previous.clone(), current.clone()));
            node.slots.subscriptions.deliver(STACK_EXCHANGE_CHANNEL, b"*");
        }
        previous = current;
    }
}

/// The slots that are now advertised on another node, if `is_selected` accepts the previous owner.
fn find_moves(
    previous: &Topology,
    current: &Topology,
    is_selected: impl Fn(Owner) -> bool,
) -> Moves {
    let mut moves = Moves::new();
    for (range, placement) in previous.slots.ranges() {
        let Some(source) = placement.advertised_owner.filter(|&owner| is_selected(owner)) else {
            continue;
        };
        let owners =
            range.iter().filter_map(|slot| Some((slot, current.get_advertised_node(slot)?.0)));
        for (range, destination) in
            SlotRange::coalesce(owners.filter(|entry| entry.1 != source.node))
        {
            moves.entry((source.node, destination)).or_default().push(range);
        }
    }
    moves
}

fn report_takeovers(node: &Node, push: &[u8]) {
    let redirect_deadline = read_time() + REDIRECT_TIMEOUT;
    node.self_redirects.clear();
    for client in node.clients.collect_all() {
        let details = client.details.lock();
        // go-redis asks for the push, but by default does not act on it.
        if REDIRECTED_LIBRARIES.contains(&details.get_library()) {
            client.redirect_deadline.store(redirect_deadline);
        }
        if details.accepts_maintenance_pushes {
            send_push(&client, push);
        }
    }
}

/// Tells clients that would get no MOVED which slots have left this node since `previous`.
async fn report_handoffs(node: &Node, previous: Arc<Topology>, mut current: Arc<Topology>) {
    let own_id = node.ownership.node_id;
    for is_repetition in [false, true] {
        let moves = find_moves(&previous, &current, |owner| owner.node == own_id);
        // Each node reports other moves, and none may have the number of the takeovers.
        let source_number = (own_id.0 as u16) << 1 | u16::from(is_repetition);
        let Some(push) = encode_push(source_number.max(1), &moves, &previous, &current) else {
            return;
        };
        let is_draining = current.compute_nodes.get(&own_id).is_some_and(|entry| entry.is_draining);
        for client in node.clients.collect_all() {
            let details = client.details.lock();
            let is_notified = match Policy::from_client(&details) {
                Some(Policy::Temporary(_)) => true,
                _ if is_repetition => false,
                Some(_) => true,
                // redis-py moves its shard channels only when it reloads the map.
                None => {
                    is_draining
                        && details.has_used_shard_channels
                        && details.get_library() == "redis-py"
                }
            };
            if is_notified && details.accepts_maintenance_pushes {
                send_push(&client, &push);
            }
        }
        sleep(REPETITION_DELAY).await;
        current = node.controller.get_topology();
    }
}

fn send_push(client: &Client, push: &[u8]) {
    client.push_message(|writer| {
        if writer.is_resp3() {
            writer.write_raw(push);
        }
    });
}

/// `SMIGRATED sequence [[source destination slots] ...]`. Clients handle each sequence number once,
/// whichever node sends it.
fn encode_push(
    source_number: u16,
    moves: &Moves,
    previous: &Topology,
    current: &Topology,
) -> Option<Vec<u8>> {
    if moves.is_empty() {
        return None;
    }
    let mut encoded = Vec::new();
    let mut writer = ReplyWriter::new(&mut encoded, Protocol::Resp3);
    writer.write_push_header(3);
    writer.write_bulk("SMIGRATED");
    writer.write_integer((current.version as i64) << u16::BITS | i64::from(source_number));
    writer.write_array_header(moves.len());
    for ((source, destination), ranges) in moves {
        writer.write_array_header(3);
        for id in [source, destination] {
            let node = current.compute_nodes.get(id).unwrap_or_else(|| &previous.compute_nodes[id]);
            let (host, port) = split_address(&node.address);
            writer.write_bulk(format!("{host}:{port}"));
        }
        writer.write_bulk(Vec::from_iter(ranges.iter().map(SlotRange::to_string)).join(","));
    }
    Some(encoded)
}
