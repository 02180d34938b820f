//! KEYS and CLUSTER GETKEYSINSLOT, which list each slot as it was at one time.
//!
//! A pass over a slot keeps the lock, except to wait for names or memory. The writes of those waits
//! are applied to the keys listed earlier, so the result is the slot's state at the end of the pass.

use std::collections::VecDeque;

use tercet_commands::CommandResult;
use tercet_log::{Slot, SlotRange};

use super::key_array::{KeyArray, Position};
use super::key_matcher::KeyMatcher;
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
    /// Those that precede `cursor`, until they are compared with the pattern.
    unmatched_changes: VecDeque<(Vec<u8>, bool)>,
}

struct Listing<'a> {
    pattern: &'a [u8],
    limit: usize,
    keys: KeyArray,
    pass: Pass,
    matcher: KeyMatcher,
}

impl Listing<'_> {
    fn list_batch(&mut self, slot: Slot, execution: &mut Execution) -> Visit {
        let Self { pattern, limit, keys, pass, matcher } = self;
        match pass.changes.take().map(KeyChanges::into_keys) {
            Some(Some(changes)) => {
                let hasher = execution.get_locked_slot().table.hasher();
                let changes =
                    changes.into_iter().filter(|(key, _)| hasher.hash_key(key) < pass.cursor);
                pass.unmatched_changes.extend(changes);
            }
            Some(None) => {
                keys.remove_slot(slot, pass.start);
                pass.cursor = 0;
            }
            None => {}
        }
        while let Some((key, exists)) = pass.unmatched_changes.pop_front() {
            if matcher.check_key(pattern, &key) {
                keys.record_change(key, exists);
            } else if let Some(future) = matcher.finish_batch() {
                pass.unmatched_changes.push_front((key, exists));
                return Visit::Await(future);
            }
        }
        // Each change can remove one listed key.
        let limit = limit.saturating_add(keys.count_changes());
        let result = execution.with_read_transaction(|transaction| {
            transaction.scan(pass.cursor, SCAN_BATCH_SIZE, |key, _| {
                if keys.length < limit && matcher.check_key(pattern, key) {
                    keys.push(key);
                }
            })
        });
        if let Some(future) = matcher.finish_batch() {
            keys.discard_batch();
            return Visit::Await(future);
        }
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
        let (keys, pass, matcher) = Default::default();
        let mut listing = Listing { pattern, limit, keys, pass, matcher };
        let step = |slot, execution: &mut Execution| listing.list_batch(slot, execution);
        Box::pin(self.visit_slots(command, slots, Access::Read, Self::try_skip_empty_slots, step))
            .await?;
        listing.keys.apply_changes(limit).await;
        self.write_key_array(listing.keys).await;
        Ok(())
    }
}
