//! Limits the byte rate of blocking threads.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Unused budget accumulates for this long, which covers the time between two calls.
const BURST_DURATION: Duration = Duration::from_millis(10);

pub(super) struct RateLimiter(Mutex<State>);

struct State {
    bytes_per_second: u64,
    /// When the bytes charged so far are paid for.
    ready_time: Instant,
}

impl RateLimiter {
    pub fn new(bytes_per_second: u64) -> Self {
        Self(Mutex::new(State { bytes_per_second, ready_time: Instant::now() }))
    }

    pub fn get_rate(&self) -> u64 {
        self.0.lock().bytes_per_second
    }

    pub fn set_rate(&self, bytes_per_second: u64) {
        self.0.lock().bytes_per_second = bytes_per_second;
    }

    pub fn wait_for_budget(&self, byte_count: usize) {
        self.wait_for_budget_at_rate(byte_count, u64::MAX);
    }

    /// Charges `byte_count` at `max_rate` bytes per second, if that is below the limiter's rate.
    pub fn wait_for_budget_at_rate(&self, byte_count: usize, max_rate: u64) {
        std::thread::sleep(self.charge_bytes(byte_count, max_rate, Instant::now()));
    }

    fn charge_bytes(&self, byte_count: usize, max_rate: u64, now: Instant) -> Duration {
        let mut state = self.0.lock();
        let rate = state.bytes_per_second.min(max_rate);
        let cost = Duration::from_secs_f64(byte_count as f64 / rate as f64);
        state.ready_time = state.ready_time.max(now) + cost;
        (state.ready_time - now).saturating_sub(BURST_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_does_not_accumulate_budget() {
        let limiter = RateLimiter::new(1000);
        let now = Instant::now() + Duration::from_secs(60);
        for (max_rate, expected_seconds) in [(u64::MAX, 1), (u64::MAX, 2), (500, 4)] {
            let expected = Duration::from_secs(expected_seconds) - BURST_DURATION;
            assert_eq!(limiter.charge_bytes(1000, max_rate, now), expected);
        }
    }
}
