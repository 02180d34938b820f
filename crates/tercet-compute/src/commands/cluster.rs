//! The CLUSTER subcommands. Each compute node appears as a primary without replicas.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;
use std::sync::Arc;

use parking_lot::Mutex;
use tercet_cluster::{ComputeNode, Topology};
use tercet_commands::{CommandError, CommandResult, ServerCommand};
use tercet_log::{Epoch, NodeId, SLOT_COUNT, Slot, SlotRange};
use tercet_resp::{Protocol, ReplyWriter};

use super::keyspace::parse_slot;
use super::{ServerContext, parse_integer, parse_keyword, quote_argument};
use crate::node::{Node, split_address};

const SLOT_METRIC_NAMES: [&str; 4] =
    ["key-count", "cpu-usec", "network-bytes-in", "network-bytes-out"];

/// Encoded replies for one version of the topology. Every client asks at once after a failover.
#[derive(Default)]
pub(crate) struct TopologyReplies(Mutex<CachedReplies>);

#[derive(Default)]
struct CachedReplies {
    topology_version: u64,
    unadvertised_slots: Vec<Slot>,
    replies: HashMap<(ServerCommand, Protocol), Arc<Vec<u8>>>,
}

impl TopologyReplies {
    fn get_reply(&self, node: &Node, command: ServerCommand, protocol: Protocol) -> Arc<Vec<u8>> {
        let mut cache = self.0.lock();
        let topology = node.controller.get_topology();
        let unadvertised_slots = find_unadvertised_slots(node, &topology);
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
            let (own_id, uses_tls) = (node.ownership.node_id, node.config.tls_key.is_some());
            let ranges = collect_ranges(&topology, &unadvertised_slots);
            let shards = collect_shards(&topology, &ranges, own_id);
            match command {
                ServerCommand::ClusterSlots => write_slots(&topology, &ranges, reply),
                ServerCommand::ClusterShards => write_shards(&shards, uses_tls, reply),
                _ => reply.write_verbatim(b"txt", format_nodes(&shards, own_id)),
            }
            Arc::new(encoded)
        };
        cache.replies.entry((command, protocol)).or_insert_with(encode_reply).clone()
    }
}

/// Slots that their assigned owner is known to serve. If this node is cut off from the controllers
/// before it sees them advertised, clients are still redirected there, so its own map must agree.
fn find_unadvertised_slots(node: &Node, topology: &Topology) -> Vec<Slot> {
    let claims = topology.slots.ranges().iter().filter(|(_, placement)| !placement.is_claimed());
    let served_slots = claims.flat_map(|(range, placement)| {
        range.iter().filter(|&slot| {
            node.ownership.served_epochs.find_owner(slot, placement) != placement.advertised_owner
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

struct Shard {
    /// Redis's 40-digit node ID.
    name: String,
    node: Arc<ComputeNode>,
    ranges: Vec<SlotRange>,
    epoch: Epoch,
}

fn format_node_name(topology: &Topology, node: NodeId) -> String {
    format!("{:08x}{}{:016x}", node.0, topology.cluster_id, node.0)
}

/// The nodes that are up or advertised. A failed owner stays listed, and healthy, until its slots
/// are served elsewhere, because some clients refuse to start if a slot has no owner.
fn collect_shards(
    topology: &Topology,
    ranges: &[(SlotRange, NodeId)],
    own_id: NodeId,
) -> BTreeMap<NodeId, Shard> {
    let mut shards = BTreeMap::new();
    for (&id, node) in &topology.compute_nodes {
        let name = format_node_name(topology, id);
        shards.insert(id, Shard { name, node: node.clone(), ranges: Vec::new(), epoch: Epoch(0) });
    }
    for &(range, id) in ranges {
        shards.entry(id).and_modify(|shard| shard.ranges.push(range));
    }
    for owner in topology.slots.ranges().iter().filter_map(|range| range.1.advertised_owner) {
        shards.entry(owner.node).and_modify(|shard| shard.epoch = shard.epoch.max(owner.epoch));
    }
    shards.retain(|&id, shard| id == own_id || !shard.node.is_down || !shard.ranges.is_empty());
    shards
}

fn write_slots(topology: &Topology, ranges: &[(SlotRange, NodeId)], reply: &mut ReplyWriter) {
    reply.write_array_header(ranges.len());
    for &(range, id) in ranges {
        let (host, port) = split_address(&topology.compute_nodes[&id].address);
        reply.write_array_header(3);
        reply.write_integer(range.first.into());
        reply.write_integer(range.last.into());
        reply.write_array_header(4);
        reply.write_bulk(host);
        reply.write_integer(port.into());
        reply.write_bulk(format_node_name(topology, id));
        reply.write_map_header(0);
    }
}

fn write_shards(shards: &BTreeMap<NodeId, Shard>, uses_tls: bool, reply: &mut ReplyWriter) {
    reply.write_array_header(shards.len());
    for shard in shards.values() {
        let (host, port) = split_address(&shard.node.address);
        reply.write_map_header(2);
        reply.write_bulk("slots");
        reply.write_array_header(shard.ranges.len() * 2);
        for range in &shard.ranges {
            reply.write_integer(range.first.into());
            reply.write_integer(range.last.into());
        }
        reply.write_bulk("nodes");
        reply.write_array_header(1);
        reply.write_map_header(7);
        for text in ["id", &shard.name, if uses_tls { "tls-port" } else { "port" }] {
            reply.write_bulk(text);
        }
        reply.write_integer(port.into());
        for text in ["ip", host, "endpoint", host, "role", "master", "replication-offset"] {
            reply.write_bulk(text);
        }
        reply.write_integer(0);
        reply.write_bulk("health");
        reply.write_bulk("online");
    }
}

fn format_nodes(shards: &BTreeMap<NodeId, Shard>, own_id: NodeId) -> String {
    let mut text = String::new();
    for (&id, Shard { name, node, ranges, epoch }) in shards {
        let (host, port) = split_address(&node.address);
        let bus_port = split_address(&node.bus_address).1;
        let flags = if id == own_id { "myself,master" } else { "master" };
        _ = write!(text, "{name} {host}:{port}@{bus_port} {flags} - 0 0 {epoch} connected");
        ranges.iter().for_each(|range| _ = write!(text, " {range}"));
        text.push('\n');
    }
    text
}

/// The metric, the limit and whether the order is descending.
fn parse_slot_order(metric: &[u8], options: &[&[u8]]) -> CommandResult<(usize, usize, bool)> {
    let metric_index = (SLOT_METRIC_NAMES.iter().position(|name| *name == parse_keyword(metric)))
        .ok_or("Unrecognized sort metric for ORDERBY.")?;
    let (mut limit, mut is_descending) = (None, None);
    let mut options = options.iter();
    while let Some(option) = options.next() {
        let is_repeated = match &*parse_keyword(option) {
            "limit" => match parse_integer(options.next().ok_or(CommandError::Syntax)?) {
                Ok(value @ 1..=16_384) => limit.replace(value as usize).is_some(),
                _ => Err("Limit has to lie in between 1 and 16384 (maximum number of slots).")?,
            },
            order @ ("asc" | "desc") => is_descending.replace(order == "desc").is_some(),
            _ => return Err(CommandError::Syntax),
        };
        if is_repeated {
            return Err("Multiple filters of the same type are disallowed.".into());
        }
    }
    Ok((metric_index, limit.unwrap_or(16), is_descending.unwrap_or(true)))
}

fn parse_slot_range(first: &[u8], last: &[u8]) -> CommandResult<SlotRange> {
    let parse = |slot| parse_slot(slot).ok().flatten().ok_or("Invalid or out of range slot");
    let (first, last) = (parse(first)?, parse(last)?);
    SlotRange::try_from((first, last)).map_err(|_| {
        format!("Start slot number {first} is greater than end slot number {last}").into()
    })
}

impl ServerContext<'_> {
    pub(super) fn write_topology_reply(&mut self, command: ServerCommand) {
        let (node, protocol) = (self.node, self.reply.protocol);
        self.reply.write_raw(&node.topology_replies.get_reply(node, command, protocol));
    }

    pub(super) fn execute_cluster_info(&mut self) {
        let (topology, own_id) = (self.node.controller.get_topology(), self.node.ownership.node_id);
        let shards = collect_shards(&topology, &topology.get_advertised_ranges(), own_id);
        let ranges = shards.values().flat_map(|shard| &shard.ranges);
        let slot_count: usize = ranges.map(|range| range.slot_count()).sum();
        self.write_text(format!(
            "cluster_state:{}\r\ncluster_slots_assigned:{slot_count}\r\n\
             cluster_slots_ok:{slot_count}\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:0\r\n\
             cluster_known_nodes:{}\r\ncluster_size:{}\r\ncluster_current_epoch:{}\r\n\
             cluster_my_epoch:{}\r\n",
            if slot_count == SLOT_COUNT { "ok" } else { "fail" },
            shards.len(),
            shards.values().filter(|shard| !shard.ranges.is_empty()).count(),
            shards.values().map(|shard| shard.epoch).max().unwrap_or_default(),
            shards.get(&own_id).map(|shard| shard.epoch).unwrap_or_default(),
        ));
    }

    pub(super) fn execute_cluster_myid(&mut self) {
        let topology = self.node.controller.get_topology();
        self.reply.write_bulk(format_node_name(&topology, self.node.ownership.node_id));
    }

    pub(super) fn write_for_known_node(&mut self, name: &[u8], encoded: &[u8]) -> CommandResult {
        let topology = self.node.controller.get_topology();
        let mut ids = topology.compute_nodes.keys();
        if !ids.any(|&id| format_node_name(&topology, id).as_bytes() == name) {
            return Err(format!("Unknown node {}", quote_argument(name)).into());
        }
        self.reply.write_raw(encoded);
        Ok(())
    }

    pub(super) fn execute_cluster_slot_stats(&mut self, arguments: &[&[u8]]) -> CommandResult {
        let (range, order) = match (&*parse_keyword(arguments[2]), &arguments[3..]) {
            ("slotsrange", [first, last]) => (parse_slot_range(first, last)?, None),
            ("orderby", [metric, options @ ..]) => {
                (SlotRange::ALL, Some(parse_slot_order(metric, options)?))
            }
            _ => return Err(CommandError::from_subcommand_syntax(arguments)),
        };
        let slots = &self.node.slots;
        let read_metrics = |slot| {
            let statistics = slots.get_statistics(slot);
            let metrics = [
                statistics.key_count.get(),
                statistics.duration_ns.get() / 1000,
                statistics.input_bytes.get(),
                statistics.output_bytes.get(),
            ];
            (slot, metrics.map(|value| value as i64))
        };
        let served_slots = range.iter().filter(|&slot| slots.is_served(slot));
        let mut rows: Vec<_> = served_slots.map(read_metrics).collect();
        if let Some((metric_index, limit, is_descending)) = order {
            rows.sort_by_key(|row| row.1[metric_index] * if is_descending { -1 } else { 1 });
            rows.truncate(limit);
        }
        self.reply.write_array_header(rows.len());
        for (slot, metrics) in rows {
            self.reply.write_array_header(2);
            self.reply.write_integer(slot.into());
            self.reply.write_map_header(metrics.len());
            for (name, value) in SLOT_METRIC_NAMES.into_iter().zip(metrics) {
                self.reply.write_bulk(name);
                self.reply.write_integer(value);
            }
        }
        Ok(())
    }
}
