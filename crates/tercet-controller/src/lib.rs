//! The controller role: membership, slot ownership and replica sets, replicated with Raft.
//!
//! The decisions and the state machine are in `tercet-cluster`. This crate adds the I/O.

pub mod admin;
mod config;
mod leader;
mod monitoring;
mod raft;
mod session;

use std::sync::Arc;

use tercet_net::{Listener, Network, Service};
use tokio::sync::watch;

pub use crate::config::ControllerConfig;
use crate::leader::Leader;
use crate::raft::RaftNode;

/// The state that the tasks of a controller share.
struct Controller {
    config: ControllerConfig,
    node: Arc<RaftNode>,
    /// Set while this controller is the leader and has a quorum.
    leader: watch::Sender<Option<Arc<Leader>>>,
}

/// Runs a controller. It returns only on an error.
pub fn run(config: ControllerConfig) -> anyhow::Result<()> {
    config.validate()?;
    build_runtime()?.block_on(run_controller(config))
}

fn build_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

async fn run_controller(config: ControllerConfig) -> anyhow::Result<()> {
    let network = Network::for_node(&config.node)?;
    let listener = network.bind(&config.node.listen).await?;
    let node = Arc::new(RaftNode::open(&config, network.clone())?);
    let controller = Arc::new(Controller { config, node, leader: watch::Sender::new(None) });
    monitoring::spawn_server(&controller, network).await?;
    tokio::spawn(accept_connections(controller.clone(), listener));
    let raft = controller.node.start_raft().await?;
    leader::run_leader_terms(&controller, &raft).await
}

async fn accept_connections(controller: Arc<Controller>, mut listener: Listener) {
    loop {
        let (preamble, connection) = listener.accept().await;
        let controller = controller.clone();
        tokio::spawn(async move {
            let result = match preamble.service {
                Service::Controller => session::serve_client(&controller, connection).await,
                Service::Raft => controller.node.serve_peer(connection).await,
                service => Err(anyhow::anyhow!("a controller does not offer service {service:?}")),
            };
            if let Err(error) = result {
                tracing::debug!(peer = preamble.address, %error, "connection closed");
            }
        });
    }
}
