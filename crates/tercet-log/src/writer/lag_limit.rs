//! Slows bulk loads down to the slowest replica (`journal/bulk-ingest.md`).
//!
//! A commit needs only two replicas, so a bulk load outruns the third until it is dropped. Its slots
//! then have two copies, and catching up costs more than the stream would have. Its writes therefore
//! wait for a replica that lags, but keep a least rate, so a replica that is stalled or far slower
//! than the others is still dropped. Other clients' writes never wait for it (I11).
//!
//! A witness acknowledges faster than it catches up, and its witness log grows meanwhile. It
//! therefore counts as lagging, whatever its queue is, and leaves only `MIN_TICK_BYTES`.

use std::iter::zip;
use std::time::Duration;

use super::MAX_REPLICA_LAG_BYTES;

const WAIT_LAG_BYTES: usize = MAX_REPLICA_LAG_BYTES / 4;
/// Writes do not wait for a replica that has been silent for this long.
const MAX_SILENCE: Duration = Duration::from_millis(300);
/// Writes keep 8 MB/s, averaged over these ticks.
const MIN_TICK_BYTES: usize = 800_000;
const SHORT_TICK_COUNT: usize = 3;
/// They also keep this fraction of their rate before the replica lagged. Its average is longer,
/// because an overloaded replica almost stops until its flush ends.
const MAX_SLOWDOWN: usize = 4;
const LONG_TICK_COUNT: usize = 50;
/// That rate is a moving average, in which a tick has this inverse weight.
const AVERAGED_TICK_COUNT: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct LagLimit {
    tick_bytes: usize,
    mean_tick_bytes: usize,
    /// By how much the bytes before this tick exceed each of the least rates.
    surplus_bytes: [usize; 2],
    is_witness: bool,
}

impl LagLimit {
    #[inline]
    pub fn add_bytes(&mut self, byte_count: usize) {
        self.tick_bytes += byte_count;
    }

    fn get_min_tick_bytes(&self) -> [usize; 2] {
        let long_bytes = self.mean_tick_bytes / MAX_SLOWDOWN;
        [MIN_TICK_BYTES, if self.is_witness { MIN_TICK_BYTES } else { long_bytes }]
    }

    pub fn start_tick(&mut self, lag_bytes: usize, is_witness: bool) {
        self.is_witness = is_witness;
        let tick_bytes = std::mem::take(&mut self.tick_bytes);
        if lag_bytes < WAIT_LAG_BYTES / 2 || tick_bytes > self.mean_tick_bytes {
            self.mean_tick_bytes = (self.mean_tick_bytes * (AVERAGED_TICK_COUNT - 1) + tick_bytes)
                / AVERAGED_TICK_COUNT;
        }
        let limits = zip(self.get_min_tick_bytes(), [SHORT_TICK_COUNT, LONG_TICK_COUNT]);
        for (surplus, (min_bytes, tick_count)) in zip(&mut self.surplus_bytes, limits) {
            *surplus =
                (*surplus + tick_bytes).saturating_sub(min_bytes).min(tick_count * min_bytes);
        }
    }

    #[inline]
    pub fn must_wait(&self, count_lag_bytes: impl FnOnce() -> usize, silence: Duration) -> bool {
        zip(self.surplus_bytes, self.get_min_tick_bytes())
            .all(|(surplus, min_bytes)| surplus + self.tick_bytes > min_bytes)
            && silence < MAX_SILENCE
            && (self.is_witness || count_lag_bytes() > WAIT_LAG_BYTES)
    }
}
