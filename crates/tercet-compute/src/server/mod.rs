//! Accepts client connections and balances them over the event loops.

mod connection;
mod wake_queue;

use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use self::connection::serve_connection;
use crate::ComputeConfig;
use crate::clients::Endpoints;
use crate::event_loops::EventLoops;
use crate::statistics::Total;
use crate::worker::Worker;

/// The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// File descriptors that clients may not take from connections to storage and controllers.
const RESERVED_FILE_COUNT: usize = 512;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const LISTEN_RETRY_DELAY: Duration = Duration::from_secs(1);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const KEEPALIVE_TIME: Duration = Duration::from_secs(300);

pub(crate) struct ClientListener {
    socket: std::net::TcpListener,
    tls_acceptor: Option<TlsAcceptor>,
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

impl ClientListener {
    pub fn bind(config: &ComputeConfig) -> anyhow::Result<Self> {
        let address = &config.node.listen;
        let socket = std::net::TcpListener::bind(address)
            .with_context(|| format!("cannot listen on {address}"))?;
        socket.set_nonblocking(true)?;
        let options = SockRef::from(&socket);
        options.listen(LISTEN_BACKLOG)?;
        // Accepted sockets inherit these options.
        options.set_tcp_nodelay(true)?;
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
        let tls_files = config.tls_certificate.as_deref().zip(config.tls_key.as_deref());
        let tls_acceptor = tls_files.map(|(certificate, key)| {
            tercet_net::load_tls_acceptor(certificate, key, config.tls_client_authority.as_deref())
        });
        Ok(Self { socket, tls_acceptor: tls_acceptor.transpose()? })
    }

    /// Accepts connections, except that the kernel refuses them while `is_isolated` is true.
    pub async fn run(
        mut self,
        worker: &'static Worker,
        event_loops: Arc<EventLoops>,
        mut is_isolated: watch::Receiver<bool>,
    ) {
        loop {
            // A new registration, because the runtime never clears the readiness of a shutdown.
            let listener =
                TcpListener::from_std(self.socket).expect("the runtime accepts a listener");
            tokio::select! {
                () = Self::accept_connections(&listener, &self.tls_acceptor, worker, &event_loops) => {}
                _ = is_isolated.wait_for(|&is_isolated| is_isolated) => {}
            }
            self.socket = listener.into_std().expect("the runtime releases a listener");
            // On Linux this stops listening, and the socket stays bound.
            SockRef::from(&self.socket).shutdown(Shutdown::Read).expect("the socket is listening");
            _ = is_isolated.wait_for(|&is_isolated| !is_isolated).await;
            while let Err(error) = SockRef::from(&self.socket).listen(LISTEN_BACKLOG) {
                tracing::error!(%error, "cannot listen for clients again");
                tokio::time::sleep(LISTEN_RETRY_DELAY).await;
            }
        }
    }

    /// Gives each connection to the event loop that has the fewest.
    async fn accept_connections(
        listener: &TcpListener,
        tls_acceptor: &Option<TlsAcceptor>,
        worker: &'static Worker,
        event_loops: &EventLoops,
    ) {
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
                if tls_acceptor.is_none() {
                    _ = stream.write(b"-ERR max number of clients reached\r\n");
                }
                continue;
            }
            let (index, (event_loop, statistics)) =
                (event_loops.handles().iter().zip(&node.statistics.threads).enumerate())
                    .min_by_key(|(_, (_, statistics))| statistics.connection_count.load(Relaxed))
                    .expect("there is at least one event loop");
            statistics.connection_count.fetch_add(1, Relaxed);
            let tls_acceptor = tls_acceptor.clone();
            event_loop.spawn(async move {
                let worker = Worker::get_current(node, index);
                if let Err(error) = spawn_connection(worker, stream, tls_acceptor) {
                    tracing::debug!(%error, "a client connection failed before its first request");
                }
            });
        }
    }
}

fn spawn_connection(
    worker: &'static Worker,
    stream: std::net::TcpStream,
    tls_acceptor: Option<TlsAcceptor>,
) -> io::Result<()> {
    let count_guard = scopeguard::guard(worker.statistics, |statistics| {
        statistics.connection_count.fetch_sub(1, Relaxed);
    });
    let endpoints = Endpoints {
        remote: stream.peer_addr()?,
        local: stream.local_addr()?,
        file_descriptor: stream.as_raw_fd(),
    };
    let stream = TcpStream::from_std(stream)?;
    // Separate futures keep the size of the TLS state out of plain connections.
    match tls_acceptor {
        None => tokio::task::spawn_local(async move {
            serve_connection(worker, stream, endpoints).await;
            drop(count_guard);
        }),
        Some(acceptor) => tokio::task::spawn_local(async move {
            let handshake = tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(stream));
            match handshake.await.map_err(io::Error::from).flatten() {
                Ok(stream) => serve_connection(worker, Box::new(stream), endpoints).await,
                Err(error) => {
                    tracing::debug!(client = %endpoints.remote, %error, "the TLS handshake failed");
                }
            }
            drop(count_guard);
        }),
    };
    Ok(())
}
