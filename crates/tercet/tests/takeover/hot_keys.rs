//! Successors, claimants and the targets of handoffs hold the keys that the owner has used recently.

use std::collections::HashMap;
use std::ops::Range;

use tercet_controller_client::ControllerClient;
use tercet_data::{KeyHasher, get_hash_prefix};
use tercet_net::Network;
use tercet_resp::Value;
use tercet_testkit::{Cluster, ClusterBuilder, ClusterClient, NodeIndex, Role, wait_until};

use super::cold_slots::read_metric;
use super::{
    KEY_COUNT, TIMEOUT, assert_partly_resident, make_key, make_value, send_commands, write_strings,
};

pub(super) const HOT_KEYS: Range<usize> = 0..60;
const MANY_KEYS: Range<usize> = 0..300;

/// With it, loading `HOT_KEYS` takes 1 s.
fn make_padding() -> String {
    "-".repeat(16 << 10)
}

fn read_hasher(cluster: &Cluster) -> KeyHasher {
    KeyHasher::new(tokio::runtime::Runtime::new().unwrap().block_on(async {
        let addresses = cluster.get_addresses(Role::Controller);
        ControllerClient::spawn(Network::default(), addresses).read_topology().await.hash_seed
    }))
}

/// Returns the indexes of pairs of keys that have the same hash prefix.
pub(super) fn find_collisions(
    cluster: &Cluster,
    first_index: usize,
) -> impl Iterator<Item = [usize; 2]> {
    let (hasher, mut indexes_by_prefix) = (read_hasher(cluster), HashMap::new());
    (first_index..).filter_map(move |index| {
        let prefix = get_hash_prefix(hasher.hash_key(make_key(index).as_bytes()));
        match indexes_by_prefix.remove(&prefix) {
            Some(other_index) => Some([other_index, index]),
            None => indexes_by_prefix.insert(prefix, index).and(None),
        }
    })
}

/// Only one key of a listed prefix is loaded, which about one in 75 hash seeds would show.
/// The test of colliding keys below has such keys with every seed.
fn has_prefix_collision(cluster: &Cluster) -> bool {
    let hasher = read_hasher(cluster);
    let get_prefix = |index| get_hash_prefix(hasher.hash_key(make_key(index).as_bytes()));
    let prefixes = Vec::from_iter((0..KEY_COUNT).map(get_prefix));
    MANY_KEYS.into_iter().any(|index| prefixes[index + 1..].contains(&prefixes[index]))
}

/// Loading the whole slot takes 12 s.
pub(super) fn start_with_strings(builder: ClusterBuilder) -> (Cluster, ClusterClient) {
    let builder = builder.env("TERCET_MAX_LOAD_RATE", "1MB");
    let mut clusters = std::iter::repeat_with(|| builder.clone().start());
    let cluster = clusters.find(|cluster| !has_prefix_collision(cluster)).unwrap();
    let mut client = cluster.connect();
    write_strings(&mut client);
    (cluster, client)
}

pub(super) fn send_to_keys(
    client: &mut ClusterClient,
    indexes: Range<usize>,
    command: &str,
    arguments: &[&str],
) {
    let build_command = |index| {
        let arguments = arguments.iter().map(|argument| argument.to_string());
        [command.to_owned(), make_key(index)].into_iter().chain(arguments).collect()
    };
    send_commands(client, indexes.map(build_command));
}

pub(super) fn sum_metric(cluster: &Cluster, name: &str) -> u64 {
    let nodes = cluster.find_nodes(Role::Compute).into_iter();
    nodes.map(|index| read_metric(cluster, index, name)).sum()
}

fn wait_for_successor(cluster: &Cluster, key_count: usize) {
    wait_until("the successor to hold the hot keys", TIMEOUT, || {
        sum_metric(cluster, "followed_hot_keys") == key_count as u64
            && sum_metric(cluster, "missing_hot_keys") == 0
    });
}

pub(super) fn wait_for_restart_check(cluster: &Cluster) {
    wait_until("check-restart to succeed", TIMEOUT, || {
        cluster.nodes().iter().all(|node| node.fetch_path("/ready").contains(" 200 OK"))
            && cluster.build_command(&["check-restart"]).output().unwrap().status.success()
    });
}

pub(super) fn wait_for_publication(cluster: &Cluster, key_count: usize) {
    wait_until("the owner to publish its hot keys", TIMEOUT, || {
        sum_metric(cluster, "published_hot_keys") == key_count as u64
    });
}

/// Returns the node that has answered.
#[track_caller]
pub(super) fn assert_values(cluster: &Cluster, indexes: Range<usize>, suffix: &str) -> NodeIndex {
    let mut client = cluster.connect();
    for index in indexes {
        let actual = client.call_until_success(["GET", &make_key(index)]);
        assert_eq!(actual.as_str(), Some(&*(make_value(index) + suffix)), "key {index}");
    }
    cluster.find_owner("slot")
}

#[track_caller]
pub(super) fn assert_no_fetch(cluster: &Cluster, node: NodeIndex) {
    assert_eq!(read_metric(cluster, node, "fetch_duration_seconds_count"), 0);
}

#[test]
fn successor_serves_hot_keys_with_their_last_writes_and_without_a_fetch() {
    let (cluster, mut client) = start_with_strings(Cluster::builder());
    send_to_keys(&mut client, HOT_KEYS, "GET", &[]);
    wait_for_successor(&cluster, HOT_KEYS.len());
    assert!(sum_metric(&cluster, "followed_bytes") < 200_000);

    send_to_keys(&mut client, 0..20, "APPEND", &["!"]);
    send_to_keys(&mut client, 20..30, "DEL", &[]);
    send_to_keys(&mut client, 30..31, "EXPIRE", &["1000"]);
    cluster.kill(cluster.find_owner("slot"));
    assert_values(&cluster, 0..20, "!");
    let owner = assert_values(&cluster, 30..HOT_KEYS.end, "");
    assert_eq!(client.call_until_success(["GET", &make_key(20)]), Value::Null);
    assert!(client.call(["TTL", &make_key(30)]).as_integer().is_some_and(|ttl| ttl > 0));
    assert_no_fetch(&cluster, owner);
    assert_values(&cluster, 5000..5010, "");
}

#[test]
fn keys_that_cool_and_are_rewritten_are_current_whether_or_not_they_are_hot_again() {
    let builder = Cluster::builder().env("TERCET_HOT_SET_PERCENT", "1");
    let (cluster, mut client) = start_with_strings(builder);
    send_to_keys(&mut client, HOT_KEYS, "GET", &[]);
    wait_for_successor(&cluster, HOT_KEYS.len());

    // A hundredth of the data is 120 keys, so these displace the others.
    let count_loaded_keys = || sum_metric(&cluster, "loaded_bytes_total") / 1000;
    wait_until("the successor to hold other keys", TIMEOUT, || {
        send_to_keys(&mut client, 1000..1500, "STRLEN", &[]);
        count_loaded_keys() >= 175 && sum_metric(&cluster, "missing_hot_keys") == 0
    });
    assert!(sum_metric(&cluster, "followed_bytes") < 160_000);

    let old_count = count_loaded_keys();
    send_to_keys(&mut client, 0..30, "APPEND", &["!"]);
    wait_until("the successor to load the rewritten keys again", TIMEOUT, || {
        send_to_keys(&mut client, 0..30, "STRLEN", &[]);
        count_loaded_keys() >= old_count + 30 && sum_metric(&cluster, "missing_hot_keys") == 0
    });
    send_to_keys(&mut client, HOT_KEYS, "APPEND", &["?"]);
    cluster.kill(cluster.find_owner("slot"));
    assert_no_fetch(&cluster, assert_values(&cluster, 0..30, "!?"));
    assert_values(&cluster, 30..HOT_KEYS.end, "?");
}

#[test]
fn claimant_without_a_table_loads_the_hot_keys_first() {
    let (mut cluster, mut client) = start_with_strings(Cluster::builder().compute_nodes(1));
    send_to_keys(&mut client, HOT_KEYS, "GET", &[]);
    wait_for_publication(&cluster, HOT_KEYS.len());
    cluster.restart(cluster.find_owner("slot"));
    assert!(client.call_until_success(["SET", "{slot}:new", "value"]).is_ok());
    // The claimant publishes only keys that it holds.
    wait_for_publication(&cluster, HOT_KEYS.len());
    assert_no_fetch(&cluster, assert_values(&cluster, HOT_KEYS, ""));
    assert_partly_resident(&mut client.connect_to_owner("slot").unwrap());
}

#[test]
fn colliding_keys_are_current_after_a_takeover_and_one_of_each_pair_is_loaded() {
    for has_successor in [true, false] {
        let builder = Cluster::builder().compute_nodes(if has_successor { 3 } else { 1 });
        let (mut cluster, mut client) = start_with_strings(builder);
        let new_pairs = find_collisions(&cluster, 0).filter(|&[index, _]| index >= KEY_COUNT);
        let pairs = Vec::from_iter(new_pairs.take(10).map(|pair| pair.map(make_key)));
        pairs.iter().flatten().for_each(|key| assert!(client.call(["SET", key, key]).is_ok()));
        // The hot key of a pair is alternately the older and the newer one.
        for (index, pair) in pairs.iter().enumerate() {
            client.call(["GET", &pair[index % 2]]);
        }
        let suffix = if has_successor { "!" } else { "" };
        if has_successor {
            wait_for_successor(&cluster, pairs.len());
            for key in pairs.iter().flatten() {
                assert_eq!(client.call(["APPEND", key, suffix]).as_error(), None);
            }
            cluster.kill(cluster.find_owner("slot"));
        } else {
            wait_for_publication(&cluster, pairs.len());
            cluster.restart(cluster.find_owner("slot"));
        }
        assert!(client.call_until_success(["SET", "{slot}:new", "value"]).is_ok());
        if !has_successor {
            wait_for_publication(&cluster, pairs.len());
        }
        let owner = cluster.find_owner("slot");
        let count_fetches = || read_metric(&cluster, owner, "fetch_duration_seconds_count");
        for pair in &pairs {
            let is_fetched = pair.each_ref().map(|key| {
                let (old_count, expected) = (count_fetches(), format!("{key}{suffix}"));
                assert_eq!(client.call_until_success(["GET", key]).as_str(), Some(&*expected));
                count_fetches() > old_count
            });
            assert_ne!(is_fetched, [true; 2], "neither of {pair:?} was loaded");
        }
    }
}

#[test]
fn handoff_to_a_new_process_waits_for_the_hot_keys_and_only_for_those() {
    let (mut cluster, mut client) = start_with_strings(Cluster::builder().compute_nodes(1));
    let padding = make_padding();
    send_to_keys(&mut client, HOT_KEYS, "APPEND", &[&padding]);
    wait_for_publication(&cluster, HOT_KEYS.len());
    let (owner, target) = (cluster.find_owner("slot"), cluster.add_node(Role::Compute, "b"));
    wait_until("the target to register", TIMEOUT, || {
        cluster.read_log(target).contains("registered")
    });
    cluster.terminate(owner);
    cluster.wait_for_exit(owner);
    assert_eq!(assert_values(&cluster, HOT_KEYS, &padding), target);
    assert_no_fetch(&cluster, target);
    assert_partly_resident(&mut cluster.connect().connect_to_owner("slot").unwrap());
}

#[test]
fn added_node_holds_the_hot_keys_of_its_share_when_it_gets_it() {
    let builder = Cluster::builder().compute_nodes(1).env("TERCET_HOT_SET_PERCENT", "100");
    let mut cluster = builder.env("TERCET_MAX_LOAD_RATE", "1MB").start();
    let mut client = cluster.connect();
    let keys = Vec::from_iter(HOT_KEYS.map(|index| format!("key:{index}")));
    let make_value = |key: &str| key.to_owned() + &make_padding();
    for key in &keys {
        assert!(client.call(["SET", key, &make_value(key)]).is_ok());
        client.call(["GET", key]);
    }
    wait_for_publication(&cluster, HOT_KEYS.len());
    let new_node = cluster.add_node(Role::Compute, "b");
    wait_until("the new node to serve keys", TIMEOUT, || {
        for key in &keys {
            assert_eq!(client.call_until_success(["GET", key]).as_str(), Some(&*make_value(key)));
        }
        keys.iter()
            .any(|key| client.find_owner_address(key).unwrap() == cluster.node(new_node).address)
    });
    assert_no_fetch(&cluster, new_node);
}

#[test]
fn restart_check_waits_until_a_restarted_successor_holds_its_hot_keys() {
    // The hot keys take 5 s to load, and the successor's own slots have none.
    let builder = Cluster::builder().env("TERCET_HOT_SET_PERCENT", "100");
    let ((mut cluster, mut client), padding) = (start_with_strings(builder), make_padding());
    send_to_keys(&mut client, MANY_KEYS, "APPEND", &[&padding]);
    wait_for_successor(&cluster, MANY_KEYS.len());
    let is_successor = |&node: &NodeIndex| read_metric(&cluster, node, "followed_hot_keys") > 0;
    let successor = cluster.find_nodes(Role::Compute).into_iter().find(is_successor).unwrap();
    cluster.restart(successor);
    wait_until("the status to show the missing keys", TIMEOUT, || {
        cluster.run_command(&["status"]).contains("Hot keys that successors are loading")
    });
    wait_for_restart_check(&cluster);
    cluster.kill(cluster.find_owner("slot"));
    let owner = assert_values(&cluster, MANY_KEYS, &padding);
    assert!(read_metric(&cluster, owner, "fetch_duration_seconds_count") <= 3);
}

#[test]
fn paused_successor_keeps_its_hot_keys() {
    let (cluster, mut client) = start_with_strings(Cluster::builder());
    send_to_keys(&mut client, HOT_KEYS, "GET", &[]);
    wait_for_successor(&cluster, HOT_KEYS.len());
    let is_successor = |&node: &NodeIndex| read_metric(&cluster, node, "followed_hot_keys") > 0;
    let successor = cluster.find_nodes(Role::Compute).into_iter().find(is_successor).unwrap();
    let loaded_bytes = read_metric(&cluster, successor, "loaded_bytes_total");

    cluster.pause(successor);
    wait_until("the successor to be down", TIMEOUT, || {
        cluster.run_command(&["status"]).contains("Compute nodes down")
    });
    send_to_keys(&mut client, HOT_KEYS, "APPEND", &["!"]);
    cluster.resume(successor);
    wait_for_restart_check(&cluster);
    let address = &cluster.node(successor).address;
    cluster.run_command(&["drain", address]);
    cluster.run_command(&["drain", address, "--cancel"]);
    wait_for_restart_check(&cluster);
    wait_for_successor(&cluster, HOT_KEYS.len());
    assert_eq!(read_metric(&cluster, successor, "loaded_bytes_total"), loaded_bytes);

    cluster.kill(cluster.find_owner("slot"));
    assert_eq!(assert_values(&cluster, HOT_KEYS, "!"), successor);
    assert_no_fetch(&cluster, successor);
}

#[test]
fn successor_holds_all_keys_in_use_by_default() {
    let cluster = Cluster::start();
    let mut client = cluster.connect();
    send_to_keys(&mut client, HOT_KEYS, "SET", &["value"]);
    send_to_keys(&mut client, HOT_KEYS, "GET", &[]);
    wait_for_successor(&cluster, HOT_KEYS.len());
}

#[test]
fn successor_without_room_omits_the_largest_keys_and_the_status_says_so() {
    let builder = Cluster::builder().compute_nodes(2).env("TERCET_HOT_SET_PERCENT", "100");
    let mut cluster = builder.env("TERCET_BALANCE_BY", "slots").start();
    let owner = cluster.find_owner("slot");
    let successor =
        cluster.find_nodes(Role::Compute).into_iter().find(|&node| node != owner).unwrap();
    cluster.node_mut(successor).set_flag("--max-memory", "4MB");
    cluster.restart(successor);
    wait_for_restart_check(&cluster);

    let mut client = cluster.connect();
    let build_write = |index| vec!["SET".into(), make_key(index), make_value(index)];
    send_commands(&mut client, HOT_KEYS.map(build_write));
    send_to_keys(&mut client, 100..200, "SET", &[&"!".repeat(100_000)]);
    wait_until("the successor to hold a part of the list", TIMEOUT, || {
        send_to_keys(&mut client, 0..200, "STRLEN", &[]);
        let [followed_count, excess_count, missing_count] =
            ["followed_hot_keys", "excess_hot_keys", "missing_hot_keys"]
                .map(|name| read_metric(&cluster, successor, name));
        followed_count + excess_count == 160 && excess_count > 50 && missing_count == 0
    });
    wait_until("the status to show the omitted keys", TIMEOUT, || {
        cluster.run_command(&["status"]).contains("Hot keys that do not fit")
    });
    // At most 40 of the large values fit, and a uniform sample would have only 24 of the small ones.
    assert!(read_metric(&cluster, successor, "followed_hot_keys") > 75);
    assert!(read_metric(&cluster, successor, "followed_bytes") < 4_000_000);
}

#[test]
fn successor_does_not_poll_the_log() {
    let (cluster, mut client) = start_with_strings(Cluster::builder());
    send_to_keys(&mut client, HOT_KEYS, "GET", &[]);
    wait_for_successor(&cluster, HOT_KEYS.len());
    let count_log_reads = || -> u64 {
        let nodes = cluster.find_nodes(Role::Storage).into_iter();
        nodes.map(|index| cluster.node(index).read_metric("tercet_storage_log_reads_total")).sum()
    };
    let old_count = count_log_reads();
    for is_long in [true, false].repeat(10) {
        send_to_keys(&mut client, HOT_KEYS, "SET", &[&"!".repeat(if is_long { 5000 } else { 1 })]);
        wait_until("the successor to apply the writes", TIMEOUT, || {
            (sum_metric(&cluster, "followed_bytes") > 250_000) == is_long
        });
    }
    assert!(count_log_reads() - old_count < 10);
}
