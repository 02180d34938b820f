//! Keeps all reads below a volume's limits, and divides them by strict priority
//! (`journal/read-priorities.md`).
//!
//! These limits need not affect WAL writes, and can be below the floors of the flows, so neither the
//! spare rate nor the operation limit finds them.

use std::ops::Range;
use std::time::Duration;

use tercet_log::Time;
use tercet_log::message::ReadClass;

use super::allowed_rate::{AllowedRate, CAUTIOUS_GROWTH, DEMAND_DURATION};
use super::wakeup_delay::WakeupDelays;
use super::{Flow, MAX_CREDIT, MAX_WAIT, MEGABYTE, MIN_BULK_BYTES, RateClock, subtract_duration};

const INITIAL_READ_RATE: f64 = 100.0;
const INITIAL_BYTE_RATE: f64 = 4.0 * MEGABYTE;
/// A stall counts against the byte rate if reads are larger than this on average. Cloud volumes have
/// about this ratio between their limits.
const MIN_LARGE_READ_BYTES: f64 = 40e3;
/// Factors for each window. With `GROWTH_FOR_HOT_KEYS`, a volume that refills its allowance every
/// 100 ms stalls once for up to 80 ms if its limit is unknown.
const GROWTH_FOR_RECOVERY: f64 = 1.2;
const GROWTH_WITHOUT_FETCHES: f64 = 1.5;
const GROWTH_FOR_HOT_KEYS: f64 = 2.5;
const FETCH_IDLE_DURATION: Duration = Duration::from_secs(2);
/// A read is a stall if it takes this long, and `STALL_FACTOR` times as long as the fastest, besides
/// the time for which its thread may have waited for a core.
const MIN_STALL: Duration = Duration::from_millis(15);
const STALL_FACTOR: u32 = 4;
/// While a read has been unanswered for a time in this range, further bulk reads would only queue
/// ahead of the fetches. The end covers a read that was admitted and then cancelled.
const BLOCKING_SILENCE: Range<Duration> = Duration::from_millis(5)..Duration::from_millis(200);
/// How much further than all other reads fetches may run ahead of the rates.
const FETCH_LEAD: Duration = Duration::from_millis(10);
/// A thread that was told to wait polls again within this much more time.
const POLL_DELAY: Duration = Duration::from_millis(2);
/// The share of the rates that each flow gets whatever its priority.
const MIN_SHARE: f64 = 0.01;
/// The most of the byte rate that one flow gets ahead of its priority. Appends can need more than the
/// disk has.
const MAX_FLOOR_SHARE: f64 = 1.0 / 3.0;
/// The share of the reads that fetches get even while floors exceed the rates.
const MIN_FETCH_SHARE: f64 = 0.5;
/// The shares of the reads and of the bytes that loading slots' fetches keep beside a bulk load of their
/// hot keys. A fetch saves one request, and a bulk read saves hundreds.
const LOADING_FETCH_SHARES: [f64; 2] = [0.1, 0.25];
/// A load of hot copies also reads single keys. With more in a row it has no copies, and fetches, which
/// read the keys that are needed first, are worth more.
const MAX_SMALL_READ_COUNT: u32 = 200;
/// While fetches are refused, only scans can end the overload: one read has up to a thousand keys.
/// With this share they use the bandwidth of a volume of 3,000 IOPS and 125 MB/s.
const OVERLOAD_SCAN_SHARE: f64 = 1.0 / 3.0;
/// On a volume with less bandwidth for each read, they take at most this share of the bytes.
const MAX_RELIEF_BYTE_SHARE: f64 = 0.85;
/// Both shares fall to nothing as the mean read of a fetch grows through this range. A scan's read then has
/// only a few keys, which may be unused, while fetches load the missing ones at much of the bandwidth.
const RELIEF_FETCH_BYTES: Range<f64> = 8192.0..16384.0;
const FETCH_SIZE_SMOOTHING: f64 = 1.0 / 64.0;
/// A copy can claim its share of the reads of this time, which covers its waits.
const MAX_COPY_CREDIT_SECONDS: f64 = 0.05;

pub(super) struct ReadLimit {
    /// Of reads and of bytes.
    rates: [AllowedRate; 2],
    min_latency: Duration,
    /// The first start of a read since the last completion.
    unanswered_time: Option<Time>,
    /// The latest start of any completed read.
    answered_time: Time,
    pub wakeup_delays: WakeupDelays,
    /// By priority, until when a read waits for the rates.
    waiting_deadlines: [Time; Flow::PRIORITY_COUNT],
    /// By flow, the clock of the reads that need not wait.
    floor_clocks: [RateClock; Flow::COUNT],
    fetch_clock: RateClock,
    /// A moving average of the size of the fetches' reads.
    mean_fetch_bytes: f64,
    /// For `LOADING_FETCH_SHARES`.
    loading_fetch_clocks: [RateClock; 2],
    /// The reads of keys since the last bulk read of keys, or since the start of a recovery.
    small_read_count: u32,
    /// The disk's time that has gone to the flows with which copies share it, less that of copies.
    copy_credit_seconds: f64,
    /// The priority of a copy that has credit.
    pub copy_priority: usize,
    /// Until these times, a load of claimed slots' hot keys counts as running, and fetches as active.
    recovery_deadline: Time,
    fetch_deadline: Time,
}

impl ReadLimit {
    pub fn new(now: Time) -> Self {
        Self {
            rates: [INITIAL_READ_RATE, INITIAL_BYTE_RATE].map(|rate| AllowedRate::new(rate, now)),
            min_latency: Duration::from_secs(1),
            unanswered_time: None,
            answered_time: Time(0),
            wakeup_delays: WakeupDelays::default(),
            waiting_deadlines: Default::default(),
            floor_clocks: Default::default(),
            fetch_clock: RateClock::default(),
            mean_fetch_bytes: 0.0,
            loading_fetch_clocks: Default::default(),
            small_read_count: MAX_SMALL_READ_COUNT,
            copy_credit_seconds: 0.0,
            copy_priority: Flow::MOVE_SHARE_PRIORITY,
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
        self.rates.iter_mut().for_each(|rate| rate.finish_windows(now));
    }

    fn select_growth(&self, flow: Flow, now: Time) -> f64 {
        match flow {
            Flow::Keys(_) if self.small_read_count < MAX_SMALL_READ_COUNT => GROWTH_FOR_HOT_KEYS,
            _ if now >= self.fetch_deadline => GROWTH_WITHOUT_FETCHES,
            _ if flow.get_class() == ReadClass::Recovery => GROWTH_FOR_RECOVERY,
            _ => CAUTIOUS_GROWTH,
        }
    }

    /// Returns the wait of a read for the rates for which `is_binding` holds. It may use them up to
    /// `due_time`.
    fn poll_wait(
        &mut self,
        due_time: Time,
        is_binding: impl Fn(&AllowedRate) -> bool,
        growth: f64,
        now: Time,
    ) -> Duration {
        self.finish_windows(now);
        let poll_rate = |rate: &mut AllowedRate| {
            let growth = is_binding(rate).then_some(growth);
            rate.poll_wait(due_time, growth, now)
        };
        self.rates.iter_mut().map(poll_rate).fold(Duration::ZERO, Duration::max)
    }

    /// Returns the time for which the disk may still be stalled.
    fn get_stall_wait(&self, now: Time) -> Duration {
        let Some(time) = self.unanswered_time else { return Duration::ZERO };
        let min_silence = BLOCKING_SILENCE.start.max(self.min_latency * STALL_FACTOR);
        let is_stalled = (min_silence..BLOCKING_SILENCE.end).contains(&now.duration_since(time));
        if is_stalled { POLL_DELAY } else { Duration::ZERO }
    }

    fn charge_read(&mut self, byte_count: usize, now: Time) {
        self.rates[0].charge_units(1, now);
        self.rates[1].charge_units(byte_count, now);
    }

    /// Whether the hot keys of claimed slots are being loaded in bulk.
    fn is_recovering(&self, now: Time) -> bool {
        now < self.recovery_deadline && self.small_read_count < MAX_SMALL_READ_COUNT
    }

    fn is_fetch_deferred(&self, class: ReadClass, now: Time) -> bool {
        class != ReadClass::Demand && self.is_recovering(now)
    }

    /// Beyond its shares, a deferred fetch gets only what the hot keys' threads cannot catch up on.
    fn poll_deferred_fetch_wait(&mut self, now: Time) -> Duration {
        self.finish_windows(now);
        let mut max_wait = Duration::ZERO;
        for (rate, floor_clock) in self.rates.iter_mut().zip(self.loading_fetch_clocks) {
            let floor_wait = floor_clock.get_wait(now);
            if !floor_wait.is_zero() {
                let wait = rate.poll_wait(
                    subtract_duration(now, MAX_CREDIT / 2),
                    Some(GROWTH_FOR_HOT_KEYS),
                    now,
                );
                max_wait = max_wait.max(wait.min(floor_wait));
            }
        }
        max_wait
    }

    /// Any other than a deferred fetch waits only if it `is_paced`, since a limit can be mistaken.
    pub fn get_fetch_wait(&mut self, class: ReadClass, is_paced: bool, now: Time) -> Duration {
        self.fetch_deadline = now + FETCH_IDLE_DURATION;
        let stall_wait =
            if class == ReadClass::Demand { Duration::ZERO } else { self.get_stall_wait(now) };
        if self.is_fetch_deferred(class, now) {
            return self.poll_deferred_fetch_wait(now).max(stall_wait);
        }
        if !is_paced {
            return Duration::ZERO;
        }
        let wait = self.poll_wait(now + FETCH_LEAD, AllowedRate::has_stalled, CAUTIOUS_GROWTH, now);
        wait.min(self.fetch_clock.get_wait(now)).max(stall_wait)
    }

    pub fn start_fetch_read(&mut self, class: ReadClass, byte_count: usize, now: Time) {
        self.finish_windows(now);
        let [read_rate, byte_rate] = self.rates.each_ref().map(AllowedRate::get_rate);
        self.mean_fetch_bytes += (byte_count as f64 - self.mean_fetch_bytes) * FETCH_SIZE_SMOOTHING;
        self.fetch_clock.charge_floor(MIN_FETCH_SHARE * read_rate, now);
        if self.is_fetch_deferred(class, now) {
            let [read_share, byte_share] = LOADING_FETCH_SHARES;
            let [read_clock, byte_clock] = &mut self.loading_fetch_clocks;
            read_clock.charge_floor(read_share * read_rate, now);
            byte_clock.charge_floor(byte_share * byte_rate / byte_count as f64, now);
        }
        self.unanswered_time.get_or_insert(now);
        self.charge_read(byte_count, now);
    }

    /// A fetch of `class` waits for `delay`, so the reads that come after it do too.
    pub fn record_fetch_backlog(&mut self, class: ReadClass, delay: Duration, now: Time) {
        let priority =
            if self.is_fetch_deferred(class, now) { Flow::DEFERRED_FETCH_PRIORITY } else { 0 };
        self.waiting_deadlines[priority] = now + delay + POLL_DELAY;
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
        self.observe_key_read(flow, byte_count, now);
        let has_credit = flow.is_copy() && self.copy_credit_seconds > 0.0 && !is_overloaded;
        let priority = if has_credit { self.copy_priority } else { flow.get_priority() };
        let index = flow.get_index();
        // A command does not wait for a slow start.
        let is_binding =
            |rate: &AllowedRate| flow.get_class() != ReadClass::Demand || rate.has_limit();
        let growth = self.select_growth(flow, now);
        let wait = self.poll_wait(now, is_binding, growth, now).max(self.get_stall_wait(now));
        let higher_deadlines = self.waiting_deadlines[..priority].iter();
        let wait = higher_deadlines.map(|end| end.duration_since(now)).fold(wait, Duration::max);
        let floor_wait = self.floor_clocks[index].get_wait(now);
        if !wait.is_zero() && !floor_wait.is_zero() {
            let wait = wait.min(floor_wait).min(MAX_WAIT);
            self.waiting_deadlines[priority] = now + wait + POLL_DELAY;
            return Some(wait);
        }
        let floor_rate = self.compute_floor_rate(flow, byte_count, floor, is_overloaded, now);
        // Reads at the flow's priority count toward its floor too.
        self.floor_clocks[index].charge_floor(floor_rate, now);
        self.waiting_deadlines[priority] = now;
        // A witness log's records are paced in memory, so no completion need follow.
        if !matches!(flow, Flow::Read(_) | Flow::PeerLog) {
            self.unanswered_time.get_or_insert(now);
        }
        self.charge_read(byte_count, now);
        self.update_copy_credit(flow, byte_count);
        self.small_read_count =
            self.small_read_count.saturating_add(matches!(flow, Flow::Keys(_)).into());
        None
    }

    fn observe_key_read(&mut self, flow: Flow, byte_count: usize, now: Time) {
        let Flow::Keys(class) = flow else { return };
        let is_recovery = class == ReadClass::Recovery;
        if byte_count >= MIN_BULK_BYTES || (is_recovery && now >= self.recovery_deadline) {
            self.small_read_count = 0;
        }
        if is_recovery {
            self.recovery_deadline = now + DEMAND_DURATION;
        }
    }

    /// Returns the reads of `byte_count` per second that `flow` gets whatever its priority.
    fn compute_floor_rate(
        &self,
        flow: Flow,
        byte_count: usize,
        floor: f64,
        is_overloaded: bool,
        now: Time,
    ) -> f64 {
        let [reads, bytes] = &self.rates;
        let relief = match flow {
            Flow::Scan(ReadClass::Recovery) if is_overloaded && !self.is_recovering(now) => {
                let Range { start, end } = RELIEF_FETCH_BYTES;
                ((end - self.mean_fetch_bytes) / (end - start)).min(1.0)
            }
            _ => 0.0,
        };
        let [read_share, byte_share] =
            [OVERLOAD_SCAN_SHARE, MAX_RELIEF_BYTE_SHARE].map(|share| MIN_SHARE.max(share * relief));
        let byte_share = if bytes.has_stalled() { byte_share } else { f64::INFINITY };
        let floor = match flow {
            // A claim or a commit waits for it.
            Flow::Read(ReadClass::Demand) => f64::INFINITY,
            // It can wait for a recovery, and is another flow once it lags.
            Flow::Compaction if self.is_recovering(now) => 0.0,
            _ => floor.min(MAX_FLOOR_SHARE * bytes.get_rate()),
        };
        let byte_count = byte_count as f64;
        (read_share * reads.get_rate())
            .min(byte_share * bytes.get_rate() / byte_count)
            .max(floor / byte_count)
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
        self.unanswered_time = None;
        // A volume at its limit serves reads in order, so only a late thread sees its read overtaken.
        let start_time = subtract_duration(now, latency);
        let is_overtaken = start_time < self.answered_time;
        self.answered_time = self.answered_time.max(start_time);
        let min_latency = self.min_latency * STALL_FACTOR;
        if is_overtaken || latency < min_latency.max(BLOCKING_SILENCE.start) {
            return;
        }
        let [reads, bytes] = self.rates.each_ref().map(|rate| rate.measure_used_rate(now));
        let rate = &mut self.rates[usize::from(bytes > reads * MIN_LARGE_READ_BYTES)];
        rate.discard_credit(now);
        if latency >= MIN_STALL.max(min_latency) + self.wakeup_delays.compute_allowance(now) {
            rate.handle_stall(latency, now);
        }
    }
}
