//! Blocking list, sorted-set and stream commands.

use std::sync::atomic::{AtomicBool, Ordering};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::support::{Client, drain_owner, start_single_node};

#[test]
fn waiters_are_served_in_order_before_any_later_command() {
    let cluster = start_single_node();
    let [mut writer, mut first, mut second, mut third] =
        [(); 4].map(|()| Client::connect_to_first(&cluster));
    first.send("BLPOP {q}other {q}a 0\nPING");
    writer.wait_for_blocked_clients(1);
    second.send("BLMOVE {q}a {q}b LEFT LEFT 0");
    third.send("BRPOP {q}b 0");
    writer.wait_for_blocked_clients(3);
    writer
        .assert_replies("MULTI\nRPUSH {q}a 0\nDEL {q}a\nEXEC", "+OK | +QUEUED | +QUEUED | [1, 1]");
    writer.assert_replies("RPUSH {q}a 1 2 3\nLPOP {q}a\nEXISTS {q}b", "3 | '3' | 0");
    first.assert_received("['{q}a', '1'] | +PONG");
    second.assert_received("'2'");
    third.assert_received("['{q}b', '2']");

    first.send("XREAD BLOCK 0 STREAMS s $");
    second.send("XREAD BLOCK 0 STREAMS s $");
    third.send("BZPOPMIN z 0");
    writer.wait_for_blocked_clients(3);
    writer.assert_replies("XADD s 1-1 f v\nZADD z 5 m", "'1-1' | 1");
    for reader in [&mut first, &mut second] {
        reader.assert_received("[['s', [['1-1', ['f', 'v']]]]]");
    }
    third.assert_received("['z', 'm', '5']");
}

#[test]
fn ended_wait_consumes_nothing() {
    let cluster = start_single_node();
    let [mut waiter, mut other] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    waiter.assert_replies("BLPOP q 0.01", "null");
    let id = waiter.call("CLIENT ID");
    waiter.send("BLPOP q 0\nBLPOP q 0");
    other.wait_for_blocked_clients(1);
    other.assert_replies(&format!("CLIENT UNBLOCK {id:?} ERROR"), "1");
    waiter.assert_received("-UNBLOCKED...");
    other.wait_for_blocked_clients(1);
    drop(waiter);
    other.wait_for_blocked_clients(0);
    other.assert_replies("RPUSH q 1\nLLEN q", "1 | 1");
}

/// The timeout is about as long as a commit, so it often fires after the pop has executed.
#[test]
fn racing_timeouts_neither_lose_nor_repeat_elements() {
    let cluster = start_single_node();
    let is_finished = AtomicBool::new(false);
    let consume_elements = |mut client: Client| {
        let mut elements = Vec::new();
        loop {
            let was_finished = is_finished.load(Ordering::SeqCst);
            match client.call("BLPOP q 0.001").as_array() {
                Some(reply) => elements.push(reply[1].as_integer().unwrap()),
                None if was_finished => return elements,
                None => {}
            }
        }
    };
    let mut elements: Vec<_> = std::thread::scope(|scope| {
        let clients = [(); 4].map(|()| Client::connect_to_first(&cluster));
        let consumers = clients.map(|client| scope.spawn(|| consume_elements(client)));
        let mut producer = Client::connect_to_first(&cluster);
        (0..500).for_each(|element| drop(producer.call(&format!("RPUSH q {element}"))));
        is_finished.store(true, Ordering::SeqCst);
        consumers.into_iter().flat_map(|consumer| consumer.join().unwrap()).collect()
    });
    elements.sort_unstable();
    assert_eq!(elements, Vec::from_iter(0..500));
}

#[test]
fn waiter_is_redirected_when_its_slot_moves() {
    let cluster = Cluster::start();
    let mut waiter = Client::connect_to_owner(&cluster, "q");
    waiter.send("BLPOP q 0");
    Client::connect_to_owner(&cluster, "q").wait_for_blocked_clients(1);
    drain_owner(&cluster, "q");
    waiter.assert_received("-MOVED 11958 ...");
}

#[test]
fn record_that_is_logged_on_the_offload_thread_serves_waiters_and_publishes_events() {
    let cluster = start_single_node();
    let [mut writer, mut waiter, mut subscriber] =
        [(); 3].map(|()| Client::connect_to_first(&cluster));
    subscriber.assert_replies(
        "CONFIG SET notify-keyspace-events Kl\nSUBSCRIBE __keyspace@0__:q",
        "+OK | ['subscribe'...",
    );
    waiter.send("BLPOP q 0");
    writer.wait_for_blocked_clients(1);
    writer.assert_replies("EVAL 'redis.call(\"SET\", \"{q}large\", string.rep(\"x\", 2e6)) return redis.call(\"RPUSH\", \"q\", \"a\")' 1 q", "1");
    waiter.assert_received("['q', 'a']");
    subscriber.assert_received(
        "['message', '__keyspace@0__:q', 'rpush'] | ['message', '__keyspace@0__:q', 'lpop']",
    );
}

#[test]
fn script_that_fetches_after_a_push_does_not_evict_the_destination_of_a_waiter() {
    let cluster = start_single_node();
    let [mut writer, mut waiter] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let fill = r#"for n = 1, 1000 do redis.call("SETRANGE", "{q}" .. n, 9999, "x") end"#;
    writer.assert_replies(&format!("EVAL '{fill}' 1 {{q}}\nRPUSH {{q}}active 0"), "null | 1");
    let script = r#"redis.call("RPUSH", KEYS[1], 1) for n = 1, 1000 do redis.call("STRLEN", "{q}" .. n) end"#;
    writer.assert_replies("CONFIG SET maxmemory 1000000", "+OK");
    for _ in 0..3 {
        wait_until("the values are evicted", DEFAULT_TIMEOUT, || {
            writer.read_info_counter("used_memory_dataset") < 1_000_000
        });
        waiter.send("BLMOVE {q}wait {q}active LEFT RIGHT 0");
        writer.wait_for_blocked_clients(1);
        writer
            .assert_replies(&format!("EVAL '{script}' 1 {{q}}wait\nLPOP {{q}}wait"), "null | null");
        assert_eq!(waiter.receive(), "1".into());
    }
}

#[test]
fn waiter_keeps_its_position_when_its_other_keys_are_evicted() {
    let cluster = start_single_node();
    let mut writer = Client::connect_to_first(&cluster);
    let value = "x".repeat(20_000);
    let script = "redis.call(\"RPUSH\", \"{q}a\", 1) return redis.call(\"LLEN\", \"{q}a\")";
    // Each case has blocked commands, and a pipeline whose last command must find nothing.
    let cases: [(&[&str], &str, &str); 5] = [
        (&["BLMOVE {q}a {q}list LEFT LEFT 0"], "RPUSH {q}a 1\nLPOP {q}a", "1 | null"),
        (
            &["BLMOVE {q}a {q}list LEFT LEFT 0"],
            &format!("EVAL '{script}' 0\nLPOP {{q}}a"),
            "1 | null",
        ),
        (
            &["BRPOPLPUSH {q}a {q}list 0"],
            "MULTI\nRPUSH {q}a 1\nEXEC\nLPOP {q}a",
            "+OK | +QUEUED | [1] | null",
        ),
        (
            &["BRPOPLPUSH {q}a {q}b 0", "BRPOPLPUSH {q}b {q}list 0"],
            "RPUSH {q}a 1\nLPOP {q}b",
            "1 | null",
        ),
        (
            &["XREADGROUP GROUP g first BLOCK 0 STREAMS {q}stream {q}s > >"],
            "XADD {q}s 1-1 f v\nXREADGROUP GROUP g second STREAMS {q}s >",
            "'1-1' | null",
        ),
    ];
    writer.assert_replies(
        &format!("RPUSH {{q}}list {value}\nXADD {{q}}stream 1-1 f {value}"),
        "1 | '1-1'",
    );
    writer.assert_replies(
        "XGROUP CREATE {q}stream g $\nXGROUP CREATE {q}s g $ MKSTREAM",
        "+OK | +OK",
    );
    for (blocked_commands, pipeline, expected) in cases {
        let start_waiter = |command: &&str| {
            let mut waiter = Client::connect_to_first(&cluster);
            waiter.send(command);
            waiter
        };
        let waiters = Vec::from_iter(blocked_commands.iter().map(start_waiter));
        writer.wait_for_blocked_clients(waiters.len());
        writer.assert_replies("CONFIG SET maxmemory 1", "+OK");
        wait_until("the values are evicted", DEFAULT_TIMEOUT, || {
            writer.read_info_counter("used_memory_dataset") < 10_000
        });
        writer.assert_replies("CONFIG SET maxmemory 0", "+OK");
        // The first key is resident again, so that the pipeline itself waits for no fetch.
        writer.call("XLEN {q}s");
        writer.assert_replies(pipeline, expected);
        for mut waiter in waiters {
            assert_eq!(waiter.receive().as_error(), None);
        }
    }
}

#[test]
fn deleting_a_stream_fails_a_group_reader_behind_a_blocked_pop() {
    let cluster = start_single_node();
    let [mut client, mut popper, mut reader] = [(); 3].map(|()| Client::connect_to_first(&cluster));
    popper.send("BLPOP a 0");
    client.wait_for_blocked_clients(1);
    client.assert_replies("XGROUP CREATE a group 0 MKSTREAM", "+OK");
    reader.send("XREADGROUP GROUP group consumer BLOCK 0 STREAMS a >");
    client.wait_for_blocked_clients(2);
    client.assert_replies("DEL a", "1");
    reader.assert_received("-NOGROUP...");
}
