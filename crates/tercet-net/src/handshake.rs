//! The clear-text start of every internal connection.
//!
//! The caller sends the magic number, the lowest and highest cluster version that it accepts (one
//! byte each), a 16-bit length and a [`Preamble`]. The listener answers with the magic number, its
//! own two versions and one byte that says whether mutual TLS follows. The ranges must overlap.
//! A process that knows the cluster version sends that as its lowest.

use std::io;

use serde::{Deserialize, Serialize};
use tercet_wire::{ClusterVersion, decode_message};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::connection::make_invalid_data_error;
use crate::version::{KnownVersion, VersionRange};

const MAGIC: [u8; 4] = *b"TRCT";

/// The protocol that a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    Append,
    Lease,
    /// Bulk reads, served at low priority.
    Read,
    /// Verification, scrubbing and administration of a storage node.
    StorageControl,
    Controller,
    Raft,
    /// Pub/Sub between compute nodes.
    Bus,
    /// The protocol of `Read`, for requests that a client is waiting for.
    UrgentRead,
    /// The protocol of `Read`, for a replica that catches up. The receiver limits the rate.
    Copy,
    /// Client commands that a compute node executes for another.
    Forward,
    /// Shard messages for subscribers that have stayed on another compute node.
    ShardFeed,
    /// Makes a compute node adopt the function libraries and users of a topology version.
    FunctionBarrier,
    /// Compares a KEYS, DBSIZE or FLUSHALL with those that another compute node has answered.
    KeyspaceCheck,
    /// A controller sends its zone and its wall clock.
    Clock,
    /// Adds a script to the cache of another compute node.
    Script,
    /// Reads the users and function libraries of a compute node that has a lease.
    MetadataQuery,
    /// Reads the topology of a compute node, for one that reaches no controller.
    TopologyQuery,
    /// A reader sends the ID of a storage node's peer, and then relays that node's `Read` requests to it.
    DigestRelay,
    /// See [`crate::disk_trust`]. A release below cluster version 6 closes the connection.
    DiskTrust,
    /// A follower asks an owner for read indexes. Since cluster version 6.
    ReadIndex,
    /// A follower tells an owner which keys it has read. Since cluster version 6.
    UsedKeys,
    /// Warns a slot's owner of retries that another compute node causes or sees. It needs cluster version 6.
    RetryNotice,
}

/// The caller's description of itself. It is not authenticated. An admin command has an empty
/// zone and address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preamble {
    pub service: Service,
    pub zone: String,
    pub address: String,
    /// 0 if the caller does not know its cluster yet.
    pub cluster_id: u64,
    /// What the caller has dialled. A stale name can resolve to another node. Empty from an older release.
    pub target_address: String,
}

impl Preamble {
    /// The first bytes that a caller sends before it knows the cluster version.
    pub fn encode(&self) -> Vec<u8> {
        self.encode_with_versions(KnownVersion::default().get_range())
    }

    pub(crate) fn encode_with_versions(&self, versions: VersionRange) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("a preamble is serializable");
        [&encode_version_header(versions)[..], &(body.len() as u16).to_le_bytes(), &body].concat()
    }

    /// Reads exactly the bytes that [`Self::encode`] produces.
    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        read_version_header(stream).await?;
        Self::read_body(stream).await
    }

    pub(crate) async fn read_body(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut body = vec![0; stream.read_u16_le().await?.into()];
        stream.read_exact(&mut body).await?;
        decode_message(&body).map_err(make_invalid_data_error)
    }
}

pub(crate) fn encode_version_header(VersionRange { min, max }: VersionRange) -> [u8; 6] {
    [MAGIC[0], MAGIC[1], MAGIC[2], MAGIC[3], min.0, max.0]
}

pub(crate) async fn read_version_header(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<VersionRange> {
    let mut header = [0; 6];
    stream.read_exact(&mut header).await?;
    let [magic @ .., min, max] = header;
    if magic != MAGIC {
        return Err(make_invalid_data_error("the peer does not speak Tercet's internal protocol"));
    }
    Ok(VersionRange { min: ClusterVersion(min), max: ClusterVersion(max) })
}
