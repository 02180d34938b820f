//! Commands, scripts and expiry on large keys that are not in memory.

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

use crate::support::{Client, configure_single_node, start_single_node};

/// So slow that a command which needs a whole large key gets TRYAGAIN.
const SLOW_LOAD_RATE: &str = "1MB";

/// Calls the Lua `statement` for each `n` up to `count`. `value` is 1,000 bytes, and unique to `n`.
pub fn fill_key(client: &mut Client, key: &str, count: usize, statement: &str) {
    for first in (1..=count).step_by(2000) {
        let script = format!(
            "local key = KEYS[1] for n = {first}, {} do \
             local value = string.format('%010d', n):rep(100) redis.call({statement}) end",
            count.min(first + 1999)
        );
        assert_eq!(client.0.call(["EVAL", &script, "1", key]).as_error(), None);
    }
}

/// Empties the memory of the only compute node.
pub fn restart_node(cluster: &mut Cluster, flag: &str, value: &str) -> Client {
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(index).set_flag(flag, value);
    cluster.restart(index);
    cluster.connect().call_until_success(["GET", "{t}absent"]);
    Client::connect_to_first(cluster)
}

/// The sum over the compute nodes.
pub fn read_metric(cluster: &Cluster, name: &str) -> u64 {
    let prefix = format!("tercet_compute_{name} ");
    let read_value = |index| {
        let text = cluster.node(index).fetch_path("/metrics");
        text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse::<u64>().ok()).unwrap()
    };
    cluster.find_nodes(Role::Compute).into_iter().map(read_value).sum()
}

fn evict_all_keys(client: &mut Client) {
    client.assert_replies("CONFIG SET maxmemory 1", "+OK");
    wait_until("the values are evicted", DEFAULT_TIMEOUT, || {
        client.read_info_counter("used_memory_dataset") < 20_000
    });
    client.assert_replies("CONFIG SET maxmemory 0", "+OK");
}

fn subscribe_to_expiry(cluster: &Cluster) -> Client {
    let mut subscriber = Client::connect_to_first(cluster);
    subscriber.assert_replies(
        "CONFIG SET notify-keyspace-events Ex\nSUBSCRIBE __keyevent@0__:expired",
        "+OK | ['subscribe'...",
    );
    subscriber
}

/// Returns the reply to `command` once it is not TRYAGAIN.
fn call_until_loaded(client: &mut Client, command: &str) -> String {
    let mut reply = String::new();
    wait_until(command, DEFAULT_TIMEOUT, || {
        reply = format!("{:?}", client.call(command));
        !reply.starts_with("-TRYAGAIN")
    });
    reply
}

/// Returns a node that has not loaded `{t}h`, whose fields have all expired.
fn start_with_expired_hash() -> (Cluster, Client) {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    fill_key(&mut client, "{t}h", 4000, "'HSET', key, n, value");
    let expire = "for n = 1, 4000 do redis.call(\"HPEXPIRE\", KEYS[1], 1000, \"FIELDS\", 1, n) end";
    client.assert_replies(&format!("EXPIRE {{t}}h 1000\nEVAL '{expire}' 1 {{t}}h"), "1 | null");
    cluster.kill(cluster.find_nodes(Role::Compute)[0]);
    std::thread::sleep(Duration::from_secs(1));
    let client = restart_node(&mut cluster, "--max-total-load-rate", SLOW_LOAD_RATE);
    (cluster, client)
}

#[test]
fn cold_hash_without_live_fields_is_absent() {
    let (_cluster, mut client) = start_with_expired_hash();
    assert_eq!(call_until_loaded(&mut client, "EXISTS {t}h"), "0");
    client.assert_replies("HSET {t}h field value\nTTL {t}h", "1 | -1");
}

#[test]
fn loading_hash_without_live_fields_is_not_listed() {
    for (command, expected) in [("DBSIZE", "0"), ("KEYS *", "[]")] {
        let (_cluster, mut client) = start_with_expired_hash();
        // This leaves a partial hash without a field.
        client.call("HGET {t}h absent");
        client.assert_replies(command, expected);
    }
}

#[test]
fn watched_hash_is_loaded_so_that_its_fields_expire() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    fill_key(&mut client, "h", 2000, "'HSETEX', key, 'EX', 5, 'FIELDS', 1, n, value");
    evict_all_keys(&mut client);
    client.assert_replies("WATCH h", "+OK");
    wait_until("the hash expires", DEFAULT_TIMEOUT, || {
        !client.call_for_text("INFO keyspace").contains("db0")
    });
}

#[test]
fn evicted_hash_with_a_field_deadline_expires_without_an_access() {
    let cluster = start_single_node();
    let (mut client, mut subscriber) =
        (Client::connect_to_first(&cluster), subscribe_to_expiry(&cluster));
    fill_key(&mut client, "h", 2000, "'HSET', key, n, value");
    client.assert_replies("HEXPIRE h 1000 FIELDS 1 1\nEXPIRE h 4", "[1] | 1");
    evict_all_keys(&mut client);
    subscriber.assert_received("['message', '__keyevent@0__:expired', 'h']");
}

#[test]
fn expiry_reads_the_names_of_evicted_keys_after_other_work() {
    let cluster = configure_single_node().env("TERCET_MEMTABLE_SIZE", "1MiB").start();
    let mut client = Client::connect_to_first(&cluster);
    fill_key(&mut client, "{t}", 6000, "'SET', key .. n, value, 'EX', 5");
    client.assert_replies("CONFIG SET maxmemory 1MB", "+OK");
    wait_until("the keys expire", DEFAULT_TIMEOUT, || {
        client.read_info_counter("expired_keys") == 6000
    });
    let fetch_metrics = |index| cluster.node(index).fetch_path("/metrics");
    let metrics =
        String::from_iter(cluster.find_nodes(Role::Storage).into_iter().map(fetch_metrics));
    assert!(!metrics.contains("Scan(Demand)") && metrics.contains("Scan(Maintenance)"));
}

#[test]
fn overwritten_evicted_key_has_its_expired_event() {
    let cluster = start_single_node();
    let (mut client, mut subscriber) =
        (Client::connect_to_first(&cluster), subscribe_to_expiry(&cluster));
    client.assert_replies("SETRANGE large 99999 x\nSET k old PX 3000", "100000 | +OK");
    let deadline = Instant::now() + Duration::from_millis(3050);
    evict_all_keys(&mut client);
    client.assert_replies("CONFIG SET maxmemory 1", "+OK");
    wait_until("k is evicted", DEFAULT_TIMEOUT, || {
        client.read_info_counter("used_memory_dataset") < 1000 || Instant::now() > deadline
    });
    std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
    client.assert_replies("CONFIG SET maxmemory 0\nSET k new", "+OK | +OK");
    subscriber.assert_received("['message', '__keyevent@0__:expired', 'k']");
}

#[test]
fn undone_script_does_not_cancel_the_load_that_it_needs() {
    let mut cluster = start_single_node();
    fill_key(&mut Client::connect_to_first(&cluster), "{t}z", 8000, "'ZADD', key, n, value");
    let mut client = restart_node(&mut cluster, "--max-total-load-rate", "2MB");
    let script = "for n = 1, 600 do redis.call(\"ZINCRBY\", KEYS[1], 1, \"new\") end \
        return redis.call(\"ZCARD\", KEYS[1])";
    assert_eq!(call_until_loaded(&mut client, &format!("EVAL '{script}' 1 {{t}}z")), "8001");
    client.assert_replies("ZSCORE {t}z new", "'600'");
}

#[test]
fn undone_script_does_not_lose_the_streams_that_it_has_loaded() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    for index in 1..=16 {
        fill_key(&mut client, &format!("{{t}}{index}"), 1200, "'XADD', key, '*', 'f', value");
    }
    evict_all_keys(&mut client);
    let script =
        "for n = 1, 16 do redis.call(\"XADD\", KEYS[1] .. n, \"*\", \"f\", n) end return 1";
    assert_eq!(call_until_loaded(&mut client, &format!("EVAL '{script}' 1 {{t}}")), "1");
    client.assert_replies("XLEN {t}1\nXLEN {t}16", "1201 | 1201");
}

#[test]
fn values_without_members_are_inspected_and_replaced_without_a_load() {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    for key in ["{t}deleted", "{t}renamed", "{t}stored", "{t}kept"] {
        fill_key(&mut client, key, 2000, "'RPUSH', key, value");
    }
    fill_key(&mut client, "{t}stream", 2000, "'XADD', key, '*', 'f', value");
    client.assert_replies("SETRANGE {t}string 1999999 x\nEXPIRE {t}string 1000", "2000000 | 1");
    let mut client = restart_node(&mut cluster, "--max-total-load-rate", SLOW_LOAD_RATE);
    for (command, expected) in [
        ("TTL {t}deleted", "-1"),
        ("DEL {t}deleted", "1"),
        ("TYPE {t}stream", "+stream"),
        ("UNLINK {t}stream {t}deleted", "1"),
        ("SET {t}string new XX KEEPTTL", "+OK"),
        ("PERSIST {t}string", "1"),
        ("RENAME {t}string {t}renamed", "+OK"),
        ("GET {t}renamed", "'new'"),
        ("SUNIONSTORE {t}stored {t}absent", "0"),
        ("EXPIRE {t}kept 1000", "1"),
        ("EXISTS {t}deleted {t}stream {t}stored {t}kept", "1"),
        ("HGET {t}kept f", "-WRONGTYPE..."),
    ] {
        client.assert_replies(command, expected);
    }
}

#[test]
fn deadline_that_is_set_before_a_list_loads_is_kept() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    fill_key(&mut client, "list", 2000, "'RPUSH', key, value");
    evict_all_keys(&mut client);
    client.assert_replies("EXPIREAT list 9000000000", "1");
    assert!(client.read_info_counter("used_memory_dataset") < 20_000, "the list was loaded");
    assert_eq!(call_until_loaded(&mut client, "LLEN list"), "2000");
    client.assert_replies("EXPIRETIME list", "9000000000");
}

#[test]
fn commands_on_single_members_work_while_their_key_loads() {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    fill_key(&mut client, "{t}h", 4000, "'HSET', key, n, value");
    fill_key(&mut client, "{t}s", 4000, "'SADD', key, n, value");
    fill_key(&mut client, "{t}z", 4000, "'ZADD', key, n, value");
    client.0.call([&b"HSET"[..], b"{t}h", b"long", &[b'x'; 2_000_000]]);
    let mut client = restart_node(&mut cluster, "--max-total-load-rate", SLOW_LOAD_RATE);
    for (command, expected) in [
        ("HEXPIREAT {t}h 9000000000 NX FIELDS 2 1 0", "[1, -2]"),
        ("HEXPIRETIME {t}h FIELDS 2 1 2", "[9000000000, -1]"),
        ("HPERSIST {t}h FIELDS 1 1", "[1]"),
        ("HSETEX {t}h FXX EX 1000 FIELDS 2 3 a 4 b", "1"),
        ("HGETEX {t}h PERSIST FIELDS 1 3", "['a']"),
        ("HGETDEL {t}h FIELDS 2 3 4", "['a', 'b']"),
        ("HPEXPIREAT {t}h 1 FIELDS 2 1 2", "[2, 2]"),
        ("HSTRLEN {t}h long", "2000000"),
        ("SMOVE {t}s {t}other 1", "1"),
        ("SMOVE {t}other {t}s 1", "1"),
        ("SMOVE {t}s {t}other 2", "1"),
        ("GEOADD {t}z NX 10 20 city", "1"),
    ] {
        client.assert_replies(command, expected);
    }
    let mut client = restart_node(&mut cluster, "--max-total-load-rate", "1GB");
    for (command, expected) in
        [("HLEN {t}h", "3997"), ("SCARD {t}s", "7999"), ("ZCARD {t}z", "4001")]
    {
        assert_eq!(call_until_loaded(&mut client, command), expected, "{command}");
    }
}

#[test]
fn hash_of_long_fields_is_served_while_it_loads() {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    for field in [b"a", b"b", b"c", b"d"] {
        client.0.call([&b"HSET"[..], b"h", field, &[b'x'; 2_000_000]]);
    }
    let mut client = restart_node(&mut cluster, "--max-total-load-rate", SLOW_LOAD_RATE);
    client.assert_replies("HGET h absent\nHSTRLEN h a\nHDEL h b", "null | 2000000 | 1");
}

#[test]
fn empty_slots_do_not_wait_for_the_load_of_a_large_key() {
    let mut cluster = start_single_node();
    fill_key(&mut Client::connect_to_first(&cluster), "z", 30_000, "'ZADD', key, n, value");
    let mut client = restart_node(&mut cluster, "--max-total-load-rate", SLOW_LOAD_RATE);
    wait_until("the empty slots are loaded", DEFAULT_TIMEOUT, || {
        read_metric(&cluster, "loading_slots") == 1
    });
    client.assert_replies("ZCARD z", "-TRYAGAIN...");
}

#[test]
fn command_does_not_wait_for_a_key_that_is_queued_behind_others() {
    const KEY_COUNT: usize = 50;
    let cluster = configure_single_node().env("TERCET_MAX_TOTAL_LOAD_RATE", "10MB").start();
    let mut client = Client::connect_to_first(&cluster);
    for index in 0..KEY_COUNT {
        client.assert_replies(&format!("SETRANGE {{t}}{index} 1199999 x"), "1200000");
    }
    evict_all_keys(&mut client);
    let mut clients = Vec::from_iter((0..KEY_COUNT).map(|_| Client::connect_to_first(&cluster)));
    let start = Instant::now();
    for (index, client) in clients.iter_mut().enumerate() {
        client.send(&format!("STRLEN {{t}}{index}"));
    }
    clients.iter_mut().for_each(|client| _ = client.receive());
    assert!(start.elapsed() < Duration::from_secs(2), "waited for {:?}", start.elapsed());
}
