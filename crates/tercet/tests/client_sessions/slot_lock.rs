//! Commands and expiry get a busy slot's lock in turn.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tercet_testkit::DEFAULT_TIMEOUT;

use crate::support::{Client, configure_single_node};

/// It takes several time slices, so it is suspended with the lock.
const SCRIPT: &str = "EVAL 'for i = 1, 2e5 do end return redis.call(\"INCR\", KEYS[1])' 1 {queue}";

#[test]
fn connections_get_a_busy_slot_in_turn() {
    const CLIENT_COUNT: usize = 400;
    const ROUND_COUNT: usize = 4;
    let cluster = configure_single_node().threads(1).start();
    Client::connect_to_first(&cluster)
        .assert_replies("CONFIG SET busy-reply-threshold 600000", "+OK");
    let mut clients = Vec::from_iter((0..CLIENT_COUNT).map(|_| Client::connect_to_first(&cluster)));
    let pipeline = format!("BLPOP start 0\n{}", [SCRIPT; ROUND_COUNT].join("\n"));
    clients.iter_mut().for_each(|client| client.send(&pipeline));
    let mut starter = Client::connect_to_first(&cluster);
    starter.wait_for_reply("INFO clients", &format!("blocked_clients:{CLIENT_COUNT}\\r"));
    // The first script lasts until the queue is too old to be bypassed.
    starter.send(&format!(
        "RPUSH start {}\nEVAL 'local time = os.clock() + 0.3 repeat until os.clock() > time' 1 {{queue}}",
        "x ".repeat(CLIENT_COUNT)
    ));
    for client in &mut clients {
        client.0.receive().unwrap();
        let numbers = [(); ROUND_COUNT].map(|()| client.0.receive().unwrap().as_integer().unwrap());
        // Each other connection has one turn in between, and a few can overtake.
        let max_gap = numbers.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        assert!(max_gap <= CLIENT_COUNT as i64 + 16, "one client got the turns {numbers:?}");
    }
}

#[test]
fn keys_expire_in_a_slot_that_scripts_keep_busy() {
    const KEY_COUNT: u64 = 5000;
    let cluster = configure_single_node().threads(2).start();
    let (mut client, is_stopped) = (Client::connect_to_first(&cluster), AtomicBool::new(false));
    client
        .send(&String::from_iter((0..KEY_COUNT).map(|n| format!("SET {{queue}}{n} v PX 1500\n"))));
    (0..KEY_COUNT).for_each(|_| client.assert_received("+OK"));
    std::thread::scope(|scope| {
        for _ in 0..8 {
            let (mut worker, is_stopped) = (Client::connect_to_first(&cluster), &is_stopped);
            scope.spawn(move || {
                while !is_stopped.load(Relaxed) {
                    worker.call("EVAL_RO 'for i = 1, 3e6 do end' 1 {queue}");
                }
            });
        }
        let deadline = Instant::now() + DEFAULT_TIMEOUT;
        while client.read_info_counter("expired_keys") < KEY_COUNT && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(20));
        }
        let expired_count = client.read_info_counter("expired_keys");
        is_stopped.store(true, Relaxed);
        assert_eq!(expired_count, KEY_COUNT);
    });
}
