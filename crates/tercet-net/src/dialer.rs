//! Opens a TCP connection to `HOST:PORT`, even if the name server fails or one of the host's addresses is silent.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// The kernel repeats a SYN after 1 s and then backs off, so this sends one about every second.
const TCP_CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(1900);
/// If a lookup fails or takes longer than this, the previous result is used.
const FRESH_LOOKUP_TIMEOUT: Duration = Duration::from_millis(100);
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(100);

type LookupFunction = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// The latest lookup of one name.
#[derive(Clone)]
struct Lookup {
    start_time: Instant,
    /// `None` while it runs.
    result: watch::Receiver<Option<Result<Vec<SocketAddr>, String>>>,
    /// The result of the last successful lookup before this one.
    previous_addresses: Option<Vec<SocketAddr>>,
}

/// Clones share their lookups.
#[derive(Clone)]
pub(crate) struct Dialer {
    lookups: Arc<Mutex<HashMap<String, Lookup>>>,
    lookup_function: LookupFunction,
}

impl Default for Dialer {
    fn default() -> Self {
        let lookup_function = |address: &str| Ok(address.to_socket_addrs()?.collect());
        Self { lookups: Arc::default(), lookup_function }
    }
}

impl Dialer {
    /// Retries while the host is silent, so the caller needs a timeout.
    pub async fn open_stream(&self, address: &str) -> io::Result<TcpStream> {
        loop {
            let attempt = connect_to_any(self.resolve_address(address).await?);
            if let Ok(result) = timeout(TCP_CONNECT_RETRY_INTERVAL, attempt).await {
                return result;
            }
        }
    }

    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(socket_address) = address.parse() {
            return Ok(vec![socket_address]);
        }
        let Lookup { start_time, mut result, previous_addresses } = self.start_lookup(address)?;
        let completion = async {
            let result = result.wait_for(Option::is_some).await.map_err(io::Error::other)?;
            result.clone().expect("the condition holds").map_err(io::Error::other)
        };
        let Some(previous_addresses) = previous_addresses else { return completion.await };
        let deadline = start_time + FRESH_LOOKUP_TIMEOUT;
        // If an address has another node by now, the handshake detects that.
        Ok(timeout_at(deadline, completion)
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or(previous_addresses))
    }

    /// Returns the running lookup of `address`, or a new one. It has its own thread, because glibc
    /// waits 5 s for a silent name server, which outlasts the timeouts of callers.
    fn start_lookup(&self, address: &str) -> io::Result<Lookup> {
        let mut lookups = self.lookups.lock();
        let mut previous_addresses = None;
        if let Some(lookup) = lookups.get(address) {
            let Some(result) = lookup.result.borrow().clone() else { return Ok(lookup.clone()) };
            previous_addresses = result.ok().or_else(|| lookup.previous_addresses.clone());
        }
        let (sender, result) = watch::channel(None);
        let (lookup_function, name) = (self.lookup_function, address.to_owned());
        thread::Builder::new().name("name-lookup".to_owned()).spawn(move || {
            sender.send_replace(Some(lookup_function(&name).map_err(|error| error.to_string())));
        })?;
        let lookup = Lookup { start_time: Instant::now(), result, previous_addresses };
        lookups.insert(address.to_owned(), lookup.clone());
        Ok(lookup)
    }
}

/// Connects without keeping a node of this machine from listening. The kernel can choose the port of
/// a node that has not started yet as the source port.
pub async fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    connect_from(create_socket(address)?, address).await
}

/// Sockets with `SO_REUSEADDR` can share a port, if at most one of them listens.
pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

async fn connect_from(socket: TcpSocket, address: SocketAddr) -> io::Result<TcpStream> {
    let stream = socket.connect(address).await?;
    // Without a listener, TCP connects a socket whose source is `address` to itself.
    if stream.local_addr()? == address {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(stream)
}

/// Starts each attempt when the previous one has failed or is late, as in RFC 8305.
async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(addresses.next().map(connect_socket));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(NEXT_ADDRESS_DELAY), if addresses.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering};

    use tokio::net::TcpListener;

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(20);

    #[tokio::test]
    async fn resolves_name_whose_lookups_outlast_the_callers_timeout() {
        static LAST_PORT: AtomicU16 = AtomicU16::new(0);
        let lookup_function: LookupFunction = |_| {
            thread::sleep(8 * FRESH_LOOKUP_TIMEOUT);
            Ok(vec![([127, 0, 0, 1], LAST_PORT.fetch_add(1, Ordering::Relaxed) + 1).into()])
        };
        let dialer = Dialer { lookup_function, ..Dialer::default() };
        // Port 2 shows that the cached result is also replaced.
        let wait_for_second_result = async {
            loop {
                let attempt = timeout(2 * FRESH_LOOKUP_TIMEOUT, dialer.resolve_address("host:1"));
                if attempt.await.is_ok_and(|result| result.unwrap()[0].port() >= 2) {
                    return;
                }
                sleep(FRESH_LOOKUP_TIMEOUT).await;
            }
        };
        timeout(TEST_TIMEOUT, wait_for_second_result).await.unwrap();
    }

    #[tokio::test]
    async fn uses_the_last_addresses_while_lookups_fail() {
        static LOOKUP_COUNT: AtomicU16 = AtomicU16::new(0);
        let lookup_function: LookupFunction = |_| match LOOKUP_COUNT.fetch_add(1, Ordering::Relaxed)
        {
            1 => Ok(vec![([127, 0, 0, 1], 1).into()]),
            _ => Err(io::Error::other("SERVFAIL")),
        };
        let dialer = Dialer { lookup_function, ..Dialer::default() };
        assert!(dialer.resolve_address("host:1").await.is_err());
        while LOOKUP_COUNT.load(Ordering::Relaxed) < 5 {
            assert_eq!(dialer.resolve_address("host:1").await.unwrap()[0].port(), 1);
        }
    }

    #[tokio::test]
    async fn node_can_listen_on_source_port_of_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        // Another program's connection can have the same source port.
        for _ in 0..100 {
            let stream = connect_to_any(vec![listener.local_addr().unwrap()]).await.unwrap();
            let source = stream.local_addr().unwrap().to_string();
            if crate::network::bind_socket(&source).await.is_ok() {
                return;
            }
        }
        panic!("each connection kept its source port from a listener");
    }

    #[tokio::test]
    async fn refuses_connection_of_socket_to_itself() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        let error = connect_from(socket, address).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test]
    async fn connects_to_second_address_if_first_drops_packets() {
        // Linux drops a SYN while the accept queue is full.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent_listener = socket.listen(0).unwrap();
        let silent_address = silent_listener.local_addr().unwrap();
        let _queued_stream = TcpStream::connect(silent_address).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let expected = listener.local_addr().unwrap();
        let stream = timeout(TEST_TIMEOUT, connect_to_any(vec![silent_address, expected])).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), expected);
    }
}
