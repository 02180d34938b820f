//! Rounds in which data is not resident: their preparation, disk reads and memory use.

use std::path::Path;
use std::time::Instant;

use anyhow::Context;
use bytesize::ByteSize;
use tercet_testkit::Role;

use crate::experiment::{Experiment, System};
use crate::report::Report;
use crate::resources::{find_block_device, sum_usage};
use crate::testbed::{FaultKind, FaultTargets, ScheduleResult, TercetCluster, Testbed};

/// Restarts the compute nodes, so that no value is resident.
pub(crate) fn restart_compute_nodes(testbed: &mut TercetCluster) -> anyhow::Result<()> {
    let targets =
        FaultTargets { nodes: testbed.cluster.find_nodes(Role::Compute), peers: Vec::new() };
    testbed.inject_fault(FaultKind::Kill, &targets)?;
    testbed.end_fault(FaultKind::Kill, &targets)?;
    testbed.wait_until_serving()
}

/// Empties the page cache, and measures the experiment, its disk reads and the cluster's RAM.
pub(crate) fn measure_round(
    experiment: &Experiment,
    testbed: &mut TercetCluster,
) -> anyhow::Result<(Report, ScheduleResult)> {
    testbed.evict_page_cache()?;
    let directory = testbed.cluster.directory().to_owned();
    let (mut report, schedule) =
        experiment.measure_round(System::Tercet, testbed, |start_time| {
            let count_reads_at = |time: Instant| {
                std::thread::sleep(time.saturating_duration_since(Instant::now()));
                count_device_reads(&directory)
            };
            let initial_count = count_reads_at(start_time)?;
            let read_count = count_reads_at(start_time + experiment.load.duration)? - initial_count;
            let seconds = experiment.load.duration.as_secs_f64();
            Ok(vec![("disk reads/s", read_count as f64 / seconds)])
        })?;
    let usage = sum_usage(&report.usage);
    let page_cache_bytes = testbed.count_cached_bytes()?;
    let operation_count = report.summary.success_count as f64;
    report.add_measurements(
        usage
            .get_disk_bytes()
            .map(|(read_bytes, _)| ("disk KB/op", read_bytes / 1e3 / operation_count)),
    );
    report.add_measurements([
        ("disk reads/op", report.measurements["disk reads/s"] / report.get_throughput()),
        ("page cache GB", ByteSize(page_cache_bytes).as_gb()),
        ("cluster RAM GB", ByteSize(usage.rss_bytes + page_cache_bytes).as_gb()),
    ]);
    Ok((report, schedule))
}

/// Returns the reads that the block device of `directory` has completed, for all processes.
fn count_device_reads(directory: &Path) -> anyhow::Result<u64> {
    let path = find_block_device(directory)?.join("stat");
    let stat = std::fs::read_to_string(&path)?;
    let first_field = stat.split_whitespace().next().unwrap_or_default();
    first_field.parse().with_context(|| format!("{path:?} does not start with a count"))
}
