//! Writes a data set through deep pipelines.

use std::iter::repeat_with;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::ensure;
use rand::rngs::SmallRng;

use super::{Replies, Round, Routing, Workload, require};
use crate::generator::{Endpoint, LoadConfig, Run};
use crate::part::Part;

/// The number of members that one command adds to a collection.
pub(super) const MEMBERS_PER_COMMAND: u32 = 100;

/// A numbered sequence of independent commands.
pub(super) trait DataSet: Sync {
    fn get_command_count(&self) -> u64;
    fn get_slot(&self, command_index: u64) -> u16;
    fn encode_command(&self, command_index: u64, output: &mut Vec<u8>);

    fn get_pipeline_depth(&self) -> usize {
        256
    }
}

impl<D: DataSet> DataSet for (&D, Part) {
    fn get_command_count(&self) -> u64 {
        self.1.count_items(self.0.get_command_count())
    }

    fn get_slot(&self, command_index: u64) -> u16 {
        self.0.get_slot(self.1.get_item_index(command_index))
    }

    fn encode_command(&self, command_index: u64, output: &mut Vec<u8>) {
        self.0.encode_command(self.1.get_item_index(command_index), output);
    }
}

struct Preload<'a, D> {
    data_set: &'a D,
    slots: RangeInclusive<u16>,
    next_index: AtomicU64,
    generated_count: AtomicU64,
    completed_count: AtomicU64,
}

/// Far above the number of commands in flight, so that only failures reach it.
const MAX_INCOMPLETE_COUNT: u64 = 200_000;

impl<D: DataSet> Workload for Preload<'_, D> {
    type Operation = u64;

    const IS_BULK_LOAD: bool = true;

    fn generate(&self, _: &mut SmallRng) -> Option<(u64, Routing)> {
        let failure_limit = self.completed_count.load(Ordering::Relaxed) + MAX_INCOMPLETE_COUNT;
        require(self.generated_count.load(Ordering::Relaxed) < failure_limit)?;
        let command_count = self.data_set.get_command_count();
        let (index, slot) = repeat_with(|| self.next_index.fetch_add(1, Ordering::Relaxed))
            .take_while(|&index| index < command_count)
            .map(|index| (index, self.data_set.get_slot(index)))
            .find(|(_, slot)| self.slots.contains(slot))?;
        self.generated_count.fetch_add(1, Ordering::Relaxed);
        Some((index, Routing::new(slot, true)))
    }

    fn encode(&self, index: &u64, _: Round, output: &mut Vec<u8>) -> usize {
        self.data_set.encode_command(*index, output);
        1
    }

    fn check(&self, _: &mut u64, _: Round, _: &mut Replies) -> Option<()> {
        self.completed_count.fetch_add(1, Ordering::Relaxed);
        Some(())
    }
}

pub(super) fn write_data_set(
    endpoint: &Endpoint,
    load: &LoadConfig,
    data_set: &impl DataSet,
) -> anyhow::Result<()> {
    let pipeline = data_set.get_pipeline_depth().try_into()?;
    let data_set = &(data_set, load.part);
    let config = LoadConfig {
        rate: 0,
        duration: Duration::from_hours(24),
        warmup: Duration::ZERO,
        connections: const { NonZeroUsize::new(32).unwrap() },
        pipeline,
        timeout: Some(Duration::from_secs(30)),
        no_busy_poll: true,
        waitaof: None,
        replica_reads: false,
        progress: false,
        ..load.clone()
    };
    let mut run = Run::new(endpoint, &config, Default::default());
    run.slots = load.preload_slots.clone();
    let (next_index, generated_count, completed_count) = Default::default();
    let slots = run.slots.clone();
    let preload = Preload { data_set, slots, next_index, generated_count, completed_count };
    let report = run.execute(&preload)?;
    let generated_count = preload.generated_count.into_inner();
    ensure!(
        report.summary.success_count == generated_count
            && preload.next_index.into_inner() >= data_set.get_command_count(),
        "the preload completed {} of {generated_count} commands: failures {:?}, retries {:?}, errors {:?}",
        report.summary.success_count,
        report.outcomes.failure_counts,
        report.outcomes.retry_counts,
        report.error_samples,
    );
    Ok(())
}
