//! The choice of the node from which a shard is replicated.
//!
//! A primary counts every connected replica for `min-replicas-to-write`, whatever it acknowledges,
//! but no failover can promote the importer. So the importer follows a replica of such a primary.
//! A replica relays the stream unchanged, but its keys can differ, so the snapshot is the primary's.

use std::io::{self, BufRead};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tercet_loader::{Connection, Connector, format_address};
use tokio::time::{sleep, timeout};

use crate::replication::ReplicationStream;
use crate::topology::{DISCOVERY_TIMEOUT, Info, Shard, read_text};

const MONITOR_INTERVAL: Duration = Duration::from_millis(200);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Upstream {
    pub address: String,
    pub info: Info,
    pub connection: Connection,
}

impl Info {
    /// The field exists only if `min-replicas-to-write` is in effect.
    fn counts_replicas(&self) -> bool {
        self.find_field("role") == Some("master")
            && self.find_field("min_slaves_good_slaves").is_some()
    }

    /// Whether the node's replication stream has ended. A node that shuts down waits until its
    /// replicas have acknowledged the stream or disconnected.
    fn has_stream_ended(&self) -> bool {
        self.find_field("shutdown_in_milliseconds").is_some()
            || self.find_field("master_link_status") == Some("down")
    }

    /// Returns each replica's address, and the seconds since its last acknowledgement. Leaves out
    /// importers, which report port 0.
    pub(super) fn list_replicas(&self) -> impl Iterator<Item = (String, Option<u64>)> {
        let replicas = (0..).map_while(|index| self.find_field(&format!("slave{index}")));
        replicas.filter_map(|replica| {
            let find_value = |prefix| replica.split(',').find_map(|pair| pair.strip_prefix(prefix));
            let (host, port) = (find_value("ip=")?, find_value("port=")?);
            let lag_seconds = find_value("lag=").and_then(|text| text.parse().ok());
            (port != "0").then(|| (format_address(host, port), lag_seconds))
        })
    }

    pub fn list_replica_addresses(&self) -> impl Iterator<Item = String> {
        self.list_replicas().map(|(address, _)| address)
    }
}

impl Upstream {
    /// Returns a node that has every write that the primary executed before this call.
    pub async fn select(shard: &Shard) -> Result<Self> {
        let mut connection = shard.connect_to_primary().await?;
        let (address, info) = (shard.get_primary_address(), Info::read(&mut connection).await?);
        ensure!(!info.has_stream_ended(), io::Error::other(format!("{address} is shutting down")));
        if !info.counts_replicas() {
            return Ok(Self { address, info, connection });
        }
        let mut error = io::Error::other("it has none").into();
        for replica in
            shard.list_replica_addresses().into_iter().chain(info.list_replica_addresses())
        {
            let attempt = Self::connect_to_replica(&shard.connector, replica.clone(), &info);
            match timeout(DISCOVERY_TIMEOUT, attempt).await {
                Ok(Ok(upstream)) => return Ok(upstream),
                Ok(Err(replica_error)) => error = replica_error.context(replica),
                Err(_) => error = io::Error::other(format!("{replica} is not in sync")).into(),
            }
        }
        Err(error).with_context(|| {
            format!(
                "{address} would count the importer for min-replicas-to-write, so the import needs \
                 one of its replicas"
            )
        })
    }

    /// Returns the primary, for a snapshot only. A replica can differ from it.
    pub async fn select_primary(shard: &Shard) -> Result<Self> {
        let mut connection = shard.connect_to_primary().await?;
        let info = Info::read(&mut connection).await?;
        if info.counts_replicas() {
            // The primary then disconnects after the snapshot, before it would count a new replica.
            read_text(&mut connection, &["REPLCONF", "rdb-only", "1"]).await?;
        }
        Ok(Self { address: shard.get_primary_address(), info, connection })
    }

    /// Passes a snapshot to `read_data` on another thread. A disconnection is a transient error.
    pub async fn read_new_snapshot<T: Send + 'static>(
        self,
        read_data: impl FnOnce(&mut dyn BufRead) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut stream =
            ReplicationStream::request_snapshot(self.connection, std::future::pending()).await?;
        let reader = tokio::task::spawn_blocking(move || {
            match stream
                .read_psync_reply()
                .and_then(|_| stream.read_snapshot(|data| read_data(data)))
            {
                Err(error) if stream.is_disconnected() => {
                    Err(io::Error::other(format!("{error:#}")).into())
                }
                result => result,
            }
        });
        reader.await?
    }

    async fn connect_to_replica(
        connector: &Connector,
        address: String,
        primary_info: &Info,
    ) -> Result<Self> {
        let (mut connection, end) =
            (connector.connect(&address).await?, primary_info.get_position()?);
        loop {
            let info = Info::read(&mut connection).await?;
            let position = info.get_position()?;
            if info.find_field("master_link_status") == Some("up")
                && position.replication_id == end.replication_id
                && position.offset >= end.offset
            {
                return Ok(Self { address, info, connection });
            }
            sleep(CATCH_UP_POLL_INTERVAL).await;
        }
    }
}

/// Returns the reason once the importer must disconnect from `address`. `get_offset` gives the end
/// of what it has received, or `None` during a snapshot.
pub async fn monitor_upstream(
    connector: &Connector,
    address: &str,
    get_offset: impl Fn() -> Option<u64>,
) -> io::Error {
    let poll = async || -> Result<&str> {
        let mut connection = connector.connect(address).await?;
        loop {
            let info = Info::read(&mut connection).await?;
            if info.counts_replicas() {
                return Ok("it now counts the importer for min-replicas-to-write");
            }
            let end_offset = info.get_position()?.offset;
            if info.has_stream_ended() && get_offset().is_none_or(|offset| offset >= end_offset) {
                return Ok("it is shutting down, or has lost its primary");
            }
            sleep(MONITOR_INTERVAL).await;
        }
    };
    loop {
        // The replication connection has its own timeout, and may be intact.
        match poll().await {
            Ok(reason) => return io::Error::other(reason),
            Err(_) => sleep(MONITOR_INTERVAL).await,
        }
    }
}
