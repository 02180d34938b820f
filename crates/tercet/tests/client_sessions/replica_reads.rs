//! Reads on the port of a follower in another zone than the owner's.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_testkit::{
    Cluster, ClusterBuilder, ClusterClient, DEFAULT_TIMEOUT, Role, Value, wait_until,
};

use crate::support::Client;

/// The owner of the hash tag `a`, and one of its followers.
struct Shard {
    cluster: Cluster,
    owner: Client,
    follower: Client,
}

impl Shard {
    fn start() -> Self {
        Self::from_builder(Cluster::builder())
    }

    fn from_builder(builder: ClusterBuilder) -> Self {
        let cluster = builder.read_replicas().start();
        cluster.wait_for_read_replicas();
        let owner = Client::connect_to_owner(&cluster, "a");
        let follower = Client::connect(&cluster.find_follower_address("a"));
        Self { cluster, owner, follower }
    }

    /// Requires `expected` of every attempt, and repeats until the follower has forwarded no request. It
    /// may do so on a slow machine.
    #[track_caller]
    fn assert_local_replies(&mut self, commands: &str, expected: &str) {
        wait_until("the follower answers by itself", DEFAULT_TIMEOUT, || {
            let count = self.follower.read_info_counter("replica_reads");
            !self.check_forwarding(commands, expected)
                && self.follower.read_info_counter("replica_reads") > count
        });
    }

    /// Returns whether the follower has forwarded one of `commands`.
    #[track_caller]
    fn check_forwarding(&mut self, commands: &str, expected: &str) -> bool {
        let count = self.follower.read_info_counter("forwarded_replica_reads");
        self.follower.assert_replies(commands, expected);
        self.follower.read_info_counter("forwarded_replica_reads") > count
    }
}

#[test]
fn follower_answers_commands_transactions_and_scripts_from_its_table() {
    let mut shard = Shard::start();
    shard.assert_local_replies("GET a", "null");
    shard.owner.assert_replies("SET a 1\nHSET {a}h f v\nZADD {a}z 1 x 2 y", "+OK | 1 | 2");
    shard.assert_local_replies(
        "GET a\nHGET {a}h f\nZRANK {a}z y\nGET {a}z",
        "'1' | 'v' | 1 | -WRONGTYPE...",
    );
    shard.assert_local_replies(
        "MULTI\nGET a\nZCARD {a}z\nEXEC",
        "+OK | +QUEUED | +QUEUED | ['1', 2]",
    );
    let body = "return {redis.call('GET', KEYS[1]), redis.call('HLEN', '{a}h')}";
    shard.assert_local_replies(&format!("EVAL_RO \"{body}\" 1 a"), "['1', 1]");
    shard.assert_local_replies(&format!("EVAL \"#!lua flags=no-writes\\n{body}\" 1 a"), "['1', 1]");
    let function = "{function_name='read', callback=function(keys) return redis.call('GET', keys[1]) end, flags={'no-writes'}}";
    let library =
        format!("FUNCTION LOAD \"#!lua name=library\\nredis.register_function{function}\"");
    shard.owner.assert_replies(&library, "'library'");
    shard.assert_local_replies("FCALL_RO read 1 a", "'1'");

    let mut monitor = Client::connect(&shard.cluster.find_follower_address("a"));
    monitor.assert_replies("MONITOR", "+OK");
    shard.assert_local_replies("STRLEN a", "1");
    while !format!("{:?}", monitor.receive()).contains("STRLEN") {}
    monitor.close();

    for value in 2..50 {
        shard.owner.assert_replies("INCR a", &value.to_string());
        shard.follower.assert_replies("GET a", &format!("'{value}'"));
    }
    shard.owner.assert_replies("FLUSHALL", "+OK");
    shard.assert_local_replies("EXISTS a {a}h {a}z", "0");
}

#[test]
fn owner_answers_what_a_follower_cannot() {
    let mut shard = Shard::start();
    shard.owner.assert_replies("SET a 1\nPFADD {a}p x y\nRPUSH {a}l 2 1", "+OK | 1 | 2");
    shard.owner.assert_replies("SETRANGE {a}s 700000 x", "700001");
    shard.assert_local_replies("GET a", "'1'");
    for (commands, expected) in [
        ("GET a\nPFCOUNT {a}p\nGET a", "'1' | 2 | '1'"),
        ("SORT_RO {a}l", "['1', '2']"),
        ("OBJECT IDLETIME {a}l", "..."),
        ("BITCOUNT {a}s", "4"),
        ("MULTI\nGET a\nPFCOUNT {a}p\nEXEC", "+OK | +QUEUED | +QUEUED | ['1', 2]"),
        ("EVAL_RO \"redis.call('GET', 'a') return #redis.call('TIME')\" 1 a", "2"),
        ("DBSIZE", "4"),
        ("EVAL_RO \"return redis.call('GET', 'a')\" 0", "'1'"),
        ("KEYS a\nSCAN 0 MATCH a COUNT 100000", "['a'] | [..."),
    ] {
        assert!(shard.check_forwarding(commands, expected), "{commands}");
    }
    assert_eq!(crate::keyspace::scan_keys(&mut shard.follower, "MATCH a COUNT 100000"), ["a"]);
    assert_eq!(shard.follower.read_info_counter("total_error_replies"), 0);

    // These need state on the owner, so the client must go there itself.
    let address = shard.cluster.find_follower_address("a");
    for (commands, expected) in [
        ("SET a 2\nGET a", "-MOVED... | -MOVED..."),
        ("WATCH a", "-MOVED..."),
        ("MULTI\nFLUSHALL\nEXEC", "+OK | +QUEUED | [-ERR a read replica cannot..."),
        ("XREAD BLOCK 0 STREAMS {a}x $", "-MOVED..."),
        ("CLIENT TRACKING ON\nGET a", "+OK | -MOVED..."),
        ("MULTI\nGET a\nINCR a\nEXEC", "+OK | +QUEUED | +QUEUED | -MOVED..."),
    ] {
        Client::connect(&address)
            .set_library("redis-py", "6.4.0")
            .assert_replies(commands, expected);
    }
}

#[test]
fn forwarded_read_has_the_reply_of_a_local_one() {
    let Shard { mut owner, follower, cluster: _cluster } = Shard::start();
    // A follower leaves keys over 1 MiB that it has not loaded to the owner, and each PFCOUNT.
    let text = "x".repeat(2 << 20);
    assert!(owner.0.call(["JSON.SET", "a", "$", &format!("[1, \"{text}\"]")]).is_ok());
    owner.0.call(["XADD", "{a}x", "1-0", "field", &text]);
    let mut follower = follower.set_library("GlidePy", "2.7.0");
    follower.call("HELLO 3");
    follower.assert_replies("PFCOUNT {a}h\nJSON.TYPE a $[0]", "0 | ['integer']");
    follower.assert_replies("XREAD COUNT 1 STREAMS {a}x 1-0", "null");
}

#[test]
fn follower_refuses_broadcast_tracking() {
    let mut shard = Shard::start();
    shard.follower.assert_replies("CLIENT TRACKING ON BCAST", "-ERR a read replica sends no...");
}

#[test]
fn follower_returns_no_value_that_a_broadcast_has_invalidated() {
    let mut shard = Shard::start();
    let mut listener = Client::connect_to_owner(&shard.cluster, "a");
    listener.call("HELLO 3");
    listener.assert_replies("CLIENT TRACKING ON BCAST", "+OK");
    for number in 0..200 {
        shard.owner.send(&format!("SET a {number}"));
        listener.assert_received(">['invalidate', ['a']]");
        shard.follower.assert_replies("GET a", &format!("'{number}'"));
        shard.owner.assert_received("+OK");
    }
    shard.assert_local_replies("GET a", "'199'");
}

#[test]
fn read_behind_a_forwarded_write_sees_it() {
    let Shard { follower, cluster: _cluster, .. } = Shard::start();
    // This library's pipelines are forwarded instead of redirected.
    let mut follower = follower.set_library("jedis", "5.2.0");
    for value in 1..30 {
        let expected = format!("0 | {value} | '{value}'");
        follower.assert_replies(
            "EXISTS {a}b\nINCR a\nMULTI\nGET a\nEXEC",
            &format!("0 | {value} | +OK | +QUEUED | ['{value}']"),
        );
        follower.assert_replies("EXISTS {a}b\nINCRBY a 0\nGET a", &expected);
    }
}

#[test]
fn follower_returns_no_expired_key_or_field() {
    let mut shard = Shard::start();
    shard.owner.assert_replies("SET a 1 EX 1000\nHSET {a}h f 1 g 2", "+OK | 2");
    shard.assert_local_replies("GET a\nHLEN {a}h", "'1' | 2");
    for (write, reply, read, expected) in [
        ("PEXPIRE a 1", "1", "GET a", "null"),
        ("HPEXPIRE {a}h 1 FIELDS 1 f", "[1]", "HKEYS {a}h", "['g']"),
    ] {
        shard.owner.assert_replies(write, reply);
        std::thread::sleep(Duration::from_millis(3));
        shard.follower.assert_replies(read, expected);
        shard.assert_local_replies(read, expected);
    }
}

#[test]
fn revoked_user_cannot_read_at_a_follower() {
    let mut shard = Shard::start();
    shard.owner.assert_replies("ACL SETUSER game on >secret +@all ~*\nSET a 1", "+OK | +OK");
    shard.follower.assert_replies("AUTH game secret", "+OK");
    shard.assert_local_replies("GET a", "'1'");
    shard.follower.assert_replies("MULTI\nGET a", "+OK | +QUEUED");
    shard.owner.assert_replies("ACL SETUSER game resetkeys ~other", "+OK");
    shard.follower.assert_replies("EXEC", "-EXECABORT...");
    shard.follower.assert_replies("GET a", "-NOPERM...");
}

/// Each write keeps two keys equal.
#[test]
fn reads_are_atomic_and_monotonic_while_the_slot_is_written_and_moves() {
    let Shard { cluster, .. } = Shard::start();
    let (address, is_done) = (cluster.find_follower_address("a"), AtomicBool::new(false));
    // The loop gives the table time to advance between the commands.
    let script = "local first = redis.call('GET', KEYS[1]) for i = 1, 20000 do end \
                  return {first, redis.call('GET', KEYS[2])}";
    let requests =
        format!("MGET a {{a}}b\nEVAL_RO \"{script}\" 2 a {{a}}b\nMULTI\nGET a\nGET {{a}}b\nEXEC");
    let mut writer = cluster.connect();
    writer.call(["MSET", "a", "0", "{a}b", "0"]);
    std::thread::scope(|scope| {
        let _guard = scopeguard::guard((), |()| is_done.store(true, Relaxed));
        scope.spawn(|| {
            for value in
                (1..).take_while(|_| !is_done.load(Relaxed)).map(|value: u64| value.to_string())
            {
                writer.call_until_success(["MSET", "a", &value, "{a}b", &value]);
            }
        });
        let (mut follower, mut last_value) = (Client::connect(&address), 0);
        let mut check_reads = |follower: &mut Client| {
            follower.send(&requests);
            for reply in [(); 6].map(|()| follower.receive()) {
                let Some([first, second]) = reply.as_array() else {
                    let text = format!("{reply:?}");
                    let is_expected = ["+OK", "+QUEUED", "-MOVED", "-EXECABORT"]
                        .iter()
                        .any(|prefix| text.starts_with(prefix));
                    assert!(is_expected, "{text}");
                    continue;
                };
                let value: u64 = Value::as_str(first).unwrap().parse().unwrap();
                assert!(first == second && value >= last_value, "{reply:?} after {last_value}");
                last_value = value;
            }
        };
        wait_until("the follower has answered 300 reads", DEFAULT_TIMEOUT, || {
            (0..20).for_each(|_| check_reads(&mut follower));
            follower.read_info_counter("replica_reads") >= 300
        });
        let drain = scope.spawn(|| crate::support::drain_owner(&cluster, "a"));
        while !drain.is_finished() {
            check_reads(&mut follower);
        }
    });
    crate::keyspace::scan_keys(&mut Client::connect(&address), "COUNT 100000");
}

#[test]
fn reads_go_on_without_errors_while_the_local_storage_or_the_other_follower_is_silent() {
    let mut shard = Shard::start();
    let (cluster, owner) = (&shard.cluster, shard.cluster.find_owner("a"));
    let zone = shard.follower.call("CONFIG GET availability-zone").as_array().unwrap()[1].clone();
    let silent_nodes = Vec::from_iter((0..cluster.nodes().len()).filter(|&index| {
        let node = cluster.node(index);
        match zone.as_str() == Some(&node.zone) {
            true => node.role == Role::Storage,
            false => node.role == Role::Compute && index != owner,
        }
    }));
    assert_eq!(silent_nodes.len(), 2);
    silent_nodes.into_iter().for_each(|node| cluster.pause(node));
    for value in 1..20 {
        // One key is followed, and the other is missed.
        shard.owner.assert_replies(&format!("MSET a {value} {{a}}{value} {value}"), "+OK");
        shard.follower.send(&format!("MGET a {{a}}{value}"));
        // A replica that has become slow is unlisted.
        let reply = format!("{:?}", shard.follower.receive()).replace('"', "");
        assert!(reply == format!("[{value}, {value}]") || reply.starts_with("-MOVED"), "{reply}");
    }
}

#[test]
fn read_that_waits_for_a_silent_owner_sees_the_next_owners_write() {
    let mut shard = Shard::start();
    shard.owner.assert_replies("SET a old", "+OK");
    shard.assert_local_replies("GET a", "'old'");
    let owner = shard.cluster.find_owner("a");
    let mut replicas = shard.owner.0.list_replicas("a");
    replicas.retain(|replica| replica.zone != shard.cluster.node(owner).zone);
    let mut followers =
        Vec::from_iter(replicas.iter().map(|replica| Client::connect(&replica.address)));
    shard.cluster.pause(owner);
    // One of the followers is promoted while its read waits.
    followers.iter_mut().for_each(|follower| follower.send("GET a"));
    let mut client =
        ClusterClient::new(vec![replicas[0].address.clone()]).with_timeout(Duration::from_secs(1));
    client.call_until_success(["SET", "a", "new"]);
    shard.cluster.resume(owner);
    for follower in &mut followers {
        follower.send("GET a");
        for values in [&["old", "new"][..], &["new"]] {
            // Without a reply from the owner, a follower can only close the connection.
            let Ok(reply) = follower.0.receive() else { break };
            let is_redirect = format!("{reply:?}").starts_with("-MOVED");
            assert!(
                is_redirect || reply.as_str().is_some_and(|text| values.contains(&text)),
                "{reply:?}"
            );
        }
    }
}

/// The owner has only some of them in memory.
#[test]
fn keys_that_only_one_follower_reads_reach_the_other() {
    let mut shard = Shard::from_builder(Cluster::builder().env("TERCET_MAX_MEMORY", "16MiB"));
    let value = "v".repeat(20_000);
    (0..1600).for_each(|index| shard.owner.send(&format!("SET {{a}}{index} {value}")));
    (0..1600).for_each(|_| shard.owner.assert_received("+OK"));
    let keys = Vec::from_iter((0..1600).step_by(80).map(|index| format!("{{a}}{index}")));
    let (nodes, owner) = (shard.cluster.find_nodes(Role::Compute), shard.cluster.find_owner("a"));
    wait_until("both followers hold the keys", DEFAULT_TIMEOUT, || {
        keys.iter()
            .for_each(|key| shard.follower.assert_replies(&format!("STRLEN {key}"), "20000"));
        let mut followers =
            nodes.iter().filter(|&&node| node != owner).map(|&node| shard.cluster.node(node));
        followers.all(|node| {
            node.read_metric("tercet_compute_followed_hot_keys") == 20
                && node.read_metric("tercet_compute_missing_hot_keys") == 0
        })
    });
}
