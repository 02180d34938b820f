//! One thread's slot map and its queues of unsent requests.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use tercet_resp::SLOT_COUNT;
use tercet_testkit::SlotOwner;

use super::Endpoint;
use super::shard::Shard;
use crate::traffic::ReadRoute;
use crate::workload::Routing;

const BACKOFF_STEP: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(50);

pub(super) struct Request<T> {
    /// `None` for an availability probe, which never expires and is not counted.
    pub operation: Option<T>,
    pub routing: Routing,
    pub intended_time: Instant,
    pub retry_count: u32,
    /// Whether a node has answered TRYAGAIN or CLUSTERDOWN, which makes the request late.
    pub was_refused: bool,
}

pub(super) struct Node<T> {
    address: String,
    pub socket_address: SocketAddr,
    /// Whether it is known to be outside the thread's zone.
    pub is_remote: bool,
    /// Whether it was first seen as a replica. Its connections send READONLY.
    pub is_replica: bool,
    pub queue: VecDeque<Request<T>>,
    /// Redirected and refused requests. They get a limited share of the connections, so that the
    /// backlog of a recovered slot does not delay other slots inside the generator.
    pub retry_queue: VecDeque<Request<T>>,
    pub retrying_connection_count: usize,
    pub idle_connections: VecDeque<usize>,
}

impl<T> Node<T> {
    pub fn get_read_route(&self) -> ReadRoute {
        match (self.is_replica, self.is_remote) {
            (true, _) => ReadRoute::Replica,
            (false, true) => ReadRoute::RemoteOwner,
            (false, false) => ReadRoute::LocalOwner,
        }
    }
}

pub(super) struct Router<'a, T> {
    endpoint: &'a Endpoint,
    slots: RangeInclusive<u16>,
    pub nodes: Vec<Node<T>>,
    zone: Option<&'a str>,
    uses_replicas: bool,
    node_index_by_slot: Vec<u16>,
    /// Where the first attempt of a read goes.
    read_index_by_slot: Vec<u16>,
    /// Whether a queued request may be waiting for a former owner.
    has_owner_changed: bool,
    /// Requests in backoff, each with the time of its next attempt.
    delayed: Vec<(Instant, Request<T>)>,
}

impl<'a, T> Router<'a, T> {
    pub fn new(
        endpoint: &'a Endpoint,
        slots: RangeInclusive<u16>,
        zone: Option<&'a str>,
        uses_replicas: bool,
    ) -> Self {
        Self {
            endpoint,
            slots,
            nodes: Vec::new(),
            zone,
            uses_replicas,
            node_index_by_slot: vec![0; SLOT_COUNT.into()],
            read_index_by_slot: vec![0; SLOT_COUNT.into()],
            has_owner_changed: false,
            delayed: Vec::new(),
        }
    }

    /// Applies `slot_map` and moves queued requests to their new owners.
    pub fn update_slot_map(&mut self, slot_map: &[Shard]) -> anyhow::Result<()> {
        slot_map.iter().try_for_each(|shard| self.set_shard(shard))?;
        if !std::mem::take(&mut self.has_owner_changed) {
            return Ok(());
        }
        for node_index in 0..self.nodes.len() {
            for request in std::mem::take(&mut self.nodes[node_index].retry_queue) {
                self.enqueue_retry(request);
            }
            for request in std::mem::take(&mut self.nodes[node_index].queue) {
                if self.get_node_index(&request) == node_index {
                    self.enqueue(request);
                } else {
                    self.enqueue_retry(request);
                }
            }
        }
        Ok(())
    }

    /// Applies a redirect. The slot's reads go to the owner too, until the next slot map.
    pub fn set_owner(&mut self, owner: SlotOwner) -> anyhow::Result<()> {
        self.set_shard(&Shard { owner, zones: Vec::new() })
    }

    fn set_shard(&mut self, shard: &Shard) -> anyhow::Result<()> {
        let owner = &shard.owner;
        if owner.slots.end() < self.slots.start() || owner.slots.start() > self.slots.end() {
            return Ok(());
        }
        let owner_index = self.find_or_add_node(&owner.address, false)?;
        let local_address = self.zone.and_then(|zone| shard.find_address_in(zone));
        if self.zone.is_some() && !shard.zones.is_empty() {
            self.nodes[usize::from(owner_index)].is_remote = local_address != Some(&owner.address);
        }
        let read_index = match local_address.filter(|_| self.uses_replicas) {
            Some(address) => self.find_or_add_node(address, true)?,
            None => owner_index,
        };
        let range = usize::from(*owner.slots.start())..=usize::from(*owner.slots.end());
        for (indexes, node_index) in [
            (&mut self.node_index_by_slot, owner_index),
            (&mut self.read_index_by_slot, read_index),
        ] {
            let Some(entries) = indexes.get_mut(range.clone()) else {
                anyhow::bail!("slot range {:?} is invalid", owner.slots);
            };
            self.has_owner_changed |= entries.iter().any(|&entry| entry != node_index);
            entries.fill(node_index);
        }
        Ok(())
    }

    fn find_or_add_node(&mut self, address: &str, is_replica: bool) -> anyhow::Result<u16> {
        if let Some(index) = self.nodes.iter().position(|node| node.address == address) {
            return Ok(index as u16);
        }
        self.nodes.push(Node {
            address: address.to_owned(),
            socket_address: self.endpoint.resolve_address(address)?,
            is_remote: false,
            is_replica,
            queue: VecDeque::new(),
            retry_queue: VecDeque::new(),
            retrying_connection_count: 0,
            idle_connections: VecDeque::new(),
        });
        Ok(self.nodes.len() as u16 - 1)
    }

    pub fn enqueue(&mut self, request: Request<T>) {
        let node_index = self.get_node_index(&request);
        self.nodes[node_index].queue.push_back(request);
    }

    /// The first retry is immediate. Later ones back off exponentially.
    pub fn schedule_retry(&mut self, mut request: Request<T>, now: Instant) {
        request.retry_count += 1;
        match request.retry_count {
            1 => self.enqueue_retry(request),
            count => {
                let backoff = BACKOFF_STEP * 2u32.saturating_pow(count - 2);
                self.delayed.push((now + backoff.min(MAX_BACKOFF), request));
            }
        }
    }

    pub fn release_delayed(&mut self, now: Instant) {
        let due: Vec<_> = self.delayed.extract_if(.., |entry| entry.0 <= now).collect();
        due.into_iter().for_each(|(_, request)| self.enqueue_retry(request));
    }

    /// Removes the queued operations that have waited for `timeout`.
    pub fn remove_expired(&mut self, now: Instant, timeout: Duration) -> Vec<Request<T>> {
        let mut expired = Vec::new();
        let Some(cutoff) = now.checked_sub(timeout) else { return expired };
        let is_expired =
            |request: &Request<T>| request.operation.is_some() && request.intended_time <= cutoff;
        for node in &mut self.nodes {
            expired.extend(std::iter::from_fn(|| {
                node.queue.pop_front_if(|request| is_expired(request))
            }));
            if node.retry_queue.iter().any(is_expired) {
                let mut retries = Vec::from(std::mem::take(&mut node.retry_queue));
                expired.extend(retries.extract_if(.., |request| is_expired(request)));
                node.retry_queue = retries.into();
            }
        }
        expired
    }

    /// Returns whether a request intended before `time` is still unsent.
    pub fn has_request_before(&self, time: Instant) -> bool {
        let mut heads = self
            .nodes
            .iter()
            .flat_map(|node| [node.queue.front(), node.retry_queue.front()])
            .flatten();
        !self.delayed.is_empty() || heads.any(|request| request.intended_time < time)
    }

    fn enqueue_retry(&mut self, request: Request<T>) {
        let node_index = self.get_node_index(&request);
        self.nodes[node_index].retry_queue.push_back(request);
    }

    fn get_node_index(&self, request: &Request<T>) -> usize {
        let indexes = match request.routing.is_write || request.retry_count > 0 {
            true => &self.node_index_by_slot,
            false => &self.read_index_by_slot,
        };
        indexes[usize::from(request.routing.slot)].into()
    }
}
