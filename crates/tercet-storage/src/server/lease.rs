//! Lease connections, and the reports that tell the controller who renews.

use std::sync::Arc;

use tercet_cluster::{LatencyWindow, STORAGE_REPORT_INTERVAL, StorageReport};
use tercet_log::Time;
use tercet_log::lease_holder::ClockReading;
use tercet_log::message::{Hello, LeaseRequest};
use tercet_log::replica::{ConnectionId, ProtocolError};
use tercet_net::{Connection, clock};
use tokio::time::timeout;

use super::{Server, read_clock};

pub(super) async fn serve_connection(
    server: &Server,
    id: ConnectionId,
    mut connection: Connection,
) -> anyhow::Result<()> {
    let hello = match connection.receive().await? {
        LeaseRequest::Hello(hello) => hello,
        LeaseRequest::ConfirmationHello(hello) => {
            return confirm_reads(server, &hello, connection).await;
        }
        _ => return Err(ProtocolError::UnexpectedMessage.into()),
    };
    server.node.open_lease_connection(&hello, id, read_clock())?;
    server.report_requested.notify_one();
    let result = answer_requests(server, id, &hello, connection).await;
    // The kernel closes the sockets of a killed process, so this report starts the takeover.
    server.node.close_lease_connection(&hello, id, read_clock());
    server.publish_admissions();
    server.report_requested.notify_one();
    result
}

async fn answer_requests(
    server: &Server,
    id: ConnectionId,
    hello: &Hello,
    mut connection: Connection,
) -> anyhow::Result<()> {
    loop {
        let request = connection.receive().await?;
        let grant = server.node.handle_lease_request(hello, id, &request, read_clocks())?;
        server.publish_admissions();
        if server.node.has_unreported_return() {
            server.report_requested.notify_one();
        }
        if let Some(grant) = grant {
            connection.send(&grant).await?;
        }
    }
}

async fn confirm_reads(
    server: &Server,
    hello: &Hello,
    mut connection: Connection,
) -> anyhow::Result<()> {
    server.node.lock_replica().handle_hello(hello)?;
    loop {
        let mut request = connection.receive().await?;
        // The last renewal confirms the reads of the earlier ones.
        while let Some(later) = connection.receiver.receive_buffered()? {
            request = later;
        }
        connection.send(&server.node.grant_leases(hello, &request, read_clocks())?).await?;
    }
}

fn read_clocks() -> ClockReading {
    ClockReading { monotonic: read_clock(), wall_clock_ms: clock::read_wall_clock_ms() }
}

pub(super) async fn send_reports(server: Arc<Server>) {
    let (mut previous, mut send_time) = (StorageReport::default(), Time(0));
    let mut is_requested = false;
    let (mut wal_writes, mut sample_time) = (LatencyWindow::new(STORAGE_REPORT_INTERVAL), Time(0));
    loop {
        let now = read_clock();
        if now >= sample_time {
            wal_writes.add_sample(server.metrics.take_last_wal_write());
            sample_time = now + STORAGE_REPORT_INTERVAL;
        }
        let report = StorageReport {
            has_blocked_io: server.disk.has_blocked_io(),
            is_isolated: server.contacts.lock().is_isolated,
            wal_write_latency: wal_writes.get_median(),
            boot_id: server.boot_id,
            served_readers: server.node.list_served_readers(clock::read_wall_clock_ms()),
            certificates: server.controller.describe_certificates(),
            ..server.node.build_report(now)
        };
        server.contacts.lock().record_healthy_processes(&report.healthy, now);
        if report.expired != previous.expired {
            tracing::info!(expired = ?report.expired, "the set of expired compute nodes changed");
        }
        let has_changed = report.healthy != previous.healthy || report.expired != previous.expired;
        if is_requested || has_changed || now >= send_time {
            server.controller.send_storage_report(report.clone());
            send_time = now + STORAGE_REPORT_INTERVAL;
        }
        previous = report;
        let delay = server.node.get_report_time().min(send_time).duration_since(read_clock());
        is_requested = timeout(delay, server.report_requested.notified()).await.is_ok();
    }
}
