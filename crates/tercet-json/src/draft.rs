//! Temporary changes of a stored document.

use crate::{Delta, Document, Operation, PackedValue, Undo, Value};

enum Base<'a> {
    Absent,
    Value(Value<'a>),
    Document(&'a mut Document),
}

/// A version of a stored document that costs only its difference: a large document is changed in
/// place, and restored when the draft is dropped.
pub struct Draft<'a> {
    base: Base<'a>,
    /// What restores `base`, oldest change first.
    undo_log: Vec<Undo>,
    /// Takes the place of `base`.
    copy: Option<Document>,
}

impl<'a> Draft<'a> {
    /// `None` stands for an absent key. The first change copies `root`.
    #[inline]
    pub fn from_value(root: Option<Value<'a>>) -> Self {
        Self { base: root.map_or(Base::Absent, Base::Value), undo_log: Vec::new(), copy: None }
    }

    /// Starts with the version before the changes that `undo_log` reverts, newest first.
    #[inline]
    pub fn from_document<'u>(
        document: &'a mut Document,
        undo_log: impl Iterator<Item = &'u Undo>,
    ) -> Self {
        let undo_log = undo_log.map(|undo| document.apply_undo(undo)).collect();
        Self { base: Base::Document(document), undo_log, copy: None }
    }

    /// `None` if the key is absent.
    #[inline]
    pub fn get_root(&self) -> Option<Value<'_>> {
        match (&self.copy, &self.base) {
            (Some(document), _) => Some(document.as_value()),
            (None, Base::Absent) => None,
            (None, Base::Value(root)) => Some(*root),
            (None, Base::Document(document)) => Some(document.as_value()),
        }
    }

    /// Panics if `delta` does not fit.
    pub fn apply_delta(&mut self, delta: &Delta) {
        let undo = match (&mut self.copy, &mut self.base, delta.operation) {
            (copy, _, Operation::Replace(_)) if delta.location.is_root() => {
                *copy = Some(Document::from_packed(delta.payload));
                return;
            }
            (Some(document), ..) => document.apply_delta(delta),
            (None, Base::Absent, _) => None,
            (copy, Base::Value(root), _) => copy
                .insert(Document::from_packed(PackedValue::from(*root).as_bytes()))
                .apply_delta(delta),
            (None, Base::Document(document), _) => document.apply_delta(delta),
        };
        let undo = undo.expect("delta fits the draft");
        self.undo_log.extend(self.copy.is_none().then_some(undo));
    }
}

impl Drop for Draft<'_> {
    #[inline]
    fn drop(&mut self) {
        if let Base::Document(document) = &mut self.base {
            self.undo_log.iter().rev().for_each(|undo| drop(document.apply_undo(undo)));
        }
    }
}
