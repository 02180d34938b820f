//! Ends the loop of a client that cannot reach the node that MOVED names.
//!
//! phpredis never reopens a connection that has failed. When that node owns slots again, it asks
//! another one instead, without end. A MOVED that names the owner's replica looks like a failover,
//! after which it loads the map and opens new connections.

use std::time::Duration;

use tercet_commands::{CommandError, CommandResult};
use tercet_log::{NodeId, Slot, Time};

use super::SessionState;
use crate::config::split_address;
use crate::replication::read_time;

/// This many consecutive redirects to one owner for one slot, each in a pipeline of its own, are a loop
/// if they take less than [`LOOP_DURATION`].
const LOOP_REDIRECT_COUNT: u8 = 16;
const LOOP_DURATION: Duration = Duration::from_millis(100);
/// A shorter loop may be waiting for the detection of a crash. A map that is loaded then can lack the
/// owner. phpredis 5 would add it again without replicas, and crash on the next of these redirects.
const MIN_ENDLESS_LOOP_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct RepeatedRedirects {
    target: Option<(Slot, NodeId)>,
    count: u8,
    start: Time,
    deadline: Time,
}

impl SessionState {
    /// Call before a command for `slot` becomes an operation, or starts a pipeline with a MOVED.
    #[inline]
    pub(super) fn break_redirect_loop(&mut self, slot: Slot) -> CommandResult {
        if self.node.slots.is_served(slot) || !self.client.get_profile().may_loop_on_redirects {
            return Ok(());
        }
        self.find_replica_redirect(slot).map_or(Ok(()), |error| Err(self.refuse_slot(slot, error)))
    }

    fn find_replica_redirect(&mut self, slot: Slot) -> Option<CommandError> {
        let (node, topology) = (self.node, self.node.get_routing_topology());
        let id = node.find_owner(&topology, slot).filter(|&id| id != node.ownership.node_id)?;
        let (now, repeats, target) = (read_time(), &mut self.repeated_redirects, Some((slot, id)));
        if repeats.target != target || now > repeats.deadline {
            *repeats =
                RepeatedRedirects { target, count: 0, start: now, deadline: now + LOOP_DURATION };
        }
        repeats.count += 1;
        if repeats.count < LOOP_REDIRECT_COUNT {
            return None;
        }
        (repeats.count, repeats.deadline) = (0, now + LOOP_DURATION);
        let owner = &topology.compute_nodes[&id];
        let (host, port) = (split_address(&owner.address).0.into(), owner.replica_port?);
        (!owner.is_down && now >= repeats.start + MIN_ENDLESS_LOOP_DURATION)
            .then_some(CommandError::Moved { slot, host, port })
    }
}
