//! Writes one increment: advances every slot past the writes acknowledged before it started.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use tercet_log::SlotRange;
use tercet_net::clock::read_wall_clock_ms;
use tokio::time::timeout;

use super::object_writer::{Destination, ObjectWriter};
use super::progress::Progress;
use super::reservation::Reservation;
use crate::format::{Manifest, format_manifest_path};
use crate::reader::{Positions, Source};

pub struct BackupWriter {
    pub name: String,
    source: Source,
    /// The longest time without progress, whatever the cause.
    progress_timeout: Duration,
    destination: Destination,
    progress: Progress,
    stored_bytes: u64,
    /// As of the last complete increment.
    archived_lsns: Positions,
    /// A failed write may still take effect, so it is repeated with the same contents.
    pending_manifest: Option<Vec<u8>>,
}

impl BackupWriter {
    pub fn new(
        source: Source,
        reservation: Reservation,
        progress: Progress,
        progress_timeout: Duration,
    ) -> Self {
        let name = reservation.backup_name.clone();
        Self {
            destination: Destination {
                reservation,
                increment: 0,
                next_object_index: Arc::default(),
                upload_notifier: Arc::default(),
            },
            name,
            progress_timeout,
            progress,
            stored_bytes: 0,
            source,
            pending_manifest: None,
            archived_lsns: SlotRange::ALL.iter().map(|slot| (slot, None)).collect(),
        }
    }

    /// After an error or cancellation, the next call repeats the increment.
    pub async fn write_increment(&mut self) -> Result<Manifest> {
        let notifier = self.destination.upload_notifier.clone();
        let progress_timeout = self.progress_timeout;
        let wait_for_stall =
            async { while timeout(progress_timeout, notifier.notified()).await.is_ok() {} };
        tokio::select! {
            result = self.copy_increment() => result,
            () = wait_for_stall => bail!("no upload completed within {progress_timeout:?}"),
        }
    }

    async fn copy_increment(&mut self) -> Result<Manifest> {
        self.write_pending_manifest().await?;
        let mut manifest = Manifest {
            cluster_id: self.source.cluster_id.0,
            start_ms: read_wall_clock_ms(),
            ..Manifest::default()
        };
        let create_writer = || ObjectWriter::new(self.destination.clone());
        let round = self.source.read_slots(&self.archived_lsns, create_writer).await?;
        (manifest.frames, manifest.has_snapshots) = (round.outputs.concat(), round.has_snapshots);
        let has_gap = manifest.has_snapshots && self.destination.increment > 0;
        if has_gap {
            tracing::warn!("log records expired before they were archived; the backup has a gap");
        }

        let topology = self.source.controller.get_topology();
        manifest.metadata = topology
            .metadata
            .iter()
            .filter(|(key, _)| !key.starts_with(tercet_cluster::CLUSTER_KEY_PREFIX))
            .map(|(key, entry)| (key.clone(), entry.value.clone()))
            .collect();
        manifest.end_ms = read_wall_clock_ms();
        self.pending_manifest = Some(manifest.encode()?);
        self.archived_lsns = round.positions;
        self.stored_bytes += manifest.count_stored_bytes();
        self.write_pending_manifest().await?;
        self.progress.record_increment(&manifest, has_gap, self.stored_bytes);
        Ok(manifest)
    }

    async fn write_pending_manifest(&mut self) -> Result<()> {
        if let Some(manifest) = self.pending_manifest.clone() {
            let Destination { reservation, increment, .. } = &self.destination;
            reservation
                .write_object(&format_manifest_path(&self.name, *increment), manifest)
                .await?;
            for earlier in [0, increment.saturating_sub(1)] {
                reservation.check_object(&format_manifest_path(&self.name, earlier)).await?;
            }
            self.destination.increment += 1;
            self.pending_manifest = None;
        }
        Ok(())
    }
}
