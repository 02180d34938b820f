//! The keys of a KEYS or SCAN reply, which are collected within `--max-client-memory`.

use tercet_commands::CommandResult;
use tercet_resp::{Protocol, ReplyWriter};

use crate::client_memory::UNCHARGED_BYTES;
use crate::commands::ServerContext;

const CHUNK_BYTES: usize = 256 << 10;
/// The most that the encoding adds to a key.
const FRAMING_BYTES: usize = 16;

/// Keys that are encoded as bulk strings, and added in batches.
#[derive(Default)]
pub(super) struct KeyArray {
    pub length: usize,
    /// One buffer would be copied whole each time that it grows.
    full_chunks: Vec<Vec<u8>>,
    full_chunk_bytes: usize,
    last_chunk: Vec<u8>,
    /// `length` and the length of `last_chunk` before the current batch.
    batch_start: (usize, usize),
    /// The size of the current batch's keys that did not fit.
    discarded_bytes: usize,
    reserved_bytes: usize,
}

/// The end of a [`KeyArray`] between two batches.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
    length: usize,
    full_chunk_count: usize,
    last_chunk_bytes: usize,
}

impl KeyArray {
    pub fn get_position(&self) -> Position {
        Position {
            length: self.length,
            full_chunk_count: self.full_chunks.len(),
            last_chunk_bytes: self.last_chunk.len(),
        }
    }

    /// Removes the batches after `position`.
    pub fn truncate(&mut self, position: Position) {
        for chunk in self.full_chunks.drain(position.full_chunk_count..).rev() {
            self.full_chunk_bytes -= chunk.len();
            self.last_chunk = chunk;
        }
        self.last_chunk.truncate(position.last_chunk_bytes);
        self.length = position.length;
        self.batch_start = (self.length, self.last_chunk.len());
    }

    fn get_size_bytes(&self) -> usize {
        self.full_chunk_bytes + self.last_chunk.len()
    }

    pub fn push(&mut self, key: &[u8]) {
        let bytes = key.len() + FRAMING_BYTES;
        if self.get_size_bytes() + bytes > self.reserved_bytes.max(UNCHARGED_BYTES) {
            self.discarded_bytes += bytes;
            return;
        }
        if self.length == 0 {
            self.last_chunk.reserve(1024);
        }
        ReplyWriter::new(&mut self.last_chunk, Protocol::Resp2).write_bulk(key);
        self.length += 1;
    }

    /// If the batch did not fit, removes it and returns the size to reserve before it is repeated.
    #[inline]
    pub fn finish_batch(&mut self) -> Result<(), usize> {
        if self.discarded_bytes > 0 {
            let bytes = self.get_size_bytes() + std::mem::take(&mut self.discarded_bytes);
            self.reserved_bytes = bytes + bytes / 2;
            self.length = self.batch_start.0;
            self.last_chunk.truncate(self.batch_start.1);
            return Err(self.reserved_bytes);
        }
        if self.last_chunk.len() >= CHUNK_BYTES {
            self.full_chunk_bytes += self.last_chunk.len();
            self.full_chunks.push(std::mem::take(&mut self.last_chunk));
        }
        self.batch_start = (self.length, self.last_chunk.len());
        Ok(())
    }
}

impl ServerContext<'_> {
    /// `bytes` is from [`KeyArray::finish_batch`].
    pub(super) async fn reserve_key_array(&mut self, bytes: usize) -> CommandResult {
        // Names are read from storage if necessary, so they can exceed the node's memory.
        let max_memory_bytes = self.node.ownership.max_memory_bytes() as usize;
        let max_bytes = self.node.client_memory.limit_bytes.max(max_memory_bytes);
        if bytes > max_bytes + max_bytes / 2 {
            return Err(format!(
                "the reply exceeds {max_bytes} bytes; use SCAN with a small COUNT"
            )
            .into());
        }
        self.wait_for_reply_memory(bytes).await
    }

    pub(super) async fn write_key_array(&mut self, keys: KeyArray) {
        self.reply.write_array_header(keys.length);
        self.reply.buffer.reserve(keys.get_size_bytes());
        for chunk in keys.full_chunks {
            self.reply.write_raw(&chunk);
            tokio::task::yield_now().await;
        }
        self.reply.write_raw(&keys.last_chunk);
    }
}
