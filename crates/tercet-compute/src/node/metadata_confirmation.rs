//! Confirms that this node has each change of users and functions that was acknowledged before a request.
//!
//! A change [waits](super::function_barrier) for every node that has a slot, so any lease of this node
//! confirms that, as it confirms a read. A node without one asks the controllers, or a peer that has one.

use std::future::poll_fn;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tercet_log::Time;
use tercet_log::silence::MAX_SILENCE_TIMEOUT;
use tercet_net::{Connection, Service};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::{LoginStatus, Node};
use crate::metadata::{MetadataEntries, UPDATE_TIMEOUT};
use crate::pubsub::UserSource;
use crate::replication::{ClockReading, read_clocks, read_time};

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long one source of confirmation may take before the next is asked too.
const FALLBACK_DELAY: Duration = Duration::from_millis(50);
/// Without requests, a node that has no lease still learns which subscribers it must disconnect.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PEER_QUERIES: usize = 8;

#[derive(Default)]
pub(super) struct MetadataConfirmation {
    /// When the last query that a controller or peer has answered was started.
    query_time: watch::Sender<Time>,
    query_trigger: Notify,
    /// No confirmation has followed a timeout, so requests do not wait for one.
    has_timed_out: AtomicBool,
}

impl Node {
    #[inline]
    pub fn is_metadata_confirmed(&self, arrival: ClockReading) -> bool {
        self.ownership.replicator.has_confirmed_lease(arrival)
            || arrival.monotonic < *self.metadata_confirmation.query_time.borrow()
    }

    /// Returns false if no storage quorum, controller or peer answers.
    pub async fn confirm_metadata(&self, arrival: ClockReading) -> bool {
        let MetadataConfirmation { query_time, query_trigger, has_timed_out } =
            &self.metadata_confirmation;
        if self.is_metadata_confirmed(arrival) {
            return true;
        }
        let has_lease = self.ownership.replicator.has_valid_lease(read_clocks());
        if !has_lease && has_timed_out.load(SeqCst) {
            return false;
        }
        let query = async {
            if has_lease {
                // The last lease of a drained node is not renewed.
                let mut topologies = self.controller.watch_topology();
                let drain = topologies
                    .wait_for(|topology| !super::has_slots(topology, self.ownership.node_id));
                _ = timeout(FALLBACK_DELAY, drain).await;
            }
            query_trigger.notify_one();
            _ = query_time.subscribe().wait_for(|&time| arrival.monotonic < time).await;
        };
        tokio::select! {
            biased;
            () = self.wait_for_lease(arrival) => true,
            () = query => true,
            () = wait_for_timeout() => {
                has_timed_out.store(true, SeqCst);
                query_trigger.notify_one();
                false
            }
        }
    }

    /// Whether commands should stop waiting. A node without leases closes its connections soon after,
    /// and clients would repeat unanswered messages out of order.
    pub fn is_confirmation_overdue(&self) -> bool {
        self.get_unconfirmed_duration(read_time()) > MAX_SILENCE_TIMEOUT
    }

    pub fn get_unconfirmed_duration(&self, now: Time) -> Duration {
        let query_time = *self.metadata_confirmation.query_time.borrow();
        let renewal_time = self.ownership.replicator.get_latest_renewal_time();
        now.duration_since(query_time.max(renewal_time))
    }

    /// Call before a new connection's session starts. The user `default` may have got a password.
    pub async fn confirm_default_user(&self, accept_time: ClockReading) {
        if self.metadata.get_current().users.get_default().accepts_any_password {
            self.confirm_metadata(accept_time).await;
        }
    }

    /// Runs one query at a time, for all requests that wait for one.
    pub async fn run_metadata_queries(&self) {
        let MetadataConfirmation { query_time, query_trigger, has_timed_out } =
            &self.metadata_confirmation;
        let mut has_unconfirmed_logins = false;
        loop {
            let is_requested = timeout(CHECK_INTERVAL, query_trigger.notified()).await.is_ok();
            let start = read_clocks();
            if !is_requested && self.ownership.replicator.has_valid_lease(start) {
                continue;
            }
            let record_timeout = async {
                wait_for_timeout().await;
                has_timed_out.store(true, SeqCst);
                std::future::pending().await
            };
            tokio::select! {
                () = self.wait_for_lease(start) => {}
                _ = self.controller.read_topology() => {}
                () = self.query_peers() => {}
                () = record_timeout => {}
            }
            // The task that follows the topology reports errors.
            _ = self.refresh_metadata();
            query_time.send_replace(start.monotonic);
            // Otherwise a much later change of a password would close an idle connection. A login
            // that has arrived during this query needs another.
            if has_timed_out.swap(false, SeqCst) || has_unconfirmed_logins {
                let clients = self.clients.collect_all();
                let statuses =
                    Vec::from_iter(clients.iter().map(|client| self.verify_login(client)));
                has_unconfirmed_logins = statuses.contains(&LoginStatus::Unconfirmed);
                if has_unconfirmed_logins {
                    query_trigger.notify_one();
                }
            }
        }
    }

    async fn wait_for_lease(&self, arrival: ClockReading) {
        poll_fn(|context| self.ownership.replicator.poll_confirmed_lease(arrival, context.waker()))
            .await;
    }

    /// Asks random owners of slots until one answers.
    async fn query_peers(&self) {
        let mut queries = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(Ok(Ok(()))) = queries.next() => return,
                () = sleep(FALLBACK_DELAY) => {}
            }
            let topology = self.controller.get_topology();
            let peers = (topology.get_advertised_ranges().into_iter())
                .filter(|&(_, id)| id != self.ownership.node_id)
                .filter_map(|(_, id)| topology.compute_nodes.get(&id));
            if queries.len() < MAX_PEER_QUERIES
                && let Some(peer) = peers.choose(&mut rand::rng())
            {
                queries.push(timeout(UPDATE_TIMEOUT, self.query_peer(peer.bus_address.clone())));
            }
        }
    }

    async fn query_peer(&self, address: String) -> io::Result<()> {
        let mut connection = self.network.connect(&address, Service::MetadataQuery).await?;
        connection.send(&self.metadata.get_latest_entries(&self.controller).0).await?;
        let answer: Option<(u64, MetadataEntries)> = connection.receive().await?;
        if let Some((topology_version, entries)) = answer {
            self.metadata.set_early_entries(topology_version, entries);
        }
        Ok(())
    }

    /// Once a lease confirms them, sends this node's entries, if they are newer than the caller's.
    pub async fn serve_metadata_query(&self, mut connection: Connection) {
        let answer = async {
            let known_version: u64 = connection.receive().await?;
            timeout(CONFIRMATION_TIMEOUT, self.wait_for_lease(read_clocks())).await?;
            let latest = self.metadata.get_latest_entries(&self.controller);
            connection.send(&Some(latest).filter(|(version, _)| *version > known_version)).await
        };
        _ = timeout(UPDATE_TIMEOUT, answer).await;
    }
}

impl UserSource for Node {
    fn get_users_revision(&self) -> u64 {
        self.metadata.get_users_revision()
    }

    fn confirm_users(&self) -> BoxFuture<'_, bool> {
        Box::pin(self.confirm_metadata(read_clocks()))
    }
}

/// Counts intervals instead of time, so that a pause of this process is not taken for a timeout.
async fn wait_for_timeout() {
    const INTERVAL_COUNT: u32 = 4;
    for _ in 0..INTERVAL_COUNT {
        sleep(CONFIRMATION_TIMEOUT / INTERVAL_COUNT).await;
    }
}
