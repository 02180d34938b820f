//! Detects a volume's limit on reads, and derives a rate for loading that leaves room for fetches.
//!
//! At its limit a volume queues every read, whatever its class, so a fetch waits behind loading for
//! longer than a client does. The limit can be below the floors of loading, and need not affect WAL
//! writes, so neither the spare rate nor the operation limit finds it (`journal/hot-successors.md`).

use std::time::Duration;

use tercet_log::Time;

use super::RateClock;

/// A smaller read costs as much as one of this size. Cloud volumes have about this ratio between
/// their limits on bytes and on operations.
const MIN_READ_COST: usize = 40 << 10;
const MIN_STALL: Duration = Duration::from_millis(15);
/// The disk is saturated once stalls have followed each other for this long, with no gap above
/// `MAX_STALL_GAP`.
const SATURATION_DURATION: Duration = Duration::from_millis(200);
const MAX_STALL_GAP: Duration = Duration::from_millis(50);
/// Of the limit. The rest is for fetches, compaction and bursts.
const LOADING_SHARE: f64 = 0.5;
/// For how long the rate holds, by the number of times that the same limit was found before. The
/// first time may have been a passing fault.
const HOLD_DURATIONS: [Duration; 3] =
    [Duration::from_secs(5), Duration::from_mins(2), Duration::from_mins(10)];
/// Two limits are the same if they differ by less than this factor.
const MAX_LIMIT_RATIO: f64 = 2.0;
/// For up to this long after the rate is set, loading pauses until the queued reads have ended.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(2);
/// If the disk stays saturated for this long although loading has slowed, the rate is suspended.
const FUTILE_DURATION: Duration = Duration::from_millis(1500);
const SUSPENSION_DURATION: Duration = Duration::from_secs(30);

/// Stalls that follow each other.
#[derive(Clone, Copy)]
struct Episode {
    /// The end of the first stall, and the total cost by then.
    start: (Time, u64),
    end_time: Time,
}

#[derive(Clone, Copy)]
struct Estimate {
    /// Cost per second.
    limit: f64,
    repetition_count: usize,
}

#[derive(Default)]
pub struct ReadLimit {
    total_cost: u64,
    episode: Option<Episode>,
    estimate: Option<Estimate>,
    /// Of the rate of loading, which is not set after this time.
    hold_end_time: Time,
    drain_end_time: Time,
    suspension_end_time: Time,
    clock: RateClock,
}

impl ReadLimit {
    /// Call it at the end of each read, of any class.
    pub fn record_read(&mut self, byte_count: usize, latency: Duration, now: Time) {
        self.total_cost += byte_count.max(MIN_READ_COST) as u64;
        if latency < MIN_STALL || now < self.suspension_end_time {
            return;
        }
        if now < self.drain_end_time {
            self.clock = RateClock(now + SATURATION_DURATION);
            return;
        }
        let episode = self.episode.filter(|old| now <= old.end_time + latency + MAX_STALL_GAP);
        let (start_time, start_cost) = episode.map_or((now, self.total_cost), |old| old.start);
        self.episode = Some(Episode { start: (start_time, start_cost), end_time: now });
        let duration = now.duration_since(start_time);
        if now >= self.hold_end_time && duration >= SATURATION_DURATION {
            self.set_estimate((self.total_cost - start_cost) as f64 / duration.as_secs_f64(), now);
        } else if duration >= FUTILE_DURATION {
            // The disk is slow, or fetches saturate it. Only loading ends the latter.
            (self.hold_end_time, self.suspension_end_time) = (now, now + SUSPENSION_DURATION);
            (self.estimate, self.episode) = (None, None);
        }
    }

    fn set_estimate(&mut self, limit: f64, now: Time) {
        let is_same = |old: &Estimate| (old.limit / limit).max(limit / old.limit) < MAX_LIMIT_RATIO;
        let (limit, repetition_count) = match self.estimate.filter(is_same) {
            Some(old) => {
                (limit.min(old.limit), (old.repetition_count + 1).min(HOLD_DURATIONS.len() - 1))
            }
            None => (limit, 0),
        };
        tracing::debug!(limit, repetition_count, "the disk limits its reads");
        self.estimate = Some(Estimate { limit, repetition_count });
        self.hold_end_time = now + HOLD_DURATIONS[repetition_count];
        (self.drain_end_time, self.episode) = (now + MAX_DRAIN_DURATION, None);
        self.clock = RateClock(now + SATURATION_DURATION);
    }

    /// Admits a read for loading, or else returns the time after which to call again.
    pub fn poll_loading_read(&mut self, byte_count: usize, now: Time) -> Option<Duration> {
        let Estimate { limit, .. } = self.estimate.filter(|_| now < self.hold_end_time)?;
        let wait = self.clock.get_wait(now);
        if !wait.is_zero() {
            return Some(wait.min(super::MAX_WAIT));
        }
        self.clock.charge_units(byte_count.max(MIN_READ_COST), limit * LOADING_SHARE, now);
        None
    }
}
