//! Tells a demotion by this release's `tercet demote` from any other.
//!
//! After the former, a planned promotion of the standby first changes the source's role to a handover. The previous
//! release leaves the role unchanged, so it does not show whether the standby accepts writes.

use anyhow::{Result, ensure};
use tercet_cluster::{StandbyRole, StandbyState, Topology};
use tercet_controller_client::ControllerClient;

use super::relay::swap_value;

/// Has IDs of roles, as little-endian words.
const KEY: &str = "cluster/standby-demotions";

pub fn is_unguarded_demotion(topology: &Topology) -> bool {
    let ids = topology.metadata.get(KEY).map_or(&[][..], |entry| entry.value.as_chunks().0);
    StandbyRole::find(topology).is_some_and(|role| {
        matches!(role.state, StandbyState::Demoting | StandbyState::Demoted)
            && !ids.contains(&role.id.get().to_le_bytes())
    })
}

/// Precedes the change to `new_role`. It keeps the current role's ID, since that change may not happen.
pub async fn record_demotion(
    controller: &ControllerClient,
    topology: &Topology,
    new_role: StandbyRole,
) -> Result<()> {
    let old_role = StandbyRole::find(topology).filter(|role| role.state.is_demoted());
    let ids = old_role.into_iter().chain([new_role]).flat_map(|role| role.id.get().to_le_bytes());
    ensure!(
        swap_value(controller, topology, KEY, ids.collect()).await?,
        "another process is changing the cluster's role"
    );
    Ok(())
}
