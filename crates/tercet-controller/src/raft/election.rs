//! Starts an election when the leader has been silent for as long as a compute node may be, so that
//! the election overlaps the leases of a failed zone.
//!
//! openraft's own timer cannot do this. It is fixed, and it restarts an election whose votes are
//! still being synced. Its heartbeats wait for the previous answer, so one lost packet interrupts
//! them for TCP's 200 ms retransmission timeout. The heartbeats here are a one-way stream, in which
//! the next one reveals a loss.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, ServerState};
use tercet_log::silence::SilenceTimer;
use tercet_log::{LEASE_DURATION, LEASE_RENEWAL_INTERVAL, Time};
use tercet_net::Connection;
use tokio::time::{Instant, sleep};

use super::rpc::PeerRequest;
use super::{QUORUM_TIMEOUT, Raft, RaftNode, compute_member_id};
use crate::leader::read_time;

/// The time allowed for an election doubles up to this, so that one completes on any working disk.
const MAX_ELECTION_DURATION: Duration = Duration::from_secs(4);
/// The candidate and the voter each sync the vote, and then its commitment.
const SYNCS_PER_ELECTION: u32 = 4;
const MAX_PRE_VOTE_INTERVAL: Duration = LEASE_DURATION.saturating_mul(2);

/// What a follower has heard from leaders.
pub struct LeaderContact {
    timer: SilenceTimer,
    heartbeat_count: u64,
}

impl Default for LeaderContact {
    fn default() -> Self {
        Self { timer: SilenceTimer::new(read_time()), heartbeat_count: 0 }
    }
}

impl RaftNode {
    /// Follows `PeerRequest::StreamHeartbeats`. Intervals are sampled within one stream, so the time
    /// of an election counts as jitter only if the old leader turns out to be alive.
    pub(super) async fn receive_heartbeats(
        &self,
        mut connection: Connection,
    ) -> io::Result<Infallible> {
        let mut previous_time = read_time();
        loop {
            connection.receive::<()>().await?;
            let (now, mut contact) = (read_time(), self.leader_contact.lock());
            contact.timer.record_interval(now.duration_since(previous_time), now);
            contact.timer.restart(now);
            contact.heartbeat_count += 1;
            previous_time = now;
        }
    }
}

/// Streams heartbeats to `address` whenever this controller is the leader.
pub async fn send_heartbeats(node: Arc<RaftNode>, raft: Raft, address: String) {
    let mut states = raft.server_metrics();
    loop {
        while states.borrow_watched().state != ServerState::Leader {
            if states.changed().await.is_err() {
                return;
            }
        }
        if let Err(error) = stream_heartbeats(&node, &raft, &address).await {
            tracing::debug!(address, %error, "cannot send heartbeats");
            sleep(LEASE_RENEWAL_INTERVAL).await;
        }
    }
}

async fn stream_heartbeats(node: &RaftNode, raft: &Raft, address: &str) -> io::Result<()> {
    let mut connection = node.pool.take_connection(address).await?;
    connection.sender.enqueue(&PeerRequest::StreamHeartbeats)?;
    let start_time = Instant::now();
    while raft.is_leader() {
        // A leader that cannot commit must not keep the followers from replacing it.
        let quorum_time = raft.metrics().borrow_watched().last_quorum_acked;
        if quorum_time.map_or(start_time.elapsed(), |time| time.elapsed()) < QUORUM_TIMEOUT {
            connection.send(&()).await?;
        }
        // All streams send at the same instants, so that the followers' timeouts expire together.
        let interval_ns = LEASE_RENEWAL_INTERVAL.as_nanos() as u64;
        sleep(Duration::from_nanos(interval_ns - read_time().0 % interval_ns)).await;
    }
    Ok(())
}

/// Campaigns whenever no leader sends heartbeats. Returns only if Raft stops.
pub async fn run_elections(node: Arc<RaftNode>, raft: Raft) {
    while campaign_until_leader_exists(&node, &raft).await.is_ok() {
        wait_for_leader_silence(&node, &raft).await;
        let timeout = node.leader_contact.lock().timer.get_timeout();
        tracing::info!(?timeout, "the leader is silent");
    }
}

async fn wait_for_leader_silence(node: &RaftNode, raft: &Raft) {
    loop {
        let (now, is_leader) = (read_time(), raft.is_leader());
        // Only openraft's timer ends a leadership transfer whose target has failed.
        if raft.runtime_config().is_elect_enabled() != is_leader {
            raft.runtime_config().elect(is_leader);
        }
        if is_leader {
            node.leader_contact.lock().timer.restart(now);
        }
        let Some(poll_time) = node.leader_contact.lock().timer.get_poll_time(now) else { return };
        sleep(poll_time.duration_since(now)).await;
        node.leader_contact.lock().timer.discount_stall(poll_time, read_time());
    }
}

/// Followers campaign in turn, because one that starts during another's election can depose the
/// winner, which costs a second timeout. Within a term the greatest ID wins, so it goes first.
fn compute_campaign_delay(members: &[String], address: &str, leader: Option<u64>) -> Duration {
    let ids = members.iter().map(|member| compute_member_id(member));
    let rank = ids.filter(|&id| id > compute_member_id(address) && Some(id) != leader).count();
    LEASE_RENEWAL_INTERVAL * rank as u32
}

async fn campaign_until_leader_exists(node: &RaftNode, raft: &Raft) -> anyhow::Result<()> {
    let count_heartbeats = || node.leader_contact.lock().heartbeat_count;
    let get_candidate = || node.store.get_summary().vote.map(|vote| vote.leader_id);
    let (heartbeat_count, mut candidate) = (count_heartbeats(), get_candidate());
    let (mut pre_vote_interval, mut election_duration) = (LEASE_RENEWAL_INTERVAL, LEASE_DURATION);
    let (mut pre_vote_time, mut election_deadline) = (Time(0), None);
    let leader = candidate.map(|candidate| candidate.node_id);
    sleep(compute_campaign_delay(&node.get_members(), &node.address, leader)).await;
    while count_heartbeats() == heartbeat_count && !raft.is_leader() {
        let (now, current_candidate) = (read_time(), get_candidate());
        if current_candidate != candidate {
            candidate = current_candidate;
            election_deadline = Some(now + election_duration.mul_f64(rand::random_range(1.0..1.5)));
            election_duration = MAX_ELECTION_DURATION.min(election_duration * 2);
        }
        let sync_allowance =
            MAX_ELECTION_DURATION.min(SYNCS_PER_ELECTION * node.store.get_last_sync_duration());
        let is_election_running = election_deadline.is_some_and(|time| now < time + sync_allowance);
        if !is_election_running && now >= pre_vote_time && node.store.get_sync_delay().is_zero() {
            raft.trigger().elect(true).await?;
            pre_vote_time = now + pre_vote_interval.mul_f64(rand::random_range(0.5..1.0));
            pre_vote_interval = MAX_PRE_VOTE_INTERVAL.min(pre_vote_interval * 2);
        }
        sleep(LEASE_RENEWAL_INTERVAL / 2).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_follower_campaigns_at_once_and_the_other_an_interval_later() {
        let members = ["a:1", "b:1", "c:1"].map(str::to_owned);
        for leader in &members {
            let mut followers = Vec::from_iter(members.iter().filter(|&member| member != leader));
            followers.sort_by_key(|member| compute_member_id(member));
            let leader_id = Some(compute_member_id(leader));
            let delays =
                followers.iter().map(|member| compute_campaign_delay(&members, member, leader_id));
            assert_eq!(Vec::from_iter(delays), [LEASE_RENEWAL_INTERVAL, Duration::ZERO]);
        }
    }
}
