//! INFO. A field that has no meaning here is omitted, unless clients need it.

use std::fmt::{Display, Write};
use std::sync::atomic::Ordering::Relaxed;

use super::{ServerContext, parse_keyword};
use crate::config::split_address;
use crate::diagnostics::{ProcessUsage, read_cpu_seconds, read_unix_time};
use crate::node::Node;
use crate::pubsub::ChannelKind;
use crate::replica_endpoint::{EndpointRole, REPLICATION_OFFSET};
use crate::replication::read_time;
use crate::statistics::Total;

/// The version whose commands are implemented. Clients select features by it.
pub(super) const REDIS_VERSION: &str = "7.4.0";

/// The title, whether plain INFO includes the section, and its writer.
type Section = (&'static str, bool, fn(&Node, &mut Report));

const SECTIONS: [Section; 13] = [
    ("Server", true, write_server),
    ("Clients", true, write_clients),
    ("Memory", true, write_memory),
    ("Persistence", true, write_persistence),
    ("Stats", true, write_stats),
    ("Replication", true, write_replication),
    ("CPU", true, write_cpu),
    ("Modules", true, |_, _| {}),
    ("Commandstats", false, write_command_stats),
    ("Errorstats", true, write_error_stats),
    ("Latencystats", false, write_latency_stats),
    ("Cluster", true, |_, report| report.add_field("cluster_enabled", 1)),
    ("Keyspace", true, write_keyspace),
];

/// These hold no statistics, and clients read them when they connect.
const HANDSHAKE_SECTIONS: [&str; 5] =
    ["Server", "Persistence", "Replication", "Modules", "Cluster"];

struct Report {
    text: String,
    /// The endpoint that answers.
    role: EndpointRole,
}

impl Report {
    fn add_field(&mut self, name: impl Display, value: impl Display) {
        _ = write!(self.text, "{name}:{value}\r\n");
    }

    fn add_size(&mut self, name: &str, bytes: u64) {
        self.add_field(name, bytes);
        let text = match (bytes.max(1).ilog2() / 10).min(5) {
            0 => format!("{bytes}B"),
            power => {
                let unit = ['K', 'M', 'G', 'T', 'P'][power as usize - 1];
                format!("{:.2}{unit}", bytes as f64 / 1024_f64.powi(power as i32))
            }
        };
        self.add_field(format_args!("{name}_human"), text);
    }
}

fn format_run_id(node: &Node) -> String {
    format!("{:016x}{:024x}", node.ownership.incarnation.0, node.ownership.node_id.0)
}

fn write_server(node: &Node, report: &mut Report) {
    let uptime_seconds = read_time().duration_since(node.start_time).as_secs();
    report.add_field("redis_version", REDIS_VERSION);
    report.add_field("server_name", "tercet");
    report.add_field("tercet_version", env!("CARGO_PKG_VERSION"));
    report.add_field("redis_mode", "cluster");
    report.add_field("os", format_args!("{} {}", std::env::consts::OS, std::env::consts::ARCH));
    report.add_field("arch_bits", usize::BITS);
    report.add_field("process_id", std::process::id());
    report.add_field("run_id", format_run_id(node));
    report.add_field("tcp_port", split_address(&node.config.node.listen).1);
    report.add_field("server_time_usec", read_unix_time().as_micros());
    report.add_field("uptime_in_seconds", uptime_seconds);
    report.add_field("uptime_in_days", uptime_seconds / 86_400);
    report.add_field("event_loops", node.config.thread_count());
    report.add_field("availability_zone", &node.config.node.zone);
}

fn write_clients(node: &Node, report: &mut Report) {
    let clients = node.clients.collect_all();
    let blocked = clients.iter().filter(|client| client.is_blocked());
    let subscribed = clients.iter().filter(|client| client.is_subscribed());
    report.add_field("connected_clients", clients.len());
    report.add_field("maxclients", node.config.max_clients);
    report.add_field("blocked_clients", blocked.count());
    report.add_field("tracking_clients", node.slots.tracking.get_client_count());
    report.add_field("pubsub_clients", subscribed.count());
}

fn write_memory(node: &Node, report: &mut Report) {
    let usage = ProcessUsage::read();
    let libraries = &node.metadata.get_current().libraries;
    report.add_size("used_memory", usage.allocated_bytes);
    report.add_size("used_memory_rss", usage.resident_bytes);
    report.add_size("used_memory_peak", usage.peak_resident_bytes);
    report.add_field("used_memory_dataset", node.slots.sum_table_sizes()[2]);
    report.add_field("mem_clients_normal", node.client_memory.get_used_bytes());
    report.add_field("used_memory_vm_total", node.client_memory.scripts.get_used_bytes());
    report.add_field("used_memory_scripts_eval", node.scripts.cache.get_size_bytes());
    report.add_field("number_of_cached_scripts", node.scripts.cache.get_script_count());
    report.add_field("number_of_functions", libraries.get_function_count());
    report.add_field("number_of_libraries", libraries.get_library_count());
    report.add_size("maxmemory", node.ownership.max_memory_bytes());
    report.add_field("maxmemory_policy", "noeviction");
    let ratio = usage.get_fragmentation_ratio();
    report.add_field("mem_fragmentation_ratio", format_args!("{ratio:.2}"));
    report.add_field("mem_allocator", "jemalloc");
    report.add_field("lazyfree_pending_objects", node.slots.deallocator.get_pending_count());
}

fn write_persistence(_: &Node, report: &mut Report) {
    for name in [
        "loading",
        "async_loading",
        "rdb_changes_since_last_save",
        "rdb_bgsave_in_progress",
        "aof_enabled",
        "aof_rewrite_in_progress",
    ] {
        report.add_field(name, 0);
    }
}

fn write_stats(node: &Node, report: &mut Report) {
    let (statistics, subscriptions) = (&node.statistics, &node.slots.subscriptions);
    report.add_field("instantaneous_ops_per_sec", statistics.commands_per_second.get());
    for (total, name, ..) in Total::DESCRIPTIONS {
        report.add_field(name, statistics.get_total(total));
    }
    report.add_field("offloaded_matches", crate::long_names::get_offloaded_match_count());
    // A key that is evicted from memory stays in the keyspace.
    report.add_field("evicted_keys", 0);
    report.add_field("pubsub_channels", subscriptions.count_channels(ChannelKind::Global));
    report.add_field("pubsub_patterns", subscriptions.count_channels(ChannelKind::Pattern));
    report.add_field("pubsubshard_channels", subscriptions.count_channels(ChannelKind::Shard));
    report.add_field("pubsub_dropped_messages", node.bus.dropped_message_count.load(Relaxed));
    report.add_field("tracking_total_keys", node.slots.tracking.get_key_count());
    report.add_field("tracking_total_items", node.slots.tracking.get_item_count());
    report.add_field("tracking_total_prefixes", node.slots.tracking.count_prefixes());
    let reasons = ["auth", "cmd", "key", "channel"];
    for (reason, count) in reasons.into_iter().zip(node.acl_log.get_denial_counts()) {
        report.add_field(format_args!("acl_access_denied_{reason}"), count);
    }
}

fn write_replication(node: &Node, report: &mut Report) {
    if report.role == EndpointRole::Primary {
        report.add_field("role", "master");
    } else {
        let address = node.find_primary_address(report.role);
        let (host, port) = split_address(&address);
        report.add_field("role", "slave");
        report.add_field("master_host", host);
        report.add_field("master_port", port);
        report.add_field("master_link_status", "up");
        report.add_field("slave_repl_offset", REPLICATION_OFFSET);
    }
    report.add_field("connected_slaves", 0);
    report.add_field("master_replid", format_run_id(node));
    report.add_field("master_repl_offset", REPLICATION_OFFSET);
}

fn write_cpu(_: &Node, report: &mut Report) {
    let [user_seconds, system_seconds] = read_cpu_seconds();
    report.add_field("used_cpu_sys", format_args!("{system_seconds:.6}"));
    report.add_field("used_cpu_user", format_args!("{user_seconds:.6}"));
}

fn write_command_stats(node: &Node, report: &mut Report) {
    for (spec, statistics) in node.statistics.collect_commands() {
        let call_count = statistics.durations.get_count();
        let duration_us = statistics.durations.sum_ns.get() as f64 / 1000.0;
        let value = format!(
            "calls={call_count},usec={duration_us:.0},usec_per_call={:.2},rejected_calls={},\
             failed_calls={}",
            duration_us / call_count.max(1) as f64,
            statistics.rejection_count.get(),
            statistics.failure_count.get(),
        );
        report.add_field(format_args!("cmdstat_{}", spec.name), value);
    }
}

fn write_error_stats(node: &Node, report: &mut Report) {
    for (code, count) in node.statistics.collect_errors() {
        report.add_field(format_args!("errorstat_{code}"), format_args!("count={count}"));
    }
}

fn write_latency_stats(node: &Node, report: &mut Report) {
    let percentiles = &node.metadata.get_current().settings.latency_percentiles;
    if percentiles.is_empty() {
        return;
    }
    for (spec, statistics) in node.statistics.collect_commands() {
        let buckets = statistics.durations.collect_cumulative_buckets();
        let Some(&(_, call_count)) = buckets.last() else { continue };
        let format_percentile = |percentile: &f64| {
            let rank = (percentile / 100.0 * call_count as f64).ceil() as u64;
            let index = buckets.partition_point(|bucket| bucket.1 < rank.min(call_count));
            format!("p{percentile}={}.000", buckets[index].0)
        };
        report.add_field(
            format_args!("latency_percentiles_usec_{}", spec.name),
            Vec::from_iter(percentiles.iter().map(format_percentile)).join(","),
        );
    }
}

fn write_keyspace(node: &Node, report: &mut Report) {
    let [key_count, expiring_count, _] = node.slots.sum_table_sizes();
    if key_count > 0 {
        let deadline_ms = (expiring_count > 0).then(|| node.slots.compute_mean_deadline_ms());
        let deadline_ms = deadline_ms.flatten().unwrap_or(0);
        let ttl_ms = deadline_ms.saturating_sub(read_unix_time().as_millis());
        let value = format!("keys={key_count},expires={expiring_count},avg_ttl={ttl_ms}");
        report.add_field("db0", value);
    }
}

impl ServerContext<'_> {
    pub(super) fn execute_info(&mut self, names: &[&[u8]]) {
        let mut report = Report { text: String::new(), role: self.session.client.endpoints.role };
        // A slot's lease confirms the reply of a transaction or script.
        let has_statistics = !self.session.needs_confirmed_statistics()
            || self.execution.get_slot().is_some()
            || self.node.is_metadata_confirmed(self.session.earlier_arrival);
        for (title, is_default, write_section) in SECTIONS {
            if !has_statistics && !HANDSHAKE_SECTIONS.contains(&title) {
                continue;
            }
            let is_selected_by = |name: &&[u8]| match &*parse_keyword(name) {
                "all" | "everything" => true,
                "default" => is_default,
                name => name.eq_ignore_ascii_case(title),
            };
            if (names.is_empty() && is_default) || names.iter().any(is_selected_by) {
                let separator = if report.text.is_empty() { "" } else { "\r\n" };
                _ = write!(report.text, "{separator}# {title}\r\n");
                write_section(self.node, &mut report);
            }
        }
        self.write_text(report.text);
    }
}
