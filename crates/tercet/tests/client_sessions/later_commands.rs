//! The server commands and options that Redis 8 and Valkey 9 have added.

use std::collections::BTreeSet;

use tercet_testkit::{Cluster, Value};

use crate::support::{Client, start_single_node};

#[test]
fn clients_are_listed_and_killed_by_filters() {
    let cluster = start_single_node();
    let [mut client, mut worker, mut other] = [(); 3].map(|()| Client::connect_to_first(&cluster));
    worker.assert_replies("CLIENT SETNAME worker\nCLIENT CAPA redirect unknown", "+OK | +OK");
    other.assert_replies("CLIENT SETNAME other\nCLIENT SETINFO lib-name shop", "+OK | +OK");
    let [own_id, worker_id] =
        [&mut client, &mut worker].map(|client| client.call("CLIENT ID").as_integer().unwrap());
    for (filters, expected) in [
        (format!("NOT-ID {own_id} {worker_id} LIB-NAME shop"), &["other"][..]),
        (format!("ID {own_id} {worker_id} SKIPME yes"), &["worker"]),
        ("NOT-NAME '' TYPE normal IP 127.0.0.1 DB 0".into(), &["other", "worker"]),
        ("NOT-USER default".into(), &[]),
    ] {
        let text = client.call_for_text(&format!("CLIENT LIST {filters}"));
        let names =
            BTreeSet::from_iter(text.split(' ').filter_map(|field| field.strip_prefix("name=")));
        assert_eq!(Vec::from_iter(names), expected, "{filters}");
    }
    client.assert_replies(
        "CLIENT KILL NOT-MAXAGE 1\nCLIENT KILL NAME worker",
        "-ERR syntax error | 1",
    );
    worker.assert_closed();
    other.assert_replies("PING", "+PONG");
}

#[test]
fn acl_rules_name_later_commands_and_databases() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies(
        "ACL SETUSER a on nopass ~* alldbs +@all -hotkeys -commandlog +client|capa db=0,1\n\
         ACL SETUSER b on nopass ~* +@all db=1\nACL SETUSER b db=x",
        "+OK | +OK | -ERR Error in ACL SETUSER modifier...",
    );
    client.assert_replies("AUTH a any\nGET k\nHOTKEYS GET", "+OK | null | -NOPERM...");
    client
        .assert_replies("AUTH b any\nGET k\nDBSIZE\nPING", "+OK | -NOPERM... | -NOPERM... | +PONG");
    client.assert_replies("ACL SETUSER b alldbs\nGET k", "+OK | null");
}

#[test]
fn command_log_has_large_requests_and_replies() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies(
        "CONFIG SET commandlog-request-larger-than 200 commandlog-reply-larger-than 100 \
         commandlog-large-reply-max-len 1 commandlog-execution-slower-than 0",
        "+OK",
    );
    client.assert_replies(
        &format!("SET k {}\nGET k\nGETRANGE k 0 149\nGETRANGE k 0 9", "v".repeat(300)),
        "+OK | 'v... | 'v... | 'v...",
    );
    for (kind, expected_bytes, expected_name) in
        [("LARGE-REPLY", 158, "GETRANGE"), ("large-request", 304, "SET")]
    {
        client.assert_replies(&format!("COMMANDLOG LEN {kind}"), "1");
        let reply = client.call(&format!("COMMANDLOG GET -1 {kind}"));
        let entry = reply.as_array().unwrap()[0].as_array().unwrap();
        assert_eq!(entry[2], Value::Integer(expected_bytes));
        assert_eq!(entry[3].as_array().unwrap()[0], expected_name.into());
    }
    client
        .assert_replies("COMMANDLOG RESET large-request\nCOMMANDLOG LEN large-request", "+OK | 0");
    client.assert_replies(
        "COMMANDLOG RESET slow\nSLOWLOG LEN\nCOMMANDLOG LEN other",
        "+OK | 1 | -ERR type should be...",
    );
}

#[test]
fn hotkeys_ranks_keys_between_start_and_stop() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("HOTKEYS GET\nHOTKEYS START COUNT 2", "null | -ERR METRICS...");
    let slots = ["a", "b"].map(|key| tercet_resp::hash_slot(key.as_bytes()).to_string()).join(" ");
    client.assert_replies(&format!("HOTKEYS START METRICS 1 NET COUNT 2 SLOTS 2 {slots}"), "+OK");
    client.assert_replies(
        "HOTKEYS START METRICS 1 CPU\nHOTKEYS RESET",
        "-ERR hotkey tracking... | -ERR hotkey tracking...",
    );
    client.assert_replies("SET a 1\nSET {b}2 1\nSET {b}2 1\nGET {a}3", "+OK | +OK | +OK | null");
    client.assert_replies(&format!("SET unselected {}", "v".repeat(40)), "+OK");
    client.assert_replies("HOTKEYS STOP\nSET a 1\nHOTKEYS STOP", "+OK | +OK | null");
    let profile = format!("{:?}", client.call("HOTKEYS GET"));
    assert!(profile.starts_with(r#"[["tracking-active", 0, "#), "{profile}");
    assert!(
        profile.ends_with(r#"[[3300], [15495]], "by-net-bytes", ["{b}2", 26, "{a}3", 12]]]"#),
        "{profile}"
    );
    client.assert_replies("HOTKEYS RESET\nHOTKEYS GET", "+OK | null");
}

#[test]
fn blocked_group_reader_claims_an_entry_once_it_is_idle() {
    let cluster = start_single_node();
    let [mut client, mut reader] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client.assert_replies("XGROUP CREATE s g 0 MKSTREAM\nXADD s 1-0 f v", "+OK | '1-0'");
    client.call("XREADGROUP GROUP g alice STREAMS s >");
    reader.assert_replies("XREADGROUP GROUP g bob CLAIM 999999 BLOCK 50 STREAMS s >", "null");
    let reply = reader.call("XREADGROUP GROUP g bob CLAIM 500 BLOCK 0 STREAMS s >");
    let entry = reply.as_array().unwrap()[0].as_array().unwrap()[1].as_array().unwrap()[0]
        .as_array()
        .unwrap();
    assert!(
        entry[0] == "1-0".into()
            && entry[2].as_integer() >= Some(500)
            && entry[3] == Value::Integer(1),
        "{reply:?}"
    );
    client.assert_replies("XPENDING s g", "[1, '1-0', '1-0', [['bob', '1']]]");
}

/// Lists keys with CLUSTERSCAN. `call` sends each request, whose second word is the cursor.
fn scan_cluster(options: &[&str], mut call: impl FnMut(&[&str]) -> Value) -> BTreeSet<String> {
    let (mut keys, mut cursor) = (BTreeSet::new(), "0".to_owned());
    loop {
        let reply = call(&[&["CLUSTERSCAN", &cursor], options].concat());
        let Some([next_cursor, page]) = reply.as_array() else { panic!("{reply:?}") };
        keys.extend(page.as_array().unwrap().iter().map(|key| key.as_str().unwrap().to_owned()));
        cursor = next_cursor.as_str().unwrap().to_owned();
        if cursor == "0" {
            return keys;
        }
    }
}

#[test]
fn clusterscan_lists_every_key_through_a_crash_and_from_any_node() {
    let cluster = Cluster::start();
    let mut client = cluster.connect();
    let keys = BTreeSet::from_iter((0..300).map(|index| format!("{{{}}}{index}", index % 100)));
    keys.iter().for_each(|key| _ = client.call_until_success(["SET", key, "value"]));
    client.call_until_success(["SADD", "{7}set", "member"]);
    let slot = tercet_resp::hash_slot(b"7").to_string();
    for (options, expected_count) in
        [(&["TYPE", "string"][..], 300), (&["SLOT", &slot], 4), (&["MATCH", "{7}?07"], 2)]
    {
        let mut connection = Client::connect_to_first(&cluster).0;
        assert_eq!(scan_cluster(options, |request| connection.call(request)).len(), expected_count);
    }
    let mut call_count = 0;
    let actual = scan_cluster(&["COUNT", "20", "TYPE", "string"], |request| {
        call_count += 1;
        if call_count == 4 {
            cluster.kill(cluster.find_owner(request[1]));
        }
        client.call_until_success(request)
    });
    assert!(actual == keys && call_count > 10, "{} keys in {call_count} calls", actual.len());
    assert!(
        client
            .call(["CLUSTERSCAN", "0-{7}-x"])
            .as_error()
            .is_some_and(|error| error.contains("cursor"))
    );
}

#[test]
fn script_show_returns_the_source() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let digest = client.call_for_text("SCRIPT LOAD 'return 1'").to_uppercase();
    client.assert_replies(
        &format!("SCRIPT SHOW {digest}\nSCRIPT SHOW {}\nSCRIPT SHOW short", "0".repeat(40)),
        "'return 1' | -NOSCRIPT... | -NOSCRIPT...",
    );
    client.assert_replies(
        "MULTI\nCLIENT REPLY SKIP\nEXEC",
        "+OK | -ERR Command not allowed inside a transaction | -EXECABORT...",
    );
}

#[test]
fn user_of_a_broadcast_or_a_subscription_keeps_applying_to_it() {
    let cluster = start_single_node();
    let [mut admin, mut cache, mut subscriber] =
        [(); 3].map(|()| Client::connect_to_first(&cluster));
    admin.assert_replies("ACL SETUSER alice on nopass ~own* %W~secret &news +@all", "+OK");
    for client in [&mut cache, &mut subscriber] {
        client.call("HELLO 3 AUTH alice any");
    }
    cache.assert_replies("CLIENT TRACKING ON BCAST", "+OK");
    admin.assert_replies("SET secret 1\nSET own 1", "+OK | +OK");
    cache.assert_received(">['invalidate', ['own']]");
    subscriber
        .assert_replies("SUBSCRIBE news\nAUTH default any", ">['subscribe', 'news', 1] | +OK");

    admin.assert_replies("ACL SETUSER alice resetkeys ~secret resetchannels", "+OK");
    admin.assert_replies("SET own 2\nSET secret 2", "+OK | +OK");
    cache.assert_received(">['invalidate', null] | >['invalidate', ['secret']]");
    subscriber.assert_closed();
}
