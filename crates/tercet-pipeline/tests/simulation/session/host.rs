//! What the state machine can ask about a model node.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use tercet_log::{Slot, Time};
use tercet_pipeline::{
    ClientProfile, ConnectionLoss, ConnectionState, Handoff, Host, Refusal, SCATTER_REPORT_TIMEOUT,
    SlotObstacle, SlotRecovery,
};

use super::CLIENT_ADDRESS;
use crate::cluster::{Cluster, NodeIndex, SlotVersion, make_redirect};

const REPORT_LATENCY: Duration = Duration::from_millis(3);

/// The part of a session that the state machine does not own.
pub struct Connection {
    pub node: NodeIndex,
    pub profile: ClientProfile,
    pub is_in_transaction: bool,
    pub watches: BTreeMap<Slot, SlotVersion>,
    pub reported_slot: Cell<Option<Slot>>,
}

impl Connection {
    pub fn make_host<'a>(&'a self, cluster: &'a Cluster) -> Node<'a> {
        Node { cluster, index: self.node, connection: self }
    }
}

pub struct Node<'a> {
    cluster: &'a Cluster,
    index: NodeIndex,
    connection: &'a Connection,
}

impl Host for Node<'_> {
    fn get_profile(&self) -> &ClientProfile {
        &self.connection.profile
    }

    fn get_connection_state(&self) -> ConnectionState {
        ConnectionState {
            is_in_transaction: self.connection.is_in_transaction,
            has_watches: !self.connection.watches.is_empty(),
            ..ConnectionState::default()
        }
    }

    fn is_watched(&self, slot: Slot) -> bool {
        self.connection.watches.contains_key(&slot)
    }

    fn permits_asking(&self) -> bool {
        false
    }

    fn has_move_reports(&self) -> bool {
        self.connection.reported_slot.get().is_some()
    }

    fn queue_move_report(&self, slot: Slot) {
        self.connection.reported_slot.set(Some(slot));
    }

    fn is_served(&self, slot: Slot) -> bool {
        self.cluster.is_served(self.index, slot)
    }

    fn find_obstacle(&self, slot: Slot) -> Option<SlotObstacle> {
        self.cluster.find_obstacle(self.index, slot)
    }

    fn find_departure_time(&self, slot: Slot) -> Option<Time> {
        let SlotObstacle::Unserved { since } = self.find_obstacle(slot)? else { return None };
        since
    }

    fn was_owned(&self, slot: Slot) -> bool {
        self.find_departure_time(slot) != Some(Time(0))
    }

    fn find_release_time(&self, slot: Slot, _: Time) -> Option<Time> {
        (!self.is_served(slot) && self.cluster.is_change_planned(self.index, slot))
            .then_some(Time(0))
    }

    fn find_redirect(&self, slot: Slot) -> Option<Refusal> {
        self.cluster.find_known_owner(self.index, slot).map(|owner| make_redirect(slot, owner))
    }

    fn try_record_redirect(&self, slot: Slot, now: Time) -> bool {
        self.cluster.host_redirects[self.index].borrow_mut().try_record(CLIENT_ADDRESS, slot, now)
    }

    fn make_self_redirect(&self, slot: Slot) -> Refusal {
        make_redirect(slot, self.index)
    }

    fn find_fallback_redirect(&self, _: Slot) -> Option<Refusal> {
        None
    }

    fn is_target_down(&self, cause: &Refusal) -> bool {
        matches!(*cause, Refusal::Moved { port, .. } if self.cluster.has_failed(port.into()))
    }

    fn find_handoff(&self, slot: Slot) -> Option<Handoff> {
        self.cluster.get_slot(slot).handoff
    }

    fn get_takeover_time(&self, slot: Slot) -> Option<Time> {
        self.cluster.get_slot(slot).takeover_time
    }

    fn get_recovery(&self, slot: Slot, now: Time) -> SlotRecovery {
        let outage_end = self.cluster.get_slot(slot).outage_end.get().map(|time| time.min(now));
        SlotRecovery {
            outage_end: outage_end.filter(|_| self.is_served(slot)),
            ..self.get_past_recovery(slot)
        }
    }

    fn get_past_recovery(&self, slot: Slot) -> SlotRecovery {
        let (state, now) = (self.cluster.get_slot(slot), self.cluster.now);
        let report_times = state.report_times.iter().filter_map(Cell::get);
        let arrivals = report_times.map(|time| time + REPORT_LATENCY).filter(|&time| time <= now);
        let is_served = self.is_served(slot);
        SlotRecovery {
            takeover_time: state.takeover_time,
            outage_end: state.outage_end.get().filter(|&time| is_served && time <= now),
            scatter_time: match is_served {
                true => arrivals.max().filter(|_| state.handoff.is_none()),
                false => state.report_times[self.index].get(),
            },
        }
    }

    fn poll_scatter_report(&self, slot: Slot, now: Time) -> bool {
        let cell = &self.cluster.get_slot(slot).report_times[self.index];
        let time = cell.get().filter(|&time| now <= time + SCATTER_REPORT_TIMEOUT).unwrap_or(now);
        cell.set(Some(time));
        self.cluster.record_event("scatter report");
        now >= time + 2 * REPORT_LATENCY
    }

    fn follows_silence(&self, slot: Slot) -> bool {
        self.cluster.get_slot(slot).follows_silence
    }

    fn record_outage(&self, slot: Slot) {
        self.cluster.begin_outage(self.index, slot);
    }

    fn get_topology_version(&self) -> u64 {
        self.cluster.topology_version
    }

    fn is_map_stale(&self) -> bool {
        false
    }

    fn is_leaving(&self) -> bool {
        self.cluster.is_leaving(self.index)
    }

    fn is_stopping(&self) -> bool {
        self.cluster.is_stopping(self.index)
    }

    fn are_requests_recent(&self, now: Time) -> bool {
        now >= self.cluster.backlog_ends[self.index]
    }

    fn get_last_loss_time(&self) -> Time {
        self.cluster.loss_times[self.index]
    }

    fn find_connection_loss(&self) -> Option<ConnectionLoss> {
        self.cluster.connection_losses[self.index]
    }
}
