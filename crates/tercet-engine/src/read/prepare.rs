//! Loads indexes ahead of a takeover's first fetches.

use std::collections::BTreeMap;
use std::ops::Range;

use tercet_log::Slot;

use crate::engine::Engine;
use crate::error::Result;
use crate::fs::{FileSystem, PAGE_SIZE};

/// A WAL write can queue behind one read.
const MAX_READ_BYTES: u64 = 256 << 10;

impl<F: FileSystem> Engine<F> {
    /// Reads the index blocks of `slots` into the page cache and indexes their memtables. A cold
    /// fetch then waits for one data block, instead of one index block per section as well.
    ///
    /// The index blocks of consecutive slots are adjacent, so `slots` should be ascending.
    pub fn prepare_fetches(&self, slots: &[Slot]) -> Result<()> {
        let mut ranges_by_run = BTreeMap::new();
        for &slot in slots {
            let sections = self.shared.slots.lock(slot).sections().to_vec();
            for section in sections {
                let (_, ranges) = ranges_by_run
                    .entry(section.run.id)
                    .or_insert_with(|| (section.run.clone(), Vec::new()));
                for partition in &section.contents().partitions {
                    let block = partition.index_block;
                    add_range(ranges, block.offset..block.offset + u64::from(block.length));
                }
            }
        }
        let mut buffer = Vec::new();
        for (run, ranges) in ranges_by_run.into_values().rev() {
            ranges.into_iter().try_for_each(|range| run.read_cached(range, &mut buffer))?;
        }
        for &slot in slots {
            let memtable = self.shared.slots.lock(slot).memtable.create_snapshot_for_fetch();
            memtable.build_indexes();
        }
        Ok(())
    }
}

fn add_range(ranges: &mut Vec<Range<u64>>, range: Range<u64>) {
    match ranges.last_mut() {
        Some(last)
            if (last.end..last.end + 4 * PAGE_SIZE as u64).contains(&range.start)
                && range.end - last.start <= MAX_READ_BYTES =>
        {
            last.end = range.end;
        }
        _ => ranges.push(range),
    }
}
