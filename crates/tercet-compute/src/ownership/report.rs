//! Reports load, memory and latency to the controller and to Prometheus.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_utils::atomic::AtomicCell;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tercet_cluster::{
    COMPUTE_REPORT_INTERVAL, ComputeReport, LateTimeMeter, LatencyWindow,
    ROUND_TRIP_SAMPLE_INTERVAL, RoundTripWindow, SlotLoad, compute_time_percent,
};
use tercet_controller_client::ControllerClient;
use tercet_log::{NodeId, SLOT_COUNT, SlotRange};
use tokio::sync::watch;

use super::drain::ReleaseDelays;
use crate::event_loops::LoopLoad;
use crate::follower_ports::FollowerPorts;
use crate::replication::{Replicator, read_time};
use crate::residency::ResidencyManager;
use crate::slot_store::SlotStore;

const SAMPLES_PER_REPORT: u128 =
    COMPUTE_REPORT_INTERVAL.as_millis() / ROUND_TRIP_SAMPLE_INTERVAL.as_millis();
/// The load rate adapts every 100 ms.
const SAMPLES_PER_ADAPTATION: u128 = 100 / ROUND_TRIP_SAMPLE_INTERVAL.as_millis();
/// How often a node with requests checks that it runs. A stall seems shorter by up to this.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Reporter {
    pub node_id: NodeId,
    pub thread_count: u32,
    pub loop_load: Arc<AtomicCell<LoopLoad>>,
    pub stalled_slots: watch::Receiver<Vec<SlotRange>>,
    pub release_delays: Arc<ReleaseDelays>,
    pub follower_ports: Arc<FollowerPorts>,
    pub controller: ControllerClient,
    pub slots: Arc<dyn SlotStore>,
    pub replicator: Arc<Replicator>,
    pub residency: Arc<ResidencyManager>,
}

impl Reporter {
    pub fn spawn(self, registry: &mut Registry) {
        let commit_duration = Histogram::new(exponential_buckets(0.000_187_5, 2.0, 15));
        let help = "Time from append to commit, for a sample of the records";
        registry.register("commit_duration_seconds", help, commit_duration.clone());
        let served_slots = Gauge::default();
        registry.register("served_slots", "Slots that this node serves", served_slots.clone());
        tokio::spawn(self.run(commit_duration, served_slots));
    }

    async fn run(self, commit_duration: Histogram, served_slots: Gauge) {
        let mut slot_totals = vec![(0, 0); SLOT_COUNT];
        let (mut stalls, mut has_requests) = (LateTimeMeter::new(read_time()), false);
        let mut round_trips = RoundTripWindow::default();
        let mut storage_delays = BTreeMap::new();
        loop {
            let (start, refused_count) = (Instant::now(), self.residency.get_refused_fetch_count());
            let latencies = tokio::select! {
                biased;
                never = measure_stalls(&mut stalls), if has_requests => match never {},
                latencies = self.sample_latencies(&mut round_trips, &mut storage_delays) => latencies,
            };
            let (elapsed, stalled_time_percent) =
                (start.elapsed(), stalls.take_percent(read_time()));
            let (mut slots, mut max_duration_ns) = (Vec::new(), 0);
            let ranges = self.controller.get_topology().slots.project(|placement| {
                Some(placement.advertised_owner.filter(|owner| owner.node == self.node_id)?.epoch)
            });
            let last_epoch = Some(ranges.iter().map(|&(_, epoch)| epoch).max().unwrap_or_default());
            for (range, _) in ranges {
                slots.extend(range.iter().map(|slot| {
                    let statistics = self.slots.get_usage(slot);
                    let (count, duration_ns) = (statistics.operation_count, statistics.duration_ns);
                    let (old_count, old_duration_ns) = std::mem::replace(
                        &mut slot_totals[usize::from(slot)],
                        (count, duration_ns),
                    );
                    max_duration_ns =
                        duration_ns.saturating_sub(old_duration_ns).max(max_duration_ns);
                    let operations_per_second =
                        (count.saturating_sub(old_count) as f64 / elapsed.as_secs_f64()) as u32;
                    SlotLoad { slot, operations_per_second, memory_bytes: statistics.memory_bytes }
                }));
            }
            served_slots.set(slots.len() as i64);
            has_requests = slots.iter().any(|load| load.operations_per_second > 0);
            slots.retain(|load| load.operations_per_second > 0 || load.memory_bytes > 0);

            latencies.iter().for_each(|latency| commit_duration.observe(latency.as_secs_f64()));
            let load_status = self.residency.get_status();
            let refused_count = self.residency.get_refused_fetch_count() - refused_count;
            let is_saturated = self.loop_load.load().is_saturated
                || tercet_cluster::are_fetches_overloaded(
                    refused_count as f64 / elapsed.as_secs_f64(),
                    &slots,
                );
            let [hot_keys, large_keys] = self.slots.get_key_rankings();
            self.controller.send_compute_report(ComputeReport {
                hot_keys,
                large_keys,
                thread_count: self.thread_count,
                used_memory_bytes: self.residency.memory.used_bytes(),
                max_memory_bytes: self.residency.memory.limit_bytes(),
                partly_resident_slot_count: load_status.loading_slot_count,
                cold_large_key_count: load_status.cold_large_key_count,
                is_successor_ready: load_status.cold_large_key_count == 0
                    && load_status.excess_large_key_count == 0,
                awaited_hot_key_count: load_status.awaited_hot_key_count,
                excess_hot_key_count: load_status.excess_hot_key_count,
                is_cold: load_status.is_cold,
                is_catching_up: load_status.is_catching_up,
                is_out_of_memory: self.residency.memory.is_exhausted(),
                slots,
                last_epoch,
                zone_round_trips: self.collect_zone_round_trips(),
                min_zone_round_trips: round_trips.get_recent_minima(),
                min_quorum_round_trip: round_trips.get_minimum(),
                storage_round_trips: (storage_delays.iter())
                    .filter_map(|(&node, window)| Some((node, window.get_median()?)))
                    .collect(),
                cross_zone_delay: round_trips.get_cross_zone_delay(),
                late_time_percent: self.loop_load.load().late_time_percent,
                stalled_time_percent,
                busiest_slot_time_percent: compute_time_percent(
                    Duration::from_nanos(max_duration_ns),
                    elapsed,
                ),
                is_saturated,
                commit_latency: compute_mean(&latencies),
                commit_latency_p99: latencies.get(latencies.len() * 99 / 100).copied(),
                is_clock_skewed: self.replicator.is_clock_skewed(),
                stalled_slots: self.stalled_slots.borrow().clone(),
                is_brief: false,
                is_release_delayed: self.release_delays.is_delayed(),
                read_replicas: self.follower_ports.list_warm_replicas(),
                are_replica_reads_slow: self.follower_ports.are_reads_slow(),
                certificates: self.controller.describe_certificates(),
            });
        }
    }

    /// Returns sorted commit latencies when the next report is due. Meanwhile it adapts the load rate to
    /// their mean.
    async fn sample_latencies(
        &self,
        round_trips: &mut RoundTripWindow,
        storage_delays: &mut BTreeMap<NodeId, LatencyWindow>,
    ) -> Vec<Duration> {
        let was_replica_slow = self.follower_ports.are_reads_slow();
        let (mut latencies, was_release_delayed) = (Vec::new(), self.release_delays.is_delayed());
        for sample_count in 1..=SAMPLES_PER_REPORT {
            tokio::time::sleep(ROUND_TRIP_SAMPLE_INTERVAL).await;
            if sample_count.is_multiple_of(SAMPLES_PER_ADAPTATION) {
                let mut sample = self.replicator.take_commit_latencies();
                let latency = compute_mean(&sample);
                self.residency.adapt_to_latency(latency, self.replicator.collect_response_delays());
                latencies.append(&mut sample);
                if self.replicator.take_slow_commit() {
                    self.residency.request_link_check();
                }
            }
            self.sample_storage_delays(storage_delays);
            if round_trips.add_sample(self.collect_zone_round_trips())
                || (self.follower_ports.are_reads_slow() && !was_replica_slow)
                || (self.release_delays.is_delayed() && !was_release_delayed)
            {
                break;
            }
        }
        latencies.sort_unstable();
        latencies
    }

    fn sample_storage_delays(&self, windows: &mut BTreeMap<NodeId, LatencyWindow>) {
        let mut old_windows = std::mem::take(windows);
        for (node, delay) in self.replicator.collect_response_delays() {
            let window = old_windows.remove(&node);
            let mut window =
                window.unwrap_or_else(|| LatencyWindow::new(ROUND_TRIP_SAMPLE_INTERVAL));
            window.add_sample(Some(delay));
            windows.insert(node, window);
        }
    }

    fn collect_zone_round_trips(&self) -> Vec<(String, Duration)> {
        let topology = self.controller.get_topology();
        topology.compute_zone_round_trips(self.replicator.collect_round_trips())
    }
}

/// Sockets do not show a stall during which every connection awaits a reply.
async fn measure_stalls(meter: &mut LateTimeMeter) -> Infallible {
    loop {
        let deadline = read_time() + STALL_CHECK_INTERVAL;
        tokio::time::sleep(STALL_CHECK_INTERVAL).await;
        meter.record_wait(deadline, read_time());
    }
}

fn compute_mean(latencies: &[Duration]) -> Option<Duration> {
    latencies.iter().sum::<Duration>().checked_div(latencies.len() as u32)
}
