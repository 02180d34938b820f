//! Opens and accepts internal connections.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tercet_wire::{ClusterVersion, VersionError};
use tokio::io::{AsyncReadExt, AsyncWriteExt, split};
use tokio::net::{TcpListener, TcpStream, lookup_host};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::clock::read_wall_clock_ms;
use crate::connection::make_invalid_data_error;
use crate::credentials::{Credentials, NODE_NAME};
use crate::dialer::{Dialer, create_socket};
use crate::exit::exit_process;
use crate::handshake::{encode_version_header, read_version_header};
use crate::version::{KnownVersion, VersionRange};
use crate::{Connection, NetworkConfig, NodeConfig, Peer, Preamble, Service, Validity, WatchedTls};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PENDING_HANDSHAKES: usize = 1024;
/// The unauthenticated connections of one port get at most one in this many of the open files.
const FILES_PER_UNAUTHENTICATED_CONNECTION: u64 = 8;
/// Every node reconnects at once when the controller leader fails, and a dropped SYN costs 1 s.
const LISTEN_BACKLOG: u32 = 4096;
pub(crate) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// After a long partition, a new connection works sooner than TCP's retransmission backoff allows.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(3);
const WARNING_INTERVAL_MS: u64 = 10_000;

/// This process's identity on the internal network. Cheap to clone.
#[derive(Clone, Default)]
pub struct Network {
    zone: Arc<str>,
    address: Arc<str>,
    credentials: Option<Arc<Credentials>>,
    /// What a compute node presents to Redis clients.
    client_tls: Arc<OnceLock<WatchedTls>>,
    last_warning_period: Arc<AtomicU64>,
    version: KnownVersion,
    cluster_id: Arc<AtomicU64>,
    dialer: Dialer,
}

impl Network {
    /// Fails if a listening address is beyond loopback and there are no credentials, or if the
    /// other nodes cannot connect to the advertised address.
    pub fn for_node(config: &NodeConfig) -> io::Result<Self> {
        let (zone, address) = (config.zone.as_str().into(), config.advertised_address().into());
        let network = Self { zone, address, ..Self::for_admin(&config.network)? };
        for address in config.metrics_listen.iter().chain([&config.listen]) {
            network.check_listen_address(address)?;
        }
        config.check_advertised_address()?;
        config.check_reachable(&config.listen)?;
        Ok(network)
    }

    pub fn for_admin(config: &NetworkConfig) -> io::Result<Self> {
        let credentials = config.credentials.as_deref().map(Credentials::load).transpose()?;
        Ok(Self { credentials: credentials.map(Arc::new), ..Self::default() })
    }

    /// The gate of a new message or file format: write it only if this is at least its version.
    /// Until the process has a topology, this is the lowest version that the build supports.
    #[inline]
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.version.get_range().min
    }

    /// Records the version of a topology. Ends the process if this build does not support it.
    pub fn adopt_cluster_version(&self, version: ClusterVersion) {
        version.check_support().unwrap_or_else(|error| exit_process(error));
        self.version.raise_to(version);
    }

    /// 0 until the process knows its cluster.
    pub fn get_cluster_id(&self) -> u64 {
        self.cluster_id.load(Ordering::Relaxed)
    }

    /// A process belongs to one cluster for life, so only the first ID other than 0 has an effect.
    pub fn adopt_cluster_id(&self, cluster_id: u64) {
        _ = self.cluster_id.compare_exchange(0, cluster_id, Ordering::Relaxed, Ordering::Relaxed);
    }

    pub fn is_admin_command(&self) -> bool {
        self.address.is_empty()
    }

    /// A cluster that replaces another can have the same addresses, credentials and node IDs.
    fn check_caller_cluster(&self, preamble: &Preamble) -> io::Result<()> {
        let (expected, actual) = (self.get_cluster_id(), preamble.cluster_id);
        let is_exempt = match preamble.service {
            // The leader compares the IDs, so that the caller gets an authenticated refusal.
            Service::Controller => true,
            // The caller names one process by its random ID.
            Service::DiskTrust => true,
            // A controller with an empty disk learns the ID from its peers.
            Service::Raft => expected == 0 || actual == 0,
            _ => false,
        };
        if actual == expected || is_exempt {
            return Ok(());
        }
        Err(make_invalid_data_error(format!(
            "refused a connection from {:?}: its cluster is {actual:016x}, expected {expected:016x}",
            preamble.address
        )))
    }

    /// Returns once one of `addresses` has been resolved, or all lookups have failed. Call it before
    /// starting a short timeout: a first lookup takes 5 s if a name server is silent.
    pub async fn wait_for_name_resolution(&self, addresses: &[String]) {
        let lookups = addresses.iter().map(|address| self.dialer.resolve_address(address));
        let mut lookups = FuturesUnordered::from_iter(lookups);
        while let Some(Err(_)) = lookups.next().await {}
    }

    /// Only the first call has an effect.
    pub fn register_client_tls(&self, tls: WatchedTls) {
        self.client_tls.get_or_init(|| tls);
    }

    pub fn get_node_certificate_validity(&self) -> Option<Validity> {
        Some(self.credentials.as_ref()?.tls.get_settings().validity)
    }

    pub fn get_client_certificate_validity(&self) -> Option<Validity> {
        Some(self.client_tls.get()?.get_settings().validity)
    }

    /// The file with the initial password of the Redis user `default`, if the cluster has credentials.
    pub fn get_password_path(&self) -> Option<&std::path::Path> {
        Some(&self.credentials.as_ref()?.password_path)
    }

    pub fn check_listen_address(&self, address: &str) -> io::Result<()> {
        let refuse = |error| add_context(error, "listen on", address);
        let mut socket_addresses = address.to_socket_addrs().map_err(refuse)?;
        if self.credentials.is_none() && socket_addresses.any(|address| !address.ip().is_loopback())
        {
            return Err(refuse(io::Error::other(
                "an address beyond loopback needs credentials. Run `tercet create-credentials DIR` \
                 once, and pass `--credentials DIR` to every node",
            )));
        }
        Ok(())
    }

    /// Fails after 5 s. Callers that must fail over sooner add their own timeout.
    pub async fn connect(&self, address: &str, service: Service) -> io::Result<Connection> {
        let preamble = Preamble {
            service,
            zone: self.zone.to_string(),
            address: self.address.to_string(),
            cluster_id: self.get_cluster_id(),
            target_address: address.to_owned(),
        };
        let handshake = async {
            let mut stream = self.dialer.open_stream(address).await?;
            configure_socket(&stream)?;
            SockRef::from(&stream).set_tcp_user_timeout(Some(DELIVERY_TIMEOUT))?;
            if service == Service::Forward {
                // The kernel must not retransmit commands that their client has abandoned.
                stream.set_zero_linger()?;
            }
            stream.write_all(&preamble.encode_with_versions(self.version.get_range())).await?;
            let peer_versions = read_version_header(&mut stream).await?;
            self.check_listener_versions(service, peer_versions)?;
            let peer = Peer { socket_address: stream.peer_addr()?, max_version: peer_versions.max };
            let version = self.version.clone();
            match (stream.read_u8().await? != 0, &self.credentials) {
                (false, None) => Ok(Connection::new(stream.into_split(), peer, version)),
                (true, Some(credentials)) => {
                    let name = NODE_NAME.try_into().expect("NODE_NAME is a valid DNS name");
                    let connector = credentials.tls.get_settings().connector.clone();
                    let connector = connector.expect("the credentials are for mutual TLS");
                    let stream = connector.connect(name, stream).await?;
                    Ok(Connection::new(split(stream), peer, version))
                }
                (true, None) => Err(make_invalid_data_error("the node requires --credentials")),
                (false, Some(_)) => {
                    Err(make_invalid_data_error("the node runs without --credentials"))
                }
            }
        };
        let result = timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from).flatten();
        let result = result.map_err(|error| add_context(error, "connect to", address));
        result.inspect_err(|error| self.warn_if_incompatible(error))
    }

    /// Ends an admin command or a starting node that a controller refuses as outdated. The handshake
    /// is not authenticated, so it never ends a node that has joined its cluster.
    fn check_listener_versions(&self, service: Service, peer: VersionRange) -> io::Result<()> {
        if peer.min > ClusterVersion::MAX
            && matches!(service, Service::Controller | Service::Raft)
            && (self.is_admin_command() || self.version.is_unknown())
        {
            exit_process(VersionError::TooHigh(peer.min));
        }
        self.version.get_range().check_overlap(peer)
    }

    /// Callers retry silently, but only an operator can fix mismatched credentials, versions or names.
    pub fn warn_if_incompatible(&self, error: &io::Error) {
        let period = read_wall_clock_ms() / WARNING_INTERVAL_MS;
        if error.kind() == io::ErrorKind::InvalidData
            && self.last_warning_period.swap(period, Ordering::Relaxed) != period
        {
            tracing::warn!("{error}");
        }
    }

    pub async fn bind(&self, address: &str) -> io::Result<Listener> {
        self.check_listen_address(address)?;
        Ok(Listener {
            network: self.clone(),
            socket: bind_socket(address).await?,
            handshakes: JoinSet::new(),
            max_handshake_count: compute_connection_limit(MAX_PENDING_HANDSHAKES),
            runtimes: Vec::new(),
        })
    }
}

pub struct Listener {
    socket: TcpListener,
    network: Network,
    handshakes: JoinSet<io::Result<(Preamble, Connection)>>,
    max_handshake_count: usize,
    runtimes: Vec<(Service, Handle)>,
}

impl Listener {
    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Registers connections of `service` with `runtime`, so that their traffic wakes only the
    /// thread that serves them.
    pub fn set_runtime(&mut self, service: Service, runtime: Handle) {
        self.runtimes.push((service, runtime));
    }

    /// Returns the next connection whose handshake succeeded. Cancellation-safe.
    pub async fn accept(&mut self) -> (Preamble, Connection) {
        loop {
            tokio::select! {
                accepted = self.socket.accept(), if self.handshakes.len() < self.max_handshake_count => {
                    match accepted {
                        Ok((stream, _)) => {
                            let handshake = answer_handshake(stream, self.network.clone(), self.runtimes.clone());
                            let handshake = timeout(HANDSHAKE_TIMEOUT, handshake);
                            self.handshakes.spawn(async { handshake.await? });
                        }
                        Err(error) => {
                            tracing::warn!(%error, "cannot accept an internal connection");
                            sleep(ACCEPT_RETRY_DELAY).await;
                        }
                    }
                }
                Some(result) = self.handshakes.join_next() => {
                    match result.map_err(io::Error::from).flatten() {
                        Ok(accepted) => return accepted,
                        Err(error) => tracing::debug!(%error, "internal handshake failed"),
                    }
                }
            }
        }
    }
}

async fn answer_handshake(
    mut stream: TcpStream,
    network: Network,
    runtimes: Vec<(Service, Handle)>,
) -> io::Result<(Preamble, Connection)> {
    configure_socket(&stream)?;
    let (credentials, version) = (network.credentials.clone(), network.version.clone());
    let header = encode_version_header(version.get_range());
    stream.write_all(&[&header[..], &[credentials.is_some().into()]].concat()).await?;
    let peer_versions = read_version_header(&mut stream).await?;
    // Closing with unread input resets the connection, which can discard the answer.
    let preamble = Preamble::read_body(&mut stream).await?;
    version.get_range().check_overlap(peer_versions)?;
    network
        .check_caller_cluster(&preamble)
        .inspect_err(|error| network.warn_if_incompatible(error))?;
    let peer = Peer { socket_address: stream.peer_addr()?, max_version: peer_versions.max };
    if let Some((_, runtime)) = runtimes.iter().find(|(service, _)| *service == preamble.service) {
        let _guard = runtime.enter();
        stream = TcpStream::from_std(stream.into_std()?)?;
    }
    let connection = match credentials {
        Some(credentials) => {
            let acceptor = credentials.tls.get_settings().acceptor.clone();
            Connection::new(split(acceptor.accept(stream).await?), peer, version)
        }
        None => Connection::new(stream.into_split(), peer, version),
    };
    Ok((preamble, connection))
}

/// Lowers `max_count` so that unauthenticated connections leave files for the node's own work.
pub(crate) fn compute_connection_limit(max_count: usize) -> usize {
    let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (file_limit / FILES_PER_UNAUTHENTICATED_CONNECTION).clamp(1, max_count as u64) as usize
}

fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    // Keepalive frees the connections of a machine that lost power.
    let keepalive =
        TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(stream).set_tcp_keepalive(&keepalive)?;
    crate::retransmission::shorten_retransmission_timeout(stream);
    stream.set_nodelay(true)
}

pub(crate) async fn bind_socket(address: &str) -> io::Result<TcpListener> {
    let bind = async {
        let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = create_socket(address)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind.await.map_err(|error| add_context(error, "listen on", address))
}

fn add_context(error: io::Error, action: &str, address: &str) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {action} {address}: {error}"))
}
