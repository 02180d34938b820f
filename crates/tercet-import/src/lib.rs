//! `tercet import`. `docs/migration.md` is the manual.
//!
//! One thread per file or source primary splits its input into per-slot batches, without decoding
//! values. Writer tasks send each batch to the slot's owner as one transaction, exactly once.

#![forbid(unsafe_code)]

mod arguments;
mod expiring_hashes;
mod files;
mod follow;
mod preflight;
mod session;
mod slot_coverage;
mod source;
mod uncertain_keys;

use anyhow::{Context, Result, ensure};
pub use arguments::ImportArgs;
use tercet_loader::{ClusterClient, Connector, connect_to_cluster};
use tercet_migration::topology::Shard;
use tercet_migration::verify::{Direction, Peer, verify_peer};
use tercet_reader::Source;

/// More threads than this only contend for the queue.
const MAX_WRITER_THREADS: usize = 8;

pub fn run_import(args: ImportArgs) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(std::thread::available_parallelism()?.get().min(MAX_WRITER_THREADS))
        .enable_all()
        .build()?;
    let result = runtime.block_on(select_mode(&args));
    // After a failure, reader threads can be blocked on their input or on the queue.
    tercet_net::threads::stop_runtime(runtime);
    result
}

async fn select_mode(args: &ImportArgs) -> Result<()> {
    let has_input = !args.rdb.is_empty() || args.source.is_some();
    ensure!(has_input || args.part.finish, "pass --rdb FILE or --source HOST:PORT");
    for path in &args.rdb {
        std::fs::metadata(path).with_context(|| format!("cannot open {}", path.display()))?;
    }
    let (network, controller) = connect_to_cluster(&args.network).await?;
    let connector = Connector::new(&args.client, &network)?.with_bulk_pacing();
    let client = ClusterClient::new(controller.clone(), connector);
    if args.part.finish {
        return files::finish_parts(&client).await;
    }
    let source = Source::new(network, controller);
    let verify = |peer| {
        verify_peer(peer, client.clone(), source.clone(), Direction::Import, args.ttl_tolerance_ms)
    };
    let Some(address) = &args.source else {
        if args.verify {
            return verify(Peer::Files(args.rdb.clone())).await;
        }
        return files::import_files(args, client, source).await;
    };
    let shards = Shard::discover_all(&args.create_source_connector()?, address)
        .await
        .with_context(|| format!("cannot use --source {address}"))?;
    if args.verify {
        return verify(Peer::Shards(shards)).await;
    }
    follow::follow_source(args, shards, client, &source).await
}
