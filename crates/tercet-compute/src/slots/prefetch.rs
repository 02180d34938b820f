//! Overlaps the cache misses of several commands.
//!
//! A lookup is a chain of dependent misses: slot, bucket, entry, and several more for a member
//! of a large collection. Each step is taken for a whole batch before the next one.

use std::ops::Range;

use tercet_commands::resolve_command;
use tercet_data::{MemberPrefetch, SlotTable};
use tercet_log::Slot;
use tercet_prefetch::{CACHE_LINE_BYTES, prefetch_bytes, prefetch_for_write, prefetch_value};
use tercet_resp::{RequestParser, hash_slot};

use super::lock::TaskLockGuard;
use super::{OwnedSlot, SlotCell, SlotState, Slots};

/// With these limits, what one scan prefetches stays in the cache until it is used.
const MAX_LOOKUPS_PER_SCAN: usize = 32;
const MAX_SCANNED_BYTES: usize = 32 << 10;

/// The fields that a read uses come first in a [`SlotCell`] and in its table.
const CELL_READ_BYTES: usize = 4 * CACHE_LINE_BYTES;

/// `key` and `member` are ranges of [`Prefetcher::names`].
#[derive(Default)]
struct Lookup {
    slot: Slot,
    is_write: bool,
    key_hash: u64,
    key: Range<usize>,
    member: Option<Range<usize>>,
    member_prefetch: MemberPrefetch,
}

#[derive(Default)]
pub(crate) struct Prefetcher {
    lookups: Vec<Lookup>,
    names: Vec<u8>,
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
                prefetch_cell(slots.get_cell(slot), is_write);
                let (key, member) = (self.copy_name(key), member.map(|name| self.copy_name(name)));
                let member_prefetch = MemberPrefetch::new(score_change);
                self.lookups.push(Lookup {
                    slot,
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

    /// Takes the remaining steps for the queued lookups.
    pub fn finish_lookups(&mut self, slots: &Slots) {
        let mut runner = StepRunner::new(slots);
        let Self { lookups, names } = self;
        if lookups.len() > 1 {
            runner.run_step(lookups, |OwnedSlot { table, log, .. }, lookup| {
                lookup.key_hash = table.hasher().hash_key(&names[lookup.key.clone()]);
                table.prefetch_bucket(lookup.key_hash);
                if lookup.is_write {
                    prefetch_for_write(&**log);
                    table.prefetch_undo_log();
                    prefetch_value(&slots.next_expiries_ms[usize::from(lookup.slot)]);
                }
                prefetch_value(&**log);
                true
            });
            runner.run_step(lookups, |owned, lookup| {
                owned.table.prefetch_entry(lookup.key_hash);
                lookup.member.is_some()
            });
            while !lookups.is_empty() {
                runner.run_step(lookups, |owned, lookup| {
                    let member = &names[lookup.member.clone().unwrap_or_default()];
                    owned.table.prefetch_member(
                        lookup.key_hash,
                        member,
                        &mut lookup.member_prefetch,
                    )
                });
            }
        }
        lookups.clear();
        names.clear();
    }

    /// Queues a slot for [`Self::free_undo_records`], which must be the next other call.
    #[inline]
    pub fn add_committed_slot(&mut self, slots: &Slots, slot: Slot) {
        if self.lookups.last().is_some_and(|last| last.slot == slot) {
            return;
        }
        if self.lookups.len() == MAX_LOOKUPS_PER_SCAN {
            self.free_undo_records(slots);
        }
        prefetch_cell(slots.get_cell(slot), true);
        self.lookups.push(Lookup { slot, ..Lookup::default() });
    }

    /// Frees committed undo records in a batch. Each slot's next command would do so too, but with
    /// cache misses that nothing overlaps.
    pub fn free_undo_records(&mut self, slots: &Slots) {
        let mut runner = StepRunner::new(slots);
        if self.lookups.len() > 1 {
            for prefetch in [SlotTable::prefetch_undo_log, SlotTable::prefetch_pre_image] {
                runner.run_step(&mut self.lookups, |owned, _| {
                    prefetch(&owned.table);
                    owned.table.has_uncommitted_writes()
                });
            }
        }
        runner.run_step(&mut self.lookups, |owned, lookup| {
            slots.advance_commit(lookup.slot, owned);
            false
        });
    }
}

impl Slots {
    #[inline]
    pub(crate) fn prefetch_slot(&self, slot: Slot) {
        prefetch_cell(self.get_cell(slot), false);
    }
}

#[inline]
fn prefetch_cell(cell: &SlotCell, is_write: bool) {
    prefetch_for_write(&cell.statistics);
    prefetch_for_write(&cell.state);
    let start = 2 * CACHE_LINE_BYTES;
    let end = if is_write { size_of::<SlotCell>() } else { CELL_READ_BYTES };
    prefetch_bytes(std::ptr::from_ref(cell).cast::<u8>().wrapping_add(start), end - start);
}

/// Keeps a slot locked until a lookup names another, so a pipeline on a hot slot locks it once.
struct StepRunner<'a> {
    slots: &'a Slots,
    last_slot: Option<Slot>,
    guard: Option<TaskLockGuard<'a, SlotState>>,
}

impl<'a> StepRunner<'a> {
    fn new(slots: &'a Slots) -> Self {
        Self { slots, last_slot: None, guard: None }
    }

    /// Keeps the lookups for which `take_step` returns true. Drops those whose slot stays locked.
    #[inline]
    fn run_step(
        &mut self,
        lookups: &mut Vec<Lookup>,
        mut take_step: impl FnMut(&mut OwnedSlot, &mut Lookup) -> bool,
    ) {
        lookups.retain_mut(|lookup| {
            if self.last_slot.replace(lookup.slot) != Some(lookup.slot) {
                drop(self.guard.take());
                self.guard = self.slots.get_cell(lookup.slot).state.try_lock_with_spin();
            }
            let owned = self.guard.as_mut().and_then(|state| state.owned.as_mut());
            owned.is_some_and(|owned| take_step(owned, lookup))
        });
    }
}
