//! Refusals, forwarding and reports of moves change only between pipelines.

use std::thread::sleep;
use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Value, expect_known_failure, wait_until};

use crate::forwarding::{connect_as, connect_as_jedis};
use crate::support::{Client, drain_owner, start_single_node};

/// Segments that are further apart belong to different pipelines.
const MAX_SEGMENT_GAP: Duration = Duration::from_millis(50);

/// Starts an endless script on `key`, and waits until its slot answers BUSY.
pub fn start_busy_script(cluster: &Cluster, key: &str) -> Client {
    let [mut script_client, mut observer] =
        [(); 2].map(|()| Client::connect_to_owner(cluster, key));
    observer.assert_replies("CONFIG SET busy-reply-threshold 1", "+OK");
    script_client.send(&format!("EVAL 'while true do end' 1 {key}"));
    observer.wait_for_reply(&format!("EXISTS {key}"), "BUSY");
    script_client
}

/// Returns false if the segments were delayed so much that they count as two pipelines.
fn send_segments(client: &mut Client, segments: [&str; 2], gap: Duration) -> bool {
    let start = Instant::now();
    client.send(segments[0]);
    sleep(gap);
    client.send(segments[1]);
    start.elapsed() < MAX_SEGMENT_GAP
}

/// Sends a write that gets BUSY, and a second one after the script's end. Returns the reply to the
/// second, and the result of [`send_segments`].
fn send_write_after_refusal(cluster: &Cluster, gap: Duration) -> (Value, bool) {
    let mut script_client = start_busy_script(cluster, "k");
    let mut client = Client::connect_to_first(cluster);
    let is_one_pipeline = send_segments(&mut client, ["RPUSH k 1\nSCRIPT KILL", "RPUSH k 2"], gap);
    client.assert_received("-BUSY... | +OK");
    script_client.assert_received("-ERR...");
    let reply = client.receive();
    client.assert_replies("EXISTS {k}other", "0");
    (reply, is_one_pipeline)
}

#[test]
fn refusal_covers_a_later_segment_of_its_pipeline() {
    let cluster = start_single_node();
    wait_until("the segments are sent in time", DEFAULT_TIMEOUT, || {
        let (reply, is_one_pipeline) = send_write_after_refusal(&cluster, MAX_SEGMENT_GAP / 3);
        assert!(!is_one_pipeline || reply.as_error().is_some(), "{reply:?}");
        is_one_pipeline
    });
}

#[test]
fn refusal_covers_a_segment_that_is_delayed_for_long() {
    let (reply, _) = send_write_after_refusal(&start_single_node(), Duration::from_secs(2));
    expect_known_failure(match reply.as_integer() {
        Some(_) => Err("a write executed after an earlier one of its pipeline was refused".into()),
        None => Ok(()),
    });
}

#[test]
fn refusal_ends_on_a_connection_that_is_never_idle() {
    const UPDATE: &str = "SET other 1\nPUBLISH channel changed";
    const CALLER_COUNT: usize = 32;
    let cluster = start_single_node();
    let mut script_client = start_busy_script(&cluster, "k");
    let mut client = Client::connect_to_first(&cluster);
    client.send("EXISTS k");
    (0..CALLER_COUNT).for_each(|_| client.send(UPDATE));
    client.assert_received("-BUSY...");
    client.send("EXISTS k");
    Client::connect_to_first(&cluster).assert_replies("SCRIPT KILL", "+OK");
    script_client.assert_received("-ERR...");
    let deadline = Instant::now() + Duration::from_secs(10);
    loop {
        for _ in 0..CALLER_COUNT {
            client.assert_received("+OK | 0");
            client.send(UPDATE);
        }
        let reply = client.receive();
        if reply.as_integer() == Some(0) {
            return;
        }
        assert!(Instant::now() < deadline, "{reply:?}");
        client.send("EXISTS k");
    }
}

#[test]
fn pipelines_are_forwarded_again_after_a_redirect() {
    let cluster = Cluster::start();
    let mut client = connect_as_jedis(&cluster);
    client.assert_replies("EXISTS b", "-MOVED...");
    wait_until("a pipeline is forwarded", DEFAULT_TIMEOUT, || {
        client.send("EXISTS b\nEXISTS b");
        let replies = [client.receive(), client.receive()].map(|reply| reply.as_integer());
        assert_eq!(replies[0], replies[1]);
        replies[0] == Some(0)
    });
}

#[test]
fn later_segment_of_a_forwarded_pipeline_is_not_redirected() {
    let cluster = Cluster::start();
    wait_until("the segments are sent in time", DEFAULT_TIMEOUT, || {
        let mut client = connect_as(&cluster, "ioredis", "5.11.1");
        let segments = ["EXISTS b\nEXISTS c", "EXISTS b"];
        let is_one_pipeline = send_segments(&mut client, segments, MAX_SEGMENT_GAP / 2);
        if is_one_pipeline {
            client.assert_received("0 | 0 | 0");
            client.assert_replies("EXISTS b", "-MOVED...");
        }
        is_one_pipeline
    });
}

#[test]
fn node_redis_gets_no_report_in_the_middle_of_a_pipeline() {
    let cluster = Cluster::start();
    let [mut client, mut idle_client] = [(); 2].map(|()| connect_as_node_redis(&cluster));
    client.assert_replies("SET a 1", "+OK");
    client.0.send_raw(b"SET a").unwrap();
    drain_owner(&cluster, "a");
    sleep(Duration::from_secs(1));
    idle_client.assert_replies("PING", "+PONG");
    let reply = format!("{:?}", client.call(" 2"));
    assert!(!reply.contains("SMIGRATED"), "{reply}");
}

#[test]
fn requests_that_wait_for_their_slot_when_it_leaves_are_forwarded() {
    const REQUEST_COUNT: usize = 20;
    let cluster = Cluster::start();
    let [mut script_client, mut observer] =
        [(); 2].map(|()| Client::connect_to_owner(&cluster, "a"));
    let mut client = connect_as(&cluster, "Lettuce", "6.3.2");
    let mut transaction_client = connect_as(&cluster, "SE.Redis", "2.8.58");
    observer.assert_replies("SETBIT a 64000000 1\nCONFIG SET busy-reply-threshold 1", "0 | +OK");
    script_client.send("EVAL 'while true do end' 1 a");
    observer.wait_for_reply("EXISTS a", "BUSY");
    observer.assert_replies("CONFIG SET busy-reply-threshold 600000", "+OK");
    // Each BITCOUNT holds the lock for so long that the handoff interrupts both pipelines.
    client.send(&"BITCOUNT a\nINCR {a}1\n".repeat(REQUEST_COUNT));
    transaction_client.send(&"MULTI\nBITCOUNT a\nINCR {a}2\nEXEC\n".repeat(REQUEST_COUNT));
    drain_owner(&cluster, "a");
    for number in 1..=REQUEST_COUNT {
        client.assert_received(&format!("1 | {number}"));
        transaction_client.assert_received(&format!("+OK | +QUEUED | +QUEUED | [1, {number}]"));
    }
}

#[test]
fn refusal_from_the_owner_covers_the_pipeline_with_the_same_error() {
    let cluster = Cluster::start();
    let _script_client = start_busy_script(&cluster, "b");
    connect_as_jedis(&cluster).assert_replies("GET b\nPING\nGET b", "-BUSY... | +PONG | -BUSY...");
}

#[test]
fn forwarded_reply_above_the_client_memory_limit_arrives() {
    const LENGTH: usize = 40 << 20;

    let cluster = Cluster::builder().env("TERCET_MAX_CLIENT_MEMORY", "32MiB").start();
    let mut client = connect_as_jedis(&cluster);
    let command = format!("SETRANGE b {} x", LENGTH - 1);
    Client::connect_to_owner(&cluster, "b").assert_replies(&command, &LENGTH.to_string());
    client.send("GETDEL b\nEXISTS b");
    assert_eq!(client.receive().as_bytes().map(<[u8]>::len), Some(LENGTH));
    client.assert_received("0");
}

#[test]
fn long_transaction_is_undone_and_redirected_for_a_handoff() {
    const COMMAND_COUNT: usize = 10_000;
    let cluster = Cluster::start();
    let [mut client, mut observer] = [(); 2].map(|()| Client::connect_to_owner(&cluster, "a"));
    client.assert_replies("SETBIT a 400000000 1", "0");
    client.send(&format!("MULTI\nINCR {{a}}count\n{}", "BITCOUNT a\n".repeat(COMMAND_COUNT)));
    (0..COMMAND_COUNT + 2).for_each(|_| drop(client.receive()));
    client.send("EXEC");
    observer.wait_for_reply("INFO commandstats", "cmdstat_bitcount");
    drain_owner(&cluster, "a");
    client.assert_received("-MOVED...");
    Client::connect_to_owner(&cluster, "a").assert_replies("EXISTS {a}count", "0");
}

#[test]
fn long_command_is_undone_and_redirected_for_a_handoff() {
    assert!([8, 16, 32].into_iter().any(try_preempt_union), "no command was preempted");
}

/// Returns false if the command ends before the handoff.
fn try_preempt_union(scale: usize) -> bool {
    let cluster = Cluster::start();
    let mut client = Client::connect_to_owner(&cluster, "a");
    let fill = "for n = 1, 100000 do redis.call('ZADD', KEYS[1], n, n) end";
    assert_eq!(client.0.call(["EVAL", fill, "1", "a"]).as_error(), None);
    let format_union = |key, count| format!("ZUNIONSTORE {key} {count}{}", " a".repeat(count));
    // Scales the command to at least 3 s on this machine.
    let mut measure_union = |count| {
        let start = std::time::Instant::now();
        client.assert_replies(&format_union("{a}sample", count), "100000");
        start.elapsed()
    };
    let count =
        (4..12).map(|exponent| 1 << exponent).find(|&count| measure_union(count).as_millis() > 400);
    client.0.set_timeout(std::time::Duration::from_secs(60));
    let mut tracker = Client::connect_to_owner(&cluster, "a");
    tracker.call("HELLO 3");
    tracker.assert_replies("CLIENT TRACKING ON\nGET {a}cached", "+OK | null");
    client.send(&format_union("{a}result", scale * count.unwrap()));
    drain_owner(&cluster, "a");
    let invalidation = format!("{:?}", tracker.receive());
    assert!(invalidation.contains("invalidate"), "{invalidation}");
    let reply = client.receive();
    let exists = cluster.connect().call_until_success(["EXISTS", "{a}result"]);
    assert_eq!(exists.as_integer(), Some(i64::from(reply.as_error().is_none())));
    let Some(error) = reply.as_error() else { return false };
    assert!(error.starts_with("MOVED"), "{error}");
    // An invalidation that names the key has waited for the end of the command.
    assert!(!invalidation.contains("cached"), "{invalidation}");
    true
}

/// Checks that the other clients of slot `a` learn of `move_slot` before a long command ends.
fn check_redirects_during_long_command(move_slot: impl Fn(&Cluster)) {
    let cluster = Cluster::start();
    let [mut client, mut blocked, mut subscriber, mut tracker, mut waiting, mut observer] =
        [(); 6].map(|()| Client::connect_to_owner(&cluster, "a"));
    let fill = "for n = 1, 100000 do redis.call('ZADD', KEYS[1], n, n) end";
    assert_eq!(client.0.call(["EVAL", fill, "1", "a"]).as_error(), None);
    tracker.call("HELLO 3");
    tracker.assert_replies("CLIENT TRACKING ON\nGET {a}cached", "+OK | null");
    subscriber.call("SSUBSCRIBE a");
    blocked.send("BLPOP {a}list 0");
    observer.wait_for_blocked_clients(1);
    // This takes minutes.
    client.send(&format!("ZUNIONSTORE {{a}}result 16000{}", " a".repeat(16_000)));
    observer.wait_for_reply("CLIENT LIST", "cmd=zunionstore");
    waiting.send("INCR {a}count");
    move_slot(&cluster);
    for (mut other, expected) in [
        (blocked, "-..."),
        (subscriber, "['sunsubscribe'..."),
        (tracker, ">['invalidate'..."),
        (waiting, "-..."),
    ] {
        other.0.set_timeout(Duration::from_secs(10));
        other.assert_received(expected);
    }
    observer.wait_for_reply("GET {a}count", "MOVED");
}

#[test]
fn handoff_is_reported_during_a_long_command() {
    check_redirects_during_long_command(|cluster| drain_owner(cluster, "a"));
}

#[test]
fn takeover_is_reported_during_a_long_command() {
    check_redirects_during_long_command(|cluster| {
        let owner = cluster.find_owner("a");
        cluster.run_command(&["freeze-moves"]);
        cluster.pause(owner);
        let mut client = cluster.connect().with_timeout(Duration::from_millis(500));
        client.call_until_success(["SET", "{a}cached", "new"]);
        cluster.resume(owner);
    });
}

#[test]
fn redis_rs_pipeline_is_executed_or_redirected_as_a_whole() {
    const COMMAND_COUNT: usize = 20;
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "redis-rs", "1.8.0");
    let requests = std::thread::spawn(move || {
        // Each WAIT takes a commit, so the handoff falls inside a pipeline.
        let pipeline = ["WAIT 0 0\nINCR a"; COMMAND_COUNT].join("\n");
        loop {
            client.send(&pipeline);
            let replies = Vec::from_iter(pipeline.lines().map(|_| client.receive().as_integer()));
            if replies.contains(&None) {
                return replies;
            }
        }
    });
    cluster.terminate(cluster.find_owner("a"));
    let replies = requests.join().unwrap();
    assert!(replies.iter().skip(1).step_by(2).all(Option::is_none), "{replies:?}");
}

#[test]
fn transaction_that_cannot_be_undone_survives_a_handoff() {
    const COMMAND_COUNT: usize = 1000;
    let cluster = Cluster::start();
    let [mut client, mut observer] = [(); 2].map(|()| Client::connect_to_owner(&cluster, "a"));
    client.assert_replies("SETBIT a 400000000 1", "0");
    let counts = "BITCOUNT a\n".repeat(COMMAND_COUNT);
    client.send(&format!("MULTI\nCONFIG SET timeout 0\n{counts}INCR {{a}}count"));
    (0..COMMAND_COUNT + 3).for_each(|_| drop(client.receive()));
    client.send("EXEC");
    observer.wait_for_reply("INFO commandstats", "cmdstat_bitcount");
    drain_owner(&cluster, "a");
    assert_eq!(client.receive().as_error(), None);
}

#[test]
fn refusal_lasts_while_a_long_pipeline_keeps_arriving() {
    const SEGMENT_COUNT: usize = 60;
    let cluster = start_single_node();
    wait_until("the segments are sent in time", DEFAULT_TIMEOUT, || {
        let mut script_client = start_busy_script(&cluster, "k");
        let mut client = Client::connect_to_first(&cluster);
        let (mut last_time, mut is_one_pipeline) = (Instant::now(), true);
        client.send("INCR k\nSCRIPT KILL");
        // As on a slow link, most segments end inside a request.
        for segment in ["INCR", " k\n"].repeat(SEGMENT_COUNT / 2) {
            sleep(Duration::from_millis(5));
            let start = Instant::now();
            client.0.send_raw(segment.as_bytes()).unwrap();
            is_one_pipeline &=
                std::mem::replace(&mut last_time, start).elapsed() < MAX_SEGMENT_GAP / 2;
        }
        client.assert_received("-BUSY... | +OK");
        script_client.assert_received("-ERR...");
        let is_refused = (0..SEGMENT_COUNT / 2).all(|_| client.receive().as_error().is_some());
        assert!(is_refused || !is_one_pipeline);
        is_one_pipeline
    });
}

/// Sends `commands`, in which SCRIPT increments `a`, and is endless only on the present owner.
/// Returns once it runs.
pub fn start_script_until_handoff(cluster: &Cluster, client: &mut Client, commands: &str) {
    let mut observer = Client::connect_to_owner(cluster, "a");
    let own_id = observer.call_for_text("CLUSTER MYID");
    observer.assert_replies("CONFIG SET busy-reply-threshold 1", "+OK");
    let script =
        "'redis.call(\"INCR\", KEYS[1]) while redis.call(\"CLUSTER\", \"MYID\") == ARGV[1] do end'";
    client.send(&commands.replace("SCRIPT", &format!("EVAL {script} 1 a {own_id}")));
    observer.wait_for_reply("EXISTS a", "BUSY");
}

#[test]
fn script_that_a_handoff_stops_is_forwarded_with_the_rest_of_its_pipeline() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "ioredis", "6.2.0");
    start_script_until_handoff(&cluster, &mut client, "SCRIPT\nINCR a");
    drain_owner(&cluster, "a");
    client.assert_received("null | 2");
}

#[test]
fn transaction_whose_script_a_handoff_stops_is_forwarded() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "SE.Redis", "2.8.58");
    start_script_until_handoff(&cluster, &mut client, "MULTI\nINCR a\nSCRIPT\nEXEC");
    drain_owner(&cluster, "a");
    client.assert_received("+OK | +QUEUED | +QUEUED | [1, null]");
    Client::connect_to_owner(&cluster, "a").assert_replies("GET a", "'2'");
}

fn connect_as_fred(cluster: &Cluster) -> Client {
    let mut client = Client::connect_to_owner(cluster, "a");
    client.call("CLIENT ID");
    client.call("INFO server");
    client
}

#[test]
fn fred_gets_the_redirects_of_a_pipeline_together() {
    let cluster = Cluster::start();
    let mut client = connect_as_fred(&cluster);
    let start = Instant::now();
    client.assert_replies("INCR b", "-MOVED...");
    assert!(start.elapsed() >= MAX_SEGMENT_GAP, "the next segment could still have arrived");
}

#[test]
fn redis_rs_pipeline_with_a_request_that_cannot_be_forwarded_is_redirected_as_a_whole() {
    let cluster = Cluster::start();
    let value = "x".repeat(600 << 10);
    let requests: [&[&str]; 2] = [&["SET", "{a}large", &value], &["BLPOP", "{a}list", "0.001"]];
    let mut clients = requests.map(|_| connect_as(&cluster, "redis-rs", "1.8.0"));
    let mut observer = Client::connect_to_owner(&cluster, "a");
    cluster.run_command(&["drain", "--no-wait", &cluster.node(cluster.find_owner("a")).address]);
    observer.wait_for_reply("EXISTS a", "MOVED");
    for (client, request) in clients.iter_mut().zip(requests) {
        let mut pipeline = b"PING\nINCR a\n".to_vec();
        tercet_resp::encode_request(&mut pipeline, request);
        client.0.send_raw(&pipeline).unwrap();
        client.assert_received("+PONG | -MOVED... | -MOVED...");
    }
}

#[test]
fn transaction_in_a_forwarded_ioredis_pipeline_is_forwarded_too() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "ioredis", "6.2.0");
    client.assert_replies("INCR b\nMULTI\nINCR b\nEXEC", "1 | +OK | +QUEUED | [2]");
    wait_until("the client learns of the owner", DEFAULT_TIMEOUT, || {
        client.assert_replies("MULTI\nINCR b\nEXEC", "+OK | +QUEUED");
        client.receive().as_error().is_some_and(|error| error.starts_with("MOVED"))
    });
}

#[test]
fn redis_rs_pipeline_that_is_blocked_in_a_handoff_is_not_repeated() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "redis-rs", "1.8.0");
    client.assert_replies("INCR a\nBLPOP {a}list 0", "1");
    drain_owner(&cluster, "a");
    cluster.connect().call_until_success(["RPUSH", "{a}list", "x"]);
    client.assert_received("-ERR The command was not executed...");
    client.wait_for_reply("BLPOP {a}list 0", "MOVED");
}

#[test]
fn redis_rs_gets_no_retryable_error_behind_an_executed_write() {
    let cluster = Cluster::start();
    let _script_client = start_busy_script(&cluster, "d");
    // A refusal of another slot belongs to another caller.
    connect_as(&cluster, "redis-rs", "1.8.0").assert_replies("INCR a\nGET d", "1 | -BUSY...");
    let storage = cluster.find_nodes(tercet_testkit::Role::Storage);
    let error = tercet_testkit::wait_for_value("a write within the lease", DEFAULT_TIMEOUT, || {
        cluster.connect().call_until_success(["INCR", "b"]);
        let mut client = Client::connect_to_owner(&cluster, "b");
        client.0.try_call(["CLIENT", "SETINFO", "LIB-NAME", "redis-rs"]).ok()?;
        storage.iter().for_each(|&index| cluster.pause(index));
        _ = client.0.send_raw(b"INCR b\nGET b\n");
        let errors = [(); 2].map(|()| Some(client.0.receive().ok()?.as_error()?.to_owned()));
        storage.iter().for_each(|&index| cluster.resume(index));
        let [write_error, read_error] = errors;
        write_error.filter(|error| error.starts_with("UNKNOWNOUTCOME")).and(read_error)
    });
    assert!(error.starts_with("ERR The command was not executed"), "{error}");
}

#[test]
fn fred_gets_no_redirect_while_a_slow_pipeline_arrives() {
    let cluster = Cluster::start();
    let mut client = connect_as_fred(&cluster);
    client.0.send_raw(b"INCR b\nINCR").unwrap();
    client.0.set_timeout(Duration::from_secs(2));
    let reply = client.0.receive();
    assert!(reply.is_err(), "{reply:?}");
    client.0.set_timeout(DEFAULT_TIMEOUT);
    client.assert_replies(" b", "-MOVED... | -MOVED...");
}

#[test]
fn long_ioredis_pipeline_for_two_slots_is_forwarded_as_a_whole() {
    const COMMAND_COUNT: usize = 1100;
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "ioredis", "5.11.1");
    client.send(&format!("{}INCR c", "INCR b\n".repeat(COMMAND_COUNT)));
    (1..=COMMAND_COUNT).chain([1]).for_each(|count| client.assert_received(&count.to_string()));
}

#[test]
fn withheld_reply_does_not_delay_the_next_segment_of_a_client_with_nagles_algorithm() {
    use std::io::{BufRead, BufReader, Write};
    /// Below Linux's shortest delay of an acknowledgement.
    const MAX_DELAY: Duration = Duration::from_millis(30);
    let cluster = Cluster::start();
    let mut observer = Client::connect_to_owner(&cluster, "a");
    let address = &cluster.node(cluster.find_owner("a")).address;
    let has_prompt_attempt = (0..50).any(|attempt| {
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        let mut lines = BufReader::new(stream.try_clone().unwrap()).lines();
        // The kernel delays acknowledgements only after the first exchanges.
        for _ in 0..20 {
            stream.write_all(b"CLIENT ID\nINFO server\nPING\n").unwrap();
            lines.find(|line| line.as_ref().unwrap() == "+PONG");
        }
        let start = Instant::now();
        stream.write_all(b"INCR b\n").unwrap();
        stream.write_all(format!("CLIENT SETNAME attempt{attempt}\n").as_bytes()).unwrap();
        observer.wait_for_reply("CLIENT LIST", &format!("name=attempt{attempt} "));
        start.elapsed() < MAX_DELAY
    });
    assert!(has_prompt_attempt);
}

#[test]
fn transaction_with_a_message_is_forwarded() {
    let cluster = Cluster::start();
    let mut subscriber = Client::connect_to_owner(&cluster, "a");
    subscriber.call("SUBSCRIBE c");
    connect_as(&cluster, "SE.Redis", "2.8.58")
        .assert_replies("MULTI\nPUBLISH c 1\nINCR b\nEXEC", "+OK | +QUEUED | +QUEUED | [0, 1]");
    subscriber.assert_received("['message', 'c', '1']");
}

#[test]
fn blocked_node_redis_client_keeps_its_map_in_a_drain_if_it_may_send_asking() {
    let cluster = Cluster::start();
    let mut observer = Client::connect_to_owner(&cluster, "a");
    observer.assert_replies("ACL SETUSER restricted on nopass ~* +@all -asking", "+OK");
    let clients = [("default", "-ASK 15495 ..."), ("restricted", "-MOVED 15495 ...")].map(
        |(user, expected)| {
            let mut client = connect_as(&cluster, "node-redis", "6.4.0");
            client.call(&format!("HELLO 3 AUTH {user} x"));
            client.assert_replies("CLIENT MAINT_NOTIFICATIONS ON\nBLPOP {a}list 0\nINCR a", "+OK");
            (client, expected)
        },
    );
    observer.wait_for_blocked_clients(2);
    drain_owner(&cluster, "a");
    for (mut client, expected) in clients {
        client.assert_received(&format!("{expected} | {expected}"));
        client.send("INCR a\nPING");
        let replies = [(); 2].map(|()| client.receive());
        assert!(!format!("{replies:?}").contains("ASK"), "{replies:?}");
    }
}

pub fn connect_as_node_redis(cluster: &Cluster) -> Client {
    let mut client = connect_as(cluster, "node-redis", "6.4.0");
    client.call("HELLO 3");
    client.assert_replies("CLIENT MAINT_NOTIFICATIONS ON", "+OK");
    client
}

/// node-redis reloads its map on a new connection, and its pipelines fail until then.
#[test]
fn logins_on_a_drained_node_do_not_wait_for_a_renewal() {
    let cluster = Cluster::start();
    let address = &cluster.node(cluster.find_owner("a")).address;
    let mut client = Client::connect(address);
    let mut success_count = 0;
    wait_until("at most one login waits in each of three drains", DEFAULT_TIMEOUT, || {
        client.wait_for_reply("SET a 1", "+OK");
        cluster.run_command(&["drain", "--no-wait", address]);
        client.wait_for_reply("EXISTS a", "MOVED");
        let slow_logins = (0..10).filter(|_| {
            let start = Instant::now();
            client.call("AUTH default x");
            start.elapsed() >= Duration::from_millis(50)
        });
        let slow_login_count = slow_logins.count();
        cluster.run_command(&["drain", "--cancel", address]);
        success_count = if slow_login_count <= 1 { success_count + 1 } else { 0 };
        success_count == 3
    });
}

/// Both repeat a whole pipeline on MOVED.
#[test]
fn pipelines_of_redis_rb_and_node_redis_4_are_not_redirected_in_part() {
    let handshakes = ["get a", "CLIENT SETINFO LIB-NAME node-redis\nCLIENT SETINFO LIB-VER 1.6.1"];
    for handshake in handshakes {
        // A node that has stalled forwards nothing.
        Cluster::builder().retry_until("the script is forwarded", |cluster| {
            let mut client = Client::connect_to_owner(&cluster, "a");
            handshake.lines().for_each(|command| drop(client.call(command)));
            start_script_until_handoff(&cluster, &mut client, "INCR a\nSCRIPT");
            drain_owner(&cluster, "a");
            client.assert_received("1");
            client.receive().as_error().is_none()
        });
    }
}

/// It may be redis-rb 4, which would repeat the write.
#[test]
fn unnamed_client_gets_no_redirect_behind_an_executed_write() {
    let cluster = Cluster::start();
    let mut client = Client::connect_to_owner(&cluster, "a");
    client.assert_replies("incr a\nblpop {a}list 0", "1");
    drain_owner(&cluster, "a");
    client.assert_received("-UNKNOWNOUTCOME The command was not executed...");
    client.wait_for_reply("blpop {a}list 0", "MOVED");
}
