//! All slots, in groups that share a lock and a [`WriteQueue`].

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tercet_log::Slot;
use tercet_log::durable::{LogState, LogWrite};

use crate::config::EngineConfig;
use crate::fs::FileSystem;
use crate::slot::{SlotData, apply_queue};
use crate::write_queue::{GROUP_COUNT, GROUP_SIZE, WriteQueue, WriteQueues, get_record_length};

/// A queue that exceeds the memtable size divided by its divisor is processed in the background,
/// which bounds the work that is left to a reader.
const INCOMING_QUEUE_DIVISOR: usize = 128;
const GROUP_QUEUE_DIVISOR: usize = 32;

pub struct Group<F: FileSystem> {
    /// Empty until first use.
    pub slots: Vec<SlotData<F>>,
    /// Writes that precede the queued ones. A flush reads them in place.
    /// If they are still here when it ends, `slots` has the same logs as when it began.
    pub frozen_writes: Option<Arc<WriteQueue>>,
}

impl<F: FileSystem> Group<F> {
    fn allocate_slots(&mut self) -> &mut [SlotData<F>] {
        self.slots.resize_with(GROUP_SIZE, SlotData::new);
        &mut self.slots
    }
}

/// Lock order: one group, then `queues`. No lock is held during I/O.
pub struct SlotTable<F: FileSystem> {
    groups: Box<[Mutex<Group<F>>]>,
    pub queues: WriteQueues,
    memtable_bytes: usize,
    /// The size of the records queued since the last [`Self::apply_long_queues`].
    unchecked_bytes: AtomicUsize,
}

impl<F: FileSystem> SlotTable<F> {
    pub fn new(memtable_bytes: usize) -> Self {
        let create_group = |_| Mutex::new(Group { slots: Vec::new(), frozen_writes: None });
        Self {
            groups: (0..GROUP_COUNT).map(create_group).collect(),
            // The next memtable fills during a flush.
            queues: WriteQueues::new(
                memtable_bytes.saturating_mul(2 * EngineConfig::MAX_MEMTABLE_FACTOR as usize),
            ),
            memtable_bytes,
            unchecked_bytes: AtomicUsize::new(0),
        }
    }

    /// Makes `writes`, which have consecutive sequence numbers, visible to [`Self::lock`].
    /// Returns the size of their records.
    pub fn enqueue_writes(&self, writes: &[LogWrite], first_sequence: u64) -> usize {
        self.queues.push_writes(writes, first_sequence);
        let record_bytes = writes.iter().map(get_record_length).sum();
        self.unchecked_bytes.fetch_add(record_bytes, Ordering::Relaxed);
        record_bytes
    }

    pub fn needs_queue_check(&self) -> bool {
        self.unchecked_bytes.load(Ordering::Relaxed) > self.memtable_bytes / INCOMING_QUEUE_DIVISOR
    }

    pub fn apply_long_queues(&self, memtable_bytes: usize) {
        if self.needs_queue_check() {
            self.unchecked_bytes.store(0, Ordering::Relaxed);
            for index in self.queues.find_long_queues(memtable_bytes / GROUP_QUEUE_DIVISOR) {
                drop(self.lock_and_apply(index));
            }
        }
    }

    /// Locks the slot, with all of its writes applied.
    pub fn lock(&self, slot: Slot) -> MappedMutexGuard<'_, SlotData<F>> {
        select_slot(self.lock_and_apply(usize::from(slot) / GROUP_SIZE), slot)
    }

    /// Locks the slot. Its generation and sections are current, but not its log or memtable.
    pub fn lock_sections(&self, slot: Slot) -> MappedMutexGuard<'_, SlotData<F>> {
        select_slot(self.lock_group(usize::from(slot) / GROUP_SIZE), slot)
    }

    /// Applies no writes.
    pub fn lock_group(&self, group_index: usize) -> MutexGuard<'_, Group<F>> {
        self.groups[group_index].lock()
    }

    pub fn lock_and_apply(&self, group_index: usize) -> MutexGuard<'_, Group<F>> {
        let (mut group, writes) = self.take_writes(group_index);
        if !writes.is_empty() {
            apply_queue(group.allocate_slots(), &writes);
            self.queues.recycle_pages(writes);
        }
        group
    }

    /// Locks the group, and moves its queued writes to `frozen_writes`.
    pub fn freeze_group(&self, group_index: usize) -> MutexGuard<'_, Group<F>> {
        let (mut group, writes) = self.take_writes(group_index);
        if !writes.is_empty() {
            group.allocate_slots();
            group.frozen_writes = Some(Arc::new(writes));
        }
        group
    }

    /// Locks the group, applies its frozen writes, and removes its queued writes.
    fn take_writes(&self, group_index: usize) -> (MutexGuard<'_, Group<F>>, WriteQueue) {
        let mut group = self.lock_group(group_index);
        if let Some(writes) = group.frozen_writes.take() {
            apply_queue(&mut group.slots, &writes);
            self.release_frozen_writes(writes);
        }
        let writes = self.queues.take_queue(group_index);
        (group, writes)
    }

    pub fn release_frozen_writes(&self, writes: Arc<WriteQueue>) {
        if let Some(writes) = Arc::into_inner(writes) {
            self.queues.recycle_pages(writes);
        }
    }

    pub fn get_log_state(&self, slot: Slot) -> LogState {
        let group = self.lock_and_apply(usize::from(slot) / GROUP_SIZE);
        let data = group.slots.get(usize::from(slot) % GROUP_SIZE);
        data.map(|data| data.state.log.clone()).unwrap_or_default()
    }

    /// Visits the allocated slots in ascending order, each as by [`Self::lock_sections`].
    pub fn for_each(&self, mut visit: impl FnMut(Slot, &SlotData<F>)) {
        for group_index in 0..GROUP_COUNT {
            for (index, data) in self.lock_group(group_index).slots.iter().enumerate() {
                visit((group_index * GROUP_SIZE + index) as Slot, data);
            }
        }
    }
}

fn select_slot<F: FileSystem>(
    group: MutexGuard<'_, Group<F>>,
    slot: Slot,
) -> MappedMutexGuard<'_, SlotData<F>> {
    MutexGuard::map(group, |group| &mut group.allocate_slots()[usize::from(slot) % GROUP_SIZE])
}
