//! The controller role: membership, slot ownership and replica sets, replicated with Raft.
//!
//! The decisions and the state machine are in `tercet-cluster`. This crate adds the I/O.

#![forbid(unsafe_code)]

pub mod admin;
mod config;
mod leader;
mod monitoring;
mod raft;
mod registration;
mod relay;
mod session;
mod upgrade;

use std::sync::Arc;

use anyhow::Context;
use tercet_cluster::message::{ClockReport, Hello};
use tercet_net::clock::read_wall_clock_ms;
use tercet_net::data_directory::prepare_data_directory;
use tercet_net::threads::spawn_runtime;
use tercet_net::{Connection, Listener, Network, Service};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::watch;

pub use crate::config::{BalanceCriterion, ControllerConfig};
use crate::leader::Leader;
use crate::raft::RaftNode;
use crate::relay::RelayFactory;

/// The state that the tasks of a controller share.
struct Controller {
    config: ControllerConfig,
    node: Arc<RaftNode>,
    relays: RelayFactory,
    /// Serves clients, so that thousands of them cannot delay Raft on the main thread.
    session_runtime: Handle,
    /// Set while this controller is the leader and has a quorum.
    leader: watch::Sender<Option<Arc<Leader>>>,
}

/// Runs a controller. It returns only on an error.
pub fn run(config: ControllerConfig) -> anyhow::Result<()> {
    config.validate()?;
    build_runtime()?.block_on(run_controller(config))
}

fn build_runtime() -> std::io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

async fn run_controller(config: ControllerConfig) -> anyhow::Result<()> {
    let session_runtime = spawn_runtime("sessions")?;
    // After a partition, thousands of TLS handshakes would delay the reports of connected nodes.
    let handshake_runtime = spawn_runtime("handshakes")?;
    let network = Network::for_node(&config.node)?;
    let (listener_network, address) = (network.clone(), config.node.listen.clone());
    let mut listener =
        handshake_runtime.spawn(async move { listener_network.bind(&address).await }).await??;
    listener.set_runtime(Service::Raft, Handle::current());
    listener.set_runtime(Service::Controller, session_runtime.clone());
    let open_node = || {
        prepare_data_directory(&config.data_dir, config.allow_volatile_data_dir)?;
        RaftNode::open(&config.node, &config.data_dir, network.clone())
    };
    let describe_error = || format!("cannot open --data-dir {}", config.data_dir.display());
    let node = Arc::new(open_node().with_context(describe_error)?);
    let (relays, leader) = (RelayFactory::new(network.clone()), watch::Sender::new(None));
    let controller = Arc::new(Controller { config, node, relays, session_runtime, leader });
    monitoring::spawn_server(&controller, network).await?;
    handshake_runtime.spawn(accept_connections(controller.clone(), listener, Handle::current()));
    let raft = controller.node.start_raft().await?;
    tokio::select! {
        result = leader::run_leader_terms(&controller, &raft) => result,
        () = controller.node.wait_until_superseded() => {
            let address = controller.config.node.advertised_address();
            anyhow::bail!("another running controller has the advertised address {address}")
        }
    }
}

async fn send_clock(controller: &Controller, mut connection: Connection) -> anyhow::Result<()> {
    connection.receive::<Hello>().await?;
    let zone = controller.config.node.zone.clone();
    Ok(connection.send(&ClockReport { zone, wall_clock_ms: read_wall_clock_ms() }).await?)
}

async fn accept_connections(
    controller: Arc<Controller>,
    mut listener: Listener,
    raft_runtime: Handle,
) {
    loop {
        let (preamble, connection) = listener.accept().await;
        let controller = controller.clone();
        let runtime = if preamble.service == Service::Raft {
            raft_runtime.clone()
        } else {
            controller.session_runtime.clone()
        };
        runtime.spawn(async move {
            let (address, peer) = (preamble.address.clone(), connection.sender.peer());
            let _guard = controller.node.peer_versions.track_connection(address, peer);
            let result = match preamble.service {
                Service::Controller => session::serve_client(&controller, connection).await,
                Service::Raft => controller.node.serve_peer(&preamble, connection).await,
                Service::Clock => send_clock(&controller, connection).await,
                Service::DiskTrust => controller.node.serve_disk_trust(connection).await,
                service => Err(anyhow::anyhow!("a controller does not offer service {service:?}")),
            };
            if let Err(error) = result {
                tracing::debug!(peer = preamble.address, %error, "connection closed");
            }
        });
    }
}
