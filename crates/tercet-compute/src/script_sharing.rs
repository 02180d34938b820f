//! Copies the scripts for which the controllers have no room to the caches of the other compute nodes.
//!
//! A request is `Some(source)`, or else `None` and whether the caller sends or receives missing scripts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tercet_cluster::Topology;
use tercet_log::NodeId;
use tercet_net::{Connection, Network, Service};
use tercet_scripting::{ScriptCache, compute_digest};
use tokio::time::timeout;

const COPY_TIMEOUT: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const FETCH_PEER_COUNT: usize = 3;

/// The number of scripts that each peer has missed. It is skipped until [`resend_scripts`] reaches it,
/// because a timeout delays every queued script.
pub(crate) type MissedCounts = Mutex<BTreeMap<NodeId, u64>>;

pub(crate) async fn send_script(
    network: &Network,
    topology: &Topology,
    own_id: NodeId,
    source: Bytes,
    missed_counts: &MissedCounts,
) {
    let send_copy = async |address: &str| {
        let mut connection = network.connect(address, Service::Script).await?;
        connection.send(&Some(&source)).await?;
        connection.receive::<()>().await
    };
    let peers = topology.compute_nodes.iter().filter(|(id, _)| **id != own_id);
    let copies = peers.map(async |(&id, peer)| {
        let is_skipped = peer.is_down || missed_counts.lock().contains_key(&id);
        if is_skipped
            || !matches!(timeout(COPY_TIMEOUT, send_copy(&peer.bus_address)).await, Ok(Ok(())))
        {
            *missed_counts.lock().entry(id).or_default() += 1;
        }
    });
    join_all(copies).await;
}

pub(crate) async fn resend_scripts(
    network: &Network,
    topology: &Topology,
    cache: &ScriptCache,
    missed_counts: &MissedCounts,
) {
    let counts = missed_counts.lock().clone();
    let transfers = counts.into_iter().map(async |(id, count)| {
        let is_complete = match topology.compute_nodes.get(&id) {
            Some(peer) => {
                !peer.is_down
                    && (cache.list_shared_digests().is_empty()
                        || request_transfer(network, &peer.bus_address, cache, true).await)
            }
            None => true,
        };
        let mut counts = missed_counts.lock();
        if is_complete && counts[&id] == count {
            counts.remove(&id);
        }
    });
    join_all(transfers).await;
}

/// Fetches the scripts that were sent before this process started. It asks several peers, because
/// each may have just started too.
pub(crate) async fn fetch_scripts(
    network: &Network,
    topology: &Topology,
    own_id: NodeId,
    cache: &ScriptCache,
) {
    let peers = topology.compute_nodes.iter().filter(|(id, peer)| **id != own_id && !peer.is_down);
    let mut addresses = Vec::from_iter(peers.map(|(_, peer)| peer.bus_address.as_str()));
    addresses.shuffle(&mut rand::rng());
    addresses.truncate(FETCH_PEER_COUNT);
    join_all(addresses.into_iter().map(|address| request_transfer(network, address, cache, false)))
        .await;
}

/// Returns whether the transfer has completed.
async fn request_transfer(
    network: &Network,
    address: &str,
    cache: &ScriptCache,
    is_sender: bool,
) -> bool {
    let transfer = async {
        let mut connection = network.connect(address, Service::Script).await?;
        connection.send(&None::<Bytes>).await?;
        connection.send(&is_sender).await?;
        transfer_missing_scripts(&mut connection, cache, is_sender).await
    };
    matches!(timeout(FETCH_TIMEOUT, transfer).await, Ok(Ok(())))
}

async fn transfer_missing_scripts(
    connection: &mut Connection,
    cache: &ScriptCache,
    is_sender: bool,
) -> io::Result<()> {
    if !is_sender {
        connection.send(&Bytes::from(cache.list_shared_digests().into_flattened())).await?;
        while let Some(source) = connection.receive::<Option<Bytes>>().await? {
            cache.insert_shared(compute_digest(&source), &source);
        }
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
    connection.send(&None::<Bytes>).await?;
    connection.receive().await
}

pub(crate) async fn receive_script(cache: &ScriptCache, mut connection: Connection) {
    let answer = async {
        if let Some(source) = connection.receive::<Option<Bytes>>().await? {
            cache.insert_shared(compute_digest(&source), &source);
            return connection.send(&()).await;
        }
        let is_caller_sender: bool = connection.receive().await?;
        transfer_missing_scripts(&mut connection, cache, !is_caller_sender).await
    };
    _ = timeout(FETCH_TIMEOUT, answer).await;
}
