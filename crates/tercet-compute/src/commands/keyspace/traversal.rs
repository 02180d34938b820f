//! Visits this node's slots one at a time, and reads the key names that their tables lack.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, try_join_all};
use tercet_commands::{CommandError, CommandResult, Refusal};
use tercet_data::MissingNames;
use tercet_log::message::ReadClass;
use tercet_log::{SLOT_COUNT, Slot, SlotRange};
use tercet_pipeline::WaitReason;

use super::incomplete_slots::check_locked_slot;
use crate::commands::ServerContext;
use crate::commands::script_host::HANDOFF_TIME_LIMIT;
use crate::commit_dependency::{CommitDependency, Confirmation};
use crate::execution::{Execution, make_unserved_error};
use crate::keyspace_calls::{KeyspaceCall, KeyspaceCommand, contains_slot};
use crate::log_runs::LogRun;
use crate::node::Node;
use crate::replication::{ClockReading, SlotLog, read_clocks, read_time};
use crate::residency::{NameRead, Retention};
use crate::slot_store::SlotStore;
use crate::slots::{Access, LockedSlot};
use crate::worker::TimeSlice;

/// The most keys examined under one acquisition of a slot's lock.
pub(super) const SCAN_BATCH_SIZE: usize = 512;
/// Locking a slot costs about as much as examining this many keys.
const VISIT_COST: usize = 8;
/// A SCAN with the default COUNT visits fewer slots.
const TYPICAL_VISIT_COUNT: usize = 12;
/// In slots. A shorter traversal prefetches nothing.
const PREFETCH_DISTANCE: Slot = 12;
/// Writes can make names unknown as fast as they are read. After this many passes over a slot, the
/// reads keep its lock, for at most [`MAX_LOCKED_READ_TIME`].
const MAX_UNLOCKED_PASSES: usize = 3;
const MAX_LOCKED_READ_TIME: Duration = Duration::from_millis(50);
/// How long one command of a transaction or script may read names while others wait for its slot.
const MAX_ENCLOSED_READ_TIME: Duration = Duration::from_secs(2);

/// What follows one step on a slot.
pub(super) enum Visit {
    RepeatSlot,
    /// Repeats the slot without unlocking it.
    RepeatLocked,
    /// Repeats the slot once these names, which are in hash order, are read.
    ReadNames(Vec<MissingNames>, Retention),
    /// Repeats the slot once this many bytes are reserved for the reply.
    ReserveMemory(usize),
    /// Repeats the slot, without unlocking it, once this has completed.
    Await(BoxFuture<'static, ()>),
    NextSlot,
    Stop,
}

/// What the steps of one command share.
pub(super) struct Traversal {
    execution: Execution,
    dependencies: Vec<CommitDependency>,
    /// The slots whose committed state was read without a visit, from the first to the last of each run.
    skipped_slots: Vec<(Arc<LogRun>, SlotRange)>,
    time_slice: TimeSlice,
    /// From the start of `time_slice`.
    now: ClockReading,
    /// The work since the clock was last read, in keys.
    untimed_cost: usize,
    visit_count: usize,
    /// The total wait for names.
    read_time: Duration,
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

/// Counts how often the reads of a slot's names have returned to a lower hash.
#[derive(Default)]
struct Passes {
    count: usize,
    previous_hash: Option<u64>,
    lock_time: Option<Instant>,
}

impl Passes {
    /// Returns whether the read keeps the slot's lock.
    fn record_read(&mut self, missing: &MissingNames) -> bool {
        let hash = *missing.hash_range().start();
        self.count += usize::from(self.previous_hash.replace(hash).is_none_or(|old| hash <= old));
        if self.count > MAX_UNLOCKED_PASSES
            && self.lock_time.get_or_insert_with(Instant::now).elapsed() > MAX_LOCKED_READ_TIME
        {
            *self = Self::default();
        }
        self.count > MAX_UNLOCKED_PASSES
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
        contains_slot(&self.ranges, slot)
    }
}

fn make_move_error() -> CommandError {
    Refusal::Interrupted("A slot moved during the command".into()).into()
}

pub(super) fn make_read_error(slot: Slot, error: &io::Error) -> CommandError {
    let message = format!("Storage did not supply the keys of slot {slot}: {error}");
    Refusal::Interrupted(message.into()).into()
}

impl ServerContext<'_> {
    pub(super) fn begin_traversal(&mut self) -> Traversal {
        // The enclosing transaction or script may have added keys that it has not logged yet.
        self.execution.get_slot().inspect(|&slot| self.node.slots.empty_slots.remove(slot));
        let now = read_clocks();
        Traversal {
            execution: self.session.create_execution(now, false),
            dependencies: Vec::with_capacity(TYPICAL_VISIT_COUNT),
            skipped_slots: Vec::new(),
            time_slice: TimeSlice::start(),
            now,
            untimed_cost: 0,
            visit_count: 0,
            read_time: Duration::ZERO,
        }
    }

    /// Waits until all that `traversal` saw or wrote has committed.
    pub(super) async fn finish_traversal(
        &mut self,
        traversal: Traversal,
        access: Access,
        mut result: CommandResult,
    ) -> CommandResult {
        let (arrival, start_time) = (self.session.arrival.monotonic, traversal.now.monotonic);
        let confirmation = Some(Confirmation { arrival, start_time, deadline_offset: None });
        let create_dependency = |log: &Arc<SlotLog>| CommitDependency {
            log: log.clone(),
            lsn: 0,
            is_write: false,
            confirmation,
        };
        let mut dependencies = traversal.dependencies;
        for (run, slots) in &traversal.skipped_slots {
            let logs = run.get_logs(*slots);
            match create_dependency(&logs[0]).wait_for_commit().await {
                Ok(()) if run.is_intact() => {}
                _ => dependencies.extend(logs.iter().map(create_dependency)),
            }
        }
        for dependency in dependencies {
            if let Err(error) = dependency.wait_for_commit().await {
                result = Err(dependency.describe_failure(self.node, error));
                if dependency.is_write {
                    return result;
                }
            }
        }
        result.inspect_err(|_| self.abort_enclosing_execution()).map_err(|error| {
            match (access, error) {
                (Access::Read, CommandError::Refused(Refusal::Moved { .. })) => make_move_error(),
                (Access::Read, error) => error,
                // Something may have been written, so the client must not retry by itself (I7).
                (_, error) => format!("the command did not reach every slot: {error}").into(),
            }
        })
    }

    /// Calls `step` on those of `slots` that this node owns, with `skip` as in [`Self::visit_each`].
    ///
    /// Fails if the node gains or loses one of `slots` meanwhile. So commands that run on several
    /// nodes at once, and succeed, have covered each slot exactly once. With `command`, it also
    /// fails if a slot has moved since another node's [recent call](crate::keyspace_calls).
    pub(super) async fn visit_slots(
        &mut self,
        command: Option<KeyspaceCommand>,
        slots: SlotRange,
        access: Access,
        skip: impl FnMut(&Self, SlotRange, &mut Traversal) -> Option<SlotRange>,
        mut step: impl FnMut(Slot, &mut Execution) -> Visit,
    ) -> CommandResult {
        let (node, topology) = (self.node, self.node.controller.get_topology());
        let owned = OwnedSlots::collect(node, slots);
        // A transaction or script with a slot is sent to one node, and must not wait for others.
        let call =
            command.filter(|_| self.execution.get_slot().is_none()).map(|command| KeyspaceCall {
                command,
                node: node.ownership.node_id,
                selected_slots: slots,
                covered_slots: owned.ranges.clone(),
            });
        let mut result = Ok(());
        if let Some(call) = &call
            && node.keyspace_calls.may_conflict(call, read_time())
        {
            result = Box::pin(self.check_peer_calls(call)).await;
        }
        let mut traversal = self.begin_traversal();
        if result.is_ok() {
            result = self
                .visit_each(owned.ranges.iter().copied(), access, skip, &mut step, &mut traversal)
                .await;
        }
        if result.is_ok() && OwnedSlots::collect(node, slots) != owned {
            result = Err(make_move_error());
        }
        if let (Some(call), Ok(())) = (call, &result) {
            node.keyspace_calls.record_call(call, &topology, read_time());
        }
        self.finish_traversal(traversal, access, result).await
    }

    async fn check_peer_calls(&self, call: &KeyspaceCall) -> CommandResult {
        if self.node.has_conflicting_peer(call).await {
            let message =
                "A slot moved after another node answered this command; send it to all nodes again";
            return Err(Refusal::Interrupted(message.into()).into());
        }
        self.session.finish_wait(WaitReason::Metadata)
    }

    /// `skip` gets the remaining slots of a range, and returns the first of them that need no visit.
    pub(super) async fn visit_each(
        &mut self,
        ranges: impl Iterator<Item = SlotRange>,
        access: Access,
        mut skip: impl FnMut(&Self, SlotRange, &mut Traversal) -> Option<SlotRange>,
        step: &mut impl FnMut(Slot, &mut Execution) -> Visit,
        traversal: &mut Traversal,
    ) -> CommandResult {
        for mut slots in ranges {
            while slots.first <= slots.last {
                if let Some(skipped_slots) = skip(self, slots, traversal) {
                    slots.first = skipped_slots.last;
                } else if self.visit_slot(slots.first, access, step, traversal).await?.is_break() {
                    return Ok(());
                }
                slots.first += 1;
            }
        }
        Ok(())
    }

    /// Returns the first of `slots` that are known to be empty.
    pub(super) fn try_skip_empty_slots(
        &self,
        slots: SlotRange,
        traversal: &mut Traversal,
    ) -> Option<SlotRange> {
        let empty_slots = &self.node.slots.empty_slots;
        empty_slots.contains(slots.first).then_some(())?;
        self.try_skip_slots(slots, traversal, |slots| {
            empty_slots.iter_others(slots).next().unwrap_or(slots.last + 1)
        })
    }

    /// Calls `read` with the first of `slots` that share a lease. It reads their committed state in
    /// order, without their locks, and returns the first slot that it has not read. The result is the
    /// slots that it has read, if there are any and they have the lease that a visit would need (I6).
    pub(super) fn try_skip_slots(
        &self,
        slots: SlotRange,
        traversal: &mut Traversal,
        read: impl FnOnce(SlotRange) -> Slot,
    ) -> Option<SlotRange> {
        let (node, first) = (self.node, slots.first);
        // Each slot of a standby needs a look at its marker.
        if node.metadata.standby.get_following_role_id().is_some() {
            return None;
        }
        let previous = (traversal.skipped_slots.last_mut())
            .filter(|(run, old)| old.last < first && run.slots.contains(first) && run.is_intact());
        let read_run = |run: &LogRun| {
            let end_slot = read(slots.intersect(run.slots)?);
            (end_slot > first && run.has_lease(self.session.arrival))
                .then(|| SlotRange::new(first, end_slot - 1))
        };
        if let Some((run, old)) = previous {
            return read_run(run).inspect(|new| old.last = new.last);
        }
        let run = node.log_runs.find_run(first, |slot| node.ownership.residency.get_log(slot))?;
        read_run(&run).inspect(|&new| traversal.skipped_slots.push((run, new)))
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
        traversal.visit_count += 1;
        if traversal.visit_count > PREFETCH_DISTANCE.into() {
            self.node.slots.prefetch_slot((slot + PREFETCH_DISTANCE) % SLOT_COUNT as Slot);
        }
        // The tickets keep the names that were read until the steps have used them.
        let (mut reads, mut _previous_reads) = (Vec::<NameRead>::new(), Vec::new());
        let (mut retained_lock, mut passes, mut checked_lsn) = (None, Passes::default(), None);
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
            let old_bytes = table.memory_bytes();
            for read in &mut reads {
                read.install(table);
                self.node.slots.finish_table_update(slot, table);
            }
            let key_count = table.key_count();
            if is_enclosing_slot && !reads.is_empty() {
                let added_bytes = table.memory_bytes().saturating_sub(old_bytes);
                execution.evict_for_names(added_bytes)?;
            }
            if access == Access::Read && execution.is_slot_complete() != Some(true) {
                let result =
                    Box::pin(check_locked_slot(self.node, execution, &mut checked_lsn)).await;
                if result.is_err() && !is_enclosing_slot {
                    _ = execution.finish_retaining_lock();
                }
                result?;
            }
            let visit = step(slot, execution);
            let (missing, retention, keeps_lock) = match &visit {
                Visit::ReadNames(missing, retention) => {
                    (&missing[..], *retention, passes.record_read(&missing[0]))
                }
                _ => (
                    &[][..],
                    Retention::Names,
                    matches!(visit, Visit::RepeatLocked | Visit::Await(_)),
                ),
            };
            let locked = execution.get_locked_slot();
            if keeps_lock || !missing.is_empty() {
                locked.prepare_suspension();
            }
            let owned = &mut **locked;
            let begin_read = |missing| NameRead::begin(&mut owned.table, &owned.log, missing);
            let next_reads = missing.iter().cloned().map(begin_read).collect();
            _previous_reads = std::mem::replace(&mut reads, next_reads);
            if !is_enclosing_slot {
                let (dependency, locked) = traversal.execution.finish_retaining_lock();
                traversal.dependencies.extend(dependency?);
                retained_lock = locked.filter(|_| keeps_lock);
            }
            if !reads.is_empty() {
                self.check_enclosing_slot(traversal.read_time)?;
                let (residency, start) = (&self.node.ownership.residency, Instant::now());
                let reads = reads
                    .iter_mut()
                    .map(|read| residency.read_names(read, retention, ReadClass::Demand));
                try_join_all(reads).await.map_err(|error| make_read_error(slot, &error))?;
                traversal.read_time += start.elapsed();
                self.session.finish_wait(WaitReason::Fetch)?;
                traversal.now = read_clocks();
            } else if traversal.charge_step(key_count) {
                traversal.time_slice.yield_if_exhausted().await;
                traversal.now = read_clocks();
            }
            match visit {
                Visit::RepeatSlot | Visit::RepeatLocked | Visit::ReadNames(..) => {}
                Visit::ReserveMemory(bytes) => {
                    Box::pin(self.reserve_key_array(bytes)).await?;
                    traversal.now = read_clocks();
                }
                Visit::Await(future) => {
                    self.execution.prepare_suspension();
                    future.await;
                    traversal.now = read_clocks();
                }
                Visit::NextSlot => return Ok(ControlFlow::Continue(())),
                Visit::Stop => return Ok(ControlFlow::Break(())),
            }
        }
    }

    /// A transaction or script cannot unlock its slot for a read, so it fails if the reads delay
    /// a handoff or other commands for too long.
    fn check_enclosing_slot(&self, read_time: Duration) -> CommandResult {
        let Some(slot) = self.execution.get_slot() else { return Ok(()) };
        let slots = &self.node.slots;
        self.execution.prepare_suspension();
        if read_time > HANDOFF_TIME_LIMIT && slots.is_change_pending(slot) {
            return Err(make_unserved_error(slot));
        }
        if slots.take_waiting_command(slot) && read_time > MAX_ENCLOSED_READ_TIME {
            let message = format!(
                "Reading key names has locked slot {slot} for {MAX_ENCLOSED_READ_TIME:?}; \
                 list keys outside the transaction or script"
            );
            return Err(Refusal::Interrupted(message.into()).into());
        }
        Ok(())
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
                    Box::pin(self.session.acquire_slot(slot, access, &[], holds_other_slot))
                        .await?;
                if access != Access::Read {
                    self.node.slots.write_times.record_flush(self.session.arrival.monotonic);
                }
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
