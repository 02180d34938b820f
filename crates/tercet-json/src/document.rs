//! A value that can be changed in time that does not depend on its size.

use tercet_buffer::Buffer;

use crate::container::Container;
use crate::edit::{Action, Editor, Source, edit_packed};
use crate::packed::{self, Header};
use crate::{Delta, Location, MAX_PACKED_BYTES, PackedValue, Undo, Value};

#[derive(Clone)]
pub struct Document(Node);

#[derive(Clone)]
enum Node {
    Packed(Vec<u8>),
    Chunked(Container),
}

/// Like [`Document::apply_delta`], for a small packed value that the caller stores.
pub fn apply_to_packed(buffer: &mut impl Buffer, delta: &Delta) -> Option<()> {
    edit_packed(buffer, 0, delta.location, &mut Editor::new(Source::Delta(delta)))
}

impl Document {
    /// `bytes` must be valid, as for [`Value::from_packed`].
    pub fn from_packed(bytes: &[u8]) -> Self {
        let (header, contents) = packed::read_value(&mut { bytes });
        Self(if header.is_collection() && bytes.len() > MAX_PACKED_BYTES {
            Node::Chunked(Container::new(header.kind, contents))
        } else {
            Node::Packed(bytes.to_vec())
        })
    }

    #[inline]
    pub fn as_value(&self) -> Value<'_> {
        match &self.0 {
            Node::Packed(bytes) => Value::from_packed(bytes),
            Node::Chunked(container) => Value::from_container(container),
        }
    }

    /// Takes constant time.
    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            Node::Packed(bytes) => bytes.capacity(),
            Node::Chunked(container) => container.heap_bytes(),
        }
    }

    pub(crate) fn is_packed(&self) -> bool {
        matches!(self.0, Node::Packed(_))
    }

    /// Returns `None`, and changes nothing, if `delta` does not fit the document.
    pub fn apply_delta(&mut self, delta: &Delta) -> Option<Undo> {
        self.apply_source(Source::Delta(delta))
    }

    /// Reverts the latest change that is not reverted yet. Returns how to repeat it.
    pub fn apply_undo(&mut self, undo: &Undo) -> Undo {
        self.apply_source(Source::Undo(undo)).expect("undo belongs to the latest change")
    }

    fn apply_source(&mut self, source: Source) -> Option<Undo> {
        let mut editor = Editor::new(source);
        self.edit_value(editor.location(), &mut editor)?;
        editor.undo
    }

    pub(crate) fn edit_value(&mut self, location: Location, editor: &mut Editor) -> Option<()> {
        match &mut self.0 {
            Node::Packed(bytes) => {
                edit_packed(bytes, 0, location, editor)?;
                if bytes.len() > MAX_PACKED_BYTES && Header::read(bytes).is_collection() {
                    *self = Self::from_packed(bytes);
                }
            }
            Node::Chunked(container) => {
                match location.split_first() {
                    Some((step, location)) => container.edit_item(step, location, editor)?,
                    None => match editor.begin_edit(Value::from_container(container))? {
                        (Action::SpliceItems { index, removed_count }, items) => {
                            container.splice_items(index, removed_count, items)
                        }
                        (_, value) => {
                            *self = Self::from_packed(value);
                            return Some(());
                        }
                    },
                }
                // The gap between the two limits keeps a value near one from converting repeatedly.
                if container.content_length() < MAX_PACKED_BYTES / 4 * 3 {
                    self.0 = Node::Packed(PackedValue::from(self.as_value()).0);
                }
            }
        }
        Some(())
    }
}
