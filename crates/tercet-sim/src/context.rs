//! What all simulated processes share: time, randomness, the event queue and the checker.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tercet_log::Time;
use tercet_log::lease_holder::ClockReading;

use crate::checker::Checker;
use crate::network::{Network, Socket};
use crate::report::Statistics;

/// An index into [`Context::hosts`]. Its decimal form is the host's address.
pub type HostId = usize;

pub const CONTROLLER_HOST: HostId = 0;
pub const ZONE_NAMES: [&str; 3] = ["a", "b", "c"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Timer {
    Start,
    Tick,
    /// A storage node's batch reaches the disk.
    DiskWrite,
    /// The deadline that a state machine asked for.
    Deadline,
    /// A client request arrives at a compute node.
    Request,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Event {
    Deliver(Socket),
    Abort(Socket),
    /// Ignored unless `generation` is still the host's.
    Timer {
        host: u8,
        generation: u32,
        timer: Timer,
    },
}

pub struct Host {
    pub zone: usize,
    /// Increases when the host's process ends.
    pub generation: u32,
    pub is_listening: bool,
    pub pause_deadline: Time,
    pub added_latency: Duration,
    pub latency_deadline: Time,
    /// The speed of the monotonic clock, in 1/1024 of real time.
    pub clock_rate: u64,
    pub monotonic_offset: Duration,
    pub wall_clock_offset_ms: u64,
    /// For how long both clocks stop in all, up to `freeze_deadline`.
    pub frozen_duration: Duration,
    pub freeze_deadline: Time,
    /// The monotonic clock during the last freeze.
    pub frozen_clock: Time,
    /// The earliest pending [`Timer::Deadline`].
    pub next_deadline: Option<Time>,
}

pub struct Context {
    /// Real time, which no process can read.
    pub now: Time,
    pub random: ChaCha8Rng,
    pub hosts: Vec<Host>,
    pub network: Network,
    pub checker: Checker,
    pub statistics: Statistics,
    pub events: BinaryHeap<Reverse<(Time, Event)>>,
}

impl Context {
    /// Real time, less the time for which the host's clocks have stopped.
    fn get_running_time(&self, host: HostId) -> Duration {
        let host = &self.hosts[host];
        self.now.max(host.freeze_deadline).duration_since(Time(0)) - host.frozen_duration
    }

    pub fn read_clock(&self, host: HostId) -> Time {
        let running_ns = self.get_running_time(host).as_nanos() as u64;
        Time(running_ns * self.hosts[host].clock_rate / 1024) + self.hosts[host].monotonic_offset
    }

    pub fn read_clocks(&self, host: HostId) -> ClockReading {
        let wall_clock_ms =
            self.get_running_time(host).as_millis() as u64 + self.hosts[host].wall_clock_offset_ms;
        ClockReading { monotonic: self.read_clock(host), wall_clock_ms }
    }

    /// Pauses the host and stops its clocks, unless it is paused already.
    pub fn freeze_host(&mut self, host: HostId, duration: Duration) {
        let clock = self.read_clock(host);
        let state = &mut self.hosts[host];
        if state.pause_deadline.max(state.freeze_deadline) <= self.now {
            (state.pause_deadline, state.freeze_deadline) =
                (self.now + duration, self.now + duration);
            (state.frozen_duration, state.frozen_clock) = (state.frozen_duration + duration, clock);
        }
    }

    pub fn get_added_latency(&self, host: HostId) -> Duration {
        let host = &self.hosts[host];
        if self.now < host.latency_deadline { host.added_latency } else { Duration::ZERO }
    }

    pub fn draw_duration(&mut self, max_duration: Duration) -> Duration {
        Duration::from_nanos(self.random.random_range(1..=max_duration.as_nanos().max(1) as u64))
    }

    pub fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.random.random_range(0..values.len())]
    }

    pub fn schedule_event(&mut self, time: Time, event: Event) {
        self.events.push(Reverse((time, event)));
    }

    /// If `ready_time` is in the future, moves `event` to shortly after it and returns true. The
    /// jitter lets a resumed process see its pending events in any order.
    pub fn postpone_event(&mut self, ready_time: Time, event: Event) -> bool {
        if ready_time > self.now {
            let jitter = self.draw_duration(Duration::from_millis(2));
            self.schedule_event(ready_time + jitter, event);
        }
        ready_time > self.now
    }

    pub fn set_timer(&mut self, host: HostId, timer: Timer, delay: Duration) {
        let generation = self.hosts[host].generation;
        self.schedule_event(self.now + delay, Event::Timer { host: host as u8, generation, timer });
    }

    /// Fires [`Timer::Deadline`] when the host's clock reaches `deadline`, or earlier.
    pub fn set_deadline(&mut self, host: HostId, deadline: Time) {
        let local_ns = deadline.0.saturating_sub(self.read_clock(host).0);
        let delay = Duration::from_nanos(local_ns * 1024 / self.hosts[host].clock_rate + 1000);
        let (time, margin) = (self.now + delay, Duration::from_micros(10));
        if self.hosts[host].next_deadline.is_none_or(|pending| time + margin < pending) {
            self.hosts[host].next_deadline = Some(time);
            self.set_timer(host, Timer::Deadline, delay);
        }
    }

    /// Ends the host's process as the kernel does, and starts a new one after `downtime`.
    pub fn end_process(&mut self, host: HostId, downtime: Duration) {
        for socket in self.network.list_open_sockets(host) {
            self.close(socket);
        }
        let state = &mut self.hosts[host];
        state.generation += 1;
        (state.is_listening, state.pause_deadline, state.next_deadline) =
            (false, state.freeze_deadline, None);
        self.set_timer(host, Timer::Start, downtime);
    }
}

pub fn parse_address(address: &str) -> HostId {
    address.parse().expect("an address is a host ID")
}
