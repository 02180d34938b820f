//! Speaks the internal protocol to the storage nodes of a test cluster.

use bytes::Bytes;
use tercet_cluster::Topology;
use tercet_controller_client::ControllerClient;
use tercet_log::message::{
    Hello, ReadClass, ReadError, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadTarget,
    RejectionReason, ReplicaMessage, WriterMessage,
};
use tercet_log::{HashRange, NodeId, Record, RecordBatch, RecordHeader, RecordKind, Slot};
use tercet_net::{Network, NetworkConfig, Service};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role};
use tokio::runtime::Runtime;

pub struct WireClient {
    runtime: Runtime,
    pub network: Network,
    controllers: Vec<String>,
}

pub fn find_storage_node(topology: &Topology, address: &str) -> NodeId {
    *topology.storage_nodes.iter().find(|(_, node)| node.address == address).unwrap().0
}

impl WireClient {
    pub fn connect(cluster: &Cluster) -> Self {
        let controllers = cluster.get_addresses(Role::Controller);
        let config = NetworkConfig { controllers: controllers.clone(), ..Default::default() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        Self { runtime, network: Network::for_admin(&config).unwrap(), controllers }
    }

    pub fn run<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime
            .block_on(async { tokio::time::timeout(DEFAULT_TIMEOUT, future).await })
            .unwrap()
    }

    pub fn read_topology(&self) -> std::sync::Arc<Topology> {
        self.run(async {
            ControllerClient::spawn(self.network.clone(), self.controllers.clone())
                .read_topology()
                .await
        })
    }

    pub fn read_items(
        &self,
        topology: &Topology,
        address: &str,
        service: Service,
        operation: ReadOperation,
    ) -> Vec<ReadItem> {
        let storage_node = find_storage_node(topology, address);
        let request =
            ReadRequest { request_id: 0, storage_node, class: ReadClass::Demand, operation };
        self.run(async {
            let mut connection = self.network.connect(address, service).await.unwrap();
            connection.send(&request).await.unwrap();
            let mut items = Vec::new();
            loop {
                let response: ReadResponse = connection.receive().await.unwrap();
                items.extend(response.items);
                if response.is_last {
                    return items;
                }
            }
        })
    }

    /// Whether the replica refuses a read of the owner that `topology` names.
    pub fn is_fenced(&self, topology: &Topology, address: &str, slot: Slot) -> bool {
        let owner_epoch = Some(topology.slots.get(slot).unwrap().assigned_owner.epoch);
        let operation = ReadOperation::Fetch {
            target: ReadTarget { slot, owner_epoch, min_lsn: 0 },
            key: Bytes::new(),
            member_range: HashRange::ALL,
            max_key_bytes: Some(0),
        };
        matches!(
            self.read_items(topology, address, Service::UrgentRead, operation)[..],
            [ReadItem::Failed {
                error: ReadError::Rejected(RejectionReason::StaleEpoch { .. }),
                ..
            }]
        )
    }

    /// Sends a record as the owner that `topology` names, and returns why the replica refused it.
    pub fn append_record(&self, topology: &Topology, address: &str, slot: Slot) -> RejectionReason {
        let owner = topology.slots.get(slot).unwrap().assigned_owner;
        let hello = Hello {
            compute_node: owner.node,
            incarnation: owner.incarnation,
            storage_node: find_storage_node(topology, address),
            witnessed_mark: Default::default(),
        };
        let (epoch, kind) = (owner.epoch, RecordKind::Effects);
        let record = Record::new(RecordHeader { slot, epoch, lsn: 3, kind, timestamp_ms: 0 }, &[]);
        let records = RecordBatch(Bytes::copy_from_slice(record.as_bytes()));
        self.run(async {
            let mut connection = self.network.connect(address, Service::Append).await.unwrap();
            connection.send(&WriterMessage::Hello(hello)).await.unwrap();
            connection.send(&WriterMessage::Append { records, commits: Vec::new() }).await.unwrap();
            loop {
                match connection.receive().await.unwrap() {
                    ReplicaMessage::Rejected(rejections) => return rejections[0].reason,
                    ReplicaMessage::BootCount(_)
                    | ReplicaMessage::DiskFull(_)
                    | ReplicaMessage::RecordLimit(_) => {}
                    message => panic!("a late record got the reply {message:?}"),
                }
            }
        })
    }
}
