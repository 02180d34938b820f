//! The part of a list of hot keys that a table holds when memory does not suffice for all of it.
//!
//! A miss costs one disk read whatever the key's size, so the largest keys are omitted first, and keys
//! of one size by their hash. Neither changes from one list to the next, as a key's recency would.

use std::collections::BTreeMap;
use std::sync::Arc;

use tercet_data::FINGERPRINT_BITS;
use tercet_log::message::HotKeyList;

const CLASSES_PER_DOUBLING: f64 = 4.0;
/// The class of 8 KiB. Smaller keys count as equal, because writes often change their class.
const SMALL_CLASS: u8 = 52;
/// The number of parts into which the hash divides one class.
const STEP_COUNT: u64 = 64;

pub(crate) fn get_size_class(memory_bytes: u32) -> u8 {
    (f64::from(memory_bytes).log2() * CLASSES_PER_DOUBLING).round() as u8
}

/// The first size class, and the first step of the hash in that class, that are omitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cutoff(u8, u64);

impl Default for Cutoff {
    fn default() -> Self {
        Self::NONE
    }
}

impl Cutoff {
    pub const NONE: Self = Self(u8::MAX, STEP_COUNT);

    fn includes_key(self, size_class: u8, hash_prefix: u32) -> bool {
        let step = (u64::from(hash_prefix) * STEP_COUNT) >> FINGERPRINT_BITS;
        Self(size_class.max(SMALL_CLASS), step) < self
    }
}

/// The memory that listed keys take, by size class.
#[derive(Clone, Debug, Default)]
pub(crate) struct SizeHistogram(BTreeMap<u8, u64>);

impl SizeHistogram {
    fn new(list: &HotKeyList) -> Self {
        let mut counts = [0_u32; 256];
        iter_keys(list).for_each(|(size_class, _)| counts[usize::from(size_class)] += 1);
        let mut weights = BTreeMap::<u8, f64>::new();
        for (size_class, count) in (0..=u8::MAX).zip(counts).filter(|&(_, count)| count > 0) {
            let key_bytes = (f64::from(size_class) / CLASSES_PER_DOUBLING).exp2();
            *weights.entry(size_class.max(SMALL_CLASS)).or_default() +=
                f64::from(count) * key_bytes;
        }
        let scale = list.memory_bytes as f64 / weights.values().sum::<f64>();
        Self(
            weights
                .into_iter()
                .map(|(key, weight)| (key, (weight * scale).round() as u64))
                .collect(),
        )
    }

    pub fn add_histogram(&mut self, other: &Self) {
        other.0.iter().for_each(|(&key, &bytes)| *self.0.entry(key).or_default() += bytes);
    }

    pub fn sum_bytes(&self, cutoff: Cutoff) -> u64 {
        let get_bytes = |(&size_class, &bytes): (&u8, &u64)| match size_class == cutoff.0 {
            true => bytes.saturating_mul(cutoff.1) / STEP_COUNT,
            false => bytes,
        };
        self.0.range(..=cutoff.0).map(get_bytes).sum()
    }

    pub fn get_small_bytes(&self) -> u64 {
        self.0.get(&SMALL_CLASS).copied().unwrap_or(0)
    }

    /// The highest cutoff within `budget_bytes`, or else `old_cutoff` if that is only a little lower.
    /// A small rise would soon be undone, and costs disk reads.
    pub fn fit_cutoff(&self, budget_bytes: u64, old_cutoff: Cutoff) -> Cutoff {
        let mut remaining_bytes = budget_bytes;
        let cutoff = self.0.iter().find_map(|(&size_class, &bytes)| {
            if bytes > remaining_bytes {
                return Some(Cutoff(
                    size_class,
                    remaining_bytes.saturating_mul(STEP_COUNT) / bytes,
                ));
            }
            remaining_bytes -= bytes;
            None
        });
        let cutoff = cutoff.unwrap_or(Cutoff::NONE);
        let old_bytes = self.sum_bytes(old_cutoff);
        let total_bytes = self.sum_bytes(Cutoff::NONE);
        let is_rise_small = budget_bytes < old_bytes.saturating_add(2 * total_bytes / STEP_COUNT);
        if cutoff > old_cutoff && is_rise_small { old_cutoff } else { cutoff }
    }
}

/// Yields each key's size class and hash prefix.
fn iter_keys(list: &HotKeyList) -> impl Iterator<Item = (u8, u32)> {
    let size_classes = list.size_classes.iter().copied().chain(std::iter::repeat(0));
    size_classes.zip(list.hash_prefixes.iter().copied())
}

/// The keys of a list that a table should hold.
#[derive(Clone, Default)]
pub(crate) struct HotKeySelection {
    pub list: Arc<HotKeyList>,
    /// Of the whole list.
    pub histogram: Arc<SizeHistogram>,
    pub memory_bytes: u64,
    /// `None` if no key is omitted.
    prefixes: Option<Arc<[u32]>>,
}

impl HotKeySelection {
    pub fn new(list: Arc<HotKeyList>, cutoff: Cutoff) -> Self {
        let histogram = Arc::new(SizeHistogram::new(&list));
        let keys = iter_keys(&list).filter(|&(class, prefix)| cutoff.includes_key(class, prefix));
        let prefixes = (cutoff != Cutoff::NONE).then(|| keys.map(|(_, prefix)| prefix).collect());
        Self { memory_bytes: histogram.sum_bytes(cutoff), list, histogram, prefixes }
    }

    /// In ascending order.
    pub fn get_prefixes(&self) -> &[u32] {
        self.prefixes.as_deref().unwrap_or(&self.list.hash_prefixes)
    }

    /// The approximate size of the listed key with `prefix`, and whether it counts as small.
    pub fn estimate_key_bytes(&self, prefix: u32) -> (u32, bool) {
        let index = self.list.hash_prefixes.binary_search(&prefix).ok();
        let size_class =
            index.and_then(|index| self.list.size_classes.get(index)).map_or(0, |&class| class);
        ((f64::from(size_class) / CLASSES_PER_DOUBLING).exp2() as u32, size_class <= SMALL_CLASS)
    }

    pub fn count_keys(&self) -> usize {
        self.get_prefixes().len()
    }

    pub fn count_omitted_keys(&self) -> usize {
        self.list.hash_prefixes.len() - self.count_keys()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn selection_fills_its_budget_and_omits_the_largest_keys() {
        for seed in 0..50 {
            let mut random = SmallRng::seed_from_u64(seed);
            let mut create_key = |_| {
                let key_bytes = [300, 4000, 20_000, 40_000][random.random_range(0..4)];
                (random.random_range(0..1 << FINGERPRINT_BITS), key_bytes)
            };
            let keys = BTreeMap::<u32, u32>::from_iter((0..20_000).map(&mut create_key));
            let memory_bytes = keys.values().map(|&bytes| u64::from(bytes)).sum();
            let list = Arc::new(HotKeyList {
                memory_bytes,
                hash_prefixes: keys.keys().copied().collect(),
                size_classes: keys.values().map(|&bytes| get_size_class(bytes)).collect(),
                ..HotKeyList::default()
            });
            let budget_bytes = random.random_range(memory_bytes / 10..memory_bytes);
            let cutoff = SizeHistogram::new(&list).fit_cutoff(budget_bytes, Cutoff::NONE);
            let selection = HotKeySelection::new(list, cutoff);
            let (kept, omitted): (Vec<(_, &u32)>, Vec<_>) = (keys.iter())
                .partition(|(prefix, _)| selection.get_prefixes().binary_search(prefix).is_ok());
            let kept_bytes: u64 = kept.iter().map(|key| u64::from(*key.1)).sum();
            assert!(kept_bytes.abs_diff(budget_bytes) < memory_bytes / 20, "seed {seed}");
            assert!(kept.iter().map(|key| key.1).max() <= omitted.iter().map(|key| key.1).min());
            assert_eq!(selection.count_omitted_keys(), omitted.len());
        }
    }

    #[test]
    fn cutoff_falls_at_once_and_rises_only_by_two_steps() {
        let histogram = SizeHistogram(BTreeMap::from([(SMALL_CLASS, 6400)]));
        let old_cutoff = Cutoff(SMALL_CLASS, 32);
        let steps = [3199, 3399, 3400].map(|bytes| histogram.fit_cutoff(bytes, old_cutoff).1);
        assert_eq!(steps, [31, 32, 34]);
        assert_eq!(histogram.fit_cutoff(6400, old_cutoff), Cutoff::NONE);
    }
}
