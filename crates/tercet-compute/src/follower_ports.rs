//! The client ports on which this node is a read replica, one for each primary that it follows.
//!
//! Libraries take a replica for a copy of exactly one primary, and some of them SCAN it in place of
//! that primary. A port is never closed, since that would fail the requests of clients with an old map.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tercet_cluster::ReadReplica;
use tercet_log::{NodeId, Time};

/// A node has one primary in each other zone, unless its own zone has fewer nodes.
const MAX_PORT_COUNT: usize = 16;
/// A client with an old map may scan a port for its former primary, and would miss that one's keys.
pub(crate) const PORT_REUSE_DELAY: Duration = Duration::from_mins(30);

#[derive(Default)]
struct Port {
    /// 0 until the port is open.
    number: AtomicU16,
    primary: AtomicU32,
    is_listed: AtomicBool,
    state: Mutex<PortState>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum PortState {
    /// Since this time.
    Unused(Time),
    #[default]
    Loading,
    /// It stays so when the primary gets further slots, since the others are still worth reading here.
    Warm,
}

impl Port {
    fn get_replica(&self) -> ReadReplica {
        ReadReplica { primary: NodeId(self.primary.load(Relaxed)), port: self.number.load(Relaxed) }
    }
}

pub(crate) struct FollowerPorts {
    own_id: NodeId,
    ports: [Port; MAX_PORT_COUNT],
    /// Of the reads since the last sample.
    min_latency_ns: AtomicU64,
    are_reads_slow: AtomicBool,
}

impl FollowerPorts {
    pub fn new(own_id: NodeId) -> Self {
        Self {
            own_id,
            ports: Default::default(),
            min_latency_ns: u64::MAX.into(),
            are_reads_slow: false.into(),
        }
    }

    fn iter_open_ports(&self) -> impl Iterator<Item = &Port> {
        self.ports.iter().take_while(|port| port.number.load(Acquire) != 0)
    }

    fn find_port(&self, number: u16) -> Option<&Port> {
        self.iter_open_ports().find(|port| port.number.load(Relaxed) == number)
    }

    /// The other node whose replica the local port `number` is, or last was.
    pub fn find_primary(&self, number: u16) -> Option<NodeId> {
        Some(self.find_port(number)?.get_replica().primary).filter(|&id| id != self.own_id)
    }

    /// Whether clients should read on the local port `number`. Otherwise their map is outdated.
    pub fn is_listed(&self, number: u16) -> bool {
        self.find_port(number).is_some_and(|port| port.is_listed.load(Relaxed))
    }

    /// Gives each of `primaries` a port, and returns those for which there is none. `open_port` returns
    /// the number of a new one, if it can. `listed_replicas` are this node's in the topology.
    pub fn assign_ports(
        &self,
        now: Time,
        mut primaries: BTreeSet<NodeId>,
        listed_replicas: &[ReadReplica],
        mut open_port: impl FnMut() -> Option<u16>,
    ) -> BTreeSet<NodeId> {
        for port in self.iter_open_ports() {
            let (replica, mut state) = (port.get_replica(), port.state.lock());
            port.is_listed.store(listed_replicas.contains(&replica), Relaxed);
            match (primaries.remove(&replica.primary), *state) {
                (true, PortState::Unused(_)) => *state = PortState::Loading,
                (true, _) | (false, PortState::Unused(_)) => {}
                (false, _) => *state = PortState::Unused(now),
            }
        }
        primaries.retain(|primary| {
            let new_port = self.ports.get(self.iter_open_ports().count());
            let port = new_port.and_then(|port| Some((port, open_port()?))).or_else(|| {
                let port = self.iter_open_ports().find(|port| {
                    matches!(*port.state.lock(), PortState::Unused(time) if now >= time + PORT_REUSE_DELAY) && !port.is_listed.load(Relaxed)
                })?;
                Some((port, port.number.load(Relaxed)))
            });
            let Some((port, number)) = port else { return true };
            port.primary.store(primary.0, Relaxed);
            *port.state.lock() = PortState::Loading;
            port.number.store(number, Release);
            false
        });
        primaries
    }

    /// `is_warm` says whether this node holds the hot keys of a primary.
    pub fn update_warmth(&self, is_warm: impl Fn(NodeId) -> bool) {
        for port in self.iter_open_ports() {
            let mut state = port.state.lock();
            let primary = port.get_replica().primary;
            if *state == PortState::Loading && (primary == self.own_id || is_warm(primary)) {
                *state = PortState::Warm;
            }
        }
    }

    pub fn list_warm_replicas(&self) -> Vec<ReadReplica> {
        let ports = self.iter_open_ports().filter(|port| *port.state.lock() == PortState::Warm);
        ports.map(Port::get_replica).collect()
    }

    /// `latency` lasts from the arrival of a replica read until its reply.
    pub fn record_read_latency(&self, latency: Duration) {
        let latency_ns = latency.as_nanos() as u64;
        // A write would take the cache line from every event loop.
        if latency_ns < self.min_latency_ns.load(Relaxed) {
            self.min_latency_ns.fetch_min(latency_ns, Relaxed);
        }
    }

    /// The least latency since the last call, if there was a read.
    pub fn take_min_latency(&self) -> Option<Duration> {
        let latency_ns = self.min_latency_ns.swap(u64::MAX, Relaxed);
        (latency_ns != u64::MAX).then(|| Duration::from_nanos(latency_ns))
    }

    pub fn set_reads_slow(&self, is_slow: bool) {
        self.are_reads_slow.store(is_slow, Relaxed);
    }

    pub fn are_reads_slow(&self) -> bool {
        self.are_reads_slow.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assign_ports(
        (ports, now): (&FollowerPorts, Time),
        primaries: &[u32],
        listed_replicas: &[ReadReplica],
        new_numbers: &[u16],
    ) -> Vec<u32> {
        let (primaries, mut numbers) = (primaries.iter().copied().map(NodeId), new_numbers.iter());
        let open_port = || numbers.next().copied();
        let remaining = ports.assign_ports(now, primaries.collect(), listed_replicas, open_port);
        remaining.into_iter().map(|node| node.0).collect()
    }

    #[test]
    fn port_is_reported_once_warm_and_reused_only_when_unlisted_and_no_scan_can_use_it() {
        let ports = FollowerPorts::new(NodeId(1));
        let (start, later) = ((&ports, Time(0)), (&ports, Time(0) + PORT_REUSE_DELAY));
        assert!(assign_ports(start, &[2, 3], &[], &[100, 101]).is_empty());
        ports.update_warmth(|primary| primary == NodeId(3));
        let replica = ReadReplica { primary: NodeId(3), port: 101 };
        assert_eq!(ports.list_warm_replicas(), [replica]);

        assert_eq!(assign_ports(start, &[2, 4], &[], &[]), [4]);
        assert_eq!(assign_ports(later, &[2, 4], &[replica], &[]), [4]);
        assert!(ports.is_listed(101) && ports.list_warm_replicas().is_empty());
        assert_eq!(ports.find_primary(101), Some(NodeId(3)));
        assert!(assign_ports(later, &[2, 4], &[], &[]).is_empty());
        assert_eq!(ports.find_primary(101), Some(NodeId(4)));
        assert!(!ports.is_listed(101) && ports.list_warm_replicas().is_empty());
    }
}
