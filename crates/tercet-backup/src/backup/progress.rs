//! Tells the controllers how recent the backup is. They keep reporting that after the command has
//! died, which is when it matters.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tercet_cluster::status::BackupStatus;
use tercet_loader::CONTROLLER_TIMEOUT;
use tercet_reader::Source;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use super::MAX_REPORT_INTERVAL;
use super::increment::IncrementSummary;

#[derive(Default)]
struct Reports {
    last_own: Option<BackupStatus>,
    /// When this command last replaced the report of another continuous backup.
    last_other_time: Option<Instant>,
}

#[derive(Clone)]
pub struct Progress {
    source: Source,
    status: watch::Sender<BackupStatus>,
    report_trigger: Arc<Notify>,
    reports: Arc<Mutex<Reports>>,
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
        Self { source, status, report_trigger: Arc::default(), reports: Arc::default() }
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
            let (topology, mut status) = (controller.get_topology(), *self.status.borrow());
            if status.restorable_time_ms == 0 {
                return Ok(());
            }
            let old = BackupStatus::read(&topology);
            // A time in the future came from a wrong clock, and would hide a dead command.
            if let Some(old) = old
                && old.restorable_time_ms > status.restorable_time_ms
                && old.restorable_time_ms <= *self.source.read_clock().await?.end()
            {
                if !status.is_continuous {
                    return Ok(());
                }
                status.restorable_time_ms = old.restorable_time_ms;
                status.gap_count = status.gap_count.max(old.gap_count);
            }
            self.record_report(old, status);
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

    fn record_report(&self, old: Option<BackupStatus>, new: BackupStatus) {
        let mut reports = self.reports.lock();
        if let Some(own) = reports.last_own.replace(new)
            && old.is_some_and(|old| old.is_continuous && old != own)
        {
            reports.last_other_time = Some(Instant::now());
        }
    }

    /// Ends the wait for the next periodic report, unless another continuous backup runs. The cluster
    /// counts the reports of both together, so early ones would free a log that the other needs.
    pub fn request_report(&self) {
        let other_time = self.reports.lock().last_other_time;
        if other_time.is_none_or(|time| time.elapsed() > 3 * MAX_REPORT_INTERVAL) {
            self.report_trigger.notify_one();
        }
    }

    /// Also reports without a new upload, so that the cluster keeps the log for the next one. Every
    /// node receives each report, so they are `interval` apart.
    pub async fn publish_periodically(self, interval: Duration) {
        _ = self.status.subscribe().wait_for(|status| status.restorable_time_ms > 0).await;
        loop {
            self.publish().await;
            _ = timeout(interval, self.report_trigger.notified()).await;
        }
    }
}
