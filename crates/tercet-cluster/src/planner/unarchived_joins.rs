//! Keeps one replica of each slot that has the log at the position of a continuous backup, and of each
//! named reader.
//!
//! A new replica can start from a snapshot, and then lacks the log before it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, BufMut, Bytes};
use tercet_log::{NodeId, SlotRange, Time};

use super::Round;
use crate::{BackupReports, Placement, ReaderProgress};

/// The joins that a named reader has not passed, for the next leader. Each is a node and the first and last slot.
const JOINS_KEY: &str = "cluster/replica-joins";

struct Join {
    range: SlotRange,
    node: NodeId,
    /// `None` if it is only assumed, for a backup.
    time: Option<Time>,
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
        if !std::mem::replace(&mut self.has_initial_joins, true) {
            // The previous leader can have just switched any replica. A running backup soon passes that.
            for &node in topology.storage_nodes.keys() {
                self.joins.push(Join { range: SlotRange::ALL, node, time: None, report_count: 0 });
            }
            let mut stored = topology.metadata.get(JOINS_KEY).map_or(&[][..], |entry| &entry.value);
            while let (Ok(node), Ok(first), Ok(last)) =
                (stored.try_get_u32(), stored.try_get_u16(), stored.try_get_u16())
            {
                self.record_join(SlotRange::new(first, last), NodeId(node), now);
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
            join.is_unarchived() || join.is_after(reader_start)
        });
    }

    pub fn record_join(&mut self, range: SlotRange, node: NodeId, time: Time) {
        self.joins.push(Join { range, node, time: Some(time), report_count: 0 });
    }

    /// Must precede the switches of the round.
    pub fn store_joins(&self, round: &mut Round) {
        let reader_start = self.readers.find_start();
        let joins = self.joins.iter().filter(|join| join.is_after(reader_start));
        let mut value = Vec::new();
        for (node, first, last) in
            BTreeSet::from_iter(joins.map(|join| (join.node, join.range.first, join.range.last)))
        {
            value.put_u32(node.0);
            value.put_u16(first);
            value.put_u16(last);
        }
        round.set_metadata(JOINS_KEY.to_owned(), (!value.is_empty()).then(|| Bytes::from(value)));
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
    ) -> Vec<String> {
        // A node that has not reported to this leader may have the log of any reader.
        let served_readers = self.served_readers.get(&removed);
        let readers = self.readers.iter_starts().filter(|&(name, start)| {
            served_readers.is_none_or(|names| names.contains(name))
                && self.have_others_joined(range, placement, removed, |join| {
                    join.is_after(Some(start))
                })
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
    fn is_after(&self, reader_start: Option<Time>) -> bool {
        reader_start.is_some() && self.time >= reader_start
    }

    fn is_unarchived(&self) -> bool {
        self.report_count < BackupReports::REQUIRED_COUNT
    }
}
