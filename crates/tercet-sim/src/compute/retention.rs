//! Checks that a process keeps the followed keys that it is going to serve.

use std::time::Duration;

use tercet_data::{KeyHasher, Residency, SlotTable, get_hash_prefix};
use tercet_log::message::{HotKeyList, ReadError, ReadItem};
use tercet_log::{Epoch, LogPosition, Lsn, Slot, SlotRange, Time};

use super::{AMPLE_MEMORY_BYTES, ComputeProcess};
use crate::config::Config;
use crate::context::Context;
use crate::workload::{HASH_SEED, KEYS};

/// A claim waits at least this long for its table.
const MIN_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(300);

/// One bit for each of [`KEYS`].
pub type KeySet = u8;

pub fn select_keys(mut predicate: impl FnMut(usize) -> bool) -> KeySet {
    (0..KEYS.len()).filter(|&index| predicate(index)).map(|index| 1 << index).sum()
}

pub fn find_listed_keys(list: &HotKeyList) -> KeySet {
    let get_prefix =
        |index: usize| get_hash_prefix(KeyHasher::new(HASH_SEED).hash_key(KEYS[index]));
    select_keys(|index| list.hash_prefixes.contains(&get_prefix(index)))
}

fn find_resident_keys(table: &SlotTable) -> KeySet {
    select_keys(|index| table.get_residency(KEYS[index]) == Residency::Resident)
}

/// What the last check saw of one followed table.
#[derive(Default)]
pub struct Retention {
    resident_keys: KeySet,
    lsn: Lsn,
    /// The resident keys that were in all of `recent_lists`, and in every list since.
    listed_keys: KeySet,
    /// By listing, the keys that were in all lists that were read for it. The scheduler applies a list
    /// only when its listing has ended, so it can still act on the earlier ones.
    recent_lists: [KeySet; 3],
    has_new_list: bool,
    /// A replica no longer has the records that the table lacks.
    is_too_old: bool,
    /// The epoch of the current claim, and when it has found the end of the log.
    pub recovery: Option<(Epoch, Time)>,
}

impl ComputeProcess {
    /// The resident keys and the LSN of the followed table.
    pub fn inspect_follower(&self, slot: Slot) -> Option<(KeySet, Lsn)> {
        let follower = self.replica_reads.tables.find_follower(slot)?;
        let guard = follower.try_lock_table().ok()?;
        Some((find_resident_keys(guard.get_table()), guard.get_position().lsn))
    }

    /// The keys of `slot` that the process must hold if they are hot. The thresholds for large keys are
    /// below the precision of a listing here, so a key that a read has found large may be in no listing.
    pub fn find_required_keys(&self, slot: Slot) -> KeySet {
        let memory = self.shared.lock().memory;
        let is_ample = memory.limit_bytes == AMPLE_MEMORY_BYTES && memory.excess_bytes == 0;
        if is_ample { !self.large_keys.get(&slot).unwrap_or(&0) } else { 0 }
    }

    /// The process has read or published `list`.
    pub(super) fn observe_list(&mut self, list: &HotKeyList) {
        let retention = self.retentions.entry(list.slot).or_default();
        retention.recent_lists[0] &= find_listed_keys(list);
        retention.listed_keys &= retention.recent_lists[0];
        retention.has_new_list = true;
    }

    pub(super) fn observe_read_item(&mut self, item: &ReadItem) {
        match item {
            ReadItem::SizedHotKeys(list, _) => self.observe_list(list),
            &ReadItem::SlotSize { slot, .. } => {
                let retention = self.retentions.entry(slot).or_default();
                if std::mem::take(&mut retention.has_new_list) {
                    retention.recent_lists.rotate_right(1);
                    retention.recent_lists[0] = KeySet::MAX;
                }
            }
            ReadItem::LargeKey { slot, key, .. } => {
                *self.large_keys.entry(*slot).or_default() |=
                    select_keys(|index| KEYS[index] == key);
            }
            &ReadItem::Failed { slot, error: ReadError::TooOld } => {
                self.retentions.entry(slot).or_default().is_too_old = true;
            }
            _ => {}
        }
    }

    pub(super) fn check_followed_tables(&mut self, context: &mut Context, config: &Config) {
        for slot in config.iter_sampled_slots(SlotRange::ALL) {
            let table = self.inspect_follower(slot);
            let is_in_transit = table.is_none()
                && (self.replica_reads.tables.find_follower(slot).is_some()
                    || self.operations.iter().any(|operation| operation.0 == slot));
            if !is_in_transit {
                self.check_retention(context, slot, table);
            }
        }
    }

    pub(super) fn check_claimed_table(
        &mut self,
        context: &mut Context,
        slot: Slot,
        table: &SlotTable,
        log: LogPosition,
    ) {
        self.check_retention(context, slot, Some((find_resident_keys(table), log.lsn)));
        self.retentions.remove(&slot);
        // The new table can start without a list, and then publishes none.
        context.checker.record_hot_keys(&HotKeyList {
            slot,
            epoch: log.epoch,
            ..Default::default()
        });
    }

    fn check_retention(&mut self, context: &mut Context, slot: Slot, table: Option<(KeySet, Lsn)>) {
        let (resident_keys, lsn) = table.unwrap_or((0, context.checker.get_commit_lsn(slot)));
        let required_keys = self.find_required_keys(slot);
        let retention = self.retentions.entry(slot).or_default();
        let mut lost_keys = retention.resident_keys & !resident_keys;
        if lost_keys != 0 {
            lost_keys &= context.checker.find_existing_keys(slot, retention.lsn..=lsn);
        }
        if lost_keys != 0 && !std::mem::take(&mut retention.is_too_old) {
            let topology = &self.session.topology;
            let placement = topology.slots.get(slot).expect("the slot was followed");
            let owner = placement.assigned_owner;
            let is_regular =
                topology.list_regular_ranges(self.node).iter().any(|range| range.contains(slot));
            let has_claim_failed = retention.recovery.is_some_and(|(epoch, time)| {
                context.read_clock(self.host) >= time + MIN_CATCH_UP_TIMEOUT
                    || owner.epoch > epoch
                    || context.checker.has_epoch_after(slot, epoch)
            });
            let needed_keys = if has_claim_failed {
                0
            } else if owner.incarnation == self.incarnation {
                lost_keys
            } else if is_regular || placement.preferred_node == self.node {
                lost_keys & retention.listed_keys & required_keys
            } else {
                0
            };
            assert!(
                needed_keys == 0,
                "Warmth: at {:?}, host {} has discarded the keys {needed_keys:#b} of slot {slot}: \
                 {placement:?}",
                context.now,
                self.host
            );
        }
        let [next_list, last_list, earlier_list] = retention.recent_lists;
        retention.listed_keys =
            resident_keys & (retention.listed_keys | (next_list & last_list & earlier_list));
        (retention.resident_keys, retention.lsn) = (resident_keys, lsn);
        retention.is_too_old &= table.is_some();
    }
}
