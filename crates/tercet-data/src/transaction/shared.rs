//! Transactions that only read, so that several threads can use one table at once.

use std::ops::{Deref, DerefMut};

use super::Transaction;
use crate::access_time::AccessTime;
use crate::table::has_passed;
use crate::{Residency, SlotTable, ValueType};

pub(super) enum TableAccess<'a> {
    Exclusive(&'a mut SlotTable),
    Shared(&'a SlotTable),
}

impl Deref for TableAccess<'_> {
    type Target = SlotTable;

    #[inline]
    fn deref(&self) -> &SlotTable {
        match self {
            Self::Exclusive(table) => table,
            Self::Shared(table) => table,
        }
    }
}

impl DerefMut for TableAccess<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut SlotTable {
        match self {
            Self::Exclusive(table) => table,
            Self::Shared(_) => panic!("a shared transaction cannot change its table"),
        }
    }
}

impl SlotTable {
    /// Whether a read of `key` would change nothing: it is resident, has nothing to expire, and its
    /// use in this second is recorded. A JSON document's uncommitted changes are reverted in place.
    #[inline]
    pub fn can_read_shared(&self, key: &[u8], now_ms: u64) -> bool {
        let key_hash = self.hasher().hash_key(key);
        let position = self.find(key_hash, key);
        self.get_residency_at(key_hash, key, position) == Residency::Resident
            && position.map(|position| &self.entries[position]).is_none_or(|entry| {
                entry.is_referenced()
                    && entry.access_time() == AccessTime::new(now_ms, 0)
                    && (entry.value_type() != ValueType::Json || !self.has_uncommitted_writes())
                    && !has_passed(entry.deadline_ms(), now_ms)
                    && !has_passed(entry.earliest_field_deadline_ms(), now_ms)
            })
    }

    /// Like [`Self::begin`], for reads. It records no use of a key, and panics if it would have to
    /// change anything else: see [`Self::can_read_shared`].
    #[inline]
    pub fn begin_shared<'a>(&'a self, now_ms: u64, effects: &'a mut Vec<u8>) -> Transaction<'a> {
        Transaction::with_access(TableAccess::Shared(self), now_ms, effects)
    }
}
