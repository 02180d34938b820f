//! A reply that clients retry is never followed by an executed command of its pipeline and slot.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, wait_until};

use crate::support::{Client, start_single_node};
use crate::uncommitted_writes::{pause_all_threads, resume_storage};

fn get_error_code(reply: &Value) -> &str {
    reply.as_error().and_then(|error| error.split(' ').next()).unwrap_or("none")
}

/// Sends each pipeline on a connection of its own while two storage nodes are paused, and returns
/// the error code of each reply. Each pipeline starts with a write that cannot commit.
fn run_without_quorum(cluster: &Cluster, pipelines: &[&str]) -> Vec<Vec<String>> {
    cluster.connect().call_until_success(["MSET", "{t}lock", "old", "{t}count", "0"]);
    cluster.connect().call_until_success(["SET", "{u}count", "0"]);
    let mut clients = Vec::from_iter(pipelines.iter().map(|_| Client::connect_to_first(cluster)));
    for &index in &cluster.find_nodes(Role::Storage)[..2] {
        pause_all_threads(cluster, index);
    }
    for (client, pipeline) in clients.iter_mut().zip(pipelines) {
        client.send(&format!("INCR {{t}}count\n{pipeline}"));
    }
    let receive_codes = |(client, pipeline): (&mut Client, &&str)| {
        (0..=pipeline.lines().count()).map(|_| get_error_code(&client.receive()).into()).collect()
    };
    let codes = clients.iter_mut().zip(pipelines).map(receive_codes).collect();
    resume_storage(cluster);
    codes
}

#[test]
fn reply_that_waited_for_a_commit_is_retryable_only_if_no_later_command_executed() {
    let (unknown, down) = ("UNKNOWNOUTCOME", "CLUSTERDOWN");
    let script = "EVAL 'return redis.call(\"INCR\", \"{t}count\")' 0";
    let cases: [(&str, &[&str]); 7] = [
        ("SET {t}lock new NX\nINCR {t}count", &[unknown, unknown]),
        (
            "GET {t}count\nGET {t}lock\nINCR {t}count\nGET {t}lock",
            &[unknown, unknown, unknown, down],
        ),
        ("GET {t}count\nMULTI\nINCR {t}count\nEXEC", &[unknown, "none", "none", unknown]),
        (&format!("GET {{t}}count\n{script}"), &[unknown, unknown]),
        ("INCR {t}count\nGET {t}count\nGETRANGE {t}large 0 -1", &[unknown, down, down]),
        ("GET {t}count\nMSET {t}a 1 {u}a 1", &[unknown, unknown]),
        ("SET {t}lock new NX\nINCR {u}count\nGET {t}count", &[down, unknown, down]),
    ];
    let cluster = start_single_node();
    // A read of this value becomes an operation on another thread.
    cluster.connect().call_until_success(["SETRANGE", "{t}large", "2000000", "x"]);
    let mut codes = Vec::new();
    wait_until("the pipelines execute before the lease ends", DEFAULT_TIMEOUT, || {
        codes = run_without_quorum(&cluster, &cases.map(|case| case.0));
        // The last write of each pipeline shows that.
        codes.iter().all(|codes| codes[1..].iter().any(|code| code == unknown))
    });
    for ((pipeline, expected), codes) in cases.iter().zip(codes) {
        assert_eq!(codes[1..], **expected, "{pipeline}");
    }
}

#[test]
fn refused_command_on_all_slots_refuses_the_rest_of_its_pipeline() {
    let cluster = start_single_node();
    let [mut script_client, mut client] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client.assert_replies("CONFIG SET busy-reply-scope node busy-reply-threshold 1", "+OK");
    script_client.send("EVAL 'while true do end' 0");
    client.wait_for_reply("PING", "BUSY");
    // The script ends while these execute.
    let padding = "UNWATCH\n".repeat(5000);
    client.send(&format!("FLUSHALL\nSCRIPT KILL\n{padding}SET k 1"));
    client.assert_received("-BUSY... | +OK");
    (0..5000).for_each(|_| drop(client.receive()));
    client.assert_received("-TRYAGAIN...");
    script_client.assert_received("-ERR...");
    client.assert_replies("SET k 1", "+OK");
}
