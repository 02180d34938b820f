//! Overlaps the cache misses of several commands.
//!
//! A lookup is a chain of dependent misses: slot, bucket, entry, and several more for a member
//! of a large collection. Each step is taken for a whole batch before the next one.

use std::mem::offset_of;
use std::ops::Range;

use tercet_commands::resolve_command;
use tercet_data::{MemberPrefetch, SlotTable};
use tercet_log::Slot;
use tercet_prefetch::{CACHE_LINE_BYTES, PrefetchQueue, prefetch_bytes};
use tercet_resp::{RequestParser, hash_slot};

use super::lock::{TaskLock, TaskLockGuard};
use super::{OwnedSlot, SlotCell, SlotState, Slots};

/// With these limits, what one scan prefetches stays in the cache until it is used.
const MAX_LOOKUPS_PER_SCAN: usize = 32;
const MAX_SCANNED_BYTES: usize = 32 << 10;

/// The fields that a read uses come first in a [`SlotCell`] and in its table.
const CELL_READ_BYTES: usize = offset_of!(SlotCell, state)
    + TaskLock::<SlotState>::VALUE_OFFSET
    + offset_of!(OwnedSlot, table)
    + SlotTable::READ_BYTES;
/// A read changes the statistics and the lock.
const CELL_LOCK_BYTES: usize = 2 * CACHE_LINE_BYTES;

#[derive(Clone, Copy, Default)]
enum Step {
    #[default]
    Bucket,
    Entry,
    Member,
    UndoLog,
    PreImage,
    FreeUndoRecords,
}

/// `key` and `member` are ranges of [`Prefetcher::names`].
#[derive(Default)]
struct Lookup {
    slot: Slot,
    next_step: Step,
    is_write: bool,
    key_hash: u64,
    key: Range<usize>,
    member: Option<Range<usize>>,
    member_prefetch: MemberPrefetch,
}

impl Lookup {
    /// Takes `next_step`, and returns the one after it.
    #[inline]
    fn take_step(
        &mut self,
        slots: &Slots,
        state: &mut TaskLockGuard<SlotState>,
        names: &[u8],
        queue: &mut PrefetchQueue,
    ) -> Option<Step> {
        let OwnedSlot { table, log, .. } = state.owned.as_ref()?;
        match self.next_step {
            Step::Bucket => {
                self.key_hash = table.hasher().hash_key(&names[self.key.clone()]);
                table.queue_bucket(self.key_hash, queue);
                if self.is_write {
                    log.queue_for_write(queue);
                    table.queue_undo_log(queue);
                    queue.push_value(&slots.next_expiries_ms[usize::from(self.slot)]);
                } else {
                    queue.push_value(&**log);
                }
                Some(Step::Entry)
            }
            Step::Entry => {
                table.queue_entry(self.key_hash, queue);
                self.member.is_some().then_some(Step::Member)
            }
            Step::Member => {
                let member = &names[self.member.clone()?];
                (table.queue_member(self.key_hash, member, &mut self.member_prefetch, queue))
                    .then_some(Step::Member)
            }
            Step::UndoLog => {
                table.queue_undo_log(queue);
                table.has_uncommitted_writes().then_some(Step::PreImage)
            }
            Step::PreImage => {
                table.queue_pre_images(queue);
                Some(Step::FreeUndoRecords)
            }
            Step::FreeUndoRecords => {
                slots.advance_commit(self.slot, state.owned.as_mut()?);
                None
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Prefetcher {
    lookups: Vec<Lookup>,
    names: Vec<u8>,
    queue: PrefetchQueue,
}

impl Prefetcher {
    /// Queues the lookups of the first requests of `input`, and returns the length of those.
    #[inline]
    pub fn scan_requests(&mut self, slots: &Slots, input: &[u8]) -> usize {
        let input = &input[..input.len().min(MAX_SCANNED_BYTES)];
        let mut parser = RequestParser::default();
        let mut length = 0;
        while self.lookups.len() < MAX_LOOKUPS_PER_SCAN
            && let Ok(Some(request)) = parser.parse(&input[length..])
        {
            length += request.length;
            if request.arguments.len() > 1 {
                self.add_request(slots, &request.arguments);
            }
        }
        length
    }

    #[inline]
    pub fn has_enough_lookups(&self) -> bool {
        self.lookups.len() >= MAX_LOOKUPS_PER_SCAN / 4
    }

    #[inline]
    fn add_request(&mut self, slots: &Slots, arguments: &[&[u8]]) {
        let Ok(spec) = resolve_command(arguments) else { return };
        spec.visit_lookups(arguments, MAX_LOOKUPS_PER_SCAN, |key, member, score_change| {
            if self.lookups.len() < MAX_LOOKUPS_PER_SCAN {
                let (slot, is_write) = (hash_slot(key), spec.is_write());
                // Repeating this on a hot slot would take its cache lines from the lock's holder.
                if self.lookups.last().is_none_or(|last| last.slot != slot) {
                    queue_cell(slots.get_cell(slot), is_write, &mut self.queue);
                }
                let (key, member) = (self.copy_name(key), member.map(|name| self.copy_name(name)));
                let member_prefetch = MemberPrefetch::new(score_change);
                self.lookups.push(Lookup {
                    slot,
                    next_step: Step::Bucket,
                    is_write,
                    key_hash: 0,
                    key,
                    member,
                    member_prefetch,
                });
            }
        });
    }

    #[inline]
    fn copy_name(&mut self, name: &[u8]) -> Range<usize> {
        self.names.extend_from_slice(name);
        self.names.len() - name.len()..self.names.len()
    }

    /// Queues the release of the slot's committed undo records. Its next command would free them
    /// too, but with cache misses that nothing overlaps.
    #[inline]
    pub fn add_committed_slot(&mut self, slots: &Slots, slot: Slot) {
        if self.lookups.last().is_some_and(|last| last.slot == slot) {
            return;
        }
        queue_cell(slots.get_cell(slot), true, &mut self.queue);
        self.lookups.push(Lookup { slot, next_step: Step::UndoLog, ..Lookup::default() });
        if self.lookups.len() >= MAX_LOOKUPS_PER_SCAN / 2 {
            self.finish_lookups(slots);
        }
    }

    /// Each pass takes one step of each lookup. It skips locked slots, unless only those are left.
    pub fn finish_lookups(&mut self, slots: &Slots) {
        if let [Lookup { next_step: Step::Bucket, .. }] = self.lookups[..] {
            self.queue.issue_prefetches();
            self.lookups.clear();
        }
        let mut has_advanced = true;
        while !self.lookups.is_empty() {
            self.queue.issue_prefetches();
            let must_wait = !std::mem::take(&mut has_advanced);
            // A pipeline on a hot slot locks it once per pass. Other threads can use the slot while
            // this one waits for memory.
            let (mut last_lock, mut guard) = (None, None);
            self.lookups.retain_mut(|lookup| {
                let is_exclusive = matches!(lookup.next_step, Step::FreeUndoRecords);
                if last_lock.replace((lookup.slot, is_exclusive))
                    != Some((lookup.slot, is_exclusive))
                {
                    guard = None;
                    let lock = &slots.get_cell(lookup.slot).state;
                    guard = match (is_exclusive, must_wait) {
                        (true, true) => lock.try_lock_with_spin(),
                        (true, false) => lock.try_lock(),
                        (false, true) => lock.try_lock_shared_with_spin(),
                        (false, false) => lock.try_lock_shared(),
                    };
                }
                let Some(state) = &mut guard else { return !must_wait };
                has_advanced = true;
                let next_step = lookup.take_step(slots, state, &self.names, &mut self.queue);
                next_step.map(|step| lookup.next_step = step).is_some()
            });
        }
        self.queue.issue_prefetches();
        self.names.clear();
    }
}

impl Slots {
    #[inline]
    pub(crate) fn prefetch_slot(&self, slot: Slot) {
        prefetch_bytes(std::ptr::from_ref(self.get_cell(slot)).cast(), CELL_READ_BYTES);
    }
}

#[inline]
fn queue_cell(cell: &SlotCell, is_write: bool, queue: &mut PrefetchQueue) {
    if is_write {
        return queue.push_for_write(cell);
    }
    let address = std::ptr::from_ref(cell).cast::<u8>();
    queue.push_bytes_for_write(address, CELL_LOCK_BYTES);
    queue.push_bytes(address.wrapping_add(CELL_LOCK_BYTES), CELL_READ_BYTES - CELL_LOCK_BYTES);
}
