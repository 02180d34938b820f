//! Effects: the logged changes of single keys.
//!
//! Record payloads and `Scan` and `Fetch` replies are concatenated effects. Each effect is
//! self-contained:
//!
//! ```text
//! opcode: u8 | key_hash: u64 LE | key | member (member updates only) | body
//! ```
//!
//! `key`, `member` and `body` have a LEB128 length prefix. Storage sorts effects by [`SortKey`]
//! and passes them to a [`Reducer`]; it never interprets an opcode or a body.

pub(crate) mod apply;
mod change;
mod digest;
mod element_counts;
mod json_deltas;
mod key_state;
mod list_deltas;
mod reducer;
mod snapshot;

pub use change::Change;
pub use digest::{DigestBuilder, compute_name_digest};
pub use element_counts::ElementCounts;
pub use key_state::{KeyState, find_string};
pub use reducer::{MAX_REUSED_BUFFER_BYTES, Reducer};
pub(crate) use snapshot::PushBatch;

use crate::{End, hash_member, varint};

/// Version of the effect encoding and the hash functions. Effects have no header of their own:
/// a change to this version requires a new version of every format that contains effects.
pub const FORMAT_VERSION: u32 = 1;

/// How an effect relates to older effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EffectClass {
    /// A whole value or a delete. Supersedes all older effects of the key.
    Replacement,
    /// Supersedes the older updates of one member. Commutes with the key's deltas.
    MemberUpdate,
    /// Must be applied in log order with the key's other deltas.
    Delta,
    /// Supersedes all older effects of the slot. Its key is empty and its key hash is 0.
    Clear,
}

macro_rules! define_opcodes {
    ($($(#[$doc:meta])* $name:ident = $code:literal,)*) => {
        /// The operation of an effect. The two high bits are its class. Integers in bodies are
        /// LEB128, and a deadline is Unix milliseconds, or 0 for none.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[repr(u8)]
        pub enum Opcode {
            $($(#[$doc])* $name = $code,)*
        }

        impl Opcode {
            #[inline]
            fn from_byte(byte: u8) -> Option<Self> {
                match byte {
                    $($code => Some(Self::$name),)*
                    _ => None,
                }
            }
        }
    };
}

define_opcodes! {
    /// Empty body.
    Delete = 0x01,
    /// Deadline, bytes.
    PutString = 0x02,
    /// Deadline, packed map.
    PutHash = 0x03,
    /// Deadline, packed list.
    PutList = 0x04,
    /// Deadline, packed map with empty values.
    PutSet = 0x05,
    /// Deadline, packed sorted set.
    PutSortedSet = 0x06,
    /// Deadline. Creates an empty stream.
    PutStream = 0x07,
    /// Deadline, packed JSON value.
    PutJson = 0x08,
    /// Empty body. Applies to hashes, sets and sorted sets.
    RemoveMember = 0x40,
    /// The field's deadline, its value.
    SetField = 0x41,
    /// Empty body.
    AddMember = 0x42,
    /// The score as a little-endian `f64`.
    SetScore = 0x43,
    /// The key's deadline.
    SetDeadline = 0x80,
    /// Offset, bytes. Pads the string with zeros up to the offset.
    SetRange = 0x81,
    /// Length-prefixed elements, each pushed in turn.
    PushFront = 0x82,
    /// Length-prefixed elements, each pushed in turn.
    PushBack = 0x83,
    /// Removed element count, remaining element count.
    PopFront = 0x84,
    /// Removed element count, remaining element count.
    PopBack = 0x85,
    /// Index, bytes.
    SetElement = 0x86,
    /// Index, bytes.
    InsertElement = 0x87,
    /// Maximum count, 1 to search from the back or 0 from the front, the bytes to match.
    RemoveElements = 0x88,
    /// A delta in the stream's own encoding.
    UpdateStream = 0x89,
    /// The indexes of the list elements to remove, in descending order.
    RemoveIndexes = 0x8a,
    /// A [`tercet_json::Delta`].
    UpdateJson = 0x8b,
    /// Empty body.
    Clear = 0xc0,
}

impl Opcode {
    #[inline]
    pub fn class(self) -> EffectClass {
        match self as u8 >> 6 {
            0 => EffectClass::Replacement,
            1 => EffectClass::MemberUpdate,
            2 => EffectClass::Delta,
            _ => EffectClass::Clear,
        }
    }
}

/// Bytes that are not a valid effect, or an effect that does not fit the value of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EffectError {
    /// The input ends inside an effect.
    #[error("effect is truncated")]
    Truncated,
    #[error("unknown effect opcode {0:#04x}")]
    UnknownOpcode(u8),
    /// The body is malformed, or the key is absent or has another type or length.
    #[error("effect {opcode:?} is not applicable to the key with key_hash {key_hash:#018x}")]
    NotApplicable { opcode: Opcode, key_hash: u64 },
    /// A scan reply is not in key hash order, or leaves its hash range.
    #[error("key_hash {key_hash:#018x} is out of order")]
    OutOfOrder { key_hash: u64 },
}

/// A decoded envelope that borrows from the encoded bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effect<'a> {
    pub opcode: Opcode,
    pub key_hash: u64,
    pub key: &'a [u8],
    /// `Some` exactly for member updates.
    pub member: Option<&'a [u8]>,
    pub body: &'a [u8],
    /// The whole encoded effect.
    pub encoded: &'a [u8],
}

/// The order of effects in storage. A key's replacements and deltas have equal sort keys and
/// precede its member updates. Effects with equal sort keys stay in log order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey<'a> {
    pub key_hash: u64,
    pub key: &'a [u8],
    /// The member hash and the member.
    pub member: Option<(u64, &'a [u8])>,
}

impl<'a> Effect<'a> {
    /// Decodes the first effect of `input`. The next one starts at `encoded.len()`.
    #[inline]
    pub fn decode(input: &'a [u8]) -> Result<Self, EffectError> {
        let (&[code, key_hash @ ..], mut rest) =
            input.split_first_chunk::<9>().ok_or(EffectError::Truncated)?;
        let opcode = Opcode::from_byte(code).ok_or(EffectError::UnknownOpcode(code))?;
        let mut read_field = || varint::read_bytes(&mut rest).ok_or(EffectError::Truncated);
        let key = read_field()?;
        let has_member = opcode.class() == EffectClass::MemberUpdate;
        let member = if has_member { Some(read_field()?) } else { None };
        let body = read_field()?;
        let encoded = &input[..input.len() - rest.len()];
        Ok(Self { opcode, key_hash: u64::from_le_bytes(key_hash), key, member, body, encoded })
    }

    #[inline]
    pub fn class(&self) -> EffectClass {
        self.opcode.class()
    }

    pub fn sets_field_deadline(&self) -> bool {
        self.opcode == Opcode::SetField && self.body.first() != Some(&0)
    }

    /// The member hash is not stored: this call computes it.
    #[inline]
    pub fn member_hash(&self) -> Option<u64> {
        self.member.map(|member| hash_member(self.key_hash, member))
    }

    #[inline]
    pub fn sort_key(&self) -> SortKey<'a> {
        SortKey {
            key_hash: self.key_hash,
            key: self.key,
            member: self.member_hash().zip(self.member),
        }
    }

    /// The length to which the effect can extend a string without containing the bytes, or 0.
    #[inline]
    pub fn get_padded_length(&self) -> u64 {
        match self.opcode {
            Opcode::SetRange => varint::read(&mut { self.body }).unwrap_or(0),
            _ => 0,
        }
    }

    pub(crate) fn to_error(self) -> EffectError {
        EffectError::NotApplicable { opcode: self.opcode, key_hash: self.key_hash }
    }
}

/// Iterates over concatenated effects. The iterator ends after the first error.
pub fn decode_effects(mut input: &[u8]) -> impl Iterator<Item = Result<Effect<'_>, EffectError>> {
    std::iter::from_fn(move || {
        if input.is_empty() {
            return None;
        }
        let result = Effect::decode(input);
        input = result.map_or(&[], |effect| &input[effect.encoded.len()..]);
        Some(result)
    })
}

/// What a record modified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Modification<'a> {
    Key(&'a [u8]),
    AllKeys,
}

/// Lists what the `effects` of a transaction modified, without consecutive duplicates.
/// Panics if `effects` is malformed.
pub fn decode_modified_keys(effects: &[u8]) -> impl Iterator<Item = Modification<'_>> {
    let mut previous = None;
    decode_effects(effects).filter_map(move |effect| {
        let effect = effect.expect("a transaction encodes valid effects");
        let modification = if effect.opcode == Opcode::Clear {
            Modification::AllKeys
        } else {
            Modification::Key(effect.key)
        };
        (previous.replace(modification) != Some(modification)).then_some(modification)
    })
}

/// Appends effects of one key to a buffer.
pub struct EffectEncoder<'a> {
    output: &'a mut Vec<u8>,
    key_hash: u64,
    key: &'a [u8],
    max_output_len: usize,
}

impl<'a> EffectEncoder<'a> {
    #[inline]
    pub fn new(output: &'a mut Vec<u8>, key_hash: u64, key: &'a [u8]) -> Self {
        Self { output, key_hash, key, max_output_len: usize::MAX }
    }

    /// See [`crate::Transaction::limit_effects`].
    #[inline]
    pub(crate) fn with_limit(self, max_output_len: usize) -> Self {
        Self { max_output_len, ..self }
    }

    /// Appends an effect whose body is `integers` followed by `bytes`.
    #[inline]
    pub fn append(
        &mut self,
        opcode: Opcode,
        member: Option<&[u8]>,
        integers: &[u64],
        bytes: &[u8],
    ) {
        debug_assert_eq!(member.is_some(), opcode.class() == EffectClass::MemberUpdate);
        if self.output.len() > self.max_output_len {
            return;
        }
        let integers_len: usize = integers.iter().copied().map(varint::get_encoded_len).sum();
        let body_len = integers_len + bytes.len();
        self.output.reserve(24 + self.key.len() + member.map_or(0, <[u8]>::len) + body_len);
        self.output.push(opcode as u8);
        self.output.extend_from_slice(&self.key_hash.to_le_bytes());
        varint::append_bytes(self.output, self.key);
        if let Some(member) = member {
            varint::append_bytes(self.output, member);
        }
        varint::append(self.output, body_len as u64);
        for &integer in integers {
            varint::append(self.output, integer);
        }
        self.output.extend_from_slice(bytes);
    }

    pub fn delete_key(&mut self) {
        self.append(Opcode::Delete, None, &[], &[]);
    }

    pub fn put_string(&mut self, value: &[u8], deadline_ms: Option<u64>) {
        self.append(Opcode::PutString, None, &[deadline_ms.unwrap_or(0)], value);
    }

    /// Replaces the key with an empty value. `opcode` is one of the `Put` opcodes.
    pub fn put_empty_value(&mut self, opcode: Opcode, deadline_ms: Option<u64>) {
        self.append(opcode, None, &[deadline_ms.unwrap_or(0)], &[]);
    }

    pub fn set_field(&mut self, field: &[u8], value: &[u8], deadline_ms: Option<u64>) {
        self.append(Opcode::SetField, Some(field), &[deadline_ms.unwrap_or(0)], value);
    }

    pub fn add_member(&mut self, member: &[u8]) {
        self.append(Opcode::AddMember, Some(member), &[], &[]);
    }

    pub fn set_score(&mut self, member: &[u8], score: f64) {
        self.append(Opcode::SetScore, Some(member), &[], &score.to_le_bytes());
    }

    pub fn set_deadline(&mut self, deadline_ms: Option<u64>) {
        self.append(Opcode::SetDeadline, None, &[deadline_ms.unwrap_or(0)], &[]);
    }

    pub fn pop_elements(&mut self, end: End, count: usize, remaining_count: usize) {
        let opcode = if end == End::Front { Opcode::PopFront } else { Opcode::PopBack };
        self.append(opcode, None, &[count as u64, remaining_count as u64], &[]);
    }

    pub fn remove_member(&mut self, member: &[u8]) {
        self.append(Opcode::RemoveMember, Some(member), &[], &[]);
    }
}

/// Appends the slot-level `Clear` effect.
pub fn encode_clear(output: &mut Vec<u8>) {
    EffectEncoder::new(output, 0, &[]).append(Opcode::Clear, None, &[], &[]);
}
