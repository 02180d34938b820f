//! The input of a file reader: its checksum, and access to the encoded form of what was just read.

use std::io::{self, BufRead, ErrorKind, Read};

use crate::format::CHECKSUM_ALGORITHM;

/// Copies and checksums are several times faster on blocks of this size than on single fields.
const BLOCK_BYTES: usize = 64 << 10;

pub(crate) struct RecordingReader<R> {
    input: R,
    /// The input after its first `digested_bytes`.
    buffer: Vec<u8>,
    recording_start: usize,
    position: usize,
    /// From this index on, `buffer` has not been consumed from `input`, because it can extend past
    /// the end of the file.
    consumed_end: usize,
    digest: crc_fast::Digest,
    digested_bytes: u64,
}

impl<R: BufRead> RecordingReader<R> {
    pub fn new(input: R) -> Self {
        Self {
            input,
            buffer: Vec::new(),
            recording_start: 0,
            position: 0,
            consumed_end: 0,
            digest: crc_fast::Digest::new(CHECKSUM_ALGORITHM),
            digested_bytes: 0,
        }
    }

    pub fn get_offset(&self) -> u64 {
        self.digested_bytes + self.position as u64
    }

    pub fn restart_recording(&mut self) {
        self.recording_start = self.position;
    }

    /// Returns the bytes read since [`Self::restart_recording`].
    pub fn get_recording(&self) -> &[u8] {
        &self.buffer[self.recording_start..self.position]
    }

    /// Returns the checksum of all bytes read.
    pub fn compute_checksum(&self) -> u64 {
        let mut digest = self.digest;
        digest.update(&self.buffer[..self.position]);
        digest.finalize()
    }

    /// Advances the underlying input to the first byte that has not been read.
    pub fn consume_input(&mut self) {
        self.input.consume(self.position - self.consumed_end);
        self.consumed_end = self.position;
    }

    #[inline]
    pub fn take_bytes(&mut self, length: usize) -> io::Result<&[u8]> {
        while self.buffer.len() - self.position < length {
            self.append_block()?;
        }
        self.position += length;
        Ok(&self.buffer[self.position - length..self.position])
    }

    #[cold]
    fn append_block(&mut self) -> io::Result<()> {
        self.input.consume(self.buffer.len() - self.consumed_end);
        let discarded_bytes = std::mem::take(&mut self.recording_start);
        self.digest.update(self.buffer.drain(..discarded_bytes).as_slice());
        self.digested_bytes += discarded_bytes as u64;
        self.position -= discarded_bytes;
        self.consumed_end = self.buffer.len();
        let Some(block) = self.input.fill_buf()?.chunks(BLOCK_BYTES).next() else {
            return Err(ErrorKind::UnexpectedEof.into());
        };
        self.buffer.extend_from_slice(block);
        Ok(())
    }
}

/// The format gives every length in advance, so the end of the input is always an error.
impl<R: BufRead> Read for RecordingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_exact(buffer).map(|()| buffer.len())
    }

    #[inline]
    fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(self.take_bytes(buffer.len())?);
        Ok(())
    }
}
