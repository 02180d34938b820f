//! Topology, controller messages, placement and failure detection.
//!
//! Nothing here performs I/O or reads a clock, so a simulator can run it without Raft.

#![forbid(unsafe_code)]

mod backup_reports;
mod certificate;
mod change_times;
mod command;
mod data_loss;
mod delta;
mod groups;
mod import_lease;
mod interim_successors;
mod late_time;
mod learner_epochs;
pub mod message;
pub mod planner;
pub mod promotion;
mod quarantine;
mod read_replicas;
mod reader_position;
mod reader_progress;
mod replica_recovery;
mod report;
mod round_trips;
mod slot_limits;
mod slot_map;
mod standby;
mod state;
pub mod status;
mod storage_latency;
mod topology;

pub use backup_reports::BackupReports;
pub use certificate::*;
pub use change_times::ChangeTimes;
pub use command::*;
pub use data_loss::DATA_LOSS_KEY;
pub use delta::TopologyDelta;
pub use import_lease::ImportLease;
pub use late_time::{LATE_DELAY, LateTimeMeter, compute_time_percent};
pub use quarantine::{QUARANTINE_KEY, QUARANTINE_VERSION, Quarantine};
pub use read_replicas::{
    MAX_REPLICA_READ_LATENCY, READ_REPLICAS_VERSION, ReadReplica, ReadReplicaListing,
};
pub use reader_position::{
    FOLLOW_LOG_VERSION, READER_POSITION_VERSION, ReaderPosition, WRITE_PAUSE_VERSION,
};
pub use reader_progress::ReaderProgress;
pub use replica_recovery::*;
pub use report::*;
pub use round_trips::*;
pub use slot_limits::SlotLimit;
pub use slot_map::*;
pub use standby::*;
pub use state::{ClusterState, Format1State, Format2State};
pub use status::{ClusterStatus, format_trust_advice};
pub use storage_latency::LatencyWindow;
pub use topology::*;
