//! Refuses a redirected or forwarded write that a later write of its client has overtaken.
//!
//! A library can send a write straight to a slot's owner while an earlier one is still on its way through
//! another node. The owner cannot delay the later one, since nothing announces the earlier. So the other node
//! tells it when the earlier one was sent, and it fails that one if one of its keys has been written since.

mod slot_writes;

use std::net::IpAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tercet_commands::{CommandError, CommandSpec};
use tercet_log::message::RequestDigest;
use tercet_log::{Slot, Time};
use xxhash_rust::xxh3::xxh3_64;

pub use self::slot_writes::SlotWrites;
use crate::refusal::make_unretried_error;
use crate::{Callers, ClientProfile, Host, PipelineState, RequestHasher};

/// A MOVED is sent after this long, even if its target has not confirmed the [`RedirectReport`].
pub const REDIRECT_REPORT_TIMEOUT: Duration = Duration::from_millis(100);

/// A library can send the later part of a divided pipeline this much earlier.
const DIVISION_MARGIN: Duration = Duration::from_millis(150);

/// The order of a redirect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Position {
    /// Differs between the connections of all nodes.
    connection_id: u64,
    /// Increases with each report of that connection.
    sequence_number: u64,
}

impl Position {
    /// Returns `None` for redirects of different connections.
    fn follows(self, other: Self) -> Option<bool> {
        (self.connection_id == other.connection_id)
            .then_some(self.sequence_number > other.sequence_number)
    }
}

/// Tells the target of a MOVED of the write that will follow it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RedirectReport {
    pub request: RequestDigest,
    position: Position,
    /// That of the write's first redirect, if this node has had its report.
    first_position: Position,
    /// No write that its client has issued later was sent longer ago.
    pub age: Duration,
    is_pipelined: bool,
}

impl RedirectReport {
    fn follows(&self, other: &Self) -> Option<bool> {
        self.first_position.follows(other.first_position).or(self.position.follows(other.position))
    }
}

/// One command that may write. Those of a transaction count singly, since a library may repeat them so.
pub struct KeyedWrite {
    pub request: RequestDigest,
    key_hashes: SmallVec<[u64; 2]>,
}

impl KeyedWrite {
    pub fn new(slot: Slot, spec: &CommandSpec, arguments: &[&[u8]]) -> Self {
        let request = RequestHasher::hash_command(slot, spec, arguments);
        Self { request, key_hashes: spec.get_keys(arguments).map(xxh3_64).collect() }
    }
}

/// Where the current request of a connection comes from.
#[derive(Clone, Copy, Debug)]
pub struct Writer {
    host_hash: u64,
    route: WriteRoute,
}

#[derive(Clone, Copy, Debug)]
enum WriteRoute {
    Direct {
        connection_id: u64,
        /// Otherwise the connection's one caller can be overtaken only by the rest of a pipeline.
        is_shared: bool,
        is_pipelined: bool,
        may_overtake_tunnel: bool,
    },
    Tunnel {
        send_time: Time,
    },
}

/// The state of one connection.
#[derive(Default)]
pub(crate) struct OvertakingState {
    report_count: u64,
    /// The current request is no part of a transaction, and has come together with another.
    pub is_pipelined: bool,
    /// For a tunnel whose writes can be overtaken, when they reached the first node.
    tunnel_send_time: Option<Time>,
}

impl PipelineState {
    /// Returns `None` if the connection's writes neither overtake nor can be overtaken.
    #[inline]
    pub fn find_writer(
        &self,
        profile: &ClientProfile,
        connection_id: u64,
        address: IpAddr,
    ) -> Option<Writer> {
        let route = match self.overtaking.tunnel_send_time {
            Some(send_time) => WriteRoute::Tunnel { send_time },
            None if self.reports_redirects(profile) => WriteRoute::Direct {
                connection_id,
                is_shared: profile.callers != Callers::One,
                is_pipelined: self.overtaking.is_pipelined,
                may_overtake_tunnel: profile.leaves_silent_node,
            },
            None => return None,
        };
        Some(Writer { host_hash: xxh3_64(&crate::get_address_bytes(address)), route })
    }

    #[inline]
    pub fn reports_redirects(&self, profile: &ClientProfile) -> bool {
        profile.overtakes_redirected_writes && self.get_hop_count() == 0
    }

    /// Call for each write that gets MOVED, in their order, if [`Self::reports_redirects`]. An omitted one
    /// would seem to have overtaken the others.
    pub fn make_redirect_report(
        &mut self,
        profile: &ClientProfile,
        request: RequestDigest,
        connection_id: u64,
        now: Time,
    ) -> RedirectReport {
        self.overtaking.report_count += 1;
        // For other libraries, an earlier write is one that its caller may have awaited.
        let divides_pipelines =
            profile.failover_retry.uses_random_nodes || profile.callers == Callers::One;
        let margin = if divides_pipelines { DIVISION_MARGIN } else { Duration::ZERO };
        let position = Position { connection_id, sequence_number: self.overtaking.report_count };
        RedirectReport {
            request,
            position,
            first_position: position,
            age: now.duration_since(self.route.backlog.get_send_time()) + margin,
            is_pipelined: self.overtaking.is_pipelined,
        }
    }

    /// How long ago the requests that are being forwarded were sent, if their client can overtake them.
    pub fn find_forwarding_age(&self, profile: &ClientProfile, now: Time) -> Option<Duration> {
        let own_time = profile.leaves_silent_node.then(|| self.route.backlog.get_send_time());
        self.overtaking.tunnel_send_time.or(own_time).map(|time| now.duration_since(time))
    }

    /// Call for a tunnel, with the result of [`Self::find_forwarding_age`] on its sender at `time`.
    pub fn set_forwarding_age(&mut self, age: Option<Duration>, time: Time) {
        self.overtaking.tunnel_send_time = age.map(|age| subtract_duration(time, age));
    }
}

/// Whether a write for `slot` on a replica's port gets a MOVED that names this node's first port.
///
/// A library that still has the failed owner in its map picks a random port for each command, and only a
/// MOVED corrects that. If one node is left, all ports are its own.
pub fn must_redirect_to_primary(host: &impl Host, slot: Slot) -> bool {
    host.get_profile().failover_retry.uses_random_nodes
        && host.get_takeover_time(slot).is_some()
        && host.is_served(slot)
        // The retry of a transaction would lack its WATCH.
        && !host.get_connection_state().is_in_transaction
}

/// The reply to a write for which [`SlotWrites::is_overtaken`] is true.
pub fn make_overtaken_error() -> CommandError {
    make_unretried_error("its slot has moved, and a later write to its key has arrived first")
}

pub(crate) fn subtract_duration(time: Time, duration: Duration) -> Time {
    Time(time.0.saturating_sub(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
}
