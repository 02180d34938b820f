//! MULTI, EXEC, DISCARD, WATCH and UNWATCH.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use quanta::Instant;
use tercet_commands::{CommandError, CommandFlags, CommandResult, CommandSpec, Handler, Refusal};
use tercet_log::Slot;
use tercet_pipeline::{SlotScope, WaitReason};

use super::script_host::HANDOFF_TIME_LIMIT;
use super::side_effects::is_irreversible;
use super::{Origin, ServerContext, make_abort_error, make_coded_error};
use crate::commit_dependency::CommitDependency;
use crate::execution::Execution;
use crate::execution::make_unserved_error;
use crate::owned_command::OwnedCommand;
use crate::replication::read_clocks;
use crate::session::{SessionState, find_command_scope};
use crate::slot_store::SlotStore;
use crate::slots::{Access, Slots, WatchFlag};
use crate::worker::TimeSlice;

/// How often EXEC tries to lock its slot together with the watched ones before it replies null.
const MAX_LOCK_ATTEMPTS: u64 = 16;
const UNREGISTER_BATCH_SIZE: usize = 1024;

#[derive(Default)]
pub(crate) struct QueuedTransaction {
    pub commands: Vec<OwnedCommand>,
    /// The arguments of EXEC, once it has been dispatched with any.
    pub conditions: Option<OwnedCommand>,
    pub has_cross_slot_conditions: bool,
    pub size_bytes: u64,
    pub access: Access,
    pub scope: Option<SlotScope>,
    /// A command was rejected, so EXEC must fail.
    pub has_error: bool,
    pub max_argument_count: usize,
}

impl QueuedTransaction {
    /// The slot of the keys of the commands and the conditions, if there are any.
    pub fn find_slot(&self) -> CommandResult<Option<Slot>> {
        let commands = self.commands.iter().chain(&self.conditions);
        let mut slots = commands.filter_map(|command| command.slot);
        let slot = slots.next();
        let is_one_slot = !self.has_cross_slot_conditions && slots.all(|other| Some(other) == slot);
        is_one_slot.then_some(slot).ok_or(CommandError::CrossSlot)
    }

    /// The transaction's slot, if `error` says that it is not served.
    pub fn find_unserved_slot(&self, error: &CommandError) -> Option<Slot> {
        let SlotScope::One(slot) = self.scope? else { return None };
        (*error == make_unserved_error(slot)).then_some(slot)
    }
}

#[derive(Default)]
pub(crate) struct Watches {
    flag: WatchFlag,
    /// The WATCH commands that added a key.
    commands: Vec<OwnedCommand>,
    /// No watched key or field expires earlier, because a change of a deadline sets `flag`.
    min_deadline_ms: Option<u64>,
    pub size_bytes: usize,
}

impl Watches {
    pub fn contains_slot(&self, slot: Slot) -> bool {
        self.commands.iter().any(|command| command.slot == Some(slot))
    }

    fn collect_other_slots(&self, slot: Option<Slot>) -> BTreeSet<Slot> {
        let slots = self.commands.iter().filter_map(|command| command.slot);
        slots.filter(|&other| Some(other) != slot).collect()
    }

    /// Expiry counts as a modification, even if nothing has deleted the key yet.
    fn expire_keys(&self, execution: &mut Execution) {
        let slot = execution.get_slot();
        for command in self.commands.iter().filter(|command| command.slot == slot) {
            // A key can be evicted again while the transaction's other keys are fetched.
            if !execution.expire_keys(&command.get_arguments()[1..])
                && self.min_deadline_ms.is_some_and(|deadline_ms| {
                    deadline_ms <= execution.with_transaction(|transaction| transaction.now_ms())
                })
            {
                self.flag.store(true, Relaxed);
            }
        }
    }

    pub async fn unregister(self, slots: &Slots) {
        let mut time_slice = TimeSlice::start();
        for command in self.commands {
            let slot = command.slot.expect("WATCH has keys");
            for keys in command.get_arguments()[1..].chunks(UNREGISTER_BATCH_SIZE) {
                let update = slots.update_observers(slot, |observers| {
                    keys.iter().for_each(|key| observers.remove_watch(key, &self.flag));
                });
                update.await;
                time_slice.yield_if_exhausted().await;
            }
        }
    }
}

pub(crate) fn queue_command(state: &mut SessionState, command: OwnedCommand) -> CommandResult {
    if command.spec.flags.contains(CommandFlags::NO_MULTI) {
        return Err("Command not allowed inside a transaction".into());
    }
    if let Some(slot) = command.slot
        && !state.node.slots.is_served(slot)
        && !state.may_queue_moved_command(command.spec, slot)
        && let Some(redirect) = state.node.find_redirect(slot)
    {
        return Err(state.refuse_slot(slot, redirect));
    }
    let transaction = state.transaction.as_mut().expect("MULTI is open");
    if transaction.has_error {
        return Ok(());
    }
    transaction.size_bytes += command.get_size_bytes() as u64;
    let limit = state.node.config.max_request_buffer.as_u64();
    // The margin lets a restore write the largest element together with its marker and deadline.
    if transaction.size_bytes > limit + limit / 1024 {
        transaction.commands = Vec::new();
        return Err(format!("transaction exceeds --max-request-buffer of {limit} bytes").into());
    }
    transaction.access = transaction.access.max(Access::from_command(command.spec));
    transaction.scope = transaction.scope.max(find_command_scope(command.spec, command.slot));
    transaction.max_argument_count = transaction.max_argument_count.max(command.count_arguments());
    transaction.commands.push(command);
    state.client.activity.transaction_length.add(1);
    state.client.activity.transaction_bytes.set(transaction.size_bytes);
    Ok(())
}

impl ServerContext<'_> {
    pub(super) fn execute_multi(&mut self) -> CommandResult {
        if self.session.transaction.is_some() {
            return Err("MULTI calls can not be nested".into());
        }
        self.session.begin_transaction();
        self.reply.write_ok();
        Ok(())
    }

    pub(super) async fn execute_discard(&mut self) -> CommandResult {
        self.session.take_transaction().ok_or("DISCARD without MULTI")?;
        self.execute_unwatch().await;
        Ok(())
    }

    pub(super) async fn execute_unwatch(&mut self) {
        if self.origin == Origin::Client {
            self.session.remove_watches().await;
        }
        self.reply.write_ok();
    }

    /// The reply waits for the slot's uncommitted writes. They do not count as modifications, so
    /// the reads that follow must see them.
    pub(super) fn execute_watch(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult {
        if self.session.transaction.is_some() {
            return Err("WATCH inside MULTI is not allowed".into());
        }
        // The deletion of a key that has already expired must not fail the new watch.
        self.execution.expire_keys(&arguments[1..]);
        self.session.report_watched_keys(self.execution.get_locked_slot().slot, &arguments[1..]);
        let watches = self.session.watches.get_or_insert_default();
        let mut has_new_key = false;
        for key in &arguments[1..] {
            has_new_key |= self.execution.get_observers().add_watch(key, &watches.flag);
            let deadline_ms = self.execution.get_locked_slot().table.find_min_deadline_ms(key);
            watches.min_deadline_ms = watches.min_deadline_ms.into_iter().chain(deadline_ms).min();
        }
        if has_new_key {
            let command = OwnedCommand::new(spec, self.execution.get_slot(), arguments);
            // The slot's observers hold each key too.
            watches.size_bytes += 2 * command.get_size_bytes();
            watches.commands.push(command);
        }
        self.reply.write_ok();
        Ok(())
    }

    /// An error means that nothing was executed.
    pub async fn execute_exec(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let Some(transaction) = self.session.take_transaction() else {
            Box::pin(self.execute_command(spec, arguments)).await;
            return Ok(());
        };
        let mut watches = self.session.watches.take();
        let has_watches = watches.is_some();
        if has_watches {
            self.session.record_watched_transaction();
        }
        // See `defers_refusal`.
        let is_conflict = |error: &CommandError| has_watches && error.is_retryable();
        let (offset, start) = (self.reply.get_offset(), Instant::now());
        let (mut reserved_bytes, mut restart_count) = (0, 0);
        let result = loop {
            let result = self.attempt_transaction(&transaction, &mut watches).await;
            let (keys, bytes) =
                (self.execution.keys_for_restart.take(), self.session.awaited_reply_bytes.take());
            if keys.is_none() && bytes.is_none() {
                break result;
            }
            // It has been undone, and waits without its lock, which the holder of memory may need.
            _ = self.execution.finish();
            *self.execution = self.session.create_execution(read_clocks(), false);
            self.reply.buffer.truncate(offset);
            let wait = match keys {
                Some(keys) => {
                    Box::pin(Self::prepare_restart(self.session, *keys, &mut restart_count)).await
                }
                None => {
                    // Doubling bounds the attempts: a reservation above the limit covers any reply.
                    reserved_bytes = bytes.unwrap_or(0).max(2 * reserved_bytes);
                    Box::pin(self.session.wait_for_reply_memory(reserved_bytes)).await
                }
            };
            if let Err(error) = wait {
                break Err(error);
            }
        };
        if let Some(watches) = watches {
            self.end_watches(watches);
        }
        match (result, self.execution.rollback_error.take()) {
            (_, Some(error))
                if is_conflict(&error)
                    && self.execution.side_effects.irreversible_command.is_none() =>
            {
                self.reply.buffer.truncate(offset);
                self.reply.write_null_array();
            }
            // One of its scripts was stopped for a handoff.
            (_, Some(error))
                if transaction.find_unserved_slot(&error).is_some()
                    && self.execution.side_effects.irreversible_command.is_none() =>
            {
                _ = self.execution.finish();
                self.session.reroute_transaction(transaction, &error).await;
                return Err(*error);
            }
            (_, Some(error)) => self.session.record_operation_error(&error),
            (Ok(true), None) => {}
            (Ok(false), None) => self.reply.write_null_array(),
            (Err(error), None) if is_conflict(&error) => self.reply.write_null_array(),
            (Err(error), None) if transaction.has_error => error.write_to(&mut self.reply),
            (Err(error), None) => {
                self.session.reroute_transaction(transaction, &error).await;
                return Err(error);
            }
        }
        self.start_call(spec, arguments);
        self.record_call(spec, arguments, offset, start);
        Ok(())
    }

    /// Returns whether every watched key was unchanged, so that the reply has been written.
    async fn attempt_transaction(
        &mut self,
        transaction: &QueuedTransaction,
        watches: &mut Option<Watches>,
    ) -> CommandResult<bool> {
        if !self.prepare_transaction(transaction, watches.as_ref()).await? {
            return Ok(false);
        }
        let _scripts = self.resolve_queued_scripts(&transaction.commands)?;
        if let Some(conditions) = &transaction.conditions
            && !Box::pin(self.evaluate_conditions(conditions)).await?
        {
            return Ok(true);
        }
        // `attach_script_slot` needs them, if no slot is attached so far.
        self.session.watches = watches.take();
        let result = self.execute_queued_commands(&transaction.commands).await;
        *watches = self.session.watches.take();
        result.map(|()| true)
    }

    /// Attaches the transaction's slot. Returns whether every watched key is unchanged.
    async fn prepare_transaction(
        &mut self,
        transaction: &QueuedTransaction,
        watches: Option<&Watches>,
    ) -> CommandResult<bool> {
        let (slot, conditions) = (transaction.find_slot()?, transaction.conditions.as_slice());
        if transaction.has_error {
            let message = "EXECABORT Transaction discarded because of previous errors.";
            return Err(make_coded_error(message));
        }
        let mut specs = transaction.commands.iter().map(|command| command.spec);
        if slot.is_none() {
            self.session.admit_keyless_commands(specs).await?;
        } else if specs.any(
            |spec| matches!(spec.handler, Handler::Server(command) if is_irreversible(command)),
        ) {
            // The slot's fence would not undo that command.
            if !Box::pin(self.node.confirm_metadata(self.session.earlier_arrival)).await {
                // No lease that a pause has preserved lasts until now.
                self.session.arrival = read_clocks();
            }
            self.session.finish_wait(WaitReason::Metadata)?;
        }
        if transaction.access == Access::Insert {
            self.session.check_memory().map_err(|error| make_abort_error(&error))?;
        }
        for command in &transaction.commands {
            self.session.check_enclosed_message(command.spec)?;
        }
        let Some(watches) = watches else {
            if let Some(slot) = slot {
                self.attach_slot(slot, transaction.access, &[&transaction.commands, conditions])
                    .await?;
                if transaction.access != Access::Read {
                    self.session.admit_unwatched_transaction(
                        slot,
                        &transaction.commands,
                        !conditions.is_empty(),
                    )?;
                }
            }
            return Ok(true);
        };
        for attempt in 0..MAX_LOCK_ATTEMPTS {
            for other_slot in watches.collect_other_slots(slot) {
                self.attach_slot(other_slot, Access::Read, &[&watches.commands]).await?;
                watches.expire_keys(self.execution);
                if watches.flag.load(Relaxed) {
                    return Ok(false);
                }
                // The transaction's record shows only that this node still owns its own slot.
                if let Some(dependency) = self.execution.finish()?
                    && (CommitDependency { lsn: 0, ..dependency }).wait_for_commit().await.is_err()
                {
                    return Ok(false);
                }
            }
            let Some(slot) = slot else { return Ok(!watches.flag.load(Relaxed)) };
            let commands = [&transaction.commands, conditions, &watches.commands];
            self.attach_slot(slot, transaction.access, &commands).await?;
            if let Some(is_unchanged) = self.try_validate_watches(slot, watches) {
                return Ok(is_unchanged);
            }
            self.execution.finish()?;
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..=attempt))).await;
            self.session.finish_wait(WaitReason::SlotLock)?;
        }
        Ok(false)
    }

    /// Attaches the slot of a script that declares no key, and validates the watches of the
    /// enclosing transaction, whose keys may have changed since it began.
    pub(super) async fn attach_script_slot(&mut self, slot: Slot, access: Access) -> CommandResult {
        let is_in_transaction = self.execution.is_transaction;
        let Some(watches) = self.session.watches.take_if(|_| is_in_transaction) else {
            return self.attach_slot(slot, access, &[]).await;
        };
        let mut result = self.attach_slot(slot, access, &[&watches.commands]).await;
        if result.is_ok() && self.try_validate_watches(slot, &watches) != Some(true) {
            result = Err(Refusal::Interrupted("A watched key may have changed".into()).into());
        }
        self.session.watches = Some(watches);
        result
    }

    /// Returns whether every watched key was unchanged when `slot` was attached. Returns `None` if
    /// another watched slot is locked: its holder fails a watch only when it logs its record, and
    /// may be waiting for `slot`.
    fn try_validate_watches(&mut self, slot: Slot, watches: &Watches) -> Option<bool> {
        for other_slot in watches.collect_other_slots(Some(slot)) {
            let (locked, now) = (self.session.try_acquire_for_read(other_slot)?, read_clocks());
            let mut execution = self.session.create_execution(now, false);
            execution.attach_slot(locked, now);
            watches.expire_keys(&mut execution);
        }
        watches.expire_keys(self.execution);
        Some(!watches.flag.load(Relaxed))
    }

    fn end_watches(&mut self, mut watches: Watches) {
        let slot = self.execution.get_slot();
        for command in watches.commands.extract_if(.., |command| command.slot == slot) {
            for key in &command.get_arguments()[1..] {
                self.execution.get_observers().remove_watch(key, &watches.flag);
            }
        }
        // Waiting for another slot while this one is locked could deadlock.
        if !watches.commands.is_empty() {
            tokio::spawn(watches.unregister(&self.node.slots));
        }
    }

    /// Fails, with nothing applied and no reply written, if it delays a handoff for too long.
    async fn execute_queued_commands(&mut self, commands: &[OwnedCommand]) -> CommandResult {
        let (array_offset, start) = (self.reply.get_offset(), Instant::now());
        self.reply.write_array_header(commands.len());
        (self.origin, self.execution.is_transaction) = (Origin::Transaction, true);
        let mut time_slice = TimeSlice::start();
        for command in commands {
            let (spec, arguments) = (command.spec, command.get_arguments());
            self.execution.input = command.get_shared_input();
            let element_offset = self.reply.get_offset();
            match self.session.check_permissions(spec, &arguments, self.origin) {
                Ok(()) => drop(self.execute_command(spec, &arguments).await),
                Err(error) => self.session.write_rejection(Some(spec), &error, &mut self.reply),
            }
            if self.execution.is_rolled_back() {
                // This command's error becomes the reply of the whole transaction.
                self.reply.buffer.drain(array_offset..element_offset);
                break;
            }
            if self.execution.is_record_too_large() {
                break;
            }
            if time_slice.is_exhausted() {
                if let Some(slot) = self.execution.get_slot()
                    && self.node.slots.is_change_pending(slot)
                    && start.elapsed() > HANDOFF_TIME_LIMIT
                    && self.execution.side_effects.irreversible_command.is_none()
                {
                    self.execution.roll_back();
                    _ = self.execution.finish();
                    self.reply.buffer.truncate(array_offset);
                    self.origin = Origin::Client;
                    return Err(make_unserved_error(slot));
                }
                self.execution.prepare_suspension();
                time_slice.yield_if_exhausted().await;
            }
        }
        self.origin = Origin::Client;
        Ok(())
    }
}
