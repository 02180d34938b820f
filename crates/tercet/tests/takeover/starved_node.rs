//! A compute node whose process often does not run.

use std::thread::sleep;
use std::time::Duration;

use tercet_testkit::{Cluster, wait_until};

use crate::TIMEOUT;

const KEY_COUNT: usize = 120;
const PIPELINE_LENGTH: usize = 100;
const PIPELINE_INTERVAL: Duration = Duration::from_millis(5);
const PAUSE_DURATION: Duration = Duration::from_millis(100);
const RUN_DURATION: Duration = Duration::from_millis(30);

/// Each key's value is its name.
fn read_keys_until(cluster: &Cluster, keys: &[&String], is_finished: impl Fn() -> bool) {
    let mut client = cluster.connect();
    for &key in keys.iter().cycle().take_while(|_| !is_finished()) {
        let replies = client.try_pipeline(key, &[&["GET", key][..]; PIPELINE_LENGTH]);
        // A move can redirect the rest of a pipeline.
        for reply in replies.iter().flatten().filter(|reply| reply.as_error().is_none()) {
            assert_eq!(reply.as_str(), Some(key.as_str()));
        }
        sleep(PIPELINE_INTERVAL);
    }
}

#[test]
fn node_that_is_often_paused_hands_its_slots_off_until_a_rebalance() {
    let cluster = Cluster::builder().compute_nodes(6).threads(1).start();
    let keys = Vec::from_iter((0..KEY_COUNT).map(|index| format!("key:{index}")));
    let mut client = cluster.connect();
    keys.iter().for_each(|key| assert!(client.call_until_success(["SET", key, key]).is_ok()));
    let node = cluster.find_owner(&keys[0]);
    let address = &cluster.node(node).address;
    let read_slot_count = || {
        let status = cluster.build_command(&["status", "--json"]).output().unwrap().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).ok()?;
        let has_limit = status["activities"].as_array()?.iter().any(|activity| {
            activity.as_str().is_some_and(|text| text.contains("late") && text.contains(address))
        });
        let mut nodes = status["compute_nodes"].as_array()?.iter();
        Some((nodes.find(|node| node["address"] == *address)?["slot_count"].as_u64()?, has_limit))
    };

    // One client would wait for the paused node, and so send the others few requests.
    let key_sets: (Vec<_>, Vec<_>) = keys.iter().partition(|key| cluster.find_owner(key) == node);
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| {
            wait_until("the node has a limit and no slots", TIMEOUT, || {
                read_slot_count() == Some((0, true))
            })
        });
        std::thread::scope(|scope| {
            for keys in [&key_sets.0, &key_sets.1] {
                scope.spawn(|| read_keys_until(&cluster, keys, || waiter.is_finished()));
            }
            while !waiter.is_finished() {
                cluster.pause(node);
                sleep(PAUSE_DURATION);
                cluster.resume(node);
                sleep(RUN_DURATION);
            }
        });
    });

    cluster.run_command(&["rebalance"]);
    wait_until("the node has slots and no limit", TIMEOUT, || {
        matches!(read_slot_count(), Some((1.., false)))
    });
    for key in &keys {
        assert_eq!(client.call_until_success(["GET", key]).as_str(), Some(key.as_str()));
    }
}
