//! `tercet restore` and `tercet list-backups`.

mod keys;
mod list;
mod metadata;
mod report;

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use keys::KeyRestore;
pub use list::{ListBackupsArgs, run_list_backups};
use metadata::{ConvertValue, restore_metadata};
use report::Report;
use tercet_archive::catalog::Backup;
use tercet_archive::{KeyFilter, Location, LocationArgs, SelectionArgs, parse_time};
use tercet_loader::{
    ClientArgs, ClusterClient, Connector, Loader, LoaderConfig, connect_to_cluster,
};
use tercet_net::NetworkConfig;
use tercet_reader::Source;
use tokio::runtime::Runtime;

const NONEMPTY_CLUSTER_ADVICE: &str =
    "restore into an empty cluster, or pass --overwrite or --exact";
const WRITER_COUNT: usize = 128;
const QUEUE_BYTES: usize = 128 << 20;

#[derive(Clone, Debug, clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    location: LocationArgs,

    #[command(flatten)]
    selection: SelectionArgs,

    /// Restore the state at this UTC time, such as 2027-01-08T12:30:00.250Z [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    time: Option<u64>,

    #[command(flatten)]
    filter: KeyFilter,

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
}

pub fn run_restore(args: RestoreArgs, convert_value: ConvertValue) -> Result<()> {
    let runtime = Runtime::new()?;
    let result = runtime.block_on(async {
        let location = Location::open(&args.location, false)?;
        let selection = args.selection.select_time(args.time);
        let backup = Arc::new(Backup::find(&location, &selection).await?);
        let report = restore_backup(&args, location, backup.clone(), convert_value).await?;
        Ok(writeln!(std::io::stdout(), "{}", report.format_summary(&args, &backup.name))?)
    });
    // After a failure, threads can be blocked on the queue.
    tercet_net::threads::stop_runtime(runtime);
    result
}

async fn restore_backup(
    args: &RestoreArgs,
    location: Location,
    backup: Arc<Backup>,
    convert_value: ConvertValue,
) -> Result<Report> {
    let (network, controller) = connect_to_cluster(&args.network).await?;
    let client = ClusterClient::new(controller.clone(), Connector::new(&args.client, &network)?);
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
            client.check_empty(NONEMPTY_CLUSTER_ADVICE).await?;
        }
        return create_restore(client.read_time_ms().await?, None).run().await;
    }
    let config = LoaderConfig {
        slots: args.filter.list_slots().into_iter().collect(),
        writer_count: WRITER_COUNT,
        queue_bytes: QUEUE_BYTES,
        overwrites: args.overwrites(),
        nonempty_cluster_advice: NONEMPTY_CLUSTER_ADVICE,
    };
    let mut loader = Loader::start(client.clone(), config).await?;
    let restore = create_restore(loader.read_start_time_ms().await?, Some(loader.get_queue()));
    let write = async {
        let report = loader.run(restore.run()).await?;
        // This can delete the loader's user, so it comes last.
        if args.filter.selects_all() {
            let source = Source::new(network, controller);
            restore_metadata(&source, &backup, args, convert_value).await?;
        }
        anyhow::Ok(report)
    };
    write.await.context("the restore is incomplete")
}
