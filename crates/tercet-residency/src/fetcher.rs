//! Sends each fetch to the replica that is expected to answer first.
//!
//! A slow or silent replica is left as soon as its oldest request is late. Hedges cover the requests
//! that were already sent, and have a budget, so that overload does not multiply the work. A replica
//! that reports overload gets a window, so that most refusals need no round trip.
//!
//! A second replica confirms each answer, because checksums cannot show a fault that preceded them.
//! If they differ, the third decides. One answer suffices only if no other replica can give one, or
//! the disks have no capacity for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tercet_cluster::ReplicaSet;
use tercet_data::effect::{DigestBuilder, DigestScope};
use tercet_log::message::{
    ReadClass, ReadError, ReadItem, ReadOperation, ReadRequest, ReadResponse, RejectionReason,
};
use tercet_log::{NodeId, REPLICA_COUNT, Time};

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1);
const HEDGE_LATENCY_FACTOR: u32 = 3;
const HEDGES_PER_FETCH: f64 = 0.1;
const MAX_HEDGE_BUDGET: f64 = 64.0;
/// Twice the longest queue that a storage node admits. A replica that is this late counts as
/// silent, so leaving it needs no budget.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(50);
/// A replica that is not used is assumed to get faster, so that it is tried again.
const LATENCY_HALF_LIFE: Duration = Duration::from_millis(100);
/// Traffic between zones is billed, so another zone must be faster by this much.
const OTHER_ZONE_PENALTY: Duration = Duration::from_micros(300);
/// A confirmation is not awaited from a replica that is this late.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);
/// A replica whose fetches queue for this long gets no confirmations, which would soon make it refuse others.
const MAX_CONFIRMATION_QUEUE_DELAY: Duration = Duration::from_millis(12);
const WINDOW_SHRINK_FACTOR: f32 = 0.7;
const WINDOW_DOUBLING_TIME: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq, Eq)]
pub enum Fetched {
    Effects(Vec<Bytes>),
    Large { estimated_bytes: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchError {
    /// No replica supplied the key in time.
    Unavailable,
    /// The expected wait is too long for a connection that other slots share.
    Overloaded,
    /// The slot has a later epoch.
    Fenced,
}

/// What is known about a storage node without fetching from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReplicaDistance {
    pub round_trip: Duration,
    pub is_in_other_zone: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum FetcherOutput<T> {
    Send(ReadRequest),
    Complete(T, Result<Fetched, FetchError>),
    /// The connection is stuck. The driver opens another one.
    Disconnect(NodeId),
}

struct Request {
    fetch_id: u64,
    send_time: Time,
    chunks: Vec<Bytes>,
}

#[derive(Default)]
struct Link {
    distance: ReplicaDistance,
    mean_latency: Duration,
    response_time: Time,
    /// The limit on `requests` after the replica last reported overload, and when that was.
    window: Option<(f32, Time)>,
    /// By request ID, which increases with the send time.
    requests: BTreeMap<u64, Request>,
}

impl Link {
    fn get_oldest_age(&self, now: Time) -> Duration {
        let oldest = self.requests.values().next();
        oldest.map_or(Duration::ZERO, |request| now.duration_since(request.send_time))
    }

    fn get_recent_latency(&self, now: Time) -> Duration {
        let idle_time = now.duration_since(self.response_time);
        self.mean_latency / (1 << (idle_time.div_duration_f32(LATENCY_HALF_LIFE) as u32).min(31))
    }

    fn get_window(&self, now: Time) -> f32 {
        self.window.map_or(f32::INFINITY, |(size, time)| {
            size * now.duration_since(time).div_duration_f32(WINDOW_DOUBLING_TIME).exp2()
        })
    }

    fn is_saturated(&self, now: Time) -> bool {
        self.window.is_some_and(|(_, time)| now < time + WINDOW_DOUBLING_TIME)
            || (!self.requests.is_empty()
                && self.get_recent_latency(now)
                    > self.distance.round_trip + MAX_CONFIRMATION_QUEUE_DELAY)
    }

    fn is_full(&self, now: Time) -> bool {
        self.requests.len() as f32 >= self.get_window(now)
    }

    /// The requests that were sent before the last reduction do not cause another.
    fn shrink_window(&mut self, now: Time, send_time: Time) {
        if self.window.is_none_or(|(_, time)| time <= send_time) {
            let size = self.get_window(now).min(self.requests.len() as f32 + 1.0);
            self.window = Some(((size * WINDOW_SHRINK_FACTOR).max(1.0), now));
        }
    }

    fn estimate_latency(&self, now: Time) -> Duration {
        self.get_recent_latency(now).max(self.get_oldest_age(now)).max(self.distance.round_trip)
            + OTHER_ZONE_PENALTY * u32::from(self.distance.is_in_other_zone)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    NotSent,
    Pending,
    /// It is asked again after a delay.
    Refused,
    Overloaded,
    Answered,
}

struct Fetch<T> {
    token: T,
    operation: ReadOperation,
    replicas: ReplicaSet,
    attempts: [Attempt; REPLICA_COUNT],
    start_time: Time,
    /// The unconfirmed answers, which differ from each other.
    answers: Vec<Vec<Bytes>>,
    needs_confirmation: bool,
}

impl<T> Fetch<T> {
    fn set_attempt(&mut self, node: NodeId, attempt: Attempt) {
        let index = self.replicas.iter().position(|&replica| replica == node);
        self.attempts[index.expect("requests go to replicas")] = attempt;
    }
}

/// Whether two answers to `operation` are the same value, in any encoding.
fn is_same_value(operation: &ReadOperation, left: &[Bytes], right: &[Bytes]) -> bool {
    let compute_digest = |chunks: &[Bytes]| {
        let ReadOperation::Fetch { member_range, .. } = operation else { return None };
        let mut builder =
            DigestBuilder::new(DigestScope::Complete, member_range.first..=member_range.last);
        chunks.iter().try_for_each(|chunk| builder.add_effects(chunk)).ok()?;
        builder.finish_key();
        Some(Vec::from_iter(builder.drain_digests()))
    };
    left == right || compute_digest(left).is_some_and(|left| Some(left) == compute_digest(right))
}

/// The fetches of one thread. After each call, the driver takes the outputs.
pub struct Fetcher<T> {
    /// Only the connected storage nodes.
    links: BTreeMap<NodeId, Link>,
    fetches: BTreeMap<u64, Fetch<T>>,
    timers: BinaryHeap<Reverse<(Time, u64)>>,
    outputs: VecDeque<FetcherOutput<T>>,
    last_id: u64,
    hedge_budget: f64,
}

impl<T> Default for Fetcher<T> {
    fn default() -> Self {
        let (links, fetches, timers, outputs) = Default::default();
        Self { links, fetches, timers, outputs, last_id: 0, hedge_budget: MAX_HEDGE_BUDGET }
    }
}

impl<T> Fetcher<T> {
    pub fn handle_connected(&mut self, node: NodeId, distance: ReplicaDistance) {
        self.links.entry(node).or_default().distance = distance;
    }

    pub fn set_distance(&mut self, node: NodeId, distance: ReplicaDistance) {
        self.links.entry(node).and_modify(|link| link.distance = distance);
    }

    pub fn handle_disconnected(&mut self, now: Time, node: NodeId) {
        for request in self.links.remove(&node).unwrap_or_default().requests.into_values() {
            self.handle_refusal(now, node, request.fetch_id, Attempt::Refused);
        }
    }

    /// `operation` is a `Fetch` of bounded size. `token` returns in a `Complete` output. With
    /// `needs_confirmation`, the replicas must answer at one LSN, as they do from cluster version 5.
    pub fn start_fetch(
        &mut self,
        now: Time,
        replicas: ReplicaSet,
        operation: ReadOperation,
        needs_confirmation: bool,
        token: T,
    ) {
        self.hedge_budget = (self.hedge_budget + HEDGES_PER_FETCH).min(MAX_HEDGE_BUDGET);
        self.last_id += 1;
        let (fetch_id, attempts) = (self.last_id, [Attempt::NotSent; REPLICA_COUNT]);
        let needs_confirmation = needs_confirmation && !self.is_saturated(now, replicas);
        let fetch = Fetch {
            token,
            operation,
            replicas,
            attempts,
            start_time: now,
            answers: Vec::new(),
            needs_confirmation,
        };
        self.fetches.insert(fetch_id, fetch);
        let has_full_link = self.has_full_link(now, replicas);
        let max_age = if has_full_link { SILENCE_THRESHOLD } else { FETCH_TIMEOUT };
        let mut latency = match self.send_request(now, fetch_id, max_age) {
            None if has_full_link => {
                return self.complete_fetch(fetch_id, Err(FetchError::Overloaded));
            }
            latency => latency.unwrap_or_default(),
        };
        if needs_confirmation {
            latency = latency
                .max(self.send_request(now, fetch_id, SILENCE_THRESHOLD).unwrap_or_default());
        }
        let delay = MIN_HEDGE_DELAY.max(latency * HEDGE_LATENCY_FACTOR).min(SILENCE_THRESHOLD);
        self.timers.push(Reverse((now + delay, fetch_id)));
    }

    pub fn handle_response(&mut self, now: Time, node: NodeId, response: ReadResponse) {
        let Some(link) = self.links.get_mut(&node) else { return };
        let Some(mut request) = link.requests.remove(&response.request_id) else { return };
        let fetch_id = request.fetch_id;
        for item in response.items {
            let result = match item {
                ReadItem::Effects { effects, .. } => {
                    request.chunks.push(effects);
                    continue;
                }
                ReadItem::LargeKey { estimated_bytes, .. } => Fetched::Large { estimated_bytes },
                ReadItem::SnapshotEnd { .. } => Fetched::Effects(request.chunks),
                ReadItem::Failed {
                    error: ReadError::Rejected(RejectionReason::StaleEpoch { .. }),
                    ..
                } => return self.complete_fetch(fetch_id, Err(FetchError::Fenced)),
                ReadItem::Failed { error: ReadError::Overloaded, .. } => {
                    link.shrink_window(now, request.send_time);
                    return self.handle_refusal(now, node, fetch_id, Attempt::Overloaded);
                }
                _ => return self.handle_refusal(now, node, fetch_id, Attempt::Refused),
            };
            let latency = now.duration_since(request.send_time);
            link.mean_latency = (link.get_recent_latency(now) * 7 + latency) / 8;
            link.response_time = now;
            return match result {
                Fetched::Effects(chunks) => self.handle_answer(now, node, fetch_id, chunks),
                // Storage confirms the load of a large key.
                result => self.complete_fetch(fetch_id, Ok(result)),
            };
        }
        if response.is_last {
            return self.handle_refusal(now, node, fetch_id, Attempt::Refused);
        }
        link.requests.insert(response.request_id, request);
    }

    /// When to call [`Self::handle_timeout`].
    pub fn next_timeout(&mut self) -> Option<Time> {
        while let Some(&Reverse((time, fetch_id))) = self.timers.peek() {
            if self.fetches.contains_key(&fetch_id) {
                return Some(time);
            }
            self.timers.pop();
        }
        None
    }

    pub fn handle_timeout(&mut self, now: Time) {
        let is_stuck = |(_, link): &(&NodeId, &Link)| link.get_oldest_age(now) > FETCH_TIMEOUT;
        while let Some((&node, _)) = self.links.iter().find(is_stuck) {
            self.outputs.push_back(FetcherOutput::Disconnect(node));
            self.handle_disconnected(now, node);
        }
        while self.next_timeout().is_some_and(|time| time <= now) {
            let Reverse((_, fetch_id)) = self.timers.pop().expect("a timer is due");
            self.retry_fetch(now, fetch_id);
        }
    }

    pub fn poll_output(&mut self) -> Option<FetcherOutput<T>> {
        self.outputs.pop_front()
    }

    fn has_full_link(&self, now: Time, replicas: ReplicaSet) -> bool {
        replicas.iter().any(|node| self.links.get(node).is_some_and(|link| link.is_full(now)))
    }

    /// Whether fewer than two of the responsive `replicas` have spare capacity, because of load.
    fn is_saturated(&self, now: Time, replicas: ReplicaSet) -> bool {
        let links = replicas.iter().filter_map(|node| self.links.get(node));
        let has_capacity =
            |link: &&Link| !link.is_saturated(now) && link.get_oldest_age(now) < SILENCE_THRESHOLD;
        links.clone().any(|link| link.is_saturated(now)) && links.filter(has_capacity).count() < 2
    }

    fn handle_answer(&mut self, now: Time, node: NodeId, fetch_id: u64, chunks: Vec<Bytes>) {
        let Some(fetch) = self.fetches.get_mut(&fetch_id) else { return };
        if !fetch.needs_confirmation
            || fetch.answers.iter().any(|other| is_same_value(&fetch.operation, other, &chunks))
        {
            return self.complete_fetch(fetch_id, Ok(Fetched::Effects(chunks)));
        }
        fetch.set_attempt(node, Attempt::Answered);
        fetch.answers.push(chunks);
        self.seek_confirmation(now, fetch_id);
    }

    /// Completes a fetch that has an answer, unless another replica can still give one.
    fn seek_confirmation(&mut self, now: Time, fetch_id: u64) {
        let fetch = &self.fetches[&fetch_id];
        let has_conflict = fetch.answers.len() > 1;
        let max_age = if has_conflict { FETCH_TIMEOUT } else { CONFIRMATION_TIMEOUT };
        if self.is_awaiting_answer(now, fetch, max_age)
            || self.send_request(now, fetch_id, max_age).is_some()
        {
            return;
        }
        let answer = self.fetches.get_mut(&fetch_id).and_then(|fetch| fetch.answers.pop());
        let answer = answer.filter(|_| !has_conflict).ok_or(FetchError::Unavailable);
        self.complete_fetch(fetch_id, answer.map(Fetched::Effects));
    }

    /// Whether `fetch` is pending at a replica whose oldest request is younger than `max_age`.
    fn is_awaiting_answer(&self, now: Time, fetch: &Fetch<T>, max_age: Duration) -> bool {
        fetch.replicas.iter().zip(fetch.attempts).any(|(node, attempt)| {
            let link = self.links.get(node).filter(|_| attempt == Attempt::Pending);
            link.is_some_and(|link| link.get_oldest_age(now) < max_age)
        })
    }

    fn retry_fetch(&mut self, now: Time, fetch_id: u64) {
        let fetch = self.fetches.get_mut(&fetch_id).expect("stale timers are removed");
        let age = now.duration_since(fetch.start_time);
        if age >= FETCH_TIMEOUT {
            return self.complete_fetch(fetch_id, Err(FetchError::Unavailable));
        }
        let delay = (age / 2).clamp(MIN_HEDGE_DELAY, SILENCE_THRESHOLD);
        self.timers.push(Reverse((now + delay, fetch_id)));
        if !fetch.answers.is_empty() {
            if age >= SILENCE_THRESHOLD {
                self.send_request(now, fetch_id, SILENCE_THRESHOLD);
            } else {
                self.send_hedge(now, fetch_id);
            }
            return self.seek_confirmation(now, fetch_id);
        }
        for attempt in fetch.attempts.iter_mut().filter(|attempt| **attempt == Attempt::Refused) {
            *attempt = Attempt::NotSent;
        }
        let (replicas, attempts) = (fetch.replicas, fetch.attempts);
        let is_overloaded =
            attempts.contains(&Attempt::Overloaded) || self.has_full_link(now, replicas);
        if age >= SILENCE_THRESHOLD && is_overloaded {
            if self.send_request(now, fetch_id, SILENCE_THRESHOLD).is_none() {
                self.complete_fetch(fetch_id, Err(FetchError::Overloaded));
            }
        } else if age >= SILENCE_THRESHOLD || !attempts.contains(&Attempt::Pending) {
            self.send_request(now, fetch_id, FETCH_TIMEOUT);
        } else {
            self.send_hedge(now, fetch_id);
        }
    }

    fn send_hedge(&mut self, now: Time, fetch_id: u64) {
        if self.hedge_budget >= 1.0 && self.send_request(now, fetch_id, SILENCE_THRESHOLD).is_some()
        {
            self.hedge_budget -= 1.0;
        }
    }

    /// Sends the fetch to the best replica that was not asked, has room, and whose oldest request is younger
    /// than `max_age`. Returns its expected latency.
    fn send_request(&mut self, now: Time, fetch_id: u64, max_age: Duration) -> Option<Duration> {
        let fetch = self.fetches.get_mut(&fetch_id)?;
        let rate_replica = |index: usize| {
            let link = self.links.get(&fetch.replicas[index]).filter(|link| !link.is_full(now))?;
            (fetch.attempts[index] == Attempt::NotSent && link.get_oldest_age(now) < max_age)
                .then(|| (link.estimate_latency(now), index))
        };
        let (latency, index) = (0..REPLICA_COUNT).filter_map(rate_replica).min()?;
        fetch.attempts[index] = Attempt::Pending;
        self.last_id += 1;
        let (request_id, storage_node) = (self.last_id, fetch.replicas[index]);
        let request = Request { fetch_id, send_time: now, chunks: Vec::new() };
        self.links.get_mut(&storage_node)?.requests.insert(request_id, request);
        let (class, operation) = (ReadClass::Demand, fetch.operation.clone());
        let request = ReadRequest { request_id, storage_node, class, operation };
        self.outputs.push_back(FetcherOutput::Send(request));
        Some(latency)
    }

    fn handle_refusal(&mut self, now: Time, node: NodeId, fetch_id: u64, refusal: Attempt) {
        let Some(fetch) = self.fetches.get_mut(&fetch_id) else { return };
        fetch.set_attempt(node, refusal);
        let fetch = &self.fetches[&fetch_id];
        if !fetch.answers.is_empty() {
            return self.seek_confirmation(now, fetch_id);
        }
        if self.is_awaiting_answer(now, fetch, SILENCE_THRESHOLD) {
            return;
        }
        let is_overloaded = fetch.attempts.contains(&Attempt::Overloaded);
        if self.send_request(now, fetch_id, SILENCE_THRESHOLD).is_none() && is_overloaded {
            self.complete_fetch(fetch_id, Err(FetchError::Overloaded));
        }
    }

    fn complete_fetch(&mut self, fetch_id: u64, result: Result<Fetched, FetchError>) {
        if let Some(fetch) = self.fetches.remove(&fetch_id) {
            self.outputs.push_back(FetcherOutput::Complete(fetch.token, result));
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet_data::effect::EffectEncoder;
    use tercet_log::message::ReadTarget;
    use tercet_log::{Epoch, HashRange};

    use super::*;

    const REPLICAS: ReplicaSet = [NodeId(0), NodeId(1), NodeId(2)];
    const STEP: Duration = Duration::from_micros(100);

    #[derive(Clone, Copy)]
    enum Behavior {
        Answer(Duration),
        Fail(ReadError),
        Ignore,
    }

    #[derive(Default)]
    struct Record {
        request_counts: [usize; REPLICA_COUNT],
        results: Vec<(Duration, Result<Fetched, FetchError>)>,
        disconnect_count: usize,
    }

    fn create_operation() -> ReadOperation {
        let target = ReadTarget { slot: 0, owner_epoch: None, min_lsn: 0 };
        let (key, member_range, max_key_bytes) = (Bytes::new(), HashRange::ALL, Some(1));
        ReadOperation::Fetch { target, key, member_range, max_key_bytes }
    }

    /// Starts one fetch per step for `duration`, and runs until all have completed. Replica 0 is in
    /// the fetcher's zone.
    fn run_fetches(duration: Duration, get_behavior: impl Fn(usize, Time) -> Behavior) -> Record {
        let (mut fetcher, mut record) = (Fetcher::default(), Record::default());
        for node in REPLICAS {
            let is_in_other_zone = node != REPLICAS[0];
            fetcher.handle_connected(node, ReplicaDistance { round_trip: STEP, is_in_other_zone });
        }
        let (mut now, mut responses) = (Time(0), BTreeMap::new());
        while now < Time(0) + duration || fetcher.next_timeout().is_some() {
            if now < Time(0) + duration {
                fetcher.start_fetch(now, REPLICAS, create_operation(), false, now);
            }
            for ((_, request_id), (node, item)) in responses.extract_if(..(now, 0), |_, _| true) {
                let response = ReadResponse {
                    request_id,
                    items: vec![item],
                    is_last: true,
                    is_disk_slow: false,
                };
                fetcher.handle_response(now, node, response);
            }
            fetcher.handle_timeout(now);
            while let Some(output) = fetcher.poll_output() {
                match output {
                    FetcherOutput::Complete(start_time, result) => {
                        record.results.push((now.duration_since(start_time), result));
                    }
                    FetcherOutput::Disconnect(_) => record.disconnect_count += 1,
                    FetcherOutput::Send(ReadRequest { request_id, storage_node, .. }) => {
                        record.request_counts[storage_node.0 as usize] += 1;
                        let (slot, lsn, history) = Default::default();
                        let (delay, item) = match get_behavior(storage_node.0 as usize, now) {
                            Behavior::Answer(delay) => {
                                (delay, ReadItem::SnapshotEnd { slot, lsn, history })
                            }
                            Behavior::Fail(error) => (STEP, ReadItem::Failed { slot, error }),
                            Behavior::Ignore => continue,
                        };
                        responses.insert((now + delay, request_id), (storage_node, item));
                    }
                }
            }
            now = now + STEP;
        }
        record
    }

    fn count_errors(record: &Record, expected: FetchError) -> usize {
        record.results.iter().filter(|(_, result)| *result == Err(expected)).count()
    }

    fn find_max_latency(record: &Record) -> Duration {
        record.results.iter().map(|(latency, _)| *latency).max().unwrap()
    }

    #[test]
    fn healthy_fetches_stay_in_their_zone_and_are_not_hedged() {
        let record = run_fetches(Duration::from_secs(1), |_, _| Behavior::Answer(STEP));
        assert_eq!(record.request_counts, [10_000, 0, 0]);
    }

    #[test]
    fn silent_replica_is_left_at_once_and_disconnected_later() {
        let record = run_fetches(Duration::from_secs(3), |replica, now| match replica {
            0 if now > Time(0) + Duration::from_millis(100) => Behavior::Ignore,
            _ => Behavior::Answer(STEP),
        });
        assert!(record.results.iter().all(|(_, result)| result.is_ok()));
        assert!(find_max_latency(&record) < Duration::from_millis(2));
        assert!(record.request_counts[0] < 1010, "{:?}", record.request_counts);
        assert_eq!(record.disconnect_count, 1);
    }

    #[test]
    fn hedges_add_a_tenth_when_all_replicas_are_late() {
        let record = run_fetches(Duration::from_secs(1), |_, now| {
            Behavior::Answer(if now.0 / 100_000 % 4 == 0 { STEP * 200 } else { STEP })
        });
        let request_count: usize = record.request_counts.iter().sum();
        assert!(request_count <= 11_100, "{request_count} requests for 10,000 fetches");
    }

    #[test]
    fn overload_is_reported_without_waiting_for_a_silent_replica() {
        let record = run_fetches(Duration::from_secs(1), |replica, _| match replica {
            0 => Behavior::Ignore,
            _ => Behavior::Fail(ReadError::Overloaded),
        });
        let refusals = record.results.iter().filter(|(latency, result)| {
            *latency < Duration::from_millis(1) && *result == Err(FetchError::Overloaded)
        });
        assert!(refusals.count() >= 9500);
        assert!(find_max_latency(&record) <= 2 * SILENCE_THRESHOLD);
    }

    #[test]
    fn overloaded_replicas_get_few_requests_until_they_recover() {
        let recovery_time = Time(0) + Duration::from_secs(1);
        let record = run_fetches(Duration::from_secs(10), |_, now| match now.0 / 100_000 % 10 {
            _ if now > recovery_time => Behavior::Answer(STEP * 10),
            0 => Behavior::Fail(ReadError::Overloaded),
            _ => Behavior::Answer(STEP * 250),
        });
        let is_local_refusal = |(latency, _): &&(Duration, _)| latency.is_zero();
        assert!(record.results[..10_000].iter().filter(is_local_refusal).count() > 8000);
        assert!(record.results[50_000..].iter().all(|(_, result)| result.is_ok()));
    }

    #[test]
    fn lagging_replicas_are_asked_again() {
        let record = run_fetches(STEP, |replica, now| match replica {
            0 => Behavior::Ignore,
            _ if now < Time(0) + STEP * 50 => Behavior::Fail(ReadError::Behind { commit_lsn: 0 }),
            _ => Behavior::Answer(STEP),
        });
        assert!(record.results[0].1.is_ok() && find_max_latency(&record) < STEP * 100);
    }

    #[test]
    fn fetch_ends_when_fenced_or_unanswered() {
        let error = RejectionReason::StaleEpoch { promised_epoch: Epoch(2) }.into();
        let record = run_fetches(STEP, |_, _| Behavior::Fail(error));
        assert_eq!(count_errors(&record, FetchError::Fenced), 1);
        let record = run_fetches(STEP, |_, _| Behavior::Ignore);
        assert_eq!(count_errors(&record, FetchError::Unavailable), 1);
    }

    fn encode_string(value: &str) -> Bytes {
        let mut effects = Vec::new();
        EffectEncoder::new(&mut effects, 0, b"key").put_string(value.as_bytes(), None);
        effects.into()
    }

    /// Fetches one key from replicas that have `values`. One without a value is silent.
    fn fetch_confirmed(values: [&str; REPLICA_COUNT]) -> (Duration, Result<Fetched, FetchError>) {
        let (mut fetcher, mut now) = (Fetcher::default(), Time(0));
        REPLICAS.into_iter().for_each(|node| fetcher.handle_connected(node, Default::default()));
        fetcher.start_fetch(now, REPLICAS, create_operation(), true, ());
        loop {
            match fetcher.poll_output() {
                Some(FetcherOutput::Complete((), result)) => {
                    return (now.duration_since(Time(0)), result);
                }
                Some(FetcherOutput::Send(ReadRequest { request_id, storage_node, .. }))
                    if !values[storage_node.0 as usize].is_empty() =>
                {
                    let (slot, lsn, history) = Default::default();
                    let effects = encode_string(values[storage_node.0 as usize]);
                    let items = vec![
                        ReadItem::Effects { slot, effects },
                        ReadItem::SnapshotEnd { slot, lsn, history },
                    ];
                    fetcher.handle_response(
                        now,
                        storage_node,
                        ReadResponse { request_id, items, is_last: true, is_disk_slow: false },
                    );
                }
                _ => {
                    now = now + STEP;
                    fetcher.handle_timeout(now);
                }
            }
        }
    }

    #[test]
    fn answer_needs_a_second_replica_unless_none_responds() {
        let expected = Ok(Fetched::Effects(vec![encode_string("a")]));
        for values in [["b", "a", "a"], ["a", "b", "a"], ["", "a", "a"], ["a", "", "a"]] {
            let (latency, result) = fetch_confirmed(values);
            assert!(result == expected && latency < 2 * MIN_HEDGE_DELAY, "{values:?}");
        }
        for values in [["b", "a", ""], ["b", "", "a"], ["b", "c", "a"]] {
            assert_eq!(fetch_confirmed(values).1, Err(FetchError::Unavailable), "{values:?}");
        }
        assert_eq!(fetch_confirmed(["a", "", ""]).1, expected);
    }
}
