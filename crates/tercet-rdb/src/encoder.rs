//! Encoding of DUMP payloads.

use crate::format::PORTABLE_VERSION;
use crate::{HashField, ListpackSuffix, RdbValue, format};

/// Redis and Valkey encode field deadlines differently, and refuse each other's versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    Redis,
    Valkey,
}

impl Dialect {
    /// The first version with field deadlines: that of Redis 7.4 or of Valkey 9.0.
    pub(crate) fn get_version(self) -> u16 {
        match self {
            Self::Redis => 12,
            Self::Valkey => 80,
        }
    }
}

/// Everything in the encoding of a value that depends on the server that reads it.
#[derive(Clone, Copy, Debug)]
pub struct ValueFormat {
    pub dialect: Dialect,
    pub suffix: ListpackSuffix,
    /// Whether a stream keeps the state of `XADD IDMP`, which only Redis 8.6 or later reads.
    pub has_producers: bool,
}

impl From<Dialect> for ValueFormat {
    /// Every release of Tercet reads the long suffix.
    fn from(dialect: Dialect) -> Self {
        Self { dialect, suffix: ListpackSuffix::Long, has_producers: dialect == Dialect::Redis }
    }
}

#[derive(Default)]
pub(crate) struct Encoder {
    pub(crate) output: Vec<u8>,
}

impl RdbValue<'_> {
    /// Returns the payload of DUMP and RESTORE: the type, the value, the version and a checksum.
    pub fn encode_payload(&self, format: impl Into<ValueFormat>) -> Vec<u8> {
        let format = format.into();
        // Most values fit, which saves several reallocations.
        let mut encoder = Encoder { output: Vec::with_capacity(1024) };
        encoder.write_value(self, format);
        encoder.finish_payload(self.get_min_version(format))
    }

    pub(crate) fn get_min_version(&self, format: ValueFormat) -> u16 {
        match self {
            Self::Hash(fields) if fields.iter().any(|field| field.deadline_ms.is_some()) => {
                format.dialect.get_version()
            }
            Self::Stream(stream)
                if format.has_producers && stream.get_deduplication().is_some() =>
            {
                format::PRODUCERS_VERSION
            }
            _ => PORTABLE_VERSION,
        }
    }
}

/// Returns the payload of FUNCTION DUMP for the source code of each library.
pub fn encode_library_payload<'a>(sources: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut encoder = Encoder::default();
    for source in sources {
        encoder.output.push(format::FUNCTION_LIBRARY);
        encoder.write_string(source);
    }
    encoder.finish_payload(PORTABLE_VERSION)
}

/// Turns a type byte and an encoded value into a payload for RESTORE.
pub fn finish_payload(payload: &mut Vec<u8>, version: u16) {
    payload.extend(version.to_le_bytes());
    payload.extend(crc_fast::checksum(format::CHECKSUM_ALGORITHM, payload).to_le_bytes());
}

impl Encoder {
    fn finish_payload(mut self, version: u16) -> Vec<u8> {
        finish_payload(&mut self.output, version);
        self.output
    }

    pub(crate) fn write_length(&mut self, length: u64) {
        let bytes = length.to_be_bytes();
        let (first_byte, remaining_bytes) = match length {
            0..0x40 => (bytes[7], &bytes[8..]),
            0x40..0x4000 => (0x40 | bytes[6], &bytes[7..]),
            0x4000..0x1_0000_0000 => (0x80, &bytes[4..]),
            _ => (0x81, &bytes[..]),
        };
        self.output.push(first_byte);
        self.output.extend(remaining_bytes);
    }

    pub(crate) fn write_string(&mut self, bytes: &[u8]) {
        self.write_length(bytes.len() as u64);
        self.output.extend(bytes);
    }

    fn write_collection<T>(
        &mut self,
        type_byte: u8,
        elements: &[T],
        write_element: impl Fn(&mut Self, &T),
    ) {
        self.output.push(type_byte);
        self.write_length(elements.len() as u64);
        elements.iter().for_each(|element| write_element(self, element));
    }

    pub(crate) fn write_value(&mut self, value: &RdbValue, value_format: ValueFormat) {
        match value {
            RdbValue::String(bytes) => {
                self.output.push(format::STRING);
                self.write_string(bytes);
            }
            RdbValue::List(elements) => {
                self.write_collection(format::LIST, elements, |encoder, bytes| {
                    encoder.write_string(bytes)
                })
            }
            RdbValue::Set(members) => {
                self.write_collection(format::SET, members, |encoder, bytes| {
                    encoder.write_string(bytes)
                })
            }
            RdbValue::SortedSet(entries) => {
                self.write_collection(format::SORTED_SET, entries, |encoder, (member, score)| {
                    encoder.write_string(member);
                    encoder.output.extend(score.to_le_bytes());
                })
            }
            RdbValue::Hash(fields)
                if value.get_min_version(value_format) == Dialect::Valkey.get_version() =>
            {
                self.write_collection(
                    format::VALKEY_HASH_WITH_DEADLINES,
                    fields,
                    |encoder, field| {
                        encoder.write_string(&field.name);
                        encoder.write_string(&field.value);
                        encoder.output.extend(field.deadline_ms.unwrap_or(u64::MAX).to_le_bytes());
                    },
                )
            }
            RdbValue::Hash(fields) => self.write_hash(fields),
            RdbValue::Stream(stream) => self.write_stream(stream, value_format),
            RdbValue::Json(document) => self.write_json(document),
        }
    }

    fn write_hash(&mut self, fields: &[HashField]) {
        let min_deadline_ms = fields.iter().filter_map(|field| field.deadline_ms).min();
        self.output.push(min_deadline_ms.map_or(format::HASH, |_| format::HASH_WITH_DEADLINES));
        self.output.extend(min_deadline_ms.into_iter().flat_map(u64::to_le_bytes));
        self.write_length(fields.len() as u64);
        for field in fields {
            if let Some(min_deadline_ms) = min_deadline_ms {
                self.write_length(
                    field.deadline_ms.map_or(0, |deadline_ms| deadline_ms - min_deadline_ms + 1),
                );
            }
            self.write_string(&field.name);
            self.write_string(&field.value);
        }
    }
}
