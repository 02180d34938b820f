//! What clients see of a write that has executed and cannot commit.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Proxy, Role, wait_until};

use crate::support::{Client, configure_single_node, start_single_node};

/// Pauses two storage nodes, and sends `INCR k` on a new connection. Repeats that until the write
/// executes before the lease ends. The committed value of `k` is 0.
pub fn start_uncommitted_increment(cluster: &Cluster) -> Client {
    loop {
        let [mut writer, mut observer] = [(); 2].map(|()| Client::connect_to_first(cluster));
        writer.wait_for_reply("SET k 0", "+OK");
        observer.call("CONFIG RESETSTAT");
        cluster.find_nodes(Role::Storage)[..2]
            .iter()
            .for_each(|&index| pause_all_threads(cluster, index));
        writer.send("INCR k");
        observer.wait_for_reply("INFO commandstats", "cmdstat_incr");
        if observer.call_for_text("INFO commandstats").contains("cmdstat_incr:calls=1") {
            return writer;
        }
        resume_storage(cluster);
    }
}

/// SIGSTOP takes effect asynchronously, which on a loaded machine leaves time for a commit.
pub fn pause_all_threads(cluster: &Cluster, index: NodeIndex) {
    cluster.pause(index);
    wait_until("every thread is stopped", DEFAULT_TIMEOUT, || {
        let threads = std::fs::read_dir(format!("/proc/{}/task", cluster.node(index).pid)).unwrap();
        threads.flatten().all(|thread| {
            std::fs::read_to_string(thread.path().join("stat"))
                .is_ok_and(|stat| stat.contains(") T "))
        })
    });
}

pub fn resume_storage(cluster: &Cluster) {
    cluster.find_nodes(Role::Storage).into_iter().for_each(|index| cluster.resume(index));
}

#[test]
fn other_connections_read_the_committed_value_without_waiting() {
    for builder in
        [configure_single_node(), configure_single_node().env("TERCET_READ_MODE", "lease")]
    {
        let mut cluster = builder.start();
        let nodes = cluster.find_nodes(Role::Storage).into_iter();
        let proxies = Vec::from_iter(
            nodes.map(|node| Proxy::insert_before_node(&mut cluster, node, f64::INFINITY)),
        );
        cluster.connect().call_until_success(["SET", "k", "committed"]);
        let [mut writer, mut reader] = [(); 2].map(|()| Client::connect_to_first(&cluster));
        reader.call("CONFIG RESETSTAT");
        // Only the append connections stall, so the replicas still confirm reads.
        proxies.iter().for_each(|proxy| proxy.set_held_text(Some("uncommitted")));
        writer.send("GETSET k uncommitted");
        reader.wait_for_reply("INFO commandstats", "cmdstat_getset");
        reader.assert_replies("GET k", "'committed'");
        proxies.iter().for_each(|proxy| proxy.set_held_text(None));
        writer.assert_received("'committed'");
        reader.assert_replies("GET k", "'uncommitted'");
    }
}

#[test]
fn unconfirmed_write_is_never_reported_as_retryable_or_absent() {
    let cluster = start_single_node();
    let mut subscriber = Client::connect_to_first(&cluster);
    subscriber.assert_replies("CONFIG SET notify-keyspace-events E$", "+OK");
    subscriber.call("SUBSCRIBE __keyevent@0__:incrby");
    let mut writer = start_uncommitted_increment(&cluster);
    for command in
        ["SETNX k 5", "LPUSH k x", "DBSIZE", "EVAL_RO 'return redis.call(\"GET\", KEYS[1])' 1 k"]
    {
        let reply = Client::connect_to_first(&cluster).call(command);
        let code = reply.as_error().and_then(|error| error.split(' ').next());
        assert!(matches!(code, Some("CLUSTERDOWN" | "TRYAGAIN")), "{command} returned {reply:?}");
    }
    writer.assert_received("-UNKNOWNOUTCOME...");
    // A node without leases closes its connections, and has sent no event.
    subscriber.assert_closed();

    resume_storage(&cluster);
    let mut client = cluster.connect();
    let value = client.call_until_success(["GET", "k"]).as_integer();
    assert_eq!(client.call_until_success(["INCRBY", "k", "0"]).as_integer(), value);
}

#[test]
fn acknowledged_write_is_visible_on_every_connection() {
    for read_mode in ["lease", "quorum"] {
        let cluster = configure_single_node().env("TERCET_READ_MODE", read_mode).start();
        let [mut writer, mut reader, mut subscriber] =
            [(); 3].map(|()| Client::connect_to_first(&cluster));
        subscriber.call("SUBSCRIBE changes");
        for value in (1..400).step_by(2) {
            writer.assert_replies("INCR k", &value.to_string());
            reader.assert_replies("GET k", &format!("'{value}'"));
            writer.send("INCR k\nPUBLISH changes k");
            subscriber.assert_received("['message', 'changes', 'k']");
            reader.assert_replies("GET k", &format!("'{}'", value + 1));
            writer.assert_received(&format!("{} | 1", value + 1));
        }
        writer.assert_replies("INCR k\nWAIT 1 0\nWAIT 5 0\nWAITAOF 1 1 0", "401 | 1 | 2 | [1, 1]");
    }
}
