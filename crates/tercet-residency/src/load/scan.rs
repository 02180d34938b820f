//! Loads the small keys of one hash range of several slots.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tercet_data::{KeyHasher, LoadedSegment, ScanTicket, SegmentBuilder, SlotTable};
use tercet_log::HashRange;
use tercet_log::message::{ReadItem, ReadOperation, ReadTarget};

use super::{Destination, Host, ItemStream, Report, Run, Work, make_item_error};
use crate::follower::{Barrier, Contents, ReadScope, Snapshot};

/// What makes a scan's result current when it is installed.
pub(super) enum ScanGuard {
    Owned(ScanTicket),
    Followed(Barrier),
}

struct SlotScan {
    destination: Arc<Destination>,
    target: ReadTarget,
    guard: ScanGuard,
    hasher: KeyHasher,
    /// The first hash of the range that is not loaded.
    first_hash: u64,
}

fn inspect_table(table: &SlotTable, hash_range: HashRange) -> Option<(KeyHasher, u64)> {
    let unloaded = table.unloaded_ranges().iter().find(|range| *range.end() >= hash_range.first)?;
    let first_hash = hash_range.first.max(*unloaded.start());
    (first_hash <= hash_range.last).then_some((table.hasher(), first_hash))
}

impl Destination {
    /// Starts a read of `hash_range`, unless `inspect` finds that the table does not need it.
    pub(super) async fn begin_scan<R: Send>(
        &self,
        host: &impl Host,
        (hash_range, scope): (HashRange, ReadScope),
        inspect: impl FnOnce(&SlotTable) -> Option<R> + Send,
    ) -> Option<(R, ScanGuard, ReadTarget)> {
        let (result, guard) = match &self.follower {
            _ if self.is_cancelled() => return None,
            Some(follower) => {
                let (barrier, result) = follower.begin_read(scope, inspect)?;
                (result?, ScanGuard::Followed(barrier))
            }
            None => {
                let begin = |table: &mut SlotTable| {
                    Some((inspect(table)?, table.begin_scan(hash_range.first..=hash_range.last)))
                };
                let (result, ticket) = self.with_owned_table(host, begin).await??;
                (result, ScanGuard::Owned(ticket))
            }
        };
        let barrier = if let ScanGuard::Followed(barrier) = &guard { Some(barrier) } else { None };
        let target = self.get_read_target(host, barrier)?;
        Some((result, guard, target))
    }
}

impl<H: Host> Run<'_, H> {
    pub(super) async fn scan_slots(&mut self, hash_range: HashRange) {
        let mut scans = VecDeque::new();
        for destination in &self.load.destinations {
            scans.extend(self.begin_scan(destination, hash_range).await);
        }
        let Some(first) = scans.iter().map(|scan| scan.first_hash).min() else { return };
        let (hash_range, mut failed) = (HashRange { first, ..hash_range }, Vec::new());
        if let Err(error) = self.receive_slots(&mut scans, hash_range, &mut failed).await {
            tracing::debug!(%error, "a scan failed");
        }
        failed.extend(scans.into_iter().map(|scan| scan.destination));
        self.retry_work(Work::Scan(hash_range), failed);
    }

    /// Returns `None` if there is nothing to load.
    async fn begin_scan(
        &mut self,
        destination: &Arc<Destination>,
        hash_range: HashRange,
    ) -> Option<SlotScan> {
        let inspect = |table: &SlotTable| inspect_table(table, hash_range);
        let ((hasher, first_hash), guard, target) =
            destination.begin_scan(self.host, (hash_range, ReadScope::Slot), inspect).await?;
        Some(SlotScan { destination: destination.clone(), target, guard, hasher, first_hash })
    }

    /// Removes each slot from `scans` once the replica has answered it.
    async fn receive_slots(
        &mut self,
        scans: &mut VecDeque<SlotScan>,
        hash_range: HashRange,
        failed: &mut Vec<Arc<Destination>>,
    ) -> io::Result<()> {
        let targets = Vec::from_iter(scans.iter().map(|scan| scan.target));
        let (slot, max_key_bytes) = (targets[0].slot, Some(self.host.get_large_key_bytes()));
        let operation = ReadOperation::Scan { targets, hash_range, max_key_bytes };
        let mut stream = self.host.open_stream(self.build_request(slot, operation)).await?;
        while let Some(scan) = scans.front() {
            if !self.receive_slot(&mut stream, scan, hash_range).await? {
                failed.push(scan.destination.clone());
            }
            scans.pop_front();
        }
        Ok(())
    }

    /// Returns false if the replica refused the slot.
    async fn receive_slot(
        &mut self,
        stream: &mut H::Stream,
        scan: &SlotScan,
        hash_range: HashRange,
    ) -> io::Result<bool> {
        let mut builder = SegmentBuilder::new(scan.hasher, hash_range.first..=hash_range.last);
        let (mut held_segments, mut size_bytes) = (Vec::new(), 0);
        let memory =
            scan.destination.follower.as_ref().map(|follower| follower.create_reservation());
        let mut hold_segment = |segment: Option<LoadedSegment>| {
            size_bytes += segment.as_ref().map_or(0, LoadedSegment::count_memory_bytes) as u64;
            memory.as_ref().map(|memory| memory.resize(size_bytes));
            held_segments.extend(segment);
        };
        let lsn = loop {
            if scan.destination.is_cancelled() {
                return Err(io::Error::other("the load was cancelled"));
            }
            match stream.next_item(self.load.priority).await? {
                Some(ReadItem::Effects { effects, .. }) => {
                    builder.push_effects(&effects).map_err(io::Error::other)?;
                }
                Some(ReadItem::LargeKey { key, estimated_bytes, .. }) => {
                    builder.push_large_key(&key).map_err(io::Error::other)?;
                    self.add_report(&scan.destination, Report::FoundLargeKey(key, estimated_bytes));
                }
                Some(ReadItem::SnapshotEnd { slot, lsn, .. }) if slot == scan.target.slot => {
                    break lsn;
                }
                Some(ReadItem::Failed { .. }) => return Ok(false),
                item => return Err(make_item_error(item)),
            }
            while let Some(segment) = builder.pop_segment() {
                hold_segment(self.install_segment(scan, segment).await?);
            }
        };
        for segment in builder.finish() {
            hold_segment(self.install_segment(scan, segment).await?);
        }
        if let Some(follower) = &scan.destination.follower {
            let contents = Contents::Segments(held_segments);
            let snapshot = Snapshot { contents, min_lsn: lsn, max_lsn: lsn, size_bytes };
            if follower.add_snapshot(snapshot).is_err() {
                self.add_report(&scan.destination, Report::Lost);
            }
        }
        Ok(true)
    }

    /// Returns the segment if its table is followed, and so must wait for the snapshot's LSN.
    async fn install_segment(
        &mut self,
        scan: &SlotScan,
        mut segment: LoadedSegment,
    ) -> io::Result<Option<LoadedSegment>> {
        if self.host.get_memory_status().is_nearly_full() {
            segment.evict_values();
        }
        let ScanGuard::Owned(ticket) = &scan.guard else { return Ok(Some(segment)) };
        let install = |table: &mut SlotTable| table.install_segment(ticket, segment);
        match scan.destination.with_owned_table(self.host, install).await {
            Some(true) => Ok(None),
            _ => Err(io::Error::other("the scan's ticket was revoked")),
        }
    }
}
