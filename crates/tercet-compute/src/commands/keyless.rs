//! Keeps commands without keys, which no slot's fence stops, from using outdated users or functions.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_commands::{CommandError, CommandResult, CommandSpec, Handler, ServerCommand};

use super::make_coded_error;
use crate::session::SessionState;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Whether a command waits for `Node::confirm_metadata`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Confirmation {
    Skipped,
    /// The command executes even if that fails.
    Attempted,
    Required,
}

impl Confirmation {
    fn from_command(spec: &CommandSpec) -> Self {
        use ServerCommand::*;
        let Handler::Server(command) = spec.handler else { return Self::Skipped };
        match command {
            // In an outage, clients must connect to get their redirects, and do not repeat a refused
            // subscription. Their connections are closed once the node learns of a revocation.
            Auth | Hello | Reset | Subscribe | Psubscribe | Ssubscribe | ConfigGet | ScriptLoad => {
                Self::Attempted
            }
            Publish | Eval | EvalRo | EvalSha | EvalShaRo | Fcall | FcallRo | FunctionDump
            | FunctionList | FunctionKill | ScriptKill | AclDryRun | AclGetUser | AclList
            | AclLog | AclUsers | ClientKill | ClientList | ClientPause | ClientUnpause
            | ClientUnblock | Monitor | SlowlogGet | SlowlogReset | LatencyReset
            | ConfigResetStat | PubsubChannels | PubsubShardChannels | ScriptFlush | Debug => {
                Self::Required
            }
            // It reads former slots from storage, without a lease.
            Scan => Self::Required,
            // The others use the connection, the slot map or statistics, or else a slot's lease or the
            // controllers confirm them.
            _ => Self::Skipped,
        }
    }
}

impl SessionState {
    /// Call before the permissions of `commands`, of which none has a slot, are checked for the last time.
    pub async fn admit_keyless_commands(
        &mut self,
        commands: impl IntoIterator<Item = &CommandSpec>,
    ) -> CommandResult {
        let (node, arrival) = (self.node, self.earlier_arrival);
        let (mut confirmation, mut may_write) = (Confirmation::Skipped, false);
        for (index, spec) in commands.into_iter().enumerate() {
            use ServerCommand::{Eval, EvalSha, Fcall};
            confirmation = confirmation.max(Confirmation::from_command(spec));
            may_write |=
                index > 0 || matches!(spec.handler, Handler::Server(Eval | EvalSha | Fcall));
        }
        let input_bytes = self.client.activity.input_bytes.get();
        match confirmation {
            Confirmation::Skipped if !node.may_have_stale_metadata(arrival.monotonic) => {
                return Ok(());
            }
            Confirmation::Skipped => {
                Box::pin(node.wait_for_current_metadata(arrival.monotonic)).await
            }
            _ if node.is_metadata_confirmed(arrival) => {
                self.refresh_metadata();
                return Ok(());
            }
            Confirmation::Attempted => _ = Box::pin(self.confirm_metadata()).await,
            Confirmation::Required => Box::pin(self.require_confirmation(may_write)).await?,
        }
        // As without a wait, CLIENT LIST counts the running request in `qbuf`.
        self.client.activity.input_bytes.set(input_bytes);
        self.refresh_metadata();
        self.check_connected_after_delay().map_err(|_| self.make_unconfirmed_error(may_write))
    }

    async fn confirm_metadata(&self) -> bool {
        self.client.activity.awaits_metadata.store(true, Relaxed);
        let is_confirmed = self.node.confirm_metadata(self.earlier_arrival).await;
        self.client.activity.awaits_metadata.store(false, Relaxed);
        is_confirmed
    }

    async fn require_confirmation(&self, may_write: bool) -> CommandResult {
        while !self.confirm_metadata().await {
            if self.node.is_confirmation_overdue() || self.client.is_close_requested() {
                return Err(self.make_unconfirmed_error(may_write));
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    /// CLUSTERDOWN makes a client reload its map, but some would repeat a message after their later ones.
    /// Any client would repeat a write after later ones, since no slot's refusal stops those.
    fn make_unconfirmed_error(&self, may_write: bool) -> CommandError {
        let retries_out_of_order = match self.client.details.lock().get_library() {
            // Early versions of ioredis 5 send no name.
            "" | "ioredis" | "redis-rs" => true,
            library => library.starts_with("Glide") || self.is_fred,
        };
        let code = if may_write || retries_out_of_order { "ERR" } else { "CLUSTERDOWN" };
        make_coded_error(format!("{code} This node cannot confirm its users and functions"))
    }
}
