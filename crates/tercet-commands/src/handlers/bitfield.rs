//! BITFIELD and BITFIELD_RO.

use super::bitmap::parse_bit_offset;
use super::string::check_string_length;
use crate::arguments::{Keyword, Options, parse_integer};
use crate::{CommandError, CommandResult, Context, EventClasses};

#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

#[derive(Clone, Copy)]
enum Operation {
    Get,
    Set(i64, Overflow),
    Increment(i64, Overflow),
}

/// An integer of up to 64 bits at any bit offset, which therefore spans at most 9 bytes.
#[derive(Clone, Copy)]
struct Field {
    is_signed: bool,
    width: usize,
    offset: usize,
}

impl Field {
    fn parse(encoding: &[u8], offset: &[u8]) -> CommandResult<Self> {
        let (is_signed, width) = match encoding
            .split_first()
            .map(|(sign, width)| (sign, parse_integer(width)))
        {
            Some((b'i', Ok(width @ 1..=64))) => (true, width),
            Some((b'u', Ok(width @ 1..=63))) => (false, width),
            _ => {
                return Err("Invalid bitfield type. Use something like i16 u8. Note that u64 is \
                            not supported but i64 is."
                    .into());
            }
        };
        let offset = match offset {
            [b'#', index @ ..] => parse_bit_offset(index, width)?,
            _ => parse_bit_offset(offset, 1)?,
        };
        Ok(Self { is_signed, width: width as usize, offset })
    }

    fn get_byte_range(self) -> std::ops::Range<usize> {
        self.offset / 8..(self.offset + self.width).div_ceil(8)
    }

    /// Returns the bytes that the field spans as the most significant bytes of a window.
    fn read_window(self, bytes: &[u8]) -> u128 {
        let mut window = [0; 16];
        for (target, index) in window.iter_mut().zip(self.get_byte_range()) {
            *target = bytes.get(index).copied().unwrap_or(0);
        }
        u128::from_be_bytes(window)
    }

    fn extract_value(self, window: u128) -> i128 {
        let (aligned, shift) = (window << (self.offset % 8), 128 - self.width);
        if self.is_signed { aligned as i128 >> shift } else { (aligned >> shift) as i128 }
    }

    /// Returns `window` with `value` in the field, or `None` if `value` overflows under `Fail`.
    fn replace_value(self, window: u128, value: i128, overflow: Overflow) -> Option<u128> {
        let minimum = if self.is_signed { -1 << (self.width - 1) } else { 0 };
        let saturated = value.clamp(minimum, minimum + (1 << self.width) - 1);
        let value = match overflow {
            Overflow::Wrap => value,
            Overflow::Saturate => saturated,
            Overflow::Fail => (value == saturated).then_some(value)?,
        };
        let shift = 128 - self.width - self.offset % 8;
        let mask = ((1 << self.width) - 1) << shift;
        Some(window & !mask | (value as u128) << shift & mask)
    }
}

fn parse_operations(mut options: Options) -> CommandResult<Vec<(Field, Operation)>> {
    let (mut operations, mut overflow) = (Vec::new(), Overflow::Wrap);
    while let Some(keyword) = options.take_keyword() {
        let operands = options.take_operands(match &*keyword {
            b"OVERFLOW" => 1,
            b"GET" => 2,
            _ => 3,
        })?;
        let parse_field = || Field::parse(operands[0], operands[1]);
        match (&*keyword, &*Keyword::new(operands[0])) {
            (b"OVERFLOW", b"WRAP") => overflow = Overflow::Wrap,
            (b"OVERFLOW", b"SAT") => overflow = Overflow::Saturate,
            (b"OVERFLOW", b"FAIL") => overflow = Overflow::Fail,
            (b"OVERFLOW", _) => return Err("Invalid OVERFLOW type specified".into()),
            (b"GET", _) => operations.push((parse_field()?, Operation::Get)),
            (b"SET", _) => operations
                .push((parse_field()?, Operation::Set(parse_integer(operands[2])?, overflow))),
            (b"INCRBY", _) => operations.push((
                parse_field()?,
                Operation::Increment(parse_integer(operands[2])?, overflow),
            )),
            _ => return Err(CommandError::Syntax),
        }
    }
    Ok(operations)
}

pub(crate) fn execute_bitfield(
    context: &mut Context,
    arguments: &[&[u8]],
    allows_writes: bool,
) -> CommandResult {
    let (key, operations) = (arguments[1], parse_operations(Options::new(&arguments[2..]))?);
    let writes = operations.iter().filter(|(_, operation)| !matches!(operation, Operation::Get));
    let required_length = writes.map(|(field, _)| field.get_byte_range().end).max().unwrap_or(0);
    if required_length > 0 && !allows_writes {
        return Err("BITFIELD_RO only supports the GET subcommand".into());
    }
    check_string_length(required_length)?;
    // The string grows even if every write fails with an overflow.
    let is_extended = context.transaction.get_string(key)?.map_or(0, <[u8]>::len) < required_length;
    if is_extended {
        context.transaction.set_range(key, required_length - 1, &[0])?;
    }

    let mut is_changed = false;
    context.reply.write_array_header(operations.len());
    for (field, operation) in operations {
        let old_window =
            field.read_window(context.transaction.get_string(key)?.unwrap_or_default());
        let new_window = match operation {
            Operation::Get => Some(old_window),
            Operation::Set(value, overflow) if field.is_signed => {
                field.replace_value(old_window, value.into(), overflow)
            }
            Operation::Set(value, overflow) => {
                field.replace_value(old_window, (value as u64).into(), overflow)
            }
            Operation::Increment(increment, overflow) => field.replace_value(
                old_window,
                field.extract_value(old_window) + i128::from(increment),
                overflow,
            ),
        };
        let Some(new_window) = new_window else {
            context.reply.write_null();
            continue;
        };
        let reported_window =
            if matches!(operation, Operation::Set(..)) { old_window } else { new_window };
        context.reply.write_integer(field.extract_value(reported_window) as i64);
        if new_window != old_window {
            let range = field.get_byte_range();
            context.transaction.set_range(
                key,
                range.start,
                &new_window.to_be_bytes()[..range.len()],
            )?;
        }
        is_changed |=
            (is_extended && !matches!(operation, Operation::Get)) || new_window != old_window;
    }
    if is_changed {
        context.emit_event(EventClasses::STRING, "setbit", key);
    }
    Ok(())
}
