//! Runs one load on a fresh local cluster of Tercet or of a peer.

use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use bytesize::ByteSize;
use clap::{Parser, ValueEnum};
use tercet_testkit::{Cluster, ClusterBuilder};

use crate::affinity::ThreadPinning;
use crate::background::BackgroundLoad;
use crate::contention::CpuContention;
use crate::generator::{LoadConfig, Run, WaitAof};
use crate::phase::{PhaseStart, summarize_phases};
use crate::recovery::measure_recovery;
use crate::report::Report;
use crate::resources::read_usage;
use crate::scaling::Limits;
use crate::starvation::Starvation;
use crate::takeover::{LogTail, WrittenTail, write_ballast};
use crate::takeover_steps::measure_steps;
use crate::testbed::{
    Fault, FaultKind, PeerCluster, PeerConfig, Replication, Resize, ScheduleResult, TercetCluster,
    TercetConfig, Testbed, run_in_network_namespace, run_observed_schedule, start_packet_loss,
};
use crate::workload::WorkloadConfig;
use crate::{cold, disk_usage, random_pauses, rebuild, starvation, surge, warmth};

pub(crate) const FAULT_RUN_TIMEOUT: Duration = Duration::from_millis(250);
const LOOP_DISK_BYTES: u64 = 32 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum System {
    Tercet,
    /// Two replicas, appendfsync always, WAITAOF
    ValkeyDurable,
    RedisDurable,
    /// One asynchronous replica
    ValkeyAsync,
    RedisAsync,
    /// No replica and no persistence
    ValkeyMemory,
    RedisMemory,
}

impl System {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().to_owned()
    }

    pub fn get_peer(self) -> Option<(&'static str, Replication)> {
        match self {
            Self::Tercet => None,
            Self::ValkeyDurable => Some(("valkey-server", Replication::Durable)),
            Self::RedisDurable => Some(("redis-server", Replication::Durable)),
            Self::ValkeyAsync => Some(("valkey-server", Replication::Async)),
            Self::RedisAsync => Some(("redis-server", Replication::Async)),
            Self::ValkeyMemory => Some(("valkey-server", Replication::None)),
            Self::RedisMemory => Some(("redis-server", Replication::None)),
        }
    }
}

/// The clusters, faults, workload and load of an experiment.
#[derive(Clone, Debug, clap::Parser)]
#[command(args_override_self = true)]
pub struct Experiment {
    /// Compute nodes, and primaries of the peers
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..=300))]
    pub compute_nodes: u16,

    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..=300))]
    pub storage_nodes: u16,

    /// Event loops of each compute node
    #[arg(long, default_value_t = 2)]
    pub compute_threads: usize,

    /// The tercet binary [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    pub binary: Option<std::path::PathBuf>,

    /// Further arguments for the peers' servers, such as '--io-threads 4'
    #[arg(long, value_name = "ARGUMENTS", default_value = "", allow_hyphen_values = true)]
    pub peer_arguments: String,

    /// Round trip that a proxy adds between zones. Clients are delayed only with --client-zones
    #[arg(long, default_value = "0ms", value_parser = humantime::parse_duration)]
    pub zone_round_trip: Duration,

    /// Another round trip between Tercet's zones a and b, such as 200us
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[arg(requires = "zone_round_trip")]
    pub near_zone_round_trip: Option<Duration>,

    /// Use TLS for Tercet's clients, and mutual TLS between its nodes
    #[arg(long, conflicts_with_all = ["cold", "log_tail"])]
    pub tls: bool,

    /// Give each generator thread, proxy thread and event loop a core of its own. Removes
    /// scheduling delays from a latency measurement, but leaves few cores for bulk work
    /// (journal/latency-healthy.md)
    #[arg(long)]
    pub pin_threads: bool,

    /// A fault, timed from the end of the warm-up, such as kill:compute-0@5s or
    /// pause:leader-zone@5s+15s; repeatable (see docs/fault-testing.md)
    #[arg(long = "fault", value_name = "FAULT")]
    pub faults: Vec<Fault>,

    /// Add or drain Tercet's nodes until it has these numbers, at a time from the end of the warm-up,
    /// such as 12/6@30s; repeatable
    #[arg(long = "resize", value_name = "COMPUTE/STORAGE@TIME")]
    #[arg(conflicts_with_all = ["rounds", "zone_round_trip", "log_tail", "random_pauses"])]
    #[arg(conflicts_with_all = ["measure_disk", "measure_fetches", "surge_factor"])]
    pub resizes: Vec<Resize>,

    /// Measure the capacity, then offer half of it, and this multiple of it for half of the run
    #[arg(long = "surge", value_name = "FACTOR", value_parser = clap::value_parser!(u16).range(1..))]
    #[arg(conflicts_with_all = ["rate", "faults", "random_pauses", "measure_disk", "measure_fetches"])]
    pub surge_factor: Option<u16>,

    /// Measurements on each cluster. Between them, the faults end and the cluster recovers
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub rounds: u32,

    /// An environment variable of Tercet's nodes, such as TERCET_MAX_MEMORY=1GB; repeatable
    #[arg(long = "env", value_name = "NAME=VALUE")]
    pub environment: Vec<String>,

    /// Workload and load flags of a further, unmeasured load, and its --start time; repeatable
    #[arg(long = "background", value_name = "FLAGS", allow_hyphen_values = true)]
    pub background_loads: Vec<String>,

    /// A part of the run that is also reported by itself, such as stalled@60s; repeatable
    #[arg(long = "phase", value_name = "NAME@START")]
    pub phases: Vec<PhaseStart>,

    /// Also report the disk space and write amplification of Tercet's storage nodes
    #[arg(long, conflicts_with_all = ["ballast", "faults"])]
    pub measure_disk: bool,

    /// Empty the page cache before each round, and also report Tercet's disk reads and its RAM
    /// with the page cache
    #[arg(long, conflicts_with_all = ["measure_disk", "log_tail"])]
    pub measure_fetches: bool,

    /// Also report how fast Tercet's storage nodes copy and confirm replicas after the first fault
    #[arg(long, requires = "faults", conflicts_with_all = ["measure_fetches", "log_tail", "phases"])]
    pub measure_rebuild: bool,

    /// Also report the time from the last fault or restart until Tercet's slots have settled, and
    /// their successors hold the hot keys again
    #[arg(long, requires = "faults", requires = "wait_for_successors")]
    #[arg(conflicts_with_all = ["measure_rebuild", "measure_fetches", "log_tail", "resizes"])]
    pub measure_warmth: bool,

    /// Restart Tercet's compute nodes before each round, so that no value is resident. A low
    /// TERCET_MAX_LOAD_RATE keeps it so
    #[arg(long)]
    pub cold: bool,

    /// Before each round, wait until Tercet's successors hold their large keys and hot keys
    #[arg(long)]
    pub wait_for_successors: bool,

    /// Stop a random node of Tercet for this long about once a second, and count takeovers
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[arg(conflicts_with_all = ["faults", "measure_disk", "measure_fetches"])]
    pub random_pauses: Option<Duration>,

    /// Take half of the CPU time of these nodes of Tercet, such as compute-0 or owner-0, from 5 s
    /// after the warm-up on, and report the late requests and the moves
    #[arg(long = "starve", value_name = "NODES")]
    #[arg(conflicts_with_all = ["random_pauses", "log_tail", "resizes", "surge_factor"])]
    #[arg(conflicts_with_all = ["measure_disk", "measure_fetches", "measure_rebuild", "measure_warmth"])]
    pub starved_nodes: Option<String>,

    /// How --starve does that
    #[arg(long, default_value = "quota", requires = "starved_nodes")]
    pub starvation: Starvation,

    /// After the preload, drop this share of the packets between Tercet's nodes. Requires root, ip
    /// and nft
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..100))]
    pub packet_loss: Option<u8>,

    /// During each round, take this share of every core in bursts of about 1 ms, like a
    /// hypervisor's steal. Requires root
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..100))]
    pub cpu_contention: Option<u8>,

    /// Further data, in 1 KB strings, for the slots of Tercet's compute-0
    #[arg(long, value_name = "SIZE")]
    pub ballast: Option<ByteSize>,

    /// Write a log tail to Tercet's slot 0, and time its takeover after a fault on owner-0
    #[arg(long, requires = "faults")]
    pub log_tail: Option<LogTail>,

    /// Bytes of records in the log tail
    #[arg(long, value_name = "SIZE", default_value = "2GB")]
    pub log_tail_size: ByteSize,

    /// Members of the sorted set in the log tail
    #[arg(long, default_value_t = 5_000_000)]
    pub log_tail_members: u32,

    #[command(flatten)]
    pub limits: Limits,

    #[command(flatten)]
    pub workload: WorkloadConfig,

    #[command(flatten)]
    pub load: LoadConfig,
}

impl Experiment {
    /// Parses `flags`, which are quoted as in a shell.
    pub fn parse_flags(flags: &str) -> anyhow::Result<Self> {
        let words = shlex::split(&format!("experiment {flags}"));
        let experiment = Self::try_parse_from(
            words.with_context(|| format!("{flags:?} has an unclosed quotation"))?,
        )?;
        experiment.parse_background_loads().map(|_| experiment)
    }

    fn parse_background_loads(&self) -> anyhow::Result<Vec<BackgroundLoad>> {
        let parse_load = |flags: &String| BackgroundLoad::parse_flags(flags, self.load.duration);
        self.background_loads.iter().filter_map(|flags| parse_load(flags).transpose()).collect()
    }

    /// Starts a cluster, preloads it, and returns the report of each round.
    pub fn run(&self, system: System) -> anyhow::Result<Vec<Report>> {
        self.scale_down(system)?.run_scaled(system)
    }

    fn run_scaled(&self, system: System) -> anyhow::Result<Vec<Report>> {
        if system != System::Tercet {
            let mut testbed = self.start_testbed(system)?;
            self.preload(system, &*testbed)?;
            return self.run_rounds(&mut *testbed, |testbed| self.measure_load(system, testbed));
        }
        match self.packet_loss {
            Some(_) => run_in_network_namespace(|| self.run_tercet()),
            None => self.run_tercet(),
        }
    }

    fn run_tercet(&self) -> anyhow::Result<Vec<Report>> {
        let (system, mut testbed) = (System::Tercet, self.start_tercet()?);
        self.preload(system, &testbed)?;
        if let Some(size) = self.ballast {
            write_ballast(&testbed, size)?;
        }
        if self.load.rate > 0 || self.surge_factor.is_some() || self.measure_fetches {
            testbed.wait_for_idle_storage();
        }
        let tail =
            self.log_tail.map(|kind| WrittenTail::write(self, &testbed, kind)).transpose()?;
        if let Some(percent) = self.packet_loss {
            start_packet_loss(testbed.get_nodes(), percent)?;
        }
        self.run_rounds(&mut testbed, |testbed| {
            if self.cold {
                cold::restart_compute_nodes(testbed)?;
            }
            self.workload.start_sessions(&testbed.get_endpoint(), &self.load)?;
            let successor_wait =
                self.wait_for_successors.then(|| testbed.wait_for_successors()).transpose()?;
            if testbed.cluster.has_variable("TERCET_MAX_MEMORY") {
                // Without requests, the successors' keys have displaced keys that are in use.
                self.workload.start_sessions(&testbed.get_endpoint(), &self.load)?;
            }
            testbed.set_read_limit(self.get_read_limit())?;
            let (mut report, schedule) = match (&tail, self.random_pauses) {
                (Some(tail), _) => tail.measure_round(self, testbed),
                (_, Some(duration)) => random_pauses::measure_round(self, testbed, duration),
                _ if let Some(selector) = &self.starved_nodes => {
                    starvation::measure_round(self, testbed, selector)
                }
                _ if self.measure_rebuild => rebuild::measure_round(self, testbed),
                _ if self.measure_warmth => warmth::measure_round(self, testbed),
                _ if self.measure_disk => disk_usage::measure_round(self, testbed),
                _ if self.measure_fetches => cold::measure_round(self, testbed),
                _ if !self.resizes.is_empty() => self.measure_resizes(testbed),
                _ => self.measure_load(system, testbed),
            }?;
            testbed.set_read_limit(None)?;
            report.add_measurements(
                successor_wait.map(|duration| ("successor wait s", duration.as_secs_f64())),
            );
            Ok((report, schedule))
        })
    }

    fn measure_load(
        &self,
        system: System,
        testbed: &mut dyn Testbed,
    ) -> anyhow::Result<(Report, ScheduleResult)> {
        match self.surge_factor {
            Some(factor) => surge::measure_round(self, system, testbed, factor.into()),
            None => self.measure_round(system, testbed, |_| Ok(Vec::new())),
        }
    }

    fn run_rounds<T: Testbed + ?Sized>(
        &self,
        testbed: &mut T,
        measure_round: impl Fn(&mut T) -> anyhow::Result<(Report, ScheduleResult)>,
    ) -> anyhow::Result<Vec<Report>> {
        let mut reports = Vec::new();
        for round in 1..=self.rounds {
            let (report, schedule) = measure_round(testbed)?;
            reports.push(report);
            // A cold round starts with a restart, so it need not wait for loading.
            if round < self.rounds && !(self.cold && self.faults.is_empty()) {
                for (kind, targets) in &schedule.active_faults {
                    testbed.end_fault(*kind, targets)?;
                }
                let start_time = Instant::now();
                testbed.wait_until_recovered()?;
                eprintln!("round {round}: recovered in {:.1?}", start_time.elapsed());
            }
        }
        Ok(reports)
    }

    pub fn start_testbed(&self, system: System) -> anyhow::Result<Box<dyn Testbed>> {
        let Some((program, replication)) = system.get_peer() else {
            return Ok(Box::new(self.start_tercet()?));
        };
        anyhow::ensure!(
            !self.tls && self.near_zone_round_trip.is_none(),
            "--tls and --near-zone-round-trip need --systems tercet"
        );
        Ok(Box::new(PeerCluster::start(&PeerConfig {
            program,
            replication,
            primary_count: self.compute_nodes.into(),
            has_faults: !self.faults.is_empty(),
            arguments: shlex::split(&self.peer_arguments)
                .context("--peer-arguments has an unclosed quotation")?,
            zone_round_trip: self.zone_round_trip,
            is_proxy_busy_polling: !self.load.no_busy_poll,
        })?))
    }

    pub(crate) fn create_cluster_builder(&self) -> ClusterBuilder {
        self.binary.iter().fold(Cluster::builder(), ClusterBuilder::binary)
    }

    fn start_tercet(&self) -> anyhow::Result<TercetCluster> {
        let mut builder = (self.create_cluster_builder())
            .compute_nodes(self.compute_nodes)
            .storage_nodes(self.storage_nodes)
            .added_nodes(self.count_added_nodes())
            .threads(self.compute_threads);
        if self.log_tail.is_some() {
            builder = builder.env("TERCET_CHECKPOINT_MIN_TAIL", 4 * self.log_tail_size.as_u64());
        }
        if self.log_tail.is_some() || self.ballast.is_some() || self.random_pauses.is_some() {
            // Placement by load would move the data away before the fault, or count as a takeover.
            builder = builder.env("TERCET_BALANCE_BY", "slots");
        }
        if let Some(size_bytes) = self.get_max_memory_bytes() {
            builder = builder.env("TERCET_MAX_MEMORY", size_bytes);
        }
        for variable in &self.environment {
            let (name, value) = variable
                .split_once('=')
                .with_context(|| format!("--env {variable:?} is not NAME=VALUE"))?;
            builder = builder.env(name, value);
        }
        let config = TercetConfig {
            builder: builder.separate_hosts(),
            schedule: &self.faults,
            zone_round_trip: self.zone_round_trip,
            is_proxy_busy_polling: !self.load.no_busy_poll,
            loop_disk_bytes: LOOP_DISK_BYTES,
            seed: self.workload.seed,
        };
        let testbed = match self.tls {
            true => TercetCluster::start_with_tls(config)?,
            false => TercetCluster::start(&config)?,
        };
        if let Some(round_trip) = self.near_zone_round_trip {
            testbed.set_round_trip(["a", "b"], round_trip)?;
        }
        Ok(testbed)
    }

    pub fn preload(&self, system: System, testbed: &dyn Testbed) -> anyhow::Result<()> {
        let start_time = Instant::now();
        let result = self.workload.preload(&testbed.get_endpoint(), &self.load);
        testbed.check_for_crashes().and(result)?;
        eprintln!("{}: preloaded in {:.1?}", system.get_name(), start_time.elapsed());
        Ok(())
    }

    /// Runs the load and the faults on a preloaded cluster.
    pub fn measure(&self, system: System, testbed: &mut dyn Testbed) -> anyhow::Result<Report> {
        Ok(self.measure_round(system, testbed, |_| Ok(Vec::new()))?.0)
    }

    /// Also runs `observe` on another thread, passing it the end of the warm-up, and adds the
    /// measurements that it returns.
    pub(crate) fn measure_round(
        &self,
        system: System,
        testbed: &mut dyn Testbed,
        observe: impl FnOnce(Instant) -> anyhow::Result<Vec<(&'static str, f64)>> + Send,
    ) -> anyhow::Result<(Report, ScheduleResult)> {
        let mut load = self.load.clone();
        let is_durable_peer = matches!(system.get_peer(), Some((_, Replication::Durable)));
        load.waitaof = is_durable_peer.then_some(load.waitaof.unwrap_or(WaitAof::Pipelined));
        if !self.faults.is_empty()
            || !self.resizes.is_empty()
            || self.random_pauses.is_some()
            || self.starved_nodes.is_some()
        {
            load.timeout.get_or_insert(FAULT_RUN_TIMEOUT);
        }
        let endpoint = testbed.get_endpoint();
        load.client_round_trip = self.zone_round_trip;
        let background_loads = self.parse_background_loads()?;
        background_loads.iter().try_for_each(|background| background.preload(&endpoint))?;
        let _contention = self.cpu_contention.map(CpuContention::start).transpose()?;
        let _pinning =
            self.pin_threads.then(|| ThreadPinning::start(testbed.get_monitor())).transpose()?;
        let mut run = Run::new(&endpoint, &load, testbed.get_monitor());
        if !load.client_zones.is_empty() {
            run.zone_traffic = testbed.get_zone_traffic().unwrap_or_default();
        }
        let result = std::thread::scope(|scope| {
            let generator = scope.spawn(|| self.workload.measure(&run));
            let start_time = loop {
                match (generator.is_finished(), run.start_time.get()) {
                    (_, Some(&start_time)) => break start_time,
                    (true, None) => {
                        return Err(join_thread(generator).expect_err("the run did not start"));
                    }
                    (false, None) => std::thread::sleep(Duration::from_millis(1)),
                }
            };
            let observer = scope.spawn(move || observe(start_time));
            let endpoint = &endpoint;
            let background_threads: Vec<_> = (background_loads.iter())
                .map(|background| scope.spawn(move || background.run(endpoint, start_time)))
                .collect();
            let mut survivors = endpoint.clone();
            let mut target_rss_bytes = 0;
            let mut first_fault = None;
            let schedule = run_observed_schedule(
                testbed,
                &self.faults,
                &self.resizes,
                start_time,
                |kind, nodes| {
                    if kind.needs_loop_disks() && kind != FaultKind::PowerLoss {
                        return Ok(());
                    }
                    let addresses: Vec<_> = nodes.iter().map(|node| node.address.clone()).collect();
                    // An earlier fault's target may not answer, so it is asked last.
                    survivors.addresses.sort_by_key(|address| addresses.contains(address));
                    run.mark_affected(&survivors.read_slot_map()?, &addresses);
                    target_rss_bytes =
                        nodes.iter().filter_map(|node| Some(read_usage(node.pid)?.rss_bytes)).sum();
                    first_fault.get_or_insert((start_time.elapsed(), SystemTime::now()));
                    Ok(())
                },
            )?;
            let mut report = Report { label: system.get_name(), ..join_thread(generator)? };
            report.phases = summarize_phases(&self.phases, &report);
            for thread in background_threads {
                let Report { summary, error_samples, .. } = join_thread(thread)?;
                report.error_samples.extend(error_samples);
                for (name, count) in [
                    ("background operations", summary.success_count),
                    ("background failures", summary.failure_count),
                ] {
                    *report.measurements.entry(name.to_owned()).or_default() += count as f64;
                }
            }
            let target_size =
                self.ballast.map(|_| ("target RSS GB", ByteSize(target_rss_bytes).as_gb()));
            report.add_measurements(join_thread(observer)?.into_iter().chain(target_size));
            if let Some((fault_offset, fault_time)) = first_fault {
                report.add_measurements(measure_recovery(&report, fault_offset));
                report.add_measurements(measure_steps(&testbed.read_logs(), fault_time));
            }
            Ok((report, schedule))
        });
        testbed.check_for_crashes().and(result)
    }
}

pub(crate) fn join_thread<T>(thread: std::thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}
