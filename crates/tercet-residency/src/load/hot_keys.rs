//! Compares tables with their lists of hot keys, and loads the keys that they lack.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tercet_data::{FINGERPRINT_BITS, KeyHasher, LoadedKey, SegmentBuilder, SlotTable};
use tercet_log::message::{ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, REPLICA_COUNT};

use super::scan::ScanGuard;
use super::{Destination, Host, ItemStream, Report, Run, Work, make_item_error};
use crate::follower::{Contents, ReadScope, Snapshot};
use crate::selection::HotKeySelection;

/// Bounds the time under a slot's lock.
const PREFIXES_PER_CHECK: usize = 512;

/// The read of all keys that have one hash prefix.
struct PrefixRead<'a> {
    destination: &'a Arc<Destination>,
    prefix: u32,
    target: ReadTarget,
    hasher: KeyHasher,
    guard: ScanGuard,
}

fn get_hash_range(prefix: u32) -> HashRange {
    HashRange::from_prefix(prefix.into(), FINGERPRINT_BITS)
}

fn find_missing_prefixes(table: &SlotTable, prefixes: &[u32]) -> Vec<u32> {
    prefixes.iter().copied().filter(|&prefix| table.is_prefix_missing(prefix)).collect()
}

impl<'a, H: Host> Run<'a, H> {
    /// Reports what each table lacks of its selection. A follower also drops the keys that have cooled.
    pub(super) async fn check_hot_keys(&mut self, selections: &[HotKeySelection]) {
        for (destination, selection) in self.load.destinations.iter().zip(selections) {
            let (prefixes, mut missing_prefixes) = (selection.get_prefixes(), Vec::new());
            if let Some(follower) = destination.follower.as_ref() {
                if !destination.is_cancelled() && follower.drop_cold_keys(prefixes).is_err() {
                    self.add_report(destination, Report::Lost);
                    continue;
                }
                let find = |table: &SlotTable| find_missing_prefixes(table, prefixes);
                missing_prefixes = follower.inspect_table(find).unwrap_or_default();
            } else {
                for prefixes in prefixes.chunks(PREFIXES_PER_CHECK) {
                    let find = |table: &mut SlotTable| find_missing_prefixes(table, prefixes);
                    let found = destination.with_owned_table(self.host, find).await;
                    missing_prefixes.extend(found.into_iter().flatten());
                }
            }
            self.add_report(destination, Report::MissingHotKeys(missing_prefixes));
        }
    }

    /// `prefixes` has an element for each destination. One request has all of them, so that the
    /// replica can join their disk reads.
    pub(super) async fn load_hot_keys(&mut self, prefixes: &[u32], skips_uncopied: bool) {
        let (mut reads, mut failed) = (VecDeque::new(), Vec::new());
        for (destination, &prefix) in self.load.destinations.iter().zip(prefixes) {
            reads.extend(self.begin_prefix_read(destination, prefix).await);
        }
        if let Err(error) = self.receive_prefixes(&mut reads, skips_uncopied, &mut failed).await {
            tracing::debug!(%error, "cannot load hot keys");
        }
        failed.extend(reads.into_iter().map(|read| (read.destination, read.prefix)));
        let (destinations, prefixes): (Vec<_>, _) =
            failed.into_iter().map(|(next, prefix)| (next.clone(), prefix)).unzip();
        // Keys that no replica supplies must not block those of other replica sets.
        if self.load.attempt + 1 < REPLICA_COUNT as u32 {
            self.retry_work(Work::HotKeys { prefixes, skips_uncopied }, destinations);
        } else {
            self.reports.extend(destinations.into_iter().map(|next| (next, Report::FailedHotKey)));
        }
    }

    /// Returns `None` if the table no longer lacks the keys.
    async fn begin_prefix_read(
        &mut self,
        destination: &'a Arc<Destination>,
        prefix: u32,
    ) -> Option<PrefixRead<'a>> {
        let inspect = |table: &SlotTable| table.is_prefix_missing(prefix).then(|| table.hasher());
        let (hasher, guard, target) = destination
            .begin_scan(self.host, (get_hash_range(prefix), ReadScope::Keys), inspect)
            .await?;
        Some(PrefixRead { destination, prefix, target, hasher, guard })
    }

    /// Removes each read from `reads` once the replica has answered it.
    async fn receive_prefixes(
        &mut self,
        reads: &mut VecDeque<PrefixRead<'a>>,
        skips_uncopied: bool,
        failed: &mut Vec<(&'a Arc<Destination>, u32)>,
    ) -> io::Result<()> {
        let targets = reads.iter().map(|read| (read.target, get_hash_range(read.prefix)));
        let (targets, max_key_bytes) = (Vec::from_iter(targets), self.host.get_large_key_bytes());
        let Some(&(ReadTarget { slot, .. }, _)) = targets.first() else { return Ok(()) };
        let operation = ReadOperation::ScanRanges {
            targets,
            max_key_bytes: Some(max_key_bytes),
            skips_uncopied,
        };
        let mut stream = self.host.open_stream(self.build_request(slot, operation)).await?;
        let mut first_item = stream.next_item(self.load.priority).await?;
        if let Some(ReadItem::SkippedTargets(indexes)) = &first_item {
            for read in indexes.iter().rev().filter_map(|&index| reads.remove(index as usize)) {
                self.add_report(read.destination, Report::UncopiedHotKey(read.prefix));
            }
            first_item = None;
        }
        while let Some(read) = reads.front() {
            if reads.iter().all(|read| read.destination.is_cancelled()) {
                return Err(io::Error::other("the load was cancelled"));
            }
            if !self.receive_prefix(&mut stream, first_item.take(), read).await? {
                failed.push((read.destination, read.prefix));
            }
            reads.pop_front();
        }
        Ok(())
    }

    /// Returns false if the replica refused the read.
    async fn receive_prefix(
        &mut self,
        stream: &mut H::Stream,
        mut first_item: Option<ReadItem>,
        read: &PrefixRead<'_>,
    ) -> io::Result<bool> {
        let HashRange { first, last } = get_hash_range(read.prefix);
        let mut builder = SegmentBuilder::new(read.hasher, first..=last);
        let lsn = loop {
            let item = match first_item.take() {
                None => stream.next_item(self.load.priority).await?,
                item => item,
            };
            match item {
                Some(ReadItem::Effects { effects, .. }) => {
                    builder.push_effects(&effects).map_err(io::Error::other)?;
                }
                Some(ReadItem::LargeKey { .. }) => {}
                Some(ReadItem::SnapshotEnd { slot, lsn, .. }) if slot == read.target.slot => {
                    break lsn;
                }
                Some(ReadItem::Failed { .. }) => return Ok(false),
                item => return Err(make_item_error(item)),
            }
        };
        let keys = Vec::from_iter(builder.finish().flat_map(|segment| segment.into_keys()));
        if let ScanGuard::Owned(ticket) = &read.guard {
            let install = |table: &mut SlotTable| {
                keys.into_iter()
                    .for_each(|(key, value)| table.install_scanned_key(ticket, &key, value))
            };
            read.destination.with_owned_table(self.host, install).await;
        } else if let Some(follower) = &read.destination.follower {
            let measure = |(_, value): &(_, LoadedKey)| value.memory_bytes() as u64;
            let (size_bytes, contents) = (keys.iter().map(measure).sum(), Contents::HotKeys(keys));
            let snapshot = Snapshot { contents, min_lsn: lsn, max_lsn: lsn, size_bytes };
            if follower.add_snapshot(snapshot).is_err() {
                self.add_report(read.destination, Report::Lost);
            }
        }
        Ok(true)
    }
}
