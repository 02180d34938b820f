//! Exactly-once execution of batches.
//!
//! Each slot has a *marker* key, and each transaction stores its unique ID there. An attempt first
//! watches and reads the marker, and sends the transaction only if the ID is absent. Of all attempts
//! that did not find the ID, at most one can execute, because it fails the others' watches. That
//! includes an attempt that a paused node or the network delivers late.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail, ensure};
use tercet_loader::{ClusterClient, Connection, Pipeline, Retry, check_transient_errors};
use tercet_resp::{SLOT_COUNT, Value, hash_slot};

use super::WriteQueue;
use super::batch::Batch;
use crate::quote_bytes;

const MARKER_PREFIX: &str = "tercet-import:";
/// Far longer than the retries of a transaction. Markers expire only if the importer is killed.
const MARKER_TTL_SECONDS: &[u8] = b"86400";
const KEYS_PER_DELETION: &[u8] = b"1000";

/// The marker key of each slot, named uniquely for this process.
pub struct Markers {
    keys: Vec<Vec<u8>>,
    /// Transactions whose commit only a marker confirmed.
    pub lost_reply_count: AtomicU64,
}

impl Markers {
    pub fn generate() -> Self {
        let run_id: u32 = rand::random();
        let mut keys = vec![Vec::new(); SLOT_COUNT.into()];
        let (mut tags, mut remaining_count) = (0u32.., SLOT_COUNT);
        while remaining_count > 0
            && let Some(tag) = tags.next()
        {
            let key = &mut keys[usize::from(hash_slot(itoa::Buffer::new().format(tag).as_bytes()))];
            if key.is_empty() {
                *key = format!("{MARKER_PREFIX}{run_id:08x}:{{{tag}}}").into_bytes();
                remaining_count -= 1;
            }
        }
        Self { keys, lost_reply_count: AtomicU64::new(0) }
    }

    pub fn is_marker(key: &[u8]) -> bool {
        key.starts_with(MARKER_PREFIX.as_bytes())
    }

    pub async fn delete_all(&self, client: &mut ClusterClient) -> Result<()> {
        let encode = |(slot, key): (_, &Vec<u8>)| Pipeline::from_command(slot, &[b"DEL", key]);
        let pipelines: Vec<_> = (0..).zip(&self.keys).map(encode).collect();
        let replies = client.execute_pipelines(&pipelines).await?;
        match replies.iter().flatten().find_map(Value::as_error) {
            Some(error) => bail!("cannot delete the keys {MARKER_PREFIX}*: {error}"),
            None => Ok(()),
        }
    }
}

struct Transaction {
    id: [u8; 16],
    markers: Arc<Markers>,
    pipeline: Pipeline,
}

/// The index in the pipeline of a command that failed, and its error.
type Failure = (usize, String);

impl Transaction {
    fn begin(slot: u16, markers: &Arc<Markers>) -> Self {
        let (id, marker): ([u8; 16], _) = (rand::random(), &markers.keys[usize::from(slot)]);
        let mut pipeline = Pipeline::from_command(slot, &[b"MULTI"]);
        pipeline.add_command(&[b"SET", marker, &id, b"EX", MARKER_TTL_SECONDS]);
        Self { id, markers: markers.clone(), pipeline }
    }

    fn get_marker(&self) -> &[u8] {
        &self.markers.keys[usize::from(self.pipeline.slot)]
    }

    async fn commit(&mut self, client: &mut ClusterClient) -> Result<Option<Failure>> {
        self.pipeline.add_command(&[b"EXEC"]);
        let (slot, mut retry) = (self.pipeline.slot, Retry::default());
        loop {
            let attempt = async {
                let (address, mut connection) = client.take_connection(slot).await?;
                let failure = tokio::select! {
                    biased;
                    result = self.try_commit(&mut connection) => result?,
                    error = client.wait_for_owner_change(slot, &address) => return Err(error),
                };
                client.return_connection(address, connection);
                Ok(failure)
            };
            match attempt.await {
                Ok(failure) => return Ok(failure),
                Err(error) => retry.wait_after(error).await?,
            }
        }
    }

    async fn try_commit(&self, connection: &mut Connection) -> Result<Option<Failure>> {
        let marker = self.get_marker();
        let mut check = Pipeline::from_command(self.pipeline.slot, &[b"WATCH", marker]);
        check.add_command(&[b"GET", marker]);
        let replies = connection.exchange(&[&check.requests], check.command_count).await?;
        check_transient_errors(&replies)?;
        if let Some(error) = replies.iter().find_map(Value::as_error) {
            bail!("cannot read key {}: {error}", quote_bytes(marker));
        }
        if replies[1].as_bytes() == Some(&self.id) {
            connection.call(&["UNWATCH"]).await?;
            self.markers.lost_reply_count.fetch_add(1, Ordering::Relaxed);
            return Ok(None);
        }
        let Pipeline { requests, command_count, .. } = &self.pipeline;
        let replies = connection.exchange(&[requests], *command_count).await?;
        check_transient_errors(&replies)?;
        let results = &replies[command_count - 1];
        ensure!(*results != Value::Null, io::Error::other("WATCH aborted the transaction"));
        // MULTI has no element in the reply of EXEC.
        let results = (1..).zip(results.as_array().unwrap_or_default());
        let mut replies = replies.iter().enumerate().chain(results);
        Ok(replies.find_map(|(index, reply)| Some((index, reply.as_error()?.to_owned()))))
    }
}

struct EncodedBatch {
    batch: Batch,
    transaction: Transaction,
    /// The index in the transaction of each write's first command.
    command_indexes: Vec<usize>,
}

impl EncodedBatch {
    fn new(slot: u16, batch: Batch, markers: &Arc<Markers>, overwrites: bool) -> Result<Self> {
        let mut transaction = Transaction::begin(slot, markers);
        let command_indexes = batch.encode_commands(&mut transaction.pipeline, overwrites)?;
        Ok(Self { batch, transaction, command_indexes })
    }
}

pub struct SlotWriter {
    pub client: ClusterClient,
    pub markers: Arc<Markers>,
    pub overwrites: bool,
}

impl SlotWriter {
    /// Returns only an error.
    pub async fn write_batches(mut self, queue: &WriteQueue) -> Result<()> {
        loop {
            let (slot, batch) = queue.take_batch().await;
            let mut encoded = EncodedBatch::new(slot, batch, &self.markers, self.overwrites)?;
            loop {
                // The next batch is encoded while the server executes this one.
                let next = queue.take_next_batch(slot).map(|batch| {
                    let (markers, overwrites) = (self.markers.clone(), self.overwrites);
                    let start_time = batch.start_time;
                    let encode = move || EncodedBatch::new(slot, batch, &markers, overwrites);
                    (start_time, tokio::task::spawn_blocking(encode))
                });
                let (next_start_time, next_encoding) = next.unzip();
                self.write_batch(slot, &mut encoded)
                    .await
                    .with_context(|| format!("cannot write to slot {slot}"))?;
                queue.complete_batch(slot, &encoded.batch, next_start_time);
                let Some(next_encoding) = next_encoding else { break };
                encoded = next_encoding.await??;
            }
        }
    }

    async fn write_batch(&mut self, slot: u16, encoded: &mut EncodedBatch) -> Result<()> {
        let EncodedBatch { batch, transaction, command_indexes } = encoded;
        if batch.clears_slot {
            self.clear_slot(slot).await?;
        }
        if command_indexes.is_empty() {
            return Ok(());
        }
        let Some((failed_index, error)) = transaction.commit(&mut self.client).await? else {
            return Ok(());
        };
        let write_index = command_indexes[1..].partition_point(|&index| index <= failed_index);
        let key = quote_bytes(batch.get_key(write_index));
        ensure!(
            !error.starts_with("BUSYKEY"),
            "key {key} is in the input twice, or another client has written it"
        );
        bail!("key {key}: {error}")
    }

    async fn clear_slot(&mut self, slot: u16) -> Result<()> {
        let slot_text = slot.to_string();
        let arguments =
            [b"CLUSTER", &b"GETKEYSINSLOT"[..], slot_text.as_bytes(), KEYS_PER_DELETION];
        let request = [Pipeline::from_command(slot, &arguments)];
        loop {
            let reply = self.client.execute_pipelines(&request).await?.remove(0).remove(0);
            let keys = reply.as_array().with_context(|| format!("cannot list keys: {reply:?}"))?;
            let mut transaction = Transaction::begin(slot, &self.markers);
            let mut deletion = vec![&b"UNLINK"[..]];
            deletion.extend(
                keys.iter()
                    .filter_map(Value::as_bytes)
                    .filter(|key| *key != transaction.get_marker()),
            );
            if deletion.len() == 1 {
                return Ok(());
            }
            transaction.pipeline.add_command(&deletion);
            if let Some((_, error)) = transaction.commit(&mut self.client).await? {
                bail!("cannot delete keys: {error}");
            }
        }
    }
}
