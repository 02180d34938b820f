//! Access to the thousands of small objects of a continuous backup.
//!
//! In a directory, the store passes each request between threads twice, and inspects each file that it
//! lists. That takes several times as long as the reads themselves.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use tokio::task::spawn_blocking;

use super::Location;

const MAX_CONCURRENT_READS: usize = 16;
/// One thread reads this many small files in turn.
const BATCH_LENGTH: usize = 32;
const MAX_SMALL_RANGE_BYTES: u64 = 64 << 10;

/// An object's path, and a part of it. An object that is read whole should be small.
pub(crate) type Request = (String, Option<Range<u64>>);

fn read_file(directory: &Path, (path, range): &Request) -> io::Result<Bytes> {
    let Some(range) = range else { return fs::read(directory.join(path)).map(Bytes::from) };
    let mut contents = vec![0; (range.end - range.start) as usize];
    File::open(directory.join(path))?.read_exact_at(&mut contents, range.start)?;
    Ok(contents.into())
}

impl Location {
    /// Returns `None` for a bucket, and after any failure. The store then retries and classifies it.
    async fn access_directory<T: Send + 'static>(
        &self,
        access: impl FnOnce(PathBuf) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let (directory, timeout) = (self.directory.clone()?, *self.transfer_timeout.lock());
        tokio::time::timeout(timeout, spawn_blocking(|| access(directory))).await.ok()?.ok()?.ok()
    }

    async fn read_batch(&self, requests: Vec<Request>) -> Vec<Result<Bytes>> {
        let owned_requests = requests.clone();
        let read = move |directory: PathBuf| {
            owned_requests.iter().map(|request| read_file(&directory, request).map(Ok)).collect()
        };
        if let Some(results) = self.access_directory(read).await {
            return results;
        }
        let mut results = Vec::new();
        for (path, range) in requests {
            results.push(match range {
                Some(range) => self.read_range(&path, range).await,
                None => self.read_object(&path).await,
            });
        }
        results
    }

    /// Yields the results in order.
    pub(crate) fn read_all(
        &self,
        requests: Vec<Request>,
    ) -> impl Stream<Item = Result<Bytes>> + Send {
        let is_small = |(_, range): &Request| {
            self.directory.is_some()
                && range
                    .as_ref()
                    .is_none_or(|range| range.end - range.start <= MAX_SMALL_RANGE_BYTES)
        };
        let runs = requests.chunk_by(|a, b| is_small(a) && is_small(b));
        let batches = runs.flat_map(|run| run.chunks(BATCH_LENGTH));
        let reads = Vec::from_iter(batches.map(|batch| self.read_batch(batch.to_vec())));
        // Each read of a bucket waits for a round trip, and only large ones take much memory.
        let has_ranges = requests.iter().any(|(_, range)| range.is_some());
        stream::iter(reads)
            .buffered(MAX_CONCURRENT_READS * if has_ranges { 1 } else { 2 })
            .flat_map(stream::iter)
    }

    /// Like [`Self::list_names`], but in any order, and with the files of unfinished uploads.
    pub(crate) async fn list_raw_names(&self, path: &str) -> Result<Vec<String>> {
        let owned_path = path.to_owned();
        let list = |directory: PathBuf| {
            let entries = fs::read_dir(directory.join(owned_path))?;
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
        };
        match self.access_directory(list).await {
            Some(names) => Ok(names),
            None => self.list_names(path).await,
        }
    }
}
