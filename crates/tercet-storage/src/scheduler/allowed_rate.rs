//! Finds one limit of a volume, on reads or on their bytes (`journal/read-priorities.md`).
//!
//! At its limit a volume queues every read, and it gives no warning. The stall is in proportion to the
//! excess, though. So the allowed rate starts low, grows in small steps while it is used up, and falls
//! at the first stall. Near a limit that was found three times, it grows very slowly.

use std::collections::VecDeque;
use std::time::Duration;

use tercet_log::Time;

use super::{MAX_DEBT, RateClock};

pub const WINDOW: Duration = Duration::from_millis(100);
/// The used rate is measured over this many windows, and the current one.
const MEASURED_WINDOW_COUNT: u32 = 3;
/// After this many idle windows, nothing changes any more.
const MAX_IDLE_WINDOW_COUNT: u32 = 1000;
const MIN_SHARE_OF_INITIAL_RATE: f64 = 0.2;
const GROWTH_NEAR_LIMIT: f64 = 1.01;
/// A rate that is not used proves nothing. In each window it falls by this factor, down to the tested
/// rate, or to `MAX_HEADROOM` times the used one.
const DECAY: f64 = 0.9;
/// The tested rate outlasts a load's pauses, and halves in 7 s: a volume can run out of burst credits.
const TESTED_RATE_DECAY: f64 = 0.99;
const MAX_HEADROOM: f64 = 1.2;
/// The multiples of a limit between which a rate is near it. A stall lowers the rate to the first.
const NEAR_LIMIT: std::ops::Range<f64> = 0.8..1.25;
/// A rate is a limit once it has stalled the disk this many more times in a row.
const MIN_REPETITION_COUNT: u32 = 2;
const LIMIT_LIFETIME: Duration = Duration::from_hours(1);
/// A limit was mistaken, or has been raised, once this multiple of it has been used.
const DISPROVED_LIMIT_RATIO: f64 = 2.0;
/// Below a true limit, the disk does not stall again for at least this long.
const MIN_CALM_DURATION: Duration = Duration::from_millis(1500);
/// Closer stalls count as one, since the used rate has hardly changed.
const MIN_STALL_INTERVAL: Duration = Duration::from_millis(80);
/// The first stalls of a series come at rates that the volume's saved allowance has inflated.
const INFLATED_STALL_COUNT: u32 = 2;
/// If a series continues at this share of its rate, it has another cause. The rate is then restored,
/// and for a while only longer stalls count.
const FUTILE_SHARE: f64 = 0.65;
const NOISE_FACTOR: f64 = 1.25;
const NOISE_DURATION: Duration = Duration::from_secs(10);

/// Stalls with no calm period between them.
#[derive(Default)]
struct StallSeries {
    stall_count: u32,
    max_rate: f64,
    max_latency: Duration,
}

#[derive(Default)]
pub(super) struct AllowedRate {
    rate: f64,
    initial_rate: f64,
    /// The rate stays at least this high, unless a limit is known or the disk has stalled lately.
    pub required_rate: f64,
    /// The highest recent rate that the disk has served since its last stall.
    tested_rate: f64,
    clock: RateClock,
    total: f64,
    /// The start of earlier windows and of the current one, with the total by then.
    windows: VecDeque<(Time, f64)>,
    /// When the rate last delayed a read.
    exhaustion_time: Option<Time>,
    /// The time of the last decrease, and the used rate before it.
    peak: Option<(Time, f64)>,
    /// The peak is a limit until this time.
    limit_deadline: Time,
    repetition_count: u32,
    series: StallSeries,
    /// Until that time, stalls up to that latency are ignored.
    noise: (Time, Duration),
}

impl AllowedRate {
    pub fn new(initial_rate: f64, now: Time) -> Self {
        let windows = VecDeque::from([(now, 0.0)]);
        Self { rate: initial_rate, initial_rate, windows, ..Self::default() }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    pub fn has_limit(&self, now: Time) -> bool {
        now < self.limit_deadline
    }

    pub fn has_decreased_recently(&self, now: Time) -> bool {
        self.peak.is_some_and(|(time, _)| now < time + MIN_CALM_DURATION)
    }

    pub fn get_wait(&self, now: Time) -> Duration {
        self.clock.get_wait(now)
    }

    /// Raises the rate to just below the limit, if one is known.
    pub fn skip_slow_start(&mut self, now: Time) {
        if self.has_limit(now) {
            self.rate = self.rate.max(self.get_safe_rate());
        }
    }

    pub fn record_exhaustion(&mut self, now: Time) {
        self.exhaustion_time = Some(now);
    }

    pub fn charge_units(&mut self, count: usize, now: Time) {
        // Reads that do not wait can exceed the rate for any time.
        self.clock.0 = self.clock.0.min(now + WINDOW);
        self.clock.charge_units(count, self.rate, now);
    }

    pub fn record_completion(&mut self, count: usize) {
        self.total += count as f64;
    }

    pub fn measure_used_rate(&self, now: Time) -> f64 {
        let (start_time, total) = self.windows[0];
        (self.total - total) / now.duration_since(start_time).max(WINDOW).as_secs_f64()
    }

    /// The used rate, or 0 if the disk has stalled while it was measured.
    fn measure_tested_rate(&self, now: Time) -> f64 {
        let has_stalled = self.peak.is_some_and(|(time, _)| time >= self.windows[0].0);
        if has_stalled { 0.0 } else { self.measure_used_rate(now) }
    }

    /// `has_demand` says that more reads were ready than were allowed. Otherwise the used rate says
    /// nothing about the disk.
    pub fn handle_stall(&mut self, latency: Duration, has_demand: bool, now: Time) {
        let had_limit = self.has_limit(now);
        if (now < self.noise.0 && latency <= self.noise.1) || (had_limit && !has_demand) {
            return;
        }
        // The reads that have queued would use up the next allowance too.
        self.clock.0 = self.clock.0.max(now + latency.min(MAX_DEBT));
        if self.peak.is_some_and(|(time, _)| now < time + latency.max(MIN_STALL_INTERVAL)) {
            return;
        }
        let (mut used_rate, is_early) =
            (self.measure_used_rate(now), self.has_decreased_recently(now));
        let old_rate = self.peak.map_or(0.0, |(_, rate)| rate);
        let is_repeated =
            has_demand && NEAR_LIMIT.contains(&(used_rate / old_rate)) && !(had_limit && is_early);
        self.repetition_count = if is_repeated { self.repetition_count + 1 } else { 0 };
        let is_limit = self.repetition_count >= MIN_REPETITION_COUNT;
        self.limit_deadline = if is_limit { now + LIMIT_LIFETIME } else { now };
        if !is_early {
            self.series = StallSeries::default();
        }
        self.series.stall_count += 1;
        if self.series.stall_count > INFLATED_STALL_COUNT {
            self.series.max_rate = self.series.max_rate.max(used_rate);
            self.series.max_latency = self.series.max_latency.max(latency);
        }
        if used_rate < self.series.max_rate * FUTILE_SHARE {
            let StallSeries { max_rate, max_latency, .. } = std::mem::take(&mut self.series);
            self.noise = (now + NOISE_DURATION, max_latency.mul_f64(NOISE_FACTOR));
            (used_rate, self.limit_deadline, self.repetition_count) = (max_rate, now, 0);
        } else if is_limit && !had_limit {
            // Growth at the normal pace can pass the limit by much.
            used_rate = used_rate.min(old_rate);
        }
        self.peak = Some((now, used_rate));
        self.rate = self.get_safe_rate();
        self.tested_rate = self.rate;
        tracing::debug!(used_rate, is_limit, ?latency, "a read has stalled");
    }

    fn get_safe_rate(&self) -> f64 {
        let peak_rate = self.peak.map_or(f64::INFINITY, |(_, rate)| rate);
        (peak_rate * NEAR_LIMIT.start).max(self.initial_rate * MIN_SHARE_OF_INITIAL_RATE)
    }

    /// A rate that is used up grows by the factor `growth` in each window.
    pub fn finish_windows(&mut self, growth: f64, now: Time) {
        let last_start = self.windows.back().expect("there is a current window").0;
        let count = now.duration_since(last_start).div_duration_f64(WINDOW) as u32;
        for index in count.saturating_sub(MAX_IDLE_WINDOW_COUNT)..count {
            let end_time = last_start + WINDOW * (index + 1);
            self.tested_rate =
                (self.tested_rate * TESTED_RATE_DECAY).max(self.measure_tested_rate(end_time));
            self.rate = self.compute_next_rate(growth, end_time);
            let max_rate = self.peak.map_or(0.0, |(_, rate)| rate * DISPROVED_LIMIT_RATIO);
            if self.measure_used_rate(end_time) > max_rate {
                self.limit_deadline = Time(0);
            }
            self.windows.push_back((end_time, self.total));
            if self.windows.len() > MEASURED_WINDOW_COUNT as usize + 1 {
                self.windows.pop_front();
            }
        }
    }

    fn compute_next_rate(&self, growth: f64, now: Time) -> f64 {
        let (rate, used_rate) = (self.rate, self.measure_used_rate(now));
        let limit = self.peak.filter(|_| self.has_limit(now)).map(|(_, rate)| rate);
        let is_calm = self.peak.is_none_or(|(time, _)| now >= time + NOISE_DURATION);
        let required_rate = if is_calm { self.required_rate } else { 0.0 };
        let (grown_rate, min_rate) = match limit {
            Some(limit) if rate < limit * NEAR_LIMIT.end => (
                self.get_safe_rate().clamp(rate * GROWTH_NEAR_LIMIT, rate * growth),
                self.get_safe_rate().min(self.initial_rate.max(self.required_rate)),
            ),
            _ => (rate * growth, self.initial_rate.min(rate * growth).max(required_rate)),
        };
        let rate = match self.exhaustion_time.is_some_and(|time| now <= time + WINDOW) {
            true => grown_rate,
            false => (used_rate * MAX_HEADROOM).max(self.tested_rate).clamp(rate * DECAY, rate),
        };
        // Fetches do not wait, and so can test a higher rate.
        rate.max(min_rate).max(self.measure_tested_rate(now))
    }
}
