//! Two processes of one disk behind one address, as with a load balancer that keeps old connections.

use std::net::Shutdown;

use tercet_log::NodeId;
use tercet_log::message::{ReadClass, ReadOperation, ReadRequest, ReadResponse};
use tercet_net::Service;
use tercet_testkit::Proxy;

use super::*;
use crate::data_directory::start_copy;
use crate::wire::{WireClient, find_storage_node};

#[test]
fn lease_from_a_superseded_process_allows_no_stale_read() {
    let mut cluster = configure_cluster().compute_nodes(1).start();
    let [a, b, c] = cluster.find_nodes(Role::Storage).try_into().unwrap();
    let (owner, controllers) = (cluster.find_owner("key"), cluster.find_nodes(Role::Controller));
    let address = format!("127.0.0.1:{}", cluster.allocate_port());
    let proxy = Proxy::start(&address, f64::INFINITY);
    proxy.set_target(&cluster.node(a).address);
    cluster.node_mut(a).set_flag("--advertise", &address);
    cluster.restart(a);
    cluster.connect().call_until_success(["SET", "key", "old"]);
    [a, b, c].into_iter().for_each(|node| wait_until_ready(&cluster, node));

    // The owner attaches the copy, while its lease connection still leads to the original.
    cluster.kill_nodes(&controllers);
    cluster.pause(a);
    let claimant = cluster.add_node(Role::Compute, "b");
    cluster.kill(claimant);
    controllers.iter().for_each(|&node| cluster.restart(node));
    let original = start_copy(&mut cluster, a, Some(address), claimant);
    let copy_address = cluster.node(a).get_flag("--listen").unwrap().to_owned();
    proxy.set_target(&copy_address);
    wait_until("the copy is verified", DEFAULT_TIMEOUT, || {
        read_metric(&cluster, a, "unverified_slots") == Some(0)
    });

    // No connection remains on which the owner could learn of the takeover.
    let other_nodes = [&controllers[..], &[b, claimant]].concat();
    cluster.kill_nodes(&[&controllers[..], &[b]].concat());
    [owner, c].into_iter().for_each(|node| cluster.pause(node));
    proxy.set_target(&copy_address).iter().for_each(|stream| _ = stream.shutdown(Shutdown::Both));
    other_nodes.iter().for_each(|&node| cluster.restart(node));
    let call_node = |cluster: &Cluster, node, command: &[&str]| {
        tercet_testkit::Connection::open(&cluster.node(node).address)?.try_call(command)
    };
    wait_until("the claimant serves", DEFAULT_TIMEOUT, || {
        call_node(&cluster, claimant, &["SET", "key", "new"]).is_ok_and(|reply| reply.is_ok())
    });

    cluster.kill_nodes(&[&other_nodes[..], &[a]].concat());
    *cluster.node_mut(a) = original;
    [a, c, owner].into_iter().for_each(|node| cluster.resume(node));
    let start_time = Instant::now();
    while start_time.elapsed() < Duration::from_secs(2) {
        assert_ne!(call_node(&cluster, owner, &["GET", "key"]).ok(), Some("old".into()));
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn node_is_used_again_after_its_address_has_led_to_a_node_with_more_boots() {
    let mut cluster = configure_cluster().compute_nodes(1).start();
    let [node, other, _] = cluster.find_nodes(Role::Storage).try_into().unwrap();
    for _ in 0..2 {
        cluster.restart(other);
        wait_until_ready(&cluster, other);
    }
    let address = format!("127.0.0.1:{}", cluster.allocate_port());
    let proxy = Proxy::start(&address, f64::INFINITY);
    proxy.set_target(&cluster.node(other).address);
    cluster.node_mut(node).set_flag("--advertise", &address);
    cluster.restart(node);
    wait_until("the owner has reached the other node", DEFAULT_TIMEOUT, || {
        proxy.count_connections() >= 20
    });
    proxy.set_target(cluster.node(node).get_flag("--listen").unwrap());
    wait_until_ready(&cluster, node);
}

#[test]
fn read_connection_to_another_node_is_closed() {
    let (cluster, [node, ..]) = start_cluster(configure_cluster());
    let wire = WireClient::connect(&cluster);
    let (class, operation) = (ReadClass::Demand, ReadOperation::ProbeLogs { slots: vec![0] });
    let storage_node = find_storage_node(&wire.read_topology(), &cluster.node(node).address);
    let request = ReadRequest { request_id: 0, storage_node, class, operation };
    wire.run(async {
        let connection = wire.network.connect(&cluster.node(node).address, Service::UrgentRead);
        let mut connection = connection.await.unwrap();
        connection.send(&request).await.unwrap();
        connection.receive::<ReadResponse>().await.unwrap();
        connection.send(&ReadRequest { storage_node: NodeId(999), ..request }).await.unwrap();
        connection.receive::<ReadResponse>().await.unwrap_err();
    });
}

#[test]
fn scrubber_does_not_compare_digests_with_another_node_at_a_peers_address() {
    let mut cluster = configure_cluster().compute_nodes(1).start();
    let [node, peer, _] = cluster.find_nodes(Role::Storage).try_into().unwrap();
    let address = format!("127.0.0.1:{}", cluster.allocate_port());
    Proxy::start(&address, f64::INFINITY).set_target(&cluster.node(node).address);
    cluster.node_mut(peer).set_flag("--advertise", &address);
    cluster.restart(peer);
    let wire = WireClient::connect(&cluster);
    wait_until("the peer has registered", DEFAULT_TIMEOUT, || {
        wire.read_topology().storage_nodes.values().any(|node| node.address == address)
    });
    cluster.node_mut(node).set_flag("--scrub-interval", "1s");
    cluster.restart(node);
    wait_for_metric(&cluster, node, "scrub_passes_total", 1);
    assert_eq!(read_metric(&cluster, node, "compared_digests_total"), Some(0));
}
