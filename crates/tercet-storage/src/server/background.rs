//! The background threads. Each task has its own, so that a long compaction delays neither a
//! flush nor the preparation of the next WAL segment.

use std::io;
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use tercet_cluster::STORAGE_REPORT_INTERVAL;
use tercet_engine::fs::{LocalFileSystem, PAGE_SIZE, ReleaseQueue};
use tercet_engine::{Engine, Pacer, Result};

use super::disk::Disk;
use super::{Server, hot_copies, read_clock, scrub};
use crate::scheduler::{Flow, Foreground};

const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const ERROR_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_FIRST_SCRUB_DELAY: Duration = Duration::from_secs(30 * 60);
/// A node that has started catches up first.
const MAX_CONFIRMATION_INTERVAL: Duration = Duration::from_secs(30);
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
    disk: Arc<Disk>,
    wal_thread: OnceLock<Thread>,
    flush_thread: OnceLock<Thread>,
    index_thread: OnceLock<Thread>,
}

impl BackgroundState {
    pub fn new(disk: Arc<Disk>, release_queue: Arc<ReleaseQueue>) -> Self {
        let [wal_thread, flush_thread, index_thread] = Default::default();
        Self { release_queue, disk, wal_thread, flush_thread, index_thread }
    }

    pub fn handle_wal_write(&self, engine: &Engine<LocalFileSystem>, duration: Duration) {
        self.disk.lock_scheduler().record_latency(Foreground::WalWrite, duration, read_clock());
        for (has_work, thread) in [
            (engine.needs_wal_step(), &self.wal_thread),
            (engine.needs_flush_step(), &self.flush_thread),
            (engine.needs_index_step(), &self.index_thread),
        ] {
            if has_work {
                thread.wait().unpark();
            }
        }
    }
}

pub(super) fn spawn_threads(server: &Arc<Server>) -> io::Result<()> {
    let compaction_thread = spawn_task(server, "compaction", IDLE_POLL_INTERVAL, |server| {
        let (engine, disk) = (server.node.engine().clone(), server.disk.clone());
        let get_flow = move || match engine.is_compaction_lagging() {
            _ if engine.is_reclaiming_space() => Flow::Reclamation,
            true => Flow::LaggingCompaction,
            false => Flow::Compaction,
        };
        let pace = &mut |byte_count| server.disk.pace_transfer(get_flow(), byte_count);
        let get_flow = get_flow.clone();
        let pace_read = move |byte_count| disk.pace_read_while(get_flow(), byte_count, || true);
        server.node.engine().with_step_pacer(Pacer::from_delay(pace_read)).run_compaction_step(pace)
    })?;
    let index_thread = spawn_task(server, "index", IDLE_POLL_INTERVAL, |server| {
        Ok(server.node.engine().run_index_step())
    })?;
    server.background.index_thread.get_or_init(|| index_thread);
    let wal_thread = spawn_task(server, "wal-segments", IDLE_POLL_INTERVAL, |server| {
        server.node.engine().run_wal_step()
    })?;
    server.background.wal_thread.get_or_init(|| wal_thread.clone());

    let flush_thread = spawn_task(server, "flush", IDLE_POLL_INTERVAL, move |server| {
        let engine = server.node.engine();
        let has_flushed = engine.run_flush_step(&mut |byte_count| {
            server
                .disk
                .pace_transfer_while(Flow::Compaction, byte_count, || !engine.is_flush_lagging());
        })?;
        if has_flushed {
            wal_thread.unpark();
            compaction_thread.unpark();
        }
        Ok(has_flushed)
    })?;
    server.background.flush_thread.get_or_init(|| flush_thread);

    spawn_task(server, "release", IDLE_POLL_INTERVAL, |server| {
        let release_queue = &server.background.release_queue;
        let (_, background_rate) = server.disk.lock_scheduler().get_rates(Flow::Compaction);
        let rate = ((background_rate as u64).saturating_mul(RELEASE_RATE_FACTOR))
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
        server.disk.lock_scheduler().set_append_rate(append_rate);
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
        let is_degraded = server.node.has_degraded_peer(read_clock());
        server.disk.lock_scheduler().set_degraded(is_degraded);
        server.append.request_batch();
        Ok(false)
    })?;

    let mut delay = server.config.scrub_interval.min(MAX_FIRST_SCRUB_DELAY);

    spawn_task(server, "scrub", STORAGE_REPORT_INTERVAL, move |server| {
        thread::sleep(std::mem::replace(&mut delay, server.config.scrub_interval));
        scrub::run_pass(server)?;
        Ok(false)
    })?;
    spawn_task(server, "confirmation", Duration::ZERO, |server| {
        thread::sleep(server.config.scrub_interval.min(MAX_CONFIRMATION_INTERVAL));
        scrub::confirm_slots(server);
        Ok(true)
    })?;
    spawn_task(server, "hot-copies", hot_copies::PLAN_INTERVAL, |server| {
        hot_copies::update_copies(server).map(|()| false)
    })?;
    spawn_task(server, "disputes", scrub::RECHECK_INTERVAL, |server| {
        scrub::recheck_slots(server);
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
