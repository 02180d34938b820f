//! What becomes of a library's shard subscriptions when their slot leaves this node.

use tercet_commands::{Handler, ServerCommand};
use tercet_pipeline::{MovePolicy, ShardSubscriber};

use crate::clients::Client;

/// The policy of `client`'s library, with [`MovePolicy::CloseIfOnlySubscribing`] resolved.
pub(super) fn find_move_policy(client: &Client) -> MovePolicy {
    match client.get_profile().move_policy {
        MovePolicy::CloseIfOnlySubscribing if is_only_subscribing(client) => {
            MovePolicy::CloseConnection
        }
        MovePolicy::CloseIfOnlySubscribing => MovePolicy::Unsubscribe,
        policy => policy,
    }
}

/// Whether SSUBSCRIBE is accepted for any slots.
pub(crate) fn may_subscribe_anywhere(client: &Client, is_node_leaving: bool) -> bool {
    match client.get_profile().shard_subscriber {
        ShardSubscriber::Owner => false,
        ShardSubscriber::AnyNode => true,
        ShardSubscriber::OwnerOrLeavingNode => is_node_leaving,
    }
}

/// Whether the last command is one that a library sends by itself, while it reloads its map.
fn is_only_subscribing(client: &Client) -> bool {
    use ServerCommand::{ClusterSlots, Ping, Ssubscribe};
    let handler = client.find_last_command().map(|spec| spec.handler);
    matches!(handler, Some(Handler::Server(ClusterSlots | Ping | Ssubscribe)))
}
