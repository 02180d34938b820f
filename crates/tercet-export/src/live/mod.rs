//! `tercet export --target`: the copy, the following of the log, and the cut-over.
//!
//! Each slot of the target has a *marker* key that names the LSN of its contents. A script changes
//! the marker together with the keys, and only from the value that the exporter expects. So a
//! repeated or late call does nothing, and after the target has lost writes the exporter continues
//! from the marker that is left.

mod claim;
mod evictions;
mod following;
mod script;
mod target;
mod translation;
mod writer;

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use evictions::EvictionDetector;
use target::SlotContents;
use tercet_loader::{ClusterClient, StopSignals};
use tercet_migration::lsn_file::LsnFile;
use tercet_migration::topology::Shard;
use tercet_migration::{Libraries, print_line, run_with_progress};
use tercet_reader::{NamedPosition, RoundOptions, Source};
use tercet_resp::SLOT_COUNT;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};
use writer::{TargetSink, Writer};

use crate::ExportArgs;

/// A cut-over is refused unless Tercet has taken no write for this long.
const QUIET_PERIOD: Duration = Duration::from_millis(200);
const CLIENT_WRITE_ERROR: &str = "clients still write to Tercet";

struct Export<'a> {
    writer: Arc<Writer>,
    client: &'a ClusterClient,
    /// The target has every write that was acknowledged before this time.
    complete_time: Cell<Option<Instant>>,
    evictions: EvictionDetector,
    /// `None` until the target has been accepted.
    position: Option<NamedPosition>,
}

pub async fn export_live(
    args: &ExportArgs,
    shards: Vec<Shard>,
    source: Source,
    client: &ClusterClient,
) -> Result<()> {
    let cut_over_requests = signal(SignalKind::user_defined1())?;
    let writer = Arc::new(Writer::connect(source, shards).await?);
    let mut export = Export {
        writer,
        client,
        complete_time: Cell::new(None),
        evictions: EvictionDetector::default(),
        position: None,
    };
    export.check_initial_evictions().await?;
    match &args.from_lsn_file {
        Some(path) => export.start_from_file(path).await?,
        None => export.start_from_markers(args.overwrite).await?,
    }
    let name = format!("export-{}", args.target.as_deref().unwrap_or_default());
    export.position = Some(NamedPosition::register(&export.writer.source, &name).await);
    let follow =
        run_with_progress(export.follow_log(cut_over_requests), async || export.format_progress());
    let result = StopSignals::listen()?.run(follow).await;
    let request_time =
        result.context("the export is incomplete, and resumes if it is run again")?;
    export.finish().await.context(
        "the cut-over is incomplete; keep the clients on Tercet, and run the export again",
    )?;
    let duration = request_time.elapsed();
    if let Some(position) = export.position.take() {
        position.remove().await;
    }
    print_line(format_args!(
        "Cut-over complete in {} ms, after {} keys and {} records. Clients may now use the target.",
        duration.as_millis(),
        export.writer.key_count.load(Relaxed),
        export.writer.record_count.load(Relaxed)
    ));
    Ok(())
}

impl Export<'_> {
    /// Changes the target only if an earlier export of this cluster has left markers there.
    async fn check_initial_evictions(&self) -> Result<()> {
        let Some(reason) = self.evictions.find_evicting_primary(&self.writer.target).await? else {
            return Ok(());
        };
        let claim = self.writer.get_claim();
        let run_keys = claim.read_run_keys().await?;
        ensure!(claim.has_earlier_run(&run_keys), reason);
        claim.acquire(run_keys).await?;
        self.abandon_markers(&reason).await
    }

    /// Returns only an error. A later run must not resume from the markers of incomplete slots.
    async fn abandon_markers(&self, reason: &str) -> Result<()> {
        let result = self.writer.get_claim().delete_markers().await;
        result.with_context(|| format!("{reason}; the next run needs --overwrite"))?;
        bail!("{reason}; the next run copies every slot")
    }

    async fn check_foreign_keys(&self) -> Result<()> {
        let Writer { target, format, .. } = &*self.writer;
        let mut slots = target.inspect_slots(format).await?;
        slots.retain(|contents| contents.has_keys && !format.is_own(&contents.marker));
        ensure!(
            slots.is_empty(),
            "{} slots of the target have keys, such as slot {}; export to an empty cluster, or pass \
             --from-lsn-file or --overwrite",
            slots.len(),
            slots[0].slot
        );
        Ok(())
    }

    async fn start_from_markers(&self, overwrites: bool) -> Result<()> {
        let claim = self.writer.get_claim();
        let run_keys = claim.read_run_keys().await?;
        let needs_check = !overwrites && !claim.is_cut_over_unfinished(&run_keys);
        if needs_check {
            self.check_foreign_keys().await?;
        }
        // The counters do not tell whether the evictions preceded the earlier run.
        let may_lack_keys = claim.has_earlier_run(&run_keys) && self.evictions.has_seen_evictions();
        claim.acquire(run_keys).await?;
        // A whole export can have run since the first check.
        if needs_check && let Err(error) = self.check_foreign_keys().await {
            _ = claim.release().await;
            return Err(error);
        }
        self.writer.read_markers().await?;
        if may_lack_keys {
            tracing::warn!("the target's evicted_keys is not 0; copying every slot again");
        }
        if overwrites || may_lack_keys {
            self.writer.set_markers((0..SLOT_COUNT).map(|slot| (slot, None))).await?;
        }
        Ok(())
    }

    /// Returns the shards of the target that are as the import of `file` left them.
    async fn find_intact_shards(&self, file: &LsnFile) -> Result<Vec<&Shard>> {
        let mut shards = Vec::new();
        for shard in self.writer.target.iter_shards() {
            shards.extend(file.describes_shard(shard).await?.then_some(shard));
        }
        ensure!(
            !shards.is_empty(),
            "the file does not show that the target is the import's source and has all of its \
             writes; pass --overwrite instead of --from-lsn-file"
        );
        Ok(shards)
    }

    async fn start_from_file(&self, path: &Path) -> Result<()> {
        let (writer, claim) = (&self.writer, self.writer.get_claim());
        let file = LsnFile::read(path, &writer.source)?;
        let get_log_end = |contents: &SlotContents| file.log_ends[usize::from(contents.slot)];
        self.find_intact_shards(&file).await?;
        claim.acquire(claim.read_run_keys().await?).await?;
        if !path.exists() {
            _ = claim.release().await;
            bail!("another export has used {}", path.display());
        }
        // Only a marker from before the import is known to be older than the file.
        let mut slots = writer.target.inspect_slots(&writer.format).await?;
        slots.retain(|contents| {
            let position = writer.format.parse_position(&contents.marker);
            !writer.format.is_own(&contents.marker)
                || position.is_some_and(|position| position.lsn < get_log_end(contents).lsn)
        });
        writer.read_markers().await?;
        // A node that has these unique markers has everything that the next check finds.
        writer.set_markers(slots.iter().map(|contents| (contents.slot, None))).await?;
        let shards = self.find_intact_shards(&file).await?;
        // An empty slot is copied, since it may be empty by mistake, and that costs little if not.
        slots.retain(|contents| {
            contents.has_keys && shards.iter().any(|shard| shard.slots.contains(contents.slot))
        });
        writer
            .set_markers(slots.iter().map(|contents| (contents.slot, Some(get_log_end(contents)))))
            .await?;
        // The file no longer describes the target, which a second use would corrupt.
        std::fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))
    }

    /// Writes everything that Tercet acknowledged before this call, unless the target loses writes.
    async fn catch_up(&self) -> Result<()> {
        let (start, writer) = (Instant::now(), &self.writer);
        writer.counted_keys.lock().clear();
        let options = RoundOptions::for_copy(self.complete_time.get().is_none());
        let create_sink = || TargetSink::new(writer.clone());
        writer.source.read_slots(&writer.get_positions(), &options, create_sink).await?;
        self.record_completion(start);
        Ok(())
    }

    /// Everything that was acknowledged before `time` has been passed to the writer.
    fn record_completion(&self, time: Instant) {
        if !self.writer.has_unknown_marker() && !self.writer.has_unwritten_records() {
            self.complete_time.set(Some(time));
            self.position.iter().for_each(|position| position.advance_to(time));
        }
    }

    /// Returns whether the target holds all that was written to it, and no slot awaits a new copy.
    async fn check_markers(&self) -> Result<bool> {
        let had_unknown_marker = self.writer.has_unknown_marker();
        let slot_count = self.writer.read_markers().await?;
        if let Some(reason) = self.evictions.find_evicting_primary(&self.writer.target).await? {
            self.abandon_markers(&reason).await?;
        }
        if slot_count > 0 {
            tracing::warn!(slot_count, "the target has lost writes; continuing from its markers");
        }
        Ok(slot_count == 0 && !had_unknown_marker)
    }

    /// Like [`Self::catch_up`], including fetched keys. Returns false as soon as it finds a client's write.
    async fn catch_up_quietly(&self) -> Result<bool> {
        let write_count = self.writer.client_write_count.load(Relaxed);
        loop {
            self.catch_up().await?;
            let counted_keys = std::mem::take(&mut *self.writer.counted_keys.lock());
            let is_quiet = self.writer.client_write_count.load(Relaxed) == write_count
                && self.writer.target.are_hyperloglogs(&counted_keys).await?;
            // If only expiry changes Tercet, a fetched key is soon no longer ahead of the log.
            if !is_quiet || !self.writer.has_unwritten_records() {
                return Ok(is_quiet);
            }
        }
    }

    /// Returns the reason for a refusal.
    async fn cut_over(&self) -> Result<Option<String>> {
        let libraries = async { Ok(Libraries::read_from(self.client).await) };
        let (libraries, ()) = tokio::try_join!(libraries, async {
            self.check_markers().await?;
            self.catch_up().await
        })?;
        sleep(QUIET_PERIOD).await;
        if !self.catch_up_quietly().await? {
            return Ok(Some(CLIENT_WRITE_ERROR.to_owned()));
        }
        let prepare = async {
            let libraries = libraries?;
            self.writer.target.prepare_cut_over(&self.writer.format, &libraries).await?;
            ensure!(
                Libraries::read_from(self.client).await? == libraries,
                "the function libraries have changed"
            );
            Ok(())
        };
        if let Err(error) = prepare.await {
            return Ok(Some(format!("{error:#}")));
        }
        let is_intact = self.check_markers().await?;
        if !self.catch_up_quietly().await? && is_intact {
            return Ok(Some(CLIENT_WRITE_ERROR.to_owned()));
        }
        Ok((!is_intact || self.writer.has_unknown_marker())
            .then(|| "the target has lost writes, or a slot needed a new copy".to_owned()))
    }

    /// Removes the exporter's keys from the target.
    async fn finish(&self) -> Result<()> {
        let claim = self.writer.get_claim();
        claim.delete_markers().await?;
        // A failover must not revive a marker, from which a later export would resume.
        self.writer.target.wait_for_replicas(&self.writer.format).await?;
        // Without markers this writes nothing.
        ensure!(self.catch_up_quietly().await?, CLIENT_WRITE_ERROR);
        claim.release().await?;
        self.writer
            .target
            .wait_for_replicas(&self.writer.format)
            .await
            .context("the next run needs --overwrite")
    }

    fn format_progress(&self) -> String {
        let Writer { key_count, record_count, .. } = &*self.writer;
        match self.complete_time.get() {
            None => format!(
                "Copying: {} of {SLOT_COUNT} slots, {} keys.",
                self.writer.get_positions().values().flatten().count(),
                key_count.load(Relaxed)
            ),
            Some(time) => format!(
                "Following: {} records, lag {} ms. To cut over: kill -USR1 {}",
                record_count.load(Relaxed),
                time.elapsed().as_millis(),
                std::process::id()
            ),
        }
    }
}
