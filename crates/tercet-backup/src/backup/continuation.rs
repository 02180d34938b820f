//! Appends to the backups of the previous command until the new snapshot has ended, which leaves no gap.

use anyhow::Result;
use futures_util::future::join_all;
use tercet_archive::{Location, is_damage};
use tercet_reader::{LogGap, Source};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::increment::BackupWriter;
use super::progress::Progress;
use super::resumption::find_previous_backups;
use super::schedule::Schedule;
use super::{BackupArgs, MAX_RETRY_INTERVAL};

pub struct Continuation<'a> {
    pub args: &'a BackupArgs,
    pub source: &'a Source,
    pub location: &'a Location,
    pub progress: &'a Progress,
    pub schedule: &'a Schedule,
    /// Whether the new snapshot has ended.
    pub is_created: watch::Receiver<bool>,
}

impl Continuation<'_> {
    pub async fn continue_backups(&self, new_name: &str) {
        let backups = loop {
            let is_last = *self.is_created.borrow();
            let find = find_previous_backups(self.location, self.source.cluster_id, new_name);
            let result = timeout(self.args.progress_timeout, find).await;
            match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Err(error) if !is_last => self.wait_after(error).await,
                result => break result,
            }
        };
        let results = match backups {
            Ok(backups) => join_all(backups.into_iter().map(|end| self.continue_backup(end))).await,
            Err(error) => vec![Err(error)],
        };
        // The latest backup comes first.
        if results.first().is_some_and(Result::is_err) {
            self.progress.record_gap();
        }
        for error in results.into_iter().filter_map(Result::err) {
            tracing::warn!("the times since the previous backup cannot be restored: {error:#}");
        }
    }

    /// The attempt after the snapshot is not repeated, since the new backup waits for it.
    async fn continue_backup(&self, previous: (String, usize)) -> Result<()> {
        let Self { args, source, location, progress, .. } = *self;
        let mut writer = None;
        loop {
            let is_last = *self.is_created.borrow();
            let write_increment = async {
                let writer = match &mut writer {
                    Some(writer) => writer,
                    None => {
                        let (source, progress) = (source.clone(), progress.clone());
                        let resume =
                            BackupWriter::resume(args, source, location, &previous, progress);
                        writer.insert(resume.await?)
                    }
                };
                writer.write_increment(false).await.map(drop)
            };
            match write_increment.await {
                Ok(()) if !is_last => self.wait_for_next_attempt(args.archive_interval).await,
                Err(error) if !is_last && !error.is::<LogGap>() && !is_damage(&error) => {
                    self.wait_after(error).await;
                }
                result => return result,
            }
        }
    }

    async fn wait_after(&self, error: anyhow::Error) {
        tracing::error!("cannot continue the previous backup; retrying: {error:#}");
        self.wait_for_next_attempt(self.args.archive_interval.min(MAX_RETRY_INTERVAL)).await;
    }

    async fn wait_for_next_attempt(&self, interval: std::time::Duration) {
        let mut is_created = self.is_created.clone();
        tokio::select! {
            () = self.schedule.wait_for_next_upload(Instant::now(), interval) => {}
            _ = is_created.wait_for(|&is_created| is_created) => {}
        }
    }
}
