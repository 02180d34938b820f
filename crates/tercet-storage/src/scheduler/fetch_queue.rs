//! Limits the fetches' reads at the disk, and refuses those that would wait too long.

use std::collections::VecDeque;
use std::time::Duration;

use tercet_log::Time;
use tercet_log::message::ReadClass;

use super::DiskScheduler;

pub const MAX_READS_IN_FLIGHT: usize = 128;
const MIN_READS_IN_FLIGHT: usize = 16;
/// A WAL write waits behind the reads in flight. Their number settles where half of them take this
/// long, or twice as long as the fastest if that is more.
const TARGET_LATENCY: Duration = Duration::from_millis(2);
/// The bound on a read's expected wait in the queue.
const MAX_EXPECTED_WAIT: Duration = Duration::from_millis(25);
/// The bound for slots that are loading, while fetches can be shed. Each waiting read occupies a client's
/// connection, which other slots share, and a longer queue would not load the keys sooner.
const MAX_SHEDDING_WAIT: Duration = Duration::from_millis(2);
/// The disk's rate is the better of the last two such periods with a backlog. A stall of any length
/// affects only one.
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(100);
/// Measurements expire after this long without a backlog.
const MEASUREMENT_LIFETIME: Duration = Duration::from_millis(250);

struct WaitingRead<T> {
    read: T,
    byte_count: usize,
    /// The reads of the same fetch that were queued just before this one.
    sibling_count: usize,
}

/// Reads of type `T` that wait for the disk.
pub struct FetchQueue<T> {
    /// Those of the class `Demand` are in the first queue, and start first.
    waiting: [VecDeque<WaitingRead<T>>; 2],
    is_shedding: bool,
    in_flight_count: usize,
    max_in_flight_count: usize,
    min_latency: Duration,
    retry_delay: Option<Duration>,
    /// The last time at which reads were waiting, and whether they were afterwards.
    backlog_time: Time,
    has_backlog: bool,
    period_duration: Duration,
    period_read_count: u32,
    /// Reads per second.
    measured_rates: [f64; 2],
}

impl<T> Default for FetchQueue<T> {
    fn default() -> Self {
        Self {
            waiting: Default::default(),
            is_shedding: false,
            in_flight_count: 0,
            max_in_flight_count: MAX_READS_IN_FLIGHT / 4,
            min_latency: Duration::from_secs(1),
            retry_delay: None,
            backlog_time: Time(0),
            has_backlog: false,
            period_duration: Duration::ZERO,
            period_read_count: 0,
            measured_rates: [f64::INFINITY; 2],
        }
    }
}

impl<T> FetchQueue<T> {
    /// Adds the reads that a fetch can start now, with their sizes. They are refused together or not at
    /// all, since a fetch with more reads than the bound would otherwise never finish.
    pub fn push_reads(&mut self, class: ReadClass, reads: impl IntoIterator<Item = (T, usize)>) {
        let queue = &mut self.waiting[usize::from(class != ReadClass::Demand)];
        for (sibling_count, (read, byte_count)) in reads.into_iter().enumerate() {
            queue.push_back(WaitingRead { read, byte_count, sibling_count });
        }
    }

    /// Returns the next read to start. Call it until it returns `None`, after every change and
    /// after [`Self::get_retry_delay`].
    pub fn poll_read(&mut self, scheduler: &mut DiskScheduler, now: Time) -> Option<T> {
        (self.retry_delay, self.is_shedding) = (None, scheduler.can_shed_fetches(now));
        let mut queues = self.waiting.iter_mut().zip([ReadClass::Demand, ReadClass::Recovery]);
        let queue = queues.find(|(queue, _)| !queue.is_empty());
        let waiting_class = queue.as_ref().map(|(_, class)| *class);
        if self.in_flight_count < self.max_in_flight_count
            && let Some((queue, class)) = queue
        {
            self.retry_delay = scheduler.poll_fetch_read(class, queue[0].byte_count, now);
            if self.retry_delay.is_none() {
                self.in_flight_count += 1;
                return queue.pop_front().map(|next| next.read);
            }
        }
        let elapsed = now.duration_since(self.backlog_time);
        if self.has_backlog {
            self.period_duration += elapsed;
        } else if elapsed > MEASUREMENT_LIFETIME {
            (self.period_duration, self.period_read_count) = (Duration::ZERO, 0);
            self.measured_rates = [f64::INFINITY; 2];
        }
        if self.has_backlog || waiting_class.is_some() {
            self.backlog_time = now;
        }
        self.has_backlog = waiting_class.is_some();
        if let Some(class) = waiting_class {
            let delay = self.retry_delay.unwrap_or_default();
            scheduler.read_limit.record_fetch_backlog(class, delay, now);
        }
        None
    }

    /// Set if the last `poll_read` returned `None` because of one of the disk's limits.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        self.retry_delay
    }

    /// Returns the newest read, if its expected wait exceeds the bound.
    pub fn poll_refusal(&mut self) -> Option<T> {
        let rate = self.measured_rates[0].max(self.measured_rates[1]);
        let max_count = rate * MAX_EXPECTED_WAIT.as_secs_f64();
        let max_total_count = match self.is_shedding {
            true => self.measured_rates[1] * MAX_SHEDDING_WAIT.as_secs_f64(),
            false => max_count,
        };
        let [first, second] = &mut self.waiting;
        let (first_count, total_count) = (first.len(), first.len() + second.len());
        let exceeds_bound = |count: usize, bound: f64| {
            move |last: &mut WaitingRead<T>| {
                count.saturating_sub(last.sibling_count) as f64 > bound.max(1.0)
            }
        };
        (second.pop_back_if(exceeds_bound(total_count, max_total_count)))
            .or_else(|| first.pop_back_if(exceeds_bound(first_count, max_count)))
            .map(|last| last.read)
    }

    /// Releases the turn of a read from `poll_read` that was not started.
    pub fn cancel_read(&mut self) {
        self.in_flight_count -= 1;
    }

    pub fn handle_completion(&mut self, latency: Duration) {
        self.in_flight_count -= 1;
        self.min_latency = self.min_latency.min(latency);
        if latency > TARGET_LATENCY.max(2 * self.min_latency) {
            self.max_in_flight_count = (self.max_in_flight_count - 1).max(MIN_READS_IN_FLIGHT);
        } else if self.has_backlog {
            self.max_in_flight_count = (self.max_in_flight_count + 1).min(MAX_READS_IN_FLIGHT);
        }
        self.period_read_count += u32::from(self.has_backlog);
        if self.period_duration >= MEASUREMENT_PERIOD {
            let rate = f64::from(self.period_read_count) / self.period_duration.as_secs_f64();
            self.measured_rates = [self.measured_rates[1], rate];
            (self.period_duration, self.period_read_count) = (Duration::ZERO, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_fetch_is_not_refused_although_its_reads_exceed_the_bound() {
        let mut queue = FetchQueue { measured_rates: [20.0; 2], ..FetchQueue::default() };
        for fetch_id in 0..2 {
            queue.push_reads(ReadClass::Demand, [(fetch_id, 4096); 3]);
        }
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.poll_refusal())), [1; 3]);
    }
}
