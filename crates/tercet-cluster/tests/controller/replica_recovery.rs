use bytes::Bytes;
use tercet_cluster::*;
use tercet_log::{Epoch, NodeId, SlotRange};

use crate::mock_cluster::MockCluster;

fn execute_command(state: &mut ClusterState, command: ClientCommand) {
    assert_eq!(state.apply_commands(vec![Command::Client(command)]), [Ok(CommandOutput::Applied)]);
}

fn set_metadata(state: &mut ClusterState, key: String, revision: u64, value: Bytes) {
    let value = Some(value);
    let command = ClientCommand::SwapMetadata { key, expected_revision: None, revision, value };
    execute_command(state, command);
}

fn store_inventory(state: &mut ClusterState, node: NodeId, promised_epoch: Option<u32>) {
    let ranges = Vec::from_iter(promised_epoch.map(|epoch| (SlotRange::ALL, Epoch(epoch))));
    let key = state.topology().format_inventory_key(node).unwrap();
    set_metadata(state, key, 1, DiskInventory { max_epoch: Epoch(900), ranges }.encode());
}

#[test]
fn selects_last_member_of_each_zone_once_two_zones_have_each_slot() {
    let mut state = MockCluster::start(1, 6).state;
    set_metadata(&mut state, REPLICA_RECOVERY_KEY.to_owned(), 1, Bytes::new());
    let topology = state.topology().clone();
    let [zone_a, zone_b, zone_c] = topology.get_storage_zones().unwrap().map(|zone| {
        let nodes = topology.storage_nodes.iter().filter(|(_, node)| node.zone == zone);
        Vec::from_iter(nodes.map(|(&id, _)| id))
    });
    // Zone a has a former member too, and zone c no copy.
    for (node, promised_epoch, node_count, expected_error) in [
        (zone_a[0], Some(800), 2, "1 of 2 storage nodes"),
        (zone_a[1], Some(700), 2, "no storage node of zone b"),
        (zone_b[1], None, 2, "no storage node of zone c"),
        (zone_c[1], None, 2, "16384 slots are on the disks of fewer than two zones"),
    ] {
        store_inventory(&mut state, node, promised_epoch);
        let error = state.topology().plan_replica_recovery(node_count).unwrap_err();
        assert!(error.contains(expected_error), "{error}");
    }
    store_inventory(&mut state, zone_b[0], Some(800));
    let command = state.topology().plan_replica_recovery(5).unwrap();
    execute_command(&mut state, command.clone());
    let topology = state.topology().clone();
    assert!(topology.metadata.keys().all(|key| !key.starts_with(REPLICA_RECOVERY_KEY)));
    for (_, placement) in topology.slots.ranges() {
        assert_eq!(placement.replicas, [zone_a[0], zone_b[0], zone_c[1]]);
        assert!(placement.assigned_owner.epoch > Epoch(900));
    }

    set_metadata(&mut state, REPLICA_RECOVERY_KEY.to_owned(), 2, Bytes::new());
    let expected = state.topology().clone();
    execute_command(&mut state, command);
    assert_eq!(*state.topology(), expected, "a late command ended the next recovery");
}

#[test]
fn restart_is_not_safe_during_a_recovery() {
    let mut cluster = MockCluster::start(3, 3);
    assert!(cluster.get_status().is_restart_safe());
    set_metadata(&mut cluster.state, REPLICA_RECOVERY_KEY.to_owned(), 1, Bytes::new());
    assert!(!cluster.get_status().is_restart_safe());
}
