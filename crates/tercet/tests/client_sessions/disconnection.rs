//! A request that waits is discarded when its client disconnects or loses its permissions.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use tercet_bench::testbed::{TercetCluster, TercetConfig};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_for_value, wait_until};

use crate::bus_proxy::BusProxy;
use crate::forwarding::connect_as_jedis;
use crate::support::{Client, configure_single_node, start_single_node};
use crate::uncommitted_writes::{pause_all_threads, resume_storage};

/// Waits until the node of `observer` has closed the connection with `client_id`.
fn wait_for_close(observer: &mut Client, client_id: i64) {
    wait_until("the connection is closed", DEFAULT_TIMEOUT, || {
        observer.call_for_text(&format!("CLIENT LIST ID {client_id}")).is_empty()
    });
}

#[test]
fn blocked_client_with_a_long_pipeline_pops_nothing_after_its_disconnection() {
    let cluster = start_single_node();
    let mut observer = Client::connect_to_first(&cluster);
    for value_length in [1536 << 10, 12 << 20] {
        let mut client = Client::connect_to_first(&cluster);
        client.send("BLPOP jobs 0");
        observer.wait_for_blocked_clients(1);
        client.0.send(["SET", "result", &"x".repeat(value_length)]).unwrap();
        drop(client);
        observer.wait_for_blocked_clients(0);
        observer.assert_replies("RPUSH jobs job\nLPOP jobs\nEXISTS result", "1 | 'job' | 0");
    }
}

#[test]
fn forwarded_write_that_waits_on_the_owner_is_discarded() {
    let cluster = Cluster::start();
    let mut owner = Client::connect_to_owner(&cluster, "b");
    let mut client = connect_as_jedis(&cluster);
    owner.assert_replies("CLIENT PAUSE 600000 WRITE", "+OK");
    client.send("SET b abandoned\nGET b");
    owner.wait_for_blocked_clients(1);
    drop(client);
    owner.wait_for_blocked_clients(0);
    owner.assert_replies("CLIENT UNPAUSE\nGET b", "+OK | null");
}

#[test]
fn briefly_paused_node_does_not_forward_the_write_of_a_closed_connection() {
    let cluster = Cluster::start();
    let (index, mut owner) = (cluster.find_owner("a"), Client::connect_to_owner(&cluster, "b"));
    // After the longer pauses, a timer can make the node read the request before the hangup's event.
    for pause_ms in [0, 70, 70, 70, 70, 70, 70, 70, 70] {
        // A node that has lost slots in a pause forwards only for later connections.
        let mut client = wait_for_value("a write is forwarded", DEFAULT_TIMEOUT, || {
            let mut client =
                Client::connect(&cluster.node(index).address).set_library("Lettuce", "6.3.2");
            client.call("SET b first").is_ok().then_some(client)
        });
        let client_id = client.call("CLIENT ID").as_integer().unwrap();
        pause_all_threads(&cluster, index);
        std::thread::sleep(Duration::from_millis(pause_ms));
        client.send("SET b abandoned");
        client.close();
        owner.assert_replies("SET b current", "+OK");
        cluster.resume(index);
        wait_for_close(&mut Client::connect(&cluster.node(index).address), client_id);
        owner.assert_replies("GET b", "'current'");
    }
}

#[test]
fn write_behind_a_wait_for_commits_is_discarded() {
    let cluster = start_single_node();
    let [mut client, mut observer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let client_id = client.call("CLIENT ID").as_integer().unwrap();
    client.wait_for_reply("SET k current", "+OK");
    cluster.find_nodes(Role::Storage)[..2].iter().for_each(|&index| cluster.pause(index));
    client.send("SET {k}other 1\nWAIT 1 0\nSET k abandoned");
    drop(client);
    std::thread::sleep(Duration::from_millis(600));
    resume_storage(&cluster);
    wait_for_close(&mut observer, client_id);
    assert_eq!(cluster.connect().call_until_success(["GET", "k"]).as_str(), Some("current"));
}

#[test]
fn paused_request_is_checked_against_the_current_permissions() {
    let cluster = start_single_node();
    let [mut admin, mut client, mut transaction_client] =
        [(); 3].map(|()| Client::connect_to_first(&cluster));
    admin.assert_replies(
        "ACL SETUSER app on nopass ~* +@all\nCLIENT PAUSE 600000 WRITE",
        "+OK | +OK",
    );
    client.assert_replies("AUTH app x\nSET k 1", "+OK");
    transaction_client.assert_replies("AUTH app x\nMULTI\nSET k 1\nEXEC", "+OK | +OK | +QUEUED");
    admin.wait_for_blocked_clients(2);
    admin.assert_replies("ACL SETUSER app -@write\nCLIENT UNPAUSE", "+OK | +OK");
    client.assert_received("-NOPERM...");
    assert!(format!("{:?}", transaction_client.receive()).contains("NOPERM"));
    admin.assert_replies("EXISTS k", "0");
}

/// Returns a request that runs on the slot of `key` until the script is killed.
fn make_endless_script(key: &str) -> String {
    format!("EVAL 'while true do end' 1 {key}")
}

#[test]
fn write_behind_a_long_command_of_its_connection_is_discarded() {
    let cluster = start_single_node();
    let [mut client, mut observer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let client_id = client.call("CLIENT ID").as_integer().unwrap();
    observer.assert_replies("CONFIG SET busy-reply-threshold 1", "+OK");
    client.send(&format!("{}\nSET b abandoned", make_endless_script("a")));
    observer.wait_for_reply("EXISTS a", "BUSY");
    drop(client);
    std::thread::sleep(Duration::from_millis(300));
    observer.assert_replies("SCRIPT KILL", "+OK");
    wait_for_close(&mut observer, client_id);
    observer.assert_replies("EXISTS b", "0");
}

/// Resets a new connection once its node has read `commands`. Returns the client's ID.
fn send_and_reset(cluster: &Cluster, commands: &str) -> i64 {
    let mut stream = TcpStream::connect(&cluster.get_addresses(Role::Compute)[0]).unwrap();
    stream.write_all(format!("CLIENT ID\n{commands}\n").as_bytes()).unwrap();
    let mut reply = [0; 32];
    let length = stream.read(&mut reply).unwrap();
    // Unlike a drop, this takes effect even while another test's starting child holds the descriptor.
    rustix::net::connect_unspec(&stream).unwrap();
    str::from_utf8(&reply[1..length]).unwrap().lines().next().unwrap().parse().unwrap()
}

fn start_with_distant_zones() -> TercetCluster {
    let config = TercetConfig {
        builder: Cluster::builder().compute_nodes(1),
        schedule: &[],
        zone_round_trip: Duration::from_millis(20),
        is_proxy_busy_polling: false,
        loop_disk_bytes: 0,
        seed: 0,
    };
    TercetCluster::start(&config).unwrap()
}

#[test]
fn write_of_a_reset_connection_is_not_discarded_for_another_key_of_its_slot() {
    let testbed = start_with_distant_zones();
    let cluster = &testbed.cluster;
    let (mut writer, mut observer) = (cluster.connect(), Client::connect_to_first(cluster));
    // A wait of 150 ms discards it anyway.
    wait_until("the older write executes last", DEFAULT_TIMEOUT, || {
        writer.call_until_success(["DEL", "{k}old", "{k}new"]);
        let client_id = send_and_reset(cluster, "PUBLISH channel message\nSET {k}old 1 EX 600");
        writer.call_until_success(["SET", "{k}new", "1", "EX", "600"]);
        wait_for_close(&mut observer, client_id);
        let [old_deadline, new_deadline] = ["{k}old", "{k}new"]
            .map(|key| writer.call_until_success(["PEXPIRETIME", key]).as_integer());
        old_deadline > new_deadline
    });
}

#[test]
fn write_of_a_reset_connection_does_not_overwrite_a_newer_one() {
    let testbed = start_with_distant_zones();
    let cluster = &testbed.cluster;
    let (mut writer, mut observer) = (cluster.connect(), Client::connect_to_first(cluster));
    let mut pipelines = vec![
        "PUBLISH channel message\nSET k abandoned",
        "AUTH default x\nSET k abandoned",
        "EVAL 'return 1' 0\nMULTI\nSET k abandoned\nEXEC",
        "EVAL 'return redis.call(\"SET\", \"k\", \"abandoned\")' 0",
        "SET other 1\nWAIT 1 0\nSET k abandoned",
        "PUBLISH channel message\nMSET other 1 k abandoned",
    ];
    pipelines.retain(|pipeline| {
        writer.call_until_success(["DEL", "k"]);
        let client_id = send_and_reset(cluster, pipeline);
        writer.call_until_success(["SET", "k", "current"]);
        wait_for_close(&mut observer, client_id);
        writer.call_until_success(["GET", "k"]).as_str() != Some("current")
    });
    assert!(pipelines.is_empty(), "{pipelines:?} overwrote a newer write");
}

#[test]
fn write_of_a_closed_connection_does_not_overwrite_a_newer_one() {
    let testbed = start_with_distant_zones();
    let cluster = &testbed.cluster;
    let (mut writer, mut observer) = (cluster.connect(), Client::connect_to_first(cluster));
    let is_overwritten = |_| {
        let mut client = Client::connect_to_first(cluster);
        let client_id = client.call("CLIENT ID\nPUBLISH channel message\nSET k abandoned");
        client.0.close_output().unwrap();
        writer.call_until_success(["SET", "k", "current"]);
        wait_for_close(&mut observer, client_id.as_integer().unwrap());
        writer.call_until_success(["GET", "k"]).as_str() != Some("current")
    };
    // The newer write must arrive during the wait of the PUBLISH.
    let start = Instant::now();
    let mut attempts = (0..).take_while(|_: &u32| start.elapsed() < DEFAULT_TIMEOUT);
    tercet_testkit::expect_known_failure(match attempts.any(is_overwritten) {
        true => Err("the abandoned write has overwritten a newer one".to_owned()),
        false => Ok(()),
    });
}

#[test]
fn owner_discards_a_forwarded_write_that_arrives_long_after_its_client_has_closed() {
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    let proxy = BusProxy::start(&mut cluster, Duration::ZERO);
    let address = &cluster.node(proxy.forwarder).address;
    let (client, (segment, mut stream)) =
        wait_for_value("a write is forwarded", DEFAULT_TIMEOUT, || {
            let mut client = Client::connect(address).set_library("Lettuce", "6.3.2");
            client.send("SET b abandoned");
            Some((client, proxy.held_segments.recv_timeout(Duration::from_secs(1)).ok()?))
        });
    client.close();
    cluster.connect().call_until_success(["SET", "b", "current"]);
    std::thread::sleep(Duration::from_millis(200));
    stream.write_all(&segment).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    assert_eq!(cluster.connect().call_until_success(["GET", "b"]).as_str(), Some("current"));
}

#[test]
fn reset_discards_a_write_behind_a_short_wait() {
    let cluster = start_single_node();
    let [mut script_client, mut observer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    observer.assert_replies("CONFIG SET busy-reply-threshold 1", "+OK");
    script_client.send(&make_endless_script("a"));
    observer.wait_for_reply("EXISTS a", "BUSY");
    observer.assert_replies("CONFIG SET busy-reply-threshold 600000", "+OK");
    let client_id = send_and_reset(&cluster, "SET a 1\nSET b abandoned");
    observer.wait_for_reply("SET b current", "+OK");
    observer.assert_replies("SCRIPT KILL", "+OK");
    wait_for_close(&mut observer, client_id);
    assert_eq!(observer.call("GET b").as_str(), Some("current"));
}

#[test]
fn parked_write_before_a_long_pipeline_is_discarded() {
    let cluster = start_single_node();
    let [mut client, mut script_client, mut observer] =
        [(); 3].map(|()| Client::connect_to_first(&cluster));
    let client_id = client.call("CLIENT ID").as_integer().unwrap();
    observer.assert_replies("CONFIG SET busy-reply-threshold 1", "+OK");
    script_client.send(&make_endless_script("a"));
    observer.wait_for_reply("EXISTS a", "BUSY");
    observer.assert_replies("CONFIG SET busy-reply-threshold 600000", "+OK");
    client.send("SET a abandoned");
    // More than the socket buffers hold, so the close follows only if the node reads it.
    client.0.send(["SET", "b", &"x".repeat(24 << 20)]).unwrap();
    drop(client);
    wait_for_close(&mut observer, client_id);
    observer.assert_replies("SCRIPT KILL\nEXISTS a\nEXISTS b", "+OK | 0 | 0");
}

#[test]
fn running_script_keeps_the_permissions_with_which_it_started() {
    const WAIT: &str = "local function now() redis.call(\"TIME\") return os.clock() * 1e6 end \
                        local deadline = now() + ARGV[1] while now() < deadline do end";
    let cluster = start_single_node();
    let [mut admin, mut client, mut other] = [(); 3].map(|()| Client::connect_to_first(&cluster));
    admin.assert_replies("ACL SETUSER app on nopass ~* +@all\nSET other 1", "+OK | +OK");
    // KEYS has to wait for the slot that these lock.
    other.send(&format!("EVAL '{WAIT}' 1 other 10000\n").repeat(300));
    let calls = "redis.call(\"KEYS\", \"x*\") return redis.call(\"INCR\", KEYS[1])";
    let script = format!("redis.call(\"INCR\", KEYS[1]) {WAIT} {calls}");
    client.assert_replies(&format!("AUTH app x\nEVAL '{script}' 1 k 1000000"), "+OK");
    std::thread::sleep(Duration::from_millis(300));
    admin.assert_replies("ACL SETUSER app -@write", "+OK");
    // A timeout of that wait undoes the script.
    let expected = if client.receive().as_error().is_some() { "null" } else { "'2'" };
    admin.assert_replies("GET k", expected);
}

#[test]
fn half_closed_connection_completes_a_long_pipeline_of_short_waits() {
    const PAIR_COUNT: usize = 300;
    let cluster = start_single_node();
    let mut other = Client::connect_to_first(&cluster);
    other.assert_replies("SETBIT k 8000000 1", "0");
    wait_until("no single wait is long", DEFAULT_TIMEOUT, || {
        other.send(&"BITCOUNT k\n".repeat(5000));
        let mut stream =
            std::net::TcpStream::connect(&cluster.get_addresses(Role::Compute)[0]).unwrap();
        stream.write_all("SET {k}a 1\nWAIT 2 0\n".repeat(PAIR_COUNT).as_bytes()).unwrap();
        stream.shutdown(std::net::Shutdown::Write).unwrap();
        let mut replies = String::new();
        _ = stream.read_to_string(&mut replies);
        (0..5000).for_each(|_| drop(other.receive()));
        replies == "+OK\r\n:2\r\n".repeat(PAIR_COUNT)
    });
}

#[test]
fn half_closed_connection_gets_the_replies_of_its_forwarded_commands() {
    let cluster = Cluster::start();
    let mut owner = Client::connect_to_owner(&cluster, "b");
    owner.assert_replies("CONFIG SET busy-reply-threshold 1", "+OK");
    let mut stream =
        std::net::TcpStream::connect(&cluster.node(cluster.find_owner("a")).address).unwrap();
    let script = make_endless_script("b");
    let requests = format!("CLIENT SETINFO LIB-NAME jedis\n{script}\nINCR b\nINCR c\n");
    stream.write_all(requests.as_bytes()).unwrap();
    owner.wait_for_reply("EXISTS b", "BUSY");
    Client::connect_to_owner(&cluster, "c").wait_for_reply("GET c", "1");
    // The owner's heartbeat shows that the commands have arrived.
    std::thread::sleep(Duration::from_secs(1));
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    owner.call("SCRIPT KILL");
    let mut replies = String::new();
    stream.read_to_string(&mut replies).unwrap();
    let codes = Vec::from_iter(replies.lines().map(|line| line.split(' ').next().unwrap()));
    assert_eq!(codes, ["+OK", "-ERR", "-TRYAGAIN", ":1"]);
    owner.assert_replies("EXISTS b", "0");
}

/// A node collects a limited number of socket events in each round, so a wait can end before it has
/// seen the hangup.
#[test]
fn waiting_write_is_discarded_if_its_hangup_is_behind_other_events() {
    const PAUSE_DURATION: Duration = Duration::from_secs(1);
    configure_single_node().retry_until("the clients disconnect during the wait", |cluster| {
        let connect = |_| Client::connect_to_first(&cluster);
        let (node, mut observer) = (cluster.find_owner("k"), connect(0));
        let mut busy_clients = Vec::from_iter((0..200).map(connect));
        let mut client = connect(0);
        let client_id = client.call("CLIENT ID").as_integer().unwrap();
        let start = Instant::now();
        observer
            .assert_replies(&format!("CLIENT PAUSE {} WRITE", PAUSE_DURATION.as_millis()), "+OK");
        client.send("SET k abandoned");
        // The lease must outlast the stop, or the write would wait for its renewal.
        let stop_duration = Duration::from_millis(80);
        std::thread::sleep((PAUSE_DURATION - stop_duration).saturating_sub(start.elapsed()));
        let is_waiting = observer.read_info_counter("blocked_clients") == 1;
        pause_all_threads(&cluster, node);
        busy_clients.iter_mut().for_each(|client| client.send(&"PING\n".repeat(10)));
        client.send("PING");
        client.close();
        let is_in_time = is_waiting && start.elapsed() < PAUSE_DURATION;
        std::thread::sleep((PAUSE_DURATION + stop_duration / 4).saturating_sub(start.elapsed()));
        cluster.resume(node);
        if is_in_time {
            wait_for_close(&mut observer, client_id);
            assert_eq!(cluster.connect().call_until_success(["GET", "k"]).as_str(), None);
        }
        is_in_time
    });
}
