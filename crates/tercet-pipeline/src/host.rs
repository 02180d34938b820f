//! What a decision can ask about its connection and node.

use tercet_commands::Refusal;
use tercet_log::{Slot, Time};

use crate::{ClientProfile, ConnectionLoss, Handoff, SlotObstacle, SlotRecovery};

/// The state that a connection's commands have set.
#[derive(Clone, Copy, Debug, Default)]
pub struct ConnectionState {
    pub is_in_transaction: bool,
    pub has_watches: bool,
    pub is_subscribed: bool,
    /// Tracking, CLIENT REPLY or CLIENT NO-TOUCH applies, which a tunnel would not carry.
    pub has_command_settings: bool,
}

impl ConnectionState {
    /// Whether a new connection can replace this one. A client repeats no WATCH on it.
    pub(crate) fn is_replaceable(self) -> bool {
        !self.is_in_transaction && !self.has_watches && !self.is_subscribed
    }
}

/// The compute node implements this for a session, and the tests for a model. No method waits, and the
/// caller of a decision must not hold a slot's lock unless that decision says so.
pub trait Host {
    fn get_profile(&self) -> &ClientProfile;
    fn get_connection_state(&self) -> ConnectionState;
    fn is_watched(&self, slot: Slot) -> bool;
    /// Whether the connection's user may send ASKING.
    fn permits_asking(&self) -> bool;
    /// Whether SMIGRATED waits for the end of the connection's pipeline.
    fn has_move_reports(&self) -> bool;
    /// Queues SMIGRATED for the last move of `slot`.
    fn queue_move_report(&self, slot: Slot);

    fn is_served(&self, slot: Slot) -> bool;
    /// What would keep `slot` from admitting a write now.
    fn find_obstacle(&self, slot: Slot) -> Option<SlotObstacle>;
    /// When this node last served `slot`: `Time(0)` if it never has, and `None` if it still holds it.
    fn find_departure_time(&self, slot: Slot) -> Option<Time>;
    /// Whether SCAN on this node may have listed the keys of `slot`.
    fn was_owned(&self, slot: Slot) -> bool;
    /// If `slot` is unserved in a planned change, the time from which the wait for that counts. Its
    /// release can wait for a large record.
    fn find_release_time(&self, slot: Slot, now: Time) -> Option<Time>;
    /// The MOVED for a slot that another node serves.
    fn find_redirect(&self, slot: Slot) -> Option<Refusal>;
    /// The result of [`HostRedirects::try_record`](crate::HostRedirects::try_record) for the client's host.
    fn try_record_redirect(&self, slot: Slot, now: Time) -> bool;
    /// A MOVED that names this node.
    fn make_self_redirect(&self, slot: Slot) -> Refusal;
    /// If the map is stale, a MOVED to a node of another zone.
    fn find_fallback_redirect(&self, slot: Slot) -> Option<Refusal>;
    /// Whether `cause` is a redirect that names a failed node.
    fn is_target_down(&self, cause: &Refusal) -> bool;
    /// Set if this node has got `slot` in a planned move.
    fn find_handoff(&self, slot: Slot) -> Option<Handoff>;
    /// That of [`SlotRecovery`].
    fn get_takeover_time(&self, slot: Slot) -> Option<Time>;
    /// Call only if a request for `slot` could execute, since it ends an outage.
    fn get_recovery(&self, slot: Slot, now: Time) -> SlotRecovery;
    /// The same, without an outage that has not ended.
    fn get_past_recovery(&self, slot: Slot) -> SlotRecovery;
    /// Sets the `scatter_time` of `slot`, here and on its owner. Returns whether that has answered or
    /// failed, for a report that is at most [`SCATTER_REPORT_TIMEOUT`](crate::SCATTER_REPORT_TIMEOUT) old.
    fn poll_scatter_report(&self, slot: Slot, now: Time) -> bool;
    /// Whether a node left requests unanswered in the slot's last failure, without closing their
    /// connections: a failed owner whose process may still exist, or this node while it lacked leases.
    fn follows_silence(&self, slot: Slot) -> bool;
    /// A request for `slot` was refused, and its retry may come when the slot has recovered.
    fn record_outage(&self, slot: Slot);

    fn get_topology_version(&self) -> u64;
    /// Whether this node hears from no controller.
    fn is_map_stale(&self) -> bool;
    /// Whether this node is giving up all its slots.
    fn is_leaving(&self) -> bool;
    /// Whether this node's process is about to exit.
    fn is_stopping(&self) -> bool;
    /// False shortly after a pause of this node, whose requests may have been repeated elsewhere.
    fn are_requests_recent(&self, now: Time) -> bool;
    /// When a slot was last taken from this node without a handoff, or `Time(0)`.
    fn get_last_loss_time(&self) -> Time;
    /// The latest one.
    fn find_connection_loss(&self) -> Option<ConnectionLoss>;
}
