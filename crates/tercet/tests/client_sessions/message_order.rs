//! A connection's messages are published in order, and only after its earlier writes commit.

use tercet_testkit::{DEFAULT_TIMEOUT, Role, wait_until};

use crate::support::{Client, start_single_node};
use crate::uncommitted_writes::{pause_all_threads, resume_storage};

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
        ("PUBLISH c plain", "-ERR The message was not published..."),
        ("MULTI\nPUBLISH c transaction\nEXEC", "+OK | +QUEUED | [..."),
        ("EVAL 'redis.call(\"PUBLISH\", \"c\", \"script\")' 0", "null"),
        ("MULTI\nWAIT 0 0\nEXEC", "+OK | +QUEUED | [0]"),
    ];
    let cluster = start_single_node();
    for (commands, replies) in cases {
        wait_until("the write executes before the lease ends", DEFAULT_TIMEOUT, || {
            cluster.connect().call_until_success(["SET", "k", "0"]);
            let [mut subscriber, mut client] = [(); 2].map(|()| Client::connect_to_first(&cluster));
            subscriber.call("SUBSCRIBE c");
            for &index in &cluster.find_nodes(Role::Storage)[..2] {
                pause_all_threads(&cluster, index);
            }
            let reply = client.call(&format!("INCR k\n{commands}"));
            resume_storage(&cluster);
            if !reply.as_error().is_some_and(|error| error.starts_with("UNKNOWNOUTCOME")) {
                return false;
            }
            // A node without leases closes its connections, possibly before these replies.
            let actual = Vec::from_iter(commands.lines().map_while(|_| client.0.receive().ok()));
            for (reply, expected) in actual.iter().zip(replies.split(" | ")) {
                let reply = format!("{reply:?}");
                assert!(reply.starts_with(expected.trim_end_matches("...")), "{commands}: {reply}");
            }
            _ = subscriber.0.send(["PING"]);
            let push = format!("{:?}", subscriber.0.receive());
            assert!(!push.contains("\"message\""), "{push}");
            actual.len() == commands.lines().count()
        });
    }
}
