//! Large collections whose members are fetched, read and changed while the whole key loads.
//!
//! A partial entry cannot tell whether a removal empties its collection. So it permits one only if
//! it holds another live member, which a sample of any member range can supply.
//!
//! A partial string, list or stream has no contents, so that its metadata needs no load.

use std::ops::RangeInclusive;

use super::fingerprints::State;
use super::residency::LoadState;
use super::{FetchTicket, Footprint, LoadedKey, MissingNames, Residency, SlotTable, has_passed};
use crate::entry::Entry;
use crate::hash_index::Position;
use crate::value::map::{self, LargeMap};
use crate::value::sorted_set;
use crate::{ValueType, ValueView, hash_member};

/// Bounds the time under the slot's lock, there and when the whole key is installed.
const MAX_SAMPLED_MEMBERS: usize = 64;

/// What is known about a partial key, apart from the members in its entry.
pub(super) struct MemberState {
    /// Members that were fetched as absent, or removed. The entry takes precedence.
    absent_members: LargeMap,
    /// A removal was refused because no other live member is known.
    needs_sample: bool,
    /// Its part of `SlotTable::absent_member_bytes`.
    pub absent_bytes: usize,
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

/// Gives a hash, set or sorted set its large encoding, whose undo records each revert one member.
fn convert_to_large(entry: &mut Entry, key_hash: u64) {
    match entry.value_type() {
        ValueType::SortedSet => _ = sorted_set::convert_to_large(entry, key_hash),
        ValueType::Hash | ValueType::Set => _ = map::convert_to_large(entry, key_hash),
        _ => {}
    }
}

/// Whether `entry` holds a member that has not expired and satisfies `predicate`.
pub(crate) fn has_live_member(
    entry: &Entry,
    now_ms: u64,
    predicate: impl Fn(&[u8]) -> bool,
) -> bool {
    match entry.view(&[]) {
        ValueView::Hash(hash) => (hash.iter())
            .any(|(field, _)| !has_passed(hash.get_deadline(field), now_ms) && predicate(field)),
        ValueView::Set(set) => set.iter().any(predicate),
        ValueView::SortedSet(set) => set.iter().any(|(member, _)| predicate(member)),
        _ => false,
    }
}

impl SlotTable {
    fn get_member_state(&self, key_hash: u64, key: &[u8]) -> Option<&MemberState> {
        self.find_placeholder(key_hash, key)?.members.as_deref()
    }

    fn get_member_state_mut(&mut self, key_hash: u64, key: &[u8]) -> &mut MemberState {
        let placeholder = self.find_placeholder_mut(key_hash, key);
        placeholder
            .and_then(|placeholder| placeholder.members.as_deref_mut())
            .expect("the key is partial")
    }

    /// Whether the state of `member` is known. See [`crate::Transaction::allow_partial_keys`].
    pub fn is_member_resident(&self, key: &[u8], member: &[u8]) -> bool {
        let key_hash = self.hasher.hash_key(key);
        let Some(entry) = self.get_entry(key_hash, key).filter(|entry| entry.is_partial()) else {
            return self.get_residency(key) == Residency::Resident;
        };
        !entry.value_type().has_members()
            || entry.contains_member(member)
            || (self.get_member_state(key_hash, key))
                .is_some_and(|state| state.absent_members.get(member).is_some())
    }

    /// `None` if `key` is absent, or if its name is not in memory.
    pub fn get_value_type(&self, key: &[u8]) -> Option<ValueType> {
        self.get_entry(self.hasher.hash_key(key), key).map(Entry::value_type)
    }

    /// Whether the table has the name of `key`, and its deadline has not passed.
    pub fn has_live_name(&self, key: &[u8], now_ms: u64) -> bool {
        let entry = self.get_entry(self.hasher.hash_key(key), key);
        entry.is_some_and(|entry| !has_passed(entry.deadline_ms(), now_ms))
    }

    /// The name, type and deadline of `key`, if the table has them.
    pub fn find_name(&self, key: &[u8]) -> Option<LoadedKey> {
        let entry = self.get_entry(self.hasher.hash_key(key), key)?;
        Some(LoadedKey(Some(entry.create_name(true))))
    }

    /// The first partial hash from `cursor` on that has no live field, and so may have expired.
    pub(crate) fn find_undecided_hash(&self, cursor: u64, now_ms: u64) -> Option<MissingNames> {
        let is_undecided = |entry: &Entry| {
            entry.value_type() == ValueType::Hash
                && !has_passed(entry.deadline_ms(), now_ms)
                && !has_live_member(entry, now_ms, |_| true)
        };
        let (key_hash, key) = (self.fetches.iter().filter(|next| next.members.is_some()))
            .map(|placeholder| (placeholder.ticket.key_hash(), placeholder.ticket.key()))
            .filter(|&(key_hash, key)| {
                key_hash >= cursor && self.get_entry(key_hash, key).is_some_and(is_undecided)
            })
            .min()?;
        Some(MissingNames::LargeKey { key_hash, key: key.to_vec() })
    }

    /// Leaves the hashes whose loads were cancelled to expiry, which a partial entry would keep from
    /// reading the deadlines of their other fields. No key may have an uncommitted write.
    pub(super) fn forget_partial_hashes(&mut self) {
        for ticket in Vec::from_iter(self.fetches.iter().map(|next| next.ticket.clone())) {
            let (key_hash, key) = (ticket.key_hash(), ticket.key());
            let is_partial_hash =
                |entry: &Entry| entry.is_partial() && entry.value_type() == ValueType::Hash;
            if let Some(position) =
                self.find(key_hash, key).filter(|&at| is_partial_hash(&self.entries[at]))
            {
                self.revoke_ticket(key_hash, key);
                self.forget_key(key_hash, position, State::Unverified);
            }
        }
    }

    pub(crate) fn mark_member_absent(&mut self, key_hash: u64, key: &[u8], member: &[u8]) {
        let state = self.get_member_state_mut(key_hash, key);
        state.absent_members.insert(map::create_pair(member, &[]), None);
        let new_bytes = state.absent_members.heap_bytes();
        let old_bytes = std::mem::replace(&mut state.absent_bytes, new_bytes);
        self.absent_member_bytes = self.absent_member_bytes + new_bytes - old_bytes;
    }

    /// For a key that no load is expected to complete. Once it is partial, eviction may remove it and
    /// revoke its ticket, unless [`Self::mark_loading`] was called.
    pub fn allow_partial_eviction(&mut self, ticket: &FetchTicket) {
        self.raise_load_state(ticket, LoadState::Omitted);
    }

    /// Records that the whole key is being loaded, so that eviction does not revoke `ticket`.
    pub fn mark_loading(&mut self, ticket: &FetchTicket) {
        self.raise_load_state(ticket, LoadState::Running);
    }

    fn raise_load_state(&mut self, ticket: &FetchTicket, state: LoadState) {
        if let Some(placeholder) = self.find_placeholder_mut(ticket.key_hash(), ticket.key()) {
            placeholder.load_state = state.max(placeholder.load_state);
        }
    }

    fn get_load_state(&self, key_hash: u64, key: &[u8]) -> LoadState {
        self.find_placeholder(key_hash, key)
            .map_or(LoadState::Expected, |placeholder| placeholder.load_state)
    }

    pub(super) fn can_evict_partial_key(&self, key_hash: u64, key: &[u8]) -> bool {
        // Without a ticket, its load was abandoned.
        self.get_fetch_ticket(key).is_none()
            || self.get_load_state(key_hash, key) == LoadState::Omitted
    }

    pub(crate) fn request_sample(&mut self, key_hash: u64, key: &[u8]) {
        self.get_member_state_mut(key_hash, key).needs_sample = true;
    }

    /// Whether the last access to the partial `key` failed for lack of what [`Self::install_sample`]
    /// supplies. Resets that state.
    pub fn take_sample_request(&mut self, key: &[u8]) -> bool {
        let placeholder = self.find_placeholder_mut(self.hasher.hash_key(key), key);
        (placeholder.and_then(|placeholder| placeholder.members.as_mut()))
            .is_some_and(|state| std::mem::take(&mut state.needs_sample))
    }

    /// Installs `member` of a large hash, set or sorted set from `fragment`, a fetch of a member
    /// range that contains it. Of another type the name suffices. The key becomes
    /// [`Residency::Partial`], and `ticket` stays valid for the whole key. Returns false if `ticket`
    /// was revoked or the key is absent.
    pub fn install_member(
        &mut self,
        ticket: &FetchTicket,
        member: &[u8],
        LoadedKey(fragment): &LoadedKey,
    ) -> bool {
        let (key_hash, key) = (ticket.key_hash(), ticket.key());
        let Some(fragment) = fragment.as_ref().filter(|_| self.is_ticket_valid(ticket)) else {
            return false;
        };
        if self.get_residency(key) == Residency::Missing {
            let mut entry = Entry::new_empty(key, fragment.value_type(), fragment.deadline_ms());
            convert_to_large(&mut entry, key_hash);
            entry.mark_partial();
            let load_state = self.get_load_state(key_hash, key);
            self.store_fetched_entry(key_hash, key, self.find(key_hash, key), Some(entry));
            self.insert_placeholder(ticket);
            let state = MemberState {
                absent_members: LargeMap::new(key_hash),
                needs_sample: false,
                absent_bytes: 0,
            };
            let placeholder = self.find_placeholder_mut(key_hash, key).expect("it was inserted");
            (placeholder.members, placeholder.load_state) = (Some(Box::new(state)), load_state);
        }
        if self.is_member_resident(key, member) {
            return true;
        }
        let position = self.find(key_hash, key).expect("a partial key has an entry");
        let old_footprint = Footprint::measure(&self.entries[position]);
        if copy_member(fragment, &mut self.entries[position], key_hash, member) {
            self.account_for_edit(key_hash, position, old_footprint);
        } else {
            self.mark_member_absent(key_hash, key, member);
        }
        true
    }

    /// Installs some members of `sample`, a fetch of `member_range` of a partial key, that were
    /// unknown and have not expired. Returns whether there was one.
    pub fn install_sample(
        &mut self,
        ticket: &FetchTicket,
        member_range: &RangeInclusive<u64>,
        sample: &LoadedKey,
        now_ms: u64,
    ) -> bool {
        let Some(entry) = &sample.0 else { return false };
        let mut installed_count = 0;
        entry.visit_members(|member| {
            if installed_count < MAX_SAMPLED_MEMBERS
                && member_range.contains(&hash_member(ticket.key_hash(), member))
                && !self.is_member_resident(ticket.key(), member)
                && !matches!(entry.view(&[]), ValueView::Hash(hash) if has_passed(hash.get_deadline(member), now_ms))
            {
                installed_count += usize::from(self.install_member(ticket, member, sample));
            }
        });
        installed_count > 0
    }

    /// Applies to the fetched `whole` key every change that was made since its fetch began, if the
    /// entry at `position` is partial.
    pub(super) fn merge_partial_entry(
        &self,
        key_hash: u64,
        position: Option<Position>,
        whole: &mut Entry,
    ) {
        let entry = position.map(|position| &self.entries[position]);
        let Some(partial) = entry.filter(|entry| entry.is_partial()) else { return };
        if self.versions.find(key_hash, partial.key()).is_some() {
            convert_to_large(whole, key_hash);
        }
        whole.set_deadline(partial.deadline_ms());
        let state = self.get_member_state(key_hash, partial.key()).expect("the key is partial");
        for member in state.absent_members.iter_fields() {
            match whole.value_type() {
                ValueType::SortedSet => sorted_set::remove(whole, member),
                _ => drop(map::remove(whole, member)),
            }
        }
        partial.visit_members(|member| _ = copy_member(partial, whole, key_hash, member));
    }
}
