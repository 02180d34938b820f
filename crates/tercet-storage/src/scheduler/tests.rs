//! The schedulers against a model of a disk, in simulated time.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_testkit::expect_known_failure;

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

pub(super) fn create_scheduler() -> DiskScheduler {
    DiskScheduler::new(
        RateLimits { background: 200e6, catch_up: 50e6, scrub: 20e6, core_count: 2.0 },
        Time(0),
    )
}

fn iterate_ticks(seconds: u64) -> impl Iterator<Item = Time> {
    (0..seconds * 1_000_000_000).step_by(TICK.as_nanos() as usize).map(Time)
}

/// Runs each of `flows` as a thread, for 20 s. Returns their rates in MB/s and the mean latency of
/// the WAL writes in ms. The flows start after 1 s.
fn run_flows(disk: DiskModel, has_writes: bool, flows: &[Flow]) -> (Vec<f64>, f64) {
    run_scheduler(create_scheduler(), disk, has_writes, flows)
}

fn run_scheduler(
    scheduler: DiskScheduler,
    disk: DiskModel,
    has_writes: bool,
    flows: &[Flow],
) -> (Vec<f64>, f64) {
    let (rates, latencies) = record_write_latencies(scheduler, disk, has_writes, flows);
    (rates, latencies.iter().sum::<f64>() / latencies.len() as f64)
}

fn record_write_latencies(
    mut scheduler: DiskScheduler,
    mut disk: DiskModel,
    has_writes: bool,
    flows: &[Flow],
) -> (Vec<f64>, Vec<f64>) {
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
    (threads.into_iter().map(|(_, rate)| rate).collect(), latencies)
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
fn snapshots_get_more_of_a_busy_disk_than_scans_but_stall_no_token_bucket() {
    let measure_flow = |disk, flow| {
        let mut scheduler = create_scheduler();
        scheduler.limits.catch_up = 1e9;
        let (rates, latency) = run_scheduler(scheduler, disk, true, &[flow; 16]);
        let ratio = latency / run_flows(disk, true, &[]).1;
        println!("{flow:?}: {:.0} MB/s, {ratio:.2} times the latency", rates.iter().sum::<f64>());
        (rates.iter().sum::<f64>(), ratio)
    };
    let (rate, ratio) = measure_flow(SLOW_DISK, Flow::Snapshot);
    assert!(rate > measure_flow(SLOW_DISK, Flow::Scan(ReadClass::Planned)).0 && ratio < 2.0);
    let refill_period = Some(Duration::from_millis(100));
    let disk = DiskModel { bytes_per_second: 2e9, refill_period, ..SLOW_DISK };
    let (rate, ratio) = measure_flow(disk, Flow::Snapshot);
    assert!(rate > 200.0 && ratio < 1.25);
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
    let mut scheduler = create_scheduler();
    for now in iterate_ticks(3) {
        if now == Time(1_000_000_000) {
            disk.free_time = disk.free_time.max(now) + stall;
        }
        while offered_count < rate * now.0 as f64 / 1e9 {
            offered_count += 1.0;
            queue.push_reads(ReadClass::Demand, [(now, 4096)]);
        }
        while let Some((arrival, start, _)) = in_flight.pop_front_if(|(_, _, end)| *end <= now) {
            queue.handle_completion(now.duration_since(start));
            results.served_count += 1;
            if now >= Time(2_000_000_000) {
                results.max_wait = results.max_wait.max(now.duration_since(arrival));
                results.max_disk_latency = results.max_disk_latency.max(now.duration_since(start));
            }
        }
        while let Some(arrival) = queue.poll_read(&mut scheduler, now) {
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

const TOKEN_BUCKET_DISK: DiskModel = DiskModel {
    bytes_per_second: 2e9,
    latency: Duration::from_micros(200),
    refill_period: Some(Duration::from_millis(100)),
    ..SLOW_DISK
};

#[derive(Debug, Default)]
struct MixedResults {
    /// From the end of one WAL write to the end of the next, in ms and sorted.
    commit_intervals: Vec<f64>,
    fetch_rate: f64,
    refusal_rate: f64,
    scan_rate: f64,
}

/// Runs continuous WAL writes beside `fetch_rate` fetches per second and `scan_count` scans, for
/// 30 s. The disk also stalls for 10 ms after each of `get_stall_interval`'s durations.
fn run_mixed_load(
    mut disk: DiskModel,
    fetch_rate: f64,
    scan_count: usize,
    mut get_stall_interval: impl FnMut() -> Duration,
) -> MixedResults {
    const SECONDS: u64 = 30;
    let (mut scheduler, mut results) = (create_scheduler(), MixedResults::default());
    let (mut queue, mut in_flight) = (FetchQueue::default(), VecDeque::new());
    let (mut scan_times, mut offered_count) = (vec![Time(0); scan_count], 0.0);
    let (mut write, mut write_time, mut commit_time) = (None, Time(0), Time(0));
    let (mut stall_time, increment) = (Time(0) + get_stall_interval(), 1.0 / SECONDS as f64);
    for now in iterate_ticks(SECONDS) {
        if now >= stall_time {
            disk.free_time = disk.free_time.max(now) + Duration::from_millis(10);
            stall_time = now + get_stall_interval();
        }
        if let Some((start, _)) = write.take_if(|(_, end)| *end <= now) {
            scheduler.record_latency(Foreground::WalWrite, now.duration_since(start), now);
            results.commit_intervals.push(now.duration_since(commit_time).as_secs_f64() * 1e3);
            (commit_time, write_time) = (now, now + scheduler.get_wal_wait(now));
        }
        if write.is_none() && now >= write_time {
            disk.submit_request(8192, now);
            write = Some((now, disk.submit_request(0, now)));
        }
        while offered_count < fetch_rate * now.0 as f64 / 1e9 {
            offered_count += 1.0;
            queue.push_reads(ReadClass::Demand, [((), 4096)]);
        }
        while let Some((start, _)) = in_flight.pop_front_if(|(_, end)| *end <= now) {
            queue.handle_completion(now.duration_since(start));
            scheduler.record_latency(Foreground::Fetch, now.duration_since(start), now);
            scheduler.record_read(4096, now.duration_since(start), now);
            results.fetch_rate += increment;
        }
        while queue.poll_read(&mut scheduler, now).is_some() {
            in_flight.push_back((now, disk.submit_request(4096, now)));
        }
        while queue.poll_refusal().is_some() {
            scheduler.record_refusal(now);
            results.refusal_rate += increment;
        }
        for scan_time in scan_times.iter_mut().filter(|time| now >= **time) {
            let wait =
                scheduler.poll_transfer(Flow::Read(ReadClass::Recovery), TRANSFER_BYTES, now);
            *scan_time = wait.map(|wait| now + wait).unwrap_or_else(|| {
                results.scan_rate += increment * TRANSFER_BYTES as f64 / MEGABYTE;
                disk.submit_request(TRANSFER_BYTES, now)
            });
        }
    }
    results.commit_intervals.sort_by(f64::total_cmp);
    results
}

impl MixedResults {
    /// The share of the time that lies in commit intervals above `milliseconds`.
    fn compute_stalled_share(&self, milliseconds: f64) -> f64 {
        let intervals = self.commit_intervals.iter();
        intervals.clone().filter(|&&interval| interval > milliseconds).sum::<f64>()
            / intervals.sum::<f64>()
    }

    fn summarize_rates(&self) -> String {
        let Self { fetch_rate, refusal_rate, scan_rate, .. } = self;
        let (write_rate, share) =
            (self.commit_intervals.len() / 30, self.compute_stalled_share(15.0));
        format!(
            "{write_rate} writes/s, {share:.3} stalled, {fetch_rate:.0} fetches/s, \
             {refusal_rate:.0} refusals/s, {scan_rate:.0} MB/s"
        )
    }
}

const NO_STALL: Duration = Duration::from_secs(3600);

#[test]
fn fetches_beyond_a_token_bucket_are_refused_and_do_not_stall_commits() {
    for period_ms in [50, 100, 250] {
        let refill_period = Some(Duration::from_millis(period_ms));
        let disk = DiskModel { refill_period, ..TOKEN_BUCKET_DISK };
        let results = run_mixed_load(disk, 10_000.0, 4, || NO_STALL);
        let summary = results.summarize_rates();
        println!("{period_ms} ms: {summary}");
        assert!(results.compute_stalled_share(15.0) < 0.1, "{summary}");
        assert!(results.fetch_rate > 1100.0 && results.scan_rate > 115.0, "{summary}");
    }
}

#[test]
fn wal_writes_batch_to_fit_a_token_bucket() {
    for fetch_rate in [0.0, 1500.0] {
        let results = run_mixed_load(TOKEN_BUCKET_DISK, fetch_rate, 0, || NO_STALL);
        let summary = results.summarize_rates();
        println!("{summary}");
        assert!(results.compute_stalled_share(15.0) < 0.03, "{summary}");
        assert!(results.refusal_rate <= 0.01 * fetch_rate, "{summary}");
    }
}

#[test]
fn stalls_with_another_cause_do_not_limit_a_fast_disk() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for interval_range_ms in [100..101, 1000..1001, 20..300, 15..40] {
        let get_interval = || Duration::from_millis(random.random_range(interval_range_ms.clone()));
        let results = run_mixed_load(FAST_DISK, 20_000.0, 0, get_interval);
        let summary = results.summarize_rates();
        println!("{interval_range_ms:?} ms: {summary}");
        assert!(results.refusal_rate < 1e-4 * results.fetch_rate, "{summary}");
    }
}

#[test]
fn copies_share_the_spare_rate_with_loads() {
    for copy in [Flow::Snapshot, Flow::CatchUp] {
        let mut scheduler = create_scheduler();
        scheduler.limits.catch_up = 1e9;
        scheduler.set_degraded(true);
        let flows = [Flow::Scan(ReadClass::Planned), copy].repeat(4);
        let (rates, _) = run_scheduler(scheduler, SLOW_DISK, true, &flows);
        let [load_rate, copy_rate] =
            [0, 1].map(|start| rates.iter().skip(start).step_by(2).sum::<f64>());
        assert!(load_rate > 70.0 && copy_rate > 70.0, "{load_rate} and {copy_rate} MB/s");
    }
}

#[test]
fn copies_leave_a_core_to_the_foreground() {
    const STEP: Duration = Duration::from_micros(400);
    for has_writes in [false, true] {
        let (mut scheduler, mut end_times) = (create_scheduler(), [Time(0); 12]);
        let (mut step_count, mut max_running_count) = (0, 0);
        for now in iterate_ticks(1) {
            if has_writes {
                scheduler.record_latency(Foreground::WalWrite, TICK, now);
            }
            for end_time in end_times.iter_mut().filter(|time| now >= **time) {
                if scheduler.poll_copy_step(STEP, now).is_none() {
                    (*end_time, step_count) = (now + STEP, step_count + 1);
                }
            }
            let running_count = end_times.iter().filter(|&&time| now < time).count();
            max_running_count = max_running_count.max(running_count);
        }
        let used_cores = (STEP * step_count).as_secs_f64();
        match has_writes {
            true => assert!((0.75..0.85).contains(&used_cores) && max_running_count == 1),
            false => assert_eq!(max_running_count, end_times.len()),
        }
    }
}

/// Fails if 12 streams of `flow` more than double the 99th percentile of a local SSD's WAL writes.
fn check_write_p99(flow: Flow) -> Result<(), String> {
    let [normal_ms, actual_ms] = [0, 12].map(|stream_count| {
        let mut scheduler = create_scheduler();
        scheduler.limits.catch_up = 500e6;
        let disk = DiskModel { bytes_per_second: 1e9, ..FAST_DISK };
        let (_, mut latencies) =
            record_write_latencies(scheduler, disk, true, &vec![flow; stream_count]);
        latencies.sort_by(f64::total_cmp);
        latencies[latencies.len() * 99 / 100]
    });
    match actual_ms <= 2.0 * normal_ms {
        true => Ok(()),
        false => Err(format!("write p99 is {actual_ms:.2} ms, normally {normal_ms:.2} ms")),
    }
}

#[test]
fn rebuild_keeps_write_p99_within_twice_normal() {
    expect_known_failure(check_write_p99(Flow::Snapshot));
}

#[test]
fn preloads_of_a_launch_keep_write_p99_within_twice_normal() {
    expect_known_failure(check_write_p99(Flow::Scan(ReadClass::Planned)));
}
