//! Parsers for command arguments, with Redis's error texts.

use std::ops::{Deref, Range, RangeInclusive};

use rustc_apfloat::ieee::Double;
use rustc_apfloat::{Float, Round};

use crate::long_double::{LongDouble, parse_float};
use crate::{CommandError, CommandResult};

/// An argument in uppercase, for matching against option names. Longer arguments match nothing.
pub(crate) struct Keyword {
    bytes: [u8; 16],
    length: usize,
}

impl Keyword {
    #[inline]
    pub(crate) fn new(argument: &[u8]) -> Self {
        let mut bytes = [0; 16];
        bytes
            .iter_mut()
            .zip(argument)
            .for_each(|(target, byte)| *target = byte.to_ascii_uppercase());
        Self { bytes, length: argument.len().min(bytes.len()) }
    }
}

impl Deref for Keyword {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// A cursor over the optional arguments of a command.
pub(crate) struct Options<'a> {
    pub(crate) remaining: &'a [&'a [u8]],
}

impl<'a> Options<'a> {
    #[inline]
    pub(crate) fn new(remaining: &'a [&'a [u8]]) -> Self {
        Self { remaining }
    }

    #[inline]
    pub(crate) fn take_keyword(&mut self) -> Option<Keyword> {
        self.remaining.split_off_first().map(|argument| Keyword::new(argument))
    }

    /// Consumes the next argument if it is `keyword`.
    pub(crate) fn take_flag(&mut self, keyword: &str) -> bool {
        let is_match = self.remaining.first().is_some_and(|argument| is_keyword(argument, keyword));
        self.remaining = &self.remaining[usize::from(is_match)..];
        is_match
    }

    #[inline]
    pub(crate) fn take_operand(&mut self) -> CommandResult<&'a [u8]> {
        Ok(self.take_operands(1)?[0])
    }

    #[inline]
    pub(crate) fn take_operands(&mut self, count: usize) -> CommandResult<&'a [&'a [u8]]> {
        self.remaining.split_off(..count).ok_or(CommandError::Syntax)
    }

    pub(crate) fn take_integer(&mut self) -> CommandResult<i64> {
        parse_integer(self.take_operand()?)
    }

    pub(crate) fn expect_end(&self) -> CommandResult {
        if self.remaining.is_empty() { Ok(()) } else { Err(CommandError::Syntax) }
    }
}

#[inline]
pub(crate) fn is_keyword(argument: &[u8], keyword: &str) -> bool {
    argument.eq_ignore_ascii_case(keyword.as_bytes())
}

pub(crate) fn check_length(description: &str, argument: &[u8], max_bytes: usize) -> CommandResult {
    match argument.len() {
        length if length > max_bytes => {
            let message = format!("{description} has {length} bytes, but the limit is {max_bytes}");
            Err(CommandError::Internal(message.into()))
        }
        _ => Ok(()),
    }
}

/// Returns the lowercase command name, for error messages.
pub(crate) fn get_command_name(arguments: &[&[u8]]) -> String {
    String::from_utf8_lossy(arguments[0]).to_ascii_lowercase()
}

#[inline]
pub(crate) fn parse_integer(argument: &[u8]) -> CommandResult<i64> {
    tercet_resp::parse_integer(argument).ok_or(CommandError::NotInteger)
}

pub(crate) fn parse_integer_in_range(
    argument: &[u8],
    range: RangeInclusive<i64>,
) -> CommandResult<i64> {
    let value = parse_integer(argument)?;
    if !range.contains(&value) {
        let (min, max) = range.into_inner();
        return Err(format!("value is out of range, value must between {min} and {max}").into());
    }
    Ok(value)
}

/// Parses an integer whose negation does not overflow.
pub(crate) fn parse_negatable_integer(argument: &[u8]) -> CommandResult<i64> {
    parse_integer_in_range(argument, -i64::MAX..=i64::MAX)
}

/// Parses an integer of at least `minimum`. Any failure is reported as `message`.
pub(crate) fn parse_count(
    argument: &[u8],
    minimum: usize,
    message: &'static str,
) -> CommandResult<usize> {
    let count = tercet_resp::parse_integer(argument).and_then(|value| usize::try_from(value).ok());
    Ok(count.filter(|&count| count >= minimum).ok_or(message)?)
}

/// Parses the `[count]` that ends LPOP, SPOP and ZPOPMIN.
pub(crate) fn parse_pop_count(options: &[&[u8]]) -> CommandResult<Option<usize>> {
    match options {
        [] => Ok(None),
        [count] => parse_count(count, 0, "value is out of range, must be positive").map(Some),
        _ => Err(CommandError::Syntax),
    }
}

/// Parses an unsigned integer as C's `strtoull` does: leading whitespace and a sign are allowed.
pub(crate) fn parse_lenient_unsigned(argument: &[u8]) -> Option<u64> {
    let value: i128 = str::from_utf8(argument.trim_ascii_start()).ok()?.parse().ok()?;
    u64::try_from(value.unsigned_abs()).ok().map(|_| value as u64)
}

/// Parses a double, refusing NaN, whitespace, overflow and underflow.
#[inline]
pub(crate) fn parse_double(argument: &[u8]) -> CommandResult<f64> {
    if let Some(value) = tercet_resp::parse_integer(argument) {
        return Ok(value as f64);
    }
    match str::from_utf8(argument).ok().and_then(|text| text.parse::<f64>().ok()) {
        Some(value) if value.is_normal() => Ok(value),
        // The slower parser detects range errors and accepts hexadecimal notation.
        _ => Ok(f64::from_bits(parse_float::<Double>(argument)?.to_bits() as u64)),
    }
}

/// Parses a double as C's `strtod` does: leading whitespace and overflow are allowed.
pub(crate) fn parse_lenient_double(argument: &[u8]) -> Option<f64> {
    let argument = argument.trim_ascii_start();
    let value = str::from_utf8(argument).ok()?.parse().or_else(|_| parse_double(argument));
    value.ok().filter(|value| !value.is_nan())
}

/// Parses a blocking timeout in seconds to milliseconds. Zero means no timeout.
pub(crate) fn parse_timeout_seconds(argument: &[u8], now_ms: i64) -> CommandResult<Option<u64>> {
    let seconds: LongDouble =
        parse_float(argument).map_err(|_| "timeout is not a float or out of range")?;
    let milliseconds = (seconds * LongDouble::from_u128(1000).value).value;
    check_timeout(
        milliseconds.to_i128_r(64, Round::TowardPositive, &mut false).value as i64,
        now_ms,
    )
}

pub(crate) fn check_timeout(timeout_ms: i64, now_ms: i64) -> CommandResult<Option<u64>> {
    if timeout_ms < 0 {
        return Err("timeout is negative".into());
    }
    timeout_ms.checked_add(now_ms).ok_or("timeout is out of range")?;
    Ok((timeout_ms > 0).then_some(timeout_ms as u64))
}

/// Converts inclusive indexes, where a negative index counts from the end, to a range within `length`.
pub(crate) fn resolve_index_range(start: i64, stop: i64, length: usize) -> Range<usize> {
    let length = length as i64;
    let start = if start < 0 { (start + length).max(0) } else { start };
    let stop = if stop < 0 { stop + length } else { stop.min(length - 1) };
    if start > stop { 0..0 } else { start as usize..stop as usize + 1 }
}

/// As [`resolve_index_range`], but a `stop` before the first byte selects that byte, as in GETRANGE.
pub(crate) fn resolve_string_range(start: i64, stop: i64, length: usize) -> Range<usize> {
    resolve_index_range(start, stop.max(-(length as i64)), length)
}
