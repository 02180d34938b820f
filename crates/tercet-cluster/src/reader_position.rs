//! The named positions of the log's readers, in the replicated map.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet_wire::ClusterVersion;

use crate::{CLUSTER_KEY_PREFIX, Topology};

/// From this version on, storage nodes retain the log for each [`ReaderPosition`].
pub const READER_POSITION_VERSION: ClusterVersion = ClusterVersion(6);
/// From this version on, storage nodes answer `ReadOperation::FollowLog`.
pub const FOLLOW_LOG_VERSION: ClusterVersion = ClusterVersion(6);
/// From this version on, storage nodes answer `ReadOperation::PauseAndProbeLogs`.
pub const WRITE_PAUSE_VERSION: ClusterVersion = ClusterVersion(7);
const KEY_INFIX: &str = "reader/";

/// A reader's last report. It names no LSN: each storage node notes where its own WAL ended when it saw
/// each advance, which needs no clock and keeps the value small.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderPosition {
    /// A reader adds 1 once it has consumed every write that was acknowledged before its previous advance.
    pub advance_count: u64,
    /// By the cluster's clock. It serves only to recognize the readers that never returned.
    pub report_time_ms: u64,
    /// That of the last report that advanced, or else of the first. It is only shown to operators.
    pub advance_time_ms: u64,
}

impl ReaderPosition {
    /// How long the log is retained after the last report.
    pub const LIFETIME: Duration = Duration::from_hours(24);
    /// A reader that has not advanced for this long says so, and so does the status.
    pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);
    /// Of the names of continuous backups, whose log even a full disk retains.
    pub const BACKUP_NAME_PREFIX: &str = "backup-";

    pub fn get_name(key: &str) -> &str {
        &key[CLUSTER_KEY_PREFIX.len() + KEY_INFIX.len()..]
    }

    pub fn format_key(name: &str) -> String {
        format!("{CLUSTER_KEY_PREFIX}{KEY_INFIX}{name}")
    }

    /// Returns the key, the revision and the value of each.
    pub fn iter_entries(topology: &Topology) -> impl Iterator<Item = (&String, u64, Self)> {
        let prefix = Self::format_key("");
        let entries = topology.metadata.range(prefix.clone()..);
        entries.take_while(move |(key, _)| key.starts_with(&prefix)).filter_map(|(key, entry)| {
            let words = entry.value.as_chunks().0.first_chunk()?;
            let [advance_count, report_time_ms, advance_time_ms] = words.map(u64::from_le_bytes);
            Some((key, entry.revision, Self { advance_count, report_time_ms, advance_time_ms }))
        })
    }

    pub fn list_by_name(topology: &Topology) -> BTreeMap<String, Self> {
        let entries = Self::iter_entries(topology);
        entries.map(|(key, _, position)| (Self::get_name(key).to_owned(), position)).collect()
    }

    /// Three little-endian words. A decoder ignores further bytes.
    pub fn encode(self) -> Bytes {
        [self.advance_count, self.report_time_ms, self.advance_time_ms]
            .map(u64::to_le_bytes)
            .concat()
            .into()
    }

    pub fn has_expired(self, now_ms: u64) -> bool {
        Duration::from_millis(now_ms.saturating_sub(self.report_time_ms)) > Self::LIFETIME
    }
}
