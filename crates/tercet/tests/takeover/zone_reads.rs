//! Reads that the replica in the owner's zone confirms alone.

#![cfg(target_arch = "x86_64")]

use std::time::Instant;

use tercet_testkit::{NodeIndex, Proxy, ShiftedClock};

use super::*;

const READ_COUNT: u64 = 20;

struct Zone {
    cluster: Cluster,
    /// The owner and its local replica.
    nodes: [NodeIndex; 2],
    clocks: [ShiftedClock; 2],
    remote_replicas: Vec<NodeIndex>,
}

impl Zone {
    /// `hosts` are the `--host` of the owner and of its local replica.
    fn start(hosts: [Option<&str>; 2]) -> Self {
        let mut cluster = Cluster::builder().compute_nodes(1).start();
        let nodes = [Role::Compute, Role::Storage].map(|role| cluster.find_nodes(role)[0]);
        assert_eq!(cluster.node(nodes[0]).zone, cluster.node(nodes[1]).zone);
        let clocks = [0, 1].map(|index| {
            let clock =
                ShiftedClock::create(&cluster.directory().join(format!("clock-{index}")), 0);
            let node = cluster.node_mut(nodes[index]);
            hosts[index].inspect(|host| node.set_flag("--host", host));
            clock.apply_to_node(node);
            cluster.restart(nodes[index]);
            clock
        });
        let remote_replicas = cluster.find_nodes(Role::Storage).split_off(1);
        Self { cluster, nodes, clocks, remote_replicas }
    }

    /// Returns once the owner has leases from all three replicas.
    fn connect(&self) -> Connection {
        let replica = self.cluster.node(self.nodes[1]);
        wait_until("/ready", TIMEOUT, || replica.fetch_path("/ready").contains(" 200 "));
        let mut client = self.cluster.connect();
        client.call_until_success(["SET", "key", "value"]);
        std::thread::sleep(4 * tercet_log::LEASE_RENEWAL_INTERVAL);
        client.connect_to_owner("key").unwrap()
    }

    /// Pauses all nodes for longer than a lease, and then resumes only this zone's. Each of its
    /// clocks advances by `running_ms`, or does not stop if that is `None`.
    fn is_read_answered_after_pause(
        &self,
        total_offsets_ms: &mut [i64; 2],
        running_ms: [Option<i64>; 2],
    ) -> bool {
        let mut connection = self.connect();
        let all_nodes = [&self.nodes[..], &self.remote_replicas].concat();
        all_nodes.iter().for_each(|&node| self.cluster.pause(node));
        let pause_start = Instant::now();
        std::thread::sleep(2 * tercet_log::LEASE_DURATION);
        let pause_ms = pause_start.elapsed().as_millis() as i64;
        for ((clock, offset_ms), running_ms) in
            self.clocks.iter().zip(total_offsets_ms).zip(running_ms)
        {
            *offset_ms += running_ms.map_or(0, |running_ms| running_ms - pause_ms);
            clock.set_offsets(*offset_ms, *offset_ms);
        }
        self.nodes.iter().rev().for_each(|&node| self.cluster.resume(node));
        let reply = connection.try_call(["GET", "key"]);
        self.remote_replicas.iter().for_each(|&node| self.cluster.resume(node));
        reply.is_ok_and(|reply| reply == "value".into())
    }

    /// Returns the renewals that the reads have sent within the zone, and to other zones.
    fn count_confirmations(&self, connection: &mut Connection) -> [u64; 2] {
        let read_counts = || {
            [
                "tercet_compute_local_confirmations_total",
                "tercet_compute_remote_confirmations_total",
            ]
            .map(|name| self.cluster.node(self.nodes[0]).read_metric(name))
        };
        let old_counts = read_counts();
        for _ in 0..READ_COUNT {
            assert_eq!(connection.call(["GET", "key"]), "value".into());
        }
        let new_counts = read_counts();
        [0, 1].map(|index| new_counts[index] - old_counts[index])
    }

    fn wait_for_confirmations(
        &self,
        connection: &mut Connection,
        expected: impl Fn([u64; 2]) -> bool,
    ) {
        wait_until("the confirmations", TIMEOUT, || expected(self.count_confirmations(connection)));
    }
}

const SEPARATE_HOSTS: [Option<&str>; 2] = [Some("first"), Some("second")];

#[test]
fn owner_whose_clocks_have_stopped_answers_no_read() {
    let (zone, mut offsets_ms) = (Zone::start(SEPARATE_HOSTS), [0; 2]);
    for running_ms in [[Some(1), None], [Some(1), Some(10)], [Some(10), Some(1)]] {
        assert!(!zone.is_read_answered_after_pause(&mut offsets_ms, running_ms), "{running_ms:?}");
    }
}

#[test]
fn stopped_zone_answers_no_read_unless_its_hosts_differ() {
    for hosts in [[Some("first"), Some("FIRST")], [Some("first"), None], [None, Some("second")]] {
        assert!(
            !Zone::start(hosts).is_read_answered_after_pause(&mut [0; 2], [Some(1); 2]),
            "{hosts:?}"
        );
    }
}

/// This is the assumption of `--read-mode zone`, and shows that the two tests above can fail.
#[test]
fn two_hosts_that_stop_for_the_same_duration_answer_a_read() {
    let (zone, mut offsets_ms) = (Zone::start(SEPARATE_HOSTS), [0; 2]);
    wait_until("an answer", TIMEOUT, || {
        zone.is_read_answered_after_pause(&mut offsets_ms, [Some(1); 2])
    });
}

/// A read that sent no renewal would have waited for a periodic one.
#[test]
fn reads_use_other_zones_only_while_the_local_replica_fails() {
    let mut zone = Zone::start(SEPARATE_HOSTS);
    let (mut connection, replica) = (zone.connect(), zone.nodes[1]);
    let is_local = |counts| counts == [READ_COUNT, 0];
    let is_remote = |[_, remote_count]: [u64; 2]| remote_count == 2 * READ_COUNT;
    zone.wait_for_confirmations(&mut connection, is_local);

    zone.cluster.pause(replica);
    zone.wait_for_confirmations(&mut connection, is_remote);
    zone.cluster.resume(replica);
    zone.wait_for_confirmations(&mut connection, is_local);

    zone.cluster.kill(replica);
    zone.wait_for_confirmations(&mut connection, is_remote);
    // Each grant then takes about 10 ms.
    Proxy::insert_before_node(&mut zone.cluster, replica, 4000.0);
    zone.wait_for_confirmations(&mut connection, |counts| counts[0] > 0 && is_remote(counts));
}
