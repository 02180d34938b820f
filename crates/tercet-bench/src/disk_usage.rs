//! Disk space and write amplification of Tercet's storage nodes during a run.

use std::collections::HashMap;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use tercet_testkit::{Node, Role};

use crate::experiment::{Experiment, System};
use crate::report::Report;
use crate::resources::ProcessMonitor;
use crate::testbed::{ScheduleResult, Testbed, sum_metric};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const REPLICA_COUNT: f64 = 3.0;

/// Runs one round, and adds the disk measurements to its report.
pub(crate) fn measure_round(
    experiment: &Experiment,
    testbed: &mut dyn Testbed,
) -> anyhow::Result<(Report, ScheduleResult)> {
    let (nodes, monitor) = (testbed.get_nodes().to_vec(), testbed.get_monitor());
    let live_bytes = experiment.workload.count_live_bytes() as f64;
    let duration = experiment.load.duration;
    experiment.measure_round(System::Tercet, testbed, |start_time| {
        std::thread::sleep(start_time.saturating_duration_since(Instant::now()));
        let initial_counters = read_counters(&nodes, &monitor)?;
        let mut ratios = Vec::new();
        while start_time.elapsed() < duration {
            ratios.push(sum_allocated_bytes(&nodes) as f64 / REPLICA_COUNT / live_bytes);
            std::thread::sleep(SAMPLE_INTERVAL);
        }
        let counters = read_counters(&nodes, &monitor)?;
        let [logged_bytes, written_bytes, read_bytes, checkpoint_count] =
            std::array::from_fn(|index| counters[index] - initial_counters[index]);
        let elapsed_seconds = start_time.elapsed().as_secs_f64();
        Ok(vec![
            ("live GB", live_bytes / 1e9),
            ("mean disk/live", ratios.iter().sum::<f64>() / ratios.len() as f64),
            ("peak disk/live", ratios.into_iter().fold(0.0, f64::max)),
            ("logged MB/s", logged_bytes / REPLICA_COUNT / elapsed_seconds / 1e6),
            ("written/logged", written_bytes / logged_bytes),
            ("read/logged", read_bytes / logged_bytes),
            ("checkpoint steps", checkpoint_count),
        ])
    })
}

/// Returns the bytes logged, written and read by all storage nodes, and their checkpoint steps.
fn read_counters(nodes: &[Node], monitor: &ProcessMonitor) -> anyhow::Result<[f64; 4]> {
    let (read_bytes, written_bytes) = (monitor.sample_usage()["storage"].get_disk_bytes())
        .context("--measure-disk requires root, to read /proc/PID/io and /proc/PID/fd")?;
    Ok([
        sum_metric(nodes, Role::Storage, "tercet_storage_appended_bytes_total")?,
        written_bytes,
        read_bytes,
        sum_metric(nodes, Role::Storage, "tercet_storage_checkpoints_total")?,
    ])
}

/// Includes removed files that are still open, and skips those that vanish during the listing.
fn sum_allocated_bytes(nodes: &[Node]) -> u64 {
    let list_files = |directory: PathBuf| {
        let entries = std::fs::read_dir(directory).into_iter().flatten();
        entries.filter_map(|entry| entry.ok()?.path().metadata().ok()).filter(Metadata::is_file)
    };
    let mut block_counts = HashMap::new();
    for node in nodes.iter().filter(|node| node.role == Role::Storage) {
        let open_files = list_files(format!("/proc/{}/fd", node.pid).into());
        let removed_files = open_files.filter(|file| file.nlink() == 0);
        let files = node.data_dir.clone().into_iter().flat_map(list_files).chain(removed_files);
        block_counts.extend(files.map(|file| ((file.dev(), file.ino()), file.blocks())));
    }
    512 * block_counts.values().sum::<u64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removed_file_counts_until_it_is_closed() {
        let directory = tempfile::tempdir().unwrap();
        let nodes = [Node {
            role: Role::Storage,
            zone: String::new(),
            pid: std::process::id(),
            start_time: None,
            address: String::new(),
            data_dir: Some(directory.path().into()),
            argv: Vec::new(),
        }];
        let path = directory.path().join("run");
        std::fs::write(&path, vec![1; 1 << 20]).unwrap();
        let file = std::fs::File::open(&path).unwrap();
        assert_eq!(sum_allocated_bytes(&nodes) >> 20, 1);
        std::fs::remove_file(path).unwrap();
        assert_eq!(sum_allocated_bytes(&nodes) >> 20, 1);
        drop(file);
        assert_eq!(sum_allocated_bytes(&nodes) >> 20, 0);
    }
}
