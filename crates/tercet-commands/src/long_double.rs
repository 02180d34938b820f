//! The arithmetic of INCRBYFLOAT: x86 80-bit floats, emulated so that all platforms agree.

use std::fmt::Write;

use rustc_apfloat::{Float, Round, Status};

use crate::{CommandError, CommandResult};

pub(crate) type LongDouble = rustc_apfloat::ieee::X87DoubleExtended;

const MAX_TEXT_BYTES: usize = 5 * 1024 - 1;
/// Results have at most 17 decimal places.
const FRACTION_SCALE: u128 = 10u128.pow(17);

/// Parses decimal or hexadecimal notation, refusing NaN, whitespace, overflow and underflow to zero.
pub(crate) fn parse_float<F: Float>(text: &[u8]) -> CommandResult<F> {
    if let Some(integer) = tercet_resp::parse_integer(text) {
        return Ok(F::from_i128(integer.into()).value);
    }
    let value = match text {
        _ if text.len() > MAX_TEXT_BYTES => None,
        [b'-', magnitude @ ..] => parse_magnitude::<F>(magnitude).map(|value| -value),
        [b'+', magnitude @ ..] | magnitude => parse_magnitude(magnitude),
    };
    value.ok_or(CommandError::NotFloat)
}

/// Parses `digits.digits` with one integer division. Returns `None` for any other or longer text.
fn parse_short_decimal<F: Float>(text: &[u8]) -> Option<F> {
    let point_index = text.iter().position(|&byte| byte == b'.')?;
    let (whole, fraction) = (&text[..point_index], &text[point_index + 1..]);
    // 38 digits fit in 127 bits. 5^26 has 61 bits, which leaves a quotient of at least 67 bits.
    if !(2..=39).contains(&text.len()) || fraction.len() > 26 {
        return None;
    }
    let digits = whole.iter().chain(fraction).try_fold(0, |value: u128, byte| {
        byte.is_ascii_digit().then(|| value * 10 + u128::from(byte - b'0'))
    })?;
    let shift = digits.leading_zeros().min(127);
    let (dividend, divisor) = (digits << shift, u128::from(5u64.pow(fraction.len() as u32)));
    let quotient = dividend / divisor;
    // The sticky bit lies below the rounding bit, so the result is rounded correctly.
    let significand = quotient | u128::from(quotient * divisor != dividend);
    Some(F::from_u128(significand).value.scalbn(-(shift as i32) - fraction.len() as i32))
}

fn parse_magnitude<F: Float>(text: &[u8]) -> Option<F> {
    if let Some(value) = parse_short_decimal(text) {
        return Some(value);
    }
    let mut text = str::from_utf8(text).ok()?.to_ascii_lowercase();
    if matches!(text.as_str(), "inf" | "infinity") {
        return Some(F::INFINITY);
    }
    if text.starts_with("0x") {
        if !text.contains('p') {
            text.push_str("p0");
        }
    } else if text.starts_with(['+', '-', 'n']) || text.parse::<f64>().is_err() {
        return None;
    }
    let result = F::from_str_r(&text, Round::NearestTiesToEven).ok()?;
    let is_underflow = result.status.contains(Status::INEXACT) && result.value.is_zero();
    (result.value.is_finite() && !is_underflow).then_some(result.value)
}

/// Adds the operands and formats the sum as C's `%.17Lf` does, without trailing zeros.
pub(crate) fn format_sum(left: LongDouble, right: LongDouble) -> CommandResult<String> {
    let sum = (left + right).value;
    if !sum.is_finite() {
        return Err("increment would produce NaN or Infinity".into());
    }
    let significand = sum.to_bits() as u64;
    let exponent = (sum.to_bits() >> 64 & 0x7fff) as i32 - 16383 - 63;
    let mut text = String::with_capacity(40);
    text.extend(sum.is_negative().then_some('-'));
    if exponent > 0 {
        write_large_integer(&mut text, significand, exponent.unsigned_abs());
        return Ok(text);
    }
    let scaled = u128::from(significand) * FRACTION_SCALE;
    let shift = exponent.unsigned_abs().min(126);
    let (quotient, remainder) = (scaled >> shift, scaled & ((1 << shift) - 1));
    // Ties round to even.
    let rounded = quotient + u128::from(2 * remainder + (quotient & 1) > 1 << shift);
    if rounded == 0 {
        return Ok("0".into());
    }
    let mut digits = itoa::Buffer::new();
    text.push_str(digits.format(rounded / FRACTION_SCALE));
    text.push('.');
    // Adding `FRACTION_SCALE` keeps the leading zeros.
    text.push_str(&digits.format((rounded % FRACTION_SCALE + FRACTION_SCALE) as u64)[1..]);
    text.truncate(text.trim_end_matches('0').trim_end_matches('.').len());
    Ok(text)
}

/// Writes all decimal digits of `significand * 2^exponent`.
fn write_large_integer(text: &mut String, significand: u64, mut exponent: u32) {
    const BASE: u64 = 1_000_000_000;
    let mut limbs = vec![significand % BASE, significand / BASE % BASE, significand / BASE / BASE];
    while exponent > 0 {
        // 2^29 is less than `BASE`, so the final carry is one limb.
        let shift = exponent.min(29);
        exponent -= shift;
        let mut carry = 0;
        for limb in &mut limbs {
            let product = (*limb << shift) + carry;
            (carry, *limb) = (product / BASE, product % BASE);
        }
        limbs.extend((carry > 0).then_some(carry));
    }
    for (index, limb) in limbs.iter().rev().enumerate() {
        let width = if index == 0 { 1 } else { 9 };
        write!(text, "{limb:0width$}").expect("writes to a string");
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn short_decimals_round_as_in_the_general_parser() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..100_000 {
            let (whole_length, fraction_length) =
                (rng.random_range(1..=12), rng.random_range(0..=26));
            let max_digit = rng.random_range('0'..='9');
            let mut text: String = (0..whole_length + fraction_length)
                .map(|_| rng.random_range('0'..=max_digit))
                .collect();
            text.insert(whole_length, '.');
            let expected = LongDouble::from_str_r(&text, Round::NearestTiesToEven).unwrap().value;
            let actual = parse_short_decimal::<LongDouble>(text.as_bytes()).unwrap();
            assert_eq!(actual.to_bits(), expected.to_bits(), "{text}");
        }
    }
}
