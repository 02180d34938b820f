//! Opens and accepts internal connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::handshake::{VERSION_HEADER, read_version_header};
use crate::{Connection, NetworkConfig, NodeConfig, Preamble, Service};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PENDING_HANDSHAKES: usize = 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// After a long partition, a new connection works sooner than TCP's retransmission backoff allows.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(3);

/// This process's identity on the internal network. Cheap to clone.
#[derive(Clone, Default)]
pub struct Network {
    zone: Arc<str>,
    address: Arc<str>,
}

impl Network {
    pub fn for_node(config: &NodeConfig) -> io::Result<Self> {
        Ok(Self { zone: config.zone.as_str().into(), address: config.advertised_address().into() })
    }

    pub fn for_admin(_config: &NetworkConfig) -> io::Result<Self> {
        Ok(Self::default())
    }

    /// Fails after 5 s. Callers that must fail over sooner add their own timeout.
    pub async fn connect(&self, address: &str, service: Service) -> io::Result<Connection> {
        let preamble =
            Preamble { service, zone: self.zone.to_string(), address: self.address.to_string() };
        let handshake = async {
            let mut stream = TcpStream::connect(address).await?;
            configure_socket(&stream)?;
            SockRef::from(&stream).set_tcp_user_timeout(Some(DELIVERY_TIMEOUT))?;
            stream.write_all(&preamble.encode()).await?;
            read_version_header(&mut stream).await?;
            let (reader, writer) = stream.into_split();
            Ok(Connection::new(reader, writer))
        };
        let result = timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from).flatten();
        result.map_err(|error| add_context(error, "connect to", address))
    }

    pub async fn bind(&self, address: &str) -> io::Result<Listener> {
        Ok(Listener {
            socket: bind_socket(address).await?,
            handshakes: JoinSet::new(),
            runtimes: Vec::new(),
        })
    }
}

pub struct Listener {
    socket: TcpListener,
    handshakes: JoinSet<io::Result<(Preamble, Connection)>>,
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
                accepted = self.socket.accept(), if self.handshakes.len() < MAX_PENDING_HANDSHAKES => {
                    match accepted {
                        Ok((stream, _)) => {
                            let handshake = answer_handshake(stream, self.runtimes.clone());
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
    runtimes: Vec<(Service, Handle)>,
) -> io::Result<(Preamble, Connection)> {
    configure_socket(&stream)?;
    stream.write_all(&VERSION_HEADER).await?;
    let preamble = Preamble::read(&mut stream).await?;
    if let Some((_, runtime)) = runtimes.iter().find(|(service, _)| *service == preamble.service) {
        let _guard = runtime.enter();
        stream = TcpStream::from_std(stream.into_std()?)?;
    }
    let (reader, writer) = stream.into_split();
    Ok((preamble, Connection::new(reader, writer)))
}

fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    // Keepalive frees the connections of a machine that lost power.
    let keepalive =
        TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(stream).set_tcp_keepalive(&keepalive)?;
    stream.set_nodelay(true)
}

pub(crate) async fn bind_socket(address: &str) -> io::Result<TcpListener> {
    TcpListener::bind(address).await.map_err(|error| add_context(error, "listen on", address))
}

fn add_context(error: io::Error, action: &str, address: &str) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {action} {address}: {error}"))
}
