//! Executes the commands of a running script, and decides when it suspends or aborts.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Duration;

use corosensei::Yielder;
use quanta::Instant;
use tercet_commands::{CommandError, CommandFlags, CommandResult, CommandSpec};
use tercet_resp::ReplyWriter;
use tercet_scripting::{Abort, PreparedScript, ScriptFlags, ScriptHost};
use tokio::sync::MutexGuard;

use super::script_stack::{block_on, run_on_thread};
use super::{Origin, ServerContext};
use crate::execution::{Execution, make_unserved_error};
use crate::replication::SlotStatus;
use crate::running_scripts::RunningScript;
use crate::session::SessionState;
use crate::slot_store::SlotStore;
use crate::slots::Access;
use crate::worker::TimeSlice;

/// How long a script may run if it delays a handoff of its slot.
pub(super) const HANDOFF_TIME_LIMIT: Duration = Duration::from_millis(100);
/// A script keeps the thread's `script_turn` for this many time slices.
const TURN_SLICE_COUNT: u32 = 10;

/// The right to run long scripts on this thread.
struct Turn {
    _guard: MutexGuard<'static, ()>,
    remaining_slice_count: u32,
}

pub(super) struct Host<'a> {
    session: &'a mut SessionState,
    execution: &'a mut Execution,
    yielder: &'a Yielder<(), ()>,
    waker: Waker,
    script: PreparedScript,
    /// The FCALL command, if the script is a function.
    function_call: Option<&'a [&'a [u8]]>,
    /// The length of the transaction's earlier replies.
    earlier_reply_bytes: usize,
    start: Instant,
    time_slice: TimeSlice,
    turn: Option<Turn>,
    /// Whether a write command was admitted, even one that changed nothing.
    has_called_write: bool,
    registration: Option<Arc<RunningScript>>,
    pub abort_error: Option<CommandError>,
    /// The last error reply of a command, which the statistics do not include yet.
    uncounted_error: Option<Vec<u8>>,
}

impl<'a> Host<'a> {
    pub fn new(
        session: &'a mut SessionState,
        execution: &'a mut Execution,
        yielder: &'a Yielder<(), ()>,
        script: PreparedScript,
        function_call: Option<&'a [&'a [u8]]>,
        earlier_reply_bytes: usize,
    ) -> Self {
        Self {
            waker: session.client.waker.clone(),
            session,
            execution,
            yielder,
            script,
            function_call,
            earlier_reply_bytes,
            start: Instant::now(),
            time_slice: TimeSlice::start(),
            turn: None,
            has_called_write: false,
            registration: None,
            abort_error: None,
            uncounted_error: None,
        }
    }

    /// Runs `action`, and suspends the script whenever it waits.
    fn run_with_context<R>(
        &mut self,
        reply: &mut ReplyWriter,
        action: impl AsyncFnOnce(&mut ServerContext) -> R,
    ) -> R {
        let mut context = ServerContext {
            node: self.session.node,
            session: self.session,
            execution: self.execution,
            reply: ReplyWriter::new(reply.buffer, reply.protocol),
            origin: Origin::Script,
        };
        // The script may be waiting for a slot whose holder waits for the turn.
        let suspend = || {
            self.turn = None;
            self.yielder.suspend(());
        };
        block_on(&self.waker, action(&mut context), suspend)
    }

    /// Checks that the script may execute the command. A script without declared keys locks the
    /// slot of the first key that it uses.
    fn admit_command(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> CommandResult {
        const OTHER_SLOT: &str =
            "Script attempted to access keys that do not hash to the same slot";
        const OTHER_NODE: &str = "Script attempted to access a non local key in a cluster node";
        const CROSS_SLOT_FLAGS: ScriptFlags =
            ScriptFlags::NO_SHEBANG.union(ScriptFlags::ALLOW_CROSS_SLOT_KEYS);
        let node = self.session.node;
        self.session.check_permissions(spec, arguments, Origin::Script).map_err(|error| {
            format!("ACL failure in script: {}", error.to_string().trim_start_matches("NOPERM "))
        })?;
        self.session.check_enclosed_message(spec)?;
        let slot = spec.get_slot(arguments).map_err(|_| OTHER_NODE)?;
        match (slot, self.execution.get_slot()) {
            (None, _) => return Ok(()),
            _ if self.session.find_replica_script().is_some() => return Ok(()),
            (slot, locked_slot) if slot == locked_slot => {}
            (Some(slot), _) if node.find_redirect(slot).is_some() => return Err(OTHER_NODE.into()),
            // Redis lets such a script use every slot of its node.
            (Some(_), Some(_)) if self.script.flags.intersects(CROSS_SLOT_FLAGS) => {
                return Err(CommandError::Internal(OTHER_SLOT.into()));
            }
            (Some(_), Some(_)) => return Err(OTHER_SLOT.into()),
            (Some(slot), None) => {
                let access = if self.script.is_read_only { Access::Read } else { Access::Modify };
                self.run_with_context(reply, async |context| {
                    context.attach_script_slot(slot, access).await
                })?;
                if self.execution.side_effects.has_pending_flush {
                    self.execution.clear_slot();
                }
            }
        }
        // A script that has written is never stopped halfway for lack of space.
        if self.execution.has_written() || !spec.is_write() {
            return Ok(());
        }
        let adds_data = spec.flags.contains(CommandFlags::DENYOOM);
        let allows_oom = self.script.flags.contains(ScriptFlags::ALLOW_OOM);
        if adds_data && !allows_oom && !self.has_called_write {
            self.session.check_memory()?;
        }
        // A full disk would refuse the whole record, and a deletion may be followed by insertions.
        let locked = self.execution.get_locked_slot();
        if (adds_data || !allows_oom) && locked.log.status() == SlotStatus::DiskFull {
            return Err(CommandError::DiskFull { slot: locked.slot });
        }
        self.has_called_write = true;
        Ok(())
    }

    /// Lets the thread's other tasks run, and then checks whether the script may continue.
    fn yield_time_slice(&mut self) -> CommandResult {
        let node = self.session.node;
        let registration = self.registration.get_or_insert_with(|| {
            let copy_arguments = |call: &[&[u8]]| call.iter().map(|bytes| bytes.to_vec()).collect();
            let (start, function_call) = (self.start, self.function_call.map(copy_arguments));
            let (slot, fetch_time, is_killed) = Default::default();
            let script =
                Arc::new(RunningScript { start, function_call, slot, fetch_time, is_killed });
            node.running_scripts.0.lock().push(script.clone());
            script
        });
        registration.fetch_time.store(self.execution.fetch_time);
        registration.slot.store(self.execution.get_slot());
        self.execution.prepare_suspension();
        let suspend = || self.yielder.suspend(());
        let turn = self.turn.take().filter(|turn| turn.remaining_slice_count > 0);
        block_on(&self.waker, tokio::task::yield_now(), suspend);
        let mut turn = turn.unwrap_or_else(|| Turn {
            _guard: block_on(&self.waker, self.session.worker.script_turn.lock(), suspend),
            remaining_slice_count: TURN_SLICE_COUNT,
        });
        turn.remaining_slice_count -= 1;
        (self.turn, self.time_slice) = (Some(turn), TimeSlice::start());

        if registration.is_killed.load(Relaxed) {
            let family = registration.get_family();
            return Err(format!("Script killed by user with {family} KILL...").into());
        }
        let time_limit = self.session.metadata.settings.script_time_limit;
        if self.start.elapsed() > time_limit {
            return Err(format!("Script killed after script-time-limit of {time_limit:?}").into());
        }
        if let Some(slot) = self.execution.get_slot()
            && node.slots.is_change_pending(slot)
            && self.start.elapsed() > HANDOFF_TIME_LIMIT
        {
            return Err(make_unserved_error(slot));
        }
        if self.execution.is_record_too_large() {
            return Err("Script killed, because its changes exceed the size of a record".into());
        }
        Ok(())
    }

    /// Counts the last command's error, unless the script's `reply` passes it on and is counted.
    pub fn count_last_error(&self, reply: &[u8]) {
        if let Some(error) = &self.uncounted_error
            && !reply.starts_with(error.trim_ascii_end())
        {
            self.session.worker.statistics.record_error(error);
        }
    }

    /// Waits until the script's charge covers what it holds.
    fn raise_charge(&mut self) -> Result<(), Abort> {
        if self.execution.try_raise_script_charge() {
            return Ok(());
        }
        // Many scripts may wait at once, and only registered ones count towards their limit.
        self.yield_time_slice().map_err(|error| self.abort_script(error))?;
        let mut unused_buffer = Vec::new();
        let reply = &mut ReplyWriter::new(&mut unused_buffer, self.session.protocol);
        self.run_with_context(reply, async |context| context.wait_for_script_memory().await)
            .map_err(|error| self.abort_script(error))
    }

    fn abort_script(&mut self, error: CommandError) -> Abort {
        self.abort_error.get_or_insert(error);
        Abort
    }
}

impl ScriptHost for Host<'_> {
    fn call(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Result<(), Abort> {
        let offset = reply.get_offset();
        self.execution.get_script_charge().reply_bytes = 0;
        if let Err(error) = self.admit_command(spec, arguments, reply) {
            self.session.worker.statistics.commands[spec.index].rejection_count.add(1);
            // The client may send the script again, so nothing of it may remain. Redis lacks the
            // other errors, so the script or transaction does not expect to continue after them.
            if error.is_retryable()
                || matches!(error, CommandError::DiskFull { .. } | CommandError::Internal(_))
            {
                return Err(self.abort_script(error));
            }
            error.write_to(reply);
        } else if self.session.find_replica_script().is_some() {
            if !self.session.try_execute_replica_call((spec, arguments), reply) {
                // The script is dispatched again, so no client gets this error.
                return Err(self.abort_script(CommandError::NotResident));
            }
        } else {
            self.run_with_context(reply, async |context| {
                context.execute_command(spec, arguments).await
            });
        }
        if self.execution.is_rolled_back() {
            let error = self.execution.rollback_error.take();
            return Err(self.abort_script(error.map_or(CommandError::NotResident, |error| *error)));
        }
        self.execution.get_script_charge().reply_bytes = reply.get_offset();
        self.raise_charge()?;
        if let error @ [b'-', ..] = &reply.buffer[offset..] {
            self.count_last_error(&[]);
            self.uncounted_error = Some(error.to_vec());
        }
        self.check_interrupt()
    }

    fn check_interrupt(&mut self) -> Result<(), Abort> {
        if !self.time_slice.is_exhausted() {
            return Ok(());
        }
        self.yield_time_slice().map_err(|error| self.abort_script(error))
    }

    fn reserve_memory(&mut self, total_bytes: usize) -> Result<(), Abort> {
        self.execution.get_script_charge().interpreter_bytes =
            total_bytes + self.earlier_reply_bytes;
        self.raise_charge()
    }

    fn offload_step(&mut self, step: &mut (dyn FnMut() + Send)) {
        self.execution.prepare_suspension();
        self.turn = None;
        run_on_thread(self.session.worker, &self.waker, self.yielder, step);
    }

    fn is_permitted(&mut self, spec: &'static CommandSpec, arguments: &[&[u8]]) -> bool {
        self.session.user.check_command(spec, arguments).is_ok()
    }
}

impl Drop for Host<'_> {
    fn drop(&mut self) {
        if let Some(script) = &self.registration {
            self.session.node.running_scripts.0.lock().retain(|other| !Arc::ptr_eq(other, script));
        }
    }
}
