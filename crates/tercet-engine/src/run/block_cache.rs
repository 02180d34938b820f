//! Keeps the blocks of keys that may be about to become hot, so that a hot copy gets them without
//! another disk read (`journal/hot-copies.md`).
//!
//! Runs are immutable and their IDs are not reused, so a block needs no invalidation. Its checksum is
//! verified at each use.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

/// Of a block's entries in the map and in the queue.
const OVERHEAD_BYTES: u64 = 96;
/// A longer read of one key would displace many others.
const MAX_EXTENT_BYTES: u64 = 256 << 10;

/// A run's ID, and an offset in it.
type BlockId = (u64, u64);

#[derive(Default)]
struct State {
    blocks: BTreeMap<BlockId, Arc<[u8]>>,
    /// Oldest first.
    queue: VecDeque<BlockId>,
    used_bytes: u64,
    max_bytes: u64,
}

impl State {
    fn evict_blocks(&mut self) {
        while self.used_bytes > self.max_bytes {
            let block = self.queue.pop_front().and_then(|id| self.blocks.remove(&id));
            self.used_bytes -=
                block.expect("each block is queued once").len() as u64 + OVERHEAD_BYTES;
        }
    }
}

#[derive(Default)]
pub struct BlockCache(Mutex<State>);

impl BlockCache {
    pub fn set_max_bytes(&self, max_bytes: u64) {
        let mut state = self.0.lock();
        state.max_bytes = max_bytes;
        state.evict_blocks();
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().used_bytes
    }
}

/// One reader's use of the cache.
#[derive(Clone)]
pub struct CacheAccess {
    pub cache: Arc<BlockCache>,
    /// False for the last reader of a key.
    pub can_add: bool,
}

impl CacheAccess {
    pub fn covers_extent(&self, extent: &Range<u64>) -> bool {
        extent.end - extent.start <= MAX_EXTENT_BYTES
    }

    pub fn find_block(&self, id: BlockId) -> Option<Arc<[u8]>> {
        self.cache.0.lock().blocks.get(&id).cloned()
    }

    pub fn add_block(&self, id: BlockId, block: &[u8]) {
        if !self.can_add {
            return;
        }
        let (block, byte_count) = (Arc::from(block), block.len() as u64);
        let mut state = self.cache.0.lock();
        if state.blocks.insert(id, block).is_none() {
            state.queue.push_back(id);
            state.used_bytes += byte_count + OVERHEAD_BYTES;
            state.evict_blocks();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn cache_keeps_the_newest_blocks_that_fit() {
        let access = CacheAccess { cache: Arc::default(), can_add: true };
        let create_block = |offset: u64| vec![offset as u8; 10 * offset as usize];
        let measure_block = |offset: &u64| 10 * offset + OVERHEAD_BYTES;
        let (mut random, mut expected, mut max_bytes) =
            (SmallRng::seed_from_u64(1), VecDeque::new(), 0);
        for _ in 0..2000 {
            let offset = random.random_range(0..50);
            if random.random_ratio(1, 100) {
                max_bytes = random.random_range(0..10_000);
                access.cache.set_max_bytes(max_bytes);
            } else {
                access.add_block((1, offset), &create_block(offset));
                expected.extend((!expected.contains(&offset)).then_some(offset));
            }
            while expected.iter().map(measure_block).sum::<u64>() > max_bytes {
                expected.pop_front();
            }
            assert_eq!(
                access.cache.get_used_bytes(),
                expected.iter().map(measure_block).sum::<u64>()
            );
            for offset in 0..50 {
                let block = expected.contains(&offset).then(|| create_block(offset).into());
                assert_eq!(access.find_block((1, offset)), block);
            }
        }
    }
}
