//! Sends each fetch to the replica that is expected to answer first.
//!
//! A slow or silent replica is left as soon as its oldest request is late. Hedges cover the requests
//! that were already sent, and have a budget, so that overload does not multiply the work. A replica
//! that reports overload gets a window for that class, so that most refusals need no round trip.
//!
//! Checksums cannot show a fault that preceded them, so a replica says whether its slot is confirmed.
//! If not, a second replica confirms the answer, and if they differ, the third decides. An unconfirmed
//! answer suffices only if it may be the last copy: another replica lacks the key, and the third
//! lacks it too, is down or does not answer.

mod last_copy;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tercet_cluster::ReplicaSet;
use tercet_data::effect::DigestBuilder;
use tercet_log::message::{
    ReadClass, ReadError, ReadItem, ReadOperation, ReadRequest, ReadResponse, RejectionReason,
};
use tercet_log::{Lsn, NodeId, REPLICA_COUNT, Time};

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1);
const HEDGE_LATENCY_FACTOR: u32 = 3;
const HEDGES_PER_FETCH: f64 = 0.05;
const MAX_HEDGE_BUDGET: f64 = 64.0;
/// Twice the longest queue that a storage node admits. A replica that is this late counts as
/// silent, so leaving it needs no budget.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(50);
/// A replica that is not used is assumed to get faster, so that it is tried again.
const LATENCY_HALF_LIFE: Duration = Duration::from_millis(100);
/// Traffic between zones is billed, so another zone must be faster by this much.
const OTHER_ZONE_PENALTY: Duration = Duration::from_micros(300);
/// This much of the local replica's usual latency is ignored. An unused replica seems to have an
/// instant disk, and would otherwise draw the fetches from any real one.
const LOCAL_LATENCY_TOLERANCE: Duration = Duration::from_millis(2);
/// If the other replica lacks the key, a confirmation is not awaited from one that is this late.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);
const WINDOW_SHRINK_FACTOR: f32 = 0.7;
const WINDOW_DOUBLING_TIME: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq, Eq)]
pub enum Fetched {
    /// The key's state at `lsn`.
    Effects {
        chunks: Vec<Bytes>,
        lsn: Lsn,
    },
    Large {
        estimated_bytes: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchError {
    /// No replica supplied the key in time.
    Unavailable,
    /// The expected wait is too long for a connection that other slots share.
    Overloaded,
    /// The same for the load of a large key.
    SlowLoad,
    /// The slot has a later epoch.
    Fenced,
    /// The key is needed whole, and does not fit in the node's memory.
    OutOfMemory,
}

/// Makes a fetch compare an unconfirmed answer with a second one. Replicas answer at one LSN.
#[derive(Clone, Copy, Default)]
pub struct Confirmation {
    /// By replica, whether it is recorded as down.
    pub is_down: [bool; REPLICA_COUNT],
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
    class: ReadClass,
    send_time: Time,
    chunks: Vec<Bytes>,
}

#[derive(Default)]
struct Link {
    distance: ReplicaDistance,
    mean_latency: Duration,
    response_time: Time,
    /// Its last answer needed no second replica, so the next fetch asks none in advance.
    is_confirmed: bool,
    /// By class, the limit on `requests` after the replica last refused such a fetch, and when that was.
    windows: BTreeMap<ReadClass, (f32, Time)>,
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

    /// A refusal does not limit the higher classes, which the replica serves first.
    fn get_window(&self, now: Time, class: ReadClass) -> f32 {
        let get_size = |(_, &(size, time)): (_, &(f32, Time))| {
            size * now.duration_since(time).div_duration_f32(WINDOW_DOUBLING_TIME).exp2()
        };
        self.windows.range(..=class).map(get_size).fold(f32::INFINITY, f32::min)
    }

    fn is_full(&self, now: Time, class: ReadClass) -> bool {
        self.requests.len() as f32 >= self.get_window(now, class)
    }

    /// Whether it has room, and its oldest request is younger than `max_age`.
    fn is_usable(&self, now: Time, class: ReadClass, max_age: Duration) -> bool {
        !self.is_full(now, class) && self.get_oldest_age(now) < max_age
    }

    /// The requests that were sent before the last reduction do not cause another.
    fn shrink_window(&mut self, now: Time, &Request { class, send_time, .. }: &Request) {
        if self.windows.get(&class).is_none_or(|&(_, time)| time <= send_time) {
            let size = self.get_window(now, class).min(self.requests.len() as f32 + 1.0);
            self.windows.insert(class, ((size * WINDOW_SHRINK_FACTOR).max(1.0), now));
        }
    }

    fn estimate_latency(&self, now: Time) -> Duration {
        self.get_recent_latency(now).max(self.get_oldest_age(now)).max(self.distance.round_trip)
            + OTHER_ZONE_PENALTY * u32::from(self.distance.is_in_other_zone)
    }

    /// The replica with the least cost gets a fetch.
    fn estimate_cost(&self, now: Time) -> Duration {
        let tolerance = match self.distance.is_in_other_zone {
            true => Duration::ZERO,
            false => self.get_recent_latency(now).min(LOCAL_LATENCY_TOLERANCE),
        };
        self.estimate_latency(now) - tolerance
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    NotSent,
    Pending,
    /// It is asked again after a delay.
    Refused,
    /// The replica knows that it differs from another.
    Disputed,
    Overloaded,
    Answered,
}

struct Fetch<T> {
    token: T,
    class: ReadClass,
    operation: ReadOperation,
    replicas: ReplicaSet,
    attempts: [Attempt; REPLICA_COUNT],
    start_time: Time,
    /// The unconfirmed answers, which differ from each other.
    answers: Vec<(Vec<Bytes>, Lsn)>,
    confirmation: Option<Confirmation>,
    /// A replica that has answered `Behind`, and its commit LSN.
    lagging_position: Option<(NodeId, Lsn)>,
    comparison: Option<last_copy::Comparison>,
}

impl<T> Fetch<T> {
    fn set_attempt(&mut self, node: NodeId, attempt: Attempt) {
        let index = self.replicas.iter().position(|&replica| replica == node);
        self.attempts[index.expect("requests go to replicas")] = attempt;
    }

    fn reset_refusals(&mut self) {
        for attempt in self.attempts.iter_mut().filter(|attempt| **attempt == Attempt::Refused) {
            *attempt = Attempt::NotSent;
        }
    }

    /// Whether each replica has answered, has refused or is down.
    fn has_all_responses(&self) -> bool {
        let is_down = self.confirmation.unwrap_or_default().is_down;
        (self.attempts.iter().zip(is_down)).all(|(attempt, is_down)| {
            is_down || matches!(attempt, Attempt::Answered | Attempt::Refused)
        })
    }
}

/// Whether two answers to `operation` are the same value, in any encoding.
fn is_same_value(operation: &ReadOperation, left: &[Bytes], right: &[Bytes]) -> bool {
    let compute_digest = |chunks: &[Bytes]| {
        let ReadOperation::Fetch { member_range, .. } = operation else { return None };
        let mut builder = DigestBuilder::new(member_range.first..=member_range.last);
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
            self.handle_refusal(now, node, request.fetch_id, Attempt::NotSent);
        }
    }

    /// `operation` is a `Fetch` of bounded size. Its `class` is `Recovery` if the slot is still
    /// loading, and `Demand` otherwise. `token` returns in a `Complete` output.
    pub fn start_fetch(
        &mut self,
        now: Time,
        replicas: ReplicaSet,
        class: ReadClass,
        operation: ReadOperation,
        confirmation: Option<Confirmation>,
        token: T,
    ) {
        self.hedge_budget = (self.hedge_budget + HEDGES_PER_FETCH).min(MAX_HEDGE_BUDGET);
        self.last_id += 1;
        let (fetch_id, attempts) = (self.last_id, [Attempt::NotSent; REPLICA_COUNT]);
        let fetch = Fetch {
            token,
            class,
            operation,
            replicas,
            attempts,
            start_time: now,
            answers: Vec::new(),
            confirmation,
            lagging_position: None,
            comparison: None,
        };
        self.fetches.insert(fetch_id, fetch);
        let has_full_link = self.has_full_link(now, replicas, class);
        let max_age = if has_full_link { SILENCE_THRESHOLD } else { FETCH_TIMEOUT };
        if has_full_link {
            let links = replicas.iter().filter_map(|node| self.links.get(node));
            let links = links.filter(|link| link.is_usable(now, class, max_age));
            let count_votes = |link: &Link| 1 + usize::from(link.is_confirmed);
            if links.map(count_votes).sum::<usize>() <= usize::from(confirmation.is_some()) {
                return self.complete_fetch(fetch_id, Err(FetchError::Overloaded));
            }
        }
        let mut latency = self.send_request(now, fetch_id, max_age).unwrap_or_default();
        if confirmation.is_some() && !self.expects_confirmed_answer(fetch_id) {
            latency = latency
                .max(self.send_request(now, fetch_id, SILENCE_THRESHOLD).unwrap_or_default());
        }
        let delay = MIN_HEDGE_DELAY.max(latency * HEDGE_LATENCY_FACTOR).min(SILENCE_THRESHOLD);
        self.timers.push(Reverse((now + delay, fetch_id)));
    }

    pub fn handle_response(&mut self, now: Time, node: NodeId, response: ReadResponse) {
        let request =
            self.links.get_mut(&node).map(|link| link.requests.remove(&response.request_id));
        let Some(mut request) = request.flatten() else { return };
        let fetch_id = request.fetch_id;
        let is_comparison = self.is_comparison(fetch_id, response.request_id);
        let link = self.links.get_mut(&node).expect("the link had the request");
        for item in response.items {
            let result = match item {
                ReadItem::Effects { effects, .. } => {
                    request.chunks.push(effects);
                    continue;
                }
                item if is_comparison => return self.finish_comparison(now, request, item),
                ReadItem::LargeKey { estimated_bytes, .. } => Fetched::Large { estimated_bytes },
                ReadItem::SnapshotEnd { lsn, .. } => {
                    Fetched::Effects { chunks: request.chunks, lsn }
                }
                ReadItem::Failed {
                    error: ReadError::Rejected(RejectionReason::StaleEpoch { .. }),
                    ..
                } => return self.complete_fetch(fetch_id, Err(FetchError::Fenced)),
                ReadItem::Failed { error: ReadError::Overloaded, .. } => {
                    link.shrink_window(now, &request);
                    return self.handle_refusal(now, node, fetch_id, Attempt::Overloaded);
                }
                ReadItem::Failed { error: ReadError::Disputed, .. } => {
                    return self.handle_refusal(now, node, fetch_id, Attempt::Disputed);
                }
                ReadItem::Failed { error: ReadError::Behind { commit_lsn }, .. } => {
                    if let Some(fetch) = self.fetches.get_mut(&fetch_id) {
                        fetch.lagging_position = Some((node, commit_lsn));
                    }
                    return self.handle_refusal(now, node, fetch_id, Attempt::Refused);
                }
                _ => return self.handle_refusal(now, node, fetch_id, Attempt::Refused),
            };
            let latency = now.duration_since(request.send_time);
            link.mean_latency = (link.get_recent_latency(now) * 7 + latency) / 8;
            link.response_time = now;
            link.is_confirmed = response.is_confirmed;
            return match result {
                Fetched::Effects { chunks, lsn } if !link.is_confirmed => {
                    self.handle_answer(now, node, fetch_id, chunks, lsn)
                }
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

    fn has_full_link(&self, now: Time, replicas: ReplicaSet, class: ReadClass) -> bool {
        replicas
            .iter()
            .any(|node| self.links.get(node).is_some_and(|link| link.is_full(now, class)))
    }

    fn expects_confirmed_answer(&self, fetch_id: u64) -> bool {
        let fetch = &self.fetches[&fetch_id];
        fetch
            .replicas
            .iter()
            .zip(fetch.attempts)
            .any(|(node, attempt)| attempt == Attempt::Pending && self.links[node].is_confirmed)
    }

    fn handle_answer(
        &mut self,
        now: Time,
        node: NodeId,
        fetch_id: u64,
        chunks: Vec<Bytes>,
        lsn: Lsn,
    ) {
        let Some(fetch) = self.fetches.get_mut(&fetch_id) else { return };
        if fetch.confirmation.is_none()
            || fetch.answers.iter().any(|other| is_same_value(&fetch.operation, &other.0, &chunks))
        {
            return self.complete_fetch(fetch_id, Ok(Fetched::Effects { chunks, lsn }));
        }
        fetch.set_attempt(node, Attempt::Answered);
        fetch.answers.push((chunks, lsn));
        self.seek_confirmation(now, fetch_id);
    }

    /// Completes a fetch that has an answer, unless another replica can still give one.
    fn seek_confirmation(&mut self, now: Time, fetch_id: u64) {
        let fetch = &self.fetches[&fetch_id];
        let has_conflict = fetch.answers.len() > 1 || fetch.attempts.contains(&Attempt::Disputed);
        if fetch.comparison.is_some() {
            if has_conflict {
                self.complete_fetch(fetch_id, Err(FetchError::Unavailable));
            }
            return;
        }
        let may_be_last_copy = !has_conflict && fetch.attempts.contains(&Attempt::Refused);
        let has_all_responses = fetch.has_all_responses();
        let is_overloaded = fetch.replicas.iter().zip(fetch.attempts).any(|(node, attempt)| {
            let link = self.links.get(node).filter(|_| attempt == Attempt::NotSent);
            attempt == Attempt::Overloaded
                || link.is_some_and(|link| link.is_full(now, fetch.class))
        });
        let max_age = if is_overloaded {
            SILENCE_THRESHOLD
        } else if may_be_last_copy {
            CONFIRMATION_TIMEOUT
        } else {
            FETCH_TIMEOUT
        };
        if !(may_be_last_copy && has_all_responses)
            && (self.is_awaiting_answer(now, fetch, max_age)
                || self.send_request(now, fetch_id, max_age).is_some())
        {
            return;
        }
        let fetch = &self.fetches[&fetch_id];
        // A replica that has failed just now may have committed a record before the one that refused.
        let is_refusal_final = has_all_responses || now >= fetch.start_time + SILENCE_THRESHOLD;
        let result = if is_overloaded {
            Err(FetchError::Overloaded)
        } else if has_conflict {
            Err(FetchError::Unavailable)
        } else if may_be_last_copy && is_refusal_final {
            return self.start_comparison(now, fetch_id);
        } else {
            return;
        };
        self.complete_fetch(fetch_id, result);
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
        match fetch.comparison.as_ref().map(|comparison| comparison.deadline) {
            Some(deadline) if now < deadline => {
                return self.timers.push(Reverse((deadline, fetch_id)));
            }
            Some(_) => return self.accept_last_copy(fetch_id),
            None => {}
        }
        let age = now.duration_since(fetch.start_time);
        if age >= FETCH_TIMEOUT {
            return self.complete_fetch(fetch_id, Err(FetchError::Unavailable));
        }
        let delay = (age / 2).clamp(MIN_HEDGE_DELAY, SILENCE_THRESHOLD);
        self.timers.push(Reverse((now + delay, fetch_id)));
        if !fetch.answers.is_empty() {
            let is_awaiting =
                self.is_awaiting_answer(now, &self.fetches[&fetch_id], SILENCE_THRESHOLD);
            if age >= SILENCE_THRESHOLD || !is_awaiting {
                self.fetches.entry(fetch_id).and_modify(Fetch::reset_refusals);
                while self.send_request(now, fetch_id, SILENCE_THRESHOLD).is_some() {}
            } else {
                self.send_hedge(now, fetch_id);
            }
            return self.seek_confirmation(now, fetch_id);
        }
        fetch.reset_refusals();
        let Fetch { replicas, attempts, class, .. } = *fetch;
        let is_overloaded =
            attempts.contains(&Attempt::Overloaded) || self.has_full_link(now, replicas, class);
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
            let link = self.links.get(&fetch.replicas[index])?;
            (fetch.attempts[index] == Attempt::NotSent && link.is_usable(now, fetch.class, max_age))
                .then(|| (link.estimate_cost(now), link.estimate_latency(now), index))
        };
        let (_, latency, index) = (0..REPLICA_COUNT).filter_map(rate_replica).min()?;
        fetch.attempts[index] = Attempt::Pending;
        self.last_id += 1;
        let (request_id, storage_node) = (self.last_id, fetch.replicas[index]);
        let (class, operation) = (fetch.class, fetch.operation.clone());
        let request = Request { fetch_id, class, send_time: now, chunks: Vec::new() };
        self.links.get_mut(&storage_node)?.requests.insert(request_id, request);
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
                fetcher.start_fetch(
                    now,
                    REPLICAS,
                    ReadClass::Demand,
                    create_operation(),
                    None,
                    now,
                );
            }
            for ((_, request_id), (node, item)) in responses.extract_if(..(now, 0), |_, _| true) {
                let response = ReadResponse::new(request_id, vec![item], true);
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
    fn fetches_stay_in_their_zone_if_all_disks_take_as_long() {
        let record = run_fetches(Duration::from_secs(1), |_, _| Behavior::Answer(STEP * 15));
        assert!(record.request_counts[0] > 9500, "{:?}", record.request_counts);
    }

    #[test]
    fn fetch_asks_two_replicas_only_after_an_unconfirmed_answer() {
        let mut fetcher = Fetcher::default();
        REPLICAS.into_iter().for_each(|node| fetcher.handle_connected(node, Default::default()));
        let mut count_requests = |is_confirmed| {
            let confirmation = Some(Confirmation::default());
            fetcher.start_fetch(
                Time(0),
                REPLICAS,
                ReadClass::Demand,
                create_operation(),
                confirmation,
                (),
            );
            let mut request_count = 0;
            while let Some(FetcherOutput::Send(request)) = fetcher.poll_output() {
                request_count += 1;
                let (slot, lsn, history) = Default::default();
                let items = vec![ReadItem::SnapshotEnd { slot, lsn, history }];
                let response = ReadResponse::new(request.request_id, items, true);
                let response = ReadResponse { is_confirmed, ..response };
                fetcher.handle_response(Time(0), request.storage_node, response);
            }
            assert_eq!(fetcher.next_timeout(), None);
            request_count
        };
        let answers = [true, true, false, false, true, true];
        assert_eq!(answers.map(&mut count_requests), [2, 1, 2, 2, 2, 1]);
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
    fn refusals_for_a_loading_slot_do_not_limit_the_fetches_of_other_slots() {
        let mut fetcher = Fetcher::default();
        fetcher.handle_connected(REPLICAS[0], Default::default());
        let start_fetch = |fetcher: &mut Fetcher<()>, class| {
            fetcher.start_fetch(Time(0), REPLICAS, class, create_operation(), None, ());
            match fetcher.poll_output() {
                Some(FetcherOutput::Send(request)) => Some(request.request_id),
                _ => None,
            }
        };
        let request_id = start_fetch(&mut fetcher, ReadClass::Recovery).unwrap();
        let items = vec![ReadItem::Failed { slot: 0, error: ReadError::Overloaded }];
        fetcher.handle_response(Time(0), REPLICAS[0], ReadResponse::new(request_id, items, true));
        assert!(matches!(fetcher.poll_output(), Some(FetcherOutput::Complete(_, Err(_)))));
        let classes = [ReadClass::Recovery, ReadClass::Recovery, ReadClass::Demand];
        let are_sent = classes.map(|class| start_fetch(&mut fetcher, class).is_some());
        assert_eq!(are_sent, [true, false, true]);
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
        fetch_with_errors(values, Confirmation::default(), |_, _| None)
    }

    /// `get_error` takes the index of a replica and the age of the fetch.
    fn fetch_with_errors(
        values: [&str; REPLICA_COUNT],
        confirmation: Confirmation,
        get_error: impl Fn(usize, Duration) -> Option<ReadError>,
    ) -> (Duration, Result<Fetched, FetchError>) {
        let (mut fetcher, mut now) = (Fetcher::default(), Time(0));
        REPLICAS.into_iter().for_each(|node| fetcher.handle_connected(node, Default::default()));
        fetcher.start_fetch(
            now,
            REPLICAS,
            ReadClass::Demand,
            create_operation(),
            Some(confirmation),
            (),
        );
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
                    let items =
                        match get_error(storage_node.0 as usize, now.duration_since(Time(0))) {
                            Some(error) => vec![ReadItem::Failed { slot, error }],
                            None => vec![
                                ReadItem::Effects { slot, effects },
                                ReadItem::SnapshotEnd { slot, lsn, history },
                            ],
                        };
                    fetcher.handle_response(
                        now,
                        storage_node,
                        ReadResponse::new(request_id, items, true),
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
    fn answer_needs_a_second_replica() {
        let expected = Ok(Fetched::Effects { chunks: vec![encode_string("a")], lsn: 0 });
        for values in [["b", "a", "a"], ["a", "b", "a"], ["", "a", "a"], ["a", "", "a"]] {
            let (latency, result) = fetch_confirmed(values);
            assert!(result == expected && latency < 2 * MIN_HEDGE_DELAY, "{values:?}");
        }
        for values in [["b", "a", ""], ["b", "", "a"], ["b", "c", "a"], ["b", "", ""]] {
            assert_eq!(fetch_confirmed(values).1, Err(FetchError::Unavailable), "{values:?}");
        }
    }

    const BEHIND: ReadError = ReadError::Behind { commit_lsn: 0 };

    #[test]
    fn replica_that_was_behind_is_asked_again_for_a_confirmation() {
        let get_error = |index, age| (index == 1 && age < STEP * 100).then_some(BEHIND);
        let fetch = |value| fetch_with_errors([value, "a", ""], Confirmation::default(), get_error);
        assert_eq!(fetch("b").1, Err(FetchError::Unavailable));
        let (latency, result) = fetch("a");
        assert!(result.is_ok() && latency < 2 * SILENCE_THRESHOLD, "{result:?} after {latency:?}");
    }

    #[test]
    fn answer_is_not_used_if_the_second_replica_is_overloaded_or_disputed() {
        for error in [ReadError::Overloaded, ReadError::Disputed] {
            let confirmation = Confirmation { is_down: [false, false, true] };
            let get_error = |index, _| (index == 1).then_some(error);
            let (_, result) = fetch_with_errors(["b", "a", ""], confirmation, get_error);
            assert!(result.is_err(), "{error:?}: {result:?}");
        }
    }

    /// Replica 0 has "new" at LSN 9, replica 1 lags at LSN 5, and replica 2 is down. `old_values` are their
    /// answers at LSN 5, or "" for none.
    fn fetch_last_copy(old_values: [&str; 2]) -> Result<Fetched, FetchError> {
        let (mut fetcher, mut operation, mut now) =
            (Fetcher::default(), create_operation(), Time(0));
        REPLICAS[..2].iter().for_each(|&node| fetcher.handle_connected(node, Default::default()));
        let ReadOperation::Fetch { target, .. } = &mut operation else { unreachable!() };
        target.min_lsn = 9;
        let confirmation = Some(Confirmation { is_down: [false, false, true] });
        fetcher.start_fetch(now, REPLICAS, ReadClass::Demand, operation, confirmation, ());
        loop {
            let request = match fetcher.poll_output() {
                Some(FetcherOutput::Complete((), result)) => return result,
                Some(FetcherOutput::Send(request)) => request,
                _ => {
                    now = fetcher.next_timeout().unwrap();
                    fetcher.handle_timeout(now);
                    continue;
                }
            };
            let ReadOperation::Fetch { target, .. } = request.operation else { unreachable!() };
            let (slot, lsn, index) = (0, target.min_lsn, request.storage_node.0 as usize);
            let items = match (lsn, if lsn == 9 { "new" } else { old_values[index] }) {
                (_, "") => continue,
                (9, _) if index == 1 => {
                    vec![ReadItem::Failed { slot, error: ReadError::Behind { commit_lsn: 5 } }]
                }
                (_, value) => vec![
                    ReadItem::Effects { slot, effects: encode_string(value) },
                    ReadItem::SnapshotEnd { slot, lsn, history: Default::default() },
                ],
            };
            let response = ReadResponse::new(request.request_id, items, true);
            fetcher.handle_response(now, request.storage_node, response);
        }
    }

    #[test]
    fn last_copy_is_not_used_if_it_differs_from_a_lagging_replica() {
        assert_eq!(fetch_last_copy(["new", "old"]), Err(FetchError::Unavailable));
        let expected = Ok(Fetched::Effects { chunks: vec![encode_string("new")], lsn: 9 });
        for old_values in [["new", "new"], ["old", "old"], ["old", ""], ["", "old"]] {
            assert_eq!(fetch_last_copy(old_values), expected, "{old_values:?}");
        }
    }

    #[test]
    fn last_copy_is_used_at_once_if_the_third_replica_is_recorded_as_down() {
        for (is_down, max_latency) in [(true, MIN_HEDGE_DELAY), (false, 2 * CONFIRMATION_TIMEOUT)] {
            let confirmation = Confirmation { is_down: [false, false, is_down] };
            let get_error = |index, _| (index == 1).then_some(BEHIND);
            let (latency, result) = fetch_with_errors(["a", "a", ""], confirmation, get_error);
            assert!(result.is_ok() && latency < max_latency, "{result:?} after {latency:?}");
        }
    }
}
