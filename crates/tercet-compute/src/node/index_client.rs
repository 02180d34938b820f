//! The thread that gets read indexes for this node's followed tables, and applies the records up to them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::task::{Wake, Waker};

use tercet_cluster::Topology;
use tercet_log::message::{IndexProbe, ReadRequest};
use tercet_log::{NodeId, REPLICA_COUNT, Record, Slot, Time};
use tercet_net::threads::spawn_runtime;
use tercet_net::{Connection, Service};
use tercet_residency::{IndexHost, IndexOutput, Peer, ProbedIndex, Progress};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_local};

use super::Node;
use crate::replication::{PreciseTimer, read_time};

enum Request {
    Probe(IndexProbe),
    Pull(ReadRequest),
}

struct Host<'a> {
    node: &'static Node,
    /// Of the task that drives the client.
    waker: &'a Waker,
    topology: Arc<Topology>,
}

impl IndexHost for Host<'_> {
    fn find_owner(&self, slot: Slot) -> Option<NodeId> {
        let owner = self.node.find_owner(&self.topology, slot);
        owner.filter(|&owner| owner != self.node.ownership.node_id)
    }

    fn rank_replicas(&self, slot: Slot) -> [NodeId; REPLICA_COUNT] {
        let mut replicas = self.topology.slots.get(slot).expect("the slot has an owner").replicas;
        replicas.sort_by_key(|id| {
            let replica = &self.topology.storage_nodes[id];
            (replica.is_down, replica.zone != self.node.config.node.zone)
        });
        replicas
    }

    fn request_clock_sample(&mut self, now: Time) -> bool {
        self.node.ownership.replicator.request_clock_sample(now)
    }

    fn is_within_lease(&mut self, start: Time, end: Time) -> bool {
        self.node.ownership.replicator.is_within_lease(start, end, self.waker)
    }
}

struct InputSignal(&'static Node);

impl Wake for InputSignal {
    fn wake(self: Arc<Self>) {
        self.0.read_indexes.has_input.notify_one();
    }
}

/// The client's timeouts bound each queue.
type Links = BTreeMap<Peer, (mpsc::UnboundedSender<Request>, JoinHandle<()>)>;

impl Node {
    pub fn spawn_index_client(&'static self) -> io::Result<()> {
        let runtime = spawn_runtime("read-index")?;
        let timer = PreciseTimer::new()?;
        let expiries = timer.watch_expiries(&runtime)?;
        runtime.spawn(async move {
            let (mut links, mut expiry) = (Links::new(), None);
            let waker = Waker::from(Arc::new(InputSignal(self)));
            loop {
                let deadline = self.drive_index_client(&mut links, &waker);
                if let Some(deadline) = deadline.filter(|&time| expiry.is_none_or(|old| time < old))
                {
                    timer.set_delay(deadline.duration_since(read_time()));
                    expiry = Some(deadline);
                }
                tokio::select! {
                    biased;
                    () = self.read_indexes.has_input.notified() => {}
                    () = expiries.wait_for_expiry() => expiry = None,
                }
            }
        });
        Ok(())
    }

    /// Returns the time of the next call. Event loops wait for the client's lock, so outputs are
    /// executed without it.
    fn drive_index_client(&'static self, links: &mut Links, waker: &Waker) -> Option<Time> {
        let mut host = Host { node: self, waker, topology: self.controller.get_topology() };
        let metadata_revision = self.metadata.get_current().hash_revisions();
        let mut results = Vec::new();
        loop {
            let mut client = self.read_indexes.client.lock();
            let now = read_time();
            for (slot, progress) in results.drain(..) {
                client.handle_progress(now, slot, progress);
            }
            client.send_requests(now, &mut host);
            let outputs = Vec::from_iter(std::iter::from_fn(|| client.poll_output()));
            if outputs.is_empty() {
                return client.next_timeout();
            }
            drop(client);
            for output in outputs {
                let (peer, request) = match output {
                    IndexOutput::Probe(owner, probe) => (Peer::Owner(owner), Request::Probe(probe)),
                    IndexOutput::Pull(pull) => {
                        (Peer::Replica(pull.storage_node), Request::Pull(pull))
                    }
                    IndexOutput::Disconnect(peer) => {
                        links.remove(&peer).inspect(|(_, task)| task.abort());
                        continue;
                    }
                    // A revoked user must not read here after the owner has refused it.
                    IndexOutput::Advance { slot, index, .. }
                        if index.metadata_revision != metadata_revision =>
                    {
                        results.push((slot, Progress::Unusable));
                        continue;
                    }
                    IndexOutput::Advance { slot, index, records } => {
                        results.push((slot, self.advance_table(slot, index, records)));
                        continue;
                    }
                    IndexOutput::Wake(waker) => {
                        waker.wake();
                        continue;
                    }
                };
                let (requests, _) = links.entry(peer).or_insert_with(|| {
                    let (sender, requests) = mpsc::unbounded_channel();
                    (sender, spawn_local(self.run_index_link(peer, requests)))
                });
                _ = requests.send(request);
            }
        }
    }

    fn advance_table(&self, slot: Slot, index: ProbedIndex, records: Vec<Record>) -> Progress {
        let tables = &self.ownership.residency.scheduler_config.followed_tables;
        let drop_garbage = |garbage| self.slots.deallocator.drop_in_background(garbage);
        let follower = tables.find_follower(slot);
        follower.map_or(Progress::Unusable, |next| next.advance_to(index, records, drop_garbage))
    }

    async fn run_index_link(&self, peer: Peer, requests: mpsc::UnboundedReceiver<Request>) {
        let Err(error) = self.exchange_index_messages(peer, requests).await;
        tracing::debug!(?peer, %error, "a connection for read indexes ended");
        self.read_indexes.client.lock().handle_disconnect(read_time(), peer);
        self.read_indexes.has_input.notify_one();
    }

    async fn exchange_index_messages(
        &self,
        peer: Peer,
        mut requests: mpsc::UnboundedReceiver<Request>,
    ) -> io::Result<Infallible> {
        let topology = self.controller.get_topology();
        let target = match peer {
            Peer::Owner(id) => (topology.compute_nodes.get(&id))
                .map(|owner| (&owner.bus_address, Service::ReadIndex)),
            Peer::Replica(id) => (topology.storage_nodes.get(&id))
                .map(|replica| (&replica.address, Service::UrgentRead)),
        };
        let (address, service) = target.ok_or(io::ErrorKind::NotFound)?;
        let Connection { mut sender, mut receiver } =
            self.network.connect(address, service).await?;
        let send_requests = async {
            loop {
                match requests.recv().await.ok_or(io::ErrorKind::BrokenPipe)? {
                    Request::Probe(probe) => sender.send(&probe).await?,
                    Request::Pull(pull) => sender.send(&pull).await?,
                }
            }
        };
        let receive_answers = async {
            let client = &self.read_indexes.client;
            loop {
                match peer {
                    Peer::Owner(id) => {
                        let answer = receiver.receive().await?;
                        client.lock().handle_answer(read_time(), id, answer);
                    }
                    Peer::Replica(id) => {
                        let response = receiver.receive().await?;
                        client.lock().handle_records(read_time(), id, response);
                    }
                }
                self.read_indexes.has_input.notify_one();
            }
        };
        tokio::select! {
            biased;
            result = send_requests => result,
            result = receive_answers => result,
        }
    }
}
