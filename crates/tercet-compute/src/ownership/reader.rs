//! Streams `Scan`, `Fetch` and `ReadLog` results from storage nodes.

use std::io;
use std::time::Duration;

use tercet_controller_client::ControllerClient;
use tercet_log::message::{ReadItem, ReadOperation, ReadRequest, ReadResponse};
use tercet_log::{NodeId, Slot};
use tercet_net::{Connection, Network, Service};
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) struct StorageReader {
    pub network: Network,
    pub controller: ControllerClient,
    pub zone: String,
}

impl StorageReader {
    /// The slot's replicas: those recorded as up first, and among them this zone's.
    pub fn rank_replicas(&self, slot: Slot) -> Vec<NodeId> {
        let topology = self.controller.get_topology();
        let placement = topology.slots.get(slot).expect("slots are read only after bootstrap");
        let mut replicas = placement.replicas.to_vec();
        replicas.sort_by_key(|id| {
            let node = &topology.storage_nodes[id];
            (node.is_down, node.zone != self.zone)
        });
        replicas
    }

    pub async fn connect(&self, node: NodeId) -> io::Result<Connection> {
        let node = self.controller.get_topology().storage_nodes.get(&node).cloned();
        let node = node.ok_or_else(|| io::Error::other("the storage node was removed"))?;
        timeout(CONNECT_TIMEOUT, self.network.connect(&node.address, Service::Read)).await?
    }

    /// `idle_timeout` limits the wait for each response.
    pub async fn open_stream(
        &self,
        storage_node: NodeId,
        operation: ReadOperation,
        idle_timeout: Duration,
    ) -> io::Result<ReadStream> {
        let mut connection = self.connect(storage_node).await?;
        connection.send(&ReadRequest { request_id: 0, storage_node, operation }).await?;
        Ok(ReadStream {
            connection,
            idle_timeout,
            items: Vec::new().into_iter(),
            is_complete: false,
        })
    }
}

pub(super) struct ReadStream {
    connection: Connection,
    idle_timeout: Duration,
    items: std::vec::IntoIter<ReadItem>,
    is_complete: bool,
}

impl ReadStream {
    pub async fn next_item(&mut self) -> io::Result<Option<ReadItem>> {
        while self.items.len() == 0 && !self.is_complete {
            let response: ReadResponse =
                timeout(self.idle_timeout, self.connection.receive()).await??;
            (self.items, self.is_complete) = (response.items.into_iter(), response.is_last);
        }
        Ok(self.items.next())
    }
}
