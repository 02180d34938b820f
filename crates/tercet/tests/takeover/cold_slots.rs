//! Successors, warm returns, and commands that meet a key that is still loading.

use std::time::Duration;

use tercet_resp::Value;
use tercet_testkit::{Cluster, ClusterClient, Connection, NodeIndex, Role, wait_until};

use super::{
    KEY_COUNT, TIMEOUT, make_key, make_value, send_commands, take_over_slowly, write_strings,
};

const BOARD: &str = "{slot}:board";

pub(super) fn read_metric(cluster: &Cluster, index: NodeIndex, name: &str) -> u64 {
    let text = cluster.node(index).fetch_path("/metrics");
    let prefix = format!("tercet_compute_{name} ");
    text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok()).unwrap()
}

fn write_board(client: &mut ClusterClient, member_count: usize) {
    let build_command = |first: usize| {
        let pairs =
            (first..first + 500).flat_map(|index| [index.to_string(), format!("player{index}")]);
        ["ZADD", BOARD].map(String::from).into_iter().chain(pairs).collect()
    };
    send_commands(client, (0..member_count).step_by(500).map(build_command));
}

#[test]
fn successor_answers_ranks_at_once_and_has_every_write() {
    const MEMBER_COUNT: usize = 60_000;
    let cluster = Cluster::builder().env("TERCET_MAX_TOTAL_LOAD_RATE", "1MB").start();
    let mut client = cluster.connect();
    write_board(&mut client, MEMBER_COUNT);
    let mut write_count = 0;
    let mut increment_score = |client: &mut ClusterClient| {
        client.call_until_success(["ZINCRBY", BOARD, "1000000", &format!("player{write_count}")]);
        write_count += 1;
    };
    wait_until("the successor to hold the board", TIMEOUT, || {
        increment_score(&mut client);
        cluster.find_nodes(Role::Compute).into_iter().any(|index| {
            read_metric(&cluster, index, "followed_bytes") > 1_000_000
                && read_metric(&cluster, index, "cold_large_keys") == 0
        })
    });
    (0..100).for_each(|_| increment_score(&mut client));
    cluster.kill(cluster.find_owner(BOARD));
    assert_eq!(client.call_until_success(["GET", "{slot}:absent"]), Value::Null);
    // Loading the board would take over two seconds, and a rank would get TRYAGAIN meanwhile.
    let count = client.call(["ZCOUNT", BOARD, "1000000", "+inf"]);
    assert_eq!(count, Value::Integer(write_count));
    assert_eq!(client.call(["ZREVRANK", BOARD, "player0"]), Value::Integer(write_count - 1));
    assert_eq!(client.call(["ZCARD", BOARD]), Value::Integer(MEMBER_COUNT as i64));
}

#[test]
fn paused_owner_gets_its_slots_back_without_reloading_them() {
    let cluster = Cluster::start();
    let mut client = cluster.connect();
    write_strings(&mut client);
    client.call(["RPUSH", "{slot}:list", "before"]);
    let owner = cluster.find_owner("slot");
    let old_loaded_bytes = read_metric(&cluster, owner, "loaded_bytes_total");
    cluster.pause(owner);
    let mut addresses = cluster.get_addresses(Role::Compute);
    addresses.retain(|address| *address != cluster.node(owner).address);
    let mut client = ClusterClient::new(addresses).with_timeout(Duration::from_millis(500));
    wait_until("the takeover", TIMEOUT, || {
        client.refresh_slot_map().is_ok()
            && client
                .find_owner_address("slot")
                .is_ok_and(|next| next != cluster.node(owner).address)
    });
    let mut client = client.with_timeout(TIMEOUT);
    assert_eq!(client.call_until_success(["DEL", &make_key(0)]), Value::Integer(1));
    assert_eq!(client.call_until_success(["APPEND", &make_key(1), "!"]), Value::Integer(1001));
    assert_eq!(client.call_until_success(["RPUSH", "{slot}:list", "after"]), Value::Integer(2));

    cluster.resume(owner);
    let mut connection = Connection::open(&cluster.node(owner).address).unwrap();
    wait_until("the return", TIMEOUT, || {
        connection = Connection::open(&cluster.node(owner).address).unwrap();
        connection.try_call(["LLEN", "{slot}:list"]).is_ok_and(|reply| reply == Value::Integer(2))
    });
    assert_eq!(connection.call(["GET", &make_key(0)]), Value::Null);
    assert_eq!(connection.call(["STRLEN", &make_key(1)]), Value::Integer(1001));
    for index in (2..KEY_COUNT).step_by(50) {
        assert_eq!(connection.call(["GET", &make_key(index)]).as_str(), Some(&*make_value(index)));
    }
    assert_eq!(read_metric(&cluster, owner, "loaded_bytes_total"), old_loaded_bytes);
    assert_eq!(read_metric(&cluster, owner, "fetch_duration_seconds_count"), 0);
}

#[test]
fn script_that_needs_a_loading_board_does_not_hold_its_slot() {
    let (_cluster, mut connection) = take_over_slowly(|client| write_board(client, 400_000));
    let script = "redis.call('ZINCRBY', KEYS[1], 7, 'player1')
        return redis.call('ZREVRANK', KEYS[1], 'player1')";
    for _ in 0..3 {
        let reply = connection.call(["EVAL", script, "1", BOARD]);
        assert!(reply.as_error().is_some_and(|error| error.starts_with("TRYAGAIN")), "{reply:?}");
        assert_eq!(connection.call(["ZSCORE", BOARD, "player1"]).as_str(), Some("1"));
        assert_eq!(connection.call(["GET", &make_key(1)]).as_str(), Some(&*make_value(1)));
    }
}

#[test]
fn pipeline_on_cold_keys_keeps_its_order() {
    let (_cluster, mut connection) = take_over_slowly(|_| {});
    let keys = Vec::from_iter((0..KEY_COUNT).step_by(10).map(make_key));
    let commands =
        keys.iter().flat_map(|key| [vec!["APPEND", key, "!"], vec!["DEL", key], vec!["GET", key]]);
    let pipeline: String = commands.map(|command| command.join(" ") + "\r\n").collect();
    connection.send_raw(pipeline.as_bytes()).unwrap();
    for key in &keys {
        let replies = [(); 3].map(|()| connection.receive().unwrap());
        assert_eq!(replies, [Value::Integer(1001), Value::Integer(1), Value::Null], "{key}");
    }
}

#[test]
fn overwriting_a_cold_key_is_not_reported_as_new() {
    let (cluster, mut connection) = take_over_slowly(|client| {
        assert!(client.call(["CONFIG", "SET", "notify-keyspace-events", "En"]).is_ok());
    });
    let mut subscriber = cluster.connect().connect_to_owner("slot").unwrap();
    subscriber.call(["SUBSCRIBE", "__keyevent@0__:new"]);
    for key in (0..20).map(make_key).chain(["{slot}:created".to_owned()]) {
        assert!(connection.call(["SET", &key, "value"]).is_ok());
    }
    let message = subscriber.receive().unwrap();
    assert_eq!(message.as_array().unwrap()[2].as_str(), Some("{slot}:created"));
}

#[test]
fn large_key_beyond_the_budget_of_its_successor_counts_as_cold() {
    let cluster = Cluster::builder().env("TERCET_MAX_MEMORY", "64MB").start();
    write_board(&mut cluster.connect(), 250_000);
    wait_until("a successor reports the key", TIMEOUT, || {
        cluster.find_nodes(Role::Compute).into_iter().any(|index| {
            read_metric(&cluster, index, "cold_large_keys") == 1
                && read_metric(&cluster, index, "excess_large_keys") == 1
        })
    });
}
