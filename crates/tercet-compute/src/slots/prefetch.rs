//! Overlaps the cache misses of several commands.
//!
//! A lookup is a chain of dependent misses: slot, bucket, entry, and up to three more for a member
//! of a large collection. Each step is taken for a whole batch before the next one.

use std::ops::Range;

use tercet_commands::resolve_command;
use tercet_data::MemberPrefetchStep;
use tercet_log::Slot;
use tercet_prefetch::{prefetch_for_write, prefetch_value};
use tercet_resp::{RequestParser, hash_slot};

use super::{OwnedSlot, Slots};

/// With these limits, what one scan prefetches stays in the cache until it is used.
const MAX_LOOKUPS_PER_SCAN: usize = 32;
const MAX_SCANNED_BYTES: usize = 32 << 10;

/// `key` and `member` are ranges of [`Prefetcher::names`].
struct Lookup {
    slot: Slot,
    is_write: bool,
    key_hash: u64,
    key: Range<usize>,
    member: Option<Range<usize>>,
}

#[derive(Default)]
pub(crate) struct Prefetcher {
    lookups: Vec<Lookup>,
    names: Vec<u8>,
}

impl Prefetcher {
    /// Queues the lookups of the first requests of `input`. Returns their count and their length.
    pub fn scan_requests(&mut self, slots: &Slots, input: &[u8]) -> (usize, usize) {
        let input = &input[..input.len().min(MAX_SCANNED_BYTES)];
        let max_lookup_count = self.lookups.len() + MAX_LOOKUPS_PER_SCAN;
        let mut parser = RequestParser::default();
        let (mut request_count, mut length) = (0, 0);
        while self.lookups.len() < max_lookup_count
            && let Ok(Some(request)) = parser.parse(&input[length..])
        {
            (request_count, length) = (request_count + 1, length + request.length);
            if request.arguments.len() > 1 {
                self.add_request(slots, &request.arguments, max_lookup_count);
            }
        }
        (request_count, length)
    }

    #[inline]
    fn add_request(&mut self, slots: &Slots, arguments: &[&[u8]], max_lookup_count: usize) {
        let Ok(spec) = resolve_command(arguments) else { return };
        spec.visit_lookups(arguments, |key, member| {
            if self.lookups.len() < max_lookup_count {
                let slot = hash_slot(key);
                let cell = slots.get_cell(slot);
                prefetch_for_write(&cell.statistics);
                prefetch_for_write(&cell.state);
                prefetch_value(cell);
                let (key, member) = (self.copy_name(key), member.map(|name| self.copy_name(name)));
                let is_write = spec.is_write();
                self.lookups.push(Lookup { slot, is_write, key_hash: 0, key, member });
            }
        });
    }

    #[inline]
    fn copy_name(&mut self, name: &[u8]) -> Range<usize> {
        self.names.extend_from_slice(name);
        self.names.len() - name.len()..self.names.len()
    }

    /// Takes the remaining steps of all queued lookups.
    pub fn finish_lookups(&mut self, slots: &Slots) {
        let Self { lookups, names } = self;
        if lookups.len() > 1 {
            run_step(slots, lookups, |OwnedSlot { table, log, .. }, lookup| {
                lookup.key_hash = table.hasher().hash_key(&names[lookup.key.clone()]);
                table.prefetch_bucket(lookup.key_hash);
                if lookup.is_write {
                    prefetch_for_write(&**log);
                    prefetch_value(&slots.next_expiries_ms[usize::from(lookup.slot)]);
                }
                prefetch_value(&**log);
                true
            });
            run_step(slots, lookups, |owned, lookup| {
                owned.table.prefetch_entry(lookup.key_hash);
                lookup.member.is_some()
            });
            for step in MemberPrefetchStep::ALL {
                run_step(slots, lookups, |owned, lookup| {
                    let member = &names[lookup.member.clone().unwrap_or_default()];
                    owned.table.prefetch_member(lookup.key_hash, member, step)
                });
            }
        }
        lookups.clear();
        names.clear();
    }
}

/// Keeps the lookups for which `take_step` returns true. Drops those whose slot stays locked.
#[inline]
fn run_step(
    slots: &Slots,
    lookups: &mut Vec<Lookup>,
    mut take_step: impl FnMut(&OwnedSlot, &mut Lookup) -> bool,
) {
    let (mut locked_slot, mut guard) = (None, None);
    lookups.retain_mut(|lookup| {
        if locked_slot.replace(lookup.slot) != Some(lookup.slot) {
            drop(guard.take());
            guard = slots.get_cell(lookup.slot).state.try_lock_with_spin();
        }
        let owned = guard.as_ref().and_then(|state| state.owned.as_ref());
        owned.is_some_and(|owned| take_step(owned, lookup))
    });
}
