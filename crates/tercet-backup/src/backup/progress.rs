//! Tells the controllers how recent the backup is. They keep reporting that after the command has
//! died, which is when it matters.

use std::time::Duration;

use anyhow::Result;
use tercet_cluster::status::BackupStatus;
use tercet_controller_client::ControllerClient;
use tercet_loader::CONTROLLER_TIMEOUT;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::format::Manifest;

#[derive(Clone)]
pub struct Progress {
    controller: ControllerClient,
    status: watch::Sender<BackupStatus>,
}

impl Progress {
    pub fn new(controller: ControllerClient, is_continuous: bool) -> Self {
        let status = watch::Sender::new(BackupStatus { is_continuous, ..BackupStatus::default() });
        Self { controller, status }
    }

    /// `stored_bytes` is the size of the backup that `manifest` extends.
    pub fn record_increment(&self, manifest: &Manifest, has_gap: bool, stored_bytes: u64) {
        self.status.send_modify(|status| {
            status.restorable_time_ms = status.restorable_time_ms.max(manifest.start_ms);
            status.stored_bytes = stored_bytes;
            status.gap_count += u64::from(has_gap);
        });
    }

    /// A failure is only logged, since the backup itself is intact.
    pub async fn publish(&self) {
        let swap = async || -> Result<()> {
            let (topology, status) = (self.controller.get_topology(), *self.status.borrow());
            if BackupStatus::read(&topology)
                .is_some_and(|old| old.restorable_time_ms >= status.restorable_time_ms)
            {
                return Ok(());
            }
            let key = BackupStatus::METADATA_KEY;
            let revision = topology.metadata.get(key).map(|entry| entry.revision);
            let swap = self.controller.swap_metadata(
                key.to_owned(),
                revision,
                Some(status.encode().into()),
            );
            Ok(timeout(CONTROLLER_TIMEOUT, swap).await??)
        };
        if let Err(error) = swap().await {
            tracing::warn!("cannot report the backup to the controllers: {error:#}");
        }
    }

    /// Every node receives each report, so they are at least `interval` apart.
    pub async fn publish_changes(self, interval: Duration) {
        let mut changes = self.status.subscribe();
        while changes.changed().await.is_ok() {
            self.publish().await;
            sleep(interval).await;
        }
    }
}
