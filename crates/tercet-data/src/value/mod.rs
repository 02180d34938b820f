//! The value types. Each has a packed encoding that is stored inside the entry, a large
//! encoding, a read-only view, and mutation functions that convert from packed to large.

pub(crate) mod json;
pub(crate) mod list;
pub(crate) mod map;
pub(crate) mod prefetch;
pub(crate) mod size;
pub(crate) mod sorted_set;
pub(crate) mod string;

use crate::entry::{Entry, Payload};
use crate::stream::Stream;
use crate::table::versions::Undo;
use json::JsonView;
use list::{ChunkedList, ListView};
use map::{HashView, LargeMap, SetView};
use sorted_set::{SortedSetView, Tree};

/// The most elements in a packed collection.
pub const MAX_PACKED_COUNT: usize = 128;
/// The most bytes in an inline payload.
pub(crate) const MAX_PACKED_BYTES: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueType {
    String,
    Hash,
    List,
    Set,
    SortedSet,
    Stream,
    /// An entry has three bits for its type, so a later type must be an escape to a second byte.
    Json,
}

impl ValueType {
    /// Indexed by discriminant.
    pub const ALL: [Self; 7] = [
        Self::String,
        Self::Hash,
        Self::List,
        Self::Set,
        Self::SortedSet,
        Self::Stream,
        Self::Json,
    ];

    /// Whether storage can return a member range of such a value.
    pub fn has_members(self) -> bool {
        matches!(self, Self::Hash | Self::Set | Self::SortedSet)
    }

    /// The name that `TYPE` reports.
    pub fn name(self) -> &'static str {
        ["string", "hash", "list", "set", "zset", "stream", "ReJSON-RL"][self as usize]
    }
}

/// A value that is stored outside its entry.
#[derive(Clone)]
pub(crate) enum LargeValue {
    String(Vec<u8>),
    /// A hash, or a set, whose values are empty.
    Map(LargeMap),
    List(ChunkedList),
    SortedSet(Tree),
    /// Streams have no packed encoding.
    Stream(Stream),
    Json(tercet_json::Document),
}

impl LargeValue {
    /// Moves about `count` blocks from `cursor` on out of sparse pages. Returns the next cursor, which
    /// is 0 at the end.
    pub fn relocate_blocks(&mut self, cursor: u64, count: usize) -> u64 {
        if let Self::Map(map) = self {
            return map.relocate_pairs(cursor, count);
        }
        // The cursor can be that of a map which this value has replaced.
        let end = cursor.saturating_add(count as u64);
        let relocate_block = |index| match self {
            Self::List(list) => list.relocate_chunk(index as usize),
            Self::SortedSet(tree) => tree.relocate_leaf(u32::try_from(index).ok()?),
            Self::Stream(stream) => stream.relocate_chunk(index as usize),
            Self::String(_) | Self::Map(_) | Self::Json(_) => None,
        };
        (cursor..end).try_for_each(relocate_block).map_or(0, |()| end)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::String(bytes) => bytes.capacity(),
                Self::Map(map) => map.heap_bytes(),
                Self::List(list) => list.heap_bytes(),
                Self::SortedSet(tree) => tree.heap_bytes(),
                Self::Stream(stream) => stream.heap_bytes(),
                Self::Json(document) => document.heap_bytes(),
            }
    }
}

/// One version of a value.
#[derive(Clone, Copy)]
pub enum ValueView<'a> {
    String(&'a [u8]),
    Hash(HashView<'a>),
    List(ListView<'a>),
    Set(SetView<'a>),
    SortedSet(SortedSetView<'a>),
    Stream(&'a Stream),
    Json(JsonView<'a>),
}

impl Entry {
    pub fn new_empty(key: &[u8], value_type: ValueType, deadline_ms: Option<u64>) -> Self {
        // Every packed encoding represents an empty collection as a zero count byte. That is
        // also the JSON value null.
        let payload: &[u8] = if value_type == ValueType::String { &[] } else { &[0] };
        let mut entry = Self::new(key, value_type, deadline_ms, payload);
        if value_type == ValueType::Stream {
            entry.set_large(LargeValue::Stream(Stream::default()));
        }
        entry
    }

    /// The value as it was before the changes that `undo_log` describes, oldest first.
    #[inline]
    pub fn view<'a>(&'a self, undo_log: &'a [Undo]) -> ValueView<'a> {
        match self.value_type() {
            ValueType::String => ValueView::String(string::view(self, undo_log)),
            ValueType::Hash => ValueView::Hash(HashView::new(self, undo_log)),
            ValueType::List => ValueView::List(ListView::new(self, undo_log)),
            ValueType::Set => ValueView::Set(SetView::new(self, undo_log)),
            ValueType::SortedSet => ValueView::SortedSet(SortedSetView::new(self, undo_log)),
            ValueType::Stream => match self.as_large() {
                Some(LargeValue::Stream(stream)) => ValueView::Stream(stream),
                _ => unreachable!("value is not a stream"),
            },
            ValueType::Json => ValueView::Json(JsonView::new(self, undo_log)),
        }
    }

    pub fn is_empty_collection(&self) -> bool {
        match self.view(&[]) {
            ValueView::Hash(view) => view.is_empty(),
            ValueView::List(view) => view.is_empty(),
            ValueView::Set(view) => view.is_empty(),
            ValueView::SortedSet(view) => view.is_empty(),
            _ => false,
        }
    }

    pub fn contains_member(&self, member: &[u8]) -> bool {
        match self.view(&[]) {
            ValueView::Hash(hash) => hash.get(member).is_some(),
            ValueView::Set(set) => set.contains(member),
            ValueView::SortedSet(set) => set.get_score(member).is_some(),
            _ => false,
        }
    }

    pub fn visit_members(&self, mut visit: impl FnMut(&[u8])) {
        match self.view(&[]) {
            ValueView::Hash(hash) => hash.iter().for_each(|(field, _)| visit(field)),
            ValueView::Set(set) => set.iter().for_each(visit),
            ValueView::SortedSet(set) => set.iter().for_each(|(member, _)| visit(member)),
            _ => {}
        }
    }

    #[inline]
    pub fn earliest_field_deadline_ms(&self) -> Option<u64> {
        match self.as_large()? {
            LargeValue::Map(map) => map.earliest_deadline_ms(),
            _ => None,
        }
    }

    /// The name of the closest Redis encoding under Redis's default limits.
    pub fn get_encoding_name(&self, undo_log: &[Undo]) -> &'static str {
        let is_packed = matches!(self.payload(), Payload::Inline(_));
        let is_short = |bytes: &[u8]| bytes.len() <= 64;
        let is_integer = |bytes: &[u8]| string::parse_integer(bytes).is_some();
        match self.view(undo_log) {
            ValueView::String(bytes) if is_integer(bytes) => "int",
            ValueView::String(bytes) if bytes.len() <= 44 => "embstr",
            ValueView::String(_) => "raw",
            ValueView::Set(set) if set.len() <= 512 && set.iter().all(is_integer) => "intset",
            ValueView::Set(set) if is_packed && set.iter().all(is_short) => "listpack",
            ValueView::Hash(hash)
                if is_packed
                    && hash.iter().all(|(field, value)| is_short(field) && is_short(value)) =>
            {
                "listpack"
            }
            ValueView::Set(_) | ValueView::Hash(_) => "hashtable",
            ValueView::List(_) if is_packed => "listpack",
            ValueView::List(_) => "quicklist",
            ValueView::SortedSet(set)
                if is_packed && set.iter().all(|(member, _)| is_short(member)) =>
            {
                "listpack"
            }
            ValueView::SortedSet(_) => "skiplist",
            ValueView::Stream(_) => "stream",
            ValueView::Json(_) => "raw",
        }
    }
}

/// Maps a uniform `random` to `0..count`.
fn select_index(random: u64, count: usize) -> usize {
    (random % count as u64) as usize
}

/// Runs `scan` on the hash part of a member cursor, whose low bits identify the member hash seed.
/// A renamed or copied collection keeps its seed until it is reloaded. A cursor from before that reload
/// restarts the scan, which repeats members instead of missing some.
fn resume_member_scan(seed: u64, cursor: u64, scan: impl FnOnce(u64) -> u64) -> u64 {
    const HASH_BITS: u32 = 36;
    // Lua and JavaScript hold a cursor in a number, which has 53 bits.
    const SEED_BITS: u32 = f64::MANTISSA_DIGITS - HASH_BITS;
    const SEED_MASK: u64 = (1 << SEED_BITS) - 1;
    // Inverted, so that a cursor of cluster version 4, which has other hash bits, restarts the scan too.
    let seed_bits = !crate::hash_member(seed, &[]) & SEED_MASK;
    let hash = cursor >> SEED_BITS << (u64::BITS - HASH_BITS);
    match scan(if cursor & SEED_MASK == seed_bits { hash } else { 0 }) {
        0 => 0,
        next_hash => next_hash >> (u64::BITS - HASH_BITS) << SEED_BITS | seed_bits,
    }
}

#[cfg(test)]
mod cursor_tests {
    #[test]
    fn member_cursor_of_cluster_version_4_restarts_the_scan() {
        for seed in 0..100 {
            let old_cursor = 12_345 << 26 | crate::hash_member(seed, &[]) & ((1 << 26) - 1);
            super::resume_member_scan(seed, old_cursor, |hash| {
                assert_eq!(hash, 0);
                0
            });
        }
    }
}
