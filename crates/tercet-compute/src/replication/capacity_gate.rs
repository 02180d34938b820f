//! Makes writes wait while their replica set is congested.

use std::task::{Poll, Waker};

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use tercet_log::writer::Capacity;

/// The slot's replicas have taken no record for the commit timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoQuorum;

#[derive(Default)]
pub(super) struct CapacityGate {
    capacity: AtomicCell<Capacity>,
    /// In order of arrival.
    waiters: Mutex<Vec<Waker>>,
}

impl CapacityGate {
    #[inline]
    pub fn poll_capacity(&self, waker: &Waker) -> Poll<Result<(), NoQuorum>> {
        if self.capacity.load() == Capacity::Available {
            return Poll::Ready(Ok(()));
        }
        let mut waiters = self.waiters.lock();
        match self.capacity.load() {
            Capacity::Available => Poll::Ready(Ok(())),
            Capacity::Blocked => Poll::Ready(Err(NoQuorum)),
            Capacity::Congested => {
                if !waiters.last().is_some_and(|last| last.will_wake(waker)) {
                    waiters.push(waker.clone());
                }
                Poll::Pending
            }
        }
    }

    pub fn publish_capacity(&self, capacity: Capacity, wakers: &mut impl Extend<Waker>) {
        let mut waiters = self.waiters.lock();
        self.capacity.store(capacity);
        wakers.extend(waiters.drain(..));
    }
}
