//! Which commands CLIENT PAUSE delays.

use std::time::Duration;

use tercet_commands::{CommandResult, Handler, ServerCommand};
use tercet_pipeline::WaitReason;
use tercet_scripting::{Invocation, ScriptFlags};

use crate::clients::BlockState;
use crate::owned_command::OwnedCommand;
use crate::replication::read_time;
use crate::session::SessionState;

const CHECK_INTERVAL: Duration = Duration::from_millis(5);

impl SessionState {
    #[cold]
    pub async fn wait_until_unpaused(&self, command: &OwnedCommand) -> CommandResult {
        let may_write = match (command.spec.handler, &self.transaction) {
            (Handler::Server(ServerCommand::ClientUnpause), _) => return Ok(()),
            (Handler::Server(ServerCommand::Exec), Some(transaction)) => {
                transaction.commands.iter().any(|command| self.may_write(command))
            }
            _ => self.may_write(command),
        };
        scopeguard::defer!(self.client.block_state.store(BlockState::NotBlocked));
        while self.node.pause.is_active(read_time(), may_write) {
            self.client.block_state.store(BlockState::Paused);
            tokio::time::sleep(CHECK_INTERVAL).await;
            self.finish_wait(WaitReason::ClientPause)?;
        }
        Ok(())
    }

    fn may_write(&self, command: &OwnedCommand) -> bool {
        let invocation = match command.spec.handler {
            Handler::Server(ServerCommand::Eval) => Invocation::Eval,
            Handler::Server(ServerCommand::EvalSha) => Invocation::EvalSha,
            Handler::Server(ServerCommand::Fcall) => Invocation::FunctionCall,
            Handler::Server(ServerCommand::Publish | ServerCommand::Spublish) => return true,
            Handler::Data(_) => return !command.spec.is_pure_read(),
            _ => return command.spec.is_write(),
        };
        let (cache, libraries) = (&self.node.scripts.cache, &self.metadata.libraries);
        let flags = invocation.find_flags(command.get_arguments()[1], cache, libraries);
        !flags.is_some_and(|flags| flags.contains(ScriptFlags::NO_WRITES))
    }
}
