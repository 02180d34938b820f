//! The recorder and the model against a real Valkey cluster.

use std::time::{Duration, Instant};

use tercet_bench::testbed::{Fault, PeerCluster, PeerConfig, Replication, Testbed, run_schedule};
use tercet_chaos::check::{CheckConfig, Verdict, ViolationKind, check_history};
use tercet_chaos::record::{RecordConfig, record_history};
use tercet_testkit::{Connection, DEFAULT_TIMEOUT};

fn record_and_check(inject_faults: impl FnOnce(&mut PeerCluster)) -> Verdict {
    let config = PeerConfig {
        program: "valkey-server",
        replication: Replication::Async,
        primary_count: 3,
        has_faults: true,
        arguments: Vec::new(),
        zone_round_trip: Duration::ZERO,
        is_proxy_busy_polling: false,
    };
    let mut cluster = PeerCluster::start(&config).unwrap();
    let (history, ()) =
        record_history(&cluster.get_endpoint(), &RecordConfig::default(), |recorder| {
            inject_faults(&mut cluster);
            recorder.wait_for_service(DEFAULT_TIMEOUT).unwrap();
        })
        .unwrap();
    let verdict = check_history(&history, &CheckConfig::default());
    println!("{verdict}");
    verdict
}

#[test]
fn healthy_cluster_passes() {
    let verdict = record_and_check(|_| std::thread::sleep(Duration::from_secs(3)));
    assert!(verdict.violations.is_empty() && verdict.acknowledged_write_count > 0);
}

#[test]
fn failover_to_a_lagging_replica_loses_writes() {
    let verdict = record_and_check(|cluster| {
        let parse_fault = |text: &str| [text.parse::<Fault>().unwrap()];
        let pause =
            run_schedule(cluster, &parse_fault("pause:storage-0@2s"), Instant::now()).unwrap();
        // Otherwise the replica would find the writes in its socket buffer.
        Connection::open(&cluster.get_nodes()[0].address)
            .unwrap()
            .call(["CLIENT", "KILL", "TYPE", "replica"]);
        run_schedule(cluster, &parse_fault("kill:compute-0@500ms"), Instant::now()).unwrap();
        let (kind, targets) = &pause.active_faults[0];
        cluster.end_fault(*kind, targets).unwrap();
    });
    assert!(
        verdict.violations.iter().any(|violation| violation.kind == ViolationKind::NotLinearizable)
    );
}
