//! Streams `Scan`, `Fetch` and `ReadLog` results from storage nodes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tercet_controller_client::ControllerClient;
use tercet_data::KeyHasher;
use tercet_log::message::{ReadClass, ReadItem, ReadOperation, ReadRequest, ReadResponse};
use tercet_log::{NodeId, REPLICA_COUNT, Slot};
use tercet_net::{Connection, Network, Service};
use tokio::time::{Instant, sleep, timeout};

use super::pacer::Pacer;
use super::window::{LoadWindow, WindowShare};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit on the wait for a response, until every replica has been tried. It then grows,
/// because folding a long list can precede its first byte.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

/// A replica whose round trip exceeds the fastest one's by this much is read last.
const SLOW_REPLICA_MARGIN: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Distance {
    SameZone,
    OtherZone,
    Slow,
    Down,
}

#[derive(Clone)]
pub(super) struct StorageReader {
    pub network: Network,
    pub controller: ControllerClient,
    pub zone: String,
    pub received_bytes: Counter,
    pub pacer: Arc<Mutex<Pacer>>,
    pub window: Arc<LoadWindow>,
    pub slow_nodes: Arc<Mutex<Vec<NodeId>>>,
}

impl StorageReader {
    pub fn get_hasher(&self) -> KeyHasher {
        KeyHasher::new(self.controller.get_topology().hash_seed)
    }

    /// The slot's replicas, nearest first, with those that are down or slow last.
    pub fn rank_replicas(&self, slot: Slot) -> [NodeId; REPLICA_COUNT] {
        self.classify_replicas(slot).map(|(_, node)| node)
    }

    fn classify_replicas(&self, slot: Slot) -> [(Distance, NodeId); REPLICA_COUNT] {
        let (topology, slow_nodes) = (self.controller.get_topology(), self.slow_nodes.lock());
        let placement = topology.slots.get(slot).expect("slots are read only after bootstrap");
        let mut replicas = placement.replicas.map(|id| match &topology.storage_nodes[&id] {
            node if node.is_down => (Distance::Down, id),
            _ if slow_nodes.contains(&id) => (Distance::Slow, id),
            node if node.zone == self.zone => (Distance::SameZone, id),
            _ => (Distance::OtherZone, id),
        });
        replicas.sort_unstable();
        replicas
    }

    /// A node that is not in `round_trips` is assumed to be like the fastest one of its zone.
    pub fn update_round_trips(&self, round_trips: &[(NodeId, Duration)]) {
        let nodes = &self.controller.get_topology().storage_nodes;
        let mut by_zone = BTreeMap::new();
        for &(id, round_trip) in round_trips {
            if let Some(node) = nodes.get(&id) {
                let fastest = by_zone.entry(&node.zone).or_insert(round_trip);
                *fastest = round_trip.min(*fastest);
            }
        }
        let by_node = BTreeMap::from_iter(round_trips.iter().copied());
        let limit = by_zone.values().min().copied().unwrap_or_default() + SLOW_REPLICA_MARGIN;
        let slow_nodes = (nodes.iter())
            .filter(|(id, node)| by_node.get(id).or(by_zone.get(&node.zone)) > Some(&limit));
        *self.slow_nodes.lock() = slow_nodes.map(|(&id, _)| id).collect();
    }

    pub async fn connect(&self, node: NodeId, service: Service) -> io::Result<Connection> {
        let node = self.controller.get_topology().storage_nodes.get(&node).cloned();
        let node = node.ok_or_else(|| io::Error::other("the storage node was removed"))?;
        timeout(CONNECT_TIMEOUT, self.network.connect(&node.address, service)).await?
    }

    /// Sends `operation` to a replica of `slot`. Parallel streams pass different values of
    /// `replica_offset`, which spreads them over the healthy replicas, and each further
    /// `attempt` tries the next replica.
    pub async fn open_stream(
        &self,
        slot: Slot,
        operation: ReadOperation,
        replica_offset: usize,
        attempt: u32,
    ) -> io::Result<ReadStream> {
        let replicas = self.classify_replicas(slot);
        let healthy_count = replicas.partition_point(|&(distance, _)| distance < Distance::Slow);
        let first_index = replica_offset % healthy_count.max(1);
        let (_, storage_node) = replicas[(first_index + attempt as usize) % REPLICA_COUNT];
        // Clients wait for the last `ReadLog` of a handoff.
        let is_urgent = matches!(operation, ReadOperation::ReadLog { .. });
        let service = if is_urgent { Service::UrgentRead } else { Service::Read };
        let mut stream = ReadStream {
            connection: self.connect(storage_node, service).await?,
            storage_node,
            window_share: (!is_urgent).then(|| self.window.add_stream()),
            has_response: false,
            idle_timeout: IDLE_TIMEOUT * (1 + attempt / REPLICA_COUNT as u32),
            received_bytes: self.received_bytes.clone(),
            pacer: self.pacer.clone(),
            items: Vec::new().into_iter(),
            is_complete: false,
        };
        if !is_urgent {
            // The first response can take seconds, so it needs no permit.
            stream.enqueue_request(ReadOperation::GrantResponses { count: 1 })?;
        }
        stream.enqueue_request(operation)?;
        stream.connection.sender.flush().await?;
        Ok(stream)
    }
}

pub(super) struct ReadStream {
    connection: Connection,
    storage_node: NodeId,
    window_share: Option<WindowShare>,
    has_response: bool,
    idle_timeout: Duration,
    received_bytes: Counter,
    pacer: Arc<Mutex<Pacer>>,
    items: std::vec::IntoIter<ReadItem>,
    is_complete: bool,
}

impl ReadStream {
    fn enqueue_request(&mut self, operation: ReadOperation) -> io::Result<()> {
        let request = ReadRequest {
            request_id: 0,
            storage_node: self.storage_node,
            class: ReadClass::Recovery,
            operation,
        };
        self.connection.sender.enqueue(&request)
    }

    async fn grant_responses(&mut self) -> io::Result<()> {
        let Some(window_share) = &mut self.window_share else { return Ok(()) };
        let count = window_share.renew_permits().await as u16;
        if count > 0 {
            self.enqueue_request(ReadOperation::GrantResponses { count })?;
        }
        self.connection.sender.flush().await
    }

    pub async fn next_item(&mut self) -> io::Result<Option<ReadItem>> {
        while self.items.len() == 0 && !self.is_complete {
            if std::mem::replace(&mut self.has_response, true) {
                self.grant_responses().await?;
            }
            // A stream that always has data would otherwise keep its thread from short requests.
            tokio::task::yield_now().await;
            let response: ReadResponse =
                timeout(self.idle_timeout, self.connection.receive()).await??;
            (self.items, self.is_complete) = (response.items.into_iter(), response.is_last);
            self.window_share.take_if(|_| self.is_complete);
        }
        let item = self.items.next();
        if let Some(ReadItem::Effects { effects, .. }) = &item {
            self.received_bytes.inc_by(effects.len() as u64);
            let delay = self.pacer.lock().consume(effects.len(), Instant::now());
            if !delay.is_zero() {
                sleep(delay).await;
            }
        }
        Ok(item)
    }
}
