//! The libraries' settings for reading from replicas, on a cluster with `--read-replicas`.

use tercet_testkit::{Cluster, Connection, Role, expect_known_failure};

use crate::{build_script_command, run_program};

const KEY_COUNT: u64 = 60;

/// The GET commands that each compute node has executed, and those of them for other nodes' slots.
fn count_reads(cluster: &Cluster) -> Vec<[u64; 2]> {
    let count_node_reads = |address: String| {
        let reply = Connection::open(&address).unwrap().call(["INFO", "stats", "commandstats"]);
        ["cmdstat_get:calls=", "\nreplica_reads:"].map(|prefix| {
            let value = reply.as_str().unwrap().split_once(prefix).map_or("0", |parts| parts.1);
            value.split([',', '\r']).next().unwrap().parse().unwrap()
        })
    };
    cluster.get_addresses(Role::Compute).into_iter().map(count_node_reads).collect()
}

/// The script checks that each read has the last write. Returns the increase of [`count_reads`].
fn run_reads(cluster: &Cluster, script: &str, setting: &str, zone: Option<&str>) -> Vec<[u64; 2]> {
    let (old_counts, mut command) = (count_reads(cluster), build_script_command(script));
    command.args([setting, &cluster.port().to_string(), &KEY_COUNT.to_string()]).args(zone);
    run_program(&mut command);
    let counts = count_reads(cluster).into_iter().zip(old_counts);
    counts.map(|(new, old)| [new[0] - old[0], new[1] - old[1]]).collect()
}

#[test]
fn glide_with_zone_affinity_reads_only_in_its_zone() {
    let cluster = Cluster::builder().read_replicas().start();
    cluster.wait_for_read_replicas();
    for (setting, zone) in [("AZ_AFFINITY", "a"), ("AZ_AFFINITY_REPLICAS_AND_PRIMARY", "c")] {
        let counts = run_reads(&cluster, "python/replica_reads.py", setting, Some(zone));
        for (index, [read_count, _]) in cluster.find_nodes(Role::Compute).into_iter().zip(counts) {
            let expected = if cluster.node(index).zone == zone { 4 * KEY_COUNT } else { 0 };
            assert_eq!(read_count, expected, "{setting} in zone {zone}, node {index}");
        }
    }
}

#[test]
fn libraries_without_zones_read_from_every_replica() {
    let cluster = Cluster::builder().read_replicas().start();
    cluster.wait_for_read_replicas();
    for (script, setting) in [
        ("python/replica_reads.py", "PREFER_REPLICA"),
        ("python/replica_reads.py", "RANDOM_REPLICA"),
        ("nodejs/replica_reads.js", "ioredis"),
        ("nodejs/replica_reads.js", "ioredis5"),
        ("nodejs/replica_reads.js", "node-redis"),
    ] {
        let counts = run_reads(&cluster, script, setting, None);
        assert!(counts.iter().all(|[_, count]| *count > 0), "{setting}: {counts:?}");
    }
}

#[test]
fn read_that_redis_py_sends_to_a_replica_sees_the_write_of_its_pipeline() {
    let cluster = Cluster::builder().read_replicas().start();
    cluster.wait_for_read_replicas();
    let mut command = build_script_command("python/split_replica_pipeline.py");
    let output = run_program(command.arg(cluster.port().to_string()));
    let stale_count: u32 = output.trim().parse().unwrap();
    let symptom = format!("{stale_count} reads have returned the old value");
    expect_known_failure(if stale_count == 0 { Ok(()) } else { Err(symptom) });
}
