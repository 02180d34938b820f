//! Framing, pipelines, redirects and buffer limits.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use tercet_testkit::{Cluster, Role, Value};

use crate::support::{Client, configure_single_node, start_single_node};

#[test]
fn pipeline_replies_keep_their_order_across_slots_and_handlers() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let (round_count, key_count) = (20_000, 7);
    let format_round = |round| format!("INCR k{0}\nGET k{0}\nPING {round}\n", round % key_count);
    client.send(&(0..round_count).map(format_round).collect::<String>());
    for round in 0..round_count {
        let value = round / key_count + 1;
        client.assert_received(&format!("{value} | '{value}' | '{round}'"));
    }
}

#[test]
fn request_may_be_split_anywhere_and_followed_by_a_half_close() {
    let cluster = start_single_node();
    let mut stream = TcpStream::connect(&cluster.get_addresses(Role::Compute)[0]).unwrap();
    stream.set_nodelay(true).unwrap();
    for byte in b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n\r\nGET k\r\n*2\r\n$3\r\nDEL" {
        stream.write_all(&[*byte]).unwrap();
    }
    stream.shutdown(Shutdown::Write).unwrap();
    let mut replies = String::new();
    stream.read_to_string(&mut replies).unwrap();
    assert_eq!(replies, "+OK\r\n$1\r\nv\r\n");
}

#[test]
fn invalid_or_oversized_request_closes_only_its_connection() {
    let cluster = configure_single_node().env("TERCET_MAX_REQUEST_BUFFER", "64KiB").start();
    let mut other = Client::connect_to_first(&cluster);
    for (request, expected) in [
        ("*1\r\n:1\r", "-ERR Protocol error: expected '$', got ':'"),
        ("*1\r\n$-5\r", "-ERR Protocol error: invalid bulk length"),
        ("*1\r\n$70000\r", "-ERR Protocol error: request exceeds the limit of 65536 bytes"),
    ] {
        let mut client = Client::connect_to_first(&cluster);
        client.assert_replies(&format!("SET k v\n{request}"), &format!("+OK | {expected}"));
        client.assert_closed();
    }
    let mut browser = Client::connect_to_first(&cluster);
    browser.send("POST / HTTP/1.1\r\n\r\nDEL k");
    browser.assert_closed();

    let command = format!("SET k {}", "x".repeat(40_000));
    other.assert_replies(
        &format!("MULTI\n{command}\n{command}\nEXEC\nGET k"),
        "+OK | +QUEUED | -ERR transaction exceeds --max-request-buffer... | -EXECABORT... | 'v'",
    );
}

#[test]
fn slow_reader_pauses_its_commands_and_loses_no_reply() {
    let cluster = configure_single_node().env("TERCET_MAX_REPLY_BUFFER", "1MiB").start();
    let (mut reader, mut other) =
        (Client::connect_to_first(&cluster), Client::connect_to_first(&cluster));
    let value = "x".repeat(1 << 20);
    assert!(reader.0.call(["SET", "large", &value]).is_ok());
    reader.send(&("GET large\n".repeat(200) + "SET finished 1"));
    other.wait_for_reply("INFO commandstats", "cmdstat_get");
    other.assert_replies("GET finished", "null");
    for _ in 0..200 {
        assert_eq!(reader.receive().as_str(), Some(&*value));
    }
    reader.assert_received("+OK");
}

#[test]
fn every_node_reports_the_same_complete_topology_and_redirects_by_it() {
    let cluster = Cluster::start();
    let owner_address = &cluster.node(cluster.find_owner("a")).address;
    let slot_map = cluster.connect().refresh_slot_map().unwrap().to_vec();
    assert_eq!(slot_map.iter().map(|owner| owner.slots.len()).sum::<usize>(), 16_384);
    for address in cluster.get_addresses(Role::Compute) {
        let mut client = Client::connect(&address);
        assert_eq!(client.0.read_slot_map().unwrap(), slot_map);
        assert!(client.call_for_text("CLUSTER INFO").starts_with("cluster_state:ok\r\n"));
        let (id, nodes) =
            (client.call_for_text("CLUSTER MYID"), client.call_for_text("CLUSTER NODES"));
        let own_lines: Vec<_> =
            nodes.lines().filter(|line| line.contains("myself,master")).collect();
        assert_eq!((id.len(), nodes.lines().count(), own_lines.len()), (40, 6, 1));
        assert!(own_lines[0].starts_with(&format!("{id} {address}@")), "{nodes}");

        assert_eq!(client.call("HELLO 3").get_field("proto"), Some(&Value::Integer(3)));
        let shards = client.call("CLUSTER SHARDS");
        assert!(matches!(shards.as_array(), Some([Value::Map(_), _, _])), "{shards:?}");
        let redirect = format!("-MOVED 15495 {owner_address}");
        client.assert_replies("GET a", if address == *owner_address { "null" } else { &redirect });
        client.assert_replies("MGET a b", "-CROSSSLOT...");
    }
}

#[test]
fn parked_write_is_discarded_if_its_client_disconnects() {
    let cluster = start_single_node();
    let (mut writer, mut other) =
        (Client::connect_to_first(&cluster), Client::connect_to_first(&cluster));
    other.assert_replies("CLIENT PAUSE 600000 WRITE", "+OK");
    writer.send("RPUSH list 1\nRPUSH list 2");
    other.wait_for_reply("CLIENT LIST", "cmd=rpush");
    drop(writer);
    other.wait_for_reply("INFO clients", "connected_clients:1\\r");
    other.assert_replies("CLIENT UNPAUSE\nRPUSH list 3", "+OK | 1");
}
