//! `XADD IDMP` recognizes a repeated request wherever its stream has been meanwhile.

use tercet_testkit::{
    Cluster, ClusterClient, DEFAULT_TIMEOUT, Role, Value, find_tercet_binary, wait_until,
};

use crate::support::{Client, configure_single_node, drain_owner};

/// Adds an entry with each kind of message ID, and returns their IDs.
fn send_messages(client: &mut ClusterClient, key: &str, round: usize) -> [Value; 2] {
    let round = round.to_string();
    [
        client.call_until_success(["XADD", key, "IDMP", "shop", &round, "*", "item", "sword"]),
        client.call_until_success(["XADD", key, "IDMPAUTO", "shop", "*", "round", &round]),
    ]
    .map(|id| if id.as_error().is_none() { id } else { panic!("{id:?}") })
}

fn create_stream(client: &mut ClusterClient, key: &str, padding_bytes: usize) {
    client.call_until_success(["XADD", key, "*", "padding", &"x".repeat(padding_bytes)]);
    client.call_until_success(["XCFGSET", key, "IDMP-DURATION", "86400"]);
}

#[test]
fn messages_survive_crashes_moves_and_a_restore() {
    let mut cluster = Cluster::start();
    let (mut client, mut ids) = (cluster.connect(), Vec::new());
    create_stream(&mut client, "events", 1);
    for round in 0..4 {
        ids.push(send_messages(&mut client, "events", round));
        match round {
            0 => cluster.restart(cluster.find_owner("events")),
            1 => drain_owner(&cluster, "events"),
            2 => {
                let storage_nodes = cluster.find_nodes(Role::Storage);
                storage_nodes.into_iter().for_each(|index| cluster.restart(index));
                cluster.restart(cluster.find_owner("events"));
            }
            _ => {
                let backup = cluster.directory().join("backup").display().to_string();
                cluster.run_command(&["backup", &backup]);
                client.call_until_success(["DEL", "events"]);
                cluster.run_command(&["restore", &backup]);
            }
        }
        for (round, expected) in ids.iter().enumerate() {
            assert_eq!(&send_messages(&mut client, "events", round), expected);
        }
    }
    assert_eq!(client.call_until_success(["XLEN", "events"]), 9.into());
}

#[test]
fn messages_survive_eviction() {
    const LIMIT_BYTES: u64 = 2_000_000;
    let cluster = configure_single_node().env("TERCET_MAX_MEMORY", LIMIT_BYTES).start();
    let (mut client, mut observer) = (cluster.connect(), Client::connect_to_first(&cluster));
    let keys = Vec::from_iter((0..100).map(|index| format!("events:{index}")));
    let ids = Vec::from_iter(keys.iter().map(|key| {
        create_stream(&mut client, key, 60_000);
        send_messages(&mut client, key, 0)
    }));
    wait_until("eviction", DEFAULT_TIMEOUT, || {
        observer.read_info_counter("used_memory_dataset") <= LIMIT_BYTES
    });
    for (key, expected) in keys.iter().zip(&ids) {
        assert_eq!(&send_messages(&mut client, key, 0), expected, "{key}");
    }
}

#[test]
#[ignore = "needs the path of a release with cluster version 6 in PREVIOUS_BINARY"]
fn message_ids_are_refused_until_the_upgrade_is_finalized() {
    let previous = std::env::var_os("PREVIOUS_BINARY").unwrap();
    let mut cluster = configure_single_node().binary(previous).start();
    cluster.stop_supervisor();
    let binary = find_tercet_binary();
    for index in 0..cluster.nodes().len() {
        cluster.node_mut(index).argv[0] = binary.display().to_string();
        cluster.restart(index);
    }
    cluster.connect().call_until_success(["XADD", "s", "1-0", "f", "v"]);
    let mut client = Client::connect_to_first(&cluster);
    for command in [
        "XADD s IDMPAUTO p * f v",
        "XCFGSET s IDMP-MAXSIZE 5",
        "XIDMPRECORD s p m 1-0",
        "ACL SETUSER user -script|show",
        "ACL SETUSER user (+xcfgset)",
    ] {
        let reply = client.call(command);
        assert!(reply.as_error().is_some_and(|error| error.contains("version 7")), "{reply:?}");
    }
    let controllers = cluster.get_addresses(Role::Controller).join(",");
    wait_until("the upgrade is finalized", DEFAULT_TIMEOUT, || {
        let mut command = std::process::Command::new(&binary);
        command.args(["finalize-upgrade", "--controllers", &controllers]);
        command.output().unwrap().status.success()
    });
    client.wait_for_reply("XCFGSET s IDMP-MAXSIZE 5", "+OK");
}

/// The tests have no Redis 8.6, so Tercet runs the exporter's script in its place.
#[test]
fn live_export_notices_a_message_that_its_target_has_not_expired() {
    const SCRIPT: &str = include_str!("../../../tercet-export/src/live/apply.lua");
    let cluster = configure_single_node().start();
    let mut client = cluster.connect();
    client.call_until_success(["MSET", "{s}run", "1", "{s}marker", "start"]);
    let ids = [(); 2].map(|()| client.call_until_success(["XADD", "s", "*", "item", "sword"]));
    let results =
        [("start", "first", &ids[0]), ("first", "second", &ids[1])].map(|(old, new, id)| {
            let header =
                ["EVAL", SCRIPT, "1", "{s}marker", old, new, "unknown", "{s}run", "1", "0"];
            let command = ["5", "record_message", "s", "shop", "order", id.as_str().unwrap()];
            client.call_until_success([&header[..], &command].concat())
        });
    assert_eq!(results, [1.into(), 0.into()]);
    assert_eq!(client.call_until_success(["GET", "{s}marker"]), "unknown".into());
}
