//! Hands the node's slots off before it exits.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_cluster::ClientCommand;
use tercet_controller_client::ControllerClient;
use tercet_log::{Incarnation, NodeId};
use tokio::signal::unix::Signal;
use tokio::time::{sleep, timeout};

use crate::clients::Client;
use crate::node::{Node, has_slots};

/// Covers a leader election.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The node keeps redirecting and forwarding until no client has needed it for this long, so that clients reload
/// their slot map without an error.
const REDIRECT_IDLE_DURATION: Duration = Duration::from_secs(1);
/// Some clients follow MOVED and never reload. StackExchange.Redis reloads at most every 5 s.
const MAX_REDIRECT_DURATION: Duration = Duration::from_secs(7);
/// Lettuce 6, whose commands are forwarded, reloads at most every 30 s.
const MAX_FORWARDING_DURATION: Duration = Duration::from_secs(35);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// Exits the process after the first SIGTERM and a drain, or at the second SIGTERM.
pub(crate) async fn drain_on_signal(mut signal: Signal, node: &Node) {
    signal.recv().await;
    tracing::info!("handing slots off before exiting; a second SIGTERM exits at once");
    tokio::select! {
        _ = signal.recv() => {}
        () = shut_down(node) => {}
    }
    // The log is written by another thread.
    sleep(Duration::from_millis(10)).await;
    std::process::exit(0);
}

async fn shut_down(node: &Node) {
    let identity = (node.ownership.node_id, node.ownership.incarnation);
    if let Err(reason) = drain_node(&node.controller, identity).await {
        return tracing::warn!(reason, "exiting without a handoff");
    }
    tracing::info!("all slots are handed off");
    let count_redirects = || node.statistics.collect_errors().get("MOVED").copied();
    let count_forwarded_commands = || node.tunnels.forwarded_command_count.load(Relaxed);
    _ = tokio::join!(
        timeout(MAX_REDIRECT_DURATION, wait_until_constant(count_redirects)),
        timeout(MAX_REDIRECT_DURATION, wait_for_subscribers(node)),
        timeout(MAX_FORWARDING_DURATION, wait_until_constant(count_forwarded_commands)),
    );
    _ = timeout(CLOSE_TIMEOUT, close_connections(node)).await;
}

async fn wait_until_constant<T: PartialEq>(read_counter: impl Fn() -> T) {
    loop {
        let previous_count = read_counter();
        sleep(REDIRECT_IDLE_DURATION).await;
        if read_counter() == previous_count {
            return;
        }
    }
}

/// GLIDE subscribes again only every 3 s, and takes over 15 s if this node has exited by then.
async fn wait_for_subscribers(node: &Node) {
    let has_subscribed = |client: &Arc<Client>| client.details.lock().has_used_shard_channels;
    while node.clients.collect_all().iter().any(has_subscribed) {
        sleep(REDIRECT_IDLE_DURATION).await;
    }
}

/// An exit resets the connections that have unread input, which fails their commands. After an
/// orderly close, clients send those again.
async fn close_connections(node: &Node) {
    node.is_exiting.store(true, Relaxed);
    while node.statistics.get_connection_count() > 0 {
        sleep(POLL_INTERVAL).await;
    }
}

async fn drain_node(
    controller: &ControllerClient,
    (node, incarnation): (NodeId, Incarnation),
) -> Result<(), &'static str> {
    const UNREACHABLE: &str = "the controllers do not answer";
    let command =
        ClientCommand::SetDraining { node, incarnation: Some(incarnation), is_draining: true };
    let result = timeout(CONTROLLER_TIMEOUT, controller.execute_command(command)).await;
    result.or(Err(UNREACHABLE))?.or(Err("the node is not registered"))?;
    loop {
        let topology =
            timeout(CONTROLLER_TIMEOUT, controller.read_topology()).await.or(Err(UNREACHABLE))?;
        if !has_slots(&topology, node) {
            return Ok(());
        }
        if topology.compute_nodes.values().all(|other| other.is_down || other.is_draining) {
            return Err("no other compute node can take the slots");
        }
        sleep(POLL_INTERVAL).await;
    }
}
