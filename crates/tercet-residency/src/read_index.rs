//! Finds out when a followed table may answer a read (I13).
//!
//! After a read arrives, a *probe* asks the slot's owner for a [`ReadIndex`]. The owner treats that as
//! a read of its own, so the index is as current as its replies. If the table lacks records up to the
//! index, a *pull* gets them from a replica's memory. One probe for each owner covers all waiting reads.
//!
//! Whatever fails or takes too long only sends reads to the owner. `journal/read-index.md` has the
//! alternatives.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tercet_log::message::{
    IndexAnswer, IndexCodec, IndexProbe, ReadClass, ReadIndex, ReadItem, ReadOperation,
    ReadRequest, ReadResponse, ReadTarget,
};
use tercet_log::{Lsn, NodeId, REPLICA_COUNT, Record, Slot, Time};

use crate::slot_array::SlotArray;

/// The least time between probes. A read waits for half of it, and each probe costs two packets.
const PROBE_INTERVAL: Duration = Duration::from_micros(250);
/// Of a probe, and separately of the records up to its index.
const TIMEOUT: Duration = Duration::from_millis(100);
const LAGGING_TIMEOUT: Duration = Duration::from_millis(2);
/// A pull is repeated after this time, and then at the next replica.
const PULL_HEDGE_DELAY: Duration = Duration::from_millis(2);
/// A replica that leaves this many pulls unanswered gets no more.
const MAX_PENDING_PULLS: usize = 16;
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

/// A read index that is valid for the reads that arrived before `probe_time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbedIndex {
    pub probe_time: Time,
    pub index: ReadIndex,
    pub metadata_revision: u64,
}

/// Where a followed table is, relative to a read index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It answers the reads of the index, until it applies another record.
    Reached,
    Lacks {
        next_lsn: Lsn,
    },
    /// It has received the records, but cannot apply them now.
    Busy,
    /// It needs a later index.
    Passed,
    Unusable,
}

/// The read must go to the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexUnavailable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Peer {
    Owner(NodeId),
    Replica(NodeId),
}

pub trait SlotRoutes {
    /// `None` if no other node is known to serve `slot`.
    fn find_owner(&self, slot: Slot) -> Option<NodeId>;

    /// The nearest comes first.
    fn rank_replicas(&self, slot: Slot) -> [NodeId; REPLICA_COUNT];
}

/// The driver opens the connection to a peer with its first message.
#[derive(Debug)]
pub enum IndexOutput<W> {
    Probe(NodeId, IndexProbe),
    Pull(ReadRequest),
    /// The driver delivers no further event of the current connection.
    Disconnect(Peer),
    /// The driver passes both to the slot's table, and the result to [`IndexClient::handle_progress`].
    Advance {
        slot: Slot,
        index: ProbedIndex,
        records: Vec<Record>,
    },
    /// The read tries the table again.
    Wake(W),
}

struct SlotState<W> {
    /// With the arrival of each one's read.
    waiters: Vec<(Time, W)>,
    last_arrival: Time,
    is_queued: bool,
    /// Of the last probe, until it has had its effect. Earlier reads need no other.
    probe_time: Time,
    /// The reads that arrived before this go to the owner.
    failure_time: Time,
    /// Set while the table has passed every index since that time.
    passing_time: Option<Time>,
    /// The last catch-up has failed, so the next gets little time.
    is_lagging: bool,
}

/// A table's way to an index.
struct CatchUp {
    index: ProbedIndex,
    /// The latest answer. It waits, since a table that aimed at it might never reach any.
    next_index: Option<ProbedIndex>,
    start_time: Time,
    step: Step,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// An [`IndexOutput::Advance`] is pending.
    Advancing,
    Pull {
        next_lsn: Lsn,
    },
    /// Advances again at `time`, or when the pull with `request_id` is answered.
    Wait {
        time: Time,
        request_id: Option<u64>,
    },
}

#[derive(Default)]
struct Link {
    /// The send time and the slots of each unanswered request.
    requests: VecDeque<(Time, Vec<Slot>)>,
    codec: IndexCodec,
    reconnect_time: Time,
}

/// After each input, the driver calls [`Self::poll_output`] until it returns `None`, then
/// [`Self::send_requests`], and repeats both while there is output. Peers answer in order.
pub struct IndexClient<W> {
    slots: SlotArray<SlotState<W>>,
    queued_slots: Vec<Slot>,
    next_probe_time: Time,
    catch_ups: BTreeMap<Slot, CatchUp>,
    links: BTreeMap<Peer, Link>,
    last_request_id: u64,
    outputs: VecDeque<IndexOutput<W>>,
}

impl<W> Default for IndexClient<W> {
    fn default() -> Self {
        Self {
            slots: SlotArray::new(),
            queued_slots: Vec::new(),
            next_probe_time: Time(0),
            catch_ups: BTreeMap::new(),
            links: BTreeMap::new(),
            last_request_id: 0,
            outputs: VecDeque::new(),
        }
    }
}

impl<W> IndexClient<W> {
    /// Registers a read that arrived before `arrival`. `create_waiter` gets the slot's last waiter, and
    /// returns `None` if no other is needed. The result is true if [`Self::next_timeout`] has changed.
    pub fn request_index(
        &mut self,
        slot: Slot,
        arrival: Time,
        create_waiter: impl FnOnce(Option<&W>) -> Option<W>,
    ) -> Result<bool, IndexUnavailable> {
        let state = self.slots.get_or_insert_with(slot, || SlotState {
            waiters: Vec::new(),
            last_arrival: arrival,
            is_queued: false,
            probe_time: Time(0),
            failure_time: Time(0),
            passing_time: None,
            is_lagging: false,
        });
        if arrival < state.failure_time {
            return Err(IndexUnavailable);
        }
        let last_waiter = state.waiters.last().filter(|last| last.0 <= arrival);
        let waiter = create_waiter(last_waiter.map(|last| &last.1));
        state.waiters.extend(waiter.map(|waiter| (arrival, waiter)));
        state.last_arrival = state.last_arrival.max(arrival);
        let was_idle = self.queued_slots.is_empty();
        if arrival >= state.probe_time {
            self.queue_slot(slot);
        }
        Ok(was_idle && !self.queued_slots.is_empty())
    }

    pub fn poll_output(&mut self) -> Option<IndexOutput<W>> {
        self.outputs.pop_front()
    }

    /// When to call [`Self::send_requests`] although there is no input.
    pub fn next_timeout(&self) -> Option<Time> {
        let probe_time = (!self.queued_slots.is_empty()).then_some(self.next_probe_time);
        let deadlines = self.links.values().filter_map(|link| Some(link.requests.front()?.0));
        let wait_times = self.catch_ups.values().filter_map(|catch_up| match catch_up.step {
            Step::Wait { time, .. } => Some(time),
            _ => None,
        });
        deadlines.map(|time| time + TIMEOUT).chain(wait_times).chain(probe_time).min()
    }

    /// Handles timeouts, and sends what is due. `now` must have been read before any message is sent.
    pub fn send_requests(&mut self, now: Time, routes: &impl SlotRoutes) {
        let is_overdue = |link: &Link| link.requests.front().is_some_and(|r| r.0 + TIMEOUT <= now);
        let overdue_links = self.links.iter().filter(|(_, link)| is_overdue(link));
        for peer in Vec::from_iter(overdue_links.map(|(&peer, _)| peer)) {
            self.handle_disconnect(now, peer);
        }
        if now >= self.next_probe_time && !self.queued_slots.is_empty() {
            self.send_probes(now, routes);
        }
        self.send_pulls(now, routes);
    }

    pub fn handle_disconnect(&mut self, now: Time, peer: Peer) {
        let link = Link { reconnect_time: now + RECONNECT_DELAY, ..Link::default() };
        let requests = self.links.insert(peer, link).into_iter().flat_map(|old| old.requests);
        self.outputs.push_back(IndexOutput::Disconnect(peer));
        // An unanswered pull is repeated anyway.
        for (probe_time, slots) in requests.filter(|_| matches!(peer, Peer::Owner(_))) {
            slots.into_iter().for_each(|slot| self.fail_reads(slot, probe_time));
        }
    }

    pub fn handle_answer(&mut self, now: Time, owner: NodeId, answer: IndexAnswer) {
        let link = self.links.entry(Peer::Owner(owner)).or_default();
        let request = link.requests.front();
        let indexes = request.and_then(|(_, slots)| link.codec.decode_answer(slots, answer).ok());
        let Some(indexes) = indexes else { return self.handle_disconnect(now, Peer::Owner(owner)) };
        let (probe_time, slots) = link.requests.pop_front().expect("the answer has a probe");
        let metadata_revision = link.codec.get_metadata_revision();
        for (slot, index) in slots.into_iter().zip(indexes) {
            let index = index.map(|index| ProbedIndex { probe_time, index, metadata_revision });
            match (index, self.catch_ups.get_mut(&slot)) {
                (None, _) => self.fail_reads(slot, probe_time),
                (Some(index), None) => self.start_catch_up(now, slot, index),
                // The answers of two owners can overtake each other.
                (Some(index), Some(catch_up)) => {
                    let last_index = catch_up.next_index.unwrap_or(catch_up.index);
                    if probe_time > last_index.probe_time {
                        catch_up.next_index = Some(index);
                    }
                }
            }
        }
    }

    pub fn handle_records(&mut self, now: Time, replica: NodeId, response: ReadResponse) {
        let link = self.links.entry(Peer::Replica(replica)).or_default();
        let batches = response.items.into_iter().filter_map(|item| match item {
            ReadItem::Records(batch) => Some(batch.decode()),
            _ => None,
        });
        let records: Result<VecDeque<Record>, _> = batches.flatten().collect();
        let (Some((_, slots)), Ok(mut records)) = (link.requests.pop_front(), records) else {
            return self.handle_disconnect(now, Peer::Replica(replica));
        };
        for slot in slots {
            let count = records.iter().take_while(|record| record.header().slot == slot).count();
            let records = Vec::from_iter(records.drain(..count));
            let Some(CatchUp { index, step, .. }) = self.catch_ups.get_mut(&slot) else { continue };
            match *step {
                Step::Wait { .. } if count > 0 => {
                    *step = Step::Advancing;
                    self.outputs.push_back(IndexOutput::Advance { slot, index: *index, records });
                }
                // The last records are usually on their way to the replica's disk.
                Step::Wait { request_id, .. } if request_id == Some(response.request_id) => {
                    *step = Step::Wait { time: now + PROBE_INTERVAL / 2, request_id: None };
                }
                _ => {}
            }
        }
    }

    pub fn handle_progress(&mut self, now: Time, slot: Slot, progress: Progress) {
        let timeout = if self.slots[slot].is_lagging { LAGGING_TIMEOUT } else { TIMEOUT };
        let catch_up = self.catch_ups.get_mut(&slot).expect("an `Advance` has a catch-up");
        let is_overdue = now >= catch_up.start_time + timeout;
        match progress {
            Progress::Lacks { next_lsn } if !is_overdue => catch_up.step = Step::Pull { next_lsn },
            Progress::Busy if !is_overdue => {
                catch_up.step = Step::Wait { time: now + PROBE_INTERVAL, request_id: None };
            }
            _ => self.finish_catch_up(now, slot, progress),
        }
    }

    fn get_state(&mut self, slot: Slot) -> &mut SlotState<W> {
        self.slots.get_mut(slot).expect("a read has requested the slot")
    }

    fn queue_slot(&mut self, slot: Slot) {
        if !std::mem::replace(&mut self.get_state(slot).is_queued, true) {
            self.queued_slots.push(slot);
        }
    }

    fn send_probes(&mut self, now: Time, routes: &impl SlotRoutes) {
        self.next_probe_time = now + PROBE_INTERVAL;
        let mut slots = std::mem::take(&mut self.queued_slots);
        slots.sort_unstable();
        let mut slots_by_owner = BTreeMap::<NodeId, Vec<Slot>>::new();
        for slot in slots {
            let state = self.get_state(slot);
            (state.is_queued, state.probe_time) = (false, now);
            // Another thread can have read its clock after `now`.
            if state.last_arrival >= now {
                self.queue_slot(slot);
            }
            match routes.find_owner(slot).filter(|&owner| self.can_send(now, Peer::Owner(owner))) {
                Some(owner) => slots_by_owner.entry(owner).or_default().push(slot),
                None => self.fail_reads(slot, now),
            }
        }
        for (owner, slots) in slots_by_owner {
            self.outputs.push_back(IndexOutput::Probe(owner, IndexProbe::new(&slots)));
            self.links.entry(Peer::Owner(owner)).or_default().requests.push_back((now, slots));
        }
    }

    fn can_send(&self, now: Time, peer: Peer) -> bool {
        self.links.get(&peer).is_none_or(|link| {
            now >= link.reconnect_time
                && (matches!(peer, Peer::Owner(_)) || link.requests.len() < MAX_PENDING_PULLS)
        })
    }

    fn send_pulls(&mut self, now: Time, routes: &impl SlotRoutes) {
        let mut catch_ups = std::mem::take(&mut self.catch_ups);
        let mut pulls = BTreeMap::<NodeId, Vec<(ReadTarget, Lsn)>>::new();
        let request_id = self.last_request_id + 1;
        for (&slot, CatchUp { index, start_time, step, .. }) in &mut catch_ups {
            match *step {
                Step::Wait { time, .. } if time <= now => {
                    *step = Step::Advancing;
                    let (index, records) = (*index, Vec::new());
                    self.outputs.push_back(IndexOutput::Advance { slot, index, records });
                }
                Step::Pull { next_lsn } => {
                    let attempt =
                        now.duration_since(*start_time).div_duration_f32(PULL_HEDGE_DELAY);
                    let mut replicas = routes.rank_replicas(slot);
                    replicas.rotate_left(attempt as usize % REPLICA_COUNT);
                    let is_usable = |&node: &NodeId| self.can_send(now, Peer::Replica(node));
                    if let Some(node) = replicas.into_iter().find(is_usable) {
                        let position = index.index.position;
                        let (owner_epoch, min_lsn) = (Some(position.epoch), position.lsn);
                        let target = ReadTarget { slot, owner_epoch, min_lsn };
                        pulls.entry(node).or_default().push((target, next_lsn));
                    }
                    *step =
                        Step::Wait { time: now + PULL_HEDGE_DELAY, request_id: Some(request_id) };
                }
                _ => {}
            }
        }
        self.catch_ups = catch_ups;
        for (storage_node, starts) in pulls {
            self.last_request_id = request_id;
            let slots = starts.iter().map(|(target, _)| target.slot).collect();
            let link = self.links.entry(Peer::Replica(storage_node)).or_default();
            link.requests.push_back((now, slots));
            let (class, operation) = (ReadClass::Demand, ReadOperation::ReadRecentLog { starts });
            let request = ReadRequest { request_id, storage_node, class, operation };
            self.outputs.push_back(IndexOutput::Pull(request));
        }
    }

    fn start_catch_up(&mut self, now: Time, slot: Slot, index: ProbedIndex) {
        let catch_up = CatchUp { index, next_index: None, start_time: now, step: Step::Advancing };
        self.catch_ups.insert(slot, catch_up);
        self.outputs.push_back(IndexOutput::Advance { slot, index, records: Vec::new() });
    }

    fn finish_catch_up(&mut self, now: Time, slot: Slot, progress: Progress) {
        let CatchUp { index, next_index, .. } = self.catch_ups.remove(&slot).expect("it exists");
        let state = self.get_state(slot);
        state.is_lagging = matches!(progress, Progress::Lacks { .. } | Progress::Busy);
        let passing_time = state.passing_time.take().unwrap_or(now);
        match progress {
            Progress::Reached => self.wake_reads(slot, index.probe_time),
            Progress::Passed if now < passing_time + TIMEOUT => {
                state.passing_time = Some(passing_time);
                self.wake_reads(slot, index.probe_time);
            }
            _ => self.fail_reads(slot, next_index.unwrap_or(index).probe_time),
        }
        if let Some(index) = next_index {
            self.start_catch_up(now, slot, index);
        }
    }

    fn fail_reads(&mut self, slot: Slot, probe_time: Time) {
        let state = self.get_state(slot);
        state.failure_time = state.failure_time.max(probe_time);
        self.wake_reads(slot, probe_time);
    }

    fn wake_reads(&mut self, slot: Slot, probe_time: Time) {
        let state = self.slots.get_mut(slot).expect("a read has requested the slot");
        if state.probe_time == probe_time {
            state.probe_time = Time(0);
        }
        let waiters = state.waiters.extract_if(.., |(arrival, _)| *arrival < probe_time);
        self.outputs.extend(waiters.map(|(_, waiter)| IndexOutput::Wake(waiter)));
    }
}
