//! `tercet backup`.

mod continuation;
mod increment;
mod metadata;
mod object_writer;
mod progress;
mod reservation;
mod resumption;
mod retention;
mod schedule;

use std::cell::Cell;
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use continuation::{Continuation, SnapshotState};
use increment::{BackupWriter, IncrementSummary};
use progress::Progress;
use retention::delete_old_backups;
use schedule::Schedule;
use tercet_archive::{Location, LocationArgs};
use tercet_cluster::ReaderPosition;
use tercet_loader::{CONTROLLER_TIMEOUT, StopSignals, connect_to_cluster};
use tercet_net::NetworkConfig;
use tercet_reader::{NamedPosition, Source};
use tercet_wire::ClusterVersion;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const LOCATION_ID_VERSION: ClusterVersion = ClusterVersion(7);
const INCREMENTS_PER_REPORT: u32 = 5;
/// Well below the time after which the cluster stops keeping the log for a silent backup.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    location: LocationArgs,

    /// After the snapshot, archive the log until SIGINT or SIGTERM, for point-in-time restore
    #[arg(long)]
    continuous: bool,

    /// Time between uploads of the log; at most 2s while a disk is full or replicas move
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_interval)]
    archive_interval: Duration,

    /// Time after which continuous archiving starts a new backup, with a new snapshot
    #[arg(long, value_name = "DURATION", default_value = "6h", value_parser = parse_interval)]
    snapshot_interval: Duration,

    /// After each snapshot, delete this cluster's backups whose last write is older [default: none]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    retention: Option<Duration>,

    /// How long to retry a slot that no replica serves
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_interval)]
    storage_timeout: Duration,

    /// Exit with an error after this long without progress, whatever the cause
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = parse_interval)]
    progress_timeout: Duration,

    #[command(flatten)]
    network: NetworkConfig,
}

fn parse_interval(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(!duration.is_zero(), "the duration must be positive");
    Ok(duration)
}

pub fn run_backup(args: BackupArgs) -> Result<()> {
    let location = Location::open(&args.location, true)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let (network, controller) = connect_to_cluster(&args.network).await?;
        let source = Source {
            retry_timeout: args.storage_timeout,
            requires_complete_slots: true,
            ..Source::new(network, controller)
        };
        let progress = Progress::new(source.clone(), args.continuous);
        if args.continuous {
            tokio::spawn(source.clone().watch_clocks());
            let interval = args.archive_interval.saturating_mul(INCREMENTS_PER_REPORT);
            let reporter = tokio::spawn(
                progress.clone().publish_periodically(interval.min(MAX_REPORT_INTERVAL)),
            );
            let last = archive_until_signal(&args, &source, &location, &progress).await?;
            reporter.abort();
            check_metadata(&last)?;
            // An aborted report can still commit, and would make the last one fail.
            _ = tokio::time::timeout(CONTROLLER_TIMEOUT, source.controller.read_topology()).await;
            progress.publish().await;
        } else {
            let (backup, first) = create_backup(&args, &source, &location, &progress).await?;
            check_metadata(&first)?;
            progress.publish().await;
            apply_retention(&args, &source, &location, &backup.name).await?;
        }
        Ok(())
    });
    // A write to an unresponsive file system must not delay the exit.
    tercet_net::threads::stop_runtime(runtime);
    result
}

fn check_metadata(last: &IncrementSummary) -> Result<()> {
    anyhow::ensure!(
        last.is_metadata_confirmed,
        "the backup has all keys, but its libraries, users and settings may be outdated: no controller leader answers"
    );
    Ok(())
}

async fn create_backup(
    args: &BackupArgs,
    source: &Source,
    location: &Location,
    progress: &Progress,
) -> Result<(BackupWriter, IncrementSummary)> {
    let mut backup = BackupWriter::create(args, source.clone(), location, progress.clone()).await?;
    let summary = write_snapshot(args, location, &mut backup).await?;
    Ok((backup, summary))
}

async fn write_snapshot(
    args: &BackupArgs,
    location: &Location,
    backup: &mut BackupWriter,
) -> Result<IncrementSummary> {
    let summary = backup.write_increment(!args.continuous).await?;
    if args.continuous {
        // The previous backup's last increment must start after this one's first restorable time.
        sleep(summary.clock_uncertainty).await;
    }
    let size = ByteSize(summary.stored_bytes);
    writeln!(std::io::stdout(), "Created backup {} ({size}) in {}.", backup.name, location.name)?;
    Ok(summary)
}

async fn apply_retention(
    args: &BackupArgs,
    source: &Source,
    location: &Location,
    current_name: &str,
) -> Result<()> {
    let Some(retention) = args.retention else { return Ok(()) };
    let result = delete_old_backups(location, source, current_name, retention).await;
    result.context("cannot delete the old backups")
}

async fn archive_until_signal(
    args: &BackupArgs,
    source: &Source,
    location: &Location,
    progress: &Progress,
) -> Result<IncrementSummary> {
    let (mut signals, (stop_sender, is_stopping)) = (StopSignals::listen()?, watch::channel(false));
    let wait_for_two_signals = async {
        for _ in 0..2 {
            _ = signals.run(std::future::pending::<Result<()>>()).await;
            stop_sender.send_replace(true);
        }
    };
    tokio::select! {
        result = archive_continuously(args, source, location, progress, is_stopping) => result,
        () = wait_for_two_signals => anyhow::bail!("stopped before the last increment was complete"),
    }
}

async fn register_position(
    source: &Source,
    location: &Location,
    location_id: u64,
) -> NamedPosition {
    // An unused name delays the moves of replicas for a day. The previous release has no location ID and
    // removes no name, so its name is used while a rollback is possible.
    let is_finalized =
        source.controller.get_topology().get_cluster_version() >= LOCATION_ID_VERSION;
    let location_id = if is_finalized { location_id } else { 0 };
    let [name, former_name] = [location_id, 0].map(|seed| {
        let hash = xxh3_64_with_seed(location.name.as_bytes(), seed);
        format!("{}{hash:016x}", ReaderPosition::BACKUP_NAME_PREFIX)
    });
    let position = NamedPosition::register(source, &name).await;
    let names = ReaderPosition::list_by_name(&source.controller.get_topology());
    if name != former_name
        && names.contains_key(&name)
        && names.contains_key(&former_name)
        && let Err(error) = NamedPosition::remove_name(&source.controller, &former_name).await
    {
        tracing::warn!("{error:#}; it expires within a day");
    }
    position
}

/// Returns the last increment, which starts after `is_stopping` has become true.
async fn archive_continuously(
    args: &BackupArgs,
    source: &Source,
    location: &Location,
    progress: &Progress,
    mut is_stopping: watch::Receiver<bool>,
) -> Result<IncrementSummary> {
    let (state_sender, snapshot_state) = watch::channel(SnapshotState::Running);
    let mut first = BackupWriter::create(args, source.clone(), location, progress.clone()).await?;
    let schedule = &Schedule::start(source.controller.clone());
    let position = &register_position(source, location, first.get_location_id().into()).await;
    position.set_advance_interval(args.archive_interval);
    let first_name = first.name.clone();
    let create_first = async {
        let mut is_complete = tokio::select! {
            result = write_snapshot(args, location, &mut first) => result.map(|_| true)?,
            _ = is_stopping.wait_for(|&is_stopping| is_stopping) => false,
        };
        if !is_complete && first.has_uploaded_snapshot() {
            is_complete = write_snapshot(args, location, &mut first).await.map(|_| true)?;
        }
        state_sender.send_replace(match is_complete {
            true => SnapshotState::Complete,
            false => SnapshotState::Abandoned,
        });
        anyhow::Ok(is_complete.then_some(first))
    };
    let continuation =
        Continuation { args, source, location, progress, schedule, position, snapshot_state };
    let continue_previous = async { Ok(continuation.continue_backups(&first_name).await) };
    let (backup, continued) = tokio::try_join!(create_first, continue_previous)?;
    let Some(mut backup) = backup else {
        return continued.context("stopped during the snapshot, so no backup has the last writes");
    };
    let archive = async {
        // After a failed snapshot, it doubles with each further failure.
        let mut retry_delay = None;
        loop {
            let start = Instant::now();
            let name = backup.name.clone();
            // A deletion can take longer than the storage nodes retain their logs.
            let delete_meanwhile = async {
                if let Err(error) = apply_retention(args, source, location, &name).await {
                    tracing::error!("{error:#}");
                }
                std::future::pending().await
            };
            let is_due = || start.elapsed() >= retry_delay.unwrap_or(args.snapshot_interval);
            tokio::select! {
                result = archive_until(args, schedule, position, &mut backup, is_due, Phase::Steady) => result.map(drop)?,
                () = delete_meanwhile => {}
            }
            // The old backup continues past the end of the new snapshot, which leaves no gap.
            let is_created = Cell::new(false);
            let create_next = async {
                let result = create_backup(args, source, location, progress).await;
                is_created.set(true);
                Ok(result)
            };
            let archive_meanwhile = archive_until(
                args,
                schedule,
                position,
                &mut backup,
                || is_created.get(),
                Phase::Overlapping,
            );
            let result = match tokio::try_join!(create_next, archive_meanwhile)?.0 {
                // It may have been created while the old backup's volume was not mounted.
                Ok((next, _)) => next.check_presence().await.map(|()| next),
                Err(error) => Err(error),
            };
            match result {
                Ok(next) => (backup, retry_delay) = (next, None),
                Err(error) => {
                    let delay = retry_delay.unwrap_or(args.archive_interval).saturating_mul(2);
                    let delay = *retry_delay.insert(delay.min(args.snapshot_interval));
                    tracing::error!("cannot start a new backup; retrying in {delay:?}: {error:#}");
                }
            }
        }
    };
    let result: Result<()> = tokio::select! {
        result = archive => result,
        _ = is_stopping.wait_for(|&is_stopping| is_stopping) => Ok(()),
    };
    result?;
    archive_until(args, schedule, position, &mut backup, || true, Phase::Exiting).await
}

#[derive(Clone, Copy)]
enum Phase {
    Steady,
    /// The next backup is taking its snapshot, and can need older records than a report implies.
    Overlapping,
    Exiting,
}

/// Returns after an increment that started while `is_done` held. Fails once the increments have
/// failed for `--progress-timeout`, so that a running process means a current archive.
async fn archive_until(
    args: &BackupArgs,
    schedule: &Schedule,
    position: &NamedPosition,
    backup: &mut BackupWriter,
    is_done: impl Fn() -> bool,
    phase: Phase,
) -> Result<IncrementSummary> {
    let mut first_failure_start = None;
    loop {
        let (is_last, start) = (is_done(), Instant::now());
        match backup.write_increment(matches!(phase, Phase::Exiting)).await {
            Ok(summary) if is_last => return Ok(summary),
            Ok(_) => {
                first_failure_start = None;
                let (is_steady, is_urgent) = (matches!(phase, Phase::Steady), schedule.is_urgent());
                // A snapshot that loses its log only repeats some slots, so the cluster need not wait for it.
                if is_steady || is_urgent {
                    position.advance_to(start);
                }
                position.set_urgent(is_steady && is_urgent);
                if is_steady && is_urgent {
                    backup.progress.request_report();
                }
            }
            Err(error) => {
                let timeout = args.progress_timeout;
                if first_failure_start.get_or_insert(start).elapsed() >= timeout {
                    return Err(error).with_context(|| {
                        format!("the log was not archived within --progress-timeout {timeout:?}")
                    });
                }
                tracing::error!("cannot archive the log; retrying: {error:#}");
            }
        }
        let interval = match first_failure_start {
            Some(_) => args.archive_interval.min(MAX_RETRY_INTERVAL),
            None => args.archive_interval,
        };
        schedule.wait_for_next_upload(start, interval).await;
    }
}
