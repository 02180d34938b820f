//! The limits on reads against a model of Linux's block throttle, in simulated time.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::tests::create_scheduler;
use super::*;

const TICK: Duration = Duration::from_micros(100);
const REFILL_PERIOD: Duration = Duration::from_millis(100);
const KEY_BYTES: usize = 8 << 10;
const SCAN_BYTES: usize = 128 << 10;
const THREADS_PER_FLOW: usize = 6;
const CORE_COUNT: usize = 2;
const MEAN_CORE_PAUSE: Duration = Duration::from_millis(8);
/// Reads and bytes per second.
const CLOUD_VOLUME: [f64; 2] = [3000.0, 125e6];
const SMALL_VOLUME: [f64; 2] = [150.0, 6.25e6];
const FAST_DISK: [f64; 2] = [100e3, 2e9];

/// Admits reads in order. It grants each period's allowance in advance, and keeps up to one more.
#[derive(Default)]
struct Throttle {
    limits: [f64; 2],
    allowances: [f64; 2],
    refill_time: Time,
    free_time: Time,
}

impl Throttle {
    /// Returns the completion time.
    fn submit_read(&mut self, byte_count: usize, now: Time) -> Time {
        self.free_time = self.free_time.max(now);
        let costs = [1.0, byte_count as f64];
        while self.free_time >= self.refill_time || (0..2).any(|i| self.allowances[i] < costs[i]) {
            self.free_time = self.free_time.max(self.refill_time);
            self.refill_time = self.refill_time + REFILL_PERIOD;
            for (allowance, limit) in self.allowances.iter_mut().zip(self.limits) {
                let refill = limit * REFILL_PERIOD.as_secs_f64();
                *allowance = allowance.min(refill) + refill;
            }
        }
        (0..2).for_each(|index| self.allowances[index] -= costs[index]);
        self.free_time + Duration::from_micros(400)
    }
}

/// A core that other threads or a hypervisor take away for exponentially distributed times.
#[derive(Clone, Copy, Default)]
struct Core {
    resume_time: Time,
}

impl Core {
    fn poll_availability(&mut self, share: f64, random: &mut ChaCha8Rng, now: Time) -> bool {
        let probability = TICK.div_duration_f64(MEAN_CORE_PAUSE) * share / (1.0 - share);
        if share > 0.0 && now >= self.resume_time && random.random_bool(probability) {
            self.resume_time = now + MEAN_CORE_PAUSE.mul_f64(-random.random::<f64>().ln());
        }
        now >= self.resume_time
    }
}

struct Scenario<'a> {
    limits: [f64; 2],
    fetch_rate: f64,
    /// Further fetches, for slots that are loading.
    cold_fetch_rate: f64,
    fetch_bytes: usize,
    /// Each with the size of its reads.
    flows: &'a [(Flow, usize)],
    append_rate: f64,
    is_degraded: bool,
    /// The disk also stalls for 20 ms at random intervals with this mean.
    noise_interval: Duration,
    /// The share of the time for which each core runs none of the node's threads.
    steal_share: f64,
    /// The flows have work in one second out of this many.
    period_seconds: u64,
    /// The flows and the cold fetches start then, and the results exclude what precedes it.
    start_seconds: u64,
    /// The flows also run in the first 3 s, in which the volume has these limits.
    earlier_limits: Option<[f64; 2]>,
    /// After each of its reads, a thread makes this many of `KEY_BYTES`.
    key_read_count: usize,
    /// Also runs WAL writes, and paces the flows by the spare rate.
    has_writes: bool,
    seconds: u64,
}

const QUIET_SCENARIO: Scenario = Scenario {
    limits: CLOUD_VOLUME,
    fetch_rate: 0.0,
    cold_fetch_rate: 0.0,
    fetch_bytes: KEY_BYTES,
    flows: &[],
    append_rate: 0.0,
    is_degraded: false,
    noise_interval: Duration::MAX,
    steal_share: 0.0,
    period_seconds: 1,
    start_seconds: 0,
    earlier_limits: None,
    key_read_count: 0,
    has_writes: false,
    seconds: 60,
};

#[derive(Debug, Default)]
struct Results {
    /// By flow, its share of the limit that its reads reach first.
    shares: Vec<f64>,
    /// The first flow's share in each period after its start.
    period_shares: Vec<f64>,
    fetch_share: f64,
    /// The time that a cold fetch waits, on average.
    mean_cold_latency: Duration,
    /// These are for the other fetches.
    refusal_count: u32,
    late_percent: f64,
    max_latency: Duration,
}

fn run_scenario(scenario: &Scenario, seed: u64) -> Results {
    let Scenario { limits, cold_fetch_rate, fetch_bytes, flows, seconds, .. } = *scenario;
    let load_start_time = Time(0) + Duration::from_secs(scenario.start_seconds);
    let (mut scheduler, mut random) = (create_scheduler(), ChaCha8Rng::seed_from_u64(seed));
    scheduler.set_append_rate(scenario.append_rate);
    scheduler.set_degraded(scenario.is_degraded);
    let mut disk = Throttle { limits, ..Throttle::default() };
    let (mut queue, mut in_flight) = (FetchQueue::default(), VecDeque::new());
    let mut results = Results { shares: vec![0.0; flows.len()], ..Results::default() };
    let get_share = |bytes| (1.0 / limits[0]).max(bytes as f64 / limits[1]) / seconds as f64;
    // The time at which each thread wakes up, and the start of its read.
    let mut threads = vec![(Time(0), None); flows.len() * THREADS_PER_FLOW];
    let mut read_counts = vec![0_usize; threads.len()];
    let mut has_spare_turns = vec![false; threads.len()];
    results.period_shares = vec![0.0; seconds as usize * 10];
    let (mut fetch_time, mut latencies, mut cold_latencies) = (Time(0), Vec::new(), Vec::new());
    let mut cores = [Core::default(); CORE_COUNT];
    let end_time = load_start_time + Duration::from_secs(seconds);
    for now in (0..end_time.0).step_by(TICK.as_nanos() as usize).map(Time) {
        let cold_fetch_rate = if now < load_start_time { 0.0 } else { cold_fetch_rate };
        let fetch_rate = scenario.fetch_rate + cold_fetch_rate;
        let earlier_limits = scenario.earlier_limits.filter(|_| now < Time(3_000_000_000));
        disk.limits = earlier_limits.unwrap_or(limits);
        if scenario.has_writes && now.0.is_multiple_of(1_000_000) {
            scheduler.record_latency(Foreground::WalWrite, Duration::from_micros(500), now);
        }
        if random.random_bool(TICK.div_duration_f64(scenario.noise_interval)) {
            disk.free_time = disk.free_time.max(now) + Duration::from_millis(20);
        }
        while fetch_rate > 0.0 && fetch_time <= now {
            let is_cold = cold_fetch_rate > 0.0 && random.random_bool(cold_fetch_rate / fetch_rate);
            let class = if is_cold { ReadClass::Recovery } else { ReadClass::Demand };
            queue.push_reads(class, [((now, is_cold), fetch_bytes)]);
            fetch_time =
                fetch_time + Duration::from_secs_f64(-random.random::<f64>().ln() / fetch_rate);
        }
        let is_running = (cores.each_mut())
            .map(|core| core.poll_availability(scenario.steal_share, &mut random, now));
        if is_running[0] {
            while let Some(((arrival, is_cold), start, _)) =
                in_flight.pop_front_if(|(_, _, end)| *end <= now)
            {
                queue.handle_completion(now.duration_since(start));
                scheduler.record_latency(Foreground::Fetch, now.duration_since(start), now);
                scheduler.record_read(fetch_bytes, now.duration_since(start), now);
                if arrival < load_start_time {
                    continue;
                }
                let latencies = if is_cold { &mut cold_latencies } else { &mut latencies };
                latencies.push(now.duration_since(arrival));
                results.fetch_share += get_share(fetch_bytes);
            }
            while let Some(arrival) = queue.poll_read(&mut scheduler, now) {
                in_flight.push_back((arrival, now, disk.submit_read(fetch_bytes, now)));
            }
            while let Some((_, is_cold)) = queue.poll_refusal() {
                scheduler.record_refusal(now);
                results.refusal_count += u32::from(!is_cold);
            }
        }
        let has_work = (now.0 / 1_000_000_000).is_multiple_of(scenario.period_seconds)
            && (now >= load_start_time || earlier_limits.is_some());
        for (index, (wake_time, start_time)) in threads.iter_mut().enumerate() {
            let (flow, bulk_bytes) = flows[index / THREADS_PER_FLOW];
            let get_size = |count: usize| {
                if (count + index).is_multiple_of(scenario.key_read_count + 1) {
                    bulk_bytes
                } else {
                    KEY_BYTES
                }
            };
            if now < *wake_time || !is_running[index % CORE_COUNT] {
                continue;
            }
            if let Some(start_time) = start_time.take() {
                let byte_count = get_size(read_counts[index]);
                read_counts[index] += 1;
                scheduler.record_read(byte_count, now.duration_since(start_time), now);
                let share = if now < load_start_time { 0.0 } else { get_share(byte_count) };
                results.shares[index / THREADS_PER_FLOW] += share;
                if index < THREADS_PER_FLOW {
                    let period =
                        now.duration_since(load_start_time).div_duration_f64(REFILL_PERIOD);
                    results.period_shares[period as usize] += share * (seconds * 10) as f64;
                }
            } else if index % THREADS_PER_FLOW == (now.0 / 1_000_000) as usize % THREADS_PER_FLOW {
                // Only the thread whose turn it is sleeps.
                scheduler.record_wakeup_delay(now.duration_since(*wake_time), now);
            }
            if !has_work {
                *wake_time = Time(now.0.next_multiple_of(1_000_000_000));
                continue;
            }
            let byte_count = get_size(read_counts[index]);
            let needs_turn = scenario.has_writes && !has_spare_turns[index];
            let spare_wait =
                needs_turn.then(|| scheduler.poll_transfer(flow, byte_count, now)).flatten();
            let wait = spare_wait.or_else(|| scheduler.poll_read(flow, byte_count, now));
            has_spare_turns[index] = spare_wait.is_none() && wait.is_some();
            match wait {
                Some(wait) => *wake_time = now + wait,
                None => (*wake_time, *start_time) = (disk.submit_read(byte_count, now), Some(now)),
            }
        }
    }
    results.mean_cold_latency =
        cold_latencies.iter().sum::<Duration>() / cold_latencies.len().max(1) as u32;
    let late_count = latencies.iter().filter(|latency| latency.as_millis() >= 50).count();
    results.late_percent = 100.0 * late_count as f64 / latencies.len().max(1) as f64;
    results.max_latency = latencies.into_iter().max().unwrap_or_default();
    results.period_shares.truncate(20);
    println!("{limits:?}, {} fetches/s, {:?}: {results:.2?}", scenario.fetch_rate, flows.first());
    results
}

#[test]
fn background_reads_use_most_of_a_limited_disk_and_make_no_fetch_late() {
    for class in [ReadClass::Recovery, ReadClass::Maintenance] {
        for flow in [(Flow::Keys(class), KEY_BYTES), (Flow::Scan(class), SCAN_BYTES)] {
            for (limits, fetch_rate) in [(CLOUD_VOLUME, 250.0), (SMALL_VOLUME, 12.0)] {
                for seed in 0..3 {
                    let scenario =
                        Scenario { limits, fetch_rate, flows: &[flow], ..QUIET_SCENARIO };
                    let results = run_scenario(&scenario, seed);
                    // One scan read takes a fifth of the small volume's allowance.
                    let max_percent = if limits == CLOUD_VOLUME { 0.0 } else { 0.5 };
                    assert!(results.late_percent <= max_percent && results.refusal_count == 0);
                    assert!(results.shares[0] > 0.8);
                }
            }
        }
    }
}

#[test]
fn each_priority_excludes_the_lower_ones() {
    let flows = [
        (Flow::Keys(ReadClass::Demand), SCAN_BYTES),
        (Flow::Keys(ReadClass::Recovery), KEY_BYTES),
        (Flow::Keys(ReadClass::Planned), KEY_BYTES),
        (Flow::Scan(ReadClass::Planned), SCAN_BYTES),
        (Flow::Keys(ReadClass::Maintenance), KEY_BYTES),
        (Flow::HotCopy, KEY_BYTES),
        (Flow::Scan(ReadClass::Recovery), SCAN_BYTES),
        (Flow::Scrub, SCAN_BYTES),
    ];
    for index in 0..flows.len() {
        let scenario = Scenario { fetch_rate: 50.0, flows: &flows[index..], ..QUIET_SCENARIO };
        let Results { shares, late_percent, .. } = run_scenario(&scenario, 0);
        assert!(late_percent < 0.5);
        assert!(shares[0] > 0.8 && shares[1..].iter().all(|share| (0.001..0.05).contains(share)));
    }
}

#[test]
fn log_reads_and_compaction_keep_up_with_the_appends() {
    // Beside the hot keys of claimed slots, compaction has a floor only once it lags.
    for (class, compaction) in
        [(ReadClass::Planned, Flow::Compaction), (ReadClass::Recovery, Flow::LaggingCompaction)]
    {
        let flows = [
            (Flow::Keys(class), SCAN_BYTES),
            (Flow::Read(ReadClass::Maintenance), SCAN_BYTES),
            (compaction, SCAN_BYTES),
        ];
        let scenario =
            Scenario { fetch_rate: 50.0, flows: &flows, append_rate: 5e6, ..QUIET_SCENARIO };
        let results = run_scenario(&scenario, 0);
        assert!(
            results.shares[1] * CLOUD_VOLUME[1] > 14e6
                && results.shares[2] * CLOUD_VOLUME[1] > 24e6
        );
    }
}

#[test]
fn floors_above_the_limit_do_not_starve_fetches() {
    for compaction in [Flow::Compaction, Flow::LaggingCompaction] {
        let flows = &[
            (Flow::Keys(ReadClass::Recovery), KEY_BYTES),
            (Flow::Read(ReadClass::Maintenance), SCAN_BYTES),
            (compaction, SCAN_BYTES),
        ];
        let (fetch_rate, append_rate) = (250.0, 40e6);
        let results =
            run_scenario(&Scenario { fetch_rate, flows, append_rate, ..QUIET_SCENARIO }, 0);
        assert!(results.fetch_share > 0.08 && results.refusal_count == 0);
        assert!(results.late_percent < 1.0 && results.shares[2] > 0.25);
    }
}

#[test]
fn cold_fetches_beyond_the_limit_wait_briefly_and_spare_the_other_slots() {
    let (keys, scan) = (Flow::Keys(ReadClass::Recovery), Flow::Scan(ReadClass::Recovery));
    for (flow, min_shares) in [((keys, KEY_BYTES), [0.9, 0.0]), ((scan, SCAN_BYTES), [0.7, 0.8])] {
        let scenario = Scenario {
            fetch_rate: 200.0,
            cold_fetch_rate: 6000.0,
            flows: &[flow],
            ..QUIET_SCENARIO
        };
        let results = run_scenario(&scenario, 0);
        assert!(results.late_percent < 0.5 && results.refusal_count == 0);
        assert!(results.mean_cold_latency < Duration::from_millis(6));
        assert!(results.fetch_share > min_shares[0] && results.shares[0] > min_shares[1]);
    }
}

#[test]
fn scans_that_relieve_an_overload_stay_below_a_low_limit_on_bytes() {
    for limits in [[3000.0, 100e6], [6000.0, 125e6]] {
        let scenario = Scenario {
            limits,
            fetch_rate: 200.0,
            cold_fetch_rate: 2.0 * limits[0],
            flows: &[(Flow::Scan(ReadClass::Recovery), SCAN_BYTES)],
            ..QUIET_SCENARIO
        };
        let results = run_scenario(&scenario, 0);
        assert!(results.late_percent < 0.5 && results.refusal_count == 0);
        assert!(results.shares[0] > 0.75);
    }
}

#[test]
fn scans_leave_an_overloaded_disk_to_the_fetches_of_large_keys() {
    for limits in [CLOUD_VOLUME, SMALL_VOLUME] {
        let scenario = Scenario {
            limits,
            cold_fetch_rate: 2.0 * limits[0],
            fetch_bytes: 20 << 10,
            flows: &[(Flow::Scan(ReadClass::Recovery), SCAN_BYTES)],
            seconds: 10,
            ..QUIET_SCENARIO
        };
        let results = run_scenario(&scenario, 0);
        assert!(results.fetch_share > 0.85 && results.shares[0] > 0.005);
    }
}

#[test]
fn stalls_with_another_cause_leave_a_fast_disk_usable() {
    for interval_ms in [100, 300, 1000, 3000] {
        for fetch_rate in [10.0, 20e3] {
            let noise_interval = Duration::from_millis(interval_ms);
            let flows = &[(Flow::Scan(ReadClass::Maintenance), SCAN_BYTES)];
            let scenario = Scenario {
                limits: FAST_DISK,
                fetch_rate,
                flows,
                noise_interval,
                seconds: 30,
                ..QUIET_SCENARIO
            };
            let results = run_scenario(&scenario, 0);
            // Beside many fetches, a stall could be their fault, and the scan keeps only its floor.
            let min_rate = if fetch_rate < 100.0 { FAST_DISK[1] / 4.0 } else { 16e6 };
            assert!(results.shares[0] * FAST_DISK[1] > min_rate);
            // A disk that is stalled for a fifth of the time has backlogs by itself.
            assert!(results.refusal_count == 0 || interval_ms == 100);
        }
    }
}

#[test]
fn late_threads_are_not_taken_for_a_limit_and_hide_none() {
    for flow in [(Flow::Keys(ReadClass::Maintenance), KEY_BYTES), (Flow::Snapshot, SCAN_BYTES)] {
        let scenario =
            Scenario { fetch_rate: 250.0, flows: &[flow], steal_share: 0.4, ..QUIET_SCENARIO };
        for seed in 0..4 {
            let results = run_scenario(&scenario, seed);
            // Steal alone makes up to 0.3% of the fetches late.
            assert!(results.shares[0] > 0.75 && results.late_percent < 1.0);
        }
    }
}

#[test]
fn load_that_pauses_resumes_near_its_earlier_rate() {
    let flows = &[(Flow::Keys(ReadClass::Maintenance), KEY_BYTES)];
    let scenario = Scenario { fetch_rate: 250.0, flows, period_seconds: 2, ..QUIET_SCENARIO };
    let results = run_scenario(&scenario, 0);
    assert!(results.shares[0] > 0.35 && results.late_percent == 0.0);
}

#[test]
fn copies_get_half_of_the_disk_unless_clients_wait_for_the_other_reads() {
    let (keys, scan) =
        (|class| (Flow::Keys(class), KEY_BYTES), |class| (Flow::Scan(class), SCAN_BYTES));
    for (flow, copy, is_degraded, is_shared) in [
        (keys(ReadClass::Recovery), Flow::Snapshot, true, false),
        (keys(ReadClass::Planned), Flow::Snapshot, true, true),
        (scan(ReadClass::Planned), Flow::PeerLog, true, true),
        (scan(ReadClass::Planned), Flow::Snapshot, false, false),
        (keys(ReadClass::Maintenance), Flow::Snapshot, false, true),
        (scan(ReadClass::Recovery), Flow::PeerLog, false, true),
    ] {
        let flows = &[flow, (copy, SCAN_BYTES)];
        let results =
            run_scenario(&Scenario { fetch_rate: 250.0, flows, is_degraded, ..QUIET_SCENARIO }, 0);
        assert!(results.late_percent < 0.5 && results.refusal_count == 0);
        match is_shared {
            true => assert!(results.shares.iter().all(|&share| share > 0.4)),
            false => assert!(results.shares[0] > 0.8),
        }
    }
}

/// A load of hot keys in bulk reads, after 5 s with only fetches and WAL writes.
fn create_hot_key_scenario(flows: &[(Flow, usize)], divisor: f64) -> Scenario<'_> {
    let is_claimed = flows[0].0 == Flow::Keys(ReadClass::Recovery);
    Scenario {
        limits: CLOUD_VOLUME.map(|limit| limit / divisor),
        fetch_rate: 250.0 / divisor,
        cold_fetch_rate: if is_claimed { 10e3 / divisor } else { 0.0 },
        flows,
        start_seconds: 5,
        has_writes: true,
        seconds: 6,
        ..QUIET_SCENARIO
    }
}

/// The share of the bandwidth that the first flow and the fetches have used.
fn compute_byte_share(results: &Results) -> f64 {
    results.shares[0] + results.fetch_share * CLOUD_VOLUME[0] * KEY_BYTES as f64 / CLOUD_VOLUME[1]
}

#[test]
fn hot_keys_get_the_bandwidth_from_an_idle_state() {
    for class in [ReadClass::Recovery, ReadClass::Planned, ReadClass::Maintenance] {
        // Only claimed slots have cold fetches, which keep a quarter of the bytes.
        let (min_share, ramp_period_count) =
            if class == ReadClass::Recovery { (0.75, 6) } else { (0.88, 5) };
        for divisor in [1.0, 3.0, 10.0, 50.0] {
            for seed in 0..3 {
                let flows = [(Flow::Keys(class), SCAN_BYTES)];
                let results = run_scenario(&create_hot_key_scenario(&flows, divisor), seed);
                assert!(results.shares[0] > min_share && compute_byte_share(&results) > 0.9);
                assert!(results.max_latency < REFILL_PERIOD);
                // A period of the smallest volume has under two reads.
                assert!(results.period_shares[..6].iter().any(|&share| share > 0.9));
                assert!(
                    results.period_shares[..ramp_period_count].iter().any(|&share| share > 0.85)
                );
            }
        }
    }
}

#[test]
fn hot_keys_get_the_bandwidth_whatever_limit_was_found_before() {
    let flows = [(Flow::Keys(ReadClass::Recovery), SCAN_BYTES)];
    for (factor, start_seconds) in [(1.0, 5), (10.0, 5), (1.0, 30), (10.0, 30), (0.25, 30)] {
        let earlier_limits = Some(CLOUD_VOLUME.map(|limit| limit * factor));
        let scenario = create_hot_key_scenario(&flows, 1.0);
        let results = run_scenario(&Scenario { earlier_limits, start_seconds, ..scenario }, 0);
        assert!(results.shares[0] > 0.75 && compute_byte_share(&results) > 0.85);
        assert!(results.max_latency < REFILL_PERIOD);
    }
}

#[test]
fn hot_keys_of_claimed_slots_precede_their_fetches_and_scans_and_compaction() {
    let flows =
        [Flow::Keys(ReadClass::Recovery), Flow::Scan(ReadClass::Recovery), Flow::Compaction]
            .map(|flow| (flow, SCAN_BYTES));
    for (steal_share, max_late_percent) in [(0.0, 0.5), (0.3, 2.0)] {
        let scenario = create_hot_key_scenario(&flows, 1.0);
        let results = run_scenario(&Scenario { append_rate: 5e6, steal_share, ..scenario }, 0);
        assert!(results.shares[0] > 0.75 && results.late_percent < max_late_percent);
        // The other slots' fetches have a share of 0.08.
        assert!(results.fetch_share > 0.5 && results.refusal_count == 0);
    }
}

#[test]
fn single_keys_between_bulk_reads_precede_the_fetches_of_their_slots() {
    let flows = [(Flow::Keys(ReadClass::Recovery), SCAN_BYTES)];
    for divisor in [1.0, 10.0, 50.0] {
        for key_read_count in [2, 10, 50] {
            let scenario = Scenario { key_read_count, ..create_hot_key_scenario(&flows, divisor) };
            let results = run_scenario(&scenario, 0);
            assert!(results.shares[0] > 0.75 && results.late_percent == 0.0);
            assert!((0.15..0.3).contains(&results.fetch_share));
        }
    }
}

#[test]
fn late_threads_do_not_keep_hot_keys_from_a_fast_disk() {
    let flows = [(Flow::Keys(ReadClass::Maintenance), SCAN_BYTES)];
    let scenario = create_hot_key_scenario(&flows, 1.0);
    for seed in 0..4 {
        let results =
            run_scenario(&Scenario { limits: FAST_DISK, steal_share: 0.4, ..scenario }, seed);
        assert!(results.shares[0] * FAST_DISK[1] > 400e6);
    }
}
