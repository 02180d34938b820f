//! Commands in a cluster whose role refuses clients' writes.

use tercet_commands::{CommandError, CommandResult, CommandSpec, Outcome};
use tercet_data::Transaction;
use tercet_resp::{ReplyWriter, format_export_marker_key};

use super::Execution;
use crate::pubsub::Message;
use crate::standby::{STANDBY_CLOCK_MS, make_loading_error, make_write_error};

impl Execution {
    /// False for a slot of a standby that holds a part of a copy. `None` if its marker is not resident.
    #[inline]
    pub fn is_slot_complete(&self) -> Option<bool> {
        let Some(role_id) = self.standby_time_ms.and(self.standby_id) else { return Some(true) };
        let locked = self.locked_slot.as_ref().expect("a slot is attached");
        let marker_key = format_export_marker_key(locked.slot);
        tercet_commands::is_slot_complete(&locked.table, &marker_key, role_id)
    }

    /// Like [`Self::with_transaction`], but a standby's expired keys are absent too.
    pub fn with_read_transaction<R>(&mut self, action: impl FnOnce(&mut Transaction) -> R) -> R {
        let now_ms = self.now_ms;
        self.now_ms = self.standby_time_ms.unwrap_or(now_ms);
        let result = self.with_transaction(action);
        self.now_ms = now_ms;
        result
    }

    pub(super) fn refuse_command(
        &mut self,
        error: CommandError,
        reply: &mut ReplyWriter,
    ) -> Outcome {
        self.internal_error.insert(error.into()).write_to(reply);
        Outcome::Failed
    }

    #[cold]
    pub(super) fn execute_in_role(
        &mut self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Outcome {
        if spec.get_root_name() == "standby" {
            // A demoted cluster has a role, but no source.
            if spec.name == "standby|apply" && self.standby_time_ms.is_none() {
                let error = CommandError::Coded("NOTSTANDBY The cluster is demoted".into());
                return self.refuse_command(error, reply);
            }
            return self.execute_permitted_command(spec, arguments, reply);
        }
        if spec.is_write() {
            return self.refuse_command(make_write_error(), reply);
        }
        let Some(time_ms) = self.standby_time_ms else {
            return self.execute_permitted_command(spec, arguments, reply);
        };
        let slot = self.get_slot().expect("a slot is attached");
        let marker_key = format_export_marker_key(slot);
        if spec.get_keys(arguments).any(|key| key != marker_key.as_bytes()) {
            match self.is_slot_complete() {
                Some(true) => {}
                None if !self.is_serving_waiters => {
                    self.missed_keys.push(marker_key.into_bytes());
                    return Outcome::NotResident;
                }
                _ => return self.refuse_command(make_loading_error(slot), reply),
            }
        }
        // The marker describes the latest state, and the committed one can be a part of a copy.
        self.uses_committed_view = false;
        // What a blocked command expires would be logged at once.
        if !self.is_serving_waiters {
            self.now_ms = time_ms;
        }
        let outcome = self.execute_permitted_command(spec, arguments, reply);
        self.now_ms = STANDBY_CLOCK_MS;
        outcome
    }

    /// Undoes what clients' reads have expired on a standby, since the source may have renewed it.
    pub(super) fn restore_expired_keys(&mut self) -> CommandResult {
        if self.effects.is_empty() || self.has_written() {
            return Ok(());
        }
        self.effects.clear();
        self.messages.retain(Message::is_from_client);
        let slots = &self.worker.node.slots;
        let mut locked = self.locked_slot.take().expect("a slot is attached");
        if !locked.table.roll_back_unsealed() {
            slots.abandon(locked);
            self.messages.clear();
            return Err(CommandError::NotResident);
        }
        slots.finish_table_update(locked.slot, &mut locked.table);
        self.locked_slot = Some(locked);
        Ok(())
    }
}
