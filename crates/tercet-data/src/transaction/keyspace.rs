//! Writes to whole keys and strings, and operations on all keys of the slot.

use super::key_writer::KeyWriter;
use super::{ExpiryUpdate, Result, Transaction};
use crate::effect::{self, EffectEncoder, Opcode};
use crate::entry::Entry;
use crate::table::has_passed;
use crate::table::scans::CURSOR_SUFFIX_MASK;
use crate::table::versions::Undo;
use crate::value::{LargeValue, MAX_PACKED_BYTES, ValueView, string};
use crate::{MissingNames, ValueType};

/// The least number of names that a scan reads from storage at once.
const SCAN_READ_COUNT: usize = 128;

type NamesResult<T> = std::result::Result<T, MissingNames>;

impl Transaction<'_> {
    /// Replaces a key of any type. Only `ExpiryUpdate::Keep` needs the key to be resident.
    pub fn set_string(&mut self, key: &[u8], value: &[u8], expiry: ExpiryUpdate) -> Result<()> {
        let lookup = if expiry == ExpiryUpdate::Keep {
            self.find_resident_key(key)?
        } else {
            self.find_live_key(key)
        };
        let deadline_ms = expiry.resolve(|| self.get_entry(lookup)?.deadline_ms());
        self.borrow_context()
            .replace_key(lookup, Some(string::create_entry(key, value, deadline_ms)));
        Ok(())
    }

    /// Writes `bytes` at `offset`, creating the string and padding it with zeros as needed, and
    /// returns its length. The result must not exceed [`crate::MAX_STRING_BYTES`].
    pub fn set_range(&mut self, key: &[u8], offset: usize, bytes: &[u8]) -> Result<usize> {
        assert!(
            offset <= string::MAX_STRING_BYTES,
            "offset {offset} exceeds the maximum string length"
        );
        // Creating the string first keeps the padding out of the log.
        if !self.contains_key(key)? {
            self.set_string(key, &[], ExpiryUpdate::Clear)?;
        }
        let mut writer = self.open_writer(key, ValueType::String)?;
        let old_length = string::view(writer.entry(), &[]).len();
        writer.record_undo(|_| {
            if offset >= old_length { Undo::Append { old_length } } else { Undo::Unavailable }
        });
        writer.log(|encoder| encoder.append(Opcode::SetRange, None, &[offset as u64], bytes));
        Ok(string::set_range(writer.begin_change(), offset, bytes))
    }

    /// Applies `delta` to a stream, which is created if absent. Panics if `delta` does not apply.
    pub fn apply_stream_delta(&mut self, key: &[u8], delta: &[u8]) -> Result<()> {
        let mut writer = self.open_writer(key, ValueType::Stream)?;
        writer.record_undo(|entry| match entry.view(&[]) {
            // Copying the trees of a consumer group or a producer would cost more than the command.
            ValueView::Stream(stream)
                if stream.heap_bytes() <= MAX_PACKED_BYTES
                    && stream.get_groups().is_empty()
                    && stream.get_deduplication().is_none() =>
            {
                Undo::PreImage(Some(entry.clone()))
            }
            _ => Undo::Unavailable,
        });
        writer.log(|encoder| encoder.append(Opcode::UpdateStream, None, &[], delta));
        let Some(LargeValue::Stream(stream)) = writer.begin_change().as_large_mut() else {
            unreachable!("value is not a stream");
        };
        stream.apply_delta(delta).expect("the command validated the delta");
        Ok(())
    }

    /// Returns whether the key existed.
    pub fn delete(&mut self, key: &[u8]) -> Result<bool> {
        let lookup = self.find_resident_key(key)?;
        if lookup.position.is_some() {
            self.borrow_context().replace_key(lookup, None);
        }
        Ok(lookup.position.is_some())
    }

    /// Returns whether the key existed. A deadline that is not in the future deletes it.
    pub fn set_deadline(&mut self, key: &[u8], deadline_ms: Option<u64>) -> Result<bool> {
        if deadline_ms.is_some_and(|deadline_ms| deadline_ms <= self.now_ms) {
            return self.delete(key);
        }
        let lookup = self.find_resident_key(key)?;
        let Some(entry) = self.get_entry(lookup) else { return Ok(false) };
        let value_type = entry.value_type();
        if entry.deadline_ms().or(deadline_ms).is_some() {
            KeyWriter::new(self.borrow_context(), lookup, value_type).set_deadline(deadline_ms);
        }
        Ok(true)
    }

    /// Overwrites `destination` with the value and deadline of `source`, if that exists.
    pub fn copy(&mut self, source: &[u8], destination: &[u8]) -> Result<bool> {
        self.transfer_value(source, destination, false)
    }

    /// Like [`Self::copy`], and deletes `source`.
    pub fn rename(&mut self, source: &[u8], destination: &[u8]) -> Result<bool> {
        self.transfer_value(source, destination, true)
    }

    fn transfer_value(&mut self, source: &[u8], destination: &[u8], is_move: bool) -> Result<bool> {
        self.prepare_access(ValueType::Hash);
        let lookup = self.find_resident_key(source)?;
        let Some(entry) = self.get_entry(lookup).filter(|_| source != destination) else {
            return Ok(lookup.position.is_some());
        };
        assert!(entry.is_resident(), "a partial key cannot be copied or renamed");
        let entry = if is_move && entry.is_large() {
            // The value moves without being copied, so `source` keeps no pre-image.
            EffectEncoder::new(self.effects, lookup.key_hash, source).delete_key();
            self.table.push_undo(lookup.key_hash, source, Undo::Unavailable);
            self.table.replace_entry(lookup.key_hash, source, lookup.position, None)
        } else {
            let entry = entry.clone();
            if is_move {
                self.borrow_context().replace_key(lookup, None);
            }
            Some(entry)
        };
        let entry = entry.map(|entry| entry.rename(destination));
        let lookup = self.find_live_key(destination);
        self.borrow_context().replace_key(lookup, entry);
        Ok(true)
    }

    /// Deletes all keys of the slot, resident or not.
    pub fn clear(&mut self) {
        self.table.clear();
        self.table.versions.push_clear();
        effect::encode_clear(self.effects);
    }

    /// Expires about `limit` keys and hash fields, in time proportional to
    /// `limit`. Returns the number of expired keys. Work can remain even if that is 0: see
    /// [`crate::SlotTable::next_expiry_ms`].
    pub fn expire_due(&mut self, limit: usize) -> usize {
        let old_count = self.expired_key_count;
        let keys = self.table.take_due_keys(self.now_ms, limit);
        for key in &keys {
            let lookup = self.find_key(key);
            match self.get_entry(lookup).map(Entry::deadline_ms) {
                Some(deadline_ms) if has_passed(deadline_ms, self.now_ms) => {
                    self.expire_key(lookup)
                }
                Some(_)
                    if self
                        .get_entry(lookup)
                        .is_some_and(|entry| self.can_expire_fields(entry)) =>
                {
                    self.expire_fields(lookup, limit.div_ceil(keys.len()));
                    self.table.schedule_expiry(lookup.key_hash, key);
                }
                _ => {}
            }
        }
        self.expired_key_count - old_count
    }

    /// The number of keys of the latest version that have not expired. `None` if this call expired
    /// about `expiry_limit` keys instead, and must be repeated.
    pub fn count_keys(&mut self, expiry_limit: usize) -> NamesResult<Option<usize>> {
        if self.table.has_due_entries(self.now_ms) {
            self.expire_due(expiry_limit);
            if self.table.has_due_entries(self.now_ms) {
                return Ok(None);
            }
        }
        if let Some(range) = self.table.unloaded_ranges().first() {
            return Err(MissingNames::Range(range.clone()));
        }
        let missing =
            self.table.find_large_key().or_else(|| self.table.find_due_names(self.now_ms));
        let missing = missing.or_else(|| self.table.find_undecided_hash(0, self.now_ms));
        missing.map_or(Ok(Some(self.table.key_count())), Err)
    }

    /// Visits at most about `count` keys of the latest version, in hash order from `cursor` on.
    /// Returns the next cursor, which has [`crate::CURSOR_BITS`] leading bits, or 0 at the end.
    pub fn scan(
        &mut self,
        cursor: u64,
        count: usize,
        visit: impl FnMut(&[u8], ValueType),
    ) -> NamesResult<u64> {
        self.scan_names(cursor, count, count.max(SCAN_READ_COUNT), visit)
    }

    fn scan_names(
        &mut self,
        cursor: u64,
        count: usize,
        read_count: usize,
        mut visit: impl FnMut(&[u8], ValueType),
    ) -> NamesResult<u64> {
        // The scan stops before the first missing name.
        let mut end = None;
        let missing = self.table.find_missing_names(cursor, read_count).into_iter();
        let missing = missing.chain(self.table.find_undecided_hash(cursor, self.now_ms));
        if let Some(missing) = missing.min_by_key(|missing| *missing.hash_range().start()) {
            end = Some(missing.hash_range().start() & !CURSOR_SUFFIX_MASK);
            if end <= Some(cursor) {
                return Err(missing);
            }
        }
        let (hasher, mut due_keys) = (self.table.hasher(), Vec::new());
        // The index cannot tell on which side of such a bound a key is.
        let is_bound_inexact = end.is_some() || cursor << u16::BITS != 0;
        let is_in_range = |key_hash| key_hash >= cursor && end.is_none_or(|end| key_hash < end);
        let entries = &self.table.entries;
        let next_cursor = entries.scan_aligned(cursor, count, CURSOR_SUFFIX_MASK, |entry, _| {
            if is_bound_inexact && !is_in_range(hasher.hash_key(entry.key())) {
                return;
            }
            if has_passed(entry.deadline_ms(), self.now_ms)
                || has_passed(entry.earliest_field_deadline_ms(), self.now_ms)
            {
                due_keys.push(entry.key().to_vec());
            } else {
                visit(entry.key(), entry.value_type());
            }
        });
        for key in due_keys {
            let lookup = self.find_live_key(&key);
            if let Some(entry) = self.get_entry(lookup) {
                visit(&key, entry.value_type());
            }
        }
        Ok(end.filter(|&end| next_cursor == 0 || end < next_cursor).unwrap_or(next_cursor))
    }

    /// Selects a key of the latest version. After an error, repeat the call with the same `random`.
    pub fn get_random_key(&mut self, mut random: u64) -> NamesResult<Option<Vec<u8>>> {
        if !self.table.has_all_names() || self.table.find_undecided_hash(0, self.now_ms).is_some() {
            let later_key = self.find_next_key(random & !CURSOR_SUFFIX_MASK)?;
            return if later_key.is_some() { Ok(later_key) } else { self.find_next_key(0) };
        }
        while let Some(entry) = self.table.entries.get_random(random) {
            let key = entry.key().to_vec();
            if self.find_live_key(&key).position.is_some() {
                return Ok(Some(key));
            }
            random = random.wrapping_add(1);
        }
        Ok(None)
    }

    fn find_next_key(&mut self, mut cursor: u64) -> NamesResult<Option<Vec<u8>>> {
        let mut next_key = None;
        loop {
            cursor = self.scan_names(cursor, 1, 1, |key, _| next_key = Some(key.to_vec()))?;
            if next_key.is_some() || cursor == 0 {
                return Ok(next_key);
            }
        }
    }
}
