//! The state of the notices by which compute nodes warn each other of clients' retries.

use std::collections::BTreeMap;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use tercet_log::message::RequestDigest;
use tercet_log::{NodeId, SLOT_COUNT, Slot, Time};
use tercet_pipeline::{ClosedWrites, HostRedirects, IntermediarySlots, LoneMulti};
use tokio::sync::{Notify, watch};

use crate::replication::read_time;

#[derive(Default)]
pub(crate) struct RetryNotices {
    /// With whether a task is watching that node.
    pub intermediaries: Mutex<BTreeMap<NodeId, (IntermediarySlots, bool)>>,
    pub has_new_intermediary: Notify,
    /// For each slot, when its last report was sent, and whether that has ended.
    pub scatter_reports: Mutex<BTreeMap<Slot, (Time, bool)>>,
    pub lone_multi: AtomicCell<LoneMulti>,
    /// When this node last told the others of one, and once that has ended, whether one of them has failed.
    pub lone_multi_report: Mutex<Option<(Time, Option<bool>)>>,
    pub closed_writes: Mutex<ClosedWrites>,
    /// After this time a write need not look at those.
    pub closed_writes_deadline: AtomicCell<Time>,
    pub host_redirects: Mutex<HostRedirects>,
    pub has_exited: watch::Sender<bool>,
}

impl RetryNotices {
    /// See [`IntermediarySlots::record_slots`].
    pub fn record_intermediary(&self, id: NodeId, slots: impl IntoIterator<Item = Slot>) {
        let valid_slots = slots.into_iter().filter(|&slot| usize::from(slot) < SLOT_COUNT);
        self.update_intermediary(id, |entry| entry.record_slots(valid_slots, read_time()));
    }

    /// See [`IntermediarySlots::record_requests`].
    pub fn record_requests(&self, id: NodeId, requests: Vec<RequestDigest>) {
        if !requests.is_empty() {
            self.update_intermediary(id, |entry| entry.record_requests(requests, read_time()));
        }
    }

    fn update_intermediary(&self, id: NodeId, update: impl FnOnce(&mut IntermediarySlots)) {
        let mut intermediaries = self.intermediaries.lock();
        let (entry, is_watched) = intermediaries.entry(id).or_default();
        update(entry);
        if !*is_watched {
            self.has_new_intermediary.notify_one();
        }
    }
}
