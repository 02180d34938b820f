//! Decides how long a periodic signal, a lease renewal or a leader's heartbeat, may be absent.
//!
//! The timeout is the lease's duration unless recent intervals between signals came close to it. A
//! noisy network or a starved machine thus gets later failovers instead of more of them
//! (journal/detection-timeouts.md).

use std::time::Duration;

use crate::{LEASE_DURATION, LEASE_RENEWAL_INTERVAL, Time};

pub const MAX_SILENCE_TIMEOUT: Duration = LEASE_DURATION.saturating_mul(6);
/// The timeout tolerates this multiple of the longest recent delay of a signal.
const JITTER_FACTOR: u32 = 3;
/// A longer interval was an outage, which no timeout would have tolerated.
const MAX_SAMPLED_INTERVAL: Duration = MAX_SILENCE_TIMEOUT.saturating_mul(2);
/// A sample counts for one to two windows.
const WINDOW_DURATION: Duration = Duration::from_secs(15);
/// The timeout is at its maximum until the signal has been measured for this long.
pub const MEASUREMENT_DURATION: Duration = Duration::from_secs(1);

/// Times a signal that is sent every [`LEASE_RENEWAL_INTERVAL`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SilenceTimer {
    creation_time: Time,
    signal_time: Time,
    /// The longest delay in the window `window_index`, and in the one before it.
    max_delays: [Duration; 2],
    window_index: u64,
}

impl SilenceTimer {
    pub fn new(now: Time) -> Self {
        Self {
            creation_time: now,
            signal_time: now,
            max_delays: Default::default(),
            window_index: 0,
        }
    }

    pub fn record_signal(&mut self, now: Time) {
        self.record_interval(now.duration_since(self.signal_time), now);
        self.restart(now);
    }

    /// Starts the silence at `now` without taking a sample.
    pub fn restart(&mut self, now: Time) {
        self.signal_time = now;
    }

    pub fn record_interval(&mut self, interval: Duration, now: Time) {
        let index = now.duration_since(self.creation_time).as_secs() / WINDOW_DURATION.as_secs();
        match index.saturating_sub(self.window_index) {
            0 => {}
            1 => self.max_delays = [Duration::ZERO, self.max_delays[0]],
            _ => self.max_delays = Default::default(),
        }
        self.window_index = self.window_index.max(index);
        if interval <= MAX_SAMPLED_INTERVAL {
            let delay = interval.saturating_sub(LEASE_RENEWAL_INTERVAL);
            self.max_delays[0] = self.max_delays[0].max(delay);
        }
    }

    /// The caller ran at `now` instead of at `poll_time`. If it was stalled, signals may be waiting
    /// in its sockets, so that time is not silence.
    pub fn discount_stall(&mut self, poll_time: Time, now: Time) {
        let stall = now.duration_since(poll_time);
        if stall > LEASE_RENEWAL_INTERVAL && poll_time <= self.get_deadline() {
            self.record_interval(stall + LEASE_RENEWAL_INTERVAL, now);
            self.signal_time = now.min(self.signal_time + stall + 2 * LEASE_RENEWAL_INTERVAL);
        }
    }

    pub fn get_timeout(&self) -> Duration {
        if self.signal_time < self.creation_time + MEASUREMENT_DURATION {
            return MAX_SILENCE_TIMEOUT;
        }
        let max_delay = self.max_delays[0].max(self.max_delays[1]);
        (LEASE_RENEWAL_INTERVAL + JITTER_FACTOR * max_delay)
            .clamp(LEASE_DURATION, MAX_SILENCE_TIMEOUT)
    }

    /// Whether more signals are missing than one lost packet explains.
    pub fn is_overdue(&self, now: Time) -> bool {
        now > self.signal_time + 3 * LEASE_RENEWAL_INTERVAL
    }

    pub fn get_deadline(&self) -> Time {
        self.signal_time + self.get_timeout()
    }

    /// When to call [`Self::discount_stall`] and check the deadline next, unless it has passed. One
    /// poll precedes the deadline, so that a stall that ends just at the deadline is noticed too.
    pub fn get_poll_time(&self, now: Time) -> Option<Time> {
        let early_time = self.signal_time + (self.get_timeout() - LEASE_RENEWAL_INTERVAL);
        [early_time, self.get_deadline()].into_iter().find(|&time| time > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn send_signals(timer: &mut SilenceTimer, duration: Duration) -> Time {
        let end_time = timer.signal_time + duration;
        while timer.signal_time < end_time {
            timer.record_signal(timer.signal_time + LEASE_RENEWAL_INTERVAL);
        }
        timer.signal_time
    }

    fn create_measured_timer() -> (SilenceTimer, Time) {
        let mut timer = SilenceTimer::new(Time(0));
        assert_eq!(timer.get_timeout(), MAX_SILENCE_TIMEOUT);
        let now = send_signals(&mut timer, MEASUREMENT_DURATION);
        (timer, now)
    }

    #[test]
    fn timeout_follows_jitter_and_ignores_outages() {
        for (interval_ms, expected_ms) in [(100, 250), (150, 350), (900, 1500), (15_000, 250)] {
            let (mut timer, now) = create_measured_timer();
            timer.record_signal(now + interval_ms * MILLISECOND);
            send_signals(&mut timer, WINDOW_DURATION);
            assert_eq!(timer.get_timeout(), expected_ms * MILLISECOND, "{interval_ms} ms");
            send_signals(&mut timer, WINDOW_DURATION);
            assert_eq!(timer.get_timeout(), LEASE_DURATION);
        }
    }

    #[test]
    fn stall_of_observer_is_not_silence() {
        for stall_ms in [51, 100, 1000, 15_000] {
            let (mut timer, now) = create_measured_timer();
            let poll_time = timer.get_poll_time(now).unwrap();
            let now = poll_time + stall_ms * MILLISECOND;
            timer.discount_stall(poll_time, now);
            assert!(timer.get_deadline() >= now + 2 * LEASE_RENEWAL_INTERVAL, "{stall_ms} ms");
        }
    }

    #[test]
    fn stall_does_not_undo_expiry() {
        let (mut timer, _) = create_measured_timer();
        let deadline = timer.get_deadline();
        timer.discount_stall(deadline + MILLISECOND, deadline + LEASE_DURATION);
        assert_eq!(timer.get_deadline(), deadline);
    }
}
