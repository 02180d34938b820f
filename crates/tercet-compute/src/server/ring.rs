//! Client I/O through io_uring: multishot receives, deferred task work, registered files, and one
//! system call per group of connections.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::ErrorKind::WouldBlock;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use io_uring::{IoUring, cqueue, opcode, squeue, types};
use rustix::event::epoll::EventFlags;
use slab::Slab;

const BUFFER_COUNT: u16 = 1024;
const BUFFER_BYTES: usize = 4096 + 64;
const MAX_FILE_COUNT: u32 = 16_384;
const IS_SEND: u64 = 1 << 32;
const IGNORED: u64 = u64::MAX;
const ENTER_GET_EVENTS: u32 = 1;

thread_local! {
    static RING: RefCell<Option<Ring>> = const { RefCell::new(None) };
}

/// Does nothing on a thread that uses epoll.
pub(super) fn with_ring<R>(action: impl FnOnce(&mut Ring) -> R) -> Option<R> {
    RING.with_borrow_mut(|ring| ring.as_mut().map(action))
}

#[derive(Default)]
struct RingSocket {
    /// `None` once the connection has closed.
    connection_index: Option<usize>,
    /// Unbounded: a multishot receive would have to be cancelled for backpressure.
    input: VecDeque<u8>,
    has_ended: bool,
    is_receiving: bool,
    /// Not empty while a send is in flight.
    output: Vec<u8>,
    is_sender_waiting: bool,
}

pub(super) struct Ring {
    ring: IoUring,
    buffers: *mut u8,
    sockets: Slab<RingSocket>,
    spare_outputs: Vec<Vec<u8>>,
    completions: Vec<cqueue::Entry>,
}

impl Ring {
    /// Creates the calling thread's ring, which signals `event_fd` when it has work.
    pub fn install(event_fd: &OwnedFd) -> io::Result<()> {
        let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(4096)?;
        ring.submitter().register_files_sparse(MAX_FILE_COUNT)?;
        ring.submitter().register_eventfd(event_fd.as_raw_fd())?;
        let buffers = vec![0; usize::from(BUFFER_COUNT) * BUFFER_BYTES].leak().as_mut_ptr();
        let (sockets, spare_outputs, completions) = Default::default();
        let mut ring = Self { ring, buffers, sockets, spare_outputs, completions };
        ring.provide_buffers(0, BUFFER_COUNT);
        RING.set(Some(ring));
        Ok(())
    }

    pub fn add_socket(&mut self, descriptor: RawFd, connection_index: usize) -> io::Result<usize> {
        let id = self.sockets.vacant_key();
        self.ring.submitter().register_files_update(id as u32, &[descriptor])?;
        self.sockets
            .insert(RingSocket { connection_index: Some(connection_index), ..Default::default() });
        self.start_receiving(id);
        Ok(id)
    }

    /// The caller has shut the socket down, which ends its operations.
    pub fn remove_socket(&mut self, id: usize) {
        self.submit();
        _ = self.ring.submitter().register_files_update(id as u32, &[-1]);
        self.sockets[id].connection_index = None;
        self.remove_if_unused(id);
    }

    pub fn receive(&mut self, id: usize, buffer: &mut [u8]) -> io::Result<usize> {
        let socket = &mut self.sockets[id];
        if socket.input.is_empty() && !socket.has_ended {
            return Err(WouldBlock.into());
        }
        socket.input.make_contiguous();
        socket.input.read(buffer)
    }

    pub fn send(&mut self, id: usize, bytes: &[u8]) -> io::Result<usize> {
        let socket = &mut self.sockets[id];
        if !socket.output.is_empty() {
            socket.is_sender_waiting = true;
            return Err(WouldBlock.into());
        }
        socket.output = self.spare_outputs.pop().unwrap_or_default();
        socket.output.extend_from_slice(bytes);
        let entry =
            opcode::Send::new(types::Fixed(id as u32), socket.output.as_ptr(), bytes.len() as u32);
        let entry = entry.flags(libc::MSG_WAITALL | libc::MSG_NOSIGNAL).build();
        self.push(&entry.user_data(id as u64 | IS_SEND));
        Ok(bytes.len())
    }

    pub fn submit(&mut self) {
        if !self.ring.submission().is_empty() {
            _ = self.ring.submit();
        }
    }

    pub fn collect_events(&mut self, mut report: impl FnMut(usize, EventFlags)) {
        let count = self.ring.submission().len() as u32;
        // SAFETY: the call has no pointer argument.
        _ = unsafe {
            self.ring.submitter().enter::<libc::sigset_t>(count, 0, ENTER_GET_EVENTS, None)
        };
        let mut completions = std::mem::take(&mut self.completions);
        completions.extend(self.ring.completion().filter(|entry| entry.user_data() != IGNORED));
        for completion in completions.drain(..) {
            let id = completion.user_data() as u32 as usize;
            let events = match completion.user_data() & IS_SEND {
                0 => self.finish_receive(id, &completion),
                _ => self.finish_send(id),
            };
            match self.sockets[id].connection_index {
                Some(index) if !events.is_empty() => report(index, events),
                _ => self.remove_if_unused(id),
            }
        }
        self.completions = completions;
    }

    fn finish_send(&mut self, id: usize) -> EventFlags {
        let socket = &mut self.sockets[id];
        socket.output.clear();
        self.spare_outputs.push(std::mem::take(&mut socket.output));
        if std::mem::take(&mut socket.is_sender_waiting) {
            EventFlags::OUT
        } else {
            EventFlags::empty()
        }
    }

    fn finish_receive(&mut self, id: usize, completion: &cqueue::Entry) -> EventFlags {
        if let Some(buffer_id) = cqueue::buffer_select(completion.flags()) {
            let (address, length) =
                (self.get_buffer(buffer_id), completion.result().max(0) as usize);
            // SAFETY: the kernel has written this many bytes, and has given the buffer up.
            self.sockets[id].input.extend(unsafe { std::slice::from_raw_parts(address, length) });
            self.provide_buffers(buffer_id, 1);
        }
        let socket = &mut self.sockets[id];
        socket.is_receiving = cqueue::more(completion.flags());
        socket.has_ended |= completion.result() <= 0 && completion.result() != -libc::ENOBUFS;
        if socket.has_ended {
            return EventFlags::IN | EventFlags::RDHUP;
        }
        if !socket.is_receiving && socket.connection_index.is_some() {
            self.start_receiving(id);
        }
        EventFlags::IN
    }

    fn remove_if_unused(&mut self, id: usize) {
        let socket = &self.sockets[id];
        if socket.connection_index.is_none() && !socket.is_receiving && socket.output.is_empty() {
            self.sockets.remove(id);
        }
    }

    fn start_receiving(&mut self, id: usize) {
        self.sockets[id].is_receiving = true;
        self.push(&opcode::RecvMulti::new(types::Fixed(id as u32), 0).build().user_data(id as u64));
    }

    fn get_buffer(&self, buffer_id: u16) -> *mut u8 {
        self.buffers.wrapping_add(usize::from(buffer_id) * BUFFER_BYTES)
    }

    fn provide_buffers(&mut self, first_id: u16, count: u16) {
        let entry = opcode::ProvideBuffers::new(
            self.get_buffer(first_id),
            BUFFER_BYTES as i32,
            count,
            0,
            first_id,
        );
        self.push(&entry.build().flags(squeue::Flags::SKIP_SUCCESS).user_data(IGNORED));
    }

    fn push(&mut self, entry: &squeue::Entry) {
        // SAFETY: an entry refers to leaked buffers, or to an output that is kept until it completes.
        while unsafe { self.ring.submission().push(entry) }.is_err() {
            self.submit();
        }
    }
}
