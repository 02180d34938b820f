//! Slows appends down while the flush or compaction is behind.
//!
//! Stopping them would make a long flush look like a dead disk, and would let one large record stop
//! every slot. They get an allowance instead, at a rate that falls with the square of what is left:
//! light traffic is not delayed, and heavy traffic slows down without ever using the allowance up.

use std::time::Duration;

use tercet_log::Time;

/// At its initial rate, an allowance would last this long.
const TIME_CONSTANT: Duration = Duration::from_secs(1);
/// Saturating traffic leaves this fraction after as many time constants, less one.
const EXHAUSTED_DIVISOR: u64 = 32;
/// Compaction may free little more than its own throttle admits, so its allowance is smaller.
const COMPACTION_DIVISOR: u64 = 8;
/// Unused rate accumulates for this long, which covers the resolution of the timer.
const BURST_DURATION: Duration = Duration::from_millis(10);

/// Which background work is behind.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Backlog {
    pub is_flush_lagging: bool,
    pub is_compaction_lagging: bool,
}

impl Backlog {
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }
}

struct Allowance {
    total_bytes: u64,
    used_bytes: u64,
}

impl Allowance {
    /// Returns the time that `byte_count` takes: the integral of the inverse rate.
    fn charge_bytes(&mut self, is_active: bool, byte_count: u64) -> Duration {
        if !is_active {
            self.used_bytes = 0;
            return Duration::ZERO;
        }
        let old_time = self.get_elapsed_time();
        self.used_bytes += byte_count;
        self.get_elapsed_time() - old_time
    }

    fn get_elapsed_time(&self) -> Duration {
        let remaining_bytes = self.total_bytes.saturating_sub(self.used_bytes);
        let ratio = self.total_bytes as f64 / remaining_bytes.max(1) as f64;
        TIME_CONSTANT.mul_f64(ratio.min(EXHAUSTED_DIVISOR as f64))
    }

    fn is_exhausted(&self) -> bool {
        self.used_bytes > self.total_bytes - self.total_bytes / EXHAUSTED_DIVISOR
    }
}

pub(super) struct Throttle {
    flush: Allowance,
    compaction: Allowance,
    /// When the bytes charged so far are paid for.
    ready_time: Time,
}

impl Throttle {
    pub fn new(memtable_bytes: u64) -> Self {
        let create = |total_bytes| Allowance { total_bytes, used_bytes: 0 };
        let (flush, compaction) =
            (create(memtable_bytes), create(memtable_bytes / COMPACTION_DIVISOR));
        Self { flush, compaction, ready_time: Time(0) }
    }

    /// Returns when the bytes may be appended, unless the backlog ends earlier.
    pub fn charge_bytes(&mut self, backlog: Backlog, byte_count: usize, now: Time) -> Time {
        let cost = (self.flush.charge_bytes(backlog.is_flush_lagging, byte_count as u64))
            .max(self.compaction.charge_bytes(backlog.is_compaction_lagging, byte_count as u64));
        let earliest_time = Time(now.0.saturating_sub(BURST_DURATION.as_nanos() as u64));
        let start_time = if backlog.is_empty() { Time(0) } else { self.ready_time };
        self.ready_time = start_time.max(earliest_time) + cost;
        self.ready_time
    }

    /// Whether appends must stop, because the background work has hung.
    pub fn is_exhausted(&self, backlog: Backlog, now: Time) -> bool {
        now >= self.ready_time
            && ((backlog.is_flush_lagging && self.flush.is_exhausted())
                || (backlog.is_compaction_lagging && self.compaction.is_exhausted()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMTABLE_BYTES: u64 = 64 << 20;
    const FLUSH: Backlog = Backlog { is_flush_lagging: true, is_compaction_lagging: false };
    const START: Time = Time(1_000_000_000);

    #[test]
    fn light_traffic_is_not_delayed_by_a_long_flush() {
        let mut throttle = Throttle::new(MEMTABLE_BYTES);
        for now in (0..8000).map(|time_ms| START + Duration::from_millis(time_ms)) {
            assert!(throttle.charge_bytes(FLUSH, 5000, now) <= now, "{now:?}");
        }
    }

    #[test]
    fn saturating_traffic_keeps_moving_within_the_allowance() {
        let mut throttle = Throttle::new(MEMTABLE_BYTES);
        let (mut now, mut byte_count) = (START, 0);
        while !throttle.is_exhausted(FLUSH, now) {
            let ready_time = throttle.charge_bytes(FLUSH, 128 << 10, now);
            assert!(ready_time.duration_since(now) < Duration::from_secs(2));
            (now, byte_count) = (now.max(ready_time), byte_count + (128 << 10));
        }
        assert!(byte_count <= MEMTABLE_BYTES && now > START + Duration::from_secs(30));
        assert!(!throttle.is_exhausted(Backlog::default(), now));
        throttle.charge_bytes(Backlog::default(), 0, now);
        assert!(throttle.charge_bytes(FLUSH, 128 << 10, now) <= now);
    }
}
