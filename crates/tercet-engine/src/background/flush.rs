//! Moves committed records from the memtables to a run, and releases the WAL before them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tercet_data::effect::EffectClass;

use crate::catalog::StoredSlot;
use crate::engine::Engine;
use crate::error::{EngineError, Result};
use crate::format::{FileKind, serialize};
use crate::fs::{FileSystem, write_checked_file};
use crate::memtable::MemtableSnapshot;
use crate::run::{Run, RunWriter, Section, SectionHeader};
use crate::selection::Selection;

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
        self.exceeds_flush_thresholds(1) || self.shared.is_flush_requested.load(Ordering::Relaxed)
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
        if !(self.exceeds_flush_thresholds(1) || (is_requested && self.has_unflushed_changes())) {
            return Ok(false);
        }
        self.flush(pace).inspect_err(|_| self.request_flush())?;
        Ok(true)
    }

    fn has_unflushed_changes(&self) -> bool {
        let wal = &self.shared.wal;
        let mut has_changes = wal.replay_position.get() < wal.durable_position.get();
        self.shared.slots.for_each(|_, data| {
            has_changes |= data.memtable.base_lsn() < data.state.log.commit_lsn;
        });
        has_changes
    }

    /// The caller holds `flush_lock`.
    pub(super) fn flush(&self, pace: &mut dyn FnMut(usize)) -> Result<()> {
        let shared = &self.shared;
        // Appends continue, so a slot may be captured at a later position. Its `next_sequence`
        // then tells replay which entries to skip.
        let appended_bytes = shared.counters.appended_bytes.get();
        let replay_position = shared.applied_position.get();
        let mut inputs = self.capture_slots();
        shared.flushed_position.set(shared.wal.durable_position.get());

        let run = self.write_run(&mut inputs, pace)?;
        let copy_records = |FlushInput { mut stored, memtable, .. }| {
            let records = memtable.get_records(stored.flushed_lsn, stored.state.log.last_lsn);
            stored.records = records.collect::<Vec<_>>().concat().into();
            stored
        };
        let stored_slots: Vec<StoredSlot> = inputs.into_iter().map(copy_records).collect();
        let state_file_id = shared.allocate_id();
        let name = FileKind::State.format_name(state_file_id);
        write_checked_file(&*shared.fs, &name, &serialize(&stored_slots))
            .inspect_err(|_| run.iter().for_each(|run| shared.remove_obsolete_file(&run.name)))?;

        let mut catalog = shared.catalog.lock();
        let mut sections = run.iter().flat_map(Run::get_sections).peekable();
        for stored in &stored_slots {
            let section = sections.next_if(|section| section.slot == stored.slot);
            let mut data = shared.slots.lock(stored.slot);
            if data.state.generation == stored.state.generation {
                let flushed_records = data.memtable.trim(stored.flushed_lsn);
                section.into_iter().for_each(|section| data.insert_section(section));
                // Appends must not wait for the deallocation.
                drop(data);
                drop(flushed_records);
            }
        }
        catalog.runs.extend(run.iter().map(|run| (run.id, run.clone())));
        catalog.state_file_ids.push(state_file_id);
        catalog.replay_position = replay_position;
        shared.counters.flushed_bytes.set(appended_bytes);
        shared.counters.flush_count.add(1);
        catalog.commit(shared)
    }

    fn capture_slots(&self) -> Vec<FlushInput<F>> {
        let mut inputs = Vec::new();
        self.shared.slots.for_each(|slot, data| {
            data.memtable.seal();
            let has_large_keys = |section: &&Section<F>| !section.contents().large_keys.is_empty();
            inputs.push(FlushInput {
                stored: StoredSlot {
                    slot,
                    state: data.state.clone(),
                    flushed_lsn: data.memtable.base_lsn(),
                    records: Default::default(),
                },
                memtable: data.memtable.create_snapshot(),
                has_sections: !data.sections().is_empty(),
                sections_with_large_keys: data
                    .sections()
                    .iter()
                    .filter(has_large_keys)
                    .cloned()
                    .collect(),
            });
        });
        inputs
    }

    /// Writes the committed records, and advances each input's `flushed_lsn`.
    fn write_run(
        &self,
        inputs: &mut [FlushInput<F>],
        pace: &mut dyn FnMut(usize),
    ) -> Result<Option<Arc<Run<F>>>> {
        let mut writer = RunWriter::create(&self.shared)?;
        for input in inputs {
            let commit_lsn = input.stored.state.log.commit_lsn;
            if input.stored.flushed_lsn == commit_lsn {
                continue;
            }
            match write_section(input, &mut writer, pace) {
                Ok(()) => input.stored.flushed_lsn = commit_lsn,
                // The records are kept in the state file, and the other slots are unaffected.
                Err(error @ EngineError::InvalidEffects { .. }) => {
                    tracing::error!(%error, "cannot flush a slot");
                    writer.abandon_section();
                }
                Err(error) => return Err(error),
            }
        }
        (writer.section_count() > 0).then(|| writer.finish(pace)).transpose()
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
