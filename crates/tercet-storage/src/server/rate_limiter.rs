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
        std::thread::sleep(self.charge_bytes(byte_count, Instant::now()));
    }

    fn charge_bytes(&self, byte_count: usize, now: Instant) -> Duration {
        let mut state = self.0.lock();
        let cost = Duration::from_secs_f64(byte_count as f64 / state.bytes_per_second as f64);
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
        assert_eq!(limiter.charge_bytes(1000, now), Duration::from_secs(1) - BURST_DURATION);
        assert_eq!(limiter.charge_bytes(1000, now), Duration::from_secs(2) - BURST_DURATION);
    }
}
