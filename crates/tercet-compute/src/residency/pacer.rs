//! The node's one budget for bulk loading. Loading shares links and disks with appends, so the
//! budget shrinks while commits are slower than without it.

use std::time::Duration;

use tokio::time::Instant;

/// Bytes per second. The floor loads 2 GB within 5 s even if something else slows commits. A slower
/// link or disk is protected by the limits on the bytes that scans have in flight.
const MIN_RATE: f64 = 600e6;
const INITIAL_RATE: f64 = 800e6;
/// Reading may run this far ahead of the budget, which covers the timer's resolution.
const BURST_DURATION: Duration = Duration::from_millis(2);
/// Commits may take twice their usual time, plus this.
const LATENCY_ALLOWANCE: Duration = Duration::from_micros(500);

pub(crate) struct Pacer {
    max_rate: f64,
    rate: f64,
    /// When the bytes received so far are paid for.
    paid_until: Instant,
    received_bytes: usize,
    idle_latency: Option<Duration>,
}

impl Pacer {
    pub fn new(max_rate: u64, now: Instant) -> Self {
        let max_rate = max_rate as f64;
        Self {
            max_rate,
            rate: INITIAL_RATE.min(max_rate),
            paid_until: now,
            received_bytes: 0,
            idle_latency: None,
        }
    }

    /// Returns how long the stream that received `byte_count` bytes must wait.
    pub fn consume(&mut self, byte_count: usize, now: Instant) -> Duration {
        self.received_bytes += byte_count;
        self.paid_until =
            self.paid_until.max(now) + Duration::from_secs_f64(byte_count as f64 / self.rate);
        (self.paid_until - now).saturating_sub(BURST_DURATION)
    }

    /// `latency` is the commit latency since the last call, if there were commits.
    pub fn adapt_rate(&mut self, latency: Option<Duration>) {
        let rate = if std::mem::take(&mut self.received_bytes) == 0 {
            if let Some(latency) = latency {
                self.idle_latency =
                    Some((self.idle_latency.unwrap_or(latency) * 15 + latency) / 16);
            }
            (self.rate * 1.25).min(INITIAL_RATE)
        } else if latency
            .zip(self.idle_latency)
            .is_some_and(|(latency, idle)| latency > idle * 2 + LATENCY_ALLOWANCE)
        {
            self.rate * 0.7
        } else {
            self.rate * 1.25
        };
        self.rate = rate.max(MIN_RATE).min(self.max_rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_falls_while_commits_are_slow_and_recovers_to_the_limit() {
        let now = Instant::now();
        let mut pacer = Pacer::new(1_000_000_000, now);
        pacer.adapt_rate(Some(Duration::from_millis(1)));
        for (latency_ms, expected_rate) in [(5, MIN_RATE), (2, 1e9)] {
            for _ in 0..20 {
                pacer.consume(1, now);
                pacer.adapt_rate(Some(Duration::from_millis(latency_ms)));
            }
            assert_eq!(pacer.rate, expected_rate);
        }
        assert_eq!(pacer.consume(500_000_000, now).as_millis(), 498);
    }
}
