//! Refuses writes briefly after a slot has recovered from a failure, while a library's retries arrive.
//!
//! The retry of a write that has not executed is [not in doubt](crate::repeats), but with some libraries it
//! may follow a later write of its caller, or be a transaction whose WATCH was lost. No library repeats
//! `UNKNOWNOUTCOME`, so that reply ends all retries before writes resume.
//!
//! Only the slot's owner refuses. Other nodes redirect, which is how the client learns the new map.
//! Long after the failure, they first report the write to the owner, which could not otherwise tell a
//! new connection of a client with an old map from that of a new client.

use std::time::Duration;

use tercet_commands::CommandError;
use tercet_log::{Slot, Time};

use crate::{ClientProfile, Host, PARK_TIMEOUT, PipelineState};

/// A client that is short of CPU time, or waits for a node's map, is still covered if it is this late
/// with its first write, and again with its last retry.
const MAX_CLIENT_DELAY: Duration = Duration::from_secs(2);
/// Covers a round of retries, after which the writes that a client has scattered together have arrived.
pub(crate) const LATE_WRITE_HOLD_DURATION: Duration = PARK_TIMEOUT;
/// A client with an old map picks a random node for each request, and reloads the map unless that is the
/// owner. So it has a new one after this many requests, except with a probability of at most 2^-8.
const MAP_PROBE_COUNT: u8 = 8;
/// A write is redirected without its report after this long. One report covers the next writes for as long.
pub const SCATTER_REPORT_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_BUSY_GAP: Duration = Duration::from_millis(20);
const MIN_STALL_DURATION: Duration = Duration::from_millis(150);
/// A client whose process has stalled has not run its retry timers meanwhile.
const DURATION_AFTER_STALL: Duration = Duration::from_millis(600);

/// How a library repeats the writes that had no reply or a retryable error when their slot failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FailoverRetry {
    /// It repeats a write within this time of the slot's recovery. Zero if its writes are never refused.
    pub duration: Duration,
    /// Replaces `duration` after a [silence](Host::follows_silence).
    pub duration_after_silence: Duration,
    /// Until a redirect updates its map, it sends each request for a failed node's slots to a random node.
    /// An idle client starts that at any later time.
    pub uses_random_nodes: bool,
}

impl FailoverRetry {
    pub const UNGUARDED: Self = Self::from_duration(Duration::ZERO);

    pub const fn from_duration(duration: Duration) -> Self {
        Self { duration, duration_after_silence: duration, uses_random_nodes: false }
    }

    #[inline]
    pub fn is_guarded(self) -> bool {
        !self.duration.is_zero()
    }
}

/// What a node knows of one slot's last failure.
#[derive(Clone, Copy, Debug, Default)]
pub struct SlotRecovery {
    /// When it was taken over from a failed owner, unless it has been handed over since.
    pub takeover_time: Option<Time>,
    /// When it could commit again, after this node had refused requests or closed connections. A handoff
    /// moves `takeover_time` here, which ends the suspicion of old maps but not the window.
    pub outage_end: Option<Time>,
    /// When a write was last known to have gone to a random node, unless the slot was handed over since
    /// its recovery.
    pub scatter_time: Option<Time>,
}

impl SlotRecovery {
    pub(crate) fn get_time(self) -> Option<Time> {
        self.takeover_time.max(self.outage_end)
    }
}

/// A connection's first executed writes for recovered slots. A client that sends writes to random nodes
/// gets a redirect, and with it a new map, before [`MAP_PROBE_COUNT`] of them have reached the owner.
#[derive(Clone, Copy, Debug, Default)]
struct FirstWrites {
    count: u8,
    start: Time,
    /// The writes that were scattered together with the counted ones have arrived by this time.
    end: Time,
    /// The same for the latest one that was not held.
    unheld_end: Time,
}

impl FirstWrites {
    fn includes(&self, recovery_time: Time, arrival: Time) -> bool {
        recovery_time > self.start || self.count < MAP_PROBE_COUNT || arrival < self.end
    }

    fn record_write(&mut self, recovery_time: Time, was_held: bool, arrival: Time) {
        if recovery_time > self.start {
            (self.count, self.start) = (0, arrival.max(recovery_time));
        }
        if self.count < MAP_PROBE_COUNT {
            (self.count, self.end) = (self.count + 1, arrival + MAX_CLIENT_DELAY);
        }
        if !was_held {
            self.unheld_end = arrival + MAX_CLIENT_DELAY;
        }
    }
}

/// What the gaps between a window's refused writes have shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum WritePace {
    #[default]
    Unknown,
    /// Some were so short that a long one presumably means a stall of the client.
    Busy,
    Slow,
}

/// The state of one connection. A library that retries on random nodes gets a window of its own, from
/// the connection's first write for a recovered slot, since its retries follow its own map and timers.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RetryWindow {
    /// The client's map has the takeovers up to this time.
    map_time: Time,
    /// The requests for slots that were taken over after `map_time`, and before `probe_start`.
    probe_count: u8,
    probe_start: Time,
    /// Once `probe_count` is complete, the client's scattered requests have arrived by this time.
    probe_end: Time,
    /// The writes that have arrived up to this time were held, and no other has followed.
    admitted_arrival: Time,
    /// The connection has had a window for the recoveries up to this time, once `deadline` has passed.
    known_until: Time,
    /// Until `deadline`, writes are refused for the slots that recovered after this time.
    previously_known_until: Time,
    deadline: Time,
    /// No stall of the client extends the window beyond this.
    max_deadline: Time,
    /// The `known_until` and `max_deadline` from before a further recovery extended the window. The slots
    /// that it had covered keep that limit.
    earlier_limit: (Time, Time),
    /// `None` until the window's first refusal.
    last_refusal_time: Option<Time>,
    pace: WritePace,
    first_writes: FirstWrites,
}

impl RetryWindow {
    pub fn new(connection_time: Time) -> Self {
        Self { map_time: connection_time, ..Self::default() }
    }

    fn may_have_old_map(&self, takeover_time: Option<Time>, arrival: Time) -> bool {
        let is_proven = self.probe_count == MAP_PROBE_COUNT && arrival >= self.probe_end;
        let map_time = if is_proven { self.probe_start } else { self.map_time };
        takeover_time > Some(self.known_until.max(map_time))
    }

    /// Whether the write that another node has reported may be one of this connection's client.
    fn may_be_scattering(&self, recovery: SlotRecovery, arrival: Time) -> bool {
        recovery.scatter_time.is_some_and(|time| arrival < time + MAX_CLIENT_DELAY)
            && recovery.get_time().is_some_and(|time| {
                time > self.known_until && self.first_writes.includes(time, arrival)
            })
    }

    fn record_probe(&mut self, takeover_time: Time, arrival: Time, delay: Duration) {
        if !self.may_have_old_map(Some(takeover_time), arrival) {
            return;
        }
        if takeover_time > self.probe_start {
            if self.probe_count == MAP_PROBE_COUNT && arrival >= self.probe_end {
                self.map_time = self.probe_start;
            }
            (self.probe_count, self.probe_start) = (0, arrival.max(takeover_time));
        }
        if self.probe_count < MAP_PROBE_COUNT {
            (self.probe_count, self.probe_end) = (self.probe_count + 1, arrival + delay);
        }
    }

    /// Call for each read of a slot that was taken over. Writes may have been scattered together with it.
    pub fn record_read(&mut self, takeover_time: Time, arrival: Time) {
        self.record_probe(takeover_time, arrival, MAX_CLIENT_DELAY);
    }

    /// Call for a [late write](Self::is_late_write) that has been held, and that no other has followed.
    pub fn admit_late_write(&mut self, takeover_time: Time, arrival: Time) {
        self.record_probe(takeover_time, arrival, Duration::ZERO);
        self.admitted_arrival = arrival;
    }

    /// Whether a write would open a window only because the client may have an old map. It is then no
    /// retry of an executed one, and the only risk is its order among the writes that were sent with it.
    fn is_late_write(&self, duration: Duration, recovery: SlotRecovery, arrival: Time) -> bool {
        let recovery_time = if self.may_have_old_map(recovery.takeover_time, arrival) {
            recovery.takeover_time
        } else if self.may_be_scattering(recovery, arrival) {
            // A later write can have come straight to this node, before the report.
            recovery.get_time().filter(|_| arrival >= self.first_writes.unheld_end)
        } else {
            None
        };
        arrival > self.admitted_arrival
            && arrival >= self.deadline
            && recovery_time.is_some_and(|time| arrival >= time + duration + MAX_CLIENT_DELAY)
    }

    /// Returns whether a write that arrived at `arrival` may be a retry, and so must not execute.
    /// Its arrival decides, because a request can wait in the node for longer than the window lasts.
    pub fn refuses_write(
        &mut self,
        retry: FailoverRetry,
        recovery: SlotRecovery,
        arrival: Time,
        now: Time,
    ) -> bool {
        let Some(recovery_time) = recovery.get_time() else { return false };
        let duration = retry.duration;
        if !retry.uses_random_nodes {
            return retry.is_guarded() && arrival < recovery_time + duration;
        }
        let was_held = arrival <= self.admitted_arrival;
        let may_have_old_map = !was_held
            && (self.may_have_old_map(recovery.takeover_time, arrival)
                || self.may_be_scattering(recovery, arrival));
        let may_be_late = recovery_time > self.known_until
            && arrival < recovery_time + duration + MAX_CLIENT_DELAY;
        if may_have_old_map || may_be_late {
            if arrival >= self.deadline {
                self.previously_known_until = self.known_until;
                (self.last_refusal_time, self.pace) = (None, WritePace::Unknown);
            } else if self.earlier_limit.0 <= self.previously_known_until {
                self.earlier_limit = (self.known_until, self.max_deadline);
            }
            self.known_until = now.max(recovery_time);
            self.deadline = self.deadline.max(self.known_until + duration);
            self.max_deadline = self.deadline + MAX_CLIENT_DELAY;
        }
        if arrival >= self.earlier_limit.1 {
            self.previously_known_until = self.previously_known_until.max(self.earlier_limit.0);
        }
        let is_refused = recovery_time > self.previously_known_until && self.extend_window(arrival);
        if !is_refused {
            self.first_writes.record_write(recovery_time, was_held, arrival);
        }
        is_refused
    }

    /// Returns whether the connection's window includes `arrival`.
    fn extend_window(&mut self, arrival: Time) -> bool {
        if let Some(gap) = self.last_refusal_time.map(|time| arrival.duration_since(time)) {
            if gap > MIN_STALL_DURATION && self.pace != WritePace::Slow {
                self.deadline =
                    self.deadline.max(arrival + DURATION_AFTER_STALL).min(self.max_deadline);
            }
            if gap < MAX_BUSY_GAP {
                self.pace = WritePace::Busy;
            } else if gap > MIN_STALL_DURATION && self.pace == WritePace::Unknown {
                self.pace = WritePace::Slow;
            }
        }
        // The first write that executes ends the window for good.
        self.last_refusal_time = Some(arrival).filter(|_| arrival < self.deadline);
        self.last_refusal_time.is_some()
    }
}

impl PipelineState {
    #[inline]
    pub fn get_failover_retry(&self, profile: &ClientProfile) -> FailoverRetry {
        match self.forwarded_behaviour {
            None => profile.failover_retry,
            // The forwarding node has the client's connection, and applies the rest.
            Some(behaviour) => FailoverRetry::from_duration(behaviour.retry_window),
        }
    }

    /// Call for a refusal whose retry can come when this node serves `slot` again, without a takeover.
    pub(crate) fn record_outage(&self, host: &impl Host, slot: Slot) {
        if self.get_failover_retry(host.get_profile()).is_guarded() {
            host.record_outage(slot);
        }
    }

    fn find_slot_retry(&self, host: &impl Host, slot: Slot) -> FailoverRetry {
        let mut retry = self.get_failover_retry(host.get_profile());
        if retry.is_guarded() && host.follows_silence(slot) {
            retry.duration = retry.duration_after_silence;
        }
        retry
    }

    /// A transaction is never late, since its WATCH may have been lost with the former owner.
    #[inline]
    pub(crate) fn is_late_write(&self, host: &impl Host, slot: Slot, arrival: Time) -> bool {
        let recovery = host.get_past_recovery(slot);
        if recovery.get_time().is_none() {
            return false;
        }
        let retry = self.find_slot_retry(host, slot);
        retry.uses_random_nodes
            && self.retry_window.get().is_late_write(retry.duration, recovery, arrival)
            && host.is_served(slot)
            && !host.get_connection_state().is_in_transaction
    }

    /// Whether a write for `slot` has presumably been sent to a random node, later than the owner expects.
    #[inline]
    pub(crate) fn is_scattered_write(&self, host: &impl Host, slot: Slot, now: Time) -> bool {
        host.get_profile().scatters_retries
            && !host.is_served(slot)
            && match host.get_takeover_time(slot) {
                // A report must not delay the retries that the owner still expects.
                Some(time) => {
                    let duration = self.find_slot_retry(host, slot).duration;
                    now + SCATTER_REPORT_TIMEOUT >= time + duration + MAX_CLIENT_DELAY
                }
                // Only the owner knows of an outage.
                None => host.find_departure_time(slot) == Some(Time(0)),
            }
            && host.find_redirect(slot).is_some_and(|redirect| !host.is_target_down(&redirect))
    }

    /// Whether a write for `slot` may be a retry, and so must be neither executed nor forwarded. The
    /// caller may hold the slot's lock.
    pub fn is_in_retry_window(
        &self,
        host: &impl Host,
        slot: Slot,
        arrival: Time,
        now: Time,
    ) -> bool {
        let retry = self.find_slot_retry(host, slot);
        retry.is_guarded() && {
            let mut window = self.retry_window.get();
            let is_refused =
                window.refuses_write(retry, host.get_recovery(slot, now), arrival, now);
            self.retry_window.set(window);
            is_refused
        }
    }
}

/// The reply to a write for which [`PipelineState::is_in_retry_window`] is true.
pub fn make_retry_window_error(slot: Slot) -> CommandError {
    let message = format!(
        "Slot {slot} has just recovered from a failure. This write was not executed, but the client \
         library may have sent it before"
    );
    CommandError::UnknownOutcome(message.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const DURATION: Duration = Duration::from_secs(1);
    const SCATTERED: FailoverRetry = FailoverRetry {
        uses_random_nodes: true,
        duration: DURATION,
        duration_after_silence: Duration::from_secs(3),
    };

    fn make_time(milliseconds: u64) -> Time {
        Time(0) + Duration::from_millis(milliseconds)
    }

    fn make_takeover(milliseconds: u64) -> SlotRecovery {
        SlotRecovery { takeover_time: Some(make_time(milliseconds)), ..Default::default() }
    }

    /// Returns the times of the refused ones among `writes`, which are sent on one connection.
    fn collect_refused_times(
        retry: FailoverRetry,
        connection_ms: u64,
        writes: impl IntoIterator<Item = (SlotRecovery, u64)>,
    ) -> Vec<u64> {
        let mut window = RetryWindow::new(make_time(connection_ms));
        let refused_writes = writes.into_iter().filter(|&(recovery, milliseconds)| {
            window.refuses_write(retry, recovery, make_time(milliseconds), make_time(milliseconds))
        });
        refused_writes.map(|write| write.1).collect()
    }

    #[test]
    fn only_guarded_libraries_and_recovered_slots_are_refused() {
        let unguarded = [(make_takeover(100), 100)];
        assert!(collect_refused_times(FailoverRetry::UNGUARDED, 0, unguarded).is_empty());
        let writes = [(make_takeover(100), 100), (SlotRecovery::default(), 101)];
        assert_eq!(collect_refused_times(SCATTERED, 0, writes), [100]);
    }

    #[test]
    fn new_connection_has_a_window_only_if_its_first_write_comes_soon() {
        let writes = [2600, 2800, 3599, 3600, 9000].map(|time| (make_takeover(100), time));
        assert_eq!(collect_refused_times(SCATTERED, 500, writes), [2600, 2800, 3599]);
        assert!(collect_refused_times(SCATTERED, 500, [(make_takeover(100), 3100)]).is_empty());
    }

    #[test]
    fn stall_of_a_busy_client_extends_its_window_up_to_a_limit() {
        let collect_times = |times: &[u64]| {
            collect_refused_times(
                SCATTERED,
                0,
                times.iter().map(|&time| (make_takeover(100), time)),
            )
        };
        assert_eq!(
            collect_times(&[100, 105, 1500, 1600, 1700, 1800, 1900, 2000, 2100, 2500]),
            [100, 105, 1500, 1600, 1700, 1800, 1900, 2000]
        );
        assert_eq!(collect_times(&[100, 105, 1500, 3099, 3100]), [100, 105, 1500, 3099]);
        assert_eq!(collect_times(&[100, 400, 700, 1000, 1300]), [100, 400, 700, 1000]);
        assert_eq!(collect_times(&[100, 1500, 2100]), [100, 1500]);
    }

    #[test]
    fn older_connection_has_one_window_from_its_first_write() {
        let writes = [5000, 5200, 5999, 6000, 9000].map(|time| (make_takeover(100), time));
        assert_eq!(collect_refused_times(SCATTERED, 0, writes), [5000, 5200, 5999]);
        assert!(
            collect_refused_times(FailoverRetry::from_duration(DURATION), 0, writes).is_empty()
        );
    }

    #[test]
    fn reads_prove_a_new_map_once_the_writes_that_were_sent_with_them_have_arrived() {
        let is_refused = |read_count, takeover_ms, write_ms| {
            let mut window = RetryWindow::new(make_time(0));
            (0..read_count).for_each(|_| window.record_read(make_time(100), make_time(5000)));
            let time = make_time(write_ms);
            window.refuses_write(SCATTERED, make_takeover(takeover_ms), time, time)
        };
        assert!(!is_refused(8, 100, 7000));
        assert!(
            is_refused(7, 100, 7000) && is_refused(8, 100, 6999) && is_refused(8, 5001, 60_000)
        );
    }

    #[test]
    fn only_the_first_late_writes_need_a_hold() {
        let (mut window, recovery) = (RetryWindow::new(make_time(0)), make_takeover(100));
        assert!(!window.is_late_write(DURATION, recovery, make_time(3099)));
        for index in 0..20 {
            let time = make_time(3100 + index);
            let is_late = window.is_late_write(DURATION, recovery, time);
            assert_eq!(is_late, index < 8);
            if is_late {
                window.admit_late_write(make_time(100), time);
            }
            assert!(!window.refuses_write(SCATTERED, recovery, time, time));
        }
    }

    #[test]
    fn report_affects_only_a_connection_with_its_first_writes() {
        let (recovery, time) = (make_takeover(100), make_time(60_000));
        let reported = SlotRecovery { scatter_time: Some(time), ..recovery };
        let decide_write = |earlier_writes: &[u64], recovery| {
            let mut window = RetryWindow::new(make_time(5000));
            for time in earlier_writes.iter().copied().map(make_time) {
                assert!(!window.refuses_write(SCATTERED, make_takeover(100), time, time));
            }
            let is_late = window.is_late_write(DURATION, recovery, time);
            (is_late, window.refuses_write(SCATTERED, recovery, time, time))
        };
        assert_eq!(decide_write(&[], recovery), (false, false));
        assert_eq!(decide_write(&[6000; 7], reported), (true, true));
        assert_eq!(decide_write(&[6000; 8], reported), (false, false));
        assert_eq!(decide_write(&[59_999; 20], reported), (false, true));
        let old_report = SlotRecovery { scatter_time: Some(make_time(58_000)), ..recovery };
        assert_eq!(decide_write(&[], old_report), (false, false));
    }

    #[test]
    fn window_covers_all_earlier_takeovers_and_none_that_had_its_own() {
        let [first, second, third] = [100, 200, 7000].map(make_takeover);
        let writes = [(first, 5000), (second, 5400), (second, 6000), (third, 9000), (first, 9001)];
        assert_eq!(collect_refused_times(SCATTERED, 0, writes), [5000, 5400, 9000]);
    }

    #[test]
    fn takeover_during_a_window_extends_it_for_all_its_slots() {
        let [first, second] = [100, 5500].map(make_takeover);
        let writes = [(first, 5000), (second, 5600), (first, 6500), (first, 6600), (second, 6600)];
        assert_eq!(collect_refused_times(SCATTERED, 0, writes), [5000, 5600, 6500]);
    }

    #[test]
    fn second_takeover_keeps_the_first_slot_within_the_outage_limit() {
        let retry = FailoverRetry { duration: SCATTERED.duration_after_silence, ..SCATTERED };
        let [first, second] = [100, 6100].map(make_takeover);
        // A pair of writes every 200 ms looks like a busy client that stalls.
        let writes = (2000..20_000).step_by(200).flat_map(|time| {
            [(if time == 6800 { second } else { first }, time), (first, time + 5)]
        });
        let last_refusal_ms = *collect_refused_times(retry, 0, writes).last().unwrap();
        assert!(
            last_refusal_ms - 100 <= 10_000,
            "the first slot was refused at {last_refusal_ms} ms"
        );
    }

    #[test]
    fn outage_without_a_new_owner_opens_no_later_window() {
        let recovery = SlotRecovery { outage_end: Some(make_time(100)), ..Default::default() };
        let writes = [1099, 1300, 2098, 2099].map(|time| (recovery, time));
        assert_eq!(collect_refused_times(SCATTERED, 0, writes), [1099, 1300, 2098]);
        assert!(collect_refused_times(SCATTERED, 0, [(recovery, 5000)]).is_empty());
    }

    #[test]
    fn write_that_has_waited_beyond_the_window_is_refused() {
        let mut window = RetryWindow::new(make_time(500));
        assert!(window.refuses_write(
            SCATTERED,
            make_takeover(100),
            make_time(600),
            make_time(9000)
        ));
    }
}
