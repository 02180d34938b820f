//! Makes writes wait while their replica set is congested, and large records before they congest it.

use std::sync::Arc;
use std::task::{Poll, Waker};

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use tercet_log::writer::{Capacity, MAX_ISOLATED_BYTES, MAX_SLOT_CHARGE_BYTES};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The slot's replicas have taken no record for the commit timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoQuorum;

pub(super) struct CapacityGate {
    capacity: AtomicCell<Capacity>,
    /// In order of arrival.
    waiters: Mutex<Vec<Waker>>,
    large_record_bytes: Arc<Semaphore>,
}

impl Default for CapacityGate {
    fn default() -> Self {
        // The other half is for slots without a quorum, and for records that cannot wait.
        let large_record_bytes = Arc::new(Semaphore::new(MAX_ISOLATED_BYTES / 2));
        Self { capacity: AtomicCell::default(), waiters: Mutex::default(), large_record_bytes }
    }
}

impl CapacityGate {
    pub async fn acquire_record_permit(&self, length: usize) -> OwnedSemaphorePermit {
        let bytes = length.min(MAX_SLOT_CHARGE_BYTES) as u32;
        let request = self.large_record_bytes.clone().acquire_many_owned(bytes);
        request.await.expect("the semaphore is never closed")
    }

    #[inline]
    pub fn poll_capacity(&self, is_bulk_load: bool, waker: &Waker) -> Poll<Result<(), NoQuorum>> {
        if self.capacity.load() == Capacity::Available {
            return Poll::Ready(Ok(()));
        }
        let mut waiters = self.waiters.lock();
        match self.capacity.load() {
            Capacity::Available => Poll::Ready(Ok(())),
            Capacity::Lagging if !is_bulk_load => Poll::Ready(Ok(())),
            Capacity::Blocked => Poll::Ready(Err(NoQuorum)),
            Capacity::Lagging | Capacity::Congested => {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lagging_replica_delays_only_bulk_loads() {
        let (gate, mut wakers) = (CapacityGate::default(), Vec::new());
        gate.publish_capacity(Capacity::Lagging, &mut wakers);
        assert_eq!(gate.poll_capacity(false, Waker::noop()), Poll::Ready(Ok(())));
        assert_eq!(gate.poll_capacity(true, Waker::noop()), Poll::Pending);
        gate.publish_capacity(Capacity::Available, &mut wakers);
        assert_eq!(wakers.len(), 1);
        assert_eq!(gate.poll_capacity(true, Waker::noop()), Poll::Ready(Ok(())));
    }
}
