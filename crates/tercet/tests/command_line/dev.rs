use std::net::TcpListener;
use std::time::Duration;

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, PortBlock, Role, wait_until};

use crate::{assert_failure, build_command};

#[test]
fn describes_supervises_and_reopens_cluster() {
    let mut cluster = Cluster::builder().compute_nodes(4).start();
    for (role, expected_zones) in
        [(Role::Compute, "abca"), (Role::Storage, "abc"), (Role::Controller, "abc")]
    {
        let nodes = cluster.nodes().iter().filter(|node| node.role == role);
        assert_eq!(
            nodes.clone().map(|node| node.zone.as_str()).collect::<String>(),
            expected_zones
        );
        assert!(nodes.clone().all(|node| node.is_running() && node.data_dir.is_none() == (role == Role::Compute)));
    }
    let expected_addresses: Vec<_> =
        (0..4).map(|index| format!("127.0.0.1:{}", cluster.port() + index)).collect();
    assert_eq!(cluster.get_addresses(Role::Compute), expected_addresses);
    let keys: Vec<_> = (0..100).map(|index| format!("key{index}")).collect();
    let mut client = cluster.connect();
    keys.iter().for_each(|key| assert_eq!(client.call(["SET", key, key]).as_str(), Some("OK")));

    let mut second_supervisor =
        build_command(&["dev", "--port", &cluster.port().to_string(), "--data-dir"]);
    assert_failure(second_supervisor.arg(cluster.directory()), &["in use by another `tercet dev`"]);

    let storage = cluster.find_nodes(Role::Storage)[0];
    cluster.kill(storage);
    wait_until("tercet dev reports the exit", DEFAULT_TIMEOUT, || {
        cluster.processes_mut().read_log("dev").contains("storage-0 exited")
    });
    cluster.restart(storage);
    wait_until("the node listens again", DEFAULT_TIMEOUT, || {
        Connection::open(&cluster.node(storage).address).is_ok()
    });

    cluster.pause(0);
    cluster.stop_supervisor();
    cluster.start_supervisor();
    let mut client = cluster.connect();
    keys.iter().for_each(|key| assert_eq!(client.call(["GET", key]), key.as_str().into()));
}

#[test]
fn waits_for_nodes_of_previous_cluster_to_release_their_ports() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    for flag in ["--listen", "--bus-listen"] {
        let address = cluster.node(0).get_flag(flag).unwrap().to_owned();
        cluster.stop_supervisor();
        let listener = TcpListener::bind(address).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_secs(1));
            drop(listener);
        });
        cluster.start_supervisor();
    }
}

#[test]
fn explains_start_up_failures() {
    let directory = tempfile::tempdir().unwrap();
    let mut ports = PortBlock::reserve(50);
    let port = ports.allocate(50);
    let build_dev_command = |port: u16| {
        build_command(&[
            "dev",
            "--port",
            &port.to_string(),
            "--data-dir",
            directory.path().to_str().unwrap(),
        ])
    };

    assert_failure(
        build_dev_command(port).env("TERCET_READ_MODE", "stale"),
        &["start-up failed: compute-", "invalid value 'stale'", "TERCET_READ_MODE"],
    );
    assert!(!directory.path().join("cluster.json").exists());

    // Ports are checked first, so this error also shows that the failed start left no node running.
    assert_failure(&mut build_dev_command(port + 1), &[&format!("needs --port {port} ")]);

    let address = format!("127.0.0.1:{}", port + 1);
    let _listener = TcpListener::bind(&address).unwrap();
    assert_failure(
        &mut build_dev_command(port),
        &[&format!("compute-1 cannot listen on {address}"), "--port"],
    );
}
