//! Requests are inline commands, and replies are compared in their `Debug` form.

use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};

use tercet_testkit::{
    Cluster, ClusterBuilder, Connection, DEFAULT_TIMEOUT, Role, Value, wait_until,
};

pub fn configure_single_node() -> ClusterBuilder {
    Cluster::builder().compute_nodes(1)
}

pub fn start_single_node() -> Cluster {
    configure_single_node().start()
}

/// Moves every slot off the node that owns `key`.
pub fn drain_owner(cluster: &Cluster, key: &str) {
    cluster.run_command(&["drain", &cluster.node(cluster.find_owner(key)).address]);
}

pub fn read_peak_rss_bytes(cluster: &Cluster) -> usize {
    let pid = cluster.node(cluster.find_nodes(Role::Compute)[0]).pid;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

pub struct Client(pub Connection);

impl Client {
    pub fn connect(address: &str) -> Self {
        Self(Connection::open(address).unwrap())
    }

    pub fn connect_to_owner(cluster: &Cluster, key: &str) -> Self {
        Self::connect(&cluster.node(cluster.find_owner(key)).address)
    }

    /// Names a client library, as its handshake would.
    pub fn set_library(mut self, name: &str, version: &str) -> Self {
        let commands = format!("CLIENT SETINFO LIB-NAME {name}\nCLIENT SETINFO LIB-VER {version}");
        self.assert_replies(&commands, "+OK | +OK");
        self
    }

    pub fn connect_to_first(cluster: &Cluster) -> Self {
        Self::connect(&cluster.get_addresses(Role::Compute)[0])
    }

    pub fn connect_to_all(cluster: &Cluster) -> Vec<Self> {
        cluster.get_addresses(Role::Compute).iter().map(|address| Self::connect(address)).collect()
    }

    /// Unlike a drop, this takes effect even while another test's starting child holds the descriptor.
    pub fn close(self) {
        _ = self.0.close_output();
    }

    /// Sends the lines of `commands` in one write.
    pub fn send(&mut self, commands: &str) {
        self.0.send_raw(format!("{commands}\n").as_bytes()).unwrap();
    }

    #[track_caller]
    pub fn receive(&mut self) -> Value {
        self.0.receive().unwrap()
    }

    #[track_caller]
    pub fn call(&mut self, command: &str) -> Value {
        self.send(command);
        self.receive()
    }

    /// Checks the next replies. `expected` separates them with ` | `, and uses `'` for `"`. One
    /// that ends with `...` is a prefix.
    #[track_caller]
    pub fn assert_received(&mut self, expected: &str) {
        for expected_reply in expected.split(" | ") {
            let actual = format!("{:?}", self.receive()).replace('"', "'");
            match expected_reply.strip_suffix("...") {
                Some(prefix) => {
                    assert!(actual.starts_with(prefix), "{actual} lacks prefix {prefix}")
                }
                None => assert_eq!(actual, expected_reply),
            }
        }
    }

    #[track_caller]
    pub fn assert_replies(&mut self, commands: &str, expected: &str) {
        self.send(commands);
        self.assert_received(expected);
    }

    #[track_caller]
    pub fn assert_closed(&mut self) {
        let error = self.0.receive().unwrap_err();
        assert!(matches!(error.kind(), UnexpectedEof | ConnectionReset), "{error}");
    }

    #[track_caller]
    pub fn call_for_text(&mut self, command: &str) -> String {
        let reply = self.call(command);
        reply.as_str().unwrap_or_else(|| panic!("{command} returned {reply:?}")).to_owned()
    }

    #[track_caller]
    pub fn read_info_counter(&mut self, name: &str) -> u64 {
        let info = self.call_for_text("INFO");
        let value = info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        value.unwrap().parse().unwrap()
    }

    /// Repeats `command` until the `Debug` form of its reply contains `text`.
    #[track_caller]
    pub fn wait_for_reply(&mut self, command: &str, text: &str) {
        wait_until(text, DEFAULT_TIMEOUT, || format!("{:?}", self.call(command)).contains(text));
    }

    #[track_caller]
    pub fn wait_for_blocked_clients(&mut self, count: usize) {
        self.wait_for_reply("INFO clients", &format!("blocked_clients:{count}\\r"));
    }
}
