//! The file system interface, which lets a simulator run the engine on an in-memory disk.

mod aligned;
mod atomic;
mod io_tracker;
mod local;
#[allow(unsafe_code)]
mod read_queue;
mod release_queue;

use std::io;

pub use aligned::AlignedBuffer;
pub(crate) use atomic::write_checked_value;
pub use atomic::{read_checked_file, write_checked_file};
pub use io_tracker::IoTracker;
pub use local::{LocalFile, LocalFileSystem, count_slow_reads};
pub use read_queue::ReadQueue;
pub use release_queue::ReleaseQueue;

/// The alignment of the offset, length and buffer address of direct I/O.
pub const PAGE_SIZE: usize = 4096;

/// One flat directory. Creations, renames and removals are durable after `sync_directory`.
pub trait FileSystem: Send + Sync + 'static {
    type File: File;

    /// Creates an empty file, replacing any file of that name.
    fn create(&self, name: &str) -> io::Result<Self::File>;
    fn open(&self, name: &str) -> io::Result<Self::File>;
    /// Opens a file so that each write is durable when it returns, and needs no new space.
    fn open_synchronous(&self, name: &str) -> io::Result<Self::File>;
    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Open handles of the file remain readable.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Returns the file names in ascending order.
    fn list(&self) -> io::Result<Vec<String>>;
    fn sync_directory(&self) -> io::Result<()>;
    fn get_available_bytes(&self) -> io::Result<u64>;
}

/// An open file. A read past its end fails with [`io::ErrorKind::UnexpectedEof`].
pub trait File: Send + Sync + 'static {
    /// Fills `buffer` through the page cache, at any alignment.
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Fills `buffer`, bypassing the page cache. Arguments are aligned to [`PAGE_SIZE`].
    fn read_direct(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `data`, bypassing the page cache. Arguments are aligned to [`PAGE_SIZE`].
    fn write_direct(&self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Extends an empty file with `length` zeros and reserves their space, without writing them.
    fn allocate(&self, length: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
}
