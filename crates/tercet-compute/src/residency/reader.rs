//! Streams `Scan`, `Fetch` and `ReadLog` results from storage nodes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tercet_cluster::Topology;
use tercet_controller_client::{ControllerClient, DigestRelay};
use tercet_data::KeyHasher;
use tercet_log::message::{ReadClass, ReadItem, ReadOperation, ReadRequest, ReadResponse};
use tercet_log::{NodeId, REPLICA_COUNT, Slot, Time};
use tercet_net::{Connection, Network, Service};
use tercet_residency::{ItemStream, Pacer, Priority, ReplicaDistance, StreamRequest};
use tokio::time::{sleep, timeout};

use super::link_monitor::LinkMonitor;
use crate::replication::read_time;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const DEMAND_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A replica whose round trip exceeds the fastest one's by this much is read last.
const SLOW_REPLICA_MARGIN: Duration = Duration::from_millis(15);
const SLOW_DISK_RETENTION: Duration = Duration::from_secs(10);
const MAX_GRANTS_PER_STREAM: u16 = 4;
const MAX_IDLE_CONNECTIONS_PER_NODE: usize = 8;

pub(super) struct StorageReader {
    pub network: Network,
    pub controller: ControllerClient,
    pub digest_relay: DigestRelay,
    pub zone: String,
    pub received_bytes: Counter,
    pub pacer: Mutex<Pacer>,
    /// Of the last lease renewals, or the wait so far for a grant that is later than that.
    pub round_trips: Mutex<BTreeMap<NodeId, Duration>>,
    /// When a stream of each node last reported a slow disk.
    pub slow_disk_times: Mutex<BTreeMap<NodeId, Time>>,
    /// Only of streams without grants, which would carry over.
    pub idle_connections: Mutex<BTreeMap<NodeId, Vec<Connection>>>,
    pub links: LinkMonitor,
}

impl StorageReader {
    pub fn get_hasher(&self) -> KeyHasher {
        KeyHasher::new(self.controller.get_topology().hash_seed)
    }

    pub fn get_distance(&self, topology: &Topology, node: NodeId) -> ReplicaDistance {
        ReplicaDistance {
            round_trip: self.round_trips.lock().get(&node).copied().unwrap_or_default(),
            is_in_other_zone: topology.storage_nodes.get(&node).is_none_or(|n| n.zone != self.zone),
        }
    }

    /// If several disks are slow, the cause is load, and avoiding one would add to the others'.
    fn find_only_slow_disk(&self, replicas: [NodeId; REPLICA_COUNT]) -> Option<NodeId> {
        let mut times = self.slow_disk_times.lock();
        times.retain(|_, time| read_time() < *time + SLOW_DISK_RETENTION);
        let mut nodes = replicas.into_iter().filter(|node| times.contains_key(node));
        nodes.next().filter(|_| nodes.next().is_none())
    }

    fn has_faster_replica(&self, node: NodeId, slot: Slot) -> bool {
        let (replicas, healthy_count) = self.rank_replicas(slot);
        healthy_count > 0 && self.find_only_slow_disk(replicas) == Some(node)
    }

    /// Returns the replicas of `slot`, the best first, and how many of them are healthy.
    fn rank_replicas(&self, slot: Slot) -> ([NodeId; REPLICA_COUNT], usize) {
        let topology = self.controller.get_topology();
        let placement = topology.slots.get(slot).expect("slots are read after bootstrap");
        let distances = placement.replicas.map(|node| (self.get_distance(&topology, node), node));
        let fastest = distances.iter().map(|entry| entry.0.round_trip).min().unwrap_or_default();
        let slow_disk = self.find_only_slow_disk(placement.replicas);
        let mut ranking = distances.map(|(distance, node)| {
            let is_slow =
                distance.round_trip > fastest + SLOW_REPLICA_MARGIN || slow_disk == Some(node);
            (topology.storage_nodes[&node].is_down, is_slow, distance.is_in_other_zone, node)
        });
        ranking.sort_unstable();
        let healthy_count = ranking.partition_point(|&(is_down, is_slow, ..)| !is_down && !is_slow);
        (ranking.map(|entry| entry.3), healthy_count)
    }

    fn select_replica(&self, request: &StreamRequest) -> NodeId {
        let (replicas, healthy_count) = self.rank_replicas(request.slot);
        let first_index = request.replica_offset % healthy_count.max(1);
        replicas[(first_index + request.attempt as usize) % REPLICA_COUNT]
    }

    pub async fn connect(&self, node: NodeId, service: Service) -> io::Result<Connection> {
        let node = self.controller.get_topology().storage_nodes.get(&node).cloned();
        let node = node.ok_or_else(|| io::Error::other("the storage node was removed"))?;
        self.network.connect(&node.address, service).await
    }

    /// Each further `attempt` tries the next replica.
    pub async fn open_unpaced_stream(
        self: &Arc<Self>,
        (slot, class): (Slot, ReadClass),
        operation: ReadOperation,
        attempt: u32,
    ) -> io::Result<ReadStream> {
        // A string arrives in one response, however long it is.
        let is_large_key = matches!(operation, ReadOperation::Fetch { .. });
        let factor = if is_large_key { 1 << attempt.min(2) } else { 1 };
        let request = StreamRequest {
            slot,
            class,
            operation,
            is_paced: false,
            replica_offset: 0,
            attempt,
            idle_timeout: DEMAND_IDLE_TIMEOUT * factor,
        };
        self.open_stream(request).await
    }

    pub async fn open_stream(self: &Arc<Self>, request: StreamRequest) -> io::Result<ReadStream> {
        let storage_node = self.select_replica(&request);
        let StreamRequest { slot, class, operation, is_paced, attempt, idle_timeout, .. } = request;
        // A follower whose read of the log fails can lose its table.
        let may_restart = attempt == 0
            && !matches!(
                operation,
                ReadOperation::ReadLog { .. } | ReadOperation::FollowLog { .. }
            );
        let pop_idle = || self.idle_connections.lock().get_mut(&storage_node)?.pop();
        let connection = match (!is_paced).then(pop_idle).flatten() {
            Some(connection) => connection,
            None => {
                let connect = self.connect(storage_node, Service::Read);
                timeout(CONNECT_TIMEOUT.min(idle_timeout), connect).await??
            }
        };
        Ok(ReadStream {
            reader: self.clone(),
            connection: Some(connection),
            request: Some(ReadRequest { request_id: 0, storage_node, class, operation }),
            storage_node,
            class,
            restartable_slot: may_restart.then_some(slot),
            grants: is_paced.then_some((0, Priority::DemandedKey)),
            idle_timeout,
            items: Vec::new().into_iter(),
            is_complete: false,
        })
    }
}

pub struct ReadStream {
    reader: Arc<StorageReader>,
    /// Taken on drop.
    connection: Option<Connection>,
    /// Sent after the first grant.
    request: Option<ReadRequest>,
    pub storage_node: NodeId,
    class: ReadClass,
    /// Set if the stream fails when only its replica's disk is slow, so that the retry uses another.
    restartable_slot: Option<Slot>,
    /// For a paced stream, the responses granted and not received, and their priority.
    grants: Option<(u16, Priority)>,
    idle_timeout: Duration,
    items: std::vec::IntoIter<ReadItem>,
    is_complete: bool,
}

impl ReadStream {
    pub async fn receive_item(&mut self) -> io::Result<Option<ReadItem>> {
        while self.items.len() == 0 && !self.is_complete {
            let result = self.receive_response().await;
            if result.is_err() {
                // The other idle connections to the node are probably broken too.
                self.reader.idle_connections.lock().remove(&self.storage_node);
                // No command waits for the other classes.
                if self.class <= ReadClass::Recovery {
                    self.reader.links.request_check();
                }
            }
            let response = result?;
            if response.is_disk_slow {
                self.reader.slow_disk_times.lock().insert(self.storage_node, read_time());
                let slot = self.restartable_slot.filter(|_| !response.is_last);
                if slot.is_some_and(|slot| self.reader.has_faster_replica(self.storage_node, slot))
                {
                    return Err(io::Error::other("the replica's disk is slow"));
                }
            }
            (self.items, self.is_complete) = (response.items.into_iter(), response.is_last);
        }
        Ok(self
            .items
            .next()
            .inspect(|item| self.reader.digest_relay.handle_item(self.storage_node, item)))
    }

    /// Waits until the stream has a grant. Returns the number of new ones.
    async fn acquire_grants(&mut self) -> u16 {
        let Some((held_count, priority)) = &mut self.grants else { return 0 };
        let old_count = *held_count;
        while *held_count < MAX_GRANTS_PER_STREAM {
            let result = self.reader.pacer.lock().try_grant(read_time(), *priority);
            match result {
                Ok(()) => *held_count += 1,
                Err(delay) if *held_count == 0 => sleep(delay).await,
                Err(_) => break,
            }
        }
        *held_count - old_count
    }

    async fn receive_response(&mut self) -> io::Result<ReadResponse> {
        let (count, storage_node) = (self.acquire_grants().await, self.storage_node);
        let is_demanded = matches!(self.grants, Some((_, Priority::DemandedKey)));
        let class = if is_demanded { ReadClass::Demand } else { self.class };
        let connection = self.connection.as_mut().expect("it is taken on drop");
        if count > 0 {
            let operation = ReadOperation::GrantResponses { count };
            connection.sender.enqueue(&ReadRequest {
                request_id: 0,
                storage_node,
                class,
                operation,
            })?;
        }
        match self.request.take() {
            Some(request) => connection.sender.enqueue(&request)?,
            // A stream that always has data would otherwise keep its thread from the others.
            None => tokio::task::yield_now().await,
        }
        let exchange = async {
            connection.sender.flush().await?;
            connection.receive::<ReadResponse>().await
        };
        let response = timeout(self.idle_timeout, exchange).await??;
        if let Some((held_count, priority)) = &mut self.grants {
            let measure = |item: &ReadItem| match item {
                ReadItem::Effects { effects, .. } => effects.len(),
                _ => 0,
            };
            let byte_count = response.items.iter().map(measure).sum();
            *held_count -= 1;
            self.reader.pacer.lock().settle_grants(read_time(), *priority, 1, byte_count);
            self.reader.received_bytes.inc_by(byte_count as u64);
        }
        Ok(response)
    }
}

impl ItemStream for ReadStream {
    async fn next_item(&mut self, priority: Priority) -> io::Result<Option<ReadItem>> {
        self.grants.iter_mut().for_each(|grants| grants.1 = priority);
        self.receive_item().await
    }
}

impl Drop for ReadStream {
    fn drop(&mut self) {
        if let Some((held_count, priority)) = self.grants {
            self.reader.pacer.lock().settle_grants(read_time(), priority, held_count.into(), 0);
        } else if self.is_complete {
            let mut idle_connections = self.reader.idle_connections.lock();
            let connections = idle_connections.entry(self.storage_node).or_default();
            let has_room = connections.len() < MAX_IDLE_CONNECTIONS_PER_NODE;
            connections.extend(self.connection.take_if(|_| has_room));
        }
    }
}
