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
