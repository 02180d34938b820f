//! Estimates of unflushed data that need no sorting.

use std::collections::BTreeMap;

use super::MemtableSnapshot;
use crate::selection::Selection;

const SAMPLE_COUNT: u64 = 16;
const SAMPLE_BYTES: u64 = 64 << 10;
/// The size of a key with fewer effects in the samples is not extrapolated.
const MIN_SAMPLED_EFFECT_COUNT: u64 = 4;

impl MemtableSnapshot {
    /// The size of the records that a lookup would first have to index.
    pub fn count_unindexed_bytes(&self) -> u64 {
        let chunks = self.chunks.iter().filter(|chunk| chunk.find_index().is_none());
        chunks.map(|chunk| chunk.byte_count() as u64).sum()
    }

    /// Whether `sort_effects` would visit at most `max_bytes` for `selection`.
    pub fn is_lookup_within(&self, selection: Selection<'_>, max_bytes: u64) -> bool {
        let Some(remaining_bytes) = max_bytes.checked_sub(self.count_unindexed_bytes()) else {
            return false;
        };
        (self.chunks.iter().filter_map(|chunk| chunk.find_index()))
            .flat_map(|index| index.find_effects(selection))
            .try_fold(remaining_bytes, |bytes, handle| bytes.checked_sub(handle.length.into()))
            .is_some()
    }

    /// Estimates the logged bytes of each key from evenly spread samples, in bounded time.
    pub fn sample_key_sizes(&self) -> BTreeMap<(u64, &[u8]), u64> {
        let total_bytes: u64 = self.chunks.iter().map(|chunk| chunk.byte_count() as u64).sum();
        let stride = total_bytes.div_ceil(SAMPLE_COUNT).max(1);
        // The effect count, the sampled bytes, and those scaled to the bytes that they stand for.
        let mut keys = BTreeMap::<_, [u64; 3]>::new();
        let (mut represented_bytes, last_index) = (0, self.chunks.len().saturating_sub(1));
        for (index, chunk) in self.chunks.iter().enumerate() {
            represented_bytes += chunk.byte_count() as u64;
            // A large value starts a chunk, so the first effect of every chunk is examined.
            let is_sampled = represented_bytes >= stride || index == last_index;
            let sample_bytes = if is_sampled { SAMPLE_BYTES } else { 1 };
            let scale =
                represented_bytes as f64 / sample_bytes.min(chunk.byte_count() as u64) as f64;
            let mut visited_bytes = 0;
            for effect in chunk.iterate_effects() {
                let length = effect.encoded.len() as u64;
                let [count, bytes, scaled_bytes] =
                    keys.entry((effect.key_hash, effect.key)).or_default();
                *bytes += length;
                if is_sampled {
                    *count += 1;
                    *scaled_bytes += (length.min(SAMPLE_BYTES) as f64 * scale) as u64;
                }
                visited_bytes += length;
                if visited_bytes >= sample_bytes {
                    break;
                }
            }
            represented_bytes *= u64::from(!is_sampled);
        }
        let choose_size = |[count, bytes, scaled_bytes]: [u64; 3]| match count {
            ..MIN_SAMPLED_EFFECT_COUNT => bytes,
            _ => bytes.max(scaled_bytes),
        };
        keys.into_iter().map(|(key, sizes)| (key, choose_size(sizes))).collect()
    }
}
