//! Drives a session with a readiness-based stream: a TCP socket, or TLS over one.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use super::wake_queue::create_queued_waker;
use crate::clients::Endpoints;
use crate::session::Session;
use crate::worker::Worker;

/// The longest that ready replies wait for later replies of their batch.
const COALESCING_TIMEOUT: Duration = Duration::from_millis(5);
/// Bounds the time for which one system call occupies the thread.
const MAX_WRITE_BYTES: usize = 256 << 10;

enum TurnEnd {
    Yield,
    Close,
}

struct Connection<S> {
    worker: &'static Worker,
    stream: S,
    session: Session,
    /// TLS may have buffered output.
    needs_flush: bool,
    coalescing_timer: Option<Pin<Box<Sleep>>>,
    is_timer_running: bool,
}

pub(super) async fn serve_connection(
    worker: &'static Worker,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    endpoints: Endpoints,
) {
    let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let mut connection = Connection {
        worker,
        stream,
        session: Session::new(worker, endpoints, create_queued_waker(waker)),
        needs_flush: false,
        coalescing_timer: None,
        is_timer_running: false,
    };
    loop {
        match poll_fn(|context| connection.poll_turn(context)).await {
            // Unlike a wake-up, this lets the runtime poll its sockets before the next turn.
            Ok(TurnEnd::Yield) => tokio::task::yield_now().await,
            Ok(TurnEnd::Close) => break,
            Err(error) => {
                tracing::trace!(client = %endpoints.remote, %error, "the connection failed");
                break;
            }
        }
    }
    // One attempt: a client that has stopped reading must not delay the close.
    let stream = &mut connection.stream;
    _ = poll_fn(|context| Poll::Ready(Pin::new(&mut *stream).poll_shutdown(context))).await;
    Box::pin(connection.session.close()).await;
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    /// Normally makes one read and one write system call. The second read only registers the
    /// waker, because the runtime takes a short read to mean that the socket is empty.
    #[inline]
    fn poll_turn(&mut self, context: &mut Context) -> Poll<io::Result<TurnEnd>> {
        self.session.prefetch_state();
        for is_first_pass in [true, false] {
            let accepted_input = self.session.accepts_input();
            let mut storage = self.worker.read_buffer.borrow_mut();
            let mut buffer = ReadBuf::new(&mut storage);
            let is_drained = accepted_input
                && Pin::new(&mut self.stream).poll_read(context, &mut buffer)?.is_pending();
            if is_first_pass || !is_drained {
                if accepted_input && !is_drained && buffer.filled().is_empty() {
                    self.session.handle_end_of_input();
                }
                self.session.advance(buffer.filled());
                let is_writable = self.poll_write(context)?.is_ready();
                if self.session.is_killed() || (is_writable && self.session.is_finished()) {
                    return Poll::Ready(Ok(TurnEnd::Close));
                }
                if self.session.is_runnable()
                    || (is_writable && !self.session.get_output().is_empty())
                {
                    break;
                }
            }
            if is_drained {
                self.session.handle_input_drained();
            }
            if is_drained || !self.session.accepts_input() {
                return Poll::Pending;
            }
        }
        Poll::Ready(Ok(TurnEnd::Yield))
    }

    #[inline]
    fn poll_write(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let output = self.session.get_output();
        if !output.is_empty() {
            let output = &output[..output.len().min(MAX_WRITE_BYTES)];
            match ready!(Pin::new(&mut self.stream).poll_write(context, output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.session.consume_output(length),
            }
            (self.needs_flush, self.is_timer_running) = (true, false);
        }
        if self.needs_flush {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.needs_flush = false;
        }
        if self.session.is_coalescing() {
            self.poll_coalescing_timer(context);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_coalescing_timer(&mut self, context: &mut Context) {
        let get_deadline = || Instant::now() + COALESCING_TIMEOUT;
        let timer =
            self.coalescing_timer.get_or_insert_with(|| Box::pin(sleep_until(get_deadline())));
        if !std::mem::replace(&mut self.is_timer_running, true) {
            timer.as_mut().reset(get_deadline());
        }
        if timer.as_mut().poll(context).is_ready() {
            self.session.stop_coalescing();
        }
    }
}
