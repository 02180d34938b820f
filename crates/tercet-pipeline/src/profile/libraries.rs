//! The table from a library's name and version to its profile.

use std::time::Duration;

use super::{
    Callers, ClientProfile, DocumentedError, Fingerprint, MovePolicy, PipelineRetry,
    SelfRedirectRetry, ShardSubscriber, UnconfirmedError,
};
use crate::{FailoverRetry, Policy, ReplayRule};

/// StackExchange.Redis subscribes to this channel, and reloads the map on any message.
pub const STACK_EXCHANGE_CHANNEL: &[u8] = b"__Booksleeve_MasterChanged";

/// A client that sends nothing for this long after a request is taken to await each reply.
const IDLE_TIME: Duration = Duration::from_millis(800);

/// For libraries that retry about every 100 ms.
const PROMPT_RETRY_DURATION: Duration = Duration::from_secs(1);

/// Whether a script with `key` is one by which a BullMQ worker takes, keeps or ends a job. Such a script
/// checks the job's lock, so a retry is harmless. After an error, the job would stall and run again.
pub fn marks_repeatable_script(key: &[u8]) -> bool {
    key.ends_with(b":stalled")
}

/// Whether ioredis has chosen `name` for one of its own connections.
pub(super) fn is_automatic_connection_name(name: &[u8]) -> bool {
    name.starts_with(b"ioredis-cluster(")
}

/// What a connection has revealed about its library.
#[derive(Default)]
pub struct ClientIdentity {
    /// A wrapper may add a suffix, as in `ioredis(bullmq)`.
    pub library_name: String,
    pub library_version: String,
    /// The setting of CLIENT MAINT_NOTIFICATIONS.
    pub accepts_maintenance_pushes: bool,
    pub fingerprint: Fingerprint,
}

impl ClientIdentity {
    pub fn find_profile(&self) -> &'static ClientProfile {
        let name = self.library_name.split('(').next().unwrap_or_default();
        let major_version = self.library_version.split('.').next().unwrap_or_default();
        match (name, major_version) {
            ("", _) => match self.fingerprint {
                Fingerprint::Unknown => &UNNAMED,
                Fingerprint::LowerCaseCommands => &REDIS_RB_4,
                Fingerprint::LowerCaseInfo => &UNNAMED_IOREDIS,
                Fingerprint::LowerCaseHello => &UNNAMED_GO_REDIS,
                Fingerprint::LowerCaseHelloThenInfo => &UNNAMED_IOREDIS_6,
                Fingerprint::UpperCasePing => &REDISSON,
                Fingerprint::ClientIdThenServerInfo => &FRED,
            },
            ("go-redis", _) => &GO_REDIS,
            ("ioredis", "5") => &IOREDIS_5,
            ("ioredis", _) => &IOREDIS,
            ("iovalkey", _) => &UNNAMED_IOREDIS,
            ("jedis", _) if self.accepts_maintenance_pushes => &JEDIS_WITH_PUSHES,
            ("jedis", _) => &JEDIS,
            ("Lettuce", "6") => &LETTUCE_6,
            ("Lettuce", _) => &LETTUCE,
            ("node-redis", _) if self.accepts_maintenance_pushes => &NODE_REDIS_WITH_PUSHES,
            // node-redis 4 sends the version of its package `@redis/client`.
            ("node-redis", "1") => &NODE_REDIS_4,
            ("node-redis", _) => &NODE_REDIS,
            ("redis-py", "5" | "6") => &REDIS_PY_6,
            ("redis-py", _) => &REDIS_PY,
            ("redis-rs", _) => &REDIS_RS,
            ("predis", _) => &PREDIS,
            ("rueidis", _) => &CONFORMING,
            ("SE.Redis", _) => &STACK_EXCHANGE,
            ("tercet-loader", _) => &BULK_LOADER,
            ("valkey-py", _) => &VALKEY_PY,
            _ if name.starts_with("Glide") => &GLIDE,
            _ => &UNKNOWN,
        }
    }
}

/// The behaviour that the Redis Cluster specification expects. Each row lists its differences.
const CONFORMING: ClientProfile = ClientProfile {
    pipeline_retry: PipelineRetry::RefusedRequests,
    forwarding: None,
    self_redirect_retry: SelfRedirectRetry::Unsupported,
    failover_retry: FailoverRetry::UNGUARDED,
    callers: Callers::Several,
    unconfirmed_error: UnconfirmedError::ClusterDown,
    documented_error: None,
    move_policy: MovePolicy::Unsubscribe,
    shard_subscriber: ShardSubscriber::Owner,
    repeats_unanswered_writes: false,
    keeps_received_replies: false,
    repeats_without_closing: false,
    probes_for_shard_channels: false,
    repeats_pipeline_after_first_error: false,
    repeats_failures_after_first_error: false,
    repeats_writes_after_cluster_down: false,
    repeats_empty_replies: false,
    retries_at_once: false,
    reconnects_between_calls: false,
    replay_rule: None,
    leaves_silent_node: false,
    overtakes_forwarded_writes: false,
    overtakes_redirected_writes: false,
    scatters_retries: false,
    stays_after_cluster_down: false,
    asks_same_node_for_map: false,
    fails_requests_on_map_reload: false,
    reorders_on_first_redirect: false,
    half_closes_on_slot_loss: false,
    routes_watch_separately: false,
    repeats_queued_commands_singly: false,
    repeats_multi_alone: false,
    reads_push_inside_pipeline: false,
    resubscribes_once: false,
    moves_channels_on_map_reload: false,
    drops_failed_node_in_scan: false,
    expects_valkey_json: false,
    may_loop_on_redirects: false,
    may_inspect_listed_keys: false,
    is_bulk_load: false,
};

/// A library whose name is not in the table. Several known ones repeat a whole pipeline, so this may.
const UNKNOWN: ClientProfile = ClientProfile {
    repeats_unanswered_writes: true,
    pipeline_retry: PipelineRetry::WholeAfterAnyRefusal,
    forwarding: Some(Policy::AfterWrite),
    ..CONFORMING
};

/// redis-cli and phpredis, among others.
const UNNAMED: ClientProfile = ClientProfile {
    callers: Callers::PresumablyOne,
    unconfirmed_error: UnconfirmedError::ClusterDownIfIdle(IDLE_TIME),
    may_loop_on_redirects: true,
    may_inspect_listed_keys: true,
    ..CONFORMING
};

const BULK_LOADER: ClientProfile = ClientProfile { is_bulk_load: true, ..UNNAMED };

const FRED: ClientProfile = ClientProfile {
    overtakes_redirected_writes: true,
    repeats_unanswered_writes: true,
    unconfirmed_error: UnconfirmedError::Never,
    reorders_on_first_redirect: true,
    may_inspect_listed_keys: false,
    ..UNNAMED
};

const GLIDE: ClientProfile = ClientProfile {
    overtakes_redirected_writes: true,
    repeats_unanswered_writes: true,
    expects_valkey_json: true,
    // It repeats no request that has timed out, except a batch that it could not write.
    replay_rule: Some(ReplayRule::AfterBackoff),
    failover_retry: FailoverRetry {
        uses_random_nodes: true,
        ..FailoverRetry::from_duration(PROMPT_RETRY_DURATION)
    },
    repeats_queued_commands_singly: true,
    // Its requests time out after 250 ms.
    unconfirmed_error: UnconfirmedError::RedirectIfIdle(Duration::from_millis(100)),
    documented_error: Some(DocumentedError::LostWatch),
    move_policy: MovePolicy::KeepUntilDrain,
    stays_after_cluster_down: true,
    routes_watch_separately: true,
    ..CONFORMING
};

const GO_REDIS: ClientProfile = ClientProfile {
    repeats_unanswered_writes: true,
    // It asks for maintenance pushes, but by default does not act on them.
    self_redirect_retry: SelfRedirectRetry::InOrder,
    callers: Callers::One,
    move_policy: MovePolicy::Keep,
    shard_subscriber: ShardSubscriber::AnyNode,
    repeats_pipeline_after_first_error: true,
    repeats_queued_commands_singly: true,
    reads_push_inside_pipeline: true,
    ..CONFORMING
};

/// go-redis sends no name before version 9.1, or with `DisableIdentity`. ioredis 6 without a name and
/// without its ready check looks the same.
const UNNAMED_GO_REDIS: ClientProfile = ClientProfile {
    self_redirect_retry: SelfRedirectRetry::Unsupported,
    callers: Callers::PresumablyOne,
    unconfirmed_error: UNNAMED.unconfirmed_error,
    ..GO_REDIS
};

const IOREDIS: ClientProfile = ClientProfile {
    overtakes_redirected_writes: true,
    repeats_unanswered_writes: true,
    keeps_received_replies: true,
    // Its retries await a reload of the map, which takes 1 s for each silent node that it asks. It
    // closes the connection to such a node, and repeats those requests, 2 s after that.
    failover_retry: FailoverRetry {
        uses_random_nodes: true,
        duration: PROMPT_RETRY_DURATION,
        duration_after_silence: Duration::from_millis(3500),
    },
    // It does so if MULTI is in upper case.
    repeats_queued_commands_singly: true,
    pipeline_retry: PipelineRetry::WholeIfErrorsAreEqual,
    forwarding: Some(Policy::MultiSlotPipelines),
    self_redirect_retry: SelfRedirectRetry::OnNewConnection,
    unconfirmed_error: UnconfirmedError::Never,
    documented_error: Some(DocumentedError::LostWatch),
    leaves_silent_node: true,
    scatters_retries: true,
    half_closes_on_slot_loss: true,
    routes_watch_separately: true,
    ..CONFORMING
};

const IOREDIS_5: ClientProfile = ClientProfile {
    repeats_queued_commands_singly: false,
    // It repeats the read on the same connection, behind the writes that it has sent meanwhile.
    self_redirect_retry: SelfRedirectRetry::Unsupported,
    // It can also take `sunsubscribe` for a reply, and throw an uncaught exception.
    move_policy: MovePolicy::CloseConnection,
    resubscribes_once: true,
    ..IOREDIS
};

/// ioredis sends no name in early versions of 5, or with `disableClientInfo`, and neither does its fork
/// iovalkey. Version 6 looks the same with RESP2.
const UNNAMED_IOREDIS: ClientProfile =
    ClientProfile { repeats_queued_commands_singly: true, ..IOREDIS_5 };

/// A self-redirect is safe only for a known version.
const UNNAMED_IOREDIS_6: ClientProfile =
    ClientProfile { self_redirect_retry: SelfRedirectRetry::Unsupported, ..IOREDIS };

const JEDIS: ClientProfile = ClientProfile {
    repeats_unanswered_writes: true,
    keeps_received_replies: true,
    forwarding: Some(Policy::Pipelines),
    callers: Callers::One,
    move_policy: MovePolicy::Keep,
    shard_subscriber: ShardSubscriber::AnyNode,
    ..CONFORMING
};

const JEDIS_WITH_PUSHES: ClientProfile =
    ClientProfile { move_policy: MovePolicy::KeepUntilDrain, ..JEDIS };

const LETTUCE: ClientProfile = ClientProfile {
    overtakes_redirected_writes: true,
    repeats_unanswered_writes: true,
    keeps_received_replies: true,
    replay_rule: Some(ReplayRule::OnReconnection),
    move_policy: MovePolicy::Keep,
    shard_subscriber: ShardSubscriber::AnyNode,
    ..CONFORMING
};

const LETTUCE_6: ClientProfile =
    ClientProfile { forwarding: Some(Policy::AllWithSelfRedirects), ..LETTUCE };

const NODE_REDIS: ClientProfile = ClientProfile {
    overtakes_redirected_writes: true,
    stays_after_cluster_down: true,
    asks_same_node_for_map: true,
    fails_requests_on_map_reload: true,
    ..CONFORMING
};

const NODE_REDIS_4: ClientProfile = ClientProfile {
    // The executed requests that it repeats with a redirected one would seem to have overtaken that.
    overtakes_redirected_writes: false,
    pipeline_retry: PipelineRetry::WholeAfterRedirect,
    forwarding: Some(Policy::AfterWrite),
    documented_error: Some(DocumentedError::PartialPipeline),
    ..NODE_REDIS
};

const NODE_REDIS_WITH_PUSHES: ClientProfile = ClientProfile {
    forwarding: Some(Policy::UntilNotified),
    // SMIGRATED moves them. `sunsubscribe` makes it destroy the commands in flight to a drained node.
    move_policy: MovePolicy::Keep,
    leaves_silent_node: true,
    overtakes_forwarded_writes: true,
    ..NODE_REDIS
};

const PREDIS: ClientProfile = ClientProfile { repeats_unanswered_writes: true, ..CONFORMING };

const REDIS_PY: ClientProfile = ClientProfile {
    shard_subscriber: ShardSubscriber::OwnerOrLeavingNode,
    resubscribes_once: true,
    reads_push_inside_pipeline: true,
    moves_channels_on_map_reload: true,
    repeats_empty_replies: false,
    forwarding: None,
    ..VALKEY_PY
};

const REDIS_PY_6: ClientProfile = ClientProfile {
    reads_push_inside_pipeline: true,
    moves_channels_on_map_reload: true,
    ..VALKEY_PY
};

/// Libraries that repeat only the redirected requests look the same.
const REDIS_RB_4: ClientProfile = ClientProfile {
    repeats_unanswered_writes: true,
    pipeline_retry: PipelineRetry::WholeAfterRedirect,
    forwarding: Some(Policy::AfterWrite),
    reconnects_between_calls: true,
    ..UNNAMED
};

/// It follows a self-redirect, but stops all its requests if it then asks a silent node for the map.
const REDIS_RS: ClientProfile = ClientProfile {
    repeats_unanswered_writes: true,
    // It repeats a transaction without its WATCH.
    // Its retries are 1.28 s apart. Those of a write to a silent node came 2.5 s after the failure.
    failover_retry: FailoverRetry {
        duration_after_silence: Duration::from_secs(3),
        ..FailoverRetry::from_duration(Duration::from_millis(1500))
    },
    routes_watch_separately: true,
    pipeline_retry: PipelineRetry::WholeAfterAnyRefusal,
    forwarding: Some(Policy::AfterWrite),
    unconfirmed_error: UnconfirmedError::RedirectIfIdle(IDLE_TIME),
    documented_error: Some(DocumentedError::PartialPipeline),
    move_policy: MovePolicy::CloseIfOnlySubscribing,
    ..CONFORMING
};

/// Any client that starts with PING looks the same.
const REDISSON: ClientProfile = ClientProfile {
    repeats_unanswered_writes: true,
    repeats_without_closing: true,
    probes_for_shard_channels: true,
    repeats_failures_after_first_error: true,
    ..UNNAMED
};

const STACK_EXCHANGE: ClientProfile = ClientProfile {
    overtakes_redirected_writes: true,
    forwarding: Some(Policy::Transactions),
    leaves_silent_node: true,
    overtakes_forwarded_writes: true,
    ..CONFORMING
};

const VALKEY_PY: ClientProfile = ClientProfile {
    overtakes_redirected_writes: true,
    repeats_unanswered_writes: true,
    // It does so if MULTI and EXEC are commands of a plain pipeline.
    repeats_queued_commands_singly: true,
    repeats_multi_alone: true,
    callers: Callers::One,
    move_policy: MovePolicy::Keep,
    shard_subscriber: ShardSubscriber::AnyNode,
    stays_after_cluster_down: true,
    repeats_writes_after_cluster_down: true,
    repeats_empty_replies: true,
    forwarding: Some(Policy::RepeatedRedirects),
    retries_at_once: true,
    drops_failed_node_in_scan: true,
    ..CONFORMING
};
