//! Tells a slot's owner of the retries that a failure elsewhere causes, so that it can
//! [refuse them](tercet_pipeline::PipelineState::is_in_retry_window).

use std::collections::BTreeSet;
use std::future::pending;
use std::io;
use std::io::ErrorKind::ConnectionRefused;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tercet_cluster::{ComputeNode, Topology};
use tercet_commands::CommandResult;
use tercet_log::{NodeId, SLOT_COUNT, Slot, Time};
use tercet_net::{Connection, Service};
use tercet_pipeline::{ConnectionLoss, LoneMulti, RedirectReport, SCATTER_REPORT_TIMEOUT};
use tercet_wire::ClusterVersion;
use tokio::time::timeout;

use super::Node;
use crate::forwarding::has_failed;
use crate::ownership::RetryNotices;
use crate::replication::{REQUEST_REPORT_VERSION, read_time};

/// An earlier release closes the connection, which looks like a crash.
const RETRY_NOTICE_VERSION: ClusterVersion = ClusterVersion(6);
pub(super) const MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// The only message of [`Service::RetryNotice`]. The answer is empty.
#[derive(Serialize, Deserialize)]
pub(crate) enum NoticeRequest {
    /// A client has sent a write for this slot to a random node.
    ReportScatter(Slot),
    /// Answered when the node exits without leaving a request unanswered.
    AwaitExit,
    /// See [`LoneMulti`]. Needs [`REQUEST_REPORT_VERSION`].
    ReportLoneMulti,
    /// Further ones may follow on its connection. Needs [`REQUEST_REPORT_VERSION`].
    ReportRedirects(Vec<RedirectReport>),
}

impl Node {
    fn get_retry_notices(&self) -> &RetryNotices {
        &self.ownership.recoveries.notices
    }

    /// Call at the start, if the previous process at this address has failed.
    pub fn record_restart(&self) {
        let (topology, now) = (self.controller.get_topology(), read_time());
        self.continuity.connection_loss.store(Some(ConnectionLoss::Restart(now)));
        self.ownership.recoveries.record_restart(self.ownership.node_id, &topology, now);
    }

    /// Call once no client awaits a reply.
    pub async fn announce_exit(&self) {
        let has_exited = &self.get_retry_notices().has_exited;
        has_exited.send_replace(true);
        _ = timeout(MESSAGE_TIMEOUT, has_exited.closed()).await;
    }

    async fn send_notice_request(&self, address: &str, request: NoticeRequest) -> io::Result<()> {
        let mut connection = self.network.connect(address, Service::RetryNotice).await?;
        connection.send(&request).await?;
        connection.receive().await
    }

    pub async fn serve_notice_request(&self, mut connection: Connection) -> io::Result<()> {
        let mut has_exited = self.get_retry_notices().has_exited.subscribe();
        match timeout(MESSAGE_TIMEOUT, connection.receive()).await?? {
            NoticeRequest::ReportScatter(slot) if usize::from(slot) < SLOT_COUNT => {
                self.ownership.recoveries.record_scatter(slot, read_time())
            }
            NoticeRequest::ReportScatter(_) => return Err(io::ErrorKind::InvalidData.into()),
            NoticeRequest::ReportLoneMulti => {
                self.get_retry_notices().lone_multi.store(LoneMulti(read_time()))
            }
            NoticeRequest::ReportRedirects(reports) => {
                drop(has_exited);
                return self.receive_redirect_reports(reports, connection).await;
            }
            NoticeRequest::AwaitExit => tokio::select! {
                _ = has_exited.wait_for(|&has_exited| has_exited) => {}
                result = connection.receive() => return result,
            },
        }
        connection.send(&()).await
    }

    /// See [`tercet_pipeline::Host::poll_scatter_report`].
    pub fn poll_scatter_report(&'static self, slot: Slot, now: Time) -> bool {
        let reports = &self.get_retry_notices().scatter_reports;
        let topology = self.controller.get_topology();
        let owner = self.find_owner(&topology, slot).and_then(|id| topology.compute_nodes.get(&id));
        let Some(owner) =
            owner.filter(|_| self.network.get_cluster_version() >= RETRY_NOTICE_VERSION)
        else {
            return true;
        };
        let mut locked_reports = reports.lock();
        if let Some(&(time, has_ended)) = locked_reports.get(&slot)
            && now <= time + SCATTER_REPORT_TIMEOUT
        {
            return has_ended;
        }
        locked_reports.insert(slot, (now, false));
        self.ownership.recoveries.record_scatter(slot, now);
        let address = owner.bus_address.clone();
        tokio::spawn(async move {
            let request = self.send_notice_request(&address, NoticeRequest::ReportScatter(slot));
            _ = timeout(SCATTER_REPORT_TIMEOUT, request).await;
            reports.lock().entry(slot).and_modify(|report| report.1 |= report.0 == now);
        });
        false
    }

    /// The result for a [`LoneMulti`] that came at `arrival`, once the other nodes know of it.
    pub fn poll_lone_multi(&'static self, arrival: Time) -> Poll<CommandResult> {
        if self.network.get_cluster_version() < REQUEST_REPORT_VERSION {
            return Poll::Ready(Ok(()));
        }
        let (notices, now) = (self.get_retry_notices(), read_time());
        let mut report = notices.lone_multi_report.lock();
        match *report {
            Some((_, None)) => return Poll::Pending,
            Some((time, Some(has_failed_peer))) if arrival <= time + SCATTER_REPORT_TIMEOUT => {
                let error = LoneMulti(now)
                    .find_error(has_failed_peer, self.continuity.takeover_time.load());
                return Poll::Ready(error.map_or(Ok(()), Err));
            }
            _ => *report = Some((now, None)),
        }
        notices.lone_multi.store(LoneMulti(now));
        tokio::spawn(async move {
            let topology = self.controller.get_topology();
            let owners =
                topology.slots.ranges().iter().filter_map(|range| range.1.advertised_owner);
            let owners = BTreeSet::from_iter(owners.map(|owner| owner.node));
            let peers = topology.compute_nodes.iter().filter(|&(id, peer)| {
                *id != self.ownership.node_id && (peer.is_active() || owners.contains(id))
            });
            let requests = peers.map(|(_, peer)| {
                let request =
                    self.send_notice_request(&peer.bus_address, NoticeRequest::ReportLoneMulti);
                timeout(SCATTER_REPORT_TIMEOUT, request)
            });
            let has_failed_peer =
                join_all(requests).await.iter().any(|result| !matches!(result, Ok(Ok(()))));
            *notices.lone_multi_report.lock() = Some((now, Some(has_failed_peer)));
        });
        Poll::Pending
    }

    /// Keeps one task, on the current runtime, for each intermediary.
    pub async fn watch_intermediaries(&'static self) {
        let notices = self.get_retry_notices();
        loop {
            notices.has_new_intermediary.notified().await;
            if self.network.get_cluster_version() < RETRY_NOTICE_VERSION {
                continue;
            }
            for (&id, (_, is_watched)) in notices.intermediaries.lock().iter_mut() {
                if !std::mem::replace(is_watched, true) {
                    tokio::spawn(self.watch_intermediary(id));
                }
            }
        }
    }

    async fn watch_intermediary(&self, id: NodeId) {
        let end = match self.controller.get_topology().compute_nodes.get(&id) {
            Some(peer) => self.wait_for_end(id, peer).await,
            None => PeerEnd::Exit,
        };
        let entry = self.get_retry_notices().intermediaries.lock().remove(&id);
        let (slots, now) = (entry.expect("only this task removes it").0, read_time());
        if end != PeerEnd::Exit {
            let (slots, requests) = slots.into_affected(now);
            self.ownership.doubts.add_writes(&requests);
            for slot in slots {
                self.ownership.recoveries.record_past_outage(slot, end == PeerEnd::Silence, now);
            }
        }
    }

    /// A crash closes this connection together with those of the clients, long before the controllers
    /// notice it.
    async fn wait_for_end(&self, id: NodeId, peer: &ComputeNode) -> PeerEnd {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        let wait_for_close = async {
            let result =
                self.send_notice_request(&peer.bus_address, NoticeRequest::AwaitExit).await;
            match result.map_err(|error| error.kind()) {
                Ok(()) => PeerEnd::Exit,
                Err(ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof) => {
                    PeerEnd::Crash
                }
                Err(_) => pending().await,
            }
        };
        let mut topologies = self.controller.watch_topology();
        let has_failed = |topology: &Arc<Topology>| has_failed(topology, id, peer);
        // A node that forwards although it is recorded as down has had its window, and is not silent.
        let wait_for_silence = async {
            if peer.is_down {
                let is_up = |topology: &Arc<Topology>| {
                    topology.compute_nodes.get(&id).is_none_or(|entry| !entry.is_down)
                };
                _ = topologies.wait_for(is_up).await;
            }
            _ = topologies.wait_for(has_failed).await;
        };
        tokio::select! {
            biased;
            end = wait_for_close => end,
            () = wait_for_silence => PeerEnd::Silence,
        }
    }
}

#[derive(PartialEq, Eq)]
enum PeerEnd {
    Exit,
    Crash,
    Silence,
}
