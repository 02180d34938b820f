//! Finds the controller leader.
//!
//! A client keeps an idle connection to each follower, which answers on it when it is elected.
//! Otherwise a new leader would start with a TLS handshake for every node of the cluster.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tercet_cluster::message::{ClientMessage, Hello, ServerMessage};
use tercet_cluster::{ClusterId, Topology};
use tercet_net::exit::exit_process;
use tercet_net::{Connection, Network, Service};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::member_check::MemberCheck;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(300);
/// Added to the retry delay while the client has a leader.
const STANDBY_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Bounds the wait on a connection that a partition has left in retransmission backoff.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(1800);
/// How long a client is without a leader before it asks the followers to relay. An election that
/// follows the leader's failure has normally ended by then.
const RELAY_DELAY: Duration = Duration::from_millis(500);
const WRONG_CLUSTER_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Limits the rate of reconnection to a leader that refuses the session, or that is deposed.
const MIN_SESSION_INTERVAL: Duration = Duration::from_millis(250);

/// A client prefers the session with the greater value.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct SessionRank {
    pub term: u64,
    is_direct: bool,
}

pub struct Leader {
    /// Of the leader, or of the follower that relays to it.
    pub address: String,
    pub rank: SessionRank,
    pub connection: Connection,
    /// Dropping it starts the next connection to `address`.
    pub guard: oneshot::Sender<()>,
}

enum Event {
    Leader(Leader),
    Members(Vec<String>),
}

pub struct Discovery {
    configured_addresses: Vec<String>,
    /// The controllers of the last topology.
    members: Vec<String>,
    probe: Probe,
    /// By address. Dropping a `JoinSet` aborts its task.
    tasks: BTreeMap<String, JoinSet<()>>,
    events: mpsc::UnboundedReceiver<Event>,
    has_leader: watch::Sender<bool>,
}

impl Discovery {
    pub fn start(
        network: Network,
        addresses: &[String],
        topology: watch::Receiver<Arc<Topology>>,
    ) -> Self {
        let (event_sender, events) = mpsc::unbounded_channel();
        let has_leader = watch::Sender::new(false);
        let mut discovery = Self {
            configured_addresses: addresses.to_vec(),
            members: Vec::new(),
            probe: Probe {
                network,
                topology,
                event_sender,
                has_leader: has_leader.subscribe(),
                member_check: Arc::new(Mutex::new(MemberCheck::new(addresses))),
            },
            tasks: BTreeMap::new(),
            events,
            has_leader,
        };
        discovery.add_addresses(addresses);
        discovery
    }

    fn add_addresses(&mut self, addresses: &[String]) {
        for address in addresses {
            let spawn_probe = || JoinSet::from_iter([self.probe.clone().run(address.clone())]);
            self.tasks.entry(address.clone()).or_insert_with(spawn_probe);
        }
    }

    pub fn set_members(&mut self, members: &[String]) {
        if self.members != members {
            self.members = members.to_vec();
            self.tasks.retain(|address, _| {
                members.contains(address) || self.configured_addresses.contains(address)
            });
            self.add_addresses(members);
        }
    }

    /// Returns the previous value. Without a leader, silent connections are replaced.
    pub fn set_has_leader(&self, has_leader: bool) -> bool {
        let update = |value: &mut bool| std::mem::replace(value, has_leader) != has_leader;
        self.has_leader.send_if_modified(update) != has_leader
    }

    /// Waits for a session that outranks `current`, or for any of the same term while the client has
    /// no leader. Cancellation-safe.
    pub async fn find_leader(&mut self, current: SessionRank) -> Leader {
        loop {
            match self.events.recv().await.expect("`probe` holds a sender") {
                Event::Leader(leader)
                    if leader.rank > current
                        || (leader.rank.term == current.term && !*self.has_leader.borrow()) =>
                {
                    return leader;
                }
                Event::Leader(_) => {}
                Event::Members(addresses) => self.add_addresses(&addresses),
            }
        }
    }
}

#[derive(Clone)]
struct Probe {
    network: Network,
    topology: watch::Receiver<Arc<Topology>>,
    event_sender: mpsc::UnboundedSender<Event>,
    has_leader: watch::Receiver<bool>,
    member_check: Arc<Mutex<MemberCheck>>,
}

impl Probe {
    async fn run(mut self, address: String) {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            match self.request_session(&address).await {
                Ok((rank, connection)) => {
                    let earliest_retry_time = Instant::now() + MIN_SESSION_INTERVAL;
                    let (guard, session_end) = oneshot::channel();
                    let leader = Leader { address: address.clone(), rank, connection, guard };
                    _ = self.event_sender.send(Event::Leader(leader));
                    _ = session_end.await;
                    sleep_until(earliest_retry_time).await;
                    delay = MIN_RETRY_DELAY;
                }
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {}
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    tracing::error!(address, %error, "the controller refused access");
                    sleep(WRONG_CLUSTER_RETRY_DELAY).await;
                }
                Err(error) => {
                    // Aliases are refused until a second one has answered.
                    if error.kind() == io::ErrorKind::InvalidData
                        && (MAX_RETRY_DELAY / 2..MAX_RETRY_DELAY).contains(&delay)
                    {
                        tracing::warn!(address, %error, "not using the controller");
                    }
                    tracing::debug!(address, %error, "cannot reach the controller");
                    sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
                    _ = timeout(STANDBY_RETRY_DELAY, self.has_leader.wait_for(|value| !value))
                        .await;
                    delay = (delay * 2).min(MAX_RETRY_DELAY);
                }
            }
        }
    }

    async fn request_session(&self, address: &str) -> io::Result<(SessionRank, Connection)> {
        let mut connection = self.network.connect(address, Service::Controller).await?;
        let expected = self.topology.borrow().cluster_id;
        connection.send(&Hello { cluster_id: expected }).await?;
        let mut is_relay_requested = false;
        loop {
            let message = tokio::select! {
                biased;
                message = connection.receive() => message?,
                () = wait_for_leader_absence(self.has_leader.clone(), ATTEMPT_TIMEOUT) => {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                () = self.wait_for_relay_change(is_relay_requested) => {
                    is_relay_requested = !is_relay_requested;
                    connection.send(&ClientMessage::SetRelayRequested(is_relay_requested)).await?;
                    continue;
                }
            };
            // A leader of the previous release names no members.
            if let ServerMessage::Welcome { members, .. } | ServerMessage::Members(members) =
                &message
                && expected == ClusterId::default()
                && !members.is_empty()
                && !self.member_check.lock().unwrap().accept_members(address, members)
            {
                let message = format!(
                    "it belongs to the controllers {members:?}, which no other address in \
                     --controllers has confirmed"
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            match message {
                ServerMessage::Welcome { term, is_relayed, .. } => {
                    return Ok((SessionRank { term, is_direct: !is_relayed }, connection));
                }
                ServerMessage::Heartbeat => {}
                ServerMessage::Members(members) => {
                    _ = self.event_sender.send(Event::Members(members))
                }
                ServerMessage::WrongCluster(cluster_id) => {
                    let message = format!("its cluster is {cluster_id}, expected {expected}");
                    // A node keeps serving, since the controllers may only lack their disks.
                    if self.network.is_admin_command() {
                        exit_process(format!(
                            "the controller at {address} was replaced: {message}"
                        ));
                    }
                    return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
                }
                _ => return Err(io::Error::other("expected Welcome or Members")),
            }
        }
    }

    async fn wait_for_relay_change(&self, is_relay_requested: bool) {
        let mut has_leader = self.has_leader.clone();
        if is_relay_requested {
            _ = has_leader.wait_for(|&value| value).await;
        } else {
            wait_for_leader_absence(has_leader, RELAY_DELAY).await;
        }
    }
}

/// Returns once the client has had no leader for `duration`.
async fn wait_for_leader_absence(mut has_leader: watch::Receiver<bool>, duration: Duration) {
    loop {
        _ = has_leader.wait_for(|value| !value).await;
        if timeout(duration, has_leader.changed()).await.is_err() {
            return;
        }
    }
}
