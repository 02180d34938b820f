//! Messages on their way to another node.

use parking_lot::Mutex;
use tokio::sync::Notify;

const MAX_QUEUE_BYTES: usize = 64 << 20;

pub(super) struct Queue<T> {
    /// The messages and their size.
    contents: Mutex<(Vec<T>, usize)>,
    pub has_messages: Notify,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { contents: Mutex::default(), has_messages: Notify::new() }
    }
}

impl<T> Queue<T> {
    /// Returns false, and drops `message`, if the queue is full.
    pub fn try_push(&self, message: T, message_bytes: usize) -> bool {
        let (messages, size_bytes) = &mut *self.contents.lock();
        if *size_bytes > MAX_QUEUE_BYTES {
            return false;
        }
        *size_bytes += message_bytes;
        messages.push(message);
        if messages.len() == 1 {
            self.has_messages.notify_one();
        }
        true
    }

    pub fn take_messages(&self) -> Vec<T> {
        std::mem::take(&mut *self.contents.lock()).0
    }
}
