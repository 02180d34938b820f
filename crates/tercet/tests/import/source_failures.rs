//! Failovers and disconnections of a live source.

use std::sync::mpsc::RecvTimeoutError::Timeout;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tercet_bench::testbed::{Replication, Testbed};
use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, wait_until};

use crate::data_set::call_all;
use crate::source_safety::wait_for_info;
use crate::standalone_source::{call_commands, start_server};
use crate::support::{
    LIBRARY, Migration, start_both_sides, start_valkey_cluster, wait_for_gossip, wait_for_reply,
};

#[test]
fn follows_the_failover_of_a_standalone_source_to_a_new_replica() {
    let (mut cluster, primary, replica) =
        (Cluster::builder().compute_nodes(1).start(), start_server(), start_server());
    let mut client = cluster.connect();
    let importer = Migration::start_import(&mut cluster, &[&primary.address()]);
    call_commands(&mut replica.connect(), &[&format!("REPLICAOF 127.0.0.1 {}", primary.port())]);
    wait_for_info(&mut primary.connect(), &format!("port={},state=online", replica.port()));
    call_commands(&mut primary.connect(), &["INCR count", "FAILOVER"]);
    wait_for_info(&mut replica.connect(), "role:master");
    call_commands(&mut replica.connect(), &["INCR count"]);
    wait_for_reply(&mut client, "GET count", "2".into());
    importer.cut_over_with_retries();
}

#[test]
fn follows_the_promoted_replica_of_a_standalone_primary_that_does_not_answer() {
    let (mut cluster, primary, replica) =
        (Cluster::builder().compute_nodes(1).start(), start_server(), start_server());
    let (mut client, unknown_port) = (cluster.connect(), cluster.allocate_port());
    call_commands(&mut replica.connect(), &[&format!("REPLICAOF 127.0.0.1 {}", primary.port())]);
    wait_for_info(&mut primary.connect(), &format!("port={},state=online", replica.port()));
    let mut importer = Migration::start_import(&mut cluster, &[&primary.address()]);
    let mut connection = primary.connect();
    call_commands(&mut connection, &[&format!("CONFIG SET port {unknown_port}")]);
    call_commands(&mut replica.connect(), &["REPLICAOF NO ONE", "SET a 1"]);
    wait_for_reply(&mut client, "GET a", "1".into());
    call_commands(&mut connection, &[&format!("CONFIG SET port {}", primary.port())]);
    assert!(importer.request_cut_over(|| {}), "the source has two primaries");
    drop(primary);
    importer.cut_over_with_retries();
}

#[test]
fn removed_replica_does_not_prevent_a_cut_over() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (servers, address) = start_valkey_cluster(Replication::Async);
    wait_for_gossip(&servers);
    let importer = Migration::start_import(&mut cluster, &[&address]);
    let mut replica = Connection::open(&servers.get_nodes()[3].address).unwrap();
    call_commands(&mut replica, &["CLUSTER RESET HARD", "CLUSTER SET-CONFIG-EPOCH 100"]);
    importer.cut_over_with_retries();
}

#[test]
fn leaves_a_silent_primary_for_its_successor() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, (servers, address)) =
        (cluster.connect(), start_valkey_cluster(Replication::Async));
    wait_for_gossip(&servers);
    let mut importer = Migration::start_import(&mut cluster, &[&address]);
    kill_process(Pid::from_raw(servers.get_nodes()[0].pid as i32).unwrap(), Signal::STOP).unwrap();
    let mut successor = Connection::open(&servers.get_nodes()[3].address).unwrap();
    call_commands(&mut successor, &["CLUSTER FAILOVER TAKEOVER", "SET b 1"]);
    wait_for_reply(&mut client, "GET b", "1".into());
    assert!(importer.read_output().contains("the shard has another primary"));
}

#[test]
fn refuses_the_cut_over_from_a_primary_that_the_others_do_not_confirm() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (servers, address) = start_valkey_cluster(Replication::None);
    let mut importer = Migration::start_import(&mut cluster, &[&address]);
    let id = Connection::open(&address).unwrap().call(["CLUSTER", "MYID"]);
    for node in &servers.get_nodes()[1..] {
        Connection::open(&node.address).unwrap().call(["CLUSTER", "FORGET", id.as_str().unwrap()]);
    }
    assert!(importer.request_cut_over(|| {}));
}

#[test]
fn refuses_the_cut_over_from_a_standalone_primary_whose_replica_was_promoted() {
    let (mut cluster, primary, replica) =
        (Cluster::builder().compute_nodes(1).start(), start_server(), start_server());
    let attach_replica = || {
        call_commands(
            &mut replica.connect(),
            &[&format!("REPLICAOF 127.0.0.1 {}", primary.port())],
        );
        wait_for_info(&mut replica.connect(), "master_link_status:up");
    };
    attach_replica();
    let mut importer = Migration::start_import(&mut cluster, &[&primary.address()]);
    call_commands(&mut replica.connect(), &["REPLICAOF NO ONE", "SET a 1"]);
    assert!(importer.request_cut_over(|| {}));
    attach_replica();
    importer.cut_over_with_retries();
}

#[test]
fn import_through_a_differing_replica_has_the_keys_of_the_primary() {
    let (mut cluster, primary, replica) =
        (Cluster::builder().compute_nodes(1).start(), start_server(), start_server());
    call_commands(&mut primary.connect(), &["SET a 1", "CONFIG SET min-replicas-to-write 1"]);
    call_commands(&mut replica.connect(), &[&format!("REPLICAOF 127.0.0.1 {}", primary.port())]);
    wait_for_info(&mut replica.connect(), "master_link_status:up");
    wait_for_info(&mut primary.connect(), "min_slaves_good_slaves:1");
    call_commands(&mut replica.connect(), &["CONFIG SET replica-read-only no", "SET a 2"]);
    // The writes of this delay are both in the snapshot and in the replica's stream.
    call_commands(&mut primary.connect(), &["CONFIG SET repl-diskless-sync-delay 1"]);
    let importer = std::thread::scope(|scope| {
        let (_stop_sender, stop_receiver) = std::sync::mpsc::channel::<()>();
        let mut connection = primary.connect();
        scope.spawn(move || {
            while stop_receiver.recv_timeout(Duration::from_millis(1)) == Err(Timeout) {
                call_commands(&mut connection, &["INCR count"]);
            }
        });
        Migration::start_import(&mut cluster, &[&primary.address()])
    });
    importer.cut_over_with_retries();
    assert_eq!(cluster.connect().call_until_success(["GET", "a"]), "1".into());
    let verify = ["import", "--verify", "--source", &primary.address()];
    cluster.run_command(&verify);
    // The verification reads the primary too.
    cluster.connect().call_until_success(["SET", "a", "2"]);
    Migration::spawn(&mut cluster, &verify).assert_exit(1, "differ");
}

/// Such a primary closes the connection as soon as it has sent the snapshot.
#[test]
fn slow_reader_gets_the_whole_snapshot_of_a_primary_that_counts_replicas() {
    let (mut cluster, primary) = (Cluster::builder().compute_nodes(1).start(), start_server());
    let fill = "for n = 1, 800 do redis.call('SET', '{a}' .. n, ('x'):rep(10000)) end";
    primary.connect().call(["EVAL", fill, "1", "{a}"]);
    cluster.connect().call_until_success(["EVAL", fill, "1", "{a}"]);
    call_commands(
        &mut primary.connect(),
        &["CONFIG SET min-replicas-to-write 1 rdbcompression no"],
    );
    let mut blocker = cluster.connect().connect_to_owner("a").unwrap();
    let spin = "local start = os.clock() while os.clock() < start + 3 do end";
    blocker.send(["EVAL", spin, "1", "{a}"]).unwrap();
    Migration::spawn(&mut cluster, &["import", "--verify", "--source", &primary.address()])
        .assert_exit(0, "0 differences");
}

#[test]
fn removes_a_library_that_a_refused_cut_over_loaded() {
    let (mut cluster, mut client, server, mut source) = start_both_sides(&[]);
    let mut importer = Migration::start_import(&mut cluster, &[&server.address()]);
    source.call_until_success(["FUNCTION", "LOAD", LIBRARY]);
    std::thread::scope(|scope| {
        let cut_over = scope.spawn(|| assert!(importer.request_cut_over(|| {})));
        while !cut_over.is_finished() {
            source.call_until_success(["INCR", "count"]);
        }
    });
    assert_eq!(client.call(["FUNCTION", "LIST"]).as_array().unwrap().len(), 1);
    source.call_until_success(["FUNCTION", "FLUSH"]);
    importer.cut_over_with_retries();
    assert_eq!(client.call(["FUNCTION", "LIST"]).as_array().unwrap(), []);
}

#[test]
fn refuses_the_cut_over_while_libraries_change() {
    let (mut cluster, _, server, mut source) = start_both_sides(&[]);
    let mut importer = Migration::start_import(&mut cluster, &[&server.address()]);
    std::thread::scope(|scope| {
        let cut_over = scope.spawn(|| assert!(importer.request_cut_over(|| {})));
        while !cut_over.is_finished() {
            source.call_until_success(["FUNCTION", "LOAD", "REPLACE", LIBRARY]);
        }
    });
}

#[test]
fn check_survives_a_disconnection_and_handles_sigterm() {
    let (mut cluster, _, server, mut source) =
        start_both_sides(&["--rdb-key-save-delay", "100000"]);
    (0..600).for_each(|index| drop(call_all(&mut source, &[&format!("SET {index} 1")])));
    let mut importer = Migration::spawn(&mut cluster, &["import", "--source", &server.address()]);
    wait_for_reply(&mut source, "CLIENT KILL TYPE replica", 1.into());
    wait_until("the second check", DEFAULT_TIMEOUT, || {
        importer.read_output().matches("Checking").count() > 1
    });
    importer.send_signal(Signal::TERM);
    importer.assert_exit(1, "nothing was written");
}

#[test]
fn check_finds_a_key_of_a_slot_that_its_primary_does_not_own() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (servers, address) = start_valkey_cluster(Replication::None);
    let id = Connection::open(&servers.get_nodes()[2].address).unwrap().call(["CLUSTER", "MYID"]);
    let start = format!("CLUSTER SETSLOT 15495 IMPORTING {}", id.as_str().unwrap());
    call_commands(
        &mut Connection::open(&address).unwrap(),
        &[&start, "ASKING", "SET a 1", "CLUSTER SETSLOT 15495 STABLE"],
    );
    Migration::spawn(&mut cluster, &["import", "--source", &address])
        .assert_exit(1, "nothing was written");
}
