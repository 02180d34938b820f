//! Owned replies, for tools and tests.

use std::fmt;

use crate::{Frame, MalformedReply, ReplyWriter, parse_frame, parse_integer};

const MAX_DEPTH: usize = 256;

/// A complete reply.
#[derive(Clone, PartialEq, PartialOrd)]
pub enum Value {
    Simple(String),
    /// The message, including its code.
    Error(String),
    Integer(i64),
    Bulk(Vec<u8>),
    Null,
    Boolean(bool),
    Double(f64),
    BigNumber(String),
    Verbatim {
        format: [u8; 3],
        text: Vec<u8>,
    },
    Array(Vec<Value>),
    Map(Vec<(Value, Value)>),
    Set(Vec<Value>),
    Push(Vec<Value>),
}

impl Value {
    /// Parses the reply at the start of `input`. Returns it and its length, or `None` if incomplete.
    ///
    /// Each call starts over, so wait for a large reply with [`crate::ReplyScanner`] first.
    pub fn parse(input: &[u8]) -> Result<Option<(Self, usize)>, MalformedReply> {
        Self::parse_nested(input, 0)
    }

    fn parse_nested(input: &[u8], depth: usize) -> Result<Option<(Self, usize)>, MalformedReply> {
        if depth > MAX_DEPTH {
            return Err(MalformedReply::TooDeep(MAX_DEPTH));
        }
        let Some((frame, mut length)) = parse_frame(input)? else {
            return Ok(None);
        };
        let mut children = Vec::new();
        for _ in 0..frame.get_child_count() {
            let Some((child, child_length)) = Self::parse_nested(&input[length..], depth + 1)?
            else {
                return Ok(None);
            };
            children.push(child);
            length += child_length;
        }
        let decode_text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        let value = match frame {
            Frame::Simple(text) => Self::Simple(decode_text(text)),
            Frame::Error(message) => Self::Error(decode_text(message)),
            Frame::Integer(value) => Self::Integer(value),
            Frame::Bulk(bytes) => Self::Bulk(bytes.to_vec()),
            Frame::Null => Self::Null,
            Frame::Boolean(value) => Self::Boolean(value),
            Frame::Double(value) => Self::Double(value),
            Frame::BigNumber(digits) => Self::BigNumber(decode_text(digits)),
            Frame::Verbatim { format, text } => Self::Verbatim { format, text: text.to_vec() },
            Frame::Array(_) => Self::Array(children),
            Frame::Set(_) => Self::Set(children),
            Frame::Push(_) => Self::Push(children),
            Frame::Map(_) => {
                let mut children = children.into_iter();
                Self::Map(std::iter::from_fn(|| children.next().zip(children.next())).collect())
            }
        };
        Ok(Some((value, length)))
    }

    pub fn write_to(&self, writer: &mut ReplyWriter) {
        match self {
            Self::Simple(text) => writer.write_simple(text),
            Self::Error(message) => writer.write_error(message),
            Self::Integer(value) => writer.write_integer(*value),
            Self::Bulk(bytes) => writer.write_bulk(bytes),
            Self::Null => writer.write_null(),
            Self::Boolean(value) => writer.write_boolean(*value),
            Self::Double(value) => writer.write_double(*value),
            Self::BigNumber(digits) => writer.write_big_number(digits.as_bytes()),
            Self::Verbatim { format, text } => writer.write_verbatim(format, text),
            Self::Array(elements) => writer.write_array_header(elements.len()),
            Self::Set(elements) => writer.write_set_header(elements.len()),
            Self::Push(elements) => writer.write_push_header(elements.len()),
            Self::Map(pairs) => {
                writer.write_map_header(pairs.len());
                for (key, value) in pairs {
                    key.write_to(writer);
                    value.write_to(writer);
                }
            }
        }
        for element in self.as_array().unwrap_or_default() {
            element.write_to(writer);
        }
    }

    /// Returns whether this is the simple string `OK`.
    pub fn is_ok(&self) -> bool {
        matches!(self, Self::Simple(text) if text == "OK")
    }

    /// Returns the content of a simple, bulk or verbatim string.
    pub fn as_bytes(&self) -> Option<&[u8]> {
        match self {
            Self::Simple(text) => Some(text.as_bytes()),
            Self::Bulk(text) | Self::Verbatim { text, .. } => Some(text),
            _ => None,
        }
    }

    pub fn as_str(&self) -> Option<&str> {
        str::from_utf8(self.as_bytes()?).ok()
    }

    /// Returns an integer, or the value of a string that holds one.
    pub fn as_integer(&self) -> Option<i64> {
        match self {
            Self::Integer(value) => Some(*value),
            _ => parse_integer(self.as_bytes()?),
        }
    }

    pub fn as_error(&self) -> Option<&str> {
        match self {
            Self::Error(message) => Some(message),
            _ => None,
        }
    }

    /// Returns the elements of an array, set or push.
    pub fn as_array(&self) -> Option<&[Self]> {
        match self {
            Self::Array(elements) | Self::Set(elements) | Self::Push(elements) => Some(elements),
            _ => None,
        }
    }

    /// Looks up `name` in a map, or in an array of alternating names and values.
    pub fn get_field(&self, name: &str) -> Option<&Self> {
        let is_match = |key: &Self| key.as_str() == Some(name);
        match self {
            Self::Map(pairs) => pairs.iter().find(|pair| is_match(&pair.0)).map(|pair| &pair.1),
            _ => self
                .as_array()?
                .chunks_exact(2)
                .find(|pair| is_match(&pair[0]))
                .map(|pair| &pair[1]),
        }
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Bulk(text.into())
    }
}

impl From<i64> for Value {
    fn from(value: i64) -> Self {
        Self::Integer(value)
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Simple(text) => write!(formatter, "+{text}"),
            Self::Error(message) => write!(formatter, "-{message}"),
            Self::Integer(value) => write!(formatter, "{value}"),
            Self::Bulk(bytes) => write!(formatter, "\"{}\"", bytes.escape_ascii()),
            Self::Null => write!(formatter, "null"),
            Self::Boolean(value) => write!(formatter, "{value}"),
            Self::Double(value) => write!(formatter, "{value:?}"),
            Self::BigNumber(digits) => write!(formatter, "({digits}"),
            Self::Verbatim { text, .. } => write!(formatter, "=\"{}\"", text.escape_ascii()),
            Self::Array(elements) => write!(formatter, "{elements:?}"),
            Self::Set(elements) => write!(formatter, "~{elements:?}"),
            Self::Push(elements) => write!(formatter, ">{elements:?}"),
            Self::Map(pairs) => write!(formatter, "%{pairs:?}"),
        }
    }
}
