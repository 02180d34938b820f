//! Slots that a new owner must read from storage.

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, Connection, KnownLimits, Role, expect_known_failure};

use crate::MAX_OUTAGE;
use crate::slow_link::slow_down_links;

/// A low load rate stands for a large data set.
fn start_cluster() -> Cluster {
    Cluster::builder().compute_nodes(1).threads(1).env("TERCET_MAX_TOTAL_LOAD_RATE", "1MB").start()
}

fn restart_owner(cluster: &mut Cluster) -> Connection {
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    let mut client = cluster.connect();
    client.call_until_success(["GET", "{t}absent"]);
    client.connect_to_owner("t").unwrap()
}

/// Panics for any other error.
fn is_refusal(error: Option<&str>) -> bool {
    error.inspect(|error| assert!(error.starts_with("TRYAGAIN"), "{error}")).is_some()
}

#[test]
fn large_key_without_a_successor_is_served_within_the_outage_limit() {
    let mut cluster = start_cluster();
    let fill = "for n = 1, 30000 do redis.call('ZADD', KEYS[1], n, ('x'):rep(1000) .. n) end";
    cluster.connect().call_until_success(["EVAL", fill, "1", "{t}board"]);
    let mut connection = restart_owner(&mut cluster);
    std::thread::sleep(MAX_OUTAGE);
    let is_refused = is_refusal(connection.call(["ZCARD", "{t}board"]).as_error());
    let symptom = format!("ZCARD got TRYAGAIN {MAX_OUTAGE:?} after the takeover");
    expect_known_failure(if is_refused { Err(symptom) } else { Ok(()) });
}

#[test]
fn cold_slot_on_slow_storage_is_served_within_the_outage_limit() {
    let mut cluster = start_cluster();
    let keys = Vec::from_iter((0..1000).map(|index| format!("{{t}}{index}")));
    let mut client = cluster.connect();
    keys.iter().for_each(|key| _ = client.call_until_success(["SETRANGE", key, "499999", "x"]));
    slow_down_links(&mut cluster);
    let mut connection = restart_owner(&mut cluster);
    let start_time = Instant::now();
    let last_refused_key = loop {
        let is_late = start_time.elapsed() > MAX_OUTAGE;
        keys.iter().for_each(|key| connection.send(["STRLEN", key]).unwrap());
        let refusals = keys.iter().filter(|_| is_refusal(connection.receive().unwrap().as_error()));
        let refused_keys = Vec::from_iter(refusals);
        if is_late || refused_keys.is_empty() {
            break refused_keys.last().copied();
        }
    };
    // Reading all keys would take minutes on these links.
    if let Some(key) = last_refused_key {
        assert_eq!(client.call_until_success(["STRLEN", key]).as_integer(), Some(500_000));
    }
    let symptom = format!("the last key was served after {:?}", start_time.elapsed());
    assert!(start_time.elapsed() <= 3 * MAX_OUTAGE, "{symptom}");
    expect_known_failure(if last_refused_key.is_some() { Err(symptom) } else { Ok(()) });
}

/// Without controllers, the paused node is never recorded as down.
#[test]
fn silent_replica_does_not_delay_the_confirmation_of_a_read() {
    let cluster = start_cluster();
    let mut client = cluster.connect();
    let keys = Vec::from_iter((0..10).map(|index| format!("{{t}}{index}")));
    keys.iter().for_each(|key| _ = client.call_until_success(["SET", key, "value"]));
    client.call_until_success(["CONFIG", "SET", "maxmemory", "1"]);
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    let mut max_delay = Duration::ZERO;
    for node in cluster.find_nodes(Role::Storage).into_iter().skip(1) {
        // The names are evicted meanwhile.
        std::thread::sleep(Duration::from_secs(2));
        cluster.pause(node);
        let start_time = Instant::now();
        let reply = client.call_until_success(["KEYS", "{t}*"]);
        assert_eq!(reply.as_array().map(<[_]>::len), Some(keys.len()));
        max_delay = max_delay.max(start_time.elapsed());
        cluster.resume(node);
    }
    KnownLimits { target: Duration::from_millis(50), hard_limit: MAX_OUTAGE }
        .check_value("the duration of KEYS", max_delay);
}

#[test]
fn keys_in_a_script_does_not_lock_a_cold_slot_beyond_the_outage_limit() {
    let mut cluster = start_cluster();
    let fill =
        "for n = 1, 1000 do redis.call('SET', '{t}' .. ARGV[1] .. ':' .. n, ('x'):rep(1000)) end";
    let mut client = cluster.connect();
    (0..100).for_each(|index| {
        _ = client.call_until_success(["EVAL", fill, "1", "t", &index.to_string()])
    });
    slow_down_links(&mut cluster);
    let mut connection = restart_owner(&mut cluster);
    let script = "redis.call('SET', '{t}listed', 1) return redis.call('KEYS', '{t}absent*')";
    connection.send(["EVAL", script, "1", "t"]).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    let (mut other, start) = (cluster.connect().connect_to_owner("t").unwrap(), Instant::now());
    assert!(other.call(["SET", "{t}other", "1"]).is_ok());
    assert!(start.elapsed() < MAX_OUTAGE, "SET waited for {:?}", start.elapsed());
    let is_refused = is_refusal(connection.receive().unwrap().as_error());
    let reply = cluster.connect().call_until_success(["EXISTS", "{t}listed"]);
    assert_eq!(reply.as_integer(), Some(i64::from(!is_refused)));
}

#[test]
fn keys_lists_a_changing_slot_whose_names_take_seconds_to_read() {
    let mut cluster = start_cluster();
    let fill =
        "for n = 1, 500 do redis.call('SET', '{t}' .. ARGV[1] .. ('x'):rep(1000) .. n, 1) end";
    let mut client = cluster.connect();
    client.call_until_success(["CONFIG", "SET", "maxmemory", "2mb"]);
    for index in 0..32 {
        client.call_until_success(["EVAL", fill, "1", "t", &index.to_string()]);
    }
    slow_down_links(&mut cluster);
    let mut connection = client.connect_to_owner("t").unwrap();
    connection.set_timeout(Duration::from_secs(60));
    let listing = std::thread::spawn(move || connection.call(["KEYS", "{t}*x1"]));
    while !listing.is_finished() {
        client.call_until_success(["INCR", "{t}count"]);
    }
    let reply = listing.join().unwrap();
    assert_eq!(reply.as_array().map(<[_]>::len), Some(32), "{reply:?}");
}

#[test]
fn large_key_is_loaded_from_another_replica_if_the_nearest_disk_is_slow() {
    let mut cluster =
        Cluster::builder().compute_nodes(1).env("TERCET_MEMTABLE_SIZE", "4MiB").start();
    let nearest = cluster.find_nodes(Role::Storage)[0];
    let library = std::env::current_exe().unwrap().with_file_name("libtercet_clock_shift.so");
    let prefix = ["env", &format!("LD_PRELOAD={}", library.display()), "DIRECT_READ_DELAY_MS=200"];
    cluster.node_mut(nearest).argv.splice(..0, prefix.map(String::from));
    cluster.restart(nearest);
    let mut client = cluster.connect();
    for _ in 0..1000 {
        // Storage compresses regular data.
        let element = Vec::from_iter((0..30_000).map(|_| rand::random::<u8>()));
        client.call_until_success([&b"RPUSH"[..], b"{t}list", &element]);
    }
    let is_ready = || cluster.node(nearest).fetch_path("/ready").contains(" 200 ");
    tercet_testkit::wait_until("/ready", tercet_testkit::DEFAULT_TIMEOUT, is_ready);
    restart_owner(&mut cluster);
    let start_time = Instant::now();
    assert!(client.call_until_success(["LLEN", "{t}list"]).as_integer() >= Some(1000));
    assert!(start_time.elapsed() < MAX_OUTAGE, "LLEN waited for {:?}", start_time.elapsed());
}
