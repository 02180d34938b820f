//! A blocked stream consumer costs nothing, however large its stream and its group are.

use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT};

use crate::large_keys::fill_key;
use crate::support::{Client, start_single_node};

fn block_consumer(cluster: &Cluster, name: &str, options: &str) -> Client {
    let mut consumer = Client::connect_to_first(cluster);
    consumer.send(&format!("XREADGROUP GROUP g {name} BLOCK 0 {options} STREAMS s >"));
    consumer
}

#[test]
fn idle_consumers_of_a_large_group_hold_no_memory_and_execute_nothing() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.0.set_timeout(DEFAULT_TIMEOUT);
    fill_key(&mut client, "s", 150_000, "'XADD', key, '*', 'f', 'v'");
    client.assert_replies("XGROUP CREATE s g 0", "+OK");
    client.call("XREADGROUP GROUP g first STREAMS s >");
    let old_count = client.read_info_counter("offloaded_steps");
    let _consumers = [("a", ""), ("b", "COUNT 10 CLAIM 3600000"), ("c", "CLAIM 3600000")]
        .map(|(name, options)| block_consumer(&cluster, name, options));
    client.wait_for_blocked_clients(3);
    client.assert_replies("XADD s 9999999999999-0 f v", "'9999999999999-0'");
    client.wait_for_blocked_clients(2);
    assert_eq!(client.read_info_counter("offloaded_steps"), old_count);
    let held_bytes = client.read_info_counter("mem_clients_normal");
    assert!(held_bytes < 1 << 20, "the connections hold {held_bytes} bytes");
}

#[test]
fn consumer_keeps_its_position_when_it_looks_for_idle_entries() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("XGROUP CREATE s g 0 MKSTREAM", "+OK");
    let mut first = block_consumer(&cluster, "first", "CLAIM 1000");
    client.wait_for_blocked_clients(1);
    let _second = block_consumer(&cluster, "second", "");
    client.wait_for_blocked_clients(2);
    // The first consumer executes again after each second.
    std::thread::sleep(Duration::from_millis(1300));
    client.wait_for_blocked_clients(2);
    client.assert_replies("XADD s 1-0 f v", "'1-0'");
    first.assert_received("[['s', [['1-0', ['f', 'v'], 0, 0]]]]");
}
