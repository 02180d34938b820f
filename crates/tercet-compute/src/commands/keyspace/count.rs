//! DBSIZE and CLUSTER COUNTKEYSINSLOT.

use std::cell::RefCell;

use tercet_commands::CommandResult;
use tercet_data::MissingNames;
use tercet_log::{SLOT_COUNT, Slot, SlotRange};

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
        let (node, arrival) = (self.node, self.session.arrival);
        // A transaction or script may have changes that are in no log yet.
        let uses_cache = self.origin == Origin::Client && slots == SlotRange::ALL;
        let mut counts = Vec::new();
        if uses_cache {
            counts = std::mem::take(&mut *node.key_counts.0.lock());
            counts.resize(SLOT_COUNT, None);
        }
        let counts = RefCell::new(counts);
        let (mut cached_key_count, mut visited_key_count) = (0, 0);
        let needs_visit = |slot: Slot| {
            let counts = counts.borrow();
            let count = counts.get(usize::from(slot)).and_then(Option::as_ref);
            let count = count.filter(|count| count.is_valid(arrival));
            count.inspect(|count| cached_key_count += count.key_count).is_none()
        };
        let step = |slot, execution: &mut Execution| match count_slot(execution) {
            Ok(count) => {
                visited_key_count += count.key_count;
                if let Some(cached) = counts.borrow_mut().get_mut(usize::from(slot)) {
                    *cached = Some(count);
                }
                Visit::NextSlot
            }
            Err(visit) => visit,
        };
        let command = (slots == SlotRange::ALL).then_some(KeyspaceCommand::DbSize);
        let result =
            Box::pin(self.visit_slots(command, slots, Access::Read, needs_visit, step)).await;
        if uses_cache {
            *node.key_counts.0.lock() = counts.into_inner();
        }
        result.map(|()| self.reply.write_count(cached_key_count + visited_key_count))
    }
}
