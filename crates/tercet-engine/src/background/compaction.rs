//! Executes merges and checkpoints.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

use tercet_data::effect::Effect;

use super::planner::{SpacePolicy, Task, sum_disk_bytes};
use crate::engine::Engine;
use crate::error::Result;
use crate::fs::FileSystem;
use crate::merge::{MergeOutput, merge_cursors};
use crate::run::{CHECKPOINT_LEVEL, CursorPool, RunWriter, Section, SectionHeader};
use crate::selection::Selection;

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
        let step = planner.plan_step(&self.collect_sections(), &shared.get_scaled_config(), policy);
        shared.counters.live_bytes.set(planner.live_bytes);
        let Some(step) = step else {
            shared.backlog.clear();
            return Ok(false);
        };
        shared.request_planning();
        let step_guard =
            shared.backlog.start_step(step.backlog_percent, step.is_checkpoint, &shared.counters);

        let mut output = RunOutput { writer: RunWriter::create(shared)?, pace };
        let mut pool = CursorPool::default();
        for task in &step.tasks {
            step_guard.start_task(sum_disk_bytes(&task.inputs));
            pool.max_readahead_bytes = shared.get_transfer_bytes();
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
                &step.tasks,
                sum_disk_bytes(&Vec::from_iter(run.get_sections())),
            );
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
        let largest_slot_bytes = slots.iter().map(|sections| sum_disk_bytes(sections)).max();
        self.shared.counters.largest_slot_bytes.set(largest_slot_bytes.unwrap_or(0));
        slots
    }
}

fn run_task<F: FileSystem>(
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
    let open_cursor = |input: &Section<F>| pool.open(input.clone(), Selection::ALL);
    let mut cursors = task.inputs.iter().map(open_cursor).collect::<Result<Vec<_>>>()?;
    let flow = merge_cursors(header.slot, &mut cursors, Selection::ALL, is_complete, output)?;
    assert!(flow.is_continue(), "compaction is never cancelled");
    cursors.into_iter().for_each(|cursor| pool.release(cursor));
    output.writer.finish_section(header);
    Ok(())
}

struct RunOutput<'a, F: FileSystem> {
    writer: RunWriter<F>,
    pace: &'a mut dyn FnMut(usize),
}

impl<F: FileSystem> MergeOutput for RunOutput<'_, F> {
    #[inline]
    fn add_effect(&mut self, effect: Effect<'_>) {
        self.writer.add_effect(effect);
    }

    #[inline]
    fn drain(&mut self) -> Result<ControlFlow<()>> {
        self.writer.write_pending(self.pace).map(ControlFlow::Continue)
    }
}
