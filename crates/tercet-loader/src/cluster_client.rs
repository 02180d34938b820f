//! Routing of requests to slot owners, with retries across failovers.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tercet_controller_client::ControllerClient;
use tercet_net::{Network, NetworkConfig};
use tercet_resp::Value;
use tokio::time::{Instant, sleep};

use crate::guard::Guard;
use crate::slot_map::SlotMap;
use crate::{Connection, Connector, Pipeline};

const RETRY_DELAY: Duration = Duration::from_millis(100);
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// The codes of Tercet, and then those that only Redis and Valkey use.
#[rustfmt::skip]
const TRANSIENT_ERRORS: [&str; 12] = [
    "MOVED", "TRYAGAIN", "CLUSTERDOWN", "BUSY", "UNKNOWNOUTCOME", "FENCED",
    "ASK", "LOADING", "MASTERDOWN", "NOREPLICAS", "NOSCRIPT", "READONLY",
];
const NO_CONTROLLERS_ERROR: &str = "ERR the controllers, which store this change, are unavailable";
/// Replaces a redirection after an executed write, for clients that would repeat that write.
const PARTIAL_PIPELINE_ERROR: &str = "ERR The command was not executed";
pub const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn connect_to_cluster(config: &NetworkConfig) -> Result<(Network, ControllerClient)> {
    let network = Network::for_admin(config)?;
    let controller = ControllerClient::spawn(network.clone(), config.controllers.clone());
    let topology = tokio::time::timeout(CONTROLLER_TIMEOUT, controller.read_topology())
        .await
        .ok()
        .with_context(|| {
            format!(
                "no controller leader among {} answered within {CONTROLLER_TIMEOUT:?}",
                config.controllers.join(",")
            )
        })?;
    ensure!(!topology.slots.is_empty(), "the cluster has not assigned its slots yet");
    Ok((network, controller))
}

/// The retries of one operation. An error is transient if it wraps an `io::Error`.
#[derive(Default)]
pub struct Retry {
    first_failure_time: Option<Instant>,
}

impl Retry {
    /// Returns `error` if it is permanent, or if the operation has been failing for too long.
    pub async fn wait_after(&mut self, error: anyhow::Error) -> Result<()> {
        if !error.is::<io::Error>() {
            return Err(error);
        }
        tracing::debug!("retrying: {error:#}");
        if self.first_failure_time.get_or_insert_with(Instant::now).elapsed() > RETRY_TIMEOUT {
            return Err(error.context(format!("retries failed for {RETRY_TIMEOUT:?}")));
        }
        sleep(RETRY_DELAY).await;
        Ok(())
    }
}

/// Turns a redirection, or an error reply that a failover causes, into a transient error.
pub fn check_transient_errors(replies: &[Value]) -> Result<()> {
    let is_transient = |error: &&str| {
        *error == NO_CONTROLLERS_ERROR
            || error.starts_with(PARTIAL_PIPELINE_ERROR)
            || error.split(' ').next().is_some_and(|code| TRANSIENT_ERRORS.contains(&code))
    };
    match replies.iter().filter_map(Value::as_error).find(is_transient) {
        Some(error) => Err(io::Error::other(error).into()),
        None => Ok(()),
    }
}

/// Redis writes IPv6 hosts without brackets.
pub fn format_address(host: &str, port: &str) -> String {
    let needs_brackets = host.contains(':') && !host.starts_with('[');
    if needs_brackets { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

/// Parses the reply to TIME.
pub fn parse_time_ms(reply: &Value) -> Result<u64> {
    check_transient_errors(std::slice::from_ref(reply))?;
    let numbers: Vec<_> =
        reply.as_array().unwrap_or_default().iter().filter_map(Value::as_integer).collect();
    let [seconds, microseconds] = numbers[..] else {
        bail!("the server answered TIME with {reply:?}")
    };
    Ok((seconds * 1000 + microseconds / 1000).try_into()?)
}

/// A read-only command, and a predicate for its reply.
type Condition<'a> = (&'a [&'a str], &'a (dyn Fn(&Value) -> bool + Sync));

#[derive(Clone, Copy)]
enum CallKind<'a> {
    Query,
    MetadataQuery,
    MetadataChange(Option<Condition<'a>>),
}

/// Where a client learns the owners of slots.
#[derive(Clone)]
enum Directory {
    Controller(ControllerClient),
    SlotMap(Arc<SlotMap>),
}

/// A client whose clones share a connection pool.
#[derive(Clone)]
pub struct ClusterClient {
    directory: Directory,
    connector: Connector,
    /// A condition of every change of metadata.
    guard: Option<Guard>,
    /// By address.
    idle_connections: Arc<Mutex<BTreeMap<String, Vec<Connection>>>>,
    /// By slot, the address of the last MOVED. It applies until the topology of that version is replaced.
    redirects: Arc<Mutex<BTreeMap<u16, (u64, String)>>>,
}

impl ClusterClient {
    pub fn new(controller: ControllerClient, connector: Connector) -> Self {
        Self::with_directory(Directory::Controller(controller), connector)
    }

    /// For a standalone server or any node of a cluster, of Redis, Valkey or Tercet.
    pub async fn connect(connector: Connector, address: &str) -> Result<Self> {
        let slot_map = SlotMap::read(connector.clone(), address).await?;
        Ok(Self::with_directory(Directory::SlotMap(slot_map.into()), connector))
    }

    fn with_directory(directory: Directory, connector: Connector) -> Self {
        Self {
            directory,
            connector,
            guard: None,
            idle_connections: Arc::default(),
            redirects: Arc::default(),
        }
    }

    pub(crate) fn with_guard(&self, guard: Option<Guard>) -> Self {
        Self { guard, ..self.clone() }
    }

    pub(crate) async fn check_guard(&self) -> Result<()> {
        let Some(guard) = self.guard else { return Ok(()) };
        guard.check_value(&self.execute_pipelines(&[guard.encode_query("GET")]).await?[0][0])
    }

    fn find_owner(&self, slot: u16) -> Result<String> {
        let create_error = || io::Error::other(format!("slot {slot} has no owner")).into();
        let topology = match &self.directory {
            Directory::Controller(controller) => controller.get_topology(),
            Directory::SlotMap(slot_map) => {
                return slot_map.find_owner(slot).ok_or_else(create_error);
            }
        };
        if let Some((version, address)) = self.redirects.lock().get(&slot)
            && *version == topology.version
        {
            return Ok(address.clone());
        }
        topology
            .get_advertised_node(slot)
            .map(|(_, node)| node.address.clone())
            .ok_or_else(create_error)
    }

    fn list_live_nodes(&self) -> Result<Vec<String>> {
        let topology = match &self.directory {
            Directory::Controller(controller) => controller.get_topology(),
            Directory::SlotMap(slot_map) => return slot_map.list_owners(),
        };
        ensure!(topology.is_fully_claimed(), io::Error::other("some slots have no owner"));
        let nodes = topology.compute_nodes.values().filter(|node| !node.is_down);
        Ok(nodes.map(|node| node.address.clone()).collect())
    }

    /// The controllers send their changes without a request.
    async fn refresh_directory(&self) {
        if let Directory::SlotMap(slot_map) = &self.directory {
            slot_map.refresh().await;
        }
    }

    /// Follows `error` if it is a MOVED, because the controllers may be unreachable.
    pub(crate) fn record_redirect(&self, slot: u16, error: &anyhow::Error) {
        if let Directory::Controller(controller) = &self.directory
            && let Some(address) = error.to_string().strip_prefix(&format!("MOVED {slot} "))
        {
            let version = controller.get_topology().version;
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            self.redirects.lock().insert(slot, (version, format_address(host, port)));
        }
    }

    /// Returns the address of the owner of `slot`, and a connection for exclusive use.
    pub async fn take_connection(&self, slot: u16) -> Result<(String, Connection)> {
        let address = self.find_owner(slot)?;
        let connection = self.take_connection_to(&address).await?;
        Ok((address, connection))
    }

    async fn take_connection_to(&self, address: &str) -> Result<Connection> {
        let idle_connection = self.idle_connections.lock().get_mut(address).and_then(Vec::pop);
        match idle_connection {
            Some(connection) => Ok(connection),
            None => self.connector.connect(address).await,
        }
    }

    /// A reusable connection has no outstanding request or watch. Any other also closes the node's
    /// idle connections, each of which would otherwise cost a retry if the node has restarted.
    pub fn release_connection(&self, address: String, connection: Connection, is_reusable: bool) {
        let mut idle_connections = self.idle_connections.lock();
        match is_reusable {
            true => idle_connections.entry(address).or_default().push(connection),
            false => _ = idle_connections.remove(&address),
        }
    }

    /// Returns a transient error once `address` no longer owns `slot`. This ends a wait for a paused
    /// or unreachable node long before a timeout would.
    pub async fn wait_for_owner_change(&self, slot: u16, address: &str) -> anyhow::Error {
        loop {
            sleep(RETRY_DELAY * 5).await;
            self.refresh_directory().await;
            if self.find_owner(slot).is_ok_and(|owner| owner != address) {
                return io::Error::other(format!("slot {slot} has left {address}")).into();
            }
        }
    }

    /// Returns the replies of each pipeline. One that gets a transient error is repeated from its
    /// start, and an abandoned attempt can execute at any later time, so neither may do harm.
    pub async fn execute_pipelines(&self, pipelines: &[Pipeline]) -> Result<Vec<Vec<Value>>> {
        let (mut replies, mut retry) = (vec![None; pipelines.len()], Retry::default());
        while let Err(error) = self.execute_unanswered(pipelines, &mut replies).await {
            retry.wait_after(error).await?;
            self.refresh_directory().await;
        }
        Ok(replies.into_iter().flatten().collect())
    }

    async fn execute_unanswered(
        &self,
        pipelines: &[Pipeline],
        replies: &mut [Option<Vec<Value>>],
    ) -> Result<()> {
        let mut indexes_by_address: BTreeMap<String, Vec<usize>> = BTreeMap::new();
        for index in (0..pipelines.len()).filter(|&index| replies[index].is_none()) {
            let address = self.find_owner(pipelines[index].slot)?;
            indexes_by_address.entry(address).or_default().push(index);
        }
        let mut exchanges = Vec::new();
        for (address, indexes) in indexes_by_address {
            let requests: Vec<_> =
                indexes.iter().map(|&index| &*pipelines[index].requests).collect();
            let reply_count = indexes.iter().map(|&index| pipelines[index].count_commands()).sum();
            let slot = pipelines[indexes[0]].slot;
            exchanges.push(async move {
                let mut connection = self.take_connection_to(&address).await?;
                let result = tokio::select! {
                    biased;
                    result = connection.exchange(&requests, reply_count) => result.map_err(Into::into),
                    error = self.wait_for_owner_change(slot, &address) => Err(error),
                };
                // A refusal can come from another node, to which `address` led for a moment.
                let is_reusable =
                    result.as_ref().is_ok_and(|replies| check_transient_errors(replies).is_ok());
                self.release_connection(address, connection, is_reusable);
                anyhow::Ok((indexes, result?.into_iter()))
            });
        }
        let mut result = Ok(());
        for exchange in join_all(exchanges).await {
            match exchange {
                Ok((indexes, mut node_replies)) => {
                    for index in indexes {
                        let count = pipelines[index].count_commands();
                        let pipeline_replies: Vec<_> = node_replies.by_ref().take(count).collect();
                        match check_transient_errors(&pipeline_replies) {
                            Ok(()) => replies[index] = Some(pipeline_replies),
                            Err(error) => {
                                self.record_redirect(pipelines[index].slot, &error);
                                result = Err(error);
                            }
                        }
                    }
                }
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Sends a read-only command to every live compute node. An error reply is an error.
    pub async fn query_each_node(&self, arguments: &[impl AsRef<[u8]>]) -> Result<Vec<Value>> {
        self.call_each_node(arguments, CallKind::Query).await
    }

    /// Like [`Self::query_each_node`], after each node has fetched the current settings and functions.
    pub async fn query_metadata(&self, arguments: &[impl AsRef<[u8]>]) -> Result<Vec<Value>> {
        self.call_each_node(arguments, CallKind::MetadataQuery).await
    }

    /// Makes an idempotent change of the settings or functions through every live compute node.
    /// After a success, the cluster refuses the abandoned attempts.
    pub async fn change_metadata(&self, arguments: &[impl AsRef<[u8]>]) -> Result<()> {
        self.call_each_node(arguments, CallKind::MetadataChange(None)).await.map(drop)
    }

    /// Like [`Self::change_metadata`], as a compare-and-swap.
    pub(crate) async fn change_metadata_if(
        &self,
        arguments: &[&str],
        condition: Condition<'_>,
    ) -> Result<()> {
        self.call_each_node(arguments, CallKind::MetadataChange(Some(condition))).await.map(drop)
    }

    async fn call_each_node(
        &self,
        arguments: &[impl AsRef<[u8]>],
        kind: CallKind<'_>,
    ) -> Result<Vec<Value>> {
        let mut retry = Retry::default();
        loop {
            match self.try_call_each_node(arguments, kind).await {
                Ok(replies) => return Ok(replies),
                Err(error) => retry.wait_after(error).await?,
            }
            self.refresh_directory().await;
        }
    }

    async fn try_call_each_node(
        &self,
        arguments: &[impl AsRef<[u8]>],
        kind: CallKind<'_>,
    ) -> Result<Vec<Value>> {
        let (mut replies, mut transient_error) = (Vec::new(), None);
        for address in self.list_live_nodes()? {
            // A change that one node cannot make is still made through the others.
            match self.call_node(&address, arguments, kind).await {
                Ok(reply) => replies.push(reply),
                Err(error) if error.is::<io::Error>() => {
                    transient_error = Some(error.context(address));
                }
                Err(error) => return Err(error),
            }
        }
        transient_error.map_or(Ok(()), Err)?;
        ensure!(!replies.is_empty(), io::Error::other("every compute node is down"));
        Ok(replies)
    }

    async fn call_node(
        &self,
        address: &str,
        arguments: &[impl AsRef<[u8]>],
        kind: CallKind<'_>,
    ) -> Result<Value> {
        let mut connection = self.connector.connect(address).await?;
        let check_reply = |name: &[u8], reply: Value| {
            check_transient_errors(std::slice::from_ref(&reply))?;
            let name = name.escape_ascii();
            ensure!(reply.as_error().is_none(), "{address} answered {name} with {reply:?}");
            Ok(reply)
        };
        match kind {
            CallKind::Query => {}
            // A user who only reads need not have the permission for this command.
            CallKind::MetadataQuery => _ = connection.call(&["CLIENT", "FENCE"]).await?,
            CallKind::MetadataChange(condition) => {
                check_reply(b"CLIENT FENCE", connection.call(&["CLIENT", "FENCE"]).await?)?;
                self.check_guard().await?;
                if let Some((query, is_met)) = condition
                    && !is_met(&check_reply(query[0].as_bytes(), connection.call(query).await?)?)
                {
                    return Ok(Value::Null);
                }
            }
        }
        check_reply(arguments[0].as_ref(), connection.call(arguments).await?)
    }

    /// Returns the median of the compute nodes' Unix times.
    pub async fn read_time_ms(&self) -> Result<u64> {
        let mut times_ms = self
            .query_each_node(&["TIME"])
            .await?
            .iter()
            .map(parse_time_ms)
            .collect::<Result<Vec<_>>>()?;
        times_ms.sort_unstable();
        Ok(times_ms[(times_ms.len() - 1) / 2])
    }

    /// Returns the sum of the slot owners' `DBSIZE`.
    pub async fn count_keys(&self) -> Result<u64> {
        let replies = self.query_each_node(&["DBSIZE"]).await?;
        Ok(replies.iter().filter_map(Value::as_integer).map(i64::unsigned_abs).sum())
    }
}
