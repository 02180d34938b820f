//! The nodes of a development cluster: their zones, ports, directories and command lines.
//!
//! Client ports come first, padded to a multiple of 20 so that adding a few compute nodes moves no
//! other port. Then each controller, storage node and compute node has two ports, in that order:
//! one for internal traffic and one for metrics. The compute nodes' replica ports come last.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::{DevConfig, write_json};

const ZONES: [&str; 3] = ["a", "b", "c"];
const CONTROLLER_COUNT: u16 = 3;
const CLIENT_PORT_ALIGNMENT: u16 = 20;
const PORTS_PER_NODE: u16 = 2;
/// A cluster that would need more ports has no replica ports.
const MAX_PORT_COUNT: u16 = 1000;
/// The nodes of a killed cluster hold their ports for longer than its `tercet dev` takes to exit.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const PORT_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Node {
    /// Names the log file and data directory, such as `storage-1`.
    pub name: String,
    pub role: &'static str,
    pub zone: &'static str,
    pub address: String,
    pub metrics_address: String,
    pub data_directory: Option<String>,
    pub argv: Vec<String>,
}

pub struct Layout {
    /// Compute nodes, then storage nodes, then controllers.
    pub nodes: Vec<Node>,
    /// The command line of `tercet status --json`.
    pub status_argv: Vec<String>,
}

impl Layout {
    pub fn new(config: &DevConfig, mut shared_flags: Vec<String>) -> anyhow::Result<Self> {
        let &DevConfig { port, compute_nodes, storage_nodes, .. } = config;
        let client_port_count = compute_nodes.next_multiple_of(CLIENT_PORT_ALIGNMENT);
        let replica_port_offset =
            client_port_count + PORTS_PER_NODE * (CONTROLLER_COUNT + storage_nodes + compute_nodes);
        let port_count = replica_port_offset + compute_nodes;
        ensure!(
            port.checked_add(port_count).is_some(),
            "--port {port} is too high: the cluster needs {port_count} ports from it"
        );
        let get_node_port =
            |node_index: u16| port + client_port_count + PORTS_PER_NODE * node_index;
        let controllers: Vec<_> =
            (0..CONTROLLER_COUNT).map(|index| format_address(get_node_port(index))).collect();
        shared_flags.extend(["--controllers".to_owned(), controllers.join(",")]);

        let executable =
            convert_path(&std::env::current_exe().context("cannot find the executable")?)?;
        let build_argv = |arguments: &[&str]| -> Vec<String> {
            let arguments = arguments.iter().map(|&argument| argument.to_owned());
            [executable.clone()].into_iter().chain(arguments).chain(shared_flags.clone()).collect()
        };
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let default_threads = (core_count / 2 / usize::from(compute_nodes)).max(1);
        let threads = config.threads.map_or(default_threads, usize::from).to_string();
        let [compute_count, storage_count] =
            [compute_nodes, storage_nodes].map(|count| count.to_string());
        let roles: [(_, _, _, &[&str]); 3] = [
            ("compute", compute_nodes, CONTROLLER_COUNT + storage_nodes, &["--threads", &threads]),
            ("storage", storage_nodes, CONTROLLER_COUNT, &[]),
            (
                "controller",
                CONTROLLER_COUNT,
                0,
                &[
                    "--initial-compute-nodes",
                    &compute_count,
                    "--initial-storage-nodes",
                    &storage_count,
                ],
            ),
        ];

        // All zones share one machine, so this cluster is for tests wherever its directory is.
        let is_volatile = tercet_net::data_directory::is_volatile(&config.data_dir)
            .with_context(|| format!("cannot open --data-dir {}", config.data_dir.display()))?;
        if is_volatile {
            tracing::warn!("--data-dir is in memory, so a reboot erases this cluster");
        }

        let mut nodes = Vec::new();
        for (role, count, first_node_index, role_flags) in roles {
            for (index, zone) in (0..count).zip(ZONES.into_iter().cycle()) {
                let name = format!("{role}-{index}");
                let node_port = get_node_port(first_node_index + index);
                let internal_address = format_address(node_port);
                let (address, data_directory) = match role {
                    "compute" => (format_address(port + index), None),
                    _ => (
                        internal_address.clone(),
                        Some(convert_path(&config.data_dir.join(&name))?),
                    ),
                };
                let metrics_address = format_address(node_port + 1);
                let mut arguments = vec![
                    role,
                    "--zone",
                    zone,
                    "--listen",
                    &address,
                    "--metrics-listen",
                    &metrics_address,
                ];
                arguments.extend(match &data_directory {
                    Some(directory) => ["--data-dir", directory],
                    None => ["--bus-listen", &internal_address],
                });
                let replica_address;
                if role == "compute" && port_count <= MAX_PORT_COUNT {
                    replica_address = format_address(port + replica_port_offset + index);
                    arguments.extend(["--replica-listen", &replica_address]);
                }
                if role == "controller" && config.read_replicas {
                    arguments.push("--read-replicas");
                }
                if is_volatile && data_directory.is_some() {
                    arguments.push("--allow-volatile-data-dir");
                }
                arguments.extend(role_flags);
                let argv = build_argv(&arguments);
                nodes.push(Node {
                    name,
                    role,
                    zone,
                    address,
                    metrics_address,
                    data_directory,
                    argv,
                });
            }
        }
        Ok(Self { nodes, status_argv: build_argv(&["status", "--json"]) })
    }

    /// Fails before any node starts, since a node could otherwise join the cluster that has the ports.
    pub fn check_ports(&self) -> anyhow::Result<()> {
        let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
        for Node { name, argv, .. } in &self.nodes {
            for [_, address] in argv.array_windows().filter(|[flag, _]| is_listen_flag(flag)) {
                while let Err(error) = TcpListener::bind(address) {
                    ensure!(
                        error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline,
                        "{name} cannot listen on {address} (choose another --port): {error}"
                    );
                    std::thread::sleep(PORT_POLL_INTERVAL);
                }
            }
        }
        Ok(())
    }
}

/// The flags that determine the addresses stored in a cluster's data.
#[derive(Serialize, Deserialize)]
struct SavedSettings {
    port: u16,
    compute_nodes: u16,
    storage_nodes: u16,
}

/// Refuses flags with which the existing cluster in the directory could never become ready.
pub fn check_and_save_settings(config: &DevConfig) -> anyhow::Result<()> {
    let &DevConfig { port, compute_nodes, storage_nodes, .. } = config;
    let path = config.data_dir.join("dev-settings.json");
    if path.exists() {
        let saved: SavedSettings = serde_json::from_slice(&std::fs::read(&path)?)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        ensure!(
            saved.port == port
                && saved.compute_nodes.div_ceil(CLIENT_PORT_ALIGNMENT)
                    == compute_nodes.div_ceil(CLIENT_PORT_ALIGNMENT)
                && saved.storage_nodes <= storage_nodes,
            "the cluster in {} needs --port {} --compute-nodes {} --storage-nodes {}; pass those flags or another --data-dir",
            config.data_dir.display(),
            saved.port,
            saved.compute_nodes,
            saved.storage_nodes,
        );
    }
    write_json(&path, &SavedSettings { port, compute_nodes, storage_nodes })
}

pub fn convert_path(path: &Path) -> anyhow::Result<String> {
    path.to_str().map(str::to_owned).with_context(|| format!("path {path:?} is not valid UTF-8"))
}

fn is_listen_flag(argument: &str) -> bool {
    argument.starts_with("--") && argument.ends_with("-listen")
}

fn format_address(port: u16) -> String {
    format!("{}:{port}", Ipv4Addr::LOCALHOST)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::SocketAddr;

    use super::*;

    #[test]
    fn assigns_distinct_ports_within_1000_of_port() {
        for (compute_nodes, storage_nodes) in [(1, 3), (20, 4), (60, 30), (200, 150)] {
            let config = DevConfig {
                read_replicas: false,
                data_dir: "/data".into(),
                port: 7000,
                compute_nodes,
                storage_nodes,
                threads: None,
            };
            let nodes = Layout::new(&config, Vec::new()).unwrap().nodes;
            let addresses = nodes.iter().flat_map(|node| [&node.address, &node.metrics_address]);
            let ports: BTreeSet<_> =
                addresses.map(|address| address.parse::<SocketAddr>().unwrap().port()).collect();
            assert_eq!(ports.len(), 2 * usize::from(compute_nodes + storage_nodes + 3));
            assert!(ports.iter().all(|port| (7000..8000).contains(port)), "{ports:?}");
        }
    }
}
