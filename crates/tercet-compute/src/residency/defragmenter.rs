//! Frees sparse pages near the memory limit.
//!
//! Eviction and deletion free blocks that only values of the same size can reuse. Without this,
//! a change of the value sizes can double the resident memory.

use std::time::{Duration, Instant};

use tercet_data::{DefragmentationCursor, SlotTable, get_fragmented_bytes};
use tercet_log::{SLOT_COUNT, Slot};

use super::allocator::{allocate_compactly, read_fragmented_bytes};
use crate::slot_store::SlotStore;

/// A pass starts when data and free blocks together exceed this share of the limit.
const MIN_USAGE_PERCENT: u64 = 80;
/// The free blocks must also have grown by this share of the limit since the last pass.
const MIN_GROWTH_PERCENT: u64 = 10;
const MIN_GROWTH_BYTES: u64 = 8 << 20;
/// Bounds the time under a slot's lock.
const KEYS_PER_VISIT: usize = 128;
const VISITS_PER_STEP: usize = 32;
/// Lets a serving thread that waits for this core run.
const STEP_PAUSE: Duration = Duration::from_micros(200);
/// Reading jemalloc's statistics locks all of its arenas in turn.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Defragmenter {
    /// The slot of the running pass.
    position: Option<Slot>,
    cursor: DefragmentationCursor,
    /// What the last pass could not free.
    residual_bytes: u64,
    measurement_time: Option<Instant>,
    step_count: usize,
}

impl Defragmenter {
    /// Returns whether a pass is running. Entries move to `arenas`, those of the event loops, so that
    /// later writes can reuse their blocks.
    pub fn run_step(
        &mut self,
        slots: &(dyn SlotStore + 'static),
        arenas: &[u32],
        used_bytes: u64,
        limit_bytes: u64,
    ) -> bool {
        let min_growth_bytes = MIN_GROWTH_BYTES.max(limit_bytes / 100 * MIN_GROWTH_PERCENT);
        if self.position.is_none()
            && self.measurement_time.is_none_or(|time| time.elapsed() > MEASUREMENT_INTERVAL)
        {
            self.measurement_time = Some(Instant::now());
            let fragmented_bytes = get_fragmented_bytes() as u64 + read_fragmented_bytes();
            self.residual_bytes = self.residual_bytes.min(fragmented_bytes);
            let is_due = used_bytes + fragmented_bytes > limit_bytes / 100 * MIN_USAGE_PERCENT
                && fragmented_bytes - self.residual_bytes > min_growth_bytes;
            self.position = is_due.then_some(0);
        }
        if self.position.is_none() {
            return false;
        }
        self.step_count += 1;
        allocate_compactly(arenas[self.step_count % arenas.len()], || {
            for _ in 0..VISITS_PER_STEP {
                self.position =
                    self.position.and_then(|slot| visit_slot(slots, slot, &mut self.cursor));
            }
        });
        if self.position.is_none() {
            // Blocks that were freed during the pass may be reclaimed by another.
            self.residual_bytes += min_growth_bytes;
            self.measurement_time = None;
        }
        std::thread::sleep(STEP_PAUSE);
        true
    }
}

/// Returns the slot of the next visit, unless the pass is complete.
fn visit_slot(
    slots: &(dyn SlotStore + 'static),
    slot: Slot,
    cursor: &mut DefragmentationCursor,
) -> Option<Slot> {
    let defragment = |table: &mut SlotTable| table.defragment_entries(cursor, KEYS_PER_VISIT);
    if slots.blocking_with_table(slot, defragment) == Some(true) {
        return Some(slot);
    }
    *cursor = DefragmentationCursor::default();
    (slot + 1..SLOT_COUNT as Slot).find(|&slot| slots.get_usage(slot).key_count > 0)
}
