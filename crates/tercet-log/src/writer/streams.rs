//! Opens and ends the slots' record streams, as connections come and go and replicas reject them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::outbox::{Entry, Outbox};
use super::{Event, SlotStatus, Writer};
use crate::message::{Rejection, RejectionReason, SlotProgress};
use crate::{DiskMark, NodeId, RecordBatch, Slot, Time};

/// The delay before repeating a rejected request that the slot's service depends on.
const URGENT_RETRY_DELAY: Duration = Duration::from_millis(20);
pub(super) const BACKGROUND_RETRY_DELAY: Duration = Duration::from_millis(250);

impl Writer {
    pub fn handle_connected(&mut self, node: NodeId) {
        self.handle_greeting(node, false);
    }

    /// Starts a connection whose first message was `DiskFull(is_disk_full)`.
    pub fn handle_greeting(&mut self, node: NodeId, is_disk_full: bool) {
        self.handle_disconnected(node);
        let link = self.links.get_mut(node);
        (link.outbox, link.is_disk_full, link.record_limit) =
            (Some(Outbox::default()), is_disk_full, None);
        link.report.record_loss();
        let slots = Vec::from_iter(link.slots.iter().copied());
        self.open_streams(node, slots);
    }

    pub fn handle_disconnected(&mut self, node: NodeId) {
        let link = self.links.get_mut(node);
        if link.outbox.take().is_none() {
            return;
        }
        (link.is_disk_full, link.is_scheduled, link.connected_boot_count) = (false, false, None);
        for slot in link.slots.clone() {
            self.detach(node, slot);
        }
        self.retries.retain(|&(_, retry_node, _)| retry_node != node);
    }

    /// Ignores the processes of `node` that have a lower boot count. The driver passes the value of
    /// each topology before the claims that the topology causes, and that of each connection before
    /// its greeting.
    ///
    /// That suffices for a claim: a later boot restores the claim's promise from the controller, so it
    /// acknowledges nothing of an earlier epoch.
    pub fn set_min_boot_count(&mut self, node: NodeId, boot_count: u64) {
        let link = self.links.get_mut(node);
        link.min_boot_count = link.min_boot_count.max(boot_count);
        self.disconnect_superseded_process(node);
    }

    pub(super) fn handle_mark(&mut self, node: NodeId, mark: DiskMark) {
        let link = self.links.get_mut(node);
        if link.outbox.is_some() {
            link.witnessed_mark = link.witnessed_mark.max(mark);
            if link.connected_boot_count.replace(mark.boot_count).is_none() {
                self.disconnect_superseded_process(node);
            }
        }
    }

    fn disconnect_superseded_process(&mut self, node: NodeId) {
        let link = self.links.get_mut(node);
        if link.connected_boot_count.is_some_and(|boot_count| boot_count < link.min_boot_count) {
            self.handle_disconnected(node);
            self.events.push_back(Event::Disconnect(node));
        }
    }

    pub(super) fn handle_rejection(&mut self, node: NodeId, rejection: Rejection, now: Time) {
        let Rejection { slot, epoch, reason } = rejection;
        if self.slots.find(slot, epoch).is_none() {
            return;
        }
        match reason {
            RejectionReason::StaleEpoch { .. } => {
                self.remove(slot);
                let status = SlotStatus::Fenced;
                self.events.push_back(Event::StatusChanged { slot, epoch, status });
            }
            RejectionReason::Unavailable => {
                self.detach(node, slot);
                let is_available = self.status(slot) == Some(SlotStatus::Available);
                let delay = if is_available { BACKGROUND_RETRY_DELAY } else { URGENT_RETRY_DELAY };
                self.retries.insert((now + delay, node, slot));
            }
        }
    }

    pub(super) fn open_streams_by_node(&mut self, streams: Vec<(NodeId, Slot)>) {
        let mut slots_by_node = BTreeMap::<NodeId, Vec<Slot>>::new();
        for (node, slot) in streams {
            slots_by_node.entry(node).or_default().push(slot);
        }
        for (node, slots) in slots_by_node {
            self.open_streams(node, slots);
        }
    }

    /// All attachments precede all records, so that each kind forms one message.
    fn open_streams(&mut self, node: NodeId, mut slots: Vec<Slot>) {
        slots.retain(|&slot| {
            self.slots.get_mut(slot).is_some_and(|writer| writer.open_stream(node, &mut self.links))
        });
        for slot in slots {
            let writer = self.slots.get(slot).expect("the slot was just attached");
            for record in &writer.tail {
                self.links.enqueue(node, Entry::Records(RecordBatch(record.clone())));
            }
            if writer.commit_lsn > 0 {
                let progress = SlotProgress { slot, epoch: writer.epoch, lsn: writer.commit_lsn };
                self.links.enqueue(node, Entry::Commit(progress));
            }
            self.report_status(slot);
        }
    }

    pub(super) fn detach(&mut self, node: NodeId, slot: Slot) {
        let Some(writer) = self.slots.get_mut(slot) else { return };
        writer.witnesses.retain(|witnessed| witnessed.node != node);
        if let Some(replica) = writer.find_replica(node) {
            // The replica may return with a rolled-back disk, and then catches up only to the
            // commit LSN, so its earlier acknowledgements must not commit anything more.
            (replica.is_attached, replica.durable_lsn) = (false, 0);
            replica.was_detached = true;
            self.links.cancel_fragments(node, slot);
            self.report_status(slot);
        }
    }
}
