//! An expensive command delays only its own slot.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, expect_known_failure, wait_until};

use crate::support::{Client, configure_single_node, read_peak_rss_bytes};
use crate::uncommitted_writes::resume_storage;

/// The CPU time of the compute node's threads whose names start with `prefix`.
pub fn read_cpu_time(cluster: &Cluster, prefix: &str) -> Duration {
    let pid = cluster.node(cluster.find_nodes(Role::Compute)[0]).pid;
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let read_time = |thread: std::fs::DirEntry| {
        let read_file = |name| std::fs::read_to_string(thread.path().join(name)).ok();
        read_file("comm").filter(|name| name.starts_with(prefix))?;
        Some(Duration::from_nanos(read_file("schedstat")?.split(' ').next()?.parse().ok()?))
    };
    threads.filter_map(read_time).reduce(|sum, time| sum + time).expect("a thread has the prefix")
}

/// Asserts that `action` runs a step on another thread. Returns the event loop's CPU time.
#[track_caller]
fn measure_offloaded_action(cluster: &Cluster, name: &str, action: impl FnOnce()) -> Duration {
    let mut observer = Client::connect_to_first(cluster);
    let old_count = observer.read_info_counter("offloaded_steps");
    let start_time = read_cpu_time(cluster, "event-loop");
    action();
    let duration = read_cpu_time(cluster, "event-loop") - start_time;
    println!("{name}: {duration:?}");
    assert!(observer.read_info_counter("offloaded_steps") > old_count, "{name} ran inline");
    duration
}

/// Returns the event loop's longest time for one command.
fn measure_expensive_commands(length: usize) -> Duration {
    let cluster = configure_single_node().threads(1).start();
    let [mut client, mut other] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    for start in (0..length).step_by(10_000) {
        let elements =
            (start..start + 10_000).flat_map(|index| [index, index].map(|index| index.to_string()));
        let request = Vec::from_iter(["ZADD".into(), "{t}z".into()].into_iter().chain(elements));
        assert_eq!(client.0.call(request).as_integer(), Some(10_000));
    }
    let (last_offset, mut max_duration) = (20 * length, Duration::ZERO);
    for command in [
        "ZRANGE {t}z 0 -1 WITHSCORES",
        "ZRANGEBYLEX {t}z - [a",
        "ZSCAN {t}z 0 COUNT 99999999",
        "GEOSEARCH {t}z FROMLONLAT -180 -85 BYRADIUS 999 km",
        "EVAL 'return #redis.call(\"DUMP\", KEYS[1])' 1 {t}z",
        "EVAL 'return redis.call(\"ZINTERCARD\", 2, KEYS[1], KEYS[1])' 1 {t}z",
        &format!("SETRANGE {{t}}s {last_offset} x"),
        "MGET {t}s {t}s {t}s",
        &format!("ZREMRANGEBYSCORE {{t}}z 0 {}", length / 10),
        "ZREMRANGEBYSCORE {t}z 0 99999999",
    ] {
        let duration = measure_offloaded_action(&cluster, command, || {
            // The reply is suppressed, because sending it takes many short turns.
            client.send(&format!("CLIENT REPLY SKIP\n{command}\nWAIT 1 0"));
            other.assert_replies("SET other 1\nGET other", "+OK | '1'");
            client.assert_received("1");
        });
        max_duration = max_duration.max(duration);
    }
    client.assert_replies("EXISTS {t}z\nSTRLEN {t}s", &format!("0 | {}", last_offset + 1));
    assert_eq!(client.read_info_counter("total_error_replies"), 0);
    max_duration
}

#[test]
fn expensive_commands_run_on_another_thread() {
    measure_expensive_commands(200_000);
}

#[test]
#[ignore = "a benchmark, which needs a quiet machine and 3 GB of memory"]
fn benchmark_event_loop_during_expensive_commands() {
    for length in [1_000_000, 10_000_000] {
        // The time is the sum of all turns, including those that send the record.
        let limit = Duration::from_nanos(25) * length as u32;
        let duration = measure_expensive_commands(length);
        assert!(duration < limit, "{duration:?} exceeds {limit:?}");
    }
}

#[test]
fn event_loop_compiles_no_long_script_and_loads_no_library() {
    measure_first_function_call();
}

#[test]
#[ignore = "a benchmark, which needs a quiet machine"]
fn benchmark_event_loop_during_the_first_function_call() {
    let duration = measure_first_function_call();
    assert!(duration < Duration::from_millis(5), "{duration:?}");
}

fn measure_first_function_call() -> Duration {
    let cluster = configure_single_node().threads(1).start();
    let mut client = Client::connect_to_first(&cluster);
    let statements = format!("local x = 0 {}", "x = x + 1 ".repeat(300_000));
    let library = format!(
        "#!lua name=long\n{statements} redis.register_function('count', function() return x end)"
    );
    assert_eq!(client.0.call(["FUNCTION", "LOAD", &library]).as_str(), Some("long"));
    let call_time = measure_offloaded_action(&cluster, "FCALL", || {
        assert_eq!(client.0.call(["FCALL", "count", "0"]).as_integer(), Some(300_000));
    });

    let script = format!("{statements} return x");
    measure_offloaded_action(&cluster, "EVAL", || {
        assert_eq!(client.0.call(["EVAL", &script, "0"]).as_integer(), Some(300_000));
    });
    let digest = client.0.call(["SCRIPT", "LOAD", &format!("{script} + 1")]);
    let reply = client.0.call(["EVALSHA", digest.as_str().unwrap(), "0"]);
    assert_eq!(reply.as_integer(), Some(300_001));
    call_time
}

#[test]
fn killed_script_is_undone_without_a_reload_unless_it_wrote_much() {
    let cluster = configure_single_node().start();
    let [mut client, mut watcher] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client.assert_replies("CONFIG SET script-time-limit 500\nSET {t}1 old", "+OK | +OK");
    // A watch fails if its slot is reloaded.
    for (write_count, expected) in [(10, "[]"), (10_000, "null")] {
        watcher.wait_for_reply("WATCH {t}other", "+OK");
        let writes = format!(
            "for index = 1, {write_count} do redis.call(\"SET\", \"{{t}}\" .. index, 1) end"
        );
        client.assert_replies(
            &format!("EVAL '{writes} while true do end' 1 t"),
            "-ERR Script killed...",
        );
        client.wait_for_reply("MGET {t}1 {t}2", "[\"old\", null]");
        watcher.assert_replies("MULTI\nEXEC", &format!("+OK | {expected}"));
    }
}

#[test]
fn script_that_waits_for_a_fetch_is_not_busy() {
    let cluster = configure_single_node().start();
    let [mut client, mut other] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client.assert_replies("SETRANGE {t}evicted 19999 x", "20000");
    client.assert_replies("CONFIG SET maxmemory 1 busy-reply-threshold 600", "+OK");
    wait_until("the value is evicted", DEFAULT_TIMEOUT, || {
        client.read_info_counter("used_memory_dataset") < 10_000
    });
    client.assert_replies("CONFIG SET maxmemory 0", "+OK");
    // The loop makes it a running script. Storage is paused before it ends.
    let script = "local time = redis.call(\"TIME\") \
                  local deadline = os.clock() + (ARGV[1] - time[1] * 1e6 - time[2]) / 1e6 \
                  repeat redis.call(\"TIME\") until os.clock() > deadline \
                  return redis.call(\"STRLEN\", \"{t}evicted\")";
    let fetch_time = SystemTime::now() + Duration::from_millis(200);
    let fetch_time_us = fetch_time.duration_since(UNIX_EPOCH).unwrap().as_micros();
    client.send(&format!("EVAL_RO '{script}' 1 t {fetch_time_us}"));
    other.wait_for_reply("INFO commandstats", "cmdstat_time");
    cluster.find_nodes(Role::Storage).into_iter().for_each(|index| cluster.pause(index));
    other.send("GET t");
    std::thread::sleep(Duration::from_millis(900));
    resume_storage(&cluster);
    let reply = other.receive();
    assert!(!reply.as_error().is_some_and(|error| error.starts_with("BUSY")), "{reply:?}");
}

/// docs/limits.md gives the resident memory as 110% of `--max-memory`, plus 0.15 GB.
fn check_sort_memory(command: &str, element_count: usize) -> Result<(), String> {
    const LIMIT_BYTES: usize = 64 << 20;
    let cluster = configure_single_node().env("TERCET_MAX_MEMORY", LIMIT_BYTES).start();
    let mut client = Client::connect_to_first(&cluster);
    let request = Vec::from_iter(["RPUSH", "list"].into_iter().chain(["1"; 10_000]));
    (0..element_count / 10_000)
        .for_each(|_| assert!(client.0.call(&request).as_integer().is_some()));
    client.assert_replies(command, "['1']");
    let peak_bytes = read_peak_rss_bytes(&cluster);
    let is_bounded = peak_bytes <= LIMIT_BYTES * 11 / 10 + 150_000_000;
    is_bounded.then_some(()).ok_or(format!("the peak was {peak_bytes} bytes"))
}

#[test]
fn sort_with_a_small_limit_stays_within_the_memory_limit() {
    check_sort_memory("SORT_RO list LIMIT 0 1", 6_000_000).unwrap();
}

#[test]
fn sort_takes_little_memory_for_each_element() {
    check_sort_memory("SORT_RO list LIMIT 1500000 1", 2_000_000).unwrap();
}

#[test]
fn intermediate_results_stay_within_the_memory_limit() {
    expect_known_failure(check_sort_memory("SORT_RO list LIMIT 11000000 1", 12_000_000));
}

#[test]
fn sort_with_a_limit_returns_a_range_of_the_whole_result() {
    let cluster = configure_single_node().start();
    let mut client = Client::connect_to_first(&cluster);
    let script = "for n = 1, 20000 do local value = ('0'):rep(n % 3) .. n * 7919 % 5003 \
        redis.call('RPUSH', '{t}list', value) redis.call('SADD', '{t}set', value) \
        redis.call('ZADD', '{t}zset', n, value) end";
    assert_eq!(client.0.call(["EVAL", script, "1", "t"]).as_error(), None);
    for key in ["{t}list", "{t}set", "{t}zset"] {
        for options in ["ASC", "DESC", "ALPHA", "ALPHA DESC", "BY nosort DESC", "BY {t}* ALPHA"] {
            let all = client.call(&format!("SORT {key} {options}"));
            for (offset, count) in [(0, 0), (0, 1), (7, 100), (3000, 50)] {
                let reply = client.call(&format!("SORT {key} {options} LIMIT {offset} {count}"));
                let expected = &all.as_array().unwrap()[offset..offset + count];
                assert_eq!(reply.as_array(), Some(expected), "{key} {options} {offset} {count}");
            }
        }
    }
}

/// The event loop's time for a PUBLISH, without and with a subscribed pattern.
fn measure_pattern_match(channel_length: usize) -> (Duration, Duration) {
    let cluster = configure_single_node().threads(1).start();
    let [mut publisher, mut subscriber] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let channel = "a".repeat(channel_length);
    let mut measure_publish = || {
        let start_time = read_cpu_time(&cluster, "event-loop");
        assert_eq!(publisher.0.call(["PUBLISH", &channel, "message"]).as_integer(), Some(0));
        // The kernel accounts for a thread's CPU time when it sleeps.
        std::thread::sleep(Duration::from_millis(50));
        read_cpu_time(&cluster, "event-loop") - start_time
    };
    let baseline = measure_publish();
    // Each offset of `channel` matches all of the pattern but its last literal.
    let reply = subscriber.call(&format!("PSUBSCRIBE *{}b*", "a?".repeat(500)));
    assert!(reply.as_error().is_none(), "{reply:?}");
    (baseline, measure_publish())
}

#[test]
fn pattern_does_not_backtrack_over_a_long_channel() {
    let (baseline, duration) = measure_pattern_match(2 << 20);
    assert!(duration < baseline + Duration::from_secs(1), "{duration:?} instead of {baseline:?}");
}

#[test]
fn event_loop_matches_no_pattern_against_a_long_channel_of_a_script() {
    let cluster = configure_single_node().threads(1).start();
    let [mut client, mut subscriber] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let (name, pattern) = (format!("{}b", "a".repeat(1 << 20)), format!("*{}b*", "a?".repeat(500)));
    client.assert_replies("CONFIG SET notify-keyspace-events K$", "+OK");
    assert_eq!(subscriber.0.call(["PSUBSCRIBE", &pattern]).as_error(), None);
    let script = "return redis.call('PUBLISH', ARGV[1], 'text')";
    // A script matches once for its reply, and once more after the commit.
    for (request, payload, expected_count) in [
        (&["EVAL", script, "0", &name][..], "text", 2),
        (&["EVAL", script, "1", "key", &name], "text", 2),
        (&["SET", &name, "value"], "set", 1),
    ] {
        let old_count = client.read_info_counter("offloaded_matches");
        let reply = client.0.call(request);
        assert!(reply.is_ok() || reply.as_integer() == Some(1), "{reply:?}");
        assert_eq!(subscriber.receive().as_array().unwrap()[3].as_str(), Some(payload));
        let count = client.read_info_counter("offloaded_matches") - old_count;
        assert_eq!(count, expected_count, "for the payload {payload}");
    }
}

/// Reads cause events too, and are not paced by commits.
#[test]
fn events_with_long_names_do_not_queue_up_behind_a_slow_pattern() {
    const READ_COUNT: u64 = 100;
    let cluster = configure_single_node().threads(1).start();
    let [mut client, mut subscriber] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client.assert_replies("CONFIG SET notify-keyspace-events Km", "+OK");
    subscriber.call(&format!("PSUBSCRIBE *{}b*", "a?".repeat(500)));
    let name = "a".repeat(400_000);
    (0..READ_COUNT).for_each(|_| assert_eq!(client.0.call(["GET", &name]), Value::Null));
    let count = client.read_info_counter("offloaded_matches");
    assert!(count > READ_COUNT * 3 / 4, "{count} of {READ_COUNT} events were matched");
}

/// Asserts that each command matches a long name on another thread. Returns the event loop's longest
/// time for one, beyond that with a pattern that fails at the first byte.
fn measure_offloaded_matches(name_length: usize) -> Duration {
    let cluster = configure_single_node().threads(1).start();
    let [mut client, mut subscriber] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let name = "a".repeat(name_length);
    assert!(client.0.call(["SET", &name, "value"]).is_ok());
    assert_eq!(subscriber.0.call(["SUBSCRIBE", &name]).as_error(), None);
    let slow_pattern = format!("*{}b*", "a?".repeat(500));
    let measure_excess = |command: &str| {
        let [baseline, duration] =
            [("b*", 0), (slow_pattern.as_str(), 1)].map(|(pattern, expected_count)| {
                let mut observer = Client::connect_to_first(&cluster);
                let old_count = observer.read_info_counter("offloaded_matches");
                let start_time = read_cpu_time(&cluster, "event-loop");
                if command == "PUBLISH" {
                    subscriber.call(&format!("PSUBSCRIBE {pattern}"));
                    // No subscriber's name or pattern matches.
                    let channel = format!("{name}a");
                    assert_eq!(client.0.call([command, &channel, "message"]).as_integer(), Some(0));
                } else {
                    client.wait_for_reply(&format!("{command} {pattern}"), "[]");
                }
                let count = observer.read_info_counter("offloaded_matches") - old_count;
                assert_eq!(count.min(1), expected_count, "{command} offloaded {count} matches");
                // The kernel accounts for a thread's CPU time when it sleeps.
                std::thread::sleep(Duration::from_millis(50));
                read_cpu_time(&cluster, "event-loop").saturating_sub(start_time)
            });
        duration.saturating_sub(baseline)
    };
    ["KEYS", "SCAN 0 MATCH", "PUBSUB CHANNELS", "PUBLISH"]
        .map(measure_excess)
        .into_iter()
        .max()
        .unwrap()
}

#[test]
fn event_loop_matches_no_pattern_against_a_long_name() {
    measure_offloaded_matches(20_000);
}

#[test]
#[ignore = "a benchmark, which needs a quiet machine"]
fn benchmark_event_loop_during_matches_of_a_long_name() {
    let duration = measure_offloaded_matches(8 << 20);
    assert!(duration < Duration::from_millis(50), "{duration:?}");
}

#[test]
fn patterns_match_long_keys_and_channels() {
    let cluster = Cluster::builder().compute_nodes(2).start();
    let owner = cluster.node(cluster.find_owner("t")).address.clone();
    let mut client = Client::connect(&owner);
    let pattern = format!("*{}b*", "a?".repeat(500));
    let [matching, other] = ["b", "c"].map(|end| format!("{{t}}{}{end}", "a".repeat(20_000)));
    let mut subscribers = Client::connect_to_all(&cluster);
    for subscriber in &mut subscribers {
        assert_eq!(subscriber.0.call(["PSUBSCRIBE", &pattern]).as_error(), None);
    }
    let mut channel_subscriber = Client::connect(&owner);
    for (name, receiver_count) in [(&other, 0), (&matching, 1)] {
        let script = "return redis.call('PUBLISH', ARGV[1], 'second')";
        for request in [&["PUBLISH", name, "first"][..], &["EVAL", script, "1", "t", name]] {
            assert_eq!(client.0.call(request).as_integer(), Some(receiver_count));
        }
        assert!(client.0.call(["SET", name, "value"]).is_ok());
        assert_eq!(channel_subscriber.0.call(["SUBSCRIBE", name]).as_error(), None);
    }
    for subscriber in &mut subscribers {
        for payload in ["first", "second"] {
            let expected = ["pmessage", &pattern, &matching, payload].map(Value::from);
            assert!(subscriber.receive().as_array() == Some(&expected));
        }
    }
    let expected = [Value::from(matching.as_str())];
    let check_scan = |client: &mut Client| {
        let reply = client.0.call(["SCAN", "0", "MATCH", &format!("{{t}}{pattern}")]);
        assert!(reply.as_array().unwrap()[1].as_array() == Some(&expected));
    };
    assert!(client.0.call(["KEYS", &pattern]).as_array() == Some(&expected));
    assert!(client.0.call(["PUBSUB", "CHANNELS", &pattern]).as_array() == Some(&expected));
    check_scan(&mut client);
    // The former owner reads the keys from storage.
    cluster.run_command(&["drain", &owner]);
    check_scan(&mut client);
}
