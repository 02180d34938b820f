//! Keeps one replica of each slot that has the log at a continuous backup's position.
//!
//! A new replica can start from a snapshot, and then lacks the log before it.

use std::time::Duration;

use tercet_log::{NodeId, SlotRange, Time};

use crate::Topology;
use crate::status::BackupStatus;

/// The first report after a join can describe an upload from before it.
const REQUIRED_REPORT_COUNT: u64 = 2;
/// A working backup command reports at least once a minute.
const REPORT_TIMEOUT: Duration = Duration::from_secs(90);

/// The replicas that have joined since the backup's position.
#[derive(Default)]
pub struct UnarchivedJoins {
    /// Each with `report_count` at its switch.
    joins: Vec<(SlotRange, NodeId, u64)>,
    report_count: u64,
    restorable_time_ms: Option<u64>,
    report_deadline: Time,
}

impl UnarchivedJoins {
    pub fn observe_backup(&mut self, topology: &Topology, now: Time) {
        if let Some(status) = BackupStatus::read(topology).filter(|status| status.is_continuous)
            && self.restorable_time_ms != Some(status.restorable_time_ms)
        {
            self.restorable_time_ms = Some(status.restorable_time_ms);
            self.report_count += 1;
            self.report_deadline = now + REPORT_TIMEOUT;
        }
        self.joins.retain(|&(_, _, count)| {
            now < self.report_deadline && self.report_count < count + REQUIRED_REPORT_COUNT
        });
    }

    pub fn record_join(&mut self, range: SlotRange, node: NodeId) {
        self.joins.push((range, node, self.report_count));
    }

    pub fn contains_replica(&self, range: SlotRange, node: NodeId) -> bool {
        self.joins.iter().any(|&(joined, joined_node, _)| {
            joined_node == node && joined.first <= range.last && range.first <= joined.last
        })
    }
}
