//! A replica's catch-up neither delays writes nor falls behind them.

use std::thread::sleep;
use std::time::{Duration, Instant};

use tercet_log::message::{
    ReadClass, ReadError, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadTarget,
};
use tercet_log::{HashRange, SlotRange};
use tercet_net::Service;
use tercet_testkit::{Cluster, NodeIndex, Proxy, Role, expect_known_failure, wait_until};

use crate::wire::{WireClient, find_storage_node};
use crate::{read_metric, wait_for_metric};

const VALUE_BYTES: u64 = 1 << 20;
const GAP_BYTES: u64 = 64 * VALUE_BYTES;

fn write_large_value(cluster: &Cluster) {
    cluster.connect().call_until_success(["SET", "key", &"x".repeat(VALUE_BYTES as usize)]);
}

/// Returns the storage nodes too. The first lacks `GAP_BYTES`, and copies 1 MB per second.
fn start_with_lagging_replica() -> (Cluster, [NodeIndex; 3]) {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let nodes: [_; 3] = cluster.find_nodes(Role::Storage).try_into().unwrap();
    cluster.kill(nodes[0]);
    (0..GAP_BYTES / VALUE_BYTES).for_each(|_| write_large_value(&cluster));
    cluster.node_mut(nodes[0]).set_flag("--catch-up-rate", "1MB");
    cluster.restart(nodes[0]);
    wait_for_metric(&cluster, nodes[0], "copied_bytes_total", 1);
    (cluster, nodes)
}

fn read_copied_bytes(cluster: &Cluster, node: NodeIndex) -> u64 {
    read_metric(cluster, node, "copied_bytes_total").unwrap()
}

#[test]
fn gap_shrinks_although_the_write_rate_exceeds_the_catch_up_rate() {
    let (cluster, [lagging, ..]) = start_with_lagging_replica();
    let mut written_bytes = 0;
    // A replica with a gap takes no appends, so it must copy the new records too.
    while read_metric(&cluster, lagging, "unverified_slots") != Some(0) {
        assert!(written_bytes < 5 * GAP_BYTES, "the replica lags after {written_bytes} more bytes");
        write_large_value(&cluster);
        written_bytes += VALUE_BYTES;
        sleep(Duration::from_millis(100));
    }
}

#[test]
fn empty_disk_is_rebuilt_although_the_write_rate_exceeds_the_catch_up_rate() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let node = cluster.find_nodes(Role::Storage)[0];
    let (mut client, value) = (cluster.connect(), "x".repeat(VALUE_BYTES as usize / 16));
    let mut write_values = || {
        for index in 0..16 {
            client.call_until_success(["SET", &index.to_string(), &value]);
        }
    };
    (0..8).for_each(|_| write_values());
    cluster.kill(node);
    std::fs::remove_dir_all(crate::get_data_directory(&cluster, node)).unwrap();
    cluster.node_mut(node).set_flag("--catch-up-rate", "2MB");
    cluster.restart(node);
    let mut written_bytes = 0;
    while read_metric(&cluster, node, "member_slots") != Some(16_384) {
        assert!(written_bytes < 5 * GAP_BYTES, "the node lacks slots after {written_bytes} bytes");
        write_values();
        written_bytes += VALUE_BYTES;
        sleep(Duration::from_millis(100));
    }
}

/// Returns a witness whose partner has failed, its other peer, and the bytes that it had copied.
/// The peer sends at most `bytes_per_second` on each connection.
fn start_without_partner(bytes_per_second: f64) -> (Cluster, [NodeIndex; 2], u64) {
    let (mut cluster, [witness, peer, partner]) = start_with_lagging_replica();
    cluster.kill(peer);
    cluster.connect().call_until_success(["SET", "key", "witnessed"]);
    let start_bytes = read_copied_bytes(&cluster, witness);
    cluster.kill(partner);
    Proxy::insert_before_node(&mut cluster, peer, bytes_per_second);
    (cluster, [witness, peer], start_bytes)
}

#[test]
fn peer_catches_up_from_the_witness_log_after_the_partner_fails() {
    let (cluster, [_, peer], _) = start_without_partner(f64::INFINITY);
    // The witness needs a minute for its own gap.
    wait_until("the peer has the whole log", Duration::from_secs(25), || {
        read_metric(&cluster, peer, "unverified_slots") == Some(0)
    });
    let reply = cluster.connect().call_until_success(["SET", "key", "witnessed", "GET"]);
    assert_eq!(reply, "witnessed".into());
}

#[test]
fn takeover_does_not_wait_for_the_copy_after_the_partner_of_a_witness_fails() {
    let (mut cluster, [witness, _], start_bytes) = start_without_partner(2e6);
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    cluster.connect().call_until_success(["SET", "key", "new"]);
    let copied_bytes = read_copied_bytes(&cluster, witness) - start_bytes;
    assert!(copied_bytes <= GAP_BYTES / 2, "the write waited for a copy of {copied_bytes} bytes");
}

/// A successor that follows it would take its table for current, although that lacks the whole gap.
#[test]
fn lagging_replica_does_not_report_the_end_of_a_log_to_a_follower() {
    const KEY_SLOT: u16 = 12539;
    let (cluster, [lagging, ..]) = start_with_lagging_replica();
    let (wire, address) = (WireClient::connect(&cluster), &cluster.node(lagging).address);
    let request = ReadRequest {
        request_id: 0,
        storage_node: find_storage_node(&wire.read_topology(), address),
        class: ReadClass::Planned,
        operation: ReadOperation::FollowLog { starts: vec![(KEY_SLOT, 1)], interval_ms: 100 },
    };
    let item = wire.run(async {
        let mut connection = wire.network.connect(address, Service::Read).await.unwrap();
        connection.send(&request).await.unwrap();
        loop {
            let mut items = connection.receive::<ReadResponse>().await.unwrap().items.into_iter();
            if let Some(item) = items.find(|item| !matches!(item, ReadItem::Records(_))) {
                return item;
            }
        }
    });
    assert!(matches!(item, ReadItem::Failed { error: ReadError::Behind { .. }, .. }), "{item:?}");
}

/// Hung disk reads, or a paused learner, keep a peer's permits in the same way for 60 s or more.
#[test]
fn drain_completes_although_one_source_starts_no_snapshot() {
    let (mut cluster, [drained, source, _]) =
        crate::start_cluster(crate::configure_cluster().env("TERCET_MAX_RETAINED_WAL", "0B"));
    (1..=20).for_each(|generation| crate::write_generation(&cluster, generation));
    let (wire, address) = (WireClient::connect(&cluster), cluster.node(source).address.clone());
    let storage_node = find_storage_node(&wire.read_topology(), &address);
    let _connection = wire.run(async {
        let mut connection = wire.network.connect(&address, Service::Copy).await.unwrap();
        let make_target = |slot| ReadTarget { slot, owner_epoch: None, min_lsn: 0 };
        let targets = Vec::from_iter(SlotRange::ALL.iter().map(make_target));
        let snapshots = std::iter::repeat_n(ReadOperation::ReadSnapshots { targets }, 16);
        for operation in [ReadOperation::GrantResponses { count: 0 }].into_iter().chain(snapshots) {
            let request =
                ReadRequest { request_id: 0, storage_node, class: ReadClass::Planned, operation };
            connection.send(&request).await.unwrap();
        }
        connection
    });
    cluster.run_command(&["freeze-moves"]);
    let learner = cluster.add_node(Role::Storage, "a");
    crate::wait_until_ready(&cluster, learner);
    cluster.run_command(&["drain", "--no-wait", &cluster.node(drained).address]);
    wait_until("the learner has all slots", Duration::from_secs(50), || {
        read_metric(&cluster, learner, "member_slots") == Some(16_384)
    });
    assert!(read_metric(&cluster, learner, "installed_snapshots_total") > Some(0));
}

#[test]
fn snapshot_for_a_repair_waits_for_the_commit_of_the_newest_record() {
    const KEY_SLOT: u16 = 12539;
    let cluster = Cluster::builder().compute_nodes(1).start();
    let (wire, mut client) = (WireClient::connect(&cluster), cluster.connect());
    let (topology, node) = (wire.read_topology(), cluster.find_nodes(Role::Storage)[0]);
    crate::wait_until_ready(&cluster, node);
    let address = cluster.node(node).address.clone();
    let reader = std::thread::spawn(move || {
        let mut min_lsn = 0;
        for _ in 0..10 {
            let targets = vec![ReadTarget { slot: KEY_SLOT, owner_epoch: None, min_lsn }];
            let scan =
                ReadOperation::Scan { targets, hash_range: HashRange::ALL, max_key_bytes: None };
            match wire.read_items(&topology, &address, Service::Copy, scan).pop() {
                Some(ReadItem::SnapshotEnd { lsn, .. }) => min_lsn = lsn + u64::from(lsn > 0),
                item => panic!("the snapshot at min_lsn {min_lsn} ended with {item:?}"),
            }
        }
    });
    while !reader.is_finished() {
        client.call_until_success(["INCR", "key"]);
        sleep(Duration::from_millis(20));
    }
    reader.join().unwrap();
}

#[test]
fn writes_resume_within_the_outage_limit_if_both_remaining_replicas_lag() {
    // If the set-up stalls, the witness catches up before its partner fails.
    let mut outages = (0..3).map(|_| measure_outage_with_two_lagging_replicas());
    expect_known_failure(match outages.find(|&outage| outage > Duration::from_secs(10)) {
        Some(outage) => Err(format!("no write succeeded for {outage:?}")),
        None => Ok(()),
    });
}

/// Each replica needs 25 s to copy what it lacks. Panics if the outage exceeds 60 s.
fn measure_outage_with_two_lagging_replicas() -> Duration {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let [witness, peer, partner] = cluster.find_nodes(Role::Storage).try_into().unwrap();
    Proxy::insert_before_node(&mut cluster, partner, 1e6);
    for node in [witness, peer] {
        cluster.kill(node);
        (0..24).for_each(|_| write_large_value(&cluster));
        Proxy::insert_before_node(&mut cluster, node, 1e6);
    }
    cluster.kill(partner);
    let address = &cluster.get_addresses(Role::Compute)[0];
    let write_value = || tercet_testkit::Connection::open(address)?.try_call(["SET", "key", "new"]);
    let start_time = Instant::now();
    wait_until("a write succeeds", Duration::from_secs(60), || {
        write_value().is_ok_and(|reply| reply.is_ok())
    });
    start_time.elapsed()
}

/// The writes outrun the witness's copy, so its witness log would fill the disk.
#[test]
fn witness_leaves_space_for_its_own_catch_up_and_for_a_takeover() {
    let builder = Cluster::builder().compute_nodes(1).env("TERCET_MEMTABLE_SIZE", "4MiB");
    let mut cluster = builder.start();
    let [witness, peer, partner] = cluster.find_nodes(Role::Storage).try_into().unwrap();
    let proxy = Proxy::insert_before_node(&mut cluster, partner, f64::INFINITY);
    cluster.kill(witness);
    cluster.connect().call_until_success(["SET", "{key}:gap", "record in the gap"]);
    proxy.set_held_text(Some("record in the gap"));
    cluster.kill(peer);
    cluster.node_mut(witness).set_flag("--max-disk-usage", "256MiB");
    cluster.restart(witness);

    let (mut client, value) = (cluster.connect(), "x".repeat(VALUE_BYTES as usize / 4));
    let mut written_bytes = 0;
    wait_until("the witness's disk is full", Duration::from_secs(60), || {
        let reply = client.call(["SET", "key", &value]);
        written_bytes += if reply.is_ok() { value.len() } else { 0 };
        reply.as_error().is_some_and(|error| error.starts_with("DISKFULL"))
    });
    assert!(written_bytes < 100 << 20, "the witness log took {written_bytes} bytes");
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    assert_eq!(cluster.connect().call_until_success(["DEL", "key"]).as_integer(), Some(1));
    assert_eq!(read_metric(&cluster, witness, "disk_full"), Some(1));

    proxy.set_held_text(None);
    cluster.connect().call_until_success(["SET", "key", "new"]);
}
