//! Exactly-once execution of batches.
//!
//! Each slot has a *marker* key, and each transaction stores its unique ID there. An attempt first
//! watches and reads the marker, and sends the transaction only if the ID is absent. Of all attempts
//! that did not find the ID, at most one can execute, because it fails the others' watches. That
//! includes an attempt that a paused node or the network delivers late. Concurrent transactions of a
//! slot use different markers.
//!
//! An attempt that no other follows, because its process failed or was killed, must not execute
//! later either. So each attempt also watches the slot's *guard* key, whose name is the same for all
//! processes. A process modifies the guards before its first write, and at its end those of the
//! transactions that it leaves unfinished.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tercet_resp::{SLOT_COUNT, Value, hash_slot};

use crate::batch::Batch;
use crate::queue::{WritePermit, WriteQueue};
use crate::{ClusterClient, Connection, Pipeline, Retry, check_transient_errors, quote_bytes};

const MARKER_PREFIX: &str = "tercet-import:";
pub const EXPORT_MARKER_PREFIX: &str = "tercet-export:";
/// Far longer than the retries of a transaction. Markers expire only if the importer is killed.
const MARKER_TTL_SECONDS: &[u8] = b"86400";
const KEYS_PER_DELETION: &[u8] = b"1000";

/// The marker keys, named uniquely for this process.
pub struct Markers {
    run_id: u32,
    /// Each with whether its last transaction has executed, which aborts all earlier attempts.
    used_permits: Mutex<BTreeMap<WritePermit, bool>>,
    /// Transactions whose commit only a marker confirmed.
    pub lost_reply_count: AtomicU64,
}

impl Markers {
    pub fn generate() -> Self {
        let (used_permits, lost_reply_count) = Default::default();
        Self { run_id: rand::random(), used_permits, lost_reply_count }
    }

    fn format_key(&self, WritePermit { slot, marker_index }: WritePermit) -> Vec<u8> {
        let tag = get_hash_tag(slot);
        format!("{MARKER_PREFIX}{:08x}:{{{tag}}}:{marker_index}", self.run_id).into_bytes()
    }

    fn format_guard_key(&self, slot: u16) -> Vec<u8> {
        format!("{MARKER_PREFIX}{{{}}}", get_hash_tag(slot)).into_bytes()
    }

    /// Aborts every transaction of `slots` that has been sent and has not executed. The guard is
    /// never visible, and a late copy of these requests only makes a writer retry.
    pub async fn fence_slots(
        &self,
        client: &ClusterClient,
        slots: impl IntoIterator<Item = u16>,
    ) -> Result<()> {
        let encode = |slot| {
            let guard = self.format_guard_key(slot);
            let mut pipeline = Pipeline::from_command(slot, &[b"MULTI"]);
            pipeline.add_command(&[b"SET", &guard, b""]);
            pipeline.add_command(&[b"DEL", &guard]);
            pipeline.add_command(&[b"EXEC"]);
            pipeline
        };
        execute_all(client, slots.into_iter().map(encode).collect()).await
    }

    /// Fences the slots of unfinished transactions, and deletes all markers.
    pub async fn delete_all(&self, client: &ClusterClient) -> Result<()> {
        let permits = self.used_permits.lock().clone();
        let slots =
            permits.iter().filter(|(_, is_finished)| !**is_finished).map(|(permit, _)| permit.slot);
        let fence_result = self.fence_slots(client, slots).await;
        // A cluster that is out of memory refuses the fence, and still accepts deletions.
        if fence_result.as_ref().is_err_and(|error| error.is::<io::Error>()) {
            return fence_result;
        }
        let encode = |permit: WritePermit| {
            Pipeline::from_command(permit.slot, &[b"DEL", &self.format_key(permit)])
        };
        execute_all(client, permits.into_keys().map(encode).collect()).await.and(fence_result)
    }
}

/// Whether `key` belongs to an import, a restore or an export.
pub fn is_marker(key: &[u8]) -> bool {
    [MARKER_PREFIX, EXPORT_MARKER_PREFIX].iter().any(|prefix| key.starts_with(prefix.as_bytes()))
}

/// Returns the smallest positive number whose decimal form hashes to `slot`.
pub fn get_hash_tag(slot: u16) -> u32 {
    static TAGS: LazyLock<Vec<u32>> = LazyLock::new(|| {
        let (mut tags, mut tag, mut remaining_count) = (vec![0; SLOT_COUNT.into()], 0, SLOT_COUNT);
        while remaining_count > 0 {
            tag += 1;
            let slot = usize::from(hash_slot(itoa::Buffer::new().format(tag).as_bytes()));
            if tags[slot] == 0 {
                (tags[slot], remaining_count) = (tag, remaining_count - 1);
            }
        }
        tags
    });
    TAGS[usize::from(slot)]
}

async fn execute_all(client: &ClusterClient, pipelines: Vec<Pipeline>) -> Result<()> {
    match client.execute_pipelines(&pipelines).await?.iter().flatten().find_map(Value::as_error) {
        Some(error) => bail!("cannot change the keys {MARKER_PREFIX}*: {error}"),
        None => Ok(()),
    }
}

struct Transaction {
    id: [u8; 16],
    permit: WritePermit,
    marker: Vec<u8>,
    markers: Arc<Markers>,
    pipeline: Pipeline,
}

/// The index in the pipeline of a command that failed, and its error.
type Failure = (usize, String);

impl Transaction {
    fn begin(permit: WritePermit, markers: &Arc<Markers>) -> Self {
        markers.used_permits.lock().insert(permit, false);
        let (id, marker): ([u8; 16], _) = (rand::random(), markers.format_key(permit));
        let arguments = [b"SET", &marker[..], &id, b"EX", MARKER_TTL_SECONDS];
        let pipeline = Pipeline::from_command(permit.slot, &arguments);
        Self { id, permit, marker, markers: markers.clone(), pipeline }
    }

    async fn commit(&mut self, client: &ClusterClient) -> Result<Option<Failure>> {
        self.pipeline.add_command(&[b"EXEC"]);
        let (slot, mut retry) = (self.pipeline.slot, Retry::default());
        loop {
            let attempt = async {
                let (address, mut connection) = client.take_connection(slot).await?;
                let result = tokio::select! {
                    biased;
                    result = self.try_commit(&mut connection) => result,
                    error = client.wait_for_owner_change(slot, &address) => Err(error),
                };
                client.release_connection(address, connection, result)
            };
            match attempt.await {
                Ok(failure) => {
                    self.markers.used_permits.lock().insert(self.permit, failure.is_none());
                    return Ok(failure);
                }
                Err(error) => retry.wait_after(error).await?,
            }
        }
    }

    async fn try_commit(&self, connection: &mut Connection) -> Result<Option<Failure>> {
        let (marker, guard) = (&self.marker, self.markers.format_guard_key(self.pipeline.slot));
        let mut check = Pipeline::from_command(self.pipeline.slot, &[b"WATCH", marker, &guard]);
        check.add_command(&[b"GET", marker]);
        check.add_command(&[b"MULTI"]);
        let replies = connection.exchange(&[&check.requests], check.count_commands()).await?;
        check_transient_errors(&replies)?;
        if let Some(error) = replies.iter().find_map(Value::as_error) {
            bail!("cannot begin a transaction on key {}: {error}", quote_bytes(marker));
        }
        if replies[1].as_bytes() == Some(&self.id) {
            connection.call(&["DISCARD"]).await?;
            self.markers.lost_reply_count.fetch_add(1, Ordering::Relaxed);
            return Ok(None);
        }
        let command_count = self.pipeline.count_commands();
        let replies = connection.exchange(&[&self.pipeline.requests], command_count).await?;
        check_transient_errors(&replies)?;
        let results = &replies[command_count - 1];
        ensure!(*results != Value::Null, io::Error::other("WATCH aborted the transaction"));
        let results = results.as_array().unwrap_or_default().iter().enumerate();
        let mut replies = replies.iter().enumerate().chain(results);
        Ok(replies.find_map(|(index, reply)| Some((index, reply.as_error()?.to_owned()))))
    }
}

pub struct SlotWriter {
    pub client: ClusterClient,
    pub markers: Arc<Markers>,
    pub overwrites: bool,
}

impl SlotWriter {
    /// Returns only an error.
    pub async fn write_batches(self, queue: &WriteQueue) -> Result<()> {
        loop {
            let (permit, batch) = queue.take_batch().await;
            self.write_batch(permit, &batch)
                .await
                .with_context(|| format!("cannot write to slot {}", permit.slot))?;
            queue.complete_batch(permit, &batch);
        }
    }

    async fn write_batch(&self, permit: WritePermit, batch: &Batch) -> Result<()> {
        if batch.clears_slot {
            self.clear_slot(permit).await?;
        }
        if batch.get_size_bytes() == 0 {
            return Ok(());
        }
        let mut transaction = Transaction::begin(permit, &self.markers);
        let command_indexes = batch.encode_commands(&mut transaction.pipeline, self.overwrites)?;
        let Some((failed_index, error)) = transaction.commit(&self.client).await? else {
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

    async fn clear_slot(&self, permit: WritePermit) -> Result<()> {
        let slot_text = permit.slot.to_string();
        let arguments =
            [b"CLUSTER", &b"GETKEYSINSLOT"[..], slot_text.as_bytes(), KEYS_PER_DELETION];
        let request = [Pipeline::from_command(permit.slot, &arguments)];
        loop {
            let reply = self.client.execute_pipelines(&request).await?.remove(0).remove(0);
            let keys = reply.as_array().with_context(|| format!("cannot list keys: {reply:?}"))?;
            let mut transaction = Transaction::begin(permit, &self.markers);
            let mut deletion = vec![&b"UNLINK"[..]];
            deletion.extend(
                keys.iter().filter_map(Value::as_bytes).filter(|key| *key != transaction.marker),
            );
            if deletion.len() == 1 {
                return Ok(());
            }
            transaction.pipeline.add_command(&deletion);
            if let Some((_, error)) = transaction.commit(&self.client).await? {
                bail!("cannot delete keys: {error}");
            }
        }
    }
}
