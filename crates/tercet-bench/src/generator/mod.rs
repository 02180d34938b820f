//! Sends a workload to a cluster from several threads, in an open or closed loop.

mod availability;
mod connection;
mod ramp;
mod recorder;
mod router;
mod shard;
mod worker;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Barrier, OnceLock, mpsc};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use humantime::parse_duration;
use tercet_resp::SLOT_COUNT;
use tercet_testkit::{ClientTls, Connection, SlotOwner};

use self::availability::Availability;
pub use self::availability::get_slot_tag;
pub use self::ramp::{Ramp, RampProgress};
use self::recorder::Interval;
use self::shard::Shard;
use self::worker::Worker;
pub use self::worker::{is_refusal, parse_redirect};
use crate::affinity::{GENERATOR_THREAD_NAME, SLEEPING_GENERATOR_THREAD_NAME};
use crate::report::{Report, Second};
use crate::resources::{MachineTime, ProcessMonitor, sum_usage};
use crate::traffic::TrafficCounter;
use crate::workload::Workload;

const MAX_ERROR_SAMPLE_COUNT: usize = 3;
const CONTROL_TIMEOUT: Duration = Duration::from_secs(5);
/// A replica is listed once it has loaded its large and hot keys.
const REPLICA_TIMEOUT: Duration = Duration::from_mins(2);

/// How to reach a cluster.
#[derive(Clone, Default, clap::Args)]
pub struct Endpoint {
    /// Client addresses of one or more nodes, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    pub addresses: Vec<String>,

    /// File that holds the password of the default user
    #[arg(long = "password-file", value_name = "PATH", value_parser = read_password)]
    pub password: Option<String>,

    /// Replaces the host of every advertised address, so that clients bypass a proxy.
    #[arg(skip)]
    pub host_override: Option<std::net::IpAddr>,

    #[arg(skip)]
    pub tls: Option<ClientTls>,
}

fn read_password(path: &str) -> std::io::Result<String> {
    Ok(std::fs::read_to_string(path)?.trim().to_owned())
}

impl Endpoint {
    /// Opens an authenticated blocking connection to `address`.
    pub fn connect_to(&self, address: &str, timeout: Duration) -> anyhow::Result<Connection> {
        let resolved_address = self.resolve_address(address)?.to_string();
        let mut connection = Connection::open_with_timeout(&resolved_address, timeout)
            .with_context(|| format!("cannot connect to {address}"))?
            .with_tls(self.tls.as_ref());
        if let Some(password) = &self.password {
            let reply = connection.try_call(["AUTH", password])?;
            ensure!(reply.is_ok(), "{address} refused AUTH: {reply:?}");
        }
        Ok(connection)
    }

    /// Returns the result of `request` on the first address where it succeeds.
    pub fn query_any<T>(
        &self,
        request: impl Fn(&mut Connection) -> std::io::Result<T>,
    ) -> anyhow::Result<T> {
        let mut result = Err(anyhow::anyhow!("addresses is empty"));
        for address in &self.addresses {
            result =
                result.or_else(|_| Ok(request(&mut self.connect_to(address, CONTROL_TIMEOUT)?)?));
        }
        result
    }

    pub fn read_slot_map(&self) -> anyhow::Result<Vec<SlotOwner>> {
        self.query_any(Connection::read_slot_map)
    }

    fn read_shards(&self) -> anyhow::Result<Vec<Shard>> {
        self.query_any(|connection| {
            let reply = connection.try_call(["CLUSTER", "SLOTS"])?;
            let describe_error = || format!("unexpected CLUSTER SLOTS reply {reply:?}");
            Shard::parse_all(&reply).ok_or_else(|| std::io::Error::other(describe_error()))
        })
    }

    /// Waits until every slot is listed with an endpoint in each of `zones`.
    fn wait_for_replicas(&self, zones: &[String]) -> anyhow::Result<()> {
        let deadline = Instant::now() + REPLICA_TIMEOUT;
        let lacks_zone =
            |shard: &Shard| zones.iter().any(|zone| shard.find_address_in(zone).is_none());
        while let Some(shard) = self.read_shards()?.into_iter().find(lacks_zone) {
            ensure!(
                Instant::now() < deadline,
                "--replica-reads needs an endpoint in each of {zones:?}, but slots {:?} have {:?}",
                shard.owner.slots,
                shard.zones
            );
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    fn resolve_address(&self, address: &str) -> anyhow::Result<std::net::SocketAddr> {
        let candidates = std::net::ToSocketAddrs::to_socket_addrs(address);
        let mut resolved = (candidates.ok().and_then(|mut candidates| candidates.next()))
            .with_context(|| format!("cannot resolve address {address:?}"))?;
        resolved.set_ip(self.host_override.unwrap_or(resolved.ip()));
        Ok(resolved)
    }
}

/// When `WAITAOF 1 1 0` follows a pipeline that contains a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WaitAof {
    /// In the same packet
    Pipelined,
    /// After the pipeline's replies
    Separate,
}

/// A part of an open loop that has another rate.
#[derive(Clone, Debug)]
pub struct Surge {
    pub rate: f64,
    /// From the end of the warm-up.
    pub offsets: Range<Duration>,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct LoadConfig {
    /// Operations per second, with Poisson arrivals; 0 selects a closed loop
    #[arg(long, default_value_t = 0)]
    pub rate: u64,

    /// Multiply the rate, and the online players of --population, by a factor that changes linearly
    /// between these points, such as 1@1m,10@16m. It is 1 at the end of the warm-up
    #[arg(long, value_name = "FACTOR@TIME,...", requires = "rate")]
    pub ramp: Option<Ramp>,

    #[arg(skip)]
    pub surge: Option<Surge>,

    /// Length of the measurement. Above 1 s it is rounded up to whole seconds
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub duration: Duration,

    /// Length of the unmeasured load before it
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    pub warmup: Duration,

    /// Total connections, divided evenly among threads and nodes
    #[arg(long, default_value = "1000")]
    pub connections: NonZeroUsize,

    /// Largest percentage of a node's connections that carry retries, such as the backlog of a slot
    /// that has recovered. Each thread uses at least one
    #[arg(long, default_value = "25")]
    pub retry_percent: NonZeroUsize,

    /// Operations that a connection sends together
    #[arg(long, default_value = "1")]
    pub pipeline: NonZeroUsize,

    /// Generator threads [default: a third of the cores]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,

    /// Zones of the generator threads, such as a,b,c. Also reports the bytes across zones
    #[arg(long, visible_alias = "zone", value_name = "ZONE", value_delimiter = ',')]
    pub client_zones: Vec<String>,

    /// Send reads to the slot's endpoint in the thread's zone, which may be a replica
    #[arg(long, requires = "client_zones")]
    pub replica_reads: bool,

    /// Added to each exchange with a node in another zone.
    #[arg(skip)]
    pub client_round_trip: Duration,

    /// Time after which an operation fails [default: 250ms with --fault, otherwise 10s]
    #[arg(long, value_parser = parse_duration)]
    pub timeout: Option<Duration>,

    /// Latency above which a request is late; 100ms is usual on separate machines
    #[arg(long, default_value = "50ms", value_parser = parse_duration)]
    pub late_threshold: Duration,

    /// Sleep when idle instead of busy-polling. Frees cores on a small machine, but charges the
    /// servers for the generator's wake-ups (journal/bench-generator.md)
    #[arg(long)]
    pub no_busy_poll: bool,

    /// Confirm writes with WAITAOF [default: pipelined for a durable peer, otherwise never]
    #[arg(long)]
    pub waitaof: Option<WaitAof>,

    /// Nodes whose slots are excluded from the figures for unaffected slots
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub affected_nodes: Vec<String>,

    /// Start the warm-up at this UTC time, such as 2027-01-31T12:00:00Z, together with other generators
    #[arg(long, value_name = "TIME")]
    pub start_at: Option<humantime::Timestamp>,

    /// Do only this part of the preload, and of population's logins and logouts; other machines do
    /// the other parts
    #[arg(long, visible_alias = "preload-part", value_name = "INDEX/COUNT", default_value = "0/1")]
    pub part: crate::part::Part,

    /// Preload only the keys in these slots, and connect only to their owners
    #[arg(long, value_name = "FIRST-LAST", default_value = "0-16383", value_parser = parse_slot_range)]
    pub preload_slots: RangeInclusive<u16>,

    /// Print each second's figures to standard error
    #[arg(long)]
    pub progress: bool,
}

fn parse_slot_range(text: &str) -> Result<RangeInclusive<u16>, String> {
    let parse_bounds = |(first, last): (&str, &str)| Some(first.parse().ok()?..=last.parse().ok()?);
    (text.split_once('-').and_then(parse_bounds))
        .filter(|slots| !slots.is_empty() && *slots.end() < SLOT_COUNT)
        .ok_or(format!("expected FIRST-LAST with FIRST <= LAST < {SLOT_COUNT}, such as 0-272"))
}

impl LoadConfig {
    fn get_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let count = self.threads.map_or((core_count / 3).max(1), usize::from);
        count.min(self.connections.get()).next_multiple_of(self.client_zones.len().max(1))
    }

    fn get_rate(&self, offset: Duration) -> f64 {
        let surge = self.surge.as_ref().filter(|surge| surge.offsets.contains(&offset));
        let factor = self.get_ramp_progress(offset).get_factor();
        surge.map_or(self.rate as f64 * factor, |surge| surge.rate)
    }

    fn get_ramp_progress(&self, offset: Duration) -> RampProgress {
        self.ramp.as_ref().map(|ramp| ramp.get_progress(offset)).unwrap_or_default()
    }

    fn get_timeout(&self) -> Duration {
        self.timeout.unwrap_or(Duration::from_secs(10))
    }

    /// Returns the end of the warm-up. A generator that is late for `start_at` shortens its
    /// warm-up, so that its windows coincide with those of the others.
    fn get_start_time(&self) -> Instant {
        let get_delay = |start_at: &humantime::Timestamp| {
            (**start_at + self.warmup).duration_since(SystemTime::now()).unwrap_or_default()
        };
        Instant::now() + self.start_at.as_ref().map_or(self.warmup, get_delay)
    }

    fn get_rounded_duration(&self) -> Duration {
        match self.get_second_count() {
            1 => self.duration,
            second_count => Duration::from_secs(second_count),
        }
    }

    fn get_second_count(&self) -> u64 {
        (self.duration.as_secs_f64().ceil() as u64).max(1)
    }
}

/// One run of the generator.
pub struct Run<'a> {
    pub endpoint: &'a Endpoint,
    pub config: &'a LoadConfig,
    pub monitor: ProcessMonitor,
    /// The end of the warm-up. Set once every thread has connected.
    pub start_time: OnceLock<Instant>,
    /// The slots that the workload uses. Their owners share all connections.
    pub slots: RangeInclusive<u16>,
    /// Counts this run's connections to other zones, beside those that it has already.
    pub zone_traffic: TrafficCounter,
    is_slot_affected: Vec<AtomicBool>,
}

/// State that the threads of a run share.
struct Shared<'a> {
    run: &'a Run<'a>,
    slot_map: Vec<Shard>,
    availability: Availability,
    connected: Barrier,
}

impl<'a> Run<'a> {
    pub fn new(endpoint: &'a Endpoint, config: &'a LoadConfig, monitor: ProcessMonitor) -> Self {
        let is_slot_affected = (0..SLOT_COUNT).map(|_| false.into()).collect();
        let slots = 0..=SLOT_COUNT - 1;
        let (start_time, zone_traffic) = Default::default();
        Self { endpoint, config, monitor, start_time, slots, zone_traffic, is_slot_affected }
    }

    pub fn get_ramp_progress(&self) -> RampProgress {
        let start_time = self.start_time.get().filter(|_| self.config.ramp.is_some());
        self.config.get_ramp_progress(start_time.map(Instant::elapsed).unwrap_or_default())
    }

    /// Excludes the slots that `slot_map` gives to `addresses` from further figures for unaffected slots.
    pub fn mark_affected(&self, slot_map: &[SlotOwner], addresses: &[String]) {
        let owners = slot_map.iter().filter(|owner| addresses.contains(&owner.address));
        for slot in owners.flat_map(|owner| owner.slots.clone()) {
            self.is_slot_affected[usize::from(slot)].store(true, Ordering::Relaxed);
        }
    }

    /// Sends `workload` until it is exhausted or the duration has passed.
    pub fn execute(&self, workload: &impl Workload) -> anyhow::Result<Report> {
        if self.config.replica_reads {
            self.endpoint.wait_for_replicas(&self.config.client_zones)?;
        }
        let slot_map = self.endpoint.read_shards()?;
        if slot_map.is_empty() {
            bail!("CLUSTER SLOTS is empty on {:?}", self.endpoint.addresses);
        }
        for zone in &self.config.client_zones {
            ensure!(
                slot_map.iter().any(|shard| shard.find_address_in(zone).is_some()),
                "--client-zones has {zone:?}, but no node in CLUSTER SLOTS has that availability-zone"
            );
        }
        let owners = Vec::from_iter(slot_map.iter().map(|shard| shard.owner.clone()));
        self.mark_affected(&owners, &self.config.affected_nodes);
        let thread_count = self.config.get_thread_count();
        let shared = Shared {
            run: self,
            slot_map,
            availability: Availability::new(),
            connected: Barrier::new(thread_count),
        };
        let (sender, receiver) = mpsc::channel();
        let workers = std::iter::repeat_n(sender, thread_count)
            .enumerate()
            .map(|(index, sender)| Worker::new(&shared, workload, index, sender))
            .collect::<anyhow::Result<Vec<_>>>()?;
        let mut report = std::thread::scope(|scope| {
            for worker in workers {
                let name = if self.config.no_busy_poll {
                    SLEEPING_GENERATOR_THREAD_NAME
                } else {
                    GENERATOR_THREAD_NAME
                };
                let builder = std::thread::Builder::new().name(name.to_owned());
                builder.spawn_scoped(scope, || worker.run()).expect("cannot start a thread");
            }
            self.collect_intervals(receiver, thread_count)
        });
        shared.availability.fill_report(*self.start_time.wait(), &mut report);
        Ok(report)
    }

    /// Merges the threads' intervals, and samples the servers after each second.
    fn collect_intervals(
        &self,
        receiver: mpsc::Receiver<(u64, Interval)>,
        thread_count: usize,
    ) -> Report {
        let start_time = *self.start_time.wait();
        std::thread::sleep(start_time.saturating_duration_since(Instant::now()));
        let initial_machine_time = MachineTime::read();
        let initial_zone_bytes = self.zone_traffic.count_bytes();
        let initial_usage = self.monitor.sample_usage();
        let (mut last_usage, mut peak_usage) = (initial_usage.clone(), initial_usage.clone());
        let start_time_utc = Some(SystemTime::now() - start_time.elapsed());
        let mut report = Report { start_time_utc, ..Report::default() };
        let mut add_second = |interval: Interval| {
            let Interval { affected: mut all, unaffected, generator_lag, error_samples, .. } =
                interval;
            all.merge(&unaffected);
            let previous_total = sum_usage(&last_usage);
            last_usage = self.monitor.sample_usage();
            let total = sum_usage(&last_usage);
            if total.rss_bytes > sum_usage(&peak_usage).rss_bytes {
                peak_usage = last_usage.clone();
            }
            let second = Second {
                all: all.summarize(),
                unaffected: unaffected.summarize(),
                cpu_seconds: total.cpu_seconds - previous_total.cpu_seconds,
                rss_bytes: total.rss_bytes,
                outcomes: all.clone(),
                unaffected_outcomes: unaffected.clone(),
            };
            if self.config.progress {
                eprintln!(
                    "{:4} s: {} ok, read {} ms, write {} ms, {:.1} cores, failures {:?}, retries {:?}",
                    report.series.len(),
                    all.success_count,
                    second.all.read,
                    second.all.write,
                    second.cpu_seconds,
                    all.failure_counts,
                    all.retry_counts,
                );
            }
            report.series.push(second);
            report.outcomes.merge(&all);
            report.unaffected_outcomes.merge(&unaffected);
            report.affected_timeline.merge(&interval.affected_timeline);
            report.unaffected_timeline.merge(&interval.unaffected_timeline);
            report.generator_lag.merge(&generator_lag);
            report.unaffected_round_trips.merge(&interval.unaffected_round_trips);
            report.zones.merge(&interval.zones);
            report.error_samples.extend(error_samples);
            report.error_samples.truncate(MAX_ERROR_SAMPLE_COUNT);
        };
        let mut incomplete = BTreeMap::<u64, (usize, Interval)>::new();
        for (second_index, interval) in receiver {
            let (received_count, merged) = incomplete.entry(second_index).or_default();
            merged.merge(interval);
            *received_count += 1;
            if *received_count == thread_count {
                add_second(incomplete.remove(&second_index).expect("the entry exists").1);
            }
        }
        incomplete.into_values().for_each(|(_, interval)| add_second(interval));

        for (role, usage) in &mut last_usage {
            usage.subtract_counters(&initial_usage.get(role).copied().unwrap_or_default());
            usage.rss_bytes = peak_usage.get(role).map_or(0, |peak| peak.rss_bytes);
        }
        report.usage = last_usage;
        report.zones.bytes = self.zone_traffic.count_bytes_since(&initial_zone_bytes);
        report.steal_percent = MachineTime::read().get_steal_percent(initial_machine_time);
        report.duration_seconds =
            start_time.elapsed().as_secs_f64().min(self.config.get_second_count() as f64);
        report.summary = report.outcomes.summarize();
        report
    }
}
