//! Requests: an incremental parser that borrows arguments from its input, and an encoder.

use smallvec::SmallVec;

use crate::inline::InlineArguments;
use crate::{Protocol, ReplyWriter, parse_integer};

/// The command name followed by its arguments.
pub type Arguments<'a> = SmallVec<[&'a [u8]; 8]>;

/// The longest valid length line: a type byte, a sign, 19 digits and CRLF.
const MAX_HEADER_BYTES: usize = 23;

/// Size limits of one request. A request is refused as soon as a header exceeds one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub max_argument_count: usize,
    pub max_argument_bytes: usize,
    pub max_inline_bytes: usize,
    pub max_request_bytes: usize,
    /// Above this argument count, [`RequestParser::parse`] leaves the request to
    /// [`RequestParser::scan`].
    pub max_collected_count: usize,
}

impl Limits {
    /// Redis's default limits.
    pub const DEFAULT: Self = Self {
        max_argument_count: i32::MAX as usize,
        max_argument_bytes: 512 << 20,
        max_inline_bytes: 64 << 10,
        max_request_bytes: 1 << 30,
        max_collected_count: usize::MAX,
    };

    /// The limits of a connection that must still authenticate.
    pub const UNAUTHENTICATED: Self =
        Self { max_argument_count: 10, max_argument_bytes: 16 << 10, ..Self::DEFAULT };
}

impl Default for Limits {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// A malformed or oversized request. Reply `-ERR {error}` and close the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("Protocol error: invalid multibulk length")]
    InvalidArgumentCount,
    #[error("Protocol error: invalid bulk length")]
    InvalidArgumentLength,
    #[error("Protocol error: expected '$', got '{}'", char::from(*.0))]
    UnexpectedType(u8),
    #[error("Protocol error: too big inline request")]
    InlineTooLarge,
    #[error("Protocol error: unbalanced quotes in request")]
    UnbalancedQuotes,
    #[error("Protocol error: request exceeds the limit of {0} bytes")]
    RequestTooLarge(usize),
    /// See [`Limits::max_collected_count`]. The request may be valid.
    #[error("Protocol error: too many arguments to collect")]
    NotCollected,
}

/// One complete request.
#[derive(Debug, PartialEq, Eq)]
pub struct Request<'a> {
    /// Empty for a blank line or an empty array, which gets no reply.
    pub arguments: Arguments<'a>,
    /// The number of input bytes that the request occupies.
    pub length: usize,
}

/// Parses the requests of one connection in time linear in their size, however they are split.
///
/// An incomplete request costs constant memory: the parser keeps its scan offset, and collects the
/// arguments in a second pass once the last byte has arrived.
#[derive(Debug, Default)]
pub struct RequestParser {
    limits: Limits,
    /// Where scanning of the incomplete request resumes; 0 at the start of a request.
    resume_offset: usize,
    argument_count: usize,
    remaining_argument_count: usize,
    required_length: usize,
    inline: InlineArguments,
}

impl RequestParser {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    pub fn set_limits(&mut self, limits: Limits) {
        self.limits = limits;
    }

    /// After `Ok(None)`, returns a lower bound on the length of the incomplete request.
    pub fn get_required_length(&self) -> usize {
        self.required_length
    }

    /// Estimates the length of the incomplete request from its arguments so far.
    pub fn estimate_length(&self) -> usize {
        let seen_count = self.argument_count.saturating_sub(self.remaining_argument_count);
        let mean_length = self.resume_offset.checked_div(seen_count).unwrap_or(0);
        let rest_length = self.remaining_argument_count.saturating_sub(1) * mean_length;
        (self.required_length + rest_length + rest_length / 2).min(self.limits.max_request_bytes)
    }

    /// Continues with up to `max_count` arguments of a request for which [`Self::parse`] returned
    /// [`ProtocolError::NotCollected`]. Returns its length once it is complete, and keeps doing so.
    pub fn scan(&mut self, input: &[u8], max_count: usize) -> Result<Option<usize>, ProtocolError> {
        if input.first() != Some(&b'*') {
            self.required_length = 0;
            return Ok(memchr::memchr(b'\n', input).map(|index| index + 1));
        }
        if self.resume_offset == 0 {
            (self.argument_count, self.resume_offset) =
                self.parse_count(input)?.expect("`parse` has read the header");
            self.remaining_argument_count = self.argument_count;
        }
        let count = self.remaining_argument_count.min(max_count);
        let later_count = self.remaining_argument_count - count;
        self.required_length = input.len() + 1;
        if let Some(end) = self.scan_arguments(input, self.resume_offset, count, |_| {})? {
            (self.resume_offset, self.required_length) = (end, end);
            self.remaining_argument_count = 0;
        }
        self.remaining_argument_count += later_count;
        Ok((self.remaining_argument_count == 0).then_some(self.resume_offset))
    }

    /// Parses the request at the start of `input`.
    ///
    /// After `Ok(None)`, the next call must pass the same bytes followed by more. After a complete
    /// request the parser has no state, so the caller may parse the same request again.
    #[inline]
    pub fn parse<'a>(&'a mut self, input: &'a [u8]) -> Result<Option<Request<'a>>, ProtocolError> {
        self.required_length = input.len() + 1;
        match input.first() {
            None => Ok(None),
            Some(b'*') => self.parse_array(input),
            Some(_) => self.parse_inline(input),
        }
    }

    #[inline]
    fn parse_array<'a>(&mut self, input: &'a [u8]) -> Result<Option<Request<'a>>, ProtocolError> {
        let Some((count, offset)) = self.parse_count(input)? else { return Ok(None) };
        if count > self.limits.max_collected_count {
            return Err(ProtocolError::NotCollected);
        }
        if self.resume_offset != 0 {
            let (offset, count) = (self.resume_offset, self.remaining_argument_count);
            if self.scan_arguments(input, offset, count, |_| {})?.is_none() {
                return Ok(None);
            }
            self.resume_offset = 0;
        }
        let mut arguments = Arguments::new();
        let visit = |bytes| arguments.push(bytes);
        let Some(length) = self.scan_arguments(input, offset, count, visit)? else {
            self.argument_count = count;
            return Ok(None);
        };
        Ok(Some(Request { arguments, length }))
    }

    /// Returns the argument count and the offset of the first argument.
    #[inline]
    fn parse_count(&self, input: &[u8]) -> Result<Option<(usize, usize)>, ProtocolError> {
        let Some((count, offset)) = parse_header(input, 0, ProtocolError::InvalidArgumentCount)?
        else {
            return Ok(None);
        };
        let count = usize::try_from(count).unwrap_or(0);
        if count > self.limits.max_argument_count {
            return Err(ProtocolError::InvalidArgumentCount);
        }
        Ok(Some((count, offset)))
    }

    /// Visits `count` bulk strings from `offset` and returns their end, or saves the progress.
    #[inline]
    fn scan_arguments<'a>(
        &mut self,
        input: &'a [u8],
        mut offset: usize,
        mut count: usize,
        mut visit: impl FnMut(&'a [u8]),
    ) -> Result<Option<usize>, ProtocolError> {
        const INVALID_LENGTH: ProtocolError = ProtocolError::InvalidArgumentLength;
        while count > 0 {
            match input.get(offset) {
                None => break,
                Some(b'$') => {}
                Some(&byte) => return Err(ProtocolError::UnexpectedType(byte)),
            }
            let Some((length, start)) = parse_header(input, offset, INVALID_LENGTH)? else {
                break;
            };
            if length < 0 || length as usize > self.limits.max_argument_bytes {
                return Err(INVALID_LENGTH);
            }
            let end = start + length as usize + 2;
            if end > self.limits.max_request_bytes {
                return Err(ProtocolError::RequestTooLarge(self.limits.max_request_bytes));
            }
            if end > input.len() {
                self.required_length = end;
                break;
            }
            visit(&input[start..end - 2]);
            offset = end;
            count -= 1;
        }
        if count == 0 {
            return Ok(Some(offset));
        }
        self.resume_offset = offset;
        self.remaining_argument_count = count;
        Ok(None)
    }

    #[cold]
    fn parse_inline(&mut self, input: &[u8]) -> Result<Option<Request<'_>>, ProtocolError> {
        let start = self.resume_offset;
        let newline_index = memchr::memchr(b'\n', &input[start..]).map(|index| start + index);
        if newline_index.unwrap_or(input.len()) > self.limits.max_inline_bytes {
            return Err(ProtocolError::InlineTooLarge);
        }
        let Some(newline_index) = newline_index else {
            self.resume_offset = input.len();
            return Ok(None);
        };
        self.resume_offset = 0;
        let arguments = self.inline.split_line(&input[..newline_index])?;
        if arguments.len() > self.limits.max_collected_count {
            return Err(ProtocolError::NotCollected);
        }
        Ok(Some(Request { arguments, length: newline_index + 1 }))
    }
}

/// Parses the length line whose type byte is at `offset`. Returns its value and the next offset.
#[inline(always)]
fn parse_header(
    input: &[u8],
    offset: usize,
    error: ProtocolError,
) -> Result<Option<(i64, usize)>, ProtocolError> {
    match input[offset..] {
        [_, ones @ b'0'..=b'9', b'\r', _, ..] => Ok(Some((i64::from(ones - b'0'), offset + 4))),
        [_, tens @ b'1'..=b'9', ones @ b'0'..=b'9', b'\r', _, ..] => {
            Ok(Some((i64::from((tens - b'0') * 10 + (ones - b'0')), offset + 5)))
        }
        ref line => match line.iter().take(MAX_HEADER_BYTES).position(|&byte| byte == b'\r') {
            Some(end) if end + 1 < line.len() => {
                Ok(Some((parse_integer(&line[1..end]).ok_or(error)?, offset + end + 2)))
            }
            None if line.len() >= MAX_HEADER_BYTES => Err(error),
            _ => Ok(None),
        },
    }
}

/// Appends a request to `output`. `arguments` starts with the command name.
pub fn encode_request<A: AsRef<[u8]>>(output: &mut Vec<u8>, arguments: &[A]) {
    ReplyWriter::new(output, Protocol::Resp2).write_bulk_array(arguments);
}
