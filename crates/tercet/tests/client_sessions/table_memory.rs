//! The memory of a compute node stays near `--max-memory` while it loads, fetches and evicts keys.

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, expect_known_failure, wait_until};

use crate::large_keys::{fill_key, read_metric, restart_node};
use crate::support::{Client, configure_single_node, drain_owner, start_single_node};

const MEGABYTE: u64 = 1_000_000;

/// `used_memory_peak` can be that of the test process, from which a restarted node is forked.
fn read_peak_bytes(client: &mut Client) -> u64 {
    read_process_peak_bytes(client.read_info_counter("process_id"))
}

fn read_process_peak_bytes(pid: u64) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    value.unwrap().trim().parse::<u64>().unwrap() << 10
}

/// Asserts that the peak resident size grows by less than `max_megabytes` during `action`.
#[track_caller]
fn assert_growth(client: &mut Client, max_megabytes: u64, action: impl FnOnce(&mut Client)) {
    let old_bytes = client.read_info_counter("used_memory_rss");
    action(client);
    let growth = read_peak_bytes(client).saturating_sub(old_bytes) / MEGABYTE;
    assert!(growth < max_megabytes, "the resident size grew by {growth} MB");
}

#[test]
fn keys_that_a_script_fetches_are_evicted_while_it_runs() {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    for index in 1..=600 {
        client.assert_replies(&format!("SETRANGE {{t}}{index} 499999 x"), "500000");
    }
    let mut client = restart_node(&mut cluster, "--max-memory", "20MB");
    client.wait_for_reply("DBSIZE", "600");
    let format_script = |call| {
        format!(
            "EVAL 'local sum = 0 for n = 1, 600 do sum = sum + redis.call({call}) end return sum' 1 {{t}}"
        )
    };
    let read = format_script("\"STRLEN\", KEYS[1] .. n");
    let read = read.replace("return sum", "return {sum, redis.call(\"INFO\", \"memory\")}");
    let reply = client.call(&read);
    let Some([sum, info]) = reply.as_array() else { panic!("the script returned {reply:?}") };
    let find_bytes = |line: &str| line.strip_prefix("used_memory_dataset:")?.parse::<u64>().ok();
    let table_bytes = info.as_str().unwrap().lines().find_map(find_bytes).unwrap();
    assert_eq!(sum.as_integer(), Some(300_000_000));
    assert!(table_bytes < 150 * MEGABYTE, "the tables have {table_bytes} bytes");

    client.assert_replies(&format_script("\"APPEND\", KEYS[1] .. n, \"x\""), "-OOM the keys...");
    client.wait_for_reply("STRLEN {t}1", "500000");
}

/// Returns a node with 20 MB of memory, which has not loaded the 200 MB of `{t}h`.
fn start_with_oversized_hash(max_load_rate: &str) -> (Cluster, Client) {
    let mut cluster = start_single_node();
    fill_key(&mut Client::connect_to_first(&cluster), "{t}h", 200_000, "'HSET', key, n, value");
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(index).set_flag("--max-total-load-rate", max_load_rate);
    let client = restart_node(&mut cluster, "--max-memory", "20MB");
    (cluster, client)
}

#[test]
fn one_field_of_an_oversized_hash_is_read_within_the_limit() {
    let (cluster, mut client) = start_with_oversized_hash("2GB");
    client.wait_for_reply("HSTRLEN {t}h 1", "1000");
    let index = cluster.find_nodes(Role::Compute)[0];
    let has_loaded = |_| {
        std::thread::sleep(Duration::from_millis(100));
        cluster.read_log(index).contains("loaded a large key")
    };
    (0..100).any(has_loaded);
    let peak_bytes = read_peak_bytes(&mut client);
    assert!(peak_bytes <= 200 * MEGABYTE, "the peak resident size is {peak_bytes} bytes");
}

fn retry_integer_command(client: &mut Client, command: &str) -> Option<i64> {
    (0..8).find_map(|_| {
        std::thread::sleep(Duration::from_secs(2));
        client.call(command).as_integer()
    })
}

/// The key is evicted right after each load, so a refused command would never find it.
#[test]
fn command_on_a_whole_oversized_key_is_not_refused() {
    let (_cluster, mut client) = start_with_oversized_hash("2GB");
    client.wait_for_reply("HSET {t}h new value", "1");
    client.0.set_timeout(DEFAULT_TIMEOUT);
    assert_eq!(retry_integer_command(&mut client, "HLEN {t}h"), Some(200_001));
    // The values alone have 200 MB.
    let peak_bytes = read_peak_bytes(&mut client);
    let symptom = format!("the peak resident size is {peak_bytes} bytes");
    assert!(peak_bytes <= 700 * MEGABYTE, "{symptom}");
    expect_known_failure(if peak_bytes > 200 * MEGABYTE { Err(symptom) } else { Ok(()) });
}

/// Storage's estimate of the key is below the limit.
#[test]
fn command_on_a_key_just_above_the_limit_is_not_refused() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.0.set_timeout(DEFAULT_TIMEOUT);
    let push = format!("RPUSH {{t}}l{}", format!(" {:040}", 0).repeat(1000));
    let length = (0..1000).filter_map(|_| client.call(&push).as_integer()).max();
    let key_bytes = client.call("MEMORY USAGE {t}l").as_integer().unwrap();
    client.wait_for_reply(&format!("CONFIG SET maxmemory {}", key_bytes / 100 * 97), "OK");
    wait_until("the eviction", DEFAULT_TIMEOUT, || {
        client.read_info_counter("used_memory_dataset") < MEGABYTE
    });
    assert!(retry_integer_command(&mut client, "LLEN {t}l") >= length);
}

#[test]
fn first_fetch_from_an_oversized_hash_is_evicted() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    fill_key(&mut client, "{t}h", 300, "'HSET', key, n, value:rep(50)");
    client.wait_for_reply("CONFIG SET maxmemory 2mb", "OK");
    let wait_for_eviction = |client: &mut Client| {
        wait_until("the eviction", DEFAULT_TIMEOUT, || {
            client.read_info_counter("used_memory_dataset") < 2 * MEGABYTE
        })
    };
    wait_for_eviction(&mut client);
    let command = format!("HMGET {{t}}h{}", String::from_iter((1..=100).map(|n| format!(" {n}"))));
    wait_until("the fetch", DEFAULT_TIMEOUT, || client.call(&command).as_array().is_some());
    wait_for_eviction(&mut client);
}

#[test]
fn many_fields_of_a_flushed_oversized_hash_are_not_refused() {
    let cluster = configure_single_node().env("TERCET_MEMTABLE_SIZE", "2MiB").start();
    let mut client = Client::connect_to_first(&cluster);
    fill_key(&mut client, "{t}h", 20_000, "'HSET', key, n, value:rep(3)");
    client.wait_for_reply("CONFIG SET maxmemory 10mb", "OK");
    wait_until("the eviction", DEFAULT_TIMEOUT, || {
        client.read_info_counter("used_memory_dataset") < MEGABYTE
    });
    let read_fields = |mut client: Client| {
        client.0.set_timeout(DEFAULT_TIMEOUT);
        for _ in 0..4 {
            let fields = (0..1000).map(|_| format!(" {}", rand::random_range(1..=20_000)));
            let command = format!("HMGET {{t}}h{}", String::from_iter(fields));
            wait_until("the fetch", DEFAULT_TIMEOUT, || client.call(&command).as_array().is_some());
        }
    };
    std::thread::scope(|scope| {
        for client in [(); 4].map(|()| Client::connect_to_first(&cluster)) {
            scope.spawn(move || read_fields(client));
        }
    });
}

/// Whether storage refuses a burst depends on its disk, so this measures the burst itself.
#[test]
fn fields_of_an_oversized_hash_are_fetched_a_few_at_a_time() {
    let (cluster, mut client) = start_with_oversized_hash("2GB");
    client.0.set_timeout(DEFAULT_TIMEOUT);
    client.wait_for_reply("HSTRLEN {t}h 1", "1000");
    let read_fetch_seconds = || -> f64 {
        let text = cluster.node(cluster.find_nodes(Role::Compute)[0]).fetch_path("/metrics");
        let prefix = "tercet_compute_fetch_duration_seconds_sum ";
        text.lines().find_map(|line| line.strip_prefix(prefix)?.parse().ok()).unwrap()
    };
    let command = format!("HMGET {{t}}h{}", String::from_iter((2..1000).map(|n| format!(" {n}"))));
    let (start_time, old_seconds) = (Instant::now(), read_fetch_seconds());
    wait_until("the fetch", DEFAULT_TIMEOUT, || client.call(&command).as_array().is_some());
    // Little's law.
    let mean_count = (read_fetch_seconds() - old_seconds) / start_time.elapsed().as_secs_f64();
    assert!(mean_count < 16.0, "{mean_count} fetches were in flight on average");
}

#[test]
fn fetched_fields_of_an_oversized_hash_are_evicted() {
    let (_cluster, mut client) = start_with_oversized_hash("2GB");
    client.wait_for_reply("HSET {t}h 1 changed", "0");
    client.wait_for_reply("HDEL {t}h 2", "1");
    for index in 0..300 {
        client.wait_for_reply(&format!("HEXISTS {{t}}h {index}{}", "x".repeat(30_000)), "0");
    }
    let read_used_bytes = |client: &mut Client| client.read_info_counter("used_memory_dataset");
    wait_until("the fields are counted", DEFAULT_TIMEOUT, || {
        read_used_bytes(&mut client) > 9 * MEGABYTE
    });
    client.wait_for_reply("CONFIG SET maxmemory 5mb", "OK");
    wait_until("the eviction", DEFAULT_TIMEOUT, || read_used_bytes(&mut client) < 5 * MEGABYTE);
    client.wait_for_reply("HSTRLEN {t}h 1", "7");
    client.wait_for_reply("HEXISTS {t}h 2", "0");
}

#[test]
fn sparse_pages_of_large_hashes_stay_within_the_limit() {
    let cluster = configure_single_node().env("TERCET_MAX_MEMORY", "100MB").start();
    let mut client = cluster.connect();
    let fill = "for n = 1, 20000 do redis.call('RPUSH', '{t}list', n) redis.call('ZADD', '{t}board', n, n) \
        redis.call('SADD', '{t}set', n) redis.call('XADD', '{t}stream', n, 'f', n) end \
        redis.call('ZREMRANGEBYRANK', '{t}board', 5000, 15000)";
    client.call_until_success(["EVAL", fill, "1", "t"]);
    let read_other_types = || {
        ["LRANGE {t}list 0 -1", "ZRANGE {t}board 0 -1", "SORT_RO {t}set", "XRANGE {t}stream - +"]
            .map(|command| cluster.connect().call_until_success(Vec::from_iter(command.split(' '))))
    };
    let expected = read_other_types();
    // Each hash uses another block size, and keeps every eighth field.
    let script = "local value = ('x'):rep(ARGV[1]) local count = 40e6 / #value \
        for n = 1, count do redis.call('HSET', KEYS[1], n, value) end \
        for n = 1, count do if n % 8 > 0 then redis.call('HDEL', KEYS[1], n) end end";
    for size in ["300", "400", "520", "680", "900", "1200", "1600", "2100", "2800", "3700"] {
        client.call_until_success(["EVAL", script, "1", size, size]);
    }
    let mut client = Client::connect_to_first(&cluster);
    // jemalloc returns free pages over 10 s.
    wait_until("the sparse pages are released", Duration::from_secs(15), || {
        client.read_info_counter("used_memory_rss") <= 260 * MEGABYTE
    });
    assert!(read_other_types() == expected, "relocation has changed a value");
}

#[test]
fn names_of_large_hashes_are_read_without_building_them() {
    let (_cluster, mut client) = start_with_oversized_hash("1MB");
    client.wait_for_reply("KEYS *", "{t}h");
    let peak_bytes = read_peak_bytes(&mut client);
    assert!(peak_bytes < 200 * MEGABYTE, "the peak resident size is {peak_bytes} bytes");
}

#[test]
fn handoff_loads_only_the_large_keys_that_fit() {
    let cluster = Cluster::builder().compute_nodes(2).env("TERCET_MAX_MEMORY", "40MB").start();
    let mut client = Client::connect_to_owner(&cluster, "t");
    for index in 0..30 {
        fill_key(&mut client, &format!("{{t}}{index}"), 10_000, "'HSET', key, n, value");
    }
    let mut nodes = cluster.find_nodes(Role::Compute);
    nodes.retain(|&index| index != cluster.find_owner("t"));
    assert_growth(&mut Client::connect(&cluster.node(nodes[0]).address), 200, |target| {
        drain_owner(&cluster, "t");
        target.wait_for_reply("HSTRLEN {t}0 1", "1000");
    });
}

#[test]
fn handoff_of_padded_strings_stays_within_the_limit() {
    // A target loads all keys only if its source holds all of them, and is in use.
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    // One slot in each half.
    let keys = ["{a}0", "{b}0"];
    for (key, index) in keys.into_iter().flat_map(|key| (0..400).map(move |index| (key, index))) {
        client.assert_replies(&format!("SETRANGE {key}{index} 899999 x"), "900000");
    }
    // The new node copies the flags of the first, which keeps running without this one.
    let source = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(source).set_flag("--max-memory", "40MB");
    let target = cluster.add_node(Role::Compute, "b");
    let mut client = cluster.connect();
    wait_until("the handoff", DEFAULT_TIMEOUT, || {
        (0..20).for_each(|index| _ = client.call_until_success(["EXISTS", &index.to_string()]));
        keys.iter().any(|key| cluster.find_owner(key) == target)
    });
    let peak_bytes = read_process_peak_bytes(cluster.node(target).pid as u64);
    assert!(peak_bytes < 250 * MEGABYTE, "the peak resident size is {peak_bytes} bytes");
}

#[test]
fn successor_does_not_reload_a_key_that_exceeds_its_budget() {
    let cluster = Cluster::builder().compute_nodes(2).env("TERCET_MAX_MEMORY", "40MB").start();
    let mut client = Client::connect_to_owner(&cluster, "h");
    // The hash has about 2 MB in storage, and over the budget of 4 MB in memory.
    fill_key(&mut client, "h", 80_000, "'HSETEX', key, 'EX', 9000, 'FIELDS', 1, n, 1");
    // A successor lists the large keys every 5 s, and plans its loads every 100 ms.
    std::thread::sleep(Duration::from_secs(6));
    let old_bytes = read_metric(&cluster, "loaded_bytes_total");
    std::thread::sleep(Duration::from_secs(3));
    let loaded_bytes = read_metric(&cluster, "loaded_bytes_total") - old_bytes;
    assert!(loaded_bytes < 5 * MEGABYTE, "the idle successor loaded {loaded_bytes} bytes");
}

#[test]
fn writes_wait_for_eviction_after_maxmemory_is_lowered() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    fill_key(&mut client, "{t}", 40_000, "'SET', key .. n, value");
    client.assert_replies("CONFIG SET maxmemory 5mb\nSET k v", "+OK | +OK");
}

#[test]
fn pages_of_small_entries_are_compacted() {
    let cluster = configure_single_node().env("TERCET_MAX_MEMORY", "150MB").start();
    let mut client = Client::connect_to_first(&cluster);
    let mut run_script = |statement: &str| {
        for slot in 0..100 {
            let script = format!("EVAL 'for n = 1, 10000 do {statement} end' 1 {{{slot}}}");
            client.assert_replies(&script, "null");
        }
    };
    run_script("redis.call(\"SET\", KEYS[1] .. n, (\"x\"):rep(105))");
    run_script("if n % 8 > 0 then redis.call(\"DEL\", KEYS[1] .. n) end");
    // The deleted entries had 112 MB.
    wait_until("the free blocks are released", DEFAULT_TIMEOUT, || {
        client.read_info_counter("used_memory_rss") + 60 * MEGABYTE < read_peak_bytes(&mut client)
    });
}

#[test]
fn takeover_after_a_large_record_needs_few_copies_of_it_in_storage() {
    const STREAM_BYTES: u64 = 100 * MEGABYTE;
    let cluster = Cluster::start();
    let mut client = Client::connect_to_owner(&cluster, "t");
    fill_key(&mut client, "{t}old", 100_000, "'XADD', key, '*', 'f', value");
    let read_peaks = || {
        let nodes = cluster.find_nodes(Role::Storage).into_iter();
        Vec::from_iter(nodes.map(|index| read_process_peak_bytes(cluster.node(index).pid.into())))
    };
    let old_peaks = read_peaks();
    client.assert_replies("RENAME {t}old {t}new", "+OK");
    cluster.kill(cluster.find_owner("t"));
    let length = cluster.connect().call_until_success(["XLEN", "{t}new"]);
    assert_eq!(length.as_integer(), Some(100_000));
    let growths = read_peaks().into_iter().zip(old_peaks).map(|(new, old)| new - old);
    let copy_count = growths.max().unwrap() / STREAM_BYTES;
    assert!(copy_count <= 3, "a storage node grew by {copy_count} copies of the stream");
}

#[test]
fn freed_pages_leave_a_node_that_exceeds_its_limit() {
    const LIMIT_BYTES: u64 = 16 << 20;
    let cluster = crate::support::configure_single_node().start();
    let mut client = cluster.connect();
    for index in 0..2000 {
        client.call_until_success([&b"SET"[..], index.to_string().as_bytes(), &[1; 120_000]]);
    }
    client.call_until_success(["CONFIG", "SET", "maxmemory", &LIMIT_BYTES.to_string()]);
    let mut read_field = |prefix: &str| -> u64 {
        let reply = client.call(["INFO", "memory"]);
        reply
            .as_str()
            .unwrap()
            .lines()
            .find_map(|line| line.strip_prefix(prefix)?.parse().ok())
            .unwrap()
    };
    wait_until("the eviction", DEFAULT_TIMEOUT, || {
        read_field("used_memory_dataset:") <= LIMIT_BYTES
    });
    wait_until("the release of the freed pages", Duration::from_secs(3), || {
        read_field("used_memory_rss:") <= LIMIT_BYTES * 11 / 10 + 150_000_000
    });
}
