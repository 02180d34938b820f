//! Finds the rate of bulk transfers that leaves the foreground's latency near normal.
//!
//! The rate follows CUBIC (RFC 9438), with a rise in latency in place of packet loss. It stays long
//! near the rate that last disturbed the foreground, because a volume with a rate limit gives no
//! warning before it blocks.

use std::time::Duration;

use tercet_log::Time;

use super::MEGABYTE;

const WINDOW: Duration = Duration::from_millis(100);
/// After this long without foreground work, there is nothing to disturb.
const IDLE_DURATION: Duration = Duration::from_secs(1);
/// A window that used at most this rate beyond the floors shows the normal latency.
const MIN_RATE: f64 = 32.0 * MEGABYTE;
/// The rate grows beyond this only as far as twice what is used.
const INITIAL_RATE: f64 = 200.0 * MEGABYTE;
const DECREASE_FACTOR: f64 = 0.7;
/// The rate returns to its previous peak in this time.
const RETURN_SECONDS: f64 = 1.0;
/// A multiple of the normal latency, and seconds on top of it.
const TOLERANCE: (f64, f64) = (1.25, 100e-6);
/// A copy or a load of hot keys ends a degraded state, so it may cost more
/// (`journal/storage-rebuild.md`).
const URGENT_TOLERANCE: (f64, f64) = (2.0, 500e-6);
/// A mean hides the stalls of a volume at its limit, so a window with one has the lower tolerance.
const MIN_STALL_SECONDS: f64 = 10e-3;
const AVERAGING_WEIGHT: f64 = 0.125;

#[derive(Clone, Copy)]
pub enum Foreground {
    WalWrite,
    Fetch,
}

#[derive(Clone, Copy, Default)]
struct LatencyMonitor {
    weighted_seconds: f64,
    total_weight: f64,
    max_seconds: f64,
    /// The moving average and mean deviation of the normal windows' mean latency.
    baseline: Option<(f64, f64)>,
}

impl LatencyMonitor {
    fn record_latency(&mut self, kind: Foreground, seconds: f64) {
        let weight = match kind {
            Foreground::WalWrite => {
                self.max_seconds = self.max_seconds.max(seconds);
                1.0
            }
            // The harmonic mean rises with a queue that all fetches meet. It hardly does with a late
            // thread, or with the stalls by which `ReadLimit` finds a limit.
            Foreground::Fetch => 1.0 / seconds.max(1e-6),
        };
        self.weighted_seconds += weight * seconds;
        self.total_weight += weight;
    }

    /// Returns whether the window's latency was above normal.
    fn finish_window(&mut self, is_normal: bool, is_urgent: bool) -> bool {
        if self.total_weight == 0.0 {
            return false;
        }
        let latency = self.weighted_seconds / self.total_weight;
        let has_stalled = self.max_seconds >= MIN_STALL_SECONDS;
        (self.weighted_seconds, self.total_weight, self.max_seconds) = (0.0, 0.0, 0.0);
        let (mean, deviation) = self.baseline.get_or_insert((latency, 0.0));
        let (ratio, seconds) = if is_urgent && !has_stalled { URGENT_TOLERANCE } else { TOLERANCE };
        let threshold = *mean * ratio + 2.0 * *deviation + seconds;
        if is_normal || latency < *mean {
            // One stall must not raise the threshold for long.
            let error = latency.min(2.0 * threshold) - *mean;
            *deviation += AVERAGING_WEIGHT * (error.abs() - *deviation);
            *mean += AVERAGING_WEIGHT * error;
        }
        latency > threshold
    }
}

pub(super) struct SpareRate {
    rate: f64,
    peak_rate: f64,
    seconds_since_decrease: f64,
    window_start: Time,
    window_bytes: usize,
    /// The part of `window_bytes` beyond the floors.
    window_spare_bytes: usize,
    /// The part of `window_bytes` that copies replicas or loads hot keys.
    window_urgent_bytes: usize,
    monitors: [LatencyMonitor; 2],
    was_slow: bool,
    idle_time: Time,
}

impl SpareRate {
    pub fn new(now: Time) -> Self {
        Self {
            rate: INITIAL_RATE,
            peak_rate: f64::INFINITY,
            seconds_since_decrease: 0.0,
            window_start: now,
            window_bytes: 0,
            window_spare_bytes: 0,
            window_urgent_bytes: 0,
            monitors: Default::default(),
            was_slow: false,
            idle_time: now,
        }
    }

    pub fn record_latency(&mut self, kind: Foreground, latency: Duration, now: Time) {
        self.poll_rate(now);
        self.idle_time = now + IDLE_DURATION;
        self.monitors[kind as usize].record_latency(kind, latency.as_secs_f64());
    }

    pub fn record_transfer(&mut self, byte_count: usize, is_spare: bool, is_urgent: bool) {
        self.window_urgent_bytes += if is_urgent { byte_count } else { 0 };
        self.window_bytes += byte_count;
        self.window_spare_bytes += if is_spare { byte_count } else { 0 };
    }

    /// The rate that applies while there is foreground work.
    pub fn get_busy_rate(&self) -> f64 {
        self.rate
    }

    /// Returns bytes per second.
    pub fn poll_rate(&mut self, now: Time) -> f64 {
        if now >= self.window_start + WINDOW {
            self.finish_window(now.duration_since(self.window_start).as_secs_f64());
            self.window_start = now;
            (self.window_bytes, self.window_spare_bytes, self.window_urgent_bytes) = (0, 0, 0);
        }
        if now >= self.idle_time { f64::INFINITY } else { self.rate }
    }

    fn finish_window(&mut self, seconds: f64) {
        let used_rate = self.window_bytes as f64 / seconds;
        let is_normal = self.window_spare_bytes as f64 / seconds <= MIN_RATE;
        let is_urgent = self.window_urgent_bytes > self.window_bytes / 2;
        let is_slow =
            self.monitors.each_mut().map(|monitor| monitor.finish_window(is_normal, is_urgent));
        self.seconds_since_decrease += seconds;
        let is_slow = is_slow.contains(&true) && !is_normal;
        // A single slow window mostly has another cause.
        let was_slow = std::mem::replace(&mut self.was_slow, is_slow);
        if is_slow && (was_slow || !is_urgent) {
            (self.peak_rate, self.seconds_since_decrease) = (used_rate, 0.0);
        }
        let offset = self.seconds_since_decrease / RETURN_SECONDS - 1.0;
        let cubic_rate = self.peak_rate * (1.0 + (1.0 - DECREASE_FACTOR) * offset.powi(3));
        self.rate = cubic_rate.clamp(MIN_RATE, INITIAL_RATE.max(2.0 * used_rate));
    }
}
