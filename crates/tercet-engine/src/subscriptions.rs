//! Hands each batch of the log writer to the [followers](crate::LogFollower).
//!
//! The writer pays one shared copy of the batch's handles, and only while there is a follower. It
//! never waits for one: a follower that falls behind loses its queue, and reads the log instead.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tercet_log::Slot;
use tercet_log::durable::LogWrite;

use crate::write_queue::get_record_length;

#[derive(Clone)]
pub enum Change {
    Writes(Arc<[LogWrite]>),
    /// These slots were removed, or replaced by snapshots.
    Reset(Arc<[Slot]>),
}

#[derive(Default)]
pub struct Changes {
    /// In the order of the log writer.
    pub changes: Vec<Change>,
    /// Writes were dropped before the last of `changes`, and all of those are resets or later writes.
    pub has_overflowed: bool,
    byte_count: usize,
}

pub struct Subscription {
    queue: Mutex<Changes>,
    max_queued_bytes: usize,
    /// Called when the queue stops being empty.
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Subscription {
    pub fn take_changes(&self) -> Changes {
        std::mem::take(&mut *self.queue.lock())
    }

    fn push_change(&self, change: &Change, byte_count: usize) {
        let mut queue = self.queue.lock();
        let was_empty = queue.changes.is_empty() && !queue.has_overflowed;
        queue.changes.push(change.clone());
        queue.byte_count += byte_count;
        if queue.byte_count > self.max_queued_bytes {
            queue.changes.retain(|change| matches!(change, Change::Reset(_)));
            (queue.has_overflowed, queue.byte_count) = (true, 0);
        }
        drop(queue);
        if was_empty {
            (self.wake)();
        }
    }
}

#[derive(Default)]
pub struct Subscriptions(Mutex<Vec<Weak<Subscription>>>);

impl Subscriptions {
    /// The subscription ends when the result is dropped.
    pub fn subscribe(
        &self,
        max_queued_bytes: usize,
        wake: Box<dyn Fn() + Send + Sync>,
    ) -> Arc<Subscription> {
        let subscription =
            Arc::new(Subscription { queue: Mutex::default(), max_queued_bytes, wake });
        self.0.lock().push(Arc::downgrade(&subscription));
        subscription
    }

    /// `writes` must be visible to readers.
    pub fn publish_writes(&self, writes: &[LogWrite]) {
        if !writes.is_empty() {
            self.publish(|| {
                let record_bytes: usize = writes.iter().map(get_record_length).sum();
                (Change::Writes(writes.into()), size_of_val(writes) + record_bytes)
            });
        }
    }

    pub fn publish_reset(&self, slots: &[Slot]) {
        self.publish(|| (Change::Reset(slots.into()), 0));
    }

    fn publish(&self, create_change: impl Fn() -> (Change, usize)) {
        let mut change = None;
        self.0.lock().retain(|subscription| {
            let Some(subscription) = subscription.upgrade() else { return false };
            let (change, byte_count) = change.get_or_insert_with(&create_change);
            subscription.push_change(change, *byte_count);
            true
        });
    }
}
