//! A compute process's reports to the controller.

use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::{
    COMPUTE_REPORT_INTERVAL, ComputeReport, ROUND_TRIP_SAMPLE_INTERVAL, SlotLoad,
};
use tercet_log::LEASE_RENEWAL_INTERVAL;

use super::ComputeProcess;
use crate::context::Context;
use crate::network::Packet;

const TICKS_PER_SAMPLE: u128 =
    ROUND_TRIP_SAMPLE_INTERVAL.as_nanos() / LEASE_RENEWAL_INTERVAL.as_nanos();
const TICKS_PER_REPORT: u128 =
    COMPUTE_REPORT_INTERVAL.as_nanos() / LEASE_RENEWAL_INTERVAL.as_nanos();

impl ComputeProcess {
    /// Call it on each tick. Returns whether a report is due.
    pub(super) fn sample_round_trips(&mut self) -> bool {
        let is_urgent = self.tick_count.is_multiple_of(TICKS_PER_SAMPLE)
            && self.round_trips.add_sample(self.collect_zone_round_trips());
        is_urgent || self.tick_count.is_multiple_of(TICKS_PER_REPORT)
    }

    pub(super) fn send_report(&mut self, context: &mut Context) {
        let load_status = self.get_lifecycle().get_status();
        let shared = self.shared.lock();
        let slots = shared.tables.iter().map(|(&slot, held)| SlotLoad {
            slot,
            operations_per_second: 0,
            memory_bytes: held.table.memory_bytes() as u64,
        });
        let report = ComputeReport {
            max_memory_bytes: shared.memory.limit_bytes,
            partly_resident_slot_count: load_status.loading_slot_count,
            cold_large_key_count: load_status.cold_large_key_count,
            is_successor_ready: load_status.cold_large_key_count == 0
                && load_status.excess_large_key_count == 0,
            awaited_hot_key_count: load_status.awaited_hot_key_count,
            is_cold: load_status.is_cold,
            is_catching_up: load_status.is_catching_up,
            slots: slots.collect(),
            zone_round_trips: self.collect_zone_round_trips(),
            min_zone_round_trips: self.round_trips.get_recent_minima(),
            min_quorum_round_trip: self.round_trips.get_minimum(),
            cross_zone_delay: self.round_trips.get_cross_zone_delay(),
            ..Default::default()
        };
        self.session
            .send(context, Packet::ComputeReport(self.node, self.incarnation, Arc::new(report)));
    }

    fn collect_zone_round_trips(&self) -> Vec<(String, Duration)> {
        let round_trips =
            self.links.iter().filter_map(|(&node, link)| Some((node, link.round_trip?)));
        self.session.topology.compute_zone_round_trips(round_trips)
    }
}
