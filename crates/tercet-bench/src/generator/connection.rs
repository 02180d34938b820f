//! A non-blocking connection that carries one pipeline at a time.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::time::Instant;

use mio::net::TcpStream;
use tercet_resp::ReplyScanner;
use tercet_testkit::ClientStream;

use super::router::Request;
use crate::traffic::CountedSocket;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Disconnected,
    Handshaking,
    Idle,
    ReadingTopology,
    Executing,
    /// Waiting for the reply to WAITAOF.
    Syncing,
}

/// The positions in the input of the replies to one request.
#[derive(Default)]
pub(super) struct ReplyGroup {
    pub bytes: Range<usize>,
    /// The message of the first error reply.
    pub first_error: Option<Range<usize>>,
    pub is_last_reply_error: bool,
    reply_count: usize,
}

/// Splits a connection's input into [`ReplyGroup`]s.
#[derive(Default)]
pub(super) struct Input {
    pub bytes: Vec<u8>,
    scanner: ReplyScanner,
    group: ReplyGroup,
}

impl Input {
    /// Returns the next `reply_count` replies, once all are complete.
    pub fn take_replies(&mut self, reply_count: usize) -> io::Result<Option<ReplyGroup>> {
        while self.group.reply_count < reply_count {
            let start = self.group.bytes.end;
            let Some(length) = self.scanner.scan(&self.bytes[start..]).map_err(io::Error::other)?
            else {
                return Ok(None);
            };
            self.group.bytes.end += length;
            self.group.reply_count += 1;
            self.group.is_last_reply_error = self.bytes[start] == b'-';
            if self.group.is_last_reply_error {
                self.group.first_error.get_or_insert(start + 1..start + length - 2);
            }
        }
        let end = self.group.bytes.end;
        let next_group = ReplyGroup { bytes: end..end, ..ReplyGroup::default() };
        Ok(Some(std::mem::replace(&mut self.group, next_group)))
    }

    pub fn clear_if_consumed(&mut self) {
        if self.group.bytes.start == self.bytes.len() {
            self.bytes.clear();
            self.group.bytes = 0..0;
        }
    }
}

pub(super) struct Connection<T> {
    pub node_index: usize,
    pub state: State,
    /// When the current exchange times out, or when to reconnect.
    pub deadline: Instant,
    pub stream: Option<ClientStream<TcpStream>>,
    pub counted_socket: Option<CountedSocket>,
    pub input: Input,
    pub output: Vec<u8>,
    written_length: usize,
    /// Until then the output is held, for the round trip to another zone.
    pub send_time: Option<Instant>,
    /// Each request that was sent, with its reply count.
    pub in_flight: VecDeque<(Request<T>, usize)>,
    /// Writes that were answered and are waiting for WAITAOF.
    pub unsynced: Vec<Request<T>>,
    /// A request whose second round trip starts the next pipeline.
    pub continuation: Option<Request<T>>,
    pub needs_sync: bool,
    pub is_carrying_retries: bool,
}

impl<T> Connection<T> {
    pub fn new(node_index: usize, connect_time: Instant) -> Self {
        Self {
            node_index,
            state: State::Disconnected,
            deadline: connect_time,
            stream: None,
            counted_socket: None,
            input: Input::default(),
            output: Vec::new(),
            written_length: 0,
            send_time: None,
            in_flight: VecDeque::new(),
            unsynced: Vec::new(),
            continuation: None,
            needs_sync: false,
            is_carrying_retries: false,
        }
    }

    /// Writes as much output as the socket accepts.
    pub fn flush(&mut self) -> io::Result<()> {
        let (Some(stream), None) = (&mut self.stream, self.send_time) else { return Ok(()) };
        while self.written_length < self.output.len() {
            match stream.write(&self.output[self.written_length..]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => self.written_length += result?,
            }
        }
        self.output.clear();
        self.written_length = 0;
        match stream.flush() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            result => result,
        }
    }

    /// Reads all available input. End of file is an error.
    pub fn fill_input(&mut self, scratch: &mut [u8], is_closed: bool) -> io::Result<()> {
        let Some(stream) = &mut self.stream else { return Ok(()) };
        loop {
            let length = match stream.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            self.input.bytes.extend_from_slice(&scratch[..length]);
            if length < scratch.len() && !is_closed && !stream.has_tls() {
                return Ok(());
            }
        }
    }
}
