//! Hands the node's slots off before it exits.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_cluster::ClientCommand;
use tokio::signal::unix::Signal;
use tokio::time::{sleep, timeout};

use crate::clients::Client;
use crate::metrics::check_readiness;
use crate::node::{Node, has_slots};

/// Covers a leader election.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The node keeps redirecting and forwarding until no client has needed it for this long, so that clients reload
/// their slot map without an error.
const REDIRECT_IDLE_DURATION: Duration = Duration::from_secs(1);
/// Some clients follow MOVED and never reload. StackExchange.Redis reloads at most every 5 s.
const MAX_REDIRECT_DURATION: Duration = Duration::from_secs(7);
/// Lettuce 6, whose commands are forwarded, reloads at most every 30 s. So does GLIDE, which
/// keeps reading from an unlisted replica until then.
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
    if let Err(reason) = drain_node(node).await {
        return tracing::warn!(reason, "exiting without a handoff");
    }
    tracing::info!("all slots are handed off");
    node.continuity.is_stopping.store(true, Relaxed);
    let count_redirects = || node.statistics.collect_errors().get("MOVED").copied();
    let count_forwarded_commands = || node.tunnels.forwarded_command_count.load(Relaxed);
    let find_last_replica_read = || {
        let readers = node.clients.collect_all().into_iter();
        let readers = readers.filter(|client| client.is_follower_reader());
        readers.map(|client| client.activity.last_input_ns.get()).max()
    };
    _ = tokio::join!(
        timeout(MAX_REDIRECT_DURATION, wait_until_constant(count_redirects)),
        timeout(MAX_REDIRECT_DURATION, wait_for_subscribers(node)),
        timeout(MAX_FORWARDING_DURATION, wait_until_constant(count_forwarded_commands)),
        timeout(MAX_FORWARDING_DURATION, wait_until_constant(find_last_replica_read)),
    );
    _ = timeout(CLOSE_TIMEOUT, close_connections(node)).await;
    node.announce_exit().await;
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

async fn drain_node(node: &Node) -> Result<(), &'static str> {
    let (id, incarnation) = (node.ownership.node_id, Some(node.ownership.incarnation));
    let command = ClientCommand::SetDraining { node: id, incarnation, is_draining: true };
    let result = wait_for_controllers(node, node.controller.execute_command(command)).await?;
    result.or(Err("the node is not registered"))?;
    loop {
        let topology = wait_for_controllers(node, node.controller.read_topology()).await?;
        if !has_slots(&topology, id) {
            return Ok(());
        }
        if topology.compute_nodes.values().all(|other| other.is_down || other.is_draining) {
            return Err("no other compute node can take the slots");
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Waits for as long as the node serves slots: without the controllers, no node could take them over.
async fn wait_for_controllers<T>(
    node: &Node,
    request: impl Future<Output = T>,
) -> Result<T, &'static str> {
    let mut request = pin!(request);
    loop {
        if let Ok(response) = timeout(CONTROLLER_TIMEOUT, &mut request).await {
            return Ok(response);
        }
        if !has_slots(&node.controller.get_topology(), node.ownership.node_id)
            || check_readiness(node, false).is_err()
        {
            return Err("the controllers do not answer, and this node serves no slots");
        }
        tracing::warn!("serving until the controllers answer; a second SIGTERM exits at once");
    }
}
