//! A starting node's part in the recovery of replica sets that the controllers have lost, and of damaged zones.

use std::sync::Arc;

use tercet_cluster::{ControllerError, DATA_LOSS_KEY, Topology};
use tercet_controller_client::ControllerClient;
use tercet_engine::fs::LocalFileSystem;
use tercet_log::NodeId;

use crate::node::RecoveredDisk;

/// Returns the first topology that the registered node `id` may follow.
pub(super) async fn wait_for_valid_topology(
    disk: &mut RecoveredDisk<LocalFileSystem>,
    id: NodeId,
    controller: &ControllerClient,
) -> anyhow::Result<Arc<Topology>> {
    let mut topologies = controller.watch_topology();
    loop {
        let topology = topologies.borrow_and_update().clone();
        let Some(key) = topology.format_inventory_key(id) else {
            match disk.check_topology(id, &topology) {
                Err(error) => {
                    tracing::error!("{error}");
                    // Otherwise new epochs would hide the loss from the next start.
                    controller.start_replica_recovery().await?;
                    continue;
                }
                Ok(()) => return Ok(topology),
            }
        };
        disk.require_all_replicas()?;
        let inventory = disk.build_inventory().encode();
        let entry = topology.metadata.get(&key);
        if entry.is_some_and(|entry| entry.value == inventory) {
            tracing::warn!("waiting for `tercet recover-replicas`; see docs/controller.md");
            topologies.wait_for(|topology| !topology.metadata.contains_key(&key)).await?;
            continue;
        }
        let revision = entry.map(|entry| entry.revision);
        match controller.swap_metadata(key, revision, Some(inventory)).await {
            Ok(()) | Err(ControllerError::RevisionMismatch) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

/// Tells the log's readers that they must verify their positions. A full store must not prevent the recovery.
pub(super) async fn record_data_loss(controller: &ControllerClient) {
    loop {
        let topology = controller.read_topology().await;
        let revision = topology.metadata.get(DATA_LOSS_KEY).map(|entry| entry.revision);
        let value = Some(topology.encode_data_loss_epoch());
        match controller.swap_metadata(DATA_LOSS_KEY.into(), revision, value).await {
            Err(ControllerError::RevisionMismatch) => {}
            Err(error) => {
                return tracing::error!(%error, "cannot record the data loss; start all readers of the log over");
            }
            Ok(()) => return,
        }
    }
}
