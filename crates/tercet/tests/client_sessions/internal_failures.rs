//! A failure that Redis does not have undoes the whole command, transaction or script.

use std::time::{Duration, SystemTime};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, wait_until};

use crate::support::{Client, configure_single_node, start_single_node};
use crate::uncommitted_writes::pause_all_threads;

#[test]
fn lock_timeout_undoes_the_script_or_transaction() {
    let cluster = start_single_node();
    let [mut client, mut holder] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client.assert_replies("MSET a 1 b 1", "+OK");
    holder.send("EVAL 'redis.call(\"ECHO\", 1) while true do end' 1 b");
    client.wait_for_reply("INFO commandstats", "cmdstat_echo");
    for (commands, expected) in [
        ("EVAL 'redis.call(\"INCR\", \"a\") redis.pcall(\"KEYS\", \"*\")' 1 a", "-TRYAGAIN..."),
        ("MULTI\nINCR a\nDBSIZE\nEXEC", "+OK | +QUEUED | +QUEUED | -TRYAGAIN..."),
    ] {
        Client::connect_to_first(&cluster).assert_replies(commands, expected);
        client.assert_replies("GET a", "'1'");
    }
}

#[test]
fn heap_limit_undoes_the_script_even_in_pcall() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let allocate = "local text = \"x\" while true do text = text .. text end";
    for body in [allocate.to_owned(), format!("pcall(function() {allocate} end)")] {
        client.assert_replies(
            &format!("EVAL 'redis.call(\"INCR\", \"a\") {body}' 1 a\nGET a"),
            "-ERR Script exceeded the memory limit... | null",
        );
    }
}

#[test]
fn limits_on_size_and_nesting_undo_the_transaction() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let long_source = "-".repeat(5 << 20);
    let requests: [&[&str]; 8] = [
        &["EVAL", &long_source, "0"],
        &["SCRIPT", "LOAD", &long_source],
        &["FUNCTION", "LOAD", &format!("#!lua name=shop\n{long_source}")],
        &["CLIENT", "SETNAME", &long_source],
        &["EVAL", "pcall(cmsgpack.unpack, ('\\145'):rep(1100) .. '\\1')", "0"],
        &["EVAL", "pcall(string.find, ('a'):rep(1100), ('a?'):rep(1100))", "0"],
        &["EVAL", "cjson.decode_max_depth(3000) cjson.decode(('['):rep(1100))", "0"],
        &["EVAL", "cjson.encode_max_depth(3000) local t = {} t.t = t cjson.encode(t)", "0"],
    ];
    for (index, request) in requests.into_iter().enumerate() {
        client.assert_replies("MULTI\nINCR a", "+OK | +QUEUED");
        client.0.call(request);
        assert!(client.call("EXEC").as_error().is_some(), "request {index}");
        client.assert_replies("GET a", "null");
    }
    // Redis has the default limit too.
    client.assert_replies("EVAL 'return not pcall(cjson.decode, (\"[\"):rep(1100))' 0", "1");
}

#[test]
fn scripts_that_wait_for_a_slot_use_a_bounded_number_of_stacks() {
    const CLIENT_COUNT: usize = 4000;
    tercet_bench::resources::raise_file_limit().unwrap();
    let cluster = configure_single_node().threads(1).start();
    let [mut holder, mut observer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    holder.assert_replies("CONFIG SET busy-reply-threshold 60000", "+OK");
    let mut clients = Vec::from_iter((0..CLIENT_COUNT).map(|_| Client::connect_to_first(&cluster)));
    holder.send("EVAL 'redis.call(\"TIME\") while true do end' 1 a");
    observer.wait_for_reply("INFO commandstats", "cmdstat_time");
    clients
        .iter_mut()
        .for_each(|client| client.send("PING\nEVAL 'return redis.call(\"EXISTS\", \"a\")' 0"));
    clients.iter_mut().for_each(|client| client.assert_received("+PONG"));
    // The waiting scripts start no later than this one.
    observer.assert_replies("EVAL 'return 1' 1 b\nPING", "1 | +PONG");
    let pid = cluster.node(cluster.find_nodes(Role::Compute)[0]).pid;
    let mapping_count =
        std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap().lines().count();
    assert!(mapping_count < 3 * CLIENT_COUNT, "{mapping_count} mappings");
    observer.assert_replies("SCRIPT KILL", "+OK");
    clients.iter_mut().for_each(|client| client.assert_received("0"));
}

#[test]
fn transaction_waits_for_the_memory_of_its_reply() {
    const VALUE_BYTES: usize = 12 << 20;
    let cluster = configure_single_node().env("TERCET_MAX_CLIENT_MEMORY", 8 << 20).start();
    let keys = ["a", "b", "c", "d"];
    let mut clients = keys.map(|_| Client::connect_to_first(&cluster));
    for key in keys {
        clients[0].call(&format!("SETRANGE {key} {} x", VALUE_BYTES - 1));
    }
    for (client, key) in clients.iter_mut().zip(keys) {
        let commands = format!("MULTI\nINCR {{{key}}}count\nGET {key}\nDEL {key}");
        client.assert_replies(&commands, "+OK | +QUEUED | +QUEUED | +QUEUED");
    }
    clients.iter_mut().for_each(|client| client.send("EXEC"));
    std::thread::scope(|scope| {
        for client in &mut clients {
            scope.spawn(|| {
                let reply = client.receive();
                let [count, value, _] = reply.as_array().unwrap() else { panic!("{reply:?}") };
                assert_eq!(*count, Value::Integer(1));
                assert_eq!(value.as_error(), None);
                assert_eq!(value.as_bytes().unwrap().len(), VALUE_BYTES);
            });
        }
    });
}

#[test]
fn transaction_reads_a_key_after_it_has_deleted_a_large_one() {
    let cluster = configure_single_node().env("TERCET_MAX_CLIENT_MEMORY", 8 << 20).start();
    let mut client = Client::connect_to_first(&cluster);
    let fill = "for _ = 1, 12 do redis.call(\"RPUSH\", KEYS[1], string.rep(\"x\", 2^20)) end";
    client.assert_replies(&format!("EVAL '{fill}' 1 a\nRPUSH {{a}}2 x"), "null | 1");
    client.assert_replies(
        "MULTI\nLRANGE a 0 -1\nDEL a\nLRANGE {a}2 0 -1",
        "+OK | +QUEUED | +QUEUED | +QUEUED",
    );
    assert_eq!(format!("{:?}", &client.call("EXEC").as_array().unwrap()[1..]), "[1, [\"x\"]]");
}

/// Returns a node that needs 20 s to load the hash `h`, and of which only the field `offer` is in
/// memory. That field expires `ttl_ms` after it is written.
fn start_with_loading_hash(ttl_ms: u64) -> (Cluster, Client, SystemTime) {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let fill =
        "for index = 1, 20000 do redis.call(\"HSET\", KEYS[1], index, string.rep(\"v\", 1000)) end";
    client.assert_replies(
        &format!("EVAL '{fill}' 1 h\nSET {{h}}small 1\nHSETEX h PX {ttl_ms} FIELDS 1 offer 1"),
        "null | +OK | 1",
    );
    let deadline = SystemTime::now() + Duration::from_millis(ttl_ms + 100);
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(index).set_flag("--max-total-load-rate", "1MB");
    cluster.restart(index);
    cluster.connect().call_until_success(["GET", "{h}small"]);
    let client = Client::connect_to_first(&cluster);
    (cluster, client, deadline)
}

#[test]
fn watch_fails_when_a_field_of_a_loading_hash_expires() {
    // A slow machine needs a longer lifetime, or the field expires before it is watched.
    let watch_live_field = |ttl_ms| {
        let (cluster, mut client, deadline) = start_with_loading_hash(ttl_ms);
        client.wait_for_reply("WATCH h", "+OK");
        (client.call("HGET h offer") == "1".into()).then_some((cluster, client, deadline))
    };
    let (_cluster, mut client, deadline) =
        [3000, 10_000, 40_000].into_iter().find_map(watch_live_field).unwrap();
    wait_until("the field has expired", DEFAULT_TIMEOUT, || SystemTime::now() > deadline);
    client.assert_replies("MULTI\nSET {h}receipt 1\nEXEC", "+OK | +QUEUED | null");
}

#[test]
fn refused_deletion_of_two_keys_deletes_neither() {
    let (cluster, mut client, deadline) = start_with_loading_hash(4000);
    client.call("HGET h offer");
    wait_until("the field has expired", DEFAULT_TIMEOUT, || SystemTime::now() > deadline);
    let reply = client.call("DEL {h}small h");
    let value = cluster.connect().call_until_success(["GET", "{h}small"]);
    match reply.as_error() {
        Some(_) => assert_eq!(value, "1".into()),
        None => assert_eq!((reply, value), (Value::Integer(2), Value::Null)),
    }
}

/// Each logged member repeats the destination's name, so the changes exceed 1 GiB.
#[test]
fn oversized_record_fails_only_its_own_command() {
    let cluster = start_single_node();
    let [mut client, mut mover] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let destination = format!("{:d<4096}", "{a}");
    let fill = "for index = 1, 270000 do redis.call(\"ZADD\", KEYS[1], index, index) end";
    client.assert_replies(&format!("EVAL '{fill}' 1 a"), "null");
    mover.send(&format!("BZMOVE {{a}}source {destination} MIN 0 COUNT 270000"));
    client.wait_for_blocked_clients(1);
    client.assert_replies("RENAME a {a}source", "+OK");
    mover.assert_received("-ERR the changes exceed...");
    client.wait_for_reply("ZCARD {a}source", "270000");
    client.assert_replies(
        &format!("MULTI\nACL SETUSER created\nCOPY {{a}}source {destination}\nEXEC"),
        "+OK | +QUEUED | +QUEUED | -UNKNOWNOUTCOME The writes were undone, but 'acl|setuser'...",
    );
}

#[test]
fn limit_of_a_command_undoes_its_script_or_transaction() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let text = "x".repeat(5000);
    for command in [format!("SADD {{a}}{text} 1"), format!("KEYS *{text}")] {
        let script = "redis.call(\"INCR\", KEYS[1]) redis.pcall(unpack(ARGV))";
        client.assert_replies(&format!("EVAL '{script}' 1 a {command}\nGET a"), "-ERR... | null");
        client.assert_replies(
            &format!("MULTI\nINCR a\n{command}\nEXEC\nGET a"),
            "+OK | +QUEUED | +QUEUED | -ERR... | null",
        );
    }
}

#[test]
fn unavailable_controllers_undo_a_transaction_that_needs_them() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("SET a 1", "+OK");
    cluster.find_nodes(Role::Controller).into_iter().for_each(|index| cluster.pause(index));
    client.assert_replies(
        "MULTI\nINCR a\nCONFIG SET hz 20\nEXEC\nGET a",
        "+OK | +QUEUED | +QUEUED | -UNKNOWNOUTCOME The writes were undone... | '1'",
    );
}

#[test]
fn unsupported_command_undoes_its_transaction() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    // Redis replies NOKEY for an absent key, without connecting to the target.
    client.send(&format!(
        "MULTI\nINCR a\nMIGRATE 127.0.0.1 {} {{a}}absent 0 1000\nEXEC",
        cluster.port()
    ));
    client.assert_received("+OK | +QUEUED | +QUEUED | -ERR MIGRATE is not supported...");
    for parameter in ["maxclients 7", "rdbcompression no"] {
        client.assert_replies(
            &format!("MULTI\nINCR a\nCONFIG SET {parameter}\nEXEC"),
            "+OK | +QUEUED | +QUEUED | -UNKNOWNOUTCOME The writes were undone...",
        );
    }
    for command in ["BGSAVE", "MEMORY PURGE", "DEBUG OBJECT a"] {
        client.assert_replies(
            &format!("MULTI\nINCR a\n{command}\nEXEC"),
            "+OK | +QUEUED | +QUEUED | -ERR...",
        );
    }
    client.assert_replies(
        "EVAL 'redis.call(\"INCR\", \"a\") redis.pcall(\"MEMORY\", \"PURGE\")' 1 a\nGET a",
        "-ERR MEMORY PURGE is not supported... | null",
    );
    // MOVE fails alone in a Redis cluster too.
    client.assert_replies(
        "MULTI\nINCR a\nMOVE a 1\nEXEC",
        "+OK | +QUEUED | +QUEUED | [1, -ERR MOVE...",
    );
}

#[test]
fn slot_that_is_reloaded_during_a_stall_needs_no_controller() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.wait_for_reply("SET {a} 0", "+OK");
    client.wait_for_reply("DBSIZE", "1");
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    let storage_nodes = cluster.find_nodes(Role::Storage);
    // The long key undoes the transaction, whose large value makes that a reload.
    let (key, script) = ("k".repeat(5000), r#"redis.call("SET", KEYS[1], ("x"):rep(1e5))"#);
    storage_nodes[..2].iter().for_each(|&index| pause_all_threads(&cluster, index));
    client.send(&format!("SET {{a}} 1\nMULTI\nEVAL '{script}' 1 {{a}}\nSADD {{a}}{key} 1\nEXEC"));
    std::thread::sleep(tercet_log::writer::COMMIT_TIMEOUT * 3 / 2);
    storage_nodes[..2].iter().for_each(|&index| cluster.resume(index));
    cluster.connect().call_until_success(["SET", "{a}", "2"]);
}
