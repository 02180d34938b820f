//! Everything that a storage node keeps on disk: a small LSM tree with a merge operator.
//!
//! The [`LogWriter`] appends to one WAL that all slots share, and queues the writes in memory. A
//! *flush* sorts and reduces the committed records into a *run file*, which has one *section* per
//! slot. A *merge* combines a slot's sections of one level, and a *checkpoint* combines all of
//! them. The *manifest* lists the run files and names the *state file*, which holds each slot's
//! log state and unflushed records as of the last flush. `docs/storage-format.md` has the layouts.
//!
//! The engine spawns no thread and reads no clock. Background work is done by step functions on
//! [`Engine`], and all I/O goes through [`fs::FileSystem`], so a simulator can run it
//! deterministically.

#![deny(unsafe_code)]

mod background;
mod catalog;
mod config;
mod confirmation;
mod engine;
mod error;
mod format;
pub mod fs;
#[cfg(test)]
mod golden_tests;
mod hot;
mod log_writer;
mod memtable;
mod merge;
mod pacer;
mod read;
mod record_file;
mod recovery;
mod run;
mod selection;
mod slot;
mod slot_table;
mod snapshot;
mod snapshot_blocks;
mod space;
mod statistics;
mod subscriptions;
mod tournament;
mod wal;
mod witness_log;
mod write_queue;

pub use config::EngineConfig;
pub use confirmation::{ComparedState, UnconfirmedSlot};
pub use engine::Engine;
pub use error::{EngineError, Result};
pub use format::{FORMAT_VERSION, is_engine_file};
pub use hot::{HotCopyBatch, HotCopyPlan, HotKeyCounts, HotKeyLists};
pub use log_writer::LogWriter;
pub use pacer::Pacer;
pub use read::{Fetch, LogFollower, ScanRequest, ScanSnapshot, Scanner};
pub use record_file::{RecordFile, RecordFileWriter};
pub use selection::Selection;
pub use snapshot::{SnapshotBuilder, SnapshotSlot, StagedSnapshot};
pub use snapshot_blocks::BlockEncoder;
pub use space::FreeSpace;
pub use statistics::EngineStatistics;
pub use witness_log::WitnessLog;
