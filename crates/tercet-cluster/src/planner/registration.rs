//! The checks of a registration that depend on which processes are running.
//!
//! The leader makes them before it proposes the command. The state machine has no reports, and must
//! apply the entries of earlier releases as those did.

use super::Planner;
use crate::{ClientCommand, ClusterState, ControllerError};

impl Planner {
    /// `AddressInUse` and `DiskInUse` also result while the last report of a process that has ended
    /// is current, so the caller repeats the check for longer than that.
    pub fn check_registration(
        &self,
        state: &ClusterState,
        command: &ClientCommand,
    ) -> Result<(), ControllerError> {
        let topology = state.topology();
        match command {
            ClientCommand::RegisterCompute { registration, .. } => {
                topology.check_zone(&registration.zone)?;
                let is_in_use = topology.compute_nodes.iter().any(|(&id, node)| {
                    node.address == registration.address
                        && node.incarnation != registration.incarnation
                        && self.reports.is_compute_connected((id, node.incarnation))
                });
                if is_in_use {
                    return Err(ControllerError::AddressInUse(registration.address.clone()));
                }
            }
            ClientCommand::RegisterStorage(registration) => {
                let disk = state.find_disk(registration.disk_uuid);
                for (&id, node) in &topology.storage_nodes {
                    let error = match disk {
                        Some((disk_node, incarnation)) if disk_node == id => {
                            if incarnation == registration.incarnation {
                                continue;
                            }
                            ControllerError::DiskInUse
                        }
                        _ if node.address == registration.address && !node.is_superseded => {
                            ControllerError::AddressInUse
                        }
                        _ => continue,
                    };
                    if self.reports.has_storage_report(id) {
                        return Err(error(node.address.clone()));
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}
