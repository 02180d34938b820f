//! Keeps a disk's [`VolatileMark`] in a file on tmpfs, as three little-endian integers.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use tercet_log::DiskMark;
use tercet_net::data_directory::open_volatile_file;

use crate::node::{MarkStore, VolatileMark};

/// A process that is exiting can release its data directory before this file.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// A process that holds the lock can still acknowledge records, so its mark says nothing about a
/// copy of its disk.
fn open_locked_file(disk_uuid: u128) -> io::Result<File> {
    let file = open_volatile_file(&format!("tercet-storage-{disk_uuid:032x}"))?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    while let Err(error) = file.try_lock() {
        if Instant::now() >= deadline {
            return Err(io::Error::other(format!("another process may have this disk: {error}")));
        }
        std::thread::sleep(LOCK_TIMEOUT / 100);
    }
    Ok(file)
}

/// Serves one disk.
#[derive(Debug, Default)]
pub(super) struct MarkFile(OnceLock<Option<File>>);

impl MarkFile {
    fn get_file(&self, disk_uuid: u128) -> Option<&File> {
        let log_error = |error: &io::Error| {
            tracing::warn!(%error, "cannot use /dev/shm; each restart counts as a reboot");
        };
        self.0.get_or_init(|| open_locked_file(disk_uuid).inspect_err(log_error).ok()).as_ref()
    }
}

impl MarkStore for MarkFile {
    fn load_mark(&self, disk_uuid: u128) -> Option<VolatileMark> {
        let mut fields = [[0; 8]; 3];
        self.get_file(disk_uuid)?.read_exact_at(fields.as_flattened_mut(), 0).ok()?;
        let [boot_count, wal_position, witness_position] = fields.map(u64::from_le_bytes);
        Some(VolatileMark { disk: DiskMark { boot_count, wal_position }, witness_position })
    }

    fn save_mark(&self, disk_uuid: u128, mark: VolatileMark) {
        let Some(file) = self.get_file(disk_uuid) else { return };
        let fields = [mark.disk.boot_count, mark.disk.wal_position, mark.witness_position];
        if file.write_all_at(fields.map(u64::to_le_bytes).as_flattened(), 0).is_err() {
            file.set_len(0).expect("truncating an open file on tmpfs needs no resources");
        }
    }
}
