//! Tells the controllers how recent the backup is. They keep reporting that after the command has
//! died, which is when it matters.

use std::time::Duration;

use anyhow::Result;
use tercet_cluster::status::BackupStatus;
use tercet_loader::CONTROLLER_TIMEOUT;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::increment::IncrementSummary;
use crate::reader::Source;

#[derive(Clone)]
pub struct Progress {
    source: Source,
    status: watch::Sender<BackupStatus>,
}

impl Progress {
    pub fn new(source: Source, is_continuous: bool) -> Self {
        // The alert needs an increase, also if the previous command has reported a gap.
        let previous = BackupStatus::read(&source.controller.get_topology());
        let gap_count = previous.map_or(0, |status| status.gap_count);
        let status = watch::Sender::new(BackupStatus {
            is_continuous,
            gap_count,
            ..BackupStatus::default()
        });
        Self { source, status }
    }

    pub fn record_increment(&self, increment: &IncrementSummary) {
        self.status.send_modify(|status| {
            status.restorable_time_ms = status.restorable_time_ms.max(increment.start_ms);
            status.stored_bytes = increment.stored_bytes;
            status.gap_count += u64::from(increment.has_gap);
        });
    }

    pub fn record_gap(&self) {
        self.status.send_modify(|status| status.gap_count += 1);
    }

    /// A failure is only logged, since the backup itself is intact.
    pub async fn publish(&self) {
        let swap = async || -> Result<()> {
            let controller = &self.source.controller;
            let (topology, status) = (controller.get_topology(), *self.status.borrow());
            if status.restorable_time_ms == 0 {
                return Ok(());
            }
            // A time in the future came from a wrong clock, and would hide a dead command.
            if let Some(old) = BackupStatus::read(&topology)
                && old.restorable_time_ms >= status.restorable_time_ms
                && old.restorable_time_ms <= *self.source.read_clock().await?.end()
            {
                return Ok(());
            }
            let key = BackupStatus::METADATA_KEY;
            let revision = topology.metadata.get(key).map(|entry| entry.revision);
            let swap =
                controller.swap_metadata(key.to_owned(), revision, Some(status.encode().into()));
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
