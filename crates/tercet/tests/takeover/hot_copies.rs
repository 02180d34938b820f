//! Storage nodes keep a contiguous copy of each slot's hot keys, from which a cold node loads them.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tercet_resp::Value;
use tercet_testkit::{Cluster, ClusterClient, Role, wait_until};

use super::hot_keys::{
    HOT_KEYS, assert_no_fetch, assert_values, send_to_keys, start_with_strings,
    wait_for_publication,
};
use super::{TIMEOUT, make_key, make_value, send_commands};

const BLOCK_HEADER_LENGTH: usize = 12;

fn sum_storage_metric(cluster: &Cluster, name: &str) -> u64 {
    let read_metric = |index| cluster.node(index).read_metric(&format!("tercet_storage_{name}"));
    cluster.find_nodes(Role::Storage).into_iter().map(read_metric).sum()
}

fn start_with_copies() -> (Cluster, ClusterClient) {
    let builder = Cluster::builder().compute_nodes(1).env("TERCET_MEMTABLE_SIZE", "1MiB");
    let (cluster, mut client) = start_with_strings(builder);
    send_to_keys(&mut client, HOT_KEYS, "GET", &[]);
    wait_until("all replicas to copy the hot keys", TIMEOUT, || {
        sum_storage_metric(&cluster, "copyable_hot_keys") == 3 * HOT_KEYS.len() as u64
            && sum_storage_metric(&cluster, "uncopied_hot_keys") == 0
    });
    (cluster, client)
}

#[test]
fn copied_keys_have_their_last_writes_after_a_restart_of_all_nodes() {
    let (mut cluster, mut client) = start_with_copies();
    send_to_keys(&mut client, 0..20, "APPEND", &["!"]);
    // These writes cause a flush, so that the next ones are in a later section.
    let build_set = |index| vec!["SET".into(), format!("{{slot}}:new:{index}"), make_value(index)];
    send_commands(&mut client, (0..1500).map(build_set));
    send_to_keys(&mut client, 0..10, "APPEND", &["?"]);
    send_to_keys(&mut client, 20..21, "DEL", &[]);

    let nodes = [cluster.find_nodes(Role::Storage), cluster.find_nodes(Role::Compute)].concat();
    cluster.kill_nodes(&nodes);
    nodes.into_iter().for_each(|index| cluster.restart(index));
    assert!(client.call_until_success(["SET", "{slot}:new", "value"]).is_ok());
    // The claimant publishes only keys that it holds.
    wait_for_publication(&cluster, HOT_KEYS.len() - 1);
    assert!(sum_storage_metric(&cluster, "hot_copy_reads_total") >= 40);
    assert_values(&cluster, 0..10, "!?");
    assert_values(&cluster, 10..20, "!");
    assert_no_fetch(&cluster, assert_values(&cluster, 21..HOT_KEYS.end, ""));
    assert_eq!(client.call_until_success(["GET", &make_key(20)]), Value::Null);
}

#[test]
fn owner_that_publishes_no_keys_withdraws_the_copies_of_earlier_owners() {
    let (mut cluster, _client) = start_with_copies();
    let owner = cluster.find_owner("slot");
    cluster.node_mut(owner).set_flag("--hot-set-percent", 0);
    cluster.restart(owner);
    wait_until("all replicas to remove their copies", TIMEOUT, || {
        sum_storage_metric(&cluster, "hot_copy_bytes") == 0
    });
}

/// Changes the last byte of the file's first block, which LZ4 stores as it is, and keeps its checksum valid.
fn change_first_block(path: &Path) {
    let mut data = fs::read(path).unwrap();
    let read_u32 = |data: &[u8]| u32::from_le_bytes(*data.first_chunk().unwrap());
    let end = BLOCK_HEADER_LENGTH + read_u32(&data[4..]) as usize;
    let address_term = read_u32(&data) ^ crc_fast::crc32_iscsi(&data[4..end]);
    data[end - 1] ^= 1;
    let checksum = address_term ^ crc_fast::crc32_iscsi(&data[4..end]);
    data[..4].copy_from_slice(&checksum.to_le_bytes());
    let file = fs::OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(&data[..end], 0).and_then(|()| file.sync_all()).unwrap();
}

#[test]
fn copies_that_differ_under_valid_checksums_are_not_served() {
    let (mut cluster, mut client) = start_with_copies();
    for index in cluster.find_nodes(Role::Storage) {
        let directory = cluster.node(index).get_flag("--data-dir").unwrap();
        for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
            if entry.file_name().to_string_lossy().starts_with("hot-") {
                change_first_block(&entry.path());
            }
        }
    }
    cluster.restart(cluster.find_owner("slot"));
    assert!(client.call_until_success(["SET", "{slot}:new", "value"]).is_ok());
    wait_for_publication(&cluster, HOT_KEYS.len());
    assert!(sum_storage_metric(&cluster, "hot_copy_reads_total") > 0);
    assert_no_fetch(&cluster, assert_values(&cluster, HOT_KEYS, ""));
    assert_eq!(sum_storage_metric(&cluster, "corrupt_slots"), 0);
}
