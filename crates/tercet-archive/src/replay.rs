//! Rebuilds slots in memory from their snapshots and records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use tercet_data::{KeyHasher, SlotTable};
use tercet_log::{Lsn, Slot};

use crate::catalog::Backup;
use crate::failure::{Damage, is_damage};
use crate::format::{Frame, GROUP_COUNT, SlotGroup, format_data_path, get_slot_group};
use crate::item::{Item, LogRecord, Position};
use crate::location::Location;
use crate::table::apply_effects;

/// The items of a batch, unless a single group has more. This bounds the memory of a restore.
const BATCH_BYTES: u64 = 128 << 20;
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

/// Adjacent frames of one object, and the result of reading them.
pub(crate) struct Extent<'a> {
    increment: usize,
    frames: &'a [Frame],
    /// Of the object, with the location.
    name: String,
    contents: Result<Bytes>,
}

impl Extent<'_> {
    /// Yields the items of each frame.
    pub fn decode_frames(self) -> impl Iterator<Item = Result<Vec<Item>>> {
        let (mut contents, frames, error) = match self.contents {
            Ok(contents) => (contents, self.frames, None),
            Err(error) => (Bytes::new(), &[][..], Some(Err(error))),
        };
        let decode = move |frame: &Frame| {
            let items = frame.decode(&contents.split_to(frame.length as usize));
            items.with_context(|| describe_damage(&self.name))
        };
        error.into_iter().chain(frames.iter().map(decode))
    }
}

fn describe_damage(name: &str) -> Damage {
    Damage(format!("{name} is damaged"))
}

/// Reads the frames of the selected groups, in order.
pub(crate) fn read_extents<'a, I, F>(
    location: &'a Location,
    backup_name: &'a str,
    increments: I,
    is_selected: F,
) -> impl Stream<Item = Extent<'a>> + Send + use<'a, I, F>
where
    I: Iterator<Item = (usize, &'a [Frame])>,
    F: Fn(SlotGroup) -> bool,
{
    let are_adjacent = |a: &Frame, b: &Frame| {
        a.object_index == b.object_index && is_selected(a.group) == is_selected(b.group)
    };
    let (mut requests, mut extents) = (Vec::new(), Vec::new());
    for (increment, frames) in increments {
        for frames in frames.chunk_by(are_adjacent).filter(|frames| is_selected(frames[0].group)) {
            let path = format_data_path(backup_name, increment, frames[0].object_index);
            extents.push((increment, frames, format!("{}/{path}", location.name)));
            requests.push((path, Some(frames[0].offset..frames[frames.len() - 1].end_offset())));
        }
    }
    (location.read_all(requests).zip(stream::iter(extents)))
        .map(|(contents, (increment, frames, name))| Extent { increment, frames, name, contents })
}

/// What a replay builds for one slot.
pub trait SlotContents {
    /// Takes the snapshot, and then the records up to the time.
    fn apply_effects(&mut self, effects: &[u8]) -> Result<()>;

    /// Takes the further records.
    fn add_later_record(&mut self, _record: LogRecord) {}
}

impl SlotContents for SlotTable {
    fn apply_effects(&mut self, effects: &[u8]) -> Result<()> {
        apply_effects(self, effects)
    }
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
    let slots = slots.iter().copied().filter(|&slot| groups.contains(&get_slot_group(slot)));
    let states =
        replay_slots(location, backup, &slots.collect(), time_ms, || SlotTable::new(hasher))
            .await?;
    Ok(states.into_iter().map(|(slot, state)| (slot, state.contents)).collect())
}

/// Returns the state of each of `slots` at `time_ms`.
pub async fn replay_slots<T: SlotContents>(
    location: &Location,
    backup: &Backup,
    slots: &BTreeSet<Slot>,
    time_ms: u64,
    create_contents: impl Fn() -> T,
) -> Result<BTreeMap<Slot, ReplayedSlot<T>>> {
    let mut replay = Replay::new(time_ms, create_contents);
    let groups: BTreeSet<SlotGroup> = slots.iter().copied().map(get_slot_group).collect();
    let mut extents =
        read_extents(location, &backup.name, backup.iter_frames(), |group| groups.contains(&group));
    let mut last_needed_increment = None;
    while let Some(extent) = extents.next().await {
        let increment = extent.increment;
        let is_optional = backup.first_optional_increment.is_some_and(|first| increment >= first);
        if is_optional && last_needed_increment.is_some_and(|last| increment > last) {
            break;
        }
        match replay.apply_extent(extent, slots) {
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
    let (actual_count, expected_count) = (replay.slots.len(), slots.len());
    ensure!(
        actual_count == expected_count,
        "slot groups {groups:?} have {actual_count} snapshots instead of {expected_count}"
    );
    Ok(replay.slots)
}

pub struct ReplayedSlot<T> {
    pub contents: T,
    pub snapshot_lsn: Lsn,
    /// Of the last record that was applied.
    pub applied_lsn: Lsn,
    /// Of the last record that was read. Once one is later than the time, its successors are not applied
    /// whatever their timestamps, since a new owner's clock can be behind, and the result must be a prefix of the log.
    pub last_lsn: Lsn,
}

struct Replay<T, F> {
    time_ms: u64,
    create_contents: F,
    slots: BTreeMap<Slot, ReplayedSlot<T>>,
    /// Snapshots that have not ended.
    snapshots: BTreeMap<Slot, T>,
    /// Of the records with effects.
    max_timestamp_ms: u64,
}

impl<T: SlotContents, F: Fn() -> T> Replay<T, F> {
    fn new(time_ms: u64, create_contents: F) -> Self {
        let (slots, snapshots) = Default::default();
        Self { time_ms, create_contents, slots, snapshots, max_timestamp_ms: 0 }
    }

    fn apply_extent(&mut self, extent: Extent, slots: &BTreeSet<Slot>) -> Result<()> {
        let damage = describe_damage(&extent.name);
        for items in extent.decode_frames() {
            let mut items = items?.into_iter().filter(|item| slots.contains(&item.slot()));
            if let Err(error) = items.try_for_each(|item| self.apply_item(item)) {
                return Err(error.context(damage));
            }
        }
        Ok(())
    }

    fn apply_item(&mut self, item: Item) -> Result<()> {
        let slot = item.slot();
        let describe_missing = || format!("slot {slot} has no snapshot");
        match item {
            Item::SnapshotStart { .. } => _ = self.snapshots.insert(slot, (self.create_contents)()),
            Item::Effects { effects, .. } => self
                .snapshots
                .get_mut(&slot)
                .with_context(describe_missing)?
                .apply_effects(&effects)?,
            Item::SnapshotEnd { position: Position { lsn, .. }, .. } => {
                let contents = self.snapshots.remove(&slot).with_context(describe_missing)?;
                let state =
                    ReplayedSlot { contents, snapshot_lsn: lsn, applied_lsn: lsn, last_lsn: lsn };
                self.slots.insert(slot, state);
            }
            Item::Record(record) => {
                let state = self.slots.get_mut(&slot).with_context(describe_missing)?;
                let lsn = record.position.lsn;
                let previous_lsn = std::mem::replace(&mut state.last_lsn, lsn);
                ensure!(
                    lsn == previous_lsn + 1,
                    "LSN {lsn} of slot {slot} does not follow LSN {previous_lsn}"
                );
                if record.is_write_after(self.max_timestamp_ms) {
                    self.max_timestamp_ms = record.timestamp_ms;
                }
                if state.applied_lsn < previous_lsn || record.is_write_after(self.time_ms) {
                    state.contents.add_later_record(record);
                } else {
                    state.applied_lsn = lsn;
                    state.contents.apply_effects(&record.effects)?;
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
        let mut replay = Replay::new(100, || SlotTable::new(KeyHasher::new(2)));
        let create_record = |lsn, timestamp_ms, key: &str| {
            let effects = if key.is_empty() { Bytes::new() } else { encode_set(key) };
            Item::Record(LogRecord {
                slot: 1,
                position: Position { lsn, epoch: None },
                timestamp_ms,
                effects,
            })
        };
        let items = [
            Item::SnapshotStart { slot: 1 },
            Item::Effects { slot: 1, effects: encode_set("interrupted") },
            Item::SnapshotStart { slot: 1 },
            Item::Effects { slot: 1, effects: encode_set("snapshot") },
            Item::SnapshotEnd { slot: 1, position: Position { lsn: 7, epoch: None } },
            create_record(8, 9000, ""),
            create_record(9, 100, "on time"),
            create_record(10, 101, "late"),
            create_record(11, 99, "skewed"),
        ];
        items.into_iter().try_for_each(|item| replay.apply_item(item)).unwrap();
        assert!(replay.apply_item(create_record(13, 99, "after a gap")).is_err());

        let (mut table, mut effects) = (replay.slots.remove(&1).unwrap().contents, Vec::new());
        assert_eq!(table.key_count(), 2);
        for key in ["snapshot", "on time"] {
            assert_eq!(table.begin(0, &mut effects).contains_key(key.as_bytes()), Ok(true));
        }
    }
}
