//! Scripted interleavings of the replica state machine. `tercet-sim` has those that also need
//! writers or a disk.

mod catch_up;
mod disk_space;
mod failure_detector;
mod fencing;
mod leases;
mod restart;
mod witnesses;

use std::time::Duration;

use super::*;
use crate::message::*;
use crate::*;

const SLOT: Slot = 7;
const RANGE: SlotRange = SlotRange::new(SLOT, SLOT);
const NODE: NodeId = NodeId(1);
const PEERS: [NodeId; 2] = [NodeId(2), NodeId(3)];

/// The record at `lsn` of the log whose epochs start at `starts`.
fn build_record(starts: &[(u32, Lsn)], lsn: Lsn) -> Record {
    let &(epoch, start_lsn) = starts.iter().rfind(|start| start.1 <= lsn).unwrap();
    let kind = if lsn == start_lsn { RecordKind::EpochStart } else { RecordKind::Effects };
    Record::new(RecordHeader { slot: SLOT, epoch: Epoch(epoch), lsn, kind, timestamp_ms: 0 }, &[])
}

fn build_batch(starts: &[(u32, Lsn)], lsns: impl IntoIterator<Item = Lsn>) -> RecordBatch {
    let records: Vec<Record> = lsns.into_iter().map(|lsn| build_record(starts, lsn)).collect();
    RecordBatch::from_records(&records)
}

fn build_history(starts: &[(u32, Lsn)]) -> EpochHistory {
    let mut history = EpochHistory::default();
    for &(epoch, lsn) in starts {
        history.push(LogPosition { epoch: Epoch(epoch), lsn });
    }
    history
}

/// One connection of the owner whose epoch is the last of `starts`.
#[derive(Clone, Copy)]
struct Owner {
    connection: ConnectionId,
    incarnation: Incarnation,
    starts: &'static [(u32, Lsn)],
}

impl Owner {
    fn epoch(&self) -> Epoch {
        Epoch(self.starts.last().unwrap().0)
    }
}

/// The replies of one batch.
#[derive(Debug, Default, PartialEq)]
struct Replies {
    promises: Vec<Promise>,
    witnessed_lsns: Vec<Lsn>,
    acknowledgements: Vec<(u32, Lsn)>,
    rejections: Vec<(ConnectionId, RejectionReason)>,
    notices: Vec<(ConnectionId, HandoffNotice)>,
}

struct Harness {
    replica: Replica,
    durable: LogState,
    witness_log_lsns: Vec<Lsn>,
    wal_position: u64,
    hosting: Hosting,
    learner_epochs: Vec<(SlotRange, Epoch)>,
    has_all_learner_epochs: bool,
    connection_count: u64,
    now: Time,
}

impl Harness {
    /// A member on a new disk, whose initial lease barrier has passed.
    fn new() -> Self {
        let mut boots = BootHistory::default();
        boots.start_boot(0, DiskMark::default());
        let mut harness = Self {
            replica: Replica::new(NODE, ReplicaLimits::default(), boots, [], Time(0)),
            durable: LogState::default(),
            witness_log_lsns: Vec::new(),
            wal_position: 0,
            hosting: Hosting {
                range: RANGE,
                role: ReplicaRole::Member,
                peers: PEERS.to_vec(),
                epoch: Epoch(0),
                incarnation: Incarnation(0),
            },
            learner_epochs: Vec::new(),
            has_all_learner_epochs: true,
            connection_count: 0,
            now: Time(0),
        };
        harness.publish_topology(&[]);
        harness.advance_ms(1000);
        harness
    }

    /// A member that holds LSNs 1 to `last_lsn` of epoch 1, and their owner.
    fn with_records(last_lsn: Lsn) -> (Self, Owner) {
        let mut harness = Self::new();
        let owner = harness.connect(&[(1, 1)]);
        harness.attach(owner, 1);
        harness.append(owner, 1..=last_lsn);
        assert_eq!(harness.sync().acknowledgements, [(1, last_lsn)]);
        (harness, owner)
    }

    fn advance_ms(&mut self, duration_ms: u64) {
        self.now = self.now + Duration::from_millis(duration_ms);
    }

    fn publish_topology(&mut self, down_nodes: &[NodeId]) {
        let hostings = std::slice::from_ref(&self.hosting);
        self.replica.set_learner_epochs(self.learner_epochs.clone(), self.has_all_learner_epochs);
        self.replica.handle_topology(hostings, down_nodes.to_vec(), self.now);
    }

    /// Loses all that is not durable. `recorded_mark` is the controller's.
    fn restart(&mut self, recorded_mark: DiskMark) {
        let mut boots = self.replica.get_boot_history();
        boots.start_boot(self.wal_position, recorded_mark);
        let recovered = [(SLOT, self.durable.clone())];
        self.replica = Replica::new(NODE, ReplicaLimits::default(), boots, recovered, self.now);
        self.publish_topology(&[]);
    }

    fn connect(&mut self, starts: &'static [(u32, Lsn)]) -> Owner {
        let incarnation = Incarnation(starts.last().unwrap().0.into());
        self.connect_as(starts, incarnation, DiskMark::default())
    }

    fn connect_as(
        &mut self,
        starts: &'static [(u32, Lsn)],
        incarnation: Incarnation,
        witnessed_mark: DiskMark,
    ) -> Owner {
        self.connection_count += 1;
        let owner = Owner { connection: ConnectionId(self.connection_count), incarnation, starts };
        let hello =
            Hello { compute_node: NodeId(9), incarnation, storage_node: NODE, witnessed_mark };
        self.send(owner, WriterMessage::Hello(hello));
        owner
    }

    fn send(&mut self, owner: Owner, message: WriterMessage) {
        self.replica.handle_message(owner.connection, message, self.now).unwrap();
    }

    fn fence(&mut self, owner: Owner) {
        self.send(owner, WriterMessage::Fence(vec![(RANGE, owner.epoch())]));
    }

    fn request_promise(&mut self, owner: Owner) -> Promise {
        self.fence(owner);
        self.sync().promises.pop().expect("the replica promises")
    }

    fn attach(&mut self, owner: Owner, next_lsn: Lsn) {
        let attachment = Attachment { slot: SLOT, history: build_history(owner.starts), next_lsn };
        self.send(owner, WriterMessage::Attach(vec![attachment]));
    }

    fn append(&mut self, owner: Owner, lsns: impl IntoIterator<Item = Lsn>) {
        let records = build_batch(owner.starts, lsns);
        self.send(owner, WriterMessage::Append { records, commits: Vec::new() });
    }

    fn commit(&mut self, owner: Owner, lsn: Lsn) {
        let commits = vec![SlotProgress { slot: SLOT, epoch: owner.epoch(), lsn }];
        self.send(owner, WriterMessage::Append { records: RecordBatch::default(), commits });
    }

    fn start_batch(&mut self) {
        let mut batch = Vec::new();
        self.replica.take_writes(&mut batch);
        self.wal_position += batch.len() as u64;
        for write in batch {
            match write {
                DiskWrite::Witness(WitnessWrite::Append(record)) => {
                    self.witness_log_lsns.push(record.header().lsn)
                }
                DiskWrite::Witness(_) => {}
                DiskWrite::Log(write) => self.durable.apply(&write),
                DiskWrite::DropSlots(_) => {
                    // The engine keeps the promise.
                    (self.durable.history, self.durable.last_lsn, self.durable.commit_lsn) =
                        Default::default();
                }
                DiskWrite::InstallSnapshots { snapshots, .. } => {
                    for SnapshotEnd { lsn, history, .. } in snapshots {
                        self.durable.history = history;
                        (self.durable.last_lsn, self.durable.commit_lsn) = (lsn, lsn);
                    }
                }
            }
        }
    }

    fn end_batch(&mut self) -> Replies {
        self.replica.handle_writes_durable(self.wal_position, self.now);
        let mut replies = Replies::default();
        while let Some((connection, message)) = self.replica.poll_message() {
            match message {
                ReplicaMessage::Promised { promises, .. } => replies.promises.extend(promises),
                ReplicaMessage::Acknowledged { slots, .. } => {
                    replies.acknowledgements.extend(slots.iter().map(|p| (p.epoch.0, p.lsn)));
                }
                ReplicaMessage::Rejected(rejections) => {
                    replies.rejections.extend(rejections.iter().map(|r| (connection, r.reason)));
                }
                ReplicaMessage::Relayed(notice) => replies.notices.push((connection, notice)),
                ReplicaMessage::Witnessed(slots) => {
                    replies.witnessed_lsns.extend(slots.iter().map(|(progress, _)| progress.lsn));
                }
                ReplicaMessage::DiskFull(_) | ReplicaMessage::RecordLimit(_) => {}
                other => panic!("only the driver sends {other:?}"),
            }
        }
        replies
    }

    fn sync(&mut self) -> Replies {
        self.start_batch();
        self.end_batch()
    }

    fn admit_read(&mut self, owner_epoch: Option<u32>, min_lsn: Lsn) -> Result<Lsn, ReadError> {
        let owner_epoch = owner_epoch.map(Epoch);
        self.replica.admit_read(&ReadTarget { slot: SLOT, owner_epoch, min_lsn })
    }
}

fn make_stale_epoch(promised_epoch: u32) -> RejectionReason {
    RejectionReason::StaleEpoch { promised_epoch: Epoch(promised_epoch) }
}
