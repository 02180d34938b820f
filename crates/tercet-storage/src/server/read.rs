//! Read connections. A request of unbounded size is a *stream*. It runs on a pool thread, which
//! blocks while its reader lags, and ends when the connection closes.

use std::io;
use std::ops::ControlFlow;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tercet_engine::Pacer;
use tercet_engine::fs::count_slow_reads;
use tercet_log::message::{
    ReadClass, ReadError, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadSelection,
};
use tercet_net::clock::read_wall_clock_ms;
use tercet_net::{Connection, Receiver, Sender, Service};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use super::fetch::FetchJob;
use super::peer_reader::{PeerStreams, block_with_progress};
use super::{Server, read_clock};
use crate::scheduler::Flow;

const MAX_STREAM_COUNT: usize = 16;
/// For all peers together. More would be so slow that flushes outdate their positions, and that their
/// readers give up.
pub(super) const MAX_SNAPSHOT_STREAM_COUNT: usize = 6;
const MAX_QUEUED_STREAM_RESPONSES: usize = 8;
const MAX_PENDING_FETCHES: usize = 1024;
/// A reader that accepts nothing for this long loses its threads and the files that it pins.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// A stream that works or awaits its turn sends a response at least this often, so a reader needs
/// no timeout that depends on the data.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// Fewer can be one brief stall.
const MIN_SLOW_READ_COUNT: u64 = 3;
/// Several readers ask for the same record during a takeover, and it can have hundreds of MiB.
const MAX_COPIED_PAYLOAD_BYTES: usize = 4 << 20;
/// A reader that stalls during a `PauseAndProbeLogs` delays commits by this much.
const MAX_WRITE_PAUSE: Duration = Duration::from_millis(500);
const MAX_COMMIT_WAIT: Duration = Duration::from_secs(1);
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The responses that the reader has granted. It is unset for a reader that sends no grants.
type Credits = OnceLock<Semaphore>;

pub(super) async fn serve_connection(
    server: &Arc<Server>,
    service: Service,
    connection: Connection,
) -> anyhow::Result<()> {
    let (fetch_sender, fetch_responses) = mpsc::channel(MAX_PENDING_FETCHES);
    let (stream_sender, stream_responses) = mpsc::channel(MAX_QUEUED_STREAM_RESPONSES);
    let credits = Credits::new();
    let Connection { sender, receiver } = connection;
    Ok(tokio::select! {
        biased;
        result = send_responses(sender, fetch_responses, stream_responses, &credits) => result,
        result = receive_requests(server, service, receiver, fetch_sender, stream_sender, &credits) => result,
    }?)
}

async fn receive_requests(
    server: &Arc<Server>,
    service: Service,
    mut receiver: Receiver,
    fetch_responses: mpsc::Sender<ReadResponse>,
    stream_responses: mpsc::Sender<ReadResponse>,
    credits: &Credits,
) -> io::Result<()> {
    let stream_permits = Arc::new(Semaphore::new(MAX_STREAM_COUNT));
    let is_demanded = Arc::new(AtomicBool::new(false));
    let mut write_pause = None;
    loop {
        let mut request: ReadRequest = match write_pause.take() {
            Some(_guard) => timeout(MAX_WRITE_PAUSE, receiver.receive()).await??,
            None => receiver.receive().await?,
        };
        if request.storage_node != server.node.id() {
            // The reader resolves the address again only for a new connection.
            return Err(io::Error::other("the request is for another storage node"));
        }
        server.metrics.count_read(&request.operation);
        if let ReadOperation::GrantResponses { count } = request.operation {
            credits.get_or_init(|| Semaphore::new(0)).add_permits(count.into());
            is_demanded.store(request.class == ReadClass::Demand, Relaxed);
        } else if let ReadOperation::ReadRecentLog { starts, includes_uncommitted } =
            &request.operation
        {
            let response =
                server.node.read_recent_log(request.request_id, starts, *includes_uncommitted);
            fetch_responses.send(response).await.map_err(io::Error::other)?;
        } else if let ReadOperation::PauseAndProbeLogs { .. } = request.operation {
            let permit = fetch_responses.reserve().await.map_err(io::Error::other)?;
            write_pause = Some(server.append.batch_lock.lock().await);
            let response = server.node.answer_probe(&request, read_clock(), read_wall_clock_ms());
            permit.send(response.expect("the request is a probe"));
        } else if request.operation.is_bounded_fetch() {
            let responses = fetch_responses.clone();
            let permit = responses.clone().reserve_owned().await.map_err(io::Error::other)?;
            _ = server.fetch_jobs.send(FetchJob { request, permit, responses });
        } else {
            let permit = stream_permits.clone().acquire_owned().await;
            let (server, responses) = (server.clone(), stream_responses.clone());
            let is_demanded = is_demanded.clone();
            tokio::task::spawn_blocking(move || {
                if service == Service::Copy {
                    wait_for_commits(&server, &request.operation);
                    refuse_disputed_logs(&server, &mut request, &responses);
                }
                serve_stream(server.clone(), service, &request, is_demanded, responses);
                drop(permit);
            });
        }
    }
}

/// A peer that repairs a slot needs a snapshot with its newest record. Under continuous writes, that
/// one is uncommitted at each attempt.
fn wait_for_commits(server: &Server, operation: &ReadOperation) {
    let Some(targets) = operation.get_scan_targets() else { return };
    let deadline = Instant::now() + MAX_COMMIT_WAIT;
    for target in targets {
        while server.node.lock_replica().is_commit_expected(target) && Instant::now() < deadline {
            std::thread::sleep(COMMIT_POLL_INTERVAL);
        }
    }
}

/// A learner that copied a disputed slot would side with this node, against an operator's choice.
/// Claims read uncommitted records too, and are not refused.
fn refuse_disputed_logs(
    server: &Server,
    request: &mut ReadRequest,
    responses: &mpsc::Sender<ReadResponse>,
) {
    let ReadOperation::ReadLog { starts, committed_only: true } = &mut request.operation else {
        return;
    };
    let replica = server.node.lock_replica();
    let disputed = starts.extract_if(.., |&mut (slot, _)| replica.is_disputed(slot));
    let items = Vec::from_iter(
        disputed.map(|(slot, _)| ReadItem::Failed { slot, error: ReadError::Unreadable }),
    );
    drop(replica);
    if !items.is_empty() {
        let request_id = request.request_id;
        _ = responses.blocking_send(ReadResponse::new(request_id, items, false));
    }
}

/// Returns the kind of flow, which takes a class.
fn select_flow(service: Service, operation: &ReadOperation) -> fn(ReadClass) -> Flow {
    match operation {
        _ if service == Service::Copy && operation.get_scan_targets().is_some() => {
            |class| if class == ReadClass::Planned { Flow::Snapshot } else { Flow::Read(class) }
        }
        _ if service == Service::Copy => {
            |class| if class == ReadClass::Planned { Flow::PeerLog } else { Flow::Read(class) }
        }
        ReadOperation::Scan { .. } => Flow::Scan,
        // Compute nodes limit the size of the keys in their scans.
        ReadOperation::ReadDigests { selection, .. } if *selection == ReadSelection::ALL => {
            |class| if class == ReadClass::Planned { Flow::Snapshot } else { Flow::Scan(class) }
        }
        ReadOperation::ReadDigests { selection, .. } if selection.key.is_none() => Flow::Scan,
        ReadOperation::Fetch { .. }
        | ReadOperation::ListLargeKeys { .. }
        | ReadOperation::ScanRanges { .. }
        | ReadOperation::ReadDigests { .. }
        | ReadOperation::ReadRangeDigests { .. } => Flow::Keys,
        _ => Flow::Read,
    }
}

fn serve_stream(
    server: Arc<Server>,
    service: Service,
    request: &ReadRequest,
    is_demanded: Arc<AtomicBool>,
    responses: mpsc::Sender<ReadResponse>,
) {
    if let Some(response) = server.node.answer_probe(request, read_clock(), read_wall_clock_ms()) {
        _ = responses.blocking_send(response);
        return;
    }
    let ReadRequest { request_id, class, .. } = *request;
    let create_flow = select_flow(service, &request.operation);
    let get_class = move || if is_demanded.load(Relaxed) { ReadClass::Demand } else { class };
    let peer_class = get_class();
    let last_send_time = Arc::new(Mutex::new(Instant::now()));
    // The thread's earlier streams can be of any age.
    let initial_count = count_slow_reads();
    let is_disk_slow =
        move || count_slow_reads() >= MIN_SLOW_READ_COUNT && count_slow_reads() != initial_count;
    let pacer = Pacer::new({
        let (server, responses) = (server.clone(), responses.clone());
        let last_send_time = last_send_time.clone();
        move |byte_count| {
            let report_progress = || {
                let mut last_send_time = last_send_time.lock();
                if last_send_time.elapsed() >= PROGRESS_INTERVAL {
                    *last_send_time = Instant::now();
                    let empty = ReadResponse::new(request_id, Vec::new(), false);
                    _ = responses.try_send(ReadResponse { is_disk_slow: is_disk_slow(), ..empty });
                }
                !responses.is_closed()
            };
            if byte_count > 0 {
                let flow = create_flow(get_class());
                server.disk.pace_transfer_while(flow, byte_count, report_progress);
                server.disk.pace_read_while(flow, byte_count, report_progress);
            }
            if report_progress() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        }
    });
    let send = &mut |response| {
        let result =
            responses.blocking_send(ReadResponse { is_disk_slow: is_disk_slow(), ..response });
        *last_send_time.lock() = Instant::now();
        result.map_or(ControlFlow::Break(()), ControlFlow::Continue)
    };
    if let ReadOperation::FollowLog { ref starts, interval_ms } = request.operation {
        let thread = std::thread::current();
        let wait = || {
            std::thread::sleep(Duration::from_millis(interval_ms.into()));
            std::thread::park_timeout(PROGRESS_INTERVAL / 4);
        };
        return server.node.follow_logs(
            request_id,
            starts,
            &pacer,
            (&wait, move || thread.unpark()),
            send,
        );
    }
    let mut _permit = None;
    if let ReadOperation::ReadSnapshots { targets } = &request.operation
        && let Some(first) = targets.first()
    {
        if class == ReadClass::Planned {
            let acquire =
                async { server.snapshot_permits.acquire().await.map_err(io::Error::other) };
            let Ok(permit) = block_with_progress(&pacer, acquire) else { return };
            _permit = Some(permit);
        }
        let start = ReadItem::Blocks { slot: first.slot, blocks: Default::default() };
        _ = send(ReadResponse::new(request_id, vec![start], false));
    }
    let mut peers = PeerStreams::new(&server, peer_class, pacer.clone());
    if create_flow(peer_class) == Flow::Snapshot {
        peers.skip_early_hedges();
    } else if matches!(request.operation, ReadOperation::ScanRanges { .. }) {
        peers.skip_early_disk_hedges();
    }
    server.node.serve_paced_read(request, pacer, Some(&mut peers), send);
}

async fn send_responses(
    mut sender: Sender,
    mut fetch_responses: mpsc::Receiver<ReadResponse>,
    mut stream_responses: mpsc::Receiver<ReadResponse>,
    credits: &Credits,
) -> io::Result<()> {
    let (mut fetch_batch, mut stream_batch) = (Vec::new(), Vec::new());
    loop {
        let response_count = tokio::select! {
            count = fetch_responses.recv_many(&mut fetch_batch, MAX_PENDING_FETCHES) => count,
            count = stream_responses.recv_many(&mut stream_batch, MAX_QUEUED_STREAM_RESPONSES) => count,
        };
        if response_count == 0 {
            return Ok(());
        }
        for response in fetch_batch.drain(..).chain(stream_batch.drain(..)) {
            if let Some(credits) = credits.get() {
                if credits.available_permits() == 0 {
                    timeout(SEND_TIMEOUT, sender.flush()).await??;
                }
                timeout(SEND_TIMEOUT, credits.acquire()).await?.map_err(io::Error::other)?.forget();
            }
            match response.items.iter().find_map(get_large_payload) {
                Some(payload) => {
                    timeout(SEND_TIMEOUT, sender.send_with_payload(&response, payload)).await??
                }
                None => sender.enqueue(&response)?,
            }
        }
        timeout(SEND_TIMEOUT, sender.flush()).await??;
    }
}

fn get_large_payload(item: &ReadItem) -> Option<&[u8]> {
    let payload: &[u8] = match item {
        ReadItem::Effects { effects, .. } => effects,
        ReadItem::Blocks { blocks, .. } => blocks,
        ReadItem::Records(batch) => &batch.0,
        _ => return None,
    };
    (payload.len() > MAX_COPIED_PAYLOAD_BYTES).then_some(payload)
}
