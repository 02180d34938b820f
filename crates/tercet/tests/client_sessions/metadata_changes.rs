//! Changes of the settings, users and functions that the controllers store.

use std::io::Write;
use std::net::TcpStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tercet_bench::testbed::{Fault, TercetCluster, TercetConfig, Testbed};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Proxy, Role, Value, wait_until};

use crate::stale_map::{connect_to_isolated_owner, parse_fault, start_testbed};
use crate::support::{Client, start_single_node};

#[test]
fn replaced_function_is_in_effect_on_every_node_once_it_is_acknowledged() {
    let cluster = Cluster::start();
    let mut clients = Client::connect_to_all(&cluster);
    for version in 0..100 {
        let library = format!(
            "#!lua name=shop\nredis.register_function('f', function() return {version} end)"
        );
        assert_eq!(clients[0].0.call(["FUNCTION", "LOAD", "REPLACE", &library]), "shop".into());
        clients[1..].iter_mut().for_each(|client| client.send("FCALL f 0"));
        clients[1..].iter_mut().for_each(|client| client.assert_received(&version.to_string()));
    }
    cluster.kill(cluster.find_nodes(Role::Compute)[2]);
    clients[0].wait_for_reply("FUNCTION FLUSH", "+OK");
    clients[1].assert_replies("FCALL f 0", "-ERR Function not found");
}

#[test]
fn revoked_permission_is_in_effect_on_every_node_once_it_is_acknowledged() {
    let cluster = Cluster::start();
    let mut clients = Client::connect_to_all(&cluster);
    clients[0].assert_replies("ACL SETUSER alice on nopass", "+OK");
    clients[1..].iter_mut().for_each(|client| client.wait_for_reply("AUTH alice x", "+OK"));
    for (rule, expected) in [("+ping", "+PONG"), ("-ping", "-NOPERM...")].repeat(100) {
        clients[0].assert_replies(&format!("ACL SETUSER alice {rule}"), "+OK");
        clients[1..].iter_mut().for_each(|client| client.send("PING"));
        clients[1..].iter_mut().for_each(|client| client.assert_received(expected));
    }
    clients[0].assert_replies("ACL SETUSER alice +acl", "+OK");
    clients[1].assert_replies("ACL DELUSER alice", "1");
    clients[1..].iter_mut().for_each(Client::assert_closed);
}

#[derive(Clone, Copy, PartialEq)]
enum Pause {
    Plain,
    WithoutControllers,
    #[cfg(target_arch = "x86_64")]
    WithStoppedClocks,
}

/// Sends each of `requests` to a paused node once another has acknowledged `change`.
fn call_after_pause(setup: &str, change: &str, requests: &[&str], pause: Pause) -> Vec<Value> {
    let mut cluster = Cluster::start();
    let paused_node = cluster.find_nodes(Role::Compute)[2];
    #[cfg(target_arch = "x86_64")]
    let clock =
        (pause == Pause::WithStoppedClocks).then(|| install_clock(&mut cluster, paused_node));
    let mut administrator = Client::connect_to_first(&cluster);
    let mut execute_command = |command: &str| {
        assert_eq!(administrator.0.call(Vec::from_iter(command.split('|'))).as_error(), None);
    };
    execute_command(setup);
    execute_command("ACL|SETUSER|alice|on|nopass|allchannels|+@all");
    let connect = |request| {
        let mut client = Client::connect(&cluster.node(paused_node).address);
        client.wait_for_reply("AUTH alice x", "+OK");
        (client, request)
    };
    let mut clients = Vec::from_iter(requests.repeat(8).into_iter().map(connect));
    cluster.pause(paused_node);
    let pause_start = Instant::now();
    sleep(Duration::from_secs(3));
    execute_command(change);
    if pause == Pause::WithoutControllers {
        cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    }
    clients.iter_mut().for_each(|(client, request)| client.send(request));
    #[cfg(target_arch = "x86_64")]
    if let Some(clock) = clock {
        let offset_ms = 10 - pause_start.elapsed().as_millis() as i64;
        clock.set_offsets(offset_ms, offset_ms);
    }
    cluster.resume(paused_node);
    clients.iter_mut().filter_map(|(client, _)| client.0.receive().ok()).collect()
}

#[cfg(target_arch = "x86_64")]
fn install_clock(cluster: &mut Cluster, node: NodeIndex) -> tercet_testkit::ShiftedClock {
    let clock = tercet_testkit::ShiftedClock::create(&cluster.directory().join("clock"), 0);
    clock.apply_to_node(cluster.node_mut(node));
    cluster.restart(node);
    wait_until_owner(cluster, node);
    clock
}

fn wait_until_owner(cluster: &Cluster, node: NodeIndex) {
    wait_until("the node serves a slot", DEFAULT_TIMEOUT, || {
        tercet_testkit::Connection::open(&cluster.node(node).address).is_ok_and(|mut connection| {
            ["a", "b", "c"].iter().any(|key| connection.call(["EXISTS", key]).as_error().is_none())
        })
    });
}

fn check_replaced_function(pause: Pause) {
    let [old, new] = [1, 2].map(|version| {
        format!("FUNCTION|LOAD|REPLACE|#!lua name=shop\nredis.register_function('f', function() return {version} end)")
    });
    let replies = call_after_pause(&old, &new, &["FCALL f 0"], pause);
    assert_eq!(replies, vec![Value::Integer(2); 8]);
}

fn check_revoked_user(pause: Pause) {
    let requests = [
        "PUBLISH channel message",
        "AUTH alice x",
        "ACL SETUSER bob on",
        "ACL LIST",
        "SCRIPT FLUSH",
    ];
    let replies = call_after_pause("PING", "ACL|SETUSER|alice|off|-@all", &requests, pause);
    assert!(replies.iter().all(|reply| reply.as_error().is_some()), "{replies:?}");
}

#[test]
fn resumed_node_runs_no_replaced_function() {
    check_replaced_function(Pause::Plain);
}

#[test]
fn resumed_node_without_controllers_runs_no_replaced_function() {
    check_replaced_function(Pause::WithoutControllers);
}

#[test]
fn resumed_node_serves_no_revoked_user() {
    check_revoked_user(Pause::Plain);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn resumed_node_with_stopped_clocks_serves_no_revoked_user() {
    check_revoked_user(Pause::WithStoppedClocks);
}

#[test]
fn resumed_node_delivers_later_messages_only_to_remaining_users() {
    let cluster = Cluster::start();
    let paused_node = cluster.find_nodes(Role::Compute)[2];
    let mut administrator = Client::connect_to_first(&cluster);
    let [mut deleted, mut remaining] = ["alice", "bob"].map(|name| {
        administrator
            .assert_replies(&format!("ACL SETUSER {name} on nopass allchannels +@all"), "+OK");
        let mut client = Client::connect(&cluster.node(paused_node).address);
        client.assert_replies(
            &format!("AUTH {name} x\nSUBSCRIBE channel"),
            "+OK | ['subscribe', 'channel', 1]",
        );
        client
    });
    // This opens the connection between the nodes.
    administrator.call("PUBLISH channel first");
    deleted.assert_received("['message', 'channel', 'first']");
    cluster.pause(paused_node);
    administrator.assert_replies("ACL DELUSER alice\nPUBLISH channel second", "1 | 0");
    sleep(Duration::from_millis(100));
    cluster.resume(paused_node);
    remaining.assert_received("['message', 'channel', 'first'] | ['message', 'channel', 'second']");
    deleted.assert_closed();
}

#[test]
#[cfg(target_arch = "x86_64")]
fn transaction_on_a_lost_slot_accepts_no_revoked_password() {
    let fault = parse_fault("partition", "controller,storage");
    let mut testbed = start_testbed(std::slice::from_ref(&fault));
    let targets = fault.resolve_targets(&testbed).unwrap();
    let owner = targets.nodes[0];
    let clock = install_clock(&mut testbed.cluster, owner);
    let [mut client, mut administrator, _] =
        Client::connect_to_all(&testbed.cluster).try_into().ok().unwrap();
    client.assert_replies(
        "ACL SETUSER alice on >old allkeys +@all\nMULTI\nGET b\nAUTH alice old",
        "+OK | +OK | +QUEUED | +QUEUED",
    );
    testbed.cluster.pause(owner);
    let pause_start = Instant::now();
    testbed.inject_fault(fault.kind, &targets).unwrap();
    administrator.wait_for_reply("ACL SETUSER alice resetpass >new", "+OK");
    client.send("EXEC\nACL WHOAMI");
    let offset_ms = 10 - pause_start.elapsed().as_millis() as i64;
    clock.set_offsets(offset_ms, offset_ms);
    testbed.cluster.resume(owner);
    assert_ne!(client.0.receive().and_then(|_| client.0.receive()).ok(), Some("alice".into()));
}

#[test]
fn login_that_a_deposed_node_could_not_confirm_is_restricted_and_then_closed() {
    let fault = parse_fault("partition", "controller");
    let mut testbed = start_testbed(std::slice::from_ref(&fault));
    let targets = fault.resolve_targets(&testbed).unwrap();
    let deposed_node = targets.nodes[0];
    let mut other_nodes = testbed.cluster.find_nodes(Role::Compute);
    other_nodes.retain(|&index| index != deposed_node);
    let [mut administrator, mut client] = [other_nodes[0], deposed_node]
        .map(|index| Client::connect(&testbed.cluster.node(index).address));
    client.assert_replies("ACL SETUSER alice on >old allkeys allchannels +@all", "+OK");
    testbed.inject_fault(fault.kind, &targets).unwrap();
    let cluster = &testbed.cluster;
    cluster.pause(deposed_node);
    administrator.wait_for_reply("ACL SETUSER alice resetpass >new", "+OK");
    other_nodes.iter().for_each(|&index| cluster.pause(index));
    cluster.resume(deposed_node);
    let is_accepted = client.call("AUTH alice old").as_error().is_none();
    let info = client.call_for_text("INFO everything");
    assert!(info.contains("loading:0") && !info.contains("connected_clients"), "{info}");
    for command in
        ["MEMORY STATS", "LATENCY HISTOGRAM", "PUBSUB NUMPAT", "SLOWLOG LEN", "STANDBY ROLE"]
    {
        client.assert_replies(&format!("{command}\nPING"), "-ERR This node cannot... | +PONG");
    }
    client.assert_replies(
        "PUBLISH channel message\nMULTI\nPUBLISH channel message\nEXEC\nPING",
        "-ERR This node cannot... | +OK | +QUEUED | -ERR This node cannot... | +PONG",
    );
    // Only a retry that cannot reorder writes or messages is invited.
    let mut client = client.set_library("redis-py", "8.2.0");
    client.assert_replies(
        "PUBLISH channel message\nEVAL return 0\nSET a 1",
        "-CLUSTERDOWN... | -CLUSTERDOWN... | -TRYAGAIN An earlier command...",
    );
    other_nodes.iter().for_each(|&index| cluster.resume(index));
    client.assert_closed();
    tercet_testkit::expect_known_failure(
        (!is_accepted).then_some(()).ok_or("AUTH accepted the old password".into()),
    );
}

/// Logs in with a revoked password at a node that is cut off from the controllers, while the other
/// compute nodes are paused. Returns that client, and one of another node.
fn log_in_at_deposed_node(testbed: &mut TercetCluster, fault: &Fault) -> (Client, Client) {
    let targets = fault.resolve_targets(testbed).unwrap();
    let deposed_node = targets.nodes[0];
    let mut other_nodes = testbed.cluster.find_nodes(Role::Compute);
    other_nodes.retain(|&index| index != deposed_node);
    let [mut administrator, mut client] = [other_nodes[0], deposed_node]
        .map(|index| Client::connect(&testbed.cluster.node(index).address));
    client.assert_replies("ACL SETUSER alice on >old allkeys allchannels +@all", "+OK");
    testbed.inject_fault(fault.kind, &targets).unwrap();
    let cluster = &testbed.cluster;
    cluster.pause(deposed_node);
    administrator.wait_for_reply("ACL SETUSER alice resetpass >new", "+OK");
    other_nodes.iter().for_each(|&index| cluster.pause(index));
    cluster.resume(deposed_node);
    client.assert_replies("AUTH alice old", "+OK");
    (client, administrator)
}

fn resume_compute_nodes(cluster: &Cluster) {
    cluster.find_nodes(Role::Compute).into_iter().for_each(|index| cluster.resume(index));
}

#[test]
fn revoked_login_changes_no_user_when_the_controllers_return() {
    let fault = parse_fault("partition", "controller");
    let mut testbed = start_testbed(std::slice::from_ref(&fault));
    let targets = fault.resolve_targets(&testbed).unwrap();
    let (mut client, mut administrator) = log_in_at_deposed_node(&mut testbed, &fault);
    client.send("ACL SETUSER second on nopass allkeys +@all");
    sleep(Duration::from_millis(200));
    testbed.end_fault(fault.kind, &targets).unwrap();
    while client.0.receive().is_ok() {}
    resume_compute_nodes(&testbed.cluster);
    administrator.wait_for_reply("ACL SETUSER alice on", "+OK");
    administrator.assert_replies("ACL USERS", "['alice', 'default']");
}

#[test]
fn second_login_keeps_no_subscription_of_a_revoked_one() {
    let fault = parse_fault("partition", "controller");
    let mut testbed = start_testbed(std::slice::from_ref(&fault));
    let (mut client, _) = log_in_at_deposed_node(&mut testbed, &fault);
    client.call("HELLO 3");
    client.assert_replies("PSUBSCRIBE *", ">['psubscribe'...");
    client.assert_replies("AUTH default any", "+OK");
    resume_compute_nodes(&testbed.cluster);
    client.assert_closed();
}

#[test]
fn valid_login_of_an_outage_survives_a_later_change_of_its_password() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let [mut administrator, mut client] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    administrator.assert_replies("ACL SETUSER alice on >old allkeys +@all", "+OK");
    let nodes = [Role::Storage, Role::Controller].map(|role| cluster.find_nodes(role)).concat();
    nodes.iter().for_each(|&node| cluster.pause(node));
    administrator.wait_for_reply("ACL USERS", "cannot confirm");
    client.assert_replies("AUTH alice old", "+OK");
    nodes.iter().for_each(|&node| cluster.resume(node));
    administrator.wait_for_reply("SET a 1", "+OK");
    // The node checks such logins in the background.
    sleep(Duration::from_secs(2));
    administrator.wait_for_reply("ACL SETUSER alice resetpass >new", "+OK");
    client.assert_replies("GET a", "'1'");
}

/// Restarts `node` behind a proxy for its bus port.
fn insert_bus_proxy(cluster: &mut Cluster, node: NodeIndex) -> Proxy {
    let address = cluster.node(node).get_flag("--bus-listen").unwrap().to_owned();
    let private_address = address.replace("127.0.0.1", "127.0.0.3");
    cluster.node_mut(node).set_flag("--bus-listen", &private_address);
    cluster.restart(node);
    let proxy = Proxy::start(&address, f64::INFINITY);
    proxy.set_target(&private_address);
    proxy
}

#[test]
fn revoked_login_is_not_forwarded() {
    let fault = parse_fault("partition", "controller");
    let mut testbed = start_testbed(std::slice::from_ref(&fault));
    let targets = fault.resolve_targets(&testbed).unwrap();
    let (cluster, deposed_node) = (&mut testbed.cluster, targets.nodes[0]);
    let owner = cluster.find_owner("a");
    let mut nodes = cluster.find_nodes(Role::Compute).into_iter();
    let third_node = nodes.find(|node| ![deposed_node, owner].contains(node)).unwrap();
    let proxy = insert_bus_proxy(cluster, owner);
    let address = cluster.node(owner).address.clone();
    wait_until("the owner listens", DEFAULT_TIMEOUT, || TcpStream::connect(&address).is_ok());
    let mut administrator = Client::connect(&address);
    administrator.wait_for_reply("SET a 0", "+OK");
    administrator.wait_for_reply("ACL SETUSER alice on >old allkeys +@all", "+OK");
    // This library's requests are forwarded, and the first one opens a tunnel.
    let mut client =
        Client::connect(&cluster.node(deposed_node).address).set_library("Lettuce", "6.5.0");
    client.wait_for_reply("SET a 0", "+OK");
    testbed.inject_fault(fault.kind, &targets).unwrap();

    let cluster = &testbed.cluster;
    cluster.pause(deposed_node);
    cluster.kill(third_node);
    administrator.wait_for_reply("ACL SETUSER alice resetpass >new", "+OK");
    // A query for the users needs a new connection.
    let _open_streams = proxy.set_target("127.0.0.3:1");
    cluster.resume(deposed_node);
    client.assert_replies("AUTH alice old", "+OK");
    // A redirect suspends forwarding for a second.
    for _ in 0..25 {
        client.assert_replies("SET a 1", "-MOVED...");
        sleep(Duration::from_millis(100));
    }
    administrator.assert_replies("GET a", "'0'");
}

#[test]
fn client_without_keys_is_told_to_leave_a_partitioned_zone() {
    let cluster = Cluster::start();
    let address = cluster.node(cluster.find_owner("k")).address.clone();
    let mut client = connect_to_isolated_owner(&cluster, Cluster::pause);
    for (library, code) in [("", "CLUSTERDOWN"), ("redis-rs", "MOVED"), ("GlidePy", "MOVED")] {
        assert!(client.0.call(["CLIENT", "SETINFO", "LIB-NAME", library]).is_ok());
        for (command, code) in [("PUBLISH k message", code), ("EVAL return 0", "CLUSTERDOWN")] {
            client.wait_for_reply(command, code);
            // The retry of the first command would follow the second.
            client.send(&format!("{command}\n{command}"));
            client.assert_received("-ERR This node cannot...");
            assert!(client.receive().as_error().is_some());
        }
    }
    let mut client = Client::connect(&address).set_library("redis-rs", "1");
    // Another node must not answer these.
    for command in ["SCAN 0", "CLIENT KILL ID 1"] {
        client.assert_replies(command, "-ERR This node cannot...");
    }
    let reply = client.call("PUBLISH k first\nPUBLISH k second");
    let error = reply.as_error().filter(|error| error.starts_with("ERR This node cannot"));
    tercet_testkit::expect_known_failure(error.map_or(Ok(()), |error| Err(error.into())));
}

#[test]
fn node_without_slots_serves_commands_without_keys_while_the_controllers_are_down() {
    let cluster = Cluster::start();
    let address = &cluster.get_addresses(Role::Compute)[2];
    cluster.run_command(&["drain", address]);
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    sleep(Duration::from_secs(2));
    Client::connect(address).assert_replies("PUBLISH channel message", "0");
}

#[test]
fn unconfirmed_message_waits_and_gets_no_retryable_error() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster).set_library("ioredis", "6.0.0");
    client.assert_replies("PUBLISH channel first", "0");
    let peers = [Role::Storage, Role::Controller].map(|role| cluster.find_nodes(role)).concat();
    peers.iter().for_each(|&index| cluster.pause(index));
    sleep(Duration::from_millis(50));
    client.send("PUBLISH channel second");
    sleep(Duration::from_millis(1150));
    peers.iter().for_each(|&index| cluster.resume(index));
    // On a slow machine, the node may have given up or closed the connection.
    let reply = client.0.receive().ok();
    assert!(
        reply.as_ref().and_then(Value::as_error).is_none_or(|error| error.starts_with("ERR")),
        "{reply:?}"
    );
}

fn start_with_distant_zones() -> TercetCluster {
    let config = TercetConfig {
        builder: Cluster::builder().compute_nodes(1),
        schedule: &[],
        zone_round_trip: Duration::from_millis(10),
        is_proxy_busy_polling: false,
        loop_disk_bytes: 0,
        seed: 0,
    };
    TercetCluster::start(&config).unwrap()
}

#[test]
fn pipeline_executes_although_its_client_closes_during_a_confirmation() {
    let testbed = start_with_distant_zones();
    let mut observer = Client::connect_to_first(&testbed.cluster);
    for _ in 0..100 {
        let mut stream =
            TcpStream::connect(&testbed.cluster.get_addresses(Role::Compute)[0]).unwrap();
        stream.write_all(b"SELECT 0\nPUBLISH channel message\nINCR count\n").unwrap();
        // The unread reply turns the close into a reset.
        stream.peek(&mut [0]).unwrap();
    }
    // A wait of 150 ms, as on a loaded machine, discards a closed connection's requests.
    wait_until("most pipelines have executed", DEFAULT_TIMEOUT, || {
        observer.call("GET count").as_integer() > Some(80)
    });
}

#[test]
fn streamed_messages_share_their_confirmations() {
    const MESSAGE_COUNT: usize = 5000;
    let testbed = start_with_distant_zones();
    let mut client = Client::connect_to_first(&testbed.cluster);
    let mut send_times_ms = Vec::new();
    for _ in 0..MESSAGE_COUNT {
        send_times_ms.push(tercet_net::clock::read_wall_clock_ms() as i64);
        client.send("PUBLISH channel message\nTIME");
        sleep(Duration::from_millis(1));
    }
    // The backlog ends with the input, so only the node's clock shows it.
    for send_time_ms in send_times_ms {
        client.assert_received("0");
        let time_s = client.receive().as_array().unwrap()[0].as_integer().unwrap();
        let delay_ms = time_s * 1000 - send_time_ms;
        assert!(delay_ms < 3000, "a message waited for {delay_ms} ms");
    }
}

#[test]
fn change_is_confirmed_by_a_running_node_that_its_peers_cannot_reach() {
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    let node = cluster.find_nodes(Role::Compute)[1];
    // Peers connect to this port at the node's advertised host, 127.0.0.1.
    let port = cluster.allocate_port();
    cluster.node_mut(node).set_flag("--bus-listen", format!("127.0.0.2:{port}"));
    cluster.restart(node);
    wait_until_owner(&cluster, node);
    let [mut administrator, mut client] = Client::connect_to_all(&cluster).try_into().ok().unwrap();
    administrator.assert_replies("ACL SETUSER alice on nopass +ping", "+OK");
    client.assert_replies("AUTH alice x\nPING", "+OK | +PONG");
    administrator.assert_replies("ACL SETUSER alice -ping", "+OK");
    client.assert_replies("PING", "-NOPERM...");
}

#[test]
fn user_that_is_deleted_during_its_request_cannot_recreate_itself() {
    let cluster = start_single_node();
    let [mut administrator, mut client] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    let create_user = "ACL SETUSER alice on nopass +@all";
    client.assert_replies(&format!("{create_user}\nAUTH alice x"), "+OK | +OK");
    client.send(&format!("MULTI\nTIME\nDEBUG SLEEP 1\n{create_user}\nEXEC"));
    administrator.wait_for_reply("INFO commandstats", "cmdstat_time");
    administrator.assert_replies("ACL DELUSER alice", "1");
    while client.0.receive().is_ok() {}
    administrator.assert_replies("ACL USERS", "['default']");
}

/// The leader replicates a change and is paused before it can answer. On a slow machine the change
/// may fail instead, which the test accepts.
#[test]
fn change_whose_answer_was_lost_does_not_undo_a_later_one() {
    let cluster = Cluster::builder().compute_nodes(2).start();
    let status: serde_json::Value =
        serde_json::from_str(&cluster.run_command(&["status", "--json"])).unwrap();
    let (leader, followers): (Vec<_>, Vec<_>) = (cluster.find_nodes(Role::Controller).into_iter())
        .partition(|&index| status["leader_address"] == *cluster.node(index).address);
    let node = cluster.find_nodes(Role::Compute)[0];
    let [mut first, mut second, mut observer] =
        [0, 1, 1].map(|index| Client::connect(&cluster.get_addresses(Role::Compute)[index]));
    // The loop runs after the node has read the metadata, and before it sends the change.
    let library = "#!lua name=shop\nlocal count = 0 while count < 1e7 do count = count + 1 end \
        redis.register_function('f', function() end)";
    first.0.send(["FUNCTION", "LOAD", "REPLACE", library]).unwrap();
    sleep(Duration::from_millis(25));
    followers.iter().for_each(|&index| cluster.pause(index));
    sleep(Duration::from_millis(250));
    [node, leader[0]].into_iter().for_each(|index| cluster.pause(index));
    followers.iter().for_each(|&index| cluster.resume(index));
    observer.wait_for_reply("CONFIG SET slowlog-max-len 7", "+OK");
    let mut has_library = || observer.call("FUNCTION LIST") != Value::Array(Vec::new());
    let was_applied = has_library();
    second.send("FUNCTION DELETE shop");
    wait_until("the library is deleted", DEFAULT_TIMEOUT, || !has_library());
    cluster.resume(node);
    println!("was_applied: {was_applied}, reply: {:?}", first.receive());
    if was_applied {
        observer.assert_replies("CONFIG SET slowlog-max-len 8\nFUNCTION LIST", "+OK | []");
    }
}

#[test]
fn maxmemory_is_stored_although_it_equals_the_limit_of_the_replying_node() {
    let mut cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    let reply = client.call("CONFIG GET maxmemory");
    let limit = reply.as_array().unwrap()[1].as_str().unwrap();
    client.assert_replies(&format!("CONFIG SET maxmemory {limit}"), "+OK");
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(index).set_flag("--max-memory", 2 * limit.parse::<u64>().unwrap());
    cluster.restart(index);
    assert_eq!(cluster.connect().call_until_success(["CONFIG", "GET", "maxmemory"]), reply);
}
