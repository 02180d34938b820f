//! `tercet backup`.

mod increment;
mod object_writer;

use std::cell::Cell;
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use increment::BackupWriter;
use tercet_loader::connect_to_cluster;
use tercet_net::NetworkConfig;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use crate::location::{Location, LocationArgs};
use crate::reader::Source;

#[derive(Clone, Debug, clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    location: LocationArgs,

    /// After the snapshot, archive the log until SIGINT or SIGTERM, for point-in-time restore
    #[arg(long)]
    continuous: bool,

    /// Time between uploads of the log
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_interval)]
    archive_interval: Duration,

    /// Time after which continuous archiving starts a new backup, with a new snapshot
    #[arg(long, value_name = "DURATION", default_value = "6h", value_parser = parse_interval)]
    snapshot_interval: Duration,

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
            log_read_interval: args.continuous.then_some(args.archive_interval),
            ..Source::new(network, controller)
        };
        let backup = create_backup(&args, &source, &location).await?;
        if args.continuous {
            archive_continuously(&args, &source, &location, backup).await?;
        }
        Ok(())
    });
    // A write to an unresponsive file system must not delay the exit.
    runtime.shutdown_background();
    result
}

async fn create_backup(
    args: &BackupArgs,
    source: &Source,
    location: &Location,
) -> Result<BackupWriter> {
    let mut backup = BackupWriter::new(source.clone(), location.clone(), args.progress_timeout);
    let size = ByteSize(backup.write_increment().await?.count_stored_bytes());
    writeln!(std::io::stdout(), "Created backup {} ({size}) in {}.", backup.name, location.name)?;
    Ok(backup)
}

async fn archive_continuously(
    args: &BackupArgs,
    source: &Source,
    location: &Location,
    mut backup: BackupWriter,
) -> Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let archive = async {
        loop {
            let start = Instant::now();
            archive_until(args, &mut backup, || start.elapsed() >= args.snapshot_interval).await?;
            // The old backup continues past the end of the new snapshot, which leaves no gap.
            let is_created = Cell::new(false);
            let create_next = async {
                let result = create_backup(args, source, location).await;
                is_created.set(true);
                Ok(result)
            };
            let archive_meanwhile = archive_until(args, &mut backup, || is_created.get());
            match tokio::try_join!(create_next, archive_meanwhile)?.0 {
                Ok(next) => backup = next,
                Err(error) => tracing::error!("cannot start a new backup: {error:#}"),
            }
        }
    };
    let mut wait_for_signal =
        async || tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} };
    let result: Result<()> =
        tokio::select! { result = archive => result, () = wait_for_signal() => Ok(()) };
    result?;
    tokio::select! {
        result = backup.write_increment() => result.map(drop),
        () = wait_for_signal() => anyhow::bail!("stopped before the last increment was complete"),
    }
}

/// Returns after an increment that started while `is_done` held. Fails once the increments have
/// failed for `--progress-timeout`, so that a running process means a current archive.
async fn archive_until(
    args: &BackupArgs,
    backup: &mut BackupWriter,
    is_done: impl Fn() -> bool,
) -> Result<()> {
    let mut first_failure_start = None;
    loop {
        let (is_last, start) = (is_done(), Instant::now());
        match backup.write_increment().await {
            Ok(_) if is_last => return Ok(()),
            Ok(_) => first_failure_start = None,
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
        sleep(args.archive_interval.saturating_sub(start.elapsed())).await;
    }
}
