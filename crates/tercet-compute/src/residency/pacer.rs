//! Enforces `--max-load-rate`.

use std::time::Duration;

use tokio::time::Instant;

/// Reading may run this far ahead of the rate, which covers the timer's resolution.
const BURST_DURATION: Duration = Duration::from_millis(2);

pub(super) struct Pacer {
    bytes_per_second: f64,
    /// When the rate allows the bytes received so far.
    due_time: Instant,
}

impl Pacer {
    pub fn new(bytes_per_second: u64, now: Instant) -> Self {
        Self { bytes_per_second: bytes_per_second as f64, due_time: now }
    }

    /// Returns how long the stream that received `byte_count` bytes must wait.
    pub fn consume(&mut self, byte_count: usize, now: Instant) -> Duration {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        self.due_time = self.due_time.max(now) + duration;
        (self.due_time - now).saturating_sub(BURST_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_share_the_rate() {
        let now = Instant::now();
        let mut pacer = Pacer::new(1000, now);
        assert_eq!([500, 500].map(|bytes| pacer.consume(bytes, now).as_millis()), [498, 998]);
    }
}
