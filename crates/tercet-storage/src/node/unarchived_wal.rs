//! Tracks the part of the WAL that a continuous backup may not have read.

use tercet_cluster::{BackupReports, Topology};
use tercet_log::Time;

#[derive(Default)]
pub(super) struct UnarchivedWal {
    reports: BackupReports,
    /// The WAL positions at the last reports, oldest first.
    report_positions: [u64; BackupReports::REQUIRED_COUNT],
    is_backup_running: bool,
}

impl UnarchivedWal {
    pub fn observe_topology(&mut self, topology: &Topology, wal_position: u64, now: Time) {
        if self.reports.observe_topology(topology, now) {
            self.report_positions[0] = wal_position;
            self.report_positions.rotate_left(1);
        }
        self.check_timeout(now);
    }

    pub fn check_timeout(&mut self, now: Time) {
        self.is_backup_running = self.reports.is_backup_running(now);
    }

    pub fn get_start_position(&self) -> Option<u64> {
        self.is_backup_running.then_some(self.report_positions[0])
    }
}
