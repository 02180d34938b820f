//! When each slot last recovered from a failure or was handed over, which decides about its next writes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::ConnectionRefused;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use tercet_cluster::{Owner, Topology};
use tercet_log::writer::Claim;
use tercet_log::{Incarnation, NodeId, SLOT_COUNT, Slot, SlotRange, Time};
use tercet_pipeline::{Handoff, SlotRecovery};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::RetryNotices;
use crate::replication::read_time;

const NEVER: Time = Time(0);
const ONGOING: Time = Time(u64::MAX);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct RecoveryTimes {
    takeover_time: AtomicCell<Time>,
    follows_silence: AtomicCell<bool>,
    outage_end: AtomicCell<Time>,
    scatter_time: AtomicCell<Time>,
    /// When this node last claimed the slot, if another had released it.
    handoff_time: AtomicCell<Time>,
    handoff_source: AtomicCell<u32>,
}

pub(crate) struct Recoveries {
    times: Box<[RecoveryTimes]>,
    pub notices: RetryNotices,
}

impl Default for Recoveries {
    fn default() -> Self {
        let times = (0..SLOT_COUNT).map(|_| RecoveryTimes::default()).collect();
        Self { times, notices: RetryNotices::default() }
    }
}

impl Recoveries {
    fn get_times(&self, slot: Slot) -> &RecoveryTimes {
        &self.times[usize::from(slot)]
    }

    /// Call when a request for `slot` could execute at `now`, which ends an outage.
    #[inline]
    pub fn get_recovery(&self, slot: Slot, now: Time) -> SlotRecovery {
        self.end_outage(slot, now);
        let times = self.get_times(slot);
        // Another thread may have begun the next outage.
        let load =
            |cell: &AtomicCell<Time>| Some(cell.load().min(now)).filter(|&time| time != NEVER);
        SlotRecovery {
            takeover_time: load(&times.takeover_time),
            outage_end: load(&times.outage_end),
            scatter_time: load(&times.scatter_time),
        }
    }

    #[inline]
    pub fn get_past_recovery(&self, slot: Slot) -> SlotRecovery {
        let times = self.get_times(slot);
        let load = |cell: &AtomicCell<Time>| {
            Some(cell.load()).filter(|time| ![NEVER, ONGOING].contains(time))
        };
        SlotRecovery {
            takeover_time: load(&times.takeover_time),
            outage_end: load(&times.outage_end),
            scatter_time: load(&times.scatter_time),
        }
    }

    /// A planned move causes no error, although a client may scatter its writes after one.
    pub fn record_scatter(&self, slot: Slot, now: Time) {
        let times = self.get_times(slot);
        if times.takeover_time.load().max(times.outage_end.load()) > times.handoff_time.load() {
            times.scatter_time.store(now);
        }
    }

    /// Call when clients begin to repeat their requests for `slot`, which has stayed available.
    pub fn record_past_outage(&self, slot: Slot, is_silent: bool, now: Time) {
        let times = self.get_times(slot);
        times.follows_silence.store(is_silent);
        _ = times.outage_end.fetch_update(|time| Some(time.max(now)));
    }

    #[inline]
    pub fn get_takeover_time(&self, slot: Slot) -> Option<Time> {
        Some(self.get_times(slot).takeover_time.load()).filter(|&time| time != NEVER)
    }

    #[inline]
    pub fn find_handoff(&self, slot: Slot) -> Option<Handoff> {
        let times = self.get_times(slot);
        let time = Some(times.handoff_time.load()).filter(|&time| time != NEVER)?;
        Some(Handoff { source: NodeId(times.handoff_source.load()), time })
    }

    #[inline]
    pub fn follows_silence(&self, slot: Slot) -> bool {
        self.get_times(slot).follows_silence.load()
    }

    /// Call when a client is made to repeat its requests for `slot`, which this node should serve.
    pub fn begin_outage(&self, slot: Slot) {
        self.get_times(slot).outage_end.store(ONGOING);
    }

    /// Call when this node has lost all its leases. It may then be slow to answer for the slot map too.
    pub fn begin_silent_outage(&self, slot: Slot) {
        self.get_times(slot).follows_silence.store(true);
        self.begin_outage(slot);
    }

    /// Ends the outages of the slots that no request has found available yet.
    pub fn end_outages(&self, now: Time, is_available: impl Fn(Slot) -> bool) {
        let slots = SlotRange::ALL.iter();
        let slots = slots.filter(|&slot| self.get_times(slot).outage_end.load() == ONGOING);
        slots.filter(|&slot| is_available(slot)).for_each(|slot| self.end_outage(slot, now));
    }

    fn set_silence(&self, ranges: &[SlotRange], is_silent: bool) {
        let slots = ranges.iter().flat_map(|range| range.iter());
        slots.for_each(|slot| self.get_times(slot).follows_silence.store(is_silent));
    }

    #[inline]
    fn end_outage(&self, slot: Slot, now: Time) {
        let outage_end = &self.get_times(slot).outage_end;
        if outage_end.load() == ONGOING {
            outage_end.store(now);
        }
    }
}

/// Records the takeovers of all nodes, since a write that this one forwards would bypass the window.
pub(super) struct TakeoverRecorder {
    recoveries: Arc<Recoveries>,
    incarnation: Incarnation,
    topology: Arc<Topology>,
    /// The slots that this node is taking over. Clients retry until they are advertised.
    claimed_slots: BTreeSet<Slot>,
}

impl TakeoverRecorder {
    pub fn new(recoveries: Arc<Recoveries>, incarnation: Incarnation) -> Self {
        Self { recoveries, incarnation, topology: Arc::default(), claimed_slots: BTreeSet::new() }
    }

    fn is_own(&self, owner: Owner) -> bool {
        owner.incarnation == self.incarnation
    }

    fn set_takeover_time(&self, slots: impl IntoIterator<Item = Slot>, time: Time) {
        slots
            .into_iter()
            .for_each(|slot| self.recoveries.get_times(slot).takeover_time.store(time));
    }

    /// A failed owner is silent until its host refuses a connection. That host has then closed the
    /// clients' connections too.
    fn probe_failed_owners(&self, previous: &Topology) {
        let mut ranges_by_address = BTreeMap::<_, Vec<_>>::new();
        for &(range, ref placement) in previous.slots.ranges() {
            let Some(owner) = placement.advertised_owner else { continue };
            if previous.is_owner_up(owner) && !self.topology.is_owner_up(owner) {
                // Otherwise the node has restarted or was removed.
                let node = self
                    .topology
                    .compute_nodes
                    .get(&owner.node)
                    .filter(|node| node.incarnation == owner.incarnation);
                ranges_by_address
                    .entry(node.map(|node| node.address.clone()))
                    .or_default()
                    .push(range);
            }
        }
        for (address, ranges) in ranges_by_address {
            self.recoveries.set_silence(&ranges, address.is_some());
            let (Some(address), recoveries) = (address, self.recoveries.clone()) else { continue };
            tokio::spawn(async move {
                let result = timeout(PROBE_TIMEOUT, TcpStream::connect(address)).await;
                if matches!(result, Ok(Err(error)) if error.kind() == ConnectionRefused) {
                    recoveries.set_silence(&ranges, false);
                }
            });
        }
    }

    pub fn handle_topology(&mut self, topology: Arc<Topology>, now: Time) {
        let previous = std::mem::replace(&mut self.topology, topology.clone());
        self.probe_failed_owners(&previous);
        for (range, old) in previous.slots.ranges() {
            let has_failed = old.advertised_owner.is_some_and(|owner| !topology.is_owner_up(owner));
            for (range, new) in topology.slots.iter_range(*range) {
                if new.handoff.is_some() && !new.is_claimed() && !has_failed {
                    // A planned move causes no error.
                    self.set_takeover_time(range.iter(), NEVER);
                } else if has_failed && old.handoff.is_none() && !self.is_own(new.assigned_owner) {
                    self.set_takeover_time(range.iter(), now);
                }
            }
        }
        let is_settled = |&slot: &Slot| {
            topology.slots.get(slot).is_none_or(|placement| {
                placement.is_claimed() || placement.assigned_owner.incarnation != self.incarnation
            })
        };
        let settled_slots = Vec::from_iter(self.claimed_slots.extract_if(.., is_settled));
        self.set_takeover_time(settled_slots, now);
    }

    /// A claim is a takeover if another process has served the slot, and has not released it.
    pub fn handle_claim(&mut self, claim: &Claim) {
        for (range, placement) in self.topology.slots.iter_range(claim.slots) {
            let Some(source) = placement.advertised_owner.filter(|&owner| !self.is_own(owner))
            else {
                continue;
            };
            match claim.released_epoch {
                None => self.claimed_slots.extend(range.iter()),
                Some(_) => self.recoveries.notices.record_intermediary(source.node, range.iter()),
            }
            let handoff_time = claim.released_epoch.map_or(NEVER, |_| read_time());
            for times in range.iter().map(|slot| self.recoveries.get_times(slot)) {
                times.handoff_source.store(source.node.0);
                times.handoff_time.store(handoff_time);
            }
        }
    }

    /// Call before `slot` is served.
    pub fn handle_service_start(&self, slot: Slot, now: Time) {
        self.set_takeover_time(self.claimed_slots.get(&slot).copied(), now);
    }
}
