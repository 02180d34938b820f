//! Random fault schedules, and a connection that follows a slot without resending anything.

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tercet_resp::{encode_request, hash_slot};
use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, NodeIndex, Role, Value, wait_until};

/// Shorter than a pause, so that clients reach the new owner while the old one holds their requests.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than the failure detector's timeout and the commit timeout.
const LONG_PAUSE: Duration = Duration::from_millis(3500);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    KillCompute,
    KillTwoComputeNodesInTurn,
    PauseCompute,
    DrainCompute,
    KillZone,
    PauseZone,
    /// Leases stay valid, so reads meet many uncommitted writes.
    DelayCommits,
    PauseStorageQuorum,
    KillOwnerWithUncommittedWrites,
    /// A reply that revealed an uncommitted write is only wrong if that write is then lost.
    LoseUncommittedWrites,
}

pub const FAULTS: [Fault; 10] = [
    Fault::KillCompute,
    Fault::KillTwoComputeNodesInTurn,
    Fault::PauseCompute,
    Fault::DrainCompute,
    Fault::KillZone,
    Fault::PauseZone,
    Fault::DelayCommits,
    Fault::PauseStorageQuorum,
    Fault::KillOwnerWithUncommittedWrites,
    Fault::LoseUncommittedWrites,
];

pub fn read_variable(name: &str) -> Option<u64> {
    Some(std::env::var(name).ok()?.parse().unwrap_or_else(|_| panic!("{name} is not a number")))
}

/// Returns a generator with the seed in `PROMISES_SEED`, or 0, so that CI always runs the same schedule.
pub fn create_generator() -> ChaCha8Rng {
    let seed = read_variable("PROMISES_SEED").unwrap_or(0);
    ChaCha8Rng::seed_from_u64(seed)
}

/// Sets its flag when dropped, so that a panic stops the client threads too.
pub struct StopGuard<'a>(pub &'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

pub fn inject_faults(cluster: &mut Cluster, generator: &mut ChaCha8Rng) {
    run_schedule(cluster, generator, FAULTS, inject_fault);
}

/// Injects each of `faults` once in random order, `PROMISES_ROUNDS` times.
pub fn run_schedule<F: Copy + Debug, const COUNT: usize>(
    cluster: &mut Cluster,
    generator: &mut ChaCha8Rng,
    faults: [F; COUNT],
    inject_fault: impl Fn(&mut Cluster, F, &mut ChaCha8Rng),
) {
    let start = Instant::now();
    for _ in 0..read_variable("PROMISES_ROUNDS").unwrap_or(1) {
        let mut faults = faults;
        faults.shuffle(generator);
        for fault in faults {
            sleep(Duration::from_millis(generator.random_range(50..500)));
            println!("{:.2?}: {fault:?}", start.elapsed());
            inject_fault(cluster, fault, generator);
            wait_until_ready(cluster);
        }
    }
}

/// Returns the compute nodes and the storage nodes.
pub fn shuffle_nodes(cluster: &Cluster, generator: &mut ChaCha8Rng) -> [Vec<NodeIndex>; 2] {
    [Role::Compute, Role::Storage].map(|role| {
        let mut nodes = cluster.find_nodes(role);
        nodes.shuffle(generator);
        nodes
    })
}

pub fn inject_fault(cluster: &mut Cluster, fault: Fault, generator: &mut ChaCha8Rng) {
    let [compute, storage] = shuffle_nodes(cluster, generator);
    let zone = cluster.find_nodes_in_zone(&cluster.node(compute[0]).zone);
    let delay = Duration::from_millis(generator.random_range(0..1500));
    match fault {
        Fault::KillCompute => restart_nodes(cluster, &compute[..1], delay),
        Fault::KillTwoComputeNodesInTurn => {
            cluster.kill(compute[0]);
            sleep(delay);
            restart_nodes(cluster, &compute[1..2], delay);
            cluster.restart(compute[0]);
        }
        Fault::PauseCompute => with_paused_nodes(cluster, &compute[..1], || sleep(LONG_PAUSE)),
        Fault::DrainCompute => {
            cluster.terminate(compute[0]);
            cluster.restart(compute[0]);
        }
        Fault::KillZone => restart_nodes(cluster, &zone, delay * 2),
        Fault::PauseZone => with_paused_nodes(cluster, &zone, || sleep(LONG_PAUSE)),
        Fault::DelayCommits => {
            for _ in 0..10 {
                with_paused_nodes(cluster, &storage[..2], || sleep(Duration::from_millis(100)));
                sleep(Duration::from_millis(50));
            }
        }
        Fault::PauseStorageQuorum => {
            with_paused_nodes(cluster, &storage[..2], || sleep(LONG_PAUSE));
        }
        Fault::KillOwnerWithUncommittedWrites => {
            // Only `storage[2]` receives the last records.
            storage[..2].iter().for_each(|&index| cluster.pause(index));
            sleep(Duration::from_millis(200));
            restart_nodes(cluster, &[compute[0], storage[0], storage[1]], Duration::ZERO);
        }
        Fault::LoseUncommittedWrites => {
            // Lets the previous fault's takeovers finish.
            sleep(Duration::from_secs(1));
            storage.iter().for_each(|&index| cluster.pause(index));
            sleep(Duration::from_millis(400));
            restart_nodes(cluster, &[compute, storage].concat(), Duration::ZERO);
        }
    }
}

pub fn restart_nodes(cluster: &mut Cluster, nodes: &[NodeIndex], downtime: Duration) {
    cluster.kill_nodes(nodes);
    sleep(downtime);
    nodes.iter().for_each(|&index| cluster.restart(index));
}

pub fn with_paused_nodes<T>(
    cluster: &Cluster,
    nodes: &[NodeIndex],
    action: impl FnOnce() -> T,
) -> T {
    nodes.iter().for_each(|&index| cluster.pause(index));
    let result = action();
    nodes.iter().for_each(|&index| cluster.resume(index));
    result
}

/// Waits until every node reports that it is ready. Panics if one has exited.
pub fn wait_until_ready(cluster: &Cluster) {
    for (index, node) in cluster.nodes().iter().enumerate() {
        let name = cluster.get_node_name(index);
        let address = node.get_flag("--metrics-listen").expect("argv has --metrics-listen");
        wait_until(&format!("{name} is ready"), DEFAULT_TIMEOUT, || {
            assert!(node.is_running(), "{name} exited");
            request_readiness(address).is_ok_and(|status| status.ends_with(b"200"))
        });
    }
}

fn request_readiness(address: &str) -> io::Result<[u8; 12]> {
    let (mut stream, mut status) = (std::net::TcpStream::connect(address)?, [0; 12]);
    io::Write::write_all(&mut stream, b"GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")?;
    io::Read::read_exact(&mut stream, &mut status).map(|()| status)
}

pub fn read_metric(cluster: &Cluster, index: NodeIndex, name: &str) -> u64 {
    let metrics = cluster.node(index).fetch_path("/metrics");
    let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("{name} is not a metric")).parse().unwrap()
}

pub fn get_error_code(reply: &Value) -> Option<&str> {
    reply.as_error()?.split(' ').next()
}

/// Whether clients send a command again after this reply.
pub fn is_retryable(reply: &Value) -> bool {
    matches!(get_error_code(reply), Some("MOVED" | "TRYAGAIN" | "CLUSTERDOWN" | "LOADING"))
}

/// One pipeline's replies. There are fewer than commands if the connection failed or timed out.
pub struct Exchange {
    pub interval: Range<Instant>,
    pub replies: Vec<Value>,
}

/// A connection to the owner of one slot.
pub struct SlotConnection {
    addresses: Vec<String>,
    slot: u16,
    timeout: Duration,
    connection: Option<Connection>,
}

impl SlotConnection {
    /// Clients with an odd `client_index` wait for a paused node, and so read its first replies.
    pub fn new(addresses: &[String], key: &str, client_index: usize) -> Self {
        let timeout = if client_index % 2 == 1 { DEFAULT_TIMEOUT } else { REQUEST_TIMEOUT };
        let slot = hash_slot(key.as_bytes());
        Self { addresses: addresses.to_vec(), slot, timeout, connection: None }
    }

    /// Returns `None` if nothing was sent.
    pub fn exchange(&mut self, commands: &[Vec<String>]) -> Option<Exchange> {
        let mut connection = self.connection.take().or_else(|| self.connect())?;
        let mut request = Vec::new();
        commands.iter().for_each(|command| encode_request(&mut request, command));
        let start = Instant::now();
        _ = connection.send_raw(&request);
        let replies: Vec<_> = commands.iter().map_while(|_| connection.receive().ok()).collect();
        let interval = start..Instant::now();
        let is_moved = replies.iter().any(|reply| get_error_code(reply) == Some("MOVED"));
        if replies.len() == commands.len() && !is_moved {
            self.connection = Some(connection);
        }
        if replies.iter().any(is_retryable) {
            sleep(Duration::from_millis(2));
        }
        Some(Exchange { interval, replies })
    }

    fn connect(&mut self) -> Option<Connection> {
        sleep(Duration::from_millis(5));
        self.addresses.rotate_left(1);
        let mut seed = Connection::open_with_timeout(&self.addresses[0], self.timeout / 4).ok()?;
        let owners = seed.read_slot_map().ok()?;
        let owner = owners.iter().find(|owner| owner.slots.contains(&self.slot))?;
        Connection::open_with_timeout(&owner.address, self.timeout).ok()
    }
}

pub fn split_command(command: &str) -> Vec<String> {
    command.split(' ').map(str::to_owned).collect()
}

/// Sends the lines of `commands` in one write, as inline commands.
pub fn send_lines(connection: &mut Connection, commands: &str) {
    connection.send_raw(format!("{commands}\n").as_bytes()).unwrap();
}

/// Like [`send_lines`], and returns one reply for each line.
pub fn call_lines(connection: &mut Connection, commands: &str) -> Vec<Value> {
    send_lines(connection, commands);
    commands.lines().map(|_| connection.receive().unwrap()).collect()
}
