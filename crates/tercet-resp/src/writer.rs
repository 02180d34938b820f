//! Reply encoding.

use crate::DoubleBuffer;
use crate::double::{DOUBLE_BUFFER_BYTES, DoubleParts};

/// How many scores are converted before their text is written.
const SCORE_BATCH_LENGTH: usize = 16;
/// The headers and line ends of a member below 100 bytes, and its score.
const SCORED_MEMBER_OVERHEAD: usize = 43;

/// The protocol version of a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Protocol {
    #[default]
    Resp2,
    Resp3,
}

/// Appends replies to a buffer. In RESP2, each RESP3 type is written as its RESP2 equivalent.
#[derive(Debug)]
pub struct ReplyWriter<'a> {
    pub buffer: &'a mut Vec<u8>,
    pub protocol: Protocol,
    max_length: usize,
    discarded_length: usize,
}

impl<'a> ReplyWriter<'a> {
    #[inline]
    pub fn new(buffer: &'a mut Vec<u8>, protocol: Protocol) -> Self {
        Self { buffer, protocol, max_length: usize::MAX, discarded_length: 0 }
    }

    /// Discards the strings, doubles and array headers that would add more than `max_bytes` to the
    /// buffer. The reply is invalid if [`Self::get_discarded_length`] is not 0.
    #[inline]
    pub fn with_limit(self, max_bytes: usize) -> Self {
        Self { max_length: self.buffer.len().saturating_add(max_bytes), ..self }
    }

    #[inline]
    pub fn get_discarded_length(&self) -> usize {
        self.discarded_length
    }

    /// Whether a line of `length` bytes fits. Otherwise counts it and `get_header_length()`.
    #[inline]
    fn check_limit(&mut self, length: usize, get_header_length: impl FnOnce() -> usize) -> bool {
        let fits = self.buffer.len() + length <= self.max_length;
        if !fits {
            std::hint::cold_path();
            self.discarded_length += get_header_length() + length + 2;
        }
        fits
    }

    #[inline]
    pub fn is_resp3(&self) -> bool {
        self.protocol == Protocol::Resp3
    }

    /// Returns the offset of the next byte, for [`Self::insert_array_header`] or truncation.
    #[inline]
    pub fn get_offset(&self) -> usize {
        self.buffer.len()
    }

    /// Appends bytes that are already encoded.
    #[inline]
    pub fn write_raw(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    #[inline]
    pub fn write_ok(&mut self) {
        self.write_raw(b"+OK\r\n");
    }

    /// Writes a simple string. CR and LF in `text` become spaces.
    pub fn write_simple(&mut self, text: impl AsRef<[u8]>) {
        self.write_sanitized_line(b'+', text.as_ref());
    }

    /// Writes an error. `message` starts with its code, such as `ERR`. CR and LF become spaces.
    pub fn write_error(&mut self, message: impl AsRef<[u8]>) {
        self.write_sanitized_line(b'-', message.as_ref());
    }

    #[inline]
    pub fn write_integer(&mut self, value: i64) {
        match usize::try_from(value) {
            Ok(value) => self.write_header(b':', value),
            Err(_) => self.write_line(b':', itoa::Buffer::new().format(value).as_bytes()),
        }
    }

    /// Writes a count or length as an integer.
    #[inline]
    pub fn write_count(&mut self, count: usize) {
        self.write_header(b':', count);
    }

    #[inline]
    pub fn write_bulk(&mut self, bytes: impl AsRef<[u8]>) {
        let bytes = bytes.as_ref();
        if !self.check_limit(bytes.len(), || count_digits(bytes.len()) + 3) {
            return;
        }
        self.buffer.reserve(bytes.len() + 16);
        self.write_header(b'$', bytes.len());
        self.write_raw(bytes);
        self.write_raw(b"\r\n");
    }

    /// Writes a bulk string, or null for `None`.
    #[inline]
    pub fn write_optional_bulk(&mut self, bytes: Option<impl AsRef<[u8]>>) {
        match bytes {
            Some(bytes) => self.write_bulk(bytes),
            None => self.write_null(),
        }
    }

    /// Writes the decimal digits of `value` as a bulk string.
    pub fn write_bulk_integer(&mut self, value: impl itoa::Integer) {
        self.write_bulk(itoa::Buffer::new().format(value));
    }

    /// Writes an array of bulk strings.
    pub fn write_bulk_array<I>(&mut self, elements: I)
    where
        I: IntoIterator<Item: AsRef<[u8]>, IntoIter: ExactSizeIterator>,
    {
        let elements = elements.into_iter();
        self.write_array_header(elements.len());
        elements.for_each(|element| self.write_bulk(element));
    }

    /// Writes null, which in RESP2 is the null bulk string.
    #[inline]
    pub fn write_null(&mut self) {
        if self.is_resp3() { self.write_raw(b"_\r\n") } else { self.write_raw(b"$-1\r\n") }
    }

    /// Writes null, which in RESP2 is the null array.
    #[inline]
    pub fn write_null_array(&mut self) {
        if self.is_resp3() { self.write_raw(b"_\r\n") } else { self.write_raw(b"*-1\r\n") }
    }

    pub fn write_boolean(&mut self, value: bool) {
        if self.is_resp3() {
            self.write_raw(if value { b"#t\r\n" } else { b"#f\r\n" });
        } else {
            self.write_count(value.into());
        }
    }

    #[inline]
    pub fn write_double(&mut self, value: f64) {
        self.write_double_text(DoubleBuffer::new().format(value));
    }

    /// Writes each member as a bulk string and its score as a double, in an array of two if `is_pair`.
    /// It is most of the work of a leaderboard's range: see `journal/hot-slot.md`.
    pub fn write_scored_members(&mut self, entries: &[(&[u8], f64)], is_pair: bool) {
        let mut scores = [DoubleParts::EMPTY; SCORE_BATCH_LENGTH];
        for entries in entries.chunks(SCORE_BATCH_LENGTH) {
            let (mut max_end, mut max_member_length) = (self.buffer.len(), 0);
            for (parts, (member, score)) in scores.iter_mut().zip(entries) {
                parts.convert(*score);
                max_end += member.len() + SCORED_MEMBER_OVERHEAD;
                max_member_length = max_member_length.max(member.len());
            }
            if max_member_length < SHORT_BULK_HEADERS.len() && max_end <= self.max_length {
                self.write_short_members(entries, &scores, is_pair, max_end);
                continue;
            }
            for (member, score) in entries {
                if is_pair {
                    self.write_array_header(2);
                }
                self.write_bulk(member);
                self.write_double(*score);
            }
        }
    }

    /// Each store has a fixed length, and the next one overwrites its excess.
    #[inline(always)]
    fn write_short_members(
        &mut self,
        entries: &[(&[u8], f64)],
        scores: &[DoubleParts],
        is_pair: bool,
        max_end: usize,
    ) {
        const MAX_WRITTEN_BYTES: usize = 128 + DOUBLE_BUFFER_BYTES;
        let (mut end, is_resp3) = (self.buffer.len(), self.is_resp3());
        self.buffer.resize(max_end + MAX_WRITTEN_BYTES, 0);
        let buffer = &mut self.buffer[..];
        for (&(member, _), score) in entries.iter().zip(scores) {
            let output: &mut [u8; MAX_WRITTEN_BYTES] =
                buffer[end..].first_chunk_mut().expect("max_end covers all entries");
            let write_header = |output: &mut [u8], length: usize| {
                output[..8].copy_from_slice(&SHORT_BULK_HEADERS[length]);
                4 + usize::from(length >= 10)
            };
            output[..4].copy_from_slice(b"*2\r\n");
            let mut offset = if is_pair { 4 } else { 0 };
            offset += write_header(&mut output[offset..], member.len());
            copy_short_bytes(&mut output[offset..][..member.len()], member);
            offset += member.len();
            output[offset..][..4].copy_from_slice(b"\r\n, ");
            offset += 2;
            offset +=
                if is_resp3 { 1 } else { write_header(&mut output[offset..], score.get_length()) };
            score.write_text(output[offset..].first_chunk_mut().expect("the member is short"));
            offset += score.get_length();
            output[offset..][..2].copy_from_slice(b"\r\n");
            end += offset + 2;
        }
        self.buffer.truncate(end);
    }

    /// Writes a double that is already formatted.
    #[inline]
    pub fn write_double_text(&mut self, text: &str) {
        let text = text.as_bytes();
        if !self.is_resp3() {
            self.write_bulk(text);
        } else if self.check_limit(text.len(), || 1) {
            self.write_line(b',', text);
        }
    }

    pub fn write_big_number(&mut self, digits: &[u8]) {
        if self.is_resp3() {
            self.write_sanitized_line(b'(', digits)
        } else {
            self.write_bulk(digits)
        }
    }

    /// Writes a verbatim string. `format` is normally `b"txt"`.
    pub fn write_verbatim(&mut self, format: &[u8; 3], text: impl AsRef<[u8]>) {
        let text = text.as_ref();
        if !self.is_resp3() {
            return self.write_bulk(text);
        }
        self.write_header(b'=', text.len() + 4);
        self.write_raw(format);
        self.write_line(b':', text);
    }

    #[inline]
    pub fn write_array_header(&mut self, element_count: usize) {
        if self.check_limit(0, || count_digits(element_count) + 1) {
            self.write_header(b'*', element_count);
        }
    }

    #[inline]
    pub fn write_map_header(&mut self, pair_count: usize) {
        if self.is_resp3() {
            self.write_header(b'%', pair_count)
        } else {
            self.write_header(b'*', pair_count * 2)
        }
    }

    #[inline]
    pub fn write_set_header(&mut self, element_count: usize) {
        self.write_header(if self.is_resp3() { b'~' } else { b'*' }, element_count);
    }

    #[inline]
    pub fn write_push_header(&mut self, element_count: usize) {
        self.write_header(if self.is_resp3() { b'>' } else { b'*' }, element_count);
    }

    /// Inserts an array header before the elements written since `offset`.
    pub fn insert_array_header(&mut self, offset: usize, element_count: usize) {
        self.insert_at(offset, |writer| writer.write_array_header(element_count));
    }

    /// Inserts the output of `write` at `offset`, in time linear in the bytes after `offset`.
    pub fn insert_at(&mut self, offset: usize, write: impl FnOnce(&mut Self)) {
        let old_length = self.buffer.len();
        write(self);
        let inserted_length = self.buffer.len() - old_length;
        self.buffer[offset..].rotate_right(inserted_length);
    }

    /// Lengths below 1000 are fixed-size stores, which avoids a `memcpy` call.
    #[inline]
    fn write_header(&mut self, prefix: u8, value: usize) {
        let digit = |divisor: usize| b'0' + (value / divisor % 10) as u8;
        match value {
            0..10 => self.write_raw(&[prefix, digit(1), b'\r', b'\n']),
            10..100 => self.write_raw(&[prefix, digit(10), digit(1), b'\r', b'\n']),
            100..1000 => self.write_raw(&[prefix, digit(100), digit(10), digit(1), b'\r', b'\n']),
            _ => self.write_line(prefix, itoa::Buffer::new().format(value).as_bytes()),
        }
    }

    fn write_line(&mut self, prefix: u8, text: &[u8]) {
        self.buffer.reserve(text.len() + 3);
        self.buffer.push(prefix);
        self.write_raw(text);
        self.write_raw(b"\r\n");
    }

    fn write_sanitized_line(&mut self, prefix: u8, text: &[u8]) {
        self.buffer.push(prefix);
        let sanitize = |&byte| {
            if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }
        };
        self.buffer.extend(text.iter().map(sanitize));
        self.write_raw(b"\r\n");
    }
}

/// By length, with padding.
const SHORT_BULK_HEADERS: [[u8; 8]; 100] = {
    let (mut headers, mut length) = ([[0; 8]; 100], 0);
    while length < 100 {
        let (tens, ones) = (b'0' + length / 10, b'0' + length % 10);
        headers[length as usize] = match length {
            0..10 => [b'$', ones, b'\r', b'\n', 0, 0, 0, 0],
            _ => [b'$', tens, ones, b'\r', b'\n', 0, 0, 0],
        };
        length += 1;
    }
    headers
};

/// Copies the usual lengths in two overlapping parts, which avoids a call.
#[inline(always)]
fn copy_short_bytes(target: &mut [u8], source: &[u8]) {
    let mut copy_ends = |part_length: usize| {
        let start = source.len() - part_length;
        target[..part_length].copy_from_slice(&source[..part_length]);
        target[start..][..part_length].copy_from_slice(&source[start..][..part_length]);
    };
    match source.len() {
        8..=16 => copy_ends(8),
        17..=32 => copy_ends(16),
        _ => target.copy_from_slice(source),
    }
}

fn count_digits(value: usize) -> usize {
    crate::digits::count_digits(value as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limited_writer_measures_what_it_discards() {
        let write_reply = |protocol, max_bytes| {
            let mut buffer = b"earlier".to_vec();
            let mut reply = ReplyWriter::new(&mut buffer, protocol).with_limit(max_bytes);
            for length in [0, 9, 10, 1000, 12_345, 3] {
                reply.write_array_header(length);
                reply.write_bulk(vec![b'x'; length]);
                reply.write_double(length as f64 / 8.0);
                reply.write_scored_members(&[(&vec![b'x'; length], length as f64 / 7.0)], true);
            }
            (reply.get_offset(), reply.get_discarded_length())
        };
        for protocol in [Protocol::Resp2, Protocol::Resp3] {
            let (expected_length, _) = write_reply(protocol, usize::MAX);
            for max_bytes in (0..28_000).step_by(7) {
                let (length, discarded_length) = write_reply(protocol, max_bytes);
                assert_eq!(length + discarded_length, expected_length);
                assert!(length <= max_bytes + 32, "{length} bytes exceed {max_bytes}");
            }
        }
    }
}
