//! Which writes are refused because an equal one is in doubt.
//!
//! A write that `BLPOP` follows in its pipeline stays in doubt however slow the test is.

use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

use crate::forwarding::connect_as;
use crate::support::{Client, drain_owner, start_single_node};
use crate::uncommitted_writes::{pause_all_threads, resume_storage};

const REFUSAL: &str = "in which an equal write may have taken effect";

fn connect_redis_py(cluster: &Cluster, key: &str) -> Client {
    Client::connect_to_owner(cluster, key).set_library("redis-py", "8.2.1")
}

/// Returns once `write` has committed, with a connection that awaits the rest of its pipeline.
fn start_pipeline(cluster: &Cluster, write: &str, reply: &str) -> Client {
    let mut client = connect_redis_py(cluster, "a");
    client.send(&format!("{write}\nBLPOP {{a}}empty 0"));
    client.assert_received(reply);
    Client::connect_to_owner(cluster, "a").wait_for_reply("INFO clients", "blocked_clients:1");
    client
}

fn kill_owner(cluster: &Cluster) {
    let owner = cluster.find_owner("a");
    cluster.kill(owner);
    wait_until("the new owner is advertised", DEFAULT_TIMEOUT, || cluster.find_owner("a") != owner);
    Client::connect_to_owner(cluster, "a").wait_for_reply("EXISTS {a}empty", "0");
}

#[track_caller]
fn assert_refusal(client: &mut Client, command: &str) {
    let reply = client.call(command);
    assert!(
        reply.as_error().is_some_and(|error| error.contains(REFUSAL)),
        "{command} returned {reply:?}"
    );
}

#[test]
fn takeover_refuses_only_the_writes_in_doubt() {
    let cluster = Cluster::start();
    let transaction = "MULTI\nSET {a}lock 1\nEXEC NX {a}lock";
    let _client =
        start_pipeline(&cluster, &format!("INCR a\n{transaction}"), "1 | +OK | +QUEUED | [+OK]");
    // Only renewals keep the digests for this long.
    std::thread::sleep(Duration::from_secs(1));
    kill_owner(&cluster);
    let mut client = connect_redis_py(&cluster, "a");
    client.assert_replies("INCRBY a 10", "11");
    assert_refusal(&mut client, "incr a");
    client.assert_replies(transaction, "+OK | +QUEUED | -UNKNOWNOUTCOME...");
    assert_refusal(&mut client, "BLPOP {a}empty 0");
    client.wait_for_reply("INCR a", "12");
}

#[test]
fn write_stays_in_doubt_through_a_handoff_and_another_takeover() {
    let cluster = Cluster::builder().compute_nodes(4).start();
    let _client = start_pipeline(&cluster, "INCR a", "1");
    let (owner, mut observer) =
        (cluster.find_owner("a"), cluster.connect().with_timeout(Duration::from_secs(1)));
    cluster.pause(owner);
    wait_until("the takeover", DEFAULT_TIMEOUT, || {
        observer.refresh_slot_map().is_ok()
            && observer
                .find_owner_address("a")
                .is_ok_and(|address| address != cluster.node(owner).address)
    });
    // The resumed node's later rounds displace the digest.
    cluster.resume(owner);
    wait_until("the slot returns", DEFAULT_TIMEOUT, || cluster.find_owner("a") == owner);
    drain_owner(&cluster, "a");
    kill_owner(&cluster);
    let mut client = connect_redis_py(&cluster, "a");
    assert_refusal(&mut client, "INCR a");
    client.assert_replies("INCRBY a 10", "11");
}

#[test]
fn write_is_in_doubt_once_its_client_has_given_up_waiting() {
    let cluster = Cluster::start();
    let mut client = connect_redis_py(&cluster, "a");
    client.assert_replies("INCR a", "1");
    client.close();
    let client = start_pipeline(&cluster, "INCR a", "2");
    std::thread::sleep(Duration::from_millis(200));
    client.close();
    let mut client = connect_redis_py(&cluster, "a");
    client.wait_for_reply("INFO clients", "blocked_clients:0");
    assert_refusal(&mut client, "INCR a");
    client
        .assert_replies("INCR a\nLPUSH {a}empty x\nBLPOP {a}empty 0", "3 | 1 | ['{a}empty', 'x']");
}

#[test]
fn write_before_a_blocked_read_is_in_doubt_after_a_timeout() {
    let cluster = start_single_node();
    let [mut worker, mut client] = [(); 2].map(|()| connect_redis_py(&cluster, "a"));
    worker.assert_replies("INCR a\nXREAD BLOCK 0 STREAMS {a}empty $", "1");
    client.wait_for_blocked_clients(1);
    std::thread::sleep(Duration::from_millis(200));
    worker.close();
    client.wait_for_reply("INFO clients", "blocked_clients:0");
    assert_refusal(&mut client, "INCR a");
}

#[test]
fn answered_write_of_a_worker_that_exits_while_blocked_is_not_in_doubt() {
    let cluster = start_single_node();
    let [mut worker, mut client] =
        [(); 2].map(|()| Client::connect_to_first(&cluster).set_library("ioredis", "5.11.1"));
    worker.assert_replies("INCR a\nBLPOP {a}empty 0", "1");
    client.wait_for_blocked_clients(1);
    std::thread::sleep(Duration::from_millis(300));
    worker.close();
    client.wait_for_reply("INFO clients", "blocked_clients:0");
    client.assert_replies("INCR a", "2");
}

#[test]
fn forwarded_write_is_in_doubt_once_the_forwarding_node_has_crashed() {
    let cluster = Cluster::start();
    let (forwarder, mut client) = (cluster.find_owner("a"), connect_redis_py(&cluster, "b"));
    connect_as(&cluster, "jedis", "5.2.0").assert_replies("INCRBY b 0\nGET c", "0 | null");
    cluster.kill(forwarder);
    client.wait_for_reply("INCRBY b 0", REFUSAL);
    client.assert_replies("INCR b", "1");
}

/// After a lost connection, redis-py repeats the commands of a plain pipeline singly.
#[test]
fn lone_multi_opens_no_transaction_during_a_failure_and_refuses_its_writes() {
    let cluster = Cluster::start();
    let mut pooled_client = connect_redis_py(&cluster, "b");
    pooled_client.assert_replies("MULTI", "+OK");
    pooled_client.assert_replies("DISCARD", "+OK");
    kill_owner(&cluster);
    let (mut client, mut is_refused) = (connect_redis_py(&cluster, "a"), false);
    wait_until("the write follows MULTI without a stall", DEFAULT_TIMEOUT, || {
        let start = Instant::now();
        pooled_client = connect_redis_py(&cluster, "b");
        pooled_client.assert_replies("MULTI", "-UNKNOWNOUTCOME The command was not executed...");
        is_refused =
            client.call("INCR a").as_error().is_some_and(|error| error.contains("just recovered"));
        start.elapsed().as_secs() < 5
    });
    assert!(is_refused);
    pooled_client.assert_closed();
    connect_redis_py(&cluster, "b").assert_replies("INCR b", "1");
    client.assert_replies("MULTI\nSET a 5\nEXEC", "+OK | +QUEUED | [+OK]");
}

/// With hiredis, redis-py sends MULTI in its own segment if a large command follows.
#[test]
fn transaction_whose_multi_has_its_own_segment_executes_after_a_takeover() {
    let cluster = Cluster::start();
    kill_owner(&cluster);
    wait_until("the commands follow MULTI without a stall", DEFAULT_TIMEOUT, || {
        let (mut client, start) = (connect_redis_py(&cluster, "b"), Instant::now());
        client.send("MULTI");
        std::thread::sleep(Duration::from_millis(30));
        client.send("SET b 1\nEXEC");
        let is_prompt = start.elapsed() < Duration::from_millis(100);
        if is_prompt {
            client.assert_received("+OK | +QUEUED | [+OK]");
        }
        is_prompt
    });
}

/// redis-py would repeat the writes before it on each new connection.
#[test]
fn denied_multi_keeps_its_connection_as_in_redis() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("ACL SETUSER app on nopass ~* +@all -multi\nAUTH app x", "+OK | +OK");
    client.assert_replies("INCR a\nMULTI\nPING", "1 | -NOPERM... | +PONG");
}

#[test]
fn write_that_precedes_exec_without_multi_is_refused_after_a_failure() {
    let cluster = Cluster::start();
    kill_owner(&cluster);
    connect_redis_py(&cluster, "a")
        .assert_replies("INCR a\nEXEC XX a", "-UNKNOWNOUTCOME... | -ERR EXEC without MULTI");
}

#[test]
fn blocked_command_of_a_killed_client_is_not_in_doubt() {
    let cluster = start_single_node();
    let [mut blocked_client, mut client] = [(); 2].map(|()| connect_redis_py(&cluster, "a"));
    blocked_client.send("BLPOP a 0");
    client.wait_for_reply("INFO clients", "blocked_clients:1");
    assert!(client.call("CLIENT KILL TYPE normal").as_integer() >= Some(1));
    client.wait_for_reply("INFO clients", "connected_clients:1\\r");
    client.assert_replies("LPUSH a x\nBLPOP a 0", "1 | ['a', 'x']");
}

#[test]
fn library_is_recognized_although_its_user_may_not_send_its_name() {
    let cluster = start_single_node();
    let mut observer = connect_redis_py(&cluster, "a");
    observer.assert_replies("ACL SETUSER game on >secret ~* +@read +@write", "+OK");
    let connect = || {
        let mut client = Client::connect_to_owner(&cluster, "a");
        client.assert_replies(
            "AUTH game secret\nCLIENT SETINFO LIB-NAME redis-py",
            "+OK | -NOPERM...",
        );
        client
    };
    let mut client = connect();
    client.assert_replies("INCR a\nBLPOP {a}empty 0", "1");
    observer.wait_for_blocked_clients(1);
    std::thread::sleep(Duration::from_millis(200));
    client.close();
    observer.wait_for_reply("INFO clients", "blocked_clients:0");
    assert_refusal(&mut connect(), "INCR a");
}

#[test]
fn write_that_redisson_repeats_after_its_timeout_executes_once() {
    let cluster = start_single_node();
    let [mut first, mut second, mut holder] = [(); 3].map(|()| {
        let mut client = Client::connect_to_owner(&cluster, "a");
        client.assert_replies("PING", "+PONG");
        client
    });
    holder.assert_replies("CONFIG SET busy-reply-threshold 60000", "+OK");
    holder.0.send(["EVAL", "while true do end", "1", "a"]).unwrap();
    // SCRIPT KILL would end the script, so only a command that waits shows that it runs.
    let mut probe = Client::connect_to_owner(&cluster, "a");
    probe.0.set_timeout(Duration::from_millis(500));
    wait_until("the script runs", DEFAULT_TIMEOUT, || probe.0.try_call(["DEL", "{a}b"]).is_err());
    first.send("INCR a\nINCR a");
    std::thread::sleep(Duration::from_secs(3));
    second.send("INCR a");
    // Its pool gives the first connection to another caller.
    first.send("EXISTS {a}b");
    std::thread::sleep(Duration::from_millis(500));
    Client::connect_to_owner(&cluster, "a").assert_replies("SCRIPT KILL", "+OK");
    first.assert_received("-UNKNOWNOUTCOME The write was not executed...");
    first.assert_closed();
    // A starved test can make the retry overdue too.
    let count = second.receive().as_integer().unwrap_or(0);
    second.assert_replies("INCRBY a 0", &count.to_string());
}

#[test]
fn write_of_redisson_is_in_doubt_once_its_commit_takes_too_long() {
    let cluster = start_single_node();
    let connect = || {
        let mut client = Client::connect_to_owner(&cluster, "a");
        client.assert_replies("PING", "+PONG");
        client
    };
    let transaction = "MULTI\nINCR a\nEXEC";
    // The lease can end before the write has executed.
    wait_until("a commit times out", DEFAULT_TIMEOUT, || {
        connect().wait_for_reply("SET a 0", "+OK");
        let mut first = connect();
        for &index in &cluster.find_nodes(Role::Storage)[..2] {
            pause_all_threads(&cluster, index);
        }
        first.send(transaction);
        let replies = [(); 3].map(|()| first.receive());
        resume_storage(&cluster);
        let is_uncertain =
            |error: &str| error.starts_with("UNKNOWNOUTCOME") && !error.contains("not executed");
        replies[2].as_error().is_some_and(is_uncertain)
    });
    cluster.connect().call_until_success(["SET", "{a}b", "1"]);
    let mut second = connect();
    second.assert_replies("MULTI\nINCR a", "+OK | +QUEUED");
    assert_refusal(&mut second, "EXEC");
}

#[test]
fn write_is_in_doubt_if_its_reply_has_not_reached_the_machine_of_the_client() {
    let cluster = start_single_node();
    let mut observer = connect_redis_py(&cluster, "a");
    // The reply fits in the node's socket, but not in the client's receive window.
    let write = format!("SET a {} GET", "x".repeat(30_000));
    observer.call(&write.replace('x', "y"));
    let address: std::net::SocketAddr =
        cluster.node(cluster.find_owner("a")).address.parse().unwrap();
    // The second attempt is refused, and that reply is lost too.
    for prefix in ["", "GET a\r\n"] {
        let socket =
            socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.set_recv_buffer_size(1024).unwrap();
        socket.connect(&address.into()).unwrap();
        let input = format!("CLIENT SETINFO LIB-NAME redis-py\r\n{prefix}{write}\r\n");
        std::io::Write::write_all(&mut &socket, input.as_bytes()).unwrap();
        observer.wait_for_reply("INFO clients", "connected_clients:2");
        observer.wait_for_reply("GETRANGE a 0 0", "x");
        std::thread::sleep(Duration::from_secs(3));
        drop(socket);
        observer.wait_for_reply("INFO clients", "connected_clients:1");
    }
    assert_refusal(&mut observer, &write);
}

/// Netty discards the replies that it has not read once a write fails.
#[test]
fn killed_connection_is_not_reset_by_further_input() {
    let cluster = start_single_node();
    let mut observer = connect_redis_py(&cluster, "a");
    // The node discards input for only 0.5 s, which a starved test can miss.
    wait_until("input follows a kill in time", DEFAULT_TIMEOUT, || {
        let mut client = connect_redis_py(&cluster, "a");
        let (id, start_time) = (client.call("CLIENT ID").as_integer().unwrap(), Instant::now());
        observer.assert_replies(&format!("CLIENT KILL ID {id}"), "1");
        client.assert_closed();
        let result = (0..5).try_for_each(|_| {
            std::thread::sleep(Duration::from_millis(10));
            client.0.send(["PING"])
        });
        let is_in_time = start_time.elapsed() < Duration::from_millis(500);
        assert!(result.is_ok() || !is_in_time, "{result:?}");
        is_in_time
    });
}

#[test]
fn blocked_command_makes_no_write_of_its_pipeline_overdue() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_owner(&cluster, "a");
    client.assert_replies("PING", "+PONG");
    client.send("INCR a\nXREAD BLOCK 3000 STREAMS {a}empty $\nEVAL 'return redis.call(\"INCR\", KEYS[1])' 1 a");
    let replies = [(); 3].map(|()| client.receive());
    assert_eq!(
        replies.each_ref().map(|reply| reply.as_integer()),
        [Some(1), None, Some(2)],
        "{replies:?}"
    );
    connect_redis_py(&cluster, "a").assert_replies("INCR a", "3");
}
