//! The clocks that drive the sans-IO state machines.

use rustix::time::{ClockId, clock_gettime};

/// Nanoseconds on `CLOCK_BOOTTIME`. Leases need it because `Instant` stops during a suspend.
pub fn read_monotonic_ns() -> u64 {
    read_clock_ns(ClockId::Boottime)
}

/// The CPU time that the calling thread has used, in nanoseconds.
pub fn read_thread_cpu_ns() -> u64 {
    read_clock_ns(ClockId::ThreadCPUTime)
}

/// Milliseconds since the Unix epoch.
pub fn read_wall_clock_ms() -> u64 {
    read_clock_ns(ClockId::Realtime) / 1_000_000
}

fn read_clock_ns(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
