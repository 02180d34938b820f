//! Import of RDB files.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use futures_util::{StreamExt, TryStreamExt, stream};
use tercet_loader::ClusterClient;
use tercet_net::clock::read_wall_clock_ms;

use crate::session::{Session, run_with_progress};
use crate::source::snapshot::{check_snapshot, import_snapshot};
use crate::{ImportArgs, print_line};

pub const MAX_CONCURRENT_FILES: usize = 8;
const READ_BUFFER_BYTES: usize = 256 << 10;

/// Calls `read_file` for each file, on at most `thread_count` threads.
pub async fn read_files(
    paths: &[PathBuf],
    thread_count: usize,
    read_file: impl Fn(BufReader<File>) -> Result<()> + Clone + Send + 'static,
) -> Result<()> {
    let read_path = async |path: &PathBuf| {
        let (owned_path, read_file) = (path.clone(), read_file.clone());
        let reader = tokio::task::spawn_blocking(move || {
            read_file(BufReader::with_capacity(READ_BUFFER_BYTES, File::open(owned_path)?))
        });
        reader.await?.with_context(|| path.display().to_string())
    };
    stream::iter(paths).map(Ok).try_for_each_concurrent(thread_count, &read_path).await
}

pub async fn import_files(args: &ImportArgs, client: ClusterClient) -> Result<()> {
    let start = Instant::now();
    if args.overwrite {
        // The checksum is at the end of a file, and damaged values must not replace good ones.
        read_files(&args.rdb, MAX_CONCURRENT_FILES, check_snapshot)
            .await
            .context("nothing was written")?;
    }
    let total_bytes = args.rdb.iter().flat_map(std::fs::metadata).map(|file| file.len()).sum();
    let session = Session::start(args, client.clone(), read_wall_clock_ms()).await?;
    let (sink, reader_sink) = (session.sink.clone(), session.sink.clone());
    let import = async {
        let thread_count = if args.overwrite { 1 } else { MAX_CONCURRENT_FILES };
        let import_file = move |input| import_snapshot(input, None, &reader_sink).map(drop);
        read_files(&args.rdb, thread_count, import_file).await?;
        sink.queue.wait_until_empty().await;
        let libraries = sink.libraries.lock().clone();
        libraries.load_into(&client).await
    };
    let format_progress = async || {
        format!(
            "Read {} keys, {} of {}; {} queued.",
            sink.key_count.load(Relaxed),
            ByteSize(sink.snapshot_bytes.load(Relaxed)),
            ByteSize(total_bytes),
            ByteSize(sink.queue.get_size_bytes())
        )
    };
    let library_count = session.run(run_with_progress(import, format_progress)).await?;
    print_line(format_args!(
        "Imported {} keys and {library_count} function libraries in {:.2} s.",
        sink.key_count.load(Relaxed),
        start.elapsed().as_secs_f64()
    ));
    Ok(())
}
