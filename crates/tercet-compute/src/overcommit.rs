//! The permit with which one connection, or one script, may exceed the budget that all of them share.

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::memory_plan::OPERATION_COPY_COUNT;
use crate::residency::{MemoryBudget, OvercommitReservation};

pub(crate) struct Overcommit {
    semaphore: Semaphore,
    /// The most that the holder can allocate.
    max_bytes: u64,
}

pub(crate) struct OvercommitPermit {
    // Fields drop in order, and the next holder must not find the memory still reserved.
    _reservation: OvercommitReservation,
    _permit: SemaphorePermit<'static>,
}

impl Overcommit {
    pub fn new(max_operation_bytes: usize) -> Self {
        let max_bytes = max_operation_bytes as u64 * OPERATION_COPY_COUNT;
        Self { semaphore: Semaphore::new(1), max_bytes }
    }

    pub fn is_available(&self) -> bool {
        self.semaphore.available_permits() > 0
    }

    /// Callers get the permit in the order of their first polls, once the tables leave room for it.
    pub async fn acquire_permit(&'static self, memory: &'static MemoryBudget) -> OvercommitPermit {
        let _permit = self.semaphore.acquire().await.expect("the semaphore is never closed");
        let _reservation = OvercommitReservation::acquire(memory, self.max_bytes).await;
        OvercommitPermit { _reservation, _permit }
    }
}
