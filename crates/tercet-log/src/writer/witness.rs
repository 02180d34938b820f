//! The owner's side of [`crate::replica`]'s witnesses: lagging replicas that acknowledge records
//! behind their gap, each together with a partner that has the whole log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::links::Links;
use super::outbox::Entry;
use super::slot::{Phase, SlotWriter};
use super::{TICK_INTERVAL, Writer};
use crate::message::{SlotProgress, WitnessRequest};
use crate::{Epoch, Lsn, NodeId, Slot, Time};

/// How often the slots beside a waiting one are searched for lagging replicas, and witnesses for
/// those that are no longer needed.
const REPLICA_SET_SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// A replica that takes longer to process its messages may be the reason for a witness.
const MAX_DELIVERY_DELAY: Duration = TICK_INTERVAL.saturating_mul(3);

/// The last acknowledgement of a witness.
#[derive(Clone, Copy, Debug)]
pub(super) struct Witnessed {
    pub node: NodeId,
    pub partner: NodeId,
    pub lsn: Lsn,
}

#[derive(Clone, Debug, Default)]
pub(super) struct WitnessSchedule {
    /// Slots whose `EpochStart` may be uncommitted, with the time at which it was sent.
    pub starting_slots: Vec<(Slot, Epoch, Time)>,
    next_request_time: Time,
    next_scan_time: Time,
    /// The replicas that may have an obligation, and have not been released since.
    obligated_replicas: BTreeMap<(Slot, NodeId), Epoch>,
    next_release_time: Time,
}

impl SlotWriter {
    fn get_durable_lsn(&self, node: NodeId) -> Lsn {
        let replica = self.replicas.iter().find(|replica| replica.node == node);
        replica.filter(|replica| replica.is_voter).map_or(0, |replica| replica.durable_lsn)
    }

    pub fn get_witnessed_lsn(&self, node: NodeId) -> Lsn {
        let witnessed = self.witnesses.iter().find(|witnessed| witnessed.node == node);
        witnessed.map_or(0, |witnessed| witnessed.lsn)
    }

    /// The last record that a witness and its partner have both acknowledged.
    #[inline]
    pub fn find_witnessed_commit_lsn(&self) -> Lsn {
        let get_lsn =
            |witnessed: &Witnessed| witnessed.lsn.min(self.get_durable_lsn(witnessed.partner));
        self.witnesses.iter().map(get_lsn).max().unwrap_or(0)
    }

    fn handle_witnessed(&mut self, witnessed: Witnessed, links: &mut Links) {
        if witnessed.lsn > self.adopted.lsn && self.phase != Phase::Fencing {
            self.witnesses.retain(|other| other.node != witnessed.node);
            self.witnesses.push(witnessed);
            self.record_catch_up(witnessed.node, witnessed.lsn);
            self.advance_commit_lsn(links);
        }
    }

    /// The last record that both peers of `node` have acknowledged, if they need no witness.
    fn find_released_lsn(&self, node: NodeId, responsive_nodes: &BTreeSet<NodeId>) -> Option<Lsn> {
        let peers = self.replicas.iter().filter(|replica| replica.node != node);
        let get_lsn = |peer| responsive_nodes.get(&peer).map_or(0, |_| self.get_durable_lsn(peer));
        let lsn = peers.map(|peer| get_lsn(peer.node)).min()?;
        (lsn > 0 && !self.is_isolated).then_some(lsn)
    }

    /// The replica that has the first uncommitted record.
    fn find_partner(&self) -> Option<NodeId> {
        Some(self.replicas.iter().find(|replica| replica.durable_lsn > self.commit_lsn)?.node)
    }

    /// Asks the replicas that have not acknowledged `lsn`, either alone or with `partner`.
    fn request_witnesses(&self, partner: NodeId, lsn: Lsn, links: &mut Links) {
        // A replica change relies on two retained members that have every committed record.
        if self.replicas.iter().any(|replica| !replica.is_voter)
            || self.get_durable_lsn(partner) < lsn
        {
            return;
        }
        let commit_lsn = self.commit_lsn.max(self.adopted_commit_lsn);
        let request = WitnessRequest { slot: self.slot, epoch: self.epoch, partner, commit_lsn };
        for replica in
            self.replicas.iter().filter(|replica| replica.is_attached && replica.durable_lsn < lsn)
        {
            let is_current = |witnessed: &Witnessed| {
                (witnessed.node, witnessed.partner) == (replica.node, partner)
                    && witnessed.lsn >= lsn
            };
            if !self.witnesses.iter().any(is_current) {
                links.enqueue(replica.node, Entry::Witness(request));
            }
        }
    }
}

impl Writer {
    pub(super) fn handle_witnessed(
        &mut self,
        node: NodeId,
        slots: Vec<(SlotProgress, NodeId)>,
        now: Time,
    ) {
        for (progress @ SlotProgress { slot, epoch, lsn }, partner) in slots {
            let Some(writer) = self.slots.find(slot, epoch) else { continue };
            if lsn > writer.last_lsn || partner == node {
                return self.handle_protocol_error(node, &progress);
            }
            self.update_commit_lsn(slot, now, |writer, links| {
                writer.handle_witnessed(Witnessed { node, partner, lsn }, links);
            });
            self.witness_schedule.obligated_replicas.insert((slot, node), epoch);
        }
    }

    pub(super) fn handle_obligated(&mut self, node: NodeId, slots: Vec<(Slot, Epoch)>) {
        for (slot, epoch) in slots {
            if self.slots.find(slot, epoch).is_some() {
                self.witness_schedule.obligated_replicas.insert((slot, node), epoch);
            }
        }
    }

    /// The nodes that have acknowledged records which only their witness logs hold.
    pub(super) fn list_witness_nodes(&self) -> BTreeSet<NodeId> {
        let find_witness = |(&(slot, node), _): (&(Slot, NodeId), &Epoch)| {
            let writer = self.slots.get(slot)?;
            (writer.get_witnessed_lsn(node) > writer.get_durable_lsn(node)).then_some(node)
        };
        self.witness_schedule.obligated_replicas.iter().filter_map(find_witness).collect()
    }

    /// Releases the witnesses whose peers form a quorum again. Until then, the loss of a witness's
    /// partner would make claims wait for its whole catch-up.
    pub(super) fn release_witnesses(&mut self, now: Time) {
        let schedule = &mut self.witness_schedule;
        if schedule.obligated_replicas.is_empty() || now < schedule.next_release_time {
            return;
        }
        schedule.next_release_time = now + REPLICA_SET_SCAN_INTERVAL;
        let is_responsive = |&node: &NodeId| {
            let outbox = self.links.get_outbox(node);
            outbox.is_some_and(|outbox| now <= outbox.delivery.delivered_time + MAX_DELIVERY_DELAY)
        };
        let responsive_nodes = self.links.by_node.keys().copied().filter(is_responsive).collect();
        schedule.obligated_replicas.retain(|&(slot, node), &mut epoch| {
            // A replica reports its obligation again when it is attached.
            let Some(writer) = self.slots.find(slot, epoch) else { return false };
            if !writer.find_replica(node).is_some_and(|replica| replica.is_attached) {
                return false;
            }
            let Some(lsn) = writer.find_released_lsn(node, &responsive_nodes) else { return true };
            writer.witnesses.retain(|witnessed| witnessed.node != node);
            self.links.enqueue(node, Entry::ReleaseWitness(SlotProgress { slot, epoch, lsn }));
            false
        });
    }

    /// Asks for witnesses where a commit has waited for a tick. A witness makes claims depend on its
    /// partner, so there are none while two replicas acknowledge by themselves.
    pub(super) fn request_witnesses(&mut self, now: Time) {
        let schedule = &mut self.witness_schedule;
        // Claims cause additional ticks.
        if now < schedule.next_request_time {
            return;
        }
        schedule.next_request_time = now + TICK_INTERVAL / 2;
        schedule.starting_slots.retain(|&(slot, epoch, _)| {
            self.slots.find(slot, epoch).is_some_and(|writer| writer.commit_lsn == 0)
        });
        let starting_slots = schedule.starting_slots.iter().map(|&(slot, _, time)| (slot, time));
        let isolated_slots =
            self.isolated_slots.iter().map(|(&slot, isolated)| (slot, isolated.progress_time));
        let mut partners = BTreeSet::new();
        for (slot, time) in starting_slots.chain(isolated_slots) {
            let writer = self.slots.get(slot).expect("a waiting slot exists");
            if now >= time + TICK_INTERVAL
                && let Some(partner) = writer.find_partner()
            {
                writer.request_witnesses(partner, writer.commit_lsn + 1, &mut self.links);
                partners.insert((writer.replica_set_index, partner));
            }
        }
        if partners.is_empty() || now < schedule.next_scan_time {
            return;
        }
        schedule.next_scan_time = now + REPLICA_SET_SCAN_INTERVAL;
        // Otherwise each slot's next write would have to wait for its own request.
        for writer in self.slots.0.iter().flatten().filter(|writer| writer.commit_lsn > 0) {
            let index = writer.replica_set_index;
            if let Some(&(_, partner)) =
                partners.range((index, NodeId(0))..(index + 1, NodeId(0))).next()
            {
                writer.request_witnesses(partner, writer.commit_lsn, &mut self.links);
            }
        }
    }
}
