//! Opens a `controller.redb` of format 1, which release 0.1.0 wrote.
//!
//! Its snapshot has handoffs in progress. Its log has a cancelled drain, a replica change, a takeover
//! and another drain. `format-1.txt` is from that release's `tercet status --json`.

use std::fmt::Write;
use std::fs;

use openraft::{EntryPayload, RaftLogReader};
use tempfile::TempDir;
use tercet_cluster::{ClusterState, Topology};
use tercet_wire::ClusterVersion;

use super::database::FILE_NAME;
use super::log_store::LogStore;
use crate::upgrade::plan_initial_version;

fn describe_topology(topology: &Topology) -> String {
    let mut text = format!("cluster {} version {}\n", topology.cluster_id, topology.version);
    let compute = topology.compute_nodes.iter().map(|(id, node)| (id, &node.zone, &node.address));
    let storage = topology.storage_nodes.iter().map(|(id, node)| (id, &node.zone, &node.address));
    for (id, zone, address) in compute.chain(storage) {
        writeln!(text, "node {} {zone} {address}", id.0).unwrap();
    }
    for (range, placement) in topology.slots.ranges() {
        let (owner, epoch) = (placement.assigned_owner.node.0, placement.assigned_owner.epoch.0);
        let target =
            placement.handoff.map_or("None".to_owned(), |handoff| handoff.target.0.to_string());
        let (first, last, replicas) =
            (range.first, range.last, placement.replicas.map(|node| node.0));
        writeln!(
            text,
            "slots {first}-{last} owner {owner} epoch {epoch} target {target} replicas {replicas:?}"
        )
        .unwrap();
    }
    text
}

async fn replay_log(store: &mut LogStore) -> ClusterState {
    let snapshot = store.get_snapshot().unwrap();
    let mut state = ClusterState::clone(&snapshot.snapshot);
    assert!(
        state.topology().slots.ranges().iter().any(|(_, placement)| placement.handoff.is_some())
    );
    let first_index = snapshot.meta.last_log_id.unwrap().index + 1;
    for entry in store.try_get_log_entries(first_index..).await.unwrap() {
        if let EntryPayload::Normal(batch) = entry.payload {
            state.apply_commands(batch.0);
        }
    }
    state
}

#[tokio::test]
async fn opens_format_1() {
    check_fixture(include_bytes!("fixtures/format-1.redb.zst")).await;
}

/// The same file, after a program of format 2 has opened it.
#[tokio::test]
async fn opens_format_2() {
    check_fixture(include_bytes!("fixtures/format-2.redb.zst")).await;
}

async fn check_fixture(compressed_bytes: &[u8]) {
    let mut bytes = zstd::decode_all(compressed_bytes).unwrap();
    // The second pass opens the file that the first has written.
    for _ in 0..2 {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join(FILE_NAME);
        fs::write(&path, &bytes).unwrap();
        let mut store = LogStore::open(directory.path()).unwrap();
        let mut state = replay_log(&mut store).await;

        assert_eq!(describe_topology(state.topology()), include_str!("fixtures/format-1.txt"));
        let mut values = state.topology().metadata.values();
        assert!(values.any(|entry| String::from_utf8_lossy(&entry.value).contains("fixture")));
        assert!(store.get_summary().vote.is_some());
        assert_eq!(store.get_voters().unwrap().len(), 3);

        state.apply_commands(Vec::from_iter(plan_initial_version(state.topology())));
        assert_eq!(state.topology().get_cluster_version(), ClusterVersion::MIN);
        assert!(plan_initial_version(state.topology()).is_none());
        bytes = fs::read(&path).unwrap();
    }
}
