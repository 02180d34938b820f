//! Multi-key commands across slots, on a node that owns every slot. `a`, `b` and `c` differ in slot.

use tercet_testkit::{Connection, DEFAULT_TIMEOUT, Role, wait_until};

use crate::support::{Client, start_single_node};

#[test]
fn independent_keys_may_span_slots_and_are_durable() {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("MSET a 0 b 2 {a}x 3 a 1 d 4 e 5", "+OK");
    client
        .assert_replies("SET c 6\nMGET a b none c {a}x a", "+OK | ['1', '2', null, '6', '3', '1']");
    client.assert_replies("EXISTS a b none a\nTOUCH a b none", "3 | 2");
    client.assert_replies("DEL a d a none\nUNLINK e c\nGET a", "2 | 2 | null");
    client.assert_replies("MSET a 1 b", "-ERR wrong number of arguments for 'mset' command");
    assert!(client.call_for_text("INFO commandstats").contains("cmdstat_mget:calls=1,"));

    let node = cluster.find_nodes(Role::Compute)[0];
    cluster.kill(node);
    cluster.restart(node);
    wait_until("the listener", DEFAULT_TIMEOUT, || {
        Connection::open(&cluster.node(node).address).is_ok()
    });
    let mut client = Client::connect_to_first(&cluster);
    client.wait_for_reply("MGET a b c d e {a}x", r#"[null, "2", null, null, null, "3"]"#);
}

#[test]
fn commands_that_must_be_atomic_get_crossslot() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    for command in ["MSETNX a 1 b 2", "RENAME a b", "SUNION a b", "EVAL return 2 a b"] {
        client.assert_replies(command, "-CROSSSLOT...");
    }
    client.assert_replies("MULTI\nMSET a 1 b 2\nEXEC", "+OK | -CROSSSLOT... | -EXECABORT...");
    client.assert_replies(r#"EVAL "redis.call('MSET', 'a', 1, 'b', 2)" 0"#, "-ERR...");
    client.assert_replies("EXISTS a b", "0");
}

#[test]
fn partial_write_gets_an_error_that_clients_do_not_retry() {
    let cluster = start_single_node();
    let [mut client, mut script_client] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client.assert_replies("CONFIG SET busy-reply-threshold 10", "+OK");
    script_client.send("EVAL 'while true do end' 1 a");
    client.wait_for_reply("GET a", "BUSY");

    // The slot of `b` precedes that of `a`. A new connection starts a new pipeline.
    let connect = || Client::connect_to_first(&cluster);
    connect().assert_replies("MGET a b\nSET b 0", "-BUSY... | -TRYAGAIN...");
    connect().assert_replies("MSET a 1 b 2", "-UNKNOWNOUTCOME...");
    connect().assert_replies("GET b\nSCRIPT KILL", "'2' | +OK");
    script_client.assert_received("-ERR...");
    connect().assert_replies("GET a", "null");
}
