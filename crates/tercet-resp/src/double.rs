//! Formatting of doubles with the same bytes as Redis.
//!
//! Redis generates digits with Grisu2 (Loitsch, 2010). Its output always parses back to the same
//! double but is not always the shortest, so a shortest-digits library gives different replies.

use std::cell::RefCell;

use crate::digits::{DIGIT_COUNT, POWERS_OF_TEN_U64, count_digits, encode_digits, encode_group};

/// Rounded 64-bit significands of 10^-348, 10^-340, ..., 10^340.
#[rustfmt::skip]
const POWERS_OF_TEN: [u64; 87] = [
    0xfa8fd5a0081c0288, 0xbaaee17fa23ebf76, 0x8b16fb203055ac76, 0xcf42894a5dce35ea,
    0x9a6bb0aa55653b2d, 0xe61acf033d1a45df, 0xab70fe17c79ac6ca, 0xff77b1fcbebcdc4f,
    0xbe5691ef416bd60c, 0x8dd01fad907ffc3c, 0xd3515c2831559a83, 0x9d71ac8fada6c9b5,
    0xea9c227723ee8bcb, 0xaecc49914078536d, 0x823c12795db6ce57, 0xc21094364dfb5637,
    0x9096ea6f3848984f, 0xd77485cb25823ac7, 0xa086cfcd97bf97f4, 0xef340a98172aace5,
    0xb23867fb2a35b28e, 0x84c8d4dfd2c63f3b, 0xc5dd44271ad3cdba, 0x936b9fcebb25c996,
    0xdbac6c247d62a584, 0xa3ab66580d5fdaf6, 0xf3e2f893dec3f126, 0xb5b5ada8aaff80b8,
    0x87625f056c7c4a8b, 0xc9bcff6034c13053, 0x964e858c91ba2655, 0xdff9772470297ebd,
    0xa6dfbd9fb8e5b88f, 0xf8a95fcf88747d94, 0xb94470938fa89bcf, 0x8a08f0f8bf0f156b,
    0xcdb02555653131b6, 0x993fe2c6d07b7fac, 0xe45c10c42a2b3b06, 0xaa242499697392d3,
    0xfd87b5f28300ca0e, 0xbce5086492111aeb, 0x8cbccc096f5088cc, 0xd1b71758e219652c,
    0x9c40000000000000, 0xe8d4a51000000000, 0xad78ebc5ac620000, 0x813f3978f8940984,
    0xc097ce7bc90715b3, 0x8f7e32ce7bea5c70, 0xd5d238a4abe98068, 0x9f4f2726179a2245,
    0xed63a231d4c4fb27, 0xb0de65388cc8ada8, 0x83c7088e1aab65db, 0xc45d1df942711d9a,
    0x924d692ca61be758, 0xda01ee641a708dea, 0xa26da3999aef774a, 0xf209787bb47d6b85,
    0xb454e4a179dd1877, 0x865b86925b9bc5c2, 0xc83553c5c8965d3d, 0x952ab45cfa97a0b3,
    0xde469fbd99a05fe3, 0xa59bc234db398c25, 0xf6c69a72a3989f5c, 0xb7dcbf5354e9bece,
    0x88fcf317f22241e2, 0xcc20ce9bd35c78a5, 0x98165af37b2153df, 0xe2a0b5dc971f303a,
    0xa8d9d1535ce3b396, 0xfb9b7cd9a4a7443c, 0xbb764c4ca7a44410, 0x8bab8eefb6409c1a,
    0xd01fef10a657842c, 0x9b10a4e5e9913129, 0xe7109bfba19c0c9d, 0xac2820d9623bf429,
    0x80444b5e7aa7cf85, 0xbf21e44003acdd2d, 0x8e679c2f5e44ff8f, 0xd433179d9c8cb841,
    0x9e19db92b4e31ba9, 0xeb96bf6ebadf77d9, 0xaf87023b9bf0ee6b,
];
const FIRST_POWER: i32 = -348;
const POWER_STEP: i32 = 8;

/// Integral values up to this magnitude are printed as integers.
const MAX_INTEGRAL_MAGNITUDE: f64 = (1u64 << 62) as f64;

/// A double's text has at most 25 bytes, and its parts are copied with a fixed length.
pub(crate) const DOUBLE_BUFFER_BYTES: usize = 64;

/// A stack buffer for formatting one double.
pub struct DoubleBuffer([u8; DOUBLE_BUFFER_BYTES]);

impl Default for DoubleBuffer {
    #[inline]
    fn default() -> Self {
        Self([0; DOUBLE_BUFFER_BYTES])
    }
}

impl DoubleBuffer {
    #[inline]
    pub fn new() -> Self {
        Self::default()
    }

    /// Formats `value` as Redis formats a sorted-set score.
    #[inline]
    pub fn format(&mut self, value: f64) -> &str {
        let mut parts = DoubleParts::EMPTY;
        parts.convert(value);
        parts.write_text(&mut self.0);
        str::from_utf8(&self.0[..parts.get_length()]).expect("the text is ASCII")
    }
}

/// A double's text before it is assembled. The addresses that [`Self::convert`] writes do not depend
/// on the value, so a processor can overlap the conversions of several doubles.
#[derive(Clone, Copy)]
pub(crate) struct DoubleParts {
    /// The first [`DIGIT_COUNT`] are the digits, with leading zeros. The rest is padding.
    digits: [u8; 2 * DIGIT_COUNT],
    /// An exponent or trailing zeros.
    suffix: [u8; 8],
    sign_length: u8,
    integer_start: u8,
    fraction_start: u8,
    suffix_start: u8,
    length: u8,
}

impl DoubleParts {
    pub const EMPTY: Self = Self {
        digits: [0; 2 * DIGIT_COUNT],
        suffix: [0; 8],
        sign_length: 0,
        integer_start: 0,
        fraction_start: 0,
        suffix_start: 0,
        length: 0,
    };

    #[inline(always)]
    pub fn convert(&mut self, value: f64) {
        let magnitude = value.abs();
        let integer = magnitude as i64;
        if magnitude <= MAX_INTEGRAL_MAGNITUDE && integer as f64 == magnitude {
            self.sign_length = value.is_sign_negative().into();
            self.set_digits(integer as u64, count_digits(integer as u64), 0);
        } else {
            self.convert_with_cache(value);
        }
    }

    /// Grisu2 is a chain of about 100 dependent cycles, and a leaderboard's top scores are read again
    /// and again.
    fn convert_with_cache(&mut self, value: f64) {
        const INDEX_BITS: u32 = 10;
        thread_local! {
            /// No value has the bits 0, since that is an integer.
            static CACHE: RefCell<Box<[(u64, DoubleParts)]>> =
                RefCell::new(vec![(0, DoubleParts::EMPTY); 1 << INDEX_BITS].into());
        }
        let bits = value.to_bits();
        let index = (bits ^ bits >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - INDEX_BITS);
        CACHE.with_borrow_mut(|cache| match &mut cache[index as usize] {
            (cached_bits, parts) if *cached_bits == bits => *self = *parts,
            entry => {
                self.convert_non_integer(value);
                *entry = (bits, *self);
            }
        });
    }

    #[inline(never)]
    fn convert_non_integer(&mut self, value: f64) {
        let magnitude = value.abs();
        self.sign_length = (value < 0.0).into();
        if !magnitude.is_finite() {
            self.set_digits(0, 0, 0);
            return self
                .set_suffix(if magnitude.is_nan() { *b"nan     " } else { *b"inf     " }, 3);
        }
        let (significand, exponent) = convert_to_decimal(magnitude);
        let digit_count = count_digits(significand);
        let scientific_exponent = digit_count as i32 + exponent - 1;
        if (0..8).contains(&exponent) {
            self.set_digits(significand, digit_count, 0);
            self.set_suffix([b'0'; 8], exponent as usize);
        } else if exponent < 0 && (exponent > -7 || scientific_exponent.abs() < 4) {
            self.set_digits(
                significand,
                scientific_exponent.max(0) as usize + 1,
                -exponent as usize,
            );
        } else {
            self.set_digits(significand, 1, digit_count - 1);
            let power = scientific_exponent.unsigned_abs().into();
            let prefix = u16::from_le_bytes(if scientific_exponent < 0 { *b"e-" } else { *b"e+" });
            let digits = encode_group(power) >> (8 * (8 - count_digits(power)));
            self.set_suffix(
                (digits << 16 | u64::from(prefix)).to_le_bytes(),
                2 + count_digits(power),
            );
        }
    }

    #[inline(always)]
    fn set_digits(&mut self, digits: u64, integer_count: usize, fraction_count: usize) {
        self.digits[..DIGIT_COUNT].copy_from_slice(encode_digits(digits).as_flattened());
        self.fraction_start = (DIGIT_COUNT - fraction_count) as u8;
        self.integer_start = self.fraction_start - integer_count as u8;
        let length = integer_count + usize::from(fraction_count > 0) + fraction_count;
        self.length = self.sign_length + length as u8;
        self.suffix_start = self.length;
    }

    #[inline(always)]
    fn set_suffix(&mut self, suffix: [u8; 8], length: usize) {
        self.suffix = suffix;
        self.length += length as u8;
    }

    #[inline(always)]
    pub fn get_length(&self) -> usize {
        usize::from(self.length % 32)
    }

    /// Also overwrites bytes after the text. The remainders and minimums replace bounds checks.
    #[inline(always)]
    pub fn write_text(&self, output: &mut [u8; DOUBLE_BUFFER_BYTES]) {
        let sign_length = usize::from(self.sign_length % 2);
        let get_digits = |start: u8| &self.digits[DIGIT_COUNT.min(start.into())..][..DIGIT_COUNT];
        output[0] = b'-';
        output[sign_length..][..DIGIT_COUNT].copy_from_slice(get_digits(self.integer_start));
        if usize::from(self.fraction_start) < DIGIT_COUNT {
            let point = sign_length + usize::from((self.fraction_start - self.integer_start) % 32);
            output[point] = b'.';
            output[point + 1..][..DIGIT_COUNT].copy_from_slice(get_digits(self.fraction_start));
        }
        output[usize::from(self.suffix_start % 32)..][..8].copy_from_slice(&self.suffix);
    }
}

/// Returns `(significand, exponent)` such that `significand * 10^exponent` parses to `value`,
/// which must be positive and finite.
#[inline(always)]
fn convert_to_decimal(value: f64) -> (u64, i32) {
    const HIDDEN_BIT: u64 = 1 << 52;
    let bits = value.to_bits();
    let (mantissa, exponent) = match (bits >> 52) as i32 {
        0 => (bits, -1074),
        biased_exponent => (bits % HIDDEN_BIT + HIDDEN_BIT, biased_exponent - 1075),
    };

    // The rounding interval of `value`, normalized to the exponent of its upper bound.
    let shift = mantissa.leading_zeros();
    let exponent = exponent - shift as i32;
    let center = mantissa << shift;
    let upper = center + (1 << (shift - 1));
    let lower = center - (1 << (shift - if mantissa == HIDDEN_BIT { 2 } else { 1 }));

    let (power, decimal_exponent, fraction_bits) = select_power_of_ten(exponent);
    let scale = |bound: u64| ((u128::from(bound) * u128::from(power) + (1 << 63)) >> 64) as u64;
    let upper = scale(upper) - 1;
    let mut interval = upper - (scale(lower) + 1);
    let mut distance = upper - scale(center);

    // Truncate `upper` to the fewest digits that stay within the interval: starting from its
    // integer part, either drop digits or append fraction digits.
    let mut unit = 1u64 << fraction_bits;
    let (mut significand, mut remainder) = (upper >> fraction_bits, upper & (unit - 1));
    let mut exponent = -decimal_exponent;
    if remainder <= interval {
        while remainder + significand % 10 * unit <= interval {
            remainder += significand % 10 * unit;
            (significand, unit, exponent) = (significand / 10, unit * 10, exponent + 1);
        }
    } else {
        // While the interval is narrower than a unit, it holds at most one candidate. So those digits
        // are generated at once, and the ones that were not needed are zeros. 77 / 256 < log10(2).
        let count = (fraction_bits - 1 - interval.ilog2() as i32).max(0) * 77 / 256;
        let scale = POWERS_OF_TEN_U64[count as usize];
        let product = u128::from(remainder) * u128::from(scale);
        significand = significand * scale + (product >> fraction_bits) as u64;
        remainder = product as u64 & (unit - 1);
        (interval, distance, exponent) = (interval * scale, distance * scale, exponent - count);
        if remainder < interval {
            for zero_count in [8, 4, 2, 1] {
                let divisor = POWERS_OF_TEN_U64[zero_count];
                if significand.is_multiple_of(divisor) {
                    (significand, exponent) = (significand / divisor, exponent + zero_count as i32);
                }
            }
            return (significand, exponent);
        }
        while remainder >= interval {
            significand = significand * 10 + ((remainder * 10) >> fraction_bits);
            remainder = (remainder * 10) & (unit - 1);
            (interval, distance, exponent) = (interval * 10, distance * 10, exponent - 1);
        }
    }

    // Decrement the last digit while that moves the result closer to `value`.
    while interval - remainder >= unit && remainder + unit / 2 < distance {
        significand -= 1;
        remainder += unit;
    }
    (significand, exponent)
}

/// Selects a power of ten that scales a 64-bit significand with `binary_exponent` to a fixed-point
/// number. Returns the power's significand and exponent, and the fraction width of 32 to 60 bits.
fn select_power_of_ten(binary_exponent: i32) -> (u64, i32, i32) {
    // 78913 / 2^18 approximates log10(2).
    let estimate = -(binary_exponent + 87) * 78_913 / (1 << 18);
    let mut index = (estimate - FIRST_POWER) / POWER_STEP;
    loop {
        let decimal_exponent = FIRST_POWER + index * POWER_STEP;
        // 217706 / 2^16 approximates log2(10).
        let fraction_bits = -(binary_exponent + ((decimal_exponent * 217_706) >> 16) + 1);
        match fraction_bits {
            61.. => index += 1,
            ..32 => index -= 1,
            _ => {
                return (POWERS_OF_TEN[index as usize], decimal_exponent, fraction_bits);
            }
        }
    }
}
