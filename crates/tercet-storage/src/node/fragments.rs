//! Receives large records, and passes them to the replica once they cannot delay its WAL.

use std::collections::BTreeMap;

use bytes::Bytes;
use tercet_engine::fs::FileSystem;
use tercet_engine::{EngineError, RecordFile, RecordFileWriter};
use tercet_log::message::{Fragment, FragmentReceipt};
use tercet_log::replica::{ConnectionId, ProtocolError, Replica};
use tercet_log::{Record, Slot};

use super::StorageNode;

#[derive(Debug, thiserror::Error)]
pub enum FragmentError {
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
    /// Always fatal.
    #[error(transparent)]
    Engine(#[from] EngineError),
}

struct PartialRecord<F: FileSystem> {
    encoded: Vec<u8>,
    length: usize,
    file: Destination<RecordFileWriter<F>>,
}

/// The incomplete records of one append connection.
pub struct FragmentAssembler<F: FileSystem> {
    connection: ConnectionId,
    records: BTreeMap<Slot, PartialRecord<F>>,
}

/// Where a record is written.
pub(super) enum Destination<T> {
    Wal,
    File(T),
    /// The disk has no room. In the WAL, the record would block fences and removals.
    Nowhere,
}

impl<T> Destination<T> {
    /// After most errors the record goes to the WAL, whose writer retries and reports errors.
    fn write_file<U>(
        self,
        write: impl FnOnce(T) -> Result<U, EngineError>,
    ) -> Result<Destination<U>, EngineError> {
        Ok(match self {
            Self::Wal => Destination::Wal,
            Self::Nowhere => Destination::Nowhere,
            Self::File(file) => match write(file) {
                Ok(file) => Destination::File(file),
                Err(error) if error.is_out_of_space() => Destination::Nowhere,
                Err(error) if error.is_fatal() => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "a large record is written to the WAL instead of its own file");
                    Destination::Wal
                }
            },
        })
    }
}

impl<F: FileSystem> FragmentAssembler<F> {
    pub fn new(connection: ConnectionId) -> Self {
        Self { connection, records: BTreeMap::new() }
    }

    pub fn cancel_record(&mut self, slot: Slot) {
        self.records.remove(&slot);
    }

    /// Blocks on the disk if the engine needs a file for the record. After the last fragment the
    /// driver requests a batch.
    pub fn handle_fragment(
        &mut self,
        node: &StorageNode<F>,
        fragment: &Fragment,
    ) -> Result<FragmentReceipt, FragmentError> {
        let &Fragment { slot, record_length: length, offset, ref bytes } = fragment;
        let invalid = || ProtocolError::InvalidFragments { slot };
        if offset == 0 && length <= Record::HEADER_LENGTH + Record::MAX_PAYLOAD_LENGTH {
            let (encoded, file) = (Vec::with_capacity(length), node.create_record_file(length)?);
            self.records.insert(slot, PartialRecord { encoded, length, file });
        }
        let mut partial = (self.records.remove(&slot))
            .filter(|partial| (partial.length, partial.encoded.len()) == (length, offset))
            .filter(|_| bytes.len() <= length - offset)
            .ok_or_else(invalid)?;
        partial.encoded.extend_from_slice(bytes);
        let receipt =
            FragmentReceipt { slot, length: bytes.len(), is_last: partial.encoded.len() == length };
        if !receipt.is_last {
            let write =
                |mut file: RecordFileWriter<F>| file.write_prefix(&partial.encoded).map(|()| file);
            partial.file = partial.file.write_file(write)?;
            self.records.insert(slot, partial);
            return Ok(receipt);
        }
        let mut encoded = Bytes::from(partial.encoded);
        let record = Record::decode(&mut encoded).map_err(ProtocolError::from)?;
        if !encoded.is_empty() || record.header().slot != slot {
            return Err(invalid().into());
        }
        let file = match partial.file.write_file(|file| file.finish(&record))? {
            Destination::Wal => None,
            Destination::File(file) => Some(file),
            Destination::Nowhere => {
                node.lock_replica().refuse_large_record(self.connection, slot);
                return Ok(receipt);
            }
        };
        node.offer_records(file, |replica| replica.handle_large_record(self.connection, record))?;
        Ok(receipt)
    }
}

impl<F: FileSystem> StorageNode<F> {
    fn create_record_file(
        &self,
        length: usize,
    ) -> Result<Destination<RecordFileWriter<F>>, EngineError> {
        match self.engine.needs_record_file(length) {
            true => Destination::File(length)
                .write_file(|length| self.engine.create_record_file(length)),
            false => Ok(Destination::Wal),
        }
    }

    pub(super) fn write_record_file(
        &self,
        record: &Record,
    ) -> Result<Destination<RecordFile<F>>, EngineError> {
        self.create_record_file(record.as_bytes().len())?.write_file(|file| file.finish(record))
    }

    /// Puts `files` in the same batch as any appends of `handle_records`. The unused ones are removed.
    pub(super) fn offer_records<T>(
        &self,
        files: impl IntoIterator<Item = RecordFile<F>>,
        handle_records: impl FnOnce(&mut Replica) -> T,
    ) -> T {
        let mut replica = self.lock_replica();
        self.record_files.lock().extend(files);
        handle_records(&mut replica)
    }
}
