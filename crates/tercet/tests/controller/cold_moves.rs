//! Moves that must not wait for loading.

use std::time::Duration;

use tercet_log::SLOT_COUNT;
use tercet_testkit::{Cluster, Role, wait_until};

use crate::support::{read_status, wait_for_status};

/// At the load rate of 1 MB/s, a share of these takes 20 s or more.
const KEY_COUNT: usize = 12_000;
const VALUE_LENGTH: usize = 10_000;
const MOVE_TIMEOUT: Duration = Duration::from_secs(10);

fn build_value(index: usize) -> String {
    format!("{index:08}").repeat(VALUE_LENGTH / 8)
}

fn start_with_data(compute_node_count: u16) -> Cluster {
    let builder = Cluster::builder().compute_nodes(compute_node_count).threads(1);
    let cluster = builder.env("TERCET_MAX_LOAD_RATE", "1MB").start();
    std::thread::scope(|scope| {
        for first_index in 0..16 {
            let mut client = cluster.connect();
            scope.spawn(move || {
                for index in (first_index..KEY_COUNT).step_by(16) {
                    assert!(
                        client
                            .call_until_success(["SET", &index.to_string(), &build_value(index)])
                            .is_ok()
                    );
                }
            });
        }
    });
    cluster
}

#[track_caller]
fn assert_shares_become_equal(cluster: &Cluster) {
    let node_count = cluster.find_nodes(Role::Compute).len();
    wait_until("every compute node has its share", MOVE_TIMEOUT, || {
        read_status(cluster).is_some_and(|status| {
            let slot_counts = status.compute_nodes.iter().map(|node| node.slot_count);
            slot_counts.filter(|&count| count > SLOT_COUNT / node_count * 3 / 4).count()
                == node_count
        })
    });
    let mut client = cluster.connect();
    for index in (0..KEY_COUNT).step_by(97) {
        let reply = client.call_until_success(["GET", &index.to_string()]);
        assert_eq!(reply.as_str(), Some(&*build_value(index)));
    }
}

#[test]
fn first_nodes_of_cold_start_give_slots_back_at_once() {
    let mut cluster = start_with_data(6);
    let nodes = cluster.find_nodes(Role::Compute);
    cluster.kill_nodes(&nodes);
    nodes[..2].iter().for_each(|&node| cluster.restart(node));
    wait_for_status(&cluster, "two nodes serve every slot", |status| {
        status.is_serving
            && status.compute_nodes.iter().filter(|node| node.slot_count > 0).count() == 2
    });
    nodes[2..].iter().for_each(|&node| cluster.restart(node));
    assert_shares_become_equal(&cluster);
}

#[test]
fn added_node_serves_its_share_at_once() {
    let mut cluster = start_with_data(2);
    cluster.add_node(Role::Compute, "c");
    assert_shares_become_equal(&cluster);
}
