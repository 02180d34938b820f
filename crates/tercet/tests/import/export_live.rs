use std::sync::mpsc::TryRecvError;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tercet_bench::experiment::Experiment;
use tercet_bench::generator::Run;
use tercet_bench::testbed::{Replication, Testbed};
use tercet_differential::{ReferenceProgram, generate_commands};
use tercet_testkit::{Cluster, ClusterClient, Connection, ReferenceServer, Role, Value};

use crate::data_set::{assert_fails_with, call_all, fill_log, read_all_types, write_all_types};
use crate::support::{
    Migration, start_both_sides, start_source, start_valkey_cluster, wait_for_gossip,
    wait_for_reply,
};

#[track_caller]
pub fn assert_no_difference(cluster: &Cluster, address: &str) {
    let output = cluster.run_command(&["export", "--verify", "--target", address]);
    assert!(output.ends_with(" keys: 0 differences.\n"), "{output}");
}

pub fn start_export<'a>(cluster: &'a mut Cluster, target: &ReferenceServer) -> Migration<'a> {
    Migration::start(cluster, &["export", "--target", &target.address()])
}

#[test]
fn follows_random_commands_of_every_type() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, (server, mut target)) =
        (cluster.connect(), start_source("valkey-server", &[]));
    write_all_types(&mut client);
    let mut connection = client.connect_to_owner("key").unwrap();
    let exporter = start_export(&mut cluster, &server);
    let programs = [ReferenceProgram::Redis, ReferenceProgram::Redis, ReferenceProgram::Valkey];
    let mut sessions: Vec<_> =
        (0..66).map(|seed| generate_commands(seed, programs[seed as usize % 3])).collect();
    // Each round reaches the target by itself, so that most keys get deltas and not replacements.
    for round in 0..30 {
        let commands: Vec<_> = sessions.iter_mut().flat_map(|session| session.take(10)).collect();
        for command in &commands {
            // Within a transaction, no command blocks.
            connection.send(["MULTI"]).unwrap();
            connection.send(command).unwrap();
            connection.send(["EXEC"]).unwrap();
        }
        (0..3 * commands.len()).for_each(|_| drop(connection.receive().unwrap()));
        call_all(&mut client, &[&format!("SET round {round}")]);
        wait_for_reply(&mut target, "GET round", round.to_string().as_str().into());
    }
    exporter.cut_over();
    assert_no_difference(&cluster, &server.address());
    assert!(read_all_types(&mut target) == read_all_types(&mut client));
    assert_eq!(target.call(["KEYS", "tercet-*"]), Value::Array(Vec::new()));
}

#[test]
fn key_survives_when_its_renewal_arrives_after_the_target_has_expired_it() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, (server, mut target)) =
        (cluster.connect(), start_source("valkey-server", &[]));
    let exporter = start_export(&mut cluster, &server);
    let writes = [
        "RPUSH list a b",
        "HSET fields old 1",
        "HSET twice old 1",
        "PEXPIRE list 4000",
        "HPEXPIRE fields 4000 FIELDS 1 old",
        "SET expired 1 PX 4000",
    ];
    call_all(&mut client, &writes);
    wait_for_reply(&mut target, "EXISTS expired", 1.into());
    exporter.send_signal(Signal::STOP);
    let renewals = [
        "EXPIRE list 9000",
        "RPUSH list c",
        "HSET fields new 2",
        "PEXPIRE twice 2000",
        "HSET twice new 2",
        "PERSIST twice",
    ];
    call_all(&mut client, &renewals);
    for key in ["expired", "list", "fields"] {
        wait_for_reply(&mut target, &format!("EXISTS {key}"), 0.into());
    }
    exporter.send_signal(Signal::CONT);
    exporter.cut_over();
    let reads = ["LRANGE list 0 -1", "PEXPIRETIME list", "HGETALL fields", "HGETALL twice"];
    assert_eq!(call_all(&mut target, &reads), call_all(&mut client, &reads));
    assert_eq!(call_all(&mut target, &["LLEN list", "HLEN twice"]), [3.into(), 2.into()]);
    assert_no_difference(&cluster, &server.address());
}

#[test]
fn resumes_from_the_markers_after_a_kill_lost_writes_and_an_expired_log() {
    let mut cluster = Cluster::builder()
        .compute_nodes(1)
        .env("TERCET_MAX_RETAINED_WAL", "0")
        .env("TERCET_MEMTABLE_SIZE", "1MiB")
        .start();
    let arguments = ["--enable-debug-command", "yes"];
    let (mut client, (server, mut target)) =
        (cluster.connect(), start_source("redis-server", &arguments));
    let export = ["export", "--target", &server.address()];
    call_all(&mut target, &["SET foreign 1"]);
    assert_fails_with(cluster.build_command(&export), "1 slots of the target have keys");
    call_all(&mut client, &["RPUSH list 1", "SET {list}deleted 1"]);
    let exporter = Migration::start(&mut cluster, &[&export[..], &["--overwrite"]].concat());
    assert_eq!(
        call_all(&mut target, &["EXISTS foreign", "LLEN list", "SAVE"])[..2],
        [0.into(), 1.into()]
    );
    call_all(&mut client, &["RPUSH list 2"]);
    wait_for_reply(&mut target, "LLEN list", 2.into());
    exporter.send_signal(Signal::KILL);

    // The target returns to its snapshot, as if a replica with that state had been promoted.
    call_all(&mut client, &["RPUSH list 3"]);
    let mut exporter = start_export(&mut cluster, &server);
    wait_for_reply(&mut target, "LLEN list", 3.into());
    call_all(&mut target, &["DEBUG RELOAD NOSAVE"]);
    exporter.wait_for_output("the target has lost writes");
    wait_for_reply(&mut target, "LLEN list", 3.into());

    exporter.send_signal(Signal::STOP);
    call_all(&mut client, &["DEL {list}deleted", "RPUSH list 4"]);
    fill_log(exporter.cluster);
    exporter.send_signal(Signal::CONT);
    wait_for_reply(&mut target, "LLEN list", 4.into());
    exporter.wait_until_following();
    // Only the last step has copied keys.
    assert!(!exporter.cut_over().contains("after 0 keys"));
    assert_no_difference(&cluster, &server.address());
}

#[test]
fn round_trip_under_game_load_survives_a_failover_on_each_side() {
    let mut cluster = Cluster::start();
    let (servers, address) = start_valkey_cluster(Replication::Async);
    wait_for_gossip(&servers);
    let flags = "--players 5000 --leaderboard-members 20000 --threads 1 --connections 12 \
        --no-busy-poll --warmup 0s --duration 8s --rate 2000";
    let Experiment { workload, load, .. } = Experiment::parse_flags(flags).unwrap();
    let mut endpoint = servers.get_endpoint();
    workload.preload(&endpoint, &load).unwrap();
    let path = cluster.directory().join("lsns").display().to_string();
    Migration::start(&mut cluster, &["import", "--source", &address, "--lsn-file", &path])
        .cut_over();

    endpoint.addresses = cluster.get_addresses(Role::Compute);
    let mut client = cluster.connect().with_timeout(Duration::from_secs(1));
    let mut target = ClusterClient::new(servers.get_endpoint().addresses);
    let send_signal = |index: usize, signal| {
        kill_process(Pid::from_raw(servers.get_nodes()[index].pid as i32).unwrap(), signal)
            .unwrap();
    };
    let mut exporter = std::thread::scope(|scope| {
        scope.spawn(|| workload.measure(&Run::new(&endpoint, &load, Default::default())).unwrap());
        let exporter = Migration::start(
            &mut cluster,
            &["export", "--target", &address, "--from-lsn-file", &path],
        );
        // The replica of the first primary misses these writes, and is then promoted.
        let mut primary = Connection::open(&address).unwrap();
        send_signal(3, Signal::STOP);
        primary.call(["CLIENT", "KILL", "TYPE", "replica"]);
        call_all(&mut client, &["RPUSH b 1", "RPUSH b 2"]);
        wait_for_reply(&mut target, "LLEN b", 2.into());
        send_signal(0, Signal::KILL);
        send_signal(3, Signal::CONT);
        let mut replica = Connection::open(&servers.get_nodes()[3].address).unwrap();
        assert!(replica.call(["CLUSTER", "FAILOVER", "TAKEOVER"]).is_ok());
        let owner = exporter.cluster.find_owner("b");
        exporter
            .cluster
            .kill_nodes(&exporter.cluster.find_nodes_in_zone(&exporter.cluster.node(owner).zone));
        exporter
    });
    exporter.wait_for_output("the target has lost writes");
    wait_for_reply(&mut client, "LLEN b", 2.into());
    exporter.wait_until_following();
    let output = exporter.cut_over();
    assert!(output.contains("after 0 keys"), "{output}");
    assert_no_difference(&cluster, &servers.get_nodes()[1].address);
    assert!(!std::fs::exists(path).unwrap());
}

#[test]
fn refuses_the_cut_over_while_clients_write() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, (server, _)) = (cluster.connect(), start_source("redis-server", &[]));
    let mut exporter = start_export(&mut cluster, &server);
    std::thread::scope(|scope| {
        let (_stop_sender, stop_receiver) = std::sync::mpsc::channel::<()>();
        scope.spawn(move || {
            while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
                client.call(["INCR", "count"]);
            }
        });
        exporter.wait_until_following();
        exporter.send_signal(Signal::USR1);
        exporter.wait_for_output("Cut-over refused: clients still write");
    });
    exporter.send_signal(Signal::TERM);
    exporter.assert_exit(1, "the export is incomplete");
    let standalone = ReferenceServer::start("redis-server", &[]);
    let export = cluster.build_command(&["export", "--target", &standalone.address()]);
    assert_fails_with(export, "the target is not a cluster");
}

#[test]
fn busy_slot_catches_up_while_its_renewed_keys_expire_in_the_target() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    let exporter = start_export(&mut cluster, &server);
    let create = "for n = 1, 2500 do redis.call('SET', '{a}' .. n, 1, 'PX', 2000 + 20 * n) end";
    client.call_until_success(["EVAL", create, "1", "{a}"]);
    wait_for_reply(&mut target, "EXISTS {a}2500", 1.into());
    exporter.send_signal(Signal::STOP);
    let renew = "for n = 1, 2500 do redis.call('EXPIRE', '{a}' .. n, 9000) end";
    client.call_until_success(["EVAL", renew, "1", "{a}"]);
    wait_for_reply(&mut target, "EXISTS {a}1", 0.into());
    exporter.send_signal(Signal::CONT);
    while target.call_until_success(["EXISTS", "{a}count"]) == 0.into() {
        client.call_until_success(["INCR", "{a}count"]);
        // Its first deadline is after 32 s.
        assert_eq!(target.call_until_success(["EXISTS", "{a}1500"]), 1.into());
    }
    exporter.cut_over_with_retries();
    cluster.run_command(&["export", "--verify", "--target", &server.address()]);
}
