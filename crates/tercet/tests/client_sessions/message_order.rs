//! A connection's messages are published in order, and only after its earlier writes commit.

use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};
use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_for_value};

use crate::forwarding::connect_as;
use crate::support::{Client, start_single_node};
use crate::uncommitted_writes::pause_all_threads;

const SCRIPT: &str = "'redis.call(\"INCR\", KEYS[1]) redis.call(\"PUBLISH\", \"c\", ARGV[1])'";

#[test]
fn messages_of_transactions_and_scripts_are_not_overtaken() {
    let cluster = start_single_node();
    let [mut subscriber, mut client] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    subscriber.call("SUBSCRIBE c");
    for _ in 0..50 {
        client.send(&format!(
            "MULTI\nINCR a\nPUBLISH c 0\nEXEC\nPUBLISH c 1\nEVAL {SCRIPT} 1 b 2\nEVAL {SCRIPT} 1 c 3\n\
             MULTI\nPUBLISH c 4\nEXEC"
        ));
        (0..10).for_each(|_| assert_eq!(client.receive().as_error(), None));
        for number in 0..5 {
            subscriber.assert_received(&format!("['message', 'c', '{number}']"));
        }
    }
}

#[test]
fn write_with_an_unknown_outcome_is_neither_announced_nor_confirmed() {
    let cases = [
        ("PUBLISH c plain", "-ERR The message was not published"),
        ("MULTI\nPUBLISH c transaction\nEXEC", "+OK | +QUEUED | ["),
        ("EVAL 'redis.call(\"PUBLISH\", \"c\", \"script\")' 0", "null"),
        ("MULTI\nWAIT 2 1\nEXEC", "+OK | +QUEUED | [0]"),
    ];
    let description = "each write executes, and its connection stays open";
    Cluster::builder().retry_until(description, |mut cluster| {
        cluster.connect().call_until_success(["SET", "k", "0"]);
        let (owner, storage) = (cluster.find_owner("k"), cluster.find_nodes(Role::Storage));
        let [mut subscriber, mut observer] =
            [(); 2].map(|()| Client::connect_to_owner(&cluster, "k"));
        let mut clients = cases.map(|_| Client::connect_to_owner(&cluster, "k"));
        subscriber.call("SUBSCRIBE c");
        // A new connection needs a lease for its login.
        for client in clients.iter_mut().chain([&mut observer]) {
            client.assert_replies("PING", "+PONG");
        }
        storage.iter().for_each(|&index| pause_all_threads(&cluster, index));
        for (client, (commands, _)) in clients.iter_mut().zip(cases) {
            client.send(&format!("INCR k\n{commands}"));
        }
        let executed_count = wait_for_value("each INCR is dispatched", DEFAULT_TIMEOUT, || {
            let Ok(info) = observer.0.try_call(["INFO", "commandstats"]) else { return Some(0) };
            let line =
                info.as_str()?.lines().find_map(|line| line.strip_prefix("cmdstat_incr:"))?;
            let [executed_count, rejected_count] = ["calls=", "rejected_calls="].map(|name| {
                let value = line.split(',').find_map(|field| field.strip_prefix(name));
                value.unwrap().parse::<usize>().unwrap()
            });
            (executed_count + rejected_count == cases.len()).then_some(executed_count)
        });
        if executed_count < cases.len() {
            return false;
        }
        pause_all_threads(&cluster, owner);
        cluster.kill_nodes(&storage);
        storage.iter().for_each(|&index| cluster.restart(index));
        cluster.connect().with_timeout(Duration::from_secs(2)).call_until_success(["GET", "k"]);
        cluster.resume(owner);
        for (client, (commands, expected)) in clients.iter_mut().zip(cases) {
            for expected in ["-UNKNOWNOUTCOME"].into_iter().chain(expected.split(" | ")) {
                let reply = match client.0.receive() {
                    Err(error) if matches!(error.kind(), UnexpectedEof | ConnectionReset) => {
                        return false;
                    }
                    result => result.expect(commands),
                };
                assert!(format!("{reply:?}").starts_with(expected), "{commands}: {reply:?}");
            }
        }
        _ = subscriber.0.send(["PING"]);
        let push = format!("{:?}", subscriber.0.receive());
        assert!(!push.contains("message"), "{push}");
        true
    });
}

#[test]
fn forwarded_script_publishes_after_the_earlier_commands_for_other_owners() {
    let cluster = Cluster::start();
    let mut client = crate::forwarding::connect_as_jedis(&cluster);
    let [mut first_owner, mut subscriber] =
        ["b", "c"].map(|key| Client::connect_to_owner(&cluster, key));
    subscriber.call("SUBSCRIBE c");
    first_owner.assert_replies("CLIENT PAUSE 600000 WRITE", "+OK");
    client.send(&format!("INCR b\nEVAL {SCRIPT} 1 c 1"));
    first_owner.wait_for_blocked_clients(1);
    std::thread::sleep(Duration::from_millis(300));
    subscriber.assert_replies("PING", "['pong', '']");
    first_owner.assert_replies("CLIENT UNPAUSE", "+OK");
    client.assert_received("1 | null");
    subscriber.assert_received("['message', 'c', '1']");
}

#[test]
fn redirected_write_is_not_announced() {
    let cluster = Cluster::start();
    let [mut subscriber, mut client] = [(); 2].map(|()| Client::connect_to_owner(&cluster, "a"));
    subscriber.call("SUBSCRIBE c");
    client.assert_replies("SET b 1\nPUBLISH c changed", "-MOVED 3300... | -MOVED 3300...");
    client.assert_replies("PUBLISH c next", "1");
    subscriber.assert_received("['message', 'c', 'next']");
}

#[test]
fn each_kind_of_message_gets_the_refusal_of_each_kind_of_write() {
    let writes = [
        ("SET b 1", "-MOVED..."),
        ("GET b\nSET b 1", "-MOVED... | -MOVED..."),
        ("EVAL 'return 1' 1 b", "-MOVED..."),
        ("MULTI\nSET b 1\nEXEC", "+OK | +QUEUED | -MOVED..."),
    ];
    // Only a library that would repeat a queued command alone gets the redirect for EXEC.
    let aborted_write = ("MULTI\nSET b 1\nEXEC", "+OK | -MOVED... | -EXECABORT...");
    let cases = writes.map(|write| (("redis-py", "8.2.1"), write));
    let cases = cases.into_iter().chain([(("jedis", "5.2.0"), aborted_write)]);
    let messages = [
        ("SPUBLISH a 1".to_owned(), ""),
        (format!("EVAL {SCRIPT} 1 a 1"), ""),
        ("MULTI\nINCR a\nPUBLISH c 1\nEXEC".to_owned(), "+OK | +QUEUED | +QUEUED | "),
        (format!("MULTI\nEVAL {SCRIPT} 1 a 1\nEXEC"), "+OK | +QUEUED | "),
    ];
    let cluster = Cluster::start();
    let mut subscriber = Client::connect_to_owner(&cluster, "a");
    subscriber.call("SUBSCRIBE c");
    for ((library, version), (write, write_replies)) in cases {
        for (message, replies) in &messages {
            let mut client = connect_as(&cluster, library, version);
            client.assert_replies(&format!("{write}\n{message}"), write_replies);
            client.assert_received(&format!("{replies}-MOVED 3300..."));
        }
    }
    let mut client = Client::connect_to_owner(&cluster, "a");
    client.assert_replies("GET b\nPUBLISH c last\nEXISTS a", "-MOVED... | 1 | 0");
    subscriber.assert_received("['message', 'c', 'last']");
}

#[test]
fn forwarded_write_that_its_owner_refuses_is_not_announced() {
    let cluster = Cluster::start();
    let _script_client = crate::pipeline_end::start_busy_script(&cluster, "b");
    crate::forwarding::connect_as_jedis(&cluster).assert_replies(
        &format!("SET b 1\nPUBLISH c 1\nEVAL {SCRIPT} 1 c 2"),
        "-BUSY... | -BUSY... | -MOVED...",
    );
}

#[test]
fn refused_write_does_not_refuse_the_writes_of_other_callers_that_publish() {
    let cluster = Cluster::start();
    for library in ["ioredis", "node-redis", "redis-rs"] {
        connect_as(&cluster, library, "6").assert_replies(
            &format!("BLPOP b 1\nEVAL {SCRIPT} 1 a 1\nPUBLISH c 2"),
            "-MOVED... | null | 0",
        );
    }
    let mut client = connect_as(&cluster, "ioredis", "6");
    client.assert_replies("BLPOP b 1", "-MOVED...");
    client.assert_replies("PUBLISH c 1", "0");
}

#[test]
fn refused_write_is_not_announced_on_a_shared_connection() {
    let cluster = Cluster::start();
    for library in ["ioredis", "redis-rs"] {
        connect_as(&cluster, library, "6").assert_replies(
            "BLPOP b 1\nPUBLISH c changed",
            "-MOVED... | -UNKNOWNOUTCOME The command was not executed...",
        );
    }
}

/// It looks like another caller's message.
#[test]
fn refused_write_is_not_announced_behind_another_request_on_a_shared_connection() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "redis-rs", "1");
    client.assert_replies("BLPOP b 1\nGET a\nPUBLISH c changed", "-MOVED... | null");
    tercet_testkit::expect_known_failure(match client.receive().as_integer() {
        Some(_) => Err("the message was published before the write's retry".into()),
        None => Ok(()),
    });
}

#[test]
fn message_of_a_transaction_is_published_before_its_reply() {
    // In this mode, the second PUBLISH takes no round trip.
    let cluster = crate::support::configure_single_node().env("TERCET_READ_MODE", "lease").start();
    let [mut subscriber, mut first, mut second] =
        [(); 3].map(|()| Client::connect_to_first(&cluster));
    subscriber.call("SUBSCRIBE channel");
    for number in (0..2000).step_by(2) {
        first.send(&format!("MULTI\nINCR k\nPUBLISH channel {number}\nEXEC"));
        (0..4).for_each(|_| drop(first.receive()));
        second.call(&format!("PUBLISH channel {}", number + 1));
    }
    second.wait_for_reply("PUBLISH channel end", "1");
    let receive_number = || subscriber.receive().as_array()?[2].as_str()?.parse::<u32>().ok();
    let numbers = Vec::from_iter(std::iter::from_fn(receive_number));
    assert_eq!(numbers.windows(2).find(|pair| pair[0] > pair[1]), None);
    assert!(!numbers.is_empty());
}
