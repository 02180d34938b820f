//! A timer for delays below 1 ms, which is the resolution of Tokio's.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;

pub(crate) struct PreciseTimer(OwnedFd);

pub(crate) struct TimerExpiries(AsyncFd<OwnedFd>);

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        Ok(Self(timerfd_create(TimerfdClockId::Monotonic, flags)?))
    }

    /// Replaces any earlier setting.
    pub fn set_delay(&self, delay: Duration) {
        // A delay of 0 would disarm the timer.
        let it_value = delay.max(Duration::from_nanos(1)).try_into().expect("the delay is short");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)
            .expect("the timer and its setting are valid");
    }

    pub fn watch_expiries(&self, runtime: &Handle) -> io::Result<TimerExpiries> {
        let (_context, file) = (runtime.enter(), self.0.try_clone()?);
        // SAFETY: an `OwnedFd` keeps its descriptor open, and nothing replaces it.
        Ok(TimerExpiries(unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?))
    }
}

impl TimerExpiries {
    /// Cancellation-safe.
    pub async fn wait_for_expiry(&self) {
        // Setting the timer resets its count of expirations, so that needs no read.
        self.0.readable().await.expect("the runtime is running").clear_ready();
    }
}
