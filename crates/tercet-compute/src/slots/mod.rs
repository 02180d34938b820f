//! The slots of this node: each one's table, log and observers, under its own lock.

mod admission;
mod empty;
mod lock;
mod lock_queue;
mod observers;
mod prefetch;
mod removal;
mod store;
mod waiter;
mod write_times;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Poll;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use tercet_data::SlotTable;
use tercet_log::{SLOT_COUNT, Slot, Time};

pub(crate) use self::admission::{Access, AdmissionError, LockedSlot};
use self::empty::EmptySlots;
pub(crate) use self::lock::TaskLock;
use self::lock_queue::LockQueue;
pub(crate) use self::lock_queue::LockTicket;
pub(crate) use self::observers::{KeyChanges, Observers, WatchFlag};
pub(crate) use self::prefetch::Prefetcher;
pub(crate) use self::waiter::{Waiter, WaiterState};
use self::write_times::WriteTimes;
use crate::deallocator::Deallocator;
use crate::key_statistics::KeyStatistics;
use crate::pubsub::Subscriptions;
use crate::quarantine::is_quarantined;
use crate::replication::{SlotLog, read_time};
use crate::statistics::{Counter, SlotStatistics, TableTotals};
use crate::tracking::{Tracking, TrackingLimits};

const NO_EXPIRY: u64 = u64::MAX;

/// Has the largest niche possible, so an `Option` keeps its discriminant here, and not in a field of
/// the table that a read would not load otherwise.
#[repr(u64)]
enum Discriminant {
    Present = 1,
}

#[repr(C)]
pub(crate) struct OwnedSlot {
    _discriminant: Discriminant,
    pub log: Arc<SlotLog>,
    pub observers: Option<Box<Observers>>,
    pub table: SlotTable,
}

#[derive(Default)]
#[repr(C)]
struct SlotState {
    owned: Option<OwnedSlot>,
    /// When the slot stopped being served.
    interruption_time: Time,
    /// The latest arrival of a write whose client could get its reply.
    last_write_arrival: Time,
}

/// Whether a handoff may proceed without the slot's lock.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Preemption {
    #[default]
    Forbidden,
    /// The holder logs nothing before it has checked for `Preempted`.
    Allowed,
    Preempted,
}

#[derive(Default)]
#[repr(C, align(64))]
struct SlotCell {
    /// Written under `state`'s lock.
    is_served: AtomicBool,
    /// An ownership change waits for the lock, so a long script must abort.
    is_change_pending: AtomicBool,
    /// Overrides `is_served`: see [`removal`]. Written under the lock of `pending_removals`.
    is_removal_overdue: AtomicBool,
    has_undo_records: AtomicBool,
    /// A client's command has found the slot locked since this was last cleared.
    has_waiting_command: AtomicBool,
    /// A read has found the slot locked, so reads try to share it until one cannot.
    has_contended_reads: AtomicBool,
    preemption: AtomicCell<Preemption>,
    /// Written under `state`'s lock.
    statistics: SlotStatistics,
    state: TaskLock<SlotState>,
}

/// Every command reads a random cell, so huge pages save it a page table walk.
fn allocate_cells() -> Box<[SlotCell]> {
    let mut cells = Vec::<SlotCell>::with_capacity(SLOT_COUNT);
    let page_size = rustix::param::page_size();
    let start = cells.as_mut_ptr().map_addr(|address| address.next_multiple_of(page_size));
    let length = SLOT_COUNT * size_of::<SlotCell>() - page_size;
    // SAFETY: the range is inside the allocation, and this advice does not change its contents.
    unsafe { libc::madvise(start.cast(), length, libc::MADV_HUGEPAGE) };
    cells.resize_with(SLOT_COUNT, SlotCell::default);
    cells.into()
}

pub struct Slots {
    cells: Box<[SlotCell]>,
    lock_queues: Box<[LockQueue]>,
    /// Dense, so that the expiry task finds due slots without taking locks.
    next_expiries_ms: Box<[AtomicU64]>,
    /// When each slot last began to be served.
    service_starts: Box<[AtomicCell<Time>]>,
    table_totals: TableTotals,
    pub(crate) deallocator: Deallocator,
    /// When a slot was last taken from this node without a handoff, or `Time(0)`.
    pub(crate) last_loss_time: AtomicCell<Time>,
    last_interruption_time: AtomicCell<Time>,
    /// When each slot began to wait for its removal, until that is done or overdue.
    pending_removals: Mutex<BTreeMap<Slot, Time>>,
    pub(crate) empty_slots: EmptySlots,
    pub(crate) write_times: WriteTimes,
    pub(crate) key_statistics: KeyStatistics,
    pub(crate) tracking: Tracking,
    pub(crate) subscriptions: Arc<Subscriptions>,
}

impl Slots {
    /// Creates the slots, none of them served, and starts the deallocation thread.
    pub fn start() -> std::io::Result<Self> {
        Ok(Self {
            cells: allocate_cells(),
            lock_queues: (0..SLOT_COUNT).map(|_| LockQueue::default()).collect(),
            next_expiries_ms: (0..SLOT_COUNT).map(|_| AtomicU64::new(NO_EXPIRY)).collect(),
            service_starts: (0..SLOT_COUNT).map(|_| AtomicCell::default()).collect(),
            table_totals: TableTotals::default(),
            deallocator: Deallocator::start()?,
            last_loss_time: AtomicCell::default(),
            last_interruption_time: AtomicCell::default(),
            pending_removals: Mutex::default(),
            empty_slots: EmptySlots::new(),
            write_times: WriteTimes::new(),
            key_statistics: KeyStatistics::default(),
            tracking: Tracking::default(),
            subscriptions: Arc::default(),
        })
    }

    pub(crate) fn get_service_start(&self, slot: Slot) -> Time {
        self.service_starts[usize::from(slot)].load()
    }

    /// Calls `action` if the slot is served and not locked. It must not change the table's keys.
    pub(crate) fn try_with_slot(&self, slot: Slot, action: impl FnOnce(&mut OwnedSlot)) {
        let mut state = self.get_cell(slot).state.try_lock().filter(|_| self.is_served(slot));
        state.as_mut().and_then(|state| state.owned.as_mut()).map(action);
    }

    pub(crate) fn record_waiting_command(&self, slot: Slot) {
        self.get_cell(slot).has_waiting_command.store(true, Relaxed);
    }

    /// For the holder of the lock: whether a command has waited for it since the previous call.
    pub(crate) fn take_waiting_command(&self, slot: Slot) -> bool {
        self.get_cell(slot).has_waiting_command.swap(false, Relaxed)
    }

    pub(crate) fn get_statistics(&self, slot: Slot) -> &SlotStatistics {
        &self.get_cell(slot).statistics
    }

    /// Call under the slot's lock. `figures` are the nanoseconds, and the bytes in and out.
    #[inline]
    pub(crate) fn record_operation(&self, slot: Slot, figures: [u64; 3]) {
        let SlotCell { statistics, state, .. } = self.get_cell(slot);
        let is_shared = state.has_readers();
        let add = |counter: &Counter, increment| match is_shared {
            true => counter.add_concurrently(increment),
            false => counter.add(increment),
        };
        add(&statistics.operation_count, 1);
        add(&statistics.duration_ns, figures[0]);
        add(&statistics.input_bytes, figures[1]);
        add(&statistics.output_bytes, figures[2]);
    }

    /// Frees the undo records that no command has freed, because their slots are idle.
    pub(crate) fn free_undo_records(&self) {
        for (slot, cell) in (0..).zip(&self.cells) {
            if cell.has_undo_records.load(Relaxed)
                && let Some(mut state) = cell.state.try_lock()
                && let Some(owned) = &mut state.owned
            {
                self.advance_commit(slot, owned);
            }
        }
    }

    #[inline]
    fn advance_commit(&self, slot: Slot, OwnedSlot { table, log, .. }: &mut OwnedSlot) {
        table.advance_commit(log.commit_lsn());
        self.finish_undo_update(slot, table);
    }

    /// Invalidates at most one cached key of each slot, until there is room within `limits`.
    pub(crate) fn trim_tracked_keys(&self, limits: TrackingLimits) {
        let (low_cells, high_cells) = self.cells.split_at(rand::random_range(0..SLOT_COUNT));
        let cells = high_cells.iter().chain(low_cells);
        for cell in cells.take_while(|_| self.tracking.needs_trimming(limits)) {
            if let Some(mut state) = cell.state.try_lock()
                && let Some(OwnedSlot { observers: Some(observers), .. }) = &mut state.owned
            {
                observers.tracked_keys.invalidate_random_key(&self.tracking);
            }
        }
    }

    /// The keys, the keys with a deadline and the bytes in the tables of all slots.
    pub(crate) fn sum_table_sizes(&self) -> [u64; 3] {
        self.table_totals.sum_shards()
    }

    /// The mean over the keys that have a deadline, in a sample of the slots, as Redis estimates it.
    pub(crate) fn compute_mean_deadline_ms(&self) -> Option<u128> {
        const SAMPLED_SLOT_COUNT: usize = 64;
        let (mut sum_ms, mut key_count) = (0, 0);
        let cells = self.cells.iter().zip(&self.next_expiries_ms).filter(|(cell, expiry_ms)| {
            expiry_ms.load(Relaxed) != NO_EXPIRY && cell.statistics.expiring_key_count.get() > 0
        });
        for (cell, _) in cells.take(SAMPLED_SLOT_COUNT) {
            if let Some(state) = cell.state.try_lock()
                && let Some(OwnedSlot { table, .. }) = &state.owned
            {
                sum_ms += table.deadline_sum_ms();
                key_count += table.expiring_key_count() as u128;
            }
        }
        sum_ms.checked_div(key_count)
    }

    pub(crate) fn is_served(&self, slot: Slot) -> bool {
        !self.is_removal_overdue(slot) && self.get_cell(slot).is_served.load(Relaxed)
    }

    /// Calls `action` under the slot's lock if the slot has observers, whether served or held. It gives
    /// up if their removal is overdue.
    pub(crate) async fn update_observers(&self, slot: Slot, action: impl FnOnce(&mut Observers)) {
        let lock = poll_fn(|context| match self.get_cell(slot).state.poll_lock(context.waker()) {
            Poll::Pending if self.is_removal_overdue(slot) => Poll::Ready(None),
            poll => poll.map(Some),
        });
        let Some(mut state) = lock.await else { return };
        if let Some(observers) = state.owned.as_mut().and_then(|owned| owned.observers.as_mut()) {
            action(observers);
        }
    }

    /// Treats unserved slots as lost for their watches, blocked commands and client-side caches, if
    /// their service stopped during `period`.
    pub(crate) async fn notify_observers_of_held_slots(&self, period: Range<Time>) {
        if self.last_interruption_time.load() < period.start {
            return;
        }
        for cell in self.cells.iter().filter(|cell| !cell.is_served.load(Relaxed)) {
            let state = &mut *cell.state.lock().await;
            if let Some(owned) = &mut state.owned
                && !cell.is_served.load(Relaxed)
                && period.contains(&state.interruption_time)
            {
                if let Some(observers) = owned.observers.take() {
                    observers.handle_slot_loss(&self.tracking);
                }
                self.tracking.invalidate_broadcast_caches();
            }
        }
    }

    /// The slots that may have a key or field whose deadline is at most `now_ms`.
    pub(crate) fn find_expiring_slots(&self, now_ms: u64) -> Vec<Slot> {
        let slots = (0..).zip(&self.next_expiries_ms);
        let slots = slots.filter(|(_, expiry)| expiry.load(Relaxed) <= now_ms);
        slots.map(|(slot, _)| slot).filter(|&slot| !is_quarantined(slot)).collect()
    }

    #[inline]
    fn get_cell(&self, slot: Slot) -> &SlotCell {
        &self.cells[usize::from(slot)]
    }

    fn interrupt_service(&self, slot: Slot, state: &mut SlotState) {
        self.empty_slots.remove(slot);
        if self.get_cell(slot).is_served.swap(false, Relaxed) {
            state.interruption_time = read_time();
            self.last_interruption_time.store(state.interruption_time);
        }
    }

    fn remove_table(&self, slot: Slot, state: &mut SlotState) -> Option<SlotTable> {
        self.interrupt_service(slot, state);
        self.next_expiries_ms[usize::from(slot)].store(NO_EXPIRY, Relaxed);
        self.get_statistics(slot).copy_table_sizes(None, &self.table_totals);
        self.get_cell(slot).has_undo_records.store(false, Relaxed);
        let owned = state.owned.take()?;
        if let Some(observers) = owned.observers {
            observers.handle_slot_loss(&self.tracking);
        }
        self.tracking.invalidate_broadcast_caches();
        Some(owned.table)
    }

    /// Call under the slot's lock after each change to `table`.
    #[inline]
    pub(crate) fn finish_table_update(&self, slot: Slot, table: &mut SlotTable) {
        self.empty_slots.remove(slot);
        let next_expiry_ms = table.next_expiry_ms().unwrap_or(NO_EXPIRY);
        let published = &self.next_expiries_ms[usize::from(slot)];
        if published.load(Relaxed) != next_expiry_ms {
            published.store(next_expiry_ms, Relaxed);
        }
        self.get_statistics(slot).copy_table_sizes(Some(table), &self.table_totals);
        self.finish_undo_update(slot, table);
    }

    #[inline]
    fn finish_undo_update(&self, slot: Slot, table: &mut SlotTable) {
        self.get_cell(slot).has_undo_records.store(table.has_uncommitted_writes(), Relaxed);
        if let Some(garbage) = table.take_garbage() {
            self.deallocator.drop_in_background(garbage);
        }
    }
}
