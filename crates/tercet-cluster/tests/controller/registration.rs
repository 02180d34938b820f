//! Registrations at the address of another process.

use std::time::Duration;

use tercet_cluster::{ClientCommand, ComputeRegistration};
use tercet_log::Incarnation;

use crate::mock_cluster::{MockCluster, ProcessState, build_storage_registration};

#[test]
fn duplicate_address_waits_for_process_that_may_be_running() {
    for is_storage in [false, true] {
        let mut cluster = MockCluster::start(3, 3);
        let placement = cluster.get_placement(0);
        let node = if is_storage { placement.replicas[0] } else { placement.assigned_owner.node };
        let entry = cluster.get_node_mut(node);
        entry.state = ProcessState::Paused;
        let command = if is_storage {
            ClientCommand::RegisterStorage(build_storage_registration(
                entry.zone,
                &entry.address,
                u128::MAX,
            ))
        } else {
            let registration = ComputeRegistration {
                zone: entry.zone.to_owned(),
                address: entry.address.clone(),
                bus_address: String::new(),
                incarnation: Incarnation(u64::MAX),
            };
            ClientCommand::RegisterCompute { registration, previous_node: None }
        };
        let is_admitted = |cluster: &MockCluster| {
            cluster.planner.check_registration(&cluster.state, &command).is_ok()
                && !cluster.planner.may_displace_process(&cluster.state, &command)
        };
        cluster.replace_leader();
        let delay = cluster.run_until(is_admitted);
        assert!((Duration::from_secs(1)..Duration::from_secs(3)).contains(&delay), "{delay:?}");
    }
}
