//! A client's non-blocking byte stream: a TCP socket, or TLS over one.

use std::io::ErrorKind::WouldBlock;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::task::{Poll, Waker};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, cmsg_space, recvmsg};
use rustix::event::epoll::EventFlags;
use rustix::net::SendFlags;
use tokio_rustls::rustls::ServerConnection;

/// After these events, a short read does not mean that the next one would block.
pub(super) const CLOSE_EVENTS: EventFlags =
    EventFlags::RDHUP.union(EventFlags::HUP).union(EventFlags::ERR);

/// Tracks edge-triggered readiness, and makes no system call that is known to block.
struct Socket {
    stream: TcpStream,
    readiness: EventFlags,
    /// When the kernel received the last of the bytes that have been read.
    receive_time: Option<SystemTime>,
}

impl Socket {
    #[inline]
    fn is_ready(&self, direction: EventFlags) -> bool {
        self.readiness.intersects(direction | CLOSE_EVENTS)
    }

    #[inline]
    fn transfer_bytes<T>(
        &mut self,
        direction: EventFlags,
        transfer: impl FnOnce(&TcpStream) -> io::Result<T>,
    ) -> io::Result<T> {
        if !self.is_ready(direction) {
            return Err(WouldBlock.into());
        }
        transfer(&self.stream).inspect_err(|_| self.readiness.remove(direction))
    }
}

impl Read for Socket {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length;
        (length, self.receive_time) =
            self.transfer_bytes(EventFlags::IN, |stream| receive_with_time(stream, buffer))?;
        self.readiness.set(EventFlags::IN, length == buffer.len());
        Ok(length)
    }
}

/// The time requires `SO_TIMESTAMPNS`, and is absent for a moment after a socket first sets that.
#[inline]
fn receive_with_time(
    stream: &TcpStream,
    buffer: &mut [u8],
) -> io::Result<(usize, Option<SystemTime>)> {
    #[repr(align(8))]
    struct ControlBuffer([u8; cmsg_space::<libc::timespec>()]);

    let (mut control, mut slices) = (ControlBuffer([0; _]), [IoSliceMut::new(buffer)]);
    let message =
        recvmsg::<()>(stream.as_raw_fd(), &mut slices, Some(&mut control.0), MsgFlags::empty())?;
    let time = match message.cmsgs()?.next() {
        Some(ControlMessageOwned::ScmTimestampns(time)) => Some(UNIX_EPOCH + Duration::from(time)),
        _ => None,
    };
    Ok((message.bytes, time))
}

impl Write for Socket {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.transfer_bytes(EventFlags::OUT, |stream| {
            Ok(rustix::net::send(stream, bytes, SendFlags::NOSIGNAL)?)
        })
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.transfer_bytes(EventFlags::OUT, |mut stream| stream.write_vectored(slices))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(super) struct Transport {
    socket: Socket,
    tls: Option<Box<ServerConnection>>,
}

impl Transport {
    /// `stream` must be non-blocking, and `tls` must have completed its handshake.
    pub fn new(stream: TcpStream, tls: Option<ServerConnection>) -> Self {
        let readiness = EventFlags::IN | EventFlags::OUT;
        Self { socket: Socket { stream, readiness, receive_time: None }, tls: tls.map(Box::new) }
    }

    pub fn get_stream(&self) -> &TcpStream {
        &self.socket.stream
    }

    #[inline]
    pub fn add_readiness(&mut self, events: EventFlags) {
        self.socket.readiness |= events;
    }

    /// Whether [`Self::receive`] may succeed without another readiness event.
    #[inline]
    pub fn may_have_input(&self) -> bool {
        self.socket.is_ready(EventFlags::IN)
            || self.tls.as_ref().is_some_and(|tls| !tls.wants_read())
    }

    /// Whether the last [`Self::receive`] has returned all input that had arrived.
    #[inline]
    pub fn is_drained(&self) -> bool {
        // TLS reads nothing more once the client has closed.
        let is_closed = self.socket.readiness.intersects(CLOSE_EVENTS);
        !self.socket.readiness.contains(EventFlags::IN)
            && self.tls.as_ref().is_none_or(|tls| tls.wants_read() || is_closed)
    }

    /// Returns `None` if there is no input now, and a length of 0 at its end.
    #[inline]
    pub fn receive(&mut self, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        let Some(tls) = &mut self.tls else { return ignore_would_block(self.socket.read(buffer)) };
        loop {
            if let Some(length) = ignore_would_block(tls.reader().read(buffer))? {
                return Ok(Some(length));
            }
            if ignore_would_block(tls.read_tls(&mut self.socket))?.is_none() {
                return Ok(None);
            }
            tls.process_new_packets().map_err(io::Error::other)?;
        }
    }

    /// The time since the last received bytes arrived in the socket. A step of the wall clock
    /// distorts it for the bytes that are queued at that moment.
    #[inline]
    pub fn measure_queue_delay(&self) -> Duration {
        self.socket.receive_time.and_then(|time| time.elapsed().ok()).unwrap_or_default()
    }

    /// Returns the length of the prefix of `bytes` that it accepted, which is 0 if the stream is
    /// full. Call [`Self::flush`] afterwards.
    #[inline]
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => tls.writer().write(bytes),
            None => Ok(ignore_would_block(self.socket.write(bytes))?.unwrap_or(0)),
        }
    }

    /// Returns whether the kernel has taken everything, and may take more.
    #[inline]
    pub fn flush(&mut self) -> io::Result<bool> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            if ignore_would_block(tls.write_tls(&mut self.socket))?.is_none() {
                return Ok(false);
            }
        }
        Ok(self.socket.readiness.contains(EventFlags::OUT))
    }

    /// Sends the TCP acknowledgement that the kernel would delay until the next reply.
    #[cold]
    pub fn acknowledge_input(&self) {
        _ = rustix::net::sockopt::set_tcp_quickack(&self.socket.stream, true);
    }

    /// Discards input. Poll it again after each readiness event.
    pub fn poll_end_of_input(&self, waker: &Waker) -> Poll<()> {
        match ignore_would_block((&self.socket.stream).read(&mut [0; 16 << 10])) {
            Ok(Some(0)) | Err(_) => return Poll::Ready(()),
            Ok(Some(_)) => waker.wake_by_ref(),
            Ok(None) => {}
        }
        Poll::Pending
    }

    /// Makes one attempt, because a client that has stopped reading must not delay the close.
    pub fn shut_down(&mut self) {
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
        }
        _ = self.flush();
        _ = self.socket.stream.shutdown(std::net::Shutdown::Write);
    }
}

#[inline]
fn ignore_would_block<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
