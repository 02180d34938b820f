//! INFO, CLIENT, CONFIG, SLOWLOG, LATENCY, MONITOR and metrics.

use std::io::{Read, Write};
use std::net::TcpStream;

use tercet_testkit::Role;

use crate::support::{Client, start_single_node};

#[test]
fn statistics_count_what_clients_did() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies(
        "CONFIG RESETSTAT\nSET a 1 EX 1000\nSET {a}b 1\nLPUSH a x\nGET",
        "+OK | +OK | +OK | -WRONGTYPE... | -ERR...",
    );
    assert_eq!(client.read_info_counter("total_error_replies"), 2);
    let info = client.call_for_text("INFO all");
    for expected in [
        "db0:keys=2,expires=1",
        "cmdstat_set:calls=2,",
        "errorstat_WRONGTYPE:count=1\r",
        "rejected_calls=1,",
    ] {
        assert!(info.contains(expected), "{info} lacks {expected}");
    }
    client.assert_replies(
        "CLUSTER SLOT-STATS ORDERBY key-count LIMIT 1",
        "[[15495, ['key-count', 2,...",
    );

    client.assert_replies("EVAL \"return {err='session_3f9c is locked'}\" 0", "-session_3f9c...");
    let node = cluster.node(cluster.find_nodes(Role::Compute)[0]);
    let mut stream = TcpStream::connect(node.get_flag("--metrics-listen").unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut metrics = String::new();
    stream.read_to_string(&mut metrics).unwrap();
    for expected in [
        "tercet_compute_keys 2\n",
        "tercet_compute_command_duration_seconds_count{command=\"set\"} 2\n",
        "tercet_compute_errors_total{code=\"WRONGTYPE\"} 1\n",
        "tercet_compute_errors_total{code=\"OTHER\"} 1\n",
    ] {
        assert!(metrics.contains(expected), "{metrics} lacks {expected}");
    }
    assert!(!metrics.contains("session_3f9c"), "{metrics}");
}

#[test]
fn average_ttl_is_the_mean_over_keys_with_a_deadline() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    for (command, expected_seconds) in [
        ("SET a 1", 0),
        ("SET b 1 EX 1000", 1000),
        ("EXPIRE a 5000", 3000),
        ("SET b 2 EX 3000", 4000),
        ("PERSIST a", 3000),
        ("DEL b", 0),
    ] {
        client.call(command);
        let info = client.call_for_text("INFO keyspace");
        let ttl_ms: u64 = info.trim_end().rsplit_once("avg_ttl=").unwrap().1.parse().unwrap();
        assert_eq!((ttl_ms / 1000).next_multiple_of(500), expected_seconds, "after {command}");
    }
}

#[test]
fn error_in_a_script_is_counted_once_whether_caught_or_not() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies(
        "SET k v\nEVAL 'redis.pcall(\"LPOP\", \"k\") redis.call(\"LPOP\", \"k\")' 1 k",
        "+OK | -WRONGTYPE...",
    );
    assert_eq!(client.read_info_counter("total_error_replies"), 2);
}

#[test]
fn monitor_and_slow_log_show_commands_without_passwords() {
    let cluster = start_single_node();
    let [mut client, mut monitor] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client
        .assert_replies("CONFIG SET slowlog-log-slower-than 0 latency-monitor-threshold 5", "+OK");
    monitor.assert_replies("MONITOR", "+OK");
    client.assert_replies(
        "SET k \"a\\nb\"\nAUTH default secret\nACL SETUSER alice >secret\nDEBUG SLEEP 0.02",
        "+OK | +OK | +OK | +OK",
    );
    for expected in [r#"] "SET" "k" "a\nb""#, r#"] "AUTH" "(redacted)" "(redacted)""#] {
        let line = monitor.receive();
        assert!(line.as_str().unwrap().ends_with(expected), "{line:?}");
    }
    let slow_log = format!("{:?}", client.call("SLOWLOG GET"));
    assert!(slow_log.contains("SETUSER") && !slow_log.contains("secret"), "{slow_log}");
    client.assert_replies("LATENCY LATEST", "[['command', ...");
}

#[test]
fn client_commands_name_list_silence_and_kill_connections() {
    let cluster = start_single_node();
    let [mut client, mut other] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client.assert_replies(
        "CLIENT SETNAME 'a b'\nCLIENT SETNAME worker",
        "-ERR Client names... | +OK",
    );
    client.assert_replies(
        "CLIENT REPLY SKIP\nINCR n\nCLIENT REPLY OFF\nINCR n\nCLIENT REPLY ON\nGET n",
        "+OK | '2'",
    );
    let id = client.call("CLIENT ID");
    let line = other.call_for_text(&format!("CLIENT LIST ID {id:?}"));
    assert!(line.contains(" name=worker ") && line.contains(" cmd=client|id "), "{line}");
    other.assert_replies(&format!("CLIENT KILL ID {id:?}"), "1");
    client.assert_closed();
}

#[test]
fn invalid_config_set_changes_nothing() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    for (setting, expected) in
        [("hz x", "integer"), ("maxclients 1", "--max-clients"), ("unknown 1", "'unknown'")]
    {
        let reply = client.call(&format!("CONFIG SET slowlog-max-len 5 {setting}"));
        assert!(reply.as_error().unwrap().contains(expected), "{reply:?}");
    }
    client.assert_replies("CONFIG GET slowlog-max*", "['slowlog-max-len', '128']");
}

#[test]
fn idle_timeout_spares_subscribers() {
    let cluster = start_single_node();
    let [mut subscriber, mut client] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    subscriber.call("SUBSCRIBE c");
    client.assert_replies("CONFIG SET timeout 1", "+OK");
    client.assert_closed();
    subscriber.assert_replies("PING", "['pong', '']");
}

#[test]
fn monitor_omits_a_large_value() {
    let cluster = start_single_node();
    let [mut monitor, mut client] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    monitor.assert_replies("MONITOR", "+OK");
    assert!(client.0.call(["SET", "k", &"x".repeat(2 << 20)]).is_ok());
    assert!(monitor.receive().as_str().unwrap().ends_with(r#""k" "... (more arguments)""#));
}

#[test]
fn error_codes_of_scripts_do_not_hide_those_of_an_outage() {
    let cluster = crate::support::configure_single_node().threads(1).start();
    let mut client = Client::connect_to_first(&cluster);
    for code in (0..200).map(|index| format!("CODE{index}")).chain(["UNKNOWNOUTCOME".to_owned()]) {
        client.call(&format!("EVAL 'return redis.error_reply(\"{code} text\")' 0"));
    }
    assert!(client.call_for_text("INFO errorstats").contains("errorstat_UNKNOWNOUTCOME:count=1"));
}
