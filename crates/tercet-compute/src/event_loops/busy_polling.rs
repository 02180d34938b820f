//! Lets a loaded event loop poll its sockets instead of sleeping.
//!
//! A read wakes its loop twice, for the request and for the confirmation, and each wake-up takes
//! longer than a loaded loop's mean idle period. `journal/busy-polling.md` has the measurements.

use std::cell::{Cell, OnceCell};
use std::future::poll_fn;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::Duration;

use tercet_net::clock::read_monotonic_ns;

/// Busy time earns this percentage of itself as credit, and idle time spends the credit. So a loop
/// polls only while it is over 40% busy, and never for longer than 1.5 times its busy time.
const CREDIT_PERCENT: i64 = 150;
/// The longest that a loop polls without an event.
const MAX_CREDIT_NS: i64 = 500_000;
/// A lightly loaded loop is this far in debt, so that single requests do not start the polling.
const MAX_DEBT_NS: i64 = 2_000_000;
/// The pause between two polls, which leaves the core's other hardware thread and the locks of the
/// sockets alone. It also dwarfs the runtime's overhead, which counts as busy time.
const POLL_INTERVAL_NS: u64 = 2000;
/// A longer poll shows that the loop has lost its core to a busy thread. It then sleeps when it is
/// idle for [`BACKOFF_NS`], because the kernel prefers a thread that wakes to one that has yielded.
const MAX_POLL_NS: u64 = 500_000;
const BACKOFF_NS: u64 = 250_000_000;

static TOTAL_POLLING_NS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static TASK: OnceCell<Waker> = const { OnceCell::new() };
    static CREDIT: Cell<Credit> = const { Cell::new(Credit(-MAX_DEBT_NS)) };
    static IS_ALLOWED: Cell<bool> = const { Cell::new(false) };
    static BACKOFF_END_NS: Cell<u64> = const { Cell::new(0) };
    static IS_POLLING: Cell<bool> = const { Cell::new(false) };
}

/// The nanoseconds for which a loop may poll.
#[derive(Clone, Copy)]
struct Credit(i64);

impl Credit {
    fn add_busy_time(self, busy_ns: u64) -> Self {
        Self(MAX_CREDIT_NS.min(self.0 + busy_ns as i64 * CREDIT_PERCENT / 100))
    }

    fn subtract_idle_time(self, idle_ns: u64) -> Self {
        Self((self.0 - idle_ns as i64).max(-MAX_DEBT_NS))
    }

    fn allows_polling(self) -> bool {
        self.0 > 0
    }
}

/// The CPU time that this process has spent on polling.
pub(crate) fn get_polling_time() -> Duration {
    Duration::from_nanos(TOTAL_POLLING_NS.load(Relaxed))
}

/// Only a loop that runs this task polls. It calls `handle_poll` after each poll, and never returns.
pub(crate) async fn run_polling_task(handle_poll: impl Fn()) {
    poll_fn(|context| {
        TASK.with(|task| _ = task.get_or_init(|| context.waker().clone()));
        handle_poll();
        Poll::Pending
    })
    .await
}

pub(super) fn set_polling_allowed(is_allowed: bool) {
    IS_ALLOWED.set(is_allowed);
}

/// Call it when the runtime is about to sleep. With a runnable task, it then only polls its sockets.
#[inline]
pub(super) fn start_idle_period(busy_ns: u64, now_ns: u64) {
    CREDIT.set(CREDIT.get().add_busy_time(busy_ns));
    let is_polling = IS_ALLOWED.get()
        && CREDIT.get().allows_polling()
        && now_ns >= BACKOFF_END_NS.get()
        && TASK.with(|task| task.get().map(Waker::wake_by_ref).is_some());
    IS_POLLING.set(is_polling);
    if is_polling {
        // The kernel often queues a thread that this one has woken, such as a local client, on this core.
        std::thread::yield_now();
        while read_monotonic_ns() < now_ns + POLL_INTERVAL_NS {
            std::hint::spin_loop();
        }
    }
}

#[inline]
pub(super) fn end_idle_period(idle_ns: u64, now_ns: u64) {
    CREDIT.set(CREDIT.get().subtract_idle_time(idle_ns));
    if IS_POLLING.get() {
        // Other threads have used the rest.
        TOTAL_POLLING_NS.fetch_add(idle_ns.min(2 * POLL_INTERVAL_NS), Relaxed);
        if idle_ns > MAX_POLL_NS {
            BACKOFF_END_NS.set(now_ns + BACKOFF_NS);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::event_loops::spawn_event_loop;

    /// Returns the share of exponentially distributed idle periods that end while the loop polls.
    fn measure_polled_share(utilization: f64) -> f64 {
        const BUSY_NS: u64 = 20_000;
        const PERIOD_COUNT: u32 = 100_000;
        let (mut random, mut credit) = (StdRng::seed_from_u64(1), Credit(-MAX_DEBT_NS));
        let mean_idle_ns = BUSY_NS as f64 * (1.0 - utilization) / utilization;
        let polled_periods = (0..PERIOD_COUNT).filter(|_| {
            let idle_ns = -mean_idle_ns * (1.0 - random.random::<f64>()).ln();
            credit = credit.add_busy_time(BUSY_NS).subtract_idle_time(idle_ns as u64);
            credit.allows_polling()
        });
        polled_periods.count() as f64 / f64::from(PERIOD_COUNT)
    }

    #[test]
    fn only_a_loaded_loop_polls() {
        assert_eq!([0.01, 0.2, 0.35].map(measure_polled_share), [0.0; 3]);
        assert!([0.5, 0.7, 0.95].map(measure_polled_share).iter().all(|&share| share > 0.99));
    }

    #[test]
    fn runtime_polls_after_a_busy_period_and_then_sleeps() {
        let (runtime, (sender, polls)) = (spawn_event_loop(0).unwrap(), mpsc::channel());
        runtime.spawn(run_polling_task(move || _ = sender.send(())));
        polls.recv().unwrap();
        runtime.spawn(async {
            set_polling_allowed(true);
            std::thread::sleep(Duration::from_nanos(MAX_DEBT_NS as u64 * 2));
        });
        polls.recv_timeout(Duration::from_secs(60)).expect("the loop did not poll");
        let mut later_polls = (0..100_000).map(|_| polls.recv_timeout(Duration::from_millis(50)));
        assert!(later_polls.any(|poll| poll.is_err()), "the loop did not sleep");
        assert!(get_polling_time() > Duration::ZERO);
    }

    #[test]
    fn loop_that_has_lost_its_core_sleeps_until_the_backoff_ends() {
        TASK.with(|task| _ = task.set(Waker::noop().clone()));
        set_polling_allowed(true);
        let starts_polling = |now_ns| {
            start_idle_period(MAX_DEBT_NS as u64 * 2, now_ns);
            IS_POLLING.get()
        };
        assert!(starts_polling(0));
        end_idle_period(MAX_POLL_NS, 0);
        assert!(starts_polling(0));
        end_idle_period(MAX_POLL_NS + 1, 0);
        assert_eq!([BACKOFF_NS - 1, BACKOFF_NS].map(starts_polling), [false, true]);
    }

    #[test]
    fn polling_ends_soon_after_a_long_busy_period() {
        let credit = Credit(-MAX_DEBT_NS).add_busy_time(60_000_000_000);
        assert!(credit.subtract_idle_time(400_000).allows_polling());
        assert!(!credit.subtract_idle_time(500_000).allows_polling());
    }
}
