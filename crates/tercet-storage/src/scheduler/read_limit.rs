//! Keeps all reads below a volume's limits, and divides them by strict priority
//! (`journal/read-priorities.md`).
//!
//! These limits need not affect WAL writes, and can be below the floors of the flows, so neither the
//! spare rate nor the operation limit finds them.

use std::time::Duration;

use tercet_log::Time;
use tercet_log::message::ReadClass;

use super::allowed_rate::{AllowedRate, WINDOW};
use super::wakeup_delay::WakeupDelays;
use super::{Flow, MAX_WAIT, MEGABYTE, RateClock};

const INITIAL_READ_RATE: f64 = 100.0;
const INITIAL_BYTE_RATE: f64 = 4.0 * MEGABYTE;
/// A stall counts against the byte rate if reads are larger than this on average. Cloud volumes have
/// about this ratio between their limits.
const MIN_LARGE_READ_BYTES: f64 = 40e3;
/// Factors for each window. A volume that refills its allowance every 100 ms stalls for about 35 ms
/// when a rate with `GROWTH` passes its limit.
const GROWTH: f64 = 1.1;
const GROWTH_FOR_RECOVERY: f64 = 1.2;
const GROWTH_WITHOUT_FETCHES: f64 = 1.5;
const FETCH_IDLE_DURATION: Duration = Duration::from_secs(2);
const DEMAND_DURATION: Duration = Duration::from_millis(300);
/// A read is a stall if it takes this long, and `STALL_FACTOR` times as long as the fastest, besides
/// the time for which its thread may have waited for a core.
const MIN_STALL: Duration = Duration::from_millis(15);
const STALL_FACTOR: u32 = 4;
/// How much further than all other reads fetches may run ahead of the rates.
const FETCH_LEAD: Duration = Duration::from_millis(10);
/// A thread that was told to wait polls again within this much more time.
const POLL_DELAY: Duration = Duration::from_millis(2);
/// The share of the reads that each flow gets whatever its priority.
const MIN_SHARE: f64 = 0.01;
/// The most of the byte rate that one flow gets ahead of its priority. Appends can need more than the
/// disk has.
const MAX_FLOOR_SHARE: f64 = 1.0 / 3.0;
/// The share of the reads that fetches get even while floors exceed the rates.
const MIN_FETCH_SHARE: f64 = 0.5;
/// While fetches are refused, only scans can end the overload: one read has up to a thousand keys.
/// With this share they use the bandwidth of a volume of 3,000 IOPS and 125 MB/s.
const OVERLOAD_SCAN_SHARE: f64 = 1.0 / 3.0;
/// On a volume with less bandwidth for each read, they take at most this share of the bytes.
const MAX_RELIEF_BYTE_SHARE: f64 = 0.85;
/// A copy can claim its share of the reads of this time, which covers its waits.
const MAX_COPY_CREDIT_SECONDS: f64 = 0.05;

pub(super) struct ReadLimit {
    /// Of reads and of bytes.
    rates: [AllowedRate; 2],
    min_latency: Duration,
    pub wakeup_delays: WakeupDelays,
    /// By priority, until when a read waits for the rates.
    waiting_deadlines: [Time; Flow::PRIORITY_COUNT],
    /// By flow, the clock of the reads that need not wait.
    floor_clocks: [RateClock; Flow::COUNT],
    fetch_clock: RateClock,
    /// The disk's time that has gone to the flows with which copies share it, less that of copies.
    copy_credit_seconds: f64,
    /// The priority of a copy that has credit.
    pub copy_priority: usize,
    /// Until these times, reads count as delayed, a recovery as delayed, and fetches as active.
    demand_deadline: Time,
    recovery_deadline: Time,
    fetch_deadline: Time,
}

impl ReadLimit {
    pub fn new(now: Time) -> Self {
        Self {
            rates: [INITIAL_READ_RATE, INITIAL_BYTE_RATE].map(|rate| AllowedRate::new(rate, now)),
            min_latency: Duration::from_secs(1),
            wakeup_delays: WakeupDelays::default(),
            waiting_deadlines: Default::default(),
            floor_clocks: Default::default(),
            fetch_clock: RateClock::default(),
            copy_credit_seconds: 0.0,
            copy_priority: Flow::MOVE_SHARE_PRIORITY,
            demand_deadline: Time(0),
            recovery_deadline: Time(0),
            fetch_deadline: Time(0),
        }
    }

    /// Spares compaction a slow start.
    pub fn set_required_byte_rate(&mut self, rate: f64) {
        self.rates[1].required_rate = rate;
    }

    pub fn poll_rates(&mut self, now: Time) -> [f64; 2] {
        self.finish_windows(now);
        self.rates.each_ref().map(AllowedRate::get_rate)
    }

    fn finish_windows(&mut self, now: Time) {
        let growth = if now >= self.fetch_deadline {
            GROWTH_WITHOUT_FETCHES
        } else if now < self.recovery_deadline {
            GROWTH_FOR_RECOVERY
        } else {
            GROWTH
        };
        self.rates.iter_mut().for_each(|rate| rate.finish_windows(growth, now));
    }

    /// Returns the wait of a read that may run `lead` ahead of the rates for which `is_binding` holds.
    fn poll_wait(
        &mut self,
        lead: Duration,
        is_binding: impl Fn(&AllowedRate) -> bool,
        now: Time,
    ) -> Duration {
        self.finish_windows(now);
        if self.rates.iter().any(|rate| !rate.get_wait(now + lead).is_zero()) {
            self.demand_deadline = now + DEMAND_DURATION;
        }
        let rates = self.rates.iter_mut().filter(|rate| is_binding(rate));
        let waits = rates.map(|rate| (rate.get_wait(now + lead), rate));
        let longest = waits.filter(|(wait, _)| !wait.is_zero()).max_by_key(|(wait, _)| *wait);
        longest.map_or(Duration::ZERO, |(wait, rate)| {
            rate.record_exhaustion(now);
            wait
        })
    }

    fn charge_read(&mut self, byte_count: usize, now: Time) {
        self.rates[0].charge_units(1, now);
        self.rates[1].charge_units(byte_count, now);
    }

    /// A fetch waits only if it `is_paced`, since a limit can be mistaken.
    pub fn get_fetch_wait(&mut self, is_paced: bool, now: Time) -> Duration {
        self.fetch_deadline = now + FETCH_IDLE_DURATION;
        if !is_paced {
            return Duration::ZERO;
        }
        self.rates.iter_mut().for_each(|rate| rate.skip_slow_start(now));
        let is_binding =
            |rate: &AllowedRate| rate.has_limit(now) || rate.has_decreased_recently(now);
        self.poll_wait(FETCH_LEAD, is_binding, now).min(self.fetch_clock.get_wait(now))
    }

    pub fn start_fetch_read(&mut self, byte_count: usize, now: Time) {
        self.finish_windows(now);
        self.fetch_clock.0 = self.fetch_clock.0.min(now + MAX_WAIT);
        self.fetch_clock.charge_units(1, MIN_FETCH_SHARE * self.rates[0].get_rate(), now);
        self.charge_read(byte_count, now);
    }

    pub fn record_fetch_backlog(&mut self, now: Time) {
        self.waiting_deadlines[0] = now + POLL_DELAY;
    }

    /// Admits a read, or else returns the time after which to call again. `floor` is the bytes per
    /// second that `flow` needs to keep up with the appends.
    pub fn poll_read(
        &mut self,
        flow: Flow,
        byte_count: usize,
        floor: f64,
        is_overloaded: bool,
        now: Time,
    ) -> Option<Duration> {
        let has_credit = flow.is_copy() && self.copy_credit_seconds > 0.0 && !is_overloaded;
        let priority = if has_credit { self.copy_priority } else { flow.get_priority() };
        let index = flow.get_index();
        let higher_deadlines = self.waiting_deadlines[..priority].iter();
        let mut wait = higher_deadlines.max().map_or(Duration::ZERO, |end| end.duration_since(now));
        if wait.is_zero() {
            // A command does not wait for a slow start.
            let is_demanded = flow.get_class() == ReadClass::Demand;
            if is_demanded {
                self.rates.iter_mut().for_each(|rate| rate.skip_slow_start(now));
            }
            wait = self.poll_wait(Duration::ZERO, |rate| !is_demanded || rate.has_limit(now), now);
            if !wait.is_zero() && flow.get_class() == ReadClass::Recovery {
                self.recovery_deadline = now + WINDOW;
            }
        }
        let floor_wait = self.floor_clocks[index].get_wait(now);
        if !wait.is_zero() && !floor_wait.is_zero() {
            let wait = wait.min(floor_wait).min(MAX_WAIT);
            self.waiting_deadlines[priority] = now + wait + POLL_DELAY;
            return Some(wait);
        }
        let is_relief = is_overloaded && flow == Flow::Scan(ReadClass::Recovery);
        let share = if is_relief { OVERLOAD_SCAN_SHARE } else { MIN_SHARE };
        let floor = match flow {
            // A claim or a commit waits for it.
            Flow::Read(ReadClass::Demand) => f64::INFINITY,
            _ => floor.min(MAX_FLOOR_SHARE * self.rates[1].get_rate()),
        };
        let [reads, bytes] = &self.rates;
        let mut read_rate = share * reads.get_rate();
        if is_relief && (bytes.has_limit(now) || bytes.has_decreased_recently(now)) {
            read_rate = read_rate.min(MAX_RELIEF_BYTE_SHARE * bytes.get_rate() / byte_count as f64);
        }
        let read_rate = read_rate.max(floor / byte_count as f64);
        // Reads at the flow's priority count toward its floor too.
        self.floor_clocks[index].0 = self.floor_clocks[index].0.min(now + MAX_WAIT);
        self.floor_clocks[index].charge_units(1, read_rate, now);
        self.waiting_deadlines[priority] = now;
        self.charge_read(byte_count, now);
        self.update_copy_credit(flow, byte_count);
        None
    }

    /// A read costs its share of the rate that such reads would reach first.
    fn update_copy_credit(&mut self, flow: Flow, byte_count: usize) {
        let [read_rate, byte_rate] = self.rates.each_ref().map(AllowedRate::get_rate);
        let seconds = (1.0 / read_rate).max(byte_count as f64 / byte_rate);
        let credit = &mut self.copy_credit_seconds;
        if flow.is_copy() {
            *credit = (*credit - seconds).max(-seconds);
        } else if flow.get_priority() > self.copy_priority {
            *credit = (*credit + seconds).min(MAX_COPY_CREDIT_SECONDS.max(seconds));
        }
    }

    /// Call it at the end of each read, of any class.
    pub fn record_read(&mut self, byte_count: usize, latency: Duration, now: Time) {
        self.finish_windows(now);
        self.rates[0].record_completion(1);
        self.rates[1].record_completion(byte_count);
        self.min_latency = self.min_latency.min(latency);
        let min_stall = MIN_STALL.max(self.min_latency * STALL_FACTOR);
        if latency >= min_stall && latency - min_stall >= self.wakeup_delays.compute_allowance(now)
        {
            let [reads, bytes] = self.rates.each_ref().map(|rate| rate.measure_used_rate(now));
            let rate = &mut self.rates[usize::from(bytes > reads * MIN_LARGE_READ_BYTES)];
            rate.handle_stall(latency, now < self.demand_deadline, now);
        }
    }
}
