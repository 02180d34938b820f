//! Moves committed records from the memtables to a run, and releases the WAL before them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tercet_log::{Lsn, Slot};

use super::flush_input::FlushInput;
use crate::catalog::StoredSlot;
use crate::config::EngineConfig;
use crate::engine::{Engine, Shared};
use crate::error::Result;
use crate::format::FileKind;
use crate::fs::{FileSystem, write_checked_value};
use crate::memtable::split_records;
use crate::run::{Run, RunWriter};
use crate::slot::SlotData;
use crate::write_queue::{GROUP_COUNT, GROUP_SIZE};

/// A file is freed only when the checkpoint sweep has passed all of its slots. With several files
/// per flush, the sweep frees space as it goes, and can be slower for the same peak.
const FILES_PER_MEMTABLE: u64 = 4;
/// Appends pause when this many unscaled memtables have filled after a flush became due.
const MAX_LAG_MEMTABLE_COUNT: u64 = 3;

impl<F: FileSystem> Engine<F> {
    /// Cheap enough to call after each write.
    pub fn needs_flush_step(&self) -> bool {
        self.exceeds_flush_thresholds(self.shared.memtable_factor.get())
            || self.shared.is_flush_requested.load(Ordering::Relaxed)
            || self.shared.slots.needs_queue_check()
    }

    /// Whether appends must pause until a flush completes, to bound memory and the WAL.
    pub fn is_flush_lagging(&self) -> bool {
        self.exceeds_flush_thresholds(
            self.shared.peak_memtable_factor.get() + MAX_LAG_MEMTABLE_COUNT,
        )
    }

    /// Multiplies the flush thresholds, and the least garbage that a busy node tolerates. Lowering
    /// `factor` can start a flush, but does not pause appends.
    pub fn set_memtable_factor(&self, factor: u64) {
        let Shared { memtable_factor, peak_memtable_factor, .. } = &*self.shared;
        let factor = factor.clamp(1, EngineConfig::MAX_MEMTABLE_FACTOR);
        memtable_factor.set(factor);
        peak_memtable_factor.set(peak_memtable_factor.get().max(factor));
    }

    fn exceeds_flush_thresholds(&self, factor: u64) -> bool {
        let (wal, config) = (&self.shared.wal, &self.shared.config);
        let wal_bytes = wal.durable_position.get().saturating_sub(wal.replay_position.get());
        self.get_memtable_bytes() / factor >= config.memtable_bytes
            || wal_bytes / factor >= config.max_unflushed_wal_bytes
    }

    /// Makes the next flush step run below the thresholds. Deleted data is reclaimed only after a
    /// flush, so an idle node should call this periodically.
    pub fn request_flush(&self) {
        self.shared.is_flush_requested.store(true, Ordering::Relaxed);
    }

    /// Flushes all slots if a threshold is reached or a flush was requested.
    pub fn run_flush_step(&self, pace: &mut dyn FnMut(usize)) -> Result<bool> {
        let _guard = self.shared.flush_lock.lock();
        let is_requested = self.shared.is_flush_requested.swap(false, Ordering::Relaxed);
        let is_busy = self.exceeds_flush_thresholds(self.shared.memtable_factor.get());
        if !is_busy && !is_requested {
            let memtable_bytes = self.shared.get_scaled_config().memtable_bytes;
            self.shared.slots.apply_long_queues(memtable_bytes as usize);
            return Ok(false);
        }
        self.shared.is_busy.store(is_busy, Ordering::Relaxed);
        let has_work = is_busy || self.has_unflushed_changes();
        if has_work {
            self.flush(pace).inspect_err(|_| self.request_flush())?;
        } else {
            self.shared.slots.queues.release_free_pages();
        }
        self.shared.counters.flush_attempt_count.add(1);
        self.shared.request_planning();
        Ok(has_work)
    }

    fn has_unflushed_changes(&self) -> bool {
        let Shared { wal, slots, .. } = &*self.shared;
        let has_committed_records =
            |data: &SlotData<F>| data.memtable.base_lsn() < data.state.log.commit_lsn;
        wal.replay_position.get() < wal.durable_position.get()
            || (0..GROUP_COUNT)
                .any(|index| slots.lock_and_apply(index).slots.iter().any(has_committed_records))
    }

    /// The caller holds `flush_lock`.
    pub(super) fn flush(&self, pace: &mut dyn FnMut(usize)) -> Result<()> {
        let shared = &self.shared;
        // Appends continue, so a slot may be captured at a later position. Its `next_sequence`
        // then tells replay which entries to skip.
        let appended_bytes = shared.counters.appended_bytes.get();
        let replay_position = shared.applied_position.get();
        let mut runs = Vec::new();
        let (stored_slots, state_file_id) = self
            .write_files(&mut runs, pace)
            .inspect_err(|_| runs.iter().for_each(|run| shared.remove_obsolete_file(&run.name)))?;
        shared.flushed_position.set(shared.wal.durable_position.get());

        // The queues are at their longest, so pages that are free now will not be needed again.
        shared.slots.queues.release_free_pages();
        let mut catalog = shared.catalog.lock();
        self.install_sections(&stored_slots, &runs);
        catalog.runs.extend(runs.into_iter().map(|run| (run.id, run)));
        shared.wal_index.add_flush(&shared.wal, replay_position, &stored_slots);
        catalog.state_file_ids.push(state_file_id);
        catalog.replay_position = replay_position;
        shared.counters.flushed_bytes.set(appended_bytes);
        shared.peak_memtable_factor.set(shared.memtable_factor.get());
        shared.counters.flush_count.add(1);
        catalog.commit(shared)
    }

    /// Writes the committed records to `runs`, and all else to a state file. Returns that file's
    /// contents and ID.
    fn write_files(
        &self,
        runs: &mut Vec<Arc<Run<F>>>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(Vec<StoredSlot>, u64)> {
        let shared = &self.shared;
        let mut writer = RunWriter::create(shared)?;
        let mut stored_slots = Vec::new();
        for group_index in 0..GROUP_COUNT {
            self.visit_group(group_index, |input| {
                if writer.end_offset() > shared.config.memtable_bytes / FILES_PER_MEMTABLE {
                    let full_writer = std::mem::replace(&mut writer, RunWriter::create(shared)?);
                    runs.push(full_writer.finish(pace)?);
                }
                stored_slots.push(input.write_slot(&mut writer, pace)?);
                Ok(())
            })?;
        }
        if writer.section_count() > 0 {
            runs.push(writer.finish(pace)?);
        }
        let state_file_id = shared.allocate_id();
        let name = FileKind::State.format_name(state_file_id);
        write_checked_value(&*shared.fs, &name, &stored_slots)?;
        Ok((stored_slots, state_file_id))
    }

    /// Visits each slot of the group that was ever written. Queued records are not copied.
    fn visit_group(
        &self,
        group_index: usize,
        visit: impl FnMut(FlushInput<F>) -> Result<()>,
    ) -> Result<()> {
        let mut group = self.shared.slots.freeze_group(group_index);
        let frozen_writes = group.frozen_writes.clone();
        group.slots.iter_mut().for_each(|data| data.memtable.seal());
        let memtables: Vec<_> =
            group.slots.iter_mut().map(|data| data.memtable.create_snapshot()).collect();
        let slots = ((group_index * GROUP_SIZE) as Slot..).zip(&group.slots);
        let mut inputs: Vec<_> = slots.map(|(slot, data)| FlushInput::new(slot, data)).collect();
        drop(group);

        for (input, memtable) in inputs.iter_mut().zip(&memtables) {
            input.records.extend(memtable.get_records(0, Lsn::MAX).flat_map(split_records));
        }
        if let Some(writes) = &frozen_writes {
            writes.visit_writes(|slot, write| {
                inputs[usize::from(slot) % GROUP_SIZE].apply_write(write, writes.next_sequence);
            });
        }
        inputs.into_iter().filter(|input| input.stored.state.next_sequence != 0).try_for_each(visit)
    }

    /// Replaces the flushed records of each slot with its section.
    fn install_sections(&self, stored_slots: &[StoredSlot], runs: &[Arc<Run<F>>]) {
        let get_group_index = |stored: &StoredSlot| usize::from(stored.slot) / GROUP_SIZE;
        let mut sections = runs.iter().flat_map(Run::get_sections).peekable();
        for stored_slots in stored_slots.chunk_by(|a, b| get_group_index(a) == get_group_index(b)) {
            let mut flushed_records = Vec::new();
            let mut group = self.shared.slots.lock_group(get_group_index(&stored_slots[0]));
            let frozen_writes = group.frozen_writes.take();
            for stored in stored_slots {
                let section = sections.next_if(|section| section.slot == stored.slot);
                let data = &mut group.slots[usize::from(stored.slot) % GROUP_SIZE];
                if data.state.generation != stored.state.generation {
                    continue;
                }
                match frozen_writes {
                    Some(_) => stored.restore_log(data),
                    None => flushed_records.push(data.memtable.trim(stored.flushed_lsn)),
                }
                section.into_iter().for_each(|section| data.insert_section(section));
            }
            // Readers must not wait for the deallocation.
            drop(group);
            if let Some(writes) = frozen_writes {
                self.shared.slots.release_frozen_writes(writes);
            }
        }
    }
}
