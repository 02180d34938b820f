//! A proxy in front of the compute nodes that delivers a connection's bytes late, as the kernel does
//! after packet loss.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

/// A client that has sent nothing for this long is waiting for replies.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
const LAST_REPLY: &str = "the held requests have ended";

#[derive(Clone)]
struct Trigger {
    patterns: Arc<Mutex<Vec<String>>>,
    /// See [`HoldingProxy::misroute_connection`].
    misrouting_pattern: Arc<Mutex<Option<String>>>,
    node_addresses: Vec<String>,
    sender: Sender<HeldConnection>,
}

pub struct HoldingProxy {
    trigger: Trigger,
    receiver: Receiver<HeldConnection>,
}

/// Requests that a client has sent and the server has not received.
pub struct HeldConnection {
    client: TcpStream,
    server: TcpStream,
    requests: Vec<u8>,
    replies: Receiver<Vec<u8>>,
}

fn contains_text(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

fn read_chunk(mut stream: &TcpStream) -> Option<Vec<u8>> {
    let mut buffer = [0; 16 << 10];
    let length = stream.read(&mut buffer).ok().filter(|&length| length > 0)?;
    Some(buffer[..length].to_vec())
}

fn connect_to_node(
    mut client: &TcpStream,
    address: &str,
    trigger: &Trigger,
) -> io::Result<TcpStream> {
    let mut buffer = [0; 256];
    let mut length = client.peek(&mut buffer)?;
    // The loader waits for this reply before it sends the request that decides the route.
    if contains_text(&buffer[..length], "tercet-loader") {
        client.read_exact(&mut buffer[..length])?;
        client.write_all(b"+OK\r\n")?;
        length = client.peek(&mut buffer)?;
    }
    let is_match = |pattern: &mut String| contains_text(&buffer[..length], pattern);
    let is_misrouted = trigger.misrouting_pattern.lock().unwrap().take_if(is_match).is_some();
    let mut addresses = trigger.node_addresses.iter();
    TcpStream::connect(addresses.find(|other| (*other != address) == is_misrouted).unwrap())
}

fn forward_connection(client: TcpStream, address: &str, trigger: &Trigger) -> io::Result<()> {
    let mut server = connect_to_node(&client, address, trigger)?;
    [&client, &server].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
    let (reader, mut writer) = (server.try_clone()?, client.try_clone()?);
    let (reply_sender, replies) = mpsc::channel();
    std::thread::spawn(move || {
        while let Some(chunk) = read_chunk(&reader) {
            if writer.write_all(&chunk).is_err() {
                _ = reply_sender.send(chunk);
            }
        }
        writer.shutdown(Shutdown::Both)
    });
    while let Some(mut requests) = read_chunk(&client) {
        let is_match = |pattern: &mut String| contains_text(&requests, pattern);
        if trigger.patterns.lock().unwrap().extract_if(.., is_match).count() > 0 {
            client.set_read_timeout(Some(IDLE_TIMEOUT))?;
            requests.extend(std::iter::from_fn(|| read_chunk(&client)).flatten());
            _ = trigger.sender.send(HeldConnection { client, server, requests, replies });
            return Ok(());
        }
        server.write_all(&requests)?;
    }
    server.shutdown(Shutdown::Both)
}

impl HoldingProxy {
    /// Restarts each compute node with a proxy's address as its own.
    pub fn start(cluster: &mut Cluster) -> Self {
        let (sender, receiver) = mpsc::channel();
        let trigger = Trigger {
            patterns: Arc::default(),
            misrouting_pattern: Arc::default(),
            node_addresses: cluster.get_addresses(Role::Compute),
            sender,
        };
        for index in cluster.find_nodes(Role::Compute) {
            let proxy_address = format!("127.0.0.1:{}", cluster.allocate_port());
            let listener = TcpListener::bind(&proxy_address).unwrap();
            let node = cluster.node_mut(index);
            node.set_flag("--advertise", &proxy_address);
            let address = std::mem::replace(&mut node.address, proxy_address);
            let trigger = trigger.clone();
            std::thread::spawn(move || {
                for client in listener.incoming().flatten() {
                    let (address, trigger) = (address.clone(), trigger.clone());
                    std::thread::spawn(move || forward_connection(client, &address, &trigger));
                }
            });
            cluster.restart(index);
        }
        let (mut client, addresses) = (cluster.connect(), cluster.get_addresses(Role::Compute));
        wait_until("every slot is behind a proxy", DEFAULT_TIMEOUT, || {
            client
                .refresh_slot_map()
                .is_ok_and(|owners| owners.iter().all(|owner| addresses.contains(&owner.address)))
        });
        Self { trigger, receiver }
    }

    /// Holds the next request that contains `pattern`, and all that follow it on its connection.
    pub fn hold_request(&self, pattern: &str) {
        self.trigger.patterns.lock().unwrap().push(pattern.to_owned());
    }

    /// Sends the next connection that starts with `pattern` to another node, as a stale name would.
    pub fn misroute_connection(&self, pattern: &str) {
        *self.trigger.misrouting_pattern.lock().unwrap() = Some(pattern.to_owned());
    }

    pub fn is_misrouting_pending(&self) -> bool {
        self.trigger.misrouting_pattern.lock().unwrap().is_some()
    }

    pub fn wait_for_held_connection(&self) -> HeldConnection {
        self.receiver.recv_timeout(DEFAULT_TIMEOUT).expect("no request matched the pattern")
    }
}

impl HeldConnection {
    /// Makes the client give up, as its timeout would. The server notices nothing.
    pub fn disconnect_client(self) -> Self {
        self.client.shutdown(Shutdown::Both).unwrap();
        self
    }

    /// Delivers the requests, calls `resume_server`, and returns once the server has answered all.
    pub fn deliver_requests(mut self, resume_server: impl FnOnce()) -> String {
        tercet_resp::encode_request(&mut self.requests, &["ECHO", LAST_REPLY]);
        let mut replies = Vec::new();
        std::thread::scope(|scope| {
            scope.spawn(|| (&self.server).write_all(&self.requests).unwrap());
            resume_server();
        });
        while !contains_text(&replies, LAST_REPLY) {
            replies.extend(self.replies.recv_timeout(DEFAULT_TIMEOUT).unwrap());
        }
        String::from_utf8_lossy(&replies).into_owned()
    }
}
