//! Adding and removing nodes while their slots are in use.

use std::ops::Range;

use tercet_testkit::{Cluster, ClusterBuilder, Role, wait_until};

use super::cold_slots::read_metric;
use super::hot_keys::sum_metric;
use super::{TIMEOUT, make_value};

const HOT_KEYS: Range<usize> = 0..600;
/// Loading them takes 6 s.
const COLD_KEYS: Range<usize> = 600..6000;

fn start_with_hot_keys(builder: ClusterBuilder) -> Cluster {
    let cluster = builder.threads(1).env("TERCET_MAX_LOAD_RATE", "1MB").start();
    std::thread::scope(|scope| {
        for first_index in 0..16 {
            let mut client = cluster.connect();
            scope.spawn(move || {
                for index in (first_index..COLD_KEYS.end).step_by(16) {
                    let command = ["SET", &index.to_string(), &make_value(index)];
                    assert!(client.call_until_success(command).is_ok());
                }
            });
        }
    });
    assert_values(&cluster, HOT_KEYS);
    wait_until("the owners to publish their hot keys", TIMEOUT, || {
        sum_metric(&cluster, "published_hot_keys") == HOT_KEYS.len() as u64
    });
    cluster
}

#[track_caller]
fn assert_values(cluster: &Cluster, indexes: Range<usize>) {
    let mut client = cluster.connect();
    for index in indexes {
        let actual = client.call_until_success(["GET", &index.to_string()]);
        assert_eq!(actual.as_str(), Some(&*make_value(index)), "key {index}");
    }
}

fn read_status(cluster: &Cluster) -> serde_json::Value {
    serde_json::from_str(&cluster.run_command(&["status", "--json"])).unwrap()
}

/// Keeps every owner in use, with a command that makes no key hot.
fn wait_under_load(cluster: &Cluster, description: &str, mut condition: impl FnMut() -> bool) {
    let mut client = cluster.connect();
    wait_until(description, TIMEOUT, || {
        (0..20).for_each(|index| _ = client.call_until_success(["EXISTS", &index.to_string()]));
        condition()
    });
}

#[test]
fn added_node_gets_slots_with_all_keys_and_keeps_their_hot_keys() {
    let mut cluster = start_with_hot_keys(Cluster::builder().compute_nodes(1));
    let new_node = cluster.add_node(Role::Compute, "b");
    let address = cluster.node(new_node).address.clone();
    let is_moved = |client: &mut tercet_testkit::ClusterClient, index: usize| {
        client.find_owner_address(index.to_string()).unwrap() == address
    };
    wait_under_load(&cluster, "the new node to get slots", || {
        cluster.connect().refresh_slot_map().unwrap().iter().any(|owner| owner.address == address)
    });
    assert_values(&cluster, COLD_KEYS.end - 100..COLD_KEYS.end);
    assert_eq!(read_metric(&cluster, new_node, "fetch_duration_seconds_count"), 0);

    let mut client = cluster.connect();
    let hot_count = HOT_KEYS.filter(|&index| is_moved(&mut client, index)).count() as u64;
    wait_until("the new node to publish the hot keys of its slots", TIMEOUT, || {
        (hot_count..hot_count + 100).contains(&read_metric(
            &cluster,
            new_node,
            "published_hot_keys",
        ))
    });
}

#[test]
fn crash_during_a_scale_out_needs_no_fetch_for_hot_keys() {
    let mut cluster = start_with_hot_keys(Cluster::builder());
    wait_until("the successors to hold the hot keys", TIMEOUT, || {
        sum_metric(&cluster, "followed_hot_keys") == HOT_KEYS.len() as u64
            && sum_metric(&cluster, "missing_hot_keys") == 0
    });
    let old_nodes = cluster.find_nodes(Role::Compute);
    ["a", "b", "c"].into_iter().for_each(|zone| _ = cluster.add_node(Role::Compute, zone));
    wait_under_load(&cluster, "the moves to start", || {
        read_status(&cluster)["slot_counts"]["in_handoff"] != 0
    });
    cluster.kill(old_nodes[0]);
    assert_values(&cluster, HOT_KEYS);
    for node in cluster.find_nodes(Role::Compute).into_iter().filter(|&node| node != old_nodes[0]) {
        assert_eq!(read_metric(&cluster, node, "fetch_duration_seconds_count"), 0);
    }
}

#[test]
fn permanent_drain_divides_the_slots_among_the_remaining_nodes() {
    let cluster = start_with_hot_keys(Cluster::builder().compute_nodes(6).storage_nodes(4));
    let [compute, storage] = [Role::Compute, Role::Storage].map(|role| cluster.get_addresses(role));
    let build_drain = |addresses: &[&String]| {
        let mut command = cluster.build_command(&["drain", "--permanent"]);
        command.args(addresses);
        command
    };
    for (addresses, expected) in [
        (Vec::from_iter(&compute), "no other compute node"),
        (vec![&compute[0], &storage[0], &storage[3]], "zone a"),
        (vec![&compute[0], &"unknown".to_owned()], "no compute or storage node"),
    ] {
        let output = build_drain(&addresses).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{message}");
        assert_eq!(read_status(&cluster)["compute_nodes"][0]["state"], "up");
    }

    let removed = [&compute[0], &compute[1], &storage[3]];
    assert!(build_drain(&removed).output().unwrap().status.success());
    let status = read_status(&cluster);
    for node in status["compute_nodes"].as_array().unwrap() {
        let is_removed = removed.iter().any(|&address| node["address"] == *address);
        let expected = if is_removed { 0..1 } else { 3900..4300 };
        assert!(expected.contains(&node["slot_count"].as_u64().unwrap()), "{node}");
    }
    cluster.kill(cluster.find_nodes(Role::Storage)[3]);
    cluster.kill_nodes(&cluster.find_nodes(Role::Compute)[..2]);
    assert_values(&cluster, 0..1000);
}
