//! What the threads that answer replica reads use of a followed table.
//!
//! They wait only briefly for its lock, and neither apply a record nor free a key (I12).

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{
    MappedRwLockReadGuard, MappedRwLockWriteGuard, RwLock, RwLockReadGuard, RwLockWriteGuard,
};
use tercet_data::{Garbage, LoadedKey, SlotTable, Transaction, get_hash_prefix};
use tercet_log::{LogPosition, Lsn, Record, SLOT_COUNT, Slot, Time};

use super::{
    Barrier, Contents, Follower, MAX_BACKLOG_BYTES, MAX_INLINE_BYTES, ReadScope, Snapshot, State,
};
use crate::{ProbedIndex, Progress};

/// Longer than a read or a batch of records holds the lock.
const LOCK_TIMEOUT: Duration = Duration::from_micros(200);
/// About 30 µs, which a sleep and its wake-up would take too.
const SPIN_COUNT: usize = 1500;

/// The followed table of each slot. The scheduler keeps it current.
pub struct FollowedTables(Box<[RwLock<Option<Arc<Follower>>>]>);

impl Default for FollowedTables {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| RwLock::default()).collect())
    }
}

impl fmt::Debug for FollowedTables {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("FollowedTables")
    }
}

impl FollowedTables {
    /// The scheduler waits while the result exists. A clone of it may become the last reference to
    /// the table, so an event loop must not drop one.
    #[inline]
    pub fn find_follower(&self, slot: Slot) -> Option<MappedRwLockReadGuard<'_, Arc<Follower>>> {
        RwLockReadGuard::try_map(self.0[usize::from(slot)].read(), Option::as_ref).ok()
    }

    pub(crate) fn set_follower(&self, slot: Slot, follower: Option<Arc<Follower>>) {
        *self.0[usize::from(slot)].write() = follower;
    }
}

/// Why a read cannot lock a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockError {
    Busy,
    /// The table has diverged, or a claim has taken it.
    Dropped,
}

/// A followed table at a committed position. Its holder must change no key.
pub struct TableGuard<'a>(StateGuard<'a>);

enum StateGuard<'a> {
    Exclusive(MappedRwLockWriteGuard<'a, State>),
    /// With the follower's `has_contended_reads`.
    Shared(MappedRwLockReadGuard<'a, State>, &'a AtomicBool),
}

impl std::ops::Deref for StateGuard<'_> {
    type Target = State;

    #[inline]
    fn deref(&self) -> &State {
        match self {
            Self::Exclusive(state) => state,
            Self::Shared(state, _) => state,
        }
    }
}

impl TableGuard<'_> {
    #[inline]
    pub fn get_position(&self) -> LogPosition {
        self.0.position
    }

    /// The time for expiry with which the table may answer a read that arrived before `arrival` (I13).
    #[inline]
    pub fn get_read_time_ms(&self, arrival: Time) -> Option<u64> {
        let ProbedIndex { probe_time, index, .. } = self.0.read_index?;
        (arrival < probe_time && self.0.is_at(index.position)).then_some(index.time_ms)
    }

    #[inline]
    pub fn get_table(&self) -> &SlotTable {
        &self.0.table
    }

    #[inline]
    pub fn is_shared(&self) -> bool {
        matches!(self.0, StateGuard::Shared(..))
    }

    /// Starts a read of `keys`, which must be resident and have nothing to expire at `now_ms`.
    #[inline]
    pub fn begin_read<'a, 'k>(
        &'a mut self,
        mut keys: impl Iterator<Item = &'k [u8]>,
        now_ms: u64,
        effects: &'a mut Vec<u8>,
    ) -> Transaction<'a> {
        match &mut self.0 {
            StateGuard::Exclusive(state) => state.table.begin(now_ms, effects),
            StateGuard::Shared(state, has_contended_reads) => {
                if !keys.all(|key| state.table.can_read_shared(key, now_ms)) {
                    has_contended_reads.store(false, Relaxed);
                }
                state.table.begin_shared(now_ms, effects)
            }
        }
    }
}

impl State {
    /// A table past a read index, or with a key from after it, may show a write that the owner hides.
    #[inline]
    fn is_at(&self, position: LogPosition) -> bool {
        self.position == position && self.exact_lsn <= position.lsn
    }
}

/// The fetch of a key that a read has missed.
pub struct FollowerFetch {
    follower: Arc<Follower>,
    barrier: Barrier,
}

impl FollowerFetch {
    pub fn begin(follower: Arc<Follower>) -> Self {
        Self { barrier: follower.add_barrier(ReadScope::Keys), follower }
    }

    pub fn get_min_lsn(&self) -> Lsn {
        self.barrier.min_lsn
    }

    /// Takes the key's state at the committed `lsn`, unless the table is locked. The table knows the key
    /// once it has reached `lsn`. It applies no record, so it stays at its read index.
    pub fn try_add_key(
        &self,
        key: &[u8],
        (loaded, lsn): (LoadedKey, Lsn),
        drop_garbage: impl FnOnce(Box<dyn Send>),
    ) -> Result<(), LoadedKey> {
        let follower = &*self.follower;
        let Some(mut guard) = follower.state.try_write_for(LOCK_TIMEOUT) else {
            return Err(loaded);
        };
        // The records that the table has applied meanwhile are searched for the key.
        let Some(state) = guard.as_mut().filter(|state| {
            lsn >= state.position.lsn || state.retained_bytes as u64 <= MAX_INLINE_BYTES
        }) else {
            return Ok(());
        };
        state.fetched_keys.add_prefix(get_hash_prefix(state.table.hasher().hash_key(key)));
        follower.has_fetched_keys.store(true, Relaxed);
        let size_bytes = loaded.memory_bytes() as u64;
        let contents = Contents::HotKeys(vec![(key.to_vec(), loaded)]);
        let result =
            (state.add_snapshot(Snapshot { contents, min_lsn: lsn, max_lsn: lsn, size_bytes }))
                .and_then(|()| follower.advance_state(state, state.position.lsn));
        // The scheduler learns of a divergence from the table's stream.
        if result.is_err() {
            drop_garbage(Box::new(guard.take()));
        }
        Ok(())
    }

    /// Returns the table if the scheduler has dropped it meanwhile.
    pub fn finish(self) -> Option<Follower> {
        Arc::into_inner(self.follower)
    }
}

impl Follower {
    #[inline]
    pub fn try_lock_table(&self) -> Result<TableGuard<'_>, LockError> {
        if !self.has_contended_reads.load(Relaxed) {
            if let Some(guard) = self.state.try_write() {
                let guard = RwLockWriteGuard::try_map(guard, Option::as_mut);
                return Ok(TableGuard(StateGuard::Exclusive(guard.or(Err(LockError::Dropped))?)));
            }
            self.has_contended_reads.store(true, Relaxed);
        }
        let try_read = |_| {
            self.state.try_read().or_else(|| {
                std::hint::spin_loop();
                None
            })
        };
        let guard = (0..SPIN_COUNT).find_map(try_read);
        let guard =
            guard.or_else(|| self.state.try_read_for(LOCK_TIMEOUT)).ok_or(LockError::Busy)?;
        let guard = RwLockReadGuard::try_map(guard, Option::as_ref).or(Err(LockError::Dropped))?;
        Ok(TableGuard(StateGuard::Shared(guard, &self.has_contended_reads)))
    }

    /// Takes committed `records`, and advances the table to exactly `index` if it can.
    pub fn advance_to(
        &self,
        index: ProbedIndex,
        records: Vec<Record>,
        drop_garbage: impl FnOnce(Garbage),
    ) -> Progress {
        let position = index.index.position;
        if self.add_records(records).is_err() {
            return Progress::Unusable;
        }
        let next_lsn = self.get_received_lsn() + 1;
        if next_lsn <= position.lsn {
            return Progress::Lacks { next_lsn };
        }
        let guard = self.state.try_write_for(LOCK_TIMEOUT);
        let Some(mut guard) = guard.filter(|_| self.record_memory.get_bytes() <= MAX_BACKLOG_BYTES)
        else {
            return Progress::Busy;
        };
        let Some(state) = &mut *guard else { return Progress::Unusable };
        if self.advance_state(state, position.lsn).is_err() {
            *guard = None;
            return Progress::Unusable;
        }
        state.table.take_garbage().map(drop_garbage);
        match state.position.lsn.cmp(&position.lsn) {
            _ if state.is_at(position) => {
                state.read_index = Some(index);
                Progress::Reached
            }
            Ordering::Less => Progress::Busy,
            Ordering::Equal if state.position != position => Progress::Unusable,
            _ => Progress::Passed,
        }
    }

    /// Whether reads have missed keys lately, which a check must drop even if the list is unchanged.
    #[inline]
    pub fn has_fetched_keys(&self) -> bool {
        self.has_fetched_keys.load(Relaxed)
    }
}
