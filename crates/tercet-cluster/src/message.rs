//! The protocol between the controller leader and its clients.
//!
//! A client sends [`Hello`] to every controller. Each keeps the connection open and sends
//! `Welcome` if and when it is the leader, so a client learns of an election without polling.
//! A client that finds no leader asks the followers to relay its session.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tercet_log::{Incarnation, NodeId};
use tercet_wire::decode_message;

use crate::{ClientCommand, ClusterId, ClusterStatus, CommandResult, ComputeReport, StorageReport};

/// The longest time for which the leader sends nothing on a session.
pub const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(1100);
/// Shorter payloads would not become smaller.
const MIN_COMPRESSED_LENGTH: usize = 100;

/// A value that the leader encodes once for all sessions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    Plain(Bytes),
    Compressed(Bytes),
}

impl Payload {
    pub fn encode(value: &impl Serialize) -> Self {
        let bytes = postcard::to_stdvec(value).expect("the value is serializable");
        if bytes.len() < MIN_COMPRESSED_LENGTH {
            return Self::Plain(bytes.into());
        }
        let compressed = zstd::bulk::compress(&bytes, zstd::DEFAULT_COMPRESSION_LEVEL);
        Self::Compressed(compressed.expect("compression in memory succeeds").into())
    }

    pub fn count_bytes(&self) -> usize {
        let (Self::Plain(bytes) | Self::Compressed(bytes)) = self;
        bytes.len()
    }

    pub fn decode<T: DeserializeOwned>(&self) -> io::Result<T> {
        let result = match self {
            Self::Plain(bytes) => decode_message(bytes),
            Self::Compressed(bytes) => decode_message(&zstd::decode_all(&bytes[..])?),
        };
        result.map_err(io::Error::other)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The default value if the client has no topology yet.
    pub cluster_id: ClusterId,
}

/// The answer to [`Hello`] in the service `Clock`, which followers offer too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockReport {
    pub zone: String,
    pub wall_clock_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClientMessage {
    /// The first message after `Welcome`.
    Subscribe {
        /// It can have been unknown at the time of `Hello`.
        cluster_id: ClusterId,
        topology_version: u64,
    },
    Request {
        request_id: u64,
        request: Request,
    },
    StorageReport {
        node: NodeId,
        report: Arc<StorageReport>,
    },
    /// Also the heartbeat of a compute node.
    ComputeReport {
        node: NodeId,
        incarnation: Incarnation,
        report: Option<Arc<ComputeReport>>,
    },
    /// Before `Welcome`: whether a follower should forward the session to the leader.
    SetRelayRequested(bool),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Execute(ClientCommand),
    /// A linearizable read: the topology sent before the response has every earlier change.
    Synchronize,
    GetStatus,
    /// Balances the slots with a lower tolerance than the automatic balancing has.
    Rebalance,
    /// Replaces the controller at `old_address` by the one that runs at `new_address`.
    ReplaceController {
        old_address: String,
        new_address: String,
    },
    /// Of the compute node at this address.
    GetSlotHistory(String),
    /// Drains these nodes for good.
    RemoveNodes(Vec<NodeId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Executed(CommandResult),
    Status(Box<ClusterStatus>),
    SlotHistory(Option<Bytes>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ServerMessage {
    /// The sender is the leader of `term`, or a follower that relays to it.
    Welcome {
        term: u64,
        is_relayed: bool,
        members: Vec<String>,
    },
    /// From a follower: the current members, which the client's configuration may lack.
    Members(Vec<String>),
    WrongCluster(ClusterId),
    Heartbeat,
    /// A `Topology`.
    Snapshot(Payload),
    /// Consecutive `TopologyDelta`s.
    Deltas(Vec<Payload>),
    /// Follows the deltas that the request caused.
    Response {
        request_id: u64,
        response: Response,
    },
}
