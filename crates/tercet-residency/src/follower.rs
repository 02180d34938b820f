//! A table that follows the committed log of a slot that another node owns.
//!
//! A snapshot from storage is installed exactly when the table has applied the log up to the
//! snapshot's LSN. Until then its keys are unknown, and their updates are skipped. A read sets a
//! barrier that its snapshot cannot precede. The table stops there for a scan of the whole slot. For single keys
//! it goes on, so that replica reads do, and retains the later records to replay them on those keys.
//!
//! Receiving records never waits for a backlog to be applied: a follower that stops reading during a burst of
//! writes finds its records folded, and must load everything again.

mod fetched_keys;
mod replay;
mod serving;

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use tercet_data::effect::{EffectClass, decode_effects};
use tercet_data::{LoadedKey, LoadedSegment, Residency, SlotTable};
use tercet_log::{LogPosition, Lsn, Record, RecordKind};

use self::fetched_keys::FetchedKeys;
pub use self::serving::{FollowedTables, FollowerFetch, LockError, TableGuard};
use crate::ProbedIndex;
use crate::memory::Reservation;

/// A table can apply this many bytes of records while clients wait.
const MAX_BACKLOG_BYTES: u64 = 4 << 20;

/// The stream that receives a table's records applies up to this many bytes of them itself.
const MAX_INLINE_BYTES: u64 = 64 << 10;

/// What is read after a barrier is set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadScope {
    Keys,
    Slot,
}

/// Lets the table install a snapshot from `min_lsn` on, until it is dropped.
pub(crate) struct Barrier {
    pub min_lsn: Lsn,
    _token: Arc<()>,
}

pub(crate) enum Contents {
    Segments(Vec<LoadedSegment>),
    Key(Bytes, LoadedKey),
    HotKeys(Vec<(Vec<u8>, LoadedKey)>),
}

pub(crate) struct Snapshot {
    pub contents: Contents,
    pub min_lsn: Lsn,
    /// Above `min_lsn` if a key's member ranges were read at different LSNs. Member updates are
    /// idempotent, so such a key is exact once the table has advanced to this LSN.
    pub max_lsn: Lsn,
    pub size_bytes: u64,
}

/// The table does not match the log, and must be dropped.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Diverged;

struct Inbox {
    /// The last record received.
    position: LogPosition,
    /// The records that are not applied yet, without a gap.
    records: VecDeque<Record>,
    barriers: Vec<(Lsn, ReadScope, Weak<()>)>,
}

impl Inbox {
    fn find_first_barrier(&self, scope: ReadScope) -> Lsn {
        let barriers = self.barriers.iter().filter(|barrier| barrier.1 == scope);
        barriers.map(|barrier| barrier.0).min().unwrap_or(Lsn::MAX)
    }
}

struct State {
    table: SlotTable,
    /// The last record applied.
    position: LogPosition,
    /// The last records applied, back to the first barrier.
    retained_records: VecDeque<Record>,
    retained_bytes: usize,
    /// The last one that the table has reached.
    read_index: Option<ProbedIndex>,
    snapshots: Vec<Snapshot>,
    /// The greatest `max_lsn` of the installed snapshots.
    exact_lsn: Lsn,
    /// The table knows only single keys, and ignores the effects of all others.
    is_sparse: bool,
    /// These are followed even while they are absent or cold.
    large_keys: BTreeSet<Vec<u8>>,
    fetched_keys: FetchedKeys,
}

pub struct Follower {
    inbox: Mutex<Inbox>,
    /// `None` once the table has diverged or been taken. It is locked before `inbox`.
    state: RwLock<Option<State>>,
    /// A stream has delivered the log up to its end at some time.
    has_reached_log_end: AtomicBool,
    has_fetched_keys: AtomicBool,
    /// A read has found the table locked, so reads share it until one cannot record its key's use.
    has_contended_reads: AtomicBool,
    record_memory: Reservation,
    table_memory: Reservation,
}

impl Follower {
    /// `table` must equal the log at the committed `position`, as far as it knows keys.
    pub(crate) fn new(
        table: SlotTable,
        position: LogPosition,
        total_bytes: Arc<AtomicU64>,
    ) -> Self {
        let [record_memory, table_memory] = [(); 2].map(|()| Reservation::new(total_bytes.clone()));
        table_memory.resize(table.memory_bytes() as u64);
        let is_sparse = table.key_count() == 0 && table.unloaded_ranges() == [0..=u64::MAX];
        let state = State {
            table,
            position,
            retained_records: VecDeque::new(),
            retained_bytes: 0,
            read_index: None,
            snapshots: Vec::new(),
            exact_lsn: 0,
            is_sparse,
            large_keys: BTreeSet::new(),
            fetched_keys: FetchedKeys::default(),
        };
        let inbox = Inbox { position, records: VecDeque::new(), barriers: Vec::new() };
        let (inbox, state) = (inbox.into(), Some(state).into());
        let (has_reached_log_end, has_fetched_keys, has_contended_reads) = Default::default();
        Self {
            inbox,
            state,
            has_reached_log_end,
            has_fetched_keys,
            has_contended_reads,
            record_memory,
            table_memory,
        }
    }

    /// Takes no lock.
    pub(crate) fn get_memory_bytes(&self) -> u64 {
        self.record_memory.get_bytes() + self.table_memory.get_bytes()
    }

    /// Stops counting the table, which is about to be deallocated.
    pub(crate) fn release_reservation(&self) {
        self.record_memory.resize(0);
        self.table_memory.resize(0);
    }

    pub(crate) fn get_received_lsn(&self) -> Lsn {
        self.inbox.lock().position.lsn
    }

    /// Whether records wait to be applied. Takes no lock.
    pub(crate) fn has_records(&self) -> bool {
        self.record_memory.get_bytes() > 0
    }

    pub(crate) fn mark_log_end(&self) {
        self.has_reached_log_end.store(true, Relaxed);
    }

    /// Call it if the replica that has reported the log's end may have lagged.
    pub(crate) fn clear_log_end(&self) {
        self.has_reached_log_end.store(false, Relaxed);
    }

    pub(crate) fn has_reached_log_end(&self) -> bool {
        self.has_reached_log_end.load(Relaxed)
    }

    /// Whether a claim would probably have to read and apply only the last few records.
    pub(crate) fn is_current(&self) -> bool {
        self.has_reached_log_end() && self.record_memory.get_bytes() <= MAX_BACKLOG_BYTES
    }

    pub(crate) fn inspect_table<R>(&self, inspect: impl FnOnce(&SlotTable) -> R) -> Option<R> {
        Some(inspect(&self.state.read().as_ref()?.table))
    }

    /// Keeps `key` from being dropped when it cools.
    pub(crate) fn add_large_key(&self, key: &[u8]) {
        if let Some(state) = &mut *self.state.write() {
            state.large_keys.insert(key.to_vec());
        }
    }

    /// Sets a barrier for a read, and lets `inspect` say what the table lacks.
    pub(crate) fn begin_read<R>(
        &self,
        scope: ReadScope,
        inspect: impl FnOnce(&SlotTable) -> R,
    ) -> Option<(Barrier, R)> {
        let result = self.inspect_table(inspect)?;
        Some((self.add_barrier(scope), result))
    }

    fn add_barrier(&self, scope: ReadScope) -> Barrier {
        let mut inbox = self.inbox.lock();
        let (min_lsn, token) = (inbox.position.lsn, Arc::new(()));
        inbox.barriers.push((min_lsn, scope, Arc::downgrade(&token)));
        Barrier { min_lsn, _token: token }
    }

    /// Takes committed records in LSN order. It skips those that do not continue the log.
    pub(crate) fn add_records(
        &self,
        records: impl IntoIterator<Item = Record>,
    ) -> Result<(), Diverged> {
        let (mut inbox, mut size_bytes) = (self.inbox.lock(), 0);
        for record in records {
            let header = record.header();
            if header.lsn != inbox.position.lsn + 1 {
                continue;
            }
            // `--accept-data-loss` can replace committed records.
            if header.epoch != inbox.position.epoch && header.kind != RecordKind::EpochStart {
                return Err(Diverged);
            }
            size_bytes += record.as_bytes().len() as u64;
            inbox.position = record.position();
            inbox.records.push_back(record);
        }
        self.record_memory.resize(self.record_memory.get_bytes() + size_bytes);
        Ok(())
    }

    /// Applies the records that have been received and that no barrier holds back.
    pub(crate) fn apply_records(&self) -> Result<(), Diverged> {
        self.update_state(|_| {})
    }

    /// Like [`Self::apply_records`], but does nothing if that could take long.
    pub(crate) fn try_apply_records(&self) -> Result<(), Diverged> {
        match self.state.try_write().filter(|_| self.record_memory.get_bytes() <= MAX_INLINE_BYTES)
        {
            Some(guard) => self.update_locked_state(guard, |_| Ok(())),
            None => Ok(()),
        }
    }

    /// The caller holds the barrier that it set before the read.
    pub(crate) fn add_snapshot(&self, snapshot: Snapshot) -> Result<(), Diverged> {
        self.update_locked_state(self.state.write(), |state| state.add_snapshot(snapshot))
    }

    /// Forgets the keys of a sparse table that are not large, were not fetched lately, and have none of
    /// the sorted `hot_prefixes`. Their effects are skipped from now on, so only a new snapshot brings one back.
    pub(crate) fn drop_cold_keys(&self, hot_prefixes: &[u32]) -> Result<(), Diverged> {
        self.update_state(|State { table, is_sparse, large_keys, fetched_keys, .. }| {
            let fetched_prefixes = fetched_keys.start_check(hot_prefixes);
            self.has_fetched_keys.store(!fetched_prefixes.is_empty(), Relaxed);
            if *is_sparse {
                let keys = table.select_known_keys(|prefix| {
                    [hot_prefixes, &fetched_prefixes]
                        .iter()
                        .all(|kept| kept.binary_search(&prefix).is_err())
                });
                let cold_keys = keys.iter().filter(|&key| !large_keys.contains(key));
                cold_keys.for_each(|key| table.unload_key(key));
            }
        })
    }

    /// Makes the table sparse, with only `large_keys` and the keys of the sorted `hot_prefixes`.
    pub(crate) fn retain_keys(
        &self,
        large_keys: &[Bytes],
        hot_prefixes: &[u32],
    ) -> Result<(), Diverged> {
        let mut old_table = None;
        self.update_state(|state| {
            let old_table = old_table.insert(state.reset_table());
            state.large_keys = large_keys.iter().map(|key| key.to_vec()).collect();
            let mut keys = state.large_keys.clone();
            keys.extend(
                old_table.select_known_keys(|prefix| hot_prefixes.binary_search(&prefix).is_ok()),
            );
            for key in &keys {
                if let Some(loaded) = old_table.take_key(key) {
                    state.install_key(key, loaded);
                } else if old_table.get_residency(key) == Residency::Resident
                    && old_table.get_value_type(key).is_none()
                {
                    state.install_key(key, LoadedKey::ABSENT);
                }
            }
        })
    }

    /// Returns the table for a claim that adopted the log up to `adopted`, or `None` if records are
    /// missing. Reads in progress are abandoned.
    pub(crate) fn take_table(&self, adopted: LogPosition) -> Result<Option<SlotTable>, Diverged> {
        self.inbox.lock().barriers.clear();
        self.apply_records()?;
        let Some(state) = self.state.write().take_if(|state| state.position.lsn >= adopted.lsn)
        else {
            return Ok(None);
        };
        self.release_reservation();
        // The claim's `EpochStart` follows `adopted`. Anything later is from a later owner.
        // `add_records` lets only an `EpochStart` change the epoch.
        let is_epoch_start =
            state.position.lsn == adopted.lsn + 1 && state.position.epoch > adopted.epoch;
        let is_adopted = state.position == adopted || is_epoch_start;
        let is_exact = state.exact_lsn <= adopted.lsn + 1;
        if is_adopted && is_exact { Ok(Some(state.table)) } else { Err(Diverged) }
    }

    /// Counts a snapshot as followed memory while it is being read.
    pub(crate) fn create_reservation(&self) -> Reservation {
        self.table_memory.create_sibling()
    }

    /// Returns the records to apply, and the LSN after which records are retained.
    fn take_records(&self, max_lsn: Lsn) -> (Vec<Record>, Lsn) {
        let inbox = &mut *self.inbox.lock();
        inbox.barriers.retain(|(.., token)| token.strong_count() > 0);
        let max_lsn = max_lsn.min(inbox.find_first_barrier(ReadScope::Slot));
        let count = inbox.records.partition_point(|record| record.header().lsn <= max_lsn);
        let records = Vec::from_iter(inbox.records.drain(..count));
        let size_bytes: usize = records.iter().map(|record| record.as_bytes().len()).sum();
        self.record_memory.resize(self.record_memory.get_bytes().saturating_sub(size_bytes as u64));
        (records, inbox.find_first_barrier(ReadScope::Keys))
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) -> Result<(), Diverged> {
        self.update_locked_state(self.state.write(), |state| {
            update(state);
            Ok(())
        })
    }

    fn update_locked_state(
        &self,
        mut guard: RwLockWriteGuard<'_, Option<State>>,
        update: impl FnOnce(&mut State) -> Result<(), Diverged>,
    ) -> Result<(), Diverged> {
        let state = guard.as_mut().ok_or(Diverged)?;
        let result = update(state).and_then(|()| self.advance_state(state, Lsn::MAX));
        let _garbage = state.table.take_garbage();
        let _diverged_state = guard.take_if(|_| result.is_err());
        // Reads wait for the lock, so nothing large is freed under it.
        drop(guard);
        result
    }

    /// Applies the received records up to `max_lsn`. After an error `state` must be dropped.
    fn advance_state(&self, state: &mut State, max_lsn: Lsn) -> Result<(), Diverged> {
        state.install_due_snapshots();
        let (records, barrier_lsn) = self.take_records(max_lsn);
        let is_released = |record: &mut Record| record.header().lsn <= barrier_lsn;
        while let Some(record) = state.retained_records.pop_front_if(is_released) {
            state.retained_bytes -= record.as_bytes().len();
        }
        for record in records {
            state.apply_record(&record)?;
            state.install_due_snapshots();
            if record.header().lsn > barrier_lsn {
                state.retained_bytes += record.as_bytes().len();
                state.retained_records.push_back(record);
            }
        }
        if state.retained_records.is_empty() {
            state.retained_records = VecDeque::new();
        }
        let snapshot_bytes: u64 = state.snapshots.iter().map(|next| next.size_bytes).sum();
        let table_bytes = state.table.memory_bytes() + state.retained_bytes;
        self.table_memory.resize(table_bytes as u64 + snapshot_bytes);
        Ok(())
    }
}

impl State {
    fn install_due_snapshots(&mut self) {
        let lsn = self.position.lsn;
        while let Some(index) = self.snapshots.iter().position(|next| next.min_lsn == lsn) {
            let snapshot = self.snapshots.swap_remove(index);
            self.install_snapshot(snapshot);
        }
    }

    fn install_snapshot(&mut self, snapshot: Snapshot) {
        self.exact_lsn = self.exact_lsn.max(snapshot.max_lsn);
        match snapshot.contents {
            Contents::Key(key, loaded) => {
                self.large_keys.insert(key.to_vec());
                self.install_key(&key, loaded);
            }
            Contents::HotKeys(keys) => {
                keys.into_iter().for_each(|(key, loaded)| self.install_key(&key, loaded));
            }
            Contents::Segments(segments) => {
                self.is_sparse = false;
                let ticket = self.table.begin_scan(0..=u64::MAX);
                for segment in segments {
                    self.table.install_segment(&ticket, segment);
                }
            }
        }
    }

    fn install_key(&mut self, key: &[u8], loaded: LoadedKey) {
        if let Some(ticket) = crate::load::acquire_ticket(&mut self.table, key) {
            self.table.install_key(&ticket, loaded);
        }
    }

    fn apply_record(&mut self, record: &Record) -> Result<(), Diverged> {
        self.position = record.position();
        let result = decode_effects(record.payload()).try_for_each(|effect| {
            let effect = effect?;
            if self.is_sparse && effect.class() == EffectClass::Clear {
                let old_table = self.reset_table();
                self.table.discard_table(old_table);
                for key in self.large_keys.clone() {
                    self.install_key(&key, LoadedKey::ABSENT);
                }
            } else if !self.is_sparse || self.table.get_residency(effect.key) != Residency::Missing
            {
                self.table.apply_effect(effect)?;
            }
            Ok(())
        });
        result.map_err(|error: tercet_data::effect::EffectError| {
            let (slot, lsn) = (record.header().slot, record.header().lsn);
            tracing::warn!(slot, lsn, %error, "a record does not apply to the followed table");
            Diverged
        })
    }

    fn reset_table(&mut self) -> SlotTable {
        self.is_sparse = true;
        let empty = SlotTable::new_unloaded(self.table.hasher());
        std::mem::replace(&mut self.table, empty)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use tercet_data::{End, KeyHasher, ValueView};
    use tercet_log::message::ReadIndex;
    use tercet_log::{Epoch, RecordHeader, Time};

    use super::*;
    use crate::Progress;

    const KEYS: [&[u8]; 3] = [b"first", b"second", b"third"];
    const LAST_LSN: Lsn = 30;

    fn read_list(table: &mut SlotTable, key: &[u8]) -> Option<Vec<u8>> {
        match table.begin(0, &mut Vec::new()).get_value(key).ok()? {
            Some(ValueView::List(list)) => Some(list.iter().map(|element| element[0]).collect()),
            _ => Some(Vec::new()),
        }
    }

    fn build_key(key: &[u8], elements: &[u8]) -> LoadedKey {
        let (mut table, mut effects) = (SlotTable::new(KeyHasher::new(1)), Vec::new());
        for &element in elements {
            table.begin(0, &mut effects).write_list(key).unwrap().push(End::Back, &[element]);
        }
        LoadedKey::from_effects(&effects).unwrap()
    }

    fn get_prefix(key: &[u8]) -> u32 {
        tercet_data::get_hash_prefix(KeyHasher::new(1).hash_key(key))
    }

    fn create_follower() -> Follower {
        let table = SlotTable::new_unloaded(KeyHasher::new(1));
        Follower::new(table, make_position(0), Arc::default())
    }

    fn make_position(lsn: Lsn) -> LogPosition {
        LogPosition { epoch: Epoch(1), lsn }
    }

    fn make_record(epoch: u32, lsn: Lsn, effects: &[u8]) -> Record {
        let (epoch, kind) = (Epoch(epoch), RecordKind::Effects);
        Record::new(RecordHeader { slot: 0, epoch, lsn, kind, timestamp_ms: 0 }, effects)
    }

    /// Returns the records, and the lists at each LSN.
    fn generate_log(random: &mut SmallRng) -> (Vec<Record>, Vec<[Vec<u8>; 3]>) {
        let mut table = SlotTable::new(KeyHasher::new(1));
        let (mut records, mut states) = (Vec::new(), vec![Default::default()]);
        for lsn in 1..=LAST_LSN {
            let (key, mut effects) = (KEYS[random.random_range(0..KEYS.len())], Vec::new());
            let mut transaction = table.begin(0, &mut effects);
            match random.random_range(0..40) {
                0 => transaction.clear(),
                1 | 2 => _ = transaction.delete(key),
                _ => transaction.write_list(key).unwrap().push(End::Back, &[lsn as u8]),
            }
            drop(transaction);
            records.push(make_record(1, lsn, &effects));
            states.push(KEYS.map(|key| read_list(&mut table, key).unwrap()));
        }
        (records, states)
    }

    #[test]
    fn keys_read_at_any_lsn_converge() {
        let mut resident_count = 0;
        for seed in 0..2000 {
            let mut random = SmallRng::seed_from_u64(seed);
            let (records, states) = generate_log(&mut random);
            let (follower, mut reads) = (create_follower(), Vec::new());
            while follower.get_received_lsn() < LAST_LSN || !reads.is_empty() {
                let index = random.random_range(0..KEYS.len());
                let scope = if seed % 2 == 0 { ReadScope::Keys } else { ReadScope::Slot };
                match random.random_range(0..8) {
                    0 => reads.push((index, follower.begin_read(scope, |_| ()).unwrap().0)),
                    1 | 2 if !reads.is_empty() => {
                        let (index, barrier) = reads.remove(random.random_range(0..reads.len()));
                        let lsn = random.random_range(barrier.min_lsn..=LAST_LSN);
                        let loaded = build_key(KEYS[index], &states[lsn as usize][index]);
                        let contents = match random.random() {
                            true => Contents::Key(KEYS[index].into(), loaded),
                            false => Contents::HotKeys(vec![(KEYS[index].to_vec(), loaded)]),
                        };
                        let (min_lsn, max_lsn, size_bytes) = (lsn, lsn, 1);
                        let snapshot = Snapshot { contents, min_lsn, max_lsn, size_bytes };
                        follower.add_snapshot(snapshot).unwrap();
                    }
                    3 if random.random_ratio(1, 10) => {
                        follower
                            .retain_keys(&[KEYS[index].into()], &[get_prefix(KEYS[0])])
                            .unwrap();
                    }
                    3 if random.random_ratio(1, 4) => {
                        follower.drop_cold_keys(&[get_prefix(KEYS[index])]).unwrap();
                    }
                    4 => follower.apply_records().unwrap(),
                    5 => follower.try_apply_records().unwrap(),
                    // Includes gaps and repetitions.
                    _ => {
                        let batch = records.iter().skip(random.random_range(0..records.len()));
                        follower.add_records(batch.take(8).cloned()).unwrap();
                    }
                }
            }
            let mut table = follower.take_table(make_position(LAST_LSN)).unwrap().unwrap();
            for (key, expected) in KEYS.iter().zip(&states[LAST_LSN as usize]) {
                if let Some(actual) = read_list(&mut table, key) {
                    assert_eq!(actual, *expected, "seed {seed}");
                    resident_count += 1;
                }
            }
            assert_eq!(follower.get_memory_bytes(), 0);
        }
        assert!(resident_count > 2000, "only {resident_count} keys were resident");
    }

    #[test]
    fn cleared_table_is_not_freed_by_the_thread_that_advances_it() {
        let follower = create_follower();
        let contents = Contents::Key(KEYS[0].into(), build_key(KEYS[0], &[1; 50_000]));
        follower
            .add_snapshot(Snapshot { contents, min_lsn: 0, max_lsn: 0, size_bytes: 1 })
            .unwrap();
        let mut effects = Vec::new();
        SlotTable::new(KeyHasher::new(1)).begin(0, &mut effects).clear();
        let mut guard = follower.state.write();
        let state = guard.as_mut().unwrap();
        state.apply_record(&make_record(1, 1, &effects)).unwrap();
        assert!(state.table.take_garbage().is_some());
    }

    #[test]
    fn absent_key_stays_followed_across_clear_and_trim() {
        let follower = create_follower();
        let contents = Contents::Key(KEYS[0].into(), build_key(KEYS[0], &[1]));
        follower
            .add_snapshot(Snapshot { contents, min_lsn: 0, max_lsn: 0, size_bytes: 1 })
            .unwrap();
        let (mut owner, mut clear, mut push) = (SlotTable::new(KeyHasher::new(1)), vec![], vec![]);
        owner.begin(0, &mut clear).clear();
        owner.begin(0, &mut push).write_list(KEYS[0]).unwrap().push(End::Back, &[2]);
        follower.add_records([make_record(1, 1, &clear)]).unwrap();
        follower.apply_records().unwrap();
        follower.retain_keys(&[KEYS[0].into()], &[]).unwrap();
        follower.add_records([make_record(1, 2, &push)]).unwrap();
        let mut table = follower.take_table(make_position(2)).unwrap().unwrap();
        assert_eq!(read_list(&mut table, KEYS[0]), Some(vec![2]));
    }

    #[test]
    fn key_that_cools_is_unknown_until_it_is_read_again() {
        let [kept_key, cooled_key, deleted_key] = KEYS;
        let (mut owner, follower) = (SlotTable::new(KeyHasher::new(1)), create_follower());
        let mut write_record = |lsn, deleted_key: Option<&[u8]>| {
            let mut effects = Vec::new();
            let mut transaction = owner.begin(0, &mut effects);
            for key in KEYS {
                transaction.write_list(key).unwrap().push(End::Back, &[lsn as u8]);
            }
            deleted_key.inspect(|key| _ = transaction.delete(key));
            drop(transaction);
            follower.add_records([make_record(1, lsn, &effects)]).unwrap();
            follower.apply_records().unwrap();
        };
        let add_keys = |lsn, keys: &[&[u8]], elements: &[u8]| {
            let keys = keys.iter().map(|key| (key.to_vec(), build_key(key, elements)));
            let contents = Contents::HotKeys(keys.collect());
            follower.add_snapshot(Snapshot { contents, min_lsn: lsn, max_lsn: lsn, size_bytes: 1 })
        };
        add_keys(0, &KEYS, &[]).unwrap();
        write_record(1, Some(deleted_key));
        follower.drop_cold_keys(&[get_prefix(kept_key)]).unwrap();
        write_record(2, None);
        // This snapshot predates the last record.
        add_keys(1, &[cooled_key], &[1]).unwrap();
        let is_missing =
            |table: &SlotTable| KEYS.map(|key| table.is_prefix_missing(get_prefix(key)));
        assert_eq!(follower.inspect_table(is_missing), Some([false, true, true]));
        add_keys(2, &[cooled_key], &[1, 2]).unwrap();
        write_record(3, None);
        let mut table = follower.take_table(make_position(3)).unwrap().unwrap();
        let expected = [Some(vec![1, 2, 3]), Some(vec![1, 2, 3]), None];
        assert_eq!(KEYS.map(|key| read_list(&mut table, key)), expected);
    }

    #[test]
    fn table_is_taken_only_at_the_adopted_position() {
        let take_at = |epoch, lsn| {
            let follower = create_follower();
            follower.add_records((1..=5).map(|lsn| make_record(1, lsn, &[]))).unwrap();
            let adopted = LogPosition { epoch: Epoch(epoch), lsn };
            follower.take_table(adopted).map(|table| table.is_some())
        };
        let actual = [take_at(1, 6), take_at(1, 5), take_at(1, 4), take_at(1, 3), take_at(2, 5)];
        assert_eq!(actual, [Ok(false), Ok(true), Err(Diverged), Err(Diverged), Err(Diverged)]);
    }

    #[test]
    fn record_after_the_adopted_position_must_start_a_higher_epoch() {
        let take_after = |adopted_epoch| {
            let (follower, kind) = (create_follower(), RecordKind::EpochStart);
            let header = RecordHeader { slot: 0, epoch: Epoch(2), lsn: 2, kind, timestamp_ms: 0 };
            follower.add_records([make_record(1, 1, &[]), Record::new(header, &[])]).unwrap();
            let adopted = LogPosition { epoch: Epoch(adopted_epoch), lsn: 1 };
            follower.take_table(adopted).map(|table| table.is_some())
        };
        assert_eq!([1, 2, 3].map(take_after), [Ok(true), Err(Diverged), Err(Diverged)]);
    }

    #[test]
    fn table_answers_reads_only_at_exactly_their_index() {
        let follower = create_follower();
        let advance_to = |lsn, record_lsns: std::ops::Range<Lsn>| {
            let index = ReadIndex { position: make_position(lsn), time_ms: 100 + lsn };
            let index = ProbedIndex { probe_time: Time(lsn), index, metadata_revision: 0 };
            follower.advance_to(
                index,
                record_lsns.map(|lsn| make_record(1, lsn, &[])).collect(),
                drop,
            )
        };
        let get_time_ms =
            |arrival| follower.try_lock_table().unwrap().get_read_time_ms(Time(arrival));
        assert_eq!(advance_to(2, 1..2), Progress::Lacks { next_lsn: 2 });
        assert_eq!(advance_to(2, 2..5), Progress::Reached);
        assert_eq!([1, 2].map(get_time_ms), [Some(102), None]);

        // Some members of this key are from LSN 4.
        let contents = Contents::Key(KEYS[0].into(), build_key(KEYS[0], &[1]));
        let scan_barrier = follower.begin_read(ReadScope::Slot, |_| ()).unwrap().0;
        assert_eq!(advance_to(3, 0..0), Progress::Reached);
        let snapshot = Snapshot { contents, min_lsn: 3, max_lsn: 4, size_bytes: 1 };
        follower.state.write().as_mut().unwrap().install_snapshot(snapshot);
        assert_eq!((get_time_ms(0), advance_to(3, 0..0)), (None, Progress::Passed));
        assert_eq!(advance_to(5, 5..6), Progress::Busy);
        drop(scan_barrier);

        let _key_barrier = follower.begin_read(ReadScope::Keys, |_| ()).unwrap().0;
        assert_eq!(advance_to(6, 6..8), Progress::Reached);
        follower.apply_records().unwrap();
        assert_eq!((get_time_ms(0), advance_to(6, 0..0)), (None, Progress::Passed));
    }

    #[test]
    fn record_of_another_history_is_rejected() {
        assert_eq!(create_follower().add_records([make_record(2, 1, &[])]), Err(Diverged));
    }

    #[test]
    fn retained_table_rejects_the_reads_of_its_earlier_ownership() {
        let mut table = SlotTable::new_unloaded(KeyHasher::new(1));
        table.enable_versions();
        let ticket = table.begin_fetch(KEYS[0]).unwrap();
        let scan_ticket = table.begin_scan(0..=u64::MAX);
        assert!(table.roll_back_uncommitted());
        let follower = Follower::new(table, make_position(0), Arc::default());
        let (mut other, mut effects) = (SlotTable::new(KeyHasher::new(1)), Vec::new());
        other.begin(0, &mut effects).write_list(KEYS[0]).unwrap().push(End::Back, &[1]);
        follower.add_records([make_record(1, 1, &effects)]).unwrap();
        let mut table = follower.take_table(make_position(1)).unwrap().unwrap();
        // Both replies predate the record.
        let mut segments =
            tercet_data::SegmentBuilder::new(KeyHasher::new(1), 0..=u64::MAX).finish();
        let is_fetch_valid = table.is_ticket_valid(&ticket);
        let is_scan_installed = table.install_segment(&scan_ticket, segments.next().unwrap());
        assert_eq!(
            (is_fetch_valid, is_scan_installed, read_list(&mut table, KEYS[0])),
            (false, false, None)
        );
    }
}
