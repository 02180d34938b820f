//! Keeps compaction within the free space.
//!
//! A sweep frees a file only after its last slot, and each level has files that span many slots. So
//! the sections that it has rewritten can take far more space than one step. When little is left,
//! the sweep takes small steps, and in between the live sections are copied out of the files that
//! then free the most.

use std::collections::{BTreeMap, BTreeSet};

use super::planner::{Slots, Task, sum_disk_bytes};
use crate::config::EngineConfig;
use crate::fs::{FileSystem, PAGE_SIZE};
use crate::run::Section;
use crate::space::FreeSpace;

/// With little space, a step has this share of its normal input.
const SMALL_STEP_DIVISOR: u64 = 4;

pub struct Workspace {
    spare_bytes: u64,
    /// A disk that is over `max_disk_usage_bytes` can shrink only by exceeding it further.
    max_output_bytes: u64,
    /// The live bytes of the file that has the most.
    largest_file_bytes: u64,
    step_bytes: u64,
}

fn find_largest_file_bytes<'a, F: FileSystem>(
    sections: impl Iterator<Item = &'a Section<F>>,
) -> u64 {
    sections.map(|section| section.run.live_bytes.get()).max().unwrap_or(0)
}

impl Workspace {
    pub fn new<F: FileSystem>(slots: &Slots<F>, space: FreeSpace, config: &EngineConfig) -> Self {
        Self {
            spare_bytes: space.spare_bytes,
            max_output_bytes: space.physical_spare_bytes,
            largest_file_bytes: find_largest_file_bytes(slots.iter().flatten()),
            step_bytes: config.compaction_step_bytes,
        }
    }

    pub fn largest_file_bytes(&self) -> u64 {
        self.largest_file_bytes
    }

    fn can_copy_file_after(&self, output_bytes: u64) -> bool {
        self.spare_bytes >= self.largest_file_bytes.saturating_add(output_bytes)
    }

    pub fn get_step_bytes(&self) -> u64 {
        match self.can_copy_file_after(self.step_bytes) {
            true => self.step_bytes,
            false => self.step_bytes / SMALL_STEP_DIVISOR,
        }
    }

    /// The output at which a step is abandoned. If one of its files could not be copied, it must
    /// shrink its input so much that the rest of that file fits too.
    pub fn get_output_limit<F: FileSystem>(&self, tasks: &[Task<F>]) -> u64 {
        let file_bytes = find_largest_file_bytes(tasks.iter().flat_map(|task| &task.inputs));
        if file_bytes <= self.max_output_bytes {
            return self.max_output_bytes;
        }
        let input_bytes: u64 = tasks.iter().map(|task| sum_disk_bytes(&task.inputs)).sum();
        let share = self.max_output_bytes as f64 / file_bytes as f64;
        self.max_output_bytes.min((input_bytes as f64 * share) as u64)
    }

    pub fn has_room_for_sweep(&self) -> bool {
        self.can_copy_file_after(self.get_step_bytes())
    }

    /// Empties the files with the highest share of dead sections.
    pub fn plan_copies<F: FileSystem>(&self, slots: &Slots<F>) -> Option<Vec<Task<F>>> {
        let mut files = BTreeMap::new();
        for section in slots.iter().flatten().filter(|section| section.run.get_dead_bytes() > 0) {
            let (_, byte_count) = files.entry(section.run.id).or_insert((&section.run, 0));
            *byte_count += section.contents().get_disk_bytes();
        }
        // `slots` omits those that cannot be compacted, and a file with one of them stays.
        let mut files = Vec::from_iter(files.into_values().filter_map(|(run, live_bytes)| {
            let is_movable = live_bytes == run.live_bytes.get()
                && live_bytes + PAGE_SIZE as u64 <= self.max_output_bytes;
            is_movable
                .then(|| (run.get_dead_bytes() as f64 / live_bytes as f64, run.id, live_bytes))
        }));
        files.sort_by(|left, right| right.0.total_cmp(&left.0));

        let max_bytes = self.get_step_bytes().min(self.max_output_bytes / 2);
        let (mut ids, mut total_bytes) = (BTreeSet::new(), 0);
        for (_, id, live_bytes) in files {
            total_bytes += live_bytes;
            if total_bytes > max_bytes && !ids.is_empty() {
                break;
            }
            ids.insert(id);
        }
        let sections = slots.iter().flatten().filter(|section| ids.contains(&section.run.id));
        (!ids.is_empty()).then(|| sections.map(Task::copy_section).collect())
    }
}
