//! Decides when this node's replica reads are so slow that they should go to the primaries.

use std::time::{Duration, Instant};

use tercet_cluster::MAX_REPLICA_READ_LATENCY;

use crate::diagnostics::read_cpu_seconds;
use crate::event_loops::get_polling_time;
use crate::node::Node;
use crate::statistics::Total;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// One slow sample can be a pause of the process.
const MIN_SLOW_SAMPLE_COUNT: u32 = 3;
/// Samples without a read, after which a node no longer counts as slow.
const MAX_EMPTY_SAMPLE_COUNT: u32 = 20;
const MIN_FLOODED_UTILIZATION: f64 = 0.75;
const MIN_FLOODED_READ_SHARE: f64 = 1.0 / 3.0;

#[derive(Clone, Copy, Default)]
struct Sample {
    /// One client's long pipeline or costly command leaves the fastest read fast.
    min_latency: Option<Duration>,
    /// The CPU time of the process without polling, as a fraction of one core for each event loop.
    utilization: f64,
    /// The replica reads, as a fraction of all commands.
    read_share: f64,
}

impl Sample {
    /// Reads that overload this node would overload a primary too, and there they would delay writes.
    fn is_flooded(self) -> bool {
        self.utilization >= MIN_FLOODED_UTILIZATION && self.read_share >= MIN_FLOODED_READ_SHARE
    }
}

#[derive(Default)]
struct SlowReadDetector {
    slow_count: u32,
    empty_count: u32,
}

impl SlowReadDetector {
    /// Returns whether the reads are slow.
    fn add_sample(&mut self, sample: Sample) -> bool {
        (self.slow_count, self.empty_count) = match sample.min_latency {
            Some(latency) if latency > MAX_REPLICA_READ_LATENCY && !sample.is_flooded() => {
                (self.slow_count.saturating_add(1), 0)
            }
            None if self.empty_count < MAX_EMPTY_SAMPLE_COUNT => {
                (self.slow_count, self.empty_count + 1)
            }
            _ => (0, 0),
        };
        self.slow_count >= MIN_SLOW_SAMPLE_COUNT
    }
}

pub(crate) async fn detect_slow_replica_reads(node: &'static Node) {
    _ = node.controller.watch_topology().wait_for(|topology| topology.has_read_replicas()).await;
    let (ports, mut detector) = (&node.ownership.follower_ports, SlowReadDetector::default());
    let read_totals = || {
        let get_total = |total| node.statistics.get_total(total) as f64;
        let read_count = get_total(Total::ReplicaReads) + get_total(Total::ForwardedReplicaReads);
        let cpu_seconds = read_cpu_seconds().iter().sum::<f64>() - get_polling_time().as_secs_f64();
        [cpu_seconds, read_count, get_total(Total::Commands)]
    };
    let thread_count = node.config.thread_count() as f64;
    loop {
        let (start_time, old_totals) = (Instant::now(), read_totals());
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let totals = read_totals();
        let [cpu_seconds, read_count, command_count] =
            std::array::from_fn(|index| totals[index] - old_totals[index]);
        ports.set_reads_slow(detector.add_sample(Sample {
            min_latency: ports.take_min_latency(),
            utilization: cpu_seconds / start_time.elapsed().as_secs_f64() / thread_count,
            read_share: read_count / command_count.max(1.0),
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW: Sample = Sample {
        min_latency: Some(MAX_REPLICA_READ_LATENCY.saturating_mul(2)),
        utilization: 0.1,
        read_share: 1.0,
    };

    #[test]
    fn only_repeated_slow_samples_count() {
        let (fast, empty) =
            (Sample { min_latency: Some(Duration::ZERO), ..SLOW }, Sample::default());
        let mut detector = SlowReadDetector::default();
        for sample in [SLOW, SLOW, fast, SLOW, empty, SLOW] {
            assert!(!detector.add_sample(sample));
        }
        assert!(detector.add_sample(SLOW));
        (0..MAX_EMPTY_SAMPLE_COUNT).for_each(|_| assert!(detector.add_sample(empty)));
        assert!(!detector.add_sample(empty));
    }

    #[test]
    fn busy_node_is_slow_only_if_other_commands_overload_it() {
        for (read_share, expected) in [(0.1, true), (0.9, false)] {
            let (sample, mut detector) =
                (Sample { utilization: 1.0, read_share, ..SLOW }, SlowReadDetector::default());
            assert_eq!([(); 3].map(|()| detector.add_sample(sample))[2], expected);
        }
    }
}
