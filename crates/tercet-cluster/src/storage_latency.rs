//! How long storage nodes take to answer and to write, and which of them the status calls slow.

use std::collections::VecDeque;
use std::time::Duration;

use crate::find_median;
use crate::status::{NodeState, StorageStatus};

/// A reported latency is the median of this period, so that a single stall does not raise it.
const WINDOW_DURATION: Duration = Duration::from_secs(3);
/// A node is slow at this multiple of the fastest node's latency, and above [`MIN_SLOW_LATENCY_MS`].
const SLOWDOWN_FACTOR: f64 = 4.0;
const MIN_SLOW_LATENCY_MS: f64 = 10.0;

/// The samples of the last [`WINDOW_DURATION`].
#[derive(Clone, Debug)]
pub struct LatencyWindow(VecDeque<Option<Duration>>);

impl LatencyWindow {
    pub fn new(sample_interval: Duration) -> Self {
        Self(vec![None; WINDOW_DURATION.div_duration_f64(sample_interval) as usize].into())
    }

    pub fn add_sample(&mut self, latency: Option<Duration>) {
        self.0.pop_front();
        self.0.push_back(latency);
    }

    /// Missing samples count as the lowest, so the result is `None` unless most are present.
    pub fn get_median(&self) -> Option<Duration> {
        find_median(self.0.iter().copied()).flatten()
    }
}

/// The comparison is relative, because nodes that are all slow point to their callers or their load.
pub(crate) fn find_slow_nodes(
    nodes: &[StorageStatus],
    get_latency_ms: fn(&StorageStatus) -> Option<f64>,
) -> impl Iterator<Item = &StorageStatus> {
    let live_nodes = nodes.iter().filter(|node| node.state != NodeState::Down);
    let min_ms = live_nodes.clone().filter_map(get_latency_ms).fold(f64::INFINITY, f64::min);
    let threshold_ms = MIN_SLOW_LATENCY_MS.max(min_ms * SLOWDOWN_FACTOR);
    live_nodes.filter(move |node| get_latency_ms(node) > Some(threshold_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn median_follows_only_a_latency_that_lasts_for_most_of_the_window() {
        let mut window = LatencyWindow::new(WINDOW_DURATION / 12);
        let mut add_samples = |latency_ms: Option<u64>, count| {
            (0..count).for_each(|_| window.add_sample(latency_ms.map(Duration::from_millis)));
            window.get_median().map(|median| median.as_millis())
        };
        assert_eq!(add_samples(Some(900), 1), None);
        assert_eq!(add_samples(Some(1), 12), Some(1));
        assert_eq!(add_samples(Some(50), 6), Some(1));
        assert_eq!(add_samples(Some(50), 1), Some(50));
        assert_eq!(add_samples(None, 6), None);
    }
}
