//! The programs in examples/purchase charge once, although their clients re-send writes.

use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

use crate::{build_script_command, wait_for_success};

const PURCHASE_COUNT: i64 = 3000;

#[test]
fn python_example_charges_once() {
    check_example("../../examples/purchase/purchase.py");
}

#[test]
fn nodejs_example_charges_once() {
    check_example("../../examples/purchase/purchase.js");
}

fn check_example(path: &str) {
    let mut cluster = Cluster::start();
    let mut command = build_script_command(path);
    command.args([
        "--nodes",
        &cluster.get_addresses(Role::Compute).join(","),
        "--player",
        "test",
        "--count",
        &PURCHASE_COUNT.to_string(),
    ]);
    let owner = cluster.find_owner("{test}");
    let mut client = cluster.connect();
    let mut count_items =
        || client.call_until_success(["HGET", "player:{test}:inventory", "potion"]).as_integer();
    let pid = cluster.processes_mut().spawn(&mut command, "example");
    wait_until("the first purchase", DEFAULT_TIMEOUT, || count_items().is_some());

    // A purchase reaches the paused nodes' sockets, and commits only after its owner has died.
    let storage_nodes = cluster.find_nodes(Role::Storage);
    storage_nodes.iter().for_each(|&index| cluster.pause(index));
    std::thread::sleep(Duration::from_millis(200));
    cluster.kill(owner);
    storage_nodes.iter().for_each(|&index| cluster.resume(index));

    print!("{}", wait_for_success(cluster.processes_mut(), pid, "example"));
    assert_eq!(count_items(), Some(PURCHASE_COUNT));
    assert_eq!(
        client.call_until_success(["GET", "player:{test}:balance"]).as_integer(),
        Some(10 * PURCHASE_COUNT)
    );
}
