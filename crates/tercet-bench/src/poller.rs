//! Readiness polling with microsecond deadlines. `epoll_wait` alone rounds up to 1 ms.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

const TIMER_TOKEN: Token = Token(usize::MAX);
/// Small, so that a burst of events delays the caller's next deadline by little.
const MAX_EVENT_COUNT: usize = 32;

pub(crate) struct Readiness {
    pub token: usize,
    /// The peer has closed the connection, so a short read does not mean that the socket is drained.
    pub is_closed: bool,
}

pub(crate) struct Poller {
    poll: Poll,
    events: Events,
    timer: OwnedFd,
    armed_deadline: Option<Instant>,
    is_busy: bool,
}

impl Poller {
    /// With `is_busy`, [`Self::wait`] never sleeps.
    pub fn new(is_busy: bool) -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(
            &mut SourceFd(&timer.as_raw_fd()),
            TIMER_TOKEN,
            Interest::READABLE,
        )?;
        let events = Events::with_capacity(MAX_EVENT_COUNT);
        Ok(Self { poll, events, timer, armed_deadline: None, is_busy })
    }

    /// Registers `source` for edge-triggered read and write readiness.
    pub fn register(&self, source: &mut impl mio::event::Source, token: usize) -> io::Result<()> {
        self.poll.registry().register(source, Token(token), Interest::READABLE | Interest::WRITABLE)
    }

    /// Appends the sources that became ready to `ready`. Returns no later than `deadline`.
    pub fn wait(&mut self, deadline: Instant, ready: &mut Vec<Readiness>) {
        let remaining = deadline.saturating_duration_since(Instant::now());
        let should_sleep = !self.is_busy && !remaining.is_zero();
        if should_sleep && self.armed_deadline.replace(deadline) != Some(deadline) {
            let setting = Itimerspec {
                it_interval: Timespec::default(),
                it_value: remaining.try_into().expect("deadline is out of range"),
            };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
                .expect("timerfd_settime failed");
        }
        match self.poll.poll(&mut self.events, (!should_sleep).then_some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return,
            result => result.expect("epoll_wait failed"),
        }
        let events = self.events.iter().filter(|event| event.token() != TIMER_TOKEN);
        ready.extend(events.map(|event| Readiness {
            token: event.token().0,
            is_closed: event.is_read_closed() || event.is_error(),
        }));
    }
}
