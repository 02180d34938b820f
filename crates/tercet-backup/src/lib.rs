//! `tercet backup` and `tercet restore`. `docs/backup.md` is the manual.
//!
//! A *backup* is a directory of numbered *increments*. Increment 0 has a snapshot of every slot,
//! and each later one has the records committed since. Data is read from storage nodes only, and
//! restored through compute nodes, so the target may have another size, hash seed or release.

mod backup;
mod format;
mod location;
mod restore;

pub use backup::{BackupArgs, run_backup};
pub use restore::{ListBackupsArgs, RestoreArgs, run_list_backups, run_restore};

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tercet_controller_client::ControllerClient;
use tercet_net::{Network, NetworkConfig};

const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(10);

async fn connect_to_cluster(config: &NetworkConfig) -> Result<(Network, ControllerClient)> {
    let network = Network::for_admin(config)?;
    let controller = ControllerClient::spawn(network.clone(), config.controllers.clone());
    let topology = tokio::time::timeout(CONTROLLER_TIMEOUT, controller.read_topology())
        .await
        .ok()
        .with_context(|| {
            format!(
                "no controller leader among {} answered within {CONTROLLER_TIMEOUT:?}",
                config.controllers.join(",")
            )
        })?;
    ensure!(!topology.slots.is_empty(), "the cluster has not assigned its slots yet");
    Ok((network, controller))
}
