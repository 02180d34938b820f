//! Partial residency: serving a slot while it loads, and evicting values under memory pressure.
//!
//! A key without an entry is absent if its hash range is loaded or it has a tombstone, and
//! otherwise unknown. Eviction keeps the entry's key, type and deadline, so a known key never
//! becomes unknown. A key that is not resident has no uncommitted write, so any replica that has
//! reached the owner's commit LSN can supply it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use hashbrown::HashTable;

use super::{LoadedKey, LoadedSegment, SlotTable};
use crate::effect::{Effect, EffectError, Opcode};
use crate::entry::Entry;
use crate::hash_index::Position;
use crate::value::map::{self, LargeMap};
use crate::value::sorted_set;
use crate::{KeyHasher, ValueType, ValueView};

/// Evicting a smaller value would not repay the cost of fetching it.
pub(super) const MIN_EVICTED_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Residency {
    /// The key is in memory, or is known to be absent.
    Resident,
    /// A large collection that is loading. See [`SlotTable::is_member_resident`].
    Partial,
    /// The key must be fetched.
    Missing,
}

/// The right to install one fetch's result. A write that replaces the key revokes it.
#[derive(Clone, Debug)]
pub struct FetchTicket {
    key_hash: u64,
    /// The address of this allocation is the ticket's identity, across tables too.
    key: Arc<[u8]>,
}

impl FetchTicket {
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn key_hash(&self) -> u64 {
        self.key_hash
    }
}

pub(super) struct Placeholder {
    ticket: FetchTicket,
    /// Members of a partial key that were fetched and did not exist.
    absent_members: Option<Box<LargeMap>>,
}

pub(super) type Fetches = HashTable<Placeholder>;

/// The part of a slot whose keys are not all known.
pub(super) struct UnloadedKeys {
    /// Disjoint key hash ranges in ascending order.
    ranges: Vec<RangeInclusive<u64>>,
    /// Keys in loaded ranges that the scan omitted for their size.
    large_keys: LargeMap,
    /// Keys that were deleted or fetched as absent.
    tombstones: LargeMap,
}

impl UnloadedKeys {
    pub fn heap_bytes(&self) -> usize {
        self.large_keys.heap_bytes() + self.tombstones.heap_bytes()
    }

    fn has_hash(&self, key_hash: u64) -> bool {
        self.ranges.iter().any(|range| range.contains(&key_hash))
    }

    fn contains(&self, key_hash: u64, key: &[u8]) -> bool {
        self.large_keys.len() > 0 && self.large_keys.get(key).is_some()
            || self.has_hash(key_hash) && self.tombstones.get(key).is_none()
    }

    fn remove_range(&mut self, loaded: &RangeInclusive<u64>) {
        let subtract = |range: &RangeInclusive<u64>| {
            let before =
                loaded.start().checked_sub(1).map(|last| *range.start()..=last.min(*range.end()));
            let after =
                loaded.end().checked_add(1).map(|first| first.max(*range.start())..=*range.end());
            before.into_iter().chain(after).filter(|range| !range.is_empty())
        };
        self.ranges = self.ranges.iter().flat_map(subtract).collect();
    }
}

fn add_to_set(set: &mut LargeMap, member: &[u8]) {
    set.insert(map::create_pair(member, &[]), None);
}

/// Copies `member` from `source` to `target`, and returns whether `source` has it.
fn copy_member(source: &Entry, target: &mut Entry, key_hash: u64, member: &[u8]) -> bool {
    assert_eq!(source.value_type(), target.value_type(), "a partial key changed its type");
    match source.view(&[]) {
        ValueView::Hash(hash) => hash
            .get(member)
            .map(|value| map::insert(target, key_hash, member, value, hash.get_deadline(member)))
            .is_some(),
        ValueView::Set(set) => {
            set.contains(member).then(|| map::insert(target, key_hash, member, &[], None)).is_some()
        }
        ValueView::SortedSet(set) => set
            .get_score(member)
            .map(|score| sorted_set::insert(target, key_hash, member, score))
            .is_some(),
        _ => false,
    }
}

impl SlotTable {
    /// A table of which no key is resident.
    pub fn new_unloaded(hasher: KeyHasher) -> Self {
        let create_set = || LargeMap::new(hasher.hash_key(&[]));
        let unloaded = UnloadedKeys {
            ranges: vec![0..=u64::MAX],
            large_keys: create_set(),
            tombstones: create_set(),
        };
        Self { unloaded: Some(Box::new(unloaded)), ..Self::new(hasher) }
    }

    /// Whether all keys are known, so that the key counts are exact. Values may be evicted.
    #[inline]
    pub fn is_loaded(&self) -> bool {
        self.unloaded.is_none()
    }

    #[inline]
    pub fn is_fully_resident(&self) -> bool {
        self.is_loaded() && self.evicted_key_count == 0
    }

    /// The key hash ranges that remain to be scanned.
    pub fn unloaded_ranges(&self) -> &[RangeInclusive<u64>] {
        self.unloaded.as_ref().map_or(&[], |unloaded| &unloaded.ranges)
    }

    #[inline]
    pub fn get_residency(&self, key: &[u8]) -> Residency {
        if self.is_fully_resident() {
            return Residency::Resident;
        }
        let key_hash = self.hasher.hash_key(key);
        self.get_residency_at(key_hash, key, self.find(key_hash, key))
    }

    #[inline]
    pub(crate) fn get_residency_at(
        &self,
        key_hash: u64,
        key: &[u8],
        position: Option<Position>,
    ) -> Residency {
        match position.map(|position| &self.entries[position]) {
            Some(entry) if entry.is_resident() => Residency::Resident,
            Some(entry) if entry.is_partial() => Residency::Partial,
            None if self
                .unloaded
                .as_ref()
                .is_none_or(|unloaded| !unloaded.contains(key_hash, key)) =>
            {
                Residency::Resident
            }
            _ => Residency::Missing,
        }
    }

    /// Whether the state of `member` is known. See [`crate::Transaction::allow_partial_keys`].
    pub fn is_member_resident(&self, key: &[u8], member: &[u8]) -> bool {
        let key_hash = self.hasher.hash_key(key);
        let Some(entry) = self.get_entry(key_hash, key).filter(|entry| entry.is_partial()) else {
            return self.get_residency(key) == Residency::Resident;
        };
        let absent_members = self
            .find_placeholder(key_hash, key)
            .and_then(|placeholder| placeholder.absent_members.as_ref());
        entry.contains_member(member)
            || absent_members.is_some_and(|members| members.get(member).is_some())
    }

    fn find_placeholder(&self, key_hash: u64, key: &[u8]) -> Option<&Placeholder> {
        self.fetches.find(key_hash, |placeholder| placeholder.ticket.key() == key)
    }

    /// Registers a fetch of `key`. Returns `None` if the key is resident or already has a ticket.
    pub fn begin_fetch(&mut self, key: &[u8]) -> Option<FetchTicket> {
        if self.get_residency(key) == Residency::Resident || self.get_fetch_ticket(key).is_some() {
            return None;
        }
        let ticket = FetchTicket { key_hash: self.hasher.hash_key(key), key: key.into() };
        self.insert_placeholder(&ticket);
        Some(ticket)
    }

    fn insert_placeholder(&mut self, ticket: &FetchTicket) {
        let placeholder = Placeholder { ticket: ticket.clone(), absent_members: None };
        self.fetches
            .insert_unique(ticket.key_hash, placeholder, |placeholder| placeholder.ticket.key_hash);
    }

    /// The valid ticket of `key`, if it is being fetched.
    pub fn get_fetch_ticket(&self, key: &[u8]) -> Option<&FetchTicket> {
        Some(&self.find_placeholder(self.hasher.hash_key(key), key)?.ticket)
    }

    pub fn is_ticket_valid(&self, ticket: &FetchTicket) -> bool {
        self.get_fetch_ticket(&ticket.key).is_some_and(|valid| Arc::ptr_eq(&valid.key, &ticket.key))
    }

    /// Revokes the ticket of a failed fetch, so that another can begin.
    pub fn cancel_fetch(&mut self, ticket: &FetchTicket) {
        if self.is_ticket_valid(ticket) {
            self.revoke_ticket(ticket.key_hash, &ticket.key);
        }
    }

    fn revoke_ticket(&mut self, key_hash: u64, key: &[u8]) {
        if let Ok(slot) =
            self.fetches.find_entry(key_hash, |placeholder| placeholder.ticket.key() == key)
        {
            slot.remove();
        }
        if self.fetches.is_empty() {
            self.fetches = Fetches::new();
        }
    }

    /// Makes a fetched key resident. Returns false, and discards it, if `ticket` was revoked.
    pub fn install_key(&mut self, ticket: &FetchTicket, LoadedKey(mut entry): LoadedKey) -> bool {
        let is_valid = self.is_ticket_valid(ticket);
        if is_valid {
            let position = self.find(ticket.key_hash, &ticket.key);
            if let Some(entry) = &mut entry {
                entry.set_referenced(true);
                // A partial entry holds every change that was made since the fetch began.
                if let Some(partial) =
                    position.map(|position| &self.entries[position]).filter(|old| old.is_partial())
                {
                    entry.set_deadline(partial.deadline_ms());
                    partial.visit_members(|member| {
                        copy_member(partial, entry, ticket.key_hash, member);
                    });
                }
            }
            entry = self.replace_entry(ticket.key_hash, &ticket.key, position, entry);
        }
        if let Some(discarded) = entry {
            self.garbage.add_entry(discarded);
        }
        is_valid
    }

    /// Installs `member` of a large hash, set or sorted set from `fragment`, a fetch of a member
    /// range that contains it. The key becomes [`Residency::Partial`], and `ticket` stays valid
    /// for the whole key. Returns false if `ticket` was revoked or the key has no members.
    pub fn install_member(
        &mut self,
        ticket: &FetchTicket,
        member: &[u8],
        LoadedKey(fragment): &LoadedKey,
    ) -> bool {
        let FetchTicket { key_hash, ref key } = *ticket;
        let Some(fragment) = fragment.as_ref().filter(|_| self.is_ticket_valid(ticket)) else {
            return false;
        };
        if self.get_residency(key) == Residency::Missing {
            let mut entry = Entry::new_empty(key, fragment.value_type(), fragment.deadline_ms());
            match fragment.value_type() {
                ValueType::Hash | ValueType::Set | ValueType::SortedSet => entry.mark_partial(),
                _ => return false,
            }
            self.replace_entry(key_hash, key, self.find(key_hash, key), Some(entry));
            self.insert_placeholder(ticket);
        }
        if self.is_member_resident(key, member) {
            return true;
        }
        let position = self.find(key_hash, key).expect("a partial key has an entry");
        let old_footprint = super::Footprint::measure(&self.entries[position]);
        if copy_member(fragment, &mut self.entries[position], key_hash, member) {
            self.account_for_edit(key_hash, position, old_footprint);
        } else if let Some(placeholder) =
            self.fetches.find_mut(key_hash, |placeholder| placeholder.ticket.key == *key)
        {
            add_to_set(
                placeholder.absent_members.get_or_insert_with(|| Box::new(LargeMap::new(key_hash))),
                member,
            );
        }
        true
    }

    /// Installs the keys of `segment` that are still unknown, and marks its hash range as loaded.
    pub fn install_segment(&mut self, segment: LoadedSegment) {
        let Some(mut unloaded) = self.unloaded.take() else {
            return self.garbage.add(usize::MAX, segment);
        };
        self.entries.reserve_range(&segment.hash_range, segment.entries.len(), |entry, _| {
            self.hasher.hash_key(entry.key())
        });
        let (first_hash, last_hash) = (segment.hash_range.start(), segment.hash_range.end());
        let is_range_unknown = unloaded.tombstones.len() == 0
            && (unloaded.ranges.iter())
                .any(|range| range.contains(first_hash) && range.contains(last_hash));
        for (key_hash, entry) in segment.entries {
            if !(is_range_unknown || unloaded.contains(key_hash, entry.key()))
                || self.find(key_hash, entry.key()).is_some()
            {
                self.garbage.add_entry(entry);
                continue;
            }
            if entry.is_resident() && !self.fetches.is_empty() {
                self.revoke_ticket(key_hash, entry.key());
            }
            if unloaded.large_keys.len() > 0 {
                unloaded.large_keys.remove(entry.key());
            }
            self.store_entry(key_hash, None, Some(entry));
        }
        for (key_hash, key) in segment.large_keys {
            if unloaded.contains(key_hash, &key) && self.find(key_hash, &key).is_none() {
                add_to_set(&mut unloaded.large_keys, &key);
            }
        }
        unloaded.remove_range(&segment.hash_range);
        self.set_unloaded(unloaded);
    }

    fn set_unloaded(&mut self, unloaded: Box<UnloadedKeys>) {
        if unloaded.ranges.is_empty() && unloaded.large_keys.len() == 0 {
            self.garbage.add(unloaded.heap_bytes(), unloaded);
        } else {
            self.unloaded = Some(unloaded);
        }
    }

    /// Records that the table has the current state of `key`.
    #[inline]
    pub(super) fn mark_known(&mut self, key_hash: u64, key: &[u8], is_present: bool) {
        if !self.fetches.is_empty() {
            self.revoke_ticket(key_hash, key);
        }
        if let Some(mut unloaded) = self.unloaded.take() {
            unloaded.large_keys.remove(key);
            if !is_present && unloaded.has_hash(key_hash) {
                add_to_set(&mut unloaded.tombstones, key);
            }
            self.set_unloaded(unloaded);
        }
    }

    /// Handles a logged update to a value that is not in memory: a fetch in flight may predate it.
    pub(super) fn apply_to_nonresident_key(
        &mut self,
        position: Option<Position>,
        effect: Effect<'_>,
    ) -> Result<(), EffectError> {
        self.revoke_ticket(effect.key_hash, effect.key);
        let Some(position) = position else { return Ok(()) };
        self.evict_at(effect.key_hash, position);
        if effect.opcode == Opcode::SetDeadline { self.update_at(position, effect) } else { Ok(()) }
    }

    fn evict_at(&mut self, key_hash: u64, position: Position) {
        if let Some(old_entry) =
            self.store_entry(key_hash, Some(position), Some(self.entries[position].to_evicted()))
        {
            self.garbage.add_entry(old_entry);
        }
    }

    /// Returns about `count` positions from `cursor` on, and the next cursor.
    fn scan_positions(&self, cursor: u64, count: usize) -> (Vec<Position>, u64) {
        let mut positions = Vec::new();
        let next_cursor = self.entries.scan(cursor, count, |entry, hash_prefix| {
            positions.extend(self.entries.find(hash_prefix, |other| std::ptr::eq(entry, other)));
        });
        (positions, next_cursor)
    }

    /// Visits about `visit_count` entries from `cursor` on, and moves them out of sparse slab
    /// pages. Returns the next cursor, which is 0 at the end.
    pub fn defragment_entries(&mut self, cursor: u64, visit_count: usize) -> u64 {
        let (positions, next_cursor) = self.scan_positions(cursor, visit_count);
        positions.into_iter().for_each(|position| self.entries[position].relocate());
        next_cursor
    }

    /// Advances CLOCK eviction over about `visit_count` keys, and returns the bytes released. It
    /// evicts committed values of at most `max_value_bytes` that were not used since the last visit.
    pub fn evict_cold_keys(&mut self, visit_count: usize, max_value_bytes: usize) -> usize {
        assert!(self.versions.is_enabled, "eviction requires enable_versions");
        let visited;
        (visited, self.eviction_cursor) = self.scan_positions(self.eviction_cursor, visit_count);
        let old_bytes = self.entry_bytes;
        for position in visited {
            let entry = &mut self.entries[position];
            let value_bytes = entry.memory_bytes() - entry.key().len();
            if entry.is_referenced() {
                entry.set_referenced(false);
            } else if entry.is_resident()
                && (MIN_EVICTED_BYTES..=max_value_bytes).contains(&value_bytes)
            {
                let key_hash = self.hasher.hash_key(entry.key());
                if self.versions.find(key_hash, entry.key()).is_none() {
                    self.evict_at(key_hash, position);
                }
            }
        }
        old_bytes - self.entry_bytes
    }
}
