//! Runs a read-only script on a followed table.
//!
//! The script locks the table for each command. If the table has advanced meanwhile, or cannot answer,
//! the script stops and its request is dispatched again.

use tercet_commands::{CommandSpec, Handler, MAX_INLINE_COST, ServerCommand};
use tercet_log::{Slot, Time};
use tercet_pipeline::ReplicaObstacle;
use tercet_residency::Follower;
use tercet_resp::ReplyWriter;
use tercet_scripting::{Invocation, ScriptFlags};

use crate::clients::Origin;
use crate::execution::{ReplicaExecution, ReplicaView};
use crate::owned_command::OwnedCommand;
use crate::replication::read_time;
use crate::session::SessionState;
use crate::session::dispatch::Dispatch;
use crate::statistics::Total;

/// A script that is running on a followed table.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaScript {
    slot: Slot,
    view: ReplicaView,
    /// Set if it has been stopped, and has no reply.
    pub obstacle: Option<ReplicaObstacle>,
}

impl SessionState {
    pub(super) fn is_read_only_script(&self, spec: &CommandSpec, arguments: &[&[u8]]) -> bool {
        let invocation = match spec.handler {
            Handler::Server(
                ServerCommand::EvalRo | ServerCommand::EvalShaRo | ServerCommand::FcallRo,
            ) => return true,
            Handler::Server(ServerCommand::Eval) => Invocation::Eval,
            Handler::Server(ServerCommand::EvalSha) => Invocation::EvalSha,
            Handler::Server(ServerCommand::Fcall) => Invocation::FunctionCall,
            _ => return false,
        };
        let flags =
            invocation.find_flags(arguments[1], &self.node.scripts.cache, &self.metadata.libraries);
        flags.is_some_and(|flags| flags.contains(ScriptFlags::NO_WRITES))
    }

    pub(super) fn start_replica_script(
        &mut self,
        (slot, follower): (Slot, &Follower),
        index_time: Time,
        (spec, arguments): (&'static CommandSpec, &[&[u8]]),
    ) -> Result<Dispatch, ReplicaObstacle> {
        let command = OwnedCommand::new(spec, Some(slot), arguments);
        // It must be possible to dispatch it again.
        if command.get_size_bytes() > MAX_INLINE_COST {
            return Err(ReplicaObstacle::NeedsOwner);
        }
        let execution = self.start_replica_execution(follower, index_time)?;
        execution.check_keys(spec, arguments)?;
        let view = execution.view;
        drop(execution);
        self.get_replica().script = Some(ReplicaScript { slot, view, obstacle: None });
        Ok(Dispatch::Operation(command))
    }

    /// Executes a command of the running [`ReplicaScript`]. If that fails, the script must stop.
    pub fn try_execute_replica_call(
        &mut self,
        (spec, arguments): (&CommandSpec, &[&[u8]]),
        reply: &mut ReplyWriter,
    ) -> bool {
        let ReplicaScript { slot, view, .. } =
            self.get_replica().script.expect("a script is running");
        let (residency, offset, start) =
            (&self.node.ownership.residency, reply.get_offset(), quanta::Instant::now());
        let is_supported = !matches!(spec.handler, Handler::Server(_))
            && spec.get_slot(arguments).is_ok_and(|other| other.is_none_or(|other| other == slot));
        let follower = residency.find_follower(slot).filter(|_| is_supported);
        let result = follower.as_ref().ok_or(ReplicaObstacle::NeedsOwner).and_then(|follower| {
            let has_valkey_json_replies = self.expects_valkey_json();
            ReplicaExecution::resume(self.worker, &self.metadata.settings, follower, view)?
                .execute_command((spec, arguments), reply, has_valkey_json_replies, &mut {
                    MAX_INLINE_COST
                })
        });
        let Err(mut obstacle) = result else {
            self.report_to_monitors((spec, arguments), Origin::Script);
            let (encoded, duration) = (&reply.buffer[offset..], start.elapsed());
            self.record_call(None, (spec, arguments), encoded, duration, Origin::Script);
            return true;
        };
        // The script's next call finds the key that it has not declared.
        if let (ReplicaObstacle::MissingKey, Some(follower)) = (obstacle, &follower) {
            self.poll_replica_fetches((slot, follower), (spec, arguments), true);
            obstacle = ReplicaObstacle::NeedsOwner;
        }
        self.get_replica().script = Some(ReplicaScript { slot, view, obstacle: Some(obstacle) });
        false
    }

    #[inline]
    pub fn find_replica_script(&self) -> Option<ReplicaScript> {
        self.replica.as_ref()?.script
    }

    /// Call at the end of each operation. Returns whether its request must be dispatched again.
    #[inline]
    pub fn finish_replica_script(&mut self) -> bool {
        let Some(script) = self.replica.as_mut().and_then(|replica| replica.script.take()) else {
            return false;
        };
        match script.obstacle {
            Some(obstacle) => _ = self.get_replica().reads.decide_step(obstacle, read_time()),
            None => self.worker.statistics.add(Total::ReplicaReads, 1),
        }
        script.obstacle.is_some()
    }
}
