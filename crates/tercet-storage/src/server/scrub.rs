//! The scrubber: verifies every block, then compares each slot with the replica in the next zone.

use std::collections::BTreeMap;
use std::io;

use std::time::Duration;

use tercet_log::{NodeId, REPLICA_COUNT, Slot};
use tercet_net::Service;
use tokio::time::{sleep, timeout};

use super::Server;
use super::control::ControlRequest;
use crate::node::SlotDigest;
use crate::scheduler::Flow;

/// The peer computes at the scrub rate too, and may be verifying its blocks meanwhile.
const DIGEST_TIMEOUT: Duration = Duration::from_secs(600);
/// Long enough to learn the commit LSN that the peer already knew.
const COMMIT_DELAY: Duration = Duration::from_millis(120);

pub(super) fn compute_digest(server: &Server, slot: Slot) -> Option<SlotDigest> {
    server.node.compute_digest(slot, &mut |bytes| server.disk.pace_transfer(Flow::Scrub, bytes))
}

/// Corrupt blocks are repaired through maintenance. Each node repairs only its own differing slots.
pub(super) fn run_pass(server: &Server) -> tercet_engine::Result<()> {
    while server
        .node
        .engine()
        .run_scrub_step(&mut |bytes| server.disk.pace_transfer(Flow::Scrub, bytes))?
    {}

    let mut slots_by_peers = BTreeMap::<[NodeId; 2], Vec<Slot>>::new();
    for (range, placement) in server.controller.get_topology().slots.ranges() {
        if let Some(index) = placement.replicas.iter().position(|&node| node == server.node.id()) {
            let peers = [1, 2].map(|offset| placement.replicas[(index + offset) % REPLICA_COUNT]);
            slots_by_peers.entry(peers).or_default().extend(range.iter());
        }
    }
    let mut mismatch_count = 0;
    for (peers, slots) in slots_by_peers {
        let comparison = compare_slots(server, peers, slots, &mut mismatch_count);
        if let Err(error) = server.read_runtime.block_on(comparison) {
            tracing::warn!(?peers, %error, "cannot compare digests");
        }
    }
    server.node.set_digest_mismatch_count(mismatch_count);
    server.metrics.scrub_passes.inc();
    Ok(())
}

async fn compare_slots(
    server: &Server,
    [peer, other_peer]: [NodeId; 2],
    slots: Vec<Slot>,
    mismatch_count: &mut u64,
) -> io::Result<()> {
    let mut connection = server.connect_to_peer(peer, Service::StorageControl).await?;
    for slot in slots {
        connection.send(&ControlRequest::ComputeDigest(slot)).await?;
        let local = compute_digest(server, slot);
        let remote: Option<SlotDigest> = timeout(DIGEST_TIMEOUT, connection.receive()).await??;
        let Some(digests) = local.zip(remote).map(<[_; 2]>::from) else { continue };
        let mut is_equal = server.node.compare_digests(slot, digests.clone());
        if is_equal.is_none() {
            sleep(COMMIT_DELAY).await;
            is_equal = server.node.compare_digests(slot, digests.clone());
        }
        server.metrics.compared_digests.inc_by(is_equal.is_some().into());
        if is_equal == Some(false) {
            tracing::error!(slot, %peer, "the slot's contents differ from the peer's");
            *mismatch_count += 1;
            let [local, remote] = digests;
            if let Ok(Some(other)) = request_digest(server, other_peer, slot).await
                && server.node.repair_outvoted_slot(slot, &local, [remote, other])
            {
                tracing::error!(
                    slot,
                    "replacing the slot, because both peers agree on other contents"
                );
            }
        }
    }
    Ok(())
}

async fn request_digest(
    server: &Server,
    peer: NodeId,
    slot: Slot,
) -> io::Result<Option<SlotDigest>> {
    let mut connection = server.connect_to_peer(peer, Service::StorageControl).await?;
    connection.send(&ControlRequest::ComputeDigest(slot)).await?;
    timeout(DIGEST_TIMEOUT, connection.receive()).await?
}
