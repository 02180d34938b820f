//! Whatever connections do, their buffers stay within `--max-client-memory`.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use tercet_resp::encode_request;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, KnownLimits, Role, wait_until};

use crate::support::{Client, configure_single_node, read_peak_rss_bytes};

const LIMIT_BYTES: usize = 64 << 20;
const VALUE_BYTES: usize = 2 << 20;
const CONNECTION_COUNT: usize = 200;

struct Node {
    cluster: Cluster,
    client: Client,
    initial_bytes: usize,
}

impl Node {
    /// The key `k` has [`VALUE_BYTES`].
    fn start() -> Self {
        let cluster = configure_single_node().env("TERCET_MAX_CLIENT_MEMORY", LIMIT_BYTES).start();
        let mut client = Client::connect_to_first(&cluster);
        client
            .assert_replies(&format!("SETRANGE k {} x", VALUE_BYTES - 1), &VALUE_BYTES.to_string());
        let mut node = Self { cluster, client, initial_bytes: 0 };
        node.initial_bytes = read_peak_rss_bytes(&node.cluster);
        node
    }

    /// Writes as much of `request` to each of many connections as they accept, and reads nothing.
    fn send_without_reading(&self, request: &[u8]) -> Vec<TcpStream> {
        self.open_stalled_connections(CONNECTION_COUNT, request)
    }

    fn open_stalled_connections(&self, count: usize, request: &[u8]) -> Vec<TcpStream> {
        let address = &self.cluster.get_addresses(Role::Compute)[0];
        let send_request = |_| {
            let mut stream = TcpStream::connect(address).unwrap();
            stream.set_write_timeout(Some(Duration::from_millis(5))).unwrap();
            _ = stream.write_all(request);
            stream
        };
        (0..count).map(send_request).collect()
    }

    /// Their names have 8 MB in all.
    fn add_long_keys(&mut self) {
        let script = "for index = 1, 4000 do redis.call(\"SET\", ARGV[1] .. index, 1) end";
        self.client.assert_replies(&format!("EVAL '{script}' 0 {{k}}{}", "x".repeat(2000)), "null");
    }

    /// Checks that a well-behaved client is served, and that the memory stayed within its bound.
    #[track_caller]
    fn assert_bounded(&mut self) {
        for _ in 0..20 {
            self.client.assert_replies("SET small 1\nGET small", "+OK | '1'");
            std::thread::sleep(Duration::from_millis(50));
        }
        let reply = self.client.call("GET k");
        assert_eq!(reply.as_bytes().map(<[u8]>::len), Some(VALUE_BYTES), "{:?}", reply.as_error());
        let growth_bytes = read_peak_rss_bytes(&self.cluster) - self.initial_bytes;
        println!("the peak RSS grew by {} MiB", growth_bytes >> 20);
        // The bound of docs/compute.md: the budget twice, the overcommit permit, and each connection's share.
        assert!(growth_bytes < 3 * LIMIT_BYTES + (CONNECTION_COUNT << 19));
    }
}

#[test]
fn clients_that_do_not_read_their_replies() {
    let mut node = Node::start();
    let script = "EVAL 'return redis.call(\"GET\", KEYS[1])' 1 k\n";
    for request in ["GET k\n", "MULTI\nGET k\nGET k\nEXEC\n", script] {
        let _streams = node.send_without_reading(request.repeat(20).as_bytes());
        node.assert_bounded();
    }
}

#[test]
fn clients_that_do_not_read_the_replies_of_keys() {
    let mut node = Node::start();
    node.add_long_keys();
    let _streams = node.send_without_reading(b"KEYS *\nSCAN 0 COUNT 9999\n");
    node.assert_bounded();
}

fn count_clients(client: &mut Client) -> usize {
    client.read_info_counter("connected_clients") as usize
}

fn start_with_stalled_listings() -> (Node, Vec<TcpStream>) {
    let mut node = Node::start();
    node.add_long_keys();
    // Listings that start together each reserve a part of the budget, and then wait for the rest.
    let streams = node.send_without_reading(b"BLPOP start 0\nKEYS *\n");
    node.client.wait_for_blocked_clients(CONNECTION_COUNT);
    node.client.call(&format!("RPUSH start{}", " x".repeat(CONNECTION_COUNT)));
    wait_until("stalled connections are closed", DEFAULT_TIMEOUT, || {
        count_clients(&mut node.client) < CONNECTION_COUNT
    });
    (node, streams)
}

#[test]
fn large_key_list_does_not_wait_for_those_of_stalled_clients() {
    let (mut node, _streams) = start_with_stalled_listings();
    let reply = node.client.call("KEYS *x*");
    assert_eq!(reply.as_array().map(<[_]>::len), Some(4000), "{:?}", reply.as_error());
    let client_count = count_clients(&mut node.client);
    assert!(client_count > CONNECTION_COUNT * 2 / 3, "KEYS waited until {client_count} remained");
}

#[test]
fn large_reply_does_not_wait_for_the_incomplete_key_lists_of_stalled_clients() {
    let (mut node, _streams) = start_with_stalled_listings();
    node.assert_bounded();
    let client_count = count_clients(&mut node.client);
    assert!(
        client_count > CONNECTION_COUNT * 2 / 3,
        "GET waited until {client_count} clients remained"
    );
}

/// Each reply needs the overcommit permit, so closing its connection takes over a second.
#[test]
fn large_reply_waits_for_as_long_as_stalled_clients_are_being_closed() {
    const STALLED_CLIENT_COUNT: usize = 12;
    let mut node = Node::start();
    node.client.call(&format!("SETRANGE large {LIMIT_BYTES} x"));
    let _streams = node.open_stalled_connections(STALLED_CLIENT_COUNT, b"ECHO 1\nGET large\n");
    let calls = format!("cmdstat_echo:calls={STALLED_CLIENT_COUNT},");
    node.client.wait_for_reply("INFO commandstats", &calls);
    std::thread::sleep(Duration::from_millis(200));
    let reply = node.client.call("GET large");
    assert_eq!(reply.as_bytes().map(<[u8]>::len), Some(LIMIT_BYTES + 1), "{:?}", reply.as_error());
}

#[test]
fn large_reply_needs_no_retry_while_stalled_clients_fill_the_limit() {
    let mut node = Node::start();
    node.add_long_keys();
    let script = "EVAL 'return redis.call(\"GET\", KEYS[1])' 1 k\n";
    for (request, count) in
        [("GET k\n", 48), ("MULTI\nGET k\nGET k\nEXEC\n", 24), (script, 48), ("KEYS *\n", 9)]
    {
        let _streams = node.open_stalled_connections(count, request.repeat(20).as_bytes());
        wait_until("large transfers wait", DEFAULT_TIMEOUT, || {
            node.client.read_info_counter("mem_clients_normal") as usize
                > LIMIT_BYTES / 2 - VALUE_BYTES
        });
        assert_eq!(node.client.call("GET k").as_bytes().map(<[u8]>::len), Some(VALUE_BYTES));
    }
}

#[test]
fn concurrent_scripts_with_large_heaps_and_results_all_complete() {
    let mut node = Node::start();
    // The loop makes the scripts alternate while their heaps are large.
    let script = "local t = {} for index = 1, 100 do t[index] = ARGV[1] .. index end
        redis.call('SET', KEYS[1], 1) for _ = 1, 3e6 do end return t";
    let padding = "x".repeat(200_000);
    std::thread::scope(|scope| {
        for index in 0..40 {
            let (mut client, padding) = (Client::connect_to_first(&node.cluster), &padding);
            scope.spawn(move || {
                let reply = client.0.call(["EVAL", script, "1", &index.to_string(), padding]);
                assert_eq!(reply.as_array().map(<[_]>::len), Some(100), "{:?}", reply.as_error());
            });
        }
    });
    node.assert_bounded();
    assert!(node.client.read_info_counter("used_memory_vm_total") <= LIMIT_BYTES as u64 / 4);
}

#[test]
fn script_that_gets_no_memory_is_undone_while_small_ones_run() {
    let mut node = Node::start();
    let allocation = "local text = string.rep(\"x\", 3e7)";
    let mut clients = [(); 3].map(|()| Client::connect_to_first(&node.cluster));
    let [holder, allocator, reader] = &mut clients;
    node.client.assert_replies("SETRANGE {r}large 30000000 x", "30000001");
    holder.send(&format!("EVAL '{allocation} redis.call(\"ECHO\", 1) while true do end' 0"));
    node.client.wait_for_reply("INFO commandstats", "cmdstat_echo");
    let write = "redis.call(\"SET\", KEYS[1], 1)";
    allocator.send(&format!("EVAL '{write} pcall(function() {allocation} end)' 1 a"));
    reader.send(&format!("EVAL '{write} redis.pcall(\"GET\", \"{{r}}large\")' 1 r"));
    node.client.assert_replies("EVAL 'return #string.rep(\"x\", 2e5)' 0", "200000");
    for (client, key) in [(allocator, "a"), (reader, "r")] {
        client.assert_received("-OOM no memory for the script...");
        client.assert_replies(&format!("EXISTS {key}"), "0");
    }
    node.client.assert_replies("SCRIPT KILL", "+OK");
    holder.assert_received("-ERR Script killed...");
    node.client.assert_replies(&format!("EVAL '{allocation} return #text' 0"), "30000000");
}

#[test]
fn clients_that_do_not_finish_their_requests() {
    let mut node = Node::start();
    let mut request = Vec::new();
    encode_request(&mut request, &[&b"SET"[..], b"other", &vec![b'x'; 3 << 20]]);
    let _streams = node.send_without_reading(&request[..request.len() - 1]);
    node.assert_bounded();
    let _streams = node.send_without_reading(&[b"MULTI\n", &request[..]].concat());
    node.assert_bounded();
}

#[test]
fn subscribers_that_do_not_read_their_messages() {
    let mut node = Node::start();
    let _streams = node.send_without_reading(b"SUBSCRIBE channel\n");
    node.client.wait_for_reply("PUBSUB NUMSUB channel", &CONNECTION_COUNT.to_string());
    let message = "x".repeat(20_000);
    for _ in 0..400 {
        node.client.call(&format!("PUBLISH channel {message}"));
    }
    node.assert_bounded();
}

#[test]
fn command_that_repeats_a_value_gets_an_error() {
    let mut node = Node::start();
    let error = "-ERR the reply has...";
    node.client.assert_replies(&format!("MGET{}", " k".repeat(1000)), error);
    node.client.assert_replies(&format!("MGET small{}", " k".repeat(1000)), error);
    let script = "redis.call(\"HSET\", KEYS[1], \"f\", redis.call(\"GET\", \"k\"))";
    node.client.assert_replies(&format!("EVAL '{script}' 1 {{k}}hash"), "null");
    node.client.assert_replies(&format!("HMGET {{k}}hash{}", " f".repeat(1000)), error);
    let fields = " f".repeat(1000);
    node.client
        .assert_replies(&format!("HGETEX {{k}}hash FIELDS 1000{fields}"), "-UNKNOWNOUTCOME...");
    node.assert_bounded();
}

#[test]
fn concurrent_transfers_above_the_limit_all_complete() {
    let node = Node::start();
    let large_value = vec![b'x'; LIMIT_BYTES + VALUE_BYTES];
    std::thread::scope(|scope| {
        for index in 0..24 {
            let mut client = Client::connect_to_first(&node.cluster);
            let value =
                &large_value[..if index == 0 { large_value.len() } else { 2 * VALUE_BYTES }];
            scope.spawn(move || {
                let key = index.to_string();
                assert!(client.0.call([b"SET", key.as_bytes(), value]).is_ok());
                client.send(&format!("PING\nGET {key}\nGET {key}\nPING"));
                client.assert_received("+PONG");
                (0..2).for_each(|_| assert!(client.receive().as_bytes() == Some(value)));
                client.assert_received("+PONG");
            });
        }
    });
}

#[test]
fn subscriptions_watches_and_transactions_are_charged_until_they_end() {
    let mut node = Node::start();
    let name = "x".repeat(50_000);
    for command in ["SUBSCRIBE", "WATCH", "MULTI\nGET"] {
        let mut client = Client::connect_to_first(&node.cluster);
        client.send(&format!("{command} {name}"));
        wait_until(command, DEFAULT_TIMEOUT, || {
            node.client.read_info_counter("mem_clients_normal") >= 50_000
        });
        client.send("RESET");
        node.client.wait_for_reply("INFO memory", "mem_clients_normal:0\\r");
    }
    node.client
        .assert_replies(&format!("CLIENT SETNAME {name}"), "-ERR Client names cannot be longer...");
}

/// docs/limits.md gives the resident memory as 110% of `--max-memory`, plus 0.15 GB.
#[test]
fn many_writers_of_large_values_stay_within_the_estimate_of_resident_memory() {
    const LIMIT_BYTES: usize = 50_000_000;
    let cluster = configure_single_node().env("TERCET_MAX_MEMORY", LIMIT_BYTES).start();
    let clients = Vec::from_iter((0..200).map(|_| Client::connect_to_first(&cluster)));
    std::thread::scope(|scope| {
        for (client_index, mut client) in clients.into_iter().enumerate() {
            scope.spawn(move || {
                for index in 0..10 {
                    let key = format!("{client_index}:{index}");
                    client.0.send([&b"SET"[..], key.as_bytes(), &[1; 120_000]]).unwrap();
                }
                (0..10).for_each(|_| drop(client.receive()));
            });
        }
    });
    let target = LIMIT_BYTES * 11 / 10 + 150_000_000;
    // Each request can be in an input buffer and in a record at once.
    KnownLimits { target, hard_limit: target + 2 * 200 * 10 * 120_000 }
        .check_value("the peak resident size", read_peak_rss_bytes(&cluster));
}
