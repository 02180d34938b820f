#![allow(unused_variables, dead_code)]
use std::ops::ControlFlow;
use std::sync::Arc;

use tercet_log::durable::{LogState, LogWrite};
use tercet_log::message::ReadItem;
use tercet_log::{EpochHistory, HashRange, Lsn, Slot};

use crate::fs::FileSystem;
use crate::{EngineConfig, Result};

/// A handle for reads and background steps, usable from any thread.
pub struct Engine<F: FileSystem>(Arc<F>);

impl<F: FileSystem> Clone for Engine<F> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// Which part of which state of a slot to read.
#[derive(Clone, Copy, Debug)]
pub struct ScanRequest<'a> {
    pub slot: Slot,
    /// The caller knows that the durable records up to this LSN are committed.
    pub commit_lsn: Lsn,
    /// The scan fails with `Behind` if the committed, durable prefix ends before this LSN.
    pub min_lsn: Lsn,
    pub selection: Selection<'a>,
    /// A key that exceeds this size is reported as a `LargeKey` item.
    pub max_key_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub enum Selection<'a> {
    /// The keys whose hash is in the range.
    Range(HashRange),
    /// One key's key-level effects, and its members whose hash is in `member_range`.
    Key { key_hash: u64, key: &'a [u8], member_range: HashRange },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EngineStatistics {
    pub memtable_bytes: u64,
    pub wal_bytes: u64,
    pub run_bytes: u64,
    pub run_file_count: u64,
    pub appended_bytes_total: u64,
    pub wal_written_bytes_total: u64,
    pub run_written_bytes_total: u64,
    pub run_read_bytes_total: u64,
    pub flush_count: u64,
    pub merge_count: u64,
    pub checkpoint_count: u64,
}

impl<F: FileSystem> Engine<F> {
    /// Recovers the directory, or initializes an empty one with the random `salt`.
    pub fn open(fs: F, config: EngineConfig, salt: u64) -> Result<(Self, LogWriter<F>)> {
        todo!()
    }
    /// The slot's durable state.
    pub fn get_log_state(&self, slot: Slot) -> LogState {
        todo!()
    }
    pub fn create_scanner(&self) -> Scanner<F> {
        todo!()
    }
    /// Emits `Records` items, then `LogEnd` or `Failed` (`TooOld`) for each slot.
    pub fn read_log(
        &self,
        starts: &[(Slot, Lsn)],
        committed_only: bool,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) {
        todo!()
    }
    pub fn create_snapshot_builder(&self) -> Result<SnapshotBuilder<F>> {
        todo!()
    }
    /// Prepares, recycles or removes one WAL segment. Returns whether there was work.
    pub fn run_wal_step(&self) -> Result<bool> {
        todo!()
    }
    /// `pace` is called with the size of each write; it may sleep.
    pub fn run_flush_step(&self, pace: &mut dyn FnMut(usize)) -> Result<bool> {
        todo!()
    }
    pub fn run_compaction_step(&self, pace: &mut dyn FnMut(usize)) -> Result<bool> {
        todo!()
    }
    /// Verifies the next run file. Returns `false` at the end of each pass.
    pub fn run_scrub_step(&self, pace: &mut dyn FnMut(usize)) -> Result<bool> {
        todo!()
    }
    pub fn needs_wal_step(&self) -> bool {
        todo!()
    }
    pub fn needs_flush_step(&self) -> bool {
        todo!()
    }
    /// Whether appends must pause until a flush completes, to bound memory.
    pub fn is_flush_lagging(&self) -> bool {
        todo!()
    }
    pub fn request_flush(&self) {
        todo!()
    }
    pub fn set_min_retained_wal_bytes(&self, byte_count: u64) {
        todo!()
    }
    pub fn get_corrupt_slots(&self) -> Vec<Slot> {
        todo!()
    }
    pub fn is_disk_full(&self) -> Result<bool> {
        todo!()
    }
    pub fn get_statistics(&self) -> EngineStatistics {
        todo!()
    }
}

pub struct Scanner<F: FileSystem>(Engine<F>);

impl<F: FileSystem> Scanner<F> {
    /// Emits `Effects` and `LargeKey` items, then `SnapshotEnd`.
    pub fn scan(
        &mut self,
        request: ScanRequest<'_>,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) -> Result<()> {
        todo!()
    }
}

/// The only handle that changes logs. After any error the process must stop.
pub struct LogWriter<F: FileSystem>(Engine<F>);

impl<F: FileSystem> LogWriter<F> {
    pub fn write(&mut self, writes: &[LogWrite]) -> Result<()> {
        todo!()
    }
    pub fn wal_position(&self) -> u64 {
        todo!()
    }
    pub fn install_snapshot(&mut self, snapshot: StagedSnapshot<F>, slots: &[Slot]) -> Result<()> {
        todo!()
    }
    /// Resets each slot to an empty log. The promise is kept.
    pub fn remove_slots(&mut self, slots: &[Slot]) -> Result<()> {
        todo!()
    }
}

pub struct SnapshotBuilder<F: FileSystem>(Engine<F>);

impl<F: FileSystem> SnapshotBuilder<F> {
    pub fn add_effects(&mut self, slot: Slot, effects: &[u8]) -> Result<()> {
        todo!()
    }
    pub fn finish_slot(&mut self, slot: Slot, lsn: Lsn, history: EpochHistory) -> Result<()> {
        todo!()
    }
    pub fn abandon_slot(&mut self) {
        todo!()
    }
    pub fn finish(self) -> Result<StagedSnapshot<F>> {
        todo!()
    }
}

pub struct StagedSnapshot<F: FileSystem>(Engine<F>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotSlot {
    pub slot: Slot,
    pub lsn: Lsn,
    pub history: EpochHistory,
}

impl<F: FileSystem> StagedSnapshot<F> {
    pub fn slots(&self) -> &[SnapshotSlot] {
        todo!()
    }
}
