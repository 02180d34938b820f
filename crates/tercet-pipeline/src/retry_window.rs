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
        /// Replaces `duration` after a node has left requests unanswered.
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

/// The state of one connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RetryWindow {
    /// The client's map has the takeovers up to this time, once `deadline` has passed.
    known_until: Time,
    /// Until `deadline`, writes are refused for the slots that were taken over after this time.
    previously_known_until: Time,
    deadline: Time,
}

impl RetryWindow {
    pub fn new(connection_time: Time) -> Self {
        Self {
            known_until: connection_time,
            previously_known_until: connection_time,
            deadline: Time(0),
        }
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
        let (FailoverRetry::Within(duration) | FailoverRetry::OnRandomNodes { duration, .. }) =
            retry
        else {
            return false;
        };
        if let (FailoverRetry::OnRandomNodes { .. }, Some(takeover_time)) =
            (retry, recovery.takeover_time)
        {
            if takeover_time > self.known_until {
                if arrival >= self.deadline {
                    self.previously_known_until = self.known_until;
                }
                self.known_until = now.max(takeover_time);
                self.deadline = self.known_until + duration;
            }
            if takeover_time > self.previously_known_until && arrival < self.deadline {
                return true;
            }
        }
        recovery
            .takeover_time
            .max(recovery.outage_end)
            .is_some_and(|time| arrival < time + duration)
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
        let retry = self.get_failover_retry(host.get_profile());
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
    const SCATTERED: FailoverRetry =
        FailoverRetry::OnRandomNodes { duration: DURATION, duration_after_silence: DURATION };

    fn make_time(milliseconds: u64) -> Time {
        Time(0) + Duration::from_millis(milliseconds)
    }

    fn make_takeover(milliseconds: u64) -> SlotRecovery {
        SlotRecovery { takeover_time: Some(make_time(milliseconds)), outage_end: None }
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
        assert_eq!(collect_refused_times(FailoverRetry::Unguarded, 0, unguarded), []);
        let writes = [(make_takeover(100), 100), (SlotRecovery::default(), 101)];
        assert_eq!(collect_refused_times(SCATTERED, 0, writes), [100]);
    }

    #[test]
    fn new_connection_is_refused_until_the_duration_has_passed_since_the_takeover() {
        let writes = [600, 1099, 1100, 9000].map(|time| (make_takeover(100), time));
        assert_eq!(collect_refused_times(SCATTERED, 500, writes), [600, 1099]);
    }

    #[test]
    fn older_connection_has_one_window_from_its_first_write() {
        let writes = [5000, 5999, 6000, 9000].map(|time| (make_takeover(100), time));
        assert_eq!(collect_refused_times(SCATTERED, 0, writes), [5000, 5999]);
        assert_eq!(collect_refused_times(FailoverRetry::Within(DURATION), 0, writes), []);
    }

    #[test]
    fn window_covers_all_earlier_takeovers_and_none_that_had_its_own() {
        let [first, second, third] = [100, 200, 7000].map(make_takeover);
        let writes = [(first, 5000), (second, 5500), (second, 6000), (third, 9000), (first, 9001)];
        assert_eq!(collect_refused_times(SCATTERED, 0, writes), [5000, 5500, 9000]);
    }

    #[test]
    fn takeover_during_a_window_extends_it_for_all_its_slots() {
        let [first, second] = [100, 5500].map(make_takeover);
        let writes = [(first, 5000), (second, 5600), (first, 6500), (first, 6600), (second, 6600)];
        assert_eq!(collect_refused_times(SCATTERED, 0, writes), [5000, 5600, 6500]);
    }

    #[test]
    fn outage_without_a_new_owner_opens_no_later_window() {
        let recovery = SlotRecovery { takeover_time: None, outage_end: Some(make_time(100)) };
        let writes = [1099, 1100].map(|time| (recovery, time));
        assert_eq!(collect_refused_times(SCATTERED, 0, writes), [1099]);
        assert_eq!(collect_refused_times(SCATTERED, 0, [(recovery, 5000)]), []);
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
