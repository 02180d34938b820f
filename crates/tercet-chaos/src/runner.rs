//! Runs a scenario on a fresh local cluster and checks its history.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use tercet_bench::testbed::{
    FaultKind, TercetCluster, TercetConfig, Testbed, run_schedule, sum_metric,
};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role};

use crate::check::{CheckConfig, Verdict, check_history};
use crate::history::History;
use crate::record::{RecordConfig, Recorder, record_history};
use crate::scenario::{Episode, Expectation, Scenario};

/// Load before the first episode and after the last.
const HEALTHY_LOAD_DURATION: Duration = Duration::from_secs(1);
/// Longer than the promised 10 s, which the checker enforces, so that a slow recovery is measured.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(20);
/// Half of the promised 10 s. A longer gap passes, but its cause should be found.
const MAX_ROUTINE_GAP: Duration = Duration::from_secs(5);
const LOOP_DISK_BYTES: u64 = 4 << 30;
/// Small limits, so that a run of seconds includes flushes, checkpoints, snapshots and scrubs.
const NODE_SETTINGS: [(&str, &str); 3] = [
    ("TERCET_MEMTABLE_SIZE", "2MiB"),
    ("TERCET_MAX_RETAINED_WAL", "8MiB"),
    ("TERCET_SCRUB_INTERVAL", "5s"),
];

pub struct RunResult {
    pub name: String,
    pub history: History,
    pub check_config: CheckConfig,
    pub verdict: Verdict,
    /// The kind of each fault in the episodes that completed.
    pub completed_faults: Vec<FaultKind>,
    /// Appends of deposed owners, as counted by the storage processes that ran at the end.
    pub rejected_append_count: u64,
    /// Answered from followed tables, as counted by the compute processes that ran at the end.
    pub replica_read_count: u64,
    /// A crash of a node, or a cluster that did not recover.
    pub error: Option<anyhow::Error>,
    /// Where the logs and the history are, if the run has failed or exceeded `MAX_ROUTINE_GAP`.
    pub evidence_directory: Option<PathBuf>,
}

impl RunResult {
    pub fn has_passed(&self) -> bool {
        self.error.is_none() && self.verdict.violations.is_empty()
    }
}

impl fmt::Display for RunResult {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { name, verdict, rejected_append_count, .. } = self;
        let status = if self.has_passed() { "PASS" } else { "FAIL" };
        write!(
            formatter,
            "{status} {name}: {} faults, {rejected_append_count} rejected appends, {verdict}",
            self.completed_faults.len()
        )?;
        if self.replica_read_count > 0 {
            write!(formatter, "\n  followers answered at least {} reads", self.replica_read_count)?;
        }
        if let Some(error) = &self.error {
            write!(formatter, "\n  error: {error:#}")?;
        }
        if let Some(directory) = &self.evidence_directory {
            write!(formatter, "\n  logs and history: {}", directory.display())?;
        }
        Ok(())
    }
}

/// Runs `scenario` with `binary`, or else with the `tercet` beside this program.
pub fn run_scenario(
    scenario: &Scenario,
    record_config: &RecordConfig,
    binary: Option<&Path>,
) -> anyhow::Result<RunResult> {
    let mut builder = Cluster::builder()
        .separate_hosts()
        .compute_nodes(scenario.compute_node_count)
        .storage_nodes(scenario.storage_node_count);
    for (name, value) in NODE_SETTINGS
        .iter()
        .chain(&scenario.settings)
        .filter(|setting| std::env::var_os(setting.0).is_none())
    {
        builder = builder.env(name, value);
    }
    if record_config.replica_reads {
        builder = builder.read_replicas();
    }
    if let Some(binary) = binary {
        builder = builder.binary(binary);
    }
    let mut testbed = TercetCluster::start(&TercetConfig {
        builder,
        schedule: &scenario.get_faults(),
        zone_round_trip: Duration::ZERO,
        is_proxy_busy_polling: false,
        loop_disk_bytes: LOOP_DISK_BYTES,
        seed: scenario.seed,
    })?;
    if record_config.replica_reads {
        testbed.cluster.wait_for_read_replicas();
    }
    let record_config = &RecordConfig {
        max_rate: record_config.max_rate.min(scenario.get_rate_limit()),
        ..record_config.clone()
    };
    let (mut check_config, mut completed_faults) = (CheckConfig::default(), Vec::new());
    let (history, rejected_append_count) =
        record_history(&testbed.get_endpoint(), record_config, |recorder| {
            recorder.wait_for_service(SERVICE_TIMEOUT)?;
            std::thread::sleep(HEALTHY_LOAD_DURATION);
            // A later one would hide lost writes.
            if record_config.replica_reads {
                recorder.flush_all()?;
            }
            for (index, episode) in scenario.episodes.iter().enumerate() {
                run_episode(&mut testbed, recorder, episode, &mut check_config)
                    .with_context(|| format!("episode {index} ({episode})"))?;
                completed_faults.extend(
                    episode
                        .faults
                        .iter()
                        .map(|fault| fault.kind)
                        .filter(|&kind| kind != FaultKind::Snapshot),
                );
            }
            testbed.wait_until_ready(DEFAULT_TIMEOUT)?;
            std::thread::sleep(HEALTHY_LOAD_DURATION);
            sum_metric(testbed.get_nodes(), Role::Storage, "tercet_storage_rejected_appends_total")
        })?;
    let rejected_append_count = testbed.check_for_crashes().and(rejected_append_count);
    let replica_read_count =
        sum_metric(testbed.get_nodes(), Role::Compute, "tercet_compute_replica_reads_total");
    let mut result = RunResult {
        name: scenario.name.clone(),
        verdict: check_history(&history, &check_config),
        history,
        check_config,
        completed_faults,
        rejected_append_count: rejected_append_count.as_ref().map_or(0, |&count| count as u64),
        replica_read_count: replica_read_count.map_or(0, |count| count as u64),
        error: rejected_append_count.err(),
        evidence_directory: None,
    };
    if !result.has_passed() || result.verdict.max_unavailability > MAX_ROUTINE_GAP {
        result.evidence_directory = Some(save_evidence(&testbed, &result)?);
    }
    Ok(result)
}

fn run_episode(
    testbed: &mut TercetCluster,
    recorder: &Recorder,
    episode: &Episode,
    check_config: &mut CheckConfig,
) -> anyhow::Result<()> {
    use FaultKind::*;
    let start_time = Instant::now();
    let schedule = run_schedule(testbed, &episode.faults, start_time)?;
    if episode.expectation != Expectation::Available {
        check_config.outages.push(recorder.convert_time(start_time)..recorder.get_time());
    }
    if episode.expectation == Expectation::NoQuorum {
        let interval = schedule.fully_injected;
        check_config
            .quorum_losses
            .push(recorder.convert_time(interval.start)..recorder.convert_time(interval.end));
    }
    let service = recorder.wait_for_service(SERVICE_TIMEOUT);
    // Also after a failure, so that the final reads can show whether data was lost.
    for (kind, targets) in &schedule.active_faults {
        testbed.end_fault(*kind, targets)?;
    }
    service?;
    // A node that lost data counts as faulty until it has been rebuilt.
    if episode
        .faults
        .iter()
        .any(|fault| matches!(fault.kind, Wipe | Rollback | Truncate | Corrupt | Terminate))
    {
        testbed.wait_until_ready(DEFAULT_TIMEOUT)?;
    }
    Ok(())
}

fn save_evidence(testbed: &TercetCluster, result: &RunResult) -> anyhow::Result<PathBuf> {
    let directory = tempfile::Builder::new()
        .prefix(&format!("tercet-chaos-{}-", result.name))
        .tempdir()?
        .keep();
    result.history.write_file(&directory.join("history"))?;
    for entry in testbed.cluster.directory().join("logs").read_dir()? {
        let entry = entry?;
        std::fs::copy(entry.path(), directory.join(entry.file_name()))?;
    }
    let status = testbed
        .read_status()
        .map_or_else(|error| error.to_string(), |status| format!("{status:#}"));
    std::fs::write(directory.join("status.json"), status)?;
    Ok(directory)
}
