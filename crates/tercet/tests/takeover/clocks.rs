//! Expiry on nodes whose wall clock is wrong.

#![cfg(target_arch = "x86_64")]

use tercet_testkit::{NodeIndex, ShiftedClock};

use super::*;

const HOUR_MS: i64 = 3_600_000;

/// Restarts the compute and storage nodes of `zone` on a clock that the test controls.
fn install_clock(cluster: &mut Cluster, zone: &str) -> ShiftedClock {
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), 0);
    for index in cluster.find_nodes_in_zone(zone) {
        if cluster.node(index).role != Role::Controller {
            clock.apply_to_node(cluster.node_mut(index));
            restart_until_ready(cluster, index);
        }
    }
    clock
}

fn restart_until_ready(cluster: &mut Cluster, index: NodeIndex) {
    cluster.restart(index);
    wait_until("/ready", TIMEOUT, || cluster.node(index).fetch_path("/ready").contains(" 200 "));
}

/// The compute node starts with `offset_ms`, which one of its two reachable replicas shares.
fn start_with_disputed_time(offset_ms: i64) -> (Cluster, ShiftedClock) {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = install_clock(&mut cluster, "a");
    cluster.connect().call_until_success(["SET", "old", "value", "EX", "3600"]);
    cluster.kill(cluster.find_nodes(Role::Storage)[1]);
    clock.set_offsets(offset_ms, 0);
    let compute_node = cluster.find_nodes(Role::Compute)[0];
    cluster.restart(compute_node);
    (cluster, clock)
}

#[test]
fn fast_zone_expires_nothing_early_while_another_replica_is_down() {
    let (cluster, _clock) = start_with_disputed_time(2 * HOUR_MS);
    assert_eq!(cluster.connect().call_until_success(["GET", "old"]), "value".into());
}

#[test]
fn fast_zone_lengthens_no_deadline_while_another_replica_is_down() {
    let (cluster, clock) = start_with_disputed_time(2 * HOUR_MS);
    let mut client = cluster.connect();
    client.call_until_success(["SET", "lock", "value", "EX", "5"]);
    clock.set_offsets(0, 0);
    let ttl = client.call_until_success(["TTL", "lock"]).as_integer().unwrap();
    assert!(ttl <= 5, "TTL {ttl}");
}

#[test]
fn later_step_of_a_clock_lengthens_no_deadline_while_another_replica_is_down() {
    let (cluster, clock) = start_with_disputed_time(0);
    let mut client = cluster.connect();
    client.call_until_success(["GET", "lock"]);
    // The controllers' clocks from the node's start are too old by then.
    std::thread::sleep(Duration::from_secs(12));
    clock.set_offsets(2 * HOUR_MS, 0);
    client.call_until_success(["SET", "lock", "value", "EX", "5"]);
    clock.set_offsets(0, 0);
    let ttl = client.call_until_success(["TTL", "lock"]).as_integer().unwrap();
    assert!(ttl <= 5, "TTL {ttl}");
}

/// The remaining nodes cannot tell this from a slow zone c.
#[test]
fn fast_zone_lengthens_no_deadline_while_another_zone_is_down() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = install_clock(&mut cluster, "a");
    let controller = cluster.find_nodes(Role::Controller)[0];
    clock.apply_to_node(cluster.node_mut(controller));
    restart_until_ready(&mut cluster, controller);
    cluster.kill_nodes(&cluster.find_nodes_in_zone("b"));
    clock.set_offsets(2 * HOUR_MS, 0);
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    let mut client = cluster.connect();
    let reply = client.call_until_success(["SET", "lock", "value", "EX", "5"]);
    let error =
        reply.as_error().inspect(|error| assert!(error.contains("relative TTL"), "{error}"));
    let ttl = client.call_until_success(["TTL", "lock"]).as_integer().unwrap();
    assert!(if error.is_some() { ttl == -2 } else { ttl <= 5 }, "TTL {ttl} after {reply:?}");
    assert_eq!(client.call_until_success(["INCR", "counter"]), 1.into());
    clock.set_offsets(0, 0);
    wait_until("the clocks agree", TIMEOUT, || {
        client.call_until_success(["SET", "lock", "value", "EX", "500"]).as_error().is_none()
    });
    let ttl = client.call_until_success(["TTL", "lock"]).as_integer().unwrap();
    assert!((1..=501).contains(&ttl), "TTL {ttl}");
    tercet_testkit::expect_known_failure(error.map_or(Ok(()), |error| Err(error.into())));
}

#[test]
fn slow_zone_shortens_no_deadline_while_another_replica_is_down() {
    let (cluster, clock) = start_with_disputed_time(-2 * HOUR_MS);
    let mut client = cluster.connect();
    client.call_until_success(["SET", "{new}", "value", "EX", "3600"]);
    let now_ms = tercet_net::clock::read_wall_clock_ms().to_string();
    client.call_until_success(["SET", "{new}due", "value", "PXAT", &now_ms]);
    client.call_until_success(["EXPIRE", "old", "0"]);
    assert_eq!(client.call_until_success(["GET", "old"]), Value::Null);
    clock.set_offsets(0, 0);
    wait_until("the correct time", TIMEOUT, || {
        client.call_until_success(["GET", "{new}due"]) == Value::Null
    });
    assert_eq!(client.call_until_success(["GET", "{new}"]), "value".into());
}

#[test]
fn slow_clock_does_not_stop_active_expiry() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    install_clock(&mut cluster, "a").set_offsets(-HOUR_MS, 0);
    let mut client = cluster.connect();
    client.call_until_success(["GET", "key"]);
    let mut subscriber = client.connect_to_owner("key").unwrap();
    assert!(subscriber.call(["CONFIG", "SET", "notify-keyspace-events", "Ex"]).is_ok());
    subscriber.call(["SUBSCRIBE", "__keyevent@0__:expired"]);
    client.call_until_success(["SET", "key", "value", "PX", "100"]);
    assert_eq!(subscriber.receive().unwrap().as_array().unwrap()[2], "key".into());
}

#[test]
fn fast_clock_omits_no_key_from_a_scan_of_lost_slots() {
    let mut cluster = Cluster::start();
    let owner = cluster.find_owner("key");
    let (zone, address) = (cluster.node(owner).zone.clone(), cluster.node(owner).address.clone());
    install_clock(&mut cluster, &zone).set_offsets(2 * HOUR_MS, 0);
    cluster.connect().call_until_success(["SET", "key", "value", "EX", "3600"]);
    cluster.run_command(&["drain", &address]);
    let mut connection = Connection::open(&address).unwrap();
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    loop {
        let reply = connection.call(["SCAN", &cursor, "COUNT", "1000"]);
        let [next_cursor, page] = reply.as_array().unwrap() else { panic!("{reply:?}") };
        keys.extend_from_slice(page.as_array().unwrap());
        cursor = next_cursor.as_str().unwrap().to_owned();
        if cursor == "0" {
            break assert_eq!(keys, ["key".into()]);
        }
    }
}

#[test]
fn step_of_the_monotonic_clock_expires_nothing() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), 0);
    let node = cluster.find_nodes(Role::Compute)[0];
    clock.apply_to_node(cluster.node_mut(node));
    restart_until_ready(&mut cluster, node);
    let mut client = cluster.connect();
    client.call_until_success(["SET", "key", "value", "EX", "3600"]);
    // No grant corrects the time for several rounds of active expiry.
    let storage_nodes = cluster.find_nodes(Role::Storage);
    storage_nodes.iter().for_each(|&index| cluster.pause(index));
    clock.set_offsets(0, 2 * HOUR_MS);
    std::thread::sleep(Duration::from_millis(300));
    storage_nodes.iter().for_each(|&index| cluster.resume(index));
    assert_eq!(client.call_until_success(["GET", "key"]), "value".into());
}

#[test]
fn owner_with_an_expired_lease_answers_no_read_in_lease_mode() {
    let cluster = Cluster::builder().compute_nodes(1).env("TERCET_READ_MODE", "lease").start();
    let mut client = cluster.connect();
    client.call_until_success(["SET", "key", "value"]);
    let mut connection = client.connect_to_owner("key").unwrap();
    cluster.find_nodes(Role::Storage).into_iter().for_each(|index| cluster.pause(index));
    std::thread::sleep(tercet_log::LEASE_DURATION);
    let reply = connection.try_call(["GET", "key"]);
    assert!(matches!(reply, Err(_) | Ok(Value::Error(_))), "{reply:?}");
}

/// Within its lease, an owner cannot tell silent replicas from a pause that stopped its clocks.
#[test]
fn reply_without_a_record_waits_for_the_replicas() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    client.call_until_success(["SET", "key", "value"]);
    let requests: [&[&str]; 6] = [
        &["GET", "key"],
        &["SET", "key", "other", "NX"],
        &["EVAL", "return redis.call('GET', KEYS[1])", "1", "key"],
        &["BLPOP", "{key}list", "0.001"],
        &["DBSIZE"],
        &["SCAN", "0", "MATCH", "{empty}*"],
    ];
    let mut connections = requests.map(|request| {
        client.call_until_success(request);
        client.connect_to_owner("key").unwrap()
    });
    cluster.find_nodes(Role::Storage).into_iter().for_each(|index| cluster.pause(index));
    for (connection, request) in connections.iter_mut().zip(requests) {
        connection.send(request).unwrap();
    }
    for (connection, request) in connections.iter_mut().zip(requests) {
        let reply = connection.receive();
        assert!(matches!(reply, Err(_) | Ok(Value::Error(_))), "{request:?}: {reply:?}");
    }
}

#[test]
fn time_follows_the_clock_that_expiry_uses() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), -HOUR_MS);
    let index = cluster.find_nodes(Role::Compute)[0];
    clock.apply_to_node(cluster.node_mut(index));
    restart_until_ready(&mut cluster, index);
    let mut client = cluster.connect();
    client.call_until_success(["SET", "lock", "1"]);
    let script = "return redis.call('TIME')";
    for command in [&["TIME"][..], &["EVAL", script, "1", "lock"]] {
        let now_s = client.call(command).as_array().unwrap()[0].as_integer().unwrap();
        client.call(["EXPIREAT", "lock", &(now_s + 600).to_string()]);
        assert_eq!(client.call(["EXISTS", "lock"]).as_integer(), Some(1), "{command:?}");
    }
}

#[test]
fn ttl_from_a_stopped_clock_is_withdrawn() {
    assert_eq!(
        measure_ttl_after_pause("SET @ value EX 3600", &[Role::Compute], |_| {}).shortfall_ms,
        0
    );
}

/// The size of the value makes GETEX run on another thread.
#[test]
fn offloaded_ttl_from_a_stopped_clock_is_withdrawn() {
    assert_eq!(
        measure_ttl_after_pause("GETEX @ EX 3600", &[Role::Compute], |_| {}).shortfall_ms,
        0
    );
}

#[test]
fn ttl_from_a_stopped_zone_is_withdrawn() {
    assert_eq!(
        measure_ttl_after_pause("SET @ value EX 3600", &[Role::Storage, Role::Compute], |_| {})
            .shortfall_ms,
        0
    );
}

/// The next process has only the replica's slow clock to show that the records may be misdated.
/// It may adopt them only after a timeout, which a loaded machine can cause.
#[test]
fn ttl_from_a_stopped_zone_is_withdrawn_after_a_crash_of_the_owner() {
    let roles = [Role::Storage, Role::Compute];
    let outcome = measure_ttl_after_pause("SET @ value EX 3600", &roles, |cluster| {
        std::thread::sleep(Duration::from_millis(100));
        cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    });
    assert!(outcome.shortfall_ms == 0 || outcome.has_timed_out, "{outcome:?}");
}

/// The claim cannot tell the paused replica's records from ones that the failed replica has too.
#[test]
fn ttl_from_a_stopped_zone_is_withdrawn_while_another_replica_is_down() {
    let roles = [Role::Storage, Role::Compute];
    let outcome = measure_ttl_after_pause("SET @ value EX 3600", &roles, |cluster| {
        std::thread::sleep(Duration::from_millis(100));
        cluster.kill(cluster.find_nodes(Role::Storage)[1]);
    });
    // A TTL is early by no more than the pause of 5 s, which a loaded machine prolongs.
    tercet_testkit::KnownLimits { target: 0, hard_limit: 15_000 }
        .check_value("the shortfall of a TTL in ms", outcome.shortfall_ms);
}

/// The owner ends its epoch to withdraw the write, and claims a reserved one.
#[test]
fn owner_whose_clocks_had_stopped_serves_without_controllers() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), 0);
    let node = cluster.find_nodes(Role::Compute)[0];
    clock.apply_to_node(cluster.node_mut(node));
    restart_until_ready(&mut cluster, node);
    let mut client = cluster.connect();
    client.call_until_success(["SET", "key", "old"]);
    let mut connections = [(); 8].map(|()| client.connect_to_owner("key").unwrap());
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    cluster.pause(node);
    let pause_start = std::time::Instant::now();
    std::thread::sleep(Duration::from_secs(2));
    connections.iter_mut().for_each(|connection| _ = connection.send(["SET", "key", "new"]));
    let offset_ms = 50 - pause_start.elapsed().as_millis() as i64;
    clock.set_offsets(offset_ms, offset_ms);
    cluster.resume(node);
    std::thread::sleep(Duration::from_secs(10));
    let reply = Connection::open(&cluster.node(node).address)
        .and_then(|mut connection| connection.try_call(["GET", "key"]));
    let is_served = reply.as_ref().is_ok_and(|reply| reply.as_error().is_none());
    assert!(is_served, "{reply:?}");

    // The disks have an epoch that the controllers do not know, and no owner requests a later one.
    cluster.connect().call_until_success(["SET", "key", "last"]);
    let storage_nodes = cluster.find_nodes(Role::Storage);
    cluster.kill_nodes(&[&[node], &storage_nodes[..]].concat());
    cluster.find_nodes(Role::Controller).into_iter().for_each(|index| cluster.restart(index));
    let count_starts =
        |cluster: &Cluster, index| cluster.read_log(index).matches("storage node started").count();
    for index in storage_nodes {
        let start_count = count_starts(&cluster, index);
        cluster.restart(index);
        wait_until("the storage node starts", TIMEOUT, || {
            count_starts(&cluster, index) > start_count
        });
    }
    cluster.restart(node);
    assert_eq!(cluster.connect().call_until_success(["GET", "key"]), "last".into());
}

#[test]
fn earlier_clock_step_ends_no_epoch_at_a_reconnection() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), 0);
    let replicas = cluster.find_nodes(Role::Storage);
    for &node in &replicas {
        clock.apply_to_node(cluster.node_mut(node));
        restart_until_ready(&mut cluster, node);
    }
    let mut client = cluster.connect();
    client.call_until_success(["SET", "key", "old"]);
    clock.set_offsets(3000, 0);
    std::thread::sleep(Duration::from_secs(2));
    client.call_until_success(["GET", "key"]);

    // The slot's first record since the step is uncommitted when a replica reconnects.
    let mut connection = client.connect_to_owner("key").unwrap();
    cluster.kill(replicas[0]);
    cluster.pause(replicas[1]);
    connection.send(["SET", "key", "new"]).unwrap();
    cluster.restart(replicas[0]);
    _ = connection.receive();
    cluster.resume(replicas[1]);
    client.call_until_success(["SET", "key", "new"]);
    let log = cluster.read_log(cluster.find_nodes(Role::Compute)[0]);
    assert!(!log.contains("clocks had stopped"), "{log}");
}

fn measure_ttl_after_pause(
    command: &str,
    paused_roles: &[Role],
    on_resume: impl FnOnce(&mut Cluster),
) -> TtlOutcome {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), 0);
    let nodes = Vec::from_iter(paused_roles.iter().map(|&role| cluster.find_nodes(role)[0]));
    for &node in &nodes {
        clock.apply_to_node(cluster.node_mut(node));
        restart_until_ready(&mut cluster, node);
    }
    let mut client = cluster.connect();
    let keys = Vec::from_iter((0..8).map(|index| format!("session:{index}")));
    let mut connections = Vec::from_iter(keys.iter().map(|key| {
        client.call_until_success(["SETRANGE", key, "600000", "x"]);
        client.connect_to_owner(key).unwrap()
    }));
    nodes.iter().for_each(|&node| cluster.pause(node));
    let pause_start = std::time::Instant::now();
    std::thread::sleep(Duration::from_secs(5));
    let min_deadline_ms = tercet_net::clock::read_wall_clock_ms() as i64 + HOUR_MS - 2000;
    for (connection, key) in connections.iter_mut().zip(&keys) {
        connection.send(Vec::from_iter(command.replace('@', key).split(' '))).unwrap();
    }
    let offset_ms = 50 - pause_start.elapsed().as_millis() as i64;
    clock.set_offsets(offset_ms, offset_ms);
    nodes.iter().for_each(|&node| cluster.resume(node));
    on_resume(&mut cluster);
    let mut shortfall_ms = 0;
    for (connection, key) in connections.iter_mut().zip(&keys) {
        let is_acknowledged = connection.receive().is_ok_and(|reply| reply.as_error().is_none());
        let deadline_ms = client.call_until_success(["PEXPIRETIME", key]).as_integer().unwrap();
        assert!(!is_acknowledged || deadline_ms >= min_deadline_ms, "{key} expires early");
        if deadline_ms >= 0 {
            shortfall_ms = shortfall_ms.max(min_deadline_ms - deadline_ms);
        }
    }
    let log = cluster.read_log(cluster.find_nodes(Role::Compute)[0]);
    TtlOutcome { shortfall_ms, has_timed_out: log.contains("the other replicas are late") }
}

#[derive(Debug)]
struct TtlOutcome {
    /// How much too early the first unacknowledged write that took effect expires.
    shortfall_ms: i64,
    /// The claim has ended its wait for the other replicas.
    has_timed_out: bool,
}
