//! KEYS and CLUSTER GETKEYSINSLOT, which list each slot as it was at one time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tercet_commands::{CommandError, CommandResult, matches_glob};
use tercet_log::{Lsn, Slot, SlotRange};

use super::key_array::{KeyArray, Position};
use super::traversal::{SCAN_BATCH_SIZE, Visit};
use crate::commands::ServerContext;
use crate::execution::Execution;
use crate::node::Node;
use crate::replication::SlotLog;
use crate::residency::Retention;
use crate::slot_store::SlotStore;
use crate::slots::Access;

/// After this many passes that a write has invalidated, reads of names keep the slot's lock.
const MAX_UNLOCKED_PASSES: usize = 2;
const LOCKED_PASS_TIMEOUT: Duration = Duration::from_secs(2);

/// One pass over a slot. It keeps the lock, except to wait for names or memory.
#[derive(Default)]
struct Pass {
    cursor: u64,
    start: Position,
    /// The slot's log when the pass last released the lock.
    released_log: Option<(Arc<SlotLog>, Lsn)>,
    /// The slot changed while it was unlocked. The pass still completes, to read the other names.
    is_invalid: bool,
    earlier_pass_count: usize,
    first_locked_read_time: Option<Instant>,
}

struct Listing<'a> {
    node: &'a Node,
    pattern: &'a [u8],
    limit: usize,
    keys: KeyArray,
    pass: Pass,
}

impl Listing<'_> {
    fn list_batch(&mut self, slot: Slot, execution: &mut Execution) -> Visit {
        let Self { pattern, limit, keys, pass, .. } = self;
        if let Some((log, lsn)) = pass.released_log.take() {
            let current_log = &execution.get_locked_slot().log;
            pass.is_invalid |= !Arc::ptr_eq(&log, current_log) || log.last_lsn() != lsn;
        }
        let result = execution.with_transaction(|transaction| {
            transaction.scan(pass.cursor, SCAN_BATCH_SIZE, |key, _| {
                if keys.length < *limit && (*pattern == b"*" || matches_glob(pattern, key)) {
                    keys.push(key);
                }
            })
        });
        let wait = match (keys.finish_batch(), result) {
            (Err(bytes), _) => Visit::ReserveMemory(bytes),
            (Ok(()), Ok(cursor)) => return self.advance_cursor(cursor),
            (Ok(()), Err(missing)) if pass.earlier_pass_count < MAX_UNLOCKED_PASSES => {
                Visit::ReadNames(vec![missing], Retention::Names)
            }
            (Ok(()), Err(missing)) => {
                let start_time = pass.first_locked_read_time.get_or_insert_with(Instant::now);
                if start_time.elapsed() < LOCKED_PASS_TIMEOUT
                    && !self.node.slots.is_change_pending(slot)
                {
                    return Visit::ReadNamesLocked(missing);
                }
                let message =
                    format!("Slot {slot} changes faster than its keys are read; use SCAN");
                return Visit::Fail(CommandError::TryAgain(message.into()));
            }
        };
        if pass.cursor != 0 {
            let log = &execution.get_locked_slot().log;
            pass.released_log = Some((log.clone(), log.last_lsn()));
        }
        wait
    }

    fn advance_cursor(&mut self, cursor: u64) -> Visit {
        let Pass { start, is_invalid, earlier_pass_count, .. } = self.pass;
        if cursor != 0 && self.keys.length < self.limit {
            self.pass.cursor = cursor;
        } else if is_invalid {
            self.keys.truncate(start);
            self.pass =
                Pass { start, earlier_pass_count: earlier_pass_count + 1, ..Pass::default() };
        } else {
            self.pass = Pass { start: self.keys.get_position(), ..Pass::default() };
            return Visit::NextSlot;
        }
        Visit::RepeatLocked
    }
}

impl ServerContext<'_> {
    pub(super) async fn write_keys(
        &mut self,
        slots: SlotRange,
        pattern: &[u8],
        limit: usize,
    ) -> CommandResult {
        let (keys, pass) = Default::default();
        let mut listing = Listing { node: self.node, pattern, limit, keys, pass };
        let step = |slot, execution: &mut Execution| listing.list_batch(slot, execution);
        Box::pin(self.visit_slots(slots, Access::Read, |_| true, step)).await?;
        self.write_key_array(listing.keys).await;
        Ok(())
    }
}
