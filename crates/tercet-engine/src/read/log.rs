//! `ReadLog`: unflushed records come from the memtable, and flushed ones from the retained WAL.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::Mutex;
use tercet_log::durable::LogWrite;
use tercet_log::message::{ReadError, ReadItem};
use tercet_log::{EpochHistory, Lsn, Record, RecordBatch, RecordHeader, Slot};

use super::ITEM_BYTES;
use crate::engine::Engine;
use crate::error::Result;
use crate::fs::FileSystem;
use crate::wal::{Batch, Entry, Wal, WalReader, decode_entry};

/// The flushed records of one slot that remain to be found in the WAL.
struct FlushedRange {
    next_lsn: Lsn,
    last_lsn: Lsn,
    history: EpochHistory,
    max_discarded_lsn: Lsn,
}

impl FlushedRange {
    /// The WAL also holds records that were later truncated. Their epoch identifies them (I4).
    fn is_next(&self, header: &RecordHeader) -> bool {
        header.lsn == self.next_lsn
            && header.lsn <= self.last_lsn
            && (header.lsn > self.max_discarded_lsn
                || self.history.find_epoch(header.lsn) == Some(header.epoch))
    }
}

impl<F: FileSystem> Engine<F> {
    /// Emits each slot's durable records from the given LSN on, then `LogEnd`, or `Failed` with
    /// `TooOld` if a record is neither in memory nor readable from the WAL. One pass over the WAL
    /// serves all slots. `Break` cancels the read.
    pub fn read_log(
        &self,
        starts: &[(Slot, Lsn)],
        committed_only: bool,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) {
        let mut output =
            LogOutput { records: Vec::new(), end_items: Vec::new(), emit, is_cancelled: false };
        let mut starts: BTreeMap<_, _> =
            starts.iter().map(|&(slot, lsn)| (slot, lsn.max(1))).collect();
        // Another round is needed only if a flush completes during the WAL pass.
        while !starts.is_empty() && !output.is_cancelled {
            let read_memtable = |(&slot, &lsn)| {
                Some((slot, self.read_memtable(slot, lsn, committed_only, &mut output)?))
            };
            let mut ranges: BTreeMap<_, _> = starts.iter().filter_map(read_memtable).collect();
            output.emit_items();
            if let Err(error) = self.read_flushed_records(&mut ranges, &mut output) {
                tracing::warn!(%error, "cannot read the retained WAL");
            }
            starts.retain(|&slot, lsn| {
                let Some(range) = ranges.get(&slot) else { return false };
                let has_advanced = std::mem::replace(lsn, range.next_lsn) < range.next_lsn;
                if !has_advanced {
                    output.end_items.push(ReadItem::Failed { slot, error: ReadError::TooOld });
                }
                has_advanced
            });
        }
        output.emit_items();
    }

    /// Completes the slot's read, or else returns the range that must first be read from the WAL.
    fn read_memtable(
        &self,
        slot: Slot,
        next_lsn: Lsn,
        committed_only: bool,
        output: &mut LogOutput<'_>,
    ) -> Option<FlushedRange> {
        let data = self.shared.slots.lock(slot);
        let log = &data.state.log;
        if next_lsn <= data.memtable.base_lsn() {
            return Some(FlushedRange {
                next_lsn,
                last_lsn: data.memtable.base_lsn(),
                history: log.history.clone(),
                max_discarded_lsn: data.state.max_discarded_lsn,
            });
        }
        let commit_lsn = log.commit_lsn;
        let last_lsn = if committed_only { commit_lsn } else { log.last_lsn };
        if next_lsn <= last_lsn {
            let memtable = data.memtable.create_snapshot();
            drop(data);
            memtable
                .get_records(next_lsn - 1, last_lsn)
                .for_each(|records| output.add_records(records));
        }
        output.end_items.push(ReadItem::LogEnd { slot, commit_lsn });
        None
    }

    fn read_flushed_records(
        &self,
        ranges: &mut BTreeMap<Slot, FlushedRange>,
        output: &mut LogOutput<'_>,
    ) -> Result<()> {
        if ranges.is_empty() {
            return Ok(());
        }
        let wal = &self.shared.wal;
        let end_position = self.shared.flushed_position.get();
        let mut reader = WalReader::new(wal, end_position);
        reader.position = self.find_start_position(ranges, &mut reader)?;
        while !output.is_cancelled
            && let Some(batch) = reader.read_batch(end_position)?
        {
            for record in decode_records(batch) {
                let header = record.header();
                if let Some(range) =
                    ranges.get_mut(&header.slot).filter(|range| range.is_next(header))
                {
                    range.next_lsn += 1;
                    output.add_records(record.as_bytes());
                }
            }
        }
        Ok(())
    }

    /// Searches backward from the reader's position for the oldest segment that a range starts in.
    fn find_start_position(
        &self,
        ranges: &BTreeMap<Slot, FlushedRange>,
        reader: &mut WalReader<'_, F>,
    ) -> Result<u64> {
        let wal = &self.shared.wal;
        let mut start_position = reader.position;
        let mut remaining: Vec<_> =
            ranges.iter().map(|(&slot, range)| (slot, range.next_lsn)).collect();
        for number in (0..start_position.div_ceil(wal.segment_bytes)).rev() {
            if remaining.is_empty() || number < wal.get_segment_range().start {
                break;
            }
            let min_lsns = self.shared.segment_summaries.get_min_lsns(wal, number, reader)?;
            let previous_count = remaining.len();
            remaining.retain(|&(slot, next_lsn)| {
                let index = min_lsns.binary_search_by_key(&slot, |&(slot, _)| slot);
                !index.is_ok_and(|index| min_lsns[index].1 <= next_lsn)
            });
            if remaining.len() < previous_count {
                start_position = number * wal.segment_bytes;
            }
        }
        Ok(start_position.max(wal.get_segment_range().start * wal.segment_bytes))
    }
}

fn decode_records(mut batch: Batch) -> impl Iterator<Item = Record> {
    std::iter::from_fn(move || decode_entry(&mut batch.entries)).filter_map(|entry| match entry {
        Entry::Write(LogWrite::Append(record)) => Some(record),
        _ => None,
    })
}

/// Each slot's lowest LSN among the batches that start in one segment, in slot order.
type MinLsns = Arc<[(Slot, Lsn)]>;

/// Readers build the summaries on demand, so appends maintain no WAL index.
#[derive(Default)]
pub struct SegmentSummaries(Mutex<BTreeMap<u64, MinLsns>>);

impl SegmentSummaries {
    fn get_min_lsns<F: FileSystem>(
        &self,
        wal: &Wal<F>,
        number: u64,
        reader: &mut WalReader<'_, F>,
    ) -> Result<MinLsns> {
        if let Some(min_lsns) = self.0.lock().get(&number) {
            return Ok(min_lsns.clone());
        }
        reader.position = number * wal.segment_bytes;
        let segment_end = reader.position + wal.segment_bytes;
        let end_position = segment_end.min(wal.durable_position.get());
        let mut min_lsns = BTreeMap::new();
        while let Some(batch) = reader.read_batch(end_position)? {
            for record in decode_records(batch) {
                let min_lsn = min_lsns.entry(record.header().slot).or_insert(Lsn::MAX);
                *min_lsn = record.header().lsn.min(*min_lsn);
            }
        }
        let min_lsns: MinLsns = min_lsns.into_iter().collect();
        if end_position == segment_end {
            let mut summaries = self.0.lock();
            summaries.insert(number, min_lsns.clone());
            *summaries = summaries.split_off(&wal.get_segment_range().start);
        }
        Ok(min_lsns)
    }
}

struct LogOutput<'a> {
    records: Vec<u8>,
    /// Items that must follow `records`.
    end_items: Vec<ReadItem>,
    emit: &'a mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    is_cancelled: bool,
}

impl LogOutput<'_> {
    fn add_records(&mut self, records: &[u8]) {
        self.records.extend_from_slice(records);
        if self.records.len() >= ITEM_BYTES {
            self.emit_items();
        }
    }

    fn emit_items(&mut self) {
        let records = std::mem::take(&mut self.records);
        let records = (!records.is_empty()).then(|| ReadItem::Records(RecordBatch(records.into())));
        for item in records.into_iter().chain(self.end_items.drain(..)) {
            self.is_cancelled = self.is_cancelled || (self.emit)(item).is_break();
        }
    }
}
