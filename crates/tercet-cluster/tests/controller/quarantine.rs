use tercet_cluster::{ClientCommand, QUARANTINE_KEY};
use tercet_log::Slot;

use crate::mock_cluster::{MockCluster, SECOND};

const SLOT: Slot = 77;

fn report_crash(cluster: &mut MockCluster) {
    let topology = cluster.get_topology();
    let command = ClientCommand::SwapMetadata {
        key: QUARANTINE_KEY.to_owned(),
        expected_revision: topology.metadata.get(QUARANTINE_KEY).map(|entry| entry.revision),
        revision: u64::MAX - topology.version,
        value: topology.encode_quarantine_start(SLOT),
    };
    cluster.execute_command(command).unwrap();
    assert_eq!(cluster.get_topology().encode_quarantine_start(SLOT), None);
}

fn is_quarantined(cluster: &MockCluster) -> bool {
    cluster.get_topology().read_quarantines().get(&SLOT).is_some_and(|entry| entry.is_active)
}

#[test]
fn each_quarantine_of_a_slot_is_longer_until_it_is_forgotten() {
    let mut cluster = MockCluster::start(3, 3);
    for expected_seconds in [8, 32, 128] {
        report_crash(&mut cluster);
        let status = cluster.get_status();
        let expected = "Slots that refuse commands, because one has crashed a compute node: 77.";
        assert_eq!((&*status.condition, &*status.problems[0]), ("partly unavailable", expected));
        assert_eq!(
            cluster.run_until(|cluster| !is_quarantined(cluster)).as_secs(),
            expected_seconds
        );
        assert_eq!(cluster.get_status().condition, "healthy");
    }
    (0..5).for_each(|_| cluster.run_for(700 * SECOND));
    assert_eq!(cluster.get_status().quarantines[&SLOT].count, 3);
    cluster.run_for(101 * SECOND);
    assert!(!cluster.get_topology().metadata.contains_key(QUARANTINE_KEY));
}

#[test]
fn quarantine_outlasts_its_leader_and_ends_with_a_rebalance() {
    let mut cluster = MockCluster::start(3, 3);
    report_crash(&mut cluster);
    cluster.replace_leader();
    cluster.run_for(5 * SECOND);
    assert!(is_quarantined(&cluster));
    cluster.planner.request_rebalance();
    cluster.run_for(SECOND);
    assert!(cluster.get_status().quarantines.is_empty());
}
