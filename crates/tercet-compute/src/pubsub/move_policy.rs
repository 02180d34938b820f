//! What becomes of a library's shard subscriptions when their slot leaves this node.

use tercet_commands::{Handler, ServerCommand};

use crate::clients::Client;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MovePolicy {
    /// Send `sunsubscribe`, as Redis does.
    Unsubscribe,
    /// The library ignores `sunsubscribe`, and subscribes again when its connection closes. It does
    /// so after a reload of its map too, without unsubscribing, so a feed would cause duplicates.
    CloseConnection,
    /// Keep the subscription, on a [feed](super::feeds), until this node is drained. The library
    /// follows `sunsubscribe`, but only after a delay.
    KeepUntilDrain,
    /// The library ignores `sunsubscribe`.
    Keep,
}

impl MovePolicy {
    pub fn from_client(client: &Client) -> Self {
        let details = client.details.lock();
        match details.get_library() {
            // It can also take `sunsubscribe` for a reply, and throw an uncaught exception.
            "ioredis" if details.library_version.starts_with("5.") => Self::CloseConnection,
            // If the connection also carries commands, their MOVED makes it subscribe again.
            "redis-rs" if is_only_subscribing(client) => Self::CloseConnection,
            // SMIGRATED moves them. `sunsubscribe` makes it destroy the commands in flight to a drained node.
            "node-redis" if details.accepts_maintenance_pushes => Self::Keep,
            "jedis" if details.accepts_maintenance_pushes => Self::KeepUntilDrain,
            library if library.starts_with("Glide") => Self::KeepUntilDrain,
            "go-redis" | "jedis" | "Lettuce" | "redis-py" | "valkey-py" => Self::Keep,
            _ => Self::Unsubscribe,
        }
    }
}

/// Whether SSUBSCRIBE is accepted for any slots. After a reconnection, these libraries subscribe by
/// their old map, and Lettuce names all of a connection's channels in one command.
pub(crate) fn may_subscribe_anywhere(client: &Client, is_node_leaving: bool) -> bool {
    let details = client.details.lock();
    match (details.get_library(), details.library_version.split('.').next()) {
        ("go-redis" | "jedis" | "Lettuce" | "valkey-py", _) | ("redis-py", Some("5" | "6")) => true,
        // It also subscribes on the owner, and can forget the subscription on a node that stays.
        ("redis-py", _) => is_node_leaving,
        _ => false,
    }
}

/// Whether the last command is one that redis-rs sends by itself, while it reloads its map.
fn is_only_subscribing(client: &Client) -> bool {
    use ServerCommand::{ClusterSlots, Ping, Ssubscribe};
    let handler = client.find_last_command().map(|spec| spec.handler);
    matches!(handler, Some(Handler::Server(ClusterSlots | Ping | Ssubscribe)))
}
