use tercet_testkit::{Cluster, ClusterClient};

use crate::data_set::{assert_fails_with, call_all};
use crate::support::{Migration, start_source};

fn read_max_idle_ms(client: &mut ClusterClient) -> i64 {
    let replies = call_all(client, &["XPENDING jobs group - + 9", "XINFO CONSUMERS jobs group"]);
    let [entries, consumers] = [0, 1].map(|index| replies[index].as_array().unwrap());
    assert_eq!((entries.len(), consumers.len()), (2, 2));
    let entry_times = entries.iter().map(|entry| &entry.as_array().unwrap()[2]);
    let consumer_times = consumers.iter().map(|consumer| consumer.get_field("idle").unwrap());
    entry_times.chain(consumer_times).map(|time| time.as_integer().unwrap()).max().unwrap()
}

#[test]
fn deliveries_during_an_import_keep_their_times_and_verify_compares_them() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, (server, mut source)) = (cluster.connect(), start_source("redis-server", &[]));
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    let start = std::time::Instant::now();
    call_all(
        &mut source,
        &[
            "XADD jobs 1-1 field value",
            "XADD jobs 2-1 field value",
            "XGROUP CREATE jobs group 0",
            "XGROUP CREATECONSUMER jobs group standby",
            "XREADGROUP GROUP group worker STREAMS jobs >",
        ],
    );
    importer.cut_over();
    let idle_ms = read_max_idle_ms(&mut client);
    assert!(idle_ms <= start.elapsed().as_millis() as i64 + 1, "idle for {idle_ms} ms");

    // Redis does not replicate this read.
    call_all(&mut source, &["XREADGROUP GROUP group worker COUNT 1 STREAMS jobs 0"]);
    let verify = ["import", "--verify", "--source", &server.address()];
    cluster.run_command(&verify);
    cluster.run_command(&["export", "--verify", "--target", &server.address()]);
    call_all(&mut client, &["XCLAIM jobs group worker 0 2-1 IDLE 600000 JUSTID"]);
    assert_fails_with(cluster.build_command(&verify), "the target differs from the source");
}

#[test]
fn claim_of_a_deleted_entry_keeps_it_pending_as_redis_6_does() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let replies = call_all(
        &mut cluster.connect(),
        &[
            "XADD jobs 1-1 field value",
            "XGROUP CREATE jobs group 0",
            "XREADGROUP GROUP group first STREAMS jobs >",
            "XDEL jobs 1-1",
            "XCLAIM jobs group second 0 1-1 2-1 FORCE JUSTID KEEPDELETED",
            "XPENDING jobs group - + 9 second",
            "XCLAIM jobs group second 0 1-1 FORCE JUSTID",
            "XPENDING jobs group - + 9",
        ],
    );
    let lengths: Vec<_> =
        replies[4..].iter().map(|reply| reply.as_array().unwrap().len()).collect();
    assert_eq!(lengths, [1, 1, 0, 0]);
}
