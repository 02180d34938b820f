//! Visits this node's slots one at a time, and reads the key names that their tables lack.

use std::io;
use std::ops::ControlFlow;

use either::Either;
use tercet_commands::{CommandError, CommandResult};
use tercet_data::MissingNames;
use tercet_log::{SLOT_COUNT, Slot, SlotRange};

use crate::commands::ServerContext;
use crate::commit_dependency::CommitDependency;
use crate::execution::Execution;
use crate::node::Node;
use crate::replication::{ClockReading, read_clocks};
use crate::residency::{NameRead, Retention};
use crate::slots::{Access, LockedSlot};
use crate::worker::TimeSlice;

/// The most keys examined under one acquisition of a slot's lock.
pub(super) const SCAN_BATCH_SIZE: usize = 512;
/// Locking a slot costs about as much as examining this many keys.
const VISIT_COST: usize = 8;
/// In slots. A shorter traversal prefetches nothing.
const PREFETCH_DISTANCE: Slot = 12;
/// Writes can make names unknown as fast as they are read. After this many passes over a slot, the
/// reads keep its lock.
const MAX_UNLOCKED_PASSES: usize = 3;

/// What follows one step on a slot.
pub(super) enum Visit {
    RepeatSlot,
    /// Repeats the slot once these names are read.
    ReadNames(MissingNames, Retention),
    /// Repeats the slot once this many bytes are reserved for the reply.
    ReserveMemory(usize),
    NextSlot,
    Stop,
}

/// What the steps of one command share.
pub(super) struct Traversal {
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

/// The slots that a node answers for, at one time.
#[derive(PartialEq, Eq)]
pub(super) struct OwnedSlots {
    pub ranges: Vec<SlotRange>,
    /// Slots in `ranges` that are on their way to another node, and are no longer served.
    released_count: usize,
}

impl OwnedSlots {
    pub fn collect(node: &Node, slots: SlotRange) -> Self {
        let (topology, node_id) = (node.controller.get_topology(), node.ownership.node_id);
        let mut owned = Self { ranges: Vec::new(), released_count: 0 };
        for (range, placement) in topology.slots.ranges() {
            let range =
                SlotRange { first: range.first.max(slots.first), last: range.last.min(slots.last) };
            let is_served = |&slot: &Slot| node.slots.is_served(slot);
            let is_advertised =
                placement.advertised_owner.is_none_or(|owner| owner.node == node_id);
            match (is_advertised, placement.assigned_owner.node == node_id) {
                _ if range.first > range.last => {}
                (true, true) => owned.add_range(range),
                (true, false) => {
                    owned.add_range(range);
                    owned.released_count +=
                        range.slot_count() - range.iter().filter(is_served).count();
                }
                (false, true) => {
                    range
                        .iter()
                        .filter(is_served)
                        .for_each(|slot| owned.add_range(SlotRange::new(slot, slot)));
                }
                (false, false) => {}
            }
        }
        owned
    }

    fn add_range(&mut self, range: SlotRange) {
        match self.ranges.last_mut() {
            Some(previous) if previous.last + 1 == range.first => previous.last = range.last,
            _ => self.ranges.push(range),
        }
    }

    pub fn contains(&self, slot: Slot) -> bool {
        let index = self.ranges.partition_point(|range| range.last < slot);
        self.ranges.get(index).is_some_and(|range| range.contains(slot))
    }
}

fn make_move_error() -> CommandError {
    CommandError::TryAgain("A slot moved during the command".into())
}

pub(super) fn make_read_error(slot: Slot, error: &io::Error) -> CommandError {
    CommandError::TryAgain(
        format!("Storage did not supply the keys of slot {slot}: {error}").into(),
    )
}

/// Prefetches each slot's table ahead of its visit.
pub(super) fn prefetch_slots(
    node: &Node,
    slots: impl Iterator<Item = Slot>,
) -> impl Iterator<Item = Slot> {
    slots.enumerate().map(|(index, slot)| {
        if index >= PREFETCH_DISTANCE.into() {
            node.slots.prefetch_slot((slot + PREFETCH_DISTANCE) % SLOT_COUNT as Slot);
        }
        slot
    })
}

impl ServerContext<'_> {
    pub(super) fn begin_traversal(&mut self) -> Traversal {
        // The enclosing transaction or script may have added keys that it has not logged yet.
        self.execution.get_slot().inspect(|&slot| self.node.slots.empty_slots.remove(slot));
        let now = read_clocks();
        Traversal {
            execution: self.session.create_execution(now, false),
            dependencies: Vec::new(),
            time_slice: TimeSlice::start(),
            now,
            untimed_cost: 0,
        }
    }

    /// Waits until all that `traversal` saw or wrote has committed.
    pub(super) async fn finish_traversal(
        &mut self,
        traversal: Traversal,
        access: Access,
        mut result: CommandResult,
    ) -> CommandResult {
        for dependency in traversal.dependencies {
            if let Err(error) = dependency.wait_for_commit().await {
                result = Err(dependency.describe_failure(self.node, error));
                if dependency.is_write {
                    return result;
                }
            }
        }
        result.inspect_err(|_| self.abort_enclosing_execution()).map_err(|error| {
            match (access, error) {
                (Access::Read, CommandError::Moved { .. }) => make_move_error(),
                (Access::Read, error) => error,
                // Something may have been written, so the client must not retry by itself (I7).
                (_, error) => format!("the command did not reach every slot: {error}").into(),
            }
        })
    }

    /// Calls `step` on those of `slots` that this node owns and that `needs_visit` selects. A read
    /// skips the empty ones.
    ///
    /// Fails if the node gains or loses one of `slots` meanwhile. So commands that run on several
    /// nodes at once, and succeed, have covered each slot exactly once.
    pub(super) async fn visit_slots(
        &mut self,
        slots: SlotRange,
        access: Access,
        mut needs_visit: impl FnMut(Slot) -> bool,
        mut step: impl FnMut(Slot, &mut Execution) -> Visit,
    ) -> CommandResult {
        let (node, mut traversal) = (self.node, self.begin_traversal());
        let owned = OwnedSlots::collect(node, slots);
        let selected_slots = owned.ranges.iter().flat_map(|&range| match access {
            Access::Read => Either::Left(node.slots.empty_slots.iter_others(range)),
            _ => Either::Right(range.iter()),
        });
        let selected_slots = prefetch_slots(node, selected_slots.filter(|&slot| needs_visit(slot)));
        let mut result = self.visit_each(selected_slots, access, &mut step, &mut traversal).await;
        if result.is_ok() && OwnedSlots::collect(node, slots) != owned {
            result = Err(make_move_error());
        }
        self.finish_traversal(traversal, access, result).await
    }

    pub(super) async fn visit_each(
        &mut self,
        slots: impl Iterator<Item = Slot>,
        access: Access,
        step: &mut impl FnMut(Slot, &mut Execution) -> Visit,
        traversal: &mut Traversal,
    ) -> CommandResult {
        for slot in slots {
            if self.visit_slot(slot, access, step, traversal).await?.is_break() {
                break;
            }
        }
        Ok(())
    }

    pub(super) async fn visit_slot(
        &mut self,
        slot: Slot,
        access: Access,
        step: &mut impl FnMut(Slot, &mut Execution) -> Visit,
        traversal: &mut Traversal,
    ) -> CommandResult<ControlFlow<()>> {
        let is_enclosing_slot = self.execution.get_slot() == Some(slot);
        if self.is_flush_pending(slot) {
            return Ok(ControlFlow::Continue(()));
        }
        // The tickets keep the names that were read until the steps have used them.
        let mut reads: Vec<NameRead> = Vec::new();
        let (mut retained_lock, mut pass_count, mut previous_hash) = (None, 0, u64::MAX);
        loop {
            let execution = if is_enclosing_slot {
                &mut *self.execution
            } else {
                let locked = match retained_lock.take() {
                    Some(locked) => locked,
                    None => self.lock_slot(slot, access, traversal).await?,
                };
                traversal.execution.attach_slot(locked, traversal.now);
                &mut traversal.execution
            };
            let table = &mut execution.get_locked_slot().table;
            if let Some(read) = reads.last_mut() {
                read.install(table);
                self.node.slots.finish_table_update(slot, table);
            }
            let key_count = table.key_count();
            let visit = step(slot, execution);
            match &visit {
                Visit::ReadNames(missing, _) => {
                    let first_hash = *missing.hash_range().start();
                    pass_count += usize::from(
                        first_hash <= std::mem::replace(&mut previous_hash, first_hash),
                    );
                    let locked = execution.get_locked_slot();
                    locked.prepare_suspension();
                    let owned = &mut **locked;
                    reads.push(NameRead::begin(&mut owned.table, &owned.log, missing.clone()));
                    reads.drain(..reads.len().saturating_sub(2));
                }
                _ => reads.clear(),
            }
            if !is_enclosing_slot {
                let (dependency, locked) = traversal.execution.finish_retaining_lock();
                traversal.dependencies.extend(dependency?);
                retained_lock =
                    locked.filter(|_| pass_count > MAX_UNLOCKED_PASSES && !reads.is_empty());
            }
            if let (Visit::ReadNames(_, retention), Some(read)) = (&visit, reads.last_mut()) {
                let read = Box::pin(self.node.ownership.residency.read_names(read, *retention));
                read.await.map_err(|error| make_read_error(slot, &error))?;
                self.session.check_connected_after_delay()?;
                traversal.now = read_clocks();
            } else if traversal.charge_step(key_count) {
                traversal.time_slice.yield_if_exhausted().await;
                traversal.now = read_clocks();
            }
            match visit {
                Visit::RepeatSlot | Visit::ReadNames(..) => {}
                Visit::ReserveMemory(bytes) => {
                    Box::pin(self.reserve_key_array(bytes)).await?;
                    traversal.now = read_clocks();
                }
                Visit::NextSlot => return Ok(ControlFlow::Continue(())),
                Visit::Stop => return Ok(ControlFlow::Break(())),
            }
        }
    }

    /// Whether the enclosing transaction or script will clear `slot`, and so sees it empty.
    pub(super) fn is_flush_pending(&self, slot: Slot) -> bool {
        self.execution.side_effects.has_pending_flush && self.execution.get_slot() != Some(slot)
    }

    async fn lock_slot(
        &mut self,
        slot: Slot,
        access: Access,
        traversal: &mut Traversal,
    ) -> CommandResult<LockedSlot> {
        let locked = (access == Access::Read).then(|| self.session.try_acquire_for_read(slot));
        let locked = match locked.flatten() {
            Some(locked) => locked,
            None => {
                let holds_other_slot = self.execution.get_slot().is_some();
                let locked =
                    Box::pin(self.session.acquire_slot(slot, access, holds_other_slot)).await?;
                (traversal.now, traversal.untimed_cost) = (read_clocks(), SCAN_BATCH_SIZE);
                locked
            }
        };
        let (table, log) = (&locked.table, &locked.log);
        if table.is_loaded() && table.key_count() == 0 && log.last_lsn() <= log.commit_lsn() {
            self.node.slots.empty_slots.insert(slot);
        }
        Ok(locked)
    }
}
