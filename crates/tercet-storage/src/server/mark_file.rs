//! Keeps a disk's [`VolatileMark`] in a file on tmpfs, as three little-endian integers.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::OnceLock;

use rustix::fs::OFlags;
use tercet_log::DiskMark;
use tercet_net::data_directory::is_volatile;

use crate::node::{MarkStore, VolatileMark};

const MARK_DIRECTORY: &str = "/dev/shm";

/// Serves one disk.
#[derive(Debug, Default)]
pub(super) struct MarkFile(OnceLock<Option<File>>);

impl MarkFile {
    fn get_file(&self, disk_uuid: u128) -> Option<&File> {
        let log_error = |error: &io::Error| {
            tracing::warn!(%error, "cannot use {MARK_DIRECTORY}; each restart counts as a reboot");
        };
        self.0.get_or_init(|| open_file(disk_uuid).inspect_err(log_error).ok()).as_ref()
    }
}

fn open_file(disk_uuid: u128) -> io::Result<File> {
    let path = Path::new(MARK_DIRECTORY).join(format!("tercet-storage-{disk_uuid:032x}"));
    if !is_volatile(&path)? {
        return Err(io::Error::other("its file system is not in memory"));
    }
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).mode(0o600);
    let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(&path)?;
    if file.metadata()?.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other(format!("another user owns {}", path.display())));
    }
    Ok(file)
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
