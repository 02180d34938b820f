//! A request with very many arguments leaves its event loop, and behaves like any other.

use std::time::Duration;

use tercet_resp::encode_request;
use tercet_testkit::{DEFAULT_TIMEOUT, Role, wait_until};

use crate::expensive_commands::read_cpu_time;
use crate::support::{Client, configure_single_node, start_single_node};

const KEY_COUNT: usize = 20_000;

/// Encodes `command`, followed by `count` names with `prefix`.
fn encode_command(command: &str, prefix: &str, count: usize) -> Vec<u8> {
    let names = (0..count).map(|index| format!("{prefix}{index}"));
    let mut request = Vec::new();
    encode_request(&mut request, &Vec::from_iter(command.split(' ').map(Into::into).chain(names)));
    request
}

#[test]
fn event_loop_only_receives_the_request() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let request = encode_command("EXISTS", "{t}", 2_000_000);
    let read_times = || ["event-loop", "bulk-loop"].map(|name| read_cpu_time(&cluster, name));
    let start_times = read_times();
    for _ in 0..3 {
        client.0.send_raw(&request).unwrap();
        client.assert_received("0");
    }
    let [loop_time, bulk_time] = [0, 1].map(|index| read_times()[index] - start_times[index]);
    println!("event loop {loop_time:?}, bulk loop {bulk_time:?}");
    // The event loop scans the arguments once, in short turns as they arrive.
    assert!(loop_time < 2 * bulk_time);
}

#[test]
fn event_loop_spends_under_20_ns_on_each_argument() {
    const ARGUMENT_COUNT: u32 = 2_000_000;
    let cluster = configure_single_node().threads(1).start();
    let mut client = Client::connect_to_first(&cluster);
    let mut measure_time = |request: &[u8]| {
        let start_time = read_cpu_time(&cluster, "event-loop");
        client.0.send_raw(request).unwrap();
        client.assert_received("0");
        read_cpu_time(&cluster, "event-loop") - start_time
    };
    let request = encode_command("EXISTS", "{t}", ARGUMENT_COUNT as usize);
    let mut single_argument = Vec::new();
    encode_request(&mut single_argument, &[&b"EXISTS"[..], &request]);
    let [receive_time, duration] = [&single_argument, &request]
        .map(|request| (0..3).map(|_| measure_time(request)).min().unwrap());
    println!("{duration:?}, against {receive_time:?} for one argument of the same length");
    assert!(duration < receive_time + Duration::from_nanos(20) * ARGUMENT_COUNT);
}

#[test]
fn request_keeps_its_order_in_a_pipeline_and_in_a_transaction() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let add_members = |key| encode_command(&format!("SADD {key}"), "", KEY_COUNT);
    let pipeline = [
        &b"SADD a 7\n"[..],
        &add_members("a"),
        b"SCARD a\nCLIENT REPLY SKIP\n",
        &add_members("b"),
        b"SCARD b\nMULTI\n",
        &add_members("c"),
        &encode_command("SCARD c", "", 0),
        &encode_command("EXEC", "", 0),
        &encode_command("GET", "", KEY_COUNT),
        b"PING\n",
    ];
    client.0.send_raw(&pipeline.concat()).unwrap();
    client.assert_received("1 | 19999 | 20000 | 20000 | +OK | +QUEUED | +QUEUED | [20000, 20000]");
    client.assert_received("-ERR wrong number... | +PONG");

    client.0.send_raw(b"*20000\r\n$3\r\nDEL\r\n:1\r\n").unwrap();
    client.assert_received("-ERR Protocol error: expected...");
    client.assert_closed();
}

#[test]
fn request_blocks_and_fetches_evicted_keys() {
    let cluster = start_single_node();
    let [mut client, mut other] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let mut request = encode_command(&format!("BLMPOP 0 {KEY_COUNT}"), "{t}", KEY_COUNT);
    request.splice(..6, format!("*{}", KEY_COUNT + 4).bytes());
    request.extend(b"$4\r\nLEFT\r\n");
    client.0.send_raw(&request).unwrap();
    other.wait_for_blocked_clients(1);
    other.assert_replies("RPUSH {t}7 element", "1");
    client.assert_received("['{t}7', ['element']]");
    client.0.send_raw(&request).unwrap();
    other.wait_for_blocked_clients(1);
    drop(client);
    other.wait_for_blocked_clients(0);

    other.assert_replies("SETRANGE {t}9 19999 x\nCONFIG SET maxmemory 1", "20000 | +OK");
    wait_until("the eviction", DEFAULT_TIMEOUT, || {
        other.read_info_counter("used_memory_dataset") < 10_000
    });
    other.assert_replies("CONFIG SET maxmemory 0", "+OK");
    other.0.send_raw(&encode_command("EXISTS", "{t}", KEY_COUNT)).unwrap();
    other.assert_received("1");
}

#[test]
fn write_is_not_acknowledged_without_a_quorum() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("SADD set first", "1");
    cluster.find_nodes(Role::Storage)[..2].iter().for_each(|&index| cluster.pause(index));
    client.0.send_raw(&encode_command("SADD set", "", KEY_COUNT)).unwrap();
    let reply = client.receive();
    let is_expected =
        |error: &str| ["UNKNOWNOUTCOME", "CLUSTERDOWN"].iter().any(|code| error.starts_with(code));
    assert!(reply.as_error().is_some_and(is_expected), "{reply:?}");
}

#[test]
fn inline_exec_of_such_a_request_leaves_the_event_loop_too() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("MULTI", "+OK");
    client.0.send_raw(&encode_command("EXISTS", "{t}", 1_000_000)).unwrap();
    client.assert_received("+QUEUED");
    let read_times = || ["event-loop", "bulk-loop"].map(|name| read_cpu_time(&cluster, name));
    let start_times = read_times();
    client.assert_replies("PING\nEXEC\nPING", "+QUEUED | [0, +PONG] | +PONG");
    let [loop_time, bulk_time] = [0, 1].map(|index| read_times()[index] - start_times[index]);
    assert!(loop_time < 2 * bulk_time, "event loop {loop_time:?}, bulk loop {bulk_time:?}");
}
