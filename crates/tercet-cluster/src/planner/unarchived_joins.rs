//! Keeps one replica of each slot that has the log at a continuous backup's position.
//!
//! A new replica can start from a snapshot, and then lacks the log before it.

use tercet_log::{NodeId, SlotRange, Time};

use crate::{BackupReports, Topology};

/// The replicas that may have joined since the backup's position.
#[derive(Default)]
pub struct UnarchivedJoins {
    /// Each with the number of reports since its switch.
    joins: Vec<(SlotRange, NodeId, usize)>,
    reports: BackupReports,
    has_initial_joins: bool,
}

impl UnarchivedJoins {
    pub fn observe_backup(&mut self, topology: &Topology, now: Time) {
        // The previous leader can have just switched any replica.
        if !std::mem::replace(&mut self.has_initial_joins, true) {
            topology.storage_nodes.keys().for_each(|&node| self.record_join(SlotRange::ALL, node));
            self.reports.observe_topology(topology, now);
        }
        let has_new_report = self.reports.observe_topology(topology, now);
        self.joins.retain_mut(|(_, _, report_count)| {
            *report_count += usize::from(has_new_report);
            self.reports.is_backup_running(now) && *report_count < BackupReports::REQUIRED_COUNT
        });
    }

    pub fn record_join(&mut self, range: SlotRange, node: NodeId) {
        self.joins.push((range, node, 0));
    }

    pub fn contains_replica(&self, range: SlotRange, node: NodeId) -> bool {
        self.joins.iter().any(|&(joined, joined_node, _)| {
            joined_node == node && joined.first <= range.last && range.first <= joined.last
        })
    }
}
