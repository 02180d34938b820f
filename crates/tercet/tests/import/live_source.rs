use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use rustix::process::Signal;
use tercet_bench::experiment::Experiment;
use tercet_bench::generator::Run;
use tercet_bench::testbed::{Replication, Testbed};
use tercet_testkit::{
    Cluster, ClusterClient, Connection, DEFAULT_TIMEOUT, ReferenceServer, Role, Value, wait_until,
};

use crate::data_set::{assert_fails_with, call_all, read_all_types, write_all_types};
use crate::support::{
    Migration, start_source, start_valkey_cluster, wait_for_gossip, wait_for_reply,
};

#[test]
fn cuts_over_from_a_valkey_cluster_under_game_load() {
    let mut cluster = Cluster::start();
    let (source, address) = start_valkey_cluster(Replication::None);
    let flags = "--players 5000 --leaderboard-members 20000 --threads 1 --connections 12 \
        --no-busy-poll --warmup 0s --duration 5s --rate 5000";
    let Experiment { workload, load, .. } = Experiment::parse_flags(flags).unwrap();
    let endpoint = source.get_endpoint();
    workload.preload(&endpoint, &load).unwrap();
    let importer = std::thread::scope(|scope| {
        scope.spawn(|| workload.measure(&Run::new(&endpoint, &load, Default::default())).unwrap());
        Migration::start_import(&mut cluster, &[&address])
    });
    importer.cut_over();
    let output = cluster.run_command(&["import", "--verify", "--source", &address]);
    assert!(output.ends_with(" keys: 0 differences.\n"), "{output}");
    assert_eq!(cluster.connect().call_until_success(["ZCARD", "leaderboard:0"]), 20_000.into());
}

#[test]
fn applies_each_write_once_across_target_failures() {
    let mut cluster = Cluster::start();
    let (server, _) = start_source("valkey-server", &[]);
    let keys: Vec<_> = (0..100).map(|index| format!("counter:{index}")).collect();
    let mut importer = Migration::start_import(&mut cluster, &[&server.address()]);
    let mut client = importer.cluster.connect().with_timeout(Duration::from_secs(1));
    let (mut connection, keys) = (server.connect(), &keys);
    let round_count = std::thread::scope(|scope| {
        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let load = scope.spawn(move || {
            let mut round_count = 0;
            while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
                keys.iter().for_each(|key| _ = connection.call(["INCR", key]));
                round_count += 1;
            }
            round_count
        });
        let mut wait_for_progress = || {
            for key in &keys[..10] {
                let old_value = client.call_until_success(["GET", key]);
                wait_until(key, DEFAULT_TIMEOUT, || {
                    client.call_until_success(["GET", key]) != old_value
                });
            }
        };
        let cluster = &*importer.cluster;
        wait_for_progress();
        cluster.kill(cluster.find_owner(&keys[0]));
        wait_for_progress();
        let owner = cluster.find_owner(&keys[0]);
        cluster.pause(owner);
        wait_for_progress();
        cluster.resume(owner);
        // Longer than the commit timeout: transactions get UNKNOWNOUTCOME, and commit later.
        let storage_nodes = &cluster.find_nodes(Role::Storage)[..2];
        storage_nodes.iter().for_each(|&node| cluster.pause(node));
        std::thread::sleep(Duration::from_secs(4));
        storage_nodes.iter().for_each(|&node| cluster.resume(node));
        wait_for_progress();
        importer.send_signal(Signal::USR1);
        importer.wait_for_output("Cut-over refused: clients still write");
        drop(stop_sender);
        load.join().unwrap()
    });
    assert!(importer.cut_over().contains("transactions committed without a reply"));
    for key in keys {
        assert_eq!(
            client.call_until_success(["GET", key]).as_integer(),
            Some(round_count),
            "{key}"
        );
    }
}

#[test]
fn key_survives_when_its_ttl_extension_arrives_after_the_old_deadline() {
    let mut cluster = Cluster::start();
    let (mut client, (server, mut source)) = (cluster.connect(), start_source("redis-server", &[]));
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    call_all(&mut source, &["SET expired 1 PX 3000", "SET extended 1 PX 3000"]);
    wait_for_reply(&mut client, "GET extended", "1".into());
    importer.send_signal(Signal::STOP);
    call_all(&mut source, &["EXPIRE extended 9000", "INCR extended"]);
    wait_for_reply(&mut source, "GET expired", Value::Null);
    importer.send_signal(Signal::CONT);
    importer.cut_over();
    let reads = ["GET expired", "GET extended", "PEXPIRETIME extended"];
    assert_eq!(call_all(&mut client, &reads), call_all(&mut source, &reads));
    client.call_until_success(["SET", "later", "1", "PX", "1"]);
    wait_for_reply(&mut client, "GET later", Value::Null);
}

#[test]
fn follows_every_type_through_a_flush_and_both_kinds_of_resynchronization() {
    let mut cluster = Cluster::start();
    let mut client = cluster.connect();
    let arguments = ["--repl-diskless-sync", "no", "--enable-debug-command", "yes"];
    let (server, mut source) = start_source("valkey-server", &arguments);
    call_all(&mut source, &["SET flushed 1"]);
    let mut importer = Migration::start_import(&mut cluster, &[&server.address()]);
    call_all(&mut source, &["FLUSHALL", "INCR count", "CLIENT KILL TYPE replica", "INCR count"]);
    wait_for_reply(&mut client, "GET count", "2".into());
    wait_for_reply(&mut client, "GET flushed", Value::Null);
    assert!(!importer.read_output().contains("copying the shard again"));

    importer.send_signal(Signal::STOP);
    call_all(&mut source, &["CLIENT KILL TYPE replica", "DEL count", "DEBUG CHANGE-REPL-ID"]);
    importer.send_signal(Signal::CONT);
    importer.wait_for_output("copying the shard again");
    importer.wait_until_following();
    write_all_types(&mut source);
    call_all(
        &mut source,
        &["SPOP large:SADD 9", "INCRBYFLOAT float 0.1", "PFADD sketch a b", "PFCOUNT sketch"],
    );
    importer.cut_over();
    assert!(read_all_types(&mut client) == read_all_types(&mut source));
    cluster.run_command(&["import", "--verify", "--source", &server.address()]);
}

#[test]
fn follows_a_source_failover_and_refuses_a_resharding() {
    let mut cluster = Cluster::start();
    let mut client = cluster.connect();
    let (servers, address) = start_valkey_cluster(Replication::Async);
    wait_for_gossip(&servers);
    let mut source = ClusterClient::new(vec![address.clone()]);
    let importer = Migration::start_import(&mut cluster, &[&address]);
    call_all(&mut source, &["INCR a", "INCR b", "INCR c"]);
    let mut replica = Connection::open(&servers.get_nodes()[3].address).unwrap();
    assert!(replica.call(["CLUSTER", "FAILOVER"]).is_ok());
    let mut old_primary = Connection::open(&address).unwrap();
    wait_until("the failover", DEFAULT_TIMEOUT, || {
        old_primary.call(["ROLE"]).as_array().unwrap()[0] != "master".into()
    });
    call_all(&mut source, &["INCR a", "INCR b", "INCR c"]);
    for command in ["GET a", "GET b", "GET c"] {
        wait_for_reply(&mut client, command, "2".into());
    }
    let target_id =
        Connection::open(&servers.get_nodes()[1].address).unwrap().call(["CLUSTER", "MYID"]);
    // Valkey replicates this command before it executes it.
    replica.call(["CLUSTER", "SETSLOT", "0", "MIGRATING", target_id.as_str().unwrap()]);
    importer.assert_exit(1, "must not move slots");
}

#[test]
fn refuses_the_cut_over_after_a_primary_has_lost_a_slot() {
    let mut cluster = Cluster::start();
    let (server, _) = start_source("redis-server", &[]);
    let mut importer = Migration::start_import(&mut cluster, &[&server.address()]);
    assert!(server.connect().call(["CLUSTER", "DELSLOTS", "0"]).is_ok());
    importer.send_signal(Signal::USR1);
    importer.wait_for_output("Cut-over refused: the slots of");
    importer.send_signal(Signal::TERM);
    importer.assert_exit(1, "the import is incomplete: received SIGTERM");
}

#[test]
fn standalone_source_needs_its_password_and_supported_commands() {
    let mut cluster = Cluster::start();
    let mut client = cluster.connect();
    let server = ReferenceServer::start(
        "redis-server",
        &["--requirepass", "s3cret", "--repl-diskless-sync-delay", "0"],
    );
    let (address, path) = (server.address(), cluster.directory().join("password"));
    assert_fails_with(cluster.build_command(&["import", "--source", &address]), "NOAUTH");
    std::fs::write(&path, "s3cret\n").unwrap();
    let path = path.to_str().unwrap();
    let arguments = [&address, "--source-user", "importer", "--source-password-file", path];
    let mut connection = server.connect();
    connection.call(["AUTH", "s3cret"]);
    let user = "ACL SETUSER importer on >s3cret +psync +replconf +info +time +function|dump";
    assert!(connection.call(user.split(' ').collect::<Vec<_>>()).is_ok());
    let importer = Migration::start_import(&mut cluster, &arguments);
    connection.call(["PUBLISH", "channel", "text"]);
    assert!(importer.cut_over().contains("1 PUBLISH and SCRIPT commands were not forwarded"));

    let importer = Migration::start_import(&mut cluster, &arguments);
    connection.call(["MSET", "a", "1", "b", "2"]);
    wait_for_reply(&mut client, "GET b", "2".into());
    connection.call(["MOVE", "a", "1"]);
    let output = importer.assert_exit(1, "command \"MOVE\" \"a\" at offset");
    assert!(output.contains("the import is incomplete") && !output.contains("s3cret"), "{output}");
    let setting = client.call_until_success(["CONFIG", "GET", "import-clock-ms"]);
    assert_eq!(setting.get_field("import-clock-ms"), Some(&"0".into()));
}
