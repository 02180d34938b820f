//! Finds the slots of a part whose file was left out. No RDB file names its slots, but keys spread
//! evenly over them.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail};
use tercet_resp::SLOT_COUNT;

/// Fewer similar names can leave half of the slots empty, since their checksum is linear.
const MIN_USED_SLOT_COUNT: usize = 500;
/// Of a run of empty slots, how many would have keys at the density of the others. Sequential names
/// reached 35.
const MAX_EXPECTED_COUNT: usize = 100;

/// Which slots have a key in the input.
pub struct SlotCoverage(Vec<AtomicBool>);

impl SlotCoverage {
    pub fn new() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicBool::new(false)).collect())
    }

    pub fn add_slot(&self, slot: u16) {
        self.0[usize::from(slot)].store(true, Relaxed);
    }

    /// Fails if chance cannot explain the longest run of `slots` without a key.
    pub fn check_slots(&self, slots: &BTreeSet<u16>) -> Result<()> {
        let is_used = |slot: &u16| self.0[usize::from(*slot)].load(Relaxed);
        let slots = Vec::from_iter(slots.iter().copied());
        let used_count = slots.iter().copied().filter(is_used).count();
        if let Some(run @ [first, .., last]) = slots.split(is_used).max_by_key(|run| run.len())
            && used_count >= MIN_USED_SLOT_COUNT
            && run.len() * used_count > MAX_EXPECTED_COUNT * (slots.len() - run.len())
        {
            bail!(
                "the files have keys in {used_count} slots, but none in --slots from {first} to {last}, \
                 so a file is missing. If those slots are empty, give them a part of their own, with \
                 the RDB file of an empty server"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tercet_resp::hash_slot;

    use super::*;

    #[test]
    fn only_a_missing_shard_is_refused() {
        for key_count in [0, 30, 1000, 3000, 100_000] {
            for (missing_slots, expected) in
                [(0..0, true), (5461..10_923, key_count < 1000), (164..328, key_count < 100_000)]
            {
                let coverage = SlotCoverage::new();
                let slots = (0..key_count)
                    .map(|index| hash_slot(format!("player:{index}0:items").as_bytes()));
                slots
                    .filter(|slot| !missing_slots.contains(slot))
                    .for_each(|slot| coverage.add_slot(slot));
                let result = coverage.check_slots(&(0..SLOT_COUNT).collect());
                assert_eq!(result.is_ok(), expected, "{key_count} keys without {missing_slots:?}");
            }
        }
    }
}
