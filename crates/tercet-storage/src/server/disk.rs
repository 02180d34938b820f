//! Connects threads to the [`DiskScheduler`].

use std::thread;
use std::time::Duration;

use parking_lot::{FairMutex, Mutex, MutexGuard};

use super::read_clock;
use crate::StorageConfig;
use crate::scheduler::{DiskScheduler, Flow, RateLimits};

/// How often a thread that awaits its turn checks whether it should still wait.
const TURN_CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Disk {
    scheduler: Mutex<DiskScheduler>,
    /// By flow. Only the first waiting thread polls the scheduler, so the others stay asleep.
    turns: [FairMutex<()>; Flow::COUNT],
}

impl Disk {
    pub fn new(config: &StorageConfig) -> Self {
        let limits = RateLimits {
            background: config.background_io_rate.as_u64() as f64,
            catch_up: config.catch_up_rate.as_u64() as f64,
            scrub: config.scrub_rate.as_u64() as f64,
        };
        Self {
            scheduler: Mutex::new(DiskScheduler::new(limits, read_clock())),
            turns: Default::default(),
        }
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
        let turns = &self.turns[flow.get_index_and_class().0];
        let mut turn = turns.try_lock();
        while turn.is_none() && should_wait() {
            turn = turns.try_lock_for(TURN_CHECK_INTERVAL);
        }
        let poll_transfer = || self.lock_scheduler().poll_transfer(flow, byte_count, read_clock());
        while let Some(wait) = poll_transfer()
            && should_wait()
        {
            thread::sleep(wait);
        }
    }
}
