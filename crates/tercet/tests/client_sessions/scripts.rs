//! EVAL, SCRIPT and FUNCTION on a cluster.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::support::{Client, configure_single_node, drain_owner, start_single_node};

const ENDLESS_WRITER: &str = "EVAL 'redis.call(\"SET\", KEYS[1], \"torn\") while true do end' 1 k";

#[test]
fn script_may_use_undeclared_keys_of_one_slot() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let digest = client.call_for_text(
        "SCRIPT LOAD 'return {redis.call(\"INCR\", ARGV[1]), redis.call(\"INCR\", ARGV[2])}'",
    );
    client.assert_replies(&format!("EVALSHA {digest} 1 a {{a}}x {{a}}y"), "[1, 1]");
    client.assert_replies(&format!("EVALSHA {digest} 0 {{a}}x {{a}}y"), "[2, 2]");
    client.assert_replies(
        &format!("EVALSHA {digest} 0 {{a}}x b"),
        "-ERR Script attempted to access keys that do not hash to the same slot...",
    );
    client.assert_replies(&format!("SCRIPT FLUSH\nEVALSHA {digest} 0"), "+OK | -NOSCRIPT...");
}

#[test]
fn endless_script_blocks_only_its_slot_and_is_undone_when_killed() {
    let cluster = configure_single_node().threads(1).start();
    let [mut runner, mut other] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    other.assert_replies("SET k old\nCONFIG SET busy-reply-threshold 10", "+OK | +OK");
    runner.send(&format!("MULTI\nSET {{k}}2 torn\n{ENDLESS_WRITER}\nEXEC"));
    other.wait_for_reply("GET k", "BUSY");
    other.assert_replies("INCR unrelated\nSCRIPT KILL", "1 | +OK");
    runner.assert_received("+OK | +QUEUED | +QUEUED | -ERR Script killed by user...");
    other.wait_for_reply("MGET k {k}2", "[");
    other.assert_replies("MGET k {k}2\nSCRIPT KILL", "['old', null] | -NOTBUSY...");

    other.assert_replies("CONFIG SET script-time-limit 20", "+OK");
    runner.assert_replies(
        "EVAL 'while true do end' 0",
        "-ERR Script killed after script-time-limit...",
    );
}

#[test]
fn function_stats_shows_a_running_function_until_it_is_killed() {
    let cluster = start_single_node();
    let [mut runner, mut other] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let library = "#!lua name=a\nredis.register_function('spin', function() while true do end end)";
    runner.0.call(["FUNCTION", "LOAD", library]);
    runner.send("FCALL spin 1 k x");
    other.wait_for_reply("FUNCTION STATS", "duration_ms");
    other.assert_replies(
        "FUNCTION STATS\nSCRIPT KILL\nFUNCTION KILL",
        "['running_script', ['name', 'spin', 'command', ['FCALL', 'spin', '1', 'k', 'x'], \
         'duration_ms', ... | -NOTBUSY... | +OK",
    );
    runner.assert_received("-ERR Script killed by user with FUNCTION KILL...");
    other.assert_replies(
        "FUNCTION STATS",
        "['running_script', null, 'engines', ['LUA', ['libraries_count', 1, 'functions_count', 1]]]",
    );
}

#[test]
fn endless_script_does_not_prevent_a_handoff() {
    let cluster = Cluster::start();
    let [mut runner, mut other] = [(); 2].map(|()| Client::connect_to_owner(&cluster, "k"));
    runner.send(ENDLESS_WRITER);
    other.wait_for_reply("INFO commandstats", "cmdstat_set");
    drain_owner(&cluster, "k");
    runner.assert_received("-MOVED...");
    assert_eq!(cluster.connect().call_until_success(["EXISTS", "k"]).as_integer(), Some(0));
}

/// The slots of a node that registers late after a restart are taken over, and then return.
fn wait_until_stable(cluster: &Cluster) {
    wait_until("every compute node has slots, and none is moving", DEFAULT_TIMEOUT, || {
        let output = cluster.build_command(&["status", "--json"]).output().unwrap();
        serde_json::from_slice::<serde_json::Value>(&output.stdout).is_ok_and(|status| {
            let mut nodes = status["compute_nodes"].as_array().unwrap().iter();
            status["is_stable"] == true
                && status["problems"].as_array().unwrap().is_empty()
                && nodes.all(|node| node["slot_count"].as_u64().unwrap() > 0)
        })
    });
}

#[test]
fn functions_reach_every_node_and_survive_a_restart() {
    let mut cluster = Cluster::start();
    let library = "#!lua name=counter\nredis.register_function('increment', function(keys) return redis.call('INCR', keys[1]) end)";
    let reply = Client::connect_to_first(&cluster).0.call(["FUNCTION", "LOAD", library]);
    assert_eq!(reply.as_str(), Some("counter"));
    for expected in ["1", "2"] {
        wait_until_stable(&cluster);
        for key in ["a", "b", "c"] {
            Client::connect_to_owner(&cluster, key)
                .assert_replies(&format!("FCALL increment 1 {key}"), expected);
        }
        cluster.stop_supervisor();
        cluster.start_supervisor();
    }
}

#[test]
fn long_scripts_share_a_thread_even_if_one_waits_for_the_slot_of_another() {
    let cluster = configure_single_node().threads(1).start();
    let [mut holder, mut waiter, mut other] = [(); 3].map(|()| Client::connect_to_first(&cluster));
    holder.send("EVAL 'redis.call(\"EXISTS\", \"k\") while true do end' 1 k");
    other.wait_for_reply("INFO commandstats", "cmdstat_exists");
    waiter.send(
        "EVAL 'for i = 1, 1e6 do end redis.call(\"TIME\") return redis.call(\"INCR\", \"k\")' 0",
    );
    other.wait_for_reply("INFO commandstats", "cmdstat_time");
    other.assert_replies("EVAL 'for i = 1, 1e6 do end return 7' 0\nSCRIPT KILL", "7 | +OK");
    holder.assert_received("-ERR Script killed by user...");
    waiter.assert_received("1");
}

#[test]
fn node_wide_busy_refuses_the_rest_of_a_pipeline() {
    let cluster = start_single_node();
    let [mut runner, mut other] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    other.assert_replies("CONFIG SET busy-reply-scope node busy-reply-threshold 1", "+OK");
    runner.send("EVAL 'while true do end' 1 held");
    other.wait_for_reply("PING", "BUSY");
    // The script ends while the filler executes.
    other.send(&format!("INCR k\nSCRIPT KILL\n{}INCR k", "UNWATCH\n".repeat(5000)));
    other.assert_received("-BUSY... | +OK");
    (0..5000).for_each(|_| other.assert_received("+OK"));
    other.assert_received("-BUSY...");
}

#[test]
fn purchase_example_grants_nothing_if_the_balance_is_not_an_integer() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let script = include_str!("../../../../examples/purchase/purchase.lua");
    let purchase = ["EVAL", script, "3", "{p}balance", "{p}inventory", "{p}receipt", "sword", "10"];
    client.assert_replies("SET {p}balance 100.0", "+OK");
    assert!(client.0.call(purchase).as_error().is_some());
    client.assert_replies("EXISTS {p}inventory\nSET {p}balance 100", "0 | +OK");
    assert_eq!(client.0.call(purchase), "charged".into());
}

#[test]
fn script_reads_streams_without_blocking_and_reports_denials_as_redis_does() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let call = "EVAL 'return redis.call(unpack(ARGV))' 1 a";
    client.assert_replies(&format!("{call} XREAD BLOCK 0 STREAMS a $"), "null");
    client.assert_replies(
        &format!("ACL SETUSER default -get\n{call} GET a"),
        "+OK | -ERR ACL failure in script: User default has no permissions to run the 'get'...",
    );
}

#[test]
fn member_cursor_survives_conversion_to_a_number() {
    let cluster = start_single_node();
    let script = "for index = 1, 2000 do redis.call(\"SADD\", KEYS[1], \"m\" .. index) end \
        local cursor, count = 0, 0 repeat \
        local page = redis.call(\"SSCAN\", KEYS[1], cursor) \
        cursor, count = tonumber(page[1]), count + #page[2] \
        until cursor == 0 or count > 2000 return count";
    Client::connect_to_first(&cluster).assert_replies(&format!("EVAL '{script}' 1 a"), "2000");
}

/// Redis would execute these scripts, so they do not expect an error after their first write.
#[test]
fn script_that_uses_a_second_slot_of_its_node_is_undone() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("SET a 0", "+OK");
    for shebang in ["", "#!lua flags=allow-cross-slot-keys\n"] {
        for function in ["call", "pcall"] {
            let source =
                format!("{shebang}redis.call('INCR', 'a') redis.{function}('SET', 'b', 1)");
            let request = ["EVAL", &source, "1", "a"];
            client.0.send(request).unwrap();
            client.assert_received("-ERR Script attempted to access keys...");
            client.assert_replies("GET a\nMULTI\nINCR a", "'0' | +OK | +QUEUED");
            client.0.send(request).unwrap();
            client.assert_received("+QUEUED");
            client.assert_replies("EXEC\nGET a", "-ERR Script attempted to access keys... | '0'");
        }
    }
}

#[test]
fn large_keys_of_a_script_or_transaction_may_together_exceed_the_memory_limit() {
    let cluster = configure_single_node().env("TERCET_MAX_MEMORY", "40MB").start();
    let mut client = Client::connect_to_first(&cluster);
    for index in 1..=6 {
        client.wait_for_reply(&format!("SETRANGE {{t}}{index} 17999999 x"), "18000000");
        client.wait_for_reply(&format!("BITOP NOT {{t}}{index} {{t}}{index}"), "18000000");
    }
    let script = "'local sum = 0 for n = 1, 6 do \
        sum = sum + redis.call(\"BITCOUNT\", \"{t}\" .. n, 0, 9999) end return sum'";
    client.wait_for_reply(
        &format!("EVAL {script} 6 {{t}}1 {{t}}2 {{t}}3 {{t}}4 {{t}}5 {{t}}6"),
        "480000",
    );
    client.wait_for_reply(&format!("EVAL {script} 1 t"), "480000");
    wait_until("the transaction executes", DEFAULT_TIMEOUT, || {
        let commands = String::from_iter((1..=6).map(|index| format!("BITCOUNT {{t}}{index}\n")));
        client.send(&format!("MULTI\n{commands}EXEC"));
        [(); 8].map(|()| client.receive())[7].as_array().is_some()
    });
}

#[test]
fn time_is_constant_within_a_transaction_or_script() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let script = "EVAL 'local time = redis.call(\"TIME\") for i = 1, 1e6 do end \
        return {time, redis.call(\"TIME\")}' 0";
    let reply = client.call(script);
    let script_times = reply.as_array().unwrap();
    assert_eq!(script_times[0], script_times[1]);
    client.assert_replies(&format!("MULTI\nTIME\n{script}"), "+OK | +QUEUED | +QUEUED");
    let reply = client.call("EXEC");
    let Some([time, later_times]) = reply.as_array() else { panic!("EXEC returned {reply:?}") };
    assert_eq!(*time, later_times.as_array().unwrap()[1]);
    assert_ne!(*time, script_times[0]);
}

#[test]
fn time_advances_in_a_busy_script() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("CONFIG SET busy-reply-threshold 10", "+OK");
    let script = "local first = redis.call('TIME') local deadline = os.clock() + 0.1 \
        repeat until os.clock() > deadline \
        return table.concat(redis.call('TIME'), '.') ~= table.concat(first, '.')";
    assert_eq!(client.0.call(["EVAL", script, "0"]).as_integer(), Some(1));
}
