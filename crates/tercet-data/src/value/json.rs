//! JSON documents. A small one is packed in its entry.

use std::borrow::Cow;

use tercet_buffer::Buffer;
use tercet_json::{Delta, Document, Draft, MAX_PACKED_BYTES, PackedValue, Value};

use super::{LargeValue, ValueType};
use crate::entry::Entry;
use crate::table::versions::Undo;

/// A read reverts and repeats at most this many bytes of uncommitted changes, or else waits for them.
const MAX_REVERTED_BYTES: usize = 32 << 10;

/// One version of a document.
#[derive(Clone, Copy)]
pub struct JsonView<'a> {
    entry: &'a Entry,
    undo_log: &'a [Undo],
}

impl<'a> JsonView<'a> {
    pub(crate) fn new(entry: &'a Entry, undo_log: &'a [Undo]) -> Self {
        Self { entry, undo_log }
    }

    /// The document with its uncommitted changes, in constant time.
    pub fn get_latest(self) -> Value<'a> {
        match self.entry.as_large() {
            Some(LargeValue::Json(document)) => document.as_value(),
            _ => Value::from_packed(self.entry.bytes()),
        }
    }

    /// Copies this version.
    pub fn to_packed(self) -> PackedValue {
        let Some(LargeValue::Json(document)) = self.entry.as_large() else {
            return self.get_latest().into();
        };
        let mut document = Cow::Borrowed(document);
        iter_undo_records(self.undo_log).for_each(|undo| drop(document.to_mut().apply_undo(undo)));
        document.as_value().into()
    }
}

/// Newest first.
fn iter_undo_records(undo_log: &[Undo]) -> impl Iterator<Item = &tercet_json::Undo> {
    undo_log.iter().rev().filter_map(|undo| match undo {
        Undo::Json(undo) => Some(undo),
        _ => None,
    })
}

/// Whether a read can revert the changes of `undo_log`. It does so in place, which only the entry
/// in the table permits, and not one that was replaced.
pub(crate) fn can_revert(undo_log: &[Undo], is_replaced: bool) -> bool {
    let mut sizes = iter_undo_records(undo_log).map(tercet_json::Undo::count_bytes);
    if is_replaced { sizes.next().is_none() } else { sizes.sum::<usize>() <= MAX_REVERTED_BYTES }
}

/// `packed` must be valid.
pub(crate) fn create_entry(key: &[u8], packed: &[u8], deadline_ms: Option<u64>) -> Entry {
    if packed.len() <= MAX_PACKED_BYTES {
        return Entry::new(key, ValueType::Json, deadline_ms, packed);
    }
    let mut entry = Entry::new(key, ValueType::Json, deadline_ms, &[]);
    entry.set_large(LargeValue::Json(Document::from_packed(packed)));
    entry
}

/// Applies an encoded [`Delta`]. Returns how to revert it, if the document is large.
pub(crate) fn apply_delta(entry: &mut Entry, encoded: &[u8]) -> Option<Option<tercet_json::Undo>> {
    let delta = Delta::decode(encoded)?;
    if !entry.is_large() {
        if entry.bytes().len() + encoded.len() <= 2 * MAX_PACKED_BYTES {
            return tercet_json::apply_to_packed(entry, &delta).map(|()| None);
        }
        entry.set_large(LargeValue::Json(Document::from_packed(entry.bytes())));
    }
    get_document(entry)?.apply_delta(&delta).map(Some)
}

pub(crate) fn get_document(entry: &mut Entry) -> Option<&mut Document> {
    match entry.as_large_mut()? {
        LargeValue::Json(document) => Some(document),
        _ => None,
    }
}

/// The version of `entry` before the changes of `undo_log`.
pub(crate) fn create_draft<'a>(entry: &'a mut Entry, undo_log: &[Undo]) -> Draft<'a> {
    if !entry.is_large() {
        return Draft::from_value(Some(Value::from_packed(entry.bytes())));
    }
    let document = get_document(entry).expect("the value is a document");
    Draft::from_document(document, iter_undo_records(undo_log))
}
