//! A slot leaves a storage node, which then copies it again.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tercet_cluster::{ClusterState, Placement};
use tercet_log::Slot;
use tercet_sim::{Config, Fault, HostId, Simulation};

const SLOT: Slot = 0;
const CONTROLLER: HostId = 0;
const FORMER_MEMBER: HostId = 1;
const B: HostId = 2;
const C: HostId = 3;
const SUBSTITUTE: HostId = 4;
const COMPUTE_HOSTS: [HostId; 3] = [5, 6, 7];
const SECOND: Duration = Duration::from_secs(1);
const OUTAGE: Duration = Duration::from_secs(20);

fn get_placement(cluster: &Simulation) -> Placement {
    *cluster.topology().slots.get(SLOT).unwrap()
}

fn wait_for_membership(cluster: &mut Simulation, host: HostId) {
    let is_member = |cluster: &Simulation| {
        let node = get_placement(cluster).replicas[0];
        cluster.topology().storage_nodes[&node].address == host.to_string()
    };
    assert!(cluster.run_until(OUTAGE, is_member));
}

/// Returns a cluster whose slot has left [`FORMER_MEMBER`], and its controllers' earlier state.
fn move_slot_away(seed: u64) -> (Simulation, ClusterState) {
    let config = Config { storage_node_count: 4, ..Config::default() };
    let mut cluster = Simulation::new(config, ChaCha8Rng::seed_from_u64(seed));
    cluster.wait_for_writes();
    wait_for_membership(&mut cluster, FORMER_MEMBER);
    let old_state = cluster.save_controller_state();
    cluster.inject_fault(FORMER_MEMBER, Fault::Drain, Duration::ZERO);
    wait_for_membership(&mut cluster, SUBSTITUTE);
    cluster.run_for(5 * SECOND);
    (cluster, old_state)
}

fn start_return(cluster: &mut Simulation) {
    cluster.inject_fault(FORMER_MEMBER, Fault::Drain, Duration::ZERO);
    cluster.inject_fault(SUBSTITUTE, Fault::Drain, Duration::ZERO);
}

fn restart_former_member(cluster: &mut Simulation, restart_count: u32) {
    for _ in 0..restart_count {
        cluster.inject_fault(FORMER_MEMBER, Fault::Kill, SECOND / 10);
        cluster.run_for(SECOND);
    }
}

#[test]
fn learner_does_not_outvote_a_write_in_a_restored_topology() {
    for (seed, restart_count) in (0..9).zip((0..3).cycle()) {
        let (mut cluster, old_state) = move_slot_away(seed);
        // C lags, which also postpones the switch.
        for host in COMPUTE_HOSTS {
            cluster.inject_fault(host, Fault::OneWayPartition { receiver: C }, 5 * SECOND);
        }
        cluster.run_for(SECOND);
        start_return(&mut cluster);
        cluster.run_for(2 * SECOND);
        assert!(get_placement(&cluster).replica_change.is_some());
        assert!(cluster.get_durable_log(FORMER_MEMBER, SLOT).unwrap().last_lsn > 0);
        cluster.inject_fault(FORMER_MEMBER, Fault::PeerPartition, SECOND);
        cluster.wait_for_writes();
        let commit_lsn = cluster.get_commit_lsn(SLOT);
        for host in [FORMER_MEMBER, C] {
            assert!(cluster.get_durable_log(host, SLOT).unwrap().last_lsn < commit_lsn);
        }

        COMPUTE_HOSTS
            .iter()
            .for_each(|&host| cluster.inject_fault(host, Fault::PowerLoss, 3 * SECOND));
        [B, SUBSTITUTE].iter().for_each(|&host| cluster.inject_fault(host, Fault::Kill, OUTAGE));
        cluster.restore_controller_state(old_state);
        restart_former_member(&mut cluster, restart_count);
        cluster.run_for(OUTAGE - 5 * SECOND);
        assert_eq!(cluster.get_commit_lsn(SLOT), commit_lsn);

        cluster.run_for(5 * SECOND);
        cluster.wait_for_writes();
        cluster.verify_replicas();
    }
}

#[test]
fn learner_that_restarts_during_its_switch_votes_after_the_loss_of_another_zone() {
    for (seed, restart_count) in (0..9).zip((0..3).cycle()) {
        let (mut cluster, _) = move_slot_away(seed);
        start_return(&mut cluster);
        let is_switching = |cluster: &Simulation| {
            get_placement(cluster).replica_change.is_some_and(|change| change.is_switching)
        };
        assert!(cluster.run_until(OUTAGE, is_switching));
        cluster.inject_fault(FORMER_MEMBER, Fault::Kill, 2 * SECOND);
        wait_for_membership(&mut cluster, FORMER_MEMBER);
        cluster.wait_for_writes();

        cluster.inject_fault(B, Fault::PowerLoss, OUTAGE);
        COMPUTE_HOSTS.iter().for_each(|&host| cluster.inject_fault(host, Fault::Kill, 5 * SECOND));
        cluster.run_for(3 * SECOND);
        restart_former_member(&mut cluster, restart_count);
        cluster.wait_for_writes();
        cluster.verify_replicas();
    }
}

#[test]
fn disk_from_before_the_return_is_rebuilt_although_no_mark_shows_its_rollback() {
    for seed in 0..3 {
        let (mut cluster, _) = move_slot_away(seed);
        cluster.inject_fault(FORMER_MEMBER, Fault::DiskCopy, Duration::ZERO);
        start_return(&mut cluster);
        wait_for_membership(&mut cluster, FORMER_MEMBER);
        // The leader has not stored the node's latest mark yet.
        cluster.inject_fault(CONTROLLER, Fault::Kill, SECOND / 10);
        cluster.inject_fault(FORMER_MEMBER, Fault::Rollback, SECOND / 10);
        cluster.run_for(SECOND);
        cluster.wait_for_writes();
        cluster.verify_replicas();
        cluster.verify_stability(SECOND);
    }
}
