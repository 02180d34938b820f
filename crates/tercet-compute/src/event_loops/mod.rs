//! The threads that serve clients, and which of them serves a connection.
//!
//! Loop 0 also has the connections to storage, so a lightly loaded node runs on that thread alone.

mod balancer;
mod busy_polling;

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tercet_cluster::LateTimeMeter;
use tercet_log::Time;
use tercet_net::clock::read_monotonic_ns;
use tercet_net::threads::spawn_configured_runtime;
use tokio::runtime::Handle;

use self::balancer::{Balancer, LoadReport, REPORT_INTERVAL};
pub(crate) use self::busy_polling::{get_polling_time, run_polling_task};

/// This many active loops would contend for the writer's lock. So loop 0 then sends the records of
/// all, and an additional loop takes its clients.
const MIN_COUNT_FOR_DEDICATED_LOOP: usize = 4;
/// Idle time allows this multiple of optional work, which thus leaves a loop a fifth of its idle time.
const SPARE_TIME_FACTOR: u64 = 4;
const MAX_SPARE_NS: u64 = 50_000_000;

thread_local! {
    static HAS_BACKLOG: Cell<bool> = const { Cell::new(false) };
    /// `HAS_BACKLOG` has been true since the last probe.
    static IS_SATURATED: Cell<bool> = const { Cell::new(false) };
    /// When the loop last became busy or idle.
    static PERIOD_START_NS: Cell<u64> = const { Cell::new(0) };
    static LATE_TIME: RefCell<LateTimeMeter> = LateTimeMeter::new(Time(read_monotonic_ns())).into();
    static IDLE_NS: Cell<u64> = const { Cell::new(0) };
    /// What [`run_in_spare_time`] may still use.
    static SPARE_NS: Cell<u64> = const { Cell::new(0) };
    static HAS_SLEPT: Cell<bool> = const { Cell::new(false) };
    /// When `IDLE_NS` was last reset.
    static REPORT_TIME: Cell<Time> = Cell::new(Time(read_monotonic_ns()));
}

/// Records whether the calling event loop's round has left requests waiting.
#[inline]
pub(crate) fn record_backlog(has_backlog: bool) {
    HAS_BACKLOG.set(has_backlog);
    IS_SATURATED.set(IS_SATURATED.get() && has_backlog);
}

/// Call for input that has waited since `start_time` for the calling event loop, and not for earlier input.
#[cold]
pub(crate) fn record_socket_wait(start_time: Time, now: Time) {
    LATE_TIME.with_borrow_mut(|meter| meter.record_wait(start_time, now));
}

/// Whether the calling event loop has run out of tasks since the last call.
#[inline]
pub(crate) fn take_has_slept() -> bool {
    HAS_SLEPT.take()
}

/// Runs `work` only if the calling event loop has lately been idle for long enough.
pub(crate) fn run_in_spare_time<T>(work: impl FnOnce() -> T) -> Option<T> {
    (SPARE_NS.get() > 0).then(|| {
        let start_ns = read_monotonic_ns();
        let result = work();
        SPARE_NS.set(SPARE_NS.get().saturating_sub(read_monotonic_ns() - start_ns));
        result
    })
}

/// The number of loops of a node on which up to `thread_count` serve clients.
pub(crate) fn count_event_loops(thread_count: usize) -> usize {
    thread_count + usize::from(thread_count >= MIN_COUNT_FOR_DEDICATED_LOOP)
}

/// The load of the event loops between two probes.
#[derive(Clone, Copy, Default)]
pub struct LoopLoad {
    /// All loops that can serve clients at once have had a backlog throughout.
    pub is_saturated: bool,
    /// The mean of the active loops; see [`LateTimeMeter`].
    pub late_time_percent: u8,
}

/// One single-threaded runtime per thread. A task on one may call `spawn_local`.
pub struct EventLoops {
    handles: Vec<Handle>,
    thread_count: usize,
    core_count: usize,
    active_count: CachePadded<AtomicUsize>,
    balancer: Mutex<Balancer>,
}

impl EventLoops {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let loop_count = count_event_loops(thread_count);
        let balancer = Balancer::new(thread_count, loop_count, Time(read_monotonic_ns()));
        Ok(Self {
            handles: (0..loop_count).map(spawn_event_loop).collect::<io::Result<_>>()?,
            thread_count,
            core_count: std::thread::available_parallelism()?.get(),
            active_count: AtomicUsize::new(1).into(),
            balancer: balancer.into(),
        })
    }

    pub fn handles(&self) -> &[Handle] {
        &self.handles
    }

    /// The loop that has the connections to storage.
    pub fn get_link_runtime(&self) -> &Handle {
        &self.handles[0]
    }

    /// The number of loops that serve clients now.
    #[inline]
    pub fn get_active_count(&self) -> usize {
        self.active_count.load(Relaxed)
    }

    #[inline]
    pub fn is_link_loop_dedicated(&self) -> bool {
        self.get_active_count() >= MIN_COUNT_FOR_DEDICATED_LOOP
    }

    /// The index of the loop that should serve a connection now.
    #[inline]
    pub(crate) fn select_loop(&self, affinity: Affinity) -> usize {
        affinity.select_loop(self.get_active_count(), self.thread_count)
    }

    /// Passes the utilization of the calling loop, with all of its tasks, to the balancer.
    #[inline]
    pub(crate) fn report_load(&self, loop_index: usize) {
        let now = Time(read_monotonic_ns());
        let elapsed = now.duration_since(REPORT_TIME.get());
        if elapsed >= REPORT_INTERVAL {
            REPORT_TIME.set(now);
            let idle_time = Duration::from_nanos(IDLE_NS.take());
            let report = LoadReport { busy_time: elapsed.saturating_sub(idle_time), idle_time };
            let mut balancer = self.balancer.lock();
            let count = balancer.record_load(loop_index, report, now);
            // Without a spare core, polling would delay other threads or exhaust a CPU quota.
            busy_polling::set_polling_allowed(count_event_loops(count) < self.core_count);
            // A store would take the cache line from every loop.
            if count != self.get_active_count() {
                self.active_count.store(count, Relaxed);
            }
        }
    }

    /// Completes once every loop has run a task that was queued after this call.
    pub async fn probe(self: &Arc<Self>) -> LoopLoad {
        let tasks = Vec::from_iter(self.handles.iter().enumerate().map(|(index, handle)| {
            let event_loops = self.clone();
            handle.spawn(async move {
                // A loop without requests has no rounds.
                event_loops.report_load(index);
                let now = Time(read_monotonic_ns());
                let late_percent = LATE_TIME.with_borrow_mut(|meter| meter.take_percent(now));
                (IS_SATURATED.replace(HAS_BACKLOG.get()), late_percent)
            })
        }));
        let (mut saturated_count, mut late_percent_sum) = (0, 0);
        for task in tasks {
            let (is_saturated, late_percent) =
                task.await.expect("event loops run until the process exits");
            saturated_count += usize::from(is_saturated);
            late_percent_sum += usize::from(late_percent);
        }
        LoopLoad {
            is_saturated: saturated_count >= self.thread_count,
            late_time_percent: (late_percent_sum / self.get_active_count()).min(100) as u8,
        }
    }
}

/// Selects a connection's loop for each number of active loops.
#[derive(Clone, Copy)]
pub(crate) struct Affinity {
    /// Below `--threads`. A new connection gets the group that has the fewest.
    pub group: u32,
    /// Numbers the connections of the group.
    pub sequence_number: u32,
}

impl Affinity {
    #[inline]
    fn select_loop(self, active_count: usize, thread_count: usize) -> usize {
        let index = match self.group as usize {
            group if group < active_count => group,
            group => (group + self.sequence_number as usize) % active_count,
        };
        let is_displaced = index == 0 && active_count >= MIN_COUNT_FOR_DEDICATED_LOOP;
        if is_displaced { thread_count } else { index }
    }
}

/// Returns the duration of the calling loop's last busy or idle period, and its end.
#[inline]
fn start_period() -> (u64, u64) {
    let now_ns = read_monotonic_ns();
    (now_ns.saturating_sub(PERIOD_START_NS.replace(now_ns)), now_ns)
}

fn spawn_event_loop(index: usize) -> io::Result<Handle> {
    spawn_configured_runtime(format!("event-loop-{index}"), |builder| {
        start_period();
        // By default, a task that another thread has woken waits for 31 local ones.
        builder
            .global_queue_interval(2)
            .on_thread_park(|| {
                HAS_SLEPT.set(true);
                let (busy_ns, now_ns) = start_period();
                busy_polling::start_idle_period(busy_ns, now_ns);
            })
            .on_thread_unpark(|| {
                let (idle_ns, now_ns) = start_period();
                busy_polling::end_idle_period(idle_ns, now_ns);
                IDLE_NS.set(IDLE_NS.get() + idle_ns);
                SPARE_NS.set(MAX_SPARE_NS.min(SPARE_NS.get() + SPARE_TIME_FACTOR * idle_ns));
            });
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn active_loops_get_equal_shares_and_a_dedicated_loop_gets_none() {
        const GROUP_SIZE: u32 = 840;
        for thread_count in 1..=8 {
            for active_count in 1..=thread_count {
                let mut counts = vec![0; count_event_loops(thread_count)];
                for group in 0..thread_count as u32 {
                    for sequence_number in 0..GROUP_SIZE {
                        let affinity = Affinity { group, sequence_number };
                        counts[affinity.select_loop(active_count, thread_count)] += 1;
                    }
                }
                assert_eq!(counts[0] == 0, active_count >= MIN_COUNT_FOR_DEDICATED_LOOP);
                counts.retain(|&count| count > 0);
                let share = GROUP_SIZE as usize * thread_count / active_count;
                assert_eq!(counts, vec![share; active_count]);
            }
        }
    }
}
