//! The clear-text start of every internal connection.
//!
//! The caller sends the magic number, the lowest and highest protocol version that it speaks (one
//! byte each), a 16-bit length and a [`Preamble`]. The listener answers with the magic number, its
//! own two versions and one byte that says whether mutual TLS follows. Both then speak the highest
//! version that they share.

use std::io;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::connection::make_invalid_data_error;

const MAGIC: [u8; 4] = *b"TRCT";
const MIN_VERSION: u8 = 4;
const MAX_VERSION: u8 = 4;
pub(crate) const VERSION_HEADER: [u8; 6] =
    [MAGIC[0], MAGIC[1], MAGIC[2], MAGIC[3], MIN_VERSION, MAX_VERSION];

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
}

/// The caller's description of itself. It is not authenticated. An admin command has an empty
/// zone and address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preamble {
    pub service: Service,
    pub zone: String,
    pub address: String,
}

impl Preamble {
    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("a preamble is serializable");
        [&VERSION_HEADER[..], &(body.len() as u16).to_le_bytes(), &body].concat()
    }

    /// Reads exactly the bytes that [`Self::encode`] produces.
    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        read_version_header(stream).await?;
        let mut body = vec![0; stream.read_u16_le().await?.into()];
        stream.read_exact(&mut body).await?;
        postcard::from_bytes(&body).map_err(make_invalid_data_error)
    }
}

pub(crate) async fn read_version_header(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
    let mut header = [0; VERSION_HEADER.len()];
    stream.read_exact(&mut header).await?;
    let [magic @ .., min_version, max_version] = header;
    if magic != MAGIC {
        return Err(make_invalid_data_error("the peer does not speak Tercet's internal protocol"));
    }
    if min_version > MAX_VERSION || max_version < MIN_VERSION {
        return Err(make_invalid_data_error(format!(
            "the peer speaks protocol versions {min_version} to {max_version}, \
             and this program {MIN_VERSION} to {MAX_VERSION}"
        )));
    }
    Ok(())
}
