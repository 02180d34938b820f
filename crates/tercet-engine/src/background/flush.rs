//! Moves committed records from the memtables to a run, and releases the WAL before them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tercet_data::effect::EffectClass;
use tercet_log::Slot;
use tercet_log::durable::LogState;

use crate::catalog::StoredSlot;
use crate::engine::{Engine, Shared};
use crate::error::{EngineError, Result};
use crate::format::{FileKind, serialize};
use crate::fs::{FileSystem, write_checked_file};
use crate::memtable::MemtableSnapshot;
use crate::run::{Run, RunWriter, Section, SectionHeader};
use crate::selection::Selection;
use crate::slot::{SlotData, apply_queue};
use crate::write_queue::{GROUP_COUNT, GROUP_SIZE};

/// A file is freed only when the checkpoint sweep has passed all of its slots. With several files
/// per flush, the sweep frees space as it goes, and can be slower for the same peak.
const FILES_PER_MEMTABLE: u64 = 4;

/// One slot as of the moment when the flush visited it.
struct FlushInput<F: FileSystem> {
    stored: StoredSlot,
    memtable: MemtableSnapshot,
    has_sections: bool,
    sections_with_large_keys: Vec<Section<F>>,
}

impl<F: FileSystem> Engine<F> {
    /// Cheap enough to call after each write.
    pub fn needs_flush_step(&self) -> bool {
        self.exceeds_flush_thresholds(1)
            || self.shared.is_flush_requested.load(Ordering::Relaxed)
            || self.shared.slots.has_long_queue()
    }

    /// Whether appends must pause until a flush completes, to bound memory and the WAL.
    pub fn is_flush_lagging(&self) -> bool {
        self.exceeds_flush_thresholds(4)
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
        let is_busy = self.exceeds_flush_thresholds(1);
        if !is_busy && !is_requested {
            self.shared.slots.apply_long_queues();
            return Ok(false);
        }
        if self.shared.is_busy.swap(is_busy, Ordering::Relaxed) != is_busy {
            self.shared.request_planning();
        }
        if !is_busy && !self.has_unflushed_changes() {
            self.shared.slots.queues.release_free_pages();
            return Ok(false);
        }
        self.flush(pace).inspect_err(|_| self.request_flush())?;
        Ok(true)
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
        for mut input in (0..GROUP_COUNT).flat_map(|index| self.capture_group(index)) {
            let LogState { commit_lsn, last_lsn, .. } = input.stored.state.log;
            if input.stored.flushed_lsn != commit_lsn {
                if writer.end_offset() > shared.config.memtable_bytes / FILES_PER_MEMTABLE {
                    runs.push(writer.finish(pace)?);
                    writer = RunWriter::create(shared)?;
                }
                match write_section(&input, &mut writer, pace) {
                    Ok(()) => input.stored.flushed_lsn = commit_lsn,
                    // The records are kept in the state file, and the other slots are unaffected.
                    Err(error @ EngineError::InvalidEffects { .. }) => {
                        tracing::error!(%error, "cannot flush a slot");
                        writer.abandon_section();
                    }
                    Err(error) => return Err(error),
                }
            }
            let records = input.memtable.get_records(input.stored.flushed_lsn, last_lsn);
            input.stored.records = records.collect::<Vec<_>>().concat().into();
            stored_slots.push(input.stored);
        }
        if writer.section_count() > 0 {
            runs.push(writer.finish(pace)?);
        }
        let state_file_id = shared.allocate_id();
        let name = FileKind::State.format_name(state_file_id);
        write_checked_file(&*shared.fs, &name, &serialize(&stored_slots))?;
        Ok((stored_slots, state_file_id))
    }

    /// Applies the group's queued writes to a copy of its slots. Unlike the slots' own memtables,
    /// the copy is freed before the next group, which reuses the memory while it is in the cache.
    fn capture_group(&self, group_index: usize) -> impl Iterator<Item = FlushInput<F>> {
        let summarize_sections = |data: &SlotData<F>| {
            let has_large_keys = |section: &&Section<F>| !section.contents().large_keys.is_empty();
            let sections = data.sections();
            (!sections.is_empty(), sections.iter().filter(has_large_keys).cloned().collect())
        };
        let mut group = self.shared.slots.freeze_group(group_index);
        let mut copies: Vec<_> = group.slots.iter_mut().map(SlotData::copy_log).collect();
        let summaries: Vec<_> = group.slots.iter().map(summarize_sections).collect();
        let frozen_writes = group.frozen_writes.clone();
        drop(group);
        if let Some(writes) = frozen_writes {
            apply_queue(&mut copies, &writes);
        }

        let slots = ((group_index * GROUP_SIZE) as Slot..).zip(copies).zip(summaries);
        slots.filter_map(|((slot, mut data), (has_sections, sections_with_large_keys))| {
            data.memtable.seal();
            (data.state.next_sequence != 0).then(|| FlushInput {
                stored: StoredSlot {
                    slot,
                    state: data.state,
                    flushed_lsn: data.memtable.base_lsn(),
                    records: Default::default(),
                },
                memtable: data.memtable.create_snapshot(),
                has_sections,
                sections_with_large_keys,
            })
        })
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

fn write_section<F: FileSystem>(
    input: &FlushInput<F>,
    writer: &mut RunWriter<F>,
    pace: &mut dyn FnMut(usize),
) -> Result<()> {
    let StoredSlot { slot, ref state, flushed_lsn, .. } = input.stored;
    let last_lsn = state.log.commit_lsn;
    let convert_error = |error| EngineError::invalid_effects(slot, error);
    let mut sorted =
        input.memtable.sort_effects(last_lsn, Selection::ALL).map_err(convert_error)?;
    let supersedes_sections = sorted.is_complete && input.has_sections;
    sorted.is_complete |= !input.has_sections;
    let mut header = SectionHeader {
        slot,
        generation: state.generation,
        level: 0,
        base_lsn: if sorted.is_complete { 0 } else { flushed_lsn },
        last_lsn,
        log_bytes: input.memtable.count_bytes(last_lsn),
        superseded_large_key_bytes: 0,
    };
    let mut write_result = Ok(());
    let reduce_result = sorted.reduce(&mut |effect| {
        if effect.class() == EffectClass::Replacement {
            for contents in input.sections_with_large_keys.iter().map(Section::contents) {
                if let Some(key_bytes) = contents.find_large_key_bytes(effect.key_hash) {
                    header.superseded_large_key_bytes +=
                        contents.estimate_compressed_bytes(key_bytes);
                }
            }
        }
        if write_result.is_ok() {
            writer.add_effect(effect);
            write_result = writer.write_pending(pace);
        }
    });
    write_result?;
    reduce_result.map_err(convert_error)?;
    if supersedes_sections || !writer.is_section_empty() {
        writer.finish_section(header);
    }
    Ok(())
}
