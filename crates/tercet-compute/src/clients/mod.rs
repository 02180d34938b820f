//! The part of each connection that other threads use, and the registry of connections.

mod description;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::task::Waker;
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use tercet_commands::{CommandSpec, get_all_commands};
use tercet_log::Time;
use tercet_pipeline::{
    ClientIdentity, ClientProfile, Outcome, ReportedSlots, UndeliveredWrites, WatchedKeys,
};
use tercet_resp::{Protocol, ReplyWriter};

pub(crate) use self::description::describe_client;
use crate::client_memory::{ClientMemory, UNCHARGED_BYTES};
use crate::config::ComputeConfig;
use crate::forwarding::OutcomeFormat;
use crate::replica_endpoint::EndpointRole;
use crate::replication::{ClockReading, read_time};
use crate::statistics::{Counter, RequestPhase};

const MAX_EXPECTED_MAILBOX_BYTES: usize = 1 << 20;
/// An older report may be wrong. Its client gets a new one when it needs that.
pub(crate) const MAX_MOVE_REPORT_AGE: Duration = Duration::from_secs(5);

pub(crate) type ClientId = u64;

/// Each report of a redirect in one turn of a connection holds this until it is confirmed or lost.
pub(crate) struct ReportTicket(pub Waker);

impl Drop for ReportTicket {
    fn drop(&mut self) {
        self.0.wake_by_ref();
    }
}

/// The endpoints of a client's socket.
#[derive(Clone, Copy)]
pub(crate) struct Endpoints {
    pub remote: SocketAddr,
    pub local: SocketAddr,
    pub file_descriptor: i32,
    pub role: EndpointRole,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum BlockState {
    #[default]
    NotBlocked,
    Blocked,
    UnblockedWithTimeout,
    UnblockedWithError,
    /// Waits for the end of CLIENT PAUSE.
    Paused,
}

/// What issued a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Client,
    Transaction,
    Script,
}

pub(crate) struct Login {
    pub arrival: ClockReading,
    /// `None` if the connection has become `default` without AUTH.
    pub password_digest: Option<String>,
}

/// What CLIENT LIST shows and seldom changes.
#[derive(Default)]
pub(crate) struct ClientDetails {
    pub name: String,
    pub user_name: String,
    /// The earlier users of a connection that has authenticated again while it was subscribed.
    pub subscriber_names: BTreeSet<String>,
    pub has_authenticated: bool,
    pub unconfirmed_login: Option<Login>,
    /// Change it through [`Client::update_identity`].
    pub identity: ClientIdentity,
    pub flags: BTreeSet<char>,
    pub has_used_shard_channels: bool,
    /// 0 for tracking without redirection.
    pub tracking_redirect: Option<ClientId>,
}

/// What CLIENT LIST shows and each batch changes. Only the connection's task writes it.
#[derive(Default)]
pub(crate) struct ClientActivity {
    pub last_input_ns: Counter,
    /// The command's index plus 1, or 0 before the first command.
    pub last_command: Counter,
    /// The number of queued commands plus 1, or 0 outside MULTI.
    pub transaction_length: Counter,
    pub transaction_bytes: Counter,
    pub input_bytes: Counter,
    pub output_bytes: Counter,
    /// The total in both directions.
    pub transferred_bytes: Counter,
    /// The memory that closing the connection frees, or 0 while a command or commit is pending.
    pub reclaimable_bytes: Counter,
    pub has_overcommit_permit: AtomicBool,
    pub awaits_memory: AtomicBool,
    pub awaits_metadata: AtomicBool,
    pub has_watches: AtomicBool,
    /// The kind of wait that an operation has ended in this turn.
    pub finished_wait: AtomicCell<Option<RequestPhase>>,
}

/// Encoded push messages that the connection's task has not taken yet.
#[derive(Default)]
struct Mailbox {
    messages: Vec<u8>,
    /// The length last taken. Allocating it at once saves the copies of growing the buffer.
    expected_length: usize,
    /// Rounded down, so that few messages change it.
    charged_bytes: usize,
    protocol: Protocol,
}

pub(crate) struct MoveReport {
    pub slots: ReportedSlots,
    /// The encoded SMIGRATED.
    pub push: Vec<u8>,
}

impl MoveReport {
    fn is_current(&self, now: Time) -> bool {
        now < self.slots.creation_time + MAX_MOVE_REPORT_AGE
    }
}

pub(crate) struct Client {
    pub id: ClientId,
    pub endpoints: Endpoints,
    pub creation_time: Time,
    /// Wakes the connection's task.
    pub waker: Waker,
    pub activity: ClientActivity,
    pub details: Mutex<ClientDetails>,
    /// The profile of `details.identity`.
    profile: AtomicCell<&'static ClientProfile>,
    pub block_state: AtomicCell<BlockState>,
    /// Indexed by `ChannelKind`. Locked after the subscription registry.
    pub subscriptions: Mutex<[BTreeSet<Vec<u8>>; 3]>,
    /// 0 exactly if there is no subscription.
    pub subscription_bytes: AtomicUsize,
    /// Until then, one read may be redirected to this node itself. `Time(0)` if none may.
    pub redirect_deadline: AtomicCell<Time>,
    /// Set for a tunnel.
    pub outcome_format: AtomicCell<Option<OutcomeFormat>>,
    /// The reports that wait for the end of a pipeline.
    pub undelivered_writes: Mutex<UndeliveredWrites>,
    pub has_undelivered_writes: AtomicBool,
    /// Valid while `activity.has_watches` is set.
    pub watched_keys: Mutex<WatchedKeys>,
    /// Set if the current turn has reported a redirect. A turn without one reads only the flag.
    pub report_ticket: Mutex<Option<Arc<ReportTicket>>>,
    pub has_report_ticket: AtomicBool,
    move_reports: Mutex<VecDeque<Arc<MoveReport>>>,
    has_move_reports: AtomicBool,
    mailbox: Mutex<Mailbox>,
    max_mailbox_bytes: usize,
    memory: &'static ClientMemory,
    has_messages: AtomicBool,
    are_messages_deferred: AtomicBool,
    is_publishing: AtomicBool,
    has_hung_up: AtomicBool,
    /// Unlike after a half-close, no reply can reach the client.
    pub is_reset: AtomicBool,
    /// The remaining requests get replies, but none may execute.
    pub are_requests_abandoned: AtomicBool,
    is_close_requested: AtomicBool,
    is_killed: AtomicBool,
}

impl Client {
    /// Call for the last reply of `replies`, which starts at `offset`. A tunnel's sender needs `outcome`.
    #[inline]
    pub fn add_outcome(&self, outcome: &Outcome, replies: &mut Vec<u8>, offset: usize) {
        if replies.get(offset) == Some(&b'-')
            && let Some(format) = self.outcome_format.load()
        {
            format.encode_outcome(outcome, replies, offset);
        }
    }

    /// Queues the message that `write` encodes. A client that lags past the limit is killed.
    pub fn push_message(&self, write: impl FnOnce(&mut ReplyWriter)) {
        let mailbox = &mut *self.mailbox.lock();
        if self.is_killed() {
            return;
        }
        if mailbox.messages.len() > self.max_mailbox_bytes {
            return self.kill_for_memory(self.empty_mailbox(mailbox).len(), "--max-push-buffer");
        }
        mailbox.messages.reserve(std::mem::take(&mut mailbox.expected_length));
        write(&mut ReplyWriter::new(&mut mailbox.messages, mailbox.protocol));
        let bytes = mailbox.messages.len() / UNCHARGED_BYTES * UNCHARGED_BYTES;
        if !self.memory.try_replace_charge(mailbox.charged_bytes, bytes, self.memory.limit_bytes) {
            return self.kill_for_memory(self.empty_mailbox(mailbox).len(), "--max-client-memory");
        }
        mailbox.charged_bytes = bytes;
        if !self.has_messages.load(Relaxed) {
            self.has_messages.store(true, Release);
            self.waker.wake_by_ref();
        }
    }

    #[inline]
    pub fn has_messages(&self) -> bool {
        self.has_messages.load(Acquire) && !self.are_messages_deferred.load(Relaxed)
    }

    /// Makes [`Self::has_messages`] false. Only the connection's task may call it.
    pub fn set_messages_deferred(&self, is_deferred: bool) {
        self.are_messages_deferred.store(is_deferred, Relaxed);
    }

    pub fn take_messages(&self) -> Vec<u8> {
        let mut mailbox = self.mailbox.lock();
        self.has_messages.store(false, Relaxed);
        mailbox.expected_length = mailbox.messages.len().min(MAX_EXPECTED_MAILBOX_BYTES);
        self.empty_mailbox(&mut mailbox)
    }

    fn empty_mailbox(&self, mailbox: &mut Mailbox) -> Vec<u8> {
        self.memory.release_charge(std::mem::take(&mut mailbox.charged_bytes));
        std::mem::take(&mut mailbox.messages)
    }

    /// Whether messages of this client's transaction or script are in the outbox.
    #[inline]
    pub fn is_publishing(&self) -> bool {
        self.is_publishing.load(Acquire)
    }

    pub fn set_publishing(&self, is_publishing: bool) {
        self.is_publishing.store(is_publishing, Release);
        self.waker.wake_by_ref();
    }

    pub fn queue_move_report(&self, report: Arc<MoveReport>) {
        let (mut reports, now) = (self.move_reports.lock(), read_time());
        reports.retain(|report| report.is_current(now));
        reports.push_back(report);
        self.has_move_reports.store(true, Release);
        self.waker.wake_by_ref();
    }

    #[inline]
    pub fn has_move_reports(&self) -> bool {
        self.has_move_reports.load(Acquire)
    }

    pub fn take_move_report(&self, now: Time) -> Option<Arc<MoveReport>> {
        let mut reports = self.move_reports.lock();
        reports.retain(|report| report.is_current(now));
        let report = reports.pop_front();
        self.has_move_reports.store(!reports.is_empty(), Release);
        report
    }

    #[inline]
    pub fn get_profile(&self) -> &'static ClientProfile {
        self.profile.load()
    }

    pub fn update_identity(&self, update: impl FnOnce(&mut ClientIdentity)) {
        let identity = &mut self.details.lock().identity;
        update(identity);
        self.profile.store(identity.find_profile());
    }

    /// Whether closing the connection could make its client send a watched transaction without WATCH.
    pub fn would_lose_watches(&self) -> bool {
        self.activity.has_watches.load(Relaxed)
    }

    pub fn is_on_follower_port(&self) -> bool {
        matches!(self.endpoints.role, EndpointRole::Follower(_))
    }

    /// Libraries connect to every listed replica, also if they read only from primaries.
    pub fn is_follower_reader(&self) -> bool {
        self.is_on_follower_port()
            && self.find_last_command().is_some_and(|spec| spec.is_pure_read())
    }

    pub fn find_last_command(&self) -> Option<&'static CommandSpec> {
        let index = self.activity.last_command.get().checked_sub(1)?;
        Some(get_all_commands()[index as usize])
    }

    /// Queues replies behind the earlier messages. The caller has reserved their memory.
    pub fn push_replies(&self, replies: &[u8]) {
        self.mailbox.lock().messages.extend_from_slice(replies);
        self.has_messages.store(true, Release);
        self.waker.wake_by_ref();
    }

    pub fn get_mailbox_bytes(&self) -> usize {
        self.mailbox.lock().messages.len()
    }

    pub fn get_protocol(&self) -> Protocol {
        self.mailbox.lock().protocol
    }

    pub fn set_protocol(&self, protocol: Protocol) {
        self.mailbox.lock().protocol = protocol;
    }

    /// Sets or clears a flag letter of CLIENT LIST.
    pub fn set_flag(&self, flag: char, is_set: bool) {
        let flags = &mut self.details.lock().flags;
        _ = if is_set { flags.insert(flag) } else { flags.remove(&flag) };
    }

    #[inline]
    pub fn is_subscribed(&self) -> bool {
        self.subscription_bytes.load(Relaxed) > 0
    }

    pub fn is_blocked(&self) -> bool {
        matches!(self.block_state.load(), BlockState::Blocked | BlockState::Paused)
    }

    /// Wakes the connection's task after `delay`.
    pub fn wake_after(&self, delay: Duration) {
        let waker = self.waker.clone();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            waker.wake();
        });
    }

    pub fn mark_input_closed(&self) {
        self.has_hung_up.store(true, Release);
    }

    #[inline]
    pub fn has_hung_up(&self) -> bool {
        self.has_hung_up.load(Acquire)
    }

    /// Whether the client may have given up, so that its parked commands must not execute.
    pub fn is_input_closed(&self) -> bool {
        self.has_hung_up() || self.is_close_requested()
    }

    /// Executes no further command, sends the replies of those executed, and closes.
    pub fn request_close(&self) {
        self.is_close_requested.store(true, Release);
        self.waker.wake_by_ref();
    }

    #[inline]
    pub fn is_close_requested(&self) -> bool {
        self.is_close_requested.load(Acquire)
    }

    /// Closes without sending anything more.
    pub fn kill(&self) {
        self.is_killed.store(true, Release);
        self.request_close();
    }

    #[cold]
    pub fn kill_for_memory(&self, held_bytes: usize, flag: &str) {
        let client = self.endpoints.remote;
        tracing::warn!(%client, held_bytes, "closing a connection that exceeds {flag}");
        self.kill();
    }

    #[inline]
    pub fn is_killed(&self) -> bool {
        self.is_killed.load(Acquire)
    }
}

#[derive(Default)]
pub(crate) struct Clients {
    clients: Mutex<BTreeMap<ClientId, Arc<Client>>>,
    last_id: AtomicU64,
}

impl Clients {
    pub fn register(
        &self,
        config: &ComputeConfig,
        memory: &'static ClientMemory,
        endpoints: Endpoints,
        waker: Waker,
    ) -> Arc<Client> {
        let client = Arc::new(Client {
            id: self.last_id.fetch_add(1, Relaxed) + 1,
            endpoints,
            creation_time: read_time(),
            waker,
            activity: ClientActivity::default(),
            details: Mutex::default(),
            profile: AtomicCell::new(ClientIdentity::default().find_profile()),
            block_state: AtomicCell::default(),
            subscriptions: Mutex::default(),
            subscription_bytes: AtomicUsize::new(0),
            redirect_deadline: AtomicCell::new(Time(0)),
            outcome_format: AtomicCell::new(None),
            undelivered_writes: Mutex::default(),
            has_undelivered_writes: AtomicBool::new(false),
            watched_keys: Mutex::default(),
            report_ticket: Mutex::default(),
            has_report_ticket: AtomicBool::new(false),
            move_reports: Mutex::default(),
            has_move_reports: AtomicBool::new(false),
            mailbox: Mutex::default(),
            max_mailbox_bytes: config.max_push_buffer.as_u64() as usize,
            memory,
            has_messages: AtomicBool::new(false),
            are_messages_deferred: AtomicBool::new(false),
            is_publishing: AtomicBool::new(false),
            has_hung_up: AtomicBool::new(false),
            is_reset: AtomicBool::new(false),
            are_requests_abandoned: AtomicBool::new(false),
            is_close_requested: AtomicBool::new(false),
            is_killed: AtomicBool::new(false),
        });
        client.activity.last_input_ns.set(client.creation_time.0);
        self.clients.lock().insert(client.id, client.clone());
        client
    }

    pub fn unregister(&self, id: ClientId) {
        self.clients.lock().remove(&id);
    }

    pub fn find(&self, id: ClientId) -> Option<Arc<Client>> {
        self.clients.lock().get(&id).filter(|client| !client.is_killed()).cloned()
    }

    /// The open connections, in the order of their IDs.
    pub fn collect_all(&self) -> Vec<Arc<Client>> {
        self.clients.lock().values().filter(|client| !client.is_killed()).cloned().collect()
    }
}
