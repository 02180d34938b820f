//! Periodic reports from nodes. The controller leader keeps the latest of each in memory.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tercet_log::{DiskMark, Epoch, Incarnation, LEASE_DURATION, NodeId, Slot, SlotRange};

use crate::round_trips::find_quorum_round_trip;
use crate::{CertificateStatus, ReadReplica};

/// A storage node also reports at once when one of its lists changes.
pub const STORAGE_REPORT_INTERVAL: Duration = LEASE_DURATION;
pub const COMPUTE_REPORT_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BRIEF_RANGE_COUNT: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageReport {
    pub mark: DiskMark,
    /// Compute processes that renewed within their silence timeout and echoed a recent grant.
    pub healthy: Vec<(NodeId, Incarnation)>,
    /// Those of `healthy` whose last renewals are missing.
    pub overdue: Vec<(NodeId, Incarnation)>,
    /// Connected compute processes whose lease and silence timeout have expired.
    pub expired: Vec<(NodeId, Incarnation)>,
    /// Compute processes whose lease connection closed recently, before they had expired.
    pub closed: Vec<(NodeId, Incarnation)>,
    /// The reporter just started or was paused, so absence from `healthy` is not evidence.
    pub is_abstaining: bool,
    /// The reporter had no leader until recently, so a partition may just have ended. The
    /// controller client sets this.
    pub has_rejoined: bool,
    pub disk_used_bytes: u64,
    pub disk_total_bytes: u64,
    pub is_disk_full: bool,
    /// A WAL write has been blocked for seconds. The node is recorded as down meanwhile.
    pub is_disk_stalled: bool,
    /// Slots of which the node is a replica but on which it may not vote yet (I9).
    pub stale_slot_count: u32,
    /// Slots that are copying missed records from a peer.
    pub lagging_slot_count: u32,
    pub digest_mismatch_count: u64,
    /// Slots that the node has copied as the learner of a replica change.
    pub learner_ready: Vec<SlotRange>,
    /// Those of the stale slots that only await an owner after a plain restart. A claim counts them.
    pub proven_slot_count: u32,
    /// Some disk operation has been blocked for long. The node still votes if its WAL works.
    pub has_blocked_io: bool,
    /// After a reboot, some slots need a running owner or all three replicas.
    pub is_disk_unconfirmed: bool,
    /// Names this process in `tercet trust-disks`. `None` if that command cannot help it.
    pub boot_id: Option<u64>,
    pub certificates: Vec<CertificateStatus>,
    /// The median of a [`crate::LatencyWindow`].
    pub wal_write_latency: Option<Duration>,
    /// The named readers whose next records the WAL may have.
    pub served_readers: Vec<String>,
    /// How much more data the disk takes before it counts as full.
    pub disk_surplus_bytes: Option<u64>,
    /// No replica in another zone of the slots that the node has or copies has answered its last poll.
    pub is_isolated: bool,
}

impl StorageReport {
    pub fn is_disk_usable(&self) -> bool {
        !self.is_disk_stalled && !self.is_disk_full
    }

    /// A replica that has lost data acknowledges nothing until it is rebuilt.
    pub fn is_writable(&self) -> bool {
        self.is_disk_usable() && self.stale_slot_count == 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotLoad {
    pub slot: Slot,
    pub operations_per_second: u32,
    pub memory_bytes: u64,
}

pub const MAX_REPORTED_KEY_COUNT: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyLoad {
    /// With bytes outside printable ASCII escaped.
    pub key: String,
    pub slot: Slot,
    /// An estimate from samples.
    pub operations_per_second: u32,
    pub memory_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeReport {
    pub thread_count: u32,
    pub used_memory_bytes: u64,
    /// 0 if unlimited.
    pub max_memory_bytes: u64,
    /// Served slots of which some keys are not in memory.
    pub partly_resident_slot_count: u32,
    /// Large keys that the node should hold as a successor, and has not loaded yet.
    pub cold_large_key_count: u32,
    /// Commands that add data are refused.
    pub is_out_of_memory: bool,
    /// Served slots. Those with no operations and no data may be omitted.
    pub slots: Vec<SlotLoad>,
    /// Each has at most [`MAX_REPORTED_KEY_COUNT`] keys, in any order.
    pub hot_keys: Vec<KeyLoad>,
    pub large_keys: Vec<KeyLoad>,
    /// By storage zone, the median round trip of the last lease renewals. Unlike
    /// commit latency, it can be measured on a node that has no writes or no slots.
    pub zone_round_trips: Vec<(String, Duration)>,
    /// The minimum of a [`crate::RoundTripWindow`].
    pub min_quorum_round_trip: Duration,
    /// See [`crate::RoundTripWindow::get_cross_zone_delay`].
    pub cross_zone_delay: Duration,
    /// Requests have been queued on every event loop throughout the last half second, or
    /// [`are_fetches_overloaded`]. Either way the node cannot serve more cold slots.
    pub is_saturated: bool,
    /// The mean time from append to commit since the last report, if there were writes.
    pub commit_latency: Option<Duration>,
    /// The 99th percentile of the same sample.
    pub commit_latency_p99: Option<Duration>,
    /// The wall clock is over a second away from that of a storage quorum, which expiry then uses.
    pub is_clock_skewed: bool,
    /// Served slots whose records have timed out, that have no quorum of attached replicas, or whose
    /// links to all replicas lose read responses. The last also applies to slots of other owners.
    pub stalled_slots: Vec<SlotRange>,
    /// See [`Self::remove_details`]. The leader substitutes the last details that it has, if any.
    pub is_brief: bool,
    /// The release of a slot waits for a command or a record. The node limits that wait.
    pub is_release_delayed: bool,
    pub certificates: Vec<CertificateStatus>,
    /// See [`crate::RoundTripWindow::get_recent_minima`].
    pub min_zone_round_trips: Vec<(String, Duration)>,
    /// The node holds all large keys of the slots whose successor it is.
    pub is_successor_ready: bool,
    /// The hot keys that the node has yet to load before it is ready to get other nodes' slots, as
    /// their successor or the target of their handoff. It always reaches 0 while storage answers.
    pub awaited_hot_key_count: u64,
    /// The node lacks most of the hot keys of its own slots.
    pub is_cold: bool,
    /// For each storage node, the median of a [`crate::LatencyWindow`] of its answers to renewals.
    pub storage_round_trips: Vec<(NodeId, Duration)>,
    /// The node's ports for the primaries whose hot keys it has loaded.
    pub read_replicas: Vec<ReadReplica>,
    /// See [`crate::MAX_REPLICA_READ_LATENCY`].
    pub are_replica_reads_slow: bool,
    /// The highest epoch of the served slots when `slots` was collected, which omits later claims.
    pub last_epoch: Option<Epoch>,
    /// The hot keys that a takeover by this node would need, and that do not fit in its memory.
    pub excess_hot_key_count: u64,
    /// The time in which a new request would have been late in its socket; see [`crate::LateTimeMeter`].
    pub late_time_percent: u8,
    /// A claim waits for the last records of a followed table. The node limits that wait.
    pub is_catching_up: bool,
    /// The time in which it would have been late because the process did not run.
    pub stalled_time_percent: u8,
    /// The most time for which the commands of one slot have executed.
    pub busiest_slot_time_percent: u8,
}

/// Whether storage refuses a fetch for over a twentieth of a node's operations. Fewer refusals follow
/// any large move, and cost less than leaving the slots in a slow zone.
pub fn are_fetches_overloaded(refusals_per_second: f64, slots: &[SlotLoad]) -> bool {
    let rates = slots.iter().map(|load| f64::from(load.operations_per_second));
    20.0 * refusals_per_second > rates.sum()
}

impl ComputeReport {
    /// Omits the statistics of slots and keys, so that the report fits one packet.
    pub fn remove_details(&mut self) {
        (self.slots, self.hot_keys, self.large_keys) = Default::default();
        self.is_brief = true;
        let step = self.stalled_slots.len().div_ceil(MAX_BRIEF_RANGE_COUNT).max(1);
        self.stalled_slots = self.stalled_slots.iter().copied().step_by(step).collect();
    }

    pub fn get_quorum_round_trip(&self) -> Option<Duration> {
        find_quorum_round_trip(&self.zone_round_trips)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_frequent_refusals_of_fetches_are_an_overload() {
        let slots =
            [0, 1].map(|slot| SlotLoad { slot, operations_per_second: 15_000, memory_bytes: 1 });
        let results = [0.0, 1.0, 1000.0, 2000.0].map(|rate| are_fetches_overloaded(rate, &slots));
        assert_eq!(results, [false, false, false, true]);
        assert_eq!([0.0, 1.0].map(|rate| are_fetches_overloaded(rate, &[])), [false, true]);
    }
}
