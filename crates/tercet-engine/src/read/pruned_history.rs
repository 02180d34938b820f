//! Recovers from the WAL the part of a slot's epoch history that has been pruned.

use std::collections::BTreeMap;

use tercet_log::durable::LogWrite;
use tercet_log::{LogPosition, Slot};

use super::log::FlushedRange;
use crate::error::Result;
use crate::fs::FileSystem;
use crate::wal::{Entry, Wal, WalReader, decode_entry};

/// Sets `pruned_history` of each range that needs it. The WAL has the slot's appends in order, and
/// each replaces the records from its LSN on. So their replay up to any record that is known to be in
/// the log, or up to the WAL's end, gives the epochs of all earlier ones (I4).
pub(super) fn recover_pruned_histories<F: FileSystem>(
    wal: &Wal<F>,
    reader: &mut WalReader<'_, F>,
    ranges: &mut BTreeMap<Slot, FlushedRange>,
) -> Result<()> {
    let pending = ranges.iter_mut().filter(|(_, range)| range.needs_pruned_history());
    let mut pending = BTreeMap::from_iter(pending.map(|(&slot, range)| (slot, range)));
    let end_position = wal.durable_position.get();
    while !pending.is_empty() {
        let Some(mut batch) = reader.read_batch(end_position)? else {
            if reader.position >= end_position {
                break;
            }
            // The unreadable batches can have replaced any record.
            pending.values_mut().for_each(|range| range.pruned_history.truncate(0));
            let first_position = wal.get_segment_range().start * wal.segment_bytes;
            if reader.position >= first_position {
                break;
            }
            reader.position = first_position;
            continue;
        };
        while let Some(entry) = decode_entry(&mut batch.entries) {
            let slot = entry.slot();
            if pending.get_mut(&slot).is_some_and(|range| replay_entry(range, entry, &*wal.fs)) {
                pending.remove(&slot);
            }
        }
    }
    Ok(())
}

/// Returns whether `pruned_history` is final.
fn replay_entry(range: &mut FlushedRange, entry: Entry, fs: &impl FileSystem) -> bool {
    let history = &mut range.pruned_history;
    let position = match entry {
        Entry::Write(LogWrite::Append(record)) => record.position(),
        // A record in a file starts no epoch, so the file is needed only without a predecessor.
        Entry::AppendFile(reference) => {
            history.truncate(reference.lsn - 1);
            let read_epoch = || Some(reference.read_record(fs).ok()?.header().epoch);
            let Some(epoch) = history.find_epoch(reference.lsn).or_else(read_epoch) else {
                return false;
            };
            LogPosition { epoch, lsn: reference.lsn }
        }
        Entry::Reset(reset) => {
            *history = reset.history;
            return false;
        }
        Entry::Write(_) => return false,
    };
    history.truncate(position.lsn - 1);
    if position.epoch > history.last_epoch() {
        history.push(position);
    }
    history.find_epoch(range.next_lsn).is_some() && range.is_confirmed(position)
}
