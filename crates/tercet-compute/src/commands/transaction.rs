//! MULTI, EXEC, DISCARD, WATCH and UNWATCH.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use quanta::Instant;
use tercet_commands::{CommandError, CommandFlags, CommandResult, CommandSpec};
use tercet_log::Slot;

use super::{Origin, ServerContext, make_coded_error};
use crate::owned_command::OwnedCommand;
use crate::session::{SessionState, SlotScope};
use crate::slots::{Access, Slots, WatchFlag};
use crate::worker::TimeSlice;

#[derive(Default)]
pub(crate) struct QueuedTransaction {
    pub commands: Vec<OwnedCommand>,
    pub size_bytes: u64,
    pub access: Access,
    pub scope: Option<SlotScope>,
    /// A command was rejected, so EXEC must fail.
    pub has_error: bool,
    pub max_argument_count: usize,
}

#[derive(Default)]
pub(crate) struct Watches {
    flag: WatchFlag,
    /// The WATCH commands that added a key.
    commands: Vec<OwnedCommand>,
    pub size_bytes: usize,
}

impl Watches {
    pub async fn unregister(self, slots: &Slots) {
        for command in &self.commands {
            let slot = command.slot.expect("WATCH has keys");
            let update = slots.update_observers(slot, |observers| {
                let keys = &command.get_arguments()[1..];
                keys.iter().for_each(|key| observers.remove_watch(key, &self.flag));
            });
            update.await;
        }
    }
}

pub(crate) fn queue_command(state: &mut SessionState, command: OwnedCommand) -> CommandResult {
    if command.spec.flags.contains(CommandFlags::NO_MULTI) {
        return Err("Command not allowed inside a transaction".into());
    }
    if let Some(slot) = command.slot
        && !state.node.slots.is_served(slot)
        && !state.may_forward_transaction(slot)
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
    if transaction.size_bytes > limit {
        transaction.commands = Vec::new();
        return Err(format!("transaction exceeds --max-request-buffer of {limit} bytes").into());
    }
    transaction.access = transaction.access.max(Access::from_command(command.spec));
    transaction.scope = transaction.scope.max(SlotScope::from_command(command.spec, command.slot));
    transaction.max_argument_count = transaction.max_argument_count.max(command.count_arguments());
    transaction.commands.push(command);
    state.client.activity.transaction_length.add(1);
    state.client.activity.transaction_bytes.set(transaction.size_bytes);
    Ok(())
}

/// The reply to an EXEC that is rejected with `error`.
pub(crate) fn make_abort_error(error: &CommandError) -> CommandError {
    let message = error.to_string();
    let reason = message.strip_prefix("ERR ").unwrap_or(&message);
    make_coded_error(format!("EXECABORT Transaction discarded because of: {reason}"))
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
        self.session.remove_watches().await;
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
        let watches = self.session.watches.get_or_insert_default();
        let mut has_new_key = false;
        for key in &arguments[1..] {
            has_new_key |= self.execution.get_observers().add_watch(key, &watches.flag);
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
        let result = self.prepare_transaction(&transaction, watches.as_mut()).await;
        if let Some(watches) = watches.filter(|watches| !watches.commands.is_empty()) {
            // Waiting for other slots' locks while holding this one could deadlock.
            tokio::spawn(watches.unregister(&self.node.slots));
        }
        let (offset, start) = (self.reply.get_offset(), Instant::now());
        match result {
            Ok(true) => {
                let _scripts = self.resolve_queued_scripts(&transaction.commands)?;
                self.execute_queued_commands(&transaction.commands).await;
            }
            Ok(false) => self.reply.write_null_array(),
            Err(error) if transaction.has_error => error.write_to(&mut self.reply),
            Err(error) => return Err(error),
        }
        self.start_call(spec, arguments);
        self.record_call(spec, arguments, offset, start);
        Ok(())
    }

    /// Attaches the transaction's slot. Returns whether every watched key is unchanged.
    async fn prepare_transaction(
        &mut self,
        transaction: &QueuedTransaction,
        watches: Option<&mut Watches>,
    ) -> CommandResult<bool> {
        let slot = transaction.commands.iter().find_map(|command| command.slot);
        if transaction.commands.iter().any(|command| command.slot.or(slot) != slot) {
            return Err(CommandError::CrossSlot);
        }
        if transaction.has_error {
            let message = "EXECABORT Transaction discarded because of previous errors.";
            return Err(make_coded_error(message));
        }
        if transaction.access == Access::Insert {
            self.session.check_memory().map_err(|error| make_abort_error(&error))?;
        }
        let Some(watches) = watches else {
            if let Some(slot) = slot {
                self.attach_slot(slot, transaction.access, &[&transaction.commands]).await?;
            }
            return Ok(true);
        };
        let watched_slots = watches.commands.iter().filter_map(|command| command.slot);
        let other_slots: BTreeSet<_> = watched_slots.filter(|&other| Some(other) != slot).collect();
        for other_slot in other_slots {
            if self.attach_slot(other_slot, Access::Read, &[&watches.commands]).await.is_err() {
                return Ok(false);
            }
            self.expire_watched_keys(other_slot, watches);
            if watches.flag.load(Relaxed) {
                return Ok(false);
            }
            self.execution.finish()?;
        }
        if let Some(slot) = slot {
            let commands = [&transaction.commands[..], &watches.commands];
            self.attach_slot(slot, transaction.access, &commands).await?;
            self.end_watches(slot, watches);
        }
        Ok(!watches.flag.load(Relaxed))
    }

    /// Expiry counts as a modification, even if nothing has deleted the key yet.
    fn expire_watched_keys(&mut self, slot: Slot, watches: &Watches) {
        for command in watches.commands.iter().filter(|command| command.slot == Some(slot)) {
            self.execution.expire_keys(&command.get_arguments()[1..]);
        }
    }

    fn end_watches(&mut self, slot: Slot, watches: &mut Watches) {
        self.expire_watched_keys(slot, watches);
        for command in watches.commands.extract_if(.., |command| command.slot == Some(slot)) {
            for key in &command.get_arguments()[1..] {
                self.execution.get_observers().remove_watch(key, &watches.flag);
            }
        }
    }

    async fn execute_queued_commands(&mut self, commands: &[OwnedCommand]) {
        let array_offset = self.reply.get_offset();
        self.reply.write_array_header(commands.len());
        self.origin = Origin::Transaction;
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
                self.execution.prepare_suspension();
                time_slice.yield_if_exhausted().await;
            }
        }
        self.origin = Origin::Client;
    }
}
