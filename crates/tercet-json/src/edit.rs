//! The three changes of a value that all deltas reduce to. The inverse of each is of the same kind.

use tercet_buffer::Buffer;

use crate::packed::{self, Header, Kind};
use crate::{Delta, Location, Operation, Step, Value};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    /// The payload is the new value.
    Replace,
    /// The payload is the packed items to insert at `index`.
    SpliceItems { index: usize, removed_count: usize },
    /// The payload replaces the string's bytes from `offset` on.
    SpliceString { offset: usize },
}

/// How to revert one change of a document. It exists only in memory.
#[derive(Debug)]
pub struct Undo {
    action: Action,
    /// The location, and then the payload.
    bytes: Vec<u8>,
    location_length: u32,
    /// The length of the payload of the change itself.
    redo_length: u32,
}

impl Undo {
    pub(crate) fn location(&self) -> Location<'_> {
        Location(&self.bytes[..self.location_length as usize])
    }

    /// The bytes that reverting the change and repeating it copy.
    pub fn count_bytes(&self) -> usize {
        self.bytes.len() + self.redo_length as usize
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Source<'a> {
    Delta(&'a Delta<'a>),
    Undo(&'a Undo),
}

/// Travels down a document to the value that `source` changes.
pub(crate) struct Editor<'a> {
    source: Source<'a>,
    pub undo: Option<Undo>,
}

impl<'a> Editor<'a> {
    pub fn new(source: Source<'a>) -> Self {
        Self { source, undo: None }
    }

    pub fn location(&self) -> Location<'a> {
        match self.source {
            Source::Delta(delta) => delta.location,
            Source::Undo(undo) => undo.location(),
        }
    }

    /// Returns the action on `target` and its payload, and records its inverse. `None` if the delta
    /// does not fit `target`.
    pub fn begin_edit(&mut self, target: Value) -> Option<(Action, &'a [u8])> {
        let (action, payload) = match self.source {
            Source::Delta(delta) => (resolve_operation(delta.operation, target)?, delta.payload),
            Source::Undo(undo) => (undo.action, &undo.bytes[undo.location_length as usize..]),
        };
        let location = self.location().0;
        let mut bytes = Vec::with_capacity(location.len() + 16);
        bytes.extend_from_slice(location);
        let inverse = match (action, target) {
            (Action::Replace, _) => {
                target.append_packed(&mut bytes);
                action
            }
            (Action::SpliceItems { index, removed_count }, _) => {
                let (items, kind) = target.as_collection().map(|items| (items, items.kind()))?;
                for item in items.iter_from(index).take(removed_count) {
                    item.append_packed(kind, &mut bytes);
                }
                let removed_count = packed::iter_items(kind, payload).count();
                Action::SpliceItems { index, removed_count }
            }
            (Action::SpliceString { offset }, Value::String(text)) => {
                bytes.extend_from_slice(&text[offset..]);
                action
            }
            (Action::SpliceString { .. }, _) => return None,
        };
        let (location_length, redo_length) = (location.len() as u32, payload.len() as u32);
        self.undo = Some(Undo { action: inverse, bytes, location_length, redo_length });
        Some((action, payload))
    }
}

fn resolve_operation(operation: Operation, target: Value) -> Option<Action> {
    Some(match (operation, target) {
        (Operation::Replace(_), _) => Action::Replace,
        (Operation::AddMember { name, .. }, Value::Object(members))
            if members.get(Step::Name(name)).is_none() =>
        {
            Action::SpliceItems { index: members.len(), removed_count: 0 }
        }
        (Operation::RemoveMember { name }, Value::Object(members)) => {
            Action::SpliceItems { index: members.find_item(Step::Name(name))?.0, removed_count: 1 }
        }
        (Operation::Splice { index, removed_count, .. }, Value::Array(elements))
            if index.checked_add(removed_count)? <= elements.len() =>
        {
            Action::SpliceItems { index, removed_count }
        }
        (Operation::AppendString(_), Value::String(text)) => {
            Action::SpliceString { offset: text.len() }
        }
        _ => return None,
    })
}

/// Edits the value at `location` below the packed value at `offset`, and corrects the lengths of
/// those that enclose it. `None` means that nothing has changed.
pub(crate) fn edit_packed(
    buffer: &mut impl Buffer,
    offset: usize,
    location: Location,
    editor: &mut Editor,
) -> Option<()> {
    let (header, contents) = packed::read_value(&mut &buffer.bytes()[offset..]);
    let (content_offset, old_total) = (offset + header.length, buffer.bytes().len());
    if let Some((step, location)) = location.split_first() {
        let (_, value_offset) = packed::find_item(header.kind, contents, step)?;
        edit_packed(buffer, content_offset + value_offset, location, editor)?;
    } else {
        let (action, payload) = editor.begin_edit(Value::from_parts((header, contents)))?;
        let range = match action {
            Action::Replace => {
                let range = offset..offset + header.value_length();
                buffer.replace_range(range, payload.len()).copy_from_slice(payload);
                return Some(());
            }
            Action::SpliceItems { index, removed_count } => {
                packed::find_item_range(header.kind, contents, index, removed_count)
            }
            Action::SpliceString { offset } => offset..contents.len(),
        };
        let range = content_offset + range.start..content_offset + range.end;
        buffer.replace_range(range, payload.len()).copy_from_slice(payload);
    }
    if buffer.bytes().len() != old_total {
        debug_assert!(header.is_collection() || header.kind == Kind::String);
        let content_length = header.content_length() + buffer.bytes().len() - old_total;
        Header::new(header.kind, content_length as u64).replace_in(buffer, offset..content_offset);
    }
    Some(())
}
