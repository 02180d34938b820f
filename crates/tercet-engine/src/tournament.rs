//! Finds the cursor with the least key hash. Hashes are random, so a binary heap would mispredict
//! its branches, and this tree has none that depend on them (`journal/storage-amplification.md`).

const EMPTY: u128 = u128::MAX;
/// Set in a node if another entry of its subtree may have the same hash.
const TIE_BIT: u128 = 1;

/// A node has the least entry of its subtree: a hash in the high half, then an index and `TIE_BIT`.
/// The root is node 1, and the second half are the leaves.
pub struct Tournament(Vec<u128>);

impl Tournament {
    pub fn new(index_count: usize) -> Self {
        Self(vec![EMPTY; 2 * index_count.next_power_of_two()])
    }

    /// Adds, replaces or removes the entry of `index`.
    #[inline]
    pub fn set_hash(&mut self, index: usize, hash: Option<u64>) {
        let mut entry = hash.map_or(EMPTY, |hash| u128::from(hash) << 64 | (index as u128) << 1);
        let mut node = self.0.len() / 2 + index;
        while node > 1 {
            self.0[node] = entry;
            let sibling = self.0[node ^ 1];
            let is_tie = sibling >> 64 == entry >> 64;
            entry = std::hint::select_unpredictable(sibling < entry, sibling, entry);
            entry |= u128::from(is_tie) * TIE_BIT;
            node /= 2;
        }
        self.0[1] = entry;
    }

    /// `u64::MAX` if there is no entry.
    #[inline]
    pub fn get_min_hash(&self) -> u64 {
        (self.0[1] >> 64) as u64
    }

    /// Adds the indexes that have `hash` to `indexes` in ascending order, if that is the least hash.
    /// The caller must then set each one again. Most keys have one index, and so cost one update.
    #[inline]
    pub fn take_indexes(&mut self, hash: u64, indexes: &mut Vec<usize>) {
        while self.get_min_hash() == hash && self.0[1] != EMPTY {
            let index = (self.0[1] as u64 >> 1) as usize;
            indexes.push(index);
            if self.0[1] & TIE_BIT == 0 {
                break;
            }
            self.set_hash(index, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn yields_the_indexes_of_the_least_hash() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for index_count in 0..20 {
            let (mut tournament, mut hashes) =
                (Tournament::new(index_count), vec![None; index_count]);
            let mut indexes = Vec::from_iter(0..index_count);
            for _ in 0..200 {
                indexes.extend((0..index_count).filter(|_| random.random_bool(0.2)));
                for index in indexes.drain(..) {
                    let choices = [None, Some(0), Some(u64::MAX), Some(random.random())];
                    hashes[index] = choices[random.random_range(0..choices.len())];
                    tournament.set_hash(index, hashes[index]);
                }
                let hash = hashes.iter().flatten().copied().min().unwrap_or(u64::MAX);
                assert_eq!(tournament.get_min_hash(), hash);
                tournament.take_indexes(hash ^ 1, &mut indexes);
                tournament.take_indexes(hash, &mut indexes);
                let expected = (0..index_count).filter(|&index| hashes[index] == Some(hash));
                assert_eq!(indexes, Vec::from_iter(expected));
            }
        }
    }
}
