//! Reads key names from storage, for expiry and for the commands on all slots.
//!
//! Nothing here locks a slot, because a script may hold the lock while it waits.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tercet_data::{
    FetchTicket, LoadedKey, LoadedSegment, MissingNames, Residency, ScanTicket, SegmentBuilder,
    SlotTable,
};
use tercet_log::message::{LogProbe, ReadClass, ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, REPLICA_COUNT, Slot};
use tercet_residency::acquire_ticket;
use tokio::time::{Instant, sleep};

use super::reader::ReadStream;
use super::{LARGE_KEY_BYTES, ResidencyManager, make_read_target};
use crate::replication::SlotLog;

/// No attempt starts later, once every replica has had one.
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(2);
/// A read of several slots ends after the slot in which it has received this much.
const MAX_BATCH_BYTES: usize = 256 << 10;

/// What a table keeps of the keys that were read, if memory is short.
#[derive(Clone, Copy)]
pub(crate) enum Retention {
    Names,
    Fingerprints,
}

/// A read of names that an owned table lacks. Until it is dropped, they are not evicted.
pub(crate) struct NameRead {
    missing: MissingNames,
    ticket: ScanTicket,
    /// Set for a partial hash, whose fields must all be read to tell whether it exists.
    fetch_ticket: Option<FetchTicket>,
    target: ReadTarget,
    result: Option<ReadResult>,
}

enum ReadResult {
    Segment(LoadedSegment),
    LargeKey(LoadedKey),
}

impl NameRead {
    /// Call under the slot's lock.
    pub fn begin(table: &mut SlotTable, log: &SlotLog, missing: MissingNames) -> Self {
        let ticket = table.begin_scan(missing.hash_range());
        let fetch_ticket = match &missing {
            MissingNames::LargeKey { key, .. }
                if table.get_residency(key) == Residency::Partial =>
            {
                acquire_ticket(table, key)
            }
            _ => None,
        };
        Self { missing, ticket, fetch_ticket, target: make_read_target(log), result: None }
    }

    /// Installs what [`ResidencyManager::read_names`] has read. Another table ignores it.
    pub fn install(&mut self, table: &mut SlotTable) {
        match (self.result.take(), &self.missing) {
            (Some(ReadResult::Segment(segment)), _) => {
                _ = table.install_segment(&self.ticket, segment)
            }
            (Some(ReadResult::LargeKey(name)), MissingNames::LargeKey { key, .. }) => {
                match &self.fetch_ticket {
                    Some(ticket) => _ = table.install_key(ticket, name),
                    None => table.install_large_name(&self.ticket, key, name),
                }
            }
            _ => {}
        }
    }
}

pub(super) fn make_stream_error(item: Option<ReadItem>) -> io::Error {
    match item {
        Some(ReadItem::Failed { error, .. }) => io::Error::other(error),
        _ => io::Error::other("the read ended before the slot did"),
    }
}

impl ResidencyManager {
    /// Reads at least the first of the missing names. `class` applies to a range of them.
    pub(crate) async fn read_names(
        self: &Arc<Self>,
        read: &mut NameRead,
        retention: Retention,
        class: ReadClass,
    ) -> io::Result<()> {
        read.result = Some(match &read.missing {
            MissingNames::Range(range) => {
                let mut segments =
                    self.read_segments(vec![read.target], range.clone(), class).await?;
                let mut segment = segments.swap_remove(0);
                match retention {
                    _ if !self.memory.is_nearly_full() => {}
                    Retention::Names => segment.keep_only_names(),
                    Retention::Fingerprints => segment.evict_values(),
                }
                ReadResult::Segment(segment)
            }
            MissingNames::LargeKey { key, .. } if read.fetch_ticket.is_some() => {
                ReadResult::LargeKey(self.read_whole_hash(read.target, key).await?)
            }
            MissingNames::LargeKey { key, .. } => {
                ReadResult::LargeKey(self.read_large_name(read.target, key).await?)
            }
        });
        Ok(())
    }

    /// Reads `hash_range` of the first `targets`, which share their replicas. Returns one segment
    /// for each, and at least one. Only the last may end before `hash_range` does.
    pub(crate) async fn read_segments(
        self: &Arc<Self>,
        targets: Vec<ReadTarget>,
        hash_range: RangeInclusive<u64>,
        class: ReadClass,
    ) -> io::Result<Vec<LoadedSegment>> {
        let (slot, slot_count, hasher) = (targets[0].slot, targets.len(), self.reader.get_hasher());
        let operation = ReadOperation::Scan {
            targets,
            hash_range: HashRange { first: *hash_range.start(), last: *hash_range.end() },
            max_key_bytes: Some(LARGE_KEY_BYTES),
        };
        self.read_with_retries((slot, class), operation, move |mut stream| {
            let hash_range = hash_range.clone();
            async move {
                let (mut segments, mut received_bytes) = (Vec::new(), 0);
                let mut builder = SegmentBuilder::new(hasher, hash_range.clone());
                loop {
                    match stream.receive_item().await? {
                        Some(ReadItem::Effects { effects, .. }) => {
                            received_bytes += effects.len();
                            builder.push_effects(&effects).map_err(io::Error::other)?;
                        }
                        Some(ReadItem::LargeKey { key, .. }) => {
                            builder.push_large_key(&key).map_err(io::Error::other)?;
                        }
                        Some(ReadItem::SnapshotEnd { .. }) => {
                            segments.extend(builder.finish().next());
                            let is_whole =
                                segments.last().is_some_and(|last| last.hash_range() == hash_range);
                            if !is_whole
                                || segments.len() == slot_count
                                || received_bytes > MAX_BATCH_BYTES
                            {
                                return Ok(segments);
                            }
                            builder = SegmentBuilder::new(hasher, hash_range.clone());
                        }
                        item => return Err(make_stream_error(item)),
                    }
                    if let Some(segment) = builder.pop_segment() {
                        segments.push(segment);
                        return Ok(segments);
                    }
                }
            }
        })
        .await
    }

    /// Targets for `slots`, which share their replicas and which another node owns. Each `min_lsn`
    /// covers the records that were acknowledged before this call.
    pub(crate) async fn find_foreign_targets(&self, slots: &[Slot]) -> io::Result<Vec<ReadTarget>> {
        let create_target = |&slot| ReadTarget { slot, owner_epoch: None, min_lsn: 0 };
        let targets = Vec::from_iter(slots.iter().map(create_target));
        let probe_replica = async |replica_index| {
            let operation = ReadOperation::ProbeLogs { slots: slots.to_vec() };
            let mut stream = self
                .reader
                .open_unpaced_stream((slots[0], ReadClass::Demand), operation, replica_index)
                .await?;
            let mut probes = Vec::new();
            while probes.len() < slots.len() {
                match stream.receive_item().await? {
                    Some(ReadItem::Probe(probe)) => probes.push(*probe),
                    item => return Err(make_stream_error(item)),
                }
            }
            Ok((stream.storage_node, probes))
        };
        let mut reads = FuturesUnordered::from_iter((0..REPLICA_COUNT as u32).map(probe_replica));
        // Two indexes can select one node, since the order changes with the latencies.
        let mut probes_by_node = BTreeMap::new();
        let mut last_error = io::Error::other("too few replicas are verified");
        while let Some(result) = reads.next().await {
            match result {
                Ok((node, probes)) => _ = probes_by_node.insert(node, probes),
                Err(error) => last_error = error,
            }
            let raise_target = |(index, &target): (usize, _)| {
                let end = LogProbe::find_log_end(probes_by_node.values().map(|all| &all[index]))?;
                Some(ReadTarget { min_lsn: end.lsn, ..target })
            };
            if let Some(targets) = targets.iter().enumerate().map(raise_target).collect() {
                return Ok(targets);
            }
        }
        Err(last_error)
    }

    /// Tries the slot's replicas in turn, off the caller's thread.
    pub(super) async fn read_with_retries<
        T: Send + 'static,
        F: Future<Output = io::Result<T>> + Send,
    >(
        self: &Arc<Self>,
        source: (Slot, ReadClass),
        operation: ReadOperation,
        receive: impl Fn(ReadStream) -> F + Send + 'static,
    ) -> io::Result<T> {
        // A claim must not wait for a large key.
        let is_large_key = matches!(operation, ReadOperation::Fetch { .. });
        let runtime = if is_large_key { &self.loader_runtime } else { &self.follower_runtime };
        let manager = self.clone();
        let read = async move {
            let (deadline, mut attempt) = (Instant::now() + RETRY_TIMEOUT, 0);
            loop {
                let result = match manager
                    .reader
                    .open_unpaced_stream(source, operation.clone(), attempt)
                    .await
                {
                    Ok(stream) => receive(stream).await,
                    Err(error) => Err(error),
                };
                attempt += 1;
                if result.is_ok() || (attempt >= REPLICA_COUNT as u32 && Instant::now() > deadline)
                {
                    return result;
                }
                sleep(RETRY_DELAY * attempt).await;
            }
        };
        runtime.spawn(read).await.expect("a panic aborts")
    }
}
