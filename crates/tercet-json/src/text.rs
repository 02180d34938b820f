//! Conversion between packed values and JSON text, on `serde_json`.

use std::collections::HashMap;
use std::{fmt, io};

use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde::{Serialize, Serializer};
use smallvec::SmallVec;

use crate::packed::{self, Header, Kind};
use crate::{Budget, Collection, JsonError, MAX_DEPTH, MAX_DOCUMENT_BYTES, PackedValue, Value};

/// Objects with more members are searched for repeated names with a hash table.
const MAX_COMPARED_NAME_COUNT: usize = 16;

impl PackedValue {
    /// Integers of up to 64 bits are exact. A repeated name keeps its first position and its last value.
    pub fn parse(text: &[u8]) -> crate::Result<Self> {
        let mut packer = Packer::new(text.len());
        packer.append_text(text)?;
        // The packer's own check precedes the headers.
        if packer.output.len() > MAX_DOCUMENT_BYTES {
            return Err(JsonError::TooLarge);
        }
        Ok(Self(packer.output))
    }

    /// Returns the array of the values in `texts`.
    pub fn parse_elements(texts: &[&[u8]]) -> crate::Result<Self> {
        let mut packer = Packer::new(0);
        texts.iter().try_for_each(|text| packer.append_text(text))?;
        Header::new(Kind::Array, packer.output.len() as u64).replace_in(&mut packer.output, 0..0);
        Ok(Self(packer.output))
    }
}

struct Packer {
    output: Vec<u8>,
    depth: usize,
    exceeded_limit: Option<JsonError>,
}

impl Packer {
    fn new(text_length: usize) -> Self {
        let output = Vec::with_capacity((text_length + 8).min(MAX_DOCUMENT_BYTES));
        Self { output, depth: 0, exceeded_limit: None }
    }

    fn append_text(&mut self, text: &[u8]) -> crate::Result<()> {
        let mut parser = serde_json::Deserializer::from_slice(text);
        // Its own limit is one level lower.
        parser.disable_recursion_limit();
        (&mut *self).deserialize(&mut parser).and_then(|()| parser.end()).map_err(|error| {
            self.exceeded_limit.take().unwrap_or(JsonError::InvalidText(error.to_string()))
        })
    }

    fn fail<E: de::Error>(&mut self, error: JsonError) -> Result<(), E> {
        Err(E::custom(self.exceeded_limit.insert(error)))
    }

    #[inline]
    fn append_scalar<E: de::Error>(&mut self, value: Value) -> Result<(), E> {
        let text_length = if let Value::String(text) = value { text.len() } else { 0 };
        if self.output.len() + text_length > MAX_DOCUMENT_BYTES {
            return self.fail(JsonError::TooLarge);
        }
        value.append_packed(&mut self.output);
        Ok(())
    }

    fn append_collection<E: de::Error>(
        &mut self,
        kind: Kind,
        append_items: impl FnOnce(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.depth == MAX_DEPTH {
            return self.fail(JsonError::TooDeep);
        }
        let offset = self.output.len();
        self.append_scalar(Value::Null)?;
        self.depth += 1;
        append_items(self)?;
        self.depth -= 1;
        if kind == Kind::Object
            && let Some(members) = remove_repeated_names(&self.output[offset + 1..])
        {
            self.output.splice(offset + 1.., members);
        }
        let header = Header::new(kind, (self.output.len() - offset - 1) as u64);
        self.output.splice(offset..=offset, header.encode().into_iter().take(header.length));
        Ok(())
    }
}

/// Returns `None` if all names are distinct.
fn remove_repeated_names(members: &[u8]) -> Option<Vec<u8>> {
    let iter_members = || packed::iter_items(Kind::Object, members);
    let names: SmallVec<[_; MAX_COMPARED_NAME_COUNT + 1]> =
        iter_members().map(|member| member.name).take(MAX_COMPARED_NAME_COUNT + 1).collect();
    if names.len() <= MAX_COMPARED_NAME_COUNT
        && (1..names.len()).all(|index| !names[..index].contains(&names[index]))
    {
        return None;
    }
    let count = iter_members().count();
    let mut last_members = HashMap::with_capacity_and_hasher(count, ahash::RandomState::new());
    last_members.extend(iter_members().map(|member| (member.name, member.offset as u32)));
    (last_members.len() < count).then(|| {
        let offsets = iter_members().filter_map(|member| last_members.remove(member.name));
        let kept_members = offsets.map(|offset| &members[offset as usize..]);
        (kept_members.flat_map(|rest| &rest[packed::find_item_range(Kind::Object, rest, 0, 1)]))
            .copied()
            .collect()
    })
}

impl<'de> DeserializeSeed<'de> for &mut Packer {
    type Value = ();

    fn deserialize<D: de::Deserializer<'de>>(self, parser: D) -> Result<(), D::Error> {
        parser.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut Packer {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E: de::Error>(self) -> Result<(), E> {
        self.append_scalar(Value::Null)
    }

    fn visit_bool<E: de::Error>(self, is_true: bool) -> Result<(), E> {
        self.append_scalar(Value::Boolean(is_true))
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<(), E> {
        self.append_scalar(Value::Integer(number.into()))
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<(), E> {
        self.append_scalar(Value::Integer(number.into()))
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<(), E> {
        self.append_scalar(Value::Float(number))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<(), E> {
        self.append_scalar(Value::String(text.as_bytes()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        self.append_collection(Kind::Array, |packer| {
            while elements.next_element_seed(&mut *packer)?.is_some() {}
            Ok(())
        })
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        self.append_collection(Kind::Object, |packer| {
            while members.next_key_seed(&mut *packer)?.is_some() {
                members.next_value_seed(&mut *packer)?;
            }
            Ok(())
        })
    }
}

impl Serialize for Value<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::Null => serializer.serialize_unit(),
            Self::Boolean(is_true) => serializer.serialize_bool(is_true),
            Self::Integer(number @ 0..) => serializer.serialize_u64(number as u64),
            Self::Integer(number) => serializer.serialize_i64(number as i64),
            Self::Float(number) => serializer.serialize_f64(number),
            Self::String(text) => {
                serializer.serialize_str(str::from_utf8(text).expect("a string is UTF-8"))
            }
            Self::Array(elements) => serializer.collect_seq(elements.iter().map(|item| item.value)),
            Self::Object(members) => serializer
                .collect_map(members.iter().map(|item| (Value::String(item.name), item.value))),
        }
    }
}

impl fmt::Display for Value<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

impl fmt::Debug for Value<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{self}")
    }
}

impl fmt::Debug for Collection<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_list().entries(self.iter().map(|item| item.value)).finish()
    }
}

/// The options of `JSON.GET`. The default is compact.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Whitespace<'a> {
    /// Precedes an item once for each level of nesting.
    pub indent: &'a [u8],
    pub newline: &'a [u8],
    /// Follows a name's colon.
    pub space: &'a [u8],
}

struct WhitespaceFormatter<'a> {
    whitespace: Whitespace<'a>,
    depth: usize,
    /// Whether the array or object that ends next has an item.
    has_item: bool,
}

impl WhitespaceFormatter<'_> {
    fn start_line<W: ?Sized + io::Write>(&self, output: &mut W) -> io::Result<()> {
        output.write_all(self.whitespace.newline)?;
        let indent_count = if self.whitespace.indent.is_empty() { 0 } else { self.depth };
        (0..indent_count).try_for_each(|_| output.write_all(self.whitespace.indent))
    }

    fn open<W: ?Sized + io::Write>(&mut self, output: &mut W, bracket: u8) -> io::Result<()> {
        (self.depth, self.has_item) = (self.depth + 1, false);
        output.write_all(&[bracket])
    }

    fn close<W: ?Sized + io::Write>(&mut self, output: &mut W, bracket: u8) -> io::Result<()> {
        self.depth -= 1;
        if std::mem::replace(&mut self.has_item, true) {
            self.start_line(output)?;
        }
        output.write_all(&[bracket])
    }
}

impl serde_json::ser::Formatter for WhitespaceFormatter<'_> {
    fn begin_array<W: ?Sized + io::Write>(&mut self, output: &mut W) -> io::Result<()> {
        self.open(output, b'[')
    }

    fn end_array<W: ?Sized + io::Write>(&mut self, output: &mut W) -> io::Result<()> {
        self.close(output, b']')
    }

    fn begin_object<W: ?Sized + io::Write>(&mut self, output: &mut W) -> io::Result<()> {
        self.open(output, b'{')
    }

    fn end_object<W: ?Sized + io::Write>(&mut self, output: &mut W) -> io::Result<()> {
        self.close(output, b'}')
    }

    fn begin_array_value<W: ?Sized + io::Write>(
        &mut self,
        output: &mut W,
        is_first: bool,
    ) -> io::Result<()> {
        self.has_item = true;
        output.write_all(if is_first { b"" } else { b"," })?;
        self.start_line(output)
    }

    fn begin_object_key<W: ?Sized + io::Write>(
        &mut self,
        output: &mut W,
        is_first: bool,
    ) -> io::Result<()> {
        self.begin_array_value(output, is_first)
    }

    fn begin_object_value<W: ?Sized + io::Write>(&mut self, output: &mut W) -> io::Result<()> {
        output.write_all(b":")?;
        output.write_all(self.whitespace.space)
    }
}

/// Fails once it would exceed `max_length`.
struct BoundedOutput {
    bytes: Vec<u8>,
    max_length: usize,
}

impl io::Write for BoundedOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.bytes.len() + bytes.len() > self.max_length {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the text of `values`, which is a [`Value`] or a collection of them.
pub fn format_text(
    values: &impl Serialize,
    whitespace: Whitespace,
    budget: &mut Budget,
) -> crate::Result<Vec<u8>> {
    let max_length = budget.get_remaining_bytes().min(budget.get_spare_bytes());
    let mut output = BoundedOutput { bytes: Vec::with_capacity(128), max_length };
    let result = if whitespace == Whitespace::default() {
        serde_json::to_writer(&mut output, values)
    } else {
        let formatter = WhitespaceFormatter { whitespace, depth: 0, has_item: false };
        values.serialize(&mut serde_json::Serializer::with_formatter(&mut output, formatter))
    };
    budget.charge_bytes(if result.is_ok() { output.bytes.len() } else { max_length })?;
    result.map(|()| output.bytes).map_err(|_| JsonError::OutOfMemory)
}
