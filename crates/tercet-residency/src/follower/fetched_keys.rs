//! For how long a table keeps the keys that replica reads have fetched, and that its owner does not list.

use std::collections::VecDeque;

/// In this many checks of the hot keys, the owner can learn of a key's use and list it.
const MAX_CHECK_COUNT: u64 = 12;
/// Apart from those of the last interval, a table keeps one unlisted key for this many listed ones.
const LISTED_KEYS_PER_KEY: usize = 4;

#[derive(Default)]
pub(super) struct FetchedKeys {
    /// The hash prefix of each key, and `check_count` at its fetch. The oldest comes first.
    keys: VecDeque<(u32, u64)>,
    check_count: u64,
}

impl FetchedKeys {
    pub fn add_prefix(&mut self, prefix: u32) {
        self.keys.push_back((prefix, self.check_count));
    }

    /// Returns the sorted prefixes that this check must keep beside the sorted `hot_prefixes`.
    pub fn start_check(&mut self, hot_prefixes: &[u32]) -> Vec<u32> {
        self.keys.retain(|&(prefix, count)| {
            self.check_count - count < MAX_CHECK_COUNT
                && hot_prefixes.binary_search(&prefix).is_err()
        });
        let old_count = self.keys.partition_point(|key| key.1 < self.check_count);
        self.keys
            .drain(..old_count.saturating_sub(hot_prefixes.len().div_ceil(LISTED_KEYS_PER_KEY)));
        self.keys.shrink_to(2 * self.keys.len());
        self.check_count += 1;
        let mut prefixes = Vec::from_iter(self.keys.iter().map(|key| key.0));
        prefixes.sort_unstable();
        prefixes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unlisted_keys_are_kept_for_one_check_and_then_in_proportion_to_the_list() {
        let (mut keys, hot_prefixes) = (FetchedKeys::default(), Vec::from_iter(100..108));
        [4, 3, 100, 2, 1].into_iter().for_each(|prefix| keys.add_prefix(prefix));
        assert_eq!(keys.start_check(&hot_prefixes), [1, 2, 3, 4]);
        keys.add_prefix(5);
        assert_eq!(keys.start_check(&hot_prefixes), [1, 2, 5]);
        for _ in 2..MAX_CHECK_COUNT {
            assert_eq!(keys.start_check(&hot_prefixes), [1, 5]);
        }
        assert_eq!(keys.start_check(&hot_prefixes), [5]);
        assert!(keys.start_check(&hot_prefixes).is_empty());
    }
}
