//! A key, its deadline and its value in one allocation.

use tercet_prefetch::PrefetchQueue;

use crate::access_time::AccessTime;
use crate::hash_index::Item;
use crate::thin_bytes::ThinBytes;
use crate::value::{LargeValue, ValueType};
use crate::varint;
use tercet_buffer::Buffer;

const TYPE_MASK: u8 = 0x07;
const HAS_DEADLINE: u8 = 0x08;
/// The payload is the address of an owned `Box<LargeValue>`.
const IS_LARGE: u8 = 0x10;
/// The value is only in storage. The payload is one byte if the name is retained, or else empty.
const IS_EVICTED: u8 = 0x20;
/// The value is still loading, and holds only the members that were fetched or written.
const IS_PARTIAL: u8 = 0x40;
/// The reference bit of CLOCK eviction.
const IS_REFERENCED: u8 = 0x80;
const DEADLINE_OFFSET: usize = 1 + size_of::<AccessTime>();
const DEADLINE_BYTES: usize = size_of::<u64>();
/// The header, the allocation's rounding and the bucket of an entry without a value.
const NAME_OVERHEAD_BYTES: usize = 30;
/// A value must be this many times larger than its name for the name to be retained.
const RETAINED_NAME_RATIO: usize = 256;
/// Fetching a smaller value costs about as much as fetching any other.
const MIN_COSTLY_BYTES: usize = 256 << 10;

/// Layout: `flags: u8 | access time | deadline: u64 (optional) | length-prefixed key | payload`.
pub(crate) struct Entry(ThinBytes);

pub(crate) enum Payload<'a> {
    /// A string or a packed collection.
    Inline(&'a [u8]),
    Large(&'a LargeValue),
}

impl Entry {
    #[inline]
    pub fn new(
        key: &[u8],
        value_type: ValueType,
        deadline_ms: Option<u64>,
        payload: &[u8],
    ) -> Self {
        let mut header = [0; DEADLINE_OFFSET + DEADLINE_BYTES + varint::MAX_ENCODED_LEN];
        header[0] = value_type as u8;
        let mut length = DEADLINE_OFFSET;
        if let Some(deadline_ms) = deadline_ms {
            header[0] |= HAS_DEADLINE;
            header[length..][..DEADLINE_BYTES].copy_from_slice(&deadline_ms.to_le_bytes());
            length += DEADLINE_BYTES;
        }
        length += varint::write(&mut header[length..], key.len());
        Self(ThinBytes::from_parts(&[&header[..length], key, payload], 0))
    }

    #[inline(always)]
    fn has_flag(&self, flag: u8) -> bool {
        self.0[0] & flag != 0
    }

    /// Writes only on a change, so that reading a hot key does not dirty its cache line.
    #[inline]
    fn set_flag(&mut self, flag: u8, is_set: bool) {
        if self.has_flag(flag) != is_set {
            self.0[0] ^= flag;
        }
    }

    #[inline]
    fn key_offset(&self) -> usize {
        DEADLINE_OFFSET + if self.has_flag(HAS_DEADLINE) { DEADLINE_BYTES } else { 0 }
    }

    #[inline(always)]
    fn split_key_and_payload(&self) -> (&[u8], &[u8]) {
        let mut rest = &self.0[self.key_offset()..];
        (varint::read_bytes(&mut rest).expect("entry contains its key"), rest)
    }

    #[inline]
    fn payload_offset(&self) -> usize {
        self.0.len() - self.bytes().len()
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        self.split_key_and_payload().0
    }

    #[inline]
    pub fn value_type(&self) -> ValueType {
        ValueType::ALL[usize::from(self.0[0] & TYPE_MASK)]
    }

    #[inline]
    pub fn deadline_ms(&self) -> Option<u64> {
        let bytes =
            self.0[DEADLINE_OFFSET..].first_chunk().filter(|_| self.has_flag(HAS_DEADLINE))?;
        Some(u64::from_le_bytes(*bytes))
    }

    pub fn set_deadline(&mut self, deadline_ms: Option<u64>) {
        let encoded = deadline_ms.map(u64::to_le_bytes);
        let encoded = encoded.as_slice().as_flattened();
        if self.has_flag(HAS_DEADLINE) == deadline_ms.is_some() {
            self.0[DEADLINE_OFFSET..][..encoded.len()].copy_from_slice(encoded);
        } else {
            let parts = [&self.0[..DEADLINE_OFFSET], encoded, &self.0[self.key_offset()..]];
            self.0.assign(ThinBytes::from_parts(&parts, 0));
            self.0[0] ^= HAS_DEADLINE;
        }
    }

    #[inline]
    pub fn access_time(&self) -> AccessTime {
        AccessTime(*self.0[1..].first_chunk().expect("entry contains its access time"))
    }

    /// Writes at most once per second, like [`Self::set_flag`] only on a change.
    #[inline]
    pub fn set_access_time(&mut self, time: AccessTime) {
        if self.access_time() != time {
            self.0[1..DEADLINE_OFFSET].copy_from_slice(&time.0);
        }
    }

    /// Most keys that are fetched or created are not used again soon, so only a second access
    /// delays their eviction (journal/data-eviction.md). A very large value is too costly to lose.
    #[inline]
    pub fn record_access(&mut self, now_ms: u64) {
        let is_costly = || self.memory_bytes() >= MIN_COSTLY_BYTES;
        self.set_referenced(self.access_time() != AccessTime::UNKNOWN || is_costly());
        self.set_access_time(AccessTime::new(now_ms, 0));
    }

    #[inline(always)]
    fn get_large_address(&self) -> Option<*mut LargeValue> {
        self.is_large().then(|| {
            let bytes = *self.0.last_chunk().expect("payload is an address");
            std::ptr::with_exposed_provenance_mut(usize::from_ne_bytes(bytes))
        })
    }

    #[inline]
    pub fn is_large(&self) -> bool {
        self.has_flag(IS_LARGE)
    }

    #[inline]
    pub fn as_large(&self) -> Option<&LargeValue> {
        // SAFETY: `IS_LARGE` is set only together with the address of a box that `self` owns,
        // and the `Buffer` methods refuse to modify such a payload.
        self.get_large_address().map(|address| unsafe { &*address })
    }

    #[inline]
    pub fn as_large_mut(&mut self) -> Option<&mut LargeValue> {
        // SAFETY: as in `as_large`, and `self` is borrowed exclusively.
        self.get_large_address().map(|address| unsafe { &mut *address })
    }

    #[inline]
    pub fn payload(&self) -> Payload<'_> {
        self.as_large().map_or_else(|| Payload::Inline(self.bytes()), Payload::Large)
    }

    /// Replaces an inline payload.
    pub fn set_large(&mut self, value: LargeValue) {
        self.set_length(size_of::<usize>());
        let address = Box::into_raw(Box::new(value)).expose_provenance();
        self.bytes_mut().copy_from_slice(&address.to_ne_bytes());
        self.set_flag(IS_LARGE, true);
    }

    /// Moves the value and the deadline to an entry for `key`.
    pub fn rename(mut self, key: &[u8]) -> Self {
        let payload = self.split_key_and_payload().1;
        let mut entry = Self::new(key, self.value_type(), self.deadline_ms(), payload);
        entry.set_flag(IS_LARGE, self.is_large());
        self.set_flag(IS_LARGE, false);
        entry
    }

    pub fn relocate(&mut self) {
        self.0.relocate();
    }

    /// An entry with the same key, type and deadline, and no value. `None` if there is no value,
    /// or if it has field deadlines, which decide whether the key exists.
    pub fn to_name(&self) -> Option<Self> {
        (self.is_resident() && self.earliest_field_deadline_ms().is_none())
            .then(|| self.create_name(self.is_name_retained()))
    }

    pub fn create_name(&self, is_retained: bool) -> Self {
        let payload: &[u8] = if is_retained { &[1] } else { &[] };
        let mut entry = Self::new(self.key(), self.value_type(), self.deadline_ms(), payload);
        entry.set_flag(IS_EVICTED, true);
        entry
    }

    /// Whether the name stays in memory after the value is evicted. Reading it from storage would
    /// read the value too.
    pub fn is_name_retained(&self) -> bool {
        if self.has_flag(IS_EVICTED) {
            return !self.bytes().is_empty();
        }
        self.memory_bytes() / RETAINED_NAME_RATIO >= NAME_OVERHEAD_BYTES + self.key().len()
            && self.earliest_field_deadline_ms().is_none()
    }

    #[inline]
    pub fn is_resident(&self) -> bool {
        !self.has_flag(IS_EVICTED | IS_PARTIAL)
    }

    #[inline]
    pub fn is_partial(&self) -> bool {
        self.has_flag(IS_PARTIAL)
    }

    pub fn mark_partial(&mut self) {
        self.set_flag(IS_PARTIAL, true);
    }

    pub fn is_referenced(&self) -> bool {
        self.has_flag(IS_REFERENCED)
    }

    #[inline]
    pub fn set_referenced(&mut self, is_referenced: bool) {
        self.set_flag(IS_REFERENCED, is_referenced);
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.0.allocated_bytes() + self.as_large().map_or(0, LargeValue::memory_bytes)
    }

    #[inline]
    pub fn prefetch_contents(&self) {
        self.0.prefetch_contents();
    }

    #[inline]
    pub fn queue_contents(&self, queue: &mut PrefetchQueue) {
        self.0.queue_contents(queue);
    }

    /// Queues what dropping the entry reads.
    #[inline]
    pub fn queue_flags(&self, queue: &mut PrefetchQueue) {
        self.0.queue_prefix(1, queue);
    }
}

/// The inline payload. Every method panics if the value is large.
impl Buffer for Entry {
    #[inline(always)]
    fn bytes(&self) -> &[u8] {
        assert!(!self.is_large(), "payload is not inline");
        self.split_key_and_payload().1
    }

    #[inline]
    fn bytes_mut(&mut self) -> &mut [u8] {
        let offset = self.payload_offset();
        &mut self.0[offset..]
    }

    fn set_length(&mut self, length: usize) {
        self.0.resize(self.payload_offset() + length);
    }
}

impl Clone for Entry {
    fn clone(&self) -> Self {
        let mut copy = Self(self.0.clone());
        if let Some(value) = self.as_large() {
            copy.set_flag(IS_LARGE, false);
            copy.set_large(value.clone());
        }
        copy
    }
}

impl Drop for Entry {
    #[inline]
    fn drop(&mut self) {
        if let Some(address) = self.get_large_address() {
            // SAFETY: the address is from `Box::into_raw` in `set_large`, and has one owner.
            drop(unsafe { Box::from_raw(address) });
        }
    }
}

impl Item for Entry {
    #[inline]
    fn tag(&self) -> u16 {
        self.0.tag()
    }

    #[inline]
    fn set_tag(&mut self, tag: u16) {
        self.0.set_tag(tag);
    }

    #[inline]
    fn prefetch_key(&self) {
        self.0.prefetch_key();
    }
}
