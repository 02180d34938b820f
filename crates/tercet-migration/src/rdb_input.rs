//! Reads RDB files, and the snapshots of a replication stream.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tercet_loader::quote_bytes;
use tercet_rdb::{FileEntry, FileReader};

use crate::Libraries;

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

/// Calls `read_value` for each key, and adds the key and the offset to errors. Returns the
/// database that is selected in the replication stream after the snapshot.
pub fn read_snapshot<R: BufRead>(
    input: R,
    libraries: &Mutex<Libraries>,
    mut read_value: impl FnMut(&mut FileReader<R>) -> Result<()>,
) -> Result<u64> {
    let mut reader = FileReader::new(input).context("at offset 0")?;
    loop {
        let offset = reader.get_offset();
        match reader.read_entry().with_context(|| format!("at offset {}", reader.get_offset()))? {
            None => return Ok(reader.get_stream_database()),
            Some(FileEntry::FunctionLibrary(code)) => libraries.lock().add_library(code)?,
            Some(FileEntry::ModuleMetadata(module)) => {
                tracing::warn!(module, offset, "module metadata, such as indexes, is not imported");
            }
            Some(FileEntry::Key) => check_database(reader.get_key().database)
                .and_then(|()| read_value(&mut reader))
                .with_context(|| {
                    format!("key {} at offset {offset}", quote_bytes(&reader.get_key().name))
                })?,
        }
    }
}

pub fn check_database(database: u64) -> Result<()> {
    ensure!(database == 0, "it is in database {database}, and a cluster has only database 0");
    Ok(())
}
