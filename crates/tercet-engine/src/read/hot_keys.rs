//! Reads of many hash prefixes, from the slots' hot copies where those have them.

use tercet_log::message::ReadItem;
use tercet_log::{HashRange, Slot};

use super::{ScanSnapshot, Scanner};
use crate::fs::FileSystem;
use crate::run::{FilterEntry, KeyContent, Section};
use crate::selection::Selection;

impl<F: FileSystem> Scanner<F> {
    /// Lets later scans of one hash prefix use hot copies, and joins the disk reads of `ranges`, which
    /// should be scanned in ascending order. `needs_values` is false if stored digests suffice.
    pub fn plan_ranges(
        &mut self,
        ranges: impl Iterator<Item = (Slot, HashRange)>,
        needs_values: bool,
    ) {
        let select_sections = |(slot, range): (Slot, HashRange)| {
            let data = self.engine.shared.slots.lock_sections(slot);
            let sections = match data.select_hot_sections(Selection::Range(range)) {
                Some((_, sections)) if sections.len() == 1 && !needs_values => Vec::new(),
                Some((_, sections)) => sections,
                None => select_newest_sections(data.sections(), range),
            };
            (range, sections)
        };
        let reads = Vec::from_iter(ranges.map(select_sections));
        let reads = reads.iter().map(|(range, sections)| (*range, &sections[..]));
        self.pool.plan_key_reads(reads, &self.engine.shared.config);
        self.uses_hot_copies = true;
    }

    pub fn disable_hot_copies(&mut self) {
        self.uses_hot_copies = false;
    }
}

/// The sections that may have a key of `range`, back to the first that may replace it.
fn select_newest_sections<F: FileSystem>(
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

    /// Returns `Digests` and `SnapshotEnd` without a disk read, if `selection` is unchanged since the hot
    /// copy has stored its digest.
    pub fn find_stored_digests(&self, selection: Selection<'_>) -> Option<[ReadItem; 2]> {
        let Self(snapshot, digest) = self;
        let digest = digest.filter(|_| snapshot.sections.len() == 1)?;
        let sorted = snapshot.memtable.sort_effects(snapshot.lsn, selection).ok()?;
        let (slot, lsn, history) = (snapshot.slot, snapshot.lsn, snapshot.history.clone());
        (!sorted.is_complete && sorted.iterate_effects().next().is_none()).then(|| {
            [ReadItem::Digests(vec![digest]), ReadItem::SnapshotEnd { slot, lsn, history }]
        })
    }
}
