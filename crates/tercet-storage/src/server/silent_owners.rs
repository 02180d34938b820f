//! Holds back the records of an owner that has been silent, until it has seen this node's clock.
//!
//! If a pause has stopped its clocks, its first records have deadlines and timestamps from before
//! the pause. It can withdraw them only if no replica has accepted them.

use std::collections::HashMap;
use std::time::Duration;

use tercet_log::Incarnation;
use tercet_log::lease_holder::MAX_CLOCK_SKEW_MS;
use tercet_log::replica::ConnectionId;
use tokio::sync::watch;

/// A shorter pause is within the tolerance for clocks.
pub(super) const MIN_SILENCE_DURATION: Duration = Duration::from_millis(MAX_CLOCK_SKEW_MS as u64);

/// What an append connection does with its next message.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Admission {
    Accept,
    Hold,
    Disconnect,
}

#[derive(Default)]
pub(super) struct OwnerConnections {
    append_connections: HashMap<ConnectionId, (Incarnation, watch::Sender<Admission>)>,
    /// The latest of each owner. One that it has abandoned is silent until keepalive ends it.
    lease_connections: HashMap<Incarnation, ConnectionId>,
}

impl OwnerConnections {
    /// Starts with [`Admission::Accept`], since an owner checks its clock before it sends `Hello`.
    pub fn add_append_connection(
        &mut self,
        id: ConnectionId,
        owner: Incarnation,
        admission: watch::Sender<Admission>,
    ) {
        self.append_connections.insert(id, (owner, admission));
    }

    pub fn remove_append_connection(&mut self, id: ConnectionId) {
        self.append_connections.remove(&id);
    }

    pub fn add_lease_connection(&mut self, id: ConnectionId, owner: Incarnation) {
        let latest_id = self.lease_connections.entry(owner).or_insert(id);
        *latest_id = id.max(*latest_id);
    }

    pub fn remove_lease_connection(&mut self, id: ConnectionId, owner: Incarnation) {
        self.set_admission(id, owner, Admission::Disconnect);
        self.lease_connections.retain(|_, latest_id| *latest_id != id);
    }

    /// Starts or ends the hold of the append connections of `owner`, for its lease connection `id`.
    pub fn set_admission(&self, id: ConnectionId, owner: Incarnation, new: Admission) {
        if self.lease_connections.get(&owner) != Some(&id) {
            return;
        }
        let expected = if new == Admission::Hold { Admission::Accept } else { Admission::Hold };
        for (incarnation, admission) in self.append_connections.values() {
            if *incarnation == owner && *admission.borrow() == expected {
                admission.send_replace(new);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_lease_connection_starts_or_ends_a_hold() {
        let [append, old, new] = [1, 2, 3].map(ConnectionId);
        let (mut connections, owner) = (OwnerConnections::default(), Incarnation(1));
        let (sender, admission) = watch::channel(Admission::Accept);
        connections.add_append_connection(append, owner, sender);
        connections.add_lease_connection(old, owner);
        connections.set_admission(old, owner, Admission::Hold);
        connections.add_lease_connection(new, owner);
        assert!(*admission.borrow() == Admission::Hold);
        connections.set_admission(new, owner, Admission::Accept);
        connections.set_admission(old, owner, Admission::Hold);
        connections.remove_lease_connection(old, owner);
        assert!(*admission.borrow() == Admission::Accept);
        connections.set_admission(new, owner, Admission::Hold);
        connections.remove_lease_connection(new, owner);
        assert!(*admission.borrow() == Admission::Disconnect);
    }
}
