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
    file: Option<RecordFileWriter<F>>,
}

/// The incomplete records of one append connection.
pub struct FragmentAssembler<F: FileSystem> {
    connection: ConnectionId,
    records: BTreeMap<Slot, PartialRecord<F>>,
}

/// A record without a file goes to the WAL, whose writer retries and reports errors.
fn keep_fatal_error<T>(result: Option<Result<T, EngineError>>) -> Result<Option<T>, EngineError> {
    match result {
        Some(Err(error)) if !error.is_fatal() => {
            tracing::warn!(%error, "a large record is written to the WAL instead of its own file");
            Ok(None)
        }
        result => result.transpose(),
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
            partial.file = keep_fatal_error(partial.file.map(write))?;
            self.records.insert(slot, partial);
            return Ok(receipt);
        }
        let mut encoded = Bytes::from(partial.encoded);
        let record = Record::decode(&mut encoded).map_err(ProtocolError::from)?;
        if !encoded.is_empty() || record.header().slot != slot {
            return Err(invalid().into());
        }
        let file = keep_fatal_error(partial.file.map(|file| file.finish(&record)))?;
        node.offer_records(file, |replica| replica.handle_large_record(self.connection, record))?;
        Ok(receipt)
    }
}

impl<F: FileSystem> StorageNode<F> {
    /// A file must not use the space that is reserved for fences and removals.
    fn create_record_file(
        &self,
        length: usize,
    ) -> Result<Option<RecordFileWriter<F>>, EngineError> {
        let needs_file =
            self.engine.needs_record_file(length) && !self.lock_replica().is_disk_full();
        keep_fatal_error(needs_file.then(|| self.engine.create_record_file(length)))
    }

    /// Returns `None` for a small record.
    pub(super) fn write_record_file(
        &self,
        record: &Record,
    ) -> Result<Option<RecordFile<F>>, EngineError> {
        let file = self.create_record_file(record.as_bytes().len())?;
        keep_fatal_error(file.map(|file| file.finish(record)))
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
