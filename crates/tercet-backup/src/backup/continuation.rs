//! Appends to the backups of the previous command until the new snapshot has ended, which leaves no gap.

use anyhow::Result;
use futures_util::future::join_all;
use tercet_archive::{Location, is_damage};
use tercet_reader::{LogGap, NamedPosition, Source};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::increment::{BackupWriter, IncrementSummary};
use super::progress::Progress;
use super::resumption::find_previous_backups;
use super::schedule::Schedule;
use super::{BackupArgs, MAX_RETRY_INTERVAL};

/// Of the new backup's first snapshot.
#[derive(Clone, Copy, PartialEq)]
pub enum SnapshotState {
    Running,
    Complete,
    /// The command is stopping, so the continuation has its last increment.
    Abandoned,
}

pub struct Continuation<'a> {
    pub args: &'a BackupArgs,
    pub source: &'a Source,
    pub location: &'a Location,
    pub progress: &'a Progress,
    pub schedule: &'a Schedule,
    pub position: &'a NamedPosition,
    pub snapshot_state: watch::Receiver<SnapshotState>,
}

impl Continuation<'_> {
    /// Returns the last increment of the latest backup, if that was continued to the end.
    pub async fn continue_backups(&self, new_name: &str) -> Option<IncrementSummary> {
        let backups = loop {
            let is_last = *self.snapshot_state.borrow() != SnapshotState::Running;
            let find = find_previous_backups(self.location, self.source.cluster_id, new_name);
            let result = timeout(self.args.progress_timeout, find).await;
            match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Err(error) if !is_last => self.wait_after(error).await,
                result => break result,
            }
        };
        let results = match backups {
            Ok(backups) => {
                let is_only = backups.len() == 1;
                join_all(backups.into_iter().map(|end| self.continue_backup(end, is_only))).await
            }
            Err(error) => vec![Err(error)],
        };
        // The latest backup comes first.
        if results.first().is_some_and(Result::is_err) {
            self.progress.record_gap();
        }
        let last = results.first().and_then(|result| result.as_ref().ok()).copied();
        for error in results.into_iter().filter_map(Result::err) {
            tracing::warn!("the times since the previous backup cannot be restored: {error:#}");
        }
        last
    }

    /// The attempt after the snapshot is not repeated, since the new backup waits for it.
    async fn continue_backup(
        &self,
        previous: (String, usize),
        is_only: bool,
    ) -> Result<IncrementSummary> {
        let Self { args, source, location, progress, .. } = *self;
        let mut writer = None;
        loop {
            let (state, start) = (*self.snapshot_state.borrow(), Instant::now());
            let is_last = state != SnapshotState::Running;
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
                writer.write_increment(state == SnapshotState::Abandoned).await
            };
            match write_increment.await {
                Ok(_) if !is_last => {
                    // As during any snapshot beside a backup.
                    if is_only && self.schedule.is_urgent() {
                        self.position.advance_to(start);
                    }
                    self.wait_for_next_attempt(args.archive_interval).await;
                }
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
        let mut state = self.snapshot_state.clone();
        tokio::select! {
            () = self.schedule.wait_for_next_upload(Instant::now(), interval) => {}
            _ = state.wait_for(|&state| state != SnapshotState::Running) => {}
        }
    }
}
