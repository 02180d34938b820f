//! `tercet export`. `docs/export.md` and `docs/standby.md` are the manuals.
//!
//! Keys are read from the storage nodes, as for a backup, so an export costs the compute nodes nothing.

#![forbid(unsafe_code)]

mod arguments;
mod compatibility;
mod file;
mod live;
mod parallel;
mod snapshot;
mod standby;

use anyhow::{Context, Result, bail, ensure};
pub use arguments::ExportArgs;
pub use standby::{DemoteArgs, PromoteArgs, run_demote, run_promote};
use tercet_loader::{ClusterClient, Connector, connect_to_cluster};
use tercet_migration::topology::{Info, Shard};
use tercet_migration::verify::{Direction, Peer, verify_peer};
use tercet_reader::Source;

pub fn run_export(args: ExportArgs) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(select_mode(&args));
    // After a failure, the threads of --verify can be blocked on their input.
    tercet_net::threads::stop_runtime(runtime);
    result
}

async fn select_mode(args: &ExportArgs) -> Result<()> {
    let (network, controller) = connect_to_cluster(&args.network).await?;
    let client = ClusterClient::new(controller.clone(), Connector::new(&args.client, &network)?);
    let source = Source { requires_complete_slots: true, ..Source::new(network, controller) };
    let verified_source = source.clone();
    let verify = |peer| verify_peer(peer, client.clone(), verified_source, Direction::Export, 0);
    match (&args.rdb, &args.target) {
        (Some(path), _) if args.verify => verify(Peer::Files(vec![path.clone()])).await,
        (Some(path), _) => {
            let format = args.format.context("pass --format redis or --format valkey")?;
            file::export_file(
                path,
                format.into(),
                args.listpack_suffix.map(Into::into),
                args.get_slots(),
                &source,
                &client,
            )
            .await
        }
        (None, Some(address)) => {
            let source = Source { archive: args.fallback.open_location().await?, ..source };
            let connector = args.target_access.create_connector()?;
            let describe_failure = || format!("cannot use --target {address}");
            let address =
                connector.find_reachable_address(address).await.with_context(describe_failure)?;
            let read_info = async { Info::read(&mut connector.connect(address).await?).await };
            let info = read_info.await.with_context(describe_failure)?;
            if info.find_field("server_name") == Some("tercet") {
                ensure!(
                    !args.verify && args.from_lsn_file.is_none(),
                    "--verify or --from-lsn-file needs Redis or Valkey as the target"
                );
                let target = ClusterClient::connect(connector, address)
                    .await
                    .with_context(describe_failure)?;
                // It goes on with the complete slots.
                let source = Source { requires_complete_slots: false, ..source };
                return standby::export_to_standby(args, source, target).await;
            }
            ensure!(
                args.slots.is_none() && args.copy.is_empty(),
                "--slots or --copy needs a Tercet cluster as the target"
            );
            let shards =
                Shard::discover_all(&connector, address).await.with_context(describe_failure)?;
            if args.verify {
                return verify(Peer::Shards(shards)).await;
            }
            live::export_live(args, shards, source, &client).await
        }
        (None, None) => bail!("pass --rdb FILE or --target HOST:PORT"),
    }
}
