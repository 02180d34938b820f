//! Turns the commands executed under one slot lock into one log record (I2).

mod offload;
mod replica;
mod residency;
mod standby;
mod waiter;

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

pub(crate) use tercet_commands::UNRESERVED_BYTES;
use tercet_commands::{
    CommandError, CommandFlags, CommandResult, CommandSpec, Context, EventClasses, EventSink,
    Outcome, Refusal,
};
use tercet_data::Transaction;
use tercet_data::effect::{Modification, decode_modified_keys};
use tercet_log::lease_holder::ClockOffset;
use tercet_log::writer::COMMIT_TIMEOUT;
use tercet_log::{Record, RecordKind, Slot};
use tercet_resp::ReplyWriter;

pub(crate) use self::replica::{ReplicaExecution, ReplicaView, find_missing_keys};
pub(crate) use self::residency::{MissingKeys, prefetch_requests};
pub(crate) use self::waiter::check_waiter_requirements;
use crate::clients::ClientId;
use crate::commit_dependency::{CommitDependency, Confirmation};
use crate::node::Node;
use crate::owned_command::SharedInput;
use crate::pubsub::Message;
use crate::quarantine::{SlotScope, check_aborting_key, is_quarantined};
use crate::replication::{ClockReading, CommitError, read_clocks, read_time};
use crate::residency::FetchedMemory;
use crate::script_memory::ScriptCharge;
use crate::settings::Settings;
use crate::slots::{LockedSlot, Observers};
use crate::standby::STANDBY_CLOCK_MS;
use crate::statistics::Total;
use crate::worker::Worker;

/// Effects of this length describe at most a few thousand changes.
const MAX_UNDONE_BYTES: usize = 64 << 10;
const TIED_CLOCKS_ERROR: &str = "the clocks of two zones differ and the third is down, so a write with a relative TTL was not applied";
/// The memory of a message without its contents, or of a typical keyspace event.
const MESSAGE_OVERHEAD_BYTES: usize = 128;
/// A read of this cost ends while a writer still spins for its slot.
const MAX_SHARED_COST: usize = 32 << 10;
const KEY_TOTALS: [Total; 3] = [Total::KeyspaceHits, Total::KeyspaceMisses, Total::ExpiredKeys];

pub(crate) fn make_unserved_error(slot: Slot) -> CommandError {
    Refusal::NoOwner { slot }.into()
}

/// Libraries do not retry this code.
#[cold]
fn make_quarantine_error(slot: Slot) -> CommandError {
    let message = format!(
        "QUARANTINED A command for slot {slot} has crashed a node, so this one was not executed"
    );
    CommandError::Coded(message.into())
}

impl CommitDependency {
    /// The reply when the commit cannot be confirmed. A write never gets one that is retried (I7).
    pub fn describe_failure(&self, node: &Node, error: CommitError) -> CommandError {
        let slot = self.log.slot();
        let message = match (self.is_write, error) {
            (true, CommitError::Fenced) => {
                format!("Slot {slot} changed owner; the write may or may not take effect")
            }
            (true, CommitError::TimedOut) => format!(
                "Two zones did not confirm the write to slot {slot} in time; \
                 it may or may not take effect"
            ),
            (_, CommitError::EarlyDeadline) => format!(
                "The clock of slot {slot} had stopped; a TTL that the write set may end early"
            ),
            (false, CommitError::Fenced) => {
                return node.find_redirect(slot).unwrap_or_else(|| make_unserved_error(slot));
            }
            (false, CommitError::TimedOut) => return Refusal::NoQuorum { slot }.into(),
        };
        CommandError::UnknownOutcome(message.into())
    }
}

/// What a script or transaction has done outside its slot.
#[derive(Default)]
pub(crate) struct SideEffects {
    /// FLUSHALL has cleared only the locked slot. The other slots read as empty meanwhile.
    pub has_pending_flush: bool,
    /// The first command that changed the connection, the node or the cluster.
    pub irreversible_command: Option<&'static CommandSpec>,
}

impl SideEffects {
    #[inline]
    pub fn is_empty(&self) -> bool {
        !self.has_pending_flush && self.irreversible_command.is_none()
    }
}

/// One command, transaction or script in progress. It locks at most one slot.
pub(crate) struct Execution {
    worker: &'static Worker,
    locked_slot: Option<LockedSlot>,
    /// The client whose writes these are, for the NOLOOP option of tracking.
    writer: Option<ClientId>,
    now: ClockReading,
    /// Fixed, so that no key expires in the middle of a transaction or script.
    now_ms: u64,
    /// The first reply to TIME. As in Redis, the rest of a transaction or script gets the same.
    pub reported_time: Option<std::time::Duration>,
    /// As of `now_ms`.
    clock_offset: Option<ClockOffset>,
    has_relative_deadline: bool,
    max_clock_ms: u64,
    /// Of the role that refuses clients' writes, as of the slot's locking.
    standby_id: Option<u64>,
    /// As of the slot's locking, so that a transaction or script is refused whole.
    is_quarantined: bool,
    /// The time of clients' reads on a standby, where `now_ms` stands still.
    standby_time_ms: Option<u64>,
    dump_dialect: tercet_commands::Dialect,
    effects: Vec<u8>,
    /// The flags of all commands executed.
    flags: CommandFlags,
    events: Option<EventSink>,
    /// Published after the commit.
    messages: Vec<Message>,
    /// The size of those of `messages` that commands published.
    published_bytes: usize,
    /// Covers the running script, or else the replies of earlier ones.
    pub script_charge: Option<Box<ScriptCharge>>,
    /// Set for a single read-only command. Cleared if one of its keys has no committed version.
    pub uses_committed_view: bool,
    /// The setting of CLIENT NO-TOUCH.
    pub is_no_touch: bool,
    pub has_valkey_json_replies: bool,
    /// The command has been blocked before.
    pub is_retry: bool,
    /// No reply can reach the client.
    pub is_client_reset: bool,
    /// The length at which the next command's reply is discarded.
    pub max_reply_bytes: usize,
    /// The next command's `Context::spare_bytes`.
    pub spare_bytes: usize,
    /// By how much the commands so far have grown the table.
    pub added_table_bytes: usize,
    /// Holds the next command's arguments, if they are large.
    pub input: Option<Arc<SharedInput>>,
    /// Set once EXEC executes its queued commands.
    pub is_transaction: bool,
    peak_table_bytes: usize,
    was_offloaded: bool,
    /// Indexed like [`KEY_TOTALS`]. Added to the statistics on the execution's own thread.
    key_counts: [usize; 3],
    is_serving_waiters: bool,
    is_rolled_back: bool,
    /// The error of the command that caused the rollback.
    pub rollback_error: Option<Box<CommandError>>,
    /// Set by FLUSHALL. The message is sent last, so that it follows the replies of earlier reads.
    pub invalidates_all_caches: bool,
    pub side_effects: SideEffects,
    /// The undeclared keys that the last command found not to be resident.
    missed_keys: Vec<Vec<u8>>,
    /// The last command's error, if it was [`CommandError::Internal`].
    pub internal_error: Option<Box<CommandError>>,
    /// Set if the execution has stopped, and can start over once these are fetched.
    pub keys_for_restart: Option<Box<(Slot, MissingKeys)>>,
    /// The total wait for fetches under the slot's lock.
    pub fetch_time: std::time::Duration,
    fetched_memory: FetchedMemory,
    /// Whether it may have yielded its thread, so that `now` can be long past.
    has_suspended: Cell<bool>,
}

impl Execution {
    #[inline]
    pub fn new(
        worker: &'static Worker,
        writer: Option<ClientId>,
        settings: &Settings,
        now: ClockReading,
    ) -> Self {
        let event_classes = settings.event_classes;
        let has_events = event_classes.is_enabled(EventClasses::all());
        Self {
            worker,
            locked_slot: None,
            writer,
            now,
            now_ms: 0,
            reported_time: None,
            clock_offset: None,
            has_relative_deadline: false,
            max_clock_ms: settings.max_clock_ms,
            standby_id: None,
            is_quarantined: false,
            standby_time_ms: None,
            dump_dialect: settings.dump_dialect,
            effects: Vec::new(),
            flags: CommandFlags::empty(),
            events: has_events.then(|| EventSink { setting: event_classes, events: Vec::new() }),
            messages: Vec::new(),
            published_bytes: 0,
            script_charge: None,
            uses_committed_view: false,
            is_no_touch: false,
            has_valkey_json_replies: false,
            is_retry: false,
            is_client_reset: false,
            max_reply_bytes: usize::MAX,
            spare_bytes: UNRESERVED_BYTES,
            added_table_bytes: 0,
            input: None,
            is_transaction: false,
            peak_table_bytes: 0,
            was_offloaded: false,
            key_counts: [0; 3],
            is_serving_waiters: false,
            is_rolled_back: false,
            rollback_error: None,
            invalidates_all_caches: false,
            side_effects: SideEffects::default(),
            missed_keys: Vec::new(),
            internal_error: None,
            keys_for_restart: None,
            fetch_time: std::time::Duration::ZERO,
            fetched_memory: FetchedMemory::default(),
            has_suspended: Cell::new(false),
        }
    }

    #[inline]
    pub fn attach_slot(&mut self, locked_slot: LockedSlot, now: ClockReading) {
        debug_assert!(self.locked_slot.is_none(), "an execution locks one slot");
        self.now = now;
        self.clock_offset = Some(locked_slot.log.get_clock_offset());
        let standby = &self.worker.node.metadata.standby;
        self.standby_id = standby.get_role_id();
        self.is_quarantined = is_quarantined(locked_slot.slot);
        let now_ms = locked_slot.log.resolve_wall_clock_ms(now).min(self.max_clock_ms);
        (self.now_ms, self.standby_time_ms) = match self.standby_id {
            Some(id) if standby.is_following(id) => (STANDBY_CLOCK_MS, Some(now_ms)),
            _ => (now_ms, None),
        };
        self.locked_slot = Some(locked_slot);
    }

    /// Attaches a shared slot for one read, unless that would change the table or take long.
    /// Returns its cost.
    pub fn try_attach_shared_slot(
        &mut self,
        locked_slot: LockedSlot,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> Option<usize> {
        self.attach_slot(locked_slot, self.now);
        let locked = self.locked_slot.as_ref().expect("a slot is attached");
        let is_shareable = self.is_slot_complete() == Some(true)
            && spec.can_read_shared(
                &locked.table,
                self.standby_time_ms.unwrap_or(self.now_ms),
                arguments,
            );
        let cost = is_shareable
            .then(|| self.estimate_cost(spec, arguments))
            .filter(|&cost| cost <= MAX_SHARED_COST);
        if cost.is_some() {
            self.worker.statistics.add(Total::SharedReads, 1);
        } else {
            self.worker.node.slots.stop_sharing(locked.slot);
            self.locked_slot = None;
        }
        cost
    }

    #[inline]
    pub fn get_slot(&self) -> Option<Slot> {
        self.locked_slot.as_ref().map(|locked| locked.slot)
    }

    #[inline]
    pub fn get_locked_slot(&mut self) -> &mut LockedSlot {
        self.locked_slot.as_mut().expect("a slot is attached")
    }

    /// The largest size of the slot's table at any call. A transaction's reply may hold a key that
    /// the transaction has deleted since.
    pub fn measure_peak_table_bytes(&mut self) -> usize {
        let table_bytes = self.get_locked_slot().table.memory_bytes();
        self.peak_table_bytes = self.peak_table_bytes.max(table_bytes);
        self.peak_table_bytes
    }

    pub fn get_observers(&mut self) -> &mut Observers {
        self.get_locked_slot().observers.get_or_insert_default()
    }

    /// Whether a write command has changed the table.
    pub fn has_written(&self) -> bool {
        self.flags.contains(CommandFlags::WRITE) && !self.effects.is_empty()
    }

    pub fn is_rolled_back(&self) -> bool {
        self.is_rolled_back
    }

    #[inline]
    pub fn get_script_charge(&mut self) -> &mut ScriptCharge {
        self.script_charge.as_mut().expect("a script is running")
    }

    /// [`ScriptCharge::try_raise`], with the changes and messages that await the execution's end.
    #[inline]
    pub fn try_raise_script_charge(&mut self) -> bool {
        let message_bytes = self.published_bytes + self.messages.len() * MESSAGE_OVERHEAD_BYTES;
        let pending_bytes = self.effects.len() + message_bytes;
        self.get_script_charge().try_raise(pending_bytes)
    }

    pub fn is_record_too_large(&self) -> bool {
        self.effects.len() > Record::MAX_PAYLOAD_LENGTH
    }

    #[inline]
    pub fn execute_command(
        &mut self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Outcome {
        let slot = self.get_slot().expect("a slot is attached");
        if self.is_quarantined {
            return self.refuse_command(make_quarantine_error(slot), reply);
        }
        let _scope = SlotScope::enter(slot);
        check_aborting_key(arguments);
        match self.standby_id {
            None => self.execute_permitted_command(spec, arguments, reply),
            Some(_) => self.execute_in_role(spec, arguments, reply),
        }
    }

    #[inline]
    fn execute_permitted_command(
        &mut self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Outcome {
        if spec.is_write() && !self.is_client_reset {
            let write_times = &self.worker.node.slots.write_times;
            spec.get_keys(arguments)
                .for_each(|key| write_times.record_write(key, self.now.monotonic));
        }
        let locked = self.locked_slot.as_ref().expect("a slot is attached");
        let table = &locked.table;
        let mut is_resident = true;
        if !table.is_fully_resident() && !self.is_serving_waiters {
            check_waiter_requirements(locked, spec, arguments, |key| {
                is_resident = false;
                self.missed_keys.push(key.to_vec());
            });
        }
        is_resident &=
            table.is_fully_resident() || self.find_keys_for_events(spec, arguments).is_empty();
        let uses_partial_key = !table.is_fully_resident()
            && residency::check_requirements(table, spec, arguments, |_, _| is_resident = false);
        if !is_resident {
            return Outcome::NotResident;
        }
        // SORT_RO reads keys that it does not declare.
        self.uses_committed_view = self.uses_committed_view
            && table.has_uncommitted_writes()
            && spec.name != "sort_ro"
            && spec.get_keys(arguments).all(|key| table.can_read_committed(key, self.now_ms));
        let (uses_committed_view, is_retry) =
            (self.uses_committed_view, self.is_retry || self.is_serving_waiters);
        self.flags |= spec.flags;
        if spec.is_write() && self.effects.capacity() == 0 {
            self.effects = self.worker.take_buffer();
        }
        let (max_reply_bytes, is_no_touch) = (self.max_reply_bytes, self.is_no_touch);
        let key_statistics = &self.worker.node.slots.key_statistics;
        let mut lookup_counts = (0, 0);
        let log = &self.locked_slot.as_ref().expect("a slot is attached").log;
        let wall_clock_ms =
            (self.now_ms == self.max_clock_ms).then(|| log.resolve_wall_clock_ms(self.now));
        let clock_uncertainty_ms = log.get_clock_uncertainty_ms(self.now);
        let (dump_dialect, standby_id) = (self.dump_dialect, self.standby_id);
        let has_valkey_json_replies = self.has_valkey_json_replies;
        let spare_bytes = self.spare_bytes;
        let cluster_version = self.worker.node.network.get_cluster_version();
        let (mut internal_error, mut has_relative_deadline) = (None, false);
        let outcome;
        (outcome, self.missed_keys) = self.access_table(|transaction, events, _| {
            transaction.allow_partial_keys(uses_partial_key);
            // A write of several keys must not find one undecided after it has changed another.
            if uses_partial_key && spec.is_write() {
                let mut is_decided = true;
                spec.visit_requirements(arguments, |key, _| {
                    is_decided = is_decided && transaction.contains_key(key).is_ok();
                });
                if !is_decided {
                    return (Outcome::NotResident, Vec::from_iter(transaction.take_missed_key()));
                }
            }
            if uses_committed_view {
                transaction.use_committed_view();
            }
            let mut context = Context::new(
                transaction,
                ReplyWriter::new(reply.buffer, reply.protocol).with_limit(max_reply_bytes),
            );
            (context.events, context.wall_clock_ms) = (events, wall_clock_ms);
            (context.clock_uncertainty_ms, context.standby_id) = (clock_uncertainty_ms, standby_id);
            (context.dialect, context.cluster_version) = (dump_dialect, cluster_version);
            context.has_valkey_json_replies = has_valkey_json_replies;
            context.spare_bytes = spare_bytes;
            context.key_frequencies = Some(key_statistics);
            (context.is_retry, context.is_no_touch) = (is_retry, is_no_touch);
            let outcome = spec.execute(&mut context, arguments);
            has_relative_deadline = context.has_relative_deadline.get();
            let mut missed_keys = context.missed_keys;
            internal_error = context.internal_error.map(Box::new);
            if spec.flags.contains(CommandFlags::READONLY)
                && !matches!(outcome, Outcome::ReplyTooLarge { .. } | Outcome::NeedsMemory)
            {
                lookup_counts = (transaction.hit_count(), transaction.miss_count());
            }
            missed_keys.extend(transaction.take_missed_key());
            (outcome, missed_keys)
        });
        self.internal_error = internal_error;
        self.has_relative_deadline |= has_relative_deadline;
        self.key_counts[0] += lookup_counts.0;
        self.key_counts[1] += lookup_counts.1;
        outcome
    }

    pub fn with_transaction<R>(&mut self, action: impl FnOnce(&mut Transaction) -> R) -> R {
        self.access_table(|transaction, _, _| action(transaction))
    }

    /// Logs the deletion of those of `keys` that have expired. Call it before any command.
    /// Returns false if a key that is not resident may have a passed deadline.
    pub fn expire_keys(&mut self, keys: &[&[u8]]) -> bool {
        // The effects of its earlier reads must not be logged.
        if self.standby_time_ms.is_some() {
            return true;
        }
        // Those of a transaction's commands without keys await its end.
        let deferred_messages = std::mem::take(&mut self.messages);
        let undecided_count = self.with_transaction(|transaction| {
            keys.iter().filter(|key| !transaction.try_expire_key(key)).count()
        });
        self.log_changes();
        self.messages = deferred_messages;
        undecided_count == 0
    }

    /// Removes every key of the slot, except on a standby.
    pub fn clear_slot(&mut self) {
        if self.standby_id.is_some() {
            return;
        }
        let tracking = &self.worker.node.slots.tracking;
        if let Some(observers) = &mut self.get_locked_slot().observers {
            observers.tracked_keys.clear(tracking);
        }
        let table = &self.get_locked_slot().table;
        if table.is_loaded() && table.key_count() == 0 {
            return;
        }
        self.flags |= CommandFlags::WRITE;
        self.access_table(|transaction, _, observers| {
            if let Some(observers) = observers {
                observers.fail_watches(|key| transaction.contains_key(key).unwrap_or(true));
            }
            transaction.clear();
        });
    }

    #[inline]
    fn access_table<R>(
        &mut self,
        action: impl FnOnce(&mut Transaction, Option<&mut EventSink>, Option<&mut Observers>) -> R,
    ) -> R {
        let locked = self.locked_slot.as_mut().expect("a slot is attached");
        let _scope = SlotScope::enter(locked.slot);
        let (mut transaction, observers) = if locked.is_shared() {
            (locked.table.begin_shared(self.now_ms, &mut self.effects), None)
        } else {
            let owned = &mut **locked;
            (owned.table.begin(self.now_ms, &mut self.effects), owned.observers.as_deref_mut())
        };
        transaction.limit_effects(Record::MAX_PAYLOAD_LENGTH);
        // Only commands count as uses of a key.
        transaction.record_accesses(false);
        if self.events.is_some() {
            transaction.enable_events();
        }
        let result = action(&mut transaction, self.events.as_mut(), observers);
        self.key_counts[2] += transaction.expired_key_count();
        if let Some(sink) = &mut self.events {
            sink.collect_events(&mut transaction);
            Message::convert_events(sink, &mut self.messages);
        }
        result
    }

    /// Publishes `message` once everything that this execution saw or wrote has committed.
    pub fn defer_message(&mut self, message: Message) {
        self.published_bytes += message.get_length();
        self.messages.push(message);
    }

    /// Logs the changes, serves the blocked commands that they enable, and unlocks the slot.
    /// Afterwards another slot may be attached.
    #[inline]
    pub fn finish(&mut self) -> CommandResult<Option<CommitDependency>> {
        self.finish_retaining_lock().0
    }

    /// Like [`Self::finish`], but returns the slot instead of unlocking it.
    #[inline]
    pub fn finish_retaining_lock(
        &mut self,
    ) -> (CommandResult<Option<CommitDependency>>, Option<LockedSlot>) {
        if self.effects.is_empty() && self.messages.is_empty() {
            return (Ok(self.find_dependency(false, None)), self.locked_slot.take());
        }
        (self.finish_with_changes(), self.locked_slot.take())
    }

    fn finish_with_changes(&mut self) -> CommandResult<Option<CommitDependency>> {
        if self.standby_time_ms.is_some() {
            self.restore_expired_keys()?;
        }
        if self.is_record_too_large() {
            self.roll_back();
            let limit = Record::MAX_PAYLOAD_LENGTH;
            return Err(format!("the changes exceed {limit} bytes, and none was applied").into());
        }
        // A record cannot be withdrawn, and one that no quorum stores would stall its slot.
        if let Some(locked) = &self.locked_slot
            && self.has_written()
            && locked
                .log
                .lacks_disk_space(self.effects.len(), self.flags.contains(CommandFlags::DENYOOM))
        {
            let error = CommandError::DiskFull { slot: locked.slot };
            self.roll_back();
            return Err(error);
        }
        if let (Some(locked), Some(offset)) = (&self.locked_slot, self.clock_offset)
            && self.has_relative_deadline
            && offset.is_behind(locked.log.get_clock_offset())
        {
            let message =
                format!("The clock of slot {} jumped while the write set a TTL", locked.slot);
            self.roll_back();
            return Err(CommandError::UnknownOutcome(message.into()));
        }
        if self.has_relative_deadline
            && self.clock_offset.is_some_and(ClockOffset::is_disputed)
            && self.has_written()
        {
            self.roll_back();
            return Err(TIED_CLOCKS_ERROR.into());
        }
        Ok(self.log_changes())
    }

    fn log_changes(&mut self) -> Option<CommitDependency> {
        let mut ready_keys = VecDeque::new();
        let dependency = self.append_record(&mut ready_keys);
        let writer = self.writer;
        (self.is_serving_waiters, self.uses_committed_view) = (true, false);
        while let Some(key) = ready_keys.pop_front() {
            self.serve_waiters(&key, &mut ready_keys);
        }
        (self.is_serving_waiters, self.writer) = (false, writer);
        dependency
    }

    pub fn can_undo_writes(&self) -> bool {
        self.effects.len() <= MAX_UNDONE_BYTES
            && self.locked_slot.as_ref().is_some_and(|locked| locked.table.can_roll_back_unsealed())
    }

    /// Undoes the writes, and drops the deferred messages. If the writes are too many to undo on an
    /// event loop, or some have no undo record, that costs a reload of the slot.
    pub fn roll_back(&mut self) {
        self.roll_back_within(MAX_UNDONE_BYTES);
    }

    fn roll_back_within(&mut self, max_undone_bytes: usize) {
        self.is_rolled_back = true;
        self.messages.clear();
        let (slots, can_undo) = (&self.worker.node.slots, self.effects.len() <= max_undone_bytes);
        if !self.has_written() && !self.is_record_too_large() {
            // The events of expired keys were dropped, so those keys must expire again.
            if let Some(locked) = self.locked_slot.as_mut().filter(|_| can_undo)
                && locked.table.roll_back_unsealed()
            {
                slots.finish_table_update(locked.slot, &mut locked.table);
                self.effects.clear();
            }
            return;
        }
        let mut locked = self.locked_slot.take().expect("a slot is attached");
        if can_undo && locked.table.roll_back_unsealed() {
            slots.finish_table_update(locked.slot, &mut locked.table);
        } else {
            slots.abandon(locked);
        }
        self.effects.clear();
    }

    /// Logs the changes so far, if any, as one record.
    fn append_record(&mut self, ready_keys: &mut VecDeque<Vec<u8>>) -> Option<CommitDependency> {
        let is_write = self.has_written();
        let deadline_confirmation = self.take_deadline_confirmation().filter(|_| is_write);
        if !self.effects.is_empty() {
            let adds_data = self.flags.contains(CommandFlags::DENYOOM);
            let kind = if adds_data { RecordKind::Effects } else { RecordKind::Removal };
            let locked = self.locked_slot.as_mut().expect("a slot is attached");
            let end_time = if self.has_suspended.get() { read_clocks() } else { self.now };
            let lsn = locked.log.append(kind, &self.effects, self.now, end_time);
            locked.table.seal_record(lsn);
            (locked.unconfirmed_arrival, self.uses_committed_view) = (None, false);
            self.worker.node.slots.finish_table_update(locked.slot, &mut locked.table);
            self.notify_observers(self.writer.filter(|_| is_write), ready_keys);
            self.effects.clear();
        }
        self.flags = CommandFlags::empty();
        // A message may be published although the reply's wait times out, so a retry could repeat it.
        let has_effect = is_write || self.messages.iter().any(Message::is_from_client);
        if !self.messages.is_empty() {
            let log = self.locked_slot.as_ref().map(|locked| &locked.log);
            let (node, confirmation) = (self.worker.node, self.start_confirmation());
            let messages = std::mem::take(&mut self.messages);
            node.outbox.publish_after_commit(&node.bus, log, confirmation, messages);
        }
        self.find_dependency(has_effect, deadline_confirmation)
    }

    fn notify_observers(&mut self, writer: Option<ClientId>, ready_keys: &mut VecDeque<Vec<u8>>) {
        let tracking = &self.worker.node.slots.tracking;
        let locked = &mut **self.locked_slot.as_mut().expect("a slot is attached");
        // The source has executed FLUSHALL, or the slot is being copied.
        if self.standby_id.is_some()
            && decode_modified_keys(&self.effects).any(|keys| keys == Modification::AllKeys)
        {
            self.invalidates_all_caches = true;
            if let Some(observers) = &mut locked.observers {
                observers.tracked_keys.clear(tracking);
                observers.fail_watches(|_| true);
            }
        }
        if let Some(observers) = &mut locked.observers {
            for modification in decode_modified_keys(&self.effects) {
                match modification {
                    Modification::Key(key) => {
                        observers.record_change(key, &locked.table, self.now_ms);
                        observers.handle_modification(key, writer, tracking, ready_keys);
                    }
                    Modification::AllKeys => observers.handle_clear(ready_keys),
                }
            }
            if observers.is_empty() {
                locked.observers = None;
            }
        }
        if tracking.has_broadcast_trackers() {
            let keys =
                decode_modified_keys(&self.effects).filter_map(|modification| match modification {
                    Modification::Key(key) => Some(key),
                    Modification::AllKeys => None,
                });
            tracking.broadcast_invalidations(&keys.collect(), writer);
        }
    }

    #[inline]
    pub fn flush_statistics(&mut self) {
        for (total, count) in KEY_TOTALS.into_iter().zip(std::mem::take(&mut self.key_counts)) {
            if count > 0 {
                self.worker.statistics.add(total, count);
            }
        }
    }

    #[inline]
    fn find_dependency(
        &self,
        is_write: bool,
        confirmation: Option<Confirmation>,
    ) -> Option<CommitDependency> {
        let log = &self.locked_slot.as_ref()?.log;
        let is_committed = self.uses_committed_view || log.last_lsn() <= log.commit_lsn();
        let lsn = if is_committed { 0 } else { log.last_lsn() };
        let confirmation = confirmation.or_else(|| self.start_confirmation());
        (!is_committed || confirmation.is_some()).then(|| CommitDependency {
            log: log.clone(),
            lsn,
            is_write,
            confirmation,
        })
    }

    #[inline]
    fn start_confirmation(&self) -> Option<Confirmation> {
        let slot = self.locked_slot.as_ref()?;
        let arrival = slot.unconfirmed_arrival?;
        slot.log.request_confirmation(arrival);
        Some(Confirmation { arrival, start_time: read_time(), deadline_offset: None })
    }

    #[inline]
    fn take_deadline_confirmation(&mut self) -> Option<Confirmation> {
        if !std::mem::take(&mut self.has_relative_deadline) {
            return None;
        }
        let slot = self.locked_slot.as_ref()?;
        let arrival = slot.unconfirmed_arrival?;
        slot.log.request_write_confirmation(arrival);
        // A stall that the commit survives must not fail the confirmation.
        let start_time = read_time() + COMMIT_TIMEOUT;
        Some(Confirmation { arrival, start_time, deadline_offset: self.clock_offset })
    }
}

impl Drop for Execution {
    #[inline]
    fn drop(&mut self) {
        assert!(self.effects.is_empty() || std::thread::panicking(), "changes were not logged");
        if self.effects.capacity() > 0 {
            self.worker.recycle_buffer(std::mem::take(&mut self.effects));
        }
        self.flush_statistics();
        if self.invalidates_all_caches {
            self.worker.node.slots.tracking.invalidate_all_caches();
        }
    }
}
