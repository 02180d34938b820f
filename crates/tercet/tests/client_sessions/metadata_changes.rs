//! Changes of the settings, users and functions that the controllers store.

use std::thread::sleep;
use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, wait_until};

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
