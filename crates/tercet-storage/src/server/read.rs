//! Read connections. A request of unbounded size runs on a pool thread, which blocks while its
//! reader lags.

use std::io;
use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tercet_log::message::{ReadOperation, ReadRequest, ReadResponse};
use tercet_net::{Connection, Receiver, Sender, Service};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use super::Server;
use super::fetch::{FetchJob, MAX_REQUESTS_PER_JOB};

const MAX_CONCURRENT_REQUESTS: usize = 16;
const MAX_QUEUED_RESPONSES: usize = 8;
const MAX_QUEUED_URGENT_RESPONSES: usize = 32;
/// A reader that accepts nothing for this long loses its threads and the files that it pins.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// How long new requests run at normal priority after the low-priority pool has starved.
const ESCALATION_DURATION: Duration = Duration::from_secs(5);
const STARVATION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A scan whose first response takes seconds must not make the other readers time out.
const TURN_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) type Responses = Vec<ReadResponse>;

/// The responses that the reader has granted. It is unset for a reader that sends no grants.
type Credits = OnceLock<Semaphore>;

pub(super) async fn serve_connection(
    server: &Arc<Server>,
    service: Service,
    connection: Connection,
) -> anyhow::Result<()> {
    let (response_sender, responses) = mpsc::channel(match service {
        Service::UrgentRead => MAX_QUEUED_URGENT_RESPONSES,
        _ => MAX_QUEUED_RESPONSES,
    });
    let credits = Credits::new();
    let is_escalated =
        service == Service::Read && server.read_starvation.has_starved_within(ESCALATION_DURATION);
    let Connection { sender, receiver } = connection;
    let requests = receive_requests(server, is_escalated, receiver, response_sender, &credits);
    tokio::select! {
        result = requests => Ok(result?),
        result = send_responses(sender, responses, &credits) => Ok(result?),
        () = wait_for_starvation(server, &credits), if !is_escalated => Ok(()),
    }
}

/// A running request cannot change threads. A reader that sends grants is a compute node, which
/// repeats its request at once if the connection closes.
async fn wait_for_starvation(server: &Server, credits: &Credits) {
    while credits.get().is_none() || !server.read_starvation.has_starved_within(ESCALATION_DURATION)
    {
        sleep(STARVATION_CHECK_INTERVAL).await;
    }
}

async fn receive_requests(
    server: &Arc<Server>,
    is_escalated: bool,
    mut receiver: Receiver,
    responses: mpsc::Sender<Responses>,
    credits: &Credits,
) -> io::Result<()> {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
    let runtime = if is_escalated { server.urgent_read_runtime.clone() } else { Handle::current() };
    let mut fetches = Vec::new();
    loop {
        let buffered_request = receiver.receive_buffered()?;
        if fetches.len() >= if buffered_request.is_some() { MAX_REQUESTS_PER_JOB } else { 1 } {
            let permit = responses.clone().reserve_owned().await.map_err(io::Error::other)?;
            _ = server.fetch_jobs.send(FetchJob { requests: std::mem::take(&mut fetches), permit });
        }
        let request: ReadRequest = match buffered_request {
            Some(request) => request,
            None => receiver.receive().await?,
        };
        server.metrics.count_read(&request.operation);
        if let ReadOperation::GrantResponses { count } = request.operation {
            credits.get_or_init(|| Semaphore::new(0)).add_permits(count.into());
            continue;
        }
        if request.operation.is_bounded_fetch() {
            fetches.push(request);
            continue;
        }
        let permit = permits.clone().acquire_owned().await;
        let (server, responses) = (server.clone(), responses.clone());
        let takes_turns = is_escalated && credits.get().is_some();
        runtime.spawn_blocking(move || {
            let take_turn =
                || takes_turns.then(|| server.escalated_scan_turn.try_lock_for(TURN_TIMEOUT));
            let mut turn = take_turn();
            if responses.is_closed() {
                return;
            }
            server.node.serve_read(&request, &mut |response| {
                turn = None;
                if responses.blocking_send(vec![response]).is_err() {
                    return ControlFlow::Break(());
                }
                turn = take_turn();
                ControlFlow::Continue(())
            });
            drop(permit);
        });
    }
}

async fn send_responses(
    mut sender: Sender,
    mut responses: mpsc::Receiver<Responses>,
    credits: &Credits,
) -> io::Result<()> {
    let mut batch = Vec::new();
    let max_count = responses.max_capacity();
    while responses.recv_many(&mut batch, max_count).await > 0 {
        for response in batch.drain(..).flatten() {
            if let Some(credits) = credits.get() {
                if credits.available_permits() == 0 {
                    timeout(SEND_TIMEOUT, sender.flush()).await??;
                }
                timeout(SEND_TIMEOUT, credits.acquire()).await?.map_err(io::Error::other)?.forget();
            }
            sender.enqueue(&response)?;
        }
        timeout(SEND_TIMEOUT, sender.flush()).await??;
    }
    Ok(())
}
