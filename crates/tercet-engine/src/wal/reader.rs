use bytes::Bytes;

use super::Wal;
use super::frame::{Frame, HEADER_LENGTH};
use crate::error::{EngineError, IoContext, Result};
use crate::format::FileKind;
use crate::fs::{AlignedBuffer, File, FileSystem, PAGE_SIZE};
use crate::pacer::Pacer;

const MAX_IDLE_READ_LENGTH: usize = 2 << 20;
/// A fast disk completes several reads between two writes even of a busy WAL.
const MIN_IDLE_READ_COUNT: usize = 64;

pub struct Batch {
    /// The position of the first frame.
    pub position: u64,
    pub entries: Bytes,
}

/// Reads batches in order.
pub struct WalReader<'a, F: FileSystem> {
    wal: &'a Wal<F>,
    /// The position of the next frame.
    pub position: u64,
    /// The size of a read that a WAL write may have to wait for: a multiple of the page size, and
    /// by default a whole segment.
    pub min_read_length: usize,
    pub pacer: Pacer,
    read_length: usize,
    /// The WAL's durable position at the previous read.
    observed_position: u64,
    /// The reads since that position changed.
    idle_read_count: usize,
    buffer: AlignedBuffer,
    /// The prefix of the open segment that `buffer` holds.
    buffered_length: usize,
    open_segment: Option<(u64, F::File)>,
}

impl<'a, F: FileSystem> WalReader<'a, F> {
    pub fn new(wal: &'a Wal<F>, position: u64) -> Self {
        let buffer = AlignedBuffer::new(wal.segment_bytes as usize);
        Self {
            wal,
            position,
            min_read_length: buffer.len(),
            pacer: Pacer::default(),
            read_length: 0,
            observed_position: 0,
            idle_read_count: 0,
            buffer,
            buffered_length: 0,
            open_segment: None,
        }
    }

    /// Returns the next complete batch that starts before `end_position`. `None` with `position`
    /// less than `end_position` means that the frame at `position` is invalid.
    pub fn read_batch(&mut self, end_position: u64) -> Result<Option<Batch>> {
        let mut partial: Option<(u64, Vec<u8>)> = None;
        while partial.is_some() || self.position < end_position {
            let position = self.position;
            let Some((frame, payload)) = self.read_frame(position)? else { break };
            if frame.is_first {
                // This discards a batch that a crash left incomplete.
                partial = (position < end_position).then(|| (position, Vec::new()));
            }
            if let Some((_, entries)) = &mut partial {
                entries.extend_from_slice(payload);
            }
            let is_last = frame.is_last;
            self.position = position + frame.padded_length() as u64;
            if is_last && let Some((position, entries)) = partial {
                return Ok(Some(Batch { position, entries: entries.into() }));
            }
        }
        Ok(None)
    }

    /// Checks that the invalid frame at `position` is the end of the log. A frame is written only
    /// after its predecessor is durable, so any later valid frame proves corruption.
    pub fn verify_end(&mut self) -> Result<()> {
        let end_position = self.wal.get_segment_range().end * self.wal.segment_bytes;
        for position in (self.position..end_position).step_by(PAGE_SIZE) {
            if self.read_frame(position)?.is_some() {
                return Err(self.create_error("an invalid frame precedes a valid frame"));
            }
        }
        Ok(())
    }

    /// Describes corruption at the current position.
    pub fn create_error(&self, reason: &'static str) -> EngineError {
        let name = FileKind::Segment.format_name(self.position / self.wal.segment_bytes);
        EngineError::corrupt(&name, self.position % self.wal.segment_bytes, reason)
    }

    fn read_frame(&mut self, position: u64) -> Result<Option<(Frame, &[u8])>> {
        let number = position / self.wal.segment_bytes;
        let format_name = || FileKind::Segment.format_name(number);
        let (_, file) = match &mut self.open_segment {
            Some(segment) if segment.0 == number => segment,
            _ if !self.wal.get_segment_range().contains(&number) => return Ok(None),
            other => {
                self.buffered_length = 0;
                let name = format_name();
                match self.wal.fs.open(&name) {
                    Err(_) if self.wal.is_segment_gone(number) => return Ok(None),
                    result => other.insert((number, result.context("open", &name)?)),
                }
            }
        };
        let offset = (position % self.wal.segment_bytes) as usize;
        let holds_frame = |bytes: &[u8]| {
            bytes.len() > offset
                && bytes.len()
                    >= offset + HEADER_LENGTH + Frame::peek_payload_length(&bytes[offset..])
        };
        while self.buffered_length < self.buffer.len()
            && !holds_frame(&self.buffer[..self.buffered_length])
        {
            // Reads grow while nothing is appended, as when all commits wait for this reader.
            let durable_position = self.wal.durable_position.get();
            if std::mem::replace(&mut self.observed_position, durable_position) != durable_position
            {
                self.idle_read_count = 0;
            }
            self.idle_read_count += 1;
            if self.idle_read_count < MIN_IDLE_READ_COUNT {
                self.read_length = 0;
            }
            self.read_length =
                (2 * self.read_length).min(MAX_IDLE_READ_LENGTH).max(self.min_read_length);
            let start = self.buffered_length;
            let end = self.buffer.len().min(start + self.read_length);
            self.pacer.pace_work(end - start)?;
            file.read_direct(start as u64, &mut self.buffer[start..end])
                .context("read", &format_name())?;
            self.buffered_length = end;
        }
        Ok(Frame::decode(&self.buffer[offset..self.buffered_length], position, self.wal.salt))
    }
}
