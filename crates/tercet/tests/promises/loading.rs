//! Commands on slots whose keys are not all in memory.

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, NodeIndex, Role, Value, wait_until};

use crate::faults::{call_lines, is_retryable, send_lines, with_paused_nodes};

/// Starts a cluster with a 30 MB list `{t}list` and 2,000 strings `{t}1`, `{t}2`, ...
fn start_with_large_slot(compute_node_count: u16) -> Cluster {
    let cluster = Cluster::builder()
        .compute_nodes(compute_node_count)
        .env("TERCET_MAX_TOTAL_LOAD_RATE", "50MB")
        .start();
    let fill = "for index = 1, 2000 do
        redis.call('SET', '{t}' .. index, string.rep('v', 10000))
        redis.call('RPUSH', KEYS[1], string.rep('e', 15000)) end";
    assert_eq!(cluster.connect().call_until_success(["EVAL", fill, "1", "{t}list"]), Value::Null);
    cluster
}

/// Restarts the compute node, and returns a connection as soon as it serves the slot.
fn restart_owner(cluster: &mut Cluster) -> Connection {
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.restart(index);
    wait_for_service(cluster, index)
}

fn wait_for_service(cluster: &Cluster, index: NodeIndex) -> Connection {
    let start = Instant::now();
    loop {
        assert!(start.elapsed() < DEFAULT_TIMEOUT, "the slot is not served");
        if let Ok(mut connection) = Connection::open(&cluster.node(index).address)
            && connection.try_call(["GET", "{t}absent"]).is_ok_and(|reply| reply == Value::Null)
        {
            return connection;
        }
        std::thread::sleep(Duration::from_millis(2));
    }
}

#[test]
fn flushall_cancels_loads_in_progress() {
    let mut cluster = start_with_large_slot(1);
    let mut connection = restart_owner(&mut cluster);
    call_lines(&mut connection, "LLEN {t}list");
    wait_until("FLUSHALL", DEFAULT_TIMEOUT, || connection.call(["FLUSHALL"]).is_ok());
    let index = cluster.find_nodes(Role::Compute)[0];
    wait_until("the end of the load", DEFAULT_TIMEOUT, || {
        cluster.read_log(index).contains("finished loading slots")
    });
    let mut client = cluster.connect();
    assert_eq!(client.call_until_success(["DBSIZE"]), 0.into());
    restart_owner(&mut cluster);
    assert_eq!(client.call_until_success(["DBSIZE"]), 0.into());
}

#[test]
fn script_whose_fetch_fails_logs_nothing() {
    let mut cluster = start_with_large_slot(1);
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.connect().call_until_success(["DEL", "{t}list"]);
    cluster.node_mut(index).set_flag("--max-memory", "2MB");
    restart_owner(&mut cluster);
    let script = "redis.call('INCR', KEYS[1])
        for index = 1, 2000 do redis.call('GET', '{t}' .. index) end";
    let mut client = cluster.connect();
    wait_until("a script that writes before its fetch fails", DEFAULT_TIMEOUT, || {
        client.call_until_success(["DBSIZE"]);
        let mut connection = client.connect_to_owner("{t}").unwrap();
        let reply = with_paused_nodes(&cluster, &cluster.find_nodes(Role::Storage), || {
            connection.call(["EVAL", script, "1", "{t}counter"])
        });
        assert!(reply.as_error().is_some(), "the script returned {reply:?}");
        assert_eq!(client.call_until_success(["GET", "{t}counter"]), Value::Null);
        let statistics = client.call_until_success(["INFO", "commandstats"]);
        statistics.as_str().unwrap().contains("cmdstat_incr:calls=1,")
    });
    assert_eq!(client.call_until_success(["DBSIZE"]), 2000.into());
}

/// A client retries the refused write after the whole pipeline, which would reverse the two.
#[test]
fn refusal_covers_the_rest_of_a_slow_pipeline() {
    let mut cluster = start_with_large_slot(1);
    wait_until("a refusal while the list loads", DEFAULT_TIMEOUT, || {
        let mut connection = restart_owner(&mut cluster);
        send_lines(&mut connection, "RPUSH {t}list first\nBLPOP other 2\nRPUSH {t}list second");
        let [first, _, second] = [(); 3].map(|()| connection.receive().unwrap());
        assert!(!is_retryable(&first) || is_retryable(&second), "{first:?}, then {second:?}");
        is_retryable(&first)
    });
}

/// Undoing the script's write would cancel the load that its next attempt needs.
#[test]
fn script_completes_although_it_writes_before_using_a_large_list() {
    let mut cluster = start_with_large_slot(1);
    restart_owner(&mut cluster);
    let script = "redis.call('INCR', KEYS[1]) return redis.call('EXISTS', '{t}list')";
    let mut client = cluster.connect();
    assert_eq!(client.call_until_success(["EVAL", script, "1", "{t}counter"]), 1.into());
    assert_eq!(client.call_until_success(["GET", "{t}counter"]), "1".into());
}

/// P5. Storage refuses a deposed owner's reads, so the script's load can never finish.
#[test]
fn script_that_loads_a_large_key_releases_a_lost_slot() {
    let mut cluster = start_with_large_slot(3);
    let mut client = cluster.connect();
    let first_owner = cluster.find_owner("{t}");
    cluster.kill(first_owner);
    client.call_until_success(["GET", "{t}counter"]);
    let owner = cluster.find_owner("{t}");
    let mut connection = wait_for_service(&cluster, owner);
    let script = "redis.call('INCR', KEYS[1]) return redis.call('LLEN', '{t}list')";
    connection.send(["EVAL", script, "1", "{t}counter"]).unwrap();
    std::thread::sleep(Duration::from_millis(100));

    cluster.pause(owner);
    cluster.find_nodes(Role::Storage).into_iter().for_each(|index| cluster.restart(index));
    let mut compute_nodes = cluster.find_nodes(Role::Compute);
    compute_nodes.retain(|index| ![first_owner, owner].contains(index));
    wait_for_service(&cluster, compute_nodes[0]);
    cluster.resume(owner);
    let address = &cluster.node(owner).address;
    let mut connection = Connection::open_with_timeout(address, Duration::from_secs(10)).unwrap();
    connection.try_call(["GET", "{t}counter"]).expect("the deposed owner does not answer");
}
