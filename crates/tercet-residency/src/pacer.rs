//! The rate at which loads receive data (`journal/cold-load-scheduler.md`).
//!
//! A storage node sends one response for each grant, and grants are paced. Background loads share
//! links, disks and cores with commands, so their rate grows until commits, lease renewals or
//! fetches get slower than without them.

use std::time::Duration;

use tercet_log::Time;
use tercet_log::message::READ_RESPONSE_BYTES;

/// Rates are in bytes per second. This one is just high enough for every load to finish.
const MIN_RATE: f64 = 16e6;
/// Three cloud volumes supply more than this, so the storage nodes then set the pace.
const MIN_OVERLOAD_RATE: f64 = 256e6;
/// Each sample multiplies the rate by the tolerated latency over the measured one, to this power.
/// The steps are thus small near the link's capacity, where an overshoot builds a queue.
const GAIN: f64 = 1.5;
const MAX_FACTOR: f64 = 1.5;
const MIN_FACTOR: f64 = 0.7;
/// Twice the resolution of a timer.
const MIN_LEAD: Duration = Duration::from_millis(2);
/// The rate settles where the latencies are this much above their base.
const MAX_LATENCY_RATIO: f64 = 1.15;
/// For the latencies of [`LatencySample`], in order. A round trip is a single measurement, so it
/// needs more room for noise.
const ALLOWANCES: [Duration; 3] =
    [Duration::from_micros(250), Duration::from_micros(250), Duration::from_millis(5)];
/// It may also exceed them by this multiple of their jitter. Otherwise one of the three is too high
/// in most samples of a noisy network, and the rate stays at its minimum (`journal/full-size.md`).
const JITTER_MULTIPLE: u32 = 2;
/// Samples at the minimum rate after which the queues that loading has built are gone.
const DRAIN_SAMPLE_COUNT: u32 = 1;
/// Loading pauses this often, because a base from a time of overload would allow too much.
const PROBE_INTERVAL: Duration = Duration::from_secs(3);
const PROBE_SAMPLE_COUNT: u32 = 3;

/// Loads start, and get the rate, in this order. Large keys come first, because only they cannot
/// be served cold. Hot keys precede the scans, which load what is rarely used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A command has asked for this large key.
    DemandedKey,
    OwnedKey,
    HandoffKey,
    SuccessorKey,
    OwnedHotKeys,
    HandoffHotKeys,
    SuccessorHotKeys,
    OwnedScan,
    HandoffScan,
}

/// Latencies since the previous sample, where there were such operations.
#[derive(Clone, Copy, Debug, Default)]
pub struct LatencySample {
    pub commit: Option<Duration>,
    pub fetch: Option<Duration>,
    pub lease_renewal: Option<Duration>,
    /// The node lacks most of its hot keys, and storage has refused their fetches. Only loading ends that.
    pub is_overloaded: bool,
}

/// A latency's recent values while loading was idle or at its minimum.
#[derive(Clone, Copy, Debug)]
struct BaseLatency {
    mean: Duration,
    /// The mean difference between consecutive samples, in which a lasting change counts once.
    jitter: Duration,
    last_sample: Duration,
}

impl BaseLatency {
    fn new(sample: Duration) -> Self {
        Self { mean: sample, jitter: Duration::ZERO, last_sample: sample }
    }

    fn compute_threshold(&self, allowance: Duration) -> Duration {
        self.mean.mul_f64(MAX_LATENCY_RATIO) + allowance.max(self.jitter * JITTER_MULTIPLE)
    }

    /// One outlier changes neither figure by much.
    fn add_sample(&mut self, sample: Duration, threshold: Duration) {
        let difference = sample.abs_diff(std::mem::replace(&mut self.last_sample, sample));
        self.jitter = (self.jitter * 7 + difference.min(self.mean)) / 8;
        self.mean = (self.mean * 3 + sample.min(threshold.div_f64(MIN_FACTOR))) / 4;
    }
}

#[derive(Debug)]
struct Bucket {
    rate: f64,
    /// When the rate allows all bytes granted so far.
    due_time: Time,
}

impl Bucket {
    fn convert_to_duration(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.rate)
    }

    /// Each priority may run further ahead of the rate than the next one. A busy load therefore
    /// excludes all lower ones, and a stalled load excludes none.
    fn compute_delay(&self, now: Time, priority: Priority) -> Duration {
        let level = Priority::HandoffScan as u32 - priority as u32 + 1;
        let lead = self.convert_to_duration(READ_RESPONSE_BYTES).max(MIN_LEAD) * level;
        self.due_time.duration_since(now + lead)
    }

    fn adjust_due_time(&mut self, now: Time, added_bytes: usize, removed_bytes: usize) {
        let due_time = self.due_time.max(now) + self.convert_to_duration(added_bytes);
        let removed_ns = self.convert_to_duration(removed_bytes).as_nanos() as u64;
        self.due_time = Time(due_time.0.saturating_sub(removed_ns));
    }
}

#[derive(Debug)]
pub struct Pacer {
    /// `--max-total-load-rate`.
    limit: Bucket,
    /// `--max-load-rate`.
    background_limit: Bucket,
    background: Bucket,
    base_latencies: [Option<BaseLatency>; 3],
    min_rate_sample_count: u32,
    base_time: Time,
    /// The rate to return to after the current probe.
    suspended_rate: Option<f64>,
    sample_time: Time,
    received_bytes: usize,
}

impl Pacer {
    pub fn new(max_background_rate: u64, max_total_rate: u64, now: Time) -> Self {
        Self {
            limit: Bucket { rate: max_total_rate as f64, due_time: now },
            background_limit: Bucket { rate: max_background_rate as f64, due_time: now },
            background: Bucket { rate: MIN_RATE, due_time: now },
            base_latencies: [None; 3],
            min_rate_sample_count: 0,
            base_time: now,
            suspended_rate: None,
            sample_time: now,
            received_bytes: 0,
        }
    }

    /// Grants one response, or returns the time after which to ask again.
    pub fn try_grant(&mut self, now: Time, priority: Priority) -> Result<(), Duration> {
        let mut delay = self.limit.compute_delay(now, priority);
        if priority != Priority::DemandedKey {
            delay = delay.max(self.background.compute_delay(now, priority));
            delay = delay.max(self.background_limit.compute_delay(now, priority));
        }
        if !delay.is_zero() {
            return Err(delay);
        }
        self.adjust_buckets(now, priority, READ_RESPONSE_BYTES, 0);
        Ok(())
    }

    /// Records that `grant_count` grants have ended, with `received_bytes` in all.
    pub fn settle_grants(
        &mut self,
        now: Time,
        priority: Priority,
        grant_count: usize,
        received_bytes: usize,
    ) {
        self.adjust_buckets(now, priority, received_bytes, grant_count * READ_RESPONSE_BYTES);
        self.received_bytes += received_bytes;
    }

    fn adjust_buckets(&mut self, now: Time, priority: Priority, added: usize, removed: usize) {
        self.limit.adjust_due_time(now, added, removed);
        if priority != Priority::DemandedKey {
            self.background.adjust_due_time(now, added, removed);
            self.background_limit.adjust_due_time(now, added, removed);
        }
    }

    /// Call it about every 100 ms.
    pub fn adapt_rate(&mut self, now: Time, sample: LatencySample) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.sample_time, now));
        let achieved_rate =
            std::mem::take(&mut self.received_bytes) as f64 / elapsed.max(MIN_LEAD).as_secs_f64();
        let is_minimum = self.background.rate <= MIN_RATE;
        self.min_rate_sample_count = if is_minimum { self.min_rate_sample_count + 1 } else { 0 };
        let is_base = self.min_rate_sample_count > DRAIN_SAMPLE_COUNT;
        let latencies = [sample.commit, sample.fetch, sample.lease_renewal];
        let mut factor = MAX_FACTOR;
        for ((base, latency), allowance) in
            self.base_latencies.iter_mut().zip(latencies).zip(ALLOWANCES)
        {
            let Some(latency) = latency else { continue };
            let base = base.get_or_insert(BaseLatency::new(latency));
            let threshold = base.compute_threshold(allowance);
            factor = threshold.div_duration_f64(latency).powf(GAIN).clamp(MIN_FACTOR, factor);
            if is_base {
                base.add_sample(latency, threshold);
            }
        }
        let old_rate = self.background.rate;
        let rate = match factor < 1.0 {
            true => old_rate.min(achieved_rate) * factor,
            // A rate that nothing uses is untested, so it decays.
            false => (achieved_rate * MAX_FACTOR).clamp(old_rate * MIN_FACTOR, old_rate * factor),
        };
        if is_base || sample.commit.or(sample.fetch).is_none() {
            self.base_time = now;
        }
        self.background.rate = match self.suspended_rate {
            None if now > self.base_time + PROBE_INTERVAL => {
                self.suspended_rate = Some(rate);
                MIN_RATE
            }
            Some(_) if self.min_rate_sample_count < PROBE_SAMPLE_COUNT => MIN_RATE,
            _ => self.suspended_rate.take().unwrap_or(rate).max(MIN_RATE),
        };
        if sample.is_overloaded {
            self.background.rate = self.background.rate.max(MIN_OVERLOAD_RATE);
        }
        if achieved_rate > 0.0 {
            tracing::debug!(?sample, achieved_rate, rate, factor, "adapted the load rate");
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const STEP: Duration = Duration::from_millis(1);

    /// Returns the bytes per second that each of the always busy `priorities` gets.
    fn share_rate<const N: usize>(max_rate: u64, priorities: [Priority; N]) -> [f64; N] {
        let (mut pacer, mut rates) = (Pacer::new(max_rate, 500_000_000, Time(0)), [0.0; N]);
        for step in 0..100_000 {
            for (rate, priority) in rates.iter_mut().zip(priorities) {
                while pacer.try_grant(Time(0) + STEP * step, priority).is_ok() {
                    *rate += READ_RESPONSE_BYTES as f64 / 100.0;
                }
            }
        }
        rates
    }

    #[test]
    fn highest_busy_priority_gets_the_whole_rate() {
        let [low, high] = share_rate(1_000_000, [Priority::HandoffScan, Priority::HandoffKey]);
        assert!(low < 1e4 && (0.99e6..1.02e6).contains(&(low + high)), "{low} and {high}");
        let [only] = share_rate(1_000_000, [Priority::HandoffScan]);
        assert!((0.99e6..1.02e6).contains(&only), "{only}");
    }

    #[test]
    fn demanded_key_obeys_only_the_total_limit() {
        let [scan] = share_rate(500_000_000, [Priority::OwnedScan]);
        let [key] = share_rate(1_000_000, [Priority::DemandedKey]);
        assert!(scan < 1.01 * MIN_RATE && (495e6..505e6).contains(&key), "{scan} and {key}");
    }

    /// Loads for 10 s over a link whose latency is `idle_ms` before, and `busy_ms` plus the load's
    /// own queue meanwhile. At most 24 responses are in flight. Returns the mean rate, and the
    /// mean queue in milliseconds.
    fn simulate_link(capacity: f64, idle_ms: f64, busy_ms: f64) -> (f64, f64) {
        let create_sample = |delay_ms: f64| LatencySample {
            commit: Some(Duration::from_secs_f64(delay_ms / 1e3)),
            ..Default::default()
        };
        let mut pacer = Pacer::new(u64::MAX, u64::MAX, Time(0));
        pacer.adapt_rate(Time(0), create_sample(idle_ms));
        let (mut queued_count, mut credit, mut total_count, mut total_queue_ms) = (0, 0.0, 0, 0.0);
        let response_ms = READ_RESPONSE_BYTES as f64 / capacity * 1e3;
        for step in 1..=10_000 {
            let now = Time(0) + STEP * step;
            while queued_count < 24 && pacer.try_grant(now, Priority::OwnedScan).is_ok() {
                queued_count += 1;
            }
            credit = f64::min(credit + 1.0 / response_ms, queued_count as f64);
            let count = credit as usize;
            pacer.settle_grants(now, Priority::OwnedScan, count, count * READ_RESPONSE_BYTES);
            (credit, queued_count) = (credit - count as f64, queued_count - count);
            total_count += count;
            total_queue_ms += queued_count as f64 * response_ms;
            if step % 100 == 0 {
                pacer.adapt_rate(now, create_sample(busy_ms + queued_count as f64 * response_ms));
            }
        }
        ((total_count * READ_RESPONSE_BYTES) as f64 / 10.0, total_queue_ms / 1e4)
    }

    #[test]
    fn rate_nearly_fills_a_link_and_keeps_its_queue_short() {
        for capacity in [200e6, 1200e6] {
            let (rate, queue_ms) = simulate_link(capacity, 2.0, 2.0);
            println!("{capacity}: {:.2} of the link, queue {queue_ms:.2} ms", rate / capacity);
            assert!(rate > 0.7 * capacity, "{rate} of {capacity} bytes per second");
            assert!(queue_ms < 2.5e9 / capacity, "{queue_ms} ms at {capacity} bytes per second");
        }
    }

    /// Returns the mean rate of a load that delays nothing, while each latency varies by up to
    /// `max_deviation` of its mean.
    fn simulate_jitter(max_deviation: f64) -> f64 {
        let (mut pacer, mut random) =
            (Pacer::new(200_000_000, u64::MAX, Time(0)), SmallRng::seed_from_u64(1));
        let mut total_bytes = 0;
        for step in 1..=60_000 {
            let now = Time(0) + STEP * step;
            while pacer.try_grant(now, Priority::OwnedScan).is_ok() {
                pacer.settle_grants(now, Priority::OwnedScan, 1, READ_RESPONSE_BYTES);
                total_bytes += READ_RESPONSE_BYTES;
            }
            if step % 100 == 0 {
                let [commit, fetch, lease_renewal] = [7, 10, 4].map(|mean_ms| {
                    let factor = 1.0 + random.random_range(-max_deviation..=max_deviation);
                    Some(Duration::from_millis(mean_ms).mul_f64(factor))
                });
                let sample = LatencySample { commit, fetch, lease_renewal, is_overloaded: false };
                pacer.adapt_rate(now, sample);
            }
        }
        total_bytes as f64 / 60.0
    }

    #[test]
    fn slow_fetches_do_not_lower_the_rate_of_a_cold_node_whose_fetches_are_refused() {
        let rates = [false, true].map(|is_overloaded| {
            let mut pacer = Pacer::new(u64::MAX, u64::MAX, Time(0));
            for (step, fetch_ms) in (1..).zip([1, 20, 20, 20]) {
                let fetch = Some(Duration::from_millis(fetch_ms));
                let sample = LatencySample { fetch, is_overloaded, ..Default::default() };
                pacer.adapt_rate(Time(0) + STEP * 100 * step, sample);
            }
            pacer.background.rate
        });
        assert_eq!(rates, [MIN_RATE, MIN_OVERLOAD_RATE]);
    }

    #[test]
    fn jitter_does_not_keep_the_rate_low() {
        let [quiet_rate, rate] = [0.0, 0.5].map(simulate_jitter);
        assert!(rate > 0.7 * quiet_rate, "{rate} against {quiet_rate} bytes per second");
    }

    #[test]
    fn latency_with_another_cause_does_not_keep_the_rate_low() {
        let (rate, _) = simulate_link(250e6, 3.0, 40.0);
        assert!(rate > 100e6, "{rate} bytes per second");
    }
}
