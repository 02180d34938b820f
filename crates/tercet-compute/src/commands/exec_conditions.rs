//! The conditions of EXEC, which join the queued transaction like one more command.

use std::sync::Arc;

use tercet_commands::{CommandResult, EXEC_CONDITIONS, find_command, make_abort_error};
use tercet_pipeline::SlotScope;

use super::{Origin, QueuedTransaction, ServerContext};
use crate::owned_command::{OwnedCommand, SharedInput};

impl QueuedTransaction {
    /// Call for each dispatch of EXEC, which can be repeated after a wait.
    pub fn set_conditions(&mut self, arguments: &[&[u8]], input: Option<&Arc<SharedInput>>) {
        if arguments.len() == 1 || self.has_error || self.conditions.is_some() {
            return;
        }
        let slot = EXEC_CONDITIONS.get_slot(arguments);
        self.has_cross_slot_conditions = slot.is_err();
        let slot = slot.ok().flatten();
        let conditions = OwnedCommand::from_input(&EXEC_CONDITIONS, slot, arguments, input);
        self.size_bytes += conditions.get_size_bytes() as u64;
        self.scope = self.scope.max(slot.map(SlotScope::One));
        self.conditions = Some(conditions);
    }
}

impl ServerContext<'_> {
    /// Returns whether the queued commands may execute. Otherwise it has written the reply
    /// of EXEC, which depends on the attached slot like that of a read (I1, I6).
    pub(super) async fn evaluate_conditions(
        &mut self,
        conditions: &OwnedCommand,
    ) -> CommandResult<bool> {
        let (arguments, offset) = (conditions.get_arguments(), self.reply.get_offset());
        // The user may have lost a key during the wait for the slot.
        let exec = find_command(b"exec").expect("the command table has EXEC");
        let permission = self.session.check_permissions(exec, &arguments, Origin::Transaction);
        permission.map_err(|error| make_abort_error(&error))?;
        if self.execution.get_slot().is_none() {
            // Only malformed conditions have no key.
            _ = conditions.spec.execute_without_slot(&mut self.reply, &arguments);
            return Ok(false);
        }
        self.execution.input = conditions.get_shared_input();
        if let Err(error) = self.execute_data_command(conditions.spec, &arguments).await {
            // Logs the deletion of the keys that it has found expired.
            _ = self.execution.finish();
            self.reply.buffer.truncate(offset);
            return Err(error);
        }
        Ok(self.reply.get_offset() == offset)
    }
}
