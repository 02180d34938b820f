//! The scrubber: verifies every block, then compares each slot with the replica in the next zone.

mod confirmation;

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use tercet_engine::Pacer;
use tercet_log::{NodeId, REPLICA_COUNT, Slot};
use tercet_net::Connection;
use tokio::time::{sleep, timeout};

pub(super) use self::confirmation::{answer_exchange, confirm_slots};
use super::Server;
use super::control::ControlRequest;
use crate::node::SlotDigest;
use crate::scheduler::Flow;

/// The peer computes at the scrub rate too, and may be verifying its blocks meanwhile.
const DIGEST_TIMEOUT: Duration = Duration::from_secs(600);
/// Long enough to learn the commit LSN that the peer already knew.
const COMMIT_DELAY: Duration = Duration::from_millis(120);
/// How often the slots that are disputed, or that a peer has named, are compared.
pub(super) const RECHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(super) fn create_pacer(server: &Server, flow: Flow) -> Pacer {
    let disk = server.disk.clone();
    Pacer::from_delay(move |byte_count| {
        disk.pace_transfer(flow, byte_count);
        disk.pace_read_while(flow, byte_count, || true);
    })
}

pub(super) fn compute_digest(server: &Server, slot: Slot) -> Option<SlotDigest> {
    server.node.compute_digest(slot, create_pacer(server, Flow::Scrub))
}

/// Corrupt blocks are repaired through maintenance. Each node repairs only its own differing slots.
pub(super) fn run_pass(server: &Server) -> tercet_engine::Result<()> {
    let engine = server.node.engine().with_step_pacer(create_pacer(server, Flow::Scrub));
    while engine.run_scrub_step()? {}

    let mut mismatch_count = 0;
    for (mut comparison, slots) in plan_comparisons(server, |_| true) {
        let result = server.read_runtime.block_on(async {
            for slot in slots {
                if comparison.compare_slot(slot).await? == Some(false) {
                    tracing::error!(slot, peer = %comparison.peers[0], "the slot's contents differ from the peer's");
                    mismatch_count += 1;
                    comparison.notify_peers(slot).await;
                }
            }
            io::Result::Ok(())
        });
        if let Err(error) = result {
            tracing::warn!(peers = ?comparison.peers, %error, "cannot compare digests");
        }
    }
    server.node.set_digest_mismatch_count(mismatch_count);
    server.metrics.scrub_passes.inc();
    Ok(())
}

pub(super) fn recheck_slots(server: &Server) {
    let suspect_slots = std::mem::take(&mut *server.suspect_slots.lock());
    if suspect_slots.is_empty() {
        return;
    }
    // The difference may be in a hot copy, which the comparison does not read.
    suspect_slots.iter().for_each(|&slot| server.node.engine().discard_hot_copy(slot));
    for (mut comparison, slots) in plan_comparisons(server, |slot| suspect_slots.contains(slot)) {
        for slot in slots {
            let is_decided = (0..comparison.peers.len()).any(|_| {
                let result = server.read_runtime.block_on(comparison.compare_slot(slot));
                let is_decided = matches!(result, Ok(Some(_)));
                if !is_decided {
                    comparison.peers.reverse();
                    comparison.connection = None;
                }
                is_decided
            });
            server.suspect_slots.lock().extend((!is_decided).then_some(slot));
        }
    }
}

/// Groups the selected slots of which this node is a member by their peers.
fn plan_comparisons(
    server: &Server,
    is_selected: impl Fn(&Slot) -> bool,
) -> impl Iterator<Item = (Comparison<'_>, Vec<Slot>)> {
    let (topology, mut slots_by_peers) =
        (server.controller.get_topology(), BTreeMap::<_, Vec<_>>::new());
    for (range, placement) in topology.slots.ranges() {
        if let Some(index) = placement.replicas.iter().position(|&node| node == server.node.id()) {
            let peers = [1, 2].map(|offset| placement.replicas[(index + offset) % REPLICA_COUNT]);
            slots_by_peers.entry(peers).or_default().extend(range.iter().filter(&is_selected));
        }
    }
    let create_comparison = move |peers| Comparison { server, peers, connection: None };
    slots_by_peers.into_iter().map(move |(peers, slots)| (create_comparison(peers), slots))
}

/// Compares slots with the first of `peers`. The second decides if they differ.
struct Comparison<'a> {
    server: &'a Server,
    peers: [NodeId; 2],
    /// To the first peer.
    connection: Option<Connection>,
}

impl Comparison<'_> {
    /// Returns whether the first peer has the same contents, if the digests are comparable.
    async fn compare_slot(&mut self, slot: Slot) -> io::Result<Option<bool>> {
        let (server, connection) = (self.server, self.connection.take());
        let mut connection = self.request_digest(self.peers[0], connection, slot).await?;
        let local = compute_digest(server, slot);
        let remote: Option<SlotDigest> = timeout(DIGEST_TIMEOUT, connection.receive()).await??;
        self.connection = Some(connection);
        let Some(digests) = local.zip(remote).map(<[_; 2]>::from) else { return Ok(None) };
        let mut is_equal = server.node.compare_digests(slot, digests.clone());
        if is_equal.is_none() {
            sleep(COMMIT_DELAY).await;
            is_equal = server.node.compare_digests(slot, digests.clone());
        }
        server.metrics.compared_digests.inc_by(is_equal.is_some().into());
        match is_equal {
            Some(true) => server.node.lock_replica().set_disputed(slot, false),
            Some(false) => self.resolve_difference(slot, digests).await,
            None => {}
        }
        Ok(is_equal)
    }

    async fn resolve_difference(&self, slot: Slot, [local, remote]: [SlotDigest; 2]) {
        let other: io::Result<Option<SlotDigest>> = async {
            let mut connection = self.request_digest(self.peers[1], None, slot).await?;
            timeout(DIGEST_TIMEOUT, connection.receive()).await?
        }
        .await;
        sleep(COMMIT_DELAY).await;
        let node = &self.server.node;
        if node.resolve_difference(slot, &local, (remote, other.ok().flatten())) {
            tracing::error!(slot, "replacing the slot, because both peers agree on other contents");
        } else if node.lock_replica().is_disputed(slot) {
            tracing::error!(
                slot,
                "refusing reads of the slot, because no peer confirms its contents"
            );
            self.server.suspect_slots.lock().insert(slot);
        }
    }

    async fn request_digest(
        &self,
        peer: NodeId,
        connection: Option<Connection>,
        slot: Slot,
    ) -> io::Result<Connection> {
        let request = ControlRequest::ComputeCompleteDigest(slot, peer);
        self.server.send_control_request(peer, connection, &request).await
    }

    /// Otherwise the replica that is wrong would be served until its own pass.
    async fn notify_peers(&self, slot: Slot) {
        for peer in self.peers {
            _ = self
                .server
                .send_control_request(peer, None, &ControlRequest::VerifySlot(slot))
                .await;
        }
    }
}
