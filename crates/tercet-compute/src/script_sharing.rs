//! Copies a script for which the controllers have no room to the caches of the other compute nodes.
//!
//! A request is either `Some(source)`, or `None` followed by the digests that the caller already has.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tercet_cluster::Topology;
use tercet_log::NodeId;
use tercet_net::{Connection, Network, Service};
use tercet_scripting::{ScriptCache, compute_digest};
use tercet_wire::ClusterVersion;
use tokio::time::timeout;

const COPY_TIMEOUT: Duration = Duration::from_secs(1);
/// A peer is skipped for this long after a timeout, which delays every queued script.
const SILENT_PEER_BACKOFF: Duration = Duration::from_secs(10);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const FETCH_PEER_COUNT: usize = 3;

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
        connection.send(&Some(&source)).await?;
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

/// Fetches the scripts that were sent while this node was down. It asks several peers, because each
/// may have missed some too.
pub(crate) async fn fetch_scripts(
    network: &Network,
    topology: &Topology,
    own_id: NodeId,
    cache: &ScriptCache,
) {
    if network.get_cluster_version() < ClusterVersion(5) {
        return;
    }
    let fetch_from = async |address: &str| {
        let mut connection = network.connect(address, Service::Script).await?;
        connection.send(&None::<Bytes>).await?;
        connection.send(&Bytes::from(cache.list_shared_digests().into_flattened())).await?;
        while let Some(source) = connection.receive::<Option<Bytes>>().await? {
            cache.insert_shared(compute_digest(&source), &source);
        }
        io::Result::Ok(())
    };
    let peers = topology.compute_nodes.iter().filter(|(id, peer)| **id != own_id && !peer.is_down);
    let mut addresses = Vec::from_iter(peers.map(|(_, peer)| peer.bus_address.as_str()));
    addresses.shuffle(&mut rand::rng());
    addresses.truncate(FETCH_PEER_COUNT);
    join_all(addresses.into_iter().map(|address| timeout(FETCH_TIMEOUT, fetch_from(address))))
        .await;
}

pub(crate) async fn receive_script(cache: &ScriptCache, mut connection: Connection) {
    let answer = async {
        if let Some(source) = connection.receive::<Option<Bytes>>().await? {
            cache.insert_shared(compute_digest(&source), &source);
            return connection.send(&()).await;
        }
        let known_digests: Bytes = connection.receive().await?;
        let known_digests = BTreeSet::from_iter(known_digests.as_chunks().0);
        for digest in cache.list_shared_digests() {
            if !known_digests.contains(&digest)
                && let Some(source) = cache.get_source(&digest)
            {
                connection.send(&Some(Bytes::from_owner(source))).await?;
            }
        }
        connection.send(&None::<Bytes>).await
    };
    _ = timeout(FETCH_TIMEOUT, answer).await;
}
