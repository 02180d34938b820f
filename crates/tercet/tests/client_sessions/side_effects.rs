//! What scripts and transactions do outside their slot.

use crate::support::{Client, start_single_node};

const KILLED_REPLY: &str = "-ERR Script killed after script-time-limit...";

#[test]
fn flushall_has_no_effect_if_its_script_or_transaction_is_killed() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("MSET a 1 b 2\nCONFIG SET script-time-limit 20", "+OK | +OK");
    for (commands, queue_replies) in [
        ("EVAL 'redis.call(\"FLUSHALL\") while true do end' 1 a", ""),
        ("EVAL 'redis.call(\"FLUSHDB\") while true do end' 0", ""),
        ("EVAL 'redis.call(\"FLUSHDB\") redis.call(\"GET\", \"a\") while true do end' 0", ""),
        ("MULTI\nFLUSHALL\nEVAL 'while true do end' 1 a\nEXEC", "+OK | +QUEUED | +QUEUED | "),
    ] {
        client.assert_replies(commands, &format!("{queue_replies}{KILLED_REPLY}"));
        client.wait_for_reply("MGET a b", "[");
        client.assert_replies("MGET a b", "['1', '2']");
    }
}

#[test]
fn flushall_precedes_the_later_commands_of_its_script_or_transaction() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let script = "'redis.call(\"FLUSHALL\") \
        return {redis.call(\"DBSIZE\"), redis.call(\"INCR\", \"a\"), redis.call(\"KEYS\", \"*\")}'";
    for (commands, expected) in [
        (format!("EVAL {script} 1 a"), "[0, 1, ['a']]"),
        (format!("EVAL {script} 0"), "[0, 1, ['a']]"),
        (
            "MULTI\nFLUSHALL\nINCR a\nDBSIZE\nEXEC".to_owned(),
            "+OK | +QUEUED | +QUEUED | +QUEUED | [+OK, 1, 1]",
        ),
    ] {
        client.assert_replies("MSET a 5 {a}2 5 b 5", "+OK");
        client.assert_replies(&format!("{commands}\nKEYS *"), &format!("{expected} | ['a']"));
    }
}

#[test]
fn killed_transaction_reports_a_change_that_remains() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies(
        "MULTI\nSET a 1\nCONFIG SET script-time-limit 20\nEVAL 'while true do end' 1 a\nEXEC",
        "+OK | +QUEUED | +QUEUED | +QUEUED | -UNKNOWNOUTCOME The writes were undone, but 'config|set'...",
    );
    client.wait_for_reply("MGET a", "[");
    client.assert_replies("GET a", "null");
    client.assert_replies("EVAL 'redis.call(\"READONLY\") while true do end' 0", KILLED_REPLY);
    assert!(client.call_for_text("CLIENT INFO").contains(" flags=N "));
}

#[test]
fn wait_does_not_count_writes_that_are_not_logged_yet() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("EVAL 'return redis.call(\"WAIT\", 1, 0)' 0", "0");
    client.assert_replies(
        "MULTI\nSET a 1\nWAIT 1 0\nWAITAOF 1 1 0\nEXEC\nWAIT 1 0",
        "+OK | +QUEUED | +QUEUED | +QUEUED | [+OK, 0, [0, 0]] | 1",
    );
}

#[test]
fn script_that_has_called_a_write_finishes_above_maxmemory() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("CONFIG SET maxmemory 1", "+OK");
    client.wait_for_reply("SET b 1", "OOM");
    let set = "return redis.call(\"SET\", KEYS[1], 1)";
    client.assert_replies(&format!("EVAL '{set}' 1 a"), "-OOM...");
    client.assert_replies(&format!("EVAL 'redis.call(\"DEL\", KEYS[1]) {set}' 1 a"), "+OK");
}
