//! Partial residency: fetching single keys.
//!
//! A key is resident, partial, a name without a value, or without an entry. `unnamed` tells whether
//! a key without an entry is absent or unknown. A key that is not resident has no uncommitted
//! write, so any replica that has reached the owner's commit LSN can supply it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use hashbrown::HashTable;

use super::fingerprints::State;
use super::partial::MemberState;
use super::unnamed::UnnamedKeys;
use super::{Footprint, LoadedKey, SlotTable};
use crate::effect::{Effect, EffectError, Opcode};
use crate::entry::Entry;
use crate::hash_index::Position;
use crate::{KeyHasher, ValueType};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Residency {
    /// The key is in memory, or is known to be absent.
    Resident,
    /// A large key of which only the type, the deadline and some members are known. See
    /// [`SlotTable::is_member_resident`].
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

impl PartialEq for FetchTicket {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.key, &other.key)
    }
}

impl FetchTicket {
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn key_hash(&self) -> u64 {
        self.key_hash
    }
}

/// Of the load that makes a partial key resident.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LoadState {
    Expected,
    Omitted,
    Running,
}

pub(super) struct Placeholder {
    pub ticket: FetchTicket,
    /// The fetch failed, but the members of a partial key remain known.
    is_cancelled: bool,
    pub load_state: LoadState,
    pub members: Option<Box<MemberState>>,
}

pub(super) type Fetches = HashTable<Placeholder>;

impl SlotTable {
    /// A table of which no key is resident.
    pub fn new_unloaded(hasher: KeyHasher) -> Self {
        let unnamed = UnnamedKeys { unloaded_ranges: vec![0..=u64::MAX], ..UnnamedKeys::default() };
        Self { unnamed: Some(Box::new(unnamed)), ..Self::new(hasher) }
    }

    /// Whether every key has an entry or a fingerprint, so that nothing remains to be loaded.
    #[inline]
    pub fn is_loaded(&self) -> bool {
        (self.unnamed.as_ref()).is_none_or(|unnamed| {
            unnamed.unloaded_ranges.is_empty() && unnamed.large_keys.is_empty()
        })
    }

    #[inline]
    pub fn is_fully_resident(&self) -> bool {
        self.unnamed.is_none() && self.valueless_count == 0
    }

    /// The key hash ranges that remain to be scanned.
    pub fn unloaded_ranges(&self) -> &[RangeInclusive<u64>] {
        self.unnamed.as_ref().map_or(&[], |unnamed| &unnamed.unloaded_ranges)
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
                .unnamed
                .as_ref()
                .is_none_or(|unnamed| !unnamed.is_unknown(key_hash, key)) =>
            {
                Residency::Resident
            }
            _ => Residency::Missing,
        }
    }

    /// A lower bound of the deadlines of `key` and its fields, or `None` if they have none.
    pub fn find_min_deadline_ms(&self, key: &[u8]) -> Option<u64> {
        match (self.get_residency(key), self.get_value_type(key)) {
            (Residency::Missing, _) | (Residency::Partial, Some(ValueType::Hash)) => Some(0),
            _ => {
                Footprint::measure(self.get_entry(self.hasher.hash_key(key), key)?).next_deadline_ms
            }
        }
    }

    pub(super) fn find_placeholder_mut(
        &mut self,
        key_hash: u64,
        key: &[u8],
    ) -> Option<&mut Placeholder> {
        self.fetches.find_mut(key_hash, |placeholder| placeholder.ticket.key() == key)
    }

    pub(super) fn find_placeholder(&self, key_hash: u64, key: &[u8]) -> Option<&Placeholder> {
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

    pub(super) fn insert_placeholder(&mut self, ticket: &FetchTicket) {
        let members = self.revoke_ticket(ticket.key_hash, &ticket.key);
        self.absent_member_bytes += members.as_ref().map_or(0, |state| state.absent_bytes);
        let placeholder = Placeholder {
            ticket: ticket.clone(),
            is_cancelled: false,
            load_state: LoadState::Expected,
            members,
        };
        self.fetches
            .insert_unique(ticket.key_hash, placeholder, |placeholder| placeholder.ticket.key_hash);
    }

    /// The valid ticket of `key`, if it is being fetched.
    pub fn get_fetch_ticket(&self, key: &[u8]) -> Option<&FetchTicket> {
        let placeholder = self.find_placeholder(self.hasher.hash_key(key), key)?;
        (!placeholder.is_cancelled).then_some(&placeholder.ticket)
    }

    pub fn is_ticket_valid(&self, ticket: &FetchTicket) -> bool {
        self.get_fetch_ticket(&ticket.key) == Some(ticket)
    }

    /// Revokes the ticket of a failed fetch, so that another can begin.
    pub fn cancel_fetch(&mut self, ticket: &FetchTicket) {
        if !self.is_ticket_valid(ticket) {
            return;
        }
        match self.find_placeholder_mut(ticket.key_hash, &ticket.key) {
            Some(placeholder) if placeholder.members.is_some() => placeholder.is_cancelled = true,
            _ => drop(self.revoke_ticket(ticket.key_hash, &ticket.key)),
        }
    }

    pub(super) fn cancel_all_fetches(&mut self) {
        self.fetches.retain(|placeholder| {
            placeholder.is_cancelled = true;
            placeholder.members.is_some()
        });
    }

    /// Returns what was known about the members of `key`, apart from its entry.
    #[inline]
    pub(super) fn revoke_ticket(&mut self, key_hash: u64, key: &[u8]) -> Option<Box<MemberState>> {
        if self.fetches.is_empty() {
            return None;
        }
        let slot = self.fetches.find_entry(key_hash, |placeholder| placeholder.ticket.key() == key);
        let (placeholder, _) = slot.ok()?.remove();
        if self.fetches.is_empty() {
            self.fetches = Fetches::new();
        }
        placeholder.members.inspect(|state| self.absent_member_bytes -= state.absent_bytes)
    }

    /// Makes a fetched key resident. Returns false, and discards it, if `ticket` was revoked.
    pub fn install_key(&mut self, ticket: &FetchTicket, LoadedKey(mut entry): LoadedKey) -> bool {
        let is_valid = self.is_ticket_valid(ticket);
        if is_valid {
            let position = self.find(ticket.key_hash, &ticket.key);
            if let Some(entry) = &mut entry {
                entry.set_referenced(true);
                self.merge_partial_entry(ticket.key_hash, position, entry);
            }
            entry = self.store_fetched_entry(ticket.key_hash, &ticket.key, position, entry);
            // Expiry may have skipped the fields of a partial hash.
            self.schedule_expiry(ticket.key_hash, &ticket.key);
        }
        if let Some(discarded) = entry {
            self.garbage.add_entry(discarded);
        }
        is_valid
    }

    pub(super) fn store_fetched_entry(
        &mut self,
        key_hash: u64,
        key: &[u8],
        position: Option<Position>,
        entry: Option<Entry>,
    ) -> Option<Entry> {
        self.revoke_ticket(key_hash, key);
        let is_present = entry.is_some();
        self.mark_known(key_hash, key, position, Some(is_present), is_present);
        self.store_entry(key_hash, position, entry)
    }

    /// Records that the table is about to hold the current state of `key`, which is at `position`.
    /// `was_stored` is `None` if the key is written without a fetch.
    pub(super) fn mark_known(
        &mut self,
        key_hash: u64,
        key: &[u8],
        position: Option<Position>,
        was_stored: Option<bool>,
        is_present: bool,
    ) {
        let Some(unnamed) = &mut self.unnamed else { return };
        if position.is_none() && !unnamed.tombstones.contains(key_hash, key) {
            unnamed.remove_key(key_hash, key, was_stored);
        }
        self.update_tombstone(key_hash, key, is_present);
        self.release_unnamed_keys();
    }

    /// Handles a logged update to a value that is not in memory: a read in flight may predate it.
    pub(super) fn apply_to_nonresident_key(
        &mut self,
        position: Option<Position>,
        effect: Effect<'_>,
    ) -> Result<(), EffectError> {
        let Effect { key_hash, key, opcode, .. } = effect;
        self.revoke_ticket(key_hash, key);
        let sets_field_deadline = effect.sets_field_deadline();
        match position {
            Some(position) if !self.entries[position].is_partial() && !sets_field_deadline => {
                let is_relevant = opcode == Opcode::SetDeadline;
                return if is_relevant { self.update_at(position, effect) } else { Ok(()) };
            }
            Some(position) => self.forget_key(key_hash, position, State::Unverified),
            None => {
                if let Some(unnamed) = &mut self.unnamed
                    && (sets_field_deadline || opcode == Opcode::SetDeadline)
                    && unnamed.has_fingerprint(key_hash)
                {
                    unnamed.mark_unverified(key_hash);
                }
            }
        }
        self.scans.revoke_tickets(key_hash);
        Ok(())
    }
}
