//! `tercet export --target`: the copy, the following of the log, and the cut-over.
//!
//! Each slot of the target has a *marker* key that names the LSN of its contents. A script changes
//! the marker together with the keys, and only from the value that the exporter expects. So a
//! repeated or late call does nothing, and after the target has lost writes the exporter continues
//! from the marker that is left.

mod script;
mod target;
mod translation;
mod writer;

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use target::Target;
use tercet_backup::Source;
use tercet_import::{Libraries, Shard, print_line, read_lsn_file, run_with_progress};
use tercet_loader::{ClusterClient, StopSignals};
use tercet_resp::SLOT_COUNT;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep_until, timeout_at};
use writer::{TargetSink, Writer};

use crate::ExportArgs;

const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// Finds the writes that the target has lost in slots that get no further ones.
const MARKER_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Snapshots pause this often, so that the logs of copied slots are read before they expire.
const LOG_READ_INTERVAL: Duration = Duration::from_secs(2);
/// A cut-over is refused unless Tercet has taken no write for this long.
const QUIET_PERIOD: Duration = Duration::from_millis(200);

struct Export<'a> {
    writer: Arc<Writer>,
    client: &'a ClusterClient,
    /// The target has every write that was acknowledged before this time.
    complete_time: Cell<Option<Instant>>,
}

pub async fn export_live(
    args: &ExportArgs,
    shards: Vec<Shard>,
    source: Source,
    client: &ClusterClient,
) -> Result<()> {
    let cut_over_requests = signal(SignalKind::user_defined1())?;
    let source = Source { log_read_interval: Some(LOG_READ_INTERVAL), ..source };
    let writer = Arc::new(Writer::new(source, Target::connect(shards).await?));
    let export = Export { writer, client, complete_time: Cell::new(None) };
    match &args.from_lsn_file {
        Some(path) => export.start_from_file(path).await?,
        None => export.start_from_markers(args.overwrite).await?,
    }
    let follow =
        run_with_progress(export.follow_log(cut_over_requests), async || export.format_progress());
    let result = StopSignals::listen()?.run(follow).await;
    let request_time =
        result.context("the export is incomplete, and resumes if it is run again")?;
    export.writer.target.delete_markers().await?;
    print_line(format_args!(
        "Cut-over complete in {} ms, after {} keys and {} records. Clients may now use the target.",
        request_time.elapsed().as_millis(),
        export.writer.key_count.load(Relaxed),
        export.writer.record_count.load(Relaxed)
    ));
    Ok(())
}

impl Export<'_> {
    async fn start_from_markers(&self, overwrites: bool) -> Result<()> {
        let slots = self.writer.target.find_foreign_slots(&self.writer.format).await?;
        ensure!(
            overwrites || slots.is_empty(),
            "{} slots of the target have keys, such as slot {}; export to an empty cluster, or pass \
             --from-lsn-file or --overwrite",
            slots.len(),
            slots[0]
        );
        self.writer.read_markers().await.map(drop)
    }

    async fn start_from_file(&self, path: &Path) -> Result<()> {
        let lsns = read_lsn_file(path, &self.writer.source)?;
        let Writer { target, format, .. } = &*self.writer;
        let slots = target.find_foreign_slots(format).await?;
        self.writer.read_markers().await?;
        // An empty slot is copied, since it may be empty by mistake, and that costs little if not.
        self.writer
            .set_markers(slots.into_iter().map(|slot| (slot, lsns[usize::from(slot)])))
            .await?;
        // The file no longer describes the target, which a second use would corrupt.
        std::fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))
    }

    /// Writes everything that Tercet acknowledged before this call, unless the target loses writes.
    async fn catch_up(&self) -> Result<()> {
        let (start, writer) = (Instant::now(), &self.writer);
        writer
            .source
            .read_slots(&writer.get_positions(), || TargetSink::new(writer.clone()))
            .await?;
        if !writer.has_unknown_marker() && !writer.has_unwritten_records() {
            self.complete_time.set(Some(start));
        }
        Ok(())
    }

    /// Returns the time of the first request for a cut-over that succeeds.
    async fn follow_log(&self, mut requests: Signal) -> Result<Instant> {
        self.catch_up().await?;
        if requests.recv().now_or_never().is_some() {
            print_line("Cut-over refused: the copy was incomplete. Still following.");
        }
        let (mut round_time, mut marker_check_time) = (Instant::now(), Instant::now());
        loop {
            if timeout_at(round_time + ROUND_INTERVAL, requests.recv()).await.is_ok() {
                let request_time = Instant::now();
                match self.cut_over().await? {
                    None => return Ok(request_time),
                    Some(reason) => {
                        print_line(format_args!("Cut-over refused: {reason}. Still following."))
                    }
                }
            }
            round_time = Instant::now();
            if self.writer.has_unknown_marker()
                || marker_check_time.elapsed() > MARKER_CHECK_INTERVAL
            {
                self.check_markers().await?;
                marker_check_time = round_time;
            }
            self.catch_up().await?;
        }
    }

    /// Returns whether the target holds all that was written to it.
    async fn check_markers(&self) -> Result<bool> {
        let slot_count = self.writer.read_markers().await?;
        if slot_count > 0 {
            tracing::warn!(slot_count, "the target has lost writes; continuing from its markers");
        }
        Ok(slot_count == 0)
    }

    /// Returns the reason for a refusal.
    async fn cut_over(&self) -> Result<Option<String>> {
        let quiet_start = Instant::now();
        let libraries = async { Ok(Libraries::read_from(self.client).await) };
        let (libraries, ()) = tokio::try_join!(libraries, async {
            self.check_markers().await?;
            self.catch_up().await
        })?;
        let write_count = self.writer.client_write_count.load(Relaxed);
        sleep_until(quiet_start + QUIET_PERIOD).await;
        self.catch_up().await?;
        if self.writer.client_write_count.load(Relaxed) != write_count {
            return Ok(Some("clients still write to Tercet".to_owned()));
        }
        // Only expiry changes Tercet now, so a fetched key is soon no longer ahead of the log.
        while self.writer.has_unwritten_records() {
            self.catch_up().await?;
        }
        if let Err(error) = async { self.writer.target.prepare_cut_over(&libraries?).await }.await {
            return Ok(Some(format!("{error:#}")));
        }
        Ok((!self.check_markers().await?).then(|| "the target has lost writes".to_owned()))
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
