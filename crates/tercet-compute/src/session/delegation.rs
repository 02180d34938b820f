//! Executes requests with very many arguments on the node's *bulk loop*, which has no connections.
//!
//! Parsing, routing, permission checks and key lookups all take time in proportion to the argument
//! count. So the session's state moves to a *delegate* session on that thread for the whole request,
//! and the request gets the same code as any other.

use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use tercet_pipeline::WaitReason;
use tercet_resp::{Limits, ProtocolError};
use tokio::sync::Notify;

use super::memory_account::MemoryAccount;
use super::operation::Completion;
use super::{BatchEnd, Session, SessionState, get_request_limits};
use crate::owned_command::SharedInput;
use crate::worker::Worker;

/// An event loop takes about a millisecond for this many arguments.
pub(super) const MAX_INLINE_ARGUMENT_COUNT: usize = 16 << 10;

/// A state on its way to another thread.
struct StateTransfer(Box<SessionState>);

// SAFETY: only `worker` is bound to a thread, and the receiver replaces it before any use.
unsafe impl Send for StateTransfer where SessionState<()>: Send {}

impl StateTransfer {
    fn receive(mut self, worker: &'static Worker) -> Box<SessionState> {
        self.0.worker = worker;
        self.0
    }
}

impl Session {
    /// Starts the request at the start of `input` and returns its length, once it is complete and
    /// the earlier ones have their outcomes. Until then, returns 0. `batch_end` is `Interrupted`.
    #[cold]
    pub(super) fn delegate_request(
        &mut self,
        input: &[u8],
        shared_input: Option<&Arc<SharedInput>>,
    ) -> Result<usize, ProtocolError> {
        let Some(length) = self.parser.scan(input, MAX_INLINE_ARGUMENT_COUNT)? else {
            if self.parser.get_required_length() > input.len() {
                self.batch_end = BatchEnd::InputExhausted;
            }
            return Ok(0);
        };
        if self.has_unfinished_requests() {
            self.batch_end = BatchEnd::Waiting(WaitReason::EarlierRequests);
            return Ok(0);
        }
        if length == input.len() {
            self.batch_end = BatchEnd::InputExhausted;
        }
        (self.parser, self.scanned_length, self.fetched_length) = Default::default();
        let (worker, node) = (self.worker, self.worker.node);
        // A small request must not keep a large buffer, whose other requests would have to be copied.
        let (input, range) = match shared_input.filter(|shared| length > shared.bytes.len() / 2) {
            Some(shared) => {
                let start = input.as_ptr().addr() - shared.bytes.as_ptr().addr();
                (shared.clone(), start..start + length)
            }
            None => {
                let (bytes, deallocator) = (input[..length].to_vec(), &node.slots.deallocator);
                (Arc::new(SharedInput { bytes, deallocator }), 0..length)
            }
        };
        let mut state = self.state.take().expect("no operation is running");
        state.arrival = self.arrival;
        self.memory_account.set_operation_bytes(input.bytes.len() + state.get_retained_bytes());

        let wakeup = Arc::new(Notify::new());
        let task = node.bulk_loop.spawn({
            let (transfer, wakeup) = (StateTransfer(state), wakeup.clone());
            async { tokio::task::spawn_local(run_delegate(transfer, input, range, wakeup)).await }
        });
        self.is_delegating = true;
        self.operation = Some(Box::pin(async move {
            let mut task = pin!(task);
            // The delegate registers the connection's waker, which polls this future.
            let result = poll_fn(|context| {
                wakeup.notify_one();
                task.as_mut().poll(context)
            });
            let (transfer, reply) = result.await.flatten().expect("a panic ends the process");
            Completion::from_reply(transfer.receive(worker), reply)
        }));
        self.poll_operation();
        Ok(length)
    }

    /// The delegate has done the rest of [`Self::finish_operation`].
    #[cold]
    pub(super) fn finish_delegation(&mut self, state: Box<SessionState>, reply: Vec<u8>) {
        self.is_delegating = false;
        self.replies.append_reply(reply, None, false);
        self.memory_account.set_operation_bytes(0);
        self.parser.set_limits(get_request_limits(&state));
        self.state = Some(state);
    }
}

/// Executes the request in `range`, and returns its reply once that may be sent.
async fn run_delegate(
    transfer: StateTransfer,
    input: Arc<SharedInput>,
    range: Range<usize>,
    wakeup: Arc<Notify>,
) -> (StateTransfer, Vec<u8>) {
    let (node, client) = (transfer.0.node, transfer.0.client.clone());
    let state = transfer.receive(Worker::get_current(node, node.statistics.threads.len() - 1));
    let limits = Limits { max_collected_count: usize::MAX, ..get_request_limits(&state) };
    let mut delegate = Session::from_state(state);
    delegate.parser.set_limits(limits);
    (delegate.is_inside_pipeline, delegate.is_delegate) = (true, true);
    delegate.replies.may_defer_replies = false;
    // The connection's own session goes on accounting for the request and its reply.
    delegate.memory_account = Arc::new(MemoryAccount::new(node, client.clone()));
    let mut request = &input.bytes[range];
    loop {
        delegate.poll_operation();
        request = &request[delegate.execute_batch(request, Some(&input), None)..];
        delegate.replies.release_replies(&client);
        delegate.apply_late_refusals();
        let is_consumed = request.is_empty() || client.is_close_requested();
        if is_consumed
            && !delegate.has_unfinished_requests()
            && let Some(state) = delegate.state.take()
        {
            return (StateTransfer(state), delegate.replies.take_buffer());
        }
        if is_consumed || delegate.batch_end != BatchEnd::Interrupted {
            wakeup.notified().await;
        } else {
            tokio::task::yield_now().await;
        }
    }
}
