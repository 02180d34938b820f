//! `tercet restore` and `tercet list-backups`.

mod key_filter;
mod keys;
mod list;
mod metadata;
mod report;

use std::io::Write;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use key_filter::KeyFilter;
use keys::KeyRestore;
pub use list::{ListBackupsArgs, run_list_backups};
use metadata::{ConvertValue, restore_metadata};
use report::Report;
use tercet_archive::catalog::{Backup, Selection};
use tercet_archive::{Location, LocationArgs};
use tercet_cluster::ClusterId;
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

impl RestoreArgs {
    fn overwrites(&self) -> bool {
        self.overwrite || self.exact
    }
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

pub fn run_restore(args: RestoreArgs, convert_value: ConvertValue) -> Result<()> {
    let runtime = Runtime::new()?;
    let result = runtime.block_on(async {
        let location = Location::open(&args.location, false)?;
        let selection = Selection {
            name: args.backup_name.as_deref(),
            cluster_id: args.cluster_id,
            time_ms: args.time,
        };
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
