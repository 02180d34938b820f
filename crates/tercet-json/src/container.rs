//! A large array or object: a sequence of chunks, so that a change moves few bytes.

use std::ops::Range;

use tercet_buffer::Buffer;
use tercet_prefetch::prefetch_bytes;

use crate::chunk_list::{ChunkIterator, ChunkList};
use crate::edit::{Editor, edit_packed};
use crate::name_index::NameIndex;
use crate::packed::{self, Header, Kind};
use crate::{Document, Item, Location, MAX_PACKED_BYTES, Step, Value};

/// New chunks are filled up to these sizes. A chunk is split at twice as much.
const TARGET_BYTES: usize = MAX_PACKED_BYTES / 2;
const TARGET_COUNT: usize = 64;

#[derive(Clone)]
pub(crate) struct Child {
    name: Box<[u8]>,
    document: Document,
}

impl Child {
    pub fn as_item(&self) -> Item<'_> {
        Item { name: &self.name, value: self.document.as_value() }
    }
}

#[derive(Clone)]
pub(crate) enum Content {
    /// Packed items. Only a single one can exceed [`MAX_PACKED_BYTES`], by its name or string.
    Items(Vec<u8>),
    /// One item whose value is a large array or object.
    Child(Box<Child>),
}

#[derive(Clone)]
pub(crate) struct Chunk {
    pub content: Content,
    pub item_count: u32,
    /// Its ID in the name index.
    pub id: u32,
}

impl Chunk {
    fn from_items(items: &[u8], item_count: usize) -> Self {
        let mut bytes = Vec::new();
        bytes.replace_range(0..0, items.len()).copy_from_slice(items);
        Self { content: Content::Items(bytes), item_count: item_count as u32, id: 0 }
    }

    /// Returns the packed length and the heap size.
    #[inline]
    fn measure_sizes(&self, kind: Kind) -> (usize, usize) {
        match &self.content {
            Content::Items(bytes) => (bytes.len(), bytes.capacity()),
            Content::Child(child) => {
                let name = Value::String(&child.name);
                let name_length = if kind == Kind::Object { name.packed_length() } else { 0 };
                (
                    name_length + child.document.as_value().packed_length(),
                    size_of::<Child>() + child.name.len() + child.document.heap_bytes(),
                )
            }
        }
    }

    fn visit_names(&self, mut visit: impl FnMut(&[u8])) {
        match &self.content {
            Content::Items(bytes) => {
                packed::iter_items(Kind::Object, bytes).for_each(|item| visit(item.name))
            }
            Content::Child(child) => visit(&child.name),
        }
    }
}

fn is_large_collection(value: &[u8]) -> bool {
    value.len() > MAX_PACKED_BYTES && Header::read(value).is_collection()
}

fn build_chunks(kind: Kind, items: &[u8]) -> Vec<Chunk> {
    let (mut chunks, mut start, mut count) = (Vec::new(), 0, 0);
    for item in packed::iter_items(kind, items) {
        let (end, value) = (item.value_range.end, &items[item.value_range]);
        if count == TARGET_COUNT || (count > 0 && end - start > TARGET_BYTES) {
            chunks.push(Chunk::from_items(&items[start..item.offset], count));
            (start, count) = (item.offset, 0);
        }
        if is_large_collection(value) {
            let child = Child { name: item.name.into(), document: Document::from_packed(value) };
            chunks.push(Chunk { content: Content::Child(Box::new(child)), item_count: 1, id: 0 });
            start = end;
        } else {
            count += 1;
        }
    }
    chunks.extend((count > 0).then(|| Chunk::from_items(&items[start..], count)));
    chunks
}

/// Gives `elements` room for `length`, with less spare capacity than doubling leaves.
pub(crate) fn fit_capacity<T>(elements: &mut Vec<T>, length: usize) {
    if length > elements.capacity() {
        elements.reserve_exact(length + length / 8 - elements.len());
    } else if length < elements.capacity() / 4 * 3 {
        elements.shrink_to(length + length / 8);
    }
}

#[derive(Clone)]
pub(crate) struct Container {
    chunks: ChunkList,
    /// `None` for an array.
    names: Option<Box<NameIndex>>,
    content_length: usize,
    chunk_heap_bytes: usize,
}

/// Where an item is.
struct ItemAddress {
    position: usize,
    index_in_chunk: usize,
    value_offset: usize,
}

impl Container {
    pub fn new(kind: Kind, items: &[u8]) -> Self {
        let chunks = build_chunks(kind, items);
        let mut container = Self {
            chunks: ChunkList::new(),
            names: (kind == Kind::Object).then(|| Box::new(NameIndex::new())),
            content_length: 0,
            chunk_heap_bytes: 0,
        };
        container.replace_chunks(0..0, chunks);
        container
    }

    #[inline]
    pub fn kind(&self) -> Kind {
        if self.names.is_some() { Kind::Object } else { Kind::Array }
    }

    pub fn len(&self) -> usize {
        self.chunks.get_item_count()
    }

    pub fn content_length(&self) -> usize {
        self.content_length
    }

    pub fn heap_bytes(&self) -> usize {
        self.chunk_heap_bytes
            + self.chunks.heap_bytes()
            + self.names.as_ref().map_or(0, |names| size_of::<NameIndex>() + names.heap_bytes())
    }

    /// Returns the chunks from that of item `index` on, and how many of their items precede it.
    pub fn get_chunks_from(&self, index: usize) -> (ChunkIterator<'_>, usize) {
        let (position, index_in_chunk) = self.chunks.find_chunk(index);
        (self.chunks.iter_from(position), index_in_chunk)
    }

    #[inline]
    fn locate_item(&self, step: Step) -> Option<ItemAddress> {
        let search_chunk = |position: usize, step| {
            let (index_in_chunk, value_offset) = match &self.chunks.get(position)?.content {
                Content::Items(bytes) => {
                    // Each item's offset depends on the one before, so the misses would not overlap.
                    prefetch_bytes(bytes.as_ptr(), bytes.len().min(MAX_PACKED_BYTES));
                    packed::find_item(self.kind(), bytes, step)?
                }
                Content::Child(child) => match step {
                    Step::Name(name) if *name != *child.name => return None,
                    _ => (0, 0),
                },
            };
            Some(ItemAddress { position, index_in_chunk, value_offset })
        };
        match (step, &self.names) {
            (Step::Name(name), Some(names)) => (names.find_addresses(name))
                .find_map(|address| search_chunk(self.chunks.resolve_address(address), step)),
            (Step::Index(index), None) => {
                let (position, index_in_chunk) = self.chunks.find_chunk(index);
                search_chunk(position, Step::Index(index_in_chunk))
            }
            _ => None,
        }
    }

    pub fn find_item(&self, step: Step) -> Option<(usize, Value<'_>)> {
        let address = self.locate_item(step)?;
        let value = match &self.chunks.get(address.position)?.content {
            Content::Items(bytes) => Value::from_packed(&bytes[address.value_offset..]),
            Content::Child(child) => child.document.as_value(),
        };
        Some((self.chunks.get_start_index(address.position) + address.index_in_chunk, value))
    }

    pub fn append_chunks(&self, positions: Range<usize>, output: &mut Vec<u8>) {
        for chunk in self.chunks.iter_from(positions.start).take(positions.len()) {
            match &chunk.content {
                Content::Items(bytes) => output.extend_from_slice(bytes),
                Content::Child(child) => child.as_item().append_packed(self.kind(), output),
            }
        }
    }

    /// Edits the value at `location` below the item `step`.
    pub fn edit_item(&mut self, step: Step, location: Location, editor: &mut Editor) -> Option<()> {
        let ItemAddress { position, value_offset, .. } = self.locate_item(step)?;
        self.update_chunk(position, |content| match content {
            Content::Items(bytes) => edit_packed(bytes, value_offset, location, editor),
            Content::Child(child) => child.document.edit_value(location, editor),
        })?;
        self.rebalance_chunk(position);
        Some(())
    }

    /// Replaces `removed_count` items from `index` on with the packed `items`.
    pub fn splice_items(&mut self, index: usize, removed_count: usize, items: &[u8]) {
        if self.try_splice_chunk(index, removed_count, items).is_some() {
            return;
        }
        let positions = self.split_before(index)..self.split_before(index + removed_count);
        let chunks = build_chunks(self.kind(), items);
        let (start, end) = (positions.start, positions.start + chunks.len());
        self.replace_chunks(positions, chunks);
        for position in [end, start.saturating_sub(1)] {
            self.rebalance_chunk(position);
        }
    }

    /// Makes a small change within one chunk, which leaves the other names' index entries alone.
    fn try_splice_chunk(&mut self, index: usize, removed_count: usize, items: &[u8]) -> Option<()> {
        let position = self.chunks.find_chunk(index).0.min(self.chunks.len().checked_sub(1)?);
        let (kind, index) = (self.kind(), index - self.chunks.get_start_index(position));
        let Chunk { content: Content::Items(bytes), item_count, id } =
            self.chunks.get_mut(position)
        else {
            return None;
        };
        if index + removed_count > *item_count as usize
            || bytes.len().max(items.len()) > MAX_PACKED_BYTES
        {
            return None;
        }
        let range = packed::find_item_range(kind, bytes, index, removed_count);
        if let Some(names) = &mut self.names {
            packed::iter_items(kind, &bytes[range.clone()])
                .for_each(|item| names.remove(item.name, *id));
            packed::iter_items(kind, items).for_each(|item| names.insert(item.name, *id));
        }
        let growth = packed::iter_items(kind, items).count() as i32 - removed_count as i32;
        self.chunks.add_items(position, growth);
        self.update_chunk(position, |content| {
            if let Content::Items(bytes) = content {
                bytes.replace_range(range, items.len()).copy_from_slice(items);
            }
        });
        self.rebalance_chunk(position);
        Some(())
    }

    #[inline]
    fn update_chunk<R>(&mut self, position: usize, update: impl FnOnce(&mut Content) -> R) -> R {
        let (kind, chunk) = (self.kind(), self.chunks.get_mut(position));
        let (old_length, old_heap_bytes) = chunk.measure_sizes(kind);
        let result = update(&mut chunk.content);
        let (length, heap_bytes) = chunk.measure_sizes(kind);
        self.content_length = self.content_length - old_length + length;
        self.chunk_heap_bytes = self.chunk_heap_bytes - old_heap_bytes + heap_bytes;
        result
    }

    /// Makes item `index` the first of its chunk, and returns that chunk's position.
    fn split_before(&mut self, index: usize) -> usize {
        let (position, head_count) = self.chunks.find_chunk(index);
        match self.chunks.get(position) {
            Some(Chunk { content: Content::Items(bytes), item_count, .. }) if head_count > 0 => {
                let offset = packed::find_item_range(self.kind(), bytes, head_count, 0).start;
                let chunks = vec![
                    Chunk::from_items(&bytes[..offset], head_count),
                    Chunk::from_items(&bytes[offset..], *item_count as usize - head_count),
                ];
                self.replace_chunks(position..position + 1, chunks);
                position + 1
            }
            _ => position,
        }
    }

    /// Splits a chunk that has outgrown its limits, or merges a small one with a neighbour.
    #[inline]
    fn rebalance_chunk(&mut self, position: usize) {
        let Some(chunk) = self.chunks.get(position) else { return };
        let (kind, count) = (self.kind(), chunk.item_count as usize);
        let needs_rebuild = match &chunk.content {
            Content::Child(child) => child.document.is_packed(),
            Content::Items(bytes) if bytes.len() > MAX_PACKED_BYTES => {
                count > 1
                    || packed::iter_items(kind, bytes)
                        .any(|item| is_large_collection(&bytes[item.value_range]))
            }
            Content::Items(_) => count == 0 || count > 2 * TARGET_COUNT,
        };
        if needs_rebuild {
            return self.rebuild_chunks(position..position + 1);
        }
        if chunk.measure_sizes(kind).0 > TARGET_BYTES / 2 || count > TARGET_COUNT / 2 {
            return;
        }
        let fits_one_chunk = |&start: &usize| {
            let mut chunks = self.chunks.iter_from(start);
            chunks.next().zip(chunks.next()).is_some_and(|(left, right)| {
                left.measure_sizes(kind).0 + right.measure_sizes(kind).0 <= TARGET_BYTES
                    && (left.item_count + right.item_count) as usize <= TARGET_COUNT
            })
        };
        if let Some(start) = (position.saturating_sub(1)..=position).find(fits_one_chunk) {
            self.rebuild_chunks(start..start + 2);
        }
    }

    #[cold]
    fn rebuild_chunks(&mut self, positions: Range<usize>) {
        let mut items = Vec::new();
        self.append_chunks(positions.clone(), &mut items);
        self.replace_chunks(positions, build_chunks(self.kind(), &items));
    }

    fn replace_chunks(&mut self, positions: Range<usize>, mut chunks: Vec<Chunk>) {
        let kind = self.kind();
        for chunk in self.chunks.iter_from(positions.start).take(positions.len()) {
            let (length, heap_bytes) = chunk.measure_sizes(kind);
            self.content_length -= length;
            self.chunk_heap_bytes -= heap_bytes;
            if let Some(names) = &mut self.names {
                chunk.visit_names(|name| names.remove(name, chunk.id));
                names.free_id(chunk.id);
            }
        }
        for chunk in &mut chunks {
            let (length, heap_bytes) = chunk.measure_sizes(kind);
            self.content_length += length;
            self.chunk_heap_bytes += heap_bytes;
            if let Some(names) = &mut self.names {
                chunk.id = names.allocate_id();
                chunk.visit_names(|name| names.insert(name, chunk.id));
            }
        }
        self.chunks.replace_chunks(positions, chunks, |chunk, address| {
            if let Some(names) = &mut self.names {
                names.set_address(chunk.id, address);
            }
        });
    }
}
