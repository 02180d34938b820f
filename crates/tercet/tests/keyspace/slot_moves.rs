//! A client scans the nodes that had slots when it started.

use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use tercet_testkit::{
    Cluster, Connection, DEFAULT_TIMEOUT, Role, expect_known_failure, wait_for_value, wait_until,
};

use crate::{Keys, NodeScan, collect_keys};

/// Writes small keys to many slots, and a hash of over 1 MiB for each node.
fn start_with_keys() -> (Cluster, Keys) {
    let cluster = Cluster::start();
    let mut client = cluster.connect();
    let mut keys = Keys::from_iter((0..3000).map(|index| format!("key{index}")));
    keys.extend((0..1500).map(|index| format!("{{key{}}}{index}", index % 2)));
    let addresses = cluster.get_addresses(Role::Compute);
    for address in addresses {
        // Each key is stored by its owner, and redirected by the others.
        let mut connection = Connection::open(&address).unwrap();
        keys.iter().for_each(|key| connection.send(["SET", key, "value"]).unwrap());
        keys.iter().for_each(|_| drop(connection.receive().unwrap()));
    }
    for key in ["a", "b", "c"] {
        assert_eq!(client.call(["HSET", key, "field", &"x".repeat(2 << 20)]).as_integer(), Some(1));
        keys.insert(key.to_owned());
    }
    (cluster, keys)
}

fn count_slots(cluster: &Cluster, address: &str) -> usize {
    let mut client = cluster.connect();
    let owners = client.refresh_slot_map().unwrap().iter();
    owners.filter(|owner| owner.address == address).map(|owner| owner.slots.len()).sum()
}

fn wait_for_slot_count(cluster: &Cluster, address: &str, expected_count: usize) {
    wait_until("the slots have moved", DEFAULT_TIMEOUT, || {
        count_slots(cluster, address) == expected_count
    });
}

fn wait_for_map_without_node(address: &str, removed_address: &str) {
    let mut connection = Connection::open(address).unwrap();
    wait_until("the node has the new map", DEFAULT_TIMEOUT, || {
        connection.read_slot_map().unwrap().iter().all(|owner| owner.address != removed_address)
    });
}

#[track_caller]
fn assert_complete(actual: &Keys, expected: &Keys) {
    assert_eq!(expected.difference(actual).count(), 0, "keys were omitted");
    assert_eq!(actual.len(), expected.len());
}

#[test]
fn call_is_refused_if_a_slot_has_moved_since_another_node_answered_it() {
    // The drained node would omit its slots if it is called last, and repeat them if it is first.
    let try_round = |drained_index: usize| {
        let cluster = Cluster::builder().compute_nodes(2).start();
        let addresses = cluster.get_addresses(Role::Compute);
        let [mut first, mut last] =
            [0, 1].map(|index| Connection::open(&addresses[index]).unwrap());
        let last_node = cluster.find_nodes(Role::Compute)[1];
        let key = ["a", "b"].into_iter().find(|key| cluster.find_owner(key) == last_node).unwrap();
        let commands: [&[&str]; 4] = [&["KEYS", "*"], &["DBSIZE"], &["KEYS", key], &["FLUSHALL"]];
        let start = Instant::now();
        commands.iter().for_each(|command| assert_eq!(first.call(command).as_error(), None));
        cluster.run_command(&["drain", &addresses[drained_index]]);
        wait_for_map_without_node(&addresses[1], &addresses[drained_index]);
        let refusals = commands.map(|command| last.call(command).as_error().is_some());
        // Nothing is promised for calls that are further apart.
        if start.elapsed() >= Duration::from_secs(5) {
            return false;
        }
        assert_eq!(refusals, [true, true, drained_index == 1, drained_index == 1]);
        wait_until("the commands succeed on both nodes", DEFAULT_TIMEOUT, || {
            let replies = commands.map(|command| [first.call(command), last.call(command)]);
            replies.iter().flatten().all(|reply| reply.as_error().is_none())
        });
        true
    };
    for drained_index in [1, 0] {
        assert!((0..5).any(|_| try_round(drained_index)), "every drain took over 5 s");
    }
}

#[test]
fn dbsize_does_not_repeat_the_slots_of_a_node_that_fails_after_its_reply() {
    let (cluster, keys) = start_with_keys();
    let addresses = cluster.get_addresses(Role::Compute);
    // The client repeats only a refused call.
    let count_keys = |address: &String| {
        let mut connection = Connection::open(address).unwrap();
        wait_for_value("DBSIZE succeeds", DEFAULT_TIMEOUT, || {
            connection.call(["DBSIZE"]).as_integer()
        })
    };
    let first_count = count_keys(&addresses[0]);
    cluster.kill(cluster.find_nodes(Role::Compute)[0]);
    addresses[1..].iter().for_each(|address| wait_for_map_without_node(address, &addresses[0]));
    let other_count: i64 = addresses[1..].iter().map(count_keys).sum();
    let repeated_count = first_count + other_count - keys.len() as i64;
    assert!(repeated_count >= 0, "DBSIZE omitted {} keys", -repeated_count);
    assert!(
        repeated_count <= first_count,
        "DBSIZE repeated {repeated_count} of {first_count} keys"
    );
    expect_known_failure(match repeated_count {
        0 => Ok(()),
        _ => Err(format!("DBSIZE counted {repeated_count} keys twice")),
    });
}

/// A node cannot tell that the call starts a new round.
#[test]
fn repeated_dbsize_succeeds_after_a_planned_move() {
    // No call is refused if the machine stalls for 5 s between two calls.
    expect_known_failure(match (0..5).any(|_| is_dbsize_refused_in_a_drain()) {
        true => Err("DBSIZE got TRYAGAIN".to_owned()),
        false => Ok(()),
    });
}

/// Panics if the refusals last for over 20 s after the drain.
fn is_dbsize_refused_in_a_drain() -> bool {
    let cluster = Cluster::builder().compute_nodes(2).start();
    let addresses = cluster.get_addresses(Role::Compute);
    let count_refusals = || {
        let replies =
            addresses.iter().map(|address| Connection::open(address).unwrap().call(["DBSIZE"]));
        replies
            .filter(|reply| {
                reply.as_error().is_some_and(|error| error.contains("another node answered"))
            })
            .count()
    };
    assert_eq!(count_refusals(), 0);
    let mut refusal_count = 0;
    std::thread::scope(|scope| {
        let drain = scope.spawn(|| cluster.run_command(&["drain", &addresses[0]]));
        wait_until("the drain ends", DEFAULT_TIMEOUT, || {
            refusal_count += count_refusals();
            drain.is_finished()
        });
    });
    let (start_time, mut refusal_duration) = (Instant::now(), Duration::ZERO);
    wait_until("DBSIZE succeeds on both nodes", DEFAULT_TIMEOUT, || {
        let is_refused = count_refusals() > 0;
        if is_refused {
            refusal_duration = start_time.elapsed();
        }
        !is_refused
    });
    assert!(
        refusal_duration <= Duration::from_secs(20),
        "DBSIZE got TRYAGAIN for {refusal_duration:?}"
    );
    refusal_count > 0 || !refusal_duration.is_zero()
}

/// The client repeats only the refused call, until it is too late to relate it to the others.
#[test]
fn keys_on_each_node_covers_a_slot_that_moves_between_the_calls() {
    let (cluster, expected) = start_with_keys();
    let addresses = cluster.get_addresses(Role::Compute);
    let list_keys = |address: &String| {
        let mut connection = Connection::open(address).unwrap();
        wait_for_value("KEYS succeeds", DEFAULT_TIMEOUT, || {
            let reply = connection.call(["KEYS", "*"]);
            reply.as_array().is_some().then(|| collect_keys(&reply))
        })
    };
    let mut keys = Keys::from_iter(addresses[1..].iter().flat_map(list_keys));
    cluster.run_command(&["drain", &addresses[0]]);
    keys.extend(list_keys(&addresses[0]));
    let missing_count = expected.difference(&keys).count();
    expect_known_failure(match missing_count {
        0 => Ok(()),
        _ => Err(format!("KEYS omitted {missing_count} keys")),
    });
}

#[test]
fn scan_is_complete_if_the_client_drops_a_failed_node() {
    let (mut cluster, expected) = start_with_keys();
    let addresses = cluster.get_addresses(Role::Compute);
    for (failed_index, survivors) in [(1, [0, 2]), (0, [1, 2])] {
        let (node, address) =
            (cluster.find_nodes(Role::Compute)[failed_index], &addresses[failed_index]);
        let slot_count = count_slots(&cluster, address);
        let mut scans = survivors.map(|index| NodeScan::open(&addresses[index]));
        let mut actual = Keys::from_iter(scans.iter_mut().flat_map(NodeScan::read_page));
        cluster.kill(node);
        wait_for_slot_count(&cluster, address, 0);
        scans.iter_mut().for_each(|scan| actual.extend(scan.read_rest()));
        assert_complete(&actual, &expected);
        cluster.restart(node);
        wait_for_slot_count(&cluster, address, slot_count);
    }

    // The nodes' numbers of takeovers now differ, and ioredis sends each call to any node.
    let mut connections =
        Vec::from_iter(addresses.iter().map(|address| Connection::open(address).unwrap()));
    let mut cursor = "0".to_owned();
    let has_ended = (0..expected.len()).any(|index| {
        let reply = connections[1 + index % 2].call(["SCAN", &cursor]);
        cursor = reply.as_array().unwrap()[0].as_str().unwrap().to_owned();
        cursor == "0"
    });
    assert!(has_ended, "a scan that alternates between the nodes does not end");
}

/// redis-py drops a failed node during its first round of calls, and keeps the other nodes' replies.
#[test]
fn scan_of_redis_py_is_complete_if_the_first_calls_reach_the_last_slots() {
    assert_eq!(count_keys_missed_after_first_calls("redis-py"), 0);
}

#[test]
fn scan_of_an_unnamed_client_is_complete_if_the_first_calls_reach_the_last_slots() {
    assert_eq!(count_keys_missed_after_first_calls(""), 0);
}

#[test]
fn scan_is_complete_if_the_client_drops_a_failed_node_after_finishing_the_others() {
    let (cluster, expected) = start_with_keys();
    let addresses = cluster.get_addresses(Role::Compute);
    let read_node = |address: &String| NodeScan::open(address).read_rest();
    let actual = Keys::from_iter(addresses[..2].iter().flat_map(read_node));
    cluster.kill(cluster.find_nodes(Role::Compute)[2]);
    expect_known_failure(match expected.difference(&actual).count() {
        0 => Ok(()),
        missing_count => Err(format!("SCAN omitted {missing_count} keys")),
    });
}

fn count_keys_missed_after_first_calls(library: &str) -> usize {
    let (cluster, expected) = start_with_keys();
    let (addresses, mut actual) = (cluster.get_addresses(Role::Compute), Keys::new());
    let mut scans = [0, 1].map(|index| {
        let mut connection = Connection::open(&addresses[index]).unwrap();
        assert!(connection.call(["CLIENT", "SETINFO", "LIB-NAME", library]).is_ok());
        let reply = connection.call(["SCAN", "0", "COUNT", "1000000"]);
        let Some([cursor, keys]) = reply.as_array() else { panic!("SCAN returned {reply:?}") };
        actual.extend(collect_keys(keys));
        NodeScan { connection, cursor: cursor.as_integer().filter(|&cursor| cursor != 0) }
    });
    cluster.kill(cluster.find_nodes(Role::Compute)[2]);
    wait_for_slot_count(&cluster, &addresses[2], 0);
    scans.iter_mut().for_each(|scan| actual.extend(scan.read_rest()));
    expected.difference(&actual).count()
}

#[test]
fn scan_ends_although_another_node_keeps_failing() {
    let (mut cluster, _) = start_with_keys();
    let (node, addresses) =
        (cluster.find_nodes(Role::Compute)[0], cluster.get_addresses(Role::Compute));
    let slot_count = count_slots(&cluster, &addresses[0]);
    let (mut connection, mut cursor) = (Connection::open(&addresses[1]).unwrap(), 0);
    let mut read_page = |count: &str| {
        let reply = connection.call(["SCAN", &cursor.to_string(), "COUNT", count]);
        cursor = reply.as_array().unwrap()[0].as_integer().unwrap();
        cursor % 16_384
    };
    let mut has_advanced = false;
    for _ in 0..4 {
        let slot = read_page("50");
        cluster.kill(node);
        wait_for_slot_count(&cluster, &addresses[0], 0);
        has_advanced |= read_page("1") >= slot;
        cluster.restart(node);
        wait_for_slot_count(&cluster, &addresses[0], slot_count);
    }
    assert!(has_advanced, "each takeover moved the cursor back");
}

#[test]
fn scan_is_complete_if_an_unlisted_node_returns() {
    let (mut cluster, mut expected) = start_with_keys();
    let (index, addresses) =
        (cluster.find_nodes(Role::Compute)[0], cluster.get_addresses(Role::Compute));
    let slot_count = count_slots(&cluster, &addresses[0]);
    cluster.kill(index);
    wait_for_slot_count(&cluster, &addresses[0], 0);
    // One scan has begun when the slots leave, and the other has not.
    let mut scans = [1, 2].map(|index| NodeScan::open(&addresses[index]));
    let mut actual = scans[0].read_page();
    cluster.restart(index);
    wait_for_slot_count(&cluster, &addresses[0], slot_count);
    let mut client = cluster.connect();
    for key in Vec::from_iter(expected.difference(&actual).step_by(100).cloned()) {
        assert_eq!(client.call_until_success(["DEL", &key]).as_integer(), Some(1));
        expected.remove(&key);
    }
    scans.iter_mut().for_each(|scan| actual.extend(scan.read_rest()));
    assert_complete(&actual, &expected);
}

#[test]
fn sequential_scan_is_complete_if_slots_move_to_scanned_nodes() {
    for is_drained in [true, false] {
        let (mut cluster, expected) = start_with_keys();
        let (index, addresses) =
            (cluster.find_nodes(Role::Compute)[2], cluster.get_addresses(Role::Compute));
        let mut actual = NodeScan::open(&addresses[0]).read_rest();
        actual.extend(NodeScan::open(&addresses[1]).read_rest());
        if is_drained {
            cluster.run_command(&["drain", &addresses[2]]);
        } else {
            cluster.kill(index);
            wait_for_slot_count(&cluster, &addresses[2], 0);
            cluster.restart(index);
            wait_until("the node listens", DEFAULT_TIMEOUT, || {
                Connection::open(&addresses[2]).is_ok()
            });
        }
        actual.extend(NodeScan::open(&addresses[2]).read_rest());
        assert_complete(&actual, &expected);
    }
}

#[test]
fn scan_is_complete_if_the_former_owner_has_restarted() {
    let (mut cluster, expected) = start_with_keys();
    let addresses = cluster.get_addresses(Role::Compute);
    let mut actual = NodeScan::open(&addresses[1]).read_rest();
    actual.extend(NodeScan::open(&addresses[2]).read_rest());
    let index = cluster.add_node(Role::Compute, "a");
    wait_until("the new node has its share", DEFAULT_TIMEOUT, || {
        count_slots(&cluster, &cluster.node(index).address) > 4000
    });
    cluster.terminate(cluster.find_nodes(Role::Compute)[0]);
    cluster.wait_for_exit(cluster.find_nodes(Role::Compute)[0]);
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    wait_until("the node listens", DEFAULT_TIMEOUT, || Connection::open(&addresses[0]).is_ok());
    actual.extend(NodeScan::open(&addresses[0]).read_rest());
    assert_complete(&actual, &expected);
}

#[test]
fn former_owner_lists_no_expired_key() {
    let cluster = Cluster::start();
    let address = &cluster.node(cluster.find_owner("a")).address;
    cluster.run_command(&["drain", address]);
    wait_for_slot_count(&cluster, address, 0);
    let mut owner = cluster.connect().connect_to_owner("a").unwrap();
    assert!(owner.call(["SET", "{a}live", "value", "EX", "600"]).is_ok());
    assert!(owner.call(["SET", "{a}expired", "value", "PX", "1000"]).is_ok());
    // The pause keeps the owner from deleting the key in storage.
    assert!(owner.call(["CLIENT", "PAUSE", "60000", "WRITE"]).is_ok());
    std::thread::sleep(Duration::from_millis(1200));
    assert_eq!(NodeScan::open(address).read_rest(), Keys::from(["{a}live".to_owned()]));
}

#[test]
fn claimant_lists_no_expired_key_before_its_first_grant() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let [compute, storage] = [Role::Compute, Role::Storage].map(|role| cluster.find_nodes(role));
    let mut client = cluster.connect();
    assert!(client.call(["SET", "{a}live", "value", "EX", "600"]).is_ok());
    assert!(client.call(["SET", "{a}expired", "value", "PX", "1000"]).is_ok());
    // These writes take the commit of the last record to disk, so that a read needs no claim.
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(10));
        assert!(client.call(["SET", "b", "value"]).is_ok());
    }
    cluster.kill_nodes(&[&compute[..], &storage].concat());
    // The lease connections stay in their handshakes, while reads reach the restarted storage nodes.
    let addresses = cluster.get_addresses(Role::Storage);
    let listeners = addresses.iter().map(|address| TcpListener::bind(address).unwrap());
    let listeners = Vec::from_iter(listeners);
    cluster.restart(compute[0]);
    let mut connection = wait_for_value("the compute node answers", DEFAULT_TIMEOUT, || {
        let mut connection = Connection::open(&cluster.node(compute[0]).address).ok()?;
        connection.try_call(["PING"]).is_ok().then_some(connection)
    });
    std::thread::sleep(Duration::from_millis(1200));
    let mut stalled_streams = Vec::new();
    for listener in listeners {
        listener.set_nonblocking(true).unwrap();
        stalled_streams.extend(listener.incoming().map_while(Result::ok));
    }
    // A child that another test is spawning has copies of the listeners until its `exec`.
    wait_until("the ports are free", DEFAULT_TIMEOUT, || {
        addresses.iter().all(|address| TcpStream::connect(address).is_err())
    });
    storage.iter().for_each(|&index| cluster.restart(index));
    let actual = wait_for_value("SCAN lists a key", DEFAULT_TIMEOUT, || {
        let reply = connection.call(["SCAN", "0", "MATCH", "{a}*"]);
        Some(collect_keys(&reply.as_array()?[1])).filter(|keys| !keys.is_empty())
    });
    assert_eq!(actual, Keys::from(["{a}live".to_owned()]));
}

#[test]
fn scans_are_complete_throughout_a_scale_out() {
    let (mut cluster, expected) = start_with_keys();
    let addresses = cluster.get_addresses(Role::Compute);
    let index = cluster.add_node(Role::Compute, "a");
    wait_until("the new node has its share", DEFAULT_TIMEOUT, || {
        let has_share = count_slots(&cluster, &cluster.node(index).address) > 3000;
        let actual = addresses.iter().flat_map(|address| NodeScan::open(address).read_rest());
        assert_complete(&actual.collect(), &expected);
        has_share
    });
}

#[test]
fn keys_fails_if_its_node_gains_slots_meanwhile() {
    let (cluster, _) = start_with_keys();
    let [mut blocker, mut client] =
        [(); 2].map(|()| cluster.connect().connect_to_owner("a").unwrap());
    // The script holds one slot, at which KEYS waits, until it is killed.
    assert!(blocker.call(["CONFIG", "SET", "busy-reply-threshold", "600000"]).is_ok());
    blocker.send(["EVAL", "while true do end", "1", "a"]).unwrap();
    let mut observer = cluster.connect().connect_to_owner("a").unwrap();
    let mut wait_for_command = |name: &str| {
        wait_until(name, DEFAULT_TIMEOUT, || {
            observer.call(["CLIENT", "LIST"]).as_str().unwrap().contains(name)
        });
    };
    wait_for_command("cmd=eval");
    client.send(["KEYS", "*"]).unwrap();
    wait_for_command("cmd=keys");
    let drained_address = cluster.node(cluster.find_owner("b")).address.clone();
    assert_ne!(cluster.find_owner("a"), cluster.find_owner("b"));
    cluster.run_command(&["drain", &drained_address]);
    assert!(observer.call(["SCRIPT", "KILL"]).is_ok());
    assert_eq!(
        client.receive().unwrap().as_error(),
        Some("TRYAGAIN A slot moved during the command")
    );
}

/// Gives every node a wall clock that the test can advance.
#[cfg(target_arch = "x86_64")]
fn install_clock(cluster: &mut Cluster) -> impl Fn(i64) + use<> {
    let clock = tercet_testkit::ShiftedClock::create(&cluster.directory().join("clock"), 0);
    let nodes = [Role::Storage, Role::Compute].map(|role| cluster.find_nodes(role)).concat();
    cluster.kill_nodes(&nodes);
    for index in nodes {
        clock.apply_to_node(cluster.node_mut(index));
        cluster.restart(index);
    }
    for key in ["a", "b", "c"] {
        cluster.connect().call_until_success(["HLEN", key]);
    }
    wait_until("each node has its share", DEFAULT_TIMEOUT, || {
        let addresses = cluster.get_addresses(Role::Compute);
        addresses.iter().all(|address| count_slots(cluster, address) > 5000)
    });
    move |offset_minutes| clock.set_offsets(offset_minutes * 60_000, 0)
}

#[cfg(target_arch = "x86_64")]
#[test]
fn slow_scan_lists_slots_that_moved_long_before_it_reaches_their_former_owner() {
    let (mut cluster, expected) = start_with_keys();
    let set_minute = install_clock(&mut cluster);
    let addresses = cluster.get_addresses(Role::Compute);
    let mut first_scan = NodeScan::open(&addresses[0]);
    let mut actual = first_scan.read_rest();
    let mut second_scan = NodeScan::open(&addresses[1]);
    actual.extend(second_scan.read_page());
    cluster.run_command(&["drain", &addresses[2]]);

    // A pause between two nodes.
    set_minute(25);
    let drained_keys = NodeScan::open(&addresses[2]).read_rest();
    assert!(drained_keys.len() > 900, "the drained node listed {} keys", drained_keys.len());

    // The second node takes two days.
    set_minute(2 * 24 * 60);
    actual.extend(second_scan.read_rest());
    let lists_former_slots = || NodeScan::open(&addresses[2]).read_rest() == drained_keys;
    wait_until("the drained node knows of the slow scan", DEFAULT_TIMEOUT, lists_former_slots);
    actual.extend(drained_keys);
    assert_complete(&actual, &expected);

    // No scan that began before the move can still run.
    set_minute(21 * 24 * 60);
    assert_eq!(NodeScan::open(&addresses[2]).read_rest(), Keys::new());
}

/// A node cannot tell the call from the start of a new scan.
#[cfg(target_arch = "x86_64")]
#[test]
fn scan_is_complete_after_a_pause_of_hours_between_two_nodes() {
    let (mut cluster, expected) = start_with_keys();
    let set_minute = install_clock(&mut cluster);
    let addresses = cluster.get_addresses(Role::Compute);
    let scan_node = |address: &String| NodeScan::open(address).read_rest();
    let mut actual = Keys::from_iter(addresses[..2].iter().flat_map(scan_node));
    cluster.run_command(&["drain", &addresses[2]]);
    set_minute(120);
    actual.extend(scan_node(&addresses[2]));
    expect_known_failure(match expected.difference(&actual).count() {
        0 => Ok(()),
        missing_count => Err(format!("SCAN omitted {missing_count} keys")),
    });
}
