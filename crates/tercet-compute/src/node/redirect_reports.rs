//! Sends each [`RedirectReport`] to the node that its MOVED names.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_log::{Incarnation, Time};
use tercet_net::{Connection, Service};
use tercet_pipeline::RedirectReport;
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::time::timeout;

use super::Node;
use super::retry_notices::{MESSAGE_TIMEOUT, NoticeRequest};
use crate::clients::ReportTicket;
use crate::config::split_address;
use crate::replication::{REQUEST_REPORT_VERSION, read_time};

const MAX_BATCH_SIZE: usize = 16_384;
/// Further reports for a slow node are lost.
const MAX_QUEUED_COUNT: usize = 4 * MAX_BATCH_SIZE;
/// The sender closes a connection after this long without a report.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// With the time to which its age refers.
type QueuedReport = (RedirectReport, Time, Arc<ReportTicket>);

/// The queue of the task that sends to each process.
#[derive(Default)]
pub(crate) struct ReportQueues(Mutex<BTreeMap<Incarnation, Sender<QueuedReport>>>);

impl Node {
    /// `target` is the host and port of the MOVED.
    pub fn send_redirect_report(
        &'static self,
        target: (&str, u16),
        report: RedirectReport,
        get_ticket: impl FnOnce() -> Arc<ReportTicket>,
    ) {
        let (topology, now) = (self.controller.get_topology(), read_time());
        let mut nodes = topology.compute_nodes.values();
        let Some(peer) = nodes.find(|peer| !peer.is_down && split_address(&peer.address) == target)
        else {
            return;
        };
        if peer.incarnation == self.ownership.incarnation {
            self.ownership.recoveries.recent_writes.add_report(report, now);
        } else if self.network.get_cluster_version() >= REQUEST_REPORT_VERSION {
            let mut queues = self.report_queues.0.lock();
            let queue = queues.entry(peer.incarnation).or_insert_with(|| {
                let (sender, receiver) = channel(MAX_QUEUED_COUNT);
                tokio::spawn(self.run_sender(peer.incarnation, peer.bus_address.clone(), receiver));
                sender
            });
            _ = queue.try_send((report, now, get_ticket()));
        }
    }

    async fn run_sender(
        &self,
        incarnation: Incarnation,
        address: String,
        mut queue: Receiver<QueuedReport>,
    ) {
        let (mut connection, mut batch) = (None, Vec::new());
        loop {
            if timeout(IDLE_TIMEOUT, queue.recv_many(&mut batch, MAX_BATCH_SIZE)).await.is_err() {
                let mut queues = self.report_queues.0.lock();
                if queue.is_empty() {
                    return drop(queues.remove(&incarnation));
                }
                continue;
            }
            let send = self.send_batch(connection.take(), &address, &batch);
            connection = timeout(MESSAGE_TIMEOUT, send).await.ok().and_then(Result::ok);
            // The redirects of the queued reports have been sent by now.
            while connection.is_none() && queue.try_recv().is_ok() {}
            batch.clear();
        }
    }

    async fn send_batch(
        &self,
        connection: Option<Connection>,
        address: &str,
        batch: &[QueuedReport],
    ) -> io::Result<Connection> {
        let mut connection = match connection {
            Some(connection) => connection,
            None => self.network.connect(address, Service::RetryNotice).await?,
        };
        let now = read_time();
        let reports = batch.iter().map(|&(mut report, time, _)| {
            report.age += now.duration_since(time);
            report
        });
        connection.send(&NoticeRequest::ReportRedirects(reports.collect())).await?;
        connection.receive::<()>().await?;
        Ok(connection)
    }

    /// Confirms `reports`, and each further batch of `connection`.
    pub(super) async fn receive_redirect_reports(
        &self,
        mut reports: Vec<RedirectReport>,
        mut connection: Connection,
    ) -> io::Result<()> {
        loop {
            let (writes, now) = (&self.ownership.recoveries.recent_writes, read_time());
            reports.into_iter().for_each(|report| writes.add_report(report, now));
            connection.send(&()).await?;
            reports = match timeout(2 * IDLE_TIMEOUT, connection.receive()).await?? {
                NoticeRequest::ReportRedirects(reports) => reports,
                _ => return Err(io::ErrorKind::InvalidData.into()),
            };
        }
    }
}
