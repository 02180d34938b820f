//! Loads served slots in the background.
//!
//! Small slots are scanned many to a request. A slot that turns out to be large is cut into hash
//! ranges, which load in parallel from all of its replicas.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tercet_data::{LoadedSegment, Residency, ScanTicket, SegmentBuilder, SlotTable};
use tercet_log::message::{ReadItem, ReadOperation};
use tercet_log::{HashRange, Slot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::keys::Progress;
use super::reader::ReadStream;
use super::{LARGE_KEY_BYTES, ResidencyManager, TableId};

const SLOTS_PER_SCAN: usize = 64;
/// The size at which a slot's remaining keys are cut into ranges.
const SPLIT_THRESHOLD_BYTES: u64 = 8 << 20;
const BYTES_PER_RANGE: u64 = 32 << 20;
const MAX_RANGES_PER_SLOT: u64 = 1024;
const RETRY_DELAY: Duration = Duration::from_millis(10);
const LISTING_TIMEOUT: Duration = Duration::from_secs(1);

enum Job {
    Scan(Scan),
    LargeKey(TableId, Bytes),
}

/// The same hash range of slots that share their replicas.
struct Scan {
    tables: Vec<TableId>,
    hash_range: HashRange,
    attempt: u32,
}

enum ScanEnd {
    Complete,
    Refused,
    /// The stream is in the middle of the slot, and cannot be used further.
    Interrupted {
        is_large: bool,
    },
}

impl ResidencyManager {
    /// Loads what these slots, which share their replicas, do not hold yet.
    pub(crate) fn load_in_background(self: &Arc<Self>, slots: &[Slot]) {
        let tables: Vec<_> = slots.iter().filter_map(|&slot| self.get_table_id(slot)).collect();
        self.fetch_client.prepare_fetches(slots);
        self.fetch_runtime.spawn(self.clone().load_tables(tables));
    }

    async fn load_tables(self: Arc<Self>, tables: Vec<TableId>) {
        let (start, slot_count) = (Instant::now(), tables.len());
        self.metrics.loading_slots.inc_by(slot_count as i64);
        let _urgency = self.reader.window.begin_urgent_load();
        let create_job = |tables: &[TableId]| {
            Job::Scan(Scan { tables: tables.to_vec(), hash_range: HashRange::ALL, attempt: 0 })
        };
        let mut jobs: Vec<_> = tables.chunks(SLOTS_PER_SCAN).map(create_job).collect();
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().plan_large_keys(tables));
        loop {
            for (job_index, job) in jobs.into_iter().enumerate() {
                match job {
                    Job::Scan(scan) => tasks.spawn(self.clone().schedule_scan(scan, job_index)),
                    Job::LargeKey(table, key) => {
                        tasks.spawn(self.clone().load_skipped_key(table, key))
                    }
                };
            }
            let Some(result) = tasks.join_next().await else { break };
            jobs = result.expect("a panic aborts");
        }
        self.metrics.loading_slots.dec_by(slot_count as i64);
        tracing::info!(slot_count, load_time = ?start.elapsed(), "finished loading slots");
    }

    /// Commands are refused while their large key loads, so those loads start without waiting for
    /// a scan to reach them. The scans report any that this misses.
    async fn plan_large_keys(self: Arc<Self>, tables: Vec<TableId>) -> Vec<Job> {
        let slots = Vec::from_iter(tables.iter().map(|table| table.slot));
        let listing = self.list_large_keys_of(|| slots.clone());
        let mut large_keys = timeout(LISTING_TIMEOUT, listing).await.unwrap_or_default();
        let plan_table = |table: TableId| {
            let keys = large_keys.remove(&table.slot).unwrap_or_default().into_keys();
            keys.map(move |key| Job::LargeKey(table, key))
        };
        tables.into_iter().flat_map(plan_table).collect()
    }

    async fn schedule_scan(self: Arc<Self>, scan: Scan, replica_offset: usize) -> Vec<Job> {
        if scan.attempt > 0 {
            sleep(RETRY_DELAY * scan.attempt.min(50)).await;
        }
        let _permit = self.scan_permits.acquire().await;
        self.loader_threads.clone().run_task(self.clone().run_scan(scan, replica_offset)).await
    }

    /// Returns the work that remains.
    async fn run_scan(self: Arc<Self>, scan: Scan, replica_offset: usize) -> Vec<Job> {
        let Scan { mut tables, hash_range, attempt } = scan;
        let (mut targets, mut tickets) = (Vec::new(), std::collections::BTreeMap::new());
        for table in &tables {
            let begin_scan =
                |table: &mut SlotTable| table.begin_scan(hash_range.first..=hash_range.last);
            tickets.extend(
                self.slots
                    .with_table(table.slot, begin_scan)
                    .await
                    .map(|ticket| (table.slot, ticket)),
            );
        }
        tables.retain(|table| tickets.contains_key(&table.slot));
        tables.retain(|&table| {
            let target = self.get_read_target(table.slot).filter(|_| self.is_current(table));
            targets.extend(target);
            target.is_some()
        });
        let Some(first) = tables.first() else { return Vec::new() };
        let operation =
            ReadOperation::Scan { targets, hash_range, max_key_bytes: Some(LARGE_KEY_BYTES) };
        let Ok(mut stream) =
            self.reader.open_stream(first.slot, operation, replica_offset, attempt).await
        else {
            return vec![Job::Scan(Scan { tables, hash_range, attempt: attempt + 1 })];
        };
        let mut jobs = Vec::new();
        for (index, &table) in tables.iter().enumerate() {
            let ticket = tickets.remove(&table.slot).expect("each table has a ticket");
            let result =
                self.receive_slot(&mut stream, table, &ticket, hash_range, &mut jobs).await;
            match result.unwrap_or_else(|error| {
                tracing::debug!(slot = table.slot, %error, "a scan failed");
                ScanEnd::Interrupted { is_large: false }
            }) {
                ScanEnd::Complete => {}
                ScanEnd::Refused => {
                    jobs.extend(self.plan_remainder(table, hash_range, attempt + 1, false).await)
                }
                ScanEnd::Interrupted { is_large } => {
                    let attempt = attempt + u32::from(!is_large);
                    jobs.extend(self.plan_remainder(table, hash_range, attempt, is_large).await);
                    jobs.push(Job::Scan(Scan {
                        tables: tables[index + 1..].to_vec(),
                        hash_range,
                        attempt,
                    }));
                    break;
                }
            }
        }
        jobs
    }

    async fn receive_slot(
        &self,
        stream: &mut ReadStream,
        table: TableId,
        ticket: &ScanTicket,
        hash_range: HashRange,
        jobs: &mut Vec<Job>,
    ) -> io::Result<ScanEnd> {
        let mut builder =
            SegmentBuilder::new(self.reader.get_hasher(), hash_range.first..=hash_range.last);
        let mut received_bytes = 0;
        loop {
            match stream.next_item().await? {
                Some(ReadItem::Effects { effects, .. }) => {
                    received_bytes += effects.len() as u64;
                    builder.push_effects(&effects).map_err(io::Error::other)?;
                }
                Some(ReadItem::LargeKey { key, .. }) => {
                    builder.push_large_key(&key).map_err(io::Error::other)?;
                    jobs.push(Job::LargeKey(table, key));
                }
                Some(ReadItem::SnapshotEnd { slot, .. }) if slot == table.slot => break,
                Some(ReadItem::Failed { .. }) => return Ok(ScanEnd::Refused),
                _ => return Err(io::Error::other("the scan ended before the slot did")),
            }
            while let Some(segment) = builder.pop_segment() {
                let is_large =
                    hash_range == HashRange::ALL && received_bytes > SPLIT_THRESHOLD_BYTES;
                if !self.install_segment(table, ticket, segment).await || is_large {
                    return Ok(ScanEnd::Interrupted { is_large });
                }
            }
        }
        for segment in builder.finish() {
            if !self.install_segment(table, ticket, segment).await {
                return Ok(ScanEnd::Refused);
            }
        }
        Ok(ScanEnd::Complete)
    }

    /// Returns false if the table is gone. A later table of the slot must not get the segment,
    /// because another owner may have written in between.
    async fn install_segment(
        &self,
        id: TableId,
        ticket: &ScanTicket,
        mut segment: LoadedSegment,
    ) -> bool {
        if self.memory.is_nearly_full() {
            segment.evict_values();
        }
        let install =
            |table: &mut SlotTable| self.is_current(id) && table.install_segment(ticket, segment);
        let install_lock = self.tables.read().get(&id.slot).map(|table| table.install_lock.clone());
        let Some(install_lock) = install_lock else { return false };
        let _guard = install_lock.lock().await;
        self.slots.with_table(id.slot, install).await == Some(true)
    }

    /// Hashes are uniform, so the loaded share of a large slot tells the size of the rest.
    async fn plan_remainder(
        &self,
        table: TableId,
        scanned: HashRange,
        attempt: u32,
        is_large: bool,
    ) -> Vec<Job> {
        let ranges =
            self.slots.with_table(table.slot, |table| table.unloaded_ranges().to_vec()).await;
        let mut jobs = Vec::new();
        for range in ranges.unwrap_or_default() {
            let (first, last) = (scanned.first.max(*range.start()), scanned.last.min(*range.end()));
            let Some(width) = last.checked_sub(first) else { continue };
            let remaining_bytes = (width / first.max(1)).saturating_mul(SPLIT_THRESHOLD_BYTES);
            let range_count = if is_large {
                (remaining_bytes / BYTES_PER_RANGE).clamp(1, MAX_RANGES_PER_SLOT)
            } else {
                1
            };
            let create_job =
                |hash_range| Job::Scan(Scan { tables: vec![table], hash_range, attempt });
            jobs.extend(HashRange { first, last }.split(range_count).map(create_job));
        }
        jobs
    }

    async fn load_skipped_key(self: Arc<Self>, table: TableId, key: Bytes) -> Vec<Job> {
        // One at a time, so that keys that clients wait for find a free permit.
        let _guard = self.background_large_key.lock().await;
        // The first fetch joined may belong to an earlier table; the second cannot.
        let mut success_count = 0;
        while success_count < 2 && self.is_current(table) {
            let residency =
                self.slots.with_table(table.slot, |table| table.get_residency(&key)).await;
            if residency == Some(Residency::Resident) {
                break;
            }
            let mut progress = self.join_fetch(table.slot, key.clone());
            if progress
                .wait_for(|progress| matches!(progress, Progress::Finished(Ok(()))))
                .await
                .is_ok()
            {
                success_count += 1;
            }
        }
        Vec::new()
    }
}
