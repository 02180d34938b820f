//! Loads one large key, in parallel member ranges if it has members.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use parking_lot::Mutex;
use tercet_data::{FetchTicket, KeyBuilder, LoadedKey, Residency, SlotTable, ValueType};
use tercet_log::message::{ReadItem, ReadOperation};
use tercet_log::{HashRange, Lsn, Slot};

use super::{Destination, Host, ItemStream, Load, Report, Run, Work};
use super::{acquire_ticket, make_item_error};
use crate::Priority;
use crate::follower::{Barrier, Contents, ReadScope, Snapshot};
use crate::memory::Reservation;

/// A range is at least this many times the size from which a key is large.
const MIN_RANGE_FACTOR: u64 = 4;
const MAX_RANGE_COUNT: u64 = 12;
/// So many retries, which take about 2 s, let eviction free memory for a key.
const MAX_MEMORY_ATTEMPT_COUNT: u32 = 12;

pub(crate) struct KeyLoad {
    pub key: Bytes,
    pub estimated_bytes: u64,
    /// A command has asked for the key.
    pub is_demanded: AtomicBool,
    /// The queue has started a load of the key.
    pub is_started: AtomicBool,
    /// Covers the key while it is built, when no table counts it.
    memory: Reservation,
}

impl KeyLoad {
    /// `loading_bytes` is the total of the keys that are being built.
    pub fn new(key: Bytes, estimated_bytes: u64, loading_bytes: Arc<AtomicU64>) -> Arc<Self> {
        let (is_demanded, is_started) = Default::default();
        let memory = Reservation::new(loading_bytes);
        Arc::new(Self { key, estimated_bytes, is_demanded, is_started, memory })
    }

    pub fn get_priority(&self, default: Priority) -> Priority {
        if self.is_demanded.load(Relaxed) { Priority::DemandedKey } else { default }
    }
}

pub(crate) enum KeyResult {
    Loaded {
        size_bytes: u64,
    },
    /// The key was resident already, or has been replaced.
    Unneeded,
    /// The key does not fit in memory.
    Skipped,
}

/// What makes the key current when it is installed.
enum Guard {
    Owned(FetchTicket),
    Followed(Barrier),
}

/// The member ranges of one key. The load that reads the last one builds the key.
pub(crate) struct MemberRanges {
    pub key: Arc<KeyLoad>,
    guard: Guard,
    range_count: usize,
    parts: Mutex<Vec<(KeyBuilder, Lsn)>>,
}

fn has_members(builder: &KeyBuilder) -> bool {
    builder.value_type().is_some_and(ValueType::has_members)
}

/// One attempt to read a key of an owned slot, for a caller that holds the slot's lock and so
/// installs it itself. The caller has acquired the key's ticket.
pub async fn read_whole_key(
    host: &impl Host,
    slot: Slot,
    key: Bytes,
    attempt: u32,
) -> io::Result<LoadedKey> {
    let (key, destinations) =
        (KeyLoad::new(key, 0, Arc::default()), vec![Destination::new(slot, None)]);
    let load = Load::new(Work::Key(key.clone()), destinations, Priority::DemandedKey);
    let load = &Load { attempt, ..load };
    let mut run = Run::new(load, host);
    let result = run.read_members(&key, None, HashRange::ALL).await;
    if result.as_ref().is_err_and(|error| run.is_out_of_memory(error)) {
        host.record_unloadable_key(slot, &key.key);
    }
    Ok(result?.0.finish())
}

impl<H: Host> Run<'_, H> {
    pub(super) async fn load_key(&mut self, key: &Arc<KeyLoad>) {
        if !self.reserve_memory(key) {
            return self.finish_key(key, KeyResult::Skipped);
        }
        if self.load.attempt < MAX_MEMORY_ATTEMPT_COUNT && !self.host.has_memory_for_loads() {
            return self.retry_work(Work::Key(key.clone()), self.load.destinations.clone());
        }
        let Some(guard) = self.begin_key(key).await else {
            return self.finish_key(key, KeyResult::Unneeded);
        };
        let min_range_bytes = MIN_RANGE_FACTOR * self.host.get_large_key_bytes();
        let range_count = (key.estimated_bytes / min_range_bytes).clamp(1, MAX_RANGE_COUNT);
        // Any range of a string, list or stream is the whole value, so a tiny one tells the type.
        let member_range =
            if range_count == 1 { HashRange::ALL } else { HashRange { first: 0, last: 0 } };
        match self.read_members(key, Some(&guard), member_range).await {
            Ok((builder, _)) if range_count > 1 && has_members(&builder) => {
                let member_ranges = Vec::from_iter(HashRange::ALL.split(range_count));
                let (range_count, parts) = (member_ranges.len(), Mutex::default());
                let ranges = Arc::new(MemberRanges { key: key.clone(), guard, range_count, parts });
                self.next_loads.extend(member_ranges.into_iter().map(|range| {
                    let work = Work::MemberRange(ranges.clone(), range);
                    Load::new(work, self.load.destinations.clone(), self.load.priority)
                }));
            }
            Ok((builder, lsn)) => self.install_key(key, &guard, builder.finish(), (lsn, lsn)).await,
            Err(error) if self.is_out_of_memory(&error) => self.abandon_key(key, &guard).await,
            Err(error) => {
                tracing::debug!(%error, "cannot load a large key");
                self.retry_work(Work::Key(key.clone()), self.load.destinations.clone());
            }
        }
    }

    pub(super) async fn load_member_range(&mut self, ranges: &Arc<MemberRanges>, range: HashRange) {
        let MemberRanges { key, guard, range_count, parts } = &**ranges;
        let destinations = self.load.destinations.clone();
        let part = match self.read_members(key, Some(guard), range).await {
            Ok(part) => part,
            Err(_) if !self.is_guard_valid(Some(guard)).await => {
                return self.finish_key(key, KeyResult::Unneeded);
            }
            Err(error) if self.is_out_of_memory(&error) => {
                return self.abandon_key(key, guard).await;
            }
            Err(error) => {
                tracing::debug!(%error, "cannot load a member range");
                return self.retry_work(Work::MemberRange(ranges.clone(), range), destinations);
            }
        };
        let (builders, lsns): (Vec<_>, Vec<_>) = {
            let mut parts = parts.lock();
            parts.push(part);
            if parts.len() < *range_count {
                return;
            }
            parts.drain(..).unzip()
        };
        let lsns = (*lsns.iter().min().expect("a part"), *lsns.iter().max().expect("a part"));
        // A key that was replaced during the load starts over.
        let loaded =
            builders.iter().all(has_members).then(|| LoadedKey::from_member_ranges(builders));
        match loaded.flatten() {
            Some(loaded) => self.install_key(key, guard, loaded, lsns).await,
            None => self.retry_work(Work::Key(key.clone()), destinations),
        }
    }

    /// Returns false if the key must be left to a command that needs it.
    fn reserve_memory(&self, key: &KeyLoad) -> bool {
        // A key that finishes between these two steps counts twice, and not never.
        let loading_bytes = key.memory.resize(key.estimated_bytes);
        let is_followed = self.load.destinations[0].follower.is_some();
        key.is_demanded.load(Relaxed)
            || self.host.get_memory_status().can_load_key(
                key.estimated_bytes,
                loading_bytes,
                is_followed,
            )
    }

    /// Returns `None` if the key is resident.
    async fn begin_key(&mut self, key: &KeyLoad) -> Option<Guard> {
        let destination = &self.load.destinations[0];
        let Some(follower) = &destination.follower else {
            let acquire = |table: &mut SlotTable| {
                acquire_ticket(table, &key.key).inspect(|ticket| table.mark_loading(ticket))
            };
            return destination.with_owned_table(self.host, acquire).await?.map(Guard::Owned);
        };
        follower.add_large_key(&key.key);
        let (barrier, residency) =
            follower.begin_read(ReadScope::Keys, |table| table.get_residency(&key.key))?;
        (residency != Residency::Resident).then_some(Guard::Followed(barrier))
    }

    /// A write that replaces the key revokes its ticket.
    async fn is_guard_valid(&mut self, guard: Option<&Guard>) -> bool {
        let destination = &self.load.destinations[0];
        let Some(Guard::Owned(ticket)) = guard else { return !destination.is_cancelled() };
        let is_valid = |table: &mut SlotTable| table.is_ticket_valid(ticket);
        destination.with_owned_table(self.host, is_valid).await == Some(true)
    }

    async fn read_members(
        &mut self,
        key: &KeyLoad,
        guard: Option<&Guard>,
        member_range: HashRange,
    ) -> io::Result<(KeyBuilder, Lsn)> {
        let barrier = if let Some(Guard::Followed(barrier)) = guard { Some(barrier) } else { None };
        let target = self.load.destinations[0].get_read_target(self.host, barrier);
        let target = target.ok_or_else(|| io::Error::other("the slot is lost"))?;
        let operation = ReadOperation::Fetch {
            target,
            key: key.key.clone(),
            member_range,
            max_key_bytes: None,
        };
        let mut stream = self.host.open_stream(self.build_request(target.slot, operation)).await?;
        let mut builder = KeyBuilder::new(member_range.first..=member_range.last);
        let mut read_bytes = 0;
        while self.is_guard_valid(guard).await {
            match stream.next_item(self.load.get_priority()).await? {
                Some(ReadItem::Effects { effects, .. }) => {
                    read_bytes += effects.len() as u64;
                    // The tree of a sorted set is built at the end, beside a list of its elements.
                    let is_sorted_set = builder.value_type() == Some(ValueType::SortedSet);
                    let tree_bytes = u64::from(is_sorted_set) * read_bytes.max(key.estimated_bytes);
                    if !self.host.can_allocate(effects.len() as u64 + tree_bytes) {
                        return Err(io::ErrorKind::OutOfMemory.into());
                    }
                    builder.push_effects(&effects).map_err(io::Error::other)?;
                }
                Some(ReadItem::SnapshotEnd { lsn, .. }) => return Ok((builder, lsn)),
                item => return Err(make_item_error(item)),
            }
        }
        Err(io::Error::other("the load was cancelled"))
    }

    /// Whether `error` says that a key does not fit, although eviction has had time to free memory.
    fn is_out_of_memory(&self, error: &io::Error) -> bool {
        error.kind() == io::ErrorKind::OutOfMemory && self.load.attempt >= MAX_MEMORY_ATTEMPT_COUNT
    }

    async fn abandon_key(&mut self, key: &KeyLoad, guard: &Guard) {
        let destination = &self.load.destinations[0];
        if let Guard::Owned(ticket) = guard {
            self.host.record_unloadable_key(destination.slot, &key.key);
            destination.with_owned_table(self.host, |table| table.cancel_fetch(ticket)).await;
        }
        self.finish_key(key, KeyResult::Skipped);
    }

    async fn install_key(
        &mut self,
        key: &KeyLoad,
        guard: &Guard,
        loaded: LoadedKey,
        (min_lsn, max_lsn): (Lsn, Lsn),
    ) {
        let (destination, size_bytes) = (&self.load.destinations[0], loaded.memory_bytes() as u64);
        if let Guard::Owned(ticket) = guard {
            let install = |table: &mut SlotTable| table.install_key(ticket, loaded);
            destination.with_owned_table(self.host, install).await;
        } else if let Some(follower) = &destination.follower {
            let contents = Contents::Key(key.key.clone(), loaded);
            if follower.add_snapshot(Snapshot { contents, min_lsn, max_lsn, size_bytes }).is_err() {
                self.add_report(destination, Report::Lost);
            }
        }
        let (slot, priority) = (destination.slot, self.load.get_priority());
        tracing::info!(slot, size_bytes, ?priority, "loaded a large key");
        self.finish_key(key, KeyResult::Loaded { size_bytes });
    }

    fn finish_key(&mut self, key: &KeyLoad, result: KeyResult) {
        key.memory.resize(0);
        self.add_report(&self.load.destinations[0], Report::FinishedKey(key.key.clone(), result));
    }
}
