//! The task behind a `ControllerClient`.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tercet_cluster::message::{
    ClientMessage, MAX_HEARTBEAT_INTERVAL, Request, Response, ServerMessage,
};
use tercet_cluster::{
    COMPUTE_REPORT_INTERVAL, ClientCommand, CommandOutput, ComputeRegistration, ComputeReport,
    ControllerError, STORAGE_REPORT_INTERVAL, StorageReport, Topology,
};
use tercet_log::NodeId;
use tercet_net::{Connection, Network, Sender};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::discovery::{Discovery, Leader, SessionRank};

/// After this much silence the client suspects its idle connections to the followers too. It keeps
/// its session meanwhile: reconnecting would only add to the load of a slow leader.
const LEADER_SILENCE_TIMEOUT: Duration =
    MAX_HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(200));
/// After this much silence the connection is assumed to be broken.
const SESSION_TIMEOUT: Duration = Duration::from_secs(3);
/// For how long a working relay replaces a silent direct session. A link that drops large packets
/// accepts a new session at once, which would end the relayed one before the topology has arrived.
const DIRECT_RETRY_DELAY: Duration = Duration::from_secs(10);
/// For how long a compute node sends brief reports after it has lost a session with a working leader.
/// Its link may drop large packets, and only a report can tell the leader that commits stall.
const BRIEF_REPORT_DURATION: Duration = Duration::from_secs(10);
/// For how long a storage node reports `has_rejoined` after `SESSION_TIMEOUT` without a leader.
/// Compute nodes need up to a connection timeout to reach it again.
const REJOIN_DURATION: Duration = Duration::from_secs(2);
/// Slightly longer than the report interval, so that a node that reports sends no heartbeats.
const COMPUTE_HEARTBEAT_INTERVAL: Duration =
    COMPUTE_REPORT_INTERVAL.saturating_add(Duration::from_millis(100));

pub struct PendingRequest {
    pub request: Request,
    pub reply: Option<oneshot::Sender<Response>>,
}

#[derive(Clone)]
pub enum Report {
    Storage(Arc<StorageReport>),
    Compute(Arc<ComputeReport>),
}

enum Identity {
    Unregistered,
    Storage(NodeId),
    Compute(NodeId, ComputeRegistration),
}

enum SessionEnd {
    LeaderFound(Leader),
    ClientDropped,
}

pub struct SessionDriver {
    discovery: Discovery,
    network: Network,
    last_message_time: Option<Instant>,
    rejoin_deadline: Instant,
    brief_report_deadline: Instant,
    requests: mpsc::UnboundedReceiver<PendingRequest>,
    report: watch::Receiver<Option<Report>>,
    report_time: Instant,
    topology: watch::Sender<Arc<Topology>>,
    pending_requests: BTreeMap<u64, PendingRequest>,
    next_request_id: u64,
    identity: Identity,
    pub leader_message_count: Arc<AtomicU64>,
    pub session_count: Arc<AtomicU64>,
    /// Why the controller refused to register this compute node again.
    pub refusal: watch::Sender<Option<ControllerError>>,
}

impl SessionDriver {
    pub fn new(
        network: Network,
        configured_addresses: Vec<String>,
        requests: mpsc::UnboundedReceiver<PendingRequest>,
        report: watch::Receiver<Option<Report>>,
        topology: watch::Sender<Arc<Topology>>,
    ) -> Self {
        Self {
            discovery: Discovery::start(
                network.clone(),
                &configured_addresses,
                topology.subscribe(),
            ),
            network,
            last_message_time: None,
            rejoin_deadline: Instant::now(),
            brief_report_deadline: Instant::now(),
            requests,
            report,
            report_time: Instant::now(),
            topology,
            pending_requests: BTreeMap::new(),
            next_request_id: 0,
            identity: Identity::Unregistered,
            leader_message_count: Arc::default(),
            session_count: Arc::default(),
            refusal: watch::Sender::default(),
        }
    }

    pub async fn run(mut self) {
        let mut next_leader = self.wait_for_leader().await;
        let mut replaced_guard = None;
        while let Some(Leader { address, rank, connection, guard }) = next_leader {
            tracing::debug!(address, ?rank, "connected to the controller leader");
            let result = self.run_session(connection, rank, replaced_guard.take()).await;
            let is_replaced_by_relay =
                matches!(&result, Ok(SessionEnd::LeaderFound(leader)) if leader.rank < rank);
            replaced_guard = is_replaced_by_relay.then_some(guard);
            let has_failed = is_replaced_by_relay || result.is_err();
            next_leader = match result {
                Ok(SessionEnd::LeaderFound(leader)) => Some(leader),
                Ok(SessionEnd::ClientDropped) => None,
                Err(error) => {
                    tracing::info!(address, %error, "lost the controller leader");
                    self.wait_for_leader().await
                }
            };
            if has_failed
                && next_leader.as_ref().is_some_and(|leader| leader.rank.term == rank.term)
            {
                self.brief_report_deadline = Instant::now() + BRIEF_REPORT_DURATION;
            }
        }
    }

    /// Returns when the leader counts as silent, unless it sends another message.
    fn record_leader_contact(&mut self) -> Instant {
        let now = Instant::now();
        if self.last_message_time.replace(now).is_some_and(|time| now >= time + SESSION_TIMEOUT) {
            self.rejoin_deadline = now + REJOIN_DURATION;
        }
        self.discovery.set_has_leader(true);
        now + LEADER_SILENCE_TIMEOUT
    }

    /// Returns `None` if the client is dropped first.
    async fn wait_for_leader(&mut self) -> Option<Leader> {
        self.discovery.set_has_leader(false);
        loop {
            tokio::select! {
                leader = self.discovery.find_leader(SessionRank::default()) => return Some(leader),
                Ok(()) = self.report.changed() => self.report_time = Instant::now(),
                request = self.requests.recv() => {
                    self.remove_cancelled_requests();
                    self.add_request(request?);
                }
            }
        }
    }

    /// `replaced_guard` is that of the silent direct session which this relayed one replaces.
    async fn run_session(
        &mut self,
        connection: Connection,
        rank: SessionRank,
        mut replaced_guard: Option<oneshot::Sender<()>>,
    ) -> io::Result<SessionEnd> {
        let Connection { mut sender, mut receiver } = connection;
        self.session_count.fetch_add(1, Ordering::SeqCst);
        let mut silence_deadline = self.record_leader_contact();
        let Topology { cluster_id, version: topology_version, .. } = **self.topology.borrow();
        sender.enqueue(&ClientMessage::Subscribe { cluster_id, topology_version })?;
        self.enqueue_report(&mut sender)?;
        self.remove_cancelled_requests();
        for (&request_id, PendingRequest { request, .. }) in &self.pending_requests {
            sender.enqueue(&ClientMessage::Request { request_id, request: request.clone() })?;
        }

        let mut heartbeat_deadline = Instant::now() + COMPUTE_HEARTBEAT_INTERVAL;
        let mut partial_length = 0;
        let direct_retry_time = Instant::now() + DIRECT_RETRY_DELAY;
        loop {
            // Sending never delays receiving, or two full socket buffers would deadlock.
            let flush = async {
                sender.flush().await?;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                result = flush => return result,
                message = receiver.receive() => {
                    self.handle_message(message?, &mut sender)?;
                    self.leader_message_count.fetch_add(1, Ordering::Relaxed);
                    (partial_length, silence_deadline) = (0, self.record_leader_contact());
                }
                request = self.requests.recv() => match request {
                    Some(request) => sender.enqueue(&self.add_request(request))?,
                    None => return Ok(SessionEnd::ClientDropped),
                },
                Ok(()) = self.report.changed() => {
                    self.report_time = Instant::now();
                    self.enqueue_report(&mut sender)?;
                    heartbeat_deadline = Instant::now() + COMPUTE_HEARTBEAT_INTERVAL;
                }
                () = sleep_until(heartbeat_deadline) => {
                    self.enqueue_report(&mut sender)?;
                    heartbeat_deadline = Instant::now() + COMPUTE_HEARTBEAT_INTERVAL;
                }
                () = sleep_until(direct_retry_time.min(silence_deadline)), if replaced_guard.is_some() => {
                    replaced_guard = None;
                }
                () = sleep_until(silence_deadline) => {
                    if receiver.count_buffered_bytes() > partial_length {
                        partial_length = receiver.count_buffered_bytes();
                        silence_deadline = self.record_leader_contact();
                        continue;
                    }
                    if !self.discovery.set_has_leader(false) {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    silence_deadline = Instant::now() + (SESSION_TIMEOUT - LEADER_SILENCE_TIMEOUT);
                }
                leader = self.discovery.find_leader(rank) => {
                    return Ok(SessionEnd::LeaderFound(leader));
                }
            }
        }
    }

    fn add_request(&mut self, pending: PendingRequest) -> ClientMessage {
        let (request_id, request) = (self.next_request_id, pending.request.clone());
        self.next_request_id += 1;
        self.pending_requests.insert(request_id, pending);
        ClientMessage::Request { request_id, request }
    }

    fn remove_cancelled_requests(&mut self) {
        self.pending_requests
            .retain(|_, pending| !pending.reply.as_ref().is_some_and(oneshot::Sender::is_closed));
    }

    fn enqueue_report(&mut self, sender: &mut Sender) -> io::Result<()> {
        // The leader takes a report as current, so an old one is never repeated.
        let is_current = self.report_time.elapsed() < STORAGE_REPORT_INTERVAL * 2;
        let report = self.report.borrow().clone().filter(|_| is_current);
        match (&self.identity, report) {
            (&Identity::Storage(node), Some(Report::Storage(mut report))) => {
                if Instant::now() < self.rejoin_deadline {
                    Arc::make_mut(&mut report).has_rejoined = true;
                }
                sender.enqueue(&ClientMessage::StorageReport { node, report })
            }
            (&Identity::Compute(node, ComputeRegistration { incarnation, .. }), report) => {
                let report = match report {
                    Some(Report::Compute(mut report))
                        if Instant::now() < self.brief_report_deadline =>
                    {
                        if !report.stalled_slots.is_empty() {
                            self.brief_report_deadline = Instant::now() + BRIEF_REPORT_DURATION;
                        }
                        Arc::make_mut(&mut report).remove_details();
                        Some(report)
                    }
                    Some(Report::Compute(report)) => Some(report),
                    _ => None,
                };
                sender.enqueue(&ClientMessage::ComputeReport { node, incarnation, report })?;
                self.renew_registration(sender)
            }
            _ => Ok(()),
        }
    }

    /// Registers a compute node again if it was removed, or displaced by a delayed registration
    /// of its predecessor.
    fn renew_registration(&mut self, sender: &mut Sender) -> io::Result<()> {
        let Identity::Compute(node, registration) = &self.identity else { return Ok(()) };
        let incarnation = self.topology.borrow().compute_nodes.get(node).map(|n| n.incarnation);
        // A node without slots can have a read pending at all times.
        let has_pending_command = (self.pending_requests.values())
            .any(|pending| matches!(pending.request, Request::Execute(_)));
        if incarnation == Some(registration.incarnation) || has_pending_command {
            return Ok(());
        }
        tracing::warn!(%node, "this process is not in the topology and registers again");
        let request = Request::Execute(ClientCommand::RegisterCompute {
            registration: registration.clone(),
            previous_node: Some(*node),
        });
        sender.enqueue(&self.add_request(PendingRequest { request, reply: None }))
    }

    fn publish_topology(&mut self, topology: Topology) {
        if !matches!(self.identity, Identity::Unregistered) {
            tracing::info!(version = topology.version, "topology updated");
        }
        self.network.adopt_cluster_id(topology.cluster_id.0);
        self.network.adopt_cluster_version(topology.get_cluster_version());
        self.discovery.set_members(&topology.controller_addresses);
        self.topology.send_replace(Arc::new(topology));
    }

    fn handle_message(&mut self, message: ServerMessage, sender: &mut Sender) -> io::Result<()> {
        match message {
            ServerMessage::Heartbeat => {}
            ServerMessage::Snapshot(payload) => self.publish_topology(payload.decode()?),
            ServerMessage::Deltas(payloads) => {
                // Updating a copy keeps the channel's lock free for serving threads.
                let mut topology = Topology::clone(&self.topology.borrow());
                for payload in payloads {
                    topology =
                        topology.apply_delta(&payload.decode()?).map_err(io::Error::other)?;
                }
                self.publish_topology(topology);
            }
            ServerMessage::Response { request_id, response } => {
                let Some(pending) = self.pending_requests.remove(&request_id) else {
                    return Ok(());
                };
                if let Request::Execute(ClientCommand::RegisterCompute { .. }) = pending.request
                    && let Response::Executed(Err(error)) = &response
                {
                    self.refusal.send_replace(Some(error.clone()));
                }
                if let Response::Executed(Ok(CommandOutput::Registered { node, .. })) = response {
                    self.identity = match pending.request {
                        Request::Execute(ClientCommand::RegisterCompute {
                            registration, ..
                        }) => Identity::Compute(node, registration),
                        _ => Identity::Storage(node),
                    };
                    self.enqueue_report(sender)?;
                }
                if let Some(reply) = pending.reply {
                    _ = reply.send(response);
                }
            }
            ServerMessage::Welcome { .. }
            | ServerMessage::Members(_)
            | ServerMessage::WrongCluster(_) => {
                return Err(io::Error::other("handshake message on an established session"));
            }
        }
        Ok(())
    }
}
