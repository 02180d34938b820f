//! Detects a volume's limit on operations per second, and derives a rate that stays below it.
//!
//! Such a volume is fast until its token bucket is empty, and then blocks until the next refill. So
//! WAL writes stall at regular intervals, and the operations between two stalls give the limit.

use std::time::Duration;

use tercet_log::Time;

/// A WAL write is a stall if it takes this long, and `STALL_FACTOR` times as long as the fastest.
const MIN_STALL: Duration = Duration::from_millis(5);
const STALL_FACTOR: u32 = 4;
/// For this long after a stall, one that is `STALL_FACTOR` times shorter is noise.
const NOISE_MASK_DURATION: Duration = Duration::from_secs(1);
/// A limit shows as this many intervals between stalls, equal within `TOLERANCE`.
const INTERVAL_COUNT: u32 = 3;
const TOLERANCE: f64 = 0.15;
/// Regular stalls at a lower rate have another cause.
const MIN_LIMIT: f64 = 800.0;
/// Shorter intervals are equal by chance, or because every write to a saturated disk is a stall.
const MIN_INTERVAL_SECONDS: f64 = 0.04;
const INITIAL_SHARE: f64 = 0.9;
/// The rate reaches the limit again after this time, and then exceeds it ever faster, because the
/// limit may have been raised or mistaken. Each detection of the same limit lengthens the time.
const MIN_RETURN_DURATION: Duration = Duration::from_millis(500);
const MAX_RETURN_DURATION: Duration = Duration::from_secs(8);
const RETURN_DURATION_FACTOR: u32 = 4;
/// After this many return durations, the rate is unlimited.
const EXPIRY_FACTOR: u32 = 4;
/// Stalls that persist below the limit twice in a row are ignored for this long.
const SUSPENSION_DURATION: Duration = Duration::from_secs(30);

/// Consecutive stalls at equal intervals.
#[derive(Clone, Copy)]
struct StallSeries {
    /// The end of the first and of the last stall, and the operations recorded by then.
    first: (Time, u64),
    last: (Time, u64),
    interval_count: u32,
}

#[derive(Clone, Copy)]
struct Estimate {
    limit: f64,
    time: Time,
    return_duration: Duration,
    /// The previous estimate did not end the stalls.
    is_correction: bool,
}

pub(super) struct OperationLimit {
    operation_count: u64,
    min_latency: Duration,
    /// The end and the latency of the last stall.
    last_stall: (Time, Duration),
    series: Option<StallSeries>,
    estimate: Option<Estimate>,
    suspension_end_time: Time,
}

impl OperationLimit {
    pub fn new() -> Self {
        Self {
            operation_count: 0,
            min_latency: Duration::from_secs(1),
            last_stall: Default::default(),
            series: None,
            estimate: None,
            suspension_end_time: Time(0),
        }
    }

    pub fn record_operations(&mut self, count: usize) {
        self.operation_count += count as u64;
    }

    /// The operations per second that may start, or `None` if the disk has shown no limit lately.
    pub fn get_rate(&self, now: Time) -> Option<f64> {
        let Estimate { limit, time, return_duration, .. } = self.estimate?;
        let progress = now.duration_since(time).div_duration_f64(return_duration);
        (progress < f64::from(EXPIRY_FACTOR))
            .then(|| limit * (INITIAL_SHARE + (1.0 - INITIAL_SHARE) * progress.powi(3)))
    }

    /// Returns whether the write, which ended at `now`, was a stall while a limit is known.
    pub fn handle_wal_write(&mut self, latency: Duration, now: Time) -> bool {
        self.min_latency = self.min_latency.min(latency);
        let (stall_time, stall_latency) = self.last_stall;
        if latency < MIN_STALL.max(self.min_latency * STALL_FACTOR)
            || (now < stall_time + NOISE_MASK_DURATION && latency * STALL_FACTOR < stall_latency)
            || now < self.suspension_end_time
        {
            return false;
        }
        self.last_stall = (now, latency);
        self.record_stall(now);
        self.get_rate(now).is_some()
    }

    fn record_stall(&mut self, now: Time) {
        let last = (now, self.operation_count);
        let series = match self.series.take() {
            None => StallSeries { first: last, last, interval_count: 0 },
            Some(series) => {
                let interval = now.duration_since(series.last.0) * series.interval_count;
                let expected = series.last.0.duration_since(series.first.0);
                if interval.abs_diff(expected) <= expected.mul_f64(TOLERANCE) {
                    StallSeries { last, interval_count: series.interval_count + 1, ..series }
                } else {
                    StallSeries { first: series.last, last, interval_count: 1 }
                }
            }
        };
        if series.interval_count < INTERVAL_COUNT {
            self.series = Some(series);
            return;
        }
        let seconds = now.duration_since(series.first.0).as_secs_f64();
        let limit = (self.operation_count - series.first.1) as f64 / seconds;
        if limit >= MIN_LIMIT && seconds >= MIN_INTERVAL_SECONDS * f64::from(INTERVAL_COUNT) {
            self.update_estimate(limit, now);
        }
    }

    fn update_estimate(&mut self, limit: f64, now: Time) {
        let old_estimate = self.estimate.take();
        let is_correction = old_estimate.is_some_and(|old| now < old.time + old.return_duration);
        let return_duration = match old_estimate {
            Some(old) if is_correction && old.is_correction => {
                self.suspension_end_time = now + SUSPENSION_DURATION;
                return;
            }
            Some(old) if !is_correction && (limit / old.limit - 1.0).abs() <= TOLERANCE => {
                (old.return_duration * RETURN_DURATION_FACTOR).min(MAX_RETURN_DURATION)
            }
            _ => MIN_RETURN_DURATION,
        };
        tracing::debug!(limit, ?return_duration, is_correction, "the disk limits its operations");
        self.estimate = Some(Estimate { limit, time: now, return_duration, is_correction });
    }
}
