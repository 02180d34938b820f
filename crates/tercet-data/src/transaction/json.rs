//! Reads and writes of JSON documents.

use tercet_json::{Delta, DeltaList, Draft, PackedValue};

use super::shared::TableAccess;
use super::{AccessError, Result, Transaction};
use crate::ValueType;
use crate::effect::Opcode;
use crate::table::Footprint;
use crate::table::versions::Undo;
use crate::value::json::{self, JsonView};

impl Transaction<'_> {
    /// Calls `read` with the document `key`. Whatever it does to the draft is discarded.
    pub fn read_json<R>(&mut self, key: &[u8], read: impl FnOnce(&mut Draft) -> R) -> Result<R> {
        let lookup = self.find_key_to_read(key)?;
        let Some(version) = self.select_version(lookup) else {
            return Ok(read(&mut Draft::from_value(None)));
        };
        if version.entry.value_type() != ValueType::Json {
            return Err(AccessError::WrongType);
        }
        let undo_count = version.undo_log.len();
        let is_latest = |&position: &_| std::ptr::eq(version.entry, &self.table.entries[position]);
        let is_shared = matches!(self.table, TableAccess::Shared(_)) && undo_count == 0;
        let Some(position) = lookup.position.filter(|position| !is_shared && is_latest(position))
        else {
            let root = JsonView::new(version.entry, &[]).get_latest();
            return Ok(read(&mut Draft::from_value(Some(root))));
        };
        let table = &mut *self.table;
        let (entry, versions) = (&mut table.entries[position], &table.versions);
        let history = (undo_count > 0).then(|| versions.find(lookup.key_hash, key)).flatten();
        let undo_log = history.map_or(&[][..], |history| history.get_uncommitted());
        let (old_footprint, old_bytes) = (Footprint::measure(entry), entry.memory_bytes());
        let result = read(&mut json::create_draft(entry, undo_log));
        // The restored document can be divided into other chunks.
        if entry.memory_bytes() != old_bytes {
            self.table.account_for_edit(lookup.key_hash, position, old_footprint);
        }
        Ok(result)
    }

    /// Replaces a key of any type, and keeps its deadline.
    pub fn set_json(&mut self, key: &[u8], document: &PackedValue) -> Result<()> {
        self.replace_document(key, document.as_bytes())
    }

    fn replace_document(&mut self, key: &[u8], packed: &[u8]) -> Result<()> {
        let lookup = self.find_resident_key(key)?;
        let deadline_ms = self.get_entry(lookup).and_then(|entry| entry.deadline_ms());
        self.borrow_context()
            .replace_key(lookup, Some(json::create_entry(key, packed, deadline_ms)));
        Ok(())
    }

    /// Panics unless `deltas` were derived from the latest version of the document `key`.
    pub fn update_json(&mut self, key: &[u8], deltas: &DeltaList) -> Result<()> {
        let mut deltas = deltas.iter().peekable();
        if let Some(packed) = deltas.peek().and_then(|delta| Delta::get_new_root(delta)) {
            self.replace_document(key, packed)?;
            deltas.next();
        }
        if deltas.peek().is_none() {
            return Ok(());
        }
        let mut writer = self.open_writer(key, ValueType::Json)?;
        for delta in deltas {
            writer.log(|encoder| encoder.append(Opcode::UpdateJson, None, &[], delta));
            let undo = json::apply_delta(writer.begin_change(), delta);
            if let Some(undo) = undo.expect("the command derived the delta from the document") {
                writer.record_undo(|_| Undo::Json(undo));
            }
        }
        Ok(())
    }
}
