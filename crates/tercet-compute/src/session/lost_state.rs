//! Replies to a client that has presumably lost its WATCH, or its connection to a slot's owner.

use tercet_commands::{CommandError, CommandResult, Refusal};
use tercet_log::Slot;
use tercet_log::message::RequestDigest;
use tercet_pipeline::{WatchedKeys, compute_host_watch_digest, compute_watch_digest};

use super::SessionState;
use crate::config::split_address;
use crate::owned_command::OwnedCommand;
use crate::replication::read_time;

impl SessionState {
    pub fn record_watched_transaction(&mut self) {
        self.watch_history.record_watched_transaction(self.start_time);
    }

    /// Call with `slot` locked, before its `keys` are added to the connection's watches.
    pub fn report_watched_keys(&self, slot: Slot, keys: &[&[u8]]) {
        if !self.client.get_profile().routes_watch_separately {
            return;
        }
        let mut watched_keys = self.client.watched_keys.lock();
        if self.watches.is_none() {
            *watched_keys = WatchedKeys::default();
        }
        let host_digest = compute_host_watch_digest(slot, self.client.endpoints.remote.ip());
        let digests = keys.iter().map(|key| compute_watch_digest(slot, key));
        let digests = Vec::from_iter(digests.chain([host_digest]));
        digests.iter().for_each(|&digest| watched_keys.record_key(digest, self.start_time));
        drop(watched_keys);
        self.node.ownership.replicator.send_requests(&digests);
        let recent_writes = &self.node.ownership.recoveries.recent_writes;
        if let Some(mut writes) = recent_writes.lock_slot(slot, self.start_time) {
            writes.record_watch(host_digest, self.start_time);
        }
    }

    /// Call with `slot` locked, for the `commands` of a write transaction without WATCH.
    pub fn admit_unwatched_transaction(
        &mut self,
        slot: Slot,
        commands: &[OwnedCommand],
        has_conditions: bool,
    ) -> CommandResult {
        let (profile, doubts) = (self.client.get_profile(), &self.node.ownership.doubts);
        let service_start = self.node.slots.get_service_start(slot);
        let host_digest = compute_host_watch_digest(slot, self.client.endpoints.remote.ip());
        let mut has_watched_key = profile.routes_watch_separately
            && !has_conditions
            && self.has_replaced_watcher(host_digest)
            && self.refused_watches.record_key(host_digest, service_start);
        if profile.routes_watch_separately && doubts.has_doubts(slot) {
            let mut check_digest = |digest| {
                has_watched_key |= doubts.contains(digest, self.arrival.monotonic)
                    && self.refused_watches.record_key(digest, service_start);
            };
            // Conditions replace a WATCH.
            if !has_conditions {
                check_digest(host_digest);
            }
            for command in commands {
                for key in command.spec.get_keys(&command.get_arguments()) {
                    check_digest(compute_watch_digest(slot, key));
                }
            }
        }
        self.watch_history.admit_unwatched_transaction(profile, service_start, has_watched_key)
    }

    /// Whether a connection that this one may have replaced has just sent a WATCH with `host_digest`.
    fn has_replaced_watcher(&self, host_digest: RequestDigest) -> bool {
        let (history, now) = (self.watch_history, self.arrival.monotonic);
        let recoveries = &self.node.ownership.recoveries;
        let move_time = recoveries.find_move_time(host_digest.slot);
        move_time
            .is_some_and(|time| history.may_replace_watcher(time, self.client.creation_time, now))
            && (recoveries.recent_writes.lock_slot(host_digest.slot, now))
                .is_some_and(|writes| writes.has_recent_watch(host_digest, now))
    }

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
        let is_endless = self.redirect_loop.record_redirect(slot, id, read_time());
        let owner =
            Some(&topology.compute_nodes[&id]).filter(|owner| is_endless && !owner.is_down)?;
        let host = split_address(&owner.address).0.into();
        Some(Refusal::Moved { slot, host, port: owner.replica_port? }.into())
    }
}
