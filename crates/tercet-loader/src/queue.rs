//! The bounded queue between reader threads and writer tasks. It keeps each slot's order, except
//! among consecutive commutative batches.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use tercet_resp::SLOT_COUNT;
use tokio::sync::{Notify, Semaphore};

use crate::batch::{Batch, Write};

/// Large enough to amortize a transaction's two round trips.
pub const BATCH_BYTES: usize = 1 << 20;
/// Enough that the server always has a part of a large key to insert while other parts commit.
const MAX_WRITERS_PER_SLOT: usize = 8;

/// Permission to write one batch. No two active batches have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WritePermit {
    pub slot: u16,
    pub marker_index: usize,
}

#[derive(Default)]
struct SlotQueue {
    batches: VecDeque<Batch>,
    /// The `marker_index` and `start_time` of each batch that a writer has taken, oldest first.
    active_batches: Vec<(usize, Instant)>,
    are_active_batches_commutative: bool,
}

/// A full batch takes no further write, so it stays commutative if it is.
fn is_full(batch: &Batch) -> bool {
    batch.get_size_bytes() > BATCH_BYTES
}

impl SlotQueue {
    fn is_ready(&self) -> bool {
        let Some(batch) = self.batches.front() else { return false };
        self.active_batches.is_empty()
            || self.active_batches.len() < MAX_WRITERS_PER_SLOT
                && self.are_active_batches_commutative
                && is_full(batch)
                && batch.is_commutative()
    }
}

#[derive(Default)]
struct State {
    slots: Vec<SlotQueue>,
    /// The slots whose first batch can be taken, with their bits reversed. Serving them round-robin
    /// in that order spreads the writers over the nodes, even if the input is sorted by slot.
    ready_slots: BTreeSet<u16>,
    cursor: u16,
    /// Those of `ready_slots` that have several batches. They are served first, because the largest
    /// slot bounds the duration of the import.
    priority_slots: BTreeSet<u16>,
    size_bytes: usize,
}

pub struct WriteQueue {
    state: Mutex<State>,
    capacity_bytes: usize,
    space_available: Condvar,
    emptied: Notify,
    /// Has one permit for each of `ready_slots`.
    ready_permits: Semaphore,
}

impl WriteQueue {
    pub fn new(capacity_bytes: usize) -> Self {
        let slots = (0..SLOT_COUNT).map(|_| SlotQueue::default()).collect();
        Self {
            state: Mutex::new(State { slots, ..State::default() }),
            capacity_bytes,
            space_available: Condvar::new(),
            emptied: Notify::new(),
            ready_permits: Semaphore::new(0),
        }
    }

    /// Blocks the thread while the queue is full.
    pub fn push_write(&self, slot: u16, write: Write, key: &[u8], data: &[u8]) {
        let mut guard = self.state.lock();
        self.space_available.wait_while(&mut guard, |state| state.size_bytes > self.capacity_bytes);
        let state = &mut *guard;
        let batches = &mut state.slots[usize::from(slot)].batches;
        let needs_batch =
            batches.back().is_none_or(|batch| batch.get_size_bytes() + data.len() > BATCH_BYTES);
        if needs_batch {
            batches.push_back(Batch::new(false));
        }
        let batch = batches.back_mut().expect("a batch is open");
        state.size_bytes -= batch.get_size_bytes();
        batch.add_write(write, key, data);
        state.size_bytes += batch.get_size_bytes();
        if needs_batch {
            self.update_readiness(state, slot);
        }
    }

    /// Blocks the thread while the queue is full.
    pub(crate) fn push_batch(&self, slot: u16, batch: Batch) {
        let mut state = self.state.lock();
        self.space_available.wait_while(&mut state, |state| state.size_bytes > self.capacity_bytes);
        state.size_bytes += batch.get_size_bytes();
        state.slots[usize::from(slot)].batches.push_back(batch);
        self.update_readiness(&mut state, slot);
    }

    /// Queues the deletion of every key in `slot`.
    pub fn push_clear(&self, slot: u16) {
        let mut state = self.state.lock();
        let batches = &mut state.slots[usize::from(slot)].batches;
        if !batches.back().is_some_and(|batch| batch.clears_slot && batch.get_size_bytes() == 0) {
            batches.push_back(Batch::new(true));
            self.update_readiness(&mut state, slot);
        }
    }

    fn update_readiness(&self, state: &mut State, slot: u16) {
        let queue = &state.slots[usize::from(slot)];
        if !queue.is_ready() {
            return;
        }
        if queue.batches.len() > 1 {
            state.priority_slots.insert(slot.reverse_bits());
        }
        if state.ready_slots.insert(slot.reverse_bits()) {
            self.ready_permits.add_permits(1);
        }
    }

    /// The caller must pass the result to [`Self::complete_batch`].
    pub(crate) async fn take_batch(&self) -> (WritePermit, Batch) {
        self.ready_permits.acquire().await.expect("the semaphore is never closed").forget();
        let state = &mut *self.state.lock();
        let reversed_slot = state.priority_slots.pop_first().unwrap_or_else(|| {
            let next = state.ready_slots.range(state.cursor..).next().or(state.ready_slots.first());
            let next = *next.expect("each permit has a ready slot");
            state.cursor = next + 1;
            next
        });
        state.ready_slots.remove(&reversed_slot);
        let slot = reversed_slot.reverse_bits();
        let queue = &mut state.slots[usize::from(slot)];
        let batch = queue.batches.pop_front().expect("a ready slot has a batch");
        let marker_index = (0..MAX_WRITERS_PER_SLOT)
            .find(|&index| queue.active_batches.iter().all(|active| active.0 != index))
            .expect("a ready slot has a free marker");
        queue.active_batches.push((marker_index, batch.start_time));
        queue.are_active_batches_commutative = batch.is_commutative();
        self.update_readiness(state, slot);
        (WritePermit { slot, marker_index }, batch)
    }

    pub(crate) fn complete_batch(&self, permit: WritePermit, batch: &Batch) {
        let mut state = self.state.lock();
        state.size_bytes -= batch.get_size_bytes();
        let queue = &mut state.slots[usize::from(permit.slot)];
        queue.active_batches.retain(|active| active.0 != permit.marker_index);
        self.update_readiness(&mut state, permit.slot);
        self.space_available.notify_all();
        if state.size_bytes == 0 {
            self.emptied.notify_one();
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.state.lock().size_bytes as u64
    }

    /// Waits until every write from [`Self::push_write`] has committed.
    pub async fn wait_until_empty(&self) {
        while self.get_size_bytes() > 0 {
            self.emptied.notified().await;
        }
    }

    /// Returns when the oldest write that has not committed was queued.
    pub fn find_oldest_write(&self) -> Option<Instant> {
        let get_start_time = |queue: &SlotQueue| match queue.active_batches.first() {
            Some(&(_, start_time)) => Some(start_time),
            None => Some(queue.batches.front()?.start_time),
        };
        self.state.lock().slots.iter().filter_map(get_start_time).min()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn only_commutative_batches_of_a_slot_are_active_together() {
        let data = vec![0; BATCH_BYTES];
        let extend = |is_commutative| Write::Extend { deadline_ms: None, is_commutative };
        let mut max_marker_index = 0;
        for seed in 0..10 {
            let (mut random, queue) = (StdRng::seed_from_u64(seed), WriteQueue::new(usize::MAX));
            let mut active: Vec<(WritePermit, Batch)> = Vec::new();
            let mut remaining_push_count = 30;
            while remaining_push_count > 0 || queue.find_oldest_write().is_some() {
                match random.random_range(0..5) {
                    0 if remaining_push_count > 0 => {
                        remaining_push_count -= 1;
                        let slot = random.random_range(0..2);
                        let data = &data[..if random.random() { BATCH_BYTES } else { 1 }];
                        match random.random_range(0..5) {
                            0 => queue.push_clear(slot),
                            1 => queue.push_write(slot, Write::Command, b"key", data),
                            2 => (0..10)
                                .for_each(|_| queue.push_write(slot, extend(true), b"key", data)),
                            _ => queue.push_write(slot, extend(random.random()), b"key", data),
                        }
                    }
                    1 if !active.is_empty() => {
                        let (permit, batch) = active.remove(random.random_range(0..active.len()));
                        assert!(queue.find_oldest_write().unwrap() <= batch.start_time);
                        queue.complete_batch(permit, &batch);
                    }
                    _ => {
                        let Some((permit, batch)) = queue.take_batch().now_or_never() else {
                            continue;
                        };
                        for other in active.iter().filter(|other| other.0.slot == permit.slot) {
                            assert_ne!(other.0, permit, "seed {seed}");
                            assert!(other.1.start_time <= batch.start_time, "seed {seed}");
                            assert!(
                                other.1.is_commutative() && batch.is_commutative(),
                                "seed {seed}"
                            );
                        }
                        max_marker_index = max_marker_index.max(permit.marker_index);
                        active.push((permit, batch));
                    }
                }
            }
            assert_eq!((queue.get_size_bytes(), active.len()), (0, 0), "seed {seed}");
        }
        assert_eq!(max_marker_index, MAX_WRITERS_PER_SLOT - 1);
    }
}
