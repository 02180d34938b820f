//! When keys were last written. Keys with equal hashes share an entry.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tercet_log::Time;

const ENTRY_COUNT: usize = 1 << 15;

/// The lock of a key's slot orders the uses of its entry.
pub(crate) struct WriteTimes {
    entries: Box<[AtomicU64]>,
    flush_time: AtomicU64,
    hasher: ahash::RandomState,
}

impl WriteTimes {
    pub fn new() -> Self {
        let entries = (0..ENTRY_COUNT).map(|_| AtomicU64::new(0)).collect();
        Self { entries, flush_time: AtomicU64::new(0), hasher: ahash::RandomState::new() }
    }

    #[inline]
    pub fn record_write(&self, key: &[u8], now: Time) {
        self.get_entry(key).store(now.0, Relaxed);
    }

    pub fn record_flush(&self, now: Time) {
        self.flush_time.fetch_max(now.0, Relaxed);
    }

    pub fn was_written_after(&self, key: &[u8], time: Time) -> bool {
        self.get_entry(key).load(Relaxed).max(self.flush_time.load(Relaxed)) > time.0
    }

    #[inline]
    fn get_entry(&self, key: &[u8]) -> &AtomicU64 {
        &self.entries[self.hasher.hash_one(key) as usize % ENTRY_COUNT]
    }
}
