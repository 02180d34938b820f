//! The reads that were recently answered with a MOVED that names this node.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tercet_log::{Slot, Time};
use tercet_pipeline::SelfRedirectRetry;

use super::Client;
use crate::replica_endpoint::EndpointRole;

/// A client retries within this time, possibly on another connection of its pool.
const RETRY_DURATION: Duration = Duration::from_millis(200);
/// A replaced connection has executed its last requests within this time.
const CLOSING_DURATION: Duration = Duration::from_secs(1);

/// A read that its client will repeat on a new connection.
pub(crate) struct RedirectedRead {
    pub slot: Slot,
    pub request: Vec<u8>,
    /// The old connection has a later write for `slot`.
    pub has_waiting_write: AtomicBool,
    pub is_repeated: AtomicBool,
    client: Weak<Client>,
    host: IpAddr,
    /// Writes wait no longer for the retry.
    pub retry_deadline: Time,
}

impl RedirectedRead {
    /// Whether the old connection may still execute requests that must precede those of the new one.
    pub fn is_pending(&self, now: Time) -> bool {
        now <= self.retry_deadline + CLOSING_DURATION
            && self.client.upgrade().is_some_and(|client| !client.is_killed())
    }
}

#[derive(Default)]
pub(crate) struct SelfRedirects {
    /// When a read was last redirected to this node itself, by client host and request hash.
    times: Mutex<HashMap<(IpAddr, u64), Time>>,
    pending_reads: Mutex<Vec<Arc<RedirectedRead>>>,
    /// The hosts that read from the replica port at the last takeover.
    replica_reader_hosts: Mutex<HashSet<IpAddr>>,
}

impl SelfRedirects {
    /// Returns false if `request` may be a retry, because clients follow only a few redirects.
    pub fn try_record(&self, host: IpAddr, request: &[u8], now: Time) -> bool {
        let mut times = self.times.lock();
        let key = (host, times.hasher().hash_one(request));
        let is_new = times.get(&key).is_none_or(|&time| now > time + RETRY_DURATION);
        if is_new {
            times.insert(key, now);
        }
        is_new
    }

    pub fn clear(&self) {
        self.times.lock().clear();
    }

    pub fn record_replica_readers(&self, clients: &[Arc<Client>]) {
        let readers = clients.iter().filter(|client| {
            client.endpoints.role == EndpointRole::Replica
                && client.get_profile().self_redirect_retry == SelfRedirectRetry::OnNewConnection
                && client.find_last_command().is_some_and(|spec| spec.is_pure_read())
        });
        *self.replica_reader_hosts.lock() =
            readers.map(|client| client.endpoints.remote.ip()).collect();
    }

    /// With `scaleReads`, the retry may use an existing connection, and reads have no order anyway.
    pub fn may_retry_on_replica(&self, client: &Client) -> bool {
        self.replica_reader_hosts.lock().contains(&client.endpoints.remote.ip())
    }

    pub fn add_pending_read(
        &self,
        client: &Arc<Client>,
        slot: Slot,
        request: &[u8],
        retry_deadline: Time,
    ) -> Arc<RedirectedRead> {
        let read = Arc::new(RedirectedRead {
            slot,
            request: request.to_vec(),
            has_waiting_write: AtomicBool::new(false),
            is_repeated: AtomicBool::new(false),
            client: Arc::downgrade(client),
            host: client.endpoints.remote.ip(),
            retry_deadline,
        });
        self.pending_reads.lock().push(read.clone());
        read
    }

    /// The reads that a new connection from `host` may repeat.
    pub fn list_pending_reads(&self, host: IpAddr, now: Time) -> Vec<Arc<RedirectedRead>> {
        let mut reads = self.pending_reads.lock();
        reads.retain(|read| read.is_pending(now));
        reads.iter().filter(|read| read.host == host).cloned().collect()
    }
}
