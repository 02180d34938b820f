//! Bitmap commands. Bit 0 is the most significant bit of the first byte.

use std::ops::Range;

use tercet_data::{ExpiryUpdate, MAX_STRING_BYTES, ValueView};

use super::key::delete_key;
use crate::arguments::{Keyword, parse_integer, resolve_string_range};
use crate::{CommandError, CommandResult, Context, EventClasses};

/// Parses a bit offset and multiplies it by `scale`.
pub(super) fn parse_bit_offset(argument: &[u8], scale: i64) -> CommandResult<usize> {
    let offset = parse_integer(argument)
        .ok()
        .and_then(|offset| usize::try_from(offset.checked_mul(scale)?).ok());
    Ok(offset
        .filter(|offset| offset / 8 < MAX_STRING_BYTES)
        .ok_or("bit offset is not an integer or out of range")?)
}

fn get_bit(bytes: &[u8], offset: usize) -> bool {
    bytes.get(offset / 8).is_some_and(|byte| byte & (0x80 >> (offset % 8)) != 0)
}

pub(crate) fn execute_getbit(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let offset = parse_bit_offset(arguments[2], 1)?;
    let bytes = context.transaction.get_string(arguments[1])?.unwrap_or_default();
    context.reply.write_count(get_bit(bytes, offset).into());
    Ok(())
}

pub(crate) fn execute_setbit(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (key, offset) = (arguments[1], parse_bit_offset(arguments[2], 1)?);
    let mask = 0x80 >> (offset % 8);
    let bit = match arguments[3] {
        b"0" => 0,
        b"1" => mask,
        _ => return Err("bit is not an integer or out of range".into()),
    };
    let bytes = context.transaction.get_string(key)?.unwrap_or_default();
    context.reply.write_count(get_bit(bytes, offset).into());
    let old_byte = bytes.get(offset / 8).copied();
    let new_byte = old_byte.unwrap_or(0) & !mask | bit;
    if old_byte != Some(new_byte) {
        context.transaction.set_range(key, offset / 8, &[new_byte])?;
        context.emit_event(EventClasses::STRING, "setbit", key);
    }
    Ok(())
}

/// The arguments `[start [end [BYTE | BIT]]]`.
struct BitInterval {
    start: i64,
    stop: i64,
    bits_per_unit: usize,
}

impl BitInterval {
    fn parse(operands: &[&[u8]]) -> CommandResult<Self> {
        if operands.len() > 3 {
            return Err(CommandError::Syntax);
        }
        let start = operands.first().map_or(Ok(0), |start| parse_integer(start))?;
        let bits_per_unit = match operands.get(2).map(|unit| Keyword::new(unit)).as_deref() {
            None | Some(b"BYTE") => 8,
            Some(b"BIT") => 1,
            Some(_) => return Err(CommandError::Syntax),
        };
        Ok(Self {
            start,
            stop: operands.get(1).map_or(Ok(-1), |stop| parse_integer(stop))?,
            bits_per_unit,
        })
    }

    /// Returns the offsets of the leading bits, the whole bytes and the trailing bits in `bytes`.
    fn split_range(&self, bytes: &[u8]) -> [Range<usize>; 3] {
        let units =
            resolve_string_range(self.start, self.stop, bytes.len() * 8 / self.bits_per_unit);
        let (start, end) = (units.start * self.bits_per_unit, units.end * self.bits_per_unit);
        let whole_bytes = start.div_ceil(8)..end / 8;
        if whole_bytes.is_empty() {
            return [start..end, 0..0, end..end];
        }
        [start..whole_bytes.start * 8, whole_bytes.clone(), whole_bytes.end * 8..end]
    }
}

/// The number of whole bytes that the interval in `operands` covers, if that is valid.
pub(crate) fn count_interval_bytes(bytes: &[u8], operands: &[&[u8]]) -> Option<usize> {
    Some(BitInterval::parse(operands).ok()?.split_range(bytes)[1].len())
}

/// The baseline x86-64 instruction set has no population count.
#[multiversion::multiversion(targets("x86_64+avx512vpopcntdq+popcnt", "x86_64+avx2+popcnt"))]
fn count_ones(bytes: &[u8]) -> usize {
    let (words, remainder) = bytes.as_chunks();
    words.iter().map(|word| u64::from_ne_bytes(*word).count_ones() as usize).sum::<usize>()
        + remainder.iter().map(|byte| byte.count_ones() as usize).sum::<usize>()
}

fn count_bits(bytes: &[u8], operands: &[&[u8]]) -> CommandResult<usize> {
    match operands {
        [_] => return Err(CommandError::Syntax),
        [start, stop] | [start, stop, _] => {
            let (start, stop) = (parse_integer(start)?, parse_integer(stop)?);
            if stop < start && start < 0 {
                return Ok(0);
            }
        }
        _ => {}
    }
    let [leading_bits, whole_bytes, trailing_bits] =
        BitInterval::parse(operands)?.split_range(bytes);
    Ok(count_ones(&bytes[whole_bytes])
        + leading_bits.chain(trailing_bits).filter(|&offset| get_bit(bytes, offset)).count())
}

pub(crate) fn execute_bitcount(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let bytes = context.transaction.get_string(arguments[1])?;
    context.reply.write_count(bytes.map_or(Ok(0), |bytes| count_bits(bytes, &arguments[2..]))?);
    Ok(())
}

/// Returns how many bytes at the start of `bytes` equal `value`.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn count_leading_bytes(bytes: &[u8], value: u8) -> usize {
    const BLOCK_BYTES: usize = 256;
    // A fold has no early exit, so it vectorizes.
    let is_uniform = |block: &&[u8; BLOCK_BYTES]| {
        block.iter().fold(0, |difference, byte| difference | (byte ^ value)) == 0
    };
    let offset = bytes.as_chunks().0.iter().take_while(is_uniform).count() * BLOCK_BYTES;
    let words = bytes[offset..].as_chunks().0.iter();
    let offset = offset + words.take_while(|&&word| word == [value; 8]).count() * 8;
    offset + bytes[offset..].iter().take_while(|&&byte| byte == value).count()
}

fn find_bit(bytes: &[u8], bit: bool, operands: &[&[u8]]) -> CommandResult<Option<usize>> {
    let [leading_bits, whole_bytes, trailing_bits] =
        BitInterval::parse(operands)?.split_range(bytes);
    // Without an explicit end, the string counts as padded with zeros.
    let is_padded = !bit && operands.len() < 2 && leading_bits.start < trailing_bits.end;
    let padding_offset = is_padded.then_some(trailing_bits.end);
    let skipped_count =
        count_leading_bytes(&bytes[whole_bytes.clone()], if bit { 0 } else { 0xff });
    let middle_bits = (whole_bytes.start + skipped_count) * 8..whole_bytes.end * 8;
    let mut offsets = leading_bits.chain(middle_bits).chain(trailing_bits);
    Ok(offsets.find(|&offset| get_bit(bytes, offset) == bit).or(padding_offset))
}

pub(crate) fn execute_bitpos(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let bit = match parse_integer(arguments[2])? {
        bit @ (0 | 1) => bit == 1,
        _ => return Err("The bit argument must be 1 or 0.".into()),
    };
    let offset = match context.transaction.get_string(arguments[1])? {
        Some(bytes) => find_bit(bytes, bit, &arguments[3..])?,
        None => (!bit).then_some(0),
    };
    context.reply.write_integer(offset.map_or(-1, |offset| offset as i64));
    Ok(())
}

/// Combines `operand`, padded with zeros, into `result`.
fn combine_bytes(result: &mut [u8], operand: &[u8], operation: impl Fn(u8, u8) -> u8) {
    let (overlap, padding) = result.split_at_mut(operand.len());
    overlap.iter_mut().zip(operand).for_each(|(target, byte)| *target = operation(*target, *byte));
    padding.iter_mut().for_each(|target| *target = operation(*target, 0));
}

fn apply_bit_operation(name: &[u8], result: &mut [u8], operands: &[&[u8]]) {
    fn combine_all(result: &mut [u8], operands: &[&[u8]], operation: impl Fn(u8, u8) -> u8) {
        operands.iter().for_each(|operand| combine_bytes(result, operand, &operation));
    }
    match name {
        b"AND" => combine_all(result, operands, |left, right| left & right),
        b"OR" => combine_all(result, operands, |left, right| left | right),
        b"XOR" | b"NOT" => combine_all(result, operands, |left, right| left ^ right),
        b"ONE" => {
            let mut repeated = vec![0; result.len()];
            for operand in operands {
                for ((seen, repeated), byte) in result.iter_mut().zip(&mut repeated).zip(*operand) {
                    (*repeated, *seen) = (*repeated | *seen & byte, *seen | byte);
                }
            }
            combine_bytes(result, &repeated, |seen, repeated| seen & !repeated);
        }
        _ => {
            apply_bit_operation(b"OR", result, &operands[1..]);
            match name {
                b"DIFF" => combine_bytes(result, operands[0], |others, first| first & !others),
                b"DIFF1" => combine_bytes(result, operands[0], |others, first| others & !first),
                _ => combine_bytes(result, operands[0], |others, first| others & first),
            }
        }
    }
}

pub(crate) fn execute_bitop(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (destination, sources) = (arguments[2], &arguments[3..]);
    let operation = Keyword::new(arguments[1]);
    let initial_byte = match &*operation {
        b"NOT" if sources.len() > 1 => {
            return Err("BITOP NOT must be called with a single source key.".into());
        }
        name @ (b"DIFF" | b"DIFF1" | b"ANDOR") if sources.len() < 2 => {
            let name = name.escape_ascii();
            return Err(
                format!("BITOP {name} must be called with at least two source keys.").into()
            );
        }
        b"AND" | b"NOT" => 0xff,
        b"OR" | b"XOR" | b"DIFF" | b"DIFF1" | b"ANDOR" | b"ONE" => 0,
        _ => return Err(CommandError::Syntax),
    };
    let values = context.transaction.get_values(sources.iter().copied())?.into_iter();
    let operands = values.map(|value| match value {
        None => Ok(&b""[..]),
        Some(ValueView::String(bytes)) => Ok(bytes),
        Some(_) => Err(CommandError::WrongType),
    });
    let operands = operands.collect::<CommandResult<Vec<_>>>()?;
    let mut result =
        vec![initial_byte; operands.iter().map(|operand| operand.len()).max().unwrap_or(0)];
    apply_bit_operation(&operation, &mut result, &operands);
    context.reply.write_count(result.len());
    if result.is_empty() {
        return delete_key(context, destination).map(drop);
    }
    context.transaction.set_string(destination, &result, ExpiryUpdate::Clear)?;
    context.emit_event(EventClasses::STRING, "set", destination);
    Ok(())
}
