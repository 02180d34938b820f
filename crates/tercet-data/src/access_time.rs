//! The time of a key's last use, for `OBJECT IDLETIME`. It is not logged.

/// 194 days, as in Redis.
const PERIOD_SECONDS: u64 = (1 << 24) - 1;
/// A larger difference means that the access is in the future: event loops read the clock once for
/// each batch, and it can be set back.
const MAX_IDLE_SECONDS: u64 = PERIOD_SECONDS - 3600;

/// One more than the Unix time in seconds modulo [`PERIOD_SECONDS`], in little-endian order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct AccessTime(pub [u8; 3]);

impl AccessTime {
    /// The key has not been used since its table was loaded.
    pub const UNKNOWN: Self = Self([0; 3]);

    #[inline]
    pub fn new(now_ms: u64, idle_seconds: u64) -> Self {
        let seconds = now_ms / 1000 + PERIOD_SECONDS - idle_seconds.min(MAX_IDLE_SECONDS);
        let [low, middle, high, ..] = (seconds % PERIOD_SECONDS + 1).to_le_bytes();
        Self([low, middle, high])
    }

    pub fn get_idle_seconds(self, now_ms: u64) -> u64 {
        let decode = |Self([low, middle, high])| u32::from_le_bytes([low, middle, high, 0]);
        let [now, access] = [Self::new(now_ms, 0), self].map(|time| u64::from(decode(time)));
        let idle_seconds = (now + PERIOD_SECONDS - access) % PERIOD_SECONDS;
        if idle_seconds > MAX_IDLE_SECONDS { 0 } else { idle_seconds }
    }
}
