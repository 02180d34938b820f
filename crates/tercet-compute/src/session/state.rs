//! What a connection's commands can read and change.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_commands::{
    CommandError, CommandFlags, CommandResult, CommandSpec, Handler, ServerCommand,
};
use tercet_log::{NodeId, Slot, Time};
use tercet_pipeline::{
    EmptyReplies, Outcome, PipelineState, RedirectLoop, RedirectedConnection, RefusedWatches,
    SlotScope, WatchHistory,
};
use tercet_resp::Protocol;

use super::memory_account::MemoryAccount;
use super::replica_read::ReplicaSession;
use super::reroute::Reroute;
use super::shedding::PipelinePosition;
use crate::acl::{Denial, User};
use crate::clients::{Client, Login, Origin};
use crate::commands::{Fence, QueuedTransaction, Watches};
use crate::execution::Execution;
use crate::metadata::Metadata;
use crate::node::{LoginStatus, MemoryState, Node};
use crate::pubsub::{ChannelKind, Publication};
use crate::replication::{ClockReading, read_clocks};
use crate::residency::Reservation;
use crate::slots::{Access, LockedSlot};
use crate::statistics::Total;
use crate::tracking::{Tracker, TrackingLimits, TrackingMode};
use crate::worker::{TimeSlice, Worker};

/// The setting of CLIENT REPLY.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReplyMode {
    On,
    Off,
    /// Suppresses the replies of the current and the next command.
    SkipNext,
    SkipCurrent,
}

/// Why a connection may act as its user.
pub(crate) enum Credentials {
    Absent,
    Login(Login),
    /// Another node has confirmed the login.
    Forwarded,
}

/// The type parameter lets [`super::delegation`] require that the other fields are `Send`.
pub(crate) struct SessionState<W = &'static Worker> {
    pub node: &'static Node,
    pub worker: W,
    pub client: Arc<Client>,
    pub metadata: Arc<Metadata>,
    pub user: Arc<User>,
    pub is_authenticated: bool,
    pub protocol: Protocol,
    /// From the profile that the sender of a tunnel has for the client.
    pub(super) sender_expects_valkey_json: bool,
    /// For a tunnel, the nodes that have forwarded its writes.
    pub(super) senders: Vec<NodeId>,
    pub reply_mode: ReplyMode,
    /// The setting of CLIENT NO-TOUCH.
    pub is_no_touch: bool,
    /// `Some` between MULTI and EXEC.
    pub transaction: Option<QueuedTransaction>,
    pub watches: Option<Watches>,
    pub(super) watch_history: WatchHistory,
    pub(super) refused_watches: RefusedWatches,
    pub fence: Fence,
    pub tracking: Option<(Arc<Tracker>, TrackingMode)>,
    /// How many commands, the current one included, CLIENT CACHING still applies to.
    pub caching_command_count: u8,
    /// A clock reading taken after the current operation's request arrived.
    pub arrival: ClockReading,
    /// Also follows the operation's request. Input that is read during a wait does not advance it, so
    /// one confirmation covers all requests that were buffered before that wait.
    pub earlier_arrival: ClockReading,
    /// When the current request was dispatched.
    pub(super) start_time: Time,
    /// When the socket received the first input after the connection was last idle.
    pub(super) send_time: Time,
    /// The connection had not been reset at this time.
    pub(super) reset_check_time: Time,
    /// A write that arrived before this time has waited, and must poll the socket before it executes.
    pub(super) last_wait_time: Cell<Time>,
    pub pipeline: PipelineState,
    /// Set for a connection to a follower's port.
    pub(super) replica: Option<Box<ReplicaSession>>,
    pub operation_scope: Option<SlotScope>,
    /// Set if the current operation's reply is an error, and not a script's own.
    pub(super) operation_outcome: Option<Box<Outcome>>,
    pub memory_account: Arc<MemoryAccount>,
    /// Set if the operation stopped before any write, and can start over once this is reserved.
    pub awaited_reply_bytes: Option<usize>,
    pub(super) pipeline_position: PipelinePosition,
    /// The `send_time` of the last input that found the connection idle.
    pub(super) pipeline_send_time: Time,
    /// Covers the current operation's results, until its record has committed.
    pub working_memory: Option<Reservation>,
    /// When the current command was dispatched, an earlier reply was waiting for a commit.
    pub(super) has_pending_commits: bool,
    /// The mailbox must be sent before the current operation's reply. After the end of a
    /// subscription, a RESP2 client would take a message for a reply.
    pub must_flush_messages: bool,
    /// Set if the current operation has deferred a message.
    pub(super) publication: Option<Arc<Publication>>,
    /// When the last EVAL was dispatched.
    pub(super) last_eval_time: Time,
    /// A tunnel has failed, so some requests that were consumed have no reply.
    pub(super) has_lost_replies: bool,
    pub(super) reroute: Reroute,
    /// Set around a self-redirect of this connection, or of one that it may replace.
    pub(super) redirected: Option<Box<RedirectedConnection>>,
    pub(super) redirect_loop: RedirectLoop,
    pub(super) empty_replies: EmptyReplies,
}

impl SessionState {
    #[cold]
    pub fn record_denial(&self, user_name: &str, denial: &Denial, origin: Origin) {
        let origin = if self.transaction.is_some() { Origin::Transaction } else { origin };
        let max_entry_count = self.metadata.settings.acl_log_max_length;
        self.node.acl_log.record_denial(&self.client, user_name, denial, origin, max_entry_count);
    }

    pub(super) fn new(worker: &'static Worker, client: Arc<Client>) -> Self {
        let metadata = worker.node.metadata.get_current();
        let pipeline = PipelineState::new(client.creation_time);
        Self {
            node: worker.node,
            worker,
            memory_account: Arc::new(MemoryAccount::new(worker.node, client.clone())),
            awaited_reply_bytes: None,
            pipeline_position: PipelinePosition::Exempt,
            pipeline_send_time: Time(0),
            working_memory: None,
            replica: ReplicaSession::from_role(client.endpoints.role),
            client,
            user: metadata.users.get_default().clone(),
            metadata,
            is_authenticated: false,
            protocol: Protocol::Resp2,
            sender_expects_valkey_json: false,
            senders: Vec::new(),
            reply_mode: ReplyMode::On,
            is_no_touch: false,
            transaction: None,
            watches: None,
            watch_history: WatchHistory::default(),
            refused_watches: RefusedWatches::default(),
            fence: Fence::default(),
            tracking: None,
            caching_command_count: 0,
            arrival: read_clocks(),
            earlier_arrival: read_clocks(),
            start_time: Time(0),
            send_time: read_clocks().monotonic,
            reset_check_time: Time(0),
            last_wait_time: Cell::new(Time(0)),
            pipeline,
            operation_scope: None,
            operation_outcome: None,
            has_pending_commits: false,
            must_flush_messages: false,
            publication: None,
            last_eval_time: Time(0),
            has_lost_replies: false,
            reroute: Reroute::default(),
            redirected: None,
            redirect_loop: RedirectLoop::default(),
            empty_replies: EmptyReplies::default(),
        }
    }

    /// `arrival` is that of the connection, or of its RESET.
    pub fn reset_user(&mut self, arrival: ClockReading) {
        let user = self.metadata.users.get_default().clone();
        let credentials = match user.accepts_digest(None) {
            true => Credentials::Login(Login { arrival, password_digest: None }),
            false => Credentials::Absent,
        };
        self.set_user(user, credentials);
    }

    pub fn set_user(&mut self, user: Arc<User>, credentials: Credentials) {
        let is_authenticated = !matches!(credentials, Credentials::Absent);
        if let Some((tracker, _)) = &self.tracking {
            tracker.set_user(user.clone());
        }
        let is_subscribed = self.client.is_subscribed();
        // Nothing would check the login under which these were registered.
        if (is_subscribed || self.tracking.is_some())
            && self.node.verify_login(&self.client) != LoginStatus::Confirmed
        {
            self.client.request_close();
        }
        let mut details = self.client.details.lock();
        if is_subscribed {
            details.subscriber_names.insert(self.user.name.clone());
        } else {
            details.subscriber_names.clear();
        }
        details.user_name.clone_from(&user.name);
        details.has_authenticated |= is_authenticated;
        details.unconfirmed_login = match credentials {
            Credentials::Login(login) => Some(login),
            Credentials::Absent | Credentials::Forwarded => None,
        };
        drop(details);
        (self.user, self.is_authenticated) = (user, is_authenticated);
        self.verify_login();
    }

    /// A connection with a revoked login has no permissions until it is closed.
    #[cold]
    fn verify_login(&mut self) {
        if self.node.verify_login(&self.client) == LoginStatus::Revoked {
            self.user = Arc::new(User::new(&self.user.name));
        }
    }

    pub fn set_protocol(&mut self, protocol: Protocol) {
        self.protocol = protocol;
        self.client.set_protocol(protocol);
    }

    #[inline]
    pub(super) fn expects_valkey_json(&self) -> bool {
        self.sender_expects_valkey_json || self.client.get_profile().expects_valkey_json
    }

    /// Adopts changed settings, functions and permissions.
    #[inline]
    pub fn refresh_metadata(&mut self) {
        if self.metadata.generation != self.node.metadata.get_generation() {
            self.metadata = self.node.metadata.get_current();
            // A deleted user has no permissions until its connections are closed.
            let user = self.metadata.users.find_current_version(&self.user).cloned();
            self.user = user.unwrap_or_else(|| Arc::new(User::new(&self.user.name)));
            self.verify_login();
        }
    }

    #[inline]
    pub fn create_execution(&self, now: ClockReading, may_read_committed: bool) -> Execution {
        let settings = &self.metadata.settings;
        let mut execution = Execution::new(self.worker, Some(self.client.id), settings, now);
        execution.uses_committed_view = may_read_committed;
        execution.is_no_touch = self.is_no_touch;
        execution.has_valkey_json_replies = self.expects_valkey_json();
        execution.is_client_reset = self.client.is_reset.load(Relaxed);
        execution
    }

    /// Whether a command may skip uncommitted writes instead of waiting for them. It must not skip
    /// what the connection has written or seen, or been sent an invalidation for. With BCAST, the
    /// invalidation may have gone to any other connection.
    #[inline]
    pub(super) fn may_read_committed(&self, spec: &CommandSpec) -> bool {
        spec.is_pure_read()
            && !spec.flags.contains(CommandFlags::BLOCKING)
            && matches!(spec.handler, Handler::Data(_))
            && !self.has_pending_commits
            && self.tracking.is_none()
            && !self.node.slots.tracking.has_broadcast_trackers()
    }

    #[inline]
    pub fn check_permissions(
        &self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
        origin: Origin,
    ) -> CommandResult {
        self.user.check_command(spec, arguments).map_err(|denial| {
            self.record_denial(&self.user.name, &denial, origin);
            // Libraries ignore this error, and their retries are recognized only by their names.
            if origin == Origin::Client
                && matches!(spec.handler, Handler::Server(ServerCommand::ClientSetInfo))
            {
                _ = crate::commands::set_library_attribute(
                    &self.client,
                    arguments[2],
                    arguments[3],
                );
            }
            CommandError::Coded(format!("NOPERM {}", denial.describe(&self.user, false)).into())
        })
    }

    /// Call after a wait, for a request that the metadata of `checked_generation` permitted.
    #[inline]
    pub(super) fn recheck_permissions(
        &mut self,
        checked_generation: u64,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult {
        self.refresh_metadata();
        if self.metadata.generation == checked_generation
            || spec.flags.contains(CommandFlags::NO_AUTH)
        {
            return Ok(());
        }
        self.check_permissions(spec, arguments, Origin::Client)
    }

    #[inline]
    pub fn check_memory(&self) -> CommandResult {
        if self.node.get_memory_state() == MemoryState::Exhausted {
            return Err(CommandError::OutOfMemory);
        }
        Ok(())
    }

    #[inline]
    pub fn check_node_busy(&self) -> CommandResult {
        let settings = &self.metadata.settings;
        if !settings.is_busy_node_wide {
            return Ok(());
        }
        self.node.running_scripts.check_busy(None, settings.busy_reply_threshold)
    }

    /// The case of [`Self::acquire_slot`] that needs no wait and no error.
    #[inline]
    pub fn try_acquire_for_read(&self, slot: Slot) -> Option<LockedSlot> {
        if self.pipeline.is_refused(SlotScope::One(slot)) {
            return None;
        }
        self.node.slots.try_admit(slot, Access::Read, self.arrival, &self.client.waker).ok()
    }

    /// Remembers the keys of a read-only command, if the client may cache its reply. Their
    /// invalidations must not overtake it, so they wait for [`Self::finish_tracked_reads`].
    #[inline]
    pub fn track_keys(&self, execution: &mut Execution, spec: &CommandSpec, arguments: &[&[u8]]) {
        let Some((tracker, mode)) = &self.tracking else { return };
        let is_cached = match mode {
            TrackingMode::AllReads => true,
            TrackingMode::OptIn => self.caching_command_count > 0,
            TrackingMode::OptOut => self.caching_command_count == 0,
            TrackingMode::Broadcast => false,
        };
        if is_cached && spec.flags.contains(CommandFlags::READONLY) {
            execution.get_slot().inspect(|&slot| tracker.defer_invalidations(slot));
            tracker.has_read_after_write.fetch_or(execution.has_written(), Relaxed);
            let tracked_keys = &mut execution.get_observers().tracked_keys;
            let limits = TrackingLimits::new(&self.node.config, &self.metadata.settings);
            for key in spec.get_keys(arguments) {
                tracked_keys.add_key(key, tracker, &self.node.slots.tracking, limits);
            }
        }
    }

    /// Call when a request has its reply, or blocks.
    #[inline]
    pub(super) fn finish_tracked_reads(&self) {
        self.client.set_messages_deferred(false);
        if let Some((tracker, _)) = &self.tracking {
            tracker.finish_request();
        }
    }

    /// Updates the statistics and the command logs after a command has written `reply`.
    #[inline]
    pub fn record_call(
        &self,
        locked_slot: Option<Slot>,
        (spec, arguments): (&CommandSpec, &[&[u8]]),
        reply: &[u8],
        duration: Duration,
        origin: Origin,
    ) {
        let statistics = &self.worker.statistics.commands[spec.index];
        statistics.durations.record(duration.as_nanos() as u64, 1);
        self.worker.statistics.add(Total::Commands, 1);
        if reply.first() == Some(&b'-') {
            statistics.failure_count.add(1);
            // A script's error is counted when it reaches the client.
            if origin != Origin::Script {
                self.worker.statistics.record_error(reply);
            }
        }
        let request_bytes = arguments.iter().map(|bytes| bytes.len() as u64).sum();
        if let (Origin::Client, Some(slot)) = (origin, locked_slot) {
            let figures = [duration.as_nanos() as u64, request_bytes, reply.len() as u64];
            self.node.slots.record_operation(slot, figures);
        }
        if let Handler::Data(_) = spec.handler {
            self.worker.sample_keys(spec, arguments);
        }
        let settings = &self.metadata.settings;
        let values = [duration.as_micros() as u64, request_bytes, reply.len() as u64];
        for (index, (threshold, max_length)) in settings.command_log_limits.into_iter().enumerate()
        {
            if values[index] >= threshold && origin != Origin::Script {
                let log = &self.node.command_logs.0[index];
                log.record_command(&self.client, spec, arguments, values[index], max_length);
            }
        }
        // The commands of a transaction count by themselves, and those of a script do not.
        if self.node.key_profiler.is_active() && origin != Origin::Script && spec.name != "exec" {
            let usage = [duration.as_nanos() as u64, request_bytes + reply.len() as u64];
            let keys = Vec::from_iter(spec.get_keys(arguments));
            self.node.key_profiler.record_command(locked_slot, &keys, usage);
        }
        if duration >= settings.latency_threshold {
            self.node.latency_monitor.record_command(spec, duration);
        }
    }

    /// Expires the settings that last for one command. Returns whether its reply is suppressed.
    #[inline]
    pub(super) fn finish_command(&mut self) -> bool {
        if self.caching_command_count > 0 && self.transaction.is_none() {
            self.caching_command_count -= 1;
        }
        match self.reply_mode {
            ReplyMode::On => return false,
            ReplyMode::Off => {}
            ReplyMode::SkipNext => self.reply_mode = ReplyMode::SkipCurrent,
            ReplyMode::SkipCurrent => self.reply_mode = ReplyMode::On,
        }
        true
    }

    pub fn stop_tracking(&mut self) {
        if self.tracking.take().is_some() {
            self.node.slots.tracking.unregister(self.client.id);
            self.client.details.lock().tracking_redirect = None;
            self.client.set_flag('t', false);
            self.client.set_flag('B', false);
        }
    }

    /// The size of the queued transaction, the subscriptions and the watches.
    #[inline]
    pub(super) fn get_retained_bytes(&self) -> usize {
        self.transaction.as_ref().map_or(0, |transaction| transaction.size_bytes as usize)
            + self.client.subscription_bytes.load(Relaxed)
            + self.watches.as_ref().map_or(0, |watches| watches.size_bytes)
    }

    pub fn begin_transaction(&mut self) {
        self.transaction = Some(QueuedTransaction::default());
        self.client.activity.transaction_length.set(1);
    }

    pub fn take_transaction(&mut self) -> Option<QueuedTransaction> {
        self.client.activity.transaction_length.set(0);
        self.client.activity.transaction_bytes.set(0);
        self.transaction.take()
    }

    /// The caller must not hold a slot lock.
    pub async fn remove_watches(&mut self) {
        if let Some(watches) = self.watches.take() {
            watches.unregister(&self.node.slots).await;
        }
    }

    /// Ends the connection's transaction, watches, tracking, monitoring and subscriptions.
    pub async fn release_registrations(&mut self) {
        self.take_transaction();
        self.fence = Fence::default();
        self.remove_watches().await;
        self.stop_tracking();
        self.node.monitors.unregister(&self.client);
        let mut time_slice = TimeSlice::start();
        for kind in ChannelKind::ALL {
            let find_channel = || self.client.subscriptions.lock()[kind as usize].first().cloned();
            while let Some(channel) = find_channel() {
                self.node.slots.subscriptions.unsubscribe(kind, &channel, &self.client);
                time_slice.yield_if_exhausted().await;
            }
        }
        self.must_flush_messages = true;
    }
}
