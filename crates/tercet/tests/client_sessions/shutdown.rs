//! What clients see of a node that gets SIGTERM.

use std::io::ErrorKind::UnexpectedEof;
use std::time::{Duration, Instant};

use tercet_testkit::Cluster;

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
