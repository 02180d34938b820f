//! `ReadLog`: unflushed records come from the memtable, and flushed ones from the retained WAL.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use tercet_log::message::{ReadError, ReadItem};
use tercet_log::{EpochHistory, Lsn, RecordBatch, RecordHeader, Slot};

use super::ITEM_BYTES;
use super::wal_index::decode_records;
use crate::engine::Engine;
use crate::error::Result;
use crate::fs::{FileSystem, PAGE_SIZE};
use crate::wal::WalReader;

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
        reader.read_length = self.shared.config.scan_read_bytes.next_multiple_of(PAGE_SIZE);
        let starts = ranges.iter().map(|(&slot, range)| (slot, range.next_lsn)).collect();
        reader.position = self.shared.wal_index.find_start_position(wal, starts, &mut reader)?;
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
