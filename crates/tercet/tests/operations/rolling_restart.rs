use std::io::ErrorKind;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread::JoinHandle;

use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, NodeIndex, Role, Value, wait_until};

/// Follows redirections, and accepts no error reply, lost connection or unexpected count.
fn increment_counters(mut client: ClusterClient, name: &str, stop_receiver: Receiver<()>) -> i64 {
    let mut round_count = 0;
    while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
        round_count += 1;
        for key in (0..30).map(|index| format!("{name}:{index}")) {
            let reply = client.try_call(["INCR", &key]).map_err(|error| error.kind());
            assert_eq!(reply, Ok::<_, ErrorKind>(Value::Integer(round_count)), "{key}");
        }
    }
    round_count
}

/// A client that checks every reply.
pub struct CheckedLoad {
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<i64>,
}

impl CheckedLoad {
    pub fn start(cluster: &Cluster, name: &'static str) -> Self {
        let (client, (stop_sender, stop_receiver)) = (cluster.connect(), mpsc::channel());
        let thread = std::thread::spawn(move || increment_counters(client, name, stop_receiver));
        Self { stop_sender, thread }
    }

    /// Returns the value of each counter.
    pub fn stop(self) -> i64 {
        drop(self.stop_sender);
        self.thread.join().unwrap()
    }
}

pub fn get_status(cluster: &Cluster) -> serde_json::Value {
    cluster.run_command(&["status", "--json"]).parse().unwrap()
}

pub fn start_node(cluster: &mut Cluster, node: NodeIndex) {
    cluster.restart(node);
    wait_until("the node is ready", DEFAULT_TIMEOUT, || {
        cluster.node(node).fetch_path("/ready").contains("200 OK")
    });
}

/// The procedure of `docs/deployment.md`.
pub fn restart_zone(cluster: &mut Cluster, zone: &str) {
    for role in [Role::Controller, Role::Storage, Role::Compute] {
        let mut nodes = cluster.find_nodes_in_zone(zone).into_iter();
        let node = nodes.find(|&node| cluster.node(node).role == role).unwrap();
        cluster.terminate(node);
        start_node(cluster, node);
    }
    wait_until("the cluster is healthy and stable", DEFAULT_TIMEOUT, || {
        let status = get_status(cluster);
        let check = cluster.build_command(&["check-restart"]).output().unwrap();
        status["condition"] == "healthy" && status["is_stable"] == true && check.status.success()
    });
}

#[test]
fn restarting_every_node_zone_by_zone_gives_clients_no_error() {
    let mut cluster = Cluster::start();
    let load = CheckedLoad::start(&cluster, "counter");
    for zone in ["a", "b", "c"] {
        restart_zone(&mut cluster, zone);
    }
    assert!(load.stop() > 10);
}
