//! How late the machine lets a thread run (`journal/read-priorities.md`).
//!
//! A thread sees the end of its read only once it has a core, so a busy core or a hypervisor's steal
//! looks like a stall of the disk. Timers are late in the same way, and involve no disk.

use std::collections::VecDeque;
use std::time::Duration;

use tercet_log::Time;

use super::allowed_rate::WINDOW;

const MAX_AGE: Duration = Duration::from_secs(5);
/// A volume's stall lasts up to 100 ms, and must stay detectable.
const MAX_ALLOWANCE: Duration = Duration::from_millis(60);

/// The start of each recent window that had a sample, and its longest delay.
#[derive(Default)]
pub(super) struct WakeupDelays(VecDeque<(Time, Duration)>);

impl WakeupDelays {
    pub fn record_delay(&mut self, delay: Duration, now: Time) {
        while self.0.pop_front_if(|(time, _)| now >= *time + MAX_AGE).is_some() {}
        match self.0.back_mut() {
            Some((time, max_delay)) if now < *time + WINDOW => *max_delay = delay.max(*max_delay),
            _ => self.0.push_back((now, delay)),
        }
    }

    /// The time for which a thread may just have waited for a core. A single delay counts only for
    /// the reads that it can have met, and past ones by half, since they would hide true stalls.
    pub fn compute_allowance(&self, now: Time) -> Duration {
        let (mut longest, mut allowance) = (Duration::ZERO, Duration::ZERO);
        for &(time, delay) in self.0.iter().filter(|(time, _)| now < *time + MAX_AGE) {
            let is_current = now < time + 2 * WINDOW;
            allowance = allowance.max(if is_current { delay } else { delay.min(longest) / 2 });
            longest = longest.max(delay);
        }
        allowance.min(MAX_ALLOWANCE)
    }
}
