//! Detects that low-priority threads get almost no CPU time.
//!
//! Beside a busy thread they get 3% of a core, even if their work would end the overload. An
//! unprivileged thread cannot raise its priority, so the caller moves the work to other threads.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::threads::lower_thread_priority;

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// Beside one busy thread of normal priority, the ratio is 28.
const MAX_WAIT_PER_RUN_TIME: u32 = 10;
const MIN_WAIT_TIME: Duration = Duration::from_millis(125);

/// One thread's `schedstat` file, and its last run time and run-queue wait in nanoseconds.
struct SchedulerCounters(File, [u64; 2]);

impl SchedulerCounters {
    /// Returns both times since the last call, unless the thread has ended.
    fn read_increase(&mut self) -> Option<[Duration; 2]> {
        let mut buffer = [0; 64];
        let length = self.0.read_at(&mut buffer, 0).ok()?;
        let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ').flat_map(str::parse);
        let previous = std::mem::replace(&mut self.1, [fields.next()?, fields.next()?]);
        Some(
            [0, 1].map(|index| Duration::from_nanos(self.1[index].saturating_sub(previous[index]))),
        )
    }
}

#[derive(Default)]
struct State {
    threads: Vec<SchedulerCounters>,
    sample_time: Option<Instant>,
    starvation_time: Option<Instant>,
}

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct StarvationDetector(Arc<Mutex<State>>);

impl StarvationDetector {
    /// Returns a function that lowers the calling thread's priority and adds it to this detector.
    pub fn create_thread_hook(&self) -> impl Fn() + Send + Sync + use<> {
        let state = self.0.clone();
        move || {
            let file = File::open("/proc/thread-self/schedstat");
            state.lock().unwrap().threads.extend(file.map(|file| SchedulerCounters(file, [0; 2])));
            lower_thread_priority();
        }
    }

    /// Samples the threads, and returns whether a sample within `duration` has found them starved.
    pub fn has_starved_within(&self, duration: Duration) -> bool {
        let (mut state, now) = (self.0.lock().unwrap(), Instant::now());
        if state.sample_time.is_none_or(|time| now >= time + MIN_SAMPLE_INTERVAL) {
            state.sample_time = Some(now);
            let (mut run_time, mut wait_time) = (Duration::ZERO, Duration::ZERO);
            state.threads.retain_mut(|counters| {
                let Some([run, wait]) = counters.read_increase() else { return false };
                (run_time, wait_time) = (run_time + run, wait_time + wait);
                true
            });
            if wait_time > MIN_WAIT_TIME.max(run_time * MAX_WAIT_PER_RUN_TIME) {
                tracing::info!(?run_time, ?wait_time, "low-priority threads are starved");
                state.starvation_time = Some(now);
            }
        }
        state.starvation_time.is_some_and(|time| now < time + duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_wait_with_little_run_time_is_starvation() {
        for (run_ms, wait_ms, expected) in [(1, 50, false), (50, 200, false), (8, 240, true)] {
            let (detector, file) = (StarvationDetector::default(), tempfile::tempfile().unwrap());
            file.write_all_at(format!("{run_ms}000000 {wait_ms}000000 3\n").as_bytes(), 0).unwrap();
            detector.0.lock().unwrap().threads.push(SchedulerCounters(file, [0; 2]));
            assert_eq!(detector.has_starved_within(Duration::from_secs(60)), expected);
        }
    }
}
