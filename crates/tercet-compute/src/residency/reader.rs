//! Streams `Scan`, `Fetch` and `ReadLog` results from storage nodes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tercet_controller_client::ControllerClient;
use tercet_data::KeyHasher;
use tercet_log::message::{ReadItem, ReadOperation, ReadRequest, ReadResponse};
use tercet_log::{NodeId, REPLICA_COUNT, Slot};
use tercet_net::{Connection, Network, Service};
use tokio::time::{Instant, sleep, timeout};

use super::pacer::Pacer;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit on the wait for a response, until every replica has been tried. It then grows,
/// because folding a long list can precede its first byte.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// On a saturated link, appends and lease renewals wait behind the windows of all scans.
const SCAN_WINDOW_BYTES: usize = 128 << 10;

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

    pub fn update_round_trips(&self, round_trips: &[(NodeId, Duration)]) {
        let fastest = round_trips.iter().map(|entry| entry.1).min().unwrap_or_default();
        let slow = round_trips.iter().filter(|entry| entry.1 > fastest + SLOW_REPLICA_MARGIN);
        *self.slow_nodes.lock() = slow.map(|entry| entry.0).collect();
    }

    pub async fn connect(&self, node: NodeId, service: Service) -> io::Result<Connection> {
        let node = self.controller.get_topology().storage_nodes.get(&node).cloned();
        let node = node.ok_or_else(|| io::Error::other("the storage node was removed"))?;
        let window_bytes = (service == Service::Read).then_some(SCAN_WINDOW_BYTES);
        let connection = self.network.connect_with_window(&node.address, service, window_bytes);
        timeout(CONNECT_TIMEOUT, connection).await?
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
        let mut connection = self.connect(storage_node, service).await?;
        connection.send(&ReadRequest { request_id: 0, storage_node, operation }).await?;
        Ok(ReadStream {
            connection,
            idle_timeout: IDLE_TIMEOUT * (1 + attempt / REPLICA_COUNT as u32),
            received_bytes: self.received_bytes.clone(),
            pacer: self.pacer.clone(),
            items: Vec::new().into_iter(),
            is_complete: false,
        })
    }
}

pub(super) struct ReadStream {
    connection: Connection,
    idle_timeout: Duration,
    received_bytes: Counter,
    pacer: Arc<Mutex<Pacer>>,
    items: std::vec::IntoIter<ReadItem>,
    is_complete: bool,
}

impl ReadStream {
    pub async fn next_item(&mut self) -> io::Result<Option<ReadItem>> {
        while self.items.len() == 0 && !self.is_complete {
            // A stream that always has data would otherwise keep its thread from short requests.
            tokio::task::yield_now().await;
            let response: ReadResponse =
                timeout(self.idle_timeout, self.connection.receive()).await??;
            (self.items, self.is_complete) = (response.items.into_iter(), response.is_last);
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
