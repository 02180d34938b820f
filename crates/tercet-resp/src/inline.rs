//! Inline requests: one line of arguments separated by whitespace, with optional quoting.

use crate::{Arguments, ProtocolError};

/// Storage for the unescaped arguments of the last inline request.
#[derive(Debug, Default)]
pub(crate) struct InlineArguments {
    bytes: Vec<u8>,
}

impl InlineArguments {
    pub(crate) fn split_line(&mut self, mut line: &[u8]) -> Result<Arguments<'_>, ProtocolError> {
        self.bytes.clear();
        let mut ranges = smallvec::SmallVec::<[std::ops::Range<usize>; 8]>::new();
        loop {
            line = line.trim_ascii_start();
            if line.is_empty() {
                return Ok(ranges.into_iter().map(|range| &self.bytes[range]).collect());
            }
            let start = self.bytes.len();
            line = self.read_argument(line)?;
            ranges.push(start..self.bytes.len());
        }
    }

    fn read_argument<'a>(&mut self, mut line: &'a [u8]) -> Result<&'a [u8], ProtocolError> {
        loop {
            match line {
                [] | [b' ' | b'\t' | b'\r', ..] => return Ok(line),
                [quote @ (b'"' | b'\''), rest @ ..] => return self.read_quoted(*quote, rest),
                [byte, rest @ ..] => {
                    self.bytes.push(*byte);
                    line = rest;
                }
            }
        }
    }

    fn read_quoted<'a>(
        &mut self,
        quote: u8,
        mut line: &'a [u8],
    ) -> Result<&'a [u8], ProtocolError> {
        loop {
            let (byte, rest) = match (quote, line) {
                (_, []) => return Err(ProtocolError::UnbalancedQuotes),
                (b'"', [b'\\', b'x', high, low, rest @ ..])
                    if high.is_ascii_hexdigit() && low.is_ascii_hexdigit() =>
                {
                    (decode_hex_digit(*high) << 4 | decode_hex_digit(*low), rest)
                }
                (b'"', [b'\\', escape, rest @ ..]) => (decode_escape(*escape), rest),
                (b'\'', [b'\\', b'\'', rest @ ..]) => (b'\'', rest),
                (_, [byte, rest @ ..]) if *byte != quote => (*byte, rest),
                (_, [_, rest @ ..]) if rest.first().is_none_or(u8::is_ascii_whitespace) => {
                    return Ok(rest);
                }
                _ => return Err(ProtocolError::UnbalancedQuotes),
            };
            self.bytes.push(byte);
            line = rest;
        }
    }
}

fn decode_hex_digit(digit: u8) -> u8 {
    if digit.is_ascii_digit() { digit - b'0' } else { digit.to_ascii_lowercase() - b'a' + 10 }
}

fn decode_escape(escape: u8) -> u8 {
    match escape {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'a' => 0x07,
        other => other,
    }
}
