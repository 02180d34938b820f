//! Follows the controllers' key-value map, and records when it changes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_archive::format::{Extension, Metadata, MetadataChange, compute_digests};
use tercet_cluster::CLUSTER_KEY_PREFIX;
use tercet_cluster::status::BackupStatus;
use tercet_controller_client::ControllerClient;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

/// A change is known to lie between the last confirmation and its arrival.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(200);

struct ObservedChange {
    time: Instant,
    /// `None` if `change` has it.
    earliest_time: Option<Instant>,
    change: MetadataChange,
}

struct State {
    metadata: Metadata,
    changes: Vec<ObservedChange>,
    /// `metadata` has every change before this time.
    confirmed_time: Instant,
}

#[derive(Clone)]
struct Recorder {
    controller: ControllerClient,
    state: Arc<Mutex<State>>,
}

impl Recorder {
    fn record_changes(&self) {
        let state = &mut *self.state.lock();
        let metadata: Metadata = (self.controller.get_topology().metadata.iter())
            .filter(|(key, _)| {
                !key.starts_with(CLUSTER_KEY_PREFIX) && *key != BackupStatus::METADATA_KEY
            })
            .map(|(key, entry)| (key.clone(), entry.value.clone()))
            .collect();
        let (time, earliest_time) = (Instant::now(), Some(state.confirmed_time));
        let changes = MetadataChange::list_differences(&state.metadata, &metadata, 0).into_iter();
        state.changes.extend(changes.map(|change| ObservedChange { time, earliest_time, change }));
        state.metadata = metadata;
    }

    async fn confirm(&self) {
        let start = Instant::now();
        self.controller.read_topology().await;
        self.record_changes();
        let confirmed_time = &mut self.state.lock().confirmed_time;
        *confirmed_time = start.max(*confirmed_time);
    }
}

pub struct MetadataTracker {
    recorder: Recorder,
    _tasks: JoinSet<()>,
}

impl MetadataTracker {
    /// Waits for a controller leader.
    pub async fn start(controller: ControllerClient) -> Self {
        let state = State {
            metadata: Metadata::new(),
            changes: Vec::new(),
            confirmed_time: Instant::now(),
        };
        let mut topology = controller.watch_topology();
        let recorder = Recorder { controller, state: Arc::new(Mutex::new(state)) };
        recorder.confirm().await;
        let (mut tasks, watcher, confirmer) = (JoinSet::new(), recorder.clone(), recorder.clone());
        tasks.spawn(async move {
            while topology.changed().await.is_ok() {
                watcher.record_changes();
            }
        });
        tasks.spawn(async move {
            loop {
                sleep(CONFIRMATION_INTERVAL).await;
                confirmer.confirm().await;
            }
        });
        Self { recorder, _tasks: tasks }
    }

    /// Makes the changes so far relative to `digests`, the state of a backup that is continued.
    pub fn rebase_changes(&self, digests: &Metadata, confirmed_ms: u64) {
        let state = &mut *self.recorder.state.lock();
        let time = Instant::now();
        let changes = MetadataChange::list_differences(
            digests,
            &compute_digests(&state.metadata),
            confirmed_ms,
        );
        let observe = |change: MetadataChange| {
            let change =
                MetadataChange { value: state.metadata.get(&change.key).cloned(), ..change };
            ObservedChange { time, earliest_time: None, change }
        };
        state.changes = changes.into_iter().map(observe).collect();
    }

    /// Returns once all changes before this call are recorded.
    pub async fn confirm(&self) {
        self.recorder.confirm().await;
    }

    /// Returns the map and its changes since the last call. `now_ms` is the cluster's time.
    pub fn take_changes(&self, now_ms: u64) -> (Metadata, Extension) {
        let state = &mut *self.recorder.state.lock();
        let now = Instant::now();
        let convert_time =
            |time| now_ms.saturating_sub(now.duration_since(time).as_millis() as u64);
        let changes = state.changes.drain(..).map(|observed| MetadataChange {
            time_ms: convert_time(observed.time),
            earliest_ms: observed.earliest_time.map_or(observed.change.earliest_ms, convert_time),
            ..observed.change
        });
        let extension = Extension {
            metadata_changes: changes.collect(),
            metadata_confirmed_ms: convert_time(state.confirmed_time),
            tail_frames: Vec::new(),
        };
        (state.metadata.clone(), extension)
    }
}
