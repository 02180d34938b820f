use std::process::Command;
use std::time::{Duration, SystemTime};

use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, Role, Value, wait_until};

pub fn call_all(client: &mut ClusterClient, commands: &[&str]) -> Vec<Value> {
    let call = |command: &&str| client.call_until_success(command.split(' ').collect::<Vec<_>>());
    commands.iter().map(call).collect()
}

/// Writes every type, in its small and its large encoding.
pub fn write_all_types(client: &mut ClusterClient) {
    for (size, element_count) in [("small", 3), ("large", 30_000)] {
        for (name, has_pairs) in [("RPUSH", false), ("SADD", false), ("ZADD", true), ("HSET", true)]
        {
            let key = format!("{size}:{name}");
            let mut command = vec![name.to_owned(), key.clone()];
            for index in 0..element_count {
                command.extend(has_pairs.then(|| (f64::from(index) / 3.0).to_string()));
                command.push(format!("element:{index}"));
            }
            client.call_until_success(command);
            client.call_until_success(["EXPIRE", &key, "9000"]);
        }
    }
    client.call_until_success([&b"SET"[..], b"binary\r\n\xff", &[0xfe; 100_000]]);
    client.call_until_success([
        "FUNCTION",
        "LOAD",
        "#!lua name=library\nredis.register_function('answer', function() return 42 end)",
    ]);
    call_all(
        client,
        &[
            "SET session data EX 9000",
            "ZADD large:ZADD inf top -inf bottom",
            "HEXPIRE small:HSET 9000 FIELDS 1 0",
            "HEXPIRE large:HSET 9000 FIELDS 1 0",
            "XADD stream 1-1 field value",
            "XGROUP CREATE stream group 0",
            "XREADGROUP GROUP group consumer STREAMS stream >",
        ],
    );
    for index in 0..300 {
        client.call_until_success(["SET", &format!("key:{index}"), &index.to_string()]);
    }
}

pub fn read_all_types(client: &mut ClusterClient) -> Vec<Value> {
    let mut replies = call_all(
        client,
        &[
            "GET session",
            "PEXPIRETIME session",
            "XRANGE stream - +",
            "XPENDING stream group",
            "FCALL answer 1 session",
        ],
    );
    replies.push(client.call_until_success([&b"GET"[..], b"binary\r\n\xff"]));
    replies
        .extend((0..300).map(|index| client.call_until_success(["GET", &format!("key:{index}")])));
    for size in ["small", "large"] {
        let templates = [
            "LRANGE @:RPUSH 0 -1",
            "SORT_RO @:SADD ALPHA",
            "ZRANGE @:ZADD 0 -1 WITHSCORES",
            "HLEN @:HSET",
            "HMGET @:HSET 0 1 9999",
            "HPEXPIRETIME @:HSET FIELDS 2 0 1",
            "PEXPIRETIME @:RPUSH",
            "PEXPIRETIME @:SADD",
            "PEXPIRETIME @:ZADD",
            "PEXPIRETIME @:HSET",
        ];
        for template in templates {
            replies.extend(call_all(client, &[&template.replace('@', size)]));
        }
    }
    replies
}

/// Writes until every storage node has removed the start of its WAL.
pub fn fill_log(cluster: &Cluster) {
    let mut client = cluster.connect();
    let storage_nodes = cluster.find_nodes(Role::Storage);
    wait_until("the removal of the WAL's start", DEFAULT_TIMEOUT, || {
        client.call_until_success([&b"SET"[..], b"filler", &vec![0; 1 << 20]]);
        storage_nodes.iter().all(|&node| {
            let names = std::fs::read_dir(cluster.node(node).data_dir.as_ref().unwrap()).unwrap();
            let numbers = names.filter_map(|entry| {
                entry.ok()?.file_name().to_str()?.strip_prefix("wal-")?.parse::<u64>().ok()
            });
            numbers.min() >= Some(2)
        })
    });
}

/// Returns a time that is later than all earlier writes and earlier than all later ones.
pub fn capture_time() -> String {
    std::thread::sleep(Duration::from_millis(5));
    let time = SystemTime::now();
    std::thread::sleep(Duration::from_millis(5));
    humantime::format_rfc3339_millis(time).to_string()
}

#[track_caller]
pub fn assert_fails_with(mut command: Command, expected_message: &str) {
    let output = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && stderr.contains(expected_message),
        "{}: {stderr}",
        output.status
    );
}

pub fn stop_third_replica(cluster: &Cluster) {
    let index = cluster.find_nodes(Role::Storage)[2];
    let is_ready = || cluster.node(index).fetch_path("/ready").contains(" 200 ");
    wait_until("/ready", DEFAULT_TIMEOUT, is_ready);
    cluster.kill(index);
}

/// Damages two zones and accepts the loss of the writes since [`stop_third_replica`].
pub fn recover_from_third_replica(cluster: &mut Cluster) {
    let [a, b, c] = cluster.find_nodes(Role::Storage)[..] else { panic!() };
    let compute_node = cluster.find_nodes(Role::Compute)[0];
    cluster.kill_nodes(&[a, b, compute_node]);
    for index in [a, b] {
        let path = cluster.node(index).data_dir.as_ref().unwrap().join("manifest");
        let mut contents = std::fs::read(&path).unwrap();
        contents[10] ^= 0xff;
        std::fs::write(path, contents).unwrap();
    }
    cluster.accept_data_loss(a);
    [c, b, a, compute_node].into_iter().for_each(|index| cluster.restart(index));
}
