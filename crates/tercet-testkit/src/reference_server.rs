//! A real Redis or Valkey server, for comparison and migration tests.

use std::path::Path;
use std::process::Command;

use crate::{Connection, DEFAULT_TIMEOUT, PortBlock, ProcessGroup, Value, wait_until};

/// A Redis or Valkey process on a loopback port, without persistence unless `arguments` enable it.
pub struct ReferenceServer {
    port: u16,
    processes: ProcessGroup,
    _ports: PortBlock,
}

impl ReferenceServer {
    /// Starts `program` (`valkey-server` or `redis-server`) from `PATH` in standalone mode.
    pub fn start(program: &str, arguments: &[&str]) -> Self {
        let mut ports = PortBlock::reserve(2);
        let port = ports.allocate(2);
        let mut processes = ProcessGroup::create();
        let mut command = Command::new(program);
        command.args(["--bind", "127.0.0.1", "--save", "", "--port", &port.to_string()]);
        command
            .args(["--cluster-port", &(port + 1).to_string()])
            .args(arguments)
            .current_dir(processes.directory());
        let pid = processes.spawn(&mut command, "server");
        let mut server = Self { port, processes, _ports: ports };
        wait_until("the reference server answers PING", DEFAULT_TIMEOUT, || {
            assert_eq!(
                server.processes.get_exit_status(pid),
                None,
                "{program} exited during start-up"
            );
            let reply = Connection::open(&server.address())
                .and_then(|mut connection| connection.try_call(["PING"]));
            reply.is_ok_and(
                |reply| !matches!(&reply, Value::Error(message) if message.starts_with("LOADING")),
            )
        });
        server
    }

    /// Starts `program` as a one-node cluster that owns every slot.
    pub fn start_in_cluster_mode(program: &str, arguments: &[&str]) -> Self {
        let cluster_arguments = ["--cluster-enabled", "yes", "--cluster-announce-ip", "127.0.0.1"];
        let server = Self::start(program, &[&cluster_arguments, arguments].concat());
        let mut connection = server.connect();
        connection.call(["CLUSTER", "ADDSLOTSRANGE", "0", "16383"]);
        wait_until("cluster_state:ok", DEFAULT_TIMEOUT, || {
            connection
                .call(["CLUSTER", "INFO"])
                .as_bytes()
                .is_some_and(|text| text.starts_with(b"cluster_state:ok"))
        });
        server
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    pub fn address(&self) -> String {
        format!("127.0.0.1:{}", self.port)
    }

    /// The working directory, where `SAVE` writes `dump.rdb`.
    pub fn directory(&self) -> &Path {
        self.processes.directory()
    }

    pub fn connect(&self) -> Connection {
        Connection::open(&self.address()).expect("cannot connect to the reference server")
    }
}
