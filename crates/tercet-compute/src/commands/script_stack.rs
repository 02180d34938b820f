//! Runs synchronous code on a stack of its own, where it can wait without blocking the event loop.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

use crate::statistics::Total;
use crate::worker::Worker;

/// Resumes `body` on each poll, until it returns.
#[inline]
pub(super) async fn run_on_stack<R>(
    stack: &mut DefaultStack,
    body: impl FnOnce(&Yielder<(), ()>) -> R,
) -> R {
    // SAFETY: `body` borrows only values that outlive this call, and the coroutine is resumed
    // and dropped within it. This future is never leaked, since operations run to completion.
    let mut coroutine =
        unsafe { Coroutine::with_stack_unchecked(stack, |yielder, ()| body(yielder)) };
    let completion = poll_fn(move |_| match coroutine.resume(()) {
        CoroutineResult::Yield(()) => Poll::Pending,
        CoroutineResult::Return(result) => Poll::Ready(result),
    });
    completion.await
}

/// Polls `future` within [`run_on_stack`]. The connection's task resumes that on each wake-up.
#[inline]
pub(super) fn block_on<F: Future>(
    waker: &Waker,
    future: F,
    mut suspend: impl FnMut(),
) -> F::Output {
    let mut future = pin!(future);
    loop {
        match future.as_mut().poll(&mut Context::from_waker(waker)) {
            Poll::Ready(output) => return output,
            Poll::Pending => suspend(),
        }
    }
}

/// Runs `step` on a new thread, and suspends the caller's stack meanwhile. Only a scoped thread can
/// borrow from that stack, and starting one costs less than any step that needs it.
pub(super) fn run_on_thread(
    worker: &Worker,
    waker: &Waker,
    yielder: &Yielder<(), ()>,
    step: &mut (dyn FnMut() + Send),
) {
    let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
    let run_step = || {
        step();
        drop(sender);
    };
    let result = std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().name("script-step".to_owned());
        builder.spawn_scoped(scope, run_step)?;
        worker.statistics.add(Total::OffloadedSteps, 1);
        _ = block_on(waker, receiver, || yielder.suspend(()));
        std::io::Result::Ok(())
    });
    if let Err(error) = result {
        tracing::warn!(%error, "cannot start a thread for a script's long step");
        step();
    }
}
