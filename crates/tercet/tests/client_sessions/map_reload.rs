//! What the healthy nodes tell clients about a node that has failed.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::support::{Client, drain_owner};

/// Keys whose slots belong to different nodes of a three-node cluster.
const HEALTHY_KEY: &str = "a";
const FAILED_KEY: &str = "b";

fn connect_as(cluster: &Cluster, library: &str) -> Client {
    Client::connect_to_owner(cluster, HEALTHY_KEY).set_library(library, "1.0")
}

/// Returns the push of the takeover. Connections opened before the call are notified by then.
fn pause_owner(cluster: &Cluster) -> String {
    assert_ne!(cluster.find_owner(HEALTHY_KEY), cluster.find_owner(FAILED_KEY));
    let mut client = Client::connect_to_owner(cluster, HEALTHY_KEY);
    client
        .assert_replies("CLIENT MAINT_NOTIFICATIONS ON", "-ERR CLIENT MAINT_NOTIFICATIONS req...");
    client.call("HELLO 3");
    client.assert_replies("CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type none", "+OK");
    cluster.pause(cluster.find_owner(FAILED_KEY));
    format!("{:?}", client.receive())
}

#[test]
fn takeover_is_pushed_only_to_clients_that_ask() {
    let cluster = Cluster::start();
    let failed_address = &cluster.node(cluster.find_owner(FAILED_KEY)).address;
    let mut other_client = connect_as(&cluster, "unknown");
    other_client.call("HELLO 3");
    let push = pause_owner(&cluster);
    assert!(push.contains("SMIGRATED"), "{push}");
    assert!(push.contains(&format!("[\"{failed_address}\", \"127.0.0.1:")), "{push}");
    other_client.assert_replies("EXISTS a", "0");
}

/// It would reload its map between routing two commands of a pipeline.
#[test]
fn takeover_is_not_pushed_to_redis_py() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "redis-py");
    client.call("HELLO 3");
    client.assert_replies("CLIENT MAINT_NOTIFICATIONS ON", "+OK");
    pause_owner(&cluster);
    client.assert_replies("EXISTS a", "0");
}

/// Its pipelines would take the push for a reply, and return each value for the next key.
#[test]
fn takeover_is_not_pushed_to_go_redis() {
    let cluster = Cluster::start();
    let unnamed_client = Client::connect_to_owner(&cluster, HEALTHY_KEY);
    let mut clients = [connect_as(&cluster, "go-redis(,go1.24)"), unnamed_client];
    for client in &mut clients {
        client.call("hello 3");
        client.assert_replies("client maint_notifications on", "+OK");
    }
    pause_owner(&cluster);
    clients.iter_mut().for_each(|client| client.assert_replies("set a 1", "+OK"));
}

#[test]
fn tested_library_is_redirected_once_on_a_lone_read() {
    let cluster = Cluster::start();
    let address = &cluster.node(cluster.find_owner(HEALTHY_KEY)).address;
    let [mut client, mut pooled_client] = [(); 2].map(|()| connect_as(&cluster, "ioredis(app)"));
    pause_owner(&cluster);
    client.assert_replies("SET a 1", "+OK");
    client.assert_replies("GET a\nGET a", "'1' | '1'");
    for (command, reply) in [("MULTI", "+OK"), ("GET a", "+QUEUED"), ("EXEC", "['1']")] {
        client.assert_replies(command, reply);
    }
    client.assert_replies("GET a", &format!("-MOVED 15495 {address}"));
    client.assert_replies("STRLEN a", "1");
    pooled_client.assert_replies("STRLEN a", &format!("-MOVED 15495 {address}"));
    pooled_client.assert_replies("STRLEN a", "1");
}

#[test]
fn failed_node_stays_listed_without_slots() {
    let cluster = Cluster::start();
    let failed_node = cluster.find_owner(FAILED_KEY);
    let address = &cluster.node(failed_node).address;
    let mut client = Client::connect_to_owner(&cluster, HEALTHY_KEY);
    cluster.kill(failed_node);
    wait_until("the node is listed as failed", DEFAULT_TIMEOUT, || {
        client.call_for_text("CLUSTER NODES").lines().any(|line| {
            line.contains(&format!(" {address}@"))
                && line.contains(" master,fail - ")
                && line.ends_with(" disconnected")
        })
    });
    let shards = format!("{:?}", client.call("CLUSTER SHARDS"));
    assert_eq!(shards.matches("\"health\", \"fail\"").count(), 2, "{shards}");
    assert!(client.call_for_text("CLUSTER INFO").contains("cluster_state:ok"));
}

#[test]
fn stack_exchange_is_notified_of_a_handoff_and_a_takeover() {
    const NOTIFICATION: &str = "['message', '__Booksleeve_MasterChanged', '*']";
    let cluster = Cluster::start();
    let mut subscriber = connect_as(&cluster, "SE.Redis");
    subscriber.call("SUBSCRIBE __Booksleeve_MasterChanged");
    cluster.kill(cluster.find_owner(FAILED_KEY));
    subscriber.assert_received(NOTIFICATION);
    drain_owner(&cluster, HEALTHY_KEY);
    subscriber.assert_received(NOTIFICATION);
}

#[test]
fn unnamed_client_in_a_redirect_loop_is_sent_to_the_replica_endpoint() {
    let cluster = Cluster::start();
    let owner = cluster.node(cluster.find_owner(FAILED_KEY));
    let redirect = format!("-MOVED 3300 {}", owner.get_flag("--replica-listen").unwrap());
    let mut client = Client::connect_to_owner(&cluster, HEALTHY_KEY);
    client.assert_replies("GET b", &format!("-MOVED 3300 {}", owner.address));
    wait_until("the loop is detected", DEFAULT_TIMEOUT, || {
        (0..100).any(|_| format!("{:?}", client.call("GET b")) == redirect)
    });
    let mut named_client = connect_as(&cluster, "redis-py");
    for _ in 0..100 {
        named_client.assert_replies("GET b", &format!("-MOVED 3300 {}", owner.address));
    }
}

#[test]
fn last_read_of_an_interrupted_pipeline_is_not_redirected() {
    let cluster = Cluster::start();
    let mut client = connect_as(&cluster, "go-redis");
    client.assert_replies("SETRANGE a 200000 x", "200001");
    pause_owner(&cluster);
    // The large reply ends a batch.
    client.assert_replies("GET a\nSTRLEN a", "'... | 200001");
    let fields = " field".repeat(20_000);
    client
        .0
        .send(Vec::from_iter("HMGET {a}hash".split(' ').chain(fields.split_whitespace())))
        .unwrap();
    client.assert_received("[null...");
}

#[test]
fn watch_is_redirected_on_a_connection_that_ioredis_is_about_to_replace() {
    let cluster = Cluster::start();
    let address = &cluster.node(cluster.find_owner(HEALTHY_KEY)).address;
    let redirect = format!("-MOVED 15495 {address}");
    let [mut client, mut watching_client] = [(); 2].map(|()| connect_as(&cluster, "ioredis"));
    watching_client.assert_replies("WATCH a", "+OK");
    pause_owner(&cluster);
    watching_client.assert_replies("GET a", "null");
    client.assert_replies("GET a", &redirect);
    client.assert_replies("WATCH a\nGET a", &format!("{redirect} | {redirect}"));
    // A client that keeps the connection can go on.
    client.wait_for_reply("WATCH a", "OK");
}

#[test]
fn ioredis_is_not_redirected_to_a_failed_node() {
    let cluster = Cluster::start();
    let failed_node = cluster.find_owner(FAILED_KEY);
    let mut client = connect_as(&cluster, "ioredis");
    // The refusal lasts while a request is incomplete.
    client.0.send_raw(b"BLPOP b 1\nINCR").unwrap();
    client.assert_received("-MOVED...");
    cluster.kill(failed_node);
    wait_until("the redirect ends", DEFAULT_TIMEOUT, || {
        client.0.send_raw(b" b\nCLUSTER NODES\nINCR b\nINCR").unwrap();
        let [_, nodes, reply] = [(); 3].map(|()| format!("{:?}", client.receive()));
        let is_down = nodes.contains("master,fail");
        assert!(!is_down || !reply.ends_with(&cluster.node(failed_node).address), "{reply}");
        is_down
    });
}

/// It would repeat the read on the same connection, behind the writes that it has sent meanwhile.
#[test]
fn read_of_ioredis_5_is_not_redirected_to_the_same_node() {
    let cluster = Cluster::start();
    let [mut client, mut newer_client] = ["5.11.1", "6.2.0"].map(|version| {
        Client::connect_to_owner(&cluster, HEALTHY_KEY).set_library("ioredis", version)
    });
    pause_owner(&cluster);
    newer_client.assert_replies("EXISTS a", "-MOVED...");
    client.assert_replies("GET a", "null");
}

#[test]
fn write_in_flight_waits_for_the_retry_of_a_read_on_a_new_connection() {
    Cluster::builder().retry_until("the read is repeated in time", |cluster| {
        let address = &cluster.node(cluster.find_owner(HEALTHY_KEY)).address;
        let connect = || Client::connect(address).set_library("ioredis", "6.2.0");
        let mut client = connect();
        client.assert_replies("SET a 1", "+OK");
        pause_owner(&cluster);
        let start = std::time::Instant::now();
        client.assert_replies("GET a", "-MOVED...");
        client.send("INCR a");
        client.0.close_output().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(200));
        let mut new_client = connect();
        let value = new_client.call("GET a\nINCR a\nGET a");
        let is_in_time = start.elapsed().as_secs() < 1;
        if is_in_time {
            assert_eq!(value.as_str(), Some("1"));
            client.assert_received("2");
            new_client.assert_received("3 | '3'");
        }
        is_in_time
    });
}

#[test]
fn late_retry_of_a_read_sees_no_later_write() {
    let cluster = Cluster::start();
    let address = &cluster.node(cluster.find_owner(HEALTHY_KEY)).address;
    let connect = || Client::connect(address).set_library("ioredis", "6.2.0");
    let mut client = connect();
    client.assert_replies("SET a 1", "+OK");
    pause_owner(&cluster);
    client.assert_replies("GET a", "-MOVED...");
    // It waits for the retry, but only for 1 s.
    client.assert_replies("INCR a", "2");
    client.close();
    connect()
        .assert_replies("GET a\nGET a", "-UNKNOWNOUTCOME The command was not executed... | '2'");
}

#[test]
fn unnamed_client_is_not_sent_to_a_replica_endpoint_in_a_short_loop() {
    let cluster = Cluster::start();
    let redirect = format!("-MOVED 3300 {}", cluster.node(cluster.find_owner(FAILED_KEY)).address);
    let mut client = Client::connect_to_owner(&cluster, HEALTHY_KEY);
    let start = std::time::Instant::now();
    let replies = std::iter::repeat_with(|| format!("{:?}", client.call("GET b")));
    for reply in replies.take_while(|_| start.elapsed().as_millis() < 400) {
        assert_eq!(reply, redirect);
    }
}

#[test]
fn replacement_of_the_only_compute_node_redirects_no_read() {
    let mut cluster = crate::support::start_single_node();
    let old_node = cluster.find_owner("a");
    cluster.run_command(&["freeze-moves"]);
    let new_node = cluster.add_node(tercet_testkit::Role::Compute, "b");
    let address = &cluster.node(new_node).address;
    wait_until("the new node serves clients", DEFAULT_TIMEOUT, || {
        tercet_testkit::Connection::open(address)
            .and_then(|mut connection| connection.try_call(["PING"]))
            .is_ok()
    });
    let mut client = Client::connect(address).set_library("ioredis", "6.2.0");
    let mut observer = Client::connect(address);
    observer.call("HELLO 3");
    observer.assert_replies("CLIENT MAINT_NOTIFICATIONS ON", "+OK");
    cluster.kill(old_node);
    observer.assert_received(">['SMIGRATED'...");
    let reply = client.call("GET a");
    assert!(reply.as_error().is_none_or(|error| !error.ends_with(address)), "{reply:?}");
}

#[test]
fn write_does_not_wait_for_a_retry_that_may_use_the_replica_port() {
    let has_prompt_attempt = (0..3).any(|_| {
        let cluster = Cluster::start();
        let replica_address = cluster.node(cluster.find_owner("a")).get_flag("--replica-listen");
        let mut reader = Client::connect(replica_address.unwrap()).set_library("ioredis", "6.2.0");
        let mut client = Client::connect_to_owner(&cluster, "a").set_library("ioredis", "6.2.0");
        reader.assert_replies("GET a", "null");
        pause_owner(&cluster);
        let start = std::time::Instant::now();
        client.assert_replies("GET a", "-MOVED...");
        client.call("INCR a");
        start.elapsed().as_secs() < 1
    });
    assert!(has_prompt_attempt);
}
