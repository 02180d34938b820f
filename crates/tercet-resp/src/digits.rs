//! Generates decimal digits, eight at a time.

pub(crate) const DIGIT_COUNT: usize = 24;

pub(crate) const POWERS_OF_TEN_U64: [u64; 20] = {
    let (mut powers, mut index) = ([1; 20], 1);
    while index < powers.len() {
        powers[index] = powers[index - 1] * 10;
        index += 1;
    }
    powers
};

const GROUP_LIMIT: u64 = POWERS_OF_TEN_U64[8];

#[inline(always)]
pub(crate) fn count_digits(value: u64) -> usize {
    // 1233 / 4096 approximates log10(2).
    let estimate = ((value | 1).ilog2() as usize + 1) * 1233 / 4096;
    estimate + usize::from(value | 1 >= POWERS_OF_TEN_U64[estimate])
}

/// Returns [`DIGIT_COUNT`] digits, with leading zeros.
#[inline(always)]
pub(crate) fn encode_digits(value: u64) -> [[u8; 8]; 3] {
    let (high, low) = (value / GROUP_LIMIT, encode_group(value % GROUP_LIMIT));
    let groups = match high {
        ..GROUP_LIMIT => [encode_group(0), encode_group(high), low],
        _ => [encode_group(high / GROUP_LIMIT), encode_group(high % GROUP_LIMIT), low],
    };
    groups.map(u64::to_le_bytes)
}

/// Returns the eight ASCII digits of `group`, the first in the lowest byte. Each step halves the
/// lanes, and divides all of them with one multiplication.
#[inline(always)]
pub(crate) fn encode_group(group: u64) -> u64 {
    let quads = (group / 10_000) | (group % 10_000) << 32;
    let hundreds = ((quads * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let pairs = hundreds | (quads - 100 * hundreds) << 16;
    let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | (pairs - 10 * tens) << 8 | u64::from_ne_bytes([b'0'; 8])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digits_equal_those_of_the_standard_library() {
        let powers = POWERS_OF_TEN_U64.into_iter().chain((0..64).map(|shift| 1 << shift));
        let bounds = powers.flat_map(|power| [power - 1, power]);
        // Every value of each half of a group.
        for value in (0..10_000).map(|half| half * 10_001).chain(bounds).chain([u64::MAX]) {
            assert_eq!(count_digits(value), value.to_string().len(), "{value}");
            assert_eq!(encode_digits(value).as_flattened(), format!("{value:024}").as_bytes());
        }
    }
}
