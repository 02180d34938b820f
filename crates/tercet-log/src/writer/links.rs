//! The writer's state per storage node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::outbox::{Entry, Outbox};
use super::request_reports::UnsentReport;
use crate::{DiskMark, NodeId, REPLICA_COUNT, Slot, Time};

/// The replicas on which a slot is attached.
pub(super) type Recipients = [Option<NodeId>; REPLICA_COUNT];

#[derive(Clone, Debug, Default)]
pub(super) struct Link {
    /// `None` while disconnected: nothing is buffered for a replica that is down.
    pub outbox: Option<Outbox>,
    pub slots: BTreeSet<Slot>,
    pub report: UnsentReport,
    pub witnessed_mark: DiskMark,
    /// The boot count in the last mark of the current connection.
    pub connected_boot_count: Option<u64>,
    /// See [`super::Writer::set_min_boot_count`].
    pub min_boot_count: u64,
    pub is_disk_full: bool,
    pub is_clock_slow: bool,
    pub record_limit: Option<u64>,
    /// The driver has been told to send, and has not emptied the outbox yet.
    pub is_scheduled: bool,
    /// When [`super::pacing`] last told the driver to send.
    pub send_time: Time,
    /// See [`super::Writer::set_round_trip`].
    pub round_trip: Option<Duration>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Links {
    pub by_node: BTreeMap<NodeId, Link>,
    pub ready_nodes: Vec<NodeId>,
}

impl Links {
    pub fn get_mut(&mut self, node: NodeId) -> &mut Link {
        self.by_node.entry(node).or_default()
    }

    pub fn get_outbox(&self, node: NodeId) -> Option<&Outbox> {
        self.by_node.get(&node)?.outbox.as_ref()
    }

    /// Tells the driver to send what `node` has queued.
    pub fn schedule_link(&mut self, node: NodeId) {
        let link = self.get_mut(node);
        if link.outbox.is_some() && !std::mem::replace(&mut link.is_scheduled, true) {
            self.ready_nodes.push(node);
        }
    }

    /// Queues records without telling the driver, which [`Self::schedule_records`] does.
    #[inline]
    pub fn defer_records(&mut self, recipients: Recipients, create_entry: impl Fn() -> Entry) {
        for node in recipients.into_iter().flatten() {
            if let Some(outbox) = &mut self.get_mut(node).outbox {
                outbox.push(create_entry());
            }
        }
    }

    /// Does nothing if the records have left with another message.
    pub fn schedule_records(&mut self, node: NodeId, now: Time) {
        let link = self.get_mut(node);
        if link.outbox.as_ref().is_some_and(Outbox::has_records) {
            link.send_time = now;
            self.schedule_link(node);
        }
    }

    pub fn cancel_fragments(&mut self, node: NodeId, slot: Slot) {
        if let Some(outbox) = &mut self.get_mut(node).outbox {
            outbox.cancel_fragments(slot);
        }
    }

    /// Returns whether `node` is connected. A commit LSN does not cause a send by itself; it
    /// travels with the next record or tick.
    #[inline]
    pub fn enqueue(&mut self, node: NodeId, entry: Entry) -> bool {
        let link = self.by_node.entry(node).or_default();
        let Some(outbox) = &mut link.outbox else { return false };
        if !link.is_scheduled && !matches!(entry, Entry::Commit(_)) {
            link.is_scheduled = true;
            self.ready_nodes.push(node);
        }
        outbox.push(entry);
        true
    }

    #[inline]
    pub fn broadcast(&mut self, recipients: Recipients, create_entry: impl Fn() -> Entry) {
        for node in recipients.into_iter().flatten() {
            self.enqueue(node, create_entry());
        }
    }
}
