//! The checks that every role applies to its `--data-dir`.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

/// `TMPFS_MAGIC` and `RAMFS_MAGIC` of statfs(2).
const VOLATILE_FILE_SYSTEM_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];
const VOLATILE_DIRECTORY: &str = "/dev/shm";
const GROUP_AND_OTHER_PERMISSIONS: u32 = 0o077;

/// Whether `path`, or its nearest existing ancestor, is on a file system that a reboot erases.
pub fn is_volatile(path: &Path) -> io::Result<bool> {
    let path = std::path::absolute(path)?;
    let existing_path = path.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(&path);
    Ok(VOLATILE_FILE_SYSTEM_TYPES.contains(&(rustix::fs::statfs(existing_path)?.f_type as u32)))
}

/// Opens or creates a private file that survives a restart of the process, and that neither a
/// reboot nor the restore of a disk can return to an earlier state.
pub fn open_volatile_file(name: &str) -> io::Result<File> {
    let path = Path::new(VOLATILE_DIRECTORY).join(name);
    if !is_volatile(&path)? {
        return Err(io::Error::other(format!("{VOLATILE_DIRECTORY} is not in memory")));
    }
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let file = options.open(&path)?;
    if file.metadata()?.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other(format!("another user owns {}", path.display())));
    }
    Ok(file)
}

/// Creates the directory if necessary, and makes this user's files in it private. A copied or
/// restored directory can have lost their permissions.
pub fn prepare_data_directory(path: &Path, allows_volatile: bool) -> io::Result<()> {
    if !allows_volatile && is_volatile(path)? {
        return Err(io::Error::other(
            "its file system is in memory, so a reboot would erase acknowledged writes; \
             for a test, pass --allow-volatile-data-dir",
        ));
    }
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    for entry in fs::read_dir(path)? {
        match make_file_private(&entry?) {
            // A running node has removed it. The caller finds that node's lock next.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
    }
    Ok(())
}

fn make_file_private(entry: &fs::DirEntry) -> io::Result<()> {
    let metadata = entry.metadata()?;
    if metadata.is_file()
        && metadata.uid() == rustix::process::geteuid().as_raw()
        && metadata.mode() & GROUP_AND_OTHER_PERMISSIONS != 0
    {
        let mode = metadata.mode() & !GROUP_AND_OTHER_PERMISSIONS;
        fs::set_permissions(entry.path(), Permissions::from_mode(mode))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_files_that_a_running_node_removes() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("manifest.tmp");
        let writer = std::thread::spawn(move || {
            for _ in 0..2000 {
                fs::write(&path, []).and_then(|()| fs::remove_file(&path)).unwrap();
            }
        });
        while !writer.is_finished() {
            prepare_data_directory(directory.path(), true).unwrap();
        }
    }
}
