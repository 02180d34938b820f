//! `tercet import`. `docs/migration.md` is the manual.
//!
//! One thread per file or source primary splits its input into per-slot batches, without decoding
//! values. Writer tasks send each batch to the slot's owner as one transaction, exactly once.

#![forbid(unsafe_code)]

mod arguments;
mod clock;
mod files;
mod follow;
mod libraries;
mod preflight;
mod session;
mod source;
mod verify;

use anyhow::{Context, Result, ensure};
pub use arguments::ImportArgs;
use tercet_loader::{ClusterClient, Connector, connect_to_cluster};

/// More threads than this only contend for the queue.
const MAX_WRITER_THREADS: usize = 8;

pub fn run_import(args: ImportArgs) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(std::thread::available_parallelism()?.get().min(MAX_WRITER_THREADS))
        .enable_all()
        .build()?;
    let result = runtime.block_on(select_mode(&args));
    // After a failure, reader threads can be blocked on their input or on the queue.
    runtime.shutdown_background();
    result
}

async fn select_mode(args: &ImportArgs) -> Result<()> {
    ensure!(!args.rdb.is_empty() || args.source.is_some(), "pass --rdb FILE or --source HOST:PORT");
    for path in &args.rdb {
        std::fs::metadata(path).with_context(|| format!("cannot open {}", path.display()))?;
    }
    let (network, controller) = connect_to_cluster(&args.network).await?;
    let client = ClusterClient::new(controller, Connector::new(&args.client, &network)?);
    if args.verify {
        return verify::verify_target(args, client).await;
    }
    if args.rdb.is_empty() {
        follow::follow_source(args, client).await
    } else {
        files::import_files(args, client).await
    }
}

/// Unlike `println!`, this does not end a migration because the reader of its output has exited.
fn print_line(line: impl std::fmt::Display) {
    use std::io::Write;
    _ = writeln!(std::io::stdout(), "{line}");
}
