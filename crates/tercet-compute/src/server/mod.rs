//! Accepts client connections and balances them over the event loops.

mod connection;
mod follower_listeners;
mod reactor;
mod stalled_connections;
mod transport;
mod tunnel;
mod wake_queue;

use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::ReceiveTimestampns;
use rustix::event::epoll;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tercet_net::{TlsFiles, WatchedTls};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio_rustls::TlsAcceptor;

use self::connection::Connection;
use self::follower_listeners::open_follower_ports;
use self::reactor::Reactor;
use self::stalled_connections::close_stalled_connections;
use self::transport::Transport;
pub(crate) use self::tunnel::accept_peers;
use self::wake_queue::{WakeQueue, WakeTarget};
use crate::clients::Endpoints;
use crate::config::{ComputeConfig, KEEPALIVE_TIME};
use crate::event_loops::{Affinity, EventLoops};
use crate::node::Node;
use crate::replica_endpoint::EndpointRole;
use crate::replication::{ClockReading, read_clocks};
use crate::session::DetachedSession;
use crate::statistics::{ThreadStatistics, Total};
use crate::worker::Worker;

/// The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// File descriptors that clients may not take from connections to storage and controllers.
const RESERVED_FILE_COUNT: usize = 512;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const LISTEN_RETRY_DELAY: Duration = Duration::from_secs(1);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct ClientListener {
    sockets: Vec<(std::net::TcpListener, EndpointRole)>,
    pub replica_port: Option<u16>,
    tls: Option<WatchedTls>,
}

/// Accepts the connections of one socket.
struct Acceptor {
    role: EndpointRole,
    tls: Option<WatchedTls>,
    worker: &'static Worker,
    reactors: &'static Reactors,
}

struct Reactors {
    event_loops: Arc<EventLoops>,
    /// For each event loop. `--max-clients` bounds the channels.
    senders: Vec<mpsc::UnboundedSender<(IncomingClient, Affinity)>>,
}

enum IncomingClient {
    Accepted {
        transport: Transport,
        endpoints: Endpoints,
        accept_time: ClockReading,
        count_guard: ConnectionCountGuard,
    },
    /// With the events that its former loop has collected.
    Moved {
        connection: Box<Connection<DetachedSession>>,
        wake_target: WakeTarget,
        events: epoll::EventFlags,
    },
}

/// Counts a connection for its [`Affinity::group`] until it is dropped.
struct ConnectionCountGuard(&'static ThreadStatistics);

impl ConnectionCountGuard {
    fn new(statistics: &'static ThreadStatistics) -> Self {
        statistics.connection_count.fetch_add(1, Relaxed);
        Self(statistics)
    }
}

impl Drop for ConnectionCountGuard {
    fn drop(&mut self) {
        self.0.connection_count.fetch_sub(1, Relaxed);
    }
}

/// Lowers `config.max_clients` to what the limit on open files allows.
pub(crate) fn apply_file_limit(config: &mut ComputeConfig) {
    let file_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let max_clients = file_limit - RESERVED_FILE_COUNT.min(file_limit / 2);
    if max_clients < config.max_clients {
        tracing::info!(file_limit, max_clients, "the limit on open files lowers --max-clients");
        config.max_clients = max_clients;
    }
}

/// Further replies wait in the node's buffers, which have a budget. The kernel would take 4 MiB for each
/// client that does not read, and charge that to the node's cgroup.
const MAX_UNSENT_BYTES: u32 = 128 << 10;

fn bind_socket(address: &str) -> anyhow::Result<std::net::TcpListener> {
    let socket = std::net::TcpListener::bind(address)
        .with_context(|| format!("cannot listen on {address}"))?;
    socket.set_nonblocking(true)?;
    let options = SockRef::from(&socket);
    options.listen(LISTEN_BACKLOG)?;
    // Accepted sockets inherit these options.
    options.set_tcp_nodelay(true)?;
    options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
    setsockopt(&socket, ReceiveTimestampns, &true)?;
    Ok(socket)
}

impl ClientListener {
    /// Checks the address and the TLS files, so that a mistake is reported without a controller.
    /// The kernel refuses clients until [`Self::listen`].
    pub fn new(config: &ComputeConfig) -> anyhow::Result<Self> {
        drop(bind_socket(&config.node.listen)?);
        let tls_paths = config.tls_certificate.clone().zip(config.tls_key.clone());
        let tls = tls_paths.map(|(certificate_path, key_path)| {
            let authority_path = config.tls_client_authority.clone();
            let files = TlsFiles { certificate_path, key_path, authority_path, is_mutual: false };
            WatchedTls::start(files)
        });
        Ok(Self { sockets: Vec::new(), replica_port: None, tls: tls.transpose()? })
    }

    pub fn listen(&mut self, config: &ComputeConfig) -> anyhow::Result<()> {
        self.sockets.push((bind_socket(&config.node.listen)?, EndpointRole::Primary));
        match config.replica_listen.as_deref().map(bind_socket) {
            Some(Ok(socket)) => {
                self.replica_port = Some(socket.local_addr()?.port());
                self.sockets.push((socket, EndpointRole::Replica));
            }
            // A copy of another node's command line may have only its other ports changed.
            Some(Err(error)) => tracing::error!("serving without --replica-listen: {error:#}"),
            None => {}
        }
        Ok(())
    }

    /// Accepts connections, except that the kernel refuses them while `is_isolated` is true.
    pub async fn run(
        self,
        worker: &'static Worker,
        event_loops: Arc<EventLoops>,
        is_isolated: watch::Receiver<bool>,
    ) {
        if let Some(tls) = &self.tls {
            worker.node.network.register_client_tls(tls.clone());
        }
        let reactors = spawn_reactors(worker.node, event_loops)
            .expect("the kernel creates an epoll instance for each event loop");
        let accept_on = move |socket, role| {
            let acceptor = Acceptor { role, tls: self.tls.clone(), worker, reactors };
            tokio::task::spawn_local(acceptor.run(socket, is_isolated.clone()));
        };
        self.sockets.into_iter().for_each(|(socket, role)| accept_on(socket, role));
        tokio::task::spawn_local(open_follower_ports(worker.node, accept_on));
        close_stalled_connections(worker.node).await;
    }
}

impl Acceptor {
    async fn run(self, mut socket: std::net::TcpListener, mut is_isolated: watch::Receiver<bool>) {
        loop {
            // A new registration, because the runtime never clears the readiness of a shutdown.
            let listener = TcpListener::from_std(socket).expect("the runtime accepts a listener");
            tokio::select! {
                () = self.accept_connections(&listener) => {}
                _ = is_isolated.wait_for(|&is_isolated| is_isolated) => {}
            }
            socket = listener.into_std().expect("the runtime releases a listener");
            // On Linux this stops listening, and the socket stays bound.
            SockRef::from(&socket).shutdown(Shutdown::Read).expect("the socket is listening");
            _ = is_isolated.wait_for(|&is_isolated| !is_isolated).await;
            while let Err(error) = SockRef::from(&socket).listen(LISTEN_BACKLOG) {
                tracing::error!(%error, "cannot listen for clients again");
                tokio::time::sleep(LISTEN_RETRY_DELAY).await;
            }
        }
    }

    async fn accept_connections(&self, listener: &TcpListener) {
        let &Self { role, ref tls, worker, reactors } = self;
        let node = worker.node;
        let groups = &node.statistics.threads[..node.config.thread_count()];
        let mut sequence_numbers = vec![0_u32; groups.len()];
        loop {
            let accepted = listener.accept().await;
            let mut stream = match accepted.and_then(|(stream, _)| stream.into_std()) {
                Ok(stream) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            if node.statistics.get_connection_count() >= node.config.max_clients {
                worker.statistics.add(Total::RejectedConnections, 1);
                if tls.is_none() {
                    _ = stream.write(b"-ERR max number of clients reached\r\n");
                }
                continue;
            }
            let group = (0..groups.len())
                .min_by_key(|&group| groups[group].connection_count.load(Relaxed))
                .expect("there is at least one event loop");
            let count_guard = ConnectionCountGuard::new(&groups[group]);
            let sequence_number = sequence_numbers[group];
            sequence_numbers[group] = sequence_number.wrapping_add(1);
            let affinity = Affinity { group: group as u32, sequence_number };
            let tls_acceptor = tls.as_ref().map(|tls| tls.get_settings().acceptor.clone());
            // TLS handshakes are expensive and come in bursts, so they use every loop.
            let event_loops = &reactors.event_loops;
            let index = if tls.is_some() { group } else { event_loops.select_loop(affinity) };
            event_loops.handles()[index].spawn(async move {
                let accept_time = read_clocks();
node.confirm_default_user(accept_time).await;
                match open_transport(stream, role, tls_acceptor).await {
                    Ok((transport, endpoints)) => {
                        let client = IncomingClient::Accepted { transport, endpoints, accept_time, count_guard };
                        reactors.send_client(client, affinity);
                    }
                    Err(error) => {
                        tracing::debug!(%error, "a client connection failed before its first request");
                    }
                }
            });
        }
    }
}

impl Reactors {
    fn send_client(&self, client: IncomingClient, affinity: Affinity) {
        let result = self.senders[self.event_loops.select_loop(affinity)].send((client, affinity));
        assert!(result.is_ok(), "reactors run until the process exits");
    }
}

fn spawn_reactors(
    node: &'static Node,
    event_loops: Arc<EventLoops>,
) -> io::Result<&'static Reactors> {
    let (senders, receivers): (_, Vec<_>) =
        event_loops.handles().iter().map(|_| mpsc::unbounded_channel()).unzip();
    let reactors: &Reactors = Box::leak(Box::new(Reactors { event_loops, senders }));
    for (index, receiver) in receivers.into_iter().enumerate() {
        let event_loop = &reactors.event_loops.handles()[index];
        let _runtime_guard = event_loop.enter();
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps its descriptor open, and the reactor never replaces it.
        let epoll = unsafe { AsyncFd::register_with_interest(epoll, Interest::READABLE) }?;
        let wake_queue = WakeQueue::new(index, reactors.senders.len());
        event_loop.spawn(async move {
            tercet_data::register_serving_thread();
            let worker = Worker::get_current(node, index);
            let reactor = Reactor::new(worker, reactors, wake_queue, epoll, receiver);
            tokio::task::spawn_local(reactor.run());
        });
    }
    Ok(reactors)
}

async fn open_transport(
    stream: std::net::TcpStream,
    role: EndpointRole,
    tls_acceptor: Option<TlsAcceptor>,
) -> io::Result<(Transport, Endpoints)> {
    let endpoints = Endpoints {
        remote: stream.peer_addr()?,
        local: stream.local_addr()?,
        file_descriptor: stream.as_raw_fd(),
        role,
    };
    let Some(acceptor) = tls_acceptor else { return Ok((Transport::new(stream, None), endpoints)) };
    let handshake = Box::pin(acceptor.accept(TcpStream::from_std(stream)?));
    let (stream, tls) = tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, handshake).await??.into_inner();
    Ok((Transport::new(stream.into_std()?, Some(tls)), endpoints))
}
