//! The programs in examples/purchase charge once, although their clients re-send writes.

use std::time::{Duration, Instant};

use tercet_bench::testbed::{Fault, TercetCluster, TercetConfig, run_schedule};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

use crate::{build_script_command, run_program, wait_for_success};

const PYTHON_EXAMPLE: &str = "../../examples/purchase/purchase.py";
const NODE_EXAMPLE: &str = "../../examples/purchase/purchase.js";
const PURCHASE_COUNT: i64 = 3000;

#[test]
fn python_example_charges_once() {
    check_example(PYTHON_EXAMPLE);
}

#[test]
fn nodejs_example_charges_once() {
    check_example(NODE_EXAMPLE);
}

/// Uses the fault injector of `tercet-chaos`. Each run of an example checks its own balance.
#[test]
fn examples_charge_once_under_fault_schedule() {
    let schedule = "kill:compute-0@1s+2s partition:compute-1@4s+3s pause:compute-2@8s+3s \
        kill:zone-b@12s+2s partition:zone-a@16s+3s";
    let faults: Vec<Fault> = schedule.split(' ').map(|fault| fault.parse().unwrap()).collect();
    let mut testbed = TercetCluster::start(&TercetConfig {
        builder: Cluster::builder(),
        schedule: &faults,
        zone_round_trip: Duration::from_millis(1),
        is_proxy_busy_polling: false,
        loop_disk_bytes: 0,
        seed: 1,
    })
    .unwrap();
    let nodes = &testbed.cluster.get_addresses(Role::Compute).join(",");
    let injector = std::thread::spawn(move || {
        run_schedule(&mut testbed, &faults, Instant::now()).unwrap();
        testbed
    });
    std::thread::scope(|scope| {
        for path in [PYTHON_EXAMPLE, NODE_EXAMPLE].repeat(3) {
            let injector = &injector;
            scope.spawn(move || {
                while !injector.is_finished() {
                    print!(
                        "{}",
                        run_program(
                            build_script_command(path).args(["--nodes", nodes, "--count", "500"])
                        )
                    );
                }
            });
        }
    });
    injector.join().unwrap();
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
