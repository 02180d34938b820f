//! The replica state machine joined to the storage engine.

mod batch;
mod copy;
mod digest;
mod follow;
mod fragments;
#[cfg(test)]
mod golden_tests;
mod hot_keys;
mod maintenance;
mod read;
mod recovery;
#[cfg(test)]
mod recovery_tests;
mod response_writer;
mod snapshot_sender;
mod spare_file;
mod unarchived_wal;
mod verified_scan;
mod volatile_mark;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub use batch::{BatchOutcome, BatchWriter};
pub use copy::CopyReceiver;
pub use digest::SlotDigest;
pub use follow::LogStream;
pub use fragments::{FragmentAssembler, FragmentError};
use parking_lot::{Mutex, MutexGuard};
pub use read::finish_fetch;
pub use recovery::RecoveredDisk;
use tercet_cluster::{ReaderProgress, StorageReport, Topology};
use tercet_data::KeyHasher;
use tercet_engine::fs::FileSystem;
use tercet_engine::{Engine, EngineConfig, RecordFile, StagedSnapshot};
use tercet_log::durable::LogState;
use tercet_log::lease_holder::ClockReading;
use tercet_log::message::{Hello, LeaseGrant, LeaseRequest};
use tercet_log::replica::{
    ConnectionId, CopyId, FailureDetector, Hosting, ProtocolError, Replica, ReplicaLimits,
    ReplicaRole, ReplicaStatus, SilentOwners,
};
use tercet_log::{HostId, NodeId, SlotRange, Time};
use tercet_wire::ClusterVersion;
pub use verified_scan::PeerReader;
pub use volatile_mark::{MarkStore, VolatileMark};

use self::batch::BatchTimer;
use self::hot_keys::HotKeyState;
use self::maintenance::MaintenanceState;
use self::unarchived_wal::UnarchivedWal;
use self::volatile_mark::MarkRecorder;

/// From this version on, storage nodes answer `ReadOperation::ReadSnapshots`.
const SNAPSHOT_BLOCKS_VERSION: ClusterVersion = ClusterVersion(6);

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub engine: EngineConfig,
    pub limits: ReplicaLimits,
    pub accepts_data_loss: bool,
    pub mark_store: Option<Arc<dyn MarkStore>>,
    /// The slots that exist, in ascending order. A simulation uses a sample.
    pub slot_ranges: Vec<SlotRange>,
    pub host: Option<HostId>,
}

impl Default for NodeOptions {
    fn default() -> Self {
        Self {
            engine: EngineConfig::default(),
            limits: ReplicaLimits::default(),
            accepts_data_loss: false,
            mark_store: None,
            slot_ranges: vec![SlotRange::ALL],
            host: None,
        }
    }
}

/// The node's condition at the last [`StorageNode::run_maintenance`].
#[derive(Clone, Debug, Default)]
pub struct NodeStatus {
    pub replica: ReplicaStatus,
    pub disk_used_bytes: u64,
    pub disk_total_bytes: u64,
    /// The `disk_used_bytes` at which the disk counts as full.
    pub disk_capacity_bytes: u64,
    pub digest_mismatch_count: u64,
}

/// A running storage node, shared by the driver's threads. No lock is held during disk I/O, other
/// than `maintenance`, which only one thread takes.
pub struct StorageNode<F: FileSystem> {
    id: NodeId,
    fs: F,
    options: NodeOptions,
    engine: Engine<F>,
    hasher: KeyHasher,
    replica: Mutex<Replica>,
    detector: Mutex<FailureDetector>,
    silent_owners: Mutex<SilentOwners>,
    maintenance: Mutex<MaintenanceState>,
    batch_timer: BatchTimer,
    marks: MarkRecorder,
    has_down_peer: AtomicBool,
    has_lagging_peer: AtomicBool,
    /// In WAL positions.
    reader_wal: Mutex<ReaderProgress<u64>>,
    unarchived_wal: Mutex<UnarchivedWal>,
    staged_snapshots: Mutex<BTreeMap<CopyId, StagedSnapshot<F>>>,
    /// For the next batch. Locked after `replica`.
    record_files: Mutex<Vec<RecordFile<F>>>,
    /// Locked before `replica`.
    hot_keys: Mutex<HotKeyState>,
    status: Mutex<NodeStatus>,
}

impl<F: FileSystem> StorageNode<F> {
    /// See [`RecoveredDisk`] for the steps before this.
    pub fn start(
        disk: RecoveredDisk<F>,
        id: NodeId,
        topology: &Topology,
        now: Time,
    ) -> (Self, BatchWriter<F>) {
        let RecoveredDisk { fs, options, identity, engine, mut writer, marks, .. } = disk;
        let recovered = (options.slot_ranges.iter())
            .flat_map(|range| range.iter())
            .map(|slot| (slot, engine.get_log_state(slot)))
            .filter(|(_, log)| *log != LogState::default());
        let mut replica = Replica::new(id, options.limits, identity.boots.clone(), recovered, now);
        let obligations = writer.get_witness_log().take_recovered_obligations();
        replica.restore_obligations(obligations, options.accepts_data_loss);
        if options.accepts_data_loss {
            replica.accept_data_loss();
        }
        if marks.is_disk_current() {
            replica.confirm_disk();
        }
        // With accepted losses, the best copy is found only by asking all three replicas.
        if marks.has_matching_mark && !options.accepts_data_loss {
            replica.record_matching_mark();
        }
        let boot_count = replica.mark().boot_count;
        let node = Self {
            id,
            fs,
            options,
            hot_keys: Mutex::new(HotKeyState::new(engine.get_copied_lists(), now)),
            engine,
            hasher: KeyHasher::new(topology.hash_seed),
            replica: Mutex::new(replica),
            silent_owners: Mutex::default(),
            detector: Mutex::new(FailureDetector::new(now)),
            maintenance: Mutex::new(MaintenanceState::new(identity, now)),
            batch_timer: BatchTimer::default(),
            marks,
            has_down_peer: AtomicBool::new(false),
            has_lagging_peer: AtomicBool::new(false),
            reader_wal: Mutex::default(),
            unarchived_wal: Mutex::default(),
            staged_snapshots: Mutex::default(),
            record_files: Mutex::default(),
            status: Mutex::default(),
        };
        node.apply_topology(topology, now);
        // The first greeting must show a full disk. Maintenance repeats this, and reports an error.
        _ = node.measure_disk_space();
        node.status.lock().replica = node.lock_replica().get_status();
        (node, BatchWriter::new(writer, boot_count))
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn engine(&self) -> &Engine<F> {
        &self.engine
    }

    pub fn lock_replica(&self) -> MutexGuard<'_, Replica> {
        self.replica.lock()
    }

    pub fn get_status(&self) -> NodeStatus {
        self.status.lock().clone()
    }

    pub fn set_digest_mismatch_count(&self, slot_count: u64) {
        self.status.lock().digest_mismatch_count = slot_count;
    }

    /// Whether the driver must repeat its last registration. The controller removes a node that
    /// is long unreachable, and a delayed registration of the address's previous disk supersedes it.
    pub fn needs_registration(&self, topology: &Topology) -> bool {
        topology.storage_nodes.get(&self.id).is_none_or(|node| node.is_superseded)
    }

    pub fn apply_topology(&self, topology: &Topology, now: Time) {
        let hostings: Vec<Hosting> = (self.options.slot_ranges.iter())
            .flat_map(|&range| topology.slots.iter_range(range))
            .filter(|(_, placement)| placement.is_hosted_by(self.id))
            .map(|(range, placement)| Hosting {
                range,
                role: if placement.replicas.contains(&self.id) {
                    ReplicaRole::Member
                } else {
                    ReplicaRole::Learner
                },
                peers: placement.replicas.into_iter().filter(|&peer| peer != self.id).collect(),
                epoch: placement.assigned_owner.epoch,
                incarnation: placement.assigned_owner.incarnation,
            })
            .collect();
        let down_nodes = topology.storage_nodes.iter().filter(|(_, node)| node.is_down);
        let down_nodes: Vec<NodeId> = down_nodes.map(|(&id, _)| id).collect();
        let has_down_peer = hostings
            .iter()
            .flat_map(|hosting| &hosting.peers)
            .any(|peer| down_nodes.contains(peer));
        self.has_down_peer.store(has_down_peer, Ordering::Relaxed);
        self.reader_wal.lock().observe_topology(topology, self.engine.get_wal_position(), now);
        self.unarchived_wal.lock().observe_topology(topology, self.engine.get_wal_position(), now);
        let lost_nodes = topology.storage_nodes.iter().filter(|(_, node)| node.is_superseded);
        let learner_epochs = topology.list_learner_epochs(self.id);
        let mut replica = self.lock_replica();
        // The driver polls for this verdict.
        if replica.check_boot_count(topology.get_min_boot_count(self.id)).is_err() {
            return;
        }
        replica.set_snapshot_blocks(topology.get_cluster_version() >= SNAPSHOT_BLOCKS_VERSION);
        let unclaimed =
            topology.slots.ranges().iter().filter(|(_, placement)| !placement.is_claimed());
        replica.set_unclaimed_ranges(unclaimed.map(|&(range, _)| range).collect());
        replica.set_learner_epochs(learner_epochs, topology.has_all_learner_epochs());
        replica.set_lost_nodes(lost_nodes.map(|(&id, _)| id).collect());
        replica.handle_topology(&hostings, down_nodes, now);
    }

    /// Whether slots await both peers only because nothing shows that the disk is current.
    pub fn is_disk_unconfirmed(&self) -> bool {
        !self.marks.is_disk_current() && self.status.lock().replica.unverified_slot_count > 0
    }

    /// Whether [`Self::trust_disk`] may be called in this run.
    pub fn accepts_trust(&self) -> bool {
        !self.marks.is_trust_refused
    }

    /// Call if the operator states that the disk was not rolled back.
    pub fn trust_disk(&self) {
        self.marks.confirm_disk();
        self.lock_replica().confirm_disk();
    }

    pub fn is_disk_stalled(&self, now: Time) -> bool {
        self.batch_timer.is_stalled(now)
    }

    pub fn open_lease_connection(
        &self,
        hello: &Hello,
        connection: ConnectionId,
        now: Time,
    ) -> Result<(), ProtocolError> {
        self.lock_replica().handle_hello(hello)?;
        self.detector.lock().handle_connect(hello, connection, now);
        self.lock_silent_owners().add_lease_connection(connection, hello.incarnation, now);
        Ok(())
    }

    /// Handles a request of a connection that [`Self::open_lease_connection`] has opened.
    pub fn handle_lease_request(
        &self,
        hello: &Hello,
        connection: ConnectionId,
        request: &LeaseRequest,
        now: ClockReading,
    ) -> Result<Option<LeaseGrant>, ProtocolError> {
        let time = now.monotonic;
        self.lock_silent_owners().handle_lease_request(
            connection,
            hello.incarnation,
            request,
            time,
        );
        match *request {
            LeaseRequest::ClockJump => return Ok(None),
            LeaseRequest::Renew { request_id, last_grant_id, .. } => {
                self.detector.lock().handle_renewal(hello, request_id, last_grant_id, time);
            }
            _ => {}
        }
        self.grant_leases(hello, request, now).map(Some)
    }

    /// Answers `request` without counting it as a sign of life.
    pub fn grant_leases(
        &self,
        hello: &Hello,
        request: &LeaseRequest,
        now: ClockReading,
    ) -> Result<LeaseGrant, ProtocolError> {
        let (holder, ClockReading { monotonic, wall_clock_ms }) = (hello.incarnation, now);
        let grant =
            self.lock_replica().handle_lease_request(holder, request, monotonic, wall_clock_ms)?;
        Ok(LeaseGrant { host: self.options.host, ..grant })
    }

    pub fn close_lease_connection(&self, hello: &Hello, connection: ConnectionId, now: Time) {
        self.detector.lock().handle_disconnect(hello, connection);
        self.lock_silent_owners().remove_lease_connection(connection, hello.incarnation, now);
    }

    pub fn lock_silent_owners(&self) -> MutexGuard<'_, SilentOwners> {
        self.silent_owners.lock()
    }

    /// When the failure detector needs the next [`Self::build_report`].
    pub fn get_report_time(&self) -> Time {
        self.detector.lock().get_poll_time()
    }

    /// Whether a compute node that the last report listed as overdue or expired has renewed.
    pub fn has_unreported_return(&self) -> bool {
        self.detector.lock().has_unreported_return()
    }

    /// For [`StorageReport::served_readers`].
    pub fn list_served_readers(&self, wall_clock_ms: u64) -> Vec<String> {
        let start_position = self.engine.get_wal_start_position();
        self.reader_wal.lock().list_served_readers(start_position, wall_clock_ms)
    }

    /// Does no disk I/O, so a node with a stalled disk keeps reporting.
    pub fn build_report(&self, now: Time) -> StorageReport {
        let view = self.detector.lock().poll_view(now);
        let (status, is_disk_unconfirmed) = (self.get_status(), self.is_disk_unconfirmed());
        let replica = self.lock_replica();
        StorageReport {
            mark: replica.mark(),
            healthy: view.healthy,
            overdue: view.overdue,
            expired: view.expired,
            closed: view.closed,
            is_abstaining: view.is_abstaining,
            has_rejoined: false,
            disk_used_bytes: status.disk_used_bytes,
            disk_total_bytes: status.disk_total_bytes,
            is_disk_full: replica.is_disk_full(),
            is_disk_stalled: self.is_disk_stalled(now),
            stale_slot_count: status.replica.stale_slot_count
                + status.replica.unverified_slot_count,
            // A lagging slot postpones a replica change, which may be what resolves a dispute.
            lagging_slot_count: status.replica.lagging_slot_count
                + status.replica.corrupt_slot_count
                - status.replica.disputed_slot_count,
            // The scrub's count outlasts the repair, and is also raised on the correct replica.
            digest_mismatch_count: status.replica.disputed_slot_count.into(),
            learner_ready: status.replica.ready_learner_slots,
            proven_slot_count: status.replica.proven_slot_count,
            has_blocked_io: false,
            disk_surplus_bytes: Some(
                status.disk_capacity_bytes.saturating_sub(status.disk_used_bytes),
            ),
            is_isolated: false,
            is_disk_unconfirmed,
            boot_id: None,
            wal_write_latency: None,
            served_readers: Vec::new(),
            certificates: Vec::new(),
        }
    }
}
