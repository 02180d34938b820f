//! Finds one limit of a volume, on reads or on their bytes (`journal/read-priorities.md`).
//!
//! At its limit a volume queues every read, and it gives no warning. But a late thread or a hiccup of
//! the disk looks the same, so a stall alone proves nothing. A limit shows in the throughput: between
//! its stalls the volume serves the same rate, although much more is allowed. The allowed rate
//! therefore grows while it is used up, and falls below the served rate only once that has repeated.

use std::collections::VecDeque;
use std::time::Duration;

use tercet_log::Time;

use super::{MAX_CREDIT, RateClock, subtract_duration};

pub const WINDOW: Duration = Duration::from_millis(100);
/// The used rate is measured over this many windows, and the current one.
const MEASURED_WINDOW_COUNT: u32 = 3;
/// After this many idle windows, nothing changes any more.
const MAX_IDLE_WINDOW_COUNT: u32 = 1000;
const MIN_SHARE_OF_INITIAL_RATE: f64 = 0.2;
/// Factors for each window: near a rate that has stalled the disk, and near a limit. A volume that
/// refills its allowance every 100 ms stalls for about 35 ms when the first passes its limit.
pub const CAUTIOUS_GROWTH: f64 = 1.1;
const GROWTH_NEAR_LIMIT: f64 = 1.005;
/// A rate that is not used proves nothing, and halves in 2 s.
const DECAY: f64 = 0.965;
/// After a stall, the allowed rate is at most this multiple of the served one.
const PROBE_RATIO: f64 = 1.3;
/// A stall is evidence of a limit if the allowed rate was this multiple of the served one.
const MIN_EXCESS_RATIO: f64 = 1.2;
/// The multiples of a rate between which another counts as equal.
const EQUAL_RATIOS: std::ops::Range<f64> = 0.87..1.15;
/// A served rate is a limit after this many more stalls at an equal rate.
const MIN_REPETITION_COUNT: u32 = 2;
/// One more stall lowers a limit to no less than this share, since it can have another cause.
const MAX_LIMIT_DECREASE: f64 = 0.98;
const SAFE_SHARE_OF_LIMIT: f64 = 0.9;
/// A limit is measured so exactly that this share of it causes no stall.
const MIN_STALLING_SHARE: f64 = 0.95;
/// A volume's saved allowance lets the used rate exceed its limit by less than this factor.
const DISPROVING_RATIO: f64 = 1.5;
const STALL_LIFETIME: Duration = Duration::from_secs(3);
/// An older limit is tested at once, since it may have been raised or mistaken.
const LIMIT_TEST_INTERVAL: Duration = Duration::from_secs(15);
const LIMIT_LIFETIME: Duration = Duration::from_hours(1);
pub const DEMAND_DURATION: Duration = Duration::from_millis(300);
/// A shorter stall below a limit has another cause, and for a while only longer ones count.
const MAX_NOISE: Duration = Duration::from_millis(45);
const NOISE_FACTOR: f64 = 1.25;
const NOISE_DURATION: Duration = Duration::from_secs(10);
/// Closer stalls count as one, since no rate can be measured between them.
const MIN_STALL_INTERVAL: Duration = Duration::from_millis(80);

/// The last stall during which reads were waiting for the rate.
#[derive(Clone, Copy)]
struct Stall {
    end_time: Time,
    served_rate: f64,
    repetition_count: u32,
}

impl Stall {
    fn is_limit(self) -> bool {
        self.repetition_count >= MIN_REPETITION_COUNT
    }
}

#[derive(Default)]
pub(super) struct AllowedRate {
    rate: f64,
    initial_rate: f64,
    /// An unused rate stays at least this high, unless the disk has stalled lately.
    pub required_rate: f64,
    clock: RateClock,
    total: f64,
    /// The start of earlier windows and of the current one, with the total by then.
    windows: VecDeque<(Time, f64)>,
    /// The ends of the stalls in those windows, with the totals by then.
    stall_ends: VecDeque<(Time, f64)>,
    stall: Option<Stall>,
    demand_deadline: Time,
    /// Until that time, stalls up to that latency are ignored.
    noise: (Time, Duration),
    /// Until this time the rate counts as used up, and grows by this factor in each window.
    growth: (Time, f64),
}

impl AllowedRate {
    pub fn new(initial_rate: f64, now: Time) -> Self {
        let windows = VecDeque::from([(now, 0.0)]);
        Self { rate: initial_rate, initial_rate, windows, ..Self::default() }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    pub fn has_limit(&self) -> bool {
        self.stall.is_some_and(Stall::is_limit)
    }

    /// Whether a limit is known or suspected.
    pub fn has_stalled(&self) -> bool {
        self.stall.is_some()
    }

    /// Returns the wait of a read that may use the rate up to `due_time`. If it waits, the rate may grow
    /// by the factor `growth` in each window. Without `growth`, the read does not wait.
    pub fn poll_wait(&mut self, due_time: Time, growth: Option<f64>, now: Time) -> Duration {
        let wait = self.clock.get_wait(due_time);
        if wait.is_zero() {
            return wait;
        }
        self.demand_deadline = now + DEMAND_DURATION;
        let Some(growth) = growth else { return Duration::ZERO };
        if now >= self.growth.0 || growth >= self.growth.1 {
            self.growth = (now + WINDOW, growth);
        }
        wait
    }

    pub fn charge_units(&mut self, count: usize, now: Time) {
        // Reads that do not wait can exceed the rate for any time.
        self.clock.0 = self.clock.0.min(now + WINDOW);
        self.clock.charge_units(count, self.rate, subtract_duration(now, MAX_CREDIT));
        // Growth follows the use, so it pauses during a stall.
        if now < self.growth.0 {
            self.rate += count as f64 * self.get_growth(now).ln() / WINDOW.as_secs_f64();
        }
    }

    fn get_growth(&self, now: Time) -> f64 {
        let Some(stall) = self.stall else { return self.growth.1 };
        let used_rate = self.measure_used_rate(now);
        let is_current = stall.is_limit() && now < stall.end_time + LIMIT_TEST_INTERVAL;
        match is_current && used_rate < stall.served_rate * EQUAL_RATIOS.end {
            // Stalls that are too short to count must not let the rate run away.
            _ if self.rate > used_rate * DISPROVING_RATIO => 1.0,
            true => GROWTH_NEAR_LIMIT,
            false => CAUTIOUS_GROWTH,
        }
    }

    pub fn record_completion(&mut self, count: usize) {
        self.total += count as f64;
    }

    fn measure_rate_since(&self, (start_time, total): (Time, f64), now: Time) -> f64 {
        (self.total - total) / now.duration_since(start_time).max(MIN_STALL_INTERVAL).as_secs_f64()
    }

    pub fn measure_used_rate(&self, now: Time) -> f64 {
        self.measure_rate_since(self.windows[0], now)
    }

    fn is_below_limit(&self) -> bool {
        self.stall.is_some_and(|stall| {
            stall.is_limit() && self.rate < stall.served_rate * MIN_STALLING_SHARE
        })
    }

    /// Call it when the volume's allowance may be empty, so that no reads catch up.
    pub fn discard_credit(&mut self, now: Time) {
        self.clock.0 = self.clock.0.max(now);
    }

    pub fn handle_stall(&mut self, latency: Duration, now: Time) {
        let is_noise = now < self.noise.0 && latency <= self.noise.1;
        let min_interval = latency.max(MIN_STALL_INTERVAL);
        if is_noise || self.stall_ends.back().is_some_and(|&(time, _)| now < time + min_interval) {
            return;
        }
        // No allowance is left at a stall, so none inflates the rate since then.
        let is_continued = !self.stall_ends.is_empty();
        let start = *self.stall_ends.front().unwrap_or(&self.windows[0]);
        self.stall_ends.push_back((now, self.total));
        let min_rate = self.initial_rate * MIN_SHARE_OF_INITIAL_RATE;
        let mut served_rate = self.measure_rate_since(start, now).max(min_rate);
        // Unless more reads were ready than were allowed, the served rate says nothing about the disk.
        if now >= self.demand_deadline {
            self.rate = self.rate.min(self.get_idle_rate().max(served_rate * PROBE_RATIO));
            return;
        }
        // Below a true limit the disk does not stall, once its queue has drained.
        if self.is_below_limit() {
            match latency < MAX_NOISE {
                true if is_continued => return,
                true => self.noise = (now + NOISE_DURATION, latency.mul_f64(NOISE_FACTOR)),
                false => {}
            }
            self.stall = None;
        }
        let is_equal = |stall: &Stall| EQUAL_RATIOS.contains(&(served_rate / stall.served_rate));
        let repetition_count = match self.stall.filter(is_equal) {
            Some(stall) if stall.is_limit() => {
                served_rate = served_rate.max(stall.served_rate * MAX_LIMIT_DECREASE);
                MIN_REPETITION_COUNT
            }
            Some(stall) if self.rate > served_rate * MIN_EXCESS_RATIO => stall.repetition_count + 1,
            _ => 0,
        };
        let stall = Stall { end_time: now, served_rate, repetition_count };
        let ratio = if stall.is_limit() { SAFE_SHARE_OF_LIMIT } else { PROBE_RATIO };
        tracing::debug!(self.rate, served_rate, repetition_count, ?latency, "a read has stalled");
        (self.stall, self.rate) = (Some(stall), self.rate.min(served_rate * ratio));
    }

    /// The rate to which an unused one returns.
    fn get_idle_rate(&self) -> f64 {
        match self.stall {
            Some(stall) if stall.is_limit() => stall.served_rate * SAFE_SHARE_OF_LIMIT,
            Some(stall) => self.initial_rate.min(stall.served_rate),
            None => self.initial_rate.max(self.required_rate),
        }
    }

    pub fn finish_windows(&mut self, now: Time) {
        let last_start = self.windows.back().expect("there is a current window").0;
        let count = now.duration_since(last_start).div_duration_f64(WINDOW) as u32;
        for index in count.saturating_sub(MAX_IDLE_WINDOW_COUNT)..count {
            let end_time = last_start + WINDOW * (index + 1);
            let used_rate = self.measure_used_rate(end_time);
            self.stall.take_if(|stall| {
                let lifetime = if stall.is_limit() { LIMIT_LIFETIME } else { STALL_LIFETIME };
                end_time >= stall.end_time + lifetime
                    || used_rate > stall.served_rate * DISPROVING_RATIO
            });
            let is_proven =
                self.stall.is_some_and(|stall| stall.is_limit() && self.rate <= stall.served_rate);
            if end_time >= self.growth.0 && !is_proven {
                self.rate *= DECAY;
            }
            // Fetches do not wait, and so can test a higher rate.
            let tested_rate = if self.has_stalled() { 0.0 } else { used_rate };
            self.rate = self.rate.max(tested_rate).max(self.get_idle_rate());
            self.windows.push_back((end_time, self.total));
            if self.windows.len() > MEASURED_WINDOW_COUNT as usize + 1 {
                self.windows.pop_front();
            }
            while self.stall_ends.pop_front_if(|(time, _)| *time < self.windows[0].0).is_some() {}
        }
    }
}
