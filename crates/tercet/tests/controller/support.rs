use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tercet_cluster::ClusterStatus;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Value, wait_for_value};

const COUNTER_COUNT: usize = 64;
/// The limit of P5.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(10);

/// `None` if no leader answers.
pub fn read_status(cluster: &Cluster) -> Option<ClusterStatus> {
    let output = cluster.build_command(&["status", "--json"]).output().unwrap();
    output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
}

#[track_caller]
pub fn wait_for_status(
    cluster: &Cluster,
    description: &str,
    condition: impl Fn(&ClusterStatus) -> bool,
) -> ClusterStatus {
    wait_for_value(description, DEFAULT_TIMEOUT, || read_status(cluster).filter(&condition))
}

#[track_caller]
pub fn wait_until_healthy(cluster: &Cluster) -> ClusterStatus {
    wait_for_status(cluster, "the cluster is healthy and stable", |status| {
        status.is_stable
            && status.problems.is_empty()
            && status.controllers.iter().all(|node| node.lag_entry_count == 0)
    })
}

/// The leader, then the followers.
pub fn find_controllers(cluster: &Cluster) -> [NodeIndex; 3] {
    let mut status = wait_until_healthy(cluster);
    status.controllers.sort_by_key(|node| node.address != status.leader_address);
    [0, 1, 2].map(|rank| {
        cluster
            .nodes()
            .iter()
            .position(|node| node.address == status.controllers[rank].address)
            .unwrap()
    })
}

/// Runs a command that must fail, and returns its standard error.
#[track_caller]
pub fn run_failing_command(cluster: &Cluster, arguments: &[&str]) -> String {
    let output = cluster.build_command(arguments).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "tercet {arguments:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[derive(Clone, Copy, Default)]
struct Counter {
    value: i64,
    /// Increments whose outcome is unknown.
    unknown_count: i64,
    /// The first TRYAGAIN since the last success.
    refusal_time: Option<Instant>,
}

impl Counter {
    fn record_value(&mut self, value: i64) {
        let extra_count = value - self.value - 1;
        assert!(
            (0..=self.unknown_count).contains(&extra_count),
            "INCR returned {value} after {}",
            self.value
        );
        *self = Self { value, unknown_count: self.unknown_count - extra_count, refusal_time: None };
    }
}

/// Increments counters in many slots, and checks that no increment is lost or repeated.
pub struct CounterWorkload {
    is_stopping: Arc<AtomicBool>,
    thread: JoinHandle<([Counter; COUNTER_COUNT], Vec<String>)>,
}

impl CounterWorkload {
    /// Accepts TRYAGAIN for as long as a slot may be changing owner.
    pub fn start(cluster: &Cluster) -> Self {
        Self::start_with_refusal_limit(cluster, MAX_REFUSAL_DURATION)
    }

    /// TRYAGAIN is an error once it has lasted `max_refusal_duration`.
    pub fn start_with_refusal_limit(cluster: &Cluster, max_refusal_duration: Duration) -> Self {
        let mut client = cluster.connect();
        let mut counters = [Counter::default(); COUNTER_COUNT];
        let mut errors = Vec::new();
        let mut increment_counters = move |counters: &mut [Counter], errors: &mut Vec<String>| {
            for (index, counter) in counters.iter_mut().enumerate() {
                match client.try_call(["INCR", &format!("counter:{index}")]) {
                    Ok(Value::Integer(value)) => counter.record_value(value),
                    // A pause that outlasts the hold of a command. It must have had no effect.
                    Ok(reply)
                        if reply.as_error().is_some_and(|text| text.starts_with("TRYAGAIN"))
                            && counter.refusal_time.get_or_insert_with(Instant::now).elapsed()
                                < max_refusal_duration => {}
                    result => {
                        counter.unknown_count += 1;
                        errors.push(format!("{result:?}"));
                    }
                }
            }
        };
        increment_counters(&mut counters, &mut errors);
        let is_stopping = Arc::new(AtomicBool::new(false));
        let stop_flag = Arc::downgrade(&is_stopping);
        let thread = thread::spawn(move || {
            while stop_flag.upgrade().is_some_and(|flag| !flag.load(Ordering::Relaxed)) {
                increment_counters(&mut counters, &mut errors);
            }
            (counters, errors)
        });
        Self { is_stopping, thread }
    }

    /// Checks the final values, and returns the errors that the client received.
    pub fn finish(self, cluster: &Cluster) -> Vec<String> {
        self.is_stopping.store(true, Ordering::Relaxed);
        let (counters, errors) = self.thread.join().unwrap();
        let mut client = cluster.connect();
        for (index, mut counter) in counters.into_iter().enumerate() {
            let reply = client.call_until_success(["GET", &format!("counter:{index}")]);
            counter.record_value(reply.as_str().unwrap().parse::<i64>().unwrap() + 1);
        }
        errors
    }
}
