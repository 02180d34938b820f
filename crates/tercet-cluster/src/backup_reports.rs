//! Infers from a continuous backup's reports what it has archived, without comparing clocks.

use std::time::Duration;

use tercet_log::Time;

use crate::Topology;
use crate::status::BackupStatus;

/// A working backup command reports at least every 10 s.
pub(crate) const REPORT_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct BackupReports {
    revision: Option<u64>,
    restorable_time_ms: Option<u64>,
    deadline: Time,
}

impl BackupReports {
    /// A record is archived once this many reports have followed it. The first can describe an
    /// upload that ended before the record, and the second an upload that started before it.
    pub const REQUIRED_COUNT: usize = 3;

    /// Returns whether `topology` has the report of a new upload. A repeated report only shows that
    /// the command is running.
    pub fn observe_topology(&mut self, topology: &Topology, now: Time) -> bool {
        let Some(status) = BackupStatus::read(topology) else { return false };
        let revision = topology.metadata[BackupStatus::METADATA_KEY].revision;
        if self.revision.replace(revision) != Some(revision) && status.is_continuous {
            self.deadline = now + REPORT_TIMEOUT;
        }
        let time_ms = status.restorable_time_ms;
        self.restorable_time_ms.replace(time_ms) != Some(time_ms) && status.is_continuous
    }

    pub fn is_backup_running(&self, now: Time) -> bool {
        now < self.deadline
    }
}
