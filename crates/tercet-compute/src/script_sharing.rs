//! Copies a script for which the controllers have no room to the caches of the other compute nodes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use tercet_cluster::Topology;
use tercet_log::NodeId;
use tercet_net::{Connection, Network, Service};
use tercet_scripting::{ScriptCache, compute_digest};
use tercet_wire::ClusterVersion;
use tokio::time::timeout;

const COPY_TIMEOUT: Duration = Duration::from_secs(1);
/// A peer is skipped for this long after a timeout, which delays every queued script.
const SILENT_PEER_BACKOFF: Duration = Duration::from_secs(10);

pub(crate) async fn send_script(
    network: &Network,
    topology: &Topology,
    own_id: NodeId,
    source: Bytes,
    timeout_times: &mut BTreeMap<NodeId, Instant>,
) {
    if network.get_cluster_version() < ClusterVersion(5) {
        return;
    }
    let send_copy = async |address: &str| {
        let mut connection = network.connect(address, Service::Script).await?;
        connection.send(&source).await?;
        connection.receive::<()>().await
    };
    timeout_times.retain(|_, time| time.elapsed() < SILENT_PEER_BACKOFF);
    let peers = (topology.compute_nodes.iter())
        .filter(|(id, peer)| **id != own_id && !peer.is_down && !timeout_times.contains_key(id));
    let copies = peers.map(async |(&id, peer)| {
        timeout(COPY_TIMEOUT, send_copy(&peer.bus_address))
            .await
            .is_err()
            .then(|| (id, Instant::now()))
    });
    let timeouts = join_all(copies).await;
    timeout_times.extend(timeouts.into_iter().flatten());
}

pub(crate) async fn receive_script(cache: &ScriptCache, mut connection: Connection) {
    let answer = async {
        let source: Bytes = connection.receive().await?;
        cache.insert_shared(compute_digest(&source), &source);
        connection.send(&()).await
    };
    _ = timeout(COPY_TIMEOUT, answer).await;
}
