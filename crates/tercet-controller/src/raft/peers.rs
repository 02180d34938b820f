//! Measures the other controllers, and transfers leadership away from a slow leader.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tercet_cluster::status::{ControllerStatus, NodeState};
use tercet_cluster::{CertificateStatus, find_median};
use tercet_controller_client::describe_certificates;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::election::send_heartbeats;
use super::rpc::{ConnectionPool, PeerRequest};
use super::{Raft, RaftNode, compute_member_id};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
const ADDRESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const SLOWDOWN_FACTOR: u32 = 4;
const MIN_SLOW_COMMIT_DELAY: Duration = Duration::from_millis(15);
/// A sync counts toward the commit delay only once it has taken longer than this.
const NORMAL_SYNC_DURATION: Duration = Duration::from_millis(100);
/// Few enough that leadership leaves a slow zone before that zone is evacuated: a handoff pauses
/// its slots for two commits.
const MAX_SLOW_SAMPLE_COUNT: u32 = 3;
/// A leader's own broadcasts delay its round trips, and would delay those of its successor. So each
/// this many sessions add a sample, and a millisecond to `MIN_SLOW_COMMIT_DELAY`.
const SESSIONS_PER_TOLERANCE_STEP: usize = 250;
/// Each new leader restarts the failure timers, so transfers must be rare.
const MIN_LEADERSHIP_DURATION: Duration = Duration::from_secs(10);
/// A controller whose sync has taken this long is down, as a storage node is.
const STALLED_SYNC_DURATION: Duration = Duration::from_secs(3);
/// Exceeds a jumbo frame.
const ECHO_LENGTH: usize = 10_000;
const ECHO_TIMEOUT: Duration = Duration::from_secs(2);
const ECHO_SAMPLE_COUNT: usize = 5;
/// For this long an unreachable leader leaves the election to the others. If it has entries that it
/// could not send, its transfer fails, and its longer log would win.
const RESIGNATION_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub struct PeerHealth {
    zone: String,
    is_admitted: bool,
    /// An estimate of the commit latency that the controller would have as the leader.
    commit_delay: Duration,
    is_disk_stalled: bool,
    /// The members that do not answer this controller's requests, or only the small ones.
    unreachable_addresses: Vec<String>,
    machine_id: u64,
    /// Random for each process.
    process_id: u64,
    /// The `process_id` of each member that answers this controller. `None` from an older release.
    reached_process_ids: Option<Vec<u64>>,
    certificates: Vec<CertificateStatus>,
}

pub struct PeerSample {
    health: PeerHealth,
    round_trip: Duration,
    time: Instant,
}

impl PeerSample {
    fn is_up(&self) -> bool {
        self.is_current() && self.health.is_admitted && !self.health.is_disk_stalled
    }

    fn is_current(&self) -> bool {
        self.time.elapsed() < SAMPLE_TIMEOUT + SAMPLE_INTERVAL
    }
}

#[derive(Default)]
pub struct EchoHistory {
    has_last_failed: bool,
    durations: VecDeque<Duration>,
}

impl EchoHistory {
    fn record_echo(&mut self, duration: Duration, has_failed: bool) {
        self.has_last_failed = has_failed;
        self.durations.push_front(duration);
        self.durations.truncate(ECHO_SAMPLE_COUNT);
    }

    /// The median ignores an occasional retransmission.
    fn get_round_trip(&self) -> Duration {
        find_median(self.durations.iter().copied()).unwrap_or_default()
    }
}

impl RaftNode {
    pub(super) fn is_disk_stalled(&self) -> bool {
        self.store.get_sync_delay() >= STALLED_SYNC_DURATION
    }

    pub(super) fn get_health(&self) -> PeerHealth {
        let mut unreachable_addresses = self.get_peer_addresses();
        let (peers, echoes) = (self.peers.lock(), self.echoes.lock());
        unreachable_addresses.retain(|address| {
            !peers.get(address).is_some_and(PeerSample::is_current)
                || echoes.get(address).is_some_and(|history| history.has_last_failed)
        });
        // A throttled link passes small messages at once, but delays reports and topologies.
        let round_trips = peers.iter().filter(|(_, peer)| peer.is_up()).map(|(address, peer)| {
            echoes
                .get(address)
                .map_or(Duration::ZERO, EchoHistory::get_round_trip)
                .max(peer.round_trip)
        });
        let reached_peers = peers.values().filter(|peer| peer.is_current());
        PeerHealth {
            zone: self.zone.clone(),
            is_admitted: self.member.get().is_some(),
            commit_delay: round_trips.min().unwrap_or_default()
                + self.store.get_sync_delay().saturating_sub(NORMAL_SYNC_DURATION),
            is_disk_stalled: self.is_disk_stalled(),
            unreachable_addresses,
            machine_id: self.get_machine_id(),
            process_id: self.process_id,
            reached_process_ids: Some(reached_peers.map(|peer| peer.health.process_id).collect()),
            certificates: describe_certificates(&self.pool.network),
        }
    }

    /// A running peer whose calls do not arrive at this process, as while its name server has the
    /// address of the previous one. The loss of the third member would then leave no leader.
    pub(super) fn find_unreaching_peer(&self) -> Option<String> {
        let peers = self.peers.lock();
        let is_unreaching = |health: &PeerHealth| {
            health.unreachable_addresses.contains(&self.address)
                || (health.reached_process_ids.as_ref())
                    .is_some_and(|ids| !ids.contains(&self.process_id))
        };
        let mut running_peers = peers.iter().filter(|(_, peer)| peer.is_up()).peekable();
        // Until the first sample, nothing shows that any peer reaches this process.
        if running_peers.peek().is_none() {
            return self.get_peer_addresses().into_iter().next();
        }
        running_peers
            .find(|(_, peer)| is_unreaching(&peer.health))
            .map(|(address, _)| address.clone())
    }

    /// Returns once another admitted controller answers at this one's advertised address. As the
    /// leader, this one would keep its quorum over its own connections, while no node can find it.
    pub async fn wait_until_superseded(&self) {
        loop {
            sleep(ADDRESS_CHECK_INTERVAL).await;
            // An old connection would still lead to this process.
            let pool = ConnectionPool::new(self.pool.network.clone());
            let result =
                pool.call_peer(&self.address, PeerRequest::GetHealth, SAMPLE_TIMEOUT).await;
            if let Ok(PeerHealth { is_admitted: true, process_id, .. }) = result
                && process_id != self.process_id
            {
                return;
            }
        }
    }

    /// The lag is known only on the leader.
    pub fn get_member_statuses(&self, raft: &Raft) -> Vec<ControllerStatus> {
        let metrics = raft.metrics().borrow_watched().clone();
        let entry_count = metrics.last_log_index.map_or(0, |index| index + 1);
        let matched_log_ids = metrics.replication.unwrap_or_default();
        let peers = self.peers.lock();
        let get_status = |address: String| {
            let (zone, is_up) = match peers.get(&address) {
                _ if address == self.address => (self.zone.clone(), !self.is_disk_stalled()),
                Some(peer) => (peer.health.zone.clone(), peer.is_up()),
                None => (String::new(), false),
            };
            let matched_count = matched_log_ids
                .get(&compute_member_id(&address))
                .map_or(0, LogIdOptionExt::next_index);
            let state = if is_up { NodeState::Up } else { NodeState::Down };
            let certificates = match peers.get(&address) {
                _ if address == self.address => describe_certificates(&self.pool.network),
                Some(peer) if peer.is_current() => peer.health.certificates.clone(),
                _ => Vec::new(),
            };
            ControllerStatus {
                certificates,
                address,
                zone,
                state,
                lag_entry_count: entry_count.saturating_sub(matched_count),
            }
        };
        self.get_members().into_iter().map(get_status).collect()
    }

    /// A voter to replace this one, if the others reach each other but not this one. A leader keeps
    /// its quorum over its own connections, even if no node can connect to it.
    fn find_reachable_successor(&self) -> Option<String> {
        let peers = self.peers.lock();
        let reaches_only_others = |peer: &PeerSample| {
            peer.is_up() && peer.health.unreachable_addresses == [self.address.as_str()]
        };
        let is_unreachable = peers.len() > 1 && peers.values().all(reaches_only_others);
        peers.keys().next().filter(|_| is_unreachable).cloned()
    }

    /// A voter whose commit delay is much lower than `commit_delay`.
    fn find_faster_peer(&self, commit_delay: Duration) -> Option<String> {
        let peers = self.peers.lock();
        let (address, fastest) = peers
            .iter()
            .filter(|(_, peer)| peer.is_up())
            .min_by_key(|(_, peer)| peer.health.commit_delay)?;
        (fastest.health.commit_delay < commit_delay / SLOWDOWN_FACTOR).then(|| address.clone())
    }
}

pub async fn monitor_peers(node: Arc<RaftNode>, raft: Raft) {
    let mut peer_tasks = BTreeMap::new();
    let mut slow_sample_count = 0;
    let mut election_time = Instant::now();
    loop {
        let addresses = node.get_peer_addresses();
        peer_tasks.retain(|address, _| addresses.contains(address));
        node.peers.lock().retain(|address, _| addresses.contains(address));
        for address in addresses {
            // Dropping a `JoinSet` aborts its tasks.
            peer_tasks.entry(address.clone()).or_insert_with(|| {
                let mut tasks = JoinSet::new();
                tasks.spawn(send_heartbeats(node.clone(), raft.clone(), address.clone()));
                tasks.spawn(send_echo_requests(node.clone(), address.clone()));
                tasks.spawn(sample_peer(node.clone(), address));
                tasks
            });
        }
        sleep(SAMPLE_INTERVAL).await;

        if !raft.is_leader() {
            election_time = Instant::now();
        }
        let commit_delay = node.get_health().commit_delay;
        let step_count = (node.history.receiver_count() / SESSIONS_PER_TOLERANCE_STEP) as u32;
        let max_delay = MIN_SLOW_COMMIT_DELAY + Duration::from_millis(step_count.into());
        let reachable_successor = node.find_reachable_successor().filter(|_| raft.is_leader());
        let is_unreachable = reachable_successor.is_some();
        let successor = reachable_successor
            .or_else(|| node.find_faster_peer(commit_delay).filter(|_| commit_delay > max_delay));
        slow_sample_count = if successor.is_some() { slow_sample_count + 1 } else { 0 };
        if let Some(successor) = successor
            && slow_sample_count >= MAX_SLOW_SAMPLE_COUNT + step_count
            && (is_unreachable || election_time.elapsed() >= MIN_LEADERSHIP_DURATION)
        {
            let reason = if is_unreachable {
                *node.earliest_campaign_time.lock() = Instant::now() + RESIGNATION_DURATION;
                "no follower reaches this controller"
            } else {
                "commits are slow"
            };
            tracing::warn!(?commit_delay, successor, "{reason}: transferring leadership");
            slow_sample_count = 0;
            // This fails only if Raft has stopped, which ends the process.
            _ = raft.trigger().transfer_leader(compute_member_id(&successor)).await;
        }
    }
}

async fn sample_peer(node: Arc<RaftNode>, address: String) {
    loop {
        let start_time = Instant::now();
        let result = node.pool.call_peer(&address, PeerRequest::GetHealth, SAMPLE_TIMEOUT).await;
        if let Ok(health @ PeerHealth { is_admitted, machine_id, .. }) = result {
            if is_admitted {
                node.record_machine_id(&address, machine_id);
            }
            let sample =
                PeerSample { health, round_trip: start_time.elapsed(), time: Instant::now() };
            node.peers.lock().insert(address.clone(), sample);
            node.pool.add_spare_connection(&address).await;
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}

/// Detects a link that drops or delays large packets. Heartbeats pass such a link, but a topology does not.
async fn send_echo_requests(node: Arc<RaftNode>, address: String) {
    loop {
        sleep(SAMPLE_INTERVAL).await;
        let request = PeerRequest::Echo(vec![0; ECHO_LENGTH]);
        let start_time = Instant::now();
        let result = node.pool.call_peer::<Vec<u8>>(&address, request, ECHO_TIMEOUT).await;
        let is_reachable = node.peers.lock().get(&address).is_some_and(PeerSample::is_current);
        let mut echoes = node.echoes.lock();
        let history = echoes.entry(address.clone()).or_default();
        history.record_echo(start_time.elapsed(), result.is_err());
        if !is_reachable {
            // The timeouts of an outage say nothing about the link after it.
            history.durations.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet_net::{Network, NodeConfig};

    use super::*;

    #[test]
    fn transfers_leadership_only_to_working_followers_that_reach_only_each_other() {
        let directory = tempfile::TempDir::new().unwrap();
        let config = NodeConfig { listen: "a".to_owned(), ..Default::default() };
        let node = RaftNode::open(&config, directory.path(), Network::default()).unwrap();
        let add_sample = |address: &str, unreachable_addresses: &[&str], is_disk_stalled| {
            let health = PeerHealth {
                is_admitted: true,
                machine_id: 0,
                is_disk_stalled,
                unreachable_addresses: unreachable_addresses
                    .iter()
                    .map(|&text| text.into())
                    .collect(),
                ..node.get_health()
            };
            let time = Instant::now() + Duration::from_secs(600);
            let sample = PeerSample { health, round_trip: Duration::ZERO, time };
            assert_eq!(sample.is_up(), !is_disk_stalled);
            node.peers.lock().insert(address.to_owned(), sample);
        };
        add_sample("b", &["a"], false);
        for (unreachable_addresses, is_disk_stalled, expected) in [
            (&["a"][..], false, Some("b")),
            (&["a"], true, None),
            (&[], false, None),
            (&["a", "b"], false, None),
        ] {
            add_sample("c", unreachable_addresses, is_disk_stalled);
            assert_eq!(node.find_reachable_successor().as_deref(), expected);
        }
    }
}
