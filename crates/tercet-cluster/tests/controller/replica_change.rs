use std::collections::BTreeSet;

use tercet_cluster::status::BackupStatus;
use tercet_cluster::{ClientCommand, ControllerError, LeaderCommand, ReaderPosition};
use tercet_log::{NodeId, SLOT_COUNT, SlotRange};

use crate::mock_cluster::{MockCluster, ProcessState, SECOND, ZONES};

fn is_switching(cluster: &MockCluster) -> bool {
    cluster.get_placement(0).replica_change.is_some_and(|change| change.is_switching)
}

#[test]
fn replaces_wiped_disk_at_once_in_bounded_steps() {
    let mut cluster = MockCluster::start(3, 3);
    let old_node = cluster.get_placement(0).replicas[1];
    let new_node = cluster.wipe_storage_node(old_node);
    let mut slot_count = 0;
    let elapsed = cluster.run_until(|cluster| {
        assert!(cluster.count_slots(new_node) - slot_count <= 2048);
        slot_count = cluster.count_slots(new_node);
        slot_count == SLOT_COUNT
    });
    assert!(elapsed < 3 * SECOND);
    assert!(!cluster.get_topology().storage_nodes.contains_key(&old_node));
}

#[test]
fn switches_few_ranges_at_once_if_ready_slots_are_scattered() {
    let mut cluster = MockCluster::start(3, 3);
    cluster.ready_learner_slots =
        Some((0..1000).map(|index| SlotRange::new(2 * index, 2 * index)).collect());
    let new_node = cluster.wipe_storage_node(cluster.get_placement(0).replicas[1]);
    let mut slot_count = 0;
    cluster.run_until(|cluster| {
        assert!(cluster.count_slots(new_node) - slot_count <= 128);
        slot_count = cluster.count_slots(new_node);
        slot_count == 1000
    });
}

#[test]
fn spreads_replicas_of_down_node_over_its_zone_after_delay() {
    let mut cluster = MockCluster::start(60, 30);
    let node = cluster.get_placement(0).replicas[0];
    let range = SlotRange::new(0, cluster.count_slots(node) as u16 - 1);
    cluster.get_node_mut(node).state = ProcessState::Killed;
    cluster.assert_no_slot_moves(30 * SECOND);
    assert!(cluster.run_until(|cluster| cluster.count_slots(node) == 0) < 5 * SECOND);
    let topology = cluster.get_topology();
    let recipients: BTreeSet<_> =
        topology.slots.iter_range(range).map(|(_, placement)| placement.replicas[0]).collect();
    assert_eq!(recipients.len(), 8);
}

#[test]
fn first_node_of_a_returning_zone_does_not_replace_the_others() {
    let mut cluster = MockCluster::start(3, 6);
    let node = cluster.get_placement(0).replicas[0];
    let slot_count = cluster.count_slots(node);
    cluster.iter_zone_mut("a").for_each(|node| node.state = ProcessState::Paused);
    cluster.run_for(60 * SECOND);
    cluster.get_node_mut(node).state = ProcessState::Running;
    cluster.run_for(25 * SECOND);
    assert_eq!(cluster.count_slots(node), slot_count);
    assert!(cluster.run_until(|cluster| cluster.count_slots(node) == SLOT_COUNT) < 15 * SECOND);
}

#[test]
fn storage_node_has_six_peers_to_rebuild_from_and_each_owner_one_replica_set() {
    let cluster = MockCluster::start(60, 30);
    let topology = cluster.get_topology();
    let placements = Vec::from_iter(topology.slots.ranges().iter().map(|(_, placement)| placement));
    for &node in topology.storage_nodes.keys() {
        let sets = placements.iter().map(|placement| placement.replicas);
        let members = BTreeSet::from_iter(sets.filter(|set| set.contains(&node)).flatten());
        assert_eq!(members.len(), 1 + 6);
        assert!(cluster.count_slots(node).abs_diff(SLOT_COUNT / 10) <= 2);
    }
    let pairs = placements.iter().map(|placement| (placement.preferred_node, placement.replicas));
    assert_eq!(BTreeSet::from_iter(pairs).len(), 60);
}

#[test]
fn cancels_replacement_when_node_returns() {
    let mut cluster = MockCluster::start(3, 6);
    let original_slots = cluster.get_topology().slots.clone();
    let node = cluster.get_placement(0).replicas[0];
    cluster.iter_zone_mut("a").for_each(|node| node.is_stalled = true);
    cluster.get_node_mut(node).state = ProcessState::Paused;
    cluster.run_until(|cluster| cluster.get_placement(0).replica_change.is_some());
    cluster.get_node_mut(node).state = ProcessState::Running;
    cluster.run_until_stable();
    assert_eq!(cluster.get_topology().slots, original_slots);
}

/// The second claimant uses the old replica set, so the set must not change after its assignment.
#[test]
fn ignores_completion_of_switch_after_takeover() {
    let mut cluster = MockCluster::start(3, 3);
    let old_replicas = cluster.get_placement(0).replicas;
    cluster.wipe_storage_node(old_replicas[0]);
    cluster.run_until(is_switching);
    let (range, epoch) = (SlotRange::ALL, cluster.get_placement(0).assigned_owner.epoch);
    cluster.apply_decision(LeaderCommand::Assign { range, epoch, node: cluster.get_owner(8000) });
    cluster.execute_command(ClientCommand::Serving(vec![(range, epoch)])).unwrap();
    assert!(cluster.get_placement(0).iter_voters().eq(old_replicas));
    assert!(!cluster.get_placement(0).is_claimed());
}

#[test]
fn restores_three_voters_when_retained_replica_fails_during_switch() {
    let mut cluster = MockCluster::start(3, 6);
    let old_replicas = cluster.get_placement(0).replicas;
    cluster.set_draining(old_replicas[0], true).unwrap();
    cluster.run_until(is_switching);
    cluster.get_node_mut(old_replicas[1]).state = ProcessState::Killed;
    assert!(cluster.run_until(|cluster| cluster.get_status().is_serving) < 3 * SECOND);
    assert!(cluster.get_placement(0).iter_voters().eq(old_replicas));

    // The failed replica is replaced first, then the drain continues.
    cluster.run_until_stable();
    assert_eq!(old_replicas.map(|node| cluster.count_slots(node)), [0, 0, SLOT_COUNT / 2]);
}

#[test]
fn moves_replicas_to_added_nodes() {
    let mut cluster = MockCluster::start(3, 3);
    let nodes = ZONES.map(|zone| cluster.add_storage_node(zone));
    cluster.run_until_stable();
    assert_eq!(nodes.map(|node| cluster.count_slots(node)), [SLOT_COUNT / 2; 3]);
    assert_eq!(cluster.get_topology().slots.project(|placement| Some(placement.replicas)).len(), 2);
}

#[test]
fn refuses_to_drain_last_storage_node_of_zone() {
    let mut cluster = MockCluster::start(3, 3);
    let node = cluster.get_placement(0).replicas[2];
    assert_eq!(
        cluster.set_draining(node, true),
        Err(ControllerError::LastStorageNode { node, zone: "c".to_owned() })
    );
}

#[test]
fn stopped_storage_node_is_no_problem_once_drained() {
    let mut cluster = MockCluster::start(3, 6);
    let node = cluster.get_placement(0).replicas[2];
    cluster.set_draining(node, true).unwrap();
    cluster.run_until_stable();
    cluster.get_node_mut(node).state = ProcessState::Killed;
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status().problems, [""; 0]);
}

#[test]
fn takeover_during_replica_change_is_not_planned() {
    let mut cluster = MockCluster::start(3, 3);
    let learner = cluster.add_storage_node("a");
    cluster.get_node_mut(learner).is_stalled = true;
    cluster.run_until(|cluster| cluster.get_status().slot_counts.in_replica_change > 0);
    let changes = cluster.get_topology().slots.project(|placement| placement.replica_change);
    let slot = changes[0].0.first;
    let owner = cluster.get_owner(slot);
    cluster.get_node_mut(owner).state = ProcessState::Killed;
    cluster.run_until(|cluster| cluster.get_owner(slot) != owner);
    let placement = cluster.get_placement(slot);
    assert!(placement.replica_change.is_some() && !placement.is_change_planned());
}

#[test]
fn switch_waits_until_retained_replicas_have_caught_up() {
    let mut cluster = MockCluster::start(3, 3);
    let retained = cluster.get_placement(0).replicas[1];
    cluster.get_node_mut(retained).lagging_slot_count = 1;
    let learner = cluster.add_storage_node("a");
    cluster.run_until(|cluster| cluster.get_status().slot_counts.in_replica_change > 0);
    cluster.assert_no_slot_moves(10 * SECOND);

    cluster.get_node_mut(retained).lagging_slot_count = 0;
    cluster.run_until_stable();
    assert!(cluster.count_slots(learner) > 0);
}

#[test]
fn failed_switch_is_repeated_with_growing_delays() {
    let mut cluster = MockCluster::start(3, 3);
    cluster.get_node_mut(cluster.get_placement(0).replicas[1]).withholds_promises = true;
    cluster.add_storage_node("c");
    let unserved_seconds = (0..120).filter(|_| {
        cluster.run_for(SECOND);
        !cluster.get_status().is_serving
    });
    assert!((4..=8).contains(&unserved_seconds.count()));
}

#[test]
fn full_nodes_give_slots_to_added_nodes_although_one_lags() {
    let mut cluster = MockCluster::start(3, 3);
    let [_, full, lagging] = cluster.get_placement(0).replicas;
    [full, lagging].into_iter().for_each(|node| cluster.get_node_mut(node).is_disk_full = true);
    cluster.get_node_mut(lagging).lagging_slot_count = 1;
    let nodes = ["b", "c"].map(|zone| cluster.add_storage_node(zone));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.count_slots(nodes[1]), SLOT_COUNT / 2);
    cluster.get_node_mut(lagging).lagging_slot_count = 0;
    cluster.run_until_stable();
    assert_eq!(cluster.count_slots(nodes[0]), SLOT_COUNT / 2);
}

#[test]
fn drain_gives_way_to_drain_of_replica_that_cannot_vote() {
    let mut cluster = MockCluster::start(3, 6);
    let [_, first, lagging] = cluster.get_placement(0).replicas;
    cluster.get_node_mut(lagging).lagging_slot_count = 1;
    for node in [first, lagging] {
        cluster.set_draining(node, true).unwrap();
        cluster.run_for(10 * SECOND);
    }
    assert_eq!([first, lagging].map(|node| cluster.count_slots(node)), [0, 0]);
}

fn report_backup(cluster: &mut MockCluster, is_continuous: bool) {
    let key = BackupStatus::METADATA_KEY.to_owned();
    let expected_revision = cluster.get_topology().metadata.get(&key).map(|entry| entry.revision);
    let revision = expected_revision.unwrap_or(0) + 1;
    let status = BackupStatus { is_continuous, restorable_time_ms: revision, ..Default::default() };
    let value = Some(status.encode().into());
    let command = ClientCommand::SwapMetadata { key, expected_revision, revision, value };
    cluster.execute_command(command).unwrap();
}

#[test]
fn third_drain_waits_for_a_silent_backup_only_until_its_timeout() {
    for is_continuous in [false, true] {
        let mut cluster = MockCluster::start(3, 6);
        report_backup(&mut cluster, is_continuous);
        let nodes = cluster.get_placement(0).replicas;
        for node in nodes {
            cluster.set_draining(node, true).unwrap();
        }
        let count_old_replicas = |cluster: &MockCluster| {
            nodes.iter().filter(|&&node| cluster.count_slots(node) > 0).count()
        };
        cluster.run_for(80 * SECOND);
        assert_eq!(count_old_replicas(&cluster), usize::from(is_continuous));
        cluster.run_for(15 * SECOND);
        assert_eq!(count_old_replicas(&cluster), 0);
    }
}

#[test]
fn third_drain_waits_for_a_backup_that_repeats_its_report() {
    let mut cluster = MockCluster::start(3, 6);
    report_backup(&mut cluster, true);
    let nodes = cluster.get_placement(0).replicas;
    for node in nodes {
        cluster.set_draining(node, true).unwrap();
    }
    for _ in 0..6 {
        cluster.run_for(30 * SECOND);
        assert!(nodes.iter().any(|node| cluster.get_placement(0).replicas.contains(node)));
        let key = BackupStatus::METADATA_KEY.to_owned();
        let entry = cluster.get_topology().metadata[&key].clone();
        let (expected_revision, revision) = (Some(entry.revision), entry.revision + 1);
        let value = Some(entry.value.clone());
        let command = ClientCommand::SwapMetadata { key, expected_revision, revision, value };
        cluster.execute_command(command).unwrap();
    }
}

#[test]
fn new_leader_keeps_the_last_old_replica_until_the_backup_has_passed() {
    let mut cluster = MockCluster::start(3, 6);
    report_backup(&mut cluster, true);
    let nodes = cluster.get_placement(0).replicas;
    for node in nodes {
        cluster.set_draining(node, true).unwrap();
    }
    cluster.run_for(40 * SECOND);
    cluster.replace_leader();
    for _ in 0..3 {
        cluster.run_for(20 * SECOND);
        assert!(nodes.iter().any(|node| cluster.get_placement(0).replicas.contains(node)));
        report_backup(&mut cluster, true);
    }
    cluster.run_for(15 * SECOND);
    assert_eq!(nodes.map(|node| cluster.count_slots(node)), [0; 3]);
}

fn report_reader(cluster: &mut MockCluster, advances: bool) {
    let key = ReaderPosition::format_key("feed");
    let expected_revision = cluster.get_topology().metadata.get(&key).map(|entry| entry.revision);
    let revision = expected_revision.unwrap_or(0) + 1;
    let advance_count = if advances { revision } else { 0 };
    let value = Some(ReaderPosition { advance_count, ..Default::default() }.encode());
    let command = ClientCommand::SwapMetadata { key, expected_revision, revision, value };
    cluster.execute_command(command).unwrap();
}

/// Drains all replicas of slot 0, and returns the one that remains for a stopped reader.
fn drain_until_reader_is_awaited() -> (MockCluster, NodeId) {
    let mut cluster = MockCluster::start(3, 6);
    cluster.run_for(SECOND);
    report_reader(&mut cluster, false);
    let nodes = cluster.get_placement(0).replicas;
    for node in nodes {
        cluster.get_node_mut(node).served_readers = vec!["feed".to_owned()];
        cluster.set_draining(node, true).unwrap();
    }
    cluster.run_for(100 * SECOND);
    let old_nodes = Vec::from_iter(nodes.into_iter().filter(|&node| cluster.count_slots(node) > 0));
    assert_eq!(old_nodes.len(), 1);
    (cluster, old_nodes[0])
}

#[test]
fn third_drain_waits_for_a_named_reader_through_a_leader_change_and_a_pause() {
    let (mut cluster, old_node) = drain_until_reader_is_awaited();
    cluster.replace_leader();
    cluster.run_for(10 * SECOND);
    cluster.get_node_mut(old_node).state = ProcessState::Paused;
    cluster.run_for(15 * SECOND);
    cluster.get_node_mut(old_node).state = ProcessState::Running;
    for _ in 0..3 {
        cluster.run_for(10 * SECOND);
        assert!(cluster.get_placement(0).replicas.contains(&old_node));
        report_reader(&mut cluster, true);
    }
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.count_slots(old_node), 0);
}

#[test]
fn new_leader_keeps_the_replica_of_a_reader_although_its_node_is_down() {
    let (mut cluster, old_node) = drain_until_reader_is_awaited();
    cluster.get_node_mut(old_node).state = ProcessState::Paused;
    cluster.replace_leader();
    cluster.run_for(110 * SECOND);
    assert!(cluster.get_placement(0).replicas.contains(&old_node));
}

#[test]
fn new_leader_delays_only_the_third_drain_for_a_stopped_reader() {
    let mut cluster = MockCluster::start(3, 6);
    cluster.run_for(SECOND);
    report_reader(&mut cluster, false);
    let nodes = cluster.get_placement(0).replicas;
    for node in nodes {
        cluster.get_node_mut(node).served_readers = vec!["feed".to_owned()];
    }
    let has_moved = nodes.map(|node| {
        cluster.replace_leader();
        cluster.run_for(10 * SECOND);
        cluster.set_draining(node, true).unwrap();
        cluster.run_for(60 * SECOND);
        !cluster.get_placement(0).replicas.contains(&node)
    });
    assert_eq!(has_moved, [true, true, false]);
}

#[test]
fn third_drain_does_not_wait_for_a_reader_whose_log_is_gone() {
    for is_lost in [false, true] {
        let (mut cluster, old_node) = drain_until_reader_is_awaited();
        match is_lost {
            true => cluster.get_node_mut(old_node).state = ProcessState::Killed,
            false => cluster.get_node_mut(old_node).served_readers.clear(),
        }
        cluster.run_for(15 * SECOND + 120 * SECOND * u32::from(is_lost));
        assert_eq!(cluster.count_slots(old_node), 0);
    }
}

#[test]
fn learner_that_reaches_no_peer_does_not_block_other_zones() {
    let mut cluster = MockCluster::start(3, 3);
    let [isolated, others @ ..] = ZONES.map(|zone| cluster.add_storage_node(zone));
    let node = cluster.get_node_mut(isolated);
    (node.is_stalled, node.is_isolated) = (true, true);
    cluster.run_for(18 * SECOND);
    assert_eq!(others.map(|node| cluster.count_slots(node)), [SLOT_COUNT / 2; 2]);
    let (status, address) = (cluster.get_status(), &cluster.nodes[&isolated].address);
    assert_eq!(
        status.problems,
        [format!("Storage nodes that reach no peer to copy from: {address}.")]
    );
    assert!(status.is_copy_blocked);

    let node = cluster.get_node_mut(isolated);
    (node.is_stalled, node.is_isolated) = (false, false);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.count_slots(isolated), SLOT_COUNT / 2);
    assert_eq!(cluster.get_status().condition, "healthy");
}

/// Runs for a minute in which each slot takes 1,000 bytes, also while it is copied.
fn run_with_capacity(cluster: &mut MockCluster, capacity_slot_count: usize) {
    for _ in 0..600 {
        let topology = cluster.get_topology();
        for &id in topology.storage_nodes.keys() {
            let ranges = topology.slots.ranges().iter().filter(|(_, next)| next.is_hosted_by(id));
            let slot_count: usize = ranges.map(|(range, _)| range.slot_count()).sum();
            assert!(slot_count <= capacity_slot_count, "node {id} has {slot_count} slots");
            let node = cluster.get_node_mut(id);
            node.disk_used_bytes = 1000 * slot_count as u64;
            node.disk_surplus_bytes = Some(1000 * (capacity_slot_count - slot_count) as u64);
        }
        cluster.run_for(SECOND / 10);
    }
}

#[test]
fn learner_gets_only_the_slots_that_fit() {
    let mut cluster = MockCluster::start(3, 6);
    let (lost, survivor) =
        (cluster.get_placement(0).replicas[2], cluster.get_placement(16_000).replicas[2]);
    run_with_capacity(&mut cluster, 13_000);
    cluster.get_node_mut(lost).state = ProcessState::Killed;
    (0..3).for_each(|_| run_with_capacity(&mut cluster, 13_000));
    assert!((12_300..12_700).contains(&cluster.count_slots(survivor)));
    let status = cluster.get_status();
    let expected = "Zones without room for the slots of a leaving storage node: c.".to_owned();
    assert!(status.problems.contains(&expected) && status.is_copy_blocked, "{status:?}");
    assert_eq!(status.slot_counts.in_replica_change, 0);

    run_with_capacity(&mut cluster, 18_000);
    assert_eq!(cluster.count_slots(survivor), SLOT_COUNT);
    assert!(!cluster.get_status().is_copy_blocked);
}

/// Its slots were larger than estimated, or it runs an earlier release.
#[test]
fn learner_that_has_filled_its_disk_is_retried_with_growing_delays() {
    let mut cluster = MockCluster::start(3, 3);
    let learner = cluster.wipe_storage_node(cluster.get_placement(0).replicas[0]);
    cluster.get_node_mut(learner).is_stalled = true;
    let is_copying = |cluster: &MockCluster| cluster.get_placement(0).replica_change.is_some();
    for expected_seconds in [0, 9, 36, 120] {
        assert_eq!(cluster.run_until(is_copying).as_secs(), expected_seconds);
        cluster.get_node_mut(learner).is_disk_full = true;
        cluster.run_until(|cluster| !is_copying(cluster));
        cluster.get_node_mut(learner).is_disk_full = false;
    }
}

#[test]
fn topology_has_the_epoch_of_each_copy_until_its_slots_leave() {
    let mut cluster = MockCluster::start(3, 4);
    let nodes = [0, SLOT_COUNT as u16 - 1].map(|slot| cluster.get_placement(slot).replicas[0]);
    for [source, target] in [nodes, [nodes[1], nodes[0]], nodes] {
        let old_topology = cluster.get_topology();
        cluster.set_draining(target, false).unwrap();
        cluster.set_draining(source, true).unwrap();
        cluster.run_until(|cluster| cluster.count_slots(target) == SLOT_COUNT);
        let epochs = cluster.get_topology().list_learner_epochs(target);
        let moved_ranges = old_topology.slots.ranges().iter();
        for (range, old) in moved_ranges.filter(|(_, old)| old.replicas[0] == source) {
            for slot in range.iter() {
                let &(_, epoch) = epochs.iter().find(|(range, _)| range.contains(slot)).unwrap();
                let switch_epoch = cluster.get_placement(slot).assigned_owner.epoch;
                assert!((old.assigned_owner.epoch..switch_epoch).contains(&epoch), "slot {slot}");
            }
        }
    }
    cluster.wipe_storage_node(cluster.get_placement(0).replicas[1]);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_topology().list_learner_epochs(nodes[0]), []);
}
