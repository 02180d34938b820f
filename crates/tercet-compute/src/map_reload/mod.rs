//! Makes clients reload their slot map when no redirect would.
//!
//! A silent node neither redirects its clients nor closes their connections, so they keep sending to
//! it. They also talk to this node. `journal/clients-silent-nodes.md` has the measurements.

mod handoffs;
mod map_hold;
mod peer_map;
mod stale_map;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_cluster::{Owner, Topology};
use tercet_log::{NodeId, SlotRange};
use tercet_pipeline::{STACK_EXCHANGE_CHANNEL, SelfRedirectRetry};
use tercet_resp::{Protocol, ReplyWriter};
use tokio::time::{sleep, timeout};

pub(crate) use self::handoffs::{announce_handoffs, make_missed_report};
pub(crate) use self::map_hold::{find_map_delay, track_listed_owners};
pub(crate) use self::peer_map::{follow_peer_maps, serve_topology_query};
pub(crate) use self::stale_map::{
    check_map_request, detect_stale_map, find_fallback_redirect, lacks_lease,
};
use crate::clients::Client;
use crate::config::split_address;
use crate::node::Node;
use crate::replica_endpoint::EndpointRole;
use crate::replication::read_time;

/// Clients reload once, so the notification waits this long for the other slots that are moving.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(500);
/// A client may ask any node for the map, so the others need time to receive the topology.
const PROPAGATION_DELAY: Duration = Duration::from_millis(20);
/// How long a connection waits for a read that can be redirected.
const REDIRECT_TIMEOUT: Duration = Duration::from_secs(60);

/// By source and destination.
type Moves = BTreeMap<(NodeId, NodeId), Vec<SlotRange>>;

pub(crate) async fn announce_takeovers(node: &'static Node) {
    let mut topologies = node.controller.watch_topology();
    let mut previous = topologies.borrow_and_update().clone();
    let find_takeovers = |previous: &Topology, current: &Topology| {
        find_moves(previous, current, |owner| !current.is_owner_up(owner))
    };
    while topologies.changed().await.is_ok() {
        let mut current = topologies.borrow_and_update().clone();
        if !find_takeovers(&previous, &current).is_empty() {
            node.continuity.takeover_time.store(Some(read_time()));
            _ = timeout(CLAIM_TIMEOUT, topologies.wait_for(|new| new.is_fully_claimed())).await;
            sleep(PROPAGATION_DELAY).await;
            current = topologies.borrow_and_update().clone();
            let (sequence_number, moves) =
                (make_sequence_number(&current, 0), find_takeovers(&previous, &current));
            if let Some(push) = encode_push(sequence_number, &moves, &previous, &current) {
                report_takeovers(node, &previous, &push);
            }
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
        if let Some(source) = placement.advertised_owner.filter(|&owner| is_selected(owner)) {
            add_moves(&mut moves, source.node, *range, current);
        }
    }
    moves
}

/// Adds the slots of `range` that `topology` advertises on another node than `source`.
fn add_moves(moves: &mut Moves, source: NodeId, range: SlotRange, topology: &Topology) {
    let owners =
        range.iter().filter_map(|slot| Some((slot, topology.get_advertised_node(slot)?.0)));
    for (range, destination) in SlotRange::coalesce(owners.filter(|entry| entry.1 != source)) {
        moves.entry((source, destination)).or_default().push(range);
    }
}

/// Whether one node has all slots. Its clients need not be cluster-aware.
fn has_single_owner(topology: &Topology) -> bool {
    let owners = topology.slots.ranges().iter().filter_map(|range| range.1.advertised_owner);
    BTreeSet::from_iter(owners.map(|owner| owner.node)).len() == 1
}

fn report_takeovers(node: &Node, previous: &Topology, push: &[u8]) {
    // A client whose map has only the failed node is connected to no other.
    let may_redirect = !has_single_owner(previous);
    let redirect_deadline = read_time() + REDIRECT_TIMEOUT;
    node.slots.subscriptions.deliver(STACK_EXCHANGE_CHANNEL, b"*");
    let clients = node.clients.collect_all();
    let replica_readers = clients.iter().filter(|client| {
        client.endpoints.role != EndpointRole::Primary
            && client.find_last_command().is_some_and(|spec| spec.is_pure_read())
    });
    let readers =
        replica_readers.map(|client| (client.endpoints.remote.ip(), client.get_profile()));
    node.self_redirects.lock().handle_takeover(readers);
    for client in clients {
        let profile = client.get_profile();
        let follows_redirect = match profile.self_redirect_retry {
            SelfRedirectRetry::Unsupported => false,
            SelfRedirectRetry::InOrder => true,
            // It would lose the TLS records behind the MOVED, and repeat their writes.
            SelfRedirectRetry::OnNewConnection => node.config.tls_certificate.is_none(),
        };
        if may_redirect && follows_redirect {
            client.redirect_deadline.store(redirect_deadline);
        }
        let details = client.details.lock();
        let would_reorder = profile.reads_push_inside_pipeline && !details.has_used_shard_channels;
        if details.identity.accepts_maintenance_pushes && !would_reorder {
            send_push(&client, push);
        }
    }
}

fn send_push(client: &Client, push: &[u8]) {
    client.push_message(|writer| {
        if writer.is_resp3() {
            writer.write_raw(push);
        }
    });
}

/// Clients handle each sequence number once, whichever node sends it.
fn make_sequence_number(topology: &Topology, source_number: u16) -> i64 {
    (topology.version as i64) << u16::BITS | i64::from(source_number)
}

/// `SMIGRATED sequence [[source destination slots] ...]`.
fn encode_push(
    sequence_number: i64,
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
    writer.write_integer(sequence_number);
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
