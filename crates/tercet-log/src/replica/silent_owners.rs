//! Holds back the records of an owner that has been silent, until it has seen this node's clock.
//!
//! If a pause has stopped its clocks, its first records have deadlines and timestamps from before
//! the pause. It can withdraw them only if no replica has accepted them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::ConnectionId;
use crate::lease_holder::MAX_CLOCK_SKEW_MS;
use crate::message::LeaseRequest;
use crate::{Incarnation, Time};

/// A shorter pause is within the tolerance for clocks.
const MIN_SILENCE_DURATION: Duration = Duration::from_millis(MAX_CLOCK_SKEW_MS as u64);

/// What an append connection does with its next message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Accept,
    /// The message waits, unread by the replica, until the admission changes.
    Hold,
    Disconnect,
}

/// An owner's latest lease connection. One that it has abandoned is silent until keepalive ends it.
#[derive(Clone, Copy, Debug)]
struct LeaseConnection {
    id: ConnectionId,
    /// `None` once a silence has been noticed.
    last_request_time: Option<Time>,
    /// Of the first renewal on this connection, or after the last silence.
    first_request_id: Option<u64>,
    /// The owner has echoed the grant of that renewal, or a later one.
    has_seen_clock: bool,
}

#[derive(Clone, Debug, Default)]
pub struct SilentOwners {
    append_connections: BTreeMap<ConnectionId, (Incarnation, Admission)>,
    lease_connections: BTreeMap<Incarnation, LeaseConnection>,
    has_ended_hold: bool,
}

impl SilentOwners {
    /// Starts with [`Admission::Accept`], since an owner checks its clock before it sends `Hello`.
    pub fn add_append_connection(&mut self, id: ConnectionId, owner: Incarnation, now: Time) {
        self.detect_silence(owner, now);
        self.append_connections.insert(id, (owner, Admission::Accept));
    }

    pub fn remove_append_connection(&mut self, id: ConnectionId) {
        self.append_connections.remove(&id);
    }

    /// Decides on the message of append connection `id` that is read at `now`.
    pub fn check_admission(&mut self, id: ConnectionId, now: Time) -> Admission {
        let Some(&(owner, _)) = self.append_connections.get(&id) else { return Admission::Accept };
        self.detect_silence(owner, now);
        self.append_connections[&id].1
    }

    pub fn add_lease_connection(&mut self, id: ConnectionId, owner: Incarnation, now: Time) {
        self.detect_silence(owner, now);
        if self.lease_connections.get(&owner).is_none_or(|latest| latest.id < id) {
            let (last_request_time, first_request_id) = (Some(now), None);
            let connection =
                LeaseConnection { id, last_request_time, first_request_id, has_seen_clock: false };
            self.lease_connections.insert(owner, connection);
        }
    }

    pub fn remove_lease_connection(&mut self, id: ConnectionId, owner: Incarnation, now: Time) {
        if self.lease_connections.get(&owner).is_some_and(|latest| latest.id == id) {
            self.detect_silence(owner, now);
            self.lease_connections.remove(&owner);
            self.replace_admissions(owner, Admission::Hold, Admission::Disconnect);
        }
    }

    pub fn handle_lease_request(
        &mut self,
        id: ConnectionId,
        owner: Incarnation,
        request: &LeaseRequest,
        now: Time,
    ) {
        self.detect_silence(owner, now);
        let latest = self.lease_connections.get_mut(&owner);
        let Some(connection) = latest.filter(|latest| latest.id == id) else { return };
        connection.last_request_time = Some(now);
        match *request {
            LeaseRequest::ClockJump => {
                self.replace_admissions(owner, Admission::Hold, Admission::Disconnect);
            }
            LeaseRequest::Renew { request_id, last_grant_id, .. } if !connection.has_seen_clock => {
                let first_request_id = *connection.first_request_id.get_or_insert(request_id);
                connection.has_seen_clock = last_grant_id >= first_request_id;
                if connection.has_seen_clock {
                    self.replace_admissions(owner, Admission::Hold, Admission::Accept);
                }
            }
            _ => {}
        }
    }

    /// Whether a hold has ended since the last call. The driver then checks every admission again.
    pub fn take_admission_change(&mut self) -> bool {
        std::mem::take(&mut self.has_ended_hold)
    }

    fn detect_silence(&mut self, owner: Incarnation, now: Time) {
        let Some(connection) = self.lease_connections.get_mut(&owner) else { return };
        let is_silent = |time: &mut Time| now >= *time + MIN_SILENCE_DURATION;
        if connection.last_request_time.take_if(is_silent).is_some() {
            (connection.first_request_id, connection.has_seen_clock) = (None, false);
            self.replace_admissions(owner, Admission::Accept, Admission::Hold);
        }
    }

    fn replace_admissions(&mut self, owner: Incarnation, old: Admission, new: Admission) {
        for entry in self.append_connections.values_mut().filter(|entry| **entry == (owner, old)) {
            entry.1 = new;
            self.has_ended_hold |= old == Admission::Hold;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: Incarnation = Incarnation(1);
    const APPEND: ConnectionId = ConnectionId(1);
    const OLD: ConnectionId = ConnectionId(2);
    const NEW: ConnectionId = ConnectionId(3);
    const NOW: Time = Time(5_000_000_000);

    fn create_silent_owner() -> SilentOwners {
        let mut owners = SilentOwners::default();
        owners.add_append_connection(APPEND, OWNER, Time(0));
        owners.add_lease_connection(OLD, OWNER, Time(0));
        owners
    }

    fn renew_lease(owners: &mut SilentOwners, id: ConnectionId, request_id: u64) -> Admission {
        let request =
            LeaseRequest::Renew { request_id, slots: Vec::new(), last_grant_id: request_id - 1 };
        owners.handle_lease_request(id, OWNER, &request, NOW);
        owners.check_admission(APPEND, NOW)
    }

    #[test]
    fn hold_lasts_until_the_owner_echoes_a_later_grant() {
        let mut owners = create_silent_owner();
        assert_eq!(renew_lease(&mut owners, OLD, 7), Admission::Hold);
        assert!(!owners.take_admission_change());
        assert_eq!(renew_lease(&mut owners, OLD, 8), Admission::Accept);
        assert!(owners.take_admission_change());
    }

    #[test]
    fn clock_jump_disconnects_only_a_held_connection() {
        let mut owners = create_silent_owner();
        owners.add_append_connection(NEW, OWNER, NOW);
        owners.handle_lease_request(OLD, OWNER, &LeaseRequest::ClockJump, NOW);
        let actual = [APPEND, NEW].map(|id| owners.check_admission(id, NOW));
        assert_eq!(actual, [Admission::Disconnect, Admission::Accept]);
    }

    #[test]
    fn only_the_latest_lease_connection_starts_or_ends_a_hold() {
        let mut owners = create_silent_owner();
        owners.add_lease_connection(NEW, OWNER, NOW);
        let actual = [(OLD, 1), (OLD, 2), (NEW, 3), (NEW, 4)]
            .map(|(id, request_id)| renew_lease(&mut owners, id, request_id) == Admission::Hold);
        assert_eq!(actual, [true, true, true, false]);
        owners.remove_lease_connection(OLD, OWNER, NOW);
        assert_eq!(owners.check_admission(APPEND, NOW), Admission::Accept);
        let later = NOW + MIN_SILENCE_DURATION;
        owners.remove_lease_connection(NEW, OWNER, later);
        assert_eq!(owners.check_admission(APPEND, later), Admission::Disconnect);
    }
}
