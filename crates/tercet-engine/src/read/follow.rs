//! `FollowLog`: each slot's records as they commit.
//!
//! A follower that keeps up gets its records from the log writer's batches, so it takes no slot's
//! lock and searches no memtable. It uses `read_log` for those that it has not seen appended.

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use tercet_log::durable::LogWrite;
use tercet_log::message::{ReadError, ReadItem, RejectionReason};
use tercet_log::{Lsn, Record, SLOT_COUNT, Slot};

use super::log::LogOutput;
use crate::engine::Engine;
use crate::fs::FileSystem;
use crate::pacer::Pacer;
use crate::subscriptions::{Change, Subscription};

/// A follower's queue may hold this fraction of a memtable, so the memtable usually still has what
/// an overflow drops.
const MEMTABLE_TO_QUEUE_RATIO: usize = 4;

struct FollowedSlot {
    next_lsn: Lsn,
    /// The end of the slot's log, as far as it was appended since the subscription or its last overflow.
    uncommitted_records: VecDeque<Record>,
}

pub struct LogFollower<F: FileSystem> {
    engine: Engine<F>,
    subscription: Arc<Subscription>,
    /// By slot.
    slots: Vec<Option<Box<FollowedSlot>>>,
    followed_count: usize,
    /// These may have committed records that the subscription does not deliver.
    lagging_slots: BTreeSet<Slot>,
}

impl<F: FileSystem> Engine<F> {
    /// Follows each slot from the given LSN on. The log writer calls `wake` when there is new work
    /// for [`LogFollower::read_commits`], so it must not block.
    pub fn follow_log(
        &self,
        starts: &[(Slot, Lsn)],
        wake: impl Fn() + Send + Sync + 'static,
    ) -> LogFollower<F> {
        let max_queued_bytes = self.shared.config.memtable_bytes as usize / MEMTABLE_TO_QUEUE_RATIO;
        let mut slots = Vec::from_iter((0..SLOT_COUNT).map(|_| None));
        for &(slot, lsn) in starts {
            let state = FollowedSlot { next_lsn: lsn.max(1), uncommitted_records: VecDeque::new() };
            slots[usize::from(slot)] = Some(Box::new(state));
        }
        let lagging_slots = BTreeSet::from_iter(starts.iter().map(|&(slot, _)| slot));
        LogFollower {
            engine: self.clone(),
            subscription: self.shared.subscriptions.subscribe(max_queued_bytes, Box::new(wake)),
            slots,
            followed_count: lagging_slots.len(),
            lagging_slots,
        }
    }
}

impl<F: FileSystem> LogFollower<F> {
    /// Whether every slot has failed.
    pub fn is_finished(&self) -> bool {
        self.followed_count == 0
    }

    /// Emits the records that have committed since the last call. The first call, and any that has to
    /// read a slot's log, also emits `LogEnd` for that slot. `Failed` ends a slot. After `emit` or
    /// `pacer` has cancelled a call, the follower must be dropped.
    pub fn read_commits(
        &mut self,
        pacer: &Pacer,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) {
        let queue = self.subscription.take_changes();
        if queue.has_overflowed {
            for (slot, state) in (0..).zip(&mut self.slots) {
                if let Some(state) = state {
                    state.uncommitted_records.clear();
                    self.lagging_slots.insert(slot);
                }
            }
        }
        let mut output = LogOutput::new(emit);
        for change in queue.changes {
            match change {
                Change::Writes(writes) => {
                    writes.iter().for_each(|write| self.apply_write(write, &mut output));
                }
                Change::Reset(slots) => {
                    for &slot in slots.iter().filter(|&&slot| self.remove_slot(slot)) {
                        let error = ReadError::Rejected(RejectionReason::Unavailable);
                        output.end_items.push(ReadItem::Failed { slot, error });
                    }
                }
            }
        }
        output.emit_items();
        if !output.is_cancelled {
            self.read_lagging_slots(pacer, emit);
        }
    }

    fn apply_write(&mut self, write: &LogWrite, output: &mut LogOutput<'_>) {
        let Some(state) = &mut self.slots[usize::from(write.slot())] else { return };
        let records = &mut state.uncommitted_records;
        match *write {
            LogWrite::Append(ref record) => records.push_back(record.clone()),
            LogWrite::Truncate { last_lsn, .. } => {
                records.retain(|record| record.header().lsn <= last_lsn);
            }
            LogWrite::Commit { slot, lsn } => {
                while let Some(record) = records.pop_front_if(|record| record.header().lsn <= lsn) {
                    if record.header().lsn == state.next_lsn {
                        state.next_lsn += 1;
                        output.add_shared_records(record.as_bytes().clone());
                    }
                }
                if state.next_lsn <= lsn {
                    self.lagging_slots.insert(slot);
                }
            }
            LogWrite::Fence { .. } | LogWrite::PruneHistory { .. } => {}
        }
    }

    /// Returns whether `slot` was followed.
    pub fn remove_slot(&mut self, slot: Slot) -> bool {
        let was_followed = self.slots[usize::from(slot)].take().is_some();
        self.followed_count -= usize::from(was_followed);
        was_followed
    }

    fn read_lagging_slots(
        &mut self,
        pacer: &Pacer,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) {
        let slots = std::mem::take(&mut self.lagging_slots).into_iter();
        let get_start = |slot| Some((slot, self.slots[usize::from(slot)].as_ref()?.next_lsn));
        let starts = Vec::from_iter(slots.filter_map(get_start));
        self.engine.clone().read_log(&starts, true, pacer, &mut |item| {
            match item {
                ReadItem::LogEnd { slot, commit_lsn } => {
                    if let Some(state) = &mut self.slots[usize::from(slot)] {
                        state.next_lsn = state.next_lsn.max(commit_lsn + 1);
                    }
                }
                ReadItem::Failed { slot, .. } => _ = self.remove_slot(slot),
                _ => {}
            }
            emit(item)
        });
    }
}
