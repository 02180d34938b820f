//! Moves bytes between a session and its transport. A turn normally makes one read and one write
//! system call.

use std::future::poll_fn;
use std::io;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
use std::time::Duration;

use rustix::event::epoll::EventFlags;
use tercet_pipeline::Admission;
use tokio::time::timeout;

use super::ConnectionCountGuard;
use super::transport::{CLOSE_EVENTS, Transport};
use crate::replication::read_time;
use crate::session::Session;

/// Bounds the time for which one system call occupies the thread.
pub(super) const MAX_WRITE_BYTES: usize = 256 << 10;
/// Output up to this size is not divided. Interleaving the parts of many such replies lowers
/// throughput and raises the latency of other connections (`journal/commands-go-wide.md`).
const MAX_UNDIVIDED_BYTES: usize = 1 << 20;
/// Input for a closed socket causes a reset. The client can then lose its last replies, and repeat
/// their writes. So the socket stays open until the client closes it, or for this long.
const LINGER_TIMEOUT: Duration = Duration::from_millis(500);
/// The same, for a client that may be suspended in the middle of a pipeline.
const LONG_LINGER_TIMEOUT: Duration = Duration::from_secs(600);

pub(super) enum TurnEnd {
    /// The next turn needs a readiness event or a wake-up.
    Wait,
    Yield,
    Close,
}

pub(super) struct Connection<S = Session> {
    pub transport: Transport,
    pub session: S,
    /// Set when output is sent. The reactor clears it.
    pub has_sent_output: bool,
    /// No output has followed the latest input.
    has_unacknowledged_input: bool,
    /// That of the current turn's input.
    admission: Admission,
    _count_guard: ConnectionCountGuard,
}

impl<S> Connection<S> {
    pub fn map_session<T>(self, convert: impl FnOnce(S) -> T) -> Connection<T> {
        Connection {
            transport: self.transport,
            session: convert(self.session),
            has_sent_output: self.has_sent_output,
            has_unacknowledged_input: self.has_unacknowledged_input,
            admission: self.admission,
            _count_guard: self._count_guard,
        }
    }
}

impl Connection {
    pub fn new(transport: Transport, session: Session, count_guard: ConnectionCountGuard) -> Self {
        Self {
            transport,
            session,
            has_sent_output: false,
            has_unacknowledged_input: false,
            admission: Admission::Execute,
            _count_guard: count_guard,
        }
    }

    /// Starts a turn. Returns the length of the input, which [`Self::finish_turn`] must get.
    #[inline]
    pub fn receive_input(&mut self, events: EventFlags, buffer: &mut [u8]) -> io::Result<usize> {
        self.transport.add_readiness(events);
        if events.intersects(CLOSE_EVENTS) {
            self.session.handle_hangup();
            if events.intersects(EventFlags::HUP | EventFlags::ERR) {
                self.session.handle_reset();
            }
        }
        if !self.session.accepts_input() {
            return Ok(0);
        }
        let check_time = self.session.must_check_input().then(read_time);
        if check_time.is_some() {
            self.transport.add_readiness(EventFlags::IN);
        }
        if !self.transport.may_have_input() || !self.session.poll_input_space() {
            return Ok(0);
        }
        let length = match self.transport.receive(buffer) {
            // A client that closes without reading causes these. Reading ahead during a routine
            // confirmation must not discard the requests that have arrived.
            Err(error)
                if matches!(error.kind(), ConnectionReset | BrokenPipe | UnexpectedEof)
                    && self.session.is_awaiting_metadata() =>
            {
                self.session.handle_reset();
                Some(0)
            }
            result => result?,
        };
        self.session.record_read(check_time.filter(|_| !self.transport.may_have_input()));
        if length == Some(0) {
            self.session.handle_end_of_input();
        }
        Ok(length.unwrap_or(0))
    }

    /// Decides whether `input` executes, and if so prefetches for it. Returns whether the prefetcher is full.
    #[inline]
    pub fn scan_input(&mut self, input: &[u8]) -> bool {
        let Self { transport, session, admission, .. } = self;
        *admission = match input {
            [] => Admission::Execute,
            _ => session.admit_input(transport.measure_queue_delay(), transport.is_drained()),
        };
        matches!(admission, Admission::Execute | Admission::Complete) && session.scan_input(input)
    }

    #[inline]
    pub fn finish_turn(&mut self, input: &[u8]) -> io::Result<TurnEnd> {
        let turn_end = self.execute_and_send(input);
        self.session.update_memory_account();
        turn_end
    }

    #[inline]
    fn execute_and_send(&mut self, input: &[u8]) -> io::Result<TurnEnd> {
        let session = &mut self.session;
        self.has_unacknowledged_input |= !input.is_empty();
        session.advance_or_shed(input, self.admission);
        session.update_request_timer(input.len());
        // With Nagle's algorithm, the rest of a pipeline waits for the acknowledgement of its start.
        if self.has_unacknowledged_input && session.is_pipeline_end_awaited() {
            self.has_unacknowledged_input = false;
            self.transport.acknowledge_input();
        }
        session.update_pipeline_end();
        let output = match session.get_output() {
            output if output.len() > MAX_UNDIVIDED_BYTES => &output[..MAX_WRITE_BYTES],
            output => output,
        };
        let length = if output.is_empty() { 0 } else { self.transport.send(output)? };
        if length > 0 {
            session.consume_output(length);
            (self.has_sent_output, self.has_unacknowledged_input) = (true, false);
        }
        session.update_undelivered_writes(length > 0);
        let is_writable = self.transport.flush()?;
        if session.is_killed() || (is_writable && session.is_finished()) {
            return Ok(TurnEnd::Close);
        }
        if session.is_runnable() || (is_writable && !session.get_output().is_empty()) {
            return Ok(TurnEnd::Yield);
        }
        if self.transport.may_have_input() {
            if !session.accepts_input() {
                session.schedule_read_ahead();
            } else if session.poll_input_space() {
                return Ok(TurnEnd::Yield);
            }
        } else {
            session.handle_input_drained();
        }
        Ok(TurnEnd::Wait)
    }

    /// Must be polled with the session's waker.
    pub async fn close(mut self: Box<Self>) {
        let is_killed = self.session.is_killed();
        let must_avoid_reset = self.session.must_avoid_reset() && !is_killed;
        let linger_timeout = if must_avoid_reset { LONG_LINGER_TIMEOUT } else { LINGER_TIMEOUT };
        self.transport.shut_down();
        self.session.close().await;
        let Self { transport, session, _count_guard, .. } = *self;
        drop(session);
        // After CLIENT KILL, the connection no longer counts.
        let _count_guard = (!is_killed).then_some(_count_guard);
        let discard = poll_fn(|context| transport.poll_end_of_input(context.waker()));
        _ = timeout(linger_timeout, discard).await;
    }
}
