//! All that the back end knows of the front end, which holds the tables and executes commands.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tercet_cluster::KeyLoad;
use tercet_data::SlotTable;
use tercet_log::{LogPosition, Slot};

use crate::replication::SlotLog;

#[derive(Clone, Copy)]
pub struct SlotUsage {
    /// Since the process started.
    pub operation_count: u64,
    pub duration_ns: u64,
    pub key_count: u64,
    pub memory_bytes: u64,
}

/// The futures wait for the slot's lock, which a long script may hold.
pub trait SlotStore: Send + Sync {
    /// Stops executing the slot's commands and keeps its table. Commands park briefly, and then get
    /// TRYAGAIN, or MOVED once another node is advertised.
    fn hold_slot(&self, slot: Slot) -> BoxFuture<'_, ()>;

    /// Holds the slot at once if a long command has its lock, and can be undone when it ends.
    fn try_preempt_command(&self, slot: Slot) -> bool;

    /// Sets the table and log of a slot that is not served. `None` keeps the held table.
    fn install_table(&self, table: Option<Box<SlotTable>>, log: Arc<SlotLog>) -> BoxFuture<'_, ()>;

    /// Executes the slot's commands from now on. If its table was abandoned, it stays unserved.
    fn serve_slot(&self, log: Arc<SlotLog>) -> BoxFuture<'_, ()>;

    /// Call before slots are held for a change of owner that was not planned.
    fn record_takeover(&self);

    /// Call once the slot has left, ahead of [`Self::remove_slot`]. Clients are redirected even if
    /// that has to wait for the lock.
    fn announce_removal(&self, slot: Slot);

    /// Redirects the slot's blocked clients, fails its watches, invalidates its cached keys and ends
    /// its subscriptions. Returns its table, if that can be reverted to the last committed record,
    /// and that record's position.
    fn remove_slot(&self, slot: Slot) -> BoxFuture<'_, Option<Box<(SlotTable, LogPosition)>>>;

    /// Takes the slot's lock, and calls `action` if the slot has a table.
    fn poll_table(
        &self,
        slot: Slot,
        waker: &Waker,
        action: &mut dyn FnMut(&mut SlotTable),
    ) -> Poll<()>;

    /// Requests the cache lines that [`Self::poll_table`] will use.
    fn prefetch_slot(&self, slot: Slot);

    /// Whether one of the futures above waits for the slot's lock.
    fn is_change_pending(&self, slot: Slot) -> bool;

    fn get_usage(&self, slot: Slot) -> SlotUsage;

    fn sum_table_bytes(&self) -> u64;

    /// The hottest keys and the largest.
    fn get_key_rankings(&self) -> [Vec<KeyLoad>; 2];

    /// Drops `garbage` on the deallocation thread (I12).
    fn drop_garbage(&self, garbage: Box<dyn Send>);
}

impl dyn SlotStore {
    /// Calls `action` under the slot's lock, if the slot has a table.
    pub async fn with_table<R>(
        &self,
        slot: Slot,
        action: impl FnOnce(&mut SlotTable) -> R,
    ) -> Option<R> {
        let (mut action, mut result) = (Some(action), None);
        let mut act = |table: &mut SlotTable| result = action.take().map(|action| action(table));
        poll_fn(|context| self.poll_table(slot, context.waker(), &mut act)).await;
        result
    }

    /// [`Self::with_table`] for threads that run no asynchronous tasks. It gives up after a few
    /// milliseconds, so that a script does not stop the eviction of other slots.
    pub fn blocking_with_table<R>(
        &self,
        slot: Slot,
        mut action: impl FnMut(&mut SlotTable) -> R,
    ) -> Option<R> {
        const MAX_ATTEMPT_COUNT: usize = 20;
        for _ in 0..MAX_ATTEMPT_COUNT {
            if let Some(result) = self.with_table(slot, &mut action).now_or_never() {
                return result;
            }
            std::thread::sleep(Duration::from_micros(100));
        }
        None
    }
}
