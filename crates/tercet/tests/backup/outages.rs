//! Backups while parts of the cluster are down.

use std::sync::atomic::{AtomicI64, Ordering};
use std::thread;

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_until};

use crate::continuous::Archiver;

const WRITER_COUNT: usize = 16;

/// Kills the only compute node during writes. Returns the acknowledged value of each counter.
fn kill_owner_during_writes(cluster: &Cluster) -> [i64; WRITER_COUNT] {
    let owner = cluster.find_nodes(Role::Compute)[0];
    let values = [const { AtomicI64::new(0) }; WRITER_COUNT];
    let address = &cluster.node(owner).address;
    thread::scope(|scope| {
        for (index, value) in values.iter().enumerate() {
            scope.spawn(move || {
                let mut connection = Connection::open(address).unwrap();
                while let Ok(reply) = connection.try_call(["INCR", &format!("counter:{index}")]) {
                    value.fetch_max(reply.as_integer().unwrap_or(0), Ordering::Relaxed);
                }
            });
        }
        wait_until("acknowledged writes", DEFAULT_TIMEOUT, || {
            values.iter().all(|value| value.load(Ordering::Relaxed) > 20)
        });
        cluster.kill(owner);
    });
    values.map(AtomicI64::into_inner)
}

fn read_counters(cluster: &Cluster) -> [i64; WRITER_COUNT] {
    let mut client = cluster.connect();
    std::array::from_fn(|index| {
        let reply = client.call_until_success(["GET", &format!("counter:{index}")]);
        reply.as_str().unwrap().parse().unwrap()
    })
}

#[test]
fn backups_have_the_acknowledged_writes_of_slots_without_an_owner() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let archiver = Archiver::start(&mut cluster, "1h");
    let acknowledged = kill_owner_during_writes(&cluster);
    let single_location = cluster.directory().join("single").display().to_string();
    cluster.run_command(&["backup", &single_location, "--storage-timeout", "20s"]);

    // The archiver has stored records that were not known to be committed, and continues.
    let owner = cluster.find_nodes(Role::Compute)[0];
    cluster.restart(owner);
    read_counters(&cluster);
    cluster.connect().call_until_success(["INCRBY", "counter:0", "1000"]);
    let expected = read_counters(&cluster);
    archiver.stop(&mut cluster);

    cluster.run_command(&["restore", &single_location, "--overwrite"]);
    for (restored, acknowledged) in read_counters(&cluster).into_iter().zip(acknowledged) {
        assert!((acknowledged..=acknowledged + 1).contains(&restored), "{restored} {acknowledged}");
    }
    cluster.run_command(&["restore", &archiver.location, "--overwrite"]);
    assert_eq!(read_counters(&cluster), expected);
}
