//! Overload, large records, slow copies and replica sets without a quorum, in a real cluster.

mod cold_slots;
mod slow_link;

use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use slow_link::{BYTES_PER_SECOND, slow_down_links, start_slow_cluster};
use tercet_log::writer::COMMIT_TIMEOUT;
use tercet_resp::hash_slot;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Role, wait_until};

/// The limit of promise P5.
const MAX_OUTAGE: Duration = Duration::from_secs(10);
const MAX_IDLE_SLOT_DELAY: Duration = Duration::from_secs(1);

fn find_replicas(cluster: &Cluster, key: &str) -> Vec<NodeIndex> {
    let status: Value = serde_json::from_str(&cluster.run_command(&["status", "--json"])).unwrap();
    let list_items = |name: &str| status[name].as_array().unwrap().iter();
    let slot = u64::from(hash_slot(key.as_bytes()));
    let range =
        list_items("ranges").find(|range| range["last_slot"].as_u64() >= Some(slot)).unwrap();
    let find_index = |id: &Value| {
        let address =
            &list_items("storage_nodes").find(|node| node["id"] == *id).unwrap()["address"];
        cluster.nodes().iter().position(|node| *address == node.address).unwrap()
    };
    range["replicas"].as_array().unwrap().iter().map(find_index).collect()
}

#[test]
fn slot_without_quorum_does_not_block_other_replica_sets() {
    let cluster = Cluster::builder().compute_nodes(1).storage_nodes(6).start();
    let paused_nodes = &find_replicas(&cluster, "stalled")[..2];
    let healthy_key = (0..)
        .map(|index| format!("healthy:{index}"))
        .find(|key| !find_replicas(&cluster, key).iter().any(|node| paused_nodes.contains(node)))
        .unwrap();
    let mut client = cluster.connect();
    // The command is short, so that it executes within the lease, and its record is long.
    client.call_until_success([&b"SET"[..], b"{stalled}:source", &vec![1; 70 << 20]]);
    wait_until("a write with an unknown outcome", DEFAULT_TIMEOUT, || {
        paused_nodes.iter().for_each(|&node| cluster.resume(node));
        client.call_until_success(["DEL", "stalled"]);
        let mut connection = client.connect_to_owner("stalled").unwrap();
        paused_nodes.iter().for_each(|&node| cluster.pause(node));
        let reply = connection.call(["COPY", "{stalled}:source", "stalled"]);
        reply.as_error().unwrap().starts_with("UNKNOWNOUTCOME")
    });

    let mut connection = client.connect_to_owner(&healthy_key).unwrap();
    connection.set_timeout(MAX_OUTAGE);
    assert!(connection.call(["SET", &healthy_key, "value"]).is_ok());
    paused_nodes.iter().for_each(|&node| cluster.resume(node));
    assert_eq!(client.call_until_success(["STRLEN", "stalled"]).as_integer(), Some(70 << 20));
}

#[test]
fn overload_slows_clients_down_without_errors() {
    const CLIENT_COUNT: usize = 4;
    const VALUE_LENGTH: usize = 8 << 10;
    let cluster = start_slow_cluster();
    let write_count =
        2 * COMMIT_TIMEOUT.as_secs() as usize * BYTES_PER_SECOND / VALUE_LENGTH / CLIENT_COUNT;
    let run_client = |client_index| {
        let mut connection = cluster.connect().connect_to_owner("key").unwrap();
        for index in 0..write_count {
            let key = format!("{client_index}:{index}");
            connection.send([b"SET", key.as_bytes(), &[7; VALUE_LENGTH]]).unwrap();
        }
        (0..write_count).for_each(|_| assert_eq!(connection.receive().unwrap().as_error(), None));
    };
    thread::scope(|scope| {
        (0..CLIENT_COUNT).for_each(|index| drop(scope.spawn(move || run_client(index))));
    });
}

#[test]
fn large_record_commits_however_long_it_takes_while_other_slots_are_served() {
    let mut cluster = start_slow_cluster();
    let value = Vec::from_iter((0..5 * BYTES_PER_SECOND).map(|index| (index % 251) as u8));
    let mut large_writer = cluster.connect().connect_to_owner("large").unwrap();
    let mut small_writer = cluster.connect().connect_to_owner("small").unwrap();
    thread::scope(|scope| {
        let large_write = scope.spawn(|| large_writer.call([&b"SET"[..], b"large", &value]));
        while !large_write.is_finished() {
            let start = Instant::now();
            assert_eq!(small_writer.call(["INCR", "small"]).as_error(), None);
            assert!(start.elapsed() < COMMIT_TIMEOUT);
        }
        assert_eq!(large_write.join().unwrap().as_error(), None);
    });

    let nodes = [cluster.find_nodes(Role::Storage), cluster.find_nodes(Role::Compute)].concat();
    cluster.kill_nodes(&nodes);
    for index in nodes {
        let address = cluster.node(index).address.clone();
        cluster.node_mut(index).set_flag("--advertise", address);
        cluster.restart(index);
    }
    assert!(cluster.connect().call_until_success(["GET", "large"]).as_bytes() == Some(&value));
}

fn start_slow_cluster_with_two_owners() -> Cluster {
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    slow_down_links(&mut cluster);
    wait_until("a healthy and stable cluster", DEFAULT_TIMEOUT, || {
        let status: Value =
            serde_json::from_str(&cluster.run_command(&["status", "--json"])).unwrap();
        status["condition"] == "healthy" && status["is_stable"] == true
    });
    cluster
}

#[test]
fn drain_waits_for_a_large_record_and_moves_the_other_slots_meanwhile() {
    let cluster = start_slow_cluster_with_two_owners();
    let neighbor_key = (0..)
        .map(|index| index.to_string())
        .find(|key| hash_slot(key.as_bytes()) == hash_slot(b"large") + 1)
        .unwrap();
    let (mut writer, owner) =
        (cluster.connect().connect_to_owner("large").unwrap(), cluster.find_owner("large"));
    let (mut client, mut neighbor) =
        (cluster.connect(), cluster.connect().connect_to_owner("large").unwrap());
    let length = 4 * BYTES_PER_SECOND as i64;
    let script = "return redis.call('APPEND', KEYS[1], string.rep('x', ARGV[1]))";
    writer.send(["EVAL", script, "1", "large", &length.to_string()]).unwrap();
    wait_until("the execution of the script", DEFAULT_TIMEOUT, || {
        neighbor.call(["INFO", "commandstats"]).as_str().unwrap().contains("cmdstat_eval")
    });
    cluster.run_command(&["drain", &cluster.node(owner).address, "--no-wait"]);
    thread::scope(|scope| {
        let large_write = scope.spawn(|| writer.receive().unwrap());
        wait_until("the neighboring slot has moved", DEFAULT_TIMEOUT, || {
            let reply = neighbor.call(["GET", &neighbor_key]);
            reply
                .as_error()
                .inspect(|error| assert!(error.starts_with("MOVED"), "{error}"))
                .is_some()
        });
        assert!(!large_write.is_finished());
        assert_eq!(client.call(["INCR", "{large}:counter"]).as_integer(), Some(1));
        assert_eq!(large_write.join().unwrap().as_integer(), Some(length));
    });
}

#[test]
fn drain_does_not_delay_idle_slots_while_many_others_commit() {
    let delay = measure_idle_slot_during_drain(1);
    assert!(delay < MAX_IDLE_SLOT_DELAY, "GET took {delay:?}");
}

#[test]
fn drain_does_not_delay_idle_slots_while_large_writes_continue() {
    tercet_testkit::KnownLimits { target: MAX_IDLE_SLOT_DELAY, hard_limit: 3 * MAX_OUTAGE }
        .check_value("the duration of GET", measure_idle_slot_during_drain(2));
}

/// Each of many connections writes `round_count` keys in turn. A round takes 5 s to commit.
/// Returns the longest duration of a read.
fn measure_idle_slot_during_drain(round_count: usize) -> Duration {
    const WRITE_COUNT: usize = 120;
    let cluster = start_slow_cluster_with_two_owners();
    let mut client = cluster.connect();
    let address = client.find_owner_address("idle").unwrap();
    let mut reader = client.connect_to_owner("idle").unwrap();
    let keys = (0..).map(|index| index.to_string());
    let mut keys = keys.filter(|key| client.find_owner_address(key).unwrap() == address);
    let writers = Vec::from_iter((0..WRITE_COUNT).map(|_| {
        let mut writer = tercet_testkit::Connection::open(&address).unwrap();
        writer.set_timeout(DEFAULT_TIMEOUT);
        let keys = Vec::from_iter(keys.by_ref().take(round_count));
        let value = "x".repeat(5 * BYTES_PER_SECOND / WRITE_COUNT);
        writer.send(["APPEND", &keys[0], &value]).unwrap();
        thread::spawn(move || {
            let reply = writer.receive().unwrap();
            keys[1..].iter().for_each(|key| _ = writer.try_call(["SET", key, &value]));
            reply
        })
    }));
    wait_until("the execution of the first round", DEFAULT_TIMEOUT, || {
        let expected = format!("cmdstat_append:calls={WRITE_COUNT},");
        reader.call(["INFO", "commandstats"]).as_str().unwrap().contains(&expected)
    });
    cluster.run_command(&["drain", &address, "--no-wait"]);
    let mut max_delay = Duration::ZERO;
    wait_until("the idle slot has moved", DEFAULT_TIMEOUT, || {
        let start_time = Instant::now();
        let reply = reader.call(["GET", "idle"]);
        max_delay = max_delay.max(start_time.elapsed());
        reply.as_error().is_some_and(|error| error.starts_with("MOVED"))
    });
    for reply in writers.into_iter().map(|writer| writer.join().unwrap()) {
        assert_eq!(reply.as_error(), None);
    }
    max_delay
}

#[test]
fn many_large_records_do_not_delay_the_other_slots_of_their_replica_set() {
    let cluster = start_slow_cluster();
    let script = "redis.call('SET', KEYS[1], string.rep('x', 2^23))";
    let start_large_write = |index: usize| {
        let mut connection = cluster.connect().connect_to_owner("key").unwrap();
        connection.send(["EVAL", script, "1", &index.to_string()]).unwrap();
        connection
    };
    let _large_writers = Vec::from_iter((0..12).map(start_large_write));
    let mut small_writer = cluster.connect().connect_to_owner("small").unwrap();
    wait_until("the execution of the scripts", DEFAULT_TIMEOUT, || {
        let statistics = small_writer.call(["INFO", "commandstats"]);
        statistics.as_str().unwrap().contains("cmdstat_eval:calls=12,")
    });
    for _ in 0..5 {
        let start = Instant::now();
        assert_eq!(small_writer.call(["INCR", "small"]).as_error(), None);
        assert!(start.elapsed() < COMMIT_TIMEOUT);
    }
}

/// The gap takes longer than the commit timeout to copy.
#[test]
fn writes_continue_when_a_replica_dies_while_another_copies_a_large_gap() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let [failed_node, complete_node, lagging_node] =
        cluster.find_nodes(Role::Storage).try_into().unwrap();
    let mut client = cluster.connect();
    cluster.kill(lagging_node);
    let value = vec![7; 10 * BYTES_PER_SECOND];
    client.call_until_success([&b"SET"[..], b"{slot}:large", &value]);
    slow_down_links(&mut cluster);
    wait_until("the gap", DEFAULT_TIMEOUT, || {
        cluster.run_command(&["status"]).contains("catching up")
    });

    cluster.kill(failed_node);
    let mut connection = client.connect_to_owner("{slot}").unwrap();
    wait_until("a lease", DEFAULT_TIMEOUT, || {
        connection.call(["GET", "{slot}:counter"]).as_error().is_none()
    });
    assert_eq!(connection.call(["INCR", "{slot}:counter"]).as_integer(), Some(1));
    assert!(cluster.run_command(&["status"]).contains("catching up"));

    wait_until("the copy", DEFAULT_TIMEOUT, || {
        !cluster.run_command(&["status"]).contains("catching up")
    });
    let compute_node = cluster.find_nodes(Role::Compute)[0];
    cluster.kill_nodes(&[complete_node, compute_node]);
    [failed_node, compute_node].into_iter().for_each(|node| cluster.restart(node));
    assert_eq!(client.call_until_success(["GET", "{slot}:counter"]).as_str(), Some("1"));
}

/// One response takes longer than a peer may be silent.
#[test]
fn emptied_node_is_rebuilt_from_a_slow_peer() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    cluster.connect().call_until_success([&b"SET"[..], b"large", &vec![7; 7 * BYTES_PER_SECOND]]);
    slow_down_links(&mut cluster);

    let node = cluster.find_nodes(Role::Storage)[0];
    cluster.kill(node);
    std::fs::remove_dir_all(cluster.node(node).data_dir.as_ref().unwrap()).unwrap();
    cluster.restart(node);
    wait_until("the rebuild", DEFAULT_TIMEOUT, || {
        let status: Value =
            serde_json::from_str(&cluster.run_command(&["status", "--json"])).unwrap();
        let is_new = |node: &Value| node["id"].as_u64() > Some(4) && node["slot_count"] == 16_384;
        status["storage_nodes"].as_array().unwrap().iter().any(is_new)
            && status["condition"] == "healthy"
    });
}
