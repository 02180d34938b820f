//! A `tercet dev` cluster, optionally behind the proxy and on loop disks.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::process::Signal;
use tercet_testkit::{Cluster, ClusterBuilder, DEFAULT_TIMEOUT, Node, NodeIndex, Role};

use super::credentials::Credentials;
use super::disk::{LoopDisk, damage_files, empty_directory, list_files, replace_directory};
use super::proxy::{Proxy, ProxyConfig};
use super::read_limit::{LimitedProcess, ReadLimit};
use super::{
    Fault, FaultKind, FaultTargets, PRIVATE_HOST, PUBLIC_HOST, Resize, Testbed,
    signal_process_trees,
};
use crate::generator::{Endpoint, get_slot_tag};
use crate::resources::ProcessMonitor;
use crate::traffic::TrafficCounter;

/// Long enough to move tens of gigabytes back to a restarted node.
const RECOVERY_TIMEOUT: Duration = Duration::from_mins(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_STORAGE_TIMEOUT: Duration = Duration::from_mins(1);
/// Longer than the interval at which a storage node looks for background work.
const IDLE_STORAGE_INTERVAL: Duration = Duration::from_millis(1200);
/// Longer than a successor takes to learn of a hot key.
const WARM_SUCCESSOR_INTERVAL: Duration = Duration::from_secs(12);
/// Storage nodes leave this share of the hot keys to their next periodic update.
const MAX_UNCOPIED_SHARE: f64 = 0.05;

pub struct TercetConfig<'a> {
    pub builder: ClusterBuilder,
    /// The faults that will be injected. They determine whether the proxy and loop disks are used.
    pub schedule: &'a [Fault],
    pub zone_round_trip: Duration,
    pub is_proxy_busy_polling: bool,
    pub loop_disk_bytes: u64,
    /// Selects the damage of `Truncate` and `Corrupt`.
    pub seed: u64,
}

pub struct TercetCluster {
    // Fields drop in order: disks must be thawed before their writers can be killed, and the proxy
    // must close its ports before they are released.
    disks: BTreeMap<NodeIndex, LoopDisk>,
    proxy: Option<Proxy>,
    read_limit: Option<ReadLimit>,
    limited_processes: BTreeMap<NodeIndex, LimitedProcess>,
    pub cluster: Cluster,
    /// Nodes that a fault has stopped or may stop.
    stopped_nodes: BTreeSet<NodeIndex>,
    drained_nodes: Vec<NodeIndex>,
    monitor: ProcessMonitor,
    rng: SmallRng,
    credentials: Option<Credentials>,
}

impl TercetCluster {
    pub fn start(config: &TercetConfig) -> anyhow::Result<Self> {
        let mut testbed = Self {
            disks: BTreeMap::new(),
            proxy: None,
            read_limit: None,
            limited_processes: BTreeMap::new(),
            drained_nodes: Vec::new(),
            cluster: config.builder.clone().start(),
            stopped_nodes: BTreeSet::new(),
            monitor: ProcessMonitor::default(),
            rng: SmallRng::seed_from_u64(config.seed),
            credentials: None,
        };
        let needs_proxy = !config.zone_round_trip.is_zero()
            || config.schedule.iter().any(|fault| fault.kind.needs_proxy());
        let needs_loop_disks = config.schedule.iter().any(|fault| fault.kind.needs_loop_disks());
        if needs_proxy || needs_loop_disks || testbed.cluster.has_separate_hosts() {
            // `tercet dev` has no such options, so its command lines are edited and run afresh.
            let all_nodes: Vec<_> = (0..testbed.get_nodes().len()).collect();
            testbed.inject_fault(
                FaultKind::Wipe,
                &FaultTargets { nodes: all_nodes.clone(), peers: Vec::new() },
            )?;
            if needs_proxy {
                testbed.install_proxy(config)?;
            }
            if needs_loop_disks {
                testbed.install_loop_disks(config)?;
            }
            testbed.start_nodes(&all_nodes)?;
        }
        testbed.register_processes();
        testbed.wait_until_stable(DEFAULT_TIMEOUT)?;
        Ok(testbed)
    }

    /// Like [`Self::start`], with TLS for clients and mutual TLS between nodes.
    pub fn start_with_tls(config: TercetConfig) -> anyhow::Result<Self> {
        let credentials = Credentials::create()?;
        let builder = credentials.configure_cluster(config.builder);
        let mut testbed = Self::start(&TercetConfig { builder, ..config })?;
        testbed.credentials = Some(credentials);
        Ok(testbed)
    }

    /// Replaces [`TercetConfig::zone_round_trip`] between two zones.
    pub fn set_round_trip(&self, zones: [&str; 2], round_trip: Duration) -> anyhow::Result<()> {
        let proxy = self.proxy.as_ref().context("zone_round_trip is 0, so there is no proxy")?;
        let [first_nodes, second_nodes] = zones.map(|zone| self.cluster.find_nodes_in_zone(zone));
        for first in first_nodes {
            second_nodes.iter().for_each(|&second| proxy.set_round_trip(first, second, round_trip));
        }
        Ok(())
    }

    fn install_proxy(&mut self, config: &TercetConfig) -> anyhow::Result<()> {
        let storage_nodes = self.cluster.find_nodes(Role::Storage);
        // A compute node at peak load occupies a third of a thread.
        let compute_nodes = self.cluster.find_nodes(Role::Compute);
        let mut thread_count = storage_nodes.len().min(compute_nodes.len().div_ceil(2));
        let mut listeners = Vec::new();
        // A compute node's advertised address is the clients', who are not delayed.
        for index in [storage_nodes, self.cluster.find_nodes(Role::Controller)].concat() {
            let node = self.cluster.node_mut(index);
            let address = node.address.clone();
            node.set_flag("--listen", address.replace(PUBLIC_HOST, PRIVATE_HOST));
            node.set_flag("--advertise", &address);
            listeners.push((address, index));
        }
        // Replica reads wait for the owner's bus port, and double the number of messages.
        if !config.zone_round_trip.is_zero() && self.cluster.has_variable("TERCET_READ_REPLICAS") {
            thread_count *= 2;
            for index in compute_nodes {
                let node = self.cluster.node_mut(index);
                let address = node.get_flag("--bus-listen").context("no --bus-listen")?.to_owned();
                node.set_flag("--bus-listen", address.replace(PUBLIC_HOST, PRIVATE_HOST));
                listeners.push((address, index));
            }
            // The threads take turns, so the busy listeners must be adjacent.
            listeners.sort_by_key(|&(_, index)| self.cluster.node(index).role == Role::Controller);
        }
        let proxy_config = ProxyConfig {
            listeners,
            zone_round_trip: config.zone_round_trip,
            has_preamble: true,
            thread_count,
            is_busy_polling: config.is_proxy_busy_polling,
        };
        self.proxy = Some(Proxy::start(self.cluster.nodes(), &proxy_config)?);
        Ok(())
    }

    /// A loop device is slower than the disk beneath it, so zones that no disk fault can reach get
    /// none.
    fn install_loop_disks(&mut self, config: &TercetConfig) -> anyhow::Result<()> {
        let disk_faults = config.schedule.iter().filter(|fault| fault.kind.needs_loop_disks());
        for index in self.cluster.find_nodes(Role::Storage) {
            let zone = &self.cluster.node(index).zone;
            let targets_other_zone = |fault: &Fault| {
                let mut other_nodes = self.get_nodes().iter().filter(|node| node.zone != *zone);
                other_nodes.any(|node| fault.selector.strip_prefix("zone-") == Some(&node.zone))
            };
            if disk_faults.clone().all(targets_other_zone) {
                continue;
            }
            let disk = LoopDisk::create(config.loop_disk_bytes)?;
            let data_directory = disk.get_mount_point().join("data");
            let node = self.cluster.node_mut(index);
            node.set_flag("--data-dir", data_directory.display());
            node.data_dir = Some(data_directory);
            self.disks.insert(index, disk);
        }
        Ok(())
    }

    /// Returns the output of `tercet status --json`.
    pub fn read_status(&self) -> anyhow::Result<serde_json::Value> {
        let output = self.cluster.build_command(&["status", "--json"]).output()?;
        serde_json::from_slice(&output.stdout).with_context(|| {
            format!("tercet status failed: {}", String::from_utf8_lossy(&output.stderr))
        })
    }

    /// Waits until every slot is served, and no claim, handoff or replica change is pending.
    fn wait_until_stable(&self, timeout: Duration) -> anyhow::Result<()> {
        self.wait_for_status("stable", timeout, |status| status["is_stable"] == true)
    }

    /// Waits until every slot has answered a request, and the cluster is stable.
    pub fn wait_until_serving(&self) -> anyhow::Result<()> {
        let mut client = self.cluster.connect();
        for slot in 0..tercet_resp::SLOT_COUNT {
            client.call_until_success(["EXISTS", get_slot_tag(slot)]);
        }
        self.wait_until_stable(DEFAULT_TIMEOUT)
    }

    fn wait_for_status(
        &self,
        description: &str,
        timeout: Duration,
        condition: fn(&serde_json::Value) -> bool,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + timeout;
        while !self.read_status().is_ok_and(|status| condition(&status)) {
            self.check_for_crashes()?;
            if Instant::now() > deadline {
                let output = self.cluster.build_command(&["status"]).output()?;
                let status =
                    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
                bail!("the cluster is not {description} after {timeout:?}:\n{status}");
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Waits until every slot has three live replicas and every node reports that it has caught up.
    pub fn wait_until_ready(&self, timeout: Duration) -> anyhow::Result<()> {
        self.wait_for_status("fully replicated", timeout, |status| {
            let mut nodes = status["storage_nodes"].as_array().into_iter().flatten();
            nodes.all(|node| node["state"] == "up" || node["slot_count"] == 0)
        })?;
        let deadline = Instant::now() + timeout;
        for (index, node) in self.get_nodes().iter().enumerate() {
            while !request_http(node, "/ready", DEFAULT_TIMEOUT)
                .is_ok_and(|response| response.split(' ').nth(1) == Some("200"))
            {
                self.check_for_crashes()?;
                ensure!(
                    Instant::now() < deadline,
                    "{} is not ready after {timeout:?}",
                    self.cluster.get_node_name(index)
                );
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Waits for the compaction that a bulk load leaves behind, up to a time limit.
    pub fn wait_for_idle_storage(&self) {
        let read_counters = || -> Vec<f64> {
            let names = ["tercet_storage_run_written_bytes", "tercet_storage_removed_bytes"];
            // An older `--binary` lacks the second.
            names
                .iter()
                .flat_map(|name| sum_metric(self.get_nodes(), Role::Storage, name))
                .collect()
        };
        let (start_time, mut counters) = (Instant::now(), Vec::new());
        while std::mem::replace(&mut counters, read_counters()) != counters
            && start_time.elapsed() < IDLE_STORAGE_TIMEOUT
        {
            std::thread::sleep(IDLE_STORAGE_INTERVAL);
        }
        eprintln!("tercet: waited {:.1?} for compaction", start_time.elapsed());
    }

    /// Waits until each slot's successor holds the large and hot keys that fit, and storage has copied
    /// the hot keys. Returns how long it took.
    pub fn wait_for_successors(&self) -> anyhow::Result<Duration> {
        let start_time = Instant::now();
        let mut last_cold_time = start_time;
        while last_cold_time.elapsed() < WARM_SUCCESSOR_INTERVAL {
            let mut cold_key_count = 0.0;
            for node in self.get_nodes().iter().filter(|node| node.role == Role::Compute) {
                // A `--binary` without successors lacks the metric.
                cold_key_count +=
                    read_metric(node, "tercet_compute_cold_large_keys")?.unwrap_or(0.0);
                cold_key_count -=
                    read_metric(node, "tercet_compute_excess_large_keys")?.unwrap_or(0.0);
                cold_key_count +=
                    read_metric(node, "tercet_compute_missing_hot_keys")?.unwrap_or(0.0);
            }
            let [uncopied_count, copyable_count] = ["uncopied", "copyable"].map(|adjective| {
                let name = format!("tercet_storage_{adjective}_hot_keys");
                sum_metric(self.get_nodes(), Role::Storage, &name).unwrap_or(0.0)
            });
            if uncopied_count > copyable_count * MAX_UNCOPIED_SHARE {
                cold_key_count += uncopied_count;
            }
            if cold_key_count > 0.0 {
                ensure!(
                    start_time.elapsed() < RECOVERY_TIMEOUT,
                    "successors lack {cold_key_count} keys after {RECOVERY_TIMEOUT:?}"
                );
                last_cold_time = Instant::now();
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(last_cold_time - start_time)
    }

    /// Removes the storage nodes' files from the page cache.
    pub fn evict_page_cache(&self) -> anyhow::Result<()> {
        // Compaction may delete a file meanwhile.
        for file in self.list_storage_files().iter().flat_map(std::fs::File::open) {
            file.sync_data()?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        Ok(())
    }

    /// Limits the running storage processes, and those that start later.
    pub(crate) fn set_read_limit(&mut self, read_limit: Option<ReadLimit>) -> anyhow::Result<()> {
        self.read_limit = read_limit;
        let Some(limit) = read_limit else {
            self.limited_processes.clear();
            return Ok(());
        };
        for (index, path) in self.get_data_directories(&self.cluster.find_nodes(Role::Storage)) {
            if let Entry::Vacant(entry) = self.limited_processes.entry(index) {
                // A new process may not have created its directory yet.
                let directory = path.parent().context("a data directory has no parent")?;
                entry.insert(LimitedProcess::new(self.cluster.node(index).pid, directory, limit)?);
            }
        }
        Ok(())
    }

    /// Returns how much of the storage nodes' files is in the page cache.
    pub fn count_cached_bytes(&self) -> anyhow::Result<u64> {
        let mut command = Command::new("fincore");
        command.args(["--bytes", "--noheadings", "--output=RES"]).args(self.list_storage_files());
        // The exit status is ignored, because compaction may delete a file meanwhile.
        let output = command.output().context("cannot run fincore, of util-linux")?;
        let sizes = String::from_utf8(output.stdout)?;
        ensure!(!sizes.is_empty(), "fincore failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(sizes.split_whitespace().map(str::parse::<u64>).sum::<Result<_, _>>()?)
    }

    fn register_processes(&self) {
        for node in self.get_nodes() {
            self.monitor.add_process(&format!("{:?}", node.role).to_lowercase(), node.pid);
        }
    }

    fn filter_running(&self, indexes: &[NodeIndex]) -> Vec<NodeIndex> {
        indexes.iter().copied().filter(|&index| self.cluster.node(index).is_running()).collect()
    }

    fn signal_nodes(&self, indexes: &[NodeIndex], signal: Signal) {
        let running_nodes = self.filter_running(indexes).into_iter();
        signal_process_trees(running_nodes.map(|index| self.cluster.node(index).pid), signal);
    }

    fn list_storage_files(&self) -> Vec<PathBuf> {
        let directories = self.get_data_directories(&self.cluster.find_nodes(Role::Storage));
        directories.iter().flat_map(|(_, directory)| list_files(directory)).collect()
    }

    fn get_data_directories(&self, indexes: &[NodeIndex]) -> Vec<(NodeIndex, PathBuf)> {
        indexes
            .iter()
            .filter_map(|&index| Some((index, self.cluster.node(index).data_dir.clone()?)))
            .collect()
    }

    fn get_snapshot_directory(&self, index: NodeIndex) -> PathBuf {
        self.cluster.directory().join(format!("snapshot-{index}"))
    }

    fn apply_to_disks(
        &mut self,
        indexes: &[NodeIndex],
        action: fn(&mut LoopDisk) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.disks
            .iter_mut()
            .filter(|(index, _)| indexes.contains(index))
            .try_for_each(|(_, disk)| action(disk))
    }

    fn kill_nodes(&mut self, indexes: &[NodeIndex]) -> anyhow::Result<()> {
        self.stopped_nodes.extend(indexes);
        self.apply_to_disks(indexes, LoopDisk::thaw)?;
        self.cluster.kill_nodes(&self.filter_running(indexes));
        Ok(())
    }

    fn start_nodes(&mut self, indexes: &[NodeIndex]) -> anyhow::Result<()> {
        for index in indexes {
            if self.stopped_nodes.remove(index) {
                self.limited_processes.remove(index);
                self.cluster.restart(*index);
                self.set_read_limit(self.read_limit)?;
            }
        }
        self.register_processes();
        Ok(())
    }

    /// Copies each data directory while its process is stopped, like a snapshot of a volume.
    fn take_snapshots(&self, indexes: &[NodeIndex]) -> anyhow::Result<()> {
        let running_nodes = self.filter_running(indexes);
        running_nodes.iter().for_each(|&index| self.cluster.pause(index));
        // Lets system calls in progress finish.
        std::thread::sleep(Duration::from_millis(20));
        for (index, directory) in self.get_data_directories(indexes) {
            replace_directory(&directory, &self.get_snapshot_directory(index))?;
        }
        running_nodes.iter().for_each(|&index| self.cluster.resume(index));
        Ok(())
    }

    fn change_links(
        &self,
        kind: FaultKind,
        targets: &FaultTargets,
        change: i32,
    ) -> anyhow::Result<()> {
        self.proxy
            .as_ref()
            .with_context(|| format!("{kind} is not in the schedule"))?
            .change_links(kind, targets, change);
        Ok(())
    }

    /// Appends to `logs/faults.log`, in the time format of the nodes' logs.
    fn log_event(
        &self,
        event: &str,
        kind: FaultKind,
        targets: &FaultTargets,
    ) -> std::io::Result<()> {
        let get_names = |indexes: &[NodeIndex]| {
            indexes
                .iter()
                .map(|&index| self.cluster.get_node_name(index))
                .collect::<Vec<_>>()
                .join(",")
        };
        let peers = if kind.needs_proxy() {
            format!(" / {}", get_names(&targets.peers))
        } else {
            String::new()
        };
        let time = humantime::format_rfc3339_micros(std::time::SystemTime::now());
        let mut log = std::fs::File::options()
            .create(true)
            .append(true)
            .open(self.cluster.directory().join("logs/faults.log"))?;
        writeln!(log, "{time} {event} {kind} {}{peers}", get_names(&targets.nodes))
    }
}

/// Returns the sum of the samples that start with `prefix`, over the running nodes of `role`.
pub fn sum_metric(nodes: &[Node], role: Role, prefix: &str) -> anyhow::Result<f64> {
    let mut sum = 0.0;
    for node in nodes.iter().filter(|node| node.role == role && node.is_running()) {
        sum += read_metric(node, prefix)?
            .with_context(|| format!("{} exports no metric {prefix}", node.address))?;
    }
    Ok(sum)
}

/// Returns the sum of the node's samples that start with `prefix`, if it has any.
fn read_metric(node: &Node, prefix: &str) -> anyhow::Result<Option<f64>> {
    read_metrics(node, &[prefix], DEFAULT_TIMEOUT).map(|[value]| value)
}

/// Like [`read_metric`] for each of `prefixes`, with one request.
pub(crate) fn read_metrics<const COUNT: usize>(
    node: &Node,
    prefixes: &[impl AsRef<str>; COUNT],
    timeout: Duration,
) -> anyhow::Result<[Option<f64>; COUNT]> {
    let response = request_http(node, "/metrics", timeout)?;
    Ok(prefixes.each_ref().map(|prefix| {
        let samples = response.lines().filter(|line| line.starts_with(prefix.as_ref()));
        let values = samples.filter_map(|line| line.rsplit_once(' ')?.1.parse::<f64>().ok());
        values.reduce(|sum, value| sum + value)
    }))
}

/// Returns the whole response of the node's monitoring endpoint.
fn request_http(node: &Node, path: &str, timeout: Duration) -> anyhow::Result<String> {
    let address = node.get_flag("--metrics-listen").context("the node has no --metrics-listen")?;
    let mut stream = std::net::TcpStream::connect(address)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    Ok(std::io::read_to_string(stream)?)
}

impl Testbed for TercetCluster {
    fn get_nodes(&self) -> &[Node] {
        self.cluster.nodes()
    }

    fn get_endpoint(&self) -> Endpoint {
        Endpoint {
            addresses: self.cluster.get_addresses(Role::Compute),
            password: self.credentials.as_ref().map(|credentials| credentials.password.clone()),
            tls: self.credentials.as_ref().map(|credentials| credentials.tls.clone()),
            ..Endpoint::default()
        }
    }

    fn get_monitor(&self) -> ProcessMonitor {
        self.monitor.clone()
    }

    fn resize(&mut self, resize: Resize) -> anyhow::Result<()> {
        ensure!(self.proxy.is_none(), "--resize cannot add nodes behind the proxy");
        resize.apply(&mut self.cluster, &mut self.drained_nodes);
        self.register_processes();
        self.set_read_limit(self.read_limit)
    }

    fn get_zone_traffic(&self) -> Option<TrafficCounter> {
        self.proxy.as_ref().map(Proxy::get_zone_traffic)
    }

    fn read_logs(&self) -> Vec<String> {
        (0..self.get_nodes().len()).map(|index| self.cluster.read_log(index)).collect()
    }

    fn check_for_crashes(&self) -> anyhow::Result<()> {
        for (index, node) in self.get_nodes().iter().enumerate() {
            if !self.stopped_nodes.contains(&index) && !node.is_running() {
                let log = self.cluster.read_log(index);
                let lines: Vec<_> = log.lines().collect();
                let start = lines
                    .iter()
                    .rposition(|line| line.contains("panicked"))
                    .unwrap_or(lines.len().saturating_sub(3));
                bail!(
                    "{} exited: {}",
                    self.cluster.get_node_name(index),
                    lines[start..lines.len().min(start + 3)].join(" | ")
                );
            }
        }
        Ok(())
    }

    fn wait_until_recovered(&self) -> anyhow::Result<()> {
        self.wait_until_ready(RECOVERY_TIMEOUT)?;
        self.wait_for_status("balanced and loaded", RECOVERY_TIMEOUT, |status| {
            let mut nodes = status["compute_nodes"].as_array().into_iter().flatten();
            status["is_stable"] == true
                && nodes
                    .all(|node| node["slot_count"] != 0 && node["partly_resident_slot_count"] == 0)
        })
    }

    fn find_leader(&self) -> anyhow::Result<NodeIndex> {
        let leader_address = &self.read_status()?["leader_address"];
        let index = self.get_nodes().iter().position(|node| *leader_address == node.address);
        index.with_context(|| format!("leader_address {leader_address} is not a node"))
    }

    fn inject_fault(&mut self, kind: FaultKind, targets: &FaultTargets) -> anyhow::Result<()> {
        use FaultKind::*;
        ensure!(
            !kind.needs_loop_disks() || !self.disks.is_empty(),
            "{kind} is not in the schedule"
        );
        // The restart at the end of this fault would hide an earlier crash.
        self.check_for_crashes()?;
        self.log_event("inject", kind, targets)?;
        let nodes = &targets.nodes;
        if matches!(kind, Kill | PowerLoss | Wipe | Rollback | Truncate | Corrupt) {
            self.kill_nodes(nodes)?;
        }
        if matches!(kind, Terminate | FailDisk) {
            self.stopped_nodes.extend(nodes);
        }
        let mut directories = self.get_data_directories(nodes).into_iter();
        match kind {
            Kill => {}
            Terminate => self
                .filter_running(nodes)
                .into_iter()
                .for_each(|index| self.cluster.terminate(index)),
            Pause => {
                self.signal_nodes(nodes, Signal::STOP);
                // Waits until every thread has stopped.
                self.filter_running(nodes).into_iter().for_each(|index| self.cluster.pause(index))
            }
            Partition | OneWay | Delay | LossyDelay | Reset => {
                self.change_links(kind, targets, 1)?
            }
            StallDisk => self.apply_to_disks(nodes, LoopDisk::freeze)?,
            SlowDisk => self.apply_to_disks(nodes, LoopDisk::slow_down)?,
            FillDisk => self.apply_to_disks(nodes, LoopDisk::fill)?,
            FailDisk | PowerLoss => self.apply_to_disks(nodes, LoopDisk::shut_down)?,
            Snapshot => self.take_snapshots(nodes)?,
            Wipe => directories.try_for_each(|(_, directory)| empty_directory(&directory))?,
            Rollback => directories.try_for_each(|(index, directory)| {
                replace_directory(&self.get_snapshot_directory(index), &directory)
            })?,
            Truncate | Corrupt => directories.try_for_each(|(_, directory)| {
                damage_files(&directory, kind == Truncate, &mut self.rng)
            })?,
        }
        Ok(())
    }

    fn end_fault(&mut self, kind: FaultKind, targets: &FaultTargets) -> anyhow::Result<()> {
        use FaultKind::*;
        self.log_event("end", kind, targets)?;
        let nodes = &targets.nodes;
        match kind {
            Kill | Terminate | Wipe | Rollback | Truncate | Corrupt => self.start_nodes(nodes)?,
            Pause => self.signal_nodes(nodes, Signal::CONT),
            Partition | OneWay | Delay | LossyDelay | Reset => {
                self.change_links(kind, targets, -1)?
            }
            StallDisk | SlowDisk => self.apply_to_disks(nodes, LoopDisk::thaw)?,
            FillDisk => self.apply_to_disks(nodes, LoopDisk::release_space)?,
            FailDisk | PowerLoss => {
                self.cluster.kill_nodes(&self.filter_running(nodes));
                self.apply_to_disks(nodes, LoopDisk::remount)?;
                self.start_nodes(nodes)?;
            }
            Snapshot => {}
        }
        Ok(())
    }
}
