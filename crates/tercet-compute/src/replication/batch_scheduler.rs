//! Decides when an event loop's staged records go to the writer, and sends what is due after a round.
//!
//! The writer paces its own messages, so records usually go to it at once. They wait for others if
//! the loop is saturated, or if passing them on wakes the dedicated loop. That wait is a fraction of
//! the latency that they have anyway.
//! A saturated loop also confirms its reads less often.
//! `journal/performance-reactor.md` and `journal/saturated-confirmations.md` have the measurements.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tercet_log::Time;

use super::{Shared, read_time};

/// The limits of the interval between the batches of a loop that has other work.
const MIN_BUSY_INTERVAL: Duration = Duration::from_micros(200);
const MAX_BUSY_INTERVAL: Duration = Duration::from_millis(4);
/// Idle time cancels this much busy time, so the interval grows only above 8/9 utilization.
const IDLE_TIME_WEIGHT: u32 = 8;
const BUSY_TIME_PER_INTERVAL: u32 = 16;

/// A saturated loop confirms reads this many times in the time that a request queues.
const QUEUE_DELAY_PER_CONFIRMATION: u32 = 2;
/// About the least time that sending a reply takes.
const REPLY_DURATION: Duration = Duration::from_micros(8);
const MAX_CONFIRMATION_INTERVAL: Duration = Duration::from_millis(2);

/// A batch is large enough once it has this fraction of the node's uncommitted records.
const BATCHES_IN_FLIGHT: usize = 4;
/// With this few uncommitted records the node is lightly loaded, and no batch waits to grow.
const IGNORED_UNCOMMITTED_COUNT: usize = 16;
/// Ends the wait for a larger batch, because the uncommitted records may have lost their quorum.
const SMALL_BATCH_TIMEOUT: Duration = Duration::from_millis(1);

/// Few commits take longer than this multiple of the mean.
const COMMIT_LATENCY_FACTOR: u32 = 3;
const MAX_ESTIMATED_COMMIT_LATENCY: Duration = Duration::from_millis(20);

thread_local! {
    static IS_IN_ROUND: Cell<bool> = const { Cell::new(false) };
}

/// Whether the calling thread's scheduler will send the records that are staged now.
#[inline]
pub(super) fn is_send_scheduled() -> bool {
    IS_IN_ROUND.get()
}

/// When the scheduler needs another round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NextRound {
    NotNeeded,
    Immediately,
    After(Duration),
}

#[derive(Clone, Copy)]
struct BatchStatus {
    age: Duration,
    /// An estimate for all event loops, since any of them sends the records of all.
    staged_count: usize,
    uncommitted_count: usize,
    /// The dedicated loop passes the records to the writer.
    needs_wake_up: bool,
}

#[derive(Default)]
struct Policy {
    /// Recent busy time, less weighted idle time.
    saturation: Duration,
    /// How long the last request had waited in its socket.
    queue_delay: Duration,
    /// The connections whose replies are released and not yet sent. Newly confirmed ones follow them.
    woken_count: u32,
}

impl Policy {
    fn record_round(&mut self, idle_time: Duration, busy_time: Duration) {
        self.saturation = (self.saturation.saturating_sub(idle_time * IDLE_TIME_WEIGHT)
            + busy_time)
            .min(MAX_BUSY_INTERVAL * BUSY_TIME_PER_INTERVAL);
    }

    fn get_busy_interval(&self) -> Duration {
        MIN_BUSY_INTERVAL.max(self.saturation / BUSY_TIME_PER_INTERVAL)
    }

    /// The queued requests keep the loop busy for longer than this. Saturation is required too,
    /// because the queue after a single stall is soon gone.
    fn get_confirmation_interval(&self) -> Duration {
        ((self.queue_delay + REPLY_DURATION * self.woken_count) / QUEUE_DELAY_PER_CONFIRMATION)
            .min(self.saturation / BUSY_TIME_PER_INTERVAL)
            .min(MAX_CONFIRMATION_INTERVAL)
    }

    /// `NotNeeded` means that the batch is due.
    fn find_next_round(&self, batch: BatchStatus, is_idle: bool) -> NextRound {
        let is_small = batch.staged_count * BATCHES_IN_FLIGHT + IGNORED_UNCOMMITTED_COUNT
            < batch.uncommitted_count;
        if !batch.needs_wake_up && self.get_busy_interval() == MIN_BUSY_INTERVAL {
            NextRound::NotNeeded
        } else if !is_idle && batch.age < self.get_busy_interval() {
            NextRound::Immediately
        } else if batch.needs_wake_up && is_small && batch.age < SMALL_BATCH_TIMEOUT {
            NextRound::After(SMALL_BATCH_TIMEOUT - batch.age)
        } else {
            NextRound::NotNeeded
        }
    }
}

pub(crate) struct BatchScheduler {
    shared: Arc<Shared>,
    policy: Policy,
    last_round_end: Time,
    idle_time: Duration,
}

impl BatchScheduler {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        let (policy, idle_time) = Default::default();
        Self { shared, policy, last_round_end: read_time(), idle_time }
    }

    /// `has_slept` tells whether the last round left nothing to do.
    pub fn start_round(&mut self, has_slept: bool) {
        IS_IN_ROUND.set(true);
        if has_slept {
            self.idle_time = read_time().duration_since(self.last_round_end);
        }
    }

    #[inline]
    pub fn record_queue_delay(&mut self, queue_delay: Duration) {
        self.policy.queue_delay = queue_delay;
    }

    #[inline]
    pub fn record_woken_count(&mut self, count: usize) {
        self.policy.woken_count = count as u32;
    }

    /// `is_idle` tells whether this round had nothing to do.
    pub fn finish_round(&mut self, is_idle: bool) -> NextRound {
        let (now, idle_time) = (read_time(), std::mem::take(&mut self.idle_time));
        let elapsed = now.duration_since(std::mem::replace(&mut self.last_round_end, now));
        self.policy.record_round(idle_time, elapsed.saturating_sub(idle_time));
        let appender = &self.shared.appender;
        let next_round = appender.inspect_own_batch().map(|(own_count, start_time)| {
            let batch = BatchStatus {
                age: now.duration_since(start_time),
                staged_count: own_count * appender.get_active_loop_count(),
                uncommitted_count: appender.get_uncommitted_count(),
                needs_wake_up: appender.is_link_loop_dedicated(),
            };
            self.policy.find_next_round(batch, is_idle)
        });
        let is_batch_due = next_round == Some(NextRound::NotNeeded);
        self.shared.send_due_messages(self.policy.get_confirmation_interval(), is_batch_due, now);
        IS_IN_ROUND.set(false);
        self.shared.send_timer.update_expiry(now);
        next_round.unwrap_or(NextRound::NotNeeded)
    }

    /// A time within which most records commit at the current load.
    pub fn estimate_commit_delay(&self) -> Duration {
        let latency = self.shared.appender.get_mean_commit_latency() * COMMIT_LATENCY_FACTOR;
        self.policy.get_busy_interval() + latency.min(MAX_ESTIMATED_COMMIT_LATENCY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEW_BATCH: BatchStatus = BatchStatus {
        age: Duration::ZERO,
        staged_count: 1,
        uncommitted_count: 0,
        needs_wake_up: true,
    };

    fn create_policy(utilization_percent: u64) -> Policy {
        let mut policy = Policy::default();
        let [idle_time, busy_time] =
            [100 - utilization_percent, utilization_percent].map(Duration::from_micros);
        (0..100_000).for_each(|_| policy.record_round(idle_time, busy_time));
        policy
    }

    #[test]
    fn only_a_saturated_loop_with_queued_requests_confirms_less_often() {
        let get_interval_us = |utilization_percent, queue_delay_us| {
            let queue_delay = Duration::from_micros(queue_delay_us);
            let policy = Policy { queue_delay, ..create_policy(utilization_percent) };
            policy.get_confirmation_interval().as_micros()
        };
        assert!(get_interval_us(85, 50_000) < 10);
        assert_eq!(
            [20, 1000, 50_000].map(|delay_us| get_interval_us(100, delay_us)),
            [10, 500, 2000]
        );
    }

    #[test]
    fn unsent_replies_count_like_queued_requests() {
        let get_interval_us = |utilization_percent, woken_count| {
            let policy = Policy { woken_count, ..create_policy(utilization_percent) };
            policy.get_confirmation_interval().as_micros()
        };
        assert!(get_interval_us(85, 1000) < 10);
        assert_eq!([0, 100, 1000].map(|count| get_interval_us(100, count)), [0, 400, 2000]);
    }

    #[test]
    fn only_a_saturated_loop_with_other_work_holds_a_batch_for_long() {
        let find_next_round = |utilization_percent, age, is_idle| {
            create_policy(utilization_percent)
                .find_next_round(BatchStatus { age, ..NEW_BATCH }, is_idle)
        };
        assert_eq!(find_next_round(85, MIN_BUSY_INTERVAL, false), NextRound::NotNeeded);
        assert_eq!(find_next_round(95, MAX_BUSY_INTERVAL / 2, false), NextRound::Immediately);
        assert_eq!(find_next_round(100, MAX_BUSY_INTERVAL, false), NextRound::NotNeeded);
        assert_eq!(find_next_round(100, Duration::ZERO, true), NextRound::NotNeeded);
    }

    #[test]
    fn only_saturation_holds_a_batch_that_the_loop_passes_to_the_writer_itself() {
        let batch = BatchStatus { uncommitted_count: 400, needs_wake_up: false, ..NEW_BATCH };
        let actual = [85, 95].map(|percent| create_policy(percent).find_next_round(batch, false));
        assert_eq!(actual, [NextRound::NotNeeded, NextRound::Immediately]);
    }

    #[test]
    fn many_uncommitted_records_delay_a_small_batch_until_the_timeout() {
        let find_next_round = |staged_count, age| {
            let batch = BatchStatus { age, staged_count, uncommitted_count: 400, ..NEW_BATCH };
            Policy::default().find_next_round(batch, true)
        };
        assert_eq!(find_next_round(1, Duration::ZERO), NextRound::After(SMALL_BATCH_TIMEOUT));
        assert_eq!(find_next_round(1, SMALL_BATCH_TIMEOUT), NextRound::NotNeeded);
        assert_eq!(find_next_round(100, Duration::ZERO), NextRound::NotNeeded);
    }
}
