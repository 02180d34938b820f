//! The state of the notices by which compute nodes warn each other of clients' retries.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tercet_log::{NodeId, SLOT_COUNT, Slot, Time};
use tercet_pipeline::IntermediarySlots;
use tokio::sync::{Notify, watch};

use crate::replication::read_time;

#[derive(Default)]
pub(crate) struct RetryNotices {
    /// With whether a task is watching that node.
    pub intermediaries: Mutex<BTreeMap<NodeId, (IntermediarySlots, bool)>>,
    pub has_new_intermediary: Notify,
    /// For each slot, when its last report was sent, and whether that has ended.
    pub scatter_reports: Mutex<BTreeMap<Slot, (Time, bool)>>,
    pub has_exited: watch::Sender<bool>,
}

impl RetryNotices {
    /// See [`IntermediarySlots::record_slots`].
    pub fn record_intermediary(&self, id: NodeId, slots: impl IntoIterator<Item = Slot>) {
        let mut intermediaries = self.intermediaries.lock();
        let (recent_slots, is_watched) = intermediaries.entry(id).or_default();
        let valid_slots = slots.into_iter().filter(|&slot| usize::from(slot) < SLOT_COUNT);
        recent_slots.record_slots(valid_slots, read_time());
        if !*is_watched {
            self.has_new_intermediary.notify_one();
        }
    }
}
