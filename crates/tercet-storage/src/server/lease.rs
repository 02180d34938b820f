//! Lease connections.

use tercet_log::message::{Hello, LeaseRequest};
use tercet_log::replica::{ConnectionId, ProtocolError};
use tercet_net::{Connection, clock};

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
    let result = answer_requests(server, &hello, connection).await;
    // The kernel closes the sockets of a killed process, so this report starts the takeover.
    server.node.close_lease_connection(&hello, id);
    server.report_requested.notify_one();
    result
}

async fn answer_requests(
    server: &Server,
    hello: &Hello,
    mut connection: Connection,
) -> anyhow::Result<()> {
    loop {
        let request = connection.receive().await?;
        let wall_clock_ms = clock::read_wall_clock_ms();
        let grant =
            server.node.answer_lease_request(hello, &request, read_clock(), wall_clock_ms)?;
        connection.send(&grant).await?;
    }
}
