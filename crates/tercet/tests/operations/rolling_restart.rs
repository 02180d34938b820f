use std::io::ErrorKind;
use std::sync::mpsc::{self, Receiver, TryRecvError};

use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, Role, Value, wait_until};

/// Follows redirections, and accepts no error reply, lost connection or unexpected count.
fn increment_counters(mut client: ClusterClient, stop_receiver: Receiver<()>) -> i64 {
    let mut round_count = 0;
    while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
        round_count += 1;
        for key in (0..30).map(|index| format!("counter:{index}")) {
            let reply = client.try_call(["INCR", &key]).map_err(|error| error.kind());
            assert_eq!(reply, Ok::<_, ErrorKind>(Value::Integer(round_count)), "{key}");
        }
    }
    round_count
}

/// The procedure of `docs/deployment.md`.
#[test]
fn restarting_every_node_zone_by_zone_gives_clients_no_error() {
    let mut cluster = Cluster::start();
    let (client, (stop_sender, stop_receiver)) = (cluster.connect(), mpsc::channel());
    let load = std::thread::spawn(move || increment_counters(client, stop_receiver));
    for zone in ["a", "b", "c"] {
        for role in [Role::Controller, Role::Storage, Role::Compute] {
            let mut nodes = cluster.find_nodes_in_zone(zone).into_iter();
            let node = nodes.find(|&node| cluster.node(node).role == role).unwrap();
            cluster.terminate(node);
            cluster.restart(node);
            wait_until("the node is ready", DEFAULT_TIMEOUT, || {
                cluster.node(node).fetch_path("/ready").contains("200 OK")
            });
        }
        wait_until("the cluster is healthy and stable", DEFAULT_TIMEOUT, || {
            let status: serde_json::Value =
                cluster.run_command(&["status", "--json"]).parse().unwrap();
            status["condition"] == "healthy" && status["is_stable"] == true
        });
    }
    drop(stop_sender);
    assert!(load.join().unwrap() > 10);
}
