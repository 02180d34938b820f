//! Finds where the acknowledged records of each slot end.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tercet_archive::Position;
use tercet_cluster::Topology;
use tercet_loader::Retry;
use tercet_log::message::{LogProbe, ReadItem, ReadOperation, Trust};
use tercet_log::{Epoch, LogPosition, Lsn, NodeId, QUORUM_SIZE, Slot, SlotRange};
use tokio::time::timeout;

use crate::Source;
use crate::source::ItemStream;

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(crate) enum ProbeMode<'a> {
    Quorum,
    /// Every node that is up is awaited.
    All,
    /// Each node that answers pauses its writes, and its stream is added here.
    Pausing(&'a Mutex<Vec<ItemStream>>),
}

/// The answers of one slot's replicas.
#[derive(Default)]
pub(crate) struct Probes(pub Vec<(NodeId, LogProbe)>);

impl Probes {
    /// An epoch above `assigned_epoch`, which the topology has, may have replaced a replica. That one
    /// would form a false quorum with a lagging one, so then only the logs of the last epoch count.
    fn add_probe(&mut self, node: NodeId, probe: LogProbe, assigned_epoch: Epoch) {
        let get_epoch = |probe: &LogProbe| {
            probe.witnessed_position.unwrap_or_default().epoch.max(probe.history.last_epoch())
        };
        self.0.push((node, probe));
        let last_epoch = self.0.iter().map(|(_, probe)| get_epoch(probe)).max();
        if last_epoch > Some(assigned_epoch) {
            self.0.retain(|(_, probe)| Some(get_epoch(probe)) == last_epoch);
        }
    }

    pub fn find_log_end(&self) -> Option<LogPosition> {
        LogProbe::find_log_end(self.0.iter().map(|(_, probe)| probe))
    }

    fn find_committed_position(&self) -> Option<Position> {
        self.find_log_end()?;
        let (_, probe) = self.iter_readable().max_by_key(|(_, probe)| probe.commit_lsn)?;
        Some(Position { lsn: probe.commit_lsn, epoch: probe.history.find_epoch(probe.commit_lsn) })
    }

    /// The last LSN that a replica knows to be committed.
    pub fn find_commit_lsn(&self) -> Lsn {
        self.iter_readable().map(|(_, probe)| probe.commit_lsn).max().unwrap_or(0)
    }

    /// A stale replica refuses reads.
    pub fn iter_readable(&self) -> impl Iterator<Item = &(NodeId, LogProbe)> {
        self.0.iter().filter(|(_, probe)| probe.trust != Trust::Stale)
    }
}

impl Source {
    /// Returns a position for each slot that no acknowledged write exceeds.
    pub async fn read_last_positions(&self) -> Result<BTreeMap<Slot, LogPosition>> {
        self.find_in_probes(Probes::find_log_end).await
    }

    /// Returns positions from which a reader gets every write that starts after this call.
    pub async fn read_committed_positions(&self) -> Result<BTreeMap<Slot, Position>> {
        self.find_in_probes(Probes::find_committed_position).await
    }

    /// Probes all slots until `find` has a result for each.
    async fn find_in_probes<T>(
        &self,
        find: impl Fn(&Probes) -> Option<T>,
    ) -> Result<BTreeMap<Slot, T>> {
        let (slots, mut retry) = (Vec::from_iter(SlotRange::ALL.iter()), Retry::default());
        let select_end = |(slot, probes): (Slot, Probes)| {
            let create_error = || io::Error::other(format!("slot {slot} has no quorum"));
            anyhow::Ok((slot, find(&probes).ok_or_else(create_error)?))
        };
        loop {
            let answers =
                self.probe_slots(&self.controller.get_topology(), &slots, ProbeMode::Quorum).await;
            match answers.into_iter().map(select_end).collect() {
                Ok(positions) => return Ok(positions),
                Err(error) => retry.wait_after(error).await?,
            }
        }
    }

    /// Asks the replicas where their logs end, until each slot has a quorum of answers. A node that
    /// is down may answer from memory although its disk is stalled, so then the others are awaited.
    /// So they are if only slow nodes have answered.
    pub(crate) async fn probe_slots(
        &self,
        topology: &Topology,
        slots: &[Slot],
        mode: ProbeMode<'_>,
    ) -> BTreeMap<Slot, Probes> {
        let mut slots_by_node: BTreeMap<NodeId, Vec<Slot>> = BTreeMap::new();
        for &slot in slots {
            for node in
                topology.slots.get(slot).into_iter().flat_map(|placement| placement.iter_voters())
            {
                slots_by_node.entry(node).or_default().push(slot);
            }
        }
        let is_up = |node: &NodeId| !topology.storage_nodes[node].is_down;
        let mut awaited_nodes: BTreeSet<_> = slots_by_node.keys().copied().filter(is_up).collect();
        let awaits_all = matches!(mode, ProbeMode::All);
        let slow_nodes = self.slow_nodes.list_nodes();
        let probe = async |(node, slots)| {
            (node, timeout(PROBE_TIMEOUT, self.probe_node(topology, node, slots, mode)).await)
        };
        let mut requests: FuturesUnordered<_> = slots_by_node.into_iter().map(probe).collect();
        let mut answers: BTreeMap<_, _> =
            slots.iter().map(|&slot| (slot, Probes::default())).collect();
        while let Some((node, result)) = requests.next().await {
            awaited_nodes.remove(&node);
            match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(probes) => {
                    for probe in probes {
                        if let Some(all) = answers.get_mut(&probe.slot)
                            && let Some(placement) = topology.slots.get(probe.slot)
                        {
                            all.add_probe(node, probe, placement.assigned_owner.epoch);
                        }
                    }
                }
                Err(error) => tracing::debug!(%node, "cannot probe a storage node: {error:#}"),
            }
            let is_sufficient = |probes: &Probes| {
                let up_count = probes.0.iter().filter(|(node, _)| is_up(node)).count();
                let has_fast_node = probes.0.iter().any(|(node, _)| !slow_nodes.contains(node));
                probes.find_log_end().is_some()
                    && ((up_count >= QUORUM_SIZE && has_fast_node && !awaits_all)
                        || awaited_nodes.is_empty())
            };
            if answers.values().all(is_sufficient) {
                break;
            }
        }
        answers
    }

    async fn probe_node(
        &self,
        topology: &Topology,
        node: NodeId,
        slots: Vec<Slot>,
        mode: ProbeMode<'_>,
    ) -> Result<Vec<LogProbe>> {
        let operation = match mode {
            ProbeMode::Pausing(_) => ReadOperation::PauseAndProbeLogs { slots },
            _ => ReadOperation::ProbeLogs { slots },
        };
        let mut stream = self.start_read(topology, node, operation).await?;
        let mut probes = Vec::new();
        while let Some(item) = stream.receive_item().await? {
            if let ReadItem::Probe(probe) = item {
                probes.push(*probe);
            }
        }
        if let ProbeMode::Pausing(streams) = mode {
            streams.lock().push(stream);
        }
        Ok(probes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_that_an_unknown_epoch_may_have_removed_is_no_part_of_a_quorum() {
        let find_end_lsn = |assigned_epoch, ends: &[(u32, Lsn)]| {
            let mut probes = Probes::default();
            for (id, &(epoch, last_lsn)) in (1..).zip(ends) {
                let mut probe = LogProbe {
                    slot: 0,
                    trust: Trust::Verified,
                    history: Default::default(),
                    last_lsn,
                    commit_lsn: last_lsn,
                    witnessed_position: None,
                };
                probe.history.push(LogPosition { epoch: Epoch(epoch), lsn: 1 });
                probes.add_probe(NodeId(id), probe, Epoch(assigned_epoch));
            }
            probes.find_log_end().map(|end| end.lsn)
        };
        let (removed, lagging, current) = ((1, 4), (2, 5), (2, 9));
        assert_eq!(find_end_lsn(1, &[removed, lagging]), None);
        assert_eq!(find_end_lsn(1, &[lagging, removed]), None);
        assert_eq!(find_end_lsn(1, &[lagging, removed, current]), Some(9));
        assert_eq!(find_end_lsn(2, &[(1, 4), current]), Some(9));
    }
}
