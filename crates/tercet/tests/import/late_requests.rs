//! The requests of connections that `tercet restore` or `tercet import` has abandoned arrive after
//! the tool has exited and clients have written.

use std::process::Child;

use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, Value, wait_until};

use crate::data_set::call_all;
use crate::holding_proxy::HoldingProxy;
use crate::standalone_source::start_server;
use crate::support::{Migration, save_snapshot, start_source};

/// Enough that a key is written in parts.
const MEMBER_COUNT: i64 = 20_000;

fn write_board(client: &mut ClusterClient, key: &str) {
    let members =
        (0..MEMBER_COUNT).flat_map(|index| [index.to_string(), format!("member:{index}")]);
    client
        .call_until_success(Vec::from_iter(["ZADD".into(), key.into()].into_iter().chain(members)));
}

fn spawn_tool(cluster: &Cluster, arguments: &[&str]) -> Child {
    cluster.build_command(arguments).spawn().unwrap()
}

/// `arguments` must load the three boards into the empty `cluster`.
fn assert_late_writes_are_refused(cluster: &mut Cluster, arguments: &[&str]) {
    let proxy = HoldingProxy::start(cluster);
    let mut client = cluster.connect().with_timeout(std::time::Duration::from_secs(1));
    // The boards are in different slots, and each is held in a run of its own.
    let mut hold_key = |key: &str, during_retry: &dyn Fn()| {
        proxy.hold_request(key);
        let mut tool = spawn_tool(cluster, arguments);
        let held = proxy.wait_for_held_connection();
        during_retry();
        let held = held.disconnect_client();
        assert!(tool.wait().unwrap().success());
        client.call_until_success(["ZADD", key, "0", "new"]);
        held
    };
    let assert_intact = |key: &str, replies: String| {
        let actual = cluster.connect().call_until_success(["ZCARD", key]);
        assert_eq!(actual, (MEMBER_COUNT + 1).into(), "{key}: {replies}");
    };

    let held = hold_key("board:delayed", &|| {});
    assert_intact("board:delayed", held.deliver_requests(|| {}));

    let owner = cluster.find_owner("board:paused");
    let held = hold_key("board:paused", &|| cluster.pause(owner));
    assert_intact("board:paused", held.deliver_requests(|| cluster.resume(owner)));

    let owner = cluster.find_owner("board:returned");
    let held = hold_key("board:returned", &|| cluster.pause(owner));
    let successor = cluster.find_nodes(tercet_testkit::Role::Compute);
    cluster.resume(owner);
    cluster.kill(successor.into_iter().find(|&node| node != owner).unwrap());
    assert_intact("board:returned", "before the delivery".into());
    assert_intact("board:returned", held.deliver_requests(|| {}));
}

const BOARDS: [&str; 3] = ["board:delayed", "board:paused", "board:returned"];

#[test]
fn restore_is_exact_after_abandoned_requests_arrive() {
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    let location = cluster.directory().join("backups").display().to_string();
    BOARDS.iter().for_each(|key| write_board(&mut cluster.connect(), key));
    cluster.run_command(&["backup", &location]);
    assert_late_writes_are_refused(&mut cluster, &["restore", &location, "--overwrite"]);
}

#[test]
fn import_is_exact_after_abandoned_requests_arrive() {
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    let (server, mut source) = start_source("valkey-server", &[]);
    BOARDS.iter().for_each(|key| write_board(&mut source, key));
    let path = save_snapshot(&server);
    assert_late_writes_are_refused(&mut cluster, &["import", "--overwrite", "--rdb", &path]);
}

#[test]
fn write_of_an_interrupted_import_does_not_reach_the_next_import() {
    use rustix::process::{Pid, Signal, kill_process};

    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let proxy = HoldingProxy::start(&mut cluster);
    let mut client = cluster.connect();
    let [(old_server, mut old_source), (new_server, _)] =
        [(); 2].map(|()| start_source("valkey-server", &[]));
    call_all(&mut old_source, &["SET obsolete 1"]);
    let [old_path, new_path] = [&old_server, &new_server].map(save_snapshot);
    for signal in [Signal::TERM, Signal::KILL] {
        proxy.hold_request("obsolete");
        let mut tool = spawn_tool(&cluster, &["import", "--rdb", &old_path]);
        let held = proxy.wait_for_held_connection();
        kill_process(Pid::from_child(&tool), signal).unwrap();
        assert!(!tool.wait().unwrap().success());
        if signal == Signal::KILL {
            cluster.run_command(&["import", "--rdb", &new_path]);
        }
        let replies = held.disconnect_client().deliver_requests(|| {});
        assert_eq!(client.call_until_success(["DBSIZE"]), 0.into(), "{signal:?}: {replies}");
    }
}

#[test]
fn interrupted_finish_can_be_repeated() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let proxy = HoldingProxy::start(&mut cluster);
    let (mut client, (server, _)) = (cluster.connect(), start_source("valkey-server", &[]));
    cluster.run_command(&["import", "--rdb", &save_snapshot(&server), "--slots", "0-16383"]);
    proxy.hold_request("DELIFEQ");
    let mut tool = spawn_tool(&cluster, &["import", "--finish"]);
    let _held = proxy.wait_for_held_connection();
    tool.kill().and_then(|()| tool.wait()).unwrap();
    // As if the first deletion had arrived.
    let guard = format!("tercet-import:{{{}}}", tercet_resp::find_slot_tag(0));
    client.call_until_success(["DEL", &guard]);
    cluster.run_command(&["import", "--finish"]);
    assert_eq!(client.call_until_success(["DBSIZE"]), 0.into());
}

#[test]
fn transaction_is_not_repeated_after_a_client_has_changed_its_marker() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let proxy = HoldingProxy::start(&mut cluster);
    let (mut client, (server, mut source)) =
        (cluster.connect(), start_source("valkey-server", &[]));
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    proxy.hold_request("INCRBY");
    call_all(&mut source, &["INCRBY gold 100"]);
    let held = proxy.wait_for_held_connection();
    importer.send_signal(rustix::process::Signal::STOP);
    held.disconnect_client().deliver_requests(|| {});
    let markers = client.call_until_success(["KEYS", "tercet-import:*:0"]);
    let marker = markers.as_array().unwrap()[0].as_str().unwrap();
    client.call_until_success(["SET", marker, "other"]);
    importer.send_signal(rustix::process::Signal::CONT);
    importer.assert_exit(1, "another client has changed key");
    assert_eq!(call_all(&mut client, &["GET gold"]), ["100".into()]);
}

#[test]
fn abandoned_request_neither_stops_the_clock_nor_replaces_a_library() {
    let format_library = |result| {
        format!(
            "#!lua name=library\nredis.register_function('get', function() return {result} end)"
        )
    };
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let proxy = HoldingProxy::start(&mut cluster);
    let mut client = cluster.connect();
    let (server, mut source) = start_source("valkey-server", &[]);
    source.call_until_success(["FUNCTION", "LOAD", &format_library(1)]);
    ["import-clock-ms", "name=library"].into_iter().for_each(|text| proxy.hold_request(text));
    let held = std::thread::scope(|scope| {
        scope.spawn(|| Migration::start_import(&mut cluster, &[&server.address()]).cut_over());
        [(); 2].map(|()| proxy.wait_for_held_connection().disconnect_client())
    });
    client.call_until_success(["FUNCTION", "LOAD", "REPLACE", &format_library(2)]);
    let replies = held.map(|connection| connection.deliver_requests(|| {}));

    assert_eq!(client.call_until_success(["FCALL", "get", "1", "key"]), 2.into(), "{replies:?}");
    client.call_until_success(["SET", "key", "1", "PX", "1"]);
    wait_until("the key expires", DEFAULT_TIMEOUT, || {
        client.call_until_success(["GET", "key"]) == Value::Null
    });
}

#[test]
fn import_leaves_a_connection_that_reached_another_node() {
    let (mut cluster, server) = (Cluster::builder().compute_nodes(2).start(), start_server());
    let proxy = HoldingProxy::start(&mut cluster);
    server.connect().call(["SET", "key", "value"]);
    proxy.misroute_connection("EXISTS");
    cluster.run_command(&["import", "--rdb", &save_snapshot(&server)]);
    assert!(!proxy.is_misrouting_pending());
    assert_eq!(cluster.connect().call_until_success(["GET", "key"]), "value".into());
}
