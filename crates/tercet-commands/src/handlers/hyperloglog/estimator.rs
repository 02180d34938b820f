//! The hash function and the cardinality estimator.

const INDEX_BITS: usize = 14;
const RANK_BITS: usize = 64 - INDEX_BITS;
pub(super) const REGISTER_COUNT: usize = 1 << INDEX_BITS;

pub(super) type Registers = [u8; REGISTER_COUNT];
/// The number of registers that have each value.
pub(super) type Histogram = [u32; 64];

/// Returns the register index of `element` and the value to which it raises that register.
pub(super) fn hash_element(element: &[u8]) -> (usize, u8) {
    let hash = murmur2::murmur64a(element, 0xadc8_3b19);
    let rank = (hash >> INDEX_BITS | 1 << RANK_BITS).trailing_zeros() + 1;
    (hash as usize % REGISTER_COUNT, rank as u8)
}

pub(super) fn build_histogram(registers: &Registers) -> Histogram {
    // Adjacent registers are often equal, so separate counters avoid a store-to-load dependency.
    let mut counters = [[0u32; 64]; 8];
    for values in registers.as_chunks::<8>().0.iter().filter(|&&values| values != [0; 8]) {
        counters
            .iter_mut()
            .zip(values)
            .for_each(|(lane, value)| lane[usize::from(value % 64)] += 1);
    }
    let mut histogram: Histogram =
        std::array::from_fn(|value| counters.iter().map(|lane| lane[value]).sum());
    histogram[0] = REGISTER_COUNT as u32 - histogram[1..].iter().sum::<u32>();
    histogram
}

/// The estimator of Ertl, "New cardinality estimation algorithms for HyperLogLog sketches" (2017).
pub(super) fn estimate_cardinality(histogram: Histogram) -> i64 {
    let histogram = histogram.map(f64::from);
    let count = REGISTER_COUNT as f64;
    let saturated_term = count * compute_tau((count - histogram[RANK_BITS + 1]) / count);
    let denominator = histogram[1..=RANK_BITS]
        .iter()
        .rfold(saturated_term, |sum, frequency| (sum + frequency) * 0.5)
        + count * compute_sigma(histogram[0] / count);
    (0.5 / std::f64::consts::LN_2 * count * count / denominator).round() as i64
}

/// The correction for the share of registers that are zero.
fn compute_sigma(share: f64) -> f64 {
    if share == 1.0 {
        return f64::INFINITY;
    }
    let (mut power, mut weight) = (share, 0.5);
    sum_series(share, || {
        (power, weight) = (power * power, weight * 2.0);
        power * weight
    })
}

/// The correction for saturated registers, given the share of registers that are not saturated.
fn compute_tau(share: f64) -> f64 {
    if share == 0.0 || share == 1.0 {
        return 0.0;
    }
    let (mut root, mut weight) = (share, 1.0);
    let sum = sum_series(1.0 - share, || {
        (root, weight) = (root.sqrt(), weight * 0.5);
        -(1.0 - root).powi(2) * weight
    });
    sum / 3.0
}

/// Adds terms to `sum` until one is too small to change it.
fn sum_series(mut sum: f64, mut compute_term: impl FnMut() -> f64) -> f64 {
    loop {
        let next_sum = sum + compute_term();
        if next_sum == sum {
            return sum;
        }
        sum = next_sum;
    }
}
