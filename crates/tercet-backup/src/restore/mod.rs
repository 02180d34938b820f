//! `tercet restore` and `tercet list-backups`.

mod keys;
mod list;
mod metadata;
mod report;

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use keys::KeyRestore;
pub use list::{ListBackupsArgs, run_list_backups};
use metadata::{ConvertValue, check_metadata, restore_metadata};
use report::Report;
use tercet_archive::catalog::Backup;
use tercet_archive::format::{Manifest, format_time};
use tercet_archive::{KeyFilter, Location, LocationArgs, SelectionArgs, parse_time};
use tercet_loader::{
    ClientArgs, ClusterClient, Connector, Loader, LoaderConfig, PartArgs, PartsState,
    connect_to_cluster,
};
use tercet_log::Slot;
use tercet_net::NetworkConfig;
use tercet_reader::Source;
use tokio::runtime::Runtime;

const NONEMPTY_CLUSTER_ADVICE: &str =
    "restore into an empty cluster, or pass --overwrite or --exact";
const INCOMPLETE_ERROR: &str = "the restore is incomplete";
const WRITER_COUNT: usize = 128;
const QUEUE_BYTES: usize = 128 << 20;

#[derive(Clone, Debug, clap::Args)]
#[command(mut_arg("slots", |flag| flag.conflicts_with_all(["key", "hash_tag", "users_and_settings"])))]
#[command(mut_arg("finish", |flag| flag.conflicts_with_all(["key", "hash_tag", "dry_run"])))]
pub struct RestoreArgs {
    #[command(flatten)]
    location: LocationArgs,

    #[command(flatten)]
    selection: SelectionArgs,

    /// Restore the state at this time, such as 2027-01-08T12:30:00.250Z [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    time: Option<u64>,

    #[command(flatten)]
    filter: KeyFilter,

    #[command(flatten)]
    part: PartArgs,

    /// Allow a cluster that has keys. Keys in the backup replace those of the same name; the others stay, and are listed
    #[arg(long)]
    overwrite: bool,

    /// Like --overwrite, but delete the selected keys that the backup lacks. With --key or --hash-tag, each slot changes atomically
    #[arg(long)]
    exact: bool,

    /// Read and check the backup, and report the keys that would change, without changing anything
    #[arg(long)]
    dry_run: bool,

    /// Also replace the ACL users and CONFIG settings
    #[arg(long, conflicts_with_all = ["key", "hash_tag"])]
    users_and_settings: bool,

    /// Slot ranges to restore concurrently
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    jobs: u8,

    #[command(flatten)]
    network: NetworkConfig,

    #[command(flatten)]
    client: ClientArgs,
}

impl RestoreArgs {
    fn overwrites(&self) -> bool {
        self.overwrite || self.exact
    }

    fn list_slots(&self) -> BTreeSet<Slot> {
        self.part.list_slots().unwrap_or_else(|| self.filter.list_slots())
    }

    /// Names the state that is restored. A continuous backup's name alone does not, since it grows.
    fn describe_input(&self, backup: &Backup) -> String {
        let Manifest { cluster_id, start_ms, .. } = *backup.get_last_manifest();
        match self.time {
            Some(time_ms) => format!("cluster {cluster_id:016x} at {}", format_time(time_ms)),
            None => format!("backup {} until {}", backup.name, format_time(start_ms)),
        }
    }
}

pub fn run_restore(args: RestoreArgs, convert_value: ConvertValue) -> Result<()> {
    let runtime = Runtime::new()?;
    let result = runtime.block_on(async {
        let location = Location::open(&args.location, false)?;
        let selection = args.selection.select_time(args.time);
        let backup = Arc::new(Backup::find(&location, &selection).await?);
        let (network, controller) = connect_to_cluster(&args.network).await?;
        let connector = Connector::new(&args.client, &network)?.with_bulk_pacing();
        let client = ClusterClient::new(controller.clone(), connector);
        let source = Source::new(network, controller);
        check_metadata(&source, &backup, &args, convert_value).context("nothing was written")?;
        // This can delete the loader's user, so it comes last.
        let metadata_restore = restore_metadata(&source, &backup, &args, convert_value);
        let summary = if args.part.finish {
            finish_parts(&client, &args.describe_input(&backup), metadata_restore).await?
        } else {
            let report = restore_keys(&args, location, backup.clone(), client).await?;
            if args.filter.selects_all() && args.part.list_slots().is_none() && !args.dry_run {
                metadata_restore.await.context(INCOMPLETE_ERROR)?;
            }
            report.format_summary(&args, &backup.name)
        };
        Ok(writeln!(std::io::stdout(), "{summary}")?)
    });
    // After a failure, threads can be blocked on the queue.
    tercet_net::threads::stop_runtime(runtime);
    result
}

async fn finish_parts(
    client: &ClusterClient,
    input: &str,
    metadata_restore: impl Future<Output = Result<()>>,
) -> Result<String> {
    // Applications may have changed the metadata since an earlier --finish.
    if client.check_parts("restore", input).await? == PartsState::Complete {
        metadata_restore.await.context(INCOMPLETE_ERROR)?;
    }
    if let Err(error) = client.release_parts(input).await {
        tracing::warn!("the keys tercet-import:* stay for up to a week: {error:#}");
    }
    Ok(format!("All slots are restored from {input}."))
}

async fn restore_keys(
    args: &RestoreArgs,
    location: Location,
    backup: Arc<Backup>,
    client: ClusterClient,
) -> Result<Report> {
    let slots = Vec::from_iter(args.list_slots());
    let shared_input = args.part.list_slots().map(|_| args.describe_input(&backup));
    let create_restore = |start_time_ms, queue| KeyRestore {
        args: args.clone(),
        location,
        backup: backup.clone(),
        client: client.clone(),
        start_time_ms,
        queue,
    };
    if args.dry_run {
        if !args.overwrites() {
            client.check_empty(shared_input.map(|_| &slots[..]), NONEMPTY_CLUSTER_ADVICE).await?;
        }
        return create_restore(client.read_time_ms().await?, None).run().await;
    }
    let config = LoaderConfig {
        slots,
        shared_input,
        writer_count: WRITER_COUNT,
        queue_bytes: QUEUE_BYTES,
        overwrites: args.overwrites(),
        nonempty_cluster_advice: NONEMPTY_CLUSTER_ADVICE,
    };
    let mut loader = Loader::start(client.clone(), config).await?;
    let restore = create_restore(loader.read_start_time_ms().await?, Some(loader.get_queue()));
    loader.run(restore.run()).await.context(INCOMPLETE_ERROR)
}
