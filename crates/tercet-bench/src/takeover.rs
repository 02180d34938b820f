//! Data for takeover experiments, and the timing of one slot's takeover.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use tercet_resp::Value;
use tercet_testkit::{ClusterClient, DEFAULT_TIMEOUT, Node, Role};

use crate::experiment::{Experiment, System};
use crate::generator::{Run, get_slot_tag};
use crate::report::Report;
use crate::statistics::Latencies;
use crate::testbed::{TercetCluster, Testbed, sum_metric};

const BALLAST_VALUE_BYTES: u64 = 1000;
/// The rest of a ballast value is constant, so that three replicas of 33 GB fit on a small disk.
const BALLAST_RANDOM_BYTES: u64 = 200;
/// Gives 14M keys for a tail of 2 GB.
const TAIL_BYTES_PER_KEY: u64 = 142;
const SAMPLE_COUNT: u64 = 500;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum LogTail {
    /// SET of distinct keys with incompressible values of 100 bytes
    Distinct,
    /// SET of 1M such keys, drawn by Zipf 0.99
    Overwrite,
    /// ZINCRBY on one sorted set
    SortedSet,
    /// Pushes and pops on one list
    List,
}

impl LogTail {
    /// Returns the flags of the workload that writes the tail, and reads that sample its result.
    fn describe_workload(self, experiment: &Experiment, key: &str) -> (String, Vec<String>) {
        let key_count = (experiment.log_tail_size.as_u64() / TAIL_BYTES_PER_KEY).max(1);
        let member_count = u64::from(experiment.log_tail_members);
        let format_samples = |prefix: &str, count: u64| {
            (0..SAMPLE_COUNT)
                .map(|index| format!("{prefix}{:012}", index * count / SAMPLE_COUNT))
                .collect()
        };
        let describe_strings = |key_count: u64, zipf: f64| {
            let template = format!("'SET {key}:<key> <random>'");
            let flags =
                format!("--keys {key_count} --zipf {zipf} --setup {template} --command {template}");
            (flags, format_samples(&format!("GET {key}:"), key_count))
        };
        match self {
            Self::Distinct => describe_strings(key_count, 0.0),
            Self::Overwrite => describe_strings(key_count.min(1_000_000), 0.99),
            Self::SortedSet => (
                format!(
                    "--keys 1 --members {member_count} --setup 'ZADD {key} [ <integer> user<member> ]' --command 'ZINCRBY {key} <integer> user<member>'"
                ),
                format_samples(&format!("ZREVRANK {key} user"), member_count),
            ),
            Self::List => (
                format!(
                    "--keys 1 --members 100000 --setup 'RPUSH {key} [ <random> ]' --command 'RPUSH {key} <random>' --command 'LPOP {key}'"
                ),
                vec![
                    format!("LLEN {key}"),
                    format!("LRANGE {key} 0 99"),
                    format!("LRANGE {key} -100 -1"),
                ],
            ),
        }
    }
}

fn get_first_node_slots(testbed: &TercetCluster) -> anyhow::Result<Vec<u16>> {
    let endpoint = testbed.get_endpoint();
    let owners = endpoint
        .read_slot_map()?
        .into_iter()
        .filter(|owner| owner.address == endpoint.addresses[0]);
    let slots: Vec<u16> = owners.flat_map(|owner| owner.slots).collect();
    ensure!(!slots.is_empty(), "compute-0 owns no slot");
    Ok(slots)
}

pub(crate) fn write_ballast(testbed: &TercetCluster, size: ByteSize) -> anyhow::Result<()> {
    let filler = "x".repeat((BALLAST_VALUE_BYTES - BALLAST_RANDOM_BYTES) as usize);
    let key_count = size.as_u64().div_ceil(BALLAST_VALUE_BYTES);
    let Experiment { mut workload, load, .. } = Experiment::parse_flags(&format!(
        "--keys {key_count} --value-size {BALLAST_RANDOM_BYTES} --command PING --setup 'SET {{<tag>}}:ballast:<key> <random>{filler}'"
    ))?;
    workload.tag_slots = get_first_node_slots(testbed)?;
    workload.preload(&testbed.get_endpoint(), &load)?;
    ensure!(
        get_first_node_slots(testbed)? == workload.tag_slots,
        "slots of compute-0 moved during the preload"
    );
    Ok(())
}

/// Writes the tail, empties the page cache, and measures the experiment and the slot's takeover.
pub(crate) fn measure_log_tail(
    experiment: &Experiment,
    testbed: &mut TercetCluster,
    log_tail: LogTail,
) -> anyhow::Result<Report> {
    let (endpoint, nodes) = (testbed.get_endpoint(), testbed.get_nodes().to_vec());
    let slot = get_first_node_slots(testbed)?[0];
    let (flags, reads) =
        log_tail.describe_workload(experiment, &format!("{{{}}}:tail", get_slot_tag(slot)));
    let Experiment { workload, load, .. } = Experiment::parse_flags(&format!(
        "--threads 2 --connections {} --pipeline 256 --warmup 0s --duration 1s {flags}",
        8 * experiment.compute_nodes,
    ))?;
    let get_logged_bytes =
        || sum_metric(&nodes, Role::Storage, "tercet_storage_appended_bytes").map(|sum| sum / 3.0);
    let initial_bytes = get_logged_bytes()?;
    workload.preload(&endpoint, &load)?;
    while get_logged_bytes()? - initial_bytes < experiment.log_tail_size.as_u64() as f64 {
        let report = workload.measure(&Run::new(&endpoint, &load, Default::default()))?;
        ensure!(
            report.summary.failure_count == 0,
            "cannot write the log tail{}",
            report.format_details()
        );
    }
    let logged_bytes = get_logged_bytes()? - initial_bytes;

    let mut client = ClusterClient::new(endpoint.addresses.clone());
    let commands = reads.iter().map(|read| read.split(' ').collect::<Vec<_>>());
    let samples: Vec<_> =
        commands.map(|command| (client.call_until_success(&command), command)).collect();
    ensure!(
        get_first_node_slots(testbed)?.contains(&slot),
        "slot {slot} moved while its tail was written"
    );
    testbed.evict_page_cache()?;
    let fault_offset = experiment.faults.first().context("--log-tail requires --fault")?.start;
    let (mut report, measurements) =
        experiment.measure_with_observer(System::Tercet, testbed, |start_time| {
            observe_takeover(&mut client, &nodes, slot, &samples, start_time + fault_offset)
        })?;
    let disk_read_bytes = report.usage["storage"].disk_read_bytes as f64;
    let sizes = [("logged GB", logged_bytes / 1e9), ("disk read GB", disk_read_bytes / 1e9)];
    report.measurements.extend(
        measurements.into_iter().chain(sizes).map(|(name, value)| (name.to_owned(), value)),
    );
    Ok(report)
}

/// Times the slot's recovery from `fault_time`, and checks that each sampled read is unchanged.
fn observe_takeover(
    client: &mut ClusterClient,
    nodes: &[Node],
    slot: u16,
    samples: &[(Value, Vec<&str>)],
    fault_time: Instant,
) -> anyhow::Result<BTreeMap<&'static str, f64>> {
    let old_owner = client.find_owner_address(get_slot_tag(slot))?;
    let survivors: Vec<_> = nodes
        .iter()
        .filter(|node| node.role == Role::Compute && node.address != old_owner)
        .cloned()
        .collect();
    let get_loaded_bytes = || sum_metric(&survivors, Role::Compute, "tercet_compute_loaded_bytes");
    let initial_loaded_bytes = get_loaded_bytes()?;
    *client = ClusterClient::new(survivors.iter().map(|node| node.address.clone()).collect());
    std::thread::sleep(fault_time.saturating_duration_since(Instant::now()));
    let wait_for = |condition: &mut dyn FnMut() -> anyhow::Result<bool>| {
        while !condition()? {
            ensure!(
                fault_time.elapsed() < DEFAULT_TIMEOUT,
                "slot {slot} did not recover in {DEFAULT_TIMEOUT:?}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    };
    let mut measurements = BTreeMap::new();
    wait_for(&mut || {
        Ok(client
            .refresh_slot_map()?
            .iter()
            .any(|owner| owner.slots.contains(&slot) && owner.address != old_owner))
    })?;
    client.call_until_success(["EXISTS", get_slot_tag(slot)]);
    measurements.insert("serving s", fault_time.elapsed().as_secs_f64());

    let mut latencies = Latencies::default();
    for (expected, command) in samples {
        let call_time = Instant::now();
        let actual = client.call_until_success(command);
        ensure!(
            actual == *expected,
            "{command:?} returned {actual:?} after the takeover, and {expected:?} before it"
        );
        latencies.record(call_time.elapsed());
        measurements.entry("first answer s").or_insert_with(|| fault_time.elapsed().as_secs_f64());
    }
    measurements.insert("first reads p99 ms", latencies.get_percentiles().p99_ms);
    wait_for(&mut || {
        Ok(sum_metric(&survivors, Role::Compute, "tercet_compute_loading_slots")? == 0.0)
    })?;
    measurements.insert("resident s", fault_time.elapsed().as_secs_f64());
    measurements.insert("sent GB", (get_loaded_bytes()? - initial_loaded_bytes) / 1e9);
    Ok(measurements)
}
