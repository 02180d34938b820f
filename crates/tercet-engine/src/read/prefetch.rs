//! Loads into the cache what a batch of fetches will read in memory.
//!
//! A fetch follows about eight pointers to cold memory. Each step here follows one for the whole
//! batch, so that the misses overlap (`journal/storage-cold-reads.md`).

use tercet_log::Slot;
use tercet_prefetch::PrefetchQueue;

use crate::engine::Engine;
use crate::fs::FileSystem;
use crate::run::{FilterEntry, KeyContent, Section};
use crate::slot::SlotData;

type Step<F> = fn(&SlotData<F>, u64, &mut PrefetchQueue);

impl<F: FileSystem> Engine<F> {
    /// Prepares [`Self::start_fetch`] for each slot and key hash of `keys`.
    pub fn prefetch_keys(&self, keys: &[(Slot, u64)]) {
        let steps: [Step<F>; 5] = [
            |data, _, queue| queue.push_value(data),
            |data, _, queue| {
                queue.push_value(data.sections());
                queue.push_value(data.state.log.history.entries());
                data.memtable.queue_open_chunk(queue);
            },
            |data, key_hash, queue| {
                let entry = FilterEntry::for_key(key_hash, KeyContent::Replacement);
                data.sections().iter().for_each(|section| section.queue_filter(entry, queue));
            },
            |data, key_hash, queue| {
                find_sections(data, key_hash)
                    .for_each(|section| queue.push_value(section.contents()));
            },
            |data, key_hash, queue| {
                find_sections(data, key_hash)
                    .for_each(|section| section.queue_fence(key_hash, queue));
            },
        ];
        let mut queue = PrefetchQueue::default();
        for step in steps {
            for &(slot, key_hash) in keys {
                step(&self.shared.slots.lock_sections(slot), key_hash, &mut queue);
            }
            queue.issue_prefetches();
        }
    }
}

fn find_sections<F: FileSystem>(
    data: &SlotData<F>,
    key_hash: u64,
) -> impl Iterator<Item = &Section<F>> {
    data.sections().iter().filter(move |section| section.may_contain_key(key_hash))
}
