//! Large records, which are written to files of their own so that no WAL write waits for them.
//!
//! A file holds one encoded record, padded to a page. It is durable before the WAL entry that names
//! it, and is retained like the segment that holds that entry.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet_log::{Lsn, Record, RecordHeader, Slot};

use crate::engine::{Engine, Shared};
use crate::error::{EngineError, IoContext, Result};
use crate::format::FileKind;
use crate::fs::{AlignedBuffer, File, FileSystem, PAGE_SIZE};

/// A WAL write can queue behind one transfer.
const TRANSFER_BYTES: usize = 256 << 10;

/// The WAL entry that appends the record of a file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RecordReference {
    pub slot: Slot,
    pub lsn: Lsn,
    pub file_id: u64,
    pub length: u32,
}

impl RecordReference {
    pub fn read_record(&self, fs: &impl FileSystem) -> Result<Record> {
        let name = FileKind::Record.format_name(self.file_id);
        let file = fs.open(&name).context("open", &name)?;
        let padded_length = (self.length as usize).next_multiple_of(PAGE_SIZE);
        let mut encoded = Vec::with_capacity(padded_length);
        let mut buffer = AlignedBuffer::new(TRANSFER_BYTES);
        while encoded.len() < padded_length {
            let buffer = &mut buffer[..TRANSFER_BYTES.min(padded_length - encoded.len())];
            file.read_direct(encoded.len() as u64, buffer).context("read", &name)?;
            encoded.extend_from_slice(buffer);
        }
        (Record::decode(&mut Bytes::from(encoded)).ok())
            .filter(|record| (record.header().slot, record.header().lsn) == (self.slot, self.lsn))
            .ok_or_else(|| EngineError::corrupt(&name, 0, "invalid record"))
    }
}

/// Removes its file, unless the WAL may name it.
struct FileGuard<F: FileSystem> {
    shared: Arc<Shared<F>>,
    id: u64,
    is_kept: bool,
    /// Its share of `incoming_file_bytes`.
    reserved_bytes: u64,
}

impl<F: FileSystem> Drop for FileGuard<F> {
    fn drop(&mut self) {
        self.shared.counters.incoming_file_bytes.subtract(self.reserved_bytes);
        if !self.is_kept {
            self.shared.remove_obsolete_file(&FileKind::Record.format_name(self.id));
        }
    }
}

/// Writes one record while it arrives.
pub struct RecordFileWriter<F: FileSystem> {
    file: F::File,
    name: String,
    guard: FileGuard<F>,
    buffer: AlignedBuffer,
    written_length: usize,
}

/// A durable record file, for [`crate::LogWriter::add_record_file`].
pub struct RecordFile<F: FileSystem> {
    pub(crate) header: RecordHeader,
    pub(crate) reference: RecordReference,
    guard: FileGuard<F>,
}

impl<F: FileSystem> RecordFile<F> {
    pub(crate) fn keep(mut self) {
        self.guard.is_kept = true;
    }
}

impl<F: FileSystem> Engine<F> {
    /// Whether a record of this length would delay the WAL's other writes.
    pub fn needs_record_file(&self, record_length: usize) -> bool {
        record_length >= self.shared.config.min_record_file_bytes
    }

    /// Fails unless there is room for the record twice: until its flush ends, the file stays.
    pub fn create_record_file(&self, record_length: usize) -> Result<RecordFileWriter<F>> {
        let id = self.shared.allocate_id();
        let name = FileKind::Record.format_name(id);
        let file = self.shared.fs.create(&name).context("create", &name)?;
        let (length, incoming_bytes) =
            (record_length as u64, &self.shared.counters.incoming_file_bytes);
        // Reserving before the check keeps concurrent calls from counting on the same space.
        incoming_bytes.add(2 * length);
        let mut guard = FileGuard {
            shared: self.shared.clone(),
            id,
            is_kept: false,
            reserved_bytes: 2 * length,
        };
        if self.measure_free_space()?.spare_bytes == 0 {
            return Err(EngineError::no_space(&name));
        }
        // Writes work without it, and report any other failure again.
        if file.allocate(length.next_multiple_of(PAGE_SIZE as u64)).is_ok() {
            incoming_bytes.subtract(length);
            guard.reserved_bytes = length;
        }
        let buffer = AlignedBuffer::new(TRANSFER_BYTES);
        Ok(RecordFileWriter { file, name, guard, buffer, written_length: 0 })
    }
}

impl<F: FileSystem> RecordFileWriter<F> {
    /// `prefix` is all of the encoded record that has arrived.
    pub fn write_prefix(&mut self, prefix: &[u8]) -> Result<()> {
        self.write_remainder(&prefix[..prefix.len() - prefix.len() % TRANSFER_BYTES])
    }

    pub fn finish(mut self, record: &Record) -> Result<RecordFile<F>> {
        self.write_remainder(record.as_bytes())?;
        self.file.sync().sync_context(&self.name)?;
        self.guard.shared.fs.sync_directory().sync_context(&self.name)?;
        let (header, length) = (*record.header(), record.as_bytes().len() as u32);
        let reference =
            RecordReference { slot: header.slot, lsn: header.lsn, file_id: self.guard.id, length };
        Ok(RecordFile { header, reference, guard: self.guard })
    }

    fn write_remainder(&mut self, prefix: &[u8]) -> Result<()> {
        for chunk in prefix[self.written_length..].chunks(TRANSFER_BYTES) {
            let buffer = &mut self.buffer[..chunk.len().next_multiple_of(PAGE_SIZE)];
            buffer[..chunk.len()].copy_from_slice(chunk);
            buffer[chunk.len()..].fill(0);
            self.file
                .write_direct(self.written_length as u64, buffer)
                .context("write", &self.name)?;
            self.written_length += chunk.len();
        }
        Ok(())
    }
}

/// The files that the WAL names, each with the position of its batch, oldest first.
#[derive(Default)]
pub struct RecordFiles(Mutex<VecDeque<(u64, RecordReference)>>);

impl RecordFiles {
    pub fn add_file(&self, position: u64, reference: RecordReference) {
        self.0.lock().push_back((position, reference));
    }

    pub fn contains(&self, file_id: u64) -> bool {
        self.0.lock().iter().any(|(_, reference)| reference.file_id == file_id)
    }

    pub fn count_bytes(&self) -> u64 {
        self.count_bytes_from(0)
    }

    pub fn count_bytes_from(&self, start_position: u64) -> u64 {
        let files = self.0.lock();
        let later_files = files.iter().filter(|(position, _)| *position >= start_position);
        later_files.map(|(_, reference)| u64::from(reference.length)).sum()
    }
}

impl<F: FileSystem> Shared<F> {
    /// Removes the oldest record file if recovery does not need it, and either its WAL segment is
    /// gone or the files exceed `max_bytes`. Returns whether it did.
    pub(crate) fn remove_expired_record_file(&self, max_bytes: u64) -> bool {
        let Self { wal, record_files, .. } = self;
        let (byte_count, mut end_position) =
            (record_files.count_bytes(), wal.replay_position.get());
        let wal_start = wal.get_segment_range().start * wal.segment_bytes;
        if byte_count <= max_bytes {
            end_position = end_position.min(wal_start);
        } else if byte_count <= self.max_reader_bytes.get() {
            end_position = end_position.min(wal_start.max(self.reader_position.get()));
        }
        let expired = record_files.0.lock().pop_front_if(|(position, _)| *position < end_position);
        let Some((_, reference)) = expired else { return false };
        self.remove_obsolete_file(&FileKind::Record.format_name(reference.file_id));
        true
    }
}
