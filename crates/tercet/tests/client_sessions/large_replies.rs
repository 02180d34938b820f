//! Replies that are too large to be copied behind earlier output.

use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

use crate::forwarding::connect_as_jedis;
use crate::support::{Client, start_single_node};

#[test]
fn large_reply_that_depends_on_a_commit_is_sent_after_earlier_replies() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    for (prefix, reply_count) in [("INCR n", 1), ("CLIENT REPLY SKIP\nINCR n", 0)].repeat(10) {
        client.assert_replies("SETRANGE k 2199999 x", "2200000");
        client.send(&format!("{prefix}\nGETDEL k"));
        (0..reply_count).for_each(|_| assert!(client.receive().as_integer().is_some()));
        assert_eq!(client.receive().as_bytes().map(<[u8]>::len), Some(2_200_000));
    }
}

#[test]
fn large_reply_of_a_delegated_request_follows_waiting_messages() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.call("HELLO 3");
    client.assert_replies("CLIENT TRACKING ON\nGET k", "+OK | null");
    // SETRANGE leaves a message, UNSUBSCRIBE flushes it, and the arguments of EXISTS delegate EXEC.
    client.send("MULTI\nSETRANGE k 2199999 x\nGET k\nUNSUBSCRIBE");
    client.0.send([vec!["EXISTS"], vec!["k"; 20_000]].concat()).unwrap();
    client.assert_received("+OK | +QUEUED | +QUEUED | +QUEUED | +QUEUED");
    // An inline request is never delegated.
    client.0.send(["EXEC"]).unwrap();
    client.assert_replies("PING", ">['invalidate', ['k']] | [2200000, ... | +PONG");
}

#[test]
fn forwarded_client_that_stops_reading_does_not_lock_the_slot() {
    let cluster = Cluster::start();
    let mut owner = Client::connect_to_owner(&cluster, "b");
    owner.0.call([vec!["RPUSH", "b"], vec!["123456"; 9000]].concat());
    let mut stalled_client = connect_as_jedis(&cluster);
    stalled_client.send(&"LRANGE b 0 -1\n".repeat(1000));
    for _ in 0..30 {
        std::thread::sleep(Duration::from_millis(100));
        owner.assert_replies("LLEN b", "9000");
    }
}

#[test]
fn client_that_does_not_read_fills_little_of_the_kernel_memory() {
    let cluster = start_single_node();
    let [mut client, mut stalled_client] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client.assert_replies("SETRANGE k 19999999 x", "20000000");
    stalled_client.send("GET k");
    let address = &cluster.node(cluster.find_nodes(Role::Compute)[0]).address;
    let port = address.parse::<std::net::SocketAddr>().unwrap().port();
    let read_queued_bytes = || {
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let parse_socket = |line: &str| {
            let columns = Vec::from_iter(line.split_whitespace());
            columns[1].strip_suffix(&format!(":{port:04X}"))?;
            usize::from_str_radix(columns[4].split_once(':')?.0, 16).ok()
        };
        sockets.lines().filter_map(parse_socket).max().unwrap_or(0)
    };
    wait_until("the reply", DEFAULT_TIMEOUT, || read_queued_bytes() > 50_000);
    std::thread::sleep(Duration::from_millis(200));
    let queued_bytes = read_queued_bytes();
    assert!(queued_bytes < 500_000, "the socket holds {queued_bytes} bytes");
    assert_eq!(stalled_client.receive().as_bytes().map(<[u8]>::len), Some(20_000_000));
}
