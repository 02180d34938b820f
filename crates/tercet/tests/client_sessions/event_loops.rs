//! Connections keep their state and the order of their replies when they change event loops.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI64};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::expensive_commands::read_cpu_time;
use crate::large_keys::read_metric;
use crate::support::{Client, configure_single_node};

/// Runs `action` while one client's script keeps a loop busy, once all loops are active.
fn run_with_all_loops(cluster: &Cluster, thread_count: usize, action: impl FnOnce()) {
    let [mut busy_client, mut observer] = [(); 2].map(|()| Client::connect_to_first(cluster));
    busy_client.send("EVAL 'while true do end' 1 {busy}key");
    wait_for_active_loops(cluster, thread_count);
    action();
    observer.wait_for_reply("SCRIPT KILL", "OK");
    busy_client.assert_received("-...");
}

fn wait_for_active_loops(cluster: &Cluster, count: usize) {
    wait_until(&format!("{count} loops are active"), DEFAULT_TIMEOUT, || {
        read_metric(cluster, "active_event_loops") == count as u64
    });
}

#[test]
fn connections_keep_their_state_on_other_loops() {
    const THREAD_COUNT: usize = 4;
    let cluster = configure_single_node().threads(THREAD_COUNT).start();
    let connect_to_each_loop = || [(); THREAD_COUNT].map(|()| Client::connect_to_first(&cluster));
    let [mut subscribers, mut watchers, mut queuers, mut blockers] =
        [(); 4].map(|()| connect_to_each_loop());
    let mut writer = Client::connect_to_first(&cluster);
    let mut change_all_states = |is_first: bool| {
        if !is_first {
            writer.assert_replies("PUBLISH news hello\nSET watched 1", "4 | +OK");
            writer.assert_replies("RPUSH list x x x x", "4");
        }
        for index in 0..THREAD_COUNT {
            if !is_first {
                subscribers[index].assert_received("['message', 'news', 'hello']");
                watchers[index].assert_replies("MULTI\nGET watched\nEXEC", "+OK | +QUEUED | null");
                queuers[index].assert_replies("EXEC", "[+OK]");
                blockers[index].assert_received("['list', 'x']");
            }
            subscribers[index].assert_replies("SUBSCRIBE news", "['subscribe', 'news', 1]");
            watchers[index].assert_replies("WATCH watched", "+OK");
            queuers[index].assert_replies("MULTI\nSET queued 1", "+OK | +QUEUED");
            blockers[index].send("BLPOP list 0");
        }
        writer.wait_for_blocked_clients(THREAD_COUNT);
    };
    wait_for_active_loops(&cluster, 1);
    change_all_states(true);
    run_with_all_loops(&cluster, THREAD_COUNT, || (0..2).for_each(|_| change_all_states(false)));
    wait_for_active_loops(&cluster, 1);
    (0..2).for_each(|_| change_all_states(false));
}

#[test]
fn pipelines_follow_the_load_between_loops() {
    let cluster = configure_single_node().threads(2).start();
    let is_stopped = AtomicBool::new(false);
    let write_counter = |key: usize| {
        let (mut client, mut count) = (Client::connect_to_first(&cluster), 0);
        while !is_stopped.load(Relaxed) {
            // The second part arrives while the replies to the first wait for their commits.
            (0..2).for_each(|_| client.send(&format!("INCR {key}\nGET {key}")));
            for _ in 0..2 {
                count += 1;
                client.assert_received(&format!("{count} | '{count}'"));
            }
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
    };
    let read_request_count = || read_metric(&cluster, "commands_total");
    // The ratio of the second loop's CPU time to the number of commands, in nanoseconds.
    let measure_second_loop = || {
        let (time, count) = (read_cpu_time(&cluster, "event-loop-1"), read_request_count());
        wait_until("2000 commands execute", DEFAULT_TIMEOUT, || {
            read_request_count() > count + 2000
        });
        (read_cpu_time(&cluster, "event-loop-1") - time) / (read_request_count() - count) as u32
    };
    std::thread::scope(|scope| {
        let _stop_guard = scopeguard::guard((), |()| is_stopped.store(true, Relaxed));
        (0..4).for_each(|key| _ = scope.spawn(move || write_counter(key)));
        for _ in 0..2 {
            let mut shared_time = Default::default();
            run_with_all_loops(&cluster, 2, || shared_time = measure_second_loop());
            wait_until("the second loop is unused", DEFAULT_TIMEOUT, || {
                measure_second_loop() * 10 < shared_time
            });
        }
    });
}

#[test]
fn pipeline_of_offloaded_commands_lets_its_loop_serve_their_slot() {
    const COUNT: usize = 200;
    let cluster = configure_single_node().threads(1).start();
    let [mut counter, mut writer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    counter.assert_replies("SETBIT k 80000000 0", "0");
    let mut write_inside_pipeline = |_| {
        writer.call("SETBIT k 0 0");
        counter.send(&["BITCOUNT k"; COUNT].join("\n"));
        counter.assert_received("0");
        writer.assert_replies("SETBIT k 0 1", "0");
        let counts = Vec::from_iter((1..COUNT).map(|_| counter.receive().as_integer()));
        counts[COUNT / 2] == Some(1)
    };
    // A descheduled client can send its write too late.
    wait_until("five writes in turn execute early", DEFAULT_TIMEOUT, || {
        (0..5).all(&mut write_inside_pipeline)
    });
}

#[test]
fn reads_that_share_a_slot_see_acknowledged_writes_and_expiry() {
    const THREAD_COUNT: usize = 4;
    const PIPELINE_LENGTH: usize = 16;
    let cluster = configure_single_node().threads(THREAD_COUNT).start();
    let mut writer = Client::connect_to_first(&cluster);
    let members = String::from_iter((1..=300).map(|index| format!(" -{index} member{index}")));
    writer.assert_replies(
        &format!("ZADD {{a}}board 0 top{members}\nJSON.SET {{a}}json $ 1"),
        "301 | +OK",
    );
    let (acknowledged_score, is_stopped) = (AtomicI64::new(0), AtomicBool::new(false));
    let read_slot = || {
        let mut client = Client::connect_to_first(&cluster);
        while !is_stopped.load(Relaxed) {
            let mut min_score = acknowledged_score.load(SeqCst);
            client.send(&["ZREVRANGE {a}board 0 99 WITHSCORES"; PIPELINE_LENGTH].join("\n"));
            client.send("GET {a}expiring\nHGET {a}hash field\nJSON.GET {a}json");
            for _ in 0..PIPELINE_LENGTH {
                let reply = client.receive();
                let elements = reply.as_array().unwrap();
                let score = elements[1].as_str().unwrap().parse().unwrap();
                assert!(score >= min_score, "{score} is older than {min_score}");
                assert_eq!(elements[198..], ["member99".into(), "-99".into()]);
                min_score = score;
            }
            (0..2).for_each(|_| assert_eq!(client.receive().as_error(), None));
            client.assert_received("'1'");
        }
    };
    run_with_all_loops(&cluster, THREAD_COUNT, || {
        std::thread::scope(|scope| {
            let _stop_guard = scopeguard::guard((), |()| is_stopped.store(true, Relaxed));
            (0..THREAD_COUNT).for_each(|_| _ = scope.spawn(read_slot));
            let mut score = 0;
            wait_until("reads have shared the slot during 200 writes", DEFAULT_TIMEOUT, || {
                for _ in 0..20 {
                    score += 1;
                    writer.assert_replies("ZINCRBY {a}board 1 top", &format!("'{score}'"));
                    acknowledged_score.store(score, SeqCst);
                    writer.assert_replies(
                        "SET {a}expiring 1 PX 1\nHSETEX {a}hash PX 1 FIELDS 1 field 1",
                        "+OK | 1",
                    );
                }
                score >= 200 && read_metric(&cluster, "shared_reads_total") > 2000
            });
        });
    });
}
