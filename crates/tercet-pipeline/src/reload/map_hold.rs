//! Keeps a slot map from omitting a node to which its client has just been redirected.
//!
//! On MOVED, a library that scatters its retries queues the request for a new connection, and asks any node
//! for the map. If that lacks the redirect's target, it closes the connection before the handshake has
//! ended, and sends each queued request to a random node. No node can foresee a drain when it redirects, or
//! knows the others' redirects. So each holds such a map for as long as those redirects can be pending.

use std::collections::BTreeSet;
use std::time::Duration;

use tercet_log::{NodeId, Time};

use crate::ClientProfile;

/// Covers a handshake. A planned move causes no MOVED for longer than this, so its own reload seldom waits.
const MAP_HOLD_DURATION: Duration = Duration::from_millis(450);
/// For consecutive holds. ioredis asks another node after 1 s.
const MAX_MAP_DELAY: Duration = Duration::from_millis(900);

/// The nodes that have slots in one node's map.
#[derive(Default)]
pub struct ListedOwners {
    nodes: BTreeSet<NodeId>,
    hold_end: Time,
}

impl ListedOwners {
    /// Call whenever the map may have changed. A retry window covers the requests for a failed node.
    pub fn record_owners(
        &mut self,
        nodes: BTreeSet<NodeId>,
        is_up: impl Fn(NodeId) -> bool,
        now: Time,
    ) {
        if self.nodes.difference(&nodes).any(|&node| is_up(node)) {
            self.hold_end = now + MAP_HOLD_DURATION;
        }
        self.nodes = nodes;
    }

    /// For how long a request for the map that came at `arrival` must wait, before it asks again.
    pub fn find_delay(
        &self,
        profile: &ClientProfile,
        arrival: Time,
        now: Time,
    ) -> Option<Duration> {
        let end = self.hold_end.min(arrival + MAX_MAP_DELAY);
        (profile.scatters_retries && now < end).then(|| end.duration_since(now))
    }
}
