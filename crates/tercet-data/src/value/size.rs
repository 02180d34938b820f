//! What the cost of a command depends on, read without changing the table.

use super::{LargeValue, MAX_PACKED_BYTES, ValueView};
use crate::SlotTable;
use crate::entry::Entry;
use crate::table::versions::KeyHistory;

/// Visiting this much of a packed document costs about as much as visiting an element.
const JSON_ELEMENT_BYTES: usize = 8;

/// The size of the largest pair, chunk or leaf that a collection has ever had.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MaxBlockSize(u32);

impl MaxBlockSize {
    #[inline]
    pub fn record_block(&mut self, size_bytes: usize) {
        self.0 = self.0.max(u32::try_from(size_bytes).unwrap_or(u32::MAX));
    }

    /// A block of several elements stays below this size, even just before it is split.
    fn get_oversized_bytes(self) -> usize {
        Some(self.0 as usize).filter(|&bytes| bytes > 2 * MAX_PACKED_BYTES).unwrap_or(0)
    }
}

#[derive(Clone, Copy)]
pub struct KeySize<'a> {
    pub value: ValueView<'a>,
    pub memory_bytes: usize,
    /// 1 for a string.
    pub element_count: usize,
    /// The size of the largest element if that is far above the packed size, or else the mean.
    pub element_bytes: usize,
    /// The hash fields that the next access to a field deletes.
    pub expired_field_count: usize,
}

impl<'a> KeySize<'a> {
    fn measure(entry: &'a Entry, now_ms: u64) -> Self {
        let (value, memory_bytes) = (entry.view(&[]), entry.memory_bytes());
        let element_count = match value {
            ValueView::String(_) => 1,
            ValueView::Hash(hash) => hash.len(),
            ValueView::List(list) => list.len(),
            ValueView::Set(set) => set.len(),
            ValueView::SortedSet(set) => set.len(),
            ValueView::Stream(stream) => stream.len(),
            ValueView::Json(view) => view.get_latest().packed_length().div_ceil(JSON_ELEMENT_BYTES),
        };
        let (max_block_size, expired_field_count) = match entry.as_large() {
            Some(LargeValue::Map(map)) => (map.max_block_size, map.count_expired_fields(now_ms)),
            Some(LargeValue::List(list)) => (list.max_block_size, 0),
            Some(LargeValue::SortedSet(tree)) => (tree.max_block_size, 0),
            Some(LargeValue::Stream(stream)) => (stream.max_block_size, 0),
            Some(LargeValue::String(_) | LargeValue::Json(_)) | None => Default::default(),
        };
        let element_bytes =
            (memory_bytes / element_count.max(1)).max(max_block_size.get_oversized_bytes());
        Self { value, memory_bytes, element_count, element_bytes, expired_field_count }
    }
}

impl SlotTable {
    /// Visits about `count` keys in memory and their sizes. Returns the next cursor, or 0 at the end.
    pub fn scan_sizes(
        &self,
        cursor: u64,
        count: usize,
        mut visit: impl FnMut(&[u8], usize),
    ) -> u64 {
        self.entries.scan(cursor, count, |entry, _| visit(entry.key(), entry.memory_bytes()))
    }

    /// [`KeySize::expired_field_count`] alone, which is cheaper.
    #[inline]
    pub fn count_expired_fields(&self, key: &[u8], now_ms: u64) -> usize {
        match self.get_entry(self.hasher().hash_key(key), key).and_then(Entry::as_large) {
            Some(LargeValue::Map(map)) => map.count_expired_fields(now_ms),
            _ => 0,
        }
    }

    /// Whether a read of `key` may use an entry that an uncommitted write has replaced.
    pub fn has_pre_image(&self, key: &[u8]) -> bool {
        let history = self.versions.find(self.hasher().hash_key(key), key);
        history.and_then(KeyHistory::find_pre_image).is_some()
    }

    /// Measures the larger of the latest and the committed version of `key`, since a read may use
    /// either. Returns `None` if neither is in memory.
    pub fn measure_key(&self, key: &[u8], now_ms: u64) -> Option<KeySize<'_>> {
        let key_hash = self.hasher().hash_key(key);
        let latest = self.get_entry(key_hash, key);
        let pre_image = self.versions.find(key_hash, key).and_then(KeyHistory::find_pre_image);
        let entries = latest.into_iter().chain(pre_image);
        entries
            .filter(|entry| entry.is_resident() || entry.is_partial())
            .max_by_key(|entry| entry.memory_bytes())
            .map(|entry| KeySize::measure(entry, now_ms))
    }
}
