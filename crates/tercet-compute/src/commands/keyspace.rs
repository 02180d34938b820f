//! Commands on all of this node's slots. They lock one slot at a time, so each slot's part is
//! atomic and the whole is not.

use std::ops::ControlFlow;
use std::time::Duration;

use tercet_commands::{CommandError, CommandResult, ScanOptions, get_literal_prefix, matches_glob};
use tercet_log::{SLOT_COUNT, Slot, SlotRange};
use tercet_resp::{Protocol, ReplyWriter, get_hash_tag, hash_slot};

use super::{Origin, ServerContext, parse_integer, parse_keyword};
use crate::execution::{CommitDependency, Execution};
use crate::replication::{ClockReading, read_clocks, read_time};
use crate::slots::Access;
use crate::worker::TimeSlice;

/// A SCAN cursor is a table cursor, whose low bits are zero, shifted right and combined with the
/// slot. It has 52 bits, so that JavaScript clients can hold it in a number.
const CURSOR_SHIFT: u32 = 12;
/// The most keys examined under one acquisition of a slot's lock.
const SCAN_BATCH_SIZE: usize = 512;
/// Locking a slot costs about as much as examining this many keys.
const VISIT_COST: usize = 8;
/// In slots. A shorter traversal prefetches nothing.
const PREFETCH_DISTANCE: Slot = 12;
const COPY_BATCH_BYTES: usize = 256 << 10;
/// How long a command waits for the names of a newly claimed slot's keys.
const LOAD_TIMEOUT: Duration = Duration::from_secs(5);
const LOAD_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// What follows one step on a slot.
enum Visit {
    RepeatSlot,
    NextSlot,
    Stop,
}

/// What the steps of one command share.
struct Traversal {
    execution: Execution,
    dependencies: Vec<CommitDependency>,
    time_slice: TimeSlice,
    /// From the start of `time_slice`.
    now: ClockReading,
    /// The work since the clock was last read, in keys.
    untimed_cost: usize,
}

impl Traversal {
    /// Accounts for a step on a slot with `key_count` keys. Returns whether to yield after it.
    fn charge_step(&mut self, key_count: usize) -> bool {
        self.untimed_cost += VISIT_COST + key_count;
        if self.untimed_cost < SCAN_BATCH_SIZE {
            return false;
        }
        self.untimed_cost = 0;
        self.time_slice.is_exhausted()
    }
}

/// Keys that are encoded as bulk strings.
#[derive(Default)]
struct KeyArray {
    encoded: Vec<u8>,
    length: usize,
}

impl KeyArray {
    fn push(&mut self, key: &[u8]) {
        if self.length == 0 {
            self.encoded.reserve(1024);
        }
        ReplyWriter::new(&mut self.encoded, Protocol::Resp2).write_bulk(key);
        self.length += 1;
    }
}

/// The slots that can hold keys that match `pattern`.
fn find_pattern_slots(pattern: &[u8]) -> SlotRange {
    let prefix = get_literal_prefix(pattern);
    if prefix.len() == pattern.len() || get_hash_tag(prefix).len() < prefix.len() {
        SlotRange::new(hash_slot(prefix), hash_slot(prefix))
    } else {
        SlotRange::ALL
    }
}

pub(super) fn parse_slot(argument: &[u8]) -> CommandResult<Option<Slot>> {
    let slot = Slot::try_from(parse_integer(argument)?).ok();
    Ok(slot.filter(|&slot| SlotRange::ALL.contains(slot)))
}

impl ServerContext<'_> {
    /// Calls `step` on those of `slots` that this node owns, and waits until all that it saw or
    /// wrote has committed.
    async fn visit_slots(
        &mut self,
        slots: impl Iterator<Item = Slot>,
        access: Access,
        mut step: impl FnMut(Slot, &mut Execution) -> CommandResult<Visit>,
    ) -> CommandResult {
        let topology = self.node.controller.get_topology();
        let now = read_clocks();
        let mut traversal = Traversal {
            execution: self.session.create_execution(now, false),
            dependencies: Vec::new(),
            time_slice: TimeSlice::start(),
            now,
            untimed_cost: 0,
        };
        let mut result = Ok(());
        // The enclosing transaction or script may have added keys that it has not logged yet.
        self.execution.get_slot().inspect(|&slot| self.node.slots.empty_slots.remove(slot));
        let node_id = self.node.ownership.node_id;
        for slot in slots {
            if self.execution.side_effects.has_pending_flush
                && self.execution.get_slot() != Some(slot)
            {
                continue;
            }
            if let Some(placement) = topology.slots.get(slot)
                && placement.advertised_owner.is_some_and(|owner| owner.node != node_id)
                && !(placement.assigned_owner.node == node_id && self.node.slots.is_served(slot))
            {
                continue;
            }
            match self.visit_slot(slot, access, &mut step, &mut traversal).await {
                Ok(ControlFlow::Continue(())) => continue,
                Ok(ControlFlow::Break(())) => {}
                Err(error) => result = Err(error),
            }
            break;
        }
        for dependency in traversal.dependencies {
            if let Err(error) = dependency.wait_for_commit().await {
                result = Err(dependency.describe_failure(self.node, error));
                if dependency.is_write {
                    return result;
                }
            }
        }
        result.map_err(|error| match (self.origin, access) {
            (Origin::Client, Access::Read) if matches!(error, CommandError::Moved { .. }) => {
                CommandError::TryAgain("A slot moved during the command".into())
            }
            (Origin::Client, Access::Read) => error,
            // Something may have been written, so the client must not retry by itself (I7).
            _ => format!("the command did not reach every slot: {error}").into(),
        })
    }

    async fn read_slots(
        &mut self,
        slots: SlotRange,
        step: impl FnMut(Slot, &mut Execution) -> CommandResult<Visit>,
    ) -> CommandResult {
        let node = self.node;
        let slots = node.slots.empty_slots.iter_others(slots).enumerate().map(|(index, slot)| {
            if index >= PREFETCH_DISTANCE.into() {
                node.slots.prefetch_slot((slot + PREFETCH_DISTANCE) % SLOT_COUNT as Slot);
            }
            slot
        });
        self.visit_slots(slots, Access::Read, step).await
    }

    async fn visit_slot(
        &mut self,
        slot: Slot,
        access: Access,
        step: &mut impl FnMut(Slot, &mut Execution) -> CommandResult<Visit>,
        traversal: &mut Traversal,
    ) -> CommandResult<ControlFlow<()>> {
        let locked_slot = self.execution.get_slot();
        let load_deadline = self.session.arrival.monotonic + LOAD_TIMEOUT;
        loop {
            let is_exhausted;
            let visit = if locked_slot == Some(slot) {
                is_exhausted = traversal.charge_step(SCAN_BATCH_SIZE);
                step(slot, self.execution)
            } else {
                let locked = match (access == Access::Read)
                    .then(|| self.session.try_acquire_for_read(slot))
                    .flatten()
                {
                    Some(locked) => locked,
                    None => {
                        let acquisition =
                            self.session.acquire_slot(slot, access, locked_slot.is_some());
                        let locked = Box::pin(acquisition).await?;
                        (traversal.now, traversal.untimed_cost) = (read_clocks(), SCAN_BATCH_SIZE);
                        locked
                    }
                };
                let (table, log) = (&locked.table, &locked.log);
                if table.is_loaded() && table.key_count() == 0 && log.last_lsn() <= log.commit_lsn()
                {
                    self.node.slots.empty_slots.insert(slot);
                }
                is_exhausted = traversal.charge_step(table.key_count());
                let Traversal { execution, dependencies, now, .. } = traversal;
                execution.attach_slot(locked, *now);
                let visit = step(slot, execution);
                dependencies.extend(execution.finish()?);
                visit
            };
            if is_exhausted {
                traversal.time_slice.yield_if_exhausted().await;
                traversal.now = read_clocks();
            }
            match visit {
                Ok(Visit::RepeatSlot) => {}
                Ok(Visit::NextSlot) => return Ok(ControlFlow::Continue(())),
                Ok(Visit::Stop) => return Ok(ControlFlow::Break(())),
                Err(CommandError::NotResident)
                    if locked_slot.is_none() && read_time() < load_deadline =>
                {
                    Box::pin(tokio::time::sleep(LOAD_CHECK_INTERVAL)).await;
                    traversal.now = read_clocks();
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn write_key_count(&mut self, slots: SlotRange) -> CommandResult {
        let mut key_count = 0;
        let step = |_, execution: &mut Execution| {
            let table = &execution.get_locked_slot().table;
            if !table.is_loaded() {
                return Err(CommandError::NotResident);
            }
            key_count += table.key_count();
            Ok(Visit::NextSlot)
        };
        Box::pin(self.read_slots(slots, step)).await?;
        self.reply.write_count(key_count);
        Ok(())
    }

    async fn write_keys(
        &mut self,
        slots: SlotRange,
        pattern: &[u8],
        limit: usize,
    ) -> CommandResult {
        let (mut keys, mut cursor) = (KeyArray::default(), 0);
        let step = |_, execution: &mut Execution| {
            cursor = execution.with_transaction(|transaction| {
                transaction.scan(cursor, SCAN_BATCH_SIZE, |key, _| {
                    if keys.length < limit && (pattern == b"*" || matches_glob(pattern, key)) {
                        keys.push(key);
                    }
                })
            })?;
            Ok(if cursor == 0 || keys.length == limit {
                Visit::NextSlot
            } else {
                Visit::RepeatSlot
            })
        };
        Box::pin(self.read_slots(slots, step)).await?;
        self.write_key_array(keys).await;
        Ok(())
    }

    async fn write_key_array(&mut self, keys: KeyArray) {
        self.reply.write_array_header(keys.length);
        for chunk in keys.encoded.chunks(COPY_BATCH_BYTES) {
            self.reply.write_raw(chunk);
            if chunk.len() == COPY_BATCH_BYTES {
                tokio::task::yield_now().await;
            }
        }
    }

    pub(super) async fn execute_dbsize(&mut self) -> CommandResult {
        self.write_key_count(SlotRange::ALL).await
    }

    pub(super) async fn execute_countkeysinslot(&mut self, slot: &[u8]) -> CommandResult {
        let slot = parse_slot(slot)?.ok_or("Invalid slot")?;
        self.write_key_count(SlotRange::new(slot, slot)).await
    }

    pub(super) async fn execute_keys(&mut self, pattern: &[u8]) -> CommandResult {
        self.write_keys(find_pattern_slots(pattern), pattern, usize::MAX).await
    }

    pub(super) async fn execute_getkeysinslot(
        &mut self,
        slot: &[u8],
        count: &[u8],
    ) -> CommandResult {
        let operands = parse_slot(slot)?.zip(usize::try_from(parse_integer(count)?).ok());
        let (slot, count) = operands.ok_or("Invalid slot or number of keys")?;
        self.write_keys(SlotRange::new(slot, slot), b"*", count).await
    }

    pub(super) async fn execute_scan(&mut self, cursor: &[u8], options: &[&[u8]]) -> CommandResult {
        let start_cursor = ScanOptions::parse_cursor(cursor)?;
        let options = ScanOptions::parse(options, None)?;
        let start_slot = (start_cursor % SLOT_COUNT as u64) as Slot;
        let mut position = (start_slot, (start_cursor - u64::from(start_slot)) << CURSOR_SHIFT);
        let (mut keys, mut remaining_count, mut next_cursor) =
            (KeyArray::default(), options.count, 0);
        let slots = options.pattern.map_or(SlotRange::ALL, find_pattern_slots);
        let slots = SlotRange { first: slots.first.max(start_slot), ..slots };
        let empty_slots = &self.node.slots.empty_slots;
        let step = |slot, execution: &mut Execution| {
            let table_cursor = if slot == position.0 { position.1 } else { 0 };
            let table_cursor = execution.with_transaction(|transaction| {
                let count = remaining_count.min(SCAN_BATCH_SIZE);
                transaction.scan(table_cursor, count, |key, value_type| {
                    remaining_count = remaining_count.saturating_sub(1);
                    if options.matches_key(key, value_type) {
                        keys.push(key);
                    }
                })
            })?;
            debug_assert_eq!((table_cursor >> CURSOR_SHIFT) % SLOT_COUNT as u64, 0);
            position = (slot, table_cursor);
            let later_slots = SlotRange { first: slot + 1, ..slots };
            next_cursor = match (remaining_count, table_cursor) {
                (1.., 0) => return Ok(Visit::NextSlot),
                (1.., _) => return Ok(Visit::RepeatSlot),
                (0, 0) => empty_slots.iter_others(later_slots).next().map_or(0, u64::from),
                (0, _) => table_cursor >> CURSOR_SHIFT | u64::from(slot),
            };
            Ok(Visit::Stop)
        };
        Box::pin(self.read_slots(slots, step)).await?;
        self.reply.write_array_header(2);
        self.reply.write_bulk_integer(next_cursor);
        self.write_key_array(keys).await;
        Ok(())
    }

    pub(super) async fn execute_randomkey(&mut self) -> CommandResult {
        let slots = self.node.slots.empty_slots.iter_others_from_random(rand::random());
        let mut key = None;
        let step = |_, execution: &mut Execution| {
            key = execution.with_transaction(|transaction| {
                transaction.get_random_key(rand::random()).map(|key| key.map(<[u8]>::to_vec))
            })?;
            Ok(if key.is_some() { Visit::Stop } else { Visit::NextSlot })
        };
        Box::pin(self.visit_slots(slots, Access::Read, step)).await?;
        self.reply.write_optional_bulk(key);
        Ok(())
    }

    pub(super) async fn execute_flushall(&mut self, options: &[&[u8]]) -> CommandResult {
        match options {
            [] => {}
            [mode] if matches!(&*parse_keyword(mode), "sync" | "async") => {}
            _ => return Err(CommandError::Syntax),
        }
        match self.origin {
            Origin::Client => self.flush_slots(None).await?,
            Origin::Transaction | Origin::Script => self.defer_flush(),
        }
        self.reply.write_ok();
        Ok(())
    }

    pub(super) async fn flush_slots(&mut self, excluded_slot: Option<Slot>) -> CommandResult {
        let slots = SlotRange::ALL.iter().filter(|&slot| Some(slot) != excluded_slot);
        let step = |_, execution: &mut Execution| {
            execution.clear_slot();
            Ok(Visit::NextSlot)
        };
        let result = Box::pin(self.visit_slots(slots, Access::Modify, step)).await;
        self.execution.invalidates_all_caches = true;
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_literal_key_or_hash_tag_restricts_a_pattern_to_one_slot() {
        let slot = hash_slot(b"a");
        for pattern in ["a", "{a}*", "x{a}y?"] {
            assert_eq!(find_pattern_slots(pattern.as_bytes()), SlotRange::new(slot, slot));
        }
        for pattern in ["*", "a*", "*{a}", "{a*}", "{}{a}*", "\\{a}"] {
            assert_eq!(find_pattern_slots(pattern.as_bytes()), SlotRange::ALL, "{pattern}");
        }
    }
}
