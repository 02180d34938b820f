//! The entries of a batch: a postcard-encoded [`EntryHeader`], and for an append the record.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tercet_log::durable::LogWrite;
use tercet_log::{Epoch, EpochHistory, Incarnation, Lsn, Record, SLOT_COUNT, Slot};

use crate::record_file::RecordReference;

pub enum Entry {
    Write(LogWrite),
    AppendFile(RecordReference),
    Reset(Reset),
}

impl Entry {
    pub fn slot(&self) -> Slot {
        match self {
            Self::Write(write) => write.slot(),
            Self::AppendFile(reference) => reference.slot,
            Self::Reset(reset) => reset.slot,
        }
    }

    /// The LSN of the record that the entry appends.
    pub fn get_appended_lsn(&self) -> Option<Lsn> {
        match self {
            Self::Write(LogWrite::Append(record)) => Some(record.header().lsn),
            Self::AppendFile(reference) => Some(reference.lsn),
            _ => None,
        }
    }
}

/// Replaces a slot's log and data with the sections of `generation`, which may be none.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reset {
    pub slot: Slot,
    pub generation: u64,
    pub lsn: Lsn,
    pub history: EpochHistory,
}

#[derive(Serialize, Deserialize)]
pub enum EntryHeader {
    Append,
    Fence(Slot, Epoch, Incarnation),
    Truncate(Slot, Lsn),
    Commit(Slot, Lsn),
    PruneHistory(Slot, Epoch),
    Reset(Reset),
    AppendFile(RecordReference),
}

fn encode_header(header: &EntryHeader, output: &mut Vec<u8>) {
    postcard::to_io(header, output).expect("serialization to a Vec cannot fail");
}

/// Appends the entry's header to `output`, and returns the bytes that follow it.
#[inline]
pub fn encode_write<'a>(write: &'a LogWrite, output: &mut Vec<u8>) -> &'a [u8] {
    let header = match *write {
        LogWrite::Append(_) => EntryHeader::Append,
        LogWrite::Fence { slot, epoch, incarnation } => {
            EntryHeader::Fence(slot, epoch, incarnation)
        }
        LogWrite::Truncate { slot, last_lsn } => EntryHeader::Truncate(slot, last_lsn),
        LogWrite::Commit { slot, lsn } => EntryHeader::Commit(slot, lsn),
        LogWrite::PruneHistory { slot, epoch } => EntryHeader::PruneHistory(slot, epoch),
    };
    encode_header(&header, output);
    if let LogWrite::Append(record) = write { record.as_bytes() } else { &[] }
}

pub fn encode_reset(reset: &Reset, output: &mut Vec<u8>) {
    encode_header(&EntryHeader::Reset(reset.clone()), output);
}

pub fn encode_reference(reference: RecordReference, output: &mut Vec<u8>) {
    encode_header(&EntryHeader::AppendFile(reference), output);
}

/// Removes one entry from the start of `input`. Returns `None` if it is invalid.
pub fn decode_entry(input: &mut Bytes) -> Option<Entry> {
    let (header, rest) = postcard::take_from_bytes(input).ok()?;
    input.advance(input.len() - rest.len());
    let entry = match header {
        EntryHeader::Append => Entry::Write(LogWrite::Append(Record::decode(input).ok()?)),
        EntryHeader::Fence(slot, epoch, incarnation) => {
            Entry::Write(LogWrite::Fence { slot, epoch, incarnation })
        }
        EntryHeader::Truncate(slot, last_lsn) => {
            Entry::Write(LogWrite::Truncate { slot, last_lsn })
        }
        EntryHeader::Commit(slot, lsn) => Entry::Write(LogWrite::Commit { slot, lsn }),
        EntryHeader::PruneHistory(slot, epoch) => {
            Entry::Write(LogWrite::PruneHistory { slot, epoch })
        }
        EntryHeader::Reset(reset) => Entry::Reset(reset),
        EntryHeader::AppendFile(reference) => Entry::AppendFile(reference),
    };
    (usize::from(entry.slot()) < SLOT_COUNT).then_some(entry)
}
