//! Reads from storage nodes.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tercet_cluster::{ClusterId, Topology};
use tercet_controller_client::ControllerClient;
use tercet_loader::Retry;
use tercet_log::message::{
    ReadClass, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadTarget,
};
use tercet_log::{HashRange, Lsn, NodeId, QUORUM_SIZE, Slot, SlotRange};
use tercet_net::{Connection, Network, Service};
use tokio::time::timeout;

const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A storage node is silent while it folds a large list or searches its WAL.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Source {
    pub network: Network,
    pub controller: ControllerClient,
    pub cluster_id: ClusterId,
    /// How long to retry a slot that no replica serves.
    pub retry_timeout: Duration,
    /// Snapshots pause this often so that the logs of finished slots are read before they expire.
    pub log_read_interval: Option<Duration>,
}

/// The items of one read request.
pub struct ItemStream {
    connection: Connection,
    items: std::vec::IntoIter<ReadItem>,
    is_last: bool,
}

impl ItemStream {
    pub async fn receive_item(&mut self) -> Result<Option<ReadItem>> {
        while self.items.len() == 0 && !self.is_last {
            let response: ReadResponse =
                timeout(RESPONSE_TIMEOUT, self.connection.receive()).await??;
            (self.items, self.is_last) = (response.items.into_iter(), response.is_last);
        }
        Ok(self.items.next())
    }
}

/// For each slot, the last LSN of each replica that answered.
pub type LastLsns = BTreeMap<Slot, Vec<(NodeId, Lsn)>>;

impl Source {
    pub fn new(network: Network, controller: ControllerClient) -> Self {
        let cluster_id = controller.get_topology().cluster_id;
        Self {
            network,
            controller,
            cluster_id,
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            log_read_interval: None,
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
            let placement = topology.slots.get(slot).into_iter();
            let nodes: Vec<_> = placement.flat_map(|placement| placement.iter_voters()).collect();
            let node = nodes[rand::random_range(..nodes.len())];
            match self.fetch_from(&topology, node, operation.clone()).await {
                Ok(result) => return Ok(result),
                Err(error) => {
                    let message = format!("cannot read a key of slot {slot}: {error:#}");
                    retry.wait_after(io::Error::other(message).into()).await?;
                }
            }
        }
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

    /// Returns an LSN for each slot that no acknowledged write exceeds.
    pub async fn read_last_lsns(&self) -> Result<BTreeMap<Slot, Lsn>> {
        let (slots, mut retry) = (Vec::from_iter(SlotRange::ALL.iter()), Retry::default());
        let select_lsn = |(slot, answers): (Slot, Vec<(NodeId, Lsn)>)| {
            ensure!(
                answers.len() >= QUORUM_SIZE,
                io::Error::other(format!("slot {slot} has no quorum"))
            );
            Ok((slot, answers.iter().fold(0, |max_lsn, answer| answer.1.max(max_lsn))))
        };
        loop {
            let answers = self.probe_slots(&self.controller.get_topology(), &slots).await;
            match answers.into_iter().map(select_lsn).collect() {
                Ok(lsns) => return Ok(lsns),
                Err(error) => retry.wait_after(error).await?,
            }
        }
    }

    pub(super) async fn start_read(
        &self,
        topology: &Topology,
        node: NodeId,
        operation: ReadOperation,
    ) -> Result<ItemStream> {
        let address = &topology.storage_nodes[&node].address;
        let connect = async {
            let mut connection = self.network.connect(address, Service::Read).await?;
            connection
                .send(&ReadRequest {
                    request_id: 0,
                    storage_node: node,
                    class: ReadClass::Maintenance,
                    operation,
                })
                .await?;
            std::io::Result::Ok(connection)
        };
        let result =
            timeout(CONNECT_TIMEOUT, connect).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let connection =
            result.with_context(|| format!("cannot connect to storage node {address}"))?;
        Ok(ItemStream { connection, items: Vec::new().into_iter(), is_last: false })
    }

    /// Asks the replicas where their logs end, until each slot has a quorum of answers.
    pub(super) async fn probe_slots(&self, topology: &Topology, slots: &[Slot]) -> LastLsns {
        let mut slots_by_node: BTreeMap<NodeId, Vec<Slot>> = BTreeMap::new();
        for &slot in slots {
            for node in
                topology.slots.get(slot).into_iter().flat_map(|placement| placement.iter_voters())
            {
                slots_by_node.entry(node).or_default().push(slot);
            }
        }
        let probe = async |(node, slots)| {
            (node, timeout(PROBE_TIMEOUT, self.probe_node(topology, node, slots)).await)
        };
        let mut probes: FuturesUnordered<_> = slots_by_node.into_iter().map(probe).collect();
        let mut last_lsns: LastLsns = slots.iter().map(|&slot| (slot, Vec::new())).collect();
        while last_lsns.values().any(|answers| answers.len() < QUORUM_SIZE)
            && let Some((node, result)) = probes.next().await
        {
            match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(answers) => answers
                    .into_iter()
                    .for_each(|(slot, lsn)| last_lsns.entry(slot).or_default().push((node, lsn))),
                Err(error) => tracing::debug!(%node, "cannot probe a storage node: {error:#}"),
            }
        }
        last_lsns
    }

    /// A read from past the end reports the commit LSN. A second read finds any records after it.
    async fn probe_node(
        &self,
        topology: &Topology,
        node: NodeId,
        slots: Vec<Slot>,
    ) -> Result<BTreeMap<Slot, Lsn>> {
        let commit_lsns = self
            .find_log_ends(topology, node, slots.into_iter().map(|slot| (slot, Lsn::MAX)).collect())
            .await?;
        self.find_log_ends(
            topology,
            node,
            commit_lsns.into_iter().map(|(slot, lsn)| (slot, lsn + 1)).collect(),
        )
        .await
    }

    async fn find_log_ends(
        &self,
        topology: &Topology,
        node: NodeId,
        starts: Vec<(Slot, Lsn)>,
    ) -> Result<BTreeMap<Slot, Lsn>> {
        let mut stream = self
            .start_read(topology, node, ReadOperation::ReadLog { starts, committed_only: false })
            .await?;
        let (mut record_lsns, mut ends) = (BTreeMap::new(), BTreeMap::new());
        while let Some(item) = stream.receive_item().await? {
            match item {
                ReadItem::Records(batch) => {
                    for record in batch.decode() {
                        let header = *record?.header();
                        record_lsns.insert(header.slot, header.lsn);
                    }
                }
                ReadItem::LogEnd { slot, commit_lsn } => {
                    ends.insert(slot, commit_lsn.max(record_lsns.remove(&slot).unwrap_or(0)));
                }
                _ => {}
            }
        }
        Ok(ends)
    }
}
