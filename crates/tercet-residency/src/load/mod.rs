//! Reads from storage that fill tables. A load is one attempt on one replica.

mod hot_keys;
mod key;
mod listing;
mod log;
mod publishing;
mod scan;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use tercet_data::{FetchTicket, SlotTable};
use tercet_log::message::{HotKeyList, ReadClass, ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, LogPosition, Slot};

pub use self::key::read_whole_key;
pub(crate) use self::key::{KeyLoad, KeyResult, MemberRanges};
pub(crate) use self::listing::Listing;
pub(crate) use self::log::{
    FOLLOW_INTERVAL_MS, READ_REPLICA_INTERVAL_MS, Subscription, SubscriptionGuard,
};
pub(crate) use self::publishing::{ActiveBytes, Sweep, SweepSummary, is_stored};
use crate::follower::{Barrier, Follower};
use crate::selection::HotKeySelection;
use crate::{MemoryStatus, Priority};

/// The limit on the wait for a response, until every replica has been tried.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

/// What loads need from a compute node.
pub trait Host: Sync {
    type Stream: ItemStream + Send;

    fn open_stream(
        &self,
        request: StreamRequest,
    ) -> impl Future<Output = io::Result<Self::Stream>> + Send;

    /// Calls `action` under the slot's lock, if the node owns a table of it.
    fn with_table<R: Send>(
        &self,
        slot: Slot,
        action: impl FnOnce(&mut SlotTable) -> R + Send,
    ) -> impl Future<Output = Option<R>> + Send;

    /// The epoch and commit LSN of an owned slot. It must not wait for the slot's lock.
    fn get_read_target(&self, slot: Slot) -> Option<ReadTarget>;

    /// The clock by which the commands of `slot` record the use of a key.
    fn read_access_time_ms(&self, slot: Slot) -> u64;

    fn get_memory_status(&self) -> MemoryStatus;

    /// Whether the memory that the process does not use yet suffices for the keys that are being built.
    fn has_memory_for_loads(&self) -> bool;

    /// Whether a key that is being built may take `byte_count` more than the process uses now.
    fn can_allocate(&self, _byte_count: u64) -> bool {
        true
    }

    /// The load of `key` has ended, because [`Self::can_allocate`] has kept failing.
    fn record_unloadable_key(&self, _slot: Slot, _key: &Bytes) {}

    /// A key above this size cannot be fetched on demand.
    fn get_large_key_bytes(&self) -> u64;
}

/// Dropping it cancels the read.
pub trait ItemStream {
    /// Returns `None` at the end. `priority` applies if the stream is paced.
    fn next_item(
        &mut self,
        priority: Priority,
    ) -> impl Future<Output = io::Result<Option<ReadItem>>> + Send;
}

#[derive(Debug)]
pub struct StreamRequest {
    /// Selects the replica set.
    pub slot: Slot,
    pub class: ReadClass,
    pub operation: ReadOperation,
    /// Whether the [`crate::Pacer`] grants its responses.
    pub is_paced: bool,
    /// 0 is the nearest replica. Parallel streams use other values to spread over the healthy ones.
    pub replica_offset: usize,
    /// Each further attempt tries the next replica, healthy or not.
    pub attempt: u32,
    pub idle_timeout: Duration,
}

/// The table that a load fills.
pub(crate) struct Destination {
    pub slot: Slot,
    /// `None` for an owned table.
    pub follower: Option<Arc<Follower>>,
    /// Set before an owned table is replaced. Its successor must get no data that was read for it,
    /// because another owner may have written in between.
    is_cancelled: AtomicBool,
}

impl Destination {
    pub fn new(slot: Slot, follower: Option<Arc<Follower>>) -> Arc<Self> {
        Arc::new(Self { slot, follower, is_cancelled: AtomicBool::new(false) })
    }

    pub fn cancel(&self) {
        self.is_cancelled.store(true, SeqCst);
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(SeqCst)
    }

    async fn with_owned_table<R: Send>(
        &self,
        host: &impl Host,
        action: impl FnOnce(&mut SlotTable) -> R + Send,
    ) -> Option<R> {
        let act = |table: &mut SlotTable| (!self.is_cancelled()).then(|| action(table));
        host.with_table(self.slot, act).await.flatten()
    }

    /// Call it after the read's ticket is issued, so that `min_lsn` covers every forgotten write.
    fn get_read_target(&self, host: &impl Host, barrier: Option<&Barrier>) -> Option<ReadTarget> {
        match barrier {
            Some(&Barrier { min_lsn, .. }) => {
                Some(ReadTarget { slot: self.slot, owner_epoch: None, min_lsn })
            }
            None => host.get_read_target(self.slot),
        }
    }
}

pub(crate) type Destinations = Vec<Arc<Destination>>;

pub(crate) enum Work {
    /// Finds the slots' sizes and large keys, and their lists of hot keys.
    List {
        has_hot_keys: bool,
        /// The positions come from another replica than the one that is followed.
        checks_lag: bool,
    },
    /// Loads all keys of a hash range but the large ones.
    Scan(HashRange),
    /// Loads a large key, or divides it into member ranges.
    Key(Arc<KeyLoad>),
    MemberRange(Arc<MemberRanges>, HashRange),
    /// Receives the committed records of followed tables.
    Follow(Subscription),
    /// Applies those.
    Apply,
    /// Follows up to these positions, one per destination, and returns the tables.
    CatchUp {
        positions: Vec<LogPosition>,
        /// The tables lack only the last few records.
        is_current: bool,
    },
    /// Reduces a followed table to these large keys and hot keys.
    Trim(Vec<Bytes>, HotKeySelection),
    /// Compares the tables with these selections, one per destination.
    CheckHotKeys(Vec<HotKeySelection>),
    /// Loads the keys with these hash prefixes, one per destination.
    HotKeys {
        prefixes: Vec<u32>,
        /// The keys that no hot copy has are reported instead.
        skips_uncopied: bool,
    },
    Sweep(Sweep),
    /// Sends lists to one replica. It has no destination.
    Publish(Vec<Arc<HotKeyList>>),
}

pub struct Load {
    pub(crate) work: Work,
    /// Their slots share their replicas, if the load reads from storage.
    pub(crate) destinations: Destinations,
    pub(crate) priority: Priority,
    pub(crate) attempt: u32,
    pub(crate) replica_offset: usize,
    /// The slots were listed as empty, so their scan need not wait for the loads that carry data.
    pub(crate) is_empty: bool,
}

pub(crate) enum Report {
    Listed(Listing),
    /// A scan has omitted this key for its size.
    FoundLargeKey(Bytes, u64),
    FinishedKey(Bytes, KeyResult),
    MissingHotKeys(Vec<u32>),
    /// A load has skipped the key with this prefix.
    UncopiedHotKey(u32),
    /// No replica has supplied a hot key.
    FailedHotKey,
    /// A replica has not received the slot's list.
    FailedPublication,
    /// The new list of an owned slot.
    Swept(HotKeyList),
    ActiveBytes(ActiveBytes),
    CaughtUp(Box<SlotTable>),
    /// The followed table is of no use, for example because the records that it needs are gone.
    Lost,
}

/// What a load found, for [`crate::Lifecycle::handle_outcome`].
pub struct Outcome {
    pub(crate) load: Load,
    pub(crate) reports: Vec<(Arc<Destination>, Report)>,
    /// The work that remains. A retry has a higher `attempt`.
    pub(crate) next_loads: Vec<Load>,
    pub(crate) sweep_summary: Option<SweepSummary>,
}

impl Load {
    pub(crate) fn new(work: Work, destinations: Destinations, priority: Priority) -> Self {
        Self { work, destinations, priority, attempt: 0, replica_offset: 0, is_empty: false }
    }

    /// Whether it may keep its thread busy. The others should not wait for a thread behind it.
    pub fn is_bulk(&self) -> bool {
        !matches!(
            self.work,
            Work::List { .. } | Work::Follow(_) | Work::CatchUp { is_current: true, .. }
        )
    }

    /// Whether it waits for its turn in the queue, and then for grants. Loads of hot keys need only
    /// grants, since no more are created than can run.
    pub(crate) fn is_paced(&self) -> bool {
        !self.is_empty && matches!(self.work, Work::Scan(_) | Work::Key(_) | Work::MemberRange(..))
    }

    pub(crate) fn get_priority(&self) -> Priority {
        match &self.work {
            Work::Key(key) => key.get_priority(self.priority),
            Work::MemberRange(ranges, _) => ranges.key.get_priority(self.priority),
            _ => self.priority,
        }
    }

    pub async fn run(self, host: &impl Host) -> Outcome {
        let mut run = Run::new(&self, host);
        match &self.work {
            Work::Sweep(sweep) => run.sweep_tables(sweep).await,
            Work::Publish(lists) => run.publish_lists(lists).await,
            _ if self.destinations.iter().all(|destination| destination.is_cancelled()) => {}
            &Work::List { has_hot_keys, checks_lag } => {
                run.list_slots(has_hot_keys, checks_lag).await
            }
            Work::Scan(hash_range) => run.scan_slots(*hash_range).await,
            Work::Key(key) => run.load_key(key).await,
            Work::MemberRange(ranges, range) => run.load_member_range(ranges, *range).await,
            Work::Follow(subscription) => run.follow_logs(subscription).await,
            Work::Apply => run.apply_records(),
            Work::CatchUp { positions, is_current } => run.catch_up(positions, *is_current).await,
            Work::Trim(large_keys, hot_keys) => run.trim_table(large_keys, hot_keys),
            Work::CheckHotKeys(selections) => run.check_hot_keys(selections).await,
            Work::HotKeys { prefixes, skips_uncopied } => {
                run.load_hot_keys(prefixes, *skips_uncopied).await
            }
        }
        let Run { reports, next_loads, sweep_summary, .. } = run;
        Outcome { load: self, reports, next_loads, sweep_summary }
    }
}

struct Run<'a, H> {
    load: &'a Load,
    host: &'a H,
    reports: Vec<(Arc<Destination>, Report)>,
    next_loads: Vec<Load>,
    sweep_summary: Option<SweepSummary>,
}

impl<'a, H: Host> Run<'a, H> {
    fn new(load: &'a Load, host: &'a H) -> Self {
        Self { load, host, reports: Vec::new(), next_loads: Vec::new(), sweep_summary: None }
    }

    fn build_request(&self, slot: Slot, operation: ReadOperation) -> StreamRequest {
        let Load { attempt, replica_offset, priority, .. } = *self.load;
        let class = match priority {
            // Such a scan keeps no values, so it would not relieve an overloaded disk.
            Priority::OwnedScan
                if self.load.is_paced() && self.host.get_memory_status().is_nearly_full() =>
            {
                ReadClass::Maintenance
            }
            // Each key costs a read, so those that fetches ask for come first.
            Priority::OwnedHotKeys
                if matches!(self.load.work, Work::HotKeys { skips_uncopied: false, .. }) =>
            {
                ReadClass::Planned
            }
            Priority::DemandedKey
            | Priority::OwnedKey
            | Priority::OwnedHotKeys
            | Priority::OwnedScan => ReadClass::Recovery,
            Priority::HandoffKey | Priority::HandoffHotKeys | Priority::HandoffScan => {
                ReadClass::Planned
            }
            Priority::SuccessorKey | Priority::SuccessorHotKeys => ReadClass::Maintenance,
        };
        let idle_timeout = IDLE_TIMEOUT * (1 + attempt / tercet_log::REPLICA_COUNT as u32);
        let is_paced = self.load.is_paced() || matches!(self.load.work, Work::HotKeys { .. });
        StreamRequest { slot, class, operation, is_paced, replica_offset, attempt, idle_timeout }
    }

    fn add_report(&mut self, destination: &Arc<Destination>, report: Report) {
        self.reports.push((destination.clone(), report));
    }

    fn retry_work(&mut self, work: Work, destinations: impl IntoIterator<Item = Arc<Destination>>) {
        let destinations = Vec::from_iter(destinations);
        if destinations.iter().any(|destination| !destination.is_cancelled()) {
            let attempt = self.load.attempt + 1;
            self.next_loads.push(Load { work, destinations, attempt, ..*self.load });
        }
    }
}

/// Returns `None` if `key` is resident.
pub fn acquire_ticket(table: &mut SlotTable, key: &[u8]) -> Option<FetchTicket> {
    table.get_fetch_ticket(key).cloned().or_else(|| table.begin_fetch(key))
}

fn make_item_error(item: Option<ReadItem>) -> io::Error {
    io::Error::other(format!("the replica answered {item:?}"))
}
