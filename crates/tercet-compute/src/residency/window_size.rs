//! Delay-based congestion control for loading (`journal/takeover-load-window.md`).
//!
//! Loading shares links, disks and cores with commands. Its window grows until one of them is
//! full, and shrinks while commits or lease renewals are slower than without loading. Slots that
//! are not resident add load themselves, so the window keeps a minimum rate whatever the latency.

use std::time::Duration;

use tercet_log::message::READ_RESPONSE_BYTES;

/// Sizes count responses, of about [`READ_RESPONSE_BYTES`] each.
const INITIAL_SIZE: f64 = 4.0;
const MAX_SIZE: f64 = 256.0;
const GROWTH_FACTOR: f64 = 1.5;
const SHRINK_FACTOR: f64 = 0.7;
/// A response that is in flight for two round trips plus this is waiting for a disk or a core,
/// and a larger window would only lengthen that queue.
const SERVICE_TIME: Duration = Duration::from_millis(4);
const COMMIT_ALLOWANCE: Duration = Duration::from_micros(500);
/// A round trip is a single sample, so it needs more room for noise.
const ROUND_TRIP_ALLOWANCE: Duration = Duration::from_millis(5);

/// Below `bytes_per_second` the window grows despite congestion, up to `max_size`, which bounds the
/// queue on a link that is slower than that.
struct Floor {
    bytes_per_second: f64,
    max_size: f64,
}

const FLOOR: Floor = Floor { bytes_per_second: 100e6, max_size: 24.0 };
/// Loads 2 GB within 5 s.
const URGENT_FLOOR: Floor = Floor { bytes_per_second: 700e6, max_size: 32.0 };

/// What happened since the previous sample.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub responses_per_second: f64,
    pub is_loading: bool,
    /// A served slot or a large key is loading.
    pub is_urgent: bool,
    pub commit_latency: Option<Duration>,
    pub round_trip: Option<Duration>,
}

/// A latency's recent value while loading was idle or at its floor.
#[derive(Debug, Default)]
struct BaseLatency(Option<Duration>);

impl BaseLatency {
    /// Returns whether `latency` indicates congestion.
    fn add_sample(
        &mut self,
        latency: Option<Duration>,
        is_base: bool,
        allowance: Duration,
    ) -> bool {
        let Some(latency) = latency else { return false };
        let base = self.0.get_or_insert(latency);
        let threshold = *base * 3 / 2 + allowance;
        if is_base {
            *base = (*base * 7 + latency.min(threshold)) / 8;
        }
        latency > threshold
    }
}

#[derive(Debug)]
pub(super) struct WindowSize {
    size: f64,
    commit_latency: BaseLatency,
    round_trip: BaseLatency,
}

impl WindowSize {
    pub fn new() -> Self {
        let (commit_latency, round_trip) = Default::default();
        Self { size: INITIAL_SIZE, commit_latency, round_trip }
    }

    pub fn get(&self) -> usize {
        self.size.round() as usize
    }

    pub fn add_sample(&mut self, sample: Sample) {
        let round_trip = sample.round_trip.unwrap_or_default();
        let floor_size = self.compute_floor_size(&FLOOR, sample.responses_per_second);
        let is_base = !sample.is_loading || self.size <= floor_size;
        let is_congested =
            self.commit_latency.add_sample(sample.commit_latency, is_base, COMMIT_ALLOWANCE)
                | self.round_trip.add_sample(sample.round_trip, is_base, ROUND_TRIP_ALLOWANCE);
        if !sample.is_loading {
            let floor_bytes = FLOOR.bytes_per_second * round_trip.as_secs_f64();
            self.size = FLOOR.max_size.min(INITIAL_SIZE + floor_bytes / READ_RESPONSE_BYTES as f64);
            return;
        }
        let min_size = match sample.is_urgent {
            true => self.compute_floor_size(&URGENT_FLOOR, sample.responses_per_second),
            false => floor_size,
        };
        let useful_size =
            sample.responses_per_second * (2 * round_trip + SERVICE_TIME).as_secs_f64();
        let factor = if is_congested { SHRINK_FACTOR } else { GROWTH_FACTOR };
        self.size = (self.size * factor).min(useful_size).clamp(min_size, MAX_SIZE);
    }

    /// Assumes that the rate is proportional to the size.
    fn compute_floor_size(&self, floor: &Floor, responses_per_second: f64) -> f64 {
        let factor = floor.bytes_per_second / (responses_per_second * READ_RESPONSE_BYTES as f64);
        (self.size * factor.min(GROWTH_FACTOR)).clamp(1.0, floor.max_size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Loads for 10 s over a link whose round trip is `idle_ms` before, and `busy_ms` plus the
    /// load's own queue meanwhile. Returns the mean MB/s and the longest queue in milliseconds.
    fn simulate_link(megabytes_per_second: f64, idle_ms: f64, busy_ms: f64) -> (f64, f64) {
        let capacity = megabytes_per_second * 1e6 / READ_RESPONSE_BYTES as f64;
        let create_sample = |responses_per_second, delay_ms: f64| Sample {
            responses_per_second,
            is_loading: responses_per_second > 0.0,
            is_urgent: false,
            commit_latency: Some(Duration::from_secs_f64((delay_ms + 1.0) / 1e3)),
            round_trip: Some(Duration::from_secs_f64(delay_ms / 1e3)),
        };
        let mut window = WindowSize::new();
        window.add_sample(create_sample(0.0, idle_ms));
        let (mut total_rate, mut max_queue_ms) = (0.0, 0.0);
        for _ in 0..100 {
            let size = window.get() as f64;
            let delay_ms = busy_ms.max(size / capacity * 1e3);
            let rate = size / delay_ms * 1e3;
            window.add_sample(create_sample(rate, delay_ms));
            total_rate += rate;
            max_queue_ms = f64::max(max_queue_ms, delay_ms - busy_ms);
        }
        (total_rate / 100.0 / capacity * megabytes_per_second, max_queue_ms)
    }

    #[test]
    fn window_fills_a_link_and_keeps_its_queue_short() {
        for (capacity, round_trip_ms) in [(250.0, 3.0), (250.0, 40.0), (1200.0, 1.0)] {
            let (rate, queue_ms) = simulate_link(capacity, round_trip_ms, round_trip_ms);
            assert!(rate > 0.95 * capacity, "{rate} MB/s at {round_trip_ms} ms");
            assert!(queue_ms < 1.5 * round_trip_ms + 2.0, "{queue_ms} ms at {round_trip_ms} ms");
        }
    }

    #[test]
    fn latency_with_another_cause_does_not_stop_loading() {
        let (rate, _) = simulate_link(250.0, 3.0, 40.0);
        assert!(rate > 100.0, "{rate} MB/s");
    }

    #[test]
    fn queue_on_a_link_below_the_floor_is_shorter_than_a_lease() {
        let (_, queue_ms) = simulate_link(30.0, 1.0, 1.0);
        assert!(queue_ms < 250.0, "{queue_ms} ms");
    }
}
