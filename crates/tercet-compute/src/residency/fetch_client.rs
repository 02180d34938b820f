//! Small fetches: pipelined on one connection per storage node, and hedged across replicas.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tercet_log::message::{
    ReadClass, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadTarget,
};
use tercet_log::{HashRange, NodeId, Slot};
use tercet_net::{Connection, Service};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::LARGE_KEY_BYTES;
use super::reader::StorageReader;

/// Timers round up to the next millisecond, so the second replica is asked after 1 to 2 ms.
const HEDGE_DELAY: Duration = Duration::from_millis(1);
/// How long a replica that lost to a hedged request is asked last.
const DEMOTION_DURATION: Duration = Duration::from_millis(100);
const MAX_PENDING_FETCHES: usize = 4096;
/// With this many requests unanswered, later ones are gathered into one packet. They then share
/// the wake-ups on both nodes, which are most of a fetch's cost.
const MIN_PENDING_FOR_BATCHING: usize = 4;
const BATCH_DELAY_PER_PENDING_FETCH: Duration = Duration::from_micros(50);
const MAX_BATCH_DELAY: Duration = Duration::from_millis(3);

pub(super) enum Fetched {
    Effects(Vec<Bytes>),
    Large { estimated_bytes: u64 },
}

type Reply = oneshot::Sender<Fetched>;

struct Link {
    requests: mpsc::Sender<(ReadOperation, Reply)>,
    demoted_until: Instant,
}

pub(super) struct FetchClient {
    reader: StorageReader,
    runtime: Handle,
    links: Mutex<HashMap<NodeId, Link>>,
    /// A moving average. Hedging waits for a multiple of it, so that overload is not tripled.
    mean_latency: Mutex<Duration>,
}

impl FetchClient {
    pub fn new(reader: StorageReader, runtime: Handle) -> Self {
        Self { reader, runtime, links: Mutex::default(), mean_latency: Mutex::default() }
    }

    /// Spares the first fetches of `slots`, which share their replicas, a handshake and reads of
    /// index blocks. The third replica is rarely asked, so it reads none.
    pub fn prepare_fetches(&self, slots: &[Slot]) {
        let links = self.reader.rank_replicas(slots[0]).map(|node| self.get_link(node));
        for link in &links[..2] {
            let (reply, response) = oneshot::channel();
            _ = link.try_send((ReadOperation::PrepareFetches { slots: slots.to_vec() }, reply));
            // A request without a waiter counts as cancelled.
            self.runtime.spawn(response);
        }
    }

    /// Returns `None` if every replica refuses. It waits for a silent one, so it needs a timeout.
    pub async fn fetch(
        &self,
        target: ReadTarget,
        key: &Bytes,
        member_range: HashRange,
    ) -> Option<Fetched> {
        let start = Instant::now();
        let mut replicas = self.reader.rank_replicas(target.slot);
        replicas.sort_by_cached_key(|node| {
            self.links.lock().get(node).is_some_and(|link| link.demoted_until > start)
        });
        let hedge_delay = HEDGE_DELAY.max(*self.mean_latency.lock() * 3);
        let max_key_bytes = Some(LARGE_KEY_BYTES);
        let mut untried = replicas.iter().copied();
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.extend(untried.next().map(|node| async move {
                let operation =
                    ReadOperation::Fetch { target, key: key.clone(), member_range, max_key_bytes };
                Some((node, self.send_request(node, operation).await?))
            }));
            match timeout(hedge_delay, attempts.next()).await {
                Ok(Some(Some((winner, fetched)))) => {
                    self.record_result(&replicas, winner, start);
                    return Some(fetched);
                }
                Ok(None) => return None,
                Ok(Some(None)) | Err(_) => {}
            }
        }
    }

    fn record_result(&self, replicas: &[NodeId], winner: NodeId, start: Instant) {
        for &loser in replicas.iter().take_while(|&&node| node != winner) {
            self.links
                .lock()
                .entry(loser)
                .and_modify(|link| link.demoted_until = start + DEMOTION_DURATION);
        }
        let mut mean_latency = self.mean_latency.lock();
        *mean_latency = (*mean_latency * 15 + start.elapsed()) / 16;
    }

    async fn send_request(&self, node: NodeId, operation: ReadOperation) -> Option<Fetched> {
        let (reply, response) = oneshot::channel();
        self.get_link(node).send((operation, reply)).await.ok()?;
        response.await.ok()
    }

    fn get_link(&self, node: NodeId) -> mpsc::Sender<(ReadOperation, Reply)> {
        let mut links = self.links.lock();
        if let Some(link) = links.get(&node).filter(|link| !link.requests.is_closed()) {
            return link.requests.clone();
        }
        let (requests, receiver) = mpsc::channel(MAX_PENDING_FETCHES);
        self.runtime.spawn(run_connection(self.reader.clone(), node, receiver));
        links.insert(node, Link { requests: requests.clone(), demoted_until: Instant::now() });
        requests
    }
}

/// Dropping a reply sender tells its requester that this replica cannot answer.
async fn run_connection(
    reader: StorageReader,
    storage_node: NodeId,
    mut requests: mpsc::Receiver<(ReadOperation, Reply)>,
) -> io::Result<()> {
    let Connection { mut sender, mut receiver } =
        reader.connect(storage_node, Service::UrgentRead).await?;
    let pending = Mutex::new(HashMap::<u64, (Reply, Vec<Bytes>)>::new());
    let send_requests = async {
        let (mut batch, mut request_id) = (Vec::new(), 0);
        while requests.recv_many(&mut batch, MAX_PENDING_FETCHES).await > 0 {
            for (operation, reply) in batch.drain(..) {
                let mut pending = pending.lock();
                if pending.len() < MAX_PENDING_FETCHES && !reply.is_closed() {
                    request_id += 1;
                    pending.insert(request_id, (reply, Vec::new()));
                    sender.enqueue(&ReadRequest {
                        request_id,
                        storage_node,
                        class: ReadClass::Demand,
                        operation,
                    })?;
                }
            }
            sender.flush().await?;
            let pending_count = pending.lock().len();
            if pending_count >= MIN_PENDING_FOR_BATCHING {
                let delay = BATCH_DELAY_PER_PENDING_FETCH * pending_count as u32;
                sleep(delay.min(MAX_BATCH_DELAY)).await;
            }
        }
        Ok(())
    };
    let receive_responses = async {
        loop {
            let response = receiver.receive().await?;
            handle_response(&mut pending.lock(), response);
        }
    };
    tokio::select! {
        result = send_requests => result,
        result = receive_responses => result,
    }
}

fn handle_response(pending: &mut HashMap<u64, (Reply, Vec<Bytes>)>, response: ReadResponse) {
    let Some((reply, mut chunks)) = pending.remove(&response.request_id) else { return };
    for item in response.items {
        match item {
            ReadItem::Effects { effects, .. } => chunks.push(effects),
            ReadItem::LargeKey { estimated_bytes, .. } => {
                return drop(reply.send(Fetched::Large { estimated_bytes }));
            }
            ReadItem::SnapshotEnd { .. } => return drop(reply.send(Fetched::Effects(chunks))),
            _ => return,
        }
    }
    if !response.is_last {
        pending.insert(response.request_id, (reply, chunks));
    }
}
