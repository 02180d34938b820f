//! Infers from a continuous backup's reports what it has archived, without comparing clocks.

use std::time::Duration;

use tercet_log::Time;

use crate::Topology;
use crate::status::BackupStatus;

/// A working backup command reports at least once a minute.
const REPORT_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct BackupReports {
    restorable_time_ms: Option<u64>,
    deadline: Time,
}

impl BackupReports {
    /// A record is archived once this many reports have followed it. The first can describe an
    /// upload that ended before the record, and the second an upload that started before it.
    pub const REQUIRED_COUNT: usize = 3;

    /// Returns whether `topology` has a new report.
    pub fn observe_topology(&mut self, topology: &Topology, now: Time) -> bool {
        let new_status = BackupStatus::read(topology).filter(|status| {
            status.is_continuous && self.restorable_time_ms != Some(status.restorable_time_ms)
        });
        let Some(status) = new_status else { return false };
        self.restorable_time_ms = Some(status.restorable_time_ms);
        self.deadline = now + REPORT_TIMEOUT;
        true
    }

    pub fn is_backup_running(&self, now: Time) -> bool {
        now < self.deadline
    }
}
