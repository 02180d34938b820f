//! Puts a cluster under load and records every request and reply.

mod client;
mod distributed;
mod replicas;
mod session;
mod wire;
mod workload;

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Mutex, RwLock};
use std::time::{Duration, Instant, SystemTime};

use rand::seq::IndexedRandom;
use tercet_bench::generator::Endpoint;
use tercet_resp::SLOT_COUNT;

use self::client::{CLIENT_KINDS, ClientKind, REPLICA_CLIENT_KINDS};
pub use self::distributed::DistributedConfig;
use self::session::Session;
use self::workload::{MAX_UNRESOLVED_WRITE_COUNT, SlotGroups};
use crate::history::{Commands, GroupId, History, Method, Operation, Outcome, PartInfo, Timestamp};
use crate::model::{Command, Reply, SNAPSHOT};

const RETRY_DELAY: Duration = Duration::from_millis(20);

const FLUSH_TIMEOUT: Duration = Duration::from_secs(20);
const FINAL_READ_TIMEOUT: Duration = Duration::from_secs(2);
const FINAL_READ_PIPELINE_LENGTH: usize = 64;

#[derive(Clone, Debug, clap::Args)]
pub struct RecordConfig {
    /// Connections to each compute node
    #[arg(long, default_value_t = Self::default().clients_per_node, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub clients_per_node: u16,

    /// Slots under load, evenly spaced
    #[arg(long, default_value_t = Self::default().slots, value_parser = clap::value_parser!(u16).range(1..=16384))]
    pub slots: u16,

    /// Upper limit of operations per second
    #[arg(long, default_value_t = Self::default().max_rate, value_parser = clap::value_parser!(u32).range(1..))]
    pub max_rate: u32,

    /// How long the final reads wait for the cluster to serve
    #[arg(long, default_value_t = Self::default().final_read_timeout)]
    pub final_read_timeout: humantime::Duration,

    /// Also read at every listed replica. `run` and `soak` then give the controllers --read-replicas
    #[arg(long)]
    pub replica_reads: bool,

    #[arg(skip)]
    pub distributed: Option<DistributedConfig>,
}

impl Default for RecordConfig {
    fn default() -> Self {
        Self {
            clients_per_node: 6,
            slots: 128,
            max_rate: 50_000,
            final_read_timeout: Duration::from_secs(60).into(),
            replica_reads: false,
            distributed: None,
        }
    }
}

pub struct Recorder {
    endpoint: Endpoint,
    /// The nodes under load. A distributed recorder adds those to which it is redirected.
    addresses: RwLock<Vec<String>>,
    /// When a reply last named each node as an owner.
    redirect_times: Mutex<HashMap<String, Instant>>,
    is_distributed: bool,
    /// The number of nodes at the start. Unless the recorder is distributed, replicas follow them.
    initial_node_count: usize,
    /// Part of every key, so that recorders do not interfere with each other or with other data.
    run_id: u32,
    start_time: Instant,
    /// The minimum time that one client spends on each operation.
    operation_interval: Duration,
    slots: Vec<SlotGroups>,

    next_connection_id: AtomicU32,
    is_stopping: AtomicBool,
    /// The operations of each closed connection.
    operations: Mutex<Vec<Vec<Operation>>>,
}

/// Stops the clients even if the caller's closure panics.
struct StopGuard<'a>(&'a Recorder);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.is_stopping.store(true, Relaxed);
    }
}

/// Sends load while `during_load` runs, then reads every key that was used.
///
/// The load goes to the nodes of `endpoint`, and to every other node that owns a slot at the start.
pub fn record_history<T>(
    endpoint: &Endpoint,
    config: &RecordConfig,
    during_load: impl FnOnce(&Recorder) -> T,
) -> anyhow::Result<(History, T)> {
    let distributed = config.distributed.as_ref();
    anyhow::ensure!(
        distributed.is_none() || !config.replica_reads,
        "--replica-reads cannot be used with --part"
    );
    let clock_origin = Instant::now();
    let measure_clock =
        || distributed.map(|config| config.measure_start_time(endpoint, clock_origin)).transpose();
    let initial_bounds = measure_clock()?;
    let recorder = &Recorder::new(endpoint, config)?;
    let mut history = History {
        start_unix_micros: SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64,
        slots: recorder.slots.iter().map(|groups| groups.slot).collect(),
        ..History::default()
    };
    let result = std::thread::scope(|scope| {
        let _guard = StopGuard(recorder);
        scope.spawn(|| recorder.run_clients(config.clients_per_node.into()));
        if config.replica_reads {
            scope.spawn(|| recorder.run_replica_clients(scope));
        }
        let result = during_load(recorder);
        history.load_end_time = recorder.get_time();
        result
    });
    recorder.read_all_groups(*config.final_read_timeout);
    history.addresses.clone_from(&recorder.addresses.read().unwrap());
    history.operations = recorder.operations.lock().unwrap().drain(..).flatten().collect();
    if let (Some(config), Some(first), Some(last)) = (distributed, initial_bounds, measure_clock()?)
    {
        let delay = (recorder.start_time - clock_origin).as_micros() as i64;
        history.part = Some(PartInfo {
            run_id: config.run_id,
            index: config.part.index,
            count: config.part.count,
            start_time: first.start().min(last.start()) + delay
                ..=first.end().max(last.end()) + delay,
        });
    }
    Ok((history, result))
}

impl Recorder {
    fn new(endpoint: &Endpoint, config: &RecordConfig) -> anyhow::Result<Self> {
        let distributed = config.distributed.as_ref();
        let run_id = distributed.map_or_else(rand::random, |config| config.run_id);
        let (slot_count, total_count) = (u32::from(config.slots), u32::from(SLOT_COUNT));
        let offset = run_id % (total_count / slot_count);
        let get_slot = |index| (index * total_count / slot_count + offset) as u16;
        let mut slots: Vec<_> = (0..slot_count).map(get_slot).collect();
        let mut owners = endpoint.read_slot_map()?;
        let mut max_unresolved_write_count = MAX_UNRESOLVED_WRITE_COUNT;
        if let Some(config) = distributed {
            slots = config.select_slots(&slots);
            owners.retain(|owner| slots.iter().any(|slot| owner.slots.contains(slot)));
            // Two recorders can write to one group.
            max_unresolved_write_count /= 2;
        }
        let addresses: BTreeSet<String> = owners
            .into_iter()
            .map(|owner| owner.address)
            .chain(endpoint.addresses.clone())
            .collect();
        // Each node has an endpoint for itself and for two others.
        let replica_client_count =
            3 * REPLICA_CLIENT_KINDS.len() * usize::from(config.replica_reads);
        let client_count =
            addresses.len() * (usize::from(config.clients_per_node) + replica_client_count);
        let create_groups = |slot| SlotGroups::new(slot, max_unresolved_write_count);
        Ok(Self {
            endpoint: endpoint.clone(),
            initial_node_count: addresses.len(),
            addresses: RwLock::new(addresses.into_iter().collect()),
            redirect_times: Mutex::default(),
            is_distributed: distributed.is_some(),
            run_id,
            start_time: Instant::now(),
            operation_interval: Duration::from_secs(client_count as u64) / config.max_rate,
            slots: slots.into_iter().map(create_groups).collect(),
            next_connection_id: 0.into(),
            is_stopping: false.into(),
            operations: Mutex::default(),
        })
    }

    fn get_node_count(&self) -> usize {
        match self.is_distributed {
            true => self.addresses.read().unwrap().len(),
            false => self.initial_node_count,
        }
    }

    fn add_node(&self, address: String) {
        if self.redirect_times.lock().unwrap().insert(address.clone(), Instant::now()).is_some() {
            return;
        }
        let mut addresses = self.addresses.write().unwrap();
        if !addresses.contains(&address) {
            addresses.push(address);
        }
    }

    /// Keeps clients running for every node, until the load ends.
    fn run_clients(&self, clients_per_node: usize) {
        std::thread::scope(|scope| {
            let mut node_indexes = 0..0;
            while !self.is_stopping.load(Relaxed) {
                node_indexes.end = self.get_node_count();
                for node_index in &mut node_indexes {
                    // Otherwise the load would multiply as slots are scattered.
                    let client_count =
                        if node_index < self.initial_node_count { clients_per_node } else { 1 };
                    for &kind in CLIENT_KINDS.iter().cycle().take(client_count) {
                        scope.spawn(move || self.run_client(node_index, kind));
                    }
                }
                std::thread::sleep(RETRY_DELAY);
            }
        });
    }

    pub fn convert_time(&self, time: Instant) -> Timestamp {
        (time - self.start_time).as_micros() as Timestamp
    }

    pub fn get_time(&self) -> Timestamp {
        self.convert_time(Instant::now())
    }

    /// Waits until every slot under load has acknowledged a write sent after this call.
    pub fn wait_for_service(&self, timeout: Duration) -> anyhow::Result<()> {
        let (start_time, deadline) = (self.get_time(), Instant::now() + timeout);
        loop {
            let waiting = self
                .slots
                .iter()
                .filter(|groups| groups.last_write_time.load(Relaxed) < start_time);
            let waiting_slots: Vec<u16> = waiting.map(|groups| groups.slot).collect();
            let (Some(first_slot), Some(last_slot)) = (waiting_slots.first(), waiting_slots.last())
            else {
                return Ok(());
            };
            anyhow::ensure!(
                Instant::now() < deadline,
                "{} of {} slots, between {first_slot} and {last_slot}, acknowledged no write for {timeout:?}",
                waiting_slots.len(),
                self.slots.len(),
            );
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Sends FLUSHALL to each node, and records it in every group. No slot may move meanwhile.
    pub fn flush_all(&self) -> anyhow::Result<()> {
        let call_time = self.get_time();
        for address in &self.endpoint.addresses {
            let reply = self.endpoint.connect_to(address, FLUSH_TIMEOUT)?.try_call(["FLUSHALL"])?;
            anyhow::ensure!(reply.is_ok(), "{address} answered FLUSHALL with {reply:?}");
        }
        let (return_time, connection_id) =
            (self.get_time(), self.next_connection_id.fetch_add(1, Relaxed));
        let operations = self.list_groups().map(|group| Operation {
            group,
            method: Method::Direct,
            commands: Commands::from_slice(&[Command::Flush]),
            node_index: 0,
            connection_id,
            sequence: 1,
            call_time,
            return_time,
            outcome: Outcome::Success([Reply::new()].into()),
        });
        self.operations.lock().unwrap().push(operations.collect());
        Ok(())
    }

    fn list_groups(&self) -> impl Iterator<Item = GroupId> {
        self.slots.iter().map(SlotGroups::get_current_group).flat_map(|current| {
            (0..=current.generation).map(move |generation| GroupId { generation, ..current })
        })
    }

    fn get_slot_index(&self, slot: u16) -> usize {
        self.slots.partition_point(|groups| groups.slot < slot)
    }

    fn record_outcome(&self, operation: &Operation) {
        let groups = &self.slots[self.get_slot_index(operation.group.slot)];
        groups.record_outcome(operation);
        if operation.is_committed_write() {
            groups.last_write_time.fetch_max(operation.call_time, Relaxed);
        }
    }

    fn run_client(&self, node_index: usize, kind: ClientKind) {
        while !self.is_stopping.load(Relaxed) {
            // Connection errors are expected. The session records its pending operations as unanswered.
            let _ = Session::open(self, node_index, kind.timeout)
                .map(|session| client::send_load(self, session, kind));
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Reads each group until it succeeds. The checker reports the groups that remain unread.
    fn read_all_groups(&self, timeout: Duration) {
        let mut unread_groups = BTreeSet::from_iter(self.list_groups());
        let deadline = Instant::now() + timeout;
        while !unread_groups.is_empty() && Instant::now() < deadline {
            for node_index in 0..self.get_node_count() {
                let _ = self.read_groups_from_node(node_index, &mut unread_groups);
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    fn read_groups_from_node(
        &self,
        node_index: usize,
        unread_groups: &mut BTreeSet<GroupId>,
    ) -> anyhow::Result<()> {
        let mut session = Session::open(self, node_index, FINAL_READ_TIMEOUT)?;
        let owned_slots = session.read_owned_slots()?;
        let (mut groups, mut other_groups): (Vec<GroupId>, Vec<_>) =
            unread_groups.iter().partition(|group| owned_slots.binary_search(&group.slot).is_ok());
        if self.is_distributed {
            // The replies name the slots' owners, which may be unknown so far.
            other_groups.dedup_by_key(|group| group.slot);
            groups.extend(other_groups.sample(&mut rand::rng(), FINAL_READ_PIPELINE_LENGTH / 4));
        }
        for pipeline in groups.chunks(FINAL_READ_PIPELINE_LENGTH) {
            pipeline.iter().for_each(|&group| {
                session.enqueue(group, Method::Multi, Commands::from_slice(&SNAPSHOT))
            });
            session.exchange_all()?;
            for operation in session
                .completed
                .iter()
                .rev()
                .take(pipeline.len())
                .filter(|operation| operation.is_success())
            {
                unread_groups.remove(&operation.group);
            }
        }
        Ok(())
    }
}
