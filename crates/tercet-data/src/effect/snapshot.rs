//! Encodes a whole value as effects.

use super::{EffectEncoder, Opcode};
use crate::entry::{Entry, Payload};
use crate::{End, ValueType, ValueView, varint};

/// A push effect ends with the first element that reaches this size.
const MAX_PUSH_BYTES: usize = 16 << 10;

/// Coalesces consecutive pushes at one end of a list into bounded effects.
pub(crate) struct PushBatch {
    end: End,
    body: Vec<u8>,
}

impl PushBatch {
    pub fn new() -> Self {
        Self { end: End::Back, body: Vec::new() }
    }

    pub fn push(&mut self, encoder: &mut EffectEncoder<'_>, end: End, element: &[u8]) {
        if end != self.end || self.body.len() >= MAX_PUSH_BYTES {
            self.flush(encoder);
            self.end = end;
        }
        self.body.reserve(varint::get_prefixed_len(element));
        varint::append_bytes(&mut self.body, element);
    }

    pub fn flush(&mut self, encoder: &mut EffectEncoder<'_>) {
        if !self.body.is_empty() {
            let opcode = if self.end == End::Front { Opcode::PushFront } else { Opcode::PushBack };
            encoder.append(opcode, None, &[], &self.body);
            self.body.clear();
        }
    }
}

impl EffectEncoder<'_> {
    pub fn push_elements<'a>(&mut self, end: End, elements: impl IntoIterator<Item = &'a [u8]>) {
        let mut batch = PushBatch::new();
        elements.into_iter().for_each(|element| batch.push(self, end, element));
        batch.flush(self);
    }

    /// Appends effects that replace the key with `entry`: one for a string, a document or a packed
    /// collection, otherwise an empty collection followed by its contents.
    pub(crate) fn put_entry(&mut self, entry: &Entry) {
        self.put_entry_in_parts(entry, |_| {});
    }

    /// Like `put_entry`. `drain` may empty the buffer between the effects of a list or stream.
    pub(super) fn put_entry_in_parts(
        &mut self,
        entry: &Entry,
        mut drain: impl FnMut(&mut Vec<u8>),
    ) {
        let opcode = match entry.value_type() {
            ValueType::String => Opcode::PutString,
            ValueType::Hash => Opcode::PutHash,
            ValueType::List => Opcode::PutList,
            ValueType::Set => Opcode::PutSet,
            ValueType::SortedSet => Opcode::PutSortedSet,
            ValueType::Stream => Opcode::PutStream,
            ValueType::Json => Opcode::PutJson,
        };
        let (view, deadline) = (entry.view(&[]), [entry.deadline_ms().unwrap_or(0)]);
        if let (Payload::Inline(bytes), _) | (_, ValueView::String(bytes)) = (entry.payload(), view)
        {
            return self.append(opcode, None, &deadline, bytes);
        } else if let ValueView::Json(view) = view {
            return self.append(opcode, None, &deadline, view.to_packed().as_bytes());
        }
        self.put_empty_value(opcode, entry.deadline_ms());
        match view {
            ValueView::String(_) | ValueView::Json(_) => {}
            ValueView::Stream(stream) => stream.encode_as_deltas(|delta| {
                self.append(Opcode::UpdateStream, None, &[], delta);
                drain(self.output);
            }),
            ValueView::Hash(hash) => hash
                .iter()
                .for_each(|(field, value)| self.set_field(field, value, hash.get_deadline(field))),
            ValueView::List(list) => {
                let mut batch = PushBatch::new();
                for element in list.iter() {
                    batch.push(self, End::Back, element);
                    drain(self.output);
                }
                batch.flush(self);
            }
            ValueView::Set(set) => set.iter().for_each(|member| self.add_member(member)),
            ValueView::SortedSet(set) => {
                set.iter().for_each(|(member, score)| self.set_score(member, score))
            }
        }
    }
}
