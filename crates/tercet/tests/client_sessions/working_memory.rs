//! Commands that build large results, and keys that are too large to load, stay within `--total-memory`.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT};

use crate::large_keys::{fill_key, restart_node};
use crate::support::{Client, configure_single_node, read_peak_rss_bytes, start_single_node};

/// It leaves 148 MB for `--max-memory`, and 220 MB for the tables and the results together.
const TOTAL_BYTES: usize = 512 << 20;

fn start_small_node() -> (Cluster, Client) {
    let cluster = configure_single_node().env("TERCET_TOTAL_MEMORY", TOTAL_BYTES).start();
    let client = Client::connect_to_first(&cluster);
    client.0.set_timeout(DEFAULT_TIMEOUT);
    (cluster, client)
}

#[track_caller]
fn assert_peak_fits(cluster: &Cluster) {
    let peak_bytes = read_peak_rss_bytes(cluster);
    assert!(peak_bytes <= TOTAL_BYTES, "the peak resident size was {peak_bytes} bytes");
}

fn push_elements(client: &mut Client, key: &str, element_count: usize) {
    let request = Vec::from_iter(["RPUSH", key].into_iter().chain(["1"; 10_000]));
    for _ in 0..element_count / 10_000 {
        assert!(client.0.call(&request).as_integer().is_some());
    }
}

#[test]
fn result_that_cannot_fit_is_refused_and_changes_nothing() {
    let (cluster, mut client) = start_small_node();
    push_elements(&mut client, "{t}list", 12_000_000);
    fill_key(&mut client, "{t}set", 64_000, "'SADD', key, value");
    client.assert_replies("SETRANGE {t}1 999999 x\nSETRANGE {t}text 15000 x", "1000000 | 15001");
    for command in [
        "SORT_RO {t}list LIMIT 11000000 1",
        "SORT {t}list LIMIT 0 100 BY nosort GET {t}* GET {t}* GET {t}* STORE {t}result",
        "ZUNIONSTORE {t}result 1 {t}set",
        "SUNION {t}set {t}set {t}set",
        "COPY {t}set {t}result",
        "RENAME {t}set {t}result",
        "SETRANGE {t}result 500000000 x",
        "SETBIT {t}result 4000000000 1",
        "LCS {t}text {t}text IDX",
    ] {
        let reply = client.call(command);
        let error = reply.as_error().unwrap_or_else(|| panic!("{command} has succeeded"));
        assert!(error.starts_with("OOM the command needs up to"), "{command}: {error}");
    }
    client.assert_replies("EXISTS {t}result\nSORT_RO {t}list LIMIT 0 1", "0 | ['1']");
    assert_peak_fits(&cluster);
}

#[test]
fn offset_is_charged_only_for_the_string_that_it_can_create() {
    let (_cluster, mut client) = start_small_node();
    client.assert_replies(
        "SETRANGE k 9000000000 x\nSETBIT k 9000000000 1\nBITFIELD k SET u8 #9000000000 1",
        "-ERR string exceeds... | -ERR bit offset... | -ERR bit offset...",
    );
    client.assert_replies("BITFIELD k SET u1 #60000000 1\nSTRLEN k", "[0] | 7500001");
}

#[test]
fn payload_that_expands_beyond_the_memory_is_refused() {
    let (cluster, mut client) = start_small_node();
    push_elements(&mut client, "small", 100_000);
    push_elements(&mut client, "large", 2_500_000);
    for (key, expected) in [("small", "+OK"), ("large", "-OOM the command needs up to...")] {
        let payload = client.call(&format!("DUMP {key}"));
        let Some(payload) = payload.as_bytes() else {
            panic!("DUMP returned {payload:?}");
        };
        client.0.send([b"RESTORE", &b"copy"[..], b"0", payload, b"REPLACE"]).unwrap();
        client.assert_received(expected);
    }
    client.assert_replies("LLEN copy", "100000");
    assert_peak_fits(&cluster);
}

#[test]
fn transaction_or_script_that_adds_too_much_in_small_steps_is_undone() {
    let (cluster, mut client) = start_small_node();
    let script = r#"for n = 1, 1500 do redis.call("SETRANGE", KEYS[1] .. n, 400000, "x") end"#;
    client.assert_replies(&format!("EVAL '{script}' 1 {{t}}"), "-OOM the command needs up to...");
    client.assert_replies("MULTI", "+OK");
    for number in 1..=1500 {
        client.assert_replies(&format!("SETRANGE {{t}}{number} 400000 x"), "+QUEUED");
    }
    client.assert_replies("EXEC", "-OOM the command needs up to...");
    client.wait_for_reply("EXISTS {t}1", "0");
    assert_peak_fits(&cluster);
}

#[test]
fn concurrent_results_wait_for_each_other_and_for_eviction() {
    let (cluster, mut client) = start_small_node();
    for index in 0..200 {
        client.assert_replies(&format!("SETRANGE cold{index} 499999 x"), "500000");
    }
    let mut clients = Vec::from_iter((0..12).map(|_| Client::connect_to_first(&cluster)));
    for (index, client) in clients.iter_mut().enumerate() {
        client.0.set_timeout(DEFAULT_TIMEOUT);
        client.send(&format!("SETRANGE large{index} 79999999 x"));
    }
    clients.iter_mut().for_each(|client| client.assert_received("80000000"));
    assert_peak_fits(&cluster);
}

#[test]
fn key_that_cannot_fit_is_not_loaded_and_its_fields_are_served() {
    let mut cluster = start_single_node();
    fill_key(&mut Client::connect_to_first(&cluster), "{t}h", 600_000, "'HSET', key, n, value");
    let mut client = restart_node(&mut cluster, "--total-memory", &TOTAL_BYTES.to_string());
    client.0.set_timeout(2 * DEFAULT_TIMEOUT);
    client.wait_for_reply("HLEN {t}h", "OOM the command needs all of a key");
    client.wait_for_reply("HSTRLEN {t}h 7", "1000");
    assert_peak_fits(&cluster);
}

#[test]
fn tracked_keys_with_long_names_are_invalidated_to_stay_within_the_memory() {
    let (cluster, mut client) = start_small_node();
    client.assert_replies("CLIENT TRACKING ON", "+OK");
    let name = "x".repeat(100_000);
    for index in 0..6000 {
        assert_eq!(client.0.call(["STRLEN", &format!("{index}{name}")]).as_integer(), Some(0));
    }
    assert!(client.read_info_counter("tracking_total_keys") > 0);
    assert_peak_fits(&cluster);
}

#[test]
fn json_command_reserves_its_matches_text_and_changes() {
    let (cluster, mut client) = start_small_node();
    let document = format!("[{}0]", "0,".repeat(499_999));
    assert_eq!(client.0.call(["JSON.SET", "numbers", "$", &document]).as_str(), Some("OK"));
    let value = format!("\"{}\"", "v".repeat(120));
    let reply = client.0.call(["JSON.SET", "numbers", "$[*]", &value]);
    assert!(reply.as_error().is_some_and(|error| error.starts_with("OOM")), "{reply:?}");
    let reply = client.call("JSON.GET numbers $[*]");
    assert!(reply.as_str() == Some(&document), "the reply differs");

    // The undo record of the replaced value exceeds what a command has without a reservation.
    let document = format!(r#"{{"text":"{}"}}"#, "v".repeat(3_000_000));
    assert_eq!(client.0.call(["JSON.SET", "large", "$", &document]).as_str(), Some("OK"));
    client.assert_replies("JSON.SET large $.text 1\nJSON.GET large .text", "+OK | '1'");
    assert_peak_fits(&cluster);
}

#[test]
fn record_that_repeats_a_long_key_too_often_is_refused() {
    let (cluster, mut client) = start_small_node();
    let (key, members) =
        (format!("{{t}}{:4000}", 1), (0..100_000).map(|number| number.to_string()));
    let members = Vec::from_iter(members);
    let members = || members.iter().map(String::as_str);
    client.0.call(Vec::from_iter(["SADD", "{t}set"].into_iter().chain(members())));
    client.0.call(["JSON.SET", &key, "$", &format!("[{}1]", "1,".repeat(100_000))]);
    for request in [
        Vec::from_iter(["SADD", &key[..4000]].into_iter().chain(members())),
        vec!["COPY", "{t}set", &key[..4000]],
        vec!["SUNIONSTORE", &key[..4000], "{t}set"],
        vec!["JSON.NUMINCRBY", &key, "$[*]", "1"],
    ] {
        client.0.send(&request).unwrap();
        client.assert_received("-OOM the command needs up to...");
    }
    assert_eq!(client.0.call(["EXISTS", &key[..4000]]).as_integer(), Some(0));
    assert_eq!(client.0.call(["JSON.GET", &key, "$[0]"]).as_str(), Some("[1]"));
    assert_peak_fits(&cluster);
}

#[test]
fn command_on_many_evicted_keys_is_refused_only_if_they_do_not_fit() {
    let (cluster, mut client) = start_small_node();
    let keys = Vec::from_iter((0..3000).map(|index| format!("{{t}}{index}")));
    for batch in keys.chunks(50) {
        batch.iter().for_each(|key| client.send(&format!("SETRANGE {key} 199999 x")));
        batch.iter().for_each(|_| client.assert_received("200000"));
    }
    client.wait_for_reply(&format!("EXISTS {}", keys.join(" ")), "OOM the command's keys exceed");
    // The slot's other keys must make room for these.
    client.wait_for_reply(&format!("EXISTS {}", keys[..450].join(" ")), "450");
    assert_peak_fits(&cluster);
}
