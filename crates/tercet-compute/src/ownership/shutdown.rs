//! Hands the node's slots off before it exits.

use std::time::Duration;

use tercet_cluster::{ClientCommand, Topology};
use tercet_controller_client::ControllerClient;
use tercet_log::{Incarnation, NodeId};
use tokio::signal::unix::Signal;
use tokio::time::{sleep, timeout};

/// Covers a leader election.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The node keeps answering MOVED, so that clients refresh their slot map without an error.
const REDIRECT_DURATION: Duration = Duration::from_secs(1);

/// Exits the process after the first SIGTERM and a drain, or at the second SIGTERM.
pub(super) async fn drain_on_signal(
    mut signal: Signal,
    controller: ControllerClient,
    identity: (NodeId, Incarnation),
) {
    signal.recv().await;
    tracing::info!("handing slots off before exiting; a second SIGTERM exits at once");
    tokio::select! {
        _ = signal.recv() => {}
        result = drain_node(&controller, identity) => match result {
            Ok(()) => tracing::info!("all slots are handed off"),
            Err(reason) => tracing::warn!(reason, "exiting without a handoff"),
        },
    }
    // The log is written by another thread.
    sleep(Duration::from_millis(10)).await;
    std::process::exit(0);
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
            sleep(REDIRECT_DURATION).await;
            return Ok(());
        }
        if topology.compute_nodes.values().all(|other| other.is_down || other.is_draining) {
            return Err("no other compute node can take the slots");
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn has_slots(topology: &Topology, node: NodeId) -> bool {
    topology.slots.ranges().iter().any(|(_, placement)| {
        placement.assigned_owner.node == node
            || placement.advertised_owner.is_some_and(|owner| owner.node == node)
    })
}
