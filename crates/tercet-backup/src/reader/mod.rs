//! Reads slots from the storage nodes: a snapshot of each, and then its committed records.

mod clock;
mod copier;
mod cut;
mod probe;
mod source;
mod tail;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
pub use clock::{MAX_DIFFERENCE_MS, estimate_time_ms};
use copier::Copier;
pub use cut::Cut;
use probe::Probes;
pub use source::Source;
use tail::Tail;
use tercet_cluster::Topology;
use tercet_log::{Epoch, LogPosition, Lsn, NodeId, Slot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::format::{Item, get_slot_group};

/// After this time without progress, a round stops waiting for a lagging replica or for an owner.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq)]
struct SlotProgress {
    /// The LSN that the items so far reach, or `None` if the slot needs a snapshot.
    read_lsn: Option<Lsn>,
    /// Of the record at `read_lsn`, if known.
    read_epoch: Option<Epoch>,
    /// The record at `read_lsn` is to be read again, to compare its epoch.
    needs_verification: bool,
    /// An upper bound of the LSNs acknowledged before the round started.
    target_lsn: Option<Lsn>,
    /// The replicas that do not have the next record.
    too_old_nodes: [Option<NodeId>; 2],
    /// The remaining replica has been asked for it too.
    has_asked_third_node: bool,
    /// The replicas of the last two requests, the latest last.
    previous_nodes: [Option<NodeId>; 2],
    min_snapshot_lsn: Lsn,
    /// [`Round::tail_items`] has the records after `read_lsn`.
    has_tail: bool,
    /// The [`Cut`] excludes the next record.
    is_cut: bool,
}

impl SlotProgress {
    /// Once true, it stays so for the round.
    fn is_complete(&self) -> bool {
        self.has_tail
            || self.is_cut
            || (self.target_lsn.is_some() && self.read_lsn >= self.target_lsn)
    }

    /// Whether the log that ends at `end` lacks the last record that was read. That takes a loss of
    /// committed records, after which their LSNs are reused.
    fn has_diverged(&self, probes: &Probes, end: LogPosition) -> bool {
        let (Some(lsn), Some(epoch)) = (self.read_lsn, self.read_epoch) else { return false };
        end.lsn < lsn || self.find_logged_epoch(probes, end).is_some_and(|logged| logged != epoch)
    }

    /// The epoch at `read_lsn` of the log that ends at `end`, unless its history has been pruned.
    fn find_logged_epoch(&self, probes: &Probes, end: LogPosition) -> Option<Epoch> {
        let mut logs = probes.0.iter().filter(|(_, probe)| probe.get_last_position() == end);
        logs.find_map(|(_, probe)| probe.history.find_epoch(self.read_lsn?))
    }

    /// The third replica may still have it, since new replicas start from snapshots.
    fn is_next_record_missing_twice(&self) -> bool {
        self.too_old_nodes[1].is_some() && !self.is_complete()
    }

    /// Returns the third replica once. After that, or without one, the slot needs a snapshot.
    fn select_third_node(&mut self, topology: &Topology, probes: &Probes) -> Option<NodeId> {
        if !self.is_next_record_missing_twice() {
            return None;
        }
        let node = probes.iter_readable().map(|&(node, _)| node).find(|node| {
            !self.too_old_nodes.contains(&Some(*node)) && !topology.storage_nodes[node].is_down
        });
        if node.is_some() && !std::mem::replace(&mut self.has_asked_third_node, true) {
            return node;
        }
        self.read_lsn = None;
        self.clear_too_old_nodes();
        None
    }

    fn clear_too_old_nodes(&mut self) {
        (self.too_old_nodes, self.has_asked_third_node) = Default::default();
    }

    /// Selects the replica from which to read up to `min_lsn`. Equally good ones take turns.
    fn select_node(
        &mut self,
        topology: &Topology,
        probes: &Probes,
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
enum Stall {
    None,
    /// At least [`STALL_TIMEOUT`].
    Short,
    /// At least half of [`Source::retry_timeout`] too.
    Long,
}

type Slots = BTreeMap<Slot, SlotProgress>;

/// The LSN up to which each slot has been read, or `None` if it needs a snapshot.
pub type Positions = BTreeMap<Slot, Option<Lsn>>;

/// The epoch of the record at each slot's position, where it is known.
pub type Epochs = BTreeMap<Slot, Epoch>;

/// Takes the items of one request to one storage node. Each slot's items are in order, across sinks.
pub trait ItemSink: Send + 'static {
    type Output: Send;

    /// Precedes each item, with the epoch of the record at its LSN if that is known.
    fn set_epoch(&mut self, _epoch: Option<Epoch>) {}

    fn add_item(&mut self, item: Item) -> impl Future<Output = Result<()>> + Send;

    fn finish(self) -> impl Future<Output = Result<Self::Output>> + Send;
}

/// The records after a slot's position cannot be read, so it needs a snapshot.
#[derive(Debug)]
pub struct LogGap {
    pub slot: Slot,
}

impl std::fmt::Display for LogGap {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "the next log records of slot {} have expired or were lost", self.slot)
    }
}

/// The result of [`Source::read_slots`].
pub struct Round<T> {
    pub positions: Positions,
    pub epochs: Epochs,
    /// Of the sinks, in the order in which they finished.
    pub outputs: Vec<T>,
    pub has_snapshots: bool,
    /// Upper bounds of the LSNs that were acknowledged before the round.
    pub end_lsns: BTreeMap<Slot, Lsn>,
    /// Records after `positions` that are not known to be committed, and that no sink has received.
    /// They complete this round, but later rounds may read other records with the same LSNs.
    pub tail_items: Vec<Item>,
}

impl Source {
    /// Advances each slot past the writes that were acknowledged before this call.
    pub async fn read_slots<S: ItemSink>(
        &self,
        positions: &Positions,
        create_sink: impl Fn() -> S,
    ) -> Result<Round<S::Output>> {
        self.read_checked_slots(positions, &Epochs::new(), create_sink).await
    }

    /// Like [`Self::read_slots`], but takes a snapshot of a slot whose log no longer has the record
    /// that `positions` and `epochs` identify.
    pub async fn read_checked_slots<S: ItemSink>(
        &self,
        positions: &Positions,
        epochs: &Epochs,
        create_sink: impl Fn() -> S,
    ) -> Result<Round<S::Output>> {
        let mut round = Round {
            positions: Positions::new(),
            epochs: Epochs::new(),
            outputs: Vec::new(),
            has_snapshots: false,
            end_lsns: BTreeMap::new(),
            tail_items: Vec::new(),
        };
        let start_slot = |(&slot, &read_lsn)| {
            let read_epoch = epochs.get(&slot).copied();
            let needs_verification = self.verifies_positions && read_epoch.is_some();
            (
                slot,
                SlotProgress {
                    read_lsn,
                    read_epoch,
                    needs_verification,
                    ..SlotProgress::default()
                },
            )
        };
        let mut slots: Slots = positions.iter().map(start_slot).collect();
        let (mut previous_count, mut progress_time) = (usize::MAX, Instant::now());
        loop {
            let mut pending: Vec<Slot> = slots
                .iter()
                .filter(|(_, progress)| !progress.is_complete())
                .map(|(&slot, _)| slot)
                .collect();
            let Some(first_slot) = pending.first() else { break };
            let pending_count = pending.len();
            if pending_count < std::mem::replace(&mut previous_count, pending_count) {
                progress_time = Instant::now();
            } else {
                let timeout = self.retry_timeout;
                let cause = match slots[first_slot].target_lsn {
                    None => "too few of its replicas answer and are verified",
                    Some(_) => "no replica serves its last records, or no compute node owns it",
                };
                ensure!(
                    progress_time.elapsed() < timeout,
                    "{pending_count} slots, such as slot {first_slot}, could not be read from a quorum of storage nodes within {timeout:?}: {cause}"
                );
                sleep(progress_time.elapsed().clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
            }
            let stall = match progress_time.elapsed() {
                duration if duration < STALL_TIMEOUT => Stall::None,
                duration if duration < self.retry_timeout / 2 => Stall::Short,
                _ => Stall::Long,
            };
            let needs_snapshots = slots.values().any(|progress| progress.read_lsn.is_none());
            if self.log_read_interval.is_some() && needs_snapshots {
                let open_slots = slots.iter().filter(|(_, progress)| !progress.has_tail);
                pending = open_slots.map(|(&slot, _)| slot).collect();
            }
            self.run_attempt(stall, &pending, &mut slots, &create_sink, &mut round).await?;
        }
        round.epochs.extend(slots.iter().filter_map(|(&slot, at)| Some((slot, at.read_epoch?))));
        round.end_lsns.extend(slots.iter().filter_map(|(&slot, at)| Some((slot, at.target_lsn?))));
        round.positions.extend(slots.into_iter().map(|(slot, progress)| (slot, progress.read_lsn)));
        Ok(round)
    }

    /// Reads each pending slot from one replica, with one request per storage node and kind.
    async fn run_attempt<S: ItemSink>(
        &self,
        stall: Stall,
        pending: &[Slot],
        slots: &mut Slots,
        create_sink: impl Fn() -> S,
        round: &mut Round<S::Output>,
    ) -> Result<()> {
        let topology = self.controller.get_topology();
        ensure!(
            topology.cluster_id == self.cluster_id,
            "the cluster ID changed to {}",
            topology.cluster_id
        );
        let mut requests: BTreeMap<(NodeId, bool), Slots> = BTreeMap::new();
        let mut tails_by_node: BTreeMap<NodeId, BTreeMap<Slot, Tail>> = BTreeMap::new();
        let awaits_all = slots.values().any(SlotProgress::is_next_record_missing_twice);
        for (slot, probes) in self.probe_slots(&topology, pending, awaits_all).await {
            let (Some(progress), Some(end)) = (slots.get_mut(&slot), probes.find_log_end()) else {
                continue;
            };
            if progress.has_diverged(&probes, end) {
                *progress = SlotProgress::default();
            }
            progress.needs_verification &= progress.find_logged_epoch(&probes, end).is_none();
            let was_complete = progress.is_complete();
            // A later probe lowers the bound if the records that determined it were uncommitted
            // and have been truncated.
            let mut min_lsn = progress.target_lsn.map_or(end.lsn, |lsn| lsn.min(end.lsn));
            progress.target_lsn = Some(min_lsn);
            if progress.is_complete() && (!was_complete || progress.read_lsn >= Some(end.lsn)) {
                continue;
            }
            if self.reads_tails && stall >= Stall::Short && !was_complete {
                let commit_lsns = probes.iter_readable().map(|(_, probe)| probe.commit_lsn);
                min_lsn = min_lsn.min(commit_lsns.max().unwrap_or(0));
                if let Some(read_lsn) = progress.read_lsn.filter(|&lsn| lsn >= min_lsn) {
                    let mut holders = probes;
                    holders.0.retain(|(_, probe)| probe.get_last_position() == end);
                    let selected_node = progress.select_node(&topology, &holders, 0, stall);
                    let mut holders = holders.0.into_iter();
                    if let Some((node, probe)) =
                        holders.find(|(node, _)| Some(*node) == selected_node)
                    {
                        let tail = Tail { probe, read_lsn, items: Vec::new() };
                        tails_by_node.entry(node).or_default().insert(slot, tail);
                    }
                    continue;
                }
            }
            let node = progress.select_third_node(&topology, &probes);
            if let Some(node) =
                node.or_else(|| progress.select_node(&topology, &probes, min_lsn, stall))
            {
                progress.min_snapshot_lsn = min_lsn;
                let request = requests.entry((node, progress.read_lsn.is_none())).or_default();
                request.insert(slot, *progress);
            }
        }

        if let Some((_, slots)) = requests.iter().find(|((_, is_snapshot), _)| *is_snapshot) {
            let slot = slots.keys().next().copied().unwrap_or(0);
            ensure!(self.takes_snapshots, LogGap { slot });
            round.has_snapshots = true;
        }
        let cut = self.cut.clone().filter(|_| !round.has_snapshots);
        let mut tasks = JoinSet::new();
        for ((node, is_snapshot), slots) in requests {
            tasks.spawn(Copier::new(node, slots, cut.clone()).copy_slots(
                self.clone(),
                topology.clone(),
                is_snapshot,
                create_sink(),
            ));
        }
        for (node, tails) in tails_by_node {
            match self.read_tails(&topology, node, tails).await {
                Ok(tails) => tails.into_iter().for_each(|(slot, tail)| {
                    slots.entry(slot).or_default().has_tail = true;
                    let is_included =
                        |item: &Item| cut.as_ref().is_none_or(|cut| !cut.excludes(item));
                    round.tail_items.extend(tail.items.into_iter().take_while(is_included));
                }),
                Err(error) => tracing::warn!(%node, "cannot read from a storage node: {error:#}"),
            }
        }
        while let Some(result) = tasks.join_next().await {
            let (progress, output) = result??;
            slots.extend(progress);
            round.outputs.push(output);
        }
        Ok(())
    }
}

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
    fn third_replica_is_asked_once_before_a_snapshot() {
        for (is_down, expected_nodes) in [(false, &[NodeId(3)][..]), (true, &[])] {
            let (mut topology, mut probes) = (Topology::default(), Probes::default());
            for id in [1, 2, 3].map(NodeId) {
                let node =
                    StorageNode { is_down: is_down && id == NodeId(3), ..Default::default() };
                topology.storage_nodes.insert(id, node.into());
                probes.0.push((id, create_probe(9)));
            }
            let too_old_nodes = [Some(NodeId(1)), Some(NodeId(2))];
            let mut progress =
                SlotProgress { read_lsn: Some(4), too_old_nodes, ..SlotProgress::default() };
            let nodes = std::iter::from_fn(|| progress.select_third_node(&topology, &probes));
            assert_eq!(Vec::from_iter(nodes.take(2)), expected_nodes);
            assert!(progress == SlotProgress::default());
        }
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
        let select = |min_lsn, stall| { progress }.select_node(&topology, &probes, min_lsn, stall);
        assert_eq!(select(3, Stall::None), Some(NodeId(2)));
        assert_eq!(select(9, Stall::None), Some(NodeId(3)));
        assert_eq!(select(9, Stall::Short), Some(NodeId(3)));
        assert_eq!(select(9, Stall::Long), Some(NodeId(1)));

        let mut progress = SlotProgress::default();
        let nodes = [(); 4].map(|()| progress.select_node(&topology, &probes, 0, Stall::Long));
        assert_eq!(nodes, [1, 2, 3, 1].map(|id| Some(NodeId(id))));
        probes.0[0].1.commit_lsn = 8;
        let nodes = [(); 2].map(|()| progress.select_node(&topology, &probes, 9, Stall::Long));
        assert_eq!(nodes, [Some(NodeId(3)); 2]);
    }
}
