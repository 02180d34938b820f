//! The only way for commands to read or change a slot table.

mod foreign_effects;
mod json;
mod key_writer;
mod keyspace;
mod shared;
mod writers;

pub use writers::{HashWriter, ListWriter, SetWriter, SortedSetWriter};

use self::shared::TableAccess;
use crate::access_time::AccessTime;
use crate::effect::EffectEncoder;
use crate::entry::Entry;
use crate::hash_index::Position;
use crate::stream::Stream;
use crate::table::has_passed;
use crate::table::partial::has_live_member;
use crate::table::versions::{Undo, Version};
use crate::value::LargeValue;
use crate::{
    HashView, ListView, Residency, SetView, SlotTable, SortedSetView, ValueType, ValueView,
};

/// The most expired fields that a transaction deletes for accesses that cannot observe fields.
const MAX_INCIDENTAL_EXPIRY_COUNT: usize = 256;

/// A refused access, which changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    #[error("key holds another value type")]
    WrongType,
    /// The state is only in storage. This never means that the key is absent.
    #[error("key is not resident")]
    NotResident,
}

type Result<T> = std::result::Result<T, AccessError>;

/// What a write does to an existing deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpiryUpdate {
    Keep,
    Clear,
    /// Unix milliseconds.
    At(u64),
}

impl ExpiryUpdate {
    #[inline]
    fn resolve(self, get_old_deadline: impl FnOnce() -> Option<u64>) -> Option<u64> {
        match self {
            Self::Keep => get_old_deadline(),
            Self::Clear => None,
            // Effects encode "no deadline" as 0.
            Self::At(deadline_ms) => Some(deadline_ms.max(1)),
        }
    }
}

/// A change that the command which caused it cannot observe directly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyEvent {
    Expired,
    FieldsExpired,
    Created,
    /// A collection lost its last element and was deleted.
    Emptied,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyMetadata {
    pub value_type: ValueType,
    pub deadline_ms: Option<u64>,
    pub memory_bytes: usize,
}

/// A key and the result of looking it up, valid until a key is added or removed.
#[derive(Clone, Copy)]
struct Lookup<'a> {
    key: &'a [u8],
    key_hash: u64,
    position: Option<Position>,
}

type Events = Option<Vec<(KeyEvent, Vec<u8>)>>;

/// The parts of a transaction that a write changes.
struct WriteContext<'a> {
    table: &'a mut SlotTable,
    effects: &'a mut Vec<u8>,
    max_effects_len: usize,
    events: &'a mut Events,
    now_ms: u64,
}

impl WriteContext<'_> {
    #[inline]
    fn create_encoder<'a>(&'a mut self, key_hash: u64, key: &'a [u8]) -> EffectEncoder<'a> {
        EffectEncoder::new(self.effects, key_hash, key).with_limit(self.max_effects_len)
    }

    #[inline]
    fn record_event(&mut self, event: KeyEvent, key: &[u8]) {
        if let Some(events) = self.events {
            events.push((event, key.to_vec()));
        }
    }

    /// Replaces or deletes a key, with the effects and the undo record for that.
    #[inline]
    fn replace_key(
        &mut self,
        Lookup { key, key_hash, position }: Lookup<'_>,
        mut entry: Option<Entry>,
    ) {
        let mut encoder = self.create_encoder(key_hash, key);
        if let Some(entry) = &mut entry {
            encoder.put_entry(entry);
            entry.set_referenced(true);
            // An existing key's access time is carried over.
            if position.is_none() {
                entry.record_access(self.now_ms);
                if self.events.is_some() && !self.table.has_fingerprint(key_hash, key) {
                    self.record_event(KeyEvent::Created, key);
                }
            }
        } else {
            encoder.delete_key();
        }
        let is_unknown = position.is_none()
            && self.table.get_residency_at(key_hash, key, None) == Residency::Missing;
        let old_entry = self.table.replace_entry(key_hash, key, position, entry);
        // A partial entry is incomplete without the member state that the replacement discards.
        let is_unknown = is_unknown || old_entry.as_ref().is_some_and(Entry::is_partial);
        self.table.push_undo(
            key_hash,
            key,
            if is_unknown { Undo::NotResident } else { Undo::PreImage(old_entry) },
        );
    }
}

/// Reads and writes at one instant, whose effects become one log record.
///
/// Writes take effect at once and cannot be rolled back. Any access deletes a key whose deadline
/// has passed, so a read can produce effects too. Only an access to a hash's fields deletes all its
/// expired ones, and takes time in proportion to their number.
pub struct Transaction<'a> {
    table: TableAccess<'a>,
    effects: &'a mut Vec<u8>,
    max_effects_len: usize,
    events: Events,
    now_ms: u64,
    expired_key_count: usize,
    /// How many more expired fields an access may delete.
    field_expiry_budget: usize,
    hit_count: usize,
    miss_count: usize,
    missed_key: Option<Vec<u8>>,
    uses_committed_view: bool,
    allows_partial_keys: bool,
    records_accesses: bool,
}

macro_rules! define_typed_getters {
    ($($name:ident -> $variant:ident($view:ty),)*) => {$(
        #[inline]
        pub fn $name(&mut self, key: &[u8]) -> Result<Option<$view>> {
            self.prepare_access(ValueType::$variant);
            match self.read_value(key)? {
                Some(ValueView::$variant(view)) => Ok(Some(view)),
                Some(_) => Err(AccessError::WrongType),
                None => Ok(None),
            }
        }
    )*};
}

impl<'a> Transaction<'a> {
    #[inline]
    pub(crate) fn new(table: &'a mut SlotTable, now_ms: u64, effects: &'a mut Vec<u8>) -> Self {
        Self::with_access(TableAccess::Exclusive(table), now_ms, effects)
    }

    #[inline]
    fn with_access(table: TableAccess<'a>, now_ms: u64, effects: &'a mut Vec<u8>) -> Self {
        Self {
            table,
            effects,
            max_effects_len: usize::MAX,
            events: None,
            now_ms,
            expired_key_count: 0,
            field_expiry_budget: MAX_INCIDENTAL_EXPIRY_COUNT,
            hit_count: 0,
            miss_count: 0,
            missed_key: None,
            uses_committed_view: false,
            allows_partial_keys: false,
            records_accesses: true,
        }
    }

    #[inline]
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    #[inline]
    pub fn table(&self) -> &SlotTable {
        &self.table
    }

    /// For installing a key that a script fetches while it holds the slot.
    pub fn table_mut(&mut self) -> &mut SlotTable {
        &mut self.table
    }

    /// The effects buffer, including what it held before this transaction.
    pub fn effects(&self) -> &[u8] {
        self.effects
    }

    /// Omits further effects once the buffer is longer than `max_len`. Such a buffer is incomplete,
    /// so the caller must discard it and undo the writes.
    #[inline]
    pub fn limit_effects(&mut self, max_len: usize) {
        self.max_effects_len = max_len;
    }

    /// Makes reads of keys return their committed version. The transaction must not write, and
    /// [`SlotTable::can_read_committed`] must hold for every key that it reads. If lazy expiry
    /// produces effects, the reply must wait for their commit.
    #[inline]
    pub fn use_committed_view(&mut self) {
        self.uses_committed_view = true;
    }

    /// Permits access to [`Residency::Partial`] keys. A command may then only use such a key's
    /// type and deadline, delete it, and use the members for which
    /// [`SlotTable::is_member_resident`] holds. See also [`Self::check_removal`].
    pub fn allow_partial_keys(&mut self, is_allowed: bool) {
        self.allows_partial_keys = is_allowed;
    }

    /// Sets whether using a key resets its idle time and delays its eviction, as it does by default.
    #[inline]
    pub fn record_accesses(&mut self, is_enabled: bool) {
        self.records_accesses = is_enabled;
    }

    pub fn enable_events(&mut self) {
        self.events.get_or_insert_default();
    }

    /// The events and their keys since the last call. Empty without [`Self::enable_events`].
    pub fn take_events(&mut self) -> Vec<(KeyEvent, Vec<u8>)> {
        self.events.as_mut().map(std::mem::take).unwrap_or_default()
    }

    pub fn expired_key_count(&self) -> usize {
        self.expired_key_count
    }

    /// The number of reads that found their key.
    pub fn hit_count(&self) -> usize {
        self.hit_count
    }

    /// The number of reads whose key was absent.
    pub fn miss_count(&self) -> usize {
        self.miss_count
    }

    /// The key that caused the last [`AccessError::NotResident`], if a single key did.
    pub fn take_missed_key(&mut self) -> Option<Vec<u8>> {
        self.missed_key.take()
    }

    #[inline]
    fn borrow_context(&mut self) -> WriteContext<'_> {
        WriteContext {
            table: &mut self.table,
            effects: self.effects,
            max_effects_len: self.max_effects_len,
            events: &mut self.events,
            now_ms: self.now_ms,
        }
    }

    #[inline]
    fn find_key<'k>(&self, key: &'k [u8]) -> Lookup<'k> {
        let key_hash = self.table.hasher().hash_key(key);
        Lookup { key, key_hash, position: self.table.find(key_hash, key) }
    }

    /// Must precede an access to the contents of a value of `value_type`.
    #[inline]
    fn prepare_access(&mut self, value_type: ValueType) {
        if value_type == ValueType::Hash {
            self.field_expiry_budget = usize::MAX;
        }
    }

    /// Finds `key` after expiring it or its fields. Expiry is decided on the latest version.
    #[inline]
    fn find_live_key<'k>(&mut self, key: &'k [u8]) -> Lookup<'k> {
        let lookup = self.find_key(key);
        let Some(position) = lookup.position else { return lookup };
        if let (true, TableAccess::Exclusive(table)) = (self.records_accesses, &mut self.table) {
            table.entries[position].record_access(self.now_ms);
        }
        let entry = &self.table.entries[position];
        if has_passed(entry.deadline_ms(), self.now_ms) {
            self.expire_key(lookup);
        } else if self.can_expire_fields(entry) {
            self.field_expiry_budget -= self.expire_fields(lookup, self.field_expiry_budget);
        } else {
            return lookup;
        }
        self.find_key(key)
    }

    #[inline]
    fn can_expire_fields(&self, entry: &Entry) -> bool {
        has_passed(entry.earliest_field_deadline_ms(), self.now_ms)
            && (entry.is_resident() || self.has_live_field(entry))
    }

    /// `entry` is a hash that is partial or has field deadlines.
    fn has_live_field(&self, entry: &Entry) -> bool {
        matches!(entry.as_large(), Some(LargeValue::Map(map))
            if map.count_expired_fields(self.now_ms) < map.len())
    }

    #[cold]
    fn expire_key(&mut self, lookup: Lookup<'_>) {
        self.expired_key_count += 1;
        let mut context = self.borrow_context();
        context.replace_key(lookup, None);
        context.record_event(KeyEvent::Expired, lookup.key);
    }

    #[inline]
    fn find_resident_key<'k>(&mut self, key: &'k [u8]) -> Result<Lookup<'k>> {
        let lookup = self.find_live_key(key);
        match self.table.get_residency_at(lookup.key_hash, key, lookup.position) {
            Residency::Resident => Ok(lookup),
            Residency::Partial if self.allows_partial_keys => {
                // Only a live field proves that a hash exists: the unfetched ones may have expired.
                let may_have_expired = |entry: &Entry| {
                    entry.value_type() == ValueType::Hash && !self.has_live_field(entry)
                };
                if self.get_entry(lookup).is_some_and(may_have_expired) {
                    return Err(self.request_sample(lookup));
                }
                Ok(lookup)
            }
            _ => Err(self.record_miss(key)),
        }
    }

    #[cold]
    fn record_miss(&mut self, key: &[u8]) -> AccessError {
        self.missed_key = Some(key.to_vec());
        AccessError::NotResident
    }

    #[cold]
    fn request_sample(&mut self, lookup: Lookup<'_>) -> AccessError {
        self.table.request_sample(lookup.key_hash, lookup.key);
        self.record_miss(lookup.key)
    }

    /// Must precede the removal of `members` by a command that permits partial keys.
    #[inline]
    pub fn check_removal(&mut self, key: &[u8], members: &[&[u8]]) -> Result<()> {
        if !self.allows_partial_keys {
            return Ok(());
        }
        let lookup = self.find_resident_key(key)?;
        let may_become_empty = |entry: &Entry| {
            entry.is_partial()
                && members.iter().any(|member| entry.contains_member(member))
                && !has_live_member(entry, self.now_ms, |other| !members.contains(&other))
        };
        if self.get_entry(lookup).is_some_and(may_become_empty) {
            return Err(self.request_sample(lookup));
        }
        Ok(())
    }

    #[inline]
    fn get_entry(&self, lookup: Lookup<'_>) -> Option<&Entry> {
        lookup.position.map(|position| &self.table.entries[position])
    }

    /// The version of a key that this transaction's view selects.
    #[inline]
    fn select_version(&self, lookup: Lookup<'_>) -> Option<Version<'_>> {
        if self.uses_committed_view
            && self.table.has_uncommitted_writes()
            && let Some(history) = self.table.versions.find(lookup.key_hash, lookup.key)
            && let Some(version) = history.get_committed(|| self.get_entry(lookup), self.now_ms)
        {
            return version;
        }
        self.get_entry(lookup).map(Version::from_entry)
    }

    #[inline]
    fn find_key_to_read<'k>(&mut self, key: &'k [u8]) -> Result<Lookup<'k>> {
        let lookup = self.find_resident_key(key)?;
        self.hit_count += usize::from(lookup.position.is_some());
        self.miss_count += usize::from(lookup.position.is_none());
        Ok(lookup)
    }

    #[inline]
    fn read_version(&mut self, key: &[u8]) -> Result<Option<Version<'_>>> {
        let lookup = self.find_key_to_read(key)?;
        Ok(self.select_version(lookup))
    }

    #[inline]
    fn read_value(&mut self, key: &[u8]) -> Result<Option<ValueView<'_>>> {
        Ok(self.read_version(key)?.map(|version| version.entry.view(version.undo_log)))
    }

    #[inline]
    pub fn get_value(&mut self, key: &[u8]) -> Result<Option<ValueView<'_>>> {
        self.prepare_access(ValueType::Hash);
        self.read_value(key)
    }

    /// Borrows several values at once. A hash among them may still have expired fields.
    pub fn get_values<'k>(
        &mut self,
        keys: impl IntoIterator<Item = &'k [u8]> + Clone,
    ) -> Result<Vec<Option<ValueView<'_>>>> {
        for key in keys.clone() {
            self.find_key_to_read(key)?;
        }
        let versions = keys.into_iter().map(|key| self.select_version(self.find_key(key)));
        Ok(versions
            .map(|version| version.map(|version| version.entry.view(version.undo_log)))
            .collect())
    }

    define_typed_getters! {
        get_string -> String(&[u8]),
        get_hash -> Hash(HashView<'_>),
        get_list -> List(ListView<'_>),
        get_set -> Set(SetView<'_>),
        get_sorted_set -> SortedSet(SortedSetView<'_>),
        get_stream -> Stream(&Stream),
    }

    pub fn contains_key(&mut self, key: &[u8]) -> Result<bool> {
        Ok(self.read_version(key)?.is_some())
    }

    /// Applies the passed deadlines of `key`. Returns false if too little of it is resident for that.
    pub fn try_expire_key(&mut self, key: &[u8]) -> bool {
        let lookup = self.find_live_key(key);
        match self.table.get_residency_at(lookup.key_hash, key, lookup.position) {
            Residency::Resident => true,
            Residency::Partial => (self.get_entry(lookup))
                .is_some_and(|entry| !has_passed(entry.earliest_field_deadline_ms(), self.now_ms)),
            Residency::Missing => false,
        }
    }

    pub fn get_metadata(&mut self, key: &[u8]) -> Result<Option<KeyMetadata>> {
        Ok(self.read_version(key)?.map(|version| KeyMetadata {
            value_type: version.entry.value_type(),
            deadline_ms: version.deadline_ms(),
            memory_bytes: size_of::<Entry>() + version.entry.memory_bytes(),
        }))
    }

    pub fn get_idle_seconds(&mut self, key: &[u8]) -> Result<Option<u64>> {
        let lookup = self.find_key_to_read(key)?;
        let time = self.select_version(lookup).map(|version| {
            match self.get_entry(lookup).unwrap_or(version.entry).access_time() {
                AccessTime::UNKNOWN => self.table.load_time,
                time => time,
            }
        });
        Ok(time.map(|time| time.get_idle_seconds(self.now_ms)))
    }

    pub fn set_idle_seconds(&mut self, key: &[u8], idle_seconds: u64) {
        if let Some(position) = self.find_key(key).position {
            let time = AccessTime::new(self.now_ms, idle_seconds);
            self.table.entries[position].set_access_time(time);
        }
    }

    /// The name that `OBJECT ENCODING` reports.
    pub fn get_encoding(&mut self, key: &[u8]) -> Result<Option<&'static str>> {
        Ok(self.read_version(key)?.map(|version| version.entry.get_encoding_name(version.undo_log)))
    }
}
