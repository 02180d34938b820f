//! Frees the blocks of removed files gradually.
//!
//! On a file system mounted with `discard`, freeing a whole run file occupies the disk for tens of
//! milliseconds, and WAL writes wait (`journal/latency-healthy.md`).

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use super::IoTracker;
use super::local::measure_available_bytes;

/// With less free space than this, plus a multiple of the queue, files are freed at once.
const MIN_AVAILABLE_BYTES: u64 = 2 << 30;
const AVAILABLE_BYTES_PER_QUEUED_BYTE: u64 = 4;

/// Files that have no name any more. If the process ends, the kernel frees them.
pub struct ReleaseQueue {
    /// Each file with its length.
    files: Mutex<VecDeque<(File, u64)>>,
    queued_bytes: AtomicU64,
    io_tracker: Arc<IoTracker>,
}

impl ReleaseQueue {
    pub(super) fn new(io_tracker: Arc<IoTracker>) -> Self {
        Self { files: Mutex::default(), queued_bytes: AtomicU64::new(0), io_tracker }
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes.load(Relaxed)
    }

    pub(super) fn add_file(&self, file: File) -> io::Result<()> {
        let metadata = file.metadata()?;
        // A hard link, such as an operator's copy, must keep its contents.
        if metadata.nlink() == 0 && self.has_spare_space(&file) {
            self.queued_bytes.fetch_add(metadata.len(), Relaxed);
            self.files.lock().push_back((file, metadata.len()));
        }
        Ok(())
    }

    /// Shortens the oldest file that nothing reads by `byte_count`. Returns whether there was one.
    pub fn release_bytes(&self, mut byte_count: u64) -> bool {
        let _operation = self.io_tracker.start_operation();
        let mut has_released = false;
        while byte_count > 0
            && let Some((file, length)) = self.take_unused_file()
        {
            has_released = true;
            let mut new_length = 0;
            if self.has_spare_space(&file) {
                new_length = length.saturating_sub(byte_count);
                byte_count -= length - new_length;
            }
            // Otherwise closing the file frees all of it.
            if new_length > 0 && file.set_len(new_length).is_ok() {
                self.files.lock().push_front((file, new_length));
                self.queued_bytes.fetch_sub(length - new_length, Relaxed);
            } else {
                self.queued_bytes.fetch_sub(length, Relaxed);
            }
        }
        has_released
    }

    /// Every open `LocalFile` holds a shared lock, and a file without a name cannot be opened.
    fn take_unused_file(&self) -> Option<(File, u64)> {
        let mut files = self.files.lock();
        let index = files.iter().position(|(file, _)| file.try_lock().is_ok())?;
        files.remove(index)
    }

    fn has_spare_space(&self, file: &File) -> bool {
        let min_bytes =
            MIN_AVAILABLE_BYTES + AVAILABLE_BYTES_PER_QUEUED_BYTE * self.get_queued_bytes();
        measure_available_bytes(file).is_ok_and(|available_bytes| available_bytes >= min_bytes)
    }
}

#[cfg(test)]
mod tests {
    use crate::fs::{File, FileSystem, LocalFileSystem};

    #[test]
    fn removed_file_shrinks_only_without_readers_and_links() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        let mut fs = LocalFileSystem::new(directory.path()).unwrap();
        let queue = fs.enable_release_queue();
        for name in ["read", "linked"] {
            std::fs::write(get_path(name), [7; 8192]).unwrap();
        }
        std::fs::hard_link(get_path("linked"), get_path("copy")).unwrap();
        let reader = fs.open("read").unwrap();
        fs.remove("read").unwrap();
        fs.remove("linked").unwrap();
        assert_eq!(fs.list().unwrap(), ["copy"]);

        assert!(!queue.release_bytes(4096));
        let mut last_byte = [0];
        reader.read_cached(8191, &mut last_byte).unwrap();
        assert_eq!((last_byte, queue.get_queued_bytes()), ([7], 8192));

        drop(reader);
        for expected_bytes in [4096, 0] {
            assert!(queue.release_bytes(4096));
            assert_eq!(queue.get_queued_bytes(), expected_bytes);
        }
        assert!(!queue.release_bytes(4096));
        assert_eq!(std::fs::read(get_path("copy")).unwrap(), [7; 8192]);
    }
}
