//! Internal links that drop or delay only large packets, as after an MTU mismatch or under a rate limit.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use tercet_net::{Preamble, Service};
use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_until};

use crate::support::{find_controllers, read_status, wait_until_healthy};

const MTU: usize = 1500;
/// Makes the transfer of a large topology take longer than a handshake.
const DELAY_PER_BYTE: Duration = Duration::from_nanos(100);
/// The limit of P5.
const MAX_UNAVAILABILITY: Duration = Duration::from_secs(10);

type Fault = Arc<LinkFault>;
/// Takes the caller's preamble and the address called, and returns whether that link is faulty.
type LinkSelector = Box<dyn Fn(&Preamble, &str) -> bool + Send + Sync>;

#[derive(Default)]
struct LinkFault {
    selector: OnceLock<LinkSelector>,
    /// If set, large packets are throttled to this rate instead of being dropped.
    bytes_per_second: Option<u32>,
}

/// Each controller is behind a proxy.
fn start_cluster(fault: &Fault) -> Cluster {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    add_proxies(&mut cluster, Role::Controller, fault);
    cluster
}

fn add_proxies(cluster: &mut Cluster, role: Role, fault: &Fault) {
    for index in cluster.find_nodes(role) {
        let (address, fault) = (cluster.node(index).address.clone(), fault.clone());
        let target_address = format!("127.0.0.1:{}", cluster.allocate_port());
        cluster.kill(index);
        cluster.node_mut(index).set_flag("--listen", &target_address);
        cluster.node_mut(index).set_flag("--advertise", &address);
        cluster.restart(index);
        let listener = TcpListener::bind(&address).unwrap();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(&target_address) else { continue };
                let (address, fault) = (address.clone(), fault.clone());
                thread::spawn(move || forward_connection(&client, &server, &address, &fault));
            }
        });
    }
}

fn forward_connection(
    mut client: &TcpStream,
    mut server: &TcpStream,
    address: &str,
    fault: &Fault,
) -> io::Result<()> {
    let mut header = [0; 8];
    client.read_exact(&mut header)?;
    let mut body = vec![0; u16::from_le_bytes([header[6], header[7]]).into()];
    client.read_exact(&mut body)?;
    server.write_all(&[&header[..], &body].concat())?;
    let preamble = tercet_wire::decode_message(&body).map_err(io::Error::other)?;
    let is_faulty = || fault.selector.get().is_some_and(|is_faulty| is_faulty(&preamble, address));
    thread::scope(|scope| {
        for (source, destination) in [(client, server), (server, client)] {
            scope.spawn(move || {
                _ = forward_bytes(source, destination, fault.bytes_per_second, is_faulty);
                _ = destination.shutdown(Shutdown::Both);
            });
        }
    });
    Ok(())
}

fn forward_bytes(
    mut source: &TcpStream,
    mut destination: &TcpStream,
    bytes_per_second: Option<u32>,
    is_faulty: impl Fn() -> bool,
) -> io::Result<()> {
    destination.set_nodelay(true)?;
    let (mut buffer, mut has_lost_packet) = (vec![0; 64 << 10], false);
    while let length @ 1.. = source.read(&mut buffer)? {
        if length > MTU && is_faulty() {
            match bytes_per_second {
                Some(rate) => thread::sleep(Duration::from_secs(length as u64) / rate),
                // TCP delivers nothing that follows a lost packet.
                None => has_lost_packet = true,
            }
        }
        if !has_lost_packet {
            thread::sleep(DELAY_PER_BYTE * length as u32);
            destination.write_all(&buffer[..length])?;
        }
    }
    Ok(())
}

/// Sends a command that makes both a log entry and the topology large.
fn send_large_library(cluster: &Cluster) -> Connection {
    let code = "#!lua name=large\nredis.register_function('f', function() end)\n--";
    let mut connection = Connection::open(&cluster.node(0).address).unwrap();
    // The topology is compressed.
    let comment = String::from_iter((0..500_000).map(|_| rand::random_range('a'..='z')));
    connection.send(["FUNCTION", "LOAD", &format!("{code}{comment}")]).unwrap();
    connection
}

fn assert_restarted_node_serves(cluster: &mut Cluster) {
    cluster.restart(0);
    wait_until("the restarted compute node serves", MAX_UNAVAILABILITY, || {
        Connection::open_with_timeout(&cluster.node(0).address, Duration::from_secs(1))
            .and_then(|mut connection| connection.try_call(["SET", "key", "value"]))
            .is_ok_and(|reply| reply.is_ok())
    });
}

#[test]
fn replaces_leader_that_cannot_send_the_topology() {
    let fault = Fault::default();
    let mut cluster = start_cluster(&fault);
    wait_until_healthy(&cluster);
    assert_eq!(send_large_library(&cluster).receive().unwrap().as_str(), Some("large"));
    let leader_address = wait_until_healthy(&cluster).leader_address;
    _ = fault.selector.set(Box::new(move |caller, address| {
        caller.address == leader_address || address == leader_address
    }));
    assert_restarted_node_serves(&mut cluster);
}

#[test]
fn replaces_leader_that_cannot_replicate_an_entry() {
    let fault = Fault::default();
    let mut cluster = start_cluster(&fault);
    let leader_address = wait_until_healthy(&cluster).leader_address;
    _ = fault.selector.set(Box::new(move |caller, address| {
        caller.service == Service::Raft
            && (caller.address == leader_address || address == leader_address)
    }));
    let _connection = send_large_library(&cluster);
    thread::sleep(Duration::from_millis(500));
    assert_restarted_node_serves(&mut cluster);
}

#[test]
fn controller_is_not_ready_while_a_peer_does_not_reach_it() {
    let fault = Fault::default();
    let cluster = start_cluster(&fault);
    let [_, follower, other_follower] = find_controllers(&cluster).map(|node| cluster.node(node));
    let is_ready = || follower.fetch_path("/ready").contains("200 OK");
    wait_until("the follower is ready", DEFAULT_TIMEOUT, is_ready);
    let link = [other_follower, follower].map(|node| node.address.clone());
    _ = fault.selector.set(Box::new(move |caller, address| link == [&caller.address, address]));
    let expected = format!("{} does not reach this one", other_follower.address);
    wait_until(&expected, DEFAULT_TIMEOUT, || follower.fetch_path("/ready").contains(&expected));
}

#[test]
fn replaces_leader_whose_links_are_throttled() {
    let fault = Arc::new(LinkFault { bytes_per_second: Some(20_000), ..LinkFault::default() });
    let cluster = start_cluster(&fault);
    let leader_address = wait_until_healthy(&cluster).leader_address;
    let throttled_address = leader_address.clone();
    _ = fault.selector.set(Box::new(move |caller, address| {
        caller.address == throttled_address || address == throttled_address
    }));
    // A new leader keeps leadership for 10 s.
    wait_until("another controller leads", 2 * MAX_UNAVAILABILITY, || {
        read_status(&cluster).is_some_and(|status| status.leader_address != leader_address)
    });
}

#[test]
fn node_gets_topology_through_relay_although_leader_accepts_its_sessions() {
    let fault = Fault::default();
    let mut cluster = start_cluster(&fault);
    wait_until_healthy(&cluster);
    assert_eq!(send_large_library(&cluster).receive().unwrap().as_str(), Some("large"));
    let link = [cluster.node(0).address.clone(), wait_until_healthy(&cluster).leader_address];
    _ = fault.selector.set(Box::new(move |caller, address| link == [&caller.address, address]));
    assert_restarted_node_serves(&mut cluster);
}

#[test]
fn compute_node_whose_reports_are_too_large_sends_brief_ones() {
    let fault = Fault::default();
    let cluster = start_cluster(&fault);
    wait_until_healthy(&cluster);
    let address = cluster.node(0).address.clone();
    let mut connection = Connection::open(&address).unwrap();
    (0..3000).for_each(|index| connection.send(["SET", &index.to_string(), "1"]).unwrap());
    (0..3000).for_each(|_| assert!(connection.receive().unwrap().is_ok()));
    _ = fault.selector.set(Box::new(move |caller, _| caller.address == address));
    for (description, expected) in [("the reports stop", false), ("the reports resume", true)] {
        wait_until(description, DEFAULT_TIMEOUT, || {
            read_status(&cluster).is_some_and(|status| {
                status.compute_nodes[0].quorum_round_trip_ms.is_some() == expected
            })
        });
    }
}

#[test]
fn replaces_owner_that_cannot_fetch_evicted_values() {
    verify_replacement_of_owner(|_, _| true, MAX_UNAVAILABILITY);
}

#[test]
fn replaces_owner_that_can_fetch_from_only_one_replica() {
    // A replica without the last appends would say so, and one answer would then suffice.
    verify_replacement_of_owner(
        |index, service| index > 0 && service != Service::Append,
        DEFAULT_TIMEOUT,
    );
}

#[test]
fn replaces_owner_whose_links_are_throttled() {
    let fault = Arc::new(LinkFault { bytes_per_second: Some(10_000), ..LinkFault::default() });
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    add_proxies(&mut cluster, Role::Storage, &fault);
    wait_until_healthy(&cluster);
    // The messages that attach the slots are large, and would stop all commits.
    for node in cluster.find_nodes(Role::Storage) {
        let is_ready = || cluster.node(node).fetch_path("/ready").contains("200 OK");
        wait_until("the storage node is ready", DEFAULT_TIMEOUT, is_ready);
    }
    thread::sleep(Duration::from_secs(2));
    let address = cluster.node(cluster.find_owner("key")).address.clone();
    _ = fault.selector.set(Box::new(move |caller, _| caller.address == address));
    // Appends may be compressed.
    let value = Vec::from_iter((0..7_000).map(|_| rand::random::<u8>()));
    let mut client = cluster.connect();
    wait_until("a write takes under 0.5 s", 2 * MAX_UNAVAILABILITY, || {
        let start_time = Instant::now();
        client.try_call([b"SET", b"key", &value[..]]).is_ok_and(|reply| reply.is_ok())
            && start_time.elapsed() < Duration::from_millis(500)
    });
    // A return would start 9 s after the takeover.
    thread::sleep(Duration::from_secs(12));
    for controller in cluster.find_nodes(Role::Controller) {
        assert!(!cluster.read_log(controller).contains("StartHandoff"));
    }
}

/// `is_faulty` selects the owner's links by the index of the storage node.
fn verify_replacement_of_owner(is_faulty: fn(usize, Service) -> bool, max_duration: Duration) {
    const KEY_COUNT: usize = 3000;
    let fault = Fault::default();
    let mut cluster = Cluster::builder().compute_nodes(2).env("TERCET_MAX_MEMORY", "8MiB").start();
    add_proxies(&mut cluster, Role::Storage, &fault);
    wait_until_healthy(&cluster);
    let (mut client, value) = (cluster.connect(), "x".repeat(4000));
    let keys = Vec::from_iter((0..KEY_COUNT).map(|index| format!("{{tag}}{index}")));
    for keys in keys.chunks(100) {
        let pairs = keys.iter().flat_map(|key| [key.as_str(), &value]);
        client.call_until_success(Vec::from_iter(["MSET"].into_iter().chain(pairs)));
    }
    wait_until_healthy(&cluster);
    let owner = cluster.find_owner("tag");
    let address = cluster.node(owner).address.clone();
    let mut connection = Connection::open(&address).unwrap();
    let targets = cluster.get_addresses(Role::Storage);
    _ = fault.selector.set(Box::new(move |caller, target| {
        caller.address == address
            && targets
                .iter()
                .position(|next| next == target)
                .is_some_and(|index| is_faulty(index, caller.service))
    }));
    let start_time = Instant::now();
    let evicted_key = keys.iter().find(|key| connection.call(["GET", key]).as_error().is_some());
    let timeout = max_duration.saturating_sub(start_time.elapsed());
    wait_until("another node serves the evicted key", timeout, || {
        let reply = cluster.connect().try_call(["GET", evicted_key.unwrap()]);
        reply.is_ok_and(|reply| reply.as_str() == Some(&value))
    });
}
