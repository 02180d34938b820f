use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

const FILE_LIMIT: usize = 256;

#[test]
fn idle_connections_leave_files_for_the_node() {
    let mut cluster = Cluster::start();
    let index = cluster.find_nodes(Role::Storage)[0];
    let script = format!("ulimit -n {FILE_LIMIT} && exec \"$@\"");
    cluster.node_mut(index).argv.splice(..0, ["sh", "-c", &script, "sh"].map(str::to_owned));
    cluster.restart(index);
    let node = cluster.node(index);
    let is_ready = || node.fetch_path("/ready").contains("200 OK");
    wait_until("the node is ready", DEFAULT_TIMEOUT, is_ready);

    let [metrics_address, internal_address] =
        ["--metrics-listen", "--listen"].map(|flag| node.get_flag(flag).unwrap());
    for (address, probed_addresses) in [
        (metrics_address, &[metrics_address, internal_address][..]),
        (internal_address, &[metrics_address]),
    ] {
        let _streams: Vec<_> =
            (0..FILE_LIMIT + 50).map(|_| TcpStream::connect(address).unwrap()).collect();
        // The node needs a moment to accept them.
        for probed_address in probed_addresses.repeat(10) {
            assert_answers(probed_address);
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

/// A node needs a free file to answer. Its internal port answers with its protocol version.
#[track_caller]
fn assert_answers(address: &str) {
    let mut stream = TcpStream::connect(address).unwrap();
    // Shorter than the timeout of a handshake, which frees files too.
    stream.set_read_timeout(Some(Duration::from_secs(4))).unwrap();
    stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").unwrap();
    let mut prefix = [0; 4];
    stream.read_exact(&mut prefix).unwrap();
    assert!([b"HTTP", b"TRCT"].contains(&&prefix), "{address} sent {prefix:?}");
}
