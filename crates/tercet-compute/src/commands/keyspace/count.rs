//! DBSIZE and CLUSTER COUNTKEYSINSLOT.

use tercet_commands::CommandResult;
use tercet_data::MissingNames;
use tercet_log::{Slot, SlotRange};

use super::traversal::Visit;
use crate::commands::{Origin, ServerContext};
use crate::execution::Execution;
use crate::expiry::EXPIRY_BATCH_SIZE;
use crate::key_counts::SlotCount;
use crate::keyspace_calls::KeyspaceCommand;
use crate::residency::Retention;
use crate::slots::Access;

const MAX_CONCURRENT_READS: usize = 16;

fn count_slot(execution: &mut Execution) -> Result<SlotCount, Visit> {
    let (result, now_ms) = execution.with_transaction(|transaction| {
        (transaction.count_keys(EXPIRY_BATCH_SIZE), transaction.now_ms())
    });
    let locked = execution.get_locked_slot();
    match result {
        Ok(Some(key_count)) => Ok(SlotCount {
            log: locked.log.clone(),
            lsn: locked.log.last_lsn(),
            next_expiry_ms: locked.table.next_expiry_ms().unwrap_or(u64::MAX),
            key_count,
        }),
        Ok(None) => Err(Visit::RepeatSlot),
        Err(missing @ MissingNames::Range(_)) if locked.table.unloaded_ranges().is_empty() => {
            // One read at a time is slower than writes that make fingerprints unverified.
            let find_next = |previous: &MissingNames| {
                locked
                    .table
                    .find_due_names_from(previous.hash_range().end().checked_add(1)?, now_ms)
            };
            let ranges = std::iter::successors(Some(missing), find_next);
            Err(Visit::ReadNames(ranges.take(MAX_CONCURRENT_READS).collect(), Retention::Names))
        }
        Err(missing) if locked.table.unloaded_ranges().is_empty() => {
            Err(Visit::ReadNames(vec![missing], Retention::Names))
        }
        Err(missing) => Err(Visit::ReadNames(vec![missing], Retention::Fingerprints)),
    }
}

impl ServerContext<'_> {
    pub(super) async fn write_key_count(&mut self, slots: SlotRange) -> CommandResult {
        self.count_keys(slots).await.map(|key_count| self.reply.write_count(key_count))
    }

    /// Counts only the keys of this node's slots.
    pub(in crate::commands) async fn count_keys(
        &mut self,
        slots: SlotRange,
    ) -> CommandResult<usize> {
        let (node, arrival) = (self.node, self.session.arrival);
        // A transaction or script may have changes that are in no log yet.
        let uses_cache = self.origin == Origin::Client && slots == SlotRange::ALL;
        let (mut cached_key_count, mut visited_key_count) = (0, 0);
        let skip = |context: &Self, slots: SlotRange, traversal: &mut _| {
            let (counts, mut key_count) = (node.key_counts.0.read(), 0);
            let get_count = |slot: Slot| {
                let count = counts[usize::from(slot)].as_ref().filter(|_| uses_cache);
                count.filter(|count| count.is_current(arrival)).map(|count| count.key_count)
            };
            let skipped_slots = context.try_skip_slots(slots, traversal, |slots| {
                let mut other_slots = node.slots.empty_slots.iter_others(slots);
                let unknown_slot = other_slots
                    .find(|&slot| get_count(slot).inspect(|count| key_count += count).is_none());
                unknown_slot.unwrap_or(slots.last + 1)
            });
            skipped_slots.inspect(|_| cached_key_count += key_count)
        };
        let step = |slot, execution: &mut Execution| match count_slot(execution) {
            Ok(count) => {
                visited_key_count += count.key_count;
                if uses_cache {
                    node.key_counts.0.write()[usize::from(slot)] = Some(count);
                }
                Visit::NextSlot
            }
            Err(visit) => visit,
        };
        let command = (slots == SlotRange::ALL).then_some(KeyspaceCommand::DbSize);
        let result = Box::pin(self.visit_slots(command, slots, Access::Read, skip, step)).await;
        result.map(|()| cached_key_count + visited_key_count)
    }
}
