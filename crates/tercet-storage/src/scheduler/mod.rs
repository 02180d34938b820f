//! Shares the disk between WAL writes, fetches and bulk transfers. It does no I/O and reads no
//! clock (`journal/storage-disk-scheduler.md`).
//!
//! WAL writes and fetches are the *foreground*, and never wait for a bulk transfer to be scheduled.
//! Bulk transfers share the *spare rate*, at which the foreground's latency stays near normal. It
//! goes to the highest priority that has work, and each flow has a floor so that it finishes.
//!
//! On a volume with a limit on operations, all three also share one rate below that limit. WAL writes
//! then form larger batches, and fetches get the operations that are left. Each read must also pass the
//! [`ReadLimit`], which can hold a flow below its floor.

mod allowed_rate;
mod fetch_queue;
mod operation_limit;
mod read_limit;
mod spare_rate;
mod wakeup_delay;

use std::time::Duration;

pub use fetch_queue::{FetchQueue, MAX_READS_IN_FLIGHT};
use operation_limit::OperationLimit;
use read_limit::ReadLimit;
pub use spare_rate::Foreground;
use spare_rate::SpareRate;
use tercet_log::Time;
use tercet_log::message::ReadClass;

const MEGABYTE: f64 = 1e6;
/// Unused rate accumulates for this long, which covers the time between two transfers.
const BURST_DURATION: Duration = Duration::from_millis(2);
/// It accumulates for this long where threads that wake up late must still reach the rate.
const MAX_CREDIT: Duration = Duration::from_millis(20);
/// A waiting transfer is polled at least this often, since rates and competitors change.
const MAX_WAIT: Duration = Duration::from_millis(10);
/// Floors can exceed a shared rate, and must leave no longer debt than this.
const MAX_DEBT: Duration = Duration::from_millis(20);
/// A smaller transfer is a lookup, and does not displace lower classes. It uses as much of the spare
/// rate as one of this size, since a disk also has a limit on operations.
const MIN_BULK_BYTES: usize = 32 << 10;
/// Rates that keep up with the appends, as multiples of their rate.
const COMPACTION_RATE_FACTOR: f64 = 5.0;
const COPY_RATE_FACTOR: f64 = 3.0;
/// The share of the cores that copies may use while there are WAL writes or fetches.
const COPY_CPU_SHARE: f64 = 0.4;
/// Above this append rate, flushes and compaction are spread out, so that few WAL writes meet them.
const MAX_IDLE_APPEND_RATE: f64 = 0.1 * MEGABYTE;
const BUSY_RATE_DIVISOR: f64 = 8.0;
const RECOVERY_FLOOR: f64 = 32.0 * MEGABYTE;
/// While fetches are refused, only loading ends the overload: one transfer has the keys of about a
/// thousand fetches. The floor is higher for this long after each refusal.
const OVERLOAD_RECOVERY_FLOOR: f64 = 128.0 * MEGABYTE;
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);
/// Longer than the pause between two requests of one load.
const RECOVERY_DURATION: Duration = Duration::from_millis(300);
/// The write and the flush.
const OPERATIONS_PER_WAL_WRITE: usize = 2;
/// Cloud volumes count a larger transfer as several operations.
const MAX_OPERATION_BYTES: usize = 256 << 10;
/// How much further than bulk transfers each may run ahead of the operation rate. Fetches thus take
/// the operations that WAL writes can save by batching.
const WAL_WRITE_LEAD: Duration = Duration::from_millis(2);
const FETCH_LEAD: Duration = Duration::from_millis(6);
/// A WAL write waits no longer than this, whatever else uses the disk.
const MAX_WAL_WAIT: Duration = Duration::from_millis(3);

/// Bulk transfers that share their limits. Those of the class `Demand` have no floor or limit, and
/// wait only for a known limit on reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// Hot keys and large keys for a compute node.
    Keys(ReadClass),
    /// Whole slots for a compute node or a backup.
    Scan(ReadClass),
    /// Log records for another node, and snapshots that a commit waits for.
    Read(ReadClass),
    /// Log records for a peer that no commit waits for.
    PeerLog,
    /// Any other snapshot for a peer, or the digests that confirm one.
    Snapshot,
    /// What this node copies from its peers.
    CatchUp,
    /// Flushes and compaction.
    Compaction,
    /// Compaction while the garbage exceeds its budget.
    LaggingCompaction,
    /// Compaction that frees a full disk.
    Reclamation,
    Scrub,
    /// The comparison that ends the second read of each fetch, after a restart.
    Confirmation,
    /// The updates of hot copies.
    HotCopy,
}

impl Flow {
    pub const COUNT: usize = 21;
    const PRIORITY_COUNT: usize = 13;
    /// For the fetches of loading slots, while their hot keys are read in bulk.
    const DEFERRED_FETCH_PRIORITY: usize = 3;
    /// A copy has one of these priorities for half of the disk, since the other loads can last for
    /// hours. The first applies while slots have only two replicas.
    const REPAIR_SHARE_PRIORITY: usize = 4;
    const MOVE_SHARE_PRIORITY: usize = 7;

    /// The result is less than [`Self::COUNT`].
    pub fn get_index(self) -> usize {
        match self {
            Self::Keys(class) => class as usize,
            Self::Scan(class) => 4 + class as usize,
            Self::Read(class) => 8 + class as usize,
            Self::CatchUp => 12,
            Self::Compaction => 13,
            Self::LaggingCompaction => 14,
            Self::Scrub => 15,
            Self::Confirmation => 16,
            Self::Snapshot => 17,
            Self::PeerLog => 18,
            Self::Reclamation => 19,
            Self::HotCopy => 20,
        }
    }

    fn get_class(self) -> ReadClass {
        match self {
            Self::Keys(class) | Self::Scan(class) | Self::Read(class) => class,
            Self::PeerLog
            | Self::Snapshot
            | Self::CatchUp
            | Self::LaggingCompaction
            | Self::Reclamation => ReadClass::Planned,
            Self::Compaction | Self::Scrub | Self::Confirmation | Self::HotCopy => {
                ReadClass::Maintenance
            }
        }
    }

    /// Whether it brings a replica up to date.
    fn is_copy(self) -> bool {
        self == Self::PeerLog || self.is_bulk_copy()
    }

    pub fn is_bulk_copy(self) -> bool {
        matches!(self, Self::Snapshot | Self::CatchUp)
    }

    /// Lower values come first. 0 is for fetches.
    fn get_priority(self) -> usize {
        match (self, self.get_class()) {
            (_, ReadClass::Demand) => 1,
            (Self::Keys(_) | Self::Read(_), ReadClass::Recovery) => 2,
            (Self::Keys(_), ReadClass::Planned) => 5,
            // While a load grows, successors always have new hot keys, and the owners need relief.
            (Self::Scan(_), ReadClass::Planned) => 6,
            (Self::Keys(_), ReadClass::Maintenance) => 8,
            // Scans can last for hours, and the copies would decay.
            (Self::HotCopy, _) => 9,
            (_, ReadClass::Recovery) => 10,
            (_, ReadClass::Planned) => 11,
            (_, ReadClass::Maintenance) => 12,
        }
    }
}

/// The operator's limits, in bytes per second, and the cores that the process may use.
#[derive(Clone, Copy, Debug)]
pub struct RateLimits {
    pub background: f64,
    pub catch_up: f64,
    pub scrub: f64,
    pub core_count: f64,
}

fn subtract_duration(time: Time, duration: Duration) -> Time {
    Time(time.0.saturating_sub(duration.as_nanos() as u64))
}

/// The time until which a rate is used up.
#[derive(Clone, Copy, Default)]
struct RateClock(Time);

impl RateClock {
    fn get_wait(self, now: Time) -> Duration {
        self.0.duration_since(now).saturating_sub(BURST_DURATION)
    }

    fn charge_units(&mut self, count: usize, rate: f64, now: Time) {
        self.0 = self.0.max(now) + Duration::from_secs_f64(count as f64 / rate);
    }

    /// Charges one read to a floor, which reads beyond it put only briefly in debt.
    fn charge_floor(&mut self, read_rate: f64, now: Time) {
        self.0 = self.0.min(now + MAX_WAIT);
        self.charge_units(1, read_rate, subtract_duration(now, MAX_CREDIT));
    }

    /// For a rate that floors can exceed.
    fn limit_debt(&mut self, now: Time) {
        self.0 = self.0.min(now + MAX_DEBT);
    }
}

pub struct DiskScheduler {
    limits: RateLimits,
    append_rate: f64,
    spare_rate: SpareRate,
    spare_clock: RateClock,
    operation_limit: OperationLimit,
    operation_clock: RateClock,
    read_limit: ReadLimit,
    /// The time until which the copies' share of the cores is used up.
    copy_cpu_time: Time,
    overload_end_time: Time,
    /// Until when the keys of a claimed slot count as being loaded.
    recovery_end_time: Time,
    /// By flow, the clocks of its floor and of its limit.
    flow_clocks: [[RateClock; 2]; Flow::COUNT],
    /// By priority, until when it counts as having work.
    active_deadlines: [Time; Flow::PRIORITY_COUNT],
}

impl DiskScheduler {
    pub fn new(limits: RateLimits, now: Time) -> Self {
        Self {
            limits,
            append_rate: 0.0,
            spare_rate: SpareRate::new(now),
            spare_clock: RateClock::default(),
            operation_limit: OperationLimit::new(),
            operation_clock: RateClock::default(),
            read_limit: ReadLimit::new(now),
            copy_cpu_time: Time(0),
            overload_end_time: Time(0),
            recovery_end_time: Time(0),
            flow_clocks: Default::default(),
            active_deadlines: Default::default(),
        }
    }

    pub fn set_append_rate(&mut self, bytes_per_second: f64) {
        self.append_rate = bytes_per_second;
        self.read_limit.set_required_byte_rate(bytes_per_second * COMPACTION_RATE_FACTOR);
    }

    /// States whether a peer is down or lags, so that copies restore a third replica.
    pub fn set_degraded(&mut self, is_degraded: bool) {
        self.read_limit.copy_priority =
            if is_degraded { Flow::REPAIR_SHARE_PRIORITY } else { Flow::MOVE_SHARE_PRIORITY };
    }

    /// Admits the next step of a copy, whose last one took `cpu_time`, or else returns the time after
    /// which to call again. The steps of many threads would otherwise occupy all cores at once.
    pub fn poll_copy_step(&mut self, cpu_time: Duration, now: Time) -> Option<Duration> {
        if self.spare_rate.poll_rate(now).is_infinite() {
            return None;
        }
        let wait = self.copy_cpu_time.duration_since(now);
        if !wait.is_zero() {
            return Some(wait);
        }
        let duration = cpu_time.div_f64(self.limits.core_count * COPY_CPU_SHARE).min(MAX_DEBT);
        self.copy_cpu_time = now + duration;
        None
    }

    pub fn record_latency(&mut self, kind: Foreground, latency: Duration, now: Time) {
        self.spare_rate.record_latency(kind, latency, now);
        // Counted at completion, because the number of reads in flight varies between stalls.
        if let Foreground::Fetch = kind {
            return self.operation_limit.record_operations(1);
        }
        self.operation_limit.record_operations(OPERATIONS_PER_WAL_WRITE);
        self.charge_operations(OPERATIONS_PER_WAL_WRITE, now);
        if self.operation_limit.handle_wal_write(latency, now) {
            // The reads that queued during the stall would empty the bucket again.
            self.operation_clock.0 = now + latency.min(MAX_DEBT);
        }
    }

    /// Call it at the end of each read, of a fetch or of any flow.
    pub fn record_read(&mut self, byte_count: usize, latency: Duration, now: Time) {
        self.read_limit.record_read(byte_count, latency, now);
    }

    /// Call it after each wait that a poll has returned, with the time by which it was exceeded.
    pub fn record_wakeup_delay(&mut self, delay: Duration, now: Time) {
        self.read_limit.wakeup_delays.record_delay(delay, now);
    }

    pub fn record_refusal(&mut self, now: Time) {
        self.overload_end_time = now + OVERLOAD_DURATION;
    }

    fn is_overloaded(&self, now: Time) -> bool {
        now < self.overload_end_time
    }

    /// Whether holding back or refusing a fetch costs little: others are being refused anyway, or a
    /// claimed slot's hot keys are loading, and take the reads that fetches leave.
    fn can_shed_fetches(&self, now: Time) -> bool {
        self.is_overloaded(now) || now < self.recovery_end_time
    }

    fn charge_operations(&mut self, count: usize, now: Time) {
        if let Some(rate) = self.operation_limit.get_rate(now) {
            self.operation_clock.charge_units(count, rate, now);
            self.operation_clock.limit_debt(now);
        }
    }

    /// For how long the next batch gathers requests, after a WAL write that ended at `now`.
    pub fn get_wal_wait(&self, now: Time) -> Duration {
        self.operation_clock.get_wait(now + WAL_WRITE_LEAD).min(MAX_WAL_WAIT)
    }

    /// Admits one read of a fetch, or else returns the time after which to call again.
    fn poll_fetch_read(
        &mut self,
        class: ReadClass,
        byte_count: usize,
        now: Time,
    ) -> Option<Duration> {
        // A limit on all operations covers the reads, and a second margin would only refuse more.
        let is_paced = (class != ReadClass::Demand || self.can_shed_fetches(now))
            && self.operation_limit.get_rate(now).is_none();
        let wait = self.read_limit.get_fetch_wait(class, is_paced, now);
        let wait = wait.max(self.operation_clock.get_wait(now + FETCH_LEAD));
        if !wait.is_zero() {
            return Some(wait);
        }
        self.charge_operations(1, now);
        self.read_limit.start_fetch_read(class, byte_count, now);
        None
    }

    /// Admits one read of `flow`, or else returns the time after which to call again.
    pub fn poll_read(&mut self, flow: Flow, byte_count: usize, now: Time) -> Option<Duration> {
        if flow == Flow::Keys(ReadClass::Recovery) {
            self.recovery_end_time = now + RECOVERY_DURATION;
        }
        let floor = match flow {
            Flow::LaggingCompaction | Flow::Reclamation => f64::INFINITY,
            Flow::Read(_) | Flow::PeerLog | Flow::Snapshot => self.append_rate * COPY_RATE_FACTOR,
            Flow::Compaction => self.append_rate * COMPACTION_RATE_FACTOR,
            _ => 0.0,
        };
        self.read_limit.poll_read(flow, byte_count, floor, self.is_overloaded(now), now)
    }

    /// The spare rate, and the rates of reads and of their bytes that the disk is allowed.
    pub fn poll_allowed_rates(&mut self, now: Time) -> [f64; 3] {
        let [read_rate, byte_rate] = self.read_limit.poll_rates(now);
        [self.spare_rate.get_busy_rate(), read_rate, byte_rate]
    }

    /// The floor and the limit of `flow`, in bytes per second.
    pub fn get_rates(&self, flow: Flow) -> (f64, f64) {
        let copy_rate = (self.append_rate * COPY_RATE_FACTOR).max(8.0 * MEGABYTE);
        let compaction_rate = (self.append_rate * COMPACTION_RATE_FACTOR).max(4.0 * MEGABYTE);
        let divisor = if self.append_rate > MAX_IDLE_APPEND_RATE { BUSY_RATE_DIVISOR } else { 1.0 };
        let background_rate =
            (self.limits.background / divisor).max(self.append_rate * COMPACTION_RATE_FACTOR);
        let (floor, limit) = match flow {
            Flow::Keys(class) | Flow::Scan(class) | Flow::Read(class) => match class {
                ReadClass::Demand => (f64::INFINITY, f64::INFINITY),
                ReadClass::Recovery => (copy_rate.max(RECOVERY_FLOOR), f64::INFINITY),
                ReadClass::Planned => (copy_rate, f64::INFINITY),
                // A continuous backup must read the log as fast as it grows.
                ReadClass::Maintenance => (copy_rate / 2.0, f64::INFINITY),
            },
            Flow::PeerLog | Flow::HotCopy => (copy_rate, f64::INFINITY),
            Flow::CatchUp => (copy_rate, self.limits.catch_up),
            // A source sends about half of what it reads, and compares the rest for the other source.
            Flow::Snapshot => (copy_rate, 2.0 * self.limits.catch_up),
            Flow::Compaction => (compaction_rate, background_rate),
            Flow::LaggingCompaction => (f64::INFINITY, 2.0 * background_rate),
            Flow::Reclamation => {
                (2.0 * background_rate, 2.0 * background_rate.max(self.limits.background))
            }
            Flow::Scrub => (MEGABYTE, self.limits.scrub),
            Flow::Confirmation => (MEGABYTE, self.limits.catch_up),
        };
        (floor.min(limit), limit)
    }

    /// Admits a transfer, or else returns the time after which to call again.
    pub fn poll_transfer(&mut self, flow: Flow, byte_count: usize, now: Time) -> Option<Duration> {
        let (index, priority) = (flow.get_index(), flow.get_priority());
        let (mut floor, limit) = self.get_rates(flow);
        let is_overloaded = self.is_overloaded(now);
        if flow.get_class() == ReadClass::Recovery && is_overloaded {
            floor = floor.max(OVERLOAD_RECOVERY_FLOOR);
        }
        let spare_rate = self.spare_rate.poll_rate(now);
        let [floor_clock, limit_clock] = &mut self.flow_clocks[index];
        let limit_wait = limit_clock.get_wait(now);
        // A flow with a limit of its own leaves the rest to lower classes.
        if byte_count >= MIN_BULK_BYTES && limit.is_infinite() {
            self.active_deadlines[priority] = now + 2 * MAX_WAIT;
        }
        // A copy and the first other flow then take turns at the spare rate.
        let has_share = flow.is_copy() && !is_overloaded;
        let priority = match flow {
            // A receiver does not know why it copies, and its sources set the pace.
            Flow::CatchUp if has_share => Flow::REPAIR_SHARE_PRIORITY,
            _ if has_share => self.read_limit.copy_priority,
            _ => priority,
        };
        let higher_deadlines = self.active_deadlines[..priority].iter();
        let spare_wait = (higher_deadlines.map(|deadline| deadline.duration_since(now)))
            .fold(self.spare_clock.get_wait(now), Duration::max)
            .max(self.operation_clock.get_wait(now));
        let floor_wait = floor_clock.get_wait(now);
        let wait = limit_wait.max(floor_wait.min(spare_wait));
        if !wait.is_zero() {
            return Some(wait.min(MAX_WAIT));
        }
        let is_urgent = flow.is_bulk_copy() || matches!(flow, Flow::Keys(_));
        let start_time = if is_urgent { subtract_duration(now, MAX_CREDIT) } else { now };
        if floor_wait.is_zero() {
            floor_clock.charge_units(byte_count, floor, start_time);
        }
        limit_clock.charge_units(byte_count, limit, now);
        let byte_count = byte_count.max(MIN_BULK_BYTES);
        self.spare_clock.charge_units(byte_count, spare_rate, start_time);
        self.spare_clock.limit_debt(now);
        let operation_count = byte_count.div_ceil(MAX_OPERATION_BYTES);
        self.operation_limit.record_operations(operation_count);
        self.charge_operations(operation_count, now);
        self.spare_rate.record_transfer(byte_count, !floor_wait.is_zero(), is_urgent);
        None
    }
}

#[cfg(test)]
mod read_tests;
#[cfg(test)]
mod tests;
