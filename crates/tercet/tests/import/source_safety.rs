//! An import does not weaken its source's guarantees.

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, ReferenceServer, wait_until};

use crate::data_set::assert_fails_with;
use crate::support::Migration;

pub fn wait_for_info(connection: &mut Connection, expected: &str) {
    wait_until(expected, DEFAULT_TIMEOUT, || {
        connection.call(["INFO"]).as_str().unwrap().contains(expected)
    });
}

#[test]
fn importer_does_not_count_for_min_replicas_to_write_or_wait() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let no_delay = ["--repl-diskless-sync-delay", "0"];
    let primary = ReferenceServer::start("redis-server", &no_delay);
    let replica = ReferenceServer::start("redis-server", &no_delay);
    let (address, mut connection) = (primary.address(), primary.connect());
    let require_replicas = |count| {
        assert!(primary.connect().call(["CONFIG", "SET", "min-replicas-to-write", count]).is_ok());
    };
    require_replicas("1");
    let import = cluster.build_command(&["import", "--source", &address]);
    assert_fails_with(import, "would count the importer for min-replicas-to-write");

    require_replicas("0");
    let importer = Migration::start_import(&mut cluster, &[&address]);
    connection.call(["INCR", "count"]);
    assert_eq!(connection.call(["WAIT", "1", "500"]), 0.into());
    replica.connect().call(["REPLICAOF", "127.0.0.1", &primary.port().to_string()]);
    wait_for_info(&mut replica.connect(), "master_link_status:up");
    require_replicas("1");
    wait_for_info(&mut connection, "min_slaves_good_slaves:1");
    assert_eq!(connection.call(["INCR", "count"]), 2.into());
    wait_until("the write arrives through the replica", DEFAULT_TIMEOUT, || {
        client.call_until_success(["GET", "count"]) == "2".into()
    });
    importer.cut_over();
    cluster.run_command(&["import", "--verify", "--source", &address]);

    client.call_until_success(["FLUSHALL"]);
    let _importer = Migration::start_import(&mut cluster, &[&address]);
    drop(replica);
    wait_for_info(&mut connection, "connected_slaves:0");
    assert!(connection.call(["INCR", "count"]).as_error().unwrap().starts_with("NOREPLICAS"));
}

#[test]
fn source_shuts_down_without_waiting_and_its_last_write_is_imported() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let arguments = ["--repl-diskless-sync-delay", "0", "--shutdown-timeout", "60"];
    let server = ReferenceServer::start("valkey-server", &arguments);
    let _importer = Migration::start_import(&mut cluster, &[&server.address()]);
    let (mut connection, start) = (server.connect(), Instant::now());
    connection.set_timeout(2 * DEFAULT_TIMEOUT);
    connection.call(["SET", "last", "1"]);
    assert!(connection.try_call(["SHUTDOWN"]).is_err());
    assert!(start.elapsed() < Duration::from_secs(30), "the shutdown took {:?}", start.elapsed());
    wait_until("the last write", DEFAULT_TIMEOUT, || {
        client.call_until_success(["GET", "last"]) == "1".into()
    });
}
