//! What all in-place writes to one key share: effects, undo records, counters, and the creation
//! and deletion of the key.

use super::{AccessError, KeyEvent, Lookup, Result, Transaction, WriteContext};
use crate::ValueType;
use crate::effect::EffectEncoder;
use crate::entry::Entry;
use crate::table::Footprint;
use crate::table::versions::Undo;

/// A new key is built outside the table and logged as one replacement when the writer is
/// dropped. Changes to an existing key are logged one by one.
pub(super) struct KeyWriter<'a> {
    context: WriteContext<'a>,
    lookup: Lookup<'a>,
    /// `Some` exactly if `lookup` has no position.
    new_entry: Option<Entry>,
    old_footprint: Footprint,
    old_effects_length: usize,
    /// No further undo records are needed.
    has_pre_image: bool,
}

impl Transaction<'_> {
    #[inline]
    pub(super) fn open_writer<'a>(
        &'a mut self,
        key: &'a [u8],
        value_type: ValueType,
    ) -> Result<KeyWriter<'a>> {
        self.prepare_access(value_type);
        let lookup = self.find_resident_key(key)?;
        if self.get_entry(lookup).is_some_and(|entry| entry.value_type() != value_type) {
            return Err(AccessError::WrongType);
        }
        Ok(KeyWriter::new(self.borrow_context(), lookup, value_type))
    }
}

impl<'a> KeyWriter<'a> {
    #[inline]
    pub fn new(context: WriteContext<'a>, lookup: Lookup<'a>, value_type: ValueType) -> Self {
        let entry = lookup.position.map(|position| &context.table.entries[position]);
        Self {
            new_entry: entry.is_none().then(|| Entry::new_empty(lookup.key, value_type, None)),
            old_footprint: entry.map(Footprint::measure).unwrap_or_default(),
            old_effects_length: context.effects.len(),
            has_pre_image: entry.is_none() || !context.table.versions.is_enabled,
            context,
            lookup,
        }
    }

    #[inline]
    pub fn key_hash(&self) -> u64 {
        self.lookup.key_hash
    }

    #[inline]
    pub fn is_new(&self) -> bool {
        self.lookup.position.is_none()
    }

    /// Whether the key is new, and its value is still an empty packed collection.
    pub fn is_untouched(&self) -> bool {
        self.is_new() && !self.entry().is_large() && self.entry().is_empty_collection()
    }

    #[inline]
    pub fn entry(&self) -> &Entry {
        match self.lookup.position {
            Some(position) => &self.context.table.entries[position],
            None => self.new_entry.as_ref().expect("a new key has an entry"),
        }
    }

    #[inline]
    fn entry_mut(&mut self) -> &mut Entry {
        match self.lookup.position {
            Some(position) => &mut self.context.table.entries[position],
            None => self.new_entry.as_mut().expect("a new key has an entry"),
        }
    }

    #[inline]
    fn push_undo(&mut self, undo: Undo) {
        self.context.table.push_undo(self.lookup.key_hash, self.lookup.key, undo);
    }

    /// Returns the entry for a change that the caller must also log. An inline value is copied
    /// for committed reads first; for a large value the caller uses `record_undo`.
    #[inline]
    pub fn begin_change(&mut self) -> &mut Entry {
        if !self.has_pre_image && !self.entry().is_large() {
            self.has_pre_image = true;
            self.push_undo(Undo::PreImage(Some(self.entry().clone())));
        }
        self.entry_mut()
    }

    /// Records how to revert a change, if the value is large.
    #[inline]
    pub fn record_undo(&mut self, create_undo: impl FnOnce(&Entry) -> Undo) {
        if !self.has_pre_image && self.entry().is_large() {
            self.push_undo(create_undo(self.entry()));
        }
    }

    /// Appends the effects of a change, unless the key is new.
    #[inline]
    pub fn log(&mut self, encode: impl FnOnce(&mut EffectEncoder<'_>)) {
        if !self.is_new() {
            encode(&mut self.context.create_encoder(self.lookup.key_hash, self.lookup.key));
        }
    }

    pub fn has_logged(&self) -> bool {
        self.context.effects.len() != self.old_effects_length
    }

    pub fn set_deadline(&mut self, deadline_ms: Option<u64>) {
        self.push_undo(Undo::Deadline(self.entry().deadline_ms()));
        self.entry_mut().set_deadline(deadline_ms);
        self.log(|encoder| encoder.set_deadline(deadline_ms));
    }

    /// Logs the removal of a member.
    pub fn log_removal(&mut self, member: &[u8]) {
        if self.entry().is_partial() {
            assert!(
                !self.entry().is_empty_collection(),
                "a partial key lost its last known member"
            );
            self.context.table.mark_member_absent(self.lookup.key_hash, self.lookup.key, member);
        }
        self.log(|encoder| encoder.remove_member(member));
    }
}

impl Drop for KeyWriter<'_> {
    fn drop(&mut self) {
        let Some(position) = self.lookup.position else {
            if let Some(entry) = self.new_entry.take().filter(|entry| !entry.is_empty_collection())
            {
                self.context.replace_key(self.lookup, Some(entry));
            }
            return;
        };
        if !self.has_logged() {
            return;
        }
        self.context.table.account_for_edit(self.lookup.key_hash, position, self.old_footprint);
        if self.entry().is_empty_collection() && self.entry().is_resident() {
            self.context.effects.truncate(self.old_effects_length);
            self.context.replace_key(self.lookup, None);
            self.context.record_event(KeyEvent::Emptied, self.lookup.key);
        }
    }
}
