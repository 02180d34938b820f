//! Leaves the disk's last mark with the controllers at SIGTERM, so that it outlasts a reboot (I9).

use std::time::Duration;

use tercet_cluster::{ControllerError, Topology, format_final_mark_key};
use tercet_log::NodeId;
use tokio::time::timeout;

use super::Server;
use crate::node::VolatileMark;

/// Writes wait meanwhile, and closed connections would let their owners continue sooner.
const STORE_TIMEOUT: Duration = Duration::from_secs(1);

/// Ends the node's replies. The process must exit afterwards.
pub(super) async fn store_final_mark(server: &Server) {
    let Some(mark) = server.node.seal_mark() else { return };
    let key = format_final_mark_key(server.node.id());
    let store_mark = async {
        loop {
            let revision =
                server.controller.get_topology().metadata.get(&key).map(|entry| entry.revision);
            let value = Some(mark.encode().to_vec().into());
            match server.controller.swap_metadata(key.clone(), revision, value).await {
                Err(ControllerError::RevisionMismatch) => {}
                result => return result,
            }
        }
    };
    if !matches!(timeout(STORE_TIMEOUT, store_mark).await, Ok(Ok(()))) {
        tracing::warn!("cannot store the disk's mark; after a reboot it needs both peers");
    }
}

pub(super) fn find_final_mark(topology: &Topology, node: NodeId) -> Option<VolatileMark> {
    let value = &topology.metadata.get(&format_final_mark_key(node))?.value;
    Some(VolatileMark::decode(value[..].try_into().ok()?))
}
