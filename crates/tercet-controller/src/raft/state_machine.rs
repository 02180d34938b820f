//! Applies committed entries and publishes the topology. A restart rebuilds the state from the
//! snapshot and the log.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, OnceLock};

use futures_util::{Stream, TryStreamExt};
use openraft::alias::StoredMembershipOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use parking_lot::Mutex;
use tercet_cluster::message::Payload;
use tercet_cluster::{ClusterState, Topology};
use tercet_log::NodeId;
use tercet_net::Network;
use tercet_wire::ClusterVersion;
use tokio::sync::watch;

use super::log_store::LogStore;
use super::{LogId, Snapshot, SnapshotData, SnapshotMeta, TypeConfig};

const MAX_DELTA_COUNT: usize = 256;
/// Each delta has the whole of a changed value, so a snapshot is smaller than several large ones.
const MAX_DELTA_BYTES: usize = 4 << 20;

/// The current topology and the consecutive deltas that led to it.
#[derive(Default)]
pub struct TopologyHistory {
    pub topology: Arc<Topology>,
    encoded_topology: OnceLock<Payload>,
    /// Each encoded delta with its base version.
    deltas: VecDeque<(u64, Payload)>,
    urgent_changes: Mutex<BTreeMap<NodeId, watch::Sender<()>>>,
}

impl TopologyHistory {
    /// `None` if `version` is not the base of a retained delta.
    pub fn iter_deltas_since(&self, version: u64) -> Option<impl Iterator<Item = Payload>> {
        let index = self.deltas.iter().rposition(|&(base_version, _)| base_version == version)?;
        Some(self.deltas.range(index..).map(|(_, delta)| delta.clone()))
    }

    pub fn get_encoded_topology(&self) -> Payload {
        self.encoded_topology.get_or_init(|| Payload::encode(&self.topology)).clone()
    }

    /// Signals the versions that change a slot of `node`, or users, settings or functions.
    pub fn watch_urgent_changes(&self, node: NodeId) -> watch::Receiver<()> {
        self.urgent_changes.lock().entry(node).or_default().subscribe()
    }

    /// Returns whether `topology` is a new version.
    fn record_topology(&mut self, topology: &Arc<Topology>) -> bool {
        if topology.version == self.topology.version {
            return false;
        }
        if self.deltas.len() == MAX_DELTA_COUNT {
            self.deltas.pop_front();
        }
        let delta = topology.compute_delta(&self.topology);
        self.deltas.push_back((self.topology.version, Payload::encode(&delta)));
        let mut byte_count: usize = self.deltas.iter().map(|(_, delta)| delta.count_bytes()).sum();
        while byte_count > MAX_DELTA_BYTES && self.deltas.len() > 1 {
            byte_count -= self.deltas.pop_front().map_or(0, |(_, delta)| delta.count_bytes());
        }
        let senders = self.urgent_changes.get_mut();
        if topology.metadata != self.topology.metadata {
            senders.retain(|_, sender| sender.send(()).is_ok());
        }
        let nodes = topology.find_affected_nodes(&self.topology);
        nodes.iter().filter_map(|node| senders.get(node)).for_each(|sender| _ = sender.send(()));
        self.encoded_topology.take();
        self.topology = topology.clone();
        true
    }
}

/// A clone serves as the snapshot builder.
#[derive(Clone)]
pub struct StateMachine {
    meta: SnapshotMeta,
    state: Arc<ClusterState>,
    store: LogStore,
    history: watch::Sender<TopologyHistory>,
    network: Network,
}

impl StateMachine {
    pub fn new(store: LogStore, history: watch::Sender<TopologyHistory>, network: Network) -> Self {
        let snapshot = store.get_snapshot().map(|snapshot| (snapshot.meta, snapshot.snapshot));
        let (meta, state) = snapshot.unwrap_or_default();
        let state_machine = Self { meta, state, store, history, network };
        state_machine.publish_topology();
        state_machine
    }

    pub fn get_state(&self) -> Arc<ClusterState> {
        self.state.clone()
    }

    fn publish_topology(&self) {
        // A restart applies the log again, from a snapshot that can have an earlier version.
        let version = self.state.topology().get_cluster_version().max(ClusterVersion::MIN);
        self.network.adopt_cluster_id(self.state.topology().cluster_id.0);
        self.network.adopt_cluster_version(version);
        self.history.send_if_modified(|history| history.record_topology(self.state.topology()));
    }
}

impl RaftStateMachine<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, StoredMembershipOf<TypeConfig>)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.meta.last_log_id = Some(entry.log_id);
            let mut results = Vec::new();
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(batch) => {
                    results = Arc::make_mut(&mut self.state).apply_commands(batch.0);
                    self.publish_topology();
                }
                EntryPayload::Membership(membership) => {
                    self.meta.last_membership =
                        StoredMembership::new(Some(entry.log_id), membership);
                }
            }
            if let Some(responder) = responder {
                responder.send(results);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        snapshot: SnapshotData,
    ) -> io::Result<()> {
        (self.meta, self.state) = (meta.clone(), snapshot);
        self.publish_topology();
        self.build_snapshot().await.map(drop)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.get_snapshot())
    }
}

impl RaftSnapshotBuilder<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let snapshot = Snapshot { meta: self.meta.clone(), snapshot: self.state.clone() };
        self.store.save_snapshot(snapshot.clone()).await;
        Ok(snapshot)
    }
}
