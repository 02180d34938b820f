//! Limits on disks and memory, and the fraction of a large cluster that an experiment stands for.

use std::num::NonZeroU32;

use bytesize::ByteSize;

use crate::experiment::Experiment;
use crate::testbed::ReadLimit;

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

    pub(crate) fn get_read_limit(&self) -> Option<ReadLimit> {
        let reads_per_second = self.limits.disk_iops?.get().into();
        Some(ReadLimit { reads_per_second, bytes_per_second: self.limits.disk_bandwidth.as_u64() })
    }

    pub(crate) fn get_max_memory_bytes(&self) -> Option<u64> {
        let percent = u64::from(self.limits.memory_percent?.get());
        Some(self.workload.count_live_bytes() / u64::from(self.compute_nodes) * percent / 100)
    }
}
