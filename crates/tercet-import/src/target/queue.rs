//! The bounded queue between reader threads and writer tasks. It keeps each slot's order.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use tercet_resp::SLOT_COUNT;
use tokio::sync::Semaphore;

use super::batch::{Batch, Write};

/// Large enough to amortize a transaction's two round trips.
const BATCH_BYTES: usize = 1 << 20;

#[derive(Default)]
struct SlotQueue {
    batches: VecDeque<Batch>,
    /// The `start_time` of the batch that a writer has taken.
    active_start_time: Option<Instant>,
}

struct State {
    slots: Vec<SlotQueue>,
    /// The slots that have a batch and no writer, with their bits reversed. Serving them round-robin
    /// in that order spreads the writers over the nodes, even if the input is sorted by slot.
    ready_slots: BTreeSet<u16>,
    cursor: u16,
    /// Slots that have received part of a large key, reversed likewise. They are served first.
    priority_slots: BTreeSet<u16>,
    size_bytes: usize,
}

pub struct WriteQueue {
    state: Mutex<State>,
    capacity_bytes: usize,
    space_available: Condvar,
    /// Has one permit for each of `ready_slots`.
    ready_permits: Semaphore,
}

impl WriteQueue {
    pub fn new(capacity_bytes: usize) -> Self {
        let slots = (0..SLOT_COUNT).map(|_| SlotQueue::default()).collect();
        let state = State {
            slots,
            ready_slots: BTreeSet::new(),
            cursor: 0,
            priority_slots: BTreeSet::new(),
            size_bytes: 0,
        };
        Self {
            state: Mutex::new(state),
            capacity_bytes,
            space_available: Condvar::new(),
            ready_permits: Semaphore::new(0),
        }
    }

    /// Blocks the thread while the queue is full.
    pub fn push_write(&self, slot: u16, write: Write, key: &[u8], data: &[u8]) {
        let mut state = self.state.lock();
        self.space_available.wait_while(&mut state, |state| state.size_bytes > self.capacity_bytes);
        let last_batch = state.slots[usize::from(slot)].batches.back();
        if last_batch.is_none_or(|batch| batch.get_size_bytes() + data.len() > BATCH_BYTES) {
            self.push_batch(&mut state, slot, Batch::new(false));
        }
        let batch = state.slots[usize::from(slot)].batches.back_mut().expect("a batch is open");
        let old_size_bytes = batch.get_size_bytes();
        batch.add_write(write, key, data);
        let added_bytes = batch.get_size_bytes() - old_size_bytes;
        state.size_bytes += added_bytes;
        if let Write::Extend { .. } = write {
            state.priority_slots.insert(slot.reverse_bits());
        }
    }

    /// Queues the deletion of every key in `slot`.
    pub fn push_clear(&self, slot: u16) {
        let mut state = self.state.lock();
        let last_batch = state.slots[usize::from(slot)].batches.back();
        if !last_batch.is_some_and(|batch| batch.clears_slot && batch.get_size_bytes() == 0) {
            self.push_batch(&mut state, slot, Batch::new(true));
        }
    }

    fn push_batch(&self, state: &mut State, slot: u16, batch: Batch) {
        let queue = &mut state.slots[usize::from(slot)];
        queue.batches.push_back(batch);
        if queue.active_start_time.is_none() {
            self.mark_ready(state, slot);
        }
    }

    fn mark_ready(&self, state: &mut State, slot: u16) {
        if state.ready_slots.insert(slot.reverse_bits()) {
            self.ready_permits.add_permits(1);
        }
    }

    /// No other batch of the returned slot is taken until [`Self::complete_batch`].
    pub async fn take_batch(&self) -> (u16, Batch) {
        self.ready_permits.acquire().await.expect("the semaphore is never closed").forget();
        let state = &mut *self.state.lock();
        let mut priority_slots = std::iter::from_fn(|| state.priority_slots.pop_first());
        let priority_slot = priority_slots.find(|slot| state.ready_slots.contains(slot));
        let reversed_slot = priority_slot.unwrap_or_else(|| {
            let next = state.ready_slots.range(state.cursor..).next().or(state.ready_slots.first());
            let next = *next.expect("each permit has a ready slot");
            state.cursor = next + 1;
            next
        });
        state.ready_slots.remove(&reversed_slot);
        let slot = reversed_slot.reverse_bits();
        let queue = &mut state.slots[usize::from(slot)];
        let batch = queue.batches.pop_front().expect("a ready slot has a batch");
        queue.active_start_time = Some(batch.start_time);
        (slot, batch)
    }

    /// Lets the writer of `slot` continue with a full batch. A large key bounds the duration of the
    /// import, so it must not wait for every other slot between its batches.
    pub fn take_next_batch(&self, slot: u16) -> Option<Batch> {
        let batches = &mut self.state.lock().slots[usize::from(slot)].batches;
        if batches.len() > 1 { batches.pop_front() } else { None }
    }

    /// `next_start_time` is that of the batch from [`Self::take_next_batch`], if there was one.
    pub fn complete_batch(&self, slot: u16, batch: &Batch, next_start_time: Option<Instant>) {
        let mut state = self.state.lock();
        state.size_bytes -= batch.get_size_bytes();
        let queue = &mut state.slots[usize::from(slot)];
        queue.active_start_time = next_start_time;
        if next_start_time.is_none() && !queue.batches.is_empty() {
            self.mark_ready(&mut state, slot);
        }
        self.space_available.notify_all();
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.state.lock().size_bytes as u64
    }

    /// Returns when the oldest write that has not committed was queued.
    pub fn find_oldest_write(&self) -> Option<Instant> {
        let get_start_time = |queue: &SlotQueue| {
            queue.active_start_time.or_else(|| Some(queue.batches.front()?.start_time))
        };
        self.state.lock().slots.iter().filter_map(get_start_time).min()
    }
}
