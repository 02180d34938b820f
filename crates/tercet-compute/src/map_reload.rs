//! Makes clients reload their slot map after a takeover.
//!
//! A silent node neither redirects its clients nor closes their connections, so they keep sending to
//! it. They also talk to this node. `journal/clients-silent-nodes.md` has the measurements.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_cluster::Topology;
use tercet_log::{NodeId, SlotRange, Time};
use tercet_resp::{Protocol, ReplyWriter};
use tokio::time::{sleep, timeout};

use crate::node::{Node, split_address};
use crate::replication::read_time;

/// Libraries that are tested to follow a MOVED that names the node itself, and then reload the map.
const REDIRECTED_LIBRARIES: [&str; 3] = ["ioredis", "go-redis", "redis-rs"];
/// Clients reload once, so the notification waits this long for the rest of a takeover.
const TAKEOVER_TIMEOUT: Duration = Duration::from_millis(500);
/// A client may ask any node for the map, so the others need time to receive the topology.
const PROPAGATION_DELAY: Duration = Duration::from_millis(20);
/// How long a connection waits for a read that can be redirected.
const REDIRECT_TIMEOUT: Duration = Duration::from_secs(60);
/// A client retries within this time, possibly on another connection of its pool.
const RETRY_DURATION: Duration = Duration::from_millis(200);

/// By source and destination.
type Takeovers = BTreeMap<(NodeId, NodeId), Vec<SlotRange>>;

/// When a read was last redirected to this node itself, by client host and request hash.
#[derive(Default)]
pub(crate) struct SelfRedirects(Mutex<HashMap<(IpAddr, u64), Time>>);

impl SelfRedirects {
    /// Returns false if `request` may be a retry, because clients follow only a few redirects.
    pub fn try_record(&self, host: IpAddr, request: &[u8], now: Time) -> bool {
        let mut times = self.0.lock();
        let key = (host, times.hasher().hash_one(request));
        let is_new = times.get(&key).is_none_or(|&time| now > time + RETRY_DURATION);
        if is_new {
            times.insert(key, now);
        }
        is_new
    }
}

pub(crate) async fn announce_takeovers(node: &'static Node) {
    let mut topologies = node.controller.watch_topology();
    let mut previous = topologies.borrow_and_update().clone();
    while topologies.changed().await.is_ok() {
        let mut current = topologies.borrow_and_update().clone();
        if !find_takeovers(&previous, &current).is_empty() {
            _ = timeout(TAKEOVER_TIMEOUT, topologies.wait_for(|new| new.is_fully_claimed())).await;
            sleep(PROPAGATION_DELAY).await;
            current = topologies.borrow_and_update().clone();
            notify_clients(node, &previous, &current);
        }
        previous = current;
    }
}

/// The slots whose advertised owner has failed and been replaced by another node.
fn find_takeovers(previous: &Topology, current: &Topology) -> Takeovers {
    let mut takeovers = Takeovers::new();
    for (range, placement) in previous.slots.ranges() {
        let failed_owner = placement.advertised_owner.filter(|&owner| !current.is_owner_up(owner));
        let Some(source) = failed_owner.map(|owner| owner.node) else { continue };
        let owners =
            range.iter().filter_map(|slot| Some((slot, current.get_advertised_node(slot)?.0)));
        for (range, destination) in SlotRange::coalesce(owners.filter(|entry| entry.1 != source)) {
            takeovers.entry((source, destination)).or_default().push(range);
        }
    }
    takeovers
}

fn notify_clients(node: &Node, previous: &Topology, current: &Topology) {
    let takeovers = find_takeovers(previous, current);
    if takeovers.is_empty() {
        return;
    }
    let push = encode_push(&takeovers, previous, current);
    let redirect_deadline = read_time() + REDIRECT_TIMEOUT;
    node.self_redirects.0.lock().clear();
    for client in node.clients.collect_all() {
        let details = client.details.lock();
        // A wrapper adds its own name, as in `ioredis(bullmq)`.
        let library = details.library_name.split('(').next().unwrap_or_default();
        if details.accepts_maintenance_pushes {
            client.push_message(|writer| {
                if writer.is_resp3() {
                    writer.write_raw(&push);
                }
            });
        }
        if REDIRECTED_LIBRARIES.contains(&library) {
            client.redirect_deadline.store(redirect_deadline);
        }
    }
}

/// `SMIGRATED sequence [[source destination slots] ...]`. Clients handle each sequence number once,
/// whichever node sends it.
fn encode_push(takeovers: &Takeovers, previous: &Topology, current: &Topology) -> Vec<u8> {
    let mut encoded = Vec::new();
    let mut writer = ReplyWriter::new(&mut encoded, Protocol::Resp3);
    writer.write_push_header(3);
    writer.write_bulk("SMIGRATED");
    writer.write_integer(current.version as i64);
    writer.write_array_header(takeovers.len());
    for ((source, destination), ranges) in takeovers {
        writer.write_array_header(3);
        for id in [source, destination] {
            let node = current.compute_nodes.get(id).unwrap_or_else(|| &previous.compute_nodes[id]);
            let (host, port) = split_address(&node.address);
            writer.write_bulk(format!("{host}:{port}"));
        }
        writer.write_bulk(Vec::from_iter(ranges.iter().map(SlotRange::to_string)).join(","));
    }
    encoded
}
