//! A node executes commands on their owner for libraries that cannot follow MOVED.

mod end;

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Node, Role, expect_known_failure, wait_until};

use crate::bus_proxy::BusProxy;
use crate::support::{Client, drain_owner};

/// Connects to the owner of `a`. In a three-node cluster, `b` and `c` have the other two owners.
pub fn connect_as(cluster: &Cluster, library: &str, version: &str) -> Client {
    Client::connect_to_owner(cluster, "a").set_library(library, version)
}

pub fn connect_as_jedis(cluster: &Cluster) -> Client {
    connect_as(cluster, "jedis", "5.2.0")
}

pub fn count_forwarded_commands(node: &Node) -> u64 {
    let metrics = node.fetch_path("/metrics");
    let mut lines = metrics.lines();
    let count =
        lines.find_map(|line| line.strip_prefix("tercet_compute_forwarded_commands_total "));
    count.unwrap().parse().unwrap()
}

#[test]
fn each_library_is_redirected_only_where_it_follows() {
    let cluster = Cluster::start();
    let mut unknown = connect_as(&cluster, "unknown", "1");
    unknown.assert_replies("INCR b\nINCR c", "-MOVED... | -MOVED...");

    let mut jedis = connect_as_jedis(&cluster);
    jedis.assert_replies(
        "INCR a\nINCR b\nINCR a\nPING\nINCR c\nGET a",
        "1 | 1 | 2 | +PONG | 1 | '2'",
    );
    jedis.assert_replies("EVAL 'return redis.call(\"INCR\", KEYS[1])' 1 c\nSPUBLISH b x", "2 | 0");
    jedis.assert_replies("INCR b", "-MOVED...");
    // A forwarded command would overtake the retry of the redirected one.
    jedis.assert_replies("INCR c\nINCR b", "3 | -MOVED...");
    jedis.assert_replies("BLPOP c 0\nINCR c", "-MOVED... | -MOVED...");

    connect_as(&cluster, "ioredis", "6.2.0")
        .assert_replies("INCR b\nGET b", "-MOVED... | -MOVED...");
    connect_as(&cluster, "ioredis", "6.2.0").assert_replies("INCR b\nGET c", "2 | '3'");

    let mut stack_exchange = connect_as(&cluster, "SE.Redis", "2.8.58");
    stack_exchange
        .assert_replies("MULTI\nINCR b\nGET b\nEXEC", "+OK | +QUEUED | +QUEUED | [3, '3']");
    stack_exchange.assert_replies("INCR b\nINCR c", "-MOVED... | -MOVED...");
    stack_exchange
        .assert_replies("WATCH a\nMULTI\nINCR b\nEXEC", "+OK | +OK | -MOVED... | -EXECABORT...");

    let own_address = &cluster.node(cluster.find_owner("a")).address;
    let mut lettuce = connect_as(&cluster, "Lettuce", "6.3.2.RELEASE");
    lettuce.assert_replies("INCR b", "4");
    lettuce.assert_replies("GET b", &format!("-MOVED 3300 {own_address}"));
    connect_as(&cluster, "Lettuce", "7.9.0.RELEASE").assert_replies("INCR b", "-MOVED...");
}

#[test]
fn busy_ioredis_connection_is_still_redirected() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "ioredis", "6.2.0");
    client.assert_replies("EXISTS a\nEXISTS b", "0 | 0");
    wait_until("a command is redirected", DEFAULT_TIMEOUT, || {
        client.assert_replies("EXISTS a\nEXISTS b", "0");
        client.receive().as_error().is_some_and(|error| error.starts_with("MOVED"))
    });
}

#[test]
fn ioredis_and_stack_exchange_get_no_redirect_just_after_a_handoff() {
    let cluster = Cluster::start();
    let start = Instant::now();
    let libraries = [("ioredis", "5.11.1", 500), ("SE.Redis", "2.8.58", 2000)];
    let threads = libraries.map(|(library, version, min_duration_ms)| {
        let mut client = connect_as(&cluster, library, version);
        std::thread::spawn(move || {
            while client.call("INCR a").as_integer().is_some() {}
            assert!(start.elapsed() > Duration::from_millis(min_duration_ms), "{library}");
        })
    });
    let owner = cluster.find_owner("a");
    drain_owner(&cluster, "a");
    threads.into_iter().for_each(|thread| thread.join().unwrap());
    assert_ne!(count_forwarded_commands(cluster.node(owner)), 0);
}

#[test]
fn owner_applies_the_user_and_protocol_of_the_client() {
    let cluster = Cluster::start();
    let mut client = connect_as_jedis(&cluster);
    client.assert_replies("ACL SETUSER limited on nopass ~a ~b +@all", "+OK");
    Client::connect_to_owner(&cluster, "b").wait_for_reply("ACL USERS", "limited");
    client.call("HELLO 3 AUTH limited password");
    client.assert_replies(
        "HSET b field 1\nHGETALL b\nSET c 1\nEVAL 'return redis.call(\"GET\", \"{b}x\")' 1 b",
        "1 | %[('field', '1')] | -NOPERM... | -ERR ACL failure in script...",
    );
}

#[test]
fn long_pipeline_with_large_replies_keeps_its_order() {
    let cluster = Cluster::start();
    let mut client = connect_as_jedis(&cluster);
    client.assert_replies("SETRANGE b 2999999 x\nPING", "3000000 | +PONG");
    let lines =
        (0..3000).map(|index| if index % 500 == 0 { "GET b\n" } else { "INCR c\nINCR a\n" });
    client.send(&(lines.collect::<String>() + "PING"));
    for index in 0..3000 {
        if index % 500 == 0 {
            assert_eq!(client.receive().as_bytes().map(<[u8]>::len), Some(3_000_000));
        } else {
            client.assert_received(&format!("{0} | {0}", index - index / 500));
        }
    }
    client.assert_received("+PONG");
}

#[test]
fn silent_owner_is_fenced_before_the_reply_and_executes_nothing_later() {
    let cluster = Cluster::start();
    let (mut client, owner) = (connect_as_jedis(&cluster), cluster.find_owner("b"));
    client.assert_replies("SET b 1\nGET b", "+OK | '1'");
    cluster.pause(owner);
    client.assert_replies("INCR c\nSET b 2\nPING", "1");
    client.assert_received("-UNKNOWNOUTCOME... | +PONG");
    assert_ne!(cluster.find_owner("b"), owner);
    cluster.connect().call_until_success(["SET", "b", "3"]);
    cluster.resume(owner);
    wait_until("the slot returns", DEFAULT_TIMEOUT, || cluster.find_owner("b") == owner);
    Client::connect_to_owner(&cluster, "b").wait_for_reply("GET b", "\"3\"");
}

/// After a closed connection, ioredis would repeat the writes for the other slots too, in any order.
#[test]
fn crash_of_an_owner_fails_only_the_forwarded_commands_for_its_slots() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "ioredis", "6.2.0");
    let mut admin = Client::connect_to_owner(&cluster, "b");
    admin.assert_replies("CLIENT PAUSE 600000 WRITE", "+OK");
    client.send("INCR b\nINCR a\nINCR c\nGET b\nINCR a");
    admin.wait_for_reply("INFO clients", "blocked_clients:1");
    cluster.kill(cluster.find_owner("b"));
    client.assert_received("-UNKNOWNOUTCOME... | 1 | 1");
    assert!(client.receive().as_error().is_some_and(|error| !error.starts_with("UNKNOWN")));
    client.assert_received("2");
}

/// After TRYAGAIN, ioredis would send the read and the writes behind it to random nodes.
#[test]
fn forwarded_read_of_ioredis_awaits_a_slow_load() {
    let cluster = Cluster::builder().env("TERCET_MAX_TOTAL_LOAD_RATE", "1MB").start();
    let fill = "for n = 1, 4000 do redis.call('ZADD', KEYS[1], n, string.rep('x', 1000) .. n) end";
    cluster.connect().call_until_success(["EVAL", fill, "1", "{b}board"]);
    let mut owner = Client::connect_to_owner(&cluster, "b");
    owner.assert_replies("CONFIG SET maxmemory 1", "+OK");
    wait_until("the key is evicted", DEFAULT_TIMEOUT, || {
        owner.read_info_counter("used_memory_dataset") < 1_000_000
    });
    owner.assert_replies("CONFIG SET maxmemory 0", "+OK");
    owner.wait_for_reply("SET b 0", "+OK");
    let mut client = connect_as(&cluster, "ioredis", "6.2.0");
    client.assert_replies("ZCOUNT {b}board 1 5\nINCR b\nGET a", "5 | 1 | null");
}

#[test]
fn slow_owner_is_awaited_and_a_silent_one_is_not_even_without_controllers() {
    let cluster = Cluster::start();
    let (mut client, owner) = (connect_as_jedis(&cluster), cluster.find_owner("b"));
    Client::connect_to_owner(&cluster, "b").assert_replies("CLIENT PAUSE 4000 WRITE", "+OK");
    client.assert_replies("SET b 1\nGET b", "+OK | '1'");
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    cluster.pause(owner);
    client.send("SET b 2\nGET b");
    client.assert_closed();
}

#[test]
fn node_that_was_paused_forwards_no_request_that_it_finds() {
    let cluster = Cluster::start();
    let (mut client, owner) = (connect_as_jedis(&cluster), cluster.find_owner("a"));
    let mut other_client = Client::connect_to_owner(&cluster, "b");
    cluster.pause(owner);
    other_client.wait_for_reply("CLUSTER NODES", "master,fail");
    cluster.connect().call_until_success(["SET", "a", "current"]);
    cluster.resume(owner);
    // Retransmissions can deliver old requests at any time.
    Client::connect(&cluster.node(owner).address).wait_for_reply("GET a", "MOVED");
    client.assert_replies("SET a stale\nGET a", "-MOVED... | -MOVED...");
}

#[test]
fn node_redis_is_notified_and_redirected_only_after_a_timeout() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "node-redis", "6.4.0");
    client.call("HELLO 3");
    client.assert_replies("CLIENT MAINT_NOTIFICATIONS ON", "+OK");
    let start = Instant::now();
    let requests = std::thread::spawn(move || {
        let (mut push_count, mut expected_value) = (0, 1);
        loop {
            let mut reply = client.call("INCR a");
            while format!("{reply:?}").contains("SMIGRATED") {
                (push_count, reply) = (push_count + 1, client.receive());
            }
            match reply.as_error() {
                Some(error) => return (error.to_owned(), push_count, start.elapsed()),
                None => assert_eq!(reply.as_integer(), Some(expected_value)),
            }
            expected_value += 1;
        }
    });
    drain_owner(&cluster, "a");
    let (error, push_count, duration) = requests.join().unwrap();
    assert!(error.starts_with("MOVED"), "{error}");
    assert!(push_count > 0 && duration > Duration::from_secs(2), "{push_count}, {duration:?}");
}

#[test]
fn paused_node_without_slots_does_not_forward_an_abandoned_write() {
    let cluster = Cluster::start();
    let (index, mut client) = (cluster.find_owner("a"), connect_as(&cluster, "Lettuce", "6.3.2"));
    drain_owner(&cluster, "a");
    client.assert_replies("SET a first", "+OK");
    cluster.pause(index);
    client.send("SET a stale");
    Client::connect_to_owner(&cluster, "a").assert_replies("SET a current", "+OK");
    std::thread::sleep(Duration::from_secs(1));
    cluster.resume(index);
    client.assert_received("-MOVED...");
    Client::connect_to_owner(&cluster, "a").assert_replies("GET a", "'current'");
}

#[test]
fn later_part_of_a_pipeline_does_not_overtake_a_redirected_command() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "SE.Redis", "2.8.58");
    client.assert_replies("RPUSH b 1", "-MOVED...");
    client.assert_replies("MULTI\nRPUSH b 2\nEXEC", "+OK | -MOVED... | -EXECABORT...");

    let mut client = connect_as(&cluster, "Lettuce", "6.3.2");
    let mut admin = Client::connect_to_owner(&cluster, "a");
    admin.assert_replies("CLIENT PAUSE 60000 WRITE", "+OK");
    client.send("RPUSH a 1");
    admin.wait_for_blocked_clients(1);
    drain_owner(&cluster, "a");
    admin.assert_replies("CLIENT UNPAUSE", "+OK");
    client.assert_received("-MOVED...");
    client.assert_replies("RPUSH a 2", "-MOVED...");
}

#[test]
fn forwarded_transaction_executes_nothing_if_the_owner_rejects_multi() {
    let cluster = Cluster::start();
    let (mut client, mut owner) =
        (connect_as(&cluster, "SE.Redis", "2.8.58"), Client::connect_to_owner(&cluster, "c"));
    client.assert_replies("ACL SETUSER app on nopass ~* +@all", "+OK");
    client.assert_replies("AUTH app x\nMULTI\nINCR c\nINCR c", "+OK | +OK | +QUEUED | +QUEUED");
    owner.assert_replies("ACL SETUSER app -multi", "+OK");
    client.assert_replies("EXEC", "-EXECABORT Transaction discarded because of: NOPERM...");
    owner.assert_replies("EXISTS c", "0");
}

#[test]
fn ioredis_pipelines_that_ignore_a_redirect_stay_forwarded() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "ioredis", "5.11.1");
    let mut error_time = None;
    wait_until("the redirects end", DEFAULT_TIMEOUT, || {
        client.send("EXISTS b\nEXISTS c");
        if [client.receive(), client.receive()].iter().any(|reply| reply.as_error().is_some()) {
            error_time = Some(Instant::now());
        }
        error_time.is_some_and(|time| time.elapsed() > Duration::from_secs(3))
    });
}

#[test]
fn jedis_pipeline_is_forwarded_just_after_a_redirected_command() {
    let cluster = Cluster::start();
    // The pipeline is forwarded if the client stalls after the redirect.
    let mut durations = (0..20).map(|_| measure_pipeline_redirects(&cluster));
    expect_known_failure(match durations.find(|duration| !duration.is_zero()) {
        Some(duration) => Err(format!("pipelines were redirected for {duration:?}")),
        None => Ok(()),
    });
}

/// Returns the time for which a new connection's pipelines are redirected after a single command was.
fn measure_pipeline_redirects(cluster: &Cluster) -> Duration {
    let mut client = connect_as_jedis(cluster);
    client.assert_replies("INCR b", "-MOVED...");
    let (start, mut redirect_duration) = (Instant::now(), Duration::ZERO);
    wait_until("a pipeline is forwarded", DEFAULT_TIMEOUT, || {
        client.send("INCR b\nINCR b");
        let is_forwarded = [client.receive(), client.receive()][0].as_error().is_none();
        if !is_forwarded {
            redirect_duration = start.elapsed();
        }
        is_forwarded
    });
    assert!(redirect_duration <= Duration::from_secs(10), "{redirect_duration:?} of redirects");
    redirect_duration
}

#[test]
fn tunnel_that_reached_another_node_is_not_reused() {
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    let proxy = BusProxy::start(&mut cluster, Duration::ZERO);
    let forwarder = cluster.node(proxy.forwarder);
    let send_read = || {
        let mut client = Client::connect(&forwarder.address).set_library("Lettuce", "6.3.2");
        client.0.try_call(["EXISTS", "b"]).ok()?.as_integer()
    };
    let owner_address = proxy.replace_target(forwarder.get_flag("--bus-listen").unwrap());
    wait_until("a read is forwarded", DEFAULT_TIMEOUT, || {
        send_read().is_none() && count_forwarded_commands(forwarder) > 0
    });
    proxy.replace_target(&owner_address);
    wait_until("a read reaches its owner", DEFAULT_TIMEOUT, || send_read().is_some());
}

#[test]
fn write_is_forwarded_over_a_slow_link() {
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    let proxy = BusProxy::start(&mut cluster, Duration::from_millis(200));
    wait_until("a write reaches its owner", DEFAULT_TIMEOUT, || {
        let client = Client::connect(&cluster.node(proxy.forwarder).address);
        let reply = client.set_library("Lettuce", "6.3.2").0.try_call(["SET", "b", "1"]);
        reply.is_ok_and(|reply| reply.is_ok())
    });
}

#[test]
fn error_that_a_forwarded_script_returns_refuses_no_other_command() {
    let cluster = Cluster::start();
    for (index, code) in ["BUSY", "TRYAGAIN", "CLUSTERDOWN"].into_iter().enumerate() {
        // PING ends the first tunnel request.
        connect_as_jedis(&cluster).assert_replies(
            &format!("EVAL 'return redis.error_reply(\"{code} trade\")' 1 b\nPING\nINCR b"),
            &format!("-{code} trade | +PONG | {}", index + 1),
        );
    }
}
