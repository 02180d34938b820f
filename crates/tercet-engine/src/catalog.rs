//! The manifest and the state file, and the set of open runs that the manifest describes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet_log::{Lsn, Slot};

use crate::engine::Shared;
use crate::error::Result;
use crate::format::{FileKind, serialize};
use crate::fs::{FileSystem, write_checked_file};
use crate::memtable::Memtable;
use crate::run::Run;
use crate::slot::{SlotData, SlotState};

pub const MANIFEST_NAME: &str = "manifest";

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub segment_bytes: u64,
    pub salt: u64,
    /// Greater than every file ID and generation that was in use when the manifest was written.
    pub next_id: u64,
    /// `None` before the first flush.
    pub state_file_id: Option<u64>,
    /// The state file reflects every batch before this position.
    pub replay_position: u64,
    /// Run files may have been removed because of resets up to this position, so a WAL that ends
    /// earlier is corrupt.
    pub min_wal_position: u64,
    pub run_ids: Vec<u64>,
}

/// One slot in the state file.
#[derive(Serialize, Deserialize)]
pub struct StoredSlot {
    pub slot: Slot,
    pub state: SlotState,
    pub flushed_lsn: Lsn,
    /// The records after `flushed_lsn`, copied forward so that they pin no WAL segment.
    pub records: Bytes,
}

impl StoredSlot {
    pub fn restore_log<F: FileSystem>(&self, data: &mut SlotData<F>) {
        let last_lsn = self.state.log.last_lsn;
        data.memtable = Memtable::from_records(self.flushed_lsn, last_lsn, self.records.clone());
        data.state.clone_from(&self.state);
    }
}

/// Changes are made in memory first and then committed. Until a commit succeeds, the previous
/// manifest and all that it refers to stay on disk (I10).
pub struct Catalog<F: FileSystem> {
    pub runs: BTreeMap<u64, Arc<Run<F>>>,
    /// The current state file is the last.
    pub state_file_ids: Vec<u64>,
    pub replay_position: u64,
    /// The manifest on disk must be written again.
    pub is_dirty: bool,
}

fn is_obsolete<F: FileSystem>(run: &Run<F>) -> bool {
    // In this order, because an installation adds live bytes before it ends the staging.
    !run.is_staged.load(Ordering::Acquire) && run.live_bytes.get() == 0
}

impl<F: FileSystem> Catalog<F> {
    pub fn needs_commit(&self) -> bool {
        self.is_dirty || self.runs.values().any(|run| is_obsolete(run))
    }

    /// Writes the manifest, then removes the files that it no longer refers to.
    pub fn commit(&mut self, shared: &Shared<F>) -> Result<()> {
        self.is_dirty = true;
        shared.request_planning();
        let (obsolete_ids, run_ids): (Vec<u64>, _) =
            self.runs.keys().partition(|id| is_obsolete(&self.runs[id]));
        let manifest = Manifest {
            segment_bytes: shared.wal.segment_bytes,
            salt: shared.wal.salt,
            next_id: shared.next_id.get(),
            state_file_id: self.state_file_ids.last().copied(),
            replay_position: self.replay_position,
            min_wal_position: shared.wal.durable_position.get(),
            run_ids,
        };
        write_checked_file(&*shared.fs, MANIFEST_NAME, &serialize(&manifest))?;
        self.is_dirty = false;
        shared.wal.replay_position.set(self.replay_position);

        for run in obsolete_ids.iter().filter_map(|id| self.runs.remove(id)) {
            shared.remove_obsolete_file(&run.name);
        }
        for id in self.state_file_ids.drain(..self.state_file_ids.len().saturating_sub(1)) {
            shared.remove_obsolete_file(&FileKind::State.format_name(id));
        }
        self.update_counters(shared);
        Ok(())
    }

    pub fn update_counters(&self, shared: &Shared<F>) {
        shared.counters.run_bytes.set(self.runs.values().map(|run| run.file_length).sum());
        shared.counters.index_bytes.set(self.runs.values().map(|run| run.get_memory_bytes()).sum());
        shared.counters.run_file_count.set(self.runs.len() as u64);
    }
}
