//! Which of a library's requests are forwarded instead of redirected.

use std::time::Duration;

use tercet_commands::{CommandSpec, Handler, ServerCommand};

/// Covers the delay of a message on StackExchange.Redis's channel, and the client's reaction to it.
const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(2);
/// ioredis gets no MOVED until the pipelines that it queued during a handoff have been sent, and the
/// slot map is no longer delayed. It would reject the former, and use up its retries on the latter.
const SETTLING_DURATION: Duration = Duration::from_millis(500);
/// A client can leave a WATCH open for good, since its UNWATCH may go to any node.
const WATCH_TIMEOUT: Duration = Duration::from_secs(10);

/// A forwarded request teaches the client nothing, so each policy leaves it a way to the new map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    /// Pipelines that use several slots. ioredis sends one again only if all its errors are equal.
    /// Its busy connections look the same, so one request per second is still redirected.
    MultiSlotPipelines,
    /// All but a command that arrives alone. Jedis passes a MOVED in a pipeline to the application.
    Pipelines,
    /// StackExchange.Redis never sends a transaction again. It is notified on a Pub/Sub channel.
    Transactions,
    /// Every request that a tunnel can carry.
    Everything,
    /// Everything, until the client [has had SMIGRATED](super::move_reports) and its pipeline has ended.
    /// A MOVED would fail node-redis's pipeline, and its commands in flight to a node without slots.
    UntilNotified,
    /// What [may follow an executed write](crate::order::ExecutedWrites) in a pipeline, for a library that
    /// sends the whole of a partly redirected pipeline again.
    AfterWrite,
    /// Everything, while some reads get a MOVED that names this node, which can trigger a reload.
    /// Lettuce 6 refuses a redirect to a node that is not in its map.
    AllWithSelfRedirects,
    /// All but the first request of a host in 200 ms. If two threads of valkey-py get the same MOVED, it takes
    /// the new owner for a replica, and omits it from the commands for all primaries.
    RepeatedRedirects,
    /// Reads of this node's former slots, just after a SCAN, which lists their keys too.
    /// `redis-cli --bigkeys` and `--hotkeys` exit on MOVED.
    ListedKeys,
    /// Reads of the slots that the connection watches. After a MOVED, ioredis and GLIDE would send
    /// the transaction to the new owner, where it has no WATCH. The next WATCH is redirected.
    WatchedSlots,
}

impl Policy {
    pub fn covers_command(self, spec: &CommandSpec) -> bool {
        match self {
            Self::Transactions => matches!(spec.handler, Handler::Server(ServerCommand::Exec)),
            Self::ListedKeys | Self::WatchedSlots => {
                spec.is_pure_read() && matches!(spec.handler, Handler::Data(_))
            }
            _ => true,
        }
    }

    /// The policy for a slot that this node last served `absence` ago.
    pub fn apply_absence(self, absence: Duration) -> Option<Self> {
        match self {
            Self::WatchedSlots if absence > WATCH_TIMEOUT => None,
            Self::MultiSlotPipelines if absence <= SETTLING_DURATION => Some(Self::Everything),
            // It also fails a command that is redirected to a node to which it is not connected yet.
            Self::Transactions if absence <= NOTIFICATION_TIMEOUT => Some(Self::Everything),
            _ => Some(self),
        }
    }
}
