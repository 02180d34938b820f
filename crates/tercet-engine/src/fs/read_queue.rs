//! Asynchronous direct reads with Linux AIO, which containers allow where they block io_uring.
//! It has no maintained Rust binding; the structures are those of `linux/aio_abi.h`.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

use memmap2::{Advice, MmapMut, MmapRaw};
use rustix::event::{EventfdFlags, eventfd};

use super::io_tracker::IoGuard;
use super::{AlignedBuffer, LocalFile};

const IOCB_CMD_PREAD: u16 = 0;
const IOCB_FLAG_RESFD: u32 = 1;
/// A buffer of this size holds most reads, and a larger one is allocated for its read.
const POOLED_BUFFER_BYTES: usize = 16 << 10;

/// `struct iocb`. `key` and `rw_flags` swap on big-endian machines, but both stay 0.
#[repr(C)]
#[derive(Default)]
struct ControlBlock {
    data: u64,
    key: u32,
    rw_flags: u32,
    opcode: u16,
    priority: i16,
    file: u32,
    address: u64,
    length: u64,
    offset: u64,
    reserved: u64,
    flags: u32,
    event_file: u32,
}

/// `struct io_event`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Event {
    data: u64,
    control_block: u64,
    result: i64,
    second_result: i64,
}

struct Read<T> {
    tag: T,
    length: usize,
    /// `None` if the read fits in its entry's pooled buffer.
    own_buffer: Option<AlignedBuffer>,
    _operation: IoGuard,
}

/// Reads that are identified by a tag of type `T`. Its descriptor signals each completion to an
/// edge-triggered poller.
pub struct ReadQueue<T> {
    context: libc::c_ulong,
    event_file: OwnedFd,
    /// The kernel may write to a buffer from its submission until its event, so only the buffers
    /// of completed reads are accessed.
    entries: Vec<Option<Read<T>>>,
    /// One buffer per entry, in huge pages if possible: a read is then one DMA segment.
    pooled_buffers: MmapRaw,
    free_indexes: Vec<usize>,
    unsubmitted: Vec<ControlBlock>,
    /// The entries whose submission failed.
    failed_indexes: Vec<usize>,
    events: Vec<Event>,
}

impl<T> ReadQueue<T> {
    /// `capacity` is the most reads in flight. It counts towards the sysctl `fs.aio-max-nr`.
    pub fn new(capacity: usize) -> io::Result<Self> {
        let event_file = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let mut pooled_buffers = MmapMut::map_anon(capacity * POOLED_BUFFER_BYTES)?;
        _ = pooled_buffers.advise(Advice::HugePage);
        // The first fetch after a takeover must not wait for the page fault.
        pooled_buffers.fill(0);
        let mut context: libc::c_ulong = 0;
        // SAFETY: the kernel writes only to `context`.
        if unsafe { libc::syscall(libc::SYS_io_setup, capacity, &raw mut context) } < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(Self {
            context,
            event_file,
            entries: (0..capacity).map(|_| None).collect(),
            pooled_buffers: pooled_buffers.into(),
            free_indexes: (0..capacity).rev().collect(),
            unsubmitted: Vec::new(),
            failed_indexes: Vec::new(),
            events: vec![Event::default(); capacity],
        })
    }

    /// Adds a read for the next `submit_reads`, until which `file` must stay open. Panics if
    /// `capacity` reads are incomplete.
    pub fn push_read(&mut self, file: &LocalFile, range: Range<u64>, tag: T) {
        let index = self.free_indexes.pop().expect("the queue has a free entry");
        let length = (range.end - range.start) as usize;
        let own_buffer = (length > POOLED_BUFFER_BYTES).then(|| AlignedBuffer::new(length));
        let _operation = file.io_tracker.start_operation();
        let read = self.entries[index].insert(Read { tag, length, own_buffer, _operation });
        let address = find_buffer(&self.pooled_buffers, index, &mut read.own_buffer);
        self.unsubmitted.push(ControlBlock {
            data: index as u64,
            opcode: IOCB_CMD_PREAD,
            file: file.direct.as_raw_fd() as u32,
            address: address.expose_provenance() as u64,
            length: length as u64,
            offset: range.start,
            flags: IOCB_FLAG_RESFD,
            event_file: self.event_file.as_raw_fd() as u32,
            ..ControlBlock::default()
        });
    }

    /// A read that the kernel refuses completes with an error.
    pub fn submit_reads(&mut self) {
        let pointers: Vec<_> = self.unsubmitted.iter_mut().map(std::ptr::from_mut).collect();
        let mut start = 0;
        while start < pointers.len() {
            let rest = &pointers[start..];
            // SAFETY: the kernel accesses the control blocks only during the call. Each names at
            // most the length of its entry's buffer, which is neither accessed nor freed until its
            // event is returned or the context is destroyed.
            let count = unsafe {
                libc::syscall(libc::SYS_io_submit, self.context, rest.len(), rest.as_ptr())
            };
            if count <= 0 {
                self.failed_indexes.push(self.unsubmitted[start].data as usize);
                _ = rustix::io::write(&self.event_file, &1u64.to_ne_bytes());
            }
            start += count.max(1) as usize;
        }
        self.unsubmitted.clear();
    }

    /// The number of reads that were pushed and not yet visited.
    pub fn get_incomplete_count(&self) -> usize {
        self.entries.len() - self.free_indexes.len()
    }

    /// Waits until `min_count` reads have completed, for at most `max_wait`. Then visits all that
    /// have, with `None` for a failed or short one.
    pub fn visit_completions(
        &mut self,
        min_count: usize,
        max_wait: Duration,
        mut visit: impl FnMut(T, Option<&[u8]>),
    ) {
        let (events, capacity) = (self.events.as_mut_ptr(), self.events.len());
        let mut timeout = libc::timespec::default();
        (timeout.tv_sec, timeout.tv_nsec) =
            (max_wait.as_secs() as _, max_wait.subsec_nanos().into());
        // SAFETY: the kernel writes at most `capacity` events, and only reads `timeout`.
        let count = unsafe {
            libc::syscall(
                libc::SYS_io_getevents,
                self.context,
                min_count,
                capacity,
                events,
                &raw const timeout,
            )
        };
        let events = self.events[..count.max(0) as usize].iter();
        let results = events.map(|event| (event.data as usize, event.result));
        for (index, result) in results.chain(self.failed_indexes.drain(..).map(|index| (index, -1)))
        {
            let Read { tag, length, mut own_buffer, .. } =
                self.entries[index].take().expect("the entry has a read");
            let address = find_buffer(&self.pooled_buffers, index, &mut own_buffer);
            // SAFETY: the buffer has at least `length` initialized bytes. Its read has ended, and
            // the entry is not reused before `visit` returns.
            let bytes = unsafe { std::slice::from_raw_parts(address, length) };
            visit(tag, (result == length as i64).then_some(bytes));
            self.free_indexes.push(index);
        }
    }
}

fn find_buffer(pool: &MmapRaw, index: usize, own_buffer: &mut Option<AlignedBuffer>) -> *mut u8 {
    match own_buffer {
        Some(buffer) => buffer.as_mut_ptr(),
        None => pool.as_mut_ptr().wrapping_add(index * POOLED_BUFFER_BYTES),
    }
}

impl<T> AsRawFd for ReadQueue<T> {
    fn as_raw_fd(&self) -> RawFd {
        self.event_file.as_raw_fd()
    }
}

impl<T> Drop for ReadQueue<T> {
    fn drop(&mut self) {
        // SAFETY: the context is not used again. The call waits for the reads in flight, and the
        // buffers are freed after it.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fs::{FileSystem, LocalFileSystem, PAGE_SIZE};

    #[test]
    fn each_read_completes_once_with_its_bytes_or_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let contents: Vec<u8> = (0..64 * PAGE_SIZE).map(|index| (index % 251) as u8).collect();
        std::fs::write(directory.path().join("file"), &contents).unwrap();
        let file = LocalFileSystem::new(directory.path()).unwrap().open("file").unwrap();
        let mut queue = ReadQueue::new(4).unwrap();
        // The last two are past the end of the file, and at an offset that the kernel refuses.
        for pages in [[0..1, 5..7, 10..40, 63..64], [1..2, 2..3, 63..65, 1 << 51..(1 << 51) + 1]] {
            for range in pages.map(|pages| pages.start * PAGE_SIZE..pages.end * PAGE_SIZE) {
                queue.push_read(&file, range.start as u64..range.end as u64, range);
            }
            queue.submit_reads();
            assert_eq!([(); 2].map(|()| file.io_tracker.try_advance_generation()), [true, false]);
            while queue.get_incomplete_count() > 0 {
                queue.visit_completions(2, Duration::from_millis(1), |range, bytes| {
                    assert!(bytes == contents.get(range))
                });
            }
        }
    }
}
