//! Finds the cursor with the least key hash. Hashes are random, so a binary heap would mispredict
//! its branches, and this tree has none that depend on them (`journal/storage-amplification.md`).

const EMPTY: u128 = u128::MAX;

/// A node has the least entry of its subtree: a hash in the high half, and an index in the low half.
/// The root is node 1, and the second half are the leaves.
pub struct Tournament(Vec<u128>);

impl Tournament {
    pub fn new(index_count: usize) -> Self {
        Self(vec![EMPTY; 2 * index_count.next_power_of_two()])
    }

    #[inline]
    pub fn insert(&mut self, index: usize, hash: u64) {
        self.set_leaf(index, u128::from(hash) << 64 | index as u128);
    }

    /// `u64::MAX` if there is no entry.
    #[inline]
    pub fn get_min_hash(&self) -> u64 {
        (self.0[1] >> 64) as u64
    }

    /// Removes the least entry if it has `hash`, and returns its index. Ties go to the lowest index.
    #[inline]
    pub fn pop_if_hash(&mut self, hash: u64) -> Option<usize> {
        (self.get_min_hash() == hash && self.0[1] != EMPTY).then(|| {
            let index = self.0[1] as u64 as usize;
            self.set_leaf(index, EMPTY);
            index
        })
    }

    #[inline]
    fn set_leaf(&mut self, index: usize, mut entry: u128) {
        let mut node = self.0.len() / 2 + index;
        while node > 1 {
            self.0[node] = entry;
            let sibling = self.0[node ^ 1];
            entry = std::hint::select_unpredictable(sibling < entry, sibling, entry);
            node /= 2;
        }
        self.0[1] = entry;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn yields_entries_like_an_ordered_set() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for index_count in 0..20 {
            let (mut actual, mut expected) = (Tournament::new(index_count), BTreeSet::new());
            for _ in 0..200 {
                let index = random.random_range(0..2 * index_count + 1);
                if index < index_count && expected.iter().all(|&(_, other)| other != index) {
                    let hash = [0, u64::MAX, random.random()][random.random_range(0..3)];
                    actual.insert(index, hash);
                    expected.insert((hash, index));
                } else {
                    let hash = actual.get_min_hash();
                    assert_eq!(actual.pop_if_hash(hash ^ 1), None);
                    let entry = actual.pop_if_hash(hash).map(|index| (hash, index));
                    assert_eq!(entry, expected.pop_first());
                }
            }
        }
    }
}
