//! Chooses the next compaction step.
//!
//! Files span slots, so a file is freed only when all its sections are rewritten. Work therefore
//! sweeps over the slots in order, one output file at a time, which frees the files of the previous
//! sweep as it passes them. [`Workspace`] keeps it within the free space.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use tercet_log::Slot;

use super::folding::FoldPlanner;
use super::workspace::Workspace;
use crate::config::EngineConfig;
use crate::fs::FileSystem;
use crate::run::{CHECKPOINT_LEVEL, Run, Section, get_min_large_key_bytes};

/// Files much smaller than a step are combined once there are this many.
const MAX_SMALL_FILE_COUNT: usize = 64;
/// The least budget of a busy node, in memtables. Without it, a small data set would be rewritten
/// after every flush.
const MIN_BUSY_BUDGET_MEMTABLE_COUNT: u64 = 4;
/// With this multiple of `merge_fan_in` sections of one level, a slot stops waiting for the budget
/// to start a checkpoint, and with the next multiple it stops waiting for that checkpoint.
const EARLY_CHECKPOINT_FAN_IN_FACTOR: usize = 4;
const MAX_FAN_IN_FACTOR: usize = 6;
/// Merges have priority, but under overload they would leave no time to free space.
const MAX_CONSECUTIVE_MERGE_COUNT: u64 = 3;
/// A probe has this share of a step's input. An idle node makes one after each flush, and a busy one
/// after this many.
const PROBE_STEP_DIVISOR: u64 = 8;
const BUSY_FLUSHES_PER_PROBE: u64 = 64;

#[derive(Clone, Copy, PartialEq)]
pub enum SpacePolicy {
    Idle,
    Busy,
    ReclaimAll,
}

/// Rewrites consecutive sections of one slot as one section.
pub struct Task<F: FileSystem> {
    pub inputs: Vec<Section<F>>,
    pub output_level: u8,
    /// If there are any, only the newest input is rewritten, with the whole values of these keys.
    pub folded_hashes: Vec<u64>,
}

impl<F: FileSystem> Task<F> {
    fn new(inputs: &[Section<F>], output_level: u8) -> Self {
        Self { inputs: inputs.to_vec(), output_level, folded_hashes: Vec::new() }
    }

    pub fn copy_section(section: &Section<F>) -> Self {
        Self::new(std::slice::from_ref(section), section.level)
    }

    fn is_checkpoint(&self) -> bool {
        self.output_level == CHECKPOINT_LEVEL && !get_tail(&self.inputs).is_empty()
    }
}

pub struct Step<F: FileSystem> {
    pub tasks: Vec<Task<F>>,
    pub is_checkpoint: bool,
    /// Dead sections and garbage, relative to the budget.
    pub backlog_percent: u64,
}

/// Each slot's sections, in slot order. No element is empty.
pub type Slots<F> = [Vec<Section<F>>];

struct SpaceUsage {
    section_bytes: u64,
    garbage_bytes: u64,
    dead_bytes: u64,
    budget_bytes: u64,
    is_over_budget: bool,
    is_disk_full: bool,
    small_file_count: usize,
    /// By level, the size of the sections of the slots that can be checkpointed.
    tail_bytes: [u64; 256],
}

impl SpaceUsage {
    fn measure<F: FileSystem>(
        slots: &Slots<F>,
        config: &EngineConfig,
        policy: SpacePolicy,
    ) -> Self {
        let mut runs = BTreeMap::new();
        let (mut section_bytes, mut garbage_bytes, mut tail_bytes) = (0, 0, [0; 256]);
        let mut filter_bytes = 0;
        for sections in slots {
            runs.extend(sections.iter().map(|section| (section.run.id, &section.run)));
            section_bytes += sum_disk_bytes(sections);
            if can_checkpoint(sections, config) {
                garbage_bytes += estimate_garbage_bytes(sections);
                for section in get_tail(sections) {
                    filter_bytes += section.contents().filter.len() as u64;
                    tail_bytes[usize::from(section.level)] += section.contents().get_disk_bytes();
                }
            }
        }
        let dead_bytes: u64 = runs.values().map(|run| run.get_dead_bytes()).sum();
        let budget_bytes = compute_budget(section_bytes - garbage_bytes, config, policy);
        Self {
            section_bytes,
            garbage_bytes,
            dead_bytes,
            budget_bytes,
            is_over_budget: policy == SpacePolicy::ReclaimAll
                || dead_bytes + garbage_bytes > budget_bytes
                // A checkpoint has no filter.
                || filter_bytes > config.filter_budget_bytes.max(section_bytes / 100),
            is_disk_full: policy == SpacePolicy::ReclaimAll,
            small_file_count: runs.values().filter(|run| is_small(run, config)).count(),
            tail_bytes,
        }
    }

    /// Whether `level` is so large that a merge of it would be rewritten by a checkpoint soon.
    fn is_checkpoint_near(&self, level: u8) -> bool {
        self.tail_bytes[usize::from(level)] > self.budget_bytes / 5 * 2
    }
}

/// Returns the allowed size of dead sections and garbage.
fn compute_budget(live_bytes: u64, config: &EngineConfig, policy: SpacePolicy) -> u64 {
    let memtable_count =
        if policy == SpacePolicy::Busy { MIN_BUSY_BUDGET_MEMTABLE_COUNT } else { 0 };
    (live_bytes.saturating_mul(config.max_space_overhead_percent) / 100)
        .max(config.memtable_bytes.saturating_mul(memtable_count))
}

#[derive(Default)]
pub struct Planner {
    /// The next slot of each level's merge sweep, while one is in progress.
    merge_cursors: BTreeMap<u8, Slot>,
    checkpoint_cursor: Slot,
    folds: FoldPlanner,
    was_last_step_fold: bool,
    consecutive_merge_count: u64,
    /// The share of its estimated garbage that the last checkpoint step freed. The estimate takes
    /// every new key for an overwrite, so this is near 0 during a bulk load.
    freed_garbage_percent: u64,
    /// See [`Self::schedule_probe`] and [`Self::plan_probe`].
    next_probe_attempt: u64,
    needs_probe: bool,
    /// The input of the running step, if it is a probe.
    probe_bytes: u64,
    /// The size of the data without garbage, as of the last plan.
    pub live_bytes: u64,
}

impl Planner {
    /// `attempt_count` counts the flushes that were due, even if they had nothing to write.
    pub fn schedule_probe(&mut self, attempt_count: u64, policy: SpacePolicy) {
        let delay = if policy == SpacePolicy::Busy { BUSY_FLUSHES_PER_PROBE } else { 0 };
        if attempt_count >= self.next_probe_attempt + delay {
            (self.next_probe_attempt, self.needs_probe) = (attempt_count + 1, true);
        }
    }

    pub fn plan_step<F: FileSystem>(
        &mut self,
        slots: &Slots<F>,
        config: &EngineConfig,
        policy: SpacePolicy,
        workspace: &Workspace,
    ) -> Option<Step<F>> {
        let usage = SpaceUsage::measure(slots, config, policy);
        let garbage_bytes = usage.garbage_bytes * self.freed_garbage_percent / 100;
        self.live_bytes = usage.section_bytes - garbage_bytes;
        // One flush can exceed the budget before any step starts.
        let backlog_bytes =
            (usage.dead_bytes + garbage_bytes).saturating_sub(config.memtable_bytes);
        let backlog_percent =
            backlog_bytes * 100 / compute_budget(self.live_bytes, config, SpacePolicy::Busy);
        if let Some(tasks) = workspace.plan_copies(slots) {
            return Some(Step { tasks, is_checkpoint: false, backlog_percent });
        }
        // Folds alternate with other work, and a full disk has no room for second copies.
        let can_fold = policy != SpacePolicy::ReclaimAll;
        let plan_folds = |planner: &mut Self| {
            let tasks = if can_fold { planner.plan_folds(slots, config) } else { Vec::new() };
            planner.was_last_step_fold = !tasks.is_empty();
            planner.was_last_step_fold.then_some(Step {
                tasks,
                is_checkpoint: false,
                backlog_percent,
            })
        };
        if !std::mem::take(&mut self.was_last_step_fold)
            && let Some(step) = plan_folds(self)
        {
            return Some(step);
        }
        let needs_checkpoint = self.start_merges(slots, config, &usage) || usage.is_over_budget;
        let mut tasks = None;
        // If unmerged garbage exceeds the live data, a checkpoint costs little more than a merge.
        let is_mostly_garbage = garbage_bytes.min(usage.tail_bytes[0]) > self.live_bytes;
        if is_mostly_garbage
            || usage.is_disk_full
            || self.consecutive_merge_count >= MAX_CONSECUTIVE_MERGE_COUNT
        {
            tasks = self.plan_checkpoint(slots, config, &usage, needs_checkpoint);
        }
        let tasks = tasks
            .or_else(|| self.plan_merge(slots, config))
            .or_else(|| self.plan_checkpoint(slots, config, &usage, needs_checkpoint))
            .or_else(|| self.plan_probe(slots, config));
        let Some(tasks) = tasks else { return plan_folds(self) };
        let is_checkpoint = tasks.iter().any(Task::is_checkpoint);
        self.consecutive_merge_count =
            if is_checkpoint { 0 } else { self.consecutive_merge_count + 1 };
        Some(Step { tasks, is_checkpoint, backlog_percent })
    }

    /// Compares the estimate of a checkpoint step's garbage with its result.
    pub fn record_checkpoint<F: FileSystem>(
        &mut self,
        tasks: &[Task<F>],
        output_bytes: u64,
        config: &EngineConfig,
    ) {
        let input_bytes: u64 = tasks.iter().map(|task| sum_disk_bytes(&task.inputs)).sum();
        let checkpoints = tasks.iter().filter(|task| task.is_checkpoint());
        let estimated_bytes: u64 =
            checkpoints.map(|task| estimate_garbage_bytes(&task.inputs)).sum();
        let freed_bytes = input_bytes.saturating_sub(output_bytes);
        self.freed_garbage_percent = (freed_bytes * 100 / estimated_bytes).min(100);
        let probe_bytes = std::mem::take(&mut self.probe_bytes);
        self.needs_probe |= (probe_bytes > 0 || freed_bytes > 2 * estimated_bytes)
            && freed_bytes > compute_budget(output_bytes, config, SpacePolicy::Idle) / 2;
        // A large slot that is probed in vain counts as several probes.
        if !self.needs_probe {
            self.next_probe_attempt +=
                probe_bytes * PROBE_STEP_DIVISOR / config.compaction_step_bytes / 2;
        }
    }

    /// Checkpoints a few slots whose garbage may be far above its estimate, because their deleted
    /// keys were larger than the others. Probes continue for as long as they free much.
    fn plan_probe<F: FileSystem>(
        &mut self,
        slots: &Slots<F>,
        config: &EngineConfig,
    ) -> Option<Vec<Task<F>>> {
        std::mem::take(&mut self.needs_probe).then_some(())?;
        let compaction_step_bytes = config.compaction_step_bytes / PROBE_STEP_DIVISOR;
        let config = &EngineConfig { compaction_step_bytes, ..*config };
        let tasks = self.continue_sweep(slots, config, |sections| {
            let slot_bytes = sum_disk_bytes(sections);
            let replacement_count: u64 =
                sections[1..].iter().map(|section| section.contents().replacement_count).sum();
            let max_garbage_bytes =
                slot_bytes.min(replacement_count * get_min_large_key_bytes(config.block_bytes));
            let is_suspect = can_checkpoint(sections, config)
                && max_garbage_bytes > compute_budget(slot_bytes, config, SpacePolicy::Idle) / 2;
            Vec::from_iter(is_suspect.then(|| Task::new(sections, CHECKPOINT_LEVEL)))
        })?;
        self.probe_bytes = tasks.iter().map(|task| sum_disk_bytes(&task.inputs)).sum();
        Some(tasks)
    }

    /// Starts to merge a level in all slots once any slot has `merge_fan_in` sections of it, unless
    /// a checkpoint is near. Returns whether that checkpoint must start now.
    fn start_merges<F: FileSystem>(
        &mut self,
        slots: &Slots<F>,
        config: &EngineConfig,
        usage: &SpaceUsage,
    ) -> bool {
        let mut needs_checkpoint = false;
        for sections in slots {
            for group in group_by_level(sections).filter(|group| group.len() >= config.merge_fan_in)
            {
                let (level, factor) = (group[0].level, group.len() / config.merge_fan_in);
                if factor < MAX_FAN_IN_FACTOR
                    && usage.is_checkpoint_near(level)
                    && can_checkpoint(sections, config)
                {
                    needs_checkpoint |= factor >= EARLY_CHECKPOINT_FAN_IN_FACTOR;
                } else {
                    self.merge_cursors.entry(level).or_insert(0);
                }
            }
        }
        needs_checkpoint
    }

    fn plan_folds<F: FileSystem>(
        &mut self,
        slots: &Slots<F>,
        config: &EngineConfig,
    ) -> Vec<Task<F>> {
        self.folds.prune_keys(slots);
        let (mut tasks, mut input_bytes) = (Vec::new(), 0);
        for sections in slots {
            let (folded_hashes, key_bytes) = self.folds.select_keys(sections, config);
            if folded_hashes.is_empty() {
                continue;
            }
            let slot_bytes: u64 =
                sections.iter().map(|section| section.contents().uncompressed_bytes).sum();
            // A checkpoint also frees the history, and here costs little more.
            tasks.push(if 2 * key_bytes > slot_bytes && can_checkpoint(sections, config) {
                Task::new(sections, CHECKPOINT_LEVEL)
            } else {
                Task { folded_hashes, ..Task::new(sections, sections[sections.len() - 1].level) }
            });
            input_bytes += key_bytes;
            if input_bytes >= config.compaction_step_bytes {
                break;
            }
        }
        tasks
    }

    fn plan_merge<F: FileSystem>(
        &mut self,
        slots: &Slots<F>,
        config: &EngineConfig,
    ) -> Option<Vec<Task<F>>> {
        while let Some((level, cursor)) = self.merge_cursors.pop_first() {
            let output_level = level.saturating_add(1).min(CHECKPOINT_LEVEL - 1);
            let (tasks, next_cursor) = collect_tasks(slots, cursor, config, |sections| {
                let groups = group_by_level(sections).filter(|group| group[0].level == level);
                groups.map(|group| Task::new(group, output_level)).collect()
            });
            self.merge_cursors.extend(next_cursor.map(|cursor| (level, cursor)));
            if !tasks.is_empty() {
                return Some(tasks);
            }
        }
        None
    }

    /// Checkpoints slots while space exceeds the budget. The same sweep copies the remaining
    /// sections out of files that are sparse, small or damaged.
    fn plan_checkpoint<F: FileSystem>(
        &mut self,
        slots: &Slots<F>,
        config: &EngineConfig,
        usage: &SpaceUsage,
        needs_checkpoint: bool,
    ) -> Option<Vec<Task<F>>> {
        let needs_copy = |Section { run, .. }: &&Section<F>| {
            run.needs_rewrite.load(Ordering::Relaxed)
                || (usage.small_file_count > MAX_SMALL_FILE_COUNT && is_small(run, config))
                || (usage.is_disk_full && run.get_dead_bytes() > 0)
                || (usage.is_over_budget && run.get_dead_bytes() > run.file_length / 4)
        };
        let plan_slot = |sections: &[Section<F>]| {
            if needs_checkpoint && can_checkpoint(sections, config) {
                return vec![Task::new(sections, CHECKPOINT_LEVEL)];
            }
            sections.iter().filter(needs_copy).map(Task::copy_section).collect()
        };
        self.continue_sweep(slots, config, plan_slot)
    }

    fn continue_sweep<F: FileSystem>(
        &mut self,
        slots: &Slots<F>,
        config: &EngineConfig,
        plan_slot: impl Fn(&[Section<F>]) -> Vec<Task<F>>,
    ) -> Option<Vec<Task<F>>> {
        for cursor in [self.checkpoint_cursor, 0] {
            let (tasks, next_cursor) = collect_tasks(slots, cursor, config, &plan_slot);
            if !tasks.is_empty() {
                self.checkpoint_cursor = next_cursor.unwrap_or(0);
                return Some(tasks);
            }
        }
        None
    }
}

/// Plans slots from `cursor` on until the step is full. Also returns the next slot that has work.
fn collect_tasks<F: FileSystem>(
    slots: &Slots<F>,
    cursor: Slot,
    config: &EngineConfig,
    plan_slot: impl Fn(&[Section<F>]) -> Vec<Task<F>>,
) -> (Vec<Task<F>>, Option<Slot>) {
    let mut tasks = Vec::new();
    let mut input_bytes = 0;
    for sections in slots.iter().filter(|sections| sections[0].slot >= cursor) {
        let slot_tasks = plan_slot(sections);
        input_bytes += slot_tasks.iter().map(|task| sum_disk_bytes(&task.inputs)).sum::<u64>();
        if input_bytes > config.compaction_step_bytes && !tasks.is_empty() && !slot_tasks.is_empty()
        {
            return (tasks, Some(sections[0].slot));
        }
        tasks.extend(slot_tasks);
    }
    (tasks, None)
}

fn is_small<F: FileSystem>(run: &Run<F>, config: &EngineConfig) -> bool {
    run.file_length < config.compaction_step_bytes / 16
}

fn group_by_level<F: FileSystem>(sections: &[Section<F>]) -> impl Iterator<Item = &[Section<F>]> {
    sections.chunk_by(|a, b| a.level == b.level)
}

pub fn sum_disk_bytes<F: FileSystem>(sections: &[Section<F>]) -> u64 {
    sections.iter().map(|section| section.contents().get_disk_bytes()).sum()
}

/// The sections after the slot's checkpoint.
fn get_tail<F: FileSystem>(sections: &[Section<F>]) -> &[Section<F>] {
    &sections[usize::from(sections[0].level == CHECKPOINT_LEVEL)..]
}

fn can_checkpoint<F: FileSystem>(sections: &[Section<F>], config: &EngineConfig) -> bool {
    let log_bytes: u64 = get_tail(sections).iter().map(|section| section.log_bytes).sum();
    log_bytes >= config.checkpoint_min_tail_bytes.max(1)
}

/// Estimates what a checkpoint would free. A tail is assumed to supersede its own size. A delete is
/// smaller than its target, so each replacement also counts as one of the oldest section's keys.
fn estimate_garbage_bytes<F: FileSystem>(sections: &[Section<F>]) -> u64 {
    let oldest = sections[0].contents();
    let large_key_bytes: u64 = oldest.large_keys.iter().map(|key| key.byte_count).sum();
    let mean_key_bytes = oldest
        .estimate_compressed_bytes(oldest.uncompressed_bytes - large_key_bytes)
        / oldest.key_count.max(1);
    let superseded_bytes = sections[1..].iter().map(|section| {
        section.contents().replacement_count * mean_key_bytes + section.superseded_large_key_bytes
    });
    superseded_bytes
        .sum::<u64>()
        .clamp(sum_disk_bytes(get_tail(sections)), sum_disk_bytes(sections))
}
