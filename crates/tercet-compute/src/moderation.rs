//! Limits how often a busy thread wakes up, as interrupt moderation does for a network card.
//!
//! A wake-up costs the waker and the woken thread more than a command does. So a busy thread that
//! runs out of work sleeps until its poll interval ends, and then handles all events as one batch.
//! Any other thread waits for events as usual (journal/performance-batching.md).

use std::cell::Cell;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

const WINDOW: Duration = Duration::from_millis(10);
/// A thread is busy after a window with this many event sources. With fewer, closed-loop clients
/// would be limited by the poll interval.
const MIN_BUSY_SOURCE_COUNT: usize = 32;
/// A shorter sleep costs more than it saves.
const MIN_SLEEP: Duration = Duration::from_micros(25);
const TIMER_SLACK_NS: Option<NonZeroU64> = NonZeroU64::new(1000);

struct Activity {
    window_number: Cell<u32>,
    window_start: Cell<Instant>,
    source_count: Cell<usize>,
    is_busy: Cell<bool>,
    last_poll_time: Cell<Instant>,
}

thread_local! {
    static ACTIVITY: Activity = Activity::new(Instant::now());
}

impl Activity {
    fn new(now: Instant) -> Self {
        Self {
            window_number: 1.into(),
            window_start: now.into(),
            source_count: 0.into(),
            is_busy: false.into(),
            last_poll_time: now.into(),
        }
    }

    /// Returns how long the thread, which has run out of work, sleeps before its next poll.
    fn compute_sleep(&self, poll_interval: Duration, now: Instant) -> Option<Duration> {
        let window_length = now - self.window_start.get();
        if window_length >= WINDOW {
            let has_many_sources = self.source_count.take() >= MIN_BUSY_SOURCE_COUNT;
            self.is_busy.set(has_many_sources);
            self.window_number.update(|number| number.wrapping_add(1));
            self.window_start.set(now);
        }
        let remainder = poll_interval.saturating_sub(now - self.last_poll_time.get());
        (self.is_busy.get() && remainder >= MIN_SLEEP).then_some(remainder)
    }
}

/// Makes the runtime poll at most once per `poll_interval` while its thread is busy.
pub(crate) fn configure_runtime(builder: &mut Builder, poll_interval: Duration) {
    // The default slack of 50 µs only lengthens the interval.
    _ = rustix::thread::set_current_timer_slack(TIMER_SLACK_NS);
    builder.on_thread_park(move || {
        if let Some(duration) =
            ACTIVITY.with(|activity| activity.compute_sleep(poll_interval, Instant::now()))
        {
            std::thread::sleep(duration);
        }
    });
    builder
        .on_thread_unpark(|| ACTIVITY.with(|activity| activity.last_poll_time.set(Instant::now())));
}

pub(crate) fn is_thread_busy() -> bool {
    ACTIVITY.with(|activity| activity.is_busy.get())
}

/// Counts events that each have a source of their own.
pub(crate) fn record_events(event_count: usize) {
    ACTIVITY.with(|activity| activity.source_count.update(|count| count + event_count));
}

/// A connection, which counts once per window.
#[derive(Default)]
pub(crate) struct EventSource {
    last_window_number: u32,
}

impl EventSource {
    #[inline]
    pub fn record_event(&mut self) {
        let window_number = ACTIVITY.with(|activity| activity.window_number.get());
        if std::mem::replace(&mut self.last_window_number, window_number) != window_number {
            record_events(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLL_INTERVAL: Duration = Duration::from_micros(200);

    /// Ends the window with an iteration that took `work_time`.
    fn end_window(work_time: Duration) -> Option<Duration> {
        ACTIVITY.with(|activity| {
            let now = activity.window_start.get() + WINDOW;
            activity.last_poll_time.set(now - work_time);
            activity.compute_sleep(POLL_INTERVAL, now)
        })
    }

    #[test]
    fn one_fast_connection_is_not_delayed() {
        let mut source = EventSource::default();
        (0..1000).for_each(|_| source.record_event());
        assert_eq!(end_window(Duration::ZERO), None);
    }

    #[test]
    fn busy_thread_sleeps_for_the_rest_of_the_interval_until_the_load_ends() {
        record_events(MIN_BUSY_SOURCE_COUNT);
        assert_eq!(end_window(POLL_INTERVAL / 4), Some(POLL_INTERVAL * 3 / 4));
        record_events(MIN_BUSY_SOURCE_COUNT);
        assert_eq!(end_window(POLL_INTERVAL), None, "a saturated thread must not sleep");
        assert_eq!(end_window(Duration::ZERO), None);
    }
}
