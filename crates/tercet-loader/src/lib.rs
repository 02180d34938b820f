//! Writes whole keys to a cluster through its compute nodes, in pipelines that survive failovers.
//!
//! Each key's first command replaces the key, so a key whose outcome is unknown is written again
//! from its start.

mod connection;
mod key_commands;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use connection::Connection;
pub use connection::{ClientArgs, Connector};
use futures_util::future::try_join_all;
use key_commands::KeyCommands;
use tercet_controller_client::ControllerClient;
use tercet_rdb::RdbValue;
use tercet_resp::{Value, hash_slot};
use tokio::time::{Instant, sleep};

const PIPELINE_BYTES: usize = 1 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(100);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const TRANSIENT_ERRORS: [&str; 5] =
    ["MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "UNKNOWNOUTCOME"];

pub struct Loader {
    controller: ControllerClient,
    connector: Connector,
    /// By address.
    connections: BTreeMap<String, Connection>,
    pending: Vec<KeyCommands>,
    pending_bytes: usize,
}

/// A key that must be written again, and why.
type Retry = (KeyCommands, String);

impl Loader {
    pub fn new(controller: ControllerClient, connector: Connector) -> Self {
        Self {
            controller,
            connector,
            connections: BTreeMap::new(),
            pending: Vec::new(),
            pending_bytes: 0,
        }
    }

    /// Queues a replacement of `key`. A key may be queued only once between two flushes.
    pub async fn write_key(
        &mut self,
        key: &[u8],
        value: RdbValue<'_>,
        deadline_ms: Option<u64>,
    ) -> Result<()> {
        let commands = KeyCommands::encode(key, value, deadline_ms);
        self.pending_bytes += commands.requests.len();
        self.pending.push(commands);
        if self.pending_bytes >= PIPELINE_BYTES {
            self.flush().await?;
        }
        Ok(())
    }

    /// Returns once every queued key is committed.
    pub async fn flush(&mut self) -> Result<()> {
        self.pending_bytes = 0;
        let mut first_failure_time = None;
        loop {
            let retries = self.send_pending().await?;
            let Some((commands, reason)) = retries.first() else { return Ok(()) };
            let failure_time = first_failure_time.get_or_insert_with(|| {
                tracing::warn!(key_count = retries.len(), reason, "retrying writes");
                Instant::now()
            });
            ensure!(
                failure_time.elapsed() < RETRY_TIMEOUT,
                "cannot write key \"{}\" within {RETRY_TIMEOUT:?}: {reason}",
                commands.key.escape_ascii()
            );
            self.pending = retries.into_iter().map(|(commands, _)| commands).collect();
            sleep(RETRY_DELAY).await;
        }
    }

    async fn send_pending(&mut self) -> Result<Vec<Retry>> {
        let topology = self.controller.get_topology();
        let mut keys_by_address: BTreeMap<&str, Vec<KeyCommands>> = BTreeMap::new();
        let mut retries = Vec::new();
        for commands in self.pending.drain(..) {
            match topology.get_advertised_node(hash_slot(&commands.key)) {
                Some((_, node)) => keys_by_address.entry(&node.address).or_default().push(commands),
                None => retries.push((commands, "its slot has no owner".into())),
            }
        }
        let pipelines = keys_by_address.into_iter().map(|(address, keys)| {
            send_pipeline(&self.connector, address, self.connections.remove(address), keys)
        });
        for (connection, node_retries) in try_join_all(pipelines).await? {
            self.connections.extend(connection);
            retries.extend(node_retries);
        }
        Ok(retries)
    }

    /// Returns the sum of the slot owners' `DBSIZE`.
    pub async fn count_keys(&self) -> Result<u64> {
        let start = Instant::now();
        loop {
            match self.try_count_keys().await {
                Err(error) if error.is::<std::io::Error>() && start.elapsed() < RETRY_TIMEOUT => {
                    tracing::warn!("retrying: {error:#}");
                    sleep(RETRY_DELAY * 10).await;
                }
                result => return result,
            }
        }
    }

    async fn try_count_keys(&self) -> Result<u64> {
        let topology = self.controller.get_topology();
        ensure!(topology.is_fully_claimed(), std::io::Error::other("some slots have no owner"));
        let mut key_count = 0;
        for node in topology.compute_nodes.values().filter(|node| !node.is_down) {
            let reply = self.connector.connect(&node.address).await?.call(&["DBSIZE"]).await?;
            let message = format!("{} answered DBSIZE with {reply:?}", node.address);
            ensure!(!reply.as_error().is_some_and(is_transient), std::io::Error::other(message));
            key_count += reply.as_integer().context(message)?.unsigned_abs();
        }
        Ok(key_count)
    }
}

fn is_transient(error: &str) -> bool {
    TRANSIENT_ERRORS.iter().any(|code| error.starts_with(code))
}

async fn send_pipeline(
    connector: &Connector,
    address: &str,
    connection: Option<Connection>,
    keys: Vec<KeyCommands>,
) -> Result<(Option<(String, Connection)>, Vec<Retry>)> {
    let exchange = async {
        let mut connection = match connection {
            Some(connection) => connection,
            None => connector.connect(address).await?,
        };
        let requests = keys.iter().map(|commands| &commands.requests[..]);
        let reply_count = keys.iter().map(|commands| commands.command_count).sum();
        let replies = connection.exchange(requests, reply_count).await?;
        anyhow::Ok((connection, replies))
    };
    let (connection, replies) = match exchange.await {
        Err(error) if error.is::<std::io::Error>() => {
            let reason = format!("{error:#}");
            return Ok((
                None,
                keys.into_iter().map(|commands| (commands, reason.clone())).collect(),
            ));
        }
        result => result?,
    };
    let (mut replies, mut retries) = (&replies[..], Vec::new());
    for commands in keys {
        let replies =
            replies.split_off(..commands.command_count).expect("each command has a reply");
        match replies.iter().find_map(Value::as_error) {
            Some(error) if is_transient(error) => retries.push((commands, error.into())),
            Some(error) => bail!("cannot write key \"{}\": {error}", commands.key.escape_ascii()),
            None if commands.has_unexpected_length(replies) => {
                retries.push((commands, "another connection changed the list".into()));
            }
            None => {}
        }
    }
    Ok((Some((address.to_owned(), connection)), retries))
}
