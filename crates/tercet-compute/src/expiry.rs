//! Logs the deletion of keys and fields whose deadline has passed, without any access.

use std::cell::RefCell;
use std::collections::HashSet;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use tercet_data::MissingNames;
use tercet_log::Slot;
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::execution::Execution;
use crate::replication::read_clocks;
use crate::residency::{NameRead, Retention};
use crate::slots::Access;
use crate::worker::{TimeSlice, Worker};

const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds how long expiry holds a slot's lock.
pub(crate) const EXPIRY_BATCH_SIZE: usize = 64;
/// The most slots that read the names of evicted keys at once.
const MAX_READING_SLOTS: usize = 16;
/// A fingerprint's deadline is rounded down to a second. After this delay its key has expired, so
/// the name that is read takes no memory for long.
const NAME_READ_DELAY_MS: u64 = 1000;

pub(crate) async fn expire_keys(worker: &'static Worker) {
    let node = worker.node;
    let reading_slots = Rc::new(RefCell::new(HashSet::new()));
    let permits = Rc::new(Semaphore::new(MAX_READING_SLOTS));
    loop {
        let mut has_backlog = false;
        let mut time_slice = TimeSlice::start();
        let max_clock_ms = node.metadata.get_max_clock_ms();
        let now_ms = node.ownership.replicator.find_latest_expiry_time_ms();
        for slot in node.slots.find_expiring_slots(now_ms.min(max_clock_ms)) {
            let is_reading = reading_slots.borrow().contains(&slot);
            let step = run_step(worker, slot, |execution| {
                let count = execution
                    .with_transaction(|transaction| transaction.expire_due(EXPIRY_BATCH_SIZE));
                let has_due_names = !is_reading && find_due_names(worker, execution).is_some();
                (count >= EXPIRY_BATCH_SIZE, has_due_names)
            });
            let (has_due_keys, has_due_names) = step.unwrap_or_default();
            has_backlog |= has_due_keys;
            if has_due_names {
                reading_slots.borrow_mut().insert(slot);
                let (reading_slots, permits) = (reading_slots.clone(), permits.clone());
                spawn_local(async move {
                    read_due_names(worker, slot, &permits).await;
                    reading_slots.borrow_mut().remove(&slot);
                });
            }
            time_slice.yield_if_exhausted().await;
        }
        // Keys that expire one at a time are cheaper to log in batches.
        if !has_backlog {
            sleep(EXPIRY_INTERVAL).await;
        }
    }
}

/// Calls `action` under the slot's lock and logs its changes, unless the slot accepts no write now.
fn run_step<R>(
    worker: &'static Worker,
    slot: Slot,
    action: impl FnOnce(&mut Execution) -> R,
) -> Option<R> {
    let (node, now) = (worker.node, read_clocks());
    if node.pause.is_active(now.monotonic, true) {
        return None;
    }
    let settings = &node.metadata.get_current().settings;
    // The lease shows that the replicas' clocks were read since any step of the monotonic clock.
    let locked = node.slots.try_admit(slot, Access::Modify, now, Waker::noop()).ok()?;
    let mut execution = Execution::new(worker, None, settings, now);
    execution.attach_slot(locked, now);
    let result = action(&mut execution);
    node.slots.finish_table_update(slot, &mut execution.get_locked_slot().table);
    // No reply depends on the record.
    _ = execution.finish();
    Some(result)
}

fn find_due_names(worker: &Worker, execution: &mut Execution) -> Option<MissingNames> {
    let (residency, slot) = (&worker.node.ownership.residency, execution.get_locked_slot().slot);
    execution.with_transaction(|transaction| {
        let due_time_ms = transaction.now_ms().saturating_sub(NAME_READ_DELAY_MS);
        let table = transaction.table_mut();
        (table.find_due_names(due_time_ms))
            .or_else(|| table.find_large_key().filter(|_| !residency.is_loading_large_keys(slot)))
    })
}

/// Gives the slot's evicted keys that may have expired an entry, which ordinary expiry removes.
async fn read_due_names(worker: &'static Worker, slot: Slot, permits: &Semaphore) {
    let node = worker.node;
    let begin_read = |execution: &mut Execution| {
        let missing = find_due_names(worker, execution)?;
        let owned = &mut **execution.get_locked_slot();
        Some(NameRead::begin(&mut owned.table, &owned.log, missing))
    };
    loop {
        let _permit = permits.acquire().await;
        // A hash with field deadlines is read whole, and could take the memory that writes need.
        if node.ownership.residency.memory.is_eviction_behind() {
            return;
        }
        let Some(mut read) = run_step(worker, slot, begin_read).flatten() else { return };
        if let Err(error) = node.ownership.residency.read_names(&mut read, Retention::Names).await {
            return tracing::debug!(slot, %error, "cannot read the names of expiring keys");
        }
        node.slots.with_table(slot, |table| read.install(table)).await;
    }
}
