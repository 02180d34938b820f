//! A node evicts keys and drops followed tables before it refuses or delays a write.

use std::collections::HashSet;
use std::process::Stdio;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

use crate::large_keys::fill_key;
use crate::support::{Client, configure_single_node};

#[test]
fn hashes_whose_fields_keep_expiring_are_evicted() {
    let cluster = configure_single_node().env("TERCET_MAX_MEMORY", "10MB").start();
    let mut client = Client::connect_to_first(&cluster);
    client.0.set_timeout(DEFAULT_TIMEOUT);
    // Each hash has 500 kB, and a field that expires in every half second of the next minute.
    let script = "for n = 1, 120 do redis.call('HSETEX', KEYS[1], 'PX', n * 500, 'FIELDS', 1, n, 1) end \
        return redis.call('HSET', KEYS[1], 'data', ('x'):rep(500000))";
    for index in 0..80 {
        let reply = client.0.call(["EVAL", script, "1", &format!("hash{index}")]);
        assert_eq!(reply.as_integer(), Some(1), "hash{index}: {reply:?}");
    }
    for index in 0..80 {
        client.wait_for_reply(&format!("HSTRLEN hash{index} data"), "500000");
    }

    // The fields of an evicted hash expire without an access.
    let subscribe = "CONFIG SET notify-keyspace-events Eh\nSUBSCRIBE __keyevent@0__:hexpired";
    client.assert_replies(subscribe, "+OK | ['subscribe'...");
    let mut keys = HashSet::new();
    wait_until("a field of each hash expires", DEFAULT_TIMEOUT, || {
        keys.extend((0..20).map(|_| format!("{:?}", client.receive())));
        keys.len() == 80
    });
}

#[test]
fn target_of_a_stalled_move_drops_the_followed_table() {
    const LIMIT_BYTES: u64 = 30_000_000;
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    let [source, target] = cluster.find_nodes(Role::Compute)[..] else { unreachable!() };
    cluster.node_mut(target).set_flag("--max-memory", LIMIT_BYTES);
    cluster.node_mut(target).set_flag("--max-load-rate", "1MB");
    let find_key = |owner| (0..100).map(|n| n.to_string()).find(|k| cluster.find_owner(k) == owner);
    let [source_key, target_key] = [source, target].map(|node| find_key(node).unwrap());
    cluster.kill(target);
    cluster.connect().call_until_success(["GET", &target_key]);
    cluster.restart(target);
    wait_until("the slots return", DEFAULT_TIMEOUT, || cluster.find_owner(&target_key) == target);
    let [mut source_client, mut target_client] =
        [source, target].map(|node| Client::connect(&cluster.node(node).address));
    let read_target_metric = |name: &str| {
        let (text, prefix) =
            (cluster.node(target).fetch_path("/metrics"), format!("tercet_compute_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse::<u64>().ok()).unwrap()
    };

    // A successor's budget is too small for this key, so only the move loads it.
    fill_key(&mut source_client, &source_key, 12_000, "'HSET', key, n, value");
    wait_until("the controller knows that the source has data", DEFAULT_TIMEOUT, || {
        let status: serde_json::Value =
            serde_json::from_str(&cluster.run_command(&["status", "--json"])).unwrap();
        let nodes = status["compute_nodes"].as_array().unwrap();
        nodes.iter().any(|node| node["used_memory_bytes"].as_u64() > Some(10_000_000))
    });
    let mut command = cluster.build_command(&["drain", &cluster.node(source).address]);
    let mut drain = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the preload starts", DEFAULT_TIMEOUT, || {
        read_target_metric("loaded_bytes_total") > 1_000_000
    });
    cluster.find_nodes(Role::Controller).into_iter().for_each(|node| cluster.pause(node));
    drain.kill().and_then(|()| drain.wait()).unwrap();

    for round in 0..30 {
        fill_key(
            &mut source_client,
            &source_key,
            2000,
            &format!("'HSET', key, n .. ':{round}', value"),
        );
        std::thread::sleep(std::time::Duration::from_millis(100));
        target_client.assert_replies(&format!("SET {target_key} {round}"), "+OK");
    }
    wait_until("the followed tables fit", DEFAULT_TIMEOUT, || {
        read_target_metric("followed_bytes") < LIMIT_BYTES
    });
}

/// A script keeps the evictor from most of the data, as if eviction took as long as it runs.
#[test]
fn writes_do_not_wait_for_eviction_after_maxmemory_is_lowered() {
    let cluster = configure_single_node().start();
    let [mut client, mut script_client] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    fill_key(&mut client, "{t}", 40_000, "'SET', key .. n, value");
    client.assert_replies("CONFIG SET busy-reply-threshold 10", "+OK");
    script_client.send("EVAL 'while true do end' 1 {t}");
    wait_until("the script runs", DEFAULT_TIMEOUT, || client.call("GET {t}1").as_error().is_some());
    client.assert_replies("CONFIG SET maxmemory 5mb\nSET k v\nSCRIPT KILL", "+OK | +OK | +OK");
    wait_until("the eviction", DEFAULT_TIMEOUT, || {
        client.read_info_counter("used_memory_dataset") <= 5 << 20
    });
}

#[test]
fn one_request_reply_or_script_gets_a_share_of_the_total_memory() {
    let cluster = configure_single_node().env("TERCET_TOTAL_MEMORY", "1GiB").start();
    let mut client = Client::connect_to_first(&cluster);
    client.0.set_timeout(DEFAULT_TIMEOUT);
    let max_memory = client.read_info_counter("maxmemory");
    assert!((400_000_000..500_000_000).contains(&max_memory), "maxmemory is {max_memory}");
    assert_eq!(client.read_info_counter("maxclients"), 768);

    let format_script = |megabytes| {
        format!(
            "EVAL 'local parts = {{}} redis.call(\"INCR\", KEYS[1]) for n = 1, {megabytes} do \
             parts[n] = n .. (\"x\"):rep(1e6) end return #parts' 1 count"
        )
    };
    client.assert_replies(&format_script(5), "5");
    client.assert_replies(&format_script(100), "-OOM the script needs more than...");
    client.wait_for_reply("GET count", "1");

    fill_key(&mut client, "list", 80_000, "'RPUSH', key, value");
    client.assert_replies("LRANGE list 0 -1", "-ERR the reply has...");
    client.0.send_raw(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$100000000\r\n").unwrap();
    client.assert_received("-ERR Protocol error...");
}
