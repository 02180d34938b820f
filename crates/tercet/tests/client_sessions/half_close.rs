//! ioredis half-closes a connection when it reloads the slot map, and repeats what has no reply.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use tercet_testkit::Cluster;

use crate::forwarding::connect_as;
use crate::pipeline_end::start_script_until_handoff;
use crate::support::{Client, drain_owner};

#[test]
fn every_request_behind_a_forwarded_batch_gets_a_reply() {
    let cluster = Cluster::start();
    let mut stream = TcpStream::connect(&cluster.node(cluster.find_owner("a")).address).unwrap();
    // Scripts for different owners are forwarded one after the other.
    let scripts = "EVAL 'return 1' 1 b\nEVAL 'return 1' 1 c\n".repeat(4);
    stream.write_all(format!("CLIENT SETINFO LIB-NAME jedis\n{scripts}").as_bytes()).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    let mut replies = String::new();
    stream.read_to_string(&mut replies).unwrap();
    assert_eq!(replies.lines().count(), 9, "{replies}");
}

#[test]
fn ioredis_gets_moved_for_the_requests_that_a_drained_node_discards() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "ioredis", "6.2.0");
    drain_owner(&cluster, "a");
    let mut owner = Client::connect_to_owner(&cluster, "b");
    owner.assert_replies("CLIENT PAUSE 600000 WRITE", "+OK");
    // The first two wait on the owner, and the others on the drained node.
    client.send("INCR b\nINCR b\nMULTI\nINCR c\nEXEC\nINCR b");
    owner.wait_for_blocked_clients(1);
    std::thread::sleep(std::time::Duration::from_secs(1));
    client.0.close_output().unwrap();
    client.assert_received("-MOVED... | -MOVED... | +OK | +QUEUED | -MOVED... | -MOVED...");
    client.assert_closed();
    owner.assert_replies("CLIENT UNPAUSE\nEXISTS b", "+OK | 0");
    Client::connect_to_owner(&cluster, "c").assert_replies("EXISTS c", "0");
}

#[test]
fn ioredis_gets_moved_for_a_script_that_a_handoff_stops() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "ioredis", "6.2.0");
    start_script_until_handoff(&cluster, &mut client, "SCRIPT\nINCR a");
    client.0.close_output().unwrap();
    drain_owner(&cluster, "a");
    client.assert_received("-MOVED... | -MOVED...");
    client.assert_closed();
    Client::connect_to_owner(&cluster, "a").assert_replies("EXISTS a", "0");
}

/// If a write fails, Node.js discards the replies that it has not read, and ioredis repeats their commands.
#[test]
fn connection_that_the_node_closes_is_not_reset_before_its_replies_are_read() {
    let cluster = crate::support::start_single_node();
    let address = &cluster.get_addresses(tercet_testkit::Role::Compute)[0];
    // The node waits only briefly, which an attempt can miss on a loaded machine.
    let has_orderly_close = (0..20).any(|_| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(b"QUIT\n").unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
        (0..20).all(|_| {
            std::thread::sleep(std::time::Duration::from_millis(10));
            stream.write_all(b"PING\n").is_ok()
        })
    });
    assert!(has_orderly_close);
}
