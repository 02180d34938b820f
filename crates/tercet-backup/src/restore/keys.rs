//! Writes the selected keys of a backup, and finds the keys of the cluster that it lacks.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tercet_archive::catalog::Backup;
use tercet_archive::format::{SlotGroup, get_slot_group};
use tercet_archive::{Location, plan_batches, replay_batch, visit_keys};
use tercet_data::{KeyHasher, SlotTable};
use tercet_loader::{ClusterClient, Pipeline, ReplacementWriter, WriteQueue, is_marker};
use tercet_log::Slot;
use tercet_rdb::RdbValue;
use tokio::task::{JoinSet, spawn_blocking};

use super::RestoreArgs;
use super::report::Report;

/// Bounds the memory of the names.
const SLOTS_PER_LISTING: usize = 16;
const DELETION_SCRIPT: &[u8] = include_bytes!("delete_tagged_keys.lua");

type KeyNames = HashSet<Vec<u8>>;
/// The commands that replace each key of a slot.
type Replacements = BTreeMap<Vec<u8>, Pipeline>;

pub struct KeyRestore {
    pub args: RestoreArgs,
    pub location: Location,
    pub backup: Arc<Backup>,
    pub client: ClusterClient,
    /// By the cluster's clock. A key that has expired by then must not replace a live one.
    pub start_time_ms: u64,
    /// `None` in a dry run.
    pub queue: Option<Arc<WriteQueue>>,
}

/// What the jobs share.
struct State {
    slots: BTreeSet<Slot>,
    batches: Mutex<Vec<RangeInclusive<SlotGroup>>>,
    /// Filled instead of the queue if [`KeyRestore::is_atomic`].
    replacements: Mutex<BTreeMap<Slot, Replacements>>,
    report: Mutex<Report>,
}

impl KeyRestore {
    /// Whether each slot changes in one transaction. A whole slot can be too large for that.
    fn is_atomic(&self) -> bool {
        self.args.exact && !self.args.filter.selects_all() && self.queue.is_some()
    }

    /// Returns once all writes have committed.
    pub async fn run(self) -> Result<Report> {
        let (slots, selects_all) = (self.args.list_slots(), self.args.filter.selects_all());
        let groups: BTreeSet<_> = slots.iter().copied().map(get_slot_group).collect();
        let mut batches = if selects_all {
            let mut batches = plan_batches(&self.backup, self.args.jobs.into());
            batches.retain(|batch| groups.range(batch.clone()).next().is_some());
            batches
        } else {
            groups.into_iter().map(|group| group..=group).collect()
        };
        // Neighboring slots have the same owner, so this spreads the jobs over the compute nodes.
        batches.shuffle(&mut rand::rng());
        let (replacements, report) = Default::default();
        let state = Arc::new(State { slots, batches: batches.into(), replacements, report });
        let restore = Arc::new(self);
        let mut jobs: JoinSet<_> =
            (0..restore.args.jobs).map(|_| restore.clone().run_job(state.clone())).collect();
        while let Some(result) = jobs.join_next().await {
            result??;
        }
        let mut report = std::mem::take(&mut *state.report.lock());
        ensure!(
            selects_all || report.restored_count > 0,
            "backup {} has none of the selected keys, or they have expired",
            restore.backup.name
        );
        if let Some(queue) = &restore.queue {
            let all_replacements = std::mem::take(&mut *state.replacements.lock());
            for (slot, replacements) in all_replacements {
                restore.replace_atomically(queue, slot, &replacements, &mut report).await?;
            }
            queue.wait_until_empty().await;
        }
        Ok(report)
    }

    async fn run_job(self: Arc<Self>, state: Arc<State>) -> Result<()> {
        let (hasher, time_ms) =
            (KeyHasher::new(rand::random()), self.args.time.unwrap_or(u64::MAX));
        let take_batch = || state.batches.lock().pop();
        while let Some(groups) = take_batch() {
            let replay =
                replay_batch(&self.location, &self.backup, groups, &state.slots, time_ms, hasher);
            let mut tables = replay.await?.into_iter().peekable();
            while tables.peek().is_some() {
                let (slots, tables): (Vec<_>, Vec<_>) =
                    tables.by_ref().take(SLOTS_PER_LISTING).unzip();
                let live_keys = match self.args.overwrites() && !self.is_atomic() {
                    true => self.list_selected_keys(&slots).await?,
                    false => vec![KeyNames::new(); slots.len()],
                };
                let (restore, state) = (self.clone(), state.clone());
                let write = move || {
                    (slots.into_iter().zip(tables).zip(live_keys)).try_for_each(
                        |((slot, table), live_keys)| {
                            restore.restore_slot(&state, slot, table, live_keys)
                        },
                    )
                };
                spawn_blocking(write).await??;
            }
            tracing::info!(key_count = state.report.lock().restored_count, "restoring");
        }
        Ok(())
    }

    async fn list_selected_keys(&self, slots: &[Slot]) -> Result<Vec<KeyNames>> {
        self.client.list_keys(slots, |key| self.args.filter.selects_key(key)).await
    }

    /// Blocks the thread while the queue is full.
    fn restore_slot(
        &self,
        state: &State,
        slot: Slot,
        table: SlotTable,
        mut live_keys: KeyNames,
    ) -> Result<()> {
        let mut writer = self.queue.as_deref().map(ReplacementWriter::new);
        let (live_count, mut restored_count) = (live_keys.len(), 0);
        let (mut replacements, mut matched_selectors) = (Replacements::new(), BTreeSet::new());
        visit_keys(table, self.start_time_ms, |key, value: &RdbValue, deadline_ms| {
            if !self.args.filter.selects_key(key) {
                return;
            }
            matched_selectors.extend(self.args.filter.find_matches(key));
            live_keys.remove(key);
            restored_count += 1;
            if self.is_atomic() {
                let commands =
                    replacements.entry(key.to_vec()).or_insert(Pipeline::for_transaction(slot));
                commands.add_replacement(key, value, deadline_ms);
            } else if let Some(writer) = &mut writer {
                writer.replace_key(key, value, deadline_ms);
            }
        })?;
        if self.is_atomic() {
            state.replacements.lock().insert(slot, replacements);
        }
        if let Some(mut writer) = writer.filter(|_| self.args.exact) {
            live_keys.iter().for_each(|key| writer.delete_key(key));
        }
        let mut report = state.report.lock();
        report.restored_count += restored_count;
        report.replaced_count += (live_count - live_keys.len()) as u64;
        report.matched_selectors.extend(matched_selectors);
        report.add_extra_keys(live_keys);
        Ok(())
    }

    /// Makes the selected keys of `slot` exactly `replacements`. WATCH cannot cover a key that is created
    /// after a listing, so the transaction itself finds the keys to delete.
    async fn replace_atomically(
        &self,
        queue: &WriteQueue,
        slot: Slot,
        replacements: &Replacements,
        report: &mut Report,
    ) -> Result<()> {
        let mut extra_keys = self.list_selected_keys(&[slot]).await?.remove(0);
        extra_keys.retain(|key| !replacements.contains_key(key));
        let named_keys = self.args.filter.iter_keys(slot).filter(|key| !is_marker(key));
        // The script skips the names that resemble a marker.
        let skipped_keys = extra_keys.iter().filter(|key| key.starts_with(b"tercet-"));
        let deleted_keys = skipped_keys.map(Vec::as_slice).chain(named_keys);
        let mut deletions = Vec::from_iter(
            deleted_keys.map(|key| (key.to_vec(), Pipeline::from_command(slot, &[b"UNLINK", key]))),
        );
        let tags = Vec::from_iter(self.args.filter.iter_hash_tags(slot));
        if let Some(tag) = tags.first() {
            let (key, slot_text) = ([b"{", *tag, b"}"].concat(), slot.to_string());
            let prefix = [b"EVAL", DELETION_SCRIPT, b"1", &key, slot_text.as_bytes()];
            let script = Pipeline::from_command(slot, &[&prefix[..], &tags].concat());
            deletions.push((key, script));
        }
        let writes = deletions.iter().map(|(key, commands)| (key, commands)).chain(replacements);
        queue.write_atomically(slot, writes.map(|(key, commands)| (&key[..], commands))).await;
        report.add_extra_keys(extra_keys);
        Ok(())
    }
}
