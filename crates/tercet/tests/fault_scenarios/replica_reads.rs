//! Recorded histories with reads at every listed replica.

use std::time::{Duration, Instant};

use tercet_bench::testbed::{FaultKind, FaultTargets, TercetCluster, TercetConfig, Testbed};
use tercet_chaos::check::{CheckConfig, check_history};
use tercet_chaos::record::{RecordConfig, record_history};
use tercet_chaos::runner::run_scenario;
use tercet_chaos::scenario::Scenario;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, ShiftedClock, wait_until};

fn create_config() -> RecordConfig {
    RecordConfig { max_rate: 5000, slots: 32, replica_reads: true, ..RecordConfig::default() }
}

#[test]
fn replica_reads_are_linearizable_while_each_role_fails() {
    let scenario = Scenario::find("each-role-fails").unwrap();
    let result = run_scenario(&scenario, &create_config(), None).unwrap();
    println!("{result}");
    assert!(result.has_passed() && result.replica_read_count > 0);
}

/// Both nodes resume with valid leases and with requests that follow their successor's writes. Each is asked
/// for read indexes of slots that it has lost.
#[test]
#[cfg(target_arch = "x86_64")]
fn owner_and_follower_whose_clocks_have_stopped_answer_no_stale_read() {
    let mut testbed = TercetCluster::start(&TercetConfig {
        builder: Cluster::builder().separate_hosts().read_replicas(),
        schedule: &["partition:compute-0@0s".parse().unwrap()],
        zone_round_trip: Duration::ZERO,
        is_proxy_busy_polling: false,
        loop_disk_bytes: 0,
        seed: 0,
    })
    .unwrap();
    let nodes = testbed.cluster.find_nodes(Role::Compute).split_off(1);
    let clock = ShiftedClock::create(&testbed.cluster.directory().join("clock"), 0);
    for &index in &nodes {
        clock.apply_to_node(testbed.cluster.node_mut(index));
        testbed.cluster.restart(index);
    }
    testbed.wait_until_recovered().unwrap();
    testbed.cluster.wait_for_read_replicas();
    let peers = (0..testbed.get_nodes().len()).filter(|index| !nodes.contains(index)).collect();
    let targets = FaultTargets { nodes, peers };

    let (history, ()) = record_history(&testbed.get_endpoint(), &create_config(), |recorder| {
        wait_until("each follower has answered reads", DEFAULT_TIMEOUT, || {
            let mut nodes = targets.nodes.iter().map(|&index| testbed.cluster.node(index));
            nodes.all(|node| node.read_metric("tercet_compute_replica_reads_total") > 500)
        });
        let pause_start = Instant::now();
        testbed.inject_fault(FaultKind::Pause, &targets).unwrap();
        testbed.inject_fault(FaultKind::Partition, &targets).unwrap();
        recorder.wait_for_service(DEFAULT_TIMEOUT).unwrap();
        // An owner corrects its wall clock only if that is over 1 s late.
        std::thread::sleep(Duration::from_millis(1500));
        let offset_ms = 20 - pause_start.elapsed().as_millis() as i64;
        clock.set_offsets(offset_ms, offset_ms);
        testbed.end_fault(FaultKind::Pause, &targets).unwrap();
        std::thread::sleep(2 * tercet_log::LEASE_DURATION);
        testbed.end_fault(FaultKind::Partition, &targets).unwrap();
        recorder.wait_for_service(DEFAULT_TIMEOUT).unwrap();
    })
    .unwrap();
    testbed.check_for_crashes().unwrap();
    let verdict = check_history(&history, &CheckConfig::default());
    println!("{verdict}");
    // The logs of a failed test are kept.
    history.write_file(&testbed.cluster.directory().join("logs/history")).unwrap();
    assert!(verdict.violations.is_empty());
}
