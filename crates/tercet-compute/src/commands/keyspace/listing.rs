//! KEYS and CLUSTER GETKEYSINSLOT, which list each slot as it was at one time.
//!
//! A pass over a slot keeps the lock, except to wait for names or memory. The writes of those waits
//! are applied to the keys listed earlier, so the result is the slot's state at the end of the pass.

use tercet_commands::{CommandResult, matches_glob};
use tercet_log::{Slot, SlotRange};

use super::key_array::{KeyArray, Position};
use super::traversal::{SCAN_BATCH_SIZE, Visit};
use crate::commands::ServerContext;
use crate::execution::Execution;
use crate::keyspace_calls::KeyspaceCommand;
use crate::residency::Retention;
use crate::slots::{Access, KeyChanges};

#[derive(Default)]
struct Pass {
    cursor: u64,
    start: Position,
    /// The writes since the pass released the lock.
    changes: Option<KeyChanges>,
}

struct Listing<'a> {
    pattern: &'a [u8],
    limit: usize,
    keys: KeyArray,
    pass: Pass,
}

impl Listing<'_> {
    fn list_batch(&mut self, slot: Slot, execution: &mut Execution) -> Visit {
        let Self { pattern, limit, keys, pass } = self;
        let is_match = |key: &[u8]| *pattern == b"*" || matches_glob(pattern, key);
        match pass.changes.take().map(KeyChanges::into_keys) {
            Some(Some(changes)) => {
                let hasher = execution.get_locked_slot().table.hasher();
                for (key, exists) in changes {
                    if hasher.hash_key(&key) < pass.cursor && is_match(&key) {
                        keys.record_change(key, exists);
                    }
                }
            }
            Some(None) => {
                keys.remove_slot(slot, pass.start);
                pass.cursor = 0;
            }
            None => {}
        }
        // Each change can remove one listed key.
        let limit = limit.saturating_add(keys.count_changes());
        let result = execution.with_transaction(|transaction| {
            transaction.scan(pass.cursor, SCAN_BATCH_SIZE, |key, _| {
                if keys.length < limit && is_match(key) {
                    keys.push(key);
                }
            })
        });
        let wait = match (keys.finish_batch(), result) {
            (Err(bytes), _) => Visit::ReserveMemory(bytes),
            (Ok(()), Err(missing)) => Visit::ReadNames(vec![missing], Retention::Names),
            (Ok(()), Ok(cursor)) if cursor != 0 && keys.length < limit => {
                pass.cursor = cursor;
                return Visit::RepeatLocked;
            }
            (Ok(()), Ok(_)) => {
                *pass = Pass { start: keys.get_position(), ..Pass::default() };
                return Visit::NextSlot;
            }
        };
        if pass.cursor != 0 {
            pass.changes = Some(execution.get_observers().track_changes());
        }
        wait
    }
}

impl ServerContext<'_> {
    pub(super) async fn write_keys(
        &mut self,
        command: Option<KeyspaceCommand>,
        slots: SlotRange,
        pattern: &[u8],
        limit: usize,
    ) -> CommandResult {
        let (keys, pass) = Default::default();
        let mut listing = Listing { pattern, limit, keys, pass };
        let step = |slot, execution: &mut Execution| listing.list_batch(slot, execution);
        Box::pin(self.visit_slots(command, slots, Access::Read, |_| true, step)).await?;
        listing.keys.apply_changes(limit).await;
        self.write_key_array(listing.keys).await;
        Ok(())
    }
}
