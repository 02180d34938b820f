use tercet_cluster::*;
use tercet_log::{DiskMark, Incarnation, SlotRange};

use crate::mock_cluster::{MockCluster, SECOND, ZONES, build_storage_registration};

#[test]
fn returns_same_previous_mark_to_repeated_registration() {
    let mut cluster = MockCluster::start(1, 3);
    let mut register_disk = |incarnation, boot_count| {
        let registration = StorageRegistration {
            incarnation: Incarnation(incarnation),
            mark: DiskMark { boot_count, wal_position: 0 },
            ..build_storage_registration("a", "host:1", 100)
        };
        match cluster.execute_command(ClientCommand::RegisterStorage(registration)) {
            Ok(CommandOutput::Registered { previous_mark, .. }) => {
                previous_mark.map(|mark| mark.boot_count)
            }
            result => panic!("unexpected result {result:?}"),
        }
    };
    let actual = [(1, 5), (1, 5), (2, 6), (2, 6), (3, 2), (4, 3)]
        .map(|(incarnation, boot_count)| register_disk(incarnation, boot_count));
    assert_eq!(actual, [None, None, Some(5), Some(5), Some(6), Some(6)]);
}

#[test]
fn refuses_invalid_storage_registrations() {
    let mut cluster = MockCluster::start(1, 3);
    let valid = build_storage_registration("a", "host:1", 100);
    cluster.execute_command(ClientCommand::RegisterStorage(valid.clone())).unwrap();
    let expected_topology = cluster.get_topology();
    for (registration, expected_message) in [
        (
            build_storage_registration("d", "host:1", 101),
            "zone d is not one of the three storage zones a, b, c",
        ),
        (build_storage_registration("b", "host:1", 100), "cannot move to zone b"),
        (
            StorageRegistration { cluster_id: Some(ClusterId(9)), ..valid },
            "belongs to cluster 0000000000000009",
        ),
    ] {
        let error =
            cluster.execute_command(ClientCommand::RegisterStorage(registration)).unwrap_err();
        assert!(error.to_string().contains(expected_message), "{error}");
    }
    assert_eq!(cluster.get_topology(), expected_topology);
}

#[test]
fn swaps_metadata_by_revision() {
    let mut cluster = MockCluster::start(1, 3);
    let mut swap_value = |expected_revision, revision, length: Option<usize>| {
        let (key, value) = ("k".to_owned(), length.map(|length| vec![0; length].into()));
        let result = cluster.execute_command(ClientCommand::SwapMetadata {
            key,
            expected_revision,
            revision,
            value,
        });
        (result.err(), cluster.get_topology().metadata.get("k").map(|entry| entry.value.len()))
    };
    assert_eq!(swap_value(None, 10, Some(1)), (None, Some(1)));
    assert_eq!(swap_value(None, 10, Some(1)), (None, Some(1)));
    assert_eq!(swap_value(None, 11, Some(2)), (Some(ControllerError::RevisionMismatch), Some(1)));
    let too_large = ControllerError::MetadataTooLarge { size: MAX_METADATA_BYTES + 1 };
    assert_eq!(swap_value(Some(10), 12, Some(MAX_METADATA_BYTES)), (Some(too_large), Some(1)));
    assert_eq!(swap_value(Some(10), 13, None), (None, None));
}

#[test]
fn ignores_repeated_and_stale_commands() {
    let mut cluster = MockCluster::start(2, 3);
    let Owner { node, incarnation, epoch } = cluster.get_placement(0).assigned_owner;
    cluster.restart_compute_node(node);
    cluster.run_until_stable();
    let (range, target) = (SlotRange::new(0, 9), cluster.get_owner(16_000));
    let current_epoch = cluster.get_placement(0).assigned_owner.epoch;
    cluster.apply_decision(LeaderCommand::StartHandoff {
        range,
        epoch: current_epoch,
        target,
        preload_timeout: None,
    });

    let expected = cluster.get_topology();
    let client_commands = [
        ClientCommand::Serving(vec![(range, epoch), (range, current_epoch)]),
        ClientCommand::RequestEpoch(vec![(range, epoch)]),
        ClientCommand::Released(vec![(range, epoch), (range, current_epoch)]),
        ClientCommand::HandoffReady { target, incarnation: Incarnation(0), ranges: vec![range] },
        ClientCommand::SetDraining { node, incarnation: Some(incarnation), is_draining: true },
    ];
    let leader_commands = [
        LeaderCommand::CreateCluster { cluster_id: ClusterId(7), hash_seed: 7 },
        LeaderCommand::Bootstrap(vec![(SlotRange::ALL, (cluster.get_placement(0).replicas, node))]),
        LeaderCommand::Assign { range, epoch, node: target },
        LeaderCommand::RemoveNode(node),
    ];
    cluster.apply_commands(client_commands.map(Command::Client).into());
    cluster.apply_commands(leader_commands.map(Command::Leader).into());
    assert_eq!(cluster.get_topology(), expected);
}

#[test]
fn rejects_slot_map_with_gap_or_overlap() {
    let placement = MockCluster::start(1, 3).get_placement(0);
    for (first, last, is_valid) in
        [(10, 16_383, true), (11, 16_383, false), (9, 16_383, false), (10, 99, false)]
    {
        let ranges =
            vec![(SlotRange::new(0, 9), placement), (SlotRange::new(first, last), placement)];
        let bytes = postcard::to_stdvec(&ranges).unwrap();
        assert_eq!(postcard::from_bytes::<SlotMap>(&bytes).is_ok(), is_valid);
    }
}

#[test]
fn bootstrap_omits_and_removes_compute_node_outside_storage_zones() {
    let mut cluster = MockCluster::create();
    let [unknown_node, node] = ["A", "a"].map(|zone| cluster.add_compute_node(zone));
    ZONES.into_iter().for_each(|zone| _ = cluster.add_storage_node(zone));
    cluster.run_until_stable();
    assert_eq!(cluster.get_topology().get_advertised_ranges(), [(SlotRange::ALL, node)]);
    assert!(!cluster.get_topology().compute_nodes.contains_key(&unknown_node));
}

#[test]
fn bootstrap_refuses_zones_that_differ_only_in_case() {
    let mut cluster = MockCluster::create();
    cluster.add_compute_node("a");
    ["a", "A", "b"].into_iter().for_each(|zone| _ = cluster.add_storage_node(zone));
    cluster.assert_no_slot_moves(SECOND);
    assert!(cluster.get_status().problems[0].contains("zone A differs from another only in case"));
}

#[test]
fn skips_reserved_epochs_from_the_command_that_raises_the_version() {
    let mut cluster = MockCluster::start(1, 3);
    for (version, expected_step) in [(4, 1), (5, 16), (5, 16)] {
        let epoch = cluster.get_placement(0).assigned_owner.epoch;
        let commands = [
            ClientCommand::RaiseClusterVersion(tercet_wire::ClusterVersion(version)),
            ClientCommand::RequestEpoch(vec![(SlotRange::ALL, epoch)]),
        ];
        cluster.apply_commands(commands.map(Command::Client).into());
        assert_eq!(cluster.get_placement(0).assigned_owner.epoch.0, epoch.0 + expected_step);
    }
}
