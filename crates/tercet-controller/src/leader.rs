//! The work of the leader: runs the planner, and commits its commands with those of the clients.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, bail};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, ForwardReason, RaftError};
use openraft::{Instant as _, ServerState};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tercet_cluster::message::{Request, Response};
use tercet_cluster::planner::{PLAN_INTERVAL, Planner};
use tercet_cluster::{
    ClientCommand, ClusterId, ClusterStatus, Command, CommandOutput, CommandResult,
    ControllerError, LeaderCommand, Topology,
};
use tercet_log::Time;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use crate::raft::{CommandBatch, QUORUM_TIMEOUT, Raft, RaftNode, TypeConfig, plan_recovery_start};
use crate::registration::find_refusal;
use crate::{Controller, upgrade};

const QUORUM_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const PROPOSAL_QUEUE_CAPACITY: usize = 16_384;
const MAX_BATCH_LENGTH: usize = 4096;
/// With fewer sessions a broadcast takes about a millisecond, and pacing would only delay handoffs.
const LARGE_CLUSTER_SESSION_COUNT: usize = 200;
/// A version costs the leader about a fifth of this for each session, even if it sends nothing.
const VERSION_INTERVAL_PER_SESSION: Duration = Duration::from_micros(20);
/// Rounds that events trigger are this many round durations apart, which bounds their CPU share.
const PLAN_SPACING_FACTOR: u32 = 4;
const MAX_LOGGED_DECISION_COUNT: usize = 32;

pub fn read_time() -> Time {
    Time(tercet_net::clock::read_monotonic_ns())
}

struct Proposal {
    /// `None` only waits for a round of the planner and a commit.
    command: Option<Command>,
    reply: oneshot::Sender<CommandResult>,
}

pub struct LeaderMetrics {
    pub takeover_slot_count: Counter,
    pub handoff_slot_count: Counter,
    pub commit_durations: Histogram,
}

/// One period of leadership.
pub struct Leader {
    pub term: u64,
    pub metrics: LeaderMetrics,
    pub planner: Mutex<Planner>,
    /// Requests a round of the planner before the next periodic one.
    pub plan_request: Notify,
    /// The changes that operators have requested in this term.
    pub operator_request_count: AtomicU64,
    proposals: mpsc::Sender<Proposal>,
    node: Arc<RaftNode>,
    raft: Raft,
}

/// Acts as the leader whenever this controller is elected. Returns only if Raft stops.
pub async fn run_leader_terms(controller: &Controller, raft: &Raft) -> anyhow::Result<()> {
    let mut metrics = raft.metrics();
    loop {
        let Some(term) = get_leader_term(raft) else {
            metrics.borrow_watched().running_state.clone().context("Raft has stopped")?;
            metrics.changed().await.ok().context("Raft has stopped")?;
            continue;
        };
        let Err(error) = tokio::select! {
            result = lead_cluster(controller, raft, term) => result,
            result = monitor_quorum(raft, term) => result,
            never = controller.node.complete_membership_changes(raft) => Ok(never),
        };
        if controller.leader.send_replace(None).is_some() {
            tracing::warn!(term, %error, "no longer the leader");
        }
        sleep(QUORUM_CHECK_INTERVAL).await;
    }
}

fn get_leader_term(raft: &Raft) -> Option<u64> {
    let receiver = raft.metrics();
    let metrics = receiver.borrow_watched();
    let has_quorum = metrics.last_quorum_acked.is_some_and(|time| time.elapsed() < QUORUM_TIMEOUT);
    (metrics.state == ServerState::Leader && has_quorum).then_some(metrics.current_term)
}

async fn monitor_quorum(raft: &Raft, term: u64) -> anyhow::Result<Infallible> {
    while get_leader_term(raft) == Some(term) {
        sleep(QUORUM_CHECK_INTERVAL).await;
    }
    bail!("no quorum acknowledges this term")
}

async fn lead_cluster(
    controller: &Controller,
    raft: &Raft,
    term: u64,
) -> anyhow::Result<Infallible> {
    // Once this entry is applied, so are those of all earlier leaders.
    let cluster_id = ClusterId(rand::random_range(1..=u64::MAX));
    let command = LeaderCommand::CreateCluster { cluster_id, hash_seed: rand::random() };
    let first_write = write_commands(raft, vec![Command::Leader(command)]);
    let (result, restored_index) = tokio::join!(first_write, controller.node.read_restored_index());
    result?;
    let command = upgrade::plan_initial_version(&controller.node.history.borrow().topology);
    if let Some(command) = command {
        write_commands(raft, vec![command]).await?;
    }
    let commands = plan_recovery_start(&controller.node.history.borrow().topology, restored_index);
    if !commands.is_empty() {
        let results = write_commands(raft, commands).await?;
        tracing::warn!(?results, "the log is a copy of one controller's; starting a recovery");
    }

    let (proposals, receiver) = mpsc::channel(PROPOSAL_QUEUE_CAPACITY);
    let planner = Planner::new(controller.config.to_planner_config(), read_time());
    let leader = Arc::new(Leader::new(term, planner, proposals, controller.node.clone(), raft));
    controller.leader.send_replace(Some(leader.clone()));
    tracing::info!(term, "elected leader");
    leader.commit_batches(receiver, &controller.session_runtime).await
}

/// openraft refuses a write while no follower has answered for 200 ms. That is too short to end the
/// leadership, which would close every session, so the write waits for the next answer.
async fn write_commands(raft: &Raft, commands: Vec<Command>) -> anyhow::Result<Vec<CommandResult>> {
    let mut metrics = raft.metrics();
    loop {
        match raft.client_write(CommandBatch(commands.clone())).await {
            Err(error) if is_lease_expired(&error) => _ = metrics.changed().await,
            result => return Ok(result?.data),
        }
    }
}

fn is_lease_expired(error: &RaftError<TypeConfig, ClientWriteError<TypeConfig>>) -> bool {
    error.forward_to_leader().is_some_and(|error| error.reason == ForwardReason::LeaseExpired)
}

/// Each topology version costs one write per session. Waiting for those writes, and as long again,
/// makes batches grow with the cluster and leaves the sessions time to read reports.
async fn wait_for_broadcast(session_runtime: &Handle, session_count: usize) -> anyhow::Result<()> {
    let start_time = Instant::now();
    // This task is queued behind the sessions that the new version has woken.
    session_runtime.spawn(async {}).await?;
    let min_interval = VERSION_INTERVAL_PER_SESSION * session_count as u32;
    sleep(start_time.elapsed().max(min_interval).min(PLAN_INTERVAL)).await;
    Ok(())
}

/// Names every node that loses slots, which the truncated log of commands does not.
fn log_takeovers(topology: &Topology, commands: &[Command]) {
    let (mut owners, mut claimants) = (BTreeSet::new(), BTreeSet::new());
    for command in commands {
        let &Command::Leader(LeaderCommand::Assign { range, node, .. }) = command else { continue };
        for (_, placement) in topology.slots.iter_range(range) {
            if placement.assigned_owner.node != node {
                let addresses = if placement.is_claimed() { &mut owners } else { &mut claimants };
                addresses.insert(&topology.compute_nodes[&placement.assigned_owner.node].address);
            }
        }
    }
    if !owners.is_empty() || !claimants.is_empty() {
        tracing::warn!(?owners, ?claimants, "taking slots over");
    }
}

impl Leader {
    fn new(
        term: u64,
        planner: Planner,
        proposals: mpsc::Sender<Proposal>,
        node: Arc<RaftNode>,
        raft: &Raft,
    ) -> Self {
        Self {
            term,
            metrics: LeaderMetrics {
                takeover_slot_count: Counter::default(),
                handoff_slot_count: Counter::default(),
                commit_durations: Histogram::new(exponential_buckets(0.000_25, 2.0, 14)),
            },
            planner: Mutex::new(planner),
            plan_request: Notify::new(),
            operator_request_count: AtomicU64::new(0),
            proposals,
            node,
            raft: raft.clone(),
        }
    }

    /// One entry is in flight at a time. So the planner always sees the effect of its previous
    /// commands, and the proposals that arrive meanwhile share the next entry.
    async fn commit_batches(
        &self,
        mut receiver: mpsc::Receiver<Proposal>,
        session_runtime: &Handle,
    ) -> anyhow::Result<Infallible> {
        let mut earliest_plan_time = Instant::now();
        let mut next_plan_time = earliest_plan_time;
        let mut proposals = Vec::new();
        loop {
            tokio::select! {
                biased;
                () = self.plan_request.notified() => next_plan_time = earliest_plan_time,
                _ = receiver.recv_many(&mut proposals, MAX_BATCH_LENGTH) => {}
                () = sleep_until(next_plan_time) => {}
            }
            // In a large cluster a round is always due. If it kept completed claims waiting, they
            // would time out, and their reassignments would keep the planner busy.
            let free_count = MAX_BATCH_LENGTH - proposals.len();
            proposals.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(free_count));
            let start_time = Instant::now();
            let mut commands = Vec::new();
            let mut replies = Vec::new();
            for Proposal { command, reply } in proposals.drain(..) {
                if let Some(Command::Client(ClientCommand::RegisterStorage(_))) = command {
                    commands.extend(self.planner.lock().take_unrecorded_marks());
                }
                replies.push((reply, command.is_some().then_some(commands.len())));
                commands.extend(command);
            }
            if start_time >= next_plan_time || replies.len() > commands.len() {
                commands.extend(self.plan_commands());
                next_plan_time = start_time + PLAN_INTERVAL;
                earliest_plan_time =
                    next_plan_time.min(start_time + start_time.elapsed() * PLAN_SPACING_FACTOR);
            }
            if commands.is_empty() && replies.is_empty() {
                continue;
            }

            let old_version = self.node.history.borrow().topology.version;
            let proposal_time = Instant::now();
            let results = write_commands(&self.raft, commands).await?;
            self.metrics.commit_durations.observe(proposal_time.elapsed().as_secs_f64());
            for (reply, index) in replies {
                _ = reply
                    .send(index.map_or(Ok(CommandOutput::Applied), |index| results[index].clone()));
            }
            let version = self.node.history.borrow().topology.version;
            if version != old_version {
                tracing::info!(version, "topology committed");
                next_plan_time = earliest_plan_time;
                if self.is_cluster_large() {
                    wait_for_broadcast(session_runtime, self.get_session_count()).await?;
                }
            }
        }
    }

    fn plan_commands(&self) -> Vec<Command> {
        let topology = self.node.history.borrow().topology.clone();
        let mut commands = self.planner.lock().plan_commands(read_time(), &topology);
        let addresses = self.node.get_members();
        if addresses != topology.controller_addresses {
            commands.push(Command::Leader(LeaderCommand::SetControllerAddresses(addresses)));
        }
        self.record_decisions(&commands);
        log_takeovers(&topology, &commands);
        commands
    }

    fn record_decisions(&self, commands: &[Command]) {
        for (index, command) in commands.iter().enumerate() {
            match command {
                Command::Leader(LeaderCommand::RecordMarks(_)) => continue,
                Command::Leader(LeaderCommand::Assign { range, .. }) => {
                    self.metrics.takeover_slot_count.inc_by(range.slot_count() as u64);
                }
                Command::Leader(LeaderCommand::StartHandoff { range, .. }) => {
                    self.metrics.handoff_slot_count.inc_by(range.slot_count() as u64);
                }
                _ => {}
            }
            if index < MAX_LOGGED_DECISION_COUNT {
                tracing::info!(?command, batch_length = commands.len(), "proposing");
            }
        }
    }

    pub fn get_session_count(&self) -> usize {
        self.node.history.receiver_count()
    }

    pub fn is_cluster_large(&self) -> bool {
        self.get_session_count() >= LARGE_CLUSTER_SESSION_COUNT
    }

    pub fn get_status(&self) -> ClusterStatus {
        let topology = self.node.history.borrow().topology.clone();
        let controllers = self.node.get_member_statuses(&self.raft);
        let status =
            self.planner.lock().get_status(&topology, self.node.address.clone(), controllers);
        upgrade::add_versions(&self.node, status)
    }

    /// Fails if the leadership ends first. The client then repeats `request`.
    pub async fn handle_request(&self, request: Request) -> anyhow::Result<Response> {
        let result = match request {
            Request::GetStatus => return Ok(Response::Status(Box::new(self.get_status()))),
            Request::GetSlotHistory(address) => {
                let state = self.node.read_state().await?;
                return Ok(Response::SlotHistory(state.get_slot_history(&address)));
            }
            Request::Execute(command) => match find_refusal(&self.node, self, &command).await? {
                Some(error) => Err(error),
                None => self.commit_command(Some(Command::Client(command))).await?,
            },
            Request::Synchronize => self.commit_command(None).await?,
            Request::Rebalance => {
                self.planner.lock().request_rebalance();
                self.commit_command(None).await?
            }
            Request::RemoveNodes(nodes) => {
                self.planner.lock().request_removal(nodes);
                self.commit_command(None).await?
            }
            Request::ReplaceController { old_address, new_address } => self
                .node
                .clone()
                .replace_controller(old_address, new_address)
                .await
                .map(|()| CommandOutput::Applied)
                .map_err(|error| ControllerError::Membership(error.to_string())),
        };
        Ok(Response::Executed(result))
    }

    async fn commit_command(&self, command: Option<Command>) -> anyhow::Result<CommandResult> {
        let (reply, result) = oneshot::channel();
        // A failed send drops `reply`, which fails the wait.
        _ = self.proposals.send(Proposal { command, reply }).await;
        result.await.context("the leadership has ended")
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;
    use tercet_cluster::planner::PlannerConfig;
    use tercet_net::{Network, NetworkConfig, NodeConfig};

    use super::*;

    /// Commits an empty batch and returns its log index.
    async fn append_empty_entry(raft: &Raft) -> u64 {
        raft.client_write(CommandBatch::default()).await.unwrap().log_id.index
    }

    /// In a large cluster a round is always requested, so a proposal that waits for an entry without
    /// a round starves.
    #[tokio::test]
    async fn commits_queued_proposal_in_same_entry_as_requested_round() {
        // The only member neither listens nor connects.
        let address = "127.0.0.1:0".to_owned();
        let network = NetworkConfig { controllers: vec![address.clone()], ..Default::default() };
        let config = NodeConfig { listen: address.clone(), network, ..Default::default() };
        let directory = TempDir::new().unwrap();
        let node = Arc::new(RaftNode::open(&config, directory.path(), Network::default()).unwrap());
        let raft = node.start_raft().await.unwrap();
        let election_timeout = Some(Duration::from_secs(30));
        raft.wait(election_timeout).state(ServerState::Leader, "election").await.unwrap();
        let command = LeaderCommand::CreateCluster { cluster_id: ClusterId(1), hash_seed: 1 };
        write_commands(&raft, vec![Command::Leader(command)]).await.unwrap();
        let start_index = append_empty_entry(&raft).await;

        let (proposals, receiver) = mpsc::channel(1);
        let planner = Planner::new(PlannerConfig::default(), read_time());
        let leader = Leader::new(1, planner, proposals, node.clone(), &raft);
        let (reply, result) = oneshot::channel();
        let command = Some(Command::Client(ClientCommand::SetMovesFrozen(true)));
        assert!(leader.proposals.try_send(Proposal { command, reply }).is_ok());
        leader.plan_request.notify_one();
        let runtime = Handle::current();
        tokio::select! {
            Err(error) = leader.commit_batches(receiver, &runtime) => panic!("{error}"),
            result = result => assert!(result.unwrap().is_ok()),
        }

        // The first round's command is `SetControllerAddresses`.
        assert_eq!(node.history.borrow().topology.controller_addresses, [address]);
        let entry_count = append_empty_entry(&raft).await - start_index - 1;
        assert_eq!(entry_count, 1, "the proposal waited for a later entry than the round's");
    }
}
