//! Disk faults: a private ext4 file system on a loop device, and damage to stored files.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

const FIFREEZE: Opcode = opcode::read_write::<u32>(b'X', 119);
const FITHAW: Opcode = opcode::read_write::<u32>(b'X', 120);
const EXT4_IOC_SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
const SLOW_DISK_STALL: Duration = Duration::from_millis(40);
const SLOW_DISK_GAP: Duration = Duration::from_millis(10);
const BALLAST_FILE_NAME: &str = "ballast";

/// Runs when this process closes the pipe or dies. A frozen file system would otherwise leave its
/// writers unkillable.
const WATCHDOG_SCRIPT: &str = r#"read -r _
if mountpoint -q "$1/mount"; then fsfreeze -u "$1/mount"; umount -l "$1/mount"; fi
rm -rf "$1""#;

/// An ext4 file system in a sparse temporary file. Requires root.
pub(super) struct LoopDisk {
    directory: PathBuf,
    watchdog: Child,
    /// Dropping the sender stops the thread.
    slowdown: Option<(mpsc::Sender<()>, JoinHandle<rustix::io::Result<()>>)>,
}

impl LoopDisk {
    pub fn create(size_bytes: u64) -> anyhow::Result<Self> {
        ensure!(
            rustix::process::geteuid().is_root(),
            "disk faults mount loop devices, which requires root"
        );
        let directory = tempfile::Builder::new().prefix("tercet-disk-").tempdir()?.keep();
        let mut watchdog = Command::new("sh");
        watchdog.args(["-c", WATCHDOG_SCRIPT, "watchdog"]).arg(&directory).process_group(0);
        let watchdog =
            watchdog.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let disk = Self { directory, watchdog, slowdown: None };
        File::create(disk.directory.join("image"))?.set_len(size_bytes)?;
        std::fs::create_dir(disk.get_mount_point())?;
        let options = ["-q", "-m", "0", "-b", "4096", "-N", "100000", "-E", "lazy_journal_init"];
        run_program(Command::new("mkfs.ext4").args(options).arg(disk.directory.join("image")))?;
        disk.mount()?;
        Ok(disk)
    }

    pub fn get_mount_point(&self) -> PathBuf {
        self.directory.join("mount")
    }

    pub fn freeze(&mut self) -> anyhow::Result<()> {
        self.thaw()?;
        Ok(control_file_system::<FIFREEZE>(&self.open_root()?, 0)?)
    }

    pub fn slow_down(&mut self) -> anyhow::Result<()> {
        self.thaw()?;
        let root = self.open_root()?;
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            while receiver.recv_timeout(SLOW_DISK_GAP) == Err(RecvTimeoutError::Timeout) {
                control_file_system::<FIFREEZE>(&root, 0)?;
                std::thread::sleep(SLOW_DISK_STALL);
                control_file_system::<FITHAW>(&root, 0)?;
            }
            Ok(())
        });
        self.slowdown = Some((sender, thread));
        Ok(())
    }

    /// Ends [`Self::freeze`] or [`Self::slow_down`], if either is active.
    pub fn thaw(&mut self) -> anyhow::Result<()> {
        if let Some((sender, thread)) = self.slowdown.take() {
            drop(sender);
            thread.join().expect("the slowdown thread panicked")?;
        }
        match control_file_system::<FITHAW>(&self.open_root()?, 0) {
            Err(Errno::INVAL) => Ok(()),
            result => Ok(result?),
        }
    }

    pub fn fill(&mut self) -> anyhow::Result<()> {
        self.thaw()?;
        let ballast = File::create(self.get_mount_point().join(BALLAST_FILE_NAME))?;
        let (mut offset, mut length) = (0, 1 << 30);
        while length >= 4096 {
            match fallocate(&ballast, FallocateFlags::empty(), offset, length) {
                Err(Errno::NOSPC) => length /= 2,
                result => offset += result.map(|()| length)?,
            }
        }
        Ok(())
    }

    pub fn release_space(&mut self) -> anyhow::Result<()> {
        self.thaw()?;
        std::fs::remove_file(self.get_mount_point().join(BALLAST_FILE_NAME))?;
        // Otherwise a later power loss restores the file.
        Ok(File::open(self.get_mount_point())?.sync_all()?)
    }

    /// Discards unsynced data and metadata. All I/O then fails until [`Self::remount`].
    pub fn shut_down(&mut self) -> anyhow::Result<()> {
        self.thaw()?;
        Ok(control_file_system::<EXT4_IOC_SHUTDOWN>(
            &self.open_root()?,
            EXT4_GOING_FLAGS_NOLOGFLUSH,
        )?)
    }

    pub fn remount(&mut self) -> anyhow::Result<()> {
        // A child that another thread is starting holds this process's descriptors until its exec.
        tercet_testkit::wait_until(
            "the disk is unmounted",
            tercet_testkit::DEFAULT_TIMEOUT,
            || run_program(Command::new("umount").arg(self.get_mount_point())).is_ok(),
        );
        self.mount()
    }

    fn mount(&self) -> anyhow::Result<()> {
        let mut command = Command::new("mount");
        run_program(
            command
                .args(["-o", "loop,noinit_itable"])
                .arg(self.directory.join("image"))
                .arg(self.get_mount_point()),
        )
    }

    /// Fails unless the disk is mounted, so that no fault can reach the host's file system.
    fn open_root(&self) -> anyhow::Result<File> {
        let root = File::open(self.get_mount_point())?;
        ensure!(
            root.metadata()?.dev() != self.directory.metadata()?.dev(),
            "{:?} is not mounted",
            self.get_mount_point()
        );
        Ok(root)
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        let _ = self.thaw();
        let _ = self.watchdog.wait();
    }
}

fn control_file_system<const OPCODE: Opcode>(
    root: &File,
    mut argument: u32,
) -> rustix::io::Result<()> {
    // SAFETY: each opcode in this module takes a pointer to one 32-bit integer.
    unsafe { ioctl(root, Updater::<OPCODE, u32>::new(&mut argument)) }
}

fn run_program(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

pub(super) fn empty_directory(directory: &Path) -> std::io::Result<()> {
    std::fs::create_dir_all(directory)?;
    std::fs::remove_dir_all(directory)?;
    std::fs::create_dir(directory)
}

pub(super) fn replace_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    ensure!(source.is_dir(), "{source:?} does not exist; a rollback needs an earlier snapshot");
    empty_directory(destination)?;
    run_program(Command::new("cp").args(["-aT", "--sparse=always"]).arg(source).arg(destination))
}

pub(super) fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path).collect()
}

/// Truncates, or flips a bit of, a random non-empty subset of the files in `directory`. The
/// position is a non-zero byte, because preallocated files are mostly zeros.
pub(super) fn damage_files(
    directory: &Path,
    should_truncate: bool,
    rng: &mut impl rand::Rng,
) -> anyhow::Result<()> {
    const BLOCK_BYTES: usize = 512;
    let mut paths = list_files(directory);
    paths.shuffle(rng);
    let mut remaining_count = rng.random_range(1..=paths.len().max(1));
    for path in paths {
        let bytes = std::fs::read(&path)?;
        let blocks = bytes.chunks(BLOCK_BYTES).enumerate();
        let used_blocks = blocks.filter(|(_, block)| **block != [0; BLOCK_BYTES][..block.len()]);
        let Some((block_index, block)) = used_blocks.choose(rng) else { continue };
        let byte_index = (0..block.len())
            .filter(|&index| block[index] != 0)
            .choose(rng)
            .expect("the block is not all zeros");
        let offset = (block_index * BLOCK_BYTES + byte_index) as u64;
        let file = File::options().write(true).open(&path)?;
        if should_truncate {
            file.set_len(offset)?;
        } else {
            file.write_all_at(&[block[byte_index] ^ (1 << rng.random_range(0..8))], offset)?;
        }
        remaining_count -= 1;
        if remaining_count == 0 {
            break;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    #[ignore = "requires root"]
    fn loop_disk_stalls_fills_and_drops_unsynced_writes() {
        let mut disk = LoopDisk::create(256 << 20).unwrap();
        let path = disk.get_mount_point().join("file");
        let mut file = File::create(&path).unwrap();

        disk.freeze().unwrap();
        std::thread::scope(|scope| {
            let writer =
                scope.spawn(|| file.write_all(b"synced").and_then(|()| file.sync_all()).unwrap());
            std::thread::sleep(Duration::from_millis(200));
            let was_blocked = !writer.is_finished();
            disk.thaw().unwrap();
            assert!(was_blocked);
        });

        disk.fill().unwrap();
        let error = std::fs::write(path.with_extension("large"), vec![1; 1 << 20]).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        disk.release_space().unwrap();

        file.write_all(b" and unsynced").unwrap();
        disk.shut_down().unwrap();
        assert!(file.sync_all().is_err());
        drop(file);
        disk.remount().unwrap();
        assert_eq!(std::fs::read(path).unwrap(), b"synced");
    }
}
