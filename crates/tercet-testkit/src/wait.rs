//! Polling for conditions.

use std::time::{Duration, Instant};

/// A timeout that only a hang reaches, even on an overloaded machine.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Polls `condition` until it holds. Panics with `description` after `timeout`.
#[track_caller]
pub fn wait_until(description: &str, timeout: Duration, mut condition: impl FnMut() -> bool) {
    wait_for_value(description, timeout, || condition().then_some(()));
}

/// Polls `get_value` until it returns a value. Panics with `description` after `timeout`.
#[track_caller]
pub fn wait_for_value<T>(
    description: &str,
    timeout: Duration,
    mut get_value: impl FnMut() -> Option<T>,
) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(start.elapsed() < timeout, "timeout after {timeout:?} waiting for: {description}");
        std::thread::sleep(start.elapsed().min(MAX_POLL_INTERVAL));
    }
}
