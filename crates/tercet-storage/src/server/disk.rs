//! Connects threads to the [`DiskScheduler`], and detects blocked operations.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use parking_lot::{FairMutex, Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use tercet_engine::Pacer;
use tercet_engine::fs::IoTracker;
use tercet_net::clock::read_thread_cpu_ns;

use super::read_clock;
use crate::StorageConfig;
use crate::scheduler::{DiskScheduler, Flow, RateLimits};

/// How often a thread that awaits its turn checks whether it should still wait.
const TURN_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const IO_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Checks are counted instead of time, so that a pause of the process does not count.
const BLOCKED_IO_CHECK_COUNT: u32 = 40;

thread_local! {
    /// The thread's CPU time when it last paced a copy.
    static STEP_START_CPU_NS: Cell<u64> = const { Cell::new(0) };
}

pub(super) struct Disk {
    scheduler: Mutex<DiskScheduler>,
    /// By flow. Only the first waiting thread polls the scheduler, so the others stay asleep.
    turns: [FairMutex<()>; Flow::COUNT],
    /// The same for the limits on reads.
    read_turns: [FairMutex<()>; Flow::COUNT],
    /// The same for the copies' share of the cores.
    copy_step_turns: FairMutex<()>,
    /// The consecutive checks that found the same operation in flight.
    failed_check_count: AtomicU32,
    /// By flow, once it has read, the number of its reads and of their bytes.
    bulk_reads: [OnceLock<(Flow, [Counter; 2])>; Flow::COUNT],
}

impl Disk {
    pub fn new(config: &StorageConfig) -> Self {
        let limits = RateLimits {
            background: config.background_io_rate.as_u64() as f64,
            catch_up: config.catch_up_rate.as_u64() as f64,
            scrub: config.scrub_rate.as_u64() as f64,
            core_count: thread::available_parallelism().map_or(1, usize::from) as f64,
        };
        let bulk_reads: [OnceLock<_>; Flow::COUNT] = Default::default();
        // A family without a sample is not exported.
        bulk_reads[Flow::Scrub.get_index()].get_or_init(|| (Flow::Scrub, Default::default()));
        Self {
            scheduler: Mutex::new(DiskScheduler::new(limits, read_clock())),
            turns: Default::default(),
            read_turns: Default::default(),
            copy_step_turns: FairMutex::default(),
            failed_check_count: AtomicU32::new(0),
            bulk_reads,
        }
    }

    pub async fn watch_operations(self: Arc<Self>, tracker: Arc<IoTracker>) {
        loop {
            tokio::time::sleep(IO_CHECK_INTERVAL).await;
            if tracker.try_advance_generation() {
                self.failed_check_count.store(0, Ordering::Relaxed);
            } else {
                self.failed_check_count.fetch_add(1, Ordering::Relaxed);
            }
        }
    }

    pub fn has_blocked_io(&self) -> bool {
        self.failed_check_count.load(Ordering::Relaxed) >= BLOCKED_IO_CHECK_COUNT
    }

    pub fn iterate_bulk_reads(&self) -> impl Iterator<Item = &(Flow, [Counter; 2])> {
        self.bulk_reads.iter().filter_map(OnceLock::get)
    }

    pub fn lock_scheduler(&self) -> MutexGuard<'_, DiskScheduler> {
        self.scheduler.lock()
    }

    /// Blocks until the transfer may start.
    pub fn pace_transfer(&self, flow: Flow, byte_count: usize) {
        self.pace_transfer_while(flow, byte_count, || true);
    }

    /// Like `pace_transfer`, but gives up once `should_wait` returns false.
    pub fn pace_transfer_while(
        &self,
        flow: Flow,
        byte_count: usize,
        mut should_wait: impl FnMut() -> bool,
    ) {
        // Bulk work has normal priority, because it takes locks that fetches need. Yielding between
        // transfers keeps it from holding a core for a whole time slice.
        thread::yield_now();
        let poll_transfer = || self.lock_scheduler().poll_transfer(flow, byte_count, read_clock());
        self.wait_in_turn(&self.turns[flow.get_index()], poll_transfer, &mut should_wait);
        if flow.is_bulk_copy() {
            let cpu_ns = read_thread_cpu_ns();
            let cpu_time = Duration::from_nanos(cpu_ns - STEP_START_CPU_NS.replace(cpu_ns));
            let poll_step = || self.lock_scheduler().poll_copy_step(cpu_time, read_clock());
            self.wait_in_turn(&self.copy_step_turns, poll_step, should_wait);
        }
    }

    /// Blocks until a read fits below the disk's limits on reads, or `should_wait` returns false.
    pub fn pace_read_while(
        &self,
        flow: Flow,
        byte_count: usize,
        should_wait: impl FnMut() -> bool,
    ) {
        let poll_read = || self.lock_scheduler().poll_read(flow, byte_count, read_clock());
        self.wait_in_turn(&self.read_turns[flow.get_index()], poll_read, should_wait);
        let (_, [reads, bytes]) =
            self.bulk_reads[flow.get_index()].get_or_init(|| (flow, Default::default()));
        reads.inc();
        bytes.inc_by(byte_count as u64);
    }

    /// For reads that nothing cancels.
    pub fn create_read_pacer(self: &Arc<Self>, flow: Flow) -> Pacer {
        let disk = self.clone();
        Pacer::from_delay(move |byte_count| disk.pace_read_while(flow, byte_count, || true))
    }

    fn wait_in_turn(
        &self,
        turns: &FairMutex<()>,
        poll: impl Fn() -> Option<Duration>,
        mut should_wait: impl FnMut() -> bool,
    ) {
        // On busy cores, handing the turn to a sleeping thread takes longer than a read.
        if poll().is_none() {
            return;
        }
        let mut turn = turns.try_lock();
        while turn.is_none() && should_wait() {
            turn = turns.try_lock_for(TURN_CHECK_INTERVAL);
        }
        while let Some(wait) = poll()
            && should_wait()
        {
            let wake_time = read_clock() + wait;
            thread::sleep(wait);
            let now = read_clock();
            self.lock_scheduler().record_wakeup_delay(now.duration_since(wake_time), now);
        }
    }
}
