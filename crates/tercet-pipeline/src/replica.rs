//! Decides whether a follower answers a read, lets it wait, or forwards it to the owner.
//!
//! A read needs a *read index* that was requested after it arrived. Input keeps arriving while the
//! first request waits, so each part of the input keeps its own arrival time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tercet_log::Time;

/// The owner answers a read that has waited this long for any reason.
const REPLICA_READ_TIMEOUT: Duration = Duration::from_millis(100);
/// The same for a fetch. The owner probably has the key in memory.
pub const REPLICA_FETCH_TIMEOUT: Duration = Duration::from_millis(20);
/// How often a script starts over because its table has advanced.
const MAX_RESTART_COUNT: u8 = 3;

/// Why a followed table has not answered a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaObstacle {
    /// The table is locked, or is at no read index that is recent enough.
    NoIndex,
    MissingKey,
    /// The table has changed between two commands of a script.
    Advanced,
    /// The read would change a key, costs too much, or needs more than the table.
    NeedsOwner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaStep {
    /// Request a read index from after this time.
    RequestIndex(Time),
    /// Fetch the keys, and report their end to [`ReplicaReads::handle_fetch_end`].
    StartFetch,
    AwaitFetch,
    /// Dispatch the request again at once.
    Restart,
    Forward,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FetchState {
    #[default]
    NotStarted,
    Started(Time),
    Ended,
}

#[derive(Default)]
struct Request {
    /// Its end in the connection's input.
    end_offset: u64,
    start_time: Time,
    /// Its read index must be requested after this time.
    index_time: Time,
    fetch: FetchState,
    restart_count: u8,
    needs_owner: bool,
}

/// The state of a connection to a follower's port. Offsets count all bytes that it has received.
#[derive(Default)]
pub struct ReplicaReads {
    /// A time at which the input up to each offset had arrived.
    arrivals: VecDeque<(u64, Time)>,
    /// When an owner last answered one of the connection's requests.
    forwarding_end_time: Time,
    /// The requests before this offset have their read indexes requested.
    indexed_offset: u64,
    /// The same for fetches.
    fetched_offset: u64,
    request: Request,
}

impl ReplicaReads {
    /// Call for each dispatch of the read that ends at `end_offset`. All `received_length` bytes of the
    /// input had arrived at `arrival`.
    #[inline]
    pub fn start_request(
        &mut self,
        end_offset: u64,
        (received_length, arrival): (u64, Time),
        now: Time,
    ) {
        if self.arrivals.back().is_none_or(|last| last.0 < received_length) {
            self.arrivals.push_back((received_length, arrival));
        }
        if self.request.end_offset != end_offset {
            while self.arrivals.pop_front_if(|first| first.0 < end_offset).is_some() {}
            let index_time = self.get_arrival().max(self.forwarding_end_time);
            self.request =
                Request { end_offset, start_time: now, index_time, ..Request::default() };
        }
    }

    /// Of the current request.
    #[inline]
    pub fn get_arrival(&self) -> Time {
        self.arrivals.front().expect("the request has been received").1
    }

    /// The current request needs a read index that was requested after this time.
    #[inline]
    pub fn get_index_time(&self) -> Time {
        self.request.index_time
    }

    #[inline]
    pub fn needs_owner(&self) -> bool {
        self.request.needs_owner
    }

    /// A later read must see what a forwarded request has written or seen.
    pub fn handle_forwarding_end(&mut self, now: Time) {
        (self.forwarding_end_time, self.indexed_offset) = (now, 0);
    }

    /// The input behind the current request whose read indexes are not requested yet, relative to the
    /// end of that request, and a time that they must follow.
    #[inline]
    pub fn find_unindexed_input(&self) -> Option<(Range<usize>, Time)> {
        let &(received_length, arrival) = self.arrivals.back()?;
        let range = self.get_later_range(self.indexed_offset..received_length);
        (!range.is_empty()).then(|| (range, arrival.max(self.forwarding_end_time)))
    }

    /// `end` is relative, as in [`Self::find_unindexed_input`].
    pub fn record_indexed_input(&mut self, end: usize) {
        self.indexed_offset = self.request.end_offset + end as u64;
    }

    /// The start of the input whose keys have not been checked for fetches, relative likewise.
    pub fn find_unfetched_input(&self) -> usize {
        self.get_later_range(self.fetched_offset..0).start
    }

    pub fn record_fetched_input(&mut self, end: usize) {
        self.fetched_offset = self.request.end_offset + end as u64;
    }

    fn get_later_range(&self, range: Range<u64>) -> Range<usize> {
        let convert = |offset: u64| offset.saturating_sub(self.request.end_offset) as usize;
        convert(range.start)..convert(range.end)
    }

    /// Call if the current request has [started a fetch](ReplicaStep::StartFetch), and none is running.
    /// A key can be newer than the table, which knows it only at a later read index.
    pub fn handle_fetch_end(&mut self, now: Time) -> ReplicaStep {
        (self.request.fetch, self.request.index_time) = (FetchState::Ended, now);
        ReplicaStep::RequestIndex(now)
    }

    pub fn decide_step(&mut self, obstacle: ReplicaObstacle, now: Time) -> ReplicaStep {
        use ReplicaObstacle::*;
        let request = &mut self.request;
        let step = match (obstacle, request.fetch) {
            _ if now >= request.start_time + REPLICA_READ_TIMEOUT => ReplicaStep::Forward,
            (NoIndex, _) => ReplicaStep::RequestIndex(request.index_time),
            (MissingKey, FetchState::NotStarted) => {
                request.fetch = FetchState::Started(now);
                ReplicaStep::StartFetch
            }
            (MissingKey, FetchState::Started(time)) if now < time + REPLICA_FETCH_TIMEOUT => {
                ReplicaStep::AwaitFetch
            }
            (Advanced, _) if request.restart_count < MAX_RESTART_COUNT => {
                request.restart_count += 1;
                ReplicaStep::Restart
            }
            _ => ReplicaStep::Forward,
        };
        request.needs_owner = step == ReplicaStep::Forward;
        step
    }
}

#[cfg(test)]
mod tests {
    use super::ReplicaObstacle::*;
    use super::*;

    fn make_time(milliseconds: u64) -> Time {
        Time(0) + Duration::from_millis(milliseconds)
    }

    #[test]
    fn each_read_needs_an_index_from_after_its_own_last_byte() {
        let mut reads = ReplicaReads::default();
        let mut start_request = |end_offset, received_length, arrival_ms| {
            let arrival = make_time(arrival_ms);
            reads.start_request(end_offset, (received_length, arrival), arrival);
            reads.get_index_time()
        };
        // Later input does not postpone a read that waits.
        let actual = [(10, 25, 1), (10, 30, 2), (10, 50, 3), (20, 50, 3), (30, 50, 3), (31, 60, 4)]
            .map(|(end, length, arrival_ms)| start_request(end, length, arrival_ms));
        assert_eq!(actual, [1, 1, 1, 1, 2, 3].map(make_time));
    }

    #[test]
    fn reads_behind_a_forwarded_request_need_new_indexes() {
        let (mut reads, input) = (ReplicaReads::default(), (40, make_time(1)));
        reads.start_request(10, input, make_time(1));
        assert_eq!(reads.find_unindexed_input(), Some((0..30, make_time(1))));
        reads.record_indexed_input(30);
        assert_eq!(reads.find_unindexed_input(), None);

        reads.handle_forwarding_end(make_time(5));
        reads.start_request(20, input, make_time(5));
        assert_eq!(reads.get_index_time(), make_time(5));
        assert_eq!(reads.find_unindexed_input(), Some((0..20, make_time(5))));
    }

    #[test]
    fn every_obstacle_ends_in_forwarding() {
        for (obstacle, expected_ms) in
            [(NoIndex, 100), (MissingKey, 20), (Advanced, 3), (NeedsOwner, 0)]
        {
            let mut reads = ReplicaReads::default();
            let actual_ms = (0..1000).find(|&milliseconds| {
                let now = make_time(milliseconds);
                reads.start_request(10, (10, Time(0)), now);
                reads.decide_step(obstacle, now) == ReplicaStep::Forward
            });
            assert_eq!((actual_ms, reads.needs_owner()), (Some(expected_ms), true), "{obstacle:?}");
        }
    }

    #[test]
    fn key_is_fetched_once_for_a_read() {
        let (mut reads, now) = (ReplicaReads::default(), make_time(2));
        reads.start_request(10, (20, make_time(1)), make_time(1));
        assert_eq!(reads.decide_step(MissingKey, now), ReplicaStep::StartFetch);
        assert_eq!(reads.handle_fetch_end(now), ReplicaStep::RequestIndex(now));
        assert_eq!(reads.decide_step(MissingKey, now), ReplicaStep::Forward);

        reads.start_request(20, (20, make_time(1)), now);
        assert_eq!((reads.needs_owner(), reads.get_index_time()), (false, make_time(1)));
    }
}
