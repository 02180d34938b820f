//! A command that aborts every node that executes it.

use tercet_resp::hash_slot;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_for_value};

use crate::support::{wait_for_status, wait_until_healthy};

const ABORTING_KEY: &str = "{crash}:aborting";

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has TERCET_ABORTING_KEY")]
fn key_that_aborts_its_owner_leaves_the_other_slots_served() {
    let cluster = Cluster::builder().env("TERCET_ABORTING_KEY", ABORTING_KEY).start();
    wait_until_healthy(&cluster);
    let (mut client, slot) = (cluster.connect(), hash_slot(ABORTING_KEY.as_bytes()));
    let keys = Vec::from_iter((0..100).map(|index| format!("key:{index}")));
    for key in keys.iter().map(String::as_str).chain(["{crash}:other"]) {
        client.call_until_success(["SET", key, key]);
    }
    let element = "x".repeat(1000);
    client.call_until_success(Vec::from_iter(
        ["RPUSH", "{crash}:list"].into_iter().chain([element.as_str(); 900]),
    ));
    let count_running_nodes = || {
        let nodes = cluster.find_nodes(Role::Compute).into_iter();
        nodes.filter(|&node| cluster.node(node).is_running()).count()
    };
    let node_count = count_running_nodes();

    wait_for_value("a retry is refused", DEFAULT_TIMEOUT, || {
        assert!(count_running_nodes() >= node_count - 1, "a retry has crashed a second node");
        let reply = client.try_call(["GET", ABORTING_KEY]).ok()?;
        reply.as_error()?.starts_with("QUARANTINED").then_some(())
    });
    // This one executes on an offload thread, once its key is in memory.
    for _ in 0..2 {
        let reply = client.call(["SORT_RO", "{crash}:list", "ALPHA", "LIMIT", "0", "1"]);
        assert!(
            reply.as_error().is_some_and(|error| error.starts_with("QUARANTINED")),
            "{reply:?}"
        );
    }
    let status = wait_for_status(&cluster, "a controller leads", |_| true);
    let mut lines = status.problems.iter().chain(&status.activities);
    let expected = format!("crashed a compute node: {slot}.");
    assert!(lines.any(|line| line.ends_with(&expected)), "{status:?}");
    for key in &keys {
        assert_eq!(client.call_until_success(["GET", key]).as_str(), Some(&**key));
    }
    assert_eq!(count_running_nodes(), node_count - 1);

    wait_for_value("the quarantine ends", DEFAULT_TIMEOUT, || {
        let reply = client.try_call(["GET", "{crash}:other"]).ok()?;
        (reply.as_str() == Some("{crash}:other")).then_some(())
    });
}
