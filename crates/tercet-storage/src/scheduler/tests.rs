//! The schedulers against a model of a disk, in simulated time.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const TICK: Duration = Duration::from_micros(20);
const TRANSFER_BYTES: usize = 128 << 10;

/// Serves requests in order. Each completes `latency` after its service.
#[derive(Clone, Copy)]
struct DiskModel {
    operations_per_second: f64,
    bytes_per_second: f64,
    latency: Duration,
    /// A volume that grants its operations in advance, for each such period, and then blocks.
    refill_period: Option<Duration>,
    free_time: Time,
    refill_time: Time,
    token_count: f64,
}

const FAST_DISK: DiskModel = DiskModel {
    operations_per_second: 100e3,
    bytes_per_second: 2e9,
    latency: Duration::from_micros(200),
    refill_period: None,
    free_time: Time(0),
    refill_time: Time(0),
    token_count: 0.0,
};
const SLOW_DISK: DiskModel = DiskModel {
    operations_per_second: 3000.0,
    bytes_per_second: 250e6,
    latency: Duration::from_micros(700),
    refill_period: None,
    free_time: Time(0),
    refill_time: Time(0),
    token_count: 0.0,
};

impl DiskModel {
    /// Returns the completion time.
    fn submit_request(&mut self, byte_count: usize, now: Time) -> Time {
        let mut seconds = byte_count as f64 / self.bytes_per_second;
        self.free_time = self.free_time.max(now);
        if let Some(period) = self.refill_period {
            if self.token_count < 1.0 || self.free_time >= self.refill_time {
                self.free_time = self.free_time.max(self.refill_time);
                self.refill_time = self.free_time + period;
                self.token_count = self.operations_per_second * period.as_secs_f64();
            }
            self.token_count -= 1.0;
        } else {
            seconds = seconds.max(1.0 / self.operations_per_second);
        }
        self.free_time = self.free_time + Duration::from_secs_f64(seconds);
        self.free_time + self.latency
    }
}

fn iterate_ticks(seconds: u64) -> impl Iterator<Item = Time> {
    (0..seconds * 1_000_000_000).step_by(TICK.as_nanos() as usize).map(Time)
}

/// Runs each of `flows` as a thread, for 20 s. Returns their rates in MB/s and the mean latency of
/// the WAL writes in ms. The flows start after 1 s.
fn run_flows(mut disk: DiskModel, has_writes: bool, flows: &[Flow]) -> (Vec<f64>, f64) {
    let limits = RateLimits { background: 200e6, catch_up: 50e6, scrub: 20e6 };
    let mut scheduler = DiskScheduler::new(limits, Time(0));
    let mut threads = vec![(Time(1_000_000_000), 0.0); flows.len()];
    let (mut write_time, mut latencies) = (Time(0), Vec::new());
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for now in iterate_ticks(21) {
        if has_writes && now >= write_time {
            let end_time = disk.submit_request(8192, now);
            scheduler.record_latency(Foreground::WalWrite, end_time.duration_since(now), now);
            latencies.push(end_time.duration_since(now).as_secs_f64() * 1e3);
            write_time = end_time + Duration::from_micros(random.random_range(0..2000));
        }
        for (&flow, (wake_time, rate)) in flows.iter().zip(&mut threads) {
            if now >= *wake_time {
                *wake_time = match scheduler.poll_transfer(flow, TRANSFER_BYTES, now) {
                    Some(wait) => now + wait,
                    None => {
                        *rate += TRANSFER_BYTES as f64 / MEGABYTE / 20.0;
                        disk.submit_request(TRANSFER_BYTES, now)
                    }
                };
            }
        }
    }
    let mean_latency = latencies.iter().sum::<f64>() / latencies.len() as f64;
    (threads.into_iter().map(|(_, rate)| rate).collect(), mean_latency)
}

#[test]
fn scans_use_an_idle_disk_fully_and_leave_writes_near_normal() {
    let flows = [Flow::Read(ReadClass::Recovery); 16];
    for disk in [FAST_DISK, SLOW_DISK] {
        let capacity = disk.bytes_per_second / MEGABYTE;
        let idle_rate: f64 = run_flows(disk, false, &flows).0.iter().sum();
        assert!(idle_rate > 0.95 * capacity, "{idle_rate} of {capacity} MB/s");

        let normal_latency = run_flows(disk, true, &[]).1;
        let (rates, latency) = run_flows(disk, true, &flows);
        let rate: f64 = rates.iter().sum();
        println!("{rate:.0} of {capacity} MB/s; {latency:.2} ms, normally {normal_latency:.2}");
        assert!(rate > 0.25 * capacity, "{rate} of {capacity} MB/s");
        assert!(latency < 1.25 * normal_latency + 0.1, "{latency} against {normal_latency} ms");
    }
}

#[test]
fn scans_rarely_exhaust_a_token_bucket() {
    let refill_period = Some(Duration::from_millis(100));
    let disk = DiskModel { bytes_per_second: 2e9, refill_period, ..SLOW_DISK };
    let normal_latency = run_flows(disk, true, &[]).1;
    let (rates, latency) = run_flows(disk, true, &[Flow::Read(ReadClass::Recovery); 16]);
    let rate: f64 = rates.iter().sum();
    println!("{rate:.0} MB/s; {latency:.2} ms, normally {normal_latency:.2}");
    assert!(rate > 200.0 && latency < 1.25 * normal_latency, "{rate} MB/s, {latency} ms");
}

#[test]
fn lower_classes_get_their_floors_while_a_higher_one_has_work() {
    let flows = [ReadClass::Recovery, ReadClass::Planned, ReadClass::Maintenance].map(Flow::Read);
    for has_writes in [false, true] {
        let (rates, _) = run_flows(FAST_DISK, has_writes, &flows);
        assert!(rates[0] > 300.0, "{rates:?}");
        assert!((7.5..9.0).contains(&rates[1]) && (3.5..5.0).contains(&rates[2]), "{rates:?}");
    }
}

#[test]
fn flows_keep_to_their_limits() {
    let (rates, _) = run_flows(FAST_DISK, false, &[Flow::CatchUp, Flow::Compaction, Flow::Scrub]);
    for (rate, expected) in rates.into_iter().zip([50.0, 200.0, 20.0]) {
        assert!((rate / expected - 1.0).abs() < 0.02, "{rate} against {expected} MB/s");
    }
}

#[derive(Debug, Default)]
struct FetchResults {
    served_count: u32,
    refused_count: u32,
    /// In the last second: the longest wait of a served read, and the longest time at the disk.
    max_wait: Duration,
    max_disk_latency: Duration,
}

/// Offers reads at `rate` for 3 s, after a burst of 1,000. The disk stalls once, for `stall`.
fn run_fetches(mut disk: DiskModel, rate: f64, stall: Duration) -> FetchResults {
    let (mut queue, mut in_flight) = (FetchQueue::default(), VecDeque::new());
    let (mut results, mut offered_count) = (FetchResults::default(), -1000.0);
    for now in iterate_ticks(3) {
        if now == Time(1_000_000_000) {
            disk.free_time = disk.free_time.max(now) + stall;
        }
        while offered_count < rate * now.0 as f64 / 1e9 {
            offered_count += 1.0;
            queue.push_read(now);
        }
        while let Some((arrival, start, _)) = in_flight.pop_front_if(|(_, _, end)| *end <= now) {
            queue.handle_completion(now.duration_since(start));
            results.served_count += 1;
            if now >= Time(2_000_000_000) {
                results.max_wait = results.max_wait.max(now.duration_since(arrival));
                results.max_disk_latency = results.max_disk_latency.max(now.duration_since(start));
            }
        }
        while let Some(arrival) = queue.poll_read(now) {
            in_flight.push_back((arrival, now, disk.submit_request(4096, now)));
        }
        while queue.poll_refusal().is_some() {
            results.refused_count += 1;
        }
    }
    results
}

#[test]
fn sufficient_disk_refuses_nothing_after_a_burst_or_a_stall() {
    let distant_disk = DiskModel { latency: Duration::from_millis(3), ..FAST_DISK };
    for (disk, rate, stall_ms) in
        [(FAST_DISK, 80e3, 0), (FAST_DISK, 30e3, 200), (distant_disk, 20e3, 50)]
    {
        let results = run_fetches(disk, rate, Duration::from_millis(stall_ms));
        assert_eq!(results.refused_count, 0, "{results:?}");
        assert!(results.max_wait < 2 * disk.latency, "{results:?}");
    }
}

#[test]
fn overloaded_disk_stays_busy_with_a_short_queue() {
    let results = run_fetches(SLOW_DISK, 18_000.0, Duration::ZERO);
    assert!(results.served_count > 8800 && results.refused_count > 40_000, "{results:?}");
    assert!(results.max_wait < Duration::from_millis(25 + 6), "{results:?}");
    assert!(results.max_disk_latency < Duration::from_millis(6), "{results:?}");
}
