//! The checks of a registration that depend on which processes are running.
//!
//! The leader makes them before it proposes the command. The state machine has no reports, and must
//! apply the entries of earlier releases as those did.

use std::time::Duration;

use super::Planner;
use crate::{ClientCommand, ClusterState, ControllerError};

/// A running compute node has connected to a new leader after this long.
const CONNECTION_DELAY: Duration = Duration::from_secs(2);

impl Planner {
    /// Whether `command` would displace a process that does not report, but may only be paused or
    /// on its way to a new leader. The caller waits, which ends within seconds.
    pub fn may_displace_process(&self, state: &ClusterState, command: &ClientCommand) -> bool {
        let topology = state.topology();
        match command {
            ClientCommand::RegisterCompute { registration, .. } => {
                let may_be_running = |process, is_down: bool| {
                    let reports = || self.reports.iter_storage_reports();
                    let is_connected = reports().any(|report| {
                        report.healthy.contains(&process) || report.expired.contains(&process)
                    });
                    let has_exited = reports().any(|report| report.closed.contains(&process));
                    !has_exited && (is_connected || !is_down)
                };
                self.last_plan_time < self.start_time + CONNECTION_DELAY
                    && topology.compute_nodes.iter().any(|(&id, node)| {
                        node.address == registration.address
                            && node.incarnation != registration.incarnation
                            && may_be_running((id, node.incarnation), node.is_down)
                    })
            }
            ClientCommand::RegisterStorage(registration) => {
                let disk_node = state.find_disk(registration.disk_uuid).map(|(node, _)| node);
                // A plain restart has both the disk and the address.
                topology.storage_nodes.iter().any(|(&id, node)| {
                    !node.is_down
                        && (disk_node == Some(id)) != (node.address == registration.address)
                })
            }
            _ => false,
        }
    }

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
