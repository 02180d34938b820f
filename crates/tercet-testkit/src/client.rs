//! Blocking clients that never send a command twice unless told to.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use tercet_resp::{ReplyScanner, Value, encode_request, hash_slot};

use crate::{ClientStream, ClientTls, DEFAULT_TIMEOUT};

const MAX_REDIRECT_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const TRANSIENT_ERROR_CODES: [&str; 5] =
    ["MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "UNKNOWNOUTCOME"];

/// A connection to one server. Error replies are returned as [`Value::Error`].
pub struct Connection {
    stream: ClientStream<TcpStream>,
    input: Vec<u8>,
    consumed_length: usize,
    scanner: ReplyScanner,
}

impl Connection {
    pub fn open(address: &str) -> io::Result<Self> {
        Self::open_with_timeout(address, DEFAULT_TIMEOUT)
    }

    /// `timeout` applies to connecting, and then to each read and write.
    pub fn open_with_timeout(address: &str, timeout: Duration) -> io::Result<Self> {
        let socket_address =
            address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let stream = TcpStream::connect_timeout(&socket_address, timeout)?;
        stream.set_nodelay(true)?;
        let connection = Self {
            stream: ClientStream::new(stream, None),
            input: Vec::new(),
            consumed_length: 0,
            scanner: ReplyScanner::default(),
        };
        connection.set_timeout(timeout);
        Ok(connection)
    }

    /// Call before the first request.
    pub fn with_tls(self, tls: Option<&ClientTls>) -> Self {
        Self { stream: ClientStream::new(self.stream.socket, tls), ..self }
    }

    /// Sets the timeout of each socket read and write.
    pub fn set_timeout(&self, timeout: Duration) {
        self.stream.socket.set_read_timeout(Some(timeout)).expect("timeout is zero");
        self.stream.socket.set_write_timeout(Some(timeout)).expect("timeout is zero");
    }

    /// Sends a command and returns its reply. Panics on an I/O error.
    #[track_caller]
    pub fn call<A: AsRef<[u8]>>(&mut self, arguments: impl AsRef<[A]>) -> Value {
        self.try_call(arguments).expect("request failed")
    }

    pub fn try_call<A: AsRef<[u8]>>(&mut self, arguments: impl AsRef<[A]>) -> io::Result<Value> {
        self.send(arguments)?;
        self.receive()
    }

    /// Sends a command without waiting for its reply.
    pub fn send<A: AsRef<[u8]>>(&mut self, arguments: impl AsRef<[A]>) -> io::Result<()> {
        let mut request = Vec::new();
        encode_request(&mut request, arguments.as_ref());
        self.send_raw(&request)
    }

    pub fn send_raw(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes)
    }

    /// Returns the next reply or push message.
    /// Half-closes the connection.
    pub fn close_output(&self) -> io::Result<()> {
        self.stream.socket.shutdown(std::net::Shutdown::Write)
    }

    pub fn receive(&mut self) -> io::Result<Value> {
        let parsed = Value::parse(self.receive_raw()?).map_err(io::Error::other)?;
        Ok(parsed.expect("the scanner returned an incomplete reply").0)
    }

    /// Returns the encoded bytes of the next reply or push message.
    pub fn receive_raw(&mut self) -> io::Result<&[u8]> {
        loop {
            let start = self.consumed_length;
            if let Some(length) =
                self.scanner.scan(&self.input[start..]).map_err(io::Error::other)?
            {
                self.consumed_length += length;
                return Ok(&self.input[start..start + length]);
            }
            self.input.drain(..std::mem::take(&mut self.consumed_length));
            let mut chunk = [0; 16 << 10];
            match self.stream.read(&mut chunk) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(length) => self.input.extend_from_slice(&chunk[..length]),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns false if the peer has closed the connection or sent something unrequested.
    fn is_idle(&self) -> bool {
        recv(&self.stream.socket, &mut [0; 1], RecvFlags::PEEK | RecvFlags::DONTWAIT)
            == Err(Errno::WOULDBLOCK)
    }

    /// Returns this server's reply to `CLUSTER SLOTS`.
    pub fn read_slot_map(&mut self) -> io::Result<Vec<SlotOwner>> {
        let reply = self.try_call(["CLUSTER", "SLOTS"])?;
        let owners =
            reply.as_array().and_then(|entries| entries.iter().map(SlotOwner::parse).collect());
        owners.ok_or_else(|| io::Error::other(format!("unexpected CLUSTER SLOTS reply {reply:?}")))
    }
}

/// An entry of `CLUSTER SLOTS`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotOwner {
    pub slots: RangeInclusive<u16>,
    pub address: String,
}

impl SlotOwner {
    pub fn parse(entry: &Value) -> Option<Self> {
        let [first, last, node, ..] = entry.as_array()? else {
            return None;
        };
        let [host, port, ..] = node.as_array()? else {
            return None;
        };
        Some(Self {
            slots: first.as_integer()? as u16..=last.as_integer()? as u16,
            address: format!("{}:{}", host.as_str()?, port.as_integer()?),
        })
    }
}

/// A client that routes by key and follows MOVED.
///
/// The routing key is the first argument, or the first declared key of a script. Commands with
/// their key elsewhere are redirected.
pub struct ClusterClient {
    seed_addresses: Vec<String>,
    /// Empty when it must be read again.
    slot_map: Vec<SlotOwner>,
    connections: HashMap<String, Connection>,
    timeout: Duration,
}

impl ClusterClient {
    /// Connects lazily. The default timeout is 10 s.
    pub fn new(seed_addresses: Vec<String>) -> Self {
        Self {
            seed_addresses,
            slot_map: Vec::new(),
            connections: HashMap::new(),
            timeout: Duration::from_secs(10),
        }
    }

    /// Sets the timeout of each request. Use a short one while a node is paused.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..Self::new(self.seed_addresses) }
    }

    /// Like [`Self::try_call`], but panics on an I/O error.
    #[track_caller]
    pub fn call<A: AsRef<[u8]>>(&mut self, arguments: impl AsRef<[A]>) -> Value {
        self.try_call(arguments).expect("request failed")
    }

    /// Executes a command at most once.
    pub fn try_call<A: AsRef<[u8]>>(&mut self, arguments: impl AsRef<[A]>) -> io::Result<Value> {
        let arguments = arguments.as_ref();
        let name = arguments[0].as_ref().to_ascii_uppercase();
        let key_index = if name.starts_with(b"EVAL") || name.starts_with(b"FCALL") { 3 } else { 1 };
        let key = arguments.get(key_index).map_or(&[][..], A::as_ref);
        Ok(self.try_pipeline(key, &[arguments])?.remove(0))
    }

    /// Repeats an idempotent command until it gets a reply that is not a transient error.
    #[track_caller]
    pub fn call_until_success<A: AsRef<[u8]>>(&mut self, arguments: impl AsRef<[A]>) -> Value {
        let start = Instant::now();
        let is_transient =
            |message: &str| TRANSIENT_ERROR_CODES.iter().any(|code| message.starts_with(code));
        loop {
            match self.try_call(arguments.as_ref()) {
                Ok(reply) if !reply.as_error().is_some_and(is_transient) => return reply,
                result => assert!(
                    start.elapsed() < DEFAULT_TIMEOUT,
                    "still failing after {DEFAULT_TIMEOUT:?}: {result:?}"
                ),
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Sends `commands` in one write to the owner of `key`, and returns every reply.
    ///
    /// Follows MOVED only if nothing was executed: every reply is MOVED, or a transaction that
    /// spans the whole pipeline was refused.
    pub fn try_pipeline<A: AsRef<[u8]>>(
        &mut self,
        key: impl AsRef<[u8]>,
        commands: &[&[A]],
    ) -> io::Result<Vec<Value>> {
        let mut request = Vec::new();
        commands.iter().for_each(|arguments| encode_request(&mut request, arguments));
        let find_command = |name: &[u8]| {
            commands.iter().position(|arguments| arguments[0].as_ref().eq_ignore_ascii_case(name))
        };
        let is_transaction =
            find_command(b"MULTI") == Some(0) && find_command(b"EXEC") == Some(commands.len() - 1);
        let mut address = self.find_owner_address(key)?;
        for _ in 0..MAX_REDIRECT_COUNT {
            let replies: Vec<Value> = self.with_connection(&address, |connection| {
                connection.send_raw(&request)?;
                commands.iter().map(|_| connection.receive()).collect()
            })?;
            let redirects: Vec<&str> = (replies.iter())
                .filter_map(|reply| reply.as_error()?.strip_prefix("MOVED ")?.split(' ').nth(1))
                .collect();
            let Some(target) = redirects.first() else {
                return Ok(replies);
            };
            self.slot_map.clear();
            if !is_transaction && redirects.len() < replies.len() {
                return Ok(replies);
            }
            address = (*target).to_owned();
        }
        Err(io::Error::other(format!(
            "more than {MAX_REDIRECT_COUNT} redirects, the last to {address}"
        )))
    }

    /// Returns the address of the owner of `key`, according to the cached slot map.
    pub fn find_owner_address(&mut self, key: impl AsRef<[u8]>) -> io::Result<String> {
        if self.slot_map.is_empty() {
            self.refresh_slot_map()?;
        }
        let slot = hash_slot(key.as_ref());
        if let Some(owner) = self.slot_map.iter().find(|owner| owner.slots.contains(&slot)) {
            return Ok(owner.address.clone());
        }
        self.slot_map.clear();
        Err(io::Error::other(format!("slot {slot} has no owner")))
    }

    /// Opens a dedicated connection to the current owner of `key`, for WATCH or blocking commands.
    pub fn connect_to_owner(&mut self, key: impl AsRef<[u8]>) -> io::Result<Connection> {
        self.refresh_slot_map()?;
        Connection::open(&self.find_owner_address(key)?)
    }

    /// Reads the slot map from the first seed address that answers.
    pub fn refresh_slot_map(&mut self) -> io::Result<&[SlotOwner]> {
        let mut last_error = io::Error::other("seed_addresses is empty");
        for address in self.seed_addresses.clone() {
            match self.with_connection(&address, Connection::read_slot_map) {
                Ok(slot_map) => {
                    self.slot_map = slot_map;
                    return Ok(&self.slot_map);
                }
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    fn with_connection<T>(
        &mut self,
        address: &str,
        exchange: impl FnOnce(&mut Connection) -> io::Result<T>,
    ) -> io::Result<T> {
        let connection = match self.connections.remove(address).filter(Connection::is_idle) {
            Some(connection) => Ok(connection),
            None => Connection::open_with_timeout(address, self.timeout),
        };
        let result = connection.and_then(|mut connection| {
            let value = exchange(&mut connection)?;
            self.connections.insert(address.to_owned(), connection);
            Ok(value)
        });
        if result.is_err() {
            self.slot_map.clear();
            self.seed_addresses.sort_by_key(|seed_address| seed_address == address);
        }
        result
    }
}
