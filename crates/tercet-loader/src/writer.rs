//! Exactly-once execution of batches.
//!
//! Each slot has a *marker* key, and each transaction stores its unique ID there. An attempt first
//! watches and reads the marker, and sends the transaction only if the ID is absent. Of all attempts
//! that did not find the ID, at most one can execute, because it fails the others' watches. That
//! includes an attempt that a paused node or the network delivers late. Concurrent transactions of a
//! slot use different markers.
//!
//! An attempt that no other follows, because its process failed or was killed, must not execute
//! later either. So each attempt also watches and checks the slot's [`Guard`].

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use tercet_resp::{Value, find_slot_tag, hash_slot};
use tokio::time::{Instant, sleep};

use crate::batch::Batch;
use crate::guard::Guard;
use crate::queue::{BATCH_BYTES, WritePermit, WriteQueue};
use crate::{
    ClusterClient, Connection, Pipeline, Retry, UnconfirmedKeys, check_transient_errors,
    quote_bytes,
};

pub(crate) const MARKER_PREFIX: &str = "tercet-import:";
const EXPORT_MARKER_PREFIX: &str = "tercet-export:";
/// Far longer than the retries of a transaction. Markers expire only if the importer is killed.
const MARKER_TTL_SECONDS: &[u8] = b"86400";
/// The starts of the replies to a transaction whose record or whose requests are too large.
const SIZE_ERRORS: [&str; 2] = ["ERR the changes exceed", "ERR transaction exceeds"];
/// The start of the reply to a transaction that has found too little working memory.
const RESERVATION_ERROR: &str = "OOM the command needs";
const REQUEST_LIMIT_PARAMETER: &str = "client-query-buffer-limit";
/// Keeps the records of the parts far below the limit.
const SPLIT_PART_COUNT: usize = 16;
const OOM_RETRY_DELAY: Duration = Duration::from_secs(1);
const OOM_TIMEOUT: Duration = Duration::from_secs(15);
const KEYS_PER_DELETION: &[u8] = b"1000";

/// The marker keys, named uniquely for this process.
pub struct Markers {
    run_id: u64,
    used_permits: Mutex<BTreeSet<WritePermit>>,
    /// Those under which a list of [`SlotWriter::commit_in_parts`] may remain.
    parts_permits: Mutex<BTreeSet<WritePermit>>,
    /// Transactions whose commit only a marker confirmed.
    pub lost_reply_count: AtomicU64,
}

impl Markers {
    pub fn generate() -> Self {
        let (used_permits, parts_permits, lost_reply_count) = Default::default();
        Self { run_id: rand::random(), used_permits, parts_permits, lost_reply_count }
    }

    fn format_key(&self, permit: WritePermit) -> Vec<u8> {
        format_marker_key(self.run_id, permit)
    }

    /// It has the format of a marker, so that the tools of every release skip it.
    fn format_parts_key(&self, permit: WritePermit) -> Vec<u8> {
        format_marker_key(!self.run_id, permit)
    }

    pub(crate) fn get_guard(&self, slot: u16) -> Guard {
        Guard { slot, run_id: self.run_id }
    }

    /// The guards must have been released, or an unfinished transaction could write a marker again.
    pub async fn delete_all(&self, client: &ClusterClient) -> Result<()> {
        let encode = |&permit: &WritePermit| {
            let mut pipeline =
                Pipeline::from_command(permit.slot, &[b"DEL", &self.format_key(permit)]);
            if self.parts_permits.lock().contains(&permit) {
                pipeline.add_command(&[b"DEL", &self.format_parts_key(permit)]);
            }
            pipeline
        };
        let pipelines = self.used_permits.lock().iter().map(encode).collect();
        execute_all(client, pipelines).await.map(drop)
    }
}

fn format_marker_key(run_id: u64, WritePermit { slot, marker_index }: WritePermit) -> Vec<u8> {
    format!("{MARKER_PREFIX}{run_id:016x}:{{{}}}:{marker_index}", find_slot_tag(slot)).into_bytes()
}

pub fn format_export_marker_key(slot: u16) -> String {
    format!("{EXPORT_MARKER_PREFIX}{{{}}}", find_slot_tag(slot))
}

/// Whether `key` belongs to an import, a restore or an export.
pub fn is_marker(key: &[u8]) -> bool {
    let matches_format = || {
        let name = key.starts_with(b"tercet-").then(|| str::from_utf8(key).ok())??;
        let (prefix, tagged) = name.split_once('{')?;
        let suffix = tagged.strip_prefix(&format!("{}}}", find_slot_tag(hash_slot(key))))?;
        if prefix == EXPORT_MARKER_PREFIX || prefix == MARKER_PREFIX {
            return Some(suffix.is_empty() || suffix == ":run");
        }
        let run_id = prefix.strip_prefix(MARKER_PREFIX)?.strip_suffix(':')?;
        // Earlier releases have a run ID of 8 digits.
        let is_run_id =
            matches!(run_id.len(), 8 | 16) && run_id.bytes().all(|byte| byte.is_ascii_hexdigit());
        Some(is_run_id && matches!(suffix.as_bytes(), [] | [b':', b'0'..=b'9']))
    };
    matches_format().unwrap_or(false)
}

/// Returns the replies to commands on markers or guards. An error reply is an error.
pub(crate) async fn execute_all(
    client: &ClusterClient,
    pipelines: Vec<Pipeline>,
) -> Result<Vec<Value>> {
    let replies: Vec<_> =
        client.execute_pipelines(&pipelines).await?.into_iter().flatten().collect();
    match replies.iter().find_map(Value::as_error) {
        Some(error) => bail!("cannot change the keys {MARKER_PREFIX}*: {error}"),
        None => Ok(replies),
    }
}

struct Transaction {
    id: [u8; 16],
    marker: Vec<u8>,
    /// What the first attempt found there.
    old_marker_value: Option<Value>,
    markers: Arc<Markers>,
    pipeline: Pipeline,
    /// Whether the caller can divide it, instead of waiting for working memory.
    is_divisible: bool,
}

enum Outcome {
    /// The index in the pipeline and the error of each command that failed.
    Executed(Vec<(usize, String)>),
    /// No command has taken effect. Has the index in the pipeline of the first error reply.
    Refused(usize, String),
    /// The transaction has executed, and any of its commands may have failed.
    LostReply,
    /// No command has taken effect, because the request at `index` exceeds the node's limit.
    OversizedRequest { index: usize, limit_bytes: usize },
}

impl Outcome {
    /// Returns the first error.
    fn into_error(self) -> Option<String> {
        match self {
            Self::Executed(errors) => errors.into_iter().next().map(|(_, error)| error),
            Self::Refused(_, error) => Some(error),
            Self::LostReply => None,
            Self::OversizedRequest { limit_bytes, .. } => {
                Some(format!("a request exceeds the compute node's limit of {limit_bytes} bytes"))
            }
        }
    }
}

impl Transaction {
    fn begin(permit: WritePermit, markers: &Arc<Markers>) -> Self {
        markers.used_permits.lock().insert(permit);
        let (id, marker): ([u8; 16], _) = (rand::random(), markers.format_key(permit));
        let arguments = [b"SET", &marker[..], &id, b"EX", MARKER_TTL_SECONDS];
        let pipeline = Pipeline::from_command(permit.slot, &arguments);
        let markers = markers.clone();
        Self { id, marker, old_marker_value: None, markers, pipeline, is_divisible: false }
    }

    async fn commit(&mut self, client: &ClusterClient) -> Result<Outcome> {
        self.pipeline.add_command(&[b"EXEC"]);
        let (slot, mut retry) = (self.pipeline.slot, Retry::default());
        let (mut is_retry, mut first_oom_time) = (false, None);
        loop {
            let attempt = async {
                let (address, mut connection) = client.take_connection(slot).await?;
                let result = tokio::select! {
                    biased;
                    result = self.try_commit(&mut connection, is_retry) => result,
                    error = client.wait_for_owner_change(slot, &address) => Err(error),
                };
                client.release_connection(address, connection, result.is_ok());
                result
            };
            match attempt.await {
                // The node can evict the earlier parts of a large key only while its slot is idle.
                Ok(Outcome::Refused(_, error))
                    if error.starts_with("OOM")
                        && !(self.is_divisible && error.starts_with(RESERVATION_ERROR))
                        && first_oom_time.get_or_insert_with(Instant::now).elapsed()
                            < OOM_TIMEOUT =>
                {
                    sleep(OOM_RETRY_DELAY).await
                }
                Ok(outcome) => return Ok(outcome),
                Err(error) => {
                    client.record_redirect(slot, &error);
                    retry.wait_after(error).await?;
                    is_retry = true;
                }
            }
        }
    }

    /// A node disconnects after a request above its limit, which looks like a transient failure.
    async fn find_oversized_request(&self, connection: &mut Connection) -> Result<Option<Outcome>> {
        let lengths = self.pipeline.iter_requests().map(<[u8]>::len).enumerate();
        let (index, length) = lengths.max_by_key(|&(_, length)| length).expect("EXEC was added");
        if length <= BATCH_BYTES {
            return Ok(None);
        }
        // The user need not have this permission.
        let reply = connection.call(&["CONFIG", "GET", REQUEST_LIMIT_PARAMETER]).await?;
        let limit = reply.get_field(REQUEST_LIMIT_PARAMETER).and_then(Value::as_integer);
        let limit = limit.and_then(|limit| limit.try_into().ok()).filter(|&limit| length > limit);
        Ok(limit.map(|limit_bytes| Outcome::OversizedRequest { index, limit_bytes }))
    }

    async fn try_commit(&mut self, connection: &mut Connection, is_retry: bool) -> Result<Outcome> {
        let (marker, guard) = (&self.marker, self.markers.get_guard(self.pipeline.slot));
        let guard_key = guard.format_key();
        let refusal = if is_retry { self.find_oversized_request(connection).await? } else { None };
        let mut check = Pipeline::from_command(guard.slot, &[b"WATCH", marker, &guard_key]);
        check.add_command(&[b"GET", marker]);
        check.add_command(&[b"GET", &guard_key]);
        check.add_command(&[b"MULTI"]);
        let replies = connection.exchange(&[&check.requests], check.count_commands()).await?;
        check_transient_errors(&replies)?;
        if let Some(error) = replies.iter().find_map(Value::as_error) {
            bail!("cannot begin a transaction on key {}: {error}", quote_bytes(marker));
        }
        guard.check_value(&replies[2])?;
        if replies[1].as_bytes() == Some(&self.id) {
            connection.call(&["DISCARD"]).await?;
            self.markers.lost_reply_count.fetch_add(1, Ordering::Relaxed);
            return Ok(Outcome::LostReply);
        }
        ensure!(
            *self.old_marker_value.get_or_insert_with(|| replies[1].clone()) == replies[1],
            "another client has changed key {}, so the outcome of a transaction is unknown",
            quote_bytes(marker)
        );
        if let Some(refusal) = refusal {
            connection.call(&["DISCARD"]).await?;
            return Ok(refusal);
        }
        let command_count = self.pipeline.count_commands();
        let replies = connection.exchange(&[&self.pipeline.requests], command_count).await?;
        check_transient_errors(&replies)?;
        let results = &replies[command_count - 1];
        ensure!(*results != Value::Null, io::Error::other("WATCH aborted the transaction"));
        let list_errors = |replies: &[Value]| {
            let replies = replies.iter().enumerate();
            Vec::from_iter(
                replies.filter_map(|(index, reply)| Some((index, reply.as_error()?.to_owned()))),
            )
        };
        Ok(match list_errors(&replies).into_iter().next() {
            Some((index, error)) => Outcome::Refused(index, error),
            None => Outcome::Executed(list_errors(results.as_array().unwrap_or_default())),
        })
    }
}

pub struct SlotWriter {
    pub client: ClusterClient,
    pub markers: Arc<Markers>,
    pub unconfirmed_keys: UnconfirmedKeys,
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
        if !self.overwrites
            && let Some(key) = self.find_duplicate_key(permit.slot, batch).await?
        {
            return Err(describe_duplicate(key));
        }
        let mut transaction = Transaction::begin(permit, &self.markers);
        let command_indexes = batch.encode_commands(&mut transaction.pipeline, self.overwrites)?;
        let find_write_index =
            |command_index| command_indexes[1..].partition_point(|&index| index <= command_index);
        let is_divisible = batch.count_writes() > 1 && !batch.is_atomic;
        transaction.is_divisible = is_divisible;
        let commit = async {
            match transaction.commit(&self.client).await? {
                Outcome::OversizedRequest { limit_bytes, .. } => {
                    self.commit_in_parts(permit, transaction, limit_bytes).await
                }
                outcome => Ok(outcome),
            }
        };
        let outcome = commit.await.with_context(|| {
            format!("the transaction that starts with key {}", quote_bytes(batch.get_key(0)))
        })?;
        let failure = match outcome {
            Outcome::LostReply => {
                let indexes = Vec::from_iter(0..batch.count_writes());
                self.unconfirmed_keys.record_batch(permit.slot, batch, &indexes)?;
                return batch.check_values();
            }
            // A short command, such as BITOP, can log a large value. Each change repeats its key.
            Outcome::Refused(_, error)
                if is_divisible
                    && (error.starts_with(RESERVATION_ERROR)
                        || SIZE_ERRORS.iter().any(|prefix| error.starts_with(prefix))) =>
            {
                for part in batch.split_writes(SPLIT_PART_COUNT) {
                    Box::pin(self.write_batch(permit, &part)).await?;
                }
                None
            }
            Outcome::Refused(index, error) => Some((index, error)),
            Outcome::OversizedRequest { index, .. } => {
                outcome.into_error().map(|error| (index, error))
            }
            Outcome::Executed(errors) => {
                let indexes = Vec::from_iter(errors.iter().map(|error| find_write_index(error.0)));
                self.unconfirmed_keys.record_batch(permit.slot, batch, &indexes)?;
                errors.into_iter().find(|&(index, _)| !batch.may_fail(find_write_index(index)))
            }
        };
        let Some((index, error)) = failure else { return Ok(()) };
        let key = batch.get_key(find_write_index(index));
        ensure!(!error.starts_with("BUSYKEY"), describe_duplicate(key));
        bail!("key {}: {error}", quote_bytes(key))
    }

    /// Commits the commands of `refused`, at the same indexes. Its requests above `limit_bytes` are first
    /// pushed to a list, from which EXECPARTS executes them.
    async fn commit_in_parts(
        &self,
        permit: WritePermit,
        refused: Transaction,
        limit_bytes: usize,
    ) -> Result<Outcome> {
        self.markers.parts_permits.lock().insert(permit);
        let key = &self.markers.format_parts_key(permit)[..];
        let mut transaction = Transaction::begin(permit, &self.markers);
        transaction.is_divisible = refused.is_divisible;
        // The first push fails if a node with a higher limit has executed a late attempt of `refused`.
        let mut old_marker_value = refused.old_marker_value;
        let mut is_first_push = true;
        // This leaves out the marker's SET, and EXEC.
        let requests = refused.pipeline.iter_requests().enumerate();
        for (index, request) in requests.take(refused.pipeline.count_commands() - 1).skip(1) {
            if request.len() <= limit_bytes {
                transaction.pipeline.add_request(request);
                continue;
            }
            for part in request.chunks(BATCH_BYTES) {
                let mut push = Transaction::begin(permit, &self.markers);
                push.old_marker_value = old_marker_value.take();
                if std::mem::take(&mut is_first_push) {
                    push.pipeline.add_command(&[b"DEL", key]);
                }
                push.pipeline.add_command(&[b"RPUSH", key, part]);
                push.pipeline.add_command(&[b"EXPIRE", key, MARKER_TTL_SECONDS]);
                if let Some(error) = push.commit(&self.client).await?.into_error() {
                    return Ok(Outcome::Refused(index, error));
                }
            }
            let length = request.len().to_string();
            transaction.pipeline.add_command(&[b"EXECPARTS", key, length.as_bytes()]);
        }
        transaction.commit(&self.client).await
    }

    /// RESTORE's own check is not enough: its reply can be lost, and a long key is written by SET.
    async fn find_duplicate_key<'a>(
        &self,
        slot: u16,
        batch: &'a Batch,
    ) -> Result<Option<&'a [u8]>> {
        let (keys, mut distinct_keys) = (batch.list_created_keys(), HashSet::new());
        if let Some(key) = keys.iter().find(|key| !distinct_keys.insert(**key)) {
            return Ok(Some(key));
        }
        if keys.is_empty() || !self.has_any_key(slot, &keys).await? {
            return Ok(None);
        }
        let mut keys = &keys[..];
        while keys.len() > 1 {
            let (left, right) = keys.split_at(keys.len() / 2);
            keys = if self.has_any_key(slot, left).await? { left } else { right };
        }
        Ok(Some(keys[0]))
    }

    async fn has_any_key(&self, slot: u16, keys: &[&[u8]]) -> Result<bool> {
        let request = [Pipeline::from_command(slot, &[&[&b"EXISTS"[..]], keys].concat())];
        let reply = self.client.execute_pipelines(&request).await?.remove(0).remove(0);
        Ok(reply.as_integer().with_context(|| format!("EXISTS: {reply:?}"))? > 0)
    }

    async fn clear_slot(&self, permit: WritePermit) -> Result<()> {
        let slot_text = permit.slot.to_string();
        let arguments =
            [b"CLUSTER", &b"GETKEYSINSLOT"[..], slot_text.as_bytes(), KEYS_PER_DELETION];
        let request = [Pipeline::from_command(permit.slot, &arguments)];
        let (guard_key, mut retry) =
            (self.markers.get_guard(permit.slot).format_key(), Retry::default());
        loop {
            let reply = self.client.execute_pipelines(&request).await?.remove(0).remove(0);
            let keys = reply.as_array().with_context(|| format!("cannot list keys: {reply:?}"))?;
            let mut keys: Vec<_> = keys.iter().filter_map(Value::as_bytes).collect();
            // A node that does not own the slot lists no key, not even the guard.
            let is_from_owner = keys.contains(&&guard_key[..]);
            let mut transaction = Transaction::begin(permit, &self.markers);
            keys.retain(|key| *key != transaction.marker && *key != guard_key);
            if !keys.is_empty() {
                transaction.pipeline.add_command(&[&[&b"UNLINK"[..]], &keys[..]].concat());
                retry = Retry::default();
            } else if is_from_owner {
                return Ok(());
            } else {
                // The empty transaction then fails if the guard is gone.
                retry.wait_after(io::Error::other("the slot is changing its owner").into()).await?;
            }
            if let Some(error) = transaction.commit(&self.client).await?.into_error() {
                bail!("cannot delete keys: {error}");
            }
        }
    }
}

fn describe_duplicate(key: &[u8]) -> anyhow::Error {
    anyhow!("key {} is in the input twice, or another client has written it", quote_bytes(key))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_exact_formats_are_markers() {
        let markers = Markers::generate();
        assert!(is_marker(&markers.format_key(WritePermit { slot: 7, marker_index: 3 })));
        assert!(is_marker(&markers.get_guard(7).format_key()));
        for key in ["tercet-export:{1}", "tercet-export:{1}:run", "tercet-import:0123abcd:{1}:0"] {
            assert!(is_marker(key.as_bytes()), "{key}");
        }
        for key in ["tercet-export:last-run", "tercet-export:{user}", "tercet-import:job:{1}:0"] {
            assert!(!is_marker(key.as_bytes()), "{key}");
        }
    }
}
