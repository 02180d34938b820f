//! Import of RDB files.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures_util::{StreamExt, TryStreamExt, stream};
use tercet_loader::ClusterClient;

use crate::session::{Session, run_with_progress};
use crate::source::snapshot::{check_snapshot, import_snapshot};
use crate::{ImportArgs, print_line};

pub const MAX_CONCURRENT_FILES: usize = 8;
const READ_BUFFER_BYTES: usize = 256 << 10;

pub type FileInput = BufReader<Box<dyn Read>>;

/// Removes the compression of a whole file, which Valkey 9.2 can apply.
fn open_file(path: &Path) -> Result<Box<dyn Read>> {
    const ENVELOPE_BYTES: usize = 7;
    let mut input = BufReader::new(File::open(path)?);
    let &[b'V', b'C', b'S', 1, codec, 0, 1, ..] = input.fill_buf()? else {
        return Ok(Box::new(input));
    };
    input.consume(ENVELOPE_BYTES);
    Ok(match codec {
        1 => Box::new(lz4_flex::frame::FrameDecoder::new(input)),
        2 => Box::new(zstd::Decoder::with_buffer(input)?),
        _ => bail!("compression codec {codec} is not supported"),
    })
}

/// Calls `read_file` for each file, on at most `thread_count` threads.
pub async fn read_files(
    paths: &[PathBuf],
    thread_count: usize,
    read_file: impl Fn(&mut FileInput) -> Result<()> + Clone + Send + 'static,
) -> Result<()> {
    let read_path = async |path: &PathBuf| {
        let (owned_path, read_file) = (path.clone(), read_file.clone());
        let reader = tokio::task::spawn_blocking(move || {
            let mut input = BufReader::with_capacity(READ_BUFFER_BYTES, open_file(&owned_path)?);
            read_file(&mut input)?;
            ensure!(
                input.fill_buf()?.is_empty(),
                "data follows the end of the RDB file, as in an append-only file or in concatenated files"
            );
            Ok(())
        });
        reader.await?.with_context(|| path.display().to_string())
    };
    stream::iter(paths).map(Ok).try_for_each_concurrent(thread_count, &read_path).await
}

pub async fn import_files(args: &ImportArgs, client: ClusterClient) -> Result<()> {
    let start = Instant::now();
    // The checksum is at the end of a file, and any key can be of a type that Tercet lacks.
    let libraries = Arc::default();
    let check_file =
        move |input: &mut FileInput| check_snapshot(input, None, Arc::as_ref(&libraries));
    // A pipe can be read only once.
    let paths: Vec<_> =
        args.rdb.iter().filter(|path| args.overwrite || path.is_file()).cloned().collect();
    read_files(&paths, MAX_CONCURRENT_FILES, check_file).await.context("nothing was written")?;
    let total_bytes = args.rdb.iter().flat_map(std::fs::metadata).map(|file| file.len()).sum();
    let session = Session::start(args, client, None).await?;
    let (sink, reader_sink) = (session.sink.clone(), session.sink.clone());
    let import = async {
        let thread_count = if args.overwrite { 1 } else { MAX_CONCURRENT_FILES };
        let import_file =
            move |input: &mut FileInput| import_snapshot(input, None, &reader_sink).map(drop);
        read_files(&args.rdb, thread_count, import_file).await?;
        sink.queue.wait_until_empty().await;
        let libraries = sink.libraries.lock().clone();
        libraries.load_into(&sink.client).await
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
    let library_count = session.run(run_with_progress(import, format_progress), async {}).await?;
    print_line(format_args!(
        "Imported {} keys and {library_count} function libraries in {:.2} s.",
        sink.key_count.load(Relaxed),
        start.elapsed().as_secs_f64()
    ));
    Ok(())
}
