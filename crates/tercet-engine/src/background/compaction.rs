//! Executes merges, folds and checkpoints.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

use tercet_data::effect::Effect;
use tercet_log::HashRange;

use super::garbage::sample_garbage_share;
use super::planner::{SpacePolicy, Task, sum_disk_bytes};
use super::workspace::Workspace;
use crate::engine::Engine;
use crate::error::{EngineError, Result};
use crate::fs::FileSystem;
use crate::merge::{MergeOutput, merge_cursors};
use crate::run::{
    CHECKPOINT_LEVEL, Cursor, CursorPool, MAX_RETAINED_BYTES, RunWriter, Section, SectionHeader,
};
use crate::selection::Selection;
use crate::statistics::SharedU64;

impl<F: FileSystem> Engine<F> {
    /// Removes unreferenced files, or writes one merged or checkpointed run. There can be new work
    /// after a flush, a scrub step, a snapshot or a slot removal, and when the disk fills.
    pub fn run_compaction_step(&self, pace: &mut dyn FnMut(usize)) -> Result<bool> {
        let shared = &self.shared;
        let mut planner = shared.planner.lock();
        {
            let mut catalog = shared.catalog.lock();
            if catalog.needs_commit() {
                return catalog.commit(shared).map(|()| true);
            }
        }
        if !shared.needs_planning.swap(false, Ordering::AcqRel) {
            return Ok(false);
        }
        let policy = if shared.is_disk_full.load(Ordering::Relaxed) {
            SpacePolicy::ReclaimAll
        } else if shared.is_busy.load(Ordering::Relaxed) {
            SpacePolicy::Busy
        } else {
            SpacePolicy::Idle
        };
        let space = self.measure_free_space().inspect_err(|_| shared.request_planning())?;
        let (slots, mut config) = (self.collect_sections(), shared.get_scaled_config());
        let workspace = Workspace::new(&slots, space, &config);
        let slot_sizes = slots.iter().map(|sections| sum_disk_bytes(sections));
        shared
            .counters
            .largest_input_bytes
            .set(slot_sizes.fold(workspace.largest_file_bytes(), u64::max));
        config.compaction_step_bytes = workspace.get_step_bytes();
        if policy == SpacePolicy::ReclaimAll {
            config.checkpoint_min_tail_bytes = 0;
        }
        planner.schedule_probe(shared.counters.flush_attempt_count.get(), policy);
        let step = planner.plan_step(&slots, &config, policy, &workspace);
        drop(slots);
        shared.counters.live_bytes.set(planner.live_bytes);
        shared.has_sparse_files.store(planner.has_sparse_files, Ordering::Relaxed);
        let Some(step) = step else {
            shared.backlog.clear();
            return Ok(false);
        };
        shared.request_planning();
        if step.needs_sample {
            let slots = step.get_checkpointed_slots();
            let garbage_share = sample_garbage_share(&slots, config.block_bytes, &self.step_pacer);
            if !planner.record_sample(&slots, garbage_share) {
                return Ok(true);
            }
        }
        let step_guard =
            shared.backlog.start_step(step.backlog_percent, step.is_checkpoint, &shared.counters);

        let size = OutputSize {
            limit: workspace.get_output_limit(&step.tasks),
            published: &shared.counters.step_output_bytes,
        };
        let (writer, block_bytes) = (RunWriter::create(shared)?, config.block_bytes);
        let mut output = RunOutput { writer, block_bytes, pace, size };
        let mut pool = CursorPool::default();
        (pool.is_rereading, pool.pacer) = (true, self.step_pacer.clone());
        for task in &step.tasks {
            step_guard.start_task(sum_disk_bytes(&task.inputs));
            pool.max_readahead_bytes = shared.get_transfer_bytes();
            let run_task = if task.folded_hashes.is_empty() { merge_sections } else { fold_keys };
            if let Err(error) = run_task(task, &mut pool, &mut output) {
                let SectionHeader { slot, generation, .. } = *task.inputs[0];
                if !shared.record_slot_error(slot, generation, &error) {
                    return Err(error);
                }
                tracing::error!(%error, slot, "cannot compact a slot");
            }
        }
        let run = output.writer.finish(output.pace)?;
        if step.is_checkpoint {
            planner.record_checkpoint(
                &step,
                sum_disk_bytes(&Vec::from_iter(run.get_sections())),
                &config,
            );
        }

        for task in step.tasks.iter().filter(|task| task.inputs[0].base_lsn == 0) {
            shared.advance_hot_copy(&task.inputs);
        }
        let mut catalog = shared.catalog.lock();
        for section in run.get_sections() {
            shared.slots.lock_sections(section.slot).insert_section(section);
        }
        catalog.runs.insert(run.id, run);
        match step.is_checkpoint {
            true => shared.counters.checkpoint_count.add(1),
            false => shared.counters.merge_count.add(1),
        };
        catalog.commit(shared).map(|()| true)
    }

    fn collect_sections(&self) -> Vec<Vec<Section<F>>> {
        let mut slots = Vec::new();
        self.shared.slots.for_each(|_, data| {
            if !(data.sections().is_empty() || data.is_corrupt || data.has_invalid_effects) {
                slots.push(data.sections().to_vec());
            }
        });
        slots
    }
}

fn merge_sections<F: FileSystem>(
    task: &Task<F>,
    pool: &mut CursorPool,
    output: &mut RunOutput<'_, F>,
) -> Result<()> {
    let mut header = SectionHeader { level: task.output_level, ..*task.inputs[0] };
    for input in &task.inputs[1..] {
        header.last_lsn = input.last_lsn;
        header.log_bytes += input.log_bytes;
        header.superseded_large_key_bytes += input.superseded_large_key_bytes;
    }
    let is_complete = header.base_lsn == 0;
    if is_complete {
        header.superseded_large_key_bytes = 0;
    }
    if header.level == CHECKPOINT_LEVEL {
        header.log_bytes = 0;
    }
    output.writer.start_section(is_complete);
    if !is_complete {
        output.writer.track_keys(iterate_large_hashes(&task.inputs));
    }
    merge_range(&task.inputs, HashRange::ALL, is_complete, pool, output)?;
    output.writer.finish_section(header);
    Ok(())
}

/// Copies the newest input, but takes the keys of `folded_hashes` from all inputs.
fn fold_keys<F: FileSystem>(
    task: &Task<F>,
    pool: &mut CursorPool,
    output: &mut RunOutput<'_, F>,
) -> Result<()> {
    let (older, newest) = task.inputs.split_at(task.inputs.len() - 1);
    let mut header = *newest[0];
    output.writer.start_section(false);
    output
        .writer
        .track_keys(iterate_large_hashes(newest).chain(task.folded_hashes.iter().copied()));
    let mut next_hash = Some(0);
    for &hash in &task.folded_hashes {
        if let Some((first, last)) =
            next_hash.zip(hash.checked_sub(1)).filter(|(first, last)| first <= last)
        {
            merge_range(newest, HashRange { first, last }, false, pool, output)?;
        }
        // Deletes are kept, because the older sections remain.
        merge_range(&task.inputs, HashRange { first: hash, last: hash }, false, pool, output)?;
        next_hash = hash.checked_add(1);
        for contents in older.iter().map(Section::contents) {
            let key_bytes = contents.find_large_keys(hash).map(|key| key.byte_count).sum();
            header.superseded_large_key_bytes += contents.estimate_compressed_bytes(key_bytes);
        }
    }
    if let Some(first) = next_hash {
        merge_range(newest, HashRange { first, last: u64::MAX }, false, pool, output)?;
    }
    output.writer.finish_section(header);
    Ok(())
}

fn iterate_large_hashes<F: FileSystem>(
    sections: &[Section<F>],
) -> impl Iterator<Item = u64> + Clone {
    sections.iter().flat_map(|section| &section.contents().large_keys).map(|key| key.hash)
}

/// Merges twice, so that the writer can verify its output. It does so in parts of which `pool`
/// retains the blocks, so only a key of several megabytes is read twice.
fn merge_range<F: FileSystem>(
    sections: &[Section<F>],
    range: HashRange,
    is_complete: bool,
    pool: &mut CursorPool,
    output: &mut RunOutput<'_, F>,
) -> Result<()> {
    let may_lack_keys = |section: &Section<F>| {
        !(section.is_compared() || section.has_all_keys) || !section.contents().is_intact(range)
    };
    if sections.iter().any(may_lack_keys) {
        output.writer.mark_missing_keys();
    }
    let part_count = (2 * sum_disk_bytes(sections)).div_ceil(MAX_RETAINED_BYTES as u64).max(1);
    let mut first = range.first;
    loop {
        let last = range.last.min(first.saturating_add(u64::MAX / part_count));
        let part = HashRange { first, last };
        merge_part(sections, part, is_complete, pool, output)?;
        merge_part(sections, part, is_complete, pool, &mut ExpectedOutput(&mut output.writer))?;
        if !is_complete {
            expect_keys(sections, part, pool, &mut output.writer)?;
        }
        if last == range.last {
            return Ok(());
        }
        first = last + 1;
    }
}

fn expect_keys<F: FileSystem>(
    sections: &[Section<F>],
    range: HashRange,
    pool: &mut CursorPool,
    writer: &mut RunWriter<F>,
) -> Result<()> {
    for section in sections {
        let mut cursor = pool.open(section.clone(), Selection::Range(range))?;
        while cursor.head().is_some_and(|head| head.index_key.key_hash <= range.last) {
            let (key_hash, key) = (cursor.effect().key_hash, cursor.effect().key.to_vec());
            writer.expect_key(key_hash);
            cursor.skip_key(key_hash, &key)?;
        }
        pool.release(cursor);
    }
    Ok(())
}

fn merge_part<F: FileSystem>(
    sections: &[Section<F>],
    range: HashRange,
    is_complete: bool,
    pool: &mut CursorPool,
    output: &mut impl MergeOutput,
) -> Result<()> {
    let selection = Selection::Range(range);
    let open_cursor = |section: &Section<F>| pool.open(section.clone(), selection);
    let mut cursors = sections.iter().map(open_cursor).collect::<Result<Vec<_>>>()?;
    let flow = merge_cursors(sections[0].slot, &mut cursors, selection, is_complete, output)?;
    assert!(flow.is_continue(), "compaction is never cancelled");
    cursors.into_iter().for_each(|cursor| pool.release(cursor));
    Ok(())
}

struct OutputSize<'a> {
    limit: u64,
    published: &'a SharedU64,
}

impl Drop for OutputSize<'_> {
    fn drop(&mut self) {
        self.published.set(0);
    }
}

struct RunOutput<'a, F: FileSystem> {
    writer: RunWriter<F>,
    block_bytes: usize,
    pace: &'a mut dyn FnMut(usize),
    size: OutputSize<'a>,
}

impl<F: FileSystem> MergeOutput for RunOutput<'_, F> {
    /// An effect that fills a block is not compressed again.
    #[inline]
    fn prepare_copy<G: FileSystem>(&mut self, cursor: &mut Cursor<G>) -> Result<()> {
        let (key_hash, length) = (cursor.effect().key_hash, cursor.effect().encoded.len());
        if length >= self.block_bytes
            && let Some(stored) = cursor.get_compressed_effect()?
        {
            self.writer.start_compressed_block(key_hash, length, stored);
        }
        Ok(())
    }

    #[inline]
    fn add_effect(&mut self, effect: Effect<'_>) {
        self.writer.add_effect(effect);
    }

    #[inline]
    fn drain(&mut self) -> Result<ControlFlow<()>> {
        if self.writer.end_offset() > self.size.limit {
            return Err(EngineError::no_space(self.writer.name()));
        }
        let pace = &mut |byte_count| {
            self.size.published.add(byte_count as u64);
            (self.pace)(byte_count);
        };
        self.writer.write_pending(pace).map(ControlFlow::Continue)
    }
}

struct ExpectedOutput<'a, F: FileSystem>(&'a mut RunWriter<F>);

impl<F: FileSystem> MergeOutput for ExpectedOutput<'_, F> {
    #[inline]
    fn add_effect(&mut self, effect: Effect<'_>) {
        self.0.expect_effect(effect);
    }

    #[inline]
    fn drain(&mut self) -> Result<ControlFlow<()>> {
        Ok(ControlFlow::Continue(()))
    }
}
