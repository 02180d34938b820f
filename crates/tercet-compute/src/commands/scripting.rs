//! EVAL, FCALL, SCRIPT and FUNCTION.
//!
//! A script runs on its own stack, so it can suspend inside the Lua interpreter: to let the
//! thread's other connections run, or to wait for a key. Its slot stays locked meanwhile.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use corosensei::Yielder;
use corosensei::stack::DefaultStack;
use tercet_commands::{CommandFlags, CommandResult, CommandSpec, Handler, Refusal, ServerCommand};
use tercet_pipeline::WaitReason;
use tercet_resp::ReplyWriter;
use tercet_scripting::{
    DEFAULT_MEMORY_LIMIT_BYTES, Interpreter, Invocation, MAX_INLINE_SOURCE_BYTES,
    MISSING_SCRIPT_MESSAGE, PreparedScript, REQUIRED_STACK_BYTES, ScriptError, ScriptFlags,
    compute_digest, is_flush_mode, parse_digest,
};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::script_host::Host;
use super::script_stack::{run_on_stack, run_on_thread};
use super::{Origin, ServerContext, make_abort_error, make_coded_error};
use crate::metadata::{Metadata, MetadataKey};
use crate::owned_command::OwnedCommand;
use crate::script_memory::ScriptCharge;
use crate::worker::{ScriptRunner, Worker};

const MAX_SUSPENDED_SCRIPTS: usize = 1024;
const MAX_IDLE_INTERPRETERS: usize = 4;

/// Returns the runner to its thread's pool when it is dropped.
struct RunnerGuard {
    runner: Option<Box<ScriptRunner>>,
    worker: &'static Worker,
}

impl RunnerGuard {
    fn get_runner(&mut self) -> &mut ScriptRunner {
        self.runner.as_mut().expect("only `drop` takes it")
    }
}

impl Drop for RunnerGuard {
    fn drop(&mut self) {
        let Some(mut runner) = self.runner.take() else { return };
        let (node, mut pool) = (self.worker.node, self.worker.idle_interpreters.borrow_mut());
        let charge = (runner.charge)
            .get_or_insert_with(|| Box::new(ScriptCharge::new(&node.client_memory.scripts)));
        if pool.len() < MAX_IDLE_INTERPRETERS
            && charge.try_lower(runner.interpreter.get_heap_bytes())
        {
            pool.push(runner);
        } else {
            node.slots.deallocator.drop_in_background(runner);
        }
    }
}

impl ServerContext<'_> {
    fn take_runner(&self) -> CommandResult<RunnerGuard> {
        let (node, worker) = (self.node, self.session.worker);
        let runner = match worker.idle_interpreters.borrow_mut().pop() {
            Some(runner) => runner,
            None if node.running_scripts.0.lock().len() >= MAX_SUSPENDED_SCRIPTS => {
                let message = format!("{MAX_SUSPENDED_SCRIPTS} scripts are already running");
                return Err(Refusal::Busy(message.into()).into());
            }
            None => Box::new(ScriptRunner {
                stack: DefaultStack::new(REQUIRED_STACK_BYTES)
                    .map_err(|error| format!("cannot allocate a stack for the script: {error}"))?,
                interpreter: Interpreter::new(DEFAULT_MEMORY_LIMIT_BYTES),
                charge: Some(Box::new(ScriptCharge::new(&node.client_memory.scripts))),
            }),
        };
        Ok(RunnerGuard { runner: Some(runner), worker })
    }

    pub(super) async fn execute_script(
        &mut self,
        invocation: Invocation,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let permits =
            &self.session.worker.script_permits[usize::from(self.execution.get_slot().is_some())];
        let _permit = match permits.try_acquire() {
            Ok(permit) => permit,
            Err(_) => Box::pin(self.wait_for_script_permit(permits)).await?,
        };
        let (mut runner, script) = self.prepare_script(invocation, spec, arguments).await?;
        let ScriptRunner { interpreter, stack, charge } = runner.get_runner();
        // An earlier script of the transaction may have left the overcommit permit.
        if self.execution.script_charge.is_none() {
            self.execution.script_charge = charge.take();
        }
        let function_call = (invocation == Invocation::FunctionCall).then_some(arguments);
        let body = |yielder: &Yielder<(), ()>| {
            let offset = self.reply.get_offset();
            let mut host =
                Host::new(self.session, self.execution, yielder, script, function_call, offset);
            let result = interpreter.run(script, arguments, &mut host, &mut self.reply);
            host.count_last_error(&self.reply.buffer[offset..]);
            match result {
                Ok(result) => Ok(result?),
                Err(_) => Err(host.abort_error.take().expect("only the host aborts a script")),
            }
        };
        let result = run_on_stack(stack, body).await;
        // A reply that the connection has no memory for yet keeps the script's charge.
        let (account, limit_bytes) =
            (&self.session.memory_account, self.node.client_memory.limit_bytes);
        if charge.is_none() && account.try_reserve(self.reply.get_offset(), limit_bytes) {
            *charge = self.execution.script_charge.take();
        }
        result.inspect_err(|_| self.execution.roll_back())
    }

    async fn wait_for_script_permit(
        &mut self,
        permits: &'static Semaphore,
    ) -> CommandResult<SemaphorePermit<'static>> {
        self.execution.prepare_suspension();
        let permit = permits.acquire().await.expect("the semaphore is never closed");
        self.session
            .finish_wait(WaitReason::Memory)
            .inspect_err(|_| self.abort_enclosing_execution())?;
        Ok(permit)
    }

    /// Returns a runner that has compiled the script, or the reason why it cannot.
    async fn compile_script(
        &mut self,
        invocation: Invocation,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult<(RunnerGuard, Result<PreparedScript, ScriptError>)> {
        let is_read_only_form = spec.flags.contains(CommandFlags::READONLY);
        let (cache, libraries) = (&self.node.scripts.cache, &self.session.metadata.libraries);
        let result = self.use_interpreter(
            |interpreter| {
                interpreter.is_preparation_long(invocation, arguments[1], cache, libraries)
            },
            |interpreter| {
                interpreter.prepare(invocation, is_read_only_form, arguments, cache, libraries)
            },
        );
        // The rest of a transaction must not execute without the script.
        result.await.inspect_err(|_| self.execution.roll_back())
    }

    /// Calls `action` with an idle interpreter, on another thread if `is_long`.
    #[inline]
    async fn use_interpreter<R: Send>(
        &self,
        is_long: impl Fn(&Interpreter) -> bool,
        mut action: impl FnMut(&mut Interpreter) -> R + Send,
    ) -> CommandResult<(RunnerGuard, R)> {
        let (mut runner, mut turn) = (self.take_runner()?, None);
        while is_long(&runner.get_runner().interpreter) {
            self.execution.prepare_suspension();
            if turn.is_some() {
                let ScriptRunner { interpreter, stack, .. } = runner.get_runner();
                let (waker, mut result) = (&self.session.client.waker, None);
                let step = &mut || result = Some(action(interpreter));
                run_on_stack(stack, |yielder| {
                    run_on_thread(self.session.worker, waker, yielder, step)
                })
                .await;
                return Ok((runner, result.expect("the step has run")));
            }
            // The previous holder of the turn may leave an interpreter that has compiled the code.
            drop(runner);
            turn = Some(self.session.worker.compilation_turn.lock().await);
            runner = self.take_runner()?;
        }
        let result = action(&mut runner.get_runner().interpreter);
        Ok((runner, result))
    }

    async fn prepare_script(
        &mut self,
        invocation: Invocation,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult<(RunnerGuard, PreparedScript)> {
        let (mut runner, mut result) = self.compile_script(invocation, spec, arguments).await?;
        let (cache, libraries) = (&self.node.scripts.cache, &self.session.metadata.libraries);
        let is_missing = result.is_err()
            && invocation != Invocation::Eval
            && invocation.find_flags(arguments[1], cache, libraries).is_none();
        if is_missing {
            drop(runner);
            if invocation == Invocation::EvalSha {
                self.resolve_digest(arguments[1]);
            } else {
                // The library may have been loaded through another node a moment ago.
                Box::pin(self.node.synchronize_metadata()).await;
                self.session.refresh_metadata();
            }
            (runner, result) = Box::pin(self.compile_script(invocation, spec, arguments)).await?;
        }
        self.node.scripts.queue_script_changes();
        let script = result?;
        let exempt_flags =
            ScriptFlags::NO_SHEBANG | ScriptFlags::NO_WRITES | ScriptFlags::ALLOW_OOM;
        // A transaction that has written is never stopped halfway for lack of memory.
        if !script.flags.intersects(exempt_flags) && !self.execution.has_written() {
            self.session.check_memory()?;
        }
        Ok((runner, script))
    }

    fn resolve_digest(&self, digest: &[u8]) -> Option<Arc<[u8]>> {
        self.node.scripts.resolve_script(parse_digest(digest)?)
    }

    /// Returns the scripts that a transaction calls by digest, which stay cached while the result
    /// exists. Fails if one is unknown and another command could write without it: Redis might
    /// have had the script, since it was perhaps known only to an earlier owner of the slot.
    pub(super) fn resolve_queued_scripts(
        &self,
        commands: &[OwnedCommand],
    ) -> CommandResult<Vec<Arc<[u8]>>> {
        use ServerCommand::{Eval, EvalRo, EvalSha, EvalShaRo, ScriptLoad};
        let is_call_by_digest = |command: &OwnedCommand| {
            matches!(command.spec.handler, Handler::Server(EvalSha | EvalShaRo))
        };
        let mut sources = Vec::new();
        if !commands.iter().any(is_call_by_digest) {
            return Ok(sources);
        }
        let mut queued_digests = HashSet::new();
        let (mut has_unknown_script, mut has_other_effect) = (false, false);
        for command in commands {
            let arguments = command.get_arguments();
            if is_call_by_digest(command) {
                if let Some(source) = self.resolve_digest(arguments[1]) {
                    sources.push(source);
                } else if !parse_digest(arguments[1])
                    .is_some_and(|digest| queued_digests.contains(&digest))
                {
                    has_unknown_script = true;
                    continue;
                }
            }
            match command.spec.handler {
                Handler::Server(Eval | EvalRo) => {
                    _ = queued_digests.insert(compute_digest(arguments[1]))
                }
                Handler::Server(ScriptLoad) => {
                    _ = queued_digests.insert(compute_digest(arguments[2]))
                }
                _ => {}
            }
            has_other_effect |= !command.spec.is_pure_read();
        }
        if has_unknown_script && has_other_effect {
            return Err(make_abort_error(&make_coded_error(MISSING_SCRIPT_MESSAGE)));
        }
        Ok(sources)
    }

    pub(super) async fn execute_script_subcommand(
        &mut self,
        command: ServerCommand,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let operands = &arguments[2..];
        if command == ServerCommand::ScriptFlush && is_flush_mode(operands) {
            return self.node.scripts.flush_scripts().await.map(|()| self.reply.write_ok());
        }
        if command == ServerCommand::ScriptShow {
            let source = self.resolve_digest(operands[0]);
            self.reply.write_bulk(source.ok_or_else(|| make_coded_error(MISSING_SCRIPT_MESSAGE))?);
            return Ok(());
        }
        if command == ServerCommand::ScriptExists {
            operands.iter().for_each(|digest| _ = self.resolve_digest(digest));
        }
        let cache = &self.node.scripts.cache;
        let protocol = self.reply.protocol;
        let is_long = matches!(operands, [source] if source.len() > MAX_INLINE_SOURCE_BYTES);
        let execute = |interpreter: &mut Interpreter| {
            let mut reply = Vec::new();
            let writer = &mut ReplyWriter::new(&mut reply, protocol);
            interpreter.execute_script_command(cache, arguments, writer).map(|()| reply)
        };
        let (_, reply) = self.use_interpreter(|_| is_long, execute).await?;
        self.reply.write_raw(&reply?);
        self.node.scripts.queue_script_changes();
        // A transaction would hold its slot's lock while it waits.
        if self.origin == Origin::Client {
            self.node.scripts.wait_for_stored_scripts().await;
        }
        Ok(())
    }

    /// Kills the script or function that has been running longest.
    pub(super) fn execute_script_kill(&mut self, is_function: bool) -> CommandResult {
        let scripts = self.node.running_scripts.0.lock();
        let script = scripts.iter().find(|script| script.function_call.is_some() == is_function);
        let Some(script) = script else {
            drop(scripts);
            self.session.check_node_busy()?;
            return Err(make_coded_error("NOTBUSY No scripts in execution right now."));
        };
        script.is_killed.store(true, Relaxed);
        self.reply.write_ok();
        Ok(())
    }

    /// Reports the function that has been running longest, which FUNCTION KILL would stop.
    pub(super) fn execute_function_stats(&mut self) {
        let (libraries, reply) = (&self.session.metadata.libraries, &mut self.reply);
        let scripts = self.node.running_scripts.0.lock();
        reply.write_map_header(2);
        reply.write_bulk("running_script");
        match scripts
            .iter()
            .find_map(|script| script.function_call.as_ref().zip(Some(script.start)))
        {
            Some((call, start)) => {
                reply.write_map_header(3);
                reply.write_bulk("name");
                reply.write_bulk(&call[1]);
                reply.write_bulk("command");
                reply.write_bulk_array(call);
                reply.write_bulk("duration_ms");
                reply.write_integer(start.elapsed().as_millis() as i64);
            }
            None => reply.write_null(),
        }
        reply.write_bulk("engines");
        reply.write_map_header(1);
        reply.write_bulk("LUA");
        reply.write_map_header(2);
        reply.write_bulk("libraries_count");
        reply.write_count(libraries.get_library_count());
        reply.write_bulk("functions_count");
        reply.write_count(libraries.get_function_count());
    }

    pub(super) fn execute_function_query(&mut self, arguments: &[&[u8]]) -> CommandResult {
        let libraries = &self.session.metadata.libraries;
        libraries.execute_function_command(arguments, &mut self.reply)?;
        Ok(())
    }

    pub(super) async fn execute_function_update(&mut self, command: OwnedCommand) -> CommandResult {
        let protocol = self.reply.protocol;
        let update = async |metadata: Arc<Metadata>| {
            let command = command.clone();
            // Loading a library runs its top-level code.
            let task = tokio::task::spawn_blocking(move || {
                let mut reply = Vec::new();
                let writer = &mut ReplyWriter::new(&mut reply, protocol);
                let result =
                    metadata.libraries.execute_function_command(&command.get_arguments(), writer);
                Ok((result?.map(|libraries| libraries.encode()), reply))
            });
            task.await.expect("a panic ends the process")
        };
        let reply = self.update_metadata(&command, MetadataKey::Functions, update).await?;
        Box::pin(self.node.wait_for_peer_functions()).await?;
        self.reply.write_raw(&reply);
        Ok(())
    }
}
