//! The owner's side of read leases (I6).
//!
//! The slots of one claim share a lease, so a renewal costs time per range, not per slot. A
//! replica's grant counts for a claim only if it covers all of the claim's remaining slots.
//!
//! A pause can stop the owner's clocks, so a lease alone does not show that a read is current. The
//! [`ReadMode`] says which grants *confirm* the reads that arrived before their renewals were sent.

mod clock_comparison;
mod confirmation;
mod grantor;
mod storage_clocks;
#[cfg(test)]
mod tests;
mod transfer;

use std::collections::BTreeMap;
use std::time::Duration;

pub use self::clock_comparison::CLOCK_TOLERANCE;
use self::clock_comparison::{ClockSample, ClockSamples, Comparison};
pub use self::confirmation::{CONFIRMATION_INTERVAL, ConfirmationRound, PROBE_INTERVAL};
pub use self::grantor::Channel;
use self::grantor::{ChannelState, Grantor};
pub use self::storage_clocks::{ClockOffset, ControllerClocks, StorageClocks};
pub use self::transfer::ProbeTimes;
use crate::message::{LeaseGrant, LeaseRequest};
use crate::replica::ProtocolError;
use crate::writer::Claim;
use crate::{
    Epoch, HostId, LEASE_DRIFT_MARGIN, LEASE_DURATION, NodeId, REPLICA_COUNT, SlotRange, Time,
    find_quorum_value,
};

/// How long after sending a granted renewal the holder may serve.
pub const USABLE_LEASE_DURATION: Duration = LEASE_DURATION.saturating_sub(LEASE_DRIFT_MARGIN);
pub const MAX_CLOCK_SKEW_MS: i64 = 1000;
/// Ends the wait of [`LeaseHolder::is_clock_reading_pending`]: a lease connection that fails must
/// not prevent appends.
pub const CLOCK_READING_TIMEOUT: Duration = LEASE_DURATION.saturating_mul(2);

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

/// What confirms a read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadMode {
    /// The lease alone.
    Lease,
    /// The grants of a quorum.
    #[default]
    Quorum,
    /// Those, or the grant of the replica in the owner's zone, if it runs on a host other than the
    /// owner's `host` and their clocks agree.
    Zone { host: HostId },
}

/// What the commands of a claim's slots check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeaseStatus {
    /// When the last renewal that a quorum granted was sent.
    pub renewal: ClockReading,
    /// The reads that arrived before this time are confirmed.
    pub confirmed_time: Time,
    /// Bounds the replicas' median wall clock. It is known from the first renewal on.
    pub clock_offset: Option<ClockOffset>,
}

impl LeaseStatus {
    /// Whether, by the owner's clocks, it was the only owner at `arrival` or later.
    #[inline]
    pub fn covers(&self, arrival: ClockReading) -> bool {
        arrival.monotonic < self.renewal.monotonic
            || (self.renewal.monotonic > Time(0)
                && arrival.is_before(self.renewal.add_lease_duration()))
    }

    /// Whether a read that the lease covered may be answered.
    #[inline]
    pub fn confirms(&self, arrival: Time) -> bool {
        arrival < self.confirmed_time
    }
}

#[derive(Clone, Debug)]
struct Lease {
    claim: Claim,
    /// The part of the claim that is neither released nor fenced.
    ranges: Vec<SlotRange>,
    status: LeaseStatus,
    /// Per replica, the send time of the last renewal that it granted.
    renewal_times: [Option<ClockReading>; REPLICA_COUNT],
    /// Per replica, whether its last answer covered the lease.
    is_granted_by: [bool; REPLICA_COUNT],
    /// The [`StorageClocks::get_revision`] from which `status.clock_offset` was computed.
    clock_revision: u64,
    /// Of the commands that have requested a confirmation, and of the reads among them.
    last_arrival: Option<Time>,
    last_read_arrival: Option<Time>,
    /// The local replica's clock from before `status.renewal`.
    baseline: Option<ClockSample>,
    /// The local replica's last answer sufficed as a confirmation.
    has_clock_agreement: bool,
}

/// The result of a grant. The driver must stop serving `fenced_slots` before it publishes
/// `changed_leases`, which no longer cover them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GrantOutcome {
    pub fenced_slots: Vec<(SlotRange, Epoch)>,
    pub changed_leases: Vec<(LeaseId, LeaseStatus)>,
    /// The leases whose time has jumped ahead, so that their uncommitted records may be misdated.
    pub jumped_leases: Vec<LeaseId>,
    /// The driver must send [`LeaseRequest::ClockJump`] before this node's next periodic renewal.
    pub has_clock_jump: bool,
    /// Of the renewal that this grant answers.
    pub round_trip: Option<Duration>,
}

#[derive(Clone, Debug, Default)]
pub struct LeaseHolder {
    read_mode: ReadMode,
    leases: BTreeMap<LeaseId, Lease>,
    grantors: BTreeMap<NodeId, Grantor>,
    /// Request IDs are never reused, so an old grant cannot answer a new renewal.
    last_id: u64,
    /// When the next round of confirmations is due at their fixed pace.
    pace_time: Time,
}

impl LeaseHolder {
    pub fn new(read_mode: ReadMode) -> Self {
        Self { read_mode, ..Self::default() }
    }

    /// The status of a lease before its first renewal.
    pub fn get_initial_status(&self) -> LeaseStatus {
        let confirmed_time = Time(if self.read_mode == ReadMode::Lease { u64::MAX } else { 0 });
        LeaseStatus { confirmed_time, ..LeaseStatus::default() }
    }

    pub fn add_claim(&mut self, claim: &Claim) -> LeaseId {
        self.last_id += 1;
        let lease = Lease {
            claim: *claim,
            ranges: vec![claim.slots],
            status: self.get_initial_status(),
            renewal_times: [None; REPLICA_COUNT],
            is_granted_by: [false; REPLICA_COUNT],
            clock_revision: 0,
            last_arrival: None,
            last_read_arrival: None,
            baseline: None,
            has_clock_agreement: false,
        };
        self.leases.insert(LeaseId(self.last_id), lease);
        LeaseId(self.last_id)
    }

    /// Records whether `node` is in the owner's zone.
    pub fn set_local(&mut self, node: NodeId, is_local: bool) {
        self.grantors.entry(node).or_default().is_local = is_local;
    }

    pub fn set_connected(&mut self, node: NodeId, channel: Channel, is_connected: bool) {
        let state = &mut self.grantors.entry(node).or_default().channels[channel as usize];
        *state = ChannelState::default();
        state.is_connected = is_connected;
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
    pub fn build_renewal(
        &mut self,
        node: NodeId,
        channel: Channel,
        now: ClockReading,
    ) -> LeaseRequest {
        self.last_id += 1;
        let grantor = self.grantors.entry(node).or_default();
        grantor.channels[channel as usize].record_renewal(self.last_id, now);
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

    /// `now` must be read after the grant was received.
    pub fn handle_grant(
        &mut self,
        (node, channel): (NodeId, Channel),
        grant: &LeaseGrant,
        clocks: &mut StorageClocks,
        now: Time,
    ) -> GrantOutcome {
        let removed = self.remove_slots(&grant.fenced_slots).into_iter();
        let fenced_slots = removed.map(|(claim, range)| (range, claim.epoch)).collect();
        let mut outcome = GrantOutcome { fenced_slots, ..GrantOutcome::default() };

        let grantor = self.grantors.entry(node).or_default();
        let Some(renewal) = grantor.channels[channel as usize].take_renewal(grant.request_id)
        else {
            return outcome;
        };
        let send_time = renewal.monotonic;
        grantor.round_trip = now.duration_since(send_time);
        outcome.round_trip = Some(grantor.round_trip);
        if channel == Channel::Periodic {
            (grantor.last_grant_id, grantor.answered_time) = (grant.request_id, Some(send_time));
        }
        // Confirmations are frequent, so they change the time only if they contradict it.
        let offset = ClockOffset::new(grant.wall_clock_ms, send_time, now);
        if (channel == Channel::Periodic || !clocks.is_consistent(node, offset))
            && clocks.record_clock(node, grant.wall_clock_ms, send_time, now)
        {
            (grantor.clock_jump_time, outcome.has_clock_jump) = (Some(now), true);
        }
        let is_comparable = grantor.is_local
            && matches!(self.read_mode, ReadMode::Zone { host } if grant.host.is_some_and(|other| other != host));
        let sample = is_comparable.then_some(ClockSample {
            send_time,
            receive_time: now,
            replica_time: Time(grant.monotonic_ns),
            boot_count: grant.boot_count,
        });

        let mut has_mismatch = false;
        for (&id, lease) in &mut self.leases {
            let Some(index) = lease.claim.replicas.iter().position(|&replica| replica == node)
            else {
                continue;
            };
            let old_status = lease.status;
            let is_granted = lease.claim.learner != Some(node) && lease.is_covered_by(&grant.slots);
            lease.is_granted_by[index] = is_granted;
            if is_granted {
                let mut grantors =
                    lease.claim.replicas.iter().filter_map(|id| self.grantors.get(id));
                let local = grantors.find(|grantor| grantor.is_local);
                lease.record_grant(index, renewal, local.map(|grantor| &grantor.clock_samples));
                outcome.jumped_leases.extend(lease.update_clock_offset(clocks).then_some(id));
            }
            if self.grantors[&node].is_local {
                let comparison =
                    sample.zip(lease.baseline).map(|(new, old)| new.compare_with_earlier(old));
                has_mismatch |= comparison == Some(Comparison::Mismatch);
                lease.has_clock_agreement = is_granted && comparison == Some(Comparison::Agreement);
                if lease.has_clock_agreement {
                    lease.status.confirmed_time = lease.status.confirmed_time.max(send_time);
                }
            }
            outcome
                .changed_leases
                .extend((lease.status != old_status).then_some((id, lease.status)));
        }
        if let Some(sample) = sample {
            self.record_clock_sample(node, sample, has_mismatch);
        }
        outcome
    }

    /// After a mismatch, reads need a quorum until one has granted a renewal that was sent later.
    fn record_clock_sample(&mut self, node: NodeId, sample: ClockSample, has_mismatch: bool) {
        let samples = &mut self.grantors.entry(node).or_default().clock_samples;
        if has_mismatch {
            samples.clear();
            let leases = self.leases.values_mut();
            for lease in leases.filter(|lease| lease.claim.replicas.contains(&node)) {
                (lease.baseline, lease.has_clock_agreement) = (None, false);
            }
        }
        samples.record_sample(sample);
    }

    /// Whether an append connection to `node` that has waited since `start_time` must wait further.
    /// Only a later grant shows whether the records that it would carry are misdated.
    pub fn is_clock_reading_pending(&self, node: NodeId, start_time: Time, now: Time) -> bool {
        self.grantors.get(&node).is_some_and(|grantor| {
            grantor.answered_time.is_some_and(|time| time < start_time)
                // A jump counts only once another replica's grant shows it too.
                || grantor.clock_jump_time.is_some_and(|time| now < time + LEASE_DURATION)
        })
    }

    pub fn get_status(&self, id: LeaseId) -> Option<LeaseStatus> {
        Some(self.leases.get(&id)?.status)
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
    fn record_grant(
        &mut self,
        index: usize,
        renewal: ClockReading,
        samples: Option<&ClockSamples>,
    ) {
        self.renewal_times[index] = self.renewal_times[index].max(Some(renewal));
        let quorum_time = find_quorum_value(self.renewal_times);
        if let Some(renewal) = quorum_time.filter(|&time| time > self.status.renewal) {
            self.status.renewal = renewal;
            self.status.confirmed_time = self.status.confirmed_time.max(renewal.monotonic);
            self.baseline = samples.and_then(|samples| samples.find_baseline(renewal.monotonic));
        }
    }

    /// Returns whether the time has jumped ahead.
    fn update_clock_offset(&mut self, clocks: &StorageClocks) -> bool {
        if self.status.renewal == ClockReading::default()
            || std::mem::replace(&mut self.clock_revision, clocks.get_revision())
                == clocks.get_revision()
        {
            return false;
        }
        let Some(new) = clocks.find_median_offset(self.claim.replicas) else { return false };
        self.status.clock_offset.replace(new).is_some_and(|old| old.is_behind(new))
    }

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
