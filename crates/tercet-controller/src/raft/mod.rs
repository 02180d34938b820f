//! Runs `ClusterState` on openraft.

mod admission;
mod compaction;
mod database;
mod election;
#[cfg(test)]
mod fixture_tests;
#[cfg(test)]
mod golden_tests;
mod log_store;
mod machine_ids;
mod membership;
mod peers;
mod restored_log;
mod rpc;
mod state_machine;
#[cfg(test)]
mod tests;
mod volatile_summary;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::future::ready;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::StreamAppendError;
use openraft::{EntryPayload, Instant as _, SnapshotPolicy, alias};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet_cluster::{ClientCommand, Command, CommandResult};
use tercet_log::{LEASE_DURATION, LEASE_RENEWAL_INTERVAL};
use tercet_net::{Connection, Network, NodeConfig, Preamble};
use tokio::sync::watch;
use tokio::time::Instant;

use self::election::LeaderContact;
use self::log_store::LogStore;
use self::peers::{PeerHealth, PeerSample};
pub use self::restored_log::plan_recovery_start;
use self::rpc::{ConnectionPool, PeerClientFactory, PeerRequest};
use self::state_machine::StateMachine;
pub use self::state_machine::TopologyHistory;
use crate::upgrade::PeerVersions;

/// A leader that no quorum has acknowledged for this long closes its sessions.
pub const QUORUM_TIMEOUT: Duration = Duration::from_millis(900);

openraft::declare_raft_types!(
    pub TypeConfig:
        D = CommandBatch,
        R = Vec<CommandResult>,
);

pub type Raft = openraft::Raft<TypeConfig, StateMachine>;
type Entry = alias::EntryOf<TypeConfig>;
type LogId = alias::LogIdOf<TypeConfig>;
type Vote = alias::VoteOf<TypeConfig>;
type SnapshotMeta = alias::SnapshotMetaOf<TypeConfig>;
type SnapshotData = Arc<tercet_cluster::ClusterState>;
type Snapshot = alias::SnapshotOf<TypeConfig, SnapshotData>;

/// A member is identified by its advertised address, so a new disk needs no membership change.
pub fn compute_member_id(address: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(address.as_bytes())
}

/// The payload of one log entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CommandBatch(pub Vec<Command>);

impl fmt::Display for CommandBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} commands", self.0.len())
    }
}

/// Users, settings and libraries are the only parts of an entry that can have megabytes.
fn count_metadata_bytes(entry: &Entry) -> usize {
    let EntryPayload::Normal(batch) = &entry.payload else { return 0 };
    let get_length = |command: &Command| match command {
        Command::Client(ClientCommand::SwapMetadata { value: Some(value), .. }) => value.len(),
        _ => 0,
    };
    batch.0.iter().map(get_length).sum()
}

pub struct RaftNode {
    pub address: String,
    zone: String,
    configured_members: BTreeSet<String>,
    pool: ConnectionPool,
    store: LogStore,
    pub history: watch::Sender<TopologyHistory>,
    pub peer_versions: PeerVersions,
    /// Set by `tercet trust-disks`.
    trusts_disk: AtomicBool,
    /// Admission has waited only for evidence that the disk is current.
    needs_trust: AtomicBool,
    membership_lock: tokio::sync::Mutex<()>,
    /// Set after admission.
    member: OnceLock<Member>,
    peers: Mutex<BTreeMap<String, PeerSample>>,
    process_id: u64,
    echoes: Mutex<BTreeMap<String, peers::EchoHistory>>,
    leader_contact: Mutex<LeaderContact>,
    /// This controller requests no votes before then.
    earliest_campaign_time: Arc<Mutex<Instant>>,
}

struct Member {
    raft: Raft,
    /// See [`admission`].
    min_candidate_log_id: Option<LogId>,
}

impl RaftNode {
    pub fn open(config: &NodeConfig, directory: &Path, network: Network) -> anyhow::Result<Self> {
        let store = LogStore::open(directory)?;
        network.adopt_cluster_id(store.get_summary().cluster_id.0);
        Ok(Self {
            address: config.advertised_address().to_owned(),
            zone: config.zone.clone(),
            configured_members: config.network.controllers.iter().cloned().collect(),
            pool: ConnectionPool::new(network),
            store,
            history: watch::Sender::default(),
            peer_versions: PeerVersions::default(),
            trusts_disk: false.into(),
            needs_trust: false.into(),
            membership_lock: Default::default(),
            member: OnceLock::new(),
            peers: Mutex::default(),
            process_id: rand::random(),
            echoes: Mutex::default(),
            leader_contact: Mutex::default(),
            earliest_campaign_time: Arc::new(Mutex::new(Instant::now())),
        })
    }

    /// The voters according to the log, or to `--controllers` while the log is empty.
    pub fn get_members(&self) -> Vec<String> {
        self.store.get_voters().unwrap_or_else(|| self.configured_members.iter().cloned().collect())
    }

    fn get_peer_addresses(&self) -> Vec<String> {
        self.get_members().into_iter().filter(|address| *address != self.address).collect()
    }

    /// Waits for admission, then joins the Raft group.
    pub async fn start_raft(self: &Arc<Self>) -> anyhow::Result<Raft> {
        let min_candidate_log_id = admission::wait_for_admission(self).await;
        // `election` starts the campaigns. Followers refuse votes for `election_timeout_max` after the
        // leader's last message, so that must have passed by the earliest campaign.
        let leader_lease_ms = (LEASE_DURATION - LEASE_RENEWAL_INTERVAL).as_millis() as u64;
        let config = openraft::Config {
            enable_elect: false,
            heartbeat_interval: leader_lease_ms / 2,
            election_timeout_min: leader_lease_ms - 1,
            election_timeout_max: leader_lease_ms,
            install_snapshot_timeout: rpc::SNAPSHOT_TIMEOUT.as_millis() as u64,
            snapshot_policy: SnapshotPolicy::LogsSinceLast(500),
            max_in_snapshot_log_to_keep: 100,
            max_payload_entries: 32,
            enable_pre_vote: Some(true),
            backoff: Some("50ms 100ms ...200ms".to_owned()),
            // Safe because of admission.
            allow_log_reversion: Some(true),
            ..Default::default()
        };
        let clients = PeerClientFactory {
            pool: self.pool.clone(),
            min_candidate_log_id,
            earliest_campaign_time: self.earliest_campaign_time.clone(),
        };
        let network = self.pool.network.clone();
        let state_machine = StateMachine::new(self.store.clone(), self.history.clone(), network);
        let config = Arc::new(config.validate()?);
        let raft = Raft::new(
            compute_member_id(&self.address),
            config,
            clients,
            self.store.clone(),
            state_machine,
        )
        .await?;
        self.member.get_or_init(|| Member { raft: raft.clone(), min_candidate_log_id });
        tokio::spawn(peers::monitor_peers(self.clone(), raft.clone()));
        tokio::spawn(compaction::limit_log_bytes(self.store.clone(), raft.clone()));
        tokio::spawn(election::run_elections(self.clone(), raft.clone()));
        let members = self.get_members();
        if !members.contains(&self.address) {
            tracing::warn!(?members, "the members recorded in --data-dir exclude this controller");
        }
        Ok(raft)
    }

    /// Answers another controller. An error closes the connection, which the caller retries.
    pub async fn serve_peer(
        &self,
        caller: &Preamble,
        mut connection: Connection,
    ) -> anyhow::Result<()> {
        connection.send(&self.address).await?;
        loop {
            let request = connection.receive().await?;
            self.check_caller(caller, &request)?;
            match request {
                PeerRequest::GetLogSummary => {
                    let mut summary = self.store.get_summary();
                    summary.voters = self.store.get_voters().unwrap_or_default();
                    let find_id = |address: &String| self.find_machine_id(address);
                    summary.machine_ids = summary.voters.iter().map(find_id).collect();
                    // The caller waits for this log ID, so it must not be lost in a crash.
                    self.store.flush_writes().await;
                    connection.send(&summary).await?;
                }
                PeerRequest::GetHealth => connection.send::<PeerHealth>(&self.get_health()).await?,
                PeerRequest::Echo(bytes) => connection.send(&bytes).await?,
                PeerRequest::AppendEntries(request) => {
                    let result = self.get_raft()?.append_entries(request).await?;
                    connection.send(&result.map_err(StreamAppendError::from)).await?;
                }
                PeerRequest::Vote { request, is_pre_vote } => {
                    let Member { raft, min_candidate_log_id } = self.get_member()?;
                    ensure!(
                        request.last_log_id >= *min_candidate_log_id,
                        "the candidate's log is too old"
                    );
                    let response = if is_pre_vote {
                        raft.pre_vote(request).await
                    } else {
                        raft.vote(request).await
                    };
                    connection.send(&response?).await?;
                }
                PeerRequest::InstallSnapshot { vote, meta, snapshot } => {
                    let raft = self.get_raft()?;
                    connection
                        .send(&raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await?)
                        .await?;
                }
                PeerRequest::StreamHeartbeats => {
                    match self.receive_heartbeats(connection).await? {}
                }
                PeerRequest::TransferLeader(request) => {
                    connection
                        .send(&self.get_raft()?.handle_transfer_leader(request).await?)
                        .await?;
                }
            }
        }
    }

    /// Runs for each request, because this controller can have learnt its ID since the handshake.
    /// While either ID is unknown, only a member may affect the log or the elections.
    fn check_caller(&self, caller: &Preamble, request: &PeerRequest) -> anyhow::Result<()> {
        let (expected, actual) = (self.pool.network.get_cluster_id(), caller.cluster_id);
        let is_permitted_without_id = || {
            matches!(request, PeerRequest::GetLogSummary | PeerRequest::GetHealth)
                || self.get_members().contains(&caller.address)
        };
        ensure!(
            actual == expected || ((actual == 0 || expected == 0) && is_permitted_without_id()),
            "the caller's cluster is {actual:016x}, expected {expected:016x}"
        );
        Ok(())
    }

    fn get_member(&self) -> anyhow::Result<&Member> {
        self.member.get().context("the controller has not yet compared its log with its peers; after a reboot it needs both, or `tercet trust-disks`")
    }

    /// Succeeds if this member has caught up, is in contact with a leader or a quorum, and can be
    /// called by its running peers.
    pub fn check_readiness(&self) -> anyhow::Result<()> {
        let member = self.get_member()?;
        let metrics = member.raft.metrics().borrow_watched().clone();
        let contact_time = metrics.last_quorum_acked.or(metrics.last_leader_contact);
        ensure!(
            contact_time.is_some_and(|time| time.elapsed() < QUORUM_TIMEOUT),
            "this controller has no leader"
        );
        ensure!(
            metrics.last_applied >= member.min_candidate_log_id,
            "this controller is copying the log"
        );
        ensure!(!self.is_disk_stalled(), "this controller's disk is stalled");
        if let Some(address) = self.find_unreaching_peer() {
            bail!("the controller {address} does not reach this one");
        }
        Ok(())
    }

    /// The address of the leader, if it is another controller that is in contact with this one.
    pub fn find_remote_leader(&self) -> Option<String> {
        let receiver = self.member.get()?.raft.metrics();
        let id = {
            let metrics = receiver.borrow_watched();
            let is_in_contact = metrics.last_leader_contact?.elapsed() < QUORUM_TIMEOUT;
            metrics.current_leader.filter(|_| is_in_contact)?
        };
        self.get_peer_addresses().into_iter().find(|address| compute_member_id(address) == id)
    }

    /// The applied state, which includes what the topology omits.
    pub async fn read_state(&self) -> anyhow::Result<SnapshotData> {
        let raft = self.get_raft()?;
        Ok(raft.with_state_machine(|machine| Box::pin(ready(machine.get_state()))).await?)
    }

    pub fn get_raft(&self) -> anyhow::Result<&Raft> {
        Ok(&self.get_member()?.raft)
    }
}
