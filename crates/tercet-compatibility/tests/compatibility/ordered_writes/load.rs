//! Runs every workload through every library, and checks the stored data afterwards.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT};

use super::driver::Library;
use super::history::{Outcome, Violation, find_violations};
use super::worker::{History, TAGS, Worker, Workload, make_board_key, make_guard_key, make_member};

const BUSY_INTERVAL: Duration = Duration::from_millis(25);
const CONCURRENT_INTERVAL: Duration = Duration::from_millis(4);
/// Longer than a takeover, so that the client can miss all of one.
const IDLE_INTERVAL: Duration = Duration::from_millis(1900);

/// What else uses a worker's client object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Usage {
    Dedicated,
    /// The library's other workloads, except WATCH.
    Shared,
    /// Nothing, and the worker's requests are rare.
    Idle,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Case {
    pub library: String,
    pub workload: Workload,
    pub usage: Usage,
}

#[derive(Default)]
pub struct CaseResult {
    pub acknowledged_count: usize,
    pub error_counts: BTreeMap<String, usize>,
    /// For each kind, and each event that it followed, the delays of the writes' replies.
    pub violations: BTreeMap<(Violation, Event), Vec<Duration>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EventKind {
    Start,
    Crash,
    /// The slots return before the clients have recovered.
    CrashAndRestart,
    Pause,
    StorageOutage,
    Eviction,
    PlannedMove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event {
    pub index: usize,
    pub kind: EventKind,
}

pub struct Load {
    events: Vec<(Instant, EventKind)>,
    workers: Vec<(Case, Worker, JoinHandle<History>)>,
    _runtime: tokio::runtime::Runtime,
}

fn list_cases(library: &Library, has_conditional_exec: bool) -> Vec<(Workload, Usage)> {
    use Workload::*;
    let mut workloads = vec![Commands, Pipelines, Transactions];
    workloads.extend(library.orders_concurrent_commands().then_some(ConcurrentCommands));
    workloads.extend(library.has_multi_slot_pipelines().then_some(MultiSlotPipelines(2)));
    workloads.extend(library.splits_pipelines().then_some(MultiSlotPipelines(3)));

    let add_usages = |workload| [(workload, Usage::Dedicated), (workload, Usage::Shared)];
    let others = [(Watch, Usage::Dedicated), (Watch, Usage::Dedicated), (Pipelines, Usage::Idle)];
    // After a lost connection, redis-py sends MULTI alone, and its other callers can get that connection.
    let usage = if library.name.starts_with("redis-py") { Usage::Dedicated } else { Usage::Shared };
    let conditional_cases = [(ConditionalExec, Usage::Dedicated), (ConditionalExec, usage)];
    let conditional_cases = conditional_cases.into_iter().filter(|_| has_conditional_exec);
    workloads.into_iter().flat_map(add_usages).chain(others).chain(conditional_cases).collect()
}

impl Drop for Load {
    /// After a failure, each worker would otherwise report that its driver has exited.
    fn drop(&mut self) {
        self.stop_workers();
    }
}

impl Load {
    /// Fills a sorted set of `member_count` members in each slot, and returns once all workers write.
    pub fn start(cluster: &mut Cluster, member_count: u64) -> Self {
        let mut client = cluster.connect();
        for (tag, first) in TAGS
            .iter()
            .flat_map(|tag| (0..member_count).step_by(1000).map(move |first| (tag, first)))
        {
            let members =
                (first..first + 1000).flat_map(|index| [index.to_string(), make_member(index)]);
            client.call_until_success(Vec::from_iter(
                ["ZADD".into(), make_board_key(tag)].into_iter().chain(members),
            ));
        }
        let arity =
            client.call(["COMMAND", "INFO", "EXEC"]).as_array().unwrap()[0].as_array().unwrap()[1]
                .as_integer();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let (events, mut workers) = (vec![(Instant::now(), EventKind::Start)], Vec::new());
        for library in Library::list_selected() {
            let port = library.start_driver(cluster, &runtime);
            for (workload, usage) in list_cases(&library, arity != Some(1)) {
                let index = workers.len() + 1;
                let is_guarded = matches!(workload, Workload::Watch | Workload::ConditionalExec);
                let list_name =
                    format!("{}:{workload:?}:{}", library.name, if is_guarded { 0 } else { index });
                let worker = Worker {
                    index: index as u64,
                    client_id: if usage == Usage::Shared { 0 } else { index },
                    workload,
                    list_name,
                    interval: match (workload, usage) {
                        (Workload::ConcurrentCommands, _) => CONCURRENT_INTERVAL,
                        (_, Usage::Idle) => IDLE_INTERVAL,
                        _ => BUSY_INTERVAL,
                    },
                    progress: Default::default(),
                };
                let key = worker.make_list_key(TAGS[0]);
                if is_guarded && client.call(["EXISTS", &key]).as_integer() == Some(0) {
                    client.call_until_success(["RPUSH", &key, "0"]);
                    client.call_until_success(["SET", &make_guard_key(&key), "0"]);
                }
                let case = Case { library: library.name.clone(), workload, usage };
                let (thread, running_worker) =
                    (std::thread::Builder::new().name(format!("{case:?}")), worker.clone());
                workers.push((
                    case,
                    worker,
                    thread.spawn(move || running_worker.run(port)).unwrap(),
                ));
            }
        }
        let load = Self { events, workers, _runtime: runtime };
        load.wait_for_progress();
        load
    }

    /// Later replies are attributed to this event.
    pub fn record_event(&mut self, kind: EventKind) {
        self.events.push((Instant::now(), kind));
    }

    /// Waits for a request without an error from each worker. Describes those that had none.
    pub fn find_stalled_cases(&self, timeout: Duration) -> Vec<String> {
        let read_count = |worker: &Worker| worker.progress.answered_write_count.load(Relaxed);
        let mut stalled = Vec::from_iter(
            self.workers.iter().map(|(case, worker, _)| (case, worker, read_count(worker))),
        );
        let start = Instant::now();
        while !stalled.is_empty() && start.elapsed() < timeout {
            std::thread::sleep(BUSY_INTERVAL);
            stalled.retain(|(_, worker, initial_count)| read_count(worker) == *initial_count);
        }
        stalled
            .into_iter()
            .map(|(case, worker, _)| {
                format!("{case:?}, after {:?}", worker.progress.last_error.lock().unwrap())
            })
            .collect()
    }

    #[track_caller]
    pub fn wait_for_progress(&self) {
        let cases = self.find_stalled_cases(DEFAULT_TIMEOUT);
        assert!(cases.is_empty(), "no request has succeeded in {DEFAULT_TIMEOUT:?} for {cases:#?}");
    }

    fn stop_workers(&mut self) -> Vec<(Case, std::thread::Result<History>)> {
        self.workers
            .iter()
            .for_each(|(_, worker, _)| worker.progress.is_stopping.store(true, Relaxed));
        self.workers.drain(..).map(|(case, _, thread)| (case, thread.join())).collect()
    }

    /// Stops the workers, and compares their histories with the lists.
    pub fn check_writes(mut self, cluster: &Cluster) -> BTreeMap<Case, CaseResult> {
        let histories = self.stop_workers();
        let (mut client, mut results) = (cluster.connect(), BTreeMap::<_, CaseResult>::new());
        for (case, history) in histories {
            let history = history.expect("a worker has failed");
            let result = results.entry(case).or_default();
            for (key, writes) in history.writes_by_key {
                let list = client.call_until_success(["LRANGE", &key, "0", "-1"]);
                let ids =
                    list.as_array().unwrap().iter().map(|id| id.as_str().unwrap().parse().unwrap());
                for (violation, write) in find_violations(&writes, &Vec::from_iter(ids)) {
                    let index =
                        self.events.partition_point(|(time, _)| *time <= write.reply_time) - 1;
                    let (time, kind) = self.events[index];
                    result
                        .violations
                        .entry((violation, Event { index, kind }))
                        .or_default()
                        .push(write.reply_time - time);
                }
                result.acknowledged_count += writes
                    .iter()
                    .filter(|write| matches!(write.outcome, Outcome::Acknowledged(_)))
                    .count();
            }
            for (message, count) in history.error_counts {
                *result.error_counts.entry(message).or_default() += count;
            }
        }
        results
    }
}
