//! The logged changes of a document. Logs and backups contain them, so their meaning never changes.
//!
//! ```text
//! operation: u8 | location: packed array of strings and integers | operands: packed values
//! ```

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::packed::{self, Header, Kind};
use crate::{Collection, JsonError, Location, MAX_DEPTH, MAX_DOCUMENT_BYTES, Result, Step, Value};

const REPLACE: u8 = 1;
const ADD_MEMBER: u8 = 2;
const REMOVE_MEMBER: u8 = 3;
const SPLICE: u8 = 4;
const APPEND_STRING: u8 = 5;

/// Bounds the log record of one command, which repeats a location for each match.
const MAX_LIST_BYTES: usize = 2 * MAX_DOCUMENT_BYTES;

/// The longest header of a string, array or object within the limit of a document.
const MAX_HEADER_BYTES: usize = 5;

/// For a delta's offset, the header of its effect and its undo record.
const DELTA_OVERHEAD_BYTES: usize = 48;
/// A replaced value is copied once, into its undo record, and a delta several times.
const REPLACED_BYTE_DIVISOR: usize = 4;

/// A change of the value at a location. The operands are encoded in the order of the fields.
#[derive(Clone, Copy, Debug)]
pub enum Operation<'a> {
    Replace(Value<'a>),
    /// Appends to an object that has no member `name`.
    AddMember {
        name: &'a [u8],
        value: Value<'a>,
    },
    /// The object has a member `name`.
    RemoveMember {
        name: &'a [u8],
    },
    /// Replaces `removed_count` of an array's elements, from `index` on.
    Splice {
        index: usize,
        removed_count: usize,
        elements: Collection<'a>,
    },
    AppendString(&'a [u8]),
}

impl Operation<'_> {
    /// A splice that inserts nothing.
    pub fn remove_elements(index: usize, removed_count: usize) -> Self {
        Self::Splice { index, removed_count, elements: Collection::EMPTY_ARRAY }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Delta<'a> {
    pub location: Location<'a>,
    pub operation: Operation<'a>,
    /// The bytes that the operation inserts.
    pub(crate) payload: &'a [u8],
}

impl<'a> Delta<'a> {
    /// Returns `None` if `bytes` is malformed, or would nest a document too deeply.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&code, mut input) = bytes.split_first()?;
        let (_, location) = packed::read_valid_value(&mut input, 1)
            .filter(|(header, _)| header.kind == Kind::Array)?;
        let (mut steps, mut max_depth) = (location, MAX_DEPTH);
        while !steps.is_empty() {
            let kind = packed::read_value(&mut steps).0.kind;
            matches!(kind, Kind::String | Kind::Unsigned).then_some(())?;
            max_depth = max_depth.checked_sub(1)?;
        }
        let operands = input;
        let mut read_operand = |expected_kind: Option<Kind>, max_depth| {
            packed::read_valid_value(&mut input, max_depth)
                .filter(|(header, _)| expected_kind.is_none_or(|kind| kind == header.kind))
        };
        let (operation, payload) = match code {
            REPLACE => {
                (Operation::Replace(Value::from_parts(read_operand(None, max_depth)?)), operands)
            }
            ADD_MEMBER => {
                let name = read_operand(Some(Kind::String), 0)?.1;
                let value = Value::from_parts(read_operand(None, max_depth.checked_sub(1)?)?);
                (Operation::AddMember { name, value }, operands)
            }
            REMOVE_MEMBER => {
                (Operation::RemoveMember { name: read_operand(Some(Kind::String), 0)?.1 }, &[][..])
            }
            SPLICE => {
                let index = read_operand(Some(Kind::Unsigned), 0)?.0.argument as usize;
                let removed_count = read_operand(Some(Kind::Unsigned), 0)?.0.argument as usize;
                let array = read_operand(Some(Kind::Array), max_depth)?;
                let elements = Value::from_parts(array).as_collection()?;
                (Operation::Splice { index, removed_count, elements }, array.1)
            }
            APPEND_STRING => {
                let text = read_operand(Some(Kind::String), 0)?.1;
                (Operation::AppendString(text), text)
            }
            _ => return None,
        };
        input.is_empty().then_some(Self { location: Location(location), operation, payload })
    }

    /// The packed document, if the `encoded` delta replaces a whole one.
    pub fn get_new_root(encoded: &[u8]) -> Option<&[u8]> {
        const EMPTY_ARRAY: u8 = (Kind::Array as u8) << 5;
        encoded.strip_prefix(&[REPLACE, EMPTY_ARRAY])
    }

    /// Calls `visit` with the arguments of each command that makes this change to `key`.
    pub fn visit_commands(&self, key: &[u8], mut visit: impl FnMut(&[&[u8]])) {
        let mut visit_command = |name: &str, suffix: &str, operands: &[String]| {
            let path = format!("{}{suffix}", self.location);
            let prefix = [name.as_bytes(), key, path.as_bytes()].into_iter();
            visit(&Vec::from_iter(prefix.chain(operands.iter().map(String::as_bytes))));
        };
        match self.operation {
            Operation::Replace(value) => visit_command("JSON.SET", "", &[value.to_string()]),
            Operation::AddMember { name, value } => {
                visit_command("JSON.SET", &Step::Name(name).to_string(), &[value.to_string()])
            }
            Operation::RemoveMember { name } => {
                visit_command("JSON.DEL", &Step::Name(name).to_string(), &[])
            }
            Operation::Splice { index, removed_count, elements } => {
                if removed_count > 0 {
                    visit_command("JSON.DEL", &format!("[{index}:{}]", index + removed_count), &[]);
                }
                if !elements.is_empty() {
                    let texts = elements.iter().map(|element| element.value.to_string());
                    let operands = Vec::from_iter([index.to_string()].into_iter().chain(texts));
                    visit_command("JSON.ARRINSERT", "", &operands);
                }
            }
            Operation::AppendString(text) => {
                visit_command("JSON.STRAPPEND", "", &[Value::String(text).to_string()])
            }
        }
    }
}

/// What an encoded delta changes, which is much faster to find than [`Delta::decode`] is.
pub enum DeltaTarget<'a> {
    /// It replaces the value there with one that is not an array or object.
    Scalar(Location<'a>),
    StringEnd(Location<'a>),
    /// It inserts or removes elements of an array.
    Elements,
    Other,
}

impl<'a> DeltaTarget<'a> {
    /// The location is not validated, so only compare it, or call [`Location::has_index`].
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&code, mut input) = bytes.split_first()?;
        let location = Location(packed::split_value(&mut input)?.1);
        Some(match code {
            REPLACE if !packed::split_value(&mut input)?.0.is_collection() => {
                Self::Scalar(location)
            }
            APPEND_STRING => Self::StringEnd(location),
            SPLICE => Self::Elements,
            _ => Self::Other,
        })
    }
}

/// The deltas of one command, collected and checked against the limits before any is applied.
pub struct DeltaList {
    bytes: Vec<u8>,
    end_offsets: SmallVec<[usize; 2]>,
    /// The document's packed length after the deltas, ignoring changes of headers' lengths.
    document_length: usize,
    /// An upper bound of what `document_length` ignores.
    header_growth: usize,
    replaced_bytes: usize,
    key_bytes: usize,
    max_bytes: usize,
}

impl DeltaList {
    /// `root` is `None` for an absent key.
    pub fn new(root: Option<Value>) -> Self {
        let document_length = root.map_or(0, Value::packed_length);
        Self {
            bytes: Vec::new(),
            end_offsets: SmallVec::new(),
            document_length,
            header_growth: 0,
            replaced_bytes: 0,
            key_bytes: 0,
            max_bytes: usize::MAX,
        }
    }

    /// Makes [`Self::push`] fail once [`Self::count_bytes`] exceeds `max_bytes`. Each delta counts
    /// `key_bytes` for the key that its effect repeats.
    pub fn with_memory_limit(self, max_bytes: usize, key_bytes: usize) -> Self {
        Self { max_bytes, key_bytes, ..self }
    }

    /// The size of the deltas, with what each needs when it is logged.
    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
            + self.end_offsets.len() * (DELTA_OVERHEAD_BYTES + self.key_bytes)
            + self.replaced_bytes / REPLACED_BYTE_DIVISOR
    }

    pub fn is_empty(&self) -> bool {
        self.end_offsets.is_empty()
    }

    /// Completes the check of the document's size, since [`Self::push`] ignores headers. A `root` that
    /// an earlier release let exceed the limit may shrink.
    pub fn check_result(self, root: Value) -> Result<Self> {
        let is_too_large = self.document_length + self.header_growth > MAX_DOCUMENT_BYTES
            && self.measure_result(root) > MAX_DOCUMENT_BYTES.max(root.packed_length());
        if is_too_large { Err(JsonError::TooLarge) } else { Ok(self) }
    }

    /// Returns the packed length of `root` after the deltas, with the elements that they remove.
    fn measure_result(&self, root: Value) -> usize {
        let find_value = |location: Location| {
            (location.iter_steps())
                .try_fold(root, |parent, step| parent.as_collection()?.get(step))
                .expect("the deltas were derived from root")
        };
        // By location, how much the contents of its string, array or object grow.
        let mut growths = BTreeMap::<Location, isize>::new();
        for Delta { location, operation, payload } in self.iter().filter_map(Delta::decode) {
            let (location, removed_length) = match operation {
                Operation::Replace(_) => match location.split_last() {
                    Some((parent, _)) => (parent, find_value(location).packed_length()),
                    None => return payload.len(),
                },
                Operation::RemoveMember { name } => {
                    let value = find_value(location)
                        .as_collection()
                        .and_then(|members| members.get(Step::Name(name)));
                    (
                        location,
                        Value::String(name).packed_length() + value.map_or(0, Value::packed_length),
                    )
                }
                _ => (location, 0),
            };
            *growths.entry(location).or_default() +=
                payload.len() as isize - removed_length as isize;
        }
        // Descendants follow their ancestors.
        while let Some((location, growth)) = growths.pop_last() {
            let old = find_value(location).to_header();
            let length =
                Header::new(old.kind, old.argument.strict_add_signed(growth as i64)).value_length();
            let Some((parent, _)) = location.split_last() else { return length };
            *growths.entry(parent).or_default() += length as isize - old.value_length() as isize;
        }
        root.packed_length()
    }

    /// The encoding of each delta.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let start_offsets = [&0].into_iter().chain(&self.end_offsets);
        start_offsets.zip(&self.end_offsets).map(|(&start, &end)| &self.bytes[start..end])
    }

    pub fn replace_value(&mut self, location: Location, old: Value, new: Value) -> Result<()> {
        self.document_length = self.document_length.saturating_sub(old.packed_length());
        if !location.is_root() {
            self.replaced_bytes += old.packed_length();
        }
        self.push(location, Operation::Replace(new))
    }

    /// Counts a replacement as pure growth, unlike [`Self::replace_value`]. After an error the list
    /// must be discarded.
    pub fn push(&mut self, location: Location, operation: Operation) -> Result<()> {
        let output = &mut self.bytes;
        let (code, inserted, depth) = match operation {
            Operation::Replace(value) => (REPLACE, Some(value), 0),
            Operation::AddMember { value, .. } => (ADD_MEMBER, Some(value), 1),
            Operation::RemoveMember { .. } => (REMOVE_MEMBER, None, 0),
            Operation::Splice { elements, .. } => (SPLICE, Some(Value::Array(elements)), 0),
            Operation::AppendString(text) => (APPEND_STRING, Some(Value::String(text)), 0),
        };
        if let Some(value) = inserted {
            let step_count = location.iter_steps().count();
            // The headers of the location's value, of its ancestors and of a new name.
            self.header_growth += (step_count + 2) * MAX_HEADER_BYTES;
            if step_count + depth + value.measure_depth() > MAX_DEPTH {
                return Err(JsonError::TooDeep);
            }
            let growth = match operation {
                Operation::AddMember { name, .. } => name.len() + value.packed_length(),
                Operation::Splice { elements, .. } => elements.content_length(),
                Operation::AppendString(text) => text.len(),
                _ => value.packed_length(),
            };
            self.document_length += growth;
            if growth > 0 && self.document_length > MAX_DOCUMENT_BYTES {
                return Err(JsonError::TooLarge);
            }
        }
        output.reserve(64);
        output.push(code);
        packed::append_contents(output, Kind::Array, location.0);
        match operation {
            Operation::AddMember { name, .. } | Operation::RemoveMember { name } => {
                packed::append_contents(output, Kind::String, name)
            }
            Operation::Splice { index, removed_count, .. } => {
                packed::append_count(output, index);
                packed::append_count(output, removed_count);
            }
            Operation::Replace(_) | Operation::AppendString(_) => {}
        }
        inserted.inspect(|value| value.append_packed(output));
        if output.len() > MAX_LIST_BYTES {
            return Err(JsonError::TooCostly("its changes exceed 128 MiB"));
        }
        self.end_offsets.push(output.len());
        if self.count_bytes() > self.max_bytes {
            return Err(JsonError::OutOfMemory);
        }
        Ok(())
    }
}
