//! A seeded in-memory disk that loses, tears and corrupts data, fails operations and fills up.

#![forbid(unsafe_code)]

mod file_system;
mod state;

use std::sync::Arc;

pub use file_system::{SimulatedFile, SimulatedFileSystem};
use parking_lot::Mutex;
use rand::RngExt;
pub use state::DiskImage;
use state::DiskState;

/// Controls the faults of one disk. Clones refer to the same disk.
#[derive(Clone)]
pub struct SimulatedDisk {
    state: Arc<Mutex<DiskState>>,
}

impl SimulatedDisk {
    pub fn new(seed: u64) -> Self {
        Self { state: Arc::new(Mutex::new(DiskState::new(seed))) }
    }

    /// Returns a file system that works until the next `kill_process` or `lose_power`.
    pub fn mount(&self) -> SimulatedFileSystem {
        SimulatedFileSystem::new(self.state.clone())
    }

    /// Invalidates all handles. Unsynced changes stay visible, and stay unsynced.
    pub fn kill_process(&self) {
        self.state.lock().kill_process();
    }

    /// Invalidates all handles. Each unsynced sector keeps its old contents, its new contents or
    /// random bytes, and each unsynced directory change is kept or lost.
    pub fn lose_power(&self) {
        self.state.lock().lose_power();
    }

    /// Kills the process after `operation_count` more operations. If the next one is a write, it
    /// becomes visible but not durable.
    pub fn schedule_kill(&self, operation_count: u64) {
        self.state.lock().operations_until_kill = Some(operation_count);
    }

    /// Makes each operation fail with `probability`. A failed write or sync leaves data unsynced.
    pub fn set_error_probability(&self, probability: f64) {
        self.state.lock().error_probability = probability;
    }

    /// Writes that would extend the files beyond `byte_count` in total fail with `StorageFull`.
    pub fn set_capacity(&self, byte_count: u64) {
        self.state.lock().capacity = byte_count;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().get_used_bytes()
    }

    /// Returns the name and length of each file, in name order.
    pub fn list_files(&self) -> Vec<(String, u64)> {
        let image = &self.state.lock().image;
        let get_length = |inode| image.inodes[inode].contents.len() as u64;
        image.names.iter().map(|(name, inode)| (name.clone(), get_length(inode))).collect()
    }

    /// Durably changes one byte. Panics if the file or the byte does not exist.
    pub fn corrupt_byte(&self, name: &str, offset: u64) {
        let mut state = self.state.lock();
        let mask = state.random.random_range(1..=u8::MAX);
        let inode = state.image.names[name];
        state.get_inode(inode).contents[offset as usize] ^= mask;
    }

    /// Makes every later read of the file fail. Panics if it does not exist.
    pub fn fail_reads(&self, name: &str) {
        let mut state = self.state.lock();
        let inode = state.image.names[name];
        state.get_inode(inode).is_unreadable = true;
    }

    /// Makes every later write of the file fail. Panics if it does not exist.
    pub fn fail_writes(&self, name: &str) {
        let mut state = self.state.lock();
        let inode = state.image.names[name];
        state.get_inode(inode).is_unwritable = true;
    }

    /// Durably shortens a file. Panics if it does not exist.
    pub fn truncate_file(&self, name: &str, length: u64) {
        let mut state = self.state.lock();
        let inode = state.image.names[name];
        state.get_inode(inode).contents.truncate(length as usize);
        state.get_inode(inode).sync();
    }

    pub fn save_image(&self) -> DiskImage {
        self.state.lock().image.clone()
    }

    /// Rolls the disk back, or erases it if `image` is the default, and invalidates all handles.
    pub fn restore_image(&self, image: DiskImage) {
        let mut state = self.state.lock();
        state.image = image;
        state.lose_power();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tercet_engine::fs::{AlignedBuffer, File, FileSystem, PAGE_SIZE};

    use super::*;

    fn create_page(byte: u8) -> AlignedBuffer {
        let mut page = AlignedBuffer::new(PAGE_SIZE);
        page.fill(byte);
        page
    }

    #[test]
    fn power_loss_affects_only_unsynced_changes() {
        let mut outcomes = BTreeSet::new();
        for seed in 0..200 {
            let disk = SimulatedDisk::new(seed);
            let fs = disk.mount();
            let file = fs.create("synced").unwrap();
            file.write_direct(0, &create_page(1)).unwrap();
            file.write_direct(PAGE_SIZE as u64, &create_page(1)).unwrap();
            file.sync().unwrap();
            fs.sync_directory().unwrap();
            file.write_direct(0, &create_page(2)).unwrap();
            fs.create("unsynced").unwrap();

            disk.lose_power();

            assert!(file.sync().is_err());
            let mut contents = [0; 2 * PAGE_SIZE];
            disk.mount().open("synced").unwrap().read_cached(0, &mut contents).unwrap();
            assert_eq!(contents[PAGE_SIZE..], [1; PAGE_SIZE]);
            let whole_page_byte =
                [1, 2].into_iter().find(|&byte| contents[..PAGE_SIZE] == [byte; PAGE_SIZE]);
            outcomes.insert((whole_page_byte, disk.list_files().len()));
        }
        assert_eq!(outcomes.len(), 6, "expected old, new and torn pages with 1 and 2 files");
    }

    #[test]
    fn full_disk_allows_overwrites_but_no_growth() {
        let disk = SimulatedDisk::new(0);
        disk.set_capacity(PAGE_SIZE as u64);
        let file = disk.mount().create("file").unwrap();
        file.write_direct(0, &create_page(1)).unwrap();
        file.write_direct(0, &create_page(2)).unwrap();
        let error = file.write_direct(PAGE_SIZE as u64, &create_page(3)).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    }
}
