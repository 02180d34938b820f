//! Installs hash ranges that were read from storage, and tells which ranges must be read.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use super::fingerprints::{SUFFIX_MASK, State};
use super::unnamed::{UnnamedKeys, derive_state, widen_to_prefixes};
use super::{LoadedKey, LoadedSegment, SlotTable};
use crate::entry::Entry;

/// The number of leading key hash bits in a cursor of [`crate::Transaction::scan`].
pub const CURSOR_BITS: u32 = 24;
pub(crate) const CURSOR_SUFFIX_MASK: u64 = u64::MAX >> CURSOR_BITS;
/// The most fingerprints in one range of [`SlotTable::find_due_names`].
const MAX_VERIFIED_COUNT: usize = 512;
/// Fewer keys do not tell the density of a slot: their range may have been chosen around them.
const MIN_DENSITY_SAMPLE_COUNT: usize = 64;

/// The right to install the segments of one scan, whose `min_lsn` must be a commit LSN from after
/// the ticket was issued.
///
/// While it exists, the table keeps the name of every key in the range that has an entry or a
/// tombstone. So a key that is still unknown at installation has not changed since the scan began.
#[derive(Clone, Debug)]
pub struct ScanTicket(Arc<RangeInclusive<u64>>);

/// The ranges of the valid tickets, widened to whole fingerprint prefixes.
#[derive(Default)]
pub(super) struct Scans(Vec<Weak<RangeInclusive<u64>>>);

impl Scans {
    pub fn contains(&self, key_hash: u64) -> bool {
        self.0.iter().filter_map(Weak::upgrade).any(|range| range.contains(&key_hash))
    }

    /// Revokes the tickets whose scans may predate a change that left no entry or tombstone.
    pub fn revoke_tickets(&mut self, key_hash: u64) {
        self.0.retain(|range| range.upgrade().is_some_and(|range| !range.contains(&key_hash)));
    }

    fn is_valid(&self, ticket: &ScanTicket) -> bool {
        self.0.iter().any(|range| range.as_ptr() == Arc::as_ptr(&ticket.0))
    }
}

/// What must be read from storage before keys can be listed, counted or expired.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("key names in hash range {:?} are not in memory", self.hash_range())]
pub enum MissingNames {
    /// For [`SlotTable::install_segment`]. Any first part of the range makes progress.
    Range(RangeInclusive<u64>),
    /// For [`SlotTable::install_large_name`], or [`SlotTable::install_key`] if the key is partial.
    LargeKey { key_hash: u64, key: Vec<u8> },
}

impl MissingNames {
    pub fn hash_range(&self) -> RangeInclusive<u64> {
        match *self {
            Self::Range(ref range) => range.clone(),
            Self::LargeKey { key_hash, .. } => key_hash..=key_hash,
        }
    }
}

impl SlotTable {
    /// Registers a scan of `hash_range`. Drop the ticket when the scan ends.
    pub fn begin_scan(&mut self, hash_range: RangeInclusive<u64>) -> ScanTicket {
        let ticket = ScanTicket(Arc::new(widen_to_prefixes(&hash_range)));
        self.scans.0.retain(|range| range.strong_count() > 0);
        self.scans.0.push(Arc::downgrade(&ticket.0));
        ticket
    }

    /// Installs the keys of `segment` that are still unknown, and marks its hash range as loaded.
    /// Returns false, and discards it, if `ticket` was revoked or belongs to another table.
    pub fn install_segment(&mut self, ticket: &ScanTicket, mut segment: LoadedSegment) -> bool {
        let range = segment.hash_range.clone();
        assert!(
            ticket.0.contains(range.start()) && ticket.0.contains(range.end()),
            "hash_range {range:?} is outside of {ticket:?}"
        );
        let is_valid = self.scans.is_valid(ticket);
        let Some(mut unnamed) = self.unnamed.take_if(|_| is_valid) else {
            self.garbage.add(usize::MAX, segment);
            return is_valid;
        };
        if !segment.keeps_only_fingerprints && segment.entries.len() >= MIN_DENSITY_SAMPLE_COUNT {
            self.entries.reserve_range(&range, segment.entries.len(), |entry, _| {
                self.hasher.hash_key(entry.key())
            });
        }
        let is_range_unknown = unnamed.tombstones.is_empty()
            && (unnamed.unloaded_ranges.iter())
                .any(|unloaded| unloaded.contains(range.start()) && unloaded.contains(range.end()));
        let is_unknown = |table: &Self, key_hash, key: &[u8]| {
            (is_range_unknown || unnamed.is_unknown(key_hash, key))
                && table.find(key_hash, key).is_none()
        };
        segment.large_keys.retain(|(key_hash, key)| is_unknown(self, *key_hash, key));
        let is_known =
            |(key_hash, entry): &mut (u64, Entry)| !is_unknown(self, *key_hash, entry.key());
        for (_, entry) in Vec::from_iter(segment.entries.extract_if(.., is_known)) {
            self.garbage.add_entry(entry);
        }

        // A prefix that the range covers in part may have keys outside of it.
        let is_edge = |key_hash: u64| {
            !range.contains(&(key_hash & !SUFFIX_MASK))
                || !range.contains(&(key_hash | SUFFIX_MASK))
        };
        let mut edge_hashes = vec![*range.start(), *range.end()];
        edge_hashes.retain(|&hash| is_edge(hash) && unnamed.has_fingerprint(hash));
        unnamed.fingerprints.remove_range(range.clone());
        edge_hashes.into_iter().for_each(|hash| unnamed.mark_unverified(hash));

        for (key_hash, entry) in segment.entries {
            unnamed.large_keys.remove(key_hash, entry.key());
            if segment.keeps_only_fingerprints && !entry.is_name_retained() {
                let state =
                    if is_edge(key_hash) { State::Unverified } else { derive_state(&entry) };
                unnamed.fingerprints.insert(key_hash, state);
                self.garbage.add_entry(entry);
            } else {
                self.insert_scanned_entry(key_hash, entry);
            }
        }
        for (key_hash, key) in segment.large_keys {
            unnamed.large_keys.insert(self.hasher, key_hash, &key);
        }
        unnamed.mark_loaded(&range);
        self.unnamed = Some(unnamed);
        self.release_unnamed_keys();
        true
    }

    /// Like [`Self::install_segment`] for one key of the scan, but marks no hash range as loaded.
    pub fn install_scanned_key(&mut self, ticket: &ScanTicket, key: &[u8], loaded: LoadedKey) {
        let key_hash = self.hasher.hash_key(key);
        let is_unchanged = self.scans.is_valid(ticket)
            && ticket.0.contains(&key_hash)
            && self.find(key_hash, key).is_none();
        match is_unchanged.then(|| self.begin_fetch(key)).flatten() {
            Some(ticket) => _ = self.install_key(&ticket, loaded),
            None => loaded.0.into_iter().for_each(|entry| self.garbage.add_entry(entry)),
        }
    }

    fn insert_scanned_entry(&mut self, key_hash: u64, entry: Entry) {
        if entry.is_resident() {
            self.revoke_ticket(key_hash, entry.key());
        }
        self.store_entry(key_hash, None, Some(entry));
    }

    /// Installs `name`, the result of [`LoadedKey::evict_value`], for a key that a scan omitted for
    /// its size. A load of the whole key continues.
    pub fn install_large_name(&mut self, ticket: &ScanTicket, key: &[u8], name: LoadedKey) {
        let key_hash = self.hasher.hash_key(key);
        let is_unknown = self.scans.is_valid(ticket)
            && self
                .unnamed
                .as_mut()
                .is_some_and(|unnamed| unnamed.large_keys.remove(key_hash, key));
        match name.0 {
            Some(entry) if is_unknown => self.insert_scanned_entry(key_hash, entry),
            Some(entry) => self.garbage.add_entry(entry),
            None => {}
        }
        self.release_unnamed_keys();
    }

    /// The names that must be read because a deadline may have passed before `now_ms`, or because
    /// a write left it unknown which keys share a fingerprint.
    pub fn find_due_names(&mut self, now_ms: u64) -> Option<MissingNames> {
        let fingerprints = &mut self.unnamed.as_mut()?.fingerprints;
        let range =
            fingerprints.find_due_range(now_ms.saturating_sub(1) / 1000, MAX_VERIFIED_COUNT);
        range.map(MissingNames::Range)
    }

    /// The first of [`Self::find_due_names`] from `min_hash` on.
    pub fn find_due_names_from(&self, min_hash: u64, now_ms: u64) -> Option<MissingNames> {
        let (fingerprints, now_s) =
            (&self.unnamed.as_ref()?.fingerprints, now_ms.saturating_sub(1) / 1000);
        fingerprints
            .find_due_range_from(min_hash, now_s, MAX_VERIFIED_COUNT)
            .map(MissingNames::Range)
    }

    /// A key that a scan omitted for its size, and whose type and deadline are unknown.
    pub fn find_large_key(&self) -> Option<MissingNames> {
        self.find_large_key_from(self.unnamed.as_ref()?, 0)
    }

    fn find_large_key_from(&self, unnamed: &UnnamedKeys, cursor: u64) -> Option<MissingNames> {
        let (mut first, mut next_cursor) = (None, cursor);
        loop {
            next_cursor = unnamed.large_keys.entries.scan(next_cursor, 1, |entry, _| {
                let candidate = (self.hasher.hash_key(entry.key()), entry.key());
                if candidate.0 >= cursor && first.is_none_or(|first| candidate < first) {
                    first = Some(candidate);
                }
            });
            if first.is_some() || next_cursor == 0 {
                break;
            }
        }
        first.map(|(key_hash, key)| MissingNames::LargeKey { key_hash, key: key.to_vec() })
    }

    /// The first names from `cursor` on that are not in memory. A range of evicted keys includes
    /// about `read_count` of them.
    pub(crate) fn find_missing_names(
        &self,
        cursor: u64,
        read_count: usize,
    ) -> Option<MissingNames> {
        let unnamed = self.unnamed.as_ref()?;
        let unloaded = unnamed.unloaded_ranges.iter().find(|range| *range.end() >= cursor);
        let unloaded = unloaded.map(|range| cursor.max(*range.start())..=*range.end());
        let mut hashes = unnamed.fingerprints.iter_from(cursor).map(|(hash, _)| hash);
        let evicted = hashes.next().map(|first_hash| {
            // Only a range that starts at `cursor` is read, so the others need no end.
            let is_read = first_hash & !CURSOR_SUFFIX_MASK <= cursor;
            let other_count = if is_read { read_count.saturating_sub(1) } else { 0 };
            first_hash..=hashes.take(other_count).last().unwrap_or(first_hash)
        });
        let ranges =
            unloaded.iter().chain(&evicted).map(widen_to_prefixes).map(MissingNames::Range);
        let candidates = ranges.chain(self.find_large_key_from(unnamed, cursor));
        candidates.min_by_key(|missing| *missing.hash_range().start())
    }
}
