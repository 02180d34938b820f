//! Finds the storage nodes from which this node cannot read, so that the controller can move its slots.
//!
//! A read also times out on a slow disk, where a takeover would only make more slots cold. So a timeout
//! starts an echo of a large message, which needs no disk. So does a slow commit, whose cause can be a
//! throttled link that lease renewals pass in time.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tercet_cluster::Topology;
use tercet_log::message::{ReadClass, ReadOperation, ReadRequest, ReadResponse};
use tercet_log::{NodeId, QUORUM_SIZE, SlotRange};
use tercet_net::Service;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::reader::StorageReader;

/// Exceeds a jumbo frame.
const ECHO_LENGTH: usize = 10_000;
const ECHO_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LinkMonitor {
    check_requested: Notify,
    unreadable_nodes: Mutex<BTreeSet<NodeId>>,
}

impl LinkMonitor {
    pub fn request_check(&self) {
        self.check_requested.notify_one();
    }

    /// The slots that lack the two replicas that a fetch needs, because they fail the echo or are down.
    pub fn find_unreadable_ranges(&self, topology: &Topology) -> Vec<SlotRange> {
        let nodes = self.unreadable_nodes.lock();
        let is_unusable = |node| nodes.contains(node) || topology.storage_nodes[node].is_down;
        let ranges = topology.slots.ranges().iter().filter(|(_, placement)| {
            placement.replicas.iter().any(|node| nodes.contains(node))
                && placement.replicas.iter().filter(|node| !is_unusable(*node)).count()
                    < QUORUM_SIZE
        });
        ranges.map(|&(range, _)| range).collect()
    }
}

pub(super) async fn monitor_links(
    reader: Arc<StorageReader>,
    storage_nodes: watch::Receiver<BTreeSet<NodeId>>,
) {
    let LinkMonitor { check_requested, unreadable_nodes } = &reader.links;
    loop {
        let failed_nodes = unreadable_nodes.lock().clone();
        let delay = if failed_nodes.is_empty() { Duration::MAX } else { Duration::ZERO };
        let checks_all_nodes = timeout(delay, check_requested.notified()).await.is_ok();
        let mut nodes = storage_nodes.borrow().clone();
        nodes.retain(|node| checks_all_nodes || failed_nodes.contains(node));
        let deadline = Instant::now() + ECHO_TIMEOUT;
        let echoes = nodes.iter().map(|&node| timeout_at(deadline, exchange_echo(&reader, node)));
        let results = nodes.iter().zip(join_all(echoes).await);
        let failures = results.filter(|(_, result)| !matches!(result, Ok(Ok(_))));
        *unreadable_nodes.lock() = failures.map(|(&node, _)| node).collect();
        sleep_until(deadline).await;
    }
}

async fn exchange_echo(reader: &StorageReader, storage_node: NodeId) -> io::Result<ReadResponse> {
    let mut connection = reader.connect(storage_node, Service::Read).await?;
    let operation = ReadOperation::Echo { payload: vec![0; ECHO_LENGTH].into() };
    let class = ReadClass::Demand;
    connection.send(&ReadRequest { request_id: 0, storage_node, class, operation }).await?;
    connection.receive().await
}
