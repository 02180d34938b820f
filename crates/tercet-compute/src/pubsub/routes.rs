//! To which nodes a node sends Pub/Sub messages.
//!
//! A large cluster is divided into groups by node ID. A publisher sends to the members of its own
//! group, and to one member of each other group, which relays to the rest. With 5,000 nodes, that
//! takes about 120 outgoing connections for each node.

use tercet_log::NodeId;

/// Up to this many peers, every message is sent directly.
const MAX_DIRECT_PEER_COUNT: usize = 128;
/// Groups do not depend on which nodes are up, so nodes with different topologies agree on them.
/// They are residues of the ID, which gives them equal sizes: a small group would have few relays.
const GROUP_COUNT: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    /// Receives this node's messages.
    Direct,
    /// Also receives the messages that this node relays.
    GroupMember,
    /// Relays this node's messages to its own group.
    Relay,
}

/// Returns `None` if messages reach `peer` through a relay.
pub(super) fn find_direct_route(own_id: NodeId, peer: NodeId, peer_count: usize) -> Option<Route> {
    if peer.0 % GROUP_COUNT == own_id.0 % GROUP_COUNT {
        return Some(Route::GroupMember);
    }
    (peer_count <= MAX_DIRECT_PEER_COUNT).then_some(Route::Direct)
}

/// `peers` are the other nodes that are up, in ascending order.
pub(super) fn select_routes(own_id: NodeId, peers: &[NodeId]) -> Vec<(NodeId, Route)> {
    let is_same_group =
        |left: &NodeId, right: &NodeId| left.0 % GROUP_COUNT == right.0 % GROUP_COUNT;
    let mut peers = peers.to_vec();
    peers.sort_by_key(|peer| peer.0 % GROUP_COUNT);
    let mut routes = Vec::new();
    for group in peers.chunk_by(is_same_group) {
        if let Some(route) = find_direct_route(own_id, group[0], peers.len()) {
            routes.extend(group.iter().map(|&peer| (peer, route)));
        } else {
            routes.push((group[own_id.0 as usize % group.len()], Route::Relay));
        }
    }
    routes
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn message_reaches_each_node_once_over_few_connections() {
        for id_count in [1, 90, 195, 5000] {
            let nodes: Vec<_> = (1..=id_count).filter(|id| id % 3 != 0).map(NodeId).collect();
            let list_peers =
                |own_id| Vec::from_iter(nodes.iter().copied().filter(|&id| id != own_id));
            let routes: BTreeMap<_, _> =
                nodes.iter().map(|&id| (id, select_routes(id, &list_peers(id)))).collect();
            let mut incoming_counts = BTreeMap::<NodeId, usize>::new();
            for (&publisher, own_routes) in &routes {
                let mut receivers = Vec::new();
                for &(peer, route) in own_routes {
                    *incoming_counts.entry(peer).or_default() += 1;
                    receivers.push(peer);
                    if route == Route::Relay {
                        let members =
                            routes[&peer].iter().filter(|entry| entry.1 == Route::GroupMember);
                        receivers.extend(members.map(|entry| entry.0));
                    }
                }
                receivers.sort_unstable();
                assert_eq!(receivers, list_peers(publisher));
                assert!(own_routes.len() <= 140);
            }
            assert!(incoming_counts.values().all(|&count| count <= 200));
        }
    }
}
