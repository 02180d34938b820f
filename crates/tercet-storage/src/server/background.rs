//! The background threads. Each task has its own, so that a long compaction delays neither a
//! flush nor the preparation of the next WAL segment.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::{RwLock, RwLockReadGuard};
use tercet_cluster::STORAGE_REPORT_INTERVAL;
use tercet_engine::fs::{LocalFileSystem, PAGE_SIZE, ReleaseQueue};
use tercet_engine::{Engine, Result};

use super::rate_limiter::RateLimiter;
use super::{Server, read_clock, scrub};
use crate::StorageConfig;

const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Appends never wait for these.
const LOW_PRIORITY_TASKS: [&str; 2] = ["compaction", "scrub"];
const ERROR_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_FIRST_SCRUB_DELAY: Duration = Duration::from_secs(30 * 60);
/// Background I/O pauses after a WAL write that took longer than this, for as long as it took.
const SLOW_WAL_WRITE: Duration = Duration::from_millis(2);
const MAX_PAUSE: Duration = Duration::from_millis(10);
/// The background rate is at least this multiple of the append rate, so that compaction keeps up.
const WRITE_AMPLIFICATION_BUDGET: f64 = 5.0;
/// Compaction that lags is this much faster, and does not pause.
const LAGGING_RATE_FACTOR: usize = 2;
/// Above this append rate, background I/O is spread out, so that few WAL writes queue behind it.
const MAX_IDLE_APPEND_RATE: f64 = 100e3;
const BUSY_RATE_DIVISOR: u64 = 8;
/// The memtable grows by its configured size for each this many records per second. At such rates,
/// a flush's work per slot and the rewriting of overwritten keys would limit the throughput.
const RECORD_RATE_PER_MEMTABLE: f64 = 140e3;
/// The share of a past record rate that still counts one maintenance interval later.
const RECORD_RATE_DECAY: f64 = 0.95;
/// Removed files shrink once per interval, at a multiple of the background rate, plus the rate that
/// would free all of them in `RELEASE_BACKLOG_SECONDS`.
const RELEASE_INTERVAL: Duration = Duration::from_millis(5);
const RELEASE_RATE_FACTOR: u64 = 2;
const RELEASE_BACKLOG_SECONDS: u64 = 30;

pub(super) struct BackgroundState {
    pub release_queue: Arc<ReleaseQueue>,
    limiter: RateLimiter,
    pending_pause_ns: AtomicU64,
    /// The bytes per second at which compaction keeps up.
    needed_rate: AtomicU64,
    /// Each reader suspends compaction.
    compaction_gate: RwLock<()>,
    wal_thread: OnceLock<Thread>,
    flush_thread: OnceLock<Thread>,
}

impl BackgroundState {
    pub fn new(config: &StorageConfig, release_queue: Arc<ReleaseQueue>) -> Self {
        Self {
            release_queue,
            limiter: RateLimiter::new(config.background_io_rate.as_u64()),
            pending_pause_ns: AtomicU64::new(0),
            needed_rate: AtomicU64::new(0),
            compaction_gate: RwLock::default(),
            wal_thread: OnceLock::new(),
            flush_thread: OnceLock::new(),
        }
    }

    pub fn handle_wal_write(&self, engine: &Engine<LocalFileSystem>, duration: Duration) {
        if duration > SLOW_WAL_WRITE {
            self.pending_pause_ns
                .store(duration.min(MAX_PAUSE).as_nanos() as u64, Ordering::Relaxed);
        }
        if engine.needs_wal_step() {
            self.wal_thread.wait().unpark();
        }
        if engine.needs_flush_step() {
            self.flush_thread.wait().unpark();
        }
    }

    /// Leaves the disk to a copy that commits wait for, unless compaction lags.
    pub fn suspend_compaction(&self) -> RwLockReadGuard<'_, ()> {
        self.compaction_gate.read_recursive()
    }

    fn pace_compaction(&self, byte_count: usize) {
        drop(self.compaction_gate.write());
        self.pace_io(byte_count);
    }

    fn pace_io(&self, byte_count: usize) {
        let pause = Duration::from_nanos(self.pending_pause_ns.swap(0, Ordering::Relaxed));
        // At saturation every WAL write is slow, and whole pauses would starve compaction.
        let needed_rate = self.needed_rate.load(Ordering::Relaxed).max(1);
        thread::sleep(pause.min(Duration::from_secs_f64(byte_count as f64 / needed_rate as f64)));
        self.limiter.wait_for_budget(byte_count);
    }
}

pub(super) fn spawn_threads(server: &Arc<Server>) -> io::Result<()> {
    // A thread cannot raise its own priority again, so a second one runs the steps that appends may
    // have to wait for.
    let lag_thread = spawn_task(server, "compaction-lag", IDLE_POLL_INTERVAL, |server| {
        let (engine, limiter) = (server.node.engine(), &server.background.limiter);
        let pace = &mut |byte_count| limiter.wait_for_budget(byte_count / LAGGING_RATE_FACTOR);
        Ok(engine.is_compaction_lagging() && engine.run_compaction_step(pace)?)
    })?;
    let compaction_thread = spawn_task(server, "compaction", IDLE_POLL_INTERVAL, move |server| {
        let engine = server.node.engine();
        if engine.is_compaction_lagging() {
            lag_thread.unpark();
            return Ok(false);
        }
        engine.run_compaction_step(&mut |bytes| server.background.pace_compaction(bytes))
    })?;
    let wal_thread = spawn_task(server, "wal-segments", IDLE_POLL_INTERVAL, |server| {
        server.node.engine().run_wal_step()
    })?;
    server.background.wal_thread.get_or_init(|| wal_thread.clone());

    let flush_thread = spawn_task(server, "flush", IDLE_POLL_INTERVAL, move |server| {
        let engine = server.node.engine();
        let has_flushed = engine.run_flush_step(&mut |byte_count| {
            if !engine.is_flush_lagging() {
                server.background.pace_io(byte_count);
            }
        })?;
        if has_flushed {
            wal_thread.unpark();
            compaction_thread.unpark();
        }
        Ok(has_flushed)
    })?;
    server.background.flush_thread.get_or_init(|| flush_thread);

    spawn_task(server, "release", IDLE_POLL_INTERVAL, |server| {
        let BackgroundState { release_queue, limiter, .. } = &server.background;
        let rate = (limiter.get_rate().saturating_mul(RELEASE_RATE_FACTOR))
            .saturating_add(release_queue.get_queued_bytes() / RELEASE_BACKLOG_SECONDS);
        let page_count = (rate as f64 * RELEASE_INTERVAL.as_secs_f64()) as u64 / PAGE_SIZE as u64;
        let has_released = release_queue.release_bytes(page_count.max(1) * PAGE_SIZE as u64);
        if has_released {
            thread::sleep(RELEASE_INTERVAL);
        }
        Ok(has_released)
    })?;

    let mut previous_appended_bytes = 0;
    let (mut previous_record_count, mut peak_record_rate) = (0, 0.0);
    spawn_task(server, "maintenance", STORAGE_REPORT_INTERVAL, move |server| {
        let appended_bytes = server.node.engine().get_statistics().appended_bytes_total;
        let recent_bytes =
            appended_bytes - std::mem::replace(&mut previous_appended_bytes, appended_bytes);
        let append_rate = recent_bytes as f64 / STORAGE_REPORT_INTERVAL.as_secs_f64();
        let needed_rate = (append_rate * WRITE_AMPLIFICATION_BUDGET) as u64;
        server.background.needed_rate.store(needed_rate, Ordering::Relaxed);
        let divisor = if append_rate > MAX_IDLE_APPEND_RATE { BUSY_RATE_DIVISOR } else { 1 };
        let min_rate = server.config.background_io_rate.as_u64() / divisor;
        server.background.limiter.set_rate(min_rate.max(needed_rate));
        let record_count = server.node.lock_replica().counters().streamed_records;
        let recent_count =
            record_count - std::mem::replace(&mut previous_record_count, record_count);
        let record_rate = recent_count as f64 / STORAGE_REPORT_INTERVAL.as_secs_f64();
        peak_record_rate = record_rate.max(peak_record_rate * RECORD_RATE_DECAY);
        server
            .node
            .engine()
            .set_memtable_factor((peak_record_rate / RECORD_RATE_PER_MEMTABLE) as u64);
        server.node.run_maintenance(read_clock())?;
        server.append.request_batch();
        Ok(false)
    })?;

    let mut delay = server.config.scrub_interval.min(MAX_FIRST_SCRUB_DELAY);

    spawn_task(server, "scrub", STORAGE_REPORT_INTERVAL, move |server| {
        thread::sleep(std::mem::replace(&mut delay, server.config.scrub_interval));
        scrub::run_pass(server)?;
        Ok(false)
    })?;
    Ok(())
}

/// Repeats `run_step`, and waits for an unpark or `idle_interval` whenever it returns false.
fn spawn_task(
    server: &Arc<Server>,
    name: &'static str,
    idle_interval: Duration,
    mut run_step: impl FnMut(&Server) -> Result<bool> + Send + 'static,
) -> io::Result<Thread> {
    let server = server.clone();
    let handle = thread::Builder::new().name(name.to_owned()).spawn(move || {
        if LOW_PRIORITY_TASKS.contains(&name) {
            tercet_net::threads::lower_thread_priority();
        }
        loop {
            match run_step(&server) {
                Ok(true) => {}
                Ok(false) => thread::park_timeout(idle_interval),
                Err(error) => {
                    server.handle_engine_error(name, error);
                    thread::sleep(ERROR_RETRY_DELAY);
                }
            }
        }
    })?;
    Ok(handle.thread().clone())
}
