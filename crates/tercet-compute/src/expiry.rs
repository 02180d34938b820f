//! Logs the deletion of keys and fields whose deadline has passed, without any access.

use std::cell::RefCell;
use std::collections::HashSet;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use tercet_data::MissingNames;
use tercet_log::Slot;
use tercet_log::message::ReadClass;
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::execution::Execution;
use crate::replication::read_clocks;
use crate::residency::{NameRead, Retention};
use crate::slots::{Access, AdmissionError, LockTicket};
use crate::worker::{TimeSlice, Worker};

const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds how long expiry holds a slot's lock.
pub(crate) const EXPIRY_BATCH_SIZE: usize = 64;
/// Expiry keeps its position in a busy slot's queue for this many batches, since one script can add many keys.
const BATCHES_PER_TURN: usize = 16;
/// The most slots that read the names of evicted keys at once.
const MAX_READING_SLOTS: usize = 16;
/// A fingerprint's deadline is rounded down to a second. After this delay its key has expired, so
/// the name that is read takes no memory for long.
const NAME_READ_DELAY_MS: u64 = 1000;

/// The slots that have a task of their own.
struct SlotTasks {
    queued_slots: RefCell<HashSet<Slot>>,
    reading_slots: RefCell<HashSet<Slot>>,
    read_permits: Semaphore,
}

pub(crate) async fn expire_keys(worker: &'static Worker) {
    let node = worker.node;
    let tasks = Rc::new(SlotTasks {
        queued_slots: RefCell::default(),
        reading_slots: RefCell::default(),
        read_permits: Semaphore::new(MAX_READING_SLOTS),
    });
    loop {
        let mut has_backlog = false;
        let mut time_slice = TimeSlice::start();
        let max_clock_ms = node.metadata.get_max_clock_ms();
        let now_ms = node.ownership.replicator.find_latest_expiry_time_ms();
        for slot in node.slots.find_expiring_slots(now_ms.min(max_clock_ms)) {
            if tasks.queued_slots.borrow().contains(&slot) {
                continue;
            }
            let expire = |execution: &mut Execution| expire_batch(worker, &tasks, execution);
            match poll_step(worker, slot, Waker::noop(), &mut None, expire) {
                Poll::Ready(has_due_keys) => has_backlog |= has_due_keys == Some(true),
                Poll::Pending => {
                    tasks.queued_slots.borrow_mut().insert(slot);
                    spawn_local(expire_busy_slot(worker, tasks.clone(), slot));
                }
            }
            time_slice.yield_if_exhausted().await;
        }
        // Keys that expire one at a time are cheaper to log in batches.
        if !has_backlog {
            sleep(EXPIRY_INTERVAL).await;
        }
    }
}

/// Queues for the slot's lock like a command, until no key is due.
async fn expire_busy_slot(worker: &'static Worker, tasks: Rc<SlotTasks>, slot: Slot) {
    'turns: loop {
        let (mut ticket, mut time_slice) = (None, TimeSlice::start());
        for _ in 0..BATCHES_PER_TURN {
            let expire = |execution: &mut Execution| expire_batch(worker, &tasks, execution);
            let step =
                poll_fn(|context| poll_step(worker, slot, context.waker(), &mut ticket, expire));
            if step.await != Some(true) {
                break 'turns;
            }
        }
        drop(ticket);
        time_slice.yield_if_exhausted().await;
    }
    tasks.queued_slots.borrow_mut().remove(&slot);
}

/// Returns whether more keys may be due.
fn expire_batch(worker: &'static Worker, tasks: &Rc<SlotTasks>, execution: &mut Execution) -> bool {
    let slot = execution.get_locked_slot().slot;
    let count = execution.with_transaction(|transaction| transaction.expire_due(EXPIRY_BATCH_SIZE));
    let is_reading = tasks.reading_slots.borrow().contains(&slot);
    if !is_reading && find_due_names(worker, execution).is_some() {
        tasks.reading_slots.borrow_mut().insert(slot);
        let tasks = tasks.clone();
        spawn_local(async move {
            read_due_names(worker, slot, &tasks.read_permits).await;
            tasks.reading_slots.borrow_mut().remove(&slot);
        });
    }
    count >= EXPIRY_BATCH_SIZE
}

/// Calls `action` under the slot's lock and logs its changes, unless the slot accepts no write now.
/// It is pending while `ticket` waits for the lock.
fn poll_step<R>(
    worker: &'static Worker,
    slot: Slot,
    waker: &Waker,
    ticket: &mut Option<LockTicket<'static>>,
    action: impl FnOnce(&mut Execution) -> R,
) -> Poll<Option<R>> {
    let (node, now) = (worker.node, read_clocks());
    if node.pause.is_active(now.monotonic, true) {
        return Poll::Ready(None);
    }
    let settings = &node.metadata.get_current().settings;
    // The lease shows that the replicas' clocks were read since any step of the monotonic clock.
    let locked =
        match node.slots.try_admit_in_order(slot, Access::Modify, now, waker, ticket, false) {
            Ok(locked) => locked,
            Err(AdmissionError::Locked) => return Poll::Pending,
            Err(_) => return Poll::Ready(None),
        };
    let mut execution = Execution::new(worker, None, settings, now);
    execution.attach_slot(locked, now);
    let result = action(&mut execution);
    node.slots.finish_table_update(slot, &mut execution.get_locked_slot().table);
    // No reply depends on the record.
    _ = execution.finish();
    Poll::Ready(Some(result))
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
        let mut ticket = None;
        let step = poll_fn(move |context| {
            poll_step(worker, slot, context.waker(), &mut ticket, begin_read)
        });
        let Some(mut read) = step.await.flatten() else { return };
        // No command waits for these names, and each can cost a disk read.
        let (residency, class) = (&node.ownership.residency, ReadClass::Maintenance);
        if let Err(error) = residency.read_names(&mut read, Retention::Names, class).await {
            return tracing::debug!(slot, %error, "cannot read the names of expiring keys");
        }
        node.slots.with_table(slot, |table| read.install(table)).await;
    }
}
