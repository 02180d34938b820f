//! Decides when, and to which replicas, an owner sends the renewals that waiting reads need.
//!
//! They are sent in rounds at a fixed pace, to as few replicas as can confirm a read. A replica
//! whose answer is late is replaced by another.

use std::time::Duration;

use super::{Channel, Lease, LeaseHolder, LeaseId};
use crate::{NodeId, QUORUM_SIZE, Time};

/// The mean interval between rounds while reads keep arriving.
pub const CONFIRMATION_INTERVAL: Duration = Duration::from_micros(200);
/// On a slow network the interval grows to this fraction of the shortest round trip, up to
/// [`MAX_LEAD`]. More rounds would save little of a read's time, and add to the packets
/// that delay it.
const ROUNDS_PER_ROUND_TRIP: u32 = 4;
/// Rounds may be this far ahead of the pace, so that occasional reads do not wait for it.
const MAX_PACE_ADVANCE: Duration = CONFIRMATION_INTERVAL.saturating_mul(2);
/// A longer difference between round trips may be that of one late answer.
const MAX_LEAD: Duration = Duration::from_millis(2);
/// A late replica gets a renewal this often, because TCP retransmits a lost packet when a later
/// one arrives, and otherwise only after 200 ms.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConfirmationRound {
    /// The driver sends a renewal on each of these now.
    pub targets: Vec<(NodeId, Channel)>,
    /// When to poll again, unless a grant or a request comes first.
    pub next_poll_time: Option<Time>,
}

/// A connected replica that can vote for a lease.
struct Candidate {
    target: (NodeId, Channel),
    is_local: bool,
    is_late: bool,
    is_refusing: bool,
    /// It has an unanswered renewal.
    is_awaited: bool,
    /// No renewal has been sent to it since the last waiting read arrived.
    needs_renewal: bool,
    round_trip: Duration,
    last_send_time: Time,
    answer_deadline: Time,
}

impl LeaseHolder {
    /// Records that a read which arrived at `arrival` waits for the confirmation of lease `id`.
    pub fn request_confirmation(&mut self, id: LeaseId, arrival: Time) {
        self.request_write_confirmation(id, arrival);
        if let Some(lease) = self.leases.get_mut(&id) {
            lease.last_read_arrival = lease.last_read_arrival.max(Some(arrival));
        }
    }

    /// The same for a write with a TTL. Its commit takes a quorum's round trip anyway, so it can
    /// share a later renewal.
    pub fn request_write_confirmation(&mut self, id: LeaseId, arrival: Time) {
        if let Some(lease) = self.leases.get_mut(&id) {
            lease.last_arrival = lease.last_arrival.max(Some(arrival));
        }
    }

    /// [`Self::request_confirmation`] for a request that any lease can confirm.
    pub fn request_any_confirmation(&mut self, arrival: Time) {
        let latest = self.leases.iter().max_by_key(|(_, lease)| lease.status.confirmed_time);
        if let Some((&id, _)) = latest {
            self.request_confirmation(id, arrival);
        }
    }

    /// Call it after requests, grants and disconnections, and at the last `next_poll_time`.
    pub fn poll_confirmation_round(&mut self, now: Time) -> ConfirmationRound {
        let mut round = ConfirmationRound::default();
        for lease in self.leases.values() {
            if let Some(arrival) = lease.last_arrival.filter(|&time| !lease.status.confirms(time)) {
                self.select_targets(lease, arrival, now, &mut round);
            }
        }
        if round.targets.is_empty() {
            return round;
        }
        if now < self.get_earliest_round_time() {
            let next_poll_time = Some(self.get_earliest_round_time());
            return ConfirmationRound { targets: Vec::new(), next_poll_time };
        }
        let round_trips = self.grantors.values().map(|grantor| grantor.round_trip);
        let interval = round_trips.filter(|time| !time.is_zero()).min().unwrap_or_default()
            / ROUNDS_PER_ROUND_TRIP;
        self.pace_time = self.pace_time.max(now) + interval.clamp(CONFIRMATION_INTERVAL, MAX_LEAD);
        round
    }

    /// Lets a round leave at `now`, unless it might cross zones. Returns whether it may.
    pub fn skip_pace(&mut self, now: Time) -> bool {
        let is_local = self.leases.values().all(|lease| lease.has_clock_agreement);
        if is_local {
            self.pace_time = self.pace_time.min(now + MAX_PACE_ADVANCE);
        }
        is_local
    }

    /// Until this time a round has no targets, so a driver need not poll.
    pub fn get_earliest_round_time(&self) -> Time {
        Time(self.pace_time.0.saturating_sub(MAX_PACE_ADVANCE.as_nanos() as u64))
    }

    fn select_targets(
        &self,
        lease: &Lease,
        arrival: Time,
        now: Time,
        round: &mut ConfirmationRound,
    ) {
        let mut candidates = [0, 1, 2].map(|index| self.find_candidate(lease, index, arrival, now));
        candidates.sort_by_key(|candidate| {
            let get_rank = |candidate: &Candidate| {
                let Candidate { is_late, is_refusing, needs_renewal, round_trip, .. } = *candidate;
                // A slow replica that has been asked must not displace one whose renewal is deferred.
                let send_time = if needs_renewal { now } else { candidate.last_send_time };
                (is_late || is_refusing, send_time + round_trip)
            };
            (candidate.is_none(), candidate.as_ref().map(get_rank))
        });
        let candidates = candidates.iter().flatten();
        let is_local_sufficient = lease.has_clock_agreement
            && candidates.clone().any(|candidate| candidate.is_local && !candidate.is_late);
        let slowest = candidates.clone().nth(QUORUM_SIZE - 1).filter(|slowest| !slowest.is_late);
        let quorum_round_trip = slowest.map_or(Duration::ZERO, |candidate| candidate.round_trip);
        for (rank, candidate) in candidates.enumerate() {
            let is_selected = match candidate.is_late {
                true => now >= candidate.last_send_time + PROBE_INTERVAL,
                // The local replica is always asked, so that it is used again as soon as it can be.
                false => candidate.is_local || (!is_local_sufficient && rank < QUORUM_SIZE),
            };
            // A nearer replica can be asked less often, unless a read waits for it alone.
            let lead = match lease.last_read_arrival >= Some(candidate.last_send_time) {
                true if is_local_sufficient => Duration::ZERO,
                _ => quorum_round_trip.saturating_sub(candidate.round_trip),
            };
            let send_time = candidate.last_send_time + lead.min(MAX_LEAD) / 2;
            let is_deferred = candidate.needs_renewal && now < send_time;
            if is_selected
                && candidate.needs_renewal
                && !is_deferred
                && !round.targets.contains(&candidate.target)
            {
                round.targets.push(candidate.target);
            }
            let poll_time = match candidate.is_late {
                false if is_selected && is_deferred => send_time,
                true if candidate.needs_renewal && !is_selected => {
                    candidate.last_send_time + PROBE_INTERVAL
                }
                false if is_selected && (candidate.needs_renewal || candidate.is_awaited) => {
                    candidate.answer_deadline
                }
                _ => continue,
            };
            round.next_poll_time =
                Some(round.next_poll_time.map_or(poll_time, |time| time.min(poll_time)));
        }
    }

    fn find_candidate(
        &self,
        lease: &Lease,
        index: usize,
        arrival: Time,
        now: Time,
    ) -> Option<Candidate> {
        let node = lease.claim.replicas[index];
        let grantor = self.grantors.get(&node).filter(|_| lease.claim.learner != Some(node))?;
        let (channel, state) = grantor.find_read_channel()?;
        let answer_deadline = grantor.get_answer_deadline(state, now);
        Some(Candidate {
            target: (node, channel),
            is_local: grantor.is_local,
            is_late: now >= answer_deadline,
            is_refusing: !lease.is_granted_by[index],
            is_awaited: state.has_pending_renewal(),
            needs_renewal: state.last_send_time <= arrival,
            round_trip: grantor.round_trip,
            last_send_time: state.last_send_time,
            answer_deadline,
        })
    }
}
