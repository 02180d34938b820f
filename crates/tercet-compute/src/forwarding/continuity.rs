//! Whether the requests in this node's sockets are recent.
//!
//! A node that was paused or cut off finds requests that their clients have long repeated elsewhere.
//! Forwarding them would overwrite later writes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::{Mutex, RwLock};
use tercet_cluster::{ComputeNode, Topology};
use tercet_log::Time;
use tercet_pipeline::{BACKLOG_DURATION, ConnectionLoss, ListedOwners};
use tokio::time::Instant;

/// What peers have shown a node that hears from no controller.
#[derive(Default)]
pub(crate) struct PeerMap {
    pub is_needed: AtomicBool,
    /// The newest topology that a peer has sent, without its metadata.
    pub topology: RwLock<Arc<Topology>>,
    /// The client addresses of the peers that refused the latest connection.
    pub stopped_addresses: Mutex<BTreeSet<String>>,
}

impl PeerMap {
    /// A silent peer does not count, since clients may still reach it.
    pub fn is_stopped(&self, peer: &ComputeNode) -> bool {
        self.stopped_addresses.lock().contains(&peer.address)
    }
}

#[derive(Default)]
pub(crate) struct Continuity {
    /// The times between which requests count as recent. `None` before the first contact.
    period: Mutex<Option<(Time, Time)>>,
    /// No controller leader has been heard for so long that slots may have moved unnoticed.
    pub is_map_stale: AtomicBool,
    /// When a client was last redirected for that reason.
    pub fallback_time: AtomicCell<Time>,
    pub peer_map: PeerMap,
    pub listed_owners: Mutex<ListedOwners>,
    /// When a failed node's slots last got new owners.
    pub takeover_time: AtomicCell<Option<Time>>,
    /// The current topology, if this node has reported all its handoffs, and the earliest time for
    /// another report.
    pub reported_topology: Mutex<Option<(Arc<Topology>, Instant)>>,
    pub connection_loss: AtomicCell<Option<ConnectionLoss>>,
    /// The node has handed its slots off, and exits once no client needs it.
    pub is_stopping: AtomicBool,
}

impl Continuity {
    /// Records that the node runs and reaches the cluster, and will do so again within `timeout`.
    pub fn record_contact(&self, now: Time, timeout: Duration) {
        let period = &mut *self.period.lock();
        let start = match *period {
            // TCP's backoff can delay a request by as long again as the interruption lasted.
            Some((_, end)) if now > end => now + now.duration_since(end) + BACKLOG_DURATION,
            Some((start, _)) => start,
            None => Time(0),
        };
        *period = Some((start, now + timeout));
    }

    pub fn are_requests_recent(&self, now: Time) -> bool {
        self.period.lock().is_some_and(|(start, end)| (start..=end).contains(&now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_are_old_from_an_interruption_until_its_backlog_has_passed() {
        let (continuity, timeout) = (Continuity::default(), Duration::from_millis(500));
        let time = |milliseconds| Time(0) + Duration::from_millis(milliseconds);
        continuity.record_contact(time(0), timeout);
        assert!(continuity.are_requests_recent(time(500)));
        // A resumed event loop can run before the task that records contacts.
        assert!(!continuity.are_requests_recent(time(2500)));
        for milliseconds in (2500..6000).step_by(250) {
            continuity.record_contact(time(milliseconds), timeout);
            assert_eq!(continuity.are_requests_recent(time(milliseconds)), milliseconds >= 5500);
        }
    }
}
