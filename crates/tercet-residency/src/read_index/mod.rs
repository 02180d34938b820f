//! Finds out when a followed table may answer a read (I13).
//!
//! After a read arrives, a *probe* asks the slot's owner for a [`ReadIndex`]. It is confirmed like a
//! read, by the owner or [by this node](tercet_log::lease_holder::ProbeTimes). If the table lacks records up to the
//! index, a *pull* gets them from a replica's memory. One probe for each owner covers all waiting reads.
//!
//! Whatever fails or takes too long only sends reads to the owner. `journal/read-index.md` has the
//! alternatives.

mod tails;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tercet_log::message::{
    IndexAnswer, IndexCodec, IndexProbe, ReadClass, ReadIndex, ReadItem, ReadOperation,
    ReadRequest, ReadResponse, ReadTarget,
};
use tercet_log::{LogPosition, Lsn, NodeId, REPLICA_COUNT, Record, Slot, Time};

use self::tails::Tails;
use crate::slot_array::SlotArray;

/// The least time between probes. A read waits for half of it, and each probe costs two packets.
const PROBE_INTERVAL: Duration = Duration::from_micros(250);
/// Between the pulls of [`Tails`] whose slots have a probe in flight.
const PREFETCH_INTERVAL: Duration = Duration::from_micros(500);
/// From the arrival of an answer that this node must confirm. The owner then confirms the probes of
/// [`CLOCK_RETRY_DELAY`].
const CLOCK_CHECK_TIMEOUT: Duration = Duration::from_millis(2);
const CLOCK_RETRY_DELAY: Duration = Duration::from_millis(20);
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

/// What the client needs of its node.
pub trait IndexHost {
    /// `None` if no other node is known to serve `slot`.
    fn find_owner(&self, slot: Slot) -> Option<NodeId>;

    /// The nearest comes first.
    fn rank_replicas(&self, slot: Slot) -> [NodeId; REPLICA_COUNT];

    /// Requests a sample of another host's clock from after `now`. Returns false if none is likely.
    fn request_clock_sample(&mut self, now: Time) -> bool;

    /// Whether the samples show that less than a lease has passed from `start` to `end`. If not, the
    /// driver calls [`IndexClient::send_requests`] when the sample for `end` arrives.
    fn is_within_lease(&mut self, start: Time, end: Time) -> bool;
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

struct Answer {
    probe_time: Time,
    receive_time: Time,
    /// Unless the owner has confirmed the answer.
    lease_start: Option<Time>,
    metadata_revision: u64,
    indexes: Vec<(Slot, Option<ReadIndex>)>,
}

#[derive(Default)]
struct Link {
    /// The send time and the slots of each unanswered request.
    requests: VecDeque<(Time, Vec<Slot>)>,
    codec: IndexCodec,
    probe_time_ms: u64,
    reconnect_time: Time,
}

/// After each input, the driver calls [`Self::poll_output`] until it returns `None`, then
/// [`Self::send_requests`], and repeats both while there is output. Peers answer in order.
pub struct IndexClient<W> {
    slots: SlotArray<SlotState<W>>,
    queued_slots: Vec<Slot>,
    next_probe_time: Time,
    /// Those that have had no effect yet, oldest first.
    answers: VecDeque<Answer>,
    clock_retry_time: Time,
    catch_ups: BTreeMap<Slot, CatchUp>,
    tails: Tails,
    next_prefetch_time: Time,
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
            answers: VecDeque::new(),
            clock_retry_time: Time(0),
            catch_ups: BTreeMap::new(),
            tails: Tails::default(),
            next_prefetch_time: Time(0),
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
        let check_time = self.answers.front().map(|first| first.receive_time + CLOCK_CHECK_TIMEOUT);
        let prefetch_time = match self.iter_prefetches().next() {
            Some(_) => Some(self.next_prefetch_time),
            None => self.tails.find_last_deadline(),
        };
        let times = [probe_time, check_time, prefetch_time].into_iter().flatten();
        deadlines.map(|time| time + TIMEOUT).chain(wait_times).chain(times).min()
    }

    /// Handles timeouts, and sends what is due. `now` must have been read before any message is sent.
    pub fn send_requests(&mut self, now: Time, host: &mut impl IndexHost) {
        let is_overdue = |link: &Link| link.requests.front().is_some_and(|r| r.0 + TIMEOUT <= now);
        let overdue_links = self.links.iter().filter(|(_, link)| is_overdue(link));
        for peer in Vec::from_iter(overdue_links.map(|(&peer, _)| peer)) {
            self.handle_disconnect(now, peer);
        }
        self.confirm_answers(now, host);
        if now >= self.next_probe_time && !self.queued_slots.is_empty() {
            self.send_probes(now, host);
        }
        self.send_pulls(now, host);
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
        let (request, lease_age_ms) = (link.requests.front(), answer.lease_age_ms);
        let indexes = request.and_then(|(_, slots)| link.codec.decode_answer(slots, answer).ok());
        let Some(indexes) = indexes else { return self.handle_disconnect(now, Peer::Owner(owner)) };
        let (probe_time, slots) = link.requests.pop_front().expect("the answer has a probe");
        let find_start = |age_ms: u8| {
            Time(to_milliseconds(probe_time).saturating_sub(age_ms.into()) * 1_000_000)
        };
        self.answers.push_back(Answer {
            probe_time,
            receive_time: now,
            lease_start: lease_age_ms.map(find_start),
            metadata_revision: link.codec.get_metadata_revision(),
            indexes: slots.into_iter().zip(indexes).collect(),
        });
    }

    pub fn handle_records(&mut self, now: Time, replica: NodeId, response: ReadResponse) {
        let link = self.links.entry(Peer::Replica(replica)).or_default();
        let batches = response.items.into_iter().filter_map(|item| match item {
            ReadItem::Records(batch) => Some(batch.decode()),
            _ => None,
        });
        let records: Result<Vec<Record>, _> = batches.flatten().collect();
        let (Some((_, slots)), Ok(records)) = (link.requests.pop_front(), records) else {
            return self.handle_disconnect(now, Peer::Replica(replica));
        };
        records.into_iter().for_each(|record| self.tails.add_record(record));
        for slot in slots {
            let Some(CatchUp { index, step, .. }) = self.catch_ups.get_mut(&slot) else { continue };
            let Step::Wait { request_id, .. } = *step else { continue };
            let records = self.tails.take_records(now, slot, index.index.position);
            if !records.is_empty() {
                *step = Step::Advancing;
                self.outputs.push_back(IndexOutput::Advance { slot, index: *index, records });
            } else if request_id == Some(response.request_id) {
                // The last records are usually on their way to the replica's disk.
                *step = Step::Wait { time: now + PROBE_INTERVAL / 2, request_id: None };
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

    fn confirm_answers(&mut self, now: Time, host: &mut impl IndexHost) {
        for answer in std::mem::take(&mut self.answers) {
            if answer.lease_start.is_none_or(|start| host.is_within_lease(start, answer.probe_time))
            {
                self.apply_answer(now, answer);
            } else if now < answer.receive_time + CLOCK_CHECK_TIMEOUT {
                self.answers.push_back(answer);
            } else {
                self.clock_retry_time = now + CLOCK_RETRY_DELAY;
                answer.indexes.into_iter().for_each(|(slot, _)| self.queue_slot(slot));
            }
        }
    }

    fn apply_answer(&mut self, now: Time, answer: Answer) {
        let Answer { probe_time, metadata_revision, .. } = answer;
        for (slot, index) in answer.indexes {
            let index = index.map(|index| ProbedIndex { probe_time, index, metadata_revision });
            match (index, self.catch_ups.get_mut(&slot)) {
                (None, _) => self.fail_reads(slot, probe_time),
                (Some(index), None) => self.start_catch_up(now, slot, index),
                // Answers can overtake each other.
                (Some(index), Some(catch_up)) => {
                    let last_index = catch_up.next_index.unwrap_or(catch_up.index);
                    if probe_time > last_index.probe_time {
                        catch_up.next_index = Some(index);
                    }
                }
            }
        }
    }

    fn send_probes(&mut self, now: Time, host: &mut impl IndexHost) {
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
            match host.find_owner(slot).filter(|&owner| self.can_send(now, Peer::Owner(owner))) {
                Some(owner) => slots_by_owner.entry(owner).or_default().push(slot),
                None => self.fail_reads(slot, now),
            }
        }
        let can_check_clock = now >= self.clock_retry_time && host.request_clock_sample(now);
        for (owner, slots) in slots_by_owner {
            let (link, time_ms) =
                (self.links.entry(Peer::Owner(owner)).or_default(), to_milliseconds(now));
            let step_ms =
                time_ms.saturating_sub(std::mem::replace(&mut link.probe_time_ms, time_ms));
            let probe = IndexProbe::new(&slots, step_ms, can_check_clock);
            self.outputs.push_back(IndexOutput::Probe(owner, probe));
            link.requests.push_back((now, slots));
        }
    }

    fn can_send(&self, now: Time, peer: Peer) -> bool {
        self.links.get(&peer).is_none_or(|link| {
            now >= link.reconnect_time
                && (matches!(peer, Peer::Owner(_)) || link.requests.len() < MAX_PENDING_PULLS)
        })
    }

    /// The tails whose slots have a probe in flight.
    fn iter_prefetches(&self) -> impl Iterator<Item = (Slot, LogPosition, Lsn)> {
        self.tails.iter_starts().filter(|&(slot, ..)| self.slots[slot].probe_time != Time(0))
    }

    fn send_pulls(&mut self, now: Time, host: &impl IndexHost) {
        let request_id = self.last_request_id + 1;
        // For each slot, its position, its first LSN, and the number of the attempt if a read waits.
        let mut starts = BTreeMap::new();
        if now >= self.next_prefetch_time {
            self.tails.drop_idle_tails(now);
            self.next_prefetch_time = now + PREFETCH_INTERVAL;
            let prefetches = self.iter_prefetches();
            starts.extend(prefetches.map(|(slot, position, lsn)| (slot, (position, lsn, None))));
        }
        for (&slot, CatchUp { index, start_time, step, .. }) in &mut self.catch_ups {
            match *step {
                Step::Wait { time, .. } if time <= now => {
                    *step = Step::Advancing;
                    let (index, records) = (*index, Vec::new());
                    self.outputs.push_back(IndexOutput::Advance { slot, index, records });
                }
                Step::Pull { next_lsn } => {
                    let attempt =
                        now.duration_since(*start_time).div_duration_f32(PULL_HEDGE_DELAY);
                    self.tails.open_tail(now, slot, index.index.position);
                    starts.insert(slot, (index.index.position, next_lsn, Some(attempt as usize)));
                    *step =
                        Step::Wait { time: now + PULL_HEDGE_DELAY, request_id: Some(request_id) };
                }
                _ => {}
            }
        }
        let mut pulls = BTreeMap::<NodeId, Vec<(ReadTarget, Lsn)>>::new();
        for (slot, (position, first_lsn, attempt)) in starts {
            // A prefetch is worth only the nearest replica.
            let count = if attempt.is_some() { REPLICA_COUNT } else { 1 };
            let replicas = host.rank_replicas(slot).into_iter().cycle();
            let mut replicas = replicas.skip(attempt.unwrap_or(0) % REPLICA_COUNT).take(count);
            if let Some(node) = replicas.find(|&node| self.can_send(now, Peer::Replica(node))) {
                let (owner_epoch, min_lsn) = (Some(position.epoch), position.lsn);
                let target = ReadTarget { slot, owner_epoch, min_lsn };
                pulls.entry(node).or_default().push((target, first_lsn));
            }
        }
        for (storage_node, starts) in pulls {
            self.last_request_id = request_id;
            let slots = starts.iter().map(|(target, _)| target.slot).collect();
            let link = self.links.entry(Peer::Replica(storage_node)).or_default();
            link.requests.push_back((now, slots));
            let (class, operation) = (
                ReadClass::Demand,
                ReadOperation::ReadRecentLog { starts, includes_uncommitted: true },
            );
            let request = ReadRequest { request_id, storage_node, class, operation };
            self.outputs.push_back(IndexOutput::Pull(request));
        }
    }

    fn start_catch_up(&mut self, now: Time, slot: Slot, index: ProbedIndex) {
        let catch_up = CatchUp { index, next_index: None, start_time: now, step: Step::Advancing };
        self.catch_ups.insert(slot, catch_up);
        let records = self.tails.take_records(now, slot, index.index.position);
        self.outputs.push_back(IndexOutput::Advance { slot, index, records });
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

fn to_milliseconds(time: Time) -> u64 {
    time.0 / 1_000_000
}
