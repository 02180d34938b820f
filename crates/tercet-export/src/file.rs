//! `tercet export --rdb`.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use sha1::{Digest, Sha1};
use tercet_archive::visit_keys;
use tercet_loader::{ClusterClient, StopSignals, quote_bytes};
use tercet_migration::{Libraries, print_line, run_with_progress};
use tercet_rdb::{Dialect, EncodedEntries, FileWriter, ListpackSuffix, ValueFormat};
use tercet_reader::{Item, ItemSink, RoundOptions, Source};
use tokio::task::block_in_place;

use crate::compatibility::{check_libraries, depends_on_listpack_suffix, limit_field_deadlines};
use crate::snapshot::SnapshotBuilder;

/// One sync of a whole file would stall the WAL of a storage node that shares the disk.
const SYNC_INTERVAL_BYTES: usize = 2 << 20;

struct SyncedFile {
    file: File,
    unsynced_bytes: usize,
}

impl Write for SyncedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= SYNC_INTERVAL_BYTES {
            self.file.sync_data()?;
            self.unsynced_bytes = 0;
        }
        let length = self.file.write(&bytes[..bytes.len().min(SYNC_INTERVAL_BYTES)])?;
        self.unsynced_bytes += length;
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl io::Seek for SyncedFile {
    fn seek(&mut self, position: io::SeekFrom) -> io::Result<u64> {
        self.file.seek(position)
    }
}

struct Output {
    dialect: Dialect,
    suffix: Option<ListpackSuffix>,
    writer: Mutex<FileWriter<BufWriter<SyncedFile>>>,
    slot_count: AtomicU64,
    key_count: AtomicU64,
}

struct FileSink {
    output: Arc<Output>,
    builder: SnapshotBuilder,
}

impl ItemSink for FileSink {
    type Output = ();

    async fn add_item(&mut self, item: Item) -> Result<()> {
        let Some(snapshot) = self.builder.add_item(&item)? else { return Ok(()) };
        block_in_place(|| {
            let Output { dialect, suffix, .. } = *self.output;
            let mut entries = EncodedEntries::new(ValueFormat {
                dialect,
                suffix: suffix.unwrap_or(ListpackSuffix::Long),
                has_producers: false,
            });
            let mut ambiguous_key = None;
            let key_count = visit_keys(snapshot.table, 0, |key, value, deadline_ms| {
                if suffix.is_none() && depends_on_listpack_suffix(value) {
                    ambiguous_key = Some(quote_bytes(key));
                }
                entries.add_key(key, &limit_field_deadlines(value, dialect), deadline_ms);
            })?;
            if let Some(key) = ambiguous_key {
                bail!(
                    "the encoding of stream {key} depends on the server's version; pass --listpack-suffix"
                );
            }
            self.output.key_count.fetch_add(key_count, Relaxed);
            self.output.slot_count.fetch_add(1, Relaxed);
            Ok(self.output.writer.lock().write_entries(&entries)?)
        })
    }

    async fn finish(self) -> Result<()> {
        Ok(())
    }
}

/// An inode number alone can be reused.
fn read_file_identity(path: &Path) -> Option<(u64, i64, i64)> {
    let metadata = path.symlink_metadata().ok()?;
    Some((metadata.ino(), metadata.mtime(), metadata.mtime_nsec()))
}

/// Of the temporary files of all exports to `path`. Its own name may be too long to extend.
fn format_temporary_prefix(path: &Path) -> String {
    let digest = Sha1::digest(path.file_name().unwrap_or_default().as_encoded_bytes());
    format!(".tercet-export-{:016x}-", u64::from_le_bytes(digest.as_chunks().0[0]))
}

/// Makes the rename of each export that has started so far fail, however long it is paused before
/// that. An export reads the cluster only after it has created its file.
fn remove_other_temporary_files(directory: &Path, prefix: &str, own_path: &Path) -> io::Result<()> {
    for entry in directory.read_dir()? {
        let name = entry?.file_name();
        if name.as_encoded_bytes().starts_with(prefix.as_bytes())
            && own_path.file_name() != Some(&name)
            && let Err(error) = std::fs::remove_file(directory.join(name))
            // In a sticky directory, that user cannot replace this user's file either.
            && !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied)
        {
            return Err(error);
        }
    }
    Ok(())
}

/// The file appears only once it is complete and durable.
pub async fn export_file(
    path: &Path,
    dialect: Dialect,
    suffix: Option<ListpackSuffix>,
    slots: RangeInclusive<u16>,
    source: &Source,
    client: &ClusterClient,
) -> Result<()> {
    let describe_failure = || format!("cannot write {}", path.display());
    let absolute_path = std::path::absolute(path).with_context(describe_failure)?;
    // The rename would replace a device or a pipe.
    if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        bail!("{} exists and is not a regular file", path.display());
    }
    let directory = absolute_path.parent().with_context(describe_failure)?;
    let initial_identity = read_file_identity(path);
    let mut stop_signals = StopSignals::listen()?;
    let prefix = format_temporary_prefix(path);
    let file = tempfile::NamedTempFile::with_prefix_in(&prefix, directory)
        .with_context(describe_failure)?;
    let synced_file = SyncedFile { file: file.as_file().try_clone()?, unsynced_bytes: 0 };
    let mut writer = FileWriter::new(BufWriter::new(synced_file))?;
    let mut libraries = EncodedEntries::new(dialect);
    let sources = Libraries::read_from(client).await?;
    check_libraries(&sources, dialect)?;
    sources.iter_sources().for_each(|code| libraries.add_library(code));
    writer.write_entries(&libraries)?;

    let (slot_count, key_count) = Default::default();
    let output =
        Arc::new(Output { dialect, suffix, writer: Mutex::new(writer), slot_count, key_count });
    let positions = slots.clone().map(|slot| (slot, None)).collect();
    let create_sink = || FileSink { output: output.clone(), builder: SnapshotBuilder::default() };
    let format_progress = async || {
        let (slot_count, key_count) =
            (output.slot_count.load(Relaxed), output.key_count.load(Relaxed));
        format!("Wrote {slot_count} of {} slots, {key_count} keys.", slots.len())
    };
    let options = RoundOptions::default();
    let read =
        run_with_progress(source.read_slots(&positions, &options, create_sink), format_progress);
    stop_signals.run(read).await.with_context(describe_failure)?;

    let complete = || {
        let version = output.writer.lock().finish()?;
        file.as_file().sync_all()?;
        if read_file_identity(path).is_some_and(|identity| Some(identity) != initial_identity) {
            return Err(io::Error::other("another process has written it during this export"));
        }
        remove_other_temporary_files(directory, &prefix, file.path())?;
        file.persist(path).map_err(|failure| match failure.file.path().exists() {
            true => failure.error,
            false => io::Error::other(
                "its temporary file was removed, as by the end of another export to that path",
            ),
        })?;
        File::open(directory)?.sync_all().map(|()| version)
    };
    let version = complete().with_context(describe_failure)?;
    let key_count = output.key_count.load(Relaxed);
    print_line(format_args!(
        "Exported {key_count} keys to {} in RDB version {version}.",
        path.display()
    ));
    Ok(())
}
