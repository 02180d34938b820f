//! Makes a restart safe when the disk may be empty, rolled back or corrupt (I9).
//!
//! Raft assumes that a member remembers its votes and the entries that it acknowledged. Every vote
//! and every commit that this member contributed to also involved one of its peers. So before it
//! joins, the member adopts the highest vote of its peers, and until its next restart it supports
//! no candidate, itself included, whose log is older than the newest of theirs. It then behaves as
//! if it had lost nothing, and need not find out whether it has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::entry::RaftEntry;
use openraft::{BasicNode, EntryPayload, Membership};
use serde::{Deserialize, Serialize};
use tercet_cluster::ClusterId;
use tercet_net::{Connection, disk_trust};
use tokio::time::{Instant, sleep};

use super::database::Provenance;
use super::restored_log::find_restored_index;
use super::rpc::PeerRequest;
use super::volatile_summary::VolatileSummary;
use super::{Entry, LogId, RaftNode, Vote, compute_member_id};

/// After this a member whose disk is known to be current proceeds with a quorum, so that a restart
/// during a zone outage does not block service.
const ALL_PEERS_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_DELAY: Duration = Duration::from_millis(25);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogSummary {
    /// `None` until the member's first admission on its current disk.
    pub vote: Option<Vote>,
    /// The newest log ID that the member holds or may have acknowledged.
    pub last_log_id: Option<LogId>,
    /// The default value if the log has no committed ID.
    pub cluster_id: ClusterId,
    /// Those of the log's newest membership. Set only in an answer to a peer.
    pub voters: Vec<String>,
    /// For each of `voters`, the machine on which the peer last saw it take part.
    pub machine_ids: Vec<Option<u64>>,
    pub provenance: Provenance,
}

impl LogSummary {
    /// Whether the member at `address` has been admitted with this file.
    pub(super) fn is_own_log(&self, address: &str) -> bool {
        self.vote.is_some()
            && self.provenance.member_id.is_none_or(|id| id == compute_member_id(address))
    }

    fn find_machine_id(&self, address: &str) -> Option<u64> {
        *self.machine_ids.get(self.voters.iter().position(|voter| voter == address)?)?
    }
}

impl RaftNode {
    /// Lets admission proceed with a quorum.
    fn trust_disk(&self) {
        self.trusts_disk.store(true, Relaxed);
    }

    pub async fn serve_disk_trust(&self, connection: Connection) -> anyhow::Result<()> {
        let (boot_id, is_waiting) = (Some(self.process_id), self.needs_trust.load(Relaxed));
        Ok(disk_trust::serve_connection(connection, boot_id, is_waiting, || self.trust_disk())
            .await?)
    }
}

/// Returns the least log ID of a candidate that this member may support.
pub async fn wait_for_admission(node: &RaftNode) -> Option<LogId> {
    let local = node.store.get_summary();
    let volatile_summary = VolatileSummary::new(compute_member_id(&node.address));
    let mut has_current_summary = volatile_summary.is_disk_current(&local);
    let (mut addresses, mut newest_log_id) = (node.get_peer_addresses(), local.last_log_id);
    let start_time = Instant::now();
    let mut warning_time = start_time + WARNING_INTERVAL;
    let (peers, is_disk_current) = loop {
        let peers: Vec<Option<LogSummary>> = join_all(addresses.iter().map(async |address| {
            node.pool.call_peer(address, PeerRequest::GetLogSummary, ALL_PEERS_TIMEOUT).await.ok()
        }))
        .await;
        let mut machine_ids =
            peers.iter().flatten().filter_map(|peer| peer.find_machine_id(&node.address));
        has_current_summary &= machine_ids.all(|id| id == node.get_machine_id());
        let is_disk_current = has_current_summary || node.trusts_disk.load(Relaxed);
        // An old disk may name a member that has been replaced since, and never answers. A log with a
        // later membership also has every entry that was committed with that member.
        let newest_peer = peers.iter().flatten().max_by_key(|peer| peer.last_log_id);
        if let Some(peer) = newest_peer.filter(|peer| peer.last_log_id > newest_log_id)
            && !is_disk_current
            && local.vote.is_some()
            && peer.cluster_id == local.cluster_id
            && peer.voters.contains(&node.address)
        {
            newest_log_id = peer.last_log_id;
            let mut new_addresses = peer.voters.clone();
            new_addresses.retain(|address| *address != node.address);
            if std::mem::replace(&mut addresses, new_addresses) != addresses {
                continue;
            }
        }
        let has_evidence = is_disk_current || peers.iter().all(Option::is_some);
        let is_admissible = is_admissible(&local, &peers, start_time.elapsed());
        node.needs_trust.store(is_admissible && !has_evidence, Relaxed);
        if is_admissible && has_evidence {
            break (peers, is_disk_current);
        }
        if Instant::now() >= warning_time {
            warning_time += WARNING_INTERVAL;
            let states = peers.iter().map(|peer| match peer {
                None => "unreachable",
                Some(LogSummary { vote: None, .. }) => "empty",
                Some(_) => "ready",
            });
            let peers: Vec<_> = addresses.iter().zip(states).collect();
            let is_empty = local.vote.is_none();
            tracing::warn!(
                is_empty,
                is_disk_current,
                ?peers,
                "waiting for the logs of the other controllers"
            );
        }
        sleep(RETRY_DELAY).await;
    };

    let summaries = || peers.iter().flatten().chain([&local]);
    summaries().for_each(|summary| node.pool.network.adopt_cluster_id(summary.cluster_id.0));
    let last_log_id = summaries().filter_map(|summary| summary.last_log_id).max();
    let votes = summaries().filter_map(|summary| summary.vote);
    let initial_leader_id = Vote::new(0, 0).leader_id;
    let leader_id = votes.map(|vote| vote.leader_id).max().unwrap_or(initial_leader_id);
    if local.last_log_id.is_none() && is_initial(&last_log_id) {
        node.store.append_entries(vec![create_first_entry(node)], || {});
    }
    // A disk that may have lost entries must not count as intact after another restart.
    let lost_log_id = last_log_id
        .filter(|_| local.vote.is_none() || (!is_disk_current && last_log_id > local.last_log_id));
    let peer_logs = Vec::from_iter(addresses.iter().map(String::as_str).zip(&peers));
    let is_copy = local.vote.is_some() && !local.is_own_log(&node.address) && !has_current_summary;
    let restored_index = find_restored_index(&local, is_copy, &peer_logs);
    let member_id = Some(compute_member_id(&node.address));
    node.store.save_provenance(Provenance { member_id, restored_index }).await;
    node.store.record_admission(Vote { leader_id, committed: false }, lost_log_id).await;
    node.store.copy_summaries_to(volatile_summary);
    node.store.flush_writes().await;
    last_log_id
}

/// Every member of a new cluster writes this same entry.
pub fn create_first_entry(node: &RaftNode) -> Entry {
    let addresses = node.configured_members.iter();
    let members = addresses.map(|address| (compute_member_id(address), BasicNode::new(address)));
    let membership = Membership::from(BTreeMap::from_iter(members));
    Entry::new(LogId::new(Vote::new(0, 0).leader_id, 0), EntryPayload::Membership(membership))
}

/// Whether no leader has written to the log.
fn is_initial(last_log_id: &Option<LogId>) -> bool {
    last_log_id.as_ref().is_none_or(|log_id| log_id.index == 0)
}

/// An element of `peers` is `None` if that peer did not answer.
pub fn is_admissible(local: &LogSummary, peers: &[Option<LogSummary>], elapsed: Duration) -> bool {
    let cluster_ids = peers.iter().flatten().chain([local]).map(|summary| summary.cluster_id.0);
    if BTreeSet::from_iter(cluster_ids.filter(|&id| id != 0)).len() > 1 {
        return false;
    }
    let has_all_answers = peers.iter().all(Option::is_some);
    let witness_count = peers.iter().flatten().filter(|peer| peer.vote.is_some()).count();
    if local.vote.is_some() {
        let has_quorum = 2 * (witness_count + 1) > peers.len() + 1;
        return has_all_answers || (has_quorum && elapsed >= ALL_PEERS_TIMEOUT);
    }
    let is_new_cluster = peers.iter().flatten().all(|peer| is_initial(&peer.last_log_id));
    has_all_answers && (is_new_cluster || witness_count == peers.len())
}
