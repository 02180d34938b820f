//! The cluster as clients see it. Each compute node is a shard: a primary, its own replica endpoint,
//! and the read replicas that follow it.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;
use std::sync::Arc;

use parking_lot::Mutex;
use tercet_cluster::{ComputeNode, ReadReplica, Topology};
use tercet_commands::ServerCommand;
use tercet_log::{Epoch, NodeId, Slot, SlotRange};
use tercet_resp::{Protocol, ReplyWriter};

use crate::config::split_address;
use crate::ownership::Ownership;
use crate::replica_endpoint::{EndpointRole, REPLICATION_OFFSET};

/// Encoded replies for one version of the topology. Every client asks at once after a failover.
#[derive(Default)]
pub(crate) struct TopologyReplies(Mutex<CachedReplies>);

#[derive(Default)]
struct CachedReplies {
    topology_version: u64,
    unadvertised_slots: Vec<Slot>,
    replies: HashMap<(ServerCommand, Protocol, EndpointRole), Arc<Vec<u8>>>,
}

impl TopologyReplies {
    pub fn get_reply(
        &self,
        get_topology: impl FnOnce() -> Arc<Topology>,
        ownership: &Ownership,
        uses_tls: bool,
        command: ServerCommand,
        protocol: Protocol,
        role: EndpointRole,
    ) -> Arc<Vec<u8>> {
        let mut cache = self.0.lock();
        let topology = get_topology();
        let unadvertised_slots = find_unadvertised_slots(ownership, &topology);
        if cache.topology_version != topology.version
            || cache.unadvertised_slots != unadvertised_slots
        {
            cache.topology_version = topology.version;
            cache.unadvertised_slots.clone_from(&unadvertised_slots);
            cache.replies.clear();
        }
        let encode_reply = || {
            let mut encoded = Vec::new();
            let reply = &mut ReplyWriter::new(&mut encoded, protocol);
            let own_id = ownership.node_id;
            let ranges = collect_ranges(&topology, &unadvertised_slots);
            let shards = collect_shards(&topology, &ranges, own_id);
            match command {
                ServerCommand::ClusterSlots => write_slots(&shards, &ranges, reply),
                ServerCommand::ClusterShards => write_shards(&shards, uses_tls, reply),
                _ => reply.write_verbatim(
                    b"txt",
                    format_nodes(&shards, &format_node_name(&topology, own_id, role)),
                ),
            }
            Arc::new(encoded)
        };
        cache.replies.entry((command, protocol, role)).or_insert_with(encode_reply).clone()
    }
}

/// Slots that their assigned owner is known to serve. If this node is cut off from the controllers
/// before it sees them advertised, clients are still redirected there, so its own map must agree.
fn find_unadvertised_slots(ownership: &Ownership, topology: &Topology) -> Vec<Slot> {
    let claims = topology.slots.ranges().iter().filter(|(_, placement)| !placement.is_claimed());
    let served_slots = claims.flat_map(|(range, placement)| {
        range.iter().filter(|&slot| {
            ownership.served_epochs.find_owner(slot, placement) != placement.advertised_owner
        })
    });
    served_slots.collect()
}

fn collect_ranges(topology: &Topology, unadvertised_slots: &[Slot]) -> Vec<(SlotRange, NodeId)> {
    SlotRange::coalesce(SlotRange::ALL.iter().filter_map(|slot| {
        let placement = topology.slots.get(slot)?;
        match unadvertised_slots.binary_search(&slot) {
            Ok(_) => Some((slot, placement.assigned_owner.node)),
            Err(_) => Some((slot, placement.advertised_owner?.node)),
        }
    }))
}

pub(crate) struct Shard {
    pub ranges: Vec<SlotRange>,
    pub epoch: Epoch,
    /// A failed owner counts as healthy until its slots are served elsewhere, because some clients
    /// refuse to start if a slot has no owner.
    has_failed: bool,
    /// The primary comes first.
    pub endpoints: Vec<Endpoint>,
}

pub(crate) struct Endpoint {
    /// Redis's 40-digit node ID.
    pub name: String,
    pub role: EndpointRole,
    node: Arc<ComputeNode>,
    port: u16,
}

impl Endpoint {
    fn new(topology: &Topology, id: NodeId, role: EndpointRole, port: u16) -> Self {
        let node = topology.compute_nodes[&id].clone();
        Self { name: format_node_name(topology, id, role), role, node, port }
    }

    fn get_host(&self) -> &str {
        split_address(&self.node.address).0
    }
}

impl Shard {
    /// A line of CLUSTER NODES, without its newline. `own_name` is that of the answering endpoint.
    pub fn format_line(&self, endpoint: &Endpoint, own_name: &str) -> String {
        let Endpoint { name, role, node, port } = endpoint;
        let (host, bus_port) = (endpoint.get_host(), split_address(&node.bus_address).1);
        let epoch = self.epoch;
        let own_flag = if name == own_name { "myself," } else { "" };
        let (role_flag, primary, ranges) = match role {
            EndpointRole::Primary => ("master", "-", &self.ranges[..]),
            _ => ("slave", &*self.endpoints[0].name, &[][..]),
        };
        let (health_flag, link) =
            if self.has_failed { (",fail", "disconnected") } else { ("", "connected") };
        let mut line = format!(
            "{name} {host}:{port}@{bus_port} {own_flag}{role_flag}{health_flag} {primary} 0 0 \
             {epoch} {link}"
        );
        ranges.iter().for_each(|range| _ = write!(line, " {range}"));
        line
    }
}

pub(crate) fn format_node_name(topology: &Topology, node: NodeId, role: EndpointRole) -> String {
    format!("{:08x}{}{:08x}{:08x}", node.0, topology.cluster_id, role.get_number(), node.0)
}

/// Every compute node. One that is down stays listed, because some clients refuse a redirect to a
/// node that they do not know, and it will get its slots back.
pub(crate) fn collect_shards(
    topology: &Topology,
    ranges: &[(SlotRange, NodeId)],
    own_id: NodeId,
) -> BTreeMap<NodeId, Shard> {
    let mut shards = BTreeMap::new();
    for (&id, node) in &topology.compute_nodes {
        let ports = [
            (EndpointRole::Primary, Some(split_address(&node.address).1)),
            (EndpointRole::Replica, node.replica_port),
        ];
        let endpoints = (ports.into_iter())
            .filter_map(|(role, port)| Some(Endpoint::new(topology, id, role, port?)));
        let shard = Shard {
            ranges: Vec::new(),
            epoch: Epoch(0),
            has_failed: node.is_down && id != own_id,
            endpoints: endpoints.collect(),
        };
        shards.insert(id, shard);
    }
    for &(range, id) in ranges {
        shards.entry(id).and_modify(|shard| {
            shard.ranges.push(range);
            shard.has_failed = false;
        });
    }
    for &id in topology.compute_nodes.keys() {
        for ReadReplica { primary, port } in topology.list_read_replicas(id) {
            if let Some(shard) = shards.get_mut(&primary).filter(|shard| !shard.has_failed) {
                shard.endpoints.push(Endpoint::new(
                    topology,
                    id,
                    EndpointRole::Follower(port),
                    port,
                ));
            }
        }
    }
    for owner in topology.slots.ranges().iter().filter_map(|range| range.1.advertised_owner) {
        shards.entry(owner.node).and_modify(|shard| shard.epoch = shard.epoch.max(owner.epoch));
    }
    shards
}

fn write_slots(
    shards: &BTreeMap<NodeId, Shard>,
    ranges: &[(SlotRange, NodeId)],
    reply: &mut ReplyWriter,
) {
    reply.write_array_header(ranges.len());
    for (range, id) in ranges {
        let shard = &shards[id];
        reply.write_array_header(2 + shard.endpoints.len());
        reply.write_integer(range.first.into());
        reply.write_integer(range.last.into());
        for endpoint in &shard.endpoints {
            reply.write_array_header(4);
            reply.write_bulk(endpoint.get_host());
            reply.write_integer(endpoint.port.into());
            reply.write_bulk(&endpoint.name);
            reply.write_map_header(1);
            reply.write_bulk("availability-zone");
            reply.write_bulk(&endpoint.node.zone);
        }
    }
}

fn write_shards(shards: &BTreeMap<NodeId, Shard>, uses_tls: bool, reply: &mut ReplyWriter) {
    reply.write_array_header(shards.len());
    for shard in shards.values() {
        reply.write_map_header(2);
        reply.write_bulk("slots");
        reply.write_array_header(shard.ranges.len() * 2);
        for range in &shard.ranges {
            reply.write_integer(range.first.into());
            reply.write_integer(range.last.into());
        }
        reply.write_bulk("nodes");
        reply.write_array_header(shard.endpoints.len());
        for endpoint @ Endpoint { name, role, port, .. } in &shard.endpoints {
            let host = endpoint.get_host();
            reply.write_map_header(7);
            for text in ["id", name, if uses_tls { "tls-port" } else { "port" }] {
                reply.write_bulk(text);
            }
            reply.write_integer((*port).into());
            for text in
                ["ip", host, "endpoint", host, "role", role.get_name(), "replication-offset"]
            {
                reply.write_bulk(text);
            }
            reply.write_integer(REPLICATION_OFFSET);
            reply.write_bulk("health");
            reply.write_bulk(if shard.has_failed { "fail" } else { "online" });
        }
    }
}

fn format_nodes(shards: &BTreeMap<NodeId, Shard>, own_name: &str) -> String {
    let lines = shards.values().flat_map(|shard| {
        shard.endpoints.iter().map(|endpoint| shard.format_line(endpoint, own_name) + "\n")
    });
    lines.collect()
}
