//! A copy of the log's summary in memory that outlives the process. It tells a plain restart from
//! one with an old copy of the disk, which the disk itself cannot.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

use tercet_cluster::ClusterId;
use tercet_net::data_directory::open_volatile_file;

use super::admission::LogSummary;

/// Above the longest encoding of a [`LogSummary`].
const FILE_LENGTH: usize = 128;

pub struct VolatileSummary {
    member_id: u64,
    file: OnceLock<Option<File>>,
}

impl VolatileSummary {
    pub fn new(member_id: u64) -> Self {
        Self { member_id, file: OnceLock::new() }
    }

    /// Whether `disk` has the last vote and entry that this member acknowledged since the reboot.
    pub fn is_disk_current(&self, disk: &LogSummary) -> bool {
        let get_leader_id = |summary: &LogSummary| summary.vote.map(|vote| vote.leader_id);
        self.load_summary(disk.cluster_id).is_some_and(|saved| {
            get_leader_id(disk) >= get_leader_id(&saved) && disk.last_log_id >= saved.last_log_id
        })
    }

    /// Call it after `summary` is durable, and before it is acknowledged.
    pub fn save_summary(&self, summary: &LogSummary) {
        let Some(file) = self.get_file(summary.cluster_id) else { return };
        let mut bytes = [0; FILE_LENGTH];
        postcard::to_slice(summary, &mut bytes).expect("a summary is shorter than FILE_LENGTH");
        if file.write_all_at(&bytes, 0).is_err() {
            file.set_len(0).expect("truncating an open file on tmpfs needs no resources");
        }
    }

    fn load_summary(&self, cluster_id: ClusterId) -> Option<LogSummary> {
        let mut bytes = [0; FILE_LENGTH];
        self.get_file(cluster_id)?.read_exact_at(&mut bytes, 0).ok()?;
        postcard::from_bytes(&bytes).ok()
    }

    fn get_file(&self, cluster_id: ClusterId) -> Option<&File> {
        let log_error = |error: &io::Error| {
            tracing::warn!(%error, "cannot keep the log's summary: each restart counts as a reboot");
        };
        let open_file = || {
            let name = format!("tercet-controller-{cluster_id}-{:016x}", self.member_id);
            open_volatile_file(&name).inspect_err(log_error).ok()
        };
        (cluster_id != ClusterId::default()).then(|| self.file.get_or_init(open_file).as_ref())?
    }
}
