//! Doubling a cluster under the load of several recorders, and many clients that refresh at once.

use std::sync::Barrier;
use std::thread;

use tercet_bench::generator::Endpoint;
use tercet_bench::part::Part;
use tercet_chaos::check::{CheckConfig, check_history};
use tercet_chaos::merge::merge_histories;
use tercet_chaos::record::{DistributedConfig, RecordConfig, record_history};
use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role};

use crate::support::{wait_for_status, wait_until_healthy};

#[test]
fn doubles_under_load_of_two_recorders() {
    let mut cluster = Cluster::start();
    let endpoint =
        Endpoint { addresses: cluster.get_addresses(Role::Compute), ..Endpoint::default() };
    let record_part = |index, during_load: &mut dyn FnMut()| {
        let (part, clock_reference) = (Part { index, count: 2 }, endpoint.addresses[0].clone());
        let distributed = Some(DistributedConfig { part, run_id: 1, clock_reference });
        let config = RecordConfig { max_rate: 1000, distributed, ..RecordConfig::default() };
        let result = record_history(&endpoint, &config, |recorder| {
            during_load();
            recorder.wait_for_service(DEFAULT_TIMEOUT).unwrap();
        });
        result.unwrap().0
    };
    let (has_started, (end_sender, end)) = (Barrier::new(2), std::sync::mpsc::channel::<()>());
    let parts = thread::scope(|scope| {
        let second_part = scope.spawn(|| {
            let end = end;
            record_part(1, &mut || {
                has_started.wait();
                _ = end.recv();
            })
        });
        let end_sender = end_sender;
        let first_part = record_part(0, &mut || {
            has_started.wait();
            for zone in ["a", "b", "c"] {
                cluster.add_node(Role::Compute, zone);
            }
            wait_for_status(&cluster, "six nodes have their shares", |status| {
                let nodes = status.compute_nodes.iter();
                status.is_stable && nodes.filter(|node| node.slot_count > 2000).count() == 6
            });
        });
        drop(end_sender);
        vec![first_part, second_part.join().unwrap()]
    });

    let history = merge_histories(parts).unwrap();
    let verdict = check_history(&history, &CheckConfig::default());
    assert_eq!((history.addresses.len(), history.slots.len()), (6, 128));
    let is_retryable = |code: &String| ["MOVED", "conflict"].contains(&code.as_str());
    assert!(
        verdict.violations.is_empty() && verdict.failure_counts.keys().all(is_retryable),
        "{verdict}"
    );
}

#[test]
fn burst_of_topology_requests_moves_no_slot() {
    let cluster = Cluster::start();
    let expected_version = wait_until_healthy(&cluster).topology_version;
    let connect = |_| Connection::open(&cluster.get_addresses(Role::Compute)[0]).unwrap();
    let mut connections: Vec<_> = (0..500).map(connect).collect();
    for subcommand in ["SLOTS", "SHARDS", "NODES"] {
        let expected = connections[0].call(["CLUSTER", subcommand]);
        let requests = format!("CLUSTER {subcommand}\r\n").repeat(20);
        for connection in &mut connections {
            connection.send_raw(requests.as_bytes()).unwrap();
        }
        for connection in &mut connections {
            (0..20).for_each(|_| assert_eq!(connection.receive().unwrap(), expected));
        }
    }
    assert_eq!(wait_until_healthy(&cluster).topology_version, expected_version);
}
