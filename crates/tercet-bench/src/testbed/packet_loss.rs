//! Real packet loss on the links between nodes, so that the kernel's own retransmissions are measured.

use std::process::Command;

use anyhow::{Context, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use tercet_testkit::{Node, Role};

/// Runs `action` on a thread that has a network namespace of its own. Its threads and child
/// processes inherit the namespace, so their packet filter affects nothing else on the machine.
pub(crate) fn run_in_network_namespace<T: Send>(
    action: impl FnOnce() -> anyhow::Result<T> + Send,
) -> anyhow::Result<T> {
    let enter_and_run = || {
        // SAFETY: only `UnshareFlags::FILES` can invalidate file descriptors.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
            .context("cannot create a network namespace, which requires root")?;
        run_program("ip", &["link", "set", "lo", "up"])?;
        action()
    };
    std::thread::scope(|scope| crate::experiment::join_thread(scope.spawn(enter_and_run)))
}

/// Drops `percent` of the packets to and from the storage nodes and controllers of `nodes`. Call it
/// only within [`run_in_network_namespace`].
pub(crate) fn start_packet_loss(nodes: &[Node], percent: u8) -> anyhow::Result<()> {
    let servers = nodes.iter().filter(|node| node.role != Role::Compute);
    let ports = Vec::from_iter(servers.filter_map(|node| Some(node.address.rsplit_once(':')?.1)));
    let ports = ports.join(",");
    let format_rule =
        |field| format!("tcp {field} {{ {ports} }} numgen random mod 100 < {percent} drop;");
    let rules = ["sport", "dport"].map(format_rule).join(" ");
    // The sender is told of a drop in the output hook, and would retransmit at once.
    let chain = format!("chain input {{ type filter hook input priority 0; {rules} }}");
    run_program("nft", &[&format!("table ip loss {{ {chain}; }}")])
}

fn run_program(program: &str, arguments: &[&str]) -> anyhow::Result<()> {
    let output = Command::new(program).args(arguments).output();
    let output = output.with_context(|| format!("cannot run {program}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} {arguments:?} failed: {message}");
    Ok(())
}
