//! What a client library does, as named behaviours. Only [`libraries`] knows the libraries' names.

mod fingerprint;
mod libraries;

use std::time::Duration;

pub use self::fingerprint::Fingerprint;
pub use self::libraries::{ClientIdentity, STACK_EXCHANGE_CHANNEL, marks_repeatable_script};
use crate::{FailoverRetry, Policy, ReplayRule};

/// What the library sends again after a part of a pipeline was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PipelineRetry {
    /// At most the refused requests.
    RefusedRequests,
    /// The whole pipeline, which may use any slots, if its first error is MOVED.
    WholeAfterRedirect,
    /// The whole pipeline, which has one slot, after any retryable error.
    WholeAfterAnyRefusal,
    /// The whole pipeline, if all its errors have the same text and none of its writes has executed.
    /// A pipeline may use any slots of one node.
    WholeIfErrorsAreEqual,
}

/// How the library repeats a read whose MOVED names the same node. It then reloads its slot map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SelfRedirectRetry {
    /// Not known to be safe, so it gets no such redirect after a takeover.
    Unsupported,
    /// Before its caller's next request.
    InOrder,
    /// On a connection that replaces the redirected one.
    OnNewConnection,
}

/// Whose requests one connection carries at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Callers {
    One,
    PresumablyOne,
    Several,
}

/// The retryable error for a command without keys, if the node cannot confirm its users and functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnconfirmedError {
    /// None. The library leaves a node that has closed its connections.
    Never,
    ClusterDown,
    /// CLUSTERDOWN, once no request has followed for this long. The retry would follow such a request.
    ClusterDownIfIdle(Duration),
    /// The same, but MOVED if any node can execute the command.
    RedirectIfIdle(Duration),
}

/// What becomes of the library's shard subscriptions when their slot leaves a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MovePolicy {
    /// Send `sunsubscribe`, as Redis does.
    Unsubscribe,
    /// The library ignores `sunsubscribe`, and subscribes again when its connection closes. It does
    /// so after a reload of its map too, without unsubscribing, so a feed would cause duplicates.
    CloseConnection,
    /// Close a connection that carries no commands. On another, their MOVED renews the subscriptions.
    CloseIfOnlySubscribing,
    /// Keep the subscription, on a feed, until the node is drained. The library follows
    /// `sunsubscribe`, but only after a delay.
    KeepUntilDrain,
    /// The library ignores `sunsubscribe`.
    Keep,
}

/// Which nodes accept the library's SSUBSCRIBE for a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardSubscriber {
    Owner,
    /// After a reconnection it subscribes by its old map, or names channels of several slots.
    AnyNode,
    /// It also subscribes on the owner, and can forget the subscription on a node that stays.
    OwnerOrLeavingNode,
}

/// A transient error that the library's applications handle besides TRYAGAIN, CLUSTERDOWN and
/// UNKNOWNOUTCOME, because a release has documented it. Any other must have one of those codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DocumentedError {
    /// ERR for a request directly behind an executed write for its slot.
    PartialPipeline,
    /// EXECABORT for a transaction that may have lost its WATCH.
    LostWatch,
}

/// The behaviours of a client library, as far as they decide a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientProfile {
    pub pipeline_retry: PipelineRetry,
    /// `None` if the library follows MOVED in every use.
    pub forwarding: Option<Policy>,
    pub self_redirect_retry: SelfRedirectRetry,
    pub failover_retry: FailoverRetry,
    pub callers: Callers,
    pub unconfirmed_error: UnconfirmedError,
    pub documented_error: Option<DocumentedError>,
    pub move_policy: MovePolicy,
    pub shard_subscriber: ShardSubscriber,
    /// After a closed connection or a timeout, it may send a write again that has had no reply.
    pub repeats_unanswered_writes: bool,
    /// It then repeats none whose reply it has read. Others may repeat the whole pipeline.
    pub keeps_received_replies: bool,
    /// After a timeout of 3 s it repeats a write on another connection, and leaves the first one open.
    pub repeats_without_closing: bool,
    /// It loses its sharded subscriptions when their slot moves, and uses them for its caches unless
    /// `PUBSUB SHARDNUMSUB` fails without a channel, or with the channel `0`.
    pub probes_for_shard_channels: bool,
    /// If a node's first reply is TRYAGAIN or CLUSTERDOWN, it repeats all of that node's requests.
    pub repeats_pipeline_after_first_error: bool,
    /// If a node's first error is retryable, it repeats all that have failed, also with UNKNOWNOUTCOME.
    pub repeats_failures_after_first_error: bool,
    /// After CLUSTERDOWN in a pipeline it repeats writes that have or may have taken effect, also on
    /// other nodes. After TRYAGAIN it repeats only the refused requests.
    pub repeats_writes_after_cluster_down: bool,
    /// After a node's failure, it repeats a pipeline's writes on all nodes if their replies were 0 or null.
    pub repeats_empty_replies: bool,
    /// Its first retries after TRYAGAIN have no delay, and use the same connection.
    pub retries_at_once: bool,
    /// If its connection closes, it repeats a command or pipeline of which it has read no reply, and
    /// fails any other.
    pub reconnects_between_calls: bool,
    /// Set if it keeps the requests for a failed node, and sends them to that address once it answers.
    pub replay_rule: Option<ReplayRule>,
    /// It learns of a takeover from other nodes while the former owner has its unanswered requests, and
    /// its callers can then write to the new owner.
    pub leaves_silent_node: bool,
    /// It can learn of a planned move while the former owner forwards its writes, and its callers expect
    /// their order without awaiting each reply.
    pub overtakes_forwarded_writes: bool,
    /// It can send a write straight to a slot's owner while an earlier one of the same caller gets MOVED.
    pub overtakes_redirected_writes: bool,
    /// After TRYAGAIN, or a MOVED that names a failed node, it sends each request to a random node.
    pub scatters_retries: bool,
    /// After CLUSTERDOWN it asks no other node for the map, and would stay in a partitioned zone.
    pub stays_after_cluster_down: bool,
    /// After MOVED it asks the same node for the map, and others only if that fails.
    pub asks_same_node_for_map: bool,
    /// When it reloads its map after MOVED, it fails its requests in flight to a node without slots.
    pub fails_requests_on_map_reload: bool,
    /// On its first MOVED it drops a node without slots, and repeats its unanswered requests first.
    pub reorders_on_first_redirect: bool,
    /// It half-closes its connection to a node without slots, and still expects the redirects.
    pub half_closes_on_slot_loss: bool,
    /// It routes WATCH and MULTI separately, so after a change of owner it sends the latter alone.
    pub routes_watch_separately: bool,
    /// It repeats only the refused commands of a transaction, unless EXEC is refused.
    pub repeats_queued_commands_singly: bool,
    /// After a lost connection it does so with MULTI too, whose reply it otherwise never awaits.
    pub repeats_multi_alone: bool,
    /// It reads a push after it has routed a pipeline's first request. The later ones would follow
    /// the new map, and overtake that one's redirect. Or it takes the push for that request's reply.
    pub reads_push_inside_pipeline: bool,
    /// After a closed connection it sends SSUBSCRIBE again only once, so an error ends the subscription.
    pub resubscribes_once: bool,
    /// It moves its shard channels only when it reloads its map.
    pub moves_channels_on_map_reload: bool,
    /// It drops a node that fails during its first round of SCAN calls, and keeps the others' replies.
    pub drops_failed_node_in_scan: bool,
    /// Its JSON helpers expect the replies of Valkey JSON in RESP3, and not those of RedisJSON.
    pub expects_valkey_json: bool,
    /// It may never reopen a failed connection, and ask another node for that one's slots without end.
    pub may_loop_on_redirects: bool,
    /// It may be a tool that reads the keys that SCAN has listed, and exits on MOVED.
    pub may_inspect_listed_keys: bool,
    /// It loads a data set, so its writes may wait for the slowest replica.
    pub is_bulk_load: bool,
}

impl ClientProfile {
    /// If not, [`must_hold_write`](crate::PipelineState::must_hold_write) is always false.
    #[inline]
    pub fn may_hold_writes(&self) -> bool {
        self.overtakes_forwarded_writes || self.failover_retry.uses_random_nodes
    }

    /// Whether a MOVED makes the connection's only caller repeat the requests for other slots too.
    pub fn repeats_other_slots_after_redirect(&self) -> bool {
        self.pipeline_retry == PipelineRetry::WholeAfterRedirect && self.callers != Callers::Several
    }

    /// The same for a shared connection, on which the later requests cannot be refused. If not,
    /// [`must_hold_redirect`](crate::PipelineState::must_hold_redirect) is always false.
    #[inline]
    pub fn needs_held_redirects(&self) -> bool {
        self.pipeline_retry == PipelineRetry::WholeAfterRedirect && self.callers == Callers::Several
    }

    /// Whether the library cannot repeat only the refused part of a pipeline, whatever the error.
    pub fn repeats_whole_pipelines(&self) -> bool {
        use PipelineRetry::*;
        matches!(self.pipeline_retry, WholeAfterAnyRefusal | WholeIfErrorsAreEqual)
    }

    /// Whether a request for another slot proves that a pipeline has ended.
    pub fn has_single_slot_pipelines(&self) -> bool {
        self.pipeline_retry == PipelineRetry::WholeAfterAnyRefusal
    }

    /// Whether a retryable error makes the library repeat the executed writes of the same pipeline.
    pub fn repeats_executed_writes(&self, is_redirect: bool) -> bool {
        match self.pipeline_retry {
            PipelineRetry::WholeAfterAnyRefusal => true,
            PipelineRetry::WholeAfterRedirect => is_redirect,
            PipelineRetry::RefusedRequests | PipelineRetry::WholeIfErrorsAreEqual => false,
        }
    }
}
