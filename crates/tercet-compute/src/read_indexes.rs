//! The reads that wait for [read indexes](tercet_residency::IndexClient) of followed slots.

use std::task::Waker;

use parking_lot::Mutex;
use tercet_log::{Slot, Time};
use tercet_residency::{IndexClient, IndexUnavailable};
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct ReadIndexes {
    pub client: Mutex<IndexClient<Waker>>,
    /// Wakes the task that drives `client`.
    pub has_input: Notify,
}

impl ReadIndexes {
    /// Wakes `waker` when a read that arrived before `arrival` should try the slot's table again, or
    /// repeat this call to get its error. With `Waker::noop` it only starts the probe.
    pub fn request_index(
        &self,
        slot: Slot,
        arrival: Time,
        waker: &Waker,
    ) -> Result<(), IndexUnavailable> {
        let create_waiter = |last: Option<&Waker>| {
            (!last.is_some_and(|last| last.will_wake(waker))).then(|| waker.clone())
        };
        if self.client.lock().request_index(slot, arrival, create_waiter)? {
            self.has_input.notify_one();
        }
        Ok(())
    }
}
