//! Consecutive slots that share a lease, so that a command on all slots checks each lease once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::RwLock;
use tercet_log::{SLOT_COUNT, Slot, SlotRange};

use crate::replication::{ClockReading, SlotLog, SlotStatus};

/// Until one of its lease's slots is fenced, each log is its slot's current one, because a claim
/// follows the fencing of the earlier one.
pub(crate) struct LogRun {
    pub slots: SlotRange,
    logs: Vec<Arc<SlotLog>>,
    fenced_count: u64,
}

impl LogRun {
    fn collect(slot: Slot, get_log: impl Fn(Slot) -> Option<Arc<SlotLog>>) -> Option<Self> {
        let log = get_log(slot)?;
        // It is read before the statuses, and raised after one has changed.
        let fenced_count = log.count_fenced_peers();
        let get_peer = |slot| {
            get_log(slot)
                .filter(|peer| peer.shares_lease(&log) && peer.status() != SlotStatus::Fenced)
        };
        let later_logs = Vec::from_iter((slot..SLOT_COUNT as Slot).map_while(get_peer));
        let last = later_logs.last()?.slot();
        let mut logs = Vec::from_iter((0..slot).rev().map_while(get_peer));
        logs.reverse();
        logs.extend(later_logs);
        Some(Self { slots: SlotRange { first: logs[0].slot(), last }, logs, fenced_count })
    }

    /// Whether no slot has been fenced, so that any log answers for all of them.
    pub fn is_intact(&self) -> bool {
        self.logs[0].count_fenced_peers() == self.fenced_count
    }

    /// [`SlotLog::poll_lease`] for all slots. It also ties what the caller has read since it found
    /// this run to these logs.
    pub fn has_lease(&self, arrival: ClockReading) -> bool {
        self.logs[0].poll_lease(arrival, Waker::noop()) == Poll::Ready(Ok(())) && self.is_intact()
    }

    /// `slots` must be within the run.
    pub fn get_logs(&self, slots: SlotRange) -> &[Arc<SlotLog>] {
        &self.logs[usize::from(slots.first - self.slots.first)..][..slots.slot_count()]
    }
}

/// By first slot, disjoint runs that earlier commands have collected.
#[derive(Default)]
pub(crate) struct LogRuns(RwLock<BTreeMap<Slot, Arc<LogRun>>>);

impl LogRuns {
    /// `None` if `slot` has no log, or a fenced one.
    pub fn find_run(
        &self,
        slot: Slot,
        get_log: impl Fn(Slot) -> Option<Arc<SlotLog>>,
    ) -> Option<Arc<LogRun>> {
        let known = self.0.read().range(..=slot).next_back().map(|(_, run)| run.clone());
        known.filter(|run| run.slots.contains(slot) && run.is_intact()).or_else(|| {
            let run = Arc::new(LogRun::collect(slot, get_log)?);
            let mut runs = self.0.write();
            runs.retain(|_, old| old.is_intact() && old.slots.intersect(run.slots).is_none());
            runs.insert(run.slots.first, run.clone());
            Some(run)
        })
    }
}
