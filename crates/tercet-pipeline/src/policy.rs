//! Which of a library's requests are forwarded instead of redirected.

use std::time::Duration;

use tercet_commands::{CommandSpec, Handler, ServerCommand};

/// Covers the delay of a notification, and the client's reaction to it.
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
    /// Everything, for this long after the slot has left, and until the pipeline ends. node-redis is sent SMIGRATED meanwhile.
    /// A MOVED would fail its pipeline, and the commands in flight to a node without slots.
    Temporary(Duration),
    /// Everything, while some reads get a MOVED that names this node, which can trigger a reload.
    /// Lettuce 6 refuses a redirect to a node that is not in its map.
    AllWithSelfRedirects,
    /// Reads of this node's former slots, just after a SCAN, which lists their keys too.
    /// `redis-cli --bigkeys` and `--hotkeys` exit on MOVED.
    ListedKeys,
    /// Reads of the slots that the connection watches. After a MOVED, ioredis and GLIDE would send
    /// the transaction to the new owner, where it has no WATCH. The next WATCH is redirected.
    WatchedSlots,
}

impl Policy {
    /// For a library that sends the whole of a partly redirected pipeline again.
    pub const WHOLE_PIPELINES: Self = Self::Temporary(SETTLING_DURATION);
    /// For a library that reloads its map on SMIGRATED.
    pub const UNTIL_NOTIFIED: Self = Self::Temporary(NOTIFICATION_TIMEOUT);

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
            Self::Temporary(duration) if absence > duration => None,
            Self::WatchedSlots if absence > WATCH_TIMEOUT => None,
            Self::MultiSlotPipelines if absence <= SETTLING_DURATION => {
                Some(Self::Temporary(SETTLING_DURATION))
            }
            // It also fails a command that is redirected to a node to which it is not connected yet.
            Self::Transactions if absence <= NOTIFICATION_TIMEOUT => {
                Some(Self::Temporary(NOTIFICATION_TIMEOUT))
            }
            _ => Some(self),
        }
    }
}
