//! Finds where the acknowledged records of each slot end.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tercet_archive::Position;
use tercet_cluster::Topology;
use tercet_loader::Retry;
use tercet_log::message::{LogProbe, ReadItem, ReadOperation, Trust};
use tercet_log::{LogPosition, Lsn, NodeId, QUORUM_SIZE, Slot, SlotRange};
use tokio::time::timeout;

use crate::Source;

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// The answers of one slot's replicas.
#[derive(Default)]
pub(crate) struct Probes(pub Vec<(NodeId, LogProbe)>);

impl Probes {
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
            let answers = self.probe_slots(&self.controller.get_topology(), &slots, false).await;
            match answers.into_iter().map(select_end).collect() {
                Ok(positions) => return Ok(positions),
                Err(error) => retry.wait_after(error).await?,
            }
        }
    }

    /// Asks the replicas where their logs end, until each slot has a quorum of answers. A node that
    /// is down may answer from memory although its disk is stalled, so then the others are awaited.
    /// With `awaits_all`, every node that is up is awaited.
    pub(crate) async fn probe_slots(
        &self,
        topology: &Topology,
        slots: &[Slot],
        awaits_all: bool,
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
        let probe = async |(node, slots)| {
            (node, timeout(PROBE_TIMEOUT, self.probe_node(topology, node, slots)).await)
        };
        let mut requests: FuturesUnordered<_> = slots_by_node.into_iter().map(probe).collect();
        let mut answers: BTreeMap<_, _> =
            slots.iter().map(|&slot| (slot, Probes::default())).collect();
        while let Some((node, result)) = requests.next().await {
            awaited_nodes.remove(&node);
            match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(probes) => {
                    for probe in probes {
                        if let Some(all) = answers.get_mut(&probe.slot) {
                            all.0.push((node, probe));
                        }
                    }
                }
                Err(error) => tracing::debug!(%node, "cannot probe a storage node: {error:#}"),
            }
            let is_sufficient = |probes: &Probes| {
                let up_count = probes.0.iter().filter(|(node, _)| is_up(node)).count();
                probes.find_log_end().is_some()
                    && ((up_count >= QUORUM_SIZE && !awaits_all) || awaited_nodes.is_empty())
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
    ) -> Result<Vec<LogProbe>> {
        let mut stream =
            self.start_read(topology, node, ReadOperation::ProbeLogs { slots }).await?;
        let mut probes = Vec::new();
        while let Some(item) = stream.receive_item().await? {
            if let ReadItem::Probe(probe) = item {
                probes.push(*probe);
            }
        }
        Ok(probes)
    }
}
