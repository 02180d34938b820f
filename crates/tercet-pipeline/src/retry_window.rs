//! Refuses writes briefly after a slot has recovered from a failure, while a library's retries arrive.
//!
//! A retry looks like a new write, but it may repeat a write that the former owner has executed,
//! follow a later write of its caller, or be a transaction whose WATCH was lost. No library repeats
//! `UNKNOWNOUTCOME`, so that reply ends all retries before writes resume.
//!
//! Only the slot's owner refuses. Other nodes redirect, which is how the client learns the new map.

use std::time::Duration;

use tercet_commands::CommandError;
use tercet_log::{Slot, Time};

use crate::{ClientProfile, Host, PipelineState};

/// A client that is short of CPU time, or waits for a node's map, is still covered if it is this late
/// with its first write, and again with its last retry.
const MAX_CLIENT_DELAY: Duration = Duration::from_secs(2);
const MAX_BUSY_GAP: Duration = Duration::from_millis(20);
const MIN_STALL_DURATION: Duration = Duration::from_millis(150);
/// A client whose process has stalled has not run its retry timers meanwhile.
const DURATION_AFTER_STALL: Duration = Duration::from_millis(600);

/// How a library repeats the writes that had no reply or a retryable error when their slot failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailoverRetry {
    /// Its writes are never refused.
    Unguarded,
    /// It repeats a write within this time of the slot's recovery.
    Within(Duration),
    /// The same. Also, until a redirect updates its map, it sends each request for a failed node's
    /// slots to a random node. An idle client starts that at any later time.
    OnRandomNodes {
        duration: Duration,
        /// Replaces `duration` after a [silence](Host::follows_silence).
        duration_after_silence: Duration,
    },
}

impl FailoverRetry {
    pub fn get_duration(self) -> Duration {
        match self {
            Self::Unguarded => Duration::ZERO,
            Self::Within(duration) | Self::OnRandomNodes { duration, .. } => duration,
        }
    }
}

/// What a node knows of one slot's last failure.
#[derive(Clone, Copy, Debug, Default)]
pub struct SlotRecovery {
    /// When it was taken over from a failed owner, unless it has been handed over since.
    pub takeover_time: Option<Time>,
    /// When it could commit again, after this node had refused requests or closed connections.
    pub outage_end: Option<Time>,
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
    connection_time: Time,
    /// The connection has had a window for the recoveries up to this time, once `deadline` has passed.
    known_until: Time,
    /// Until `deadline`, writes are refused for the slots that recovered after this time.
    previously_known_until: Time,
    deadline: Time,
    /// No stall of the client extends the window beyond this.
    max_deadline: Time,
    /// `None` until the window's first refusal.
    last_refusal_time: Option<Time>,
    pace: WritePace,
}

impl RetryWindow {
    pub fn new(connection_time: Time) -> Self {
        Self { connection_time, ..Self::default() }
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
        let Some(recovery_time) = recovery.takeover_time.max(recovery.outage_end) else {
            return false;
        };
        let duration = retry.get_duration();
        if !matches!(retry, FailoverRetry::OnRandomNodes { .. }) {
            return retry != FailoverRetry::Unguarded && arrival < recovery_time + duration;
        }
        let may_have_old_map =
            recovery.takeover_time > Some(self.known_until.max(self.connection_time));
        let may_be_late = recovery_time > self.known_until
            && arrival < recovery_time + duration + MAX_CLIENT_DELAY;
        if may_have_old_map || may_be_late {
            if arrival >= self.deadline {
                self.previously_known_until = self.known_until;
                (self.last_refusal_time, self.pace) = (None, WritePace::Unknown);
            }
            self.known_until = now.max(recovery_time);
            self.deadline = self.deadline.max(self.known_until + duration);
            self.max_deadline = self.deadline + MAX_CLIENT_DELAY;
        }
        recovery_time > self.previously_known_until && self.extend_window(arrival)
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
        match self.forwarded_retry_window {
            Duration::ZERO => profile.failover_retry,
            // The forwarding node has the client's connection, and applies the rest.
            duration => FailoverRetry::Within(duration),
        }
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
        let mut retry = self.get_failover_retry(host.get_profile());
        if let FailoverRetry::OnRandomNodes { duration, duration_after_silence } = &mut retry
            && host.follows_silence(slot)
        {
            *duration = *duration_after_silence;
        }
        retry != FailoverRetry::Unguarded && {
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
    const SCATTERED: FailoverRetry = FailoverRetry::OnRandomNodes {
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
        assert!(collect_refused_times(FailoverRetry::Unguarded, 0, unguarded).is_empty());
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
        assert!(collect_refused_times(FailoverRetry::Within(DURATION), 0, writes).is_empty());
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
