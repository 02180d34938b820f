//! The size of an experiment's cluster: its limits, the fraction of a large cluster that it stands
//! for, and its changes during a run.

use std::num::NonZeroU32;

use anyhow::Context;
use bytesize::ByteSize;
use tercet_testkit::Role;

use crate::experiment::{Experiment, System};
use crate::generator::Endpoint;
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

    /// Set --max-memory to the default that the binary has on a machine with this much memory
    #[arg(long, value_name = "SIZE", conflicts_with = "memory_percent")]
    pub node_memory: Option<ByteSize>,

    /// A size in the environment of Tercet's nodes that --scale-down divides, such as
    /// TERCET_MEMTABLE_SIZE=64MiB; repeatable
    #[arg(long = "scaled-env", value_name = "NAME=SIZE", value_parser = parse_size_variable)]
    pub scaled_environment: Vec<(String, ByteSize)>,

    /// Divide --players, --slots, --rate, both disk limits, each --scaled-env and the --max-memory
    /// of --node-memory by this
    #[arg(long, value_name = "DIVISOR", default_value = "1")]
    pub scale_down: NonZeroU32,
}

fn parse_size_variable(text: &str) -> anyhow::Result<(String, ByteSize)> {
    let (name, size) = text.split_once('=').context("expected NAME=SIZE")?;
    Ok((name.to_owned(), size.parse().map_err(anyhow::Error::msg)?))
}

impl Experiment {
    /// Returns the experiment with `--scale-down`, `--scaled-env` and `--node-memory` applied.
    pub(crate) fn scale_down(&self, system: System) -> anyhow::Result<Self> {
        let (mut scaled, divisor) = (self.clone(), self.limits.scale_down);
        scaled.workload.players = self.workload.players.div_ceil(divisor);
        scaled.load.rate = self.load.rate.div_ceil(divisor.get().into());
        let divide_slots = |count: u16| (f64::from(count) / f64::from(divisor.get())).round();
        scaled.workload.slots =
            self.workload.slots.map(|count| divide_slots(count).max(1.0) as u16);
        let mut sizes = self.limits.scaled_environment.clone();
        if let Some(size) = self.limits.node_memory.filter(|_| system == System::Tercet) {
            sizes.insert(0, ("TERCET_MAX_MEMORY".to_owned(), self.read_default_max_memory(size)?));
        }
        let format_variable = |(name, size): (_, ByteSize)| {
            format!("{name}={}", size.0.div_ceil(divisor.get().into()))
        };
        scaled.environment.splice(..0, sizes.into_iter().map(format_variable));
        scaled.limits = Limits {
            node_memory: None,
            scaled_environment: Vec::new(),
            disk_iops: self.limits.disk_iops.map(|count| count.div_ceil(divisor)),
            disk_bandwidth: ByteSize(self.limits.disk_bandwidth.0.div_ceil(divisor.get().into())),
            scale_down: NonZeroU32::MIN,
            ..self.limits
        };
        Ok(scaled)
    }

    /// Asks a node, since the default differs between releases.
    fn read_default_max_memory(&self, total_size: ByteSize) -> anyhow::Result<ByteSize> {
        let builder = self.create_cluster_builder().compute_nodes(1);
        let cluster = builder.env("TERCET_TOTAL_MEMORY", total_size.as_u64()).start();
        let addresses = cluster.get_addresses(Role::Compute);
        let reply = Endpoint { addresses, ..Endpoint::default() }
            .query_any(|connection| connection.try_call(["INFO", "memory"]))?;
        let mut lines = reply.as_str().unwrap_or_default().lines();
        let text = lines.find_map(|line| line.strip_prefix("maxmemory:"));
        Ok(ByteSize(text.with_context(|| format!("INFO has no maxmemory: {reply:?}"))?.parse()?))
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
