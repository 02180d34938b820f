//! The owner's side of read leases (I6).
//!
//! The slots of one claim share a lease, so a renewal costs time per range, not per slot. A
//! replica's grant counts for a claim only if it covers all of the claim's remaining slots.

mod storage_clocks;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub use self::storage_clocks::{ClockOffset, ControllerClocks, StorageClocks};
use crate::message::{LeaseGrant, LeaseRequest};
use crate::replica::ProtocolError;
use crate::writer::Claim;
use crate::{
    Epoch, LEASE_DRIFT_MARGIN, LEASE_DURATION, NodeId, REPLICA_COUNT, SlotRange, Time,
    find_quorum_value,
};

/// How long after sending a granted renewal the holder may serve.
pub const USABLE_LEASE_DURATION: Duration = LEASE_DURATION.saturating_sub(LEASE_DRIFT_MARGIN);
pub const MAX_CLOCK_SKEW_MS: i64 = 1000;
const MAX_PENDING_RENEWALS: usize = 1024;

/// Both clocks of a node, read together. The default precedes every real reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockReading {
    pub monotonic: Time,
    pub wall_clock_ms: u64,
}

impl ClockReading {
    /// The end of the lease whose renewal was sent at this reading.
    pub fn add_lease_duration(self) -> Self {
        Self {
            monotonic: self.monotonic + USABLE_LEASE_DURATION,
            wall_clock_ms: self.wall_clock_ms + USABLE_LEASE_DURATION.as_millis() as u64,
        }
    }

    /// The wall clock less the monotonic clock.
    pub fn offset_ms(self) -> i64 {
        self.wall_clock_ms as i64 - (self.monotonic.0 / 1_000_000) as i64
    }

    /// The time to use for expiry: this node's wall clock, unless it is far from that of the
    /// storage quorum, so that one wrong clock neither expires keys early nor sets wrong deadlines.
    pub fn resolve_wall_clock_ms(self, quorum_offset_ms: i64) -> u64 {
        match quorum_offset_ms - self.offset_ms() {
            skew_ms if skew_ms.abs() <= MAX_CLOCK_SKEW_MS => self.wall_clock_ms,
            skew_ms => self.wall_clock_ms.saturating_add_signed(skew_ms),
        }
    }

    /// The wall clock counts too, because a hypervisor pause can stop the monotonic clock.
    pub fn is_before(self, deadline: Self) -> bool {
        self.monotonic < deadline.monotonic && self.wall_clock_ms < deadline.wall_clock_ms
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LeaseId(u64);

#[derive(Clone, Debug)]
struct Lease {
    claim: Claim,
    /// The part of the claim that is neither released nor fenced.
    ranges: Vec<SlotRange>,
    /// Per replica, the send time of the last renewal that it granted.
    renewal_times: [Option<ClockReading>; REPLICA_COUNT],
}

#[derive(Clone, Debug, Default)]
struct Grantor {
    pending_renewals: VecDeque<(u64, ClockReading)>,
    last_grant_id: u64,
    max_boot_count: u64,
}

/// The result of a grant. The driver must stop serving `fenced_slots` before it publishes
/// `renewed_leases`, which no longer cover them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GrantOutcome {
    pub fenced_slots: Vec<(SlotRange, Epoch)>,
    /// For each lease, the send time of the last renewal that a quorum has granted.
    pub renewed_leases: Vec<(LeaseId, ClockReading)>,
    /// When the renewal that this grant answers was sent.
    pub send_time: Option<ClockReading>,
}

#[derive(Clone, Debug, Default)]
pub struct LeaseHolder {
    leases: BTreeMap<LeaseId, Lease>,
    grantors: BTreeMap<NodeId, Grantor>,
    /// Request IDs are never reused, so an old grant cannot answer a new renewal.
    last_id: u64,
}

impl LeaseHolder {
    pub fn add_claim(&mut self, claim: &Claim) -> LeaseId {
        self.last_id += 1;
        let renewal_times = [None; REPLICA_COUNT];
        let lease = Lease { claim: *claim, ranges: vec![claim.slots], renewal_times };
        self.leases.insert(LeaseId(self.last_id), lease);
        LeaseId(self.last_id)
    }

    /// Gives the learner its vote in the leases whose slots are all in `slots`.
    pub fn promote_learner(&mut self, slots: &[(SlotRange, Epoch)]) {
        for lease in self.leases.values_mut().filter(|lease| lease.is_covered_by(slots)) {
            lease.claim.learner = None;
        }
    }

    /// Stops renewing `slots`, which the driver no longer serves, and returns the requests that
    /// let the next owner skip the wait.
    pub fn release(&mut self, slots: &[(SlotRange, Epoch)]) -> Vec<(NodeId, LeaseRequest)> {
        let mut slots_by_node = BTreeMap::<NodeId, Vec<_>>::new();
        for (claim, range) in self.remove_slots(slots) {
            for node in claim.replicas {
                slots_by_node.entry(node).or_default().push((range, claim.epoch));
            }
        }
        self.last_id += 1;
        let request_id = self.last_id;
        let build_request = |(node, slots)| (node, LeaseRequest::Release { request_id, slots });
        slots_by_node.into_iter().map(build_request).collect()
    }

    /// `now` must be read before the request is sent.
    pub fn build_renewal(&mut self, node: NodeId, now: ClockReading) -> LeaseRequest {
        self.last_id += 1;
        let grantor = self.grantors.entry(node).or_default();
        if grantor.pending_renewals.len() == MAX_PENDING_RENEWALS {
            grantor.pending_renewals.pop_front();
        }
        grantor.pending_renewals.push_back((self.last_id, now));
        let leases = self.leases.values().filter(|lease| lease.claim.replicas.contains(&node));
        let slots = leases
            .flat_map(|lease| lease.ranges.iter().map(|&range| (range, lease.claim.epoch)))
            .collect();
        LeaseRequest::Renew {
            request_id: self.last_id,
            slots,
            last_grant_id: grantor.last_grant_id,
        }
    }

    /// Fails if a later boot of `node` is known. The driver must then ignore that process,
    /// whose grants say nothing about the later one's promises. A `boot_count` of 0 is unknown.
    pub fn record_boot_count(
        &mut self,
        node: NodeId,
        boot_count: u64,
    ) -> Result<(), ProtocolError> {
        let grantor = self.grantors.entry(node).or_default();
        grantor.max_boot_count = grantor.max_boot_count.max(boot_count);
        let is_current = [0, grantor.max_boot_count].contains(&boot_count);
        is_current.then_some(()).ok_or(ProtocolError::Superseded)
    }

    pub fn handle_grant(&mut self, node: NodeId, grant: &LeaseGrant) -> GrantOutcome {
        let removed = self.remove_slots(&grant.fenced_slots).into_iter();
        let fenced_slots = removed.map(|(claim, range)| (range, claim.epoch)).collect();
        let mut outcome = GrantOutcome { fenced_slots, ..GrantOutcome::default() };

        let grantor = self.grantors.entry(node).or_default();
        let pending = &mut grantor.pending_renewals;
        let Some(index) = pending.iter().position(|entry| entry.0 == grant.request_id) else {
            return outcome;
        };
        outcome.send_time = pending.drain(..=index).next_back().map(|entry| entry.1);
        grantor.last_grant_id = grant.request_id;
        for (&id, lease) in &mut self.leases {
            if let Some(index) = lease.claim.replicas.iter().position(|&replica| replica == node)
                && lease.claim.learner != Some(node)
                && lease.is_covered_by(&grant.slots)
            {
                lease.renewal_times[index] = outcome.send_time;
                let quorum_time = find_quorum_value(lease.renewal_times);
                outcome.renewed_leases.extend(quorum_time.map(|time| (id, time)));
            }
        }
        outcome
    }

    pub fn get_replicas(&self, id: LeaseId) -> Option<[NodeId; REPLICA_COUNT]> {
        Some(self.leases.get(&id)?.claim.replicas)
    }

    pub fn list_slots(&self, id: LeaseId) -> Vec<(SlotRange, Epoch)> {
        let Some(lease) = self.leases.get(&id) else { return Vec::new() };
        lease.ranges.iter().map(|&range| (range, lease.claim.epoch)).collect()
    }

    pub fn contains(&self, id: LeaseId) -> bool {
        self.leases.contains_key(&id)
    }

    fn remove_slots(&mut self, slots: &[(SlotRange, Epoch)]) -> Vec<(Claim, SlotRange)> {
        let mut removed = Vec::new();
        for &(range, epoch) in slots {
            for lease in self.leases.values_mut().filter(|lease| lease.claim.epoch == epoch) {
                let overlaps = lease.ranges.iter().filter_map(|held| held.intersect(range));
                removed.extend(overlaps.map(|overlap| (lease.claim, overlap)));
                lease.ranges = lease.ranges.iter().flat_map(|held| held.subtract(range)).collect();
            }
        }
        self.leases.retain(|_, lease| !lease.ranges.is_empty());
        removed
    }
}

impl Lease {
    fn is_covered_by(&self, slots: &[(SlotRange, Epoch)]) -> bool {
        self.ranges.iter().all(|held| {
            let mut next_slot = held.first;
            while next_slot <= held.last {
                let covers = |(range, epoch): &&(SlotRange, Epoch)| {
                    *epoch == self.claim.epoch && range.contains(next_slot)
                };
                let Some((range, _)) = slots.iter().find(covers) else { return false };
                next_slot = range.last + 1;
            }
            true
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
    const EPOCH: Epoch = Epoch(4);

    fn create_holder(learner: Option<NodeId>) -> (LeaseHolder, LeaseId) {
        let mut holder = LeaseHolder::default();
        let slots = SlotRange::new(0, 9);
        let id = holder.add_claim(&Claim {
            slots,
            epoch: EPOCH,
            replicas: NODES,
            learner,
            released_epoch: None,
        });
        (holder, id)
    }

    fn make_reading(milliseconds: u64) -> ClockReading {
        ClockReading { monotonic: Time(milliseconds * 1_000_000), wall_clock_ms: milliseconds }
    }

    fn request_grant(holder: &mut LeaseHolder, node: NodeId, milliseconds: u64) -> LeaseGrant {
        let request = holder.build_renewal(node, make_reading(milliseconds));
        let LeaseRequest::Renew { request_id, slots, .. } = request else { panic!() };
        LeaseGrant { request_id, slots, fenced_slots: Vec::new(), wall_clock_ms: 0, boot_count: 1 }
    }

    fn renew_lease(holder: &mut LeaseHolder, node: NodeId, milliseconds: u64) -> GrantOutcome {
        let grant = request_grant(holder, node, milliseconds);
        holder.handle_grant(node, &grant)
    }

    #[test]
    fn earlier_boot_of_a_grantor_is_refused() {
        let mut holder = LeaseHolder::default();
        let actual = [1, 2, 1, 0, 2].map(|count| holder.record_boot_count(NODES[0], count).is_ok());
        assert_eq!(actual, [true, true, false, true, true]);
    }

    #[test]
    fn delayed_grant_counts_from_its_own_send_time() {
        let (mut holder, id) = create_holder(None);
        let delayed = request_grant(&mut holder, NODES[0], 10);
        request_grant(&mut holder, NODES[0], 15_000);
        assert_eq!(renew_lease(&mut holder, NODES[1], 15_000).renewed_leases, []);
        assert_eq!(
            holder.handle_grant(NODES[0], &delayed).renewed_leases,
            [(id, make_reading(10))]
        );
    }

    #[test]
    fn learner_grant_and_partial_grant_do_not_count() {
        let (mut holder, _) = create_holder(Some(NODES[2]));
        renew_lease(&mut holder, NODES[0], 10);
        assert_eq!(renew_lease(&mut holder, NODES[2], 10).renewed_leases, []);
        let mut partial = request_grant(&mut holder, NODES[1], 10);
        partial.slots = vec![(SlotRange::new(0, 4), EPOCH), (SlotRange::new(6, 9), EPOCH)];
        assert_eq!(holder.handle_grant(NODES[1], &partial).renewed_leases, []);
    }

    #[test]
    fn fenced_and_released_slots_are_not_renewed() {
        let (mut holder, _) = create_holder(None);
        let mut grant = request_grant(&mut holder, NODES[0], 10);
        grant.fenced_slots = vec![(SlotRange::new(3, 4), EPOCH)];
        assert_eq!(holder.handle_grant(NODES[0], &grant).fenced_slots, grant.fenced_slots);
        assert_eq!(holder.release(&[(SlotRange::new(8, 20), EPOCH)]).len(), 3);
        let expected = [(SlotRange::new(0, 2), EPOCH), (SlotRange::new(5, 7), EPOCH)];
        assert_eq!(request_grant(&mut holder, NODES[1], 20).slots, expected);
    }

    #[test]
    fn wall_clock_jump_ends_lease() {
        let deadline = make_reading(1000).add_lease_duration();
        assert!(make_reading(1236).is_before(deadline));
        assert!(!make_reading(1237).is_before(deadline));
        assert!(!ClockReading { wall_clock_ms: 16_000, ..make_reading(1001) }.is_before(deadline));
    }
}
