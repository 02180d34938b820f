//! `tercet export`. `docs/export.md` is the manual.
//!
//! Keys are read from the storage nodes, as for a backup, so an export costs the compute nodes nothing.

#![forbid(unsafe_code)]

mod arguments;
mod compatibility;
mod file;
mod live;
mod snapshot;

use anyhow::{Context, Result, bail};
pub use arguments::ExportArgs;
use tercet_loader::{ClusterClient, Connector, connect_to_cluster};
use tercet_migration::topology::Shard;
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
    let source = Source::new(network, controller);
    let verify = |peer| verify_peer(peer, client.clone(), Direction::Export, 0);
    match (&args.rdb, &args.target) {
        (Some(path), _) if args.verify => verify(Peer::Files(vec![path.clone()])).await,
        (Some(path), _) => {
            let format = args.format.context("pass --format redis or --format valkey")?;
            file::export_file(
                path,
                format.into(),
                args.listpack_suffix.map(Into::into),
                args.slots.clone(),
                &source,
                &client,
            )
            .await
        }
        (None, Some(address)) => {
            let shards = Shard::discover_all(&args.target_access.create_connector()?, address)
                .await
                .with_context(|| format!("cannot use --target {address}"))?;
            if args.verify {
                return verify(Peer::Shards(shards)).await;
            }
            let source = Source { archive: args.fallback.open_location().await?, ..source };
            live::export_live(args, shards, source, &client).await
        }
        (None, None) => bail!("pass --rdb FILE or --target HOST:PORT"),
    }
}
