//! `tercet export --target` to another Tercet cluster, and `tercet demote` and `tercet promote`.
//! `docs/standby.md` is the manual.
//!
//! The standby repeats the source's effects. Each of its slots has a [`Marker`](marker::Marker) key, which one
//! command changes together with the data, and only from the value that the exporter expects. So a
//! repeated or late request does nothing, and whoever changes the markers fences the exporter.

mod acquisition;
mod demotion_record;
mod marker;
mod metadata;
mod promotion;
mod relay;
mod snapshot;
mod target;
mod writer;

use std::cell::Cell;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use acquisition::{acquire_target, format_reader_name};
use anyhow::{Context, Result};
use metadata::MetadataCopier;
pub use metadata::MetadataKind;
pub use promotion::{DemoteArgs, PromoteArgs, run_demote, run_promote};
use relay::Relay;
use target::{Fenced, Promoted};
use tercet_cluster::PromotionId;
use tercet_cluster::promotion::RelayStep;
use tercet_loader::{ClusterClient, StopSignals};
use tercet_migration::{print_line, run_with_progress};
use tercet_reader::{LogGap, NamedPosition, RoundOptions, Source};
use tokio::time::{Instant, sleep, sleep_until};
use writer::{StandbySink, Writer};

use crate::ExportArgs;

/// Each slot of a batch costs the standby a command and a change of its marker.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// For the slots of a source that is itself a standby, and is still copying them.
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const CLOCK_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// One claim of the slots.
struct Export<'a> {
    source: &'a Source,
    writer: Arc<Writer>,
    position: &'a NamedPosition,
    /// The standby has every write that was acknowledged before this time.
    complete_time: Cell<Option<Instant>>,
    /// A time of this process, and a lower bound of the source's time then.
    clock: Cell<Option<(Instant, u64)>>,
    /// A promotion, and since when the source is known to be handed over to it, and its users, settings and
    /// functions to be copied.
    handover: Cell<Option<(PromotionId, Instant)>>,
}

pub async fn export_to_standby(
    args: &ExportArgs,
    source: Source,
    client: ClusterClient,
) -> Result<()> {
    let slots = args.get_slots();
    let target = acquire_target(&source, client, &slots, args.overwrite).await;
    let target = target.context("cannot use the target")?;
    let position =
        NamedPosition::register(&source, &format_reader_name(target.cluster_id, &slots)).await;
    let relay = Relay { source: &source, target: &target };
    let run = async {
        // The source must list the standby before that can be promoted.
        relay.try_exchange_roles(None).await;
        loop {
            let Err(error) = run_claim(args, &relay, &position).await;
            let fence = error.downcast::<Fenced>()?;
            let format_progress = async || "Paused: a promotion has begun.".to_owned();
            run_with_progress(relay.wait_for_fence_end(fence), format_progress).await?;
        }
    };
    let result: Result<Result<Infallible>, _> =
        StopSignals::listen()?.run(async { Ok(run.await) }).await;
    match result {
        Ok(Err(error)) if error.is::<Promoted>() => {
            relay.record_promotion().await?;
            position.remove().await;
            print_line("The standby has been promoted, so this export has ended.");
        }
        Ok(Err(error)) => return Err(error),
        Err(signal) => {
            print_line(format_args!("Stopped ({signal}). The export resumes if it is run again."))
        }
    }
    Ok(())
}

/// Each claim has its own run ID, so that the late calls of an earlier one change nothing.
async fn run_claim(
    args: &ExportArgs,
    relay: &Relay<'_>,
    position: &NamedPosition,
) -> Result<Infallible> {
    let controller = relay.source.controller.clone();
    let writer =
        Arc::new(Writer::claim_slots(controller, relay.target.clone(), args.get_slots()).await?);
    let (complete_time, clock, handover) = Default::default();
    let export = Export { source: relay.source, writer, position, complete_time, clock, handover };
    let run = async {
        tokio::select! {
            result = export.copy_log() => result,
            result = export.poll_source(relay, &args.copy) => result,
        }
    };
    run_with_progress(run, async || export.format_progress()).await
}

impl Export<'_> {
    async fn copy_log(&self) -> Result<Infallible> {
        let options = RoundOptions { omits_tails: true, ..RoundOptions::for_copy(true) };
        loop {
            let create_sink = || StandbySink::new(self.writer.clone());
            self.source.read_slots(&self.writer.get_positions(), &options, create_sink).await?;
            if self.writer.needs_copy() {
                sleep(COPY_RETRY_INTERVAL).await;
            }
            self.follow_log().await?;
        }
    }

    /// Returns once a slot needs a new copy.
    async fn follow_log(&self) -> Result<()> {
        let positions = self.writer.get_positions().into_iter();
        let Some(positions) = positions.map(|(slot, position)| Some((slot, position?))).collect()
        else {
            return Ok(());
        };
        let mut follower = self.source.follow_slots(positions, false);
        loop {
            let next_time = Instant::now() + MIN_BATCH_INTERVAL;
            let batch = match follower.receive_batch().await {
                // The next round finds each such slot, and takes its snapshot.
                Err(error) if error.is::<LogGap>() => {
                    tracing::warn!("{error}; copying such slots again");
                    return Ok(());
                }
                result => result?,
            };
            self.writer.write_records(batch.records).await?;
            if self.writer.needs_copy() {
                return Ok(());
            }
            if let Some(time) = batch.complete_time {
                self.record_completion(time).await?;
            }
            sleep_until(next_time).await;
        }
    }

    async fn record_completion(&self, time: Instant) -> Result<()> {
        self.complete_time.set(Some(time));
        self.position.advance_to(time);
        let Some((base_time, base_ms)) = self.clock.get() else { return Ok(()) };
        // One of the two differences is 0, and the result is rounded down.
        let time_ms = base_ms + (time - base_time).as_millis() as u64
            - (base_time - time).as_micros().div_ceil(1000) as u64;
        let handover = self.handover.get().filter(|&(_, handover_time)| handover_time < time);
        self.writer.write_progress(time_ms, handover.map(|(id, _)| id)).await
    }

    /// The log is copied without the controllers of either cluster, so their failures are only logged.
    async fn poll_source(&self, relay: &Relay<'_>, kinds: &[MetadataKind]) -> Result<Infallible> {
        let mut copier = MetadataCopier::new(kinds);
        let poll_clock = async {
            loop {
                if let Ok(Some(time_ms)) = self.source.read_undisputed_time_ms().await {
                    self.clock.set(Some((Instant::now(), time_ms)));
                }
                sleep(CLOCK_POLL_INTERVAL).await;
            }
        };
        let poll_metadata = async {
            loop {
                if let Some((topology, step)) = relay.try_exchange_roles(None).await
                    && copier.copy_changes(&self.writer, &topology).await
                    && let RelayStep::Confirm(id) = step
                    && self.handover.get().is_none_or(|(known_id, _)| known_id != id)
                {
                    self.handover.set(Some((id, Instant::now())));
                }
                sleep(relay::POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            result = poll_clock => result,
            result = poll_metadata => result,
        }
    }

    fn format_progress(&self) -> String {
        let positions = self.writer.get_positions();
        let (copied_count, slot_count) = (positions.values().flatten().count(), positions.len());
        let record_count = self.writer.record_count.load(Relaxed);
        match self.complete_time.get() {
            _ if copied_count < slot_count => {
                format!("Copying: {copied_count} of {slot_count} slots.")
            }
            None => format!("Catching up: {record_count} records."),
            Some(time) => {
                format!("Following: {record_count} records, lag {} ms.", time.elapsed().as_millis())
            }
        }
    }
}
