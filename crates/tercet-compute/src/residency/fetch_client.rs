//! Each thread's own connections for fetches, so that a fetch wakes no other thread.
//!
//! The link tasks run when the event loop ends its round, so one write carries all of its fetches.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::Topology;
use tercet_log::message::{ReadClass, ReadOperation, ReadRequest};
use tercet_log::{NodeId, Slot, Time};
use tercet_net::{Connection, Service};
use tercet_residency::{Confirmation, FetchError, Fetcher, FetcherOutput};
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{sleep, timeout};

use super::key_fetch::{FetchResult, KeyFetch, KeyFetches};
use super::reader::StorageReader;
use crate::replication::read_time;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// The interval at which round trips are measured.
const DISTANCE_LIFETIME: Duration = Duration::from_millis(100);

/// Where the result of a fetch goes.
pub(super) enum Recipient {
    Key(Rc<KeyFetch>),
    Channel(oneshot::Sender<FetchResult>),
}

#[derive(Default)]
struct Link {
    requests: RefCell<Vec<ReadRequest>>,
    has_requests: Notify,
    is_stuck: Notify,
}

pub(super) struct FetchClient {
    pub key_fetches: KeyFetches,
    reader: Arc<StorageReader>,
    /// Cached, because reading the shared one writes to cache lines that all threads use.
    topology: RefCell<(watch::Receiver<Arc<Topology>>, Arc<Topology>)>,
    fetcher: RefCell<Fetcher<Recipient>>,
    links: RefCell<BTreeMap<NodeId, Rc<Link>>>,
    distance_time: Cell<Time>,
    /// When the timer task will next wake up by itself.
    timer_deadline: Cell<Option<Time>>,
    has_earlier_deadline: Notify,
}

impl FetchClient {
    /// Starts a client on the calling thread. It stays connected to `storage_nodes`.
    pub fn start(
        reader: Arc<StorageReader>,
        storage_nodes: watch::Receiver<BTreeSet<NodeId>>,
    ) -> &'static Self {
        let mut topologies = reader.controller.watch_topology();
        let topology = topologies.borrow_and_update().clone();
        let client: &Self = Box::leak(Box::new(Self {
            key_fetches: KeyFetches::default(),
            reader,
            topology: RefCell::new((topologies, topology)),
            fetcher: RefCell::default(),
            links: RefCell::default(),
            distance_time: Cell::default(),
            timer_deadline: Cell::default(),
            has_earlier_deadline: Notify::new(),
        }));
        spawn_local(client.maintain_links(storage_nodes));
        spawn_local(client.run_timer());
        client
    }

    pub fn start_fetch(
        &self,
        now: Time,
        slot: Slot,
        class: ReadClass,
        operation: ReadOperation,
        recipient: Recipient,
    ) {
        let (topologies, topology) = &mut *self.topology.borrow_mut();
        if topologies.has_changed().unwrap_or(false) {
            *topology = topologies.borrow_and_update().clone();
        }
        let replicas = topology.slots.get(slot).expect("slots are read after bootstrap").replicas;
        self.update_fetcher(|fetcher| {
            if now > self.distance_time.get() + DISTANCE_LIFETIME {
                self.distance_time.set(now);
                for &node in self.links.borrow().keys() {
                    fetcher.set_distance(node, self.reader.get_distance(topology, node));
                }
            }
            let is_down = replicas.map(|node| topology.storage_nodes[&node].is_down);
            fetcher.start_fetch(
                now,
                replicas,
                class,
                operation,
                Some(Confirmation { is_down }),
                recipient,
            );
        });
    }

    fn update_fetcher<R>(&self, update: impl FnOnce(&mut Fetcher<Recipient>) -> R) -> R {
        let (mut fetcher, links) = (self.fetcher.borrow_mut(), self.links.borrow());
        let result = update(&mut fetcher);
        while let Some(output) = fetcher.poll_output() {
            if matches!(output, FetcherOutput::Complete(_, Err(FetchError::Unavailable))) {
                self.reader.links.request_check();
            }
            match output {
                FetcherOutput::Complete(Recipient::Key(fetch), result) => {
                    self.key_fetches.push_response(fetch, result)
                }
                FetcherOutput::Complete(Recipient::Channel(sender), result) => {
                    _ = sender.send(result)
                }
                FetcherOutput::Send(request) => {
                    if let Some(link) = links.get(&request.storage_node) {
                        link.requests.borrow_mut().push(request);
                        link.has_requests.notify_one();
                    }
                }
                FetcherOutput::Disconnect(node) => {
                    links.get(&node).inspect(|link| link.is_stuck.notify_one());
                }
            }
        }
        if let Some(deadline) = fetcher.next_timeout()
            && self.timer_deadline.get().is_none_or(|pending| deadline < pending)
        {
            self.timer_deadline.set(Some(deadline));
            self.has_earlier_deadline.notify_one();
        }
        result
    }

    async fn run_timer(&self) {
        loop {
            let change = self.has_earlier_deadline.notified();
            let Some(deadline) = self.timer_deadline.get() else {
                change.await;
                continue;
            };
            if timeout(deadline.duration_since(read_time()), change).await.is_err() {
                // Responses that have arrived meanwhile need no hedge.
                tokio::task::yield_now().await;
                self.timer_deadline.set(None);
                self.update_fetcher(|fetcher| fetcher.handle_timeout(read_time()));
            }
        }
    }

    async fn maintain_links(&'static self, mut storage_nodes: watch::Receiver<BTreeSet<NodeId>>) {
        let mut tasks = BTreeMap::<NodeId, JoinHandle<()>>::new();
        loop {
            let nodes = storage_nodes.borrow_and_update().clone();
            for (node, task) in tasks.extract_if(.., |node, _| !nodes.contains(node)) {
                task.abort();
                self.remove_link(node);
            }
            for node in nodes {
                tasks.entry(node).or_insert_with(|| spawn_local(self.run_link(node)));
            }
            storage_nodes.changed().await.expect("the sender lives until the process exits");
        }
    }

    async fn run_link(&self, node: NodeId) {
        loop {
            if let Ok(connection) = self.reader.connect(node, Service::UrgentRead).await {
                let error = self.run_connection(node, connection).await;
                tracing::debug!(storage_node = %node, %error, "a fetch connection ended");
                self.remove_link(node);
            }
            sleep(RECONNECT_INTERVAL).await;
        }
    }

    fn remove_link(&self, node: NodeId) {
        self.links.borrow_mut().remove(&node);
        self.update_fetcher(|fetcher| fetcher.handle_disconnected(read_time(), node));
    }

    async fn run_connection(&self, node: NodeId, connection: Connection) -> io::Error {
        let (Connection { mut sender, mut receiver }, link) = (connection, Rc::<Link>::default());
        self.links.borrow_mut().insert(node, link.clone());
        let distance = self.reader.get_distance(&self.reader.controller.get_topology(), node);
        self.update_fetcher(|fetcher| fetcher.handle_connected(node, distance));
        let send_requests = async {
            loop {
                link.has_requests.notified().await;
                link.requests.borrow_mut().drain(..).try_for_each(|next| sender.enqueue(&next))?;
                sender.flush().await?;
            }
        };
        let receive_responses = async {
            loop {
                let mut response = Some(receiver.receive().await?);
                let now = read_time();
                self.update_fetcher(|fetcher| {
                    while let Some(next) = response {
                        fetcher.handle_response(now, node, next);
                        response = receiver.receive_buffered()?;
                    }
                    io::Result::Ok(())
                })?;
            }
        };
        let Err::<std::convert::Infallible, _>(error) = tokio::select! {
            result = send_requests => result,
            result = receive_responses => result,
            () = link.is_stuck.notified() => Err(io::ErrorKind::TimedOut.into()),
        };
        error
    }
}
