//! Random IDs of the machines on which the members last ran, in memory that outlives the process.
//! A member's volatile summary misses whatever the member has since done on another machine.

use std::fs::File;
use std::os::unix::fs::FileExt;

use tercet_net::data_directory::open_volatile_file;

use super::{RaftNode, compute_member_id};

/// Stands for a peer that reports no ID, and so keeps no summary either.
const UNKNOWN_MACHINE_ID: u64 = 1;

impl RaftNode {
    /// Returns the ID of this machine, or 0 if none can be kept.
    pub(super) fn get_machine_id(&self) -> u64 {
        if self.find_machine_id(&self.address).is_none() {
            self.record_machine_id(&self.address, rand::random());
        }
        self.find_machine_id(&self.address).unwrap_or(0)
    }

    pub(super) fn find_machine_id(&self, address: &str) -> Option<u64> {
        let mut bytes = [0; 8];
        self.open_machine_id_file(address)?.read_exact_at(&mut bytes, 0).ok()?;
        Some(u64::from_le_bytes(bytes))
    }

    pub(super) fn record_machine_id(&self, address: &str, machine_id: u64) {
        if let Some(file) = self.open_machine_id_file(address) {
            // Without space for this, the summary is not kept either, so this member needs every peer.
            _ = file.write_all_at(&machine_id.max(UNKNOWN_MACHINE_ID).to_le_bytes(), 0);
        }
    }

    fn open_machine_id_file(&self, address: &str) -> Option<File> {
        let cluster_id = Some(self.store.get_summary().cluster_id).filter(|id| id.0 != 0)?;
        let [own_id, member_id] = [&self.address, address].map(compute_member_id);
        open_volatile_file(&format!(
            "tercet-controller-{cluster_id}-{own_id:016x}-{member_id:016x}"
        ))
        .ok()
    }
}
