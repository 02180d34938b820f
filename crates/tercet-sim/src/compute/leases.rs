//! A compute process's leases, and the reads that wait for their confirmation.

use std::time::Duration;

use tercet_log::lease_holder::{Channel, LeaseId};
use tercet_log::message::{LeaseGrant, LeaseRequest};
use tercet_log::writer::SlotStatus;
use tercet_log::{Epoch, NodeId, Slot, Time};

use super::ComputeProcess;
use super::replica_reads::ProbedSlot;
use crate::config::Config;
use crate::context::Context;
use crate::network::Packet;

pub struct WaitingRead {
    slot: Slot,
    epoch: Epoch,
    lease: LeaseId,
    arrival: Time,
    /// The highest epoch that served the slot at that moment.
    serving_epoch: Epoch,
    probed: Option<ProbedSlot>,
}

impl ComputeProcess {
    /// The epoch in which the process would execute a read of `slot` now.
    pub fn find_readable_epoch(&self, context: &Context, slot: Slot) -> Option<Epoch> {
        let owned = self.slots.get(&slot).filter(|owned| owned.is_serving)?;
        let is_readable = self.get_status(slot)? != SlotStatus::Stalled
            && self.lease_holder.get_status(owned.lease)?.covers(context.read_clocks(self.host));
        is_readable.then_some(owned.claim.epoch)
    }

    /// The same, if the clocks have not stopped since the renewal. The lease alone is then safe.
    pub fn find_leased_epoch(&self, context: &Context, slot: Slot) -> Option<Epoch> {
        let epoch = self.find_readable_epoch(context, slot)?;
        let renewal = self.lease_holder.get_status(self.slots[&slot].lease)?.renewal;
        (renewal.monotonic > context.hosts[self.host].frozen_clock).then_some(epoch)
    }

    /// Returns whether the read was executed. [`Self::drain_outputs`] must follow.
    pub fn execute_read(&mut self, context: &mut Context, slot: Slot) -> bool {
        self.start_read(context, slot, None)
    }

    pub(super) fn start_read(
        &mut self,
        context: &mut Context,
        slot: Slot,
        probed: Option<ProbedSlot>,
    ) -> bool {
        if let Some(epoch) = self.find_leased_epoch(context, slot) {
            context.checker.check_lease_read(slot, epoch);
        }
        let Some(epoch) = self.find_readable_epoch(context, slot) else { return false };
        let (lease, arrival) = (self.slots[&slot].lease, context.read_clock(self.host));
        // Executing takes time, so a renewal that follows has a later send time.
        context.hosts[self.host].monotonic_offset += Duration::from_nanos(1);
        let serving_epoch = context.checker.get_serving_epoch(slot);
        self.waiting_reads.push(WaitingRead { slot, epoch, lease, arrival, serving_epoch, probed });
        self.lease_holder.request_confirmation(lease, arrival);
        true
    }

    /// Answers the confirmed reads, and sends renewals for the others. Returns when to call it again.
    pub(super) fn confirm_reads(&mut self, context: &mut Context) -> Option<Time> {
        self.waiting_reads.retain(|&WaitingRead { slot, epoch, lease, arrival, serving_epoch, probed }| {
            let is_owned = self.lease_holder.list_slots(lease).iter().any(|held| held.0.contains(slot));
            let Some(status) = self.lease_holder.get_status(lease).filter(|_| is_owned) else {
                context.statistics.unanswered_stale_reads += u64::from(epoch < serving_epoch);
                probed.inspect(|&probed| self.replica_reads.finish_read(slot, probed, false));
                return false;
            };
            if !status.confirms(arrival) {
                return true;
            }
            assert!(
                epoch >= serving_epoch,
                "I5 or I6: epoch {epoch} of slot {slot} confirmed a read that arrived while epoch {serving_epoch} served"
            );
            probed.inspect(|&probed| self.replica_reads.finish_read(slot, probed, true));
            context.statistics.confirmed_reads += 1;
            context.statistics.locally_confirmed_reads += u64::from(status.renewal.monotonic <= arrival);
            false
        });
        self.send_index_answers(context);
        let round = self.lease_holder.poll_confirmation_round(context.read_clock(self.host));
        round.targets.into_iter().for_each(|target| self.send_renewal(context, target));
        round.next_poll_time
    }

    pub(super) fn renew_leases(&mut self, context: &mut Context) {
        for node in Vec::from_iter(self.links.keys().copied()) {
            self.send_renewal(context, (node, Channel::Periodic));
        }
    }

    fn send_renewal(&mut self, context: &mut Context, (node, channel): (NodeId, Channel)) {
        if let Some(socket) = self.links[&node].leases[channel as usize] {
            let request =
                self.lease_holder.build_renewal(node, channel, context.read_clocks(self.host));
            context.statistics.renewals += 1;
            context.send(socket, Packet::LeaseRequest(request));
        }
    }

    pub(super) fn handle_grant(
        &mut self,
        context: &mut Context,
        source: (NodeId, Channel),
        grant: &LeaseGrant,
    ) {
        let now = context.read_clock(self.host);
        let outcome = self.lease_holder.handle_grant(source, grant, &mut self.storage_clocks, now);
        let link = self.links.entry(source.0).or_default();
        if source.1 == Channel::Periodic {
            link.round_trip = outcome.round_trip.or(link.round_trip);
            self.writer.set_round_trip(source.0, link.round_trip);
        }
        if let Some(socket) =
            link.leases[Channel::Periodic as usize].filter(|_| outcome.has_clock_jump)
        {
            context.send(socket, Packet::LeaseRequest(LeaseRequest::ClockJump));
        }
        let lifecycle = self.lifecycle.as_mut().expect("only a registered node has links");
        for (range, epoch) in outcome.fenced_slots {
            for (&slot, owned) in self.slots.range_mut(range.iter()) {
                if owned.claim.epoch == epoch {
                    owned.is_serving = false;
                    self.writer.remove(slot);
                    lifecycle.handle_fenced(slot, epoch);
                }
            }
        }
        for (&slot, owned) in &self.slots {
            if outcome.jumped_leases.contains(&owned.lease) {
                self.misdated_positions.insert(slot, self.get_last_position(slot));
            }
        }
    }

    pub(super) fn withdraw_misdated_records(&mut self, context: &mut Context, config: &Config) {
        for (slot, last) in std::mem::take(&mut self.misdated_positions) {
            let owned = self.slots.get(&slot).filter(|owned| owned.claim.epoch == last.epoch);
            if owned.is_some_and(|owned| owned.is_serving && owned.commit_lsn < last.lsn) {
                context.statistics.misdated_epochs += 1;
                self.withdraw_epoch(context, config, slot, last.epoch);
            }
        }
    }
}
