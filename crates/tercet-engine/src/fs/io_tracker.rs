//! Detects an operation that does not complete, without a clock read or a lock per operation.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Counts the operations in flight, in two generations.
#[derive(Default)]
pub struct IoTracker {
    generations: [Arc<()>; 2],
    current_index: AtomicUsize,
}

/// An operation is in flight until this is dropped.
pub(super) struct IoGuard {
    _generation: Arc<()>,
}

impl IoTracker {
    pub(super) fn start_operation(&self) -> IoGuard {
        let index = self.current_index.load(Ordering::Relaxed);
        IoGuard { _generation: self.generations[index].clone() }
    }

    /// Returns false while an operation from before the last successful call is in flight.
    pub fn try_advance_generation(&self) -> bool {
        let previous_index = 1 - self.current_index.load(Ordering::Relaxed);
        let is_complete = Arc::strong_count(&self.generations[previous_index]) == 1;
        if is_complete {
            self.current_index.store(previous_index, Ordering::Relaxed);
        }
        is_complete
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_old_operation_blocks_the_generation() {
        let tracker = IoTracker::default();
        let mut operation = tracker.start_operation();
        for _ in 0..4 {
            drop(std::mem::replace(&mut operation, tracker.start_operation()));
            assert!(tracker.try_advance_generation());
        }
        drop(tracker.start_operation());
        assert!(!tracker.try_advance_generation());
        drop(operation);
        assert!(tracker.try_advance_generation());
    }
}
