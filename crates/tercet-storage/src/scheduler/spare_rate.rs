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
/// Slots have two copies until a copy ends, so it may cost more (`journal/storage-rebuild.md`).
const COPY_TOLERANCE: (f64, f64) = (2.0, 500e-6);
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
    total_seconds: f64,
    max_seconds: f64,
    sample_count: u32,
    /// The moving average and mean deviation of the normal windows' mean latency.
    baseline: Option<(f64, f64)>,
}

impl LatencyMonitor {
    /// Returns whether the window's latency was above normal.
    fn finish_window(&mut self, is_normal: bool, is_copying: bool) -> bool {
        if self.sample_count == 0 {
            return false;
        }
        let latency = self.total_seconds / f64::from(self.sample_count);
        let has_stalled = self.max_seconds >= MIN_STALL_SECONDS;
        (self.total_seconds, self.max_seconds, self.sample_count) = (0.0, 0.0, 0);
        let (mean, deviation) = self.baseline.get_or_insert((latency, 0.0));
        let (ratio, seconds) = if is_copying && !has_stalled { COPY_TOLERANCE } else { TOLERANCE };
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
    /// The part of `window_bytes` that copies replicas.
    window_copy_bytes: usize,
    monitors: [LatencyMonitor; 2],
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
            window_copy_bytes: 0,
            monitors: Default::default(),
            idle_time: now,
        }
    }

    pub fn record_latency(&mut self, kind: Foreground, latency: Duration, now: Time) {
        self.poll_rate(now);
        let monitor = &mut self.monitors[kind as usize];
        monitor.total_seconds += latency.as_secs_f64();
        monitor.max_seconds = monitor.max_seconds.max(latency.as_secs_f64());
        monitor.sample_count += 1;
        self.idle_time = now + IDLE_DURATION;
    }

    pub fn record_transfer(&mut self, byte_count: usize, is_spare: bool, is_copy: bool) {
        self.window_copy_bytes += if is_copy { byte_count } else { 0 };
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
            (self.window_bytes, self.window_spare_bytes, self.window_copy_bytes) = (0, 0, 0);
        }
        if now >= self.idle_time { f64::INFINITY } else { self.rate }
    }

    fn finish_window(&mut self, seconds: f64) {
        let used_rate = self.window_bytes as f64 / seconds;
        let is_normal = self.window_spare_bytes as f64 / seconds <= MIN_RATE;
        let is_copying = self.window_copy_bytes > self.window_bytes / 2;
        let is_slow =
            self.monitors.each_mut().map(|monitor| monitor.finish_window(is_normal, is_copying));
        self.seconds_since_decrease += seconds;
        if is_slow.contains(&true) && !is_normal {
            (self.peak_rate, self.seconds_since_decrease) = (used_rate, 0.0);
        }
        let offset = self.seconds_since_decrease / RETURN_SECONDS - 1.0;
        let cubic_rate = self.peak_rate * (1.0 + (1.0 - DECREASE_FACTOR) * offset.powi(3));
        self.rate = cubic_rate.clamp(MIN_RATE, INITIAL_RATE.max(2.0 * used_rate));
    }
}
