//! `tercet restore` and `tercet list-backups`.

mod key_filter;
mod metadata;
mod replay;

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use key_filter::KeyFilter;
use metadata::{ConvertValue, restore_metadata};
use rand::seq::SliceRandom;
use replay::{plan_batches, replay_batch};
use tercet_cluster::ClusterId;
use tercet_data::{KeyHasher, SlotTable};
use tercet_loader::{
    ClientArgs, ClusterClient, Connector, Loader, LoaderConfig, ReplacementWriter, WriteQueue,
    connect_to_cluster,
};
use tercet_log::Slot;
use tercet_net::NetworkConfig;
use tercet_rdb::RdbValue;
use tokio::runtime::Runtime;
use tokio::task::{JoinSet, spawn_blocking};

use crate::catalog::{Backup, Selection, find_latest_path, list_backup_names};
use crate::format::{Manifest, SlotGroup, format_time, get_slot_group};
use crate::location::{Location, LocationArgs};
use crate::reader::Source;
use crate::table::visit_keys;

const WRITER_COUNT: usize = 128;
const QUEUE_BYTES: usize = 128 << 20;

#[derive(Clone, Debug, clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    location: LocationArgs,

    /// Backup to restore, as `tercet list-backups` shows it [default: the one with the latest writes]
    #[arg(long, value_name = "NAME")]
    backup_name: Option<String>,

    /// Cluster whose backups to use; required if the location has backups of several
    #[arg(long, value_name = "ID", value_parser = parse_cluster_id)]
    cluster_id: Option<ClusterId>,

    /// Restore the state at this UTC time, such as 2027-01-08T12:30:00.250Z [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    time: Option<u64>,

    #[command(flatten)]
    filter: KeyFilter,

    /// Allow a cluster that has keys. Keys in the backup replace those of the same name
    #[arg(long)]
    overwrite: bool,

    /// Also replace the ACL users and CONFIG settings
    #[arg(long)]
    users_and_settings: bool,

    /// Slot ranges to restore concurrently
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    jobs: u8,

    #[command(flatten)]
    network: NetworkConfig,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ListBackupsArgs {
    #[command(flatten)]
    location: LocationArgs,
}

fn parse_time(text: &str) -> Result<u64> {
    let time = humantime::parse_rfc3339(text).ok();
    let time = time.context("expected a UTC time, such as 2027-01-08T12:30:00.250Z")?;
    Ok(time.duration_since(UNIX_EPOCH)?.as_millis().try_into()?)
}

fn parse_cluster_id(text: &str) -> Result<ClusterId> {
    let id = u64::from_str_radix(text, 16);
    id.map(ClusterId).context("expected 16 hexadecimal digits, as `tercet list-backups` shows them")
}

pub fn run_list_backups(args: ListBackupsArgs) -> Result<()> {
    let location = Location::open(&args.location, false)?;
    Runtime::new()?.block_on(async {
        let mut output = std::io::stdout();
        let names = list_backup_names(&location).await?;
        if names.is_empty() {
            writeln!(output, "{} has no backups.", location.name)?;
        }
        for name in names {
            write!(output, "{}  ", name.escape_debug())?;
            let latest = find_latest_path(&location, &name).await.unwrap_or_else(|error| {
                tracing::warn!(name, "a backup is partly unreadable: {error:#}");
                None
            });
            match Backup::load(&location, latest.map_or(name, |(path, _)| path)).await {
                Ok(Some(backup)) => {
                    let size = backup.get_stored_size();
                    let Manifest { cluster_id, start_ms, .. } = *backup.get_last_manifest();
                    writeln!(
                        output,
                        "{size}, cluster {}, all writes before {}",
                        ClusterId(cluster_id),
                        format_time(start_ms)
                    )?;
                    for times in backup.get_restorable_times() {
                        writeln!(
                            output,
                            "  --time {} to {}",
                            format_time(*times.start()),
                            format_time(*times.end())
                        )?;
                    }
                    if let Some(time_ms) = backup.metadata.unconfirmed_since_ms {
                        let time = format_time(time_ms);
writeln!(output, "  changes to libraries, users and settings since {time} may be missing: no controller answered")?;
                    }
                    if let Some(error) = backup.damage {
                        writeln!(output, "  later writes are unreadable: {error:#}")?;
                    }
                }
                Ok(None) => writeln!(output, "incomplete")?,
                Err(error) => writeln!(output, "unreadable: {error:#}")?,
            }
        }
        Ok(())
    })
}

pub fn run_restore(args: RestoreArgs, convert_value: ConvertValue) -> Result<()> {
    let runtime = Runtime::new()?;
    let location = Location::open(&args.location, false)?;
    let selection = Selection {
        name: args.backup_name.as_deref(),
        cluster_id: args.cluster_id,
        time_ms: args.time,
    };
    let backup = runtime.block_on(Backup::find(&location, &selection))?;
    let (network, controller) = runtime.block_on(connect_to_cluster(&args.network))?;
    let connector = Connector::new(&args.client, &network)?;
    let client = ClusterClient::new(controller.clone(), connector);
    let slots = args.filter.list_slots();
    let config = LoaderConfig {
        slots: slots.iter().copied().collect(),
        writer_count: WRITER_COUNT,
        queue_bytes: QUEUE_BYTES,
        overwrites: args.overwrite,
        nonempty_cluster_advice: "restore into an empty cluster, or pass --overwrite",
    };
    let mut loader = runtime.block_on(Loader::start(client, config))?;

    let mut batches = if args.filter.selects_all() {
        plan_batches(&backup, args.jobs.into())
    } else {
        let groups: BTreeSet<_> = slots.iter().copied().map(get_slot_group).collect();
        groups.into_iter().map(|group| group..=group).collect()
    };
    // Neighboring slots have the same owner, so this spreads the jobs over the compute nodes.
    batches.shuffle(&mut rand::rng());
    let restore = Arc::new(Restore {
        location,
        backup,
        time_ms: args.time.unwrap_or(u64::MAX),
        start_time_ms: runtime.block_on(loader.read_start_time_ms())?,
        filter: args.filter.clone(),
        matched_selectors: Mutex::default(),
        slots,
        batches: Mutex::new(batches),
        queue: loader.get_queue(),
        key_count: AtomicU64::new(0),
    });
    let result = runtime.block_on(loader.run(async {
        let mut jobs: JoinSet<_> = (0..args.jobs).map(|_| restore.clone().run_job()).collect();
        while let Some(result) = jobs.join_next().await {
            result??;
        }
        restore.queue.wait_until_empty().await;
        Ok(())
    }));
    // This can delete the loader's user, so it comes last.
    let result = result.and_then(|()| {
        if args.filter.selects_all() {
            return runtime.block_on(restore_metadata(
                &Source::new(network, controller),
                &restore.backup,
                &args,
                convert_value,
            ));
        }
        let (name, key_count) = (&restore.backup.name, restore.key_count.load(Ordering::Relaxed));
        ensure!(key_count > 0, "backup {name} has none of the selected keys, or they have expired");
        Ok(())
    });
    // After a failure, threads can be blocked on the queue.
    runtime.shutdown_background();
    result.context("the restore is incomplete")?;

    let time =
        args.time.map(|time_ms| format!(" as of {}", format_time(time_ms))).unwrap_or_default();
    let matched_selectors = restore.matched_selectors.lock().expect("a panic aborts the process");
    let unmatched = args.filter.describe_unmatched(&matched_selectors);
    Ok(writeln!(
        std::io::stdout(),
        "Restored {} keys from backup {}{time}.{unmatched}",
        restore.key_count.load(Ordering::Relaxed),
        restore.backup.name
    )?)
}

struct Restore {
    location: Location,
    backup: Backup,
    time_ms: u64,
    /// By the cluster's clock. A key that has expired by then must not replace a live one.
    start_time_ms: u64,
    filter: KeyFilter,
    matched_selectors: Mutex<BTreeSet<usize>>,
    slots: BTreeSet<Slot>,
    batches: Mutex<Vec<RangeInclusive<SlotGroup>>>,
    queue: Arc<WriteQueue>,
    key_count: AtomicU64,
}

impl Restore {
    fn take_batch(&self) -> Option<RangeInclusive<SlotGroup>> {
        self.batches.lock().expect("a panic aborts the process").pop()
    }

    /// Blocks the thread while the queue is full.
    fn queue_table(&self, table: SlotTable) -> Result<()> {
        let mut writer = ReplacementWriter::new(&self.queue);
        let queue_key = |key: &[u8], value: &RdbValue, deadline_ms| {
            let mut indexes = self.filter.find_matches(key).peekable();
            if indexes.peek().is_some() {
                self.matched_selectors.lock().expect("a panic aborts the process").extend(indexes);
            } else if !self.filter.selects_all() {
                return;
            }
            writer.replace_key(key, value, deadline_ms);
            self.key_count.fetch_add(1, Ordering::Relaxed);
        };
        visit_keys(table, self.start_time_ms, queue_key)?;
        writer.flush_batch();
        Ok(())
    }

    async fn run_job(self: Arc<Self>) -> Result<()> {
        let hasher = KeyHasher::new(rand::random());
        while let Some(groups) = self.take_batch() {
            let tables = replay_batch(
                &self.location,
                &self.backup,
                groups,
                &self.slots,
                self.time_ms,
                hasher,
            )
            .await?;
            let restore = self.clone();
            spawn_blocking(move || {
                tables.into_iter().try_for_each(|table| restore.queue_table(table))
            })
            .await??;
            tracing::info!(key_count = self.key_count.load(Ordering::Relaxed), "restoring");
        }
        Ok(())
    }
}
