//! Import of RDB files.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use parking_lot::Mutex;
use tercet_loader::{ClusterClient, quote_bytes};
use tercet_migration::key_hashes::{KeyHashes, hash_key};
use tercet_migration::rdb_input::{FileInput, MAX_CONCURRENT_FILES, read_files};
use tercet_migration::{Libraries, print_line, run_with_progress};
use tercet_reader::Source;
use tercet_resp::hash_slot;

use crate::ImportArgs;
use crate::session::{SHARED_INPUT, Session, check_slot};
use crate::source::snapshot::{check_snapshot, import_snapshot};

/// Far more than the number of 64-bit hashes that can collide by chance.
const MAX_COMPARED_HASHES: usize = 1024;

/// Checks the files, and calls `handle_key` for each key that expires after `expiry_time_ms`.
async fn check_keys(
    paths: &[PathBuf],
    expiry_time_ms: u64,
    handle_key: impl Fn(&[u8]) -> Result<()> + Clone + Send + 'static,
) -> Result<Libraries> {
    let libraries = Arc::new(Mutex::default());
    let reader_libraries = libraries.clone();
    let check_file = move |input: &mut FileInput| {
        check_snapshot(input, None, &reader_libraries, |key| match key.deadline_ms {
            Some(deadline_ms) if deadline_ms <= expiry_time_ms => Ok(()),
            _ => handle_key(&key.name),
        })
    };
    read_files(paths, MAX_CONCURRENT_FILES, check_file).await?;
    Ok(std::mem::take(&mut libraries.lock()))
}

/// Finds whatever would end the import of the files, and returns their function libraries.
async fn check_files(args: &ImportArgs, client: &ClusterClient) -> Result<Libraries> {
    let expiry_time_ms = client.read_time_ms().await?;
    let slots = Arc::new(args.part.list_slots());
    let check_key = move |key: &[u8]| check_slot((*slots).as_ref(), hash_slot(key));
    // A pipe can be read only once.
    let paths = Vec::from_iter(args.rdb.iter().filter(|path| path.is_file()).cloned());
    if args.overwrite {
        return check_keys(&paths, expiry_time_ms, check_key).await;
    }
    let hashes = Arc::new(KeyHashes::default());
    let reader_hashes = hashes.clone();
    let add_key = move |key: &[u8]| {
        reader_hashes.add_key(key);
        check_key(key)
    };
    let libraries = check_keys(&paths, expiry_time_ms, add_key).await?;
    let repeated_hashes = Arc::new(hashes.take_repeated_hashes(MAX_COMPARED_HASHES));
    if !repeated_hashes.is_empty() {
        // Different keys can have the same hash, and the error needs a name.
        let keys = Arc::new(Mutex::new(HashSet::new()));
        let compare_key = move |key: &[u8]| {
            ensure!(
                !repeated_hashes.contains(&hash_key(key)) || keys.lock().insert(key.to_vec()),
                "key {} is in the input twice; with --overwrite, the later one is kept",
                quote_bytes(key)
            );
            Ok(())
        };
        check_keys(&paths, expiry_time_ms, compare_key).await?;
    }
    Ok(libraries)
}

pub async fn import_files(args: &ImportArgs, client: ClusterClient, storage: Source) -> Result<()> {
    let start = Instant::now();
    let checked_libraries = check_files(args, &client).await.context("nothing was written")?;
    let total_bytes = args.rdb.iter().flat_map(std::fs::metadata).map(|file| file.len()).sum();
    let session = Session::start(args, client, storage, None).await?;
    let (sink, reader_sink) = (session.sink.clone(), session.sink.clone());
    let load_libraries = async |libraries: &Libraries| {
        // A part must agree with the other parts, as the files of one import must with each other.
        if sink.slots.is_some() && !args.overwrite {
            libraries.add_to(&sink.client).await
        } else {
            libraries.load_into(&sink.client).await
        }
    };
    let import = async {
        // Only the cluster can tell whether it accepts a library.
        let library_count =
            load_libraries(&checked_libraries).await.context("no key was written")?;
        let thread_count = if args.overwrite { 1 } else { MAX_CONCURRENT_FILES };
        let import_file =
            move |input: &mut FileInput| import_snapshot(input, None, &reader_sink).map(drop);
        read_files(&args.rdb, thread_count, import_file).await?;
        sink.slots.iter().try_for_each(|slots| sink.slot_coverage.check_slots(slots))?;
        sink.queue.wait_until_empty().await;
        let libraries = sink.libraries.lock().clone();
        if libraries == checked_libraries {
            return Ok(library_count);
        }
        load_libraries(&libraries).await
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
    if sink.slots.is_some() {
        print_line(format_args!(
            "The cluster is not ready until `tercet import --finish` succeeds."
        ));
    }
    Ok(())
}

pub async fn finish_parts(client: &ClusterClient) -> Result<()> {
    client.check_parts("import", SHARED_INPUT).await?;
    client.release_parts(SHARED_INPUT).await?;
    print_line(format_args!("All slots are imported."));
    Ok(())
}
