//! Writes and failures between the steps of an export's start and cut-over.

use rustix::process::{Pid, Signal, kill_process};
use tercet_bench::testbed::{Replication, Testbed};
use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_until};

use crate::data_set::{
    assert_fails_with, call_all, recover_from_third_replica, stop_third_replica,
};
use crate::export_live::start_export;
use crate::support::{
    LIBRARY, Migration, start_both_sides, start_valkey_cluster, wait_for_gossip, wait_for_reply,
};

#[test]
fn refuses_late_changes_and_a_disconnected_replica() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, (servers, address)) =
        (cluster.connect(), start_valkey_cluster(Replication::Async));
    wait_for_gossip(&servers);
    let mut exporter = Migration::start(&mut cluster, &["export", "--target", &address]);
    let mut primary = Connection::open(&address).unwrap();
    let signal_replica = |signal| {
        kill_process(Pid::from_raw(servers.get_nodes()[3].pid as i32).unwrap(), signal).unwrap()
    };
    for command in [["SET", "late", "1"], ["FUNCTION", "LOAD", LIBRARY]] {
        primary.call(["CONFIG", "RESETSTAT"]);
        signal_replica(Signal::STOP);
        let is_refused = exporter.request_cut_over(|| {
            wait_until("the exporter sends WAIT", DEFAULT_TIMEOUT, || {
                let info = primary.call(["INFO", "everything"]);
                ["blocked_clients:1", "cmdstat_wait:"]
                    .iter()
                    .any(|text| info.as_str().unwrap().contains(text))
            });
            client.call_until_success(command);
            signal_replica(Signal::CONT);
        });
        assert!(is_refused, "{command:?}");
    }
    signal_replica(Signal::STOP);
    primary.call(["CLIENT", "KILL", "TYPE", "replica"]);
    assert!(exporter.request_cut_over(|| {}));
    signal_replica(Signal::CONT);
    exporter.cut_over_with_retries();

    assert!(primary.call(["FUNCTION", "DELETE", "shop"]).is_ok());
    assert_fails_with(
        cluster.build_command(&["export", "--verify", "--target", &address]),
        "differs",
    );
}

#[test]
fn resumes_after_a_failure_in_the_deletion_of_the_markers() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    call_all(&mut client, &["SET {1}key 1"]);
    let exporter = start_export(&mut cluster, &server);
    // Only the marker of the slot with the key can be deleted.
    target.call_until_success(["ACL", "SETUSER", "default", "-del", "(+del ~tercet-export:{1})"]);
    exporter.send_signal(Signal::USR1);
    exporter.assert_exit(1, "");
    assert_eq!(
        call_all(&mut target, &["EXISTS tercet-export:{1}", "ACL SETUSER default +del"])[0],
        0.into()
    );
    call_all(&mut client, &["INCR {1}key"]);
    start_export(&mut cluster, &server).cut_over();
    assert_eq!(call_all(&mut target, &["GET {1}key", "DBSIZE"]), ["2".into(), 1.into()]);
}

#[test]
fn rollback_refuses_a_target_with_another_history() {
    let (mut cluster, _, server, mut source) = start_both_sides(&["--enable-debug-command", "yes"]);
    let (address, path) =
        (server.address(), cluster.directory().join("lsns").display().to_string());
    call_all(&mut source, &["RPUSH list first", "SAVE", "RPUSH list second"]);
    Migration::start_import(&mut cluster, &[&address, "--lsn-file", &path]).cut_over();
    call_all(&mut source, &["DEBUG RELOAD NOSAVE", "DEBUG CHANGE-REPL-ID"]);
    Migration::spawn(&mut cluster, &["export", "--target", &address, "--from-lsn-file", &path])
        .assert_exit(1, "pass --overwrite");
}

#[test]
fn setrange_that_resembles_pfcount_prevents_a_cut_over() {
    let (mut cluster, mut client, server, _) = start_both_sides(&[]);
    client.call_until_success(["SETRANGE", "key", "20", "x"]);
    let mut exporter = start_export(&mut cluster, &server);
    std::thread::scope(|scope| {
        let cut_over = scope.spawn(|| assert!(exporter.request_cut_over(|| {})));
        for count in (0_u64..).take_while(|_| !cut_over.is_finished()) {
            client.call_until_success([&b"SETRANGE"[..], b"key", b"8", &count.to_le_bytes()]);
        }
    });
}

#[test]
fn cut_over_fails_if_a_replica_misses_the_deletion_of_the_markers() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (servers, address) = start_valkey_cluster(Replication::Async);
    wait_for_gossip(&servers);
    let exporter = Migration::start(&mut cluster, &["export", "--target", &address]);
    let [mut primary, mut other_primary] =
        [0, 1].map(|index| Connection::open(&servers.get_nodes()[index].address).unwrap());
    let signal_replica = |index: usize, signal| {
        kill_process(Pid::from_raw(servers.get_nodes()[index].pid as i32).unwrap(), signal).unwrap()
    };
    let read_info =
        |node: &mut Connection| node.call(["INFO", "everything"]).as_str().unwrap().to_owned();
    // The second shard holds the cut-over until the first has confirmed its replica.
    signal_replica(4, Signal::STOP);
    exporter.send_signal(Signal::USR1);
    wait_until("only the second shard waits", DEFAULT_TIMEOUT, || {
        let info = read_info(&mut primary);
        read_info(&mut other_primary).contains("blocked_clients:1")
            && info.contains("cmdstat_wait:")
            && info.contains("blocked_clients:0")
    });
    signal_replica(3, Signal::STOP);
    signal_replica(4, Signal::CONT);
    exporter.assert_exit(1, "the cut-over is incomplete");
}

#[test]
fn pfcount_does_not_prevent_a_cut_over() {
    let (mut cluster, client, server, server_client) = start_both_sides(&[]);
    let address = server.address();
    for (arguments, mut source) in [
        (&["import", "--source", &address][..], server_client),
        (&["export", "--overwrite", "--target", &address], client),
    ] {
        let script = "for index = 1, 5000 do redis.call('PFADD', '{a}' .. index, ARGV[1]) end";
        source.call_until_success(["EVAL", script, "1", "a", arguments[0]]);
        let migration = Migration::start(&mut cluster, arguments);
        std::thread::scope(|scope| {
            let cut_over = scope.spawn(|| migration.cut_over());
            for index in (1..=5000).take_while(|_| !cut_over.is_finished()) {
                source.call_until_success(["PFCOUNT", &format!("{{a}}{index}")]);
                std::thread::sleep(std::time::Duration::from_millis(5));
            }
        });
    }
}

#[test]
fn slot_whose_lsns_are_reused_after_a_data_loss_is_copied_again() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    call_all(&mut client, &["SET {a}first 1"]);
    let exporter = start_export(&mut cluster, &server);
    stop_third_replica(exporter.cluster);
    call_all(&mut client, &["SET {a}lost 1", "SET {a}lost 2", "SET {a}lost 3", "SET {a}lost 4"]);
    wait_for_reply(&mut target, "GET {a}lost", "4".into());
    exporter.send_signal(Signal::TERM);
    exporter.assert_exit(1, "");

    recover_from_third_replica(&mut cluster);
    for index in 0..10 {
        call_all(&mut client, &[&format!("SET {{a}}new{index} 1")]);
    }
    assert_eq!(call_all(&mut client, &["EXISTS {a}lost"]), [0.into()]);
    start_export(&mut cluster, &server).cut_over_with_retries();
    cluster.run_command(&["export", "--verify", "--target", &server.address()]);
}

#[test]
fn rollback_copies_a_slot_whose_lsns_are_reused_after_a_data_loss() {
    let (mut cluster, mut client, server, mut source) = start_both_sides(&[]);
    let (address, path) =
        (server.address(), cluster.directory().join("lsns").display().to_string());
    call_all(&mut source, &["SET {a}lost 1"]);
    stop_third_replica(&cluster);
    Migration::start_import(&mut cluster, &[&address, "--lsn-file", &path]).cut_over();
    recover_from_third_replica(&mut cluster);
    for index in 0..20 {
        call_all(&mut client, &[&format!("SET {{a}}new{index} 1")]);
    }
    Migration::start(&mut cluster, &["export", "--target", &address, "--from-lsn-file", &path])
        .cut_over_with_retries();
    cluster.run_command(&["export", "--verify", "--target", &address]);
}

#[test]
fn missing_keys_are_fetched_while_a_storage_node_is_silent() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    let script = "for index = 1, 3000 do redis.call(ARGV[1], '{a}' .. index, ARGV[2]) end";
    client.call_until_success(["EVAL", script, "1", "a", "SET", "1"]);
    let exporter = start_export(&mut cluster, &server);
    exporter.cluster.pause(exporter.cluster.find_nodes(Role::Storage)[2]);
    target.call_until_success(["EVAL", script, "1", "a", "EXPIRE", "0"]);
    client.call_until_success(["EVAL", script, "1", "a", "EXPIRE", "9000"]);
    wait_for_reply(&mut target, "GET {a}3000", "1".into());
}

#[test]
fn renamed_large_set_is_written_in_several_calls() {
    check_rename_of_large_key("SADD", "SCARD");
}

#[test]
fn renamed_large_list_is_written_in_several_calls() {
    check_rename_of_large_key("RPUSH", "LLEN");
}

fn check_rename_of_large_key(add_command: &str, length_command: &str) {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    let script = "for index = 1, 600000 do redis.call(ARGV[1], KEYS[1], 'member' .. index) end";
    // After a timeout, the retry and the next commands would get BUSY.
    client = client.with_timeout(DEFAULT_TIMEOUT);
    assert_eq!(
        client.call_until_success(["EVAL", script, "1", "{a}old", add_command]),
        tercet_resp::Value::Null
    );
    let mut exporter = start_export(&mut cluster, &server);
    call_all(&mut target, &["CONFIG RESETSTAT"]);
    call_all(&mut client, &["RENAME {a}old {a}new", &format!("{add_command} {{a}}new last")]);
    wait_for_reply(&mut target, &format!("{length_command} {{a}}new"), 600_001.into());
    let statistics = target.call_until_success(["INFO", "commandstats"]);
    let counts = statistics.as_str().unwrap().lines().filter_map(|line| {
        line.strip_prefix("cmdstat_eval")?.split(['=', ',']).nth(1)?.parse::<usize>().ok()
    });
    let call_count: usize = counts.sum();
    assert!(call_count > 8, "{call_count} calls");
    let output = exporter.read_output();
    assert!(!output.contains("has lost writes"), "{output}");
    exporter.cut_over_with_retries();
    cluster.run_command(&["export", "--verify", "--target", &server.address()]);
}

#[test]
fn target_that_can_evict_keys_is_refused() {
    let flags = ["--maxmemory", "1gb", "--maxmemory-policy", "volatile-lru"];
    let (mut cluster, _, server, mut target) = start_both_sides(&flags);
    Migration::spawn(&mut cluster, &["export", "--target", &server.address()])
        .assert_exit(1, "needs noeviction");
    assert_eq!(call_all(&mut target, &["DBSIZE", "CONFIG SET maxmemory 0"])[0], 0.into());
    start_export(&mut cluster, &server).cut_over();
}

#[test]
fn eviction_ends_the_export_and_the_next_run_copies_the_key() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    call_all(&mut client, &["SET session 1 EX 9000"]);
    for is_exporter_running in [true, false] {
        let exporter = start_export(&mut cluster, &server);
        assert_eq!(call_all(&mut target, &["GET session"]), ["1".into()]);
        exporter.send_signal(if is_exporter_running { Signal::STOP } else { Signal::KILL });
        // A request of the exporter between these would get OOM.
        let mut connection = server.connect();
        let commands =
            b"CONFIG SET maxmemory-policy volatile-lru maxmemory-eviction-tenacity 100\n\
            CONFIG SET maxmemory 1\nCONFIG SET maxmemory 1gb\nEXISTS session\n";
        connection.send_raw(commands).unwrap();
        assert_eq!([(); 4].map(|()| connection.receive().unwrap())[3], 0.into());
        if is_exporter_running {
            call_all(&mut target, &["CONFIG SET maxmemory-policy noeviction"]);
            exporter.send_signal(Signal::USR1);
            exporter.send_signal(Signal::CONT);
            exporter.assert_exit(1, "has evicted keys");
        } else {
            Migration::spawn(&mut cluster, &["export", "--target", &server.address()])
                .assert_exit(1, "needs noeviction");
            call_all(&mut target, &["CONFIG SET maxmemory-policy noeviction"]);
        }
    }
    start_export(&mut cluster, &server).cut_over();
    assert_eq!(call_all(&mut target, &["GET session", "DBSIZE"]), ["1".into(), 1.into()]);
}

#[test]
fn key_that_was_evicted_between_two_runs_is_copied_again() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    call_all(&mut client, &["SET session 1 EX 9000"]);
    let exporter = start_export(&mut cluster, &server);
    exporter.send_signal(Signal::TERM);
    exporter.assert_exit(1, "resumes if it is run again");
    let commands = [
        "CONFIG SET maxmemory-policy volatile-lru maxmemory-eviction-tenacity 100",
        "CONFIG SET maxmemory 1",
        "CONFIG SET maxmemory 0 maxmemory-policy noeviction",
        "EXISTS session",
    ];
    assert_eq!(call_all(&mut target, &commands)[3], 0.into());
    start_export(&mut cluster, &server).cut_over();
    assert_eq!(call_all(&mut target, &["GET session"]), ["1".into()]);
}
