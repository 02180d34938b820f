//! The keys of a KEYS or SCAN reply, which are collected within `--max-client-memory`.

use std::collections::BTreeMap;

use tercet_commands::CommandResult;
use tercet_log::Slot;
use tercet_resp::{Protocol, ReplyWriter, hash_slot, parse_integer};

use crate::client_memory::UNCHARGED_BYTES;
use crate::commands::ServerContext;
use crate::worker::TimeSlice;

const CHUNK_BYTES: usize = 256 << 10;
/// The most that the encoding adds to a key.
const FRAMING_BYTES: usize = 16;
/// The memory of an entry of `KeyArray::changes`, without its key.
const CHANGE_OVERHEAD_BYTES: usize = 64;

fn decode_keys(mut chunk: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let header_length = chunk.iter().position(|&byte| byte == b'\r')?;
        let length = parse_integer(&chunk[1..header_length]).expect("`push` wrote it") as usize;
        let (key, rest) = chunk[header_length + 2..].split_at(length);
        chunk = &rest[2..];
        Some(key)
    })
}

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
    /// Whether each key exists that was written after its batch.
    changes: BTreeMap<Vec<u8>, bool>,
    change_bytes: usize,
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

    /// Removes the batches and changes of `slot`, which is the last one and starts at `position`.
    pub fn remove_slot(&mut self, slot: Slot, position: Position) {
        for (key, _) in self.changes.extract_if(.., |key, _| hash_slot(key) == slot) {
            self.change_bytes -= key.len() + CHANGE_OVERHEAD_BYTES;
        }
        for chunk in self.full_chunks.drain(position.full_chunk_count..).rev() {
            self.full_chunk_bytes -= chunk.len();
            self.last_chunk = chunk;
        }
        self.last_chunk.truncate(position.last_chunk_bytes);
        self.length = position.length;
        self.batch_start = (self.length, self.last_chunk.len());
    }

    fn get_size_bytes(&self) -> usize {
        self.full_chunk_bytes + self.last_chunk.len() + self.change_bytes
    }

    pub fn count_changes(&self) -> usize {
        self.changes.len()
    }

    /// Takes effect in [`Self::apply_changes`]. The next batch reserves its memory.
    pub fn record_change(&mut self, key: Vec<u8>, exists: bool) {
        let bytes = key.len() + CHANGE_OVERHEAD_BYTES;
        if self.changes.insert(key, exists).is_none() {
            self.change_bytes += bytes;
        }
    }

    /// Call after the last batch. Keeps at most `limit` keys.
    pub async fn apply_changes(&mut self, limit: usize) {
        if self.changes.is_empty() {
            return;
        }
        // The result replaces its input piece by piece, so it needs no reservation of its own.
        let result = Self { reserved_bytes: usize::MAX, ..Self::default() };
        let Self { full_chunks, last_chunk, changes, .. } = std::mem::replace(self, result);
        let mut time_slice = TimeSlice::start();
        let mut add_key = async |key: &[u8], exists: bool| {
            if exists && self.length < limit {
                self.push(key);
                self.finish_batch().expect("`reserved_bytes` is unlimited");
            }
            time_slice.yield_if_exhausted().await;
        };
        for chunk in full_chunks.into_iter().chain([last_chunk]) {
            for key in decode_keys(&chunk) {
                add_key(key, !changes.contains_key(key)).await;
            }
        }
        for (key, exists) in changes {
            add_key(&key, exists).await;
        }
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

    pub fn discard_batch(&mut self) {
        (self.length, self.discarded_bytes) = (self.batch_start.0, 0);
        self.last_chunk.truncate(self.batch_start.1);
    }

    /// If the batch did not fit, removes it and returns the size to reserve before it is repeated.
    #[inline]
    pub fn finish_batch(&mut self) -> Result<(), usize> {
        if self.discarded_bytes > 0
            || self.get_size_bytes() > self.reserved_bytes.max(UNCHARGED_BYTES)
        {
            let bytes = self.get_size_bytes() + self.discarded_bytes;
            self.reserved_bytes = bytes + bytes / 2;
            self.discard_batch();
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
        let max_bytes = self.find_reply_limit(self.node.ownership.max_memory_bytes() as usize);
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
