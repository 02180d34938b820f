//! Keeps one replica of each slot that has the log at the position of a continuous backup, and of each
//! named reader.
//!
//! A new replica can start from a snapshot, and then lacks the log before it.

use std::collections::BTreeMap;

use tercet_log::{NodeId, SlotRange, Time};

use super::Round;
use crate::{BackupReports, Placement, ReaderProgress};

struct Join {
    range: SlotRange,
    node: NodeId,
    time: Time,
    /// Of the backup, since the switch.
    report_count: usize,
}

/// The replicas that may have joined since such a position.
#[derive(Default)]
pub struct UnarchivedJoins {
    joins: Vec<Join>,
    reports: BackupReports,
    readers: ReaderProgress<Time>,
    /// As of each storage node's last report, since a partition does not take its log away.
    served_readers: BTreeMap<NodeId, Vec<String>>,
    has_initial_joins: bool,
}

impl UnarchivedJoins {
    pub fn observe_readers(&mut self, round: &Round) {
        let Round { now, topology, liveness, .. } = *round;
        // The previous leader can have just switched any replica.
        if !std::mem::replace(&mut self.has_initial_joins, true) {
            for &node in topology.storage_nodes.keys() {
                self.record_join(SlotRange::ALL, node, now);
            }
            self.reports.observe_topology(topology, now);
        }
        self.served_readers.retain(|node, _| topology.storage_nodes.contains_key(node));
        for &node in topology.storage_nodes.keys() {
            if let Some(report) = liveness.get_storage_report(node) {
                self.served_readers.entry(node).or_default().clone_from(&report.served_readers);
            }
        }
        self.readers.observe_topology(topology, now, now);
        let has_new_report = self.reports.observe_topology(topology, now);
        let reader_start = self.readers.find_start();
        self.joins.retain_mut(|join| {
            join.report_count += usize::from(has_new_report);
            if !self.reports.is_backup_running(now) {
                join.report_count = BackupReports::REQUIRED_COUNT;
            }
            join.is_unarchived() || reader_start.is_some_and(|start| join.time >= start)
        });
    }

    pub fn record_join(&mut self, range: SlotRange, node: NodeId, time: Time) {
        self.joins.push(Join { range, node, time, report_count: 0 });
    }

    /// Whether only `removed` can still give a running continuous backup the log of `range`.
    pub fn is_needed_by_backup(
        &self,
        range: SlotRange,
        placement: &Placement,
        removed: NodeId,
    ) -> bool {
        self.have_others_joined(range, placement, removed, Join::is_unarchived)
    }

    /// The named readers to which only `removed` can still give the log of `range`.
    pub fn list_dependent_readers(
        &self,
        range: SlotRange,
        placement: &Placement,
        removed: NodeId,
        is_removed_down: bool,
    ) -> Vec<String> {
        let served_readers = self.served_readers.get(&removed);
        let readers = self.readers.iter_starts().filter(|&(name, start)| {
            served_readers.map_or(!is_removed_down, |names| names.contains(name))
                && self.have_others_joined(range, placement, removed, |join| join.time >= start)
        });
        readers.map(|(name, _)| name.clone()).collect()
    }

    fn have_others_joined(
        &self,
        range: SlotRange,
        placement: &Placement,
        removed: NodeId,
        is_recent: impl Fn(&Join) -> bool,
    ) -> bool {
        placement.replicas.iter().filter(|&&node| node != removed).all(|&node| {
            self.joins.iter().any(|join| {
                join.node == node
                    && join.range.first <= range.last
                    && range.first <= join.range.last
                    && is_recent(join)
            })
        })
    }
}

impl Join {
    fn is_unarchived(&self) -> bool {
        self.report_count < BackupReports::REQUIRED_COUNT
    }
}
