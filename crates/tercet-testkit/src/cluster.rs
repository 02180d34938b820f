//! A `tercet dev` cluster with fault injection by signals.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use crate::reservation::ClusterPermit;
use crate::volatile_files::VolatileFiles;
use crate::{ClusterClient, DEFAULT_TIMEOUT, PortBlock, ProcessGroup, wait_for_value, wait_until};

/// Ports reserved for [`Cluster::allocate_port`].
const SPARE_PORT_COUNT: u16 = 30;
const MAX_PORTS_PER_NODE: u16 = 4;

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Compute,
    Storage,
    Controller,
}

/// An index into [`Cluster::nodes`].
pub type NodeIndex = usize;

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub role: Role,
    pub zone: String,
    pub pid: u32,
    pub address: String,
    pub data_dir: Option<PathBuf>,
    pub argv: Vec<String>,
    /// Distinguishes the process from a later one with its PID, which a busy machine reuses within seconds.
    #[serde(skip)]
    pub start_time: Option<u64>,
}

impl Node {
    /// Returns the value of `flag` (such as `--metrics-listen`) in `argv`.
    pub fn get_flag(&self, flag: &str) -> Option<&str> {
        self.argv.iter().skip_while(|argument| *argument != flag).nth(1).map(String::as_str)
    }

    /// Returns the HTTP response of the monitoring port, or nothing if the node does not answer.
    pub fn fetch_path(&self, path: &str) -> String {
        use std::io::{Read, Write};
        let address = self.get_flag("--metrics-listen").expect("every node has a monitoring port");
        let mut response = String::new();
        _ = std::net::TcpStream::connect(address).and_then(|mut stream| {
            stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
            stream.read_to_string(&mut response)
        });
        response
    }

    /// Returns the value of the integer metric `name`, which has no labels.
    pub fn read_metric(&self, name: &str) -> u64 {
        let text = self.fetch_path("/metrics");
        let value =
            text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
        value.unwrap_or_else(|| panic!("{name} is not an integer metric"))
    }

    /// Sets `flag` in `argv`, for the next start.
    pub fn set_flag(&mut self, flag: &str, value: impl ToString) {
        match self.argv.iter().position(|argument| argument == flag) {
            Some(index) => self.argv[index + 1] = value.to_string(),
            None => self.argv.extend([flag.to_owned(), value.to_string()]),
        }
    }

    /// A thread that waits for the disk (state D) stops before it runs again, once another has.
    fn is_stopped(&self) -> bool {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten();
        let read_state = |thread: std::fs::DirEntry| {
            let stat = std::fs::read_to_string(thread.path().join("stat")).ok()?;
            stat.rsplit_once(") ")?.1.chars().next()
        };
        let states: String = threads.flatten().filter_map(read_state).collect();
        !states.contains(['R', 'S']) && (states.contains('T') || !states.contains('D'))
    }

    pub fn set_pid(&mut self, pid: u32) {
        (self.pid, self.start_time) = (pid, read_start_time(pid));
    }

    fn is_pid_current(&self) -> bool {
        self.start_time.is_some() && read_start_time(self.pid) == self.start_time
    }

    #[track_caller]
    fn send_signal(&self, signal: Signal) {
        assert!(
            self.is_pid_current(),
            "cannot send {signal:?} to pid {}, which has ended",
            self.pid
        );
        send_signal(self.pid, signal);
    }

    /// Whether any thread of the process is alive, and so may hold its sockets and file locks.
    pub fn is_running(&self) -> bool {
        self.is_pid_current()
            && std::fs::read_to_string(format!("/proc/{}/status", self.pid)).is_ok_and(|status| {
                // A process that is being reaped has the state X, or no threads.
                let is_last_thread =
                    ["Threads:\t0\n", "Threads:\t1\n"].iter().any(|line| status.contains(line));
                !(is_last_thread && (status.contains("State:\tZ") || status.contains("State:\tX")))
            })
    }
}

#[derive(Deserialize)]
struct ClusterFile {
    processes: Vec<Node>,
}

/// Returns the `tercet` binary in the target directory of the running test, example or tool.
/// `TEST_BINARY` selects another, to see a test fail on an earlier build.
pub fn find_tercet_binary() -> PathBuf {
    if let Some(path) = std::env::var_os("TEST_BINARY") {
        return path.into();
    }
    let executable = std::env::current_exe().expect("cannot find the current executable");
    let binary = executable
        .ancestors()
        .skip(1)
        .take(2)
        .map(|directory| directory.join("tercet"))
        .find(|path| path.is_file());
    binary.unwrap_or_else(|| {
        panic!("no tercet binary beside {executable:?}: run `cargo build -p tercet`")
    })
}

fn acquire_permit(binary: &Path) -> Arc<ClusterPermit> {
    ClusterPermit::acquire(&binary.with_file_name("cluster-permits"))
}

/// The shape and settings of a [`Cluster`].
#[derive(Clone, Debug)]
pub struct ClusterBuilder {
    compute_node_count: u16,
    storage_node_count: u16,
    thread_count: usize,
    environment: Vec<(String, String)>,
    binary: Option<PathBuf>,
    has_separate_hosts: bool,
    added_node_count: u16,
}

impl ClusterBuilder {
    pub fn compute_nodes(mut self, count: u16) -> Self {
        self.compute_node_count = count;
        self
    }

    pub fn storage_nodes(mut self, count: u16) -> Self {
        self.storage_node_count = count;
        self
    }

    /// Sets the number of event loops in each compute node.
    pub fn threads(mut self, count: usize) -> Self {
        self.thread_count = count;
        self
    }

    /// Sets a variable, such as `TERCET_MAX_MEMORY`, for every node and admin command.
    pub fn env(mut self, name: &str, value: impl ToString) -> Self {
        self.environment.push((name.to_owned(), value.to_string()));
        self
    }

    /// Gives each node its own `--host` from its first restart on, since `tercet dev` sets none. It
    /// uses the variable, which releases without that flag ignore.
    pub fn separate_hosts(mut self) -> Self {
        self.has_separate_hosts = true;
        self
    }

    /// Overrides [`find_tercet_binary`].
    pub fn binary(mut self, path: impl Into<PathBuf>) -> Self {
        self.binary = Some(path.into());
        self
    }

    /// Reserves ports for this many calls of [`Cluster::add_node`], beyond the first few.
    pub fn added_nodes(mut self, count: u16) -> Self {
        self.added_node_count = count;
        self
    }

    /// Waits for free CPU capacity, starts the cluster, and returns once every slot is served.
    pub fn start(self) -> Cluster {
        let binary = self.binary.clone().unwrap_or_else(find_tercet_binary);
        let permit = acquire_permit(&binary);
        // The port layout of `tercet dev`, as given in docs/configuration.md.
        let node_count = 3 + self.storage_node_count + self.compute_node_count;
        let port_count =
            self.compute_node_count.next_multiple_of(20) + 2 * node_count + self.compute_node_count;
        let spare_count = SPARE_PORT_COUNT + MAX_PORTS_PER_NODE * self.added_node_count;
        let mut ports = PortBlock::reserve(port_count + spare_count);
        let mut cluster = Cluster {
            settings: self,
            binary,
            port: ports.allocate(port_count),
            supervisor_pid: 0,
            nodes: Vec::new(),
            processes: ProcessGroup::create(),
            volatile_files: VolatileFiles::default(),
            ports,
            _permit: permit,
        };
        cluster.start_supervisor();
        cluster
    }

    /// Calls `attempt` with new clusters until it returns true. The timeout excludes the wait for
    /// CPU capacity, which can last until all other tests have ended.
    #[track_caller]
    pub fn retry_until(self, description: &str, mut attempt: impl FnMut(Cluster) -> bool) {
        let _permit = acquire_permit(&self.binary.clone().unwrap_or_else(find_tercet_binary));
        wait_until(description, DEFAULT_TIMEOUT, || attempt(self.clone().start()));
    }
}

/// A running `tercet dev` cluster. Dropping it kills every process and deletes the data.
pub struct Cluster {
    settings: ClusterBuilder,
    binary: PathBuf,
    port: u16,
    supervisor_pid: u32,
    nodes: Vec<Node>,
    // Fields drop in order: the processes end before their reservations are released.
    processes: ProcessGroup,
    volatile_files: VolatileFiles,
    ports: PortBlock,
    _permit: Arc<ClusterPermit>,
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes.iter().for_each(|node| self.volatile_files.record_process(node.pid));
    }
}

impl Cluster {
    /// Returns a builder for 3 compute nodes of 2 event loops each, and 3 storage nodes.
    pub fn builder() -> ClusterBuilder {
        ClusterBuilder {
            compute_node_count: 3,
            storage_node_count: 3,
            thread_count: 2,
            environment: Vec::new(),
            binary: None,
            has_separate_hosts: false,
            added_node_count: 0,
        }
    }

    /// Starts a cluster with the default settings.
    pub fn start() -> Self {
        Self::builder().start()
    }

    /// The client port of the first compute node.
    pub fn port(&self) -> u16 {
        self.port
    }

    /// The `--data-dir` of `tercet dev`. Tests may put their own files in it.
    pub fn directory(&self) -> &Path {
        self.processes.directory()
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn node(&self, index: NodeIndex) -> &Node {
        &self.nodes[index]
    }

    pub fn node_mut(&mut self, index: NodeIndex) -> &mut Node {
        &mut self.nodes[index]
    }

    pub fn find_nodes(&self, role: Role) -> Vec<NodeIndex> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].role == role).collect()
    }

    pub fn find_nodes_in_zone(&self, zone: &str) -> Vec<NodeIndex> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].zone == zone).collect()
    }

    /// Returns the compute node that `CLUSTER SLOTS` gives for `key`.
    pub fn find_owner(&self, key: impl AsRef<[u8]>) -> NodeIndex {
        let address = self.connect().find_owner_address(key).expect("cannot read the slot map");
        let index = self.nodes.iter().position(|node| node.address == address);
        index.unwrap_or_else(|| panic!("owner address {address} is not in cluster.json"))
    }

    pub fn get_addresses(&self, role: Role) -> Vec<String> {
        self.find_nodes(role).into_iter().map(|index| self.nodes[index].address.clone()).collect()
    }

    /// Returns a cluster-aware client.
    pub fn connect(&self) -> ClusterClient {
        ClusterClient::new(self.get_addresses(Role::Compute))
    }

    /// Returns a `tercet` command, such as `["status", "--json"]`, with `TERCET_CONTROLLERS` set.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = self.build_base_command(&self.binary);
        command
            .args(arguments)
            .env("TERCET_CONTROLLERS", self.get_addresses(Role::Controller).join(","));
        command
    }

    /// Runs [`Self::build_command`], asserts that it succeeds, and returns its standard output.
    #[track_caller]
    pub fn run_command(&self, arguments: &[&str]) -> String {
        let output = self.build_command(arguments).output().expect("cannot start tercet");
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert!(
            output.status.success(),
            "tercet {arguments:?} failed with {}:\n{stdout}{stderr}",
            output.status
        );
        stdout.into_owned()
    }

    /// The process group, for starting programs that must end with the cluster.
    pub fn processes_mut(&mut self) -> &mut ProcessGroup {
        &mut self.processes
    }

    /// Returns an unused port that is reserved for as long as the cluster exists.
    pub fn allocate_port(&mut self) -> u16 {
        self.ports.allocate(1)
    }

    /// Returns the node's log, across restarts.
    pub fn read_log(&self, index: NodeIndex) -> String {
        self.processes.read_log(&self.get_node_name(index))
    }

    /// Sends SIGKILL and waits for the process to end.
    pub fn kill(&self, index: NodeIndex) {
        self.kill_nodes(&[index]);
    }

    /// Sends SIGKILL to all of `indexes` before waiting for any of them.
    pub fn kill_nodes(&self, indexes: &[NodeIndex]) {
        for &index in indexes {
            self.nodes[index].send_signal(Signal::KILL);
        }
        for &index in indexes {
            self.wait_for_exit(index);
        }
    }

    /// Sends SIGTERM and waits for the process to end.
    pub fn terminate(&self, index: NodeIndex) {
        self.nodes[index].send_signal(Signal::TERM);
        self.wait_for_exit(index);
    }

    pub fn wait_for_exit(&self, index: NodeIndex) {
        let description = format!("{} exits", self.get_node_name(index));
        wait_until(&description, DEFAULT_TIMEOUT, || !self.nodes[index].is_running());
    }

    /// Sends SIGSTOP and waits until it has taken effect.
    pub fn pause(&self, index: NodeIndex) {
        self.nodes[index].send_signal(Signal::STOP);
        wait_until("every thread stops", DEFAULT_TIMEOUT, || self.nodes[index].is_stopped());
    }

    /// Sends SIGCONT.
    pub fn resume(&self, index: NodeIndex) {
        self.nodes[index].send_signal(Signal::CONT);
    }

    /// Kills the node if it is running, then runs its `argv`. Does not wait for readiness.
    pub fn restart(&mut self, index: NodeIndex) {
        if self.nodes[index].is_running() {
            self.kill(index);
        }
        self.spawn_node(index);
    }

    /// Gives the next start of a storage node `--accept-data-loss`. The flag stays, as in a unit file.
    pub fn accept_data_loss(&mut self, index: NodeIndex) {
        let log = self.read_log(index);
        let (_, text) = log.rsplit_once("boot_name=").expect("the node has never registered");
        let name = text.split_whitespace().next().unwrap_or_default().to_owned();
        self.nodes[index].set_flag("--accept-data-loss", name);
    }

    pub fn has_variable(&self, name: &str) -> bool {
        self.settings.environment.iter().any(|variable| variable.0 == name)
    }

    pub fn has_separate_hosts(&self) -> bool {
        self.settings.has_separate_hosts
    }

    /// Starts one more compute or storage node in `zone`. Does not wait for readiness.
    pub fn add_node(&mut self, role: Role, zone: &str) -> NodeIndex {
        let index = self.nodes.len();
        self.nodes.push(self.nodes[self.find_nodes(role)[0]].clone());
        let data_directory = self.directory().join(self.get_node_name(index));
        let node = &mut self.nodes[index];
        for flag in node.argv.clone().iter().filter(|argument| argument.ends_with("-listen")) {
            node.set_flag(flag, format!("127.0.0.1:{}", self.ports.allocate(1)));
        }
        node.address = node.get_flag("--listen").expect("argv has no --listen").to_owned();
        node.zone = zone.to_owned();
        node.set_flag("--zone", zone);
        if node.data_dir.is_some() {
            node.set_flag("--data-dir", data_directory.display());
            node.data_dir = Some(data_directory);
        }
        self.spawn_node(index);
        index
    }

    /// Sends SIGTERM to `tercet dev`, asserts a clean exit, and kills the nodes that it did not start.
    pub fn stop_supervisor(&mut self) {
        send_signal(self.supervisor_pid, Signal::TERM);
        let status = wait_for_value("tercet dev exits", DEFAULT_TIMEOUT, || {
            self.processes.get_exit_status(self.supervisor_pid)
        });
        assert!(status.success(), "tercet dev failed with {status}");
        for (index, node) in self.nodes.iter().enumerate().filter(|(_, node)| node.is_running()) {
            assert!(self.processes.is_child(node.pid), "tercet dev left pid {} running", node.pid);
            self.kill(index);
        }
    }

    /// Runs `tercet dev` on the cluster's directory and waits until every slot is served.
    pub fn start_supervisor(&mut self) {
        let cluster_file = self.directory().join("cluster.json");
        let _ = std::fs::remove_file(&cluster_file);
        let mut command = self.build_base_command(&self.binary);
        command.arg("dev").arg("--data-dir").arg(self.directory());
        command.args(["--port", &self.port.to_string()]);
        command.args(["--compute-nodes", &self.settings.compute_node_count.to_string()]);
        command.args(["--storage-nodes", &self.settings.storage_node_count.to_string()]);
        command.args(["--threads", &self.settings.thread_count.to_string()]);
        self.supervisor_pid = self.processes.spawn(&mut command, "dev");
        let json = wait_for_value("cluster.json", 2 * DEFAULT_TIMEOUT, || {
            assert_eq!(
                self.processes.get_exit_status(self.supervisor_pid),
                None,
                "tercet dev exited during start-up"
            );
            std::fs::read(&cluster_file).ok()
        });
        self.nodes =
            serde_json::from_slice::<ClusterFile>(&json).expect("invalid cluster.json").processes;
        self.nodes.iter_mut().for_each(|node| node.set_pid(node.pid));
    }

    fn build_base_command(&self, program: &Path) -> Command {
        let mut command = Command::new(program);
        command.envs(self.settings.environment.iter().cloned());
        command
    }

    fn spawn_node(&mut self, index: NodeIndex) {
        let argv = &self.nodes[index].argv;
        let mut command = self.build_base_command(Path::new(&argv[0]));
        let name = self.get_node_name(index);
        command.envs(self.has_separate_hosts().then_some(("TERCET_HOST", &name)));
        let pid = self.processes.spawn(command.args(&argv[1..]), &name);
        self.nodes[index].set_pid(pid);
    }

    /// Returns the name that `tercet dev` uses for the node's log, such as `storage-1`.
    pub fn get_node_name(&self, index: NodeIndex) -> String {
        let role = self.nodes[index].role;
        let index_in_role = self.nodes[..index].iter().filter(|node| node.role == role).count();
        format!("{role:?}-{index_in_role}").to_lowercase()
    }
}

/// Field 22 of `/proc/PID/stat`. Field 2 ends with the last parenthesis.
fn read_start_time(pid: u32) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    text.rsplit_once(") ")?.1.split(' ').nth(19)?.parse().ok()
}

#[track_caller]
fn send_signal(pid: u32, signal: Signal) {
    let result = kill_process(Pid::from_raw(pid as i32).expect("pid is 0"), signal);
    result.unwrap_or_else(|error| panic!("cannot send {signal:?} to pid {pid}: {error}"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_process_with_the_same_pid_is_not_the_node() {
        let (pid, (zone, address, data_dir, argv)) = (std::process::id(), Default::default());
        let start_time = read_start_time(pid);
        let node = Node { role: Role::Compute, zone, pid, address, data_dir, argv, start_time };
        assert!(node.is_running());
        assert!(!Node { start_time: start_time.map(|time| time - 1), ..node }.is_running());
    }
}
