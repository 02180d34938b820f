//! Lease connections, and the reports that tell the controller who renews.

use std::sync::Arc;

use tercet_cluster::{STORAGE_REPORT_INTERVAL, StorageReport};
use tercet_log::Time;
use tercet_log::message::{Hello, LeaseRequest};
use tercet_log::replica::{ConnectionId, ProtocolError};
use tercet_net::{Connection, clock};
use tokio::time::timeout;

use super::silent_owners::{Admission, MIN_SILENCE_DURATION};
use super::{Server, read_clock};

pub(super) async fn serve_connection(
    server: &Server,
    id: ConnectionId,
    mut connection: Connection,
) -> anyhow::Result<()> {
    let LeaseRequest::Hello(hello) = connection.receive().await? else {
        return Err(ProtocolError::UnexpectedMessage.into());
    };
    server.node.open_lease_connection(&hello, id, read_clock())?;
    server.report_requested.notify_one();
    server.append.connections.lock().add_lease_connection(id, hello.incarnation);
    let result = answer_requests(server, id, &hello, connection).await;
    server.append.connections.lock().remove_lease_connection(id, hello.incarnation);
    // The kernel closes the sockets of a killed process, so this report starts the takeover.
    server.node.close_lease_connection(&hello, id);
    server.report_requested.notify_one();
    result
}

async fn answer_requests(
    server: &Server,
    id: ConnectionId,
    hello: &Hello,
    mut connection: Connection,
) -> anyhow::Result<()> {
    let set_admission = |admission| {
        server.append.connections.lock().set_admission(id, hello.incarnation, admission)
    };
    // `first_request_id` is that of the first renewal on this connection, or after the last silence.
    let (mut is_silent, mut first_request_id, mut has_seen_clock) = (false, None, false);
    loop {
        let Ok(request) = timeout(MIN_SILENCE_DURATION, connection.receive()).await else {
            if !is_silent {
                set_admission(Admission::Hold);
            }
            (is_silent, first_request_id, has_seen_clock) = (true, None, false);
            continue;
        };
        let request = request?;
        match request {
            LeaseRequest::ClockJump => {
                set_admission(Admission::Disconnect);
                continue;
            }
            LeaseRequest::Renew { request_id, last_grant_id, .. } if !has_seen_clock => {
                is_silent = false;
                has_seen_clock = last_grant_id >= *first_request_id.get_or_insert(request_id);
                if has_seen_clock {
                    set_admission(Admission::Accept);
                }
            }
            _ => {}
        }
        let wall_clock_ms = clock::read_wall_clock_ms();
        let grant =
            server.node.answer_lease_request(hello, &request, read_clock(), wall_clock_ms)?;
        if server.node.has_unreported_return() {
            server.report_requested.notify_one();
        }
        connection.send(&grant).await?;
    }
}

pub(super) async fn send_reports(server: Arc<Server>) {
    let (mut previous, mut send_time) = (StorageReport::default(), Time(0));
    let mut is_requested = false;
    loop {
        let now = read_clock();
        let report = StorageReport {
            has_blocked_io: server.disk.has_blocked_io(),
            boot_id: server.boot_id,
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
