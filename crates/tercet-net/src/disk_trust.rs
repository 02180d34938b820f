//! How `tercet trust-disks` tells a rebooted storage node or controller that its disk is current.
//!
//! The statement names a random *boot ID*, which belongs to one process. A process opens its disk
//! once, so the statement never applies to a later disk at the same address, and nothing is stored.

use std::str::FromStr;
use std::{fmt, io};

use crate::{Connection, Network, Service, parse_address};

/// A disk as one process has opened it. The text form is `HOST:PORT/BOOT_ID`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskName {
    pub address: String,
    pub boot_id: u64,
}

impl fmt::Display for DiskName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:016x}", self.address, self.boot_id)
    }
}

impl FromStr for DiskName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (address, id) = text.rsplit_once('/').filter(|(_, id)| id.len() == 16)?;
            let boot_id = u64::from_str_radix(id, 16).ok()?;
            Some(Self { address: parse_address(address).ok()?, boot_id })
        };
        parse().ok_or_else(|| "expected HOST:PORT/BOOT_ID, as `tercet status` prints it".to_owned())
    }
}

/// Serves [`Service::DiskTrust`]. `boot_id` is `None` if the disk may not be trusted.
pub async fn serve_connection(
    mut connection: Connection,
    boot_id: Option<u64>,
    is_waiting: bool,
    trust_disk: impl FnOnce(),
) -> io::Result<()> {
    connection.send(&(boot_id, is_waiting)).await?;
    let is_accepted = Some(connection.receive::<u64>().await?) == boot_id;
    if is_accepted {
        tracing::warn!("`tercet trust-disks` has declared this node's disk current");
        trust_disk();
    }
    connection.send(&is_accepted).await
}

/// A connection to one process.
pub struct DiskTrustClient {
    connection: Connection,
    /// `None` if the disk may not be trusted.
    pub boot_id: Option<u64>,
    /// Whether the process waits for its peers only because it cannot prove its disk to be current.
    pub is_waiting: bool,
}

impl DiskTrustClient {
    pub async fn connect(network: &Network, address: &str) -> io::Result<Self> {
        let mut connection = network.connect(address, Service::DiskTrust).await?;
        let (boot_id, is_waiting) = connection.receive().await?;
        Ok(Self { connection, boot_id, is_waiting })
    }

    /// Returns whether the process has `boot_id`, and so trusts its disk now.
    pub async fn trust_disk(mut self, boot_id: u64) -> io::Result<bool> {
        self.connection.send(&boot_id).await?;
        self.connection.receive().await
    }
}
