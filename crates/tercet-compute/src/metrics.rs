//! The front end's Prometheus metrics, read from the per-thread counters at each scrape.

use std::fmt;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tercet_log::{QUORUM_SIZE, SLOT_COUNT};

use crate::clients::BlockState;
use crate::diagnostics::{ProcessUsage, read_cpu_seconds};
use crate::event_loops::get_polling_time;
use crate::node::Node;
use crate::statistics::{DurationHistogram, RequestPhase, Total};

/// Above the longest silence timeout, after which the node would lose its slots.
const MAX_READY_RENEWAL_DELAY: Duration = Duration::from_secs(2);

struct NodeCollector(&'static Node);

pub(crate) fn register_collector(node: &'static Node, registry: &mut Registry) {
    registry.register_collector(Box::new(NodeCollector(node)));
}

/// A node is ready while it accepts connections, reaches storage in two zones and can route every
/// slot. It needs no controller, or their outage would take every node out of its load balancer.
pub(crate) fn check_readiness(node: &Node, is_isolated: bool) -> Result<(), String> {
    if is_isolated {
        return Err("no storage node or controller answers".to_owned());
    }
    let topology = node.controller.get_topology();
    let mut delays = node.ownership.replicator.collect_response_delays();
    delays.retain(|&(_, delay)| delay < MAX_READY_RENEWAL_DELAY);
    let zone_count = topology.compute_zone_round_trips(delays).len();
    let ranges = topology.get_advertised_ranges();
    match ranges.iter().map(|(range, _)| range.slot_count()).sum() {
        SLOT_COUNT if zone_count >= QUORUM_SIZE => Ok(()),
        SLOT_COUNT => Err(format!("storage answers in {zone_count} zones, expected {QUORUM_SIZE}")),
        slot_count => Err(format!("{slot_count} of {SLOT_COUNT} slots have an owner")),
    }
}

impl fmt::Debug for NodeCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("NodeCollector")
    }
}

impl Collector for NodeCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        encode_totals(self.0, &mut encoder)?;
        encode_requests(self.0, &mut encoder)?;
        encode_commands(self.0, &mut encoder)
    }
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

fn encode_totals(node: &Node, encoder: &mut DescriptorEncoder) -> fmt::Result {
    for (total, _, name, help) in Total::DESCRIPTIONS {
        encode_metric(encoder, name, help, ConstCounter::new(node.statistics.get_total(total)))?;
    }
    let dropped = ConstCounter::new(node.bus.dropped_message_count.load(Relaxed));
    encode_metric(encoder, "pubsub_dropped_messages", "Messages not sent to a peer", dropped)?;
    let forwarded = ConstCounter::new(node.tunnels.forwarded_command_count.load(Relaxed));
    encode_metric(encoder, "forwarded_commands", "Commands sent on to their owner", forwarded)?;
    let usage = ProcessUsage::read();
    let cpu_seconds = ConstCounter::new(read_cpu_seconds().iter().sum::<f64>());
    encode_metric(encoder, "cpu_seconds", "User and system CPU time", cpu_seconds)?;
    let polling_seconds = ConstCounter::new(get_polling_time().as_secs_f64());
    encode_metric(encoder, "polling_seconds", "CPU time that an idle loop used", polling_seconds)?;

    let [key_count, expiring_key_count, dataset_bytes] = node.slots.sum_table_sizes();
    let clients = node.clients.collect_all();
    let blocked = clients.iter().filter(|client| client.block_state.load() == BlockState::Blocked);
    let complete_time_ms = node.metadata.standby.find_complete_time_ms();
    let is_clock_held = node.metadata.get_current().settings.max_clock_ms != u64::MAX;
    let max_memory_bytes = node.ownership.max_memory_bytes();
    let active_count = node.ownership.replicator.get_active_loop_count();
    for (name, help, value) in [
        ("import_clock_held", "Whether import-clock-ms is set", is_clock_held.into()),
        ("standby_following", "1 if the cluster is a standby", complete_time_ms.is_some().into()),
        (
            "standby_complete_timestamp_seconds",
            "Time until which the standby has all writes; current only on the owner of slot 0",
            complete_time_ms.unwrap_or(0) / 1000,
        ),
        ("connected_clients", "Open client connections", clients.len() as u64),
        ("max_clients", "The limit on client connections", node.config.max_clients as u64),
        ("active_event_loops", "Event loops that the present load needs", active_count as u64),
        ("blocked_clients", "Clients in a blocking command", blocked.count() as u64),
        ("keys", "Keys in this node's slots", key_count),
        ("expiring_keys", "Keys with a deadline", expiring_key_count),
        ("dataset_bytes", "Memory used by keys and values", dataset_bytes),
        ("max_memory_bytes", "The limit on keys and values in memory", max_memory_bytes),
        ("process_resident_bytes", "Resident memory of the process", usage.resident_bytes),
    ] {
        encode_metric(encoder, name, help, ConstGauge::new(value as i64))?;
    }
    Ok(())
}

/// See [`DurationHistogram::merge_buckets`] for `powers`.
fn encode_histogram(
    mut encoder: MetricEncoder,
    histogram: &DurationHistogram,
    powers: impl Iterator<Item = usize>,
) -> fmt::Result {
    let (sum, buckets) = (histogram.sum_ns.get() as f64 / 1e9, histogram.merge_buckets(powers));
    encoder.encode_histogram::<NoLabelSet>(sum, histogram.get_count(), &buckets, None)
}

fn encode_requests(node: &Node, encoder: &mut DescriptorEncoder) -> fmt::Result {
    // From 32 microseconds to 8 seconds.
    let (requests, powers) = (node.statistics.collect_requests(), 5..=23);
    let (name, help) = ("request_duration_seconds", "Time from a request's arrival to its reply");
    let metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    encode_histogram(metric, &requests.totals, powers.clone())?;
    let (name, help) = ("request_phase_seconds", "The parts of a request's duration");
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    for (name, histogram) in RequestPhase::NAMES.into_iter().zip(&requests.phases) {
        encode_histogram(family.encode_family(&[("phase", name)])?, histogram, powers.clone())?;
    }
    Ok(())
}

fn encode_commands(node: &Node, encoder: &mut DescriptorEncoder) -> fmt::Result {
    let (name, help) = ("command_duration_seconds", "Execution time, without the wait for commit");
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    for (spec, statistics) in node.statistics.collect_commands() {
        // Powers of 4 from 2 microseconds, to limit the number of time series.
        let (labels, powers) = ([("command", spec.name)], (1..=27).step_by(2));
        encode_histogram(family.encode_family(&labels)?, &statistics.durations, powers)?;
    }
    let mut family =
        encoder.encode_descriptor("errors", "Error replies by code", None, MetricType::Counter)?;
    for (code, count) in node.statistics.collect_public_errors() {
        ConstCounter::new(count).encode(family.encode_family(&[("code", code)])?)?;
    }
    Ok(())
}
