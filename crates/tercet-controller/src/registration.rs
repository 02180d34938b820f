//! The leader's checks of commands that depend on which processes are running.

use std::time::Duration;

use tercet_cluster::{ClientCommand, ControllerError};
use tokio::time::{Instant, sleep};

use crate::leader::Leader;
use crate::raft::RaftNode;

/// Longer than a report stays current, so a process that is still reporting after it is running.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the reason to refuse `command`, if there is one. A registration first waits until the
/// process that it replaces has stopped reporting.
pub async fn find_refusal(
    node: &RaftNode,
    leader: &Leader,
    command: &ClientCommand,
) -> anyhow::Result<Option<ControllerError>> {
    match *command {
        ClientCommand::RegisterCompute { .. } | ClientCommand::RegisterStorage(_) => {}
        ClientCommand::RaiseClusterVersion(version) => {
            let upgrade =
                node.peer_versions.get_upgrade_status(&leader.get_status(), Some(version));
            let upgrade = upgrade.filter(|upgrade| !upgrade.outdated_processes.is_empty());
            return Ok(upgrade.map(ControllerError::OutdatedProcesses));
        }
        _ => return Ok(None),
    }
    let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
    loop {
        let state = node.read_state().await?;
        let (result, may_displace) = {
            let planner = leader.planner.lock();
            (
                planner.check_registration(&state, command),
                planner.may_displace_process(&state, command),
            )
        };
        match result {
            Err(ControllerError::AddressInUse(_) | ControllerError::DiskInUse(_))
                if Instant::now() < deadline => {}
            Ok(()) if may_displace => {}
            result => return Ok(result.err()),
        }
        sleep(POLL_INTERVAL).await;
    }
}
