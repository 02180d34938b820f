//! How far one slot has been read, and the decisions that follow from that. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use tercet_archive::format::get_slot_group;
use tercet_archive::{LogRecord, Position};
use tercet_cluster::Topology;
use tercet_log::{Epoch, LogPosition, Lsn, NodeId, REPLICA_COUNT, Slot};

use crate::probe::Probes;

/// How a record relates to those that have been read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Succession {
    Next,
    /// It was read again for `needs_verification`.
    Repeated,
    /// The log has lost the last record that was read, so the slot needs a snapshot.
    Diverged,
}

/// Where to look for a record that two replicas lack.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fallback {
    Replica(NodeId),
    Archive,
    /// The third replica may have it, and is unavailable.
    None,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct SlotProgress {
    /// The LSN that the items so far reach, or `None` if the slot needs a snapshot.
    pub read_lsn: Option<Lsn>,
    /// Of the record at `read_lsn`, if known.
    pub read_epoch: Option<Epoch>,
    /// The record at `read_lsn` is to be read again, to compare its epoch.
    pub needs_verification: bool,
    /// A data loss may have replaced that record, so it is a gap if it cannot be read.
    pub may_be_replaced: bool,
    /// An upper bound of the LSNs acknowledged before the round started.
    pub target_lsn: Option<Lsn>,
    /// The distinct replicas that do not have the next record, the latest first.
    pub too_old_nodes: [Option<NodeId>; REPLICA_COUNT],
    /// The archive has been searched for it while the remaining replica was unavailable.
    pub has_searched_archive: bool,
    /// No replica is expected to supply it.
    pub is_expired: bool,
    /// The replicas of the last two requests, the latest last.
    pub previous_nodes: [Option<NodeId>; 2],
    pub min_snapshot_lsn: Lsn,
    /// The records after `read_lsn` are not known to be committed, and the round does not wait for them.
    pub has_tail: bool,
    /// The [`Cut`](crate::Cut) excludes the next record.
    pub is_cut: bool,
}

impl SlotProgress {
    pub fn new(position: Option<Position>) -> Self {
        let (read_lsn, read_epoch) = (position.map(|at| at.lsn), position.and_then(|at| at.epoch));
        Self { read_lsn, read_epoch, ..Self::default() }
    }

    pub fn get_position(&self) -> Option<Position> {
        Some(Position { lsn: self.read_lsn?, epoch: self.read_epoch })
    }

    /// Fails if `record` is not the one that was requested. A divergence resets the slot.
    pub fn check_record(&mut self, record: &LogRecord) -> Result<Succession> {
        let Some(read_lsn) = self.read_lsn else { return Ok(Succession::Diverged) };
        let LogRecord { slot, position: Position { lsn, epoch }, .. } = *record;
        let is_repeated = std::mem::take(&mut self.needs_verification);
        ensure!(
            lsn == read_lsn + u64::from(!is_repeated),
            "LSN {lsn} of slot {slot} does not follow {read_lsn}"
        );
        // Only a claim's record starts an epoch, and it has no effects.
        let may_start_epoch = record.effects.is_empty() && !is_repeated;
        if !may_start_epoch && self.read_epoch.zip(epoch).is_some_and(|(read, new)| read != new) {
            *self = Self::default();
            return Ok(Succession::Diverged);
        }
        self.may_be_replaced = false;
        Ok(if is_repeated { Succession::Repeated } else { Succession::Next })
    }

    pub fn advance_to(&mut self, position: Position) {
        (self.read_lsn, self.read_epoch) = (Some(position.lsn), position.epoch);
        self.clear_too_old_nodes();
    }

    /// Advances if `record` is the next one. A backup also has earlier records, and later ones after a gap.
    pub fn accept_archived_record(&mut self, record: &LogRecord) -> bool {
        let distance = self.read_lsn.and_then(|lsn| record.position.lsn.checked_sub(lsn));
        let Some(distance @ ..=1) = distance else { return false };
        if distance == 1 && self.may_be_replaced && record.position.epoch != self.read_epoch {
            return false;
        }
        self.needs_verification = distance == 0;
        let is_next = matches!(self.check_record(record), Ok(Succession::Next));
        if is_next {
            self.advance_to(record.position);
        }
        is_next
    }

    /// Decides whether to read the last record again. `logged_epoch` is from [`Self::find_logged_epoch`].
    pub fn plan_verification(&mut self, logged_epoch: Option<Epoch>, loss_epoch: Option<Epoch>) {
        self.may_be_replaced = logged_epoch.is_none()
            && self.read_epoch.zip(loss_epoch).is_some_and(|(read, loss)| read <= loss);
        self.needs_verification =
            self.may_be_replaced || self.needs_verification && logged_epoch.is_none();
    }

    /// Whether a later epoch's log ends before the last record that was read, which it must then have lost.
    pub fn is_superseded_by(&self, end: LogPosition) -> bool {
        self.read_epoch.is_some_and(|epoch| epoch < end.epoch) && self.read_lsn >= Some(end.lsn)
    }

    /// Once true, it stays so for the round.
    pub fn is_complete(&self) -> bool {
        self.has_tail
            || self.is_cut
            || (self.target_lsn.is_some() && self.read_lsn >= self.target_lsn)
    }

    /// Whether the log that ends at `end` lacks the last record that was read. That takes a loss of
    /// committed records, after which their LSNs are reused.
    pub fn has_diverged(&self, probes: &Probes, end: LogPosition) -> bool {
        let epochs = self.read_epoch.zip(self.find_logged_epoch(probes, end));
        self.read_lsn > Some(end.lsn) || epochs.is_some_and(|(read, logged)| read != logged)
    }

    /// The epoch at `read_lsn` of the log that ends at `end`, unless its history has been pruned.
    pub fn find_logged_epoch(&self, probes: &Probes, end: LogPosition) -> Option<Epoch> {
        let mut logs = probes.0.iter().filter(|(_, probe)| probe.get_last_position() == end);
        logs.find_map(|(_, probe)| probe.history.find_epoch(self.read_lsn?))
    }

    /// The third replica may still have it, since new replicas start from snapshots.
    pub fn is_next_record_missing_twice(&self) -> bool {
        self.too_old_nodes[1].is_some() && !self.is_complete()
    }

    pub fn add_too_old_node(&mut self, node: NodeId) {
        if !self.too_old_nodes.contains(&Some(node)) {
            self.too_old_nodes.rotate_right(1);
            self.too_old_nodes[0] = Some(node);
        }
    }

    /// Decides where to look for a record that two replicas lack. Only an answer of the third shows a
    /// gap. Without one, the slot gets a snapshot if `prefers_snapshot`, and otherwise waits.
    pub fn select_fallback(
        &mut self,
        topology: &Topology,
        mut voters: impl Iterator<Item = NodeId>,
        probes: &Probes,
        prefers_snapshot: bool,
    ) -> Fallback {
        let is_candidate = |node: &NodeId| !self.too_old_nodes.contains(&Some(*node));
        let has_candidate = voters.any(|node| is_candidate(&node));
        let node = (probes.iter_readable().map(|&(node, _)| node))
            .find(|node| is_candidate(node) && !topology.storage_nodes[node].is_down);
        let is_unanswered = node.is_none() || node == self.previous_nodes[1];
        self.is_expired = !has_candidate || prefers_snapshot && is_unanswered;
        self.previous_nodes[1] = node;
        match node {
            _ if self.is_expired => Fallback::Archive,
            Some(node) => Fallback::Replica(node),
            None if !std::mem::replace(&mut self.has_searched_archive, true) => Fallback::Archive,
            None => Fallback::None,
        }
    }

    /// Makes the slot take a snapshot, unless its next record may still be found or is not needed.
    pub fn discard_expired_position(&mut self) {
        if self.is_expired && self.is_next_record_missing_twice() {
            (self.read_lsn, self.read_epoch) = (None, None);
            (self.needs_verification, self.may_be_replaced) = (false, false);
            self.clear_too_old_nodes();
        }
    }

    pub fn clear_too_old_nodes(&mut self) {
        (self.too_old_nodes, self.has_searched_archive, self.is_expired) = Default::default();
    }

    /// Selects the replica from which to read up to `min_lsn`. Equally good ones take turns.
    pub fn select_node(
        &mut self,
        topology: &Topology,
        probes: &Probes,
        slow_nodes: &BTreeSet<NodeId>,
        min_lsn: Lsn,
        stall: Stall,
    ) -> Option<NodeId> {
        let mut candidates = Vec::from_iter(probes.iter_readable());
        candidates.sort_unstable_by_key(|(node, _)| *node);
        // This spreads the slots over equally good replicas.
        let first_index =
            usize::from(get_slot_group(candidates.first()?.1.slot)) % candidates.len();
        candidates.rotate_left(first_index);
        let best = candidates.into_iter().min_by_key(|(node, probe)| {
            (
                topology.storage_nodes[node].is_down && stall < Stall::Long,
                probe.commit_lsn < min_lsn && stall >= Stall::Short,
                self.too_old_nodes.contains(&Some(*node)),
                slow_nodes.contains(node),
                probe.last_lsn < min_lsn,
                self.previous_nodes.iter().rposition(|previous| *previous == Some(*node)),
            )
        });
        self.previous_nodes = [self.previous_nodes[1], best.map(|(node, _)| *node)];
        self.previous_nodes[1]
    }
}

/// How long no slot has become complete.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Stall {
    None,
    /// At least `COMMIT_TIMEOUT`.
    Commit,
    /// At least `STALL_TIMEOUT`.
    Short,
    /// At least half of `retry_timeout` too.
    Long,
}

pub type Slots = BTreeMap<Slot, SlotProgress>;

#[cfg(test)]
mod tests {
    use tercet_cluster::StorageNode;
    use tercet_log::message::{LogProbe, Trust};

    use super::*;

    #[test]
    fn reused_lsn_is_a_divergence() {
        let (read_lsn, read_epoch) = (Some(5), Some(Epoch(1)));
        let progress = SlotProgress { read_lsn, read_epoch, ..SlotProgress::default() };
        let has_diverged = |second_start_lsn, last_lsn| {
            let mut probe = create_probe(last_lsn);
            probe.history.push(LogPosition { epoch: Epoch(1), lsn: 1 });
            probe.history.push(LogPosition { epoch: Epoch(2), lsn: second_start_lsn });
            let end = probe.get_last_position();
            progress.has_diverged(&Probes(vec![(NodeId(1), probe)]), end)
        };
        assert_eq!(
            [has_diverged(6, 9), has_diverged(5, 9), has_diverged(3, 4)],
            [false, true, true]
        );
    }

    #[test]
    fn archive_continues_only_the_history_that_was_read() {
        let list_accepted = |records: &[(Lsn, u32, &'static str)]| {
            let mut progress = SlotProgress::new(Some(Position { lsn: 5, epoch: Some(Epoch(1)) }));
            let accepted = records.iter().filter(|&&(lsn, epoch, effects)| {
                let position = Position { lsn, epoch: Some(Epoch(epoch)) };
                progress.accept_archived_record(&LogRecord {
                    slot: 0,
                    position,
                    timestamp_ms: 0,
                    effects: effects.into(),
                })
            });
            (Vec::from_iter(accepted.map(|record| record.0)), progress.read_lsn)
        };
        let records =
            [(4, 1, "old"), (5, 1, "old"), (6, 2, ""), (7, 2, "new"), (9, 2, "after a gap")];
        assert_eq!(list_accepted(&records), (vec![6, 7], Some(7)));
        assert_eq!(list_accepted(&[(5, 2, ""), (6, 3, "")]), (vec![], None));
        assert_eq!(list_accepted(&[(6, 2, "reused"), (7, 2, "reused")]), (vec![], None));
    }

    fn create_probe(last_lsn: Lsn) -> LogProbe {
        LogProbe {
            slot: 0,
            trust: Trust::Verified,
            history: Default::default(),
            last_lsn,
            commit_lsn: last_lsn,
            witnessed_position: None,
        }
    }

    #[test]
    fn only_the_answers_of_all_replicas_show_a_gap() {
        let nodes = [1, 2, 3].map(NodeId);
        let (mut topology, mut probes) = (Topology::default(), Probes::default());
        for id in nodes {
            topology.storage_nodes.insert(id, StorageNode::default().into());
            probes.0.push((id, create_probe(9)));
        }
        let mut progress = SlotProgress { read_lsn: Some(4), ..SlotProgress::default() };
        for node in [nodes[0], nodes[0], nodes[1]] {
            assert!(!progress.is_next_record_missing_twice());
            progress.add_too_old_node(node);
        }
        let select = |progress: &mut SlotProgress, probes: &Probes, prefers_snapshot| {
            let fallback =
                progress.select_fallback(&topology, nodes.into_iter(), probes, prefers_snapshot);
            progress.discard_expired_position();
            (fallback, progress.read_lsn)
        };
        // A request can fail without an answer.
        for prefers_snapshot in [true, false] {
            let expected = (Fallback::Replica(nodes[2]), Some(4));
            assert_eq!(select(&mut progress, &probes, prefers_snapshot), expected);
        }
        let two_probes = Probes(probes.0[..2].to_vec());
        assert_eq!(select(&mut progress, &two_probes, false), (Fallback::Archive, Some(4)));
        assert_eq!(select(&mut progress, &two_probes, false), (Fallback::None, Some(4)));
        assert_eq!(select(&mut { progress }, &two_probes, true), (Fallback::Archive, None));
        progress.add_too_old_node(nodes[2]);
        assert_eq!(select(&mut progress, &probes, false), (Fallback::Archive, None));
        assert!(progress == SlotProgress::default());
    }

    #[test]
    fn selection_avoids_stalled_and_lagging_replicas() {
        let (mut topology, mut probes) = (Topology::default(), Probes::default());
        for (id, is_down, last_lsn) in [(1, true, 9), (2, false, 3), (3, false, 9)] {
            topology
                .storage_nodes
                .insert(NodeId(id), StorageNode { is_down, ..Default::default() }.into());
            probes.0.push((NodeId(id), create_probe(last_lsn)));
        }
        let progress =
            SlotProgress { previous_nodes: [None, Some(NodeId(3))], ..SlotProgress::default() };
        let select = |min_lsn, stall| {
            { progress }.select_node(&topology, &probes, &[].into(), min_lsn, stall)
        };
        assert_eq!(select(3, Stall::None), Some(NodeId(2)));
        assert_eq!(select(9, Stall::None), Some(NodeId(3)));
        assert_eq!(select(9, Stall::Short), Some(NodeId(3)));
        assert_eq!(select(9, Stall::Long), Some(NodeId(1)));
        let slow_nodes = [NodeId(3)].into();
        let select = |stall| { progress }.select_node(&topology, &probes, &slow_nodes, 9, stall);
        assert_eq!([Stall::None, Stall::Short].map(select), [2, 3].map(|id| Some(NodeId(id))));

        let mut progress = SlotProgress::default();
        let nodes =
            [(); 4].map(|()| progress.select_node(&topology, &probes, &[].into(), 0, Stall::Long));
        assert_eq!(nodes, [1, 2, 3, 1].map(|id| Some(NodeId(id))));
        probes.0[0].1.commit_lsn = 8;
        let nodes =
            [(); 2].map(|()| progress.select_node(&topology, &probes, &[].into(), 9, Stall::Long));
        assert_eq!(nodes, [Some(NodeId(3)); 2]);
    }
}
