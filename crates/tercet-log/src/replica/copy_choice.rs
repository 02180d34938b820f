//! Which kind of copy a slot needs, and from which node.

use super::slot::SlotReplica;
use super::{ReplicaLimits, ReplicaRole};
use crate::durable::Obligation;
use crate::{Lsn, NodeId, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum CopyKind {
    /// A few records that a claim needs, requested from every peer so that a hung one costs no
    /// time (I11).
    ShortGap,
    LongGap,
    /// Records that no history identifies, so the peer must know them to be committed.
    Committed,
    Snapshot,
    /// The snapshot of one slot that its peer is slow to produce, which must not delay others.
    SlowSnapshot,
    /// Snapshots for an exhausted disk, which are installed only if they free space.
    SmallerSnapshot,
    /// A claimant's adopted records, for a witness.
    AdoptedRecords,
    /// Records that this node has acknowledged as a witness, which no peer may have any more.
    WitnessLog,
}

impl CopyKind {
    pub fn is_snapshot(self) -> bool {
        matches!(self, Self::Snapshot | Self::SlowSnapshot | Self::SmallerSnapshot)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SlotCatchUp {
    pub is_corrupt: bool,
    /// The contents differ from a peer's, and the other peer has not confirmed them.
    pub is_disputed: bool,
    /// A peer has started a comparison since [`super::Replica::start_comparison_round`].
    pub is_compared_by_peer: bool,
    /// Where a learner's log first reached a member's commit LSN.
    pub ready_lsn: Option<Lsn>,
    /// A learner has had the slot's whole state once, so it lacks only newer writes.
    pub has_initial_copy: bool,
    pub has_slow_snapshot: bool,
    /// The `last_lsn` whose successor a peer had already folded.
    pub too_old_lsn: Option<Lsn>,
    /// That peer.
    pub too_old_peer: Option<NodeId>,
    /// The `last_lsn` whose successor the witness log did not yield.
    pub unwitnessed_lsn: Option<Lsn>,
    /// The `last_lsn` at which a peer had no further committed record.
    pub last_committed_lsn: Option<Lsn>,
    /// Whether a request other than `ShortGap` is active.
    pub has_bulk_request: bool,
    pub failure_count: u32,
    /// The next bulk request goes to the peer after this one.
    pub last_failed_peer: Option<NodeId>,
    pub retry_time: Time,
}

pub(super) fn choose_copy_kind(state: &SlotReplica, limits: &ReplicaLimits) -> Option<CopyKind> {
    let missing_count = state.count_missing_records();
    let needs_records = missing_count > 0 || state.role == Some(ReplicaRole::Learner);
    let is_too_old = state.catch_up.too_old_lsn == Some(state.log.last_lsn);
    let next_epoch =
        state.get_target_history().and_then(|history| history.find_epoch(state.log.last_lsn + 1));
    let may_be_witnessed = |obligation: &Obligation| {
        obligation.first_lsn <= state.log.last_lsn + 1
            && state.catch_up.unwitnessed_lsn != Some(state.log.last_lsn)
    };
    if missing_count > 0
        && state.catch_up.failure_count > 0
        && state.get_obligation().is_some_and(may_be_witnessed)
    {
        return Some(CopyKind::WitnessLog);
    }
    // Without an owner nothing else would commit the gap's records, and they would stay in memory.
    let has_committed_gap = state.stream.is_none()
        && state.catch_up.last_committed_lsn != Some(state.log.last_lsn)
        && state
            .get_obligation()
            .is_some_and(|obligation| obligation.first_lsn > state.log.last_lsn + 1);
    // A gap comes first: a repair needs a peer's commit, which may be waiting for this replica.
    if (state.catch_up.is_corrupt && missing_count == 0) || (needs_records && is_too_old) {
        Some(if state.catch_up.has_slow_snapshot {
            CopyKind::SlowSnapshot
        } else {
            CopyKind::Snapshot
        })
    } else if !needs_records {
        None
    } else if next_epoch.is_none() || has_committed_gap {
        Some(CopyKind::Committed)
    } else if missing_count <= limits.max_hedged_gap
        && state.stream.as_ref().is_some_and(|stream| stream.is_claim)
    {
        Some(CopyKind::ShortGap)
    } else {
        Some(CopyKind::LongGap)
    }
}

/// The nodes to ask, in order of preference.
pub(super) fn list_sources(
    state: &SlotReplica,
    kind: CopyKind,
    own_node: NodeId,
    down_nodes: &[NodeId],
) -> Vec<NodeId> {
    if kind == CopyKind::WitnessLog {
        return vec![own_node];
    }
    let mut peers = state.peers.clone();
    // The controller may be unable to update its record, so a down peer is a last resort.
    let is_up = |peer: &NodeId| !down_nodes.contains(peer);
    if kind != CopyKind::ShortGap && state.catch_up.failure_count < 8 && peers.iter().any(is_up) {
        peers.retain(is_up);
    }
    let failed_index = peers.iter().position(|&peer| Some(peer) == state.catch_up.last_failed_peer);
    match failed_index {
        Some(index) if kind != CopyKind::ShortGap => vec![peers[(index + 1) % peers.len()]],
        _ => peers,
    }
}
