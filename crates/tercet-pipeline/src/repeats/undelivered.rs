//! The writes that one connection's client would repeat if it lost the connection now.

use std::collections::VecDeque;
use std::time::Duration;

use tercet_log::Time;
use tercet_log::message::{REQUEST_ROUND_DURATION, RequestDigest};

use crate::order::MAX_SEGMENT_GAP;
use crate::{Callers, ClientProfile, PARK_TIMEOUT};

const MAX_WRITE_COUNT: usize = 1 << 16;
const IDLE_CAPACITY: usize = 64;
/// Every second round.
const RENEWAL_INTERVAL: Duration = REQUEST_ROUND_DURATION.saturating_mul(3).checked_div(2).unwrap();
/// Below the timeout of a library that [repeats without closing](ClientProfile::repeats_without_closing),
/// by more than a round and the request's transit.
pub const MAX_REPLY_DELAY: Duration = Duration::from_millis(2500);
/// Above two retransmissions, and below the libraries' default timeouts.
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(1);

/// A library repeats a whole pipeline, so a write stays until the replies behind it have been sent too.
#[derive(Default)]
pub struct UndeliveredWrites {
    /// With the time of their execution.
    writes: VecDeque<(RequestDigest, Time)>,
    /// How many of the last ones have executed since the connection was idle. The others may belong to
    /// the same pipeline.
    current_count: usize,
    /// How many of the last ones belong to the last pipeline, if the connection has been idle since.
    answered_count: usize,
    answer_time: Time,
    is_awaited: bool,
    /// When the client is about to repeat the current writes. Output postpones it.
    reply_deadline: Option<Time>,
    renewal_time: Time,
}

impl UndeliveredWrites {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    #[inline]
    pub fn record_write(&mut self, request: RequestDigest, now: Time) {
        if !std::mem::replace(&mut self.is_awaited, true) {
            self.answered_count = 0;
            self.remove_old_writes(0, now);
        }
        if self.writes.len() == MAX_WRITE_COUNT {
            self.writes.pop_front();
        }
        self.writes.push_back((request, now));
        self.current_count += 1;
    }

    /// Call after [`Self::record_write`], with `None` if the client has no such deadline for that write.
    pub fn set_reply_deadline(&mut self, deadline: Option<Time>) {
        self.reply_deadline = deadline.map(|deadline| self.reply_deadline.unwrap_or(deadline));
    }

    /// Returns the writes that are in doubt because their reply is later than the deadline.
    pub fn take_overdue_writes(&mut self, now: Time) -> Vec<RequestDigest> {
        match self.reply_deadline.take_if(|deadline| *deadline <= now) {
            Some(_) => self.take_doubts(false, false, now),
            None => Vec::new(),
        }
    }

    /// Returns the last pipeline's writes if the client's machine is late in acknowledging their replies.
    /// The close of such a connection can arrive after the retry. `is_lost` is called once for a pipeline.
    pub fn take_lost_replies(
        &mut self,
        now: Time,
        is_lost: impl FnOnce() -> bool,
    ) -> Vec<RequestDigest> {
        if self.answered_count == 0 || now < self.answer_time + MAX_ACKNOWLEDGEMENT_DELAY {
            return Vec::new();
        }
        let count = std::mem::take(&mut self.answered_count) * usize::from(is_lost());
        self.writes.iter().rev().take(count).map(|write| write.0).collect()
    }

    /// Call if the last write has blocked, and has stopped waiting without an effect or a reply.
    pub fn remove_last_write(&mut self) {
        self.writes.pop_back();
        self.current_count = self.current_count.saturating_sub(1);
    }

    /// Call at the end of each turn. `is_idle` says that every request's reply has been sent. Otherwise
    /// `pending_count` is the number of requests that await a commit, if all earlier replies have been sent.
    #[inline]
    pub fn finish_turn(
        &mut self,
        profile: &ClientProfile,
        is_idle: bool,
        pending_count: Option<usize>,
        now: Time,
    ) {
        let was_idle = !std::mem::replace(&mut self.is_awaited, !is_idle);
        if is_idle {
            self.reply_deadline = None;
        } else if pending_count.is_some() {
            self.reply_deadline = self.reply_deadline.and(Some(now + MAX_REPLY_DELAY));
        }
        if is_idle || was_idle {
            if !(is_idle && was_idle && pending_count.is_none()) {
                (self.answered_count, self.answer_time) = (self.current_count, now);
            }
            self.current_count = 0;
            self.remove_old_writes(self.answered_count, now);
        } else if let Some(count) = pending_count.filter(|_| profile.callers == Callers::Several) {
            // A shared connection may never be idle.
            self.remove_old_writes(count, now);
        }
    }

    #[inline]
    fn remove_old_writes(&mut self, min_count: usize, now: Time) {
        while self.writes.len() > min_count && self.writes[0].1 + MAX_SEGMENT_GAP < now {
            self.writes.pop_front();
        }
        if self.writes.len() < self.writes.capacity() / 8 {
            self.writes.shrink_to(IDLE_CAPACITY.max(2 * self.writes.len()));
        }
    }

    /// Call at the start of each round. Returns the writes that the replicas must get again.
    pub fn list_renewals(&mut self, now: Time) -> impl Iterator<Item = RequestDigest> {
        let is_due = self.is_awaited && now >= self.renewal_time + RENEWAL_INTERVAL;
        self.renewal_time = if is_due { now } else { self.renewal_time };
        let is_overdue = move |write: &&(_, Time)| is_due && write.1 + MAX_SEGMENT_GAP * 2 <= now;
        self.writes.iter().take_while(is_overdue).map(|write| write.0)
    }

    /// Call before [`Self::take_doubts`] if the client has hung up while the last command is blocked, and
    /// all earlier replies were sent by `output_time`.
    pub fn remove_answered_writes(
        &mut self,
        profile: &ClientProfile,
        output_time: Time,
        now: Time,
    ) {
        if profile.keeps_received_replies && output_time + PARK_TIMEOUT <= now {
            self.current_count = 0;
        }
    }

    /// Call when the connection ends, or its input does. Returns the writes that are then in doubt.
    ///
    /// A client that closes sooner than after a timeout wants no replies, or has only half-closed. A
    /// command that `is_blocked` has had no effect.
    pub fn take_doubts(
        &mut self,
        has_hung_up: bool,
        is_blocked: bool,
        now: Time,
    ) -> Vec<RequestDigest> {
        let has_waited = self.writes.back().is_some_and(|write| write.1 + PARK_TIMEOUT <= now);
        let is_in_doubt = self.is_awaited && (has_waited || !has_hung_up);
        let count = std::mem::take(&mut self.current_count).min(self.writes.len());
        let writes = self.writes.iter().rev().take(if is_in_doubt { count } else { 0 });
        writes.skip(is_blocked.into()).map(|write| write.0).collect()
    }

    /// For a tunnel, whose sender has yet to deliver the replies.
    pub fn take_all(&mut self) -> Vec<RequestDigest> {
        std::mem::take(self).writes.into_iter().map(|write| write.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientIdentity;

    fn make_time(milliseconds: u64) -> Time {
        Time(0) + Duration::from_millis(milliseconds)
    }

    fn make_request(slot: u16) -> RequestDigest {
        RequestDigest { slot, value: [0x80; 8] }
    }

    fn find_profile(name: &str) -> &'static ClientProfile {
        ClientIdentity { library_name: name.into(), ..Default::default() }.find_profile()
    }

    /// Writes 0 and 1 were answered at 0 and 1000 ms, and writes 2 and 3 have waited since 1010 ms.
    fn make_stalled_connection() -> UndeliveredWrites {
        let mut writes = UndeliveredWrites::default();
        for (slot, time, is_idle) in
            [(0, 0, true), (1, 1000, true), (2, 1010, false), (3, 1010, false)]
        {
            writes.record_write(make_request(slot), make_time(time));
            writes.finish_turn(find_profile("redis-py"), is_idle, None, make_time(time));
        }
        writes
    }

    #[test]
    fn stalled_pipeline_is_renewed_until_its_last_reply_is_sent() {
        let mut writes = make_stalled_connection();
        writes.finish_turn(find_profile("redis-py"), false, Some(1), make_time(1150));
        let counts = [1200, 1300, 1400].map(|time| writes.list_renewals(make_time(time)).count());
        assert_eq!(counts, [3, 0, 3]);
        writes.finish_turn(find_profile("redis-py"), true, None, make_time(1500));
        assert_eq!(writes.list_renewals(make_time(2000)).count(), 0);
        writes.finish_turn(find_profile("redis-py"), true, Some(0), make_time(2100));
        assert!(writes.is_empty());
    }

    #[test]
    fn only_the_last_pipeline_is_in_doubt_if_its_replies_stay_unacknowledged() {
        let cases = [(false, 2200), (false, 2100), (true, 2200)];
        let counts = cases.map(|(has_later_read, time)| {
            let (mut writes, profile) = (make_stalled_connection(), find_profile("redis-py"));
            writes.finish_turn(profile, true, Some(0), make_time(1200));
            writes.finish_turn(profile, true, has_later_read.then_some(0), make_time(1200));
            writes.take_lost_replies(make_time(time), || true).len()
        });
        assert_eq!(counts, [2, 0, 0]);
    }

    #[test]
    fn write_is_in_doubt_once_after_its_reply_deadline_unless_it_can_block() {
        let counts = [(false, None), (true, None), (false, Some(2))].map(|(can_block, pending)| {
            let mut writes = make_stalled_connection();
            writes.set_reply_deadline((!can_block).then_some(make_time(3500)));
            writes.finish_turn(find_profile("redis-py"), false, pending, make_time(1100));
            [3400, 3500, 3600].map(|time| writes.take_overdue_writes(make_time(time)).len())
        });
        assert_eq!(counts, [[0, 2, 0], [0; 3], [0, 0, 2]]);
    }

    #[test]
    fn shared_connection_renews_only_its_unanswered_writes() {
        let mut writes = make_stalled_connection();
        writes.finish_turn(find_profile("ioredis"), false, Some(1), make_time(1150));
        assert_eq!(Vec::from_iter(writes.list_renewals(make_time(1200))), [make_request(3)]);
    }

    #[test]
    fn write_answered_long_before_a_hangup_is_in_doubt_only_if_the_library_repeats_it() {
        let cases = [("ioredis", 2000), ("jedis", 2000), ("ioredis", 1200), ("redis-py", 2000)];
        let counts = cases.map(|(name, time)| {
            let mut writes = make_stalled_connection();
            writes.remove_answered_writes(find_profile(name), make_time(1100), make_time(time));
            writes.take_doubts(true, true, make_time(time)).len()
        });
        assert_eq!(counts, [0, 0, 1, 1]);
    }

    #[test]
    fn close_leaves_writes_in_doubt_unless_the_client_has_not_waited() {
        let count_doubts = |has_hung_up, is_blocked, time| {
            make_stalled_connection().take_doubts(has_hung_up, is_blocked, make_time(time)).len()
        };
        assert_eq!((count_doubts(true, false, 1020), count_doubts(false, false, 1020)), (0, 2));
        assert_eq!((count_doubts(true, false, 2000), count_doubts(true, true, 2000)), (2, 1));
    }
}
