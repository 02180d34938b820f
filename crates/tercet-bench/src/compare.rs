//! Runs one load on fresh local clusters of several systems.

use std::time::{Duration, Instant};

use anyhow::Context;
use clap::ValueEnum;
use tercet_testkit::{Cluster, Role};

use crate::generator::{LoadConfig, Run, WaitAof};
use crate::report::Report;
use crate::testbed::{
    Fault, PeerCluster, PeerConfig, Replication, TercetCluster, TercetConfig, Testbed, run_schedule,
};
use crate::workload::WorkloadConfig;

const FAULT_RUN_TIMEOUT: Duration = Duration::from_millis(250);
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

    /// Round trip that a proxy adds between zones. Clients are not delayed
    #[arg(long, default_value = "0ms", value_parser = humantime::parse_duration)]
    pub zone_round_trip: Duration,

    /// A fault, timed from the end of the warm-up, such as kill:compute-0@5s or
    /// pause:leader-zone@5s+15s; repeatable (see docs/fault-testing.md)
    #[arg(long = "fault", value_name = "FAULT")]
    pub faults: Vec<Fault>,

    #[command(flatten)]
    pub workload: WorkloadConfig,

    #[command(flatten)]
    pub load: LoadConfig,
}

impl Experiment {
    /// Starts a cluster, preloads it and measures it.
    pub fn run(&self, system: System) -> anyhow::Result<Report> {
        let mut testbed = self.start_testbed(system)?;
        self.preload(system, &*testbed)?;
        self.measure(system, &mut *testbed)
    }

    pub fn start_testbed(&self, system: System) -> anyhow::Result<Box<dyn Testbed>> {
        let Some((program, replication)) = system.get_peer() else {
            return Ok(Box::new(self.start_tercet(&[])?));
        };
        Ok(Box::new(PeerCluster::start(&PeerConfig {
            program,
            replication,
            primary_count: self.compute_nodes.into(),
            arguments: shlex::split(&self.peer_arguments)
                .context("--peer-arguments has an unclosed quotation")?,
            zone_round_trip: self.zone_round_trip,
            is_proxy_busy_polling: !self.load.no_busy_poll,
        })?))
    }

    pub fn start_tercet(&self, environment: &[(&str, &str)]) -> anyhow::Result<TercetCluster> {
        let mut builder = Cluster::builder()
            .compute_nodes(self.compute_nodes)
            .storage_nodes(self.storage_nodes)
            .threads(self.compute_threads);
        for (name, value) in environment {
            builder = builder.env(name, value);
        }
        if let Some(binary) = &self.binary {
            builder = builder.binary(binary);
        }
        TercetCluster::start(&TercetConfig {
            builder,
            schedule: &self.faults,
            zone_round_trip: self.zone_round_trip,
            is_proxy_busy_polling: !self.load.no_busy_poll,
            loop_disk_bytes: LOOP_DISK_BYTES,
            seed: self.workload.seed,
        })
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
        let mut load = self.load.clone();
        let is_durable_peer = matches!(system.get_peer(), Some((_, Replication::Durable)));
        load.waitaof = is_durable_peer.then_some(load.waitaof.unwrap_or(WaitAof::Pipelined));
        for fault in &self.faults {
            load.timeout.get_or_insert(FAULT_RUN_TIMEOUT);
            let nodes = fault
                .resolve_targets(testbed)?
                .nodes
                .into_iter()
                .map(|index| &testbed.get_nodes()[index]);
            load.affected_nodes.extend(
                nodes.filter(|node| node.role == Role::Compute).map(|node| node.address.clone()),
            );
        }
        let endpoint = testbed.get_endpoint();
        let run = Run::new(&endpoint, &load, testbed.get_monitor());
        let report = std::thread::scope(|scope| {
            let generator = scope.spawn(|| self.workload.measure(&run));
            while run.start_time.get().is_none() && !generator.is_finished() {
                std::thread::sleep(Duration::from_millis(1));
            }
            if let Some(&start_time) = run.start_time.get() {
                run_schedule(testbed, &self.faults, start_time)?;
            }
            generator.join().expect("the generator panicked")
        });
        testbed.check_for_crashes()?;
        Ok(Report { label: system.get_name(), ..report? })
    }
}
