//! The keys of one slot.

mod defragmentation;
mod eviction;
mod expiry;
mod fingerprints;
mod loading;
pub(crate) mod partial;
mod recency;
mod residency;
mod rollback;
pub(crate) mod scans;
mod unnamed;
pub(crate) mod versions;

pub use defragmentation::DefragmentationCursor;
pub use fingerprints::FINGERPRINT_BITS;
pub use loading::{KeyBuilder, LoadedKey, LoadedSegment, SegmentBuilder};
pub use recency::{KeyUse, get_hash_prefix};
pub use residency::{FetchTicket, Residency};
pub use scans::{CURSOR_BITS, MissingNames, ScanTicket};

use crate::access_time::AccessTime;
use crate::effect::apply::{decode_replacement, update_entry};
use crate::effect::{Effect, EffectClass, EffectError, decode_effects};
use crate::entry::Entry;
use crate::hash_index::{HashIndex, Position};
use crate::value::LargeValue;
use crate::{KeyHasher, MemberPrefetch, Transaction};
use expiry::ExpirySchedule;
use fingerprints::Totals;
use residency::Fetches;
use scans::Scans;
use tercet_prefetch::PrefetchQueue;
use unnamed::UnnamedKeys;
use versions::{Undo, Versions};

/// Smaller values are deallocated at once.
const MIN_GARBAGE_BYTES: usize = 32 << 10;

/// As in Redis, a key is alive during the millisecond of its deadline.
#[inline]
pub(crate) fn has_passed(deadline_ms: Option<u64>, now_ms: u64) -> bool {
    deadline_ms.is_some_and(|deadline_ms| deadline_ms < now_ms)
}

/// Removed data that is too large to deallocate on a serving thread (I12).
#[derive(Default)]
pub struct Garbage(Vec<Box<dyn Send + Sync>>);

impl Garbage {
    #[inline]
    fn add(&mut self, byte_count: usize, data: impl Send + Sync + 'static) {
        if byte_count >= MIN_GARBAGE_BYTES {
            self.0.push(Box::new(data));
        }
    }

    #[inline]
    fn add_entry(&mut self, entry: Entry) {
        self.add(entry.as_large().map_or(0, LargeValue::memory_bytes), entry);
    }
}

/// What one entry contributes to the table's counters and expiry schedule.
#[derive(Clone, Copy, Default)]
pub(crate) struct Footprint {
    byte_count: usize,
    deadline_ms: Option<u64>,
    /// The earlier of the key's deadline and its first field deadline.
    next_deadline_ms: Option<u64>,
}

impl Footprint {
    #[inline]
    pub fn measure(entry: &Entry) -> Self {
        let deadline_ms = entry.deadline_ms();
        Self {
            byte_count: entry.memory_bytes(),
            deadline_ms,
            next_deadline_ms: deadline_ms
                .into_iter()
                .chain(entry.earliest_field_deadline_ms())
                .min(),
        }
    }
}

/// The keys of one slot. An empty table allocates nothing.
// The fields that a read uses come first, so that it touches few cache lines.
#[repr(C)]
pub struct SlotTable {
    hasher: KeyHasher,
    /// `None` if every key of the slot has an entry.
    unnamed: Option<Box<UnnamedKeys>>,
    /// The entries whose value is evicted or partly loaded.
    valueless_count: usize,
    pub(crate) entries: HashIndex<Entry>,
    pub(crate) versions: Versions,
    garbage: Garbage,
    entry_bytes: usize,
    /// For the members that partial keys are known to lack.
    absent_member_bytes: usize,
    expiring_key_count: usize,
    deadline_sum_ms: u128,
    expiry: ExpirySchedule,
    fetches: Fetches,
    scans: Scans,
    eviction_cursor: u64,
    /// The access time of the keys that have not been used since they were loaded.
    pub(crate) load_time: AccessTime,
}

impl SlotTable {
    /// The size of the fields that a read uses, unless its key has undo records.
    pub const READ_BYTES: usize = std::mem::offset_of!(Self, versions) + Versions::SUMMARY_BYTES;

    /// An empty, fully resident table.
    pub fn new(hasher: KeyHasher) -> Self {
        Self {
            hasher,
            entries: HashIndex::default(),
            entry_bytes: 0,
            expiring_key_count: 0,
            deadline_sum_ms: 0,
            valueless_count: 0,
            expiry: ExpirySchedule::default(),
            versions: Versions::default(),
            unnamed: None,
            scans: Scans::default(),
            fetches: Fetches::default(),
            absent_member_bytes: 0,
            eviction_cursor: 0,
            load_time: AccessTime::new(0, 0),
            garbage: Garbage::default(),
        }
    }

    #[inline]
    pub fn hasher(&self) -> KeyHasher {
        self.hasher
    }

    /// Sets the time from which the keys that storage supplies count as idle.
    pub fn set_load_time(&mut self, now_ms: u64) {
        self.load_time = AccessTime::new(now_ms, 0);
    }

    #[inline]
    fn get_fingerprint_totals(&self) -> Totals {
        self.unnamed.as_ref().map(|unnamed| unnamed.fingerprints.totals()).unwrap_or_default()
    }

    /// An estimate that includes evicted keys. Once [`Self::is_loaded`], it is 0 only if the slot
    /// is empty. [`Transaction::count_keys`] is exact.
    #[inline]
    pub fn key_count(&self) -> usize {
        let has_fingerprints =
            self.unnamed.as_ref().is_some_and(|unnamed| !unnamed.fingerprints.is_empty());
        (self.entries.len() + self.get_fingerprint_totals().key_count).max(has_fingerprints.into())
    }

    #[inline]
    pub fn expiring_key_count(&self) -> usize {
        self.expiring_key_count + self.get_fingerprint_totals().expiring_key_count
    }

    /// The sum of the keys' deadlines. Those of evicted keys are rounded down.
    #[inline]
    pub fn deadline_sum_ms(&self) -> u128 {
        self.deadline_sum_ms + self.get_fingerprint_totals().deadline_sum_s * 1000
    }

    /// Keys whose value is evicted or partly loaded.
    pub fn evicted_key_count(&self) -> usize {
        self.valueless_count + self.get_fingerprint_totals().key_count
    }

    /// Heap bytes of the latest version, excluding undo records and garbage.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.entry_bytes
            + self.absent_member_bytes
            + self.entries.heap_bytes()
            + self.unnamed.as_ref().map_or(0, |unnamed| unnamed.heap_bytes())
    }

    /// A lower bound of the time at which [`Transaction::expire_due`], [`Self::find_due_names`] or
    /// [`Self::find_large_key`] next has work.
    #[inline]
    pub fn next_expiry_ms(&self) -> Option<u64> {
        let Some(unnamed) = &self.unnamed else { return self.expiry.next_work_ms() };
        let due_time_s =
            if unnamed.large_keys.is_empty() { unnamed.fingerprints.due_time_s() } else { 0 };
        due_time_s.checked_mul(1000).into_iter().chain(self.expiry.next_work_ms()).min()
    }

    /// Whether [`Transaction::expire_due`] may have work.
    pub fn has_due_entries(&self, now_ms: u64) -> bool {
        self.expiry.next_work_ms().is_some_and(|time_ms| time_ms <= now_ms)
    }

    pub(crate) fn has_all_names(&self) -> bool {
        self.unnamed.is_none()
    }

    #[inline]
    pub fn take_garbage(&mut self) -> Option<Garbage> {
        (!self.garbage.0.is_empty()).then(|| std::mem::take(&mut self.garbage))
    }

    /// Starts a transaction on the latest version. It appends its effects to `effects`.
    #[inline]
    pub fn begin<'a>(&'a mut self, now_ms: u64, effects: &'a mut Vec<u8>) -> Transaction<'a> {
        Transaction::new(self, now_ms, effects)
    }

    /// Makes transactions keep undo records, which committed reads and eviction require. From
    /// then on the caller must call [`Self::seal_record`] and [`Self::advance_commit`].
    /// All earlier changes must be committed.
    pub fn enable_versions(&mut self) {
        self.versions.is_enabled = true;
    }

    /// States that the effects since the previous call were logged as the record `lsn`.
    #[inline]
    pub fn seal_record(&mut self, lsn: u64) {
        self.versions.seal_record(lsn);
    }

    /// Makes the records up to `commit_lsn` visible to committed reads.
    #[inline]
    pub fn advance_commit(&mut self, commit_lsn: u64) {
        if self.must_advance_commit(commit_lsn) {
            self.versions.advance_commit(commit_lsn, &mut self.garbage);
        }
    }

    /// Whether [`Self::advance_commit`] may have anything to do.
    #[inline]
    pub fn must_advance_commit(&self, commit_lsn: u64) -> bool {
        self.versions.may_have_committed(commit_lsn)
    }

    #[inline]
    pub fn has_uncommitted_writes(&self) -> bool {
        !self.versions.is_empty()
    }

    /// Whether [`Transaction::use_committed_view`] can serve a read of `key`.
    #[inline]
    pub fn can_read_committed(&self, key: &[u8], now_ms: u64) -> bool {
        if !self.has_uncommitted_writes() {
            return true;
        }
        let key_hash = self.hasher.hash_key(key);
        !self.versions.is_clear_pending()
            && (self.versions.find(key_hash, key)).is_none_or(|history| {
                history.get_committed(|| self.get_entry(key_hash, key), now_ms).is_some()
            })
    }

    /// First prefetch step: requests the key's bucket.
    #[inline]
    pub fn queue_bucket(&self, key_hash: u64, queue: &mut PrefetchQueue) {
        self.entries.queue_bucket(key_hash, queue);
    }

    /// Second prefetch step: reads the bucket and requests the entry, or what a fetch needs.
    #[inline]
    pub fn queue_entry(&self, key_hash: u64, queue: &mut PrefetchQueue) {
        let mut has_candidate = false;
        self.entries.find(key_hash, |entry| {
            entry.queue_contents(queue);
            has_candidate = true;
            false
        });
        if let Some(unnamed) = self.unnamed.as_deref().filter(|_| !has_candidate) {
            queue.push_value(unnamed);
            queue.push_for_write(&self.fetches);
        }
    }

    /// The later prefetch steps, which read the entry. Returns whether the next one has work.
    #[inline]
    pub fn queue_member(
        &self,
        key_hash: u64,
        member: &[u8],
        progress: &mut MemberPrefetch,
        queue: &mut PrefetchQueue,
    ) -> bool {
        self.find_large_candidate(key_hash)
            .is_some_and(|value| progress.take_step(value, member, queue))
    }

    /// First prefetch step for [`Self::advance_commit`].
    #[inline]
    pub fn queue_undo_log(&self, queue: &mut PrefetchQueue) {
        self.versions.queue_undo_log(queue);
    }

    /// Second prefetch step for [`Self::advance_commit`].
    #[inline]
    pub fn queue_pre_images(&self, queue: &mut PrefetchQueue) {
        self.versions.queue_pre_images(queue);
    }

    fn find_large_candidate(&self, key_hash: u64) -> Option<&LargeValue> {
        self.entries[self.entries.find(key_hash, Entry::is_large)?].as_large()
    }

    /// Applies committed effects, in log order or storage order. After an error the table holds
    /// a prefix of them and must be discarded.
    pub fn apply_effects(&mut self, effects: &[u8]) -> Result<(), EffectError> {
        decode_effects(effects).try_for_each(|effect| self.apply_effect(effect?))
    }

    /// Applies one committed effect. An update to a key that is not resident is skipped, because
    /// a later fetch includes it.
    pub fn apply_effect(&mut self, effect: Effect<'_>) -> Result<(), EffectError> {
        let Effect { key_hash, key, .. } = effect;
        let position = self.find(key_hash, key);
        match effect.class() {
            EffectClass::Clear => self.clear(),
            EffectClass::Replacement => {
                if let Some(old_entry) =
                    self.replace_entry(key_hash, key, position, decode_replacement(effect)?)
                {
                    self.garbage.add_entry(old_entry);
                }
            }
            _ if self.get_residency_at(key_hash, key, position) != Residency::Resident => {
                self.apply_to_nonresident_key(position, effect)?;
            }
            _ => self.update_at(position.ok_or(effect.to_error())?, effect)?,
        }
        Ok(())
    }

    fn update_at(&mut self, position: Position, effect: Effect<'_>) -> Result<(), EffectError> {
        let old_footprint = Footprint::measure(&self.entries[position]);
        let result = update_entry(&mut self.entries[position], effect);
        self.account_for_edit(effect.key_hash, position, old_footprint);
        result
    }

    #[inline]
    pub(crate) fn find(&self, key_hash: u64, key: &[u8]) -> Option<Position> {
        self.entries.find(key_hash, |entry| {
            entry.prefetch_contents();
            entry.key() == key
        })
    }

    #[inline]
    pub(crate) fn get_entry(&self, key_hash: u64, key: &[u8]) -> Option<&Entry> {
        self.find(key_hash, key).map(|position| &self.entries[position])
    }

    /// Sets or removes the entry of `key`, which is at `position`, and returns the old one.
    /// The key's state is known afterwards, so a fetch or scan in flight cannot overwrite it.
    #[inline]
    pub(crate) fn replace_entry(
        &mut self,
        key_hash: u64,
        key: &[u8],
        position: Option<Position>,
        entry: Option<Entry>,
    ) -> Option<Entry> {
        self.revoke_ticket(key_hash, key);
        if self.unnamed.is_some() {
            self.mark_known(key_hash, key, position, None, entry.is_some());
        }
        self.store_entry(key_hash, position, entry)
    }

    fn store_and_discard(
        &mut self,
        key_hash: u64,
        position: Option<Position>,
        entry: Option<Entry>,
    ) {
        if let Some(old_entry) = self.store_entry(key_hash, position, entry) {
            self.garbage.add_entry(old_entry);
        }
    }

    #[inline]
    fn store_entry(
        &mut self,
        key_hash: u64,
        position: Option<Position>,
        entry: Option<Entry>,
    ) -> Option<Entry> {
        let measure =
            |entry: &Option<Entry>| entry.as_ref().map(Footprint::measure).unwrap_or_default();
        let count_evicted = |entry: &Option<Entry>| {
            usize::from(entry.as_ref().is_some_and(|entry| !entry.is_resident()))
        };
        let new_footprint = measure(&entry);
        self.valueless_count += count_evicted(&entry);
        let old_entry = match (position, entry) {
            (Some(position), Some(mut entry)) => {
                if entry.access_time() == AccessTime::UNKNOWN {
                    entry.set_access_time(self.entries[position].access_time());
                }
                Some(self.entries.replace(position, entry))
            }
            (Some(position), None) => Some(self.entries.remove(position)),
            (None, Some(entry)) => {
                self.entries.insert(key_hash, entry, |entry, _| self.hasher.hash_key(entry.key()));
                None
            }
            (None, None) => None,
        };
        self.valueless_count -= count_evicted(&old_entry);
        self.update_counters(key_hash, measure(&old_entry), new_footprint);
        old_entry
    }

    /// Updates the counters after the entry at `position` was changed in place.
    #[inline]
    pub(crate) fn account_for_edit(
        &mut self,
        key_hash: u64,
        position: Position,
        old_footprint: Footprint,
    ) {
        self.update_counters(key_hash, old_footprint, Footprint::measure(&self.entries[position]));
    }

    #[inline]
    fn update_counters(&mut self, key_hash: u64, old: Footprint, new: Footprint) {
        self.entry_bytes = self.entry_bytes + new.byte_count - old.byte_count;
        self.expiring_key_count = self.expiring_key_count + usize::from(new.deadline_ms.is_some())
            - usize::from(old.deadline_ms.is_some());
        self.deadline_sum_ms = self.deadline_sum_ms + u128::from(new.deadline_ms.unwrap_or(0))
            - u128::from(old.deadline_ms.unwrap_or(0));
        if old.next_deadline_ms != new.next_deadline_ms {
            if let Some(deadline_ms) = old.next_deadline_ms {
                self.expiry.remove(deadline_ms, key_hash);
            }
            if let Some(deadline_ms) = new.next_deadline_ms {
                self.expiry.insert(deadline_ms, key_hash, self.entries.len());
            }
        }
    }

    #[inline]
    pub(crate) fn push_undo(&mut self, key_hash: u64, key: &[u8], undo: Undo) {
        self.versions.push(key_hash, key, undo, &mut self.garbage);
    }

    /// Removes all keys and cancels all loads.
    pub(crate) fn clear(&mut self) {
        let mut old = std::mem::replace(self, Self::new(self.hasher));
        std::mem::swap(&mut self.versions, &mut old.versions);
        self.discard_table(old);
    }

    /// Adds `old`, which this table has replaced, to the garbage.
    pub fn discard_table(&mut self, mut old: Self) {
        self.garbage.0.append(&mut old.garbage.0);
        self.garbage.add(old.memory_bytes(), old);
    }

    /// Returns a key from `take_due_keys` to the schedule, if it still has a deadline.
    pub(crate) fn schedule_expiry(&mut self, key_hash: u64, key: &[u8]) {
        if let Some(deadline_ms) = self
            .get_entry(key_hash, key)
            .and_then(|entry| Footprint::measure(entry).next_deadline_ms)
        {
            self.expiry.insert(deadline_ms, key_hash, self.entries.len());
        }
    }

    /// Returns about `limit` keys that have a passed key or field deadline. The caller must
    /// expire or reschedule all of them.
    pub(crate) fn take_due_keys(&mut self, now_ms: u64, limit: usize) -> Vec<Vec<u8>> {
        /// A visit costs much less than a deletion.
        const VISITS_PER_DELETION: usize = 8;
        let mut keys = Vec::new();
        while keys.len() < limit
            && let Some(key_hash) = self.expiry.pop_due(now_ms)
        {
            self.entries.find(key_hash, |entry| {
                if has_passed(Footprint::measure(entry).next_deadline_ms, now_ms) {
                    keys.push(entry.key().to_vec());
                }
                false
            });
        }
        for _ in 0..VISITS_PER_DELETION {
            let Some(cursor) = self.expiry.poll_sweep(now_ms).filter(|_| keys.len() < limit) else {
                break;
            };
            let next_cursor =
                self.entries.scan(cursor, limit - keys.len(), |entry, _| match Footprint::measure(
                    entry,
                )
                .next_deadline_ms
                {
                    deadline_ms if has_passed(deadline_ms, now_ms) => {
                        keys.push(entry.key().to_vec())
                    }
                    Some(deadline_ms) => self.expiry.insert(
                        deadline_ms,
                        self.hasher.hash_key(entry.key()),
                        self.entries.len(),
                    ),
                    None => {}
                });
            self.expiry.sweep_cursor = (next_cursor != 0).then_some(next_cursor);
        }
        keys
    }
}
