//! Bulk access to a cluster through its compute nodes, in pipelines that survive failovers.

#![forbid(unsafe_code)]

mod cluster_client;
mod connection;
mod pipeline;

use anyhow::{Result, bail};
pub use cluster_client::{
    CONTROLLER_TIMEOUT, ClusterClient, Retry, check_transient_errors, connect_to_cluster,
};
pub use connection::{ClientArgs, Connection, Connector, Stream};
pub use pipeline::Pipeline;
use tercet_rdb::RdbValue;
use tercet_resp::{Value, hash_slot};

const FLUSH_BYTES: usize = 1 << 20;

/// Writes whole keys. Each key's first command replaces the key, so a key whose outcome is unknown
/// is written again from its start.
pub struct Loader {
    client: ClusterClient,
    pending: Vec<(Pipeline, PendingKey)>,
    pending_bytes: usize,
}

struct PendingKey {
    name: Vec<u8>,
    /// The length of a list that is written in parts.
    list_length: Option<i64>,
}

impl Loader {
    pub fn new(client: ClusterClient) -> Self {
        Self { client, pending: Vec::new(), pending_bytes: 0 }
    }

    /// Queues a replacement of `key`. A key may be queued only once between two flushes.
    pub async fn write_key(
        &mut self,
        key: &[u8],
        value: RdbValue<'_>,
        deadline_ms: Option<u64>,
    ) -> Result<()> {
        let mut pipeline = Pipeline::new(hash_slot(key));
        pipeline.add_replacement(key, &value, deadline_ms);
        let list_length = match value {
            RdbValue::List(elements) if pipeline.command_count > 1 => Some(elements.len() as i64),
            _ => None,
        };
        self.pending_bytes += pipeline.requests.len();
        self.pending.push((pipeline, PendingKey { name: key.to_vec(), list_length }));
        if self.pending_bytes >= FLUSH_BYTES {
            self.flush().await?;
        }
        Ok(())
    }

    /// Returns once every queued key is committed.
    pub async fn flush(&mut self) -> Result<()> {
        self.pending_bytes = 0;
        let mut retry = Retry::default();
        loop {
            let (pipelines, keys): (Vec<_>, Vec<_>) = self.pending.drain(..).unzip();
            let replies = self.client.execute_pipelines(&pipelines).await?;
            for ((pipeline, key), replies) in pipelines.into_iter().zip(keys).zip(replies) {
                if let Some(error) = replies.iter().find_map(Value::as_error) {
                    bail!("cannot write key \"{}\": {error}", key.name.escape_ascii());
                }
                // `RPUSH` is not idempotent, and an abandoned connection can still deliver one. The
                // replies after that of `DEL` are lengths, and then possibly the 1 of `PEXPIREAT`.
                let length = replies[1..].iter().filter_map(Value::as_integer).max();
                if key.list_length.is_some() && length != key.list_length {
                    self.pending.push((pipeline, key));
                }
            }
            let Some((_, key)) = self.pending.first() else { return Ok(()) };
            let message = format!("another connection changed \"{}\"", key.name.escape_ascii());
            retry.wait_after(std::io::Error::other(message).into()).await?;
        }
    }
}
