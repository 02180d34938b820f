use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tercet_log::Slot;
use tercet_log::durable::LogState;

use crate::background::{Backlog, Planner};
use crate::catalog::Catalog;
use crate::config::EngineConfig;
use crate::error::{EngineError, Result};
use crate::fs::{FileSystem, PAGE_SIZE};
use crate::hot::HotFiles;
use crate::log_writer::LogWriter;
use crate::pacer::Pacer;
use crate::read::WalIndex;
use crate::record_file::RecordFiles;
use crate::recovery::recover;
use crate::run::BlockCache;
use crate::slot_table::SlotTable;
use crate::statistics::{Counters, EngineStatistics, SharedU64};
use crate::subscriptions::Subscriptions;
use crate::wal::Wal;

const MIN_BLOCKS_PER_TRANSFER: usize = 32;
const MAX_BLOCKS_PER_TRANSFER: usize = 128;
const TRANSFER_TO_BATCH_RATIO: usize = 8;

/// A handle for reads and background steps, usable from any thread.
pub struct Engine<F: FileSystem> {
    pub(crate) shared: Arc<Shared<F>>,
    pub(crate) step_pacer: Pacer,
}

impl<F: FileSystem> Clone for Engine<F> {
    fn clone(&self) -> Self {
        self.with_step_pacer(self.step_pacer.clone())
    }
}

/// Lock order: `flush_lock`, `planner` or `next_scrub_id`; then `catalog`; then `slots`. The log
/// writer and readers take only the locks of `slots`.
pub(crate) struct Shared<F: FileSystem> {
    pub fs: Arc<F>,
    pub config: EngineConfig,
    pub wal: Wal<F>,
    pub slots: SlotTable<F>,
    pub catalog: Mutex<Catalog<F>>,
    pub counters: Arc<Counters>,
    /// The source of file IDs and generations.
    pub next_id: SharedU64,
    /// `slots` reflects every batch before this WAL position.
    pub applied_position: SharedU64,
    /// Every record that left a memtable is before this WAL position.
    pub flushed_position: SharedU64,
    pub min_retained_wal_bytes: SharedU64,
    /// See [`Engine::set_unarchived_position`]. `u64::MAX` stands for `None`.
    pub unarchived_position: SharedU64,
    /// See [`Engine::retain_for_readers`]. `u64::MAX` stands for `None`.
    pub reader_position: SharedU64,
    /// The limit for the segments from `reader_position` on, and again for their record files.
    pub max_reader_bytes: SharedU64,
    pub subscriptions: Subscriptions,
    /// See [`Engine::set_memtable_factor`].
    pub memtable_factor: SharedU64,
    /// The highest `memtable_factor` since the end of the last flush.
    pub peak_memtable_factor: SharedU64,
    pub wal_index: WalIndex,
    pub record_files: RecordFiles,
    pub hot_files: HotFiles<F>,
    pub block_cache: Arc<BlockCache>,
    /// The input of [`Engine::run_index_step`].
    pub fenced_slots: Mutex<BTreeSet<Slot>>,
    pub is_flush_requested: AtomicBool,
    pub is_disk_full: AtomicBool,
    /// Dead sections took much space when compaction was last planned.
    pub has_sparse_files: AtomicBool,
    /// The last flush was caused by a threshold and not by a request.
    pub is_busy: AtomicBool,
    /// A slot was marked as corrupt at some time.
    pub has_found_corruption: AtomicBool,
    /// Something changed since the planner last found no work. Planning visits every section.
    pub needs_planning: AtomicBool,
    pub flush_lock: Mutex<()>,
    pub planner: Mutex<Planner>,
    pub backlog: Backlog,
    pub next_scrub_id: Mutex<u64>,
}

impl<F: FileSystem> Shared<F> {
    pub fn allocate_id(&self) -> u64 {
        self.next_id.add(1)
    }

    /// The configuration, with `memtable_factor` applied.
    pub fn get_scaled_config(&self) -> EngineConfig {
        let factor = self.memtable_factor.get();
        EngineConfig {
            memtable_bytes: self.config.memtable_bytes.saturating_mul(factor),
            max_unflushed_wal_bytes: self.config.max_unflushed_wal_bytes.saturating_mul(factor),
            ..self.config
        }
    }

    pub fn request_planning(&self) {
        self.needs_planning.store(true, Ordering::Release);
    }

    /// Retention follows the data size, because a snapshot is cheaper than a much longer log.
    pub fn get_retained_wal_bytes(&self) -> u64 {
        let reader_bytes =
            self.wal.durable_position.get().saturating_sub(self.reader_position.get());
        let retained_bytes = (self.counters.live_bytes.get() / 8)
            .max(self.config.max_unflushed_wal_bytes)
            .max(self.min_retained_wal_bytes.get())
            .max(reader_bytes.min(self.max_reader_bytes.get()))
            .min(self.config.max_retained_wal_bytes);
        if !self.is_disk_full.load(Ordering::Relaxed) {
            return retained_bytes;
        }
        let position = self.unarchived_position.get();
        let segment_bytes = self.wal.durable_position.get().saturating_sub(position);
        retained_bytes.min(segment_bytes.max(self.record_files.count_bytes_from(position)))
    }

    /// The size of a background read or write. A WAL write can queue behind one, so it is small. But
    /// a disk serves each thread in turn, so beside large WAL writes it must be large to keep up.
    pub fn get_transfer_bytes(&self) -> usize {
        let block_bytes = self.config.block_bytes;
        let block_count =
            TRANSFER_TO_BATCH_RATIO * self.counters.mean_batch_bytes.get() as usize / block_bytes;
        let block_count = block_count.clamp(MIN_BLOCKS_PER_TRANSFER, MAX_BLOCKS_PER_TRANSFER);
        (block_bytes << block_count.ilog2()).next_multiple_of(PAGE_SIZE)
    }

    /// A failure only leaks the file until the next recovery.
    pub fn remove_obsolete_file(&self, name: &str) {
        if let Err(error) = self.fs.remove(name) {
            tracing::warn!(%error, name, "cannot remove an obsolete file");
        }
    }

    /// Marks the slot if `error` shows that its data is unusable. Returns whether it does.
    pub fn record_slot_error(&self, slot: Slot, generation: u64, error: &EngineError) -> bool {
        // The flush verifies the records too, and stops the process.
        self.is_flush_requested.fetch_or(error.is_fatal(), Ordering::Relaxed);
        let has_invalid_effects = matches!(error, EngineError::InvalidEffects { .. });
        let mut data = self.slots.lock_sections(slot);
        if data.state.generation == generation {
            self.has_found_corruption.fetch_or(error.is_unreadable(), Ordering::Relaxed);
            data.is_corrupt |= error.is_unreadable();
            data.has_invalid_effects |= has_invalid_effects;
        }
        error.is_unreadable() || has_invalid_effects
    }
}

impl<F: FileSystem> Engine<F> {
    /// Recovers the directory, or initializes an empty one with the random `salt`. All recovered
    /// state is durable on return.
    pub fn open(fs: F, config: EngineConfig, salt: u64) -> Result<(Self, LogWriter<F>)> {
        let shared = Arc::new(recover(Arc::new(fs), config, salt)?);
        shared.counters.live_bytes.set(shared.counters.run_bytes.get());
        Ok((
            Self { shared: shared.clone(), step_pacer: Pacer::default() },
            LogWriter::open(shared)?,
        ))
    }

    /// Returns a handle whose compaction and scrub steps pass their reads to `step_pacer`, which must
    /// not cancel them.
    pub fn with_step_pacer(&self, step_pacer: Pacer) -> Self {
        Self { shared: self.shared.clone(), step_pacer }
    }

    /// The slot's durable state.
    pub fn get_log_state(&self, slot: Slot) -> LogState {
        self.shared.slots.get_log_state(slot)
    }

    /// Whether the slot was removed, and has had no record since.
    pub fn is_slot_removed(&self, slot: Slot) -> bool {
        let state = &self.shared.slots.lock(slot).state;
        state.generation != 0 && state.log.last_lsn == 0
    }

    /// Extends WAL retention, for example while a peer is down, up to `max_retained_wal_bytes`.
    pub fn set_min_retained_wal_bytes(&self, byte_count: u64) {
        self.shared.min_retained_wal_bytes.set(byte_count);
    }

    /// The WAL position after the last durable batch.
    pub fn get_wal_position(&self) -> u64 {
        self.shared.wal.durable_position.get()
    }

    /// The first position that is retained.
    pub fn get_wal_start_position(&self) -> u64 {
        self.shared.wal.get_segment_range().start * self.shared.wal.segment_bytes
    }

    /// The WAL from `position` on keeps its usual retention while the disk is full.
    pub fn set_unarchived_position(&self, position: Option<u64>) {
        self.shared.unarchived_position.set(position.unwrap_or(u64::MAX));
    }

    /// The slots in which a read, compaction or scrub found an unreadable block. Their log state
    /// and unflushed records are intact. Installing a snapshot or removing the slot repairs it.
    pub fn get_corrupt_slots(&self) -> Vec<Slot> {
        let mut slots = Vec::new();
        if self.shared.has_found_corruption.load(Ordering::Relaxed) {
            self.shared.slots.for_each(|slot, data| slots.extend(data.is_corrupt.then_some(slot)));
        }
        slots
    }

    pub fn get_statistics(&self) -> EngineStatistics {
        let counters = &self.shared.counters;
        EngineStatistics {
            memtable_bytes: self.get_memtable_bytes(),
            wal_bytes: self.shared.get_wal_bytes(),
            witness_log_bytes: counters.witness_log_bytes.get(),
            run_bytes: counters.run_bytes.get(),
            hot_copy_bytes: counters.hot_copy_bytes.get(),
            block_cache_bytes: self.shared.block_cache.get_used_bytes(),
            index_bytes: counters.index_bytes.get(),
            run_file_count: counters.run_file_count.get(),
            appended_bytes_total: counters.appended_bytes.get(),
            wal_written_bytes_total: counters.wal_written_bytes.get(),
            run_written_bytes_total: counters.run_written_bytes.get(),
            run_read_bytes_total: counters.run_read_bytes.get(),
            hot_copy_read_count: counters.hot_copy_read_count.get(),
            flush_count: counters.flush_count.get(),
            merge_count: counters.merge_count.get(),
            checkpoint_count: counters.checkpoint_count.get(),
        }
    }

    pub(crate) fn get_memtable_bytes(&self) -> u64 {
        let flushed_bytes = self.shared.counters.flushed_bytes.get();
        self.shared.counters.appended_bytes.get() - flushed_bytes
    }
}
