//! The compute role: serves Redis clients from memory, and logs every change to storage.
//!
//! Each layer imports only those before it, which `tests/layers.rs` checks:
//!
//! 1. The back end: [`replication`], [`residency`] and [`ownership`]. It reaches the slots' tables
//!    only through [`slot_store`].
//! 2. The state that connections share, such as [`slots`], `clients` and `pubsub`.
//! 3. `node`, which holds one of each, and `worker`, its counterpart for one thread.
//! 4. `execution`, from commands to a record.
//! 5. `session`, the protocol state of a connection, with `commands`, those that use it or the node.
//! 6. `server`, the sockets, and the tasks of `maintenance`.

mod acl;
mod address_space;
mod client_memory;
mod clients;
mod commands;
mod commit_dependency;
mod config;
mod deallocator;
mod diagnostics;
pub mod event_loops;
mod execution;
mod expiry;
mod feed_manager;
mod follower_ports;
mod forwarding;
#[cfg(test)]
mod golden_tests;
mod import_lease;
mod key_counts;
mod key_profile;
mod key_rankings;
mod key_statistics;
mod keyspace_calls;
mod log_runs;
mod long_names;
mod maintenance;
mod map_reload;
mod memory_plan;
mod metadata;
mod metadata_encoding;
mod metrics;
mod node;
pub mod overcommit;
mod owned_command;
mod ownership;
mod pubsub;
mod quarantine;
mod read_indexes;
mod replica_endpoint;
pub mod replication;
pub mod residency;
mod running_scripts;
mod scan_durations;
mod script_memory;
mod script_sharing;
mod script_store;
mod server;
mod session;
mod settings;
mod shards;
mod shutdown;
mod slot_history;
pub mod slot_store;
pub mod slots;
mod slow_replica_reads;
mod standby;
mod statistics;
mod tracking;
mod worker;

use std::sync::{Arc, OnceLock};

use prometheus_client::registry::Registry;
use tercet_controller_client::ControllerClient;
use tercet_net::threads::spawn_runtime;
use tercet_net::{Listener, Network, Service, monitoring};
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

pub use crate::config::ComputeConfig;
use crate::config::replace_port;
use crate::event_loops::EventLoops;
pub use crate::metadata::convert_restored_value;
use crate::node::Node;
use crate::ownership::Dependencies;
use crate::server::ClientListener;
use crate::shutdown::drain_on_signal;
use crate::slots::Slots;

/// Runs a compute node until the process exits.
pub fn run(config: ComputeConfig) -> anyhow::Result<()> {
    if let Err(error) = address_space::spawn_holder() {
        tracing::warn!(%error, "cannot start memory-holder, so a crash will be detected later");
    }
    // This thread renews leases, so it runs nothing that clients can delay.
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(run_node(config))
}

async fn run_node(mut config: ComputeConfig) -> anyhow::Result<()> {
    server::apply_file_limit(&mut config);
    memory_plan::apply_memory_plan(&mut config)?;
    // The first reading calibrates the cycle counter, which takes milliseconds.
    quanta::Instant::now();
    let network = Network::for_node(&config.node)?;
    for address in config.replica_listen.iter().chain(&config.bus_listen) {
        network.check_listen_address(address)?;
        config.node.check_reachable(address)?;
    }
    let mut client_listener = ClientListener::new(&config)?;
    let started_node = Arc::new(OnceLock::new());
    let (isolation_sender, is_isolated) = watch::channel(false);
    let check_readiness = {
        let started_node = started_node.clone();
        move || {
            let node = started_node.get().ok_or("the node has not registered with the controllers");
            metrics::check_readiness(*node?, *is_isolated.borrow())
        }
    };
    let served_registry = Arc::new(OnceLock::new());
    let routes = Default::default();
    monitoring::spawn_server(&config.node, served_registry.clone(), check_readiness, routes)
        .await?;
    let maintenance_thread = spawn_runtime("maintenance".to_owned())?;
    let (mut bus_listener, bus_address) = bind_bus(&config, &network, &maintenance_thread).await?;

    let controller =
        ControllerClient::spawn(network.clone(), config.node.network.controllers.clone());
    quarantine::spawn_tasks(controller.clone())?;
    let slots = Arc::new(Slots::start()?);
    let event_loops = Arc::new(EventLoops::start(config.thread_count())?);
    bus_listener.set_runtime(Service::ReadIndex, event_loops.get_link_runtime().clone());
    let mut registry = Registry::with_prefix("tercet_compute");
    let dependencies = Dependencies {
        network: network.clone(),
        controller: controller.clone(),
        bus_address,
        slots: slots.clone(),
        event_loops: event_loops.clone(),
    };
    // A registered node gets slots, so it must not wait for the controllers afterwards.
    let stored_history = controller.read_slot_history(config.node.advertised_address()).await;
    let topology = controller.read_topology().await;
    let initial_users = metadata::load_initial_users(network.get_password_path(), &topology)?;
    let follows_crash = (topology.compute_nodes.values())
        .any(|node| node.address == config.node.advertised_address() && !node.is_draining);
    // Listening first keeps a duplicate process from displacing the one that has the address.
    client_listener.listen(&config)?;
    tokio::spawn(replication::track_controller_clocks(network.clone(), controller.clone()));
    let ownership = ownership::start(&config, dependencies, &mut registry).await?;

    let node =
        Node::create(config, network, controller, ownership, slots, stored_history, initial_users)?;
    node.spawn_index_client()?;
    if follows_crash {
        node.record_restart();
    }
    tokio::spawn(drain_on_signal(signal(SignalKind::terminate())?, node));
    metrics::register_collector(node, &mut registry);
    served_registry.get_or_init(|| registry);
    started_node.get_or_init(|| node);
    tracing::info!(address = node.config.node.listen, "serving clients");
    maintenance_thread.spawn(node.scripts.store_scripts());
    maintenance_thread.spawn(async move {
        tokio::task::spawn_local(node.scripts.exchange_missed_scripts());
        tokio::task::spawn_local(import_lease::monitor_import_lease(node));
        tokio::task::spawn_local(key_rankings::collect_key_statistics(node));
        maintenance::spawn_tasks(
            node,
            client_listener,
            bus_listener,
            event_loops,
            isolation_sender,
        );
    });
    Err(node.controller.wait_for_refusal().await.into())
}

/// Returns the Pub/Sub listener, registered with `runtime`, and its advertised address.
async fn bind_bus(
    config: &ComputeConfig,
    network: &Network,
    runtime: &Handle,
) -> anyhow::Result<(Listener, String)> {
    let address = config.bus_listen.clone().unwrap_or_else(|| replace_port(&config.node.listen, 0));
    let network = network.clone();
    let listener = runtime.spawn(async move { network.bind(&address).await }).await??;
    let port = listener.local_address()?.port();
    Ok((listener, replace_port(config.node.advertised_address(), port)))
}
