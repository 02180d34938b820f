//! `tercet export --target` to another Tercet cluster, and `tercet demote` and `tercet promote`.
//! `docs/standby.md` is the manual.
//!
//! The standby repeats the source's effects. Each of its slots has a [`Marker`](marker::Marker) key, which one
//! command changes together with the data, and only from the value that the exporter expects. So a
//! repeated or late request does nothing, and whoever changes the markers fences the exporter.

mod marker;
mod metadata;
mod promotion;
mod snapshot;
mod target;
mod writer;

use std::cell::Cell;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use metadata::MetadataCopier;
pub use metadata::MetadataKind;
pub use promotion::{DemoteArgs, PromoteArgs, run_demote, run_promote};
use target::{Promoted, Target, generate_role, read_role};
use tercet_cluster::{StandbyRole, StandbyState};
use tercet_loader::{ClusterClient, StopSignals};
use tercet_migration::{print_line, run_with_progress};
use tercet_reader::{LogGap, NamedPosition, RoundOptions, Source};
use tokio::time::{Instant, sleep, sleep_until};
use writer::{StandbySink, Writer};

use crate::ExportArgs;

/// Each slot of a batch costs the standby a command and a change of its marker.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(100);
const CLOCK_POLL_INTERVAL: Duration = Duration::from_secs(2);
const SOURCE_POLL_INTERVAL: Duration = Duration::from_millis(500);

struct Export<'a> {
    source: &'a Source,
    writer: Arc<Writer>,
    position: &'a NamedPosition,
    /// The standby has every write that was acknowledged before this time.
    complete_time: Cell<Option<Instant>>,
    /// A time of this process, and a lower bound of the source's time then.
    clock: Cell<Option<(Instant, u64)>>,
    /// Since when the source is known to be demoted, and its users, settings and functions to be copied.
    demotion_time: Cell<Option<Instant>>,
}

/// Makes the target a standby of `source`, unless it is one already.
async fn acquire_target(
    source: &Source,
    client: ClusterClient,
    overwrites: bool,
) -> Result<Target> {
    let own_state = StandbyState::Following(source.cluster_id);
    let (cluster_id, mut role) = read_role(&client, None).await?;
    ensure!(cluster_id != source.cluster_id, "it is the source cluster itself");
    let source_role =
        StandbyRole::find(&source.controller.get_topology()).filter(|role| role.refuses_writes());
    ensure!(
        source_role.is_none_or(|role| role.state != StandbyState::Following(cluster_id)),
        "the source is a standby of this target; promote the source first"
    );
    loop {
        let refusal = match role {
            Some(StandbyRole { id, state }) if state == own_state => {
                return Ok(Target { client, cluster_id, role_id: id });
            }
            Some(StandbyRole { state: StandbyState::Following(other), .. }) => {
                format!("it is a standby of cluster {other}")
            }
            Some(StandbyRole { state: StandbyState::Promoted, .. }) => {
                "it has been promoted".to_owned()
            }
            Some(_) if overwrites => {
                ensure!(
                    source_role.is_none_or(|role| matches!(role.state, StandbyState::Following(_))),
                    "the source is demoted too, so it may have the older keys; promote it first"
                );
                String::new()
            }
            Some(_) => "it is demoted".to_owned(),
            None if client.count_keys().await? == 0 => String::new(),
            None => "it has keys".to_owned(),
        };
        let swap = refusal.is_empty().then(|| (role, generate_role(own_state)));
        // The exporter of other slots may have just taken the target.
        let previous_role = std::mem::replace(&mut role, read_role(&client, swap).await?.1);
        if !refusal.is_empty() && role == previous_role {
            bail!(
                "{refusal}; to delete its keys, run `tercet demote` on it, and then pass --overwrite"
            );
        }
    }
}

pub async fn export_to_standby(
    args: &ExportArgs,
    source: Source,
    client: ClusterClient,
) -> Result<()> {
    let target =
        acquire_target(&source, client, args.overwrite).await.context("cannot use the target")?;
    let slots = args.get_slots();
    let name = format!("standby-{}-{}-{}", target.cluster_id, slots.start(), slots.end());
    let writer = Arc::new(Writer::new(target, slots));
    writer.claim_slots().await?;
    let position = NamedPosition::register(&source, &name).await;
    let (complete_time, clock, demotion_time) = Default::default();
    let export = Export {
        source: &source,
        writer,
        position: &position,
        complete_time,
        clock,
        demotion_time,
    };
    let run = async {
        Ok(tokio::select! {
            Err(error) = export.copy_log() => error,
            Err(error) = export.poll_source(&args.copy) => error,
        })
    };
    match StopSignals::listen()?
        .run(run_with_progress(run, async || export.format_progress()))
        .await
    {
        Ok(error) if error.is::<Promoted>() => {
            position.remove().await;
            print_line("The standby is being promoted, so this export has ended.");
        }
        Ok(error) => return Err(error),
        Err(signal) => {
            print_line(format_args!("Stopped ({signal}). The export resumes if it is run again."))
        }
    }
    Ok(())
}

impl Export<'_> {
    async fn copy_log(&self) -> Result<Infallible> {
        let options = RoundOptions { omits_tails: true, ..RoundOptions::for_copy(true) };
        loop {
            let create_sink = || StandbySink::new(self.writer.clone());
            self.source.read_slots(&self.writer.get_positions(), &options, create_sink).await?;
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
        let is_final = self.demotion_time.get().is_some_and(|demotion_time| demotion_time < time);
        self.writer.write_progress(time_ms, is_final).await
    }

    /// The log is copied without the controllers of either cluster, so their failures are only logged.
    async fn poll_source(&self, kinds: &[MetadataKind]) -> Result<Infallible> {
        let mut copier = MetadataCopier::new(&self.writer, kinds);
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
                // An outdated demotion must not count while the controllers do not answer.
                let read = tokio::time::timeout(
                    2 * SOURCE_POLL_INTERVAL,
                    self.source.controller.read_topology(),
                );
                let is_final = match read.await {
                    Ok(topology) => {
                        let result = copier.copy_changes(&topology).await;
                        let is_copied =
                            result.inspect_err(|error| tracing::warn!("{error:#}")).is_ok();
                        is_copied
                            && StandbyRole::find(&topology)
                                .is_some_and(|role| role.state == StandbyState::Demoted)
                    }
                    Err(_) => false,
                };
                self.demotion_time
                    .set(is_final.then(|| self.demotion_time.get().unwrap_or_else(Instant::now)));
                sleep(SOURCE_POLL_INTERVAL).await;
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
