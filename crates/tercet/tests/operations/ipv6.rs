use std::net::TcpListener;

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, Value, wait_until};

/// The Kubernetes manifests advertise a pod's address without brackets.
#[test]
fn compute_nodes_redirect_and_publish_over_ipv6() {
    if TcpListener::bind("[::1]:0").is_err() {
        return eprintln!("skipped: this machine has no IPv6 loopback address");
    }
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    let mut addresses = Vec::new();
    for (index, host) in cluster.find_nodes(Role::Compute).into_iter().zip(["::1", "[::1]"]) {
        let [port, bus_port] = [(); 2].map(|()| cluster.allocate_port());
        let node = cluster.node_mut(index);
        node.set_flag("--listen", format!("[::1]:{port}"));
        node.set_flag("--bus-listen", format!("[::1]:{bus_port}"));
        node.set_flag("--advertise", format!("{host}:{port}"));
        cluster.restart(index);
        addresses.push((format!("[::1]:{port}"), port));
    }
    // The keys are in the first and in the second half of the slots.
    let get_reply =
        |index: usize, key| Connection::open(&addresses[index].0)?.try_call(["GET", key]);
    for (index, key, slot) in [(0, "b", 3300), (1, "a", 15_495)] {
        let expected = format!("MOVED {slot} ::1:{}", addresses[index].1);
        wait_until(&expected, DEFAULT_TIMEOUT, || {
            get_reply(1 - index, key).is_ok_and(|reply| reply.as_error() == Some(&expected))
        });
    }

    for index in [0, 1] {
        let mut subscriber = Connection::open(&addresses[index].0).unwrap();
        subscriber.call(["SUBSCRIBE", "channel"]);
        Connection::open(&addresses[1 - index].0).unwrap().call(["PUBLISH", "channel", "text"]);
        let message = subscriber.receive().unwrap();
        assert_eq!(message.as_array().unwrap().last().and_then(Value::as_str), Some("text"));
    }
}
