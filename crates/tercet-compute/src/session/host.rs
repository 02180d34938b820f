//! Answers the questions of a session's [`PipelineState`] about its connection and node.

use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;

use tercet_cluster::Placement;
use tercet_commands::{Refusal, find_command};
use tercet_log::{Slot, Time};
use tercet_pipeline::{
    ClientProfile, ConnectionLoss, ConnectionState, Handoff, Host, PipelineState, SlotObstacle,
    SlotRecovery,
};

use super::{ReplyMode, SessionState};
use crate::acl::User;
use crate::clients::Client;
use crate::commands::Watches;
use crate::config::split_address;
use crate::map_reload::{find_fallback_redirect, make_missed_report};
use crate::node::Node;
use crate::replication::ClockReading;
use crate::slots::{Access, AdmissionError};

pub(super) struct SessionHost<'a> {
    node: &'static Node,
    client: &'a Client,
    user: &'a User,
    watches: Option<&'a Watches>,
    arrival: &'a ClockReading,
    is_in_transaction: bool,
    has_command_settings: bool,
}

impl SessionState {
    #[inline]
    pub(super) fn borrow_pipeline(&mut self) -> (&mut PipelineState, SessionHost<'_>) {
        let host = SessionHost {
            node: self.node,
            client: &self.client,
            user: &self.user,
            watches: self.watches.as_ref(),
            arrival: &self.arrival,
            is_in_transaction: self.transaction.is_some(),
            has_command_settings: self.tracking.is_some()
                || self.reply_mode != ReplyMode::On
                || self.is_no_touch,
        };
        (&mut self.pipeline, host)
    }
}

impl Host for SessionHost<'_> {
    #[inline]
    fn get_profile(&self) -> &ClientProfile {
        self.client.get_profile()
    }

    fn get_connection_state(&self) -> ConnectionState {
        ConnectionState {
            is_in_transaction: self.is_in_transaction,
            has_watches: self.watches.is_some(),
            is_subscribed: self.client.is_subscribed(),
            has_command_settings: self.has_command_settings,
        }
    }

    fn is_watched(&self, slot: Slot) -> bool {
        self.watches.is_some_and(|watches| watches.contains_slot(slot))
    }

    fn permits_asking(&self) -> bool {
        find_command(b"asking")
            .is_some_and(|spec| self.user.check_command(spec, &[b"asking"]).is_ok())
    }

    fn has_move_reports(&self) -> bool {
        self.client.has_move_reports()
    }

    fn queue_move_report(&self, slot: Slot) {
        if let Some(report) = make_missed_report(self.node, slot) {
            self.client.queue_move_report(report);
        }
    }

    fn is_served(&self, slot: Slot) -> bool {
        self.node.slots.is_served(slot)
    }

    fn find_obstacle(&self, slot: Slot) -> Option<SlotObstacle> {
        let admission =
            self.node.slots.try_admit(slot, Access::Modify, *self.arrival, Waker::noop());
        find_obstacle(admission.err()?, false)
    }

    fn find_departure_time(&self, slot: Slot) -> Option<Time> {
        match self.node.slots.try_admit_without_lease(slot, Access::Read, Waker::noop()) {
            Err(AdmissionError::NotServed { since }) => since,
            _ => None,
        }
    }

    fn was_owned(&self, slot: Slot) -> bool {
        self.node.slot_history.was_owned_since(slot, 0)
    }

    fn find_release_time(&self, slot: Slot, now: Time) -> Option<Time> {
        let is_planned = || {
            self.node
                .controller
                .get_topology()
                .slots
                .get(slot)
                .is_some_and(Placement::is_change_planned)
        };
        (!self.is_served(slot) && is_planned())
            .then(|| self.node.ownership.release_delays.get_last_time(now))
    }

    fn find_redirect(&self, slot: Slot) -> Option<Refusal> {
        self.node.find_move(slot)
    }

    fn try_record_redirect(&self, slot: Slot, now: Time) -> bool {
        let redirects = &self.node.ownership.recoveries.notices.host_redirects;
        redirects.lock().try_record(self.client.endpoints.remote.ip(), slot, now)
    }

    fn make_self_redirect(&self, slot: Slot) -> Refusal {
        make_self_redirect(self.node, slot)
    }

    fn find_fallback_redirect(&self, slot: Slot) -> Option<Refusal> {
        find_fallback_redirect(self.node, slot)
    }

    fn is_target_down(&self, cause: &Refusal) -> bool {
        is_target_down(self.node, cause)
    }

    #[inline]
    fn find_handoff(&self, slot: Slot) -> Option<Handoff> {
        self.node.ownership.recoveries.find_handoff(slot)
    }

    #[inline]
    fn get_takeover_time(&self, slot: Slot) -> Option<Time> {
        self.node.ownership.recoveries.get_takeover_time(slot)
    }

    fn get_recovery(&self, slot: Slot, now: Time) -> SlotRecovery {
        self.node.ownership.recoveries.get_recovery(slot, now)
    }

    #[inline]
    fn get_past_recovery(&self, slot: Slot) -> SlotRecovery {
        self.node.ownership.recoveries.get_past_recovery(slot)
    }

    fn poll_scatter_report(&self, slot: Slot, now: Time) -> bool {
        self.node.poll_scatter_report(slot, now)
    }

    fn follows_silence(&self, slot: Slot) -> bool {
        self.node.ownership.recoveries.follows_silence(slot)
    }

    fn record_outage(&self, slot: Slot) {
        let (ownership, topology) = (&self.node.ownership, self.node.controller.get_topology());
        let owner = topology.slots.get(slot).map(|placement| placement.assigned_owner);
        if owner.is_some_and(|owner| owner.incarnation == ownership.incarnation) {
            ownership.recoveries.begin_outage(slot);
        }
    }

    fn get_topology_version(&self) -> u64 {
        self.node.controller.get_topology().version
    }

    fn is_map_stale(&self) -> bool {
        self.node.continuity.is_map_stale.load(Relaxed)
    }

    fn is_leaving(&self) -> bool {
        is_leaving(self.node)
    }

    fn is_stopping(&self) -> bool {
        self.node.continuity.is_stopping.load(Relaxed)
    }

    fn are_requests_recent(&self, now: Time) -> bool {
        self.node.continuity.are_requests_recent(now)
    }

    fn get_last_loss_time(&self) -> Time {
        self.node.slots.last_loss_time.load()
    }

    fn find_connection_loss(&self) -> Option<ConnectionLoss> {
        self.node.continuity.connection_loss.load()
    }
}

/// Returns `None` for full storage, which no wait ends.
pub(super) fn find_obstacle(error: AdmissionError, holds_other_slot: bool) -> Option<SlotObstacle> {
    Some(match error {
        AdmissionError::Locked => SlotObstacle::Locked { holds_other_slot },
        AdmissionError::NoLease => SlotObstacle::NoLease,
        AdmissionError::NotServed { since } => SlotObstacle::Unserved { since },
        AdmissionError::Congested => SlotObstacle::Congested,
        AdmissionError::NoQuorum => SlotObstacle::NoQuorum,
        AdmissionError::Stalled => SlotObstacle::Stalled,
        AdmissionError::DiskFull => return None,
    })
}

pub(super) fn make_self_redirect(node: &Node, slot: Slot) -> Refusal {
    let (host, port) = split_address(node.config.node.advertised_address());
    Refusal::Moved { slot, host: host.into(), port }
}

/// Whether `cause` is a redirect that names a failed node.
pub(super) fn is_target_down(node: &Node, cause: &Refusal) -> bool {
    let Refusal::Moved { host, port, .. } = cause else { return false };
    let topology = node.get_routing_topology();
    let nodes = topology.compute_nodes.values();
    let targets = nodes.filter(|node| split_address(&node.address) == (&**host, *port));
    targets.map(|node| node.is_down).min() == Some(true)
}

/// Whether `node` is giving up all its slots.
pub(super) fn is_leaving(node: &Node) -> bool {
    let topology = node.controller.get_topology();
    topology.compute_nodes.get(&node.ownership.node_id).is_some_and(|own| !own.is_active())
}
