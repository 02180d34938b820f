//! Chooses the next compaction step.
//!
//! Files span slots, so a file is freed only when all its sections are rewritten. Work therefore
//! sweeps over the slots in order, one output file at a time, which frees the files of the previous
//! sweep as it passes them. [`Workspace`] keeps it within the free space.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use tercet_log::Slot;

use super::folding::FoldPlanner;
use super::garbage::GarbageEstimator;
use super::workspace::Workspace;
use crate::config::EngineConfig;
use crate::fs::FileSystem;
use crate::run::{CHECKPOINT_LEVEL, Run, Section, get_min_large_key_bytes};

/// Files much smaller than a step are combined once there are this many.
const MAX_SMALL_FILE_COUNT: usize = 64;
/// The least budget of a busy node, in memtables. Without it, a small data set would be rewritten
/// after every flush.
const MIN_BUSY_BUDGET_MEMTABLE_COUNT: u64 = 4;
/// Multiples of `merge_fan_in`. Only a section with updates can add a read to a fetch, so a level
/// may have far more of the others. Unless a checkpoint is near, the first multiple of the former
/// is merged.
const UPDATE_LIMITS: SectionLimits = SectionLimits { long: 4, max: 6 };
const TOTAL_LIMITS: SectionLimits = SectionLimits { long: 7, max: 8 };
/// The sweep for space skips a slot whose garbage is below this fraction of its own budget.
const MIN_GARBAGE_DIVISOR: u64 = 4;
/// Files are sparse if their dead sections exceed this fraction of the live ones.
const SPARSE_FILES_DIVISOR: u64 = 16;
/// An estimate is trusted if this percentage of it was garbage.
const MIN_ACCURACY_PERCENT: u64 = 50;
/// Merges have priority, but under overload they would leave no time to free space.
const MAX_CONSECUTIVE_MERGE_COUNT: u64 = 3;
/// A probe has this share of a step's input. An idle node makes one after each flush, and a busy one
/// after this many.
const PROBE_STEP_DIVISOR: u64 = 8;
const BUSY_FLUSHES_PER_PROBE: u64 = 64;

/// Numbers of a slot's sections of one level.
struct SectionLimits {
    /// The slot is merged, or checkpointed before the node exceeds its budget.
    long: usize,
    /// The merge stops waiting for that checkpoint.
    max: usize,
}

#[derive(PartialEq)]
enum GroupAction {
    Keep,
    MergeSlot,
    MergeLevel,
    Checkpoint,
}

/// Why slots are checkpointed.
#[derive(Clone, Copy, PartialEq)]
enum Sweep {
    None,
    /// Only slots with garbage are worth it.
    ForSpace,
    AllSlots,
}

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

    fn merge_sections(group: &[Section<F>]) -> Self {
        Self::new(group, group[0].level.saturating_add(1).min(CHECKPOINT_LEVEL - 1))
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
    /// The step may free little, so [`Planner::record_sample`] decides whether it runs.
    pub needs_sample: bool,
    /// Dead sections and garbage, relative to the budget.
    pub backlog_percent: u64,
}

/// Each slot's sections, in slot order. No element is empty.
pub type Slots<F> = [Vec<Section<F>>];

impl<F: FileSystem> Step<F> {
    fn new(tasks: Vec<Task<F>>, backlog_percent: u64) -> Self {
        Self { tasks, is_checkpoint: false, needs_sample: false, backlog_percent }
    }

    pub fn get_checkpointed_slots(&self) -> Vec<&[Section<F>]> {
        self.tasks.iter().filter(|task| task.is_checkpoint()).map(|task| &task.inputs[..]).collect()
    }
}

struct SpaceUsage {
    section_bytes: u64,
    garbage_bytes: u64,
    dead_bytes: u64,
    budget_bytes: u64,
    is_over_budget: bool,
    /// A checkpoint has at most a small filter.
    has_excess_filters: bool,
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
        garbage: &GarbageEstimator,
    ) -> Self {
        let mut runs = BTreeMap::new();
        let (mut section_bytes, mut garbage_bytes, mut tail_bytes) = (0, 0, [0; 256]);
        let mut filter_bytes = 0;
        for sections in slots {
            runs.extend(sections.iter().map(|section| (section.run.id, &section.run)));
            section_bytes += sum_disk_bytes(sections);
            if can_checkpoint(sections, config) {
                garbage_bytes += garbage.estimate_bytes(sections);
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
                || dead_bytes + garbage_bytes > budget_bytes,
            has_excess_filters: filter_bytes > config.filter_budget_bytes.max(section_bytes / 100),
            is_disk_full: policy == SpacePolicy::ReclaimAll,
            small_file_count: runs.values().filter(|run| is_small(run, config)).count(),
            tail_bytes,
        }
    }
}

/// Returns the allowed size of dead sections and garbage.
fn compute_budget(live_bytes: u64, config: &EngineConfig, policy: SpacePolicy) -> u64 {
    let memtable_count =
        if policy == SpacePolicy::Busy { MIN_BUSY_BUDGET_MEMTABLE_COUNT } else { 0 };
    (live_bytes.saturating_mul(config.max_space_overhead_percent) / 100)
        .max(config.memtable_bytes.saturating_mul(memtable_count))
}

/// Whether `garbage_bytes` of the slot with `sections` are more than its share of the budget.
fn exceeds_budget<F: FileSystem>(
    garbage_bytes: u64,
    sections: &[Section<F>],
    config: &EngineConfig,
) -> bool {
    let live_bytes = sum_disk_bytes(sections).saturating_sub(garbage_bytes);
    garbage_bytes > compute_budget(live_bytes, config, SpacePolicy::Idle)
}

#[derive(Default)]
pub struct Planner {
    /// The next slot of each level's merge sweep, while one is in progress.
    merge_cursors: BTreeMap<u8, Slot>,
    checkpoint_cursor: Slot,
    garbage: GarbageEstimator,
    folds: FoldPlanner,
    was_last_step_fold: bool,
    consecutive_merge_count: u64,
    /// The share of its estimated garbage that the last checkpoint step freed, or its sample found.
    /// This is near 0 during a bulk load.
    freed_garbage_percent: u64,
    /// See [`Self::schedule_probe`] and [`Self::plan_probe`].
    next_probe_attempt: u64,
    /// A large slot that is probed in vain counts as this many further probes.
    excess_probe_count: u64,
    needs_probe: bool,
    /// The input of the running step, if it is a probe.
    probe_bytes: u64,
    /// The size of the data without garbage, as of the last plan.
    pub live_bytes: u64,
    /// Dead sections took much space at the last plan.
    pub has_sparse_files: bool,
    /// A sweep has started since the disk became full.
    is_reclaiming_all: bool,
}

impl Planner {
    /// `attempt_count` counts the flushes that were due, even if they had nothing to write.
    pub fn schedule_probe(&mut self, attempt_count: u64, policy: SpacePolicy) {
        let interval = if policy == SpacePolicy::Busy { BUSY_FLUSHES_PER_PROBE } else { 1 };
        let delay = interval * (1 + self.excess_probe_count) - 1;
        if attempt_count >= self.next_probe_attempt + delay {
            (self.next_probe_attempt, self.needs_probe) = (attempt_count + 1, true);
            self.excess_probe_count = 0;
        }
    }

    pub fn plan_step<F: FileSystem>(
        &mut self,
        slots: &Slots<F>,
        config: &EngineConfig,
        policy: SpacePolicy,
        workspace: &Workspace,
    ) -> Option<Step<F>> {
        self.garbage.prune_corrections(slots);
        let usage = SpaceUsage::measure(slots, config, policy, &self.garbage);
        let garbage_bytes = usage.garbage_bytes * self.freed_garbage_percent / 100;
        self.live_bytes = usage.section_bytes - garbage_bytes;
        // One flush can exceed the budget before any step starts.
        let backlog_bytes =
            (usage.dead_bytes + garbage_bytes).saturating_sub(config.memtable_bytes);
        let backlog_percent =
            backlog_bytes * 100 / compute_budget(self.live_bytes, config, SpacePolicy::Busy);
        self.has_sparse_files = usage.dead_bytes > usage.section_bytes / SPARSE_FILES_DIVISOR;
        // A sweep takes more space until it ends. What snapshots or removals have left is freed sooner.
        let prefers_copies = usage.is_disk_full && !self.is_reclaiming_all && self.has_sparse_files;
        if (prefers_copies || !workspace.has_room_for_sweep())
            && let Some(tasks) = workspace.plan_copies(slots)
        {
            self.is_reclaiming_all &= usage.is_disk_full;
            return Some(Step::new(tasks, backlog_percent));
        }
        self.is_reclaiming_all = usage.is_disk_full;
        // Folds alternate with other work, and a full disk has no room for second copies.
        let can_fold = policy != SpacePolicy::ReclaimAll;
        let plan_folds = |planner: &mut Self| {
            let tasks = if can_fold { planner.plan_folds(slots, config) } else { Vec::new() };
            planner.was_last_step_fold = !tasks.is_empty();
            planner.was_last_step_fold.then_some(Step::new(tasks, backlog_percent))
        };
        if !std::mem::take(&mut self.was_last_step_fold)
            && let Some(step) = plan_folds(self)
        {
            return Some(step);
        }
        let needs_checkpoint = self.start_merges(slots, config, &usage);
        let sweep = if usage.is_disk_full || usage.has_excess_filters {
            Sweep::AllSlots
        } else if needs_checkpoint || usage.is_over_budget {
            Sweep::ForSpace
        } else {
            Sweep::None
        };
        let mut tasks = None;
        // If unmerged garbage exceeds the live data, a checkpoint costs little more than a merge.
        let is_mostly_garbage = garbage_bytes.min(usage.tail_bytes[0]) > self.live_bytes;
        if is_mostly_garbage
            || usage.is_disk_full
            || self.consecutive_merge_count >= MAX_CONSECUTIVE_MERGE_COUNT
        {
            tasks = self.plan_checkpoint(slots, config, &usage, sweep);
        }
        let tasks = tasks
            .or_else(|| self.plan_merge(slots, config))
            .or_else(|| self.plan_slot_merges(slots, config, &usage))
            .or_else(|| self.plan_checkpoint(slots, config, &usage, sweep))
            .or_else(|| self.plan_probe(slots, config));
        let Some(tasks) = tasks else { return plan_folds(self) };
        let is_checkpoint = tasks.iter().any(Task::is_checkpoint);
        self.consecutive_merge_count =
            if is_checkpoint { 0 } else { self.consecutive_merge_count + 1 };
        let needs_sample = is_checkpoint
            && sweep == Sweep::ForSpace
            && self.probe_bytes == 0
            && self.freed_garbage_percent < MIN_ACCURACY_PERCENT;
        Some(Step { tasks, is_checkpoint, needs_sample, backlog_percent })
    }

    /// Returns whether to checkpoint `slots`, of whose bytes a sample found `garbage_share` to be
    /// garbage. If not, their estimates fall by at least half.
    pub fn record_sample<F: FileSystem>(
        &mut self,
        slots: &[&[Section<F>]],
        garbage_share: f64,
    ) -> bool {
        let scale =
            |sections: &[Section<F>]| (sum_disk_bytes(sections) as f64 * garbage_share) as u64;
        self.record_garbage(slots, slots.iter().copied().map(scale).sum());
        let is_accurate = self.freed_garbage_percent >= MIN_ACCURACY_PERCENT;
        for sections in slots.iter().filter(|_| !is_accurate) {
            self.garbage.correct_estimate(sections, scale(sections));
        }
        is_accurate
    }

    /// Returns the estimate.
    fn record_garbage<F: FileSystem>(&mut self, slots: &[&[Section<F>]], actual_bytes: u64) -> u64 {
        let estimated_bytes =
            slots.iter().map(|sections| self.garbage.estimate_bytes(sections)).sum();
        self.freed_garbage_percent = (actual_bytes * 100)
            .checked_div(estimated_bytes)
            .map_or(100, |percent| percent.min(100));
        estimated_bytes
    }

    /// Compares the estimate of a checkpoint step's garbage with its result.
    pub fn record_checkpoint<F: FileSystem>(
        &mut self,
        step: &Step<F>,
        output_bytes: u64,
        config: &EngineConfig,
    ) {
        let input_bytes: u64 = step.tasks.iter().map(|task| sum_disk_bytes(&task.inputs)).sum();
        let freed_bytes = input_bytes.saturating_sub(output_bytes);
        let estimated_bytes = self.record_garbage(&step.get_checkpointed_slots(), freed_bytes);
        let probe_bytes = std::mem::take(&mut self.probe_bytes);
        // Garbage that the estimate includes can wait for the budget, which halves the rewriting.
        let margin_bytes = if probe_bytes > 0 { estimated_bytes / 4 } else { estimated_bytes };
        self.needs_probe |= freed_bytes > estimated_bytes + margin_bytes
            && freed_bytes > compute_budget(output_bytes, config, SpacePolicy::Idle) / 2;
        if !self.needs_probe {
            self.excess_probe_count +=
                probe_bytes * PROBE_STEP_DIVISOR / config.compaction_step_bytes / 2;
        }
    }

    /// Checkpoints a few slots whose garbage may be far above its estimate, because their deleted
    /// keys were larger than the others. Probes continue while they free more than estimated.
    fn plan_probe<F: FileSystem>(
        &mut self,
        slots: &Slots<F>,
        config: &EngineConfig,
    ) -> Option<Vec<Task<F>>> {
        std::mem::take(&mut self.needs_probe).then_some(())?;
        let compaction_step_bytes = config.compaction_step_bytes / PROBE_STEP_DIVISOR;
        let config = &EngineConfig { compaction_step_bytes, ..*config };
        let tasks = continue_sweep(&mut self.checkpoint_cursor, slots, config, |sections| {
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

    /// Starts to merge a level in all slots, which frees its files, once any slot is due. But a few
    /// slots with updates do not take along a level that is mostly without. Returns whether a
    /// checkpoint must start now.
    fn start_merges<F: FileSystem>(
        &mut self,
        slots: &Slots<F>,
        config: &EngineConfig,
        usage: &SpaceUsage,
    ) -> bool {
        let (mut needs_checkpoint, mut due_levels) = (false, BTreeSet::new());
        // By level, the size of the groups that have no updates and are not due.
        let mut unneeded_bytes = [0; 256];
        for sections in slots {
            for group in group_by_level(sections) {
                let level = group[0].level;
                match self.choose_action(group, sections, config, usage) {
                    GroupAction::Checkpoint => needs_checkpoint = true,
                    GroupAction::MergeSlot => _ = due_levels.insert(level),
                    GroupAction::MergeLevel => _ = self.merge_cursors.entry(level).or_insert(0),
                    GroupAction::Keep if group.iter().any(Section::has_updates) => {}
                    GroupAction::Keep => {
                        unneeded_bytes[usize::from(level)] += sum_disk_bytes(group)
                    }
                }
            }
        }
        for level in due_levels {
            if unneeded_bytes[usize::from(level)] <= usage.tail_bytes[usize::from(level)] / 2 {
                self.merge_cursors.entry(level).or_insert(0);
            }
        }
        needs_checkpoint
    }

    /// Decides on `group`, which is one level of a slot's `sections`.
    fn choose_action<F: FileSystem>(
        &self,
        group: &[Section<F>],
        sections: &[Section<F>],
        config: &EngineConfig,
        usage: &SpaceUsage,
    ) -> GroupAction {
        if group.len() < config.merge_fan_in {
            return GroupAction::Keep;
        }
        let level_bytes = usage.tail_bytes[usize::from(group[0].level)];
        // Merging so little saves files, and costs next to nothing.
        let is_small = level_bytes <= config.memtable_bytes;
        let update_factor =
            group.iter().filter(|section| is_small || section.has_updates()).count()
                / config.merge_fan_in;
        let total_factor = group.len() / config.merge_fan_in;
        let is_long = update_factor >= UPDATE_LIMITS.long || total_factor >= TOTAL_LIMITS.long;
        let can_wait = update_factor < UPDATE_LIMITS.max
            && total_factor < TOTAL_LIMITS.max
            && can_checkpoint(sections, config);
        let scale = |garbage_bytes| garbage_bytes * self.freed_garbage_percent / 100;
        let is_checkpoint_near =
            level_bytes.min(scale(usage.garbage_bytes)) > usage.budget_bytes / 5 * 2;
        if !is_long && (update_factor == 0 || can_wait && is_checkpoint_near) {
            GroupAction::Keep
        } else if is_long
            && can_wait
            && exceeds_budget(
                sum_disk_bytes(group).min(scale(self.garbage.estimate_bytes(sections))),
                sections,
                config,
            )
        {
            // With a smaller group or less garbage, this would write more than a merge and a later checkpoint.
            GroupAction::Checkpoint
        } else if is_small || total_factor >= TOTAL_LIMITS.long {
            GroupAction::MergeLevel
        } else {
            GroupAction::MergeSlot
        }
    }

    /// Merges the groups that are due, for which [`Self::start_merges`] has started no sweep.
    fn plan_slot_merges<F: FileSystem>(
        &self,
        slots: &Slots<F>,
        config: &EngineConfig,
        usage: &SpaceUsage,
    ) -> Option<Vec<Task<F>>> {
        let (tasks, _) = collect_tasks(slots, 0, config, |sections| {
            let is_due = |group: &&[Section<F>]| {
                self.choose_action(group, sections, config, usage) == GroupAction::MergeSlot
            };
            group_by_level(sections).filter(is_due).map(Task::merge_sections).collect()
        });
        (!tasks.is_empty()).then_some(tasks)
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
            let (tasks, next_cursor) = collect_tasks(slots, cursor, config, |sections| {
                let groups = group_by_level(sections).filter(|group| group[0].level == level);
                groups.map(Task::merge_sections).collect()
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
        sweep: Sweep,
    ) -> Option<Vec<Task<F>>> {
        let needs_copy = |Section { run, .. }: &&Section<F>| {
            run.needs_rewrite.load(Ordering::Relaxed)
                || (usage.small_file_count > MAX_SMALL_FILE_COUNT && is_small(run, config))
                || (usage.is_disk_full && run.get_dead_bytes() > 0)
                || (sweep != Sweep::None && run.get_dead_bytes() > run.file_length / 4)
        };
        let has_garbage = |sections: &[Section<F>]| {
            exceeds_budget(
                self.garbage.estimate_bytes(sections) * MIN_GARBAGE_DIVISOR,
                sections,
                config,
            )
        };
        let plan_slot = |sections: &[Section<F>]| {
            let is_due =
                sweep == Sweep::AllSlots || sweep == Sweep::ForSpace && has_garbage(sections);
            if is_due && can_checkpoint(sections, config) {
                return vec![Task::new(sections, CHECKPOINT_LEVEL)];
            }
            sections.iter().filter(needs_copy).map(Task::copy_section).collect()
        };
        continue_sweep(&mut self.checkpoint_cursor, slots, config, plan_slot)
    }
}

fn continue_sweep<F: FileSystem>(
    sweep_cursor: &mut Slot,
    slots: &Slots<F>,
    config: &EngineConfig,
    plan_slot: impl Fn(&[Section<F>]) -> Vec<Task<F>>,
) -> Option<Vec<Task<F>>> {
    for cursor in [*sweep_cursor, 0] {
        let (tasks, next_cursor) = collect_tasks(slots, cursor, config, &plan_slot);
        if !tasks.is_empty() {
            *sweep_cursor = next_cursor.unwrap_or(0);
            return Some(tasks);
        }
    }
    None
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
