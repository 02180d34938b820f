//! Writes one increment: advances every slot past the writes acknowledged before it started, and
//! ends all slots at one time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use tercet_archive::Location;
use tercet_archive::format::{
    Checkpoint, FORMAT_3_CLUSTER_VERSION, Frame, Manifest, compute_digests, format_checkpoint_path,
    format_manifest_path,
};
use tercet_loader::CONTROLLER_TIMEOUT;
use tercet_log::{Lsn, Slot, SlotRange};
use tercet_net::clock::read_wall_clock_ms;
use tercet_reader::{
    Cut, ItemSink, MAX_DIFFERENCE_MS, Position, Round, RoundOptions, Source, estimate_time_ms,
};
use tokio::time::{sleep, timeout};

use super::BackupArgs;
use super::metadata::MetadataTracker;
use super::object_writer::{Destination, ObjectWriter};
use super::progress::Progress;
use super::reservation::Reservation;
use super::resumption::acquire_continuation;
use super::schedule::MAX_URGENT_INTERVAL;

/// Archiving goes on without the controllers, so most increments wait only this long for them.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Each further one means that the log has expired during the previous round.
const MAX_ROUND_COUNT: usize = 10;
/// Between two manifests with an `lsn_index`. A reader reads up to this much that it does not need.
const LSN_INDEX_INTERVAL_BYTES: u64 = 1 << 30;

/// What an increment adds to its backup.
#[derive(Clone, Copy)]
pub struct IncrementSummary {
    pub start_ms: u64,
    /// After this long, any reading of the cluster's time is past the manifest's `end_ms`.
    pub clock_uncertainty: Duration,
    /// Of the whole backup.
    pub stored_bytes: u64,
    pub has_gap: bool,
    /// Whether it is known to have the libraries, users and settings as of `start_ms`.
    pub is_metadata_confirmed: bool,
}

pub struct BackupWriter {
    pub name: String,
    source: Source,
    options: RoundOptions,
    /// The longest time without progress, whatever the cause.
    progress_timeout: Duration,
    is_continuous: bool,
    destination: Destination,
    pub progress: Progress,
    metadata: MetadataTracker,
    /// As of the last complete increment.
    checkpoint: Checkpoint,
    /// [`Round::end_lsns`] of that increment.
    end_lsns: BTreeMap<Slot, Lsn>,
    /// `stored_bytes` at this writer's last `lsn_index`.
    indexed_bytes: Option<u64>,
    /// [`Source::dispute_count`] at the end of that increment.
    dispute_count: u64,
    /// A failed write may still take effect, so it is repeated with the same contents.
    pending_manifest: Option<(Bytes, IncrementSummary)>,
}

impl BackupWriter {
    pub async fn create(
        args: &BackupArgs,
        source: Source,
        location: &Location,
        progress: Progress,
    ) -> Result<Self> {
        let progress_timeout = args.progress_timeout;
        let metadata = start_tracker(&source).await?;
        let time_ms = *source.read_clock().await?.start();
        let reservation = timeout(progress_timeout, Reservation::acquire(location, time_ms)).await;
        let reservation = reservation.with_context(|| describe_stall(progress_timeout))??;
        let lsns = SlotRange::ALL.iter().map(|slot| (slot, None)).collect();
        let checkpoint = Checkpoint { lsns, ..Checkpoint::default() };
        Ok(Self::new(args, source, reservation, checkpoint, metadata, progress))
    }

    /// Continues the backup of an earlier command. Its increments fail rather than take snapshots.
    pub async fn resume(
        args: &BackupArgs,
        source: Source,
        location: &Location,
        (path, last_increment): &(String, usize),
        progress: Progress,
    ) -> Result<Self> {
        let metadata = start_tracker(&source).await?;
        let acquire =
            timeout(args.progress_timeout, acquire_continuation(location, path, *last_increment));
        let (reservation, checkpoint) = acquire.await??;
        metadata.rebase_changes(&checkpoint.metadata_digests, checkpoint.metadata_confirmed_ms);
        let mut writer = Self::new(args, source, reservation, checkpoint, metadata, progress);
        writer.options =
            RoundOptions { takes_snapshots: false, verifies_positions: true, ..writer.options };
        Ok(writer)
    }

    fn new(
        args: &BackupArgs,
        source: Source,
        reservation: Reservation,
        checkpoint: Checkpoint,
        metadata: MetadataTracker,
        progress: Progress,
    ) -> Self {
        Self {
            name: reservation.backup_name.clone(),
            destination: Destination {
                reservation,
                increment: checkpoint.next_increment,
                is_format_3: false,
                next_object_index: Arc::default(),
                upload_notifier: Arc::default(),
                snapshot_retry_timeout: args.progress_timeout,
            },
            progress_timeout: args.progress_timeout,
            options: RoundOptions {
                log_read_interval: Some(args.archive_interval.min(MAX_URGENT_INTERVAL)),
                reads_tails: true,
                ..RoundOptions::default()
            },
            indexed_bytes: None,
            is_continuous: args.continuous,
            end_lsns: BTreeMap::new(),
            progress,
            metadata,
            checkpoint,
            dispute_count: source.dispute_count.load(Relaxed),
            source,
            pending_manifest: None,
        }
    }

    pub fn get_location_id(&self) -> u32 {
        self.destination.reservation.location_id
    }

    /// If so, the backup may be listed already.
    pub fn has_uploaded_snapshot(&self) -> bool {
        self.checkpoint.next_increment > 0
    }

    /// Fails if the location no longer leads to this backup.
    pub async fn check_presence(&self) -> Result<()> {
        let path = format_manifest_path(&self.name, 0);
        timeout(self.progress_timeout, self.destination.reservation.check_object(&path)).await?
    }

    /// After an error or cancellation, the next call repeats the increment. The command's
    /// last one waits longer for the controllers.
    pub async fn write_increment(&mut self, is_last: bool) -> Result<IncrementSummary> {
        let notifier = self.destination.upload_notifier.clone();
        let progress_timeout = self.progress_timeout;
        let wait_for_stall =
            async { while timeout(progress_timeout, notifier.notified()).await.is_ok() {} };
        let copy = async {
            self.write_pending_manifest().await?;
            let summary = self.copy_increment(is_last).await?;
            self.write_pending_manifest().await.map(|()| summary)
        };
        tokio::select! {
            result = copy => result,
            () = wait_for_stall => bail!(describe_stall(progress_timeout)),
        }
    }

    /// Reads until a round ends at one time in all slots. Returns that time, whether the controllers have
    /// confirmed the metadata since, and the last round with the outputs of all.
    ///
    /// The time separates writes only as well as the clocks agree. So the last increment has two rounds,
    /// and the first decides without a clock which writes were acknowledged before it. The second ends
    /// in a brief pause of all writes, or else at a time too.
    async fn read_rounds(&self, is_last: bool) -> Result<(u64, bool, Round<Vec<Frame>>)> {
        let Checkpoint { lsns, epochs, .. } = &self.checkpoint;
        let find_position = |(&slot, lsn): (&Slot, &Option<Lsn>)| {
            (slot, lsn.map(|lsn| Position { lsn, epoch: epochs.get(&slot).copied() }))
        };
        let mut previous = Round {
            positions: lsns.iter().map(find_position).collect(),
            outputs: Vec::new(),
            has_snapshots: false,
            end_lsns: self.end_lsns.clone(),
            tail_items: Vec::new(),
        };
        for round_count in 1..=MAX_ROUND_COUNT {
            let is_first_of_two = is_last && round_count == 1;
            let causal_cut = match is_last && !is_first_of_two {
                true => self.source.find_causal_cut().await?,
                false => None,
            };
            let (time_ms, cut) = match causal_cut {
                Some((time_ms, cut)) => (time_ms, Some(cut)),
                None => self.find_time_cut(previous.end_lsns).await?,
            };
            let options = RoundOptions { cut: cut.map(Arc::new), ..self.options.clone() };
            let read = self.source.read_slots(&previous.positions, &options, || {
                ObjectWriter::new(self.destination.clone())
            });
            let confirm = async {
                let duration = if is_last { CONTROLLER_TIMEOUT } else { CONFIRMATION_TIMEOUT };
                Ok(timeout(duration, self.metadata.confirm()).await.is_ok())
            };
            let confirm = async { if is_first_of_two { Ok(false) } else { confirm.await } };
            let (mut round, is_metadata_confirmed) = tokio::try_join!(read, confirm)?;
            let is_complete = !round.has_snapshots && !is_first_of_two;
            round.has_snapshots |= previous.has_snapshots;
            round.outputs.splice(..0, previous.outputs);
            if is_complete {
                return Ok((time_ms, is_metadata_confirmed, round));
            }
            previous = round;
            // The next time must be later than the timestamp of every write that was read.
            sleep(Duration::from_millis(MAX_DIFFERENCE_MS)).await;
        }
        bail!("the storage nodes dropped unread records during each of {MAX_ROUND_COUNT} snapshots")
    }

    /// There is no cut at a disputed time.
    async fn find_time_cut(&self, min_lsns: BTreeMap<Slot, Lsn>) -> Result<(u64, Option<Cut>)> {
        let dispute_count = self.source.dispute_count.load(Relaxed);
        let time_ms = *self.source.read_clock().await?.start();
        let is_undisputed = self.source.dispute_count.load(Relaxed) == dispute_count;
        Ok((time_ms, is_undisputed.then_some(Cut::Time { time_ms, min_lsns })))
    }

    /// Uploads the data, and sets `pending_manifest`.
    async fn copy_increment(&mut self, is_last: bool) -> Result<IncrementSummary> {
        let cluster_version = self.source.controller.get_topology().get_cluster_version();
        self.destination.is_format_3 = cluster_version >= FORMAT_3_CLUSTER_VERSION;
        let (start_ms, is_metadata_confirmed, round) = self.read_rounds(is_last).await?;
        let (source, mut tail_writer) = (&self.source, ObjectWriter::new(self.destination.clone()));
        for item in round.tail_items {
            tail_writer.add_item(item).await?;
        }
        let tail_frames = tail_writer.finish().await?;
        let end_times = source.read_clock().await?;
        let dispute_count = source.dispute_count.load(Relaxed);

        // Nothing below waits, so a cancellation cannot lose the changes.
        let (metadata, mut extension) =
            self.metadata.take_changes(estimate_time_ms(&end_times, read_wall_clock_ms()));
        extension.tail_frames = tail_frames;
        if is_metadata_confirmed || extension.metadata_confirmed_ms > start_ms {
            extension.metadata_confirmed_ms = start_ms;
        }
        let metadata_confirmed_ms = extension.metadata_confirmed_ms;
        let is_metadata_confirmed = metadata_confirmed_ms == start_ms;
        let lsns: BTreeMap<_, _> =
            round.positions.iter().map(|(&slot, at)| (slot, at.map(|at| at.lsn))).collect();
        let lsn_index = self.destination.is_format_3.then(|| {
            let stored_bytes = self.checkpoint.stored_bytes;
            let is_due = self
                .indexed_bytes
                .is_none_or(|bytes| stored_bytes - bytes >= LSN_INDEX_INTERVAL_BYTES);
            if !self.is_continuous || !is_due && !round.has_snapshots {
                return Vec::new();
            }
            self.indexed_bytes = Some(stored_bytes);
            lsns.values().map(|lsn| lsn.unwrap_or(Lsn::MAX)).collect()
        });
        let manifest = Manifest {
            cluster_id: source.cluster_id.0,
            start_ms,
            end_ms: *end_times.end(),
            has_snapshots: round.has_snapshots,
            metadata: Default::default(),
            frames: round.outputs.concat(),
            extension: Some(extension),
            lsn_index,
            is_time_disputed: dispute_count != self.dispute_count,
        };
        if manifest.is_time_disputed {
            tracing::warn!(
                "the clocks of the two remaining zones disagree, so --time cannot restore this moment"
            );
        }
        let has_gap = manifest.has_snapshots && self.destination.increment > 0;
        if has_gap {
            tracing::warn!("log records expired before they were archived; the backup has a gap");
        }
        let encoded = manifest.encode()?;
        let stored_bytes =
            self.checkpoint.stored_bytes + manifest.count_stored_bytes() + encoded.len() as u64;
        let clock_uncertainty =
            Duration::from_millis(end_times.end() - end_times.start() + MAX_DIFFERENCE_MS);
        let summary = IncrementSummary {
            start_ms,
            clock_uncertainty,
            stored_bytes,
            has_gap: has_gap || manifest.is_time_disputed && self.destination.increment > 0,
            is_metadata_confirmed,
        };
        self.pending_manifest = Some((encoded.into(), summary));
        self.dispute_count = dispute_count;
        self.end_lsns = round.end_lsns;
        let epochs = round
            .positions
            .iter()
            .filter_map(|(&slot, at)| Some((slot, at.as_ref()?.epoch?)))
            .collect();
        self.checkpoint = Checkpoint {
            next_increment: self.destination.increment + 1,
            lsns,
            epochs,
            metadata_digests: compute_digests(&metadata),
            metadata_confirmed_ms,
            stored_bytes,
        };
        Ok(summary)
    }

    async fn write_pending_manifest(&mut self) -> Result<()> {
        if let Some((manifest, summary)) = self.pending_manifest.clone() {
            let Destination { reservation, increment, .. } = &self.destination;
            if self.is_continuous {
                let path = format_checkpoint_path(&self.name, *increment);
                self.destination.write_object(&path, self.checkpoint.encode()?.into()).await?;
            }
            let path = format_manifest_path(&self.name, *increment);
            self.destination.write_object(&path, manifest).await?;
            for earlier in [0, increment.saturating_sub(1)] {
                reservation.check_object(&format_manifest_path(&self.name, earlier)).await?;
            }
            self.destination.increment += 1;
            self.pending_manifest = None;
            self.progress.record_increment(&summary);
        }
        Ok(())
    }
}

async fn start_tracker(source: &Source) -> Result<MetadataTracker> {
    let start = timeout(CONTROLLER_TIMEOUT, MetadataTracker::start(source.controller.clone()));
    start.await.context("no controller leader answers")
}

fn describe_stall(progress_timeout: Duration) -> String {
    format!("no upload completed within {progress_timeout:?}")
}
