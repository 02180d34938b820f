//! Read connections. Each request runs on a pool thread, which blocks while its reader lags.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use tercet_log::message::{ReadRequest, ReadResponse};
use tercet_net::{Connection, Receiver, Sender};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use super::Server;

const MAX_CONCURRENT_REQUESTS: usize = 16;
const MAX_QUEUED_RESPONSES: usize = 8;
/// A reader that accepts nothing for this long loses its threads and the files that it pins.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) async fn serve_connection(
    server: &Arc<Server>,
    connection: Connection,
) -> anyhow::Result<()> {
    let (response_sender, responses) = mpsc::channel(MAX_QUEUED_RESPONSES);
    tokio::select! {
        result = receive_requests(server, connection.receiver, response_sender) => Ok(result?),
        result = send_responses(connection.sender, responses) => Ok(result?),
    }
}

async fn receive_requests(
    server: &Arc<Server>,
    mut receiver: Receiver,
    responses: mpsc::Sender<ReadResponse>,
) -> io::Result<()> {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
    loop {
        let request: ReadRequest = receiver.receive().await?;
        let permit = permits.clone().acquire_owned().await;
        server.metrics.count_read(&request.operation);
        let (server, responses) = (server.clone(), responses.clone());
        tokio::task::spawn_blocking(move || {
            server.node.serve_read(
                &request,
                &mut |response| match responses.blocking_send(response) {
                    Ok(()) => ControlFlow::Continue(()),
                    Err(_) => ControlFlow::Break(()),
                },
            );
            drop(permit);
        });
    }
}

async fn send_responses(
    mut sender: Sender,
    mut responses: mpsc::Receiver<ReadResponse>,
) -> io::Result<()> {
    let mut batch = Vec::new();
    while responses.recv_many(&mut batch, MAX_QUEUED_RESPONSES).await > 0 {
        for response in batch.drain(..) {
            sender.enqueue(&response)?;
        }
        timeout(SEND_TIMEOUT, sender.flush()).await??;
    }
    Ok(())
}
