//! Confirms the slots that the node has recovered, received or rewritten.
//!
//! The replicas of a slot flush the same records, so they need a comparison at about the same time. The
//! first to get to it exchanges the slot's sum of digests with the others, which confirms all of them
//! for one scan each (`journal/shared-comparisons.md`). What that leaves is compared key by key.

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tercet_engine::{ComparedState, Pacer};
use tercet_log::message::ReadClass;
use tercet_log::{LogPosition, NodeId, Slot};
use tercet_net::Connection;
use tercet_wire::ClusterVersion;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::create_pacer;
use crate::node::PeerReader;
use crate::scheduler::Flow;
use crate::server::Server;
use crate::server::control::{ControlRequest, PEER_TIMEOUT};
use crate::server::peer_reader::PeerStreams;

const SUM_EXCHANGE_VERSION: ClusterVersion = ClusterVersion(7);
/// Slots of this size in all are confirmed by one request. The peer does not wait long for the
/// later ones to be read here, and has not flushed past their positions.
const BATCH_BYTES: u64 = 4 << 20;
/// The sums of this many slots fit a socket's buffer, so both nodes can send before they receive.
const MAX_EXCHANGE_SLOT_COUNT: usize = 256;
/// Each round also compares slots of this size in all that are not due, so that a small or idle
/// node has no unconfirmed keys.
const OPTIONAL_BYTES: u64 = 32 << 20;
/// One thread has one read in flight, and waits for its peer between two batches.
const MAX_THREAD_COUNT: usize = 6;
const BATCHES_PER_THREAD: usize = 64;
/// A thread spreads its batches over this time, since a burst of them delays appends and leases. It
/// does not if a slot is pending, or if the round has more batches than the threads take in this time.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(30);
/// A peer has [`PEER_TIMEOUT`] plus this multiple of the time that this node has needed.
const MAX_WAIT_FACTOR: u32 = 4;

type Sums = Vec<Option<(u64, ComparedState)>>;

pub(in crate::server) fn confirm_slots(server: &Server) {
    server.node.lock_replica().start_comparison_round();
    let batches = server.node.engine().plan_comparisons(BATCH_BYTES, OPTIONAL_BYTES);
    let is_pending = |&slot: &Slot| server.node.engine().is_slot_pending(slot);
    let is_urgent = batches.iter().flatten().any(is_pending);
    let thread_count = batches.len().div_ceil(if is_urgent { 1 } else { BATCHES_PER_THREAD });
    let is_paced = !is_urgent && thread_count <= MAX_THREAD_COUNT;
    let round_duration = MAX_ROUND_DURATION.min(server.config.scrub_interval);
    let batches = Mutex::new(batches.into_iter());
    let take_batch = || batches.lock().next();
    let confirm_batches = || {
        let _context = server.read_runtime.enter();
        let pacer = create_pacer(server, Flow::Confirmation);
        let mut worker = Worker { server, pacer, failed_peers: BTreeSet::new() };
        while let Some(mut batch) = take_batch() {
            batch.retain(|slot| {
                is_pending(slot) || !server.node.lock_replica().is_compared_by_peer(*slot)
            });
            let end_time = Instant::now() + round_duration / BATCHES_PER_THREAD as u32;
            worker.confirm_batch(&batch, batch.iter().any(is_pending));
            if is_paced && !batch.is_empty() {
                std::thread::sleep(end_time.saturating_duration_since(Instant::now()));
            }
        }
    };
    std::thread::scope(|scope| {
        (0..thread_count.min(MAX_THREAD_COUNT)).for_each(|_| _ = scope.spawn(confirm_batches));
    });
}

struct Worker<'a> {
    server: &'a Server,
    pacer: Pacer,
    /// These get no further exchange in this round.
    failed_peers: BTreeSet<NodeId>,
}

impl Worker<'_> {
    /// The peers of a pending slot seldom need a comparison, so only one of them takes part.
    fn confirm_batch(&mut self, slots: &[Slot], has_pending_slot: bool) {
        let (server, node) = (self.server, &self.server.node);
        let mut streams = PeerStreams::new(server, ReadClass::Maintenance, self.pacer.clone());
        streams.skip_early_hedges();
        let get_peers = |&slot: &Slot| node.lock_replica().get_peers(slot).to_vec();
        let groups = slots.chunk_by(|left, right| get_peers(left) == get_peers(right));
        let mut remaining_slots = BTreeSet::from_iter(slots.iter().copied());
        for group in groups.flat_map(|group| group.chunks(MAX_EXCHANGE_SLOT_COUNT)) {
            let mut peers = get_peers(&group[0]);
            peers.retain(|&peer| {
                !self.failed_peers.contains(&peer)
                    && streams.is_available(peer)
                    && !node.lock_replica().is_down(peer)
            });
            streams.sort_peers(&mut peers);
            peers.truncate(if has_pending_slot { 1 } else { usize::MAX });
            if server.network.get_cluster_version() >= SUM_EXCHANGE_VERSION {
                for slot in self.exchange_sums(group, &peers) {
                    remaining_slots.remove(&slot);
                }
            }
        }
        node.confirm_slots(&Vec::from_iter(remaining_slots), self.pacer.clone(), &mut streams);
    }

    /// Returns the slots that any of `peers` has confirmed.
    fn exchange_sums(&mut self, slots: &[Slot], peers: &[NodeId]) -> Vec<Slot> {
        let (server, runtime) = (self.server, &self.server.read_runtime);
        let mut replica = server.node.lock_replica();
        let find_position = |&slot: &Slot| {
            let position = replica.find_comparison_position(slot)?;
            let has_peers = peers.iter().all(|peer| replica.get_peers(slot).contains(peer));
            has_peers.then_some((slot, position))
        };
        let positions = Vec::from_iter(slots.iter().filter_map(find_position));
        drop(replica);

        let mut connections = Vec::new();
        for &recipient in peers.iter().filter(|_| !positions.is_empty()) {
            let (sender, positions) = (server.node.id(), positions.clone());
            let request = ControlRequest::ExchangeSums { sender, recipient, positions };
            match runtime.block_on(server.send_control_request(recipient, None, &request)) {
                Ok(connection) => connections.push((recipient, connection)),
                Err(error) => self.record_failure(recipient, &error),
            }
        }
        if connections.is_empty() {
            return Vec::new();
        }
        let start_time = Instant::now();
        let sums = server.node.sum_digests(&positions, self.pacer.clone());
        let max_wait = PEER_TIMEOUT + start_time.elapsed() * MAX_WAIT_FACTOR;
        let mut confirmed_slots = Vec::new();
        for (peer, mut connection) in connections {
            let exchange = async {
                send_sums(&mut connection, &sums).await?;
                connection.receive().await
            };
            match runtime.block_on(async { timeout(max_wait, exchange).await? }) {
                Ok(peer_sums) => {
                    confirmed_slots.extend(compare_sums(
                        server,
                        &positions,
                        &sums,
                        (peer, peer_sums),
                    ));
                }
                Err(error) => self.record_failure(peer, &error),
            }
        }
        confirmed_slots
    }

    fn record_failure(&mut self, peer: NodeId, error: &io::Error) {
        tracing::debug!(%peer, %error, "cannot exchange sums of digests");
        self.failed_peers.insert(peer);
    }
}

/// Handles [`ControlRequest::ExchangeSums`] of `peer`.
pub(in crate::server) async fn answer_exchange(
    server: &Arc<Server>,
    peer: NodeId,
    positions: Vec<(Slot, LogPosition)>,
    connection: &mut Connection,
) -> io::Result<()> {
    if positions.len() > MAX_EXCHANGE_SLOT_COUNT {
        let message = format!("an exchange has more than {MAX_EXCHANGE_SLOT_COUNT} slots");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let is_accepted = Vec::from_iter({
        let mut replica = server.node.lock_replica();
        positions.iter().map(move |&(slot, at)| replica.accept_comparison(slot, at, peer))
    });
    // Returning early drops it, which cancels the scan.
    let token = Arc::new(());
    let (weak_token, pacer) = (Arc::downgrade(&token), create_pacer(server, Flow::Confirmation));
    let pacer = Pacer::new(move |byte_count| match weak_token.strong_count() {
        0 => ControlFlow::Break(()),
        _ => pacer.pace_work(byte_count).map_or(ControlFlow::Break(()), ControlFlow::Continue),
    });
    let task = spawn_blocking({
        let (server, positions) = (server.clone(), positions.clone());
        move || server.node.sum_digests(&positions, pacer)
    });
    let peer_sums = connection.receive().await?;
    let mut sums = tokio::select! {
        sums = task => sums?,
        // The peer sends nothing more before the answer, so it has given up.
        _ = connection.receiver.fill_buffer() => return Err(io::ErrorKind::UnexpectedEof.into()),
    };
    // A node that is no member here confirms nothing, but may have a later topology.
    let result = send_sums(connection, &sums).await;
    for (sum, is_accepted) in sums.iter_mut().zip(is_accepted) {
        sum.take_if(|_| !is_accepted);
    }
    let confirmed_slots = compare_sums(server, &positions, &sums, (peer, peer_sums));
    server.metrics.peer_confirmed_slots.inc_by(confirmed_slots.len() as u64);
    result
}

async fn send_sums(connection: &mut Connection, sums: &Sums) -> io::Result<()> {
    connection.send(&Vec::from_iter(sums.iter().map(|sum| Some(sum.as_ref()?.0)))).await
}

/// Confirms and returns the slots whose sums are equal. The scrubber decides on those that differ.
fn compare_sums(
    server: &Server,
    positions: &[(Slot, LogPosition)],
    sums: &Sums,
    (peer, peer_sums): (NodeId, Vec<Option<u64>>),
) -> Vec<Slot> {
    let mut confirmed_slots = Vec::new();
    for ((&(slot, _), sum), peer_sum) in positions.iter().zip(sums).zip(peer_sums) {
        let Some(((sum, state), peer_sum)) = sum.as_ref().zip(peer_sum) else { continue };
        if *sum == peer_sum {
            server.node.engine().confirm_slot(state);
            confirmed_slots.push(slot);
        } else if server.suspect_slots.lock().insert(slot) {
            tracing::error!(slot, %peer, "the slot's contents differ from the peer's");
        }
    }
    confirmed_slots
}
