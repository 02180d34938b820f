//! One client connection: its requests, its reports and its topology subscription.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tercet_cluster::message::{
    ClientMessage, Hello, MAX_HEARTBEAT_INTERVAL, Request, ServerMessage,
};
use tercet_cluster::{ClientCommand, ClusterId};
use tercet_log::{Incarnation, NodeId};
use tercet_net::{Connection, Sender};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::Controller;
use crate::leader::{Leader, read_time};
use crate::raft::TopologyHistory;

/// At this limit the session stops reading, which applies backpressure to the client.
const MAX_PENDING_REQUEST_COUNT: usize = 1024;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);
/// In a large cluster, a heartbeat answers the first report after this much silence, so that it
/// shares a packet with the report's TCP acknowledgement.
const MIN_ANSWER_INTERVAL: Duration = Duration::from_millis(850);
/// In a large cluster, the changes on which a node need not act answer its reports too, at most this
/// often. A new version then wakes only the sessions that it affects.
const MIN_DELTA_INTERVAL: Duration = Duration::from_millis(400);
/// A node whose reports stop gets no messages. If only that direction has failed, the silence makes
/// the node request a relay.
const REPORT_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);

pub async fn serve_client(
    controller: &Controller,
    mut connection: Connection,
) -> anyhow::Result<()> {
    let hello: Hello = connection.receive().await?;
    let mut leadership = controller.leader.subscribe();
    if leadership.borrow().is_none() {
        connection.send(&ServerMessage::Members(controller.node.get_members())).await?;
    }
    let mut is_relay_requested = false;
    let leader = loop {
        if let Some(leader) = leadership.borrow_and_update().clone() {
            break leader;
        }
        tokio::select! {
            result = leadership.changed() => result?,
            Err(error) = send_heartbeats(&mut connection.sender), if is_relay_requested => {
                return Err(error.into());
            }
            message = connection.receiver.receive() => match message? {
                ClientMessage::SetRelayRequested(value) => is_relay_requested = value,
                _ => bail!("expected SetRelayRequested before Welcome"),
            },
            relay = controller.relays.open_relay(&controller.node, hello), if is_relay_requested => {
                return Ok(relay.serve_client(&controller.node, connection).await?);
            }
        }
    };
    let cluster_id = controller.node.history.borrow().topology.cluster_id;
    if ![cluster_id, ClusterId::default()].contains(&hello.cluster_id) {
        return Ok(connection.send(&ServerMessage::WrongCluster(cluster_id)).await?);
    }

    let history = controller.node.history.subscribe();
    let (sent_version, urgent_changes, compute_process) = Default::default();
    let mut session =
        Session { connection, leader, history, sent_version, urgent_changes, compute_process };
    let result = tokio::select! {
        result = session.run(controller.node.get_members()) => result,
        _ = leadership.changed() => Ok(()),
    };
    if let Some((node, incarnation)) = session.compute_process {
        session.leader.planner.lock().handle_compute_disconnect(node, incarnation);
        session.leader.plan_request.notify_one();
    }
    result
}

/// A client without a leader replaces a silent connection, which costs a TLS handshake.
async fn send_heartbeats(sender: &mut Sender) -> io::Result<Infallible> {
    loop {
        sender.send(&ServerMessage::Heartbeat).await?;
        sleep(MAX_HEARTBEAT_INTERVAL).await;
    }
}

/// Ends a session whose operator request another session's has overtaken: it can be a late copy from
/// a client that has reconnected. A client that still waits repeats the request in a new session.
fn check_not_superseded(
    leader: &Leader,
    request: &Request,
    known_count: &mut u64,
) -> anyhow::Result<()> {
    use ClientCommand::{SetDraining, SetMovesFrozen};
    if let Request::Execute(SetDraining { incarnation: None, .. } | SetMovesFrozen(_))
    | Request::Rebalance
    | Request::RemoveNodes(_)
    | Request::ReplaceController { .. } = request
    {
        let count = &leader.operator_request_count;
        let result = count.compare_exchange(*known_count, *known_count + 1, SeqCst, SeqCst);
        ensure!(result.is_ok(), "a request of another session has superseded this one");
        *known_count += 1;
    }
    Ok(())
}

struct Session {
    connection: Connection,
    leader: Arc<Leader>,
    history: watch::Receiver<TopologyHistory>,
    sent_version: u64,
    /// Set by the first report, which identifies the node.
    urgent_changes: Option<watch::Receiver<()>>,
    compute_process: Option<(NodeId, Incarnation)>,
}

impl Session {
    async fn run(&mut self, members: Vec<String>) -> anyhow::Result<()> {
        let leader = self.leader.clone();
        let mut operator_request_count = leader.operator_request_count.load(SeqCst);
        let welcome = ServerMessage::Welcome { term: leader.term, is_relayed: false, members };
        self.connection.send(&welcome).await?;
        let (cluster_id, topology_version) = loop {
            match self.connection.receive().await? {
                ClientMessage::Subscribe { cluster_id, topology_version } => {
                    break (cluster_id, topology_version);
                }
                ClientMessage::SetRelayRequested(_) => {}
                _ => bail!("the first message is not Subscribe"),
            }
        };
        let expected = self.history.borrow().topology.cluster_id;
        ensure!(
            topology_version == 0 || cluster_id == expected,
            "the client is of cluster {cluster_id}"
        );
        self.sent_version = topology_version;
        self.history.mark_changed();

        let mut requests = FuturesUnordered::new();
        let (mut send_time, mut receive_time) = (Instant::now(), Instant::now());
        let mut heartbeat = pin!(sleep(HEARTBEAT_INTERVAL));
        let mut next_delta_time = Instant::now();
        loop {
            let is_silent =
                self.urgent_changes.is_some() && receive_time.elapsed() > REPORT_SILENCE_TIMEOUT;
            let topology_change = async {
                match &mut self.urgent_changes {
                    Some(changes) if leader.is_cluster_large() => changes.changed().await,
                    _ => self.history.changed().await,
                }
            };
            let message = tokio::select! {
                message = self.connection.receive(), if requests.len() < MAX_PENDING_REQUEST_COUNT => {
                    receive_time = Instant::now();
                    match message? {
                        ClientMessage::Request { request_id, request } => {
                            check_not_superseded(&leader, &request, &mut operator_request_count)?;
                            let response = leader.handle_request(request);
                            requests.push(async move { (request_id, response.await) });
                            continue;
                        }
                        report => self.handle_report(report)?,
                    }
                    if receive_time >= next_delta_time && self.history.has_changed()? {
                        next_delta_time = receive_time + MIN_DELTA_INTERVAL;
                        None
                    } else if receive_time >= send_time + MIN_ANSWER_INTERVAL {
                        Some(ServerMessage::Heartbeat)
                    } else {
                        continue;
                    }
                }
                Some((request_id, response)) = requests.next() => {
                    Some(ServerMessage::Response { request_id, response: response? })
                }
                _ = topology_change, if !is_silent => None,
                () = &mut heartbeat, if !is_silent => Some(ServerMessage::Heartbeat),
            };
            self.enqueue_topology()?;
            if let Some(message) = message {
                self.connection.sender.enqueue(&message)?;
            }
            // Nothing is queued for a client that does not read: it later gets what it lacks.
            self.connection.sender.flush().await?;
            send_time = Instant::now();
            let interval =
                if leader.is_cluster_large() { MAX_HEARTBEAT_INTERVAL } else { HEARTBEAT_INTERVAL };
            heartbeat.as_mut().reset(send_time + interval);
        }
    }

    fn handle_report(&mut self, message: ClientMessage) -> anyhow::Result<()> {
        let planner = &self.leader.planner;
        let node = match message {
            ClientMessage::StorageReport { node, report } => {
                if planner.lock().handle_storage_report(read_time(), node, report) {
                    self.leader.plan_request.notify_one();
                }
                node
            }
            ClientMessage::ComputeReport { node, incarnation, report } => {
                self.compute_process = Some((node, incarnation));
                if planner.lock().handle_compute_report(read_time(), node, incarnation, report) {
                    self.leader.plan_request.notify_one();
                }
                node
            }
            _ => bail!("expected a request or a report"),
        };
        self.urgent_changes.get_or_insert_with(|| self.history.borrow().watch_urgent_changes(node));
        Ok(())
    }

    fn enqueue_topology(&mut self) -> anyhow::Result<()> {
        let history = self.history.borrow_and_update();
        let (sent_version, version) = (self.sent_version, history.topology.version);
        if sent_version > version {
            tracing::error!(
                sent_version,
                version,
                "a node has a newer topology: the controllers lost changes"
            );
            bail!("the client's topology is newer than the leader's");
        }
        if sent_version == version {
            return Ok(());
        }
        let sender = &mut self.connection.sender;
        match history.iter_deltas_since(sent_version).filter(|_| sent_version > 0) {
            Some(deltas) => sender.enqueue(&ServerMessage::Deltas(deltas.collect()))?,
            None => sender.enqueue(&ServerMessage::Snapshot(history.get_encoded_topology()))?,
        }
        self.sent_version = version;
        Ok(())
    }
}
