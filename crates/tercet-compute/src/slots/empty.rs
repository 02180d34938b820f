//! The slots that are known to be empty, which SCAN, KEYS, DBSIZE and RANDOMKEY skip.
//!
//! A slot stays in the set until this node learns that it has a new owner, so skipping it needs a lease.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use tercet_log::{SLOT_COUNT, Slot, SlotRange};

const WORD_BITS: Slot = u64::BITS as Slot;

/// A slot's bit changes only under its lock.
pub(crate) struct EmptySlots(Box<[AtomicU64]>);

impl EmptySlots {
    pub fn new() -> Self {
        Self((0..SLOT_COUNT).step_by(WORD_BITS.into()).map(|_| AtomicU64::new(0)).collect())
    }

    #[inline]
    fn locate_bit(&self, slot: Slot) -> (&AtomicU64, u64) {
        (&self.0[usize::from(slot / WORD_BITS)], 1 << (slot % WORD_BITS))
    }

    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        let (word, mask) = self.locate_bit(slot);
        word.load(Acquire) & mask != 0
    }

    /// `slot` must be served and loaded, and have no key and no uncommitted record.
    pub fn insert(&self, slot: Slot) {
        let (word, mask) = self.locate_bit(slot);
        word.fetch_or(mask, Release);
    }

    #[inline]
    pub fn remove(&self, slot: Slot) {
        if self.contains(slot) {
            let (word, mask) = self.locate_bit(slot);
            word.fetch_and(!mask, Release);
        }
    }

    /// Iterates over all slots that are not in the set, starting at a uniformly selected one.
    pub fn iter_others_from_random(&self, random: u32) -> impl Iterator<Item = Slot> {
        let mut first = (random % SLOT_COUNT as u32) as Slot;
        if self.contains(first) {
            first = self.select_other(random / SLOT_COUNT as u32).unwrap_or(0);
        }
        let earlier_slots = self.iter_others(SlotRange::ALL).take_while(move |&slot| slot < first);
        self.iter_others(SlotRange { first, ..SlotRange::ALL }).chain(earlier_slots)
    }

    fn select_other(&self, random: u32) -> Option<Slot> {
        let words = (0..).zip(&self.0).map(|(index, word)| (index, !word.load(Acquire)));
        let words = words.filter(|&(_, others)| others != 0);
        let mut rank = random.checked_rem(words.clone().map(|word| word.1.count_ones()).sum())?;
        for (index, others) in words {
            if rank < others.count_ones() {
                let range = SlotRange { first: index * WORD_BITS, ..SlotRange::ALL };
                return self.iter_others(range).nth(rank as usize);
            }
            rank -= others.count_ones();
        }
        None
    }

    /// Iterates over the slots of `range` that are not in the set.
    pub fn iter_others(&self, mut range: SlotRange) -> impl Iterator<Item = Slot> {
        std::iter::from_fn(move || {
            let first_index = range.first / WORD_BITS;
            let words = self.0.get(first_index.into()..=(range.last / WORD_BITS).into())?;
            let mut mask = u64::MAX << (range.first % WORD_BITS);
            let slot = (first_index..).zip(words).find_map(|(index, word)| {
                let others = !word.load(Acquire) & std::mem::replace(&mut mask, u64::MAX);
                (others != 0).then(|| index * WORD_BITS + others.trailing_zeros() as Slot)
            })?;
            range.first = slot + 1;
            (slot <= range.last).then_some(slot)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn iterates_over_exactly_the_removed_slots_of_a_range() {
        let mut random = StdRng::seed_from_u64(1);
        for share in [0.0, 0.001, 0.03, 0.5, 1.0] {
            let slots = EmptySlots::new();
            SlotRange::ALL.iter().for_each(|slot| slots.insert(slot));
            let removed =
                Vec::from_iter(SlotRange::ALL.iter().filter(|_| random.random_bool(share)));
            removed.iter().for_each(|&slot| slots.remove(slot));
            let mut rotated = Vec::from_iter(slots.iter_others_from_random(random.random()));
            rotated.sort_unstable();
            assert_eq!(rotated, removed, "share {share}");
            for range in [SlotRange::ALL, SlotRange::new(63, 9000), SlotRange::new(64, 64)] {
                let expected = removed.iter().copied().filter(|&slot| range.contains(slot));
                assert!(slots.iter_others(range).eq(expected), "share {share}, range {range:?}");
            }
        }
    }
}
