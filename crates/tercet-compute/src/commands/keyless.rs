//! Keeps commands without keys, which no slot's fence stops, from using outdated users or functions.

use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::io::ioctl_fionread;
use tercet_commands::{CommandError, CommandResult, CommandSpec, Handler, Refusal, ServerCommand};
use tercet_pipeline::UnconfirmedError;
use tercet_pipeline::WaitReason;

use super::make_coded_error;
use crate::map_reload::find_fallback_redirect;
use crate::replication::read_time;
use crate::session::SessionState;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Leaves a client time to find the new owners within the 10 s of a takeover.
const LONG_OUTAGE: Duration = Duration::from_secs(5);

/// Whether a command waits for `Node::confirm_metadata`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Confirmation {
    Skipped,
    /// The command executes even if that fails.
    Attempted,
    Required,
}

impl Confirmation {
    fn from_command(spec: &CommandSpec, session: &SessionState) -> Self {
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
            | ClientUnblock | Monitor | CommandLogGet | CommandLogReset | HotkeysGet
            | HotkeysReset | HotkeysStart | HotkeysStop | SlowlogGet | SlowlogReset
            | LatencyReset | ConfigResetStat | PubsubChannels | PubsubShardChannels
            | ScriptFlush | StandbyRole | Debug => Self::Required,
            // It reads former slots from storage, without a lease.
            Scan | ClusterScan => Self::Required,
            // Clients send INFO when they connect, so without a confirmation it only omits statistics.
            Info if session.needs_confirmed_statistics() => Self::Attempted,
            ClusterSlotStats | FunctionStats | LatencyDoctor | LatencyGraph | LatencyHistogram
            | LatencyHistory | LatencyLatest | MemoryDoctor | MemoryStats | PubsubNumPat
            | PubsubNumSub | PubsubShardNumSub | SlowlogLen | CommandLogLen
                if session.needs_confirmed_statistics() =>
            {
                Self::Required
            }
            // The others use the connection or the slot map, or else a slot's lease or the controllers
            // confirm them.
            _ => Self::Skipped,
        }
    }
}

/// Which retry a library may be led to, if it repeats commands out of order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Retry {
    /// The command concerns this node, and another would give a wrong answer.
    Never,
    /// Only the client knows whether a script was meant for this node.
    WithSameRoute,
    OnAnyNode,
}

impl Retry {
    fn from_command(spec: &CommandSpec) -> Self {
        use ServerCommand::*;
        match spec.handler {
            Handler::Server(Publish) => Self::OnAnyNode,
            Handler::Server(Eval | EvalRo | EvalSha | EvalShaRo | Fcall | FcallRo) => {
                Self::WithSameRoute
            }
            _ => Self::Never,
        }
    }
}

impl SessionState {
    /// Statistics that need no credentials stay available in an outage.
    pub(super) fn needs_confirmed_statistics(&self) -> bool {
        !(self.user.accepts_any_password
            && self.user.name == self.metadata.users.get_default().name)
    }

    /// Call before the permissions of `commands`, of which none has a slot, are checked for the last time.
    pub async fn admit_keyless_commands(
        &mut self,
        commands: impl IntoIterator<Item = &CommandSpec>,
    ) -> CommandResult {
        let (node, arrival) = (self.node, self.earlier_arrival);
        let (mut confirmation, mut retry) = (Confirmation::Skipped, Retry::OnAnyNode);
        for spec in commands {
            confirmation = confirmation.max(Confirmation::from_command(spec, self));
            retry = retry.min(Retry::from_command(spec));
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
            Confirmation::Required => Box::pin(self.require_confirmation(retry)).await?,
        }
        // As without a wait, CLIENT LIST counts the running request in `qbuf`.
        self.client.activity.input_bytes.set(input_bytes);
        self.refresh_metadata();
        self.finish_wait(WaitReason::Metadata).map_err(|_| make_unconfirmed_error())
    }

    async fn confirm_metadata(&self) -> bool {
        self.client.activity.awaits_metadata.store(true, Relaxed);
        let is_confirmed = self.node.confirm_metadata(self.earlier_arrival).await;
        self.client.activity.awaits_metadata.store(false, Relaxed);
        is_confirmed
    }

    async fn require_confirmation(&mut self, retry: Retry) -> CommandResult {
        while !self.confirm_metadata().await {
            if self.client.is_close_requested() {
                return Err(make_unconfirmed_error());
            }
            if self.node.is_confirmation_overdue() {
                let error =
                    self.find_retryable_error(retry).await.ok_or_else(make_unconfirmed_error)?;
                // If the command may write, this refuses the rest of its pipeline.
                self.refuse_scope(self.operation_scope, &Refusal::Unconfirmed.into());
                return Err(error);
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    /// An error that makes the client reload its map and repeat the command, unless the retry could
    /// follow the client's later commands.
    async fn find_retryable_error(&self, retry: Retry) -> Option<CommandError> {
        let (idle_time, needs_redirect) = match self.client.get_profile().unconfirmed_error {
            UnconfirmedError::Never => return None,
            UnconfirmedError::ClusterDown => return Some(Refusal::Unconfirmed.into()),
            UnconfirmedError::ClusterDownIfIdle(idle_time) => (idle_time, false),
            UnconfirmedError::RedirectIfIdle(idle_time) => (idle_time, true),
        };
        let node = self.node;
        // Part of a pipeline that arrived before the outage may have executed, and would be repeated.
        if node.get_unconfirmed_duration(self.earlier_arrival.monotonic) < LONG_OUTAGE
            || retry == Retry::Never
            || !node.has_peer_with_slots()
            || !self.is_client_awaiting_reply(idle_time).await
        {
            return None;
        }
        if !needs_redirect || retry != Retry::OnAnyNode {
            return Some(Refusal::Unconfirmed.into());
        }
        let ranges = node.controller.get_topology().get_advertised_ranges();
        let (range, _) = ranges.iter().find(|&&(_, id)| id == node.ownership.node_id)?;
        find_fallback_redirect(node, range.first).map(make_coded_error)
    }

    /// Whether no request follows the current one for `idle_time`.
    async fn is_client_awaiting_reply(&self, idle_time: Duration) -> bool {
        // `input_bytes` includes the current request until its operation is first suspended.
        tokio::task::yield_now().await;
        let descriptor @ 0.. = self.client.endpoints.file_descriptor else { return false };
        // SAFETY: a connection keeps its socket open until `Session::close` has awaited the operation.
        let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
        let is_idle =
            || self.client.activity.input_bytes.get() == 0 && ioctl_fionread(socket) == Ok(0);
        let deadline = read_time() + idle_time;
        while is_idle() && read_time() < deadline {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        is_idle()
    }
}

fn make_unconfirmed_error() -> CommandError {
    "This node cannot confirm its users and functions".into()
}
