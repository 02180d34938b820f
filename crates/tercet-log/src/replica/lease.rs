//! The lease grantor. It keeps no durable state, so it never waits for the disk.

use std::collections::BTreeMap;
use std::time::Duration;

use super::append::expand_ranges;
use super::{ProtocolError, Replica};
use crate::message::{LeaseGrant, LeaseRequest, Trust};
use crate::{Epoch, Incarnation, LEASE_DURATION, Slot, SlotRange, Time};

/// Identifies leases that were granted together and share a deadline.
type GroupId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lease {
    epoch: Epoch,
    holder: Incarnation,
    group: GroupId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SlotLeases {
    /// At most one per epoch. Fences keep them, so that after back-to-back takeovers the third
    /// owner still waits for the first.
    granted: Vec<Lease>,
    /// The end of the leases that an earlier boot, or the replaced replica, may have granted.
    unknown_deadline: Time,
    released_epoch: Epoch,
}

impl SlotLeases {
    pub fn assume_outstanding_lease(&mut self, now: Time) {
        self.unknown_deadline = now + LEASE_DURATION;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct LeaseGroups {
    deadlines: BTreeMap<GroupId, Time>,
    last_group: GroupId,
    /// The ranges of each holder's last request that were granted whole. Repeating them extends the
    /// group's deadline without visiting thousands of slots, while appends wait.
    renewable: BTreeMap<Incarnation, (Vec<(SlotRange, Epoch)>, GroupId)>,
}

impl LeaseGroups {
    /// Must follow every change that can make a granted slot ungrantable.
    pub fn invalidate_renewals(&mut self) {
        self.renewable.clear();
    }

    /// The same for a change that affects only the slots promised to `holder`.
    pub fn invalidate_holder(&mut self, holder: Incarnation) {
        self.renewable.remove(&holder);
    }

    /// The time until no process other than `claimant` holds one of `leases`. A process that takes
    /// over from itself stops using its old lease, so it need not wait for it.
    pub fn get_barrier(&self, leases: &SlotLeases, claimant: Incarnation, now: Time) -> Duration {
        let others = leases.granted.iter().filter(|lease| lease.holder != claimant);
        let deadlines = others.filter_map(|lease| self.deadlines.get(&lease.group).copied());
        deadlines.fold(leases.unknown_deadline, Time::max).duration_since(now)
    }

    fn create_group(&mut self, now: Time) -> GroupId {
        self.deadlines.retain(|_, deadline| *deadline > now);
        self.renewable.retain(|_, (_, group)| self.deadlines.contains_key(group));
        self.last_group += 1;
        self.last_group
    }
}

impl Replica {
    /// Answers a request that follows the `Hello` of `holder`'s lease connection. `now` must be
    /// read after the request arrived.
    pub fn handle_lease_request(
        &mut self,
        holder: Incarnation,
        request: &LeaseRequest,
        now: Time,
        wall_clock_ms: u64,
    ) -> Result<LeaseGrant, ProtocolError> {
        let mut grant = LeaseGrant {
            request_id: 0,
            slots: Vec::new(),
            fenced_slots: Vec::new(),
            wall_clock_ms,
            boot_count: self.mark.boot_count,
            host: None,
            monotonic_ns: now.0,
        };
        match request {
            LeaseRequest::Hello(_)
            | LeaseRequest::ConfirmationHello(_)
            | LeaseRequest::ClockJump => {
                return Err(ProtocolError::UnexpectedMessage);
            }
            LeaseRequest::Renew { request_id, slots, .. } => {
                grant.request_id = *request_id;
                self.renew_leases(holder, slots, now, &mut grant)?;
            }
            LeaseRequest::Release { request_id, slots } => {
                grant.request_id = *request_id;
                self.release_leases(holder, slots)?;
            }
        }
        Ok(grant)
    }

    fn renew_leases(
        &mut self,
        holder: Incarnation,
        ranges: &[(SlotRange, Epoch)],
        now: Time,
        grant: &mut LeaseGrant,
    ) -> Result<(), ProtocolError> {
        _ = expand_ranges(ranges)?;
        // A group must not be extended for slots that its holder no longer requests.
        let previous = self.lease_groups.renewable.remove(&holder);
        let (previous_ranges, group) = previous
            .filter(|(old, _)| old == ranges || old.iter().all(|range| ranges.contains(range)))
            .unwrap_or_else(|| (Vec::new(), self.lease_groups.create_group(now)));
        self.lease_groups.deadlines.insert(group, now + LEASE_DURATION);

        let (mut whole_ranges, mut fenced) = (Vec::new(), Vec::new());
        for (index, entry @ &(range, epoch)) in ranges.iter().enumerate() {
            if previous_ranges.get(index) == Some(entry) || previous_ranges.contains(entry) {
                grant.slots.push(*entry);
                whole_ranges.push(*entry);
                continue;
            }
            let granted = self.grant_range(range, Lease { epoch, holder, group }, &mut fenced);
            whole_ranges.extend((granted == [*entry]).then_some(*entry));
            grant.slots.extend(granted);
        }
        if !whole_ranges.is_empty() {
            self.lease_groups.renewable.insert(holder, (whole_ranges, group));
        }
        grant.fenced_slots = SlotRange::coalesce(fenced);
        Ok(())
    }

    /// Returns the parts of `range` for which `lease` is granted.
    fn grant_range(
        &mut self,
        range: SlotRange,
        lease: Lease,
        fenced: &mut Vec<(Slot, Epoch)>,
    ) -> Vec<(SlotRange, Epoch)> {
        let (epoch, deadlines, mut granted) =
            (lease.epoch, &self.lease_groups.deadlines, Vec::new());
        for slot in range.iter() {
            let Some(state) = self.slots.get_member(slot) else { continue };
            if state.check_epoch(epoch, lease.holder).is_err() {
                fenced.push((slot, epoch));
            } else if epoch == state.log.promised_epoch
                && epoch > state.leases.released_epoch
                && state.trust != Trust::Stale
            {
                let leases = &mut state.leases.granted;
                leases.retain(|old| old.epoch != epoch && deadlines.contains_key(&old.group));
                leases.push(lease);
                granted.push((slot, epoch));
            }
        }
        SlotRange::coalesce(granted)
    }

    fn release_leases(
        &mut self,
        holder: Incarnation,
        ranges: &[(SlotRange, Epoch)],
    ) -> Result<(), ProtocolError> {
        self.lease_groups.invalidate_holder(holder);
        for (slot, epoch) in expand_ranges(ranges)? {
            let Some(state) = self.slots.get_member(slot) else { continue };
            state.leases.granted.retain(|lease| (lease.epoch, lease.holder) != (epoch, holder));
            if (state.log.promised_epoch, state.log.promised_incarnation) == (epoch, holder) {
                state.leases.released_epoch = epoch;
            }
        }
        Ok(())
    }
}
