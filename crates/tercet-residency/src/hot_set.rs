//! Selects the keys that an owner publishes as hot (`journal/hot-successors.md`).

use std::collections::BTreeMap;

use tercet_data::KeyUse;
use tercet_log::message::HotKeyList;
use tercet_log::{Epoch, Slot};

use crate::selection::get_size_class;

/// A key that has been idle for longer is cold, however much memory there is.
const MAX_IDLE_SECONDS: u64 = 300;
/// A new key displaces only a listed one that has been idle for this much longer. Each change costs the
/// successor a disk read, and under a skewed load most recently used keys are not used again soon.
const MAX_HOLD_SECONDS: u64 = 60;
/// A short list has a shorter hold, in which it could be read again at this rate. Without any,
/// equally idle keys would displace each other as their ranks are rounded.
const MIN_CHANGES_PER_SECOND: u64 = 100;
/// A miss costs one disk read whatever the key's size, so keys above this size rank lower in proportion.
const MIN_RANKED_BYTES: f32 = 4096.0;
/// The resolution of the ranks, which are logarithmic.
const RANKS_PER_DOUBLING: f32 = 2048.0;
/// Bounds the size of the lists, and of the candidates to twice as much.
const MAX_KEY_COUNT: usize = 4 << 20;

struct Candidate {
    slot: Slot,
    /// The lowest is the hottest.
    rank: u16,
    hash_prefix: u32,
    memory_bytes: u32,
}

/// Collects a node's most recently used keys, up to a size.
pub(crate) struct HotSetBuilder {
    /// Those of one slot are adjacent.
    candidates: Vec<Candidate>,
    /// Candidates of a higher rank are known not to fit.
    max_rank: u16,
    hold_seconds: u64,
}

impl HotSetBuilder {
    /// `old_key_count` is the length of all of the last lists.
    pub fn new(old_key_count: usize) -> Self {
        let hold_seconds =
            (old_key_count as u64 / MIN_CHANGES_PER_SECOND).clamp(1, MAX_HOLD_SECONDS);
        Self { candidates: Vec::new(), max_rank: u16::MAX, hold_seconds }
    }

    /// `old_prefixes` is the slot's last list. A key that was used only once, as by a bulk load, is
    /// not hot.
    pub fn add_key(
        &mut self,
        slot: Slot,
        old_prefixes: &[u32],
        key_use: KeyUse<'_>,
        get_hash_prefix: impl FnOnce() -> u32,
    ) {
        if key_use.idle_seconds > MAX_IDLE_SECONDS {
            return;
        }
        let hash_prefix = get_hash_prefix();
        let idle_seconds = match old_prefixes.binary_search(&hash_prefix) {
            Ok(_) => key_use.idle_seconds,
            Err(_) if key_use.is_reused => key_use.idle_seconds + self.hold_seconds,
            Err(_) => return,
        };
        // The hash orders equally idle keys, so that no slot is preferred.
        let age =
            (idle_seconds + self.hold_seconds + 1) as f32 + f32::from(hash_prefix as u8) / 256.0;
        let size_factor = (key_use.memory_bytes as f32 / MIN_RANKED_BYTES).max(1.0);
        let rank = ((age * size_factor).log2() * RANKS_PER_DOUBLING) as u16;
        let memory_bytes = key_use.memory_bytes.try_into().unwrap_or(u32::MAX);
        let candidate = Candidate { slot, rank, hash_prefix, memory_bytes };
        self.candidates.extend((rank <= self.max_rank).then_some(candidate));
    }

    /// Call it often, and without a lock, since it can take time in proportion to the keys.
    pub fn limit_candidates(&mut self) {
        if self.candidates.len() >= 2 * MAX_KEY_COUNT {
            self.retain_hottest(u64::MAX);
        }
    }

    fn retain_hottest(&mut self, max_bytes: u64) {
        let ranks = self.candidates.iter().map(|candidate| usize::from(candidate.rank));
        let mut totals = vec![(0, 0); ranks.max().map_or(0, |rank| rank + 1)];
        for candidate in &self.candidates {
            let (count, bytes) = &mut totals[usize::from(candidate.rank)];
            (*count, *bytes) = (*count + 1, *bytes + u64::from(candidate.memory_bytes));
        }
        let mut room = (MAX_KEY_COUNT, max_bytes);
        let mut try_reserve = |(count, bytes): (usize, u64)| {
            let remaining = room.0.checked_sub(count).zip(room.1.checked_sub(bytes));
            remaining.map(|remaining| room = remaining).is_some()
        };
        let Some(last_rank) = totals.into_iter().position(|total| !try_reserve(total)) else {
            return;
        };
        self.max_rank = last_rank as u16;
        self.candidates.retain(|candidate| {
            candidate.rank < self.max_rank
                || candidate.rank == self.max_rank
                    && try_reserve((1, candidate.memory_bytes.into()))
        });
    }

    /// Returns the lists of the slots that have hot keys, without their epochs.
    pub fn finish(mut self, max_bytes: u64) -> BTreeMap<Slot, HotKeyList> {
        self.retain_hottest(max_bytes);
        let build_list = |candidates: &[Candidate]| {
            let describe = |key: &Candidate| (key.hash_prefix, get_size_class(key.memory_bytes));
            let mut keys = Vec::from_iter(candidates.iter().map(describe));
            keys.sort_unstable();
            keys.dedup_by_key(|key| key.0);
            let (hash_prefixes, size_classes) = keys.into_iter().unzip();
            let memory_bytes = candidates.iter().map(|key| u64::from(key.memory_bytes)).sum();
            let slot = candidates[0].slot;
            let epoch = Epoch::default();
            (slot, HotKeyList { slot, epoch, memory_bytes, hash_prefixes, size_classes })
        };
        self.candidates.chunk_by(|left, right| left.slot == right.slot).map(build_list).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Each key has one byte, and its index as its hash prefix.
    fn select_keys(
        old_prefixes: &[u32],
        uses: impl IntoIterator<Item = (u64, bool)>,
        max_bytes: u64,
    ) -> Vec<u32> {
        let mut builder = HotSetBuilder::new(old_prefixes.len());
        for (index, (idle_seconds, is_reused)) in (0..).zip(uses) {
            let key_use =
                KeyUse { key: b"", memory_bytes: 1, idle_seconds, is_used: true, is_reused };
            builder.add_key(0, old_prefixes, key_use, || index);
            builder.limit_candidates();
        }
        builder.finish(max_bytes).remove(&0).unwrap_or_default().hash_prefixes
    }

    #[test]
    fn most_recently_used_keys_fill_the_budget() {
        let uses = [9, 2, 301, 5, 300, 5].map(|idle_seconds| (idle_seconds, true));
        assert_eq!(select_keys(&[], uses, 100), [0, 1, 3, 4, 5]);
        assert_eq!(select_keys(&[], uses, 2), [1, 3]);
        assert!(select_keys(&[], uses, 0).is_empty());
    }

    #[test]
    fn key_enters_with_its_second_use_and_stays_until_it_is_idle() {
        assert_eq!(select_keys(&[1, 2], [(0, false), (0, false), (301, true)], 100), [1]);
    }

    #[test]
    fn equally_idle_keys_do_not_displace_each_other() {
        let mut prefixes = vec![1];
        for idle_seconds in 0..MAX_IDLE_SECONDS {
            prefixes = select_keys(&prefixes, [(idle_seconds, true); 2], 1);
            assert_eq!(prefixes, [1], "idle_seconds {idle_seconds}");
        }
    }

    #[test]
    fn number_of_keys_is_bounded() {
        let uses = (0..3 * MAX_KEY_COUNT as u64).map(|index| (index % 3, true));
        let prefixes = select_keys(&[], uses, u64::MAX);
        assert!(prefixes.len() == MAX_KEY_COUNT && prefixes.iter().all(|prefix| prefix % 3 == 0));
    }

    #[test]
    fn list_changes_little_while_equally_used_keys_exceed_the_budget() {
        let (mut random, mut idle_times, mut prefixes) =
            (SmallRng::seed_from_u64(1), vec![0; 10_000], Vec::new());
        let mut change_count = 0;
        for second in 0..100 {
            for idle_seconds in &mut idle_times {
                *idle_seconds = if random.random_ratio(1, 10) { 0 } else { *idle_seconds + 1 };
            }
            if second % 5 == 0 {
                let new_prefixes =
                    select_keys(&prefixes, idle_times.iter().map(|&time| (time, true)), 5000);
                change_count = new_prefixes.iter().filter(|new| !prefixes.contains(*new)).count();
                prefixes = new_prefixes;
            }
        }
        // By recency alone, about 2,000 keys would change each time.
        assert!(change_count < 100, "{change_count} of 5000 keys changed");
    }

    #[test]
    fn key_that_has_been_idle_for_over_a_minute_is_displaced() {
        let old_prefixes = Vec::from_iter(0..10_000);
        let uses = [(61, 5000), (59, 5000), (0, 10_000)];
        let uses =
            uses.into_iter().flat_map(|(idle_seconds, count)| vec![(idle_seconds, true); count]);
        let prefixes = select_keys(&old_prefixes, uses, 10_000);
        assert_eq!((&prefixes[..5000], prefixes.len()), (&old_prefixes[5000..], 10_000));
    }

    #[test]
    fn large_keys_are_omitted_first() {
        let mut builder = HotSetBuilder::new(10_000);
        for (index, (memory_bytes, idle_seconds)) in
            (0..).zip([(40_000, 0), (20_000, 10), (300, 30), (4000, 30), (20_000, 300)])
        {
            let key_use =
                KeyUse { key: b"", memory_bytes, idle_seconds, is_used: true, is_reused: true };
            builder.add_key(0, &[0, 1, 2, 3, 4], key_use, || index);
        }
        assert_eq!(builder.finish(45_000)[&0].hash_prefixes, [1, 2, 3]);
    }

    #[test]
    fn equally_idle_keys_are_selected_from_all_slots() {
        let mut builder = HotSetBuilder::new(0);
        for index in 0..2560 {
            let key_use = KeyUse {
                key: b"",
                memory_bytes: 1,
                idle_seconds: 0,
                is_used: true,
                is_reused: true,
            };
            builder.add_key((index / 256) as Slot, &[], key_use, || index);
        }
        let lengths = builder.finish(1280).into_values().map(|list| list.hash_prefixes.len());
        assert_eq!(Vec::from_iter(lengths), [128; 10]);
    }
}
