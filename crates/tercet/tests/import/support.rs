use std::process::ExitStatus;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tercet_bench::testbed::{PeerCluster, PeerConfig, Replication, Testbed};
use tercet_testkit::{
    Cluster, ClusterClient, Connection, DEFAULT_TIMEOUT, ReferenceServer, Value, wait_for_value,
    wait_until,
};

use crate::data_set::call_all;

pub fn start_source(program: &str, arguments: &[&str]) -> (ReferenceServer, ClusterClient) {
    let arguments = [&["--repl-diskless-sync-delay", "0"], arguments].concat();
    let server = ReferenceServer::start_in_cluster_mode(program, &arguments);
    let client = ClusterClient::new(vec![server.address()]);
    (server, client)
}

pub const LIBRARY: &str =
    "#!lua name=shop\nredis.register_function('buy', function() return 1 end)";

/// Starts Tercet with one compute node and a Valkey cluster of one node, each with a client.
pub fn start_both_sides(
    arguments: &[&str],
) -> (Cluster, ClusterClient, ReferenceServer, ClusterClient) {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let (client, (server, server_client)) =
        (cluster.connect(), start_source("valkey-server", arguments));
    (cluster, client, server, server_client)
}

pub fn start_valkey_cluster(replication: Replication) -> (PeerCluster, String) {
    let config = PeerConfig {
        program: "valkey-server",
        replication,
        primary_count: 3,
        has_faults: true,
        arguments: ["--cluster-node-timeout", "15000"].map(String::from).into(),
        zone_round_trip: Duration::ZERO,
        is_proxy_busy_polling: false,
    };
    let source = PeerCluster::start(&config).unwrap();
    let address = source.get_nodes()[0].address.clone();
    (source, address)
}

/// Waits until a manual failover can succeed. Valkey ignores the request, or refuses its vote, until
/// it knows the replica's primary. It learns that only from the replica itself, up to seconds after
/// gossip has given it the replica's role.
pub fn wait_for_gossip(servers: &PeerCluster) {
    let is_known_replica = |line: &&str| {
        let fields: Vec<_> = line.split(' ').collect();
        fields[2].ends_with("slave") && fields[3] != "-" && fields[7] == "connected"
    };
    for node in servers.get_nodes() {
        let mut connection = Connection::open(&node.address).unwrap();
        wait_until("the node knows the primary of every replica", DEFAULT_TIMEOUT, || {
            let nodes = connection.call(["CLUSTER", "NODES"]);
            nodes.as_str().unwrap().lines().filter(is_known_replica).count() == 3
        });
    }
}

#[track_caller]
pub fn wait_for_reply(client: &mut ClusterClient, command: &str, expected: Value) {
    wait_until(command, DEFAULT_TIMEOUT, || call_all(client, &[command])[0] == expected);
}

pub fn save_snapshot(server: &ReferenceServer) -> String {
    assert!(server.connect().call(["SAVE"]).is_ok());
    server.directory().join("dump.rdb").display().to_string()
}

/// A running `tercet import --source` or `tercet export --target`, and its Tercet cluster.
pub struct Migration<'a> {
    pub cluster: &'a mut Cluster,
    pid: u32,
    log_name: String,
}

impl<'a> Migration<'a> {
    pub fn start_import(cluster: &'a mut Cluster, source_arguments: &[&str]) -> Self {
        Self::start(cluster, &[&["import", "--source"], source_arguments].concat())
    }

    /// Returns once the snapshots have been read.
    pub fn start(cluster: &'a mut Cluster, arguments: &[&str]) -> Self {
        let mut migration = Self::spawn(cluster, arguments);
        migration.wait_for_output("Following");
        migration
    }

    pub fn spawn(cluster: &'a mut Cluster, arguments: &[&str]) -> Self {
        let mut command = cluster.build_command(arguments);
        let log_name = format!("migration-{}", rand::random::<u32>());
        let pid = cluster.processes_mut().spawn(&mut command, &log_name);
        Self { cluster, pid, log_name }
    }

    /// Returns the arguments of [`Self::attach`], and ends the borrow of the cluster.
    pub fn detach(self) -> (u32, String) {
        (self.pid, self.log_name)
    }

    pub fn attach(cluster: &'a mut Cluster, pid: u32, log_name: &str) -> Self {
        Self { cluster, pid, log_name: log_name.to_owned() }
    }

    pub fn read_output(&mut self) -> String {
        self.cluster.processes_mut().read_log(&self.log_name)
    }

    fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.cluster.processes_mut().get_exit_status(self.pid)
    }

    #[track_caller]
    pub fn wait_for_output(&mut self, expected: &str) {
        self.wait_for_output_after(0, expected);
    }

    /// Waits for a new progress line that shows every shard as connected.
    #[track_caller]
    pub fn wait_until_following(&mut self) {
        let offset = self.read_output().len();
        self.wait_for_output_after(offset, "Following");
    }

    #[track_caller]
    fn wait_for_output_after(&mut self, offset: usize, expected: &str) {
        wait_until(expected, DEFAULT_TIMEOUT, || {
            assert_eq!(self.get_exit_status(), None, "{}", self.read_output());
            self.read_output()[offset..].contains(expected)
        });
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.pid as i32).unwrap(), signal).unwrap();
    }

    #[track_caller]
    pub fn assert_exit(mut self, expected_code: i32, expected_output: &str) -> String {
        let status =
            wait_for_value("the migration exits", DEFAULT_TIMEOUT, || self.get_exit_status());
        let output = self.read_output();
        assert!(
            status.code() == Some(expected_code) && output.contains(expected_output),
            "{status}: {output}"
        );
        output
    }

    /// Returns whether the request was refused. Otherwise the process has exited.
    pub fn request_cut_over(&mut self, during_cut_over: impl FnOnce()) -> bool {
        let offset = self.read_output().len();
        self.send_signal(Signal::USR1);
        during_cut_over();
        wait_for_value("the end of the cut-over", DEFAULT_TIMEOUT, || {
            let is_refused = self.read_output()[offset..].contains("Cut-over refused");
            (is_refused || self.get_exit_status().is_some()).then_some(is_refused)
        })
    }

    #[track_caller]
    pub fn cut_over_with_retries(mut self) {
        wait_until("a cut-over is accepted", DEFAULT_TIMEOUT, || !self.request_cut_over(|| {}));
        self.assert_exit(0, "Cut-over complete");
    }

    #[track_caller]
    pub fn cut_over(self) -> String {
        self.send_signal(Signal::USR1);
        self.assert_exit(0, "Cut-over complete")
    }
}
