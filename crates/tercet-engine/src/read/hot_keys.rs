//! Reads of many hash prefixes, from the slots' hot copies where those have them.

use tercet_data::get_hash_prefix;
use tercet_log::message::{KeyDigest, ReadItem};
use tercet_log::{HashRange, Slot};

use super::output::ItemOutput;
use super::scan::WholeSnapshot;
use super::{ScanSnapshot, Scanner};
use crate::error::{EngineError, Result};
use crate::fs::FileSystem;
use crate::hot::HotKey;
use crate::run::{FilterEntry, KeyContent, Section};
use crate::selection::Selection;

impl<F: FileSystem> Scanner<F> {
    /// Joins the disk reads of `ranges`, which should be scanned in ascending order, and lets their scans use
    /// hot copies. A range of which a copy has a key is narrowed to that key's hash. `needs_values` is
    /// false if stored digests suffice.
    pub fn plan_ranges<'a>(
        &mut self,
        ranges: impl Iterator<Item = (Slot, &'a mut HashRange)>,
        needs_values: bool,
    ) {
        let select_sections = |(slot, range): (Slot, &mut HashRange)| {
            let data = self.engine.shared.slots.lock_sections(slot);
            let key = (data.hot_copy.as_ref())
                .and_then(|copy| copy.select_key(data.sections(), get_hash_prefix(range.first)))
                .filter(|key| range.contains(key.entry.key_hash));
            let Some(key) = key else {
                return (*range, select_newest_sections(data.sections(), *range));
            };
            *range = key.get_hash_range();
            (*range, if needs_values || key.sections.len() > 1 { key.sections } else { Vec::new() })
        };
        let reads = Vec::from_iter(ranges.map(select_sections));
        let reads = reads.iter().map(|(range, sections)| (*range, &sections[..]));
        self.pool.plan_key_reads(reads, &self.engine.shared.config);
        self.uses_hot_copies = true;
    }

    pub fn disable_hot_copies(&mut self) {
        self.uses_hot_copies = false;
    }

    /// After an error, only the copy is discarded. If a section is damaged, the next read finds it.
    pub(super) fn read_hot_key(
        &mut self,
        snapshot: &mut WholeSnapshot<F>,
        hot_key: HotKey<F>,
        output: &mut ItemOutput<'_>,
    ) -> Result<()> {
        self.engine.shared.counters.hot_copy_read_count.add(1);
        let key_hash = hot_key.entry.key_hash;
        let result = hot_key.read_name(&mut self.pool).and_then(|key| {
            snapshot.sections = hot_key.sections;
            let selection = Selection::Key { key_hash, key: &key, member_range: HashRange::ALL };
            self.merge_snapshot(snapshot, selection, output)
        });
        match &result {
            Ok(_) | Err(EngineError::Cancelled) => {}
            Err(error) if error.is_fatal() => {
                self.engine.shared.record_slot_error(snapshot.slot, snapshot.generation, error);
            }
            Err(_) => self.engine.discard_hot_copy(snapshot.slot),
        }
        result.map(drop)
    }
}

/// The sections that may have a key of `range`, back to the first that may replace it.
pub(crate) fn select_newest_sections<F: FileSystem>(
    sections: &[Section<F>],
    range: HashRange,
) -> Vec<Section<F>> {
    let replacement = FilterEntry::for_key(range.first, KeyContent::Replacement);
    let start = sections.iter().rposition(|section| section.may_contain(range.first, replacement));
    let sections = sections[start.unwrap_or(0)..].iter();
    sections.filter(|section| section.may_contain_range(range)).cloned().collect()
}

impl<F: FileSystem> ScanSnapshot<F> {
    pub fn is_from_hot_copy(&self) -> bool {
        self.1.is_some()
    }

    /// Returns `Digests` and `SnapshotEnd` without a disk read, if the key is unchanged since the hot copy
    /// has stored its digest.
    pub fn find_stored_digests(&self) -> Option<[ReadItem; 2]> {
        let Self(snapshot, hot_key) = self;
        let hot_key = hot_key.as_ref().filter(|key| key.sections.len() == 1)?;
        let selection = Selection::Range(hot_key.get_hash_range());
        let sorted = snapshot.memtable.sort_effects(snapshot.lsn, selection).ok()?;
        let (slot, lsn, history) = (snapshot.slot, snapshot.lsn, snapshot.history.clone());
        let digest =
            KeyDigest { key_hash: hot_key.entry.key_hash, value: Some(hot_key.entry.digest) };
        (!sorted.is_complete && sorted.iterate_effects().next().is_none()).then(|| {
            [ReadItem::Digests(vec![digest]), ReadItem::SnapshotEnd { slot, lsn, history }]
        })
    }
}
