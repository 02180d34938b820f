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
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::RetryNotices;
use super::recent_writes::RecentWrites;
use crate::replication::read_time;

const NEVER: Time = Time(0);
const ONGOING: Time = Time(u64::MAX);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Well below the 100 ms after which ioredis repeats a request.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);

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
    pub recent_writes: RecentWrites,
}

impl Default for Recoveries {
    fn default() -> Self {
        let times = (0..SLOT_COUNT).map(|_| RecoveryTimes::default()).collect();
        Self { times, notices: RetryNotices::default(), recent_writes: RecentWrites::default() }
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

    /// A planned move causes no error once the window of a takeover has ended.
    fn record_handoff(&self, slot: Slot) {
        let times = self.get_times(slot);
        let takeover_time = times.takeover_time.load();
        _ = times.outage_end.fetch_update(|time| Some(time.max(takeover_time)));
        times.takeover_time.store(NEVER);
    }

    /// Call if the previous process of `node` has failed. This one has not seen the takeover of its slots,
    /// and can get them back before their window has ended.
    pub fn record_restart(&self, node: NodeId, topology: &Topology, now: Time) {
        let ranges = topology.slots.ranges().iter().filter(|range| range.1.preferred_node == node);
        ranges
            .flat_map(|range| range.0.iter())
            .for_each(|slot| self.record_past_outage(slot, false, now));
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

    /// When `slot` last changed its owner, by a takeover or a handoff to this node.
    pub fn find_move_time(&self, slot: Slot) -> Option<Time> {
        self.get_takeover_time(slot).max(self.find_handoff(slot).map(|handoff| handoff.time))
    }

    #[inline]
    pub fn follows_silence(&self, slot: Slot) -> bool {
        self.get_times(slot).follows_silence.load()
    }

    pub fn is_in_outage(&self, slot: Slot) -> bool {
        self.get_times(slot).outage_end.load() == ONGOING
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

    fn record_silent_exit(&self, ranges: &[SlotRange], now: Time) {
        for slot in ranges.iter().flat_map(|range| range.iter()) {
            self.record_past_outage(slot, false, now);
        }
    }

    #[inline]
    fn end_outage(&self, slot: Slot, now: Time) {
        let outage_end = &self.get_times(slot).outage_end;
        if outage_end.load() == ONGOING {
            outage_end.store(now);
        }
    }
}

async fn probe_owner(address: String, recoveries: Arc<Recoveries>, ranges: Vec<SlotRange>) {
    for attempt in 0_u64.. {
        match timeout(PROBE_TIMEOUT, TcpStream::connect(&address)).await {
            Ok(Err(error)) if error.kind() == ConnectionRefused => {
                return match attempt {
                    0 => recoveries.set_silence(&ranges, false),
                    _ => recoveries.record_silent_exit(&ranges, read_time()),
                };
            }
            // The kernel of a paused process resets this connection together with those of the clients.
            Ok(Ok(mut stream)) => _ = stream.read_u8().await,
            _ => {}
        }
        sleep(PROBE_INTERVAL).await;
    }
}

/// Records the takeovers of all nodes, since a write that this one forwards would bypass the window.
pub(super) struct TakeoverRecorder {
    recoveries: Arc<Recoveries>,
    incarnation: Incarnation,
    topology: Arc<Topology>,
    /// The slots that this node is taking over. Clients retry until they are advertised.
    claimed_slots: BTreeSet<Slot>,
    /// The former slots of each process that is recorded as down, and the task that awaits its exit.
    silent_owners: BTreeMap<(NodeId, Incarnation), (Vec<SlotRange>, JoinHandle<()>)>,
}

impl TakeoverRecorder {
    pub fn new(recoveries: Arc<Recoveries>, incarnation: Incarnation) -> Self {
        let (topology, claimed_slots, silent_owners) = Default::default();
        Self { recoveries, incarnation, topology, claimed_slots, silent_owners }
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
    /// clients' connections too, so their retries come at that time, however late it is.
    fn probe_failed_owners(&mut self, previous: &Topology, now: Time) {
        let (topology, recoveries) = (&self.topology, &self.recoveries);
        let find_process = |(id, incarnation)| {
            topology.compute_nodes.get(&id).filter(|node| node.incarnation == incarnation)
        };
        self.silent_owners.retain(|&process, (ranges, probe)| {
            let node = find_process(process);
            if node.is_none()
                && !probe.is_finished()
                && topology.compute_nodes.contains_key(&process.0)
            {
                recoveries.record_silent_exit(ranges, now);
            }
            let is_down = node.is_some_and(|node| node.is_down);
            if !is_down {
                probe.abort();
            }
            is_down
        });
        let mut ranges_by_process = BTreeMap::<_, Vec<_>>::new();
        for &(range, ref placement) in previous.slots.ranges() {
            let Some(owner) = placement.advertised_owner else { continue };
            if previous.is_owner_up(owner) && !topology.is_owner_up(owner) {
                ranges_by_process.entry((owner.node, owner.incarnation)).or_default().push(range);
            }
        }
        for (process, ranges) in ranges_by_process {
            // Otherwise the node has restarted or was removed.
            let address = find_process(process).map(|node| node.address.clone());
            recoveries.set_silence(&ranges, address.is_some());
            if let Some(address) = address {
                let probe = tokio::spawn(probe_owner(address, recoveries.clone(), ranges.clone()));
                self.silent_owners.insert(process, (ranges, probe));
            }
        }
    }

    pub fn handle_topology(&mut self, topology: Arc<Topology>, now: Time) {
        let previous = std::mem::replace(&mut self.topology, topology.clone());
        self.probe_failed_owners(&previous, now);
        for (range, old) in previous.slots.ranges() {
            let has_failed = old.advertised_owner.is_some_and(|owner| !topology.is_owner_up(owner));
            for (range, new) in topology.slots.iter_range(*range) {
                if new.handoff.is_some() && !new.is_claimed() && !has_failed {
                    range.iter().for_each(|slot| self.recoveries.record_handoff(slot));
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
