//! When keys were last written. Keys with equal hashes share an entry.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tercet_log::Time;

const ENTRY_COUNT: usize = 1 << 15;

/// The lock of a key's slot orders the uses of that key. Other slots can only raise its entry.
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

    /// `now` is the start of the execution, so a long script's can precede the entry's.
    #[inline]
    pub fn record_write(&self, key: &[u8], now: Time) {
        self.get_entry(key).fetch_max(now.0, Relaxed);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_write_of_a_colliding_key_does_not_hide_a_write() {
        let times = WriteTimes::new();
        let mut keys = (0u64..).map(u64::to_le_bytes);
        let colliding_key =
            keys.find(|key| std::ptr::eq(times.get_entry(key), times.get_entry(b"key"))).unwrap();
        times.record_write(b"key", Time(3));
        times.record_write(&colliding_key, Time(1));
        assert!(times.was_written_after(b"key", Time(2)));
    }
}
