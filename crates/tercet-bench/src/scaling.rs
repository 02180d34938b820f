//! The size of an experiment's cluster: its limits, the fraction of a large cluster that it stands
//! for, and its changes during a run.

use std::num::NonZeroU32;

use bytesize::ByteSize;

use crate::experiment::{Experiment, System};
use crate::moves::MoveHistory;
use crate::recovery::sum_late_seconds_before;
use crate::report::Report;
use crate::testbed::{ReadLimit, ScheduleResult, TercetCluster};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Limits of Tercet's nodes")]
pub struct Limits {
    /// During each round, limit the disk reads per second of each storage node. Requires root
    #[arg(long, value_name = "COUNT")]
    pub disk_iops: Option<NonZeroU32>,

    /// With --disk-iops, the bytes that each storage node can read per second
    #[arg(long, value_name = "SIZE", default_value = "125MB")]
    pub disk_bandwidth: ByteSize,

    /// Set --max-memory to this percentage of a compute node's share of the preloaded data
    #[arg(long, value_name = "PERCENT")]
    pub memory_percent: Option<NonZeroU32>,

    /// Divide --players, --rate, --disk-iops and --disk-bandwidth by this
    #[arg(long, value_name = "DIVISOR", default_value = "1")]
    pub scale_down: NonZeroU32,
}

impl Experiment {
    /// Returns the experiment with `--scale-down` applied.
    pub(crate) fn scale_down(&self) -> Self {
        let (mut scaled, divisor) = (self.clone(), self.limits.scale_down);
        scaled.workload.players = self.workload.players.div_ceil(divisor);
        scaled.load.rate = self.load.rate.div_ceil(divisor.get().into());
        scaled.limits = Limits {
            disk_iops: self.limits.disk_iops.map(|count| count.div_ceil(divisor)),
            disk_bandwidth: ByteSize(self.limits.disk_bandwidth.0.div_ceil(divisor.get().into())),
            scale_down: NonZeroU32::MIN,
            ..self.limits
        };
        scaled
    }

    pub(crate) fn count_added_nodes(&self) -> u16 {
        let mut resizes = self.resizes.clone();
        resizes.sort_by_key(|resize| resize.start);
        let (mut counts, mut added_count) = ([self.compute_nodes, self.storage_nodes], 0);
        for resize in resizes {
            let new_counts = [resize.compute_node_count, resize.storage_node_count];
            added_count +=
                (0..2).map(|index| new_counts[index].saturating_sub(counts[index])).sum::<u16>();
            counts = new_counts;
        }
        added_count
    }

    /// Also reports when the slots move.
    pub(crate) fn measure_resizes(
        &self,
        testbed: &mut TercetCluster,
    ) -> anyhow::Result<(Report, ScheduleResult)> {
        let command = testbed.cluster.build_command(&["status", "--json"]);
        let (mut report, schedule) = self.measure_round(System::Tercet, testbed, |start_time| {
            let history =
                MoveHistory::record(command, start_time, self.load.duration, self.load.progress)?;
            println!("{}", history.format_steps());
            Ok(history.get_measurements())
        })?;
        let late_seconds = sum_late_seconds_before(&report, self.load.duration);
        report.add_measurements([("late s", late_seconds)]);
        Ok((report, schedule))
    }

    pub(crate) fn get_read_limit(&self) -> Option<ReadLimit> {
        let reads_per_second = self.limits.disk_iops?.get().into();
        Some(ReadLimit { reads_per_second, bytes_per_second: self.limits.disk_bandwidth.as_u64() })
    }

    pub(crate) fn get_max_memory_bytes(&self) -> Option<u64> {
        let percent = u64::from(self.limits.memory_percent?.get());
        Some(self.workload.count_live_bytes() / u64::from(self.compute_nodes) * percent / 100)
    }
}
