//! The storage nodes whose last read of the log has timed out. Other replicas are preferred to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_log::NodeId;
use tokio::time::Instant;

const RETENTION: Duration = Duration::from_mins(5);

/// Clones share the nodes.
#[derive(Clone, Default)]
pub struct SlowNodes(Arc<Mutex<BTreeMap<NodeId, Instant>>>);

impl SlowNodes {
    pub(crate) fn record_read(&self, node: NodeId, has_timed_out: bool) {
        let mut timeout_times = self.0.lock();
        match has_timed_out {
            true => timeout_times.insert(node, Instant::now()),
            false => timeout_times.remove(&node),
        };
    }

    pub(crate) fn list_nodes(&self) -> BTreeSet<NodeId> {
        let mut timeout_times = self.0.lock();
        timeout_times.retain(|_, time| time.elapsed() < RETENTION);
        timeout_times.keys().copied().collect()
    }
}
