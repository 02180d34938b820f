use std::cell::Cell;
use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, OFlags};
use rustix::io::Errno;

use super::{File, FileSystem, IoTracker, ReleaseQueue};

const SLOW_READ_DURATION: Duration = Duration::from_millis(50);

thread_local! {
    static SLOW_READ_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// How many of this thread's last direct reads were all slow.
pub fn count_slow_reads() -> u64 {
    SLOW_READ_COUNT.get()
}

/// Called with the size and the latency of each blocking direct read.
type ReadObserver = Arc<dyn Fn(usize, Duration) + Send + Sync>;

/// A directory on a file system that supports `O_DIRECT`.
#[derive(Clone)]
pub struct LocalFileSystem {
    path: PathBuf,
    directory: Arc<fs::File>,
    release_queue: Option<Arc<ReleaseQueue>>,
    io_tracker: Arc<IoTracker>,
    read_observer: ReadObserver,
}

impl LocalFileSystem {
    /// Creates the directory if necessary and locks it against other processes.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        fs::create_dir_all(&path)?;
        let path = path.as_ref().canonicalize()?;
        if let Some(parent) = path.parent() {
            fs::File::open(parent)?.sync_all()?;
        }
        let directory = fs::File::open(&path)?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("directory {} is locked by another process", path.display()),
            ),
            TryLockError::Error(error) => error,
        })?;
        for entry in fs::read_dir(&path)? {
            let entry = entry?;
            adopt_file(&entry).map_err(|error| {
                let message =
                    format!("cannot allocate and sync {}: {error}", entry.path().display());
                io::Error::new(error.kind(), message)
            })?;
        }
        Ok(Self {
            path,
            directory: Arc::new(directory),
            release_queue: None,
            io_tracker: Arc::default(),
            read_observer: Arc::new(|_, _| {}),
        })
    }

    pub fn get_io_tracker(&self) -> Arc<IoTracker> {
        self.io_tracker.clone()
    }

    /// Applies to the files that are opened afterwards.
    pub fn set_read_observer(
        &mut self,
        observer: impl Fn(usize, Duration) + Send + Sync + 'static,
    ) {
        self.read_observer = Arc::new(observer);
    }

    /// Removed files then keep their blocks until the caller releases them through the queue.
    pub fn enable_release_queue(&mut self) -> Arc<ReleaseQueue> {
        let queue = Arc::new(ReleaseQueue::new(self.get_io_tracker()));
        self.release_queue.get_or_insert(queue).clone()
    }

    fn open_with_flags(&self, name: &str, flags: OFlags) -> io::Result<LocalFile> {
        let _operation = self.io_tracker.start_operation();
        let path = self.path.join(name);
        let direct = OpenOptions::new()
            .read(true)
            .write(true)
            .mode(0o600)
            .custom_flags((flags | OFlags::DIRECT).bits() as i32)
            .open(&path)?;
        let cached = fs::File::open(&path)?;
        // Keeps the release queue from truncating the file.
        cached.try_lock_shared().map_err(|error| match error {
            TryLockError::WouldBlock => io::ErrorKind::NotFound.into(),
            TryLockError::Error(error) => error,
        })?;
        let read_observer = self.read_observer.clone();
        Ok(LocalFile { direct, cached, io_tracker: self.get_io_tracker(), read_observer })
    }
}

/// Copying a data directory leaves its files unsynced, and can make its pre-written WAL segments
/// sparse. Without room for their holes, the node starts but cannot open them for writing.
fn adopt_file(entry: &fs::DirEntry) -> io::Result<()> {
    let metadata = entry.metadata()?;
    if !metadata.is_file() {
        return Ok(());
    }
    match allocate_holes(&entry.path(), &metadata) {
        Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error),
        _ => fs::File::open(entry.path())?.sync_all(),
    }
}

/// On a full disk, a synchronous write to a hole would fail, which stops the process.
fn allocate_holes(path: &Path, metadata: &fs::Metadata) -> io::Result<()> {
    if metadata.blocks() * 512 >= metadata.len() {
        return Ok(());
    }
    let file = OpenOptions::new().write(true).open(path)?;
    match rustix::fs::fallocate(file, FallocateFlags::empty(), 0, metadata.len()) {
        // A file system that compresses has fewer blocks, and may be unable to reserve any.
        Err(Errno::OPNOTSUPP) => Ok(()),
        result => Ok(result?),
    }
}

impl FileSystem for LocalFileSystem {
    type File = LocalFile;

    fn create(&self, name: &str) -> io::Result<LocalFile> {
        self.open_with_flags(name, OFlags::CREATE | OFlags::TRUNC)
    }

    fn open(&self, name: &str) -> io::Result<LocalFile> {
        self.open_with_flags(name, OFlags::empty())
    }

    fn open_synchronous(&self, name: &str) -> io::Result<LocalFile> {
        let file = self.open_with_flags(name, OFlags::from_bits_retain(libc::O_DSYNC as u32))?;
        let _operation = self.io_tracker.start_operation();
        allocate_holes(&self.path.join(name), &file.direct.metadata()?)?;
        Ok(file)
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let _operation = self.io_tracker.start_operation();
        fs::rename(self.path.join(old_name), self.path.join(new_name))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let _operation = self.io_tracker.start_operation();
        let path = self.path.join(name);
        let Some(queue) = &self.release_queue else { return fs::remove_file(path) };
        let file = OpenOptions::new().write(true).open(&path);
        fs::remove_file(path)?;
        // After an error, the file has been freed at once.
        _ = file.and_then(|file| queue.add_file(file));
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let _operation = self.io_tracker.start_operation();
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self) -> io::Result<()> {
        let _operation = self.io_tracker.start_operation();
        self.directory.sync_all()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let _operation = self.io_tracker.start_operation();
        measure_available_bytes(&self.directory)
    }
}

pub(super) fn measure_available_bytes(file: &fs::File) -> io::Result<u64> {
    let statistics = rustix::fs::fstatvfs(file)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

pub struct LocalFile {
    pub(super) direct: fs::File,
    cached: fs::File,
    pub(super) io_tracker: Arc<IoTracker>,
    read_observer: ReadObserver,
}

impl File for LocalFile {
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let _operation = self.io_tracker.start_operation();
        self.cached.read_exact_at(buffer, offset)
    }

    fn read_direct(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let _operation = self.io_tracker.start_operation();
        let start_time = Instant::now();
        let result = self.direct.read_exact_at(buffer, offset);
        let latency = start_time.elapsed();
        (self.read_observer)(buffer.len(), latency);
        let is_slow = latency >= SLOW_READ_DURATION;
        SLOW_READ_COUNT.set(if is_slow { count_slow_reads() + 1 } else { 0 });
        result
    }

    fn write_direct(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let _operation = self.io_tracker.start_operation();
        self.direct.write_all_at(data, offset)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        let _operation = self.io_tracker.start_operation();
        Ok(rustix::fs::fallocate(&self.direct, FallocateFlags::empty(), 0, length)?)
    }

    fn sync(&self) -> io::Result<()> {
        let _operation = self.io_tracker.start_operation();
        self.direct.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        let _operation = self.io_tracker.start_operation();
        Ok(self.direct.metadata()?.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opening_allocates_sparse_files() {
        let directory = tempfile::tempdir().unwrap();
        let file = fs::File::create(directory.path().join("wal-000000000000")).unwrap();
        file.set_len(1 << 20).unwrap();
        LocalFileSystem::new(directory.path()).unwrap();
        assert!(file.metadata().unwrap().blocks() * 512 >= 1 << 20);
    }
}
