//! The CLUSTER subcommands and ROLE.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_commands::{CommandError, CommandResult, ServerCommand};
use tercet_log::{NodeId, SLOT_COUNT, SlotRange};

use super::keyspace::parse_slot;
use super::{Origin, ServerContext, parse_integer, parse_keyword, quote_argument};
use crate::config::split_address;
use crate::map_reload::find_map_delay;
use crate::replica_endpoint::{EndpointRole, REPLICATION_OFFSET};
use crate::replication::read_time;
use crate::shards::{Shard, collect_shards, format_node_name};

/// Below the shortest default timeout of a client (250 ms).
const HANDOFF_TIMEOUT: Duration = Duration::from_millis(100);
const SLOT_METRIC_NAMES: [&str; 4] =
    ["key-count", "cpu-usec", "network-bytes-in", "network-bytes-out"];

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
    pub(super) async fn write_topology_reply(&mut self, command: ServerCommand) {
        let arrival = read_time();
        // The two nodes of a handoff redirect before the others learn its end. Some clients ignore
        // the address in MOVED, and would use up their retries on the old map.
        if self.origin == Origin::Client {
            let mut topologies = self.node.controller.watch_topology();
            let is_settled = topologies.wait_for(|topology| {
                let mut placements = topology.slots.ranges().iter().map(|range| &range.1);
                placements.all(|placement| placement.is_claimed() || placement.handoff.is_none())
            });
            _ = tokio::time::timeout(HANDOFF_TIMEOUT, is_settled).await;
        }
        let (node, protocol) = (self.node, self.reply.protocol);
        let role = self.session.client.endpoints.role;
        let uses_tls = node.config.tls_key.is_some();
        let reply = loop {
            let reply = node.topology_replies.get_reply(
                || node.get_routing_topology(),
                &node.ownership,
                uses_tls,
                command,
                protocol,
                role,
            );
            match find_map_delay(node, self.session.client.get_profile(), arrival) {
                Some(delay) if self.origin == Origin::Client => tokio::time::sleep(delay).await,
                _ => break reply,
            }
        };
        self.reply.write_raw(&reply);
    }

    pub(super) fn execute_cluster_info(&mut self) {
        let (shards, own_id) = (self.collect_shards(), self.node.ownership.node_id);
        let ranges = shards.values().flat_map(|shard| &shard.ranges);
        let slot_count: usize = ranges.map(|range| range.slot_count()).sum();
        self.write_text(format!(
            "cluster_state:{}\r\ncluster_slots_assigned:{slot_count}\r\n\
             cluster_slots_ok:{slot_count}\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:0\r\n\
             cluster_known_nodes:{}\r\ncluster_size:{}\r\ncluster_current_epoch:{}\r\n\
             cluster_my_epoch:{}\r\n",
            if slot_count == SLOT_COUNT { "ok" } else { "fail" },
            shards.values().map(|shard| shard.endpoints.len()).sum::<usize>(),
            shards.values().filter(|shard| !shard.ranges.is_empty()).count(),
            shards.values().map(|shard| shard.epoch).max().unwrap_or_default(),
            shards.get(&own_id).map(|shard| shard.epoch).unwrap_or_default(),
        ));
    }

    pub(super) fn execute_cluster_myid(&mut self, role: EndpointRole) {
        self.reply.write_bulk(self.format_own_name(role));
    }

    pub(super) fn execute_cluster_myshardid(&mut self) {
        let topology = self.node.controller.get_topology();
        let id = self.node.find_primary(self.session.client.endpoints.role);
        self.reply.write_bulk(format_node_name(&topology, id, EndpointRole::Primary));
    }

    pub(super) fn execute_cluster_replicas(&mut self, name: &[u8]) -> CommandResult {
        let shard = self.find_shard(name)?;
        if shard.endpoints[0].name.as_bytes() != name {
            return Err("The specified node is not a master".into());
        }
        let own_name = self.format_own_name(self.session.client.endpoints.role);
        let replicas = shard.endpoints[1..].iter();
        self.reply.write_bulk_array(replicas.map(|replica| shard.format_line(replica, &own_name)));
        Ok(())
    }

    pub(super) fn execute_cluster_count_failure_reports(&mut self, name: &[u8]) -> CommandResult {
        self.find_shard(name)?;
        self.reply.write_count(0);
        Ok(())
    }

    pub(super) fn execute_role(&mut self) {
        if self.session.client.endpoints.role == EndpointRole::Primary {
            self.reply.write_array_header(3);
            self.reply.write_bulk("master");
            self.reply.write_integer(REPLICATION_OFFSET);
            return self.reply.write_array_header(0);
        }
        let address = self.node.find_primary_address(self.session.client.endpoints.role);
        let (host, port) = split_address(&address);
        self.reply.write_array_header(5);
        self.reply.write_bulk("slave");
        self.reply.write_bulk(host);
        self.reply.write_integer(port.into());
        self.reply.write_bulk("connected");
        self.reply.write_integer(REPLICATION_OFFSET);
    }

    fn format_own_name(&self, role: EndpointRole) -> String {
        format_node_name(&self.node.controller.get_topology(), self.node.ownership.node_id, role)
    }

    fn collect_shards(&self) -> BTreeMap<NodeId, Shard> {
        let topology = self.node.get_routing_topology();
        collect_shards(&topology, &topology.get_advertised_ranges(), self.node.ownership.node_id)
    }

    fn find_shard(&self, name: &[u8]) -> CommandResult<Shard> {
        let mut shards = self.collect_shards().into_values();
        shards
            .find(|shard| shard.endpoints.iter().any(|endpoint| endpoint.name.as_bytes() == name))
            .ok_or_else(|| format!("Unknown node {}", quote_argument(name)).into())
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
