//! Disk space that is set aside for the identity file. Each start rewrites that file, so without
//! this a node could not start on a full file system.

use std::io::{self, ErrorKind};

use tercet_engine::fs::{AlignedBuffer, File, FileSystem, write_checked_file};
use tercet_engine::{EngineError, Result};

const SPARE_FILE_NAME: &str = "spare";
const SPARE_BYTES: usize = 16 << 10;

/// Like [`write_checked_file`], but uses the spare file's space if there is no other.
pub(super) fn write_with_spare_space(
    fs: &impl FileSystem,
    name: &str,
    contents: &[u8],
) -> Result<()> {
    match write_checked_file(fs, name, contents) {
        Err(EngineError::Io { source, .. })
            if source.kind() == ErrorKind::StorageFull && fs.remove(SPARE_FILE_NAME).is_ok() =>
        {
            write_checked_file(fs, name, contents)?;
        }
        result => result?,
    }
    if let Err(error) = create_spare_file(fs) {
        tracing::warn!(%error, name = SPARE_FILE_NAME, "cannot create the spare file");
    }
    Ok(())
}

fn create_spare_file(fs: &impl FileSystem) -> io::Result<()> {
    // A copy of the directory could store zeros as a hole.
    let (mut contents, mut stored) = (AlignedBuffer::new(SPARE_BYTES), vec![0; SPARE_BYTES]);
    contents.fill(u8::MAX);
    match fs.open(SPARE_FILE_NAME).and_then(|file| file.read_cached(0, &mut stored)) {
        Ok(()) if stored == *contents => Ok(()),
        _ => fs.create(SPARE_FILE_NAME)?.write_direct(0, &contents),
    }
}

#[cfg(test)]
mod tests {
    use tercet_cluster::ClusterId;
    use tercet_log::Incarnation;
    use tercet_simdisk::SimulatedDisk;

    use crate::node::{NodeOptions, RecoveredDisk};

    #[test]
    fn node_starts_repeatedly_without_free_space() {
        let disk = SimulatedDisk::new(0);
        for expected_boot_count in 1..=3 {
            let mut recovered =
                RecoveredDisk::open(disk.mount(), NodeOptions::default(), 1).unwrap();
            recovered.start_boot(ClusterId(1), None).unwrap();
            let mark = recovered.build_registration("a", "address", Incarnation(1)).mark;
            assert_eq!(mark.boot_count, expected_boot_count);
            drop(recovered);
            disk.kill_process();
            disk.set_capacity(disk.get_used_bytes());
        }
    }
}
