//! The threads and sockets of a storage node.
//!
//! | Thread | Work | Waits for the disk |
//! |---|---|---|
//! | main | accepting, leases, topology, reports, metrics | never |
//! | `append` | append connections and the WAL write | yes |
//! | `read` and its pool | read connections | the pool only |
//! | `copy` and its pool | copies to and from peers | the pool only |
//! | `fetch` and its pool | fetches, with asynchronous reads | the pool only, for large ones |
//! | one per background task | see [`background`] | yes |

mod append;
mod background;
mod control;
mod copy;
mod disk;
mod fetch;
#[cfg(test)]
mod golden_tests;
mod hot_copies;
mod lease;
mod mark_file;
mod metrics;
mod peer_reader;
mod read;
mod readiness;
mod replica_recovery;
mod scrub;
mod throttle;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use tercet_cluster::StorageRegistration;
use tercet_controller_client::ControllerClient;
use tercet_engine::EngineError;
use tercet_engine::fs::LocalFileSystem;
use tercet_log::replica::{ConnectionId, ProtocolError};
use tercet_log::{Incarnation, NodeId, Slot, Time};
use tercet_net::data_directory::prepare_data_directory;
use tercet_net::threads::{shorten_time_slice, spawn_runtime};
use tercet_net::{Listener, Network, Service, clock, disk_trust};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;

use self::append::AppendState;
use self::background::BackgroundState;
use self::disk::Disk;
use self::metrics::Metrics;
use crate::StorageConfig;
use crate::node::{RecoveredDisk, StorageNode};

const REGISTRATION_CHECK_INTERVAL: Duration = Duration::from_secs(2);

struct Server {
    config: StorageConfig,
    node: StorageNode<LocalFileSystem>,
    /// See [`disk_trust`].
    boot_id: Option<u64>,
    network: Network,
    controller: ControllerClient,
    metrics: Arc<Metrics>,
    append_runtime: Handle,
    read_runtime: Handle,
    urgent_read_runtime: Handle,
    copy_runtime: Handle,
    fetch_jobs: mpsc::UnboundedSender<fetch::FetchJob>,
    append: AppendState,
    background: BackgroundState,
    disk: Arc<Disk>,
    catch_up_period: Mutex<copy::CatchUpPeriod>,
    /// When the last large response to a claim's copy request arrived. Locked while one is received.
    large_response_time: tokio::sync::Mutex<Option<Instant>>,
    /// For the snapshots that this node sends.
    snapshot_permits: tokio::sync::Semaphore,
    report_requested: Notify,
    /// The slots whose digests are compared again soon.
    suspect_slots: Mutex<BTreeSet<Slot>>,
    peer_links: Mutex<BTreeMap<NodeId, peer_reader::PeerLink>>,
    contacts: Mutex<readiness::Contacts>,
    fatal_errors: mpsc::Sender<EngineError>,
}

impl Server {
    fn stop_process(&self, error: EngineError) {
        // If the channel is full, an earlier error is already stopping the process.
        _ = self.fatal_errors.try_send(error);
    }

    /// For errors of work that is retried later.
    fn handle_engine_error(&self, task: &str, error: EngineError) {
        self.metrics.io_errors.inc();
        if error.is_fatal() {
            self.stop_process(error);
        } else {
            tracing::error!(%error, task, "a storage task failed and will be retried");
        }
    }
}

fn read_clock() -> Time {
    Time(clock::read_monotonic_ns())
}

/// Runs a storage node until its disk fails. Killing the process is a safe way to stop it.
pub fn run(config: StorageConfig) -> anyhow::Result<()> {
    Builder::new_current_thread().enable_all().build()?.block_on(run_server(config))
}

async fn run_server(config: StorageConfig) -> anyhow::Result<()> {
    let network = Network::for_node(&config.node)?;
    let describe_error = || format!("cannot open --data-dir {}", config.data_dir.display());
    let mut fs = prepare_data_directory(&config.data_dir, config.allow_volatile_data_dir)
        .and_then(|()| LocalFileSystem::new(&config.data_dir))
        .with_context(describe_error)?;
    let release_queue = fs.enable_release_queue();
    let io_tracker = fs.get_io_tracker();
    let disk = Arc::new(Disk::new(&config));
    fs.set_read_observer({
        let disk = disk.clone();
        move |byte_count, latency| {
            disk.lock_scheduler().record_read(byte_count, latency, read_clock())
        }
    });
    let started_server = Arc::new(OnceLock::new());
    let metrics = metrics::spawn_endpoints(&config.node, started_server.clone()).await?;
    let controller =
        ControllerClient::spawn(network.clone(), config.node.network.controllers.clone());
    // Recovery writes files, so it waits until this binary is known to support the cluster version.
    controller.watch_topology().wait_for(|topology| topology.version > 0).await?;
    let mut options = config.build_node_options();
    options.mark_store = Some(Arc::new(mark_file::MarkFile::default()));
    let mut recovered =
        RecoveredDisk::open(fs, options, rand::random()).with_context(describe_error)?;
    let mut listener = network.bind(&config.node.listen).await?;
    let (id, registration) = register_disk(&mut recovered, &config, &controller)
        .await
        .context("cannot register with the controllers")?;
    let topology =
        replica_recovery::wait_for_valid_topology(&mut recovered, id, &controller).await?;
    metrics.io_errors.inc_by(recovered.has_found_damage.into());
    let (node, writer) = StorageNode::start(recovered, id, &topology, read_clock());

    let (fatal_errors, mut fatal_error_receiver) = mpsc::channel(1);
    let (fetch_jobs, fetch_job_receiver) = mpsc::unbounded_channel();
    let server = Arc::new(Server {
        boot_id: node.accepts_trust().then(rand::random),
        node,
        network,
        controller,
        metrics,
        append_runtime: spawn_runtime("append")?,
        read_runtime: spawn_runtime("read")?,
        urgent_read_runtime: spawn_runtime("fetch")?,
        copy_runtime: spawn_runtime("copy")?,
        fetch_jobs,
        append: AppendState::new(&config),
        background: BackgroundState::new(disk.clone(), release_queue),
        disk,
        catch_up_period: Mutex::default(),
        large_response_time: Default::default(),
        snapshot_permits: tokio::sync::Semaphore::new(read::MAX_SNAPSHOT_STREAM_COUNT),
        report_requested: Notify::new(),
        suspect_slots: Mutex::default(),
        peer_links: Mutex::default(),
        contacts: Mutex::default(),
        fatal_errors,
        config,
    });
    started_server.get_or_init(|| server.clone());
    listener.set_runtime(Service::Append, server.append_runtime.clone());
    listener.set_runtime(Service::Copy, server.copy_runtime.clone());
    listener.set_runtime(Service::Read, server.read_runtime.clone());
    listener.set_runtime(Service::DigestRelay, server.read_runtime.clone());
    listener.set_runtime(Service::UrgentRead, server.urgent_read_runtime.clone());
    listener.set_runtime(Service::StorageControl, server.read_runtime.clone());
    background::spawn_threads(&server)?;
    fetch::spawn_task(&server, fetch_job_receiver)
        .context("cannot set up asynchronous reads; check the sysctl fs.aio-max-nr")?;
    server.append_runtime.spawn(append::write_batches(server.clone(), writer));
    // This thread grants the leases for which reads wait. Threads that start later would inherit this.
    if let Err(error) = shorten_time_slice() {
        tracing::warn!(%error, "cannot shorten the time slice of the lease thread, so reads may be slower");
    }
    tokio::spawn(accept_connections(server.clone(), listener));
    tokio::spawn(follow_topology(server.clone()));
    tokio::spawn(control::watch_peers(server.clone()));
    tokio::spawn(readiness::watch_zone(server.clone()));
    tokio::spawn(server.disk.clone().watch_operations(io_tracker));
    tokio::spawn(lease::send_reports(server.clone()));
    tracing::info!(node = %server.node.id(), address = server.config.node.listen, "storage node started");

    tokio::select! {
        Some(error) = fatal_error_receiver.recv() => {
            Err(error).context("stopping, because the state of the disk is unknown")
        }
        result = maintain_registration(&server, registration) => {
            result.context("stopping, because the controllers refuse this node")
        }
    }
}

/// Returns the node's ID and the registration of this boot.
async fn register_disk(
    disk: &mut RecoveredDisk<LocalFileSystem>,
    config: &StorageConfig,
    controller: &ControllerClient,
) -> anyhow::Result<(NodeId, StorageRegistration)> {
    let (zone, address) = (&config.node.zone, config.node.advertised_address());
    let registration = disk.build_registration(zone, address, Incarnation(rand::random()));
    let (_, recorded_mark) = controller.register_storage(registration).await?;
    match &config.accept_data_loss {
        Some(name) if *name == disk.format_boot_name(recorded_mark) => {
            tracing::warn!("accepting data loss in this start");
            replica_recovery::record_data_loss(controller).await;
            disk.accept_data_loss();
        }
        Some(name) => {
            tracing::warn!("ignoring --accept-data-loss: {name:?} is not this disk's last boot");
        }
        None => {}
    }
    disk.start_boot(controller.get_topology().cluster_id, recorded_mark)?;
    let registration = disk.build_registration(zone, address, Incarnation(rand::random()));
    let (id, _) = controller.register_storage(registration.clone()).await?;
    tracing::info!(boot_name = %disk.format_boot_name(None), "registered the disk");
    Ok((id, registration))
}

/// Returns only if the controllers refuse the node, or have accepted a copy of its disk.
async fn maintain_registration(
    server: &Server,
    registration: StorageRegistration,
) -> anyhow::Result<()> {
    loop {
        sleep(REGISTRATION_CHECK_INTERVAL).await;
        server.node.lock_replica().check_not_superseded()?;
        let topology = server.controller.get_topology();
        // A copy of this disk can have registered at another address.
        let has_other_address = (topology.storage_nodes.get(&server.node.id()))
            .is_some_and(|node| node.address != server.config.node.advertised_address());
        if has_other_address || server.node.needs_registration(&topology) {
            let (_, mark) = server.controller.register_storage(registration.clone()).await?;
            server.node.lock_replica().check_boot_count(mark.unwrap_or_default().boot_count)?;
            tracing::warn!("registered again, because this node was removed or superseded");
        }
    }
}

async fn accept_connections(server: Arc<Server>, mut listener: Listener) {
    for id in (1..).map(ConnectionId) {
        let (preamble, connection) = listener.accept().await;
        let runtime = match preamble.service {
            Service::Append => server.append_runtime.clone(),
            Service::Read | Service::StorageControl | Service::DigestRelay => {
                server.read_runtime.clone()
            }
            Service::UrgentRead => server.urgent_read_runtime.clone(),
            Service::Copy => server.copy_runtime.clone(),
            _ => Handle::current(),
        };
        let server = server.clone();
        runtime.spawn(async move {
            let result = match preamble.service {
                Service::Append => append::serve_connection(&server, id, connection).await,
                Service::Lease => lease::serve_connection(&server, id, connection).await,
                Service::Read | Service::UrgentRead | Service::Copy => {
                    read::serve_connection(&server, preamble.service, connection).await
                }
                Service::StorageControl => control::serve_connection(&server, connection).await,
                Service::DigestRelay => peer_reader::accept_relay(&server, connection).await,
                Service::DiskTrust => {
                    let (boot_id, node) = (server.boot_id, &server.node);
                    let (is_waiting, trust) = (node.is_disk_unconfirmed(), || node.trust_disk());
                    disk_trust::serve_connection(connection, boot_id, is_waiting, trust)
                        .await
                        .map_err(Into::into)
                }
                _ => Err(anyhow::anyhow!("a storage node does not provide this service")),
            };
            match result {
                Err(error) if !is_expected_disconnect(&error) => {
                    tracing::warn!(?preamble, %error, "closing a connection");
                }
                _ => tracing::debug!(?preamble, ?result, "a connection ended"),
            }
        });
    }
}

/// Compute nodes keep calling the previous disk at this address until its replicas are replaced.
fn is_expected_disconnect(error: &anyhow::Error) -> bool {
    error.is::<io::Error>() || matches!(error.downcast_ref(), Some(ProtocolError::WrongNode { .. }))
}

async fn follow_topology(server: Arc<Server>) {
    let mut topologies = server.controller.watch_topology();
    loop {
        let topology = topologies.borrow_and_update().clone();
        server.node.apply_topology(&topology, read_clock());
        server.append.request_batch();
        if topologies.changed().await.is_err() {
            return;
        }
    }
}
