use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tercet_engine::fs::{File, FileSystem, PAGE_SIZE};

use crate::state::{DirectoryChange, DiskState};

/// One process's view of a [`SimulatedDisk`](crate::SimulatedDisk).
#[derive(Clone)]
pub struct SimulatedFileSystem {
    state: Arc<Mutex<DiskState>>,
    process_id: u64,
}

impl SimulatedFileSystem {
    pub(crate) fn new(state: Arc<Mutex<DiskState>>) -> Self {
        let process_id = state.lock().process_id;
        Self { state, process_id }
    }

    /// Whether the process was killed, so that every operation fails.
    pub fn is_killed(&self) -> bool {
        self.lock_state().is_err()
    }

    fn lock_state(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.state.lock();
        if state.process_id != self.process_id {
            return Err(io::Error::other("the process was killed"));
        }
        Ok(state)
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock_state()?;
        state.inject_fault()?;
        Ok(state)
    }

    fn open_file(
        &self,
        state: &mut DiskState,
        name: &str,
        is_synchronous: bool,
    ) -> io::Result<SimulatedFile> {
        let inode = find_inode(state, name)?;
        state.get_inode(inode).handle_count += 1;
        Ok(SimulatedFile { fs: self.clone(), inode, is_synchronous })
    }
}

fn find_inode(state: &DiskState, name: &str) -> io::Result<u64> {
    state.image.names.get(name).copied().ok_or(io::ErrorKind::NotFound.into())
}

impl FileSystem for SimulatedFileSystem {
    type File = SimulatedFile;

    fn create(&self, name: &str) -> io::Result<SimulatedFile> {
        let mut state = self.start_operation()?;
        let added_entry = Some((name.into(), state.create_inode()));
        state.change_directory(DirectoryChange { removed_name: None, added_entry });
        self.open_file(&mut state, name, false)
    }

    fn open(&self, name: &str) -> io::Result<SimulatedFile> {
        self.open_file(&mut *self.start_operation()?, name, false)
    }

    fn open_synchronous(&self, name: &str) -> io::Result<SimulatedFile> {
        self.open_file(&mut *self.start_operation()?, name, true)
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.start_operation()?;
        let added_entry = Some((new_name.into(), find_inode(&state, old_name)?));
        state
            .change_directory(DirectoryChange { removed_name: Some(old_name.into()), added_entry });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.start_operation()?;
        find_inode(&state, name)?;
        state.change_directory(DirectoryChange {
            removed_name: Some(name.into()),
            added_entry: None,
        });
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.start_operation()?.image.names.keys().cloned().collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.start_operation()?.sync_directory();
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let state = self.start_operation()?;
        Ok(state.capacity.saturating_sub(state.get_used_bytes()))
    }
}

pub struct SimulatedFile {
    fs: SimulatedFileSystem,
    inode: u64,
    is_synchronous: bool,
}

fn assert_aligned(offset: u64, buffer: &[u8]) {
    let (address, length) = (buffer.as_ptr().addr(), buffer.len());
    assert!(
        (offset as usize | address | length).is_multiple_of(PAGE_SIZE),
        "unaligned direct I/O: offset {offset}, address {address:#x}, length {length}"
    );
}

impl File for SimulatedFile {
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.fs.start_operation()?;
        if state.get_inode(self.inode).is_unreadable {
            return Err(io::Error::other("the file is unreadable"));
        }
        let source = state
            .get_inode(self.inode)
            .contents
            .get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(source.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_direct(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        assert_aligned(offset, buffer);
        self.read_cached(offset, buffer)
    }

    fn write_direct(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        assert_aligned(offset, data);
        let mut state = self.fs.lock_state()?;
        if state.get_inode(self.inode).is_unwritable {
            return Err(io::Error::other("the file is unwritable"));
        }
        let growth = (offset as usize + data.len())
            .saturating_sub(state.get_inode(self.inode).contents.len());
        if growth > 0 && state.get_used_bytes() + growth as u64 > state.capacity {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let result = state.inject_fault();
        state.get_inode(self.inode).write(
            offset as usize,
            data,
            self.is_synchronous && result.is_ok(),
        );
        result
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.write_direct(0, &tercet_engine::fs::AlignedBuffer::new(length as usize))
    }

    fn sync(&self) -> io::Result<()> {
        self.fs.start_operation()?.get_inode(self.inode).sync();
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.fs.start_operation()?.get_inode(self.inode).contents.len() as u64)
    }
}

impl Drop for SimulatedFile {
    fn drop(&mut self) {
        if let Ok(mut state) = self.fs.lock_state() {
            state.get_inode(self.inode).handle_count -= 1;
        }
    }
}
