//! Runs each slot's table operations in order. One that waits for a lock delays no other slot.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Context, Poll, Waker};

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tercet_log::Slot;

pub(super) struct OperationQueue<T> {
    /// For each slot that has a blocked operation, the later ones.
    waiting: BTreeMap<Slot, VecDeque<BoxFuture<'static, T>>>,
    blocked: FuturesUnordered<BoxFuture<'static, (Slot, T)>>,
    /// The results that the caller has yet to take, in order.
    pub results: Vec<(Slot, T)>,
}

impl<T: Send + 'static> OperationQueue<T> {
    pub fn new() -> Self {
        Self { waiting: BTreeMap::new(), blocked: FuturesUnordered::new(), results: Vec::new() }
    }

    /// Runs `operation` at once if it need not wait.
    pub fn push(&mut self, slot: Slot, mut operation: BoxFuture<'static, T>) {
        if let Some(waiting) = self.waiting.get_mut(&slot) {
            return waiting.push_back(operation);
        }
        match operation.poll_unpin(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => self.results.push((slot, result)),
            Poll::Pending => {
                self.waiting.insert(slot, VecDeque::new());
                self.blocked.push(operation.map(move |result| (slot, result)).boxed());
            }
        }
    }

    /// Waits for a blocked operation. Returns `None` if there is none. Cancellation loses nothing.
    pub async fn wait_for_result(&mut self) -> Option<()> {
        let (slot, result) = self.blocked.next().await?;
        self.results.push((slot, result));
        for operation in self.waiting.remove(&slot).unwrap_or_default() {
            self.push(slot, operation);
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn blocked_operation_delays_only_its_own_slot() {
        let (mut queue, (unlock, lock)) = (OperationQueue::new(), oneshot::channel::<()>());
        queue.push(1, lock.map(|_| "first").boxed());
        queue.push(1, async { "second" }.boxed());
        queue.push(2, async { "other" }.boxed());
        assert_eq!(std::mem::take(&mut queue.results), [(2, "other")]);
        drop(unlock);
        assert_eq!(queue.wait_for_result().await, Some(()));
        assert_eq!(queue.results, [(1, "first"), (1, "second")]);
    }
}
