//! Batches the wake-ups that other threads send to an event loop. The runtime makes one system call
//! for each task that is woken from another thread, and one commit message wakes many.

use std::sync::Arc;
use std::task::{Wake, Waker};

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
struct WakeQueue {
    wakers: Mutex<Vec<Arc<QueuedWaker>>>,
    became_non_empty: Notify,
}

struct QueuedWaker {
    queue: &'static WakeQueue,
    task: Waker,
}

impl Wake for QueuedWaker {
    fn wake(self: Arc<Self>) {
        let queue = self.queue;
        let mut wakers = queue.wakers.lock();
        wakers.push(self);
        if wakers.len() == 1 {
            drop(wakers);
            queue.became_non_empty.notify_one();
        }
    }
}

/// Returns a waker for `task`, which must run on the calling thread.
pub(super) fn create_queued_waker(task: Waker) -> Waker {
    thread_local! {
        static QUEUE: &'static WakeQueue = {
            let queue = Box::leak(Box::default());
            tokio::spawn(forward_wakeups(queue));
            queue
        };
    }
    Arc::new(QueuedWaker { queue: QUEUE.with(|queue| *queue), task }).into()
}

async fn forward_wakeups(queue: &WakeQueue) {
    let mut batch = Vec::new();
    loop {
        queue.became_non_empty.notified().await;
        std::mem::swap(&mut batch, &mut queue.wakers.lock());
        batch.iter().for_each(|waker| tercet_prefetch::prefetch_for_write(&**waker));
        batch.drain(..).for_each(|waker| waker.task.wake_by_ref());
    }
}
