//! Counters for INFO and the metrics endpoint.

mod durations;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tercet_commands::{CommandSpec, get_all_commands};
use tercet_data::SlotTable;

pub(crate) use self::durations::{
    DurationHistogram, PhaseDurations, RequestDurations, RequestPhase,
};

/// Scripts can return arbitrary error codes.
const MAX_ERROR_CODE_COUNT: usize = 128;
/// The server's own codes, which are counted even after scripts have used up [`MAX_ERROR_CODE_COUNT`].
#[rustfmt::skip]
const SERVER_ERROR_CODES: &[&str] = &[
    "ASK", "BUSY", "BUSYGROUP", "BUSYKEY", "CLUSTERDOWN", "CROSSSLOT", "DISKFULL", "ERR", "EXECABORT",
    "FENCED", "INVALIDOBJ", "MOVED", "NOAUTH", "NOGROUP", "NOPERM", "NOPROTO", "NOSCRIPT", "NOTBUSY",
    "NOTSTANDBY", "OOM", "QUARANTINED", "TRYAGAIN", "UNBLOCKED", "UNKNOWNOUTCOME", "WRONGPASS", "WRONGTYPE",
];
const MAX_ERROR_CODE_LENGTH: usize = 32;
const TOTAL_SHARD_COUNT: usize = 32;

/// A counter with one writer at a time, which therefore needs no locked instruction.
#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    #[inline]
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    #[inline]
    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    #[inline]
    pub fn add(&self, increment: u64) {
        self.set(self.get().wrapping_add(increment));
    }

    /// For the times at which it has several writers.
    #[inline]
    pub fn add_concurrently(&self, increment: u64) {
        self.0.fetch_add(increment, Relaxed);
    }
}

fn add_counters<'a>(
    sums: impl Iterator<Item = &'a Counter>,
    counters: impl Iterator<Item = &'a Counter>,
) {
    sums.zip(counters).for_each(|(sum, counter)| sum.add(counter.get()));
}

#[derive(Default)]
pub(crate) struct SlotStatistics {
    pub operation_count: Counter,
    pub duration_ns: Counter,
    pub input_bytes: Counter,
    pub output_bytes: Counter,
    /// These three copy the table's figures, uncommitted changes included.
    pub key_count: Counter,
    pub expiring_key_count: Counter,
    pub memory_bytes: Counter,
}

impl SlotStatistics {
    #[inline]
    pub fn copy_table_sizes(&self, table: Option<&SlotTable>, totals: &TableTotals) {
        let sizes = table.map_or([0; 3], |table| {
            [table.key_count(), table.expiring_key_count(), table.memory_bytes()]
        });
        let counters = [&self.key_count, &self.expiring_key_count, &self.memory_bytes];
        for (index, (counter, size)) in counters.into_iter().zip(sizes).enumerate() {
            let change = size as i64 - counter.get() as i64;
            if change != 0 {
                counter.set(size as u64);
                totals.add(index, change);
            }
        }
    }
}

/// The sums of the three table sizes over all slots. Each thread adds to one shard.
#[derive(Default)]
pub(crate) struct TableTotals([CachePadded<[AtomicI64; 3]>; TOTAL_SHARD_COUNT]);

impl TableTotals {
    #[inline]
    fn add(&self, size_index: usize, change: i64) {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        thread_local! {
            static SHARD_INDEX: usize = THREAD_COUNT.fetch_add(1, Relaxed) % TOTAL_SHARD_COUNT;
        }
        self.0[SHARD_INDEX.with(|&index| index)][size_index].fetch_add(change, Relaxed);
    }

    /// The keys, the keys with a deadline and the bytes.
    pub fn sum_shards(&self) -> [u64; 3] {
        // A removal may be read before the addition that another shard has for it.
        let sum = |index: usize| self.0.iter().map(|shard| shard[index].load(Relaxed)).sum::<i64>();
        std::array::from_fn(|index| sum(index).max(0) as u64)
    }
}

#[derive(Default)]
#[repr(C, align(64))]
pub(crate) struct CommandStatistics {
    pub durations: DurationHistogram,
    pub rejection_count: Counter,
    pub failure_count: Counter,
}

impl CommandStatistics {
    fn iter_counters(&self) -> impl Iterator<Item = &Counter> {
        self.durations.iter_counters().chain([&self.rejection_count, &self.failure_count])
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Total {
    AcceptedConnections,
    RejectedConnections,
    Reads,
    Writes,
    InputBytes,
    OutputBytes,
    ErrorReplies,
    ExpiredKeys,
    Commands,
    KeyspaceHits,
    KeyspaceMisses,
    DelayedReads,
    SharedReads,
    OffloadedSteps,
    ShedPipelines,
    ReplicaReads,
    ForwardedReplicaReads,
}

impl Total {
    /// Each total with its INFO field, its metric and its help text.
    #[rustfmt::skip]
    pub const DESCRIPTIONS: [(Self, &str, &str, &str); 17] = [
        (Self::AcceptedConnections, "total_connections_received", "accepted_connections", "Client connections accepted"),
        (Self::RejectedConnections, "rejected_connections", "rejected_connections", "Connections refused at --max-clients"),
        (Self::Reads, "total_reads_processed", "socket_reads", "Reads from client sockets"),
        (Self::Writes, "total_writes_processed", "socket_writes", "Writes to client sockets"),
        (Self::InputBytes, "total_net_input_bytes", "received_bytes", "Bytes received from clients"),
        (Self::OutputBytes, "total_net_output_bytes", "sent_bytes", "Bytes sent to clients"),
        (Self::ErrorReplies, "total_error_replies", "error_replies", "Error replies"),
        (Self::ExpiredKeys, "expired_keys", "expired_keys", "Keys deleted at their deadline"),
        (Self::Commands, "total_commands_processed", "commands", "Commands executed"),
        (Self::KeyspaceHits, "keyspace_hits", "keyspace_hits", "Lookups by read commands that found a key"),
        (Self::KeyspaceMisses, "keyspace_misses", "keyspace_misses", "Lookups by read commands that found no key"),
        (Self::DelayedReads, "delayed_reads", "delayed_reads", "Replies that waited for another command's commit"),
        (Self::SharedReads, "shared_reads", "shared_reads", "Reads that let other event loops read their slot at the same time"),
        (Self::OffloadedSteps, "offloaded_steps", "offloaded_steps", "Expensive steps of commands and scripts that left the event loop"),
        (Self::ShedPipelines, "shed_pipelines", "shed_pipelines", "Requests or pipelines that an overloaded event loop has refused or discarded"),
        (Self::ReplicaReads, "replica_reads", "replica_reads", "Commands, transactions and scripts answered from followed slots"),
        (Self::ForwardedReplicaReads, "forwarded_replica_reads", "forwarded_replica_reads", "Replica reads that were passed to the owner"),
    ];
}

/// One thread's counters.
#[repr(align(128))]
pub(crate) struct ThreadStatistics {
    totals: [Counter; Total::DESCRIPTIONS.len()],
    pub commands: Box<[CommandStatistics]>,
    pub requests: RequestDurations,
    error_counts: Mutex<BTreeMap<String, u64>>,
    pub connection_count: AtomicUsize,
}

impl ThreadStatistics {
    #[inline]
    pub fn add(&self, total: Total, increment: usize) {
        self.totals[total as usize].add(increment as u64);
    }

    /// Counts an encoded error reply under its code.
    #[cold]
    pub fn record_error(&self, reply: &[u8]) {
        self.record_errors(reply, 1);
    }

    pub fn record_errors(&self, reply: &[u8], reply_count: usize) {
        self.add(Total::ErrorReplies, reply_count);
        let code = reply[1..].split(u8::is_ascii_whitespace).next().unwrap_or_default();
        let is_valid = (1..=MAX_ERROR_CODE_LENGTH).contains(&code.len())
            && code.iter().all(|byte| byte.is_ascii_alphanumeric() || *byte == b'_');
        let code = str::from_utf8(code).ok().filter(|_| is_valid).unwrap_or("ERR");
        let mut counts = self.error_counts.lock();
        if let Some(count) = counts.get_mut(code) {
            *count += reply_count as u64;
        } else if counts.len() < MAX_ERROR_CODE_COUNT || SERVER_ERROR_CODES.contains(&code) {
            counts.insert(code.to_owned(), reply_count as u64);
        }
    }
}

pub(crate) struct Statistics {
    pub threads: Box<[ThreadStatistics]>,
    pub commands_per_second: Counter,
}

impl Statistics {
    pub fn new(thread_count: usize) -> Self {
        let create_thread_statistics = |_| ThreadStatistics {
            totals: Default::default(),
            commands: get_all_commands().iter().map(|_| CommandStatistics::default()).collect(),
            requests: RequestDurations::default(),
            error_counts: Mutex::default(),
            connection_count: AtomicUsize::new(0),
        };
        let threads = (0..thread_count).map(create_thread_statistics).collect();
        Self { threads, commands_per_second: Counter::default() }
    }

    pub fn get_total(&self, total: Total) -> u64 {
        self.threads.iter().map(|thread| thread.totals[total as usize].get()).sum()
    }

    pub fn get_connection_count(&self) -> usize {
        self.threads.iter().map(|thread| thread.connection_count.load(Relaxed)).sum()
    }

    /// The sums over all threads, for each command that was used.
    pub fn collect_commands(&self) -> Vec<(&'static CommandSpec, CommandStatistics)> {
        let sum_command = |&spec: &&'static CommandSpec| {
            let mut sum = None;
            for command in self.threads.iter().map(|thread| &thread.commands[spec.index]) {
                let is_used = !command.durations.is_empty() || command.rejection_count.get() > 0;
                if is_used {
                    let sum: &CommandStatistics = sum.get_or_insert_default();
                    add_counters(sum.iter_counters(), command.iter_counters());
                }
            }
            Some((spec, sum?))
        };
        get_all_commands().iter().filter_map(sum_command).collect()
    }

    /// The sums over all threads.
    pub fn collect_requests(&self) -> RequestDurations {
        let sum = RequestDurations::default();
        for thread in &self.threads {
            add_counters(sum.iter_counters(), thread.requests.iter_counters());
        }
        sum
    }

    pub fn collect_errors(&self) -> BTreeMap<String, u64> {
        let mut sums = BTreeMap::new();
        for thread in &self.threads {
            for (code, count) in &*thread.error_counts.lock() {
                *sums.entry(code.clone()).or_default() += count;
            }
        }
        sums
    }

    /// [`Self::collect_errors`] for readers without a login. A script's own code can be a key's name.
    pub fn collect_public_errors(&self) -> BTreeMap<&'static str, u64> {
        let mut sums = BTreeMap::new();
        for (code, count) in self.collect_errors() {
            let known_code = SERVER_ERROR_CODES.iter().copied().find(|known| *known == code);
            *sums.entry(known_code.unwrap_or("OTHER")).or_default() += count;
        }
        sums
    }

    /// A counter that its thread increments at the same instant may keep its old value.
    pub fn reset(&self) {
        for thread in &self.threads {
            let commands = thread.commands.iter().flat_map(CommandStatistics::iter_counters);
            let counters = commands.chain(thread.requests.iter_counters()).chain(&thread.totals);
            counters.for_each(|counter| counter.set(0));
            thread.error_counts.lock().clear();
        }
    }
}
