//! The front end's background tasks, which share one thread.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_log::silence::MAX_SILENCE_TIMEOUT;
use tercet_log::{LEASE_DURATION, SlotRange, Time};
use tercet_pipeline::ConnectionLoss;
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::clients::BlockState;
use crate::event_loops::EventLoops;
use crate::expiry::expire_keys;
use crate::feed_manager::maintain_feeds;
use crate::map_reload::{
    announce_handoffs, announce_takeovers, detect_stale_map, follow_peer_maps, lacks_lease,
    track_listed_owners,
};
use crate::node::Node;
use crate::replica_endpoint::advertise_port;
use crate::replication::{read_clocks, read_time};
use crate::server::{ClientListener, accept_peers};
use crate::session::run_request_rounds;
use crate::slow_replica_reads::detect_slow_replica_reads;
use crate::statistics::Total;
use crate::tracking::TrackingLimits;
use crate::worker::Worker;

const LEASE_CHECK_INTERVAL: Duration = LEASE_DURATION.saturating_mul(2);
/// By this many failed checks in a row, the controller has given the slots to other nodes.
const MAX_FAILED_LEASE_CHECKS: u32 = count_checks(LEASE_CHECK_INTERVAL);
const CONTACT_CHECK_INTERVAL: Duration = LEASE_DURATION;
/// Checks are counted instead of time, so that a pause of this process is not taken for isolation.
const MAX_FAILED_CONTACT_CHECKS: u32 = count_checks(CONTACT_CHECK_INTERVAL);
/// A node without slots hears only the controller leader's heartbeats.
const MAX_CHECKS_PER_HEARTBEAT: u32 = 2;
const REMOVAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);

const fn count_checks(interval: Duration) -> u32 {
    (MAX_SILENCE_TIMEOUT.as_millis() / interval.as_millis()) as u32
}

/// Spawns the tasks on the current thread.
pub(crate) fn spawn_tasks(
    node: &'static Node,
    client_listener: ClientListener,
    bus_listener: tercet_net::Listener,
    event_loops: Arc<EventLoops>,
    isolation_sender: watch::Sender<bool>,
) {
    let worker = Worker::get_current(node, event_loops.handles().len());
    spawn_local(follow_topology(node));
    spawn_local(node.detect_pauses());
    spawn_local(node.run_metadata_queries());
    spawn_local(node.answer_stored_requests());
    let (node_id, incarnation) = (node.ownership.node_id, node.ownership.incarnation);
    spawn_local(node.slot_history.run_persistence(&node.controller, node_id, incarnation));
    spawn_local(node.scan_durations.run_reports(&node.controller));
    spawn_local(announce_takeovers(node));
    spawn_local(announce_handoffs(node));
    spawn_local(track_listed_owners(node));
    spawn_local(detect_stale_map(node));
    spawn_local(follow_peer_maps(node));
    spawn_local(detect_overdue_removals(node));
    spawn_local(maintain_feeds(node));
    spawn_local(advertise_port(
        &node.controller,
        node_id,
        incarnation,
        client_listener.replica_port,
    ));
    spawn_local(node.watch_intermediaries());
    spawn_local(run_request_rounds(node));
    spawn_local(node.ownership.recoveries.recent_writes.run_purges());
    spawn_local(accept_peers(node, bus_listener, event_loops.clone()));
    spawn_local(client_listener.run(worker, event_loops, isolation_sender.subscribe()));
    spawn_local(detect_isolation(node, isolation_sender));
    node.ownership.residency.loader_runtime.spawn(node.report_used_keys());
    spawn_local(expire_keys(worker));
    spawn_local(measure_command_rate(node));
    spawn_local(detect_slow_replica_reads(node));
    spawn_local(trim_slots(node));
    spawn_local(close_connections_without_leases(node));
    spawn_local(close_idle_connections(node));
}

async fn follow_topology(node: &'static Node) {
    let mut topologies = node.controller.watch_topology();
    loop {
        let topology = topologies.borrow_and_update().clone();
        node.slot_history.record_topology(&topology, node.ownership.node_id);
        node.keyspace_calls.record_topology(&topology, node.ownership.node_id, read_time());
        node.bus.update_peers(&topology);
        if let Err(error) = node.refresh_metadata() {
            tracing::error!(%error, "keeping the previous settings, users and functions");
        }
        if topologies.changed().await.is_err() {
            return;
        }
    }
}

async fn detect_overdue_removals(node: &'static Node) {
    loop {
        sleep(REMOVAL_CHECK_INTERVAL).await;
        if node.slots.mark_overdue_removals() {
            node.clients.collect_all().iter().for_each(|client| client.waker.wake_by_ref());
        }
    }
}

async fn trim_slots(node: &'static Node) {
    loop {
        sleep(Duration::from_secs(1)).await;
        node.slots.free_undo_records();
        let limits = TrackingLimits::new(&node.config, &node.metadata.get_current().settings);
        while node.slots.tracking.needs_trimming(limits) {
            node.slots.trim_tracked_keys(limits);
            sleep(Duration::from_millis(1)).await;
        }
    }
}

async fn measure_command_rate(node: &'static Node) {
    let statistics = &node.statistics;
    loop {
        let previous_count = statistics.get_total(Total::Commands);
        sleep(Duration::from_secs(1)).await;
        let count = statistics.get_total(Total::Commands);
        statistics.commands_per_second.set(count.saturating_sub(previous_count));
    }
}

/// A node that is cut off from storage may not learn who replaced it. Closing its connections makes
/// clients ask other nodes for the slot map.
async fn close_connections_without_leases(node: &'static Node) {
    let (mut failed_check_count, mut open_clients) = (0, Vec::new());
    loop {
        let check_start = read_clocks();
        sleep(LEASE_CHECK_INTERVAL).await;
        let topology = node.controller.get_topology();
        let first_slots = topology.slots.ranges().iter().map(|(range, _)| range.first);
        let mut served_slots = first_slots.filter(|&slot| node.slots.is_served(slot)).peekable();
        let has_no_lease = served_slots.peek().is_some()
            && served_slots.all(|slot| lacks_lease(node, slot, check_start));
        failed_check_count = if has_no_lease { failed_check_count + 1 } else { 0 };
        if failed_check_count == MAX_FAILED_LEASE_CHECKS {
            tracing::warn!("closing client connections, because no slot has a lease");
            open_clients = node.clients.collect_all();
            // redis-rs spends one retry on each closed connection, and doubles its pause for each retry.
            open_clients
                .retain(|client| !client.is_on_follower_port() || client.is_follower_reader());
            node.continuity.connection_loss.store(Some(ConnectionLoss::Closure(read_time())));
            let slots = SlotRange::ALL.iter().filter(|&slot| node.slots.is_served(slot));
            slots.for_each(|slot| node.ownership.recoveries.begin_silent_outage(slot));
        }
        let has_lease = |slot| !lacks_lease(node, slot, check_start);
        node.ownership.recoveries.end_outages(read_time(), has_lease);
        open_clients.retain(|client| has_no_lease && !client.is_killed());
        // Some libraries continue a transaction on a new connection, without its WATCH.
        (open_clients.extract_if(.., |client| !client.would_lose_watches()))
            .for_each(|client| client.request_close());
    }
}

/// A node that hears from no storage node and no controller has only a stale slot map to offer. It
/// refuses connections, because some clients ask other nodes for the map only when that happens.
/// With two zones lost, a node still hears from its own zone's storage, and answers CLUSTERDOWN.
async fn detect_isolation(node: &'static Node, isolation_sender: watch::Sender<bool>) {
    let count_messages =
        || node.ownership.replicator.count_lease_grants() + node.controller.count_leader_messages();
    let (mut message_count, mut failed_check_count) = (0, 0_u32);
    loop {
        if failed_check_count <= MAX_CHECKS_PER_HEARTBEAT {
            node.continuity.record_contact(read_time(), 2 * CONTACT_CHECK_INTERVAL);
        }
        sleep(CONTACT_CHECK_INTERVAL).await;
        let previous_count = std::mem::replace(&mut message_count, count_messages());
        failed_check_count =
            if message_count == previous_count { failed_check_count.saturating_add(1) } else { 0 };
        let is_isolated = failed_check_count >= MAX_FAILED_CONTACT_CHECKS;
        let refuses_clients = is_isolated || node.is_exiting.load(Relaxed);
        match (isolation_sender.send_replace(refuses_clients), refuses_clients) {
            (false, true) if is_isolated => {
                tracing::warn!("refusing clients, because no storage node or controller answers");
            }
            // Repeated for connections that were in their TLS handshake.
            (true, true) => {
                node.clients.collect_all().iter().for_each(|client| client.request_close())
            }
            (true, false) => tracing::info!("accepting clients again"),
            (false, _) => {}
        }
    }
}

/// Applies the `timeout` parameter, and keeps clients without credentials from occupying
/// `--max-clients`.
async fn close_idle_connections(node: &'static Node) {
    loop {
        sleep(Duration::from_secs(1)).await;
        let (now, idle_timeout) = (read_time(), node.metadata.get_current().settings.idle_timeout);
        for client in node.clients.collect_all() {
            let details = client.details.lock();
            let is_idle = now > Time(client.activity.last_input_ns.get()) + idle_timeout
                && !client.is_subscribed()
                && !details.flags.contains(&'O')
                && client.block_state.load() == BlockState::NotBlocked;
            if !details.has_authenticated && now > client.creation_time + AUTHENTICATION_TIMEOUT {
                client.kill();
            } else if is_idle {
                client.request_close();
            }
        }
    }
}
