//! The Raft log and snapshot: read from memory, written through to the database.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds, RangeInclusive};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use tercet_cluster::{ClusterId, Command, LeaderCommand};
use tokio::sync::oneshot;

use super::admission::LogSummary;
use super::database::{Contents, DatabaseWriter, HardState, Provenance, Write};
use super::volatile_summary::VolatileSummary;
use super::{Entry, LogId, Snapshot, TypeConfig, Vote, count_metadata_bytes};

/// A request to a follower ends with the entry that reaches this size.
const MAX_REQUEST_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct LogStore {
    contents: Arc<Mutex<Contents>>,
    writer: Arc<DatabaseWriter>,
    volatile_summary: Arc<OnceLock<VolatileSummary>>,
}

impl Contents {
    fn get_last_log_id(&self) -> Option<LogId> {
        let last_entry = self.entries.values().next_back();
        last_entry
            .map(|entry| &entry.log_id)
            .or(self.hard_state.last_purged_log_id.as_ref())
            .cloned()
    }

    /// The ID in the first `CreateCluster`, once that is known to be committed. Each leader starts
    /// with such a command, and appends other commands only after it has committed.
    fn find_cluster_id(&self) -> Option<ClusterId> {
        let snapshot_id = self.snapshot.as_ref().map(|(_, state)| state.topology().cluster_id);
        let mut logged_ids = self.entries.values().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(batch) => Some(match batch.0.first() {
                Some(&Command::Leader(LeaderCommand::CreateCluster { cluster_id, .. })) => {
                    Some(cluster_id)
                }
                _ => None,
            }),
            _ => None,
        });
        snapshot_id
            .filter(|&id| id != ClusterId::default())
            .or_else(|| logged_ids.next()?.filter(|_| logged_ids.any(|id| id.is_none())))
    }
}

impl LogStore {
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let (writer, contents) = DatabaseWriter::open(directory)?;
        Ok(Self {
            contents: Arc::new(Mutex::new(contents)),
            writer: Arc::new(writer),
            volatile_summary: Arc::default(),
        })
    }

    pub fn get_summary(&self) -> LogSummary {
        let contents = self.contents.lock();
        let HardState { vote, lost_log_id, .. } = contents.hard_state.clone();
        let snapshot_log_id = contents.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id);
        LogSummary {
            vote,
            last_log_id: contents.get_last_log_id().max(snapshot_log_id).max(lost_log_id),
            cluster_id: contents.find_cluster_id().unwrap_or_default(),
            provenance: contents.provenance,
            ..LogSummary::default()
        }
    }

    /// The voters of the newest membership, committed or not.
    pub fn get_voters(&self) -> Option<Vec<String>> {
        let contents = self.contents.lock();
        let logged = contents.entries.values().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        });
        let snapshot = contents.snapshot.as_ref();
        let membership = logged.or(snapshot.map(|(meta, _)| meta.last_membership.membership()))?;
        let nodes = membership.voter_ids().filter_map(|id| membership.get_node(&id));
        let mut addresses: Vec<_> = nodes.map(|node| node.addr.clone()).collect();
        addresses.sort_unstable();
        Some(addresses)
    }

    pub fn count_metadata_bytes(&self) -> usize {
        self.contents.lock().entries.values().map(count_metadata_bytes).sum()
    }

    pub fn get_sync_delay(&self) -> Duration {
        self.writer.get_sync_delay()
    }

    pub fn get_last_sync_duration(&self) -> Duration {
        self.writer.get_last_sync_duration()
    }

    pub fn get_snapshot(&self) -> Option<Snapshot> {
        self.contents.lock().snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot })
    }

    pub async fn save_snapshot(&self, Snapshot { meta, snapshot }: Snapshot) {
        // A snapshot that was being built while a newer one was installed must not replace it.
        if self.get_snapshot().is_none_or(|current| current.meta.last_log_id <= meta.last_log_id) {
            self.contents.lock().snapshot = Some((meta.clone(), snapshot.clone()));
            self.persist_writes(vec![Write::Snapshot(meta, snapshot)]).await;
        }
    }

    pub async fn record_admission(&self, vote: Vote, lost_log_id: Option<LogId>) {
        let write = self.update_hard_state(|state| {
            state.vote = Some(vote);
            state.lost_log_id = state.lost_log_id.take().max(lost_log_id);
        });
        self.persist_writes(vec![write]).await;
    }

    pub async fn save_provenance(&self, provenance: Provenance) {
        self.contents.lock().provenance = provenance;
        self.persist_writes(vec![Write::Provenance(provenance)]).await;
    }

    pub fn append_entries(&self, entries: Vec<Entry>, on_durable: impl FnOnce() + Send + 'static) {
        let indexed_entries = entries.iter().map(|entry| (entry.log_id.index, entry.clone()));
        self.contents.lock().entries.extend(indexed_entries);
        self.submit_writes(vec![Write::Append(entries)], on_durable);
    }

    /// Waits until all earlier writes are durable.
    pub async fn flush_writes(&self) {
        self.persist_writes(Vec::new()).await;
    }

    /// From now on `target` gets the summary before each write is acknowledged.
    pub fn copy_summaries_to(&self, target: VolatileSummary) {
        self.volatile_summary.get_or_init(|| target);
    }

    fn submit_writes(&self, writes: Vec<Write>, on_durable: impl FnOnce() + Send + 'static) {
        let (target, summary) = (self.volatile_summary.clone(), self.get_summary());
        self.writer.submit_writes(writes, move || {
            if let Some(target) = target.get() {
                target.save_summary(&summary);
            }
            on_durable();
        });
    }

    async fn persist_writes(&self, writes: Vec<Write>) {
        let (sender, receiver) = oneshot::channel();
        self.submit_writes(writes, || _ = sender.send(()));
        receiver.await.expect("the writer thread is running");
    }

    fn update_hard_state(&self, update: impl FnOnce(&mut HardState)) -> Write {
        let hard_state = &mut self.contents.lock().hard_state;
        update(hard_state);
        Write::HardState(hard_state.clone())
    }

    fn remove_entries(&self, indexes: RangeInclusive<u64>) -> Write {
        self.contents.lock().entries.retain(|index, _| !indexes.contains(index));
        Write::RemoveEntries(indexes)
    }
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let contents = self.contents.lock();
        let entries = contents.entries.range((range.start_bound().cloned(), Bound::Unbounded));
        Ok(entries
            .take_while(|(index, _)| range.contains(index))
            .map(|(_, entry)| entry.clone())
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut byte_count) = (self.try_get_log_entries(start..end).await?, 0);
        entries.retain(|entry| {
            let is_included = byte_count < MAX_REQUEST_BYTES;
            byte_count += count_metadata_bytes(entry);
            is_included
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents.lock().hard_state.vote)
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let contents = self.contents.lock();
        let last_purged_log_id = contents.hard_state.last_purged_log_id;
        Ok(LogState { last_purged_log_id, last_log_id: contents.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let write = self.update_hard_state(|state| state.vote = Some(*vote));
        self.persist_writes(vec![write]).await;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.append_entries(entries.into_iter().collect(), || callback.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.persist_writes(vec![self.remove_entries(last_log_id.next_index()..=u64::MAX)]).await;
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let removal = self.remove_entries(0..=log_id.index);
        let hard_state = self.update_hard_state(|state| state.last_purged_log_id = Some(log_id));
        self.submit_writes(vec![removal, hard_state], || {});
        Ok(())
    }
}
