//! Unmodified third-party software against real clusters. Run through `cargo xtask test`, which
//! installs that software and builds the `tercet` binary.

mod compare_and_set;
mod conformance;
mod crash_order;
mod default_settings;
mod examples;
mod failover;
mod game;
mod json;
mod ordered_writes;
mod pipelines;
mod replica_reads;
mod scan;
mod tools;
mod trade;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tercet_testkit::{Cluster, ProcessGroup, Role, wait_for_value};

const PROGRAM_TIMEOUT: Duration = Duration::from_secs(300);

/// Resolves a path relative to this crate.
fn resolve_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(path)
}

/// Returns a command that runs the Python or JavaScript file at `path`.
fn build_script_command(path: &str) -> Command {
    let mut command = Command::new(if path.ends_with(".py") { "python" } else { "node" });
    command.arg(resolve_path(path));
    command
}

fn get_client_ports(cluster: &Cluster) -> Vec<u16> {
    (cluster.port()..).take(cluster.find_nodes(Role::Compute).len()).collect()
}

#[track_caller]
fn wait_for_success(processes: &mut ProcessGroup, pid: u32, log_name: &str) -> String {
    let status = wait_for_value(&format!("{log_name} exits"), PROGRAM_TIMEOUT, || {
        processes.get_exit_status(pid)
    });
    assert!(status.success(), "{log_name} failed with {status}");
    processes.read_log(log_name)
}

/// Runs `command`, asserts that it succeeds, and returns its output.
#[track_caller]
fn run_program(command: &mut Command) -> String {
    let mut processes = ProcessGroup::create();
    let pid = processes.spawn(command, "program");
    wait_for_success(&mut processes, pid, "program")
}
