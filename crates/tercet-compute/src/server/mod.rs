//! Accepts client connections and balances them over the event loops.

mod connection;
mod reactor;
mod stalled_connections;
mod transport;
mod tunnel;
mod wake_queue;

use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use rustix::event::epoll;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tercet_net::{TlsFiles, WatchedTls};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio_rustls::TlsAcceptor;

use self::reactor::Reactor;
use self::stalled_connections::close_stalled_connections;
use self::transport::Transport;
pub(crate) use self::tunnel::accept_peers;
use self::wake_queue::WakeQueue;
use crate::clients::Endpoints;
use crate::config::{ComputeConfig, KEEPALIVE_TIME};
use crate::event_loops::EventLoops;
use crate::node::Node;
use crate::replica_endpoint::EndpointRole;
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
    reactors: Rc<[ReactorHandle]>,
}

struct ReactorHandle {
    event_loop: Handle,
    statistics: &'static ThreadStatistics,
    sender: mpsc::UnboundedSender<AcceptedClient>,
}

struct AcceptedClient {
    transport: Transport,
    endpoints: Endpoints,
    count_guard: ConnectionCountGuard,
}

/// Counts a connection for its event loop until it is dropped.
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

fn bind_socket(address: &str) -> anyhow::Result<std::net::TcpListener> {
    let socket = std::net::TcpListener::bind(address)
        .with_context(|| format!("cannot listen on {address}"))?;
    socket.set_nonblocking(true)?;
    let options = SockRef::from(&socket);
    options.listen(LISTEN_BACKLOG)?;
    // Accepted sockets inherit these options.
    options.set_tcp_nodelay(true)?;
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
    Ok(socket)
}

impl ClientListener {
    pub fn bind(config: &ComputeConfig) -> anyhow::Result<Self> {
        let mut sockets = vec![(bind_socket(&config.node.listen)?, EndpointRole::Primary)];
        let mut replica_port = None;
        match config.replica_listen.as_deref().map(bind_socket) {
            Some(Ok(socket)) => {
                replica_port = Some(socket.local_addr()?.port());
                sockets.push((socket, EndpointRole::Replica));
            }
            // A copy of another node's command line may have only its other ports changed.
            Some(Err(error)) => tracing::error!("serving without --replica-listen: {error:#}"),
            None => {}
        }
        let tls_paths = config.tls_certificate.clone().zip(config.tls_key.clone());
        let tls = tls_paths.map(|(certificate_path, key_path)| {
            let authority_path = config.tls_client_authority.clone();
            let files = TlsFiles { certificate_path, key_path, authority_path, is_mutual: false };
            WatchedTls::start(files)
        });
        Ok(Self { sockets, replica_port, tls: tls.transpose()? })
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
        let reactors: Rc<[_]> = (0..event_loops.handles().len())
            .map(|index| spawn_reactor(worker.node, index, &event_loops))
            .collect::<io::Result<_>>()
            .expect("the kernel creates an epoll instance for each event loop");
        for (socket, role) in self.sockets {
            let (tls, reactors) = (self.tls.clone(), reactors.clone());
            let acceptor = Acceptor { role, tls, worker, reactors };
            tokio::task::spawn_local(acceptor.run(socket, is_isolated.clone()));
        }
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

    /// Gives each connection to the event loop that has the fewest.
    async fn accept_connections(&self, listener: &TcpListener) {
        let &Self { role, ref tls, worker, ref reactors } = self;
        let node = worker.node;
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
            let reactor = (reactors.iter())
                .min_by_key(|reactor| reactor.statistics.connection_count.load(Relaxed))
                .expect("there is at least one event loop");
            let count_guard = ConnectionCountGuard::new(reactor.statistics);
            let tls_acceptor = tls.as_ref().map(|tls| tls.get_settings().acceptor.clone());
            let sender = reactor.sender.clone();
            reactor.event_loop.spawn(async move {
                node.confirm_default_user().await;
                match open_transport(stream, role, tls_acceptor).await {
                    Ok((transport, endpoints)) => {
                        _ = sender.send(AcceptedClient { transport, endpoints, count_guard });
                    }
                    Err(error) => {
                        tracing::debug!(%error, "a client connection failed before its first request");
                    }
                }
            });
        }
    }
}

fn spawn_reactor(
    node: &'static Node,
    index: usize,
    event_loops: &EventLoops,
) -> io::Result<ReactorHandle> {
    let event_loop = &event_loops.handles()[index];
    let _runtime_guard = event_loop.enter();
    let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    // SAFETY: an `OwnedFd` keeps its descriptor open, and the reactor never replaces it.
    let epoll = unsafe { AsyncFd::register_with_interest(epoll, Interest::READABLE) }?;
    let wake_queue = WakeQueue::new(index, event_loops.handles().len());
    // `--max-clients` bounds the channel.
    let (sender, receiver) = mpsc::unbounded_channel();
    event_loop.spawn(async move {
        tercet_data::register_serving_thread();
        let reactor = Reactor::new(Worker::get_current(node, index), wake_queue, epoll, receiver);
        tokio::task::spawn_local(reactor.run());
    });
    let statistics = &node.statistics.threads[index];
    Ok(ReactorHandle { event_loop: event_loop.clone(), statistics, sender })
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
