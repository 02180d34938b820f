//! `--verify` of import and export: compares each key of a snapshot of Redis or Valkey with
//! Tercet's DUMP, then lists Tercet's keys to find those that the snapshot lacks.

mod compare;
mod hyperloglog;
mod stored_version;

use std::collections::BTreeMap;
use std::io::BufRead;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use compare::Comparison;
pub use compare::Version;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
pub use stored_version::resolve_version;
use tercet_loader::{ClusterClient, Pipeline, is_marker, quote_bytes};
use tercet_rdb::{RdbError, decode_payload};
use tercet_reader::Source;
use tercet_resp::{SLOT_COUNT, Value, hash_slot};
use tokio::sync::mpsc;

use crate::key_hashes::{KeyHashes, hash_key};
use crate::libraries::Libraries;
use crate::progress::{print_line, run_with_progress};
use crate::rdb_input::{FileInput, MAX_CONCURRENT_FILES, read_files, read_snapshot};
use crate::topology::Shard;
use crate::upstream::Upstream;

const TASK_COUNT: usize = 8;
const BATCH_BYTES: u64 = 256 << 10;
const SLOTS_PER_LISTING: u16 = 16;
const EXTRA_KEYS_PER_BATCH: usize = 256;
const MAX_PRINTED_DIFFERENCES: u64 = 100;
/// Allows for the difference between the servers' clocks.
const CLOCK_TOLERANCE_MS: u64 = 1000;

/// Keys, each with the peer's version.
type Batch = Vec<(Vec<u8>, Option<Version>)>;

/// What Tercet is compared with.
pub enum Peer {
    Files(Vec<PathBuf>),
    Shards(Vec<Shard>),
}

#[derive(Clone, Copy)]
pub enum Direction {
    Import,
    Export,
}

impl Direction {
    /// Returns the source's and the target's version of something.
    fn order_sides<T>(self, peer: T, tercet: T) -> (T, T) {
        match self {
            Self::Import => (peer, tercet),
            Self::Export => (tercet, peer),
        }
    }
}

struct Verification {
    source: Source,
    direction: Direction,
    ttl_tolerance_ms: u64,
    /// Those of the peer's keys.
    key_hashes: KeyHashes,
    /// Those of each file or shard.
    libraries: Mutex<Vec<Libraries>>,
    /// The cluster's Unix time at `start_time`.
    start_time_ms: u64,
    start_time: Instant,
    key_count: AtomicU64,
    difference_count: AtomicU64,
}

pub async fn verify_peer(
    peer: Peer,
    client: ClusterClient,
    source: Source,
    direction: Direction,
    ttl_tolerance_ms: u64,
) -> Result<()> {
    let verification = Arc::new(Verification {
        source,
        direction,
        ttl_tolerance_ms,
        key_hashes: KeyHashes::default(),
        libraries: Mutex::default(),
        start_time_ms: client.read_time_ms().await?,
        start_time: Instant::now(),
        key_count: AtomicU64::new(0),
        difference_count: AtomicU64::new(0),
    });
    let (sender, receiver) = mpsc::channel(TASK_COUNT);
    let receiver = Arc::new(tokio::sync::Mutex::new(receiver));
    let compare = try_join_all((0..TASK_COUNT).map(|_| {
        let task =
            tokio::spawn(verification.clone().compare_batches(client.clone(), receiver.clone()));
        async { task.await? }
    }));
    let produce = async {
        verification.read_peer(peer, &sender).await?;
        verification.compare_libraries(&client).await?;
        verification.find_extra_keys(client.clone(), sender).await
    };
    let work = async { tokio::try_join!(compare, produce) };
    run_with_progress(work, async || verification.format_progress()).await?;
    print_line(verification.format_progress());
    ensure!(verification.difference_count.load(Relaxed) == 0, "the target differs from the source");
    Ok(())
}

pub fn build_version_query(key: &[u8]) -> Pipeline {
    let mut pipeline = Pipeline::from_command(hash_slot(key), &[b"DUMP", key]);
    pipeline.add_command(&[b"PEXPIRETIME", key]);
    pipeline
}

/// Parses the replies to [`build_version_query`].
pub fn parse_version(replies: &[Value]) -> Result<Option<Version>> {
    match replies {
        [Value::Null, _] | [_, Value::Integer(-2)] => Ok(None),
        [Value::Bulk(payload), Value::Integer(deadline_ms)] => match decode_payload(payload) {
            // Valkey's COPY of a hash whose fields have all expired creates one.
            Err(RdbError::EmptyCollection) => Ok(None),
            value => Ok(Some((value?, (*deadline_ms).try_into().ok()))),
        },
        _ => bail!("{}", replies.iter().find_map(Value::as_error).unwrap_or("unexpected reply")),
    }
}

impl Verification {
    fn format_progress(&self) -> String {
        let [key_count, difference_count] =
            [&self.key_count, &self.difference_count].map(|count| count.load(Relaxed));
        format!("Compared {key_count} keys: {difference_count} differences.")
    }

    fn report_difference(&self, subject: &str, name: &[u8], description: &str) {
        if self.difference_count.fetch_add(1, Relaxed) < MAX_PRINTED_DIFFERENCES {
            print_line(format_args!("{subject} {} {description}.", quote_bytes(name)));
        }
    }

    async fn read_peer(self: &Arc<Self>, peer: Peer, sender: &mpsc::Sender<Batch>) -> Result<()> {
        let shards = match peer {
            Peer::Shards(shards) => shards,
            Peer::Files(paths) => {
                let (verification, sender) = (self.clone(), sender.clone());
                let read_file =
                    move |input: &mut FileInput| verification.send_snapshot(input, &sender);
                return read_files(&paths, MAX_CONCURRENT_FILES, read_file).await;
            }
        };
        let read_shard = async |shard: Shard| {
            let upstream = Upstream::select_primary(&shard).await?;
            let (verification, sender) = (self.clone(), sender.clone());
            let read =
                upstream.read_new_snapshot(move |data| verification.send_snapshot(data, &sender));
            read.await.with_context(|| shard.get_primary_address())
        };
        try_join_all(shards.into_iter().map(&read_shard)).await.map(drop)
    }

    fn send_snapshot(&self, input: impl BufRead, sender: &mpsc::Sender<Batch>) -> Result<()> {
        let send_batch = |batch| sender.blocking_send(batch).ok().context("the comparison failed");
        let (mut batch, mut batch_offset) = (Batch::new(), 0);
        let libraries = Mutex::default();
        read_snapshot(input, &libraries, |reader| {
            let key = reader.get_key().clone();
            let Some(value) = reader.read_nonempty_value()?.filter(|_| !is_marker(&key.name))
            else {
                return Ok(());
            };
            self.key_hashes.add_key(&key.name);
            batch.push((key.name, Some((value, key.deadline_ms))));
            if reader.get_offset() - batch_offset > BATCH_BYTES {
                batch_offset = reader.get_offset();
                send_batch(std::mem::take(&mut batch))?;
            }
            Ok(())
        })?;
        self.libraries.lock().push(libraries.into_inner());
        send_batch(batch)
    }

    async fn compare_libraries(&self, client: &ClusterClient) -> Result<()> {
        let tercet_libraries = Libraries::read_from(client).await?;
        let (peers, mut differences) = (self.libraries.lock(), BTreeMap::new());
        for peer in peers.iter() {
            let (source, target) = self.direction.order_sides(peer, &tercet_libraries);
            differences.extend(
                source
                    .find_differences(target)
                    .map(|header| (header, "is missing or different in the target")),
            );
            // An import keeps the target's other libraries, and an export deletes them.
            if matches!(self.direction, Direction::Export) {
                let headers =
                    target.find_differences(source).filter(|header| !source.has_header(header));
                differences.extend(headers.map(|header| (header, "is only in the target")));
            }
        }
        for (header, description) in differences {
            self.report_difference("Library", header, description);
        }
        Ok(())
    }

    async fn find_extra_keys(
        &self,
        client: ClusterClient,
        sender: mpsc::Sender<Batch>,
    ) -> Result<()> {
        for first_slot in (0..SLOT_COUNT).step_by(SLOTS_PER_LISTING.into()) {
            let slots = Vec::from_iter(first_slot..first_slot + SLOTS_PER_LISTING);
            for (&slot, keys) in slots.iter().zip(client.list_keys(&slots, |_| true).await?) {
                let mut keys = Vec::from_iter(keys);
                let hashes = self.key_hashes.take_sorted_hashes(slot);
                keys.retain(|key| hashes.binary_search(&hash_key(key)).is_err());
                for keys in keys.chunks(EXTRA_KEYS_PER_BATCH) {
                    let batch = keys.iter().map(|key| (key.to_vec(), None)).collect();
                    sender.send(batch).await.ok().context("the comparison failed")?;
                }
            }
        }
        Ok(())
    }

    async fn compare_batches(
        self: Arc<Self>,
        client: ClusterClient,
        receiver: Arc<tokio::sync::Mutex<mpsc::Receiver<Batch>>>,
    ) -> Result<()> {
        loop {
            let Some(batch) = receiver.lock().await.recv().await else { return Ok(()) };
            let pipelines: Vec<_> = batch.iter().map(|(key, _)| build_version_query(key)).collect();
            let replies = client.execute_pipelines(&pipelines).await?;
            let comparison = Comparison {
                direction: self.direction,
                expiry_time_ms: self.start_time_ms
                    + self.start_time.elapsed().as_millis() as u64
                    + CLOCK_TOLERANCE_MS,
                ttl_tolerance_ms: self.ttl_tolerance_ms,
            };
            self.key_count.fetch_add(batch.len() as u64, Relaxed);
            for ((key, peer_version), replies) in batch.into_iter().zip(replies) {
                let version = resolve_version(&self.source, &key, &replies)
                    .await
                    .with_context(|| format!("cannot read key {}", quote_bytes(&key)))?;
                if let Some(description) = comparison.find_difference(peer_version, version) {
                    self.report_difference("Key", &key, description);
                }
            }
        }
    }
}
