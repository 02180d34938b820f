//! Execution of a command that may wait, from a client, a transaction or a script.

use std::sync::Arc;
use std::time::Duration;

use quanta::Instant;
use tercet_commands::{BlockRequest, CommandError, CommandResult, CommandSpec, Handler};
use tercet_log::Slot;
use tercet_resp::ReplyWriter;

use super::cross_slot::Aggregation;
use crate::clients::Origin;
use crate::execution::{Execution, MissingKeys, check_waiter_requirements};
use crate::metadata::{Metadata, MetadataKey};
use crate::node::{LoginStatus, Node};
use crate::owned_command::OwnedCommand;
use crate::replication::read_clocks;
use crate::session::SessionState;
use crate::slots::{Access, LockedSlot};

/// Rounds of fetching without the slot's lock. If eviction undoes them all, the command fetches
/// under the lock.
const MAX_FETCH_ROUNDS: usize = 3;
/// How often a script or transaction starts over for large keys before it gets TRYAGAIN.
const MAX_RESTART_COUNT: usize = 16;

fn uses_one_key(command: &OwnedCommand) -> bool {
    matches!(command.spec.handler, Handler::Data(_))
        && command.spec.get_keys(&command.get_arguments()).count() == 1
}

/// Futures of rare paths are boxed, to keep them out of the size of every operation.
pub(crate) struct ServerContext<'a> {
    pub node: &'static Node,
    pub session: &'a mut SessionState,
    pub execution: &'a mut Execution,
    pub reply: ReplyWriter<'a>,
    pub origin: Origin,
}

impl ServerContext<'_> {
    /// Waits until `slot` is ready and the declared keys of `commands` are resident, and keeps the
    /// slot's lock in the execution.
    pub async fn attach_slot(
        &mut self,
        slot: Slot,
        access: Access,
        commands: &[&[OwnedCommand]],
    ) -> CommandResult {
        let mut admission = match self.session.acquire_slot(slot, access, commands, false).await {
            Ok(locked) if !locked.table.is_fully_resident() => {
                Box::pin(self.fetch_declared_keys(locked, access, commands)).await
            }
            admission => admission,
        };
        if access != Access::Read {
            admission = self.session.check_repeated_write(slot, commands, admission);
            admission = self.session.order_writes(slot, commands, admission).map_err(|error| {
                self.session.check_earlier_attempt(error, slot, |hasher| {
                    for command in commands.iter().copied().flatten() {
                        hasher.add_command(command.spec, &command.get_arguments());
                    }
                })
            });
        }
        self.execution.attach_slot(admission?, read_clocks());
        Ok(())
    }

    /// Fetches the large key for which an execution was undone, unless that takes long.
    pub async fn prepare_restart(
        session: &mut SessionState,
        (slot, keys): (Slot, MissingKeys),
        restart_count: &mut usize,
    ) -> CommandResult {
        *restart_count += 1;
        if *restart_count > MAX_RESTART_COUNT {
            return Err(CommandError::NotResident);
        }
        session.fetch_keys(slot, keys).await
    }

    async fn fetch_declared_keys(
        &mut self,
        mut locked: LockedSlot,
        access: Access,
        commands: &[&[OwnedCommand]],
    ) -> CommandResult<LockedSlot> {
        let slot = locked.slot;
        for _ in 0..MAX_FETCH_ROUNDS {
            let mut missing_keys = MissingKeys::default();
            for command in commands.iter().copied().flatten() {
                if command.slot == Some(slot) {
                    let (spec, arguments) = (command.spec, command.get_arguments());
                    missing_keys.add_command(&locked.table, spec, &arguments);
                    check_waiter_requirements(&locked, spec, &arguments, |key| {
                        missing_keys.add_key(key);
                    });
                }
            }
            if !missing_keys.is_empty()
                && self.node.ownership.residency.is_slot_thrashing(slot)
                && !matches!(commands, [[command]] if uses_one_key(command))
            {
                missing_keys.remove_whole_keys();
            }
            if missing_keys.is_empty() {
                break;
            }
            drop(locked);
            self.session.fetch_keys(slot, missing_keys).await?;
            locked = self.session.acquire_slot(slot, access, commands, false).await?;
        }
        Ok(locked)
    }

    /// Executes any command but EXEC and writes its reply. Its slot, if any, is attached.
    /// If the command must block, returns its request and its execution time so far.
    pub async fn execute_command(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
    ) -> Option<(Box<BlockRequest>, Duration)> {
        let (offset, start) = self.start_call(spec, arguments);
        let result = match spec.handler {
            Handler::Server(command) => {
                // INFO may follow reads in one transaction.
                self.execution.flush_statistics();
                self.execute_server_command(command, spec, arguments).await.map(|()| None)
            }
            Handler::Stateless(handler) if spec.is_refused => {
                handler(spec, &mut self.reply, arguments).map(|()| None)
            }
            _ if self.execution.get_slot().is_some() => {
                let result = self.execute_data_command(spec, arguments).await;
                result.inspect_err(|_| self.abort_enclosing_execution())
            }
            _ => self.execute_without_slot(spec, arguments).await.map(|()| None),
        };
        if self.session.awaited_reply_bytes.is_some()
            || self.execution.keys_for_restart.is_some()
            || self.session.find_replica_script().is_some_and(|script| script.obstacle.is_some())
        {
            return None;
        }
        let block_request = result.unwrap_or_else(|error| {
            if matches!(error, CommandError::Internal(_) | CommandError::UnknownOutcome(_)) {
                self.abort_enclosing_execution();
            }
            self.reply.buffer.truncate(offset);
            self.write_error(error);
            None
        });
        if let (Some(request), Origin::Client) = (block_request, self.origin) {
            return Some((request, start.elapsed()));
        }
        self.record_call(spec, arguments, offset, start);
        None
    }

    /// Call for a failure that Redis does not have. Applications do not expect one between two
    /// commands, so it undoes the enclosing transaction or script, if any.
    pub(super) fn abort_enclosing_execution(&mut self) {
        if self.origin != Origin::Client {
            self.execution.roll_back();
        }
    }

    #[cold]
    fn write_error(&mut self, mut error: CommandError) {
        match self.origin {
            Origin::Script | Origin::Transaction if self.execution.is_rolled_back() => {
                self.execution.rollback_error = Some(Box::new(error.clone()));
            }
            Origin::Script => {}
            // The rest of the transaction executes, so the client must not retry it (I7).
            Origin::Transaction if error.is_retryable() => {
                error = format!("the command was not executed: {error}").into();
            }
            _ => self.session.record_operation_error(&error),
        }
        if self.origin != Origin::Script {
            error = self
                .session
                .choose_reply(&error, false)
                .expect("only the last reply can be omitted");
        }
        error.write_to(&mut self.reply);
    }

    /// Executes a command that has no keys, or keys in several slots.
    async fn execute_without_slot(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult {
        if let (Some(aggregation), Origin::Client) = (Aggregation::from_command(spec), self.origin)
        {
            return Box::pin(self.execute_across_slots(spec, arguments, aggregation)).await;
        }
        _ = spec.execute_without_slot(&mut self.reply, arguments);
        Ok(())
    }

    /// Returns the offset of the reply and the start time.
    pub(super) fn start_call(&self, spec: &CommandSpec, arguments: &[&[u8]]) -> (usize, Instant) {
        if self.node.monitors.is_active() {
            self.node.monitors.report_command(&self.session.client, self.origin, spec, arguments);
        }
        (self.reply.get_offset(), Instant::now())
    }

    pub(super) fn record_call(
        &self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
        offset: usize,
        start: Instant,
    ) {
        let (call, reply) = ((spec, arguments), &self.reply.buffer[offset..]);
        self.session.record_call(
            self.execution.get_slot(),
            call,
            reply,
            start.elapsed(),
            self.origin,
        );
    }

    /// See [`Node::update_metadata`]. The rest of a transaction sees the change.
    pub(super) async fn update_metadata<R>(
        &mut self,
        command: &OwnedCommand,
        key: MetadataKey,
        mut update: impl AsyncFnMut(Arc<Metadata>) -> CommandResult<(Option<Vec<u8>>, R)>,
    ) -> CommandResult<R> {
        let fence = std::mem::take(&mut self.session.fence);
        let (node, user, client) =
            (self.node, self.session.user.clone(), self.session.client.clone());
        let update = async |metadata: Arc<Metadata>| {
            // This node may have learned of a revocation only just now.
            let current_user = metadata.users.find_current_version(&user);
            if node.verify_login(&client) == LoginStatus::Revoked
                || current_user.is_none_or(|user| {
                    user.check_command(command.spec, &command.get_arguments()).is_err()
                })
            {
                return Err(CommandError::Coded(
                    format!("NOPERM User {} has lost the permission for this command", user.name)
                        .into(),
                ));
            }
            fence.check_generation(&metadata)?;
            update(metadata).await
        };
        let result = Box::pin(self.node.update_metadata(key, update)).await;
        self.session.refresh_metadata();
        result
    }
}
