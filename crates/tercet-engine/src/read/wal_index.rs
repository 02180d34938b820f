//! Finds the position of records in the retained WAL, without any work on the append path.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tercet_log::{Lsn, SLOT_COUNT, Slot};

use crate::catalog::StoredSlot;
use crate::error::Result;
use crate::fs::FileSystem;
use crate::wal::{Batch, Entry, Wal, WalReader, decode_entry};

/// Bounds memory on a quiet node, where one segment spans many flushes.
const MAX_FLUSH_COUNT: usize = 64;

/// In slot order.
type SlotLsns = Arc<[(Slot, Lsn)]>;

fn find_lsn(lsns: &SlotLsns, slot: Slot) -> Option<Lsn> {
    Some(lsns[lsns.binary_search_by_key(&slot, |&(slot, _)| slot).ok()?].1)
}

#[derive(Clone)]
struct FlushBoundary {
    last_lsns: SlotLsns,
    /// Records after `last_lsns` are at or after this position.
    replay_position: u64,
    /// Records up to `last_lsns` were first written before this position.
    end_position: u64,
}

impl FlushBoundary {
    fn covers(&self, &(slot, lsn): &(Slot, Lsn)) -> bool {
        find_lsn(&self.last_lsns, slot) >= Some(lsn)
    }
}

#[derive(Default)]
pub struct WalIndex {
    /// Oldest first. They spare a search all segments but those of one flush.
    flushes: Mutex<VecDeque<FlushBoundary>>,
    /// Each slot's lowest LSN among the batches that start in a segment. Built on demand.
    segment_summaries: Mutex<BTreeMap<u64, SlotLsns>>,
}

impl WalIndex {
    pub fn add_flush<F: FileSystem>(
        &self,
        wal: &Wal<F>,
        replay_position: u64,
        slots: &[StoredSlot],
    ) {
        let last_lsns = slots.iter().map(|slot| (slot.slot, slot.state.log.last_lsn)).collect();
        let first_position = wal.get_segment_range().start * wal.segment_bytes;
        let mut flushes = self.flushes.lock();
        flushes.retain(|flush| flush.end_position > first_position);
        if flushes.len() == MAX_FLUSH_COUNT {
            flushes.pop_front();
        }
        let end_position = wal.durable_position.get();
        flushes.push_back(FlushBoundary { last_lsns, replay_position, end_position });
    }

    /// Returns a position that precedes each of the records `starts` that the WAL still holds, and
    /// leaves the others in `starts`. They must precede the reader's position.
    pub(super) fn find_start_position<F: FileSystem>(
        &self,
        wal: &Wal<F>,
        starts: &mut Vec<(Slot, Lsn)>,
        reader: &mut WalReader<'_, F>,
    ) -> Result<u64> {
        let (mut start_position, mut end_position) = (reader.position, reader.position);
        let mut flushes = self.flushes.lock().clone().into_iter();
        if let Some(flush) = flushes.find(|flush| starts.iter().any(|start| flush.covers(start))) {
            starts.retain(|start| flush.covers(start));
            (start_position, end_position) = (flush.replay_position, flush.end_position);
        }
        for number in (0..end_position.div_ceil(wal.segment_bytes)).rev() {
            if starts.is_empty() || number < wal.get_segment_range().start {
                break;
            }
            let min_lsns = self.get_min_lsns(wal, number, reader)?;
            let previous_count = starts.len();
            starts.retain(|&(slot, lsn)| {
                find_lsn(&min_lsns, slot).is_none_or(|min_lsn| min_lsn > lsn)
            });
            if starts.len() < previous_count {
                start_position = start_position.min(number * wal.segment_bytes);
            }
        }
        Ok(start_position.max(wal.get_segment_range().start * wal.segment_bytes))
    }

    fn get_min_lsns<F: FileSystem>(
        &self,
        wal: &Wal<F>,
        number: u64,
        reader: &mut WalReader<'_, F>,
    ) -> Result<SlotLsns> {
        if let Some(min_lsns) = self.segment_summaries.lock().get(&number) {
            return Ok(min_lsns.clone());
        }
        reader.position = number * wal.segment_bytes;
        let segment_end = reader.position + wal.segment_bytes;
        let end_position = segment_end.min(wal.durable_position.get());
        let mut min_lsns = vec![Lsn::MAX; SLOT_COUNT];
        while let Some(batch) = reader.read_batch(end_position)? {
            for (entry, lsn) in decode_appends(batch) {
                let min_lsn = &mut min_lsns[usize::from(entry.slot())];
                *min_lsn = lsn.min(*min_lsn);
            }
        }
        let min_lsns: SlotLsns = (0..).zip(min_lsns).filter(|&(_, lsn)| lsn < Lsn::MAX).collect();
        if end_position == segment_end {
            let mut summaries = self.segment_summaries.lock();
            summaries.insert(number, min_lsns.clone());
            *summaries = summaries.split_off(&wal.get_segment_range().start);
        }
        Ok(min_lsns)
    }
}

/// Yields the entries that append a record, each with its LSN.
pub(super) fn decode_appends(mut batch: Batch) -> impl Iterator<Item = (Entry, Lsn)> {
    let entries = std::iter::from_fn(move || decode_entry(&mut batch.entries));
    entries.filter_map(|entry| entry.get_appended_lsn().map(|lsn| (entry, lsn)))
}
