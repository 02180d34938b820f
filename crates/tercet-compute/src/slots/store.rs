//! The back end's access to the slots.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker, ready};

use futures_util::future::BoxFuture;
use tercet_cluster::KeyLoad;
use tercet_data::SlotTable;
use tercet_log::{LogPosition, Slot};
use tercet_prefetch::prefetch_bytes;

use super::lock::TaskLockGuard;
use super::{Discriminant, OwnedSlot, Preemption, SlotCell, SlotState, Slots};
use crate::replication::{SlotLog, read_clocks, read_time};
use crate::slot_store::{SlotStore, SlotUsage};

impl Slots {
    /// Calls `action` under the slot's lock, if the slot has a table.
    pub async fn with_table<R>(
        &self,
        slot: Slot,
        action: impl FnOnce(&mut SlotTable) -> R,
    ) -> Option<R> {
        <dyn SlotStore>::with_table(self, slot, action).await
    }

    async fn lock_for_change(&self, slot: Slot) -> TaskLockGuard<'_, SlotState> {
        let cell = self.get_cell(slot);
        cell.is_change_pending.store(true, Relaxed);
        scopeguard::defer!(cell.is_change_pending.store(false, Relaxed));
        cell.state.lock().await
    }
}

impl SlotStore for Slots {
    fn hold_slot(&self, slot: Slot) -> BoxFuture<'_, ()> {
        Box::pin(
            async move { self.interrupt_service(slot, &mut *self.lock_for_change(slot).await) },
        )
    }

    fn try_preempt_command(&self, slot: Slot) -> bool {
        let preemption = &self.get_cell(slot).preemption;
        let result = preemption.compare_exchange(Preemption::Allowed, Preemption::Preempted);
        // The slot's tracked keys are under its lock, and the next owner may write before the unlock.
        result.inspect(|_| self.tracking.invalidate_all_caches()).is_ok()
    }

    fn install_table(&self, table: Option<Box<SlotTable>>, log: Arc<SlotLog>) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let (slot, mut state) = (log.slot(), self.lock_for_change(log.slot()).await);
            match (table, &mut state.owned) {
                (Some(mut table), _) => {
                    table.enable_versions();
                    table.set_load_time(read_clocks().wall_clock_ms);
                    if let Some(replaced) = self.remove_table(slot, &mut state) {
                        self.deallocator.drop_in_background(replaced);
                    }
                    let (_discriminant, table) = (Discriminant::Present, *table);
                    state.owned = Some(OwnedSlot { _discriminant, table, log, observers: None });
                }
                (None, Some(owned)) => owned.log = log,
                (None, None) => {}
            }
        })
    }

    fn serve_slot(&self, log: Arc<SlotLog>) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let (slot, mut state) = (log.slot(), self.lock_for_change(log.slot()).await);
            let Some(owned) = state.owned.as_mut() else { return log.abandon() };
            self.finish_table_update(slot, &mut owned.table);
            self.finish_removal(slot);
            self.subscriptions.set_served_epoch(slot, log.epoch());
            self.service_starts[usize::from(slot)].store(read_time());
            self.get_cell(slot).is_served.store(true, Relaxed);
        })
    }

    fn record_takeover(&self) {
        self.last_loss_time.store(read_time());
    }

    fn announce_removal(&self, slot: Slot) {
        self.pending_removals.lock().entry(slot).or_insert_with(read_time);
    }

    fn remove_slot(&self, slot: Slot) -> BoxFuture<'_, Option<Box<(SlotTable, LogPosition)>>> {
        Box::pin(async move {
            let mut state = self.lock_for_change(slot).await;
            if self.is_served(slot) {
                self.record_takeover();
            }
            self.subscriptions.has_foreign_channel.notify_one();
            let log = state.owned.as_ref().map(|owned| &owned.log);
            let position = log.map(|log| LogPosition { epoch: log.epoch(), lsn: log.commit_lsn() });
            let table = self.remove_table(slot, &mut state);
            self.finish_removal(slot);
            let (mut table, position) = table.zip(position)?;
            table.advance_commit(position.lsn);
            if !table.roll_back_uncommitted() {
                self.deallocator.drop_in_background(table);
                return None;
            }
            Some(Box::new((table, position)))
        })
    }

    fn poll_table(
        &self,
        slot: Slot,
        waker: &Waker,
        action: &mut dyn FnMut(&mut SlotTable),
    ) -> Poll<()> {
        let mut state = ready!(self.get_cell(slot).state.poll_lock(waker));
        if let Some(OwnedSlot { table, log, .. }) = &mut state.owned {
            table.advance_commit(log.commit_lsn());
            action(table);
            self.finish_table_update(slot, table);
        }
        Poll::Ready(())
    }

    fn prefetch_slot(&self, slot: Slot) {
        prefetch_bytes(std::ptr::from_ref(self.get_cell(slot)).cast(), size_of::<SlotCell>());
    }

    fn is_change_pending(&self, slot: Slot) -> bool {
        self.get_cell(slot).is_change_pending.load(Relaxed)
    }

    fn get_usage(&self, slot: Slot) -> SlotUsage {
        let statistics = self.get_statistics(slot);
        SlotUsage {
            operation_count: statistics.operation_count.get(),
            duration_ns: statistics.duration_ns.get(),
            key_count: statistics.key_count.get(),
            memory_bytes: statistics.memory_bytes.get(),
        }
    }

    fn sum_table_bytes(&self) -> u64 {
        let [_, _, table_bytes] = self.sum_table_sizes();
        table_bytes
    }

    fn get_key_rankings(&self) -> [Vec<KeyLoad>; 2] {
        self.key_statistics.get_rankings()
    }

    fn drop_garbage(&self, garbage: Box<dyn Send>) {
        self.deallocator.drop_in_background(garbage);
    }
}
