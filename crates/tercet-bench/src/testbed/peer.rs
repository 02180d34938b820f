//! A Valkey or Redis cluster, for comparison.

use std::process::Command;
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use anyhow::{bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tercet_resp::SLOT_COUNT;
use tercet_testkit::{
    Connection, DEFAULT_TIMEOUT, Node, NodeIndex, PortBlock, ProcessGroup, Role, wait_for_value,
    wait_until,
};

use super::proxy::{Proxy, ProxyConfig};
use super::{FaultKind, FaultTargets, PRIVATE_HOST, PUBLIC_HOST, Testbed};
use crate::generator::Endpoint;
use crate::resources::ProcessMonitor;

const ZONES: [&str; 3] = ["a", "b", "c"];
const FAILOVER_RETRY_DELAY: Duration = Duration::from_millis(500);
const ACKNOWLEDGEMENT_REQUEST_INTERVAL: Duration = Duration::from_millis(2);

/// The fastest failover that the peers support reliably.
const FAILOVER_NODE_TIMEOUT_MS: &str = "1000";
/// A preload can stall a primary for seconds, and a failover would lose part of the data.
const STABLE_NODE_TIMEOUT_MS: &str = "600000";

/// No avoidable background work.
const COMMON_SETTINGS: [(&str, &str); 10] = [
    ("save", ""),
    ("cluster-enabled", "yes"),
    ("cluster-announce-ip", PUBLIC_HOST),
    ("cluster-node-timeout", FAILOVER_NODE_TIMEOUT_MS),
    ("cluster-require-full-coverage", "no"),
    ("cluster-allow-replica-migration", "no"),
    ("client-output-buffer-limit", "replica 0 0 0"),
    ("repl-diskless-sync-delay", "0"),
    ("auto-aof-rewrite-percentage", "0"),
    ("maxclients", "16000"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replication {
    /// No replica and no persistence.
    None,
    /// One asynchronous replica and no persistence.
    Async,
    /// Two replicas, and `appendfsync always` on all three.
    Durable,
}

pub struct PeerConfig<'a> {
    /// `valkey-server` or `redis-server`, found on `PATH`.
    pub program: &'a str,
    pub replication: Replication,
    pub primary_count: usize,
    pub has_faults: bool,
    /// Further command-line arguments, which override the defaults.
    pub arguments: Vec<String>,
    pub zone_round_trip: Duration,
    pub is_proxy_busy_polling: bool,
}

/// In fault selectors, the initial primaries are `compute` and their replicas are `storage`.
pub struct PeerCluster {
    nodes: Vec<Node>,
    monitor: ProcessMonitor,
    /// Dropping a sender stops its [`request_acknowledgements`] thread.
    stop_senders: Vec<mpsc::Sender<()>>,
    proxy: Option<Proxy>,
    processes: ProcessGroup,
    _ports: PortBlock,
}

impl PeerCluster {
    pub fn start(config: &PeerConfig) -> anyhow::Result<Self> {
        let copy_count = match config.replication {
            Replication::None => 1,
            Replication::Async => 2,
            Replication::Durable => 3,
        };
        let node_count = config.primary_count * copy_count;
        let has_proxy = !config.zone_round_trip.is_zero();
        let mut ports = PortBlock::reserve(2 * node_count as u16);
        let first_port = usize::from(ports.allocate(2 * node_count as u16));
        let processes = ProcessGroup::create();
        let (mut nodes, mut listeners) = (Vec::new(), Vec::new());
        for index in 0..node_count {
            let (shard_index, copy_index) =
                (index % config.primary_count, index / config.primary_count);
            let directory = processes.directory().join(format!("node-{index}"));
            std::fs::create_dir(&directory)?;
            let (port, bus_port) = (first_port + index, first_port + node_count + index);
            let mut node = Node {
                role: if copy_index == 0 { Role::Compute } else { Role::Storage },
                zone: ZONES[(shard_index + copy_index) % ZONES.len()].to_owned(),
                pid: 0,
                start_time: None,
                address: format!("{PUBLIC_HOST}:{port}"),
                data_dir: None,
                argv: vec![config.program.to_owned()],
            };
            COMMON_SETTINGS
                .iter()
                .for_each(|(name, value)| node.set_flag(&format!("--{name}"), value));
            node.set_flag("--bind", if has_proxy { PRIVATE_HOST } else { PUBLIC_HOST });
            node.set_flag("--port", port);
            node.set_flag("--cluster-port", bus_port);
            node.set_flag("--dir", directory.display());
            if config.replication == Replication::Durable {
                node.set_flag("--appendonly", "yes");
                node.set_flag("--appendfsync", "always");
            }
            if config.program.contains("valkey") {
                node.set_flag("--availability-zone", node.zone.clone());
            }
            node.argv.extend_from_slice(&config.arguments);
            listeners.insert(index, (node.address.clone(), index));
            listeners.push((format!("{PUBLIC_HOST}:{bus_port}"), index));
            nodes.push(node);
        }
        let proxy_config = ProxyConfig {
            listeners,
            zone_round_trip: config.zone_round_trip,
            has_preamble: false,
            thread_count: config.primary_count,
            is_busy_polling: config.is_proxy_busy_polling,
        };
        let proxy = has_proxy.then(|| Proxy::start(&nodes, &proxy_config)).transpose()?;
        let mut cluster = Self {
            nodes,
            monitor: ProcessMonitor::default(),
            stop_senders: Vec::new(),
            proxy,
            processes,
            _ports: ports,
        };
        (0..node_count).for_each(|index| cluster.spawn_node(index));
        // The short timeout also speeds up the gossip that forms the cluster.
        cluster.form_cluster(config)?;
        if !config.has_faults {
            for index in 0..node_count {
                let request = ["CONFIG", "SET", "cluster-node-timeout", STABLE_NODE_TIMEOUT_MS];
                ensure!(cluster.connect(index).call(request).is_ok(), "{request:?} failed");
            }
        }
        if config.replication == Replication::Durable {
            for index in 0..config.primary_count {
                let connections = [cluster.connect(index), cluster.connect(index)];
                let (sender, receiver) = mpsc::channel();
                cluster.stop_senders.push(sender);
                std::thread::spawn(move || request_acknowledgements(connections, &receiver));
            }
        }
        Ok(cluster)
    }

    fn spawn_node(&mut self, index: NodeIndex) {
        let node = &mut self.nodes[index];
        let pid = self
            .processes
            .spawn(Command::new(&node.argv[0]).args(&node.argv[1..]), &format!("node-{index}"));
        node.set_pid(pid);
        self.monitor
            .add_process(if node.role == Role::Compute { "primary" } else { "replica" }, node.pid);
    }

    fn connect(&self, index: NodeIndex) -> Connection {
        let node = &self.nodes[index];
        wait_for_value("the peer answers PING", DEFAULT_TIMEOUT, || {
            assert!(node.is_running(), "{:?} exited during start-up", node.argv);
            let mut connection =
                self.get_endpoint().connect_to(&node.address, DEFAULT_TIMEOUT).ok()?;
            connection.try_call(["PING"]).is_ok().then_some(connection)
        })
    }

    fn form_cluster(&self, config: &PeerConfig) -> anyhow::Result<()> {
        let primary_count = config.primary_count;
        let mut connections: Vec<_> =
            (0..self.nodes.len()).map(|index| self.connect(index)).collect();

        // Valkey's packages install a `redis-server` link.
        let is_valkey = has_text(&mut connections[0], ["INFO", "server"], "valkey_version");
        ensure!(
            is_valkey == config.program.contains("valkey"),
            "{} on PATH is a different product",
            config.program
        );
        for (index, connection) in connections.iter_mut().enumerate() {
            connection.call(["CLUSTER", "SET-CONFIG-EPOCH", &(index + 1).to_string()]);
            if index < primary_count {
                let [start, end] =
                    [index, index + 1].map(|index| index * usize::from(SLOT_COUNT) / primary_count);
                connection.call([
                    "CLUSTER",
                    "ADDSLOTSRANGE",
                    &start.to_string(),
                    &(end - 1).to_string(),
                ]);
            }
        }
        for (index, connection) in connections.iter_mut().enumerate() {
            for node in &self.nodes[..index] {
                let [port, bus_port] = ["--port", "--cluster-port"]
                    .map(|flag| node.get_flag(flag).expect("the flag is set"));
                connection.call(["CLUSTER", "MEET", PUBLIC_HOST, port, bus_port]);
            }
        }
        for index in primary_count..self.nodes.len() {
            let primary_id = connections[index % primary_count].call(["CLUSTER", "MYID"]);
            wait_until("the replica knows its primary", DEFAULT_TIMEOUT, || {
                connections[index]
                    .call(["CLUSTER", "REPLICATE", primary_id.as_str().unwrap_or_default()])
                    .is_ok()
            });
        }
        for (index, connection) in connections.iter_mut().enumerate() {
            wait_until("the peer cluster is ready", DEFAULT_TIMEOUT, || {
                has_text(
                    connection,
                    ["CLUSTER", "INFO"],
                    &format!("cluster_state:ok\r\ncluster_slots_assigned:{SLOT_COUNT}"),
                ) && (index < primary_count
                    || has_text(connection, ["INFO", "replication"], "master_link_status:up"))
                    && has_text(
                        connection,
                        ["INFO", "persistence"],
                        "aof_rewrite_in_progress:0\r\naof_rewrite_scheduled:0",
                    )
            });
        }
        Ok(())
    }

    fn send_signal(&self, indexes: &[NodeIndex], signal: Signal) -> anyhow::Result<()> {
        let mut pids =
            indexes.iter().filter_map(|&index| Pid::from_raw(self.nodes[index].pid as i32));
        Ok(pids.try_for_each(|pid| kill_process(pid, signal))?)
    }
}

fn has_text(connection: &mut Connection, command: [&str; 2], text: &str) -> bool {
    connection.call(command).as_str().is_some_and(|reply| reply.contains(text))
}

/// Prevents WAITAOF stalls, which would unfairly slow the durable peer.
///
/// A replica that reads a write and the acknowledgement request together answers before its sync,
/// and reports the sync up to 1 s later unless it is asked again. A WAIT that cannot be satisfied
/// asks again. Each WAIT also wakes the event loop, which times out the other connection's WAIT.
fn request_acknowledgements(
    mut connections: [Connection; 2],
    stop: &mpsc::Receiver<()>,
) -> std::io::Result<()> {
    const REQUEST: [&str; 3] = ["WAIT", "3", "1"];
    connections[1].send(REQUEST)?;
    while stop.try_recv() == Err(TryRecvError::Empty) {
        std::thread::sleep(ACKNOWLEDGEMENT_REQUEST_INTERVAL);
        connections[0].send(REQUEST)?;
        connections[1].receive_raw()?;
        connections.swap(0, 1);
    }
    Ok(())
}

impl Testbed for PeerCluster {
    fn get_nodes(&self) -> &[Node] {
        &self.nodes
    }

    fn get_endpoint(&self) -> Endpoint {
        Endpoint {
            addresses: self.nodes.iter().map(|node| node.address.clone()).collect(),
            password: None,
            tls: None,
            host_override: self.proxy.as_ref().and(PRIVATE_HOST.parse().ok()),
        }
    }

    fn get_monitor(&self) -> ProcessMonitor {
        self.monitor.clone()
    }

    /// The peers have no leader, so any zone is as bad to lose as another.
    fn find_leader(&self) -> anyhow::Result<NodeIndex> {
        Ok(0)
    }

    /// Also restores the initial primaries, which would otherwise gather in the surviving zones.
    fn wait_until_recovered(&self) -> anyhow::Result<()> {
        let has_replicas = self.nodes.iter().any(|node| node.role == Role::Storage);
        for (index, node) in self.nodes.iter().enumerate() {
            let connection = &mut self.connect(index);
            wait_until("the peer has its initial role", 5 * DEFAULT_TIMEOUT, || {
                let is_synced_replica =
                    has_text(connection, ["INFO", "replication"], "master_link_status:up");
                if node.role == Role::Storage {
                    return is_synced_replica;
                }
                if is_synced_replica {
                    connection.call(["CLUSTER", "FAILOVER"]);
                    std::thread::sleep(FAILOVER_RETRY_DELAY);
                }
                !has_replicas || has_text(connection, ["INFO", "replication"], "state=online")
            });
        }
        // A primary does not vote again for the same shard within twice the node timeout.
        std::thread::sleep(Duration::from_secs(2));
        Ok(())
    }

    fn inject_fault(&mut self, kind: FaultKind, targets: &FaultTargets) -> anyhow::Result<()> {
        match kind {
            FaultKind::Kill => self.send_signal(&targets.nodes, Signal::KILL),
            FaultKind::Pause => self.send_signal(&targets.nodes, Signal::STOP),
            _ => bail!("the peers support only kill and pause, not {kind}"),
        }
    }

    fn end_fault(&mut self, kind: FaultKind, targets: &FaultTargets) -> anyhow::Result<()> {
        if kind == FaultKind::Pause {
            return self.send_signal(&targets.nodes, Signal::CONT);
        }
        for &index in &targets.nodes {
            wait_until("the peer exits", DEFAULT_TIMEOUT, || !self.nodes[index].is_running());
            self.spawn_node(index);
        }
        Ok(())
    }
}
