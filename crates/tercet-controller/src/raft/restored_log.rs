//! Starts the recovery of the replica sets after one member's file has replaced those of a quorum.
//!
//! That log can lack committed changes of replica sets, and former replicas would then serve old
//! values. Each member that is admitted with a copy records the loss. Every quorum has such a
//! member, so each leader asks one before it serves a node.

use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tercet_cluster::{ClientCommand, Command, REPLICA_RECOVERY_KEY, Topology};
use tokio::time::sleep;

use super::admission::LogSummary;
use super::rpc::PeerRequest;
use super::{QUORUM_TIMEOUT, RaftNode};

/// Holds the last `restored_index` for which a recovery has started.
const RESTORED_INDEX_KEY: &str = "cluster/restored-log-index";
const RETRY_DELAY: Duration = Duration::from_millis(25);

/// For a member at its admission. `is_copy` states that `local` is another member's file, which may
/// lack what this one has acknowledged.
pub(super) fn find_restored_index(
    local: &LogSummary,
    is_copy: bool,
    peers: &[(&str, &Option<LogSummary>)],
) -> Option<u64> {
    let answers = peers.iter().filter_map(|&(address, peer)| Some((address, peer.as_ref()?)));
    let own_log_count = answers.clone().filter(|(address, peer)| peer.is_own_log(address)).count();
    let has_lost_quorum = is_copy && 2 * own_log_count <= peers.len() + 1;
    let new_index = local.last_log_id.filter(|_| has_lost_quorum).map(|log_id| log_id.index);
    let summaries = answers.map(|(_, peer)| peer).chain([local]);
    summaries.map(|summary| summary.provenance.restored_index).fold(new_index, Option::max)
}

impl RaftNode {
    /// Returns the highest `restored_index` of a quorum.
    pub async fn read_restored_index(&self) -> Option<u64> {
        let read_index = async |address: &String| loop {
            let call = self.pool.call_peer(address, PeerRequest::GetLogSummary, QUORUM_TIMEOUT);
            match call.await.ok().filter(|peer: &LogSummary| peer.is_own_log(address)) {
                Some(peer) => return peer.provenance.restored_index,
                None => sleep(RETRY_DELAY).await,
            }
        };
        let addresses = self.get_peer_addresses();
        let answers = FuturesUnordered::from_iter(addresses.iter().map(read_index));
        let indexes: Vec<_> = answers.take(addresses.len() / 2).collect().await;
        indexes.into_iter().fold(self.store.get_summary().provenance.restored_index, Option::max)
    }
}

/// Returns the commands that start a recovery, unless one has started for `restored_index`.
pub fn plan_recovery_start(topology: &Topology, restored_index: Option<u64>) -> Vec<Command> {
    let entry = topology.metadata.get(RESTORED_INDEX_KEY);
    let recorded_index = entry.and_then(|entry| tercet_wire::decode_message(&entry.value).ok());
    let Some(index) = restored_index.filter(|_| restored_index > recorded_index) else {
        return Vec::new();
    };
    let set_entry = |key: &str, expected_revision, value| {
        let (key, revision, value) = (key.to_owned(), rand::random(), Some(value));
        Command::Client(ClientCommand::SwapMetadata { key, expected_revision, revision, value })
    };
    let value = postcard::to_stdvec(&index).expect("an index is serializable").into();
    let mut commands = Vec::new();
    if !topology.slots.is_empty() {
        commands.push(set_entry(REPLICA_RECOVERY_KEY, None, Bytes::new()));
    }
    commands.push(set_entry(RESTORED_INDEX_KEY, entry.map(|entry| entry.revision), value));
    commands
}

#[cfg(test)]
mod tests {
    use super::super::database::Provenance;
    use super::super::{LogId, Vote, compute_member_id};
    use super::*;

    fn create_summary(address: &str, restored_index: Option<u64>) -> LogSummary {
        let (vote, member_id) = (Vote::new(1, 1), Some(compute_member_id(address)));
        LogSummary {
            vote: Some(vote),
            last_log_id: Some(LogId::new(vote.leader_id, 7)),
            provenance: Provenance { member_id, restored_index },
            ..LogSummary::default()
        }
    }

    /// Member b has a copy of the file of a.
    #[test]
    fn copy_counts_as_a_loss_unless_a_quorum_has_its_own_logs() {
        let copy = create_summary("a", None);
        for (third, expected) in [
            (Some(create_summary("c", None)), None),
            (Some(create_summary("c", Some(5))), Some(5)),
            (Some(copy.clone()), Some(7)),
            (Some(LogSummary::default()), Some(7)),
            (None, Some(7)),
        ] {
            let peers = [("a", &Some(copy.clone())), ("c", &third)];
            assert_eq!(find_restored_index(&copy, true, &peers), expected, "{third:?}");
            let inherited = third.as_ref().and_then(|peer| peer.provenance.restored_index);
            assert_eq!(find_restored_index(&copy, false, &peers), inherited, "{third:?}");
        }
    }
}
