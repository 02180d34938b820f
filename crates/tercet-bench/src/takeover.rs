//! Data for takeover experiments, and the timing of one slot's takeover.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use tercet_resp::Value;
use tercet_testkit::{ClusterClient, DEFAULT_TIMEOUT, Node, NodeIndex, Role, SlotOwner};

use crate::experiment::{Experiment, System};
use crate::generator::{Endpoint, Run, get_slot_tag};
use crate::report::Report;
use crate::statistics::Latencies;
use crate::testbed::{FaultKind, FaultTargets, ScheduleResult, TercetCluster, Testbed, sum_metric};

const BALLAST_VALUE_BYTES: u64 = 1000;
/// The rest of a ballast value is zeros, so that three replicas of 33 GB fit on a small disk.
const BALLAST_RANDOM_BYTES: u64 = 200;
/// Gives 14M keys for a tail of 2 GB.
const TAIL_BYTES_PER_KEY: u64 = 142;
const TAIL_SLOT: u16 = 0;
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
            // Ascending scores are quick to write. A load receives them in member hash order.
            Self::SortedSet => (
                format!(
                    "--keys 1 --members {member_count} --setup 'ZADD {key} [ <sequence> user<member> ]' --command 'ZINCRBY {key} 1 user<member>'"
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
    // SETRANGE keeps the padding out of the WAL. Memory, runs and scans hold the whole value.
    let offset = BALLAST_VALUE_BYTES - BALLAST_RANDOM_BYTES;
    let key_count = size.as_u64().div_ceil(BALLAST_VALUE_BYTES);
    let Experiment { mut workload, load, .. } = Experiment::parse_flags(&format!(
        "--keys {key_count} --value-size {BALLAST_RANDOM_BYTES} --command PING --setup 'SETRANGE {{<tag>}}:ballast:<key> {offset} <random>'"
    ))?;
    workload.tag_slots = get_first_node_slots(testbed)?;
    let start_time = Instant::now();
    workload.preload(&testbed.get_endpoint(), &load)?;
    eprintln!("wrote the ballast in {:.1?}", start_time.elapsed());
    ensure!(
        get_first_node_slots(testbed)? == workload.tag_slots,
        "slots of compute-0 moved during the preload"
    );
    Ok(())
}

/// A log tail in [`TAIL_SLOT`].
pub(crate) struct WrittenTail {
    logged_bytes: f64,
    /// Reads of the tail's data, each with its reply.
    samples: Vec<(Vec<String>, Value)>,
    /// The node that took the slot over in the previous round.
    previous_claimant: Mutex<Option<NodeIndex>>,
}

impl WrittenTail {
    pub fn write(
        experiment: &Experiment,
        testbed: &TercetCluster,
        kind: LogTail,
    ) -> anyhow::Result<Self> {
        let (endpoint, start_time) = (testbed.get_endpoint(), Instant::now());
        let (flags, reads) =
            kind.describe_workload(experiment, &format!("{{{}}}:tail", get_slot_tag(TAIL_SLOT)));
        let Experiment { workload, load, .. } = Experiment::parse_flags(&format!(
            "--threads 2 --connections {} --pipeline 256 --warmup 0s --duration 1s --value-size 100 {flags}",
            8 * experiment.compute_nodes,
        ))?;
        let get_logged_bytes = || {
            sum_metric(testbed.get_nodes(), Role::Storage, "tercet_storage_appended_bytes")
                .map(|sum| sum / 3.0)
        };
        let (initial_bytes, owner) = (get_logged_bytes()?, testbed.find_owner(TAIL_SLOT)?);
        workload.preload(&endpoint, &load)?;
        while get_logged_bytes()? - initial_bytes < experiment.log_tail_size.as_u64() as f64 {
            let report = workload.measure(&Run::new(&endpoint, &load, Default::default()))?;
            ensure!(
                report.summary.failure_count == 0,
                "cannot write the log tail{}",
                report.format_details()
            );
        }
        ensure!(
            testbed.find_owner(TAIL_SLOT)? == owner,
            "slot {TAIL_SLOT} moved while its tail was written"
        );
        eprintln!("wrote the log tail in {:.1?}", start_time.elapsed());
        let mut client = ClusterClient::new(endpoint.addresses);
        let take_sample = |read: &String| {
            let command: Vec<_> = read.split(' ').map(str::to_owned).collect();
            let reply = client.call_until_success(&command);
            (command, reply)
        };
        Ok(Self {
            logged_bytes: get_logged_bytes()? - initial_bytes,
            samples: reads.iter().map(take_sample).collect(),
            previous_claimant: Mutex::new(None),
        })
    }

    /// Empties the page cache, and measures the experiment and the slot's takeover.
    pub fn measure_round(
        &self,
        experiment: &Experiment,
        testbed: &mut TercetCluster,
    ) -> anyhow::Result<(Report, ScheduleResult)> {
        self.restart_previous_claimant(testbed)?;
        testbed.evict_page_cache()?;
        let mut survivors = testbed.get_nodes().to_vec();
        survivors.remove(testbed.find_owner(TAIL_SLOT)?);
        survivors.retain(|node| node.role == Role::Compute);
        let fault_offset = experiment.faults.first().context("--log-tail requires --fault")?.start;
        let (mut report, schedule) =
            experiment.measure_round(System::Tercet, testbed, |start_time| {
                self.observe_takeover(&survivors, start_time + fault_offset)
            })?;
        let disk_bytes = report.usage["storage"].get_disk_bytes();
        report
            .add_measurements(disk_bytes.map(|(read_bytes, _)| ("disk read GB", read_bytes / 1e9)));
        let claimants = Endpoint {
            addresses: survivors.into_iter().map(|node| node.address).collect(),
            ..Endpoint::default()
        };
        let slot_map = claimants.read_slot_map()?;
        let owner = slot_map.iter().find(|owner| owner.slots.contains(&TAIL_SLOT));
        let address = &owner.with_context(|| format!("slot {TAIL_SLOT} has no owner"))?.address;
        *self.previous_claimant.lock().unwrap() =
            testbed.get_nodes().iter().position(|node| node.address == *address);
        Ok((report, schedule))
    }

    /// Ensures that no process except the owner has ever held the slot, and so has its memory mapped.
    fn restart_previous_claimant(&self, testbed: &mut TercetCluster) -> anyhow::Result<()> {
        let owner = testbed.find_owner(TAIL_SLOT)?;
        let Some(claimant) =
            self.previous_claimant.lock().unwrap().take().filter(|&node| node != owner)
        else {
            return Ok(());
        };
        let targets = FaultTargets { nodes: vec![claimant], peers: Vec::new() };
        testbed.inject_fault(FaultKind::Kill, &targets)?;
        testbed.end_fault(FaultKind::Kill, &targets)?;
        testbed.wait_until_recovered()
    }

    /// Times the slot's recovery from `fault_time`, and checks that each sampled read is unchanged.
    fn observe_takeover(
        &self,
        survivors: &[Node],
        fault_time: Instant,
    ) -> anyhow::Result<Vec<(&'static str, f64)>> {
        let get_loaded_bytes =
            || sum_metric(survivors, Role::Compute, "tercet_compute_loaded_bytes");
        let initial_loaded_bytes = get_loaded_bytes()?;
        let addresses: Vec<_> = survivors.iter().map(|node| node.address.clone()).collect();
        let mut client = ClusterClient::new(addresses.clone());
        std::thread::sleep(fault_time.saturating_duration_since(Instant::now()));
        let wait_for = |condition: &mut dyn FnMut() -> anyhow::Result<bool>| {
            while !condition()? {
                ensure!(
                    fault_time.elapsed() < DEFAULT_TIMEOUT,
                    "slot {TAIL_SLOT} was not taken over and loaded in {DEFAULT_TIMEOUT:?}"
                );
                std::thread::sleep(POLL_INTERVAL);
            }
            Ok(())
        };
        let is_new_owner = |owner: &SlotOwner| {
            owner.slots.contains(&TAIL_SLOT) && addresses.contains(&owner.address)
        };
        wait_for(&mut || Ok(client.refresh_slot_map()?.iter().any(is_new_owner)))?;
        client.call_until_success(["EXISTS", get_slot_tag(TAIL_SLOT)]);
        let mut measurements = vec![("serving s", fault_time.elapsed().as_secs_f64())];

        let mut latencies = Latencies::default();
        for (index, (command, expected)) in self.samples.iter().enumerate() {
            let call_time = Instant::now();
            let actual = client.call_until_success(command);
            ensure!(
                actual == *expected,
                "{command:?} returned {actual:?} after the takeover, and {expected:?} before it"
            );
            latencies.record(call_time.elapsed());
            if index == 0 {
                measurements.push(("tail answer s", fault_time.elapsed().as_secs_f64()));
            }
        }
        wait_for(&mut || {
            Ok(sum_metric(survivors, Role::Compute, "tercet_compute_loading_slots")? == 0.0)
        })?;
        measurements.extend([
            ("resident s", fault_time.elapsed().as_secs_f64()),
            ("first reads p99 ms", latencies.get_percentiles().p99_ms),
            ("sent GB", (get_loaded_bytes()? - initial_loaded_bytes) / 1e9),
            ("logged GB", self.logged_bytes / 1e9),
        ]);
        Ok(measurements)
    }
}
