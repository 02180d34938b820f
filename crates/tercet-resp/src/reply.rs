//! Reply parsing without allocation.

use crate::parse_integer;

/// A scalar reply, or the header of an aggregate whose elements follow as further frames.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Frame<'a> {
    Simple(&'a [u8]),
    /// The message, including its code.
    Error(&'a [u8]),
    Integer(i64),
    Bulk(&'a [u8]),
    /// RESP3 null, or the RESP2 null bulk string or null array.
    Null,
    Boolean(bool),
    Double(f64),
    BigNumber(&'a [u8]),
    Verbatim {
        format: [u8; 3],
        text: &'a [u8],
    },
    /// The number of elements.
    Array(usize),
    /// The number of key-value pairs.
    Map(usize),
    Set(usize),
    Push(usize),
}

impl Frame<'_> {
    /// Returns the number of values nested directly in this frame.
    #[inline]
    pub fn get_child_count(&self) -> usize {
        match *self {
            Self::Array(count) | Self::Set(count) | Self::Push(count) => count,
            Self::Map(pair_count) => pair_count * 2,
            _ => 0,
        }
    }
}

/// Bytes that are not a valid reply. The connection is unusable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MalformedReply {
    #[error("reply has unknown type byte {0:#04x}")]
    UnknownType(u8),
    #[error("reply of type '{}' has invalid content", char::from(*.0))]
    InvalidContent(u8),
    #[error("reply exceeds the maximum nesting depth of {0}")]
    TooDeep(usize),
}

/// Parses the frame at the start of `input`. Returns it and its length, or `None` if incomplete.
#[inline]
pub fn parse_frame(input: &[u8]) -> Result<Option<(Frame<'_>, usize)>, MalformedReply> {
    let Some(newline_index) = input.iter().position(|&byte| byte == b'\n') else {
        return Ok(None);
    };
    let invalid = MalformedReply::InvalidContent(input[0]);
    let [type_byte, ref line @ .., b'\r'] = input[..newline_index] else {
        return Err(invalid);
    };
    let parse_length = || {
        let length = parse_integer(line).and_then(|length| u32::try_from(length).ok());
        length.map(|length| length as usize).ok_or(invalid)
    };
    let mut end = newline_index + 1;
    let frame = match (type_byte, line) {
        (b'$' | b'*', b"-1") | (b'_', b"") => Frame::Null,
        (b'$' | b'=' | b'!', _) => {
            let start = end;
            end += parse_length()? + 2;
            let Some(body) = input.get(start..end) else {
                return Ok(None);
            };
            match (type_byte, body.strip_suffix(b"\r\n").ok_or(invalid)?) {
                (b'$', body) => Frame::Bulk(body),
                (b'!', body) => Frame::Error(body),
                (_, body) => match body.split_first_chunk() {
                    Some((&format, [b':', text @ ..])) => Frame::Verbatim { format, text },
                    _ => return Err(invalid),
                },
            }
        }
        (b'+', _) => Frame::Simple(line),
        (b'-', _) => Frame::Error(line),
        (b':', _) => Frame::Integer(parse_integer(line).ok_or(invalid)?),
        (b'*', _) => Frame::Array(parse_length()?),
        (b'%', _) => Frame::Map(parse_length()?),
        (b'~', _) => Frame::Set(parse_length()?),
        (b'>', _) => Frame::Push(parse_length()?),
        (b'#', b"t" | b"f") => Frame::Boolean(line == b"t"),
        (b',', _) => {
            let value = str::from_utf8(line).ok().and_then(|text| text.parse().ok());
            Frame::Double(value.ok_or(invalid)?)
        }
        (b'(', _) => Frame::BigNumber(line),
        (b'#' | b'_', _) => return Err(invalid),
        _ => return Err(MalformedReply::UnknownType(type_byte)),
    };
    Ok(Some((frame, end)))
}

/// Finds the end of each reply on a connection, scanning each complete frame once.
#[derive(Debug, Default)]
pub struct ReplyScanner {
    offset: usize,
    /// The number of frames known to follow the one at `offset`.
    remaining_frame_count: usize,
}

impl ReplyScanner {
    /// Returns the length of the reply at the start of `input`, or `None` if it is incomplete, in
    /// which case the next call must pass the same bytes followed by more.
    #[inline]
    pub fn scan(&mut self, input: &[u8]) -> Result<Option<usize>, MalformedReply> {
        while let Some((frame, length)) = parse_frame(&input[self.offset..])? {
            self.offset += length;
            self.remaining_frame_count += frame.get_child_count();
            if self.remaining_frame_count == 0 {
                return Ok(Some(std::mem::take(&mut self.offset)));
            }
            self.remaining_frame_count -= 1;
        }
        Ok(None)
    }
}
