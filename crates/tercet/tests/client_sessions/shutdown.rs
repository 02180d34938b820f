//! What clients see of a node that gets SIGTERM.

use std::io::ErrorKind::UnexpectedEof;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

use crate::support::Client;

#[test]
fn node_redirects_a_stale_client_and_then_closes_without_a_reset() {
    let cluster = Cluster::start();
    let owner = cluster.find_owner("a");
    let mut client = Client::connect_to_owner(&cluster, "a");
    let stale_client = std::thread::spawn(move || {
        client.wait_for_reply("GET a", "MOVED");
        let first_redirect = Instant::now();
        loop {
            match client.0.try_call(["GET", "a"]) {
                Ok(reply) => assert!(format!("{reply:?}").starts_with("-MOVED"), "{reply:?}"),
                Err(error) => return (error, first_redirect.elapsed()),
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    });
    cluster.terminate(owner);
    let (error, redirect_duration) = stale_client.join().unwrap();
    assert_eq!(error.kind(), UnexpectedEof);
    // StackExchange.Redis reloads its slot map at most every 5 s.
    assert!(redirect_duration > Duration::from_secs(5), "{redirect_duration:?}");
}

#[test]
fn node_serves_until_the_controllers_return_or_storage_is_gone() {
    let cluster = Cluster::start();
    let (controllers, owners) =
        (cluster.find_nodes(Role::Controller), ["a", "b"].map(|key| cluster.find_owner(key)));
    let stop_without_controllers = |node| {
        controllers.iter().for_each(|&controller| cluster.pause(controller));
        kill_process(Pid::from_raw(cluster.node(node).pid as i32).unwrap(), Signal::TERM).unwrap();
        wait_until("the node waits", DEFAULT_TIMEOUT, || {
            assert!(cluster.node(node).is_running(), "the node exited with its slots");
            cluster.read_log(node).contains("serving until the controllers answer")
        });
    };
    let mut client = Client::connect_to_owner(&cluster, "a");
    stop_without_controllers(owners[0]);
    client.wait_for_reply("SET a 1", "+OK");
    controllers.iter().for_each(|&controller| cluster.resume(controller));
    cluster.wait_for_exit(owners[0]);
    assert!(cluster.read_log(owners[0]).contains("all slots are handed off"));

    // The shutdown of a whole cluster must not wait.
    stop_without_controllers(owners[1]);
    cluster.kill_nodes(&cluster.find_nodes(Role::Storage));
    cluster.wait_for_exit(owners[1]);
}
