//! ioredis half-closes a connection when it reloads the slot map, and repeats what has no reply.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use tercet_testkit::Cluster;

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
