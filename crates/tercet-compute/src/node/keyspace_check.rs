//! Asks the other compute nodes whether a call [conflicts](crate::keyspace_calls) with one of theirs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tercet_cluster::Topology;
use tercet_net::{Connection, Service};
use tokio::time::timeout;

use super::Node;
use crate::keyspace_calls::KeyspaceCall;
use crate::replication::read_time;

const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// A peer that is up but silent counts as a conflict. The calls of one that is down are unknown.
    pub async fn has_conflicting_peer(&self, call: &KeyspaceCall) -> bool {
        let topology = self.controller.get_topology();
        let peers = topology.compute_nodes.iter().filter(|(id, _)| **id != call.node);
        let checks = peers.map(async |(id, peer)| {
            let mut topologies = self.controller.watch_topology();
            let is_down = |topology: &Arc<Topology>| {
                topology.compute_nodes.get(id).is_none_or(|node| node.is_down)
            };
            let request = timeout(CHECK_TIMEOUT, self.send_keyspace_check(&peer.bus_address, call));
            tokio::select! {
                biased;
                _ = topologies.wait_for(is_down) => false,
                result = request => result.map_or(true, |answer| answer.unwrap_or(false)),
            }
        });
        join_all(checks).await.contains(&true)
    }

    async fn send_keyspace_check(&self, address: &str, call: &KeyspaceCall) -> io::Result<bool> {
        let mut connection = self.network.connect(address, Service::KeyspaceCheck).await?;
        connection.send(call).await?;
        connection.receive().await
    }

    pub async fn serve_keyspace_check(&self, mut connection: Connection) {
        let answer = async {
            let call = connection.receive().await?;
            connection.send(&self.keyspace_calls.has_conflict(&call, read_time())).await
        };
        _ = timeout(CHECK_TIMEOUT, answer).await;
    }
}
