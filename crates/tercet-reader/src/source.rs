//! Reads from storage nodes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use parking_lot::Mutex;
use tercet_archive::Location;
use tercet_cluster::{ClusterId, Topology};
use tercet_controller_client::{ControllerClient, DigestRelay};
use tercet_loader::Retry;
use tercet_log::message::{
    ReadClass, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadTarget,
};
use tercet_log::{HashRange, Lsn, NodeId, Slot};
use tercet_net::{Connection, Network, Service};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::slow_nodes::SlowNodes;

const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A storage node is silent while it folds a large list or searches its WAL.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long fetches prefer other replicas to one that has failed.
const FAILURE_RETENTION: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Source {
    pub network: Network,
    pub controller: ControllerClient,
    pub digest_relay: DigestRelay,
    pub cluster_id: ClusterId,
    /// How long to retry a slot that no replica serves.
    pub retry_timeout: Duration,
    /// The location of the continuous backup, for the records that no replica has any more.
    pub archive: Option<Location>,
    /// Whether a slot that a standby is copying fails a snapshot, and is a gap in the log.
    pub requires_complete_slots: bool,
    /// When a fetch from each storage node last failed.
    pub fetch_failure_times: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
    pub slow_nodes: SlowNodes,
    /// The readings of the clocks that found the time disputed.
    pub dispute_count: Arc<AtomicU64>,
}

/// The items of one read request.
pub struct ItemStream {
    connection: Connection,
    items: std::vec::IntoIter<ReadItem>,
    is_last: bool,
    node: NodeId,
    digest_relay: DigestRelay,
    /// `None` if the node was already down at the start of the request.
    topology: Option<watch::Receiver<Arc<Topology>>>,
}

impl ItemStream {
    pub fn has_received_items(&self) -> bool {
        self.items.len() > 0
    }

    pub async fn receive_item(&mut self) -> Result<Option<ReadItem>> {
        while !self.has_received_items() && !self.is_last {
            let wait_until_down = async {
                let is_down = |topology: &Arc<Topology>| {
                    topology.storage_nodes.get(&self.node).is_none_or(|node| node.is_down)
                };
                self.topology.as_mut()?.wait_for(is_down).await.ok().map(drop)
            };
            let response: ReadResponse = tokio::select! {
                biased;
                result = timeout(RESPONSE_TIMEOUT, self.connection.receive()) => result??,
                Some(()) = wait_until_down => bail!("the node is down"),
            };
            (self.items, self.is_last) = (response.items.into_iter(), response.is_last);
        }
        Ok(self.items.next().inspect(|item| self.digest_relay.handle_item(self.node, item)))
    }

    /// Ends the pause of a `PauseAndProbeLogs`. Fails unless it has lasted until now.
    pub(crate) async fn end_pause(mut self) -> Result<()> {
        let operation = ReadOperation::Echo { payload: Bytes::new() };
        self.connection.send(&create_request(self.node, operation)).await?;
        self.is_last = false;
        self.receive_item().await.map(drop)
    }
}

fn create_request(storage_node: NodeId, operation: ReadOperation) -> ReadRequest {
    ReadRequest { request_id: 0, storage_node, class: ReadClass::Maintenance, operation }
}

impl Source {
    pub fn new(network: Network, controller: ControllerClient) -> Self {
        let cluster_id = controller.get_topology().cluster_id;
        Self {
            digest_relay: DigestRelay::new(network.clone(), controller.clone()),
            network,
            controller,
            cluster_id,
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            archive: None,
            requires_complete_slots: false,
            fetch_failure_times: Arc::default(),
            slow_nodes: SlowNodes::default(),
            dispute_count: Arc::default(),
        }
    }

    /// Returns an LSN of at least `min_lsn`, and the effects that create `key` as it was then.
    pub async fn fetch_key(&self, slot: Slot, key: Bytes, min_lsn: Lsn) -> Result<(Lsn, Vec<u8>)> {
        let target = ReadTarget { slot, owner_epoch: None, min_lsn };
        let operation =
            ReadOperation::Fetch { target, key, member_range: HashRange::ALL, max_key_bytes: None };
        let mut retry = Retry::default();
        loop {
            let topology = self.controller.get_topology();
            let node = self.select_fetch_node(&topology, slot);
            let node = node.with_context(|| format!("slot {slot} has no replica"))?;
            match self.fetch_from(&topology, node, operation.clone()).await {
                Ok(result) => return Ok(result),
                Err(error) => {
                    self.fetch_failure_times.lock().insert(node, Instant::now());
                    let message = format!("cannot read a key of slot {slot}: {error:#}");
                    retry.wait_after(io::Error::other(message).into()).await?;
                }
            }
        }
    }

    /// A silent replica delays each fetch by a timeout, so it is selected last.
    fn select_fetch_node(&self, topology: &Topology, slot: Slot) -> Option<NodeId> {
        let mut failure_times = self.fetch_failure_times.lock();
        failure_times.retain(|_, time| time.elapsed() < FAILURE_RETENTION);
        topology.slots.get(slot)?.iter_voters().min_by_key(|node| {
            let is_down = topology.storage_nodes[node].is_down;
            (failure_times.get(node).copied(), is_down, rand::random::<u32>())
        })
    }

    async fn fetch_from(
        &self,
        topology: &Topology,
        node: NodeId,
        operation: ReadOperation,
    ) -> Result<(Lsn, Vec<u8>)> {
        let (mut stream, mut all_effects) =
            (self.start_read(topology, node, operation).await?, Vec::new());
        loop {
            match stream.receive_item().await? {
                Some(ReadItem::Effects { effects, .. }) => all_effects.extend(effects),
                Some(ReadItem::SnapshotEnd { lsn, .. }) => return Ok((lsn, all_effects)),
                Some(ReadItem::Failed { error, .. }) => return Err(error.into()),
                _ => bail!("the reply has no end"),
            }
        }
    }

    pub(crate) async fn start_read(
        &self,
        topology: &Topology,
        node: NodeId,
        operation: ReadOperation,
    ) -> Result<ItemStream> {
        let address = &topology.storage_nodes[&node].address;
        let connect = async {
            let mut connection = self.network.connect(address, Service::Read).await?;
            connection.send(&create_request(node, operation)).await?;
            std::io::Result::Ok(connection)
        };
        let result =
            timeout(CONNECT_TIMEOUT, connect).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let connection =
            result.with_context(|| format!("cannot connect to storage node {address}"))?;
        let is_up = !topology.storage_nodes[&node].is_down;
        let topology = is_up.then(|| self.controller.watch_topology());
        let (items, digest_relay) = (Vec::new().into_iter(), self.digest_relay.clone());
        Ok(ItemStream { connection, items, is_last: false, node, digest_relay, topology })
    }
}
