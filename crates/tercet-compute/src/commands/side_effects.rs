//! What a script or transaction does outside its slot, which a rollback of the slot cannot undo.
//!
//! FLUSHALL is deferred until the slot's own record has committed, as messages are. Commands whose
//! replies depend on their effects, such as CONFIG SET, cannot be. After one of them, a failure is
//! reported as an unknown outcome.

use tercet_commands::{CommandError, CommandResult, CommandSpec, ServerCommand};
use tercet_log::Slot;

use super::{Origin, ServerContext};
use crate::commit_dependency::CommitDependency;
use crate::execution::SideEffects;
use crate::keyspace_calls::KeyspaceCommand;

pub(super) fn is_irreversible(command: ServerCommand) -> bool {
    use ServerCommand::*;
    let changes_connection = matches!(command, Auth | Hello | ClientReply | ClientTracking)
        || matches!(command, ClientSetName | ClientSetInfo | ClientNoEvict | ClientNoTouch)
        || matches!(command, Subscribe | Psubscribe | Unsubscribe | Punsubscribe | Sunsubscribe);
    let changes_node = matches!(command, ClientKill | ClientPause | ClientUnpause | ClientUnblock)
        || matches!(command, AclLog | ConfigResetStat | LatencyReset | SlowlogReset)
        || matches!(command, CommandLogReset | HotkeysReset | HotkeysStart | HotkeysStop)
        || matches!(command, ScriptKill | FunctionKill);
    let changes_cluster = matches!(command, AclDelUser | AclSetUser | ConfigSet | ScriptFlush)
        || matches!(command, FunctionDelete | FunctionFlush | FunctionLoad | FunctionRestore);
    changes_connection || changes_node || changes_cluster
}

impl ServerContext<'_> {
    pub(super) fn record_side_effect(
        &mut self,
        command: ServerCommand,
        spec: &'static CommandSpec,
    ) {
        if self.origin != Origin::Client && is_irreversible(command) {
            self.execution.side_effects.irreversible_command.get_or_insert(spec);
        }
    }

    /// Executes FLUSHALL in a script or transaction.
    pub(super) fn defer_flush(&mut self) {
        self.execution.side_effects.has_pending_flush = true;
        // Clearing a slot ends the tracking of its keys, even if it is rolled back.
        self.execution.invalidates_all_caches = true;
        if self.execution.get_slot().is_some() {
            self.execution.clear_slot();
        }
    }

    /// Completes an execution on `slot` that has finished with `result`.
    pub async fn complete_side_effects(
        &mut self,
        slot: Option<Slot>,
        mut result: CommandResult<Option<CommitDependency>>,
    ) -> CommandResult<Option<CommitDependency>> {
        let SideEffects { has_pending_flush, irreversible_command } =
            std::mem::take(&mut self.execution.side_effects);
        if self.execution.is_rolled_back() {
            let Some(spec) = irreversible_command else { return result };
            let reply = String::from_utf8_lossy(self.reply.buffer.trim_ascii_end());
            let reason =
                result.err().map_or_else(|| reply[1..].to_owned(), |error| error.to_string());
            return Err(CommandError::UnknownOutcome(
                format!("The writes were undone, but '{}' was executed: {reason}", spec.name)
                    .into(),
            ));
        }
        if let Ok(Some(dependency)) = &mut result {
            dependency.is_write |= irreversible_command.is_some();
        }
        if !has_pending_flush {
            return result;
        }
        if let Some(dependency) = result?
            && let Err(error) = dependency.wait_for_commit().await
        {
            return Err(dependency.describe_failure(self.node, error));
        }
        // Once its own slot is cleared, the flush must not be refused.
        self.flush_slots(slot.is_none().then_some(KeyspaceCommand::Flush), slot)
            .await
            .map(|()| None)
    }
}
