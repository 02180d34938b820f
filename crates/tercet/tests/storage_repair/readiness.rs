//! `/ready` of a node whose zone lacks a replica.

use super::*;

#[test]
fn replacement_at_new_address_is_not_ready_while_its_zone_lacks_replicas() {
    let (mut cluster, [a, ..]) = start_cluster(configure_cluster());
    cluster.kill(a);
    let node = cluster.add_node(Role::Storage, "a");
    wait_for_metric(&cluster, node, "member_slots", 0);
    let request_readiness = |cluster: &Cluster| send_http_request(cluster, node, "/ready").unwrap();
    // Covers the time before and after the old node is recorded as down.
    for _ in 0..40 {
        let response = request_readiness(&cluster);
        if !response.contains(" 503 ") {
            // Balancing can move every slot before the old node is recorded as down.
            assert!(
                read_metric(&cluster, node, "copied_bytes_total") > Some(1 << 20),
                "{response}"
            );
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    cluster.restart(a);
    wait_until("the zone is complete", DEFAULT_TIMEOUT, || {
        request_readiness(&cluster).contains(" 200 ")
    });
}

#[test]
fn node_that_hears_from_no_other_zone_is_not_ready() {
    let (cluster, [a, ..]) = start_cluster(configure_cluster());
    let has_status = |status| send_http_request(&cluster, a, "/ready").unwrap().contains(status);
    wait_until("the node is ready", DEFAULT_TIMEOUT, || has_status(" 200 "));
    let other_nodes = ["b", "c"].map(|zone| cluster.find_nodes_in_zone(zone)).concat();
    other_nodes.iter().for_each(|&node| cluster.pause(node));
    wait_until("the node is not ready", DEFAULT_TIMEOUT, || has_status(" 503 "));
    other_nodes.iter().for_each(|&node| cluster.resume(node));
    wait_until("the node is ready again", DEFAULT_TIMEOUT, || has_status(" 200 "));
}

#[test]
fn status_and_readiness_explain_the_wait_after_a_reboot() {
    let (mut cluster, [a, _, c]) = start_cluster(configure_cluster().compute_nodes(1));
    let (owner, mark_path) = (cluster.find_owner("key"), find_mark_file(cluster.node(a).pid));
    cluster.kill_nodes(&[owner, a, c]);
    fs::remove_file(mark_path).unwrap();
    [a, owner].into_iter().for_each(|node| cluster.restart(node));
    wait_until("/ready names the reboot", DEFAULT_TIMEOUT, || {
        send_http_request(&cluster, a, "/ready")
            .is_ok_and(|text| text.contains("tercet trust-disks"))
    });
    let expected = format!("wait for both other zones: {}.", cluster.node(a).address);
    wait_until("the status names the reboot", DEFAULT_TIMEOUT, || {
        cluster.run_command(&["status"]).contains(&expected)
    });
    assert_eq!(read_metric(&cluster, a, "io_errors_total"), Some(0));
}
