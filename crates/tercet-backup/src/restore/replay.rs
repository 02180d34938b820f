//! Rebuilds slots in memory from their snapshots and records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tercet_data::{KeyHasher, SlotTable};
use tercet_log::{Lsn, Slot};

use crate::catalog::Backup;
use crate::failure::{Damage, is_damage};
use crate::format::{Frame, GROUP_COUNT, Item, SlotGroup, format_data_path, get_slot_group};
use crate::location::Location;
use crate::table::apply_effects;

/// The items of a batch, unless a single group has more. This bounds the memory of a restore.
const BATCH_BYTES: u64 = 128 << 20;
const MAX_CONCURRENT_READS: usize = 16;
/// Between the timestamps of two compute nodes.
const MAX_WRITER_SKEW_MS: u64 = 2000;

/// Partitions the slot groups. Larger batches need fewer, larger reads.
pub fn plan_batches(backup: &Backup, job_count: u64) -> Vec<RangeInclusive<SlotGroup>> {
    let mut group_sizes = [0; GROUP_COUNT];
    for frame in backup.iter_frames().flat_map(|(_, frames)| frames) {
        group_sizes[usize::from(frame.group)] += u64::from(frame.uncompressed_length);
    }
    let max_batch_bytes = BATCH_BYTES.min(group_sizes.iter().sum::<u64>() / (2 * job_count));
    let (mut batches, mut first_group, mut batch_bytes) = (Vec::new(), 0, 0);
    for (group, group_bytes) in (0..=SlotGroup::MAX).zip(group_sizes) {
        if group > first_group && batch_bytes + group_bytes > max_batch_bytes {
            batches.push(first_group..=group - 1);
            (first_group, batch_bytes) = (group, 0);
        }
        batch_bytes += group_bytes;
    }
    batches.push(first_group..=SlotGroup::MAX);
    batches
}

/// Returns the state of each of `slots` that is in `groups`, at `time_ms`.
pub async fn replay_batch(
    location: &Location,
    backup: &Backup,
    groups: RangeInclusive<SlotGroup>,
    slots: &BTreeSet<Slot>,
    time_ms: u64,
    hasher: KeyHasher,
) -> Result<Vec<(Slot, SlotTable)>> {
    let are_adjacent = |a: &Frame, b: &Frame| {
        a.object_index == b.object_index && groups.contains(&a.group) == groups.contains(&b.group)
    };
    let mut extents = Vec::new();
    for (increment, frames) in backup.iter_frames() {
        for frames in
            frames.chunk_by(are_adjacent).filter(|frames| groups.contains(&frames[0].group))
        {
            let path = format_data_path(&backup.name, increment, frames[0].object_index);
            extents.push(async move {
                let range = frames[0].offset..frames[frames.len() - 1].end_offset();
                (increment, frames, location.read_range(&path, range).await, path)
            });
        }
    }

    let mut replay = Replay {
        time_ms,
        hasher,
        slots: BTreeMap::new(),
        snapshots: BTreeMap::new(),
        max_timestamp_ms: 0,
    };
    let mut reads = stream::iter(extents).buffered(MAX_CONCURRENT_READS);
    let mut last_needed_increment = None;
    while let Some((increment, frames, contents, path)) = reads.next().await {
        let is_optional = backup.first_optional_increment.is_some_and(|first| increment >= first);
        if is_optional && last_needed_increment.is_some_and(|last| increment > last) {
            break;
        }
        let result = contents.and_then(|contents| {
            let result = replay.apply_frames(frames, contents, slots);
            result.with_context(|| Damage(format!("{}/{path} is damaged", location.name)))
        });
        match result {
            Err(error) if is_optional && is_damage(&error) => {
                tracing::warn!(
                    "writes are missing if the backup command's clock was ahead: {error:#}"
                );
                break;
            }
            result => result?,
        }
        // The next increment started after this record was written.
        if replay.max_timestamp_ms > time_ms.saturating_add(MAX_WRITER_SKEW_MS) {
            last_needed_increment.get_or_insert(increment + 1);
        }
    }
    let (actual_count, expected_count) = (
        replay.slots.len(),
        slots.iter().filter(|&&slot| groups.contains(&get_slot_group(slot))).count(),
    );
    ensure!(
        actual_count == expected_count,
        "slot groups {groups:?} have {actual_count} snapshots instead of {expected_count}"
    );
    Ok(replay.slots.into_iter().map(|(slot, state)| (slot, state.table)).collect())
}

struct SlotState {
    table: SlotTable,
    lsn: Lsn,
    /// A record was later than `time_ms`. Its successors are skipped whatever their timestamps,
    /// since a new owner's clock can be behind, and the result must be a prefix of the log.
    is_past_time: bool,
}

struct Replay {
    time_ms: u64,
    hasher: KeyHasher,
    slots: BTreeMap<Slot, SlotState>,
    /// Snapshots that have not ended.
    snapshots: BTreeMap<Slot, SlotTable>,
    /// Of the records with effects.
    max_timestamp_ms: u64,
}

impl Replay {
    fn apply_frames(
        &mut self,
        frames: &[Frame],
        mut contents: Bytes,
        slots: &BTreeSet<Slot>,
    ) -> Result<()> {
        for frame in frames {
            let items =
                frame.decode(&contents.split_to(contents.len().min(frame.length as usize)))?;
            let mut items = items.into_iter().filter(|item| slots.contains(&item.slot()));
            items.try_for_each(|item| self.apply_item(item))?;
        }
        Ok(())
    }

    fn apply_item(&mut self, item: Item) -> Result<()> {
        let slot = item.slot();
        let describe_missing = || format!("slot {slot} has no snapshot");
        match item {
            Item::SnapshotStart { .. } => {
                _ = self.snapshots.insert(slot, SlotTable::new(self.hasher))
            }
            Item::Effects { effects, .. } => apply_effects(
                self.snapshots.get_mut(&slot).with_context(describe_missing)?,
                &effects,
            )?,
            Item::SnapshotEnd { lsn, .. } => {
                let table = self.snapshots.remove(&slot).with_context(describe_missing)?;
                self.slots.insert(slot, SlotState { table, lsn, is_past_time: false });
            }
            Item::Record { lsn, timestamp_ms, effects, .. } => {
                let state = self.slots.get_mut(&slot).with_context(describe_missing)?;
                ensure!(
                    lsn == state.lsn + 1,
                    "LSN {lsn} of slot {slot} does not follow LSN {}",
                    state.lsn
                );
                state.lsn = lsn;
                // A claim's record has no effects, and can carry an uncorrected clock.
                if !effects.is_empty() {
                    state.is_past_time |= timestamp_ms > self.time_ms;
                    self.max_timestamp_ms = self.max_timestamp_ms.max(timestamp_ms);
                }
                if !state.is_past_time {
                    apply_effects(&mut state.table, &effects)?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tercet_data::effect::EffectEncoder;

    use super::*;

    fn encode_set(key: &str) -> Bytes {
        let mut effects = Vec::new();
        EffectEncoder::new(&mut effects, 1, key.as_bytes()).put_string(b"value", None);
        effects.into()
    }

    #[test]
    fn replays_a_gap_free_prefix_after_the_completed_snapshot() {
        let mut replay = Replay {
            time_ms: 100,
            hasher: KeyHasher::new(2),
            slots: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            max_timestamp_ms: 0,
        };
        let create_record = |lsn, timestamp_ms, key| Item::Record {
            slot: 1,
            lsn,
            timestamp_ms,
            effects: encode_set(key),
        };
        let items = [
            Item::SnapshotStart { slot: 1 },
            Item::Effects { slot: 1, effects: encode_set("interrupted") },
            Item::SnapshotStart { slot: 1 },
            Item::Effects { slot: 1, effects: encode_set("snapshot") },
            Item::SnapshotEnd { slot: 1, lsn: 7 },
            Item::Record { slot: 1, lsn: 8, timestamp_ms: 9000, effects: Default::default() },
            create_record(9, 100, "on time"),
            create_record(10, 101, "late"),
            create_record(11, 99, "skewed"),
        ];
        items.into_iter().try_for_each(|item| replay.apply_item(item)).unwrap();
        assert!(replay.apply_item(create_record(13, 99, "after a gap")).is_err());

        let (mut table, mut effects) = (replay.slots.remove(&1).unwrap().table, Vec::new());
        assert_eq!(table.key_count(), 2);
        for key in ["snapshot", "on time"] {
            assert_eq!(table.begin(0, &mut effects).contains_key(key.as_bytes()), Ok(true));
        }
    }
}
