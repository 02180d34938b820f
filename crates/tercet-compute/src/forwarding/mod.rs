//! Executes a client's commands on their slot's owner, for libraries that cannot follow MOVED.
//!
//! A *tunnel* is a connection to another compute node's bus port. It carries one [`Request`] at a
//! time, which that node executes in a session of its own, and then the encoded replies.
//!
//! The sender can stall between its check of the client's connection and its send. That check follows
//! the owner's previous message, which thus bounds its age. The owner first answers whether it has
//! accepted the request. If not, the sender checks again, and confirms with an empty message.
//!
//! `journal/clients-forwarding.md` has the reasons, and the argument for I7 and I8.

mod continuity;
mod outcomes;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet_cluster::{ComputeNode, Topology};
use tercet_log::{Incarnation, NodeId, Slot, Time};
use tercet_net::{Connection, Network, Service};
use tercet_pipeline::{MAX_HOP_COUNT, OwnerBehaviour};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

pub(crate) use self::continuity::Continuity;
pub(crate) use self::outcomes::{OutcomeFormat, TYPED_OUTCOME_VERSION};
use crate::replication::read_time;

/// Limits the idle tunnels, and those in use for each hop. Together they take half of the file
/// descriptors that clients cannot.
const MAX_TUNNEL_COUNT: usize = 64;
/// While a node has no reply to send, it sends empty messages this often.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// For a silent node that the controller cannot report, or that is silent only towards this one.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const OPEN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    pub client_address: SocketAddr,
    pub user_name: String,
    pub is_resp3: bool,
    /// The number of tunnels that the commands have passed, including this one.
    pub hop_count: u8,
    /// One pipeline, in RESP.
    pub commands: Bytes,
    /// 0 if the user has none.
    pub user_creation_id: u64,
    /// For how long after a slot's recovery the client's writes are refused.
    pub retry_window_ms: u32,
    /// Needs [`TYPED_OUTCOME_VERSION`].
    pub has_typed_outcomes: bool,
    /// See [`OwnerBehaviour`].
    pub awaits_loads: bool,
    /// Unused.
    pub scatters_retries: bool,
    /// The sender, and the slots that need a retry window if it fails.
    pub guarded_slots: Option<(NodeId, Vec<Slot>)>,
    pub expects_valkey_json: bool,
    /// See [`OwnerBehaviour`].
    pub repeats_writes: bool,
    /// The nodes that have forwarded the commands to the sender. Their failure loses the replies too.
    pub earlier_senders: Vec<NodeId>,
    /// How long ago the client sent the commands, if its later writes can overtake them.
    pub age: Option<Duration>,
    /// How long ago the sender got the owner's last message. So the owner can tell when this one was sent.
    pub idle_duration: Duration,
}

/// Whether the process that `peer` describes is down or replaced.
pub(crate) fn has_failed(topology: &Topology, id: NodeId, peer: &ComputeNode) -> bool {
    let current = topology.compute_nodes.get(&id);
    current.is_none_or(|current| current.is_down || current.incarnation != peer.incarnation)
}

impl Request {
    pub fn get_behaviour(&self) -> OwnerBehaviour {
        let retry_window = Duration::from_millis(self.retry_window_ms.into());
        OwnerBehaviour {
            retry_window,
            awaits_loads: self.awaits_loads,
            repeats_writes: self.repeats_writes || !retry_window.is_zero(),
        }
    }

    /// The nodes that the writes in doubt have passed.
    pub fn list_senders(&self) -> Vec<NodeId> {
        let sender = self.guarded_slots.as_ref().map(|entry| entry.0);
        self.earlier_senders.iter().copied().chain(sender).collect()
    }

    pub fn get_outcome_format(&self) -> OutcomeFormat {
        if self.has_typed_outcomes { OutcomeFormat::Typed } else { OutcomeFormat::Text }
    }
}

pub(crate) struct Tunnel {
    pub connection: Connection,
    /// The owner executes the first request of a tunnel only after a confirmation.
    pub is_new: bool,
    pub last_receive_time: Time,
    incarnation: Incarnation,
    _permit: SemaphorePermit<'static>,
}

pub(crate) struct Tunnels {
    /// By hop, so that no command waits for a tunnel that its own earlier hop holds.
    permits: [Semaphore; MAX_HOP_COUNT as usize],
    /// In the order of their last use.
    idle: Mutex<VecDeque<(Incarnation, Connection, Time)>>,
    pub forwarded_command_count: AtomicU64,
}

impl Default for Tunnels {
    fn default() -> Self {
        let (idle, forwarded_command_count) = Default::default();
        let permits = std::array::from_fn(|_| Semaphore::new(MAX_TUNNEL_COUNT));
        Self { permits, idle, forwarded_command_count }
    }
}

impl Tunnels {
    /// `hop_count` is the number of tunnels that the commands have already passed.
    pub async fn open(
        &'static self,
        network: &Network,
        peer: &ComputeNode,
        hop_count: u8,
    ) -> io::Result<Tunnel> {
        let open = async {
            let _permit = self.permits[usize::from(hop_count)]
                .acquire()
                .await
                .expect("the semaphore is never closed");
            let idle_connection = self.take_idle_connection(peer.incarnation);
            let is_new = idle_connection.is_none();
            let (connection, last_receive_time) = match idle_connection {
                Some(entry) => entry,
                None => (network.connect(&peer.bus_address, Service::Forward).await?, read_time()),
            };
            Ok(Tunnel {
                connection,
                is_new,
                last_receive_time,
                incarnation: peer.incarnation,
                _permit,
            })
        };
        timeout(OPEN_TIMEOUT, open).await?
    }

    fn take_idle_connection(&self, incarnation: Incarnation) -> Option<(Connection, Time)> {
        let mut idle = self.idle.lock();
        loop {
            let index = idle.iter().rposition(|entry| entry.0 == incarnation)?;
            let (_, mut connection, time) = idle.remove(index)?;
            // The peer sends nothing between requests, so any result means that it has closed.
            if connection.receive::<Bytes>().now_or_never().is_none() {
                return Some((connection, time));
            }
        }
    }

    /// Every reply to the tunnel's last request must have been received.
    pub fn recycle(&self, tunnel: Tunnel) {
        let mut idle = self.idle.lock();
        idle.push_back((tunnel.incarnation, tunnel.connection, read_time()));
        if idle.len() > MAX_TUNNEL_COUNT {
            idle.pop_front();
        }
    }
}
