//! The front end's part: it holds tables, writes to them, and checks every key that is resident.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::RngExt;
use tercet_log::writer::SlotStatus;
use tercet_log::{LogPosition, RecordKind, Slot};
use tercet_residency::TableOperation;

use super::ComputeProcess;
use super::host::{HeldTable, HostState};
use crate::context::Context;
use crate::workload::{KEYS, compute_digest, compute_key_digest, execute_write};

const MAX_UNCOMMITTED_RECORDS: u64 = 12;
const MAX_LOCK_DURATION: Duration = Duration::from_millis(200);

pub enum Operation {
    Table(TableOperation),
    Hold,
}

impl HeldTable {
    /// Returns the number of resident keys.
    pub fn check_keys(&mut self, slot: Slot) -> u64 {
        let mut resident_count = 0;
        for key in KEYS {
            if let Some(actual) = compute_key_digest(&self.table, key) {
                let (expected, key) = (compute_key_digest(&self.model, key), key.escape_ascii());
                assert_eq!(Some(actual), expected, "P2: key {key} of slot {slot} is wrong");
                resident_count += 1;
            }
        }
        resident_count
    }
}

impl ComputeProcess {
    pub(super) fn execute_requests(&mut self, context: &mut Context) {
        let index = context.random.random_range(0..self.slots.len().max(1));
        let Some(&slot) = self.slots.keys().nth(index) else { return };
        self.execute_read(context, slot);
        self.start_fetch(context, slot);
        for _ in 0..context.choose(&[1, 1, 1, 2, 6]) {
            self.execute_write(context, slot);
        }
        let mut shared = self.shared.lock();
        let now_ms = shared.access_time_ms;
        match context.random.random_range(0..100) {
            0..3 => {
                let duration = context.draw_duration(MAX_LOCK_DURATION);
                self.lock_deadlines.insert(slot, context.now + duration);
            }
            3..6 => shared.memory.excess_bytes = context.choose(&[0, 0, 1 << 20]),
            6..16 => {
                let Some(held) = shared.tables.get_mut(&slot) else { return };
                let is_forced = context.random.random();
                let evicted_bytes = held.table.evict_cold_keys(KEYS.len(), now_ms, is_forced);
                context.statistics.evictions += u64::from(evicted_bytes > 0);
            }
            // A killed script.
            16 => {
                let Some(owned) = self.slots.get_mut(&slot).filter(|owned| owned.is_serving) else {
                    return;
                };
                let table = &mut shared.tables.get_mut(&slot).expect("it is served").table;
                execute_write(table, RecordKind::Effects, now_ms, &mut context.random);
                if context.random.random() || !table.roll_back_unsealed() {
                    (owned.is_serving, owned.is_abandoned) = (false, true);
                    shared.tables.remove(&slot);
                }
            }
            // A read.
            17..50 => {
                let Some(held) = shared.tables.get_mut(&slot) else { return };
                _ = held.table.begin(now_ms, &mut Vec::new()).get_value(context.choose(&KEYS));
            }
            _ => {}
        }
    }

    /// Returns whether the write was executed. [`Self::drain_outputs`] must follow.
    pub fn execute_write(&mut self, context: &mut Context, slot: Slot) -> bool {
        let kind = match self.get_status(slot) {
            Some(SlotStatus::Available) => RecordKind::Effects,
            Some(SlotStatus::DiskFull) => RecordKind::Removal,
            _ => return false,
        };
        let owned = self.slots.get_mut(&slot).expect("the writer has only owned slots");
        if !owned.is_serving || owned.last_lsn - owned.commit_lsn >= MAX_UNCOMMITTED_RECORDS {
            return false;
        }
        let mut shared = self.shared.lock();
        let now_ms = shared.access_time_ms;
        let held = shared.tables.get_mut(&slot).expect("a served slot has a table");
        let resident_count = held.check_keys(slot);
        context.statistics.partly_resident_writes += u64::from(resident_count < KEYS.len() as u64);
        let effects = execute_write(&mut held.table, kind, now_ms, &mut context.random);
        held.model.apply_effects(&effects).expect("P2: the effects fit the log");
        let record = self.writer.build_record(slot, kind, &effects).expect("the slot is claimed");
        context.checker.record_append(&record, compute_digest(&mut held.model));
        owned.last_lsn += 1;
        held.table.seal_record(owned.last_lsn);
        self.writer.append(record, context.read_clock(self.host));
        true
    }

    /// Executes the operations of the slots that are not locked. Returns whether there were any.
    pub(super) fn execute_operations(&mut self, context: &mut Context) -> bool {
        self.lock_deadlines.retain(|_, deadline| *deadline > context.now);
        let is_unlocked = |(slot, ..): &mut (Slot, _, _)| !self.lock_deadlines.contains_key(slot);
        let operations = Vec::from_iter(self.operations.extract_if(.., is_unlocked));
        let has_operations = !operations.is_empty();
        for (slot, log, operation) in operations {
            self.execute_operation(context, slot, log, operation);
        }
        self.shared.lock().memory.followed_bytes = self.followed_bytes.load(Relaxed);
        has_operations
    }

    /// `log` is the commit position of the slot's last claim when the operation was requested.
    fn execute_operation(
        &mut self,
        context: &mut Context,
        slot: Slot,
        log: LogPosition,
        operation: Operation,
    ) {
        if let Operation::Table(TableOperation::Install(Some(table))) = &operation {
            self.check_claimed_table(context, slot, table, log);
        }
        let lifecycle = self.lifecycle.as_mut().expect("only a registered node has slots");
        let HostState { tables, access_time_ms, large_key_bytes, .. } = &mut *self.shared.lock();
        let owned = self.slots.get_mut(&slot).filter(|owned| owned.claim.epoch == log.epoch);
        let (epoch, commit_lsn) = (log.epoch, log.lsn);
        match (operation, owned) {
            (Operation::Hold, Some(owned)) => {
                return owned.start_drain(context.read_clock(self.host));
            }
            (Operation::Hold, None) => {
                return lifecycle.handle_drained(slot, LogPosition { epoch, lsn: 0 });
            }
            (Operation::Table(TableOperation::Install(table)), _) => {
                let is_warm = table.as_ref().is_some_and(|table| table.key_count() > 0);
                context.statistics.warm_claims += u64::from(is_warm);
                // Without large keys, only hot keys fill a table that has not been scanned.
                let is_sparse =
                    table.as_ref().is_some_and(|table| table.unloaded_ranges() == [0..=u64::MAX]);
                context.statistics.claims_with_hot_keys +=
                    u64::from(is_warm && is_sparse && *large_key_bytes >= 1 << 20);
                let old_table = tables.remove(&slot).map(|held| held.table);
                if let Some(mut table) = table.map(|table| *table).or(old_table) {
                    table.enable_versions();
                    table.set_load_time(*access_time_ms);
                    table.advance_commit(commit_lsn);
                    let model = context.checker.build_table(slot, commit_lsn);
                    let mut held = HeldTable { table, model, epoch, commit_lsn };
                    held.check_keys(slot);
                    tables.insert(slot, held);
                }
            }
            (Operation::Table(TableOperation::Serve), None) => {}
            (Operation::Table(TableOperation::Serve), Some(owned)) => {
                owned.is_abandoned = !tables.contains_key(&slot);
                owned.is_serving = !owned.is_abandoned;
                tracing::info!(time = ?context.now, host = self.host, slot, %epoch, "serving");
                context.checker.record_serving(slot, epoch);
            }
            (Operation::Table(TableOperation::Remove), _) => {
                let retained = tables.remove(&slot).and_then(|mut held| {
                    let position = LogPosition { epoch: held.epoch, lsn: held.commit_lsn };
                    context.statistics.reverted_tables +=
                        u64::from(held.table.has_uncommitted_writes());
                    held.table.roll_back_uncommitted().then_some((held.table, position))
                });
                return lifecycle.handle_removed(slot, retained);
            }
        }
        lifecycle.handle_operation_done(slot);
    }
}
