//! Opens the [follower ports](crate::follower_ports) that the topology calls for.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::time::Duration;

use tokio::time::timeout;

use super::bind_socket;
use crate::config::replace_port;
use crate::node::Node;
use crate::replica_endpoint::EndpointRole;
use crate::replication::read_time;

/// Another process can take a free port before it is bound by its number.
const MAX_BIND_COUNT: usize = 3;
/// A port can become free without a change of the topology.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Passes each new socket to `accept_on`.
pub(super) async fn open_follower_ports(
    node: &'static Node,
    accept_on: impl Fn(TcpListener, EndpointRole),
) {
    let (own_id, mut reported_primaries) = (node.ownership.node_id, BTreeSet::new());
    let open_port = || {
        let bind_port = |number| bind_socket(&replace_port(&node.config.node.listen, number)).ok();
        let (socket, number) = match node.config.follower_ports.clone() {
            // Binding fails for the ports that are open already.
            Some(mut numbers) => numbers.find_map(|number| Some((bind_port(number)?, number))),
            // A socket that was bound to port 0 gets another port when an isolated node listens again.
            None => (0..MAX_BIND_COUNT).find_map(|_| {
                let number = bind_port(0)?.local_addr().ok()?.port();
                Some((bind_port(number)?, number))
            }),
        }?;
        accept_on(socket, EndpointRole::Follower(number));
        Some(number)
    };
    let mut topologies = node.controller.watch_topology();
    loop {
        let topology = topologies.borrow_and_update().clone();
        let mut primaries = topology.list_followed_primaries(own_id);
        // A library that prefers replicas would otherwise leave the owner's zone.
        if topology.has_read_replicas() && node.config.replica_listen.is_none() {
            primaries.insert(own_id);
        }
        let listed_replicas = topology.list_read_replicas(own_id);
        let ports = &node.ownership.follower_ports;
        let primaries = ports.assign_ports(read_time(), primaries, &listed_replicas, open_port);
        if !primaries.is_subset(&reported_primaries) {
            tracing::warn!(?primaries, "no port of --follower-ports is free for a read replica");
        }
        reported_primaries = primaries;
        if let Ok(Err(_)) = timeout(RETRY_INTERVAL, topologies.changed()).await {
            return;
        }
    }
}
