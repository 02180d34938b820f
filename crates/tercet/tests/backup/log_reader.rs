//! The library that reads the log, against real clusters.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tercet_archive::format::get_slot_group;
use tercet_archive::{Location, LocationArgs, LocationOptions, apply_effects};
use tercet_data::{KeyHasher, SlotTable, ValueView};
use tercet_log::Slot;
use tercet_net::NetworkConfig;
use tercet_reader::{Batch, Follower, LogGap, Position, Source};
use tercet_resp::hash_slot;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Proxy, Role, wait_until};
use tokio::runtime::Runtime;
use tokio::time::{Instant, timeout};

use crate::continuous::{Archiver, increment_counters};
use crate::support::*;

/// Applies a follower's records to tables, and checks that they are consecutive.
struct Consumer {
    source: Source,
    positions: BTreeMap<Slot, Position>,
    tables: BTreeMap<Slot, SlotTable>,
    follower: Option<Follower>,
    runtime: Runtime,
}

impl Consumer {
    /// Starts at the present. It reads nothing until the first receive.
    fn connect(cluster: &Cluster) -> Self {
        let runtime = Runtime::new().unwrap();
        let controllers = cluster.get_addresses(Role::Controller);
        let config = NetworkConfig { controllers, ..NetworkConfig::default() };
        let (network, controller) =
            runtime.block_on(tercet_loader::connect_to_cluster(&config)).unwrap();
        let source = runtime.block_on(async { Source::new(network, controller) });
        let positions = runtime.block_on(source.read_committed_positions()).unwrap();
        Self { source, positions, tables: BTreeMap::new(), follower: None, runtime }
    }

    /// Returns the batch's `complete_time`.
    fn apply_batch(&mut self) -> Result<Option<Instant>> {
        let Batch { records, complete_time } = self.runtime.block_on(async {
            let start = || self.source.follow_slots(self.positions.clone(), true);
            timeout(DEFAULT_TIMEOUT, self.follower.get_or_insert_with(start).receive_batch())
                .await?
        })?;
        for record in records {
            let previous = self.positions.insert(record.slot, record.position).unwrap();
            assert_eq!(record.position.lsn, previous.lsn + 1, "slot {}", record.slot);
            let table =
                self.tables.entry(record.slot).or_insert_with(|| SlotTable::new(KeyHasher::new(1)));
            apply_effects(table, &record.effects).unwrap();
        }
        Ok(complete_time)
    }

    fn catch_up(&mut self) -> Result<()> {
        let start = Instant::now();
        while self.apply_batch()? < Some(start) {
            assert!(start.elapsed() < DEFAULT_TIMEOUT, "the follower does not become complete");
        }
        Ok(())
    }

    fn get_string(&mut self, key: &str) -> Option<String> {
        let (table, mut effects) = (self.tables.get_mut(&hash_slot(key.as_bytes()))?, Vec::new());
        let mut transaction = table.begin(0, &mut effects);
        let ValueView::String(value) = transaction.get_value(key.as_bytes()).unwrap()? else {
            return None;
        };
        String::from_utf8(value.to_vec()).ok()
    }

    #[track_caller]
    fn assert_counters_equal(&mut self, expected: usize) {
        self.catch_up().unwrap();
        for index in 0..50 {
            assert_eq!(self.get_string(&format!("counter:{index}")), Some(expected.to_string()));
        }
    }
}

#[test]
fn follower_gets_each_write_without_a_round() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, mut consumer) = (cluster.connect(), Consumer::connect(&cluster));
    consumer.catch_up().unwrap();
    // Each round ends with a `complete_time`, and so does a probe every 500 ms.
    let (write_count, mut completion_count) = (200, 0);
    for value in (0..write_count).map(|value| value.to_string()) {
        client.call_until_success(["SET", "key", &value]);
        while consumer.get_string("key").as_ref() != Some(&value) {
            completion_count += usize::from(consumer.apply_batch().unwrap().is_some());
        }
    }
    assert!(completion_count < write_count / 2, "{completion_count}");
}

#[test]
fn follower_is_complete_through_failures() {
    let mut cluster = Cluster::builder().storage_nodes(6).start();
    let (mut client, mut consumer) = (cluster.connect(), Consumer::connect(&cluster));
    let mut count = 0;
    let mut write_and_check = || {
        increment_counters(&mut client);
        count += 1;
        consumer.assert_counters_equal(count);
    };
    write_and_check();
    // The followed replicas are in at least two zones.
    for zone in ["a", "b"] {
        let nodes = cluster.find_nodes_in_zone(zone);
        let storage_nodes = Vec::from_iter(
            nodes.into_iter().filter(|&index| cluster.node(index).role == Role::Storage),
        );
        match zone {
            "a" => storage_nodes.iter().for_each(|&index| cluster.pause(index)),
            _ => cluster.kill_nodes(&storage_nodes),
        }
        write_and_check();
        for &index in &storage_nodes {
            if zone == "a" { cluster.resume(index) } else { cluster.restart(index) }
        }
        for index in storage_nodes {
            let is_ready = || cluster.node(index).fetch_path("/ready").contains(" 200 ");
            wait_until("/ready", DEFAULT_TIMEOUT, is_ready);
        }
        write_and_check();
    }
    cluster.kill(cluster.find_owner("counter:0"));
    write_and_check();
}

/// The slow replica keeps answering, and would need 160 s for each slot.
#[test]
fn slow_replica_is_left_for_another() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let nodes = cluster.find_nodes(Role::Storage);
    let _proxy = Proxy::insert_before_node(&mut cluster, nodes[0], 100_000.0);
    let (mut client, mut consumer) = (cluster.connect(), Consumer::connect(&cluster));
    // Replicas take turns by group, so each gets some of these slots.
    let keys = Vec::from_iter((0..2).map(|remainder| {
        let mut keys = (0..).map(|index| format!("key:{index}"));
        keys.find(|key| get_slot_group(hash_slot(key.as_bytes())) % 2 == remainder).unwrap()
    }));
    consumer.positions.retain(|&slot, _| keys.iter().any(|key| hash_slot(key.as_bytes()) == slot));
    for key in &keys {
        (0..160).for_each(|_| _ = client.call_until_success(["SET", key, &"x".repeat(100_000)]));
        client.call_until_success(["SET", key, "last"]);
    }
    let is_ready = || cluster.node(nodes[0]).fetch_path("/ready").contains(" 200 ");
    wait_until("/ready", DEFAULT_TIMEOUT, is_ready);
    // The slow replica is among the first two that answer.
    cluster.pause(nodes[2]);
    consumer.apply_batch().unwrap();
    cluster.resume(nodes[2]);
    consumer.catch_up().unwrap();
    keys.iter().for_each(|key| assert_eq!(consumer.get_string(key).unwrap(), "last"));
}

#[test]
fn loss_of_a_delivered_record_is_a_gap() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut consumer = Consumer::connect(&cluster);
    call_all(&mut cluster.connect(), &["SET key kept"]);
    stop_third_replica(&cluster);
    call_all(&mut cluster.connect(), &["SET key lost"]);
    consumer.catch_up().unwrap();
    assert_eq!(consumer.get_string("key").unwrap(), "lost");
    recover_from_third_replica(&mut cluster);
    call_all(&mut cluster.connect(), &["SET key reused", "SET key later"]);
    let error = consumer.catch_up().unwrap_err();
    assert!(error.is::<LogGap>(), "{error:#}");
    assert_eq!(consumer.get_string("key").unwrap(), "lost");
}

#[test]
fn loss_of_a_delivered_record_is_a_gap_after_its_replacement_has_expired() {
    let mut cluster = start_cluster_with_short_log();
    let mut consumer = Consumer::connect(&cluster);
    call_all(&mut cluster.connect(), &["SET key kept"]);
    stop_third_replica(&cluster);
    call_all(&mut cluster.connect(), &["SET key lost"]);
    consumer.catch_up().unwrap();
    consumer.follower = None;
    consumer.positions.retain(|&slot, _| slot == hash_slot(b"key"));
    // One epoch's first record reuses the LSN of the lost write, and the next one's follows it.
    recover_from_third_replica(&mut cluster);
    assert_eq!(cluster.connect().call_until_success(["GET", "key"]), "kept".into());
    for index in cluster.find_nodes(Role::Storage) {
        let is_ready = || cluster.node(index).fetch_path("/ready").contains(" 200 ");
        wait_until("/ready", DEFAULT_TIMEOUT, is_ready);
    }
    fill_log(&cluster);
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    cluster.connect().call_until_success(["GET", "key"]);
    std::thread::sleep(Duration::from_secs(1));
    assert!(consumer.catch_up().unwrap_err().is::<LogGap>());
}

fn start_cluster_with_short_log() -> Cluster {
    let builder = Cluster::builder().compute_nodes(1);
    builder.env("TERCET_MAX_RETAINED_WAL", "0").env("TERCET_MEMTABLE_SIZE", "1MiB").start()
}

fn open_archive(location: String) -> Location {
    let options = LocationOptions { s3_role_credentials: false, location_timeout: DEFAULT_TIMEOUT };
    Location::open(&LocationArgs { location, options }, false).unwrap()
}

#[test]
fn expired_log_is_a_gap_unless_the_backups_have_it() {
    let mut cluster = start_cluster_with_short_log();
    let (mut client, mut too_early) = (cluster.connect(), Consumer::connect(&cluster));
    call_all(&mut client, &["SET {counter:0}early value"]);
    let archiver = Archiver::start(&mut cluster, "500ms");
    let [mut without_backup, mut consumer] = [(); 2].map(|()| Consumer::connect(&cluster));
    // Each write is in the log of another backup, and in the snapshots of the later ones.
    for _ in 0..3 {
        increment_counters(&mut client);
        let listing = cluster.run_command(&["list-backups", &archiver.location]);
        archiver.wait_for_time_ranges(&cluster, listing.matches("--time").count() + 1);
    }
    // A single backup is newer, and has no log.
    archiver.stop(&mut cluster);
    cluster.run_command(&["backup", &archiver.location]);
    fill_log(&cluster);
    increment_counters(&mut client);

    let archive = open_archive(archiver.location);
    for consumer in [&mut too_early, &mut without_backup, &mut consumer] {
        consumer.positions.remove(&hash_slot(b"filler"));
    }
    (too_early.source.archive, consumer.source.archive) = (Some(archive.clone()), Some(archive));
    assert!(without_backup.catch_up().unwrap_err().is::<LogGap>());
    let gap: LogGap = too_early.catch_up().unwrap_err().downcast().unwrap();
    assert_eq!(gap.slot, hash_slot(b"counter:0"));
    consumer.assert_counters_equal(4);
}

#[test]
fn older_backup_supplies_what_a_stopped_or_damaged_one_lacks() {
    let mut cluster = start_cluster_with_short_log();
    let mut client = cluster.connect();
    let [complete, damaged, stopped] = ["complete", "damaged", "stopped"].map(|name| {
        let location = cluster.directory().join(name).display().to_string();
        let arguments = ["backup", &location, "--continuous", "--archive-interval", "200ms"];
        Archiver::spawn(&mut cluster, &arguments, &[])
    });
    let [mut damaged_only, mut consumer] = [(); 2].map(|()| Consumer::connect(&cluster));
    increment_counters(&mut client);
    stopped.stop(&mut cluster);
    increment_counters(&mut client);
    [&complete, &damaged].iter().for_each(|archiver| archiver.stop(&mut cluster));
    fill_log(&cluster);

    let find_backup = |archiver: &Archiver| {
        fs::read_dir(&archiver.location).unwrap().next().unwrap().unwrap().path()
    };
    for object in fs::read_dir(find_backup(&damaged).join("data")).unwrap() {
        let path = object.unwrap().path();
        fs::write(&path, vec![0; fs::metadata(&path).unwrap().len() as usize]).unwrap();
    }
    for (consumer, archiver) in [(&mut damaged_only, &damaged), (&mut consumer, &complete)] {
        consumer.positions.remove(&hash_slot(b"filler"));
        consumer.source.archive = Some(open_archive(archiver.location.clone()));
    }
    let error = damaged_only.catch_up().unwrap_err();
    assert!(error.is::<LogGap>(), "{error:#}");

    for path in [&damaged, &stopped].map(find_backup) {
        fs::rename(&path, Path::new(&complete.location).join(path.file_name().unwrap())).unwrap();
    }
    consumer.assert_counters_equal(2);
}
