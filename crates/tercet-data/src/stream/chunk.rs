//! Consecutive entries packed into one allocation.
//!
//! A chunk starts with the field names of its first entry. Each entry is its milliseconds relative
//! to the chunk, its sequence number, its field count, and its items. An entry that has the chunk's
//! field names stores only values. Integers are varints, and every string or list of strings has a
//! length prefix, so a scan skips an entry without reading its items.

use super::StreamId;
use crate::varint;
use tercet_buffer::relocate_buffer;

/// The defaults of Redis's `stream-node-max-entries` and `stream-node-max-bytes`.
pub const MAX_CHUNK_ENTRY_COUNT: usize = 100;
const MAX_CHUNK_BYTES: usize = 4096;

/// Encodes alternating field names and values for [`super::StreamDelta::Append`].
pub fn encode_items(items: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut output =
        Vec::with_capacity(items.iter().map(|item| varint::get_prefixed_len(item.as_ref())).sum());
    items.iter().for_each(|item| varint::append_bytes(&mut output, item.as_ref()));
    output
}

fn decode_items(mut input: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
    std::iter::from_fn(move || varint::read_bytes(&mut input))
}

fn append_item_list<'a>(output: &mut Vec<u8>, items: impl Iterator<Item = &'a [u8]> + Clone) {
    varint::append(output, items.clone().map(varint::get_prefixed_len).sum::<usize>() as u64);
    items.for_each(|item| varint::append_bytes(output, item));
}

/// A view of one entry.
#[derive(Clone, Copy, Debug)]
pub struct StreamEntry<'a> {
    pub id: StreamId,
    pub field_count: usize,
    /// The chunk's field names, if `items` holds only values.
    shared_names: Option<&'a [u8]>,
    items: &'a [u8],
    /// The entry's bytes in its chunk.
    start_offset: usize,
    end_offset: usize,
}

impl<'a> StreamEntry<'a> {
    /// Iterates over the names and values of the fields.
    pub fn iter_fields(mut self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        std::iter::from_fn(move || {
            let name = varint::read_bytes(self.shared_names.as_mut().unwrap_or(&mut self.items))?;
            Some((name, varint::read_bytes(&mut self.items)?))
        })
    }
}

#[derive(Clone, Debug)]
pub(super) struct Chunk {
    pub(super) base_milliseconds: u64,
    pub(super) last_id: StreamId,
    pub(super) length: usize,
    /// These two include removed entries, so that approximate trimming removes what Redis's does.
    pub(super) appended_count: usize,
    pub(super) last_appended_id: StreamId,
    pub(super) bytes: Vec<u8>,
}

impl Chunk {
    pub fn relocate_bytes(&mut self) {
        relocate_buffer(&mut self.bytes);
    }

    pub(super) fn new(id: StreamId, items: &[u8]) -> Self {
        let mut bytes = Vec::with_capacity(items.len() + 16);
        append_item_list(&mut bytes, decode_items(items).step_by(2));
        let mut chunk = Self {
            base_milliseconds: id.milliseconds,
            last_id: id,
            length: 0,
            appended_count: 0,
            last_appended_id: id,
            bytes,
        };
        chunk.append_entry(id, items);
        chunk
    }

    /// Rebuilds a chunk from its `bytes`. Returns `None` if they hold no entry.
    pub(super) fn from_bytes(
        base_milliseconds: u64,
        appended_count: usize,
        last_appended_id: StreamId,
        bytes: &[u8],
    ) -> Option<Self> {
        let chunk = Self {
            base_milliseconds,
            last_id: StreamId::MIN,
            length: 0,
            appended_count,
            last_appended_id,
            bytes: bytes.to_vec(),
        };
        let (last_index, last_entry) = chunk.iter().enumerate().last()?;
        (last_entry.end_offset == bytes.len()).then_some(Self {
            last_id: last_entry.id,
            length: last_index + 1,
            ..chunk
        })
    }

    pub(super) fn has_capacity_for(&self, items: &[u8]) -> bool {
        self.appended_count < MAX_CHUNK_ENTRY_COUNT
            && self.bytes.len() + items.len() < MAX_CHUNK_BYTES
    }

    pub(super) fn append_entry(&mut self, id: StreamId, items: &[u8]) {
        let names = decode_items(items).step_by(2);
        let shared_names = varint::read_bytes(&mut &self.bytes[..]).unwrap_or_default();
        let shares_names = names.clone().eq(decode_items(shared_names));
        varint::append(&mut self.bytes, id.milliseconds - self.base_milliseconds);
        varint::append(&mut self.bytes, id.sequence);
        varint::append(&mut self.bytes, (names.count() as u64) << 1 | u64::from(shares_names));
        if shares_names {
            append_item_list(&mut self.bytes, decode_items(items).skip(1).step_by(2));
        } else {
            varint::append_bytes(&mut self.bytes, items);
        }
        (self.last_id, self.last_appended_id) = (id, id);
        self.length += 1;
        self.appended_count += 1;
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = StreamEntry<'_>> {
        let mut input = &self.bytes[..];
        let shared_names = varint::read_bytes(&mut input);
        std::iter::from_fn(move || {
            let start_offset = self.bytes.len() - input.len();
            let milliseconds = self.base_milliseconds.checked_add(varint::read(&mut input)?)?;
            let id = StreamId { milliseconds, sequence: varint::read(&mut input)? };
            let header = varint::read_usize(&mut input)?;
            Some(StreamEntry {
                id,
                field_count: header >> 1,
                shared_names: shared_names.filter(|_| header & 1 == 1),
                items: varint::read_bytes(&mut input)?,
                start_offset,
                end_offset: self.bytes.len() - input.len(),
            })
        })
    }

    /// Removes `count` entries starting at `index`. Returns `None` if there are not that many.
    pub(super) fn remove_entries(&mut self, index: usize, count: usize) -> Option<()> {
        if count < self.length {
            let range = self.iter().nth(index)?.start_offset
                ..self.iter().nth(index + count - 1)?.end_offset;
            self.bytes.drain(range);
            if index + count == self.length {
                self.last_id = self.iter().last()?.id;
            }
        }
        self.length = self.length.checked_sub(count)?;
        Some(())
    }
}
