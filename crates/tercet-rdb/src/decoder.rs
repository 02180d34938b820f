//! Decoding of values.

use std::borrow::Cow;
use std::io::{ErrorKind, Read};

use crate::format::*;
use crate::packed::{
    decode_intset, decode_listpack, decode_signed, decode_ziplist, decode_zipmap, format_integer,
    parse_number,
};
use crate::{Bytes, HashField, RdbError, RdbValue, Result};

pub(crate) const MAX_STRING_BYTES: u64 = 512 << 20;
/// A 3-byte LZF back reference expands to at most 264 bytes.
const MAX_COMPRESSION_RATIO: u64 = 88;
/// The most memory reserved on the strength of a length whose bytes have not been read yet.
const MAX_RESERVED_BYTES: u64 = 64 << 10;

/// Decodes the payload of RESTORE, after verifying its version and checksum.
pub fn decode_payload(payload: &[u8]) -> Result<RdbValue<'static>> {
    decode_payload_within(payload, PayloadLimits::NONE)
}

/// How much larger than its payload a value may be.
#[derive(Clone, Copy, Debug)]
pub struct PayloadLimits {
    /// For compressed strings and streams' shared field names. Beyond it the error is `TooLarge`.
    pub expanded_bytes: u64,
    /// For those, and the overhead of each element. Beyond it the error is `OutOfMemory`.
    pub memory_bytes: u64,
}

impl PayloadLimits {
    pub const NONE: Self = Self { expanded_bytes: u64::MAX, memory_bytes: u64::MAX };
}

/// What a decoded element counts in [`PayloadLimits::memory_bytes`].
const ELEMENT_BYTES: u64 = 16;

pub fn decode_payload_within(payload: &[u8], limits: PayloadLimits) -> Result<RdbValue<'static>> {
    Decoder { budget: limits, ..verify_payload(payload)? }.read_typed_value()
}

/// Decodes a type byte and the value that follows it.
pub fn decode_value(input: &[u8]) -> Result<RdbValue<'static>> {
    Decoder::new(input).read_typed_value()
}

/// Decodes the payload of FUNCTION RESTORE to the source code of each library.
pub fn decode_library_payload(payload: &[u8]) -> Result<Vec<Vec<u8>>> {
    let (mut decoder, mut sources) = (verify_payload(payload)?, Vec::new());
    while let Some(&opcode) = decoder.input.split_off_first() {
        if opcode != FUNCTION_LIBRARY {
            return Err(RdbError::UnsupportedType(opcode));
        }
        sources.push(decoder.read_string()?.into());
    }
    Ok(sources)
}

fn verify_payload(payload: &[u8]) -> Result<Decoder<&[u8]>> {
    let (content, checksum) = payload.split_last_chunk().ok_or(RdbError::ChecksumMismatch)?;
    let (input, version) = content.split_last_chunk().ok_or(RdbError::ChecksumMismatch)?;
    check_version(u16::from_le_bytes(*version))?;
    if crc_fast::checksum(CHECKSUM_ALGORITHM, content) != u64::from_le_bytes(*checksum) {
        return Err(RdbError::ChecksumMismatch);
    }
    Ok(Decoder::new(input))
}

pub(crate) struct Decoder<R> {
    pub(crate) input: R,
    budget: PayloadLimits,
}

impl<R: Read> Decoder<R> {
    pub(crate) fn new(input: R) -> Self {
        Self { input, budget: PayloadLimits::NONE }
    }

    pub(crate) fn charge_expansion(&mut self, bytes: u64) -> Result<()> {
        let budget = &mut self.budget.expanded_bytes;
        *budget = budget.checked_sub(bytes).ok_or(RdbError::TooLarge)?;
        self.charge_memory(bytes)
    }

    fn charge_memory(&mut self, bytes: u64) -> Result<()> {
        let budget = &mut self.budget.memory_bytes;
        *budget = budget.checked_sub(bytes).ok_or(RdbError::OutOfMemory)?;
        Ok(())
    }

    /// Fails unless there is memory for the most elements that `packed` can have.
    pub(crate) fn check_packed_length(&self, packed: &[u8]) -> Result<()> {
        let max_bytes = packed.len() as u64 / 2 * ELEMENT_BYTES;
        (max_bytes <= self.budget.memory_bytes).then_some(()).ok_or(RdbError::OutOfMemory)
    }

    /// Reads a string in which `decode` finds elements.
    pub(crate) fn read_packed(
        &mut self,
        decode: fn(&[u8]) -> Result<Vec<Bytes<'static>>>,
    ) -> Result<Vec<Bytes<'static>>> {
        let packed = self.read_string()?;
        self.check_packed_length(&packed)?;
        let elements = decode(&packed)?;
        self.charge_memory(elements.len() as u64 * ELEMENT_BYTES).map(|()| elements)
    }

    fn read_typed_value(&mut self) -> Result<RdbValue<'static>> {
        let [type_byte] = self.read_array()?;
        self.read_value(type_byte)
    }

    pub(crate) fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        self.input.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    /// Reads Unix milliseconds. A negative value means that there is no time.
    pub(crate) fn read_time(&mut self) -> Result<Option<u64>> {
        Ok(i64::from_le_bytes(self.read_array()?).try_into().ok())
    }

    pub(crate) fn read_length(&mut self) -> Result<u64> {
        let [first_byte] = self.read_array()?;
        self.finish_length(first_byte)
    }

    pub(crate) fn finish_length(&mut self, first_byte: u8) -> Result<u64> {
        match first_byte {
            0..0x40 => Ok(first_byte.into()),
            0x40..0x80 => {
                Ok(u16::from_be_bytes([first_byte & 0x3f, self.read_array::<1>()?[0]]).into())
            }
            0x80 => Ok(u32::from_be_bytes(self.read_array()?).into()),
            0x81 => Ok(u64::from_be_bytes(self.read_array()?)),
            _ => Err(RdbError::Invalid("length encoding")),
        }
    }

    pub(crate) fn skip_lengths(&mut self, count: usize) -> Result<()> {
        (0..count).try_for_each(|_| self.read_length().map(drop))
    }

    fn read_bytes(&mut self, length: u64) -> Result<Bytes<'static>> {
        if length > MAX_STRING_BYTES {
            return Err(RdbError::Invalid("string length"));
        }
        if length <= MAX_RESERVED_BYTES {
            let mut result = Ok(());
            let bytes =
                Bytes::create(length as usize, |bytes| result = self.input.read_exact(bytes));
            return Ok(result.map(|()| bytes)?);
        }
        let mut bytes = Vec::with_capacity(MAX_RESERVED_BYTES as usize);
        if self.input.by_ref().take(length).read_to_end(&mut bytes)? as u64 != length {
            return Err(RdbError::Io(ErrorKind::UnexpectedEof.into()));
        }
        Ok(Bytes::Owned(bytes))
    }

    pub(crate) fn read_string(&mut self) -> Result<Bytes<'static>> {
        self.charge_memory(ELEMENT_BYTES)?;
        match self.read_array()? {
            [encoding @ 0xc0..=0xc2] => {
                Ok(format_integer(decode_signed(&self.read_bytes(1 << (encoding & 3))?)))
            }
            [0xc3] => {
                let (compressed_length, length) = (self.read_length()?, self.read_length()?);
                let compressed = self.read_bytes(compressed_length)?;
                let is_plausible =
                    length <= MAX_STRING_BYTES.min(compressed_length * MAX_COMPRESSION_RATIO);
                self.charge_expansion(if is_plausible { length } else { 0 })?;
                let bytes = is_plausible
                    .then(|| lzf::decompress(&compressed, length as usize).ok())
                    .flatten();
                bytes
                    .filter(|bytes| bytes.len() as u64 == length)
                    .map(Bytes::Owned)
                    .ok_or(RdbError::Invalid("compressed string"))
            }
            [first_byte] => {
                let length = self.finish_length(first_byte)?;
                self.read_bytes(length)
            }
        }
    }

    /// Reads a count and that many elements.
    pub(crate) fn read_sequence<T>(
        &mut self,
        mut read_element: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        (0..self.read_length()?).map(|_| read_element(self)).collect()
    }

    pub(crate) fn read_value(&mut self, type_byte: u8) -> Result<RdbValue<'static>> {
        Ok(match type_byte {
            STRING => RdbValue::String(self.read_string()?),
            LIST | LIST_ZIPLIST | LIST_OF_ZIPLISTS | LIST_OF_LISTPACKS => {
                RdbValue::List(require_elements(self.read_elements(type_byte)?)?)
            }
            SET | SET_INTSET | SET_LISTPACK => {
                RdbValue::Set(require_elements(self.read_elements(type_byte)?)?)
            }
            SORTED_SET | SORTED_SET_WITH_TEXT_SCORES | SORTED_SET_ZIPLIST | SORTED_SET_LISTPACK => {
                RdbValue::SortedSet(require_elements(self.read_sorted_set(type_byte)?)?)
            }
            HASH | HASH_WITH_DEADLINES | VALKEY_HASH_WITH_DEADLINES => {
                RdbValue::Hash(require_elements(self.read_plain_hash(type_byte)?)?)
            }
            HASH_LISTPACK_WITH_TEMPLATE | HASH_ARRAY_WITH_TEMPLATE => {
                self.read_hash_with_template(type_byte)?
            }
            MODULE => RdbValue::Json(self.read_json()?),
            ROARING_BITMAP => RdbValue::String(self.read_bitmap()?),
            SET_LISTPACK_WITH_DEADLINES => {
                // A set keeps this encoding after its last deadline has been removed.
                let _min_deadline_ms = self.read_time()?;
                let members = map_tuples(self.read_elements(type_byte)?, |[member, deadline]| {
                    (*deadline == *b"0")
                        .then_some(member)
                        .ok_or(RdbError::UnsupportedType(type_byte))
                });
                RdbValue::Set(require_elements(members?)?)
            }
            HASH_ZIPMAP | HASH_ZIPLIST | HASH_LISTPACK | HASH_LISTPACK_WITH_DEADLINES => {
                RdbValue::Hash(require_elements(self.read_packed_hash(type_byte)?)?)
            }
            STREAM
            | STREAM_WITH_COUNTERS
            | STREAM_WITH_ACTIVE_TIMES
            | STREAM_WITH_PRODUCERS
            | STREAM_WITH_RELEASED_ENTRIES => {
                RdbValue::Stream(Cow::Owned(self.read_stream(type_byte)?))
            }
            _ => return Err(RdbError::UnsupportedType(type_byte)),
        })
    }

    /// Reads a value whose encoding is a flat sequence of strings.
    fn read_elements(&mut self, type_byte: u8) -> Result<Vec<Bytes<'static>>> {
        let nodes = match type_byte {
            LIST | SET => return self.read_sequence(Self::read_string),
            SET_INTSET => return self.read_packed(decode_intset),
            HASH_ZIPMAP => return self.read_packed(decode_zipmap),
            LIST_ZIPLIST | SORTED_SET_ZIPLIST | HASH_ZIPLIST => {
                return self.read_packed(decode_ziplist);
            }
            LIST_OF_ZIPLISTS => {
                self.read_sequence(|decoder| decoder.read_packed(decode_ziplist))?
            }
            LIST_OF_LISTPACKS => self.read_sequence(|decoder| match decoder.read_length()? {
                1 => Ok(vec![decoder.read_string()?]),
                2 => decoder.read_packed(decode_listpack),
                _ => Err(RdbError::Invalid("list node type")),
            })?,
            _ => return self.read_packed(decode_listpack),
        };
        Ok(nodes.into_iter().flatten().collect())
    }

    /// Returns the string that has the same bits.
    fn read_bitmap(&mut self) -> Result<Bytes<'static>> {
        let length = self.read_length()?;
        let offsets = roaring::RoaringTreemap::deserialize_from(&self.read_string()?[..]).ok();
        let fits = |offsets: &roaring::RoaringTreemap| {
            length <= MAX_STRING_BYTES && offsets.max().is_none_or(|offset| offset / 8 < length)
        };
        let offsets = offsets.filter(fits).ok_or(RdbError::Invalid("bitmap"))?;
        self.charge_expansion(length)?;
        let mut bytes = vec![0; length as usize];
        offsets.iter().for_each(|offset| bytes[(offset / 8) as usize] |= 0x80 >> (offset % 8));
        Ok(Bytes::Owned(bytes))
    }

    fn read_text_score(&mut self) -> Result<f64> {
        match self.read_array()? {
            [253] => Ok(f64::NAN),
            [254] => Ok(f64::INFINITY),
            [255] => Ok(f64::NEG_INFINITY),
            [length] => parse_number(&self.read_bytes(length.into())?),
        }
    }

    fn read_sorted_set(&mut self, type_byte: u8) -> Result<Vec<(Bytes<'static>, f64)>> {
        let entries = match type_byte {
            SORTED_SET => self.read_sequence(|decoder| {
                Ok((decoder.read_string()?, f64::from_le_bytes(decoder.read_array()?)))
            })?,
            SORTED_SET_WITH_TEXT_SCORES => self.read_sequence(|decoder| {
                Ok((decoder.read_string()?, decoder.read_text_score()?))
            })?,
            _ => map_tuples(self.read_elements(type_byte)?, |[member, score]| {
                Ok((member, parse_number(&score)?))
            })?,
        };
        if entries.iter().any(|(_, score)| score.is_nan()) {
            Err(RdbError::Invalid("score"))
        } else {
            Ok(entries)
        }
    }

    fn read_plain_hash(&mut self, type_byte: u8) -> Result<Vec<HashField<'static>>> {
        let min_deadline_ms =
            if type_byte == HASH_WITH_DEADLINES { self.read_time()?.or(Some(0)) } else { None };
        self.read_sequence(|decoder| {
            let mut deadline_ms = None;
            if let Some(min_deadline_ms) = min_deadline_ms {
                let offset_ms = decoder.read_length()?.checked_sub(1);
                deadline_ms = offset_ms.map(|offset_ms| {
                    offset_ms.saturating_add(min_deadline_ms).min(i64::MAX as u64)
                });
            }
            let (name, value) = (decoder.read_string()?, decoder.read_string()?);
            if type_byte == VALKEY_HASH_WITH_DEADLINES {
                deadline_ms = decoder.read_time()?;
            }
            Ok(HashField { name, value, deadline_ms })
        })
    }

    fn read_packed_hash(&mut self, type_byte: u8) -> Result<Vec<HashField<'static>>> {
        if type_byte != HASH_LISTPACK_WITH_DEADLINES {
            return map_tuples(self.read_elements(type_byte)?, |[name, value]| {
                Ok(HashField { name, value, deadline_ms: None })
            });
        }
        let _min_deadline_ms = self.read_time()?;
        map_tuples(self.read_elements(type_byte)?, |[name, value, deadline]| {
            let deadline_ms: i64 = parse_number(&deadline)?;
            Ok(HashField {
                name,
                value,
                deadline_ms: (deadline_ms > 0).then_some(deadline_ms as u64),
            })
        })
    }
}

fn require_elements<T>(elements: Vec<T>) -> Result<Vec<T>> {
    if elements.is_empty() { Err(RdbError::EmptyCollection) } else { Ok(elements) }
}

/// Converts each `N` consecutive elements.
fn map_tuples<const N: usize, T>(
    mut elements: Vec<Bytes<'static>>,
    convert: impl Fn([Bytes<'static>; N]) -> Result<T>,
) -> Result<Vec<T>> {
    let (tuples, []) = elements.as_chunks_mut::<N>() else {
        return Err(RdbError::Invalid("element count"));
    };
    tuples.iter_mut().map(|tuple| convert(tuple.each_mut().map(std::mem::take))).collect()
}
