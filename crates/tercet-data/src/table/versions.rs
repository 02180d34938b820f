//! Undo logs from which reads reconstruct the committed version of a key.
//!
//! Writes change the table in place and leave undo records here until their log record commits.
//! A key's committed version is the oldest pre-image in its undo log, or else its latest entry,
//! viewed through the undo records that precede that point.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::HashTable;
use smallvec::SmallVec;
use tercet_prefetch::PrefetchQueue;

use super::Garbage;
use super::fingerprints::SUFFIX_MASK;
use crate::entry::Entry;
use crate::value::json;
use crate::value::map::FieldUndo;
use crate::value::sorted_set::ScoreUndo;
use crate::{End, ValueType};

pub(crate) type SmallBytes = SmallVec<[u8; 32]>;

/// Bounds the cost of a read, which is linear in the number of undo records that it applies.
pub(crate) const MAX_UNDO_COUNT: usize = 512;
/// Bounds the undo records of one key in one log record. It exceeds the number of effects in a
/// script that can be undone, because a rollback without them would discard the key and its load.
const MAX_RECORD_UNDO_COUNT: u32 = 16 << 10;
const UNSEALED_LSN: u64 = u64::MAX;

/// How to revert one change to a key.
// An explicit tag is cheaper to test than a niche, and reads test every record.
#[repr(u8)]
pub(crate) enum Undo {
    /// The whole entry before the change, or `None` if the key was absent.
    PreImage(Option<Entry>),
    /// The change cannot be reverted, so reads wait until it commits.
    Unavailable,
    /// Like `Unavailable`, for the replacement of a key that was not resident.
    NotResident,
    Deadline(Option<u64>),
    Append {
        old_length: usize,
    },
    Field(FieldUndo),
    Score(ScoreUndo),
    Push(End),
    Pop(End, SmallBytes),
    Json(tercet_json::Undo),
}

impl Undo {
    /// Whether the records that follow this one are of no use for reverting it.
    #[inline]
    fn is_replacement(&self) -> bool {
        matches!(self, Self::PreImage(_) | Self::Unavailable | Self::NotResident)
    }

    /// Whether this affects which entry is the committed version, or whether that has expired.
    #[inline]
    fn is_key_level(&self) -> bool {
        match self {
            Self::PreImage(_) | Self::Unavailable | Self::NotResident | Self::Deadline(_) => true,
            Self::Field(undo) => undo.old_deadline_ms.is_some(),
            _ => false,
        }
    }

    #[inline]
    fn discard(self, garbage: &mut Garbage) {
        if let Self::PreImage(Some(entry)) = self {
            garbage.add_entry(entry);
        }
    }
}

/// One version of an existing key.
#[derive(Clone, Copy)]
pub(crate) struct Version<'a> {
    pub entry: &'a Entry,
    pub undo_log: &'a [Undo],
}

impl<'a> Version<'a> {
    #[inline]
    pub fn from_entry(entry: &'a Entry) -> Self {
        Self { entry, undo_log: &[] }
    }

    pub fn deadline_ms(self) -> Option<u64> {
        let old_deadline = self.undo_log.iter().find_map(|undo| match undo {
            Undo::Deadline(deadline_ms) => Some(*deadline_ms),
            _ => None,
        });
        old_deadline.unwrap_or(self.entry.deadline_ms())
    }

    /// Views revert the changes of all types but JSON without a limit of their own.
    fn can_revert(self, is_replaced: bool) -> bool {
        self.entry.value_type() != ValueType::Json || json::can_revert(self.undo_log, is_replaced)
    }

    /// A passed deadline must be decided on the latest version, which may have renewed it.
    fn is_readable(self, now_ms: u64) -> bool {
        let has_passed = |deadline_ms| super::has_passed(deadline_ms, now_ms);
        self.entry.is_resident()
            && !has_passed(self.deadline_ms())
            && !has_passed(self.entry.earliest_field_deadline_ms())
            && !self
                .undo_log
                .iter()
                .any(|undo| matches!(undo, Undo::Field(undo) if has_passed(undo.old_deadline_ms)))
    }
}

pub(crate) struct KeyHistory {
    key_hash: u64,
    /// Distinguishes keys with equal hashes.
    id: u64,
    key: SmallBytes,
    last_record_number: u64,
    /// The undo records that belong to `last_record_number`.
    record_undo_count: u32,
    /// The first `committed_count` elements are spent.
    undo_log: SmallVec<[Undo; 1]>,
    committed_count: usize,
    key_level_count: usize,
}

impl KeyHistory {
    #[inline]
    fn has_key(&self, key_hash: u64, key: &[u8]) -> bool {
        self.key_hash == key_hash && *self.key == *key
    }

    /// Discards the oldest uncommitted undo record. Returns whether it was the last.
    #[inline]
    fn commit_undo(&mut self, garbage: &mut Garbage) -> bool {
        let undo = std::mem::replace(&mut self.undo_log[self.committed_count], Undo::Unavailable);
        self.key_level_count -= usize::from(undo.is_key_level());
        undo.discard(garbage);
        self.committed_count += 1;
        let is_last = self.committed_count == self.undo_log.len();
        if !is_last && self.committed_count > self.undo_log.len() / 2 {
            self.undo_log.drain(..std::mem::take(&mut self.committed_count));
        }
        is_last
    }

    /// The first replacement among the last `count` undo records.
    fn find_replacement(&self, count: usize) -> Option<&Undo> {
        self.undo_log[self.undo_log.len() - count..].iter().find(|undo| undo.is_replacement())
    }

    /// Oldest first.
    pub fn get_uncommitted(&self) -> &[Undo] {
        &self.undo_log[self.committed_count..]
    }

    /// The entry of the committed version, if an uncommitted change has replaced it.
    pub fn find_pre_image(&self) -> Option<&Entry> {
        let undo_log = &self.undo_log[self.committed_count..];
        let mut replacements = undo_log.iter().filter_map(|undo| match undo {
            Undo::PreImage(entry) => Some(entry.as_ref()),
            _ => None,
        });
        (self.key_level_count > 0).then(|| replacements.next()?)?
    }

    /// The committed version (`Some(None)` if absent), or `None` if a read needs the latest view.
    pub fn get_committed<'a>(
        &'a self,
        get_latest: impl FnOnce() -> Option<&'a Entry>,
        now_ms: u64,
    ) -> Option<Option<Version<'a>>> {
        let undo_log = &self.undo_log[self.committed_count..];
        if self.key_level_count == 0 && undo_log.len() <= MAX_UNDO_COUNT {
            let entry =
                get_latest().filter(|entry| Version::from_entry(entry).is_readable(now_ms))?;
            let version = Version { entry, undo_log };
            return version.can_revert(false).then_some(Some(version));
        }
        let length =
            undo_log.iter().take(MAX_UNDO_COUNT).take_while(|undo| !undo.is_replacement()).count();
        let entry = match undo_log.get(length) {
            None => get_latest(),
            Some(Undo::PreImage(entry)) => entry.as_ref(),
            Some(_) => return None,
        };
        let version = entry.map(|entry| Version { entry, undo_log: &undo_log[..length] });
        let is_replaced = length < undo_log.len();
        version
            .is_none_or(|version| version.is_readable(now_ms) && version.can_revert(is_replaced))
            .then_some(version)
    }
}

struct PendingUndo {
    lsn: u64,
    key_hash: u64,
    /// `None` stands for a `Clear`.
    history_id: Option<u64>,
}

/// The most recent changes, which a rollback reverts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RollbackScope {
    Unsealed,
    Uncommitted,
}

impl RollbackScope {
    fn contains(self, pending: &PendingUndo) -> bool {
        self == Self::Uncommitted || pending.lsn == UNSEALED_LSN
    }
}

/// Most slots have few histories, which then need no hash table and can be prefetched.
#[derive(Default)]
struct Histories {
    first: [Option<Box<KeyHistory>>; 3],
    others: HashTable<KeyHistory>,
}

impl Histories {
    #[inline]
    fn iter_first(&self) -> impl Iterator<Item = &KeyHistory> {
        self.first.iter().filter_map(Option::as_deref)
    }

    #[inline]
    fn find(&self, key_hash: u64, key: &[u8]) -> Option<&KeyHistory> {
        let has_key = |history: &KeyHistory| history.has_key(key_hash, key);
        self.iter_first()
            .find(|first| has_key(first))
            .or_else(|| self.others.find(key_hash, has_key))
    }

    #[inline]
    fn get_or_insert(
        &mut self,
        key_hash: u64,
        key: &[u8],
        create_history: impl FnOnce() -> KeyHistory,
    ) -> &mut KeyHistory {
        let has_key = |history: &KeyHistory| history.has_key(key_hash, key);
        let is_free = |first: &Option<_>| first.is_none() && self.others.is_empty();
        let index = self.first.iter().position(|first| first.as_deref().is_some_and(has_key));
        if let Some(index) = index.or_else(|| self.first.iter().position(is_free)) {
            return self.first[index].get_or_insert_with(|| Box::new(create_history()));
        }
        let entry = self.others.entry(key_hash, has_key, |history| history.key_hash);
        entry.or_insert_with(create_history).into_mut()
    }

    fn find_by_id(&self, key_hash: u64, id: u64) -> &KeyHistory {
        (self.iter_first().find(|first| first.id == id))
            .or_else(|| self.others.find(key_hash, |history| history.id == id))
            .expect("the history has a pending undo record")
    }

    /// Calls `update` on the history `id`, and removes that history if it returns true.
    #[inline]
    fn update(&mut self, key_hash: u64, id: u64, update: impl FnOnce(&mut KeyHistory) -> bool) {
        let mut histories = self.first.iter_mut();
        if let Some(first) =
            histories.find(|first| first.as_ref().is_some_and(|first| first.id == id))
        {
            first.take_if(|first| update(first));
        } else if let Ok(mut entry) = self.others.find_entry(key_hash, |history| history.id == id) {
            if update(entry.get_mut()) {
                entry.remove();
            }
        } else {
            unreachable!("history {id} has a pending undo record");
        }
    }
}

#[derive(Default)]
#[repr(C)]
pub(crate) struct Versions {
    pub is_enabled: bool,
    pending_clear_count: u32,
    /// These two summaries spare most commands the cache misses on another key's undo records.
    /// At most the LSN of the first element of `pending`.
    min_pending_lsn: u64,
    /// A Bloom filter of the keys of `histories`.
    key_filter: u64,
    /// One element per undo record, in log order.
    pending: VecDeque<PendingUndo>,
    histories: Histories,
    /// Identifies the record that is being built.
    record_number: u64,
    last_history_id: u64,
}

#[inline]
fn get_filter_bit(key_hash: u64) -> u64 {
    1 << (key_hash % 64)
}

impl Versions {
    pub const SUMMARY_BYTES: usize = std::mem::offset_of!(Self, pending);

    #[inline]
    pub fn is_empty(&self) -> bool {
        let is_empty = self.key_filter == 0 && !self.is_clear_pending();
        debug_assert_eq!(is_empty, self.pending.is_empty());
        is_empty
    }

    #[inline]
    pub fn is_clear_pending(&self) -> bool {
        self.pending_clear_count > 0
    }

    #[inline]
    pub fn find(&self, key_hash: u64, key: &[u8]) -> Option<&KeyHistory> {
        if self.key_filter & get_filter_bit(key_hash) == 0 {
            return None;
        }
        self.histories.find(key_hash, key)
    }

    #[inline]
    pub fn queue_undo_log(&self, queue: &mut PrefetchQueue) {
        self.pending.front().inspect(|&pending| queue.push_for_write(pending));
        self.histories.iter_first().for_each(|history| queue.push_for_write(history));
    }

    #[inline]
    pub fn queue_pre_images(&self, queue: &mut PrefetchQueue) {
        for history in self.histories.iter_first() {
            if let Undo::PreImage(Some(entry)) = &history.undo_log[history.committed_count] {
                entry.queue_flags(queue);
            }
        }
    }

    #[inline]
    pub fn push(&mut self, key_hash: u64, key: &[u8], mut undo: Undo, garbage: &mut Garbage) {
        if !self.is_enabled {
            return undo.discard(garbage);
        }
        self.key_filter |= get_filter_bit(key_hash);
        let create_history = || {
            self.last_history_id += 1;
            let (id, key) = (self.last_history_id, SmallBytes::from_slice(key));
            KeyHistory {
                key_hash,
                id,
                key,
                last_record_number: 0,
                record_undo_count: 0,
                undo_log: SmallVec::new(),
                committed_count: 0,
                key_level_count: 0,
            }
        };
        let history = self.histories.get_or_insert(key_hash, key, create_history);
        if history.last_record_number != self.record_number {
            (history.last_record_number, history.record_undo_count) = (self.record_number, 0);
        } else if history.undo_log.last().is_some_and(Undo::is_replacement) {
            // A record commits as a whole, so no read needs a state inside it.
            return undo.discard(garbage);
        }
        history.record_undo_count += 1;
        if history.record_undo_count > MAX_RECORD_UNDO_COUNT && !undo.is_replacement() {
            undo = Undo::Unavailable;
        }
        history.key_level_count += usize::from(undo.is_key_level());
        history.undo_log.push(undo);
        self.pending.push_back(PendingUndo {
            lsn: UNSEALED_LSN,
            key_hash,
            history_id: Some(history.id),
        });
    }

    /// The hashes of the keys that have uncommitted changes.
    pub fn iter_key_hashes(&self) -> impl Iterator<Item = u64> {
        self.histories.iter_first().chain(&self.histories.others).map(|history| history.key_hash)
    }

    /// By key hash and history ID, the number of undo records in `scope`. `None` stands for `Clear`.
    fn count_undo_records(&self, scope: RollbackScope) -> BTreeMap<(u64, Option<u64>), usize> {
        let mut counts = BTreeMap::new();
        for pending in self.pending.iter().rev().take_while(|pending| scope.contains(pending)) {
            *counts.entry((pending.key_hash, pending.history_id)).or_default() += 1;
        }
        counts
    }

    /// Whether each key can be returned to its state before `scope`, in memory or by a fetch.
    pub fn can_roll_back(&self, scope: RollbackScope) -> bool {
        let can_roll_back_key = |((key_hash, id), count): ((u64, Option<u64>), usize)| {
            let Some(id) = id else { return false };
            let history = self.histories.find_by_id(key_hash, id);
            let start = history.undo_log.len() - count;
            // As in eviction, only a prefix without uncommitted changes may become unknown.
            let has_prefix = |other: &u64| other & !SUFFIX_MASK == key_hash & !SUFFIX_MASK;
            scope == RollbackScope::Uncommitted
                || !matches!(
                    history.find_replacement(count),
                    Some(Undo::Unavailable | Undo::NotResident)
                )
                || (start == history.committed_count
                    && self.iter_key_hashes().filter(has_prefix).count() == 1)
        };
        self.is_enabled && self.count_undo_records(scope).into_iter().all(can_roll_back_key)
    }

    /// The keys that were resident before an unsealed change that has no undo record.
    pub fn find_unrevertible_keys(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let counts = self.count_undo_records(RollbackScope::Unsealed).into_iter();
        counts.filter_map(|((key_hash, id), count)| {
            let history = self.histories.find_by_id(key_hash, id?);
            matches!(history.find_replacement(count), Some(Undo::Unavailable))
                .then_some((key_hash, &history.key[..]))
        })
    }

    /// Removes the undo records in `scope`. Returns each key's hash, name and records, oldest first.
    pub fn take_undo_logs(&mut self, scope: RollbackScope) -> Vec<(u64, SmallBytes, Vec<Undo>)> {
        let mut undo_logs = Vec::new();
        for ((key_hash, id), count) in self.count_undo_records(scope) {
            let id = id.expect("a Clear is not rolled back");
            self.pending.truncate(self.pending.len() - count);
            self.histories.update(key_hash, id, |history| {
                let undo_log =
                    Vec::from_iter(history.undo_log.drain(history.undo_log.len() - count..));
                history.key_level_count -=
                    undo_log.iter().filter(|undo| undo.is_key_level()).count();
                undo_logs.push((key_hash, history.key.clone(), undo_log));
                history.undo_log.len() == history.committed_count
            });
        }
        self.record_number += 1;
        self.release_idle_buffers();
        undo_logs
    }

    /// Most slots are idle, so they must not retain buffers.
    #[inline]
    fn release_idle_buffers(&mut self) {
        if self.pending.is_empty() {
            (self.pending, self.histories, self.min_pending_lsn, self.key_filter) =
                Default::default();
        }
    }

    pub fn push_clear(&mut self) {
        if self.is_enabled {
            self.pending_clear_count += 1;
            self.pending.push_back(PendingUndo {
                lsn: UNSEALED_LSN,
                key_hash: 0,
                history_id: None,
            });
        }
    }

    #[inline]
    pub fn seal_record(&mut self, lsn: u64) {
        self.record_number += 1;
        let unsealed =
            self.pending.iter_mut().rev().take_while(|pending| pending.lsn == UNSEALED_LSN);
        unsealed.for_each(|pending| pending.lsn = lsn);
        if self.min_pending_lsn == 0 {
            self.min_pending_lsn = self.pending.front().map_or(0, |pending| pending.lsn);
        }
    }

    #[inline]
    pub fn may_have_committed(&self, commit_lsn: u64) -> bool {
        !self.is_empty() && self.min_pending_lsn <= commit_lsn
    }

    pub fn advance_commit(&mut self, commit_lsn: u64, garbage: &mut Garbage) {
        while let Some(pending) = self.pending.pop_front_if(|pending| pending.lsn <= commit_lsn) {
            match pending.history_id {
                Some(id) => self
                    .histories
                    .update(pending.key_hash, id, |history| history.commit_undo(garbage)),
                None => self.pending_clear_count -= 1,
            }
        }
        self.min_pending_lsn = commit_lsn + 1;
        self.release_idle_buffers();
    }
}
