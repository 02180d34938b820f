//! `ReadLog`: unflushed records come from the memtable, and flushed ones from the retained WAL.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use tercet_log::durable::LogWrite;
use tercet_log::message::{ReadError, ReadItem};
use tercet_log::{EpochHistory, LogPosition, Lsn, Record, RecordBatch, SLOT_COUNT, Slot};
use tercet_prefetch::{Lookahead, prefetch_bytes};

use super::ITEM_BYTES;
use super::pruned_history::recover_pruned_histories;
use super::wal_index::decode_appends;
use crate::engine::Engine;
use crate::error::{EngineError, Result};
use crate::fs::{FileSystem, PAGE_SIZE};
use crate::pacer::Pacer;
use crate::wal::{Entry, WalReader};

const MAX_SORTED_BYTES: usize = 16 << 20;
const MAX_PREFETCH_BYTES: usize = 512;

/// The flushed records of one slot that remain to be found in the WAL.
pub(super) struct FlushedRange {
    pub next_lsn: Lsn,
    last_lsn: Lsn,
    history: EpochHistory,
    /// The epochs before `history`, as far as they have been recovered from the WAL.
    pub pruned_history: EpochHistory,
    max_discarded_lsn: Lsn,
}

impl FlushedRange {
    /// The WAL also holds records that were later truncated. Their epoch identifies them (I4).
    pub fn is_confirmed(&self, LogPosition { epoch, lsn }: LogPosition) -> bool {
        lsn > self.max_discarded_lsn || self.history.find_epoch(lsn) == Some(epoch)
    }

    pub fn needs_pruned_history(&self) -> bool {
        self.next_lsn <= self.max_discarded_lsn && self.history.find_epoch(self.next_lsn).is_none()
    }

    fn is_next(&self, position @ LogPosition { epoch, lsn }: LogPosition) -> bool {
        lsn == self.next_lsn
            && lsn <= self.last_lsn
            && (self.is_confirmed(position)
                || self.needs_pruned_history()
                    && self.pruned_history.find_epoch(lsn) == Some(epoch))
    }
}

/// Reorders a part of the WAL by slot. A replica pays several cache misses and a commit entry each
/// time the slot changes, which in WAL order is at every record.
#[derive(Default)]
struct RecordSorter {
    encoded: Vec<u8>,
    records: Vec<(Slot, Range<u32>, LogPosition)>,
}

impl RecordSorter {
    fn add_record(&mut self, record: &Record) {
        let start = self.encoded.len() as u32;
        self.encoded.extend_from_slice(record.as_bytes());
        let offsets = start..self.encoded.len() as u32;
        self.records.push((record.header().slot, offsets, record.position()));
    }

    /// Removes all records, and emits those that continue their range.
    fn emit_records(
        &mut self,
        ranges: &mut BTreeMap<Slot, FlushedRange>,
        output: &mut LogOutput<'_>,
    ) {
        self.records.sort_unstable_by_key(|(slot, offsets, _)| {
            u64::from(*slot) << 32 | u64::from(offsets.start)
        });
        let get_bytes =
            |offsets: &Range<u32>| &self.encoded[offsets.start as usize..offsets.end as usize];
        let mut lookahead = Lookahead::new(self.records.iter().map(|record| get_bytes(&record.1)));
        for group in self.records.chunk_by(|a, b| a.0 == b.0) {
            let range = ranges.get_mut(&group[0].0).expect("only requested slots are added");
            for (_, offsets, position) in group {
                lookahead.prefetch_next(|bytes| {
                    prefetch_bytes(bytes.as_ptr(), bytes.len().min(MAX_PREFETCH_BYTES));
                });
                if range.is_next(*position) {
                    range.next_lsn += 1;
                    output.add_records(get_bytes(offsets));
                }
            }
        }
        self.records.clear();
        self.encoded.clear();
    }
}

impl<F: FileSystem> Engine<F> {
    /// Emits each slot's durable records from the given LSN on, then `LogEnd`, or `Failed` with
    /// `TooOld` if a record is neither in memory nor readable from the WAL. One pass over the WAL
    /// serves all slots. `Break` cancels the read.
    ///
    /// A slot ends where its log ended at the call. Under heavy writes a flush completes during every
    /// pass, so a read up to the current end would never finish.
    pub fn read_log(
        &self,
        starts: &[(Slot, Lsn)],
        committed_only: bool,
        pacer: &Pacer,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) {
        let mut output = LogOutput::new(emit);
        let mut starts: BTreeMap<_, _> =
            starts.iter().map(|&(slot, lsn)| (slot, (lsn.max(1), Lsn::MAX))).collect();
        // Another round is needed only if a flush completes during the WAL pass.
        while !starts.is_empty() && !output.is_cancelled {
            let read_memtable = |(&slot, (lsn, end_lsn)): (_, &mut (Lsn, Lsn))| {
                Some((slot, self.read_memtable(slot, *lsn, end_lsn, committed_only, &mut output)?))
            };
            let mut ranges: BTreeMap<_, _> = starts.iter_mut().filter_map(read_memtable).collect();
            output.emit_items();
            match self.read_flushed_records(&mut ranges, pacer, &mut output) {
                Ok(()) => {}
                Err(EngineError::Cancelled) => return,
                Err(error) => tracing::warn!(%error, "cannot read the retained WAL"),
            }
            starts.retain(|&slot, (lsn, _)| {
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

    /// Appends the slot's records from `first_lsn` to `last_lsn` or the log's end to `output`, unless some
    /// are not in memory or they exceed `max_bytes`. Returns whether it has appended any.
    pub fn copy_recent_records(
        &self,
        slot: Slot,
        (first_lsn, last_lsn): (Lsn, Lsn),
        max_bytes: usize,
        output: &mut Vec<u8>,
    ) -> bool {
        let (mut data, length) = (self.shared.slots.lock(slot), output.len());
        let range = (first_lsn.saturating_sub(1), last_lsn.min(data.state.log.last_lsn));
        data.memtable.copy_records(range, max_bytes, output);
        output.len() > length
    }

    /// Completes the slot's read, or else returns the range that must first be read from the WAL.
    /// Lowers `end_lsn` to the end of the log.
    fn read_memtable(
        &self,
        slot: Slot,
        next_lsn: Lsn,
        end_lsn: &mut Lsn,
        committed_only: bool,
        output: &mut LogOutput<'_>,
    ) -> Option<FlushedRange> {
        let mut data = self.shared.slots.lock(slot);
        let log = &data.state.log;
        let last_lsn = (*end_lsn).min(if committed_only { log.commit_lsn } else { log.last_lsn });
        *end_lsn = last_lsn;
        if next_lsn <= data.memtable.base_lsn().min(last_lsn) {
            return Some(FlushedRange {
                next_lsn,
                last_lsn: data.memtable.base_lsn().min(last_lsn),
                history: log.history.clone(),
                pruned_history: EpochHistory::default(),
                max_discarded_lsn: data.state.max_discarded_lsn,
            });
        }
        let commit_lsn = log.commit_lsn.min(last_lsn);
        if next_lsn <= last_lsn {
            let memtable = data.memtable.create_snapshot();
            drop(data);
            memtable
                .share_records(next_lsn - 1, last_lsn)
                .for_each(|records| output.add_shared_records(records));
        }
        output.end_items.push(ReadItem::LogEnd { slot, commit_lsn });
        None
    }

    fn read_flushed_records(
        &self,
        ranges: &mut BTreeMap<Slot, FlushedRange>,
        pacer: &Pacer,
        output: &mut LogOutput<'_>,
    ) -> Result<()> {
        if ranges.is_empty() {
            return Ok(());
        }
        let wal = &self.shared.wal;
        let end_position = self.shared.flushed_position.get();
        let mut reader = WalReader::new(wal, end_position);
        reader.min_read_length = self.shared.config.scan_read_bytes.next_multiple_of(PAGE_SIZE);
        reader.pacer = pacer.clone();
        let mut starts = ranges.iter().map(|(&slot, range)| (slot, range.next_lsn)).collect();
        let start_position =
            self.shared.wal_index.find_start_position(wal, &mut starts, &mut reader)?;
        // The reader can start on their snapshots without waiting for the pass.
        for (slot, _) in starts {
            ranges.remove(&slot);
            output.end_items.push(ReadItem::Failed { slot, error: ReadError::TooOld });
        }
        output.emit_items();
        if ranges.is_empty() {
            return Ok(());
        }
        reader.position = start_position;
        recover_pruned_histories(wal, &mut reader, ranges)?;
        reader.position = start_position;
        let mut min_lsns = vec![Lsn::MAX; SLOT_COUNT];
        for (&slot, range) in &*ranges {
            min_lsns[usize::from(slot)] = range.next_lsn;
        }
        let max_sorted_bytes = MAX_SORTED_BYTES.min(self.shared.config.memtable_bytes as usize / 4);
        let mut sorter = RecordSorter::default();
        let get_first_position = || wal.get_segment_range().start * wal.segment_bytes;
        let result = loop {
            match reader.read_batch(end_position) {
                Ok(Some(batch)) if !output.is_cancelled => decode_appends(batch)
                    .filter(|(entry, lsn)| *lsn >= min_lsns[usize::from(entry.slot())])
                    .for_each(|(entry, _)| match entry {
                        Entry::Write(LogWrite::Append(record)) => sorter.add_record(&record),
                        // An expired file ends the slot's range, like an expired segment.
                        Entry::AppendFile(reference) => {
                            if let Ok(record) = reference.read_record(&*self.shared.fs) {
                                sorter.emit_records(ranges, output);
                                let range = ranges.get_mut(&record.header().slot);
                                if let Some(range) =
                                    range.filter(|next| next.is_next(record.position()))
                                {
                                    range.next_lsn += 1;
                                    output.add_shared_records(record.as_bytes().clone());
                                }
                            }
                        }
                        _ => {}
                    }),
                // The slots whose records start later can still be read.
                Ok(None) if reader.position < get_first_position() => {
                    reader.position = get_first_position();
                }
                result => break result.map(drop),
            }
            if sorter.encoded.len() >= max_sorted_bytes {
                sorter.emit_records(ranges, output);
                if ranges.values().all(|range| range.next_lsn > range.last_lsn) {
                    break Ok(());
                }
            }
        };
        sorter.emit_records(ranges, output);
        result
    }
}

pub(super) struct LogOutput<'a> {
    records: Vec<u8>,
    /// Items that must follow `records`.
    pub end_items: Vec<ReadItem>,
    emit: &'a mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    pub is_cancelled: bool,
}

impl<'a> LogOutput<'a> {
    pub fn new(emit: &'a mut dyn FnMut(ReadItem) -> ControlFlow<()>) -> Self {
        Self { records: Vec::new(), end_items: Vec::new(), emit, is_cancelled: false }
    }

    fn add_records(&mut self, records: &[u8]) {
        self.records.extend_from_slice(records);
        if self.records.len() >= ITEM_BYTES {
            self.emit_items();
            self.records.reserve(ITEM_BYTES + ITEM_BYTES / 8);
        }
    }

    /// Like [`Self::add_records`], without a copy of large `records`. One record can have 512 MiB,
    /// and several readers ask for it during a takeover.
    pub fn add_shared_records(&mut self, records: Bytes) {
        if records.len() < ITEM_BYTES {
            return self.add_records(&records);
        }
        self.emit_items();
        self.emit_item(ReadItem::Records(RecordBatch(records)));
    }

    pub fn emit_items(&mut self) {
        let records = std::mem::take(&mut self.records);
        let records = (!records.is_empty()).then(|| ReadItem::Records(RecordBatch(records.into())));
        for item in records.into_iter().chain(std::mem::take(&mut self.end_items)) {
            self.emit_item(item);
        }
    }

    fn emit_item(&mut self, item: ReadItem) {
        self.is_cancelled = self.is_cancelled || (self.emit)(item).is_break();
    }
}
