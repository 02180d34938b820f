//! Read access to values, whether they are packed or split into chunks.

use std::cmp::Ordering;

use crate::chunk_list::ChunkIterator;
use crate::container::{Container, Content};
use crate::packed::{self, Header, Kind};
use crate::{MAX_DEPTH, Step};

/// A borrowed JSON value. `Display` and `Serialize` produce its text.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    Null,
    Boolean(bool),
    /// From `i64::MIN` to `u64::MAX`.
    Integer(i128),
    /// Finite.
    Float(f64),
    /// UTF-8.
    String(&'a [u8]),
    Array(Collection<'a>),
    Object(Collection<'a>),
}

/// The elements of an array, or the members of an object in insertion order.
#[derive(Clone, Copy)]
pub struct Collection<'a>(Items<'a>);

#[derive(Clone, Copy)]
enum Items<'a> {
    Packed(Kind, &'a [u8]),
    Chunked(&'a Container),
}

#[derive(Clone, Copy)]
pub struct Item<'a> {
    /// Empty for an array's element.
    pub name: &'a [u8],
    pub value: Value<'a>,
}

/// An owned value in the packed encoding. Finding one of its items takes linear time.
#[derive(Clone, Debug)]
pub struct PackedValue(pub(crate) Vec<u8>);

impl PackedValue {
    pub fn as_value(&self) -> Value<'_> {
        Value::from_packed(&self.0)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The names must be distinct, and UTF-8.
    pub fn from_members<'a>(members: impl IntoIterator<Item = Item<'a>>) -> Self {
        let mut bytes = Vec::new();
        members.into_iter().for_each(|member| member.append_packed(Kind::Object, &mut bytes));
        Header::new(Kind::Object, bytes.len() as u64).replace_in(&mut bytes, 0..0);
        Self(bytes)
    }
}

impl From<Value<'_>> for PackedValue {
    fn from(value: Value) -> Self {
        let mut bytes = Vec::with_capacity(value.packed_length());
        value.append_packed(&mut bytes);
        Self(bytes)
    }
}

impl Item<'_> {
    pub(crate) fn append_packed(self, kind: Kind, output: &mut Vec<u8>) {
        if kind == Kind::Object {
            packed::append_contents(output, Kind::String, self.name);
        }
        self.value.append_packed(output);
    }
}

impl<'a> Value<'a> {
    pub const EMPTY_ARRAY: Self = Self::Array(Collection::EMPTY_ARRAY);
    pub const EMPTY_OBJECT: Self = Self::Object(Collection(Items::Packed(Kind::Object, &[])));

    /// Decodes the value at the start of `bytes`. Panics, now or later, unless this crate wrote it.
    #[inline]
    pub fn from_packed(mut bytes: &'a [u8]) -> Self {
        Self::from_parts(packed::read_value(&mut bytes))
    }

    /// Like [`Self::from_packed`], for untrusted `bytes` that must be exactly one value.
    pub fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        let parts = packed::read_valid_value(&mut bytes, MAX_DEPTH)?;
        bytes.is_empty().then(|| Self::from_parts(parts))
    }

    #[inline]
    pub(crate) fn from_parts((header, contents): (Header, &'a [u8])) -> Self {
        match header.kind {
            Kind::Literal if header.argument == 0 => Self::Null,
            Kind::Literal => Self::Boolean(header.argument == 2),
            Kind::Unsigned => Self::Integer(header.argument.into()),
            Kind::Negative => Self::Integer(-1 - i128::from(header.argument)),
            Kind::Decimal | Kind::Float => Self::Float(header.to_float()),
            Kind::String => Self::String(contents),
            Kind::Array => Self::Array(Collection(Items::Packed(Kind::Array, contents))),
            Kind::Object => Self::Object(Collection(Items::Packed(Kind::Object, contents))),
        }
    }

    pub(crate) fn from_container(container: &'a Container) -> Self {
        let items = Collection(Items::Chunked(container));
        if container.kind() == Kind::Object { Self::Object(items) } else { Self::Array(items) }
    }

    #[inline]
    pub(crate) fn to_header(self) -> Header {
        match self {
            Self::Null => Header::new(Kind::Literal, 0),
            Self::Boolean(is_true) => Header::new(Kind::Literal, 1 + u64::from(is_true)),
            Self::Integer(number @ 0..) => Header::new(Kind::Unsigned, number as u64),
            Self::Integer(number) => Header::new(Kind::Negative, (-1 - number) as u64),
            Self::Float(number) => Header::from_float(number),
            Self::String(text) => Header::new(Kind::String, text.len() as u64),
            Self::Array(items) | Self::Object(items) => {
                Header::new(items.kind(), items.content_length() as u64)
            }
        }
    }

    /// Takes constant time.
    pub fn packed_length(self) -> usize {
        self.to_header().value_length()
    }

    /// The memory of this value within a document.
    pub fn memory_bytes(self) -> usize {
        match self.as_collection() {
            Some(Collection(Items::Chunked(container))) => container.heap_bytes(),
            _ => self.packed_length(),
        }
    }

    pub fn append_packed(self, output: &mut Vec<u8>) {
        self.to_header().append_to(output);
        match self {
            Self::String(text) => output.extend_from_slice(text),
            Self::Array(items) | Self::Object(items) => match items.0 {
                Items::Packed(_, bytes) => output.extend_from_slice(bytes),
                Items::Chunked(container) => container.append_chunks(0..usize::MAX, output),
            },
            _ => {}
        }
    }

    #[inline]
    pub fn as_collection(self) -> Option<Collection<'a>> {
        match self {
            Self::Array(items) | Self::Object(items) => Some(items),
            _ => None,
        }
    }

    /// The name that `JSON.TYPE` reports.
    pub fn type_name(self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Boolean(_) => "boolean",
            Self::Integer(_) => "integer",
            Self::Float(_) => "number",
            Self::String(_) => "string",
            Self::Array(_) => "array",
            Self::Object(_) => "object",
        }
    }

    /// The most arrays and objects that enclose each other, including this value.
    pub fn measure_depth(self) -> usize {
        self.as_collection().map_or(0, |items| {
            1 + items.iter().map(|item| item.value.measure_depth()).max().unwrap_or(0)
        })
    }

    /// Orders two numbers exactly, or two strings by code point.
    pub(crate) fn compare_scalars(self, other: Value) -> Option<Ordering> {
        match (self, other) {
            (Self::Integer(left), Value::Integer(right)) => Some(left.cmp(&right)),
            (Self::Float(left), Value::Float(right)) => left.partial_cmp(&right),
            (Self::Integer(left), Value::Float(right)) => {
                Some((left as f64).partial_cmp(&right)?.then(left.cmp(&(right as i128))))
            }
            (Self::Float(_), Value::Integer(_)) => Some(other.compare_scalars(self)?.reverse()),
            (Self::String(left), Value::String(right)) => Some(left.cmp(right)),
            _ => None,
        }
    }
}

/// Ignores the order of members, and the difference between 1 and 1.0.
impl PartialEq<Value<'_>> for Value<'_> {
    fn eq(&self, other: &Value) -> bool {
        fn sort_members(members: Collection<'_>) -> impl Iterator<Item = (&[u8], Value<'_>)> {
            let mut members = Vec::from_iter(members.iter().map(|item| (item.name, item.value)));
            members.sort_unstable_by_key(|member| member.0);
            members.into_iter()
        }
        match (*self, *other) {
            (Self::Null, Value::Null) => true,
            (Self::Boolean(left), Value::Boolean(right)) => left == right,
            (Self::Array(left), Value::Array(right)) => {
                left.iter().map(|item| item.value).eq(right.iter().map(|item| item.value))
            }
            (Self::Object(left), Value::Object(right)) => {
                left.len() == right.len() && sort_members(left).eq(sort_members(right))
            }
            (left, right) => left.compare_scalars(right) == Some(Ordering::Equal),
        }
    }
}

impl<'a> Collection<'a> {
    pub(crate) const EMPTY_ARRAY: Self = Self(Items::Packed(Kind::Array, &[]));

    #[inline]
    pub(crate) fn kind(self) -> Kind {
        match self.0 {
            Items::Packed(kind, _) => kind,
            Items::Chunked(container) => container.kind(),
        }
    }

    #[inline]
    pub(crate) fn content_length(self) -> usize {
        match self.0 {
            Items::Packed(_, bytes) => bytes.len(),
            Items::Chunked(container) => container.content_length(),
        }
    }

    pub fn len(self) -> usize {
        match self.0 {
            Items::Packed(kind, bytes) => packed::iter_items(kind, bytes).count(),
            Items::Chunked(container) => container.len(),
        }
    }

    pub fn is_empty(self) -> bool {
        self.content_length() == 0
    }

    /// Returns the index and the value of an item.
    #[inline]
    pub(crate) fn find_item(self, step: Step) -> Option<(usize, Value<'a>)> {
        match self.0 {
            Items::Packed(kind, bytes) => packed::find_item(kind, bytes, step)
                .map(|(index, offset)| (index, Value::from_packed(&bytes[offset..]))),
            Items::Chunked(container) => container.find_item(step),
        }
    }

    /// `None` also if an array is asked for a name, or an object for an index.
    #[inline]
    pub fn get(self, step: Step) -> Option<Value<'a>> {
        self.find_item(step).map(|item| item.1)
    }

    pub fn iter(self) -> impl Iterator<Item = Item<'a>> {
        self.iter_from(0)
    }

    pub(crate) fn is_array(self) -> bool {
        self.kind() == Kind::Array
    }

    /// Each value, with the step that leads to it.
    pub(crate) fn iter_steps(self) -> impl Iterator<Item = (Step<'a>, Value<'a>)> {
        let is_array = self.is_array();
        self.iter().enumerate().map(move |(index, Item { name, value })| {
            (if is_array { Step::Index(index) } else { Step::Name(name) }, value)
        })
    }

    pub fn iter_from(self, index: usize) -> impl Iterator<Item = Item<'a>> {
        let (bytes, (chunks, skipped_count)) = match self.0 {
            Items::Packed(_, bytes) => (bytes, (ChunkIterator::default(), index)),
            Items::Chunked(container) => (&[][..], container.get_chunks_from(index)),
        };
        ItemIterator { kind: self.kind(), bytes, chunks }.skip(skipped_count)
    }
}

struct ItemIterator<'a> {
    kind: Kind,
    /// The rest of the current chunk.
    bytes: &'a [u8],
    chunks: ChunkIterator<'a>,
}

impl<'a> Iterator for ItemIterator<'a> {
    type Item = Item<'a>;

    #[inline]
    fn next(&mut self) -> Option<Item<'a>> {
        while self.bytes.is_empty() {
            match &self.chunks.next()?.content {
                Content::Items(bytes) => self.bytes = bytes,
                Content::Child(child) => return Some(child.as_item()),
            }
        }
        let has_name = self.kind == Kind::Object;
        let name = if has_name { packed::read_value(&mut self.bytes).1 } else { &[] };
        Some(Item { name, value: Value::from_parts(packed::read_value(&mut self.bytes)) })
    }
}
