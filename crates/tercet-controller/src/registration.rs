//! Holds a registration until the process that it replaces has stopped reporting.

use std::time::Duration;

use tercet_cluster::{ClientCommand, ControllerError};
use tokio::time::{Instant, sleep};

use crate::leader::Leader;
use crate::raft::RaftNode;

/// Longer than a report stays current, so a process that is still reporting after it is running.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the reason to refuse `command`, if it is a registration and there is one.
pub async fn find_refusal(
    node: &RaftNode,
    leader: &Leader,
    command: &ClientCommand,
) -> anyhow::Result<Option<ControllerError>> {
    if !matches!(command, ClientCommand::RegisterCompute { .. } | ClientCommand::RegisterStorage(_))
    {
        return Ok(None);
    }
    let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
    loop {
        let state = node.read_state().await?;
        let result = leader.planner.lock().check_registration(&state, command);
        match result {
            Err(ControllerError::AddressInUse(_) | ControllerError::DiskInUse(_))
                if Instant::now() < deadline => {}
            result => return Ok(result.err()),
        }
        sleep(POLL_INTERVAL).await;
    }
}
